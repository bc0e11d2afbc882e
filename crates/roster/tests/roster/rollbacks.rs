//! Nodes whose memory or disk may be that of a snapshot.

use std::time::Duration;

use blindrelay_net::{Direction, Impairment};
use blindrelay_proto::{Identity, RosterEntry};
use blindrelay_roster::{MemoryStorage, NodeState, Provenance, Records};

use crate::cluster::{Cluster, get_address, get_lossy_link};
use crate::data_loss::accept_data_loss;
use crate::fixture::{create_entry, create_records};

/// Node 0 is set aside with a copy of its disk, and another instance of it confirms the removal with node 1.
#[test]
fn node_that_is_restored_from_a_memory_snapshot_recovers_before_it_answers() {
    let mut cluster = Cluster::start(3);
    cluster.issue_serials(0..1);
    let snapshot = (cluster.machines[0].node.take(), cluster.machines[0].disk.clone());
    cluster.start_node(0);
    cluster.wait_until_serving();
    let third_node = cluster.machines[2].node.as_mut().unwrap();
    third_node.set_default(Direction::Inbound, Impairment::Blocked);
    cluster.remove_subscribers(0..1);
    cluster.run_for(1_000);

    cluster.cut_power(1);
    cluster.admin.set_default(Direction::Outbound, Impairment::Blocked);
    (cluster.machines[0].node, cluster.machines[0].disk) = snapshot;
    let third_node = cluster.machines[2].node.as_mut().unwrap();
    third_node.set_default(Direction::Inbound, Impairment::Clean);
    cluster.add_publisher();
    cluster.publishers[0].node_mut().add_joiners(0..1);
    cluster.run_for(3_000);
    assert_eq!([0, 2].map(|slot| cluster.get_state(slot)), [NodeState::Recovering, NodeState::Serving]);

    cluster.start_node(1);
    cluster.wait_until(|cluster| cluster.publishers[0].node().view_time.is_some());
    assert_eq!(cluster.publishers[0].node().revoked.len(), 1);
}

#[test]
fn idle_node_without_reachable_peers_sees_no_gap_in_its_clock() {
    let mut cluster = Cluster::start(3);
    (1..3).for_each(|slot| cluster.cut_power(slot));
    cluster.run_for(60_000);
    assert!(cluster.is_serving(0));
}

#[test]
#[should_panic(expected = "the paused node does not serve")]
fn roster_with_a_dead_node_serves_after_a_pause_of_another_machine() {
    let mut cluster = Cluster::start(3);
    cluster.cut_power(0);
    let node = cluster.machines[1].node.take();
    cluster.run_for(2_000);
    cluster.machines[1].node = node;
    cluster.run_for(3_000);
    assert!(cluster.is_serving(1), "the paused node does not serve");
}

#[test]
fn view_resumes_within_500_ms_of_a_pause_of_all_nodes() {
    let mut cluster = Cluster::start(3);
    cluster.start_publisher();
    let nodes: Vec<_> = cluster.machines.iter_mut().map(|machine| machine.node.take()).collect();
    cluster.run_for(2_000);
    cluster.machines.iter_mut().zip(nodes).for_each(|(machine, node)| machine.node = node);
    let resume_time = cluster.now.instant;
    let delay = cluster.wait_until(|cluster| cluster.publishers[0].node().view_time > Some(resume_time));
    assert!(delay.as_millis() < 500, "{delay:?}");
}

/// Node 2 has seen a write after the snapshots, and is down during the removal. It is blocked from node 1 at first, so
/// that node 0 must judge node 1 by the positions of node 2.
#[test]
fn peer_detects_the_rollback_of_a_majority_of_disks() {
    let mut cluster = Cluster::start(3);
    let snapshots = [0, 1].map(|slot| cluster.machines[slot].disk.clone());
    cluster.issue_serials(0..1);
    cluster.run_for(500);
    cluster.cut_power(2);
    cluster.remove_subscribers(0..1);
    [cluster.machines[0].disk, cluster.machines[1].disk] = snapshots;
    (0..3).for_each(|slot| cluster.start_node(slot));
    for is_blocked in [true, false] {
        cluster.set_blocked(1, 2, is_blocked);
        cluster.run_for(3_000);
        assert!((0..3).all(|slot| !cluster.is_serving(slot)));
    }
    assert!((0..3).all(|slot| cluster.get_state(slot) == NodeState::DataLoss));
    accept_data_loss(&mut cluster, 0);
    cluster.wait_until_serving();
    cluster.start_all_nodes();
}

#[test]
fn rollbacks_of_one_disk_at_a_time_and_power_losses_are_no_data_loss() {
    for node_count in [3, 5] {
        let mut cluster = Cluster::new(node_count, get_lossy_link(), 1);
        cluster.fsync_duration = Duration::from_millis(150);
        cluster.start_all_nodes();
        let snapshots: Vec<_> = cluster.machines.iter().map(|machine| machine.disk.clone()).collect();
        for index in 0..30 {
            cluster.start_removal(index..index + 1);
            cluster.run_for(index as u64 * 40);
            (0..node_count).for_each(|slot| cluster.cut_power(slot));
            cluster.machines[index % node_count].disk = snapshots[index % node_count].clone();
            (0..node_count).for_each(|slot| cluster.start_node(slot));
            cluster.wait_until(|cluster| {
                assert!((0..node_count).all(|slot| cluster.get_state(slot) != NodeState::DataLoss));
                (0..node_count).all(|slot| cluster.is_serving(slot))
            });
        }
    }
}

fn lose_all_databases(cluster: &mut Cluster) {
    (0..3).for_each(|slot| cluster.cut_power(slot));
    cluster.machines.iter_mut().for_each(|machine| machine.disk = Records::from_provenance(Provenance::Lost).into());
    (0..3).for_each(|slot| accept_data_loss(cluster, slot));
    cluster.wait_until_serving();
}

fn start_third_node_replacement(cluster: &mut Cluster) {
    let organization = &mut cluster.organization;
    organization.nodes[2] = Identity::generate(&mut organization.entropy);
    organization.manifest.roster[2] = create_entry(&organization.nodes[2], get_address(2));
    organization.manifest.roster_generation += 1;
    cluster.machines[2].disk = MemoryStorage::default();
    cluster.push_manifest();
}

fn replace_third_node(cluster: &mut Cluster) {
    start_third_node_replacement(cluster);
    cluster.start_all_nodes();
}

fn assert_rollback_is_detected_after(change_roster: fn(&mut Cluster)) {
    let mut cluster = Cluster::start(3);
    (0..3).for_each(|_| cluster.start_all_nodes());
    let snapshots = copy_two_disks(&cluster);
    change_roster(&mut cluster);
    assert_rollback_is_detected(cluster, snapshots);
}

fn copy_two_disks(cluster: &Cluster) -> [MemoryStorage; 2] {
    [0, 1].map(|slot| cluster.machines[slot].disk.clone())
}

fn assert_rollback_is_detected(mut cluster: Cluster, snapshots: [MemoryStorage; 2]) {
    cluster.run_for(1_000);
    cluster.cut_power(2);
    [cluster.machines[0].disk, cluster.machines[1].disk] = snapshots;
    (0..3).for_each(|slot| cluster.start_node(slot));
    for is_blocked in [true, false] {
        cluster.set_blocked(1, 2, is_blocked);
        cluster.run_for(3_000);
        assert!((0..3).all(|slot| !cluster.is_serving(slot)));
    }
    assert!((0..3).all(|slot| cluster.get_state(slot) == NodeState::DataLoss));
}

#[test]
fn peer_detects_snapshots_from_before_a_change_of_the_roster() {
    assert_rollback_is_detected_after(replace_third_node);
}

/// The databases and the manifest equal those after a change that was corrected before any node applied it.
#[test]
fn snapshots_from_before_two_replacements_of_one_node_are_a_data_loss() {
    let mut cluster = Cluster::start(3);
    let snapshots = copy_two_disks(&cluster);
    replace_third_node(&mut cluster);
    cluster.remove_subscribers(0..1);
    (0..3).for_each(|slot| cluster.cut_power(slot));
    start_third_node_replacement(&mut cluster);
    assert_rollback_is_detected(cluster, snapshots);
}

#[test]
fn peer_detects_snapshots_from_before_an_accepted_loss() {
    assert_rollback_is_detected_after(lose_all_databases);
}

#[test]
fn one_disk_from_before_a_reverted_change_is_no_data_loss() {
    let mut cluster = Cluster::start(3);
    (0..10).for_each(|_| cluster.start_all_nodes());
    cluster.run_for(1_000);
    let [snapshot, _] = copy_two_disks(&cluster);
    for _ in 0..2 {
        cluster.organization.manifest.roster.swap(1, 2);
        cluster.organization.manifest.roster_generation += 1;
        cluster.push_manifest();
        cluster.start_all_nodes();
    }
    (0..3).for_each(|slot| cluster.cut_power(slot));
    cluster.machines[0].disk = snapshot;
    (0..3).for_each(|slot| cluster.start_node(slot));
    cluster.run_for(3_000);
    assert_eq!([0, 1, 2].map(|slot| cluster.get_state(slot)), [NodeState::Serving; 3]);
}

#[test]
fn nodes_that_return_with_their_old_manifest_cause_no_data_loss() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(5, get_lossy_link(), seed);
        cluster.start_all_nodes();
        cluster.run_for(1_000);
        (3..5).for_each(|slot| cluster.cut_power(slot));
        let old_manifest = cluster.organization.manifest.clone();
        for node_count in [3, 5] {
            cluster.organization.manifest.roster = old_manifest.roster[..node_count].to_vec();
            cluster.organization.manifest.roster_generation += 1;
            cluster.push_manifest();
            cluster.run_for(3_000);
        }
        let new_manifest = std::mem::replace(&mut cluster.organization.manifest, old_manifest);
        for slot in 3..5 {
            cluster.start_node(slot);
            cluster.run_for(700);
        }
        cluster.organization.manifest = new_manifest;
        cluster.run_for(10_000);
        let states = [0, 1, 2, 3, 4].map(|slot| cluster.get_state(slot));
        assert_eq!(states, [NodeState::Serving; 5], "the roster does not serve with seed {seed}");
    }
}

#[test]
fn roster_that_shrinks_and_grows_back_has_no_data_loss() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(5, get_lossy_link(), seed);
        cluster.start_all_nodes();
        cluster.run_for(1_000);
        (3..5).for_each(|slot| cluster.cut_power(slot));
        let removed_entries = cluster.organization.manifest.roster.split_off(3);
        cluster.organization.manifest.roster_generation += 1;
        cluster.push_manifest();
        cluster.run_for(3_000);
        assert!((0..3).all(|slot| cluster.is_serving(slot)), "seed {seed}");
        cluster.organization.manifest.roster.extend(removed_entries);
        cluster.organization.manifest.roster_generation += 1;
        cluster.push_manifest();
        (3..5).for_each(|slot| cluster.start_node(slot));
        cluster.run_for(10_000);
        assert_eq!([0, 1, 2, 3, 4].map(|slot| cluster.get_state(slot)), [NodeState::Serving; 5], "seed {seed}");
    }
}

#[test]
fn peer_detects_snapshots_from_before_the_first_start() {
    assert_rollback_is_detected(Cluster::start(3), Default::default());
}

#[test]
fn peer_detects_snapshots_of_a_format_without_positions() {
    let cluster = Cluster::start(3);
    let snapshots = copy_two_disks(&cluster).map(|mut disk| {
        let mut records = disk.load();
        records.header.as_mut().unwrap().positions.clear();
        records.into()
    });
    assert_rollback_is_detected(cluster, snapshots);
}

#[test]
fn peer_detects_snapshots_from_directly_after_an_accepted_loss() {
    let mut cluster = Cluster::start(3);
    (0..3).for_each(|slot| cluster.cut_power(slot));
    let mut records = Records::from_provenance(Provenance::Lost);
    records.append(records.create_loss_acceptance(cluster.now.wall));
    let disk = MemoryStorage::from(records);
    cluster.machines.iter_mut().for_each(|machine| machine.disk = disk.clone());
    cluster.start_all_nodes();
    assert_rollback_is_detected(cluster, [disk.clone(), disk]);
}

#[test]
fn one_disk_from_before_an_accepted_loss_is_no_data_loss() {
    let mut cluster = Cluster::start(3);
    (0..3).for_each(|_| cluster.start_all_nodes());
    cluster.run_for(1_000);
    let original = cluster.machines[0].disk.clone();
    lose_all_databases(&mut cluster);
    (0..3).for_each(|slot| cluster.cut_power(slot));
    cluster.machines[0].disk = original;
    (0..3).for_each(|slot| cluster.start_node(slot));
    cluster.run_for(3_000);
    assert_eq!([0, 1, 2].map(|slot| cluster.get_state(slot)), [NodeState::Serving; 3]);
}

/// Stops all nodes, and starts those of `entries` in the next generation.
fn resize_roster(cluster: &mut Cluster, entries: &[RosterEntry]) {
    (0..cluster.machines.len()).for_each(|slot| cluster.cut_power(slot));
    cluster.organization.manifest.roster = entries.to_vec();
    cluster.organization.manifest.roster_generation += 1;
    cluster.push_manifest();
    (0..entries.len()).for_each(|slot| cluster.start_node(slot));
    cluster.wait_until(|cluster| (0..entries.len()).all(|slot| cluster.is_serving(slot)));
}

/// Nodes 3 and 4 recover more often with their first disks than with the empty ones of their return.
#[test]
fn peer_detects_disks_of_an_earlier_generation_of_the_same_membership() {
    for (is_third_disk_lost, expected) in [(true, NodeState::DataLoss), (false, NodeState::Serving)] {
        let mut cluster = Cluster::start(5);
        (0..3).for_each(|_| cluster.start_all_nodes());
        let entries = cluster.organization.manifest.roster.clone();
        resize_roster(&mut cluster, &entries[..3]);
        let first_disks = [3, 4].map(|slot| std::mem::take(&mut cluster.machines[slot].disk));
        resize_roster(&mut cluster, &entries);
        cluster.run_for(1_000);
        (0..5).for_each(|slot| cluster.cut_power(slot));
        [cluster.machines[3].disk, cluster.machines[4].disk] = first_disks;
        if is_third_disk_lost {
            cluster.machines[2].disk = Records::from_provenance(Provenance::Lost).into();
        }
        (0..5).for_each(|slot| cluster.start_node(slot));
        cluster.run_for(3_000);
        assert_eq!([0, 1, 2, 3, 4].map(|slot| cluster.get_state(slot)), [expected; 5]);
    }
}

/// Node 0 has seen a write of node 1 after its snapshot, and is down during a removal. Node 2 is then replaced.
#[test]
fn peer_detects_a_snapshot_during_a_change_of_the_roster() {
    for (is_rolled_back, expected) in [(true, NodeState::DataLoss), (false, NodeState::Serving)] {
        let mut cluster = Cluster::start(3);
        let snapshot = cluster.machines[1].disk.clone();
        cluster.issue_serials(0..1);
        cluster.run_for(1_000);
        cluster.cut_power(0);
        cluster.remove_subscribers(0..1);
        if is_rolled_back {
            cluster.machines[1].disk = snapshot;
        }
        start_third_node_replacement(&mut cluster);
        (0..3).for_each(|slot| cluster.start_node(slot));
        cluster.run_for(3_000);
        assert_eq!([0, 1, 2].map(|slot| cluster.get_state(slot)), [expected; 3]);
        if is_rolled_back {
            (0..3).for_each(|slot| accept_data_loss(&mut cluster, slot));
            cluster.wait_until_serving();
        }
    }
}

#[test]
fn reverted_change_that_only_a_minority_has_stored_is_no_data_loss() {
    let mut cluster = Cluster::start(3);
    cluster.run_for(1_000);
    (1..3).for_each(|slot| cluster.cut_power(slot));
    cluster.organization.manifest.roster_generation += 2;
    cluster.push_manifest();
    cluster.run_for(1_000);
    cluster.start_all_nodes();
}

/// The initial databases are new, or have no positions, as after a migration.
#[test]
fn replacements_and_resizes_during_writes_are_no_data_loss() {
    for seed in 0..12 {
        let mut cluster = Cluster::new(5, get_lossy_link(), seed);
        cluster.fsync_duration = Duration::from_millis(150);
        if seed % 2 == 1 {
            cluster.machines.iter_mut().for_each(|machine| machine.disk = create_records(0..1).into());
        }
        cluster.start_all_nodes();
        let mut entries = cluster.organization.manifest.roster.clone();
        for (index, node_count) in [3, 5, 4, 3, 5].into_iter().enumerate() {
            cluster.start_removal(index..index + 1);
            cluster.run_for(seed * 50);
            resize_roster(&mut cluster, &entries[..node_count]);
            if index >= 2 {
                cluster.start_removal(index + 5..index + 6);
                cluster.run_for(seed * 50);
                start_third_node_replacement(&mut cluster);
                cluster.start_node(2);
                cluster.wait_until(|cluster| (0..node_count).all(|slot| cluster.is_serving(slot)));
                entries[2] = cluster.organization.manifest.roster[2].clone();
            }
        }
    }
}
