//! Distinguishes a bottleneck at the ingest relay from one on the uplink, which delays the standby's pings too.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{MAX_RESUME_DURATION, TRIAL_DURATION};
use blindrelay_transport::{Endpoint, LinkId};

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

#[derive(Default)]
pub struct QueueComparison {
    measurement: Option<Measurement>,
    next_start: Instant,
    /// The ingest relay of the last verdict.
    bottleneck_address: Option<SocketAddr>,
}

impl QueueComparison {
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
        // The smoothed round trip of an idle link follows a new queue slowly.
        let overdue_time = standby.unanswered_since.map_or(Duration::ZERO, |since| now - (since + standby.base_rtt));
        let elapsed_s = (now - std::mem::replace(&mut measurement.last_sample, now)).as_secs_f64();
        let [ingest_integral, standby_integral] = &mut measurement.delay_integrals;
        *ingest_integral += ingest.queue_delay.as_secs_f64() * elapsed_s;
        *standby_integral += standby.queue_delay.max(overdue_time).as_secs_f64() * elapsed_s;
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
