//! How much longer a worker asks its calls to make their bundles. Its cost is mostly per bundle, so that buys capacity.

use std::ops::Range;
use std::time::Duration;

use blindrelay_proto::Instant;

const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// A viewer costs a worker about as much as this many bundles of calls per second.
const BUNDLES_PER_VIEWER: f64 = 4.0;
/// The interval grows by `STEP_DURATION` over each of these ranges. Viewers tolerate more delay than calls, so the first
/// applies only to the calls' own share of the utilization, and the second begins where the viewers' send interval
/// no longer holds the total.
const CALL_UTILIZATIONS: Range<f64> = 0.3..0.6;
const TOTAL_UTILIZATIONS: Range<f64> = 0.88..0.98;
const STEP_DURATION: Duration = Duration::from_millis(60);
/// Audio frames close the bundles, so only multiples of their interval have an effect.
const RESOLUTION_MS: u8 = 20;

#[derive(Default)]
pub struct CallLoad {
    last_update: Instant,
    /// The bundles since then.
    bundle_count: u32,
    added_interval_ms: u8,
}

impl CallLoad {
    pub fn record_bundle(&mut self) {
        self.bundle_count += 1;
    }

    /// Returns what the parties should add to their bundle interval.
    pub fn added_interval_ms(&self) -> u8 {
        self.added_interval_ms
    }

    /// Follows the `utilization` of a worker that also has `viewer_count` viewers.
    pub fn record_utilization(&mut self, now: Instant, utilization: f64, viewer_count: usize) {
        let elapsed = now - self.last_update;
        if elapsed < UPDATE_INTERVAL {
            return;
        }
        self.last_update = now;
        let bundle_rate = f64::from(std::mem::take(&mut self.bundle_count)) / elapsed.as_secs_f64();
        let call_share = bundle_rate / (bundle_rate + BUNDLES_PER_VIEWER * viewer_count as f64).max(1.0);
        let get_share =
            |value: f64, range: Range<f64>| ((value - range.start) / (range.end - range.start)).clamp(0.0, 1.0);
        let step_count =
            get_share(utilization * call_share, CALL_UTILIZATIONS) + get_share(utilization, TOTAL_UTILIZATIONS);
        let interval_ms = STEP_DURATION.mul_f64(step_count).as_millis() as u8;
        self.added_interval_ms = interval_ms / RESOLUTION_MS * RESOLUTION_MS;
    }
}

#[test]
fn calls_yield_to_their_own_load_and_to_viewers_only_near_saturation() {
    for (bundle_count, viewer_count, utilization, expected_ms) in
        [(20_000, 0, 0.25, 0), (20_000, 0, 0.7, 60), (20_000, 0, 1.0, 120), (2500, 3000, 0.8, 0), (2500, 3000, 1.0, 60)]
    {
        let mut load = CallLoad::default();
        (0..bundle_count).for_each(|_| load.record_bundle());
        load.record_utilization(Instant::from_micros(1_000_000), utilization, viewer_count);
        assert_eq!(load.added_interval_ms(), expected_ms, "{viewer_count} viewers at a utilization of {utilization}");
    }
}
