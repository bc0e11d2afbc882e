//! An administrator's timeout measures the time without progress.

use std::time::Duration;

use blindrelay_net::{Direction, LinkProfile};
use blindrelay_roster::{AdminEvent, RequestError, RequestId};

use crate::cluster::{ADMIN_PORT, Cluster};
use crate::fixture::{CHANNEL, create_subscribers};

const TIMEOUT: Duration = Duration::from_secs(2);

fn start_cluster(node_count: usize) -> Cluster {
    let mut cluster = Cluster::start(node_count);
    cluster.read_states(0..1);
    cluster.admin.node_mut().set_timeout(TIMEOUT);
    cluster
}

fn limit_bandwidth(cluster: &mut Cluster, direction: Direction, bandwidth_kbps: f64) {
    cluster.admin.set_default(direction, LinkProfile { bandwidth_kbps, queue_ms: 100.0, ..LinkProfile::default() });
}

#[track_caller]
fn wait_for_success(cluster: &mut Cluster, request: RequestId) -> AdminEvent {
    match cluster.wait_for_result(request) {
        AdminEvent::Failed { error, .. } => panic!("{error}"),
        event => event,
    }
}

#[test]
fn bulk_removal_finishes_on_a_slow_uplink() {
    let mut cluster = Cluster::start(5);
    limit_bandwidth(&mut cluster, Direction::Outbound, 2000.0);
    let request = cluster.start_removal(0..30_000);
    wait_for_success(&mut cluster, request);
}

/// A link that is replaced repeats its whole transfer.
#[test]
fn links_that_share_a_slow_uplink_are_not_replaced() {
    const SUBSCRIBER_COUNT: usize = 20_000;
    for bandwidth_kbps in [500.0, 2000.0] {
        let mut cluster = Cluster::start(5);
        limit_bandwidth(&mut cluster, Direction::Outbound, bandwidth_kbps);
        cluster.remove_subscribers(0..SUBSCRIBER_COUNT);
        let length_per_key = cluster.traffic[&ADMIN_PORT] / 5 / SUBSCRIBER_COUNT;
        assert!(length_per_key < 28, "{length_per_key} bytes for each key and node at {bandwidth_kbps} kbit/s");
    }
}

#[test]
fn listing_finishes_on_a_slow_downlink() {
    let mut cluster = Cluster::start(5);
    cluster.issue_serials(0..60_000);
    limit_bandwidth(&mut cluster, Direction::Inbound, 2000.0);
    let request = cluster.admin.node_mut().start_listing(cluster.now, CHANNEL);
    let event = wait_for_success(&mut cluster, request);
    assert!(matches!(event, AdminEvent::Listed { subscribers, .. } if subscribers.len() == 60_000));
}

#[test]
fn removals_behind_an_import_are_confirmed() {
    let mut cluster = start_cluster(3);
    limit_bandwidth(&mut cluster, Direction::Outbound, 25_000.0);
    let import = cluster.admin.node_mut().start_issue(cluster.now, CHANNEL, create_subscribers(10_000..310_000));
    cluster.run_for(100);
    let (long_removal, short_removal) = (cluster.start_removal(1..5000), cluster.start_removal(0..1));
    assert!(cluster.wait_until(|cluster| cluster.results.contains_key(&short_removal)) < TIMEOUT);
    for request in [short_removal, long_removal, import] {
        wait_for_success(&mut cluster, request);
    }
}

/// Asserts that a removal fails after `TIMEOUT`, while later requests with another timeout keep the links busy.
fn assert_removal_times_out(mut cluster: Cluster) {
    let request = cluster.start_removal(0..5000);
    cluster.admin.node_mut().set_timeout(10 * TIMEOUT);
    for _ in 0..15 {
        cluster.admin.node_mut().start_read(cluster.now, CHANNEL, create_subscribers(5000..10_000));
        cluster.run_for(250);
    }
    let error = RequestError::Timeout { node_count: 3, timeout: TIMEOUT };
    assert_eq!(cluster.results.get(&request).map(|(_, event)| event), Some(&AdminEvent::Failed { request, error }));
}

#[test]
fn transfers_with_a_minority_do_not_extend_a_timeout() {
    let mut cluster = start_cluster(3);
    (0..2).for_each(|slot| cluster.cut_power(slot));
    assert_removal_times_out(cluster);
}

#[test]
fn later_transfers_do_not_extend_the_timeout_of_a_stalled_write() {
    let mut cluster = start_cluster(3);
    cluster.fsync_duration = Duration::from_secs(3600);
    assert_removal_times_out(cluster);
}
