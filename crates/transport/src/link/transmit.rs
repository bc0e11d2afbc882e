//! The output side of a link, and its timers.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use blindrelay_crypto::PayloadDigest;
use blindrelay_proto::timeouts::{MAX_SEND_INTERVAL, PING_INTERVAL, REPORT_TIMEOUT};
use blindrelay_proto::{Counters, Instant, Outbox, codec};

use super::burst::Burst;
use super::combiner::append_packets;
use super::{BURST_ALLOWANCE, Delivery, Link, QueuedPacket};
use crate::cipher::SealingWriter;
use crate::flow::{Flow, FlowSender, Parity, WINDOW_BLOCK_COUNT};
use crate::packet::{
    BASE_DATAGRAM_LENGTH, BodyType, BurstHalf, DATA_OVERHEAD, Feedback, LONG_DATAGRAM_LENGTH, Preamble, Signal,
    to_timestamp,
};

/// A responder pings along with its bursts after this much silence, which is more than the interval of reports.
const RESPONDER_PING_DELAY: Duration = Duration::from_millis(700);
/// A busy worker's bursts only request a report at first, because a ping often costs a send of its own.
const BUSY_RESPONDER_PING_DELAY: Duration = Duration::from_millis(1200);
/// The least times between two packets of feedback and between two pings on an overloaded path.
const OVERLOAD_FEEDBACK_INTERVAL: Duration = Duration::from_millis(120);
const OVERLOAD_PING_INTERVAL: Duration = Duration::from_millis(150);
/// The first grows with the queue, up to this.
const MAX_OVERLOAD_FEEDBACK_INTERVAL: Duration = Duration::from_millis(400);
/// The longest backoff between pings, so that one reaches the peer between an outage's end and its idle timeout.
const MAX_PING_BACKOFF: Duration = Duration::from_millis(400);
/// A ping asks for one more copy of its answer for each such period of silence, which outlasts a run of losses.
const PING_COPY_PERIOD: Duration = Duration::from_millis(400);
pub(super) const MAX_FEEDBACK_COPY_COUNT: u8 = 4;
/// Feedback that is older than this goes along with any burst, which keeps the peer's estimates current.
const FEEDBACK_REFRESH_INTERVAL: Duration = Duration::from_millis(700);
/// It exceeds the usual interval of audio packets.
const AUDIO_FEEDBACK_LEAD: Duration = Duration::from_millis(65);
/// The times between the bundles that a busy relay asks of a call.
const LONG_BUNDLE_GAPS: Range<Duration> = AUDIO_FEEDBACK_LEAD..MAX_SEND_INTERVAL;
/// Nothing acknowledges a close, so it is sent this many times.
const CLOSE_COPY_COUNT: usize = 3;
const MAX_SIGNAL_LENGTH: usize = 16;
static PADDING: [u8; LONG_DATAGRAM_LENGTH] = [0; LONG_DATAGRAM_LENGTH];

/// Seals packets into the outbox.
struct PacketWriter<'a> {
    output: SealingWriter<'a>,
    destination: SocketAddr,
    timestamp: u16,
    sent_length: usize,
    /// Encoded feedback that waits for a packet with room.
    feedback: &'a [u8],
    /// The packets of the burst, how many of them are written, and whether they request reports.
    burst_count: usize,
    burst_index: usize,
    requests_report: bool,
    last_body_length: usize,
    is_paced: bool,
    is_overloaded: bool,
    is_narrow: bool,
    is_combined: bool,
    has_urgent_control: bool,
    send_interval: Duration,
    /// That of the next packet's symbol.
    digest: Option<PayloadDigest>,
}

impl PacketWriter<'_> {
    #[inline(always)]
    fn write_packet(&mut self, mut preamble: Preamble, may_carry_feedback: bool, body: [&[u8]; 2]) {
        let bare_length = DATA_OVERHEAD + body[0].len() + body[1].len();
        preamble.has_feedback = may_carry_feedback
            && !self.feedback.is_empty()
            && bare_length + self.feedback.len() <= BASE_DATAGRAM_LENGTH;
        (preamble.is_overloaded, preamble.is_narrow) = (self.is_overloaded, self.is_narrow);
        let feedback = if preamble.has_feedback { std::mem::take(&mut self.feedback) } else { &[] };
        let parts = [&preamble.encode(), feedback, body[0], body[1]];
        let digest = self.digest.take().filter(|_| feedback.is_empty());
        self.sent_length += self.output.write_packet(self.destination, preamble.timestamp, parts, digest.as_ref());
    }

    fn write_body(&mut self, body_type: BodyType, body: &[u8]) {
        self.write_packet(Preamble::new(self.timestamp, body_type), true, [body, &[]]);
    }

    fn write_signal(&mut self, signal: Signal, destination: SocketAddr) {
        let mut buffer = [0; MAX_SIGNAL_LENGTH];
        let body = codec::encode_into(&signal, &mut buffer).expect("a signal fits MAX_SIGNAL_LENGTH");
        let address = std::mem::replace(&mut self.destination, destination);
        self.write_packet(Preamble::new(self.timestamp, BodyType::Signal), destination == address, [body, &[]]);
        self.destination = address;
    }

    /// Writes the first `count` due symbols of `sender`, with the `parities` of a call's audio.
    fn write_combined_symbols(
        &mut self,
        now: Instant,
        count: usize,
        sender: &mut FlowSender,
        parities: &mut VecDeque<Parity>,
    ) {
        let mut packets = Vec::new();
        sender.send_symbols(now, count, |header, symbol, ends_block| {
            append_packets(header, symbol, ends_block, parities, &mut packets);
        });
        self.burst_count += packets.len() - count;
        for packet in packets {
            self.is_combined = packet.is_combined;
            self.write_burst_packet(BodyType::MediaSymbol, packet.ends_block, [&packet.body, &[]]);
        }
        self.is_combined = false;
    }

    #[inline(always)]
    fn write_burst_packet(&mut self, body_type: BodyType, ends_block: bool, body: [&[u8]; 2]) {
        let preamble = Preamble {
            requests_report: self.requests_report,
            is_paced: self.is_paced,
            ends_block,
            is_combined: self.is_combined,
            send_interval: self.send_interval,
            is_deferred: body_type == BodyType::ControlSymbol && !self.has_urgent_control,
            half: BurstHalf::from_index(self.burst_index, self.burst_count),
            ..Preamble::new(self.timestamp, body_type)
        };
        self.burst_index += 1;
        // A packet that is longer than its predecessor costs another send, and a shorter one of feedback alone does not.
        let length = body[0].len() + body[1].len();
        let is_repeated_length = std::mem::replace(&mut self.last_body_length, length) == length;
        let saves_send = is_repeated_length && self.feedback.len() <= length && !self.is_overloaded && !self.is_narrow;
        // On a narrow path, a request would wait for the transmission of the whole burst.
        self.write_packet(preamble, self.is_narrow || (self.burst_index == self.burst_count && !saves_send), body);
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
        if self.has_timed_out(now) {
            return false;
        }
        while self.get_skip_time() <= now {
            self.skip_media_blocks(1, counters, deliver);
        }
        if self.sending_flows.contains(Flow::Media) {
            let repair_duration =
                self.get_repair_timeout(self.media.sends_data, self.media.sends_held_media) + self.controller.rtt();
            self.senders[Flow::Media as usize].expire_blocks(now - repair_duration, BURST_ALLOWANCE);
        }
        let burst = self.plan_burst(now);
        let is_sending = burst.get_packet_count() > 0;
        let is_report_overdue = is_sending && self.config.is_interactive && self.controller.needs_ping(now);
        let has_control = burst.symbol_counts[Flow::Control as usize] > 0;
        let is_ping_due = (self.get_ping_time(is_sending) <= now && !(has_control && self.is_spare()))
            || (is_report_overdue && now >= self.last_ping + self.get_min_ping_interval());
        let is_feedback_due = is_ping_due
            || self.get_feedback_time() <= now + self.get_feedback_lead(is_sending)
            || (is_sending && self.controller.is_audio_call(self.config) && self.receiving_flows.contains(Flow::Media))
            || (self.feedback_deadline != Instant::MAX && (has_control || (is_sending && self.saves_sends())))
            || (is_sending && self.is_report_due_before_next_burst(now))
            || (is_sending && now >= self.last_feedback + FEEDBACK_REFRESH_INTERVAL);
        let has_ended = self.get_end_time() <= now || self.sealer.is_exhausted();
        let mut signals = [None; CLOSE_COPY_COUNT];
        if has_ended {
            signals.fill(Some(Signal::Close));
        } else if is_ping_due {
            let copy_count = 1 + (now - self.last_received).as_micros() / PING_COPY_PERIOD.as_micros();
            let copy_count = copy_count + u128::from(is_report_overdue);
            let max_count = if self.is_overloaded() || self.saves_pings() { 1 } else { MAX_FEEDBACK_COPY_COUNT };
            signals[0] = Some(Signal::Ping { copy_count: copy_count.min(max_count.into()) as u8 });
        }
        // The peer acknowledges a control symbol at once, so that serves as a ping.
        if is_ping_due || (has_control && self.senders[Flow::Control as usize].is_urgent()) {
            self.last_ping = now;
        }
        if is_sending || is_ping_due {
            self.last_request = now;
            self.unanswered_since = self.unanswered_since.min(now);
        }
        if is_feedback_due {
            let mut buffer = [0; Feedback::MAX_LENGTH];
            let feedback = codec::encode_into(&self.take_feedback(now), &mut buffer).expect("feedback fits MAX_LENGTH");
            self.write_packets(now, &burst, feedback, &signals, outbox);
        } else if is_sending || has_ended || !self.queued_packets.is_empty() {
            self.write_packets(now, &burst, &[], &signals, outbox);
        }
        !has_ended
    }

    /// Sends the feedback that is due and nothing else, at most once in `PING_INTERVAL`. Returns the bytes sent.
    pub fn send_due_feedback(&mut self, now: Instant, outbox: &mut Outbox) -> u64 {
        let due_time = self.get_feedback_time().max(self.last_feedback + PING_INTERVAL);
        if now < due_time || self.has_timed_out(now) || self.sealer.is_exhausted() {
            return 0;
        }
        let (previous_length, queued_packets) = (self.sent_length, std::mem::take(&mut self.queued_packets));
        let mut buffer = [0; Feedback::MAX_LENGTH];
        let feedback = codec::encode_into(&self.take_feedback(now), &mut buffer).expect("feedback fits MAX_LENGTH");
        self.write_packets(now, &Burst::default(), feedback, &[], outbox);
        self.queued_packets = queued_packets;
        self.sent_length - previous_length
    }

    /// Returns when `advance` has work.
    pub fn poll_timeout(&self) -> Instant {
        if !self.queued_packets.is_empty() {
            return Instant::ZERO;
        }
        let times = [self.get_burst_time(), self.get_feedback_time(), self.get_skip_time(), self.get_ping_time(false)];
        times.into_iter().fold(self.get_end_time(), Instant::min)
    }

    fn write_packets(
        &mut self,
        now: Instant,
        burst: &Burst,
        feedback: &[u8],
        signals: &[Option<Signal>],
        outbox: &mut Outbox,
    ) {
        let padding_length = self.get_batch_shape().get_max_datagram_length();
        let requests_report = self.controller.policy().padding_rate > 0.0
            || self.controller.has_queue()
            || (self.config.is_interactive && self.controller.needs_report(now))
            || (!self.is_initiator && now >= self.last_received + RESPONDER_PING_DELAY && self.saves_sends())
            || self.senders[Flow::Media as usize].get_block_count() > WINDOW_BLOCK_COUNT / 4;
        let is_overloaded = self.has_found_overload();
        let has_urgent_control =
            self.sending_flows.contains(Flow::Control) && self.senders[Flow::Control as usize].is_urgent();
        outbox.set_separating(self.separates_datagrams());
        let mut writer = PacketWriter {
            is_combined: false,
            is_narrow: self.get_narrow_call_rate().is_some(),
            has_urgent_control,
            is_overloaded,
            output: self.sealer.create_writer(outbox),
            destination: self.address,
            timestamp: to_timestamp(now),
            sent_length: 0,
            feedback,
            burst_count: burst.get_packet_count(),
            burst_index: 0,
            last_body_length: 0,
            requests_report,
            is_paced: burst.is_limited,
            send_interval: self.media.get_expected_gap(),
            digest: None,
        };
        // A full queue drops the end of a burst, so urgent control goes first. A deferred message goes last, where its
        // short packet can end the segmented send of a batch.
        let flows = match has_urgent_control {
            true => [Flow::Control, Flow::Bulk, Flow::Media, Flow::Background],
            false => [Flow::Bulk, Flow::Media, Flow::Background, Flow::Control],
        };
        for flow in flows.into_iter().filter(|flow| burst.symbol_counts[*flow as usize] > 0) {
            let count = burst.symbol_counts[flow as usize];
            if flow == Flow::Media
                && let Some(parities) = self.media.audio.get_parities_mut()
            {
                writer.write_combined_symbols(now, count, &mut self.senders[flow as usize], parities);
                continue;
            }
            self.senders[flow as usize].send_symbols(now, count, |header, symbol, ends_block| {
                writer.digest = symbol.digest.copied();
                writer.write_burst_packet(flow.into(), ends_block, [&header.encode(), symbol]);
            });
        }
        for _ in 0..burst.padding_count {
            writer.write_burst_packet(BodyType::Padding, false, [&PADDING[DATA_OVERHEAD..padding_length], &[]]);
            self.media.padding_length -= padding_length as f32;
        }
        if !burst.is_limited && std::mem::take(&mut self.media.is_size_probe_due) {
            writer.write_body(BodyType::Padding, &PADDING[DATA_OVERHEAD..]);
        }
        for packet in self.queued_packets.drain(..) {
            match packet {
                QueuedPacket::Datagram(payload) => writer.write_body(BodyType::Datagram, &payload),
                QueuedPacket::Signal(signal, destination) => writer.write_signal(signal, destination),
            }
        }
        signals.iter().flatten().for_each(|signal| writer.write_signal(*signal, self.address));
        if !feedback.is_empty() {
            let sent_count = u8::from(writer.feedback.is_empty());
            for _ in sent_count..std::mem::replace(&mut self.feedback_copy_count, 1) {
                writer.feedback = feedback;
                writer.write_body(BodyType::Padding, &[]);
            }
        }
        self.controller.record_burst(now, writer.sent_length);
        self.pacer.consume_tokens(writer.sent_length);
        self.sent_length += writer.sent_length as u64;
        drop(writer);
        outbox.set_separating(false);
    }

    fn get_feedback_time(&self) -> Instant {
        let request_times =
            self.receiving_flows.iter().filter_map(|flow| self.receivers[flow as usize].get_request_time());
        let time = request_times.fold(self.feedback_deadline, Instant::min);
        // A thread that is short of CPU would spend it on the pings that its late batches cause.
        if !self.is_overloaded() && self.media.get_interval() <= MAX_SEND_INTERVAL {
            return time;
        }
        let interval =
            (OVERLOAD_FEEDBACK_INTERVAL + self.controller.get_queue_delay() / 4).min(MAX_OVERLOAD_FEEDBACK_INTERVAL);
        time.max(self.last_feedback + interval)
    }

    /// Returns how much earlier feedback is sent if the link `is_sending`, because a call's audio saves it a packet.
    fn get_feedback_lead(&self, is_sending: bool) -> Duration {
        if is_sending && self.controller.is_audio_call(self.config) { AUDIO_FEEDBACK_LEAD } else { Duration::ZERO }
    }

    /// Returns whether a call with long bundles reports with the present burst, which saves a send before the next one.
    fn is_report_due_before_next_burst(&self, now: Instant) -> bool {
        let gap = now - self.last_request;
        self.config.is_interactive
            && LONG_BUNDLE_GAPS.contains(&gap)
            && self.feedback_deadline <= now + gap + gap / 4
            && !self.may_be_narrow_call()
            && !self.is_overloaded()
    }

    fn get_skip_time(&self) -> Instant {
        if !self.receiving_flows.contains(Flow::Media) {
            return Instant::MAX;
        }
        let receiver = &self.receivers[Flow::Media as usize];
        receiver
            .get_skip_time(
                self.get_repair_timeout(self.media.receives_data, self.media.receives_held_media),
                BURST_ALLOWANCE,
            )
            .unwrap_or(Instant::MAX)
    }

    pub(super) fn get_narrow_ping_interval(&self) -> Duration {
        (self.controller.base_rtt() + PING_INTERVAL).min(OVERLOAD_PING_INTERVAL)
    }

    fn get_min_ping_interval(&self) -> Duration {
        let interval = if self.is_overloaded() { OVERLOAD_PING_INTERVAL } else { PING_INTERVAL };
        let is_sparing = self.may_be_narrow_call() || self.saves_pings() || self.ping_allowance.is_relay_late();
        if is_sparing { interval.max(self.get_narrow_ping_interval()) } else { interval }
    }

    /// Returns when the next ping is due, or `Instant::MAX`. A responder pings only while it `is_sending`.
    fn get_ping_time(&self, is_sending: bool) -> Instant {
        let min_interval = self.get_min_ping_interval();
        if !self.is_initiator {
            let delay = if is_sending && self.saves_sends() { BUSY_RESPONDER_PING_DELAY } else { RESPONDER_PING_DELAY };
            let time = (self.last_received + delay).max(self.last_ping + min_interval * 2);
            return if is_sending { time } else { Instant::MAX };
        }
        // The interval grows with the queue and the silence, so a congested path or a dead peer gets few pings.
        let delay = Duration::from_millis(self.ping_delay_ms.into()) + self.get_ping_allowance();
        let delay = delay.saturating_sub(self.get_ping_lead());
        let interval = (min_interval + self.controller.get_queue_delay() / 2)
            .max(((self.last_ping - self.last_received).saturating_sub(delay) / 3).min(MAX_PING_BACKOFF));
        let report_time = self.unanswered_since + REPORT_TIMEOUT + self.controller.rtt();
        let report_interval = interval.max((self.last_ping - report_time) / 3);
        (self.last_received + delay)
            .max(self.last_ping + interval)
            .min(report_time.max(self.last_ping + report_interval))
    }

    pub fn get_end_time(&self) -> Instant {
        if self.is_closing() && self.sending_flows.iter().all(|flow| flow == Flow::Media) {
            return Instant::ZERO;
        }
        (self.last_received + self.config.idle_timeout).min(self.authorization_deadline).min(self.close_deadline)
    }

    fn take_feedback(&mut self, now: Instant) -> Feedback {
        self.feedback_deadline = Instant::MAX;
        self.last_feedback = now;
        let mut feedback = Feedback {
            arrivals: self.arrivals.take_report(now),
            next_blocks: self.receivers.each_ref().map(|receiver| receiver.next_sequence()),
            oldest_media_block: self.senders[Flow::Media as usize].oldest_sequence(),
            media_flags: (u8::from(self.senders[Flow::Media as usize].is_after_abandonment())
                * Feedback::MEDIA_RESENT_FLAG)
                | (u8::from(self.media.sends_data) * Feedback::MEDIA_DATA_FLAG)
                | (u8::from(self.media.sends_held_media) * Feedback::MEDIA_HELD_FLAG)
                | (u8::from(self.media.sends_adaptive_media) * Feedback::MEDIA_ADAPTIVE_FLAG)
                | (u8::from(self.arrivals.has_loss_runs()) * Feedback::LOSS_RUN_FLAG),
            requests: Default::default(),
        };
        let may_repeat = !self.is_overloaded() && self.request_credit > 0.0 && !self.may_be_narrow_call();
        for flow in [Flow::Control, Flow::Media, Flow::Bulk, Flow::Background] {
            if self.receiving_flows.contains(flow) {
                self.receivers[flow as usize].take_requests(
                    now,
                    flow,
                    self.controller.rtt(),
                    may_repeat,
                    &mut feedback,
                );
            }
        }
        self.request_credit = (self.request_credit - f32::from(!feedback.requests.is_empty())).max(-1.0);
        feedback
    }
}
