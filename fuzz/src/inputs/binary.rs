//! The binary formats. Whatever a parser accepts must survive a round trip.

use blindrelay_erasure::{encode_repair, reconstruct};
use blindrelay_proto::bundle::LayerSet;
use blindrelay_proto::key_update::{KeySlice, UpdateBody, WRAP_LENGTH};
use blindrelay_proto::{Bundle, CallProbe, Incarnation, KeyUpdate, Signature, codec};
use blindrelay_roster::message::{Reply, Request};
use blindrelay_session::message::Message;
use blindrelay_sframe::{BaseKey, CipherSuite, Header, KeyMaterial, OpeningKey, SealingKey};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::conversations::mutator::record_messages;
use crate::conversations::{cluster, signals};
use crate::fixture::{CHANNEL, FIXTURE};

fn check_round_trip<T: Serialize + DeserializeOwned>(input: &[u8]) -> bool {
    let Ok(value) = codec::decode::<T>(input) else { return false };
    let encoded = codec::encode(&value);
    assert_eq!(codec::encode(&codec::decode::<T>(&encoded).unwrap()), encoded);
    true
}

pub fn parse_message(input: &[u8]) -> bool {
    check_round_trip::<Message>(input)
        | check_round_trip::<Request>(input)
        | check_round_trip::<Reply>(input)
        | check_round_trip::<CallProbe>(input)
}

pub fn create_messages() -> Vec<Vec<u8>> {
    let messages = [cluster::run_relay_cluster, cluster::run_roster_cluster].into_iter().flat_map(record_messages);
    messages.filter(|message| parse_message(message)).collect()
}

pub fn parse_bundle(input: &[u8]) -> bool {
    let Ok(bundle) = Bundle::decode(input) else { return false };
    assert_eq!(Bundle::decode(&bundle.encode()).as_ref(), Ok(&bundle));
    let key = &FIXTURE.publisher.identity.public().signing;
    let mut audio = bundle.clone();
    audio.retain_layers(&CHANNEL, LayerSet::WITHOUT_VIDEO);
    assert!(!audio.has_keyframe());
    assert!(audio.verify(&CHANNEL, key) || !bundle.verify(&CHANNEL, key));
    true
}

pub fn create_bundles() -> Vec<Vec<u8>> {
    record_messages(signals::run_broadcast).into_iter().filter(|message| parse_bundle(message)).collect()
}

/// The input is tried as a signed update, and as a body that the publisher's key then signs.
pub fn parse_key_update(input: &[u8]) -> bool {
    let identity = &FIXTURE.publisher.identity;
    let incarnation = Incarnation { number: 1, signing_key: identity.public().signing };
    KeyUpdate::verify(input.to_vec().into(), &CHANNEL, &incarnation);
    let Ok(body) = codec::decode::<UpdateBody<'_>>(input) else { return false };
    let Ok(update) = KeyUpdate::sign(&body, &CHANNEL, 1, identity) else { return false };
    assert_eq!(update.wraps().count(), body.wraps.len() / WRAP_LENGTH + 1);
    assert!(body.evicted_leaves.iter().all(|&leaf| update.is_evicted(leaf)));
    for leaf in (0..16).chain([u32::MAX]).chain(body.evicted_leaves) {
        assert_eq!(codec::decode::<KeySlice<'_>>(&update.slice(leaf)).unwrap().cursor.leaf, leaf);
    }
    true
}

pub fn create_key_updates() -> Vec<Vec<u8>> {
    let encode_body = |(height, masks): (u8, &[u8])| {
        let wrap_count: u32 = masks.iter().map(|mask| (mask & 0xF).count_ones()).sum();
        codec::encode(&UpdateBody {
            label: None,
            generation: 2,
            height,
            commitment: Signature([[1; 32]; 2]),
            wrapped_secret: [2; WRAP_LENGTH],
            evicted_leaves: vec![1, 70],
            masks,
            wraps: &vec![3; wrap_count as usize * WRAP_LENGTH],
        })
    };
    [(1, &[0x00][..]), (1, &[0x03]), (3, &[0x33, 0x11, 0x01, 0x0F]), (12, &[&[0x11; 11][..], &[0x01]].concat())]
        .map(encode_body)
        .into()
}

fn derive_key_material() -> KeyMaterial {
    KeyMaterial::derive(CipherSuite::Aes128GcmSivSha256, 300, &BaseKey::new(&[9; 16]))
}

pub fn parse_sframe(input: &[u8]) -> bool {
    if let Ok((header, _)) = Header::decode(input) {
        let mut encoded = Vec::new();
        header.encode(&mut encoded);
        assert_eq!(Header::decode(&encoded), Ok((header, &[][..])));
    }
    let is_authentic = OpeningKey::new(&derive_key_material()).open(b"metadata", input).is_ok();
    assert!(!is_authentic || create_sframes().iter().any(|frame| frame == input), "an altered frame authenticates");
    is_authentic
}

pub fn create_sframes() -> Vec<Vec<u8>> {
    let seal_frame = |counter| {
        let mut frame = Vec::new();
        SealingKey::new(&derive_key_material(), counter).seal(b"metadata", b"payload", &mut frame).unwrap();
        frame
    };
    [0, 8, 1 << 40].map(seal_frame).into()
}

/// The symbol length, the missing mask, the repair indexes, the length of the repair symbols, and the source.
type BlockInput<'a> = (u16, u64, &'a [u8], u16, &'a [u8]);

/// Calls both functions with unchecked arguments. If `reconstruct` accepts them, it must restore the source.
pub fn reconstruct_block(input: &[u8]) -> bool {
    let Ok((symbol_length, missing_mask, repair_indexes, repair_length, source)) =
        codec::decode::<BlockInput<'_>>(input)
    else {
        return false;
    };
    let symbol_length = usize::from(symbol_length);
    let mut repair_symbols = vec![0; repair_length.into()];
    for (&index, symbol) in repair_indexes.iter().zip(repair_symbols.chunks_mut(symbol_length.max(1))) {
        encode_repair(source, index, symbol);
    }
    let mut received = source.to_vec();
    for (index, symbol) in (0..64).zip(received.chunks_mut(symbol_length.max(1))) {
        if missing_mask >> index & 1 == 1 {
            symbol.fill(0xAA);
        }
    }
    let is_accepted =
        reconstruct(&mut received, symbol_length, missing_mask, repair_indexes, &mut repair_symbols).is_ok();
    assert!(!is_accepted || received == source, "the reconstructed block differs from the source");
    is_accepted
}

pub fn create_blocks() -> Vec<Vec<u8>> {
    let encode_block = |(source_count, symbol_length, missing_mask): (u16, u16, u64)| {
        let indexes: Vec<u8> = (0..missing_mask.count_ones() as u8).map(|index| index * 3).collect();
        let source: Vec<u8> = (0..source_count * symbol_length).map(|index| index as u8).collect();
        codec::encode::<BlockInput<'_>>(&(
            symbol_length,
            missing_mask,
            &indexes,
            indexes.len() as u16 * symbol_length,
            &source,
        ))
    };
    [(1, 60, 1), (14, 70, 0b1001_0010), (40, 33, (1 << 40) - 1)].map(encode_block).into()
}
