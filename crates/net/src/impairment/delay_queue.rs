//! Datagrams in flight on an emulated link.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::net::SocketAddr;

use blindrelay_proto::Instant;
use blindrelay_proto::node::MAX_DATAGRAM_LENGTH;

/// The most datagrams in one queue: 1 Gbit/s for over a second.
const MAX_DATAGRAM_COUNT: usize = 1 << 17;
/// The most idle buffers that a thread keeps.
const MAX_POOL_SIZE: usize = 1 << 14;

thread_local! {
    /// Idle buffers. All queues of a thread share them, so the next one to be used is likely in the CPU cache.
    static POOL: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

struct Entry {
    release_time: Instant,
    peer: SocketAddr,
    datagram: Vec<u8>,
}

/// Datagrams ordered by release time, then by insertion.
#[derive(Default)]
pub(super) struct DelayQueue(VecDeque<Entry>);

impl DelayQueue {
    /// Stores a copy of `datagram`. Returns false if the queue is full.
    pub fn push(&mut self, release_time: Instant, peer: SocketAddr, datagram: &[u8]) -> bool {
        if self.0.len() == MAX_DATAGRAM_COUNT {
            return false;
        }
        let mut buffer = POOL.with_borrow_mut(Vec::pop).unwrap_or_else(|| Vec::with_capacity(MAX_DATAGRAM_LENGTH));
        buffer.extend_from_slice(datagram);
        let entry = Entry { release_time, peer, datagram: buffer };
        if self.0.back().is_none_or(|last| last.release_time <= release_time) {
            self.0.push_back(entry);
        } else {
            self.0.insert(self.0.partition_point(|other| other.release_time <= release_time), entry);
        }
        true
    }

    pub fn get_next_release_time(&self) -> Option<Instant> {
        self.0.front().map(|entry| entry.release_time)
    }

    /// Passes the first datagram to `consume` if it is due at `now`. Returns whether it was.
    pub fn release_next(&mut self, now: Instant, consume: impl FnOnce(SocketAddr, &mut [u8])) -> bool {
        let Some(mut entry) = self.0.pop_front_if(|entry| entry.release_time <= now) else { return false };
        consume(entry.peer, &mut entry.datagram);
        entry.datagram.clear();
        POOL.with_borrow_mut(|pool| {
            if pool.len() < MAX_POOL_SIZE {
                pool.push(entry.datagram);
            }
        });
        true
    }
}
