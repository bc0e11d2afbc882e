//! The states that `subscriber list` and `credential list` report, and the lists that commands refuse.

use blindrelay_client::store::{CredentialFile, Record, SubscriberList, TicketFile};
use blindrelay_net::get_now;
use serde_json::json;

use crate::recovery::{format_states, issue_ticket, lose_database, prepare_sync, record_local_list, remove_subscriber};
use crate::support::{BINARY, Cluster, Workspace, wait_until};

/// Runs a renewal for `ada@example.org` that fails when it writes the ticket.
fn run_failing_renewal(workspace: &Workspace, validity: &str) {
    let arguments = format!("subscriber add ada@example.org --channel news --reissue --valid-for {validity}");
    let mut command = workspace.create_command(BINARY, &arguments);
    let output = command.stdout(std::fs::File::options().write(true).open("/dev/full").unwrap()).output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("No space"), "{output:?}");
}

/// Like [`issue_ticket`], but returns once the ticket has expired.
fn issue_expired_ticket(workspace: &Workspace, command: &str, ticket_name: &str) {
    issue_ticket(workspace, &format!("{command} --valid-for 1s"), ticket_name);
    let expiry = TicketFile::load(workspace.get_path(ticket_name)).unwrap().ticket.get_unverified().expiry;
    wait_until(|| get_now().wall >= expiry, || format!("{ticket_name} has not expired"));
}

/// Recovers from a data loss with the list of `issuer`. The roster then has the holders `names`, but no expiries.
fn lose_expiries(cluster: &mut Cluster, issuer: &Workspace, names: &str) {
    lose_database(cluster, None);
    record_local_list(issuer, names);
}

/// Asserts that `list` and `sync` report the only member, Ada, as unverified and due for a renewal.
#[track_caller]
fn assert_unverified_and_due(workspace: &Workspace) {
    assert_eq!(format_states(workspace), "ada unverified");
    let stderr = workspace.run_to_exit("subscriber list --channel news").1.get_stderr();
    assert!(stderr.contains("1 ticket expired"), "no warning: {stderr}");
    let arguments = prepare_sync(workspace, "ada", "--dry-run");
    assert!(workspace.run_command(&arguments).contains("ada@example.org"));
    let plan = workspace.run_json(&arguments);
    assert_eq!((&plan["expired"], &plan["unverified"]), (&json!([]), &json!(["ada@example.org"])));
}

#[test]
fn failed_renewal_is_not_a_valid_ticket_in_another_directory() {
    let cluster = Cluster::start(1, 1);
    let other = cluster.copy_files();
    issue_expired_ticket(&cluster, "add", "ada");
    run_failing_renewal(&other, "1y");
    assert_unverified_and_due(&cluster);
    other.write_file("members.csv", "ada@example.org\n");
    other.run_command("subscriber import members.csv --channel news --reissue -o renewed.csv");
    assert_eq!(format_states(&cluster), "ada active");
    assert_eq!(cluster.run_json(&prepare_sync(&cluster, "ada", "--dry-run"))["unverified"], json!([]));
}

#[test]
fn repeated_renewal_is_not_a_first_ticket() {
    let mut cluster = Cluster::start(1, 1);
    let other = cluster.copy_files();
    issue_ticket(&cluster, "add", "ada");
    let issuer = cluster.copy_files();
    lose_expiries(&mut cluster, &issuer, "ada");
    run_failing_renewal(&other, "1s");
    issue_expired_ticket(&other, "add --reissue", "ada-2");
    assert_unverified_and_due(&other);
    assert_eq!(format_states(&cluster), "ada active");
}

#[test]
fn repeated_issue_is_not_a_first_ticket_if_another_directory_preceded_it() {
    let mut cluster = Cluster::start(1, 1);
    let other = cluster.copy_files();
    // This is the list of an `add` that was killed before its first write to the roster.
    let mut list = SubscriberList::load(other.get_path("news.subscribers")).unwrap();
    list.insert_entry("ada@example.org").is_undelivered = true;
    let key = CredentialFile::load(other.get_path("administrator.key")).unwrap().derive_list_key();
    other.write_file("news.subscribers", list.to_sealed_text(&key).as_bytes());
    issue_ticket(&cluster, "add", "ada");
    let issuer = cluster.copy_files();
    lose_expiries(&mut cluster, &issuer, "ada");
    issue_expired_ticket(&other, "add", "ada-2");
    assert_unverified_and_due(&other);
}

#[test]
fn renewal_after_a_data_loss_does_not_hide_a_lost_renewal() {
    let mut cluster = Cluster::start(1, 1);
    let other = cluster.copy_files();
    issue_expired_ticket(&cluster, "add", "ada");
    issue_ticket(&other, "add --reissue", "ada-2");
    lose_database(&mut cluster, None);
    record_local_list(&cluster, "ada");
    record_local_list(&other, "ada");
    issue_expired_ticket(&cluster, "add --reissue", "ada-3");
    assert_unverified_and_due(&cluster);
}

#[test]
fn sync_names_unverified_members_whose_known_tickets_are_expired_or_void() {
    let mut cluster = Cluster::start(1, 1);
    cluster.run_command("credential create administrator --name second");
    let other = cluster.copy_files();
    ["ada", "ben", "cy"].iter().for_each(|name| issue_ticket(&other, "add", name));
    lose_expiries(&mut cluster, &other, "ada ben cy");
    issue_expired_ticket(&cluster, "add --reissue", "ada");
    issue_ticket(&cluster, "add --reissue --credential second.key", "ben");
    cluster.run_command("credential revoke second");
    let plan = cluster.run_json(&prepare_sync(&cluster, "ada ben cy", ""));
    assert_eq!(plan["unverified"], json!(["ada@example.org", "ben@example.org"]));
    // A new list has no entry for Ada, but the roster has her renewal.
    std::fs::remove_file(cluster.get_path("news.subscribers")).unwrap();
    cluster.run_command("channel create news");
    assert_eq!(cluster.run_json(&prepare_sync(&cluster, "ada ben cy", ""))["unverified"], json!(["ada@example.org"]));
}

#[test]
fn state_follows_the_tickets_of_every_directory() {
    let cluster = Cluster::start(1, 1);
    cluster.run_command("credential create administrator --name second");
    let other = cluster.copy_files();
    issue_ticket(&cluster, "add", "replaced");
    issue_ticket(&cluster, "add --reissue", "replaced-2");
    remove_subscriber(&other, "replaced");
    issue_ticket(&other, "readmit --valid-for 1s", "replaced");
    issue_ticket(&other, "add --valid-for 1s", "foreign");
    issue_ticket(&cluster, "add --valid-for 1s", "renewed");
    issue_ticket(&other, "add --reissue --credential second.key", "renewed");
    issue_ticket(&cluster, "add --credential second.key", "voided");
    issue_ticket(&cluster, "add --valid-for 1s", "lapsed");
    cluster.run_command(&prepare_sync(&cluster, "foreign lapsed renewed replaced voided", ""));
    wait_until(|| format_states(&cluster).contains("lapsed expired"), || format_states(&cluster));
    let expected = "foreign unverified, lapsed expired, renewed active, replaced unverified, voided active";
    assert_eq!(format_states(&cluster), expected);

    other.run_command("credential revoke second");
    other.run_command("manifest push");
    let expected = "foreign unverified, lapsed expired, renewed expired, replaced unverified, voided issuer-revoked";
    assert_eq!(format_states(&cluster), expected);
    let plan = cluster.run_json(&prepare_sync(&cluster, "foreign lapsed renewed replaced voided", "--dry-run"));
    assert_eq!(plan["expired"], json!(["lapsed@example.org", "renewed@example.org", "voided@example.org"]));
    cluster.run_command("manifest pull");
    let credentials = cluster.run_json("credential list");
    assert_eq!(credentials.as_array().unwrap().iter().find(|row| row["name"] == "second").unwrap()["state"], "revoked");
}

#[test]
fn plain_subscriber_list_is_neither_used_nor_encrypted_without_a_confirmation() {
    let cluster = Cluster::start(1, 1);
    let path = cluster.get_path("news.subscribers");
    let mut plain_list = SubscriberList::load(&path).unwrap();
    ["ada", "ben"].iter().for_each(|name| issue_ticket(&cluster, "add", name));
    plain_list.insert_entry("ada@example.org");
    plain_list.save(&path).unwrap();
    remove_subscriber(&cluster, "ben");
    cluster.assert_failure("subscriber add ada@example.org --channel news --reissue", 2, "is not encrypted");
    cluster.assert_failure("subscriber list --channel news", 2, "is not encrypted");
    cluster.assert_failure(&prepare_sync(&cluster, "ada", ""), 2, "is not encrypted");
    cluster.run_command(&prepare_sync(&cluster, "ada", "--record-local-list"));
    issue_ticket(&cluster, "add --reissue", "ada-2");
}

#[test]
fn issue_before_the_recovery_is_not_a_first_ticket() {
    let mut cluster = Cluster::start(1, 1);
    let other = cluster.copy_files();
    issue_ticket(&cluster, "add", "ada");
    lose_database(&mut cluster, None);
    issue_expired_ticket(&other, "add", "ada-2");
    record_local_list(&cluster, "ada");
    record_local_list(&other, "ada");
    assert_eq!(format_states(&other), "ada active", "the first directory's ticket is valid");
}

#[test]
fn no_member_is_listed_as_expired_until_the_recovery_is_complete() {
    let mut cluster = Cluster::start(1, 1);
    let other = cluster.copy_files();
    issue_ticket(&cluster, "add", "ada");
    lose_database(&mut cluster, None);
    ["ada-2", "ben"].iter().for_each(|name| issue_expired_ticket(&other, "add", name));
    assert_eq!(format_states(&other), "ada unverified, ben unverified");
    record_local_list(&other, "ada ben");
    assert_eq!(format_states(&other), "ada unverified, ben unverified", "the first directory is not recorded yet");
    record_local_list(&cluster, "ada ben");
    cluster.run_command(&prepare_sync(&cluster, "ada ben", ""));
    assert_eq!(format_states(&other), "ada active, ben expired");
}

#[test]
fn first_ticket_is_known_in_another_directory() {
    let cluster = Cluster::start(1, 1);
    let other = cluster.copy_files();
    issue_ticket(&cluster, "add", "ada");
    issue_expired_ticket(&other, "add --reissue", "ada-2");
    assert_eq!(format_states(&other), "ada active");
}

#[test]
fn concurrent_issues_are_not_first_tickets() {
    let cluster = Cluster::start(1, 1);
    let other = cluster.copy_files();
    // Both commands must read a register before either has written it, which not every attempt achieves.
    for attempt_index in 0..12 {
        let names: String = (0..500).map(|index| format!("member-{attempt_index}-{index}@example.org\n")).collect();
        let imports = [(&*cluster, "1y"), (&other, "1s")].map(|(workspace, validity)| {
            workspace.write_file("members.csv", &names);
            let flags = format!("--channel news --reissue --valid-for {validity} -o {attempt_index}.csv");
            workspace.spawn_process(&format!("subscriber import members.csv {flags}"))
        });
        imports.into_iter().for_each(|mut process| process.assert_exit(0));
        std::thread::sleep(std::time::Duration::from_secs(1));
        assert!(!format_states(&other).contains("expired"), "a member with a valid ticket is listed as expired");
    }
}
