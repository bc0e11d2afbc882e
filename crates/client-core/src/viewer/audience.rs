//! A viewer's info, captions and question.

use blindrelay_proto::{Incarnation, Instant, Now};

use super::{ViewerEvent, ViewerNode, ViewerState};
use crate::audience::{AskError, BroadcastInfo, Extensions, QuestionState};

impl ViewerNode {
    /// Returns what the newest [`ViewerEvent::Info`] has stated.
    pub fn info(&self) -> &BroadcastInfo {
        self.text.info()
    }

    /// Reports a caption again when the next publisher sends it, for a display that is cleared at each new incarnation.
    pub fn report_successor_captions(&mut self) {
        self.text.reports_successor_captions = true;
    }

    /// Sends a question that only the publisher can read. [`ViewerEvent::Question`] reports what becomes of it.
    pub fn ask_question(&mut self, now: Now, text: &str) -> Result<(), AskError> {
        if self.has_ended() || self.has_broadcast_ended() || !self.info().accepts_questions {
            return Err(AskError::Closed);
        }
        self.asker.start_question(now.instant, text, &mut self.entropy)?;
        self.events.push_back(ViewerEvent::Question(QuestionState::Sending));
        Ok(())
    }

    fn has_broadcast_ended(&self) -> bool {
        self.ended_incarnation.is_some() && self.ended_incarnation == self.receiver.get_incarnation()
    }

    /// Reports the changes that the `extensions` of a frame of `incarnation` bring.
    pub(super) fn handle_extensions(&mut self, now: Instant, incarnation: Incarnation, mut extensions: Extensions) {
        let changed_info = match extensions.info.take() {
            Some(info) => self.text.set_info(Some(incarnation), info),
            None if self.is_info_of_ended_broadcast(incarnation) => self.text.clear_info(),
            None => self.text.record_absence(now),
        };
        self.events.extend(changed_info.map(ViewerEvent::Info));
        let captions = self.text.filter_captions(now, incarnation, self.ended_incarnation, extensions);
        self.events.extend(captions.into_iter().map(ViewerEvent::Caption));
    }

    /// Returns whether the info is that of a broadcast which has ended, and to which `incarnation` is a successor.
    fn is_info_of_ended_broadcast(&self, incarnation: Incarnation) -> bool {
        let info_incarnation = self.text.get_info_incarnation();
        info_incarnation.is_some_and(|earlier| earlier < incarnation && Some(earlier) <= self.ended_incarnation)
    }

    /// Clears the info of an earlier publisher, whose successor may send no frame yet.
    pub(super) fn expire_info(&mut self, now: Instant) {
        let Some((earlier, current)) = self.text.get_info_incarnation().zip(self.receiver.get_incarnation()) else {
            return;
        };
        let has_key = self.receiver.get_newest_key().is_some_and(|key| key.incarnation == current.number);
        if self.is_info_of_ended_broadcast(current) {
            self.events.extend(self.text.clear_info().map(ViewerEvent::Info));
        } else if earlier < current && has_key && self.state == ViewerState::Paused {
            self.events.extend(self.text.record_absence(now).map(ViewerEvent::Info));
        }
    }

    pub(super) fn handle_question_state(&mut self, now: Instant, nonce: u64, state: QuestionState) {
        self.events.extend(self.asker.handle_state(now, nonce, state, &mut self.entropy).map(ViewerEvent::Question));
    }

    pub(super) fn advance_question(&mut self, now: Now) {
        // A question that was sent may have been received, which only its distributor can tell.
        let is_refused = !self.info().accepts_questions && !self.asker.has_sent_question();
        if (is_refused || self.has_broadcast_ended()) && self.asker.close(now.instant) {
            self.events.push_back(ViewerEvent::Question(QuestionState::Closed));
        }
        self.asker.advance(now, self.media_link, &mut self.receiver, &mut self.entropy);
    }
}
