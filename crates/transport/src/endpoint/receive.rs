//! Demultiplexing: passes each datagram to the responder, an unfinished handshake or a link.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::node::MAX_DATAGRAM_LENGTH;

use super::{Endpoint, Event, INDEX_BIT_COUNT, LinkId, Slot, State};
use crate::DropReason;
use crate::handshake::{RefusalHint, Responder, RetryPolicy, Verdict, decode_version_refusal};
use crate::link::Delivery;
use crate::packet::{PREFIX_LENGTH, PROTOCOL_VERSION, PacketType, decode_prefix};

const MAX_QUEUED_REPLY_COUNT: usize = 4096;
const VERSION_WARNING_INTERVAL: Duration = Duration::from_secs(60);
const MAX_ROLLED_BACK_LINK_COUNT: usize = 64;

impl Endpoint {
    fn handle_initiation(&mut self, now: Instant, source: SocketAddr, body: &[u8]) -> Result<(), DropReason> {
        self.expire_initiations(now);
        let responder = self.responder.as_mut().ok_or(DropReason::UnexpectedHandshake)?;
        if self.replies.len() >= MAX_QUEUED_REPLY_COUNT {
            return Err(DropReason::SendQueueFull);
        }
        let verdict = responder.handle_initiation(now, source, body)?;
        self.apply_verdict(source, verdict);
        Ok(())
    }

    fn expire_initiations(&mut self, now: Instant) {
        if let Some(expired_count @ 1..) = self.responder.as_mut().map(|responder| responder.expire_initiations(now)) {
            self.counters.add(DropReason::HandshakeExpired, expired_count);
        }
    }

    fn apply_verdict(&mut self, source: SocketAddr, verdict: Verdict) {
        match verdict {
            Verdict::Queued => {}
            Verdict::Reply(reply) => self.replies.push((source, reply)),
            Verdict::RefuseVersion(reply) => {
                tracing::debug!("a handshake of another protocol version was refused");
                self.counters.increment(DropReason::UnsupportedVersion);
                self.replies.push((source, reply));
            }
            Verdict::RefuseViewer(reply) => {
                tracing::debug!("a viewer's handshake was refused for lack of capacity");
                self.counters.increment(DropReason::HandshakeRefused);
                self.replies.push((source, reply));
            }
        }
    }

    /// Sets how many initiations of viewers may wait. Further ones are refused, without any public-key operation.
    pub fn set_viewer_queue_limit(&mut self, now: Instant, limit: usize) {
        while self.replies.len() < MAX_QUEUED_REPLY_COUNT
            && let Some(responder) = &mut self.responder
        {
            responder.viewer_queue_limit = limit;
            match responder.refuse_excess_viewer(now) {
                Some((source, Ok(verdict))) => self.apply_verdict(source, verdict),
                Some((_, Err(reason))) => self.counters.increment(reason),
                None => return,
            }
        }
    }

    /// Returns how many initiations of viewers wait.
    pub fn get_waiting_viewer_count(&self) -> usize {
        self.responder.as_ref().map_or(0, Responder::get_waiting_viewer_count)
    }

    /// Sets what this endpoint's capacity refusals state.
    pub fn set_refusal_hint(&mut self, hint: RefusalHint) {
        if let Some(responder) = &mut self.responder {
            responder.refusal_hint = hint;
        }
    }

    /// Returns the highest manifest version in the capacity refusals received since the last call, or 0.
    pub fn take_hinted_manifest_version(&mut self) -> u32 {
        std::mem::take(&mut self.hinted_manifest_version)
    }

    /// Returns a hint if the handshake of `link` is unfinished, and its responder has stated that it is full. That is
    /// not authenticated, so a response still establishes the link.
    pub fn get_handshake_refusal(&self, link: LinkId) -> Option<RefusalHint> {
        match self.slots.get(link.index()) {
            Some(Slot { id, state: State::Connecting(initiator), .. }) if *id == link => initiator.refusal,
            _ => None,
        }
    }

    /// Sets how often the unfinished handshake of `link` repeats its initiation, and whether it states that this
    /// viewer `is_remote`, that is, of another zone than the responder.
    pub fn configure_handshake(&mut self, link: LinkId, policy: RetryPolicy, is_remote: bool) {
        if let Some(Slot { id, state: State::Connecting(initiator), .. }) = self.slots.get_mut(link.index())
            && *id == link
        {
            initiator.retry_policy = policy;
            initiator.is_remote = is_remote;
        }
    }

    /// Leaves handshakes to [`accept_handshake`](Self::accept_handshake), so that the owner decides when it has the time.
    pub fn defer_handshakes(&mut self) {
        self.defers_handshakes = true;
    }

    /// Returns whether a handshake waits for [`accept_handshake`](Self::accept_handshake).
    pub fn has_deferred_handshake(&self) -> bool {
        self.responder.as_ref().is_some_and(Responder::has_initiation)
    }

    /// Returns whether the handshakes of viewers wait for longer than a few turns of the owner explain.
    pub fn has_handshake_backlog(&self, now: Instant) -> bool {
        self.responder.as_ref().is_some_and(|responder| responder.has_viewer_backlog(now))
    }

    /// Returns whether most of the viewers whose handshakes wait have a resumption token.
    pub fn has_resuming_crowd(&self) -> bool {
        self.responder.as_ref().is_some_and(Responder::has_resuming_crowd)
    }

    /// Returns whether the waiting handshakes may yield to media: all are of joining viewers, and none has waited long.
    pub fn can_defer_handshakes(&self, now: Instant) -> bool {
        self.responder.as_ref().is_none_or(|responder| responder.can_defer_initiations(now))
    }

    /// Runs the next waiting handshake. If it has a [request](Self::connect_with_request), the response carries what
    /// `answer_request` returns for that, up to [`MAX_ANSWER_LENGTH`](crate::MAX_ANSWER_LENGTH) bytes.
    ///
    /// The initiator is anonymous, and has not proved its address.
    pub fn accept_handshake(&mut self, now: Instant, answer_request: &mut dyn FnMut(&[u8]) -> Vec<u8>) {
        let has_room = self.slots.len() < self.config.max_link_count.min(1 << (INDEX_BIT_COUNT - 1));
        let local_id = has_room.then(|| self.get_vacant_connection_id());
        self.expire_initiations(now);
        let Some(responder) = &mut self.responder else { return };
        if !responder.has_initiation() {
            return;
        }
        match responder.accept_initiation(now, local_id, answer_request, &mut self.entropy) {
            Ok((source, response, link, copy_count)) => {
                self.insert_link(State::Responded(link));
                self.replies.extend(std::iter::repeat_n((source, response), copy_count));
            }
            Err(reason) => self.counters.increment(reason),
        }
    }

    fn record_peer_versions(&mut self, now: Instant, versions: RangeInclusive<u8>) {
        if now >= self.next_version_warning {
            self.next_version_warning = now + VERSION_WARNING_INTERVAL;
            let (required, outdated) = if *versions.end() < PROTOCOL_VERSION {
                (versions.end(), "that node")
            } else {
                (versions.start(), "this program")
            };
            tracing::warn!(
                "a node needs protocol version {required}, and this is {PROTOCOL_VERSION}; upgrade {outdated}"
            );
        }
        self.peer_versions = Some(versions);
    }

    /// Returns the protocol versions that a peer named when it refused this one, unless a link has connected since.
    /// A refusal is not authenticated, so it ends no attempt.
    pub fn get_peer_versions(&self) -> Option<RangeInclusive<u8>> {
        self.peer_versions.clone()
    }

    /// Returns whether the recently closed `link` ended because its peer reported packets that this endpoint has not
    /// sent. Unless the peer lies, this process was restored from a memory snapshot whose original kept running.
    pub fn was_rolled_back(&self, link: LinkId) -> bool {
        self.rolled_back_links.contains(&link)
    }

    pub(super) fn dispatch_datagram(
        &mut self,
        now: Instant,
        source: SocketAddr,
        datagram: &mut [u8],
    ) -> Result<(), DropReason> {
        let (packet_type, connection_id) = decode_prefix(datagram)
            .filter(|_| datagram.len() <= MAX_DATAGRAM_LENGTH)
            .ok_or(DropReason::MalformedDatagram)?;
        if packet_type == PacketType::Initiation {
            self.handle_initiation(now, source, &datagram[PREFIX_LENGTH..])?;
            if !self.defers_handshakes {
                self.accept_handshake(now, &mut |_| Vec::new());
            }
            return Ok(());
        }
        let index = LinkId(u32::from_be_bytes(connection_id.token).into()).index();
        let slot = self
            .slots
            .get_mut(index)
            .filter(|slot| slot.id.token() == connection_id.token)
            .ok_or(DropReason::UnknownConnection)?;
        let id = slot.id;
        match (&mut slot.state, packet_type) {
            (State::Connecting(initiator), PacketType::Cookie) => {
                initiator.handle_cookie(now, &datagram[PREFIX_LENGTH..])?
            }
            (State::Connecting(initiator), PacketType::Response) => {
                let (link, answer) = initiator.handle_response(now, &datagram[PREFIX_LENGTH..])?;
                tracing::debug!(link = ?id, features = link.features.0, "a link connected");
                slot.state = State::Established(Box::new(link));
                self.connecting_count -= 1;
                self.peer_versions = None;
                self.output.events.push_back(Event::Connected { link: id });
                if !answer.is_empty() {
                    self.output.deliver(id, Delivery::Datagram(answer.into()));
                }
            }
            (State::Connecting(initiator), PacketType::CapacityRefusal) => {
                let hint = initiator.handle_capacity_refusal(&datagram[PREFIX_LENGTH..])?;
                tracing::debug!(link = ?id, ?hint, "a relay refused a handshake for lack of capacity");
                self.hinted_manifest_version = self.hinted_manifest_version.max(hint.manifest_version);
            }
            (State::Connecting(_), PacketType::VersionRefusal) => {
                self.record_peer_versions(now, decode_version_refusal(&datagram[PREFIX_LENGTH..])?);
            }
            (State::Responded(_) | State::Established(_), PacketType::Data | PacketType::SharedData) => {
                return self.handle_data(now, source, id, datagram);
            }
            // The second copy of a response is normal, and is not a drop.
            (State::Established(_), PacketType::Response) => {}
            _ => return Err(DropReason::UnexpectedHandshake),
        }
        self.mark_ready(id);
        Ok(())
    }

    fn handle_data(
        &mut self,
        now: Instant,
        source: SocketAddr,
        id: LinkId,
        datagram: &mut [u8],
    ) -> Result<(), DropReason> {
        let slot = &mut self.slots[id.index()];
        let (State::Responded(link) | State::Established(link)) = &mut slot.state else { return Ok(()) };
        link.prefetch();
        self.timers.prefetch_timer(id.index());
        link.prefetch_blocks();
        if link.has_timed_out(now) {
            return Err(DropReason::UnknownConnection);
        }
        let (event_index, is_closing, mut has_peer_closed) = (self.output.events.len(), link.is_closing(), false);
        let previous_address = link.address;
        let class = link.get_class();
        let result =
            link.handle_datagram(now, source, datagram, &mut self.entropy, &mut self.counters, &mut |delivery| {
                match delivery {
                    Delivery::PeerClosed => has_peer_closed = true,
                    Delivery::Vote(vote) => self.budget.record_vote(vote, class),
                    _ if is_closing => {}
                    _ => self.output.deliver(id, delivery),
                }
            });
        if link.address != previous_address {
            tracing::debug!(link = ?id, "a link moved to another address");
            tracing::trace!(link = ?id, %source, "the new address of a link");
        }
        if result.is_ok() && matches!(slot.state, State::Responded(_)) {
            // The slab hands out the index that was freed last, so the slot stays where it is.
            let mut slot = self.slots.remove(id.index());
            if let State::Responded(link) = slot.state {
                slot.state = State::Established(link);
            }
            self.slots.insert(slot);
            tracing::debug!(link = ?id, "a link was accepted");
            tracing::trace!(link = ?id, %source, "the address of an accepted link");
            self.output.events.insert(event_index, Event::Accepted { link: id });
        }
        let is_rolled_back = result == Err(DropReason::LinkRolledBack);
        if is_rolled_back {
            self.rolled_back_links.truncate(MAX_ROLLED_BACK_LINK_COUNT - 1);
            self.rolled_back_links.push_front(id);
        }
        // After a rollback the peer would discard new messages as repeats, and not repeat those that were acknowledged.
        if has_peer_closed || is_rolled_back {
            self.end_link(id, if is_rolled_back { DropReason::LinkRolledBack.into() } else { "closed_by_peer" });
        }
        self.mark_ready(id);
        result
    }
}
