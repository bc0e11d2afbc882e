use super::*;
use crate::Entropy;

const STREAM: StreamId = StreamId([3; 16]);
const CIPHERTEXTS: [[u8; 4]; 6] = [[0; 4], [1; 4], [2; 4], [3; 4], [4; 4], [5; 4]];

/// Returns the signer's key and six bundles. Bundle `index` has one frame in each of the layers up to `index / 2 + 1`.
fn create_bundles() -> (VerifyingKey, Vec<Bundle<'static>>) {
    let identity = Identity::generate(&mut Entropy::from_seed(1));
    let mut layers = Vec::new();
    let create_bundle = |(index, ciphertext): (u8, &'static [u8; 4])| {
        layers.resize(usize::from(index / 2 + 2), Layer::default());
        layers.iter_mut().for_each(|layer| layer.frame_count += 1);
        let create_frame = |layer| {
            let track = if layer == 0 { Track::Audio } else { Track::Video };
            SealedFrame { header: FrameHeader { layer, ..FrameHeader::new(track, false, index.into()) }, ciphertext }
        };
        let frames = (0..layers.len() as u8).map(create_frame).collect();
        let mut bundle = Bundle { sequence: u64::from(index) + 1, layers: layers.clone(), frames, ..Bundle::default() };
        layers = bundle.sign(&STREAM, &identity);
        bundle
    };
    let bundles = (0..).zip(&CIPHERTEXTS).map(create_bundle).collect();
    (identity.public().signing, bundles)
}

fn merge_all(bundles: &[Bundle<'static>], layers: LayerSet) -> Bundle<'static> {
    let mut merged = bundles[0].clone();
    for next in &bundles[1..] {
        assert!(merged.can_merge(next, layers));
        merged.merge(next.clone(), layers);
    }
    merged.retain_layers(&STREAM, layers);
    merged
}

#[test]
fn every_range_and_rendition_merges_under_the_newest_signature() {
    let (key, bundles) = create_bundles();
    for layers in (0..4).map(LayerSet::with_rendition).chain([LayerSet::ALL]) {
        for (start, end) in (0..6).flat_map(|start| (start + 1..=6).map(move |end| (start, end))) {
            let bytes = merge_all(&bundles[start..end], layers).encode();
            let merged = Bundle::decode(&bytes).unwrap();
            assert!(merged.verify(&STREAM, &key), "{layers:?} of {start}..{end}");
            let frames = bundles[start..end].iter().flat_map(|bundle| bundle.frames.clone());
            assert_eq!(merged.frames, frames.filter(|frame| layers.contains(frame.header.layer)).collect::<Vec<_>>());
            assert_eq!((merged.get_first_sequence(), merged.sequence), (start as u64 + 1, end as u64));
        }
    }
}

#[test]
fn no_altered_bit_verifies_except_in_merged_count() {
    let (key, bundles) = create_bundles();
    let original = merge_all(&bundles[1..5], LayerSet::with_rendition(2));
    let bytes = original.encode();
    for bit_index in 0..bytes.len() * 8 {
        let mut altered = bytes.clone();
        altered[bit_index / 8] ^= 1 << (bit_index % 8);
        if let Some(bundle) = Bundle::decode(&altered).ok().filter(|bundle| bundle.verify(&STREAM, &key)) {
            assert_eq!(Bundle { merged_count: original.merged_count, ..bundle }, original, "bit {bit_index}");
        }
    }
}

#[test]
fn frames_cannot_be_removed_repeated_or_added_outside_the_layers() {
    let (key, bundles) = create_bundles();
    let original = merge_all(&bundles[..2], LayerSet::ALL);
    for index in 0..original.frames.len() {
        let mut shorter = original.clone();
        shorter.frames.remove(index);
        let mut longer = original.clone();
        longer.frames.insert(index, original.frames[index]);
        assert!(!shorter.verify(&STREAM, &key) && !longer.verify(&STREAM, &key), "frame {index}");
    }
    let mut extended = original;
    extended.frames.push(bundles[5].frames[3]);
    assert!(!extended.verify(&STREAM, &key));
}

#[test]
fn bundles_do_not_merge_across_missing_frames() {
    let (_, mut bundles) = create_bundles();
    assert!(!bundles[0].can_merge(&bundles[2], LayerSet::WITHOUT_VIDEO));
    bundles[1].retain_layers(&STREAM, LayerSet::WITHOUT_VIDEO);
    assert!(!bundles[0].can_merge(&bundles[1], LayerSet::ALL));
    assert!(bundles[0].can_merge(&bundles[1], LayerSet::WITHOUT_VIDEO));
}

#[test]
fn each_valid_frame_header_has_exactly_one_encoding() {
    let headers = (0..=u8::MAX).filter_map(|flags| Some((flags, FrameHeader::try_from((flags, 0)).ok()?)));
    for (flags, header) in headers.clone() {
        assert_eq!(<(u8, u64)>::from(header), (flags, 0));
        assert!(header.picture_offset < header.layer.max(1));
    }
    // Audio, data and each rendition with each of its offsets, as a keyframe or not.
    assert_eq!(headers.count(), 2 * (2 + (1..MAX_LAYER_COUNT).sum::<usize>()));
}
