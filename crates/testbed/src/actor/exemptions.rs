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
use crate::record::{ClientExemptions, Exemption, ExemptionReason, RunTime};
use crate::scenario::{Effect, MediaProfile};

const MAX_LOSS_PERCENT: f64 = 20.0;
const MAX_RTT_MS: f64 = 600.0;
/// The interval at which the audience is compared with the relays' limit.
const AUDIENCE_INTERVAL: Duration = Duration::from_millis(250);

/// A client, its sender, and the rates that the path between them must carry.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    receiver: Member,
    sender: Member,
    /// The audio, or without audio the lowest rendition.
    min_kbps: f64,
    /// The audio and the lowest rendition.
    video_kbps: f64,
}

impl Route {
    pub fn new(receiver: Member, sender: Member, media: &MediaProfile) -> Self {
        let video_kbps = media.audio_kbps + media.list_renditions().first().map_or(0.0, |rendition| rendition.kbps);
        let min_kbps = if media.audio_kbps > 0.0 { media.audio_kbps } else { video_kbps };
        Self { receiver, sender, min_kbps, video_kbps }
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
    is_broadcast: bool,
    has_standby: bool,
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
            is_broadcast: route.is_broadcast(),
            has_standby: route.get_standby_route(&context.plan).is_some(),
        };
        let compute = || Arc::new(compute_exemptions(&context.plan, faults, &context.hostile_periods, route));
        self.0.entry(class).or_insert_with(compute).clone()
    }
}

fn carries_rate(profile: &LinkProfile, kbps: f64) -> bool {
    profile.bandwidth_kbps == 0.0 || profile.bandwidth_kbps * (1.0 - profile.loss_percent / 100.0) >= kbps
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
        let is_usable = |direction| match self.conditions.get_impairment(owner, peer, direction) {
            Impairment::Clean => true,
            Impairment::Blocked => false,
            Impairment::Profile(profile) => {
                profile.loss_percent <= MAX_LOSS_PERCENT && profile.rtt_ms <= MAX_RTT_MS && carries_rate(&profile, kbps)
            }
        };
        self.is_working(peer) && Direction::BOTH.into_iter().all(is_usable)
    }

    /// Returns the number of relays that the sender's frames can reach, and that the receiver can reach.
    fn count_serving_relays(&self, route: &Route) -> usize {
        let relays = (0..self.conditions.plan.scenario.cluster.relay_count).map(Member::Relay);
        let (mut supplied, mut unsupplied): (Vec<_>, Vec<_>) =
            relays.partition(|relay| self.can_reach(route.sender, *relay, route.min_kbps));
        let mut index = 0;
        while let Some(&parent) = supplied.get(index) {
            supplied.extend(unsupplied.extract_if(.., |relay| self.can_reach(parent, *relay, route.min_kbps)));
            index += 1;
        }
        supplied.into_iter().filter(|relay| self.can_reach(route.receiver, *relay, route.min_kbps)).count()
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
            && self.count_serving_relays(route) > 0
            && self.has_roster_majority(route.sender, recovering)
    }

    fn carries_video(&self, route: &Route) -> bool {
        let get_profile =
            |member| self.conditions.plan.get_link_profile(self.conditions.get_link(member, OTHER_SERVER));
        [route.receiver, route.sender].into_iter().all(|member| carries_rate(&get_profile(member), route.video_kbps))
    }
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

fn compute_exemptions(
    plan: &Plan,
    faults: &FaultTable,
    hostile_periods: &[(Member, Range<Duration>)],
    route: Route,
) -> ClientExemptions {
    let duration = plan.scenario.get_duration();
    let viewer_limit = get_viewer_limit(plan, &route);
    let periods = faults
        .list_all()
        .iter()
        .map(get_disabling_period)
        .chain(hostile_periods.iter().map(|(_, period)| period.clone()));
    let mut edges: BTreeSet<_> = periods.flat_map(|period| [period.start, period.end.min(duration)]).collect();
    edges.extend([Duration::ZERO, duration]);
    if viewer_limit.is_some() {
        edges.extend((0..).map(|index| AUDIENCE_INTERVAL * index).take_while(|time| *time < duration));
    }
    let mut result = ClientExemptions::default();
    let mut recovering = BTreeSet::new();
    for (&start, &end) in edges.iter().zip(edges.iter().skip(1)) {
        let is_disabling = |fault: &&Fault| {
            matches!(fault.effect, Effect::Kill(_) | Effect::Pause | Effect::Drain | Effect::Tamper(_))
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
        let period = RunTime::ZERO + start..RunTime::ZERO + end;
        if !snapshot.carries_video(&route) {
            result.audio_only_periods.push(period.clone());
        }
        let standby_route = route.get_standby_route(plan).filter(|_| !snapshot.can_publish(&route, &recovering));
        let route = standby_route.unwrap_or(route);
        let relay_count = snapshot.count_serving_relays(&route);
        let reason = if !snapshot.is_working(route.receiver) {
            ExemptionReason::ClientPaused
        } else if !snapshot.is_working(route.sender) {
            ExemptionReason::SenderStopped
        } else if relay_count == 0 {
            ExemptionReason::NoPath
        } else if route.is_broadcast() && !snapshot.has_roster_majority(route.sender, &recovering) {
            ExemptionReason::NoRosterMajority
        } else if viewer_limit.is_some_and(|limit| count_viewers(plan, &(start..end)) > limit * relay_count) {
            ExemptionReason::RelaysFull
        } else {
            continue;
        };
        match result.exemptions.last_mut() {
            Some(last) if last.end == period.start && last.reason == reason => last.end = period.end,
            _ => result.exemptions.push(Exemption { start: period.start, end: period.end, reason }),
        }
    }
    result
}
