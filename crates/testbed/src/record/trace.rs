//! What shows where the time went: the milestones of each client, and the CPU time of each machine.
//!
//! No check reads them. `bench merge --trace` writes them for `scripts/summarize-trace.py`.

use serde::{Deserialize, Serialize};

use super::{ProcessRole, RunTime};
use crate::member::Member;

/// A step of a client on its way to a frame. The values are the indexes of relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Milestone {
    /// The node sent to a relay with which it had no recent traffic.
    Contact(u16),
    /// The browser opened a WebTransport session.
    Tunnel(u16),
    /// The node got its first datagram after a `Contact`.
    Answer(u16),
    /// The node selected this relay for its media.
    Relay(u16),
    /// The viewer learned of an incarnation of the publisher.
    Announcement,
    /// The viewer got its first key of an incarnation or from a distributor, or the call connected.
    Admission,
    /// A frame arrived after a pause, whether or not the client had its key.
    Arrival,
    /// A frame was accepted after a pause.
    Frame,
}

/// The milestones of one instance of a viewer or call party.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientTrace {
    /// The client.
    pub member: Member,
    /// In the order of time.
    pub milestones: Vec<(RunTime, Milestone)>,
}

/// One reading of a machine's cumulative counters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineSample {
    /// When the reading was taken.
    pub time: RunTime,
    /// The time of all CPUs by state.
    pub cpu_ms: CpuStates,
    /// The time in which some task waited for a disk, or 0 if the kernel does not measure it.
    pub disk_stall_ms: u64,
    /// The CPU time of the live processes that are no workers, such as a network tunnel and the kernel's threads.
    pub other_process_ms: u64,
    /// The bytes that the busiest network interface but loopback has sent.
    pub sent_bytes: u64,
    /// The bytes that it has received.
    pub received_bytes: u64,
    /// The worker processes that are alive.
    pub processes: Vec<ProcessTimes>,
}

/// CPU time by state, in the kernel's categories.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuStates {
    /// In user mode, at any priority.
    pub user: u64,
    /// In the kernel, without interrupts.
    pub system: u64,
    /// In hard and soft interrupts.
    pub interrupt: u64,
    /// Idle while a task waited for a disk.
    pub disk: u64,
    /// Withheld by the hypervisor.
    pub steal: u64,
    /// Idle otherwise.
    pub idle: u64,
}

/// The cumulative times of one instance of a worker process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessTimes {
    /// The kind of the process.
    pub role: ProcessRole,
    /// Distinguishes the instances of all processes on this machine.
    pub process_id: u32,
    /// In user mode.
    pub user_ms: u64,
    /// In the kernel.
    pub system_ms: u64,
    /// The time in which its threads were runnable, but waited for a CPU.
    pub run_queue_ms: u64,
}
