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

/// The driver's evidence on whether the process was restored from a memory snapshot. A receiver calls it before every
/// step, with the time and with whether it has not run for 1 s. After a result of true, it skips all earlier frames.
pub type RestoreCheck = Box<dyn FnMut(Instant, bool) -> bool + Send>;

/// Returns whether the process may be a restored snapshot. Without a `check`, every suspension counts as a restore.
pub fn detect_restore(check: &mut Option<RestoreCheck>, now: Instant, is_suspension: bool) -> bool {
    check.as_mut().map_or(is_suspension, |check| check(now, is_suspension))
}
