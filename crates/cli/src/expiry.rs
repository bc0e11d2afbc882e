//! Expiry dates: computing them, printing them and warning about them.

use std::time::{Duration, UNIX_EPOCH};

use blindrelay_net::get_now;
use blindrelay_proto::UnixTime;

const DAY: Duration = Duration::from_secs(24 * 3600);
/// How long before an expiry the warnings start.
const WARNING_PERIOD: Duration = DAY.saturating_mul(30);
/// The longest duration that a flag accepts.
const MAX_DURATION: Duration = DAY.saturating_mul(36_525);
/// The last second of the year 9999, the limit of RFC 3339.
const MAX_PRINTABLE_TIME: u64 = 253_402_300_799;

/// Parses a positive duration of at most 100 years, such as `500ms`, `90d` or `1y`.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let duration = humantime::parse_duration(text).map_err(|error| format!("{error} (examples: 30s, 12h, 90d)"))?;
    if duration.is_zero() || duration > MAX_DURATION {
        return Err("the duration must be above 0 and at most 100 years".to_owned());
    }
    Ok(duration)
}

/// Formats `time` as RFC 3339 in UTC.
pub fn format_time(time: UnixTime) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(time.0.min(MAX_PRINTABLE_TIME))).to_string()
}

/// Returns whether `expiry` has passed.
pub fn is_expired(expiry: UnixTime) -> bool {
    expiry <= get_now().wall
}

/// Returns whether `expiry` has passed or is less than 30 days away.
pub fn is_expiring(expiry: UnixTime) -> bool {
    expiry < get_now().wall + WARNING_PERIOD
}

/// Returns a sentence about `subject` if [`is_expiring`] holds.
pub fn describe_expiry(subject: &str, expiry: UnixTime) -> Option<String> {
    let verb = if is_expired(expiry) { "expired" } else { "expires" };
    is_expiring(expiry).then(|| format!("{subject} {verb} at {}", format_time(expiry)))
}

/// Returns the state that lists show for a record. `revoked_label` is set if the record was revoked or removed.
pub fn describe_state(expiry: UnixTime, revoked_label: Option<&'static str>) -> &'static str {
    revoked_label.unwrap_or_else(|| if is_expired(expiry) { "expired" } else { "active" })
}
