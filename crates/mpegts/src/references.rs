//! Lets a strict decoder, such as Chromium's, start H.264 at a keyframe that is no IDR picture.
//!
//! Such a decoder fails if a slice header releases a reference frame that it never had, as the headers after the keyframe
//! of an open GOP do. So an intra keyframe becomes an IDR picture, and those operations are removed. A recovery point of
//! intra refresh needs references, which a decoder invents for a gap in the frame numbers.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::order_count::{
    BitReader, Field, IDR_SLICE_TYPE, REFERENCE_MASK, SLICE_TYPE, SequenceSet, append_escaped_bytes, iter_nal_units,
    unescape_bytes,
};

const PICTURE_SET_TYPE: u8 = 8;
const MAX_PICTURE_SET_ID: u32 = 255;
/// The memory management operation that releases a short-term reference.
const RELEASE_OPERATION: u32 = 1;
/// The memory management operation that releases all references, and restarts the frame numbers and order counts.
const RESET_OPERATION: u32 = 5;
const P_SLICE: u32 = 0;
const B_SLICE: u32 = 1;
const I_SLICE: u32 = 2;

/// What a picture parameter set states about the syntax of a slice header.
#[derive(Clone, Copy, Debug)]
struct PictureSet {
    has_cabac: bool,
    has_bottom_count: bool,
    /// The last index of each reference list.
    last_indices: [u32; 2],
    /// Whether P slices and B slices have a table of weights.
    has_weights: [bool; 2],
    has_deblocking_fields: bool,
    has_redundant_count: bool,
}

impl PictureSet {
    /// Returns the ID and the set, or `None` if the unescaped `bytes` are malformed or have slice groups.
    fn decode(bytes: &[u8]) -> Option<(u32, Self)> {
        let reader = &mut BitReader { bytes, bit_index: 8 };
        let (id, _sequence_set_id) = (reader.read_code().filter(|id| *id <= MAX_PICTURE_SET_ID)?, reader.read_code()?);
        let (has_cabac, has_bottom_count) = (reader.read_flag()?, reader.read_flag()?);
        reader.read_code().filter(|last_group_index| *last_group_index == 0)?;
        let last_indices = [reader.read_code()?, reader.read_code()?];
        let has_weights = [reader.read_flag()?, reader.read_bits(2)? == 1];
        reader.skip_codes(3)?;
        let (has_deblocking_fields, _, has_redundant_count) =
            (reader.read_flag()?, reader.read_flag()?, reader.read_flag()?);
        let set =
            Self { has_cabac, has_bottom_count, last_indices, has_weights, has_deblocking_fields, has_redundant_count };
        Some((id, set))
    }
}

/// The header of a slice that is no part of an IDR picture. Its positions count bits of the unescaped slice.
struct SliceHeader {
    is_intra: bool,
    is_reference: bool,
    is_field: bool,
    has_cabac: bool,
    number: Field,
    count: Field,
    /// The position of `dec_ref_pic_marking`.
    marking: Range<usize>,
    /// The memory management operations with their last arguments, or `None` for the sliding window.
    operations: Option<Vec<(u32, u32)>>,
    end_index: usize,
}

impl SliceHeader {
    /// Follows section 7.3.3 of H.264. Returns `None` for a malformed or a switching slice.
    fn decode(bytes: &[u8], sequence: &SequenceSet, sets: &BTreeMap<u32, PictureSet>) -> Option<Self> {
        let (reader, layout) = (&mut BitReader { bytes, bit_index: 8 }, sequence.layout);
        let (_position, kind, set) = (reader.read_code()?, reader.read_code()? % 5, sets.get(&reader.read_code()?)?);
        let list_count = [P_SLICE, B_SLICE, I_SLICE].contains(&kind).then_some((kind as usize + 1) % 3)?;
        let (number, is_field) = layout.read_frame_number(reader)?;
        let count = reader.read_field(layout.count_length)?;
        reader.skip_codes((layout.count_length > 0 && set.has_bottom_count && !is_field).into())?;
        reader.skip_codes(set.has_redundant_count.into())?;
        reader.read_bits((kind == B_SLICE).into())?;
        let mut last_indices = set.last_indices;
        if list_count > 0 && reader.read_flag()? {
            for last_index in &mut last_indices[..list_count] {
                *last_index = reader.read_code()?;
            }
        }
        for _ in 0..list_count {
            let has_modification = reader.read_flag()?;
            while has_modification && reader.read_code()? != 3 {
                reader.read_code()?;
            }
        }
        if set.has_weights.get(kind as usize) == Some(&true) {
            reader.skip_codes(1 + u32::from(sequence.has_chroma))?;
            for _ in last_indices[..list_count].iter().flat_map(|last_index| 0..=*last_index) {
                for code_count in &[2, 4][..=usize::from(sequence.has_chroma)] {
                    if reader.read_flag()? {
                        reader.skip_codes(*code_count)?;
                    }
                }
            }
        }
        let (is_reference, marking_start) = (bytes[0] & REFERENCE_MASK != 0, reader.bit_index);
        let mut operations = (is_reference && reader.read_flag()?).then(Vec::new);
        while let Some(operations) = &mut operations
            && let operation @ 1.. = reader.read_code()?
        {
            reader.skip_codes((operation == 3).into())?;
            operations.push((operation, if operation == RESET_OPERATION { 0 } else { reader.read_code()? }));
        }
        let (marking, is_intra, has_cabac) = (marking_start..reader.bit_index, kind == I_SLICE, set.has_cabac);
        reader.skip_codes(1 + u32::from(has_cabac && !is_intra))?;
        if set.has_deblocking_fields && reader.read_code()? != 1 {
            reader.skip_codes(2)?;
        }
        let end_index = reader.bit_index;
        Some(Self { is_intra, is_reference, is_field, has_cabac, number, count, marking, operations, end_index })
    }
}

#[derive(Default)]
struct BitWriter {
    bytes: Vec<u8>,
    bit_count: usize,
}

impl BitWriter {
    fn write_flag(&mut self, flag: bool) {
        self.bytes.resize(self.bit_count / 8 + 1, 0);
        self.bytes[self.bit_count / 8] |= u8::from(flag) << (7 - self.bit_count % 8);
        self.bit_count += 1;
    }

    /// Writes an unsigned exponential Golomb code.
    fn write_code(&mut self, value: u32) {
        let code = u64::from(value) + 1;
        (0..=2 * code.ilog2()).rev().for_each(|shift| self.write_flag(code >> shift & 1 == 1));
    }

    fn copy_bits(&mut self, bytes: &[u8], range: Range<usize>) {
        range.for_each(|index| self.write_flag(bytes[index / 8] >> (7 - index % 8) & 1 == 1));
    }
}

/// What replaces the marking of references in each slice of a picture.
enum Marking {
    Unchanged,
    /// With the IDR picture's ID.
    Idr(u32),
    /// For each frame to release, how far its number is below the picture's.
    Release(Vec<u32>),
}

impl Marking {
    /// Returns the unescaped slice `bytes` with this marking.
    fn rewrite_slice(&self, bytes: Vec<u8>, header: &SliceHeader) -> Option<Vec<u8>> {
        let mut writer = BitWriter::default();
        match self {
            Self::Unchanged => return Some(bytes),
            Self::Idr(id) => {
                writer.copy_bits(&bytes, 0..header.count.bit_index);
                writer.bytes[0] = bytes[0] & REFERENCE_MASK | IDR_SLICE_TYPE;
                writer.write_code(*id);
                writer.copy_bits(&bytes, header.count.bit_index..header.marking.start);
                // The earlier pictures are still shown, and this one is a short-term reference.
                (0..2).for_each(|_| writer.write_flag(false));
            }
            Self::Release(distances) => {
                writer.copy_bits(&bytes, 0..header.marking.start);
                // Without an operation, the sliding window has the same effect.
                writer.write_flag(!distances.is_empty());
                let codes = distances.iter().flat_map(|distance| [RELEASE_OPERATION, distance - 1]);
                codes.chain(distances.first().map(|_| 0)).for_each(|code| writer.write_code(code));
            }
        }
        if header.has_cabac {
            writer.copy_bits(&bytes, header.marking.end..header.end_index);
            (writer.bit_count..writer.bit_count.next_multiple_of(8)).for_each(|_| writer.write_flag(true));
            writer.bytes.extend_from_slice(&bytes[header.end_index.div_ceil(8)..]);
        } else {
            writer.copy_bits(&bytes, header.marking.end..8 * bytes.len() - bytes.last()?.trailing_zeros() as usize);
        }
        Some(writer.bytes)
    }
}

/// The decoder's state since it started at a keyframe that was no IDR picture.
#[derive(Debug)]
struct Recovery {
    /// What is added to every frame number and order count.
    number_offset: u32,
    count_offset: u32,
    /// The number of each reference frame, oldest first, and whether the decoder invented it. `None` after a field or
    /// a long-term reference.
    references: Option<Vec<(u32, bool)>>,
}

impl Recovery {
    /// Adds the picture with `header` to the references. The newest so far has `previous_number`.
    fn mark_picture(&mut self, header: &SliceHeader, previous_number: u32, max_count: usize) -> Marking {
        let has_other_operation = header.operations.iter().flatten().any(|(code, _)| *code != RELEASE_OPERATION);
        self.references.take_if(|_| header.is_field || has_other_operation);
        let Some(references) = &mut self.references else { return Marking::Unchanged };
        let number = header.number.wrap_value(header.number.value + self.number_offset);
        let subtract_from_number = |value: u32| header.number.wrap_value(number.wrapping_sub(value));
        let gap_length = subtract_from_number(previous_number).min(max_count as u32 + 1);
        // FFmpeg's decoder releases an invented frame by itself once `max_count` frames have followed it.
        let is_expired = |(other, is_invented): (u32, bool), newest_distance: u32| {
            is_invented && subtract_from_number(other) > newest_distance + max_count as u32
        };
        for distance in (1..gap_length).rev() {
            references.push((subtract_from_number(distance), true));
            references.drain(..references.len().saturating_sub(max_count));
            references.retain(|reference| !is_expired(*reference, distance));
        }
        if !header.is_reference {
            return Marking::Unchanged;
        }
        let stated = Vec::from_iter(header.operations.iter().flatten().map(|(_, code)| code.saturating_add(1)));
        let get_distance = |(other, _): (u32, bool)| subtract_from_number(other);
        let mut distances = stated.clone();
        distances.retain(|distance| references.extract_if(.., |other| get_distance(*other) == *distance).count() > 0);
        distances.extend(references.extract_if(.., |reference| is_expired(*reference, 0)).map(get_distance));
        distances.extend(references.drain(..(references.len() + 1).saturating_sub(max_count)).map(get_distance));
        distances.retain(|distance| *distance > 0);
        references.push((number, false));
        // Without operations, the sliding window releases the oldest frame.
        if header.operations.is_none() || distances == stated {
            Marking::Unchanged
        } else {
            Marking::Release(distances)
        }
    }
}

/// Follows the pictures that one decoder gets. A new decoder can take over at each keyframe that `is_resuming`.
#[derive(Debug, Default)]
pub struct ReferenceRepairer {
    /// `None` if the sequence parameter sets of the newest keyframe are unsupported, or disagree.
    sequence: Option<SequenceSet>,
    picture_sets: BTreeMap<u32, PictureSet>,
    /// The number of the decoder's newest reference frame.
    reference_number: u32,
    idr_id: u32,
    recovery: Option<Recovery>,
}

impl ReferenceRepairer {
    /// Returns a replacement for `picture` if its slices must change. `is_resuming` marks a keyframe after a loss.
    pub fn repair_picture(&mut self, picture: &[u8], is_keyframe: bool, is_resuming: bool) -> Option<Vec<u8>> {
        if is_keyframe {
            let sequence = SequenceSet::read_common(picture, Some);
            if std::mem::replace(&mut self.sequence, sequence) != sequence || is_resuming {
                self.recovery = None;
            }
        }
        let mut slices = Vec::new();
        for (kind, range) in iter_nal_units(picture) {
            match kind {
                PICTURE_SET_TYPE => self.picture_sets.extend(PictureSet::decode(&unescape_bytes(&picture[range]))),
                IDR_SLICE_TYPE => (self.recovery, self.reference_number) = (None, 0),
                SLICE_TYPE => slices.push(range),
                _ => {}
            }
        }
        let sequence = self.sequence?;
        let decode_slice = |range: &Range<usize>| {
            let bytes = unescape_bytes(&picture[range.clone()]);
            Some((SliceHeader::decode(&bytes, &sequence, &self.picture_sets)?, bytes))
        };
        // Outside a recovery, only the frame number is needed.
        slices.truncate(if is_resuming || self.recovery.is_some() { slices.len() } else { 1 });
        let decoded: Vec<_> = slices.iter().map(decode_slice).collect::<Option<_>>()?;
        let (first, _) = decoded.first()?;
        let max_count = sequence.max_reference_count.max(1);
        let marking = if is_resuming && first.is_reference && !first.is_field {
            self.start_recovery(first, decoded.iter().all(|(header, _)| header.is_intra), max_count)
        } else {
            let mark_picture = |recovery: &mut Recovery| recovery.mark_picture(first, self.reference_number, max_count);
            self.recovery.as_mut().map_or(Marking::Unchanged, mark_picture)
        };
        let number_offset = self.recovery.as_ref().map_or(0, |recovery| recovery.number_offset);
        self.reference_number = (first.number.value + number_offset).wrapping_sub((!first.is_reference).into());
        let count_offset = self.recovery.as_ref()?.count_offset;
        if first.operations.iter().flatten().any(|(code, _)| *code == RESET_OPERATION) {
            (self.recovery, self.reference_number) = (None, 0);
        }
        let (mut output, mut copied_length) = (Vec::new(), 0);
        for (range, (header, mut bytes)) in slices.into_iter().zip(decoded) {
            header.number.write_value(&mut bytes, header.number.value + number_offset);
            header.count.write_value(&mut bytes, header.count.value + count_offset);
            output.extend_from_slice(&picture[copied_length..range.start]);
            append_escaped_bytes(&mut output, &marking.rewrite_slice(bytes, &header)?);
            copied_length = range.end;
        }
        Some([&output, &picture[copied_length..]].concat())
    }

    fn start_recovery(&mut self, header: &SliceHeader, is_intra: bool, max_count: usize) -> Marking {
        let number = &header.number;
        if is_intra {
            let (number_offset, count_offset) = (number.get_offset_to(0), header.count.get_offset_to(0));
            self.recovery = Some(Recovery { number_offset, count_offset, references: Some(vec![(0, false)]) });
            // Consecutive IDR pictures need different IDs, and the encoder's own usually start at 0.
            self.idr_id = if self.idr_id == 100 { 101 } else { 100 };
            return Marking::Idr(self.idr_id);
        }
        // The gap must fill all references, both in a new decoder and in one that continues. FFmpeg's
        // starts it after the previous picture, also if that is no reference.
        let has_full_gap = |new_number: &u32| {
            let previous_numbers = [u32::MAX, 0, self.reference_number, self.reference_number.wrapping_add(1)];
            previous_numbers
                .iter()
                .all(|previous| number.wrap_value(new_number.wrapping_sub(*previous)) > max_count as u32)
        };
        // The shortest such gap repeats no number of the earlier references.
        let mut new_numbers =
            (1..1 << number.length).map(|step| number.wrap_value(self.reference_number.wrapping_add(step)));
        let Some(new_number) = new_numbers.find(has_full_gap) else { return Marking::Unchanged };
        let recovery =
            Recovery { number_offset: number.get_offset_to(new_number), count_offset: 0, references: Some(Vec::new()) };
        self.recovery.insert(recovery).mark_picture(header, 0, max_count)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// The parameter sets of libx264 with its defaults, and of its baseline profile.
    const PARAMETER_SETS: [&[u8]; 2] = [
        b"\0\0\x01\x67\x64\x00\x0d\xac\xd9\x41\x41\x9f\x9f\0\0\x01\x68\xeb\xe3\xcb\x22\xc0",
        b"\0\0\x01\x67\x42\xc0\x0a\xd9\x1e\xc0\x44\0\0\x01\x68\xcb\x83\xcb\x20",
    ];

    proptest! {
        #[test]
        fn any_slices_are_accepted(
            sets in prop::sample::select(&PARAMETER_SETS[..]),
            slices in prop::collection::vec((any::<bool>(), prop::sample::select(&[0xe0u8, 0xb8, 0xa8][..]), any::<Vec<u8>>()), 0..40),
        ) {
            let mut repairer = ReferenceRepairer::default();
            for (is_resuming, start, tail) in slices {
                let picture = [sets, b"\0\0\x01\x41", &[start], &tail].concat();
                repairer.repair_picture(&picture, true, is_resuming);
            }
        }
    }
}
