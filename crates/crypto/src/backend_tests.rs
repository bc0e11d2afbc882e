//! Both backends give the same result for the same input, valid or not.

use crate::{HashAlgorithm, native, portable};

/// Evaluates `$body` with each backend as `$backend`, asserts that the results are equal, and returns that result.
macro_rules! assert_backends_agree {
    ($backend:ident => $body:expr) => {{
        let native_result = {
            use native as $backend;
            $body
        };
        let portable_result = {
            use portable as $backend;
            $body
        };
        assert_eq!(native_result, portable_result);
        native_result
    }};
}

fn generate_bytes(seed: usize, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    native::derive_hkdf(HashAlgorithm::Sha512, &seed.to_be_bytes(), &[&length.to_be_bytes()], &mut bytes);
    bytes
}

fn generate_array<const N: usize>(seed: usize) -> [u8; N] {
    generate_bytes(seed, N).try_into().unwrap()
}

/// Returns the 32 little-endian bytes of 2²⁵⁵ − 19 + `offset`, which encode `offset` non-canonically unless it is negative.
fn encode_near_prime(offset: i8) -> [u8; 32] {
    let mut bytes = [0xff; 32];
    bytes[0] = 0xed_u8.wrapping_add_signed(offset);
    bytes[31] = 0x7f;
    bytes
}

/// Returns encodings of the coordinates 0, 1 and −1, whose points have small order, with each value of the top bit.
fn list_special_points() -> Vec<[u8; 32]> {
    let mut one = [0; 32];
    one[0] = 1;
    let points = [[0; 32], one, encode_near_prime(-1), encode_near_prime(0), encode_near_prime(1)];
    let set_top_bit = |mut point: [u8; 32]| {
        point[31] |= 0x80;
        point
    };
    points.into_iter().chain(points.map(set_top_bit)).collect()
}

#[test]
fn hashes_and_key_derivation_agree() {
    for length in 0..300 {
        let (secret, message) = (generate_bytes(0, length), generate_bytes(1, length));
        assert_backends_agree!(backend => {
            let mut hasher = backend::Sha256::default();
            hasher.update(&message);
            (hasher.finish(), backend::HmacKey::new(&secret).compute_tag(&message))
        });
        for algorithm in [HashAlgorithm::Sha256, HashAlgorithm::Sha512] {
            assert_backends_agree!(backend => {
                let mut output = vec![0; length + 1];
                backend::derive_hkdf(algorithm, &secret, &[b"label", &message], &mut output);
                output
            });
        }
        let is_equal = assert_backends_agree!(backend => backend::is_equal_in_constant_time(&secret, &message));
        assert_eq!(is_equal, secret == message);
    }
}

#[test]
fn aes_gcm_and_key_wrapping_agree() {
    for length in 0..300 {
        let key = generate_bytes(length, 16 << (length % 2));
        let (nonce, header, plaintext) =
            (generate_array(length), generate_bytes(2, length % 40), generate_bytes(3, length));
        let sealed = assert_backends_agree!(backend => {
            let mut sealed = vec![0; length + 16];
            backend::AesGcmKey::new(&key).seal(nonce, &header, &plaintext, &mut sealed);
            sealed
        });
        let wrapped = assert_backends_agree!(backend => backend::wrap_key(&generate_array(length), &[9; 16]));
        for is_altered in [false, true] {
            let (mut sealed, mut wrapped) = (sealed.clone(), wrapped);
            sealed[length * 7 % (length + 16)] ^= u8::from(is_altered);
            wrapped[length % 24] ^= u8::from(is_altered);
            let opened = assert_backends_agree!(backend => {
                let (key, mut output) = (backend::AesGcmKey::new(&key), vec![0; length]);
                let in_place = key.open_in_place(nonce, &header, &mut sealed.clone()).map(|plaintext| plaintext.to_vec());
                assert_eq!(key.open(nonce, &header, &sealed, &mut output).map(|_| output), in_place);
                in_place
            });
            assert_eq!(opened.ok(), (!is_altered).then(|| plaintext.clone()));
            let unwrapped = assert_backends_agree!(backend => backend::unwrap_key(&generate_array(length), &wrapped));
            assert_eq!(unwrapped.as_deref(), (!is_altered).then_some(&[9; 16]));
        }
    }
}

#[test]
fn signatures_agree_and_a_scalar_above_the_group_order_is_rejected() {
    // The group order is 2²⁵² plus this number.
    const ORDER_EXCESS: u128 = 27742317777372353535851937790883648493;
    for seed in 0..64 {
        let message = generate_bytes(seed, seed);
        let (public_key, signature) = assert_backends_agree!(backend => {
            let key = backend::SigningKey::from_seed(&generate_array(seed));
            (key.public_key(), key.sign(&message))
        });
        let verify = |signature: &[u8]| assert_backends_agree!(backend => backend::verify_signature(&public_key, &message, signature));
        let mut altered = signature;
        altered[seed] ^= 1;
        let [low, high] = [32, 48].map(|start| u128::from_le_bytes(signature[start..start + 16].try_into().unwrap()));
        let (low, has_carry) = low.overflowing_add(ORDER_EXCESS);
        let high = high + (1 << 124) + u128::from(has_carry);
        let unreduced = [&signature[..32], &low.to_le_bytes(), &high.to_le_bytes()].concat();
        assert_eq!([&signature[..], &altered, &unreduced, &signature[..seed]].map(verify), [true, false, false, false]);
    }
}

#[test]
fn signatures_with_special_points_agree() {
    let mut accepted_count = 0;
    for public_key in list_special_points() {
        for commitment in list_special_points() {
            for message in 0..16 {
                let signature = [commitment, [0; 32]].concat();
                let is_valid = assert_backends_agree!(backend => {
                    (public_key, commitment, backend::verify_signature(&public_key, &[message], &signature))
                });
                accepted_count += usize::from(is_valid.2);
            }
        }
    }
    assert!(accepted_count > 0, "some of these signatures satisfy the verification equation");
}

#[test]
fn key_agreement_agrees_and_rejects_points_of_small_order() {
    let special_points = list_special_points();
    for (seed, peer_key) in special_points.iter().copied().chain((0..64).map(generate_array)).enumerate() {
        let (_, secret) = assert_backends_agree!(backend => {
            let key = backend::AgreementKey::from_bytes(&generate_array(seed + 1000));
            (key.compute_public_key(), key.agree(&peer_key))
        });
        assert_eq!(secret.is_err(), seed < special_points.len());
    }
}

#[test]
fn aes_gcm_siv_agrees_and_rejects_altered_input() {
    for (key_length, length) in
        [16, 32].into_iter().flat_map(|key_length| (0..300).map(move |length| (key_length, length)))
    {
        let (key, nonce, plaintext) =
            (generate_bytes(length, key_length), generate_array(1), generate_bytes(2, length));
        let sealed = assert_backends_agree!(backend => {
            let mut buffer = plaintext.clone();
            let tag = backend::AesGcmSivKey::new(&key).seal_in_place(nonce, b"data", &mut buffer);
            [&buffer[..], &tag].concat()
        });
        assert_backends_agree!(backend => {
            let mut packet = [&nonce[..], &sealed].concat();
            backend::AesGcmSivKey::new(&key).seal_packets(&mut [&mut packet]);
            packet
        });
        let open_sealed = |associated_data: &[u8], sealed: &[u8]| {
            assert_backends_agree!(backend => {
                let key = backend::AesGcmSivKey::new(&key);
                key.open_in_place(nonce, associated_data, &mut sealed.to_vec()).map(|plaintext| plaintext.to_vec())
            })
        };
        assert_eq!(open_sealed(b"data", &sealed), Ok(plaintext));
        let mut altered = sealed.clone();
        altered[length / 2] ^= 1;
        assert!(open_sealed(b"data", &altered).is_err() && open_sealed(b"other", &sealed).is_err());
        assert!(open_sealed(b"data", &sealed[..length]).is_err());
    }
}
