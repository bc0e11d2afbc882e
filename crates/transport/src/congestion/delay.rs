//! Estimates of the round trip and of the queues on a path.

use std::time::Duration;

use blindrelay_proto::Instant;

use super::MIN_SHARED_QUEUE_DELAY_S;
use super::windowed::WindowedMinimum;
use crate::packet::{ArrivalTotals, subtract_timestamps, to_timestamp};

const MAX_RTT_US: u32 = 3_000_000;
/// Each report raises the base round trip by at most this much, so that it follows a route change.
const BASE_RTT_STEP_US: u32 = 2_000;
/// One measurement counts as at most twice the estimate plus this, so a stalled peer does not stretch every timer.
const OUTLIER_MARGIN_US: u32 = 100_000;
/// The estimate is at most this multiple of the latest measurement plus `OUTLIER_MARGIN_US`. A link with few reports
/// would otherwise keep the timers of a past delay for seconds.
const MAX_RTT_RATIO: u32 = 4;

/// A queue that stands for longer than one to two of these periods counts as a longer route.
const BASE_PERIOD_S: u64 = 7;
/// The rise of the one-way delay per second that is no queue. It exceeds the drift of a clock that is being slewed.
const MAX_DRIFT: f64 = 0.1;
/// A queue stands once it has delayed every burst for this long. The bursts that a stall has held arrive at once.
const MIN_STANDING_DURATION: Duration = Duration::from_millis(60);

pub struct RoundTrip {
    smoothed_us: u32,
    /// The least recent measurement, or 0 before the first.
    base_us: u32,
    /// The least of all measurements.
    least_us: u32,
}

impl RoundTrip {
    pub fn new(rtt: Duration) -> Self {
        Self { smoothed_us: rtt.as_micros().min(MAX_RTT_US.into()) as u32, base_us: 0, least_us: u32::MAX }
    }

    pub fn smoothed(&self) -> Duration {
        Duration::from_micros(self.smoothed_us.into())
    }

    pub fn base(&self) -> Duration {
        Duration::from_micros(if self.base_us == 0 { self.smoothed_us } else { self.base_us }.into())
    }

    /// Returns how far the round trip exceeds its least value. Unlike `base`, that does not follow a queue that stands.
    pub fn get_total_rise(&self) -> Duration {
        Duration::from_micros(self.smoothed_us.saturating_sub(self.least_us).into())
    }

    pub fn record_report(&mut self, now: Instant, totals: &ArrivalTotals, report_timestamp: u16) {
        let rtt_ms = subtract_timestamps(to_timestamp(now), totals.get_echo(report_timestamp));
        let rtt_us = (rtt_ms.max(1) as u32 * 1000).min(MAX_RTT_US);
        self.least_us = self.least_us.min(rtt_us);
        if self.base_us == 0 {
            self.smoothed_us = rtt_us;
            self.base_us = rtt_us;
        } else {
            self.smoothed_us = (self.smoothed_us * 3 + rtt_us.min(self.smoothed_us * 2 + OUTLIER_MARGIN_US)) / 4;
            self.smoothed_us = self.smoothed_us.min(rtt_us * MAX_RTT_RATIO + OUTLIER_MARGIN_US);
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
    forward_ms: WindowedMinimum<BASE_PERIOD_S>,
    round_trip_ms: WindowedMinimum<BASE_PERIOD_S>,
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

/// Finds a growing queue at the receiver. The sender would learn of it only from reports that wait in the same queue.
#[derive(Default)]
pub struct QueueOnset {
    /// The one-way delay from which rises are measured, and when it was seen.
    base: Option<(u16, Instant)>,
    /// The first of the consecutive bursts that the queue has delayed.
    start: Option<Instant>,
}

impl QueueOnset {
    /// Records the one-way `delay` of a burst's first packet, and returns whether a queue stands.
    pub fn record_delay(&mut self, now: Instant, delay: u16) -> bool {
        let (base_delay, base_time) = *self.base.get_or_insert((delay, now));
        let drift_s = (now - base_time).as_secs_f64() * MAX_DRIFT;
        let rise_s = f64::from(subtract_timestamps(delay, base_delay)) / 1000.0 - drift_s;
        if rise_s <= 0.0 {
            self.base = Some((delay, now));
        }
        self.start = (rise_s > MIN_SHARED_QUEUE_DELAY_S).then(|| self.start.unwrap_or(now));
        self.start.is_some_and(|start| now >= start + MIN_STANDING_DURATION)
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

    /// Returns when bursts at intervals of 40 ms with the delays `get_delay_ms` first show a queue, within 20 s.
    fn find_onset_ms(get_delay_ms: impl Fn(u64) -> u64) -> Option<u64> {
        let mut onset = QueueOnset::default();
        (0..20_000).step_by(40).find(|send_ms| {
            let delay_ms = get_delay_ms(*send_ms);
            onset.record_delay(Instant::from_micros((send_ms + delay_ms) * 1000), (delay_ms as u16).wrapping_sub(50))
        })
    }

    #[test]
    fn receiver_finds_a_growing_queue_but_no_drift_stall_or_jitter() {
        assert!(matches!(find_onset_ms(|send_ms| send_ms.saturating_sub(1000) / 2), Some(1280..1500)));
        assert_eq!(find_onset_ms(|send_ms| send_ms * 7 / 100), None);
        assert_eq!(find_onset_ms(|send_ms| if (1000..1600).contains(&send_ms) { 1600 - send_ms } else { 0 }), None);
        assert_eq!(find_onset_ms(|send_ms| send_ms * send_ms % 101), None);
    }

    #[test]
    fn round_trip_follows_a_large_fall_at_once_and_smooths_a_small_one() {
        let mut round_trip = RoundTrip::new(Duration::ZERO);
        let smoothed_ms = [3000, 1000, 10].map(|rtt_ms| {
            round_trip.record_report(Instant::from_micros(rtt_ms * 1000), &ArrivalTotals::default(), 0);
            round_trip.smoothed().as_millis()
        });
        assert_eq!(smoothed_ms, [3000, 2500, 140]);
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
