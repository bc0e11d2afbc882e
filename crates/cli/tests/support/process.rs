//! A child process whose output is captured in temporary files.

use std::io::Write;
use std::process::{Child, Command, Stdio};

use blindrelay_net::process::{Signal, kill_on_parent_death, send_signal};
use serde_json::Value;
use tempfile::NamedTempFile;

use super::wait_until;

/// Is killed when dropped.
pub struct Process {
    child: Child,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

impl Process {
    pub fn spawn(command: &mut Command) -> Self {
        let [stdout, stderr] = [(); 2].map(|()| NamedTempFile::new().unwrap());
        command.stdin(Stdio::piped()).stdout(stdout.reopen().unwrap()).stderr(stderr.reopen().unwrap());
        let child = kill_on_parent_death(command).spawn().unwrap_or_else(|error| panic!("{command:?}: {error}"));
        Self { child, stdout, stderr }
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn write_stdin(&mut self, bytes: &[u8]) {
        self.child.stdin.as_mut().unwrap().write_all(bytes).unwrap();
    }

    pub fn close_stdin(&mut self) {
        self.child.stdin = None;
    }

    pub fn get_stdout(&self) -> Vec<u8> {
        std::fs::read(self.stdout.path()).unwrap()
    }

    pub fn get_stdout_text(&self) -> String {
        String::from_utf8(self.get_stdout()).unwrap()
    }

    pub fn get_stderr(&self) -> String {
        std::fs::read_to_string(self.stderr.path()).unwrap()
    }

    /// Returns the complete JSON lines on standard error whose field `event` is `kind`.
    pub fn get_events(&self, kind: &str) -> Vec<Value> {
        let stderr = self.get_stderr();
        let events = stderr.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        events.filter(|event| event["event"] == kind).collect()
    }

    /// Returns `field` of the newest progress event.
    pub fn get_progress(&self, field: &str) -> u64 {
        self.get_events("progress").last().map_or(0, |event| event[field].as_u64().unwrap())
    }

    #[track_caller]
    pub fn wait_for_stderr(&self, expected: &str) {
        wait_until(|| self.get_stderr().contains(expected), || format!("no {expected:?} in:\n{}", self.get_stderr()));
    }

    #[track_caller]
    pub fn wait_for_state(&self, state: &str) {
        self.wait_for_stderr(&format!("\"state\":\"{state}\""));
    }

    /// Waits until the process has received another second's worth of synthetic frames, all after this call.
    #[track_caller]
    pub fn wait_for_frames(&self) {
        let event_index = self.get_events("progress").len();
        let get_count = |event: &Value| event["received_frame_count"].as_u64().unwrap();
        let has_received = || match &self.get_events("progress")[event_index..] {
            [first, .., last] => get_count(last) >= get_count(first) + 60,
            _ => false,
        };
        wait_until(has_received, || format!("no frames arrive:\n{}", self.get_stderr()));
    }

    pub fn send_signal(&mut self, signal: Signal) {
        send_signal(&mut self.child, signal).unwrap();
    }

    /// Closes standard input and returns the exit code, or -1 if a signal ended the process.
    #[track_caller]
    pub fn wait_for_exit(&mut self) -> i32 {
        self.close_stdin();
        let (child, stderr) = (&mut self.child, self.stderr.path());
        let describe_failure = || format!("the process did not exit:\n{}", std::fs::read_to_string(stderr).unwrap());
        wait_until(|| child.try_wait().unwrap().is_some(), describe_failure);
        self.child.wait().unwrap().code().unwrap_or(-1)
    }

    #[track_caller]
    pub fn assert_exit(&mut self, expected_code: i32) {
        assert_eq!(self.wait_for_exit(), expected_code, "{}", self.get_stderr());
    }

    /// Sends SIGTERM and asserts a successful exit.
    #[track_caller]
    pub fn terminate(&mut self) {
        self.send_signal(Signal::Terminate);
        self.assert_exit(0);
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
