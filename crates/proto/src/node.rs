//! The calling convention between state machines and their drivers (event loops and the simulator).

use std::net::SocketAddr;

use crate::time::{Instant, Now};

/// The largest UDP payload that any node sends or accepts. It fits an MTU of 1,500 with IPv6.
pub const MAX_DATAGRAM_LENGTH: usize = 1452;
/// The most datagrams in one [`Transmit`], which is the limit of a segmented send on Linux.
pub const MAX_SEGMENT_COUNT: usize = 64;
/// The most bytes in one [`Transmit`], which is the limit of a UDP payload.
const MAX_TRANSMIT_LENGTH: usize = 65_507;
/// An outbox reports that it is full at this size, so that its buffer stays in the CPU cache.
const FULL_LENGTH: usize = 192 * 1024;
/// It also does with this many transmits. Each costs as much as 10 kB, so short ones would keep the driver from receiving.
const FULL_TRANSMIT_COUNT: usize = 64;

/// A state machine behind one UDP socket. It reads no clock and does no I/O.
///
/// A driver repeats these steps:
///
/// 1. Call [`handle_datagram`](Self::handle_datagram) for each received datagram, and any of the node's own methods.
/// 2. Call [`advance`](Self::advance), send the outbox, and drain the node's own event queues.
/// 3. Wait for a datagram or for [`poll_timeout`](Self::poll_timeout), which may be in the past.
pub trait Node {
    /// Processes one datagram from `source`. The node may overwrite it.
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]);

    /// Runs the timers that are due and appends datagrams to `outbox`. It may stop once the outbox is full.
    fn advance(&mut self, now: Now, outbox: &mut Outbox);

    /// Returns when `advance` must run next if no datagram arrives.
    fn poll_timeout(&self) -> Option<Instant>;
}

impl<N: Node> Node for &mut N {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        N::handle_datagram(self, now, source, datagram);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        N::advance(self, now, outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        N::poll_timeout(self)
    }
}

/// Consecutive datagrams for one destination, in the layout of UDP segmentation offload.
#[derive(Clone, Copy, Debug)]
pub struct Transmit<'a> {
    /// Where all the datagrams go.
    pub destination: SocketAddr,
    /// The length of every datagram but the last, which may be shorter.
    pub segment_length: usize,
    /// The concatenated datagrams.
    pub contents: &'a [u8],
}

impl<'a> Transmit<'a> {
    /// Iterates over the individual datagrams.
    pub fn datagrams(&self) -> std::slice::Chunks<'a, u8> {
        self.contents.chunks(self.segment_length)
    }
}

#[derive(Debug)]
struct Entry {
    destination: SocketAddr,
    segment_length: usize,
    start: usize,
    length: usize,
}

impl Entry {
    fn to_transmit<'a>(&self, buffer: &'a [u8]) -> Transmit<'a> {
        let contents = &buffer[self.start..self.start + self.length];
        Transmit { destination: self.destination, segment_length: self.segment_length, contents }
    }
}

/// A reusable buffer of outgoing datagrams, which groups them into as few [`Transmit`]s as their order allows.
#[derive(Debug, Default)]
pub struct Outbox {
    /// Initialized storage, of which `length` bytes are in use.
    buffer: Vec<u8>,
    length: usize,
    entries: Vec<Entry>,
    is_separating: bool,
}

impl Outbox {
    /// While `is_separating`, each new datagram starts a transmit. A traffic shaper can pass a whole transmit at once.
    pub fn set_separating(&mut self, is_separating: bool) {
        self.is_separating = is_separating;
    }

    /// Appends a datagram of `length` bytes (1 to [`MAX_DATAGRAM_LENGTH`]) and returns it for the caller to fill.
    /// The slice holds stale bytes, so the caller must overwrite all of it.
    pub fn append(&mut self, destination: SocketAddr, length: usize) -> &mut [u8] {
        assert!((1..=MAX_DATAGRAM_LENGTH).contains(&length), "datagram length {length} is out of range");
        let start = self.length;
        match self.entries.last_mut() {
            Some(entry)
                if entry.destination == destination
                    && !self.is_separating
                    && length <= entry.segment_length
                    && entry.length.is_multiple_of(entry.segment_length)
                    && entry.length < entry.segment_length * MAX_SEGMENT_COUNT
                    && entry.length + length <= MAX_TRANSMIT_LENGTH =>
            {
                entry.length += length;
            }
            _ => self.entries.push(Entry { destination, segment_length: length, start, length }),
        }
        self.length += length;
        if self.buffer.len() < self.length {
            self.buffer.resize(self.length, 0);
        }
        &mut self.buffer[start..self.length]
    }

    /// Returns the last `length` appended bytes, so that several datagrams can be sealed at once.
    pub fn get_tail_mut(&mut self, length: usize) -> &mut [u8] {
        &mut self.buffer[self.length - length..self.length]
    }

    /// Appends a copy of `datagram`.
    pub fn push(&mut self, destination: SocketAddr, datagram: &[u8]) {
        self.append(destination, datagram.len()).copy_from_slice(datagram);
    }

    /// Iterates over the transmits in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Transmit<'_>> {
        self.entries.iter().map(|entry| entry.to_transmit(&self.buffer))
    }

    /// Visits the transmits in order and removes those for which `is_kept` returns false. Copies no datagram.
    pub fn retain(&mut self, mut is_kept: impl FnMut(Transmit<'_>) -> bool) {
        self.entries.retain(|entry| is_kept(entry.to_transmit(&self.buffer)));
        self.length = self.entries.last().map_or(0, |entry| entry.start + entry.length);
    }

    /// Returns whether there is nothing to send.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns whether the driver should send the contents before more is appended.
    pub fn is_full(&self) -> bool {
        self.length >= FULL_LENGTH || self.entries.len() >= FULL_TRANSMIT_COUNT
    }

    /// Removes all datagrams and keeps the storage.
    pub fn clear(&mut self) {
        self.length = 0;
        self.entries.clear();
    }
}
