//! The parameter sets that a decoder of the whole H.264 or H.265 stream holds. One that starts at a keyframe needs them all.

use std::collections::BTreeMap;

use super::MAX_PARAMETER_SETS_LENGTH;
use crate::VideoCodec;
use crate::order_count::{BitReader, unescape_bytes};

const MAX_SET_ID: u32 = 255;
/// The bits of a profile and of a level in H.265's `profile_tier_level`.
const PROFILE_BIT_COUNT: usize = 88;
const LEVEL_BIT_COUNT: usize = 8;

/// In the order in which a decoder needs them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum SetKind {
    Video,
    Sequence,
    Picture,
}

pub struct ParameterSet {
    pub kind: SetKind,
    id: u32,
    /// The ID of the sequence parameter set to which a picture parameter set refers.
    sequence_id: Option<u32>,
    /// The NAL unit.
    pub bytes: Vec<u8>,
}

impl ParameterSet {
    /// Returns `None` if the NAL `unit` is no parameter set of the base layer. A malformed one has the ID 0.
    pub fn decode(codec: VideoCodec, unit: &[u8]) -> Option<Self> {
        let (kind, header_length) = match (codec, unit) {
            (VideoCodec::H264, [first, ..]) if first & 0x1f == 7 => (SetKind::Sequence, 1),
            (VideoCodec::H264, [first, ..]) if first & 0x1f == 8 => (SetKind::Picture, 1),
            (VideoCodec::H265, [0x40, 0..8, ..]) => (SetKind::Video, 2),
            (VideoCodec::H265, [0x42, 0..8, ..]) => (SetKind::Sequence, 2),
            (VideoCodec::H265, [0x44, 0..8, ..]) => (SetKind::Picture, 2),
            _ => return None,
        };
        let reader = &mut BitReader { bytes: &unescape_bytes(&unit[header_length..]), bit_index: 0 };
        let id = match kind {
            SetKind::Video => reader.read_bits(4),
            SetKind::Sequence if codec == VideoCodec::H264 => reader.read_bits(24).and_then(|_| reader.read_code()),
            SetKind::Sequence => read_h265_sequence_id(reader),
            SetKind::Picture => reader.read_code(),
        };
        let sequence_id = reader.read_code().filter(|_| kind == SetKind::Picture);
        Some(Self { kind, id: id.filter(|id| *id <= MAX_SET_ID).unwrap_or(0), sequence_id, bytes: unit.to_vec() })
    }

    pub fn get_key(&self) -> (SetKind, u32) {
        (self.kind, self.id)
    }
}

/// Follows sections 7.3.2.2 and 7.3.3 of H.265.
pub fn read_h265_sequence_id(reader: &mut BitReader<'_>) -> Option<u32> {
    let sublayer_count = reader.read_bits(8)? >> 1 & 7;
    reader.bit_index += PROFILE_BIT_COUNT + LEVEL_BIT_COUNT;
    if sublayer_count > 0 {
        // Each sublayer has one flag for a profile and one for a level. The unused flags are 0.
        let flags = reader.read_bits(16)?;
        reader.bit_index += (flags & 0xaaaa).count_ones() as usize * PROFILE_BIT_COUNT;
        reader.bit_index += (flags & 0x5555).count_ones() as usize * LEVEL_BIT_COUNT;
    }
    reader.read_code()
}

#[derive(Default)]
pub struct ParameterSets {
    sets: BTreeMap<(SetKind, u32), ParameterSet>,
    /// Whether input is missing since the last picture with both a sequence and a picture parameter set.
    pub follows_loss: bool,
}

impl ParameterSets {
    /// Stores `new_sets`, which precede one slice. If they have a new sequence parameter set and a picture parameter
    /// set, they outdate the sets that referred to the former's ID. After a loss they outdate all, as the encoder is new.
    pub fn store_sets(&mut self, new_sets: Vec<ParameterSet>) {
        if new_sets.iter().any(|set| set.kind == SetKind::Picture) {
            for set in new_sets.iter().filter(|set| set.kind == SetKind::Sequence) {
                let follows_loss = std::mem::take(&mut self.follows_loss);
                if self.sets.get(&set.get_key()).is_none_or(|stored| stored.bytes != set.bytes) {
                    self.sets.retain(|_, stored| {
                        stored.kind == SetKind::Video || (!follows_loss && stored.sequence_id != Some(set.id))
                    });
                }
            }
        }
        for set in new_sets {
            self.sets.remove(&set.get_key());
            if self.sets.values().chain([&set]).map(|set| set.bytes.len()).sum::<usize>() <= MAX_PARAMETER_SETS_LENGTH {
                self.sets.insert(set.get_key(), set);
            }
        }
    }

    pub fn iter_sets(&self, kind: SetKind) -> impl Iterator<Item = &ParameterSet> {
        self.sets.range((kind, 0)..=(kind, MAX_SET_ID)).map(|(_, set)| set)
    }

    /// Returns the unescaped sequence and picture parameter set of the slices with `picture_set_id`.
    pub fn find_active_sets(&self, picture_set_id: u32) -> Option<[Vec<u8>; 2]> {
        let picture_set = self.sets.get(&(SetKind::Picture, picture_set_id))?;
        let sequence_set = self.sets.get(&(SetKind::Sequence, picture_set.sequence_id?))?;
        Some([sequence_set, picture_set].map(|set| unescape_bytes(&set.bytes)))
    }
}
