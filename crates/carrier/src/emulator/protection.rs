//! Packet protection (RFC 9001), on the keys of rustls.

use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::quic::{Keys, PacketKey, PacketKeySet, Secrets, Version};

use crate::frame::{KEY_PHASE_BIT, SAMPLE_LENGTH, SAMPLE_OFFSET, expand_number};

/// The length of the packet numbers that the client sends.
pub const NUMBER_LENGTH: usize = 2;
/// A shorter payload would leave header protection without its sample.
pub const MIN_PAYLOAD_LENGTH: usize = SAMPLE_OFFSET - NUMBER_LENGTH;

/// Follows the server's key updates. The client starts none.
struct KeyUpdates {
    secrets: Secrets,
    next_keys: PacketKeySet,
    /// The server's previous key, and the first packet number that used the current one.
    previous_key: Option<(Box<dyn PacketKey>, u64)>,
    count: u32,
}

/// The keys of one packet number space.
pub struct Protection {
    keys: Keys,
    updates: Option<Box<KeyUpdates>>,
}

impl Protection {
    /// `secrets` derives the later generations of 1-RTT keys.
    pub fn new(keys: Keys, secrets: Option<Secrets>) -> Self {
        let create_updates = |mut secrets: Secrets| {
            Box::new(KeyUpdates { next_keys: secrets.next_packet_keys(), secrets, previous_key: None, count: 0 })
        };
        Self { keys, updates: secrets.map(create_updates) }
    }

    pub fn derive_initial(connection_id: &[u8]) -> Self {
        let suite =
            TLS13_AES_128_GCM_SHA256.tls13().and_then(|suite| suite.quic_suite()).expect("QUIC uses this suite");
        Self::new(suite.keys(connection_id, rustls::Side::Client, Version::V1), None)
    }

    pub fn get_update_count(&self) -> u32 {
        self.updates.as_ref().map_or(0, |updates| updates.count)
    }

    fn get_phase_bit(&self) -> u8 {
        if self.get_update_count().is_multiple_of(2) { 0 } else { KEY_PHASE_BIT }
    }

    /// Completes the packet whose header, up to its packet number, is `datagram[start..]`.
    pub fn seal_packet(&self, datagram: &mut Vec<u8>, start: usize, number: u64, payload: &[u8]) {
        datagram[start] |= self.get_phase_bit() | (NUMBER_LENGTH as u8 - 1);
        datagram.extend((number as u16).to_be_bytes());
        let header_length = datagram.len() - start;
        datagram.extend(payload);
        let (header, payload) = datagram[start..].split_at_mut(header_length);
        let tag = self.keys.local.packet.encrypt_in_place(number, header, payload).expect("the payload is short");
        datagram.extend(tag.as_ref());
        let (header, payload) = datagram[start..].split_at_mut(header_length);
        let (prefix, number) = header.split_at_mut(header_length - NUMBER_LENGTH);
        let sample = &payload[MIN_PAYLOAD_LENGTH..][..SAMPLE_LENGTH];
        self.keys.local.header.encrypt_in_place(sample, &mut prefix[0], number).expect("the sample is complete");
    }

    /// Returns the number and the payload of `packet`, whose packet number starts at `number_offset`.
    pub fn open_packet<'a>(
        &mut self,
        packet: &'a mut [u8],
        number_offset: usize,
        expected_number: u64,
    ) -> Option<(u64, &'a [u8])> {
        let (header, sample) = packet.split_at_mut_checked(number_offset + SAMPLE_OFFSET)?;
        let (prefix, number) = header.split_at_mut(number_offset);
        self.keys.remote.header.decrypt_in_place(sample.get(..SAMPLE_LENGTH)?, &mut prefix[0], number).ok()?;
        let (header, payload) = packet.split_at_mut(number_offset + 1 + usize::from(packet[0] & 3));
        let number = expand_number(&header[number_offset..], expected_number);
        let has_other_phase = header[0] & KEY_PHASE_BIT != self.get_phase_bit();
        let Some(updates) = self.updates.as_mut().filter(|_| has_other_phase) else {
            return Some((number, self.keys.remote.packet.decrypt_in_place(number, header, payload).ok()?));
        };
        if let Some((key, _)) = updates.previous_key.as_ref().filter(|(_, first_number)| number < *first_number) {
            return Some((number, key.decrypt_in_place(number, header, payload).ok()?));
        }
        let payload = updates.next_keys.remote.decrypt_in_place(number, header, payload).ok()?;
        let keys = std::mem::replace(&mut updates.next_keys, updates.secrets.next_packet_keys());
        self.keys.local.packet = keys.local;
        updates.previous_key = Some((std::mem::replace(&mut self.keys.remote.packet, keys.remote), number));
        updates.count += 1;
        Some((number, payload))
    }
}
