//! Reliable frames: they reach the peer's application once and in order, or their sender learns that they may not have.
//!
//! The frames of all transfers are cut into the numbered segments of one stream. Each segment is sealed as an ordinary
//! data frame, so it expires like any other. A lost one is sealed again under a new counter, in any session of the call.

mod endpoint;
mod format;
mod pacer;
mod receiver;
mod send_queue;
mod sender;
mod window;

pub use self::endpoint::TransferEndpoint;
pub use self::format::TransferId;
pub use self::receiver::TransferReceiver;
pub use self::sender::TransferProgress;
