//! A short train of datagrams, whose spread at the receiver shows the rate of a link that carries nothing yet.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_transport::{Endpoint, LinkId, MAX_DATAGRAM_PAYLOAD_LENGTH};

/// The train occupies a link of 160 kbit/s for a quarter of a second.
const DATAGRAM_COUNT: u8 = 5;
/// Jitter alone causes this much spread.
const MAX_JITTER: Duration = Duration::from_millis(8);

/// Sends a train on `link`.
pub fn send_train(endpoint: &mut Endpoint, link: LinkId) {
    for _ in 0..DATAGRAM_COUNT {
        endpoint.send_datagram(link, &[0; MAX_DATAGRAM_PAYLOAD_LENGTH]);
    }
}

/// The arrivals of one train.
pub(crate) struct TrainMeter {
    /// Until when the first datagram is awaited.
    deadline: Instant,
    first_arrival: Option<Instant>,
    last_arrival: Instant,
    /// The datagrams after the first.
    later_count: u32,
}

impl TrainMeter {
    pub fn new(deadline: Instant) -> Self {
        Self { deadline, first_arrival: None, last_arrival: Instant::ZERO, later_count: 0 }
    }

    pub fn record_datagram(&mut self, now: Instant) {
        self.later_count += u32::from(self.first_arrival.is_some());
        self.first_arrival.get_or_insert(now);
        self.last_arrival = now;
    }

    /// Returns when a link that carries `rate` bytes per second has delivered all of the train that it has not lost.
    pub fn get_end_time(&self, rate: f64) -> Instant {
        let length = f64::from(DATAGRAM_COUNT - 1) * MAX_DATAGRAM_PAYLOAD_LENGTH as f64;
        let duration = Duration::from_secs_f64(length / rate) + MAX_JITTER;
        self.first_arrival.map_or(self.deadline, |first_arrival| first_arrival + duration)
    }

    /// Returns whether the link may carry `rate` bytes per second.
    pub fn permits_rate(&self, rate: f64) -> bool {
        let spread = self.first_arrival.map_or(Duration::ZERO, |first_arrival| self.last_arrival - first_arrival);
        let length = f64::from(self.later_count) * MAX_DATAGRAM_PAYLOAD_LENGTH as f64;
        self.later_count > 0 && length >= rate * spread.saturating_sub(MAX_JITTER).as_secs_f64()
    }
}

#[test]
fn spread_bounds_the_rate() {
    let permits_video = |arrivals_ms: &[u64]| {
        let mut meter = TrainMeter::new(Instant::ZERO);
        arrivals_ms.iter().for_each(|time_ms| meter.record_datagram(Instant::from_micros(time_ms * 1000)));
        meter.permits_rate(180_000.0)
    };
    assert!(permits_video(&[100, 100, 101, 108, 108]) && permits_video(&[100, 106]));
    assert!(!permits_video(&[100, 112, 124, 136, 148]) && !permits_video(&[100]) && !permits_video(&[]));
}
