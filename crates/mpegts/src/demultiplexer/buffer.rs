//! The bytes of an elementary stream that are not yet a unit, with the headers of the PES packets that carried them.

use std::collections::VecDeque;

/// The times of a unit, in ticks of 90 kHz.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timestamps {
    /// With the wraps of its 33 bits added.
    pub presentation_ticks: u64,
    /// The presentation time minus the decoding time.
    pub delay_ticks: u64,
}

impl Timestamps {
    /// Returns whether these only restate `previous`. In each PES packet that continues a unit, some multiplexers repeat
    /// its timestamps, and GStreamer states its decoding time as the presentation time.
    fn is_repetition(self, previous: Self) -> bool {
        self == previous
            || (self.delay_ticks == 0 && self.presentation_ticks + previous.delay_ticks == previous.presentation_ticks)
    }
}

/// What a PES packet states about the first unit that starts in it.
#[derive(Clone, Copy, Default)]
pub struct UnitHeader {
    pub timestamps: Option<Timestamps>,
    pub is_random_access: bool,
}

impl UnitHeader {
    fn merge_header(&mut self, later: Self) {
        self.timestamps = later.timestamps.or(self.timestamps);
        self.is_random_access |= later.is_random_access;
    }
}

#[derive(Default)]
pub struct StreamBuffer {
    bytes: Vec<u8>,
    /// The offset of `bytes` in the stream.
    offset: u64,
    /// Each with the offset of its PES packet's payload.
    headers: VecDeque<(u64, UnitHeader)>,
    previous_timestamps: Option<Timestamps>,
}

impl StreamBuffer {
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn start_packet(&mut self, mut header: UnitHeader) {
        header.timestamps.take_if(|timestamps| {
            self.previous_timestamps.replace(*timestamps).is_some_and(|previous| timestamps.is_repetition(previous))
        });
        let offset = self.offset + self.bytes.len() as u64;
        match self.headers.back_mut() {
            Some((last_offset, last_header)) if *last_offset == offset => last_header.merge_header(header),
            _ => self.headers.push_back((offset, header)),
        }
    }

    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    /// Returns whether the payload of a PES packet whose header was not taken starts at `index`.
    pub fn is_packet_start(&self, index: usize) -> bool {
        self.headers.binary_search_by_key(&(self.offset + index as u64), |(offset, _)| *offset).is_ok()
    }

    /// Returns what is stated about the unit that starts at `index`. Later units of its PES packet get nothing.
    pub fn take_header(&mut self, index: usize) -> UnitHeader {
        let mut merged = UnitHeader::default();
        while let Some((_, header)) = self.headers.pop_front_if(|(offset, _)| *offset <= self.offset + index as u64) {
            merged.merge_header(header);
        }
        merged
    }

    /// Removes the first `length` bytes, and the headers of the PES packets that end within them.
    pub fn take_bytes(&mut self, length: usize) -> Vec<u8> {
        self.offset += length as u64;
        while self.headers.get(1).is_some_and(|(offset, _)| *offset <= self.offset) {
            self.headers.pop_front();
        }
        self.bytes.drain(..length).as_slice().to_vec()
    }
}
