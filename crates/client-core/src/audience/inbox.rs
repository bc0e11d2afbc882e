//! A publisher's questions: it pulls them from the distributors' queues at a fixed rate, and only while it has room.
//!
//! A question gets its receipt when the application takes it. Until then it stays in its queue, and so outlasts the publisher.
//! Only the queue checks the asker's ticket, so an unread question is offered for a short time, and then pulled again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use blindrelay_e2ee::{QUESTION_INTERVAL, QuestionBatch, QuestionId, QuestionState, SealedQuestion};
use blindrelay_proto::{DistributorId, Instant, SubscriberId};

use super::Question;
use super::text::normalize_message;

/// All queues together are asked for `PULL_COUNT` questions at this interval.
const PULL_INTERVAL: Duration = Duration::from_millis(500);
const PULL_COUNT: usize = 5;
/// While questions are closed, the queues are asked for their lengths at this interval.
const COUNT_INTERVAL: Duration = Duration::from_secs(2);
/// How long an unread question is offered after its latest batch. A removal takes effect within P3's 3 s.
const OFFER_DURATION: Duration = Duration::from_secs(2);
/// A queue with an offered question is not pulled, so only very many queues, or a hostile one, reach this limit.
const MAX_UNREAD_COUNT: usize = 100;
/// A queue that has not answered for this long counts as empty.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// The most received questions whose repeats are recognized: those of 100 minutes at the full rate.
const MAX_RECEIPT_COUNT: usize = 60_000;

/// An external distributor, or `None` for the embedded one.
type QueueId = Option<DistributorId>;

struct UnreadQuestion {
    queue: QueueId,
    id: QuestionId,
    question: Question,
    /// `None` once the offer has ended. The entry stays, because the application may be storing the question.
    offer_end: Option<Instant>,
}

#[derive(Default)]
pub struct Inbox {
    unread: VecDeque<UnreadQuestion>,
    unsent_receipts: BTreeMap<QueueId, Vec<(QuestionId, QuestionState)>>,
    muted: BTreeSet<SubscriberId>,
    /// When each question was received, and the same in that order.
    receipt_times: BTreeMap<QuestionId, Instant>,
    receipt_order: VecDeque<QuestionId>,
    /// The arrival and the `remaining_count` of each queue's newest batch.
    queues: BTreeMap<QueueId, (Instant, u32)>,
    next_pull: Instant,
    next_count: Instant,
    /// The queues take turns, starting after this one.
    last_queue: QueueId,
}

impl Inbox {
    fn list_offers(&self) -> impl Iterator<Item = &UnreadQuestion> {
        self.unread.iter().filter(|unread| unread.offer_end.is_some())
    }

    /// Iterates over the offered questions, oldest first.
    pub fn list_questions(&self) -> impl Iterator<Item = &Question> {
        self.list_offers().map(|unread| &unread.question)
    }

    /// Ends the offers that are due at `now`, or all without it.
    pub fn end_offers(&mut self, now: Option<Instant>) {
        for unread in &mut self.unread {
            unread.offer_end.take_if(|end| now.is_none_or(|now| *end <= now));
        }
    }

    /// Removes the unread question of `asker` with `text`, also after its offer, and queues its receipt.
    pub fn take_question(&mut self, asker: SubscriberId, text: &str) -> Option<Question> {
        let index = self.unread.iter().position(|it| it.question.asker == asker && it.question.text == text)?;
        let UnreadQuestion { queue, id, question, .. } = self.unread.remove(index)?;
        self.unsent_receipts.entry(queue).or_default().push((id, QuestionState::Received));
        Some(question)
    }

    pub fn poll_receipts(&mut self) -> Option<(QueueId, Vec<(QuestionId, QuestionState)>)> {
        self.unsent_receipts.pop_first()
    }

    pub fn count_offers(&self) -> usize {
        self.list_offers().count()
    }

    /// Muting also discards the asker's unread questions.
    pub fn set_muted(&mut self, asker: SubscriberId, is_muted: bool) {
        if is_muted {
            self.muted.insert(asker);
            while let Some(index) = self.unread.iter().position(|unread| unread.id.asker == asker)
                && let Some(UnreadQuestion { queue, id, .. }) = self.unread.remove(index)
            {
                self.receipt_times.remove(&id);
                self.unsent_receipts.entry(queue).or_default().push((id, QuestionState::Muted));
            }
        } else {
            self.muted.remove(&asker);
        }
    }

    /// Returns the questions that wait at distributors.
    pub fn get_queued_count(&self, now: Instant) -> u64 {
        let recent = self.queues.values().filter(|(arrival, _)| now < *arrival + ANSWER_TIMEOUT);
        recent.map(|(_, count)| u64::from(*count)).sum()
    }

    /// Returns how many questions to pull from each queue, if that is due. A queue without an entry is asked for none,
    /// and so only for its length. Unless `is_open`, that holds for all.
    pub fn poll_pull(&mut self, now: Instant, is_open: bool) -> Option<BTreeMap<QueueId, u8>> {
        if now < if is_open { self.next_pull } else { self.next_count } {
            return None;
        }
        self.next_count = now + COUNT_INTERVAL;
        self.next_pull = (self.next_pull + PULL_INTERVAL).max(now + PULL_INTERVAL / 2);
        self.queues.retain(|_, (arrival, _)| now < *arrival + ANSWER_TIMEOUT);
        let mut counts = BTreeMap::new();
        let max_count = if is_open { PULL_COUNT } else { 0 };
        for _ in 0..max_count.min(MAX_UNREAD_COUNT - self.count_offers()) {
            let has_more = |id: &QueueId| self.queues[id].1 > counts.get(id).copied().map_or(0, u32::from);
            let is_read = |id: &QueueId| self.list_offers().all(|unread| unread.queue != *id);
            let candidates = self.queues.keys().copied().filter(has_more).filter(is_read);
            let Some(id) = candidates.min_by_key(|id| (*id <= self.last_queue, *id)) else { break };
            *counts.entry(id).or_insert(0_u8) += 1;
            self.last_queue = id;
        }
        Some(counts)
    }

    /// Takes the `batch` of `queue`, and queues the receipts of the questions that it refuses or already has. `open` decrypts a question.
    pub fn handle_batch(
        &mut self,
        now: Instant,
        queue: QueueId,
        batch: QuestionBatch,
        mut open: impl FnMut(&SealedQuestion) -> Option<String>,
    ) {
        let is_repeat = |sealed: &&SealedQuestion| self.unread.iter().any(|unread| unread.id == sealed.id);
        let repeat_count = batch.questions.iter().filter(is_repeat).count() as u32;
        self.queues.insert(queue, (now, batch.remaining_count.saturating_add(repeat_count)));
        let room = (MAX_UNREAD_COUNT - self.count_offers()).min(PULL_COUNT);
        for sealed in batch.questions.iter().take(room) {
            if let Some(state) = self.receive_question(now, queue, sealed.id, || open(sealed)) {
                self.unsent_receipts.entry(queue).or_default().push((sealed.id, state));
            }
        }
    }

    /// Returns the state of the question, unless it is unread.
    fn receive_question(
        &mut self,
        now: Instant,
        queue: QueueId,
        id: QuestionId,
        open: impl FnOnce() -> Option<String>,
    ) -> Option<QuestionState> {
        let offer_end = Some(now + OFFER_DURATION);
        if let Some(unread) = self.unread.iter_mut().find(|unread| unread.id == id) {
            (unread.queue, unread.offer_end) = (queue, offer_end);
            return None;
        }
        if self.receipt_times.contains_key(&id) {
            return Some(QuestionState::Received);
        }
        if self.muted.contains(&id.asker) {
            return Some(QuestionState::Muted);
        }
        // A modified viewer can ask at several distributors. The margin covers the rates of their clocks.
        let mut earlier =
            self.receipt_times.range(QuestionId { nonce: 0, ..id }..=QuestionId { nonce: u64::MAX, ..id });
        if earlier.any(|(_, time)| now < *time + QUESTION_INTERVAL * 3 / 4) {
            return Some(QuestionState::TooFrequent);
        }
        let Some(text) = open().and_then(|text| normalize_message(&text).ok()) else {
            return Some(QuestionState::Sending);
        };
        if self.receipt_order.len() == MAX_RECEIPT_COUNT
            && let Some(oldest) = self.receipt_order.pop_front()
        {
            self.receipt_times.remove(&oldest);
        }
        if self.unread.len() == MAX_UNREAD_COUNT
            && let Some(index) = self.unread.iter().position(|unread| unread.offer_end.is_none())
            && let Some(evicted) = self.unread.remove(index)
        {
            self.receipt_times.remove(&evicted.id);
        }
        self.receipt_order.push_back(id);
        self.receipt_times.insert(id, now);
        self.unread.push_back(UnreadQuestion { queue, id, question: Question { asker: id.asker, text }, offer_end });
        None
    }
}
