//! `credential create enrollment` and `relay --enroll`.

use std::net::TcpListener;

use serde_json::Value;

use crate::support::{Cluster, Port, Process, Workspace, fetch_path, wait_until};

/// Returns a directory with the two files that an enrolled relay needs.
fn create_host(cluster: &Cluster) -> Workspace {
    let host = Workspace::new();
    ["manifest", "enrollment.key"].into_iter().for_each(|name| host.write_file(name, cluster.read_file(name)));
    host
}

fn start_relay(host: &Workspace, port: &Port) -> Process {
    host.spawn_process(&format!("relay --enroll enrollment.key --advertise 127.0.0.1:{} --threads 2", port.number))
}

fn list_enrolled_nodes(status: &Value) -> Vec<&Value> {
    status["nodes"].as_array().unwrap().iter().filter(|node| node["role"] == "enrolled").collect()
}

#[test]
fn relay_enrolls_takes_viewers_frees_its_slot_and_exits_at_a_revocation() {
    let mut cluster = Cluster::create(1, 1);
    // Three viewers are more than the load at which a relay asks them to move.
    cluster.start_nodes("--max-viewers 3 --threads 2");
    cluster.run_command("credential create enrollment --max-relays 1");
    let _publisher = cluster.start_publisher("");
    let viewers = ["ada", "ben", "cy"].map(|name| cluster.start_viewer(name, ""));
    viewers.iter().for_each(Process::wait_for_frames);

    let (host, ports) = (create_host(&cluster), [Port::reserve(), Port::reserve()]);
    let mut first = start_relay(&host, &ports[0]);
    let has_viewers = |node: &&Value| node["viewer_count"].as_u64() > Some(0);
    cluster.wait_for_status(|status| status["healthy"] == true && list_enrolled_nodes(status).iter().any(has_viewers));
    viewers.iter().for_each(Process::wait_for_frames);

    cluster.run_command("credential create monitor");
    let follower = cluster.spawn_process("manifest follow --prometheus-targets targets.json --credential monitor.key");
    follower.wait_for_stderr("targets.json");
    let has_target = |port: &Port| cluster.read_file("targets.json").contains(&format!(":{}", port.number));
    wait_until(|| has_target(&ports[0]), || follower.get_stderr());

    let mut second = start_relay(&host, &ports[1]);
    second.wait_for_state("enrollment_full");
    first.terminate();
    wait_until(|| fetch_path(ports[1].number, "/health").0 == 200, || second.get_stderr());
    wait_until(|| has_target(&ports[1]) && !has_target(&ports[0]), || follower.get_stderr());

    let outdated_host = create_host(&cluster);
    cluster.run_command("credential revoke enrollment");
    cluster.run_command("manifest push");
    second.assert_exit(4);
    start_relay(&outdated_host, &ports[0]).assert_exit(4);
    cluster.wait_for_status(|status| status["healthy"] == true && list_enrolled_nodes(status).is_empty());
    viewers.iter().for_each(Process::wait_for_frames);
}

#[test]
fn status_and_prometheus_use_no_tcp_at_an_address_where_the_relay_does_not_answer() {
    let (cluster, ports) = (Cluster::start(1, 1), [(); 4].map(|()| Port::reserve()));
    let [first_port, second_port, silent_port, honest_port] = ports.each_ref().map(|port| port.number);
    let mock = TcpListener::bind(("127.0.0.1", first_port)).unwrap();
    mock.set_nonblocking(true).unwrap();
    cluster.run_command("credential create enrollment --max-relays 3");
    cluster.run_command("credential create monitor");
    let host = create_host(&cluster);
    // The first of these answers only at its second address, and the other at none.
    let _relays = [
        format!("{first_port} --advertise 127.0.0.1:{second_port} --listen 127.0.0.1:{second_port}"),
        format!("{silent_port} --listen 127.0.0.1:0"),
    ]
    .map(|flags| {
        let url = format!("wss://127.0.0.1:{first_port}/");
        host.spawn_process(&format!("relay --enroll enrollment.key --advertise {url} --advertise 127.0.0.1:{flags}"))
    });
    cluster.wait_for_status(|status| list_enrolled_nodes(status).len() == 2);

    let _honest_relay = start_relay(&host, &ports[3]);
    let follower = cluster.spawn_process("manifest follow --prometheus-targets targets.json --credential monitor.key");
    follower.wait_for_stderr("targets.json");
    let has_target = |port| cluster.read_file("targets.json").contains(&format!(":{port}\""));
    wait_until(|| has_target(honest_port), || follower.get_stderr());
    assert_eq!([has_target(first_port), has_target(silent_port), mock.accept().is_ok()], [false; 3]);
}

#[test]
fn invalid_enrollment_options_are_refused_with_the_cause() {
    let cluster = Cluster::create(1, 1);
    cluster.assert_failure("credential create enrollment", 2, "needs --max-relays");
    cluster.assert_failure("credential create monitor --max-relays 2", 2, "applies only to an enrollment");
    cluster.run_command("credential create enrollment --max-relays 2");
    let long_urls = format!(" --advertise wss://127.0.0.1/{}", "a".repeat(250)).repeat(3);
    for (arguments, expected_cause) in [
        ("enrollment.key".to_owned(), "--advertise"),
        ("enrollment.key --advertise 0.0.0.0:7400".to_owned(), "is not a unicast IP address"),
        ("enrollment.key --advertise wss://127.0.0.1/".to_owned(), "needs a UDP address"),
        (format!("enrollment.key --advertise 127.0.0.1:7400{long_urls}"), "exceed 768 bytes"),
        (format!("enrollment.key --advertise {}", cluster.roster[0].address), "to another node"),
        ("reporter.key --advertise 127.0.0.1:7400".to_owned(), "this command needs enrollment"),
    ] {
        cluster.assert_failure(&format!("relay --enroll {arguments}"), 2, expected_cause);
    }
    let relay_address = cluster.relays[0].address.to_string();
    cluster.write_file("hosts.txt", cluster.read_file("hosts.txt").replace(&relay_address, "192.0.2.1:7400"));
    cluster.run_command("manifest sign hosts.txt");
    cluster.assert_failure("relay --enroll enrollment.key --advertise localhost:7400", 2, "loopback address");
}

#[test]
fn enrolled_relay_logs_and_exports_the_expiry_of_its_credential() {
    let (cluster, port) = (Cluster::start(1, 1), Port::reserve());
    cluster.run_command("credential create enrollment --max-relays 1 --valid-for 29d");
    let relay = cluster.spawn_process(&format!("relay --enroll enrollment.key --advertise 127.0.0.1:{}", port.number));
    relay.wait_for_stderr("the credential expires; issue another");
    relay.wait_for_stderr("the state changed");
    assert!(fetch_path(port.number, "/metrics").1.contains("\nblindrelay_credential_expiry_timestamp_seconds "));
}
