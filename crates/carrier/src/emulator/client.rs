//! One emulated connection with its session.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Entropy, Instant, Outbox};
use rustls::quic::KeyChange;

use super::handshake::{CRYPTO, Handshake, ResetToken, encode_request};
use super::protection::{MIN_PAYLOAD_LENGTH, NUMBER_LENGTH, Protection};
use super::received_packets::{MAX_ACK_DELAY, ReceivedPackets, TIMER_GRANULARITY};
use super::sent_packets::{PING, PacketContent, RttEstimator, SentPackets};
use crate::frame::{
    self, Frame, SHORT_HEADER, TAG_LENGTH, encode_data_frame, read_frame, read_varint, read_vector, write_varints,
};
use crate::session::{HANDSHAKE_TIMEOUT, IDLE_TIMEOUT};
use crate::web_transport::http::{
    NO_ERROR, SERVER_CONTROL_STREAM_ID, SESSION_STREAM_ID, SESSION_STREAM_INDEX, encode_control_stream,
};

/// The indices of the packet number spaces.
const INITIAL: usize = 0;
const HANDSHAKE: usize = 1;
const APPLICATION: usize = 2;
/// The upper half of the first byte of a long header.
const INITIAL_TYPE: u8 = 0xc0;
const HANDSHAKE_TYPE: u8 = 0xe0;
const RETRY_TYPE: u8 = 0xf0;
const VERSION: [u8; 4] = [0, 0, 0, 1];
const CLIENT_CONTROL_STREAM_ID: u64 = 2;
/// The longest UDP payload that Chromium sends. One with an Initial packet is padded to it.
const MAX_PACKET_LENGTH: usize = 1250;
/// Chromium's `maxDatagramSize`. It drops longer datagrams.
const MAX_DATAGRAM_LENGTH: usize = 1211;
/// A handshake fails after this long without a packet.
const HANDSHAKE_IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// The most packets that wait for their keys.
const MAX_UNDECRYPTABLE_COUNT: usize = 10;

/// How far a [`Client`] has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientState {
    /// The QUIC or HTTP handshake is in progress.
    Connecting,
    /// The server has accepted the session.
    Open,
    /// A peer has closed the connection, or it has timed out.
    Closed,
}

#[derive(Default)]
struct Space {
    /// `None` before the handshake has reached the space, and after the space is discarded.
    protection: Option<Protection>,
    received: ReceivedPackets,
    sent: SentPackets,
    /// Frames for the next packet that are never retransmitted.
    unreliable_frames: Vec<u8>,
}

impl Space {
    fn has_frames(&self) -> bool {
        !self.sent.pending_frames.is_empty() || !self.unreliable_frames.is_empty()
    }

    /// Returns the number and the payload of the next packet, if one is due.
    fn take_payload(&mut self, now: Instant) -> Option<(u64, Vec<u8>)> {
        if !self.has_frames() && self.received.ack_deadline.is_none_or(|deadline| now < deadline) {
            return None;
        }
        if !self.has_frames() && self.sent.needs_ping() {
            self.unreliable_frames.push(PING);
        }
        let mut payload = Vec::with_capacity(MAX_PACKET_LENGTH);
        let largest_acknowledged = self.received.write_ack(now, &mut payload);
        let ack_length = payload.len();
        let reliable_frames = self.sent.pending_frames.pop_front().unwrap_or_default();
        payload.extend(&reliable_frames);
        if payload.is_empty() || payload.len() + self.unreliable_frames.len() <= MAX_DATAGRAM_LENGTH {
            payload.append(&mut self.unreliable_frames);
        }
        let content =
            PacketContent { reliable_frames, largest_acknowledged, is_ack_eliciting: payload.len() > ack_length };
        payload.resize(payload.len().max(MIN_PAYLOAD_LENGTH), 0);
        Some((self.sent.insert_packet(now, content), payload))
    }
}

/// A WebTransport session to one server. It reads no clock and does no I/O.
///
/// After any other call, and when [`poll_timeout`](Self::poll_timeout) is due, call [`advance`](Self::advance).
pub struct Client {
    server_address: SocketAddr,
    state: ClientState,
    spaces: [Space; 3],
    /// The index of the first space that is not discarded. [`APPLICATION`] means that the handshake is confirmed.
    first_space: usize,
    handshake: Option<Box<Handshake>>,
    /// The server's. The client's own connection ID is empty.
    connection_id: Vec<u8>,
    /// The sequence numbers of the further IDs that the server has issued. The client uses none of them.
    issued_id_numbers: BTreeSet<u64>,
    retry_token: Vec<u8>,
    reset_token: Option<ResetToken>,
    undecryptable_packets: Vec<Vec<u8>>,
    has_sent_request: bool,
    rtt: RttEstimator,
    /// The probe timeouts since the last acknowledgement.
    probe_count: u32,
    start_time: Instant,
    last_received: Instant,
}

impl Client {
    /// Starts to connect to `server_address`.
    pub fn new(now: Instant, server_address: SocketAddr, entropy: &mut Entropy) -> Self {
        let mut client = Self {
            server_address,
            state: ClientState::Connecting,
            spaces: Default::default(),
            first_space: INITIAL,
            handshake: Some(Box::new(Handshake::new())),
            connection_id: Vec::new(),
            issued_id_numbers: BTreeSet::new(),
            retry_token: Vec::new(),
            reset_token: None,
            undecryptable_packets: Vec::new(),
            has_sent_request: false,
            rtt: RttEstimator::default(),
            probe_count: 0,
            start_time: now,
            last_received: now,
        };
        client.queue_hello(&entropy.generate_array::<8>());
        client
    }

    /// Returns how far the client has come.
    pub fn state(&self) -> ClientState {
        self.state
    }

    /// Returns how often the server has updated its keys.
    pub fn get_key_update_count(&self) -> u32 {
        self.spaces[APPLICATION].protection.as_ref().map_or(0, Protection::get_update_count)
    }

    /// Processes a UDP payload of the server, which it overwrites, and passes on the session's datagrams in it.
    /// An acknowledgement that is due at once goes to `outbox`.
    pub fn handle_packets(
        &mut self,
        now: Instant,
        mut packets: &mut [u8],
        outbox: &mut Outbox,
        handle_datagram: &mut impl FnMut(&[u8]),
    ) {
        while self.state != ClientState::Closed
            && let Some(length) = self.handle_first_packet(now, packets, handle_datagram)
        {
            packets = &mut packets[length..];
            for mut packet in std::mem::take(&mut self.undecryptable_packets) {
                self.handle_first_packet(now, &mut packet, handle_datagram);
            }
        }
        self.send_packets(now, outbox);
    }

    /// Sends `datagram`, unless it is too long or the session is not open.
    pub fn send_datagram(&mut self, now: Instant, datagram: &[u8], outbox: &mut Outbox) {
        if datagram.len() <= MAX_DATAGRAM_LENGTH {
            self.send_frames(now, &[&[frame::DATAGRAM, SESSION_STREAM_INDEX], datagram].concat(), outbox);
        }
    }

    /// Sends the encoded `frames` once, if the session is open. They need not be valid, but must fit a packet.
    pub fn send_frames(&mut self, now: Instant, frames: &[u8], outbox: &mut Outbox) {
        if self.state == ClientState::Open {
            self.spaces[APPLICATION].unreliable_frames.extend(frames);
            self.send_packets(now, outbox);
        }
    }

    /// Closes the connection, and tells the server if the session is open.
    pub fn close(&mut self, now: Instant, outbox: &mut Outbox) {
        if self.state == ClientState::Open {
            let frames = &mut self.spaces[APPLICATION].unreliable_frames;
            write_varints(frames, &[frame::APPLICATION_CLOSE.into(), NO_ERROR.into(), 0]);
            self.send_packets(now, outbox);
        }
        self.state = ClientState::Closed;
    }

    /// Runs the timers that are due, and appends the resulting packets to `outbox`.
    pub fn advance(&mut self, now: Instant, outbox: &mut Outbox) {
        if now >= self.get_close_time() {
            self.state = ClientState::Closed;
        }
        for space in &mut self.spaces[self.first_space..] {
            if space.sent.loss_time.is_some_and(|time| time <= now) {
                space.sent.detect_losses(now, &self.rtt);
            }
        }
        self.send_packets(now, outbox);
        if let Some((_, index)) = self.get_probe_timer().filter(|(time, _)| *time <= now) {
            self.probe_count += 1;
            let space = &mut self.spaces[index];
            space.sent.queue_probe(&mut space.unreliable_frames);
            self.send_packets(now, outbox);
        }
    }

    /// Returns when [`advance`](Self::advance) must run next.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let spaces = self.spaces[self.first_space..].iter();
        let space_timeouts = spaces.flat_map(|space| [space.received.ack_deadline, space.sent.loss_time]);
        let own_timeouts = [self.get_probe_timer().map(|(time, _)| time), Some(self.get_close_time())];
        find_earliest(space_timeouts.chain(own_timeouts)).filter(|_| self.state != ClientState::Closed)
    }

    fn get_close_time(&self) -> Instant {
        match self.handshake {
            Some(_) => (self.last_received + HANDSHAKE_IDLE_TIMEOUT).min(self.start_time + HANDSHAKE_TIMEOUT),
            None => self.last_received + IDLE_TIMEOUT,
        }
    }

    /// Returns when the next probe is due, and the index of its space.
    fn get_probe_timer(&self) -> Option<(Instant, usize)> {
        let backoff = 2_u32.saturating_pow(self.probe_count);
        let get_timer =
            |index: usize, timeout| (self.spaces[index].sent.last_eliciting_time + timeout * backoff, index);
        let is_in_flight = |index: &usize| self.spaces[*index].sent.has_packets_in_flight();
        let timeout = self.rtt.get_probe_timeout();
        if self.first_space == APPLICATION {
            return is_in_flight(&APPLICATION).then(|| get_timer(APPLICATION, timeout + MAX_ACK_DELAY));
        }
        let newest_space = if self.spaces[HANDSHAKE].protection.is_some() { HANDSHAKE } else { INITIAL };
        // A packet without keys shows that the server's first one was lost.
        if newest_space == INITIAL
            && self.spaces[INITIAL].sent.last_eliciting_time == self.start_time
            && !self.undecryptable_packets.is_empty()
        {
            return Some(get_timer(INITIAL, TIMER_GRANULARITY));
        }
        let timer = (self.first_space..APPLICATION).filter(is_in_flight).map(|index| get_timer(index, timeout)).min();
        // The server may be blocked by its amplification limit, so the client also probes with nothing in flight.
        timer.or(Some((self.last_received + timeout * backoff, newest_space)))
    }

    fn queue_hello(&mut self, connection_id: &[u8]) {
        self.connection_id = connection_id.to_vec();
        let space = &mut self.spaces[INITIAL];
        space.protection = Some(Protection::derive_initial(connection_id));
        space.sent.discard_packets();
        space.sent.pending_frames.extend(self.handshake.iter().flat_map(|handshake| handshake.hello_frames.clone()));
    }

    fn discard_spaces_before(&mut self, index: usize) {
        if self.first_space < index {
            self.spaces[..index].fill_with(Space::default);
            (self.first_space, self.probe_count) = (index, 0);
        }
    }

    /// Returns the length of the first packet of `packets`, or `None` if nothing can follow it.
    fn handle_first_packet(
        &mut self,
        now: Instant,
        packets: &mut [u8],
        handle_datagram: &mut impl FnMut(&[u8]),
    ) -> Option<usize> {
        let packet_type = packets.first()? & 0xf0;
        if packet_type & 0x80 == 0 {
            if self.reset_token.is_some_and(|token| packets.ends_with(&token)) {
                self.state = ClientState::Closed;
                return None;
            }
            self.handle_packet(now, APPLICATION, packets, 1, handle_datagram);
            return None;
        }
        // The length byte of a connection ID is below 64, so it is also a varint.
        let mut input = packets[1..].strip_prefix(&VERSION)?;
        let (_, source_id) = (read_vector(&mut input)?, read_vector(&mut input)?.to_vec());
        let is_first_reply = self.first_space == INITIAL && self.spaces[INITIAL].received.get_next_number() == 0;
        let index = match packet_type {
            INITIAL_TYPE => read_vector(&mut input).map(|_token| INITIAL)?,
            HANDSHAKE_TYPE => HANDSHAKE,
            RETRY_TYPE if is_first_reply && self.retry_token.is_empty() => {
                self.retry_token = input.split_last_chunk::<TAG_LENGTH>()?.0.to_vec();
                self.queue_hello(&source_id);
                return None;
            }
            _ => return None,
        };
        let remaining_length = usize::try_from(read_varint(&mut input)?).ok()?;
        let number_offset = packets.len() - input.len();
        let packet = packets.get_mut(..number_offset.checked_add(remaining_length)?)?;
        if self.handle_packet(now, index, packet, number_offset, handle_datagram).is_some() && is_first_reply {
            self.connection_id = source_id;
        }
        Some(packet.len())
    }

    /// Processes a `packet` of the space `index`. Returns `None` if it is not new and authentic.
    fn handle_packet(
        &mut self,
        now: Instant,
        index: usize,
        packet: &mut [u8],
        number_offset: usize,
        handle_datagram: &mut impl FnMut(&[u8]),
    ) -> Option<()> {
        let space = &mut self.spaces[index];
        let Some(protection) = &mut space.protection else {
            if index >= self.first_space && self.undecryptable_packets.len() < MAX_UNDECRYPTABLE_COUNT {
                // Handshake packets go first, because they yield the keys of the others.
                let queue_index = if index == HANDSHAKE { 0 } else { self.undecryptable_packets.len() };
                self.undecryptable_packets.insert(queue_index, packet.to_vec());
            }
            return None;
        };
        let (number, mut payload) = protection.open_packet(packet, number_offset, space.received.get_next_number())?;
        space.received.insert_number(now, number).then_some(())?;
        self.last_received = now;
        let mut is_ack_eliciting = false;
        while !payload.is_empty() && self.state != ClientState::Closed {
            let frame = read_frame(&mut payload).unwrap_or(Frame::Close);
            is_ack_eliciting |= match frame {
                Frame::Padding | Frame::Ack(_) => false,
                // Contrary to RFC 9000, Chromium does not acknowledge a repeated ID.
                Frame::NewConnectionId(frame) => self.issued_id_numbers.insert(frame.sequence_number),
                _ => true,
            };
            self.handle_frame(now, index, frame, handle_datagram);
        }
        if is_ack_eliciting {
            self.spaces[index].received.schedule_ack(now, number, (index == APPLICATION).then_some(self.rtt.min));
        }
        Some(())
    }

    fn handle_frame(&mut self, now: Instant, index: usize, frame: Frame<'_>, handle_datagram: &mut impl FnMut(&[u8])) {
        let space = &mut self.spaces[index];
        match frame {
            Frame::Ack(ack) => {
                let outcome =
                    space.sent.handle_ack(now, &Vec::from_iter(ack.iterate_ranges()), ack.delay, &mut self.rtt);
                outcome.largest_acknowledged.into_iter().for_each(|number| space.received.remove_numbers_below(number));
                if outcome.has_progress {
                    self.probe_count = 0;
                }
            }
            Frame::Crypto { offset, data } => self.handle_crypto_data(index, offset, data),
            Frame::Close => self.state = ClientState::Closed,
            _ if index != APPLICATION => {}
            Frame::Datagram([SESSION_STREAM_INDEX, datagram @ ..]) => handle_datagram(datagram),
            // A browser sends its request only once it has the server's settings.
            Frame::Stream { id: SERVER_CONTROL_STREAM_ID, .. } if !self.has_sent_request => {
                self.has_sent_request = true;
                space.sent.pending_frames.push_back(encode_data_frame(
                    frame::STREAM,
                    SESSION_STREAM_ID,
                    &encode_request(),
                ));
            }
            Frame::Stream { id: SESSION_STREAM_ID, .. } => self.state = ClientState::Open,
            // The response is padded (RFC 9000, section 8.2.2), which also raises the server's amplification limit.
            Frame::PathChallenge(data) => {
                space.unreliable_frames = [&[frame::PATH_RESPONSE], &data[..]].concat();
                space.unreliable_frames.resize(MAX_DATAGRAM_LENGTH, 0);
            }
            Frame::HandshakeDone => self.discard_spaces_before(APPLICATION),
            _ => {}
        }
    }

    fn handle_crypto_data(&mut self, index: usize, offset: u64, data: &[u8]) {
        let Some(handshake) = self.handshake.as_mut().filter(|_| self.spaces[index + 1].protection.is_none()) else {
            return;
        };
        let mut reply = Vec::new();
        match handshake.handle_data(offset, data, &mut reply) {
            Ok(None) => {}
            Ok(Some(KeyChange::Handshake { keys })) => {
                self.spaces[HANDSHAKE].protection = Some(Protection::new(keys, None))
            }
            Ok(Some(KeyChange::OneRtt { keys, next })) => {
                self.reset_token = handshake.find_reset_token();
                self.handshake = None;
                self.spaces[HANDSHAKE].sent.pending_frames.push_back(encode_data_frame(CRYPTO, 0, &reply));
                let space = &mut self.spaces[APPLICATION];
                space.protection = Some(Protection::new(keys, Some(next)));
                let settings = encode_data_frame(frame::STREAM, CLIENT_CONTROL_STREAM_ID, &encode_control_stream());
                space.sent.pending_frames.push_back(settings);
            }
            Err(_) => self.state = ClientState::Closed,
        }
    }

    /// Appends all packets that are due to `outbox`. Those of different spaces share a UDP datagram.
    fn send_packets(&mut self, now: Instant, outbox: &mut Outbox) {
        // Chromium repeats its last handshake message with each acknowledgement of a Handshake packet.
        if self.first_space == HANDSHAKE
            && self.spaces[HANDSHAKE].received.ack_deadline.is_some_and(|deadline| deadline <= now)
        {
            self.spaces[HANDSHAKE].sent.retransmit_oldest_frames();
        }
        while self.state != ClientState::Closed {
            let mut datagram = Vec::new();
            let mut has_handshake_packet = false;
            // The first packet is built last, because its padding depends on the others.
            for index in (self.first_space..=APPLICATION).rev() {
                if let Some((number, payload)) = self.spaces[index].take_payload(now) {
                    let following_length = datagram.len();
                    self.append_packet(&mut datagram, index, number, payload);
                    datagram.rotate_left(following_length);
                    has_handshake_packet |= index == HANDSHAKE;
                }
            }
            if datagram.is_empty() {
                return;
            }
            outbox.push(self.server_address, &datagram);
            if has_handshake_packet {
                self.discard_spaces_before(HANDSHAKE);
            }
        }
    }

    fn append_packet(&self, datagram: &mut Vec<u8>, index: usize, number: u64, mut payload: Vec<u8>) {
        let start = datagram.len();
        datagram.reserve(MAX_PACKET_LENGTH);
        datagram.push([INITIAL_TYPE, HANDSHAKE_TYPE, SHORT_HEADER][index]);
        if index == APPLICATION {
            datagram.extend(&self.connection_id);
        } else {
            datagram.extend([&VERSION[..], &[self.connection_id.len() as u8], &self.connection_id, &[0]].concat());
            if index == INITIAL {
                write_varints(datagram, &[self.retry_token.len() as u64]);
                datagram.extend(&self.retry_token);
                let other_length = datagram.len() + size_of::<u16>() + NUMBER_LENGTH + TAG_LENGTH;
                payload.resize(payload.len().max(MAX_PACKET_LENGTH.saturating_sub(other_length)), 0);
            }
            // The length is a varint of two bytes.
            datagram.extend((0x4000 | (NUMBER_LENGTH + payload.len() + TAG_LENGTH) as u16).to_be_bytes());
        }
        let protection = self.spaces[index].protection.as_ref().expect("a space with a payload has keys");
        protection.seal_packet(datagram, start, number, &payload);
    }
}
