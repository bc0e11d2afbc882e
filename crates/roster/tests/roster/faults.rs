//! Crashes, stale disks, full disks and partitions.

use std::ops::Range;
use std::time::Duration;

use blindrelay_net::{Direction, Impairment};
use blindrelay_proto::{Entropy, Serial};
use blindrelay_roster::{AdminEvent, MemoryStorage, NodeState, Refusal, RequestError};

use crate::cluster::{Cluster, get_address, get_lossy_link};
use crate::fixture::{create_records, create_subscribers};

#[test]
fn five_nodes_keep_a_removal_when_two_disks_are_wiped_and_a_third_while_they_recover() {
    let mut cluster = Cluster::start(5);
    let set_blocked = |cluster: &mut Cluster, slot, peers: &[usize], is_blocked| {
        peers.iter().for_each(|peer| cluster.set_blocked(slot, *peer, is_blocked));
    };
    // Nodes 3 and 4 never receive the removal.
    for slot in [3, 4] {
        cluster.admin.set_peer(get_address(slot), Direction::Outbound, Impairment::Blocked);
        set_blocked(&mut cluster, slot, &[0, 1, 2], true);
    }
    cluster.remove_subscribers(0..1);
    for slot in [0, 1] {
        cluster.wipe_node(slot);
        set_blocked(&mut cluster, slot, &[2], true);
    }
    [3, 4].into_iter().for_each(|slot| set_blocked(&mut cluster, slot, &[0, 1], false));
    cluster.run_for(1_000);
    assert!(!cluster.is_serving(0) && !cluster.is_serving(1), "two serving peers are not enough");

    // Node 1 keeps its empty replies of nodes 0, 3 and 4. Node 0 merges and stores node 2's copy, which is then wiped.
    set_blocked(&mut cluster, 0, &[1, 3, 4], true);
    set_blocked(&mut cluster, 0, &[2], false);
    cluster.wait_until(|cluster| cluster.get_node(0).get_status().entry_count == 1);
    cluster.run_for(100);
    cluster.wipe_node(2);
    set_blocked(&mut cluster, 2, &[0], true);
    set_blocked(&mut cluster, 1, &[2], false);
    cluster.run_for(6_000);
    assert_eq!(cluster.get_node(1).get_status().entry_count, 0);
    assert!(!cluster.is_serving(1), "one reply of every other node is not enough");

    (0..5).for_each(|slot| set_blocked(&mut cluster, slot, &[0, 1, 2, 3, 4], false));
    cluster.wait_until_serving();
    assert_eq!(cluster.start_publisher().revoked.len(), 1);
}

#[test]
fn removal_is_not_confirmed_while_a_majority_of_disks_is_full() {
    let mut cluster = Cluster::start(3);
    cluster.start_publisher();
    cluster.machines[0].disk.set_full(true);
    cluster.remove_subscribers(0..1);
    cluster.machines[1].disk.set_full(true);
    let request = cluster.start_removal(1..2);
    assert!(matches!(cluster.wait_for_result(request), AdminEvent::Failed { .. }));
    let request = cluster.start_removal(2..3);
    let error = RequestError::Refused(Refusal::StorageFailed);
    assert_eq!(cluster.wait_for_result(request), AdminEvent::Failed { request, error });
    assert!(cluster.max_view_age < Duration::from_millis(150), "nodes with a full disk answer probes");

    cluster.machines[0].disk.set_full(false);
    cluster.wait_until(|cluster| cluster.get_state(0) == NodeState::Serving);
    cluster.remove_subscribers(2..3);
    let stored = cluster.machines[0].disk.load().entries;
    assert!(create_subscribers(0..3).iter().all(|expected| stored.values().any(|entry| entry.subscriber == *expected)));
}

#[test]
fn removal_is_unconfirmed_or_durable_when_power_is_lost_during_the_write() {
    let mut outcomes = Vec::new();
    for delay_ms in 0..40 {
        let mut cluster = Cluster::start(3);
        cluster.admin.node_mut().set_timeout(Duration::from_millis(500));
        cluster.issue_serials(0..1);
        let request = cluster.start_removal(0..1);
        cluster.run_for(delay_ms);
        (0..3).for_each(|slot| cluster.cut_power(slot));
        let is_confirmed = matches!(cluster.wait_for_result(request), AdminEvent::Removed { .. });
        cluster.machines[delay_ms as usize % 3].disk = MemoryStorage::default();
        cluster.start_all_nodes();
        outcomes.push((is_confirmed, cluster.start_publisher().revoked.len() == 1));
    }
    assert!(!outcomes.contains(&(true, false)));
    assert!(outcomes.contains(&(false, false)) && outcomes.contains(&(true, true)), "{outcomes:?}");
}

#[test]
fn stale_node_serves_nothing_until_it_has_caught_up() {
    let mut cluster = Cluster::start(3);
    let backup = cluster.machines[0].disk.clone();
    cluster.cut_power(2);
    cluster.remove_subscribers(0..1);
    cluster.cut_power(1);
    cluster.machines[0].disk = backup;
    cluster.start_node(0);
    cluster.start_node(2);
    cluster.add_publisher();
    let request = cluster.start_removal(1..2);
    let AdminEvent::Failed { error, .. } = cluster.wait_for_result(request) else { panic!("expected a failure") };
    assert_eq!(error.to_string(), "not confirmed: no majority of the 3 roster nodes answered within 10.0s");
    assert_eq!(cluster.publishers[0].node().view_time, None);

    cluster.start_node(1);
    cluster.wait_until(|cluster| cluster.publishers[0].node().view_time.is_some());
    assert_eq!(cluster.readmit_subscribers(0..2), [Serial(2), Serial(1)]);
}

#[test]
fn clients_reconnect_within_600_ms_of_a_restart_of_all_nodes() {
    for node_count in [1, 3, 5] {
        let mut cluster = Cluster::start(node_count);
        cluster.start_publisher();
        cluster.remove_subscribers(0..1);
        let start = cluster.now.instant;
        cluster.start_all_nodes();
        cluster.remove_subscribers(1..2);
        cluster.wait_until(|cluster| cluster.publishers[0].node().view_time > Some(start));
        assert!(cluster.now.instant - start < Duration::from_millis(600));
    }
}

#[test]
fn one_node_reports_a_removal_without_advancing_the_view() {
    let mut cluster = Cluster::start(3);
    cluster.start_publisher();
    for slot in [1, 2] {
        cluster.publishers[0].set_peer(get_address(slot), Direction::Inbound, Impairment::Blocked);
    }
    let view_time = cluster.publishers[0].node().view_time;
    cluster.remove_subscribers(0..1);
    cluster.run_for(200);
    assert_eq!(cluster.publishers[0].node().revoked.len(), 1);
    assert_eq!(cluster.publishers[0].node().view_time, view_time);
}

#[test]
fn node_that_missed_a_write_gets_it_from_its_peers() {
    let mut cluster = Cluster::start(3);
    cluster.admin.set_peer(get_address(2), Direction::Outbound, Impairment::Blocked);
    cluster.remove_subscribers(0..20_000);
    cluster.wait_until(|cluster| cluster.get_node(2).get_status().entry_count == 20_000);
}

/// The cluster checks every view against the confirmed removals. Each schedule ends with a new publisher's view.
#[test]
fn confirmed_removals_survive_random_crashes_and_stale_disks_on_a_minority() {
    for seed in 0..12 {
        let (node_count, mut random) = (3 + seed as usize % 2 * 2, Entropy::from_seed(seed));
        let mut cluster = Cluster::new(node_count, get_lossy_link(), seed);
        cluster.fsync_duration = Duration::from_millis(60);
        cluster.start_all_nodes();
        cluster.add_publisher();
        cluster.publishers[0].node_mut().add_joiners(0..600);
        let (mut backups, mut stale_slots) = (vec![MemoryStorage::default(); node_count], Vec::new());
        for index in 0..600 {
            cluster.start_removal(index..index + 1);
            cluster.run_for(30);
            stale_slots.retain(|slot| !cluster.is_serving(*slot));
            let slot = random.generate_u64() as usize % node_count;
            match random.generate_u64() % 60 {
                0 => backups[slot] = cluster.machines[slot].disk.clone(),
                1 => cluster.cut_power(slot),
                2 if stale_slots.len() < node_count / 2 => {
                    cluster.machines[slot].disk = backups[slot].clone();
                    cluster.start_node(slot);
                    stale_slots.push(slot);
                }
                3..20 if cluster.machines[slot].node.is_none() => cluster.start_node(slot),
                _ => {}
            }
        }
        (0..node_count).for_each(|slot| cluster.cut_power(slot));
        cluster.start_all_nodes();
        let confirmed_count =
            cluster.results.values().filter(|(_, event)| matches!(event, AdminEvent::Removed { .. })).count();
        assert!(confirmed_count >= 300, "seed {seed} confirmed {confirmed_count}");
        let index = cluster.add_publisher();
        cluster.publishers[index].node_mut().add_joiners(0..600);
        cluster.wait_until(|cluster| cluster.publishers[index].node().joining.is_empty());
        assert!(cluster.publishers[index].node().revoked.len() >= confirmed_count);
    }
}

#[test]
fn stalled_fsync_is_reported_after_5_s() {
    let mut cluster = Cluster::start(3);
    cluster.fsync_duration = Duration::from_secs(20);
    cluster.start_removal(0..1);
    let delay = cluster.wait_until(|cluster| cluster.get_state(0) == NodeState::StorageStalled);
    assert_eq!(delay.as_secs(), 5);
    cluster.wait_until(|cluster| cluster.get_state(0) == NodeState::Serving);
}

const MISSED_COUNT: usize = 9_000;

/// Removes the subscribers with `indices` at 200 a second, and returns the bytes that node 0 sent and received meanwhile.
fn remove_steadily(cluster: &mut Cluster, indices: Range<usize>) -> usize {
    cluster.traffic.clear();
    for start in indices.step_by(10) {
        cluster.start_removal(start..start + 10);
        cluster.run_for(50);
    }
    cluster.traffic[&0]
}

/// Stops node 0 while `remove_missed` removes the first `MISSED_COUNT` subscribers, and checks the cost of its return.
/// A removal takes 18 bytes in a message. The traffic of the same period without a backlog is subtracted.
fn check_catch_up_cost(node_count: usize, remove_missed: impl FnOnce(&mut Cluster)) {
    let mut cluster = Cluster::new(node_count, Impairment::Clean, 1);
    let disk = MemoryStorage::from(create_records(100_000..200_000));
    cluster.machines.iter_mut().for_each(|machine| machine.disk = disk.clone());
    cluster.start_all_nodes();
    let usual_length = remove_steadily(&mut cluster, 10_000..10_600);
    cluster.cut_power(0);
    remove_missed(&mut cluster);
    cluster.start_node(0);
    let catch_up_length = remove_steadily(&mut cluster, 10_600..11_200) - usual_length;
    println!("{node_count} nodes: {catch_up_length} B sent and received for {} B", 18 * MISSED_COUNT);
    assert!(catch_up_length < 3 * 18 * MISSED_COUNT);
    cluster.run_for(500);
    assert_eq!(cluster.get_node(0).get_status().entry_count, 100_000 + 1_200 + MISSED_COUNT as u64);
}

#[test]
fn catch_up_after_45_s_costs_less_than_three_times_the_missed_removals() {
    for node_count in [3, 5] {
        check_catch_up_cost(node_count, |cluster| _ = remove_steadily(cluster, 0..MISSED_COUNT));
    }
}

/// Each `pause_ms` makes the peers reconnect at another time after the restart.
#[test]
fn peers_do_not_fetch_back_what_a_restarted_node_copied_from_one_of_them() {
    for pause_ms in (1_050..2_000).step_by(75) {
        check_catch_up_cost(5, |cluster| {
            cluster.remove_subscribers(0..MISSED_COUNT);
            cluster.run_for(pause_ms);
        });
    }
}

#[test]
fn restored_backup_does_not_hide_new_entries_behind_old_checkpoints() {
    let mut cluster = Cluster::start(3);
    let mut records = cluster.machines[0].disk.load();
    cluster.remove_subscribers(0..100);
    cluster.run_for(500);
    // The restored log reuses the indices that the peers have read, for removals that only this node has.
    records.entries = create_records(100..110).entries;
    cluster.machines[0].disk = records.into();
    cluster.start_node(0);
    cluster.wait_until(|cluster| (0..3).all(|slot| cluster.get_node(slot).get_status().entry_count == 110));
}
