//! What the workers of a relay share: the use of its configured limits, and which of them accept viewers.
//!
//! CPU time is per worker, so a busy worker's refusal names a sibling that has room.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use blindrelay_session::message::FULL_RETRY_AFTER_MS;
use blindrelay_transport::{EgressDemands, RefusalHint};

use super::RelayNode;

/// Which workers of one relay accept more viewers. Clones share their state.
#[derive(Clone)]
pub struct WorkerAvailability {
    flags: Arc<[AtomicBool]>,
    viewer_count: Arc<AtomicUsize>,
    egress_demands: EgressDemands,
}

impl WorkerAvailability {
    /// Returns the state of `worker_count` workers, none of which is available yet.
    pub fn new(worker_count: u8) -> Self {
        Self {
            flags: (0..worker_count).map(|_| AtomicBool::new(false)).collect(),
            viewer_count: Arc::default(),
            egress_demands: EgressDemands::new(worker_count),
        }
    }

    /// Returns the viewers of all workers.
    pub(super) fn get_viewer_count(&self) -> usize {
        self.viewer_count.load(Ordering::Relaxed)
    }

    /// Counts one more viewer unless the relay has `max_viewer_count`, and returns whether it did.
    pub(super) fn acquire_viewer_slot(&self, max_viewer_count: usize) -> bool {
        let increment = |count| (count < max_viewer_count).then_some(count + 1);
        self.viewer_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment).is_ok()
    }

    pub(super) fn release_viewer_slot(&self) {
        self.viewer_count.fetch_sub(1, Ordering::Relaxed);
    }

    fn is_available(&self, worker_index: u8) -> bool {
        self.flags[usize::from(worker_index)].load(Ordering::Relaxed)
    }

    fn set_available(&self, worker_index: u8, is_available: bool) {
        // A store in every turn would invalidate the siblings' cache line.
        if self.is_available(worker_index) != is_available {
            self.flags[usize::from(worker_index)].store(is_available, Ordering::Relaxed);
        }
    }
}

impl RelayNode {
    /// Shares `availability`, which must cover `worker_count` workers, with this worker's siblings. Call it once,
    /// before the worker runs.
    pub fn set_worker_availability(&mut self, availability: WorkerAvailability) {
        self.endpoint.share_egress_limit(availability.egress_demands.clone(), self.config.local_address);
        self.worker_availability = availability;
    }

    /// Returns whether this worker has room for another viewer.
    pub fn accepts_viewers(&self) -> bool {
        self.worker_availability.is_available(self.config.worker_index)
    }

    pub(super) fn update_sibling_viewer_count(&mut self) {
        self.capacity.sibling_viewer_count = self.worker_availability.get_viewer_count() - self.viewer_count;
    }

    /// Publishes whether this worker `is_available`, and updates what its refusals state.
    pub(super) fn update_refusal_hint(&mut self, is_available: bool) {
        let own_index = self.config.worker_index;
        self.worker_availability.set_available(own_index, is_available);
        let has_free_slot = self.worker_availability.get_viewer_count() < self.config.max_viewer_count;
        let mut siblings = (own_index + 1..self.config.worker_count).chain(0..own_index);
        let version = self.config.trust.manifest().map_or(0, |manifest| manifest.version);
        let steering = siblings.find(|index| has_free_slot && self.worker_availability.is_available(*index));
        self.endpoint.set_refusal_hint(RefusalHint {
            manifest_version: version.try_into().unwrap_or(u32::MAX),
            steering,
            retry_after_ms: if steering.is_some() { 0 } else { FULL_RETRY_AFTER_MS },
        });
    }
}
