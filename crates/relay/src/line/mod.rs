//! A reporter's line: routes sources' signals to the reporter, and exchanges the media of its calls.

mod bridges;
mod load;
mod scan;
mod transit;
mod transit_links;

use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::timeouts::STANDBY_PING_DELAY;
use blindrelay_proto::{Instant, Route, StreamId, VerifyingKey};
use blindrelay_session::message::{Message, Presence};
use blindrelay_session::{LinkRole, MessageEndpoint};
use blindrelay_transport::{Event, Flow, LinkId};
use bytes::Bytes;

use self::bridges::Bridges;
pub use self::load::CallLoad;
use self::transit::Transit;
use crate::admission::{Grant, PeerRole};
use crate::{Context, signal};

const MAX_SOURCE_COUNT: usize = 64;
const MAX_REPORTER_LINK_COUNT: usize = 8;
/// The links of one other relay. They do not count as sources, so no relay can fill the line.
const MAX_TRANSIT_LINK_COUNT: usize = 2;
/// A reporter pings an idle link several times within this time, so it has left if it is silent for longer.
const REPORTER_TIMEOUT: Duration = Duration::from_secs(1);
/// Both parties of a failed relay come to the next one at about the same time. So a source's newest signals wait this
/// long for the reporter.
const HOLD_DURATION: Duration = Duration::from_millis(500);
const MAX_HELD_COUNT: usize = 2;

struct HeldRequest {
    arrival: Instant,
    route: Route,
    payload: Bytes,
}

/// A link on which calls arrive.
struct Source {
    link: LinkId,
    /// The key of the relay at its other end, or `None` for a source's own link.
    relay: Option<VerifyingKey>,
    /// What it was told last.
    presence: Option<Presence>,
    held_requests: Vec<HeldRequest>,
}

pub struct Line {
    stream: StreamId,
    /// Oldest first. A reporter that reconnects, or listens on two devices, has several. Each gets every signal, and
    /// only the one with the session's keys can read it.
    reporters: Vec<LinkId>,
    /// Whether any of `reporters` was responsive at the last check.
    has_reporter: bool,
    sources: Vec<Source>,
    bridges: Bridges,
    transit: Option<Box<Transit>>,
}

impl Line {
    pub fn new(stream: StreamId) -> Self {
        Self {
            stream,
            reporters: Vec::new(),
            has_reporter: false,
            sources: Vec::new(),
            bridges: Bridges::default(),
            transit: None,
        }
    }

    pub fn is_full(&self) -> bool {
        self.sources.iter().filter(|source| source.relay.is_none()).count() >= MAX_SOURCE_COUNT
    }

    pub fn is_unused(&self) -> bool {
        self.reporters.is_empty() && self.sources.is_empty() && self.transit.is_none()
    }

    /// Returns whether a call passes through this relay, other than as a standby.
    pub fn is_bridged(&self) -> bool {
        self.bridges.has_media()
    }

    /// Iterates over the links that this line has opened to other relays.
    pub fn parent_links(&self) -> impl Iterator<Item = LinkId> + '_ {
        self.transit.iter().flat_map(|transit| transit.links())
    }

    pub fn add_peer(&mut self, context: &mut Context<'_>, link: LinkId, grant: &Grant) {
        context.endpoint.set_authorized(link);
        context.endpoint.set_link_config(link, LinkRole::Call.get_config());
        if grant.role == PeerRole::Reporter {
            if self.reporters.len() == MAX_REPORTER_LINK_COUNT {
                // The links of crashed processes may be newer than a live one.
                let get_last_received =
                    |link: &LinkId| context.endpoint.get_status(*link).map(|status| status.last_received);
                let silent_link = self.reporters.iter().copied().min_by_key(get_last_received);
                self.reporters.retain(|reporter| Some(*reporter) != silent_link);
            }
            self.reporters.push(link);
            self.forward_held_requests(context, link);
        } else {
            let relay = (grant.role == PeerRole::Transit).then_some(grant.key);
            let earlier_links = self.sources.iter().rev().filter(|source| relay.is_some() && source.relay == relay);
            if let Some(oldest_link) = earlier_links.map(|source| source.link).nth(MAX_TRANSIT_LINK_COUNT - 1) {
                self.remove_peer(context, oldest_link);
            }
            self.sources.push(Source { link, relay, presence: None, held_requests: Vec::new() });
        }
        self.update_presence(context);
    }

    fn forward_held_requests(&mut self, context: &mut Context<'_>, reporter: LinkId) {
        for source in &mut self.sources {
            for HeldRequest { arrival, route, payload } in source.held_requests.drain(..) {
                let next_hop = (context.now.instant < arrival + HOLD_DURATION).then_some(reporter);
                signal::forward_request(context, Flow::Control, source.link, next_hop, route, payload);
            }
        }
    }

    fn hold_request(&mut self, context: &mut Context<'_>, link: LinkId, route: Route, payload: &[u8]) {
        let Some(source) = self.sources.iter_mut().find(|source| source.link == link) else { return };
        if !signal::check_request(context, &route, payload) {
            return;
        }
        if source.held_requests.len() == MAX_HELD_COUNT {
            source.held_requests.remove(0);
            context.count_drop("signal_without_route");
        }
        let payload = Bytes::copy_from_slice(payload);
        source.held_requests.push(HeldRequest { arrival: context.now.instant, route, payload });
    }

    pub fn remove_peer(&mut self, context: &mut Context<'_>, link: LinkId) {
        self.reporters.retain(|reporter| *reporter != link);
        self.sources.retain(|source| source.link != link);
        self.bridges.remove(context, link);
        self.bridges.set_carried_rate(link, 0);
        self.update_presence(context);
    }

    pub fn handle_parent_event(&mut self, now: Instant, event: &Event) {
        if let Some(transit) = &mut self.transit {
            transit.handle_event(now, event);
        }
    }

    fn get_transit_link(&self) -> Option<LinkId> {
        self.transit.as_ref().and_then(|transit| transit.current())
    }

    /// Tells each source how the relay reaches the reporter, if that has changed. A path crosses at most two relays.
    fn update_presence(&mut self, context: &mut Context<'_>) {
        self.has_reporter = self.reporters.iter().any(|link| {
            let timeout = REPORTER_TIMEOUT
                + if self.bridges.is_standby(context.now.instant, *link) { STANDBY_PING_DELAY } else { Duration::ZERO };
            context
                .endpoint
                .get_status(*link)
                .is_some_and(|status| context.now.instant < status.last_received + timeout)
        });
        let has_transit = self.get_transit_link().is_some();
        let has_scan_failed = self.transit.as_ref().is_some_and(|transit| transit.has_scan_failed());
        for source in &mut self.sources {
            let presence = match source.relay {
                _ if self.has_reporter => Presence::Direct,
                None if has_transit => Presence::Transit,
                // An idle transit ends, and its result stays.
                None if has_scan_failed || source.presence == Some(Presence::NotFound) => Presence::NotFound,
                _ => Presence::Absent,
            };
            if source.presence != Some(presence) {
                source.presence = Some(presence);
                context.endpoint.send(source.link, &Message::Presence(presence));
            }
        }
    }

    pub fn handle_message(&mut self, context: &mut Context<'_>, link: LinkId, role: PeerRole, message: Message) {
        match (role, message) {
            (PeerRole::Source | PeerRole::Transit, Message::Request { route, payload }) => {
                self.forward_request(context, link, role, route, payload);
            }
            (PeerRole::Reporter | PeerRole::Parent, Message::Reply { route, payload }) => {
                signal::forward_reply(context, route, payload, |link| {
                    self.sources.iter().any(|source| source.link == link)
                });
            }
            (PeerRole::Parent, Message::Bridge(_)) if self.get_transit_link() != Some(link) => {
                context.endpoint.send(link, &Message::Unbridged);
            }
            (PeerRole::Reporter | PeerRole::Parent, Message::Bridge(route)) => {
                self.bridge_call(context, link, role, route)
            }
            (PeerRole::Transit | PeerRole::Parent, Message::Unbridged) => self.bridges.remove(context, link),
            (PeerRole::Transit | PeerRole::Parent, Message::CallStatus { peer_rate, .. }) => {
                self.bridges.set_onward_rate(link, peer_rate);
            }
            (PeerRole::Transit | PeerRole::Parent, Message::KeyframeRequest) => {
                self.bridges.record_keyframe_request(link)
            }
            (PeerRole::Source | PeerRole::Reporter, Message::ReceiveRate(rate)) => {
                self.bridges.set_carried_rate(link, rate)
            }
            (PeerRole::Parent, message) => {
                if let Some(transit) = &mut self.transit {
                    transit.handle_message(context, link, &message);
                }
            }
            _ => context.count_drop("unexpected_message"),
        }
    }

    fn forward_request(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        role: PeerRole,
        route: Route,
        payload: Bytes,
    ) {
        self.update_presence(context);
        if self.has_reporter {
            for reporter in &self.reporters {
                signal::forward_request(context, Flow::Control, link, Some(*reporter), route.clone(), payload.clone());
            }
        } else if role == PeerRole::Source {
            let transit = self.transit.get_or_insert_with(|| Box::new(Transit::new(context, self.stream)));
            transit.record_request(context.now.instant);
            match transit.current() {
                Some(next_hop) => signal::forward_request(context, Flow::Control, link, Some(next_hop), route, payload),
                None => self.hold_request(context, link, route, &payload),
            }
        }
    }

    /// Bridges `link`, which leads to the reporter, and the source at `route`.
    fn bridge_call(&mut self, context: &mut Context<'_>, link: LinkId, role: PeerRole, mut route: Route) {
        let token = route.0.pop();
        let is_requested =
            |source: &&Source| Some(source.link.0) == token && (role == PeerRole::Reporter || source.relay.is_none());
        let Some(source) = self.sources.iter().find(is_requested) else {
            return context.endpoint.send(link, &Message::Unbridged);
        };
        self.bridges.insert(context, self.stream, link, source.link);
        let message = if source.relay.is_some() { Message::Bridge(route) } else { Message::Bridged };
        context.endpoint.send(source.link, &message);
        if role == PeerRole::Reporter {
            context.endpoint.send(link, &Message::Bridged);
        }
    }

    /// Returns when [`advance`](Self::advance) must run at the latest because of the bundle.
    pub fn handle_bundle(&mut self, context: &mut Context<'_>, link: LinkId, bytes: &Bytes) -> Option<Instant> {
        self.bridges.handle_bundle(context, link, bytes)
    }

    pub fn handle_probe(&mut self, context: &mut Context<'_>, link: LinkId, payload: &[u8]) {
        self.bridges.handle_probe(context, link, payload);
    }

    fn advance_transit(&mut self, context: &mut Context<'_>) {
        let Some(transit) = &mut self.transit else { return };
        let previous_link = transit.current();
        transit.advance(context);
        if let Some(link) = previous_link.filter(|link| transit.current() != Some(*link)) {
            // A proposal that is on its way to the previous relay is void too.
            let has_new_link = transit.current().is_some();
            for source in
                self.sources.iter().filter(|source| has_new_link && source.presence == Some(Presence::Transit))
            {
                if !self.bridges.contains(source.link) {
                    context.endpoint.send(source.link, &Message::Unbridged);
                }
            }
            self.bridges.remove_transit(context, link);
        }
        let is_bridged = transit.current().is_some_and(|link| self.bridges.contains(link));
        let is_needed = !self.has_reporter && !self.sources.is_empty() && !transit.is_idle(context.now.instant);
        if let Some(transit) = self.transit.take_if(|_| !is_bridged && !is_needed) {
            transit.close(context);
        }
        self.update_presence(context);
    }

    /// Returns when it must run next.
    pub fn advance(&mut self, context: &mut Context<'_>) -> Option<Instant> {
        self.advance_transit(context);
        // Only its pings show that a silent reporter has returned.
        let awaits_reporter = !self.has_reporter && !self.reporters.is_empty();
        if awaits_reporter {
            self.update_presence(context);
        }
        let check_time =
            (awaits_reporter || self.transit.is_some()).then(|| context.now.instant + REPORTER_TIMEOUT / 4);
        let transit_time = self.transit.as_ref().and_then(|transit| transit.poll_timeout());
        find_earliest([self.bridges.advance(context), transit_time, check_time])
    }
}
