//! A viewer's question, which it repeats until a distributor has queued it.

use std::time::Duration;

use blindrelay_e2ee::{BroadcastReceiver, QUESTION_INTERVAL, QuestionPath, QuestionState};
use blindrelay_proto::{Entropy, Instant, Now};
use blindrelay_transport::LinkId;

use super::TextError;
use super::text::normalize_message;

/// The mean interval between repeats starts at the first value, and doubles up to the second. Relays drop the questions of
/// a crowd that exceed their rate.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(32);
/// The mean interval at which a queued question is repeated, in case its last state was lost.
const REFRESH_INTERVAL: Duration = Duration::from_secs(180);

/// Why a question was not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum AskError {
    /// The text is empty or too long.
    #[error(transparent)]
    Text(#[from] TextError),
    /// The publisher accepts no questions, or the viewer has ended.
    #[error("the broadcast accepts no questions now")]
    Closed,
    /// The previous question has no final state yet.
    #[error("the previous question has not been received yet")]
    Pending,
    /// The previous question was received less than 10 s ago.
    #[error("the previous question was received less than 10 s ago")]
    TooFrequent,
    /// The publisher refused the previous question less than 10 s ago, because it has muted this subscriber.
    #[error("the publisher has muted this subscriber")]
    Muted,
}

struct PendingQuestion {
    nonce: u64,
    text: String,
    state: QuestionState,
    /// Where it was last sent, or is about to be. Its state may have been lost with an earlier link to a relay.
    path: Option<(QuestionPath, Option<LinkId>)>,
    send_time: Instant,
    retry_interval: Duration,
}

#[derive(Default)]
pub struct Asker {
    pending: Option<PendingQuestion>,
    /// The question that was given up without a final state. It keeps its nonce, so that no publisher gets it twice.
    closed: Option<PendingQuestion>,
    /// Until when the next question is refused, and why.
    cooldown: Option<(Instant, AskError)>,
}

/// Returns between half and one and a half times `mean`.
fn draw_delay(mean: Duration, entropy: &mut Entropy) -> Duration {
    mean / 2 + mean * (entropy.generate_u64() % 1000) as u32 / 1000
}

impl Asker {
    /// Starts a question in the state `Sending`.
    pub fn start_question(&mut self, now: Instant, text: &str, entropy: &mut Entropy) -> Result<(), AskError> {
        let text = normalize_message(text)?;
        if self.pending.is_some() {
            return Err(AskError::Pending);
        }
        if let Some((_, error)) = self.cooldown.filter(|(end, _)| now < *end) {
            return Err(error);
        }
        let closed = self.closed.take().filter(|closed| closed.text == text);
        let nonce = closed.map_or_else(|| entropy.generate_u64(), |closed| closed.nonce);
        let (state, retry_interval) = (QuestionState::Sending, MIN_RETRY_INTERVAL);
        self.pending = Some(PendingQuestion { nonce, text, state, path: None, send_time: now, retry_interval });
        Ok(())
    }

    /// Applies a distributor's `state` of the question with `nonce`, and returns it if it is a change.
    pub fn handle_state(
        &mut self,
        now: Instant,
        nonce: u64,
        state: QuestionState,
        entropy: &mut Entropy,
    ) -> Option<QuestionState> {
        let pending = self.pending.as_mut().filter(|pending| pending.nonce == nonce)?;
        let interval = if state == QuestionState::Queued { REFRESH_INTERVAL } else { QUESTION_INTERVAL };
        (pending.send_time, pending.retry_interval) = (now + draw_delay(interval, entropy), MIN_RETRY_INTERVAL);
        let previous_state = std::mem::replace(&mut pending.state, state);
        self.pending.take_if(|_| state.is_final());
        match state {
            QuestionState::Received => self.cooldown = Some((now + QUESTION_INTERVAL, AskError::TooFrequent)),
            QuestionState::Muted => self.cooldown = Some((now + QUESTION_INTERVAL, AskError::Muted)),
            _ => {}
        }
        (state != previous_state).then_some(state)
    }

    pub fn has_sent_question(&self) -> bool {
        self.pending.as_ref().is_some_and(|pending| pending.path.is_some())
    }

    /// Gives up a question that is not queued instead of repeating it, and returns whether there was one.
    pub fn close(&mut self, now: Instant) -> bool {
        let closed =
            self.pending.take_if(|pending| pending.state == QuestionState::Sending && now >= pending.send_time);
        closed.map(|closed| self.closed = Some(closed)).is_some()
    }

    /// Sends the question if that is due. `link` leads to the viewer's relay.
    pub fn advance(&mut self, now: Now, link: Option<LinkId>, receiver: &mut BroadcastReceiver, entropy: &mut Entropy) {
        let Some(pending) = &mut self.pending else { return };
        if let Some(path) = receiver.get_question_path().map(|path| (path, link))
            && pending.path.replace(path).is_some_and(|previous| previous != path)
        {
            // A crowd changes its path together, and its hellos come first.
            pending.send_time = pending.send_time.min(now.instant + draw_delay(QUESTION_INTERVAL, entropy));
        }
        if now.instant >= pending.send_time {
            receiver.send_question(now, pending.nonce, &pending.text);
            pending.send_time = now.instant + draw_delay(pending.retry_interval, entropy);
            pending.retry_interval = (pending.retry_interval * 2).min(MAX_RETRY_INTERVAL);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.pending.as_ref().map(|pending| pending.send_time)
    }
}
