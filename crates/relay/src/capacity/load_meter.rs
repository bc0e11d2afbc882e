//! Detects that a worker cannot keep up, so that it refuses new clients instead of delaying everyone.

use std::time::Duration;

use blindrelay_proto::Instant;

/// Long enough to average over the peak that a keyframe causes, or the arrival of a failed relay's viewers.
const TIME_CONSTANT_S: f64 = 1.0;
/// A worker is overloaded if it works for more than this share of the time, not counting joins. Keyframes need the rest.
const MAX_UTILIZATION: f64 = 0.88;
/// What a viewer costs in the second after its admission, beyond its stream: its hello, and the video since the last
/// keyframe.
const JOIN_DURATION_S: f64 = 0.0006;
/// A worker is saturated if it also has had work left over at the end of every turn for this long. It catches up
/// from a shorter peak by itself, which costs its viewers less than being shed.
const SATURATION_DURATION: Duration = Duration::from_secs(3);
const SHORT_TIME_CONSTANT_S: f64 = 0.25;
/// The rest of a longer time between two turns went to receiving.
const MAX_HANDSHAKE_DURATION: Duration = Duration::from_micros(500);
/// A longer turn is a pause of the process, not work.
const MAX_TURN_DURATION: Duration = Duration::from_millis(20);
/// Even an idle worker runs a turn in half of this time, so a longer gap is a pause of the process.
const MIN_PAUSE_DURATION: Duration = super::UPDATE_INTERVAL.saturating_mul(2);
/// The same for a worker whose recent utilization exceeds `MIN_BUSY_UTILIZATION`.
const MIN_BUSY_PAUSE_DURATION: Duration = Duration::from_millis(250);
const MIN_BUSY_UTILIZATION: f64 = 0.5;
/// The work in this time after a pause is its backlog, and no sign of too many viewers.
const CATCH_UP_DURATION: Duration = Duration::from_secs(3);

/// How far a worker is beyond its capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    None,
    /// More viewers would delay those that it has.
    Overloaded,
    /// It falls further and further behind.
    Saturated,
}

/// Measures the shares of time in which a worker is working, and the part of that which joins explain.
#[derive(Default)]
pub struct LoadMeter {
    last_turn: Instant,
    has_handshakes: bool,
    last_pause_end: Instant,
    catch_up_end: Instant,
    /// The time since a turn after which nothing but handshakes was due, without pauses and the catch-up from them.
    busy_duration: Duration,
    /// The lateness of the latest broadcast that had a turn.
    lateness: Duration,
    /// The highest values since they were last taken.
    max_busy_duration: Duration,
    max_lateness: Duration,
    max_catch_up_lateness: Duration,
    /// The handshakes that filled spare time.
    handshake_share: f64,
    join_share: f64,
    last_work_end: Instant,
    utilization: f64,
    recent_utilization: f64,
}

impl LoadMeter {
    /// Records the start of the last step of a turn, whether the worker `is_free` of other due work, and whether that
    /// step runs handshakes. The next turn then follows at once, to send their responses.
    pub fn record_turn(&mut self, now: Instant, is_free: bool, has_handshakes: bool) {
        let last_turn = std::mem::replace(&mut self.last_turn, now);
        let elapsed = now - last_turn;
        let is_busy = self.recent_utilization > MIN_BUSY_UTILIZATION;
        if last_turn > Instant::ZERO && elapsed >= if is_busy { MIN_BUSY_PAUSE_DURATION } else { MIN_PAUSE_DURATION } {
            // A worker that is paused again and again has too little CPU time for its viewers.
            if now >= self.last_pause_end + 2 * CATCH_UP_DURATION {
                self.catch_up_end = now + CATCH_UP_DURATION;
            }
            self.last_pause_end = now;
        }
        if is_free {
            self.busy_duration = Duration::ZERO;
        } else if !self.is_catching_up() {
            self.busy_duration += elapsed.min(MAX_TURN_DURATION);
        }
        self.max_busy_duration = self.max_busy_duration.max(self.busy_duration);
        let had_handshakes = std::mem::replace(&mut self.has_handshakes, has_handshakes && is_free);
        update_average(&mut self.join_share, 0.0, elapsed, TIME_CONSTANT_S);
        let (elapsed, sample) =
            if had_handshakes { (elapsed.min(MAX_HANDSHAKE_DURATION), 1.0) } else { (elapsed, 0.0) };
        update_average(&mut self.handshake_share, sample, elapsed, TIME_CONSTANT_S);
    }

    /// Returns whether the latest turn was within `CATCH_UP_DURATION` of a pause.
    pub fn is_catching_up(&self) -> bool {
        self.last_turn < self.catch_up_end
    }

    /// Records that a subscriber has waited for `lateness` for its batch. A pause of the process does not count.
    pub fn record_lateness(&mut self, lateness: Duration) {
        self.lateness = lateness.min(self.busy_duration);
        if self.is_catching_up() {
            let lateness = lateness.min(self.last_turn - self.last_pause_end);
            self.max_catch_up_lateness = self.max_catch_up_lateness.max(lateness);
        } else {
            self.max_lateness = self.max_lateness.max(self.lateness);
        }
    }

    /// Returns the latest recorded lateness, without what a pause explains.
    pub fn lateness(&self) -> Duration {
        self.lateness
    }

    /// Returns the highest lateness since the previous call that no pause explains.
    pub fn take_max_lateness(&mut self) -> Duration {
        std::mem::take(&mut self.max_lateness)
    }

    /// Returns the highest lateness since the previous call that the backlog of a pause explains.
    pub fn take_catch_up_lateness(&mut self) -> Duration {
        std::mem::take(&mut self.max_catch_up_lateness)
    }

    /// Returns the longest time since the previous call for which every turn had left work undone.
    pub fn take_max_busy_duration(&mut self) -> Duration {
        std::mem::take(&mut self.max_busy_duration)
    }

    /// Returns when the process last resumed after a pause.
    pub fn last_pause_end(&self) -> Instant {
        self.last_pause_end
    }

    /// Records the admission of a viewer.
    pub fn record_join(&mut self) {
        self.join_share += JOIN_DURATION_S / TIME_CONSTANT_S;
    }

    /// Records that the worker waited until `start` and then worked until `end`. A pause that begins a catch-up is no idle time.
    pub fn record_work(&mut self, start: Instant, end: Instant) {
        let last_work_end = std::mem::replace(&mut self.last_work_end, end);
        let has_begun_catch_up = self.catch_up_end > last_work_end + CATCH_UP_DURATION;
        let idle_duration = if has_begun_catch_up { Duration::ZERO } else { start - last_work_end };
        for (sample, duration) in [(0.0, idle_duration), (1.0, (end - start).min(MAX_TURN_DURATION))] {
            update_average(&mut self.utilization, sample, duration, TIME_CONSTANT_S);
            update_average(&mut self.recent_utilization, sample, duration, SHORT_TIME_CONSTANT_S);
        }
    }

    /// Returns the share of about the last second in which the worker was working.
    pub fn utilization(&self) -> f64 {
        self.utilization
    }

    pub fn get_utilization_percent(&self) -> u8 {
        (self.utilization * 100.0).round() as u8
    }

    /// Returns the share of about the last 250 ms in which the worker was working.
    pub fn recent_utilization(&self) -> f64 {
        self.recent_utilization
    }

    /// Returns the part of the utilization that joins do not explain.
    pub fn get_steady_utilization(&self) -> f64 {
        self.utilization - self.handshake_share - self.join_share
    }

    pub fn get_pressure(&self) -> Pressure {
        if self.get_steady_utilization() <= MAX_UTILIZATION {
            Pressure::None
        } else if self.busy_duration < SATURATION_DURATION {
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
        (1, 950, 95, Pressure::Overloaded),
        (2, 1000, 100, Pressure::Saturated),
        (3, 100, 10, Pressure::None),
    ] {
        for turn in period * 8000..(period + 1) * 8000 {
            meter.record_turn(Instant::from_micros(turn * 1000), work_us < 1000, false);
            meter.record_work(Instant::from_micros(turn * 1000), Instant::from_micros(turn * 1000 + work_us));
        }
        assert_eq!((meter.get_utilization_percent(), meter.get_pressure()), (expected_percent, pressure));
    }
}

#[test]
fn only_admitted_viewers_and_handshakes_in_spare_time_explain_a_busy_worker() {
    for (is_free, has_joins, pressure) in [
        (true, true, Pressure::None),
        (false, true, Pressure::None),
        (true, false, Pressure::Overloaded),
        (false, false, Pressure::Saturated),
    ] {
        let mut meter = LoadMeter::default();
        for turn in 0..20_000 {
            let start = Instant::from_micros(turn * 400);
            let has_handshakes = turn % 10 == 0;
            meter.record_turn(start, is_free && has_handshakes, has_handshakes);
            meter.record_work(start, start + Duration::from_micros(400));
            if has_handshakes && has_joins {
                meter.record_join();
            }
        }
        assert_eq!(meter.get_pressure(), pressure, "is_free = {is_free}, has_joins = {has_joins}");
    }
}

#[test]
fn peak_of_two_seconds_does_not_saturate_a_worker() {
    let mut meter = LoadMeter::default();
    for turn in 0..12_000 {
        let (start, is_peak) = (Instant::from_micros(turn * 1000), turn >= 10_000);
        meter.record_turn(start, !is_peak, false);
        meter.record_work(start, start + Duration::from_micros(if is_peak { 1000 } else { 800 }));
    }
    assert_eq!(meter.get_pressure(), Pressure::Overloaded);
}
