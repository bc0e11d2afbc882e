//! The progress of a run on standard error: a bar on a terminal, and otherwise a line now and then.

use std::io::{self, IsTerminal, Write};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

use crate::actor::Progress;

/// Without a terminal a run prints about this many status lines.
const LINE_COUNT: u64 = 30;

pub struct ProgressDisplay {
    bar: Option<ProgressBar>,
    duration_s: u64,
    next_line_s: u64,
}

impl ProgressDisplay {
    pub fn new(duration: Duration) -> Self {
        let duration_s = duration.as_secs();
        let style = ProgressStyle::with_template("{bar:16} {pos}/{len} s  {wide_msg}").expect("the template is valid");
        let bar = io::stderr().is_terminal().then(|| ProgressBar::new(duration_s).with_style(style));
        Self { bar: bar.filter(|bar| !bar.is_hidden()), duration_s, next_line_s: 1 }
    }

    /// Prints `line` above the bar. A closed standard error does not end the run.
    pub fn print_line(&self, line: &str) {
        match &self.bar {
            Some(bar) => bar.println(line),
            None => drop(writeln!(io::stderr(), "{line}")),
        }
    }

    pub fn print_event(&self, time: Duration, description: &str) {
        self.print_line(&format!("{:6.1} s  {description}", time.as_secs_f64()));
    }

    pub fn show_status(&mut self, time: Duration, progress: Progress, lag_ms: u64) {
        let Progress { viewer_count, playing_count, call_count, frame_count, removal_count } = progress;
        let status = format!(
            "{playing_count}/{viewer_count} viewers playing, {call_count} calls, {removal_count} removed, \
             {frame_count} frames checked, generator lag {lag_ms} ms"
        );
        if let Some(bar) = &self.bar {
            bar.set_position(time.as_secs());
            bar.set_message(status);
        } else if time.as_secs() >= self.next_line_s {
            self.next_line_s = time.as_secs() + self.duration_s.div_ceil(LINE_COUNT);
            self.print_event(time, &status);
        }
    }
}

impl Drop for ProgressDisplay {
    fn drop(&mut self) {
        if let Some(bar) = &self.bar {
            bar.finish_and_clear();
        }
    }
}
