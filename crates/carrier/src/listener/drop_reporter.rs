//! Adds the drops of an open socket to the counters of a session table.

use std::time::Duration;

use blindrelay_proto::{Counters, Instant};

use crate::admission::SessionTable;

/// Reading the kernel's count takes a system call, so a busy socket is read only this often.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// Remembers which of one socket's drops have been counted.
#[derive(Default)]
pub struct DropReporter {
    reported: Counters,
    last_report: Option<Instant>,
}

impl DropReporter {
    /// Returns whether the next report is due.
    pub fn is_due(&self, now: Instant) -> bool {
        self.last_report.is_none_or(|time| now >= time + REPORT_INTERVAL)
    }

    /// Adds what the socket's `totals` have gained since the last report.
    pub fn report_drops(&mut self, now: Instant, totals: Counters, table: &SessionTable) {
        let mut increase = Counters::default();
        totals.iter().for_each(|(reason, count)| increase.add(reason, count.saturating_sub(self.reported.get(reason))));
        table.merge_counters(&increase);
        *self = Self { reported: totals, last_report: Some(now) };
    }
}
