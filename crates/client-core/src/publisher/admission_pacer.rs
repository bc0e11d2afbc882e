//! Keeps a crowd's admissions from overloading a narrow uplink, and from displacing the media of other distributors' viewers.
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
/// While other distributors' viewers play, admissions wait unless all traffic takes less than this share of the uplink.
const MAX_UPLINK_SHARE: f64 = 0.85;
/// The traffic may run ahead of that share by this much, and no earlier excess counts for longer than `BURST_DURATION`.
const SHARED_BURST_DURATION: Duration = Duration::from_millis(50);
/// One admission passes for this many bytes of the uplink's rate even if the media exceeds the share.
const MIN_SHARE_ADMISSION_LENGTH: f64 = 20_000.0;

/// The part of an uplink that the media leaves. It measures all traffic, because claims and key updates grow with admissions too.
#[derive(Default)]
struct SpareCapacity {
    rate: f64,
    sent_length: u64,
    /// When `MAX_UPLINK_SHARE` of the uplink has carried the traffic so far.
    drained_at: Instant,
    /// The same for the admissions alone, whose bytes are not sent at once.
    admissions_drained_at: Instant,
    last_admission: Instant,
}

impl SpareCapacity {
    fn get_duration(&self, length: f64) -> Duration {
        Duration::from_secs_f64(length / (self.rate * MAX_UPLINK_SHARE))
    }

    fn may_admit(&self, now: Instant) -> bool {
        self.drained_at.max(self.admissions_drained_at) <= now + SHARED_BURST_DURATION
            || now >= self.last_admission + self.get_duration(MIN_SHARE_ADMISSION_LENGTH)
    }
}

#[derive(Default)]
pub struct AdmissionPacer {
    /// The bytes per second of a narrow uplink, and when that measurement expires.
    narrow_rate: Option<(f64, Instant)>,
    is_media_late: bool,
    crowded_until: Instant,
    /// When the uplink has carried the admissions so far.
    drained_at: Instant,
    /// Present while a crowd waits at a publisher that has external distributors.
    spare_capacity: Option<SpareCapacity>,
}

impl AdmissionPacer {
    /// Limits admissions to what the other traffic leaves of `rate`. `sent_length` is the total of all links so far.
    pub fn protect_media(&mut self, now: Instant, rate: f64, sent_length: u64, unfinished_count: usize) {
        if unfinished_count < MIN_CROWD_ADMISSION_COUNT {
            return self.spare_capacity = None;
        }
        let spare = self.spare_capacity.get_or_insert(SpareCapacity { sent_length, ..SpareCapacity::default() });
        let length = sent_length - std::mem::replace(&mut spare.sent_length, sent_length);
        spare.rate = rate;
        spare.drained_at = (spare.drained_at.max(now) + spare.get_duration(length as f64)).min(now + BURST_DURATION);
    }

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

    /// Returns whether a crowd waits for the capacity that the media leaves.
    pub fn is_protecting_media(&self) -> bool {
        self.spare_capacity.is_some()
    }

    pub fn may_admit(&self, now: Instant) -> bool {
        (!self.is_crowded(now) || self.drained_at <= now + BURST_DURATION)
            && self.spare_capacity.as_ref().is_none_or(|spare| spare.may_admit(now))
    }

    pub fn record_admission(&mut self, now: Instant) {
        if let Some(spare) = &mut self.spare_capacity {
            spare.admissions_drained_at = spare.admissions_drained_at.max(now) + spare.get_duration(ADMISSION_LENGTH);
            spare.last_admission = now;
        }
        if let Some((rate, _)) = self.narrow_rate.filter(|_| self.is_crowded(now)) {
            let length = if self.is_media_late { LATE_ADMISSION_LENGTH } else { ADMISSION_LENGTH };
            self.drained_at = self.drained_at.max(now) + Duration::from_secs_f64(length / rate);
        }
    }
}
