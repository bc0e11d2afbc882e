//! Measures the share of time in which a worker is busy, what it does in that time, and how late its batches are.

use std::time::Duration;

use blindrelay_proto::Instant;

const TIME_CONSTANT_S: f64 = 1.0;
const SHORT_TIME_CONSTANT_S: f64 = 0.25;
/// A turn that is overdue by more than a timer's latency has waited for a CPU, so the worker was not idle.
const MAX_TIMER_LATENCY: Duration = Duration::from_millis(5);
/// A turn that is overdue by this follows a pause of the process.
const MIN_PAUSE_DURATION: Duration = Duration::from_millis(250);
/// The work in this time after a pause is its backlog, and no sign of too many viewers.
const CATCH_UP_DURATION: Duration = Duration::from_secs(3);

/// What a worker has done in one period.
#[derive(Default)]
pub struct Period {
    pub send_count: usize,
    pub received_count: usize,
    pub handshake_count: usize,
    pub tls_handshake_count: usize,
    pub busy_duration: Duration,
    /// The longest wait of a batch.
    pub lateness: Duration,
}

#[derive(Default)]
pub struct LoadMeter {
    /// The period since the owner last took it.
    pub period: Period,
    /// The lateness of the latest broadcast that had a turn.
    pub lateness: Duration,
    /// When the next turn is due, and the most by which one was overdue since the last `record_work`.
    due_time: Option<Instant>,
    overdue_duration: Duration,
    last_pause_end: Instant,
    catch_up_end: Instant,
    last_work_end: Option<Instant>,
    utilization: f64,
    recent_utilization: f64,
}

impl LoadMeter {
    /// Records a turn, after which the next is due at `due_time`.
    pub fn record_turn(&mut self, now: Instant, due_time: Instant) {
        let overdue_duration = now - self.due_time.replace(due_time.max(now)).unwrap_or(now);
        self.overdue_duration = self.overdue_duration.max(overdue_duration);
        if overdue_duration < MIN_PAUSE_DURATION {
            return;
        }
        // A worker that is paused again and again has too little CPU time for its viewers.
        if now >= std::mem::replace(&mut self.last_pause_end, now) + 2 * CATCH_UP_DURATION {
            (self.catch_up_end, self.last_work_end) = (now + CATCH_UP_DURATION, None);
            self.period.lateness = Duration::ZERO;
        }
    }

    /// Records that the worker waited until `start` and then worked until `end`.
    pub fn record_work(&mut self, start: Instant, end: Instant) {
        let overdue_duration = std::mem::take(&mut self.overdue_duration);
        let Some(last_end) = self.last_work_end.replace(end) else { return };
        let cpu_wait = if overdue_duration > MAX_TIMER_LATENCY { overdue_duration } else { Duration::ZERO };
        let idle_duration = (start - last_end).saturating_sub(cpu_wait);
        let busy_duration = (end - last_end).saturating_sub(idle_duration);
        self.period.busy_duration += busy_duration;
        for (sample, duration) in [(0.0, idle_duration), (1.0, busy_duration)] {
            update_average(&mut self.utilization, sample, duration, TIME_CONSTANT_S);
            update_average(&mut self.recent_utilization, sample, duration, SHORT_TIME_CONSTANT_S);
        }
    }

    /// Records that a subscriber has waited for `lateness` for its batch. A pause of the process does not count.
    pub fn record_lateness(&mut self, now: Instant, lateness: Duration) {
        self.lateness = lateness.min(now - self.last_pause_end);
        self.period.lateness = self.period.lateness.max(self.lateness);
    }

    pub fn is_catching_up(&self, now: Instant) -> bool {
        now < self.catch_up_end
    }

    /// Returns when the process last resumed after a pause.
    pub fn last_pause_end(&self) -> Instant {
        self.last_pause_end
    }

    /// Returns the share of about the last second in which the worker was busy.
    pub fn get_utilization_percent(&self) -> u8 {
        (self.utilization * 100.0).round() as u8
    }

    /// Returns the share of about the last 250 ms in which the worker was busy.
    pub fn recent_utilization(&self) -> f64 {
        self.recent_utilization
    }
}

fn update_average(average: &mut f64, sample: f64, duration: Duration, time_constant_s: f64) {
    *average += (sample - *average) * (duration.as_secs_f64() / time_constant_s).min(1.0);
}
