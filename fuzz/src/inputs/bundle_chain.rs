//! What a relay without any key can make of a publisher's bundles.

use std::sync::LazyLock;

use blindrelay_proto::bundle::{FrameHeader, Layer, LayerSet, SealedFrame};
use blindrelay_proto::{Bundle, Instant, Track, codec};
use blindrelay_session::{RelaySelector, SelectorRole, StreamMonitor, VideoNeed};
use blindrelay_transport::LinkId;

use crate::fixture::{CHANNEL, FIXTURE};

const BUNDLE_COUNT: u64 = 12;

/// Signed bundles. The renditions start one after another, and each layer skips some bundles.
static BUNDLES: LazyLock<Vec<Bundle<'static>>> = LazyLock::new(|| {
    let mut layers: Vec<Layer> = Vec::new();
    let create_bundle = |sequence: u64| {
        layers.resize(1 + sequence as usize / 3, Layer::default());
        let mut frames = Vec::new();
        for (layer, state) in (0..).zip(&mut layers).filter(|(layer, _)| u64::from(*layer) != sequence % 4) {
            state.frame_count += 1;
            let track = if layer == 0 { Track::Audio } else { Track::Video };
            let header = FrameHeader { layer, ..FrameHeader::new(track, sequence.is_multiple_of(5), sequence) };
            frames.push(SealedFrame { header, ciphertext: b"ciphertext" });
        }
        let mut bundle = Bundle { incarnation: 1, sequence, layers: layers.clone(), frames, ..Bundle::default() };
        layers = bundle.sign(&CHANNEL, &FIXTURE.publisher.identity);
        bundle
    };
    (1..=BUNDLE_COUNT).map(create_bundle).collect()
});

fn is_signed(bundle: &Bundle<'_>) -> bool {
    bundle.verify(&CHANNEL, &FIXTURE.publisher.identity.public().signing)
}

/// Asserts that each layer of `bundle` is the end of what the publisher had sealed at its `sequence`.
fn assert_frames_are_genuine(bundle: &Bundle<'_>) {
    let sealed_frames = || BUNDLES[..bundle.sequence as usize].iter().flat_map(|sealed| &sealed.frames);
    for layer in 0..8 {
        let expected: Vec<_> = sealed_frames().filter(|frame| frame.header.layer == layer).collect();
        let actual: Vec<_> = bundle.frames.iter().filter(|frame| frame.header.layer == layer).collect();
        assert!(expected.ends_with(&actual), "layer {layer} has frames that were not signed");
    }
}

/// The input is a list of encoded bundles, each with the layers that the next hop wants. Those that verify pass through
/// an honest relay's operations, whose results must verify too.
pub fn forward_bundles(input: &[u8]) -> bool {
    let Ok(received) = codec::decode::<Vec<(u8, &[u8])>>(input) else { return false };
    let mut selector = RelaySelector::new(SelectorRole::Viewer, Vec::new());
    let mut monitor = StreamMonitor::new(VideoNeed::AllRenditions);
    let mut previous: Option<Bundle<'_>> = None;
    for (layer_bits, bytes) in received.into_iter().take(16) {
        let Some(mut bundle) = Bundle::decode(bytes).ok().filter(is_signed) else { continue };
        assert_frames_are_genuine(&bundle);
        monitor.record_bundle(Instant::ZERO, LinkId(1), &bundle, &mut selector);
        let layers: LayerSet = (0..8).filter(|layer| layer_bits >> layer & 1 == 1).collect();
        if let Some(mut earlier) = previous.take().filter(|earlier| earlier.sequence < bundle.sequence) {
            bundle.remove_earlier_frames(&CHANNEL, &earlier.get_frame_counts());
            assert!(bundle.frames.iter().all(|frame| frame.header.timestamp_ms > earlier.sequence));
            if earlier.can_merge(&bundle, layers) {
                earlier.merge(bundle, layers);
                bundle = earlier;
            }
        }
        bundle.retain_layers(&CHANNEL, layers);
        assert!(
            Bundle::decode(&bundle.encode()).is_ok_and(|copy| is_signed(&copy)),
            "an honest relay broke a signature"
        );
        assert_frames_are_genuine(&bundle);
        previous = Some(bundle);
    }
    previous.is_some()
}

/// Returns runs of three bundles that are each merged from one to three, and that overlap if merged.
pub fn create_chains() -> Vec<Vec<u8>> {
    let merge_bundles = |parts: &[Bundle<'static>]| {
        let mut merged = parts[0].clone();
        parts[1..].iter().for_each(|next| merged.merge(next.clone(), LayerSet::ALL));
        merged.encode()
    };
    let mut chains = Vec::new();
    for part_count in 1..=3 {
        let encodings: Vec<_> = BUNDLES.windows(part_count).map(merge_bundles).collect();
        for run in encodings.windows(3) {
            chains.push(codec::encode(&run.iter().map(|bytes| (u8::MAX, &bytes[..])).collect::<Vec<_>>()));
        }
    }
    chains
}
