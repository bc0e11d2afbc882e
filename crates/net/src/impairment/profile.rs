//! The parameters of an emulated link.

use serde::{Deserialize, Serialize};

/// What enforces [`LinkProfile::bandwidth_kbps`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum QueueKind {
    /// A queue that drops what would wait longer than `queue_ms`.
    #[default]
    DropTail,
    /// A queue of `queue_ms` that CoDel (RFC 8289) manages.
    Codel,
    /// A token bucket of `bucket_bytes`, without a queue.
    Policer,
}

/// A `[link.NAME]` table of a scenario. The default is a clean link.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkProfile {
    /// The long-run share of datagrams that are lost.
    pub loss_percent: f64,
    /// Above 1, losses come in bursts of this mean number of datagrams (Gilbert model). Otherwise they are independent.
    pub mean_burst_length: f64,
    /// Above 0, losses come in outages of this mean duration. Excludes `mean_burst_length`.
    pub mean_burst_ms: f64,
    /// The round-trip time. Each direction adds half.
    pub rtt_ms: f64,
    /// The upper bound of a uniform extra delay, which keeps the order of datagrams.
    pub jitter_ms: f64,
    /// The share of datagrams that are held 10 ms longer, so that others pass them.
    pub reorder_percent: f64,
    /// The share of datagrams that arrive twice.
    pub duplicate_percent: f64,
    /// The rate of UDP payload through a bottleneck that precedes the loss. 0 is unlimited.
    pub bandwidth_kbps: f64,
    /// What enforces `bandwidth_kbps`.
    pub queue: QueueKind,
    /// The longest wait in the queue.
    pub queue_ms: f64,
    /// The size of a policer's bucket.
    pub bucket_bytes: f64,
    /// The whole number of bulk downloads that share the inbound bottleneck.
    pub competing_flow_count: f64,
    /// Larger IP packets are dropped. 0 is unlimited.
    pub mtu: f64,
    /// The share of the relays that are unreachable from the link. Only the testbed applies it.
    pub blocked_relay_percent: f64,
    /// The largest rate error of the monotonic clock of a client on the link. Only the simulator applies it.
    pub clock_rate_percent: f64,
}

impl Default for LinkProfile {
    fn default() -> Self {
        Self {
            loss_percent: 0.0,
            mean_burst_length: 0.0,
            mean_burst_ms: 0.0,
            rtt_ms: 0.0,
            jitter_ms: 0.0,
            reorder_percent: 0.0,
            duplicate_percent: 0.0,
            bandwidth_kbps: 0.0,
            queue: QueueKind::DropTail,
            queue_ms: 200.0,
            bucket_bytes: 0.0,
            competing_flow_count: 0.0,
            mtu: 0.0,
            blocked_relay_percent: 0.0,
            clock_rate_percent: 0.0,
        }
    }
}

/// Why a [`LinkProfile`] is invalid.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum ProfileError {
    /// A value is negative, too large or not a number.
    #[error("{key} is {value}, but must be between 0 and {maximum}")]
    OutOfRange {
        /// The name of the field.
        key: &'static str,
        /// Its value.
        value: f64,
        /// Its upper bound.
        maximum: f64,
    },
    /// Both burst models are selected.
    #[error("mean_burst_length and mean_burst_ms exclude each other")]
    ConflictingBurstModels,
    /// A key has no meaning without another.
    #[error("{key} needs {requirement}")]
    UnmetRequirement {
        /// The key that is set.
        key: &'static str,
        /// What is missing.
        requirement: &'static str,
    },
}

impl LinkProfile {
    /// Checks the range of every field.
    pub fn validate(&self) -> Result<(), ProfileError> {
        for (key, value, maximum) in [
            ("loss_percent", self.loss_percent, 100.0),
            ("mean_burst_length", self.mean_burst_length, 1e6),
            ("mean_burst_ms", self.mean_burst_ms, 1e6),
            ("rtt_ms", self.rtt_ms, 1e6),
            ("jitter_ms", self.jitter_ms, 1e6),
            ("reorder_percent", self.reorder_percent, 100.0),
            ("duplicate_percent", self.duplicate_percent, 100.0),
            ("bandwidth_kbps", self.bandwidth_kbps, 1e9),
            ("queue_ms", self.queue_ms, 1e6),
            ("bucket_bytes", self.bucket_bytes, 1e9),
            ("competing_flow_count", self.competing_flow_count, 100.0),
            ("mtu", self.mtu, 65_535.0),
            ("blocked_relay_percent", self.blocked_relay_percent, 100.0),
            ("clock_rate_percent", self.clock_rate_percent, 50.0),
        ] {
            if !(0.0..=maximum).contains(&value) {
                return Err(ProfileError::OutOfRange { key, value, maximum });
            }
        }
        if self.mean_burst_length > 1.0 && self.mean_burst_ms > 0.0 {
            return Err(ProfileError::ConflictingBurstModels);
        }
        let is_policer = self.queue == QueueKind::Policer;
        let is_unlimited = self.bandwidth_kbps == 0.0;
        let has_competing_flows = self.competing_flow_count > 0.0;
        for (is_unmet, key, requirement) in [
            (is_unlimited && self.queue != QueueKind::DropTail, "queue", "bandwidth_kbps"),
            (is_unlimited && has_competing_flows, "competing_flow_count", "bandwidth_kbps"),
            (self.bandwidth_kbps > 1e6 && has_competing_flows, "competing_flow_count", "bandwidth_kbps <= 1000000"),
            (self.competing_flow_count.fract() != 0.0, "competing_flow_count", "a whole number"),
            (is_policer && self.bucket_bytes == 0.0, "queue = \"policer\"", "bucket_bytes"),
            (!is_policer && self.bucket_bytes > 0.0, "bucket_bytes", "queue = \"policer\""),
        ] {
            if is_unmet {
                return Err(ProfileError::UnmetRequirement { key, requirement });
            }
        }
        Ok(())
    }

    /// Returns whether every datagram passes once and without delay.
    pub fn is_clean(&self) -> bool {
        Self { mean_burst_length: 0.0, mean_burst_ms: 0.0, ..*self } == Self::default()
    }
}
