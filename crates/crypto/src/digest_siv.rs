//! Authenticated encryption for a payload that is sealed under many keys. Only its SHA-256 digest is authenticated, which
//! the sender computes once, so each key costs one pass of AES-CTR.
//!
//! It is the SIV construction, with the tag of AES-GCM-SIV as its pseudorandom function. So a repeated nonce repeats no
//! keystream unless the plaintext is repeated too. `journal/shared-digest-cipher.md` has the argument.

use crate::{
    AesCounterKey, AesGcmSivKey, NONCE_LENGTH, Nonce, Sha256, TAG_LENGTH, Tag, TagInput, Unauthentic,
    is_equal_in_constant_time, split_packet,
};

/// The bytes at the start of a plaintext that precede its payload, and may differ for each key.
pub const PAYLOAD_OFFSET: usize = 6;
/// The packets whose tags are computed at once.
const GROUP_COUNT: usize = 8;

/// The SHA-256 digest of a payload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PayloadDigest([u8; 32]);

impl PayloadDigest {
    /// Hashes `payload`.
    pub fn compute(payload: &[u8]) -> Self {
        let mut hash = Sha256::default();
        hash.update(payload);
        Self(hash.finish())
    }
}

/// Two independent expanded keys, which are erased on drop.
pub struct DigestSivKey {
    tag_key: AesGcmSivKey,
    counter_key: AesCounterKey,
}

impl DigestSivKey {
    /// Expands both keys.
    pub fn new(tag_key: &[u8; 16], counter_key: &[u8; 16]) -> Self {
        Self { tag_key: AesGcmSivKey::new(tag_key), counter_key: AesCounterKey::new(counter_key) }
    }

    /// Returns the tag key. It may seal other messages, with nonces that this type is never given.
    pub fn tag_key(&self) -> &AesGcmSivKey {
        &self.tag_key
    }

    /// Seals each of `packets` in place: a nonce, a plaintext, and room for the tag. Each of `digests` must be that of its
    /// packet's plaintext from [`PAYLOAD_OFFSET`] on. Panics if a plaintext is shorter than that, or the counts differ.
    pub fn seal_packets(&self, packets: &mut [&mut [u8]], digests: &[PayloadDigest]) {
        assert_eq!(packets.len(), digests.len(), "each packet needs one digest");
        for (packets, digests) in packets.chunks_mut(GROUP_COUNT).zip(digests.chunks(GROUP_COUNT)) {
            let mut inputs = [TagInput::default(); GROUP_COUNT];
            for ((input, packet), digest) in inputs.iter_mut().zip(&mut *packets).zip(digests) {
                let (nonce, plaintext, _) = split_packet(packet);
                debug_assert_eq!(*digest, PayloadDigest::compute(&plaintext[PAYLOAD_OFFSET..]));
                fill_tag_input(input, nonce, plaintext, digest);
            }
            let mut tags = [Tag::default(); GROUP_COUNT];
            self.tag_key.compute_tags(&inputs[..packets.len()], &mut tags);
            for (packet, computed_tag) in packets.iter_mut().zip(&tags) {
                let (_, plaintext, tag) = split_packet(packet);
                self.counter_key.apply_keystream(computed_tag, plaintext);
                *tag = *computed_tag;
            }
        }
    }

    /// Decrypts `buffer`, a ciphertext and its tag, and returns the plaintext at its start. A failure releases no plaintext.
    pub fn open_in_place<'a>(&self, nonce: Nonce, buffer: &'a mut [u8]) -> Result<&'a mut [u8], Unauthentic> {
        let (body, tag) = buffer
            .split_last_chunk_mut::<TAG_LENGTH>()
            .filter(|(body, _)| body.len() >= PAYLOAD_OFFSET)
            .ok_or(Unauthentic)?;
        self.counter_key.apply_keystream(tag, body);
        let mut input = TagInput::default();
        fill_tag_input(&mut input, &nonce, body, &PayloadDigest::compute(&body[PAYLOAD_OFFSET..]));
        let mut expected_tags = [Tag::default()];
        self.tag_key.compute_tags(&[input], &mut expected_tags);
        if is_equal_in_constant_time(&expected_tags[0], tag) {
            return Ok(body);
        }
        body.fill(0);
        Err(Unauthentic)
    }
}

/// The associated data is the start of `plaintext`, zeros up to 16 bytes, and `digest`. `input` is all zeros.
///
/// It is filled in place, because a move would stall on loads that span several of these stores.
#[inline(always)]
fn fill_tag_input(input: &mut TagInput, nonce: &[u8; NONCE_LENGTH], plaintext: &[u8], digest: &PayloadDigest) {
    input.nonce = *nonce;
    input.associated_data[0][..PAYLOAD_OFFSET].copy_from_slice(&plaintext[..PAYLOAD_OFFSET]);
    input.associated_data[1..].as_flattened_mut().copy_from_slice(&digest.0);
}

#[cfg(test)]
mod tests {
    use aes::cipher::{BlockCipherEncrypt, KeyInit};
    use sha2::Digest;

    use super::*;
    use crate::portable;

    const TAG_KEY: [u8; 16] = [1; 16];
    const COUNTER_KEY: [u8; 16] = [2; 16];

    fn create_packet(seed: usize, payload_length: usize) -> Vec<u8> {
        let length = NONCE_LENGTH + PAYLOAD_OFFSET + payload_length + TAG_LENGTH;
        (0..length).map(|index| (index * index + seed * (index + 1)) as u8).collect()
    }

    fn seal_packets(mut packets: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
        let compute_digest = |packet: &mut Vec<u8>| PayloadDigest::compute(&split_packet(packet).1[PAYLOAD_OFFSET..]);
        let digests: Vec<_> = packets.iter_mut().map(compute_digest).collect();
        let mut slices: Vec<_> = packets.iter_mut().map(Vec::as_mut_slice).collect();
        DigestSivKey::new(&TAG_KEY, &COUNTER_KEY).seal_packets(&mut slices, &digests);
        packets
    }

    /// Follows `docs/protocol.md`, with other libraries than the implementation's.
    fn seal_by_specification(mut packet: Vec<u8>) -> Vec<u8> {
        let (nonce, plaintext, tag) = split_packet(&mut packet);
        let data = [&plaintext[..6], &[0; 10], &sha2::Sha256::digest(&plaintext[6..])].concat();
        *tag = portable::AesGcmSivKey::new(&TAG_KEY).seal_in_place(*nonce, &data, &mut []);
        for (index, chunk) in (0..).zip(plaintext.chunks_mut(16)) {
            let mut block = *tag;
            block[15] |= 0x80;
            let counter = u32::from_le_bytes(*block.first_chunk().unwrap()).wrapping_add(index);
            block[..4].copy_from_slice(&counter.to_le_bytes());
            let mut block = block.into();
            aes::Aes128::new(&COUNTER_KEY.into()).encrypt_block(&mut block);
            chunk.iter_mut().zip(block).for_each(|(byte, mask)| *byte ^= mask);
        }
        packet
    }

    #[test]
    fn groups_of_every_length_follow_the_specification_and_open() {
        let key = DigestSivKey::new(&TAG_KEY, &COUNTER_KEY);
        for length in 0..1500 {
            let packets: Vec<_> =
                (0..=length % 11).map(|index| create_packet(length + index, length + index)).collect();
            for (mut packet, mut sealed) in packets.clone().into_iter().zip(seal_packets(packets)) {
                assert_eq!(sealed, seal_by_specification(packet.clone()), "length {length}");
                let (nonce, buffer) = sealed.split_first_chunk_mut().unwrap();
                assert_eq!(key.open_in_place(*nonce, buffer), Ok(split_packet(&mut packet).1));
            }
        }
    }

    #[test]
    fn flipped_bits_and_truncations_are_rejected_and_release_no_plaintext() {
        let key = DigestSivKey::new(&TAG_KEY, &COUNTER_KEY);
        let sealed = seal_packets(vec![create_packet(1, 100)]).remove(0);
        for bit in 0..8 * sealed.len() {
            let mut altered = sealed.clone();
            altered[bit / 8] ^= 1 << (bit % 8);
            let (nonce, buffer) = altered.split_first_chunk_mut().unwrap();
            assert_eq!(key.open_in_place(*nonce, buffer), Err(Unauthentic), "bit {bit}");
            assert_eq!(buffer[..106], [0; 106], "bit {bit}");
        }
        let (nonce, ciphertext) = sealed.split_first_chunk().unwrap();
        let (body, tag) = ciphertext.split_at(106);
        for length in 0..body.len() {
            assert_eq!(key.open_in_place(*nonce, &mut [&body[..length], tag].concat()), Err(Unauthentic));
        }
        assert_eq!(key.open_in_place(*nonce, &mut [0; TAG_LENGTH - 1]), Err(Unauthentic));
    }

    #[test]
    fn repeated_nonce_repeats_no_keystream() {
        let first = create_packet(1, 100);
        // One change precedes the payload, and one is inside it.
        for index in [NONCE_LENGTH, NONCE_LENGTH + PAYLOAD_OFFSET] {
            let mut second = first.clone();
            second[index] ^= 1;
            let sealed = seal_packets(vec![first.clone(), second]);
            assert_ne!(sealed[0][50..66], sealed[1][50..66]);
        }
    }
}
