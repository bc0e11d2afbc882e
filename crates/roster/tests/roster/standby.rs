//! Standby publishers, and what nodes report about the active one.

use std::time::Duration;

use blindrelay_net::{Direction, Impairment, LinkProfile};
use blindrelay_proto::timeouts::VIEW_LEASE;
use blindrelay_roster::{AdminEvent, Takeover, WatcherEvent};

use crate::cluster::{Cluster, get_address, get_lossy_link};
use crate::fixture::CHANNEL;

pub fn add_standby(cluster: &mut Cluster) -> usize {
    let index = cluster.add_publisher();
    cluster.publishers[index].node_mut().takeover = Takeover::AfterSilence;
    index
}

pub fn set_outbound(cluster: &mut Cluster, index: usize, impairment: Impairment) {
    cluster.publishers[index].set_default(Direction::Outbound, impairment);
}

pub fn has_view(cluster: &Cluster, index: usize) -> bool {
    cluster.publishers[index].node().view_time.is_some()
}

#[test]
fn standby_takes_an_unused_channel_at_once() {
    let mut cluster = Cluster::start(3);
    let standby = add_standby(&mut cluster);
    assert!(cluster.wait_until(|cluster| has_view(cluster, standby)) < Duration::from_millis(100));
}

#[test]
fn standby_takes_over_1_s_after_a_majority_last_heard_the_publisher() {
    let mut cluster = Cluster::start(3);
    cluster.start_publisher();
    let standby = add_standby(&mut cluster);
    cluster.publishers[0].set_peer(get_address(0), Direction::Outbound, Impairment::Blocked);
    cluster.run_for(3_000);
    assert!(!has_view(&cluster, standby), "only a minority has lost the publisher");
    cluster.publishers[0].set_peer(get_address(1), Direction::Outbound, Impairment::Blocked);
    let delay = cluster.wait_until(|cluster| has_view(cluster, standby));
    assert!((900..1_150).contains(&delay.as_millis()), "took {delay:?}");
    cluster.wait_until(|cluster| cluster.publishers[0].node().last_event == Some(WatcherEvent::Superseded));
}

#[test]
fn test_data_yields_to_a_publisher_that_has_no_relay_or_is_cut_off_until_that_has_ended() {
    for takeover in [Takeover::Immediate, Takeover::AfterSilence] {
        let mut cluster = Cluster::start(3);
        cluster.start_publisher();
        cluster.publishers[0].node_mut().has_relay = false;
        let index = cluster.add_publisher();
        cluster.publishers[index].node_mut().takeover = takeover;
        cluster.publishers[index].node_mut().watcher.set_test_data(true);
        cluster.run_for(5_000);
        assert!(!has_view(&cluster, index), "{takeover:?}: test data has replaced the publisher");
        set_outbound(&mut cluster, 0, Impairment::Blocked);
        cluster.run_for(30_000);
        assert!(!has_view(&cluster, index), "{takeover:?}: test data has replaced the silent publisher");
        set_outbound(&mut cluster, 0, Impairment::Clean);
        cluster.run_for(3_000);
        cluster.publishers[0].node_mut().end_broadcast();
        let delay = cluster.wait_until(|cluster| has_view(cluster, index));
        assert!(delay < Duration::from_millis(1_300), "{takeover:?}: took {delay:?}");
    }
}

#[test]
fn test_data_yields_to_a_publisher_that_is_cut_off_since_before_a_restart_of_the_roster() {
    let mut cluster = Cluster::start(3);
    cluster.start_publisher();
    set_outbound(&mut cluster, 0, Impairment::Blocked);
    cluster.start_all_nodes();
    let index = cluster.add_publisher();
    cluster.publishers[index].node_mut().watcher.set_test_data(true);
    cluster.run_for(10_000);
    assert!(!has_view(&cluster, index), "test data has replaced the publisher");
}

#[test]
fn test_data_replaces_an_ended_publisher_and_crashed_test_data_after_a_restart_of_the_roster() {
    let mut cluster = Cluster::start(3);
    cluster.start_publisher();
    cluster.run_for(500);
    cluster.publishers[0].node_mut().end_broadcast();
    for _ in 0..2 {
        cluster.run_for(500);
        cluster.start_all_nodes();
        let index = cluster.add_publisher();
        cluster.publishers[index].node_mut().watcher.set_test_data(true);
        let delay = cluster.wait_until(|cluster| has_view(cluster, index));
        assert!(delay < Duration::from_secs(3), "took {delay:?}");
        cluster.run_for(500);
        set_outbound(&mut cluster, index, Impairment::Blocked);
    }
}

#[test]
fn test_data_yields_to_a_publisher_that_has_just_replaced_test_data() {
    let mut cluster = Cluster::start(3);
    cluster.start_publisher();
    cluster.publishers[0].node_mut().watcher.set_test_data(true);
    cluster.run_for(500);
    let media = cluster.add_publisher();
    cluster.wait_until(|cluster| has_view(cluster, media));
    let index = cluster.add_publisher();
    cluster.publishers[index].node_mut().watcher.set_test_data(true);
    cluster.run_for(3_000);
    assert!(!has_view(&cluster, index), "test data has replaced the publisher");
}

#[test]
fn standby_waits_through_loss_and_restarts_of_the_roster() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(3, get_lossy_link(), seed);
        cluster.start_all_nodes();
        cluster.start_publisher();
        let standby = add_standby(&mut cluster);
        for slot in 0..3 {
            cluster.run_for(5_000);
            cluster.start_node(slot);
        }
        cluster.run_for(5_000);
        cluster.start_all_nodes();
        cluster.run_for(5_000);
        assert_eq!(cluster.publishers[standby].node().incarnation, None, "seed {seed}");
    }
}

/// Each superseded publisher becomes a standby, as its owner would make it.
#[test]
fn publishers_settle_on_one_after_each_partition() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(3, get_lossy_link(), seed);
        cluster.start_all_nodes();
        let mut running: Vec<_> = (0..3).map(|_| add_standby(&mut cluster)).collect();
        let mut run_with_restarts = |cluster: &mut Cluster, duration_ms: u64| {
            for _ in 0..duration_ms / 10 {
                cluster.run_for(10);
                for index in &mut running {
                    if cluster.publishers[*index].node().last_event.is_some() {
                        *index = add_standby(cluster);
                    }
                }
            }
            running.iter().copied().filter(|index| has_view(cluster, *index)).collect::<Vec<_>>()
        };
        for _ in 0..3 {
            let active = run_with_restarts(&mut cluster, 3_000);
            assert_eq!(active.len(), 1, "seed {seed}");
            assert_eq!(run_with_restarts(&mut cluster, 5_000), active, "seed {seed}");
            set_outbound(&mut cluster, active[0], Impairment::Blocked);
            run_with_restarts(&mut cluster, 2_000);
            set_outbound(&mut cluster, active[0], get_lossy_link());
        }
    }
}

#[test]
fn status_tells_a_publisher_without_input_from_one_without_a_view() {
    let mut cluster = Cluster::start(3);
    let get_status = |cluster: &mut Cluster| {
        cluster.run_for(3_000);
        let request = cluster.admin.node_mut().start_status(cluster.now, Some(CHANNEL));
        let AdminEvent::Status { nodes, .. } = cluster.wait_for_result(request) else { panic!("expected a status") };
        let status = nodes[0].status.unwrap().publisher?;
        Some([status.silence, status.view_age?, status.input_idle?].map(|age| age > Duration::from_secs(2)))
    };
    assert_eq!(get_status(&mut cluster), None);
    cluster.start_publisher();
    cluster.publishers[0].node_mut().watcher.report_input(cluster.now.instant);
    assert_eq!(get_status(&mut cluster), Some([false, false, true]));
    (1..3).for_each(|slot| cluster.cut_power(slot));
    assert_eq!(get_status(&mut cluster), Some([false, true, true]));
    set_outbound(&mut cluster, 0, Impairment::Blocked);
    assert_eq!(get_status(&mut cluster), Some([true, true, true]));
}

/// Returns a cluster with the indices of its publisher, which has a round trip of `rtt_ms`, and of a near standby.
fn start_distant_publisher(rtt_ms: f64) -> (Cluster, usize, usize) {
    let mut cluster = Cluster::start(3);
    let publisher = cluster.add_publisher();
    for direction in Direction::BOTH {
        let link = LinkProfile { rtt_ms, ..LinkProfile::default() };
        cluster.publishers[publisher].set_default(direction, link);
    }
    cluster.wait_until(|cluster| has_view(cluster, publisher));
    let standby = add_standby(&mut cluster);
    cluster.run_for(4_000);
    (cluster, publisher, standby)
}

#[test]
fn rolling_restart_that_closes_links_does_not_pause_a_distant_publisher() {
    for offset_ms in (0..100).step_by(10) {
        let (mut cluster, publisher, _) = start_distant_publisher(590.0);
        cluster.run_for(offset_ms);
        for slot in 0..3 {
            cluster.machines[slot].node.as_mut().unwrap().node_mut().close_sessions();
            cluster.run_for(1);
            cluster.start_node(slot);
            cluster.wait_until_serving();
        }
        cluster.run_for(6_000);
        assert_eq!(cluster.publishers[publisher].node().last_event, None, "offset {offset_ms} ms");
        assert!(cluster.max_view_age < VIEW_LEASE, "offset {offset_ms} ms: {:?}", cluster.max_view_age);
    }
}

#[test]
fn restarted_nodes_wait_for_a_distant_publisher_but_not_for_a_dead_one() {
    let (mut cluster, publisher, standby) = start_distant_publisher(400.0);
    for slot in 0..3 {
        cluster.start_node(slot);
        cluster.wait_until_serving();
    }
    cluster.run_for(6_000);
    assert_eq!(cluster.publishers[publisher].node().last_event, None);

    set_outbound(&mut cluster, publisher, Impairment::Blocked);
    cluster.start_all_nodes();
    let delay = cluster.wait_until(|cluster| has_view(cluster, standby));
    assert!(delay < Duration::from_millis(2_700), "took {delay:?}");
}

#[test]
fn standby_that_full_disks_cannot_register_has_no_majority() {
    let mut cluster = Cluster::start(3);
    cluster.machines[..2].iter_mut().for_each(|machine| machine.disk.set_full(true));
    let standby = add_standby(&mut cluster);
    cluster.run_for(3_000);
    assert!(!cluster.publishers[standby].node().watcher.has_majority(cluster.now.instant));
    cluster.machines[0].disk.set_full(false);
    cluster.wait_until(|cluster| has_view(cluster, standby));
    assert!(cluster.publishers[standby].node().watcher.has_majority(cluster.now.instant));
}

#[test]
fn standby_does_not_supersede_a_publisher_that_starts_with_it_on_an_unused_channel() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(3, Impairment::Clean, seed);
        cluster.start_all_nodes();
        let publisher = cluster.add_publisher();
        add_standby(&mut cluster);
        cluster.run_for(3_000);
        let last_event = &cluster.publishers[publisher].node().last_event;
        assert_ne!(*last_event, Some(WatcherEvent::Superseded), "seed {seed}: the standby superseded the publisher");
    }
}

#[test]
fn near_standby_does_not_supersede_a_distant_first_publisher_at_any_offset() {
    for offset_ms in (0..1_000).step_by(2) {
        let mut cluster = Cluster::new(1, Impairment::Clean, offset_ms);
        cluster.start_all_nodes();
        cluster.wait_until_serving();
        let publisher = cluster.add_publisher();
        for direction in Direction::BOTH {
            cluster.publishers[publisher].set_default(
                direction,
                LinkProfile { rtt_ms: 200.0, jitter_ms: 20.0, loss_percent: 10.0, ..LinkProfile::default() },
            );
        }
        cluster.run_for(offset_ms);
        add_standby(&mut cluster);
        cluster.run_for(3_000);
        assert_eq!(cluster.publishers[publisher].node().last_event, None, "offset {offset_ms} ms");
        cluster.wait_until(|cluster| has_view(cluster, publisher));
    }
}

#[test]
fn standby_does_not_supersede_a_publisher_that_restarts_during_the_takeover() {
    let add_delay = |cluster: &mut Cluster, index: usize| {
        for direction in Direction::BOTH {
            cluster.publishers[index]
                .set_default(direction, LinkProfile { rtt_ms: 150.0, jitter_ms: 20.0, ..LinkProfile::default() });
        }
    };
    for offset_ms in (300..1_400).step_by(2) {
        let mut cluster = Cluster::new(3, Impairment::Clean, offset_ms);
        cluster.start_all_nodes();
        cluster.start_publisher();
        let standby = add_standby(&mut cluster);
        add_delay(&mut cluster, standby);
        cluster.run_for(3_000);
        set_outbound(&mut cluster, 0, Impairment::Blocked);
        cluster.run_for(offset_ms);
        let publisher = cluster.add_publisher();
        add_delay(&mut cluster, publisher);
        cluster.run_for(2_000);
        let last_event = &cluster.publishers[publisher].node().last_event;
        assert_ne!(
            *last_event,
            Some(WatcherEvent::Superseded),
            "offset {offset_ms} ms: the standby superseded the publisher"
        );
    }
}

/// Asserts that one of three standbys, at round trips from `min_rtt_ms` on, takes over within `max_delay_ms`.
fn assert_concurrent_takeover(min_rtt_ms: f64, max_delay_ms: u64) {
    for seed in 0..100 {
        let mut cluster = Cluster::new(3, Impairment::Clean, seed);
        cluster.start_all_nodes();
        cluster.start_publisher();
        let standbys = [(); 3].map(|()| add_standby(&mut cluster));
        let link = LinkProfile { rtt_ms: min_rtt_ms + seed as f64, jitter_ms: 20.0, ..LinkProfile::default() };
        for index in standbys {
            Direction::BOTH.into_iter().for_each(|direction| cluster.publishers[index].set_default(direction, link));
        }
        cluster.run_for(3_000);
        set_outbound(&mut cluster, 0, Impairment::Blocked);
        let delay = cluster.wait_until(|cluster| standbys.iter().any(|index| has_view(cluster, *index)));
        assert!(delay < Duration::from_millis(max_delay_ms), "the takeover is late: seed {seed} took {delay:?}");
    }
}

#[test]
fn one_of_three_concurrent_standbys_takes_over_within_2500_ms() {
    assert_concurrent_takeover(50.0, 2_500);
}

/// The highest standby keeps its attempt while the others learn that they have lost.
#[test]
fn one_of_three_distant_standbys_takes_over_within_5_s() {
    assert_concurrent_takeover(500.0, 5_000);
}

#[test]
#[should_panic(expected = "the takeover is late")]
fn one_of_three_distant_standbys_takes_over_within_3500_ms() {
    assert_concurrent_takeover(500.0, 3_500);
}
