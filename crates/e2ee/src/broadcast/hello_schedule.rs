//! When a viewer repeats a request to the publisher.

use std::time::Duration;

use blindrelay_proto::Instant;

/// Every hop repairs signals, so a retry matters only when the path has failed.
const FIRST_RETRY_INTERVAL: Duration = Duration::from_millis(700);
const RETRY_INTERVAL_INCREMENT: Duration = Duration::from_millis(200);
/// The interval stays constant for this many retries, so that a joiner whose first three requests were lost in a
/// relay's failover still plays within 3 s.
pub const CONSTANT_RETRY_COUNT: u32 = 3;
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The longest admission delay that a viewer waits for without repeating its hello.
const MAX_QUEUE_WAIT: Duration = Duration::from_secs(25);

/// The retransmission timer of a request. By default the first send is due.
#[derive(Clone, Copy, Default)]
pub struct Retry {
    pub deadline: Instant,
    pub send_count: u32,
    last_sent_at: Option<Instant>,
}

impl Retry {
    /// Delays the next send until at least `interval` after the last one.
    pub fn extend_interval(&mut self, interval: Duration) {
        self.deadline = self.last_sent_at.map_or(self.deadline, |sent_at| self.deadline.max(sent_at + interval));
    }

    /// Returns whether a send is due, and if so schedules the next.
    pub fn poll_send(&mut self, now: Instant) -> bool {
        let is_due = self.deadline <= now;
        if is_due {
            self.send_count += 1;
            self.last_sent_at = Some(now);
            let increment_count = self.send_count.saturating_sub(CONSTANT_RETRY_COUNT);
            let interval = FIRST_RETRY_INTERVAL + RETRY_INTERVAL_INCREMENT * increment_count;
            self.deadline = now + interval.min(MAX_RETRY_INTERVAL);
        }
        is_due
    }
}

/// The timer of a hello, which the publisher's reports of an admission delay postpone.
#[derive(Default)]
pub struct HelloSchedule {
    retry: Retry,
    /// Until when the newest report explains the missing reply.
    queued_until: Option<Instant>,
}

impl HelloSchedule {
    /// Returns the schedule for a viewer that was refused at `now`, for a reason that may pass.
    pub fn after_refusal(now: Instant) -> Self {
        Self::starting_at(now + MAX_RETRY_INTERVAL)
    }

    /// Returns a schedule whose first send is due at `deadline`.
    pub fn starting_at(deadline: Instant) -> Self {
        Self { retry: Retry { deadline, ..Retry::default() }, ..Self::default() }
    }

    /// Postpones the retry if hellos as old as this viewer's are still queued. A lost hello is older than that.
    pub fn handle_admission_delay(&mut self, now: Instant, delay: Duration) {
        if let Some(sent_at) = self.retry.last_sent_at.filter(|_| !delay.is_zero()) {
            let expected_reply = sent_at + delay.min(MAX_QUEUE_WAIT);
            self.queued_until = self.queued_until.max(Some(expected_reply.min(now) + FIRST_RETRY_INTERVAL));
        }
    }

    pub fn is_waiting_in_queue(&self, now: Instant) -> bool {
        self.queued_until.is_some_and(|queued_until| now < queued_until)
    }

    pub fn was_queue_reported(&self) -> bool {
        self.queued_until.is_some()
    }

    pub fn get_deadline(&self) -> Instant {
        self.retry.deadline.max(self.queued_until.unwrap_or_default())
    }

    /// Returns whether a send is due, and if so schedules the next.
    pub fn poll_send(&mut self, now: Instant) -> bool {
        !self.is_waiting_in_queue(now) && self.retry.poll_send(now)
    }
}
