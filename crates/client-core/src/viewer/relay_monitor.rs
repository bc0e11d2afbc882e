//! Judges a viewer's relays by what they deliver, and chooses the one that carries its signals.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_e2ee::BroadcastReceiver;
use blindrelay_proto::timeouts::{
    MAX_SEND_INTERVAL, VIEWER_KEY_TIMEOUT, VIEWER_STALL_TIMEOUT, VIEWER_WITHHOLDING_TIMEOUT,
};
use blindrelay_proto::{Bundle, Instant};
use blindrelay_session::{FailoverReason, SelectorPolicy, StreamMonitor};
use blindrelay_transport::LinkId;

use crate::relay_connection::RelayConnection;

pub const VIEWER_POLICY: SelectorPolicy =
    SelectorPolicy { link_count: 1, race_count: 3, prefers_earlier: false, stall_timeout: Some(VIEWER_STALL_TIMEOUT) };

/// The timeout for an admission is this many times longer after a publisher's restart or pause, when the whole
/// audience asks at once.
const CROWD_FACTOR: u32 = 3;
/// The timeout doubles after every second relay that brought no admission or key, this many times at most.
const MAX_TIMEOUT_EXPONENT: u32 = 3;

/// Repair, headers and the copy from the suspect link need this much beside a trial's audio and lowest rendition.
const TRIAL_HEADROOM: f64 = 1.3;
const MIN_TRIAL_KBPS: f64 = 400.0;

/// A link whose bundles the viewer cannot open.
struct Shortage {
    since: Instant,
    is_reported: bool,
}

pub struct RelayMonitor {
    stream: StreamMonitor,
    shortages: BTreeMap<LinkId, Shortage>,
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
}

impl RelayMonitor {
    pub fn new() -> Self {
        Self {
            stream: StreamMonitor::new(false),
            shortages: BTreeMap::new(),
            suspicion_count: 0,
            is_in_crowd: false,
            source_lost_since: None,
            last_supplier: None,
            oldest_deferred: None,
            signal_link: None,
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

    /// Starts over for another incarnation.
    pub fn reset(&mut self, connection: &mut RelayConnection) {
        self.is_in_crowd = self.last_sequence().is_some() || self.source_lost_since.is_some();
        self.stream = StreamMonitor::new(false);
        self.shortages.clear();
        self.suspicion_count = 0;
        for link in connection.selector.active_links().collect::<Vec<_>>() {
            connection.selector.clear_suspicion(link);
        }
    }

    pub fn handle_release(&mut self, link: LinkId) {
        self.stream.remove_link(link);
        self.shortages.remove(&link);
    }

    /// Gives the relay at `link` one more stall timeout to find another source. Only progress renews that allowance.
    pub fn handle_source_lost(&mut self, now: Instant, link: LinkId, connection: &mut RelayConnection) {
        if self.source_lost_since.is_none() {
            self.source_lost_since = Some(now);
            if connection.get_healthy_links(now).contains(&link) {
                connection.selector.handle_source_fault(now, link);
            }
        }
    }

    /// Returns whether the unverified bundle `bytes` from `link` must wait, because another link delivers more layers. It then
    /// counts as deficient progress. A link that does not overtake such a bundle in time lags, and delays no more until it has caught up.
    pub fn defer_bundle(&mut self, now: Instant, link: LinkId, bytes: &[u8], connection: &mut RelayConnection) -> bool {
        let selector = &mut connection.selector;
        if selector.active_links().count() < 2 {
            self.oldest_deferred = None;
            return false;
        }
        if !selector.active_links().any(|other_link| self.stream.is_outdone(now, link, other_link)) {
            return false;
        }
        let Some(bundle) = Bundle::decode(bytes).ok().filter(|bundle| !bundle.has_keyframe()) else { return false };
        let last_sequence = self.stream.last_sequence();
        let is_overdue = |time: Instant| now >= time + MAX_SEND_INTERVAL;
        self.oldest_deferred.take_if(|(sequence, time)| Some(*sequence) <= last_sequence && !is_overdue(*time));
        let (_, deferred_at) = *self.oldest_deferred.get_or_insert((bundle.sequence, now));
        if is_overdue(deferred_at) {
            return false;
        }
        selector.report_progress(now, link);
        selector.report_defect(now, link, FailoverReason::MissingLayer);
        true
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
        now: Instant,
        link: LinkId,
        bundle: &Bundle<'_>,
        receiver: &BroadcastReceiver,
        connection: &mut RelayConnection,
    ) -> bool {
        let is_new = Some(bundle.sequence) > self.last_sequence();
        if is_new {
            self.source_lost_since = None;
            self.last_supplier = Some(link);
            connection.selector.set_trial_rate(get_trial_rate(bundle));
        }
        let delivery = self.stream.record_bundle(now, link, bundle, &mut connection.selector);
        if delivery.is_some_and(|delivery| delivery.is_complete && now < delivery.first_arrival + MAX_SEND_INTERVAL / 2)
        {
            // A link that lagged has caught up.
            self.oldest_deferred.take_if(|(_, time)| now >= *time + MAX_SEND_INTERVAL * 2);
        }
        match self.find_shortage(now, bundle, receiver) {
            Some(reason) => self.check_shortage(now, link, reason, connection),
            None => self.shortages.clear(),
        }
        is_new
    }

    /// Returns what a relay owes the viewer, so that `receiver` can open `bundle`.
    fn find_shortage(
        &mut self,
        now: Instant,
        bundle: &Bundle<'_>,
        receiver: &BroadcastReceiver,
    ) -> Option<FailoverReason> {
        match receiver.key_cursor().filter(|cursor| cursor.incarnation == bundle.incarnation) {
            Some(cursor) if cursor.next_generation <= bundle.generation => Some(FailoverReason::WithheldKeys),
            Some(_) => {
                self.suspicion_count = 0;
                self.is_in_crowd = false;
                None
            }
            None if bundle.heartbeat.is_some_and(|heartbeat| heartbeat.is_paused) => {
                self.is_in_crowd = true;
                None
            }
            // A joiner cannot check the age of the heartbeat that reports the queue, so it tries one more relay.
            None if receiver.is_waiting_in_queue(now) && (self.is_in_crowd || self.suspicion_count > 0) => None,
            None => Some(FailoverReason::WithheldSignals),
        }
    }

    fn check_shortage(&mut self, now: Instant, link: LinkId, reason: FailoverReason, connection: &mut RelayConnection) {
        let shortage = self.shortages.entry(link).or_insert(Shortage { since: now, is_reported: false });
        let rtt = connection.endpoint.get_status(link).map_or(Duration::ZERO, |status| status.rtt);
        let base_timeout = match reason {
            FailoverReason::WithheldKeys => VIEWER_KEY_TIMEOUT,
            _ if self.is_in_crowd => VIEWER_WITHHOLDING_TIMEOUT * CROWD_FACTOR,
            _ => VIEWER_WITHHOLDING_TIMEOUT,
        };
        let timeout = base_timeout * (1 << (self.suspicion_count / 2).min(MAX_TIMEOUT_EXPONENT)) + rtt;
        if !shortage.is_reported && now >= shortage.since + timeout {
            shortage.is_reported = true;
            self.suspicion_count += 1;
            connection.selector.suspect(link, reason);
        }
    }

    /// Records that a message on `link` brought the admission or the next key. Any other link stays suspect.
    pub fn record_key(&mut self, now: Instant, link: LinkId, connection: &mut RelayConnection) {
        self.last_supplier = Some(link);
        connection.selector.clear_suspicion(link);
        if !connection.selector.is_proven(link) {
            connection.report_progress(now, link);
        }
    }

    /// Ends the trials of a join in favour of the link that completed the first frame.
    pub fn finish_join(&mut self, now: Instant, connection: &mut RelayConnection) {
        let selector = &connection.selector;
        let is_on_trial = |link: &LinkId| selector.is_proven(*link) && !selector.is_selected(*link);
        if let Some(supplier) = self.last_supplier.filter(is_on_trial) {
            for link in selector.active_links().filter(|link| *link != supplier).collect::<Vec<_>>() {
                connection.reject(now, link, FailoverReason::Stall);
            }
        }
    }

    /// Moves the signals to the best link, and returns whether they had used another. While no link is healthy, a
    /// viewer that `awaits_admission` asks on the newest one.
    pub fn update_signal_link(&mut self, now: Instant, awaits_admission: bool, connection: &RelayConnection) -> bool {
        let selector = &connection.selector;
        let newest_link = selector.active_links().next_back();
        let current_link = selector.active_links().find(|link| self.signal_link == Some(*link));
        let best_link = if selector.active_links().count() <= 1 {
            newest_link
        } else {
            let fallback = if awaits_admission { newest_link } else { current_link.or(newest_link) };
            connection.get_healthy_links(now).first().copied().or(fallback)
        };
        let Some(best_link) = best_link else { return false };
        self.signal_link.replace(best_link).is_some_and(|previous_link| previous_link != best_link)
    }
}

/// Returns the bytes per second that a trial needs for the stream of `bundle`.
fn get_trial_rate(bundle: &Bundle<'_>) -> f64 {
    let mut rates_kbps = bundle.layers.iter().map(|layer| f64::from(layer.kbps));
    let base_kbps = rates_kbps.next().unwrap_or(0.0);
    let video_kbps = rates_kbps.find(|kbps| *kbps > 0.0).unwrap_or(0.0);
    ((base_kbps + video_kbps) * TRIAL_HEADROOM).max(MIN_TRIAL_KBPS) * 1000.0 / 8.0
}
