//! The mark by which a recorder recognizes a frame that a hostile relay has altered or forged.

/// Ends the encrypted part of every altered or forged frame, so that recorders do not count it as genuine.
pub const TAMPER_MARK: &[u8; 8] = b"TAMPERED";
/// The length of the authentication tag that follows the mark.
pub const TAG_LENGTH: usize = 16;

/// Returns whether a hostile relay altered or forged the SFrame `ciphertext`.
pub fn is_tampered(ciphertext: &[u8]) -> bool {
    ciphertext[..ciphertext.len().saturating_sub(TAG_LENGTH)].ends_with(TAMPER_MARK)
}
