//! A sender's estimates of round trip, loss and bottleneck rate, and the token bucket that paces it.
//!
//! Loss is not a congestion signal. Every burst is a packet train, and how far the bottleneck spreads it out gives
//! the rate; a standing or overflowing queue lowers it to the delivery rate.

use std::time::Duration;

use blindrelay_proto::Instant;

use crate::congestion::PacketCounts;
use crate::packet::{ArrivalReport, Train, to_timestamp};
use crate::{Backoff, MediaProfile};

/// Rates are in bytes per second.
const INITIAL_RATE: f64 = 250_000.0;
const MAX_HINTED_RATE: f64 = 1_500_000.0;
const MIN_RATE: f64 = 6_000.0;
const MAX_RATE: f64 = 125_000_000.0;
/// The first burst fits the queue of a 500 kbit/s link.
const INITIAL_BURST_LENGTH: f64 = 12_000.0;
/// A burst fills at most this much of the bottleneck's queue.
const BURST_DURATION_S: f64 = 0.1;
/// A long queue is released once the bucket holds this share of a burst.
const RELEASE_BURST_SHARE: f64 = 0.6;
const MIN_BURST_LENGTH: f64 = 2_400.0;
const MAX_BURST_LENGTH: f64 = 128_000.0;
/// A train that is spread less than this may show jitter rather than a bottleneck.
const MIN_TRAIN_SPREAD_MS: u16 = 30;
/// A train of fewer bytes must be spread twice as much.
const LONG_TRAIN_LENGTH: u32 = 6_000;
/// A slow train shows jitter if another was twice as fast within this time plus a round trip.
const TRAIN_WINDOW: Duration = Duration::from_millis(400);
/// A first measurement needs this many spread trains in a row, because jitter spreads some.
const MIN_SPREAD_TRAIN_COUNT: u8 = 2;
/// Converts a train's bytes per millisecond to bytes per second, less a margin of 5%.
const TRAIN_RATE_FACTOR: f64 = 950.0;
/// One train raises the rate by at most this factor.
const MAX_RATE_INCREASE: f64 = 4.0;
/// The same for a train that a stall may have compressed.
const MAX_UNPROVEN_INCREASE: f64 = 1.1;
/// A lower bound within this factor of the measured rate confirms the bottleneck.
const CONFIRMATION_RATIO: f64 = 1.5;
/// A congested period lowers the rate by at least this factor, unless its trains were fast.
const CONGESTION_BACKOFF: f64 = 0.85;
/// An unmeasured rate doubles when a period without a queue delivered this share of it.
const DOUBLING_UTILIZATION: f64 = 0.6;
const STANDING_QUEUE_MS: u16 = 80;
/// Together with a queue, this much loss means that the queue overflows.
const OVERFLOW_LOSS: f64 = 0.4;
/// A period with fewer packets cannot show an overflow.
const MIN_OVERFLOW_PACKET_COUNT: f64 = 20.0;
const CONGESTION_PERIOD: Duration = Duration::from_millis(200);
/// The loss estimate covers about this much time.
const LOSS_WINDOW_S: f64 = 4.0;
/// Assumed with the weight of a few packets, which fades on a busy link, so that a new or quiet link protects its messages.
const PRIOR_LOSS: f64 = 0.15;
const PRIOR_COUNT: f64 = 10.0;
/// Redundancy stops growing here, so that repair cannot feed a collapse.
const MAX_PROTECTED_LOSS: f64 = 0.3;
/// The same limit during a backoff.
const MAX_BACKOFF_LOSS: f64 = 0.1;
const MAX_RTT: Duration = Duration::from_secs(3);

/// The reports since the last check for congestion.
#[derive(Default)]
struct Period {
    start: Instant,
    first_report: ArrivalReport,
    least_delay_ms: Option<u16>,
    greatest_delay_ms: u16,
    fastest_train: Train,
}

pub struct Path {
    rtt: Duration,
    /// The least recent sample; `None` before the first.
    base_rtt: Option<Duration>,
    /// Exponentially decayed packet counts.
    expected_weight: f64,
    lost_weight: f64,
    last_report: ArrivalReport,
    last_report_time: Instant,
    rate: f64,
    /// Whether `rate` is a measured bottleneck rather than a lower bound.
    is_rate_measured: bool,
    period: Period,
    /// The fastest train of about the last `TRAIN_WINDOW`, and its time.
    recent_train: (Train, Instant),
    /// Consecutive reports whose train was spread.
    spread_train_count: u8,
    /// Until this time a train may be a rate probe.
    probe_end: Instant,
    loss_sample: Option<PacketCounts>,
    tokens: f64,
    last_refill: Option<Instant>,
}

impl Path {
    /// `rtt` stands until the first report.
    pub fn new(rtt: Duration) -> Self {
        Self {
            rtt: rtt.min(MAX_RTT),
            base_rtt: None,
            expected_weight: 0.0,
            lost_weight: 0.0,
            last_report: ArrivalReport::default(),
            last_report_time: Instant::ZERO,
            rate: INITIAL_RATE,
            is_rate_measured: false,
            period: Period::default(),
            recent_train: Default::default(),
            spread_train_count: 0,
            probe_end: Instant::ZERO,
            loss_sample: None,
            tokens: INITIAL_BURST_LENGTH,
            last_refill: None,
        }
    }

    pub fn rtt(&self) -> Duration {
        self.rtt
    }

    pub fn base_rtt(&self) -> Duration {
        self.base_rtt.unwrap_or(self.rtt)
    }

    pub fn get_queue_delay(&self) -> Duration {
        self.rtt.saturating_sub(self.base_rtt())
    }

    pub fn loss(&self) -> f64 {
        let prior_count = (PRIOR_COUNT - self.expected_weight / 20.0).max(0.0);
        ((self.lost_weight + prior_count * PRIOR_LOSS) / (self.expected_weight + prior_count))
            .clamp(0.0, MAX_PROTECTED_LOSS)
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    pub fn is_rate_measured(&self) -> bool {
        self.is_rate_measured
    }

    /// Returns the loss that redundancy is computed for.
    pub fn get_protected_loss(&self, backoff: Backoff) -> f64 {
        if backoff.is_active() { self.loss().min(MAX_BACKOFF_LOSS) } else { self.loss() }
    }

    /// Returns the packets of the latest period, once.
    pub fn take_loss_sample(&mut self) -> Option<PacketCounts> {
        self.loss_sample.take()
    }

    /// Starts from the `rate` that the peer measured on another link, instead of probing up to it.
    pub fn apply_rate_hint(&mut self, rate: f64) {
        if !self.is_rate_measured && self.rate < rate.min(MAX_HINTED_RATE) {
            self.set_rate(rate.min(MAX_HINTED_RATE), false);
            self.tokens = self.get_burst_length();
        }
    }

    pub fn record_rate_probe(&mut self, now: Instant) {
        self.probe_end = now + TRAIN_WINDOW + self.rtt;
    }

    pub fn handle_report(&mut self, now: Instant, report: ArrivalReport, profile: MediaProfile) {
        if report.expected_count == 0 || report.expected_count < self.last_report.expected_count {
            return;
        }
        self.update_rtt(to_timestamp(now).wrapping_sub(report.echoed_timestamp) as i16);
        self.update_loss(now, &report);
        self.apply_train(now, report.train, self.compute_rate_limit(now, &report, profile));
        self.check_congestion(now, &report);
        self.last_report = report;
    }

    fn update_rtt(&mut self, sample_ms: i16) {
        let sample = Duration::from_millis(sample_ms.max(1) as u64).min(MAX_RTT);
        // One sample can at most double the estimate's target, so a stalled peer does not stretch every timer.
        self.rtt = match self.base_rtt {
            Some(_) => (self.rtt * 3 + sample.min(self.rtt * 2 + Duration::from_millis(100))) / 4,
            None => sample,
        };
        // It rises slowly, so that it follows a route change.
        self.base_rtt = Some(self.base_rtt.map_or(sample, |base_rtt| sample.min(base_rtt + Duration::from_millis(2))));
    }

    fn update_loss(&mut self, now: Instant, report: &ArrivalReport) {
        let expected_count = f64::from(report.expected_count - self.last_report.expected_count);
        let received_count = f64::from(report.received_count) - f64::from(self.last_report.received_count);
        let elapsed = (now - std::mem::replace(&mut self.last_report_time, now)).as_secs_f64();
        let decay = LOSS_WINDOW_S / (LOSS_WINDOW_S + elapsed);
        self.expected_weight = self.expected_weight * decay + expected_count;
        self.lost_weight = (self.lost_weight * decay + expected_count - received_count).max(0.0);
    }

    /// Returns the highest rate that the train of `report` may set. See `journal/stalls.md`.
    ///
    /// Packets that a stall held behind the bottleneck arrive together, and sending a backlog at their rate would
    /// overflow its queue. Such a train proves only that its bytes passed within its queue delay.
    fn compute_rate_limit(&self, now: Instant, report: &ArrivalReport, profile: MediaProfile) -> f64 {
        let max_rate = self.rate * MAX_RATE_INCREASE;
        // Under jitter, a lower limit would cost viewers video, and keep probes from bringing it back.
        if profile == MediaProfile::Viewer || now < self.probe_end {
            return max_rate;
        }
        let delay_ms = report.queue_delays_ms.map_or(0, |(_, greatest)| greatest).max(report.train.spread_ms);
        if !self.is_rate_measured && delay_ms < STANDING_QUEUE_MS {
            return max_rate;
        }
        let proven_rate = Train { spread_ms: delay_ms, ..report.train }.get_rate_bound();
        proven_rate.clamp(self.rate * MAX_UNPROVEN_INCREASE, max_rate)
    }

    /// A train sets the rate if the bottleneck spread it, and otherwise gives a lower bound.
    fn apply_train(&mut self, now: Instant, train: Train, rate_limit: f64) {
        if train.get_rate_bound() > self.recent_train.0.get_rate_bound()
            || now > self.recent_train.1 + TRAIN_WINDOW + self.rtt
        {
            self.recent_train = (train, now);
        }
        let is_spread = train.get_rate_bound() * 2.0 > self.recent_train.0.get_rate_bound()
            && train.spread_ms >= MIN_TRAIN_SPREAD_MS
            && (train.length >= LONG_TRAIN_LENGTH || train.spread_ms >= 2 * MIN_TRAIN_SPREAD_MS);
        if train.length > 0 {
            self.spread_train_count = if is_spread { self.spread_train_count.saturating_add(1) } else { 0 };
        }
        let is_conclusive = is_spread && (self.is_rate_measured || self.spread_train_count >= MIN_SPREAD_TRAIN_COUNT);
        let rate = if is_conclusive {
            f64::from(train.length) * TRAIN_RATE_FACTOR / f64::from(train.spread_ms)
        } else {
            train.get_rate_bound()
        };
        if is_conclusive || rate > self.rate {
            let rate = rate.min(rate_limit);
            self.set_rate(rate, is_conclusive || (self.is_rate_measured && rate < self.rate * CONFIRMATION_RATIO));
        }
    }

    /// Lowers the rate to what the path delivers if its queue overflowed, or never drained, during a whole period.
    fn check_congestion(&mut self, now: Instant, report: &ArrivalReport) {
        let period = &mut self.period;
        period.fastest_train = period.fastest_train.select_faster(report.train);
        if let Some((least, greatest)) = report.queue_delays_ms {
            period.least_delay_ms = Some(period.least_delay_ms.map_or(least, |delay| delay.min(least)));
            period.greatest_delay_ms = period.greatest_delay_ms.max(greatest);
        }
        if now < period.start + CONGESTION_PERIOD + self.rtt {
            return;
        }
        let period = std::mem::replace(period, Period { start: now, first_report: *report, ..Period::default() });
        let expected_count = f64::from(report.expected_count - period.first_report.expected_count);
        let received_count = f64::from(report.received_count.saturating_sub(period.first_report.received_count));
        let delivery_rate = f64::from(report.received_length.wrapping_sub(period.first_report.received_length))
            / (now - period.start).as_secs_f64();
        self.loss_sample = Some(PacketCounts { expected_count, received_count });
        let has_overflowed = period.greatest_delay_ms >= STANDING_QUEUE_MS
            && expected_count >= MIN_OVERFLOW_PACKET_COUNT
            && received_count < expected_count * (1.0 - OVERFLOW_LOSS);
        let has_standing_queue = period.least_delay_ms.is_some_and(|delay| delay >= STANDING_QUEUE_MS);
        // A longer route also looks like a standing queue, but its trains stay fast.
        let rate = (self.rate * CONGESTION_BACKOFF).min(delivery_rate).max(period.fastest_train.get_rate_bound() / 4.0);
        if period.first_report.expected_count > 0 && (has_overflowed || has_standing_queue) && rate < self.rate {
            self.set_rate(rate, true);
        } else if !self.is_rate_measured
            && period.greatest_delay_ms < MIN_TRAIN_SPREAD_MS
            && delivery_rate > self.rate * DOUBLING_UTILIZATION
        {
            // Trains are too short to show more than about 12 MB/s.
            self.set_rate(self.rate * 2.0, false);
        }
    }

    fn set_rate(&mut self, rate: f64, is_measured: bool) {
        (self.rate, self.is_rate_measured) = (rate.clamp(MIN_RATE, MAX_RATE), is_measured);
    }

    fn get_burst_length(&self) -> f64 {
        if self.last_report.expected_count == 0 && self.rate == INITIAL_RATE {
            return INITIAL_BURST_LENGTH;
        }
        (self.rate * BURST_DURATION_S).clamp(MIN_BURST_LENGTH, MAX_BURST_LENGTH)
    }

    pub fn refill_tokens(&mut self, now: Instant) {
        let elapsed = self.last_refill.replace(now).map_or(0.0, |last_refill| (now - last_refill).as_secs_f64());
        self.tokens = (self.tokens + elapsed * self.rate).min(self.get_burst_length());
    }

    /// Returns how many datagrams of `length` bytes may be sent now. The last one may overdraw the bucket.
    pub fn get_allowed_count(&self, length: usize) -> usize {
        (self.tokens / length as f64).ceil().max(0.0) as usize
    }

    pub fn consume_tokens(&mut self, length: usize) {
        self.tokens = (self.tokens - length as f64).max(-self.rate);
    }

    /// Returns when `queued_length` bytes, or most of a burst, may be sent. Waiting for that keeps bursts measurable.
    pub fn get_release_time(&self, queued_length: usize) -> Instant {
        let deficit = (queued_length as f64).min(self.get_burst_length() * RELEASE_BURST_SHARE) - self.tokens;
        self.last_refill.unwrap_or_default() + Duration::from_secs_f64(deficit.max(0.0) / self.rate)
    }
}
