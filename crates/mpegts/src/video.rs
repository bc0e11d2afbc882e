//! Finds the starts of pictures and keyframes, and makes each keyframe carry what a decoder needs to start.

use memchr::memmem;

use crate::VideoCodec;

pub const START_CODE: [u8; 3] = [0, 0, 1];
/// Longer parameter sets are not kept.
const MAX_PARAMETER_SETS_LENGTH: usize = 4096;

/// The role of what follows a start code.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Delimiter,
    /// With the index of its kind: video, sequence or picture parameter set.
    ParameterSet(usize),
    KeySlice,
    Slice,
    Other,
}

fn classify_start_code(codec: VideoCodec, header: &[u8]) -> Role {
    match (codec, header) {
        (VideoCodec::H264, [first, ..]) => match first & 0x1f {
            5 => Role::KeySlice,
            1..=4 => Role::Slice,
            kind @ (7 | 8) => Role::ParameterSet(usize::from(kind - 6)),
            9 => Role::Delimiter,
            _ => Role::Other,
        },
        (VideoCodec::H265, [first, ..]) => match first >> 1 & 0x3f {
            16..=23 => Role::KeySlice,
            0..=31 => Role::Slice,
            kind @ 32..=34 => Role::ParameterSet(usize::from(kind - 32)),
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

/// Returns whether `header` starts a slice other than its picture's first.
fn is_later_slice(codec: VideoCodec, header: &[u8]) -> bool {
    match (codec, header) {
        (VideoCodec::H264, [first, position, ..]) => matches!(first & 0x1f, 1 | 2 | 5) && position >> 7 == 0,
        (VideoCodec::H265, [first, _, position, ..]) => first >> 1 & 0x3f < 32 && position >> 7 == 0,
        (VideoCodec::Mpeg1 | VideoCodec::Mpeg2, [0x01..=0xaf, ..]) => true,
        _ => false,
    }
}

/// Returns whether `header` starts what follows a picture's slices: filler, a suffix message or an end code.
fn is_suffix(codec: VideoCodec, header: &[u8]) -> bool {
    match (codec, header) {
        (VideoCodec::H264, [first, ..]) => matches!(first & 0x1f, 10..=12),
        (VideoCodec::H265, [first, ..]) => matches!(first >> 1 & 0x3f, 36..=38 | 40),
        (VideoCodec::Mpeg1 | VideoCodec::Mpeg2, [0xb7, ..]) => true,
        _ => false,
    }
}

/// Iterates over the index of each start code in `bytes`, with the bytes after it.
pub fn iter_start_codes(bytes: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    memmem::find_iter(bytes, &START_CODE).map(|index| (index, &bytes[index + START_CODE.len()..]))
}

pub fn has_start_code(bytes: &[u8]) -> bool {
    iter_start_codes(bytes).next().is_some()
}

pub fn has_slice(codec: VideoCodec, bytes: &[u8]) -> bool {
    iter_start_codes(bytes)
        .any(|(_, header)| matches!(classify_start_code(codec, header), Role::KeySlice | Role::Slice))
}

/// Returns how many bytes at the start of a PES packet's `payload` belong to the picture of the previous packet.
pub fn get_continuation_length(codec: VideoCodec, payload: &[u8], has_new_timestamp: bool) -> usize {
    let has_slice_data = |(index, header): (usize, &[u8])| {
        payload[..index].iter().any(|byte| *byte != 0) || is_later_slice(codec, header)
    };
    if has_new_timestamp && !iter_start_codes(payload).next().is_some_and(has_slice_data) {
        return 0;
    }
    match iter_start_codes(payload).find(|(_, header)| !is_later_slice(codec, header) && !is_suffix(codec, header)) {
        Some(start) if has_slice_data(start) => start.0,
        Some(_) => 0,
        None => payload.len(),
    }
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

/// The newest parameter sets of one video stream.
#[derive(Debug, Default)]
pub struct KeyframeDetector {
    /// By kind, in the order in which a decoder needs them. MPEG-1, 2 and 4 have one kind, the sequence header.
    parameter_sets: [Vec<u8>; 3],
}

impl KeyframeDetector {
    /// Returns whether `picture` is a keyframe. If it is, inserts the newest parameter sets of each kind that it lacks.
    /// `is_random_access` is the transport stream's flag, which also marks the recovery points of intra refresh.
    pub fn prepare_picture(&mut self, codec: VideoCodec, picture: &mut Vec<u8>, is_random_access: bool) -> bool {
        if matches!(codec, VideoCodec::Mpeg1 | VideoCodec::Mpeg2 | VideoCodec::Mpeg4) {
            return self.prepare_mpeg_picture(codec, picture, is_random_access);
        }
        let mut is_keyframe = is_random_access;
        let mut parameter_sets: [Vec<u8>; 3] = Default::default();
        let mut insert_indices = [0; 3];
        let mut starts = memmem::find_iter(picture, &START_CODE).peekable();
        while let Some(start) = starts.next() {
            let role = classify_start_code(codec, &picture[start + START_CODE.len()..]);
            if matches!(role, Role::KeySlice | Role::Slice) {
                is_keyframe |= role == Role::KeySlice;
                break;
            }
            let end = starts.peek().copied().unwrap_or(picture.len());
            if let Role::ParameterSet(kind) = role {
                parameter_sets[kind].push(0);
                parameter_sets[kind].extend_from_slice(&picture[start..end]);
                insert_indices[kind + 1..].fill(end);
            } else if role == Role::Delimiter {
                insert_indices.fill(end);
            }
        }
        for (kind, sets) in parameter_sets.into_iter().enumerate().rev().filter(|_| is_keyframe) {
            if sets.is_empty() {
                picture.splice(insert_indices[kind]..insert_indices[kind], self.parameter_sets[kind].iter().copied());
            } else if sets.len() <= MAX_PARAMETER_SETS_LENGTH {
                self.parameter_sets[kind] = sets;
            }
        }
        is_keyframe
    }

    /// The sequence header of MPEG-4 is everything up to the end of the video object layer's header.
    fn prepare_mpeg_picture(&mut self, codec: VideoCodec, picture: &mut Vec<u8>, is_random_access: bool) -> bool {
        let (mut has_header, mut header_end, mut is_intra, mut has_matrices) = (false, None, false, false);
        for (index, code) in iter_start_codes(picture) {
            match (codec == VideoCodec::Mpeg4, code) {
                (false, [0xb3, ..]) | (true, [0x20..=0x2f, ..]) => has_header |= header_end.is_none(),
                (false, [0xb8, ..]) | (true, [0xb3, ..]) => header_end = header_end.or(Some(index)),
                (false, [0x00, _, flags, ..]) => {
                    (header_end, is_intra) = (header_end.or(Some(index)), flags >> 3 & 7 == 1);
                }
                (false, [0xb5, identifier, ..]) => has_matrices |= identifier >> 4 == 3,
                (false, [0x01..=0xaf, ..]) => break,
                (true, [0xb6, flags, ..]) => {
                    (header_end, is_intra) = (header_end.or(Some(index)), flags >> 6 == 0);
                    break;
                }
                _ => {}
            }
        }
        let (header, header_end) = (&mut self.parameter_sets[0], header_end.unwrap_or(0));
        let is_keyframe = is_random_access
            || match codec {
                VideoCodec::Mpeg4 => is_intra,
                _ => has_header || (is_intra && !header.is_empty()),
            };
        if has_header {
            header.clear();
            if header_end <= MAX_PARAMETER_SETS_LENGTH {
                header.extend_from_slice(&picture[..header_end]);
            }
        } else if is_keyframe {
            picture.splice(header_end..header_end, header.iter().copied());
        }
        // An inserted sequence header would reset the quantization matrices that this picture loads.
        if has_matrices {
            header.clear();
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

    #[test]
    fn sequence_header_is_not_inserted_after_a_picture_loads_quantization_matrices() {
        let [header, intra, matrices, slice]: [&[u8]; 4] =
            [b"\0\0\x01\xb3S", b"\0\0\x01\0\0\x08", b"\0\0\x01\xb5\x38", b"\0\0\x01\x01D"];
        let mut detector = KeyframeDetector::default();
        let mut prepare = |parts: &[&[u8]]| {
            let mut picture = parts.concat();
            (detector.prepare_picture(VideoCodec::Mpeg2, &mut picture, false), picture)
        };
        assert_eq!(prepare(&[intra, slice]), (false, [intra, slice].concat()));
        assert_eq!(prepare(&[header, intra, slice]), (true, [header, intra, slice].concat()));
        assert_eq!(prepare(&[intra, matrices, slice]), (true, [header, intra, matrices, slice].concat()));
        assert_eq!(prepare(&[intra, slice]), (false, [intra, slice].concat()));
    }
}
