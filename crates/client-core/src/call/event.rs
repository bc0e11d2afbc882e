//! What a call party reports.

use std::net::SocketAddr;

use blindrelay_e2ee::{self as e2ee, CallId, ReceivedFrame, SafetyCode, TransferId};
use blindrelay_proto::{InviteId, TrustError};

use crate::RelayFault;

/// Why a call has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum CallEnd {
    /// The application stopped the node.
    #[error("the call was stopped")]
    Stopped,
    /// The end-to-end session ended.
    #[error(transparent)]
    Session(e2ee::CallEnd),
    /// The party's own check of its invite or credential has failed.
    #[error("access was refused: {0}")]
    Refused(TrustError),
    /// The network interface to which the party was bound is gone.
    #[error("the network interface to which the call is bound is down or was removed")]
    InterfaceLost,
}

/// What a call party is doing.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum CallState {
    /// The party has started, and no relay has admitted it yet.
    Connecting,
    /// No relay serves the party. It keeps trying.
    NoRelay(RelayFault),
    /// A relay serves the party: a reporter is listening, or a source is dialing.
    Waiting,
    /// The relays that a source reaches report that the reporter is not listening. It keeps dialing.
    ReporterAbsent,
    /// The parties have authenticated each other, and the reporter has yet to accept the call. No media flows.
    Ringing {
        /// The invite that the source used.
        invite: InviteId,
        /// As in `Connected`.
        safety_code: SafetyCode,
    },
    /// Frames flow in both directions.
    Connected {
        /// The invite that the source used.
        invite: InviteId,
        /// Both parties see the same code unless someone is in the middle. It changes with every handshake.
        safety_code: SafetyCode,
    },
    /// The other party has been silent.
    Reconnecting,
    /// The call is over. A reporter then returns to `Waiting`, unless the node was stopped or refused.
    Ended(CallEnd),
}

/// What a call party reports.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum CallEvent {
    /// The state has changed.
    State(CallState),
    /// The SDK has changed between UDP and TCP, or failed to. The state machine itself never reports this.
    Carrier(crate::tunnel::CarrierEvent),
    /// Follows [`CallState::NoRelay`] if the party's [`RelayBudget`](super::RelayBudget) keeps it from trying other relays.
    RelayLimitReached {
        /// How many relays may learn the party's address.
        max_count: usize,
    },
    /// A reporter has a new call. All events up to the next `Ended` state belong to it.
    Incoming {
        /// Names the call.
        call: CallId,
        /// The invite that the source used.
        invite: InviteId,
    },
    /// The reporter has restarted, or has timed the call out, so the source is in a new call, possibly with another device.
    /// `Ringing` or `Connected` follows. The pending reliable frames are given up, and input from before must not be sent.
    Redialed {
        /// Names the new call.
        call: CallId,
    },
    /// A source has dialed while the reporter was in another call.
    BusyCaller {
        /// The invite that the source used.
        invite: InviteId,
    },
    /// The other party's next live frame, or the next frame of its default transfer. All are authentic and in the sender's order.
    Frame(ReceivedFrame),
    /// The next frame of one of the other party's transfers, except the default one.
    TransferFrame {
        /// As the other party has named it.
        transfer: TransferId,
        /// The frame.
        frame: ReceivedFrame,
    },
    /// Frames before the next one, or before the end of the call, are missing. The gap before a new handshake can follow
    /// the first frames after it.
    Gap {
        /// How many, over all tracks. If the other party has restarted, or was not heard at the end of the call, it is
        /// a lower bound, and may be 0.
        frame_count: u64,
    },
    /// The call has ended or has had a new handshake, and the other party did not accept some of the frames before that,
    /// or is not known to have. It has accepted all others.
    Unconfirmed {
        /// How many, over all tracks.
        frame_count: u64,
    },
    /// The other party, or a change of rendition, needs a keyframe.
    KeyframeRequested,
    /// The media rate to send: what the path to the other party carries.
    Bitrate {
        /// The estimate for the payloads of all tracks together.
        bits_per_second: u64,
    },
    /// The audio bitrate that fits the path together with its repair, from 8,000 to 32,000. Until the first event it is 32,000.
    /// It helps only if the encoder has a constant rate, and the padding is lowered to match.
    AudioBitrate {
        /// The rate of the payloads.
        bits_per_second: u64,
    },
    /// The call now passes through another relay.
    RelayChanged {
        /// The relay's address.
        address: SocketAddr,
    },
}

impl CallEvent {
    /// Returns the frame of a `Frame` or `TransferFrame` event.
    pub fn get_frame(&self) -> Option<&ReceivedFrame> {
        match self {
            Self::Frame(frame) | Self::TransferFrame { frame, .. } => Some(frame),
            _ => None,
        }
    }
}

/// Follows the events that an application has read, which may lag behind the party's current call.
#[derive(Clone, Copy, Debug, Default)]
pub struct PolledCalls {
    /// The call of the last `Incoming` or `Redialed` event.
    pub incoming: Option<CallId>,
    /// The call of the last `Connected` state.
    pub connected: Option<CallId>,
}

impl PolledCalls {
    /// Records that the application has read `event`.
    pub fn record_event(&mut self, event: &CallEvent) {
        match event {
            CallEvent::Incoming { call, .. } | CallEvent::Redialed { call } => self.incoming = Some(*call),
            CallEvent::State(CallState::Connected { .. }) => self.connected = self.incoming,
            _ => {}
        }
    }
}
