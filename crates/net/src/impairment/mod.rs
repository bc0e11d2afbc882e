//! Seeded, sans-IO emulation of bad links. Real runs and the simulator use the same code.

mod bottleneck;
mod competing_flows;
mod delay_queue;
mod impaired;
mod model;
mod profile;

pub use competing_flows::CompetingStats;
pub use impaired::{Direction, Impaired, Impairment, TrafficStats};
pub use model::{LinkModel, Outcome};
pub use profile::{LinkProfile, ProfileError, QueueKind};
