//! Nodes whose memory may be that of a snapshot.

use blindrelay_net::{Direction, Impairment};
use blindrelay_roster::NodeState;

use crate::cluster::Cluster;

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
