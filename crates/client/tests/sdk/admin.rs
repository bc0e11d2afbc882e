//! An administrator's client.

use std::time::Duration;

use blindrelay_client::admin::{Admin, AdminError, Register, Subscriber, SubscriberState};
use blindrelay_client::{Call, Entropy, Manifest, Role, StreamId, TrustError, VerifyingKey, Viewer, get_now};
use blindrelay_proto::Serial;
use blindrelay_proto::id::{hash_parts, truncate};

use crate::TIMEOUT;
use crate::cluster::{Cluster, get_expiry, get_loopback_options};

fn start_admin(cluster: &Cluster, role: Role) -> Admin {
    let expiry = get_expiry() + Duration::from_secs(3600);
    let credential = cluster.organization.issue_credential(role, expiry, &mut Entropy::from_system());
    Admin::start(credential, cluster.trust.clone()).unwrap().with_timeout(TIMEOUT)
}

fn create_subscribers<const N: usize>(names: [&str; N]) -> [Subscriber; N] {
    names.map(|name| Subscriber { name: name.to_owned(), public_key: None })
}

#[tokio::test]
async fn only_a_readmission_gives_a_removed_subscriber_a_ticket() {
    let cluster = Cluster::start();
    let admin = start_admin(&cluster, Role::Administrator);
    let channel = admin.get_channel("news");
    let subscribers = create_subscribers(["ada@bücher.example", "ben@example.org"]);
    let first = admin.issue_tickets(channel, &subscribers[..1], get_expiry()).await.unwrap();
    admin.remove_subscribers(channel, &["Ada@xn--bcher-kva.example"]).await.unwrap();

    let error = admin.issue_tickets(channel, &subscribers, get_expiry()).await.unwrap_err();
    assert!(matches!(&error, AdminError::Removed(names) if *names == ["ada@bücher.example"]), "{error}");
    let states = admin.read_states(channel, &subscribers).await.unwrap();
    assert_eq!(states, [SubscriberState::Removed, SubscriberState::Absent]);
    let second = admin.readmit_subscribers(channel, &subscribers[..1], get_expiry()).await.unwrap();
    let [first, second] = [&first[0], &second[0]].map(|file| file.ticket.get_unverified());
    assert!(first.subscriber == second.subscriber && first.serial < second.serial);
}

#[tokio::test]
async fn removal_covers_the_canonical_channel_and_the_exact_spelling() {
    let cluster = Cluster::start();
    let admin = start_admin(&cluster, Role::Administrator);
    admin.remove_subscribers(admin.get_channel(" News"), &["ada@example.org"]).await.unwrap();

    let other = start_admin(&cluster, Role::Administrator);
    assert_eq!(cluster.organization.get_publisher_role("NEWS"), Role::Publisher(other.get_channel("news")));
    for channel in [other.get_channel("news"), StreamId::for_channel(cluster.trust.organization(), " News")] {
        assert_eq!(other.read_states(channel, &["ada@example.org"]).await.unwrap(), [SubscriberState::Removed]);
    }
}

#[tokio::test]
async fn ticket_cannot_outlast_its_credential_and_a_monitor_changes_nothing() {
    let cluster = Cluster::start();
    let admin = start_admin(&cluster, Role::Administrator);
    let channel = admin.get_channel("news");
    let expiry = get_now().wall + Duration::from_secs(86_400);
    let result = admin.issue_tickets(channel, &create_subscribers(["ada@example.org"]), expiry).await;
    assert!(matches!(result, Err(AdminError::ExpiryTooLate { .. })));

    let monitor = start_admin(&cluster, Role::Monitor);
    assert!(monitor.get_status(Some(channel)).await.unwrap().relays.iter().all(|relay| relay.status.is_some()));
    let result = monitor.remove_subscribers(channel, &["ada@example.org"]).await;
    assert!(matches!(result, Err(AdminError::Untrusted(TrustError::Unauthorized))));
}

#[tokio::test]
async fn status_follows_a_newer_list_of_relays() {
    let cluster = Cluster::start();
    let mut manifest = cluster.trust.manifest().unwrap().clone();
    let sign_trust =
        |manifest: Manifest| cluster.organization.sign_manifest(manifest).to_trust(get_now().wall).unwrap();
    let admin = start_admin(&cluster, Role::Administrator);
    assert_eq!(admin.get_status(None).await.unwrap().relays.len(), 2);

    manifest.version += 1;
    manifest.relays.remove(0);
    assert!(cluster.relays[1].merge_trust(&sign_trust(manifest.clone())));
    let relays = admin.get_status(None).await.unwrap().relays;
    assert_eq!(relays.iter().map(|relay| relay.entry.clone()).collect::<Vec<_>>(), manifest.relays);
    assert!(relays[0].status.is_some());
}

#[tokio::test]
async fn viewer_and_reporter_fetch_a_manifest_that_is_too_long_to_send_at_once() {
    let cluster = Cluster::start();
    let options = get_loopback_options();
    let reporter = Call::listen(cluster.issue_signer(Role::Reporter), cluster.trust.clone(), [], &options).unwrap();
    let mut manifest = cluster.trust.manifest().unwrap().clone();
    manifest.version += 1;
    manifest.revoked = (0..1000).map(|_| VerifyingKey(Entropy::from_system().generate_array())).collect();
    let trust = cluster.organization.sign_manifest(manifest).to_trust(get_now().wall).unwrap();
    cluster.relays.iter().for_each(|relay| assert!(relay.merge_trust(&trust)));
    let viewer = Viewer::start(cluster.issue_ticket(), &options).unwrap();
    let wait_for_manifests = async {
        while [viewer.get_trust(), reporter.get_trust()].iter().any(|own| own.manifest_id() != trust.manifest_id()) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait_for_manifests).await.unwrap();
}

/// Only the bound has survived, as when the one disk that stored the removal is lost and the other nodes lose power.
#[tokio::test]
async fn no_ticket_is_issued_within_the_bound_of_an_interrupted_removal() {
    let cluster = Cluster::start();
    let admin = start_admin(&cluster, Role::Administrator);
    let (channel, subscribers) = (admin.get_channel("news"), create_subscribers(["ada@example.org"]));
    let tickets = admin.issue_tickets(channel, &subscribers, get_expiry()).await.unwrap();
    let table = StreamId(truncate(&hash_parts("blindrelay removal bounds", &[&channel.0])));
    let bound = Register { revoked_serial: Serial(1_000), state: SubscriberState::Active };
    let entries = vec![(tickets[0].ticket.get_unverified().subscriber, bound)];
    admin.restore_registers(table, Serial(0), entries).await.unwrap();
    let ids = vec![tickets[0].ticket.get_unverified().subscriber];
    assert_eq!(admin.read_subscriber_registers(channel, ids).await.unwrap()[0].state, SubscriberState::Removing);
    assert_eq!(admin.read_states(channel, &subscribers).await.unwrap(), [SubscriberState::Unknown]);

    assert!(admin.issue_or_skip(channel, &subscribers, get_expiry()).await.unwrap()[0].is_none());
    for _ in 0..2 {
        let tickets = admin.readmit_subscribers(channel, &subscribers, get_expiry()).await.unwrap();
        assert_eq!(tickets[0].ticket.get_unverified().serial, Serial(1_001));
    }
}
