//! Detects that a receiver has not run for a while. It may then be a restored memory snapshot.

use std::time::Duration;

use blindrelay_proto::Instant;

/// A shorter interval between two runs of a node is a scheduling stall, after which it accepts the delayed frames.
const MIN_SUSPENSION: Duration = Duration::from_secs(1);
/// A node whose timer is overdue by less than this was only idle.
const MIN_TIMER_DELAY: Duration = Duration::from_millis(200);

/// Returns whether a node that last ran at `last_run` was suspended until `now`. `poll_timeout` returns its timer.
pub fn was_suspended(now: Instant, last_run: Option<Instant>, poll_timeout: impl FnOnce() -> Option<Instant>) -> bool {
    last_run.is_some_and(|time| now - time >= MIN_SUSPENSION)
        && poll_timeout().is_some_and(|deadline| now - deadline >= MIN_TIMER_DELAY)
}
