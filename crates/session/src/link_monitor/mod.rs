//! The condition of one link to a relay, and its comparison with another link.
//!
//! A link's *lag* is the time since it last delivered something that was new. A link that lags beyond its timeout, or
//! answers no ping, has *failed*. One that delivers, but with omissions, heavy loss or a long delay, is *degraded*.

mod loss;
mod reason;

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{
    MAX_KEYFRAME_AGE, MAX_RESUME_DURATION, MAX_ROUND_TRIP, MAX_SEND_INTERVAL, MAX_SILENCE_ALLOWANCE, PING_INTERVAL,
    PING_TIMEOUT, REPORT_TIMEOUT, SLOW_PING_DELAY, SOURCE_TIMEOUT, TRIAL_DURATION, VIEWER_STALL_TIMEOUT,
};
use blindrelay_transport::LinkStatus;

pub use self::loss::HEAVY_LOSS;
use self::loss::LossDetector;
pub use self::reason::FailoverReason;

/// A longer round trip is a degradation.
pub const MAX_RTT: Duration = MAX_ROUND_TRIP.saturating_add(MAX_SEND_INTERVAL);
/// The measured loss of a link within the bounds of P5 seldom exceeds this.
pub const MAX_TOLERATED_LOSS: f64 = 0.25;
/// A link is better if it loses at most this share of what the other loses.
const MAX_LOSS_RATIO: f64 = 0.65;
/// A link without media sends pings until the chance that all of them were lost is below this.
const FALSE_SILENCE_PROBABILITY: f64 = 1e-4;
/// The same for a silence that another node has found too, on its own path to the relay.
const FALSE_CONFIRMED_SILENCE_PROBABILITY: f64 = 0.05;

/// A reason for suspicion, and the start of the period in which there has been one.
pub type Suspicion = Option<(FailoverReason, Instant)>;

/// A period of deficient deliveries. It ends after `VIEWER_STALL_TIMEOUT` of complete ones.
#[derive(Clone, Copy)]
struct Defect {
    reason: FailoverReason,
    start: Instant,
    /// The latest time at which it applied. A missing layer does so until the next delivery.
    latest: Instant,
}

pub(crate) struct LinkMonitor {
    pub status: LinkStatus,
    pub activated_at: Instant,
    /// The time of the first progress.
    pub proven_at: Option<Instant>,
    /// The lag is counted from here, unless the link has made progress since.
    pub stall_start: Instant,
    /// A failure that the owner suspects.
    pub declared_failure: Option<FailoverReason>,
    pub failure: Suspicion,
    /// It is retained during a failure, because a failed link shows neither its loss nor its delay.
    pub degradation: Suspicion,
    pub last_progress: Instant,
    /// When another node last reported that the relay is silent. A later packet refutes that.
    pub silence_report_time: Instant,
    /// When another link of the owner last had a queue, which is then probably that of the own link.
    pub last_shared_queue: Instant,
    /// With `None`, only the first progress is expected.
    stall_timeout: Option<Duration>,
    /// Whether the relay sends almost nothing but answers to pings, so that every ping is a chance of a false silence.
    is_idle: bool,
    /// The silence before the first ping, and when that was set.
    ping_delay: (Duration, Instant),
    /// One for each direction, and one for their sum, which finds a loss in both directions twice as fast.
    losses: [LossDetector; 3],
    defect: Option<Defect>,
    last_source_fault: Option<Instant>,
    /// How much later than usual the newest stall counts, because the relay has many viewers.
    pub crowd_delay: Duration,
    /// Whether the link replaces a silent one. A relay that takes over a crowd starts their video at the next keyframe. A trial
    /// could start it no sooner, and its audio would overtake that keyframe (I6).
    pub is_resumption: bool,
}

impl LinkMonitor {
    pub fn new(now: Instant, stall_timeout: Option<Duration>, is_idle: bool, status: LinkStatus) -> Self {
        Self {
            status,
            activated_at: now,
            proven_at: None,
            stall_start: now,
            declared_failure: None,
            failure: None,
            degradation: None,
            last_progress: now,
            silence_report_time: Instant::ZERO,
            last_shared_queue: Instant::ZERO,
            stall_timeout,
            is_idle,
            ping_delay: (Duration::ZERO, now),
            losses: Default::default(),
            defect: None,
            last_source_fault: None,
            crowd_delay: Duration::ZERO,
            is_resumption: false,
        }
    }

    pub fn is_proven(&self) -> bool {
        self.proven_at.is_some()
    }

    pub fn is_silent(&self) -> bool {
        matches!(self.failure, Some((FailoverReason::Silence, _)))
    }

    /// Returns whether the link answers pings, but has failed otherwise.
    pub fn is_stalled(&self) -> bool {
        self.failure.is_some() && !self.is_silent()
    }

    pub fn get_suspicion(&self) -> Suspicion {
        self.failure.or(self.degradation)
    }

    pub fn has_defect(&self) -> bool {
        self.defect.is_some()
    }

    /// Returns whether the link is degraded, and a fault of the relay's source does not explain that.
    pub fn has_bad_path(&self) -> bool {
        self.degradation.is_some_and(|(reason, _)| {
            matches!(reason, FailoverReason::Loss | FailoverReason::Delay) || !self.is_defect_upstream()
        })
    }

    /// Returns whether the link is degraded, and its congestion controller has had the time to adapt: to the start of
    /// the link, and to heavy loss. An overflow of the own link has ended by then, and a trial would have prolonged it.
    pub fn is_lastingly_degraded(&self, now: Instant) -> bool {
        let is_lasting = |(_, since)| self.find_lasting_defect().is_some() || now >= since + SOURCE_TIMEOUT;
        let awaits_keyframe = self.is_resumption && matches!(self.degradation, Some((FailoverReason::MissingLayer, _)));
        let start_duration = if awaits_keyframe { MAX_KEYFRAME_AGE + MAX_SEND_INTERVAL } else { TRIAL_DURATION };
        now >= self.activated_at + start_duration && self.degradation.is_some_and(is_lasting)
    }

    /// Returns whether the link has delivered for `TRIAL_DURATION`, without a defect in that time or heavy loss.
    pub fn is_stable(&self, now: Instant) -> bool {
        let start = self.proven_at.map(|time| self.defect.map_or(time, |defect| time.max(defect.latest)));
        self.get_suspicion().is_none()
            && self.estimate_loss().is_none_or(|loss| loss < HEAVY_LOSS)
            && start.is_some_and(|start| now >= start + TRIAL_DURATION)
    }

    /// Returns the loss of the worse direction, once enough packets have passed.
    pub fn estimate_loss(&self) -> Option<f64> {
        self.losses.iter().filter_map(LossDetector::estimate_loss).reduce(f64::max)
    }

    /// Returns whether `ping_delay` is a change. Earlier silence was measured against another timeout. A silent link
    /// keeps its delay, because only the answer to a ping can end its failure.
    pub fn set_ping_delay(&mut self, now: Instant, ping_delay: Duration) -> bool {
        let has_changed = self.ping_delay.0 != ping_delay && !self.is_silent();
        if has_changed {
            self.ping_delay = (ping_delay, now);
        }
        has_changed
    }

    /// Records that the link has delivered something that was new at `time`.
    pub fn record_progress(&mut self, time: Instant) {
        self.last_progress = self.last_progress.max(time);
        self.stall_start = self.stall_start.max(time);
        self.proven_at.get_or_insert(self.last_progress);
    }

    /// Records the relay's report of a fault of its source. A stall that the link itself does not explain may then last
    /// one more timeout, counted from `now` at the latest. Only progress renews that allowance, to which `crowd_delay` is added.
    pub fn record_source_fault(&mut self, now: Instant, crowd_delay: Duration) {
        let is_renewed = self.last_source_fault.replace(now).is_none_or(|time| time < self.last_progress);
        if is_renewed && self.is_proven() && self.failure.is_none() && !self.is_repairing(&self.status) {
            self.stall_start = now.min(self.stall_start + self.stall_timeout.unwrap_or_default()) + crowd_delay;
            self.crowd_delay = crowd_delay;
        }
    }

    pub fn record_defect(&mut self, now: Instant, reason: FailoverReason) {
        self.defect = Some(Defect { reason, start: self.defect.map_or(now, |defect| defect.start), latest: now });
    }

    pub fn is_defect_upstream(&self) -> bool {
        self.defect
            .zip(self.last_source_fault)
            .is_some_and(|(defect, time)| time + VIEWER_STALL_TIMEOUT >= defect.start)
    }

    /// By `SOURCE_TIMEOUT`, the greetings of other relays show whether they share the defect.
    fn find_lasting_defect(&self) -> Option<Defect> {
        self.defect.filter(|defect| defect.latest >= defect.start + SOURCE_TIMEOUT)
    }

    /// Returns whether a layer has been missing for long, even if `degradation` names loss or delay.
    pub fn lacks_layer(&self) -> bool {
        self.find_lasting_defect().is_some_and(|defect| defect.reason == FailoverReason::MissingLayer)
    }

    /// Returns whether the link's round trip exceeds `rtt` by far.
    pub fn is_slower_than(&self, rtt: Duration) -> bool {
        self.status.rtt > (rtt * 2).max(rtt + MAX_SEND_INTERVAL)
    }

    fn has_heavy_loss(&self) -> bool {
        self.losses.iter().any(LossDetector::is_heavy)
    }

    /// Returns whether the link itself explains a lag.
    fn is_repairing(&self, status: &LinkStatus) -> bool {
        let is_lossy = status.is_path_overloaded && status.receive_loss > MAX_TOLERATED_LOSS;
        status.has_incomplete_media || is_lossy || self.has_heavy_loss()
    }

    /// Returns when the answer to the first ping is overdue, unless another packet arrives.
    pub fn get_answer_deadline(&self, status: &LinkStatus) -> Instant {
        let ping_delay = (self.ping_delay.0 + status.ping_allowance).saturating_sub(status.ping_lead);
        let first_ping = (status.last_received + ping_delay).max(self.ping_delay.1);
        // Only a ping brings a packet on a link without media, so that needs the whole round trip.
        let is_streaming = self.stall_timeout.is_some()
            && self.is_proven()
            && (status.has_incomplete_media || status.last_received < self.last_progress + MAX_SEND_INTERVAL);
        let answer_delay = (status.rtt * 3 / 2).min(if is_streaming { MAX_SILENCE_ALLOWANCE } else { Duration::MAX });
        first_ping + get_overload_allowance(status) + answer_delay
    }

    fn get_silence_time(&self, status: &LinkStatus) -> Instant {
        let loss = if self.is_idle { self.estimate_loss().unwrap_or(0.1) } else { 0.0 };
        let is_confirmed = self.silence_report_time > status.last_received;
        let max_probability =
            if is_confirmed { FALSE_CONFIRMED_SILENCE_PROBABILITY } else { FALSE_SILENCE_PROBABILITY };
        let ping_count = (2..9).find(|count| (1.0 - (1.0 - loss).powi(2)).powi(*count) < max_probability);
        let ping_duration = PING_TIMEOUT + PING_INTERVAL * (ping_count.unwrap_or(9) as u32 - 2);
        let silence_time = self.get_answer_deadline(status) + ping_duration;
        // A relay that does not hear this side goes on sending for a while.
        let report_time =
            status.unanswered_since.map(|since| since + REPORT_TIMEOUT + SLOW_PING_DELAY + status.rtt * 2);
        report_time.map_or(silence_time, |report_time| report_time.min(silence_time))
    }

    fn get_max_lag(&self, status: &LinkStatus) -> Option<Duration> {
        let timeout = self.stall_timeout.or((!self.is_proven()).then_some(TRIAL_DURATION))?;
        Some(timeout + get_overload_allowance(status) + status.rtt.min(MAX_ROUND_TRIP) * 2)
    }

    /// Returns when the link becomes suspect unless a packet or progress arrives.
    pub fn get_failure_time(&self) -> Instant {
        let lag_time = self.get_max_lag(&self.status).map_or(Instant::MAX, |max_lag| self.last_progress + max_lag);
        lag_time.min(self.get_silence_time(&self.status))
    }

    /// Returns why the link, whose current state is `status`, is useless.
    pub fn find_failure(&self, now: Instant, status: &LinkStatus) -> Option<FailoverReason> {
        // On a narrow link, a second copy would only delay the repair. That gets half of P5's bound.
        let repair_duration = if self.is_repairing(status) { MAX_RESUME_DURATION / 2 } else { Duration::ZERO };
        // The timeout may grow after its expiry, as when another link finds an overload. Only a packet ends a silence.
        let is_still_silent = self.is_silent() && status.last_received <= self.status.last_received;
        if is_still_silent || now >= self.get_silence_time(status) {
            Some(FailoverReason::Silence)
        } else if self.get_max_lag(status).is_some_and(|max_lag| now >= self.stall_start + max_lag.max(repair_duration))
        {
            Some(FailoverReason::Stall)
        } else {
            self.declared_failure
        }
    }

    /// Brings `failure` and `degradation` up to date with `status`. A failure lasts until the link is level with
    /// `newest_progress`, which is that of all links.
    pub fn update(&mut self, now: Instant, status: LinkStatus, newest_progress: Instant) {
        let [inbound, outbound] = [status.received, status.delivered];
        self.losses[0].record_counts(inbound.expected, inbound.arrived);
        self.losses[1].record_counts(outbound.expected, outbound.arrived);
        if self.stall_timeout.is_none() {
            self.losses[2].record_counts(inbound.expected + outbound.expected, inbound.arrived + outbound.arrived);
        }
        let continue_period = |previous: Suspicion, reason| (reason, previous.map_or(now, |(_, since)| since));
        let is_behind = self.failure.is_some() && !self.is_level(newest_progress);
        let failure = self.find_failure(now, &status).or(is_behind.then_some(FailoverReason::Stall));
        self.failure = failure.map(|reason| continue_period(self.failure, reason));
        self.status = status;

        let last_progress = if self.stall_timeout.is_some() { self.last_progress } else { now };
        self.defect.take_if(|defect| last_progress >= defect.latest + VIEWER_STALL_TIMEOUT);
        if let Some(Defect { reason: FailoverReason::MissingLayer, latest, .. }) = &mut self.defect
            && last_progress <= *latest
        {
            *latest = now;
        }
        if self.failure.is_some() {
            return;
        }
        // Media arrives in part. That takes long on a slow link too, but on a lossy one it may never become whole.
        let is_overdue = self.get_max_lag(&status).is_some_and(|max_lag| now >= last_progress + max_lag);
        if is_overdue && status.receive_loss > MAX_TOLERATED_LOSS {
            self.record_defect(now, FailoverReason::Lag);
        }
        self.degradation = (self.has_heavy_loss().then_some(FailoverReason::Loss))
            .or((status.rtt > MAX_RTT).then_some(FailoverReason::Delay))
            .or(self.find_lasting_defect().map(|defect| defect.reason))
            .map(|reason| continue_period(self.degradation, reason));
    }

    /// Returns whether this link works and has delivered about as much as `other`, so closing that loses nothing.
    pub fn has_caught_up_with(&self, other: &Self) -> bool {
        self.is_proven() && self.failure.is_none() && self.is_level(other.last_progress)
    }

    fn is_level(&self, other_progress: Instant) -> bool {
        self.stall_timeout.is_none() || self.last_progress + MAX_SEND_INTERVAL >= other_progress
    }

    /// Returns why this link should be closed in favour of `other`, if `other` has shown that it is better.
    pub fn find_disadvantage(&self, now: Instant, other: &Self) -> Option<FailoverReason> {
        let (reason, since) = self.get_suspicion()?;
        if reason == FailoverReason::Silence {
            // After an outage of the own link, this relay answers within a round trip of the other.
            let recovery_time = other.activated_at + other.status.rtt + MAX_SEND_INTERVAL;
            return (!other.is_silent() && now >= recovery_time.max(since + TRIAL_DURATION)).then_some(reason);
        }
        let since = self.degradation.map_or(since, |(_, start)| start.min(since));
        let trial_end = (other.proven_at? + TRIAL_DURATION).max(since + TRIAL_DURATION / 2);
        if now < trial_end || !other.has_caught_up_with(self) {
            return None;
        }
        if self.failure.is_some() {
            return Some(reason);
        }
        if other.degradation.is_some() {
            return None;
        }
        // A queue of the own link would delay both links alike.
        let is_slower = self.is_slower_than(other.status.rtt);
        // A link without media that has a queue shares it with this link, whose loss is then the own link's overflow.
        let shares_queue = self.stall_timeout.is_none() && other.status.rtt > other.status.base_rtt + PING_INTERVAL;
        // An overflow of a publisher's uplink ends when its rate falls, and the few packets after that hardly lower the estimate.
        let has_loss_ended = self.is_idle
            && self.last_shared_queue + TRIAL_DURATION >= since
            && !self.losses.iter().any(LossDetector::is_ongoing);
        let is_lossier = |(loss, other_loss)| {
            loss > HEAVY_LOSS && other_loss < loss * MAX_LOSS_RATIO && !shares_queue && !has_loss_ended
        };
        match reason {
            FailoverReason::Loss | FailoverReason::Delay if is_slower => return Some(reason),
            FailoverReason::Loss if self.estimate_loss().zip(other.estimate_loss()).is_some_and(is_lossier) => {
                return Some(reason);
            }
            _ => {}
        }
        let defect = self.find_lasting_defect()?;
        // A relay that repairs its source in time keeps its viewers, which the trial serves meanwhile.
        let repair_end = defect.start + if self.is_defect_upstream() { MAX_RESUME_DURATION } else { Duration::ZERO };
        // A policer, or a link that is almost wide enough, carries a trial for a second.
        (defect.latest >= trial_end.max(repair_end).max(other.activated_at + TRIAL_DURATION * 2))
            .then_some(defect.reason)
    }
}

/// Returns the extra time that a link on an overloaded path gets. Its packets are few and late, and a search would only
/// add to the overload.
fn get_overload_allowance(status: &LinkStatus) -> Duration {
    if status.is_path_overloaded { MAX_SEND_INTERVAL } else { Duration::ZERO }
}
