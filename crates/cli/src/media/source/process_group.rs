//! A shell command in a process group that does not outlive this process.
//!
//! Programs such as `timeout` leave the group. On Linux they are found by a variable that they inherit.

use std::io::{self, BufReader, Read};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStderr, Command, ExitStatus, Stdio};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use blindrelay_proto::Entropy;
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
/// Its value identifies one run of the command.
const RUN_VARIABLE: &str = "BLINDRELAY_INPUT_RUN";
const AUDIO_BITRATE_VARIABLE: &str = "BLINDRELAY_AUDIO_BITRATE";
/// Defines `signal_detached SIGNAL GROUP_ID`, which signals each process outside that group whose environment has `$1`.
const SIGNAL_FUNCTION: &str = r#"entry=$1; signal_detached() {
    for path in $(grep -lszxF "$entry" /proc/[0-9]*/environ); do
        id=${path#/proc/}; id=${id%/environ}; read -r status < "/proc/$id/stat" || continue
        status=${status##*) ? }; status=${status#* }; [ "${status%% *}" = "$2" ] || kill "-$1" "$id"
    done
}"#;

/// The leader of the group. It ends the group when its standard input closes, which the kernel also does after SIGKILL.
/// Until it is reaped, no other group can get its ID.
struct Watchdog {
    process: Child,
    run_id: String,
}

impl Watchdog {
    fn spawn() -> io::Result<Self> {
        let run_id = format!("{:016x}", Entropy::from_system().generate_u64());
        let timeout_s = TERMINATION_TIMEOUT.as_secs();
        let script = format!(
            "trap '' HUP INT TERM; read -r line; kill -TERM 0; signal_detached TERM $$; sleep {timeout_s}; \
             signal_detached KILL $$; kill -KILL 0"
        );
        Ok(Self { process: create_signal_command(&script, &run_id).stdin(Stdio::piped()).spawn()?, run_id })
    }

    fn get_group_id(&self) -> i32 {
        self.process.id().cast_signed()
    }

    /// Sends the signal `name` to the processes that have left the group. It blocks while it searches for them.
    fn signal_detached_processes(&self, name: &str) {
        let script = format!("signal_detached {name} {}", self.get_group_id());
        let _ = create_signal_command(&script, &self.run_id).stdin(Stdio::null()).status();
    }

    fn signal_group(&self, signal: Signal) {
        // This fails only if the group has no process left.
        let _ = killpg(Pid::from_raw(self.get_group_id()), signal);
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        self.signal_detached_processes("KILL");
        self.signal_group(Signal::SIGKILL);
        let _ = self.process.wait();
    }
}

/// A `group_id` of 0 creates a group.
fn create_shell_command(script: &str, group_id: i32) -> Command {
    let mut command = Command::new(SHELL_PATH);
    command.args(["-c", script]).process_group(group_id);
    command
}

/// Returns a command in a new group, whose `script` can call `signal_detached` for the run `run_id`.
fn create_signal_command(script: &str, run_id: &str) -> Command {
    let mut command = create_shell_command(&format!("{SIGNAL_FUNCTION}; {script}"), 0);
    command.args(["sh", &format!("{RUN_VARIABLE}={run_id}")]).stdout(Stdio::null()).stderr(Stdio::null());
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
    pub fn spawn(script: &str, audio_bitrate: Option<u64>, max_chunk_count: usize, output: Output) -> io::Result<Self> {
        let watchdog = Watchdog::spawn()?;
        let mut command = create_shell_command(script, watchdog.get_group_id());
        command.env(RUN_VARIABLE, &watchdog.run_id);
        command.envs(audio_bitrate.map(|bitrate| (AUDIO_BITRATE_VARIABLE, bitrate.to_string())));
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
            watchdog.signal_detached_processes("TERM");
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
