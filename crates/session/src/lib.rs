//! What clients and relays do over links.
//!
//! - [`message`] defines what they say to each other.
//! - [`Fanout`] caches a stream and feeds it to subscribed links.
//! - [`RelaySelector`] keeps links to healthy relays out of a list of candidates.
//! - [`StreamMonitor`] tells it which links deliver a stream.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod audience_summary;
mod fanout;
pub mod join;
mod keyframe_requests;
mod link_monitor;
mod link_role;
pub mod message;
pub mod receipt;
mod relay_selector;
mod stream_cache;
mod stream_monitor;
mod train;
pub mod viewer_sample;

pub use fanout::{Fanout, RenditionRequest, is_silent};
pub use keyframe_requests::KeyframeRequests;
pub use link_monitor::{FailoverReason, HEAVY_LOSS};
pub use link_role::LinkRole;
pub use message::MessageEndpoint;
pub use relay_selector::{Candidate, RelaySelector, SelectorEvent, SelectorRole, ZoneId};
pub use stream_cache::{Hold, get_cache_share};
pub use stream_monitor::{Delivery, StreamMonitor, VideoNeed};
pub use train::send_train;

/// The bytes per second from which a link starts when a call's video moves to it. Jitter slows the few short trains of
/// an idle link, and at their rate the replay would delay the live frames for about half a second.
pub const CALL_REPLAY_RATE: u32 = 600_000;
