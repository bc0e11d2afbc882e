//! The ciphers that a link can negotiate: AES-128-GCM, and three variants of AEGIS-128.

use zeroize::Zeroizing;

use crate::{AesGcmKey, Nonce, Tag, Unauthentic};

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

enum Key {
    AesGcm(Box<AesGcmKey>),
    #[cfg(not(target_family = "wasm"))]
    Aegis(crate::aegis_key::AegisKey),
}

/// A key of a [`LinkCipher`], which is erased on drop.
///
/// It takes no associated data. A datagram's cleartext header is its nonce, which the tag covers at no extra cost.
pub struct LinkKey(Key);

impl LinkKey {
    /// Returns `key` for use with `cipher`.
    pub fn new(cipher: LinkCipher, key: Zeroizing<[u8; 16]>) -> Self {
        Self(match cipher {
            LinkCipher::AesGcm => Key::AesGcm(Box::new(AesGcmKey::new(&*key))),
            #[cfg(not(target_family = "wasm"))]
            _ => Key::Aegis(crate::aegis_key::AegisKey::new(cipher, key)),
            #[cfg(target_family = "wasm")]
            _ => unreachable!("a peer without AES instructions negotiates AES-GCM"),
        })
    }

    /// Encrypts `buffer`, and returns the tag.
    pub fn seal_in_place(&self, nonce: Nonce, buffer: &mut [u8]) -> Tag {
        match &self.0 {
            Key::AesGcm(key) => key.seal_in_place(nonce, &[], buffer),
            #[cfg(not(target_family = "wasm"))]
            Key::Aegis(key) => key.seal_in_place(nonce, buffer),
        }
    }

    /// Decrypts `buffer`, a ciphertext and its tag, and returns the plaintext at its start.
    pub fn open_in_place<'a>(&self, nonce: Nonce, buffer: &'a mut [u8]) -> Result<&'a mut [u8], Unauthentic> {
        match &self.0 {
            Key::AesGcm(key) => key.open_in_place(nonce, &[], buffer),
            #[cfg(not(target_family = "wasm"))]
            Key::Aegis(key) => key.open_in_place(nonce, buffer),
        }
    }
}

#[test]
fn each_cipher_opens_only_its_own_unaltered_output() {
    let keys: Vec<_> =
        (0..).map_while(LinkCipher::from_repr).map(|cipher| LinkKey::new(cipher, Zeroizing::new([7; 16]))).collect();
    for (sealer_index, sealer) in keys.iter().enumerate() {
        let mut sealed = vec![5; 300];
        let tag = sealer.seal_in_place([1; 12], &mut sealed);
        sealed.extend(tag);
        for (opener_index, opener) in keys.iter().enumerate() {
            let plaintext = opener.open_in_place([1; 12], &mut sealed.clone()).map(|plaintext| plaintext.to_vec());
            assert_eq!(plaintext.ok(), (opener_index == sealer_index).then(|| vec![5; 300]));
        }
        assert!(sealer.open_in_place([2; 12], &mut sealed.clone()).is_err());
        for index in 0..sealed.len() {
            let mut altered = sealed.clone();
            altered[index] ^= 1;
            assert!(sealer.open_in_place([1; 12], &mut altered).is_err());
            assert!(sealer.open_in_place([1; 12], &mut sealed[..index].to_vec()).is_err());
        }
    }
}
