//! The path of a bundle from a link to the receiver, directly or through the reorder buffer.

use blindrelay_e2ee::BundleError;
use blindrelay_proto::bundle::FrameHeader;
use blindrelay_proto::timeouts::{MAX_RESUME_DURATION, MAX_ROUND_TRIP, MAX_SEND_INTERVAL};
use blindrelay_proto::{Bundle, Incarnation, Instant, Now};
use blindrelay_session::message::{Message, Start};
use blindrelay_session::{FailoverReason, MessageEndpoint};
use blindrelay_transport::LinkId;
use bytes::Bytes;

use super::ViewerNode;
use super::reorder_buffer::MAX_HELD_BUNDLE_COUNT;

/// The most bytes of bundles that wait for their incarnation's header.
const MAX_EARLY_LENGTH: usize = 4 << 20;

fn is_final_bundle(bytes: &[u8]) -> bool {
    Bundle::decode(bytes).is_ok_and(|bundle| bundle.is_final())
}

/// Returns the sequence numbers of `bundle`, and the layer of each frame, with a `k` after a keyframe's.
fn describe_bundle(bundle: &Bundle<'_>) -> String {
    let describe_frame = |header: FrameHeader| format!("{}{}", header.layer, if header.is_keyframe { "k" } else { "" });
    let layers = Vec::from_iter(bundle.frames().map(|(header, _)| describe_frame(header)));
    format!("{}..={} [{}]", bundle.get_first_sequence(), bundle.sequence, layers.join(" "))
}

impl ViewerNode {
    /// Holds the bundles that `link` delivered behind an invalid one. Those that continue `last_sequence` of
    /// `incarnation` are used immediately, because no gap precedes them.
    fn hold_later_bundles(&mut self, now: Now, link: LinkId, incarnation: u64) {
        let later_bundles: Vec<_> =
            self.connection.endpoint.peek_media(link).take(MAX_HELD_BUNDLE_COUNT).cloned().collect();
        for bytes in later_bundles {
            let continues_stream = |last_sequence: u64| {
                Bundle::decode(&bytes).is_ok_and(|bundle| {
                    bundle.incarnation == incarnation && bundle.get_first_sequence() == last_sequence.saturating_add(1)
                })
            };
            if self.relay_monitor.last_sequence().is_some_and(continues_stream) {
                self.use_held_bundle(now, bytes);
            } else if !self.reorder_buffer.insert(now.instant, &bytes) {
                self.connection.endpoint.counters_mut().increment("bundle_not_held");
            }
        }
    }

    /// Passes the bundle `bytes` to the receiver, which counts it if it is invalid.
    pub(super) fn use_held_bundle(&mut self, now: Now, bytes: Bytes) {
        if let Ok((incarnation, sequence)) = self.receiver.handle_bundle(now, bytes.clone())
            && self.receiver.get_incarnation() == Some(incarnation)
        {
            self.relay_monitor.record_held_bundle(now.instant, sequence);
            if is_final_bundle(&bytes) {
                self.ended_incarnation = Some(incarnation);
            }
        }
    }

    /// One relay may have switched renditions just before a second subscription began. The other's bundles then wait
    /// for the first one's copies. So do later ones without a picture, which would otherwise release them.
    fn awaits_rendition(&self, bytes: &[u8]) -> bool {
        let is_undecodable = |bundle: &Bundle<'_>| self.renditions.is_undecodable(bundle);
        self.connection.selector.active_links().count() > 1
            && Bundle::decode(bytes).is_ok_and(|bundle| {
                is_undecodable(&bundle)
                    || (!bundle.has_video() && self.reorder_buffer.has_earlier_bundle(&bundle, is_undecodable))
            })
    }

    /// Tells the relay at `link` what the viewer plays, if the pictures in `bytes` are useless beside another relay's.
    fn skip_useless_pictures(&mut self, now: Instant, link: LinkId, bytes: &[u8]) {
        if self.connection.selector.active_links().count() > 1
            && Bundle::decode(bytes).is_ok_and(|bundle| self.renditions.record_overlap(&bundle))
            && now >= self.next_skip
            && let Some(sequence) = self.relay_monitor.last_sequence().filter(|_| self.last_frame.is_some())
            && let Some(status) = self.connection.endpoint.get_status(link)
        {
            self.next_skip = now + status.rtt.min(MAX_ROUND_TRIP) + MAX_SEND_INTERVAL;
            let (start, rendition) = (Start::After(sequence), self.renditions.request().current);
            self.connection.endpoint.send(link, &Message::Skip { start, rendition });
        }
    }

    /// Sends the proof that the publisher has reached `newest_bundle`. One that has not was restored from a memory snapshot.
    pub(super) fn send_newest_bundle(&mut self, link: LinkId) {
        if let Ok(bundle) = Bundle::decode(&self.newest_bundle) {
            let message = Message::create_newest_bundle(&self.connection.stream(), bundle);
            self.connection.endpoint.send(link, &message);
        }
    }

    fn has_seen_broadcast(&self) -> bool {
        self.last_position.is_some() || self.first_admission.is_some() || !self.newest_bundle.is_empty()
    }

    /// Returns the incarnation whose final bundle the viewer lacks and would accept.
    pub(super) fn get_unfinished_incarnation(&self) -> Option<Incarnation> {
        self.receiver
            .get_incarnation()
            .filter(|current| self.has_seen_broadcast() && self.ended_incarnation != Some(*current))
    }

    /// Holds the bundle `bytes` of an unknown incarnation. After `SubscribeNext`, it may have overtaken a lost header.
    fn hold_early_bundle(&mut self, now: Instant, link: LinkId, bytes: Bytes) {
        self.early_bundles.retain(|(arrival, ..)| now < *arrival + MAX_RESUME_DURATION);
        let length = self.early_bundles.iter().map(|(.., held)| held.len()).sum::<usize>() + bytes.len();
        if self.early_bundles.len() < MAX_HELD_BUNDLE_COUNT && length <= MAX_EARLY_LENGTH {
            self.early_bundles.push((now, link, bytes));
        }
    }

    /// Processes the bundles that have waited for the header of a new incarnation.
    pub(super) fn use_early_bundles(&mut self, now: Now) {
        for (_, link, bytes) in std::mem::take(&mut self.early_bundles) {
            if self.connection.selector.active_links().any(|other| other == link) {
                self.handle_bundle(now, link, bytes);
            }
        }
    }

    pub(super) fn handle_bundle(&mut self, now: Now, link: LinkId, bytes: Bytes) {
        // A broadcast that ended before the viewer saw any of it is not the one that it waits for.
        if !self.has_seen_broadcast() && is_final_bundle(&bytes) {
            return;
        }
        self.skip_useless_pictures(now.instant, link, &bytes);
        let is_deferred = self.awaits_rendition(&bytes)
            || self.relay_monitor.defer_bundle(now.instant, link, &bytes, &mut self.connection);
        tracing::trace!(
            ?link,
            is_deferred,
            bundle = Bundle::decode(&bytes).ok().map(|bundle| describe_bundle(&bundle)),
            "a bundle arrived"
        );
        if is_deferred && self.reorder_buffer.insert(now.instant, &bytes) {
            // On a narrow link, the next bundle may arrive a second after the wait for a keyframe has ended.
            if let Some(deadline) = self.relay_monitor.get_keyframe_deadline(now.instant) {
                self.reorder_buffer.limit_hold(deadline);
            }
            return;
        }
        // The pictures before a joiner's first keyframe are undecodable, so the relay has omitted them.
        let starts_join = self.last_position.is_none()
            && self.relay_monitor.is_receiving_backfill(now.instant)
            && Bundle::decode(&bytes).is_ok_and(|bundle| bundle.has_keyframe());
        for earlier_bytes in self.reorder_buffer.take_earlier_bundles(&bytes).into_iter().filter(|_| !starts_join) {
            self.use_held_bundle(now, earlier_bytes);
        }
        let Some(current_incarnation) = self.receiver.get_incarnation() else { return };
        let result = self.receiver.handle_bundle(now, bytes.clone());
        match result.inspect_err(|error| tracing::trace!(?link, ?error, "the bundle was refused")) {
            Ok((incarnation, _)) if incarnation == current_incarnation => {}
            Err(BundleError::Malformed | BundleError::BadSignature) => {
                self.hold_later_bundles(now, link, current_incarnation.number);
                return self.connection.reject(now.instant, link, FailoverReason::InvalidData);
            }
            Err(BundleError::Stale) => return self.relay_monitor.record_stale_bundle(link),
            Err(BundleError::UnknownIncarnation) => return self.hold_early_bundle(now.instant, link, bytes),
            _ => return,
        }
        let Ok(bundle) = Bundle::decode(&bytes) else { return };
        if self.relay_monitor.record_bundle(now, link, &bundle, &self.receiver, &mut self.connection) {
            if self.renditions.record_bundle(now.instant, &bundle) {
                self.record_publisher_activity(now.instant);
            }
            (self.newest_bundle, self.is_resuming) = (bytes.clone(), false);
        }
        if bundle.is_final() {
            self.ended_incarnation = Some(current_incarnation);
        }
    }
}
