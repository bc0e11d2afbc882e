//! The time limits that senders, distributors and viewers must agree on.

use std::time::Duration;

use blindrelay_proto::time::MIN_CLOCK_RATE;

/// A viewer rejects a frame that may be older than this (I7).
pub const FRESHNESS_WINDOW: Duration = Duration::from_secs(10);
/// How long a frame waits at a viewer for its key. With external distributors it waits for `FRESHNESS_WINDOW`.
pub const MAX_KEY_WAIT: Duration = Duration::from_secs(5);
/// A generation is valid for this long after the newest roster view that preceded its freezing.
pub const VALIDITY: Duration = blindrelay_proto::timeouts::VIEW_LEASE;
// The slowest clock still ends a generation within the 3 s of P3.
const _: () = assert!(VALIDITY.as_secs_f64() / MIN_CLOCK_RATE < 3.0);
