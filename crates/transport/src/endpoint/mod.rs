//! The links of one socket: their table, their timers, and the interface that nodes use.

mod event;
mod receive;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::net::SocketAddr;

use blindrelay_proto::{Contact, Counters, Entropy, Identity, Instant, Node, Now, Outbox};
use bytes::Bytes;
use slab::Slab;

pub use self::event::Event;
use self::event::Output;
use crate::flow::{Batch, Flow, MediaProfile, ReceiveLimits, Urgency};
use crate::handshake::{Initiator, Responder};
use crate::link::{Link, LinkStatus};
use crate::packet::{BodyType, ConnectionId};
use crate::shared_loss::SharedLoss;
use crate::{DropReason, MAX_DATAGRAM_PAYLOAD_LENGTH, Tap};

/// The low bits of a connection token and of a [`LinkId`] hold the slot index.
const INDEX_BIT_COUNT: u32 = 20;
const MIN_PROBE_PACKET_COUNT: usize = 4;
static PADDING: [u8; MAX_DATAGRAM_PAYLOAD_LENGTH] = [0; MAX_DATAGRAM_PAYLOAD_LENGTH];

/// Names a link of one endpoint. Identifiers are never reused, and operations on an ended link do nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

impl LinkId {
    fn index(self) -> usize {
        self.0 as usize & ((1 << INDEX_BIT_COUNT) - 1)
    }

    fn token(self) -> [u8; 4] {
        (self.0 as u32).to_be_bytes()
    }
}

/// The settings of an [`Endpoint`].
#[derive(Clone, Debug)]
pub struct EndpointConfig {
    /// With an identity the endpoint accepts links.
    pub identity: Option<Identity>,
    /// Initiations are dropped while the endpoint has this many links, unfinished ones included.
    pub max_link_count: usize,
    /// The steering byte that brings a packet to this endpoint's socket.
    pub steering: u8,
}

impl Default for EndpointConfig {
    fn default() -> Self {
        Self { identity: None, max_link_count: 65_536, steering: 0 }
    }
}

enum State {
    Connecting(Box<Initiator>),
    /// The response is out. Nothing more is sent until the peer proves that it received it.
    Responded(Box<Link>),
    Established(Box<Link>),
}

struct Slot {
    id: LinkId,
    state: State,
    /// Whether the slot is in the `ready` queue.
    is_ready: bool,
    /// The deadline of the slot's live entry in `timers`.
    timer: Option<Instant>,
}

/// The links of one UDP socket. Its owner forwards the [`Node`] calls and drains [`poll_event`](Self::poll_event).
pub struct Endpoint {
    config: EndpointConfig,
    entropy: Entropy,
    responder: Option<Responder>,
    peer_versions: Option<std::ops::RangeInclusive<u8>>,
    slots: Slab<Slot>,
    next_serial: u64,
    /// Links with new input or output.
    ready: VecDeque<LinkId>,
    timers: BinaryHeap<Reverse<(Instant, LinkId)>>,
    replies: Vec<(SocketAddr, Vec<u8>)>,
    output: Output,
    counters: Counters,
    shared_loss: SharedLoss,
    /// The UDP payload bytes that ended links had sent, by [`MediaProfile`].
    ended_sent_lengths: [u64; 3],
}

impl Endpoint {
    /// Returns an endpoint without links.
    pub fn new(config: EndpointConfig, mut entropy: Entropy) -> Self {
        Self {
            responder: config.identity.clone().map(|identity| Responder::new(identity, &mut entropy)),
            next_serial: entropy.generate_u64() >> 40,
            config,
            entropy,
            peer_versions: None,
            slots: Slab::new(),
            ready: VecDeque::new(),
            timers: BinaryHeap::new(),
            replies: Vec::new(),
            output: Output { now: Instant::ZERO, events: VecDeque::new(), tap: None },
            counters: Counters::default(),
            shared_loss: SharedLoss::default(),
            ended_sent_lengths: [0; 3],
        }
    }

    /// Starts a link to `contact`, whose worker `steering` selects. [`Event::Connected`] follows, or
    /// [`Event::Closed`] after 5 s. Messages can be sent once it is connected.
    pub fn connect(&mut self, now: Instant, contact: Contact, steering: u8) -> LinkId {
        self.connect_with_request(now, contact, steering, &[])
    }

    /// Like [`connect`](Self::connect), with a short `request` in the first message, where it has no forward secrecy.
    /// If the response has an answer, an [`Event::Datagram`] with it directly follows [`Event::Connected`].
    pub fn connect_with_request(&mut self, now: Instant, contact: Contact, steering: u8, request: &[u8]) -> LinkId {
        let local_id = self.get_vacant_connection_id();
        let initiator = Initiator::new(now, contact, steering, local_id, request, &mut self.entropy);
        self.insert_link(State::Connecting(Box::new(initiator)))
    }

    /// Ends `link` after its reliable messages are acknowledged, or after 1 s. It causes no more events.
    pub fn close(&mut self, link: LinkId) {
        let now = self.output.now;
        match self.get_link_mut(link) {
            Some(established) => established.start_close(now),
            None => self.remove_link(link),
        }
        self.output.events.retain(|event| event.link() != link);
    }

    /// Iterates over the media messages of `link` that have not been polled. [`close`](Self::close) discards them.
    pub fn peek_media(&self, link: LinkId) -> impl Iterator<Item = &Bytes> {
        self.output.events.iter().filter_map(move |event| match event {
            Event::Message { flow: Flow::Media, payload, .. } if event.link() == link => Some(payload),
            _ => None,
        })
    }

    /// Calls [`close`](Self::close) on every link.
    pub fn close_all(&mut self) {
        for link in self.slots.iter().map(|(_, slot)| slot.id).collect::<Vec<_>>() {
            self.close(link);
        }
    }

    /// Returns whether any link exists, closing ones included.
    pub fn has_links(&self) -> bool {
        !self.slots.is_empty()
    }

    /// Keeps the accepted `link` open and lets its peer send messages of any permitted length.
    pub fn set_authorized(&mut self, link: LinkId) {
        if let Some(link) = self.get_link_mut(link) {
            link.authorize(ReceiveLimits::LARGE);
        }
    }

    /// Keeps the accepted `link` open, with batches from its peer still limited to 4 KiB.
    pub fn set_authorized_for_small_messages(&mut self, link: LinkId) {
        if let Some(link) = self.get_link_mut(link) {
            link.authorize(ReceiveLimits::SMALL);
        }
    }

    /// Sets how `link` sends and awaits media. The default is [`MediaProfile::Backbone`].
    pub fn set_media_profile(&mut self, link: LinkId, profile: MediaProfile) {
        if let Some(link) = self.get_link_mut(link) {
            link.profile = profile;
        }
    }

    /// Sets the silence after which the initiator of `link` starts to send pings.
    pub fn set_ping_delay(&mut self, link: LinkId, ping_delay: std::time::Duration) {
        if let Some(link) = self.get_link_mut(link) {
            link.ping_delay = ping_delay;
        }
    }

    /// Raises the rate estimate of a new `link` to the `rate` that is known from elsewhere, up to 1.5 MB/s.
    pub fn apply_rate_hint(&mut self, link: LinkId, rate: u32) {
        if let Some(link) = self.get_link_mut(link) {
            link.apply_rate_hint(rate.into());
        }
    }

    /// Sets the load that handshake responses state.
    pub fn set_load(&mut self, load: u32) {
        if let Some(responder) = &mut self.responder {
            responder.load = load;
        }
    }

    /// Installs `tap` beneath link encryption.
    pub fn set_tap(&mut self, tap: Box<dyn Tap>) {
        self.output.tap = Some(tap);
    }

    /// Sends `payload` reliably and in order on the control or bulk `flow`. A payload over
    /// [`MAX_MESSAGE_LENGTH`](crate::MAX_MESSAGE_LENGTH), or a full queue, closes the link.
    pub fn send_message(&mut self, link: LinkId, flow: Flow, payload: Bytes) {
        assert_ne!(flow, Flow::Media, "media is sent through a Fanout");
        self.queue_message(link, flow, payload, Urgency::Immediate);
    }

    /// Like [`send_message`](Self::send_message) on the control flow, but `payload` waits for the next media batch.
    pub fn send_deferred_message(&mut self, link: LinkId, payload: Bytes) {
        self.queue_message(link, Flow::Control, payload, Urgency::Deferred);
    }

    /// Sends `payload` once, without order or repair.
    pub fn send_datagram(&mut self, link: LinkId, payload: &[u8]) {
        if payload.len() > MAX_DATAGRAM_PAYLOAD_LENGTH {
            return self.counters.increment(DropReason::MessageTooLong);
        }
        self.queue_packet(link, BodyType::Datagram, Bytes::copy_from_slice(payload));
    }

    /// Returns the bytes that wait to be sent on `link`.
    pub fn get_queued_length(&self, link: LinkId) -> usize {
        self.get_link(link).map_or(0, Link::get_queued_length)
    }

    /// Returns a value that only the two ends of `link` share. A signature over it proves an identity on this link.
    pub fn get_channel_binding(&self, link: LinkId) -> Option<[u8; 32]> {
        self.get_link(link).map(|link| link.channel_binding)
    }

    /// Returns the estimates of the established `link`.
    pub fn get_status(&self, link: LinkId) -> Option<LinkStatus> {
        self.get_link(link).map(Link::get_status)
    }

    /// Returns the UDP payload bytes sent so far on all links with `profile`.
    pub fn get_sent_length(&self, profile: MediaProfile) -> u64 {
        let links =
            self.slots.iter().filter_map(|(_, slot)| self.get_link(slot.id)).filter(|link| link.profile == profile);
        self.ended_sent_lengths[profile as usize] + links.map(|link| link.get_status().sent_length).sum::<u64>()
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.output.events.pop_front()
    }

    /// Returns the counts of dropped input by reason.
    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    /// Returns the counters, so that the owner can count its own drops in the same table.
    pub fn counters_mut(&mut self) -> &mut Counters {
        &mut self.counters
    }

    /// Sends the bundles that `batch` was made of. A rewriting tap gets them from `get_bundles`.
    pub fn send_media(
        &mut self,
        link: LinkId,
        batch: &Batch,
        is_constrained: bool,
        get_bundles: impl FnOnce() -> Vec<Bytes>,
    ) {
        let now = self.output.now;
        let rewritten = self.output.get_rewriting_tap().map(|tap| {
            let bundles: Vec<_> =
                get_bundles().into_iter().flat_map(|bundle| tap.rewrite(now, link, Flow::Media, bundle)).collect();
            Batch::new(bundles.iter())
        });
        self.mark_ready(link);
        if let Some(link) = find_link_mut(&mut self.slots, link) {
            link.update_shared_loss(now, &mut self.shared_loss);
            if link.get_backoff().is_active() {
                self.counters.increment("batch_backed_off");
            }
            link.push_media(now, rewritten.as_ref().unwrap_or(batch), is_constrained);
        }
    }

    /// Sends a train of about `length` bytes of padding, which measures the rate of `link`.
    pub fn send_rate_probe(&mut self, link: LinkId, length: usize) {
        let packet_count = length.div_ceil(PADDING.len()).max(MIN_PROBE_PACKET_COUNT);
        for _ in 0..packet_count {
            self.queue_packet(link, BodyType::Padding, Bytes::from_static(&PADDING[..length / packet_count]));
        }
    }

    /// Returns whether the uplink drops datagrams of all links.
    pub fn has_shared_loss(&self, now: Instant) -> bool {
        self.shared_loss.is_overflowing(now)
    }

    /// Returns how many links wait for the next `advance`.
    pub fn get_ready_count(&self) -> usize {
        self.ready.len()
    }

    /// Returns how the established `link` sends media.
    pub fn get_media_profile(&self, link: LinkId) -> Option<MediaProfile> {
        self.get_link(link).map(|link| link.profile)
    }

    fn queue_packet(&mut self, link: LinkId, body_type: BodyType, body: Bytes) {
        if let Some(Err(reason)) = self.get_link_mut(link).map(|link| link.push_packet(body_type, body, None)) {
            self.counters.increment(reason);
        }
    }

    fn queue_message(&mut self, id: LinkId, flow: Flow, payload: Bytes, urgency: Urgency) {
        let now = self.output.now;
        let rewritten = self.output.get_rewriting_tap().map(|tap| tap.rewrite(now, id, flow, payload.clone()));
        let Some(link) = self.get_link_mut(id) else { return };
        let result = match rewritten {
            Some(payloads) => {
                payloads.into_iter().try_for_each(|payload| link.push_message(now, flow, payload, urgency))
            }
            None => link.push_message(now, flow, payload, urgency),
        };
        if let Err(reason) = result {
            self.counters.increment(reason);
            self.end_link(id);
        }
    }

    fn get_link(&self, id: LinkId) -> Option<&Link> {
        match self.slots.get(id.index()) {
            Some(Slot { id: slot_id, state: State::Established(link), .. }) if *slot_id == id => Some(link),
            _ => None,
        }
    }

    /// Returns the established link `id`, and schedules it for the next `advance`.
    fn get_link_mut(&mut self, id: LinkId) -> Option<&mut Link> {
        self.mark_ready(id);
        find_link_mut(&mut self.slots, id)
    }

    fn mark_ready(&mut self, id: LinkId) {
        if let Some(slot) = self.slots.get_mut(id.index()).filter(|slot| slot.id == id && !slot.is_ready) {
            slot.is_ready = true;
            self.ready.push_back(id);
        }
    }

    fn get_vacant_link_id(&self) -> LinkId {
        LinkId(self.next_serial << INDEX_BIT_COUNT | self.slots.vacant_key() as u64)
    }

    fn get_vacant_connection_id(&self) -> ConnectionId {
        ConnectionId { steering: self.config.steering, token: self.get_vacant_link_id().token() }
    }

    fn insert_link(&mut self, state: State) -> LinkId {
        let id = self.get_vacant_link_id();
        self.next_serial += 1;
        self.slots.insert(Slot { id, state, is_ready: false, timer: None });
        self.mark_ready(id);
        id
    }

    fn remove_link(&mut self, id: LinkId) {
        if self.slots.get(id.index()).is_some_and(|slot| slot.id == id)
            && let State::Established(link) = self.slots.remove(id.index()).state
        {
            self.ended_sent_lengths[link.profile as usize] += link.get_status().sent_length;
        }
    }

    /// Removes `id`, and reports that if the owner still holds the link.
    fn end_link(&mut self, id: LinkId) {
        let is_held = match &self.slots[id.index()].state {
            State::Connecting(_) => true,
            State::Responded(_) => false,
            State::Established(link) => !link.is_closing(),
        };
        self.remove_link(id);
        if is_held {
            self.output.events.push_back(Event::Closed { link: id });
        }
    }

    fn advance_link(&mut self, now: Instant, id: LinkId, outbox: &mut Outbox) {
        let Some(slot) = self.slots.get_mut(id.index()).filter(|slot| slot.id == id) else { return };
        slot.is_ready = false;
        let deadline = match &mut slot.state {
            State::Connecting(initiator) => initiator.advance(now, outbox).then(|| initiator.poll_timeout()),
            State::Responded(link) => Some(link.get_end_time()).filter(|end_time| *end_time > now),
            State::Established(link) => {
                let is_closing = link.is_closing();
                let mut deliver = |delivery| {
                    if !is_closing {
                        self.output.deliver(id, delivery);
                    }
                };
                link.advance(now, outbox, &mut self.counters, &mut deliver).then(|| link.poll_timeout())
            }
        };
        match deadline {
            None => {
                if !matches!(&slot.state, State::Established(link) if link.is_closing()) {
                    self.counters.increment(DropReason::LinkTimeout);
                }
                self.end_link(id);
            }
            Some(deadline) if deadline <= now => self.mark_ready(id),
            // A later deadline keeps the earlier entry, which then finds nothing due and is replaced.
            Some(deadline) if slot.timer.is_none_or(|timer| deadline < timer) => {
                slot.timer = Some(deadline);
                self.timers.push(Reverse((deadline, id)));
            }
            Some(_) => {}
        }
    }

    /// Moves links whose timer is due to the `ready` queue, and discards leading entries that were superseded.
    fn expire_timers(&mut self, now: Instant) {
        while let Some(&Reverse((deadline, id))) = self.timers.peek() {
            let slot = self.slots.get_mut(id.index()).filter(|slot| slot.id == id && slot.timer == Some(deadline));
            if let Some(slot) = slot {
                if deadline > now {
                    break;
                }
                slot.timer = None;
                self.mark_ready(id);
            }
            self.timers.pop();
        }
    }
}

fn find_link_mut(slots: &mut Slab<Slot>, id: LinkId) -> Option<&mut Link> {
    match slots.get_mut(id.index()) {
        Some(Slot { id: slot_id, state: State::Established(link), .. }) if *slot_id == id => Some(link),
        _ => None,
    }
}

impl Node for Endpoint {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.handle_datagram_with_answer(now.instant, source, datagram, &mut |_| Vec::new());
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.output.now = now.instant;
        self.replies.drain(..).for_each(|(destination, reply)| outbox.push(destination, &reply));
        self.expire_timers(now.instant);
        for _ in 0..self.ready.len() {
            match self.ready.pop_front_if(|_| !outbox.is_full()) {
                Some(id) => self.advance_link(now.instant, id, outbox),
                None => break,
            }
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        if self.ready.is_empty() && self.replies.is_empty() && self.output.events.is_empty() {
            return self.timers.peek().map(|Reverse((deadline, _))| *deadline);
        }
        Some(Instant::ZERO)
    }
}
