//! The registration of a publisher's incarnation: read the highest from a majority, and write a higher one.

use blindrelay_proto::{Delegated, Incarnation, Signer, StreamId, VerifyingKey};

use super::quorum::{SlotSet, get_majority};
use super::write::QuorumWrite;
use crate::message::{Batch, BootId, MembershipHash, Refusal, Request, Update, WriteTag};

/// A predecessor that died while it registered can leave a higher incarnation on a minority, so a registration that
/// meets one tries again. The limit keeps two live publishers from outbidding each other forever.
const MAX_ATTEMPT_COUNT: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RegistrationState {
    Pending,
    Registered(Incarnation),
    Superseded,
    Refused(Refusal),
}

struct Attempt {
    incarnation: Incarnation,
    batch: Delegated<Batch>,
    write: QuorumWrite,
}

pub struct Registration {
    signer: Signer,
    channel: StreamId,
    signing_key: VerifyingKey,
    membership: MembershipHash,
    node_count: usize,
    state: RegistrationState,
    /// The nodes that have reported their incarnation, and the highest of those.
    replied: SlotSet,
    highest: Option<Incarnation>,
    attempt: Option<Attempt>,
    attempt_count: u64,
}

impl Registration {
    pub fn new(
        signer: Signer,
        channel: StreamId,
        signing_key: VerifyingKey,
        membership: MembershipHash,
        node_count: usize,
    ) -> Self {
        Self {
            signer,
            channel,
            signing_key,
            membership,
            node_count,
            state: RegistrationState::Pending,
            replied: SlotSet::default(),
            highest: None,
            attempt: None,
            attempt_count: 0,
        }
    }

    pub fn state(&self) -> RegistrationState {
        self.state
    }

    /// Starts a pending registration over with another membership.
    pub fn set_membership(&mut self, membership: MembershipHash, node_count: usize) {
        (self.membership, self.node_count, self.replied, self.attempt) =
            (membership, node_count, SlotSet::default(), None);
    }

    /// Reports that the node in `slot` may have missed the requests so far.
    pub fn handle_connection(&mut self, slot: usize) {
        if let Some(attempt) = &mut self.attempt {
            attempt.write.handle_connection(slot);
        }
    }

    /// Takes note of the `incarnation` that the node in `slot` holds.
    pub fn handle_incarnation(&mut self, slot: usize, incarnation: Option<Incarnation>) {
        self.replied.set(slot, true);
        self.highest = self.highest.max(incarnation);
        match self.state {
            RegistrationState::Registered(own) if self.highest > Some(own) => {
                self.state = RegistrationState::Superseded
            }
            RegistrationState::Pending if self.replied.len() >= get_majority(self.node_count) => self.update_attempt(),
            _ => {}
        }
    }

    fn update_attempt(&mut self) {
        if self.attempt.as_ref().is_some_and(|attempt| Some(attempt.incarnation) >= self.highest) {
            return;
        }
        let number = self.highest.map_or(0, |highest| highest.number).checked_add(1);
        let Some(number) = number.filter(|_| self.attempt_count < MAX_ATTEMPT_COUNT) else {
            return self.finish(RegistrationState::Superseded);
        };
        let incarnation = Incarnation { number, signing_key: self.signing_key };
        let update = Update::Incarnation(incarnation);
        let batch = self.signer.sign(Batch { membership: self.membership, channel: self.channel, update });
        self.attempt = Some(Attempt { incarnation, batch, write: QuorumWrite::new(self.node_count) });
        self.attempt_count += 1;
    }

    pub fn handle_acknowledgement(&mut self, slot: usize, tag: WriteTag, result: Result<BootId, Refusal>) {
        let Some(attempt) = self.attempt.as_mut().filter(|_| tag.operation == self.attempt_count) else { return };
        let incarnation = attempt.incarnation;
        match attempt.write.handle_acknowledgement(slot, tag.nonce, result) {
            Some(Ok(())) => self.finish(RegistrationState::Registered(incarnation)),
            // Nodes announce when they accept writes again.
            None | Some(Err(Refusal::StorageFailed)) => {}
            Some(Err(refusal)) => self.finish(RegistrationState::Refused(refusal)),
        }
    }

    /// Ends in `state`.
    pub fn finish(&mut self, state: RegistrationState) {
        (self.state, self.attempt) = (state, None);
    }

    pub fn poll_request(&mut self) -> Option<(usize, Request)> {
        let attempt = self.attempt.as_mut()?;
        attempt.write.poll_request(self.attempt_count, &attempt.batch)
    }
}
