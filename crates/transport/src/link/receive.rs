//! The input side of a link.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::timeouts::{BUNDLE_INTERVAL, MAX_ROUND_TRIP, REPORT_INTERVAL};
use blindrelay_proto::{Counters, Entropy, Instant, codec};
use bytes::Bytes;

use super::transmit::MAX_FEEDBACK_COPY_COUNT;
use super::{LONG_RTT, Link, MAX_REQUEST_CREDIT, QueuedPacket};
use crate::DropReason;
use crate::congestion::{ArrivedPacket, Vote};
use crate::flow::{Flow, ReceiveLimits, RepairPolicy, RequestTiming, WINDOW_BLOCK_COUNT};
use crate::packet::{
    BodyType, Feedback, LONG_DATAGRAM_LENGTH, Preamble, Signal, SymbolHeader, subtract_timestamps, to_timestamp,
};

/// How long an acknowledgement waits for the rest of the burst, or for a packet that can carry it.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(10);
/// A receiver of media reports at this interval instead of `REPORT_INTERVAL` while the sender asks or the delays spread.
const SHORT_REPORT_INTERVAL: Duration = Duration::from_millis(120);
/// The time within which a pacer continues a block that it has interrupted.
const PACING_TIMEOUT: Duration = Duration::from_millis(120);
/// A request knows of a packet that it does not report only if that was due this much earlier, because of jitter.
const JITTER_MARGIN_MS: i32 = 15;
/// The most that answers to repair requests take of the pacing rate, so that trouble never multiplies the load.
const RETRY_SHARE: f64 = 0.5;
/// On a long round trip, an answer also has as many bytes as the feed sends in this share of the round trip.
const SPARE_RTT_SHARE: f64 = 0.2;
/// Requests are repeated only while they are fewer than this share of the arriving packets.
const REQUEST_SHARE: f32 = 0.35;
/// Long datagrams have stopped arriving when none has since a block of them, but a packet this much later has.
const LONG_BLOCK_TIMEOUT: Duration = Duration::from_millis(300);
/// A repeated counter is answered with a report once no new packet has arrived for this long. Duplicates arrive sooner.
const ROLLBACK_REPORT_DELAY: Duration = Duration::from_millis(100);

/// What a link hands to its endpoint.
pub(crate) enum Delivery {
    Message(Flow, Bytes),
    Datagram(Bytes),
    Vote(Vote),
    PeerClosed,
}

/// A page spreads its packets over several sessions and reads only one, so it would count a challenge to each as a lost
/// packet. After this many unvalidated addresses, only one with this many packets in a row is challenged.
const MIN_STRIPING_COUNT: u8 = 4;

/// The address that is being validated.
pub(super) struct PendingAddress {
    address: SocketAddr,
    challenge: [u8; 8],
    /// The addresses that were pending before it since the last validation.
    change_count: u8,
    packet_count: u8,
}

impl Link {
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        source: SocketAddr,
        datagram: &mut [u8],
        entropy: &mut Entropy,
        counters: &mut Counters,
        deliver: &mut impl FnMut(Delivery),
    ) -> Result<(), DropReason> {
        let length = datagram.len();
        let (counter, timestamp, plaintext) = self.opener.open(datagram).inspect_err(|reason| {
            // A peer that was restored from a memory snapshot repeats counters, and learns that from the report.
            if *reason == DropReason::ReplayedDatagram
                && source == self.address
                && now >= self.last_received + ROLLBACK_REPORT_DELAY
            {
                self.schedule_report(now, SHORT_REPORT_INTERVAL);
            }
        })?;
        let (preamble, mut body) = Preamble::decode(timestamp, plaintext).map_err(|_| DropReason::MalformedDatagram)?;
        if !self.is_initiator && self.arrivals.is_empty() {
            // This packet answers the handshake response.
            self.controller.set_initial_rtt((now - self.last_received).min(MAX_ROUND_TRIP));
        }
        self.media.audio.has_outage |= self.has_audio_outage(now);
        if !self.media.audio.has_outage {
            self.last_received = now;
        }
        let packet = ArrivedPacket { arrival: now, counter, timestamp, length: length as u16, half: preamble.half };
        let was_overloaded = self.is_overloaded();
        let is_newest = self.arrivals.record_packet(packet);
        if self.is_overloaded() && !was_overloaded {
            self.schedule_feedback(now);
        }
        self.request_credit = (self.request_credit + REQUEST_SHARE).min(MAX_REQUEST_CREDIT);
        if is_newest {
            self.is_peer_overloaded = preamble.is_overloaded;
            self.record_peer_narrowness(now, preamble.is_narrow);
        }
        if preamble.requests_report || preamble.is_paced || self.arrivals.is_delay_spread() {
            self.schedule_report(now, SHORT_REPORT_INTERVAL * (1 + u32::from(self.is_overloaded())));
        }
        if preamble.has_feedback {
            let (feedback, remainder) = Feedback::decode(body).map_err(|_| DropReason::MalformedDatagram)?;
            if feedback.arrivals.totals.expected_count > self.sealer.sealed_count() {
                return Err(DropReason::LinkRolledBack);
            }
            body = remainder;
            self.handle_feedback(now, &feedback, timestamp, is_newest, counters, deliver);
        }
        let signal = match preamble.body_type {
            BodyType::Signal => codec::decode_prefix(body).ok().map(|(signal, _later_fields)| signal),
            _ => None,
        };
        if source != self.address && !self.is_initiator {
            self.validate_address(source, is_newest, signal, entropy)?;
        }
        // A client changes its port during an outage. Until that is validated, media would only fill the queue.
        if self.media.audio.has_outage && (source == self.address || self.is_initiator) {
            self.end_audio_outage(now);
        }
        if let Some(signal) = signal {
            return self.handle_signal(now, signal, deliver);
        }
        if preamble.is_combined && preamble.body_type == BodyType::MediaSymbol {
            while !body.is_empty() {
                let symbol;
                (symbol, body) = codec::decode_prefix(body).map_err(|_| DropReason::MalformedDatagram)?;
                self.handle_symbol(now, Flow::Media, preamble, symbol, counters, deliver)?;
            }
            return Ok(());
        }
        if let Some(&flow) = Flow::ALL.get(preamble.body_type as usize) {
            return self.handle_symbol(now, flow, preamble, body, counters, deliver);
        }
        match preamble.body_type {
            BodyType::Datagram => deliver(Delivery::Datagram(Bytes::copy_from_slice(body))),
            BodyType::Signal | BodyType::Extension => counters.increment(DropReason::UnknownPacketBody),
            _ if length == LONG_DATAGRAM_LENGTH => self.arrivals.record_size_probe(),
            _ => {}
        }
        Ok(())
    }

    fn schedule_report(&mut self, now: Instant, interval: Duration) {
        self.schedule_feedback((self.last_feedback + interval).max(now + ACKNOWLEDGEMENT_DELAY));
    }

    fn handle_signal(
        &mut self,
        now: Instant,
        signal: Signal,
        deliver: &mut impl FnMut(Delivery),
    ) -> Result<(), DropReason> {
        match signal {
            Signal::Ping { copy_count } => {
                self.feedback_copy_count = copy_count.clamp(1, MAX_FEEDBACK_COPY_COUNT);
                self.schedule_feedback(now);
            }
            Signal::PathChallenge(challenge) => {
                return self.push_packet(QueuedPacket::Signal(Signal::PathResponse(challenge), self.address));
            }
            Signal::PathResponse(_) => {}
            Signal::Close => deliver(Delivery::PeerClosed),
        }
        Ok(())
    }

    fn handle_symbol(
        &mut self,
        now: Instant,
        flow: Flow,
        preamble: Preamble,
        body: &[u8],
        counters: &mut Counters,
        deliver: &mut impl FnMut(Delivery),
    ) -> Result<(), DropReason> {
        let (header, symbol) = SymbolHeader::decode(body).ok_or(DropReason::MalformedDatagram)?;
        // Flows are not ordered relative to each other, and the owner refuses a link whose first message is no hello.
        // The ignored symbol is repaired like a lost one.
        let awaits_hello =
            self.authorization_deadline != Instant::MAX && self.receivers[Flow::Control as usize].next_sequence() == 0;
        if flow != Flow::Control && awaits_hello {
            return Ok(());
        }
        if flow == Flow::Media {
            self.media.has_started = true;
            if self.config.is_batched {
                self.ping_allowance.record_media(now, preamble.send_interval);
            }
            self.schedule_report(now, REPORT_INTERVAL);
            self.skip_media_before(header.block.wrapping_sub(WINDOW_BLOCK_COUNT as u16 - 1), counters, deliver);
        }
        // A repeat that left before the acknowledgement could arrive does not show its loss. The next batch answers it.
        let has_crossed_acknowledgement = self.receivers[flow as usize].get_offset(header.block).is_none()
            && now < self.last_feedback + self.controller.rtt();
        if preamble.is_deferred {
            self.schedule_report(now, REPORT_INTERVAL);
        } else if has_crossed_acknowledgement && self.saves_sends() {
            self.schedule_feedback(now + self.media.get_interval() + BUNDLE_INTERVAL);
        } else if flow != Flow::Media || header.block == 0 {
            // A joiner's feed waits for the acknowledgement of its first batch.
            self.schedule_feedback(now + ACKNOWLEDGEMENT_DELAY + self.get_added_acknowledgement_delay());
        }
        let gap = now + self.arrivals.get_reordering_window();
        let block = match (preamble.ends_block, preamble.is_paced) {
            (true, _) => gap,
            (false, true) => gap + self.arrivals.get_burst_timeout() + PACING_TIMEOUT,
            (false, false) => gap + self.arrivals.get_burst_timeout(),
        };
        let receiver = &mut self.receivers[flow as usize];
        let timing = RequestTiming { block, gap, is_paced: preamble.is_paced };
        let result = match flow == Flow::Media && self.config.is_interactive {
            true => self.media.audio.get_decoder().handle_symbol(now, header, symbol, timing, self.limits, receiver),
            false => receiver.handle_symbol(now, header, symbol, timing, self.limits),
        };
        let result = result
            .and_then(|()| receiver.deliver_messages(self.limits, |message| deliver(Delivery::Message(flow, message))));
        self.receiving_flows.set_flow(flow, !receiver.is_idle());
        result
    }

    /// Moves the link to `source` once the peer has echoed a challenge from there, so a copied or spoofed packet
    /// redirects nothing. A challenge is no longer than three times the shortest packet.
    fn validate_address(
        &mut self,
        source: SocketAddr,
        is_newest: bool,
        signal: Option<Signal>,
        entropy: &mut Entropy,
    ) -> Result<(), DropReason> {
        let pending = match &mut self.pending_address {
            Some(pending) if pending.address == source => pending,
            previous if is_newest => {
                let change_count = previous.as_ref().map_or(0, |previous| previous.change_count.saturating_add(1));
                let challenge = entropy.generate_array();
                previous.insert(PendingAddress { address: source, challenge, change_count, packet_count: 0 })
            }
            _ => return Ok(()),
        };
        pending.packet_count = pending.packet_count.saturating_add(1);
        let challenge = pending.challenge;
        if pending.change_count >= MIN_STRIPING_COUNT && pending.packet_count < MIN_STRIPING_COUNT {
            return Ok(());
        }
        if signal == Some(Signal::PathResponse(challenge)) {
            self.address = source;
            self.pending_address = None;
            self.controller.record_address_change(self.sealer.sealed_count());
            // The feedback carries the peer's next repair requests sooner than the next batch would.
            self.schedule_feedback(Instant::ZERO);
            return Ok(());
        }
        self.push_packet(QueuedPacket::Signal(Signal::PathChallenge(challenge), source))
    }

    /// `timestamp` is that of the packet with the `feedback`.
    fn handle_feedback(
        &mut self,
        now: Instant,
        feedback: &Feedback,
        timestamp: u16,
        is_newest: bool,
        counters: &mut Counters,
        deliver: &mut impl FnMut(Delivery),
    ) {
        for flow in self.sending_flows.iter() {
            let sender = &mut self.senders[flow as usize];
            let unacknowledged_length = sender.get_unacknowledged_length();
            sender.handle_acknowledgement(feedback.next_blocks[flow as usize]);
            if flow == Flow::Bulk {
                self.acknowledged_bulk_length += (unacknowledged_length - sender.get_unacknowledged_length()) as u64;
            }
            self.sending_flows.set_flow(flow, !sender.is_idle());
        }
        let totals = &feedback.arrivals.totals;
        // Timestamps are whole milliseconds, so each stands for the end of its millisecond.
        let to_instant = |timestamp: u16, margin_ms: i32| {
            let age_ms = (subtract_timestamps(to_timestamp(now), timestamp) + margin_ms).max(0);
            Instant::from_micros(now.as_micros() / 1000 * 1000 + 999) - Duration::from_millis(age_ms as u64)
        };
        let newest_send_time = to_instant(totals.send_timestamp, 0);
        if totals.expected_count > 0 && newest_send_time >= self.unanswered_since {
            self.unanswered_since =
                if newest_send_time >= self.last_request { Instant::MAX } else { self.last_request };
        }
        if !feedback.requests.is_empty() {
            let covered_time = newest_send_time.max(to_instant(totals.get_echo(timestamp), JITTER_MARGIN_MS));
            self.handle_requests(now, feedback, covered_time, counters);
        }
        if is_newest {
            self.media.audio.has_loss_runs = feedback.media_flags & Feedback::LOSS_RUN_FLAG != 0;
            self.media.receives_data = feedback.media_flags & Feedback::MEDIA_DATA_FLAG != 0;
            self.media.receives_adaptive_media = feedback.media_flags & Feedback::MEDIA_ADAPTIVE_FLAG != 0;
            // A relay must not prolong the wait of its viewers and children.
            self.media.receives_held_media =
                feedback.media_flags & Feedback::MEDIA_HELD_FLAG != 0 && !self.is_initiator;
            let queued_length = self.get_queued_length(Flow::Media);
            let _span = tracing::trace_span!("link", peer = %self.address).entered();
            let vote = self.controller.handle_report(now, &feedback.arrivals, timestamp, queued_length, self.config);
            vote.into_iter().for_each(|vote| deliver(Delivery::Vote(vote)));
            self.media.size.handle_report(&feedback.arrivals, newest_send_time);
            let silent_period = self.media.size.last_long_arrival()..newest_send_time - LONG_BLOCK_TIMEOUT;
            if self.senders[Flow::Media as usize].has_lost_long_block(silent_period) {
                self.media.size.fall_back(now);
                self.media.needs_resend = !self.is_egress_overloaded;
            }
        }
        if feedback.media_flags & Feedback::MEDIA_RESENT_FLAG != 0 {
            // A later block that was delivered now would make the peer's earlier frames too old to accept (I6).
            self.receivers[Flow::Media as usize].discard_blocks_before(feedback.oldest_media_block);
        }
        self.skip_media_before(feedback.oldest_media_block, counters, deliver);
    }

    fn get_repair_policy(&self, flow: Flow) -> RepairPolicy {
        let loss = self.get_repair_loss();
        // Behind a queue, another round of repair costs too much delay to save the margin.
        let has_margin = !self.is_overloaded() || self.controller.has_queue() || self.is_setup_flow(flow);
        let is_distant = self.controller.base_rtt() >= LONG_RTT && !self.is_overloaded();
        let spare_duration_s =
            if is_distant { self.controller.base_rtt().as_secs_f64() * SPARE_RTT_SHARE } else { 0.0 };
        let spare_length = (spare_duration_s * self.controller.get_source_rate()) as usize;
        RepairPolicy { loss, has_margin, spare_length, extra_counts: 0..=usize::MAX }
    }

    fn handle_requests(&mut self, now: Instant, feedback: &Feedback, covered_time: Instant, counters: &mut Counters) {
        let retry_rate = RETRY_SHARE * self.controller.policy().pacing_rate;
        for request in &feedback.requests {
            // The peer skips the block before an answer has passed the queue.
            if request.flow == Flow::Media && !self.media.sends_data && self.is_behind_long_queue() {
                continue;
            }
            let mut policy = self.get_repair_policy(request.flow);
            policy.extra_counts = self.get_answer_margins(now);
            let sender = &mut self.senders[request.flow as usize];
            if request.flow == Flow::Media && !sender.holds_block(request) {
                // The reply's `oldest_media_block` tells the peer to stop waiting.
                self.schedule_feedback(now);
                continue;
            }
            sender.handle_request(now, request, covered_time, &policy, |length| {
                let is_affordable =
                    request.flow == Flow::Control || self.retry_limit.consume_token(now, retry_rate / length as f64);
                if !is_affordable {
                    counters.increment(DropReason::RetryBudgetExhausted);
                } else if request.flow == Flow::Media {
                    self.media.record_repair(length);
                }
                is_affordable
            });
        }
    }

    fn skip_media_before(&mut self, sequence: u16, counters: &mut Counters, deliver: &mut impl FnMut(Delivery)) {
        // A peer with small limits sends no media.
        while self.limits == ReceiveLimits::LARGE
            && let Some(offset @ 1..) = self.receivers[Flow::Media as usize].get_offset(sequence)
        {
            self.skip_media_blocks(offset, counters, deliver);
        }
    }

    pub(super) fn skip_media_blocks(
        &mut self,
        max_count: usize,
        counters: &mut Counters,
        deliver: &mut impl FnMut(Delivery),
    ) {
        let receiver = &mut self.receivers[Flow::Media as usize];
        counters.add(DropReason::MediaBlockSkipped, receiver.skip_blocks(max_count) as u64);
        while let Err(reason) =
            receiver.deliver_messages(self.limits, |message| deliver(Delivery::Message(Flow::Media, message)))
        {
            counters.increment(reason);
        }
        self.receiving_flows.set_flow(Flow::Media, !receiver.is_idle());
    }
}
