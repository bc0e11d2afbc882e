//! One supervised worker process, through all its instances.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

use anyhow::Context;
use blindrelay_net::process::{Signal, get_usage, kill_on_parent_death, send_signal};

use super::WORKER_COMMAND;
use super::pipe::{Instruction, Job, Status, WorkerConfig, read_messages, write_message};
use crate::plan::Member;
use crate::record::{ProcessRole, ProcessSample, RunTime};

/// How long SIGSTOP gets to reach all threads before a disk is copied.
const STOP_DELAY: Duration = Duration::from_millis(3);
const MAX_LOG_EXCERPT_LENGTH: usize = 400;

/// What the supervisor has done to a live process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Running,
    Paused,
    /// It is expected to exit.
    Terminating,
}

/// A worker. Dropping it kills the process, and so does the death of the thread that started it.
pub struct Process {
    pub name: String,
    pub role: ProcessRole,
    /// Distinguishes the processes of one role on all machines.
    pub index: u32,
    pub config: WorkerConfig,
    pub condition: Condition,
    /// The record file of each instance.
    pub record_paths: Vec<PathBuf>,
    child: Option<Child>,
    status: Arc<Mutex<Option<Status>>>,
}

impl Process {
    /// Describes a worker whose disk, log and records are in `config.directory`.
    pub fn new(role: ProcessRole, index: u32, mut config: WorkerConfig) -> Self {
        let name = format!("{role:?}-{index}").to_lowercase();
        config.directory.push(&name);
        let condition = Condition::Running;
        Self { name, role, index, config, condition, record_paths: Vec::new(), child: None, status: Arc::default() }
    }

    /// Returns whether events that target `member` apply to this process.
    pub fn has_member(&self, member: Member) -> bool {
        match (&self.config.job, member) {
            (Job::Relay(own), Member::Relay(index)) | (Job::Roster(own), Member::Roster(index)) => *own == index,
            (Job::Generator(share), Member::Publisher(stream)) => !share.is_standby && share.streams.contains(&stream),
            (Job::Generator(share), Member::Distributor(index)) => share.distributor == Some(index),
            _ => false,
        }
    }

    pub fn get_process_id(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Returns the newest status of the current instance.
    pub fn get_status(&self) -> Option<Status> {
        self.child.as_ref().and_then(|_| *self.status.lock().ok()?)
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.config.directory.with_extension("log")
    }

    /// Returns the start of the process's error output as one line.
    pub fn read_log_excerpt(&self) -> String {
        let log = fs::read_to_string(self.get_log_path()).unwrap_or_default();
        log.split_whitespace().collect::<Vec<_>>().join(" ").chars().take(MAX_LOG_EXCERPT_LENGTH).collect()
    }

    /// Starts the next instance by running `executable`.
    pub fn start(&mut self, executable: &Path) -> anyhow::Result<()> {
        self.kill();
        let config = &mut self.config;
        config.instance = self.record_paths.len() as u32;
        config.record_path = config.directory.with_extension(format!("{}.record", config.instance));
        fs::create_dir_all(&config.directory)?;
        File::create(&config.record_path)?;
        self.record_paths.push(config.record_path.clone());
        let mut command = Command::new(executable);
        // In its own process group, a worker does not get the terminal's SIGINT before the supervisor does.
        command.args([WORKER_COMMAND, &self.name]).current_dir(&self.config.directory).process_group(0);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        command.stderr(File::options().create(true).append(true).open(self.get_log_path())?);
        let mut child =
            kill_on_parent_death(&mut command).spawn().with_context(|| format!("cannot start {}", self.name))?;
        let output = child.stdout.take().expect("the output is piped");
        self.child = Some(child);
        self.condition = Condition::Running;
        self.status = Arc::default();
        let status = self.status.clone();
        thread::spawn(move || {
            read_messages(output).for_each(|message| *status.lock().expect("no holder panics") = Some(message));
        });
        self.send_instruction(&Instruction::Configure(Box::new(self.config.clone())));
        Ok(())
    }

    /// Sends `instruction`. A failure means that the process has exited, which [`poll_exit`](Self::poll_exit) reports.
    pub fn send_instruction(&mut self, instruction: &Instruction) {
        if let Some(input) = self.child.as_mut().and_then(|child| child.stdin.as_mut()) {
            let _ = write_message(input, instruction);
        }
    }

    pub fn send_signal(&mut self, signal: Signal) -> io::Result<()> {
        self.condition = match (signal, self.condition) {
            (Signal::Kill | Signal::Terminate, _) | (_, Condition::Terminating) => Condition::Terminating,
            (Signal::Stop, _) => Condition::Paused,
            (Signal::Continue, _) => Condition::Running,
        };
        self.child.as_mut().map_or(Ok(()), |child| send_signal(child, signal))
    }

    /// Makes the process write its record and exit.
    pub fn request_exit(&mut self) -> io::Result<()> {
        drop(self.child.as_mut().and_then(|child| child.stdin.take()));
        self.condition = Condition::Terminating;
        self.send_signal(Signal::Continue)
    }

    /// Returns the exit status once, when the process has exited.
    pub fn poll_exit(&mut self) -> io::Result<Option<ExitStatus>> {
        let status = self.child.as_mut().map_or(Ok(None), Child::try_wait)?;
        self.child.take_if(|_| status.is_some());
        Ok(status)
    }

    /// Kills the process and waits for it.
    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            // Both calls fail only if the child has been reaped.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }

    pub fn sample_usage(&self, time: RunTime) -> Option<ProcessSample> {
        let usage = get_usage(self.get_process_id()?).ok()?;
        let (role, index, instance) = (self.role, self.index, self.config.instance);
        Some(ProcessSample {
            role,
            index,
            instance,
            time,
            cpu_us: usage.cpu_time.as_micros() as u64,
            rss_bytes: usage.rss_bytes,
        })
    }

    fn get_copy_directory(&self, time: Duration) -> PathBuf {
        self.config.directory.with_extension(format!("{}.copy", time.as_micros()))
    }

    /// Keeps a copy of the disk under the name `time`. The process is stopped meanwhile, so the copy is consistent.
    pub fn save_disk(&mut self, time: Duration) -> io::Result<()> {
        let is_running = self.condition == Condition::Running;
        if is_running {
            self.send_signal(Signal::Stop)?;
            thread::sleep(STOP_DELAY);
        }
        copy_files(&self.config.directory, &self.get_copy_directory(time))?;
        if is_running { self.send_signal(Signal::Continue) } else { Ok(()) }
    }

    /// Kills the process and erases its disk. Then restores the copy with the name `time`, if there is one.
    pub fn replace_disk(&mut self, time: Option<Duration>) -> io::Result<()> {
        self.kill();
        fs::remove_dir_all(&self.config.directory)?;
        let copy = time.map(|time| self.get_copy_directory(time)).filter(|copy| copy.exists());
        copy.map_or(Ok(()), |copy| copy_files(&copy, &self.config.directory))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

fn copy_files(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    for entry in fs::read_dir(source)? {
        let name = entry?.file_name();
        fs::copy(source.join(&name), destination.join(&name))?;
    }
    Ok(())
}
