//! Prints the questions of `publish`, and runs the commands of `--moderation-input`.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use blindrelay_client::{BroadcastInfo, Publisher, Question};
use serde_json::json;
use tokio::sync::Notify;

use crate::media::line_input::{LineEvent, read_line_events};
use crate::output::Output;
use crate::receipt::Receipt;
use crate::standard_error;

/// The most questions that a command can name.
const MAX_QUESTION_COUNT: usize = 10_000;
const COMMAND_QUEUE_LENGTH: usize = 16;
/// The delay after a failed write of a question.
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct Moderator {
    output: Output,
    initial_info: BroadcastInfo,
    input_path: Option<PathBuf>,
    /// The newest first. Its number is `question_count`.
    questions: RefCell<VecDeque<Question>>,
    question_count: Cell<usize>,
    question_arrival: Notify,
}

impl Moderator {
    pub fn new(output: Output, initial_info: BroadcastInfo, input_path: Option<PathBuf>) -> Self {
        Self {
            output,
            initial_info,
            input_path,
            questions: RefCell::default(),
            question_count: Cell::new(0),
            question_arrival: Notify::new(),
        }
    }

    pub fn handle_question_arrival(&self) {
        self.question_arrival.notify_one();
    }

    /// Prints the questions of `publisher` until it ends. Each stays queued until its line is written.
    pub async fn print_questions(&self, publisher: &Publisher) {
        while let Ok(question) = publisher.peek_question().await {
            let Some(question) = question else {
                self.question_arrival.notified().await;
                continue;
            };
            if self.print_question(&question).await {
                // This fails only if the publisher has ended, which the session reports.
                let _ = publisher.confirm_question(question).await;
            } else {
                self.question_count.update(|count| count - 1);
                self.questions.borrow_mut().pop_front();
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Gives `question` the next number, and returns a future of whether its line was written.
    fn print_question(&self, question: &Question) -> impl Future<Output = bool> + use<> {
        self.question_count.update(|count| count + 1);
        let mut questions = self.questions.borrow_mut();
        questions.truncate(MAX_QUESTION_COUNT - 1);
        questions.push_front(question.clone());
        let (number, asker, text) = (self.question_count.get(), question.asker.to_string(), &question.text);
        let line = self.output.format_notice(
            json!({ "event": "question", "number": number, "asker": asker, "text": text }),
            format_args!("question {number} from {}: {}", &asker[..8], text.replace('\n', " ")),
        );
        let (receipt, is_written) = Receipt::create_with_future(|| ());
        standard_error::write_payload_line(line, receipt);
        is_written
    }

    /// Sets the info of the flags, and then runs commands until their input can no longer be opened.
    pub async fn run_commands(&self, publisher: &Publisher) {
        let mut info = self.initial_info.clone();
        // This fails only if the publisher has ended, which the session reports.
        let _ = publisher.set_info(info.clone()).await;
        let Some(path) = self.input_path.clone() else { return };
        let mut events = read_line_events(self.output, "--moderation-input", path, COMMAND_QUEUE_LENGTH);
        while let Some(event) = events.recv().await {
            let result = match event {
                LineEvent::Line(line) => self.run_command(publisher, line.trim(), info.clone()).await,
                LineEvent::OverlongLine => Err(anyhow!("the line is too long")),
                _ => continue,
            };
            match result {
                Ok(new_info) => info = new_info,
                Err(error) => self.output.print_warning(format_args!("--moderation-input: {error}")),
            }
        }
    }

    /// Returns what `line` has made of `info`.
    async fn run_command(&self, publisher: &Publisher, line: &str, mut info: BroadcastInfo) -> Result<BroadcastInfo> {
        let (verb, argument) = line.split_once(char::is_whitespace).unwrap_or((line, ""));
        match &*verb.to_ascii_lowercase() {
            "" => return Ok(info),
            "show" => info.shown_question = Some(self.find_question(argument)?.text),
            "hide" => info.shown_question = None,
            "mute" => publisher.set_muted(self.find_question(argument)?.asker, true).await?,
            "unmute" => publisher.set_muted(self.find_question(argument)?.asker, false).await?,
            "open" => info.accepts_questions = true,
            "close" => info.accepts_questions = false,
            "title" => info.title = argument.to_owned(),
            _ => bail!("unknown command {verb:?}; expected show, hide, mute, unmute, open, close or title"),
        }
        publisher.set_info(info.clone()).await?;
        self.output.print_notice(json!({ "event": "moderated", "command": line }), format_args!("moderated: {line}"));
        Ok(info)
    }

    fn find_question(&self, number: &str) -> Result<Question> {
        let index = number.trim().parse().ok().and_then(|number| self.question_count.get().checked_sub(number));
        let question = index.and_then(|index| self.questions.borrow().get(index).cloned());
        question
            .ok_or_else(|| anyhow!("{number:?} is not the number of one of the last {MAX_QUESTION_COUNT} questions"))
    }
}
