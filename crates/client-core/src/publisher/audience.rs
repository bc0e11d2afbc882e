//! A publisher's info, captions, questions and audience summary.

use blindrelay_e2ee::{QuestionBatch, QuestionRequest};
use blindrelay_proto::{DistributorId, ExchangeKey, Instant, Now, SubscriberId};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::audience_summary::{SUMMARY_INTERVAL, SummaryTable};
use blindrelay_session::message::Message;

use super::{PublisherEvent, PublisherNode, PublisherState};
use crate::audience::{AudienceSummary, BroadcastInfo, Caption, Inbox, Question, TextError, TextSender};

/// It outlasts an incarnation.
#[derive(Default)]
pub struct AudienceState {
    pub text: TextSender,
    pub inbox: Inbox,
    pub summaries: SummaryTable,
    /// `None` unless the application has asked for the summary.
    next_summary_request: Option<Instant>,
}

impl PublisherNode {
    /// Returns what [`set_info`](Self::set_info) has set, with its texts normalized.
    pub fn info(&self) -> &BroadcastInfo {
        self.audience.text.info()
    }

    /// Sets what all viewers are told. They get it from the state `Live` on, also before the first frame.
    pub fn set_info(&mut self, info: BroadcastInfo) -> Result<(), TextError> {
        self.audience.text.set_info(info)?;
        if !self.info().accepts_questions {
            self.audience.inbox.end_offers(None);
        }
        Ok(())
    }

    /// Sends `caption` with the next frame, and repeats it for joiners until it ends. Pass it at most 10 s before its start.
    /// Returns the ID of the [`PublisherEvent::CaptionSent`] or [`PublisherEvent::CaptionExpired`] that follows.
    pub fn send_caption(&mut self, now: Now, caption: Caption) -> Result<u64, TextError> {
        self.audience.text.push_caption(now.instant, caption)
    }

    /// Returns the oldest unread question, whose asker is then told that it is received. Until then it stays queued.
    /// One that is not taken within 2 s arrives again, if its asker is still a subscriber and questions are open.
    pub fn take_question(&mut self) -> Option<Question> {
        let Question { asker, text } = self.list_questions().next()?.clone();
        self.audience.inbox.take_question(asker, &text)
    }

    /// Iterates over the unread questions, oldest first, for an application that stores them before it confirms them.
    pub fn list_questions(&self) -> impl Iterator<Item = &Question> {
        self.audience.inbox.list_questions()
    }

    /// Takes the unread question of `asker` with `text`, if there is one.
    pub fn confirm_question(&mut self, asker: SubscriberId, text: &str) {
        self.audience.inbox.take_question(asker, text);
    }

    /// Refuses or accepts the questions of `asker`, for the lifetime of this publisher.
    pub fn set_muted(&mut self, asker: SubscriberId, is_muted: bool) {
        self.audience.inbox.set_muted(asker, is_muted);
    }

    /// Makes the publisher ask its relays for [`PublisherStatus::audience_summary`](super::PublisherStatus::audience_summary).
    pub fn enable_audience_summary(&mut self) {
        self.audience.next_summary_request.get_or_insert(Instant::ZERO);
    }

    pub(super) fn get_audience_summary(&self, now: Instant) -> Option<AudienceSummary> {
        let fanout = &self.broadcast.as_ref()?.outgoing.fanout;
        self.audience.summaries.compute_total(now, None, |link| fanout.is_subscribed(link))
    }

    /// Takes the `batch` of `distributor`, or of the embedded one.
    pub(super) fn handle_questions(&mut self, now: Now, distributor: Option<DistributorId>, mut batch: QuestionBatch) {
        if self.state != PublisherState::Live {
            return;
        }
        if !self.info().accepts_questions {
            batch.remaining_count = batch.remaining_count.saturating_add(batch.questions.drain(..).len() as u32);
        }
        let (channel, inbox) = (self.connection.stream(), &mut self.audience.inbox);
        let offer_count = inbox.count_offers();
        inbox.handle_batch(now.instant, distributor, batch, |sealed| {
            sealed.open(&channel, &self.signer.identity, &mut self.entropy)
        });
        self.events.extend((offer_count..inbox.count_offers()).map(|_| PublisherEvent::QuestionArrived));
    }

    /// Returns the key to which viewers seal their questions.
    fn get_question_key(&self) -> ExchangeKey {
        self.signer.credential.get_unverified().identity.exchange
    }

    fn send_receipts(&mut self, now: Now) {
        let reader = self.get_question_key();
        let Some(broadcast) = &mut self.broadcast else { return };
        while let Some((distributor, receipts)) = self.audience.inbox.poll_receipts() {
            let request = QuestionRequest::Receipts(receipts);
            match distributor {
                Some(id) => {
                    self.distributors.send_question_request(now.instant, &mut self.connection.endpoint, id, request)
                }
                None => drop(broadcast.sender.distributor.handle_question_request(now, reader, request)),
            }
        }
    }

    /// Needs no timer, because the heartbeat's is shorter than every interval here.
    pub(super) fn advance_audience(&mut self, now: Now) {
        self.audience.inbox.end_offers(Some(now.instant));
        self.report_caption_outcomes(now.instant);
        if self.state == PublisherState::Live {
            self.send_text(now);
            self.request_summary(now.instant);
            self.send_receipts(now);
            self.pull_questions(now);
        }
    }

    fn report_caption_outcomes(&mut self, now: Instant) {
        while let Some((id, is_sent)) = self.audience.text.receipts.poll_outcome(now) {
            self.events.push_back(if is_sent {
                PublisherEvent::CaptionSent { id }
            } else {
                PublisherEvent::CaptionExpired { id }
            });
        }
    }

    /// Seals the text that waits for a frame, before the end of the broadcast. The captions of a pause expire.
    pub(super) fn flush_text(&mut self, now: Now) {
        self.audience.text.end_input(now.instant);
        while self.state == PublisherState::Live && self.send_text(now) && self.audience.text.has_unsent_caption() {}
        self.audience.text.expire_unsent_captions(now.instant);
        self.report_caption_outcomes(now.instant);
    }

    /// Returns whether it has sealed a frame for the text.
    fn send_text(&mut self, now: Now) -> bool {
        let Some(broadcast) = self.broadcast.as_mut().filter(|broadcast| !broadcast.sender.is_paused(now)) else {
            return false;
        };
        let extensions = broadcast.sender.extensions_mut();
        if extensions.is_empty() {
            *extensions = self.audience.text.poll_extensions(now.instant, broadcast.delivery.get_next_base_index());
        }
        if !extensions.is_empty()
            && let Some(mark) = self.audience.text.get_carrier_mark(now.instant)
        {
            extensions.extend(mark);
            broadcast.seal_carrier(now);
            return true;
        }
        false
    }

    fn request_summary(&mut self, now: Instant) {
        let Some(broadcast) = &self.broadcast else { return };
        let Some(time) = self.audience.next_summary_request.as_mut().filter(|time| **time <= now) else { return };
        *time = now + SUMMARY_INTERVAL;
        for link in
            self.connection.selector.active_links().filter(|link| broadcast.outgoing.fanout.is_subscribed(*link))
        {
            self.connection.endpoint.send(link, &Message::SummaryRequest);
        }
    }

    fn pull_questions(&mut self, now: Now) {
        let (is_open, reader) = (self.info().accepts_questions, self.get_question_key());
        let Some(counts) = self.audience.inbox.poll_pull(now.instant, is_open) else { return };
        let create_request = |queue| QuestionRequest::Pull { max_count: counts.get(&queue).copied().unwrap_or(0) };
        for id in self.distributors.list_distributors() {
            let request = create_request(Some(id));
            self.distributors.send_question_request(now.instant, &mut self.connection.endpoint, id, request);
        }
        let embedded = self.broadcast.as_mut().map(|broadcast| &mut broadcast.sender.distributor);
        if let Some(batch) = embedded.and_then(|it| it.handle_question_request(now, reader, create_request(None))) {
            self.handle_questions(now, None, batch);
        }
    }
}
