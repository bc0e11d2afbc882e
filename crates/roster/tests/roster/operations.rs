//! Issues, removals, registration and probes without node failures.

use std::time::Duration;

use blindrelay_net::{Impairment, LinkProfile};
use blindrelay_proto::{Serial, SubscriberId};
use blindrelay_roster::SubscriberState::{Absent, Active, Removed};
use blindrelay_roster::tables::get_field_key;
use blindrelay_roster::{AdminEvent, NodeState, Refusal, Register, RequestError, WatcherEvent};

use crate::cluster::{ADMIN_PORT, Cluster, get_lossy_link};
use crate::fixture::{CHANNEL, create_subscribers};

#[test]
fn only_a_readmission_undoes_a_removal() {
    for node_count in [1, 2, 3, 5] {
        let mut cluster = Cluster::start(node_count);
        assert_eq!(cluster.issue_serials(0..2), [Some(Serial(1)); 2]);
        cluster.remove_subscribers(1..3);
        assert_eq!(cluster.issue_serials(0..3), [Some(Serial(1)), None, None]);
        assert_eq!(cluster.read_states(0..4), [Active, Removed, Removed, Absent]);
        assert_eq!(cluster.readmit_subscribers(1..2), [Serial(2)]);
        assert_eq!(cluster.issue_serials(1..3), [Some(Serial(2)), None]);
        cluster.remove_subscribers(1..2);
        assert_eq!(cluster.read_states(1..2), [Removed]);
        let expected = create_subscribers(1..3).into_iter().zip([Serial(2), Serial(1)]).collect();
        assert_eq!(cluster.start_publisher().revoked, expected, "the feed has no issues");
        assert_eq!(cluster.issue_serials(0..0), []);
    }
}

#[test]
fn issue_that_races_with_a_removal_leaves_the_subscriber_removed() {
    for delay_ms in 0..20 {
        let mut cluster = Cluster::start(3);
        cluster.read_states(0..1);
        let issue = cluster.admin.node_mut().start_issue(cluster.now, CHANNEL, create_subscribers(0..1));
        cluster.run_for(delay_ms);
        cluster.remove_subscribers(0..1);
        cluster.wait_for_result(issue);
        assert_eq!(cluster.read_states(0..1), [Removed], "delay of {delay_ms} ms");
    }
}

#[test]
fn serials_keep_their_order_across_split_and_merged_batches() {
    let mut cluster = Cluster::start(3);
    cluster.remove_subscribers(8_000..17_000);
    let requests = [0..3, 3..20_000, 16_999..17_001].map(|indices| {
        (cluster.admin.node_mut().start_readmission(cluster.now, CHANNEL, create_subscribers(indices.clone())), indices)
    });
    for (request, indices) in requests {
        let AdminEvent::Issued { issuances, .. } = cluster.wait_for_result(request) else { panic!("expected serials") };
        let expected = indices.map(|index| Some(Serial(1 + u32::from((8_000..17_000).contains(&index)))));
        assert!(issuances.iter().map(|issuance| issuance.serial).eq(expected));
    }
}

#[test]
fn removal_takes_two_round_trips_and_a_read_one() {
    const RTT_MS: u128 = 100;
    let mut cluster = Cluster::new(5, LinkProfile { rtt_ms: RTT_MS as f64, ..LinkProfile::default() }.into(), 1);
    cluster.start_all_nodes();
    cluster.run_for(1000);
    let start = cluster.now.instant;
    cluster.remove_subscribers(0..1);
    assert_eq!((cluster.now.instant - start).as_millis() / RTT_MS, 2);
    cluster.run_for(1000);
    let start = cluster.now.instant;
    assert_eq!(cluster.read_states(0..1), [Removed]);
    assert_eq!((cluster.now.instant - start).as_millis() / RTT_MS, 1);
}

#[test]
fn burst_of_single_removals_shares_its_writes() {
    let mut cluster = Cluster::start(1);
    cluster.read_states(0..1);
    let start_removal = |index| {
        let request = cluster.start_removal(index..index + 1);
        cluster.advance_admin();
        request
    };
    for request in Vec::from_iter((0..100).map(start_removal)) {
        assert!(matches!(cluster.wait_for_result(request), AdminEvent::Removed { .. }));
    }
    assert_eq!(cluster.get_node(0).get_stats().write_count, 2);
}

#[test]
fn bulk_requests_send_each_key_once_on_each_link() {
    const MEMBER_COUNT: usize = 10_000;
    const FIELD: u8 = 9;
    let mut cluster = Cluster::start(3);
    let members = create_subscribers(0..MEMBER_COUNT);
    let entry = (get_field_key(&members[7].0, FIELD), Register::removed(Serial(5)));
    let write = cluster.admin.node_mut().start_write(cluster.now, CHANNEL, vec![entry]);
    cluster.wait_for_result(write);
    let mut expected = vec![Register::default(); MEMBER_COUNT];
    expected[7] = entry.1;
    let check_field = |cluster: &mut Cluster| {
        let request = cluster.admin.node_mut().start_field_read(cluster.now, CHANNEL, FIELD, members.clone());
        assert!(cluster.wait_for_result(request) == AdminEvent::Read { request, registers: expected.clone() });
    };
    check_field(&mut cluster);
    cluster.remove_subscribers(0..MEMBER_COUNT);
    assert_eq!(cluster.read_states(0..MEMBER_COUNT), [Removed; MEMBER_COUNT]);
    let length_per_key = cluster.traffic[&ADMIN_PORT] / 3 / MEMBER_COUNT;
    assert!(length_per_key < 2 * size_of::<SubscriberId>(), "{length_per_key} bytes for each key and node");

    // The only majority then has a node with an empty cache.
    cluster.cut_power(0);
    cluster.start_node(0);
    cluster.wait_until_serving();
    cluster.cut_power(1);
    check_field(&mut cluster);
}

#[test]
fn listing_pages_through_the_logs_of_a_majority() {
    let mut cluster = Cluster::start_with_history(3, Impairment::Clean, 1, 70_000);
    cluster.cut_power(2);
    cluster.issue_serials(70_000..70_010);
    cluster.remove_subscribers(70_005..70_010);
    cluster.start_node(2);
    cluster.wait_until_serving();
    cluster.cut_power(0);
    let request = cluster.admin.node_mut().start_listing(cluster.now, CHANNEL);
    let mut subscribers = create_subscribers(70_000..70_005);
    subscribers.sort();
    assert_eq!(cluster.wait_for_result(request), AdminEvent::Listed { request, subscribers });
    cluster.cut_power(1);
    let request = cluster.admin.node_mut().start_listing(cluster.now, CHANNEL);
    assert!(matches!(cluster.wait_for_result(request), AdminEvent::Failed { .. }));
}

#[test]
fn publisher_never_pauses_with_100_removals_a_second_at_20_percent_loss() {
    for (node_count, seed) in [(3, 1), (3, 2), (5, 3)] {
        let mut cluster = Cluster::new(node_count, get_lossy_link(), seed);
        cluster.start_all_nodes();
        let start = cluster.now.instant;
        cluster.start_publisher();
        let start_duration = cluster.now.instant - start;
        cluster.publishers[0].node_mut().add_joiners(0..6_000);
        let mut requests = Vec::new();
        for index in 0..6_000 {
            requests.push((cluster.now.instant, cluster.start_removal(index..index + 1)));
            cluster.run_for(10);
        }
        let mut latencies = Vec::new();
        for (start, request) in requests {
            assert!(matches!(cluster.wait_for_result(request), AdminEvent::Removed { .. }));
            latencies.push(cluster.results[&request].0 - start);
        }
        latencies.sort();
        let (median, slowest, view_age) = (latencies[3_000], latencies[5_999], cluster.max_view_age);
        println!(
            "{node_count} nodes: start {start_duration:?}, confirmation {median:?} to {slowest:?}, view age {view_age:?}"
        );
        assert!(start_duration < Duration::from_millis(1500));
        assert!(median < Duration::from_millis(400) && slowest < Duration::from_secs(1));
        assert!(view_age < Duration::from_millis(1250));
    }
}

#[test]
fn slow_fsync_delays_confirmation_but_no_probe() {
    let mut cluster = Cluster::start(3);
    cluster.start_publisher();
    cluster.fsync_duration = Duration::from_secs(2);
    let start = cluster.now.instant;
    for index in 0..100 {
        cluster.start_removal(index..index + 1);
        cluster.run_for(10);
    }
    assert!(cluster.results.is_empty());
    cluster.wait_until(|cluster| cluster.results.len() == 100);
    assert!(cluster.now.instant - start < Duration::from_millis(4200), "two group commits cover all removals");
    assert!(cluster.max_view_age < Duration::from_millis(150));
}

#[test]
fn restarted_publisher_supersedes_its_predecessor() {
    let mut cluster = Cluster::start(3);
    let first = cluster.start_publisher().incarnation.unwrap();
    cluster.start_all_nodes();
    assert_eq!(cluster.start_publisher().incarnation.unwrap().number, first.number + 1);
    cluster.run_for(1_000);
    assert_eq!(cluster.publishers[0].node().last_event, Some(WatcherEvent::Superseded));
    assert_eq!(cluster.publishers[1].node().last_event, None);
}

#[test]
fn exactly_one_of_two_simultaneous_publishers_remains() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(3, get_lossy_link(), seed);
        cluster.start_all_nodes();
        cluster.add_publisher();
        cluster.add_publisher();
        cluster.run_for(4_000);
        let publishers = cluster.publishers.iter().map(|publisher| publisher.node());
        let remaining: Vec<_> = publishers.filter(|publisher| publisher.last_event.is_none()).collect();
        assert!(matches!(remaining[..], [publisher] if publisher.view_time.is_some()), "seed {seed}");
    }
}

#[test]
fn full_roster_refuses_issues_first_and_never_the_removal_of_a_recorded_subscriber() {
    let mut cluster = Cluster::new(3, Impairment::Clean, 1);
    cluster.max_entry_count = 10;
    cluster.start_all_nodes();
    let error = RequestError::Refused(Refusal::Full);
    cluster.issue_serials(0..9);
    let request = cluster.admin.node_mut().start_issue(cluster.now, CHANNEL, create_subscribers(9..10));
    assert_eq!(cluster.wait_for_result(request), AdminEvent::Failed { request, error });
    for _ in 0..20 {
        cluster.remove_subscribers(0..10);
    }
    let request = cluster.start_removal(10..11);
    assert_eq!(cluster.wait_for_result(request), AdminEvent::Failed { request, error });
    assert_eq!(cluster.readmit_subscribers(9..10), [Serial(21)]);
    assert_eq!(cluster.start_publisher().revoked.len(), 10);
    assert_eq!(cluster.machines[0].disk.load().entries.len(), 10, "a repeated removal replaces its entry");
}

#[test]
fn full_roster_refuses_only_the_new_subscriber_of_merged_removals() {
    let mut cluster = Cluster::new(3, Impairment::Clean, 1);
    cluster.max_entry_count = 10;
    cluster.start_all_nodes();
    cluster.remove_subscribers(0..10);
    let requests = [8, 9, 10, 7].map(|index| cluster.start_removal(index..index + 1));
    let are_removed = requests.map(|request| matches!(cluster.wait_for_result(request), AdminEvent::Removed { .. }));
    assert_eq!(are_removed, [true, true, false, true]);
}

#[test]
fn status_tells_serving_recovering_and_unreachable_nodes_apart() {
    let mut cluster = Cluster::start(3);
    cluster.remove_subscribers(0..4);
    cluster.cut_power(2);
    cluster.wipe_node(1);
    let request = cluster.admin.node_mut().start_status(cluster.now, None);
    let AdminEvent::Status { nodes, .. } = cluster.wait_for_result(request) else { panic!("expected a status") };
    let states: Vec<_> = nodes.iter().map(|node| node.status.map(|status| status.state)).collect();
    assert_eq!(states, [Some(NodeState::Serving), Some(NodeState::Recovering), None]);
    assert_eq!(nodes[0].status.unwrap().entry_count, 4);
}

#[test]
fn status_waits_for_a_timeout_above_the_default() {
    let mut cluster = Cluster::start(3);
    cluster.cut_power(2);
    for (timeout_s, expected_wait_s) in [(10, 2), (20, 20)] {
        cluster.admin.node_mut().set_timeout(Duration::from_secs(timeout_s));
        let start = cluster.now.instant;
        let request = cluster.admin.node_mut().start_status(cluster.now, None);
        cluster.wait_for_result(request);
        assert_eq!((cluster.now.instant - start).as_secs(), expected_wait_s);
    }
}
