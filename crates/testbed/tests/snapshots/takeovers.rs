//! Whole publishers that compete for the channel.

use blindrelay_client::node::{PublisherEnd, PublisherNode, PublisherState};

use crate::cluster::{Cluster, PUBLISHER, RELAY, ROSTER, VIEWER};

const SECOND_PUBLISHER: u16 = 10;

/// Asserts that within 4 s the publisher at `port` is live, and that the viewer then gets every frame.
#[track_caller]
fn assert_broadcast_from(cluster: &mut Cluster, port: u16) {
    let period_ms = cluster.time_ms + 4000..cluster.time_ms + 6000;
    cluster.run_for(7000);
    assert_eq!(cluster.get_publisher(port).get_status(cluster.get_now()).state, PublisherState::Live);
    assert_eq!(cluster.send_times_ms[&VIEWER].iter().filter(|time_ms| period_ms.contains(time_ms)).count(), 100);
}

fn start_second_publisher_without_roster() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.blocked_paths.push((SECOND_PUBLISHER, ROSTER));
    cluster.start_publisher(SECOND_PUBLISHER);
    cluster.run_for(200);
    cluster
}

#[test]
fn stopped_publisher_does_not_register() {
    let mut cluster = start_second_publisher_without_roster();
    cluster.stop_publisher(SECOND_PUBLISHER);
    cluster.blocked_paths.clear();
    assert_broadcast_from(&mut cluster, PUBLISHER);
}

#[test]
fn publisher_that_has_lost_its_relay_does_not_register() {
    let mut cluster = start_second_publisher_without_roster();
    cluster.blocked_paths.push((SECOND_PUBLISHER, RELAY));
    cluster.run_for(1000);
    cluster.blocked_paths.remove(0);
    assert_broadcast_from(&mut cluster, PUBLISHER);
}

#[test]
fn standby_replaces_a_publisher_that_reaches_only_the_roster() {
    let mut cluster = Cluster::start();
    cluster.start_publisher_with(SECOND_PUBLISHER, PublisherNode::new_standby, 0);
    cluster.blocked_paths.push((PUBLISHER, RELAY));
    assert_broadcast_from(&mut cluster, SECOND_PUBLISHER);
    let state = cluster.get_publisher(PUBLISHER).get_status(cluster.get_now()).state;
    assert_eq!(state, PublisherState::Ended(PublisherEnd::Superseded));
}

#[test]
fn outage_that_affects_both_publishers_causes_no_takeover() {
    for server in [ROSTER, RELAY] {
        for duration_ms in [1300, 4000, 7700, 12_100, 25_000, 41_500] {
            let mut cluster = Cluster::start();
            cluster.start_publisher_with(SECOND_PUBLISHER, PublisherNode::new_standby, 0);
            cluster.run_for(1000);
            cluster.blocked_paths = vec![(PUBLISHER, server), (SECOND_PUBLISHER, server)];
            cluster.run_for(duration_ms);
            cluster.blocked_paths.clear();
            cluster.run_for(5000);
            let state = cluster.get_publisher(PUBLISHER).get_status(cluster.get_now()).state;
            assert_eq!(state, PublisherState::Live, "port {server} was blocked for {duration_ms} ms");
        }
    }
}

#[test]
fn publisher_exceeds_the_incarnation_of_a_predecessor_that_the_roster_has_lost() {
    let mut cluster = Cluster::start();
    cluster.stop_publisher(PUBLISHER);
    cluster.run_for(3000);
    cluster.wipe_roster();
    cluster.start_publisher_with(SECOND_PUBLISHER, PublisherNode::new, 60_000);
    assert_broadcast_from(&mut cluster, SECOND_PUBLISHER);
}
