//! The viewers that a watcher has announced to the roster, on a channel with several key distributors.
//!
//! A **claim** is made for each hello, and numbered together with the lookups. A majority holds it before the viewer gets
//! a key, so any later claim meets it at one node. A claim is **exclusive** if it meets none of another watcher. Lookups
//! and claims form a hash chain, which shows a restored memory snapshot that its original has made others.

use std::collections::{BTreeMap, VecDeque};

use blindrelay_proto::distribution::{Applicant, ClaimKey, ClaimTag};
use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{Instant, SubscriberId};

use super::quorum::SlotSet;
use crate::message::{CLAIM_LIFETIME, ChainState, ClaimChange, ClaimReport};

/// The most numbers whose chain state and reports are remembered. It exceeds those of the hellos that can wait.
const MAX_STEP_COUNT: usize = 1 << 18;

/// Returns a hash of `previous` and `input`.
pub fn extend_digest(previous: u64, input: &[u8]) -> u64 {
    u64::from_be_bytes(truncate(&hash_parts("blindrelay watcher chain", &[&previous.to_be_bytes(), input])))
}

/// A lookup, a claim or a release.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Step {
    /// The hash of the chain that ends with this step.
    digest: u64,
    /// The hello ID and the tag of a claim.
    claim: Option<([u8; 16], ClaimTag)>,
    /// The nodes that have called the claim exclusive, and those that have reported it without that.
    exclusive_slots: SlotSet,
    shared_slots: SlotSet,
}

/// A subscriber with a claim that has not been released.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Holder {
    first_number: u64,
    /// Whether the last sweep found no session, and no hello has been checked since.
    is_absent: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ClaimLog {
    key: ClaimKey,
    /// The newest steps, of which the first has the number `first_number`.
    steps: VecDeque<Step>,
    first_number: u64,
    numbers_by_hello: BTreeMap<[u8; 16], u64>,
    holders: BTreeMap<SubscriberId, Holder>,
    /// By number: the first claim of each holder, and the other changes that a majority may lack.
    changes: BTreeMap<u64, ClaimChange>,
    /// The numbers of those other changes, ascending.
    transient_numbers: VecDeque<u64>,
    next_sweep: Instant,
}

impl ClaimLog {
    /// Returns a log whose first step will have `first_number`.
    pub fn new(key: ClaimKey, first_number: u64) -> Self {
        Self {
            key,
            steps: VecDeque::new(),
            first_number,
            numbers_by_hello: BTreeMap::new(),
            holders: BTreeMap::new(),
            changes: BTreeMap::new(),
            transient_numbers: VecDeque::new(),
            next_sweep: Instant::ZERO,
        }
    }

    pub fn get_state(&self) -> ChainState {
        let digest = self.steps.back().map_or(0, |step| step.digest);
        ChainState { length: self.first_number + self.steps.len() as u64, digest }
    }

    fn push_step(&mut self, input: &[u8], claim: Option<([u8; 16], ClaimTag)>) -> u64 {
        let ChainState { length: number, digest } = self.get_state();
        if self.steps.len() == MAX_STEP_COUNT {
            if let Some((hello_id, _)) = self.steps.pop_front().and_then(|oldest| oldest.claim) {
                self.numbers_by_hello.remove(&hello_id);
            }
            self.first_number += 1;
        }
        let [exclusive_slots, shared_slots] = [SlotSet::default(); 2];
        self.steps.push_back(Step { digest: extend_digest(digest, input), claim, exclusive_slots, shared_slots });
        number
    }

    pub fn record_lookup(&mut self, subscriber: &SubscriberId) {
        self.push_step(&subscriber.0, None);
    }

    /// Returns the number of the claim of `applicant`, which is added unless it exists and has not been released.
    pub fn insert_claim(&mut self, &Applicant { subscriber, hello_id, .. }: &Applicant) -> u64 {
        let next_number = self.get_state().length;
        let holder = self.holders.entry(subscriber).or_insert(Holder { first_number: next_number, is_absent: false });
        holder.is_absent = false;
        if let Some(&number) = self.numbers_by_hello.get(&hello_id).filter(|number| **number >= holder.first_number) {
            return number;
        }
        self.transient_numbers.extend((holder.first_number < next_number).then_some(next_number));
        let tag = self.key.compute_tag(&subscriber);
        self.changes.insert(next_number, ClaimChange::Insert(tag));
        self.push_step(&hello_id, Some((hello_id, tag)));
        self.numbers_by_hello.insert(hello_id, next_number);
        next_number
    }

    /// Releases the claims of the subscribers that have had no session at two sweeps, and forgets the transient changes
    /// below `ready_count`.
    pub fn release_claims(&mut self, now: Instant, ready_count: u64, has_session: impl Fn(&SubscriberId) -> bool) {
        while let Some(number) = self.transient_numbers.pop_front_if(|number| *number < ready_count) {
            self.changes.remove(&number);
        }
        if now < self.next_sweep {
            return;
        }
        self.next_sweep = now + CLAIM_LIFETIME;
        let is_released = |subscriber: &SubscriberId, holder: &mut Holder| {
            let is_absent = !has_session(subscriber);
            std::mem::replace(&mut holder.is_absent, is_absent) && is_absent
        };
        for (subscriber, holder) in self.holders.extract_if(.., is_released).collect::<Vec<_>>() {
            let tag = self.key.compute_tag(&subscriber);
            let number = self.push_step(&tag.0, None);
            self.changes.remove(&holder.first_number);
            self.changes.insert(number, ClaimChange::Release(tag));
            self.transient_numbers.push_back(number);
        }
    }

    /// Iterates over the changes from the number `start` on, with their numbers.
    pub fn iterate_changes(&self, start: u64) -> impl Iterator<Item = (u64, ClaimChange)> {
        self.changes.range(start..).map(|(number, change)| (*number, *change))
    }

    fn get_step(&self, number: u64) -> Option<&Step> {
        self.steps.get(usize::try_from(number.checked_sub(self.first_number)?).ok()?)
    }

    /// Returns whether this log had `state` recently.
    pub fn had_state(&self, state: ChainState) -> bool {
        let last_step = state.length.checked_sub(1).and_then(|number| self.get_step(number));
        last_step.is_some_and(|step| step.digest == state.digest)
    }

    /// Applies the `report` of the node in `slot` to the claims with `numbers`, which that node covers. It may not have
    /// been sent a change that the log has forgotten since, so its report makes no such claim exclusive.
    pub fn handle_report(&mut self, slot: usize, report: &ClaimReport, numbers: std::ops::Range<u64>) {
        let [start, end] = [numbers.start.min(numbers.end), numbers.end]
            .map(|number| number.saturating_sub(self.first_number).min(self.steps.len() as u64) as usize);
        for (step, number) in self.steps.range_mut(start..end).zip(self.first_number + start as u64..) {
            if number >= report.start && self.changes.contains_key(&number) {
                step.exclusive_slots.set(slot, step.claim.is_some_and(|(_, tag)| !report.shared.contains(&tag)));
            }
            step.shared_slots.set(slot, !step.exclusive_slots.contains(slot));
        }
    }

    /// Forgets the reports, because the slots name other nodes now.
    pub fn clear_reports(&mut self) {
        self.steps.iter_mut().for_each(|step| (step.exclusive_slots, step.shared_slots) = Default::default());
    }

    /// Returns how many nodes have reported the claim `number` without calling it exclusive.
    pub fn count_shared_reports(&self, number: u64) -> usize {
        self.get_step(number).map_or(0, |step| step.shared_slots.len())
    }

    /// Returns how many nodes have called the claim `number` exclusive.
    pub fn count_exclusive_reports(&self, number: u64) -> usize {
        self.get_step(number).map_or(0, |step| step.exclusive_slots.len())
    }
}
