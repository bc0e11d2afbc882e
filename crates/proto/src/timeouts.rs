//! The intervals at which peers send, and the failover timeouts that follow from them.
//!
//! The timeouts rise from the publisher to the viewer, so a fault is repaired next to its cause before the nodes
//! below it react. Each user adds a multiple of its link's round trip.

use std::time::Duration;

const BUNDLE_INTERVAL_MS: u64 = 40;
const HEARTBEAT_INTERVAL_MS: u64 = 200;
const MAX_SEND_INTERVAL_MS: u64 = 200;
const PING_INTERVAL_MS: u64 = 40;

/// A publisher finishes a bundle at this interval, or sooner on a fast link.
pub const BUNDLE_INTERVAL: Duration = Duration::from_millis(BUNDLE_INTERVAL_MS);
/// An idle or paused publisher sends an empty bundle at this interval.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(HEARTBEAT_INTERVAL_MS);
/// The longest interval between two batches to a viewer.
pub const MAX_SEND_INTERVAL: Duration = Duration::from_millis(MAX_SEND_INTERVAL_MS);
/// An unanswered ping is repeated at this interval.
pub const PING_INTERVAL: Duration = Duration::from_millis(PING_INTERVAL_MS);

/// A publisher seals frames for this long after its view time of the roster.
pub const VIEW_LEASE: Duration = Duration::from_millis(2500);

/// The silence before the first ping on a link that carries every bundle without batching.
pub const FAST_PING_DELAY: Duration = Duration::from_millis(BUNDLE_INTERVAL_MS * 7 / 4);
/// The silence before the first ping on a viewer's link or a standby link.
pub const SLOW_PING_DELAY: Duration = Duration::from_millis(MAX_SEND_INTERVAL_MS + BUNDLE_INTERVAL_MS / 2);
/// The same on a call's bridged standby link, while the current link is heard.
pub const STANDBY_PING_DELAY: Duration = Duration::from_millis(1500);
/// The same on the spare link of a viewer near its relay. It leaves a viewer's idle timeout 2 s for the answer to a hello.
pub const SPARE_PING_DELAY: Duration = Duration::from_secs(3);
/// The longest bundle interval that a publisher grants its ingest relay. Heartbeats are further apart.
pub const MAX_REQUESTED_BUNDLE_INTERVAL: Duration = Duration::from_millis(HEARTBEAT_INTERVAL_MS - BUNDLE_INTERVAL_MS);
/// A worker that is still too busy at `MAX_SEND_INTERVAL` lengthens the interval by up to this much.
pub const MAX_INTERVAL_STRETCH: Duration = Duration::from_millis(MAX_SEND_INTERVAL_MS / 2);
/// A viewer adds up to this much to `SLOW_PING_DELAY` while its path is overloaded.
pub const MAX_PING_ALLOWANCE: Duration = MAX_INTERVAL_STRETCH.saturating_mul(2);
/// A link is silent once its first ping is this old, which allows for a second one.
pub const PING_TIMEOUT: Duration = Duration::from_millis(PING_INTERVAL_MS * 5 / 4);
/// The round trip lengthens the timeout for silence by at most this. On a longer link, a relay that was alive
/// answers before the handshake with another relay ends, so an early suspicion costs only that handshake.
pub const MAX_SILENCE_ALLOWANCE: Duration = Duration::from_millis(MAX_SEND_INTERVAL_MS);

/// A link reports the media that it has received at this interval, and anything else at once.
pub const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// A link whose packets have not been reported for this long sends pings.
pub const REPORT_TIMEOUT: Duration = REPORT_INTERVAL.saturating_add(BUNDLE_INTERVAL);

/// Without a new bundle for this long, a relay takes the stream from any neighbor that offers it.
pub const SOURCE_TIMEOUT: Duration = Duration::from_millis(HEARTBEAT_INTERVAL_MS + 3 * PING_INTERVAL_MS);
/// Without a new bundle for this long, a relay tries another parent and tells its viewers.
pub const RELAY_STALL_TIMEOUT: Duration = SOURCE_TIMEOUT.saturating_add(Duration::from_millis(3 * PING_INTERVAL_MS));
/// Without a new bundle for this long, a viewer tries another relay.
pub const VIEWER_STALL_TIMEOUT: Duration = RELAY_STALL_TIMEOUT.saturating_add(MAX_SEND_INTERVAL);

/// A roster node that has not heard a channel's publisher for this long tells the channel's key distributors.
pub const PUBLISHER_SILENCE_TIMEOUT: Duration = Duration::from_millis(HEARTBEAT_INTERVAL_MS * 2);
/// A relay passes a distributor's statements of a publisher's outage to viewers at this interval.
pub const OUTAGE_NOTICE_INTERVAL: Duration = Duration::from_millis(HEARTBEAT_INTERVAL_MS * 3);

/// Without a reply to a request for this long, a relay tries another source.
pub const RELAY_WITHHOLDING_TIMEOUT: Duration = RELAY_STALL_TIMEOUT.saturating_add(HEARTBEAT_INTERVAL);
/// Without the key of a bundle for this long, a viewer tries another relay.
pub const VIEWER_KEY_TIMEOUT: Duration = RELAY_WITHHOLDING_TIMEOUT.saturating_add(BUNDLE_INTERVAL.saturating_mul(2));
/// Without an admission for this long, a viewer tries another relay.
pub const VIEWER_WITHHOLDING_TIMEOUT: Duration =
    RELAY_WITHHOLDING_TIMEOUT.saturating_add(MAX_SEND_INTERVAL.saturating_mul(2));

/// A subscriber that gets nothing repeats its requests at this interval, because a faulty peer may have lost one.
pub const REPEAT_INTERVAL: Duration = Duration::from_secs(1);

/// A hop of a call drops its backlog of audio once a bundle is this late. A receiver accepts frames for 2 s, and both hops
/// add their queues and repairs.
pub const MAX_CALL_BACKLOG: Duration = Duration::from_millis(450);

/// A publisher retains and repairs a held bundle for this long. It leaves 1 s of the 10 s within which a viewer accepts a
/// frame (I7).
pub const DELIVERY_TIMEOUT: Duration = Duration::from_secs(9);

/// A suspect link and its replacement both deliver for this long before one of them is closed.
pub const TRIAL_DURATION: Duration = Duration::from_secs(1);
/// The longest round trip for which P5 holds.
pub const MAX_ROUND_TRIP: Duration = Duration::from_millis(600);
/// The bound of P5 for a join or a resumption.
pub const MAX_RESUME_DURATION: Duration = Duration::from_secs(3);

/// No keyframe is requested while the newest is younger than this.
pub const MIN_KEYFRAME_AGE: Duration = Duration::from_millis(500);
/// A broadcast's encoder is rarely asked for a keyframe before the newest has this age, so no viewer can raise the bitrate much.
pub const MAX_KEYFRAME_AGE: Duration = Duration::from_millis(2200);
/// The least interval between two keyframe requests of a broadcast, on a link or to the encoder.
pub const KEYFRAME_REQUEST_INTERVAL: Duration = Duration::from_secs(1);

const fn is_shorter(first: Duration, second: Duration) -> bool {
    first.as_micros() < second.as_micros()
}

// A link that carries its regular traffic sends no pings.
const _: () = assert!(is_shorter(BUNDLE_INTERVAL, FAST_PING_DELAY) && is_shorter(MAX_SEND_INTERVAL, SLOW_PING_DELAY));
// A dead ingest relay or parent is noticed before any relay changes its source because of the stall.
const _: () = assert!(is_shorter(FAST_PING_DELAY.saturating_add(PING_TIMEOUT), SOURCE_TIMEOUT));
// An idle publisher is no stall, even after a viewer's longest send interval.
const _: () = assert!(is_shorter(HEARTBEAT_INTERVAL, SOURCE_TIMEOUT));
const _: () = assert!(is_shorter(HEARTBEAT_INTERVAL.saturating_add(MAX_SEND_INTERVAL), VIEWER_STALL_TIMEOUT));
// A trial outlasts a stall timeout, so it shows whether the new link stalls too.
const _: () = assert!(is_shorter(VIEWER_STALL_TIMEOUT, TRIAL_DURATION));
// A relay that announces the loss of its source doubles the viewer's timeout. Two round trips must still fit P5.
const _: () =
    assert!(is_shorter(VIEWER_STALL_TIMEOUT.saturating_add(MAX_ROUND_TRIP).saturating_mul(2), MAX_RESUME_DURATION));
