//! Quorum sizes, and the two-round rule that writes and recovery share.

use crate::message::BootId;

/// Returns the size of a majority of `node_count` nodes.
pub fn get_majority(node_count: usize) -> usize {
    node_count / 2 + 1
}

/// Returns the fewest nodes that intersect every majority.
pub fn get_blocking_count(node_count: usize) -> usize {
    node_count + 1 - get_majority(node_count)
}

/// Returns the highest value that a majority of `node_count` nodes reach, given the `values` of some of them.
pub fn find_majority_value<T: Ord>(node_count: usize, values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.into_iter().nth_back(get_majority(node_count) - 1)
}

/// A set of slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct SlotSet(u16);

impl SlotSet {
    pub fn contains(self, slot: usize) -> bool {
        self.0 & (1 << slot) != 0
    }

    pub fn set(&mut self, slot: usize, is_member: bool) {
        self.0 = self.0 & !(1 << slot) | u16::from(is_member) << slot;
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn intersect(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Voter {
    /// The boot ID of the node's first-round reply.
    boot: Option<BootId>,
    /// The nonce of the latest request.
    nonce: u64,
    /// For the request in flight, the nodes whose first round had ended when it was sent.
    in_flight: Option<SlotSet>,
    /// The same set for the latest request that was answered with `boot` again.
    confirmed: SlotSet,
}

/// Finds a quorum whose nodes all replied, and then all replied again with the same boot IDs to requests sent after the
/// last of the first replies. At one instant between the rounds, every node of that quorum was in that same instance.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TwoRounds(Vec<Voter>);

impl TwoRounds {
    /// Nonces start after `nonce_base`.
    pub fn new(node_count: usize, nonce_base: u64) -> Self {
        Self(vec![Voter { nonce: nonce_base, ..Voter::default() }; node_count])
    }

    fn select_slots(&self, is_selected: impl Fn(&Voter) -> bool) -> SlotSet {
        let mut slots = SlotSet::default();
        self.0.iter().enumerate().for_each(|(slot, voter)| slots.set(slot, is_selected(voter)));
        slots
    }

    /// Returns the nodes that a request to `slot` would confirm, if their first round makes a quorum.
    fn get_witnesses(&self, slot: usize, is_quorum: impl Fn(SlotSet) -> bool) -> Option<SlotSet> {
        Some(self.select_slots(|voter| voter.boot.is_some())).filter(|slots| slots.contains(slot) && is_quorum(*slots))
    }

    /// Returns whether `slot` has no request in flight, and a second-round request would make progress.
    pub fn is_second_round_due(&self, slot: usize, is_quorum: impl Fn(SlotSet) -> bool) -> bool {
        let voter = &self.0[slot];
        voter.in_flight.is_none() && self.get_witnesses(slot, is_quorum).is_some_and(|slots| slots != voter.confirmed)
    }

    /// Returns the nonce of a new request to `slot`, which replaces any in flight.
    pub fn start_request(&mut self, slot: usize, is_quorum: impl Fn(SlotSet) -> bool) -> u64 {
        let witnesses = self.get_witnesses(slot, is_quorum).unwrap_or_default();
        let voter = &mut self.0[slot];
        voter.in_flight = Some(witnesses);
        voter.nonce = voter.nonce.wrapping_add(1);
        voter.nonce
    }

    /// Ends the request to `slot` if it has `nonce`, and returns whether it did. The reply counts if `boot` is given.
    pub fn finish_request(&mut self, slot: usize, nonce: u64, boot: Option<BootId>) -> bool {
        let voter = &mut self.0[slot];
        let is_current = voter.nonce == nonce;
        let Some(witnesses) = voter.in_flight.take_if(|_| is_current) else { return false };
        if boot.is_some() && boot == voter.boot {
            voter.confirmed = witnesses;
        } else if boot.is_some() {
            voter.boot = boot;
            voter.confirmed = SlotSet::default();
            // Second rounds that began before this reply say nothing about the node's new instance.
            for other in &mut self.0 {
                other.confirmed.set(slot, false);
                other.in_flight.iter_mut().for_each(|witnesses| witnesses.set(slot, false));
            }
        }
        true
    }

    /// Returns the boot ID of the first-round reply of `slot`.
    pub fn get_boot(&self, slot: usize) -> Option<BootId> {
        self.0[slot].boot
    }

    /// Returns whether a quorum has completed both rounds.
    pub fn is_complete(&self, is_quorum: impl Fn(SlotSet) -> bool) -> bool {
        self.0.iter().map(|voter| voter.confirmed).any(|witnesses| {
            is_quorum(self.select_slots(|voter| voter.confirmed.intersect(witnesses) == witnesses).intersect(witnesses))
        })
    }
}
