//! The kernel's randomness, mixed with the clocks.

use std::sync::LazyLock;
use std::time::{Duration, Instant, UNIX_EPOCH};

use zeroize::Zeroizing;

use super::derive_hkdf;
use crate::HashAlgorithm;

/// The longest output of HKDF-SHA-256.
const MAX_CHUNK_LENGTH: usize = 255 * 32;

/// Fills `destination` with random bytes. No state is kept in the process, so a memory snapshot holds none.
///
/// A restored virtual machine whose kernel has not reseeded repeats the kernel's bytes, and then differs by its clocks.
pub fn fill_random(destination: &mut [u8]) {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    for chunk in destination.chunks_mut(MAX_CHUNK_LENGTH) {
        let mut seed = Zeroizing::new([0; 32]);
        getrandom::fill(&mut *seed).expect("the operating system supplies randomness");
        expand_seed(&seed, [ORIGIN.elapsed(), UNIX_EPOCH.elapsed().unwrap_or_default()], chunk);
    }
}

fn expand_seed(seed: &[u8; 32], clock_readings: [Duration; 2], output: &mut [u8]) {
    let [monotonic, wall] = clock_readings.map(|reading| reading.as_nanos().to_be_bytes());
    derive_hkdf(HashAlgorithm::Sha256, seed, &[&monotonic, &wall], output);
}

#[test]
fn output_depends_on_the_seed_and_on_each_clock() {
    let outputs = [(0, [0, 0]), (1, [0, 0]), (0, [1, 0]), (0, [0, 1])].map(|(seed_byte, readings_ns)| {
        let mut output = [0; 16];
        expand_seed(&[seed_byte; 32], readings_ns.map(Duration::from_nanos), &mut output);
        output
    });
    assert_eq!(std::collections::BTreeSet::from(outputs).len(), outputs.len());
}
