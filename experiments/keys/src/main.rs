//! The alternatives to the key tree and to signed bundles. `journal/key-distribution.md` has the results, beside
//! those of the `key_scale` example of `blindrelay-e2ee`.

use std::hint::black_box;
use std::time::{Duration, Instant};

use blindrelay_e2ee::audit::{unwrap_key, wrap_key};
use blindrelay_proto::bundle::{FrameHeader, Layer, SealedFrame};
use blindrelay_proto::{Bundle, Entropy, Identity, StreamId, Track};

const STREAM: StreamId = StreamId([1; 16]);
const GENERATIONS_PER_SECOND: f64 = 2.5;
const REPEAT_COUNT: usize = 9;

/// Returns the result of `operation` and the median of its durations.
fn measure_median<T>(mut operation: impl FnMut() -> T) -> (T, Duration) {
    let mut durations = [(); REPEAT_COUNT].map(|()| {
        let start = Instant::now();
        black_box(operation());
        start.elapsed()
    });
    durations.sort_unstable();
    (operation(), durations[REPEAT_COUNT / 2])
}

/// Wraps each generation secret under every viewer's leaf key, and signs the list.
fn measure_pairwise_wrapping(viewer_count: usize, identity: &Identity, entropy: &mut Entropy) {
    let leaf_keys: Vec<[u8; 16]> = (0..viewer_count).map(|_| entropy.generate_array()).collect();
    let secret = entropy.generate_array();
    let (wraps, duration) = measure_median(|| {
        let wraps: Vec<_> = leaf_keys.iter().map(|leaf_key| wrap_key(leaf_key, &secret)).collect();
        black_box(identity.sign("pairwise update", &[wraps.as_flattened()]));
        wraps
    });
    assert_eq!(unwrap_key(&leaf_keys[viewer_count / 2], &wraps[viewer_count / 2]).as_deref(), Some(&secret));
    println!(
        "pairwise, {viewer_count} viewers: {duration:.1?} a generation, {:.3} cores, {:.0} kbit/s",
        duration.as_secs_f64() * GENERATIONS_PER_SECOND,
        wraps.as_flattened().len() as f64 * GENERATIONS_PER_SECOND * 8.0 / 1000.0,
    );
}

/// Signs and verifies one second of 32 kbit/s audio and 1.2 Mbit/s video, in bundles of `interval_ms`.
/// Without an interval, each frame is a bundle of its own.
fn measure_signatures(interval_ms: Option<u64>, identity: &Identity) {
    let ciphertext = [0; 5000];
    let audio = (0..50).map(|index| (index * 20, Track::Audio, 80));
    let mut frames: Vec<_> = audio.chain((0..30).map(|index| (index * 1000 / 30, Track::Video, 5000))).collect();
    frames.sort_unstable();
    let (bundles, signing_time) = measure_median(|| {
        let groups = frames.chunk_by(|a, b| interval_ms.is_some_and(|interval| a.0 / interval == b.0 / interval));
        let encode_group = |(sequence, group): (u64, &[(u64, Track, usize)])| {
            let frames = group.iter().map(|&(timestamp_ms, track, length)| SealedFrame {
                header: FrameHeader::new(track, false, timestamp_ms),
                ciphertext: &ciphertext[..length],
            });
            let layers = vec![Layer::default(); 2];
            let mut bundle = Bundle { incarnation: 1, sequence, layers, frames: frames.collect(), ..Bundle::default() };
            bundle.sign(&STREAM, identity);
            bundle.encode()
        };
        (1..).zip(groups).map(encode_group).collect::<Vec<_>>()
    });
    let (is_valid, verifying_time) = measure_median(|| {
        let key = &identity.public().signing;
        bundles.iter().all(|bytes| Bundle::decode(bytes).is_ok_and(|bundle| bundle.verify(&STREAM, key)))
    });
    assert!(is_valid);
    let overhead = bundles.iter().map(Vec::len).sum::<usize>() - frames.iter().map(|frame| frame.2).sum::<usize>();
    println!(
        "{} signatures/s: signing {signing_time:.2?}/s, verifying {verifying_time:.2?}/s, overhead {:.1} kbit/s",
        bundles.len(),
        overhead as f64 * 8.0 / 1000.0,
    );
}

fn main() {
    let mut entropy = Entropy::from_system();
    let identity = Identity::generate(&mut entropy);
    for viewer_count in [40_000, 1_000_000] {
        measure_pairwise_wrapping(viewer_count, &identity, &mut entropy);
    }
    for interval_ms in [None, Some(40), Some(100)] {
        measure_signatures(interval_ms, &identity);
    }
}
