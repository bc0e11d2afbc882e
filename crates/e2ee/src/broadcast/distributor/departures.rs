//! The leaves of viewers that only left. They are still subscribers, so their keys need no prompt replacement.
//!
//! A record stays until its leaf is evicted, because a removal or an expiry must still find it (P3). Evicting neighbors
//! together shares most of their paths, and the joiners that take those leaves share them too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindrelay_proto::key_update::NodeName;
use blindrelay_proto::{Serial, SubscriberId, UnixTime, VerifyingKey};

use super::handshake::VerifiedTicket;

/// Leaves are evicted this many at a time. Fewer than that always stay.
const BATCH_LENGTH: usize = 64;
/// At most one leaf stays for this many sessions, besides a batch.
const SESSIONS_PER_DEPARTURE: usize = 4;
/// A leaf's key opens the recorded updates of its session, so it stays in memory no longer than this.
const MAX_RETENTION: Duration = Duration::from_secs(600);

struct Departure {
    leaf: u32,
    subscriber: SubscriberId,
    serial: Serial,
    issuer: VerifyingKey,
    /// The ticket's expiry, or the end of `MAX_RETENTION`.
    deadline: UnixTime,
}

/// Each `take_` method returns the IDs of leaves that the caller must evict.
#[derive(Default)]
pub struct Departures {
    by_index: BTreeMap<u32, Departure>,
    by_subscriber: BTreeSet<(SubscriberId, u32)>,
    by_deadline: BTreeSet<(UnixTime, u32)>,
    /// Where the next batch starts.
    next_index: u32,
}

impl Departures {
    pub fn insert(&mut self, wall: UnixTime, leaf: u32, ticket: &VerifiedTicket) {
        let VerifiedTicket { subscriber, serial, issuer, expiry, .. } = *ticket;
        let (index, deadline) = (NodeName::on_path(leaf, 0).index, expiry.min(wall + MAX_RETENTION));
        self.by_index.insert(index, Departure { leaf, subscriber, serial, issuer, deadline });
        self.by_subscriber.insert((subscriber, index));
        self.by_deadline.insert((deadline, index));
    }

    fn take_leaves(&mut self, indices: Vec<u32>) -> Vec<u32> {
        let take_leaf = |index| {
            let departure = self.by_index.remove(&index)?;
            self.by_subscriber.remove(&(departure.subscriber, index));
            self.by_deadline.remove(&(departure.deadline, index));
            Some(departure.leaf)
        };
        indices.into_iter().filter_map(take_leaf).collect()
    }

    /// Takes the leaves whose tickets the revocation of `serial` voids.
    pub fn take_revoked(&mut self, subscriber: SubscriberId, serial: Serial) -> Vec<u32> {
        let indices = self.by_subscriber.range((subscriber, 0)..=(subscriber, u32::MAX)).map(|(_, index)| *index);
        self.take_leaves(indices.filter(|index| self.by_index[index].serial <= serial).collect())
    }

    /// Takes the leaves whose tickets have an issuer for which `is_revoked` holds.
    pub fn take_issued(&mut self, is_revoked: impl Fn(&VerifyingKey) -> bool) -> Vec<u32> {
        let departures = self.by_index.iter().filter(|(_, departure)| is_revoked(&departure.issuer));
        self.take_leaves(departures.map(|(index, _)| *index).collect())
    }

    /// Takes the leaves whose deadline has passed, and the next batch if too many stay for `session_count`.
    pub fn take_due(&mut self, wall: UnixTime, session_count: usize) -> Vec<u32> {
        let mut indices = Vec::from_iter(self.by_deadline.range(..=(wall, u32::MAX)).map(|(_, index)| *index));
        if self.by_index.len() >= session_count / SESSIONS_PER_DEPARTURE + BATCH_LENGTH {
            let cycle = self.by_index.range(self.next_index..).chain(self.by_index.range(..self.next_index));
            indices.extend(cycle.take(BATCH_LENGTH).map(|(index, _)| *index));
            self.next_index = indices.last().map_or(0, |index| index + 1);
        }
        self.take_leaves(indices)
    }
}
