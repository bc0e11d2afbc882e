//! Differential tests of each set of instructions that this CPU has against `aws-lc-rs`.

use super::x86::{Instructions, VectorizedKey};
use super::{AesGcmSivKey, Implementation};
use crate::{NONCE_LENGTH, TAG_LENGTH, Tag, TagInput, Unauthentic, aes_counter, portable};

/// Returns pseudorandom bytes that depend on both arguments.
fn generate_bytes(seed: usize, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    let key = (seed as u128 | (length as u128) << 64).to_le_bytes();
    AesGcmSivKey::with_library(&key).seal_in_place([0; NONCE_LENGTH], &[], &mut bytes);
    bytes
}

/// Returns `key` in the library, and then with each set of instructions.
fn create_keys(key: &[u8]) -> Vec<AesGcmSivKey> {
    let create_key =
        |instructions| Implementation::Vectorized(VectorizedKey::new(instructions, key.try_into().unwrap()));
    let vectorized_keys = Instructions::detect_all().map(create_key).map(AesGcmSivKey);
    [AesGcmSivKey::with_library(key)].into_iter().chain(vectorized_keys).collect()
}

fn assert_messages_agree(seed: usize, data_length: usize, length: usize) {
    let keys = create_keys(&generate_bytes(seed, 16));
    let nonce = generate_bytes(seed, NONCE_LENGTH).try_into().unwrap();
    let (data, plaintext) = (generate_bytes(seed + 1, data_length), generate_bytes(seed + 2, length));
    let mut expected = plaintext.clone();
    let expected_tag = keys[0].seal_in_place(nonce, &data, &mut expected);
    expected.extend(expected_tag);
    for (index, key) in keys.iter().enumerate() {
        let context = format!("implementation {index}, {data_length} bytes of associated data, {length} of plaintext");
        let mut buffer = plaintext.clone();
        let tag = key.seal_in_place(nonce, &data, &mut buffer);
        buffer.extend(tag);
        assert_eq!(buffer, expected, "{context}");
        assert_eq!(key.open_in_place(nonce, &data, &mut buffer).as_deref(), Ok(&plaintext[..]), "{context}");
    }
}

#[test]
fn messages_of_every_length_agree() {
    (0..2100).chain([65_535, 65_536, 1 << 20]).for_each(|length| assert_messages_agree(length, 0, length));
}

#[test]
fn associated_data_of_every_length_agrees() {
    for data_length in 1..600 {
        for length in [0, 1, 16, 17, 48, 64, 65, 256, 257, 321, 1424] {
            assert_messages_agree(data_length * 10_000 + length, data_length, length);
        }
    }
}

#[test]
fn groups_of_packets_with_mixed_lengths_agree() {
    for seed in 0..3000 {
        let get_length = |byte: &u8| NONCE_LENGTH + TAG_LENGTH + usize::from(*byte) * [1, 2, 6][seed % 3];
        let lengths: Vec<_> = generate_bytes(seed, seed % 20).iter().map(get_length).collect();
        // The packets are adjacent, so a write beyond one of them changes the result.
        let seal_packets = |key: &AesGcmSivKey| {
            let mut buffer = generate_bytes(seed, lengths.iter().sum::<usize>() + 64);
            let mut remainder = &mut buffer[..];
            let mut packets: Vec<_> =
                lengths.iter().map(|length| remainder.split_off_mut(..*length).unwrap()).collect();
            key.seal_packets(&mut packets);
            buffer
        };
        let results: Vec<_> = create_keys(&generate_bytes(seed, 16)).iter().map(seal_packets).collect();
        assert!(results.iter().all(|result| *result == results[0]), "lengths {lengths:?}");
    }
}

#[test]
fn every_flipped_bit_is_rejected_and_releases_no_plaintext() {
    const DATA_LENGTH: usize = 21;
    for key in create_keys(&[3; 16]) {
        let mut input = generate_bytes(0, NONCE_LENGTH + DATA_LENGTH + 333);
        let (header, plaintext) = input.split_at_mut(NONCE_LENGTH + DATA_LENGTH);
        let tag = key.seal_in_place(*header.first_chunk().unwrap(), &header[NONCE_LENGTH..], plaintext);
        input.extend(tag);
        for bit in 0..8 * input.len() {
            let mut altered = input.clone();
            altered[bit / 8] ^= 1 << (bit % 8);
            let (header, sealed) = altered.split_at_mut(NONCE_LENGTH + DATA_LENGTH);
            let result = key.open_in_place(*header.first_chunk().unwrap(), &header[NONCE_LENGTH..], sealed);
            assert_eq!(result, Err(Unauthentic), "bit {bit}");
            assert_eq!(sealed[..333], [0; 333], "bit {bit}");
        }
        assert_eq!(key.open_in_place([0; NONCE_LENGTH], &[], &mut [0; TAG_LENGTH - 1]), Err(Unauthentic));
    }
}

#[test]
fn block_counter_wraps_without_a_carry() {
    const LENGTH: usize = 1 << 24;
    let keys = create_keys(&[5; 16]);
    // The tag starts with the first counter. This associated data was searched for, so that it wraps within `LENGTH`.
    let seal_zeros = |key: &AesGcmSivKey| {
        let mut buffer = vec![0; LENGTH];
        (key.seal_in_place([0; NONCE_LENGTH], &1456u32.to_le_bytes(), &mut buffer), buffer)
    };
    let expected = seal_zeros(&keys[0]);
    assert!(u32::from_le_bytes(*expected.0.first_chunk().unwrap()) > u32::MAX - LENGTH as u32 / 16);
    assert!(keys[1..].iter().all(|key| seal_zeros(key) == expected));
}

#[test]
fn tags_without_a_plaintext_agree() {
    for seed in 0..500 {
        let create_input = |index: usize| {
            let bytes = generate_bytes(seed * 20 + index, 48 + NONCE_LENGTH);
            let (blocks, nonce) = bytes.as_chunks();
            TagInput { nonce: nonce.try_into().unwrap(), associated_data: blocks.try_into().unwrap() }
        };
        let (inputs, key) = ((0..seed % 20).map(create_input).collect::<Vec<_>>(), generate_bytes(seed, 16));
        let mut expected_tags = [Tag::default(); 20];
        portable::AesGcmSivKey::new(&key).compute_tags(&inputs, &mut expected_tags);
        for key in create_keys(&key) {
            let mut tags = [Tag::default(); 20];
            key.compute_tags(&inputs, &mut tags);
            assert_eq!(tags, expected_tags, "seed {seed}");
        }
    }
}

#[test]
fn counter_mode_of_every_length_agrees_and_wraps_without_a_carry() {
    for length in 0..2100 {
        let key = generate_bytes(length, 16).try_into().unwrap();
        let mut tag: Tag = generate_bytes(length + 1, TAG_LENGTH).try_into().unwrap();
        if length % 2 == 0 {
            tag[1..4].fill(0xff);
        }
        let mut expected = generate_bytes(0, length + 64);
        aes_counter::AesCounterKey::new(&key).apply_keystream(&tag, &mut expected[..length]);
        for instructions in Instructions::detect_all() {
            let mut buffer = generate_bytes(0, length + 64);
            VectorizedKey::new(instructions, &key).apply_keystream(&tag, &mut buffer[..length]);
            assert_eq!(buffer, expected, "{instructions:?}, length {length}");
        }
    }
}
