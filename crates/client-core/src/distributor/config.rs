//! What a key distributor is given, and what it reports.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_e2ee::{KeyLog, SenderStats};
use blindrelay_proto::{DistributorId, Signer, StreamId, Trust};

/// The settings of a [`DistributorNode`](crate::DistributorNode).
#[derive(Clone)]
pub struct DistributorConfig {
    /// The distributor's credential. The manifest lists its keys.
    pub signer: Signer,
    /// The organization's key and the manifest.
    pub trust: Trust,
    /// Receives every key. Only the testbed's promise checker sets it.
    pub audit: Option<Arc<dyn KeyLog>>,
}

impl DistributorConfig {
    pub(super) fn get_id(&self) -> DistributorId {
        DistributorId::for_key(&self.signer.identity.public().signing)
    }
}

/// Why a key distributor cannot pass a channel's keys on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[non_exhaustive]
pub enum ChannelFault {
    /// No relay has taken the key stream for 2.5 s.
    NoRelay,
    /// No majority of the roster has answered for 2.5 s.
    NoRoster,
}

/// A key distributor's gauges and totals of one channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct ChannelStatus {
    /// The channel.
    pub channel: StreamId,
    /// The relay that takes the key stream.
    pub relay: Option<SocketAddr>,
    /// The sessions, queued hellos and key updates.
    pub audience: SenderStats,
    /// How long the oldest unanswered hellos have waited, here and at relays.
    pub admission_delay: Duration,
    /// The age of the newest answer of a roster majority. Without a new one, no share is released.
    pub roster_view_age: Option<Duration>,
    /// `None` while the channel is served, and while another instance of this distributor serves it.
    pub fault: Option<ChannelFault>,
}
