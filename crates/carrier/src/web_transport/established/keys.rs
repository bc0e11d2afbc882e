//! The protection of 1-RTT packets, and its key updates (RFC 9001, sections 5 and 6).

use std::collections::VecDeque;

use bytes::BytesMut;
use quinn_proto::crypto::{HeaderKey, KeyPair, PacketKey, Session};

use super::error::ErrorCode;
use crate::frame::{KEY_PHASE_BIT, SAMPLE_LENGTH, SAMPLE_OFFSET, SHORT_HEADER, TAG_LENGTH, expand_number};

const RESERVED_BITS: u8 = 0x18;
/// The first key update follows this many packets, so that every session uses what a long one depends on.
const FIRST_UPDATE_PACKET_COUNT: u64 = 1000;
/// A key stops this far before its limit, which leaves room for a batch and for the close.
const LIMIT_MARGIN: u64 = 1000;

pub type PacketKeys = KeyPair<Box<dyn PacketKey>>;

/// The keys of a connection that quinn-proto no longer has.
pub struct KeyHandoff {
    /// Derives the generations after `next_keys`.
    pub tls: Box<dyn Session>,
    pub header_keys: KeyPair<Box<dyn HeaderKey>>,
    pub keys: PacketKeys,
    pub next_keys: VecDeque<PacketKeys>,
    /// The client's key of the previous generation, for packets that were reordered or sent before it noticed an update.
    pub previous_key: Option<Box<dyn PacketKey>>,
    /// Whether the generation of `keys` is odd.
    pub key_phase: bool,
    /// The least number of the client's packets with `keys`.
    pub first_received_number: Option<u64>,
    /// The number of the server's next packet.
    pub next_number: u64,
}

pub struct Protection {
    state: KeyHandoff,
    /// No packet with a lower number has used the current key.
    first_sent_number: u64,
    /// The packet number from which the server starts an update.
    update_number: u64,
    /// The largest number that the client has acknowledged.
    largest_acknowledged: u64,
    forgery_count: u64,
}

impl Protection {
    pub fn new(state: KeyHandoff) -> Self {
        let update_number = state.next_number + FIRST_UPDATE_PACKET_COUNT;
        Self { state, first_sent_number: 0, update_number, largest_acknowledged: 0, forgery_count: 0 }
    }

    /// Returns the number of the next packet.
    pub fn next_number(&self) -> u64 {
        self.state.next_number
    }

    pub fn record_acknowledgement(&mut self, largest_number: u64) -> Result<(), ErrorCode> {
        self.largest_acknowledged = self.largest_acknowledged.max(largest_number);
        if largest_number < self.state.next_number { Ok(()) } else { Err(ErrorCode::ProtocolViolation) }
    }

    /// Returns the length of the next packet number.
    pub fn get_number_length(&self) -> usize {
        if self.state.next_number.saturating_sub(self.largest_acknowledged) < 1 << 15 { 2 } else { 4 }
    }

    /// Starts a key update if one is due and allowed. Fails if the key is used up because the client prevents one.
    pub fn prepare_keys(&mut self) -> Result<(), ErrorCode> {
        if self.state.next_number < self.update_number {
            return Ok(());
        }
        if self.state.first_received_number.is_some() && self.largest_acknowledged >= self.first_sent_number {
            self.update_keys();
        }
        let use_count = self.state.next_number - self.first_sent_number;
        let has_margin = use_count + LIMIT_MARGIN < self.state.keys.local.confidentiality_limit();
        if has_margin { Ok(()) } else { Err(ErrorCode::AeadLimitReached) }
    }

    fn update_keys(&mut self) {
        let state = &mut self.state;
        state.next_keys.push_back(state.tls.next_1rtt_keys().expect("the handshake is complete"));
        let keys = state.next_keys.pop_front().expect("a generation was just appended");
        state.previous_key = Some(std::mem::replace(&mut state.keys, keys).remote);
        (state.key_phase, state.first_received_number) = (!state.key_phase, None);
        self.first_sent_number = state.next_number;
        self.update_number = state.next_number + state.keys.local.confidentiality_limit() / 2;
    }

    /// Fills all of `packet`: the header with `connection_id`, the concatenated `frames`, padding and the tag.
    pub fn seal_packet(&mut self, packet: &mut [u8], connection_id: &[u8], frames: &[&[u8]]) {
        let number_length = self.get_number_length();
        let state = &mut self.state;
        let number = state.next_number;
        state.next_number += 1;
        packet[0] = SHORT_HEADER | (u8::from(state.key_phase) * KEY_PHASE_BIT) | (number_length as u8 - 1);
        let mut offset = 1;
        for part in [connection_id, &number.to_be_bytes()[8 - number_length..]].iter().chain(frames) {
            packet[offset..offset + part.len()].copy_from_slice(part);
            offset += part.len();
        }
        let padding_end = packet.len() - TAG_LENGTH;
        packet[offset..padding_end].fill(0);
        state.keys.local.encrypt(number, packet, 1 + connection_id.len() + number_length);
        state.header_keys.local.encrypt(1 + connection_id.len(), packet);
    }

    /// Decrypts `packet`, whose number starts at `number_offset`, into `payload`. Returns that number, or `None` if the
    /// packet is not authentic.
    pub fn open_packet(
        &mut self,
        packet: &mut [u8],
        number_offset: usize,
        expected_number: u64,
        payload: &mut BytesMut,
    ) -> Result<Option<u64>, ErrorCode> {
        if packet.len() < number_offset + SAMPLE_OFFSET + SAMPLE_LENGTH {
            return Ok(None);
        }
        let state = &self.state;
        state.header_keys.remote.decrypt(number_offset, packet);
        let (header, ciphertext) = packet.split_at(number_offset + 1 + usize::from(packet[0] & 3));
        let number = expand_number(&header[number_offset..], expected_number);
        let is_current = (header[0] & KEY_PHASE_BIT != 0) == state.key_phase;
        let is_update = !is_current && state.first_received_number.is_some_and(|first_number| number > first_number);
        let key = match (is_current, is_update) {
            (true, _) => Some(&state.keys.remote),
            (_, true) => state.next_keys.front().map(|keys| &keys.remote),
            _ => state.previous_key.as_ref(),
        };
        payload.clear();
        payload.extend_from_slice(ciphertext);
        if key.is_none_or(|key| key.decrypt(number, header, payload).is_err()) {
            self.forgery_count += 1;
            let is_within_limit = self.forgery_count < state.keys.remote.integrity_limit();
            return if is_within_limit { Ok(None) } else { Err(ErrorCode::AeadLimitReached) };
        }
        if header[0] & RESERVED_BITS != 0 || payload.is_empty() {
            return Err(ErrorCode::ProtocolViolation);
        }
        if is_update {
            self.update_keys();
        }
        if is_current || is_update {
            let first_number = self.state.first_received_number.get_or_insert(number);
            *first_number = number.min(*first_number);
        }
        Ok(Some(number))
    }
}
