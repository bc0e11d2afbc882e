//! Pushes, forks of the manifest, and nodes that move or are replaced.

use std::time::Duration;

use blindrelay_net::{Direction, Impairment};
use blindrelay_proto::{Identity, Role, Serial, TrustError, UnixTime, VerifyingKey};
use blindrelay_roster::{AdminEvent, MemoryStorage, Refusal, RequestId, WatcherEvent};

use crate::cluster::{Cluster, Machine, get_address, get_lossy_link};
use crate::fixture::{CHANNEL, NEVER, create_entry};

fn wait_for_stored_versions(cluster: &mut Cluster, request: RequestId) -> Vec<Option<u64>> {
    let AdminEvent::Status { nodes, .. } = cluster.wait_for_result(request) else { panic!("expected a status") };
    nodes.iter().map(|node| node.status.map(|status| status.stored_manifest.version)).collect()
}

#[test]
fn pushed_manifest_reaches_every_node_and_client_and_ends_revoked_sessions() {
    let mut cluster = Cluster::start(3);
    let signer = cluster.organization.create_signer(Role::Publisher(CHANNEL), NEVER);
    cluster.add_publisher_with(signer.clone());
    cluster.admin.set_peer(get_address(2), Direction::Outbound, Impairment::Blocked);
    cluster.run_for(200);
    cluster.organization.manifest.revoked.push(signer.identity.public().signing);
    let request = cluster.push_manifest();
    assert_eq!(wait_for_stored_versions(&mut cluster, request), [Some(2), Some(2), None]);
    assert_eq!(cluster.get_node(2).trust().manifest_version(), 2);
    let publisher = cluster.publishers[0].node();
    assert_eq!(publisher.trust.manifest_version(), 2);
    assert_eq!(publisher.last_event, Some(WatcherEvent::Refused(Refusal::Untrusted(TrustError::Revoked))));
}

#[test]
fn push_waits_until_each_node_has_stored_the_manifest() {
    let mut cluster = Cluster::start(3);
    cluster.machines[1].is_manifest_read_only = true;
    let request = cluster.push_manifest();
    assert_eq!(wait_for_stored_versions(&mut cluster, request), [Some(2), Some(1), Some(2)]);
    let request = cluster.admin.node_mut().start_push(cluster.now);
    cluster.run_for(1_000);
    cluster.machines[1].is_manifest_read_only = false;
    assert_eq!(wait_for_stored_versions(&mut cluster, request), [Some(2); 3]);
}

#[test]
fn only_a_push_gives_an_administrators_manifest_to_the_nodes() {
    let mut cluster = Cluster::start(3);
    cluster.organization.manifest.version = 2;
    let signer = cluster.organization.create_signer(Role::Administrator, NEVER);
    cluster.replace_admin(signer);
    cluster.remove_subscribers(0..1);
    let request = cluster.admin.node_mut().start_status(cluster.now, None);
    assert_eq!(wait_for_stored_versions(&mut cluster, request), [Some(1); 3]);
}

#[test]
fn fork_of_the_same_or_a_lower_version_keeps_every_revocation() {
    for fork_version in [2, 3] {
        let mut cluster = Cluster::start(3);
        cluster.start_publisher();
        let keys = [1, 2].map(|byte| VerifyingKey([byte; 32]));
        for (key, version) in keys.into_iter().zip([3, fork_version]) {
            cluster.organization.manifest.version = version;
            cluster.organization.manifest.revoked = vec![key];
            let signer = cluster.organization.create_signer(Role::Administrator, NEVER);
            cluster.replace_admin(signer);
            let request = cluster.admin.node_mut().start_push(cluster.now);
            assert_eq!(wait_for_stored_versions(&mut cluster, request), [Some(3); 3]);
        }
        let now = cluster.now.instant;
        cluster.wait_until(|cluster| cluster.publishers[0].node().view_time > Some(now));
        let trusts = (0..3).map(|slot| cluster.get_node(slot).trust()).chain([&cluster.publishers[0].node().trust]);
        trusts.for_each(|trust| assert!(trust.list_revoked_keys().eq(&keys), "fork of version {fork_version}"));
    }
}

/// The manifest is long, so many probe replies overtake it on the publisher's lossy links.
#[test]
fn view_time_passes_a_confirmed_push_only_once_the_publisher_has_the_manifest() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(3, Impairment::Clean, seed);
        cluster.start_all_nodes();
        cluster.start_publisher();
        cluster.publishers[0].set_default(Direction::Inbound, get_lossy_link());
        let keys = (0..5_000).map(|_| VerifyingKey(cluster.organization.entropy.generate_array()));
        cluster.organization.manifest.revoked = keys.collect();
        cluster.push_manifest();
        cluster.wait_until(|cluster| (0..3).all(|slot| cluster.get_node(slot).trust().manifest_version() == 2));
        let now = cluster.now.instant;
        cluster.wait_until(|cluster| cluster.publishers[0].node().view_time > Some(now));
        assert_eq!(cluster.publishers[0].node().trust.manifest_version(), 2, "seed {seed}");
    }
}

#[test]
fn removal_is_confirmed_under_an_expired_manifest() {
    let mut cluster = Cluster::new(3, Impairment::Clean, 1);
    cluster.organization.manifest.expiry = UnixTime(2);
    cluster.start_all_nodes();
    cluster.run_for(2_000);
    let signer = cluster.organization.create_signer(Role::Administrator, NEVER);
    cluster.replace_admin(signer);
    cluster.remove_subscribers(0..1);
}

#[test]
fn dead_node_is_replaced_in_its_slot_by_one_with_new_keys() {
    let mut cluster = Cluster::start(3);
    cluster.start_publisher();
    cluster.remove_subscribers(0..1);
    cluster.cut_power(1);
    let organization = &mut cluster.organization;
    organization.nodes[1] = Identity::generate(&mut organization.entropy);
    organization.manifest.roster[1] = create_entry(&organization.nodes[1], get_address(1));
    organization.manifest.roster_generation = 1;
    organization.manifest.version = 2;
    cluster.machines[1].disk = MemoryStorage::default();
    cluster.start_node(1);
    cluster.run_for(500);
    assert!(!cluster.is_serving(1), "its peers do not know its key");

    let request = cluster.start_removal(1..2);
    cluster.push_manifest();
    assert!(matches!(cluster.wait_for_result(request), AdminEvent::Removed { .. }));
    cluster.wait_until_serving();
    cluster.cut_power(0);
    let now = cluster.now.instant;
    cluster.wait_until(|cluster| cluster.publishers[0].node().view_time > Some(now));
    assert_eq!(cluster.readmit_subscribers(0..2), [Serial(2), Serial(2)]);
}

/// Machine 3 takes over slot 0, while machine 0 keeps running with the same key.
#[test]
fn instance_at_a_former_address_does_not_count_for_its_slot() {
    let mut cluster = Cluster::start(3);
    cluster.start_publisher();
    cluster.publishers[0].node_mut().add_joiners(0..1);
    let identity = cluster.organization.nodes[0].clone();
    cluster.organization.manifest.roster[0] = create_entry(&identity, get_address(3));
    cluster.organization.nodes.push(identity);
    cluster.push_manifest();
    cluster.machines.push(Machine::default());
    cluster.wipe_node(3);
    cluster.wait_until_serving();

    // The partition leaves the publisher with machines 0 and 1, and the administrator with machines 2 and 3.
    for (slot, peer) in [(0, 2), (0, 3), (1, 2), (1, 3)] {
        cluster.set_blocked(slot, peer, true);
    }
    for (publisher_peer, admin_peer) in [(2, 0), (3, 1)] {
        cluster.publishers[0].set_peer(get_address(publisher_peer), Direction::Outbound, Impairment::Blocked);
        cluster.admin.set_peer(get_address(admin_peer), Direction::Outbound, Impairment::Blocked);
    }
    cluster.remove_subscribers(0..1);
    cluster.run_for(3_000);
    assert!(cluster.max_view_age >= Duration::from_secs(3), "one node is no majority");
}
