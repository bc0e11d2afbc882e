//! A shell command in a process group that does not outlive this process.
//!
//! Programs such as `timeout` and `setsid` leave the group. On Linux the command runs under a subreaper, so they remain
//! its descendants, whatever they do to their group, session, parent or environment. In case the command kills
//! that subreaper, they are also found by a variable that they inherit.

use std::io::{self, BufReader, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, ChildStderr, Command, ExitStatus, Stdio};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use blindrelay_net::process::make_subreaper;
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
/// Defines `signal_detached SIGNAL GROUP_ID ROOT_ID`, which signals each descendant of that process, and each process
/// whose environment has `$1`. Only SIGKILL also goes to the members of that group.
/// It searches until it finds no further one, because the exit of a process gives its children another parent. The limit
/// of the rounds ends the search in a command that keeps forking.
const SIGNAL_FUNCTION: &str = r#"entry=$1; signal_detached() {
    ids=$3; previous_ids=; round=0
    while [ "$ids" != "$previous_ids" ] && [ $((round += 1)) -le 32 ]; do
        previous_ids=$ids
        for path in $(grep -lsE "^PPid:[[:space:]]+($ids)\$" /proc/[0-9]*/status; grep -lszxF "$entry" /proc/[0-9]*/environ); do
            id=${path#/proc/}; id=${id%/*}
            case "|$ids|" in *"|$id|"*) continue; esac
            ids="$ids|$id"; read -r status < "/proc/$id/stat" || continue
            status=${status##*) ? }; status=${status#* }
            [ "$1" != KILL ] && [ "${status%% *}" = "$2" ] || kill "-$1" "$id"
        done
    done
}"#;
/// Runs the script `$1`, writes its exit code to standard input, which is a socket, and stays until the group is killed.
/// The script does not inherit a handler of a signal, as it would the disposition to ignore it.
const SUBREAPER_SCRIPT: &str = r#"trap : HUP INT TERM; exec 3>&2 2> /dev/null
(exec "$0" -c "$1" < /dev/null 2>&3 3>&-); code=$?
trap '' HUP INT TERM PIPE; exec > /dev/null 3>&-; echo "$code" >&0; read -r line; exec sleep 60"#;

/// The leader of the group. It ends the group when its standard input closes, which the kernel also does after SIGKILL.
/// Until it is reaped, no other group can get its ID.
struct Watchdog {
    process: Child,
    run_id: String,
    subreaper_id: Option<u32>,
}

impl Watchdog {
    fn spawn() -> io::Result<Self> {
        let run_id = format!("{:016x}", Entropy::from_system().generate_u64());
        let timeout_s = TERMINATION_TIMEOUT.as_secs();
        let script = format!(
            "trap '' HUP INT TERM; read -r root; read -r line; kill -TERM 0; [ $root ] && signal_detached TERM $$ $root; \
             sleep {timeout_s}; [ $root ] && signal_detached KILL $$ $root; kill -KILL 0"
        );
        Ok(Self {
            process: create_signal_command(&script, &run_id).stdin(Stdio::piped()).spawn()?,
            run_id,
            subreaper_id: None,
        })
    }

    fn get_group_id(&self) -> i32 {
        self.process.id().cast_signed()
    }

    /// Names the process whose descendants end with the group.
    fn set_subreaper(&mut self, id: u32) -> io::Result<()> {
        self.subreaper_id = Some(id);
        self.process.stdin.as_mut().expect("standard input is piped").write_all(format!("{id}\n").as_bytes())
    }

    /// Sends the signal `name` to the processes that have left the group. It blocks while it searches for them.
    fn signal_detached_processes(&self, name: &str) {
        if let Some(root_id) = self.subreaper_id {
            let script = format!("signal_detached {name} {} {root_id}", self.get_group_id());
            let _ = create_signal_command(&script, &self.run_id).stdin(Stdio::null()).status();
        }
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

/// The parent of the command's shell and of all its orphans. Until it is reaped, no other process can get its ID.
struct Subreaper {
    process: Child,
    exit_code_socket: UnixStream,
    exit_status: Option<ExitStatus>,
}

impl Subreaper {
    fn get_exit_status(&mut self) -> io::Result<Option<ExitStatus>> {
        if self.exit_status.is_none() {
            let mut line = [0; 8];
            let length = match self.exit_code_socket.read(&mut line) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
                result => result?,
            };
            // Without a code, a signal to the whole group has ended the subreaper too.
            let code = String::from_utf8_lossy(&line[..length]).trim().parse::<i32>();
            self.exit_status = Some(ExitStatus::from_raw(code.map_or(Signal::SIGKILL as i32, |code| code << 8)));
        }
        Ok(self.exit_status)
    }
}

/// Dropping it kills every process of the group.
pub struct ProcessGroup {
    watchdog: Watchdog,
    subreaper: Subreaper,
    pub stdout: PipeReader,
    log_thread: JoinHandle<()>,
}

impl ProcessGroup {
    /// Starts `script` without standard input, and prints its standard error to `output`.
    pub fn spawn(script: &str, audio_bitrate: Option<u64>, max_chunk_count: usize, output: Output) -> io::Result<Self> {
        let mut watchdog = Watchdog::spawn()?;
        let (exit_code_socket, peer_socket) = UnixStream::pair()?;
        exit_code_socket.set_nonblocking(true)?;
        let mut command = create_shell_command(SUBREAPER_SCRIPT, watchdog.get_group_id());
        make_subreaper(&mut command).args([SHELL_PATH, script]).stdin(OwnedFd::from(peer_socket));
        command.env(RUN_VARIABLE, &watchdog.run_id);
        command.envs(audio_bitrate.map(|bitrate| (AUDIO_BITRATE_VARIABLE, bitrate.to_string())));
        let mut process = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        watchdog.set_subreaper(process.id())?;
        let (stdout, stderr) = process.stdout.take().zip(process.stderr.take()).expect("both streams are piped");
        let stdout = PipeReader::start(stdout.into(), max_chunk_count)?;
        let log_thread =
            thread::Builder::new().name("blindrelay-command-log".into()).spawn(move || forward_log(stderr, output))?;
        let subreaper = Subreaper { process, exit_code_socket, exit_status: None };
        Ok(Self { watchdog, subreaper, stdout, log_thread })
    }

    /// Returns the shell's status if it has exited.
    pub fn get_exit_status(&mut self) -> io::Result<Option<ExitStatus>> {
        self.subreaper.get_exit_status()
    }

    /// Sends SIGTERM to the group. The returned thread sends SIGKILL once the shell has exited and all processes have
    /// closed their standard streams, or after `TERMINATION_TIMEOUT`.
    pub fn terminate(self) -> io::Result<JoinHandle<()>> {
        let Self { watchdog, mut subreaper, mut stdout, log_thread } = self;
        watchdog.signal_group(Signal::SIGTERM);
        watchdog.signal_group(Signal::SIGCONT);
        thread::Builder::new().name("blindrelay-command-exit".into()).spawn(move || {
            let deadline = Instant::now() + TERMINATION_TIMEOUT;
            watchdog.signal_detached_processes("TERM");
            let mut has_exited = || {
                stdout.discard_chunks() && log_thread.is_finished() && !matches!(subreaper.get_exit_status(), Ok(None))
            };
            while !has_exited() && Instant::now() < deadline {
                thread::sleep(EXIT_POLL_INTERVAL);
            }
            drop(watchdog);
            let _ = subreaper.process.wait();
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
