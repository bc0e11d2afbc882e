//! The mark by which a recorder recognizes a frame that a hostile relay has altered or forged.

use blindrelay_sframe::Header;

/// Ends the encrypted part of every altered frame, so that recorders do not count it as genuine.
pub const TAMPER_MARK: &[u8; 8] = b"TAMPERED";
/// The length of the authentication tag that follows the mark.
pub const TAG_LENGTH: usize = 16;

/// Appends `header` with a leading zero in its key ID, which has one to seven bytes. This marks a frame that is forged
/// with the key, because AES-GCM-SIV does not let the forger choose ciphertext bytes.
pub fn encode_marked_header(header: &Header, output: &mut Vec<u8>) {
    let start = output.len();
    header.encode(output);
    output[start] += 1 << 4;
    output.insert(start + 1, 0);
}

/// Returns whether a hostile relay altered or forged the SFrame `ciphertext`.
pub fn is_tampered(ciphertext: &[u8]) -> bool {
    matches!(ciphertext, [0x90..=0xff, 0, ..])
        || ciphertext[..ciphertext.len().saturating_sub(TAG_LENGTH)].ends_with(TAMPER_MARK)
}
