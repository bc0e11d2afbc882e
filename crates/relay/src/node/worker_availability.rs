//! Limits are per worker, so a full worker's refusal names a sibling that has a free slot.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use blindrelay_transport::RefusalHint;

use super::RelayNode;

/// Which workers of one relay accept more viewers. Clones share their state.
#[derive(Clone)]
pub struct WorkerAvailability(Arc<[AtomicBool]>);

impl WorkerAvailability {
    /// Returns the state of `worker_count` workers, none of which is available yet.
    pub fn new(worker_count: u8) -> Self {
        Self((0..worker_count).map(|_| AtomicBool::new(false)).collect())
    }

    fn is_available(&self, worker_index: u8) -> bool {
        self.0[usize::from(worker_index)].load(Ordering::Relaxed)
    }

    fn set_available(&self, worker_index: u8, is_available: bool) {
        // A store in every turn would invalidate the siblings' cache line.
        if self.is_available(worker_index) != is_available {
            self.0[usize::from(worker_index)].store(is_available, Ordering::Relaxed);
        }
    }
}

impl RelayNode {
    /// Shares `availability`, which must cover `worker_count` workers, with this worker's siblings.
    pub fn set_worker_availability(&mut self, availability: WorkerAvailability) {
        self.worker_availability = availability;
    }

    /// Publishes whether this worker `is_available`, and updates what its refusals state.
    pub(super) fn update_refusal_hint(&mut self, is_available: bool) {
        let own_index = self.config.worker_index;
        self.worker_availability.set_available(own_index, is_available);
        let mut siblings = (own_index + 1..self.config.worker_count).chain(0..own_index);
        let version = self.config.trust.manifest().map_or(0, |manifest| manifest.version);
        self.endpoint.set_refusal_hint(RefusalHint {
            manifest_version: version.try_into().unwrap_or(u32::MAX),
            steering: siblings.find(|index| self.worker_availability.is_available(*index)),
        });
    }
}
