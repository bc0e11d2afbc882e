//! The checks that start from the organization's key, and the manifests that they depend on.

use std::sync::{Arc, RwLock};

use crate::codec::decode;
use crate::credential::{Credential, Delegable, Delegated, TrustError};
use crate::distribution::MAX_DISTRIBUTOR_COUNT;
use crate::enrollment::{EnrolledRelays, Enrollment};
use crate::identity::VerifyingKey;
use crate::manifest::{DistributorEntry, Manifest, ManifestHash, ManifestId, RelayEntry};
use crate::manifest_set::ManifestSet;
use crate::signed::Signed;
use crate::time::UnixTime;

/// The number of verified credentials that a [`Trust`] remembers.
const CREDENTIAL_CACHE_CAPACITY: usize = 16;

/// The organization's key, the applied manifest, and every revocation of any verified manifest.
///
/// Only a successor replaces the applied manifest. A fork is kept and passed on, and supplies only its revocations.
/// Clones are cheap and may move to other threads.
#[derive(Clone, Debug)]
pub struct Trust {
    organization: VerifyingKey,
    manifests: Option<Arc<ManifestSet>>,
    enrolled_relays: EnrolledRelays,
    /// Credentials whose signature has been verified, oldest first.
    verified_credentials: Arc<RwLock<Vec<Signed<Credential>>>>,
}

impl Trust {
    /// Trusts `organization`, with no manifest yet.
    pub fn new(organization: VerifyingKey) -> Self {
        Self {
            organization,
            manifests: None,
            enrolled_relays: EnrolledRelays::default(),
            verified_credentials: Arc::default(),
        }
    }

    /// Trusts `organization`, starting from `manifest`.
    pub fn with_manifest(
        organization: VerifyingKey,
        manifest: Signed<Manifest>,
        wall: UnixTime,
    ) -> Result<Self, TrustError> {
        let mut trust = Self::new(organization);
        trust.update_manifest(manifest, wall)?;
        Ok(trust)
    }

    /// Returns the organization's key.
    pub fn organization(&self) -> &VerifyingKey {
        &self.organization
    }

    /// Returns the applied manifest. For revocations, use [`is_revoked`](Self::is_revoked), which covers forks too.
    pub fn manifest(&self) -> Option<&Manifest> {
        self.signed_manifest().map(Signed::get_unverified)
    }

    /// Returns the applied manifest with its signature.
    pub fn signed_manifest(&self) -> Option<&Signed<Manifest>> {
        self.signed_manifests().first()
    }

    /// Returns the applied manifest, followed by its forks and any others that revoke a further credential.
    pub fn signed_manifests(&self) -> &[Signed<Manifest>] {
        self.manifests.as_ref().map_or(&[], |manifests| &manifests.entries)
    }

    /// Returns the manifests that no other one supersedes: the applied one, followed by its forks.
    pub fn list_heads(&self) -> &[Signed<Manifest>] {
        self.manifests.as_ref().map_or(&[], |manifests| &manifests.entries[..manifests.head_hashes.len()])
    }

    /// Returns the fork with `hash`, unless it is applied, superseded or unknown.
    pub fn find_fork(&self, hash: ManifestHash) -> Option<&Signed<Manifest>> {
        let index = self.manifests.as_ref()?.head_hashes.iter().position(|head_hash| *head_hash == hash)?;
        (index > 0).then(|| &self.list_heads()[index])
    }

    /// Applies the fork with `hash`, which the caller knows to be in service. Returns whether there is such a fork.
    pub fn select_fork(&mut self, hash: ManifestHash) -> bool {
        let Some(fork) = self.find_fork(hash) else { return false };
        self.manifests = Some(Arc::new(ManifestSet::new([fork].into_iter().chain(self.signed_manifests()))));
        true
    }

    /// Applies a fork that descends from the manifest of `id`, unless the applied manifest does.
    pub fn select_descendant(&mut self, id: ManifestId) {
        let successor = self.list_heads().iter().find(|head| head.supersedes(id));
        self.select_fork(successor.map_or(id.hash(), ManifestHash::compute));
    }

    /// Returns whether the applied manifest equals or supersedes the one that the holder of `id` applies.
    pub fn descends_from(&self, id: ManifestId) -> bool {
        self.manifest_id().digest == id.digest || self.signed_manifest().is_some_and(|signed| signed.supersedes(id))
    }

    /// Returns whether the holder of `id` may have news, or an unknown fork of a lower version.
    pub fn needs_download(&self, id: ManifestId) -> bool {
        let is_known = self.descends_from(id)
            || self.find_fork(id.hash()).is_some()
            || self.list_heads().iter().any(|head| head.supersedes(id));
        let has_other_forks = id.forks.is_some() && id.forks != self.manifest_id().forks;
        !is_known || has_other_forks || id.has_news_for(self.manifest_id())
    }

    /// Returns the encoding of [`signed_manifests`](Self::signed_manifests), or no bytes without a manifest.
    pub fn encoded_manifests(&self) -> &[u8] {
        self.manifests.as_ref().map_or(&[], |manifests| manifests.get_encoding())
    }

    /// Returns the applied manifest's version, or 0 without a manifest.
    pub fn manifest_version(&self) -> u64 {
        self.manifest_id().version
    }

    /// Returns what peers compare to find out whether they have the same manifest and revocations.
    pub fn manifest_id(&self) -> ManifestId {
        self.manifests.as_ref().map_or_else(ManifestId::default, |manifests| manifests.id)
    }

    /// Returns the manifests to send to a peer that has `peer_id`: none if it is up to date or ahead.
    pub fn list_missing_manifests(&self, peer_id: ManifestId) -> &[Signed<Manifest>] {
        if self.manifest_id().has_news_for(peer_id) { self.signed_manifests() } else { &[] }
    }

    /// Adopts the revocations of `manifest`, and its nodes if it supersedes the applied one. Returns whether anything
    /// changed.
    ///
    /// Only the first manifest must be unexpired at `wall`: a newer one is always preferable to the one it replaces.
    pub fn update_manifest(&mut self, manifest: Signed<Manifest>, wall: UnixTime) -> Result<bool, TrustError> {
        let is_obsolete = || {
            let id = ManifestId::compute(&manifest);
            self.signed_manifests().iter().any(|known| known.supersedes(id))
                && manifest.get_unverified().revoked.iter().all(|key| self.is_revoked(key))
        };
        if self.signed_manifests().contains(&manifest) || is_obsolete() {
            return Ok(false);
        }
        let expiry = manifest.verify(&self.organization).ok_or(TrustError::InvalidSignature)?.expiry;
        if self.manifests.is_none() {
            check_expiry(expiry, wall)?;
        }
        Ok(self.add_verified(&[manifest]))
    }

    /// Like [`update_manifest`](Self::update_manifest), for the [`encoded_manifests`](Self::encoded_manifests) of a peer.
    pub fn update_from_encoded(&mut self, bytes: &[u8], wall: UnixTime) -> Result<bool, TrustError> {
        let mut updated = self.clone();
        for manifest in decode::<Vec<Signed<Manifest>>>(bytes).map_err(|_| TrustError::InvalidSignature)? {
            updated.update_manifest(manifest, wall)?;
        }
        Ok(self.merge(&updated))
    }

    /// Adopts the manifests of `other`, unless it trusts another organization. Returns whether anything changed.
    pub fn merge(&mut self, other: &Self) -> bool {
        if other.organization != self.organization
            || other.manifests.is_none()
            || other.manifest_id() == self.manifest_id()
        {
            return false;
        }
        self.add_verified(other.signed_manifests())
    }

    fn add_verified(&mut self, manifests: &[Signed<Manifest>]) -> bool {
        let merged = ManifestSet::new(self.signed_manifests().iter().chain(manifests));
        let has_changed = merged.id != self.manifest_id();
        if has_changed {
            self.manifests = Some(Arc::new(merged));
            if !self.enrolled_relays.records().is_empty() {
                self.set_enrolled_relays(self.enrolled_relays.records().to_vec(), UnixTime(0));
            }
        }
        has_changed
    }

    /// Returns the enrolled relays that this party has been told about. They are neither stored nor merged.
    pub fn enrolled_relays(&self) -> &EnrolledRelays {
        &self.enrolled_relays
    }

    /// Replaces the enrolled relays with the valid ones of `records`, of which the earlier win. Returns whether they changed.
    pub fn set_enrolled_relays(
        &mut self,
        records: impl IntoIterator<Item = Delegated<Enrollment>>,
        wall: UnixTime,
    ) -> bool {
        let is_valid = |record: &Delegated<Enrollment>, is_verified| match is_verified {
            true => self.verify_credential(&record.credential, wall).is_ok(),
            false => self.verify(record, wall).is_ok(),
        };
        let selected = self.enrolled_relays.select(self.manifest(), records, is_valid);
        let has_changed = selected != self.enrolled_relays;
        if has_changed {
            self.enrolled_relays = selected;
        }
        has_changed
    }

    /// Takes the enrolled relays of `other`, if that has the same manifests.
    pub fn copy_enrolled_relays(&mut self, other: &Self) {
        if other.manifest_id() == self.manifest_id() {
            self.enrolled_relays = other.enrolled_relays.clone();
        }
    }

    /// Iterates over the relays that a viewer may use: those of the manifest, and then the enrolled ones.
    pub fn iterate_viewer_relays(&self) -> impl Iterator<Item = &RelayEntry> {
        self.manifest().into_iter().flat_map(|manifest| &manifest.relays).chain(self.enrolled_relays.iter())
    }

    /// Returns whether any verified manifest revokes the credential of `key`.
    pub fn is_revoked(&self, key: &VerifyingKey) -> bool {
        self.manifests.as_ref().is_some_and(|manifests| manifests.revoked.contains(key))
    }

    /// Iterates over the signing keys of all revoked credentials, in ascending order.
    pub fn list_revoked_keys(&self) -> impl Iterator<Item = &VerifyingKey> {
        self.manifests.iter().flat_map(|manifests| &manifests.revoked)
    }

    /// Iterates over the key distributors that a publisher may use.
    pub fn list_distributors(&self) -> impl Iterator<Item = &DistributorEntry> {
        let listed = self.manifest().into_iter().flat_map(|manifest| &manifest.distributors);
        listed.filter(|entry| !self.is_revoked(&entry.signing_key)).take(MAX_DISTRIBUTOR_COUNT)
    }

    /// Checks the signature, expiry and revocation of `signed`.
    pub fn verify_credential<'a>(
        &self,
        signed: &'a Signed<Credential>,
        wall: UnixTime,
    ) -> Result<&'a Credential, TrustError> {
        if !self.verified_credentials.read().is_ok_and(|cache| cache.contains(signed)) {
            signed.verify(&self.organization).ok_or(TrustError::InvalidSignature)?;
            if let Ok(mut cache) = self.verified_credentials.write() {
                if cache.len() == CREDENTIAL_CACHE_CAPACITY {
                    cache.remove(0);
                }
                cache.push(signed.clone());
            }
        }
        let credential = signed.get_unverified();
        check_expiry(credential.expiry, wall)?;
        if self.is_revoked(&credential.identity.signing) {
            return Err(TrustError::Revoked);
        }
        Ok(credential)
    }

    /// Checks the author's credential and role, and the record's signature and expiry.
    pub fn verify<'a, T: Delegable>(&self, delegated: &'a Delegated<T>, wall: UnixTime) -> Result<&'a T, TrustError> {
        let credential = self.verify_credential(&delegated.credential, wall)?;
        let record = delegated.record.verify(&credential.identity.signing).ok_or(TrustError::InvalidSignature)?;
        if !record.is_authorized(credential) {
            return Err(TrustError::Unauthorized);
        }
        record.get_expiry().map_or(Ok(()), |expiry| check_expiry(expiry, wall))?;
        Ok(record)
    }
}

fn check_expiry(expiry: UnixTime, wall: UnixTime) -> Result<(), TrustError> {
    if wall < expiry { Ok(()) } else { Err(TrustError::Expired) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Entropy, Identity};

    const WALL: UnixTime = UnixTime(100);

    fn create_organization() -> Identity {
        Identity::generate(&mut Entropy::from_seed(1))
    }

    fn sign_manifest(version: u64, revoked_bytes: &[u8]) -> Signed<Manifest> {
        let revoked = revoked_bytes.iter().map(|byte| VerifyingKey([*byte; 32])).collect();
        let manifest = Manifest { version, expiry: UnixTime(200), revoked, ..Manifest::default() };
        Signed::new(manifest, &create_organization())
    }

    fn create_trust<'a>(manifests: impl IntoIterator<Item = &'a Signed<Manifest>>) -> Trust {
        let mut trust = Trust::new(create_organization().public().signing);
        for manifest in manifests {
            trust.update_manifest(manifest.clone(), WALL).unwrap();
        }
        trust
    }

    #[test]
    fn revocations_of_forks_accumulate_in_every_order() {
        let manifests = [sign_manifest(2, &[1]), sign_manifest(2, &[2]), sign_manifest(3, &[2, 3])];
        let expected_id = create_trust(&manifests).manifest_id();
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            let trust = create_trust(order.map(|index| &manifests[index]));
            assert_eq!(trust.list_revoked_keys().map(|key| key.0[0]).collect::<Vec<_>>(), [1, 2, 3]);
            assert_eq!((trust.manifest_id(), trust.manifest_version()), (expected_id, 3));
        }
    }

    #[test]
    fn peers_with_forks_of_one_version_converge() {
        let mut first = create_trust([&sign_manifest(2, &[1])]);
        let mut second = create_trust([&sign_manifest(2, &[2])]);
        for manifest in first.list_missing_manifests(second.manifest_id()) {
            assert_eq!(second.update_manifest(manifest.clone(), WALL), Ok(true));
        }
        assert!(first.merge(&second));
        assert_eq!(first.list_revoked_keys().count(), 2);
        assert!(first.list_missing_manifests(second.manifest_id()).is_empty());
        assert!(second.list_missing_manifests(first.manifest_id()).is_empty());
        assert!(second.select_fork(first.manifest_id().hash()));
        assert_eq!(first.manifest_id(), second.manifest_id());
    }

    /// Returns the last of `count` successive manifests after `parent`, which revoke the key of `revoked_byte`.
    fn sign_descendant(parent: &Signed<Manifest>, count: usize, revoked_byte: u8) -> Signed<Manifest> {
        (0..count).fold(parent.clone(), |parent, _| {
            let mut manifest = parent.get_unverified().clone();
            manifest.version += 1;
            manifest.predecessors.insert(0, ManifestHash::compute(&parent));
            manifest.revoked.push(VerifyingKey([revoked_byte; 32]));
            manifest.sign_with_history(parent.get_history_start(), &create_organization())
        })
    }

    #[test]
    fn fork_of_any_version_supplies_only_its_revocations() {
        let root = sign_manifest(1, &[]);
        let confirmed = sign_descendant(&root, 2, 1);
        for fork_length in [1, 2, 3, 40] {
            let fork = sign_descendant(&root, fork_length, 2);
            let node = create_trust([&root, &confirmed, &fork]);
            assert_eq!(node.list_heads(), [confirmed.clone(), fork.clone()]);
            assert_eq!(node.list_revoked_keys().count(), 2);
            assert!(node.manifest_id().has_news_for(ManifestId::compute(&fork)));
            for mut peer in [create_trust([]), create_trust([&root])] {
                assert_eq!(peer.update_from_encoded(node.encoded_manifests(), WALL), Ok(true));
                assert_eq!(peer.manifest_id(), node.manifest_id());
            }
        }
    }

    #[test]
    fn manifest_with_all_revocations_replaces_the_forks() {
        let successor = sign_manifest(3, &[1, 2]);
        let trust = create_trust([&sign_manifest(2, &[1]), &sign_manifest(2, &[2]), &successor]);
        assert_eq!(trust.signed_manifests(), [successor]);
    }

    #[test]
    fn manifest_of_another_organization_revokes_nothing() {
        let mut trust = create_trust([&sign_manifest(2, &[])]);
        let other = Identity::generate(&mut Entropy::from_seed(2));
        let forged = Signed::new(sign_manifest(1, &[1]).get_unverified().clone(), &other);
        assert_eq!(trust.update_manifest(forged.clone(), WALL), Err(TrustError::InvalidSignature));
        assert!(!trust.merge(&Trust::with_manifest(other.public().signing, forged, WALL).unwrap()));
        assert_eq!(trust.list_revoked_keys().count(), 0);
    }
}
