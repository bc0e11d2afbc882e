//! The rate of media that a link has demonstrably carried. A link's pacing rate cannot tell: it starts from an assumed
//! value, and a token bucket passes its trains at the line rate.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_transport::{LinkStatus, PacketCounts};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// The first media on a link is left out for this long, because a full token bucket passes it at any rate.
const WARM_UP_DURATION: Duration = Duration::from_millis(500);
/// A measurement covers at least the interval of the peer's reports, and at most a common keyframe interval.
const MIN_WINDOW: Duration = Duration::from_millis(500);
const MAX_WINDOW: Duration = Duration::from_secs(2);

/// The totals of a link at one time.
#[derive(Clone, Copy)]
pub struct LinkTotals {
    time: Instant,
    address: SocketAddr,
    sent_length: u64,
    packets: PacketCounts,
}

impl LinkTotals {
    pub fn new(time: Instant, status: &LinkStatus) -> Self {
        Self { time, address: status.address, sent_length: status.sent_length, packets: status.delivered }
    }
}

/// Measures the bytes per second that reach the peer of a link, including headers and repair.
#[derive(Default)]
pub struct ThroughputMeter {
    samples: VecDeque<LinkTotals>,
    warm_up_end: Instant,
}

impl ThroughputMeter {
    /// Records `totals`, and returns a new measurement if there is one.
    pub fn measure_rate(&mut self, totals: LinkTotals) -> Option<f64> {
        let is_same_link =
            |last: &&LinkTotals| last.address == totals.address && last.sent_length <= totals.sent_length;
        match self.samples.back().filter(is_same_link) {
            Some(last) if totals.time < last.time + SAMPLE_INTERVAL => return None,
            Some(_) => {}
            None => *self = Self { samples: VecDeque::new(), warm_up_end: totals.time + WARM_UP_DURATION },
        }
        let start = self.warm_up_end.max(totals.time - MAX_WINDOW);
        while self.samples.pop_front_if(|sample| sample.time < start).is_some() {}
        self.samples.push_back(totals);
        let first = self.samples.front().filter(|first| totals.time - first.time >= MIN_WINDOW)?;
        let expected_count = totals.packets.expected.checked_sub(first.packets.expected).filter(|count| *count > 0)?;
        let arrived_count = totals.packets.arrived.saturating_sub(first.packets.arrived).min(expected_count);
        let sent_rate = (totals.sent_length - first.sent_length) as f64 / (totals.time - first.time).as_secs_f64();
        Some(sent_rate * arrived_count as f64 / expected_count as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the measurements of 3 s at 100 kB/s after a burst, where `get_packets` gives the report after each 100 ms.
    fn list_rates(get_packets: fn(u64) -> PacketCounts) -> Vec<f64> {
        let mut meter = ThroughputMeter::default();
        let create_totals = |index: u64| LinkTotals {
            time: Instant::from_micros(index * 100_000),
            address: ([192, 0, 2, 1], 1).into(),
            sent_length: index * 10_000 + index.min(1) * 64_000,
            packets: get_packets(index),
        };
        (0..30).filter_map(|index| meter.measure_rate(create_totals(index))).map(f64::round).collect()
    }

    #[test]
    fn rate_excludes_the_first_burst_and_lost_packets() {
        assert_eq!(list_rates(|index| PacketCounts { expected: index * 10, arrived: index * 6 }), [60_000.0; 20]);
    }

    #[test]
    fn silent_peer_gives_no_rate() {
        assert!(list_rates(|_| PacketCounts { expected: 5, arrived: 5 }).is_empty());
    }
}
