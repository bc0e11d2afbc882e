//! The rate that `Bitrate` events state. journal/bug-bitrate-loses-video.md has the measurements behind the constants.

mod throughput;

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::{BitrateEstimator, Instant};
use blindrelay_transport::LinkStatus;

use self::throughput::{LinkTotals, ThroughputMeter};

/// The share of a bottleneck for sealed frames. The rest covers bundle headers, partly filled packets and keyframes.
const MAX_UTILIZATION: f64 = 0.8;
/// The share of a bottleneck that is reported however large the overhead of the frames is.
const MIN_PAYLOAD_SHARE: f64 = 0.25;
/// A new link assumes more bytes per second than this, so a lower rate shows a bottleneck.
pub const MIN_ASSUMED_RATE: f64 = 200_000.0;
/// So does a rate below this share of the previous one.
const DECREASE_RATIO: f64 = 0.9;
/// A train that fits a shaper's bucket inflates the link's rate. So at `t` after any rate, the estimate is at most that
/// rate doubled `(t / GROWTH_S)²` times, until `t` is `HISTORY_DURATION`.
const GROWTH_S: f64 = 10.0;
/// In this range of `t` the estimate has used up its headroom, and `t`
/// advances at `PLATEAU_SPEED`. As in CUBIC, it so passes the last bottleneck slowly, and overflows a bucket by little.
const PLATEAU_S: std::ops::Range<f64> = 6.5..20.0;
const PLATEAU_SPEED: f64 = 0.2;
const HISTORY_DURATION: Duration = Duration::from_secs(30);
/// Rates within this factor share an entry of `min_rates`, which bounds its length.
const RATE_RESOLUTION: f64 = 1.02;
/// A stall or a move lowers the rate for less than this. So if a path has been wide for this long, the rates of its
/// next fall are forgotten after this long, and only a lasting bottleneck slows the growth.
const TRANSIENT_DURATION: Duration = Duration::from_secs(5);
/// A new link follows its first short trains, which jitter spreads. So unless it meets a limit, a rate of at least
/// `MIN_START_RATE` in this first period refutes the lower ones before it.
const START_DURATION: Duration = Duration::from_secs(2);
const MIN_START_RATE: f64 = MIN_ASSUMED_RATE * 0.75;
/// Only traffic above a path's rate reveals it. So that an encoder can grow, each estimate after the first may exceed the
/// highest measured throughput by this factor, as in TCP's slow start.
const MAX_PROBE_RATIO: f64 = 2.0;
/// Without a bottleneck the estimate exceeds the link's rate by this factor, because only media that fills it raises it.
const FILL_RATIO: f64 = 1.1;

/// Derives from a path's rate the payload that an encoder can send without losing video. Rates are in bytes per second.
#[derive(Default)]
pub struct EncoderRate {
    overhead: BitrateEstimator,
    /// `None` before the first frame.
    throughput: Option<ThroughputMeter>,
    /// The highest rate of sealed frames that has reached a relay.
    max_throughput: Option<f64>,
    /// The path's rates within `HISTORY_DURATION` that no later one is below, with the time when each last applied.
    min_rates: VecDeque<(Instant, f64)>,
    /// When the path last showed a bottleneck.
    bottleneck_time: Option<Instant>,
    /// Since when the payload rate has been at least `MIN_ASSUMED_RATE`.
    wide_since: Option<Instant>,
    reset_time: Option<Instant>,
    /// The end of `START_DURATION`, or when the path was first measured.
    start_end: Option<Instant>,
}

impl EncoderRate {
    /// Counts a frame to which padding and sealing have added `overhead_length` bytes.
    pub fn record_frame(&mut self, now: Instant, overhead_length: usize) {
        self.overhead.record_frame(now, overhead_length);
        self.throughput.get_or_insert_default();
    }

    /// Forgets the rates of the previous path.
    pub fn clear_history(&mut self) {
        self.min_rates.clear();
    }

    /// Returns the payload rate for a path that begins with the link of `status`, or `None` until its throughput has been
    /// measured. `path_rate` and `max_rate` are those of `follow_path_rate`.
    pub fn update_rate(&mut self, now: Instant, status: &LinkStatus, path_rate: f64, max_rate: f64) -> Option<f64> {
        let rate = self.follow_path_rate(now, path_rate, status.is_rate_measured, max_rate);
        let probe_ratio = match self.max_throughput {
            Some(_) => MAX_PROBE_RATIO,
            // The first throughput of a full link is its bottleneck's.
            None if status.is_congested || status.is_rate_measured => MAX_UTILIZATION,
            None => 1.0,
        };
        if let Some(wire_rate) = self.throughput.as_mut()?.measure_rate(LinkTotals::new(now, status)) {
            let throughput = wire_rate * status.get_media_rate() / status.rate;
            let previous = self.max_throughput.unwrap_or_default();
            // A fall soon after the traffic has grown is a bottleneck, and not a stall.
            if throughput > previous * RATE_RESOLUTION {
                self.wide_since = None;
            }
            self.max_throughput = Some(throughput.max(previous));
        }
        Some(rate.min(self.get_payload_rate(self.max_throughput?, 1.0) * probe_ratio))
    }

    /// Records `path_rate`, which `is_measured` if it is known to be near a bottleneck. Returns the payload rate of at
    /// most `max_rate` of it. `max_rate` does not affect later results.
    fn follow_path_rate(&mut self, now: Instant, path_rate: f64, is_measured: bool, max_rate: f64) -> f64 {
        if self.reset_time.take_if(|time| now >= *time).is_some() {
            self.clear_history();
            self.bottleneck_time = None;
        }
        if now < *self.start_end.get_or_insert(now + START_DURATION) {
            self.min_rates.retain(|(_, rate)| *rate >= MIN_START_RATE || path_rate < MIN_START_RATE);
            self.start_end = if is_measured { Some(now) } else { self.start_end };
        }
        let rate = self.estimate_rate(now, path_rate, is_measured, max_rate);
        if rate >= MIN_ASSUMED_RATE {
            self.wide_since.get_or_insert(now);
        } else if self.wide_since.take().is_some_and(|time| now >= time + TRANSIENT_DURATION) {
            self.reset_time = Some(now + TRANSIENT_DURATION);
        }
        rate
    }

    fn estimate_rate(&mut self, now: Instant, path_rate: f64, is_measured: bool, max_rate: f64) -> f64 {
        let has_decreased = self.min_rates.back().is_some_and(|(_, rate)| path_rate < rate * DECREASE_RATIO);
        if is_measured || has_decreased || path_rate.min(max_rate) < MIN_ASSUMED_RATE {
            self.bottleneck_time = Some(now);
        }
        while self.min_rates.pop_back_if(|(_, rate)| *rate >= path_rate).is_some() {}
        match self.min_rates.back_mut() {
            Some((time, rate)) if path_rate < *rate * RATE_RESOLUTION => *time = now,
            _ => self.min_rates.push_back((now, path_rate)),
        }
        while self.min_rates.pop_front_if(|(time, _)| *time + HISTORY_DURATION < now).is_some() {}
        let get_limit = |(time, rate): &(Instant, f64)| rate * get_growth((now - *time).as_secs_f64());
        let rate = self.min_rates.iter().map(get_limit).fold(max_rate, f64::min);
        // Without a bottleneck the link's rate is a lower bound.
        if self.bottleneck_time.is_none_or(|time| time + HISTORY_DURATION < now) {
            return rate * FILL_RATIO;
        }
        self.get_payload_rate(rate, MAX_UTILIZATION)
    }

    /// Returns the payload rate of sealed frames that fill the share `utilization` of `rate`.
    fn get_payload_rate(&self, rate: f64, utilization: f64) -> f64 {
        let overhead_rate = f64::from(self.overhead.get_kbps()) * 125.0;
        (rate * utilization - overhead_rate).max(rate * MIN_PAYLOAD_SHARE)
    }
}

/// Returns the factor by which the estimate may exceed a rate of `elapsed_s` ago.
fn get_growth(elapsed_s: f64) -> f64 {
    let plateau_s = elapsed_s.clamp(PLATEAU_S.start, PLATEAU_S.end) - PLATEAU_S.start;
    ((elapsed_s - plateau_s * (1.0 - PLATEAU_SPEED)) / GROWTH_S).powi(2).exp2()
}

#[test]
fn only_a_lasting_fall_of_a_wide_path_slows_the_growth() {
    let get_final_rate = |fall_duration_ms: u64| {
        let (mut encoder_rate, mut rate) = (EncoderRate::default(), 0.0);
        for time_ms in (0..15_000 + fall_duration_ms).step_by(100) {
            let is_low = (10_000..10_000 + fall_duration_ms).contains(&time_ms);
            let path_rate = if is_low { 20_000.0 } else { 1e6 };
            rate =
                encoder_rate.follow_path_rate(Instant::from_micros(time_ms * 1000), path_rate, is_low, f64::INFINITY);
        }
        rate
    };
    assert_eq!(get_final_rate(1500), 1e6 * FILL_RATIO);
    assert!(get_final_rate(8000) < 40_000.0);
}

#[test]
fn slow_first_train_slows_the_growth_only_if_it_met_a_limit() {
    let get_final_rate = |is_measured| {
        let mut encoder_rate = EncoderRate::default();
        let mut follow_rate = |time_ms: u64, path_rate, is_measured| {
            encoder_rate.follow_path_rate(Instant::from_micros(time_ms * 1000), path_rate, is_measured, f64::INFINITY)
        };
        follow_rate(0, 40_000.0, is_measured);
        (500..5000).step_by(100).fold(0.0, |_, time_ms| follow_rate(time_ms, 400_000.0, false))
    };
    assert_eq!(get_final_rate(false), 400_000.0 * MAX_UTILIZATION);
    assert!(get_final_rate(true) < 40_000.0);
}
