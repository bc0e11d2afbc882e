//! What a session needs of a publisher, a viewer or a call party.

use std::net::SocketAddr;
use std::time::Instant;

use anyhow::Result;
use blindrelay_client::{CarrierEvent, Error, OutgoingFrame, ReceivedFrame};
use serde::Serialize;

use crate::failure::FailureKind;
use crate::media::totals::Totals;
use crate::receipt::Receipt;

/// The name of the state after a call, and of a client's final state.
const ENDED_STATE_NAME: &str = "ended";
/// The name of the state of a call that has not been accepted.
pub const RINGING_STATE_NAME: &str = "ringing";
pub const STANDBY_STATE_NAME: &str = "standby";

/// A client's state in plain terms.
#[derive(Clone, Default, Serialize)]
pub struct State {
    #[serde(rename = "state")]
    pub name: &'static str,
    pub message: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub safety_code: Option<String>,
    /// The command's failure if this is the client's last state.
    #[serde(skip)]
    pub failure_kind: Option<FailureKind>,
    /// Whether the state shows that the client has reached the other end.
    #[serde(skip)]
    pub is_established: bool,
    /// Whether frames go to another recipient from now on, who must get none of the earlier live input.
    #[serde(skip)]
    pub has_new_recipient: bool,
    /// The viewers may have got the input up to this time from another publisher.
    #[serde(skip)]
    pub predecessor_end: Option<Instant>,
}

impl State {
    pub fn new(name: &'static str, message: impl ToString) -> Self {
        Self { name, message: message.to_string(), ..Self::default() }
    }

    pub fn established(name: &'static str, message: impl ToString) -> Self {
        Self { is_established: true, ..Self::new(name, message) }
    }

    pub fn ended(reason: impl ToString, failure_kind: Option<FailureKind>) -> Self {
        Self { failure_kind, ..Self::new(ENDED_STATE_NAME, reason) }
    }

    pub fn is_ended(&self) -> bool {
        self.name == ENDED_STATE_NAME
    }

    pub fn is_standby(&self) -> bool {
        self.name == STANDBY_STATE_NAME
    }
}

/// An event of any client.
pub enum Update {
    State(State),
    /// A reliable frame has a receipt.
    Frame(ReceivedFrame, Option<Receipt>),
    Gap {
        frame_count: u64,
    },
    KeyframeRequested,
    Carrier(CarrierEvent),
    Failover {
        reason: &'static str,
    },
    Bitrate {
        bits_per_second: u64,
    },
    AudioBitrate {
        bits_per_second: u64,
    },
    RelayChanged {
        address: SocketAddr,
    },
    /// An event of the SDK that no command shows.
    Unknown,
}

/// The accepted frames that the other parties of all calls have not confirmed.
#[derive(Clone, Copy, Default)]
pub struct UnconfirmedFrames {
    pub count: u64,
    /// The part of `count` that is data frames, or frames of a file.
    pub reliable_count: u64,
}

/// A publisher, viewer or call party.
pub trait Client {
    /// The error of a session that stops before any state with [`State::is_established`], if that is a failure.
    fn get_unreached_message(&self) -> Option<&'static str>;
    async fn next_update(&self) -> Option<Update>;
    async fn close(&self);

    /// Sends one frame, or the renditions of one picture. With a `capture_time` they are dropped if they are late.
    async fn send_frames(&self, _frames: Vec<OutgoingFrame>, _capture_time: Option<Instant>) -> Result<(), Error> {
        Err(Error::Closed)
    }

    /// Records `frames` of the input that are not offered to [`send_frames`](Self::send_frames).
    async fn skip_frames(&self, _frames: &[OutgoingFrame]) {}

    /// Tells viewers that the input no longer has `rendition`.
    async fn stop_rendition(&self, _rendition: u8) {}

    /// Ends the current call. A listener goes on listening.
    async fn hang_up(&self) {}

    /// Asks the other party of a call for a keyframe.
    async fn request_keyframe(&self) {}

    /// Returns whether the call of the latest [`next_update`](Self::next_update) has ended, although no update has said so.
    async fn has_call_ended(&self) -> bool {
        false
    }

    fn get_unconfirmed_frames(&self) -> UnconfirmedFrames {
        UnconfirmedFrames::default()
    }

    /// Waits at the end of the input until the accepted frames have arrived or count as undelivered.
    async fn wait_for_delivery(&self) {}

    /// Corrects `totals` for what has become of the frames that [`send_frames`](Self::send_frames) accepted.
    fn update_totals(&self, _totals: &mut Totals) {}

    /// Fails if [`close`](Self::close) did not deliver the end of the session, and no state reports that.
    fn check_end(&self) -> Result<()> {
        Ok(())
    }

    /// Is called twice a second if the session has a source.
    async fn handle_progress(&self, _totals: &Totals) {}
}
