//! Issues, removals, registration and probes without node failures.

use std::time::Duration;

use blindrelay_net::Impairment;
use blindrelay_proto::Serial;
use blindrelay_roster::{AdminEvent, Refusal, RequestError, WatcherEvent};

use crate::cluster::{Cluster, get_lossy_link};
use crate::fixture::{CHANNEL, create_records, create_subscribers};

#[test]
fn readmission_gets_a_serial_above_the_revoked_one() {
    for node_count in [1, 2, 3, 5] {
        let mut cluster = Cluster::start(node_count);
        assert_eq!(cluster.issue_serials(0..2), [Serial(1), Serial(1)]);
        cluster.remove_subscribers(1..2);
        assert_eq!(cluster.issue_serials(0..2), [Serial(1), Serial(2)]);
        cluster.remove_subscribers(1..2);
        let request = cluster.admin.node_mut().start_read(cluster.now, CHANNEL, create_subscribers(0..2));
        assert_eq!(cluster.wait_for_result(request), AdminEvent::Read { request, serials: vec![Serial(0), Serial(2)] });
        assert_eq!(cluster.start_publisher().revoked, [(create_subscribers(1..2)[0], Serial(2))].into());
        assert_eq!(cluster.issue_serials(0..0), []);
    }
}

#[test]
fn serials_keep_their_order_across_split_and_merged_batches() {
    let mut cluster = Cluster::start(3);
    cluster.remove_subscribers(8_000..17_000);
    let requests = [0..3, 3..20_000, 16_999..17_001].map(|indices| {
        (cluster.admin.node_mut().start_issue(cluster.now, CHANNEL, create_subscribers(indices.clone())), indices)
    });
    for (request, indices) in requests {
        let serials = indices.map(|index| Serial(1 + u32::from((8_000..17_000).contains(&index)))).collect();
        assert!(cluster.wait_for_result(request) == AdminEvent::Issued { request, serials });
    }
}

#[test]
fn publisher_never_pauses_with_100_removals_a_second_at_20_percent_loss() {
    for (node_count, seed) in [(3, 1), (3, 2), (5, 3)] {
        let mut cluster = Cluster::new(node_count, get_lossy_link(), seed);
        cluster.start_all_nodes();
        let start = cluster.now.instant;
        cluster.start_publisher();
        let start_duration = cluster.now.instant - start;
        let mut requests = Vec::new();
        for index in 0..6_000 {
            requests.push((cluster.now.instant, cluster.start_removal(index..index + 1)));
            cluster.run_for(10);
        }
        let mut latencies = Vec::new();
        for (start, request) in requests {
            assert_eq!(cluster.wait_for_result(request), AdminEvent::Removed { request });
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
fn publisher_fetches_a_large_roster_once_while_removals_continue() {
    let mut cluster = Cluster::new(3, Impairment::Clean, 1);
    for (slot, machine) in cluster.machines.iter_mut().enumerate() {
        let mut records = create_records(0..200_000);
        records.revocations.rotate_left(slot * 50_000);
        machine.disk = records.into();
    }
    cluster.start_all_nodes();
    cluster.add_publisher();
    for index in 200_000..200_500 {
        cluster.start_removal(index..index + 1);
        cluster.run_for(10);
        if index == 200_300 {
            assert!(cluster.publishers[0].node().view_time.is_some());
            cluster.start_node(0);
        }
    }
    cluster.run_for(1_000);
    let publisher = cluster.publishers[0].node();
    assert_eq!(publisher.revoked.len(), 200_500);
    assert!(publisher.received_count < 210_000, "received {} revocations", publisher.received_count);
}

#[test]
fn restarted_publisher_supersedes_its_predecessor() {
    let mut cluster = Cluster::start(3);
    assert_eq!(cluster.start_publisher().incarnation.unwrap().number, 1);
    cluster.start_all_nodes();
    assert_eq!(cluster.start_publisher().incarnation.unwrap().number, 2);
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
fn full_roster_refuses_removals_and_serves_everything_else() {
    let mut cluster = Cluster::new(3, Impairment::Clean, 1);
    cluster.max_entry_count = 10;
    cluster.start_all_nodes();
    cluster.remove_subscribers(0..10);
    let request = cluster.start_removal(10..11);
    let error = RequestError::Refused(Refusal::Full);
    assert_eq!(cluster.wait_for_result(request), AdminEvent::Failed { request, error });
    assert_eq!(cluster.issue_serials(9..11), [Serial(2), Serial(1)]);
    assert_eq!(cluster.start_publisher().revoked.len(), 10);
}

#[test]
fn status_tells_serving_recovering_and_unreachable_nodes_apart() {
    let mut cluster = Cluster::start(3);
    cluster.remove_subscribers(0..4);
    cluster.cut_power(2);
    cluster.wipe_node(1);
    let request = cluster.admin.node_mut().start_status(cluster.now);
    let AdminEvent::Status { nodes, .. } = cluster.wait_for_result(request) else { panic!("expected a status") };
    let states: Vec<_> = nodes.iter().map(|node| node.status.map(|status| status.is_serving)).collect();
    assert_eq!(states, [Some(true), Some(false), None]);
    assert_eq!(nodes[0].status.unwrap().entry_count, 4);
}
