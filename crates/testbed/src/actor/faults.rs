//! The announced faults of a run, and the link conditions that follow from them.

use std::collections::BTreeSet;
use std::time::Duration;

use blindrelay_net::{Direction, Impairment};
use blindrelay_proto::{Instant, Now};

use super::Context;
use crate::plan::{Fault, Member, Plan};
use crate::scenario::Effect;

/// Stands for every server that no fault names.
pub const OTHER_SERVER: Member = Member::Relay(u32::MAX);

/// The start or the end of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Edge {
    Start,
    End,
}

#[derive(Default)]
pub struct FaultTable {
    faults: Vec<Fault>,
    /// The edges that have not been reported, with the index of their fault.
    edges: BTreeSet<(Instant, usize, Edge)>,
}

impl FaultTable {
    pub fn insert(&mut self, context: &Context, fault: Fault) {
        self.edges.insert((context.origin + fault.start, self.faults.len(), Edge::Start));
        self.edges.extend(fault.end.map(|end| (context.origin + end, self.faults.len(), Edge::End)));
        self.faults.push(fault);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.edges.first().map(|(time, ..)| *time)
    }

    /// Returns the next edge that is due.
    pub fn poll_edge(&mut self, now: Now) -> Option<(Fault, Edge)> {
        self.poll_timeout().filter(|time| *time <= now.instant)?;
        self.edges.pop_first().map(|(_, index, edge)| (self.faults[index].clone(), edge))
    }

    pub fn list_all(&self) -> &[Fault] {
        &self.faults
    }

    /// Iterates over the faults that apply at `time`, oldest first.
    pub fn list_active(&self, time: Duration) -> impl DoubleEndedIterator<Item = &Fault> {
        self.faults.iter().filter(move |fault| fault.is_active(time))
    }

    /// Returns the state of the network at `time`.
    pub fn get_conditions<'a>(&'a self, plan: &'a Plan, time: Duration) -> Conditions<'a> {
        Conditions { plan, faults: self.list_active(time).collect() }
    }
}

/// The state of the network at one instant.
pub struct Conditions<'a> {
    pub plan: &'a Plan,
    /// The active faults, oldest first.
    pub faults: Vec<&'a Fault>,
}

impl Conditions<'_> {
    /// Returns the index of the profile of the link between `owner` and the server `peer`.
    pub fn get_link(&self, owner: Member, peer: Member) -> u16 {
        let replacement = self.faults.iter().rev().find_map(|fault| match &fault.effect {
            Effect::SetLink(name) if fault.has_target(owner) || fault.has_target(peer) => Some(name),
            _ => None,
        });
        replacement.map_or_else(|| self.plan.get_base_link(owner), |name| self.plan.find_link(Some(name)))
    }

    /// Returns the relays that the link of the client `owner` cannot reach.
    pub fn get_blocked_relays(&self, owner: Member) -> &[u32] {
        if owner.is_server() { &[] } else { self.plan.get_blocked_relays(self.get_link(owner, OTHER_SERVER)) }
    }

    /// Returns the condition of one `direction` of the link between `owner` and the server `peer`.
    pub fn get_impairment(&self, owner: Member, peer: Member, direction: Direction) -> Impairment {
        let [sender, receiver] = if direction == Direction::Outbound { [owner, peer] } else { [peer, owner] };
        let is_blocked =
            matches!(peer, Member::Relay(index) if self.get_blocked_relays(owner).binary_search(&index).is_ok());
        if is_blocked || self.faults.iter().any(|fault| fault.is_blocking(sender, receiver)) {
            return Impairment::Blocked;
        }
        self.plan.get_link_profile(self.get_link(owner, peer)).into()
    }
}
