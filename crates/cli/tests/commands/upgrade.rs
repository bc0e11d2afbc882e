//! A whole deployment that the release 0.1.0 wrote, in `tests/samples/`. Its keys are public and protect nothing.

// Only Linux has the sample's address on its loopback interface.
#![cfg(target_os = "linux")]

use std::net::TcpListener;
use std::sync::{Mutex, MutexGuard, PoisonError};

use blindrelay_client::store::{CredentialFile, Record, SubscriberList, TicketFile};
use blindrelay_proto::{Serial, SubscriberId, Ticket};
use serde_json::json;

use crate::recovery::{is_ticket_admitted, issue_ticket, prepare_sync, remove_subscriber};
use crate::support::{Process, Workspace, wait_until};

/// The signed files fix the nodes' addresses, so concurrent runs take turns with a listener as their lock.
const SAMPLE_IP: &str = "127.77.0.1";
/// Serializes the tests of this process, so that their total duration does not count towards the listener's timeout.
static SAMPLE_MUTEX: Mutex<()> = Mutex::new(());

type SampleLock = (TcpListener, MutexGuard<'static, ()>);

struct Deployment {
    workspace: Workspace,
    nodes: Vec<Process>,
    node_workspace: Workspace,
    _lock: SampleLock,
}

/// Returns the lock of the sample's addresses, and a copy of its files.
fn copy_sample() -> (SampleLock, Workspace) {
    let guard = SAMPLE_MUTEX.lock().unwrap_or_else(PoisonError::into_inner);
    let mut lock = None;
    let acquire_lock = || {
        lock = TcpListener::bind((SAMPLE_IP, 7400)).ok();
        lock.is_some()
    };
    wait_until(acquire_lock, || "another run uses the sample's addresses".to_owned());
    let workspace = Workspace::new();
    for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/release-0.1.0")).unwrap() {
        let entry = entry.unwrap();
        std::fs::copy(entry.path(), workspace.get_path(entry.file_name().to_str().unwrap())).unwrap();
    }
    ((lock.unwrap(), guard), workspace)
}

fn start_deployment() -> Deployment {
    start_changed_deployment(|_| ())
}

fn start_changed_deployment(change_files: impl FnOnce(&Workspace)) -> Deployment {
    let (lock, workspace) = copy_sample();
    change_files(&workspace);
    let node_workspace = workspace.copy_files();
    let start_node = |role| node_workspace.spawn_process(&format!("{role} --key {role}.key --metrics 127.0.0.1:0"));
    let nodes = ["relay", "roster"].map(start_node);
    wait_until(|| workspace.run_to_exit("status").0 == 0, || nodes[1].get_stderr());
    Deployment { workspace, nodes: nodes.into(), node_workspace, _lock: lock }
}

#[test]
fn files_of_the_release_work_unchanged() {
    let deployment = start_deployment();
    let workspace = &deployment.workspace;
    let _publisher = workspace.spawn_process("publish");
    let _listeners = ["", "--credential encrypted.key --passphrase-file passphrase"].map(|flags| {
        let listener = workspace.spawn_process(&format!("call listen {flags}"));
        listener.wait_for_stderr("calls are refused for 1 unconfirmed invite");
        assert_eq!(workspace.read_file("encrypted.invites").contains("-sealed-"), !flags.is_empty());
        workspace.run_command(&format!("invite confirm --all {flags}"));
        listener
    });
    let clients =
        ["watch ada.ticket", "watch ben.ticket --key ben.key", "call dial source.invite", "call dial encrypted.invite"]
            .map(|arguments| workspace.spawn_process(arguments));
    clients.iter().for_each(Process::wait_for_frames);
    assert!(workspace.read_file("encrypted.invites").starts_with("blindrelay-invite-list-2-sealed-"));
    workspace.spawn_process("watch removed.ticket").assert_exit(4);
    workspace.assert_failure("status --credential revoked.key", 4, "revoked");
    let states = workspace.list_states();
    assert_eq!(states[..3], ["ada@example.org active", "ben@example.org active", "removed@example.org unknown"]);
    workspace.assert_failure("subscriber add removed@example.org --channel news --reissue", 2, "readmit");

    // A removal in another spelling, from a directory without the list, voids a ticket of the release.
    let mut viewer = workspace.spawn_process("watch international.ticket");
    viewer.wait_for_frames();
    let other = workspace.copy_files();
    std::fs::remove_file(other.get_path("news.subscribers")).unwrap();
    other.run_command("channel create news");
    other.run_command("subscriber remove 회@bücher.example --channel news --include-unknown");
    viewer.assert_exit(4);

    workspace.run_command("manifest sign hosts.txt");
    workspace.run_command("manifest push");
    assert_eq!(workspace.run_json("manifest show")["revoked"].as_array().unwrap().len(), 1);
    workspace.run_command("subscriber readmit removed@example.org --channel news -o readmitted.ticket");
    workspace.spawn_process("watch readmitted.ticket").wait_for_frames();
}

#[test]
fn sync_needs_the_local_list_once_after_the_upgrade() {
    const SYNC: &str = "subscriber sync members.csv --channel news --yes";
    let deployment = start_deployment();
    let workspace = &deployment.workspace;
    let _publisher = workspace.spawn_process("publish");
    workspace.write_file("members.csv", "ada@example.org\nben@example.org\n회@bücher.example\n");
    workspace.assert_failure(&format!("{SYNC} -o first.csv"), 3, "--record-local-list");
    let result = workspace.run_json(&format!("{SYNC} -o first.csv --record-local-list"));
    assert_eq!((&result["unchanged_count"], &result["issued_count"]), (&json!(3), &json!(0)));
    let [ada, mut international] =
        ["ada", "international"].map(|name| workspace.spawn_process(&format!("watch {name}.ticket")));
    international.wait_for_frames();

    let other = workspace.copy_files();
    std::fs::remove_file(other.get_path("news.subscribers")).unwrap();
    other.write_file("members.csv", "ada@example.org\nben@example.org\n");
    other.run_command(&format!("{SYNC} -o second.csv"));
    international.assert_exit(4);
    ada.wait_for_frames();
}

#[test]
fn sync_voids_a_ticket_of_the_release_whose_holder_got_another_after_the_upgrade() {
    let deployment = start_deployment();
    let workspace = &deployment.workspace;
    workspace.write_file("members.csv", "ada@example.org\nben@example.org\n회@bücher.example\n");
    workspace.run_command("subscriber import members.csv --channel news --reissue -o renewed.csv");
    workspace.run_command("subscriber sync members.csv --channel news --record-local-list -o first.csv");

    let other = workspace.copy_files();
    std::fs::remove_file(other.get_path("news.subscribers")).unwrap();
    other.write_file("members.csv", "ada@example.org\nben@example.org\n");
    other.run_command("subscriber sync members.csv --channel news --yes -o second.csv");
    let _publisher = workspace.spawn_process("publish");
    workspace.spawn_process("watch international.ticket").assert_exit(4);
}

/// Writes the file `ticket_name` as the release did, which hashed `email` as given and told the roster nothing.
fn write_unrecorded_ticket(workspace: &Workspace, ticket_name: &str, email: &str, serial: Serial) {
    let credential = CredentialFile::load(workspace.get_path("administrator.key")).unwrap();
    let mut file = TicketFile::load(workspace.get_path("ada.ticket")).unwrap();
    let subscriber = SubscriberId::for_name(credential.name_key.as_ref().unwrap(), email);
    file.ticket = credential.signer.sign(Ticket { subscriber, serial, ..*file.ticket.get_unverified() });
    file.save(workspace.get_path(ticket_name)).unwrap();
}

#[track_caller]
fn assert_suspension(workspace: &Workspace, ticket_name: &str) {
    let mut viewer = workspace.spawn_process(&format!("watch {ticket_name}"));
    viewer.assert_exit(4);
    assert!(viewer.get_stderr().contains("subscriber sync --yes"), "{}", viewer.get_stderr());
}

/// Returns a copy of `workspace` whose list shows `email` as a subscriber, as after an import or readmission by the release.
fn copy_with_active_entry(workspace: &Workspace, email: &str) -> Workspace {
    let copy = workspace.copy_files();
    let mut list = SubscriberList::load(copy.get_path("news.subscribers")).unwrap();
    list.insert_entry(email).is_removed = false;
    list.save(copy.get_path("news.subscribers")).unwrap();
    copy
}

/// Adds a removal of `email` to the database of the release.
fn append_release_removal(workspace: &Workspace, email: &str, revoked_serial: Serial) {
    let credential = CredentialFile::load(workspace.get_path("administrator.key")).unwrap();
    let subscriber = SubscriberId::for_name(credential.name_key.as_ref().unwrap(), email);
    let channel = SubscriberList::load(workspace.get_path("news.subscribers")).unwrap().get_channel();
    let chunk = blindrelay_proto::codec::encode(&(channel, vec![(subscriber, revoked_serial)]));
    let database = redb::Database::open(workspace.get_path("roster.redb")).unwrap();
    let transaction = database.begin_write().unwrap();
    let table = redb::TableDefinition::<u64, &[u8]>::new("revocations");
    transaction.open_table(table).unwrap().insert(u64::MAX, chunk.as_slice()).unwrap();
    transaction.commit().unwrap();
}

#[test]
fn readmission_that_another_list_disputes_is_suspended_until_it_is_confirmed() {
    const EMAIL: &str = "removed@example.org";
    let deployment = start_changed_deployment(|workspace| append_release_removal(workspace, EMAIL, Serial(2)));
    let remover = &deployment.workspace;
    let readmitter = &copy_with_active_entry(remover, EMAIL);
    write_unrecorded_ticket(remover, "readmitted", EMAIL, Serial(3));
    let run_sync =
        |workspace: &Workspace, flags| workspace.run_json(&prepare_sync(workspace, "ada ben removed", flags));
    assert_eq!(run_sync(readmitter, "--record-local-list --yes")["suspended"], json!([EMAIL]));
    run_sync(remover, "--record-local-list --yes");
    assert_eq!(run_sync(readmitter, "")["disputed"], json!([EMAIL]));
    let _publisher = remover.spawn_process("publish");
    assert_suspension(remover, "readmitted");
    for workspace in [readmitter, remover] {
        run_sync(workspace, "--yes");
    }
    assert_eq!(["readmitted", "removed.ticket"].map(|name| is_ticket_admitted(remover, name)), [true, false]);
}

#[test]
fn recovery_restores_the_readmission_of_a_spelling_of_the_release() {
    const SPELLING: &str = "\u{fb01}n@example.org";
    let mut deployment = start_changed_deployment(|workspace| append_release_removal(workspace, SPELLING, Serial(1)));
    let workspace = &copy_with_active_entry(&deployment.workspace, SPELLING);
    write_unrecorded_ticket(workspace, "replaced", SPELLING, Serial(1));
    write_unrecorded_ticket(workspace, "readmitted", SPELLING, Serial(2));
    workspace.run_command(&prepare_sync(workspace, "ada fin", "--record-local-list --yes"));

    deployment.nodes.pop();
    std::fs::remove_file(deployment.node_workspace.get_path("roster.redb")).unwrap();
    deployment.node_workspace.run_command("roster --key roster.key --accept-data-loss");
    let _node = deployment.node_workspace.spawn_process("roster --key roster.key --metrics 127.0.0.1:0");
    workspace.run_command(&prepare_sync(workspace, "ada fin", "--record-local-list --yes"));
    let _publisher = workspace.spawn_process("publish");
    assert_eq!(["replaced", "readmitted"].map(|name| is_ticket_admitted(workspace, name)), [false, true]);
}

#[test]
fn restored_directory_of_the_release_does_not_serve() {
    let (_lock, workspace) = copy_sample();
    let database = std::fs::File::open(workspace.get_path("roster.redb")).unwrap();
    database.set_modified(std::time::SystemTime::now() - std::time::Duration::from_secs(60)).unwrap();
    for _ in 0..2 {
        workspace.spawn_process("roster --key roster.key --metrics 127.0.0.1:0").wait_for_stderr("--accept-data-loss");
    }
}

#[test]
fn sync_voids_a_ticket_that_the_release_issued_to_a_removed_member() {
    let deployment = start_deployment();
    let workspace = &deployment.workspace;
    write_unrecorded_ticket(workspace, "imported", "removed@example.org", Serial(2));
    let _publisher = workspace.spawn_process("publish");
    assert_suspension(workspace, "imported");
    let importer = copy_with_active_entry(workspace, "removed@example.org");
    importer.run_command(&prepare_sync(&importer, "ada ben removed", "--record-local-list --yes"));
    let mut viewer = workspace.spawn_process("watch imported");
    viewer.wait_for_frames();
    workspace.run_command(&prepare_sync(workspace, "ada ben removed", "--record-local-list --yes"));
    assert_eq!(workspace.list_states()[2], "removed@example.org removed");
    viewer.assert_exit(4);
}

#[test]
fn subscribers_in_the_state_unknown_count_towards_the_confirmation() {
    let deployment = start_deployment();
    let workspace = &deployment.workspace;
    std::fs::remove_file(workspace.get_path("news.subscribers")).unwrap();
    workspace.run_command("channel create news");
    workspace.assert_failure(&prepare_sync(workspace, "ada", "--record-local-list"), 2, "would remove 1 of 1");
}

#[test]
fn spelling_of_the_release_is_covered_in_a_directory_that_cannot_derive_it() {
    const SPELLING: &str = "\u{fb01}ona@example.org";
    let deployment = start_deployment();
    let workspace = &deployment.workspace;
    let other = workspace.copy_files();
    std::fs::remove_file(other.get_path("news.subscribers")).unwrap();
    write_unrecorded_ticket(workspace, "fiona", SPELLING, Serial(1));
    let mut list = SubscriberList::load(workspace.get_path("news.subscribers")).unwrap();
    list.insert_entry(SPELLING);
    list.save(workspace.get_path("news.subscribers")).unwrap();
    workspace.run_command(&prepare_sync(workspace, "ada fiona", "--record-local-list --yes"));

    assert_eq!(other.run_json("status --channel news")["channel"]["subscriber_count"], 2);
    assert_eq!(other.run_json(&prepare_sync(&other, "ada fiona", ""))["removed_count"], 0);
    remove_subscriber(&other, "fiona");
    let _publisher = workspace.spawn_process("publish");
    assert!(!is_ticket_admitted(workspace, "fiona"));
}

#[test]
fn node_of_the_release_that_starts_without_its_database_does_not_serve() {
    let (_lock, workspace) = copy_sample();
    let node = workspace.spawn_process("roster --key roster.key --database other.redb --metrics 127.0.0.1:0");
    node.wait_for_stderr("--accept-data-loss");
}

#[test]
fn own_key_in_a_list_of_the_release_ends_with_a_removal_from_another_directory() {
    let deployment = start_deployment();
    let workspace = &deployment.workspace;
    workspace.run_command(&prepare_sync(workspace, "ada ben", "--record-local-list --yes"));
    let [other, unsynchronized] = [(); 2].map(|()| workspace.copy_files());
    let has_own_key = |workspace: &Workspace| {
        issue_ticket(workspace, "add --reissue", "ben-renewed");
        TicketFile::load(workspace.get_path("ben-renewed")).unwrap().identity.is_none()
    };
    assert!(has_own_key(&workspace.copy_files()));
    remove_subscriber(&other, "ben");
    issue_ticket(&other, "readmit", "ben-2");
    workspace.run_command(&prepare_sync(workspace, "ada ben", ""));
    assert_eq!([workspace, &unsynchronized].map(has_own_key), [false, false]);
}

#[test]
fn recovery_restores_a_suspension() {
    let mut deployment = start_deployment();
    let workspace = &copy_with_active_entry(&deployment.workspace, "removed@example.org");
    write_unrecorded_ticket(workspace, "imported", "removed@example.org", Serial(2));
    let run_sync = |flags| {
        let arguments = prepare_sync(workspace, "ada ben removed", flags);
        workspace.write_file("members.csv", workspace.read_file("members.csv") + "회@bücher.example\n");
        workspace.run_command(&arguments);
    };
    run_sync("--record-local-list");

    deployment.nodes.pop();
    std::fs::remove_file(deployment.node_workspace.get_path("roster.redb")).unwrap();
    deployment.node_workspace.run_command("roster --key roster.key --accept-data-loss");
    let _node = deployment.node_workspace.spawn_process("roster --key roster.key --metrics 127.0.0.1:0");
    run_sync("--record-local-list");
    let _publisher = workspace.spawn_process("publish");
    let (exit_code, _) = workspace.run_to_exit("watch imported --duration 10s");
    assert_ne!(exit_code, 0, "the suspended ticket plays");
    assert_suspension(workspace, "imported");
    run_sync("--yes");
    assert!(is_ticket_admitted(workspace, "imported"));
}

#[test]
fn confirmed_member_whose_ticket_may_precede_the_removal_is_not_shown_as_active() {
    let deployment = start_deployment();
    let workspace = &copy_with_active_entry(&deployment.workspace, "removed@example.org");
    workspace.run_command(&prepare_sync(workspace, "ada ben removed", "--record-local-list --yes"));
    let states = workspace.list_states();
    assert!(states.contains(&"removed@example.org unverified".to_owned()), "{states:?}");
}

#[test]
fn sync_confirms_no_suspension_that_would_void_the_ticket_of_another_spelling() {
    const SPELLING: &str = "\u{fb01}n@example.org";
    let deployment =
        start_changed_deployment(|workspace| append_release_removal(workspace, "fin@example.org", Serial(1)));
    let workspace = &copy_with_active_entry(&deployment.workspace, SPELLING);
    write_unrecorded_ticket(workspace, "spelled", SPELLING, Serial(1));
    let result = workspace.run_json(&prepare_sync(workspace, "ada fin", "--record-local-list --yes"));
    assert_eq!((&result["suspended"], &result["returning"]), (&json!([]), &json!(["fin@example.org"])));
}

/// The release stored this address under an alias of its canonical ID.
const INTERNATIONAL_EMAIL: &str = "cy@bücher.example";
const ASCII_EMAIL: &str = "cy@example.org";

/// Returns a deployment whose list has removed `email` `removal_count` times under the release, and a directory without
/// that name. The ticket file `old-N` has the serial N.
fn start_with_release_removals(email: &str, removal_count: u32) -> (Deployment, Workspace, Workspace) {
    let deployment =
        start_changed_deployment(|workspace| append_release_removal(workspace, email, Serial(removal_count)));
    for serial in 1..=3 {
        write_unrecorded_ticket(&deployment.workspace, &format!("old-{serial}"), email, Serial(serial));
    }
    let [remover, other] = [(); 2].map(|()| deployment.workspace.copy_files());
    let mut list = SubscriberList::load(remover.get_path("news.subscribers")).unwrap();
    list.insert_entry(email).is_removed = true;
    list.save(remover.get_path("news.subscribers")).unwrap();
    (deployment, remover, other)
}

/// Runs `sync --record-local-list` with an export of the sample's subscribers and `email`, which may be empty.
#[track_caller]
fn record_list_with_member(workspace: &Workspace, email: &str, flags: &str) -> serde_json::Value {
    let arguments = prepare_sync(workspace, "ada ben", &format!("--record-local-list {flags}"));
    workspace.write_file("members.csv", workspace.read_file("members.csv") + "회@bücher.example\n" + email);
    workspace.run_json(&arguments)
}

fn lose_roster_database(deployment: &mut Deployment) {
    deployment.nodes.pop();
    let workspace = &deployment.node_workspace;
    std::fs::remove_file(workspace.get_path("roster.redb")).unwrap();
    workspace.run_command("roster --key roster.key --accept-data-loss");
    deployment.nodes.push(workspace.spawn_process("roster --key roster.key --metrics 127.0.0.1:0"));
}

/// Readmits `email` in `readmitter`, loses the database, and recovers it from `workspaces` in order.
fn assert_recovery_keeps_readmission(
    mut deployment: Deployment,
    email: &str,
    readmitter: &Workspace,
    workspaces: &[&Workspace],
) {
    readmitter.run_command(&format!("subscriber readmit {email} --channel news -o readmitted"));
    lose_roster_database(&mut deployment);
    for workspace in workspaces {
        let result = record_list_with_member(workspace, email, "");
        assert_eq!((&result["removed_again"], &result["disputed"]), (&json!([]), &json!([])));
    }
    let _publisher = readmitter.spawn_process("publish");
    assert_eq!(["old-1", "readmitted"].map(|name| is_ticket_admitted(readmitter, name)), [false, true]);
}

#[test]
fn recovery_keeps_a_readmission_after_the_removal_of_an_alias() {
    let (deployment, remover, readmitter) = start_with_release_removals(INTERNATIONAL_EMAIL, 1);
    for workspace in [&readmitter, &remover] {
        record_list_with_member(workspace, "", "--yes");
    }
    assert_recovery_keeps_readmission(deployment, INTERNATIONAL_EMAIL, &readmitter, &[&remover, &readmitter]);
}

#[test]
fn recovery_keeps_a_readmission_after_a_dispute_in_either_order() {
    for (email, is_reversed) in [ASCII_EMAIL, INTERNATIONAL_EMAIL].map(|email| [(email, false), (email, true)]).concat()
    {
        let (deployment, remover, readmitter) = start_with_release_removals(email, 2);
        let workspaces = if is_reversed { [&remover, &readmitter] } else { [&readmitter, &remover] };
        for workspace in workspaces {
            record_list_with_member(workspace, email, "--yes");
        }
        assert_recovery_keeps_readmission(deployment, email, &readmitter, &workspaces.repeat(2));
    }
}

#[test]
fn recovery_keeps_a_readmission_from_a_list_that_lacked_the_suspension() {
    let (deployment, remover, readmitter) = start_with_release_removals(ASCII_EMAIL, 2);
    record_list_with_member(&remover, ASCII_EMAIL, "--yes");
    std::fs::remove_file(readmitter.get_path("news.subscribers")).unwrap();
    readmitter.run_command("channel create news");
    assert_recovery_keeps_readmission(deployment, ASCII_EMAIL, &readmitter, &[&readmitter, &remover]);
}

#[test]
fn recovery_of_a_dispute_admits_no_ticket_without_a_readmission() {
    for email in [ASCII_EMAIL, INTERNATIONAL_EMAIL] {
        let (mut deployment, remover, other) = start_with_release_removals(email, 2);
        record_list_with_member(&remover, email, "--yes");
        lose_roster_database(&mut deployment);
        record_list_with_member(&remover, email, "--yes");
        let publisher = other.spawn_process("publish");
        assert!(!is_ticket_admitted(&other, "old-2"));
        assert_suspension(&other, "old-3");
        drop(publisher);

        lose_roster_database(&mut deployment);
        std::fs::remove_file(other.get_path("news.subscribers")).unwrap();
        other.run_command("channel create news");
        other.run_command(&format!("subscriber add {email} --channel news -o added"));
        assert_eq!(record_list_with_member(&remover.copy_files(), email, "")["removed_again"], json!([email]));

        // Only the list of `other` still records the ticket with the gap serial.
        lose_roster_database(&mut deployment);
        for workspace in [&remover, &other] {
            record_list_with_member(workspace, email, "");
        }
        let _publisher = other.spawn_process("publish");
        assert!(!is_ticket_admitted(&other, "added"), "{email}");
    }
}

#[test]
fn removal_of_an_alias_makes_a_listed_ticket_unverified_and_ends_its_own_key() {
    let (_deployment, _, workspace) = start_with_release_removals(INTERNATIONAL_EMAIL, 1);
    let mut list = SubscriberList::load(workspace.get_path("news.subscribers")).unwrap();
    let template = list.find_entry("ben@example.org").unwrap().clone();
    let entry = list.insert_entry(INTERNATIONAL_EMAIL);
    (entry.expiry, entry.public_key) = (template.expiry, template.public_key);
    list.save(workspace.get_path("news.subscribers")).unwrap();
    record_list_with_member(&workspace, INTERNATIONAL_EMAIL, "--yes");
    let is_unverified = workspace.list_states().contains(&format!("{INTERNATIONAL_EMAIL} unverified"));
    workspace.run_command(&format!("subscriber add {INTERNATIONAL_EMAIL} --channel news --reissue -o renewed"));
    let has_new_key = TicketFile::load(workspace.get_path("renewed")).unwrap().identity.is_some();
    assert_eq!((is_unverified, has_new_key), (true, true));
}

#[test]
fn status_reports_a_lost_removal_of_the_release() {
    let (mut deployment, remover, _) = start_with_release_removals(ASCII_EMAIL, 1);
    remover.run_command("status");
    lose_roster_database(&mut deployment);
    let get_error = || remover.run_to_exit("status").1.get_stderr();
    wait_until(|| !get_error().contains("not serving"), get_error);
    remover.assert_failure("status", 3, "the roster has lost");
}
