//! Prints the questions of `publish`, and runs the commands of `--moderation-input`.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::path::PathBuf;

use anyhow::{Result, anyhow, bail};
use blindrelay_client::{BroadcastInfo, Publisher, Question};
use serde_json::json;
use tokio::sync::mpsc;

use crate::media::line_input::spawn_line_reader;
use crate::output::Output;

/// The most questions that a command can name.
const MAX_QUESTION_COUNT: usize = 10_000;
const COMMAND_QUEUE_LENGTH: usize = 16;

pub struct Moderator {
    output: Output,
    initial_info: BroadcastInfo,
    input_path: Option<PathBuf>,
    /// The newest first. Its number is `question_count`.
    questions: RefCell<VecDeque<Question>>,
    question_count: Cell<usize>,
}

impl Moderator {
    pub fn new(output: Output, initial_info: BroadcastInfo, input_path: Option<PathBuf>) -> Self {
        Self { output, initial_info, input_path, questions: RefCell::default(), question_count: Cell::new(0) }
    }

    /// Prints the unread questions of `publisher`.
    pub async fn print_questions(&self, publisher: &Publisher) {
        while let Ok(Some(question)) = publisher.take_question().await {
            self.question_count.update(|count| count + 1);
            let (number, asker, text) = (self.question_count.get(), question.asker.to_string(), &question.text);
            self.output.print_notice(
                json!({ "event": "question", "number": number, "asker": asker, "text": text }),
                format_args!("question {number} from {}: {}", &asker[..8], text.replace('\n', " ")),
            );
            let mut questions = self.questions.borrow_mut();
            questions.truncate(MAX_QUESTION_COUNT - 1);
            questions.push_front(question);
        }
    }

    /// Sets the info of the flags, and then runs commands until their input can no longer be opened.
    pub async fn run_commands(&self, publisher: &Publisher) {
        let mut info = self.initial_info.clone();
        // This fails only if the publisher has ended, which the session reports.
        let _ = publisher.set_info(info.clone()).await;
        let Some(path) = self.input_path.clone() else { return };
        let (sender, mut lines) = mpsc::channel(COMMAND_QUEUE_LENGTH);
        spawn_line_reader(self.output, "--moderation-input", path, move |line| drop(sender.blocking_send(line)));
        while let Some(line) = lines.recv().await {
            match self.run_command(publisher, line.trim(), info.clone()).await {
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
