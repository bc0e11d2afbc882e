//! The commands' removals and tickets beside the service, and what a member costs the roster.

use blindrelay_client::admin::{MemberField, Register, Subscriber, SubscriberState};
use blindrelay_client::store::{CredentialFile, PrivateKey, Record, SubscriberList};
use blindrelay_net::{Socket, get_now};
use blindrelay_proto::{Serial, StreamId, SubscriberId, UnixTime};
use blindrelay_roster::RosterConfig;
use blindrelay_roster::server::{ServerConfig, ServerHandle};
use blindrelay_roster::storage::DiskStorage;
use serde_json::json;

use super::client::{Instance, TOKEN, block_on, connect_admin, start_cluster};
use crate::recovery::{format_states, issue_ticket, remove_subscriber};
use crate::support::{Cluster, fetch_path, wait_until};

fn count_entries(cluster: &Cluster) -> u64 {
    let status = block_on(connect_admin(cluster, "administrator.key").get_status(None)).unwrap();
    status.roster[0].status.unwrap().entry_count
}

#[test]
fn removal_right_after_a_lapse_or_replacement_outranks_older_events() {
    let cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    for name in ["ada", "ben"] {
        service.set_status(name, "active", 100);
    }
    service.set_status("ada", "lapsed", 200);
    remove_subscriber(&cluster, "ada");
    service.replace_link("ben", 200).unwrap();
    remove_subscriber(&cluster, "ben");
    for name in ["ada", "ben"] {
        assert_eq!(service.set_status(name, "active", 300), "lapsed", "{name}");
        assert_eq!(service.get_link(name), Err("member_lapsed".into()), "{name}");
    }
    issue_ticket(&cluster, "readmit", "ben");
    let link = service.get_link("ben").unwrap();
    assert_ne!(service.replace_link("ben", 400).unwrap(), link, "the removal has returned after its readmission");
}

#[test]
fn removal_without_a_time_yields_only_to_an_event_after_the_first_start() {
    let cluster = start_cluster(1);
    let admin = connect_admin(&cluster, "administrator.key");
    // The release 0.2.0 wrote this register, and no bound.
    let entries = vec![(admin.list_pseudonyms("ada@example.org").unwrap()[0], Register::removed(Serial(1)))];
    block_on(admin.restore_registers(admin.get_channel("news"), Serial(0), entries)).unwrap();
    let service = Instance::start(&cluster, "");
    service.process.wait_for_stderr("serving");
    let start_time = get_now().wall.0;
    wait_until(|| get_now().wall.0 > start_time + 1, String::new);
    assert_eq!(service.set_status("ada", "active", start_time - 3600), "lapsed");
    assert_eq!(service.set_status("ada", "active", start_time), "active");
}

#[test]
fn link_without_an_event_ends_with_the_subscribers_ticket() {
    let cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    let get_expiry = |name: &str| {
        let (_, body) = service.post_json("link", json!({ "email": format!("{name}@example.org") }));
        let expiry = humantime::parse_rfc3339(body["expiry"].as_str().unwrap()).unwrap();
        expiry.duration_since(std::time::SystemTime::now()).unwrap().as_secs().div_ceil(3600)
    };
    issue_ticket(&cluster, "add --valid-for 5h", "ada");
    assert_eq!(get_expiry("ada"), 5);
    for event_time in [100, 200] {
        service.replace_link("ada", event_time).unwrap();
        assert_eq!(get_expiry("ada"), 5, "a replacement has extended the link");
    }
    issue_ticket(&cluster, "add --reissue --valid-for 7h", "ada-2");
    assert_eq!(get_expiry("ada"), 7);

    issue_ticket(&cluster, "add --valid-for 2s", "ben");
    wait_until(|| format_states(&cluster).contains("ben expired"), || format_states(&cluster));
    assert_eq!(
        [service.get_link("ben"), service.replace_link("ben", 100)],
        [(); 2].map(|()| Err("member_lapsed".into()))
    );
    service.set_status("ben", "active", 100);
    assert!(get_expiry("ben") > 365 * 24);
    assert!(format_states(&cluster).contains("ben active"), "{}", format_states(&cluster));
}

#[test]
fn ticket_of_a_revoked_administrator_gives_no_link() {
    let cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    cluster.run_command("credential create administrator --name second");
    let names = ["ada", "ben"];
    names.iter().for_each(|name| issue_ticket(&cluster, "add --valid-for 1h", name));
    let expiries = names.map(|name| service.get_link_expiry(name));
    service.replace_link("ben", 100).unwrap();
    for name in ["ada-2", "ben-2", "cy", "dee"] {
        issue_ticket(&cluster, "add --reissue --credential second.key", name);
    }
    service.replace_link("dee", 100).unwrap();
    issue_ticket(&cluster, "add --reissue --valid-for 1h", "dee-2");
    service.replace_link("dee", 200).unwrap();
    cluster.run_command("credential revoke second");
    cluster.run_command("manifest push");
    wait_until(|| service.get_link("cy") == Err("member_lapsed".into()), || "the ticket gives a link".into());
    assert_eq!(service.replace_link("cy", 100), Err("member_lapsed".into()));
    assert_eq!(names.map(|name| service.get_link_expiry(name)), expiries);
    assert!(service.get_link("dee").is_ok(), "the valid administrator's ticket is forgotten");
    issue_ticket(&cluster, "add --reissue", "cy-2");
    assert!(service.get_link("cy").is_ok());
}

/// An open bug: journal/bug-revoked-ticket-gives-link.md.
#[test]
#[should_panic(expected = "the first ticket's limit is lost")]
fn limit_outlasts_two_replacements_and_the_revocation_of_a_renewal_between_them() {
    let cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    cluster.run_command("credential create administrator --name second");
    issue_ticket(&cluster, "add", "ada");
    service.replace_link("ada", 100).unwrap();
    ["ada-2", "ben"].iter().for_each(|name| issue_ticket(&cluster, "add --reissue --credential second.key", name));
    service.replace_link("ada", 200).unwrap();
    cluster.run_command("credential revoke second");
    cluster.run_command("manifest push");
    wait_until(|| service.get_link("ben").is_err(), || "the revocation has no effect".into());
    assert!(service.get_link("ada").is_ok(), "the first ticket's limit is lost");
}

#[test]
fn ticket_from_before_a_removal_without_a_time_sets_no_limit() {
    let cluster = start_cluster(1);
    let admin = connect_admin(&cluster, "administrator.key");
    let (channel, id) = (admin.get_channel("news"), admin.list_pseudonyms("ada@example.org").unwrap()[0]);
    block_on(admin.restore_registers(channel, Serial(0), vec![(id, Register::removed(Serial(1)))])).unwrap();
    issue_ticket(&cluster, "readmit --valid-for 1h", "ada");
    let service = Instance::start(&cluster, "");
    let expiry = service.get_link_expiry("ada").unwrap();
    // A `sync` writes this for a list of the release 0.2.0 that has missed the removal.
    block_on(admin.restore_renewals(channel, None, &[(id, Serial(0))], UnixTime(get_now().wall.0 + 86_400))).unwrap();
    assert_eq!(service.get_link_expiry("ada"), Ok(expiry));
}

#[test]
fn readmission_after_a_lapse_ends_the_own_key() {
    let cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    let key = cluster.run_command("key create own.key");
    issue_ticket(&cluster, &format!("add --public-key {}", key.trim()), "ada");
    service.set_status("ada", "lapsed", 100);
    issue_ticket(&cluster, "readmit", "ada-2");
    service.set_status("ada", "active", 200);
    service.replace_link("ada", 300).unwrap();
    issue_ticket(&cluster, "add --reissue", "ada-3");
}

#[test]
fn renewals_and_replacements_add_no_entries() {
    let cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    service.process.wait_for_stderr("serving");
    let count_entries_after_cycle = |event_time| {
        service.set_status("ada", "lapsed", event_time);
        service.set_status("ada", "active", event_time + 1);
        service.replace_link("ada", event_time + 2).unwrap();
        count_entries(&cluster)
    };
    assert_eq!(count_entries_after_cycle(100), count_entries_after_cycle(200));
}

/// The service gives an active subscriber without an expiry a link without a limit.
#[test]
fn issue_stores_the_expiry_before_the_subscriber() {
    for is_readmission in [false, true] {
        let mut cluster = start_cluster(1);
        let admin = connect_admin(&cluster, "administrator.key");
        let (channel, expiry) = (admin.get_channel("news"), UnixTime(get_now().wall.0 + 3600));
        let subscribers = [Subscriber { name: "ada@example.org".into(), public_key: None }];
        if is_readmission {
            block_on(admin.remove_subscribers(channel, &subscribers)).unwrap();
        }
        block_on(admin.create_tickets(channel, &subscribers, expiry, is_readmission)).unwrap();
        cluster.roster[0].kill_process();
        let log = DiskStorage::open(&cluster.roster[0].workspace.get_path("roster.redb")).unwrap().1.entries;
        let subscriber_index = log.values().position(|entry| entry.channel == channel).unwrap();
        let expiry_index = log.values().position(|entry| u64::from(entry.register.revoked_serial.0) == expiry.0);
        assert!(expiry_index.unwrap() < subscriber_index, "is_readmission: {is_readmission}");
    }
}

#[test]
fn sync_limits_the_link_for_a_ticket_of_release_0_2() {
    let cluster = start_cluster(1);
    let admin = connect_admin(&cluster, "administrator.key");
    let register = Register { revoked_serial: Serial(0), state: SubscriberState::Active };
    let entries = vec![(admin.list_pseudonyms("ada@example.org").unwrap()[0], register)];
    block_on(admin.write_registers(admin.get_channel("news"), entries)).unwrap();
    let credential = CredentialFile::load(cluster.get_path("administrator.key")).unwrap();
    let (mut list, expiry_s) = (SubscriberList::new(credential.organization, "news".into()), get_now().wall.0 + 3600);
    list.insert_entry("ada@example.org").expiry = Some(UnixTime(expiry_s));
    cluster.write_file("news.subscribers", &*list.to_sealed_text(&credential.derive_list_key()));

    cluster.run_command(&crate::recovery::prepare_sync(&cluster, "ada", ""));
    let (_, body) = Instance::start(&cluster, "").post_json("link", json!({ "email": "ada@example.org" }));
    let expiry = humantime::parse_rfc3339(body["expiry"].as_str().unwrap()).unwrap();
    assert_eq!(expiry.duration_since(std::time::UNIX_EPOCH).unwrap().as_secs(), expiry_s);
}

#[test]
fn full_roster_applies_every_lapse_and_removal() {
    let mut cluster = Cluster::create(1, 1);
    cluster.run_command("credential create membership --channel news");
    cluster.write_file("membership.tokens", TOKEN);
    cluster.relays[0].start_process("");
    let (admin, node) = (connect_admin(&cluster, "administrator.key"), &cluster.roster[0]);
    let identity = PrivateKey::load(node.workspace.get_path("node.key")).unwrap().0;
    let config = RosterConfig { max_entry_count: 100, ..RosterConfig::new(identity, admin.trust().clone()) };
    let config = ServerConfig { node: config, database_path: node.workspace.get_path("roster.redb") };
    let (socket, handle) = (Socket::bind(node.address).unwrap(), ServerHandle::default());
    let server_handle = handle.clone();
    let server = std::thread::spawn(move || blindrelay_roster::server::run(config, socket, &server_handle));
    let fill_roster = |entry_count| {
        let create_entry = |index| (SubscriberId([index as u8; 16]), Register::removed(Serial(1)));
        let entries = (count_entries(&cluster)..entry_count).map(create_entry).collect();
        block_on(admin.write_registers(StreamId([9; 16]), entries)).unwrap();
    };

    let service = Instance::start(&cluster, "");
    service.process.wait_for_stderr("serving");
    let names = ["reserve", "new", "replaced", "removed", "early"];
    names.iter().for_each(|name| _ = service.set_status(name, "active", 100));
    service.replace_link("replaced", 100).unwrap();
    service.set_status("early", "active", get_now().wall.0 + 300);
    fill_roster(90);
    let request = json!({ "email": "unknown@example.org", "status": "active", "event_time": 100 });
    assert_eq!(service.post_json("status", request).1["code"], "roster_full");
    assert_eq!(service.set_status("reserve", "lapsed", 200), "lapsed");
    fill_roster(100);
    assert!(service.get_link("new").is_ok());
    for name in ["new", "new", "replaced"] {
        assert_eq!(service.set_status(name, "lapsed", 200), "lapsed", "{name}");
    }
    cluster.run_command("subscriber remove removed@example.org early@example.org --channel news");
    for name in names {
        assert_eq!(service.set_status(name, "active", 100), "lapsed", "{name}");
        let states = block_on(admin.read_states(admin.get_channel("news"), &[format!("{name}@example.org")]));
        assert_eq!(states.unwrap(), [blindrelay_client::admin::SubscriberState::Removed], "{name}");
    }
    handle.stop();
    server.join().unwrap().unwrap();
}

/// A command that was delayed past an activation has revoked less than the link's serial.
#[test]
fn sync_removes_a_holder_whose_register_says_removed() {
    let cluster = start_cluster(1);
    issue_ticket(&cluster, "add", "ben");
    let admin = connect_admin(&cluster, "administrator.key");
    let (channel, id) = (admin.get_channel("news"), admin.list_pseudonyms("ada@example.org").unwrap()[0]);
    for (field, value) in [(MemberField::Subscriber, 6), (MemberField::IssuedSerial, 7)] {
        let entries = vec![(field.get_key(id), field.create_entry(value).1)];
        block_on(admin.write_registers(field.get_table(channel), entries)).unwrap();
    }
    let service = Instance::start(&cluster, "");
    service.process.wait_for_stderr("serving");
    let holders = block_on(admin.list_holders(channel)).unwrap().subscribers;
    assert!(holders.contains(&(id, SubscriberState::Unknown)), "the listing omits the holder of a valid link");
    assert_eq!(cluster.run_json(&crate::recovery::prepare_sync(&cluster, "ben", "--yes"))["removed_count"], 1);
    assert!(block_on(admin.read_registers(channel, vec![id])).unwrap()[0].revoked_serial >= Serial(7));
}

#[test]
fn removal_by_a_command_of_release_0_4_outranks_an_early_activation() {
    let cluster = start_cluster(1);
    let service = Instance::start(&cluster, "");
    service.process.wait_for_stderr("serving");
    let time = get_now().wall.0;
    service.set_status("ada", "active", time + 300);
    let admin = connect_admin(&cluster, "administrator.key");
    let (channel, id) = (admin.get_channel("news"), admin.list_pseudonyms("ada@example.org").unwrap()[0]);
    let serial = Serial(time.try_into().unwrap());
    let record = (MemberField::RemovalRecord, blindrelay_client::admin::RemovalRecord::Legacy(serial).to_register());
    for (field, register) in [record, MemberField::Subscriber.create_entry(serial.0)] {
        block_on(admin.write_registers(field.get_table(channel), vec![(id, register)])).unwrap();
    }
    assert_eq!(service.get_link("ada"), Err("member_lapsed".into()));
}

#[test]
fn link_of_release_0_4_does_not_extend_the_limit_of_later_ones() {
    let cluster = start_cluster(1);
    issue_ticket(&cluster, "add --valid-for 1h", "ada");
    issue_ticket(&cluster, "add --valid-for 2s", "ben");
    let short_expiry = get_now().wall.0 + 2;
    let service = Instance::start(&cluster, "");
    let expiry = service.get_link_expiry("ada").unwrap();
    // That release recorded each link as a renewal.
    let admin = connect_admin(&cluster, "membership.key");
    let subscribers =
        ["ada@example.org", "ben@example.org"].map(|name| (admin.list_pseudonyms(name).unwrap()[0], Serial(1)));
    let link_expiry = UnixTime(get_now().wall.0 + 86_400);
    block_on(admin.restore_renewals(admin.get_channel("news"), None, &subscribers, link_expiry)).unwrap();
    service.replace_link("ada", 100).unwrap();
    assert_eq!(service.get_link_expiry("ada"), Ok(expiry));
    wait_until(|| get_now().wall.0 > short_expiry, String::new);
    assert_eq!(service.get_link("ben"), Err("member_lapsed".into()));
}

#[test]
fn service_is_unhealthy_while_the_roster_cannot_store_a_lapse() {
    let mut cluster = start_cluster(1);
    let process_id = cluster.roster[0].process().id();
    let service = Instance::start(&cluster, "");
    service.set_status("ada", "active", 100);
    let limit_file_size = |limit: &str| {
        let arguments = format!("--pid {process_id} --fsize={limit}:");
        assert!(cluster.create_command("prlimit", &arguments).status().unwrap().success());
    };
    let has_health = |status| fetch_path(service.metrics_port.number, "/health").0 == status;
    wait_until(|| has_health(200), || service.process.get_stderr());
    limit_file_size("4096");
    let lapse = json!({ "email": "ada@example.org", "status": "lapsed", "event_time": 200 });
    assert_eq!(service.post_json("status", lapse).0, 503);
    wait_until(|| has_health(503), || service.process.get_stderr());
    limit_file_size("unlimited");
    wait_until(|| has_health(200), || service.process.get_stderr());
}
