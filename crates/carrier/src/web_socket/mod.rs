//! Sessions over WebSocket: each binary message holds one or more datagrams.

mod hello;
mod session;
mod stream;

pub use self::session::{ReadState, ServerConfig, Session, SessionClosed};
