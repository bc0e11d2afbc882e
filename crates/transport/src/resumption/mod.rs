//! Tokens with which a client proves to one relay that another has served it.
//!
//! Each pair of relays derives a key from their exchange keys, so nothing is distributed or stored. The serving relay,
//! the **issuer**, gives the client one token for each **target** relay. The tokens share no bytes, and only its target
//! can tell a token's issuer. A check costs two HMACs. See `journal/wire-version-4.md`.
//!
//! A token belongs to the key of a ticket or pass, its **holder**, so further links or requests yield no further tokens.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindrelay_crypto::{HmacKey, is_equal_in_constant_time};
use blindrelay_proto::id::truncate;
use blindrelay_proto::{ExchangeKey, Identity, Instant, Now, VerifyingKey, codec};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// The most targets of one [`ResumptionGrant`].
pub const MAX_RESUMPTION_TARGET_COUNT: usize = 64;
/// A token is valid in the period of its issue and in both adjacent ones, so the relays' clocks may differ by minutes.
const PERIOD_S: u64 = 600;
/// The proofs of one token that an endpoint accepts in a window. A resumption takes two, its initiation and its hello, and
/// a ticket has three devices. The window is long because a holder can have a token from each issuer.
const MAX_PROOF_COUNT: u8 = 8;
const PROOF_WINDOW: Duration = Duration::from_secs(30);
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
    /// In the order of the targets. `None` stands for one that the issuer does not know.
    entries: Vec<Option<ResumptionToken>>,
}

impl std::fmt::Debug for ResumptionGrant {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ResumptionGrant").finish_non_exhaustive()
    }
}

impl ResumptionGrant {
    /// Returns the tokens of a grant that was requested for `targets`.
    pub fn into_tokens(self, targets: &[ResumptionTarget]) -> BTreeMap<ResumptionTarget, ResumptionToken> {
        targets.iter().zip(self.entries).filter_map(|(target, token)| Some((*target, token?))).collect()
    }
}

/// What a client holds for one target.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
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

/// What the key of a pair of relays derives.
#[derive(Serialize)]
enum Derivation<'a> {
    Label,
    Secret(TokenId),
    Id { holder: &'a VerifyingKey },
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
    /// The end of each recently used token's window, and its proofs in that. Each belongs to a handshake, so the limit on
    /// those bounds the table.
    proof_counts: BTreeMap<TokenId, (Instant, u8)>,
}

impl ResumptionKeys {
    pub fn new(identity: Identity) -> Self {
        Self {
            identity,
            pair_keys: BTreeMap::new(),
            pending_relays: BTreeSet::new(),
            period: 0,
            issuers: BTreeMap::new(),
            proof_counts: BTreeMap::new(),
        }
    }

    /// Replaces the issuers and targets. Removed ones lapse at once, and new ones apply after an [`update`](Self::update).
    pub fn set_relays(&mut self, mut relays: BTreeSet<ExchangeKey>) {
        self.pair_keys.retain(|_, pair_key| relays.remove(&pair_key.peer));
        self.pending_relays = relays;
    }

    /// Derives some of the pending keys, follows the period, and forgets the tokens that are no longer limited.
    pub fn update(&mut self, now: Now) {
        self.proof_counts.retain(|_, (window_end, _)| now.instant < *window_end);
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

    /// Returns the tokens of `holder`, or `None` if this relay is not listed. They are the same throughout a period.
    pub fn issue_grant(&self, holder: &VerifyingKey, targets: &[ResumptionTarget]) -> Option<ResumptionGrant> {
        let issuer = &self.identity.public().exchange;
        self.pair_keys.get(&(*issuer).into()).filter(|pair_key| pair_key.peer == *issuer)?;
        let create_token = |target: &ResumptionTarget| {
            let pair_key = self.pair_keys.get(target)?;
            let id = pair_key.derive_bytes(issuer, self.period, Derivation::Id { holder });
            let secret = Zeroizing::new(pair_key.derive_bytes(issuer, self.period, Derivation::Secret(id)));
            Some(ResumptionToken { label: pair_key.derive_bytes(issuer, self.period, Derivation::Label), id, secret })
        };
        Some(ResumptionGrant { entries: targets.iter().take(MAX_RESUMPTION_TARGET_COUNT).map(create_token).collect() })
    }

    /// Returns whether `proof` is that of a valid token for this relay and `binding`, and within the token's count. An
    /// initiation is anonymous, whereas a hello names its `holder`.
    pub fn accept_proof(
        &mut self,
        now: Instant,
        proof: &ResumptionProof,
        binding: &[u8; 32],
        holder: Option<&VerifyingKey>,
    ) -> bool {
        let Some(&(issuer, period)) = self.issuers.get(&proof.label) else { return false };
        let Some(pair_key) = self.pair_keys.get(&issuer) else { return false };
        let id =
            holder.map_or(proof.id, |holder| pair_key.derive_bytes(&pair_key.peer, period, Derivation::Id { holder }));
        let secret = Zeroizing::new(pair_key.derive_bytes(&pair_key.peer, period, Derivation::Secret(id)));
        let expected = ResumptionToken { label: proof.label, id, secret }.create_proof(binding);
        if !is_equal_in_constant_time(&expected.tag, &proof.tag) {
            return false;
        }
        let (_, count) = self.proof_counts.entry(id).or_insert((now + PROOF_WINDOW, 0));
        *count = count.saturating_add(1);
        *count <= MAX_PROOF_COUNT
    }
}

#[cfg(test)]
mod tests;
