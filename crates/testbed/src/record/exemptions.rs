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
    /// The audience exceeds the limits that the scenario sets on the reachable relays. It applies only to a viewer that
    /// joins or that a fault has separated from its relay. The decoded share still counts.
    #[strum(to_string = "every reachable relay is at the scenario's limit, for viewers without a relay")]
    RelaysFull,
    /// The handshakes of the audience fill the uplink of a restarted publisher for over 3 s. It applies to no later joiner.
    #[strum(to_string = "the handshakes of the audience fill the uplink of a restarted publisher")]
    Readmission,
    /// No path has room for the lowest rendition. It applies only to waits for a picture.
    #[strum(to_string = "no path has room for the video, for pictures only")]
    NoVideoPath,
    /// No path has room for the lowest rendition with its headers and repair. It applies only to a period without a picture
    /// that follows no relay fault, so joins and resumptions of the video are still judged.
    #[strum(
        to_string = "no path has room for the video's repair, for periods without a picture that follow no relay fault"
    )]
    NoRoomForRepair,
    /// Another reason applies once a drained relay has exited, for the event's `duration_s` within the period.
    /// A draining relay refuses joiners, who are therefore exempt for the whole period.
    #[strum(to_string = "a drained relay refuses joiners, and is down for its duration_s within this period")]
    RelayDrained,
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

/// The reasons that apply to some waits only. The others apply to all.
#[derive(Clone, Copy, Debug)]
pub(super) struct WaitScope {
    /// Whether the client waits for a picture.
    pub is_video: bool,
    /// Whether that wait neither is a resumption nor starts within 3 s of a relay fault.
    pub is_steady_video: bool,
    /// Whether to leave out [`ClientExemptions::rate_limited_periods`] too. That only classifies a miss.
    pub excludes_rate_limits: bool,
    /// Whether the client joins, so that a draining relay refuses it.
    pub is_join: bool,
    /// Whether the client needs a free slot at a relay.
    pub needs_relay: bool,
    /// The first restart of the publisher that made the client part of a readmission.
    pub restart_time: Option<RunTime>,
}

impl WaitScope {
    fn is_covered(&self, exemption: &Exemption) -> bool {
        match exemption.reason {
            ExemptionReason::RelaysFull => self.needs_relay,
            ExemptionReason::Readmission => self.restart_time.is_some_and(|time| time <= exemption.start),
            ExemptionReason::NoVideoPath => self.is_video,
            ExemptionReason::NoRoomForRepair => self.is_steady_video,
            _ => true,
        }
    }

    /// Returns the length of the union of the parts of `period` that the applicable `exemptions` cover.
    fn sum_exemptions(&self, exemptions: impl Iterator<Item = Exemption>, period: &Range<RunTime>) -> Duration {
        let mut covered: Vec<_> = exemptions.filter(|exemption| self.is_covered(exemption)).collect();
        covered.sort_unstable();
        let mut start = period.start;
        let add_overlap = |exemption: Exemption| {
            let overlap = exemption.get_overlap(&(start..period.end));
            start = start.max(exemption.end);
            overlap
        };
        covered.into_iter().map(add_overlap).sum()
    }
}

/// What follows for one client from the scenario and the announced faults.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClientExemptions {
    /// Those that hold without any drain. Periods with different reasons may overlap.
    pub exemptions: Vec<Exemption>,
    /// The further ones that hold while the drained relays are down.
    pub drain_exemptions: Vec<Exemption>,
    /// For each drain, the period that contains the relay's downtime, and the length of that downtime.
    pub drains: Vec<(Range<RunTime>, Duration)>,
    /// The periods in which the links are too narrow for the video, so that any frame ends a join.
    pub audio_only_periods: Vec<Range<RunTime>>,
    /// The periods in which every path has a rate limit, or had one recently. They exempt nothing.
    pub rate_limited_periods: Vec<Range<RunTime>>,
    /// If the scenario limits the relays: each relay with a period in which it cannot serve the client.
    pub relay_outages: Vec<(u16, Range<RunTime>)>,
}

fn is_overlapping(first: &Range<RunTime>, second: &Range<RunTime>) -> bool {
    first.start.max(second.start) < first.end.min(second.end)
}

impl ClientExemptions {
    /// Returns the part of `period` in which the clock of a wait with `scope` runs.
    pub(super) fn get_judged_duration(&self, period: Range<RunTime>, scope: WaitScope) -> Duration {
        let reason = ExemptionReason::NoRoomForRepair;
        let rate_limits = self.rate_limited_periods.iter().filter(|_| scope.excludes_rate_limits);
        let rate_limits = rate_limits.map(|period| Exemption { start: period.start, end: period.end, reason });
        let exemptions = self.exemptions.iter().copied().chain(rate_limits);
        let stopped_duration = scope.sum_exemptions(exemptions.clone(), &period);
        // The product chooses when a drained relay exits, and the scenario for how long it is down.
        let drains = self.drains.iter().filter(|(drain_period, _)| is_overlapping(drain_period, &period));
        let downtime = drains.fold(Duration::ZERO, |sum, (_, downtime)| sum.saturating_add(*downtime));
        let max_stopped_duration =
            scope.sum_exemptions(exemptions.chain(self.drain_exemptions.iter().copied()), &period);
        let limit = if scope.is_join { Duration::MAX } else { stopped_duration.saturating_add(downtime) };
        (period.end - period.start).saturating_sub(max_stopped_duration.min(limit))
    }

    /// Returns whether a fault separates the client from `relay` at some time during `period`.
    pub(super) fn has_outage(&self, relay: u16, period: &Range<RunTime>) -> bool {
        self.relay_outages.iter().any(|(other, outage)| *other == relay && is_overlapping(outage, period))
    }

    /// Iterates over the exemptions as the report lists them.
    pub(super) fn list_reported(&self) -> impl Iterator<Item = Exemption> {
        let relabel = |exemption: &Exemption| Exemption { reason: ExemptionReason::RelayDrained, ..*exemption };
        self.exemptions.iter().copied().chain(self.drain_exemptions.iter().map(relabel))
    }

    /// Returns whether the decoded share leaves out a frame that is captured or that arrives at `time`.
    #[inline]
    pub(super) fn excludes_frame(&self, time: RunTime) -> bool {
        let scope = WaitScope {
            is_video: false,
            is_steady_video: false,
            excludes_rate_limits: false,
            is_join: false,
            needs_relay: false,
            restart_time: None,
        };
        self.exemptions
            .iter()
            .any(|exemption| (exemption.start..exemption.end).contains(&time) && scope.is_covered(exemption))
    }
}
