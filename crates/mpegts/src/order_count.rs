//! Continues H.264's frame numbers and picture order counts where decoding resumes at a keyframe that is no IDR picture.
//!
//! Slices state only the count's low bits, so after a loss a decoder can place that keyframe before pictures that it has
//! shown, and then skips pictures. For a gap in the frame numbers, it invents reference frames with counts of its own.
//! Decoding uses only differences of both values, which constant offsets preserve.

use std::ops::Range;

use crate::start_code::iter_nal_ranges;

pub const SLICE_TYPE: u8 = 1;
const PARTITION_A_TYPE: u8 = 2;
pub const IDR_SLICE_TYPE: u8 = 5;
const SEQUENCE_SET_TYPE: u8 = 7;
/// The profiles whose sequence parameter set states the chroma format.
const HIGH_PROFILES: [u32; 13] = [44, 83, 86, 100, 110, 118, 122, 128, 134, 135, 138, 139, 244];
/// A slice's count is within this many bytes of its start.
const MAX_HEADER_LENGTH: usize = 32;
/// The bits of a NAL unit's first byte that are not all 0 in a reference picture.
pub const REFERENCE_MASK: u8 = 0x60;
const MAX_REFERENCE_COUNT: u32 = 16;
const ESCAPE_BYTE: u8 = 3;

/// A counter of `length` bits in a slice header, which wraps.
pub struct Field {
    pub bit_index: usize,
    pub length: u32,
    pub value: u32,
}

impl Field {
    pub fn wrap_value(&self, value: u32) -> u32 {
        value % (1 << self.length)
    }

    /// Returns the offset that turns the field's value into `value`.
    pub fn get_offset_to(&self, value: u32) -> u32 {
        self.wrap_value(value.wrapping_sub(self.value))
    }

    /// Replaces the field in the `bytes` from which it was read with the low bits of `value`.
    pub fn write_value(&self, bytes: &mut [u8], value: u32) {
        for (index, shift) in (self.bit_index..).zip((0..self.length).rev()) {
            bytes[index / 8] ^= (((self.value ^ value) >> shift & 1) as u8) << (7 - index % 8);
        }
    }
}

pub struct BitReader<'a> {
    pub bytes: &'a [u8],
    pub bit_index: usize,
}

impl BitReader<'_> {
    pub fn read_bits(&mut self, count: u32) -> Option<u32> {
        (0..count).try_fold(0, |value, _| {
            let bit = self.bytes.get(self.bit_index / 8)? >> (7 - self.bit_index % 8) & 1;
            self.bit_index += 1;
            Some(value << 1 | u32::from(bit))
        })
    }

    pub fn read_field(&mut self, length: u32) -> Option<Field> {
        Some(Field { bit_index: self.bit_index, length, value: self.read_bits(length)? })
    }

    pub fn read_flag(&mut self) -> Option<bool> {
        Some(self.read_bits(1)? == 1)
    }

    /// Reads an unsigned exponential Golomb code.
    pub fn read_code(&mut self) -> Option<u32> {
        let zero_count = (0..u32::BITS).find(|_| self.read_flag() == Some(true))?;
        Some((1 << zero_count) - 1 + self.read_bits(zero_count)?)
    }

    /// Skips `count` exponential Golomb codes, signed or not.
    pub fn skip_codes(&mut self, count: u32) -> Option<()> {
        (0..count).try_for_each(|_| self.read_code().map(drop))
    }

    /// Reads the length of a field of 4 to 16 bits.
    pub fn read_field_length(&mut self) -> Option<u32> {
        self.read_code().filter(|code| *code <= 12).map(|code| code + 4)
    }

    fn skip_scaling_list(&mut self, length: usize) -> Option<()> {
        let mut scale = 8u8;
        for _ in 0..length {
            let code = self.read_code()?;
            let magnitude = code.div_ceil(2) as u8;
            scale = if code % 2 == 1 { scale.wrapping_add(magnitude) } else { scale.wrapping_sub(magnitude) };
            if scale == 0 {
                break;
            }
        }
        Some(())
    }
}

/// What a sequence parameter set states about the fields up to a slice's `pic_order_cnt_lsb`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SliceLayout {
    has_color_plane: bool,
    frame_number_length: u32,
    has_field_flag: bool,
    /// It is 0 if the count follows from the frame number.
    pub count_length: u32,
}

/// What a sequence parameter set states about slice headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SequenceSet {
    pub layout: SliceLayout,
    pub has_chroma: bool,
    pub max_reference_count: usize,
}

impl SequenceSet {
    /// Returns the result of `select_part` on which all sets of `keyframe` agree.
    pub fn read_common<T: PartialEq>(keyframe: &[u8], select_part: impl Fn(Self) -> Option<T>) -> Option<T> {
        let sets = iter_nal_units(keyframe).filter(|(kind, _)| *kind == SEQUENCE_SET_TYPE);
        let mut parts = sets.map(|(_, range)| select_part(Self::decode(&unescape_bytes(&keyframe[range]))?));
        parts.next().flatten().filter(|first| parts.all(|other| other.as_ref() == Some(first)))
    }

    /// Returns `None` if the unescaped `bytes` are malformed, or the counts follow a cycle.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let reader = &mut BitReader { bytes, bit_index: 8 };
        let profile = reader.read_bits(24)? >> 16;
        let _set_id = reader.read_code()?;
        let (mut has_color_plane, mut has_chroma) = (false, true);
        if HIGH_PROFILES.contains(&profile) {
            let chroma_format = reader.read_code()?;
            let has_full_chroma = chroma_format == 3;
            has_color_plane = has_full_chroma && reader.read_flag()?;
            has_chroma = chroma_format > 0 && !has_color_plane;
            let _depths_and_bypass = (reader.read_code()?, reader.read_code()?, reader.read_flag()?);
            if reader.read_flag()? {
                for index in 0..if has_full_chroma { 12 } else { 8 } {
                    if reader.read_flag()? {
                        reader.skip_scaling_list(if index < 6 { 16 } else { 64 })?;
                    }
                }
            }
        }
        let frame_number_length = reader.read_field_length()?;
        let count_type = reader.read_code().filter(|count_type| *count_type != 1)?;
        let count_length = if count_type == 0 { reader.read_field_length()? } else { 0 };
        let max_reference_count = reader.read_code()?.min(MAX_REFERENCE_COUNT) as usize;
        let _gaps_and_size = (reader.read_flag()?, reader.read_code()?, reader.read_code()?);
        let layout =
            SliceLayout { has_color_plane, frame_number_length, has_field_flag: !reader.read_flag()?, count_length };
        Some(Self { layout, has_chroma, max_reference_count })
    }
}

impl SliceLayout {
    /// Reads what follows a slice's `pic_parameter_set_id`: its frame number, and whether it belongs to a field.
    pub fn read_frame_number(&self, reader: &mut BitReader<'_>) -> Option<(Field, bool)> {
        reader.read_bits(2 * u32::from(self.has_color_plane))?;
        let frame_number = reader.read_field(self.frame_number_length)?;
        let is_field = self.has_field_flag && reader.read_flag()?;
        reader.read_bits(is_field.into())?;
        Some((frame_number, is_field))
    }

    /// Returns the frame number of the unescaped slice `bytes`, whether it belongs to a field, and its count.
    pub fn read_fields(&self, bytes: &[u8]) -> Option<(Field, bool, Field)> {
        let reader = &mut BitReader { bytes, bit_index: 8 };
        reader.skip_codes(3)?;
        let (frame_number, is_field) = self.read_frame_number(reader)?;
        if bytes[0] & 0x1f == IDR_SLICE_TYPE {
            reader.read_code()?;
        }
        Some((frame_number, is_field, reader.read_field(self.count_length)?))
    }
}

/// Returns the start of `slice` up to its count, unescaped.
pub fn unescape_slice_header(slice: &[u8]) -> Vec<u8> {
    unescape_bytes(&slice[..slice.len().min(MAX_HEADER_LENGTH)])
}

/// Returns whether the unescaped slice `bytes` is an intra slice, and the ID of its picture parameter set.
pub fn read_slice_start(bytes: &[u8]) -> Option<(bool, u32)> {
    let reader = &mut BitReader { bytes, bit_index: 8 };
    let (_position, slice_type, set_id) = (reader.read_code()?, reader.read_code()?, reader.read_code()?);
    Some((matches!(slice_type, 2 | 7), set_id))
}

/// Iterates over the type and the range of each NAL unit of `picture`, without the zeros that follow it.
pub fn iter_nal_units(picture: &[u8]) -> impl Iterator<Item = (u8, Range<usize>)> {
    iter_nal_ranges(picture).map(|range| (picture[range.start] & 0x1f, range))
}

pub fn unescape_bytes(bytes: &[u8]) -> Vec<u8> {
    let is_escape = |index: usize| bytes[..=index].ends_with(&[0, 0, ESCAPE_BYTE]);
    (0..bytes.len()).filter(|index| !is_escape(*index)).map(|index| bytes[index]).collect()
}

/// Appends `bytes` to `output`, which does not end with a zero.
pub fn append_escaped_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    for &byte in bytes {
        if byte <= ESCAPE_BYTE && output.ends_with(&[0, 0]) {
            output.push(ESCAPE_BYTE);
        }
        output.push(byte);
    }
    if output.ends_with(&[0]) {
        output.push(ESCAPE_BYTE);
    }
}

/// Follows the pictures that one decoder gets.
#[derive(Debug, Default)]
pub struct OrderCountShifter {
    /// `None` if the parameter sets of the newest keyframe state no count, or disagree.
    layout: Option<SliceLayout>,
    /// The frame number of the decoder's newest reference picture.
    reference_number: Option<u32>,
    /// The highest count that the decoder has. Only the low bits of both are valid.
    highest_count: Option<u32>,
    /// What is added to every frame number and count until the next IDR picture.
    number_offset: u32,
    count_offset: u32,
}

impl OrderCountShifter {
    /// Returns a replacement for `picture` if its slices must change. `is_resuming` marks a keyframe after a loss.
    pub fn shift_picture(&mut self, picture: &[u8], is_keyframe: bool, mut is_resuming: bool) -> Option<Vec<u8>> {
        if is_keyframe {
            self.update_layout(picture);
        }
        let layout = self.layout?;
        let (mut output, mut copied_length) = (Vec::new(), 0);
        let is_slice = |(kind, _): &(u8, _)| matches!(*kind, SLICE_TYPE | PARTITION_A_TYPE | IDR_SLICE_TYPE);
        for (kind, range) in iter_nal_units(picture).filter(is_slice) {
            let slice = &picture[range.clone()];
            let header = unescape_slice_header(slice);
            let ((is_intra, _), (number, _, count)) = (read_slice_start(&header)?, layout.read_fields(&header)?);
            if kind == IDR_SLICE_TYPE {
                *self = Self { layout: Some(layout), ..Self::default() };
            }
            // The recovery points of intra refresh have references, which the gap marks as missing.
            if std::mem::take(&mut is_resuming) && is_intra {
                self.number_offset = self.reference_number.map_or(0, |previous| number.get_offset_to(previous + 1));
                // A frame's two fields take one count each.
                self.count_offset = self.highest_count.map_or(0, |highest| count.get_offset_to(highest + 2));
            }
            let (new_number, new_count) = (number.value + self.number_offset, count.value + self.count_offset);
            if slice[0] & REFERENCE_MASK != 0 {
                self.reference_number = Some(new_number);
            }
            let is_lower =
                |highest: &mut u32| count.wrap_value(new_count.wrapping_sub(*highest)) < 1 << (count.length - 1);
            self.highest_count.take_if(is_lower);
            self.highest_count.get_or_insert(new_count);
            if (self.number_offset, self.count_offset) != (0, 0) {
                let mut bytes = unescape_bytes(slice);
                number.write_value(&mut bytes, new_number);
                count.write_value(&mut bytes, new_count);
                output.extend_from_slice(&picture[copied_length..range.start]);
                append_escaped_bytes(&mut output, &bytes);
                copied_length = range.end;
            }
        }
        (copied_length > 0).then(|| [&output, &picture[copied_length..]].concat())
    }

    fn update_layout(&mut self, keyframe: &[u8]) {
        let layout = SequenceSet::read_common(keyframe, |set| (set.layout.count_length > 0).then_some(set.layout));
        if layout != self.layout {
            *self = Self { layout, ..Self::default() };
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::start_code::START_CODE;

    proptest! {
        #[test]
        fn shift_changes_only_the_count(count in 0..16u8, tail in prop::collection::vec(0..5u8, 0..40)) {
            let layout = SliceLayout { has_color_plane: false, frame_number_length: 9, has_field_flag: false, count_length: 4 };
            let build_picture = |count: u8| {
                let mut picture = START_CODE.to_vec();
                append_escaped_bytes(&mut picture, &[&[0x41, 0xe0, count], &tail[..], &[0x80, 0, 0]].concat());
                [&picture[..], &[0], &picture].concat()
            };
            let mut shifter = OrderCountShifter { layout: Some(layout), count_offset: 7, ..Default::default() };
            prop_assert_eq!(shifter.shift_picture(&build_picture(count), false, false), Some(build_picture((count + 7) % 16)));
        }

        #[test]
        fn any_parameter_set_and_slice_are_accepted(set: [u8; 24], slice: Vec<u8>) {
            let picture = [b"\0\0\x01\x67", &set[..], b"\0\0\x01\x41", &slice].concat();
            let mut shifter = OrderCountShifter::default();
            (0..2).for_each(|_| drop(shifter.shift_picture(&picture, true, true)));
        }
    }
}
