//! Runs the real binary as separate processes, on loopback and in temporary directories.

// Each test binary uses a part of this module.
#![allow(dead_code)]

mod cluster;
mod process;

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Mutex;
use std::time::{Duration, Instant};

#[allow(unused_imports)]
pub use cluster::{Cluster, Node};
pub use process::Process;
use serde_json::Value;
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_blindrelay");
/// Bounds every wait. It is far above the expected times, so that a loaded machine does not fail a test.
pub const TIMEOUT: Duration = Duration::from_secs(90);

/// Polls `is_satisfied` until it holds, and panics with the result of `describe_failure` after [`TIMEOUT`].
#[track_caller]
pub fn wait_until(mut is_satisfied: impl FnMut() -> bool, describe_failure: impl FnOnce() -> String) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_satisfied() {
        assert!(Instant::now() < deadline, "timed out: {}", describe_failure());
        std::thread::sleep(Duration::from_millis(25));
    }
}

/// Returns whether a test that needs `program` must be skipped. In CI it fails instead.
pub fn is_tool_missing(program: &str) -> bool {
    let is_missing = Command::new(program).arg("-h").output().is_err();
    assert!(!is_missing || std::env::var_os("CI").is_none(), "CI requires {program}");
    is_missing
}

/// Returns the status code and body of `path` at the HTTP server on `port`.
pub fn fetch_path(port: u16, path: &str) -> (u16, String) {
    let mut stream = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned())
}

/// A port number that no other test on this machine uses, for UDP and TCP, until it is dropped.
///
/// It lies below the ephemeral range. A TCP listener on the number 10,000 lower is the lock.
pub struct Port {
    pub number: u16,
    _lock: TcpListener,
}

impl Port {
    pub fn reserve() -> Self {
        static NEXT_OFFSET: Mutex<u32> = Mutex::new(0);
        let mut offset = NEXT_OFFSET.lock().unwrap();
        for _ in 0..10_000 {
            *offset += 1;
            let number = 20_000 + (std::process::id().wrapping_mul(211).wrapping_add(*offset) % 10_000) as u16;
            if let Ok(lock) = TcpListener::bind((Ipv4Addr::LOCALHOST, number - 10_000))
                && TcpListener::bind((Ipv4Addr::LOCALHOST, number)).is_ok()
                && std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, number)).is_ok()
            {
                return Self { number, _lock: lock };
            }
        }
        panic!("no port is free");
    }
}

/// A temporary working directory for commands. Arguments are separated by single spaces.
pub struct Workspace(TempDir);

impl Workspace {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        std::fs::write(self.get_path(name), contents).unwrap();
    }

    /// Returns a new directory with copies of the files at the top level, like a backup or a second administrator's.
    pub fn copy_files(&self) -> Self {
        let copy = Self::new();
        for (path, contents) in self.read_files() {
            std::fs::write(copy.0.path().join(path.file_name().unwrap()), contents).unwrap();
        }
        copy
    }

    /// Takes the lock that commands take to change a file in this directory.
    pub fn lock_directory(&self) -> std::fs::File {
        let directory = std::fs::File::open(self.0.path()).unwrap();
        directory.lock().unwrap();
        directory
    }

    /// Returns `EMAIL STATE` for each subscriber of the channel `news`.
    #[track_caller]
    pub fn list_states(&self) -> Vec<String> {
        let format_row = |row: &Value| format!("{} {}", row["email"].as_str().unwrap(), row["state"].as_str().unwrap());
        self.run_json("subscriber list --channel news").as_array().unwrap().iter().map(format_row).collect()
    }

    /// Returns the contents of the files at the top level.
    pub fn read_files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let paths = self.0.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.is_file()).map(|path| (path.clone(), std::fs::read(path).unwrap())).collect()
    }

    pub fn create_command(&self, program: &str, arguments: &str) -> Command {
        let mut command = Command::new(program);
        command.args(arguments.split(' ').filter(|argument| !argument.is_empty())).current_dir(self.0.path());
        command
    }

    /// Starts the binary with `--json`.
    pub fn spawn_process(&self, arguments: &str) -> Process {
        Process::spawn(self.create_command(BINARY, arguments).arg("--json"))
    }

    /// Starts the binary with `--json` and the shell's `redirections`.
    pub fn spawn_redirected(&self, arguments: &str, redirections: &str) -> Process {
        let script = format!("exec \"$0\" --json {arguments} {redirections}");
        Process::spawn(self.create_command("sh", "-c").args([&script, BINARY]))
    }

    /// Starts the binary with `--json`, and returns it with the reader of the pipe at its `descriptor`.
    pub fn spawn_with_pipe(&self, arguments: &str, descriptor: u8) -> (Process, std::fs::File) {
        nix::unistd::mkfifo(&self.get_path("output"), nix::sys::stat::Mode::S_IRWXU).unwrap();
        let process = self.spawn_redirected(arguments, &format!("{descriptor}> output"));
        (process, std::fs::File::open(self.get_path("output")).unwrap())
    }

    /// Starts ffmpeg, which prints only errors.
    pub fn spawn_ffmpeg(&self, arguments: &str) -> Process {
        Process::spawn(&mut self.create_command("ffmpeg", &format!("-nostdin -loglevel error {arguments}")))
    }

    /// Runs the binary to its end.
    pub fn run_to_exit(&self, arguments: &str) -> (i32, Process) {
        let mut process = Process::spawn(&mut self.create_command(BINARY, arguments));
        (process.wait_for_exit(), process)
    }

    /// Runs a command that must succeed, and returns its standard output.
    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> String {
        let (exit_code, process) = self.run_to_exit(arguments);
        assert_eq!(exit_code, 0, "{arguments}: {}", process.get_stderr());
        process.get_stdout_text()
    }

    /// Runs a command that must succeed with `--json`.
    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("{arguments} --json"))).unwrap()
    }

    /// Asserts that a command exits with `expected_code`, prints one line with `expected_cause`, and changes no file.
    #[track_caller]
    pub fn assert_failure(&self, arguments: &str, expected_code: i32, expected_cause: &str) {
        let files = self.read_files();
        let (exit_code, process) = self.run_to_exit(arguments);
        let stderr = process.get_stderr();
        assert_eq!((exit_code, stderr.lines().count()), (expected_code, 1), "{arguments}: {stderr}");
        assert!(stderr.starts_with("error: ") && stderr.contains(expected_cause), "{arguments}: {stderr}");
        assert!(self.read_files() == files, "{arguments} changed a file");
    }
}
