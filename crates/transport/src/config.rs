//! The settings of endpoints and links.

use std::time::Duration;

use blindrelay_proto::Identity;

use crate::Features;

/// The number of values of [`LinkConfig::traffic_class`].
pub const TRAFFIC_CLASS_COUNT: usize = 3;

/// The settings of an [`Endpoint`](crate::Endpoint).
#[derive(Clone, Debug)]
pub struct EndpointConfig {
    /// With an identity the endpoint accepts links.
    pub identity: Option<Identity>,
    /// Initiations are dropped while the endpoint has this many links, unfinished ones included.
    pub max_link_count: usize,
    /// The steering byte that brings a packet to this endpoint's socket.
    pub steering: u8,
    /// The most UDP payload bytes per second that all links send together. Batched links lose layers first.
    pub max_egress_rate: Option<f64>,
    /// What the endpoint offers in its handshakes.
    pub features: Features,
}

impl Default for EndpointConfig {
    fn default() -> Self {
        Self {
            identity: None,
            max_link_count: 65_536,
            steering: 0,
            max_egress_rate: None,
            features: Features::SUPPORTED,
        }
    }
}

/// How a link trades delay against bytes and sends on its media flow.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkConfig {
    /// The link's bytes are counted under this index, which is below [`TRAFFIC_CLASS_COUNT`].
    pub traffic_class: usize,
    /// Whether the link is one of many. Its send interval then follows the endpoint's load, its redundancy has a bound
    /// in bytes, and it gives way first in the endpoint's budget.
    pub is_batched: bool,
    /// Whether the link keeps its layers under a budget that the endpoint has learned, because many others depend on it.
    pub is_protected: bool,
    /// Whether both ends send media that cannot wait for repair. The link then keeps its
    /// redundancy while an overload of its endpoint does not reach it.
    pub is_interactive: bool,
    /// The link closes after this much silence.
    pub idle_timeout: Duration,
    /// A receiver waits for a missing media block for this long, or for four round trips if that is longer.
    pub min_repair_timeout: Duration,
    /// The same for media with data frames, which no later frame replaces.
    pub min_data_repair_timeout: Duration,
    /// Whether those round trips include the queue delay. Waiting out a queue is futile if late media is rejected.
    pub waits_for_queue: bool,
    /// The accepted probability that a media block's first burst does not decode, while rate and CPU allow.
    pub failure_target: f64,
    /// The layer falls when the queue delay, plus the backlog that would remain after `catch_up_duration`, exceeds this.
    pub max_lag: Duration,
    /// The time that the spare rate gets to drain a backlog.
    pub catch_up_duration: Duration,
}

impl LinkConfig {
    /// The configuration of a new link. Nearly every block decodes at once.
    pub const DEFAULT: Self = Self {
        traffic_class: 0,
        is_batched: false,
        is_protected: true,
        is_interactive: false,
        idle_timeout: Duration::from_secs(10),
        min_repair_timeout: Duration::from_secs(1),
        min_data_repair_timeout: Duration::from_secs(1),
        waits_for_queue: true,
        failure_target: 0.002,
        max_lag: Duration::from_millis(500),
        catch_up_duration: Duration::from_secs(8),
    };
}
