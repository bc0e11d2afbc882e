//! What a sender does differently while it has data frames, whose loss no later frame makes up for.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::{Instant, Track};
use blindrelay_transport::LinkStatus;

/// A receiver rejects older frames.
const MAX_FRAME_AGE: Duration = Duration::from_millis(1800);
/// The backlog is judged by the lowest rate of this period.
const RATE_WINDOW: Duration = Duration::from_secs(2);
/// A link's rate is a guess until data has filled it for this time. Meanwhile the backlog assumes at most `START_RATE`,
/// in bytes per second.
const START_DURATION: Duration = Duration::from_millis(600);
const START_RATE: f64 = 32_000.0;
/// A backlog of data counts this many times, so that a frame is still fresh after the queue, a stall and a repair.
const BACKLOG_WEIGHT: u32 = 2;
/// About this many of the newest payload bytes decide whether the media is mostly data.
const MAX_DATA_EXCESS: i64 = 16_000;
/// A relay that fails may not have forwarded the bundles of this time.
const FORWARDING_MARGIN: Duration = Duration::from_millis(150);
/// The backlog leaves out bundles that were sent and lost. They may need this long for their repair after a change of
/// link, or after the relay was silent for `MIN_OUTAGE_DURATION`.
const REPAIR_DURATION: Duration = Duration::from_millis(500);
const MIN_OUTAGE_DURATION: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct DataPacing {
    /// The first and the last of the recent data frames.
    first_frame: Instant,
    last_frame: Option<Instant>,
    /// The recent bytes of data frames minus those of other frames.
    data_excess: i64,
    /// The media rates of `RATE_WINDOW` that no lower one has followed, with their times.
    min_rates: VecDeque<(Instant, f64)>,
    /// When the relay was last heard, and the time before which all bundles had reached it then.
    last_received: Instant,
    delivered_until: Instant,
    /// Before this time, hearing the relay shows no delivery.
    repair_end: Instant,
}

impl DataPacing {
    pub fn record_frame(&mut self, now: Instant, track: Track, payload_length: usize) {
        let change = payload_length as i64 * if track == Track::Data { 1 } else { -1 };
        self.data_excess = (self.data_excess + change).clamp(-MAX_DATA_EXCESS, MAX_DATA_EXCESS);
        if track != Track::Data {
            return;
        }
        if !self.has_data(now) {
            self.first_frame = now;
            self.delivered_until = now;
        }
        self.last_frame = Some(now);
    }

    pub fn has_data(&self, now: Instant) -> bool {
        self.last_frame.is_some_and(|time| now < time + MAX_FRAME_AGE)
    }

    pub fn is_mostly_data(&self) -> bool {
        self.data_excess > 0
    }

    pub fn start_repair(&mut self, now: Instant) {
        self.repair_end = now + REPAIR_DURATION;
    }

    /// Records the `status` and the `backlog` of the current link.
    pub fn record_status(&mut self, now: Instant, status: &LinkStatus, backlog: Duration) {
        if status.last_received > self.last_received {
            if status.last_received >= self.last_received + MIN_OUTAGE_DURATION {
                self.start_repair(now);
            }
            self.last_received = status.last_received;
            if now >= self.repair_end {
                self.delivered_until = self.delivered_until.max(status.last_received - (backlog + status.rtt));
            }
        }
        while self.min_rates.pop_front_if(|(time, _)| *time + RATE_WINDOW <= now).is_some() {}
        while self.min_rates.pop_back_if(|(_, rate)| *rate >= status.get_media_rate()).is_some() {}
        self.min_rates.push_back((now, status.get_media_rate()));
    }

    /// Returns the backlog by which a source waits, from the link's `backlog` and its part without the open bundle.
    ///
    /// For media that is mostly data it takes the lowest recent rate. Packets that a stalled relay reads at once look like
    /// a faster path, and the frames that are accepted at that rate would arrive stale.
    pub fn scale_backlog(
        &self,
        now: Instant,
        backlog: Duration,
        queued_part: Duration,
        status: &LinkStatus,
    ) -> Duration {
        if !self.is_mostly_data() {
            return backlog;
        }
        let max_rate = if now < self.first_frame + START_DURATION { START_RATE } else { f64::INFINITY };
        let min_rate = self.min_rates.front().map_or(max_rate, |(_, rate)| rate.min(max_rate));
        (backlog + queued_part * (BACKLOG_WEIGHT - 1)).mul_f64((status.get_media_rate() / min_rate).max(1.0))
    }

    /// Returns the age of the oldest bundle that a new path must repeat.
    pub fn get_replay_duration(&self, now: Instant) -> Duration {
        match self.has_data(now) {
            true => (now - self.delivered_until + FORWARDING_MARGIN).min(MAX_FRAME_AGE),
            false => Duration::ZERO,
        }
    }
}
