//! Asks the reporter at the terminal whether to accept a call.

use std::fs::File;
use std::io::{self, BufReader, IsTerminal, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::{Mutex, MutexGuard, PoisonError};

use anyhow::Result;
use clap::ValueEnum;
use nix::sys::termios::{FlushArg, tcflush};
use nix::unistd::{getpgrp, tcgetpgrp};
use tokio::sync::mpsc;

use crate::failure::failure;

const MAX_UNREAD_ANSWER_COUNT: usize = 16;
const TERMINAL_PATH: &str = "/dev/tty";
const BACKSPACE: u8 = 0x08;
const CONTROL_U: u8 = 0x15;
const DELETE: u8 = 0x7f;

/// The unfinished line. A producer in the same pipeline, such as ffmpeg, may have turned off the terminal's line editing.
static TYPED_LINE: Mutex<Vec<u8>> = Mutex::new(Vec::new());

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum AnswerChoice {
    /// Let each call ring, and ask at the terminal
    Ask,
    /// Connect each call at once
    Automatic,
}

impl AnswerChoice {
    /// Returns `Ask` if a person runs the command in the foreground of a terminal.
    ///
    /// A script's background job has no terminal on standard input, which proves nothing if `is_media_on_stdin`.
    pub fn detect(is_json: bool, is_media_on_stdin: bool) -> Self {
        let is_foreground = File::open(TERMINAL_PATH).is_ok_and(|terminal| tcgetpgrp(terminal) == Ok(getpgrp()));
        if is_foreground && (is_media_on_stdin || io::stdin().is_terminal()) && !is_json {
            Self::Ask
        } else {
            Self::Automatic
        }
    }
}

/// Returns a channel with `true` for each yes that the reporter types, and `false` for each no. They come from the
/// controlling terminal, since standard input may carry media.
pub fn read_answers() -> Result<mpsc::Receiver<bool>> {
    let terminal =
        File::open(TERMINAL_PATH).map_err(|error| failure!(InvalidInput, "--answer ask needs a terminal: {error}"))?;
    let (sender, receiver) = mpsc::channel(MAX_UNREAD_ANSWER_COUNT);
    let forward_answers = move || {
        let bytes = BufReader::new(terminal).bytes().map_while(Result::ok);
        bytes
            .filter_map(|byte| push_byte(&mut lock_typed_line(), byte))
            .try_for_each(|answer| sender.blocking_send(answer))
    };
    std::thread::Builder::new().name("blindrelay-answer".into()).spawn(forward_answers)?;
    Ok(receiver)
}

/// Writes `question` to the terminal if standard error, which also gets it, is redirected.
pub fn show_question(question: &str) {
    // A terminal whose output is suspended must not block the listener.
    if !io::stderr().is_terminal()
        && let Ok(mut terminal) = File::options().write(true).custom_flags(nix::libc::O_NONBLOCK).open(TERMINAL_PATH)
    {
        let _ = writeln!(terminal, "{question}");
    }
}

/// Discards an unfinished line at the terminal, which answers an earlier question.
pub fn discard_typed_input() {
    // A terminal that is gone ends the channel of `read_answers`.
    if let Ok(terminal) = File::open(TERMINAL_PATH) {
        let _ = tcflush(terminal, FlushArg::TCIFLUSH);
    }
    lock_typed_line().clear();
}

fn lock_typed_line() -> MutexGuard<'static, Vec<u8>> {
    TYPED_LINE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Appends `byte` to `line`, and returns the answer that it completes. In raw mode, Enter is a carriage return.
fn push_byte(line: &mut Vec<u8>, byte: u8) -> Option<bool> {
    match byte {
        b'\n' | b'\r' => return parse_answer(&std::mem::take(line)),
        // A character starts at the last byte that is no UTF-8 continuation.
        BACKSPACE | DELETE => line.truncate(line.iter().rposition(|byte| byte & 0xc0 != 0x80).unwrap_or(0)),
        CONTROL_U => line.clear(),
        _ => line.push(byte),
    }
    None
}

fn parse_answer(line: &[u8]) -> Option<bool> {
    match line.trim_ascii().to_ascii_lowercase().as_slice() {
        b"y" | b"yes" => Some(true),
        b"n" | b"no" => Some(false),
        _ => None,
    }
}

#[test]
fn answers_end_with_a_line_feed_or_a_carriage_return() {
    let mut line = Vec::new();
    let answers = Vec::from_iter(b"y\rno\r\nmaybe\nyes\ny".iter().filter_map(|byte| push_byte(&mut line, *byte)));
    assert_eq!(answers, [true, false, true]);
}

#[test]
fn erased_characters_are_no_part_of_an_answer() {
    let (mut line, input) = (Vec::new(), "y\x7fn\r\x7fé\x08y\ryes\x15no\ry\x7f\r");
    let answers = Vec::from_iter(input.bytes().filter_map(|byte| push_byte(&mut line, byte)));
    assert_eq!(answers, [false, true, false]);
}
