//! Signing, pushing and storing manifests, and finding one after the relays have moved.

use std::io::Write as _;
use std::net::Ipv4Addr;
use std::time::Duration;

use blindrelay_client::store::{ManifestFile, OrganizationKey, Record};
use blindrelay_net::process::Signal;
use blindrelay_proto::{Entropy, Identity, VerifyingKey};

use crate::support::{BINARY, Cluster, Node, Process, Workspace, wait_until};

fn get_version(workspace: &Workspace) -> u64 {
    workspace.run_json("manifest show")["version"].as_u64().unwrap()
}

fn count_revocations(workspace: &Workspace) -> usize {
    workspace.run_json("manifest show")["revoked"].as_array().unwrap().len()
}

#[track_caller]
fn wait_for_version(workspace: &Workspace, expected: u64) {
    wait_until(
        || get_version(workspace) == expected,
        || format!("the manifest has version {}", get_version(workspace)),
    );
}

/// Replaces a file atomically, as a platform or a careful operator does.
fn replace_manifest(workspace: &Workspace, text: &str) {
    workspace.write_file("next", text);
    std::fs::rename(workspace.get_path("next"), workspace.get_path("manifest")).unwrap();
}

#[test]
fn manifest_from_a_backup_is_refused_and_drops_no_revocation() {
    let cluster = Cluster::start(2, 1);
    let backup = cluster.copy_files();
    cluster.run_command("credential revoke reporter");
    cluster.run_command("manifest push");

    // The first has the version of the nodes' manifest, and the second a higher one.
    for _ in 0..2 {
        backup.run_command("credential revoke publisher");
        backup.assert_failure("manifest push", 2, "manifest pull");
    }
    // This stores the nodes' revocations, but the backup's list of nodes may still be outdated.
    backup.run_command("subscriber add ada@example.org --channel news");
    backup.run_command("credential revoke publisher");
    backup.assert_failure("manifest push", 2, "manifest pull");
    assert_eq!(backup.run_json("manifest pull")["changed"], true);
    backup.run_command("credential revoke publisher");
    backup.run_command("manifest push");
    assert_eq!(backup.run_json("manifest pull")["changed"], false);
    cluster.run_command("manifest pull");
    for workspace in cluster.iter_nodes().map(|node| &node.workspace).chain([&*cluster]) {
        assert_eq!((get_version(workspace), count_revocations(workspace)), (5, 2));
    }
}

#[test]
fn fork_that_reaches_one_node_adds_its_revocation_everywhere() {
    let cluster = Cluster::start(2, 1);
    let backup = cluster.copy_files();
    cluster.run_command("credential revoke reporter");
    cluster.run_command("manifest push");
    backup.run_command("credential revoke publisher");
    backup.run_command("manifest sign hosts.txt");
    replace_manifest(&cluster.relays[0].workspace, &backup.read_file("manifest"));
    for node in cluster.iter_nodes() {
        wait_until(|| count_revocations(&node.workspace) == 2, || format!("a {} lacks a revocation", node.role));
    }
}

fn count_nodes(workspace: &Workspace) -> usize {
    workspace.run_json("manifest show")["nodes"].as_array().unwrap().len()
}

/// Pushes version 2 to a cluster of three nodes. Returns a copy of version 1 that has then dropped the first relay and
/// signed `revocation_count` further versions.
fn create_fork(cluster: &Cluster, revocation_count: usize) -> Workspace {
    let backup = cluster.copy_files();
    cluster.run_command("manifest sign hosts.txt");
    cluster.run_command("manifest push");
    backup.write_file("fewer.txt", backup.read_file("hosts.txt").split_once('\n').unwrap().1);
    backup.run_command("manifest sign fewer.txt");
    for _ in 0..revocation_count {
        backup.run_command("credential revoke reporter");
    }
    backup
}

#[track_caller]
fn wait_for_revocation(workspace: &Workspace) {
    wait_until(|| count_revocations(workspace) == 1, || "the manifest has no revocation".to_owned());
}

#[test]
fn long_fork_is_refused_and_a_pull_restores_the_nodes() {
    let cluster = Cluster::start(2, 1);
    let backup = create_fork(&cluster, 20);
    backup.assert_failure("manifest push", 2, "nothing was pushed");
    backup.run_command("manifest pull");
    assert_eq!((get_version(&backup), count_nodes(&backup), count_revocations(&backup)), (2, 3, 1));
}

#[test]
fn fork_is_not_pushed_when_its_relays_do_not_answer() {
    let mut cluster = Cluster::start(2, 1);
    let backup = create_fork(&cluster, 1);
    cluster.relays[1].kill_process();
    backup.assert_failure("manifest push", 2, "nothing was pushed");
    cluster.roster[0].kill_process();
    backup.assert_failure("manifest push", 3, "nothing was pushed");
}

#[test]
fn publisher_that_starts_from_a_fork_follows_the_roster_and_replaces_no_manifest() {
    let cluster = Cluster::start(2, 1);
    let backup = create_fork(&cluster, 1);
    let publisher = backup.spawn_process("publish");
    cluster.start_viewer("ada", "").wait_for_frames();
    publisher.wait_for_stderr("was not signed from it");
    for node in cluster.iter_nodes() {
        wait_for_revocation(&node.workspace);
        assert_eq!((get_version(&node.workspace), count_nodes(&node.workspace)), (2, 3));
    }
    cluster.run_command("manifest sign hosts.txt");
    cluster.run_command("manifest push");
}

#[test]
fn listener_that_starts_from_a_fork_follows_its_relays_and_replaces_no_manifest() {
    let cluster = Cluster::start(2, 1);
    let backup = create_fork(&cluster, 0);
    backup.run_command("credential revoke publisher");
    let listener = backup.spawn_process("call listen");
    listener.wait_for_stderr("the nodes have manifest version 2");
    for node in cluster.iter_nodes() {
        wait_for_revocation(&node.workspace);
        assert_eq!(count_nodes(&node.workspace), 3);
    }
}

#[test]
fn nodes_that_restart_from_a_fork_do_not_spread_it_and_a_pull_reconciles_them() {
    let mut cluster = Cluster::start(2, 1);
    let backup = create_fork(&cluster, 1);
    for node in [&mut cluster.relays[1], &mut cluster.roster[0]] {
        node.kill_process();
        replace_manifest(&node.workspace, &backup.read_file("manifest"));
        node.start_process("");
    }
    wait_for_revocation(&cluster.relays[0].workspace);
    assert_eq!(get_version(&cluster.relays[0].workspace), 2);
    wait_for_version(&cluster.roster[0].workspace, 2);

    for arguments in ["manifest pull", "credential revoke reporter", "manifest push"] {
        backup.run_command(arguments);
    }
    for node in cluster.iter_nodes() {
        assert_eq!((get_version(&node.workspace), count_nodes(&node.workspace)), (4, 3));
    }
}

#[test]
fn subscriber_command_keeps_and_reports_a_signed_fork() {
    let cluster = Cluster::start(2, 1);
    let backup = create_fork(&cluster, 0);
    cluster.run_command("manifest sign hosts.txt");
    cluster.run_command("manifest push");
    // The fork's version is lower than, equal to and higher than the nodes'.
    for name in ["ada", "ben", "cy"] {
        let (exit_code, process) = backup.run_to_exit(&format!("subscriber add {name}@example.org --channel news"));
        assert!(exit_code == 0 && process.get_stderr().contains("was not signed from it"), "{}", process.get_stderr());
        assert_eq!(count_nodes(&backup), 2);
        backup.assert_failure("manifest push", 2, "nothing was pushed");
        backup.run_command("manifest sign fewer.txt");
    }
}

#[test]
fn relay_with_a_restored_file_gets_the_revocation_from_the_roster() {
    let mut cluster = Cluster::start(1, 1);
    let backup = cluster.read_file("manifest");
    cluster.run_command("credential revoke reporter");
    cluster.run_command("manifest push");
    let (relay, roster_node) = (&mut cluster.relays[0], &mut cluster.roster[0]);
    let restore_node = |node: &mut Node| {
        node.kill_process();
        replace_manifest(&node.workspace, &backup);
        node.start_process("");
    };
    restore_node(relay);
    assert!(!relay.process().get_stderr().contains("manifest_version=1"), "{}", relay.process().get_stderr());
    assert_eq!(relay.get_metric("manifest_version"), 2);

    roster_node.kill_process();
    restore_node(relay);
    restore_node(roster_node);
    wait_for_revocation(&relay.workspace);
}

#[test]
fn copy_that_continues_after_the_node_has_repaired_its_file_takes_effect() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("credential revoke publisher");
    let workspace = &cluster.relays[0].workspace;
    let mut destination = std::fs::File::create(workspace.get_path("manifest")).unwrap();
    wait_until(|| !workspace.read_file("manifest").is_empty(), || "the empty file is not repaired".to_owned());
    destination.write_all(cluster.read_file("manifest").as_bytes()).unwrap();
    cluster.iter_nodes().for_each(|node| wait_for_revocation(&node.workspace));
}

#[test]
fn push_confirms_only_what_nodes_have_stored() {
    let mut cluster = Cluster::start(1, 1);
    for version in 2..6 {
        cluster.run_command("manifest sign hosts.txt");
        cluster.run_command("manifest push");
        cluster
            .iter_nodes()
            .for_each(|node| assert_eq!(node.workspace.read_file("manifest"), cluster.read_file("manifest")));
        assert_eq!(get_version(&cluster), version);
    }
    for index in 0..2 {
        let _lock = cluster.iter_nodes().nth(index).unwrap().workspace.lock_directory();
        cluster.run_command("manifest sign hosts.txt");
        cluster.assert_failure("manifest push --timeout 5s", 3, "1 of them applied it but cannot store it");
    }
    cluster.run_command("manifest push");
    cluster.relays[0].process().wait_for_stderr("cannot store the manifest");
}

#[test]
fn nodes_follow_their_file_and_each_other() {
    let mut cluster = Cluster::start(2, 1);
    cluster.relays[1].kill_process();
    cluster.run_command("credential revoke publisher");
    replace_manifest(&cluster.relays[0].workspace, &cluster.read_file("manifest"));
    for id in [cluster.relays[0].process().id(), cluster.roster[0].process().id()] {
        assert!(cluster.create_command("sh", "-c").arg(format!("kill -HUP {id}")).status().unwrap().success());
    }
    cluster.relays[1].start_process("");
    cluster.iter_nodes().for_each(|node| wait_for_version(&node.workspace, 2));
    let is_current = |node: &serde_json::Value| node["manifest_version"] == 2 && node["state"] == "serving";
    cluster.wait_for_status(|status| status["nodes"].as_array().unwrap().iter().all(is_current));
}

#[test]
fn only_a_push_puts_a_signed_manifest_into_effect() {
    let cluster = Cluster::start(1, 1);
    let stale_copy = cluster.copy_files();
    cluster.run_command("manifest sign hosts.txt");
    for arguments in ["status", "subscriber add ada@example.org --channel news", "subscriber list --channel news"] {
        cluster.run_command(arguments);
    }
    let nodes = &cluster.run_json("status")["nodes"];
    assert_eq!((&nodes[0]["manifest_version"], &nodes[1]["manifest_version"]), (&1.into(), &1.into()));

    cluster.run_command("manifest push");
    let files = stale_copy.read_files();
    stale_copy.run_command("status");
    assert!(stale_copy.read_files() == files);
}

#[test]
fn ticket_plays_although_a_manifest_with_other_relays_is_not_pushed_yet() {
    let cluster = Cluster::start(1, 1);
    let _publisher = cluster.start_publisher("");
    let future_relay = Node::new("relay", Ipv4Addr::LOCALHOST.into());
    let [old_address, new_address] = [&cluster.relays[0], &future_relay].map(|node| format!("{} ", node.address));
    cluster.write_file("hosts.txt", cluster.read_file("hosts.txt").replace(&old_address, &new_address));
    cluster.run_command("manifest sign hosts.txt");
    cluster.start_viewer("ada", "").wait_for_frames();
}

#[test]
fn clients_store_a_newer_manifest() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("subscriber add ada@example.org --channel news");
    let [studio, desk, office] = [(); 3].map(|()| cluster.copy_files());
    let mut publisher = studio.spawn_process("publish");
    desk.run_command("invite confirm --all");
    let _listener = desk.spawn_process("call listen");
    publisher.wait_for_state("live");
    cluster.run_command("credential revoke publisher");
    cluster.run_command("manifest push");

    publisher.assert_exit(4);
    studio.assert_failure("publish", 4, "revoked");
    wait_for_version(&desk, 2);
    office.run_command("subscriber remove ada@example.org --channel news");
    assert_eq!(get_version(&office), 2);
}

#[test]
fn expired_manifest_prevents_no_removal_or_revocation_and_its_renewal_is_found() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("subscriber add ada@example.org --channel news");
    cluster.run_command("manifest sign hosts.txt --valid-for 1s");
    replace_manifest(&cluster.relays[0].workspace, &cluster.read_file("manifest"));
    cluster.iter_nodes().for_each(|node| wait_for_version(&node.workspace, 2));
    wait_until(|| cluster.run_to_exit("status").0 == 5, || "the manifest does not expire".to_owned());
    cluster.assert_failure("publish", 5, "no relay has a newer one");
    cluster.run_command("subscriber remove ada@example.org --channel news");

    let studio = cluster.copy_files();
    cluster.run_command("credential revoke reporter");
    cluster.run_command("manifest push");
    let publisher = studio.spawn_process("publish");
    publisher.wait_for_state("live");
    wait_for_version(&studio, 3);
}

#[test]
fn old_ticket_invite_and_credentials_work_after_every_node_has_moved() {
    let mut cluster = Cluster::create(2, 1);
    let create_node = |role| Node::new(role, Ipv4Addr::LOCALHOST.into());
    let new_relays = vec![create_node("relay"), create_node("relay")];
    let bootstrap_line = format!("bootstrap localhost:{}\n", new_relays[1].address.port());
    cluster.write_file("named.txt", cluster.read_file("hosts.txt") + &bootstrap_line);
    cluster.run_command("manifest sign named.txt");
    cluster.iter_nodes().for_each(|node| cluster.copy_manifest(node));
    cluster.start_nodes("");
    cluster.run_command("subscriber add ada@example.org --channel news --output ada.ticket");
    cluster.run_command("invite create source --output source.invite");
    let [studio, desk, office] = [(); 3].map(|()| cluster.copy_files());

    // The relays get new keys and addresses. The roster node keeps its key and database. All old ports stay reserved.
    let mut old_relays = std::mem::replace(&mut cluster.relays, new_relays);
    old_relays.iter_mut().for_each(Node::kill_process);
    cluster.roster[0].kill_process();
    let roster_port = crate::support::Port::reserve();
    cluster.roster[0].address.set_port(roster_port.number);
    cluster.write_hosts();
    let (_, unnamed) = cluster.copy_files().run_to_exit("manifest sign hosts.txt");
    assert!(unnamed.get_stderr().contains("every issued ticket and invite stops working"), "{}", unnamed.get_stderr());
    cluster.write_file("named.txt", cluster.read_file("hosts.txt") + &bootstrap_line);
    // Version 1 had no bootstrap name.
    let warning = cluster.run_to_exit("manifest sign named.txt").1.get_stderr();
    assert!(warning.contains("2 of 2 relays keep no address or name"), "{warning}");
    assert!(warning.contains("older than the remaining bootstrap names") && warning.lines().count() == 1, "{warning}");
    cluster.iter_nodes().for_each(|node| cluster.copy_manifest(node));
    cluster.start_nodes("");

    let _publisher = studio.spawn_process("publish");
    desk.run_command("invite confirm --all");
    let _listener = desk.spawn_process("call listen");
    let mut viewer = cluster.spawn_process("watch ada.ticket");
    cluster.spawn_process("call dial source.invite").wait_for_frames();
    viewer.wait_for_frames();
    office.run_command("subscriber remove ada@example.org --channel news --timeout 60s");
    viewer.assert_exit(4);
}

#[test]
fn monitor_tells_a_dead_encoder_from_a_roster_pause_and_changes_nothing() {
    let mut cluster = Cluster::start(1, 1);
    cluster.run_command("credential create monitor");
    cluster.run_command("subscriber add ada@example.org --channel news");
    let monitor = Workspace::new();
    for name in ["manifest", "monitor.key"] {
        monitor.write_file(name, cluster.read_file(name));
    }
    let wait_for_state = |expected: &str, expected_code| {
        let run_status =
            || monitor.run_to_exit("status --channel news --credential monitor.key --require-live --timeout 2s");
        let is_expected = || {
            let (exit_code, process) = run_status();
            exit_code == expected_code && process.get_stdout_text().contains(&format!("Channel news is {expected}"))
        };
        wait_until(is_expected, || run_status().1.get_stdout_text());
    };
    wait_for_state("offline: 0 viewers, 1 subscriber", 3);
    let mut publisher = cluster.start_publisher("");
    wait_for_state("live", 0);
    publisher.terminate();
    let _publisher = cluster.start_publisher("--input -");
    wait_for_state("idle", 3);
    cluster.roster[0].kill_process();
    wait_for_state("paused", 3);

    for arguments in ["subscriber remove ada@example.org --channel news", "manifest push"] {
        monitor.assert_failure(&format!("{arguments} --credential monitor.key"), 2, "has the role monitor");
    }
}

#[test]
fn push_with_a_long_timeout_waits_for_the_first_answer() {
    let mut cluster = Cluster::start(1, 1);
    let mut send_signal = |signal| {
        cluster.relays.iter_mut().chain(&mut cluster.roster).for_each(|node| node.process().send_signal(signal));
        cluster.create_command(BINARY, "manifest push --timeout 60s")
    };
    let mut push = Process::spawn(&mut send_signal(Signal::Stop));
    std::thread::sleep(Duration::from_secs(4));
    send_signal(Signal::Continue);
    push.assert_exit(0);
}

#[test]
fn sign_refuses_a_missing_manifest_of_an_organization_in_use() {
    let cluster = Cluster::create(1, 1);
    std::fs::remove_file(cluster.get_path("manifest")).unwrap();
    let files = cluster.read_files();
    for arguments in ["manifest sign hosts.txt", "manifest sign hosts.txt --change-roster"] {
        cluster.assert_failure(arguments, 2, "copy it from any node or credential holder");
    }
    assert!(cluster.read_files() == files);
    assert_eq!(cluster.copy_files().run_json("manifest sign hosts.txt --first-version")["version"], 1);

    std::fs::remove_file(cluster.get_path("organization.credentials")).unwrap();
    cluster.assert_failure("manifest sign hosts.txt --change-roster", 2, "is missing");
}

#[test]
fn invite_create_asks_no_node_for_the_successor_of_an_expired_manifest() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("manifest sign hosts.txt --valid-for 1s");
    let reporter = cluster.copy_files();
    cluster.run_command("manifest sign hosts.txt");
    cluster.run_command("manifest push");
    std::thread::sleep(Duration::from_secs(1));
    reporter.assert_failure("invite create source", 5, "call listen");
    let _listener = reporter.spawn_process("call listen");
    wait_for_version(&reporter, 3);
    reporter.run_command("invite create source");
}

/// Pushes version 2 to `cluster`, which has one roster node. Returns a copy of version 1 that has then added two roster
/// nodes, which run with its fork.
fn grow_roster_from_fork(cluster: &mut Cluster) -> Workspace {
    let backup = cluster.copy_files();
    cluster.run_command("manifest sign hosts.txt");
    cluster.run_command("manifest push");
    cluster.roster.extend([(); 2].map(|()| Node::new("roster", Ipv4Addr::LOCALHOST.into())));
    cluster.write_hosts();
    backup.write_file("hosts.txt", cluster.read_file("hosts.txt"));
    backup.run_command("manifest sign hosts.txt --change-roster");
    for node in &mut cluster.roster[1..] {
        node.workspace.write_file("manifest", backup.read_file("manifest"));
        node.start_process("");
    }
    backup
}

#[test]
fn new_roster_nodes_of_a_fork_do_not_outvote_the_confirmed_manifest() {
    let mut cluster = Cluster::start(1, 1);
    let backup = grow_roster_from_fork(&mut cluster);
    backup.run_command("manifest pull");
    assert_eq!(count_nodes(&backup), 2);
    backup.run_command("manifest sign hosts.txt --change-roster");
    backup.run_command("manifest push");
    cluster.run_command("manifest pull");
    cluster.wait_for_status(|status| status["healthy"] == true);
}

#[test]
fn pull_discards_no_manifest_while_only_the_new_roster_nodes_of_a_fork_answer() {
    let mut cluster = Cluster::start(1, 1);
    let backup = grow_roster_from_fork(&mut cluster);
    cluster.roster[0].kill_process();
    let warning = backup.run_to_exit("manifest pull").1.get_stderr();
    assert!(warning.contains("pull again"), "{warning}");
    backup.run_command("manifest sign hosts.txt --change-roster");
    backup.assert_failure("manifest push", 2, "manifest pull");
}

#[test]
fn former_only_roster_node_with_a_fork_does_not_outvote_the_grown_roster() {
    let mut cluster = Cluster::start(2, 1);
    let backup = cluster.copy_files();
    cluster.roster.extend([(); 2].map(|()| Node::new("roster", Ipv4Addr::LOCALHOST.into())));
    cluster.write_hosts();
    cluster.run_command("manifest sign hosts.txt --change-roster");
    let manifest = cluster.read_file("manifest");
    for node in &mut cluster.roster[1..] {
        node.workspace.write_file("manifest", &manifest);
        node.start_process("");
    }
    cluster.run_command("manifest push");
    backup.run_command("manifest sign hosts.txt");
    cluster.roster[0].kill_process();
    cluster.roster[0].workspace.write_file("manifest", backup.read_file("manifest"));
    std::fs::remove_file(cluster.roster[0].workspace.get_path("roster.redb")).unwrap();
    cluster.roster[0].start_process("");
    backup.run_command("manifest pull");
    assert_eq!(count_nodes(&backup), 5, "the fork prevailed");
}

#[test]
fn relay_is_not_isolated_after_its_dead_peer_is_dropped() {
    let mut cluster = Cluster::create(2, 1);
    let _dead_relay = cluster.relays.pop();
    cluster.roster[0].start_process("");
    cluster.relays[0].start_process("");
    // The first probe of the dead relay times out after about 2 s.
    std::thread::sleep(Duration::from_secs(4));
    cluster.write_hosts();
    cluster.run_command("manifest sign hosts.txt");
    assert_eq!(cluster.run_json("manifest push")["nodes"][0]["state"], "serving");
    cluster.run_command("status");
}

#[test]
fn fork_that_replaces_the_roster_majority_does_not_outvote_the_confirmed_manifest() {
    assert_pull_drops_replacing_fork(2);
}

#[test]
fn fork_that_replaces_the_whole_roster_does_not_outvote_the_confirmed_manifest() {
    assert_pull_drops_replacing_fork(3);
}

/// Replaces `replaced_count` of three roster nodes from an outdated copy, and then from a pulled one.
fn assert_pull_drops_replacing_fork(replaced_count: usize) {
    let mut cluster = Cluster::start(1, 3);
    let backup = cluster.copy_files();
    cluster.run_command("manifest sign hosts.txt");
    cluster.run_command("manifest push");
    cluster.roster[..replaced_count].fill_with(|| Node::new("roster", Ipv4Addr::LOCALHOST.into()));
    cluster.write_hosts();
    backup.write_file("hosts.txt", cluster.read_file("hosts.txt"));
    let start_new_nodes = |cluster: &mut Cluster| {
        backup.run_command("manifest sign hosts.txt --change-roster");
        for node in &mut cluster.roster[..replaced_count] {
            node.workspace.write_file("manifest", backup.read_file("manifest"));
            node.start_process("");
        }
    };
    start_new_nodes(&mut cluster);
    if replaced_count == cluster.roster.len() {
        resolve_refused_pull(&backup, &cluster.relays[0]);
    } else {
        backup.run_command("manifest pull");
    }
    assert_eq!(
        backup.run_json("manifest show")["nodes"],
        cluster.run_json("manifest show")["nodes"],
        "the fork prevailed"
    );
    cluster.roster[..replaced_count].iter_mut().for_each(Node::kill_process);
    start_new_nodes(&mut cluster);
    backup.run_command("manifest push");
}

/// Asserts that a pull is refused and changes no file, and then keeps the manifest that the error shows for `node`.
#[track_caller]
fn resolve_refused_pull(workspace: &Workspace, node: &Node) {
    let files = workspace.read_files();
    let (exit_code, process) = workspace.run_to_exit("manifest pull");
    assert_eq!(exit_code, 2, "the pull selected a manifest");
    workspace.assert_failure("manifest pull --keep 00", 2, "no node that answered");
    assert!(workspace.read_files() == files);
    let stderr = process.get_stderr();
    let hash = stderr.split_once(&format!("{}: --keep ", node.address)).unwrap().1.split(';').next().unwrap();
    workspace.run_command(&format!("manifest pull --keep {hash}"));
}

/// Replaces the only roster node with a manifest that `workspace` signs, and starts the new node.
fn replace_only_roster_node(cluster: &mut Cluster, workspace: &Workspace) {
    cluster.roster[0] = Node::new("roster", Ipv4Addr::LOCALHOST.into());
    cluster.write_hosts();
    workspace.write_file("hosts.txt", cluster.read_file("hosts.txt"));
    workspace.run_command("manifest sign hosts.txt --change-roster");
    cluster.roster[0].workspace.write_file("manifest", workspace.read_file("manifest"));
    cluster.roster[0].start_process("");
}

#[test]
fn relay_with_a_fork_from_before_a_roster_replacement_does_not_outvote_the_roster() {
    let mut cluster = Cluster::start(1, 1);
    let operator = cluster.copy_files();
    replace_only_roster_node(&mut cluster, &operator);
    operator.run_command("manifest push");
    cluster.run_command("credential revoke reporter");
    cluster.relays[0].kill_process();
    cluster.copy_manifest(&cluster.relays[0]);
    cluster.relays[0].start_process("");
    wait_for_revocation(&cluster.roster[0].workspace);
    resolve_refused_pull(&operator, &cluster.roster[0]);
    operator.run_command("manifest sign hosts.txt");
    operator.run_command("manifest push");
}

#[test]
fn roster_of_a_fork_does_not_outvote_a_repetition_of_its_change_from_the_confirmed_manifest() {
    let mut cluster = Cluster::start(1, 1);
    let backup = cluster.copy_files();
    cluster.run_command("manifest sign hosts.txt");
    cluster.run_command("manifest push");
    replace_only_roster_node(&mut cluster, &backup);
    cluster.run_command("manifest sign hosts.txt --change-roster");
    resolve_refused_pull(&cluster, &cluster.relays[0]);
    cluster.run_command("manifest sign hosts.txt");
    cluster.run_command("manifest push");
}

#[test]
fn hosts_that_exceed_a_message_are_not_signed() {
    let cluster = Cluster::create(1, 1);
    let (mut hosts, mut entropy) = (cluster.read_file("hosts.txt"), Entropy::from_seed(1));
    for port in 1..=2000 {
        let urls: String = (1..=7).map(|index| format!("wss://127.0.0.{index}:{port}/{:p<270} ", "")).collect();
        hosts += &format!("relay 127.0.0.9:{port} {urls}{}\n", *Identity::generate(&mut entropy).public().to_text());
    }
    cluster.write_file("hosts.txt", hosts);
    cluster.assert_failure("manifest sign hosts.txt", 2, "list fewer relays");
}

#[test]
fn push_of_a_manifest_that_exceeds_a_message_ends() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("manifest sign hosts.txt");
    let mut file = ManifestFile::load(cluster.get_path("manifest")).unwrap();
    let (mut manifest, mut entropy) = (file.manifest.get_unverified().clone(), Entropy::from_seed(1));
    manifest.revoked = (0..140_000).map(|_| VerifyingKey(entropy.generate_array())).collect();
    let key = OrganizationKey::load(cluster.get_path("organization.key")).unwrap();
    file.manifest = manifest.sign_with_history(1, &key.identity);
    file.save(cluster.get_path("manifest")).unwrap();
    assert_eq!(cluster.run_to_exit("manifest push").0, 3);
}
