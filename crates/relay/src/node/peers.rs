//! Admits, refuses and removes the peers of a worker.

use blindrelay_proto::{Now, TrustError};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::{Admission, Hello, Message, Refusal};
use blindrelay_transport::{Flow, LinkId, RateLimit};

use super::{MAX_STREAM_COUNT, Peer, RelayNode, Service, Stream, StreamKey};
use crate::admission::{Grant, PeerRole};
use crate::broadcast::Broadcast;
use crate::line::Line;

/// Links of one ticket or pass.
const MAX_LINK_COUNT_PER_KEY: usize = 16;

impl RelayNode {
    pub(super) fn verify_hello(&self, now: Now, link: LinkId, hello: &Hello) -> Result<Grant, TrustError> {
        let binding = self.endpoint.get_channel_binding(link).ok_or(TrustError::Unauthorized)?;
        Grant::verify(hello, &binding, &self.config.trust, now.wall)
    }

    /// Admits the sender of `hello`. With a `spare_grant`, it has proved its right on this link before.
    pub(super) fn admit_peer(
        &mut self,
        now: Now,
        link: LinkId,
        hello: &Hello,
        spare_grant: Option<Grant>,
    ) -> Result<(), Refusal> {
        // `Grant::verify` checks that the peer has this key.
        let holder = match &hello.admission {
            Admission::Ticket(ticket) => Some(ticket.get_unverified().identity.signing),
            Admission::Pass(pass) => Some(pass.get_unverified().identity.signing),
            _ => None,
        };
        let is_resuming = (hello.resumption.zip(holder))
            .is_some_and(|(proof, holder)| self.endpoint.accept_resumption_proof(now.instant, link, &proof, &holder));
        if self.is_excluded(&hello.admission, is_resuming) {
            return Err(Refusal::Full);
        }
        let grant = spare_grant.map_or_else(|| self.verify_hello(now, link, hello), Ok)?;
        self.check_enrollment_rules(now, link, &grant, hello)?;
        let role = grant.role;
        let stream = match role {
            PeerRole::Reporter | PeerRole::Source | PeerRole::Transit => StreamKey::Line(hello.stream),
            _ => StreamKey::Broadcast(hello.stream),
        };
        if !role.has_stream() {
            self.endpoint.set_authorized(link);
        } else {
            self.prepare_stream(now, stream, &grant)?;
        }
        // Resuming viewers have their keys, and arrive together.
        if role == PeerRole::Viewer && !is_resuming {
            self.endpoint.set_joining(now.instant, link);
        } else if role == PeerRole::Viewer {
            self.capacity.record_resumption(now.instant, self.viewer_count, &mut self.endpoint);
        }
        tracing::debug!(link = link.0, ?role, "admitted a peer");
        self.peers.insert(
            link,
            Peer { stream, key_streams: Vec::new(), has_key_cursor: false, grant, message_limit: RateLimit::default() },
        );
        self.track_enrollment_peer(link, &grant);
        *self.link_counts.entry((grant.key, stream)).or_default() += 1;
        if role == PeerRole::Viewer {
            self.viewer_count += 1;
        }
        self.endpoint.send(link, &Message::Welcome { manifest: self.config.trust.manifest_id() });
        // Only a peer that finds no other relay comes to a draining one.
        if self.drain_deadline.is_some() {
            self.endpoint.send(link, &Message::create_refusal(Refusal::Draining));
        }
        self.update_stream(now, stream, |service, context| match service {
            _ if !role.has_stream() => {}
            Service::Broadcast(broadcast) if role == PeerRole::Viewer => {
                broadcast.add_viewer(context, link, hello.viewer_id)
            }
            Service::Broadcast(broadcast) => broadcast.add_neighbor(context, link, role),
            Service::Line(line) => line.add_peer(context, link, &grant),
        });
        for payload in self.manifest_messages.select_messages(role, hello.manifest) {
            self.endpoint.send_message(link, Flow::Bulk, payload.clone());
        }
        Ok(())
    }

    /// Checks that there is room for `grant` on stream `id`, and creates the stream's service if necessary.
    fn prepare_stream(&mut self, now: Now, id: StreamKey, grant: &Grant) -> Result<(), Refusal> {
        if self.is_drained {
            return Err(Refusal::Draining);
        }
        let is_client = matches!(grant.role, PeerRole::Viewer | PeerRole::Source);
        self.update_sibling_viewer_count();

        if (grant.role == PeerRole::Viewer && self.viewer_count >= self.capacity.get_viewer_limit(&self.config, true))
            || (is_client
                && self.link_counts.get(&(grant.key, id)).is_some_and(|count| *count >= MAX_LINK_COUNT_PER_KEY))
            || (!self.streams.contains_key(&id)
                && (self.streams.len() >= MAX_STREAM_COUNT || !self.has_capacity_for_stream(id)))
        {
            return Err(Refusal::Full);
        }
        // A sibling may have taken the last slot meanwhile. No viewer is refused after this.
        if grant.role == PeerRole::Viewer && !self.worker_availability.acquire_viewer_slot(self.config.max_viewer_count)
        {
            return Err(Refusal::Full);
        }

        let stream = self.open_stream(now, id);
        match &stream.service {
            Service::Line(line) if is_client && line.is_full() => Err(Refusal::Full),
            _ => Ok(()),
        }
    }

    /// Returns the stream `id`, whose service is created if necessary.
    pub(super) fn open_stream(&mut self, now: Now, id: StreamKey) -> &mut Stream {
        self.streams.entry(id).or_insert_with(|| {
            let service = match id {
                StreamKey::Line(id) => Service::Line(Line::new(id)),
                StreamKey::Broadcast(id) => Service::Broadcast(Box::new(Broadcast::new(now.instant, &self.config, id))),
            };
            Stream { service, timer: None, indexed_parents: Vec::new() }
        })
    }

    pub(super) fn refuse_link(&mut self, link: LinkId, refusal: Refusal) {
        tracing::debug!(?link, ?refusal, "a peer was refused");
        self.anonymous_links.remove(&link);
        self.endpoint.counters_mut().increment(match refusal {
            Refusal::Full => "refused_full",
            Refusal::Draining => "refused_draining",
            Refusal::Untrusted(_) => "refused_untrusted",
        });
        if refusal == Refusal::Untrusted(TrustError::Revoked) {
            // A client believes only its own verification, so the manifests precede the refusal on its flow.
            for manifest in self.config.trust.signed_manifests() {
                self.endpoint.send_message(link, Flow::Control, Message::Manifest(manifest.clone()).encode());
            }
        }
        self.endpoint.send(link, &Message::create_refusal(refusal));
        self.endpoint.close(link);
    }

    pub(super) fn remove_peer(&mut self, now: Now, link: LinkId) {
        let Some(peer) = self.peers.remove(&link) else { return };
        tracing::debug!(?link, role = ?peer.grant.role, "a peer was removed");
        self.forget_enrollment_peer(now, link, &peer.grant);
        if peer.grant.role == PeerRole::Viewer {
            self.viewer_count -= 1;
            self.worker_availability.release_viewer_slot();
        }
        if let Some(count) = self.link_counts.remove(&(peer.grant.key, peer.stream)).filter(|count| *count > 1) {
            self.link_counts.insert((peer.grant.key, peer.stream), count - 1);
        }
        for stream in peer.key_streams.into_iter().chain([peer.stream]) {
            self.update_stream(now, stream, |service, context| match service {
                Service::Broadcast(broadcast) => broadcast.remove_peer(link),
                Service::Line(line) => line.remove_peer(context, link),
            });
        }
    }

    pub(super) fn remove_unauthorized_peers(&mut self, now: Now) {
        let find_error = |(link, peer): (&LinkId, &Peer)| {
            Some((*link, peer.grant.check_validity(&self.config.trust, now.wall).err()?))
        };
        for (link, error) in self.peers.iter().filter_map(find_error).collect::<Vec<_>>() {
            self.refuse_link(link, error.into());
            self.remove_peer(now, link);
        }
    }
}
