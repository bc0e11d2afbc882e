//! Checks P4 for a call's reliable frames, which allow no gap within a call and have no age limit, and for their order
//! relative to the live frames.

use super::{Check, Outcomes, Payload, RunTime};

const CHECKS: [Check; 4] = [Check::ForgedAccepted, Check::WrongPayload, Check::DuplicateAccepted, Check::OutOfOrder];

/// The checker of one instance of a call party. In a data frame's stamp, `sequence` counts the live frames before it, and
/// `rendition` its sender's ended calls.
#[derive(Default)]
pub struct TransferChecker {
    /// The instance and the index of the newest frame.
    newest: Option<(u32, u32)>,
    /// The instance and the `rendition` of that frame, unless the receiver's call has ended since.
    sender_call: Option<(u32, u8)>,
    /// The instance and the `sequence` of that frame, and of the newest live frame.
    data_position: Option<(u32, u32)>,
    live_position: Option<(u32, u32)>,
}

impl TransferChecker {
    /// Records that the receiver's call has ended, so that its next frame may follow a gap.
    pub fn record_call_end(&mut self) {
        self.sender_call = None;
    }

    /// Checks a data frame that the receiver output at `now`.
    pub fn check_frame(&mut self, outcomes: &mut Outcomes, now: RunTime, payload: Payload) {
        CHECKS.into_iter().for_each(|check| outcomes.add_cases(check, 1));
        let newest = self.newest;
        if let Some(check) = self.find_violation(payload) {
            let time_s = (now - RunTime::ZERO).as_secs_f64();
            outcomes.add_violation(check, || {
                format!("at {time_s:.3} s, a call party accepted Data {payload:?} after (instance, index) {newest:?}")
            });
        }
    }

    /// Checks that a live frame that the receiver output at `now` does not follow a later data frame.
    pub fn check_live_frame(&mut self, outcomes: &mut Outcomes, now: RunTime, payload: Payload) {
        let Payload::Genuine(stamp) = payload else { return };
        self.live_position = Some((stamp.instance, stamp.sequence));
        if self.live_position < self.data_position {
            let time_s = (now - RunTime::ZERO).as_secs_f64();
            outcomes.add_violation(Check::OutOfOrder, || {
                format!("at {time_s:.3} s, a call party accepted {stamp:?} after Data at {:?}", self.data_position)
            });
        }
    }

    fn find_violation(&mut self, payload: Payload) -> Option<Check> {
        let stamp = match payload {
            Payload::Genuine(stamp) => stamp,
            Payload::Corrupt => return Some(Check::WrongPayload),
            Payload::Foreign => return Some(Check::ForgedAccepted),
        };
        let (position, call) = ((stamp.instance, stamp.index), (stamp.instance, stamp.rendition));
        if Some(position) <= self.newest {
            return Some(Check::DuplicateAccepted);
        }
        let has_gap = self.newest.replace(position).is_some_and(|(_, index)| stamp.index != index + 1);
        self.data_position = Some((stamp.instance, stamp.sequence));
        let is_overtaken = self.live_position >= self.data_position;
        ((self.sender_call.replace(call) == Some(call) && has_gap) || is_overtaken).then_some(Check::OutOfOrder)
    }
}
