//! A party's reliable frames: when their segments enter the link, and what the owner learns about them.

use std::time::Duration;

use blindrelay_e2ee::{CallId, OutgoingFrame, SealError, TransferId, TransferProgress};
use blindrelay_proto::{Instant, Now};

use super::{CallNode, RECONNECTING_TIMEOUT};

/// A segment is sealed only while the link's backlog is shorter than this: beside live media, and otherwise.
const MAX_LIVE_BACKLOG: Duration = Duration::from_millis(50);
const MAX_BULK_BACKLOG: Duration = Duration::from_millis(200);

/// Gets the progress of the reliable frames of a call, or under `None` that of all calls of a source.
pub type TransferObserver = Box<dyn Fn(Option<CallId>, TransferProgress) + Send>;
/// Returns how many `Frame` and `TransferFrame` events the application has read.
pub type ReadCounter = Box<dyn Fn() -> u64 + Send>;

#[derive(Default)]
pub struct TransferState {
    observer: Option<TransferObserver>,
    read_counter: Option<ReadCounter>,
    /// How many frames `poll_event` has returned.
    pub polled_frame_count: u64,
    /// The session's progress at the end of the previous call, and what the observer last got.
    earlier_progress: TransferProgress,
    reported_progress: TransferProgress,
}

impl CallNode {
    /// Queues `frame`, of any track, and returns its index among the call's reliable frames. The other party gets the frames
    /// of `transfer` once and in order. Those that it may lack at the end of the call are reported as `Unconfirmed`.
    ///
    /// After [`SealError::BufferFull`], offer the frame again after a later `advance`.
    pub fn send_reliable_frame(
        &mut self,
        now: Now,
        transfer: TransferId,
        frame: impl Into<OutgoingFrame>,
    ) -> Result<u64, SealError> {
        self.queue_frame(now, transfer, frame.into(), false)
    }

    pub(super) fn queue_frame(
        &mut self,
        now: Now,
        transfer: TransferId,
        frame: OutgoingFrame,
        is_live: bool,
    ) -> Result<u64, SealError> {
        self.detect_suspension(now.instant);
        self.check_sending()?;
        let index = self.session.queue_frame(now, transfer, frame, is_live)?;
        self.seal_segments(now);
        Ok(index)
    }

    /// Returns what has become of the reliable frames of a reporter's current call, or of all calls of a source.
    pub fn get_transfer_progress(&self) -> TransferProgress {
        self.session.get_transfer_progress().subtract_settled(self.transfers.earlier_progress)
    }

    /// Calls `observer` when the progress has changed, or a full buffer may have room again.
    pub fn set_transfer_observer(&mut self, observer: TransferObserver) {
        self.transfers.observer = Some(observer);
    }

    /// Makes receipts follow `read_counter`, for an owner that queues events. Otherwise a polled frame counts as read.
    pub fn set_read_counter(&mut self, read_counter: ReadCounter) {
        self.transfers.read_counter = Some(read_counter);
    }

    pub(super) fn update_read_count(&mut self, now: Instant) {
        let TransferState { read_counter, polled_frame_count, .. } = &self.transfers;
        self.session.set_read_count(now, read_counter.as_ref().map_or(*polled_frame_count, |get_count| get_count()));
    }

    /// Seals the segments for which the window and the link have room.
    pub(super) fn seal_segments(&mut self, now: Now) {
        let mut has_sealed = false;
        while self.session.get_transfer_progress().pending_count > 0
            && self.can_send_segment(now.instant)
            && let Some(length) = self.session.seal_segment(now)
        {
            self.sender.record_segment(now.instant, length, &mut self.session);
            has_sealed = true;
        }
        self.report_progress(has_sealed);
    }

    fn can_send_segment(&self, now: Instant) -> bool {
        let max_backlog = if self.session.has_live_media(now) { MAX_LIVE_BACKLOG } else { MAX_BULK_BACKLOG };
        self.is_peer_heard(now)
            && !self.session.is_changing_session(now)
            && !self.sender.is_link_silent(now, RECONNECTING_TIMEOUT, &self.connection)
            && (self.session.is_blocking_live_media(now)
                || self.sender.get_unsent_duration(now, &self.connection) <= max_backlog)
    }

    pub(super) fn report_progress(&mut self, has_sealed: bool) {
        let progress = self.get_transfer_progress();
        let has_changed = std::mem::replace(&mut self.transfers.reported_progress, progress) != progress;
        if let Some(observer) = self.transfers.observer.as_ref().filter(|_| has_changed || has_sealed) {
            observer(self.call.filter(|_| !self.is_caller()), progress);
        }
    }

    /// Reports the final progress of a reporter's call, and starts that of the next.
    pub(super) fn reset_progress(&mut self) {
        self.report_progress(false);
        self.transfers.earlier_progress = self.session.get_transfer_progress();
        self.transfers.reported_progress = TransferProgress::default();
    }
}
