//! Detects that a worker cannot keep up, so that it refuses newcomers instead of delaying everyone.

use std::time::Duration;

use blindrelay_proto::Instant;

const PERIOD: Duration = Duration::from_millis(500);
/// A worker that has a backlog for more than this share of a period is overloaded.
const MAX_BACKLOG_SHARE: f64 = 0.8;

/// Measures how long a worker has sends left over after filling its outbox.
#[derive(Default)]
pub struct LoadMeter {
    period_start: Instant,
    backlog_duration: Duration,
    backlog_since: Option<Instant>,
    is_overloaded: bool,
}

impl LoadMeter {
    /// Records the end of one turn of the event loop.
    pub fn record_turn(&mut self, now: Instant, has_backlog: bool) {
        if let Some(since) = std::mem::replace(&mut self.backlog_since, has_backlog.then_some(now)) {
            self.backlog_duration += now - since;
        }
        let elapsed = now - self.period_start;
        if elapsed >= PERIOD {
            self.is_overloaded = std::mem::take(&mut self.backlog_duration) > elapsed.mul_f64(MAX_BACKLOG_SHARE);
            self.period_start = now;
        }
    }

    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }
}

#[test]
fn overload_follows_the_backlog() {
    let mut meter = LoadMeter::default();
    for (second, idle_interval, is_overloaded) in [(0, 2, false), (1, 20, true), (2, 3, false)] {
        (0..1000).for_each(|turn| {
            meter.record_turn(Instant::from_micros((second * 1000 + turn) * 1000), turn % idle_interval != 0)
        });
        assert_eq!(meter.is_overloaded(), is_overloaded, "second {second}");
    }
}
