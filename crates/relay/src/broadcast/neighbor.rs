//! What a worker knows about one publisher, parent or child of a broadcast.

use std::time::Duration;

use blindrelay_proto::timeouts::{
    HEARTBEAT_INTERVAL, MAX_RESUME_DURATION, RELAY_WITHHOLDING_TIMEOUT, SOURCE_TIMEOUT, TRIAL_DURATION,
};
use blindrelay_proto::{Bundle, Incarnation, Instant};
use blindrelay_session::FailoverReason;

use crate::admission::PeerRole;

/// Every viewer gets this key generation with its admission, so it needs no key update.
const FIRST_GENERATION: u64 = 1;
/// A key update leaves the publisher well before the first bundle of its generation, so it is overdue soon after that.
const KEY_UPDATE_TIMEOUT: Duration = HEARTBEAT_INTERVAL;

/// A publisher, parent or child.
pub struct Neighbor {
    pub role: PeerRole,
    pub added_at: Instant,
    /// Whether this is a publisher's standby link or a child. Any relay may connect as a child.
    pub is_standby: bool,
    /// The incarnation that the neighbor announced.
    pub offer: Option<Incarnation>,
    /// Whether this relay has subscribed to the neighbor.
    pub is_source: bool,
    /// Whether this relay has announced the current incarnation to the neighbor.
    pub has_sent_announcement: bool,
    /// Whether this relay has forwarded a request to the neighbor. No other neighbor may send replies.
    pub has_received_request: bool,
    /// When this relay repeats its subscription or announcement, while that has no effect.
    pub next_repeat: Option<Instant>,
    pub has_sent_bundle: bool,
    /// Whether this relay has sent `NewestBundle` to the neighbor.
    pub has_rollback_proof: bool,
    /// What this relay has last told a publisher with `SetIsolated`.
    pub has_reported_isolation: bool,
    /// The bundle interval that this relay has asked of a publisher, or 0.
    pub bundle_interval_ms: u16,
    /// The neighbor owes no key update before this generation.
    pub next_generation: u64,
    /// Whether it has sent a key update, and has withheld none since.
    pub has_sent_update: bool,
    /// Since when its bundles belong to a generation whose update it has not sent.
    lacks_keys_since: Option<Instant>,
    /// Whether its link loses heavily. This relay's own network may be the cause, so joiners had better use another.
    pub is_lossy: bool,
    /// When it last skipped bundles.
    last_gap: Option<Instant>,
    /// It does not count as a working source before this time, because it has skipped bundles repeatedly.
    pub gap_penalty_end: Instant,
    /// When the oldest hello was forwarded to it that no reply has followed.
    unanswered_since: Option<Instant>,
    /// Its replies count as withheld before this time, because viewers have rejected them.
    rejection_end: Instant,
    /// What it was withholding at its latest bundle.
    pub withholding: Option<FailoverReason>,
    /// The start and the end of the latest period in which it delivered the whole stream.
    pub delivery_period: Option<(Instant, Instant)>,
}

impl Neighbor {
    pub fn new(now: Instant, role: PeerRole) -> Self {
        Self {
            role,
            added_at: now,
            is_standby: role == PeerRole::Child,
            offer: None,
            is_source: false,
            has_sent_announcement: false,
            has_received_request: false,
            next_repeat: None,
            has_sent_bundle: false,
            has_rollback_proof: false,
            has_reported_isolation: false,
            bundle_interval_ms: 0,
            next_generation: 0,
            has_sent_update: false,
            lacks_keys_since: None,
            is_lossy: false,
            last_gap: None,
            gap_penalty_end: Instant::ZERO,
            unanswered_since: None,
            rejection_end: Instant::ZERO,
            withholding: None,
            delivery_period: None,
        }
    }

    /// Forgets what concerns the previous incarnation.
    pub fn reset(&mut self) {
        let Self { is_standby, offer, has_received_request, withholding, has_reported_isolation, .. } = *self;
        *self = Self {
            is_standby,
            offer,
            has_received_request,
            withholding,
            has_reported_isolation,
            ..Self::new(self.added_at, self.role)
        };
    }

    /// A cached bundle excludes all other copies and all earlier bundles, so a child must not send one unasked.
    pub fn may_supply(&self) -> bool {
        self.role != PeerRole::Child || self.is_source
    }

    /// Returns when the neighbor stops counting as a working source, unless it delivers more.
    pub fn get_delivery_end(&self) -> Option<Instant> {
        self.delivery_period.filter(|_| self.is_source).map(|(_, end)| end + SOURCE_TIMEOUT)
    }

    pub fn is_standby_publisher(&self) -> bool {
        self.role == PeerRole::Publisher && self.is_standby
    }

    pub fn is_delivering(&self, now: Instant) -> bool {
        self.get_delivery_end().is_some_and(|end| now < end)
    }

    pub fn record_delivery(&mut self, time: Instant) {
        self.delivery_period = match self.delivery_period {
            Some((start, end)) if time < end + SOURCE_TIMEOUT => Some((start, end.max(time))),
            _ => Some((time, time)),
        };
    }

    pub fn record_gap(&mut self, now: Instant) {
        if self.last_gap.is_some_and(|last_gap| now < last_gap + TRIAL_DURATION) {
            self.gap_penalty_end = now + TRIAL_DURATION;
        }
        self.last_gap = Some(now);
    }

    /// Records that a viewer's hello was forwarded to the neighbor.
    pub fn record_join(&mut self, now: Instant) {
        self.has_received_request = true;
        self.unanswered_since.get_or_insert(now);
    }

    /// Records a reply from the neighbor, and whether viewers have rejected its replies.
    pub fn record_reply(&mut self, now: Instant, is_rejected: bool) {
        self.unanswered_since = None;
        if is_rejected && self.role != PeerRole::Publisher {
            self.rejection_end = now + MAX_RESUME_DURATION;
        }
    }

    /// Returns what is overdue from the neighbor, which has sent `bundle` over a link with the round trip `rtt`.
    pub fn find_withholding(&mut self, now: Instant, bundle: &Bundle<'_>, rtt: Duration) -> Option<FailoverReason> {
        let has_keys = bundle.generation < self.next_generation.max(FIRST_GENERATION + 1);
        self.lacks_keys_since = if has_keys { None } else { self.lacks_keys_since.or(Some(now)) };
        if bundle.heartbeat.is_some_and(|heartbeat| heartbeat.pause_time.is_some() || heartbeat.admission_delay_ms > 0)
        {
            self.unanswered_since = None;
        }
        let is_overdue = |since: Option<Instant>, timeout| since.is_some_and(|since| now >= since + timeout + rtt);
        if is_overdue(self.lacks_keys_since, KEY_UPDATE_TIMEOUT) {
            Some(FailoverReason::WithheldKeys)
        } else {
            let lacks_replies =
                now < self.rejection_end || is_overdue(self.unanswered_since, RELAY_WITHHOLDING_TIMEOUT);
            lacks_replies.then_some(FailoverReason::WithheldSignals)
        }
    }

    /// Orders the sources, most preferred first. The publisher's uplink is the scarcest resource.
    pub fn get_cost(&self) -> u8 {
        match (self.is_standby, self.role) {
            (false, _) => 0,
            (true, PeerRole::Child) => 1,
            (true, _) => 2,
        }
    }
}
