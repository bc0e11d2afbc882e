//! From the bytes of one video stream to the units that a receiver can decode.

use blindrelay_proto::bundle::MAX_FRAME_LENGTH;

use super::Output;
use super::buffer::UnitHeader;
use super::clock::PictureClock;
use super::pes::EndHint;
use super::picture::{CodedPicture, PictureSplitter};
use crate::video::{Access, PictureInfo, PictureParser};
use crate::{AccessUnit, CodecParameters, Picture, Program, VideoCodec, convert_to_microseconds};

/// Separates the picture indexes of the renditions. A call sends each as rendition 1, so only the index shows a change.
const RENDITION_INDEX_OFFSET: u16 = 1 << 13;

pub struct VideoStream {
    program: Program,
    rendition: u8,
    splitter: PictureSplitter,
    parser: PictureParser,
    clock: PictureClock,
    /// A field waits for the next picture. If that is a field without a timestamp, the two are one unit.
    first_field: Option<(CodedPicture, PictureInfo)>,
    needs_keyframe: bool,
    next_index: u16,
}

impl VideoStream {
    pub fn new(program: Program, codec: VideoCodec, rendition: u8) -> Self {
        Self {
            program: Program { video: Some(codec), ..program },
            rendition,
            splitter: PictureSplitter::new(codec),
            parser: PictureParser::new(codec),
            clock: PictureClock::default(),
            first_field: None,
            needs_keyframe: true,
            next_index: u16::from(rendition - 1) * RENDITION_INDEX_OFFSET,
        }
    }

    pub fn start_packet(&mut self, header: UnitHeader) {
        self.splitter.buffer.start_packet(header);
    }

    pub fn push_bytes(&mut self, bytes: &[u8], output: &mut Output) {
        self.splitter.buffer.push_bytes(bytes);
        while let Some(picture) = self.splitter.poll_picture() {
            self.handle_picture(picture, output);
        }
    }

    /// Returns whether the open picture is too long for a frame.
    pub fn has_overflow(&self) -> bool {
        self.splitter.buffer.as_bytes().len() > MAX_FRAME_LENGTH
    }

    pub fn handle_hint(&mut self, hint: EndHint, output: &mut Output) {
        if self.splitter.record_hint(hint) && !output.is_recording {
            self.flush(false, output);
        }
    }

    /// Passes the open picture on if it looks complete, or if the input `has_ended`.
    pub fn flush(&mut self, has_ended: bool, output: &mut Output) {
        if let Some(picture) = if has_ended { self.splitter.finish() } else { self.splitter.flush() } {
            self.handle_picture(picture, output);
        }
        if let Some((field, info)) = self.first_field.take_if(|_| has_ended) {
            self.emit_unit(field, &info, output);
        }
    }

    /// Discards the incomplete unit, and returns whether there was one. Video resumes at a keyframe.
    pub fn handle_loss(&mut self) -> bool {
        self.require_keyframe();
        self.clock.handle_loss();
        self.parser.handle_loss();
        self.splitter.discard_picture() | self.first_field.take().is_some()
    }

    fn require_keyframe(&mut self) {
        // The skipped index tells receivers that the next keyframe's leading pictures lack their references.
        self.next_index = self.next_index.wrapping_add((!self.needs_keyframe).into());
        self.needs_keyframe = true;
    }

    fn handle_picture(&mut self, mut picture: CodedPicture, output: &mut Output) {
        let follows_field = self.first_field.is_some() && picture.header.timestamps.is_none();
        let info = if picture.is_fragment {
            PictureInfo::default()
        } else {
            self.parser.prepare_picture(&mut picture.payload, picture.header.is_random_access, follows_field)
        };
        if let Some((mut field, field_info)) = self.first_field.take() {
            if info.is_field && follows_field {
                field.payload.append(&mut picture.payload);
                return self.emit_unit(field, &field_info, output);
            }
            self.emit_unit(field, &field_info, output);
        }
        if info.is_field {
            self.first_field = Some((picture, info));
        } else {
            self.emit_unit(picture, &info, output);
        }
    }

    fn emit_unit(&mut self, picture: CodedPicture, info: &PictureInfo, output: &mut Output) {
        let timestamps = self.clock.assign_timestamps(picture.header.timestamps, info);
        if self.needs_keyframe && info.access == Access::Dependent {
            output.stats.skipped_picture_count += 1;
            return;
        }
        let is_oversized = picture.payload.len() > MAX_FRAME_LENGTH;
        output.stats.oversized_picture_count += u64::from(is_oversized);
        let lacks_parameters = self.needs_keyframe && info.access == Access::MissingParameters;
        let is_intact = !(picture.is_fragment || is_oversized || lacks_parameters);
        let Some(timestamps) = timestamps.filter(|_| is_intact) else {
            output.stats.damage_count += 1;
            return self.require_keyframe();
        };
        let decode_delay_us = u32::try_from(convert_to_microseconds(timestamps.delay_ticks)).unwrap_or(0);
        output.push_picture(AccessUnit {
            rendition: self.rendition,
            is_keyframe: info.access == Access::Keyframe,
            presentation_time_us: convert_to_microseconds(timestamps.presentation_ticks),
            parameters: CodecParameters {
                program: self.program,
                picture: Some(Picture { index: self.next_index, decode_delay_us }),
            },
            payload: picture.payload.into(),
        });
        self.needs_keyframe = false;
        self.next_index = self.next_index.wrapping_add(1);
    }
}
