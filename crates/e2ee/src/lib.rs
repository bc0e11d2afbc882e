//! The end-to-end layer: handshakes, key distribution, and the sealing and acceptance of frames.
//!
//! [`BroadcastSender`], [`BroadcastReceiver`] and [`CallSession`] are state machines without I/O. Their signals
//! may be lost, duplicated or delayed. After any call, drain their `poll_*` methods; call `advance` at
//! `poll_timeout`. `docs/protocol-e2ee.md` specifies the formats.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod anchor;
mod audio_packet;
pub mod audit;
mod broadcast;
mod call;
mod channel;
mod epoch;
mod frame;
mod gap_counter;
mod layer_table;
mod opener;
mod output;
mod plaintext;
mod sealer;
mod wrap;

pub use audit::KeyLog;
pub use broadcast::{
    AcceptedSender, Announcement, BroadcastReceiver, BroadcastSender, Distributor, DistributorMessage,
    DistributorReport, FRESHNESS_WINDOW, HandshakeJob, HandshakeResult, KeyStreamRequest, KeyStreamSender, Offer,
    OfferHandshake, OfferSession, QUESTION_INTERVAL, QuestionBatch, QuestionId, QuestionPath, QuestionRequest,
    QuestionState, ReceiverEvent, Refusal, SealedQuestion, SenderEvent, SenderMessage, SenderStats, ShareStore,
    SliceError, StreamOrigin, split_hello,
};
pub use call::{
    AnswerMode, CallEnd, CallEvent, CallId, CallSession, KEEP_ALIVE_INTERVAL, OutputCheck, PathProposal, SafetyCode,
    TransferId, TransferProgress,
};
pub use frame::{BundleError, Frame, FrameDescription, OutgoingFrame, Position, ReceivedFrame, SealError};
pub use gap_counter::{Gap, MAX_KEYFRAME_WAIT};
pub use layer_table::LayerTable;
