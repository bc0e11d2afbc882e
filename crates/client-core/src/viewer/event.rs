//! What a viewer reports to its application.

use std::net::SocketAddr;

use blindrelay_e2ee::ReceivedFrame;
use blindrelay_proto::TrustError;
use blindrelay_session::FailoverReason;

use crate::audience::{BroadcastInfo, Caption, QuestionState};
use crate::relay_connection::RelayFault;

/// Why a viewer has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum ViewerEnd {
    /// The application left.
    #[error("you left the broadcast")]
    Left,
    /// The ticket is void: the subscriber was removed, or a replacement or a data loss has voided it.
    #[error(
        "an administrator removed you from this channel, or this ticket was replaced; if you are still a member, \
         ask for a new one"
    )]
    Removed,
    /// The release 0.1.0 issued the ticket after a removal, and no administrator has confirmed it.
    #[error(
        "the ticket is suspended, because an administrator once removed you from this channel; \
         an administrator can confirm it with `subscriber sync --yes`, or run `subscriber readmit`"
    )]
    Suspended,
    /// The ticket or its issuer's credential has expired.
    #[error("the ticket has expired")]
    Expired,
    /// Newer sessions of the same ticket reached its limit.
    #[error("the ticket is in use on too many other devices")]
    Replaced,
    /// The ticket is not accepted for another reason.
    #[error("the ticket was refused: {0}")]
    Refused(TrustError),
}

impl From<TrustError> for ViewerEnd {
    fn from(error: TrustError) -> Self {
        if error == TrustError::Expired { Self::Expired } else { Self::Refused(error) }
    }
}

/// What a viewer is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum ViewerState {
    /// No frame has arrived yet, or the publisher is sending and the viewer waits for a key or a keyframe.
    Connecting,
    /// Frames are arriving.
    Playing,
    /// The link is too slow for video. Any audio and data are arriving.
    AudioOnly,
    /// A relay answers, but the publisher is absent, idle or paused.
    Paused,
    /// The publisher has signed the end of its broadcast. Playback resumes with the channel's next publisher.
    BroadcastEnded,
    /// No relay answers.
    Reconnecting,
    /// No relay has served the viewer for a while. It keeps trying.
    NoRelay(RelayFault),
    /// The final state.
    Ended(ViewerEnd),
}

/// What a viewer reports.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum ViewerEvent {
    /// The next frame, authentic and in sender order.
    Frame(ReceivedFrame),
    /// The state has changed.
    State(ViewerState),
    /// The SDK has changed between UDP and TCP, or failed to. The state machine itself never reports this.
    Carrier(crate::tunnel::CarrierEvent),
    /// Frames before the next one are missing.
    Gap {
        /// How many, over all tracks of the rendition that is playing. After a change of publisher it is a lower
        /// bound and may be 0, because nobody knows how many frames a crashed publisher had sealed.
        frame_count: u64,
    },
    /// Only video is missing. The next picture is a keyframe or follows a `Gap`, so a decoder needs no action.
    VideoGap {
        /// How many video frames.
        frame_count: u64,
    },
    /// The title, the start time, whether viewers may ask, or the shown question has changed.
    Info(BroadcastInfo),
    /// A caption to show. It may precede its start, and overlap others.
    Caption(Caption),
    /// The state of this viewer's newest question has changed.
    Question(QuestionState),
    /// The viewer has left its relay. `RelayChanged` follows.
    Failover {
        /// Why.
        reason: FailoverReason,
    },
    /// The stream now arrives from another relay.
    RelayChanged {
        /// The relay's address.
        address: SocketAddr,
    },
}
