//! Remembers how fast a thread was when it fell behind. See `journal/bug-contended-host-collapses.md`.
//!
//! A fair scheduler or a quota runs a mostly idle thread at once, and gives a busy one only its share. So the speed that
//! a thread measures after it has shed load is too high, and it would take all of that load again.

/// The share of its work that an overrun thread takes on next. The rest of its time drains the backlog.
const DRAIN_SHARE: f64 = 0.75;
/// From this utilization on, the work of an update is all that the thread can do.
const SATURATED_UTILIZATION: f64 = 0.97;
/// The limit never holds a thread below this utilization, so that one which has its CPU again does not stay idle.
const MIN_LIMITED_UTILIZATION: f64 = 0.25;
/// The limit grows with the cube of its age, and has doubled after a number of updates in this range. That number grows
/// while the thread is overrun or is so again, so a brief shortage is soon forgotten, and a lasting one rarely tested.
const MIN_DOUBLING_COUNT: u32 = 8;
const MAX_DOUBLING_COUNT: u32 = 32;
/// The limit ends at this multiple of the last measurement.
const MAX_GROWTH: f64 = 8.0;
/// After this many updates, an overrun is a new episode.
const MIN_EPISODE_GAP: u32 = 4;

#[derive(Clone, Copy)]
pub struct SpeedLimit {
    /// The work per second at the last measurement, and the updates since.
    speed: f64,
    age: u32,
    doubling_count: u32,
}

impl SpeedLimit {
    /// Returns the limit that follows `previous` after an update in which the thread was overrun, and did `work` per second.
    pub fn for_overrun(previous: Option<Self>, work: f64) -> Self {
        let doubling_count = match previous {
            None => MIN_DOUBLING_COUNT,
            Some(limit) if limit.age >= MIN_EPISODE_GAP => limit.doubling_count * 2,
            Some(limit) => limit.doubling_count + 1,
        };
        Self { speed: work * DRAIN_SHARE, age: 0, doubling_count: doubling_count.min(MAX_DOUBLING_COUNT) }
    }

    /// Follows the `work` per second of an update with this `utilization`. The thread can do at least that much, and no more
    /// if it was saturated.
    pub fn record_work(&mut self, work: f64, utilization: f64) {
        let min_speed = work * (MIN_LIMITED_UTILIZATION / utilization.max(0.01)).max(1.0);
        if min_speed > self.get_speed() {
            self.speed = min_speed / self.get_growth();
        } else if utilization > SATURATED_UTILIZATION {
            (self.speed, self.age) = (self.get_speed().midpoint(work), 0);
        }
    }

    /// Returns the limit one update later, unless it has ended.
    pub fn advance_age(self) -> Option<Self> {
        Some(Self { age: self.age + 1, ..self }).filter(|limit| limit.get_growth() <= MAX_GROWTH)
    }

    pub fn get_speed(&self) -> f64 {
        self.speed * self.get_growth()
    }

    fn get_growth(&self) -> f64 {
        1.0 + (f64::from(self.age) / f64::from(self.doubling_count)).powi(3)
    }
}
