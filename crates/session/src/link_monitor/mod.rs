//! The health of one link to a relay, and its comparison with another link.

mod loss;
mod reason;

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{
    MAX_RESUME_DURATION, MAX_ROUND_TRIP, MAX_SEND_INTERVAL, MAX_SILENCE_ALLOWANCE, PING_INTERVAL, PING_TIMEOUT,
    REPORT_TIMEOUT, SLOW_PING_DELAY, SOURCE_TIMEOUT, TRIAL_DURATION, VIEWER_STALL_TIMEOUT,
};
use blindrelay_transport::{LinkStatus, PacketCounts};

pub use self::loss::HEAVY_LOSS;
use self::loss::LossDetector;
pub use self::reason::FailoverReason;

/// A longer round trip is suspect.
const MAX_RTT: Duration = MAX_ROUND_TRIP.saturating_add(MAX_SEND_INTERVAL);
/// The measured loss of a link within the bounds of P5 seldom exceeds this.
const MAX_TOLERATED_LOSS: f64 = 0.25;
const OVERFLOW_LOSS: f64 = 0.5;
/// A round trip that exceeds its minimum by more than this has a queue.
const MAX_JITTER: Duration = Duration::from_millis(30);
/// A link is better if it loses at most this share of what the other loses.
const MAX_LOSS_RATIO: f64 = 0.65;
/// The least stall timeout while media is arriving in part. On a thin link, a second copy would only delay the repair.
const REPAIR_STALL_TIMEOUT: Duration = Duration::from_millis(1600);
/// A defect ends once the link has delivered for this long without it.
const DEFECT_DURATION: Duration = VIEWER_STALL_TIMEOUT;
/// A defect degrades a link once it has lasted this long. By then the greetings of other relays show whether they share it.
const MIN_DEFECT_DURATION: Duration = SOURCE_TIMEOUT;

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
    pub receive_loss: f64,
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
            receive_loss: status.receive_loss,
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

/// A period of deficient or overdue deliveries.
#[derive(Clone, Copy)]
struct Defect {
    /// The reason of the latest one.
    reason: FailoverReason,
    start: Instant,
    /// The latest time at which it applied. A missing layer does so until the next delivery.
    latest: Instant,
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
    /// One for each direction, and one for their sum, which finds a loss in both directions twice as fast.
    losses: [LossDetector; 3],
    pub activated_at: Instant,
    proven_at: Option<Instant>,
    last_progress: Instant,
    /// The stall timeout counts from here.
    stall_start: Instant,
    /// A failure that the owner suspects.
    declared_failure: Option<FailoverReason>,
    defect: Option<Defect>,
    last_source_fault: Option<Instant>,
    /// The current failure and degradation, each with the start of the period in which there has been one.
    failure: Option<(FailoverReason, Instant)>,
    degradation: Option<(FailoverReason, Instant)>,
}

impl LinkMonitor {
    pub fn new(now: Instant, stall_timeout: Option<Duration>, sample: LinkSample) -> Self {
        Self {
            ping_delay: SLOW_PING_DELAY,
            ping_delay_changed_at: now,
            stall_timeout,
            is_idle: false,
            sample,
            losses: Default::default(),
            activated_at: now,
            proven_at: None,
            last_progress: now,
            stall_start: now,
            declared_failure: None,
            defect: None,
            last_source_fault: None,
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

    /// Returns whether the route takes at least `min_rtt`. On an overloaded path, that may be a queue.
    pub fn is_distant(&self, min_rtt: Duration) -> bool {
        self.sample.base_rtt >= min_rtt && !self.sample.is_path_overloaded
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

    /// Returns whether the link delivers badly, or did so before its current failure.
    pub fn is_degraded(&self) -> bool {
        self.degradation.is_some()
    }

    /// Returns whether the link loses most of the relay's packets, as it does when it overflows a policer.
    pub fn is_overflowing(&self) -> bool {
        self.has_heavy_loss() && self.sample.receive_loss > OVERFLOW_LOSS
    }

    /// Returns whether the link is degraded, and a fault of the relay's source does not explain that.
    pub fn has_bad_path(&self) -> bool {
        self.is_degraded() && (self.has_heavy_loss() || self.sample.rtt > MAX_RTT || !self.is_defect_upstream())
    }

    /// Returns whether the link is degraded, and its congestion controller has had the time to adapt: to the start of
    /// the link, and to heavy loss. An overflow of the own link has ended by then, and a trial would have prolonged it.
    pub fn is_lastingly_degraded(&self, now: Instant) -> bool {
        let is_lasting = |since| self.find_lasting_defect().is_some() || now >= since + MIN_DEFECT_DURATION;
        now >= self.activated_at + TRIAL_DURATION && self.degradation.is_some_and(|(_, since)| is_lasting(since))
    }

    pub fn is_silent(&self) -> bool {
        matches!(self.failure, Some((FailoverReason::Silence, _)))
    }

    /// Returns whether the relay answers, but delivers nothing new.
    pub fn is_stalled(&self) -> bool {
        matches!(self.failure, Some((FailoverReason::Stall, _)))
    }

    /// Records that the link has delivered something that was new at `time`.
    pub fn record_progress(&mut self, time: Instant) {
        self.last_progress = self.last_progress.max(time);
        self.stall_start = self.stall_start.max(time);
        self.proven_at.get_or_insert(self.last_progress);
    }

    /// Records the relay's report of a fault of its source. A defect may then last `MAX_RESUME_DURATION`, and a stall
    /// that the link itself does not explain one more timeout, counted from `now` at the latest.
    /// Only progress renews that allowance.
    pub fn record_source_fault(&mut self, now: Instant) {
        let is_renewed = self.last_source_fault.is_none_or(|time| time < self.last_progress);
        if is_renewed && self.is_proven() && !self.has_failed() && !self.is_repairing(&self.sample) {
            self.stall_start = now.min(self.stall_start + self.stall_timeout.unwrap_or_default());
        }
        self.last_source_fault = Some(now);
    }

    /// Counts the stall timeout from `now`, although nothing has been delivered.
    pub fn restart_stall_timeout(&mut self, now: Instant) {
        self.stall_start = now;
    }

    /// Returns whether the relay has reported a fault of its source that explains the link's defect.
    pub fn is_defect_upstream(&self) -> bool {
        self.defect.zip(self.last_source_fault).is_some_and(|(defect, time)| time + DEFECT_DURATION >= defect.start)
    }

    /// Treats the link as failed until [`clear_suspicion`](Self::clear_suspicion).
    pub fn suspect(&mut self, reason: FailoverReason) {
        self.declared_failure = Some(reason);
    }

    pub fn clear_suspicion(&mut self) {
        self.declared_failure = None;
    }

    /// Records a deficient delivery.
    pub fn record_defect(&mut self, now: Instant, reason: FailoverReason) {
        let start = self.defect.map_or(now, |defect| defect.start);
        self.defect = Some(Defect { reason, start, latest: now });
    }

    /// Returns whether a defect has begun or is about to end, so that the passing of time alone can change the suspicion.
    pub fn has_defect(&self) -> bool {
        self.defect.is_some()
    }

    fn update_defect(&mut self, now: Instant) {
        if self.stall_timeout.is_none() {
            self.defect.take_if(|defect| now >= defect.latest + DEFECT_DURATION);
            return;
        }
        match &mut self.defect {
            Some(defect) if self.last_progress <= defect.latest && defect.reason == FailoverReason::MissingLayer => {
                defect.latest = now;
            }
            Some(defect) if self.last_progress >= defect.latest + DEFECT_DURATION => self.defect = None,
            _ => {}
        }
        // Media arrives in part. That takes long on a slow link too, but on a lossy one it may never become whole.
        let is_overdue =
            self.get_progress_timeout(&self.sample).is_some_and(|timeout| now >= self.last_progress + timeout);
        if is_overdue && self.failure.is_none() && self.sample.receive_loss > MAX_TOLERATED_LOSS {
            self.record_defect(now, FailoverReason::Lag);
        }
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

    /// Returns the time after which the next progress is overdue.
    fn get_progress_timeout(&self, sample: &LinkSample) -> Option<Duration> {
        let timeout = self.stall_timeout.or((!self.is_proven()).then_some(TRIAL_DURATION))?;
        Some(timeout + get_overload_allowance(sample) + sample.rtt.min(MAX_ROUND_TRIP) * 2)
    }

    fn get_stall_time(&self, sample: &LinkSample) -> Option<Instant> {
        let timeout = self.get_progress_timeout(sample)?;
        Some(self.stall_start + if self.is_repairing(sample) { timeout.max(REPAIR_STALL_TIMEOUT) } else { timeout })
    }

    /// Returns whether the link itself explains a stall.
    fn is_repairing(&self, sample: &LinkSample) -> bool {
        let is_lossy = sample.is_path_overloaded && sample.receive_loss > MAX_TOLERATED_LOSS;
        sample.has_incomplete_media || is_lossy || self.has_heavy_loss()
    }

    /// Returns when the link becomes suspect unless it shows more life or progress.
    pub fn get_failure_time(&self) -> Instant {
        let silence_time = self.get_silence_time(&self.sample);
        self.get_progress_timeout(&self.sample)
            .map_or(silence_time, |timeout| silence_time.min(self.last_progress + timeout))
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

    fn has_heavy_loss(&self) -> bool {
        self.losses.iter().any(LossDetector::is_heavy)
    }

    fn find_lasting_defect(&self) -> Option<Defect> {
        self.defect.filter(|defect| defect.latest >= defect.start + MIN_DEFECT_DURATION)
    }

    fn find_degradation(&self) -> Option<FailoverReason> {
        if self.has_heavy_loss() {
            Some(FailoverReason::Loss)
        } else if self.sample.rtt > MAX_RTT {
            Some(FailoverReason::Delay)
        } else {
            self.find_lasting_defect().map(|defect| defect.reason)
        }
    }

    /// Brings [`suspicion`](Self::suspicion) up to date with `sample`.
    pub fn update(&mut self, now: Instant, sample: LinkSample) {
        self.sample = sample;
        let [inbound, outbound] = sample.packet_counts;
        // A stream has enough packets in one direction.
        let total = self.stall_timeout.is_none().then_some(PacketCounts {
            expected: inbound.expected + outbound.expected,
            arrived: inbound.arrived + outbound.arrived,
        });
        for (detector, counts) in self.losses.iter_mut().zip([inbound, outbound].into_iter().chain(total)) {
            detector.record_counts(counts.expected, counts.arrived);
        }
        let continue_period =
            |previous: Option<(FailoverReason, Instant)>, reason| (reason, previous.map_or(now, |(_, since)| since));
        self.failure = self.find_failure(now, &sample).map(|reason| continue_period(self.failure, reason));
        self.update_defect(now);
        // A failed link delivers nothing that could show its loss or its delay.
        if self.failure.is_none() {
            self.degradation = self.find_degradation().map(|reason| continue_period(self.degradation, reason));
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

    /// Returns whether the link has delivered for `TRIAL_DURATION`, without a defect in that time or heavy loss.
    pub fn is_flawless(&self, now: Instant) -> bool {
        let start = self.proven_at.map(|time| self.defect.map_or(time, |defect| time.max(defect.latest)));
        self.suspicion().is_none()
            && self.estimate_loss().is_none_or(|loss| loss < HEAVY_LOSS)
            && start.is_some_and(|start| now >= start + TRIAL_DURATION)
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
        if reason == FailoverReason::Silence {
            // After an outage of the own link, this relay answers within a round trip of the other.
            let recovery_time = other.activated_at + other.sample.rtt + MAX_SEND_INTERVAL;
            return (!other.is_silent() && now >= recovery_time.max(since + TRIAL_DURATION)).then_some(reason);
        }
        // An overflow of the own link would delay both links alike, so this needs no measurement of the other's loss.
        let is_much_slower =
            self.is_slower_than(other.sample.rtt) && self.sample.rtt > other.sample.rtt + MAX_SEND_INTERVAL;
        if self.is_idle && self.has_heavy_loss() && is_much_slower && other.is_proven() && other.suspicion().is_none() {
            return Some(FailoverReason::Loss);
        }
        let since = self.degradation.map_or(since, |(_, start)| start.min(since));
        let trial_end = (other.proven_at? + TRIAL_DURATION).max(since + TRIAL_DURATION / 2);
        if now < trial_end || !other.has_caught_up_with(self) {
            return None;
        }
        if self.has_failed() {
            return Some(reason);
        }
        if other.is_degraded() {
            return None;
        }
        let is_lossier = |(loss, other_loss)| loss > HEAVY_LOSS && other_loss < loss * MAX_LOSS_RATIO;
        // An idle link with a queue shares it with this link, whose loss is then the own link's overflow.
        let shares_queue = self.stall_timeout.is_none() && other.sample.rtt > other.sample.base_rtt + MAX_JITTER;
        if self.has_heavy_loss()
            && !shares_queue
            && self.estimate_loss().zip(other.estimate_loss()).is_some_and(is_lossier)
        {
            return Some(FailoverReason::Loss);
        }
        if self.sample.rtt > MAX_RTT && self.is_slower_than(other.sample.rtt) {
            return Some(FailoverReason::Delay);
        }
        let defect = self.find_lasting_defect()?;
        // A relay that repairs its source in time keeps its viewers, which the trial serves meanwhile.
        let repair_end = defect.start + if self.is_defect_upstream() { MAX_RESUME_DURATION } else { Duration::ZERO };
        // A policer, or a link that is almost wide enough, carries a trial for a second.
        let trial_end = trial_end.max(other.activated_at + TRIAL_DURATION * 2);
        (defect.latest >= trial_end.max(repair_end)).then_some(defect.reason)
    }
}

#[test]
fn publisher_leaves_a_lossy_link_at_once_only_for_a_much_faster_one() {
    let now = Instant::from_micros(60_000_000);
    let create_monitor = |rtt_ms, counts| {
        let rtt = Duration::from_millis(rtt_ms);
        let sample =
            LinkSample { last_received: now, rtt, base_rtt: rtt, packet_counts: [counts; 2], ..LinkSample::default() };
        let mut monitor = LinkMonitor { is_idle: true, ..LinkMonitor::new(now, None, sample) };
        monitor.record_progress(now);
        monitor.update(now, sample);
        monitor
    };
    for (arrived, rtt_ms, standby_rtt_ms, expected) in
        [(200, 600, 150, Some(FailoverReason::Loss)), (400, 600, 150, None), (200, 600, 350, None), (200, 60, 20, None)]
    {
        let ingest = create_monitor(rtt_ms, PacketCounts { expected: 500, arrived });
        let standby = create_monitor(standby_rtt_ms, PacketCounts::default());
        assert_eq!(ingest.find_disadvantage(now, &standby), expected, "arrived = {arrived}, rtt_ms = {rtt_ms}");
    }
}
