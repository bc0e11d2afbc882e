//! The syntax of video streams: where pictures start, which are keyframes, and what a decoder needs to start at one.

mod mpeg;
mod nal;
mod parameter_sets;

use self::mpeg::MpegParser;
use self::nal::NalParser;
use crate::VideoCodec;
use crate::start_code::{START_CODE, iter_start_codes};

/// The most bytes of parameter sets, or of a sequence header, that a stream keeps for its keyframes.
const MAX_PARAMETER_SETS_LENGTH: usize = 12_288;

/// What a start code means for the boundaries of pictures.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// It occurs only before a picture's first slice.
    Delimiter,
    /// It precedes a slice, which need not be a picture's first.
    Header,
    /// In MPEG-1, 2 and 4 it is the picture header.
    FirstSlice,
    LaterSlice,
    /// It belongs to what precedes it, like filler, an extension or an end code.
    Suffix,
}

/// Returns the role of the start code that `header` follows, or `None` if `header` is too short to show it.
pub fn classify_start_code(codec: VideoCodec, header: &[u8]) -> Option<Role> {
    let classify_slice = |position: &u8| if position >> 7 == 1 { Role::FirstSlice } else { Role::LaterSlice };
    let first = *header.first()?;
    Some(match codec {
        VideoCodec::H264 => match first & 0x1f {
            1 | 2 | 5 => classify_slice(header.get(1)?),
            3 | 4 | 19..=21 => Role::LaterSlice,
            6..=8 | 13..=18 => Role::Header,
            9 => Role::Delimiter,
            _ => Role::Suffix,
        },
        VideoCodec::H265 => {
            let is_base_layer = first & 1 == 0 && header.get(1)? >> 3 == 0;
            match first >> 1 & 0x3f {
                0..=31 if is_base_layer => classify_slice(header.get(2)?),
                0..=31 => Role::LaterSlice,
                35 if is_base_layer => Role::Delimiter,
                32..=35 | 39 | 41..=44 | 48..=55 => Role::Header,
                _ => Role::Suffix,
            }
        }
        VideoCodec::Mpeg1 | VideoCodec::Mpeg2 => match first {
            0x00 => Role::FirstSlice,
            0x01..=0xaf => Role::LaterSlice,
            0xb3 | 0xb8 => Role::Delimiter,
            _ => Role::Suffix,
        },
        // The demultiplexer accepts no such stream.
        VideoCodec::Mpeg4 | VideoCodec::Vp8 => match first {
            0xb6 => Role::FirstSlice,
            0x00..=0x2f | 0xb0 | 0xb3 | 0xb5 => Role::Delimiter,
            _ => Role::Suffix,
        },
    })
}

/// Returns where the unit with the start code at `code_index` begins. That of a NAL unit may have a further zero.
pub fn get_unit_start(codec: VideoCodec, bytes: &[u8], code_index: usize) -> usize {
    code_index - usize::from(codec.has_nal_units() && bytes[..code_index].ends_with(&[0]))
}

/// Turns an H.265 clean random access picture into a broken link access picture, as a splicer does. A decoder then
/// discards its references, and no longer derives the picture order count from the pictures before the splice.
pub fn mark_broken_link(keyframe: &[u8]) -> Vec<u8> {
    const CLEAN_ACCESS_TYPE: u8 = 21;
    const BROKEN_LINK_TYPE: u8 = 16;
    let mut picture = keyframe.to_vec();
    for (index, header) in iter_start_codes(keyframe) {
        if header.first() == Some(&(CLEAN_ACCESS_TYPE << 1)) {
            picture[index + START_CODE.len()] = BROKEN_LINK_TYPE << 1;
        }
    }
    picture
}

/// Whether a decoder can start at a picture.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Access {
    Keyframe,
    /// It would be a keyframe if its parameter sets or its sequence header were known.
    MissingParameters,
    #[default]
    Dependent,
}

impl Access {
    fn new(is_entry_point: bool, has_parameters: bool) -> Self {
        match (is_entry_point, has_parameters) {
            (true, true) => Self::Keyframe,
            (true, false) => Self::MissingParameters,
            (false, _) => Self::Dependent,
        }
    }
}

/// The position of a picture in presentation order.
#[derive(Clone, Copy)]
pub struct PictureOrder {
    /// Counts fields, and wraps at `bit_count` bits.
    pub count: u32,
    pub bit_count: u32,
    /// Whether the count starts again, with 0 for the first picture after all that were decoded before this one.
    pub is_restart: bool,
}

/// What the headers of a picture state.
#[derive(Default)]
pub struct PictureInfo {
    pub access: Access,
    /// Whether it is one field of an interlaced frame.
    pub is_field: bool,
    pub order: Option<PictureOrder>,
    /// The nominal interval between frames, in ticks of 90 kHz.
    pub interval_ticks: Option<i64>,
}

/// Follows the pictures of one video stream.
pub enum PictureParser {
    Nal(NalParser),
    Mpeg(MpegParser),
}

impl PictureParser {
    pub fn new(codec: VideoCodec) -> Self {
        if codec.has_nal_units() { Self::Nal(NalParser::new(codec)) } else { Self::Mpeg(MpegParser::new(codec)) }
    }

    /// Reads the headers of `picture`. If it is a keyframe, inserts the current parameter sets that it lacks.
    /// `is_random_access` is the transport stream's flag, and `follows_field` marks a possible second field.
    pub fn prepare_picture(
        &mut self,
        picture: &mut Vec<u8>,
        is_random_access: bool,
        follows_field: bool,
    ) -> PictureInfo {
        match self {
            Self::Nal(parser) => parser.prepare_picture(picture, is_random_access),
            Self::Mpeg(parser) => parser.prepare_picture(picture, follows_field),
        }
    }

    /// Records that input is missing, as it is when the encoder restarts.
    pub fn handle_loss(&mut self) {
        if let Self::Nal(parser) = self {
            parser.sets.follows_loss = true;
        }
    }
}
