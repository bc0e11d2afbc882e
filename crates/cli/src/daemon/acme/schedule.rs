//! When the authority may be asked again. It is stored, so that restarts do not use up the authority's limits.

use std::path::PathBuf;
use std::time::Duration;

use blindrelay_proto::UnixTime;
use serde::{Deserialize, Serialize};
use tracing::debug;

/// The delay after a failure grows fourfold between these. Let's Encrypt allows five failed validations an hour.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(15);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);
/// The longest delay that the authority can request.
const MAX_REQUESTED_DELAY: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(Default, Serialize, Deserialize)]
struct State {
    /// When the delay began, in Unix seconds.
    start: u64,
    delay_s: u64,
    /// The attempts since the last issuance.
    attempt_count: u32,
}

pub struct Schedule {
    path: PathBuf,
    state: State,
}

impl Schedule {
    /// A missing or invalid file permits an attempt. So does the delay after an issuance unless `has_certificate`.
    pub fn load(path: PathBuf, has_certificate: bool) -> Self {
        let state = std::fs::read(&path).ok().and_then(|bytes| serde_json::from_slice::<State>(&bytes).ok());
        Self { path, state: state.filter(|state| has_certificate || state.attempt_count > 0).unwrap_or_default() }
    }

    pub fn get_next_time(&self) -> UnixTime {
        UnixTime(self.state.start.saturating_add(self.state.delay_s))
    }

    /// A clock that was set back ends the delay, which could otherwise last for years.
    pub fn is_due(&self, now: UnixTime) -> bool {
        now >= self.get_next_time() || now.0 < self.state.start
    }

    /// Counts an attempt as failed until its result is recorded, since the process may end before that.
    pub fn record_attempt(&mut self, now: UnixTime) {
        self.state.attempt_count = self.state.attempt_count.saturating_add(1);
        self.record_failure(now, Duration::ZERO);
    }

    /// Returns the delay, which is at least the authority's `requested_delay`.
    pub fn record_failure(&mut self, now: UnixTime, requested_delay: Duration) -> Duration {
        let backoff = MIN_RETRY_DELAY.saturating_mul(4_u32.saturating_pow(self.state.attempt_count.saturating_sub(1)));
        let delay = backoff.min(MAX_RETRY_DELAY).max(requested_delay.min(MAX_REQUESTED_DELAY));
        self.start_delay(now, delay);
        delay
    }

    pub fn record_issuance(&mut self, now: UnixTime, delay: Duration) {
        self.state.attempt_count = 0;
        self.start_delay(now, delay);
    }

    fn start_delay(&mut self, now: UnixTime, delay: Duration) {
        (self.state.start, self.state.delay_s) = (now.0, delay.as_secs());
        let text = serde_json::json!(self.state).to_string();
        if let Err(error) = super::stage_file(&self.path, &text).and_then(|file| Ok(file.replace()?)) {
            debug!(error = format!("{error:#}"), "the time of the next order is only in memory");
        }
    }
}

#[test]
fn delays_grow_and_outlast_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let load_schedule = |has_certificate| Schedule::load(directory.path().join("schedule"), has_certificate);
    let now = UnixTime(1000);
    for expected_delay_s in [15, 60, 240, 960, 3600, 3600] {
        load_schedule(false).record_attempt(now);
        assert_eq!(load_schedule(false).get_next_time().0, now.0 + expected_delay_s);
    }
    load_schedule(true).record_issuance(now, Duration::from_secs(100));
    assert_eq!([999, 1099, 1100].map(|time| load_schedule(true).is_due(UnixTime(time))), [true, false, true]);
    assert!(load_schedule(false).is_due(now));
}
