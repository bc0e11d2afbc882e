//! Key distributors as processes of their own.

use blindrelay_client::store::{CredentialFile, Record};
use blindrelay_net::process::Signal;
use blindrelay_proto::codec;
use blindrelay_proto::text::{Kind, Protection, TextRecord};
use serde_json::Value;

use crate::support::{Cluster, Node, Port, Process, Workspace, fetch_path, wait_until};

fn start_cluster(distributor_count: usize) -> Cluster {
    let mut cluster = Cluster::start(2, 1);
    (0..distributor_count).for_each(|_| cluster.add_distributor());
    cluster
}

/// Writes the credential `name.key` to `old-name.key` in format version 2, which has no channel secret or root.
fn write_version_2_credential(workspace: &Workspace, name: &str) {
    let CredentialFile { organization, signer, name_key, .. } =
        CredentialFile::load(workspace.get_path(&format!("{name}.key"))).unwrap();
    let body = codec::encode(&(organization, signer.credential, signer.identity, name_key));
    let record = TextRecord { version: 2, ..TextRecord::new(Kind::Credential, Protection::None, body) };
    workspace.write_file(&format!("old-{name}.key"), &*record.encode());
}

fn list_audiences(cluster: &Cluster) -> Vec<u64> {
    cluster.distributors.iter().map(|node| node.get_metric("audience")).collect()
}

#[track_caller]
fn wait_for_publisher_metric(port: &Port, expected: &str) {
    let fetch_metrics = || fetch_path(port.number, "/metrics").1;
    wait_until(|| fetch_metrics().contains(&format!("\nblindrelay_{expected}\n")), fetch_metrics);
}

fn list_distributor_fields(status: &Value, field: &str) -> Vec<Value> {
    let nodes = status["nodes"].as_array().unwrap().iter();
    nodes.filter(|node| node["role"] == "distributor").map(|node| node[field].clone()).collect()
}

#[test]
fn mixed_audience_outlasts_a_restart_and_loses_removed_subscribers() {
    let cluster = start_cluster(1);
    let port = Port::reserve();
    let flags = format!("--input synthetic --metrics 127.0.0.1:{}", port.number);
    let publisher = cluster.start_publisher(&flags);
    let mut ada = cluster.start_viewer("ada", "");
    let public_key = cluster.run_command("key create ben.key");
    cluster.run_command(&format!(
        "subscriber add ben@example.org --channel news --output ben.ticket --public-key {}",
        public_key.trim()
    ));
    let ben = cluster.spawn_process("watch ben.ticket --key ben.key");
    write_version_2_credential(&cluster, "administrator");
    let (exit_code, issuer) = cluster.run_to_exit(
        "subscriber add cleo@example.org --channel news --output cleo.ticket --credential old-administrator.key",
    );
    assert_eq!(exit_code, 0);
    assert!(issuer.get_stderr().contains("its tickets cannot use the key distributors"), "{}", issuer.get_stderr());
    let mut cleo = cluster.spawn_process("watch cleo.ticket");
    [&ada, &ben, &cleo].into_iter().for_each(Process::wait_for_frames);
    cluster.wait_for_status(|status| list_distributor_fields(status, "viewer_count") == [2]);
    wait_for_publisher_metric(&port, "audience 1");
    wait_for_publisher_metric(&port, "distributors 1");

    let admission_count = cluster.distributors[0].get_metric("admissions");
    drop(publisher);
    let _publisher = cluster.start_publisher(&flags);
    [&ada, &ben, &cleo].into_iter().for_each(Process::wait_for_frames);
    assert_eq!(cluster.distributors[0].get_metric("admissions"), admission_count);
    wait_for_publisher_metric(&port, "audience 1");

    cluster.run_command("subscriber remove ada@example.org cleo@example.org --channel news");
    ada.assert_exit(4);
    cleo.assert_exit(4);
    ben.wait_for_frames();
    let files = cluster.distributors[0].workspace.read_files();
    let names = Vec::from_iter(files.keys().map(|path| path.file_name().unwrap().to_str().unwrap()));
    assert_eq!(names, ["distributor.key", "manifest", "node.key"], "the distributor stores nothing");
}

#[test]
fn viewer_plays_through_a_pause_a_revocation_and_a_restart_of_its_distributors() {
    let mut cluster = start_cluster(2);
    let port = Port::reserve();
    let _publisher = cluster.start_publisher(&format!("--metrics 127.0.0.1:{}", port.number));
    let viewer = cluster.start_viewer("ada", "");
    viewer.wait_for_frames();
    wait_until(|| list_audiences(&cluster).iter().sum::<u64>() == 1, || format!("{:?}", list_audiences(&cluster)));
    let best_index = usize::from(list_audiences(&cluster)[1] == 1);
    let wait_for_audience =
        |node: &Node, count| wait_until(|| node.get_metric("audience") == count, || node.fetch_path("/metrics").1);

    cluster.distributors[best_index].process().send_signal(Signal::Stop);
    wait_for_audience(&cluster.distributors[1 - best_index], 1);
    viewer.wait_for_frames();
    cluster.distributors[best_index].process().send_signal(Signal::Continue);
    wait_for_audience(&cluster.distributors[1 - best_index], 0);

    cluster.run_command(&format!("credential revoke keys-{best_index}"));
    cluster.run_command("manifest push");
    cluster.distributors[best_index].process().assert_exit(4);
    wait_for_audience(&cluster.distributors[1 - best_index], 1);
    wait_for_publisher_metric(&port, "distributors 1");
    assert_eq!(cluster.run_command("manifest show").matches("\ndistributor ").count(), 1);

    cluster.distributors[1 - best_index].kill_process();
    wait_for_publisher_metric(&port, "audience 1");
    viewer.wait_for_frames();
    let (exit_code, status) = cluster.run_to_exit("status --json");
    let status = serde_json::from_str(&status.get_stdout_text()).unwrap();
    assert_eq!((exit_code, list_distributor_fields(&status, "state")), (3, vec!["unreachable".into()]));

    cluster.distributors[1 - best_index].start_process("");
    wait_for_audience(&cluster.distributors[1 - best_index], 1);
    wait_for_publisher_metric(&port, "audience 0");
    viewer.wait_for_frames();
    cluster.distributors[1 - best_index].process().terminate();
}

#[test]
fn publisher_without_a_channel_secret_warns_and_admits_everyone() {
    let cluster = start_cluster(1);
    write_version_2_credential(&cluster, "publisher");
    let publisher = cluster.start_publisher("--credential old-publisher.key");
    publisher.wait_for_stderr("cannot use the key distributors");
    cluster.start_viewer("ada", "").wait_for_frames();
    assert_eq!(["publishers", "admissions"].map(|name| cluster.distributors[0].get_metric(name)), [0, 0]);
}

#[test]
fn first_manifest_lists_a_distributor_and_mistakes_are_named() {
    let workspace = Workspace::new();
    workspace.run_command("organization create");
    let instructions = workspace.run_command("credential create distributor");
    let key = workspace.run_command("key show distributor.key");
    assert!(instructions.contains(&format!("distributor ADDRESS:PORT {key}")));
    let [relay, roster, stranger] = ["a", "b", "c"].map(|name| workspace.run_command(&format!("key create {name}")));
    let sign_manifest = |line: String| {
        workspace.write_file("hosts.txt", format!("relay 192.0.2.1:1 {relay}roster 192.0.2.2:1 {roster}{line}"));
        let (exit_code, process) = workspace.run_to_exit("manifest sign hosts.txt");
        assert_eq!(exit_code, 0, "{}", process.get_stderr());
        process.get_stderr()
    };
    assert_eq!(sign_manifest(format!("distributor 192.0.2.3:1 {key}")), "");
    assert!(sign_manifest(format!("distributor 192.0.2.1:2 {key}")).contains("has the address of a relay"));
    assert!(sign_manifest(format!("distributor 192.0.2.3:1 {stranger}")).contains("has no known credential"));
    workspace.assert_failure("distributor", 2, "lists no distributor with the key \"distributor.key\"");
    workspace.run_command("credential create monitor");
    workspace.assert_failure("distributor --credential monitor.key", 2, "this command needs distributor");
}

#[test]
fn distributor_without_a_publisher_is_stalled_while_it_reaches_no_roster_or_no_relay() {
    let mut cluster = start_cluster(1);
    let wait_for_health = |cluster: &Cluster, expected: &str| {
        let fetch_health = || cluster.distributors[0].fetch_path("/health").1;
        wait_until(|| fetch_health().trim() == expected, fetch_health);
    };
    cluster.roster[0].kill_process();
    cluster.relays.iter_mut().for_each(Node::kill_process);
    wait_for_health(&cluster, "paused");
    cluster.roster[0].start_process("");
    wait_for_health(&cluster, "unreachable");
    cluster.wait_for_status(|status| list_distributor_fields(status, "state") == ["stalled"]);
    cluster.relays[1].start_process("");
    wait_for_health(&cluster, "serving");
}
