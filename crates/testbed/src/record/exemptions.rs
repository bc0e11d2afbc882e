//! The periods in which P5's clock is stopped for one client.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::RunTime;

/// Why no implementation could serve a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
pub enum ExemptionReason {
    /// The client is paused.
    #[strum(to_string = "the client is paused")]
    ClientPaused,
    /// The publisher or the other party is dead or paused.
    #[strum(to_string = "the sender is dead or paused")]
    SenderStopped,
    /// Every path has a failed or hostile relay, or a hop that is cut, too lossy, too slow or too narrow.
    #[strum(to_string = "no path through honest relays is within P5's limits")]
    NoPath,
    /// The publisher cannot reach a majority of the roster.
    #[strum(to_string = "the publisher has no roster majority")]
    NoRosterMajority,
    /// The audience exceeds the limits that the scenario sets on the reachable relays. The decoded share still counts.
    #[strum(to_string = "every reachable relay is at the scenario's limit")]
    RelaysFull,
    /// A restarted publisher admits its audience again.
    #[strum(to_string = "a restarted publisher admits its audience, which restart_resume_ms measures")]
    Readmission,
}

/// One period in which P5's clock is stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Exemption {
    /// The first instant.
    pub start: RunTime,
    /// The first instant after it.
    pub end: RunTime,
    /// Why the clock is stopped.
    pub reason: ExemptionReason,
}

impl Exemption {
    pub(super) fn get_overlap(&self, period: &Range<RunTime>) -> Duration {
        self.end.min(period.end) - self.start.max(period.start)
    }
}

/// What follows for one client from the scenario and the announced faults.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClientExemptions {
    /// Ordered and disjoint.
    pub exemptions: Vec<Exemption>,
    /// The periods in which the client's or its sender's link is too narrow for the video, so that any frame ends a join.
    pub audio_only_periods: Vec<Range<RunTime>>,
}

impl ClientExemptions {
    /// Returns the part of `period` in which the clock runs.
    pub(super) fn get_judged_duration(&self, period: Range<RunTime>) -> Duration {
        let stopped_duration = self.exemptions.iter().map(|exemption| exemption.get_overlap(&period)).sum();
        (period.end - period.start).saturating_sub(stopped_duration)
    }

    /// Returns whether the decoded share leaves out a frame that is captured or that arrives at `time`.
    #[inline]
    pub(super) fn excludes_frame(&self, time: RunTime) -> bool {
        self.exemptions.iter().any(|exemption| {
            (exemption.start..exemption.end).contains(&time) && exemption.reason != ExemptionReason::RelaysFull
        })
    }
}
