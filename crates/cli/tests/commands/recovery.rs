//! What the subscriber lists record, and how they restore the roster after an accepted data loss.

use blindrelay_client::Entropy;
use blindrelay_client::store::{Record, TicketFile};
use blindrelay_net::process::Signal;
use serde_json::{Value, json};

use crate::support::{Cluster, Workspace};

/// Runs `subscriber COMMAND` for `NAME@example.org`, and writes the ticket file `ticket_name`: `NAME` or `NAME-SUFFIX`.
#[track_caller]
pub fn issue_ticket(workspace: &Workspace, command: &str, ticket_name: &str) {
    let name = ticket_name.split('-').next().unwrap();
    workspace.run_command(&format!("subscriber {command} {name}@example.org --channel news -o {ticket_name}"));
}

#[track_caller]
pub fn remove_subscriber(workspace: &Workspace, name: &str) {
    workspace.run_command(&format!("subscriber remove {name}@example.org --channel news"));
}

/// Writes an export of `names`, and returns the arguments of a `sync` with it.
pub fn prepare_sync(workspace: &Workspace, names: &str, flags: &str) -> String {
    workspace
        .write_file("members.csv", names.split(' ').map(|name| format!("{name}@example.org\n")).collect::<String>());
    let _ = std::fs::remove_file(workspace.get_path("new.csv"));
    format!("subscriber sync members.csv --channel news -o new.csv {flags}")
}

#[track_caller]
pub fn format_states(workspace: &Workspace) -> String {
    workspace.list_states().join(", ").replace("@example.org", "")
}

#[track_caller]
pub fn record_local_list(workspace: &Workspace, names: &str) -> Value {
    workspace.run_json(&prepare_sync(workspace, names, "--record-local-list --yes"))
}

fn back_up_database(cluster: &mut Cluster) -> Workspace {
    cluster.roster[0].kill_process();
    let backup = cluster.roster[0].workspace.copy_files();
    cluster.roster[0].start_process("");
    backup
}

/// Replaces the only node's database with that of `backup`, or deletes it, and accepts the loss.
pub fn lose_database(cluster: &mut Cluster, backup: Option<&Workspace>) {
    let node = &mut cluster.roster[0];
    node.kill_process();
    std::fs::remove_file(node.workspace.get_path("roster.redb")).unwrap();
    if let Some(backup) = backup {
        std::fs::copy(backup.get_path("roster.redb"), node.workspace.get_path("roster.redb")).unwrap();
    }
    node.workspace.run_command("roster --accept-data-loss");
    node.start_process("");
}

/// Returns whether the publisher admits the ticket `ticket_name`.
#[track_caller]
pub fn is_ticket_admitted(workspace: &Workspace, ticket_name: &str) -> bool {
    let viewer = workspace.spawn_process(&format!("watch {ticket_name}"));
    let is_decided = || ["\"playing\"", "removed you"].iter().any(|text| viewer.get_stderr().contains(text));
    crate::support::wait_until(is_decided, || viewer.get_stderr());
    viewer.get_stderr().contains("\"playing\"")
}

#[test]
fn replaced_ticket_is_void_and_its_replacement_plays_after_the_recovery() {
    for is_restored in [false, true] {
        let mut cluster = Cluster::start(1, 1);
        issue_ticket(&cluster, "add", "ada");
        remove_subscriber(&cluster, "ada");
        let backup = is_restored.then(|| back_up_database(&mut cluster));
        issue_ticket(&cluster, "readmit", "ada-2");
        lose_database(&mut cluster, backup.as_ref());
        let states = format_states(&cluster);
        let result = record_local_list(&cluster, "ada");
        let _publisher = cluster.start_publisher("");
        assert_eq!(["ada", "ada-2"].map(|name| is_ticket_admitted(&cluster, name)), [false, true]);
        assert_eq!([states, format_states(&cluster)], ["ada readmission-lost", "ada active"]);
        assert_eq!((&result["restored_count"], &result["removed_count"]), (&json!(1), &json!(0)));
    }
}

#[test]
fn lists_restore_the_roster_in_either_order() {
    for is_reversed in [false, true] {
        let mut cluster = Cluster::start(1, 1);
        let [first, second] = [(); 2].map(|()| cluster.copy_files());
        issue_ticket(&first, "add", "ada");
        let backup = back_up_database(&mut cluster);
        remove_subscriber(&first, "ada");
        issue_ticket(&second, "readmit", "ada-2");
        issue_ticket(&second, "add", "absent");
        // The list that removes Ben has never had his name, and he stays in the export.
        issue_ticket(&second, "add", "ben");
        remove_subscriber(&first, "ben");
        lose_database(&mut cluster, Some(&backup));
        for workspace in if is_reversed { [&second, &first] } else { [&first, &second] } {
            record_local_list(workspace, "ada ben");
        }
        let _publisher = cluster.start_publisher("");
        assert!(!is_ticket_admitted(&first, "ada"));
        assert_eq!(["ada-2", "absent", "ben"].map(|name| is_ticket_admitted(&second, name)), [true, false, false]);
    }
}

#[test]
fn removal_without_a_name_is_restored() {
    let mut cluster = Cluster::start(1, 1);
    let other = cluster.copy_files();
    issue_ticket(&other, "add", "absent");
    cluster.run_command(&prepare_sync(&cluster, "ada", "--yes"));
    lose_database(&mut cluster, None);
    record_local_list(&cluster, "ada");
    let _publisher = cluster.start_publisher("");
    assert!(!is_ticket_admitted(&other, "absent"));
}

#[test]
fn lost_removal_voids_a_ticket_that_was_issued_since_the_loss() {
    let mut cluster = Cluster::start(1, 1);
    let other = cluster.copy_files();
    issue_ticket(&cluster, "add", "ada");
    remove_subscriber(&cluster, "ada");
    lose_database(&mut cluster, None);
    assert_eq!(record_local_list(&other, "ada")["deferred"], json!(["ada@example.org"]));
    assert_eq!(other.run_json(&prepare_sync(&other, "ada", ""))["issued_count"], 1);
    let result = record_local_list(&cluster, "ada");
    let _publisher = cluster.start_publisher("");
    assert!(!is_ticket_admitted(&other, "new.csv"));
    assert_eq!(result["removed_again"], json!(["ada@example.org"]));
}

#[test]
fn repeated_recovery_issues_no_ticket_to_a_deferred_member() {
    let mut cluster = Cluster::start(1, 1);
    let other = cluster.copy_files();
    issue_ticket(&cluster, "add", "ada");
    remove_subscriber(&cluster, "ada");
    lose_database(&mut cluster, None);
    for workspace in [&other, &other, &*cluster] {
        assert_eq!(record_local_list(workspace, "ada ben")["issued_count"], 0);
    }
    assert_eq!(other.run_json(&prepare_sync(&other, "ada ben", ""))["new"], json!(["ben@example.org"]));
}

#[test]
fn lost_removal_voids_a_ticket_from_between_two_losses() {
    for is_reversed in [false, true] {
        let mut cluster = Cluster::start(1, 1);
        let [remover, importer] = [(); 2].map(|()| cluster.copy_files());
        issue_ticket(&remover, "add", "ada");
        remove_subscriber(&remover, "ada");
        lose_database(&mut cluster, None);
        issue_ticket(&importer, "add", "ada-2");
        issue_ticket(&importer, "add", "ben");
        lose_database(&mut cluster, None);
        for workspace in if is_reversed { [&importer, &remover] } else { [&remover, &importer] } {
            record_local_list(workspace, "ada ben");
        }
        let _publisher = cluster.start_publisher("");
        assert_eq!(["ada-2", "ben"].map(|name| is_ticket_admitted(&importer, name)), [false, true]);
    }
}

#[test]
fn readmission_since_the_loss_survives_the_later_of_two_lost_removals() {
    let mut cluster = Cluster::start(1, 1);
    issue_ticket(&cluster, "add", "ada");
    let [first, second] = [(); 2].map(|()| cluster.copy_files());
    [&first, &second].iter().for_each(|workspace| remove_subscriber(workspace, "ada"));
    lose_database(&mut cluster, None);
    record_local_list(&first, "ada");
    issue_ticket(&first, "readmit", "ada-2");
    [&second, &first, &second].iter().for_each(|workspace| _ = record_local_list(workspace, "ada"));
    let _publisher = cluster.start_publisher("");
    assert_eq!(["ada", "ada-2"].map(|name| is_ticket_admitted(&first, name)), [false, true]);
}

#[test]
fn renewed_readmission_since_the_loss_survives_a_lost_removal() {
    let mut cluster = Cluster::start(1, 1);
    issue_ticket(&cluster, "add", "ada");
    let [first, second] = [(); 2].map(|()| cluster.copy_files());
    [&first, &second].iter().for_each(|workspace| remove_subscriber(workspace, "ada"));
    lose_database(&mut cluster, None);
    record_local_list(&first, "ada");
    issue_ticket(&first, "readmit", "ada-2");
    issue_ticket(&first, "add --reissue", "ada-3");
    [&second, &first, &second].iter().for_each(|workspace| _ = record_local_list(workspace, "ada"));
    let _publisher = cluster.start_publisher("");
    assert_eq!(["ada", "ada-2", "ada-3"].map(|name| is_ticket_admitted(&first, name)), [false, true, true]);
}

#[test]
fn refused_sync_changes_nothing() {
    let mut cluster = Cluster::start(1, 1);
    ["ada", "ben"].iter().for_each(|name| issue_ticket(&cluster, "add", name));
    remove_subscriber(&cluster, "ada");
    lose_database(&mut cluster, None);
    cluster.assert_failure(&prepare_sync(&cluster, "ada", "--record-local-list"), 2, "nothing was changed");
    assert_eq!(format_states(&cluster), "ada removal-lost, ben active");
    let plan = cluster.run_json(&prepare_sync(&cluster, "ada", "--record-local-list --dry-run"));
    assert_eq!(plan["absent"], json!(["ben@example.org"]));
    cluster.assert_failure(&prepare_sync(&cluster, "ada", "--yes"), 3, "--record-local-list");
}

#[test]
fn sync_records_a_removal_that_the_list_has_missed() {
    let mut cluster = Cluster::start(1, 1);
    ["ada", "ben"].iter().for_each(|name| issue_ticket(&cluster, "add", name));
    remove_subscriber(&cluster.copy_files(), "ben");
    cluster.run_command(&prepare_sync(&cluster, "ada", ""));
    lose_database(&mut cluster, None);
    assert_eq!(format_states(&cluster), "ada active, ben removal-lost");
}

#[test]
fn sync_keeps_the_record_of_a_removal_that_follows_its_plan() {
    let cluster = Cluster::start(1, 1);
    issue_ticket(&cluster, "add", "ada");
    // The lock stops the sync after its plan. It would stop the removal too, so that one changes a copy of the list.
    let (lock, copy) = (cluster.lock_directory(), cluster.copy_files());
    let mut sync = cluster.spawn_process(&prepare_sync(&cluster, "ada", ""));
    sync.wait_for_stderr("\"plan\"");
    remove_subscriber(&copy, "ada");
    cluster.write_file("news.subscribers", copy.read_file("news.subscribers"));
    drop(lock);
    sync.assert_exit(0);
    assert_eq!(cluster.run_json("subscriber list --channel news --offline")[0]["state"], "removed");
}

#[test]
fn ticket_from_after_a_loss_exceeds_the_serials_that_the_publisher_and_the_lists_know() {
    let mut cluster = Cluster::start(1, 1);
    let other = cluster.copy_files();
    issue_ticket(&cluster, "add", "ada");
    remove_subscriber(&cluster, "ada");
    issue_ticket(&cluster, "readmit", "ada-2");
    let mut publisher = cluster.start_publisher("");
    assert!(!is_ticket_admitted(&cluster, "ada"));
    // A running publisher restores the removal, after which `add` is refused.
    publisher.send_signal(Signal::Stop);
    lose_database(&mut cluster, None);
    issue_ticket(&other, "add", "ada-3");
    publisher.send_signal(Signal::Continue);
    record_local_list(&cluster, "ada");
    assert!(is_ticket_admitted(&other, "ada-3"));
}

#[test]
fn removal_after_a_second_loss_voids_a_ticket_from_between_the_losses() {
    let mut cluster = Cluster::start(1, 1);
    issue_ticket(&cluster, "add", "ada");
    let other = cluster.copy_files();
    lose_database(&mut cluster, None);
    // Each removal raises the serial by 1, which is faster than the Unix time.
    (0..6).for_each(|_| remove_subscriber(&cluster, "ada"));
    issue_ticket(&cluster, "readmit", "ada-2");
    lose_database(&mut cluster, None);
    remove_subscriber(&other, "ada");
    let _publisher = cluster.start_publisher("");
    assert!(!is_ticket_admitted(&cluster, "ada-2"));
}

#[test]
fn own_key_is_kept_by_a_renewal_and_ends_with_a_removal() {
    let cluster = Cluster::start(1, 1);
    let public_key = cluster.run_command("key create own.key");
    issue_ticket(&cluster, &format!("add --public-key {}", public_key.trim()), "ada");
    issue_ticket(&cluster, "add --reissue", "ada-renewed");
    let other = cluster.copy_files();
    remove_subscriber(&cluster, "ada");
    issue_ticket(&cluster, "readmit", "ada-2");
    issue_ticket(&other, "add --reissue", "ada-3");
    let paths = [cluster.get_path("ada-renewed"), cluster.get_path("ada-2"), other.get_path("ada-3")];
    assert_eq!(paths.map(|path| TicketFile::load(path).unwrap().identity.is_some()), [false, true, true]);
}

/// Runs `run_commands` while the only node has a new database in another directory, and then returns to the original.
fn substitute_database(cluster: &mut Cluster, run_commands: impl FnOnce(&Workspace)) {
    cluster.roster[0].kill_process();
    let substitute = cluster.roster[0].workspace.copy_files();
    std::fs::remove_file(substitute.get_path("roster.redb")).unwrap();
    substitute.run_command("roster --accept-data-loss");
    let original = std::mem::replace(&mut cluster.roster[0].workspace, substitute);
    cluster.roster[0].start_process("");
    run_commands(cluster);
    cluster.roster[0].kill_process();
    cluster.roster[0].workspace = original;
    cluster.roster[0].start_process("");
}

#[test]
fn removal_voids_a_ticket_of_substitute_databases_after_the_originals_return() {
    let mut cluster = Cluster::start(1, 1);
    issue_ticket(&cluster, "add", "ada");
    let other = cluster.copy_files();
    substitute_database(&mut cluster, |workspace| {
        ["ada-2", "ben"].iter().for_each(|name| issue_ticket(workspace, "add --reissue", name));
    });
    cluster.write_file("news.subscribers", "damaged");
    remove_subscriber(&cluster, "ada");
    other.run_command("subscriber remove ben@example.org --channel news --include-unknown");
    issue_ticket(&other, "readmit", "ben-2");
    let _publisher = cluster.start_publisher("");
    assert_eq!(["ada-2", "ben"].map(|name| is_ticket_admitted(&cluster, name)), [false, false]);
    assert!(is_ticket_admitted(&other, "ben-2"));
}

/// Runs `readmit_ada`, which writes the ticket `ada-2`, with a substitute database that has a removal at the Unix time.
/// Asserts that a removal voids the ticket after the original database has returned.
fn assert_readmission_is_removable(readmit_ada: impl FnOnce(&Workspace)) {
    let mut cluster = Cluster::start(1, 1);
    issue_ticket(&cluster, "add", "ada");
    substitute_database(&mut cluster, |workspace| {
        remove_subscriber(workspace, "ada");
        // The Unix time must exceed the gap serial, which that removal has written.
        std::thread::sleep(std::time::Duration::from_secs(4));
        workspace.run_command("subscriber remove other@example.org --channel news --include-unknown");
        readmit_ada(workspace);
    });
    remove_subscriber(&cluster, "ada");
    let _publisher = cluster.start_publisher("");
    assert!(!is_ticket_admitted(&cluster, "ada-2"));
}

#[test]
fn removal_voids_a_readmission_at_the_unix_time_after_the_original_databases_return() {
    assert_readmission_is_removable(|workspace| issue_ticket(workspace, "readmit", "ada-2"));
}

#[test]
fn removal_voids_the_ticket_of_an_interrupted_readmission_after_the_original_databases_return() {
    assert_readmission_is_removable(|workspace| {
        // Printing the result fails after the ticket file is written, and before the list records the delivery.
        let full_device = std::fs::File::options().write(true).open("/dev/full").unwrap();
        let arguments = "subscriber readmit ada@example.org --channel news -o ada-2";
        let output = workspace.create_command(crate::support::BINARY, arguments).stdout(full_device).output().unwrap();
        assert!(!output.status.success() && workspace.get_path("ada-2").exists(), "{output:?}");
        assert_eq!(format_states(workspace), "ada undelivered");
    });
}

#[test]
fn removal_voids_a_renewal_of_substitute_databases_from_a_directory_that_skipped_their_recovery() {
    let mut cluster = Cluster::start(1, 1);
    issue_ticket(&cluster, "add", "ada");
    let other = cluster.copy_files();
    substitute_database(&mut cluster, |workspace| issue_ticket(workspace, "add --reissue", "ada-2"));
    remove_subscriber(&other, "ada");
    let _publisher = cluster.start_publisher("");
    assert!(!is_ticket_admitted(&cluster, "ada-2"), "the renewal plays");
}

#[test]
fn repeated_sync_records_the_removal_of_an_unnamed_holder() {
    let mut cluster = Cluster::start(1, 1);
    let other = cluster.copy_files();
    issue_ticket(&other, "add", "ben");
    // The first run's list is not written, as on a full disk.
    for workspace in [&cluster.copy_files(), &*cluster] {
        workspace.run_command(&prepare_sync(workspace, "ada", "--yes"));
    }
    lose_database(&mut cluster, None);
    for workspace in [&*cluster, &other] {
        record_local_list(workspace, "ada ben");
    }
    let _publisher = cluster.start_publisher("");
    assert!(!is_ticket_admitted(&other, "ben"));
}

#[test]
fn recovery_restores_a_revocation_that_every_node_has_lost() {
    let mut cluster = Cluster::start(1, 1);
    cluster.run_command("credential create administrator --name stolen");
    issue_ticket(&cluster, "add --credential stolen.key", "ada");
    let outdated = cluster.copy_files();
    // Without a push, the nodes are as after a restore.
    cluster.run_command("credential revoke stolen");
    lose_database(&mut cluster, None);
    record_local_list(&cluster, "ada");
    outdated.assert_failure("subscriber list --channel news --credential stolen.key", 4, "revoked");
}

#[test]
fn recovery_restores_a_revocation_from_a_fork() {
    let mut cluster = Cluster::start(1, 1);
    cluster.run_command("credential create administrator --name stolen");
    issue_ticket(&cluster, "add", "ada");
    let outdated = cluster.copy_files();
    cluster.run_command("manifest sign hosts.txt");
    cluster.run_command("manifest push");
    let backup = back_up_database(&mut cluster);
    cluster.write_file("manifest", outdated.read_file("manifest"));
    for command in ["credential revoke stolen", "manifest pull", "manifest push"] {
        cluster.run_command(command);
    }
    cluster.relays[0].kill_process();
    cluster.roster[0].kill_process();
    cluster.roster[0].workspace = backup;
    cluster.roster[0].workspace.run_command("roster --accept-data-loss");
    cluster.roster[0].start_process("");
    record_local_list(&cluster, "ada");
    outdated.assert_failure("subscriber list --channel news --credential stolen.key", 4, "revoked");
}

/// A ticket that a command has confirmed.
struct ExpectedTicket {
    name: &'static str,
    text: String,
    is_void: bool,
}

/// Runs random commands in three directories, with two losses and their recoveries, and then checks every ticket.
fn run_random_history(seed: u64) {
    const NAMES: [&str; 5] = ["ada", "ben", "cy", "dee", "eve"];
    let mut entropy = Entropy::from_seed(seed);
    let mut draw_index = |count: usize| usize::from(entropy.generate_array::<1>()[0]) % count;
    let mut cluster = Cluster::start(1, 1);
    let directories = [(); 3].map(|()| cluster.copy_files());
    let mut tickets: Vec<ExpectedTicket> = Vec::new();
    let is_subscribed =
        |tickets: &[ExpectedTicket], name| tickets.iter().any(|ticket| ticket.name == name && !ticket.is_void);
    let mut backup = None;
    for step in 1..=50 {
        let (directory, name) = (&directories[draw_index(3)], NAMES[draw_index(NAMES.len())]);
        let is_known = |name| tickets.iter().any(|ticket| ticket.name == name);
        // An export has every subscriber, and some who were removed.
        let is_exported =
            |name: &&'static str| is_subscribed(&tickets, *name) || (is_known(*name) && draw_index(2) == 0);
        let mut export: Vec<_> = NAMES.into_iter().filter(is_exported).chain(["permanent"]).collect();
        if step % 25 == 0 {
            lose_database(&mut cluster, backup.as_ref().filter(|_| draw_index(2) == 0));
            let mut order: Vec<_> = directories.iter().collect();
            while !order.is_empty() {
                record_local_list(order.swap_remove(draw_index(order.len())), &export.join(" "));
            }
            continue;
        }
        match draw_index(8) {
            0 => backup = Some(back_up_database(&mut cluster)),
            action @ 1..=3 if is_known(name) => {
                if action == 1 && is_subscribed(&tickets, name) {
                    export.retain(|member| *member != name);
                    directory.run_command(&prepare_sync(directory, &export.join(" "), "--yes"));
                } else {
                    remove_subscriber(directory, name);
                }
                tickets.iter_mut().for_each(|ticket| ticket.is_void |= ticket.name == name);
            }
            _ => {
                let command =
                    if is_known(name) && !is_subscribed(&tickets, name) { "readmit" } else { "add --reissue" };
                let text = directory.run_command(&format!("subscriber {command} {name}@example.org --channel news"));
                tickets.push(ExpectedTicket { name, text, is_void: false });
            }
        }
    }
    let _publisher = cluster.start_publisher("");
    for (index, ExpectedTicket { name, text, is_void }) in tickets.iter().enumerate() {
        cluster.write_file("ticket", text);
        assert_eq!(is_ticket_admitted(&cluster, "ticket"), !is_void, "seed {seed}, ticket {index}, for {name}");
    }
}

#[test]
fn recoveries_void_exactly_the_removed_tickets_of_a_random_history() {
    [0, 6, 49].into_iter().for_each(run_random_history);
}

#[test]
fn running_distributor_restores_a_removal_that_no_list_has() {
    let mut cluster = Cluster::start(1, 1);
    cluster.add_distributor();
    issue_ticket(&cluster, "add", "ada");
    let mut publisher = cluster.start_publisher("");
    let mut viewer = cluster.spawn_process("watch ada");
    viewer.wait_for_frames();
    crate::support::wait_until(|| cluster.distributors[0].get_metric("admissions") == 1, || viewer.get_stderr());
    remove_subscriber(&cluster.copy_files(), "ada");
    viewer.assert_exit(4);
    publisher.terminate();
    lose_database(&mut cluster, None);
    crate::support::wait_until(|| format_states(&cluster) == "ada unknown", || format_states(&cluster));
}

#[test]
fn list_without_subscribers_is_recorded_with_an_empty_export() {
    let mut cluster = Cluster::start(1, 1);
    issue_ticket(&cluster, "add", "ada");
    cluster.write_file("empty.csv", "email\n");
    let command = "subscriber sync empty.csv --channel news -o new.csv --record-local-list --yes";
    cluster.assert_failure(command, 2, "contains no email address");
    remove_subscriber(&cluster, "ada");
    lose_database(&mut cluster, None);
    cluster.run_command(command);
    assert_eq!(format_states(&cluster), "ada removed");
}
