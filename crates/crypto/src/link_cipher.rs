//! The cipher field of a link's handshake. Data packets use AES-128-GCM-SIV whatever its value.

/// A cipher with 128-bit keys and tags. The discriminants are wire values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum LinkCipher {
    /// AES-128-GCM, which every peer supports.
    AesGcm = 0,
    /// AEGIS-128L, the fastest with 128-bit AES instructions.
    Aegis128L = 1,
    /// AEGIS-128X2, the fastest with 256-bit AES instructions.
    Aegis128X2 = 2,
    /// AEGIS-128X4, the fastest with 512-bit AES instructions.
    Aegis128X4 = 3,
}

impl LinkCipher {
    /// Returns the fastest cipher on this processor. If that is a variant of AEGIS, the processor has AES instructions,
    /// and so runs every variant in constant time.
    pub fn detect_fastest() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("aes") && is_x86_feature_detected!("avx") {
            return match is_x86_feature_detected!("vaes") {
                true if is_x86_feature_detected!("avx512f") => Self::Aegis128X4,
                true if is_x86_feature_detected!("avx2") => Self::Aegis128X2,
                _ => Self::Aegis128L,
            };
        }
        #[cfg(target_arch = "aarch64")]
        if std::arch::is_aarch64_feature_detected!("aes") {
            return Self::Aegis128L;
        }
        Self::AesGcm
    }
}
