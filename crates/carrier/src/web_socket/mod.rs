//! Sessions over WebSocket: each binary message holds one or more datagrams.

mod session;
mod stream;

pub use self::session::{ServerConfig, Session, SessionClosed};
