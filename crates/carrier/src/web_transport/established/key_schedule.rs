//! The keys of 1-RTT packets, from the traffic secrets of TLS_AES_128_GCM_SHA256 (RFC 9001, sections 5.1 and 6.1).

use blindrelay_crypto::{Nonce, QuicHeaderKey, QuicPacketKey, Tag, expand_hkdf_sha256};
use zeroize::Zeroizing;

/// One direction's secret in one generation.
pub struct TrafficSecret(Zeroizing<[u8; 32]>);

impl TrafficSecret {
    /// Returns `None` unless `bytes` has the length of a SHA-256 hash.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Some(Self(Zeroizing::new(bytes.try_into().ok()?)))
    }

    /// HKDF-Expand-Label of RFC 8446, without a context.
    fn expand_label<const N: usize>(&self, label: &[u8]) -> Zeroizing<[u8; N]> {
        const PREFIX: &[u8] = b"tls13 ";
        let lengths = [0, N as u8, (PREFIX.len() + label.len()) as u8];
        let mut output = Zeroizing::new([0; N]);
        expand_hkdf_sha256(&*self.0, &[&lengths, PREFIX, label, &[0]], &mut *output);
        output
    }

    /// Only the first generation's is used.
    pub fn derive_header_key(&self) -> QuicHeaderKey {
        QuicHeaderKey::new(&self.expand_label(b"quic hp"))
    }

    /// Returns the packet key of this generation, and becomes the secret of the next.
    pub fn take_packet_key(&mut self) -> PacketKey {
        let key =
            PacketKey { key: QuicPacketKey::new(&self.expand_label(b"quic key")), iv: self.expand_label(b"quic iv") };
        self.0 = self.expand_label(b"quic ku");
        key
    }
}

pub struct PacketKey {
    key: QuicPacketKey,
    iv: Zeroizing<Nonce>,
}

impl PacketKey {
    #[inline]
    fn compute_nonce(&self, number: u64) -> Nonce {
        // The cipher loads 8 and 4 bytes. A load that spans two stores would stall.
        let mut nonce = *self.iv;
        let high = nonce.first_chunk_mut().expect("a nonce has 12 bytes");
        *high = (u64::from_be_bytes(*high) ^ (number >> 32)).to_be_bytes();
        let low = nonce.last_chunk_mut().expect("a nonce has 12 bytes");
        *low = (u32::from_be_bytes(*low) ^ number as u32).to_be_bytes();
        nonce
    }

    #[inline]
    pub fn seal_payload(&self, number: u64, header: &[u8], payload: &mut [u8]) -> Tag {
        self.key.seal_in_place(self.compute_nonce(number), header, payload)
    }

    /// Decrypts `sealed`, a ciphertext and its tag. Returns the payload, or `None` if it is not authentic.
    pub fn open_payload<'a>(&self, number: u64, header: &[u8], sealed: &'a mut [u8]) -> Option<&'a [u8]> {
        self.key.open_in_place(self.compute_nonce(number), header, sealed).ok().map(|payload| &*payload)
    }
}
