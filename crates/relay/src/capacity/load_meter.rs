//! Detects that a worker cannot keep up, so that it refuses newcomers instead of delaying everyone.

use std::time::Duration;

use blindrelay_proto::Instant;

/// Long enough to average over the peak that a keyframe causes, or the arrival of a failed relay's viewers.
const TIME_CONSTANT_S: f64 = 1.0;
/// A worker that has a backlog for more than this share of the time is overloaded.
const MAX_BACKLOG_SHARE: f64 = 0.88;
/// So is one that works for more than this share. Unread datagrams are not part of its backlog.
const MAX_UTILIZATION: f64 = 0.985;
/// Such a worker is saturated if it also has not been idle in the latest few of these periods.
const SHORT_TIME_CONSTANT_S: f64 = 0.25;
const SATURATED_UTILIZATION: f64 = 0.99;
/// A longer turn is a pause of the process, not work.
const MAX_TURN_DURATION: Duration = Duration::from_millis(20);

/// How far a worker is beyond its capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    None,
    /// More viewers would delay those that it has.
    Overloaded,
    /// It falls further and further behind.
    Saturated,
}

/// Measures the shares of time in which a worker is working, and in which it has work left over from its previous turn.
#[derive(Default)]
pub struct LoadMeter {
    last_turn: Instant,
    has_backlog: bool,
    backlog_share: f64,
    last_work_end: Instant,
    utilization: f64,
    recent_utilization: f64,
}

impl LoadMeter {
    /// Records the end of one turn of the event loop.
    pub fn record_turn(&mut self, now: Instant, has_backlog: bool) {
        let elapsed = now - std::mem::replace(&mut self.last_turn, now);
        let had_backlog = std::mem::replace(&mut self.has_backlog, has_backlog);
        let (elapsed, sample) = if had_backlog { (elapsed.min(MAX_TURN_DURATION), 1.0) } else { (elapsed, 0.0) };
        update_average(&mut self.backlog_share, sample, elapsed, TIME_CONSTANT_S);
    }

    /// Records that the worker waited until `start` and then worked until `end`.
    pub fn record_work(&mut self, start: Instant, end: Instant) {
        let idle_duration = start - std::mem::replace(&mut self.last_work_end, end);
        for (sample, duration) in [(0.0, idle_duration), (1.0, (end - start).min(MAX_TURN_DURATION))] {
            update_average(&mut self.utilization, sample, duration, TIME_CONSTANT_S);
            update_average(&mut self.recent_utilization, sample, duration, SHORT_TIME_CONSTANT_S);
        }
    }

    pub fn get_utilization_percent(&self) -> u8 {
        (self.utilization * 100.0).round() as u8
    }

    pub fn get_pressure(&self) -> Pressure {
        if self.backlog_share <= MAX_BACKLOG_SHARE && self.utilization <= MAX_UTILIZATION {
            Pressure::None
        } else if self.recent_utilization <= SATURATED_UTILIZATION {
            Pressure::Overloaded
        } else {
            Pressure::Saturated
        }
    }
}

fn update_average(average: &mut f64, sample: f64, duration: Duration, time_constant_s: f64) {
    *average += (sample - *average) * (duration.as_secs_f64() / time_constant_s).min(1.0);
}

#[test]
fn utilization_follows_the_working_time() {
    let mut meter = LoadMeter::default();
    for (period, work_us, expected_percent, pressure) in [
        (0, 700, 70, Pressure::None),
        (1, 988, 99, Pressure::Overloaded),
        (2, 1000, 100, Pressure::Saturated),
        (3, 100, 10, Pressure::None),
    ] {
        for turn in period * 8000..(period + 1) * 8000 {
            meter.record_work(Instant::from_micros(turn * 1000), Instant::from_micros(turn * 1000 + work_us));
        }
        assert_eq!((meter.get_utilization_percent(), meter.get_pressure()), (expected_percent, pressure));
    }
}

#[test]
fn overload_follows_the_backlog() {
    let mut meter = LoadMeter::default();
    for (period, idle_interval, is_overloaded) in [(0, 4, false), (1, 20, true), (2, 3, false)] {
        for turn in 0..4000 {
            meter.record_turn(Instant::from_micros((period * 4000 + turn) * 1000), turn % idle_interval != 0);
        }
        assert_eq!(meter.get_pressure() == Pressure::Overloaded, is_overloaded, "period {period}");
    }
}
