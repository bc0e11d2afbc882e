//! The viewers of a key stream. Their links belong to the channel's media stream, and they get no bundles of this one.

use blindrelay_proto::distribution::PublisherOutage;
use blindrelay_proto::timeouts::{HEARTBEAT_INTERVAL, OUTAGE_NOTICE_INTERVAL};
use blindrelay_proto::{Bundle, DistributorId, Route};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::{KeyStreamMessage, Message};
use blindrelay_transport::LinkId;
use bytes::Bytes;

use super::Broadcast;
use crate::Context;
use crate::admission::PeerRole;

/// One handshake of each of this many viewers takes a worker about 0.2 s.
const MIN_CROWD_VIEWER_COUNT: usize = 1000;

impl Broadcast {
    /// Processes a `message` of the viewer at `link`, which `is_member` if any distributor has admitted it. This is the
    /// key stream of `distributor`.
    pub fn handle_follower_message(
        &mut self,
        context: &mut Context<'_>,
        (link, is_member): (LinkId, bool),
        distributor: DistributorId,
        message: KeyStreamMessage,
    ) {
        self.distributor = Some(distributor);
        if self.audience.add_follower(link)
            && let Some(state) = self.describe_source(self.is_fault_reported)
        {
            context.endpoint.send(link, &state);
        }
        let message = match message {
            KeyStreamMessage::Follow(None) => return,
            KeyStreamMessage::Follow(Some(cursor)) => Message::FollowKeys(cursor),
            KeyStreamMessage::Close => return self.remove_peer(link),
            KeyStreamMessage::Join(join) => {
                return self.joins.push_from_viewer(context.now.instant, context.endpoint, link, is_member, join);
            }
            KeyStreamMessage::Request(payload) => Message::Request { route: Route::default(), payload },
            KeyStreamMessage::Stalled | KeyStreamMessage::Heartbeat(_) => {
                return context.count_drop("unexpected_message");
            }
        };
        self.handle_message(context, link, PeerRole::Viewer, message);
    }

    /// Returns whether this is a key stream that a viewer follows.
    pub fn has_followers(&self) -> bool {
        self.distributor.is_some() && self.audience.len() > 0
    }

    /// Returns what tells viewers that the sources now have a fault, or no longer have one. Bundles show them the latter
    /// for a media stream.
    pub(super) fn describe_source(&self, has_fault: bool) -> Option<Message> {
        match (self.distributor, has_fault) {
            (None, true) if self.audience.len() >= MIN_CROWD_VIEWER_COUNT => Some(Message::CrowdSourceLost),
            (None, _) => has_fault.then_some(Message::SourceLost),
            (Some(distributor), true) => Some(Message::KeyStream(distributor, KeyStreamMessage::Stalled)),
            (Some(_), false) => self.content.as_ref().map(|content| content.create_announcement()),
        }
    }

    /// Passes the verified `bundle`, whose encoding is `bytes`, to the followers if it states an outage of the publisher.
    /// They would otherwise all handshake with other relays.
    pub(super) fn report_publisher_outage(&mut self, context: &mut Context<'_>, bundle: &Bundle<'_>, bytes: &Bytes) {
        let now = context.now.instant;
        if let Some(distributor) = self.distributor
            && now >= self.next_outage_notice
            && PublisherOutage::decode(bundle.extensions).is_some()
        {
            // Jitter must not defer a notice to the next heartbeat.
            self.next_outage_notice = now + (OUTAGE_NOTICE_INTERVAL - HEARTBEAT_INTERVAL / 2);
            let message = Message::KeyStream(distributor, KeyStreamMessage::Heartbeat(bytes.clone()));
            self.audience.send_to_all(context.endpoint, &message);
        }
    }

    /// Passes the signed `heartbeat` of a key stream, which reports a queue, to the viewers whose hellos are unanswered.
    pub(super) fn report_admission_delay(&self, context: &mut Context<'_>, heartbeat: &Bytes) {
        let Some(distributor) = self.distributor else { return };
        let payload = Message::KeyStream(distributor, KeyStreamMessage::Heartbeat(heartbeat.clone())).encode();
        for link in self.joins.iterate_waiting_viewers() {
            context.endpoint.send_deferred_message(link, payload.clone());
        }
    }
}
