//! Seeded, sans-IO emulation of bad links. Real runs and the simulator use the same code.

mod delay_queue;
mod impaired;
mod model;

pub use impaired::{Direction, Impaired, Impairment, TrafficStats};
pub use model::{LinkModel, LinkProfile, Outcome, ProfileError};
