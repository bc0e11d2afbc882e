//! The messages between the supervisor and its child processes, as lines of JSON on their standard streams.
//!
//! A worker finishes its record and exits when its input ends.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::PathBuf;

use blindrelay_proto::Instant;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::settings::{Layout, Workload};
use crate::actor::{Progress, Share};
use crate::plan::Fault;

/// What a worker process runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Job {
    Relay(u32),
    Roster(u32),
    Generator(Share),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerConfig {
    pub job: Job,
    pub workload: Workload,
    pub layout: Layout,
    /// How often the process has been restarted.
    pub instance: u32,
    /// The node's disk.
    pub directory: PathBuf,
    /// The worker appends its record to this file.
    pub record_path: PathBuf,
    /// The worker runs on these CPUs, or on any if it is empty.
    pub cpus: Vec<usize>,
}

/// From the supervisor, in this order: one `Configure`, the earlier faults, one `Start`, later faults.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Instruction {
    Configure(Box<WorkerConfig>),
    Start { origin: Instant },
    Fault(Fault),
}

/// From a worker.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Status {
    /// It has done what must not be timed, and waits for `Start`.
    Ready,
    /// The number of viewers that a relay serves.
    Load(u32),
    /// A generator's totals, and the largest lag of its event loop since its previous status.
    Progress { progress: Progress, lag_ms: u64 },
}

pub fn write_message(writer: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    writer.write_all((serde_json::to_string(message)? + "\n").as_bytes())?;
    writer.flush()
}

/// Iterates over the messages until the stream ends. The last line of a killed process may be incomplete.
pub fn read_messages<T: DeserializeOwned>(reader: impl Read) -> impl Iterator<Item = T> {
    BufReader::new(reader).lines().map_while(|line| serde_json::from_str(&line.ok()?).ok())
}
