//! The queue of sealed questions, which holds at most one for each subscriber.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::{Counters, ExchangeKey, Instant, Now, SubscriberId};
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
    delivery: Delivery,
}

/// What the queue's `reader` has done with a queued ciphertext.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Delivery {
    Unsent,
    Sent,
    /// It is sealed to another credential, so it is not in `order`.
    Unreadable,
}

#[derive(Default)]
pub struct QuestionQueue {
    entries: FxHashMap<SubscriberId, Entry>,
    /// The subscribers whose entry is `Queued` and not `Unreadable`, oldest first.
    order: VecDeque<SubscriberId>,
    /// The exchange key of the credential that has pulled last.
    reader: Option<ExchangeKey>,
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
        let previous = self.entries.get(&ticket.subscriber);
        let was_queued = previous.is_some_and(|entry| entry.state == QuestionState::Queued);
        let was_ordered = was_queued && previous.is_some_and(|entry| entry.delivery != Delivery::Unreadable);
        match previous {
            Some(entry) if entry.nonce != nonce && (was_queued || now < entry.updated_at + QUESTION_INTERVAL) => {
                return QuestionState::TooFrequent;
            }
            Some(entry) if entry.nonce == nonce && entry.state.is_final() => return entry.state,
            // Otherwise ciphertexts that no publisher can open would escape the rate limit.
            Some(entry) if !was_ordered && now < entry.updated_at + QUESTION_INTERVAL => return QuestionState::Sending,
            None if self.entries.len() == MAX_ENTRY_COUNT => return QuestionState::Sending,
            _ => {}
        }
        let queued_length = self.queued_length - previous.map_or(0, |entry| entry.ciphertext.len()) + ciphertext.len();
        if queued_length > MAX_QUEUED_LENGTH {
            return QuestionState::Sending;
        }
        self.queued_length = queued_length;
        let state = QuestionState::Queued;
        let entry = Entry { nonce, state, ciphertext, leaf, ticket, updated_at: now, delivery: Delivery::Unsent };
        self.entries.insert(ticket.subscriber, entry);
        self.order.extend((!was_ordered).then_some(ticket.subscriber));
        state
    }

    /// Takes the queued question `id` out of `order`, and returns its entry.
    fn dequeue_entry(&mut self, id: QuestionId) -> Option<&mut Entry> {
        let entry =
            self.entries.get_mut(&id.asker).filter(|it| (it.nonce, it.state) == (id.nonce, QuestionState::Queued))?;
        if let Some(index) = self.order.iter().position(|subscriber| *subscriber == id.asker) {
            self.order.remove(index);
        }
        Some(entry)
    }

    /// Gives the queued question `id` its final `state`, and returns the leaf of its session.
    fn settle(&mut self, now: Instant, id: QuestionId, state: QuestionState) -> Option<u32> {
        let entry = self.dequeue_entry(id)?;
        (entry.state, entry.updated_at) = (state, now);
        let (leaf, length) = (entry.leaf, std::mem::take(&mut entry.ciphertext).len());
        self.queued_length -= length;
        Some(leaf)
    }

    /// Keeps the question `id`, which `reader` cannot open, for another credential. If its asker has sealed it again since
    /// the pull, it moves to the end of the queue instead.
    fn defer_question(&mut self, id: QuestionId) {
        match self.dequeue_entry(id) {
            Some(entry) if entry.delivery == Delivery::Unsent => self.order.push_back(id.asker),
            Some(entry) => entry.delivery = Delivery::Unreadable,
            None => {}
        }
    }

    /// Serves the credential with the exchange key `reader`, starting with the questions that another could not open.
    fn set_reader(&mut self, reader: ExchangeKey) {
        if self.reader.replace(reader) == Some(reader) {
            return;
        }
        let mut deferred = Vec::new();
        for (subscriber, entry) in self.entries.iter_mut().filter(|(_, entry)| entry.state == QuestionState::Queued) {
            if std::mem::replace(&mut entry.delivery, Delivery::Unsent) == Delivery::Unreadable {
                deferred.push((entry.updated_at, *subscriber));
            }
        }
        deferred.sort_unstable();
        deferred.into_iter().rev().for_each(|(_, subscriber)| self.order.push_front(subscriber));
    }

    pub fn expire_entries(&mut self, now: Instant, counters: &mut Counters) {
        if now >= self.next_expiry {
            self.next_expiry = now + EXPIRY_INTERVAL;
            let expired = self.entries.extract_if(|_, entry| now >= entry.updated_at + ENTRY_LIFETIME);
            expired
                .filter(|(_, it)| it.state == QuestionState::Queued)
                .for_each(|_| counters.increment("question_expired"));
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

    /// Returns whether a question waits for a publisher.
    pub fn has_queued_question(&self) -> bool {
        self.questions.queued_length > 0
    }

    /// Processes a `request` of the authenticated publisher whose credential has the exchange key `reader`, and returns the
    /// answer to a pull.
    pub fn handle_question_request(
        &mut self,
        now: Now,
        reader: ExchangeKey,
        request: QuestionRequest,
    ) -> Option<QuestionBatch> {
        let receipts = match request {
            QuestionRequest::Pull { max_count } => {
                self.questions.set_reader(reader);
                return Some(self.collect_questions(now, max_count));
            }
            QuestionRequest::Receipts(receipts) => receipts,
        };
        for (id, state) in receipts {
            if state == QuestionState::Sending && self.questions.reader == Some(reader) {
                self.output.counters.increment("question_unreadable");
                self.questions.defer_question(id);
            } else if state.is_final()
                && let Some(leaf) = self.questions.settle(now.instant, id, state)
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
        // Without a fresh roster view, any asker may have been removed.
        let max_count = if self.is_view_fresh(now.instant) { max_count } else { 0 };
        let mut questions = Vec::new();
        while questions.len() < max_count.min(MAX_BATCH_LENGTH).into()
            && let Some(&asker) = self.questions.order.get(questions.len())
        {
            let entry = &self.questions.entries[&asker];
            let id = QuestionId { asker, nonce: entry.nonce };
            if self.check_ticket(now, entry.ticket).is_ok() {
                questions.push(SealedQuestion { id, ciphertext: entry.ciphertext.clone() });
                self.questions.entries.entry(asker).and_modify(|entry| entry.delivery = Delivery::Sent);
            } else {
                self.questions.settle(now.instant, id, QuestionState::Closed);
                self.output.counters.increment("question_of_void_ticket");
            }
        }
        QuestionBatch { remaining_count: (self.questions.order.len() - questions.len()) as u32, questions }
    }
}
