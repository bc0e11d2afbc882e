//! The variants of AEGIS-128, from libaegis.

use aegis::aegis128l::Aegis128L;
use aegis::aegis128x2::Aegis128X2;
use aegis::aegis128x4::Aegis128X4;
use zeroize::Zeroizing;

use crate::{LinkCipher, Nonce, TAG_LENGTH, Tag, Unauthentic};

pub struct AegisKey {
    variant: LinkCipher,
    key: Zeroizing<[u8; 16]>,
}

impl AegisKey {
    pub fn new(variant: LinkCipher, key: Zeroizing<[u8; 16]>) -> Self {
        Self { variant, key }
    }

    pub fn seal_in_place(&self, nonce: Nonce, buffer: &mut [u8]) -> Tag {
        let nonce = extend_nonce(nonce);
        match self.variant {
            LinkCipher::Aegis128X4 => Aegis128X4::new(&self.key, &nonce).encrypt_in_place(buffer, &[]),
            LinkCipher::Aegis128X2 => Aegis128X2::new(&self.key, &nonce).encrypt_in_place(buffer, &[]),
            _ => Aegis128L::new(&self.key, &nonce).encrypt_in_place(buffer, &[]),
        }
    }

    pub fn open_in_place<'a>(&self, nonce: Nonce, buffer: &'a mut [u8]) -> Result<&'a mut [u8], Unauthentic> {
        let nonce = extend_nonce(nonce);
        let (body, tag) = buffer.split_last_chunk_mut::<TAG_LENGTH>().ok_or(Unauthentic)?;
        let result = match self.variant {
            LinkCipher::Aegis128X4 => Aegis128X4::new(&self.key, &nonce).decrypt_in_place(body, tag, &[]),
            LinkCipher::Aegis128X2 => Aegis128X2::new(&self.key, &nonce).decrypt_in_place(body, tag, &[]),
            _ => Aegis128L::new(&self.key, &nonce).decrypt_in_place(body, tag, &[]),
        };
        result.map(|()| body).map_err(|_| Unauthentic)
    }
}

/// Appends zeros, because AEGIS-128 has nonces of 16 bytes.
fn extend_nonce(nonce: Nonce) -> [u8; 16] {
    let mut extended = [0; 16];
    extended[..nonce.len()].copy_from_slice(&nonce);
    extended
}
