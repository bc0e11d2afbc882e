//! Which of the verified manifests a party applies, and which others it keeps.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::OnceLock;

use crate::codec::encode;
use crate::id::{hash_parts, truncate};
use crate::identity::VerifyingKey;
use crate::manifest::{Manifest, ManifestHash, ManifestId};
use crate::signed::Signed;

/// Verified manifests.
#[derive(Debug)]
pub(crate) struct ManifestSet {
    /// The applied manifest, the other heads, and the superseded manifests that revoke a further credential.
    pub entries: Vec<Signed<Manifest>>,
    /// The hashes of the leading `entries` that no other manifest supersedes.
    pub head_hashes: Vec<ManifestHash>,
    pub revoked: BTreeSet<VerifyingKey>,
    pub id: ManifestId,
    /// The encoding of `entries`, computed on first use.
    encoded: OnceLock<Vec<u8>>,
}

impl ManifestSet {
    /// Applies the first of `candidates`, or else the first head that supersedes it. `candidates` is not empty.
    /// Which manifests are kept does not depend on their order.
    pub fn new<'a>(candidates: impl IntoIterator<Item = &'a Signed<Manifest>>) -> Self {
        let mut known_hashes = BTreeSet::new();
        let candidates = candidates.into_iter().map(|signed| (ManifestId::compute(signed), signed));
        let mut candidates: Vec<_> = candidates.filter(|(id, _)| known_hashes.insert(id.hash())).collect();
        let is_head = |id: ManifestId| !candidates.iter().any(|(_, signed)| signed.supersedes(id));
        let heads: Vec<_> = candidates.iter().copied().filter(|(id, _)| is_head(*id)).collect();
        let (applied_id, _) = *heads.iter().find(|(_, signed)| signed.supersedes(candidates[0].0)).unwrap_or(&heads[0]);
        let sorted_heads: BTreeSet<_> = heads.iter().map(|(id, _)| id.hash()).collect();
        candidates.sort_by_key(|(id, _)| {
            Reverse((*id == applied_id, sorted_heads.contains(&id.hash()), id.version, id.digest))
        });

        let mut entries = Vec::new();
        let mut revoked = BTreeSet::new();
        for (_, signed) in &candidates {
            let previous_count = revoked.len();
            revoked.extend(&signed.get_unverified().revoked);
            if entries.len() < heads.len() || revoked.len() > previous_count {
                entries.push((*signed).clone());
            }
        }
        let forks = (entries.len() > 1).then(|| {
            let highest_version = heads.iter().fold(0, |highest, (id, _)| id.version.max(highest));
            let digest = hash_parts("blindrelay manifest id", &[&encode(&sorted_heads), &encode(&revoked)]);
            (highest_version, truncate(&digest))
        });
        let head_hashes = candidates[..heads.len()].iter().map(|(id, _)| id.hash()).collect();
        Self { entries, head_hashes, revoked, id: ManifestId { forks, ..applied_id }, encoded: OnceLock::new() }
    }

    pub fn get_encoding(&self) -> &[u8] {
        self.encoded.get_or_init(|| encode(&self.entries))
    }
}
