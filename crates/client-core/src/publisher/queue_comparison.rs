//! Distinguishes a bottleneck at the ingest relay from one on the uplink, which delays the standby's pings too.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{MAX_RESUME_DURATION, TRIAL_DURATION};
use blindrelay_transport::{Endpoint, LinkId, LinkStatus};

/// A queue delay that no burst of a link with spare rate sustains.
pub const LONG_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// The durations of a measurement, each with the least mean queue delay of the ingest link that is significant by then.
const THRESHOLDS: [(Duration, Duration); 2] =
    [(TRIAL_DURATION, LONG_QUEUE_DELAY), (MAX_RESUME_DURATION, Duration::from_millis(10))];
/// The links share no queue if the mean queue delay of the ingest link is this multiple of the standby's.
const MIN_DELAY_RATIO: f64 = 10.0;
/// An uplink with a queue per flow looks like a bottleneck at every relay. So after a verdict, the next measurement
/// starts only once the stream has been unlimited for this long, or has returned to the relay of that verdict.
const RECOVERY_DURATION: Duration = Duration::from_secs(30);

struct Measurement {
    /// The ingest link and the standby's.
    links: [LinkId; 2],
    start: Instant,
    last_sample: Instant,
    /// The integral of each link's queue delay over time, in square seconds.
    delay_integrals: [f64; 2],
}

/// The queues of the ingest link and the standby's, before and after the first has lost its video.
struct QueueHistory {
    links: [LinkId; 2],
    /// When the ingest link last carried the video, and last had a long queue.
    last_video: Instant,
    last_ingest_queue: Instant,
    /// When the standby's link last had a queue, or the start of the history.
    last_standby_queue: Instant,
}

/// The smoothed round trip of an idle link follows a new queue slowly, so an overdue answer counts too.
fn get_idle_queue_delay(now: Instant, status: &LinkStatus) -> Duration {
    status.queue_delay.max(status.unanswered_since.map_or(Duration::ZERO, |since| now - (since + status.base_rtt)))
}

#[derive(Default)]
pub struct QueueComparison {
    history: Option<QueueHistory>,
    measurement: Option<Measurement>,
    next_start: Instant,
    /// The ingest relay of the last verdict.
    bottleneck_address: Option<SocketAddr>,
}

impl QueueComparison {
    /// Samples `links`, the ingest link and the standby's. Returns whether the first `lacks_video` since a moment ago,
    /// after a queue that the second did not have. That queue ends with the video, so a measurement would miss it.
    pub fn detect_narrowing(
        &mut self,
        now: Instant,
        links: [LinkId; 2],
        lacks_video: bool,
        endpoint: &Endpoint,
    ) -> bool {
        let [Some(ingest), Some(standby)] = links.map(|link| endpoint.get_status(link)) else { return false };
        self.history.take_if(|history| history.links != links);
        let history = self.history.get_or_insert(QueueHistory {
            links,
            last_video: Instant::ZERO,
            last_ingest_queue: Instant::ZERO,
            last_standby_queue: now,
        });
        if !lacks_video {
            history.last_video = now;
        }
        if ingest.queue_delay >= LONG_QUEUE_DELAY {
            history.last_ingest_queue = now;
        }
        if get_idle_queue_delay(now, &standby) >= LONG_QUEUE_DELAY * 3 / 4 {
            history.last_standby_queue = now;
        }
        let is_detected = lacks_video
            && now < history.last_video.min(history.last_ingest_queue) + TRIAL_DURATION
            && now >= self.next_start.max(history.last_standby_queue + TRIAL_DURATION * 3 / 2);
        if is_detected {
            (self.bottleneck_address, self.next_start) = (Some(ingest.address), now + RECOVERY_DURATION);
        }
        is_detected
    }

    /// Samples the ingest link and the standby's, which are `links` while the first limits the stream.
    /// Returns whether the bottleneck is on the path to the ingest relay alone.
    pub fn detect_bottleneck(&mut self, now: Instant, links: Option<[LinkId; 2]>, endpoint: &Endpoint) -> bool {
        let previous = self.measurement.take();
        let Some(links) = links else { return false };
        let [Some(ingest), Some(standby)] = links.map(|link| endpoint.get_status(link)) else { return false };
        if now < self.next_start && self.bottleneck_address != Some(ingest.address) {
            self.next_start = now + RECOVERY_DURATION;
            return false;
        }
        let mut measurement = previous
            .filter(|previous| previous.links == links && now < previous.last_sample + TRIAL_DURATION)
            .unwrap_or(Measurement { links, start: now, last_sample: now, delay_integrals: [0.0; 2] });
        let elapsed_s = (now - std::mem::replace(&mut measurement.last_sample, now)).as_secs_f64();
        let [ingest_integral, standby_integral] = &mut measurement.delay_integrals;
        *ingest_integral += ingest.queue_delay.as_secs_f64() * elapsed_s;
        *standby_integral += get_idle_queue_delay(now, &standby).as_secs_f64() * elapsed_s;
        let duration = now - measurement.start;
        let is_significant = THRESHOLDS.iter().any(|(min_duration, min_delay)| {
            duration >= *min_duration && *ingest_integral >= min_delay.as_secs_f64() * duration.as_secs_f64()
        });
        let is_detected = is_significant && *ingest_integral >= *standby_integral * MIN_DELAY_RATIO;
        if is_detected {
            self.bottleneck_address = Some(ingest.address);
            self.next_start = now + RECOVERY_DURATION;
        } else if duration < MAX_RESUME_DURATION {
            self.measurement = Some(measurement);
        }
        is_detected
    }
}
