//! Finds out whether the path carries datagrams of the greatest length. Only media uses them.

use std::time::Duration;

use blindrelay_proto::Instant;

use crate::packet::ArrivalReport;

/// The wait after a probe starts at this and doubles, up to the power of two below.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_DOUBLING_COUNT: u8 = 8;
/// An outage or an overload also stops long datagrams, and each fallback resends batches. So it lasts this long.
const FALLBACK_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct DatagramSize {
    next_probe: Instant,
    is_long: bool,
    doubling_count: u8,
    /// The counts in the peer's latest report.
    size_probe_count: u8,
    long_count: u8,
    /// A long datagram arrived after the packet that was sent at about this time.
    last_long_arrival: Instant,
}

impl DatagramSize {
    pub fn is_long(&self) -> bool {
        self.is_long
    }

    /// Returns whether a probe is due, and schedules the next one if so.
    pub fn take_probe(&mut self, now: Instant) -> bool {
        let is_due = !self.is_long && now >= self.next_probe;
        if is_due {
            self.next_probe = now + MIN_PROBE_INTERVAL * (1 << self.doubling_count);
            self.doubling_count = (self.doubling_count + 1).min(MAX_DOUBLING_COUNT);
        }
        is_due
    }

    pub fn last_long_arrival(&self) -> Instant {
        self.last_long_arrival
    }

    /// The newest packet in `report` was sent at `newest_send_time`.
    pub fn handle_report(&mut self, report: &ArrivalReport, newest_send_time: Instant) {
        self.is_long |= report.size_probe_count != self.size_probe_count;
        self.size_probe_count = report.size_probe_count;
        if report.long_count != self.long_count {
            self.long_count = report.long_count;
            self.last_long_arrival = newest_send_time;
        }
    }

    /// Returns to the base length, because long datagrams have stopped arriving.
    pub fn fall_back(&mut self, now: Instant) {
        self.is_long = false;
        self.next_probe = now + FALLBACK_DURATION;
        self.doubling_count = 0;
    }
}
