//! The subscribers that a publisher has asked about, and whose revocations it therefore needs.

use std::collections::BTreeMap;
use std::ops::Range;

use blindrelay_proto::{Serial, SubscriberId};

use crate::message::{Lookups, Prefix, Revocation};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Lookup {
    number: u64,
    /// The highest serial of the subscriber's tickets that the publisher has asked about.
    serial: Serial,
}

/// Numbers lookups consecutively, and discards a subscriber once all of its tickets are revoked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LookupLog {
    subscribers: BTreeMap<SubscriberId, Lookup>,
    prefixes: BTreeMap<u64, Prefix>,
    next_number: u64,
}

impl LookupLog {
    pub fn next_number(&self) -> u64 {
        self.next_number
    }

    pub fn get_subscriber_count(&self) -> usize {
        self.subscribers.len()
    }

    /// Returns the number of the lookup of `subscriber`, which is added if there is none.
    pub fn insert_ticket(&mut self, subscriber: SubscriberId, serial: Serial) -> u64 {
        let lookup = self.subscribers.entry(subscriber).or_insert(Lookup { number: self.next_number, serial });
        lookup.serial = lookup.serial.max(serial);
        if lookup.number == self.next_number {
            self.prefixes.insert(lookup.number, Prefix::from(&subscriber));
            self.next_number += 1;
        }
        lookup.number
    }

    /// Discards the subscribers whose tickets `revocations` void, unless their lookup has a number from `ready_count` on.
    pub fn remove_revoked(&mut self, revocations: &[Revocation], ready_count: u64) {
        for (subscriber, revoked_serial) in revocations {
            if let Some(&Lookup { number, serial }) = self.subscribers.get(subscriber)
                && serial <= *revoked_serial
                && number < ready_count
            {
                self.subscribers.remove(subscriber);
                self.prefixes.remove(&number);
            }
        }
    }

    /// Leaves the numbers below `next_number` to claims.
    pub fn skip_numbers(&mut self, next_number: u64) {
        self.next_number = next_number;
    }

    /// Returns the lookups with the first of `numbers`, with up to `max_count` prefixes.
    pub fn read_lookups(&self, numbers: Range<u64>, max_count: usize) -> Lookups {
        let mut remaining = self.prefixes.range(numbers.clone());
        let prefixes = remaining.by_ref().take(max_count).map(|(_, prefix)| *prefix).collect();
        Lookups { start: numbers.start, end: remaining.next().map_or(numbers.end, |(number, _)| *number), prefixes }
    }
}
