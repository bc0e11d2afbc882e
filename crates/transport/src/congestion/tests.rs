//! The controller and the receiver's measurements, joined by a model of one path.

use std::collections::VecDeque;

use super::*;
use crate::packet::{BurstHalf, to_timestamp};

const DATAGRAM_LENGTH: usize = 950;
const ONE_WAY_DELAY: Duration = Duration::from_millis(20);
const REPORT_INTERVAL_MS: u64 = 120;
/// Audio, and renditions of 100, 450 and 1,200 kbit/s.
const LADDER: [f32; 8] = [6000.0, 18_500.0, 62_000.0, 156_000.0, 0.0, 0.0, 0.0, 0.0];

/// Admits what fits a token bucket. A queue delays what it admits, and a policer does not.
#[derive(Clone, Copy)]
struct Bottleneck {
    rate: f64,
    capacity: f64,
    is_queue: bool,
}

fn create_queue(rate: f64) -> Bottleneck {
    Bottleneck { rate, capacity: rate * 0.2, is_queue: true }
}

/// A sender that hands a batch of its layer to the pacer every 100 ms.
struct Path {
    now: Instant,
    controller: Controller,
    pacer: Pacer,
    arrivals: Arrivals,
    bottleneck: Bottleneck,
    fill_length: f64,
    extra_delay: Duration,
    queued_length: f64,
    counter: u32,
    in_flight: VecDeque<ArrivedPacket>,
    dropped_count: u32,
}

impl Path {
    fn start(bottleneck: Bottleneck, layer: usize) -> Self {
        let now = Instant::from_micros(1_000_000);
        let mut controller = Controller::new(now, ONE_WAY_DELAY * 2, 0);
        controller.start_media(now, &MediaDemand { layer_rates: LADDER, ..MediaDemand::default() }, layer);
        Self {
            now,
            controller,
            pacer: Pacer::default(),
            arrivals: Arrivals::default(),
            bottleneck,
            fill_length: 0.0,
            extra_delay: Duration::ZERO,
            queued_length: 0.0,
            counter: 0,
            in_flight: VecDeque::new(),
            dropped_count: 0,
        }
    }

    /// Returns the share of the time that the sender spent on each layer.
    fn run_for(&mut self, duration_ms: u64) -> [f64; 4] {
        let mut shares = [0.0; 4];
        for _ in 0..duration_ms {
            self.now += Duration::from_millis(1);
            let time_ms = self.now.as_micros() / 1000;
            let layer = self.controller.policy().max_layer;
            if time_ms.is_multiple_of(100) {
                self.controller.set_demand(self.now, &MediaDemand { layer_rates: LADDER, ..MediaDemand::default() });
                self.queued_length += f64::from(LADDER[layer]).max(self.controller.policy().padding_rate) / 10.0;
            }
            self.send_burst();
            while let Some(packet) = self.in_flight.pop_front_if(|packet| packet.arrival <= self.now) {
                self.arrivals.record_packet(packet);
            }
            if time_ms.is_multiple_of(REPORT_INTERVAL_MS) {
                let report = self.arrivals.take_report(self.now);
                let queued_length = self.queued_length as usize;
                self.controller.handle_report(
                    self.now,
                    &report,
                    to_timestamp(self.now),
                    queued_length,
                    &LinkConfig::DEFAULT,
                );
            }
            if self.controller.policy().max_layer < layer {
                self.queued_length = 0.0;
            }
            shares[layer] += 1.0 / duration_ms as f64;
        }
        shares
    }

    fn send_burst(&mut self) {
        let SendPolicy { pacing_rate, burst_length, .. } = *self.controller.policy();
        self.fill_length = (self.fill_length - self.bottleneck.rate / 1000.0).max(0.0);
        self.pacer.refill_tokens(self.now, pacing_rate, burst_length);
        let tokens = self.pacer.get_tokens(burst_length);
        if tokens < self.queued_length {
            self.controller.record_limit();
        }
        if tokens < self.queued_length.min(burst_length - pacing_rate * TIMER_TICK_S) {
            return;
        }
        let count = tokens.min(self.queued_length) as usize / DATAGRAM_LENGTH;
        self.pacer.consume_tokens(count * DATAGRAM_LENGTH);
        self.queued_length -= (count * DATAGRAM_LENGTH) as f64;
        for index in 0..count {
            self.counter += 1;
            if self.fill_length + DATAGRAM_LENGTH as f64 > self.bottleneck.capacity {
                self.dropped_count += 1;
                continue;
            }
            self.fill_length += DATAGRAM_LENGTH as f64;
            let queue_delay_s = if self.bottleneck.is_queue { self.fill_length / self.bottleneck.rate } else { 0.0 };
            self.in_flight.push_back(ArrivedPacket {
                arrival: self.now + ONE_WAY_DELAY + self.extra_delay + Duration::from_secs_f64(queue_delay_s),
                counter: self.counter - 1,
                timestamp: to_timestamp(self.now),
                length: DATAGRAM_LENGTH as u16,
                half: BurstHalf::from_index(index, count),
            });
        }
    }
}

#[test]
fn joiner_rises_to_the_highest_layer_that_fits_and_stays_there() {
    for (rate, expected_layer) in [(15_000.0, 0), (37_500.0, 1), (100_000.0, 2), (250_000.0, 3), (10e6, 3)] {
        let mut path = Path::start(create_queue(rate), 1);
        path.run_for(4000);
        let dropped_count = path.dropped_count;
        let shares = path.run_for(30_000);
        assert!(shares[expected_layer] > 0.999, "rate {rate}: shares {shares:?}");
        assert_eq!(path.dropped_count, dropped_count, "rate {rate}: probes overflowed the queue");
    }
}

#[test]
fn layer_falls_within_a_second_of_a_dip_and_returns_within_five() {
    let mut path = Path::start(create_queue(1e6), 3);
    path.run_for(5000);
    path.bottleneck = create_queue(37_500.0);
    path.fill_length = 0.0;
    path.run_for(1000);
    assert!(path.controller.policy().max_layer <= 1 && path.controller.is_congested());
    path.run_for(20_000);
    path.bottleneck = create_queue(1e6);
    path.run_for(5000);
    assert!(path.controller.policy().max_layer == 3 && !path.controller.is_congested());
}

#[test]
fn policer_lowers_the_burst_length_and_keeps_the_layer() {
    let mut path = Path::start(Bottleneck { rate: 625_000.0, capacity: 8000.0, is_queue: false }, 3);
    path.run_for(2000);
    let (counter, dropped_count) = (path.counter, path.dropped_count);
    assert!(path.run_for(30_000)[3] > 0.999);
    let policy = path.controller.policy();
    assert!(policy.burst_length < 12_000.0 && policy.repair_loss < 0.01, "{policy:?}");
    assert!((path.dropped_count - dropped_count) * 20 < path.counter - counter);
}

#[test]
fn longer_route_lowers_nothing() {
    let mut path = Path::start(create_queue(10e6), 3);
    path.run_for(3000);
    let rate = path.controller.policy().pacing_rate;
    path.extra_delay = Duration::from_millis(200);
    assert!(path.run_for(15_000)[3] > 0.999);
    assert!(path.controller.policy().pacing_rate >= rate && !path.controller.has_queue());
}

/// Records bursts of ten packets, 100 ms apart. `get_delay_ms` maps a counter to its delay, or to `None` if it is lost.
fn record_bursts(burst_count: u32, get_delay_ms: impl Fn(u32) -> Option<u64>) -> Vec<ArrivalReport> {
    let create_packet = |counter: u32| {
        let send_time = Instant::from_micros(u64::from(counter / 10) * 100_000);
        let arrival = send_time + Duration::from_millis(get_delay_ms(counter)?);
        let half = BurstHalf::from_index(counter as usize % 10, 10);
        Some(ArrivedPacket { arrival, counter, timestamp: to_timestamp(send_time), length: 1000, half })
    };
    let mut packets: Vec<_> = (0..burst_count * 10).filter_map(create_packet).collect();
    packets.sort_by_key(|packet| packet.arrival);
    let mut arrivals = Arrivals::default();
    let record_packet = |packet| {
        arrivals.record_packet(packet);
        arrivals.take_report(packet.arrival)
    };
    packets.into_iter().map(record_packet).collect()
}

#[test]
fn reordering_is_no_loss_once_it_has_been_seen() {
    let reports = record_bursts(10, |counter| Some(if counter % 3 == 0 { 10 } else { 20 }));
    for ArrivalReport { totals, .. } in &reports[10..] {
        assert_eq!((totals.received_count, totals.tail_loss_count), (totals.expected_count, 0));
    }
}

#[test]
fn long_run_of_losses_is_an_outage() {
    let totals = record_bursts(11, |counter| (!(10..90).contains(&counter)).then_some(10)).pop().unwrap().totals;
    assert_eq!((totals.expected_count, totals.received_count, totals.outage_count), (110, 30, 64));
}

#[test]
fn stall_within_a_train_does_not_slow_it() {
    let get_delay_ms = |counter| Some(u64::from(counter) * 2 + if counter >= 5 { 50 } else { 0 });
    assert_eq!(record_bursts(1, get_delay_ms).pop().unwrap().totals.train_duration_us, 18_000);
}

#[test]
fn budget_lowers_all_links_evenly_and_returns_their_layers_without_a_probe() {
    let now = Instant::from_micros(1_000_000);
    let mut paths: Vec<_> = (0..10).map(|_| Path::start(create_queue(10e6), 3)).collect();
    paths.iter_mut().for_each(|path| _ = path.run_for(3000));
    let mut links: Vec<_> = paths.iter_mut().map(|path| (LinkClass::Viewer, &mut path.controller)).collect();
    let mut budget = EgressBudget::new(Some(1_000_000.0));
    assert!(budget.needs_update(now));
    budget.update_links(now, &mut links);
    let layers: Vec<_> = links.iter().map(|(_, link)| link.policy().max_layer).collect();
    assert_eq!(layers, [3, 2, 2, 2, 2, 2, 2, 2, 2, 2]);
    assert!(links.iter().all(|(_, link)| link.policy().max_continued_layer == 3));
    assert!(budget.is_congested());
    budget.update_links(now, &mut links[6..]);
    assert!(links[6..].iter().all(|(_, link)| link.policy().max_layer == 3));
    assert!(!budget.is_congested());
}

#[test]
fn a_compressed_short_train_does_not_make_a_narrow_links_own_queue_a_shared_one() {
    let mut bucket = BucketFit::new(Instant::ZERO);
    bucket.apply_hint(20_000.0);
    let has_shared_queue = |max_train_length| {
        let sample = Sample { train_rate: 700_000.0, max_train_length, min_delay_s: 0.2, ..Sample::default() };
        Sample { max_link_rate: bucket.get_max_link_rate(&sample), ..sample }.has_shared_queue()
    };
    assert_eq!([1000.0, 10_000.0].map(has_shared_queue), [false, true]);
}

#[test]
fn a_burst_that_arrives_around_a_pause_is_no_slow_train() {
    let mut arrivals = Arrivals::default();
    for (counter, arrival_ms) in [(0, 1000), (1, 5000)] {
        let (arrival, half) = (Instant::from_micros(arrival_ms * 1000), BurstHalf::from_index(counter as usize, 2));
        arrivals.record_packet(ArrivedPacket { arrival, counter, timestamp: 980, length: 1400, half });
    }
    assert_eq!(arrivals.take_report(Instant::from_micros(5_000_000)).totals.train_duration_us, 0);
}

#[test]
fn behind_a_standing_delay_a_short_slow_train_lowers_the_rate_only_if_a_second_follows() {
    let mut bucket = BucketFit::new(Instant::ZERO);
    let changes = [50_000.0, 5e6, 50_000.0, 50_000.0].map(|train_rate| {
        let sample = Sample {
            duration_s: 0.1,
            train_rate,
            max_train_length: 2500.0,
            max_train_duration_s: 0.025,
            min_delay_s: 0.11,
            max_delay_s: 0.11,
            ..Sample::default()
        };
        let (passed_share, probe_demand) = (None, None);
        bucket.handle_sample(&bucket::Input {
            is_cautious: false,
            sample: &sample,
            passed_share,
            is_limited: false,
            demand: 45_000.0,
            probe_demand,
        })
    });
    assert_eq!(changes.map(|change| change == bucket::Change::Rate), [false, false, false, true]);
}

#[test]
fn a_queue_on_a_link_that_one_audio_stream_fills_is_no_overload() {
    let is_overloaded = |packet_gap_ms: u64| {
        let mut arrivals = Arrivals::default();
        for counter in 0..84 {
            let (send_ms, index) = (1000 + u64::from(counter / 2) * 400, counter % 2);
            let arrival_ms = send_ms + u64::from(index) * packet_gap_ms + if counter < 80 { 0 } else { 300 };
            let (arrival, half) = (Instant::from_micros(arrival_ms * 1000), BurstHalf::from_index(index as usize, 2));
            arrivals.record_packet(ArrivedPacket { arrival, counter, timestamp: send_ms as u16, length: 1000, half });
        }
        arrivals.is_path_overloaded()
    };
    // Trains of 20 and 50 kB/s.
    assert_eq!([50, 20].map(is_overloaded), [false, true]);
}

#[test]
fn probe_makes_room_for_a_train_when_audio_fills_its_rate() {
    let mut bucket = BucketFit::new(Instant::ZERO);
    bucket.set_measured_rate(6000.0);
    let sample = Sample { duration_s: 0.5, expected_count: 2.0, delivery_rate: 5000.0, ..Sample::default() };
    let input = bucket::Input {
        sample: &sample,
        passed_share: None,
        is_limited: false,
        demand: 4800.0,
        probe_demand: Some(130_000.0),
        is_cautious: true,
    };
    let rates = [(); 4].map(|()| {
        bucket.handle_sample(&input);
        bucket.rate()
    });
    assert_eq!(rates, [7500.0, 9375.0, 9600.0, 9600.0]);
}
