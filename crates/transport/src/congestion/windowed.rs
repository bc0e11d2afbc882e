//! The minimum of recent values.

use std::time::Duration;

use blindrelay_proto::Instant;

/// The minimum of the values of the current and the previous period of `PERIOD_S`. Negated values give a maximum.
#[derive(Clone, Copy, Debug)]
pub struct WindowedMinimum<const PERIOD_S: u64> {
    minima: [f32; 2],
    period_end: Instant,
}

impl<const PERIOD_S: u64> Default for WindowedMinimum<PERIOD_S> {
    fn default() -> Self {
        Self { minima: [f32::INFINITY; 2], period_end: Instant::ZERO }
    }
}

impl<const PERIOD_S: u64> WindowedMinimum<PERIOD_S> {
    pub fn add_value(&mut self, now: Instant, value: f32) {
        if now >= self.period_end {
            self.minima = [value, self.minima[0]];
            self.period_end = now + Duration::from_secs(PERIOD_S);
        }
        self.minima[0] = self.minima[0].min(value);
    }

    /// Returns infinity before the first value.
    pub fn get_minimum(&self) -> f32 {
        self.minima[0].min(self.minima[1])
    }

    /// Adds `offset` to the recorded values.
    pub fn shift_values(&mut self, offset: f32) {
        self.minima = self.minima.map(|minimum| minimum + offset);
    }
}
