//! The reasons for leaving a relay.

/// Why a client or a relay has left a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "failover_")]
#[non_exhaustive]
pub enum FailoverReason {
    /// No packet arrived, or none reached the relay, although the link sent pings.
    Silence,
    /// The relay closed the link, or it timed out.
    Closed,
    /// The relay answered pings, but delivered nothing new.
    Stall,
    /// The link lost far more packets than that to another relay.
    Loss,
    /// The round trip was far longer than that to another relay.
    Delay,
    /// The stream arrived much later than through another relay.
    Lag,
    /// The relay omitted a layer that another relay delivered.
    MissingLayer,
    /// The relay delivered only a small share of the frames.
    WithheldFrames,
    /// The relay delivered bundles without their key updates.
    WithheldKeys,
    /// Requests through the relay got no reply.
    WithheldSignals,
    /// The relay sent a message that failed verification.
    InvalidData,
    /// The relay refused the link.
    Refused,
    /// The relay is shutting down.
    Draining,
    /// The relay asked for a move to one with less load.
    Rebalance,
    /// A relay of the own zone, or of a better rank, became available.
    Preference,
    /// The manifest no longer lists the relay.
    Unlisted,
}

impl FailoverReason {
    /// Returns whether the relay served without a fault until the move, which therefore loses no frame.
    pub fn is_planned(self) -> bool {
        matches!(self, Self::Draining | Self::Rebalance | Self::Preference | Self::Unlisted)
    }

    /// Returns the name in `snake_case`. A counter of failovers has this name after `failover_`.
    pub fn name(self) -> &'static str {
        <&str>::from(self).trim_start_matches("failover_")
    }
}
