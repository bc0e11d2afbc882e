//! Encryption of data packets: AES-128-GCM-SIV with explicit counters and a replay window.
//!
//! A symbol that many links send is sealed by its digest instead, which costs less than half. The packet type selects the
//! construction, and keeps their nonces apart.
//!
//! The header is the nonce, and so is authenticated. A sender that is restored from a memory snapshot repeats counters.
//! Its nonces differ by their timestamps if its clock has advanced, and otherwise its keystreams differ by the plaintexts.

use std::net::SocketAddr;

use blindrelay_crypto::{DigestSivKey, PayloadDigest};
use blindrelay_proto::Outbox;
use blindrelay_proto::identity::derive_secret;
use blindrelay_proto::noise::SessionSecrets;
use smallvec::SmallVec;
use zeroize::Zeroizing;

use crate::DropReason;
use crate::features::{Features, LinkCipher};
use crate::packet::{ConnectionId, DATA_HEADER_LENGTH, PREFIX_LENGTH, PacketType, TAG_LENGTH, encode_prefix};

/// The packets that are sealed at once. They stay in the first-level cache.
const GROUP_PACKET_COUNT: usize = 8;
const WINDOW_WORD_COUNT: usize = 16;
/// One word of the ring is being reused, so it does not count.
const WINDOW_LENGTH: u32 = (WINDOW_WORD_COUNT as u32 - 1) * 64;

/// The secret of one direction of a link.
pub struct DirectionSecret {
    secret: Zeroizing<[u8; 32]>,
    cipher: LinkCipher,
}

impl DirectionSecret {
    /// Returns the key, and the offset that hides the sender's clock in the headers' timestamps.
    fn derive_key(&self) -> (DigestSivKey, u16) {
        let material = derive_secret::<34>(&*self.secret, "blindrelay link key");
        let (tag_key, counter_key) =
            material.first_chunk().zip(material.last_chunk()).expect("material holds both keys");
        let key = match self.cipher {
            LinkCipher::AesGcmSiv => DigestSivKey::new(tag_key, counter_key),
        };
        (key, u16::from_be_bytes([material[16], material[17]]))
    }
}

/// The result of a link handshake.
pub struct LinkSecrets {
    pub sending: DirectionSecret,
    pub receiving: DirectionSecret,
    pub transcript_hash: [u8; 32],
    pub features: Features,
}

impl LinkSecrets {
    /// Fails unless the negotiated `features` name a cipher.
    pub fn new(secrets: SessionSecrets, features: Features) -> Result<Self, DropReason> {
        let cipher = features.get_cipher().ok_or(DropReason::NoCommonCipher)?;
        Ok(Self {
            sending: DirectionSecret { secret: secrets.sending, cipher },
            receiving: DirectionSecret { secret: secrets.receiving, cipher },
            transcript_hash: secrets.transcript_hash,
            features,
        })
    }
}

/// The sending key. It owns its counter and cannot be copied (I2).
pub struct PacketSealer {
    key: DigestSivKey,
    timestamp_offset: u16,
    prefix: [u8; PREFIX_LENGTH],
    next_counter: u32,
}

impl PacketSealer {
    pub fn new(secret: &DirectionSecret, receiver: ConnectionId) -> Self {
        let (key, timestamp_offset) = secret.derive_key();
        Self { key, timestamp_offset, prefix: encode_prefix(PacketType::Data, receiver), next_counter: 0 }
    }

    /// Returns how many packets have been sealed.
    pub fn sealed_count(&self) -> u32 {
        self.next_counter
    }

    /// Returns whether the link must close. The margin covers all that a link sends before it checks again.
    pub fn is_exhausted(&self) -> bool {
        self.next_counter > u32::MAX - (1 << 24)
    }

    /// Returns a writer that appends this key's packets to `outbox`.
    pub fn create_writer<'a>(&'a mut self, outbox: &'a mut Outbox) -> SealingWriter<'a> {
        SealingWriter { sealer: self, outbox, lengths: [0; _], pending_count: 0, digests: SmallVec::new() }
    }
}

/// Appends packets to an outbox, and seals them in groups. It borrows the outbox until all are sealed.
pub struct SealingWriter<'a> {
    sealer: &'a mut PacketSealer,
    outbox: &'a mut Outbox,
    /// Of the `pending_count` packets at the end of the outbox that are not sealed yet.
    lengths: [usize; GROUP_PACKET_COUNT],
    pending_count: usize,
    /// One for each of those packets if they are shared, and otherwise none.
    digests: SmallVec<[PayloadDigest; GROUP_PACKET_COUNT]>,
}

impl SealingWriter<'_> {
    /// Appends a datagram of the header, the encryption of the concatenated `parts`, and the tag. Returns its length.
    ///
    /// A `digest` must be that of the plaintext from `PAYLOAD_OFFSET` on.
    #[inline]
    pub fn write_packet<const N: usize>(
        &mut self,
        destination: SocketAddr,
        timestamp: u16,
        parts: [&[u8]; N],
        digest: Option<&PayloadDigest>,
    ) -> usize {
        if digest.is_some() == self.digests.is_empty() {
            self.seal_pending_packets();
        }
        let sealer = &mut *self.sealer;
        let counter = sealer.next_counter;
        sealer.next_counter = counter.checked_add(1).expect("a link closes before its counter wraps");
        let length = DATA_HEADER_LENGTH + parts.iter().map(|part| part.len()).sum::<usize>() + TAG_LENGTH;
        let (header, mut remainder) = self.outbox.append(destination, length).split_at_mut(DATA_HEADER_LENGTH);
        header[..PREFIX_LENGTH].copy_from_slice(&sealer.prefix);
        if let Some(digest) = digest {
            header[0] = PacketType::SharedData as u8;
            self.digests.push(*digest);
        }
        header[PREFIX_LENGTH..][..2].copy_from_slice(&timestamp.wrapping_add(sealer.timestamp_offset).to_le_bytes());
        header[PREFIX_LENGTH + 2..].copy_from_slice(&counter.to_le_bytes());
        for part in parts.into_iter().filter(|part| !part.is_empty()) {
            remainder.split_off_mut(..part.len()).expect("length covers all parts").copy_from_slice(part);
        }
        self.lengths[self.pending_count] = length;
        self.pending_count += 1;
        if self.pending_count == GROUP_PACKET_COUNT {
            self.seal_pending_packets();
        }
        length
    }

    fn seal_pending_packets(&mut self) {
        if self.pending_count == 0 {
            return;
        }
        let lengths = &self.lengths[..std::mem::take(&mut self.pending_count)];
        let mut remainder = self.outbox.get_tail_mut(lengths.iter().sum());
        let mut packets: [&mut [u8]; GROUP_PACKET_COUNT] = Default::default();
        for (packet, length) in packets.iter_mut().zip(lengths) {
            *packet = remainder.split_off_mut(..*length).expect("the tail holds all pending packets");
        }
        match self.digests.is_empty() {
            true => self.sealer.key.tag_key().seal_packets(&mut packets[..lengths.len()]),
            false => self.sealer.key.seal_packets(&mut packets[..lengths.len()], &self.digests),
        }
        self.digests.clear();
    }
}

impl Drop for SealingWriter<'_> {
    fn drop(&mut self) {
        self.seal_pending_packets();
    }
}

/// The receiving key and the counters that it has accepted.
pub struct PacketOpener {
    key: DigestSivKey,
    timestamp_offset: u16,
    highest_counter: u32,
    /// A ring of bits, indexed by counter.
    window: [u64; WINDOW_WORD_COUNT],
}

impl PacketOpener {
    pub fn new(secret: &DirectionSecret) -> Self {
        let (key, timestamp_offset) = secret.derive_key();
        Self { key, timestamp_offset, highest_counter: 0, window: [0; WINDOW_WORD_COUNT] }
    }

    /// Decrypts `datagram` in place, and returns its counter, timestamp and plaintext. Each counter is accepted once.
    pub fn open<'a>(&mut self, datagram: &'a mut [u8]) -> Result<(u32, u16, &'a [u8]), DropReason> {
        let (header, ciphertext) = datagram
            .split_first_chunk_mut::<DATA_HEADER_LENGTH>()
            .filter(|(_, ciphertext)| ciphertext.len() > TAG_LENGTH)
            .ok_or(DropReason::MalformedDatagram)?;
        let [.., timestamp_low, timestamp_high, first, second, third, fourth] = *header;
        let timestamp = u16::from_le_bytes([timestamp_low, timestamp_high]).wrapping_sub(self.timestamp_offset);
        let counter = u32::from_le_bytes([first, second, third, fourth]);
        let (word_index, bit) = ((counter / 64) as usize, 1 << (counter % 64));
        if counter <= self.highest_counter
            && (self.highest_counter - counter >= WINDOW_LENGTH
                || self.window[word_index % WINDOW_WORD_COUNT] & bit != 0)
        {
            return Err(DropReason::ReplayedDatagram);
        }
        let plaintext = match header[0] == PacketType::SharedData as u8 {
            true => self.key.open_in_place(*header, ciphertext),
            false => self.key.tag_key().open_in_place(*header, &[], ciphertext),
        };
        let plaintext = plaintext.map_err(|_| DropReason::UnauthenticatedDatagram)?;
        for reused_index in ((self.highest_counter / 64) as usize + 1..=word_index).take(WINDOW_WORD_COUNT) {
            self.window[reused_index % WINDOW_WORD_COUNT] = 0;
        }
        self.window[word_index % WINDOW_WORD_COUNT] |= bit;
        self.highest_counter = self.highest_counter.max(counter);
        Ok((counter, timestamp, plaintext))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_secret() -> DirectionSecret {
        DirectionSecret { secret: Zeroizing::new([7; 32]), cipher: LinkCipher::AesGcmSiv }
    }

    /// Returns the first `count` datagrams of one copy of a sealer.
    fn seal_datagrams(count: usize, timestamp: u16, parts: [&[u8]; 2]) -> Vec<Vec<u8>> {
        let (mut sealer, mut outbox) =
            (PacketSealer::new(&create_secret(), ConnectionId::default()), Outbox::default());
        let mut writer = sealer.create_writer(&mut outbox);
        for _ in 0..count {
            writer.write_packet(SocketAddr::from(([127, 0, 0, 1], 1)), timestamp, parts, None);
        }
        drop(writer);
        outbox.iter().flat_map(|transmit| transmit.datagrams()).map(<[u8]>::to_vec).collect()
    }

    #[test]
    fn accepts_each_counter_once_within_the_window() {
        let datagrams = seal_datagrams(3000, 0, [b"a", b"bc"]);
        let mut opener = PacketOpener::new(&create_secret());
        let mut open =
            |index: usize| opener.open(&mut datagrams[index].clone()).map(|(.., plaintext)| plaintext.to_vec());
        for index in [0, 5, 3, 1029, 1027, 100, 2999] {
            assert_eq!(open(index), Ok(b"abc".to_vec()), "counter {index}");
            assert_eq!(open(index), Err(DropReason::ReplayedDatagram), "counter {index}");
        }
        assert_eq!(open(2000), Err(DropReason::ReplayedDatagram));
    }

    #[test]
    fn shared_and_other_packets_open_in_any_order_and_only_under_their_own_type() {
        let (mut sealer, mut outbox) =
            (PacketSealer::new(&create_secret(), ConnectionId::default()), Outbox::default());
        let mut writer = sealer.create_writer(&mut outbox);
        // The runs of both types have all lengths from 1 to 12.
        let is_shared = |index: u8| (4 * usize::from(index)).isqrt() % 2 == 0;
        for index in 0..150 {
            let digest = is_shared(index).then(|| PayloadDigest::compute(&[index; 300]));
            writer.write_packet(
                SocketAddr::from(([127, 0, 0, 1], 1)),
                0,
                [&[index; 6], &[index; 300]],
                digest.as_ref(),
            );
        }
        drop(writer);
        let mut opener = PacketOpener::new(&create_secret());
        for (index, datagram) in (0..).zip(outbox.iter().flat_map(|transmit| transmit.datagrams())) {
            assert_eq!(datagram[0] == PacketType::SharedData as u8, is_shared(index));
            let mut retyped = datagram.to_vec();
            retyped[0] ^= PacketType::Data as u8 ^ PacketType::SharedData as u8;
            assert_eq!(opener.open(&mut retyped), Err(DropReason::UnauthenticatedDatagram));
            assert_eq!(opener.open(&mut datagram.to_vec()), Ok((index.into(), 0, &[index; 306][..])));
        }
    }

    fn seal_first_datagram(timestamp: u16, last_byte: u8) -> Vec<u8> {
        seal_datagrams(1, timestamp, [&[0; 16], &[last_byte]]).remove(0)
    }

    #[test]
    fn copies_of_a_sealer_share_no_keystream() {
        let [first, second] = [0, 1].map(|last_byte| seal_first_datagram(5, last_byte));
        assert_eq!(first[..DATA_HEADER_LENGTH], second[..DATA_HEADER_LENGTH]);
        assert_ne!(first[DATA_HEADER_LENGTH..][..16], second[DATA_HEADER_LENGTH..][..16]);
    }

    #[test]
    fn copy_of_a_sealer_with_an_advanced_clock_repeats_no_nonce() {
        let [first, second] = [5, 6].map(|timestamp| seal_first_datagram(timestamp, 0));
        assert_ne!(first[..DATA_HEADER_LENGTH], second[..DATA_HEADER_LENGTH]);
    }

    #[test]
    fn altered_datagram_does_not_consume_its_counter() {
        let datagram = seal_datagrams(1, 0, [b"a", b"bc"]).remove(0);
        let mut opener = PacketOpener::new(&create_secret());
        for index in 0..datagram.len() {
            let mut altered = datagram.clone();
            altered[index] ^= 0x40;
            assert_eq!(opener.open(&mut altered), Err(DropReason::UnauthenticatedDatagram));
        }
        assert!(opener.open(&mut datagram.clone()).is_ok());
    }
}
