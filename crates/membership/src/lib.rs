//! The HTTP service through which a members' site admits and removes the subscribers of one channel.
//!
//! It keeps all of its state in the roster, so any number of instances can run at once.

mod api;
mod error;
mod legacy;
mod members;
#[cfg(test)]
mod model;
mod planner;
mod record;
mod server;
mod tokens;

pub use self::api::Service;
pub use self::error::{ApiError, ErrorCode};
pub use self::members::{Member, Members, Outcome};
pub use self::planner::Operation;
pub use self::record::{EventTime, Status};
pub use self::server::{bind_listener, serve_connections};
pub use self::tokens::{TokenError, Tokens};
