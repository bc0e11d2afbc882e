//! The queue of sealed questions, which holds at most one for each subscriber.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::{Instant, Now, SubscriberId};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::Distributor;
use super::handshake::VerifiedTicket;
use crate::broadcast::question::{
    MAX_SEALED_LENGTH, QUESTION_INTERVAL, QuestionBatch, QuestionId, QuestionRequest, QuestionState, SealedQuestion,
};
use crate::broadcast::signal::PublisherMessage;

/// An entry is erased this long after its last change. A viewer that is still running repeats its question sooner.
const ENTRY_LIFETIME: Duration = Duration::from_secs(1800);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(60);
const MAX_ENTRY_COUNT: usize = 1 << 18;
/// The ciphertexts of 50,000 questions of the maximum length.
const MAX_QUEUED_LENGTH: usize = 64 << 20;
/// The most questions in one batch.
const MAX_BATCH_LENGTH: u8 = 16;

/// A subscriber's newest question.
struct Entry {
    nonce: u64,
    state: QuestionState,
    /// Empty unless `state` is `Queued`.
    ciphertext: Bytes,
    /// The session that last sent it.
    leaf: u32,
    ticket: VerifiedTicket,
    updated_at: Instant,
}

#[derive(Default)]
pub struct QuestionQueue {
    entries: FxHashMap<SubscriberId, Entry>,
    /// The subscribers whose entry is `Queued`, oldest first.
    order: VecDeque<SubscriberId>,
    queued_length: usize,
    next_expiry: Instant,
}

impl QuestionQueue {
    /// Queues a question of the session `leaf` if the limits allow it, and returns its state.
    fn insert(
        &mut self,
        now: Instant,
        leaf: u32,
        ticket: VerifiedTicket,
        nonce: u64,
        ciphertext: Bytes,
    ) -> QuestionState {
        self.expire_entries(now);
        let previous = self.entries.get(&ticket.subscriber);
        let was_queued = previous.is_some_and(|entry| entry.state == QuestionState::Queued);
        match previous {
            Some(entry) if entry.nonce != nonce && (was_queued || now < entry.updated_at + QUESTION_INTERVAL) => {
                return QuestionState::TooFrequent;
            }
            Some(entry) if entry.nonce == nonce && entry.state.is_final() => return entry.state,
            // Otherwise ciphertexts that no publisher can open would escape the rate limit.
            Some(entry) if !was_queued && now < entry.updated_at + QUESTION_INTERVAL => return QuestionState::Sending,
            None if self.entries.len() == MAX_ENTRY_COUNT => return QuestionState::Sending,
            _ => {}
        }
        let queued_length = self.queued_length - previous.map_or(0, |entry| entry.ciphertext.len()) + ciphertext.len();
        if queued_length > MAX_QUEUED_LENGTH {
            return QuestionState::Sending;
        }
        self.queued_length = queued_length;
        let state = QuestionState::Queued;
        self.entries.insert(ticket.subscriber, Entry { nonce, state, ciphertext, leaf, ticket, updated_at: now });
        self.order.extend((!was_queued).then_some(ticket.subscriber));
        state
    }

    /// Gives the queued question `id` its next `state`, and returns the leaf of its session.
    fn settle(&mut self, now: Instant, id: QuestionId, state: QuestionState) -> Option<u32> {
        let entry = self.entries.get_mut(&id.asker)?;
        if (entry.nonce, entry.state) != (id.nonce, QuestionState::Queued) || state == QuestionState::Queued {
            return None;
        }
        self.queued_length -= std::mem::take(&mut entry.ciphertext).len();
        (entry.state, entry.updated_at) = (state, now);
        self.order.remove(self.order.iter().position(|subscriber| *subscriber == id.asker)?);
        Some(entry.leaf)
    }

    fn expire_entries(&mut self, now: Instant) {
        if now >= self.next_expiry {
            self.next_expiry = now + EXPIRY_INTERVAL;
            self.entries.retain(|_, entry| now < entry.updated_at + ENTRY_LIFETIME);
            self.order.retain(|subscriber| self.entries.contains_key(subscriber));
            self.queued_length = self.entries.values().map(|entry| entry.ciphertext.len()).sum();
        }
    }
}

impl Distributor {
    /// Processes a question of the session `leaf`, and answers with its state.
    pub(super) fn handle_question(&mut self, now: Instant, leaf: u32, nonce: u64, ciphertext: Bytes) {
        let Some(session) = self.sessions.get(leaf).filter(|_| ciphertext.len() <= MAX_SEALED_LENGTH) else {
            return self.output.counters.increment("question_too_long");
        };
        match self.questions.insert(now, leaf, session.ticket, nonce, ciphertext) {
            QuestionState::Sending => self.output.counters.increment("question_deferred"),
            state => self.send_message(now, leaf, &PublisherMessage::QuestionState { nonce, state }),
        }
    }

    /// Processes a `request` of an authenticated publisher, and returns the answer to a pull.
    pub fn handle_question_request(&mut self, now: Now, request: QuestionRequest) -> Option<QuestionBatch> {
        let receipts = match request {
            QuestionRequest::Pull { max_count } => return Some(self.collect_questions(now, max_count)),
            QuestionRequest::Receipts(receipts) => receipts,
        };
        for (id, state) in receipts {
            if let Some(leaf) = self.questions.settle(now.instant, id, state)
                && self.sessions.get(leaf).is_some_and(|session| session.ticket.subscriber == id.asker)
            {
                // The session's route may have failed while the question was queued.
                self.send_liveness_check(
                    now.instant,
                    leaf,
                    &PublisherMessage::QuestionState { nonce: id.nonce, state },
                );
            }
        }
        None
    }

    /// Returns up to `max_count` of the oldest questions, and drops those whose ticket has become void.
    fn collect_questions(&mut self, now: Now, max_count: u8) -> QuestionBatch {
        self.questions.expire_entries(now.instant);
        let mut questions = Vec::new();
        while questions.len() < max_count.min(MAX_BATCH_LENGTH).into()
            && let Some(&asker) = self.questions.order.get(questions.len())
        {
            let entry = &self.questions.entries[&asker];
            let id = QuestionId { asker, nonce: entry.nonce };
            if self.check_ticket(now, entry.ticket).is_ok() {
                questions.push(SealedQuestion { id, ciphertext: entry.ciphertext.clone() });
            } else {
                self.questions.settle(now.instant, id, QuestionState::Closed);
                self.output.counters.increment("question_of_void_ticket");
            }
        }
        QuestionBatch { remaining_count: (self.questions.order.len() - questions.len()) as u32, questions }
    }
}
