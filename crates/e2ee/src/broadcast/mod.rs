//! Broadcasts: one publisher, whose viewers share generation secrets through a key tree.

mod backlog;
mod clock_requests;
mod compact_ticket;
mod handshake;
mod hello_schedule;
mod hello_table;
mod path;
mod receiver;
mod schedule;
mod sender;
mod sessions;
mod signal;
mod subscription;
mod tree;

pub use handshake::{HandshakeJob, HandshakeResult};
pub use path::SliceError;
pub use receiver::{Announcement, BroadcastReceiver, ReceiverEvent};
pub use sender::{BroadcastSender, SenderEvent, SenderStats};
pub use signal::{Refusal, split_hello};
pub use subscription::FRESHNESS_WINDOW;
