//! A publisher's questions: it pulls them from the distributors' queues at a fixed rate, and only while it has room.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use blindrelay_e2ee::{QUESTION_INTERVAL, QuestionBatch, QuestionId, QuestionState, SealedQuestion};
use blindrelay_proto::{DistributorId, Instant, SubscriberId};

use super::Question;
use super::text::normalize_message;

/// All queues together are asked for `PULL_COUNT` questions at this interval.
const PULL_INTERVAL: Duration = Duration::from_millis(500);
const PULL_COUNT: usize = 5;
/// No more are pulled while the application has not taken this many.
const MAX_UNREAD_COUNT: usize = 100;
/// A queue that has not answered for this long counts as empty.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// The most received questions whose repeats are recognized: those of 100 minutes at the full rate.
const MAX_RECEIPT_COUNT: usize = 60_000;

/// An external distributor, or `None` for the embedded one.
type QueueId = Option<DistributorId>;

#[derive(Default)]
pub struct Inbox {
    unread: VecDeque<Question>,
    muted: BTreeSet<SubscriberId>,
    /// When each question was received, and the same in that order.
    receipt_times: BTreeMap<QuestionId, Instant>,
    receipt_order: VecDeque<QuestionId>,
    /// The arrival and the `remaining_count` of each queue's newest batch.
    queues: BTreeMap<QueueId, (Instant, u32)>,
    next_pull: Instant,
    /// The queues take turns, starting after this one.
    last_queue: QueueId,
}

impl Inbox {
    pub fn take_question(&mut self) -> Option<Question> {
        self.unread.pop_front()
    }

    pub fn get_unread_count(&self) -> usize {
        self.unread.len()
    }

    /// Muting also discards the asker's unread questions.
    pub fn set_muted(&mut self, asker: SubscriberId, is_muted: bool) {
        if is_muted {
            self.muted.insert(asker);
            self.unread.retain(|question| question.asker != asker);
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
    /// and so only for its length.
    pub fn poll_pull(&mut self, now: Instant) -> Option<BTreeMap<QueueId, u8>> {
        if now < self.next_pull {
            return None;
        }
        self.next_pull = (self.next_pull + PULL_INTERVAL).max(now + PULL_INTERVAL / 2);
        self.queues.retain(|_, (arrival, _)| now < *arrival + ANSWER_TIMEOUT);
        let mut counts = BTreeMap::new();
        for _ in 0..PULL_COUNT.min(MAX_UNREAD_COUNT.saturating_sub(self.unread.len())) {
            let has_more = |id: &QueueId| self.queues[id].1 > counts.get(id).copied().map_or(0, u32::from);
            let candidates = self.queues.keys().copied().filter(has_more);
            let Some(id) = candidates.min_by_key(|id| (*id <= self.last_queue, *id)) else { break };
            *counts.entry(id).or_insert(0_u8) += 1;
            self.last_queue = id;
        }
        Some(counts)
    }

    /// Takes the `batch` of `queue`, and returns the receipts for it. `open` decrypts a question.
    pub fn handle_batch(
        &mut self,
        now: Instant,
        queue: QueueId,
        batch: QuestionBatch,
        mut open: impl FnMut(&SealedQuestion) -> Option<String>,
    ) -> Vec<(QuestionId, QuestionState)> {
        self.queues.insert(queue, (now, batch.remaining_count));
        let room = MAX_UNREAD_COUNT.saturating_sub(self.unread.len()).min(PULL_COUNT);
        let questions = batch.questions.iter().take(room);
        questions.map(|sealed| (sealed.id, self.receive_question(now, sealed.id, || open(sealed)))).collect()
    }

    fn receive_question(
        &mut self,
        now: Instant,
        id: QuestionId,
        open: impl FnOnce() -> Option<String>,
    ) -> QuestionState {
        if self.receipt_times.contains_key(&id) {
            return QuestionState::Received;
        }
        if self.muted.contains(&id.asker) {
            return QuestionState::Muted;
        }
        // A modified viewer can ask at several distributors. The margin covers the rates of their clocks.
        let mut earlier =
            self.receipt_times.range(QuestionId { nonce: 0, ..id }..=QuestionId { nonce: u64::MAX, ..id });
        if earlier.any(|(_, time)| now < *time + QUESTION_INTERVAL * 3 / 4) {
            return QuestionState::TooFrequent;
        }
        let Some(text) = open().and_then(|text| normalize_message(&text).ok()) else { return QuestionState::Sending };
        if self.receipt_order.len() == MAX_RECEIPT_COUNT
            && let Some(oldest) = self.receipt_order.pop_front()
        {
            self.receipt_times.remove(&oldest);
        }
        self.receipt_order.push_back(id);
        self.receipt_times.insert(id, now);
        self.unread.push_back(Question { asker: id.asker, text });
        QuestionState::Received
    }
}
