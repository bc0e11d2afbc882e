//! Group commit: one storage write is in flight, and everything that changes meanwhile goes into the next.

use std::mem::take;
use std::time::Duration;

use blindrelay_proto::Instant;

use crate::storage::Records;

/// The delay before a failed storage write is repeated.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A storage write that takes this long is reported as stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Group<W> {
    records: Records,
    waiters: Vec<W>,
}

impl<W> Default for Group<W> {
    fn default() -> Self {
        Self { records: Records::default(), waiters: Vec::new() }
    }
}

/// Tracks the changes that are not durable yet, and the waiters of type `W` that depend on them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct GroupCommit<W> {
    next: Group<W>,
    in_flight: Option<Group<W>>,
    /// When the write in flight began.
    write_time: Instant,
    released: Vec<W>,
    /// Set from a failure until the next success.
    retry_time: Option<Instant>,
}

impl<W> GroupCommit<W> {
    pub fn new() -> Self {
        Self {
            next: Group::default(),
            in_flight: None,
            write_time: Instant::ZERO,
            released: Vec::new(),
            retry_time: None,
        }
    }

    /// Returns the records of the next write, for the caller to add to.
    pub fn records_mut(&mut self) -> &mut Records {
        &mut self.next.records
    }

    /// Releases `waiter` once every change so far is durable.
    pub fn add_waiter(&mut self, waiter: W) {
        match &mut self.in_flight {
            _ if !self.next.records.is_empty() => self.next.waiters.push(waiter),
            Some(group) => group.waiters.push(waiter),
            None => self.released.push(waiter),
        }
    }

    /// Returns the index from which the log's entries are not durable.
    pub fn get_first_unstored_index(&self) -> u64 {
        let groups = self.in_flight.iter().chain([&self.next]);
        groups.filter_map(|group| group.records.entries.keys().next().copied()).min().unwrap_or(u64::MAX)
    }

    pub fn get_in_flight_records(&self) -> Option<&Records> {
        self.in_flight.as_ref().map(|group| &group.records)
    }

    pub fn take_released(&mut self) -> Vec<W> {
        take(&mut self.released)
    }

    pub fn clear_waiters(&mut self) {
        self.released.clear();
        self.in_flight.iter_mut().chain([&mut self.next]).for_each(|group| group.waiters.clear());
    }

    pub fn get_waiter_count(&self) -> usize {
        self.next.waiters.len() + self.in_flight.as_ref().map_or(0, |group| group.waiters.len())
    }

    pub fn has_failed(&self) -> bool {
        self.retry_time.is_some()
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        self.in_flight.is_some() && now >= self.write_time + STALL_TIMEOUT
    }

    /// Returns when [`poll_write`](Self::poll_write) has something to return.
    pub fn poll_timeout(&self) -> Option<Instant> {
        (self.in_flight.is_none() && !self.next.records.is_empty()).then(|| self.retry_time.unwrap_or(Instant::ZERO))
    }

    pub fn poll_write(&mut self, now: Instant) -> Option<Records> {
        self.poll_timeout().filter(|timeout| *timeout <= now)?;
        self.write_time = now;
        Some(self.in_flight.insert(take(&mut self.next)).records.clone())
    }

    pub fn finish_write(&mut self, now: Instant, is_durable: bool) {
        let Some(mut group) = self.in_flight.take() else { return };
        self.retry_time = (!is_durable).then(|| now + RETRY_INTERVAL);
        if is_durable {
            self.released.append(&mut group.waiters);
        } else {
            group.records.append(take(&mut self.next.records));
            group.waiters.append(&mut self.next.waiters);
            self.next = group;
        }
    }
}
