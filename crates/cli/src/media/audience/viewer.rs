//! The title, the captions and the question of `watch`.

use std::cell::Cell;

use anyhow::Result;
use blindrelay_client::node::audience::normalize_message;
use blindrelay_client::{BroadcastInfo, Caption, QuestionState, Viewer, ViewerEvent};
use clap::Args;
use serde_json::json;

use crate::expiry::format_time;
use crate::failure::failure;
use crate::output::Output;

#[derive(Args)]
#[command(next_help_heading = "Captions and questions")]
pub struct ViewerAudienceOptions {
    /// Print the captions on standard error
    #[arg(long)]
    captions: bool,
    /// Send this question once the publisher accepts questions; the exit code is 3 unless it was queued or received
    #[arg(long, value_name = "TEXT", value_parser = normalize_message)]
    ask: Option<String>,
}

pub struct ViewerAudience {
    options: ViewerAudienceOptions,
    output: Output,
    /// It is `Closed` until the question has been sent.
    question_state: Cell<QuestionState>,
}

fn describe_question_state(state: QuestionState) -> &'static str {
    match state {
        QuestionState::Sending => "the question has not reached a queue yet",
        QuestionState::Queued => "the question waits for the publisher",
        QuestionState::Received => "the publisher has received the question",
        QuestionState::TooFrequent => "this ticket has another question queued, or asked less than 10 s ago",
        QuestionState::Muted => "the publisher has muted this subscriber",
        _ => "the publisher accepts no questions",
    }
}

impl ViewerAudience {
    pub fn new(options: ViewerAudienceOptions, output: Output) -> Self {
        Self { options, output, question_state: Cell::new(QuestionState::Closed) }
    }

    /// Processes `event` if it is about the info, a caption or the question.
    pub async fn handle_event(&self, viewer: &Viewer, event: ViewerEvent) {
        match event {
            ViewerEvent::Info(info) => self.handle_info(viewer, info).await,
            ViewerEvent::Caption(caption) => self.handle_caption(caption),
            ViewerEvent::Question(state) => self.handle_question_state(state),
            _ => {}
        }
    }

    /// Prints `info`, and sends the question if that has become possible.
    async fn handle_info(&self, viewer: &Viewer, info: BroadcastInfo) {
        let BroadcastInfo { title, start_time, accepts_questions, shown_question, .. } = &info;
        let start_time = start_time.map(format_time);
        let parts = [
            (!title.is_empty()).then(|| title.clone()),
            start_time.as_ref().map(|time| format!("starts at {time}")),
            Some(format!("questions are {}", if *accepts_questions { "open" } else { "closed" })),
            shown_question.as_ref().map(|text| format!("a subscriber asks: {}", text.replace('\n', " "))),
        ];
        self.output.print_notice(
            json!({
                "event": "info",
                "title": title,
                "start_time": start_time,
                "accepts_questions": accepts_questions,
                "shown_question": shown_question,
            }),
            format_args!("broadcast: {}", Vec::from_iter(parts.into_iter().flatten()).join("; ")),
        );
        if let Some(text) = self.options.ask.as_ref().filter(|_| self.question_state.get() == QuestionState::Closed) {
            // This fails while questions are closed, and the next info tries again.
            let _ = viewer.ask_question(text).await;
        }
    }

    fn handle_caption(&self, Caption { text, start_time_us, duration, .. }: Caption) {
        if self.options.captions {
            let duration_ms = duration.as_millis() as u64;
            self.output.print_notice(
                json!({ "event": "caption", "text": text, "start_time_us": start_time_us, "duration_ms": duration_ms }),
                format_args!("caption: {}", text.replace('\n', " ")),
            );
        }
    }

    fn handle_question_state(&self, state: QuestionState) {
        self.question_state.set(state);
        let name: &str = state.into();
        self.output.print_notice(
            json!({ "event": "question", "question_state": name }),
            format_args!("question: {}", describe_question_state(state)),
        );
    }

    /// Returns whether the question is queued or received.
    pub fn has_delivered_question(&self) -> bool {
        matches!(self.question_state.get(), QuestionState::Queued | QuestionState::Received)
    }

    /// Fails if there is a question that is neither queued nor received.
    pub fn check_question(&self) -> Result<()> {
        if self.options.ask.is_some() && !self.has_delivered_question() {
            return Err(failure!(Unavailable, "--ask: {}", describe_question_state(self.question_state.get())));
        }
        Ok(())
    }
}
