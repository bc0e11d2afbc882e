//! Asks the reporter at the terminal whether to accept a call.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::os::unix::fs::OpenOptionsExt;

use clap::ValueEnum;
use nix::unistd::{getpgrp, tcgetpgrp};

pub const TERMINAL_PATH: &str = "/dev/tty";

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

/// Writes `question` to the terminal if standard error, which also gets it, is redirected.
pub fn show_question(question: &str) {
    // A terminal whose output is suspended must not block the listener.
    if !io::stderr().is_terminal()
        && let Ok(mut terminal) = File::options().write(true).custom_flags(nix::libc::O_NONBLOCK).open(TERMINAL_PATH)
    {
        let _ = writeln!(terminal, "{question}");
    }
}

/// Returns `true` if `line` is a yes, and `false` if it is a no.
pub fn parse_answer(line: &str) -> Option<bool> {
    match line.trim().to_ascii_lowercase().as_str() {
        "y" | "yes" => Some(true),
        "n" | "no" => Some(false),
        _ => None,
    }
}

#[test]
fn only_yes_and_no_are_answers() {
    let lines = ["y", " YES ", "n", "No", "maybe", "yes please", ""];
    assert_eq!(lines.map(parse_answer), [Some(true), Some(true), Some(false), Some(false), None, None, None]);
}
