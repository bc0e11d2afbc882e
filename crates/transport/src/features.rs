//! The optional parts of the protocol, which the link handshake negotiates.
//!
//! The initiator offers its features, and the responder answers with those of the link. Both sets are inside the Noise
//! messages, so nobody on the path can remove a bit. `journal/wire-version-4.md` lists the reserved bits.

use serde::{Deserialize, Serialize};

/// A set of link ciphers (bits 0 to 3) and optional messages. A received set may have bits of a later release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Features(pub u32);

/// The encryption of a link's data packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LinkCipher {
    AesGcmSiv,
}

impl Features {
    /// The link cipher AES-128-GCM-SIV, which every peer offers.
    pub const AES_GCM_SIV: Self = Self(1);
    /// The peer accepts requests for a keyframe.
    pub const KEYFRAME_REQUESTS: Self = Self(1 << 4);
    /// A roster node signs the revocations that it sends to a key distributor, which may return them.
    pub const DISTRIBUTOR_RECEIPTS: Self = Self(1 << 5);
    /// A roster node accepts packed requests.
    pub const PACKED_ROSTER_REQUESTS: Self = Self(1 << 8);
    /// A roster node names its peers' instances when it acknowledges a write.
    pub const ROSTER_CRASH_VECTORS: Self = Self(1 << 9);
    /// What every endpoint of this release offers.
    pub const SUPPORTED: Self = Self(Self::AES_GCM_SIV.0 | Self::KEYFRAME_REQUESTS.0);
    /// What roster nodes, and a key distributor's links to them, offer.
    pub const WITH_DISTRIBUTOR_RECEIPTS: Self = Self(Self::SUPPORTED.0 | Self::DISTRIBUTOR_RECEIPTS.0);
    const CIPHER_MASK: u32 = 0x0f;

    /// Returns the features that `self` or `other` has.
    pub const fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// Returns whether `self` has every feature of `other`.
    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    /// Returns the features of a link between `self` and `peer`: the common ones, with only the highest cipher bit.
    pub(crate) fn negotiate(self, peer: Self) -> Self {
        let common = self.0 & peer.0;
        let cipher_bit = (common & Self::CIPHER_MASK).checked_ilog2().map_or(0, |index| 1 << index);
        Self(common & !Self::CIPHER_MASK | cipher_bit)
    }

    /// Returns the cipher of a result of [`negotiate`](Self::negotiate), or `None` if the peers share none.
    pub(crate) fn get_cipher(self) -> Option<LinkCipher> {
        (self.0 & Self::CIPHER_MASK == Self::AES_GCM_SIV.0).then_some(LinkCipher::AesGcmSiv)
    }
}

#[test]
fn negotiation_keeps_common_messages_and_the_highest_common_cipher() {
    assert_eq!(Features(0b0111_0111).negotiate(Features(0b1101_1011)), Features(0b0101_0010));
}
