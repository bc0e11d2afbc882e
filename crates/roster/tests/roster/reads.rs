//! Reads, listings and issues after a removal that was not confirmed.

use std::time::Duration;

use blindrelay_net::{Direction, Impairment};
use blindrelay_proto::{Role, Serial};
use blindrelay_roster::SubscriberState::{Active, Removed, Removing};
use blindrelay_roster::{AdminEvent, Register};

use crate::cluster::{Cluster, get_address};
use crate::fixture::{CHANNEL, NEVER, create_subscribers};

/// Replaces the administrator with a client that has `role` and cannot reach the nodes in `blocked_slots`.
fn connect_client(cluster: &mut Cluster, role: Role, blocked_slots: &[usize]) {
    let signer = cluster.organization.create_signer(role, NEVER);
    cluster.replace_admin(signer);
    cluster.admin.node_mut().set_timeout(Duration::from_secs(1));
    block_client(cluster, blocked_slots);
    cluster.run_for(20);
}

fn block_client(cluster: &mut Cluster, slots: &[usize]) {
    slots.iter().for_each(|slot| cluster.admin.set_peer(get_address(*slot), Direction::Outbound, Impairment::Blocked));
}

fn set_sync_blocked(cluster: &mut Cluster, is_blocked: bool) {
    [(0, 1), (0, 2), (1, 2)].into_iter().for_each(|(slot, peer)| cluster.set_blocked(slot, peer, is_blocked));
}

/// Returns the register of subscriber 0 on each disk.
fn list_stored_registers(cluster: &Cluster) -> Vec<Register> {
    let disks = cluster.machines.iter().map(|machine| machine.disk.clone());
    let registers = disks.map(|mut disk| {
        disk.drop_unsynced();
        disk.load().entries.values().next().map_or(Register::default(), |entry| entry.register)
    });
    registers.collect()
}

/// Runs a removal of subscriber 0, whose requests reach only node 0 from `delay_ms` after its start.
fn interrupt_removal(cluster: &mut Cluster, delay_ms: u64) {
    connect_client(cluster, Role::Administrator, &[]);
    let request = cluster.start_removal(0..1);
    cluster.run_for(delay_ms);
    block_client(cluster, &[1, 2]);
    cluster.wait_for_result(request);
}

/// Returns a partitioned roster on which subscriber 0 has a ticket, and a removal that only node 0 has.
fn start_with_minority_removal() -> Cluster {
    let create_cluster = |delay_ms| {
        let mut cluster = Cluster::start(3);
        cluster.issue_serials(0..1);
        set_sync_blocked(&mut cluster, true);
        interrupt_removal(&mut cluster, delay_ms);
        cluster
    };
    let has_minority_removal = |cluster: &Cluster| {
        list_stored_registers(cluster).iter().map(|register| register.state == Removed).eq([true, false, false])
    };
    (0..20).map(create_cluster).find(has_minority_removal).unwrap()
}

fn assert_listed(cluster: &mut Cluster) {
    let request = cluster.admin.node_mut().start_listing(cluster.now, CHANNEL);
    assert_eq!(cluster.wait_for_result(request), AdminEvent::Listed { request, subscribers: create_subscribers(0..1) });
}

#[test]
fn read_and_skipped_issue_store_the_removal_that_they_report_on_a_majority() {
    for is_issue in [false, true] {
        let mut cluster = start_with_minority_removal();
        connect_client(&mut cluster, Role::Administrator, &[2]);
        match is_issue {
            true => assert_eq!(cluster.issue_serials(0..1), [None]),
            false => assert_eq!(cluster.read_states(0..1), [Removed]),
        }
        assert_eq!(list_stored_registers(&cluster)[..2], [Register::removed(Serial(1)); 2]);
    }
}

#[test]
fn monitor_reports_a_removal_only_once_a_majority_has_stored_it() {
    let mut cluster = start_with_minority_removal();
    connect_client(&mut cluster, Role::Monitor, &[2]);
    cluster.admin.node_mut().set_timeout(Duration::from_secs(10));
    let request = cluster.admin.node_mut().start_read(cluster.now, CHANNEL, create_subscribers(0..1));
    cluster.run_for(1_000);
    assert!(cluster.results.is_empty());
    set_sync_blocked(&mut cluster, false);
    let registers = vec![Register::removed(Serial(1))];
    assert_eq!(cluster.wait_for_result(request), AdminEvent::Read { request, registers });
}

#[test]
fn removal_that_full_disks_lack_is_listed_and_never_read() {
    for node_count in [1, 3] {
        let mut cluster = Cluster::start(node_count);
        cluster.issue_serials(0..1);
        cluster.machines.iter_mut().for_each(|machine| machine.disk.set_full(true));
        let request = cluster.start_removal(0..1);
        assert!(matches!(cluster.wait_for_result(request), AdminEvent::Failed { .. }));
        assert_listed(&mut cluster);
        let request = cluster.admin.node_mut().start_read(cluster.now, CHANNEL, create_subscribers(0..1));
        assert!(matches!(cluster.wait_for_result(request), AdminEvent::Failed { .. }));
    }
}

#[test]
fn stored_registers_are_read_while_the_disks_are_full() {
    let mut cluster = Cluster::start(3);
    cluster.issue_serials(0..2);
    cluster.machines.iter_mut().for_each(|machine| machine.disk.set_full(true));
    let request = cluster.start_removal(0..1);
    cluster.wait_for_result(request);
    assert_eq!(cluster.read_states(1..2), [Active]);
}

/// Nodes 1 and 2 would admit the ticket, although neither node 0 nor node 1 has a record of a valid one.
#[test]
fn listing_includes_a_subscriber_whom_one_node_has_removed_and_the_other_never_recorded() {
    let create_cluster = |delay_ms| {
        let mut cluster = Cluster::start(3);
        set_sync_blocked(&mut cluster, true);
        connect_client(&mut cluster, Role::Administrator, &[1]);
        cluster.issue_serials(0..1);
        let request = cluster.start_removal(0..1);
        cluster.run_for(delay_ms);
        block_client(&mut cluster, &[2]);
        cluster.wait_for_result(request);
        cluster
    };
    let mut clusters = (0..20).map(create_cluster);
    let mut cluster = clusters.find(|cluster| list_stored_registers(cluster)[0].state == Removed).unwrap();
    assert_eq!(list_stored_registers(&cluster)[2].revoked_serial, Serial(0));
    connect_client(&mut cluster, Role::Administrator, &[2]);
    assert_listed(&mut cluster);
}

#[test]
fn interrupted_removal_never_voids_a_later_ticket() {
    let mut minority_count = 0;
    for (earlier_step_count, is_readmission, delay_ms) in
        (0..4).flat_map(|count| (0..20).map(move |index| (count, index % 2 == 1, index / 2)))
    {
        let mut cluster = Cluster::start(3);
        for step in 0..earlier_step_count {
            match step % 2 {
                0 => _ = cluster.readmit_subscribers(0..1),
                _ => cluster.remove_subscribers(0..1),
            }
        }
        set_sync_blocked(&mut cluster, true);
        interrupt_removal(&mut cluster, delay_ms);
        let registers = list_stored_registers(&cluster);
        minority_count += usize::from(registers[0].revoked_serial > registers[1].revoked_serial);
        connect_client(&mut cluster, Role::Administrator, &[0]);
        let serial =
            if is_readmission { Some(cluster.readmit_subscribers(0..1)[0]) } else { cluster.issue_serials(0..1)[0] };
        assert!(
            serial.is_none_or(|serial| serial > registers[0].revoked_serial),
            "{earlier_step_count} earlier steps, delay of {delay_ms} ms: {serial:?} with {registers:?}"
        );
    }
    assert!(minority_count >= 8, "{minority_count} removals reached only a minority");
}

#[test]
fn readmission_completes_an_interrupted_removal() {
    let mut cluster = start_with_minority_removal();
    connect_client(&mut cluster, Role::Administrator, &[0]);
    assert_eq!(cluster.read_states(0..1), [Removing]);
    assert_listed(&mut cluster);
    assert_eq!(cluster.readmit_subscribers(0..1), [Serial(2)]);
    assert_eq!(list_stored_registers(&cluster)[1..], [Register { revoked_serial: Serial(1), state: Active }; 2]);
}

#[test]
fn merge_raises_only_lower_registers() {
    let mut cluster = Cluster::start(3);
    (0..2).for_each(|_| cluster.remove_subscribers(1..2));
    let entries = create_subscribers(0..2).into_iter().zip([Register::removed(Serial(1)); 2]).collect();
    let request = cluster.admin.node_mut().start_merge(cluster.now, CHANNEL, entries);
    let registers = vec![Register::removed(Serial(1)), Register::removed(Serial(2))];
    assert_eq!(cluster.wait_for_result(request), AdminEvent::Read { request, registers });
    assert_eq!(cluster.start_publisher().revoked.len(), 2);
}

/// Node 0 answers the announcement, loses it and recovers, all before node 1 gets the same request.
#[test]
fn announcement_that_a_node_has_lost_does_not_let_a_removal_void_a_later_ticket() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::start(3);
        connect_client(&mut cluster, Role::Administrator, &[1, 2]);
        let request = cluster.start_removal(0..1);
        cluster.run_for(3);
        block_client(&mut cluster, &[0]);
        cluster.cut_power(0);
        if is_wiped {
            cluster.wipe_node(0)
        } else {
            cluster.start_node(0)
        };
        cluster.wait_until_serving();
        set_sync_blocked(&mut cluster, true);
        cluster.admin.clear_peer(get_address(1), Direction::Outbound);
        assert!(matches!(cluster.wait_for_result(request), AdminEvent::Failed { .. }));
        let register = list_stored_registers(&cluster)[1];
        assert_ne!(register, Register::default());
        connect_client(&mut cluster, Role::Administrator, &[1]);
        assert!(cluster.issue_serials(0..1)[0] > Some(register.revoked_serial), "{register:?} voids the ticket");
    }
}

/// Node 0 acknowledges the write, loses it and recovers, all before node 1 gets the same request.
#[test]
fn write_that_a_node_has_lost_is_not_confirmed() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::start(3);
        connect_client(&mut cluster, Role::Administrator, &[1, 2]);
        set_sync_blocked(&mut cluster, true);
        let entries = vec![(create_subscribers(0..1)[0], Register::removed(Serial(1)))];
        let request = cluster.admin.node_mut().start_write(cluster.now, CHANNEL, entries);
        cluster.wait_until(|cluster| cluster.get_node(0).get_stats().write_count == 1);
        cluster.run_for(3);
        block_client(&mut cluster, &[0]);
        if is_wiped {
            cluster.wipe_node(0);
            set_sync_blocked(&mut cluster, false);
            cluster.wait_until_serving();
        }
        cluster.admin.clear_peer(get_address(1), Direction::Outbound);
        assert_eq!(matches!(cluster.wait_for_result(request), AdminEvent::Failed { .. }), is_wiped);
    }
}

/// All nodes lose power as soon as a publisher has the removal.
#[test]
fn removal_that_only_a_publisher_has_does_not_void_a_later_ticket() {
    let mut cluster = Cluster::start(3);
    cluster.start_publisher();
    cluster.fsync_duration = Duration::from_millis(500);
    cluster.start_removal(0..1);
    cluster.wait_until(|cluster| !cluster.publishers[0].node().revoked.is_empty());
    (0..3).for_each(|slot| cluster.cut_power(slot));
    cluster.publishers[0].set_default(Direction::Outbound, Impairment::Blocked);
    connect_client(&mut cluster, Role::Administrator, &[]);
    cluster.fsync_duration = Duration::from_millis(5);
    cluster.start_all_nodes();
    assert_eq!(cluster.issue_serials(0..1), [None], "the publisher's removal voids the ticket");
}
