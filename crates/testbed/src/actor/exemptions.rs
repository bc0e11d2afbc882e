//! Derives from the scenario and the announced faults when no implementation could serve a client.
//!
//! Nothing here depends on what the product does, so the product cannot stop P5's clock.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_net::{Direction, Impairment, LinkProfile};

use super::Context;
use super::faults::{Conditions, FaultTable, OTHER_SERVER};
use crate::plan::{DRAIN_TIMEOUT, Fault, Member, Plan};
use crate::record::{ClientExemptions, Exemption, ExemptionReason, Interruption, MAX_WAIT, RunTime, Schedule};
use crate::scenario::{Effect, MediaProfile, ZoneLink};
use crate::sim::{Bottleneck, BottleneckScope, find_zone};

const MAX_LOSS_PERCENT: f64 = 20.0;
const MAX_RTT_MS: f64 = 600.0;
/// The interval at which the audience is compared with the relays' limit.
const AUDIENCE_INTERVAL: Duration = Duration::from_millis(250);
/// A miss is reported as one behind a rate limit up to this long after the limit has ended.
const RATE_RECOVERY_DURATION: Duration = Duration::from_secs(10);
/// For that report, a path with this many times the rate of the video has no limit.
const UNLIMITED_RATE_RATIO: f64 = 20.0;
/// The headers, tags and signatures of 80 frames a second.
const FRAMING_KBPS: f64 = 24.0;
/// A full datagram's UDP payload, and its length with the IP, UDP and link headers as a multiple of its media.
const DATAGRAM_KBITS: f64 = 9.6;
const HEADER_RATIO: f64 = 1.07;
/// The datagrams that are repaired together: 0.2 s of a stream of 500 kbit/s.
const BLOCK_DATAGRAM_COUNT: f64 = 10.0;
/// The uplink bits of one viewer's handshake: an answer of 300 bytes. The checker does not import the product's size.
const HANDSHAKE_BITS: f64 = 2400.0;

/// A client, its sender, and the rates that the path between them must carry.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    receiver: Member,
    sender: Member,
    /// The audio, or without audio the lowest rendition.
    min_kbps: f64,
    /// The audio and the lowest rendition.
    video_kbps: f64,
    has_video: bool,
}

impl Route {
    pub fn new(receiver: Member, sender: Member, media: &MediaProfile) -> Self {
        let video_kbps = media.audio_kbps + media.list_renditions().first().map_or(0.0, |rendition| rendition.kbps);
        let min_kbps = if media.audio_kbps > 0.0 { media.audio_kbps } else { video_kbps };
        Self { receiver, sender, min_kbps, video_kbps, has_video: video_kbps > media.audio_kbps }
    }

    /// Returns the rate of the audio and the lowest rendition with all headers.
    fn get_wire_kbps(&self) -> f64 {
        (self.video_kbps + FRAMING_KBPS) * HEADER_RATIO
    }

    pub fn is_broadcast(&self) -> bool {
        matches!(self.sender, Member::Publisher(_) | Member::Standby(_))
    }

    /// Returns the route from the second publisher of the same stream, if there is one.
    fn get_standby_route(self, plan: &Plan) -> Option<Self> {
        let Member::Publisher(stream) = self.sender else { return None };
        plan.has_standby(stream).then_some(Self { sender: Member::Standby(stream), ..self })
    }
}

/// Equal for routes that have the same exemptions.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct RouteClass {
    /// For the receiver and the sender: the link, and for each fault whether it is a target and whether it is a peer.
    ends: [(u16, Vec<[bool; 2]>); 2],
    rate_bits: [u64; 2],
    has_video: bool,
    is_broadcast: bool,
    has_standby: bool,
    /// The receiver's zone, if zones have limited links.
    zone: Option<u32>,
}

/// The exemptions of each class of routes. They are valid until the next fault is announced.
#[derive(Default)]
pub struct ExemptionCache(BTreeMap<RouteClass, Arc<ClientExemptions>>);

impl ExemptionCache {
    pub fn get_exemptions(&mut self, context: &Context, faults: &FaultTable, route: Route) -> Arc<ClientExemptions> {
        let classify_end = |member| {
            let get_roles = |fault: &Fault| {
                [fault.has_target(member), fault.peers.iter().any(|peers| peers.binary_search(&member).is_ok())]
            };
            (context.plan.get_base_link(member), faults.list_all().iter().map(get_roles).collect())
        };
        let class = RouteClass {
            ends: [route.receiver, route.sender].map(classify_end),
            rate_bits: [route.min_kbps, route.video_kbps].map(f64::to_bits),
            has_video: route.has_video,
            is_broadcast: route.is_broadcast(),
            has_standby: route.get_standby_route(&context.plan).is_some(),
            zone: find_limited_zone(&context.plan, route.receiver),
        };
        let compute = || Arc::new(compute_exemptions(context, faults, route));
        self.0.entry(class).or_insert_with(compute).clone()
    }
}

/// Returns the rate that a link delivers after its loss.
fn get_goodput_kbps(profile: &LinkProfile) -> f64 {
    if profile.bandwidth_kbps == 0.0 {
        f64::INFINITY
    } else {
        profile.bandwidth_kbps * (1.0 - profile.loss_percent / 100.0)
    }
}

fn carries_rate(profile: &LinkProfile, kbps: f64) -> bool {
    get_goodput_kbps(profile) >= kbps
}

/// Returns the rate that a link delivers after its loss, less one standard deviation of the arrivals in a block.
fn get_repaired_kbps(profile: &LinkProfile) -> f64 {
    get_goodput_kbps(profile) / (1.0 + (profile.loss_percent / 100.0 / BLOCK_DATAGRAM_COUNT).sqrt())
}

/// Returns the zone of a relay or client, if zones have limited links.
fn find_limited_zone(plan: &Plan, member: Member) -> Option<u32> {
    plan.scenario.simulator.zone_link.as_ref().and(find_zone(member, plan.scenario.cluster.zone_count))
}

/// Returns when `fault` can disable its targets. A drained relay restarts after its exit, whose time is not planned.
fn get_disabling_period(fault: &Fault) -> Range<Duration> {
    let drain_duration = if fault.effect == Effect::Drain { DRAIN_TIMEOUT } else { Duration::ZERO };
    fault.start..fault.end.map_or(Duration::MAX, |end| end + drain_duration)
}

/// The network during a period in which nothing changes.
struct Snapshot<'a> {
    conditions: Conditions<'a>,
    /// The faults that kill, pause or drain their targets, or make them tamper.
    disabling_faults: Vec<&'a Fault>,
    hostile_relays: Vec<Member>,
}

impl Snapshot<'_> {
    fn is_working(&self, member: Member) -> bool {
        !self.hostile_relays.contains(&member) && !self.disabling_faults.iter().any(|fault| fault.has_target(member))
    }

    /// Returns whether the server `peer` works, and the hop from `owner` to it is within P5's limits.
    fn can_reach(&self, owner: Member, peer: Member, kbps: f64) -> bool {
        self.has_hop(owner, peer, &|profile| carries_rate(profile, kbps))
    }

    fn has_hop(&self, owner: Member, peer: Member, has_room: &dyn Fn(&LinkProfile) -> bool) -> bool {
        let is_usable = |direction| match self.conditions.get_impairment(owner, peer, direction) {
            Impairment::Clean => true,
            Impairment::Blocked => false,
            Impairment::Profile(profile) => {
                profile.loss_percent <= MAX_LOSS_PERCENT && profile.rtt_ms <= MAX_RTT_MS && has_room(&profile)
            }
        };
        self.is_working(peer) && Direction::BOTH.into_iter().all(is_usable)
    }

    /// Returns the relays that the sender's frames can reach at `kbps`, and that the receiver can reach at that rate.
    fn list_serving_relays(&self, route: &Route, kbps: f64) -> Vec<Member> {
        self.list_relays_on_paths(route, &|profile| carries_rate(profile, kbps))
    }

    fn list_relays_on_paths(&self, route: &Route, has_room: &dyn Fn(&LinkProfile) -> bool) -> Vec<Member> {
        let relays = (0..self.conditions.plan.scenario.cluster.relay_count).map(Member::Relay);
        let (mut supplied, mut unsupplied): (Vec<_>, Vec<_>) =
            relays.partition(|relay| self.has_hop(route.sender, *relay, has_room));
        let mut index = 0;
        while let Some(&parent) = supplied.get(index) {
            supplied.extend(unsupplied.extract_if(.., |relay| self.has_hop(parent, *relay, has_room)));
            index += 1;
        }
        supplied.retain(|relay| self.has_hop(route.receiver, *relay, has_room));
        supplied
    }

    /// Updates which roster nodes may not vote. A node cannot tell whether its disk is current, so after a restart it
    /// must reach a node of every majority that need not recover itself, or else all nodes.
    fn update_recovering_nodes(&self, recovering: &mut BTreeSet<Member>) {
        let node_count = self.conditions.plan.scenario.cluster.roster_count as usize;
        let nodes = (0..node_count as u32).map(Member::Roster);
        let kills = self.disabling_faults.iter().filter(|fault| matches!(fault.effect, Effect::Kill(_)));
        recovering.extend(nodes.clone().filter(|node| kills.clone().any(|fault| fault.has_target(*node))));
        let can_recover = |node: Member, recovering: &BTreeSet<Member>| {
            let peers = nodes.clone().filter(|peer| *peer != node && self.can_reach(node, *peer, 0.0));
            let voter_count = peers.clone().filter(|peer| !recovering.contains(peer)).count();
            self.is_working(node) && (voter_count >= node_count.div_ceil(2) || peers.count() == node_count - 1)
        };
        while let Some(&node) = recovering.iter().find(|node| can_recover(**node, recovering)) {
            recovering.remove(&node);
        }
    }

    fn has_roster_majority(&self, publisher: Member, recovering: &BTreeSet<Member>) -> bool {
        let node_count = self.conditions.plan.scenario.cluster.roster_count;
        let voters = (0..node_count).map(Member::Roster).filter(|node| !recovering.contains(node));
        voters.filter(|node| self.can_reach(publisher, *node, 0.0)).count() > node_count as usize / 2
    }

    fn can_publish(&self, route: &Route, recovering: &BTreeSet<Member>) -> bool {
        self.is_working(route.sender)
            && !self.list_serving_relays(route, route.min_kbps).is_empty()
            && self.has_roster_majority(route.sender, recovering)
    }

    fn get_access_link(&self, client: Member) -> LinkProfile {
        self.conditions.plan.get_link_profile(self.conditions.get_link(client, OTHER_SERVER))
    }

    fn carries_video(&self, route: &Route) -> bool {
        [route.receiver, route.sender]
            .into_iter()
            .all(|member| carries_rate(&self.get_access_link(member), route.video_kbps))
    }

    /// Returns whether the video fits into the receiver's fair share of its link, and of the egress of `relay_count`
    /// relays during `period`.
    fn has_share_for_video(&self, route: &Route, relay_count: usize, period: &Range<Duration>) -> bool {
        let (plan, link) = (self.conditions.plan, self.get_access_link(route.receiver));
        let has_room =
            |egress_kbps| count_viewers(plan, period) as f64 * route.video_kbps <= egress_kbps * relay_count as f64;
        carries_rate(&link, route.video_kbps * (link.competing_flow_count + 1.0))
            && get_egress_limit_kbps(plan, route).is_none_or(has_room)
    }

    /// Returns whether a path, and the receiver's equal share of each shared limit during `period`, carry the audio and the
    /// lowest rendition with their headers and repair.
    fn has_room_for_repair(&self, context: &Context, route: &Route, period: &Range<Duration>) -> bool {
        let (plan, link, wire_kbps) =
            (self.conditions.plan, self.get_access_link(route.receiver), route.get_wire_kbps());
        let relays = self.list_relays_on_paths(route, &|profile| get_repaired_kbps(profile) >= wire_kbps);
        let sent_kbps = wire_kbps / get_repaired_kbps(&LinkProfile { bandwidth_kbps: 1.0, ..link });
        let has_share = |kbps: f64, client_count: f64| kbps >= sent_kbps * client_count;
        let get_kbps = |kbps: f64, datagrams_per_s: f64| kbps.min(datagrams_per_s * DATAGRAM_KBITS);
        let viewer_count = count_viewers(plan, period) as f64;
        let client_count =
            viewer_count + plan.scenario.calls.as_ref().map_or(0.0, |calls| 2.0 * f64::from(calls.count));
        let fits_bottleneck = |limit: &Bottleneck| {
            let is_avoidable = matches!(limit.scope, BottleneckScope::RelayUplink(index) if relays.iter().any(|relay| *relay != Member::Relay(index)));
            is_avoidable
                || !limit.period.contains(&period.start)
                || has_share(get_kbps(limit.bytes_per_s / 125.0, limit.datagrams_per_s), client_count)
        };
        let fits_zone_link = |limit: &ZoneLink| {
            let zone = find_limited_zone(plan, route.receiver);
            let has_local_relay = relays.iter().any(|relay| find_limited_zone(plan, *relay) == zone);
            let zone_client_count = client_count / f64::from(plan.scenario.cluster.zone_count.max(1));
            has_share(
                get_kbps(limit.bandwidth_kbps, limit.datagrams_per_s),
                if has_local_relay { 1.0 } else { zone_client_count },
            )
        };
        !relays.is_empty()
            && get_repaired_kbps(&link) >= wire_kbps * (link.competing_flow_count + 1.0)
            && get_egress_limit_kbps(plan, route).is_none_or(|kbps| has_share(kbps * relays.len() as f64, viewer_count))
            && context.bottleneck.as_ref().is_none_or(fits_bottleneck)
            && plan.scenario.simulator.zone_link.as_ref().is_none_or(fits_zone_link)
    }

    /// Returns the rate that the media leaves of the sender's uplink. The video counts only if it fits.
    fn get_spare_uplink_kbps(&self, route: &Route) -> f64 {
        let uplink_kbps = get_goodput_kbps(&self.get_access_link(route.sender));
        uplink_kbps - if uplink_kbps > route.video_kbps { route.video_kbps } else { route.min_kbps }
    }
}

/// Returns the lower of the scenario's two limits on what one relay sends to viewers.
fn get_egress_limit_kbps(plan: &Plan, route: &Route) -> Option<f64> {
    let scenario = &plan.scenario;
    let limits = [scenario.network.relay_egress_kbps, f64::from(scenario.cluster.max_egress_mbps_per_relay) * 1000.0];
    limits.into_iter().filter(|limit| *limit > 0.0 && route.is_broadcast()).reduce(f64::min)
}

/// Returns the viewers that one relay can hold, if the scenario sets a limit.
fn get_viewer_limit(plan: &Plan, route: &Route) -> Option<usize> {
    let scenario = &plan.scenario;
    let egress_limit = scenario.network.relay_egress_kbps / route.min_kbps;
    let limits = [f64::from(scenario.cluster.max_viewers_per_relay), egress_limit];
    limits.into_iter().filter(|limit| *limit > 0.0 && route.is_broadcast()).map(|limit| limit as usize).min()
}

/// Returns the number of viewers that are present at some time during `period`.
fn count_viewers(plan: &Plan, period: &Range<Duration>) -> usize {
    let joined = plan.viewers.iter().take_while(|viewer| viewer.join_time < period.end);
    joined.filter(|viewer| viewer.departure.is_none_or(|(time, _)| time > period.start)).count()
}

/// Returns when the announced faults restart the publisher of `route`, with the uplink bits of its audience's handshakes.
fn list_readmissions(plan: &Plan, faults: &FaultTable, route: &Route) -> BTreeMap<Duration, f64> {
    let Member::Publisher(stream) = route.sender else { return BTreeMap::new() };
    // Publishers without an announced fault share a `RouteClass`.
    // The sessions of external distributors outlast a restart.
    if plan.scenario.cluster.distributor_count > 0
        || !faults.list_all().iter().any(|fault| fault.has_target(route.sender))
    {
        return BTreeMap::new();
    }
    let count_bits = |time| {
        let audience = plan.viewers.iter().filter(|viewer| viewer.stream == stream && viewer.is_present(time));
        (time, audience.count() as f64 * HANDSHAKE_BITS)
    };
    let interruptions = Schedule::new(&plan.scenario).interruptions.into_iter();
    let restarts = interruptions.filter(|(_, interruption)| *interruption == Interruption::PublisherRestart { stream });
    restarts.map(|(time, _)| count_bits(time - RunTime::ZERO)).collect()
}

fn convert_period(period: Range<Duration>) -> Range<RunTime> {
    RunTime::ZERO + period.start..RunTime::ZERO + period.end
}

/// Appends an exemption that starts no earlier than the others, or extends an earlier one with the same `reason`.
fn add_exemption(exemptions: &mut Vec<Exemption>, period: Range<Duration>, reason: ExemptionReason) {
    let Range { start, end } = convert_period(period);
    match exemptions.iter_mut().rfind(|other| other.reason == reason) {
        Some(last) if last.end >= start => last.end = end,
        _ => exemptions.push(Exemption { start, end, reason }),
    }
}

fn compute_exemptions(context: &Context, faults: &FaultTable, route: Route) -> ClientExemptions {
    let mut result = scan_periods(context, faults, route, false);
    for fault in faults.list_all().iter().filter(|fault| fault.effect == Effect::Drain) {
        let period = get_disabling_period(fault);
        let period = convert_period(period.start..period.end.min(context.plan.scenario.get_duration()));
        result.drains.push((period, fault.end.map_or(Duration::MAX, |end| end - fault.start)));
    }
    if !result.drains.is_empty() {
        let mut drained = scan_periods(context, faults, route, true);
        drained.exemptions.retain(|exemption| !result.exemptions.contains(exemption));
        result.drain_exemptions = drained.exemptions;
        result.relay_outages = drained.relay_outages;
        result.rate_limited_periods = drained.rate_limited_periods;
    }
    result
}

/// Examines each period in which nothing changes. `is_drain_disabling` decides whether drained relays count as down.
fn scan_periods(context: &Context, faults: &FaultTable, route: Route, is_drain_disabling: bool) -> ClientExemptions {
    let Context { plan, hostile_periods, .. } = context;
    let bottleneck_period = context.bottleneck.as_ref().map(|bottleneck| bottleneck.period.clone());
    let duration = plan.scenario.get_duration();
    let viewer_limit = get_viewer_limit(plan, &route);
    let readmissions = list_readmissions(plan, faults, &route);
    let periods = faults
        .list_all()
        .iter()
        .map(get_disabling_period)
        .chain(hostile_periods.iter().map(|(_, period)| period.clone()))
        .chain(bottleneck_period.clone());
    let mut edges: BTreeSet<_> = periods.flat_map(|period| [period.start, period.end.min(duration)]).collect();
    edges.extend([Duration::ZERO, duration]);
    if viewer_limit.is_some() || get_egress_limit_kbps(plan, &route).is_some() {
        edges.extend((0..).map(|index| AUDIENCE_INTERVAL * index).take_while(|time| *time < duration));
    }
    let mut result = ClientExemptions::default();
    let mut recovering = BTreeSet::new();
    let mut handshake_bits = 0.0;
    for (&start, &end) in edges.iter().zip(edges.iter().skip(1)) {
        let is_disabling = |fault: &&Fault| {
            let is_drained = is_drain_disabling && fault.effect == Effect::Drain;
            (is_drained || matches!(fault.effect, Effect::Kill(_) | Effect::Pause | Effect::Tamper(_)))
                && get_disabling_period(fault).contains(&start)
        };
        let snapshot = Snapshot {
            conditions: faults.get_conditions(plan, start),
            disabling_faults: faults.list_all().iter().filter(is_disabling).collect(),
            hostile_relays: hostile_periods
                .iter()
                .filter(|(_, period)| period.contains(&start))
                .map(|(relay, _)| *relay)
                .collect(),
        };
        snapshot.update_recovering_nodes(&mut recovering);
        let standby_route = route.get_standby_route(plan).filter(|_| !snapshot.can_publish(&route, &recovering));
        let route = standby_route.unwrap_or(route);
        let relays = snapshot.list_serving_relays(&route, route.min_kbps);
        let video_relay_count = snapshot.list_serving_relays(&route, route.video_kbps).len();
        let is_audio_only = !snapshot.carries_video(&route) || (!relays.is_empty() && video_relay_count == 0);
        result.audio_only_periods.extend(is_audio_only.then(|| convert_period(start..end)));
        if viewer_limit.is_some() {
            let is_serving = |index| snapshot.is_working(route.receiver) && relays.contains(&Member::Relay(index));
            let lost_relays = (0..plan.scenario.cluster.relay_count).filter(|index| !is_serving(*index));
            result.relay_outages.extend(lost_relays.map(|index| (index as u16, convert_period(start..end))));
        }

        handshake_bits = readmissions.get(&start).copied().unwrap_or(handshake_bits);
        if handshake_bits > 0.0 && snapshot.can_publish(&Route { receiver: route.sender, ..route }, &recovering) {
            let spare_bits_per_s = 1000.0 * snapshot.get_spare_uplink_kbps(&route).max(0.0);
            let (required_s, period_s) = (handshake_bits / spare_bits_per_s, (end - start).as_secs_f64());
            if required_s > 0.0 {
                let end = if required_s < period_s { start + Duration::from_secs_f64(required_s) } else { end };
                add_exemption(&mut result.exemptions, start..end, ExemptionReason::Readmission);
            }
            handshake_bits = if required_s < period_s { 0.0 } else { handshake_bits - spare_bits_per_s * period_s };
        }

        let has_rate_limit = (!relays.is_empty()
            && snapshot.list_serving_relays(&route, route.video_kbps * UNLIMITED_RATE_RATIO).is_empty())
            || !snapshot.carries_video(&route)
            || get_egress_limit_kbps(plan, &route).is_some()
            || plan.scenario.simulator.zone_link.is_some()
            || bottleneck_period.as_ref().is_some_and(|period| period.contains(&start));
        if route.has_video && has_rate_limit {
            let end = duration.min(end + RATE_RECOVERY_DURATION);
            result.rate_limited_periods.push(convert_period(start..end));
        }
        let common_reason = if !snapshot.is_working(route.receiver) {
            Some(ExemptionReason::ClientPaused)
        } else if !snapshot.is_working(route.sender) {
            Some(ExemptionReason::SenderStopped)
        } else if relays.is_empty() {
            Some(ExemptionReason::NoPath)
        } else if route.is_broadcast() && !snapshot.has_roster_majority(route.sender, &recovering) {
            Some(ExemptionReason::NoRosterMajority)
        } else {
            None
        };
        if let Some(reason) = common_reason {
            add_exemption(&mut result.exemptions, start..end, reason);
            continue;
        }
        if viewer_limit.is_some_and(|limit| count_viewers(plan, &(start..end)) > limit * relays.len()) {
            add_exemption(&mut result.exemptions, start..end, ExemptionReason::RelaysFull);
        }
        let has_room = !is_audio_only && snapshot.has_share_for_video(&route, video_relay_count, &(start..end));
        if route.has_video && !has_room {
            add_exemption(&mut result.exemptions, start..end, ExemptionReason::NoVideoPath);
        } else if route.has_video && !snapshot.has_room_for_repair(context, &route, &(start..end)) {
            add_exemption(&mut result.exemptions, start..end, ExemptionReason::NoRoomForRepair);
        }
    }
    // Handshakes that fit into P5's bound do not prevent it.
    result.exemptions.retain(|it| it.reason != ExemptionReason::Readmission || it.end - it.start > MAX_WAIT);
    result
}
