//! Tokens with which a client proves to one relay that another has served it.
//!
//! Each pair of relays derives a key from their exchange keys, so nothing is distributed or stored. The serving relay,
//! the **issuer**, gives the client one token for each **target** relay. The tokens share no bytes, and only its target
//! can tell a token's issuer. A check costs two HMACs. See `journal/wire-version-4.md`.

use std::collections::{BTreeMap, BTreeSet};

use blindrelay_crypto::{HmacKey, is_equal_in_constant_time};
use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{ExchangeKey, Identity, Instant, Now, codec};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::RateLimit;

/// The most targets of one [`ResumptionGrant`].
pub const MAX_RESUMPTION_TARGET_COUNT: usize = 64;
/// A token is valid in the period of its issue and in both adjacent ones, so the relays' clocks may differ by minutes.
const PERIOD_S: u64 = 600;
/// The proofs per second that an endpoint accepts for one token. A resumption takes two: its initiation and its hello.
const MAX_PROOF_RATE: f64 = 2.0;
/// The key agreements of one update, about 3 ms of work.
const MAX_AGREEMENT_COUNT: usize = 64;

/// Stands for an issuer and a period at one target.
type IssuerLabel = [u8; 4];
type TokenId = [u8; 8];
/// Its length suffices for a priority that expires within 20 minutes.
type TokenSecret = Zeroizing<[u8; 8]>;

/// The start of a target's exchange key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ResumptionTarget([u8; 4]);

impl From<ExchangeKey> for ResumptionTarget {
    fn from(key: ExchangeKey) -> Self {
        Self(truncate(&key.0))
    }
}

/// An issuer's tokens for a list of targets.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumptionGrant {
    seed: Zeroizing<[u8; 16]>,
    /// In the order of the targets. `None` stands for one that the issuer does not know.
    entries: Vec<Option<(IssuerLabel, TokenSecret)>>,
}

impl std::fmt::Debug for ResumptionGrant {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ResumptionGrant").finish_non_exhaustive()
    }
}

impl ResumptionGrant {
    /// Returns the tokens of a grant that was requested for `targets`.
    pub fn into_tokens(self, targets: &[ResumptionTarget]) -> BTreeMap<ResumptionTarget, ResumptionToken> {
        let create_token = |(target, entry): (&ResumptionTarget, Option<_>)| {
            let (label, secret) = entry?;
            Some((*target, ResumptionToken { label, id: derive_token_id(&self.seed, *target), secret }))
        };
        targets.iter().zip(self.entries).filter_map(create_token).collect()
    }
}

/// What a client holds for one target.
#[derive(Clone)]
pub struct ResumptionToken {
    label: IssuerLabel,
    id: TokenId,
    secret: TokenSecret,
}

impl ResumptionToken {
    /// Returns a proof that is valid only with `binding`: an initiation's ephemeral key, or a link's channel binding.
    pub fn create_proof(&self, binding: &[u8; 32]) -> ResumptionProof {
        ResumptionProof {
            label: self.label,
            id: self.id,
            tag: truncate(&HmacKey::new(&*self.secret).compute_tag(binding)),
        }
    }
}

/// Shows the possession of a [`ResumptionToken`] without disclosing it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumptionProof {
    label: IssuerLabel,
    id: TokenId,
    tag: [u8; 8],
}

fn derive_token_id(seed: &[u8; 16], target: ResumptionTarget) -> TokenId {
    truncate(&hash_parts("blindrelay resumption token", &[seed, &target.0]))
}

/// What the key of a pair of relays derives.
#[derive(Serialize)]
enum Derivation<'a> {
    Label,
    Secret(TokenId),
    Seed { channel_binding: &'a [u8; 32] },
}

struct PairKey {
    peer: ExchangeKey,
    key: HmacKey,
}

impl PairKey {
    fn derive_bytes<const N: usize>(&self, issuer: &ExchangeKey, period: u64, derivation: Derivation<'_>) -> [u8; N] {
        truncate(&self.key.compute_tag(&codec::encode(&(issuer, period, derivation))))
    }
}

/// A relay worker's keys as an issuer and as a target.
pub(crate) struct ResumptionKeys {
    identity: Identity,
    pair_keys: BTreeMap<ResumptionTarget, PairKey>,
    /// The relays whose key is not derived yet.
    pending_relays: BTreeSet<ExchangeKey>,
    period: u64,
    issuers: BTreeMap<IssuerLabel, (ResumptionTarget, u64)>,
    /// The recently used tokens. Each use belongs to a handshake, so the limit on those bounds the table.
    proof_limits: BTreeMap<TokenId, RateLimit>,
}

impl ResumptionKeys {
    pub fn new(identity: Identity) -> Self {
        Self {
            identity,
            pair_keys: BTreeMap::new(),
            pending_relays: BTreeSet::new(),
            period: 0,
            issuers: BTreeMap::new(),
            proof_limits: BTreeMap::new(),
        }
    }

    /// Replaces the issuers and targets. Removed ones lapse at once, and new ones apply after an [`update`](Self::update).
    pub fn set_relays(&mut self, mut relays: BTreeSet<ExchangeKey>) {
        self.pair_keys.retain(|_, pair_key| relays.remove(&pair_key.peer));
        self.pending_relays = relays;
    }

    /// Derives some of the pending keys, follows the period, and forgets the tokens that are no longer limited.
    pub fn update(&mut self, now: Now) {
        self.proof_limits.retain(|_, limit| limit.get_usage(now.instant) > 0.0);
        let own_key = self.pending_relays.take(&self.identity.public().exchange);
        let peers = own_key.into_iter().chain(std::iter::from_fn(|| self.pending_relays.pop_first()));
        let mut unlabeled_issuers = Vec::new();
        for peer in peers.take(MAX_AGREEMENT_COUNT) {
            if let Some(secret) = self.identity.derive_shared_secret(&peer, "blindrelay resumption key") {
                self.pair_keys.insert(peer.into(), PairKey { peer, key: HmacKey::new(&*secret) });
                unlabeled_issuers.push(peer.into());
            }
        }
        if std::mem::replace(&mut self.period, now.wall.0 / PERIOD_S) != self.period {
            self.issuers.clear();
            unlabeled_issuers = self.pair_keys.keys().copied().collect();
        }
        for issuer in unlabeled_issuers {
            let pair_key = &self.pair_keys[&issuer];
            for period in self.period.saturating_sub(1)..=self.period + 1 {
                self.issuers.insert(pair_key.derive_bytes(&pair_key.peer, period, Derivation::Label), (issuer, period));
            }
        }
    }

    /// Returns the tokens of the link with `channel_binding`, or `None` if this relay is not listed. They are the same
    /// throughout a period, so that repeated requests do not multiply the link's rate of proofs.
    pub fn issue_grant(&self, channel_binding: &[u8; 32], targets: &[ResumptionTarget]) -> Option<ResumptionGrant> {
        let issuer = &self.identity.public().exchange;
        let own_key = self.pair_keys.get(&(*issuer).into()).filter(|pair_key| pair_key.peer == *issuer)?;
        let seed = Zeroizing::new(own_key.derive_bytes(issuer, self.period, Derivation::Seed { channel_binding }));
        let create_entry = |target: &ResumptionTarget| {
            let pair_key = self.pair_keys.get(target)?;
            let secret =
                pair_key.derive_bytes(issuer, self.period, Derivation::Secret(derive_token_id(&seed, *target)));
            Some((pair_key.derive_bytes(issuer, self.period, Derivation::Label), Zeroizing::new(secret)))
        };
        let entries = targets.iter().take(MAX_RESUMPTION_TARGET_COUNT).map(create_entry).collect();
        Some(ResumptionGrant { seed, entries })
    }

    /// Returns whether `proof` is that of a valid token for this relay and `binding`, and within the token's rate.
    pub fn accept_proof(&mut self, now: Instant, proof: &ResumptionProof, binding: &[u8; 32]) -> bool {
        let Some((issuer, period)) = self.issuers.get(&proof.label) else { return false };
        let Some(pair_key) = self.pair_keys.get(issuer) else { return false };
        let secret = Zeroizing::new(pair_key.derive_bytes(&pair_key.peer, *period, Derivation::Secret(proof.id)));
        let expected = ResumptionToken { label: proof.label, id: proof.id, secret }.create_proof(binding);
        is_equal_in_constant_time(&expected.tag, &proof.tag)
            && self.proof_limits.entry(proof.id).or_default().consume_token(now, MAX_PROOF_RATE)
    }
}

#[cfg(test)]
mod tests;
