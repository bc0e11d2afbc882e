//! Roster nodes that lose their databases, and channels with a long history.

use std::net::Ipv4Addr;

use crate::support::{Cluster, Node, Workspace};

fn wait_for_roster_state(cluster: &Cluster, state: &str) {
    cluster.wait_for_status(|status| {
        let nodes = status["nodes"].as_array().unwrap().iter();
        nodes.filter(|node| node["role"] == "roster").all(|node| node["state"] == state)
    });
}

/// The new directory has copies of the key and the manifest.
#[test]
fn node_that_starts_in_another_directory_serves_only_after_the_loss_is_accepted() {
    let mut cluster = Cluster::start(1, 1);
    cluster.run_command("subscriber add ada@example.org --channel news --output first.ticket");
    cluster.run_command("subscriber remove ada@example.org --channel news");
    cluster.run_command("subscriber readmit ada@example.org --channel news --output second.ticket");
    let node = &mut cluster.roster[0];
    node.kill_process();
    let old_workspace = std::mem::replace(&mut node.workspace, Workspace::new());
    for name in ["node.key", "manifest"] {
        node.workspace.write_file(name, old_workspace.read_file(name));
    }
    for _ in 0..2 {
        cluster.roster[0].start_process("");
        cluster.roster[0].process().wait_for_stderr("--accept-data-loss");
        wait_for_roster_state(&cluster, "data-loss");
    }
    cluster.assert_failure("subscriber remove ada@example.org --channel news --timeout 1s", 3, "not confirmed");

    cluster.roster[0].kill_process();
    cluster.roster[0].workspace.run_command("roster --accept-data-loss");
    cluster.roster[0].start_process("");
    cluster.run_command("subscriber remove ada@example.org --channel news");
    let _publisher = cluster.start_publisher("");
    cluster.spawn_process("watch second.ticket").assert_exit(4);
}

#[test]
fn roster_whose_nodes_were_all_replaced_without_a_recovery_does_not_serve() {
    let mut cluster = Cluster::start(1, 3);
    for index in 0..3 {
        cluster.roster[index] = Node::new("roster", Ipv4Addr::LOCALHOST.into());
        cluster.write_hosts();
        cluster.run_command("manifest sign hosts.txt --change-roster");
    }
    for index in 0..3 {
        cluster.copy_manifest(&cluster.roster[index]);
        cluster.roster[index].start_process("");
    }
    wait_for_roster_state(&cluster, "data-loss");
}

#[test]
fn node_exits_when_its_database_is_replaced() {
    let mut cluster = Cluster::start(1, 1);
    let node = &mut cluster.roster[0];
    let [path, copy_path] = ["roster.redb", "copy.redb"].map(|name| node.workspace.get_path(name));
    std::fs::copy(&path, &copy_path).unwrap();
    std::fs::rename(&copy_path, &path).unwrap();
    node.process().assert_exit(1);
    node.process().wait_for_stderr("was moved, replaced or deleted");
}

/// The publisher would need five minutes to receive this history, so it must look the subscribers up.
#[test]
fn new_publisher_refuses_a_ticket_that_was_removed_long_before_its_start() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("subscriber add ada@example.org --channel news --output ada.ticket");
    let names: String = (0..100_000).map(|index| format!("member{index}@example.org\n")).collect();
    cluster.write_file("lapsed.csv", format!("ada@example.org\n{names}"));
    cluster.run_command("subscriber remove --file lapsed.csv --channel news --include-unknown");
    let _publisher = cluster.start_publisher("");
    let mut removed_viewer = cluster.spawn_process("watch ada.ticket");
    removed_viewer.assert_exit(4);
    assert!(!removed_viewer.get_stderr().contains("playing"), "{}", removed_viewer.get_stderr());
    cluster.start_viewer("ben", "").wait_for_frames();
}
