//! The output side of a link, and its timers.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::node::MAX_DATAGRAM_LENGTH;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Counters, Instant, Outbox, codec};

use super::{Delivery, Link};
use crate::Backoff;
use crate::cipher::PacketSealer;
use crate::flow::{Flow, FlowReceiver, FlowSender};
use crate::packet::{BodyType, DATA_OVERHEAD, Feedback, Preamble};

/// The accepted probability that the first burst of a reliable block does not decode.
const RELIABLE_FAILURE_TARGET: f64 = 0.01;
/// The same during a backoff.
const BACKOFF_FAILURE_TARGET: f64 = 0.1;
/// The initiator asks for a sign of life after this much silence, and then again at the interval.
const PING_SILENCE: Duration = Duration::from_millis(260);
const PING_INTERVAL: Duration = Duration::from_millis(40);
/// A deferred message goes out by itself if no media batch takes it along within this time.
const MAX_DEFERRAL: Duration = Duration::from_millis(240);
/// Feedback that is older than this goes along with any short packet, which keeps the peer's estimates current.
const FEEDBACK_REFRESH_INTERVAL: Duration = Duration::from_millis(700);
/// The bytes that one flow sends before the next has its turn.
const TURN_LENGTH: usize = 48_000;
/// Nothing acknowledges a close, so it is sent this many times.
const CLOSE_COPY_COUNT: usize = 3;

/// Seals packets into the outbox.
struct PacketWriter<'a> {
    sealer: &'a mut PacketSealer,
    outbox: &'a mut Outbox,
    sent_length: &'a mut u64,
    /// This side's own. If it echoed the peer's, neither would fall.
    backoff: Backoff,
    /// Encoded feedback that waits for a packet with room.
    feedback: Vec<u8>,
}

impl PacketWriter<'_> {
    fn write_packet(
        &mut self,
        destination: SocketAddr,
        mut preamble: Preamble,
        may_carry_feedback: bool,
        body: [&[u8]; 2],
    ) {
        let bare_length = DATA_OVERHEAD + body[0].len() + body[1].len();
        preamble.has_feedback =
            may_carry_feedback && !self.feedback.is_empty() && bare_length + self.feedback.len() <= MAX_DATAGRAM_LENGTH;
        preamble.backoff = self.backoff;
        let feedback = if preamble.has_feedback { std::mem::take(&mut self.feedback) } else { Vec::new() };
        let datagram = self.outbox.append(destination, bare_length + feedback.len());
        self.sealer.seal(&[&preamble.encode(), &feedback, body[0], body[1]], datagram);
        *self.sent_length += datagram.len() as u64;
    }
}

impl Link {
    /// Runs the timers and sends what is due. Returns false once the link has ended.
    pub fn advance(
        &mut self,
        now: Instant,
        outbox: &mut Outbox,
        counters: &mut Counters,
        deliver: &mut impl FnMut(Delivery),
    ) -> bool {
        while self.get_skip_time().is_some_and(|skip_time| skip_time <= now) {
            self.skip_media_blocks(1, counters, deliver);
        }
        let repair_duration = if self.is_repair_limited { self.path.rtt() / 2 } else { self.get_media_deadline() };
        let burst_allowance = self.profile.get_burst_allowance();
        self.senders[Flow::Media as usize].expire_blocks(now, repair_duration + self.path.rtt(), burst_allowance);
        self.path.refill_tokens(now);

        let is_paced_due = self.get_release_time().is_some_and(|release_time| release_time <= now);
        let is_control_due = self.prepare_reliable_flow(now, Flow::Control, is_paced_due);
        self.prepare_reliable_flow(now, Flow::Bulk, true);
        let is_ping_due = self.get_ping_time().is_some_and(|ping_time| ping_time <= now);
        let is_feedback_due = is_ping_due
            || self.get_feedback_time().is_some_and(|feedback_time| feedback_time <= now)
            || (is_control_due && self.feedback_deadline.is_some())
            || ((is_control_due || is_paced_due) && now >= self.last_feedback + FEEDBACK_REFRESH_INTERVAL);
        let feedback = if is_feedback_due { self.take_feedback(now) } else { Vec::new() };
        let has_ended = self.get_end_time() <= now || self.sealer.is_exhausted();

        let (address, is_peer_alive, backoff) = (self.address, self.get_idle_time() > now, self.congestion.backoff());
        let mut writer =
            PacketWriter { sealer: &mut self.sealer, outbox, sent_length: &mut self.sent_length, backoff, feedback };
        // The short packets come last, so that they can end the segmented send of a media batch.
        let paced_flows: &[Flow] = if is_paced_due { &[Flow::Media, Flow::Bulk] } else { &[] };
        for &flow in paced_flows.iter().chain(is_control_due.then_some(&Flow::Control)) {
            let sender = &mut self.senders[flow as usize];
            let is_paced = flow != Flow::Control;
            // A sender that the pacer limits needs reports to raise its rate.
            let requests_feedback = is_paced && sender.get_queued_length() > self.path.get_allowed_count(1);
            sender.send_symbols(now, &mut self.path, is_paced, TURN_LENGTH, |header, symbol, ends_burst| {
                let preamble = Preamble { requests_feedback, ends_burst, ..Preamble::new(now, flow.into()) };
                writer.write_packet(address, preamble, !is_paced, [&header.encode(), symbol]);
            });
        }
        for packet in std::mem::take(&mut self.queued_packets) {
            let is_rate_probe = packet.body_type == BodyType::Padding;
            if is_rate_probe {
                self.path.record_rate_probe(now);
            }
            let preamble = Preamble { requests_feedback: is_rate_probe, ..Preamble::new(now, packet.body_type) };
            writer.write_packet(
                packet.destination.unwrap_or(address),
                preamble,
                packet.body_type == BodyType::Datagram,
                [&packet.body, &[]],
            );
        }
        if is_ping_due || !writer.feedback.is_empty() {
            let preamble = Preamble { requests_feedback: is_ping_due, ..Preamble::new(now, BodyType::Padding) };
            writer.write_packet(address, preamble, true, [&[], &[]]);
        }
        if is_ping_due {
            self.last_ping = now;
        }
        if has_ended && is_peer_alive {
            for _ in 0..CLOSE_COPY_COUNT {
                writer.write_packet(address, Preamble::new(now, BodyType::Close), false, [&[], &[]]);
            }
        }
        !has_ended
    }

    /// Returns when `advance` has work.
    pub fn poll_timeout(&self) -> Instant {
        let deadlines = [
            (!self.queued_packets.is_empty()).then_some(Instant::ZERO),
            self.get_release_time(),
            self.get_reliable_time(Flow::Control),
            self.senders[Flow::Bulk as usize].get_probe_time(self.get_retry_rtt()),
            self.get_feedback_time(),
            self.get_skip_time(),
            self.get_ping_time(),
        ];
        find_earliest(deadlines).map_or(self.get_end_time(), |deadline| deadline.min(self.get_end_time()))
    }

    /// Encodes queued messages and plans a probe if they are due, and returns whether the flow has symbols to send.
    /// Deferred messages are also due if `is_link_sending`.
    fn prepare_reliable_flow(&mut self, now: Instant, flow: Flow, is_link_sending: bool) -> bool {
        if !is_link_sending && self.get_reliable_time(flow).is_none_or(|due_time| due_time > now) {
            return false;
        }
        let (rtt, backoff) = (self.get_retry_rtt(), self.get_backoff());
        let failure_target = if backoff.is_active() { BACKOFF_FAILURE_TARGET } else { RELIABLE_FAILURE_TARGET };
        let loss = self.path.get_protected_loss(backoff);
        let sender = &mut self.senders[flow as usize];
        sender.encode_messages(now, loss, failure_target);
        if sender.get_probe_time(rtt).is_some_and(|probe_time| probe_time <= now) {
            sender.plan_probe(backoff);
        }
        sender.get_sendable_length() > 0
    }

    fn get_reliable_time(&self, flow: Flow) -> Option<Instant> {
        let sender = &self.senders[flow as usize];
        let due_time = if sender.get_sendable_length() > 0 {
            Instant::ZERO
        } else {
            sender.get_probe_time(self.get_retry_rtt())?
        };
        Some(if sender.is_urgent() {
            due_time
        } else {
            due_time.max(sender.last_sent() + MAX_DEFERRAL + self.get_backoff().get_delay())
        })
    }

    /// Returns the round trip that retries assume. It includes the time for which the peer holds back its feedback.
    fn get_retry_rtt(&self) -> Duration {
        self.path.rtt() + self.get_backoff().get_delay()
    }

    fn get_release_time(&self) -> Option<Instant> {
        let sendable_length: usize =
            self.senders[Flow::Bulk as usize..].iter().map(FlowSender::get_sendable_length).sum();
        (sendable_length > 0).then(|| self.path.get_release_time(sendable_length))
    }

    fn get_feedback_time(&self) -> Option<Instant> {
        let report_time =
            self.feedback_deadline.map(|deadline| deadline.max(self.last_feedback + self.get_backoff().get_delay()));
        find_earliest(self.receivers.iter().map(FlowReceiver::get_request_time).chain([report_time]))
    }

    fn get_skip_time(&self) -> Option<Instant> {
        self.receivers[Flow::Media as usize]
            .get_skip_time(self.get_media_deadline(), self.profile.get_burst_allowance())
    }

    fn get_ping_time(&self) -> Option<Instant> {
        // The interval grows with the queue and the silence, so a congested path or a dead peer gets few pings.
        let interval = (PING_INTERVAL + self.path.get_queue_delay() / 2)
            .max((self.last_ping - self.last_received).saturating_sub(PING_SILENCE) / 3);
        let silence = self.ping_delay + self.arrivals.queue_delay().min(PING_INTERVAL);
        self.is_initiator.then(|| (self.last_received + silence).max(self.last_ping + interval))
    }

    pub fn get_end_time(&self) -> Instant {
        let is_flushed = || self.senders[..Flow::Media as usize].iter().all(FlowSender::is_idle);
        let close_time = self.close_deadline.map(|deadline| if is_flushed() { Instant::ZERO } else { deadline });
        let idle_time = self.get_idle_time();
        find_earliest([close_time, self.authorization_deadline]).map_or(idle_time, |deadline| deadline.min(idle_time))
    }

    fn take_feedback(&mut self, now: Instant) -> Vec<u8> {
        let (mut requests, backoff) = (Vec::new(), self.get_backoff());
        for (flow, receiver) in Flow::ALL.into_iter().zip(&mut self.receivers) {
            receiver.take_requests(now, flow, self.path.rtt(), backoff, &mut requests);
        }
        self.feedback_deadline = None;
        self.last_feedback = now;
        codec::encode(&Feedback {
            arrivals: self.arrivals.take_report(now),
            next_blocks: self.receivers.each_ref().map(FlowReceiver::next_sequence),
            oldest_media_block: self.senders[Flow::Media as usize].oldest_sequence(),
            requests,
        })
    }
}
