//! The registration of a publisher's incarnation: read the highest from a majority, and write a higher one.

use std::time::Duration;

use blindrelay_proto::{Delegated, Incarnation, Instant, Now, Signer, StreamId, TrustError, VerifyingKey};

use super::quorum::{SlotSet, get_majority};
use super::write::QuorumWrite;
use crate::message::{Batch, BootId, MembershipHash, Refusal, Request, Update, WriteTag};

/// A predecessor that died while it registered can leave a higher incarnation on a minority, so a registration that
/// meets one tries again. The limit keeps two live publishers from outbidding each other forever.
const MAX_ATTEMPT_COUNT: u64 = 3;
/// A report of a vacancy counts for this long after it arrives.
const VACANCY_VALIDITY: Duration = Duration::from_millis(300);

/// When a publisher replaces the channel's current one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Takeover {
    /// At once.
    Immediate,
    /// Once a majority of the roster has not heard from the current one for 1 s. This makes a standby.
    AfterSilence,
}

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
    /// By slot, when the node's latest reply arrived, if that reported the channel as vacant.
    vacancy_times: Vec<Option<Instant>>,
    /// By slot, when the node's latest reply arrived.
    reply_times: Vec<Option<Instant>>,
    /// `None` until the owner starts the registration.
    takeover: Option<Takeover>,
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
            vacancy_times: vec![None; node_count],
            reply_times: vec![None; node_count],
            takeover: None,
            attempt: None,
            attempt_count: 0,
        }
    }

    pub fn state(&self) -> RegistrationState {
        self.state
    }

    /// Returns the incarnation that is registered or being written.
    pub fn get_incarnation(&self) -> Option<Incarnation> {
        match self.state {
            RegistrationState::Registered(incarnation) => Some(incarnation),
            _ => self.attempt.as_ref().map(|attempt| attempt.incarnation),
        }
    }

    /// Allows the registration to write.
    pub fn start(&mut self, now: Now, takeover: Takeover) {
        self.takeover = Some(takeover);
        self.update_attempt(now);
    }

    /// Starts a pending registration over with another membership.
    pub fn set_membership(&mut self, membership: MembershipHash, node_count: usize) {
        self.membership = membership;
        self.node_count = node_count;
        self.replied = SlotSet::default();
        self.vacancy_times = vec![None; node_count];
        self.reply_times = vec![None; node_count];
        self.attempt = None;
    }

    /// Reports that the node in `slot` may have missed the requests so far.
    pub fn handle_connection(&mut self, slot: usize) {
        if let Some(attempt) = &mut self.attempt {
            attempt.write.handle_connection(slot);
        }
    }

    /// Records the `incarnation` that the node in `slot` holds, and whether that node reports the channel as vacant.
    pub fn handle_incarnation(&mut self, now: Now, slot: usize, incarnation: Option<Incarnation>, is_vacant: bool) {
        self.replied.set(slot, true);
        self.reply_times[slot] = Some(now.instant);
        if incarnation > self.highest {
            // The earlier reports of a vacancy are about another publisher.
            self.vacancy_times.fill(None);
            self.highest = incarnation;
        }
        self.vacancy_times[slot] = is_vacant.then_some(now.instant);
        match self.state {
            RegistrationState::Registered(own) if self.highest > Some(own) => {
                self.state = RegistrationState::Superseded
            }
            _ => self.update_attempt(now),
        }
    }

    /// Returns whether a majority has replied after `time`.
    pub fn has_majority_since(&self, time: Instant) -> bool {
        self.reply_times.iter().filter(|reply_time| **reply_time > Some(time)).count() >= get_majority(self.node_count)
    }

    fn is_vacant(&self, now: Instant) -> bool {
        let fresh_reports = self.vacancy_times.iter().flatten().filter(|time| now < **time + VACANCY_VALIDITY);
        fresh_reports.count() >= get_majority(self.node_count)
    }

    fn update_attempt(&mut self, now: Now) {
        let is_pending = self.state == RegistrationState::Pending;
        let has_majority = self.replied.len() >= get_majority(self.node_count);
        let is_attempt_highest = self.attempt.as_ref().is_some_and(|attempt| Some(attempt.incarnation) >= self.highest);
        if !is_pending || !has_majority || is_attempt_highest {
            return;
        }
        self.attempt = None;
        match self.takeover {
            Some(Takeover::Immediate) if self.attempt_count < MAX_ATTEMPT_COUNT => self.start_attempt(now),
            Some(Takeover::Immediate) => self.finish(RegistrationState::Superseded),
            Some(Takeover::AfterSilence) if self.is_vacant(now.instant) => self.start_attempt(now),
            Some(Takeover::AfterSilence) | None => {}
        }
    }

    fn start_attempt(&mut self, now: Now) {
        let Some(number) = self.highest.map_or(0, |highest| highest.number).checked_add(1) else {
            return self.finish(RegistrationState::Superseded);
        };
        // Relays and viewers remember incarnations that a roster has lost with its data. The clock exceeds those.
        let number = number.max(now.wall.0);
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
            // Nodes announce when they accept writes again, and close the link of an expired credential.
            None | Some(Err(Refusal::StorageFailed | Refusal::Untrusted(TrustError::Expired))) => {}
            Some(Err(refusal)) => self.finish(RegistrationState::Refused(refusal)),
        }
    }

    /// Ends in `state`.
    pub fn finish(&mut self, state: RegistrationState) {
        self.state = state;
        self.attempt = None;
    }

    pub fn poll_request(&mut self) -> Option<(usize, Request)> {
        let attempt = self.attempt.as_mut()?;
        attempt.write.poll_request(self.attempt_count, &attempt.batch)
    }
}
