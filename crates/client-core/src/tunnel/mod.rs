//! Carries a client's datagrams through gateways when it has no UDP.
//!
//! A native client prefers UDP and a browser prefers WebTransport. Both fall back to WebSocket, and return when the
//! preferred carrier works again. The node's state machine sees only the nodes' UDP addresses, and its links survive a
//! change of carrier as they survive a change of the client's address.

mod carrier;
mod fallback;
mod slot;
mod standby;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::gateway_message::{append_datagram, pad_datagram, split_message};
use blindrelay_proto::manifest_fetch::{Probe, create_probe, is_response};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::timeouts::MAX_ROUND_TRIP;
use blindrelay_proto::{
    Bootstrap, Counters, Entropy, Gateway, Instant, ManifestId, Outbox, Reachable, Transmit, Trust, VerifyingKey,
};
use blindrelay_session::ZoneId;
use blindrelay_transport::LinkStatus;

pub use self::carrier::{Carrier, CarrierEvent, TunnelFault};
pub use self::fallback::FALLBACK_DELAY;
use self::fallback::Fallback;
pub use self::slot::CONNECT_TIMEOUT;
use self::slot::{IDLE_TIMEOUT, Slot};

/// The most nodes with tunnels or recent datagrams. Further ones get only UDP.
const MAX_ROUTE_COUNT: usize = 128;
/// At that limit, a route that has been unused for this long gives way to a new one.
const MIN_ROUTE_IDLE_DURATION: Duration = Duration::from_secs(1);
/// The longest wait before another attempt to open a tunnel.
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Replaces `MAX_RETRY_INTERVAL` for WebTransport while a WebSocket to the same node is open.
const MAX_PROBE_RETRY_INTERVAL: Duration = Duration::from_secs(16);

/// Identifies one connection to a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TunnelId(pub u32);

/// A gateway's URL, with every certificate that one handshake accepts there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GatewayTarget {
    /// The [`Gateway::url`].
    pub url: String,
    /// The [`Gateway::certificate_hash`] of each entry with `url`. If it is empty, a certificate authority decides.
    pub certificate_hashes: Vec<[u8; 32]>,
}

/// Returns one target for all pins of a URL, in the order of `gateways`. An entry without a pin stays a separate target,
/// because a browser's handshake checks either hashes or authorities.
pub fn merge_pins<'a>(gateways: impl Iterator<Item = &'a Gateway>) -> Vec<GatewayTarget> {
    let mut targets: Vec<GatewayTarget> = Vec::new();
    for Gateway { url, certificate_hash } in gateways {
        let pinned_target =
            targets.iter_mut().find(|target| target.url == *url && !target.certificate_hashes.is_empty());
        match pinned_target.zip(*certificate_hash) {
            Some((target, hash)) => target.certificate_hashes.push(hash),
            None => {
                targets.push(GatewayTarget { url: url.clone(), certificate_hashes: Vec::from_iter(*certificate_hash) })
            }
        }
    }
    targets
}

/// What the driver of a [`TunnelRouter`] must do.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::exhaustive_enums, reason = "a driver must carry out every action")]
pub enum TunnelAction {
    /// Connect, and report the result with `handle_opened` or `handle_closed`.
    Open {
        /// The new tunnel.
        tunnel: TunnelId,
        /// Its gateway.
        gateway: GatewayTarget,
        /// The UDP address of the node beside that gateway.
        node_address: SocketAddr,
    },
    /// Send one WebTransport datagram or binary WebSocket message, or drop it if the tunnel is congested.
    Send {
        /// An open tunnel.
        tunnel: TunnelId,
        /// The bytes.
        message: Vec<u8>,
    },
    /// Close the tunnel, or abandon its connection attempt.
    Close {
        /// The tunnel.
        tunnel: TunnelId,
    },
}

#[derive(Default)]
struct DirectoryEntry {
    gateways: Vec<Gateway>,
    is_relay: bool,
    /// Only relays of the manifest and enrolled ones have one.
    zone: Option<ZoneId>,
    /// The node's index among the relays or the roster nodes.
    node_index: usize,
    /// Whether the node has stopped reporting what it is sent. Its own datagrams then do not show that UDP works.
    is_unresponsive: bool,
}

/// The tunnels to one node.
struct Route {
    web_transport: Slot,
    web_socket: Slot,
    /// The target of the latest WebTransport handshake.
    web_transport_target: Option<GatewayTarget>,
    /// The newest datagram that no WebSocket has carried. A tunnel starts with it, which saves a retry interval.
    pending_datagram: Vec<u8>,
    last_used: Instant,
}

impl Route {
    fn get_slot(&mut self, carrier: Carrier) -> &mut Slot {
        if carrier == Carrier::WebSocket { &mut self.web_socket } else { &mut self.web_transport }
    }
}

/// Sits between a client's state machine and its driver, and chooses the carrier of each datagram.
///
/// After each `advance` of the state machine, call [`update_directory`](Self::update_directory) and
/// [`route_outbox`](Self::route_outbox), and perform the [actions](Self::poll_action).
pub struct TunnelRouter {
    preferred_carrier: Carrier,
    /// The carrier that delivered last, by [`get_group_index`](Self::get_group_index).
    carriers: [Carrier; 2],
    directory: BTreeMap<SocketAddr, DirectoryEntry>,
    manifest_id: ManifestId,
    enrolled_relays: blindrelay_proto::EnrolledRelays,
    organization: Option<VerifyingKey>,
    routes: BTreeMap<SocketAddr, Route>,
    /// By [`get_group_index`](Self::get_group_index).
    fallbacks: [Fallback; 2],
    /// Each roster node's own silence over UDP, by node index. The answers of a minority do not end the group's fallback.
    roster_fallbacks: Vec<Fallback>,
    /// Whether the latest WebTransport session had pins. Nodes are set up alike, and a browser penalizes each failed
    /// handshake, so targets of that kind go first.
    prefers_pins: Option<bool>,
    next_id: u32,
    /// `Instant::MAX` for a client without standby tunnels.
    next_standby_check: Instant,
    /// The unanswered probe of [`start_session_check`](Self::start_session_check).
    session_probe: Option<Probe>,
    actions: VecDeque<TunnelAction>,
    entropy: Entropy,
    counters: Counters,
}

impl TunnelRouter {
    /// Returns a router that knows the gateways of `bootstrap`. `preferred_carrier` is the best that the driver has.
    pub fn new(preferred_carrier: Carrier, bootstrap: &Bootstrap, entropy: Entropy) -> Self {
        let mut router = Self {
            preferred_carrier,
            carriers: [preferred_carrier; 2],
            directory: BTreeMap::new(),
            manifest_id: ManifestId::default(),
            enrolled_relays: Default::default(),
            organization: None,
            routes: BTreeMap::new(),
            fallbacks: Default::default(),
            roster_fallbacks: Vec::new(),
            prefers_pins: None,
            next_id: 0,
            next_standby_check: Instant::MAX,
            session_probe: None,
            actions: VecDeque::new(),
            entropy,
            counters: Counters::default(),
        };
        router.add_nodes(&bootstrap.relays, true);
        router
    }

    /// Takes the gateways from the manifest and the enrolled relays of `trust`, if those are new.
    pub fn update_directory(&mut self, trust: &Trust) {
        self.organization = Some(*trust.organization());
        let Some(manifest) = trust.manifest() else { return };
        if *trust.enrolled_relays() != self.enrolled_relays {
            let previous = std::mem::replace(&mut self.enrolled_relays, trust.enrolled_relays().clone());
            for contact in previous.iter().flat_map(Reachable::list_contacts) {
                self.directory.remove(&contact.address);
            }
            self.add_nodes(&Vec::from_iter(trust.enrolled_relays().iter().cloned()), true);
            self.update_zones(trust);
        }
        if std::mem::replace(&mut self.manifest_id, trust.manifest_id()) == self.manifest_id {
            return;
        }
        self.directory.clear();
        self.add_nodes(&Vec::from_iter(trust.enrolled_relays().iter().cloned()), true);
        self.add_nodes(&manifest.relays, true);
        // Key distributors take the carrier of the relays, since no majority of them matters.
        self.add_nodes(&manifest.distributors, true);
        self.add_nodes(&manifest.roster, false);
        self.roster_fallbacks = manifest.roster.iter().map(|_| Fallback::default()).collect();
        self.update_zones(trust);
    }

    /// Takes the state of one of the client's links, which shows a network that drops only outbound UDP.
    pub fn record_link_status(&mut self, now: Instant, status: &LinkStatus) {
        if let Some(entry) = self.directory.get_mut(&status.address) {
            entry.is_unresponsive =
                status.unanswered_since.is_some_and(|time| now >= time + MAX_ROUND_TRIP + status.rtt);
        }
    }

    /// Returns the carrier in use, which is WebSocket if either the relays or the roster need it.
    pub fn carrier(&self) -> Carrier {
        self.carriers.into_iter().find(|carrier| *carrier != self.preferred_carrier).unwrap_or(self.preferred_carrier)
    }

    /// Returns the counts of failed tunnels and dropped datagrams.
    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    /// Takes the datagrams for tunnels out of `outbox`, and runs the timers. What remains in `outbox` is for UDP.
    pub fn route_outbox(&mut self, now: Instant, outbox: &mut Outbox) {
        for route in self.routes.values_mut() {
            for tunnel in [route.web_transport.advance(now), route.web_socket.advance(now)].into_iter().flatten() {
                self.actions.push_back(TunnelAction::Close { tunnel });
            }
        }
        self.routes.retain(|_, route| {
            now < route.last_used + IDLE_TIMEOUT || route.web_transport.id().or(route.web_socket.id()).is_some()
        });
        outbox.retain(|transmit| self.route_transmit(now, transmit));
        self.probe_standby_tunnels(now);
        for group_index in 0..self.fallbacks.len() {
            if self.preferred_carrier == Carrier::Udp && self.fallbacks[group_index].take_probe(now) {
                self.send_probes(group_index, outbox);
            }
        }
    }

    /// Records a datagram that arrived over UDP, and returns whether it is for the state machine.
    pub fn handle_udp_datagram(&mut self, now: Instant, source: SocketAddr, datagram: &[u8]) -> bool {
        let (group_index, carrier) = (self.get_group_index(source), self.get_carrier(source));
        let is_answer = match self.directory.get(&source) {
            // While a tunnel carries the node's links, only a probe's response answers anything.
            Some(entry) => is_response(datagram) || (!entry.is_unresponsive && carrier == Carrier::Udp),
            // During a fallback, a stranger's datagram must not move the client off the carrier that works.
            None => !self.fallbacks[group_index].is_active(),
        };
        if is_answer && self.update_roster_node(source, |fallback| fallback.record_answer(now)) {
            self.fallbacks[group_index].record_answer(now);
            self.carriers[group_index] = Carrier::Udp;
        }
        !is_response(datagram)
    }

    /// Records that `tunnel` has connected.
    pub fn handle_opened(&mut self, now: Instant, tunnel: TunnelId) {
        let Some((address, route, carrier)) = self.find_tunnel(tunnel) else { return };
        route.get_slot(carrier).handle_opened(now);
        let datagram = std::mem::take(&mut route.pending_datagram);
        if carrier == Carrier::WebTransport {
            self.fallbacks[self.get_group_index(address)].record_answer(now);
            self.prefer_opened_target(address);
        }
        // A WebSocket that opens after the fallback has ended would draw the node's link away from a better carrier.
        if !datagram.is_empty() && self.get_carrier(address) == carrier {
            self.send_datagrams(tunnel, carrier, [&datagram[..]]);
        }
    }

    /// Records that `tunnel` has failed to connect, or has been closed by the gateway or the network.
    pub fn handle_closed(&mut self, now: Instant, tunnel: TunnelId) {
        if let Some((_, route, carrier)) = self.find_tunnel(tunnel) {
            route.get_slot(carrier).handle_failure(now);
            self.counters.increment("tunnel_failed");
        }
    }

    /// Passes each datagram in a `message` of `tunnel` to `handle_datagram`, with the address of its node.
    pub fn handle_message(
        &mut self,
        now: Instant,
        tunnel: TunnelId,
        message: &[u8],
        mut handle_datagram: impl FnMut(SocketAddr, &mut [u8]),
    ) {
        let Some((address, route, carrier)) = self.find_tunnel(tunnel) else { return };
        route.get_slot(carrier).record_message();
        let group_index = self.get_group_index(address);
        if carrier == Carrier::WebTransport && is_response(message) {
            self.session_probe.take_if(|probe| probe.is_answer(message));
            return;
        }
        let mut deliver = |datagram: &[u8]| {
            self.session_probe.take_if(|probe| probe.is_answer(datagram));
            handle_datagram(address, &mut datagram.to_vec());
        };
        if carrier == Carrier::WebTransport {
            self.fallbacks[group_index].record_answer(now);
            deliver(message);
        } else if split_message(message, deliver).is_err() {
            self.counters.increment("malformed_tunnel_message");
        }
        if self.get_carrier(address) == carrier {
            self.carriers[group_index] = carrier;
        }
    }

    /// Draws a new probe, whose answer shows that a gateway still has its session. Any other message may be old.
    pub fn start_session_check(&mut self) {
        self.session_probe = self.organization.map(|organization| Probe::new(&organization, &mut self.entropy));
    }

    /// Returns whether the probe of [`start_session_check`](Self::start_session_check) is still unanswered.
    pub fn is_session_check_pending(&self) -> bool {
        self.session_probe.is_some()
    }

    /// Sends the unanswered probe of the session check on each open tunnel. It runs no timer.
    pub fn probe_open_tunnels(&mut self) {
        let Some(probe) = self.session_probe.as_ref().map(Probe::create_request) else { return };
        let slots = self
            .routes
            .values()
            .flat_map(|route| [(Carrier::WebTransport, &route.web_transport), (Carrier::WebSocket, &route.web_socket)]);
        let tunnels =
            slots.filter(|(_, slot)| slot.is_open()).filter_map(|(carrier, slot)| Some((carrier, slot.id()?)));
        for (carrier, tunnel) in Vec::from_iter(tunnels) {
            self.send_datagrams(tunnel, carrier, [&probe[..]]);
        }
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<TunnelAction> {
        self.actions.pop_front()
    }

    /// Returns when `route_outbox` must run next. Everything but closing a tunnel is driven by the client's own sends.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let slots = self.routes.values().flat_map(|route| [&route.web_transport, &route.web_socket]);
        find_earliest(slots.map(Slot::poll_timeout))
    }

    fn add_nodes(&mut self, nodes: &[impl Reachable], is_relay: bool) {
        for (node_index, node) in nodes.iter().enumerate() {
            for contact in node.list_contacts() {
                let entry = self.directory.entry(contact.address).or_default();
                entry.is_relay = is_relay;
                entry.node_index = node_index;
                for gateway in node.list_gateways() {
                    if !entry.gateways.contains(gateway) {
                        entry.gateways.push(gateway.clone());
                    }
                }
            }
        }
    }

    /// Returns 1 for a roster node and otherwise 0. A firewall may pass the UDP of only one of the two groups.
    fn get_group_index(&self, address: SocketAddr) -> usize {
        self.directory.get(&address).is_some_and(|entry| !entry.is_relay).into()
    }

    /// Applies `update` if a roster node is at `address`. Returns false if the silent nodes then leave no majority.
    fn update_roster_node(&mut self, address: SocketAddr, update: impl FnOnce(&mut Fallback)) -> bool {
        let entry = self.directory.get(&address).filter(|entry| !entry.is_relay);
        let Some(fallback) = entry.and_then(|entry| self.roster_fallbacks.get_mut(entry.node_index)) else {
            return true;
        };
        update(fallback);
        self.roster_fallbacks.iter().filter(|fallback| !fallback.is_active()).count() > self.roster_fallbacks.len() / 2
    }

    fn remove_unused_route(&mut self, now: Instant) {
        let is_unused = |_: &SocketAddr, route: &mut Route| {
            now >= route.last_used + MIN_ROUTE_IDLE_DURATION
                && !route.web_transport.is_connecting()
                && !route.web_socket.is_connecting()
        };
        if let Some((_, route)) = self.routes.extract_if(.., is_unused).next() {
            let tunnels = [route.web_transport.id(), route.web_socket.id()];
            self.actions.extend(tunnels.into_iter().flatten().map(|tunnel| TunnelAction::Close { tunnel }));
        }
    }

    fn list_gateways(&self, address: SocketAddr, carrier: Carrier) -> impl Iterator<Item = &Gateway> + Clone {
        let gateways = self.directory.get(&address).map_or(&[][..], |entry| &entry.gateways);
        gateways.iter().filter(move |gateway| Carrier::of_gateway(gateway) == Some(carrier))
    }

    /// Returns the targets at `address` in the order in which they are tried.
    fn list_targets(&self, address: SocketAddr, carrier: Carrier) -> Vec<GatewayTarget> {
        let mut targets = merge_pins(self.list_gateways(address, carrier));
        let prefers_pins = self.prefers_pins.filter(|_| carrier == Carrier::WebTransport);
        targets.sort_by_key(|target| prefers_pins == Some(target.certificate_hashes.is_empty()));
        targets
    }

    /// Records the kind of the WebTransport target that has opened at `address`, and keeps that node at this target.
    fn prefer_opened_target(&mut self, address: SocketAddr) {
        let Some(target) = self.routes.get_mut(&address).and_then(|route| route.web_transport_target.take()) else {
            return;
        };
        self.prefers_pins = Some(!target.certificate_hashes.is_empty());
        let index = self.list_targets(address, Carrier::WebTransport).iter().position(|other| *other == target);
        self.routes.entry(address).and_modify(|route| route.web_transport.set_gateway_index(index.unwrap_or(0)));
    }

    fn find_tunnel(&mut self, tunnel: TunnelId) -> Option<(SocketAddr, &mut Route, Carrier)> {
        let address = self.find_tunnel_address(tunnel)?;
        let route = self.routes.get_mut(&address)?;
        let carrier = if route.web_socket.id() == Some(tunnel) { Carrier::WebSocket } else { Carrier::WebTransport };
        Some((address, route, carrier))
    }

    fn find_tunnel_address(&self, tunnel: TunnelId) -> Option<SocketAddr> {
        let has_tunnel = |route: &Route| [route.web_transport.id(), route.web_socket.id()].contains(&Some(tunnel));
        self.routes.iter().find(|(_, route)| has_tunnel(route)).map(|(address, _)| *address)
    }

    /// Returns whether the preferred carrier is better than WebSocket, and the node at `address` offers it.
    fn has_preferred_carrier(&self, address: SocketAddr) -> bool {
        match self.preferred_carrier {
            Carrier::Udp => true,
            Carrier::WebTransport => self.list_gateways(address, Carrier::WebTransport).next().is_some(),
            Carrier::WebSocket => false,
        }
    }

    /// Returns the carrier that takes the next datagram to `address`. Its tunnel may not be open yet.
    fn get_carrier(&self, address: SocketAddr) -> Carrier {
        let Some(route) = self.routes.get(&address) else { return self.preferred_carrier };
        let is_preferred_usable = !self.fallbacks[self.get_group_index(address)].is_active()
            && (self.preferred_carrier == Carrier::Udp || route.web_transport.is_open());
        if !self.has_preferred_carrier(address) || (route.web_socket.is_open() && !is_preferred_usable) {
            Carrier::WebSocket
        } else {
            self.preferred_carrier
        }
    }

    /// Returns whether `transmit` stays in the outbox.
    fn route_transmit(&mut self, now: Instant, transmit: Transmit<'_>) -> bool {
        let address = transmit.destination;
        let has_gateway = self.directory.get(&address).is_some_and(|entry| !entry.gateways.is_empty());
        if has_gateway && self.routes.len() == MAX_ROUTE_COUNT && !self.routes.contains_key(&address) {
            self.remove_unused_route(now);
        }
        if has_gateway && self.routes.len() < MAX_ROUTE_COUNT {
            self.routes.entry(address).or_insert_with(|| Route {
                web_transport: Slot::new(),
                web_socket: Slot::new(),
                web_transport_target: None,
                pending_datagram: Vec::new(),
                last_used: now,
            });
        }
        let carrier = self.get_carrier(address);
        if carrier != Carrier::WebSocket {
            self.fallbacks[self.get_group_index(address)].record_send(now);
        }
        if carrier == Carrier::Udp && !self.update_roster_node(address, |fallback| fallback.record_send(now)) {
            self.fallbacks[self.get_group_index(address)].activate(now);
        }
        self.open_tunnels(now, address);
        let tunnel = self.routes.get_mut(&address).and_then(|route| {
            route.last_used = now;
            route.pending_datagram.clear();
            let tunnel = if carrier == Carrier::Udp { None } else { route.get_slot(carrier).record_send(now) };
            if tunnel.is_none() || carrier != Carrier::WebSocket {
                route.pending_datagram.extend(transmit.datagrams().last().unwrap_or_default());
            }
            tunnel
        });
        match tunnel {
            Some(tunnel) => self.send_datagrams(tunnel, carrier, transmit.datagrams()),
            None if carrier == Carrier::Udp => return true,
            None => self.counters.add("tunnel_not_open", transmit.datagrams().len() as u64),
        }
        false
    }

    fn open_tunnels(&mut self, now: Instant, address: SocketAddr) {
        if self.preferred_carrier == Carrier::WebTransport {
            let has_web_socket = self.routes.get(&address).is_some_and(|route| route.web_socket.is_open());
            let max_retry_interval = if has_web_socket { MAX_PROBE_RETRY_INTERVAL } else { MAX_RETRY_INTERVAL };
            self.open_tunnel(now, address, Carrier::WebTransport, max_retry_interval);
        }
        if self.fallbacks[self.get_group_index(address)].is_active() || !self.has_preferred_carrier(address) {
            self.open_tunnel(now, address, Carrier::WebSocket, MAX_RETRY_INTERVAL);
        }
    }

    fn open_tunnel(&mut self, now: Instant, address: SocketAddr, carrier: Carrier, max_retry_interval: Duration) {
        let Some(slot) = self.routes.get_mut(&address).map(|route| route.get_slot(carrier)) else { return };
        if !slot.can_connect(now, max_retry_interval) {
            return;
        }
        let gateway_index = slot.gateway_index();
        let gateways = self.list_targets(address, carrier);
        let Some(gateway) = gateway_index.checked_rem(gateways.len()).map(|index| gateways[index].clone()) else {
            return;
        };
        let tunnel = TunnelId(self.next_id);
        self.next_id = self.next_id.wrapping_add(1);
        self.routes.entry(address).and_modify(|route| {
            route.get_slot(carrier).start_connecting(now, tunnel);
            if carrier == Carrier::WebTransport {
                route.web_transport_target = Some(gateway.clone());
            }
        });
        self.actions.push_back(TunnelAction::Open { tunnel, gateway, node_address: address });
    }

    fn send_datagrams<'a>(
        &mut self,
        tunnel: TunnelId,
        carrier: Carrier,
        datagrams: impl IntoIterator<Item = &'a [u8]>,
    ) {
        let mut messages = Vec::new();
        for datagram in datagrams {
            if carrier == Carrier::WebSocket {
                append_datagram(&mut messages, datagram);
            } else {
                messages.push(pad_datagram(datagram));
            }
        }
        self.actions.extend(messages.into_iter().map(|message| TunnelAction::Send { tunnel, message }));
    }

    /// Probes only nodes that the client already uses. A datagram of a link would move that link to UDP.
    fn send_probes(&mut self, group_index: usize, outbox: &mut Outbox) {
        let Some(organization) = &self.organization else { return };
        for (address, route) in &self.routes {
            if route.web_socket.is_open() && self.get_group_index(*address) == group_index {
                outbox.push(*address, &create_probe(organization, &mut self.entropy));
            }
        }
    }
}
