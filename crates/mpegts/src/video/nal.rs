//! The picture headers of H.264 and H.265.

use std::collections::BTreeSet;

use h264_reader::nal::sei::{HeaderType, SeiReader};
use h264_reader::nal::sps::SeqParameterSet;
use h264_reader::rbsp::{self, ByteReader};

use super::parameter_sets::{ParameterSet, ParameterSets, SetKind, read_h265_sequence_id};
use super::{Access, PictureInfo, PictureOrder, Role, classify_start_code};
use crate::order_count::{BitReader, IDR_SLICE_TYPE, SequenceSet, read_slice_start, unescape_slice_header};
use crate::start_code::{START_CODE, iter_nal_ranges};
use crate::{TICKS_PER_SECOND, VideoCodec};

const SET_KINDS: [SetKind; 3] = [SetKind::Video, SetKind::Sequence, SetKind::Picture];

pub struct NalParser {
    codec: VideoCodec,
    pub sets: ParameterSets,
}

impl NalParser {
    pub fn new(codec: VideoCodec) -> Self {
        Self { codec, sets: ParameterSets::default() }
    }

    pub fn prepare_picture(&mut self, picture: &mut Vec<u8>, is_random_access: bool) -> PictureInfo {
        let mut ranges = iter_nal_ranges(picture);
        let (mut own_sets, mut has_recovery_point, mut slice) = (Vec::new(), false, &[][..]);
        // By kind: the end of the delimiter, or of the last set that must precede the inserted ones.
        let mut insert_indices = [0; SET_KINDS.len()];
        for range in ranges.by_ref() {
            let unit = &picture[range.clone()];
            match classify_start_code(self.codec, unit) {
                Some(Role::FirstSlice) => {
                    slice = unit;
                    break;
                }
                Some(Role::Delimiter) => insert_indices.fill(range.end),
                _ => has_recovery_point |= is_recovery_point(self.codec, unit),
            }
            if let Some(set) = ParameterSet::decode(self.codec, unit) {
                insert_indices[set.kind as usize..].fill(range.end);
                own_sets.push(set);
            }
        }
        let later_sets = Vec::from_iter(ranges.filter_map(|range| ParameterSet::decode(self.codec, &picture[range])));
        let own_keys = BTreeSet::from_iter(own_sets.iter().map(ParameterSet::get_key));
        let sequence_set = own_sets.iter().find(|set| set.kind == SetKind::Sequence);
        let has_sequence_set = sequence_set.is_some();
        let interval_ticks = sequence_set.filter(|_| self.codec == VideoCodec::H264).and_then(read_interval_ticks);
        self.sets.store_sets(own_sets);

        let mut info = PictureInfo { interval_ticks, ..PictureInfo::default() };
        let is_intra = self.codec == VideoCodec::H264 && self.read_h264_slice(slice, &mut info);
        if self.codec == VideoCodec::H265 {
            info.order = self.read_h265_order(slice);
        }
        // Some encoders mark no recovery point. Each of these signs also occurs alone at pictures that are none.
        let sign_count = u8::from(is_intra) + u8::from(has_sequence_set) + u8::from(is_random_access);
        let needed_kinds = &SET_KINDS[usize::from(self.codec == VideoCodec::H264)..];
        let has_sets = needed_kinds.iter().all(|kind| self.sets.iter_sets(*kind).next().is_some());
        info.access = Access::new(is_key_slice(self.codec, slice) || has_recovery_point || sign_count >= 2, has_sets);
        if info.access == Access::Keyframe {
            for (kind, index) in SET_KINDS.into_iter().zip(insert_indices).rev() {
                let missing_sets = self.sets.iter_sets(kind).filter(|set| !own_keys.contains(&set.get_key()));
                picture.splice(index..index, missing_sets.flat_map(|set| [&[0], &START_CODE[..], &set.bytes].concat()));
            }
        }
        self.sets.store_sets(later_sets);
        info
    }

    /// Adds the order and the structure of `slice` to `info`, and returns whether it is an intra slice.
    fn read_h264_slice(&self, slice: &[u8], info: &mut PictureInfo) -> bool {
        let header = unescape_slice_header(slice);
        let Some((is_intra, picture_set_id)) = read_slice_start(&header) else { return false };
        if let Some([sequence_set, _]) = self.sets.find_active_sets(picture_set_id)
            && let Some(sequence) = SequenceSet::decode(&sequence_set)
            && let Some((_, is_field, count)) = sequence.layout.read_fields(&header)
        {
            let is_restart = is_key_slice(self.codec, slice);
            info.is_field = is_field;
            info.order =
                (count.length > 0).then_some(PictureOrder { count: count.value, bit_count: count.length, is_restart });
        }
        is_intra
    }

    /// Follows sections 7.3.2.2, 7.3.2.3 and 7.3.6.1 of H.265 to the `slice_pic_order_cnt_lsb` of a picture's first `slice`.
    fn read_h265_order(&self, slice: &[u8]) -> Option<PictureOrder> {
        const NAL_HEADER_BIT_COUNT: usize = 16;
        let create_reader = |bytes| BitReader { bytes, bit_index: NAL_HEADER_BIT_COUNT };
        let header = unescape_slice_header(slice);
        let mut slice_reader = create_reader(&header);
        slice_reader.read_bits(1 + u32::from(is_key_slice(self.codec, slice)))?;
        let [sequence_set, picture_set] = self.sets.find_active_sets(slice_reader.read_code()?)?;

        let reader = &mut create_reader(&sequence_set);
        read_h265_sequence_id(reader)?;
        let has_color_plane = reader.read_code()? == 3 && reader.read_flag()?;
        let (_size, has_window) = (reader.skip_codes(2)?, reader.read_flag()?);
        reader.skip_codes(4 * u32::from(has_window) + 2)?;
        let count_length = reader.read_field_length()?;

        let reader = &mut create_reader(&picture_set);
        let (_ids, _has_dependent_slices) = (reader.skip_codes(2)?, reader.read_flag()?);
        let (output_flag_length, extra_length) = (reader.read_bits(1)?, reader.read_bits(3)?);

        let (_extra_bits, _slice_type) = (slice_reader.read_bits(extra_length)?, slice_reader.read_code()?);
        slice_reader.read_bits(output_flag_length + 2 * u32::from(has_color_plane))?;
        let is_restart = matches!(slice[0] >> 1, 19 | 20);
        let frame_count = if is_restart { 0 } else { slice_reader.read_bits(count_length)? };
        Some(PictureOrder { count: 2 * frame_count, bit_count: count_length + 1, is_restart })
    }
}

/// Returns whether `slice` belongs to an IDR picture of H.264, or an intra random access point of H.265.
fn is_key_slice(codec: VideoCodec, slice: &[u8]) -> bool {
    slice.first().is_some_and(|first| match codec {
        VideoCodec::H264 => first & 0x1f == IDR_SLICE_TYPE,
        _ => matches!(first >> 1 & 0x3f, 16..=23),
    })
}

/// Returns whether the NAL `unit` has a recovery point message. Both codecs frame their messages alike.
fn is_recovery_point(codec: VideoCodec, unit: &[u8]) -> bool {
    let messages = match (codec, unit) {
        (VideoCodec::H264, [first, messages @ ..]) if first & 0x1f == 6 => messages,
        (VideoCodec::H265, [0x4e, _, messages @ ..]) => messages,
        _ => return false,
    };
    let mut scratch = Vec::new();
    let mut reader = SeiReader::from_rbsp_bytes(ByteReader::without_skip(messages), &mut scratch);
    std::iter::from_fn(|| Some(reader.next().ok()??.payload_type)).any(|kind| kind == HeaderType::RecoveryPoint)
}

fn read_interval_ticks(sequence_set: &ParameterSet) -> Option<i64> {
    let reader = rbsp::BitReader::new(ByteReader::skipping_h264_header(&sequence_set.bytes[..]));
    Some((TICKS_PER_SECOND as f64 / SeqParameterSet::from_bits(reader).ok()?.fps()?).round() as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELIMITER: &[u8] = b"\0\0\0\x01\x09\xf0";
    /// Two sequence parameter sets with the ID 0, and one with the ID 1.
    const SPS: [&[u8]; 3] = [b"\0\0\0\x01\x67Bab\x80", b"\0\0\0\x01\x67Bcd\x80", b"\0\0\0\x01\x67Bab\x40"];
    /// Two picture parameter sets with the ID 0, one with the ID 1, and one with the ID 0 for the sequence set 1.
    const PPS: [&[u8]; 4] =
        [b"\0\0\0\x01\x68\xc1", b"\0\0\0\x01\x68\xc2", b"\0\0\0\x01\x68\x51", b"\0\0\0\x01\x68\xa1"];
    const IDR_SLICE: &[u8] = b"\0\0\x01\x65\x88\x80";
    const INTRA_SLICE: &[u8] = b"\0\0\x01\x41\x88\x80";
    const P_SLICE: &[u8] = b"\0\0\x01\x41\x9a";
    /// User data, and then a recovery point.
    const MESSAGES: &[u8] = b"\0\0\x01\x06\x05\x01U\x06\x01\xc4\x80";

    /// Returns what the parser makes of the last of `pictures`. An empty one stands for a loss.
    fn prepare_pictures(pictures: &[&[&[u8]]], is_random_access: bool) -> (Access, Vec<u8>) {
        let (mut parser, mut result) = (NalParser::new(VideoCodec::H264), Default::default());
        for units in pictures {
            parser.sets.follows_loss |= units.is_empty();
            let mut picture = units.concat();
            result = (parser.prepare_picture(&mut picture, is_random_access).access, picture);
        }
        result
    }

    #[track_caller]
    fn assert_last_keyframe(pictures: &[&[&[u8]]], expected: &[&[u8]]) {
        assert_eq!(prepare_pictures(pictures, false), (Access::Keyframe, expected.concat()));
    }

    #[test]
    fn keyframe_without_parameter_sets_gets_the_newest_of_each_id_after_its_delimiter() {
        let first = [DELIMITER, SPS[0], PPS[0], IDR_SLICE];
        assert_last_keyframe(&[&first], &first);
        assert_last_keyframe(
            &[&first, &[PPS[1], P_SLICE], &[PPS[2], P_SLICE], &[DELIMITER, IDR_SLICE]],
            &[DELIMITER, SPS[0], PPS[1], PPS[2], IDR_SLICE],
        );
        assert_last_keyframe(&[&first, &[PPS[2], P_SLICE], &first], &[DELIMITER, SPS[0], PPS[0], PPS[2], IDR_SLICE]);
    }

    #[test]
    fn sets_of_an_earlier_format_or_encoder_are_not_inserted() {
        let first = [SPS[0], PPS[0], PPS[2], IDR_SLICE];
        let (new_format, new_encoder) = ([SPS[1], PPS[0], IDR_SLICE], [SPS[2], PPS[3], IDR_SLICE]);
        assert_last_keyframe(&[&first, &new_format], &new_format);
        assert_last_keyframe(&[&first, &[], &new_encoder], &new_encoder);
    }

    #[test]
    fn random_access_indicator_is_neither_necessary_nor_sufficient() {
        for (units, is_random_access, expected) in [
            (&[MESSAGES, P_SLICE][..], false, Access::Keyframe),
            (&[SPS[0], PPS[0], INTRA_SLICE], false, Access::Keyframe),
            (&[INTRA_SLICE], true, Access::Keyframe),
            (&[INTRA_SLICE], false, Access::Dependent),
            (&[SPS[0], PPS[0], P_SLICE], false, Access::Dependent),
            (&[P_SLICE], true, Access::Dependent),
        ] {
            assert_eq!(prepare_pictures(&[&[SPS[0], PPS[0], IDR_SLICE], units], is_random_access).0, expected);
        }
        assert_eq!(prepare_pictures(&[&[IDR_SLICE]], true).0, Access::MissingParameters);
    }
}
