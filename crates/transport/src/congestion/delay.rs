//! The sender's estimates of the round trip and of the queue on the path to the peer.

use std::time::Duration;

use blindrelay_proto::Instant;

use super::windowed::WindowedMinimum;
use crate::packet::{ArrivalTotals, subtract_timestamps, to_timestamp};

const MAX_RTT_US: u32 = 3_000_000;
/// Each report raises the base round trip by at most this much, so that it follows a route change.
const BASE_RTT_STEP_US: u32 = 2_000;
/// One measurement counts as at most twice the estimate plus this, so a stalled peer does not stretch every timer.
const OUTLIER_MARGIN_US: u32 = 100_000;

pub struct RoundTrip {
    smoothed_us: u32,
    /// The least recent measurement, or 0 before the first.
    base_us: u32,
}

impl RoundTrip {
    pub fn new(rtt: Duration) -> Self {
        Self { smoothed_us: rtt.as_micros().min(MAX_RTT_US.into()) as u32, base_us: 0 }
    }

    pub fn smoothed(&self) -> Duration {
        Duration::from_micros(self.smoothed_us.into())
    }

    pub fn base(&self) -> Duration {
        Duration::from_micros(if self.base_us == 0 { self.smoothed_us } else { self.base_us }.into())
    }

    pub fn record_report(&mut self, now: Instant, totals: &ArrivalTotals, report_timestamp: u16) {
        let rtt_ms = subtract_timestamps(to_timestamp(now), totals.get_echo(report_timestamp));
        let rtt_us = (rtt_ms.max(1) as u32 * 1000).min(MAX_RTT_US);
        if self.base_us == 0 {
            self.smoothed_us = rtt_us;
            self.base_us = rtt_us;
        } else {
            self.smoothed_us = (self.smoothed_us * 3 + rtt_us.min(self.smoothed_us * 2 + OUTLIER_MARGIN_US)) / 4;
            self.base_us = rtt_us.min(self.base_us + BASE_RTT_STEP_US);
        }
    }
}

/// Separates a queue on the forward path from a drift between the two clocks and from a queue on the reverse path.
///
/// Drift raises only the one-way delay, and a reverse queue only the round trip. So the forward queue is the lesser of
/// their rises above their recent minima.
#[derive(Default)]
pub struct QueueDelay {
    /// The latest one-way delay, which includes the offset between the clocks.
    last_forward: u16,
    /// Relative to `last_forward`, so that the wrapping offset cancels.
    forward_ms: WindowedMinimum,
    round_trip_ms: WindowedMinimum,
}

impl QueueDelay {
    /// Returns the queue delay in seconds of a packet whose arrival timestamp minus send timestamp was `forward`.
    /// `reverse` is the same difference for the report.
    pub fn update_delay(&mut self, now: Instant, forward: u16, reverse: u16) -> f64 {
        self.forward_ms.shift_values(subtract_timestamps(self.last_forward, forward) as f32);
        self.last_forward = forward;
        self.forward_ms.add_value(now, 0.0);
        let round_trip_ms = f32::from(forward.wrapping_add(reverse) as i16);
        self.round_trip_ms.add_value(now, round_trip_ms);
        let forward_rise_ms = -self.forward_ms.get_minimum();
        f64::from(forward_rise_ms.min(round_trip_ms - self.round_trip_ms.get_minimum())) / 1000.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay in milliseconds after 20 s of reports, of which the last has the given queues.
    fn measure_delay_ms(clock_rate: f64, forward_queue_ms: u16, reverse_queue_ms: u16) -> u32 {
        let mut delay = QueueDelay::default();
        let mut delay_s = 0.0;
        for index in 0..=100_u16 {
            let offset = ((f64::from(index) * 200.0 * (clock_rate - 1.0)) as i16 as u16).wrapping_add(65_000);
            let is_last = u16::from(index == 100);
            let forward = offset.wrapping_add(20 + forward_queue_ms * is_last);
            let reverse = (20 + reverse_queue_ms * is_last).wrapping_sub(offset);
            delay_s = delay.update_delay(Instant::from_micros(u64::from(index) * 200_000), forward, reverse);
        }
        (delay_s * 1000.0).round() as u32
    }

    #[test]
    fn only_a_forward_queue_counts() {
        assert_eq!(measure_delay_ms(1.0, 150, 0), 150);
        assert_eq!(measure_delay_ms(1.0, 0, 500), 0);
        assert_eq!(measure_delay_ms(1.07, 0, 0), 0);
        assert_eq!(measure_delay_ms(1.07, 150, 0), 150);
        assert_eq!(measure_delay_ms(0.93, 0, 0), 0);
    }
}
