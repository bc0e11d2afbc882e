//! What a receiver measures about arriving packets, for the sender's controller.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::Instant;

use super::bucket::INITIAL_RATE;
use super::delay::QueueOnset;
use super::windowed::WindowedMinimum;
use super::{MAX_SHARED_QUEUE_SHARE, MIN_OWN_RATE, OVERLOAD_DURATION, TARGET_DELAY_S};
use crate::packet::{
    ArrivalReport, ArrivalTotals, BASE_DATAGRAM_LENGTH, BurstHalf, DelayRange, Train, subtract_timestamps, to_timestamp,
};

/// The rest of a longer run of lost packets is an outage, which says nothing about the sender's rate.
const MAX_LOSS_RUN_LENGTH: u32 = 16;
/// A longer gap is a pause of either end, and ends a train. A datagram passes the narrowest usable link in a third of it.
const MAX_TRAIN_GAP_US: u64 = 700_000;
/// A gap within a train is a stall if it exceeds this many times its even share by this much.
const STALL_RATIO: f32 = 3.0;
const MIN_STALL_US: u32 = 10_000;
/// Trains with gaps of this length show that the link's own path has shrunk, and that a queue was its own.
const MIN_SLOW_PACKET_GAP_US: f32 = 5000.0;
const MAX_HELD_COUNT: usize = 512;
/// Until this many packets have shown whether the path reorders, a gap counts as lost only after this time.
const INITIAL_PACKET_COUNT: u32 = 64;
const INITIAL_HOLD_DURATION: Duration = Duration::from_millis(20);
/// A train gives a bound of the path's rate if it has this length, allowing for this much jitter.
const MIN_RATE_TRAIN_LENGTH: u32 = 2400;
const RATE_JITTER_S: f32 = 0.01;
/// The bytes of trains over which `get_narrow_rate` averages.
const TRAIN_WINDOW_LENGTH: f32 = 30_000.0;
const MIN_BURST_TIMEOUT: Duration = Duration::from_millis(12);
/// The reordering window and the rate bound are maxima over one to two of these periods.
const MAXIMUM_PERIOD_S: u64 = 5;
/// At an independent loss of 20%, a run has 0.25 packets after its first. The mean covers about this many runs, and an outage
/// counts as a short one.
const MIN_RUN_EXCESS: f32 = 0.6;
const RUN_WINDOW_COUNT: f32 = 24.0;
const MAX_RUN_EXCESS: u32 = 4;
/// The time constant of `get_loss`.
const LOSS_WINDOW_S: f32 = 2.0;

#[derive(Clone, Copy, Debug)]
pub struct ArrivedPacket {
    pub arrival: Instant,
    pub counter: u32,
    pub timestamp: u16,
    pub length: u16,
    pub half: BurstHalf,
}

/// The time between two arrivals, and the bytes that passed the bottleneck in it, lost packets included.
#[derive(Clone, Copy, Default)]
struct Gap {
    length: u32,
    duration_us: u32,
}

/// The packets of one send, from its first arrival to its latest.
#[derive(Default)]
struct OpenTrain {
    start: Instant,
    first_length: u16,
    /// The sum of the gaps, and the longest of them.
    total: Gap,
    longest: Gap,
    /// Arrivals from the first half minus arrivals from the second.
    half_sum: i16,
}

impl OpenTrain {
    fn add_gap(&mut self, gap: Gap) {
        self.total.length = self.total.length.saturating_add(gap.length);
        self.total.duration_us = self.total.duration_us.saturating_add(gap.duration_us);
        if gap.duration_us > self.longest.duration_us {
            self.longest = gap;
        }
    }

    fn get_length(&self) -> u32 {
        u32::from(self.first_length).saturating_add(self.total.length)
    }

    /// A bottleneck spreads a train evenly. One gap that is far longer than the others is a stall, and counts as they do.
    fn get_duration_us(&self) -> u32 {
        let other_length = self.total.length - self.longest.length;
        if self.longest.duration_us < MIN_STALL_US || other_length == 0 {
            return self.total.duration_us;
        }
        let other_us = self.total.duration_us - self.longest.duration_us;
        let even_us = other_us as f32 * self.longest.length as f32 / other_length as f32;
        let is_stall = self.longest.duration_us as f32 > MIN_STALL_US as f32 + STALL_RATIO * even_us;
        if is_stall { other_us + even_us as u32 } else { self.total.duration_us }
    }
}

/// Measures packets in the order of their counters, so that reordering is neither loss nor the end of a train.
#[derive(Default)]
pub struct Arrivals {
    totals: ArrivalTotals,
    last_arrival: Instant,
    /// One more than the highest counter, held packets included.
    end_counter: u32,
    train: OpenTrain,
    longest_train: Train,
    delay_range: Option<DelayRange>,
    /// The range of the last report. It is repeated until a packet arrives, because that report may be lost.
    reported_range: DelayRange,
    queue_onset: QueueOnset,
    overload_end: Instant,
    size_probe_count: u8,
    long_count: u8,
    /// The time between two packets of a train, smoothed.
    packet_gap_us: f32,
    /// Packets behind a gap that is younger than the reordering window, sorted by counter.
    held: VecDeque<ArrivedPacket>,
    /// When the latest gap that counts as lost was first seen.
    gap_time: Instant,
    /// The seconds by which packets were overtaken, negated.
    overtaken_s: WindowedMinimum<MAXIMUM_PERIOD_S>,
    negated_rate: WindowedMinimum<MAXIMUM_PERIOD_S>,
    /// Exponentially decayed packet counts.
    expected_weight: f32,
    lost_weight: f32,
    /// The smoothed number of packets that are lost after the first of a run.
    run_excess: f32,
    /// The bytes and the seconds of the latest trains.
    train_length: f32,
    train_duration_s: f32,
}

impl Arrivals {
    /// Records `packet`, and returns whether its counter is the highest so far.
    pub fn record_packet(&mut self, packet: ArrivedPacket) -> bool {
        let is_newest = packet.counter >= self.end_counter;
        self.end_counter = self.end_counter.max(packet.counter.saturating_add(1));
        self.long_count = self.long_count.wrapping_add(u8::from(usize::from(packet.length) > BASE_DATAGRAM_LENGTH));
        let overtaken_s = if is_newest { 0.0 } else { self.measure_overtaking(&packet) };
        self.overtaken_s.add_value(packet.arrival, -overtaken_s);
        if self.held.is_empty() && packet.counter <= self.totals.expected_count {
            self.measure_packet(packet);
        } else if self.held.is_empty() && self.get_hold_duration().is_zero() {
            self.gap_time = packet.arrival;
            self.measure_packet(packet);
        } else {
            self.held.insert(self.held.partition_point(|held| held.counter < packet.counter), packet);
            self.release_packets(packet.arrival);
        }
        is_newest
    }

    pub fn record_size_probe(&mut self) {
        self.size_probe_count = self.size_probe_count.wrapping_add(1);
    }

    pub fn is_empty(&self) -> bool {
        self.end_counter == 0
    }

    pub fn totals(&self) -> &ArrivalTotals {
        &self.totals
    }

    /// Returns the share of recent packets that were lost.
    pub fn get_loss(&self) -> f64 {
        f64::from(self.lost_weight / self.expected_weight.max(1.0)).clamp(0.0, 1.0)
    }

    /// Returns whether packets are lost in runs that independent losses do not explain.
    pub fn has_loss_runs(&self) -> bool {
        self.run_excess > MIN_RUN_EXCESS
    }

    /// Returns a lower bound of the bottleneck's bytes per second, or 0.
    pub fn get_rate_bound(&self) -> f64 {
        self.get_narrow_rate().unwrap_or((-self.negated_rate.get_minimum()).max(0.0).into())
    }

    /// Returns the mean rate of the latest trains if that is less than a new link assumes.
    pub fn get_narrow_rate(&self) -> Option<f64> {
        let rate = f64::from(self.train_length / self.train_duration_s);
        (self.train_length >= MIN_RATE_TRAIN_LENGTH as f32 && rate < INITIAL_RATE).then_some(rate)
    }

    /// Returns the longest time by which a packet was recently overtaken. It is zero on a path that keeps the order.
    pub fn get_reordering_window(&self) -> Duration {
        Duration::from_micros((-self.overtaken_s.get_minimum() * 1e6) as u64)
    }

    /// Returns after how much silence a burst has ended, even if its last packet was lost.
    pub fn get_burst_timeout(&self) -> Duration {
        MIN_BURST_TIMEOUT + Duration::from_micros((self.packet_gap_us * 2.5) as u64)
    }

    /// Returns whether the delays since the last report differ by more than a queue's threshold.
    pub fn is_delay_spread(&self) -> bool {
        self.delay_range.is_some_and(|range| f64::from(range.spread_ms) > TARGET_DELAY_S * 1000.0)
    }

    /// Returns whether other traffic has recently filled a queue on the path from the peer.
    pub fn is_path_overloaded(&self) -> bool {
        self.last_arrival < self.overload_end
    }

    pub fn take_report(&mut self, now: Instant) -> ArrivalReport {
        self.release_packets(now);
        self.reported_range = self.delay_range.take().unwrap_or(self.reported_range);
        ArrivalReport {
            totals: self.totals,
            delay_range: self.reported_range,
            longest_train: std::mem::take(&mut self.longest_train),
            size_probe_count: self.size_probe_count,
            long_count: self.long_count,
        }
    }

    fn is_new(&self) -> bool {
        self.totals.received_count < INITIAL_PACKET_COUNT
    }

    fn get_hold_duration(&self) -> Duration {
        self.get_reordering_window().max(if self.is_new() { INITIAL_HOLD_DURATION } else { Duration::ZERO })
    }

    fn measure_overtaking(&self, packet: &ArrivedPacket) -> f32 {
        let later_arrivals = self.held.iter().filter(|held| held.counter > packet.counter).map(|held| held.arrival);
        let gap_time = (packet.counter < self.totals.expected_count).then_some(self.gap_time);
        let first_arrival = later_arrivals.chain(gap_time).min().unwrap_or(packet.arrival);
        (packet.arrival - first_arrival).as_secs_f64().min(TARGET_DELAY_S) as f32
    }

    fn release_packets(&mut self, now: Instant) {
        while let Some(&packet) = self.held.front() {
            if packet.counter > self.totals.expected_count {
                let gap_time = self.held.iter().map(|held| held.arrival).fold(now, Instant::min);
                if now <= gap_time + self.get_hold_duration() && self.held.len() < MAX_HELD_COUNT {
                    return;
                }
                self.gap_time = gap_time;
            }
            self.held.pop_front();
            self.measure_packet(packet);
        }
    }

    fn measure_packet(&mut self, packet: ArrivedPacket) {
        self.totals.received_count = self.totals.received_count.saturating_add(1);
        self.totals.received_length = self.totals.received_length.wrapping_add(packet.length.into());
        let delay = to_timestamp(packet.arrival).wrapping_sub(packet.timestamp);
        self.record_delay(delay);
        let Some(skipped_count) = packet.counter.checked_sub(self.totals.expected_count) else {
            // The packet missed the reordering window, so it cancels a loss and belongs to no train.
            self.totals.tail_loss_count = self.totals.tail_loss_count.wrapping_add(packet.half.get_sign());
            self.lost_weight -= 1.0;
            return;
        };
        let arrival = packet.arrival.max(self.last_arrival);
        let gap_us = arrival.as_micros() - self.last_arrival.as_micros();
        if self.totals.expected_count > 0
            && packet.timestamp == self.totals.send_timestamp
            && gap_us <= MAX_TRAIN_GAP_US
        {
            let length = u32::from(packet.length).saturating_mul(skipped_count.saturating_add(1));
            self.packet_gap_us += (gap_us as f32 / (skipped_count as f32 + 1.0) - self.packet_gap_us) / 8.0;
            let previous_us = self.train.get_duration_us();
            self.train.add_gap(Gap { length, duration_us: gap_us.try_into().unwrap_or(u32::MAX) });
            let added_us = self.train.get_duration_us().wrapping_sub(previous_us);
            self.totals.train_length = self.totals.train_length.wrapping_add(length);
            self.totals.train_duration_us = self.totals.train_duration_us.wrapping_add(added_us);
        } else {
            self.complete_train(arrival);
            // The link's own queue delivers its packets without pauses between the bursts.
            let own_duration_us = f64::from(self.packet_gap_us) * (f64::from(skipped_count) + 1.0);
            let is_narrow = self.get_narrow_rate().is_some_and(|rate| rate * MAX_SHARED_QUEUE_SHARE < MIN_OWN_RATE);
            let is_shared = own_duration_us < gap_us as f64 * MAX_SHARED_QUEUE_SHARE && !is_narrow;
            if self.queue_onset.record_delay(arrival, delay) && is_shared && !self.is_new() {
                self.overload_end = arrival + OVERLOAD_DURATION;
            } else if self.packet_gap_us > MIN_SLOW_PACKET_GAP_US {
                self.overload_end = Instant::ZERO;
            }
            self.train = OpenTrain { start: arrival, first_length: packet.length, ..OpenTrain::default() };
        }
        self.train.half_sum = self.train.half_sum.wrapping_add(packet.half.get_sign());
        let duration_ms = (self.train.get_duration_us() / 1000).try_into().unwrap_or(u16::MAX);
        self.longest_train.keep_longer(Train {
            length: self.train.get_length(),
            first_length: self.train.first_length,
            duration_ms,
        });
        self.expected_weight += skipped_count as f32 + 1.0;
        self.lost_weight += skipped_count as f32;
        if skipped_count > 0 {
            self.run_excess += ((skipped_count - 1).min(MAX_RUN_EXCESS) as f32 - self.run_excess) / RUN_WINDOW_COUNT;
        }
        self.totals.expected_count = packet.counter.saturating_add(1);
        self.totals.outage_count += skipped_count.saturating_sub(MAX_LOSS_RUN_LENGTH);
        self.totals.send_timestamp = packet.timestamp;
        self.totals.arrival_timestamp = to_timestamp(arrival);
        self.last_arrival = arrival;
    }

    fn complete_train(&mut self, now: Instant) {
        self.totals.tail_loss_count = self.totals.tail_loss_count.wrapping_add(self.train.half_sum);
        if self.train.get_length() >= MIN_RATE_TRAIN_LENGTH {
            let duration_s = (self.last_arrival - self.train.start).as_secs_f32() + RATE_JITTER_S;
            self.negated_rate.add_value(now, -(self.train.total.length as f32) / duration_s);
        }
        let weight = TRAIN_WINDOW_LENGTH / (TRAIN_WINDOW_LENGTH + self.train.total.length as f32);
        self.train_length = self.train_length * weight + self.train.total.length as f32;
        self.train_duration_s = self.train_duration_s * weight + self.train.get_duration_us() as f32 / 1e6;
        let decay = LOSS_WINDOW_S / (LOSS_WINDOW_S + (now - self.train.start).as_secs_f32());
        self.expected_weight *= decay;
        self.lost_weight *= decay;
    }

    fn record_delay(&mut self, delay: u16) {
        let range = self.delay_range.get_or_insert(DelayRange { least: delay, spread_ms: 0 });
        let offset_ms = subtract_timestamps(delay, range.least);
        if offset_ms < 0 {
            range.least = delay;
            range.spread_ms = range.spread_ms.saturating_add(offset_ms.unsigned_abs() as u16);
        } else {
            range.spread_ms = range.spread_ms.max(offset_ms as u16);
        }
    }
}
