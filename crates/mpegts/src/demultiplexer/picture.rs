//! Divides a video stream into pictures at its start codes. A picture may span PES packets, or share one with others.

use super::buffer::{StreamBuffer, UnitHeader};
use super::pes::EndHint;
use crate::VideoCodec;
use crate::start_code::{START_CODE, find_start_code};
use crate::video::{Role, classify_start_code, get_unit_start};

/// Stuffing ends a picture in a PES packet of unknown length once this many hints were right.
const MIN_CONFIRMED_HINT_COUNT: u32 = 30;

pub struct CodedPicture {
    pub header: UnitHeader,
    pub payload: Vec<u8>,
    /// Whether the start of the picture is missing.
    pub is_fragment: bool,
}

/// What is known of the picture at the start of the buffer. Each index is that of a start code.
#[derive(Default)]
struct OpenPicture {
    has_start_code: bool,
    is_fragment: bool,
    start_index: Option<usize>,
    first_slice_index: Option<usize>,
    /// The first header after the newest slice. It starts the next picture, unless a slice of this one follows.
    next_header_index: Option<usize>,
    /// With the length of the buffer at that hint.
    hint: Option<(usize, EndHint)>,
}

impl OpenPicture {
    fn has_slice_data(&self) -> bool {
        self.is_fragment || self.first_slice_index.is_some()
    }
}

/// Only the start of the next picture proves that one is complete, which delays it by a picture interval. So a picture
/// also ends at an [`EndHint`] if such hints have been right in this stream, and none has been wrong.
pub struct PictureSplitter {
    codec: VideoCodec,
    pub buffer: StreamBuffer,
    /// The start codes before this index are classified.
    scan_index: usize,
    open: OpenPicture,
    /// `None` once a PES packet has ended inside a picture.
    confirmed_hint_count: Option<u32>,
    /// The longest stated length that ended a picture. A longer PES packet may have reached the multiplexer's limit.
    max_confirmed_length: usize,
}

impl PictureSplitter {
    pub fn new(codec: VideoCodec) -> Self {
        let (buffer, open) = Default::default();
        Self { codec, buffer, scan_index: 0, open, confirmed_hint_count: Some(0), max_confirmed_length: 0 }
    }

    /// Returns the next picture of which `buffer` holds the successor's start.
    pub fn poll_picture(&mut self) -> Option<CodedPicture> {
        loop {
            let bytes = self.buffer.as_bytes();
            let Some(distance) = find_start_code(&bytes[self.scan_index..]) else {
                self.scan_index = self.scan_index.max(bytes.len().saturating_sub(START_CODE.len() - 1));
                return None;
            };
            self.scan_index += distance;
            let role = classify_start_code(self.codec, &bytes[self.scan_index + START_CODE.len()..])?;
            // Where pictures start with their PES packets, a zero at the end of one is no part of the next start code.
            let is_aligned = self.buffer.is_packet_start(0) && self.buffer.is_packet_start(self.scan_index);
            let index = if is_aligned { self.scan_index } else { get_unit_start(self.codec, bytes, self.scan_index) };
            let open = &mut self.open;
            if !std::mem::replace(&mut open.has_start_code, true) {
                open.is_fragment = !is_zero(&bytes[..index]);
            }
            match role {
                Role::Delimiter | Role::FirstSlice if open.has_slice_data() => {
                    let length = open.next_header_index.unwrap_or(index);
                    return Some(self.take_picture(length));
                }
                Role::Header if open.has_slice_data() => {
                    open.next_header_index = open.next_header_index.or(Some(index))
                }
                Role::Delimiter | Role::Header | Role::FirstSlice => {
                    open.start_index.get_or_insert(index);
                    open.first_slice_index = (role == Role::FirstSlice).then_some(index);
                }
                Role::LaterSlice => {
                    open.is_fragment |= open.first_slice_index.is_none();
                    open.next_header_index = None;
                }
                Role::Suffix => {}
            }
            self.scan_index += START_CODE.len();
        }
    }

    /// Records `hint`, and returns whether it is reliable.
    pub fn record_hint(&mut self, hint: EndHint) -> bool {
        let length @ 1.. = self.buffer.as_bytes().len() else { return false };
        let has_earlier_hint = self.open.hint.replace((length, hint)).is_some_and(|(index, _)| index < length);
        if has_earlier_hint || self.open.first_slice_index.is_none() || self.open.next_header_index.is_some() {
            self.confirmed_hint_count = None;
        }
        let is_confirmed = match hint.stated_length {
            Some(stated_length) => stated_length <= self.max_confirmed_length,
            None => self.confirmed_hint_count >= Some(MIN_CONFIRMED_HINT_COUNT),
        };
        // A multiplexer that avoids stuffing moves the end of a picture into the next PES packet.
        is_confirmed && hint.has_stuffing
    }

    /// Returns the open picture if it ends at a hint, and no hint has been wrong.
    pub fn flush(&mut self) -> Option<CodedPicture> {
        let (length, _) = self.confirmed_hint_count.and(self.open.hint)?;
        (length == self.buffer.as_bytes().len()).then(|| self.take_picture(length))
    }

    /// Returns the open picture at the end of the input.
    pub fn finish(&mut self) -> Option<CodedPicture> {
        let length = self.open.next_header_index.unwrap_or(self.buffer.as_bytes().len());
        self.open.has_slice_data().then(|| self.take_picture(length))
    }

    /// Discards the open picture, and returns whether there was one.
    pub fn discard_picture(&mut self) -> bool {
        (self.scan_index, self.open) = Default::default();
        !std::mem::take(&mut self.buffer).as_bytes().is_empty()
    }

    fn take_picture(&mut self, length: usize) -> CodedPicture {
        let open = std::mem::take(&mut self.open);
        self.scan_index = 0;
        self.confirmed_hint_count.take_if(|_| open.is_fragment);
        if let Some((hint_index, hint)) = open.hint {
            let is_right = self.buffer.as_bytes().get(hint_index..length).is_some_and(is_zero);
            self.confirmed_hint_count =
                self.confirmed_hint_count.filter(|_| is_right).map(|count| count.saturating_add(1));
            self.max_confirmed_length = self.max_confirmed_length.max(hint.stated_length.unwrap_or(0));
        }
        let indices = open.start_index.zip(open.first_slice_index);
        let header = indices.map_or_else(UnitHeader::default, |(start_index, slice_index)| {
            // A timestamp belongs to the first byte of an H.264 or H.265 access unit, and otherwise to the picture
            // header. A multiplexer that gives parameter sets a PES packet of their own may state it at the slice.
            let has_separate_headers =
                self.buffer.is_packet_start(start_index) && self.buffer.is_packet_start(slice_index);
            let is_stated_at_slice = has_separate_headers || !self.codec.has_nal_units();
            self.buffer.take_header(if is_stated_at_slice { slice_index } else { start_index })
        });
        CodedPicture { header, payload: self.buffer.take_bytes(length), is_fragment: open.is_fragment }
    }
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte == 0)
}
