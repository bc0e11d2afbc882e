//! What a publisher reports to its application.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_e2ee::SenderStats;
use blindrelay_proto::TrustError;
use blindrelay_roster::Refusal as RosterRefusal;
use blindrelay_transport::LinkStatus;

use crate::audience::AudienceSummary;

/// After a restart, this many viewers need about 3 s for their handshakes on an uplink of 5 Mbit/s.
const MAX_EMBEDDED_SESSION_COUNT: usize = 2000;
/// The bound of P5 on a join.
const MAX_ADMISSION_DELAY: Duration = Duration::from_secs(3);
/// Fewer joiners wait for the roster or a relay, and not for room on the uplink.
const MIN_QUEUED_HANDSHAKE_COUNT: usize = 100;
/// An input that can wait keeps the backlog near 0.5 s, and a full window counts as slightly more.
const MAX_HEALTHY_BACKLOG: Duration = Duration::from_millis(750);
/// The bound of P5 on the loss.
const MAX_HEALTHY_LOSS: f64 = 0.2;

/// Why a publisher has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum PublisherEnd {
    /// The application stopped it.
    #[error("the broadcast was stopped")]
    Stopped,
    /// A newer incarnation exists.
    #[error("another publisher has taken over the channel")]
    Superseded,
    /// The credential is not accepted.
    #[error("the publisher's credential was refused: {0}")]
    Refused(TrustError),
    /// The roster does not register the incarnation.
    #[error("the roster refused the publisher: {0}")]
    NotRegistered(RosterRefusal),
}

/// What a publisher is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum PublisherState {
    /// It waits for the roster and a relay.
    Starting,
    /// It seals frames.
    Live,
    /// It has no fresh view of the roster, or no key that has reached a relay in time, so it refuses frames.
    Paused,
    /// No relay has taken the stream for 2 s, so its frames reach nobody.
    Unreachable,
    /// It waits for the channel's publisher to fail, and refuses frames until then.
    Standby,
    /// The final state.
    Ended(PublisherEnd),
}

/// What a publisher reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum PublisherEvent {
    /// The state has changed.
    State(PublisherState),
    /// The SDK has changed between UDP and TCP, or failed to. The state machine itself never reports this.
    Carrier(crate::tunnel::CarrierEvent),
    /// The previous publisher was still sending frames after this one had started, so viewers may have the input that has
    /// waited since then. It precedes [`PublisherState::Live`].
    LivePredecessorReplaced {
        /// The previous publisher has sent no frame within this time.
        silence: Duration,
    },
    /// A joiner needs a keyframe, or video that the uplink could not carry can resume at one.
    KeyframeRequested,
    /// `take_question` has one more question.
    QuestionArrived,
    /// A relay has confirmed a frame with a caption.
    CaptionSent {
        /// What `send_caption` has returned.
        id: u64,
    },
    /// A caption has ended, and no relay has confirmed a frame with it.
    CaptionExpired {
        /// What `send_caption` has returned.
        id: u64,
    },
    /// The media that the link to the relay carries. Until the media has filled a token-bucket shaper, it can be too high.
    Bitrate {
        /// The estimate for the payloads of all tracks together.
        bits_per_second: u64,
    },
}

/// The frames that the application has passed to a publisher. Each is in exactly one of `frame_count`,
/// `refused_frame_count` and `dropped_rendition_frame_count`, and each sealed one is delivered, undelivered or pending.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct InputStats {
    /// Frames that were sealed.
    pub frame_count: u64,
    /// The total length of their payloads.
    pub byte_count: u64,
    /// Frames that were refused, for example during a pause.
    pub refused_frame_count: u64,
    /// Frames that were not sealed because the uplink has no room for their rendition.
    pub dropped_rendition_frame_count: u64,
    /// Sealed frames whose arrival a relay has confirmed, and whose key every viewer could get.
    pub delivered_frame_count: u64,
    /// Sealed frames that the relay has reported as missing, or that were not delivered within 9 s or before the end.
    pub undelivered_frame_count: u64,
    /// Sealed frames that are neither yet.
    pub pending_frame_count: u64,
    /// Whether the broadcast was stopped, and no relay has confirmed the signed notice of its end.
    pub has_unconfirmed_end: bool,
}

/// How well a publisher's link carries its input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
pub enum UplinkHealth {
    /// It carries everything.
    Good,
    /// It omits some renditions, or loses over a fifth of its packets.
    Limited,
    /// It omits all video, or delays the audio.
    Poor,
}

impl UplinkHealth {
    /// Judges the link with `status`, on which live input waits for `input_backlog`.
    pub(super) fn assess(status: &LinkStatus, input_backlog: Duration) -> Self {
        if (status.is_congested && status.max_layer == 0) || input_backlog > MAX_HEALTHY_BACKLOG {
            Self::Poor
        } else if status.is_congested || status.total_loss > MAX_HEALTHY_LOSS {
            Self::Limited
        } else {
            Self::Good
        }
    }
}

/// A publisher's link to its ingest relay.
#[derive(Clone, Copy, Debug, PartialEq)]
#[non_exhaustive]
pub struct UplinkStatus {
    /// The relay's address.
    pub relay: SocketAddr,
    /// The link carries at least this much, including headers and repair.
    pub capacity_bits_per_second: u64,
    /// The share of sent packets that the path loses, from 0 to 1.
    pub loss: f64,
    /// The smoothed round trip.
    pub round_trip: Duration,
    /// How long the link needs for the frames that it has not sent.
    pub backlog: Duration,
    /// What these values mean for viewers.
    pub health: UplinkHealth,
}

/// A publisher's gauges and totals, for monitoring.
#[derive(Clone, Copy, Debug, PartialEq)]
#[non_exhaustive]
pub struct PublisherStatus {
    /// The newest state.
    pub state: PublisherState,
    /// Totals since the publisher's start.
    pub input: InputStats,
    /// The UDP payload bytes that were sent to relays since the publisher's start.
    pub sent_byte_count: u64,
    /// `None` without an ingest relay.
    pub uplink: Option<UplinkStatus>,
    /// The sessions, queued hellos and keys of the current incarnation.
    pub audience: SenderStats,
    /// All viewers, as the relays count them. `None` until a relay has answered.
    pub audience_summary: Option<AudienceSummary>,
    /// The questions that wait at distributors, while the publisher accepts questions.
    pub queued_question_count: u64,
    /// The external key distributors that pass the keys on. Their viewers are not in `audience`.
    pub distributor_count: usize,
    /// How long the oldest unanswered hellos have waited, here and at relays.
    pub admission_delay: Duration,
    /// The age of the newest answer of a roster majority. The publisher pauses at 2.5 s.
    pub roster_view_age: Option<Duration>,
}

impl PublisherStatus {
    /// Returns whether the publisher admits more viewers itself than can join, or return after a restart, within 3 s.
    pub fn needs_distributors(&self) -> bool {
        let SenderStats { session_count, unconfirmed_count, pending_handshake_count, .. } = self.audience;
        let total_count = session_count + unconfirmed_count + pending_handshake_count;
        total_count > MAX_EMBEDDED_SESSION_COUNT
            || (self.state == PublisherState::Live
                && self.admission_delay > MAX_ADMISSION_DELAY
                && total_count >= MIN_QUEUED_HANDSHAKE_COUNT)
    }
}

#[test]
fn large_or_queued_audience_needs_distributors() {
    for (session_count, delay_s, expected) in [(2000, 0, false), (2001, 0, true), (500, 4, true), (5, 4, false)] {
        let mut status = PublisherStatus {
            state: PublisherState::Live,
            input: InputStats::default(),
            sent_byte_count: 0,
            uplink: None,
            audience: SenderStats::default(),
            audience_summary: None,
            queued_question_count: 0,
            distributor_count: 0,
            admission_delay: Duration::from_secs(delay_s),
            roster_view_age: None,
        };
        status.audience.session_count = session_count;
        assert_eq!(status.needs_distributors(), expected, "{status:?}");
    }
}
