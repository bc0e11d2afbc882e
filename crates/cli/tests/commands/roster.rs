//! Roster nodes that lose their databases, and channels with a long history.

use std::net::Ipv4Addr;
use std::os::unix::fs::MetadataExt;

use rustix::fs::{XattrFlags, setxattr};

use crate::support::{BINARY, Cluster, Node, Process, Workspace, is_tool_missing, wait_until};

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
fn removals_that_a_restored_database_lacks_are_listed_and_void_earlier_tickets_again() {
    let mut cluster = Cluster::start(1, 1);
    for name in ["ada", "ben", "cleo", "dev"] {
        cluster.run_command(&format!("subscriber add {name}@example.org --channel news --output {name}.ticket"));
    }
    cluster.run_command("subscriber remove ben@example.org --channel news");
    cluster.roster[0].kill_process();
    let backup = cluster.roster[0].workspace.copy_files();
    cluster.roster[0].start_process("");
    cluster.run_command("subscriber readmit ben@example.org --channel news --output ben-2.ticket");
    cluster.run_command("subscriber remove ada@example.org ben@example.org cleo@example.org --channel news");

    cluster.roster[0].kill_process();
    backup.run_command("roster --accept-data-loss");
    cluster.roster[0].workspace = backup;
    cluster.roster[0].start_process("");
    let list_states = || cluster.list_states().join(", ").replace("@example.org", "");
    assert_eq!(list_states(), "ada removal-lost, ben removal-lost, cleo removal-lost, dev active");
    cluster.run_command("subscriber remove ada@example.org ben@example.org --channel news");
    cluster.run_command("subscriber readmit cleo@example.org --channel news --output cleo-2.ticket");
    assert_eq!(list_states(), "ada removed, ben removed, cleo active, dev active");

    let _publisher = cluster.start_publisher("");
    for name in ["ada", "ben-2", "cleo"] {
        cluster.spawn_process(&format!("watch {name}.ticket")).assert_exit(4);
    }
    cluster.spawn_process("watch cleo-2.ticket").wait_for_frames();
}

#[test]
fn revocation_survives_the_restore_of_every_manifest_file() {
    let mut cluster = Cluster::start(1, 1);
    cluster.run_command("credential create administrator --name stolen");
    cluster.run_command("subscriber add ada@example.org --channel news --credential stolen.key --output ada.ticket");
    let old_manifest = cluster.read_file("manifest");
    cluster.run_command("credential revoke stolen");
    cluster.run_command("manifest push");

    cluster.relays.iter_mut().chain(&mut cluster.roster).for_each(Node::kill_process);
    cluster.write_file("manifest", old_manifest);
    cluster.iter_nodes().for_each(|node| cluster.copy_manifest(node));
    cluster.relays.iter_mut().chain(&mut cluster.roster).for_each(|node| node.start_process(""));
    let _publisher = cluster.start_publisher("");
    let mut viewer = cluster.spawn_process("watch ada.ticket");
    viewer.assert_exit(4);
    assert!(!viewer.get_stderr().contains("playing"), "{}", viewer.get_stderr());
}

#[test]
fn roster_whose_nodes_were_all_replaced_without_a_recovery_does_not_serve() {
    let mut cluster = Cluster::start(1, 3);
    for index in 0..3 {
        cluster.roster[index] = Node::new("roster", Ipv4Addr::LOCALHOST.into());
        cluster.write_hosts();
        cluster.run_command("manifest sign hosts.txt --change-roster --assume-committed");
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

#[test]
fn backup_of_a_directory_from_before_or_after_the_first_start_does_not_serve() {
    let mut cluster = Cluster::create(1, 1);
    let unused_backup = cluster.roster[0].workspace.copy_files();
    cluster.start_nodes("");
    cluster.run_command("subscriber add ada@example.org --channel news --output ada.ticket");
    cluster.roster[0].kill_process();
    let used_backup = cluster.roster[0].workspace.copy_files();
    for backup in [unused_backup, used_backup] {
        cluster.roster[0].workspace = backup;
        cluster.copy_manifest(&cluster.roster[0]);
        cluster.roster[0].start_process("");
        wait_for_roster_state(&cluster, "data-loss");
        cluster.roster[0].kill_process();
    }
}

/// Overwrites the used key with `backup`, as `cp` does, and starts the node without its database.
fn assert_restored_key_does_not_serve(cluster: &mut Cluster, backup: &str) {
    let node = &mut cluster.roster[0];
    node.kill_process();
    for path in node.workspace.read_files().keys().filter(|path| path.to_str().unwrap().contains("roster.redb")) {
        std::fs::remove_file(path).unwrap();
    }
    node.workspace.write_file("node.key", backup);
    node.start_process("");
    wait_until(|| !node.fetch_path("/health").1.contains("recovering"), String::new);
    assert_eq!(node.fetch_path("/health").1, "data_loss\n", "the restored key has hidden the loss");
}

#[test]
fn unused_backup_that_overwrites_the_key_does_not_serve() {
    // The release 0.4.0 left the original in place when it marked the key.
    for is_marked in [false, true] {
        let mut cluster = Cluster::create(1, 1);
        let workspace = &cluster.roster[0].workspace;
        let backup = workspace.read_file("node.key");
        std::fs::hard_link(workspace.get_path("node.key"), workspace.get_path("linked.key")).unwrap();
        if is_marked {
            let marker = "# This key has run a roster node. Keep this line: it detects a lost database.";
            workspace.write_file("node.key", format!("{backup}\n{marker}\n"));
        }
        cluster.roster[0].start_process("");
        assert!(cluster.roster[0].workspace.read_file("linked.key").contains("This key has run"));
        assert_restored_key_does_not_serve(&mut cluster, &backup);
    }
}

#[test]
fn unused_backup_that_overwrites_a_mounted_key_does_not_serve() {
    let mut cluster = Cluster::create(1, 1);
    let workspace = &cluster.roster[0].workspace;
    let has_attributes = setxattr(workspace.get_path("manifest"), "user.test", b"1", XattrFlags::empty()).is_ok();
    if is_tool_missing("strace") || !has_attributes {
        return;
    }
    // A rename onto a mount point fails in this way.
    restore_key_after_faulty_start(&mut cluster, "-e inject=/^rename:error=EBUSY");
}

/// An open bug: journal/bug-restored-key-in-place.md.
#[test]
#[should_panic(expected = "the restored key has hidden the loss")]
fn unused_backup_that_overwrites_a_mounted_key_without_attributes_does_not_serve() {
    assert!(!is_tool_missing("strace"), "not tested without strace: the restored key has hidden the loss");
    let faults = "-e inject=/^rename:error=EBUSY -e inject=/setxattr:error=EOPNOTSUPP";
    restore_key_after_faulty_start(&mut Cluster::create(1, 1), faults);
}

/// Starts the node under strace, which injects `faults` into the calls on its key, and then restores that key.
fn restore_key_after_faulty_start(cluster: &mut Cluster, faults: &str) {
    let workspace = &cluster.roster[0].workspace;
    let backup = workspace.read_file("node.key");
    let arguments = &format!("-D -o /dev/null -P node.key -P ./node.key {faults}");
    let inode = workspace.get_path("node.key").metadata().unwrap().ino();
    let mut command = workspace.create_command("strace", arguments);
    Process::spawn(command.arg("-P").arg(workspace.get_path("node.key")).args([BINARY, "roster"]))
        .wait_for_stderr("the state changed");
    assert_eq!(workspace.get_path("node.key").metadata().unwrap().ino(), inode);
    assert_restored_key_does_not_serve(cluster, &backup);
}

#[test]
fn signed_roster_change_that_is_not_pushed_blocks_no_command() {
    let mut cluster = Cluster::start(1, 3);
    cluster.run_command("subscriber add ada@example.org --channel news --output ada.ticket");
    cluster.roster[2] = Node::new("roster", Ipv4Addr::LOCALHOST.into());
    cluster.write_hosts();
    cluster.run_command("manifest sign hosts.txt --change-roster");
    cluster.run_command("subscriber remove ada@example.org --channel news");
    cluster.wait_for_status(|status| {
        let nodes = &status["nodes"].as_array().unwrap()[1..3];
        nodes.iter().all(|node| node["state"] == "serving" && node["manifest_version"] == 1)
    });

    cluster.copy_manifest(&cluster.roster[2]);
    cluster.roster[2].start_process("");
    cluster.run_command("manifest push");
    cluster.wait_for_status(|status| status["healthy"] == true);
    assert_eq!(cluster.list_states(), ["ada@example.org removed"]);
}

#[test]
fn commands_name_an_unpushed_change_that_leaves_them_no_majority() {
    let cluster = sign_change_to_three_nodes();
    for command in ["status", "subscriber remove ada@example.org --channel news"] {
        let (exit_code, process) = cluster.run_to_exit(&format!("{command} --timeout 3s"));
        let stderr = process.get_stderr();
        assert!(exit_code == 3 && stderr.contains("lacks the signed roster change"), "{command}: {stderr}");
        assert!(!stderr.contains("broadcasts are paused"), "{command}: {stderr}");
    }
}

/// Returns a cluster with one subscriber, whose only roster node still serves.
fn sign_change_to_three_nodes() -> Cluster {
    let mut cluster = Cluster::start(1, 1);
    cluster.run_command("subscriber add ada@example.org --channel news --output ada.ticket");
    cluster.roster.extend([(); 2].map(|()| Node::new("roster", Ipv4Addr::LOCALHOST.into())));
    cluster.write_hosts();
    cluster.run_command("manifest sign hosts.txt --change-roster");
    cluster
}

/// An open bug: journal/bug-unpushed-roster-change.md.
#[test]
#[should_panic(expected = "the unpushed change from 1 to 3 nodes has blocked the removal")]
fn unpushed_change_from_one_to_three_nodes_blocks_no_removal() {
    let cluster = sign_change_to_three_nodes();
    let (exit_code, process) = cluster.run_to_exit("subscriber remove ada@example.org --channel news --timeout 3s");
    assert_ne!(exit_code, 3, "the unpushed change from 1 to 3 nodes has blocked the removal");
    assert_eq!(exit_code, 0, "{}", process.get_stderr());
}

#[test]
fn damaged_database_is_an_invalid_file_with_a_remedy() {
    let mut cluster = Cluster::start(1, 1);
    let node = &mut cluster.roster[0];
    node.kill_process();
    let path = node.workspace.get_path("roster.redb");
    let bytes = std::fs::read(&path).unwrap();
    for contents in [&[], &b"not a database"[..], &bytes[..100], &bytes[..bytes.len() / 2]] {
        std::fs::write(&path, contents).unwrap();
        let (exit_code, process) = node.workspace.run_to_exit("roster");
        assert!(exit_code == 2 && process.get_stderr().contains("move it away"), "{}", process.get_stderr());
    }
}

#[test]
fn node_exits_when_its_directory_is_replaced() {
    let mut cluster = Cluster::start(1, 1);
    let (node, other_workspace) = (&mut cluster.roster[0], Workspace::new());
    std::fs::rename(node.workspace.get_path(""), other_workspace.get_path("old")).unwrap();
    std::fs::create_dir(node.workspace.get_path("")).unwrap();
    node.process().assert_exit(1);
    node.process().wait_for_stderr("was moved, replaced or deleted");
}

#[test]
fn node_that_cannot_write_a_manifest_to_its_database_reports_a_storage_error() {
    let mut cluster = Cluster::start(1, 1);
    let process_id = cluster.roster[0].process().id();
    let limit_file_size = |limit: &str| {
        let mut command = cluster.create_command("prlimit", &format!("--pid {process_id} --fsize={limit}:"));
        assert!(command.status().unwrap().success());
    };
    limit_file_size("4096");
    cluster.run_command("manifest sign hosts.txt");
    cluster.copy_manifest(&cluster.roster[0]);
    wait_for_roster_state(&cluster, "storage-error");
    limit_file_size("unlimited");
    wait_for_roster_state(&cluster, "serving");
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

#[test]
fn original_key_that_cannot_be_marked_as_used_runs_no_node() {
    if is_tool_missing("strace") {
        return;
    }
    let cluster = Cluster::create(1, 1);
    // Root may write to any file, so the third opening of the key, which is that for the mark, is made to fail.
    let arguments = "-D -o /dev/null -P node.key -e trace=openat -e inject=openat:error=EROFS:when=3";
    let mut command = cluster.roster[0].workspace.create_command("strace", arguments);
    let mut node = Process::spawn(command.args([BINARY, "roster", "--accept-data-loss"]));
    node.assert_exit(2);
    node.wait_for_stderr("replace it with a copy");
}
