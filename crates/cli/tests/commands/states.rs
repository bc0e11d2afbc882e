//! The states that `subscriber list` and `credential list` report, and the lists that commands refuse.

use blindrelay_client::store::{Record, SubscriberList};
use serde_json::json;

use crate::recovery::{format_states, issue_ticket, prepare_sync, remove_subscriber};
use crate::support::{Cluster, wait_until};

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
