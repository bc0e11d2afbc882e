//! The health of one link to a relay, and its comparison with another link.

mod loss;
mod reason;

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{
    MAX_ROUND_TRIP, MAX_SEND_INTERVAL, MAX_SILENCE_ALLOWANCE, PING_INTERVAL, PING_TIMEOUT, REPORT_TIMEOUT,
    SLOW_PING_DELAY, TRIAL_DURATION, VIEWER_STALL_TIMEOUT,
};
use blindrelay_transport::{LinkStatus, PacketCounts};

pub use self::loss::HEAVY_LOSS;
use self::loss::LossDetector;
pub use self::reason::FailoverReason;

/// A longer round trip is suspect.
const MAX_RTT: Duration = MAX_ROUND_TRIP.saturating_add(MAX_SEND_INTERVAL);
/// A link is better if it loses at most this share of what the other loses.
const MAX_LOSS_RATIO: f64 = 0.65;
/// The least stall timeout while media is arriving in part. On a thin link, a second copy would only delay the repair.
const REPAIR_STALL_TIMEOUT: Duration = Duration::from_millis(1600);
/// A reported defect lasts this long, which covers the time to the next bundle.
const DEFECT_DURATION: Duration = VIEWER_STALL_TIMEOUT;

/// An idle link sends pings until the chance that all of them were lost is below this, within the limit.
const FALSE_SILENCE_PROBABILITY: f64 = 1e-4;
const MAX_PING_COUNT: u32 = 9;
/// The loss that is assumed until it is measured.
const INITIAL_LOSS: f64 = 0.1;
const OVERLOAD_ALLOWANCE: Duration = MAX_SEND_INTERVAL;

/// What a monitor reads from its link.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LinkSample {
    pub last_received: Instant,
    pub ping_allowance: Duration,
    pub rtt: Duration,
    pub base_rtt: Duration,
    pub unanswered_since: Option<Instant>,
    pub has_incomplete_media: bool,
    pub is_path_overloaded: bool,
    /// The packets from the relay, and those to it.
    pub packet_counts: [PacketCounts; 2],
}

impl From<LinkStatus> for LinkSample {
    fn from(status: LinkStatus) -> Self {
        Self {
            last_received: status.last_received,
            ping_allowance: status.ping_allowance,
            rtt: status.rtt,
            base_rtt: status.base_rtt,
            unanswered_since: status.unanswered_since,
            has_incomplete_media: status.has_incomplete_media,
            is_path_overloaded: status.is_path_overloaded,
            packet_counts: [status.received, status.delivered],
        }
    }
}

/// Returns the extra time that a link on an overloaded path gets. Its packets are few and late, and a search would only
/// add to the overload.
fn get_overload_allowance(sample: &LinkSample) -> Duration {
    if sample.is_path_overloaded { OVERLOAD_ALLOWANCE } else { Duration::ZERO }
}

/// Follows one activated link, and finds the reason to suspect it.
pub(crate) struct LinkMonitor {
    /// The silence before the link's first ping.
    ping_delay: Duration,
    /// The last change of `ping_delay`. Earlier silence was measured against another timeout.
    ping_delay_changed_at: Instant,
    /// Whether the relay sends almost nothing but answers to pings, so that every ping is a chance of a false silence.
    pub is_idle: bool,
    /// The time without progress that is a stall. With `None`, only the first progress is expected.
    stall_timeout: Option<Duration>,
    sample: LinkSample,
    /// One for each direction.
    losses: [LossDetector; 2],
    pub activated_at: Instant,
    proven_at: Option<Instant>,
    last_progress: Instant,
    /// A failure that the owner suspects.
    declared_failure: Option<FailoverReason>,
    /// A lesser suspicion of the owner, with its expiry if it has one.
    defect: Option<(FailoverReason, Option<Instant>)>,
    /// The current failure and degradation, each with the start of the period in which there has been one.
    failure: Option<(FailoverReason, Instant)>,
    degradation: Option<(FailoverReason, Instant)>,
}

impl LinkMonitor {
    pub fn new(now: Instant, stall_timeout: Option<Duration>, sample: LinkSample) -> Self {
        Self {
            ping_delay: SLOW_PING_DELAY,
            ping_delay_changed_at: Instant::ZERO,
            stall_timeout,
            is_idle: false,
            sample,
            losses: Default::default(),
            activated_at: now,
            proven_at: None,
            last_progress: now,
            declared_failure: None,
            defect: None,
            failure: None,
            degradation: None,
        }
    }

    pub fn is_proven(&self) -> bool {
        self.proven_at.is_some()
    }

    pub fn ping_delay(&self) -> Duration {
        self.ping_delay
    }

    pub fn set_ping_delay(&mut self, now: Instant, ping_delay: Duration) {
        self.ping_delay = ping_delay;
        if !self.is_silent() {
            self.ping_delay_changed_at = now;
        }
    }

    pub fn is_path_overloaded(&self) -> bool {
        self.sample.is_path_overloaded
    }

    pub fn base_rtt(&self) -> Duration {
        self.sample.base_rtt
    }

    pub fn rtt(&self) -> Duration {
        self.sample.rtt
    }

    /// Returns the reason and the start of the suspicion at the latest [`update`](Self::update).
    pub fn suspicion(&self) -> Option<(FailoverReason, Instant)> {
        self.failure.or(self.degradation)
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    pub fn is_withholding(&self) -> bool {
        self.declared_failure.is_some()
    }

    /// Returns whether the link has omitted a layer in more than one batch.
    pub fn keeps_omitting(&self) -> bool {
        matches!((self.degradation, self.defect), (Some((_, since)), Some((FailoverReason::MissingLayer, Some(expiry)))) if expiry >= since + DEFECT_DURATION + MAX_SEND_INTERVAL / 2)
    }

    pub fn is_silent(&self) -> bool {
        matches!(self.failure, Some((FailoverReason::Silence, _)))
    }

    /// Records that the link has delivered something that was new at `time`.
    pub fn record_progress(&mut self, time: Instant) {
        self.last_progress = self.last_progress.max(time);
        self.proven_at.get_or_insert(self.last_progress);
    }

    /// Lets the current stall last one more timeout, counted from `now` at the latest.
    pub fn extend_stall_timeout(&mut self, now: Instant) {
        self.last_progress = now.min(self.last_progress + self.stall_timeout.unwrap_or_default());
    }

    /// Suspects the link until [`clear_suspicion`](Self::clear_suspicion).
    pub fn suspect(&mut self, reason: FailoverReason) {
        if reason.is_failure() {
            self.declared_failure = Some(reason);
        } else {
            self.defect = Some((reason, None));
        }
    }

    pub fn clear_suspicion(&mut self) {
        self.declared_failure = None;
        self.defect.take_if(|(_, expiry)| expiry.is_none());
    }

    /// Suspects the link for `DEFECT_DURATION`.
    pub fn record_defect(&mut self, now: Instant, reason: FailoverReason) {
        self.defect = Some((reason, Some(now + DEFECT_DURATION)));
    }

    /// Returns the time for the further pings that make a false silence of an idle link rare at its loss.
    fn get_loss_allowance(&self) -> Duration {
        if !self.is_idle {
            return Duration::ZERO;
        }
        let loss = self.estimate_loss().unwrap_or(INITIAL_LOSS);
        let ping_loss = 1.0 - (1.0 - loss).powi(2);
        let ping_count = (1..MAX_PING_COUNT).find(|count| ping_loss.powi(*count as i32) < FALSE_SILENCE_PROBABILITY);
        PING_INTERVAL * ping_count.unwrap_or(MAX_PING_COUNT).saturating_sub(2)
    }

    fn get_silence_time(&self, sample: &LinkSample) -> Instant {
        let first_ping =
            (sample.last_received + self.ping_delay + sample.ping_allowance).max(self.ping_delay_changed_at);
        // Only a ping brings a packet on an idle link, so that needs the whole round trip.
        let is_streaming = self.stall_timeout.is_some()
            && self.is_proven()
            && (sample.has_incomplete_media || sample.last_received < self.last_progress + MAX_SEND_INTERVAL);
        let max_allowance = if is_streaming { MAX_SILENCE_ALLOWANCE } else { Duration::MAX };
        let silence_time = first_ping
            + get_overload_allowance(sample)
            + self.get_loss_allowance()
            + PING_TIMEOUT
            + (sample.rtt * 3 / 2).min(max_allowance);
        // A relay that does not hear this side goes on sending for a while.
        let report_time =
            sample.unanswered_since.map(|since| since + REPORT_TIMEOUT + SLOW_PING_DELAY + sample.rtt * 2);
        report_time.map_or(silence_time, |report_time| report_time.min(silence_time))
    }

    fn get_stall_time(&self, sample: &LinkSample) -> Option<Instant> {
        let timeout = self.stall_timeout.or((!self.is_proven()).then_some(TRIAL_DURATION))?;
        let timeout = timeout + get_overload_allowance(sample) + sample.rtt.min(MAX_ROUND_TRIP) * 2;
        Some(self.last_progress + if sample.has_incomplete_media { timeout.max(REPAIR_STALL_TIMEOUT) } else { timeout })
    }

    /// Returns when the link fails unless it shows more life or progress.
    pub fn get_failure_time(&self) -> Instant {
        let silence_time = self.get_silence_time(&self.sample);
        self.get_stall_time(&self.sample).map_or(silence_time, |stall_time| stall_time.min(silence_time))
    }

    /// Returns why the link, whose current state is `sample`, is useless.
    pub fn find_failure(&self, now: Instant, sample: &LinkSample) -> Option<FailoverReason> {
        if now >= self.get_silence_time(sample) {
            Some(FailoverReason::Silence)
        } else if self.get_stall_time(sample).is_some_and(|stall_time| now >= stall_time) {
            Some(FailoverReason::Stall)
        } else {
            self.declared_failure
        }
    }

    fn find_degradation(&self, now: Instant) -> Option<FailoverReason> {
        if self.losses.iter().any(LossDetector::is_heavy) {
            return Some(FailoverReason::Loss);
        }
        let defect = self.defect.filter(|(_, expiry)| expiry.is_none_or(|expiry| now < expiry));
        (self.sample.rtt > MAX_RTT).then_some(FailoverReason::Delay).or(defect.map(|(reason, _)| reason))
    }

    /// Brings [`suspicion`](Self::suspicion) up to date with `sample`.
    pub fn update(&mut self, now: Instant, sample: LinkSample) {
        self.sample = sample;
        for (detector, counts) in self.losses.iter_mut().zip(sample.packet_counts) {
            detector.record_counts(counts.expected, counts.arrived);
        }
        let continue_period =
            |previous: Option<(FailoverReason, Instant)>, reason| (reason, previous.map_or(now, |(_, since)| since));
        self.failure = self.find_failure(now, &sample).map(|reason| continue_period(self.failure, reason));
        // A failed link delivers nothing that could show its defect.
        if self.failure.is_none() {
            self.degradation = self.find_degradation(now).map(|reason| continue_period(self.degradation, reason));
        }
    }

    /// Returns the loss of the worse direction, once enough packets have passed.
    pub fn estimate_loss(&self) -> Option<f64> {
        self.losses.iter().filter_map(LossDetector::estimate_loss).reduce(f64::max)
    }

    /// Returns whether the link has been measured, and is within the bounds of P5.
    pub fn is_measured_as_good(&self) -> bool {
        self.suspicion().is_none() && self.estimate_loss().is_some_and(|loss| loss < HEAVY_LOSS)
    }

    /// Returns whether the link has delivered for `TRIAL_DURATION`, without a defect in that time.
    pub fn is_flawless(&self, now: Instant) -> bool {
        let start = self.defect.and_then(|(_, expiry)| expiry).max(self.proven_at);
        self.is_proven() && self.suspicion().is_none() && start.is_some_and(|start| now >= start + TRIAL_DURATION)
    }

    /// Returns whether a link with the round trip `other_rtt` is clearly faster.
    pub fn is_slower_than(&self, other_rtt: Duration) -> bool {
        self.sample.rtt > other_rtt * 2
    }

    /// Returns whether this link works and has delivered about as much as `other`, so closing that loses nothing.
    pub fn has_caught_up_with(&self, other: &Self) -> bool {
        let is_level = self.last_progress + MAX_SEND_INTERVAL >= other.last_progress;
        self.is_proven() && !self.has_failed() && (self.stall_timeout.is_none() || is_level)
    }

    /// Returns why this link should be closed in favour of `other`, if `other` has shown that it is better.
    pub fn find_disadvantage(&self, now: Instant, other: &Self) -> Option<FailoverReason> {
        let (reason, since) = self.suspicion()?;
        let is_trial_over = other.proven_at.is_some_and(|proven_at| now >= proven_at + TRIAL_DURATION);
        let is_other_better = match reason {
            _ if !self.is_proven() && other.has_caught_up_with(self) => true,
            // After an outage of the own link, this relay answers within a round trip of the other.
            FailoverReason::Silence => {
                let recovery_time = other.activated_at + other.sample.rtt + MAX_SEND_INTERVAL;
                !other.is_silent() && now >= recovery_time.max(since + TRIAL_DURATION)
            }
            _ if !is_trial_over || !other.has_caught_up_with(self) => false,
            _ if reason.is_failure() => now >= since + TRIAL_DURATION / 2,
            _ if other.suspicion().is_some() => false,
            FailoverReason::Loss => (self.estimate_loss().zip(other.estimate_loss()))
                .is_some_and(|(loss, other_loss)| loss > HEAVY_LOSS && other_loss < loss * MAX_LOSS_RATIO),
            FailoverReason::Delay => self.is_slower_than(other.sample.rtt),
            _ => now >= since + TRIAL_DURATION / 2,
        };
        is_other_better.then_some(reason)
    }
}
