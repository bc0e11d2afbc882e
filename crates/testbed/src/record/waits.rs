//! The periods in which one client waited for a frame. P5 judges each by itself.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::exemptions::WaitScope;
use super::{ClientExemptions, GroupId, Interruption, ReceiverInfo, ReceiverRole, Recorder, RunTime, round_up_to_ms};
use crate::member::Member;

/// P5's bound on each wait.
pub const MAX_WAIT: Duration = Duration::from_secs(3);
/// Shorter resumptions and gaps are not recorded. They cannot violate P5, and there are many.
pub(super) const MIN_RECORDED_DURATION: Duration = Duration::from_secs(1);

/// What a client waited for.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display, strum::EnumIter,
)]
#[serde(rename_all = "snake_case")]
pub enum WaitKind {
    /// The first keyframe of a viewer or call party.
    #[strum(to_string = "join or call setup")]
    Join,
    /// A frame that was sent after a relay fault or a change of address.
    #[strum(to_string = "resumption")]
    Resumption,
    /// Any frame, after the first.
    #[strum(to_string = "period without a frame")]
    Gap,
    /// A frame of a restarted publisher.
    #[strum(to_string = "readmission")]
    Readmission,
    /// A decodable picture that was sent after a relay fault, a change of address or a restart of the publisher.
    #[strum(to_string = "resumption of the video")]
    VideoResumption,
    /// Any decodable picture, after the join.
    #[strum(to_string = "period without a picture")]
    VideoGap,
}

impl WaitKind {
    /// Returns whether only a picture ends the wait, so that audio may have been playing.
    pub fn is_video(self) -> bool {
        matches!(self, Self::VideoResumption | Self::VideoGap)
    }
}

/// The last frame of some kind that a client has accepted.
#[derive(Clone, Copy, Debug)]
pub(super) struct LastFrame {
    /// When it was accepted.
    pub time: RunTime,
    pub send_time: RunTime,
    /// The index of the client's relay at that time.
    pub relay: Option<u16>,
}

/// One period in which a client waited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    /// What it waited for.
    pub kind: WaitKind,
    /// The client.
    pub member: Member,
    /// The client's group.
    pub group: GroupId,
    /// When the wait began.
    pub start: RunTime,
    /// When a frame, the client's departure or the end of the run ended it.
    pub end: RunTime,
    /// The duration without the client's exemptions.
    pub judged_ms: u32,
    /// The part that only [`Readmission`](super::ExemptionReason::Readmission) exempts.
    pub readmission_ms: u32,
    /// For a period without a picture that follows no relay fault: the part of `judged_ms` behind a rate limit.
    pub rate_limited_ms: u32,
    /// For a readmission or a join, the first restart of the publisher during the wait, or else the last before it.
    pub restart_time: Option<RunTime>,
}

impl Recorder {
    /// Iterates over the times at which the publisher of a receiver with `role` starts again, in order.
    pub(super) fn list_restarts(&self, role: ReceiverRole) -> impl Iterator<Item = RunTime> {
        self.schedule.interruptions.iter().filter_map(move |(time, interruption)| match *interruption {
            super::Interruption::PublisherRestart { stream } if role == (ReceiverRole::Viewer { stream }) => {
                Some(*time)
            }
            _ => None,
        })
    }

    /// Records a wait during `period`. `last_frame` is the newest of the awaited kind that the client had before.
    pub(super) fn add_wait(
        &mut self,
        info: &ReceiverInfo,
        exemptions: &ClientExemptions,
        kind: WaitKind,
        period: Range<RunTime>,
        last_frame: Option<LastFrame>,
    ) {
        let Range { start, end } = period;
        let is_short = !matches!(kind, WaitKind::Join | WaitKind::Readmission) && end - start < MIN_RECORDED_DURATION;
        if is_short || start >= self.schedule.get_counted_end() {
            return;
        }
        let last_frame = last_frame.filter(|_| kind != WaitKind::Join);
        let last_send_time = last_frame.map_or(start, |frame| frame.send_time.min(start));
        let list_restarts = || self.list_restarts(info.role).take_while(|time| *time <= end);
        let relay = last_frame.and_then(|frame| frame.relay);
        let is_recent_fault = |(time, interruption): &(RunTime, Interruption)| {
            matches!(interruption, Interruption::RelayFault { .. }) && (*time..*time + MAX_WAIT).contains(&start)
        };
        let scope = WaitScope {
            is_steady_video: kind == WaitKind::VideoGap && !self.schedule.interruptions.iter().any(is_recent_fault),
            excludes_rate_limits: false,
            is_video: kind.is_video(),
            is_join: kind == WaitKind::Join,
            needs_relay: relay.is_none_or(|relay| exemptions.has_outage(relay, &(last_send_time..end))),
            restart_time: list_restarts().find(|time| *time >= last_send_time),
        };
        let restart_time = match kind {
            WaitKind::Readmission => Some(start),
            WaitKind::Join => scope.restart_time.or(list_restarts().last()),
            _ => None,
        };
        let get_judged_ms = |scope| round_up_to_ms(exemptions.get_judged_duration(start..end, scope)) as u32;
        let judged_ms = get_judged_ms(scope);
        let readmission_ms = get_judged_ms(WaitScope { restart_time: None, ..scope }).saturating_sub(judged_ms);
        let rate_limited_ms =
            judged_ms - get_judged_ms(WaitScope { excludes_rate_limits: scope.is_steady_video, ..scope });
        self.record.waits.push(Wait {
            kind,
            member: info.member,
            group: info.get_main_group(),
            start,
            end,
            judged_ms,
            readmission_ms,
            rate_limited_ms,
            restart_time,
        });
    }
}
