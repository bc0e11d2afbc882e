//! Decides which of a viewer's links deliver the stream, and reports that to the relay selector.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindrelay_e2ee::BroadcastReceiver;
use blindrelay_proto::{Bundle, Instant};
use blindrelay_transport::LinkId;

use crate::deficit::FrameDeficit;
use crate::relay_connection::RelayConnection;

/// Bundles stop counting as progress when none of their frames has opened for this long, because a relay that
/// withholds signals or keys is as useless as one that withholds media.
const UNREADABLE_TIMEOUT: Duration = Duration::from_secs(3);
/// The same after a publisher's restart, when it has to admit all its viewers again.
const REJOIN_TIMEOUT: Duration = Duration::from_secs(6);
/// A link's heartbeats stop counting as progress when the viewer stays unadmitted for this long plus four round
/// trips, because their age is unknown until then. The time starts again with each heartbeat of a paused publisher.
const ADMISSION_TIMEOUT: Duration = REJOIN_TIMEOUT;

#[derive(Default)]
pub struct RelayMonitor {
    /// The newest authentic bundle of the current incarnation.
    last_sequence: Option<u64>,
    /// The arrival of the oldest frame that no accepted frame has followed.
    unreadable_since: Option<Instant>,
    /// The links that reached their timeout for unreadable frames. A new link restarts the time only for itself.
    unreadable_links: BTreeSet<LinkId>,
    /// The start of `ADMISSION_TIMEOUT` for each link.
    unadmitted_since: BTreeMap<LinkId, Instant>,
    /// When a relay first reported the loss of its source, if no bundle has arrived since.
    source_lost_since: Option<Instant>,
    frame_deficit: FrameDeficit,
}

impl RelayMonitor {
    /// Returns the sequence number of the newest authentic bundle of the current incarnation.
    pub fn last_sequence(&self) -> Option<u64> {
        self.last_sequence
    }

    /// Returns when a relay first reported the loss of its source, if no bundle has arrived since.
    pub fn source_lost_since(&self) -> Option<Instant> {
        self.source_lost_since
    }

    /// Starts over for another incarnation.
    pub fn reset(&mut self) {
        self.last_sequence = None;
        self.unreadable_since = None;
        self.unreadable_links.clear();
        self.unadmitted_since.clear();
    }

    pub fn handle_activation(&mut self) {
        self.unreadable_since = None;
    }

    pub fn handle_release(&mut self, link: LinkId) {
        self.unreadable_links.remove(&link);
        self.unadmitted_since.remove(&link);
    }

    pub fn handle_source_lost(&mut self, now: Instant, link: LinkId, connection: &mut RelayConnection) {
        if self.source_lost_since.is_none() {
            self.source_lost_since = Some(now);
            if connection.get_healthy_links(now).contains(&link) {
                connection.selector.extend_stall_timeout(now, link);
            }
        }
    }

    /// Records an authentic bundle from the reorder buffer. A joiner still needs its keyframe, so it ignores them.
    pub fn record_held_bundle(&mut self, sequence: u64) {
        self.last_sequence = self.last_sequence.map(|last_sequence| last_sequence.max(sequence));
    }

    /// Records that `link` delivered the authentic `bundle` of the current incarnation.
    /// Returns whether that is progress.
    pub fn record_bundle(
        &mut self,
        now: Instant,
        link: LinkId,
        bundle: &Bundle<'_>,
        receiver: &BroadcastReceiver,
        connection: &mut RelayConnection,
    ) -> bool {
        // A copy of the newest bundle proves a second link once, and a relay that repeats it proves nothing.
        let is_copy = Some(bundle.sequence) == self.last_sequence;
        if Some(bundle.sequence) < self.last_sequence || (is_copy && connection.selector.is_proven(link)) {
            return false;
        }
        self.last_sequence = Some(bundle.sequence);
        if !bundle.frames.is_empty() {
            self.unreadable_since.get_or_insert(now);
        }
        let is_rejoining = receiver.key_cursor().is_some_and(|cursor| cursor.incarnation != bundle.incarnation);
        let unreadable_timeout = if is_rejoining { REJOIN_TIMEOUT } else { UNREADABLE_TIMEOUT };
        if self.unreadable_since.is_some_and(|since| now >= since + unreadable_timeout) {
            self.unreadable_links.insert(link);
        }
        if !self.unreadable_links.contains(&link)
            && !self.check_admission_timeout(now, link, bundle, receiver, connection)
        {
            // Only progress renews the allowance for `SourceLost`.
            self.source_lost_since = None;
            connection.report_progress(now, link);
            return true;
        }
        false
    }

    /// Records an accepted frame that followed a gap of `missing_count` frames on `link`.
    pub fn record_frame(
        &mut self,
        now: Instant,
        missing_count: Option<u64>,
        link: Option<LinkId>,
        connection: &mut RelayConnection,
    ) {
        self.unreadable_since = None;
        self.unreadable_links.clear();
        self.frame_deficit.record_frame(now, missing_count, link, connection);
    }

    /// Returns whether `bundle` is a heartbeat that arrived after the `ADMISSION_TIMEOUT` of `link`.
    fn check_admission_timeout(
        &mut self,
        now: Instant,
        link: LinkId,
        bundle: &Bundle<'_>,
        receiver: &BroadcastReceiver,
        connection: &RelayConnection,
    ) -> bool {
        let Some(heartbeat) = bundle.heartbeat else { return false };
        let is_admitted = receiver.key_cursor().is_some_and(|cursor| cursor.incarnation == bundle.incarnation);
        if is_admitted || heartbeat.is_paused {
            self.unadmitted_since.remove(&link);
            return false;
        }
        let rtt = connection.endpoint.get_status(link).map_or(Duration::ZERO, |status| status.rtt);
        now >= *self.unadmitted_since.entry(link).or_insert(now) + ADMISSION_TIMEOUT + rtt * 4
    }
}
