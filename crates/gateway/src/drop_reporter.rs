//! Adds the drops of an open socket to the gateway's counters.

use std::time::{Duration, Instant};

use blindrelay_proto::Counters;

use crate::Shared;

/// Reading the kernel's count takes a system call, so a busy socket is read only this often.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct DropReporter {
    reported: Counters,
    last_report: Option<Instant>,
}

impl DropReporter {
    pub fn is_due(&self, now: Instant) -> bool {
        self.last_report.is_none_or(|time| now >= time + REPORT_INTERVAL)
    }

    /// Adds what the socket's `totals` have gained since the last report.
    pub fn report_drops(&mut self, now: Instant, totals: Counters, shared: &Shared) {
        let mut increase = Counters::default();
        totals.iter().for_each(|(reason, count)| increase.add(reason, count.saturating_sub(self.reported.get(reason))));
        shared.merge_counters(&increase);
        *self = Self { reported: totals, last_report: Some(now) };
    }
}
