//! Passes a call's accepted frames to the application: the live ones and those of the default transfer in sender order.

use blindrelay_proto::Instant;

use super::CallEvent;
use super::held_frames::LiveFrame;
use super::session::{Context, Session};
use super::signal::Checksum;
use super::transfer::TransferReceiver;
use crate::frame::ReceivedFrame;
use crate::opener::OpenError;
use crate::plaintext::Trailer;

pub struct FrameDelivery<'a> {
    pub now: Instant,
    pub session: &'a mut Session,
    pub receiver: &'a mut TransferReceiver,
    pub context: &'a mut Context,
}

impl FrameDelivery<'_> {
    /// Takes a `frame` that the session's opener has just accepted.
    pub fn handle_frame(&mut self, frame: ReceivedFrame, checksum: Checksum) {
        if let segment_count @ 1.. = self.session.record_received_frame(self.now, &frame) {
            self.receiver.schedule_receipt(self.now);
            self.context.output.push_event(CallEvent::SegmentsLost { segment_count });
        }
        let Trailer { segment_count, is_segment, reliable_count, .. } = self.session.opener.trailer;
        if is_segment {
            return self.handle_segment(&frame);
        }
        let index = frame.position.counter.saturating_sub(segment_count);
        let live = LiveFrame { frame, index, checksum, age: self.session.opener.age, reliable_count };
        if reliable_count <= self.receiver.reliable_count {
            // The earlier frames wait for nothing either. What they still lack, the sender has given up.
            self.release_frames(u64::MAX);
            return self.output_frame(live);
        }
        self.release_frames(0);
        if let dropped_count @ 1.. = self.session.held_frames.push_frame(live) {
            self.context.output.counters.add("held_frame_dropped", dropped_count);
        }
    }

    fn handle_segment(&mut self, carrier: &ReceivedFrame) {
        self.context.output.push_event(CallEvent::SegmentReceived);
        let mut frames = Vec::new();
        self.receiver.handle_segment(self.now, carrier, &mut frames, &mut self.context.output);
        for mut reliable in frames {
            if let Some(earlier_count) = reliable.reliable_count.checked_sub(1) {
                self.release_frames(earlier_count);
                reliable.frame.position = self.session.held_frames.get_first_position().unwrap_or(carrier.position);
            }
            self.receiver.output_frame(reliable, &mut self.context.output);
        }
        self.release_frames(self.receiver.reliable_count);
    }

    /// Outputs the held frames that follow at most `reliable_count` reliable frames, and drops those that are stale (I7).
    fn release_frames(&mut self, reliable_count: u64) {
        loop {
            let Session { held_frames, opener, .. } = &mut *self.session;
            if held_frames
                .pop_frame(|live| !opener.anchor.is_fresh(self.now + live.age, live.frame.timestamp_ms))
                .is_some()
            {
                self.context.output.counters.increment(OpenError::Stale);
            } else if let Some(live) = held_frames.pop_frame(|live| live.reliable_count <= reliable_count) {
                self.output_frame(live);
            } else {
                return;
            }
        }
    }

    fn output_frame(&mut self, live: LiveFrame) {
        let Context { output, is_output_full, .. } = &mut *self.context;
        let is_refused = is_output_full.as_ref().is_some_and(|is_output_full| is_output_full());
        let frame_count = self.session.ledger.record_received_frame(live.index, (!is_refused).then_some(live.checksum));
        if frame_count > 0 {
            output.push_event(CallEvent::Gap { frame_count });
        }
        if is_refused {
            output.counters.increment("slow_consumer_frame_dropped");
            output.push_event(CallEvent::FrameRefused);
        } else {
            self.receiver.record_live_frame();
            output.push_event(CallEvent::Frame(live.frame));
        }
    }
}
