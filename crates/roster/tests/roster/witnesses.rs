//! Disk snapshots whose rollback no peer of the restored membership can see.

use std::time::Duration;

use blindrelay_net::LinkProfile;
use blindrelay_proto::{Identity, Role, Serial};
use blindrelay_roster::SubscriberState::{Active, Unknown};

use crate::cluster::{Cluster, FIRST_PUBLISHER_PORT, Machine, get_address, get_lossy_link};
use crate::fixture::{NEVER, create_entry};

/// Each of the first 40 removals has its own receipt, so a restore takes several requests.
#[test]
fn publisher_restores_the_removals_that_a_rollback_of_all_disks_has_lost() {
    for node_count in [1, 3] {
        let mut cluster = Cluster::new(node_count, get_lossy_link(), 1);
        cluster.start_all_nodes();
        cluster.issue_serials(0..401);
        cluster.start_publisher();
        let snapshots: Vec<_> = cluster.machines.iter().map(|machine| machine.disk.clone()).collect();
        (0..40).for_each(|index| cluster.remove_subscribers(index..index + 1));
        cluster.remove_subscribers(40..400);
        cluster.run_for(2_000);
        for _ in 0..2 {
            cluster.machines.iter_mut().zip(&snapshots).for_each(|(machine, disk)| machine.disk = disk.clone());
            cluster.start_all_nodes();
            cluster.run_for(3_000);
            assert_eq!(cluster.read_states(0..401), [&[Unknown; 400][..], &[Active]].concat());
        }
        assert_eq!(cluster.start_publisher().revoked.len(), 400);
        assert_eq!(cluster.readmit_subscribers(0..1), [Serial(2)]);
    }
}

/// Key distributors admit by the roster alone, and a view time lets the publisher offer them keys.
#[test]
fn publisher_gets_no_view_from_a_roster_that_lacks_its_removals() {
    let mut cluster = Cluster::start(3);
    cluster.issue_serials(0..1000);
    cluster.start_publisher();
    let snapshots: Vec<_> = cluster.machines.iter().map(|machine| machine.disk.clone()).collect();
    cluster.remove_subscribers(0..1000);
    cluster.run_for(5_000);
    cluster.machines.iter_mut().zip(&snapshots).for_each(|(machine, disk)| machine.disk = disk.clone());
    let rollback_time = cluster.now.instant;
    cluster.start_all_nodes();
    cluster.wait_until(|cluster| cluster.publishers[0].node().view_time > Some(rollback_time));
    let restored_counts = [0, 1, 2].map(|slot| cluster.get_node(slot).get_stats().restored_count);
    assert!(restored_counts.iter().filter(|count| **count == 1000).count() >= 2, "{restored_counts:?}");
}

#[test]
fn node_that_has_recovered_from_its_peers_counts_at_once() {
    let link = LinkProfile { rtt_ms: 150.0, ..LinkProfile::default() }.into();
    let mut cluster = Cluster::start_with_history(3, link, 1, 4000);
    cluster.start_publisher();
    cluster.run_for(60_000);
    cluster.wipe_node(0);
    cluster.wait_until_serving();
    cluster.run_for(1_500);
    cluster.cut_power(1);
    cluster.run_for(1_500);
    let view_age = cluster.now.instant - cluster.publishers[0].node().view_time.unwrap();
    assert!(view_age < Duration::from_secs(1), "view_age = {view_age:?}");
}

#[test]
fn next_incarnation_enforces_and_restores_the_removals_of_the_previous_one() {
    let mut cluster = Cluster::start(1);
    let snapshot = cluster.machines[0].disk.clone();
    cluster.remove_subscribers(0..1);
    cluster.start_publisher();
    cluster.add_publisher();
    let [previous, next] = &mut cluster.publishers[..] else { panic!("expected two publishers") };
    next.node_mut().watcher.inherit_receipts(&mut previous.node_mut().watcher);
    cluster.machines[0].disk = snapshot;
    cluster.start_node(0);
    cluster.wait_until(|cluster| cluster.publishers[1].node().view_time.is_some());
    assert_eq!(cluster.publishers[1].node().revoked.len(), 1);
    cluster.run_for(500);
    assert_eq!(cluster.read_states(0..1), [Unknown]);
    assert_eq!(cluster.get_node(0).get_stats().restored_count, 1);
}

#[test]
fn restarts_without_a_rollback_cost_no_receipts() {
    let mut cluster = Cluster::start(1);
    cluster.remove_subscribers(0..500);
    let measure_traffic = |cluster: &mut Cluster| {
        cluster.traffic.clear();
        cluster.run_for(1_500);
        cluster.traffic[&FIRST_PUBLISHER_PORT]
    };
    cluster.add_publisher();
    let initial_length = measure_traffic(&mut cluster);
    // A node remembers fewer instances than this.
    for _ in 0..12 {
        cluster.start_node(0);
        let length = measure_traffic(&mut cluster);
        assert!(length < initial_length + 500 * 17 / 2, "{length} bytes, and {initial_length} at the start");
    }
}

#[test]
fn node_from_before_a_roster_change_takes_the_manifest_of_the_new_members() {
    let mut cluster = Cluster::start(1);
    let (snapshot, old_manifest) = (cluster.machines[0].disk.clone(), cluster.organization.manifest.clone());
    for slot in 1..3 {
        let identity = Identity::generate(&mut cluster.organization.entropy);
        cluster.organization.manifest.roster.push(create_entry(&identity, get_address(slot)));
        cluster.organization.nodes.push(identity);
        cluster.machines.push(Machine::default());
    }
    cluster.organization.manifest.version = 2;
    cluster.organization.manifest.roster_generation = 1;
    cluster.start_all_nodes();

    (cluster.machines[0].disk, cluster.organization.manifest) = (snapshot, old_manifest);
    let signer = cluster.organization.create_signer(Role::Administrator, NEVER);
    cluster.replace_admin(signer);
    cluster.start_node(0);
    cluster.remove_subscribers(0..1);
    cluster.run_for(1_000);
    assert_eq!(cluster.get_node(0).trust().manifest_version(), 2);
    cluster.run_for(2_000);
    assert!((0..3).all(|slot| cluster.is_serving(slot) && cluster.get_node(slot).get_status().entry_count == 1));
}

#[test]
fn publisher_restores_a_removal_after_an_accepted_loss() {
    let mut cluster = Cluster::start(1);
    let snapshot = cluster.machines[0].disk.clone();
    cluster.remove_subscribers(0..1);
    cluster.start_publisher();
    cluster.run_for(2_000);
    cluster.machines[0].disk = snapshot;
    crate::data_loss::accept_data_loss(&mut cluster, 0);
    cluster.run_for(2_000);
    let revoked = &cluster.start_publisher().revoked;
    let ids = Vec::from_iter(revoked.keys().copied().filter(|id| *id != blindrelay_proto::SubscriberId::LOST_LINKS));
    assert_eq!(ids, crate::fixture::create_subscribers(0..1), "the successor lacks the removal");
}
