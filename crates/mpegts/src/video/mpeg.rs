//! The picture headers of MPEG-1, MPEG-2 and MPEG-4 part 2.

use super::{Access, MAX_PARAMETER_SETS_LENGTH, PictureInfo, PictureOrder};
use crate::VideoCodec;
use crate::start_code::iter_start_codes;

/// The frame intervals of MPEG-1 and MPEG-2 in ticks of 90 kHz, by `frame_rate_code`.
const INTERVAL_TICKS: [i64; 9] = [0, 3754, 3750, 3600, 3003, 3000, 1800, 1502, 1500];
const FRAME_STRUCTURE: u8 = 3;

pub struct MpegParser {
    is_mpeg4: bool,
    /// The newest sequence header. That of MPEG-4 is everything up to the end of the video object layer's header.
    sequence_header: Vec<u8>,
}

impl MpegParser {
    pub fn new(codec: VideoCodec) -> Self {
        Self { is_mpeg4: codec == VideoCodec::Mpeg4, sequence_header: Vec::new() }
    }

    pub fn prepare_picture(&mut self, picture: &mut Vec<u8>, follows_field: bool) -> PictureInfo {
        let (mut info, mut header_end) = (PictureInfo::default(), None);
        let (mut has_header, mut has_group_header, mut is_intra, mut has_matrices) = (false, false, false, false);
        for (index, code) in iter_start_codes(picture) {
            match (self.is_mpeg4, code) {
                (false, [0xb3, fields @ ..]) => {
                    has_header = true;
                    info.interval_ticks =
                        fields.get(3).and_then(|codes| INTERVAL_TICKS.get(usize::from(codes & 0x0f))).copied();
                }
                (true, [0x20..=0x2f, ..]) => has_header |= header_end.is_none(),
                (false, [0xb8, ..]) | (true, [0xb3, ..]) => {
                    (header_end, has_group_header) = (header_end.or(Some(index)), true)
                }
                (false, [0x00, high_bits, flags, ..]) => {
                    (header_end, is_intra) = (header_end.or(Some(index)), flags >> 3 & 7 == 1);
                    let temporal_reference = u32::from(*high_bits) << 2 | u32::from(flags >> 6);
                    info.order = Some(PictureOrder {
                        count: 2 * temporal_reference,
                        bit_count: 11,
                        is_restart: has_group_header,
                    });
                }
                (false, [0xb5, 0x30..=0x3f, ..]) => has_matrices = true,
                (false, [0xb5, 0x80..=0x8f, _, flags, ..]) => info.is_field = flags & 3 != FRAME_STRUCTURE,
                (false, [0x01..=0xaf, ..]) => break,
                (true, [0xb6, flags, ..]) => {
                    (header_end, is_intra) = (header_end.or(Some(index)), flags >> 6 == 0);
                    break;
                }
                _ => {}
            }
        }
        let (header, header_end) = (&mut self.sequence_header, header_end.unwrap_or(0));
        info.access = Access::new(is_intra && !(follows_field && info.is_field), has_header || !header.is_empty());
        if has_header {
            header.clear();
            if header_end <= MAX_PARAMETER_SETS_LENGTH {
                header.extend_from_slice(&picture[..header_end]);
            }
        } else if info.access == Access::Keyframe {
            picture.splice(header_end..header_end, header.iter().copied());
        }
        // An inserted sequence header would reset the quantization matrices that this picture loads.
        if has_matrices {
            header.clear();
        }
        info
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sequence_header_is_not_inserted_after_a_picture_loads_quantization_matrices() {
        let [header, intra, matrices, slice]: [&[u8]; 4] =
            [b"\0\0\x01\xb3S", b"\0\0\x01\0\0\x08", b"\0\0\x01\xb5\x38", b"\0\0\x01\x01D"];
        let mut parser = MpegParser::new(VideoCodec::Mpeg2);
        let mut prepare = |parts: &[&[u8]]| {
            let mut picture = parts.concat();
            (parser.prepare_picture(&mut picture, false).access == Access::Keyframe, picture)
        };
        assert_eq!(prepare(&[intra, slice]), (false, [intra, slice].concat()));
        assert_eq!(prepare(&[header, intra, slice]), (true, [header, intra, slice].concat()));
        assert_eq!(prepare(&[intra, matrices, slice]), (true, [header, intra, matrices, slice].concat()));
        assert_eq!(prepare(&[intra, slice]), (false, [intra, slice].concat()));
    }
}
