//! An administrator's listing of the subscribers who may hold a ticket, according to any node of a majority.

use std::collections::BTreeSet;

use blindrelay_proto::{Instant, StreamId, SubscriberId};

use super::quorum::{SlotSet, get_majority};

pub struct Listing {
    pub channel: StreamId,
    /// The listing fails at this time unless it makes progress.
    pub deadline: Instant,
    /// The nodes whose last page has arrived.
    finished: SlotSet,
    subscribers: BTreeSet<SubscriberId>,
}

impl Listing {
    pub fn new(channel: StreamId, deadline: Instant) -> Self {
        Self { channel, deadline, finished: SlotSet::default(), subscribers: BTreeSet::new() }
    }

    pub fn add_page(&mut self, slot: usize, subscribers: Vec<SubscriberId>, is_last: bool) {
        self.subscribers.extend(subscribers);
        if is_last {
            self.finished.set(slot, true);
        }
    }

    pub fn is_complete(&self, node_count: usize) -> bool {
        self.finished.len() >= get_majority(node_count)
    }

    pub fn into_subscribers(self) -> Vec<SubscriberId> {
        self.subscribers.into_iter().collect()
    }
}
