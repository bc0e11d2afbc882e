//! Publishers on channels with many removals.

use std::time::Duration;

use blindrelay_net::{Direction, Impairment, LinkProfile};
use blindrelay_proto::Entropy;

use crate::cluster::{Cluster, FIRST_PUBLISHER_PORT, get_lossy_link};
use crate::fixture::create_subscribers;

/// Adds a publisher whose link carries 2 Mbit/s in each direction, with a round trip of 40 ms.
fn add_narrow_publisher(cluster: &mut Cluster) {
    let index = cluster.add_publisher();
    let profile = LinkProfile { bandwidth_kbps: 2_000.0, rtt_ms: 40.0, ..LinkProfile::default() };
    Direction::BOTH.into_iter().for_each(|direction| cluster.publishers[index].set_default(direction, profile));
}

fn wait_for_admissions(cluster: &mut Cluster, indices: std::ops::Range<usize>) -> Duration {
    cluster.publishers[0].node_mut().add_joiners(indices);
    cluster.wait_until(|cluster| cluster.publishers[0].node().joining.is_empty())
}

fn is_revoked(cluster: &Cluster, index: usize) -> bool {
    cluster.publishers[0].node().revoked.contains_key(&create_subscribers(index..index + 1)[0])
}

#[test]
fn first_view_and_admission_do_not_depend_on_the_history() {
    for removal_count in [0, 512, 513, 1_000_000] {
        let mut cluster = Cluster::start_with_history(3, Impairment::Clean, 1, removal_count);
        add_narrow_publisher(&mut cluster);
        let start_delay = cluster.wait_until(|cluster| cluster.publishers[0].node().view_time.is_some());
        let first_index = removal_count.saturating_sub(1);
        let admission_delay = wait_for_admissions(&mut cluster, first_index..first_index + 2);
        println!("{removal_count} removals: view after {start_delay:?}, admission after {admission_delay:?}");
        assert!(start_delay < Duration::from_millis(500) && admission_delay < Duration::from_millis(100));
        assert_eq!(
            [is_revoked(&cluster, first_index), is_revoked(&cluster, first_index + 1)],
            [removal_count > 0, false]
        );
    }
}

#[test]
fn admission_needs_no_lookup_once_the_history_has_arrived() {
    let mut cluster = Cluster::start_with_history(3, get_lossy_link(), 1, 2_000);
    cluster.start_publisher();
    assert!(wait_for_admissions(&mut cluster, 2_000..2_001) >= Duration::from_millis(80));
    cluster.run_for(30_000);
    assert_eq!(cluster.publishers[0].node().revoked.len(), 2_000);
    assert_eq!(wait_for_admissions(&mut cluster, 2_001..2_002), Duration::from_millis(1));
}

#[test]
fn bulk_removal_of_absent_subscribers_does_not_age_the_view() {
    let mut cluster = Cluster::start(5);
    add_narrow_publisher(&mut cluster);
    wait_for_admissions(&mut cluster, 399_990..402_000);
    cluster.remove_subscribers(0..400_000);
    cluster.run_for(2_000);
    println!("view age {:?}, {} B", cluster.max_view_age, cluster.traffic[&FIRST_PUBLISHER_PORT]);
    assert!(cluster.max_view_age < Duration::from_secs(1));
    assert!((399_990..400_000).all(|index| is_revoked(&cluster, index)));
}

/// Node 0 has a new feed that needs every lookup, and node 1 dies with one that covered the whole channel.
#[test]
fn view_advances_under_steady_admissions_while_one_feed_lacks_the_history() {
    let mut cluster = Cluster::start(3);
    add_narrow_publisher(&mut cluster);
    wait_for_admissions(&mut cluster, 100_000..100_001);
    for start in (0..20_000).step_by(500) {
        cluster.remove_subscribers(start..start + 500);
        cluster.run_for(300);
    }
    cluster.start_node(0);
    cluster.run_for(1_000);
    cluster.cut_power(1);
    for index in 100_001..101_000 {
        cluster.publishers[0].node_mut().add_joiners(index..index + 1);
        cluster.run_for(5);
    }
    assert!(cluster.max_view_age < Duration::from_secs(1), "view age {:?}", cluster.max_view_age);
}

/// The cluster checks every view and admission against the confirmed removals.
#[test]
fn no_admission_misses_a_removal_under_random_restarts_and_bulk_removals() {
    for seed in 0..12 {
        let node_count = 3 + seed as usize % 2 * 2;
        let mut random = Entropy::from_seed(seed);
        let mut cluster = Cluster::start_with_history(node_count, get_lossy_link(), seed, 600);
        cluster.add_publisher();
        let mut draw = |count: usize| random.generate_u64() as usize % count;
        for _ in 0..600 {
            let [joiner, removed] = [(); 2].map(|()| 600 + draw(1_000));
            cluster.publishers[0].node_mut().add_joiners(joiner..joiner + 1);
            cluster.start_removal(removed..removed + 1);
            cluster.run_for(30);
            let is_healthy = (0..node_count).all(|slot| cluster.is_serving(slot));
            match draw(100) {
                0 if is_healthy => cluster.wipe_node(draw(node_count)),
                1 | 2 => cluster.start_node(draw(node_count)),
                3 => _ = cluster.start_removal(2_000..4_000),
                _ => {}
            }
        }
        wait_for_admissions(&mut cluster, 0..1_600);
        assert!((0..600).all(|index| is_revoked(&cluster, index)), "seed {seed}");
    }
}
