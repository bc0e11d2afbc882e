//! A short train of datagrams, whose spread at the receiver shows the rate of a link that carries nothing yet.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_transport::{Endpoint, LinkId, MAX_DATAGRAM_PAYLOAD_LENGTH};

/// The train occupies a link of 160 kbit/s for a quarter of a second.
const DATAGRAM_COUNT: u8 = 5;
/// Jitter alone causes this much spread.
const MAX_JITTER: Duration = Duration::from_millis(8);

/// Sends a train on `link`. Each datagram is filled with its index.
pub fn send_train(endpoint: &mut Endpoint, link: LinkId) {
    for index in 0..DATAGRAM_COUNT {
        endpoint.send_datagram(link, &[index; MAX_DATAGRAM_PAYLOAD_LENGTH]);
    }
}

/// The arrivals of one train.
#[derive(Default)]
pub(crate) struct TrainMeter {
    first_arrival: Option<Instant>,
    last_arrival: Instant,
    /// The datagrams after the first.
    later_count: u32,
    is_finished: bool,
}

impl TrainMeter {
    pub fn record_datagram(&mut self, now: Instant, payload: &[u8]) {
        self.later_count += u32::from(self.first_arrival.is_some());
        self.first_arrival.get_or_insert(now);
        self.last_arrival = now;
        self.is_finished |= payload.first() == Some(&(DATAGRAM_COUNT - 1));
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished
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
        let mut meter = TrainMeter::default();
        arrivals_ms.iter().for_each(|time_ms| meter.record_datagram(Instant::from_micros(time_ms * 1000), &[0]));
        meter.permits_rate(180_000.0)
    };
    assert!(permits_video(&[100, 100, 101, 108, 108]) && permits_video(&[100, 106]));
    assert!(!permits_video(&[100, 112, 124, 136, 148]) && !permits_video(&[100]) && !permits_video(&[]));
}
