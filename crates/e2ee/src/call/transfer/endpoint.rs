//! Both directions of the reliable frames with one peer, and the signals that they exchange.

use std::collections::VecDeque;

use blindrelay_proto::Instant;
use blindrelay_proto::time::find_earliest;

use super::receiver::TransferReceiver;
use super::sender::TransferSender;
use crate::call::CallEvent;
use crate::call::session::{Context, RETRY_INTERVAL, Session};
use crate::call::signal::{Body, TransferStatus};

/// A stream is not resumed after more sessions than this.
const MAX_INCARNATION_COUNT: usize = 64;

#[derive(Default)]
pub struct TransferEndpoint {
    pub sender: TransferSender,
    pub receiver: TransferReceiver,
    /// The newest sessions of the current call.
    incarnations: VecDeque<u64>,
    /// When the next `ResumptionRequest` is due.
    request_time: Option<Instant>,
    /// The part of the sender's `undelivered_count` that events have reported.
    reported_count: u64,
}

impl TransferEndpoint {
    pub fn start_session(&mut self, now: Instant, session: &Session) {
        self.incarnations.truncate(MAX_INCARNATION_COUNT - 1);
        self.incarnations.push_front(session.get_incarnation());
        self.sender.start_session();
        // The peer may have restarted, and then counts its frames from 0.
        self.receiver.reliable_count = 0;
        self.request_time = self.sender.get_interrupted_incarnation(session).map(|_| now);
    }

    /// Drops the plaintext of both directions, and reports the frames that did not arrive or are not known to have.
    pub fn end_call(&mut self, context: &mut Context) {
        self.incarnations.clear();
        if let frame_count @ 1.. = self.receiver.end_call() {
            context.output.push_event(CallEvent::Gap { frame_count });
        }
        self.sender.abandon_frames();
        self.sender.window = Default::default();
        self.report_undelivered_frames(context);
    }

    /// Keeps the pending frames out of a caller's new call. A stream's `Resumption` does that after a last receipt.
    pub fn handle_redial(&mut self, now: Instant, context: &mut Context) {
        self.sender.call_start_count = self.sender.accepted_count;
        if self.sender.accepted_count > 0 {
            self.receiver.schedule_receipt(now);
        }
        if !self.sender.has_stream() {
            self.sender.abandon_frames();
            self.report_undelivered_frames(context);
        }
    }

    /// Drops the counts of an ended call, which the next caller must not learn.
    pub fn forget_peer(&mut self) {
        self.sender.accepted_count = 0;
        self.receiver.forget_peer();
    }

    fn report_undelivered_frames(&mut self, context: &mut Context) {
        let total_count = self.sender.progress.undelivered_count;
        if let frame_count @ 1.. = total_count - std::mem::replace(&mut self.reported_count, total_count) {
            context.output.push_event(CallEvent::Unconfirmed { frame_count });
        }
    }

    /// Returns whether either party has sent reliable frames.
    fn is_used(&self) -> bool {
        self.sender.accepted_count > 0 || self.receiver.has_stream() || self.receiver.get_receipt_time().is_some()
    }

    fn create_status(&self, now: Instant, next_counter: u64) -> TransferStatus {
        TransferStatus {
            accepted_count: self.sender.accepted_count,
            call_start_count: self.sender.call_start_count,
            next_counter,
            receipt: self.receiver.create_receipt(now),
        }
    }

    pub fn send_status(&mut self, now: Instant, session: &mut Session, context: &mut Context) {
        if self.is_used() {
            self.receiver.record_sent_receipt(now);
            session.send(now, Body::Transfer(self.create_status(now, session.next_peer_counter)), context);
        }
    }

    /// Returns the answer to a `ResumptionRequest`. A caller has only one call, even if it never took that session.
    pub fn create_resumption(&self, now: Instant, session: &Session, incarnation: u64) -> Body {
        let is_same_call = session.is_caller() || self.incarnations.contains(&incarnation);
        Body::Resumption { is_same_call, status: self.create_status(now, session.next_peer_counter) }
    }

    /// Applies the peer's `status`. Only a `Resumption` states `is_same_call`.
    pub fn handle_status(
        &mut self,
        now: Instant,
        session: &mut Session,
        status: &TransferStatus,
        is_same_call: Option<bool>,
        context: &mut Context,
    ) {
        if status.next_counter > session.count_sealed_frames() {
            session.record_rollback(now);
        }
        self.receiver.peer_accepted_count = status.accepted_count;
        self.receiver.skip_earlier_calls(status.call_start_count);
        if let Some(is_same_call) = is_same_call {
            self.sender.resume_stream(now, session, &status.receipt, is_same_call);
        } else if !self.sender.apply_receipt(now, &status.receipt, status.next_counter)
            && self.sender.get_interrupted_incarnation(session).is_none()
        {
            self.sender.abandon_frames();
        }
        self.report_undelivered_frames(context);
    }

    pub fn advance(&mut self, now: Instant, session: &mut Session, context: &mut Context) {
        self.sender.update_timeout(now);
        if self.request_time.take_if(|time| *time <= now).is_some()
            && let Some(incarnation) = self.sender.get_interrupted_incarnation(session)
        {
            self.request_time = Some(now + RETRY_INTERVAL + context.queue_delay);
            session.send(now, Body::ResumptionRequest { incarnation }, context);
        }
        if self.receiver.get_receipt_time().is_some_and(|time| time <= now) {
            self.send_status(now, session, context);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.request_time, self.receiver.get_receipt_time()])
    }
}
