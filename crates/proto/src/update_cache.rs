//! The recent key updates that a publisher or relay keeps for peers that subscribe or resume.

use std::collections::VecDeque;
use std::time::Duration;

use crate::key_update::KeyUpdate;
use crate::time::Instant;

/// An update is kept this long after the insertion of its successor. Until then its generation seals frames, so its
/// own age says nothing about whether a viewer needs it.
const UPDATE_RETENTION: Duration = Duration::from_secs(10);
const MAX_UPDATE_COUNT: usize = 128;

/// The recent key updates of one incarnation.
#[derive(Default)]
pub struct UpdateCache {
    /// By generation, each with its insertion time.
    updates: VecDeque<(Instant, KeyUpdate)>,
}

impl UpdateCache {
    /// Caches `update` and removes the expired ones, if `update` is the newest. Returns whether it was cached.
    pub fn insert_update(&mut self, now: Instant, update: KeyUpdate) -> bool {
        let is_new = update.generation() >= self.get_next_generation();
        if is_new {
            while self.updates.len() == MAX_UPDATE_COUNT
                || self.updates.get(1).is_some_and(|(insertion, _)| *insertion + UPDATE_RETENTION < now)
            {
                self.updates.pop_front();
            }
            self.updates.push_back((now, update));
        }
        is_new
    }

    /// Iterates over the cached updates from `generation` on.
    pub fn iterate_updates(&self, generation: u64) -> impl Iterator<Item = &KeyUpdate> {
        self.updates
            .range(self.updates.partition_point(|(_, update)| update.generation() < generation)..)
            .map(|(_, update)| update)
    }

    /// Returns the generation after the newest cached one, or 0 if the cache is empty.
    pub fn get_next_generation(&self) -> u64 {
        self.updates.back().map_or(0, |(_, update)| update.generation().saturating_add(1))
    }
}
