//! A product node behind its emulated links and its own clock.
//!
//! A client impairs both directions of its links, so a relay's CPU time is the product's own. Between servers the
//! sender does.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_net::impairment::CompetingStats;
use blindrelay_net::{Direction, Impaired, LinkProfile};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Counters, Instant, Node, Now, Outbox};
use rand::RngExt;

use super::browser::Browser;
use super::faults::{FaultTable, OTHER_SERVER};
use super::milestones::TrafficMilestones;
use super::{Clocks, Context};
use crate::plan::{Member, create_generator};
use crate::record::{ClientTrace, Milestone, RunTime};

struct Clocked<N> {
    node: N,
    /// With a browser, the links carry its QUIC packets and not the node's datagrams.
    browser: Option<Box<Browser<N>>>,
    member: Member,
    clocks: Option<Arc<dyn Clocks>>,
    /// Whether a datagram has reached the node since it last advanced.
    has_input: bool,
    /// Only viewers and call parties have them.
    milestones: Option<TrafficMilestones>,
}

impl<N> Clocked<N> {
    fn get_local_now(&self, now: Now) -> Now {
        self.clocks.as_ref().map_or(now, |clocks| clocks.get_local_now(self.member, now))
    }
}

impl<N: Node> Node for Clocked<N> {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.has_input = true;
        let local_now = self.get_local_now(now);
        let mut handle_datagram = |source, datagram: &mut [u8]| {
            self.milestones.iter_mut().for_each(|milestones| milestones.record_receipt(now.instant, source));
            self.node.handle_datagram(local_now, source, datagram);
        };
        match &mut self.browser {
            Some(browser) => browser.handle_packets(local_now.instant, source, datagram, handle_datagram),
            None => handle_datagram(source, datagram),
        }
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.has_input = false;
        let local_now = self.get_local_now(now);
        self.node.advance(local_now, outbox);
        let Some(milestones) = &mut self.milestones else { return };
        outbox.iter().for_each(|transmit| milestones.record_send(now.instant, transmit.destination));
        if let Some(browser) = &mut self.browser {
            browser.route_outbox(&self.node, local_now.instant, outbox);
            browser.take_opened_gateways().for_each(|address| milestones.record_tunnel(now.instant, address));
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        if self.has_input {
            return Some(Instant::ZERO);
        }
        let timeout =
            find_earliest([self.node.poll_timeout(), self.browser.as_deref().and_then(Browser::poll_timeout)])?;
        Some(self.clocks.as_ref().map_or(timeout, |clocks| clocks.get_true_instant(self.member, timeout)))
    }
}

/// Its [`Node`] methods take and return the true time.
pub struct EmulatedHost<N>(Impaired<Clocked<N>>);

/// The operations on a host that do not depend on its node.
pub trait Links: Node {
    /// Sets the links to their condition at `now`.
    fn apply_faults(&mut self, context: &Context, faults: &FaultTable, now: Now);

    /// See [`Impaired::get_min_delay`].
    fn get_min_delay(&self) -> Duration;

    /// See [`Impaired::release_outbound`]. Returns when the next datagram is due, if one is still in flight.
    fn release_outbound(&mut self, now: Instant, outbox: &mut Outbox) -> Option<Instant>;
}

impl<N: Node> EmulatedHost<N> {
    /// Wraps the result of `create_node`, which gets the local time. `seed_index` distinguishes instances and workers.
    pub fn new(
        context: &Context,
        member: Member,
        seed_index: u64,
        now: Now,
        create_node: impl FnOnce(Now) -> N,
    ) -> Self {
        let clocks = context.clocks.clone();
        let node = create_node(context.get_local_now(member, now));
        let seed = create_generator(context.plan.scenario.seed, &format!("links of {member}"), seed_index).random();
        let is_receiver = matches!(member, Member::Viewer(_) | Member::Caller(_) | Member::Listener(_));
        let milestones = is_receiver.then(TrafficMilestones::default);
        Self(Impaired::new(Clocked { node, browser: None, member, clocks, has_input: false, milestones }, seed))
    }

    /// Returns the trace with the milestones of the host's traffic and the client's other `milestones`.
    pub fn create_trace(&self, context: &Context, mut milestones: Vec<(RunTime, Milestone)>) -> ClientTrace {
        let clocked = self.0.node();
        milestones.extend(clocked.milestones.iter().flat_map(|traffic| traffic.list_milestones(context)));
        milestones.sort_by_key(|(time, _)| *time);
        ClientTrace { member: clocked.member, milestones }
    }

    pub fn set_browser(&mut self, browser: Option<Box<Browser<N>>>) {
        self.0.node_mut().browser = browser;
    }

    /// Returns the counters of the host's browser, if it has one.
    pub fn get_browser_counters(&self) -> Counters {
        self.0.node().browser.as_deref().map(Browser::get_counters).unwrap_or_default()
    }

    pub fn node(&self) -> &N {
        &self.0.node().node
    }

    pub fn node_mut(&mut self) -> &mut N {
        &mut self.0.node_mut().node
    }

    /// Returns what the node's clocks read at the true time `now`.
    pub fn get_local_now(&self, now: Now) -> Now {
        self.0.node().get_local_now(now)
    }

    /// Returns the true time at which the node's monotonic clock reads `local`.
    pub fn get_true_instant(&self, local: Instant) -> Instant {
        let Clocked { clocks, member, .. } = self.0.node();
        clocks.as_ref().map_or(local, |clocks| clocks.get_true_instant(*member, local))
    }

    /// See [`Impaired::advance_node`].
    pub fn advance_node(&mut self, now: Now, outbox: &mut Outbox) {
        self.0.advance_node(now, outbox);
    }

    /// See [`Impaired::poll_node_timeout`].
    pub fn poll_node_timeout(&self) -> Option<Instant> {
        self.0.poll_node_timeout()
    }

    /// Returns what the competing flows on the node's link have delivered.
    pub fn get_competing_stats(&self) -> CompetingStats {
        self.0.get_competing_stats()
    }

    /// Returns the UDP payload bytes that the node has sent.
    pub fn get_sent_length(&self) -> u64 {
        self.0.get_stats(Direction::Outbound).byte_count
    }
}

impl<N: Node> Links for EmulatedHost<N> {
    fn get_min_delay(&self) -> Duration {
        self.0.get_min_delay()
    }

    fn release_outbound(&mut self, now: Instant, outbox: &mut Outbox) -> Option<Instant> {
        self.0.release_outbound(now, outbox);
        self.0.poll_release_time()
    }

    fn apply_faults(&mut self, context: &Context, faults: &FaultTable, now: Now) {
        let member = self.0.node().member;
        let topology = &context.deployment.topology;
        let conditions = faults.get_conditions(&context.plan, context.get_elapsed(now));
        if member.is_server() {
            for (peer, address) in topology.list_servers().filter(|(peer, _)| *peer != member) {
                let impairment = conditions.get_impairment(member, peer, Direction::Outbound);
                self.0.set_peer(address, Direction::Outbound, impairment);
            }
            if let Member::Relay(_) = member {
                let scenario = &context.plan.scenario;
                let bandwidth_kbps =
                    scenario.network.relay_egress_kbps / f64::from(scenario.cluster.relay_thread_count);
                self.0.set_default(Direction::Outbound, LinkProfile { bandwidth_kbps, ..LinkProfile::default() });
            }
            return;
        }
        for direction in Direction::BOTH {
            let default = conditions.get_impairment(member, OTHER_SERVER, direction);
            self.0.set_default(direction, default);
            self.0.clear_peers(direction);
            let sides = conditions.faults.iter().flat_map(|fault| [&fault.targets].into_iter().chain(&fault.peers));
            // Servers sort before clients.
            let named_servers = sides.flat_map(|side| side.iter().copied().take_while(|peer| peer.is_server()));
            let blocked_relays = conditions.get_blocked_relays(member).iter().copied().map(Member::Relay);
            for peer in named_servers.chain(blocked_relays) {
                let impairment = conditions.get_impairment(member, peer, direction);
                if let Some(address) = topology.get_address(peer).filter(|_| impairment != default) {
                    let address =
                        if self.0.node().browser.is_some() { topology.get_gateway_address(address) } else { address };
                    self.0.set_peer(address, direction, impairment);
                }
            }
        }
    }
}

impl<N: Node> Node for EmulatedHost<N> {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.0.handle_datagram(now, source, datagram);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.0.advance(now, outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.0.poll_timeout()
    }
}
