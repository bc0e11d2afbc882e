//! The source of randomness that a driver gives to a state machine.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;

/// Random bytes: from the operating system in production, from a seed in the simulator.
///
/// It is not `Clone`, because two copies of a seeded source would produce the same keys (I2).
pub struct Entropy(Option<Box<ChaCha12Rng>>);

impl Entropy {
    /// Returns a source that is seeded by the operating system.
    pub fn from_system() -> Self {
        Self(None)
    }

    /// Returns a reproducible source. Its output is predictable, so only simulations and tests may take keys from it.
    pub fn from_seed(seed: u64) -> Self {
        Self(Some(Box::new(ChaCha12Rng::seed_from_u64(seed))))
    }

    /// Returns an independent source of the same kind.
    pub fn fork(&mut self) -> Self {
        Self(self.0.as_mut().map(|generator| Box::new(ChaCha12Rng::from_rng(generator))))
    }

    /// Fills `destination` with random bytes.
    pub fn fill(&mut self, destination: &mut [u8]) {
        match &mut self.0 {
            Some(generator) => generator.fill_bytes(destination),
            None => blindrelay_crypto::fill_random(destination),
        }
    }

    /// Returns `N` random bytes.
    pub fn generate_array<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.fill(&mut bytes);
        bytes
    }

    /// Returns a random integer.
    pub fn generate_u64(&mut self) -> u64 {
        u64::from_le_bytes(self.generate_array())
    }

    /// Shuffles `items`. The order is not secret.
    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        rand::seq::SliceRandom::shuffle(items, &mut ChaCha12Rng::seed_from_u64(self.generate_u64()));
    }
}
