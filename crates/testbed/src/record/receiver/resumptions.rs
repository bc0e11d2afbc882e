//! Times how long a receiver takes to resume after each interruption (P5).

use super::{ReceiverRecorder, ReceiverRole};
use crate::record::schedule::FAULT_TOLERANCE;
use crate::record::{Interruption, Recorder, Resumption, RunTime, WaitKind, round_up_to_ms};

/// A resumption that is being timed.
pub(super) struct Attempt {
    interruption: Interruption,
    pub start: RunTime,
    /// Only a frame that was sent at or after this time ends the attempt.
    min_send_time: RunTime,
    relay: Option<u16>,
    pub resume_time: Option<RunTime>,
    pub is_awaiting_picture: bool,
}

impl Attempt {
    pub fn get_wait_kind(&self) -> WaitKind {
        match self.interruption {
            Interruption::PublisherRestart { .. } => WaitKind::Readmission,
            Interruption::RelayFault { .. } | Interruption::DistributorFault | Interruption::Rebind => {
                WaitKind::Resumption
            }
        }
    }
}

impl ReceiverRecorder {
    /// Starts timing the scheduled interruptions up to `now`. Call it before the receiver's state changes.
    #[inline]
    pub(super) fn start_attempts(&mut self, recorder: &Recorder, now: RunTime) {
        let interruptions = &recorder.schedule.interruptions;
        while let Some(&(time, interruption)) = interruptions.get(self.next_interruption_index).filter(|it| it.0 <= now)
        {
            self.next_interruption_index += 1;
            match interruption {
                Interruption::PublisherRestart { stream } if self.info.role != (ReceiverRole::Viewer { stream }) => {}
                Interruption::RelayFault { .. } => self.start_attempt(interruption, time, time + FAULT_TOLERANCE),
                _ => self.start_attempt(interruption, time, time),
            }
        }
    }

    pub(super) fn start_attempt(&mut self, interruption: Interruption, start: RunTime, min_send_time: RunTime) {
        if self.is_joined && self.close_time.is_none() {
            self.attempts.push(Attempt {
                interruption,
                start,
                min_send_time,
                relay: self.relay,
                resume_time: None,
                is_awaiting_picture: self.info.grid.has_video,
            });
        }
    }

    pub(super) fn advance_attempts(
        &mut self,
        recorder: &mut Recorder,
        now: RunTime,
        send_time: RunTime,
        is_picture: bool,
        is_fluent_video: bool,
    ) {
        let mut attempts = std::mem::take(&mut self.attempts);
        attempts.retain_mut(|attempt| {
            if send_time < attempt.min_send_time {
                return true;
            }
            if attempt.resume_time.is_none() {
                attempt.resume_time = Some(now);
                self.record_wait(recorder, attempt.get_wait_kind(), attempt.start..now);
            }
            if is_picture && std::mem::take(&mut attempt.is_awaiting_picture) {
                self.record_wait(recorder, WaitKind::VideoResumption, attempt.start..now);
            }
            let is_complete = is_fluent_video || !self.info.grid.has_video;
            if is_complete {
                self.record_resumption(recorder, attempt, now, true);
            }
            !is_complete
        });
        self.attempts = attempts;
    }

    pub(super) fn record_resumption(
        &self,
        recorder: &mut Recorder,
        attempt: &Attempt,
        end: RunTime,
        is_video_known: bool,
    ) {
        let get_duration_ms = |time: RunTime| round_up_to_ms(time - attempt.start) as u32;
        if attempt.start < recorder.schedule.get_counted_end() {
            recorder.record.resumptions.push(Resumption {
                member: self.info.member,
                start: attempt.start,
                group: self.info.get_main_group(),
                interruption: attempt.interruption,
                relay: attempt.relay,
                resume_ms: get_duration_ms(attempt.resume_time.unwrap_or(end)),
                video_resume_ms: (self.info.grid.has_video && is_video_known).then(|| get_duration_ms(end)),
            });
        }
    }
}
