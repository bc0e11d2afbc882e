//! Broadcasts: one publisher, whose viewers share generation secrets through a key tree.

mod backlog;
mod clock_requests;
mod compact_ticket;
mod context;
mod distributor;
mod hello_schedule;
mod key_sources;
mod key_stream;
mod limits;
mod offer;
mod origin;
mod outage_clock;
mod path;
mod question;
mod receiver;
mod schedule;
mod sender;
mod session;
mod share_source;
mod share_store;
mod signal;
mod subscription;

pub use context::{KeyStreamRequest, ReceiverEvent};
pub use distributor::{Distributor, HandshakeJob, HandshakeResult, SenderStats};
pub use key_stream::KeyStreamSender;
pub use limits::FRESHNESS_WINDOW;
pub use offer::{
    AcceptedSender, DistributorMessage, DistributorReport, Offer, OfferHandshake, OfferSession, SenderMessage,
};
pub use origin::StreamOrigin;
pub use path::SliceError;
pub use question::{QUESTION_INTERVAL, QuestionBatch, QuestionId, QuestionRequest, QuestionState, SealedQuestion};
pub use receiver::{Announcement, BroadcastReceiver, QuestionPath};
pub use sender::{BroadcastSender, SenderEvent};
pub use share_store::ShareStore;
pub use signal::{Refusal, split_hello};
