//! A viewer's info, captions and question.

use blindrelay_proto::{Incarnation, Instant, Now};

use super::{ViewerEvent, ViewerNode};
use crate::audience::{AskError, BroadcastInfo, Extensions, QuestionState};

impl ViewerNode {
    /// Returns what the newest [`ViewerEvent::Info`] has stated.
    pub fn info(&self) -> &BroadcastInfo {
        self.text.info()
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
        self.events.extend(self.text.update_info(now, &mut extensions).map(ViewerEvent::Info));
        self.events.extend(self.text.filter_captions(incarnation, extensions).into_iter().map(ViewerEvent::Caption));
    }

    pub(super) fn handle_question_state(&mut self, now: Instant, nonce: u64, state: QuestionState) {
        self.events.extend(self.asker.handle_state(now, nonce, state, &mut self.entropy).map(ViewerEvent::Question));
    }

    pub(super) fn advance_question(&mut self, now: Now) {
        if (!self.info().accepts_questions || self.has_broadcast_ended()) && self.asker.close(now.instant) {
            self.events.push_back(ViewerEvent::Question(QuestionState::Closed));
        }
        self.asker.advance(now, &mut self.receiver, &mut self.entropy);
    }
}
