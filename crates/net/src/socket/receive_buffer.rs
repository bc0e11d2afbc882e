//! One batch of received datagrams.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::SystemTime;

use super::{MAX_DATAGRAM_LENGTH, MAX_MESSAGE_LENGTH, RECEIVE_BATCH_SIZE, Socket, normalize_address};

/// One datagram, or several that receive offload has merged.
pub(super) struct Message {
    pub timestamp: Option<SystemTime>,
    pub source: SocketAddr,
    /// Its bytes in `ReceiveBuffer::storage`.
    pub range: Range<usize>,
    pub segment_length: usize,
}

/// Storage for [`Socket::receive`]. All sockets of a thread can share one.
pub struct ReceiveBuffer {
    pub(super) storage: Box<[u8]>,
    pub(super) messages: Vec<Message>,
}

impl Default for ReceiveBuffer {
    fn default() -> Self {
        Self { storage: vec![0; RECEIVE_BATCH_SIZE * MAX_MESSAGE_LENGTH].into(), messages: Vec::new() }
    }
}

impl ReceiveBuffer {
    /// Iterates over the datagrams of the latest [`Socket::fill_buffer`].
    pub fn iterate_datagrams(&self) -> impl Iterator<Item = &[u8]> {
        self.messages.iter().flat_map(|message| self.storage[message.range.clone()].chunks(message.segment_length))
    }

    /// Passes each of them to `handle_datagram`, with its timestamp and source.
    pub fn visit_datagrams(&mut self, mut handle_datagram: impl FnMut(Option<SystemTime>, SocketAddr, &mut [u8])) {
        for Message { timestamp, source, range, segment_length } in self.messages.drain(..) {
            self.storage[range]
                .chunks_mut(segment_length)
                .for_each(|datagram| handle_datagram(timestamp, source, datagram));
        }
    }
}

impl Socket {
    /// Adds `message` to `buffer`, unless its datagrams have an invalid length.
    pub(super) fn accept_message(&mut self, buffer: &mut ReceiveBuffer, message: Message) {
        if message.range.is_empty() || !(1..=MAX_DATAGRAM_LENGTH).contains(&message.segment_length) {
            return self.counters.increment("socket_bad_length");
        }
        buffer.messages.push(Message { source: normalize_address(message.source), ..message });
    }
}
