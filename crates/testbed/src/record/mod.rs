//! What the clients of a run sent and got, in a form that is compact, serializable and mergeable.
//!
//! Frames are captured on a fixed grid and describe themselves, so each receiver judges its own frames (P4) and
//! delivery (P5) as they arrive, and only counts remain. Nonces, key updates and removed viewers' secrets stay as data,
//! because their checks span processes. A process that may be killed streams its record as a series of deltas.

mod arrival;
mod delivery;
mod distributor;
mod exemptions;
mod histogram;
mod keys;
mod ledger;
mod moves;
mod receiver;
mod schedule;
#[cfg(test)]
mod tests;
mod trace;
mod transfer;
mod violations;
mod waits;

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::Arc;

use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{Counters, Serial, codec};
use serde::{Deserialize, Serialize};

pub use self::delivery::{Delivery, FrameCounts, Group, GroupId, PARTS_PER_MILLION, Second, Series, Timeline};
pub use self::distributor::DistributorRecorder;
pub use self::exemptions::{ClientExemptions, Exemption, ExemptionReason};
pub use self::histogram::{Histogram, round_up_to_ms};
pub use self::keys::*;
pub use self::moves::Move;
pub use self::receiver::{Payload, ReceiverInfo, ReceiverRecorder, ReceiverRole, Stamp};
pub use self::schedule::*;
pub use self::trace::{ClientTrace, CpuStates, MachineSample, Milestone, ProcessTimes};
pub use self::transfer::TransferChecker;
pub use self::violations::{Check, Outcome, Outcomes};
pub use self::waits::{MAX_WAIT, Wait, WaitKind};
use crate::member::Member;

/// The true time since the cluster became ready, which all processes share. Nodes' own clocks may differ from it.
pub type RunTime = blindrelay_proto::Instant;

/// Starts each serialized delta.
const FORMAT_VERSION: u8 = 4;

/// Returns the bytes that every payload of the run with `seed` contains. A relay process must never call this.
pub fn compute_marker(seed: u64) -> [u8; 16] {
    truncate(&hash_parts("blindrelay plaintext marker", &[&seed.to_le_bytes()]))
}

/// A request to remove a subscriber.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovalRecord {
    /// The index of the stream.
    pub stream: u32,
    /// Identifies the subscriber within the run.
    pub subscriber: u64,
    /// The serial of the subscriber's ticket.
    pub serial: Serial,
    /// When the administrator asked.
    pub request_time: RunTime,
    /// When the administrator got the confirmation (T).
    pub confirm_time: Option<RunTime>,
}

/// An administrator's read of a subscriber's revoked serial from a majority of the roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterRead {
    /// The index of the stream.
    pub stream: u32,
    /// Identifies the subscriber within the run.
    pub subscriber: u64,
    /// When the read started.
    pub start_time: RunTime,
    /// What the read returned.
    pub revoked_serial: Serial,
}

/// A removed subscriber's attempt to join again with its old ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejoin {
    /// The index of the stream.
    pub stream: u32,
    /// Identifies the subscriber within the run.
    pub subscriber: u64,
    /// When the attempt started.
    pub start_time: RunTime,
    /// Whether the attempt got keys.
    pub is_admitted: bool,
}

/// An event as the driver applied it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultRecord {
    /// The index in the scenario's events.
    pub event_index: u16,
    /// When the fault started.
    pub time: RunTime,
    /// When the fault ended, if it did.
    pub end_time: Option<RunTime>,
    /// The indexes of the relays that it hit.
    pub relays: Vec<u16>,
    /// The streams whose publishers were attached to those relays.
    pub ingest_streams: Vec<u32>,
    /// Names the action and its targets.
    pub description: String,
}

/// The time that one receiver took to resume after an interruption.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resumption {
    /// The receiver.
    pub member: Member,
    /// When the interruption happened.
    pub start: RunTime,
    /// The receiver's group.
    pub group: GroupId,
    /// What happened. A relay fault need not have affected this receiver.
    pub interruption: Interruption,
    /// The index of the receiver's relay at that time.
    pub relay: Option<u16>,
    /// Until the next accepted frame that was sent after the interruption.
    pub resume_ms: u32,
    /// Until the next such video frame that was not frozen.
    pub video_resume_ms: Option<u32>,
}

/// The frames that arrived at one instance of a viewer outside its exempt periods.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DecodedShare {
    /// The viewer.
    pub member: Member,
    /// The index of its link profile.
    pub link: u16,
    /// The frames that it accepted.
    pub accepted_count: u64,
    /// The frames that it did not accept.
    pub undecoded_count: u64,
}

/// The kind of a measured process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ProcessRole {
    /// Runs a relay.
    Relay,
    /// Runs publishers.
    Publisher,
    /// Runs a roster node.
    Roster,
    /// Runs a key distributor.
    Distributor,
    /// Runs viewers and call parties.
    Generator,
}

/// One reading of a process's resource usage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessSample {
    /// The kind of the process.
    pub role: ProcessRole,
    /// Distinguishes the processes of one role on all machines.
    pub index: u32,
    /// How often the process had been restarted.
    pub instance: u32,
    /// When the reading was taken.
    pub time: RunTime,
    /// User and kernel time since the start of this instance.
    pub cpu_us: u64,
    /// The resident set size.
    pub rss_bytes: u64,
}

/// One reading of a relay worker's load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelaySample {
    /// The index of the relay.
    pub index: u16,
    /// The index of the worker thread.
    pub worker: u8,
    /// How often the relay had been restarted.
    pub instance: u32,
    /// When the reading was taken.
    pub time: RunTime,
    /// The viewers that the worker served.
    pub viewer_count: u32,
    /// Bytes sent to other relays since the start of this instance.
    pub backbone_bytes: u64,
}

/// The extent of the search for plaintext and keys (P1).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeakSearch {
    /// The bytes that were searched, by kind of source.
    pub searched_bytes: BTreeMap<String, u64>,
    /// The keys that were searched for.
    pub key_count: u64,
    /// Occurrences of the plaintext marker that the same search found in a viewer.
    pub control_marker_count: u64,
    /// Occurrences of keys that the same search found in a viewer.
    pub control_key_count: u64,
}

/// Everything that the report and the checks need. Merging is associative, and the default is its identity.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// The checks that are decided where the evidence arises: P4 in each receiver, P1 on each machine.
    pub outcomes: Outcomes,
    /// Delivery, joins and bytes by group of receivers.
    pub groups: BTreeMap<GroupId, Group>,
    /// Delivery and audience by second.
    pub timeline: Timeline,
    /// One entry for each playing receiver and interruption.
    pub resumptions: Vec<Resumption>,
    /// Each move of a playing viewer away from a relay.
    pub moves: Vec<Move>,
    /// What senders sealed and what removed viewers knew.
    pub keys: KeyRecord,
    /// Removal requests.
    pub removals: Vec<RemovalRecord>,
    /// Reads of removed subscribers' entries.
    pub roster_reads: Vec<RosterRead>,
    /// Removed subscribers' attempts to return.
    pub rejoins: Vec<Rejoin>,
    /// The applied events.
    pub faults: Vec<FaultRecord>,
    /// Resource usage.
    pub samples: Vec<ProcessSample>,
    /// The counters of this machine. Only those of one shard are comparable.
    pub machine_samples: Vec<MachineSample>,
    /// The milestones of each viewer and call party.
    pub client_traces: Vec<ClientTrace>,
    /// Relay load.
    pub relay_samples: Vec<RelaySample>,
    /// The extent of the P1 search.
    pub leak_search: LeakSearch,
    /// The time for which publishers refused frames.
    pub paused_us: u64,
    /// UDP payload bytes that publishers sent.
    pub uplink_bytes: u64,
    /// How late the load generators' event loops ran.
    pub generator_lag_ms: Histogram,
    /// The highest of those lags in each second.
    pub generator_lag_timeline_ms: Vec<u64>,
    /// The largest measured offset between the machines' clocks.
    pub clock_error_us: u64,
    /// The product's own counts by role and reason. They are reported, and no check reads them.
    pub counters: BTreeMap<String, BTreeMap<String, u64>>,
    /// The bits per second that each call party was told, in the order of time. Only the simulator keeps them.
    #[serde(skip)]
    pub call_bitrates: BTreeMap<Member, Vec<(RunTime, u64)>>,
    /// The machines whose records are absent, as after the loss of a machine.
    pub missing_shards: Vec<u32>,
    /// The samples that P5 judges.
    pub waits: Vec<Wait>,
    /// The judged frames of each viewer that has not decoded all of them.
    pub decoded_shares: Vec<DecodedShare>,
    /// The number of clients to which each exemption applied.
    pub exemptions: BTreeMap<Exemption, u64>,
    /// Why the run is invalid, such as a process that crashed. Any entry fails the run.
    pub errors: Vec<String>,
}

impl Record {
    /// Adds the product's `counters` under `role`.
    pub fn add_counters(&mut self, role: &str, counters: &Counters) {
        let totals = self.counters.entry(role.to_owned()).or_default();
        add_counts(totals, counters.iter().map(|(reason, count)| (reason.to_owned(), count)));
    }

    /// Raises the generator's lag in `second` to at least `lag_ms`.
    pub fn raise_lag(&mut self, second: usize, lag_ms: u64) {
        let timeline = &mut self.generator_lag_timeline_ms;
        timeline.resize(timeline.len().max(second + 1), 0);
        timeline[second] = timeline[second].max(lag_ms);
    }

    /// Adds everything in `other`.
    pub fn merge(&mut self, other: Self) {
        self.outcomes.merge(other.outcomes);
        other.groups.iter().for_each(|(id, group)| self.groups.entry(*id).or_default().merge(group));
        self.timeline.merge(&other.timeline);
        self.resumptions.extend(other.resumptions);
        self.moves.extend(other.moves);
        self.keys.merge(other.keys);
        self.removals.extend(other.removals);
        self.roster_reads.extend(other.roster_reads);
        self.rejoins.extend(other.rejoins);
        self.faults.extend(other.faults);
        self.samples.extend(other.samples);
        self.machine_samples.extend(other.machine_samples);
        self.client_traces.extend(other.client_traces);
        self.relay_samples.extend(other.relay_samples);
        add_counts(&mut self.leak_search.searched_bytes, other.leak_search.searched_bytes);
        self.leak_search.key_count += other.leak_search.key_count;
        self.leak_search.control_marker_count += other.leak_search.control_marker_count;
        self.leak_search.control_key_count += other.leak_search.control_key_count;
        self.paused_us += other.paused_us;
        self.uplink_bytes += other.uplink_bytes;
        self.generator_lag_ms.merge(&other.generator_lag_ms);
        for (second, lag_ms) in other.generator_lag_timeline_ms.into_iter().enumerate() {
            self.raise_lag(second, lag_ms);
        }
        self.clock_error_us = self.clock_error_us.max(other.clock_error_us);
        for (role, counts) in other.counters {
            add_counts(self.counters.entry(role).or_default(), counts);
        }
        for (member, bitrates) in other.call_bitrates {
            self.call_bitrates.entry(member).or_default().extend(bitrates);
        }
        self.waits.extend(other.waits);
        self.decoded_shares.extend(other.decoded_shares);
        add_counts(&mut self.exemptions, other.exemptions);
        self.missing_shards.extend(other.missing_shards);
        self.errors.extend(other.errors);
    }

    /// Appends the record to a stream of deltas, in one write.
    pub fn append_to(&self, writer: &mut impl Write) -> io::Result<()> {
        let body = codec::encode(self);
        writer.write_all(&[&[FORMAT_VERSION][..], &(body.len() as u64).to_le_bytes(), &body].concat())
    }

    /// Merges a stream of deltas. A truncated last delta is ignored, since its writer may have been killed.
    pub fn read_from(mut reader: impl Read) -> io::Result<Self> {
        let mut record = Self::default();
        let mut body = Vec::new();
        loop {
            let mut header = [0; 9];
            match reader.read_exact(&mut header) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(record),
                result => result?,
            }
            let [version, length @ ..] = header;
            if version != FORMAT_VERSION {
                let message = format!("the record has format version {version}, expected {FORMAT_VERSION}");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            let length = u64::from_le_bytes(length);
            body.clear();
            if reader.by_ref().take(length).read_to_end(&mut body)? as u64 != length {
                return Ok(record);
            }
            record.merge(codec::decode(&body).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?);
        }
    }
}

fn add_counts<K: Ord, V: Default + std::ops::AddAssign>(
    totals: &mut BTreeMap<K, V>,
    counts: impl IntoIterator<Item = (K, V)>,
) {
    counts.into_iter().for_each(|(key, count)| *totals.entry(key).or_default() += count);
}

/// The record that the clients of one thread write to.
#[derive(Debug)]
pub struct Recorder {
    /// What was recorded since the last [`take_record`](Self::take_record).
    pub record: Record,
    schedule: Arc<Schedule>,
}

impl Recorder {
    /// Returns an empty recorder for a run with `schedule`.
    pub fn new(schedule: Arc<Schedule>) -> Self {
        Self { record: Record::default(), schedule }
    }

    /// Returns the delta since the last call.
    pub fn take_record(&mut self) -> Record {
        self.record.keys.coalesce_runs();
        std::mem::take(&mut self.record)
    }
}
