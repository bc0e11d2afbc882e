//! What a receiver measures about arriving packets, for the sender's path estimates.

use std::time::Duration;

use blindrelay_proto::Instant;

use crate::packet::{ArrivalReport, Train, to_timestamp};

/// The path's minimum delay is taken over the last one to two of these periods, so it follows a route change.
const BASE_DELAY_PERIOD: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Arrivals {
    expected_count: u32,
    received_count: u32,
    /// The timestamp and arrival time of the packet with the highest counter.
    latest: (u16, Instant),
    /// The first packet's arrival minus its timestamp. Delays are relative to it, which removes the clock offset.
    delay_origin: Option<u16>,
    /// The least delay in the current and the previous period.
    base_delays: [i16; 2],
    base_period_end: Instant,
    least_delay_since_report: Option<i16>,
    train_start: Instant,
    train: Train,
    fastest_train: Train,
}

impl Arrivals {
    /// Records a packet of `length` bytes, and returns whether its `counter` is the highest so far.
    pub fn record(&mut self, now: Instant, counter: u32, timestamp: u16, length: usize) -> bool {
        self.received_count = self.received_count.saturating_add(1);
        let Some(skipped_count) = counter.checked_sub(self.expected_count) else { return false };
        if self.expected_count > 0 && timestamp == self.latest.0 {
            self.train.length = self.train.length.saturating_add((length as u32).saturating_mul(skipped_count + 1));
            if now != self.latest.1 {
                self.train.spread_ms = (now - self.train_start).as_millis().min(u16::MAX.into()) as u16;
            }
        } else {
            self.finish_train();
            self.train_start = now;
            self.record_delay(now, timestamp);
        }
        self.expected_count = counter.saturating_add(1);
        self.latest = (timestamp, now);
        true
    }

    pub fn take_report(&mut self, now: Instant) -> ArrivalReport {
        self.finish_train();
        self.train_start = self.latest.1;
        let base_delay = self.base_delays[0].min(self.base_delays[1]);
        ArrivalReport {
            echoed_timestamp: self.latest.0.wrapping_add((now - self.latest.1).as_millis() as u16),
            expected_count: self.expected_count,
            received_count: self.received_count,
            queue_delay_ms: self.least_delay_since_report.take().map_or(0, |delay| delay.abs_diff(base_delay)),
            train: std::mem::take(&mut self.fastest_train),
        }
    }

    fn finish_train(&mut self) {
        let train = std::mem::take(&mut self.train);
        if train.get_rate_bound() > self.fastest_train.get_rate_bound() {
            self.fastest_train = train;
        }
    }

    fn record_delay(&mut self, now: Instant, timestamp: u16) {
        let offset = to_timestamp(now).wrapping_sub(timestamp);
        let delay = offset.wrapping_sub(*self.delay_origin.get_or_insert(offset)) as i16;
        if now >= self.base_period_end {
            self.base_delays = [delay, self.base_delays[0]];
            self.base_period_end = now + BASE_DELAY_PERIOD;
        }
        self.base_delays[0] = self.base_delays[0].min(delay);
        self.least_delay_since_report = Some(self.least_delay_since_report.map_or(delay, |least| least.min(delay)));
    }
}
