//! Finds out whether the path carries datagrams of the greatest length. Only media uses them.

use std::time::Duration;

use blindrelay_proto::Instant;

/// The wait after a probe starts at this and doubles, up to the power of two below.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_DOUBLING_COUNT: u8 = 8;

#[derive(Default)]
pub struct DatagramSize {
    next_probe: Instant,
    is_long: bool,
    doubling_count: u8,
    /// The peer's count of probes in its latest report.
    reported_count: u8,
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

    pub fn handle_report(&mut self, size_probe_count: u8) {
        self.is_long |= size_probe_count != self.reported_count;
        self.reported_count = size_probe_count;
    }

    /// Returns to the base length, because long datagrams have stopped arriving.
    pub fn fall_back(&mut self) {
        self.is_long = false;
        self.next_probe = Instant::ZERO;
        self.doubling_count = 0;
    }
}
