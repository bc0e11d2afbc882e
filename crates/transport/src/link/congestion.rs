//! The backoff of a link, from its own arrivals, from its peer's, and from the loss of the endpoint's other links.

use blindrelay_proto::Instant;

use super::Link;
use crate::shared_loss::SharedLoss;
use crate::{Backoff, MediaProfile};

impl Link {
    /// Returns the backoff that timers and batches follow: the higher of the two directions.
    pub fn get_backoff(&self) -> Backoff {
        self.congestion.backoff().max(self.get_send_backoff())
    }

    /// Returns the backoff that the path towards the peer requires.
    pub(super) fn get_send_backoff(&self) -> Backoff {
        if self.may_back_off() { self.peer_backoff } else { Backoff::None }
    }

    /// Adds this link's latest loss to `shared_loss`, and follows the result.
    pub fn update_shared_loss(&mut self, now: Instant, shared_loss: &mut SharedLoss) {
        if !self.may_back_off() {
            return;
        }
        if let Some(counts) = self.path.take_loss_sample() {
            shared_loss.record_sample(now, counts);
        }
        if !shared_loss.is_overflowing(now) {
            return;
        }
        if shared_loss.is_persistent() {
            self.congestion.hold_backoff(now, Backoff::Heavy);
        } else {
            self.congestion.try_backoff(now, Backoff::Heavy);
        }
    }

    /// Records the newest packet, which stated `peer_backoff` and followed `skipped_count` missing ones.
    pub(super) fn update_backoff(&mut self, now: Instant, peer_backoff: Backoff, skipped_count: u32) {
        // An accepted link gets its profile only after the packet with the hello.
        self.peer_backoff = peer_backoff;
        if !self.may_back_off() {
            return;
        }
        let previous_backoff = self.congestion.backoff();
        self.congestion.record_packet(now, self.arrivals.get_shared_queue_delay(), skipped_count, self.path.base_rtt());
        if self.congestion.backoff() > previous_backoff {
            self.schedule_feedback(now);
        }
    }

    /// A backbone link keeps its pace, because its delay reaches every viewer and its share of the load is small.
    fn may_back_off(&self) -> bool {
        self.profile != MediaProfile::Backbone
    }
}
