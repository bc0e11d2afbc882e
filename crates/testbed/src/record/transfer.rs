//! Checks P4 for a call's reliable frames, which allow no gap within a call and have no age limit.

use super::{Check, Outcomes, Payload, RunTime};

const CHECKS: [Check; 4] = [Check::ForgedAccepted, Check::WrongPayload, Check::DuplicateAccepted, Check::OutOfOrder];

/// The checker of one instance of a call party. The `sequence` of a data frame's stamp counts its sender's ended calls.
#[derive(Default)]
pub struct TransferChecker {
    /// The instance and the index of the newest frame.
    newest: Option<(u32, u32)>,
    /// The instance and the `sequence` of that frame, unless the receiver's call has ended since.
    sender_call: Option<(u32, u32)>,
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

    fn find_violation(&mut self, payload: Payload) -> Option<Check> {
        let stamp = match payload {
            Payload::Genuine(stamp) => stamp,
            Payload::Corrupt => return Some(Check::WrongPayload),
            Payload::Foreign => return Some(Check::ForgedAccepted),
        };
        let (position, call) = ((stamp.instance, stamp.index), (stamp.instance, stamp.sequence));
        if Some(position) <= self.newest {
            return Some(Check::DuplicateAccepted);
        }
        let has_gap = self.newest.replace(position).is_some_and(|(_, index)| stamp.index != index + 1);
        (self.sender_call.replace(call) == Some(call) && has_gap).then_some(Check::OutOfOrder)
    }
}
