//! Divides an audio stream into frames by their headers. A frame may span PES packets, or share one with others.

use super::Output;
use super::buffer::{StreamBuffer, UnitHeader};
use crate::audio::{FrameError, FrameHeader, measure_free_format_frame, read_frame_header};
use crate::{AccessUnit, AudioCodec, CodecParameters, Program, ProgramConfig, convert_to_microseconds};

pub struct AudioStream {
    program: Program,
    codec: AudioCodec,
    buffer: StreamBuffer,
    /// Whether bytes were skipped since the previous frame, so that a header may be an accident of other data.
    is_searching: bool,
    /// The presentation time and the duration of the previous frame.
    previous_time_us: Option<u64>,
    duration_us: u64,
    /// The unpadded length of free-format frames, which is constant, once it has been measured.
    free_format_length: Option<usize>,
    /// The newest custom channel layout of AAC.
    program_config: Option<ProgramConfig>,
}

impl AudioStream {
    pub fn new(program: Program, codec: AudioCodec) -> Self {
        Self {
            program,
            codec,
            buffer: StreamBuffer::default(),
            is_searching: false,
            previous_time_us: None,
            duration_us: 0,
            free_format_length: None,
            program_config: None,
        }
    }

    pub fn start_packet(&mut self, header: UnitHeader) {
        self.buffer.start_packet(header);
    }

    pub fn push_bytes(&mut self, bytes: &[u8], output: &mut Output) {
        self.buffer.push_bytes(bytes);
        let mut index = 0;
        loop {
            let result = self.read_frame(index);
            if matches!(result, Err(FrameError::Malformed)) {
                output.stats.damage_count += u64::from(!std::mem::replace(&mut self.is_searching, true));
                self.free_format_length = None;
                index += 1;
                continue;
            }
            self.buffer.take_bytes(std::mem::take(&mut index));
            let Ok(header) = result else { return };
            self.emit_unit(&header, output);
        }
    }

    /// Discards the incomplete frame, and returns whether there was one.
    pub fn handle_loss(&mut self) -> bool {
        !std::mem::take(&mut self.buffer).as_bytes().is_empty()
    }

    /// Returns the header of the complete frame at `index`.
    fn read_frame(&mut self, index: usize) -> Result<FrameHeader, FrameError> {
        let bytes = &self.buffer.as_bytes()[index..];
        let mut header = read_frame_header(self.codec, bytes)?;
        if header.is_free_format {
            let length =
                self.free_format_length.map_or_else(|| Ok(measure_free_format_frame(bytes)? - header.length), Ok)?;
            self.free_format_length = Some(length);
            header.length += length;
        }
        let remainder = bytes.get(header.length..).ok_or(FrameError::Incomplete)?;
        if self.is_searching && !self.buffer.is_packet_start(index) {
            read_frame_header(self.codec, remainder)?;
        }
        Ok(header)
    }

    /// Returns `frame` with the channel layout of an earlier one if it lacks that, so that a joiner can decode it.
    fn repeat_program_config(&mut self, frame: &[u8]) -> Option<Vec<u8>> {
        if self.codec != AudioCodec::Aac {
            return None;
        }
        if let Some(config) = ProgramConfig::read(frame) {
            self.program_config = Some(config);
            return None;
        }
        self.program_config.as_ref()?.insert_element(frame)
    }

    fn emit_unit(&mut self, header: &FrameHeader, output: &mut Output) {
        self.is_searching = false;
        let timestamps = self.buffer.take_header(0).timestamps;
        let payload = bytes::Bytes::from(self.buffer.take_bytes(header.length)).split_off(header.payload_index);
        let payload = self.repeat_program_config(&payload).map_or(payload, bytes::Bytes::from);
        let step_us = if header.is_substream { 0 } else { self.duration_us };
        let stated_time_us = timestamps.map(|timestamps| convert_to_microseconds(timestamps.presentation_ticks));
        self.previous_time_us = stated_time_us.or(self.previous_time_us.map(|time_us| time_us + step_us));
        self.duration_us = header.duration_us.unwrap_or(self.duration_us);
        let Some(presentation_time_us) = self.previous_time_us else {
            output.stats.damage_count += 1;
            return;
        };
        let parameters = CodecParameters { program: self.program, picture: None };
        output.groups.push_back(vec![AccessUnit {
            rendition: 0,
            is_keyframe: false,
            presentation_time_us,
            parameters,
            payload,
        }]);
    }
}
