//! Connects viewers to the key streams of their channel's external distributors.

use std::collections::BTreeMap;

use blindrelay_proto::distribution::VIEWER_DISTRIBUTOR_COUNT;
use blindrelay_proto::{DistributorId, Instant, Now};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::{GreetingRequest, KeyStreamMessage, Message, Supply};
use blindrelay_transport::LinkId;

use super::{MAX_STREAM_COUNT, RelayNode, Service, Stream, StreamKey};

/// A viewer whose ranking changes opens the new key streams before it closes the old ones.
const MAX_VIEWER_STREAM_COUNT: usize = 2 * VIEWER_DISTRIBUTOR_COUNT;

/// Returns the encoded greeting that `request` asks for, or nothing if `streams` lacks its broadcast.
pub(super) fn answer_greeting_request(now: Instant, streams: &BTreeMap<StreamKey, Stream>, request: &[u8]) -> Vec<u8> {
    let create_greeting = |id| match &streams.get(&StreamKey::Broadcast(id))?.service {
        Service::Broadcast(broadcast) => Some(broadcast.create_greeting(now)),
        Service::Line(_) => None,
    };
    let Some(GreetingRequest { stream, distributor }) = GreetingRequest::decode(request) else { return Vec::new() };
    let Some(mut greeting) = create_greeting(stream) else { return Vec::new() };
    let key_stream = distributor.and_then(|id| create_greeting(id.get_key_stream(&stream)));
    greeting.key_stream_header = key_stream.filter(|it| it.supply != Supply::Stalled).and_then(|it| it.header);
    greeting.encode()
}

impl RelayNode {
    /// Passes the `message` of the viewer at `link` to the key stream of `distributor`, which it opens if necessary.
    ///
    /// The viewer is admitted and needs its keys, so the worker's load refuses nothing here.
    pub(super) fn handle_key_stream_message(
        &mut self,
        now: Now,
        link: LinkId,
        distributor: DistributorId,
        message: KeyStreamMessage,
    ) {
        let Some(peer) = self.peers.get_mut(&link) else { return };
        let StreamKey::Broadcast(channel) = peer.stream else { return };
        let stream = StreamKey::Broadcast(distributor.get_key_stream(&channel));
        match (peer.key_streams.iter().position(|other| *other == stream), &message) {
            (Some(index), KeyStreamMessage::Close) => _ = peer.key_streams.swap_remove(index),
            (Some(_), _) => {}
            (None, KeyStreamMessage::Close) => return,
            (None, _) => {
                let mut listed = self.config.trust.list_distributors();
                if peer.key_streams.len() == MAX_VIEWER_STREAM_COUNT
                    || (self.streams.len() >= MAX_STREAM_COUNT && !self.streams.contains_key(&stream))
                    || listed.all(|entry| DistributorId::for_key(&entry.signing_key) != distributor)
                {
                    self.endpoint.counters_mut().increment("key_stream_refused");
                    return self.endpoint.send(link, &Message::KeyStream(distributor, KeyStreamMessage::Stalled));
                }
                peer.key_streams.push(stream);
            }
        }
        peer.has_key_cursor |= matches!(message, KeyStreamMessage::Follow(Some(_)));
        let is_member = peer.has_key_cursor;
        self.open_stream(now, stream);
        self.update_stream(now, stream, |service, context| {
            if let Service::Broadcast(broadcast) = service {
                broadcast.handle_follower_message(context, (link, is_member), distributor, message);
            }
        });
    }
}
