//! The relay: routes, caches and fans out ciphertext. It does not depend on the crates that hold frame keys (I1).
//!
//! A [`RelayNode`] is one worker. Workers share nothing; one that needs a stream subscribes to its sibling.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod admission;
mod broadcast;
mod capacity;
mod line;
mod manifest;
mod node;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "the driver does the I/O")]
pub mod server;
mod signal;
mod stats;
pub mod tree;

pub use node::{EnrollmentState, RelayConfig, RelayNode, WorkerAvailability};
pub use stats::{LinkQuality, RelayStats};

use blindrelay_proto::Now;
use blindrelay_transport::Endpoint;

/// What the handlers of one stream need from their worker.
struct Context<'a> {
    now: Now,
    config: &'a RelayConfig,
    endpoint: &'a mut Endpoint,
    call_load: &'a mut line::CallLoad,
}

impl Context<'_> {
    fn count_drop(&mut self, reason: impl Into<&'static str>) {
        self.endpoint.counters_mut().increment(reason);
    }
}
