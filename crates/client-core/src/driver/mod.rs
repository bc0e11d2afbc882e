//! The rules that every driver of a client applies: backpressure, the expiry of live frames, and the shutdown.
//!
//! A driver supplies the clock, the sockets and the threads. The SDK, the web player and the testbed each have one.

mod backpressure;
mod clients;
mod driven;
mod shutdown;

pub use backpressure::{MAX_BACKLOG, MAX_LIVE_FRAME_AGE, accepts_input, accepts_live_input, is_live_frame_expired};
pub use driven::{Command, Driven, Job};
pub use shutdown::Shutdown;
