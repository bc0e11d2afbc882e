//! How many TLS handshakes a worker starts for browsers.
//!
//! Anybody can ask for one, so in the long run they get only spare time. But the browsers of a failed relay arrive together
//! at a worker that has none. A token bucket lets such a burst run at the rate of joins.

use std::time::Duration;

use blindrelay_proto::Instant;

/// The time below this utilization is spare.
const MAX_UTILIZATION: f64 = 0.94;
/// The handshakes per second for each unit of spare utilization, and the bounds of any rate.
const SPARE_RATE: f64 = 5000.0;
const MIN_RATE: f64 = 50.0;
const MAX_RATE: f64 = 1500.0;
/// Exceeds the browsers that a server core can take over from other relays.
const MAX_BURST_COUNT: f64 = 4000.0;

#[derive(Default)]
pub struct TlsBudget {
    /// The handshakes that spare time has not paid for yet.
    debt: f64,
    last_update: Instant,
}

impl TlsBudget {
    /// Records `started_count` handshakes, and returns how many may start in a second. Joins are `join_interval` apart.
    pub fn update(&mut self, now: Instant, started_count: usize, utilization: f64, join_interval: Duration) -> f64 {
        let spare_rate = ((MAX_UTILIZATION - utilization) * SPARE_RATE).clamp(MIN_RATE, MAX_RATE);
        let elapsed_s = (now - std::mem::replace(&mut self.last_update, now)).as_secs_f64();
        self.debt = (self.debt - spare_rate * elapsed_s).max(0.0) + started_count as f64;
        if self.debt < MAX_BURST_COUNT { join_interval.as_secs_f64().recip().min(MAX_RATE) } else { spare_rate }
    }
}

#[test]
fn saturated_worker_serves_a_burst_at_the_join_rate_and_a_flood_at_the_least_rate() {
    let (mut budget, mut rate) = (TlsBudget::default(), 0.0);
    let mut count_handshakes = |second: u64| {
        let ticks = (0..10).map(|tick| Instant::from_micros(second * 1_000_000 + tick * 100_000));
        let counts = ticks.map(|now| {
            rate = budget.update(now, (rate / 10.0) as usize, 1.0, Duration::from_millis(1));
            rate / 10.0
        });
        counts.sum::<f64>()
    };
    let counts = Vec::from_iter((0..60).map(&mut count_handshakes));
    assert!(counts[..3].iter().all(|count| *count > 990.0), "{counts:?}");
    assert!(counts[10..].iter().sum::<f64>() <= 50.0 * (MIN_RATE + 2.0), "{counts:?}");
}
