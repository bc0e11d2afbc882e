//! The lines that a call party types or pipes: its answers to ringing calls, and the texts of `--text-input`.
//!
//! Each input has one reader, also if it supplies both. A line goes only to the call during which all of it was written.

use std::path::{Path, PathBuf};

use anyhow::Result;
use blindrelay_client::{CallChat, CallId};
use tokio::sync::mpsc;

use super::answer::{TERMINAL_PATH, parse_answer};
use super::chat::LineSender;
use super::line_input::{LineEvent, LineReader, is_same_input};
use crate::failure::failure;
use crate::output::Output;

const MAX_UNREAD_ANSWER_COUNT: usize = 16;

/// A call, and whether the reporter accepts it.
pub type Answer = (CallId, bool);

/// Who gets the lines that are written now.
#[derive(Clone, Default)]
pub enum Recipient {
    #[default]
    Nobody,
    /// The reporter has been asked whether to accept this call.
    Prompt(CallId),
    Chat(CallChat),
}

/// Passes on the events of one input.
struct Dispatcher {
    output: Output,
    /// It is dropped at the end of the input.
    answers: Option<mpsc::Sender<Answer>>,
    texts: Option<LineSender>,
}

impl Dispatcher {
    fn handle_event(&mut self, recipient: &Recipient, event: LineEvent) {
        if !self.handle_answer(recipient, &event) {
            self.handle_text(recipient, event);
        }
    }

    /// Returns whether `event` is meant for the prompt.
    fn handle_answer(&mut self, recipient: &Recipient, event: &LineEvent) -> bool {
        self.answers.take_if(|_| matches!(event, LineEvent::End | LineEvent::Failure));
        let Some(answers) = &self.answers else { return false };
        match (recipient, event) {
            (Recipient::Prompt(call), LineEvent::Line(text) | LineEvent::Remainder(text)) => {
                parse_answer(text).map(|is_accepted| answers.try_send((*call, is_accepted))).is_some()
            }
            // The caller has given up before the answer.
            (Recipient::Prompt(_), LineEvent::Interruption) => true,
            (Recipient::Nobody, LineEvent::Line(text)) => parse_answer(text).is_some(),
            _ => false,
        }
    }

    fn handle_text(&self, recipient: &Recipient, event: LineEvent) {
        let Some(texts) = &self.texts else { return };
        match (event, recipient) {
            (LineEvent::Line(text) | LineEvent::Remainder(text), _) if text.trim_end().is_empty() => {}
            (LineEvent::Line(text), Recipient::Chat(chat)) => texts.send_line(chat, text.trim_end()),
            (LineEvent::Line(_), _) => texts.reject_line("no call is connected"),
            (LineEvent::OverlongLine, _) => texts.reject_line("it is longer than 16 KiB, or a terminal's 4 KiB"),
            (LineEvent::Interruption, Recipient::Chat(_)) => {
                texts.reject_line("its call ended before the line did; press Enter to start a new line")
            }
            (LineEvent::Interruption, _) => {
                texts.reject_line("it began outside a call; press Enter to start a new line")
            }
            (LineEvent::Remainder(_), _) => {
                self.output.print_warning("the rest of the interrupted line of --text-input was not sent either")
            }
            (LineEvent::Failure, _) => self.output.print_warning("--text-input can no longer be opened"),
            (LineEvent::End, _) => {}
        }
    }
}

/// The readers of the controlling terminal and of `--text-input`.
#[derive(Default)]
pub struct CallLines(Vec<LineReader<Recipient>>);

impl CallLines {
    /// Starts to read `text_input`, and if `asks` the answers. They come from the controlling terminal, since standard
    /// input may carry media.
    pub fn start(
        output: Output,
        asks: bool,
        mut text_input: Option<(PathBuf, LineSender)>,
    ) -> Result<(Self, Option<mpsc::Receiver<Answer>>)> {
        let start_reader = |path, answers, texts| {
            let mut dispatcher = Dispatcher { output, answers, texts };
            LineReader::start(path, move |recipient, event| dispatcher.handle_event(recipient, event))
        };
        let (sender, answers) = asks.then(|| mpsc::channel(MAX_UNREAD_ANSWER_COUNT)).unzip();
        let mut readers = Vec::new();
        if asks {
            let texts = text_input.take_if(|(path, _)| is_same_input(path, Path::new(TERMINAL_PATH)));
            let reader = start_reader(TERMINAL_PATH.into(), sender, texts.map(|(_, texts)| texts));
            readers.push(reader.map_err(|error| failure!(InvalidInput, "--answer ask needs a terminal: {error}"))?);
        }
        if let Some((path, texts)) = text_input {
            let reader = start_reader(path.clone(), None, Some(texts));
            readers.push(reader.map_err(|error| failure!(InvalidInput, "--text-input {path:?}: {error}"))?);
        }
        Ok((Self(readers), answers))
    }

    /// Gives the lines that start from now on to `recipient`.
    pub fn set_recipient(&self, recipient: Recipient) {
        self.0.iter().for_each(|reader| reader.set_tag(recipient.clone()));
    }
}
