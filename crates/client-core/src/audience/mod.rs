//! What a broadcast carries besides its media: its title, captions, subscribers' questions and the audience's totals.

mod asker;
mod caption_receipts;
mod extensions;
mod inbox;
mod text;
mod text_receiver;
mod text_sender;

use std::time::Duration;

pub use blindrelay_e2ee::QuestionState;
use blindrelay_proto::{SubscriberId, UnixTime};
pub use blindrelay_session::audience_summary::AudienceSummary;
use serde::{Deserialize, Serialize};

pub use self::asker::AskError;
pub(crate) use self::asker::Asker;
#[doc(hidden)]
pub use self::extensions::Extensions;
pub(crate) use self::inbox::Inbox;
pub use self::text::{MAX_TEXT_CHARACTERS, MAX_TITLE_CHARACTERS, TextError, normalize_line, normalize_message};
pub(crate) use self::text_receiver::TextReceiver;
pub(crate) use self::text_sender::TextSender;

/// What a publisher tells all viewers, also before its first frame. Create it with `default`, and then set its fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct BroadcastInfo {
    /// Empty for none.
    pub title: String,
    /// When the broadcast is to start.
    pub start_time: Option<UnixTime>,
    /// Whether viewers may ask.
    pub accepts_questions: bool,
    /// The question that is being answered.
    pub shown_question: Option<String>,
}

impl BroadcastInfo {
    /// Returns the info as viewers would get it: trimmed, and without control characters.
    pub fn normalize(mut self) -> Result<Self, TextError> {
        self.title = text::normalize_line(&self.title, MAX_TITLE_CHARACTERS)?;
        self.shown_question = self.shown_question.as_deref().map(text::normalize_message).transpose()?;
        Ok(self)
    }
}

/// Plain text that is shown with the media.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Caption {
    /// It may have line breaks, and has no markup.
    pub text: String,
    /// When to show it, on the clock of the frames' `presentation_time_us`. A publisher replaces `None` with the time of
    /// its newest frame. At a viewer, `None` means at once.
    pub start_time_us: Option<u64>,
    /// For how long.
    pub duration: Duration,
}

impl Caption {
    /// Returns a caption that starts at the newest frame.
    pub fn new(text: impl Into<String>, duration: Duration) -> Self {
        Self { text: text.into(), start_time_us: None, duration }
    }
}

/// A subscriber's question.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Question {
    /// The subscriber's pseudonym.
    pub asker: SubscriberId,
    /// It may have line breaks, and has no other control characters.
    pub text: String,
}
