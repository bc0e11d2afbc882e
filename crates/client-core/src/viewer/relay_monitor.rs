//! Judges a viewer's relays by what they deliver, and chooses the one that carries its signals.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindrelay_e2ee::BroadcastReceiver;
use blindrelay_proto::timeouts::{MAX_SEND_INTERVAL, VIEWER_KEY_TIMEOUT, VIEWER_WITHHOLDING_TIMEOUT};
use blindrelay_proto::{Bundle, Instant, Now};
use blindrelay_session::message::Message;
use blindrelay_session::{FailoverReason, MessageEndpoint, RelaySelector, StreamMonitor, VideoNeed};
use blindrelay_transport::LinkId;

use crate::relay_connection::RelayConnection;

/// The timeout for an admission is this many times longer after a publisher's restart or pause, when the whole
/// audience asks at once.
const CROWD_FACTOR: u32 = 3;
/// The timeout doubles after every second relay that brought no admission or key, this many times at most.
const MAX_TIMEOUT_EXPONENT: u32 = 3;
/// A report of a pause that is older by the wall clocks may be a replay. They count whole seconds.
const MAX_PAUSE_REPORT_AGE: Duration = Duration::from_secs(2);

/// Repair, headers and the copy from the suspect link need this much beside a trial's audio and lowest rendition.
const TRIAL_HEADROOM: f64 = 1.3;
const MIN_TRIAL_KBPS: f64 = 400.0;
/// The bytes per second that a trial needs until a bundle has stated the stream's rate.
pub const INITIAL_TRIAL_RATE: f64 = 200_000.0;
/// A joiner starts with the audio alone only after this time, unless it knows that no other relay can send it a
/// keyframe. The first accepted frame excludes every keyframe before it (I6), and the next one may be seconds away.
const KEYFRAME_TIMEOUT: Duration = Duration::from_secs(2);
/// A worker without viewers fetches a backfill, which can begin between two keyframes. A keyframe that follows a joiner's
/// first bundle within this time counts as a part of it.
const BACKFILL_TIMEOUT: Duration = Duration::from_millis(500);

/// A link whose bundles the viewer cannot open.
struct Shortage {
    reason: FailoverReason,
    since: Instant,
    is_reported: bool,
}

pub struct RelayMonitor {
    stream: StreamMonitor,
    shortages: BTreeMap<LinkId, Shortage>,
    /// When no relay last owed the viewer anything.
    last_clearance: Instant,
    /// The links that were suspected since the viewer last had its keys.
    suspicion_count: u32,
    is_in_crowd: bool,
    /// When a relay first reported the loss of its source, if no bundle has arrived since.
    source_lost_since: Option<Instant>,
    /// The link that last brought a new bundle or a key.
    last_supplier: Option<LinkId>,
    /// The oldest deferred bundle that the other link has not overtaken in time, and when it arrived.
    oldest_deferred: Option<(u64, Instant)>,
    signal_link: Option<LinkId>,
    /// The links whose last bundle was authentic, but perhaps too old. Only the publisher's answer can refute that.
    stale_links: BTreeSet<LinkId>,
    /// Until when a joiner waits for a keyframe, or `None` after its first bundle.
    keyframe_deadline: Option<Instant>,
    /// Set by the first bundle that lacks a keyframe: until when a keyframe replaces it as the start of the join.
    backfill_deadline: Option<Instant>,
    /// The bytes per second that two subscriptions to the highest rendition need.
    overlap_rate: f64,
}

impl RelayMonitor {
    pub fn new(now: Instant) -> Self {
        Self {
            stream: StreamMonitor::new(VideoNeed::OneRendition),
            shortages: BTreeMap::new(),
            last_clearance: now,
            suspicion_count: 0,
            is_in_crowd: false,
            source_lost_since: None,
            last_supplier: None,
            oldest_deferred: None,
            signal_link: None,
            overlap_rate: 0.0,
            stale_links: BTreeSet::new(),
            keyframe_deadline: Some(now + KEYFRAME_TIMEOUT),
            backfill_deadline: None,
        }
    }

    /// Returns the sequence number of the newest authentic bundle of the current incarnation.
    pub fn last_sequence(&self) -> Option<u64> {
        self.stream.last_sequence()
    }

    /// Returns when a relay first reported the loss of its source, if no bundle has arrived since.
    pub fn source_lost_since(&self) -> Option<Instant> {
        self.source_lost_since
    }

    pub fn signal_link(&self) -> Option<LinkId> {
        self.signal_link
    }

    pub fn set_video_needed(&mut self, is_needed: bool) {
        self.stream.video_need = if is_needed { VideoNeed::OneRendition } else { VideoNeed::None };
    }

    /// Starts over for another incarnation.
    pub fn reset(&mut self, now: Instant, connection: &mut RelayConnection) {
        self.is_in_crowd = self.last_sequence().is_some() || self.source_lost_since.is_some();
        self.stream = StreamMonitor::new(self.stream.video_need);
        self.shortages.clear();
        self.last_clearance = now;
        self.suspicion_count = 0;
        for link in connection.selector.active_links().collect::<Vec<_>>() {
            connection.selector.set_suspicion(link, None);
        }
    }

    pub fn handle_release(&mut self, link: LinkId) {
        self.stream.remove_link(link);
        self.shortages.remove(&link);
        self.stale_links.remove(&link);
    }

    pub fn record_stale_bundle(&mut self, link: LinkId) {
        self.stale_links.insert(link);
    }

    /// Gives the relay at `link` time to find another source.
    pub fn handle_source_lost(
        &mut self,
        now: Instant,
        link: LinkId,
        is_crowded: bool,
        connection: &mut RelayConnection,
    ) {
        self.source_lost_since.get_or_insert(now);
        connection.selector.handle_source_fault(now, link, is_crowded);
    }

    /// Returns whether the unverified bundle `bytes` from `link` must wait for a copy with more layers from another
    /// link. It then counts as deficient progress.
    pub fn defer_bundle(&mut self, now: Instant, link: LinkId, bytes: &[u8], connection: &mut RelayConnection) -> bool {
        let selector = &mut connection.selector;
        let is_deferred = self.awaits_keyframe(now, bytes, selector) || self.awaits_copy(now, link, bytes, selector);
        if is_deferred {
            self.stream.skip_bundle(link);
            selector.report_progress(now, link);
            selector.report_defect(now, link, FailoverReason::MissingLayer);
        }
        is_deferred
    }

    /// Returns until when a joiner waits for a keyframe, if it still does.
    pub fn get_keyframe_deadline(&self, now: Instant) -> Option<Instant> {
        self.keyframe_deadline.filter(|deadline| now < *deadline)
    }

    /// Returns whether a join would start without video at the bundle `bytes`, while a keyframe may still come with the
    /// backfill or from another relay.
    fn awaits_keyframe(&mut self, now: Instant, bytes: &[u8], selector: &mut RelaySelector) -> bool {
        if self.get_keyframe_deadline(now).is_none() {
            return false;
        }
        let Ok(bundle) = Bundle::decode(bytes) else { return false };
        let can_compare = selector.can_compare(now);
        if can_compare {
            selector.trial_rate = Some(get_trial_rate(&bundle));
        }
        if !self.lacks_keyframe(&bundle) {
            return false;
        }
        // A viewer that has missed no frame of the broadcast keeps those before the first keyframe.
        let is_broadcast_start = bundle.get_preceding_counts().iter().all(|count| *count == 0);
        self.backfill_deadline.get_or_insert(if is_broadcast_start { now } else { now + BACKFILL_TIMEOUT });
        can_compare || self.is_receiving_backfill(now)
    }

    /// Returns whether a keyframe that arrives at `now` starts the join, in place of the deferred bundles before it.
    pub fn is_receiving_backfill(&self, now: Instant) -> bool {
        self.keyframe_deadline.is_some() && Some(now) < self.backfill_deadline
    }

    fn lacks_keyframe(&self, first_bundle: &Bundle<'_>) -> bool {
        self.stream.video_need != VideoNeed::None && first_bundle.offers_video() && !first_bundle.has_keyframe()
    }

    /// Returns whether another link delivers more layers than `link`. One that does not overtake the bundle `bytes` in
    /// time lags, and delays no more until it has caught up.
    fn awaits_copy(&mut self, now: Instant, link: LinkId, bytes: &[u8], selector: &RelaySelector) -> bool {
        if selector.active_links().count() < 2 {
            self.oldest_deferred = None;
            return false;
        }
        if !selector.active_links().any(|other_link| self.stream.is_outdone(now, link, other_link)) {
            return false;
        }
        let Ok(bundle) = Bundle::decode(bytes) else { return false };
        let last_sequence = self.stream.last_sequence();
        let follows_gap = last_sequence.is_none_or(|sequence| bundle.get_first_sequence() > sequence.saturating_add(1));
        if bundle.has_keyframe() || (bundle.has_video() && !follows_gap) {
            return false;
        }
        let is_overdue = |time: Instant| now >= time + MAX_SEND_INTERVAL;
        self.oldest_deferred.take_if(|(sequence, time)| Some(*sequence) <= last_sequence && !is_overdue(*time));
        let (_, deferred_at) = *self.oldest_deferred.get_or_insert((bundle.sequence, now));
        !is_overdue(deferred_at)
    }

    /// Records an authentic bundle from the reorder buffer. A joiner still needs its keyframe, so it ignores them.
    pub fn record_held_bundle(&mut self, now: Instant, sequence: u64) {
        if self.last_sequence().is_some() {
            self.stream.record_sequence(now, sequence);
        }
    }

    /// Records that `link` delivered the authentic `bundle` of the current incarnation.
    /// Returns whether no link had delivered it before.
    pub fn record_bundle(
        &mut self,
        Now { instant: now, wall }: Now,
        link: LinkId,
        bundle: &Bundle<'_>,
        receiver: &BroadcastReceiver,
        connection: &mut RelayConnection,
    ) -> bool {
        self.stale_links.remove(&link);
        let is_new = Some(bundle.sequence) > self.last_sequence();
        if is_new {
            self.source_lost_since = None;
            self.last_supplier = Some(link);
            connection.selector.trial_rate = Some(get_trial_rate(bundle));
            self.overlap_rate = get_overlap_rate(bundle);
        }
        let delivery = self.stream.record_bundle(now, link, bundle, &mut connection.selector);
        if self.keyframe_deadline.take().is_some() {
            if self.lacks_keyframe(bundle) {
                connection.selector.report_defect(now, link, FailoverReason::MissingLayer);
            } else {
                self.finish_join(now, connection);
            }
        }
        if delivery.is_some_and(|delivery| delivery.is_complete && now < delivery.first_arrival + MAX_SEND_INTERVAL / 2)
        {
            // A link that lagged has caught up.
            self.oldest_deferred.take_if(|(_, time)| now >= *time + MAX_SEND_INTERVAL * 2);
        }
        match self.find_shortage(Now { instant: now, wall }, bundle, receiver) {
            Some(reason) => {
                // An admission is due from the hello on, and a key from the first bundle that needs it.
                let hello_time =
                    connection.selector.get_activation_time(link).map(|time| time.max(self.last_clearance));
                let since = hello_time.filter(|_| reason == FailoverReason::WithheldSignals);
                let shortage = Shortage { reason, since: since.unwrap_or(now), is_reported: false };
                self.shortages.entry(link).or_insert(shortage).reason = reason;
            }
            None => {
                self.shortages.clear();
                self.last_clearance = now;
            }
        }
        is_new
    }

    /// Returns what a relay owes the viewer, so that `receiver` can open `bundle` and those that follow.
    fn find_shortage(&mut self, now: Now, bundle: &Bundle<'_>, receiver: &BroadcastReceiver) -> Option<FailoverReason> {
        let pause_time = bundle.heartbeat.and_then(|heartbeat| heartbeat.pause_time);
        let is_delay_reported = || receiver.is_waiting_in_queue(now.instant) || receiver.are_distributors_late();
        match receiver.lacks_key(bundle) {
            Some(true) if receiver.has_working_session() => Some(FailoverReason::WithheldKeys),
            // The viewer's distributors have failed, so the relay owes at most the admission at another one.
            Some(true) => (!is_delay_reported()).then_some(FailoverReason::WithheldSignals),
            Some(_) if !receiver.lacks_answer() => {
                self.suspicion_count = 0;
                self.is_in_crowd = false;
                None
            }
            // A wrong wall clock also makes a report seem old, so the joiner tries only one more relay.
            _ if pause_time.is_some_and(|time| now.wall <= time + MAX_PAUSE_REPORT_AGE || self.suspicion_count > 0) => {
                self.is_in_crowd = true;
                None
            }
            // A joiner cannot check the age of the heartbeat that reports the delay, so it tries one more relay.
            _ if is_delay_reported() && (self.is_in_crowd || self.suspicion_count > 0) => None,
            _ => Some(FailoverReason::WithheldSignals),
        }
    }

    /// Suspects the links that have owed the admission or a key for too long.
    pub fn check_shortages(&mut self, now: Instant, connection: &mut RelayConnection) {
        for (link, shortage) in self.shortages.iter_mut().filter(|(_, shortage)| !shortage.is_reported) {
            let rtt = connection.endpoint.get_status(*link).map_or(Duration::ZERO, |status| status.rtt);
            let base_timeout = match shortage.reason {
                FailoverReason::WithheldKeys => VIEWER_KEY_TIMEOUT,
                _ if self.is_in_crowd => VIEWER_WITHHOLDING_TIMEOUT * CROWD_FACTOR,
                _ => VIEWER_WITHHOLDING_TIMEOUT,
            };
            let timeout = base_timeout * (1 << (self.suspicion_count / 2).min(MAX_TIMEOUT_EXPONENT)) + rtt;
            if now >= shortage.since + timeout {
                shortage.is_reported = true;
                self.suspicion_count += 1;
                connection.selector.set_suspicion(*link, Some(shortage.reason));
            }
        }
    }

    /// Records that a message on `link` brought the admission, the next key or a missing answer. Any other link stays suspect.
    pub fn record_key(&mut self, now: Instant, link: LinkId, connection: &mut RelayConnection) {
        self.last_supplier = Some(link);
        // If the shortage outlasts this key, its timeout starts again.
        self.shortages.retain(|other, shortage| shortage.is_reported && *other != link);
        self.last_clearance = now;
        connection.selector.set_suspicion(link, None);
    }

    /// Ends the trials of a join in favour of the link that brought the keyframe or completed the first frame.
    pub fn finish_join(&mut self, now: Instant, connection: &mut RelayConnection) {
        // A keyframe that precedes the accepted audio is useless (I6), so it must not end the join again for another link.
        self.keyframe_deadline = None;
        let selector = &connection.selector;
        let is_on_trial = |link: &LinkId| selector.is_proven(*link) && !selector.is_selected(*link);
        if let Some(supplier) = self.last_supplier.filter(is_on_trial) {
            for link in selector.active_links().filter(|link| *link != supplier).collect::<Vec<_>>() {
                connection.reject(now, link, FailoverReason::Stall);
            }
        }
    }

    /// Moves the signals to the best link, and returns whether they had used another. While no link is healthy, a
    /// viewer that `awaits_admission` asks on the newest one, and any other on the newest one with stale bundles.
    pub fn update_signal_link(&mut self, now: Instant, awaits_admission: bool, connection: &RelayConnection) -> bool {
        let selector = &connection.selector;
        let newest_link = selector.active_links().next_back();
        let current_link = selector.active_links().find(|link| self.signal_link == Some(*link));
        let best_link = if selector.active_links().count() <= 1 {
            newest_link
        } else {
            let stale_link = selector.active_links().rfind(|link| self.stale_links.contains(link));
            let fallback = if awaits_admission { newest_link } else { stale_link.or(current_link).or(newest_link) };
            connection.get_healthy_links(now).first().copied().or(fallback)
        };
        let Some(best_link) = best_link else { return false };
        self.signal_link.replace(best_link).is_some_and(|previous_link| previous_link != best_link)
    }

    /// Ends the subscription on `link` if the viewer is about to leave it by plan, and the own link may lack room for the
    /// successor's copy too. The successor would take that congestion for a narrow link, and omit the video.
    pub fn hand_over_link(&self, now: Instant, link: LinkId, connection: &mut RelayConnection) {
        if connection.endpoint.get_status(link).is_some_and(|status| status.receive_rate < self.overlap_rate)
            && connection.selector.commit_move(now, link)
        {
            connection.endpoint.send(link, &Message::Unsubscribe);
        }
    }
}

fn get_overlap_rate(bundle: &Bundle<'_>) -> f64 {
    let mut rates_kbps = bundle.layers.iter().map(|layer| f64::from(layer.kbps));
    let base_kbps = rates_kbps.next().unwrap_or(0.0);
    2.0 * (base_kbps + rates_kbps.fold(0.0, f64::max)) * TRIAL_HEADROOM * 1000.0 / 8.0
}

/// Returns the bytes per second that a trial needs for the stream of `bundle`.
fn get_trial_rate(bundle: &Bundle<'_>) -> f64 {
    let mut rates_kbps = bundle.layers.iter().map(|layer| f64::from(layer.kbps));
    let base_kbps = rates_kbps.next().unwrap_or(0.0);
    let video_kbps = rates_kbps.find(|kbps| *kbps > 0.0).unwrap_or(0.0);
    ((base_kbps + video_kbps) * TRIAL_HEADROOM).max(MIN_TRIAL_KBPS) * 1000.0 / 8.0
}
