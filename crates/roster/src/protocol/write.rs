//! A client's side of one write: a majority makes it durable, and shows that none of its nodes has lost it in a recovery.
//!
//! Either their crash vectors name each other's boot IDs, or they show the same boot IDs in a second round.
//! Reads and listings use the same rounds, with their own request in the first.

use blindrelay_proto::Delegated;

use super::quorum::{SlotSet, TwoRounds, get_blocking_count, get_majority};
use crate::message::{Batch, BootId, PeerBoots, Refusal, Request, WriteTag};

/// The round that a request belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Round {
    Write,
    Confirm,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct QuorumWrite {
    node_count: usize,
    rounds: TwoRounds,
    /// By slot, the boot ID and the crash vector of the latest first-round reply that had one.
    crash_vectors: Vec<Option<(BootId, PeerBoots)>>,
    /// The nodes that must be sent the batch.
    unsent: SlotSet,
    /// The nodes whose latest request is a [`Round::Confirm`].
    confirming: SlotSet,
    refusing: SlotSet,
}

impl QuorumWrite {
    pub fn new(node_count: usize) -> Self {
        let empty = SlotSet::default();
        let mut write = Self {
            node_count,
            rounds: TwoRounds::new(node_count, 0),
            crash_vectors: vec![None; node_count],
            unsent: empty,
            confirming: empty,
            refusing: empty,
        };
        (0..node_count).for_each(|slot| write.handle_connection(slot));
        write
    }

    /// Reports that the node in `slot` may have missed the requests so far.
    pub fn handle_connection(&mut self, slot: usize) {
        self.unsent.set(slot, true);
        self.refusing.set(slot, false);
    }

    fn get_quorum_test(&self) -> impl Fn(SlotSet) -> bool + Copy + use<> {
        let majority = get_majority(self.node_count);
        move |slots| slots.len() >= majority
    }

    /// Returns the slot, round and nonce of the next request.
    pub fn poll_round(&mut self) -> Option<(usize, Round, u64)> {
        let is_quorum = self.get_quorum_test();
        let slot = (0..self.node_count).find(|slot| {
            self.unsent.contains(*slot)
                || (!self.refusing.contains(*slot) && self.rounds.is_second_round_due(*slot, is_quorum))
        })?;
        let round = if self.unsent.contains(slot) { Round::Write } else { Round::Confirm };
        self.unsent.set(slot, false);
        self.confirming.set(slot, round == Round::Confirm);
        Some((slot, round, self.rounds.start_request(slot, is_quorum)))
    }

    /// Returns the next request of the write of `batch`.
    pub fn poll_request(&mut self, operation: u64, batch: &Delegated<Batch>) -> Option<(usize, Request)> {
        let (slot, round, nonce) = self.poll_round()?;
        let tag = WriteTag { operation, nonce };
        match round {
            Round::Write => Some((slot, Request::Write { tag, batch: Box::new(batch.clone()) })),
            Round::Confirm => Some((slot, Request::Confirm { tag })),
        }
    }

    /// Records the crash vector of a first-round reply, before that is passed to `handle_acknowledgement`.
    pub fn record_peer_boots(&mut self, slot: usize, boot: BootId, peer_boots: PeerBoots) {
        if !peer_boots.is_empty() {
            self.crash_vectors[slot] = Some((boot, peer_boots));
        }
    }

    /// Returns whether a majority has replied with crash vectors, and all of those name each other's boot IDs. A later
    /// instance of one of these nodes recovers from another of them, which had not answered it before its own reply.
    fn do_crash_vectors_agree(&self) -> bool {
        let replies =
            || self.crash_vectors.iter().enumerate().filter_map(|(slot, reply)| Some((slot, reply.as_ref()?)));
        replies().count() >= get_majority(self.node_count)
            && replies().all(|(slot, (_, peer_boots))| {
                replies().all(|(peer, (boot, _))| peer == slot || peer_boots.get(peer) == Some(&Some(*boot)))
            })
    }

    /// Returns whether a majority has completed the first round.
    pub fn has_first_round(&self) -> bool {
        let reply_count = (0..self.node_count).filter_map(|slot| self.rounds.get_boot(slot)).count();
        reply_count >= get_majority(self.node_count)
    }

    /// Returns `Ok` once the write is confirmed, and a refusal once so many nodes refuse that no majority is left.
    pub fn handle_acknowledgement(
        &mut self,
        slot: usize,
        nonce: u64,
        result: Result<BootId, Refusal>,
    ) -> Option<Result<(), Refusal>> {
        // An instance that only answered the second round never received the batch.
        let has_restarted = self.confirming.contains(slot) && result.ok() != self.rounds.get_boot(slot);
        if !self.rounds.finish_request(slot, nonce, result.ok().filter(|_| !has_restarted)) {
            return None;
        }
        if let Err(refusal) = result {
            self.refusing.set(slot, true);
            return (self.refusing.len() >= get_blocking_count(self.node_count)).then_some(Err(refusal));
        }
        if has_restarted {
            self.unsent.set(slot, true);
        }
        (self.do_crash_vectors_agree() || self.rounds.is_complete(self.get_quorum_test())).then_some(Ok(()))
    }
}
