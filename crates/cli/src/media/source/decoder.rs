//! Turns the bytes or datagrams of an input into frames.

use std::collections::VecDeque;

use anyhow::Result;
use blindrelay_client::{Frame, OutgoingFrame, Track, get_now};
use blindrelay_mpegts::{DatagramDetector, Demultiplexer, PACKET_LENGTH, is_stream_start};

use super::InputMode;
use crate::failure::failure;
use crate::media::endpoint::MediaFormat;
use crate::media::framing::FrameParser;
use crate::media::totals::Totals;
use crate::media::transport_stream::convert_to_frame;

pub fn is_data(frames: &[OutgoingFrame]) -> bool {
    frames[0].frame.track == Track::Data
}

/// The complete frames of a backlog that was dropped.
#[derive(Default)]
pub struct DiscardedFrames {
    pub count: u64,
    /// The part of `count` that is data frames.
    pub data_count: u64,
}

pub struct InputDecoder {
    requested_format: MediaFormat,
    mode: InputMode,
    /// For a byte stream, its first bytes replace `Auto`.
    format: MediaFormat,
    /// The start of a byte stream whose format is not yet known.
    undetected_bytes: Vec<u8>,
    detector: DatagramDetector,
    parser: FrameParser,
    opaque_datagrams: VecDeque<Vec<u8>>,
    demultiplexer: Demultiplexer,
    /// Whether a byte stream has passed anything to `demultiplexer`.
    has_stream_bytes: bool,
    /// A bit for each rendition of the transport stream of which a picture since the last keyframe was not sent.
    broken_renditions: u8,
    /// Whether the last length-prefixed keyframe was discarded.
    is_keyframe_discarded: bool,
    /// Whether the input's first picture was a keyframe, once one has been taken.
    pub starts_with_keyframe: Option<bool>,
    /// Pictures that depended on one that was not sent.
    orphan_count: u64,
    /// The counts of the streams before the last [`reset`](Self::reset).
    earlier_totals: Totals,
}

impl InputDecoder {
    pub fn new(format: MediaFormat, mode: InputMode) -> Self {
        Self {
            requested_format: format,
            mode,
            format,
            undetected_bytes: Vec::new(),
            detector: DatagramDetector::default(),
            parser: FrameParser::default(),
            opaque_datagrams: VecDeque::new(),
            demultiplexer: if mode == InputMode::File {
                Demultiplexer::for_recording()
            } else {
                Demultiplexer::default()
            },
            has_stream_bytes: false,
            broken_renditions: 0,
            is_keyframe_discarded: false,
            starts_with_keyframe: None,
            orphan_count: 0,
            earlier_totals: Totals::default(),
        }
    }

    /// Forgets everything about the stream except its counts, so that nothing of one call reaches the next.
    pub fn reset(&mut self) {
        let mut earlier_totals = Totals::default();
        self.update_totals(&mut earlier_totals);
        *self = Self { earlier_totals, ..Self::new(self.requested_format, self.mode) };
    }

    /// Drops the incomplete frames of an encoder that has failed, and counts them as damaged.
    /// [`take_frames`](Self::take_frames) must have returned `None`.
    pub fn handle_restart(&mut self) {
        self.earlier_totals.damaged_input_count += self.discard_partial_input();
        self.parser = FrameParser::default();
        self.format = self.requested_format;
    }

    /// Takes the next part of a byte stream.
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        match self.format {
            MediaFormat::Frames => self.parser.push_bytes(bytes),
            MediaFormat::Mpegts => {
                self.has_stream_bytes |= !bytes.is_empty();
                self.demultiplexer.push_bytes(bytes);
            }
            MediaFormat::Auto => {
                self.undetected_bytes.extend_from_slice(bytes);
                if let Some(is_transport_stream) = is_stream_start(&self.undetected_bytes) {
                    self.set_format(if is_transport_stream { MediaFormat::Mpegts } else { MediaFormat::Frames });
                }
            }
        }
    }

    /// Takes a datagram. [`take_frames`](Self::take_frames) must have returned `None` since the previous one.
    pub fn push_datagram(&mut self, datagram: Vec<u8>) {
        if self.format == MediaFormat::Auto {
            self.detector.push_datagram(get_now().instant, datagram);
            self.dispatch_detected_datagrams();
        } else {
            self.dispatch_datagram(datagram, self.format == MediaFormat::Mpegts);
        }
    }

    fn dispatch_detected_datagrams(&mut self) {
        while let Some((datagram, is_transport_stream)) = self.detector.poll_datagram() {
            self.dispatch_datagram(datagram, is_transport_stream);
        }
    }

    fn dispatch_datagram(&mut self, datagram: Vec<u8>, is_transport_stream: bool) {
        if is_transport_stream {
            self.demultiplexer.push_bytes(&datagram);
        } else {
            self.opaque_datagrams.push_back(datagram);
        }
    }

    /// Releases the datagrams and pictures that wait only for later input.
    pub fn handle_pause(&mut self) {
        self.detector.flush();
        self.dispatch_detected_datagrams();
        self.demultiplexer.flush();
    }

    /// Discards the complete frames, and adds them to `discarded`.
    pub fn discard_frames(&mut self, discarded: &mut DiscardedFrames) -> Result<()> {
        while let Some(frames) = self.take_frames()? {
            discarded.count += 1;
            discarded.data_count += u64::from(is_data(&frames));
            self.handle_discarded_frames(&frames);
        }
        Ok(())
    }

    /// Discards the input that is not yet a complete frame, and returns how many frames that drops.
    /// [`take_frames`](Self::take_frames) must have returned `None`.
    pub fn discard_partial_input(&mut self) -> u64 {
        // Only the start of a transport stream stays undetected.
        if !self.undetected_bytes.is_empty() {
            self.set_format(MediaFormat::Mpegts);
        }
        self.detector.flush();
        self.dispatch_detected_datagrams();
        let datagram_count = std::mem::take(&mut self.opaque_datagrams).len() as u64;
        datagram_count + self.demultiplexer.discard_input() + u64::from(self.parser.discard_partial_frame())
    }

    /// Releases everything at the end of a byte stream.
    pub fn handle_end(&mut self) {
        if self.format == MediaFormat::Auto {
            self.set_format(MediaFormat::Frames);
        }
        self.demultiplexer.finish();
    }

    /// Fails if the byte stream has ended inside a length-prefixed frame, or was MPEG-TS of which nothing is carried.
    pub fn check_end(&self) -> Result<()> {
        if self.has_stream_bytes && !self.demultiplexer.has_found_stream() {
            return Err(failure!(
                InvalidInput,
                "the input had no MPEG-TS program with a supported codec in packets of {PACKET_LENGTH} bytes; \
                 convert other containers, such as M2TS, with `ffmpeg -i FILE -c copy -f mpegts -`"
            ));
        }
        self.parser.check_end()
    }

    /// Skips the pictures of a transport stream that depend on `frames`, which were not sent.
    pub fn handle_unsent_frames(&mut self, frames: &[OutgoingFrame]) {
        for frame in frames.iter().filter(|frame| frame.frame.track == Track::Video) {
            self.broken_renditions |= 1 << frame.rendition;
        }
    }

    /// Skips the pictures of any format that depend on `frames`, which are part of a discarded start of the input.
    /// Length-prefixed video that marks no keyframes is not skipped, since it would never resume.
    pub fn handle_discarded_frames(&mut self, frames: &[OutgoingFrame]) {
        self.handle_unsent_frames(frames);
        self.is_keyframe_discarded |= frames[0].frame.is_keyframe;
    }

    fn take_prefixed_frame(&mut self) -> Result<Option<Frame>> {
        while let Some(frame) = self.parser.take_frame()? {
            self.is_keyframe_discarded &= !frame.is_keyframe;
            if !self.is_keyframe_discarded || frame.track != Track::Video {
                return Ok(Some(frame));
            }
            self.orphan_count += 1;
        }
        Ok(None)
    }

    /// Returns the next frame, or the renditions of the next picture.
    pub fn take_frames(&mut self) -> Result<Option<Vec<OutgoingFrame>>> {
        let frames = self.decode_frames()?;
        if let Some(first) = frames.iter().flatten().next().filter(|first| first.frame.track == Track::Video) {
            let has_skipped_picture = self.demultiplexer.get_stats().skipped_picture_count > 0;
            self.starts_with_keyframe.get_or_insert(first.frame.is_keyframe && !has_skipped_picture);
        }
        Ok(frames)
    }

    fn decode_frames(&mut self) -> Result<Option<Vec<OutgoingFrame>>> {
        while let Some(mut units) = self.demultiplexer.poll_units() {
            for unit in units.iter().filter(|unit| unit.is_keyframe) {
                self.broken_renditions &= !(1 << unit.rendition);
            }
            let orphans = units.extract_if(.., |unit| self.broken_renditions & 1 << unit.rendition != 0);
            self.orphan_count += orphans.count() as u64;
            if !units.is_empty() {
                return Ok(Some(units.into_iter().map(convert_to_frame).collect()));
            }
        }
        let frame = match self.opaque_datagrams.pop_front() {
            Some(payload) => Some(Frame { track: Track::Data, is_keyframe: false, payload: payload.into() }),
            None => self.take_prefixed_frame()?,
        };
        Ok(frame.map(|frame| vec![frame.into()]))
    }

    pub fn count_renditions(&self) -> Option<u8> {
        self.demultiplexer.count_renditions()
    }

    pub fn update_totals(&self, totals: &mut Totals) {
        let stats = self.demultiplexer.get_stats();
        totals.damaged_input_count = self.earlier_totals.damaged_input_count + stats.damage_count;
        totals.oversized_picture_count = self.earlier_totals.oversized_picture_count + stats.oversized_picture_count;
        totals.skipped_picture_count =
            self.earlier_totals.skipped_picture_count + stats.skipped_picture_count + self.orphan_count;
        totals.ignored_stream_count = self.earlier_totals.ignored_stream_count + stats.ignored_stream_count as u64;
    }

    fn set_format(&mut self, format: MediaFormat) {
        self.format = format;
        let bytes = std::mem::take(&mut self.undetected_bytes);
        self.push_bytes(&bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn m2ts_input_is_an_error() {
        let mut decoder = InputDecoder::new(MediaFormat::Mpegts, InputMode::File);
        assert!(decoder.check_end().is_ok());
        decoder.push_bytes(&[&[0, 0, 0, 0, 0x47, 0x40, 0, 0x10][..], &[0; PACKET_LENGTH - 4]].concat().repeat(20));
        decoder.handle_end();
        assert!(decoder.check_end().unwrap_err().to_string().contains("M2TS"));
    }

    #[test]
    fn first_datagram_is_released_by_a_pause_or_discarded_and_counted() {
        let [mut paused, mut discarded] = [(); 2].map(|()| InputDecoder::new(MediaFormat::Auto, InputMode::Live));
        for decoder in [&mut paused, &mut discarded] {
            decoder.push_datagram(b"text".to_vec());
        }
        assert_eq!(discarded.discard_partial_input(), 1);
        let has_frame = [paused, discarded].map(|mut decoder| {
            decoder.handle_pause();
            decoder.take_frames().unwrap().is_some()
        });
        assert_eq!(has_frame, [true, false]);
    }
}
