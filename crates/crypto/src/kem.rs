//! ML-KEM-768 (FIPS 203). The caller supplies the randomness, which `aws-lc-rs` does not allow.

use ml_kem::{Decapsulate, DecapsulationKey768, EncapsulationKey768, KeyExport};
use zeroize::Zeroizing;

use crate::{Unauthentic, copy_array};

/// A private key, which is erased on drop.
pub struct DecapsulationKey(DecapsulationKey768);

impl DecapsulationKey {
    /// Returns the key for the uniformly random `seed`.
    pub fn from_seed(seed: &[u8; 64]) -> Self {
        Self(DecapsulationKey768::from_seed((*seed).into()))
    }

    /// Returns the public key, which has 1,184 bytes.
    pub fn encode_encapsulation_key(&self) -> Vec<u8> {
        self.0.encapsulation_key().to_bytes().to_vec()
    }

    /// Returns the shared secret in `ciphertext`. Only a wrong length fails: an altered ciphertext gives another secret.
    pub fn decapsulate(&self, ciphertext: &[u8]) -> Result<Zeroizing<[u8; 32]>, Unauthentic> {
        let secret = Zeroizing::new(self.0.decapsulate(ciphertext.try_into().map_err(|_| Unauthentic)?));
        Ok(Zeroizing::new(copy_array(&secret)))
    }
}

/// Returns a ciphertext of 1,088 bytes for `encapsulation_key`, and the shared secret in it.
/// `randomness` must be uniformly random, secret and used once.
pub fn encapsulate(
    encapsulation_key: &[u8],
    randomness: &[u8; 32],
) -> Result<(Vec<u8>, Zeroizing<[u8; 32]>), Unauthentic> {
    let key = encapsulation_key.try_into().map_err(|_| Unauthentic)?;
    let key = EncapsulationKey768::new(key).map_err(|_| Unauthentic)?;
    let (ciphertext, secret) = key.encapsulate_deterministic(randomness.into());
    Ok((ciphertext.to_vec(), Zeroizing::new(copy_array(&Zeroizing::new(secret)))))
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::kem::{self, ML_KEM_768};

    use super::*;

    #[test]
    fn secrets_agree_with_a_second_implementation_in_both_directions() {
        let key = DecapsulationKey::from_seed(&[1; 64]);
        let public_key = kem::EncapsulationKey::new(&ML_KEM_768, &key.encode_encapsulation_key()).unwrap();
        let (ciphertext, expected) = public_key.encapsulate().unwrap();
        assert_eq!(*key.decapsulate(ciphertext.as_ref()).unwrap(), expected.as_ref());

        let key = kem::DecapsulationKey::generate(&ML_KEM_768).unwrap();
        let public_key = key.encapsulation_key().unwrap().key_bytes().unwrap();
        let (ciphertext, secret) = encapsulate(public_key.as_ref(), &[2; 32]).unwrap();
        assert_eq!(*secret, key.decapsulate(ciphertext.as_slice().into()).unwrap().as_ref());
    }

    #[test]
    fn malformed_keys_and_ciphertexts_are_refused() {
        assert!(encapsulate(&[0; 1183], &[2; 32]).is_err());
        // The coefficients exceed the modulus.
        assert!(encapsulate(&[0xff; 1184], &[2; 32]).is_err());
        assert!(DecapsulationKey::from_seed(&[1; 64]).decapsulate(&[0; 1087]).is_err());
    }
}
