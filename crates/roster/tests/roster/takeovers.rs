//! Takeovers that meet faults. The publisher with index 0 is the one that has the channel at first.

use std::time::Duration;

use blindrelay_net::{Direction, Impairment, LinkProfile};
use blindrelay_proto::Incarnation;
use blindrelay_roster::{Takeover, WatcherEvent};

use crate::cluster::{Cluster, get_address};
use crate::standby::{add_standby, has_view, set_outbound};

fn start_broadcast() -> Cluster {
    let mut cluster = Cluster::start(3);
    cluster.start_publisher();
    cluster.run_for(2_050);
    cluster
}

/// Runs until a node stores a write.
fn wait_for_write(cluster: &mut Cluster) {
    cluster.wait_until(|cluster| cluster.machines.iter().any(|machine| machine.fsync_end.is_some()));
}

#[track_caller]
fn assert_no_takeover(cluster: &mut Cluster) {
    cluster.run_for(5_000);
    assert_eq!(cluster.publishers[0].node().last_event, None);
    assert!(cluster.now.instant - cluster.publishers[0].node().view_time.unwrap() < Duration::from_millis(200));
    assert_eq!(cluster.publishers[1].node().incarnation, None);
}

#[test]
fn outage_of_the_roster_is_not_the_silence_of_the_publisher() {
    for (direction, duration_ms) in
        [(Direction::Outbound, 1_300), (Direction::Outbound, 30_000), (Direction::Inbound, 4_000)]
    {
        for phase_ms in [0, 25, 50, 75] {
            let mut cluster = start_broadcast();
            add_standby(&mut cluster);
            cluster.run_for(1_000);
            cluster.publishers.iter_mut().for_each(|publisher| publisher.set_default(direction, Impairment::Blocked));
            cluster.run_for(duration_ms + phase_ms);
            cluster.publishers.iter_mut().for_each(|publisher| publisher.set_default(direction, Impairment::Clean));
            assert_no_takeover(&mut cluster);
        }
    }
}

#[test]
fn standby_withdraws_its_registration_when_the_publisher_returns() {
    for is_standby_partitioned in [false, true] {
        let mut cluster = start_broadcast();
        cluster.fsync_duration = Duration::from_millis(600);
        let standby = add_standby(&mut cluster);
        set_outbound(&mut cluster, 0, Impairment::Blocked);
        wait_for_write(&mut cluster);
        set_outbound(&mut cluster, 0, Impairment::Clean);
        if is_standby_partitioned {
            set_outbound(&mut cluster, standby, Impairment::Blocked);
            cluster.run_for(5_000);
            set_outbound(&mut cluster, standby, Impairment::Clean);
        }
        assert_no_takeover(&mut cluster);
        set_outbound(&mut cluster, 0, Impairment::Blocked);
        assert!(cluster.wait_until(|cluster| has_view(cluster, standby)) < Duration::from_secs(2));
    }
}

#[test]
fn registration_that_no_majority_can_store_supersedes_nobody() {
    let mut cluster = start_broadcast();
    cluster.machines[..2].iter_mut().for_each(|machine| machine.disk.set_full(true));
    let successor = cluster.add_publisher();
    assert_no_takeover(&mut cluster);
    cluster.machines[0].disk.set_full(false);
    cluster.wait_until(|cluster| has_view(cluster, successor));
    cluster.wait_until(|cluster| cluster.publishers[0].node().last_event == Some(WatcherEvent::Superseded));
}

#[test]
fn publisher_that_dies_while_it_registers_causes_no_takeover() {
    let mut cluster = start_broadcast();
    add_standby(&mut cluster);
    let failing_index = cluster.add_publisher();
    wait_for_write(&mut cluster);
    set_outbound(&mut cluster, failing_index, Impairment::Blocked);
    assert_no_takeover(&mut cluster);
}

#[test]
fn registration_completes_only_while_the_publisher_has_a_relay() {
    let mut cluster = start_broadcast();
    let successor = cluster.add_publisher();
    wait_for_write(&mut cluster);
    cluster.publishers[successor].node_mut().has_relay = false;
    assert_no_takeover(&mut cluster);
    cluster.publishers[successor].node_mut().has_relay = true;
    assert!(cluster.wait_until(|cluster| has_view(cluster, successor)) < Duration::from_millis(300));
}

#[test]
fn standby_replaces_a_publisher_without_a_relay() {
    let mut cluster = start_broadcast();
    let standby = add_standby(&mut cluster);
    cluster.publishers[0].node_mut().has_relay = false;
    assert!(cluster.wait_until(|cluster| has_view(cluster, standby)) < Duration::from_millis(1_200));
}

#[test]
fn standby_replaces_a_publisher_that_gets_no_replies_once_that_pauses() {
    let mut cluster = start_broadcast();
    let standby = add_standby(&mut cluster);
    (0..2).for_each(|slot| cluster.publishers[0].set_peer(get_address(slot), Direction::Inbound, Impairment::Blocked));
    let delay = cluster.wait_until(|cluster| has_view(cluster, standby));
    assert!((2_500..3_700).contains(&delay.as_millis()), "took {delay:?}");
}

#[test]
fn announced_incarnation_that_the_roster_lacks_is_exceeded() {
    let mut cluster = start_broadcast();
    let lost = Incarnation { number: 7_200, ..cluster.publishers[0].node().incarnation.unwrap() };
    cluster.publishers[0].node_mut().watcher.handle_announcement(cluster.now, lost);
    cluster.run_for(200);
    assert_eq!(cluster.publishers[0].node().last_event, Some(WatcherEvent::Outranked(lost)));
    let successor = cluster.add_publisher();
    cluster.publishers[successor].node_mut().watcher.handle_announcement(cluster.now, lost);
    cluster.wait_until(|cluster| has_view(cluster, successor));
    assert!(cluster.publishers[successor].node().incarnation > Some(lost));
}

#[test]
fn announcement_supersedes_a_publisher_that_cannot_reach_the_roster() {
    let mut cluster = start_broadcast();
    set_outbound(&mut cluster, 0, Impairment::Blocked);
    let successor = cluster.start_publisher().incarnation.unwrap();
    cluster.publishers[0].node_mut().watcher.handle_announcement(cluster.now, successor);
    cluster.run_for(1_100);
    assert_eq!(cluster.publishers[0].node().last_event, Some(WatcherEvent::Superseded));
}

#[test]
fn takeover_supersedes_after_a_power_loss_at_the_moment_that_it_goes_live() {
    let mut cluster = start_broadcast();
    let standby = add_standby(&mut cluster);
    set_outbound(&mut cluster, 0, Impairment::Blocked);
    cluster.wait_until(|cluster| cluster.publishers[standby].node().view_time.is_some());
    set_outbound(&mut cluster, standby, Impairment::Blocked);
    (0..3).for_each(|slot| cluster.cut_power(slot));
    cluster.start_all_nodes();
    set_outbound(&mut cluster, 0, Impairment::Clean);
    cluster.run_for(3_000);
    let last_event = &cluster.publishers[0].node().last_event;
    assert_eq!(*last_event, Some(WatcherEvent::Superseded), "the first publisher has returned");
}

#[test]
fn completed_takeover_supersedes_after_a_restart_of_all_nodes() {
    let mut cluster = start_broadcast();
    let standby = add_standby(&mut cluster);
    set_outbound(&mut cluster, 0, Impairment::Blocked);
    cluster.wait_until(|cluster| cluster.publishers[standby].node().view_time.is_some());
    cluster.run_for(200);
    set_outbound(&mut cluster, standby, Impairment::Blocked);
    (0..3).for_each(|slot| cluster.cut_power(slot));
    cluster.start_all_nodes();
    set_outbound(&mut cluster, 0, Impairment::Clean);
    cluster.run_for(3_000);
    assert_eq!(cluster.publishers[0].node().last_event, Some(WatcherEvent::Superseded));
}

/// Shares, bundles and key cursors name an incarnation only by its number.
#[test]
fn concurrent_publishers_register_different_numbers() {
    let mut overlap_count = 0;
    for (node_count, offset_ms) in [1, 3].into_iter().flat_map(|count| (0..700).step_by(5).map(move |ms| (count, ms))) {
        let mut cluster = Cluster::new(node_count, Impairment::Clean, offset_ms);
        cluster.start_all_nodes();
        cluster.wait_until_serving();
        let distant = cluster.add_publisher();
        let link = LinkProfile { rtt_ms: 150.0, jitter_ms: 20.0, ..LinkProfile::default() };
        Direction::BOTH.into_iter().for_each(|direction| cluster.publishers[distant].set_default(direction, link));
        cluster.run_for(offset_ms);
        let near = cluster.add_publisher();
        cluster.run_for(3_000);
        let [first, second] = [distant, near].map(|index| cluster.publishers[index].node());
        assert!(first.last_event.is_none() != second.last_event.is_none(), "offset {offset_ms} ms");
        if let Some((first, second)) = first.incarnation.zip(second.incarnation) {
            assert_ne!(first.number, second.number, "offset {offset_ms} ms");
            overlap_count += 1;
        }
    }
    assert!(overlap_count > 100, "both publishers registered in only {overlap_count} runs");
}

/// It would pause like the publisher, which may still send most of its frames.
#[test]
fn standby_behind_a_long_queue_replaces_only_a_silent_publisher() {
    let mut cluster = start_broadcast();
    let standby = add_standby(&mut cluster);
    for rtt_ms in (200..=1_900).step_by(100) {
        let link = LinkProfile { rtt_ms: rtt_ms.into(), ..LinkProfile::default() };
        Direction::BOTH.into_iter().for_each(|direction| cluster.publishers[standby].set_default(direction, link));
        cluster.run_for(500);
    }
    cluster.run_for(2_000);
    cluster.publishers[0].node_mut().has_relay = false;
    cluster.run_for(15_000);
    assert_eq!(cluster.publishers[0].node().last_event, None);
    set_outbound(&mut cluster, 0, Impairment::Blocked);
    cluster.run_for(15_000);
    assert!(cluster.publishers[standby].node().incarnation.is_some());
}

#[test]
fn successor_waits_for_the_end_of_a_silent_publisher_or_for_its_number() {
    let mut cluster = start_broadcast();
    let (number, successor) = (cluster.publishers[0].node().incarnation.unwrap().number, cluster.add_publisher());
    cluster.publishers[successor].node_mut().takeover = Takeover::AfterEnd { predecessor_number: Some(number - 1) };
    set_outbound(&mut cluster, 0, Impairment::Blocked);
    cluster.run_for(10_000);
    assert_eq!(cluster.publishers[successor].node().incarnation, None);
    let predecessor_number = cluster.publishers[successor].node().watcher.get_highest_foreign_number();
    cluster.publishers[successor].node_mut().takeover = Takeover::AfterEnd { predecessor_number };
    cluster.wait_until(|cluster| cluster.publishers[successor].node().incarnation.is_some());
}

/// They are the link's handshake, the hello with the read and the reservation, and the completion.
#[test]
fn restarted_publisher_registers_in_three_round_trips() {
    let mut cluster = start_broadcast();
    let successor = cluster.add_publisher();
    for direction in [Direction::Inbound, Direction::Outbound] {
        cluster.publishers[successor].set_default(direction, LinkProfile { rtt_ms: 100.0, ..LinkProfile::default() });
    }
    let duration = cluster.wait_until(|cluster| has_view(cluster, successor));
    assert!(duration < Duration::from_millis(350), "{duration:?}");
    assert!(cluster.publishers[successor].node().incarnation > cluster.publishers[0].node().incarnation);
}

#[test]
fn early_write_below_the_highest_incarnation_does_not_register() {
    let mut cluster = start_broadcast();
    // Each number exceeds the previous one, and so overtakes the clock.
    for _ in 0..6 {
        let successor = cluster.add_publisher();
        cluster.wait_until(|cluster| has_view(cluster, successor));
        let [previous, own] = [successor - 1, successor].map(|it| cluster.publishers[it].node().incarnation.unwrap());
        assert!(own.number > previous.number, "{own:?} after {previous:?}");
    }
    assert!(cluster.publishers[6].node().incarnation.unwrap().number > cluster.now.wall.0 + 1);
}
