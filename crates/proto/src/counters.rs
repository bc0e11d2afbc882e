//! Event counts by reason, for dropped input and refused requests (I9).

use std::collections::BTreeMap;

/// Counts by reason. A reason is a static `snake_case` label, so the table is bounded and holds no user data.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counters(BTreeMap<&'static str, u64>);

impl Counters {
    /// Adds one to the count of `reason`.
    pub fn increment(&mut self, reason: impl Into<&'static str>) {
        self.add(reason, 1);
    }

    /// Adds `count` to the count of `reason`.
    pub fn add(&mut self, reason: impl Into<&'static str>, count: u64) {
        *self.0.entry(reason.into()).or_default() += count;
    }

    /// Adds every count of `other`.
    pub fn merge(&mut self, other: &Self) {
        other.iter().for_each(|(reason, count)| self.add(reason, count));
    }

    /// Returns the count of `reason`.
    pub fn get(&self, reason: &str) -> u64 {
        self.0.get(reason).copied().unwrap_or(0)
    }

    /// Iterates over the counts, ordered by reason.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> + '_ {
        self.0.iter().map(|(reason, count)| (*reason, *count))
    }
}
