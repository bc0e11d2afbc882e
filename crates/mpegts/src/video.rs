//! Finds keyframes, and makes each one carry what a decoder needs to start.

use memchr::memmem;

use crate::VideoCodec;

const START_CODE: [u8; 3] = [0, 0, 1];
/// Longer parameter sets are not kept.
const MAX_PARAMETER_SETS_LENGTH: usize = 4096;

/// The role of what follows a start code.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Delimiter,
    ParameterSet,
    KeySlice,
    Slice,
    Other,
}

fn classify_start_code(codec: VideoCodec, header: &[u8]) -> Role {
    match (codec, header) {
        (VideoCodec::H264, [first, ..]) => match first & 0x1f {
            5 => Role::KeySlice,
            1..=4 => Role::Slice,
            7 | 8 => Role::ParameterSet,
            9 => Role::Delimiter,
            _ => Role::Other,
        },
        (VideoCodec::H265, [first, ..]) => match first >> 1 & 0x3f {
            16..=23 => Role::KeySlice,
            0..=31 => Role::Slice,
            32..=34 => Role::ParameterSet,
            35 => Role::Delimiter,
            _ => Role::Other,
        },
        // A sequence header precedes an intra picture.
        (VideoCodec::Mpeg1 | VideoCodec::Mpeg2, [0xb3, ..]) => Role::KeySlice,
        (VideoCodec::Mpeg1 | VideoCodec::Mpeg2, [0x00, ..]) => Role::Slice,
        (VideoCodec::Mpeg4, [0xb6, coding_type, ..]) if coding_type >> 6 == 0 => Role::KeySlice,
        (VideoCodec::Mpeg4, [0xb6, ..]) => Role::Slice,
        _ => Role::Other,
    }
}

/// The newest parameter sets of one video stream.
#[derive(Debug, Default)]
pub struct KeyframeDetector {
    parameter_sets: Vec<u8>,
}

impl KeyframeDetector {
    /// Returns whether `picture` is a keyframe. If it is and has no parameter sets, inserts the newest.
    /// `is_random_access` is the transport stream's flag, which also marks the recovery points of intra refresh.
    pub fn prepare_picture(&mut self, codec: VideoCodec, picture: &mut Vec<u8>, is_random_access: bool) -> bool {
        let mut is_keyframe = is_random_access;
        let mut parameter_sets = Vec::new();
        let mut insert_index = 0;
        let mut starts = memmem::find_iter(picture, &START_CODE).peekable();
        while let Some(start) = starts.next() {
            let role = classify_start_code(codec, &picture[start + START_CODE.len()..]);
            if matches!(role, Role::KeySlice | Role::Slice) {
                is_keyframe |= role == Role::KeySlice;
                break;
            }
            let end = starts.peek().copied().unwrap_or(picture.len());
            if role == Role::ParameterSet {
                parameter_sets.push(0);
                parameter_sets.extend_from_slice(&picture[start..end]);
            } else if role == Role::Delimiter {
                insert_index = end;
            }
        }
        if is_keyframe && parameter_sets.is_empty() {
            picture.splice(insert_index..insert_index, self.parameter_sets.iter().copied());
        } else if is_keyframe && parameter_sets.len() <= MAX_PARAMETER_SETS_LENGTH {
            self.parameter_sets = parameter_sets;
        }
        is_keyframe
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keyframe_without_parameter_sets_gets_the_newest_after_its_delimiter() {
        let [delimiter, sets, key_slice, slice]: [&[u8]; 4] =
            [b"\0\0\x01\x09\xf0", b"\0\0\x01\x67S\0\0\x01\x68P", b"\0\0\x01\x65K", b"\0\0\x01\x41D"];
        let mut detector = KeyframeDetector::default();
        let mut prepare = |parts: &[&[u8]]| {
            let mut picture = parts.concat();
            (detector.prepare_picture(VideoCodec::H264, &mut picture, false), picture)
        };
        assert_eq!(prepare(&[delimiter, sets, key_slice]), (true, [delimiter, sets, key_slice].concat()));
        assert_eq!(prepare(&[delimiter, slice]), (false, [delimiter, slice].concat()));
        let expected = [delimiter, b"\0\0\0\x01\x67S\0\0\0\x01\x68P", key_slice].concat();
        assert_eq!(prepare(&[delimiter, key_slice]), (true, expected));
    }
}
