//! Detects a publisher that has a relay and a roster view, but whose generations are stored too late to seal every frame.

use std::ops::Range;
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::VIEW_LEASE;

/// Pauses with a shorter gap belong to one shortage. It exceeds the interval between two shares.
const MAX_PAUSE_GAP: Duration = Duration::from_millis(700);

/// The period from the first to the latest pause of the current shortage.
#[derive(Default)]
pub struct KeyShortage(Option<Range<Instant>>);

impl KeyShortage {
    pub fn record_sample(&mut self, now: Instant, is_paused: bool) {
        self.0.take_if(|period| now > period.end + MAX_PAUSE_GAP);
        if is_paused {
            self.0.get_or_insert(now..now).end = now;
        }
    }

    /// Returns whether the shortage has outlasted the wait for a first generation at any tolerated round trip.
    pub fn is_lasting(&self) -> bool {
        self.0.as_ref().is_some_and(|period| period.end - period.start >= VIEW_LEASE)
    }
}
