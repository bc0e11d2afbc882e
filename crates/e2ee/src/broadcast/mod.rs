//! Broadcasts: one publisher, whose viewers share generation secrets through a key tree.

mod backlog;
mod clock_requests;
mod compact_ticket;
mod context;
mod distributor;
mod hello_schedule;
mod limits;
mod path;
mod receiver;
mod schedule;
mod sender;
mod signal;
mod subscription;

pub use context::ReceiverEvent;
pub use distributor::{Distributor, HandshakeJob, HandshakeResult, SenderStats};
pub use limits::FRESHNESS_WINDOW;
pub use path::SliceError;
pub use receiver::{Announcement, BroadcastReceiver};
pub use sender::{BroadcastSender, SenderEvent};
pub use signal::{Refusal, split_hello};
