//! One hop of blindrelay: encrypted links over UDP, with erasure-coded repair and congestion control.
//!
//! An [`Endpoint`] holds the links of one socket.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod cipher;
mod config;
mod congestion;
mod endpoint;
mod features;
mod flow;
mod handshake;
mod link;
mod packet;
mod rate_limit;
mod resumption;
mod tap;

pub use config::{EndpointConfig, LinkConfig, TRAFFIC_CLASS_COUNT};
pub use congestion::{EgressDemands, MAX_NARROW_RATE, MediaDemand, SendPolicy, VideoLimit, ViewerRates};
pub use endpoint::{Endpoint, Event, LinkId};
pub use features::Features;
pub use flow::{Batch, BatchShape, Flow};
pub use handshake::{MAX_ANSWER_LENGTH, MAX_EXTENDED_ANSWER_LENGTH, RefusalHint, RetryPolicy, is_viewer_initiation};
pub use link::{BulkProgress, LinkStatus, MediaStatus, PacketCounts};
pub use packet::{LONG_DATAGRAM_LENGTH, get_steering};
pub use rate_limit::RateLimit;
pub use resumption::{
    MAX_RESUMPTION_TARGET_COUNT, ResumptionGrant, ResumptionProof, ResumptionTarget, ResumptionToken,
};
pub use tap::Tap;

/// The longest message that [`Endpoint::send_message`] accepts.
pub const MAX_MESSAGE_LENGTH: usize = 4 * 1024 * 1024;
/// The longest payload that [`Endpoint::send_datagram`] accepts.
pub const MAX_DATAGRAM_PAYLOAD_LENGTH: usize = 900;

/// Why input was discarded or a link was closed. Each is counted under its name in `snake_case`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
enum DropReason {
    MalformedDatagram,
    UnsupportedVersion,
    /// Version 1 has no message that could tell the initiator why it gets no answer.
    #[strum(serialize = "version_1_handshake")]
    Version1Handshake,
    NoCommonCipher,
    /// An authentic packet has a body or a signal of a later release.
    UnknownPacketBody,
    UnknownConnection,
    UnauthenticatedDatagram,
    ReplayedDatagram,
    UnexpectedHandshake,
    HandshakeRateExceeded,
    /// A viewer's initiation reached a full responder.
    HandshakeRefused,
    HandshakeExpired,
    LinkLimitReached,
    ReceiveBufferFull,
    MessageTooLong,
    SendQueueFull,
    MediaBlockSkipped,
    RetryBudgetExhausted,
    LinkTimeout,
    /// The peer has received packets that this side has not sent.
    LinkRolledBack,
}
