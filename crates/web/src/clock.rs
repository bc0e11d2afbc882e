//! A monotonic clock that counts sleep, from the two clocks of a browser.
//!
//! `performance.now()` stops during sleep on most systems. A relay could then hold frames back for that long, and they
//! would pass the age check (I7). `Date.now()` counts sleep, but can step in both directions.

use std::time::Duration;

use blindrelay_proto::{Instant, Now, UnixTime};

/// A smaller lead of the wall clock is rounding, which browsers raise to 100 ms against fingerprinting.
const MIN_SLEEP_MS: f64 = 250.0;
/// The state machines use `Instant::ZERO` for a time long past, and a worker's performance clock starts at zero.
const ORIGIN: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Clock {
    /// The wall clock minus the performance clock at the previous reading.
    previous_offset_ms: Option<f64>,
    sleep_ms: f64,
}

impl Clock {
    /// Treats a forward step of `wall_ms` against `performance_ms` as sleep, which can only make a frame look older.
    pub fn convert_readings(&mut self, performance_ms: f64, wall_ms: f64) -> Now {
        let offset_ms = wall_ms - performance_ms;
        let step_ms = offset_ms - self.previous_offset_ms.replace(offset_ms).unwrap_or(offset_ms);
        if step_ms >= MIN_SLEEP_MS {
            self.sleep_ms += step_ms;
        }
        let instant = Instant::from_micros(((performance_ms + self.sleep_ms) * 1000.0) as u64) + ORIGIN;
        Now { instant, wall: UnixTime((wall_ms / 1000.0) as u64) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clock_counts_sleep_and_ignores_rounding_and_backward_steps() {
        let mut clock = Clock::default();
        let start = clock.convert_readings(0.0, 1e12).instant;
        let readings = [(100.0, 200.0), (200.0, 200.0), (300.0, 60_300.0), (400.0, -5000.0), (500.0, -4900.0)];
        let elapsed_ms = readings.map(|(performance_ms, wall_ms)| {
            (clock.convert_readings(performance_ms, 1e12 + wall_ms).instant - start).as_millis()
        });
        assert_eq!(elapsed_ms, [100, 200, 60_300, 60_400, 60_500]);
    }
}
