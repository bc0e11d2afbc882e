//! AAC's `program_config_element` (ISO/IEC 14496-3, section 4.4.1.1), which states a channel layout that ADTS has no code for.
//!
//! ffmpeg writes it only into a stream's first frame, and no decoder can start without it.

use crate::audio::ADTS_HEADER_LENGTH;
use crate::order_count::BitReader;

const ELEMENT_ID: u32 = 5;
const MAX_FRAME_LENGTH: usize = (1 << 13) - 1;

/// The element at the start of an ADTS frame.
pub struct ProgramConfig {
    /// The number of output channels.
    pub channel_count: u8,
    /// The element with an empty comment. It ends at a byte boundary.
    bytes: Vec<u8>,
}

/// Returns the raw data of an ADTS `frame` that has channel configuration 0, one block and no checksum.
fn get_custom_block(frame: &[u8]) -> Option<&[u8]> {
    let (header, block) = frame.split_first_chunk::<ADTS_HEADER_LENGTH>()?;
    (header[1] & 1 == 1 && header[2] & 1 == 0 && header[3] >> 6 == 0 && header[6] & 3 == 0).then_some(block)
}

impl ProgramConfig {
    /// Returns the element with which the ADTS `frame` starts, if its header refers to one.
    pub fn read(frame: &[u8]) -> Option<Self> {
        let bytes = get_custom_block(frame)?;
        let reader = &mut BitReader { bytes, bit_index: 0 };
        reader.read_bits(3).filter(|id| *id == ELEMENT_ID)?;
        // The instance tag, the object type and the sample rate.
        reader.read_bits(10)?;
        let positioned_count = reader.read_bits(4)? + reader.read_bits(4)? + reader.read_bits(4)?;
        let [low_frequency_count, data_count, coupling_count] =
            [reader.read_bits(2)?, reader.read_bits(3)?, reader.read_bits(4)?];
        for mixdown_length in [4, 4, 3] {
            if reader.read_flag()? {
                reader.read_bits(mixdown_length)?;
            }
        }
        // The first of an entry's five bits marks a channel pair.
        let pair_count: u32 = (0..positioned_count).map(|_| Some(reader.read_bits(5)? >> 4)).sum::<Option<_>>()?;
        let bit_count = reader.bit_index + (4 * (low_frequency_count + data_count) + 5 * coupling_count) as usize;
        Some(Self {
            channel_count: (positioned_count + pair_count + low_frequency_count) as u8,
            bytes: [bytes.get(..bit_count.div_ceil(8))?, &[0]].concat(),
        })
    }

    /// Returns the ADTS `frame` with this element at its start, or `None` if it needs none or has no room.
    pub(crate) fn insert_element(&self, frame: &[u8]) -> Option<Vec<u8>> {
        let mut result = [frame.get(..ADTS_HEADER_LENGTH)?, &self.bytes, get_custom_block(frame)?].concat();
        let length = result.len();
        result[3] = result[3] & 0xfc | (length >> 11) as u8;
        result[4] = (length >> 3) as u8;
        result[5] = result[5] & 0x1f | (length << 5) as u8;
        (length <= MAX_FRAME_LENGTH).then_some(result)
    }
}
