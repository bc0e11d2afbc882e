//! The protection of 1-RTT packets, and its key updates (RFC 9001, sections 5 and 6).

use blindrelay_crypto::QuicHeaderKey;
use blindrelay_proto::prefetch_value;

use super::error::ErrorCode;
use super::key_schedule::{PacketKey, TrafficSecret};
use crate::frame::{KEY_PHASE_BIT, SAMPLE_LENGTH, SAMPLE_OFFSET, SHORT_HEADER, TAG_LENGTH, expand_number};

const RESERVED_BITS: u8 = 0x18;
/// The bits of a short header's first byte that header protection covers.
const PROTECTED_BITS: u8 = 0x1f;
/// The most packets that a key of AES-GCM seals, and the most forgeries that a connection tolerates.
const CONFIDENTIALITY_LIMIT: u64 = 1 << 23;
const INTEGRITY_LIMIT: u64 = 1 << 52;
/// The first key update follows this many packets, so that every session uses what a long one depends on.
const FIRST_UPDATE_PACKET_COUNT: u64 = 1000;
/// A key stops this far before its limit, which leaves room for a batch and for the close.
const LIMIT_MARGIN: u64 = 1000;

/// What continues the keys of a connection that quinn-proto no longer has.
pub struct KeyHandoff {
    /// The secrets of generation 0.
    pub local_secret: TrafficSecret,
    pub remote_secret: TrafficSecret,
    /// The newest generation that has protected a packet.
    pub generation: usize,
    /// The least number of the client's packets in that generation.
    pub first_received_number: Option<u64>,
    /// The least number of the server's packets in that generation.
    pub first_sent_number: u64,
    /// The number of the server's next packet.
    pub next_number: u64,
}

/// What the server does with a packet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Send,
    Receive,
}

/// What only a key update needs.
struct KeyUpdates {
    /// The secrets of the generations after `Protection::local` and after `next_remote_key`.
    local_secret: TrafficSecret,
    remote_secret: TrafficSecret,
    next_remote_key: PacketKey,
    /// For packets that were reordered, or sent before the client noticed an update.
    previous_remote_key: Option<PacketKey>,
}

/// What every packet of one direction needs.
struct DirectionKeys {
    header_key: QuicHeaderKey,
    packet_key: PacketKey,
}

impl DirectionKeys {
    fn new(secret: &mut TrafficSecret) -> Box<Self> {
        Box::new(Self { header_key: secret.derive_header_key(), packet_key: secret.take_packet_key() })
    }
}

pub struct Protection {
    local: Box<DirectionKeys>,
    remote: Box<DirectionKeys>,
    updates: Box<KeyUpdates>,
    /// Whether the current generation is odd.
    key_phase: bool,
    /// The least number of the client's packets in the current generation.
    first_received_number: Option<u64>,
    next_number: u64,
    /// No packet with a lower number has used the current key.
    first_sent_number: u64,
    /// The packet number from which the server starts an update.
    update_number: u64,
    /// The largest number that the client has acknowledged.
    largest_acknowledged: u64,
    forgery_count: u64,
}

impl Protection {
    pub fn new(handoff: KeyHandoff) -> Self {
        let KeyHandoff {
            mut local_secret,
            mut remote_secret,
            generation,
            first_received_number,
            first_sent_number,
            next_number,
        } = handoff;
        let mut protection = Self {
            local: DirectionKeys::new(&mut local_secret),
            remote: DirectionKeys::new(&mut remote_secret),
            updates: Box::new(KeyUpdates {
                next_remote_key: remote_secret.take_packet_key(),
                local_secret,
                remote_secret,
                previous_remote_key: None,
            }),
            key_phase: false,
            first_received_number,
            next_number,
            first_sent_number,
            update_number: next_number + FIRST_UPDATE_PACKET_COUNT,
            largest_acknowledged: 0,
            forgery_count: 0,
        };
        (0..generation).for_each(|_| protection.advance_generation());
        protection
    }

    /// Starts to load the keys of `direction` into the CPU cache.
    pub fn prefetch_keys(&self, direction: Direction) {
        prefetch_value::<DirectionKeys>(if direction == Direction::Send { &self.local } else { &self.remote });
    }

    /// Returns the number of the next packet.
    pub fn next_number(&self) -> u64 {
        self.next_number
    }

    pub fn record_acknowledgement(&mut self, largest_number: u64) -> Result<(), ErrorCode> {
        self.largest_acknowledged = self.largest_acknowledged.max(largest_number);
        if largest_number < self.next_number { Ok(()) } else { Err(ErrorCode::ProtocolViolation) }
    }

    /// Returns the length of the next packet number.
    pub fn get_number_length(&self) -> usize {
        self.find_number_length(self.next_number)
    }

    /// Returns whether the headers of the next `packet_count` packets have the same length.
    pub fn has_fixed_header(&self, packet_count: usize) -> bool {
        self.get_number_length() == self.find_number_length(self.next_number + packet_count as u64)
    }

    fn find_number_length(&self, number: u64) -> usize {
        if number.saturating_sub(self.largest_acknowledged) < 1 << 15 { 2 } else { 4 }
    }

    /// Starts a key update if one is due and allowed. Fails if the key is used up because the client prevents one.
    pub fn prepare_keys(&mut self) -> Result<(), ErrorCode> {
        if self.next_number < self.update_number {
            return Ok(());
        }
        if self.first_received_number.is_some() && self.largest_acknowledged >= self.first_sent_number {
            self.update_keys();
        }
        let has_margin = self.next_number - self.first_sent_number + LIMIT_MARGIN < CONFIDENTIALITY_LIMIT;
        if has_margin { Ok(()) } else { Err(ErrorCode::AeadLimitReached) }
    }

    fn advance_generation(&mut self) {
        let updates = &mut *self.updates;
        let remote_key = std::mem::replace(&mut updates.next_remote_key, updates.remote_secret.take_packet_key());
        updates.previous_remote_key = Some(std::mem::replace(&mut self.remote.packet_key, remote_key));
        self.local.packet_key = updates.local_secret.take_packet_key();
        self.key_phase = !self.key_phase;
    }

    fn update_keys(&mut self) {
        self.advance_generation();
        (self.first_received_number, self.first_sent_number) = (None, self.next_number);
        self.update_number = self.next_number + CONFIDENTIALITY_LIMIT / 2;
    }

    /// Fills and protects `packets`, which have `length` bytes each and [a fixed header](Self::has_fixed_header). Each gets
    /// `connection_id`, padding and the next item of `frames`.
    ///
    /// It makes three passes, because the cipher would wait for its own packet's copy, and a mask for its encryption.
    #[inline]
    pub fn seal_packets<'a>(
        &mut self,
        (packets, length): (&mut [u8], usize),
        connection_id: &[u8],
        frames: impl Iterator<Item = impl AsRef<[&'a [u8]]>>,
    ) {
        let (first_number, number_offset) = (self.next_number, 1 + connection_id.len());
        let header_length = number_offset + self.get_number_length();
        for (packet, frames) in packets.chunks_exact_mut(length).zip(frames) {
            self.write_plaintext(packet, connection_id, frames.as_ref());
        }
        assert_eq!((self.next_number - first_number) as usize * length, packets.len(), "each packet needs frames");
        for (packet, number) in packets.chunks_exact_mut(length).zip(first_number..) {
            let (header, sealed) = packet.split_at_mut(header_length);
            let (payload, tag) = sealed.split_last_chunk_mut().expect("the packet has room for a tag");
            *tag = self.local.packet_key.seal_payload(number, header, payload);
        }
        for packet in packets.chunks_exact_mut(length) {
            let mask = compute_mask(&self.local.header_key, packet, number_offset).expect("a packet has a sample");
            mask_number(packet, number_offset, mask);
            packet[0] ^= mask[0] & PROTECTED_BITS;
        }
    }

    /// Fills `packet` up to its tag, and takes the next number for it.
    #[inline]
    fn write_plaintext(&mut self, packet: &mut [u8], connection_id: &[u8], frames: &[&[u8]]) {
        let (number, number_length) = (self.next_number, self.get_number_length());
        self.next_number += 1;
        let number_offset = 1 + connection_id.len();
        packet[0] = SHORT_HEADER | (u8::from(self.key_phase) * KEY_PHASE_BIT) | (number_length as u8 - 1);
        if !connection_id.is_empty() {
            packet[1..number_offset].copy_from_slice(connection_id);
        }
        // The payload overwrites the bytes that a short number leaves.
        let number_bytes = ((number as u32) << (32 - 8 * number_length)).to_be_bytes();
        packet[number_offset..number_offset + number_bytes.len()].copy_from_slice(&number_bytes);
        let tag_offset = packet.len() - TAG_LENGTH;
        let payload = &mut packet[number_offset + number_length..tag_offset];
        // The last frame may lack a length, so the padding goes first.
        let padding_length = payload.len() - frames.iter().map(|part| part.len()).sum::<usize>();
        let (padding, mut remainder) = payload.split_at_mut(padding_length);
        if !padding.is_empty() {
            padding.fill(0);
        }
        for part in frames.iter().filter(|part| !part.is_empty()) {
            remainder.split_off_mut(..part.len()).expect("the lengths add up").copy_from_slice(part);
        }
    }

    /// Decrypts `packet`, whose number starts at `number_offset`, in place. Returns that number and the payload, or
    /// `None` if the packet is not authentic.
    pub fn open_packet<'a>(
        &mut self,
        packet: &'a mut [u8],
        number_offset: usize,
        expected_number: u64,
    ) -> Result<Option<(u64, &'a [u8])>, ErrorCode> {
        let Some(mask) = compute_mask(&self.remote.header_key, packet, number_offset) else { return Ok(None) };
        packet[0] ^= mask[0] & PROTECTED_BITS;
        let number_length = mask_number(packet, number_offset, mask);
        let (header, sealed) = packet.split_at_mut(number_offset + number_length);
        let number = expand_number(&header[number_offset..], expected_number);
        let is_current = (header[0] & KEY_PHASE_BIT != 0) == self.key_phase;
        let is_update = !is_current && self.first_received_number.is_some_and(|first_number| number > first_number);
        let key = match (is_current, is_update) {
            (true, _) => Some(&self.remote.packet_key),
            (_, true) => Some(&self.updates.next_remote_key),
            _ => self.updates.previous_remote_key.as_ref(),
        };
        let Some(payload) = key.and_then(|key| key.open_payload(number, header, sealed)) else {
            self.forgery_count += 1;
            return if self.forgery_count < INTEGRITY_LIMIT { Ok(None) } else { Err(ErrorCode::AeadLimitReached) };
        };
        if header[0] & RESERVED_BITS != 0 || payload.is_empty() {
            return Err(ErrorCode::ProtocolViolation);
        }
        if is_update {
            self.update_keys();
        }
        if is_current || is_update {
            let first_number = self.first_received_number.get_or_insert(number);
            *first_number = number.min(*first_number);
        }
        Ok(Some((number, payload)))
    }
}

/// Returns `None` if `packet` is too short for a sample.
#[inline]
fn compute_mask(key: &QuicHeaderKey, packet: &[u8], number_offset: usize) -> Option<[u8; 5]> {
    Some(key.compute_mask(packet.get(number_offset + SAMPLE_OFFSET..)?.first_chunk::<SAMPLE_LENGTH>()?))
}

/// Applies `mask` to the number of `packet`, whose first byte is unmasked, and returns the length of that number.
#[inline]
fn mask_number(packet: &mut [u8], number_offset: usize, [_, mask @ ..]: [u8; 5]) -> usize {
    let length = 1 + usize::from(packet[0] & 3);
    let bytes = packet[number_offset..].first_chunk_mut().expect("a sample follows the number");
    *bytes = (u32::from_be_bytes(*bytes) ^ (u32::from_be_bytes(mask) & (u32::MAX << (32 - 8 * length)))).to_be_bytes();
    length
}
