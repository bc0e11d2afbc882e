//! A roster, a list and links that the release 0.4.0 wrote, in `tests/samples/`. The keys are public and protect nothing.
//!
//! Each name in `members.json` tells the member's history, and has what 0.4.0 last answered to a request for the link.

use std::collections::BTreeMap;

use blindrelay_client::admin::MemberField::Activation;
use blindrelay_roster::storage::DiskStorage;
use serde_json::Value;

use super::client::{Instance, TOKEN, block_on, connect_admin, is_link_admitted_now, start_cluster};
use crate::recovery::{format_states, is_ticket_admitted, issue_ticket, lose_database, record_local_list};
use crate::support::{Cluster, Workspace};

/// What `subscriber list` of 0.4.0 showed.
const EXPECTED_STATES: &str = "early-removed removed, imported-removed removed, imported-replaced active, imported active, \
    lapsed-readmitted active, lapsed-removed removed, removed-activated active, removed-readmitted active, \
    removed removed, replaced-removed removed";

/// Returns the sample's organization with new nodes. A copied database counts as lost, so its entries are written to a new one.
fn start_sample() -> Cluster {
    let sample = Workspace::new();
    for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/release-0.4.0")).unwrap() {
        let entry = entry.unwrap();
        std::fs::copy(entry.path(), sample.get_path(entry.file_name().to_str().unwrap())).unwrap();
    }
    let mut cluster = Cluster::create(1, 1);
    for name in ["manifest", "reporter.key"] {
        std::fs::remove_file(cluster.get_path(name)).unwrap();
    }
    for (path, contents) in sample.read_files() {
        cluster.write_file(path.file_name().unwrap().to_str().unwrap(), contents);
    }
    cluster.write_file("membership.tokens", TOKEN);
    // Until the roster has the list's removals, `status` reports them as lost.
    std::fs::remove_file(cluster.get_path("news.subscribers")).unwrap();
    cluster.run_command("manifest sign hosts.txt --first-version");
    cluster.run_command("channel create news");
    cluster.iter_nodes().for_each(|node| cluster.copy_manifest(node));
    cluster.start_nodes("");
    let admin = connect_admin(&cluster, "administrator.key");
    for entry in DiskStorage::open(&sample.get_path("roster.redb")).unwrap().1.entries.into_values() {
        block_on(admin.write_registers(entry.channel, vec![(entry.subscriber, entry.register)])).unwrap();
    }
    cluster.write_file("news.subscribers", sample.read_file("news.subscribers"));
    cluster
}

#[test]
fn members_of_release_0_4_keep_their_statuses_and_links() {
    let cluster = start_sample();
    let (service, _publisher) = (Instance::start(&cluster, ""), cluster.start_publisher("--video-kbps 0"));
    let members: BTreeMap<String, Value> = serde_json::from_str(&cluster.read_file("members.json")).unwrap();
    let get_secret = |answer: &str| answer.rsplit('#').next().unwrap().to_owned();
    for (name, member) in &members {
        let answer = service.get_link(name);
        let expected_answer = member["answer"].as_str().unwrap();
        assert_eq!(get_secret(answer.as_ref().unwrap_or_else(|code| code)), get_secret(expected_answer), "{name}");
        assert!(answer.is_err() || is_link_admitted_now(&cluster, expected_answer), "{name}");
        for link in member["void_links"].as_array().unwrap() {
            assert!(!is_link_admitted_now(&cluster, link.as_str().unwrap()), "{name}");
        }
    }
    assert_eq!(format_states(&cluster), EXPECTED_STATES);

    // A lapse yields to any later event, and a command's removal only to one after its own time.
    for name in members.keys() {
        let expected_status = if name.ends_with("removed") { "lapsed" } else { "active" };
        assert_eq!(service.set_status(name, "active", 1000), expected_status, "{name}");
        let time = blindrelay_net::get_now().wall.0;
        assert_eq!(service.set_status(name, "active", time), "active", "{name}");
        assert_eq!(service.set_status(name, "lapsed", time), "lapsed", "{name}");
    }
}

#[test]
fn imported_ticket_stays_valid_on_a_roster_that_release_0_4_has_recovered() {
    let mut cluster = start_cluster(1);
    issue_ticket(&cluster, "add", "ada");
    lose_database(&mut cluster, None);
    record_local_list(&cluster, "ada");
    // The release 0.4.0 recorded a resent activation without revoking a serial.
    let admin = connect_admin(&cluster, "administrator.key");
    let channel = admin.get_channel("news");
    let key = Activation.get_key(admin.list_pseudonyms("ada@example.org").unwrap()[0]);
    block_on(admin.write_registers(Activation.get_table(channel), vec![(key, Activation.create_entry(100).1)]))
        .unwrap();

    let (service, mut publisher) = (Instance::start(&cluster, ""), cluster.start_publisher("--video-kbps 0"));
    assert!(is_ticket_admitted(&cluster, "ada"));
    let link = service.get_link("ada").unwrap();
    publisher.terminate();
    publisher = cluster.start_publisher("--video-kbps 0");
    assert!(is_ticket_admitted(&cluster, "ada"), "the request for a link has voided the imported ticket");

    // The recovery's resent event still voids the tickets that a lost lapse or replacement may have voided.
    service.set_status("ada", "active", 100);
    publisher.terminate();
    let _publisher = cluster.start_publisher("--video-kbps 0");
    assert_eq!([is_ticket_admitted(&cluster, "ada"), is_link_admitted_now(&cluster, &link)], [false, true]);
}

#[test]
fn link_that_release_0_4_has_replaced_keeps_the_limit_of_its_ticket() {
    use blindrelay_client::admin::MemberField::{LegacyOwnSerial, Replacement, Subscriber};
    use blindrelay_client::admin::{Register, SubscriberState};
    let cluster = start_cluster(1);
    issue_ticket(&cluster, "add --valid-for 1h", "ada");
    let service = Instance::start(&cluster, "");
    let expiry = service.get_link_expiry("ada").unwrap();
    let admin = connect_admin(&cluster, "administrator.key");
    let (channel, id) = (admin.get_channel("news"), admin.list_pseudonyms("ada@example.org").unwrap()[0]);
    let serial = blindrelay_net::get_now().wall.0 as u32 - 10;
    let register = Register { revoked_serial: blindrelay_proto::Serial(serial), state: SubscriberState::Active };
    for (field, register) in
        [LegacyOwnSerial.create_entry(serial), Replacement.create_entry(100), (Subscriber, register)]
    {
        block_on(admin.write_registers(field.get_table(channel), vec![(field.get_key(id), register)])).unwrap();
    }
    cluster.run_command(&crate::recovery::prepare_sync(&cluster, "ada", "--yes"));
    service.replace_link("ada", 200).unwrap();
    assert_eq!(service.get_link_expiry("ada"), Ok(expiry));
}
