//! Keeps a crowd's admissions from overloading a narrow uplink.
//!
//! Replies leave on several links, each of whose pacers takes the whole uplink for its own. The resulting loss raises the
//! redundancy of the media, until no reply arrives in time.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_session::join::get_queue_scale;

/// The bytes of the uplink's rate for each admission, which sends about 400 with its response and its key update.
const ADMISSION_LENGTH: f64 = 500.0;
/// The same while the media is late, which leaves admissions a tenth of the uplink.
const LATE_ADMISSION_LENGTH: f64 = 4000.0;
/// Admissions may run ahead of the uplink's rate by this much, so that a few joiners never wait.
const BURST_DURATION: Duration = Duration::from_millis(500);
/// A narrow rate counts for this long, because a new link starts from a guess.
const RATE_LIFETIME: Duration = Duration::from_secs(5);
/// This many unfinished admissions are a crowd, until `CROWD_HOLD_DURATION` later.
const MIN_CROWD_ADMISSION_COUNT: usize = 8;
const CROWD_HOLD_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct AdmissionPacer {
    /// The bytes per second of a narrow uplink, and when that measurement expires.
    narrow_rate: Option<(f64, Instant)>,
    is_media_late: bool,
    crowded_until: Instant,
    /// When the uplink has carried the admissions so far.
    drained_at: Instant,
}

impl AdmissionPacer {
    /// Records the `rate` of the link to the ingest relay, while `unfinished_count` admissions are not confirmed.
    pub fn follow_uplink(&mut self, now: Instant, rate: f64, is_media_late: bool, unfinished_count: usize) {
        if get_queue_scale(rate) < 1.0 {
            self.narrow_rate = Some((rate, now + RATE_LIFETIME));
        }
        self.narrow_rate.take_if(|(_, expiry)| now >= *expiry);
        self.is_media_late = is_media_late;
        if self.narrow_rate.is_some() && unfinished_count >= MIN_CROWD_ADMISSION_COUNT {
            self.crowded_until = now + CROWD_HOLD_DURATION;
        }
    }

    /// Returns [`get_queue_scale`] of the uplink.
    pub fn get_queue_scale(&self) -> f64 {
        self.narrow_rate.map_or(1.0, |(rate, _)| get_queue_scale(rate))
    }

    /// Returns whether a crowd waits for admission behind a narrow uplink.
    pub fn is_crowded(&self, now: Instant) -> bool {
        now < self.crowded_until
    }

    pub fn may_admit(&self, now: Instant) -> bool {
        !self.is_crowded(now) || self.drained_at <= now + BURST_DURATION
    }

    pub fn record_admission(&mut self, now: Instant) {
        if let Some((rate, _)) = self.narrow_rate.filter(|_| self.is_crowded(now)) {
            let length = if self.is_media_late { LATE_ADMISSION_LENGTH } else { ADMISSION_LENGTH };
            self.drained_at = self.drained_at.max(now) + Duration::from_secs_f64(length / rate);
        }
    }
}
