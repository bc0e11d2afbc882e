//! The link model's statistics, and the wrapper's routing and timing.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_net::impairment::{Outcome, QueueKind};
use blindrelay_net::{Direction, Impaired, Impairment, LinkModel, LinkProfile};
use blindrelay_proto::{Instant, Node, Now, Outbox};

const SAMPLE_COUNT: u64 = 400_000;

/// Returns the send time and outcome of 1,000-byte datagrams that are sent `interval_us` apart.
fn run_model(profile: LinkProfile, seed: u64, interval_us: u64) -> Vec<(Instant, Outcome)> {
    let mut model = LinkModel::new(profile, seed);
    let times = (0..SAMPLE_COUNT).map(|index| Instant::from_micros(index * interval_us));
    times.map(|time| (time, model.decide_outcome(time, 1000))).collect()
}

fn collect_arrivals(outcomes: &[(Instant, Outcome)]) -> Vec<(Instant, Instant)> {
    let get_arrival =
        |&(time, outcome)| if let Outcome::Delivered { arrival, .. } = outcome { Some((time, arrival)) } else { None };
    outcomes.iter().filter_map(get_arrival).collect()
}

#[track_caller]
fn assert_near(actual: f64, expected: f64) {
    assert!((actual / expected - 1.0).abs() < 0.05, "{actual} is not within 5% of {expected}");
}

#[test]
fn loss_models_have_the_configured_rate_and_burst_length() {
    let lossy = LinkProfile { loss_percent: 20.0, ..Default::default() };
    for (profile, expected_burst_length) in [
        (lossy, 1.25),
        (LinkProfile { mean_burst_length: 4.0, ..lossy }, 4.0),
        (LinkProfile { mean_burst_length: 2.0, loss_percent: 90.0, ..lossy }, 9.0),
        (LinkProfile { mean_burst_ms: 40.0, ..lossy }, 20.6),
    ] {
        let losses: Vec<bool> =
            run_model(profile, 1, 2000).iter().map(|(_, outcome)| *outcome == Outcome::Lost).collect();
        let lost_count = losses.iter().filter(|is_lost| **is_lost).count() as f64;
        let burst_count = losses.windows(2).filter(|pair| pair == &[false, true]).count() as f64;
        assert_near(100.0 * lost_count / SAMPLE_COUNT as f64, profile.loss_percent);
        assert_near(lost_count / burst_count, expected_burst_length);
    }
}

#[test]
fn seed_determines_the_outcomes() {
    let profile = LinkProfile { loss_percent: 10.0, jitter_ms: 5.0, ..Default::default() };
    assert!(run_model(profile, 1, 100) == run_model(profile, 1, 100));
    assert!(run_model(profile, 1, 100) != run_model(profile, 2, 100));
}

#[test]
fn jitter_is_bounded_and_keeps_the_order() {
    let profile = LinkProfile { rtt_ms: 80.0, jitter_ms: 10.0, ..Default::default() };
    let arrivals = collect_arrivals(&run_model(profile, 1, 1000));
    assert!(arrivals.is_sorted_by_key(|(_, arrival)| *arrival));
    assert!(arrivals.iter().all(|&(time, arrival)| (40..50).contains(&(arrival - time).as_millis())));
    let sparse = collect_arrivals(&run_model(profile, 1, 20_000));
    let total_delay: Duration = sparse.iter().map(|&(time, arrival)| arrival - time).sum();
    assert_near(total_delay.as_secs_f64() * 1e3 / SAMPLE_COUNT as f64 - 40.0, 5.0);
}

#[test]
fn a_shorter_route_applies_at_once() {
    let mut model = LinkModel::new(LinkProfile { rtt_ms: 3000.0, ..Default::default() }, 1);
    model.decide_outcome(Instant::ZERO, 1000);
    model.set_profile(LinkProfile { rtt_ms: 20.0, ..Default::default() });
    let expected = Outcome::Delivered { arrival: Instant::from_micros(10_000), copy_count: 1 };
    assert_eq!(model.decide_outcome(Instant::ZERO, 1000), expected);
}

#[test]
fn reordering_and_duplication_have_the_configured_rates() {
    let outcomes =
        run_model(LinkProfile { reorder_percent: 5.0, duplicate_percent: 2.0, ..Default::default() }, 1, 1000);
    let arrivals = collect_arrivals(&outcomes);
    let reordered_count = arrivals.iter().filter(|&&(time, arrival)| (arrival - time).as_millis() == 10).count();
    let duplicate_count =
        outcomes.iter().filter(|(_, outcome)| matches!(outcome, Outcome::Delivered { copy_count: 2, .. })).count();
    assert_near(reordered_count as f64, SAMPLE_COUNT as f64 * 0.05);
    assert_near(duplicate_count as f64, SAMPLE_COUNT as f64 * 0.02);
}

#[test]
fn bottleneck_precedes_the_loss_and_queues_200_ms() {
    // The link carries a quarter of the offered 8,000 kbit/s, and then loses half of that.
    let profile = LinkProfile { bandwidth_kbps: 2000.0, loss_percent: 50.0, ..Default::default() };
    let arrivals = collect_arrivals(&run_model(profile, 1, 1000));
    assert_near(arrivals.len() as f64, SAMPLE_COUNT as f64 / 8.0);
    assert_eq!(arrivals.iter().map(|&(time, arrival)| (arrival - time).as_millis()).max(), Some(204));
}

#[test]
fn policer_passes_one_bucket_at_once_and_then_its_rate_without_delay() {
    let profile =
        LinkProfile { bandwidth_kbps: 2000.0, queue: QueueKind::Policer, bucket_bytes: 16_000.0, ..Default::default() };
    assert_eq!(collect_arrivals(&run_model(profile, 1, 0)).len(), 16);
    let arrivals = collect_arrivals(&run_model(profile, 1, 1000));
    assert_near(arrivals.len() as f64, SAMPLE_COUNT as f64 / 4.0);
    assert!(arrivals.iter().all(|(time, arrival)| time == arrival));
}

#[test]
fn codel_drops_at_shrinking_intervals_until_the_queue_is_short() {
    let profile =
        LinkProfile { bandwidth_kbps: 7000.0, queue: QueueKind::Codel, queue_ms: 2000.0, ..Default::default() };
    let outcomes = run_model(profile, 1, 1000);
    let drops = outcomes.iter().filter(|(_, outcome)| *outcome == Outcome::Overflowed);
    let drop_times_ms: Vec<_> = drops.take(4).map(|(time, _)| time.as_micros() / 1000).collect();
    // The delay exceeds 5 ms at 41 ms. Intervals of 100, 100, 71 and 58 ms follow, at the head of the queue.
    assert_eq!(drop_times_ms, [124, 213, 276, 327]);
    let arrivals = collect_arrivals(&outcomes);
    assert_near(arrivals.len() as f64, SAMPLE_COUNT as f64 * 7.0 / 8.0);
    let total_delay: Duration = arrivals.iter().map(|&(time, arrival)| arrival - time).sum();
    assert!(total_delay / arrivals.len() as u32 <= Duration::from_millis(50), "total_delay is {total_delay:?}");
    assert_eq!(collect_arrivals(&run_model(profile, 1, 1200)).len() as u64, SAMPLE_COUNT);
}

#[test]
fn competing_flows_take_the_spare_bandwidth_and_fill_the_queue() {
    let profile = LinkProfile {
        bandwidth_kbps: 10_000.0,
        rtt_ms: 40.0,
        queue_ms: 100.0,
        competing_flow_count: 2.0,
        ..Default::default()
    };
    let mut model = LinkModel::new(profile, 1);
    let times = (0..15_000).map(|index| Instant::from_micros(index * 4000));
    let outcomes: Vec<_> = times.map(|time| (time, model.decide_outcome(time, 1000))).collect();
    let stats = model.get_competing_stats();
    assert_near(stats.byte_count as f64 * 8e3 / stats.duration_us as f64, 8000.0);
    let max_delay = collect_arrivals(&outcomes).iter().map(|&(time, arrival)| arrival - time).max().unwrap();
    assert_near(max_delay.as_secs_f64(), 0.12);
}

#[test]
fn invalid_profiles_are_refused() {
    let clean = LinkProfile::default();
    assert_eq!(
        LinkProfile { loss_percent: 100.0, mean_burst_length: 1.0, mean_burst_ms: 5.0, ..clean }.validate(),
        Ok(())
    );
    assert!(LinkProfile { loss_percent: 101.0, ..clean }.validate().is_err());
    assert!(LinkProfile { queue: QueueKind::Policer, bandwidth_kbps: 100.0, ..clean }.validate().is_err());
    assert!(LinkProfile { competing_flow_count: 1.0, ..clean }.validate().is_err());
    assert!(LinkProfile { rtt_ms: f64::NAN, ..clean }.validate().is_err());
    assert!(LinkProfile { mean_burst_length: 2.0, mean_burst_ms: 5.0, ..clean }.validate().is_err());
}

/// Records what it receives, and sends what a test queues.
#[derive(Default)]
struct RecordingNode {
    received: Vec<(u16, u8)>,
    pending: Vec<(u16, u8)>,
}

impl Node for RecordingNode {
    fn handle_datagram(&mut self, _now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.received.push((source.port(), datagram[0]));
    }

    fn advance(&mut self, _now: Now, outbox: &mut Outbox) {
        self.pending.drain(..).for_each(|(port, byte)| outbox.push(build_address(port), &[byte; 10]));
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}

fn build_address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

fn build_now(time_ms: u64) -> Now {
    Now { instant: Instant::from_micros(time_ms * 1000), ..Default::default() }
}

/// Advances `node` and returns the port and first byte of each datagram in `outbox`.
fn advance_node(node: &mut impl Node, time_ms: u64, mut outbox: Outbox) -> Vec<(u16, u8)> {
    node.advance(build_now(time_ms), &mut outbox);
    outbox.iter().flat_map(|sent| sent.datagrams().map(move |bytes| (sent.destination.port(), bytes[0]))).collect()
}

#[test]
fn each_peer_gets_its_own_outbound_impairment() {
    let mut node = Impaired::new(RecordingNode::default(), 1);
    node.set_peer(build_address(2), Direction::Outbound, Impairment::Blocked);
    node.set_peer(build_address(3), Direction::Outbound, LinkProfile { rtt_ms: 20.0, ..Default::default() });
    node.set_peer(
        build_address(4),
        Direction::Outbound,
        LinkProfile { duplicate_percent: 100.0, ..Default::default() },
    );
    node.node_mut().pending = vec![(2, 1), (1, 2), (3, 3), (1, 4), (4, 5), (3, 6)];
    assert_eq!(advance_node(&mut node, 1, Outbox::default()), [(1, 2), (1, 4), (4, 5), (4, 5)]);
    assert_eq!(node.poll_timeout(), Some(build_now(12).instant), "11 ms is rounded up");
    assert_eq!(advance_node(&mut node, 11, Outbox::default()), []);

    // A datagram that is already in the outbox belongs to another node.
    let mut outbox = Outbox::default();
    outbox.push(build_address(2), &[9]);
    assert_eq!(advance_node(&mut node, 12, outbox), [(2, 9), (3, 3), (3, 6)]);
    let stats = node.get_stats(Direction::Outbound);
    assert_eq!((stats.byte_count, stats.blocked_count, node.is_sending()), (60, 1, false));
}

#[test]
fn inbound_impairment_changes_at_run_time() {
    let mut node = Impaired::new(RecordingNode::default(), 1);
    let mut byte = 0;
    let mut receive_next = |node: &mut Impaired<RecordingNode>| {
        byte += 1;
        node.handle_datagram(build_now(0), build_address(1), &mut [byte]);
    };
    receive_next(&mut node);
    node.set_default(Direction::Inbound, LinkProfile { rtt_ms: 40.0, ..Default::default() });
    receive_next(&mut node);
    node.set_peer(build_address(1), Direction::Inbound, LinkProfile { loss_percent: 100.0, ..Default::default() });
    receive_next(&mut node);
    node.clear_peer(build_address(1), Direction::Inbound);
    receive_next(&mut node);
    assert_eq!(node.node().received, [(1, 1)]);
    advance_node(&mut node, 20, Outbox::default());
    assert_eq!(node.node().received, [(1, 1), (1, 2), (1, 4)]);
    let stats = node.get_stats(Direction::Inbound);
    assert_eq!((stats.byte_count, stats.lost_count), (4, 1));
}

#[test]
fn mtu_counts_the_ip_and_udp_headers() {
    let mut node = Impaired::new(RecordingNode::default(), 1);
    node.set_default(Direction::Inbound, LinkProfile { mtu: 1100.0, ..Default::default() });
    node.handle_datagram(build_now(0), build_address(1), &mut [1; 1072]);
    node.handle_datagram(build_now(0), build_address(1), &mut [2; 1073]);
    advance_node(&mut node, 0, Outbox::default());
    assert_eq!(node.node().received, [(1, 1)]);
    assert_eq!(node.get_stats(Direction::Inbound).oversized_count, 1);
}

#[test]
fn peers_with_their_own_link_share_the_default_bottleneck() {
    let mut node = Impaired::new(RecordingNode::default(), 1);
    // Each datagram takes 10 ms.
    node.set_default(Direction::Outbound, LinkProfile { bandwidth_kbps: 8.0, ..Default::default() });
    node.set_peer(build_address(2), Direction::Outbound, Impairment::Clean);
    node.node_mut().pending = vec![(1, 1), (2, 2)];
    assert_eq!(advance_node(&mut node, 0, Outbox::default()), []);
    assert_eq!(advance_node(&mut node, 19, Outbox::default()), [(1, 1)]);
    assert_eq!(advance_node(&mut node, 20, Outbox::default()), [(2, 2)]);
}
