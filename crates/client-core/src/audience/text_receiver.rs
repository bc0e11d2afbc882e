//! Turns the repeated extensions of a viewer's frames into changes of the info, and new captions.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::{Incarnation, Instant};

use super::{BroadcastInfo, Caption, Extensions};

/// The info is cleared when frames have arrived without it for this long, as those of another publisher may.
const INFO_TIMEOUT: Duration = Duration::from_secs(4);
/// Exceeds the captions that a publisher sends between a caption and its last repeat.
const MAX_SEEN_COUNT: usize = 32;

#[derive(Default)]
pub struct TextReceiver {
    info: BroadcastInfo,
    /// The arrival of the first frame after the newest one with info.
    lacks_info_since: Option<Instant>,
    seen_captions: VecDeque<(u64, u64)>,
}

impl TextReceiver {
    pub fn info(&self) -> &BroadcastInfo {
        &self.info
    }

    /// Records a frame with `extensions`, and returns the info if it has changed.
    pub fn update_info(&mut self, now: Instant, extensions: &mut Extensions) -> Option<BroadcastInfo> {
        let info = match extensions.info.take() {
            Some(info) => info,
            None if now >= *self.lacks_info_since.get_or_insert(now) + INFO_TIMEOUT => BroadcastInfo::default(),
            None => return None,
        };
        self.lacks_info_since = None;
        (self.info != info).then(|| {
            self.info = info.clone();
            info
        })
    }

    /// Returns the captions of `extensions` that are no repeats.
    pub fn filter_captions(&mut self, incarnation: Incarnation, extensions: Extensions) -> Vec<Caption> {
        let mut captions = Vec::new();
        for (id, caption) in extensions.captions {
            if !self.seen_captions.contains(&(incarnation.number, id)) {
                self.seen_captions.truncate(MAX_SEEN_COUNT - 1);
                self.seen_captions.push_front((incarnation.number, id));
                captions.push(caption);
            }
        }
        captions
    }
}
