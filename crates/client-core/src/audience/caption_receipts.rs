//! Whether a relay has confirmed a frame with each of a publisher's captions.

use std::collections::{BTreeMap, VecDeque};

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::DELIVERY_TIMEOUT;
use blindrelay_session::receipt::Receipt;

/// A copy of a caption in a frame that no receipt has covered yet.
struct PendingCopy {
    caption_id: u64,
    /// The index of its frame in layer 0.
    frame_index: u64,
    deadline: Instant,
}

#[derive(Default)]
pub struct CaptionReceipts {
    /// For each unconfirmed caption, the time after which it gets no further copy.
    expiries: BTreeMap<u64, Instant>,
    copies: VecDeque<PendingCopy>,
    /// Each caption's ID with whether it was confirmed.
    outcomes: VecDeque<(u64, bool)>,
}

impl CaptionReceipts {
    pub fn record_caption(&mut self, id: u64, expiry: Instant) {
        self.expiries.insert(id, expiry);
    }

    /// Records that the frame at `frame_index` of layer 0 carries the caption `caption_id`.
    pub fn record_copy(&mut self, now: Instant, caption_id: u64, frame_index: u64) {
        if self.expiries.contains_key(&caption_id) {
            self.copies.push_back(PendingCopy { caption_id, frame_index, deadline: now + DELIVERY_TIMEOUT });
        }
    }

    pub fn handle_receipt(&mut self, receipt: &Receipt) {
        while let Some(copy) = self.copies.pop_front_if(|copy| copy.frame_index < receipt.frame_counts[0]) {
            let is_delivered = !receipt.gaps[0].iter().any(|gap| gap.contains(&copy.frame_index));
            if is_delivered && self.expiries.remove(&copy.caption_id).is_some() {
                self.outcomes.push_back((copy.caption_id, true));
            }
        }
    }

    /// Gives up the pending copies, because the next incarnation counts its frames from 0.
    pub fn end_incarnation(&mut self) {
        self.copies.clear();
    }

    /// Returns the ID of a caption with `true` once it is confirmed, or with `false` once it no longer can be.
    pub fn poll_outcome(&mut self, now: Instant) -> Option<(u64, bool)> {
        while self.copies.pop_front_if(|copy| copy.deadline <= now).is_some() {}
        let is_lost =
            |id: &u64, expiry: &mut Instant| *expiry <= now && self.copies.iter().all(|copy| copy.caption_id != *id);
        self.outcomes.extend(self.expiries.extract_if(.., is_lost).map(|(id, _)| (id, false)));
        self.outcomes.pop_front()
    }
}
