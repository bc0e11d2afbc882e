//! A shell command in a process group that does not outlive this process.

use std::io::{self, BufReader, Read};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStderr, Command, ExitStatus, Stdio};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use serde_json::json;

use super::pipe::PipeReader;
use crate::output::Output;

const SHELL_PATH: &str = "/bin/sh";
/// The time between SIGTERM and SIGKILL.
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(1);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A longer line of the command's standard error is split.
const MAX_LOG_LINE_LENGTH: usize = 4096;

/// The leader of the group. It ends the group when its standard input closes, which the kernel also does after SIGKILL.
/// Until it is reaped, no other group can get its ID.
struct Watchdog(Child);

impl Watchdog {
    fn spawn() -> io::Result<Self> {
        let timeout_s = TERMINATION_TIMEOUT.as_secs();
        let script = format!("trap '' HUP INT TERM; read -r line; kill -TERM 0; sleep {timeout_s}; kill -KILL 0");
        let mut command = create_shell_command(&script, 0);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(Self)
    }

    fn get_group_id(&self) -> i32 {
        self.0.id().cast_signed()
    }

    fn signal_group(&self, signal: Signal) {
        // This fails only if the group has no process left.
        let _ = killpg(Pid::from_raw(self.get_group_id()), signal);
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        self.signal_group(Signal::SIGKILL);
        let _ = self.0.wait();
    }
}

/// A `group_id` of 0 creates a group.
fn create_shell_command(script: &str, group_id: i32) -> Command {
    let mut command = Command::new(SHELL_PATH);
    command.args(["-c", script]).process_group(group_id);
    command
}

/// Dropping it kills every process of the group.
pub struct ProcessGroup {
    watchdog: Watchdog,
    shell: Child,
    pub stdout: PipeReader,
    log_thread: JoinHandle<()>,
}

impl ProcessGroup {
    /// Starts `script` without standard input, and prints its standard error to `output`.
    pub fn spawn(script: &str, max_chunk_count: usize, output: Output) -> io::Result<Self> {
        let watchdog = Watchdog::spawn()?;
        let mut command = create_shell_command(script, watchdog.get_group_id());
        let mut shell = command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let (stdout, stderr) = shell.stdout.take().zip(shell.stderr.take()).expect("both streams are piped");
        let stdout = PipeReader::start(stdout.into(), max_chunk_count)?;
        let log_thread =
            thread::Builder::new().name("blindrelay-command-log".into()).spawn(move || forward_log(stderr, output))?;
        Ok(Self { watchdog, shell, stdout, log_thread })
    }

    /// Returns the shell's status if it has exited.
    pub fn get_exit_status(&mut self) -> io::Result<Option<ExitStatus>> {
        self.shell.try_wait()
    }

    /// Sends SIGTERM to the group. The returned thread sends SIGKILL once the shell has exited and all processes have
    /// closed their standard streams, or after `TERMINATION_TIMEOUT`.
    pub fn terminate(self) -> io::Result<JoinHandle<()>> {
        let Self { watchdog, mut shell, mut stdout, log_thread } = self;
        watchdog.signal_group(Signal::SIGTERM);
        watchdog.signal_group(Signal::SIGCONT);
        thread::Builder::new().name("blindrelay-command-exit".into()).spawn(move || {
            let deadline = Instant::now() + TERMINATION_TIMEOUT;
            let mut has_exited =
                || stdout.discard_chunks() && log_thread.is_finished() && !matches!(shell.try_wait(), Ok(None));
            while !has_exited() && Instant::now() < deadline {
                thread::sleep(EXIT_POLL_INTERVAL);
            }
            drop(watchdog);
            // The shell may have left the group.
            let _ = shell.kill();
            let _ = shell.wait();
        })
    }
}

/// Prints each line as an event, so that standard error stays valid JSON. Progress lines end with a carriage return.
fn forward_log(stderr: ChildStderr, output: Output) {
    let mut line = Vec::new();
    for byte in BufReader::new(stderr).bytes().map_while(Result::ok).chain([b'\n']) {
        line.push(byte);
        if matches!(byte, b'\n' | b'\r') || line.len() >= MAX_LOG_LINE_LENGTH {
            let message = String::from_utf8_lossy(line.trim_ascii());
            if !message.is_empty() {
                let event = json!({ "event": "input_command_log", "message": message });
                output.print_notice(event, format_args!("input command: {message}"));
            }
            line.clear();
        }
    }
}
