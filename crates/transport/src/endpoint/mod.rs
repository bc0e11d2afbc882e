//! The links of one socket: their table, their timers, and the interface that nodes use.

mod event;
mod media;
mod receive;
mod resumption;
mod timers;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::timeouts::MAX_RESUME_DURATION;
use blindrelay_proto::{Contact, Counters, Entropy, Instant, Node, Now, Outbox};
use bytes::Bytes;
use slab::Slab;

pub use self::event::Event;
use self::event::Output;
use self::timers::Timers;
use crate::congestion::{EgressBudget, MAX_NARROW_RATE, SendInterval};
use crate::flow::{Flow, ReceiveLimits, Urgency};
use crate::handshake::{Initiator, Responder};
use crate::link::{Link, LinkStatus};
use crate::packet::ConnectionId;
use crate::{DropReason, EndpointConfig, Features, LinkConfig, MAX_DATAGRAM_PAYLOAD_LENGTH, TRAFFIC_CLASS_COUNT, Tap};

/// The narrow rate of a closed link outlasts the search for another relay.
const NARROW_RATE_LIFETIME: Duration = Duration::from_secs(10);
/// The low bits of a connection token and of a [`LinkId`] hold the slot index.
const INDEX_BIT_COUNT: u32 = 20;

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

enum State {
    Connecting(Box<Initiator>),
    /// The response is out. Nothing more is sent until the peer proves that it received it.
    Responded(Box<Link>),
    Established(Box<Link>),
}

struct Slot {
    id: LinkId,
    state: State,
    /// Whether the slot is in the `ready` queue, and whether it is in the `held` queue.
    is_ready: bool,
    is_held: bool,
}

/// The links of one UDP socket. Its owner forwards the [`Node`] calls and drains [`poll_event`](Self::poll_event).
pub struct Endpoint {
    config: EndpointConfig,
    entropy: Entropy,
    responder: Option<Responder>,
    defers_handshakes: bool,
    peer_versions: Option<std::ops::RangeInclusive<u8>>,
    next_version_warning: Instant,
    hinted_manifest_version: u32,
    slots: Slab<Slot>,
    next_serial: u64,
    /// Links with new input or output.
    ready: VecDeque<LinkId>,
    /// The batched links that have left `ready`, and wait for the configured egress. Relays and calls pass them.
    held: VecDeque<LinkId>,
    /// The most recent links that ended with `DropReason::LinkRolledBack`.
    rolled_back_links: VecDeque<LinkId>,
    /// The narrow rate of the latest closed link that had one, and when it expires.
    closed_narrow_rate: Option<(f64, Instant)>,
    /// The rate of the narrow path of a client's call, from which its new links start, and when that expires.
    narrow_call_rate: Option<(f64, Instant)>,
    timers: Timers,
    replies: Vec<(SocketAddr, Vec<u8>)>,
    output: Output,
    counters: Counters,
    budget: EgressBudget,
    /// The address of the endpoints that share the egress limit. Links to them are outside the budget.
    sibling_address: Option<SocketAddr>,
    send_interval: SendInterval,
    /// The established links whose configuration [`is_batched`](LinkConfig::is_batched).
    batched_count: usize,
    /// The links in `State::Connecting`.
    connecting_count: usize,
    /// Until when [`skips_backlog`](Self::skips_backlog) applies.
    skip_end: Instant,
    /// The UDP payload bytes sent so far, by [`LinkConfig::traffic_class`].
    sent_lengths: [u64; TRAFFIC_CLASS_COUNT],
}

impl Endpoint {
    /// Returns an endpoint without links.
    pub fn new(config: EndpointConfig, mut entropy: Entropy) -> Self {
        Self {
            responder: config.identity.clone().map(|identity| Responder::new(identity, config.features, &mut entropy)),
            next_serial: entropy.generate_u64() >> 40,
            budget: EgressBudget::new(config.max_egress_rate),
            sibling_address: None,
            config,
            entropy,
            peer_versions: None,
            next_version_warning: Instant::ZERO,
            hinted_manifest_version: 0,
            defers_handshakes: false,
            slots: Slab::new(),
            ready: VecDeque::new(),
            held: VecDeque::new(),
            rolled_back_links: VecDeque::new(),
            closed_narrow_rate: None,
            narrow_call_rate: None,
            timers: Timers::default(),
            replies: Vec::new(),
            output: Output { now: Instant::ZERO, events: VecDeque::new(), tap: None },
            counters: Counters::default(),
            send_interval: SendInterval::default(),
            batched_count: 0,
            connecting_count: 0,
            skip_end: Instant::ZERO,
            sent_lengths: [0; TRAFFIC_CLASS_COUNT],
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
        self.start_initiator(now, contact, steering, self.config.features, request)
    }

    /// Like [`connect`](Self::connect), and offers `features` beside those of the endpoint.
    pub fn connect_with_features(&mut self, now: Instant, contact: Contact, features: Features) -> LinkId {
        self.start_initiator(now, contact, 0, self.config.features.union(features), &[])
    }

    fn start_initiator(
        &mut self,
        now: Instant,
        contact: Contact,
        steering: u8,
        features: Features,
        request: &[u8],
    ) -> LinkId {
        let local_id = self.get_vacant_connection_id();
        let mut initiator = Initiator::new(now, contact, steering, local_id, features, request, &mut self.entropy);
        // Only viewers and relays send a request, and only relays accept links.
        initiator.is_viewer = !request.is_empty() && self.responder.is_none();
        if initiator.is_viewer {
            initiator.narrow_rate = self.find_narrow_rate(now);
        }
        self.connecting_count += 1;
        let link = self.insert_link(State::Connecting(Box::new(initiator)));
        tracing::debug!(?link, address = %contact.address, "a link is connecting");
        link
    }

    /// Returns the least rate at which trains arrive on the links, or arrived on a recently closed one, if that is less
    /// than a new link assumes. It examines every link, so it is for clients.
    pub fn find_narrow_rate(&self, now: Instant) -> Option<f64> {
        let rates = self.slots.iter().filter_map(|(_, slot)| match &slot.state {
            State::Established(link) => link.get_narrow_rate(),
            _ => None,
        });
        let closed_rate = self.closed_narrow_rate.filter(|(_, expiry)| now < *expiry).map(|(rate, _)| rate);
        rates.reduce(f64::min).or(closed_rate)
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

    /// Sets how `link` sends and awaits media.
    pub fn set_link_config(&mut self, link: LinkId, config: &'static LinkConfig) {
        if let Some(link) = self.get_link_mut(link) {
            let previous = std::mem::replace(&mut link.config, config);
            self.batched_count = self.batched_count + usize::from(config.is_batched) - usize::from(previous.is_batched);
        }
    }

    /// Sets after how much silence the initiator of `link` sends its first ping.
    pub fn set_ping_delay(&mut self, link: LinkId, delay: Duration) {
        if let Some(link) = self.get_link_mut(link) {
            link.set_ping_delay(delay);
        }
    }

    /// Makes a call's idle `link` start like a new one if it has met a limit below `rate`, which the peer gets
    /// through another relay. A `rate` that fits a narrow link has no effect.
    pub fn discard_limits(&mut self, link: LinkId, rate: f64) {
        let now = self.output.now;
        let Some(link) = self.get_link_mut(link).filter(|_| rate > MAX_NARROW_RATE) else { return };
        let status = link.get_status();
        if status.is_congested || status.get_media_rate() < rate {
            link.controller.discard_limits(now);
        }
    }

    /// Raises the rate estimate of a new `link` to the `rate` that is known from elsewhere, up to 1.5 MB/s.
    pub fn apply_rate_hint(&mut self, link: LinkId, rate: u32) {
        let now = self.output.now;
        if let Some(link) = self.get_link_mut(link) {
            link.controller.apply_rate_hint(now, rate.into());
        }
    }

    /// Makes a feed of `link` that starts without video probe from `rate`, in bytes per second, instead of from the audio's.
    pub fn set_start_rate(&mut self, link: LinkId, rate: f64) {
        self.get_link_mut(link).into_iter().for_each(|link| link.controller.set_start_rate(rate));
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

    /// Sends `payload` reliably and in order on `flow`, which is not the media flow. A payload over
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
        if let Some(Err(reason)) = self.get_link_mut(link).map(|link| link.push_datagram(payload)) {
            self.counters.increment(reason);
        }
    }

    /// Asks the peer at `link` for a packet now, whatever the link's ping delay.
    pub fn send_ping(&mut self, link: LinkId) {
        if let Some(Err(reason)) = self.get_link_mut(link).map(Link::push_ping) {
            self.counters.increment(reason);
        }
    }

    /// Returns the bytes that wait to be sent on `link`.
    pub fn get_queued_length(&self, link: LinkId) -> usize {
        Flow::ALL.into_iter().map(|flow| self.get_flow_queued_length(link, flow)).sum()
    }

    /// Returns the bytes of `flow` that wait to be sent on `link`.
    pub fn get_flow_queued_length(&self, link: LinkId, flow: Flow) -> usize {
        self.get_link(link).map_or(0, |link| link.get_queued_length(flow))
    }

    /// Returns a value that only the two ends of `link` share. A signature over it proves an identity on this link.
    pub fn get_channel_binding(&self, link: LinkId) -> Option<[u8; 32]> {
        self.get_link(link).map(|link| link.channel_binding)
    }

    /// Returns whether `link` is established, and both of its ends support `feature`.
    pub fn has_feature(&self, link: LinkId, feature: Features) -> bool {
        self.get_link(link).is_some_and(|link| link.features.contains(feature))
    }

    /// Declares that the peer of the accepted `link` plays nothing until it has the answers to its first messages, so that
    /// an overload does not reduce their redundancy.
    pub fn set_joining(&mut self, now: Instant, link: LinkId) {
        if let Some(link) = self.get_link_mut(link) {
            link.join_end = now + MAX_RESUME_DURATION;
        }
    }

    /// Declares that the path of `link` has room, so that the overload of other links does not reduce its repair.
    pub fn set_uncongested(&mut self, link: LinkId) {
        if let Some(link) = self.get_link_mut(link) {
            link.ignores_egress_overload = true;
        }
    }

    /// Returns whether the handshake of `link` is unfinished, and its responder has shown that it is alive but busy.
    pub fn is_responder_busy(&self, link: LinkId) -> bool {
        matches!(
            self.slots.get(link.index()),
            Some(Slot { id, state: State::Connecting(initiator), .. }) if *id == link && initiator.has_cookie()
        )
    }

    /// Returns the estimates of the established `link`.
    pub fn get_status(&self, link: LinkId) -> Option<LinkStatus> {
        self.get_link(link).map(Link::get_status)
    }

    /// Returns the UDP payload bytes sent so far on all links with this [`LinkConfig::traffic_class`].
    pub fn get_sent_length(&self, traffic_class: usize) -> u64 {
        self.sent_lengths[traffic_class]
    }

    /// Starts to load the state of `link` into the CPU cache. With thousands of links, it is never there already.
    pub fn prefetch_link(&self, link: LinkId) {
        if let Some(link) = self.get_link(link) {
            link.prefetch();
        }
        self.timers.prefetch_timer(link.index());
    }

    /// Starts to load the state that the result of [`prefetch_link`](Self::prefetch_link) points to.
    pub fn prefetch_blocks(&self, link: LinkId) {
        self.get_link(link).into_iter().for_each(Link::prefetch_blocks);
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
            self.end_link(id, reason.into());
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
        self.slots.insert(Slot { id, state, is_ready: false, is_held: false });
        self.mark_ready(id);
        id
    }

    fn remove_link(&mut self, id: LinkId) {
        if self.slots.get(id.index()).is_none_or(|slot| slot.id != id) {
            return;
        }
        match self.slots.remove(id.index()).state {
            State::Connecting(_) => self.connecting_count -= 1,
            State::Responded(_) => {}
            State::Established(link) => {
                self.batched_count -= usize::from(link.config.is_batched);
                if let Some(rate) = link.get_narrow_rate() {
                    self.closed_narrow_rate = Some((rate, self.output.now + NARROW_RATE_LIFETIME));
                }
            }
        }
    }

    /// Removes `id`, and reports that if the owner still holds the link.
    fn end_link(&mut self, id: LinkId, cause: &'static str) {
        tracing::debug!(link = ?id, cause, "a link ended");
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
        let is_overloaded = self.budget.is_overloaded(now);
        let deadline = match &mut slot.state {
            State::Connecting(initiator) => {
                initiator.advance(now, self.connecting_count, is_overloaded, outbox).then(|| initiator.poll_timeout())
            }
            State::Responded(link) => Some(link.get_end_time()).filter(|end_time| *end_time > now),
            State::Established(link) => {
                let is_closing = link.is_closing();
                let mut deliver = |delivery| {
                    if !is_closing {
                        self.output.deliver(id, delivery);
                    }
                };
                // All links of a client leave through its one access link.
                if self.responder.is_none() && link.has_recent_overload_evidence(now) {
                    self.budget.record_overload(now);
                }
                if self.responder.is_none() && link.config.is_interactive {
                    if let Some((rate, _)) = self.narrow_call_rate.filter(|(_, expiry)| now < *expiry) {
                        link.controller.assume_audio_rate(now, rate);
                    }
                    // The link with the media has the newest measurement.
                    if link.has_media(now) {
                        self.narrow_call_rate =
                            link.get_narrow_call_rate().map(|rate| (rate, now + NARROW_RATE_LIFETIME));
                    }
                }
                link.update_egress_overload(now, &self.budget);
                let previous_length = link.sent_length();
                let is_open = link.advance(now, outbox, &mut self.counters, &mut deliver);
                let sent_length = link.sent_length() - previous_length;
                self.sent_lengths[link.config.traffic_class] += sent_length;
                if !is_sibling_link(link, self.sibling_address) {
                    self.budget.record_send(now, sent_length as usize);
                }
                is_open.then(|| link.poll_timeout())
            }
        };
        match deadline {
            None => {
                if matches!(&slot.state, State::Established(link) if link.is_closing()) {
                    return self.end_link(id, "closed_locally");
                }
                self.counters.increment(DropReason::LinkTimeout);
                self.end_link(id, DropReason::LinkTimeout.into());
            }
            Some(deadline) if deadline <= now => self.mark_ready(id),
            Some(deadline) => self.timers.set_deadline(now, id.index(), deadline),
        }
    }

    /// Returns whether `id`, which has left the `ready` queue, must wait for the configured egress. It then sends only its
    /// feedback, without which its viewer would take the queue for a dead relay.
    fn hold_link(&mut self, now: Instant, id: LinkId, outbox: &mut Outbox) -> bool {
        let Some(slot) = self.slots.get_mut(id.index()).filter(|slot| slot.id == id) else { return false };
        slot.is_ready = false;
        let is_limited = !self.held.is_empty() || self.budget.get_release_time() > now;
        let State::Established(link) = &mut slot.state else { return false };
        if !is_limited || !link.config.is_batched {
            return false;
        }
        let sent_length = link.send_due_feedback(now, outbox);
        self.sent_lengths[link.config.traffic_class] += sent_length;
        self.budget.record_send(now, sent_length as usize);
        if !std::mem::replace(&mut slot.is_held, true) {
            self.held.push_back(id);
        }
        true
    }

    /// Moves links whose timer is due to the `ready` queue.
    fn expire_timers(&mut self, now: Instant) {
        while let Some(index) = self.timers.pop_due(now) {
            if let Some(id) = self.slots.get(index).map(|slot| slot.id) {
                self.prefetch_link(id);
                self.mark_ready(id);
            }
        }
    }
}

fn is_sibling_link(link: &Link, sibling_address: Option<SocketAddr>) -> bool {
    sibling_address.is_some_and(|address| link.get_status().address == address)
}

fn find_link_mut(slots: &mut Slab<Slot>, id: LinkId) -> Option<&mut Link> {
    match slots.get_mut(id.index()) {
        Some(Slot { id: slot_id, state: State::Established(link), .. }) if *slot_id == id => Some(link),
        _ => None,
    }
}

impl Node for Endpoint {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.output.now = now.instant;
        if let Err(reason) = self.dispatch_datagram(now.instant, source, datagram) {
            self.counters.increment(reason);
        }
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.output.now = now.instant;
        self.replies.drain(..).for_each(|(destination, reply)| outbox.push(destination, &reply));
        self.expire_timers(now.instant);
        self.update_budget(now.instant);
        for _ in 0..self.ready.len() {
            let Some(id) = self.ready.pop_front_if(|_| !outbox.is_full()) else { break };
            if !self.hold_link(now.instant, id, outbox) {
                self.advance_link(now.instant, id, outbox);
            }
        }
        while let Some(id) =
            self.held.pop_front_if(|_| !outbox.is_full() && self.budget.get_release_time() <= now.instant)
        {
            if let Some(slot) = self.slots.get_mut(id.index()).filter(|slot| slot.id == id) {
                slot.is_held = false;
                self.advance_link(now.instant, id, outbox);
            }
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        if !self.replies.is_empty() || !self.output.events.is_empty() || !self.ready.is_empty() {
            return Some(Instant::ZERO);
        }
        let release_time = (!self.held.is_empty()).then(|| self.budget.get_release_time());
        blindrelay_proto::time::find_earliest([release_time, self.timers.poll_timeout()])
    }
}
