//! The periods in which one client waited for a frame. P5 judges each by itself.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{ClientExemptions, GroupId, ReceiverInfo, ReceiverRole, Recorder, RunTime, round_up_to_ms};
use crate::member::Member;

/// Shorter resumptions and gaps are not recorded. They cannot violate P5, and there are many.
pub(super) const MIN_RECORDED_DURATION: Duration = Duration::from_secs(1);

/// What a client waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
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
}

/// A restart of the publisher, after which a waiting viewer had accepted no frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingRestart {
    /// When the publisher started again.
    pub time: RunTime,
    /// The part of [`Wait::judged_ms`] before that.
    pub earlier_judged_ms: u32,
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
    /// The first restart during the wait. For a join without one, the last restart before it.
    pub restart: Option<PendingRestart>,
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

    /// Records a wait during `period`. The newest frame that the client had before was sent at `last_send_time`.
    pub(super) fn add_wait(
        &mut self,
        info: &ReceiverInfo,
        exemptions: &ClientExemptions,
        kind: WaitKind,
        period: Range<RunTime>,
        last_send_time: RunTime,
    ) {
        let Range { start, end } = period;
        let is_short = matches!(kind, WaitKind::Resumption | WaitKind::Gap) && end - start < MIN_RECORDED_DURATION;
        if is_short || start >= self.schedule.get_counted_end() {
            return;
        }
        let get_judged_ms = |end| round_up_to_ms(exemptions.get_judged_duration(start..end)) as u32;
        let list_restarts = || self.list_restarts(info.role).take_while(|time| *time <= end);
        let restart_time = match kind {
            WaitKind::Readmission => Some(start),
            WaitKind::Join => list_restarts().find(|time| *time >= start).or(list_restarts().last()),
            WaitKind::Resumption | WaitKind::Gap => list_restarts().find(|time| *time > last_send_time),
        };
        let restart = restart_time.map(|time| PendingRestart { time, earlier_judged_ms: get_judged_ms(time) });
        let judged_ms = get_judged_ms(end);
        self.record.waits.push(Wait {
            kind,
            member: info.member,
            group: info.get_main_group(),
            start,
            end,
            judged_ms,
            restart,
        });
    }
}
