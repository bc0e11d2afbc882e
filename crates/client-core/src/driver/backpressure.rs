//! When a driver passes media to its node. Input waits while the node is behind, and a live frame waits only briefly.

use std::time::Duration;

use blindrelay_proto::Now;

use super::driven::Driven;

/// Input waits while the node's backlog exceeds this.
pub const MAX_BACKLOG: Duration = Duration::from_millis(500);
/// A live frame is dropped above this age. It is not zero, because the burst of one keyframe can exceed
/// [`MAX_BACKLOG`] briefly on a link that is fast enough.
pub const MAX_LIVE_FRAME_AGE: Duration = Duration::from_millis(300);

/// Returns whether the driver may pass a frame to `node`. If not, it asks again after the node's next `advance`.
pub fn accepts_input(node: &impl Driven, now: Now) -> bool {
    node.get_send_backlog(now) <= MAX_BACKLOG
}

/// Like [`accepts_input`] for a live frame, which waits for no video that the node can still omit.
pub fn accepts_live_input(node: &impl Driven, now: Now) -> bool {
    node.get_live_backlog(now) <= MAX_BACKLOG
}

/// Returns whether the driver must drop a live frame that was captured `age` ago, which bounds the delay on a slow link.
pub fn is_live_frame_expired(age: Duration) -> bool {
    age > MAX_LIVE_FRAME_AGE
}
