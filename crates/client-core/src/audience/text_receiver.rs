//! Turns the repeated extensions of a viewer's frames into changes of the info, and new captions.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::{Incarnation, Instant};

use super::text_sender::{MAX_UNSENT_COUNT, REPEAT_INTERVAL};
use super::{BroadcastInfo, Caption, Extensions};

/// The info is cleared when the publisher has been heard without it for this long, since empty info is not repeated.
const INFO_TIMEOUT: Duration = Duration::from_secs(4);
/// The most that the time between two frames adds to that. A longer one may be an outage.
const MAX_COUNTED_INTERVAL: Duration = Duration::from_secs(1);
/// Exceeds the captions that a publisher sends between two repeats of a caption, and those that a standby holds.
const MAX_SEEN_COUNT: usize = MAX_UNSENT_COUNT + 32;
/// Two publishers of one input get a cue, and date it, within this time of each other.
const MAX_INPUT_LAG: Duration = Duration::from_millis(500);

struct SeenCaption {
    incarnation: Incarnation,
    id: u64,
    caption: Caption,
    /// When it ends, or was last repeated if that is later.
    end: Instant,
}

impl SeenCaption {
    /// Returns whether `other` is this cue of the same input, and not that of a recording which is sent again.
    fn is_same_cue(&self, now: Instant, other: &Caption, ended_incarnation: Option<Incarnation>) -> bool {
        // A standby holds an ended caption for `REPEAT_INTERVAL`. After an end, a new broadcast is more likely.
        let hold_duration = if Some(self.incarnation) > ended_incarnation { REPEAT_INTERVAL } else { Duration::ZERO };
        let starts = self.caption.start_time_us.zip(other.start_time_us);
        // Without start times, a later cue with the same text is told apart only if the standby sends both.
        let margin = if starts.is_some() { hold_duration + MAX_INPUT_LAG } else { hold_duration.max(MAX_INPUT_LAG) };
        now < self.end + margin
            && self.caption.text == other.text
            && starts.is_none_or(|(first, second)| Duration::from_micros(first.abs_diff(second)) < MAX_INPUT_LAG)
    }
}

#[derive(Default)]
pub struct TextReceiver {
    info: BroadcastInfo,
    /// The publisher that has stated `info`.
    info_incarnation: Option<Incarnation>,
    /// For how long the publisher has been heard without info, and when it last was.
    absence: Option<(Duration, Instant)>,
    /// The most recently seen first.
    seen_captions: VecDeque<SeenCaption>,
    /// Whether a caption is reported again when another publisher sends it.
    pub reports_successor_captions: bool,
}

impl TextReceiver {
    pub fn info(&self) -> &BroadcastInfo {
        &self.info
    }

    /// Returns the publisher of the info, unless that has been cleared.
    pub fn get_info_incarnation(&self) -> Option<Incarnation> {
        self.info_incarnation
    }

    /// Records that `incarnation` has stated `info`, and returns that if it is a change.
    pub fn set_info(&mut self, incarnation: Option<Incarnation>, info: BroadcastInfo) -> Option<BroadcastInfo> {
        (self.info_incarnation, self.absence) = (incarnation, None);
        (self.info != info).then(|| {
            self.info = info.clone();
            info
        })
    }

    /// Clears the info, and returns the empty one if that is a change.
    pub fn clear_info(&mut self) -> Option<BroadcastInfo> {
        self.set_info(None, BroadcastInfo::default())
    }

    /// Records that the publisher was heard without info, and returns the empty one if that clears it.
    pub fn record_absence(&mut self, now: Instant) -> Option<BroadcastInfo> {
        let (duration, time) = self.absence.get_or_insert((Duration::ZERO, now));
        *duration += (now - std::mem::replace(time, now)).min(MAX_COUNTED_INTERVAL);
        if *duration >= INFO_TIMEOUT { self.clear_info() } else { None }
    }

    /// Returns the captions of `extensions` that are no repeats.
    pub fn filter_captions(
        &mut self,
        now: Instant,
        incarnation: Incarnation,
        ended_incarnation: Option<Incarnation>,
        extensions: Extensions,
    ) -> Vec<Caption> {
        let mut captions = Vec::new();
        for (id, caption) in extensions.captions {
            let own_index = self.seen_captions.iter().position(|seen| (seen.incarnation, seen.id) == (incarnation, id));
            let is_inherited = |seen: &SeenCaption| {
                seen.incarnation != incarnation && seen.is_same_cue(now, &caption, ended_incarnation)
            };
            let index = own_index.or_else(|| {
                self.seen_captions.iter().position(is_inherited).filter(|_| !self.reports_successor_captions)
            });
            let end = match index.and_then(|index| self.seen_captions.remove(index)) {
                Some(seen) => seen.end.max(now),
                None => {
                    captions.push(caption.clone());
                    now + caption.duration
                }
            };
            self.seen_captions.truncate(MAX_SEEN_COUNT - 1);
            self.seen_captions.push_front(SeenCaption { incarnation, id, caption, end });
        }
        captions
    }
}
