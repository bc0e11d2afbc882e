//! `--input-command`: when the encoder is started, restarted and stopped.

use std::process::ExitStatus;
use std::task::{Context, Poll, ready};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use tokio::time::{Interval, MissedTickBehavior};

use super::pipe::ProducerEvent;
use super::process_group::ProcessGroup;
use crate::failure::failure;
use crate::output::Output;

/// How often an exit or a scheduled start is checked for.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const MIN_RESTART_DELAY: Duration = Duration::from_millis(100);
/// The delay doubles up to this value, and is reset by a run that lasts longer.
const MAX_RESTART_DELAY: Duration = Duration::from_secs(2);
/// The shell's exit codes for a program that is not executable, or not found.
const INVALID_COMMAND_CODES: [i32; 2] = [126, 127];

enum CommandState {
    Stopped,
    Scheduled { start_time: Instant },
    Running { group: ProcessGroup, start_time: Instant },
}

/// Dropping it stops the command, and waits for its exit.
pub struct CommandInput {
    script: String,
    /// The bits per second that the command is told, if it follows the advice.
    pub audio_bitrate: Option<u64>,
    output: Output,
    max_chunk_count: usize,
    /// `None` if a failure of the command is a failure of the input.
    restart_delay: Option<Duration>,
    state: CommandState,
    /// Ends with the previous run, which may hold the capture device until then.
    termination: Option<JoinHandle<()>>,
    poll_interval: Interval,
    has_output: bool,
    last_failure: Option<ExitStatus>,
}

impl CommandInput {
    pub fn new(script: String, restarts: bool, max_chunk_count: usize, output: Output) -> Self {
        let mut poll_interval = tokio::time::interval(POLL_INTERVAL);
        poll_interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            script,
            audio_bitrate: None,
            output,
            max_chunk_count,
            restart_delay: restarts.then_some(MIN_RESTART_DELAY),
            state: CommandState::Stopped,
            termination: None,
            poll_interval,
            has_output: false,
            last_failure: None,
        }
    }

    /// Makes [`poll_event`](Self::poll_event) start a new run.
    pub fn start(&mut self) {
        self.stop();
        self.state = CommandState::Scheduled { start_time: Instant::now() };
    }

    pub fn stop(&mut self) {
        if let CommandState::Running { group, .. } = std::mem::replace(&mut self.state, CommandState::Stopped) {
            // Without a thread, the group has been dropped, and so killed.
            self.termination = group.terminate().ok();
        }
    }

    /// Passes the output that [`poll_event`](Self::poll_event) has not returned to `handle_bytes`.
    pub fn drain_backlog(&mut self, handle_bytes: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let CommandState::Running { group, .. } = &mut self.state else { return Ok(()) };
        group.stdout.drain_backlog(handle_bytes)
    }

    /// Fails if the command has failed, and no run has written anything.
    pub fn check_output(&self) -> Result<()> {
        match self.last_failure.filter(|_| !self.has_output) {
            Some(status) => Err(failure!(Other, "--input-command failed ({status}), and never wrote any output")),
            None => Ok(()),
        }
    }

    /// While the command is stopped, it is pending and registers no waker.
    pub fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Result<ProducerEvent>> {
        loop {
            match &mut self.state {
                CommandState::Stopped => return Poll::Pending,
                CommandState::Scheduled { start_time } => {
                    if Instant::now() < *start_time
                        || self.termination.as_ref().is_some_and(|thread| !thread.is_finished())
                    {
                        ready!(self.poll_interval.poll_tick(context));
                        continue;
                    }
                    let group =
                        ProcessGroup::spawn(&self.script, self.audio_bitrate, self.max_chunk_count, self.output)
                            .context("cannot start --input-command")?;
                    self.state = CommandState::Running { group, start_time: Instant::now() };
                }
                CommandState::Running { group, start_time } => {
                    let chunk = group.stdout.poll_chunk(context)?;
                    if let Poll::Ready(Some(chunk)) = chunk {
                        self.has_output = true;
                        return Poll::Ready(Ok(ProducerEvent::Bytes(chunk)));
                    }
                    ready!(self.poll_interval.poll_tick(context));
                    match group.get_exit_status()? {
                        Some(status) if !status.success() => {
                            let run_duration = start_time.elapsed();
                            return Poll::Ready(self.handle_failure(status, run_duration));
                        }
                        Some(_) if chunk.is_ready() => return Poll::Ready(Ok(ProducerEvent::End)),
                        _ => {}
                    }
                }
            }
        }
    }

    fn handle_failure(&mut self, status: ExitStatus, run_duration: Duration) -> Result<ProducerEvent> {
        self.stop();
        if !self.has_output && status.code().is_some_and(|code| INVALID_COMMAND_CODES.contains(&code)) {
            return Err(failure!(InvalidInput, "--input-command names a program that cannot be run ({status})"));
        }
        let Some(mut delay) = self.restart_delay else {
            return Err(failure!(Other, "--input-command failed ({status})"));
        };
        if run_duration > MAX_RESTART_DELAY {
            delay = MIN_RESTART_DELAY;
        }
        self.output.print_warning(format_args!("--input-command failed ({status}); restarting it in {delay:?}"));
        self.state = CommandState::Scheduled { start_time: Instant::now() + delay };
        self.restart_delay = Some(MAX_RESTART_DELAY.min(delay * 2));
        self.last_failure = Some(status);
        Ok(ProducerEvent::Restart)
    }
}

impl Drop for CommandInput {
    fn drop(&mut self) {
        self.stop();
        if let Some(thread) = self.termination.take() {
            let _ = thread.join();
        }
    }
}
