//! Publishers and subscriber lists that have seen more than a disk snapshot of the only roster node.

use std::path::PathBuf;
use std::time::Duration;

use blindrelay_net::process::Signal;

use crate::recovery::{is_ticket_admitted, issue_ticket, lose_database, record_local_list, remove_subscriber};
use crate::support::{BINARY, Cluster, Node, Process, Workspace, is_tool_missing, wait_until};

fn find_commit_marker(node: &Node) -> PathBuf {
    let mut paths = node.workspace.get_path(".").read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.find(|path| path.to_str().unwrap().contains("roster.redb.commit-")).unwrap()
}

/// The database of a stopped node. Its restore keeps the identities of the files.
pub struct DiskSnapshot {
    pub database: Vec<u8>,
    marker_path: PathBuf,
    /// Has a hard link to the marker, which the node may replace.
    links: Workspace,
}

impl DiskSnapshot {
    pub fn new(node: &Node) -> Self {
        let (marker_path, links) = (find_commit_marker(node), Workspace::new());
        std::fs::hard_link(&marker_path, links.get_path("marker")).unwrap();
        Self { database: std::fs::read(node.workspace.get_path("roster.redb")).unwrap(), marker_path, links }
    }

    pub fn restore_disk(&self, node: &Node) {
        node.workspace.write_file("roster.redb", &self.database);
        std::fs::remove_file(find_commit_marker(node)).unwrap();
        std::fs::hard_link(self.links.get_path("marker"), &self.marker_path).unwrap();
    }
}

/// Returns a function that rolls the only node back.
pub fn take_snapshot(cluster: &mut Cluster) -> impl Fn(&mut Cluster) + use<> {
    cluster.roster[0].kill_process();
    let snapshot = DiskSnapshot::new(&cluster.roster[0]);
    cluster.roster[0].start_process("");
    move |cluster| {
        cluster.roster[0].kill_process();
        snapshot.restore_disk(&cluster.roster[0]);
        cluster.roster[0].start_process("");
    }
}

#[test]
fn running_publisher_restores_a_removal_for_its_successor() {
    let mut cluster = Cluster::start(1, 1);
    ["ada", "ben"].iter().for_each(|name| issue_ticket(&cluster, "add", name));
    let restore_snapshot = take_snapshot(&mut cluster);
    remove_subscriber(&cluster, "ada");
    let publisher = cluster.start_publisher("");
    assert!(!is_ticket_admitted(&cluster, "ada"));
    restore_snapshot(&mut cluster);
    let format_states = || cluster.list_states().join(", ");
    wait_until(|| !format_states().contains("removal-lost"), format_states);
    drop(publisher);
    let _successor = cluster.start_publisher("");
    assert_eq!(["ada", "ben"].map(|name| is_ticket_admitted(&cluster, name)), [false, true]);
}

#[test]
#[should_panic(expected = "the lost removal has voided the readmission")]
fn readmission_during_an_unnoticed_rollback_survives_the_lost_removal() {
    let mut cluster = Cluster::start(1, 1);
    issue_ticket(&cluster, "add", "ada");
    remove_subscriber(&cluster, "ada");
    let other = cluster.copy_files();
    let restore_snapshot = take_snapshot(&mut cluster);
    issue_ticket(&cluster, "readmit", "ada-lost");
    remove_subscriber(&cluster, "ada");
    restore_snapshot(&mut cluster);
    issue_ticket(&other, "readmit", "ada-2");
    issue_ticket(&cluster, "add", "ben");
    let _publisher = cluster.start_publisher("");
    assert!(is_ticket_admitted(&other, "ada-2"), "the lost removal has voided the readmission");
}

#[test]
fn status_reports_a_lost_removal_and_commands_for_other_names_restore_it() {
    let mut cluster = Cluster::start(1, 1);
    issue_ticket(&cluster, "add", "ada");
    let restore_snapshot = take_snapshot(&mut cluster);
    remove_subscriber(&cluster, "ada");
    issue_ticket(&cluster, "readmit", "ada-2");
    cluster.write_file("members.csv", "cy@example.org\n");
    for command in ["add ben@example.org", "import members.csv -o new.csv", "remove ben@example.org"] {
        restore_snapshot(&mut cluster);
        assert!(cluster.list_states()[0].contains("-lost"));
        cluster.assert_failure("status", 3, "the roster has lost 1 removal from news");
        cluster.run_command(&format!("subscriber {command} --channel news"));
        cluster.run_command("status");
    }
    let _publisher = cluster.start_publisher("");
    assert_eq!(["ada", "ada-2"].map(|name| is_ticket_admitted(&cluster, name)), [false, true]);
}

#[test]
fn status_reports_a_lost_removal_after_an_accepted_loss_until_the_list_is_recorded() {
    let mut cluster = Cluster::start(1, 1);
    issue_ticket(&cluster, "add", "ada");
    remove_subscriber(&cluster, "ada");
    lose_database(&mut cluster, None);
    assert_eq!(cluster.list_states(), ["ada@example.org removal-lost"]);
    cluster.assert_failure("status", 3, "--record-local-list");
    record_local_list(&cluster, "ada");
    cluster.run_command("status");
}

#[test]
fn removal_after_a_rollback_voids_the_ticket_that_another_directory_readmitted() {
    for command in ["remove ada@example.org", "sync members.csv -o new.csv --yes"] {
        let mut cluster = Cluster::start(1, 1);
        issue_ticket(&cluster, "add", "ada");
        let other = cluster.copy_files();
        let restore_snapshot = take_snapshot(&mut cluster);
        remove_subscriber(&cluster, "ada");
        issue_ticket(&cluster, "readmit", "ada-2");
        restore_snapshot(&mut cluster);
        other.write_file("members.csv", "ben@example.org\n");
        other.run_command(&format!("subscriber {command} --channel news"));
        let _publisher = cluster.start_publisher("");
        assert!(!is_ticket_admitted(&cluster, "ada-2"), "the ticket plays after `{command}`");
    }
}

/// Returns the arguments of `env` that shift a program's wall clock by `offset_s`.
///
/// The program `faketime` would leave its child running, so only its library is used. It also fails if a killed process with
/// the same process ID has left a semaphore, so the query for the library's path is retried.
pub fn format_clock_variables(workspace: &Workspace, offset_s: i64) -> String {
    let mut library_path = String::new();
    let query_library_path = || {
        let output = workspace.create_command("faketime", "-m -f +0 printenv LD_PRELOAD").output().unwrap();
        library_path = String::from_utf8(output.stdout).unwrap();
        output.status.success()
    };
    wait_until(query_library_path, || "faketime does not print LD_PRELOAD".to_owned());
    format!("LD_PRELOAD={} FAKETIME={offset_s:+} FAKETIME_DONT_FAKE_MONOTONIC=1", library_path.trim())
}

/// Runs a subscriber command for Ada with a wall clock that is off by `offset_s`, and returns its exit code.
fn run_with_clock_offset(workspace: &Workspace, offset_s: i64, command: &str) -> i32 {
    let mut faketime = workspace.create_command("env", &format_clock_variables(workspace, offset_s));
    faketime.args([BINARY, "subscriber"]).args(command.split(' ')).args(["ada@example.org", "--channel", "news"]);
    Process::spawn(&mut faketime).wait_for_exit()
}

#[test]
fn removal_with_a_fast_clock_yields_no_ticket_with_a_future_serial() {
    if is_tool_missing("faketime") {
        return;
    }
    let cluster = Cluster::start(1, 1);
    issue_ticket(&cluster, "add", "ada");
    assert_eq!(run_with_clock_offset(&cluster, 600, "remove"), 0);
    let (exit_code, process) = cluster.run_to_exit("subscriber readmit ada@example.org --channel news -o new.ticket");
    assert_eq!(exit_code, 3);
    assert!(process.get_stderr().contains("ahead of the roster's time"), "{}", process.get_stderr());
    for (command, expected_code) in [("readmit -o new.ticket", 3), ("add -o new.ticket", 2)] {
        assert_eq!(run_with_clock_offset(&cluster, 600, command), expected_code, "{command}");
    }
    assert!(!cluster.get_path("new.ticket").exists());
}

#[test]
fn removal_is_stored_but_not_confirmed_if_the_roster_is_days_behind() {
    if is_tool_missing("faketime") {
        return;
    }
    let cluster = Cluster::start(1, 1);
    issue_ticket(&cluster, "add", "ada");
    assert_eq!(run_with_clock_offset(&cluster, 3 * 86_400, "remove"), 3);
    let _publisher = cluster.start_publisher("");
    assert!(!is_ticket_admitted(&cluster, "ada"));
}

#[test]
fn removal_with_a_slow_clock_voids_a_ticket_that_was_readmitted_before_a_rollback() {
    if is_tool_missing("faketime") {
        return;
    }
    let mut cluster = Cluster::start(1, 1);
    issue_ticket(&cluster, "add", "ada");
    let other = cluster.copy_files();
    let restore_snapshot = take_snapshot(&mut cluster);
    remove_subscriber(&cluster, "ada");
    issue_ticket(&cluster, "readmit", "ada-2");
    restore_snapshot(&mut cluster);
    assert_eq!(run_with_clock_offset(&other, -600, "remove"), 0);
    let _publisher = cluster.start_publisher("");
    assert!(!is_ticket_admitted(&cluster, "ada-2"), "the removed ticket plays");
}

#[test]
fn roster_with_a_dead_node_serves_after_a_pause_of_another() {
    let mut cluster = Cluster::start(1, 3);
    let _publisher = cluster.start_publisher("");
    let viewer = cluster.start_viewer("ada", "");
    cluster.roster[0].kill_process();
    for duration_ms in [1_200, 4_000] {
        cluster.roster[1].process().send_signal(Signal::Stop);
        std::thread::sleep(Duration::from_millis(duration_ms));
        cluster.roster[1].process().send_signal(Signal::Continue);
        issue_ticket(&cluster, "add", &format!("member{duration_ms}"));
        viewer.wait_for_frames();
    }
}

#[test]
fn monitor_reports_a_channel_until_it_has_recovered_from_a_data_loss() {
    let mut cluster = Cluster::start(1, 1);
    cluster.run_command("credential create monitor");
    ["ada", "ben"].iter().for_each(|name| issue_ticket(&cluster, "add", name));
    remove_subscriber(&cluster, "ada");
    lose_database(&mut cluster, None);
    wait_until(|| cluster.roster[0].fetch_path("/health").0 == 200, String::new);
    let (exit_code, status) = cluster.run_to_exit("status --credential monitor.key");
    assert_eq!((exit_code, status.get_stderr().contains("removed tickets may play")), (3, true));

    record_local_list(&cluster, "ben");
    let (exit_code, status) = cluster.run_to_exit("status --credential monitor.key");
    assert_eq!((exit_code, status.get_stderr().contains("was not checked for lost removals")), (0, true));
}

#[test]
fn administrator_without_a_lost_removal_sees_that_the_channel_has_not_recovered() {
    let mut cluster = Cluster::start(1, 1);
    issue_ticket(&cluster, "add", "ben");
    lose_database(&mut cluster, None);
    wait_until(|| cluster.roster[0].fetch_path("/health").0 == 200, String::new);
    assert_recovery_warning(&cluster);

    record_local_list(&cluster, "ben");
    cluster.run_command("channel create later");
    cluster.run_command("subscriber add ada@example.org --channel later");
    assert_no_recovery_warning(&cluster);
}

fn assert_recovery_warning(workspace: &Workspace) {
    let (exit_code, status) = workspace.run_to_exit("status");
    assert_eq!((exit_code, status.get_stderr().contains("news has not recovered")), (0, true));
}

fn assert_no_recovery_warning(cluster: &Cluster) {
    let (exit_code, status) = cluster.run_to_exit("status");
    assert_eq!((exit_code, status.get_stderr().contains("has not recovered")), (0, false));
}

/// A known issue: the exit code covers only this directory's list.
#[test]
#[should_panic(expected = "status succeeds")]
fn status_fails_while_another_directorys_removal_is_lost() {
    let mut cluster = Cluster::start(1, 1);
    issue_ticket(&cluster, "add", "ada");
    let other = cluster.copy_files();
    remove_subscriber(&cluster, "ada");
    lose_database(&mut cluster, None);
    wait_until(|| cluster.roster[0].fetch_path("/health").0 == 200, String::new);
    assert!(other.run_to_exit("status").0 != 0, "status succeeds");
}

#[test]
fn monitor_does_not_report_a_channel_from_after_a_data_loss() {
    let mut cluster = Cluster::start(1, 1);
    cluster.run_command("credential create monitor");
    issue_ticket(&cluster, "add", "ben");
    lose_database(&mut cluster, None);
    wait_until(|| cluster.roster[0].fetch_path("/health").0 == 200, String::new);
    record_local_list(&cluster, "ben");
    cluster.run_command("channel create later");
    cluster.run_command("subscriber add ada@example.org --channel later");
    let (exit_code, status) = cluster.run_to_exit("status --credential monitor.key");
    assert_eq!(exit_code, 0, "{}", status.get_stderr());
}

#[test]
fn channel_from_after_a_data_loss_is_reported_only_after_the_next_loss() {
    let mut cluster = Cluster::start(1, 1);
    cluster.run_command("credential create monitor");
    lose_database(&mut cluster, None);
    wait_until(|| cluster.roster[0].fetch_path("/health").0 == 200, String::new);
    ["ada", "ben"].iter().for_each(|name| issue_ticket(&cluster, "add", name));
    remove_subscriber(&cluster, "ada");
    assert_no_recovery_warning(&cluster);
    cluster.run_command("status --credential monitor.key");

    lose_database(&mut cluster, None);
    wait_until(|| cluster.roster[0].fetch_path("/health").0 == 200, String::new);
    issue_ticket(&cluster, "add", "cy");
    for command in ["status", "status --credential monitor.key"] {
        cluster.assert_failure(command, 3, "--record-local-list");
    }
}

#[test]
fn list_with_only_names_from_before_a_data_loss_is_reported() {
    let mut cluster = Cluster::start(1, 1);
    cluster.run_command("credential create monitor");
    let other = cluster.copy_files();
    issue_ticket(&cluster, "add", "ada");
    other.run_command(&crate::recovery::prepare_sync(&other, "ada", ""));
    remove_subscriber(&cluster, "ada");
    lose_database(&mut cluster, None);
    wait_until(|| cluster.roster[0].fetch_path("/health").0 == 200, String::new);
    issue_ticket(&other, "add", "ben");
    assert_eq!(other.run_to_exit("status --credential monitor.key").0, 3);
    assert_recovery_warning(&other);
}
