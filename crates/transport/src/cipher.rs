//! Encryption of data packets: the negotiated cipher with explicit counters and a replay window.

use blindrelay_crypto::{LinkCipher, LinkKey, Nonce};
use blindrelay_proto::identity::derive_secret;
use blindrelay_proto::noise::SessionSecrets;
use zeroize::Zeroizing;

use crate::DropReason;
use crate::packet::{ConnectionId, DATA_HEADER_LENGTH, PREFIX_LENGTH, PacketType, TAG_LENGTH, encode_prefix};

const WINDOW_WORD_COUNT: usize = 16;
/// One word of the ring is being reused, so it does not count.
const WINDOW_LENGTH: u32 = (WINDOW_WORD_COUNT as u32 - 1) * 64;

/// The secret of one direction of a link, and the cipher that it is for.
pub struct DirectionSecret {
    cipher: LinkCipher,
    secret: Zeroizing<[u8; 32]>,
}

impl DirectionSecret {
    fn derive_key(&self) -> LinkKey {
        LinkKey::new(self.cipher, derive_secret(&*self.secret, "blindrelay link key"))
    }
}

/// The result of a link handshake.
pub struct LinkSecrets {
    pub sending: DirectionSecret,
    pub receiving: DirectionSecret,
    pub transcript_hash: [u8; 32],
}

impl LinkSecrets {
    pub fn new(cipher: LinkCipher, secrets: SessionSecrets) -> Self {
        Self {
            sending: DirectionSecret { cipher, secret: secrets.sending },
            receiving: DirectionSecret { cipher, secret: secrets.receiving },
            transcript_hash: secrets.transcript_hash,
        }
    }
}

/// Extends `header` with zeros. It contains the counter, so it is unique, and as the nonce it is authenticated.
fn encode_nonce(header: &[u8]) -> Nonce {
    let mut nonce = Nonce::default();
    nonce[..DATA_HEADER_LENGTH].copy_from_slice(header);
    nonce
}

/// The sending key. It owns its counter and cannot be copied (I2).
pub struct PacketSealer {
    key: LinkKey,
    prefix: [u8; PREFIX_LENGTH],
    next_counter: u32,
}

impl PacketSealer {
    pub fn new(secret: &DirectionSecret, receiver: ConnectionId) -> Self {
        Self { key: secret.derive_key(), prefix: encode_prefix(PacketType::Data, receiver), next_counter: 0 }
    }

    /// Returns whether the link must close. The margin covers all that a link sends before it checks again.
    pub fn is_exhausted(&self) -> bool {
        self.next_counter > u32::MAX - (1 << 24)
    }

    /// Fills `datagram` with the header, the encryption of the concatenated `parts`, and the tag.
    pub fn seal(&mut self, parts: &[&[u8]], datagram: &mut [u8]) {
        let counter = self.next_counter;
        self.next_counter = counter.checked_add(1).expect("a link closes before its counter wraps");
        let (header, remainder) = datagram.split_at_mut(DATA_HEADER_LENGTH);
        header[..PREFIX_LENGTH].copy_from_slice(&self.prefix);
        header[PREFIX_LENGTH..].copy_from_slice(&counter.to_be_bytes());
        let mut length = 0;
        for part in parts {
            remainder[length..length + part.len()].copy_from_slice(part);
            length += part.len();
        }
        let (plaintext, tag) = remainder.split_at_mut(length);
        tag.copy_from_slice(&self.key.seal_in_place(encode_nonce(header), plaintext));
    }
}

/// The receiving key and the counters that it has accepted.
pub struct PacketOpener {
    key: LinkKey,
    highest_counter: u32,
    /// A ring of bits, indexed by counter.
    window: [u64; WINDOW_WORD_COUNT],
}

impl PacketOpener {
    pub fn new(secret: &DirectionSecret) -> Self {
        Self { key: secret.derive_key(), highest_counter: 0, window: [0; WINDOW_WORD_COUNT] }
    }

    /// Decrypts `datagram` in place, and returns its counter and plaintext. Each counter is accepted once.
    pub fn open<'a>(&mut self, datagram: &'a mut [u8]) -> Result<(u32, &'a [u8]), DropReason> {
        let (header, ciphertext) = datagram
            .split_first_chunk_mut::<DATA_HEADER_LENGTH>()
            .filter(|(_, ciphertext)| ciphertext.len() > TAG_LENGTH)
            .ok_or(DropReason::MalformedDatagram)?;
        let [.., first, second, third, fourth] = *header;
        let counter = u32::from_be_bytes([first, second, third, fourth]);
        let (word_index, bit) = ((counter / 64) as usize, 1 << (counter % 64));
        if counter <= self.highest_counter
            && (self.highest_counter - counter >= WINDOW_LENGTH
                || self.window[word_index % WINDOW_WORD_COUNT] & bit != 0)
        {
            return Err(DropReason::ReplayedDatagram);
        }
        let plaintext = self
            .key
            .open_in_place(encode_nonce(header), ciphertext)
            .map_err(|_| DropReason::UnauthenticatedDatagram)?;
        for reused_index in ((self.highest_counter / 64) as usize + 1..=word_index).take(WINDOW_WORD_COUNT) {
            self.window[reused_index % WINDOW_WORD_COUNT] = 0;
        }
        self.window[word_index % WINDOW_WORD_COUNT] |= bit;
        self.highest_counter = self.highest_counter.max(counter);
        Ok((counter, plaintext))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_secret() -> DirectionSecret {
        DirectionSecret { cipher: LinkCipher::detect_fastest(), secret: Zeroizing::new([7; 32]) }
    }

    fn seal_datagrams(count: usize) -> Vec<Vec<u8>> {
        let mut sealer = PacketSealer::new(&create_secret(), ConnectionId::default());
        let seal_datagram = |_| {
            let mut datagram = vec![0; DATA_HEADER_LENGTH + 3 + TAG_LENGTH];
            sealer.seal(&[b"a", b"bc"], &mut datagram);
            datagram
        };
        (0..count).map(seal_datagram).collect()
    }

    #[test]
    fn accepts_each_counter_once_within_the_window() {
        let datagrams = seal_datagrams(3000);
        let mut opener = PacketOpener::new(&create_secret());
        let mut open =
            |index: usize| opener.open(&mut datagrams[index].clone()).map(|(_, plaintext)| plaintext.to_vec());
        for index in [0, 5, 3, 1029, 1027, 100, 2999] {
            assert_eq!(open(index), Ok(b"abc".to_vec()), "counter {index}");
            assert_eq!(open(index), Err(DropReason::ReplayedDatagram), "counter {index}");
        }
        assert_eq!(open(2000), Err(DropReason::ReplayedDatagram));
    }

    #[test]
    fn altered_datagram_does_not_consume_its_counter() {
        let datagram = seal_datagrams(1).remove(0);
        let mut opener = PacketOpener::new(&create_secret());
        for index in 0..datagram.len() {
            let mut altered = datagram.clone();
            altered[index] ^= 0x40;
            assert_eq!(opener.open(&mut altered), Err(DropReason::UnauthenticatedDatagram));
        }
        assert!(opener.open(&mut datagram.clone()).is_ok());
    }
}
