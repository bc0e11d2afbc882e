//! The announced faults of a run, and the link conditions that follow from them.

use std::collections::BTreeSet;
use std::time::Duration;

use blindrelay_net::Impairment;
use blindrelay_proto::{Instant, Now};

use super::Context;
use crate::plan::{Fault, Member};
use crate::scenario::Effect;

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

    /// Iterates over the faults that apply at `time`, oldest first.
    pub fn list_active(&self, time: Duration) -> impl DoubleEndedIterator<Item = &Fault> {
        self.faults.iter().filter(move |fault| fault.is_active(time))
    }

    /// Returns the condition at `time` of the link from `sender` to `receiver`, one of which is `owner`.
    pub fn get_impairment(
        &self,
        context: &Context,
        time: Duration,
        owner: Member,
        [sender, receiver]: [Member; 2],
    ) -> Impairment {
        if self.list_active(time).any(|fault| fault.is_blocking(sender, receiver)) {
            return Impairment::Blocked;
        }
        let replacement = self.list_active(time).rev().find_map(|fault| match &fault.effect {
            Effect::SetLink(name) if fault.has_target(sender) || fault.has_target(receiver) => {
                Some(context.plan.scenario.links[name])
            }
            _ => None,
        });
        replacement.unwrap_or_else(|| context.plan.get_base_profile(owner)).into()
    }
}
