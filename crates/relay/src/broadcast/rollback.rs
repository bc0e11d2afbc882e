//! Carries the proof of a publisher's rollback from viewers, who alone hold it if the servers were restored too.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::Message;
use blindrelay_transport::LinkId;
use bytes::Bytes;

use super::Broadcast;
use crate::Context;
use crate::admission::PeerRole;

/// A relay that only lags behind a viewer's previous one catches up within this time.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);
/// The least interval between two forwarded proofs.
const PROOF_INTERVAL: Duration = Duration::from_millis(500);

/// The viewers that have subscribed after a sequence number that the relay has not reached.
#[derive(Default)]
pub struct RollbackDetector {
    /// Each viewer's sequence number, and whether its newest bundle was requested.
    viewers: BTreeMap<LinkId, (u64, bool)>,
    /// One such sequence number, and when it is overdue. It outlives its link, because a stalled viewer reconnects.
    awaited_sequence: Option<(u64, Instant)>,
    next_proof_time: Instant,
}

impl RollbackDetector {
    pub fn add_viewer(&mut self, link: LinkId, sequence: u64) {
        self.viewers.insert(link, (sequence, false));
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.viewers.remove(&link);
    }

    /// Records the relay's new bundle `sequence`, and returns a viewer to ask for its newest bundle.
    pub fn record_bundle(&mut self, now: Instant, sequence: u64) -> Option<LinkId> {
        self.viewers.retain(|_, (viewer_sequence, _)| *viewer_sequence > sequence);
        self.awaited_sequence = (self.awaited_sequence.filter(|(awaited, _)| *awaited > sequence))
            .or_else(|| self.viewers.values().next().map(|(awaited, _)| (*awaited, now + CATCH_UP_TIMEOUT)));
        self.awaited_sequence.filter(|(_, deadline)| *deadline <= now)?;
        let (link, (_, is_requested)) = self.viewers.iter_mut().find(|(_, (_, is_requested))| !is_requested)?;
        *is_requested = true;
        Some(*link)
    }
}

impl Broadcast {
    /// Forwards `bytes` toward the publisher if they are an authentic bundle that the relay has not reached.
    pub(super) fn handle_newest_bundle(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        role: PeerRole,
        bytes: &Bytes,
    ) {
        let now = context.now.instant;
        let next_hop = self.find_next_hop(now, context).filter(|next_hop| *next_hop != link);
        let (Some(content), Some(next_hop)) = (&mut self.content, next_hop) else { return };
        let detector = &mut content.rollback_detector;
        let is_expected =
            role != PeerRole::Viewer || detector.viewers.remove(&link).is_some_and(|(_, is_requested)| is_requested);
        if !is_expected || now < detector.next_proof_time {
            return;
        }
        match content.verify_bundle(bytes) {
            Ok(bundle) if Some(bundle.sequence) > content.fanout.get_last_sequence() => {
                content.rollback_detector.next_proof_time = now + PROOF_INTERVAL;
                context.endpoint.send(next_hop, &Message::create_newest_bundle(&self.stream, bundle));
            }
            Ok(_) => {}
            Err(_) => context.count_drop("invalid_bundle"),
        }
    }
}

#[test]
fn viewer_is_asked_once_and_only_while_the_relay_stays_behind() {
    let mut detector = RollbackDetector::default();
    let mut record_bundles = |viewer_sequence, start: Instant| {
        detector.add_viewer(LinkId(1), viewer_sequence);
        let deadline = start + CATCH_UP_TIMEOUT;
        [(start, 10), (deadline, 20), (deadline, 21)].map(|(now, sequence)| detector.record_bundle(now, sequence))
    };
    assert_eq!(record_bundles(20, Instant::ZERO), [None; 3]);
    assert_eq!(record_bundles(30, Instant::ZERO + CATCH_UP_TIMEOUT), [None, Some(LinkId(1)), None]);
}
