//! The names and secrets with which a broadcast uses external key distributors.

use std::fmt;

use blindrelay_crypto::{AesGcmSivKey, HmacKey, NONCE_LENGTH, TAG_LENGTH};
use serde::{Deserialize, Serialize};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::byte_array::define_byte_array;
use crate::codec;
use crate::id::{Serial, StreamId, SubscriberId, hash_parts, truncate};
use crate::identity::{ExchangeKey, Identity, VerifyingKey, derive_secret};

/// The most distributors that a broadcast uses.
pub const MAX_DISTRIBUTOR_COUNT: usize = 16;
/// A viewer uses only this many of them.
pub const VIEWER_DISTRIBUTOR_COUNT: usize = 3;
/// Equals the length of a share and of a frame key. Every ticket holds one, so it is no longer.
const CHANNEL_SECRET_LENGTH: usize = 16;

define_byte_array!(
    /// Names a key distributor. Only the organization issues the keys behind it, so 4 bytes suffice.
    DistributorId, 4
);
define_byte_array!(
    /// Tells channel secrets apart without revealing them.
    ChannelSecretId, 4
);

impl DistributorId {
    /// Returns the name of the distributor with `signing_key`.
    pub fn for_key(signing_key: &VerifyingKey) -> Self {
        Self(truncate(&hash_parts("blindrelay distributor", &[&signing_key.0])))
    }

    /// Returns the stream that carries this distributor's key updates and signals for `channel`.
    pub fn get_key_stream(self, channel: &StreamId) -> StreamId {
        StreamId(truncate(&hash_parts("blindrelay key stream", &[&channel.0, &self.0])))
    }
}

/// The secret from which an organization's administrators derive that of each channel.
#[derive(Clone, Serialize, Deserialize)]
pub struct ChannelRoot(Zeroizing<[u8; 32]>);

impl ChannelRoot {
    /// Derives the root from the secret identity of `organization`.
    pub fn derive(organization: &Identity) -> Self {
        Self(derive_secret(&Zeroizing::new(codec::encode(organization)), "blindrelay channel root"))
    }

    /// Returns the secret of `channel`.
    pub fn derive_channel_secret(&self, channel: &StreamId) -> ChannelSecret {
        ChannelSecret(derive_secret(&Zeroizing::new([&self.0[..], &channel.0].concat()), "blindrelay channel secret"))
    }
}

define_byte_array!(
    /// Stands for a subscriber in a distributor's claim. Roster nodes can compare tags, and cannot tell whose they are.
    ClaimTag, 8
);

/// The key of a channel's [`ClaimTag`]s. Publishers give it to the distributors.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize, ZeroizeOnDrop)]
pub struct ClaimKey([u8; 32]);

impl ClaimKey {
    /// Returns the tag of `subscriber`.
    pub fn compute_tag(&self, subscriber: &SubscriberId) -> ClaimTag {
        ClaimTag(truncate(&HmacKey::new(&self.0).compute_tag(&subscriber.0)))
    }
}

impl fmt::Debug for ClaimKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ClaimKey").finish_non_exhaustive()
    }
}

/// What a channel's publishers and subscribers know, and its distributors do not.
#[derive(Clone, Serialize, Deserialize)]
pub struct ChannelSecret(Zeroizing<[u8; CHANNEL_SECRET_LENGTH]>);

impl ChannelSecret {
    /// Returns the key of the channel's claims.
    pub fn derive_claim_key(&self) -> ClaimKey {
        ClaimKey(*derive_secret(&*self.0, "blindrelay claim key"))
    }

    /// Returns the value by which a stream header names this secret.
    pub fn compute_id(&self) -> ChannelSecretId {
        ChannelSecretId(*derive_secret(&*self.0, "blindrelay channel secret id"))
    }

    /// Returns the secret itself.
    pub fn as_bytes(&self) -> &[u8; CHANNEL_SECRET_LENGTH] {
        &self.0
    }

    /// Encrypts the secret of `channel` from `issuer` to `subscriber`. Returns `None` if that key has low order.
    pub fn seal(&self, channel: &StreamId, issuer: &Identity, subscriber: &ExchangeKey) -> Option<SealedChannelSecret> {
        let key = derive_sealing_key(issuer, subscriber)?;
        let mut ciphertext = *self.0;
        let tag = key.seal_in_place([0; NONCE_LENGTH], &channel.0, &mut ciphertext);
        Some(SealedChannelSecret { ciphertext, tag })
    }
}

/// A [`ChannelSecret`] that only its issuer and one subscriber can decrypt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealedChannelSecret {
    ciphertext: [u8; CHANNEL_SECRET_LENGTH],
    tag: [u8; TAG_LENGTH],
}

impl SealedChannelSecret {
    /// Returns the secret of `channel`, if `issuer` sealed it to `subscriber`.
    pub fn open(&self, channel: &StreamId, subscriber: &Identity, issuer: &ExchangeKey) -> Option<ChannelSecret> {
        let mut buffer = Zeroizing::new([&self.ciphertext[..], &self.tag].concat());
        let key = derive_sealing_key(subscriber, issuer)?;
        let plaintext = key.open_in_place([0; NONCE_LENGTH], &channel.0, &mut buffer).ok()?;
        Some(ChannelSecret(Zeroizing::new(truncate(plaintext))))
    }
}

/// The key encrypts one message for each channel, and AES-GCM-SIV needs no nonce to tell those apart.
fn derive_sealing_key(identity: &Identity, peer: &ExchangeKey) -> Option<AesGcmSivKey> {
    Some(AesGcmSivKey::new(&*identity.derive_shared_secret(peer, "blindrelay sealed channel secret")?))
}

impl fmt::Debug for ChannelSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("ChannelSecret").field(&self.compute_id()).finish()
    }
}

/// The external distributors of one incarnation of a publisher.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Distribution {
    /// The channel secret that turns their shares into keys.
    pub secret_id: ChannelSecretId,
    /// At most [`MAX_DISTRIBUTOR_COUNT`].
    pub distributors: Vec<DistributorId>,
}

impl Distribution {
    /// Returns the distributors that `subscriber` uses, best first.
    pub fn rank_distributors(&self, subscriber: &SubscriberId) -> Vec<DistributorId> {
        let mut ranking = self.distributors.clone();
        ranking.sort_by_cached_key(|id| hash_parts("blindrelay distributor rank", &[&subscriber.0, &id.0]));
        ranking.dedup();
        ranking.truncate(VIEWER_DISTRIBUTOR_COUNT);
        ranking
    }
}

/// Names the generation of a publisher to which a share belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShareLabel {
    /// The number of the publisher's incarnation.
    pub incarnation: u64,
    /// The generation of that incarnation.
    pub generation: u64,
}

/// A distributor's statement that neither it nor a roster majority hears a publisher. No relay has new frames then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublisherOutage {
    /// The highest label that the distributor was offered.
    pub last_share: ShareLabel,
    /// The time since that offer arrived.
    pub duration_ms: u32,
    /// Whether the publisher has stated its end, so that some relay has its final bundle.
    pub has_ended: bool,
}

impl PublisherOutage {
    /// Returns the `extensions` of a key stream's bundle. Their first two bytes state that no rendition is pending.
    pub fn encode(self) -> Vec<u8> {
        codec::encode(&([0u8; 2], self))
    }

    /// Decodes the `extensions` of a key stream's bundle, and ignores further bytes.
    pub fn decode(extensions: &[u8]) -> Option<Self> {
        codec::decode_prefix::<([u8; 2], Self)>(extensions).ok().map(|((_, outage), _)| outage)
    }
}

/// A viewer with a correctly signed ticket, about which a distributor asks the roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Applicant {
    /// The ticket's subscriber.
    pub subscriber: SubscriberId,
    /// The ticket's serial.
    pub serial: Serial,
    /// A truncated hash of the viewer's hello.
    pub hello_id: [u8; 16],
}

/// What the roster has answered about an [`Applicant`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clearance {
    /// The view times do not cover the subscriber yet, so it must get no key.
    Pending,
    /// They do, and another distributor may have served the subscriber recently.
    Shared,
    /// They do, and no other distributor has.
    Exclusive,
}

/// What a publisher states about an external distributor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    /// It stores each generation before that seals frames.
    OnTime,
    /// Its newest generation is overdue, or older than the active one.
    Late,
    /// It has stored none of the last four generations.
    Silent,
}

/// The [`Health`] of each distributor of a header, in two bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HealthSet(u32);

impl HealthSet {
    /// Returns the health of the header's distributor with `index`.
    pub fn get_health(self, index: usize) -> Health {
        match self.0.unbounded_shr(2 * index as u32) & 3 {
            0 => Health::OnTime,
            1 => Health::Late,
            _ => Health::Silent,
        }
    }

    /// Returns whether every distributor is on time.
    pub fn is_on_time(self) -> bool {
        self.0 == 0
    }
}

impl FromIterator<Health> for HealthSet {
    fn from_iter<I: IntoIterator<Item = Health>>(items: I) -> Self {
        Self(
            items.into_iter().zip(0..).fold(0, |bits, (health, index)| bits | (health as u32).unbounded_shl(2 * index)),
        )
    }
}
