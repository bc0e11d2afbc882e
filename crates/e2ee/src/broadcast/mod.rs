//! Broadcasts: one publisher, whose viewers share generation secrets through a key tree.

mod admission;
mod backlog;
mod handshake;
mod path;
mod receiver;
mod schedule;
mod sender;
mod sessions;
mod signal;
mod signature_cache;
mod subscription;
mod tree;

pub use handshake::{HandshakeJob, HandshakeResult};
pub use path::SliceError;
pub use receiver::{BroadcastReceiver, ReceiverEvent};
pub use sender::{BroadcastSender, SenderEvent, SenderStats};
pub use signal::Refusal;
pub use signature_cache::SignatureCache;
