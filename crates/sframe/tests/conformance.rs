//! The RFC's test vectors, the ratchet, and interoperability with the `sframe` crate.

use blindrelay_sframe::{BaseKey, CipherSuite, Error, Header, KeyMaterial, OpeningKey, SealingKey};
use data_encoding::HEXLOWER;
use serde_json::Value;
use sframe::frame::{EncryptedFrameView, MediaFrame, MonotonicCounter};
use sframe::key::{DecryptionKey, EncryptionKey};

const SUITES: [(CipherSuite, sframe::CipherSuite); 2] = [
    (CipherSuite::Aes128GcmSha256, sframe::CipherSuite::AesGcm128Sha256),
    (CipherSuite::Aes256GcmSha512, sframe::CipherSuite::AesGcm256Sha512),
];

/// Returns the cases of `section`, or `None` if the file is absent outside CI.
fn load_vectors(section: &str) -> Option<Vec<Value>> {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../shared/vectors/rfc9605.json");
    match std::fs::read(path) {
        Ok(bytes) => Some(serde_json::from_slice::<Value>(&bytes).unwrap()[section].as_array().unwrap().clone()),
        Err(error) => {
            assert!(std::env::var_os("CI").is_none(), "CI requires the test vectors at {path}: {error}");
            eprintln!("skipped: cannot read the test vectors at {path}: {error}");
            None
        }
    }
}

fn decode_hex(value: &Value) -> Vec<u8> {
    HEXLOWER.decode(value.as_str().unwrap().as_bytes()).unwrap()
}

fn get_header(case: &Value) -> Header {
    Header { key_id: case["kid"].as_u64().unwrap(), counter: case["ctr"].as_u64().unwrap() }
}

fn derive_test_material() -> KeyMaterial {
    KeyMaterial::derive(CipherSuite::Aes128GcmSha256, 300, &BaseKey::new(&[1; 16]))
}

#[test]
fn headers_match_the_rfc_vectors() {
    let Some(cases) = load_vectors("header") else { return };
    assert_eq!(cases.len(), 289);
    for case in &cases {
        let mut encoded = Vec::new();
        get_header(case).encode(&mut encoded);
        assert_eq!(encoded, decode_hex(&case["encoded"]));
        assert_eq!(Header::decode(&encoded), Ok((get_header(case), &[][..])));
    }
}

#[test]
fn frames_match_the_rfc_vectors() {
    let Some(cases) = load_vectors("sframe") else { return };
    for (suite, _) in SUITES {
        let case = cases.iter().find(|case| case["cipher_suite"] == suite as u16).unwrap();
        let header = get_header(case);
        let material = KeyMaterial::derive(suite, header.key_id, &BaseKey::new(&decode_hex(&case["base_key"])));
        assert_eq!(material.key(), decode_hex(&case["sframe_key"]));
        let (metadata, plaintext) = (decode_hex(&case["metadata"]), decode_hex(&case["pt"]));
        let mut frame = Vec::new();
        let info = SealingKey::new(&material, header.counter).seal(&metadata, &plaintext, &mut frame).unwrap();
        assert_eq!(info.nonce[..], decode_hex(&case["nonce"]));
        assert_eq!(frame, decode_hex(&case["ct"]));
        assert_eq!(OpeningKey::new(&material).open(&metadata, &frame), Ok(plaintext));
    }
}

#[test]
fn ratchet_matches_the_reference_value() {
    let base_key = BaseKey::new(&(0..16).collect::<Vec<u8>>());
    assert_eq!(
        HEXLOWER.encode(base_key.ratchet(CipherSuite::Aes128GcmSha256).as_bytes()),
        "fb75d8d5782da6c6cbf18ac43eca5da9e47f7e6ac7926a78e486226bd2af0f87"
    );
    assert_eq!(base_key.ratchet(CipherSuite::Aes256GcmSha512).as_bytes().len(), 64);
}

#[test]
fn frames_interoperate_with_the_sframe_crate_in_both_directions() {
    for (suite, peer_suite) in SUITES {
        for key_id in [0, 7, 8, 0x1234, u64::MAX] {
            let material = KeyMaterial::derive(suite, key_id, &BaseKey::new(&[9; 32]));
            let mut sealing_key = SealingKey::new(&material, 254);
            let peer_sealing_key = EncryptionKey::derive_from(peer_suite, key_id, [9; 32]).unwrap();
            let peer_opening_key = DecryptionKey::derive_from(peer_suite, key_id, [9; 32]).unwrap();
            let mut peer_counter = MonotonicCounter::default();
            for (metadata_length, payload_length) in [(0, 1), (34, 100), (500, 40_000)] {
                let (metadata, payload) = (vec![3; metadata_length], vec![5; payload_length]);
                let mut frame = Vec::new();
                sealing_key.seal(&metadata, &payload, &mut frame).unwrap();
                let view = EncryptedFrameView::try_with_meta_data(&frame, &metadata).unwrap();
                assert_eq!(view.decrypt(&peer_opening_key).unwrap().payload(), payload);

                let peer_frame = MediaFrame::try_with_meta_data(&mut peer_counter, &payload, &metadata).unwrap();
                let peer_frame = peer_frame.encrypt(&peer_sealing_key).unwrap();
                let frame = &peer_frame.as_ref()[metadata_length..];
                assert_eq!(OpeningKey::new(&material).open(&metadata, frame), Ok(payload));
            }
        }
    }
}

#[test]
fn altered_and_truncated_frames_are_rejected() {
    let material = derive_test_material();
    let mut frame = Vec::new();
    SealingKey::new(&material, 1000).seal(b"metadata", b"payload", &mut frame).unwrap();
    let key = OpeningKey::new(&material);
    assert_eq!(key.open(b"Metadata", &frame), Err(Error::Unauthentic));
    for bit_index in 0..frame.len() * 8 {
        let mut altered = frame.clone();
        altered[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(key.open(b"metadata", &altered).is_err());
        assert!(key.open(b"metadata", &frame[..bit_index / 8]).is_err());
    }
}

#[test]
fn counter_continues_across_rekeying_and_never_wraps() {
    let material = derive_test_material();
    let mut key = SealingKey::new(&material, u64::MAX - 1);
    key.seal(b"", b"", &mut Vec::new()).unwrap();
    key.rekey(&material);
    assert_eq!(key.seal(b"", b"", &mut Vec::new()).unwrap().header.counter, u64::MAX);
    assert_eq!(key.seal(b"", b"", &mut Vec::new()), Err(Error::CounterExhausted));
}
