//! What a receiver measures about arriving packets, for the sender's path estimates.

use std::time::Duration;

use blindrelay_proto::Instant;

use crate::Backoff;
use crate::packet::{ArrivalReport, Train, to_timestamp};

/// The path's minimum delay is taken over the last one to two of these periods, so it follows a route change.
const BASE_DELAY_PERIOD: Duration = Duration::from_secs(4);
/// A standing queue must not become part of that minimum, so a period lasts this much longer while there is one.
const MAX_BASE_DELAY_HOLD: Duration = Duration::from_secs(6);
/// A link that keeps its bottleneck busy for more than this share of about this time causes the queue itself.
const MAX_SHARED_BUSY_SHARE: f32 = 0.25;
const BUSY_WINDOW_US: f32 = 1_000_000.0;
const MIN_RATE_TRAIN_LENGTH: u32 = 2400;
/// Jitter behind a bottleneck can compress the later half of a train by about this much.
const JITTER_MARGIN: Duration = Duration::from_millis(12);
const MIN_BURST_TIMEOUT: Duration = Duration::from_millis(12);

#[derive(Default)]
pub struct Arrivals {
    expected_count: u32,
    received_count: u32,
    received_length: u32,
    /// The timestamp and arrival time of the packet with the highest counter.
    latest: (u16, Instant),
    /// The first packet's arrival minus its timestamp. Delays are relative to it, which removes the clock offset.
    delay_origin: Option<u16>,
    /// The least delay in the current and the previous period.
    base_delays: [i16; 2],
    base_period_end: Instant,
    /// The least and the greatest delay since the last report.
    delay_range: Option<(i16, i16)>,
    queue_delay: Duration,
    train_start: Instant,
    train: Train,
    has_train_grown: bool,
    /// The train's length and time at the last two doublings of that length, the older first.
    checkpoints: [(u32, Instant); 2],
    /// How long the bottleneck takes for one byte, smoothed.
    byte_time_us: f32,
    /// The time that the bottleneck took for the recent packets, exponentially decayed.
    busy_time_us: f32,
    fastest_train: Train,
    /// A lower bound of the bottleneck's bytes per second, from the latest report that had a long train.
    pub receive_rate: f64,
}

impl Arrivals {
    /// Records a packet of `length` bytes. If its `counter` is the highest so far, returns how many packets it skipped.
    pub fn record(
        &mut self,
        now: Instant,
        counter: u32,
        timestamp: u16,
        length: usize,
        backoff: Backoff,
    ) -> Option<u32> {
        self.received_count = self.received_count.saturating_add(1);
        self.received_length = self.received_length.wrapping_add(length as u32);
        let skipped_count = counter.checked_sub(self.expected_count)?;
        if self.expected_count > 0 && timestamp == self.latest.0 {
            self.train.length = self.train.length.saturating_add((length as u32).saturating_mul(skipped_count + 1));
            self.has_train_grown = true;
            let byte_time_us = (now - self.latest.1).as_micros() as f32 / (length as f32 * (skipped_count + 1) as f32);
            self.byte_time_us += (byte_time_us - self.byte_time_us) / 8.0;
            if self.train.length / 2 >= self.checkpoints[1].0 {
                self.checkpoints = [self.checkpoints[1], (self.train.length, now)];
            }
            self.train.spread_ms = self.compute_spread(now).as_millis().min(u16::MAX.into()) as u16;
        } else {
            self.compare_train();
            (self.train, self.train_start, self.checkpoints) = (Train::default(), now, [(0, now); 2]);
        }
        self.busy_time_us += self.byte_time_us * length as f32;
        if self.latest != (timestamp, now) {
            self.busy_time_us *= BUSY_WINDOW_US / (BUSY_WINDOW_US + (now - self.latest.1).as_micros() as f32);
            self.record_delay(now, timestamp, backoff >= Backoff::Heavy);
        }
        self.expected_count = counter.saturating_add(1);
        self.latest = (timestamp, now);
        Some(skipped_count)
    }

    /// Returns the one-way delay of the packet with the highest counter, above the path's minimum.
    pub fn queue_delay(&self) -> Duration {
        self.queue_delay
    }

    /// Returns [`queue_delay`](Self::queue_delay) unless the bottleneck is the link's own, where pacing is the remedy.
    pub fn get_shared_queue_delay(&self) -> Duration {
        if self.busy_time_us > BUSY_WINDOW_US * MAX_SHARED_BUSY_SHARE { Duration::ZERO } else { self.queue_delay }
    }

    /// Returns after how much silence a burst of packets of `length` bytes has ended, even if its last packet was lost.
    pub fn get_burst_timeout(&self, length: usize) -> Duration {
        MIN_BURST_TIMEOUT + Duration::from_micros((self.byte_time_us * 2.5 * length as f32) as u64)
    }

    pub fn take_report(&mut self, now: Instant) -> ArrivalReport {
        self.compare_train();
        if self.fastest_train.length >= MIN_RATE_TRAIN_LENGTH {
            self.receive_rate = self.fastest_train.get_rate_bound();
        }
        let base_delay = self.base_delays[0].min(self.base_delays[1]);
        ArrivalReport {
            echoed_timestamp: self.latest.0.wrapping_add((now - self.latest.1).as_millis() as u16),
            expected_count: self.expected_count,
            received_count: self.received_count,
            received_length: self.received_length,
            queue_delays_ms: self
                .delay_range
                .take()
                .map(|(least, greatest)| (least.abs_diff(base_delay), greatest.abs_diff(base_delay))),
            train: std::mem::take(&mut self.fastest_train),
        }
    }

    /// A bottleneck spreads a train evenly. Jitter that keeps the order spreads mostly its first packets, so the later
    /// half counts instead if it is much faster.
    fn compute_spread(&self, now: Instant) -> Duration {
        let (spread, (length, time)) = (now - self.train_start, self.checkpoints[0]);
        let later_spread = (now - time) * self.train.length / (self.train.length - length).max(1);
        if (later_spread + JITTER_MARGIN) * 2 < spread { later_spread } else { spread }
    }

    fn compare_train(&mut self) {
        if std::mem::take(&mut self.has_train_grown) {
            self.fastest_train = self.fastest_train.select_faster(self.train);
        }
    }

    fn record_delay(&mut self, now: Instant, timestamp: u16, holds_base_delay: bool) {
        let offset = to_timestamp(now).wrapping_sub(timestamp);
        let delay = offset.wrapping_sub(*self.delay_origin.get_or_insert(offset)) as i16;
        if now >= self.base_period_end + if holds_base_delay { MAX_BASE_DELAY_HOLD } else { Duration::ZERO } {
            self.base_delays = [delay, self.base_delays[0]];
            self.base_period_end = now + BASE_DELAY_PERIOD;
        }
        self.base_delays[0] = self.base_delays[0].min(delay);
        self.queue_delay = Duration::from_millis(delay.abs_diff(self.base_delays[0].min(self.base_delays[1])).into());
        self.delay_range =
            Some(self.delay_range.map_or((delay, delay), |(least, greatest)| (least.min(delay), greatest.max(delay))));
    }
}
