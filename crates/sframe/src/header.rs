//! The SFrame header (RFC 9605, section 4.3).

use crate::Error;

/// Set in a field's four bits when the other three hold a length instead of the value.
const EXTENDED_FLAG: u8 = 8;

/// The cleartext prefix of a frame. It is untrusted until the frame has been opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// Selects the key (KID).
    pub key_id: u64,
    /// Selects the nonce (CTR).
    pub counter: u64,
}

impl Header {
    /// Appends the shortest encoding, of 1 to 17 bytes, to `output`.
    pub fn encode(&self, output: &mut Vec<u8>) {
        let start = output.len();
        output.push(0);
        let key_id_bits = encode_field(self.key_id, output);
        let counter_bits = encode_field(self.counter, output);
        output[start] = key_id_bits << 4 | counter_bits;
    }

    /// Decodes the header at the start of `frame`, and returns it with the bytes that follow it.
    pub fn decode(frame: &[u8]) -> Result<(Self, &[u8]), Error> {
        let (config_byte, remainder) = frame.split_first().ok_or(Error::Truncated)?;
        let (key_id, remainder) = decode_field(config_byte >> 4, remainder)?;
        let (counter, remainder) = decode_field(config_byte & 15, remainder)?;
        Ok((Self { key_id, counter }, remainder))
    }
}

/// Appends the extended bytes of `value`, and returns its four bits of the config byte.
fn encode_field(value: u64, output: &mut Vec<u8>) -> u8 {
    if value < u64::from(EXTENDED_FLAG) {
        return value as u8;
    }
    let zero_byte_count = value.leading_zeros() as u8 / 8;
    output.extend_from_slice(&value.to_be_bytes()[usize::from(zero_byte_count)..]);
    EXTENDED_FLAG | (7 - zero_byte_count)
}

fn decode_field(bits: u8, input: &[u8]) -> Result<(u64, &[u8]), Error> {
    if bits < EXTENDED_FLAG {
        return Ok((bits.into(), input));
    }
    let (field, remainder) = input.split_at_checked(usize::from(bits - EXTENDED_FLAG) + 1).ok_or(Error::Truncated)?;
    Ok((field.iter().fold(0, |value, byte| value << 8 | u64::from(*byte)), remainder))
}
