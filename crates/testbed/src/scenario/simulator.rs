//! The `[simulator]` table: faults that only `sim` can inject.

use std::ops::Range;
use std::time::Duration;

use serde::Deserialize;

use super::Cluster;
use super::number::deserialize_integer;
use super::validate::{MAX_DURATION_S, check_range};

/// The `[simulator]` table. The default has no faults.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Simulator {
    /// Each node's monotonic clock has its own origin, and runs fast or slow by up to this rate.
    #[serde(deserialize_with = "deserialize_integer")]
    pub max_drift_ppm: u32,
    /// Each node's wall clock repeatedly steps to a value that is wrong by up to this much, in either direction.
    #[serde(deserialize_with = "deserialize_integer")]
    pub max_wall_step_s: u32,
    /// Whether a killed roster node also loses the writes that it has not synced.
    pub is_kill_power_loss: bool,
    /// Whether a restarted publisher replaces its standby at once, and exits when it is superseded, as `publish` does.
    pub is_restart_immediate: bool,
    /// Hostile relays.
    pub control_faults: Vec<ControlFaultPeriod>,
    /// Second instances of key distributors.
    pub duplicates: Vec<DuplicatePeriod>,
    /// Servers on overloaded machines.
    pub stalls: Vec<StallPeriod>,
    /// Whether the run fails unless every client plays 5 s before its end.
    pub requires_recovery: bool,
    /// The one link that connects a zone's relays and clients to everything else.
    pub zone_link: Option<ZoneLink>,
    /// A relay thread's work takes this many times as long as on a server core. With 0 it takes no time.
    #[serde(deserialize_with = "deserialize_integer")]
    pub relay_slowdown: u32,
    /// Relay threads that share their CPUs with other processes. It needs `relay_slowdown`.
    pub cpu_shares: Vec<CpuSharePeriod>,
    /// The viewers' handshakes that a publisher's threads compute in a second. With 0 they take no time.
    #[serde(deserialize_with = "deserialize_integer")]
    pub publisher_handshakes_per_s: u32,
}

/// The limits of each direction of a zone's link.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ZoneLink {
    /// The limit on UDP payload.
    pub bandwidth_kbps: f64,
    /// The limit on datagrams.
    pub datagrams_per_s: f64,
    /// A datagram that would wait longer is dropped.
    pub queue_ms: f64,
}

/// A period in which a relay manipulates the control messages and key updates that it sends.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ControlFaultPeriod {
    /// The index of the relay.
    #[serde(deserialize_with = "deserialize_integer")]
    pub relay: u32,
    /// When the period starts.
    pub at_s: f64,
    /// Its length.
    pub duration_s: f64,
    /// The share that the relay withholds.
    pub drop_percent: f64,
    /// The share that it alters.
    pub alter_percent: f64,
    /// The share that it replays.
    pub replay_percent: f64,
}

/// A period in which two instances of a key distributor run. The new one takes the listed address, and the old one goes
/// on at another, with its sessions and links, until it is killed at the end.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DuplicatePeriod {
    /// The index of the distributor.
    #[serde(deserialize_with = "deserialize_integer")]
    pub distributor: u32,
    /// When the period starts.
    pub at_s: f64,
    /// Its length.
    pub duration_s: f64,
}

/// A period in which servers get only a part of the CPU time: each alternates at random between running and stalling.
/// Unlike a pause, it exempts nobody from a promise.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StallPeriod {
    /// The indices of the relays.
    pub relays: Vec<u32>,
    /// The indices of the roster nodes.
    pub roster_nodes: Vec<u32>,
    /// The indices of the key distributors.
    pub distributors: Vec<u32>,
    /// When the period starts.
    pub at_s: f64,
    /// Its length.
    pub duration_s: f64,
    /// A stall lasts between 0 and this time.
    pub max_stall_ms: f64,
    /// A server runs between 0 and this time between two stalls.
    pub max_run_ms: f64,
}

/// A period in which each thread of some relays gets at most a share of a CPU. As under a fair scheduler or a quota, a
/// thread that needs less runs without delay.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CpuSharePeriod {
    /// The indices of the relays.
    pub relays: Vec<u32>,
    /// When the period starts.
    pub at_s: f64,
    /// Its length.
    pub duration_s: f64,
    /// The share.
    pub percent: f64,
    /// The CPU time that a thread may use at once, before it waits for its share of that time.
    pub slice_ms: f64,
}

/// What a hostile relay does to the control messages and key updates that it sends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ControlFault {
    /// The share of messages that it withholds.
    pub drop_percent: f64,
    /// The share of messages in which it flips a bit.
    pub alter_percent: f64,
    /// The share of messages that it follows with an earlier message of the same link.
    pub replay_percent: f64,
}

impl ControlFaultPeriod {
    /// Returns the period in run time.
    pub fn get_period(&self) -> Range<Duration> {
        Duration::from_secs_f64(self.at_s)..Duration::from_secs_f64(self.at_s + self.duration_s)
    }

    /// Returns what the relay does.
    pub fn get_fault(&self) -> ControlFault {
        let Self { drop_percent, alter_percent, replay_percent, .. } = *self;
        ControlFault { drop_percent, alter_percent, replay_percent }
    }
}

impl Simulator {
    pub(super) fn validate(&self, cluster: &Cluster) -> Result<(), String> {
        let Cluster { relay_count, roster_count, distributor_count, .. } = *cluster;
        check_range("max_drift_ppm", self.max_drift_ppm, 0.0, 500_000.0)?;
        check_range("relay_slowdown", self.relay_slowdown, 0.0, 1000.0)?;
        if let Some(link) = &self.zone_link {
            check_range("zone_link.bandwidth_kbps", link.bandwidth_kbps, 1.0, f64::MAX)?;
            check_range("zone_link.datagrams_per_s", link.datagrams_per_s, 1.0, f64::MAX)?;
            check_range("zone_link.queue_ms", link.queue_ms, 0.0, MAX_DURATION_S)?;
        }
        for period in &self.duplicates {
            check_range("distributor", period.distributor, 0.0, f64::from(distributor_count) - 1.0)?;
            check_range("at_s", period.at_s, 0.0, MAX_DURATION_S)?;
            check_range("duration_s", period.duration_s, 0.0, MAX_DURATION_S)?;
        }
        for period in &self.stalls {
            for (key, indices, count) in [
                ("relays", &period.relays, relay_count),
                ("roster_nodes", &period.roster_nodes, roster_count),
                ("distributors", &period.distributors, distributor_count),
            ] {
                indices.iter().try_for_each(|index| check_range(key, *index, 0.0, f64::from(count) - 1.0))?;
            }
            check_range("at_s", period.at_s, 0.0, MAX_DURATION_S)?;
            check_range("duration_s", period.duration_s, 0.0, MAX_DURATION_S)?;
            check_range("max_stall_ms", period.max_stall_ms, 1.0, MAX_DURATION_S)?;
            check_range("max_run_ms", period.max_run_ms, 1.0, MAX_DURATION_S)?;
        }
        for period in &self.cpu_shares {
            check_range("relay_slowdown", self.relay_slowdown, 1.0, f64::MAX)?;
            let max_index = f64::from(relay_count) - 1.0;
            period.relays.iter().try_for_each(|index| check_range("relays", *index, 0.0, max_index))?;
            check_range("at_s", period.at_s, 0.0, MAX_DURATION_S)?;
            check_range("duration_s", period.duration_s, 0.0, MAX_DURATION_S)?;
            check_range("percent", period.percent, 1.0, 100.0)?;
            check_range("slice_ms", period.slice_ms, 1.0, 10_000.0)?;
        }
        for fault in &self.control_faults {
            check_range("relay", fault.relay, 0.0, f64::from(relay_count - 1))?;
            check_range("at_s", fault.at_s, 0.0, MAX_DURATION_S)?;
            check_range("duration_s", fault.duration_s, 0.0, MAX_DURATION_S)?;
            check_range("drop_percent", fault.drop_percent, 0.0, 100.0)?;
            check_range("alter_percent", fault.alter_percent, 0.0, 100.0)?;
            check_range("replay_percent", fault.replay_percent, 0.0, 100.0)?;
        }
        Ok(())
    }
}
