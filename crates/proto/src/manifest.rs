//! The signed list of an organization's nodes, and the checks that start from the organization's key.

use std::net::SocketAddr;
use std::sync::{Arc, RwLock};

use serde::{Deserialize, Serialize};

use crate::credential::{Credential, Delegable, Delegated, TrustError};
use crate::id::{StreamId, hash_parts};
use crate::identity::{ExchangeKey, VerifyingKey};
use crate::signed::{Signable, Signed};
use crate::time::UnixTime;

/// The number of verified credentials that a [`Trust`] remembers.
const CREDENTIAL_CACHE_CAPACITY: usize = 16;

/// What a peer needs to open a link to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Contact {
    /// The advertised address.
    pub address: SocketAddr,
    /// The node's static Noise key.
    pub key: ExchangeKey,
}

/// A relay in the manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayEntry {
    /// The address and link key.
    pub contact: Contact,
    /// Authenticates the relay to the relays that it connects to.
    pub signing_key: VerifyingKey,
    /// The operator's name for a group of nearby relays; empty if zones are not used.
    pub zone: String,
}

/// A roster node in the manifest. Its index in [`Manifest::roster`] is its slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterEntry {
    /// The address and link key.
    pub contact: Contact,
    /// Authenticates the node to the roster nodes that it connects to.
    pub signing_key: VerifyingKey,
}

/// An organization's nodes and revoked credentials.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Increases with every change. No node goes back to a lower version.
    pub version: u64,
    /// The first second at which the manifest is invalid.
    pub expiry: UnixTime,
    /// The relays, in no particular order.
    pub relays: Vec<RelayEntry>,
    /// The roster nodes, by slot.
    pub roster: Vec<RosterEntry>,
    /// The signing keys of revoked credentials.
    pub revoked: Vec<VerifyingKey>,
}

impl Manifest {
    /// Returns the relays in the rendezvous order of `stream`, best first.
    pub fn rank_relays(&self, stream: &StreamId) -> Vec<&RelayEntry> {
        let mut relays: Vec<_> = self.relays.iter().collect();
        relays.sort_by_cached_key(|relay| hash_parts("blindrelay rank", &[&stream.0, &relay.contact.key.0]));
        relays
    }
}

impl Signable for Manifest {
    const CONTEXT: &'static str = "blindrelay manifest";
}

/// The organization's key and the newest verified manifest. Clones are cheap and may move to other threads.
#[derive(Clone, Debug)]
pub struct Trust {
    organization: VerifyingKey,
    manifest: Option<Arc<Signed<Manifest>>>,
    /// Credentials whose signature has been verified, oldest first.
    verified_credentials: Arc<RwLock<Vec<Signed<Credential>>>>,
}

impl Trust {
    /// Trusts `organization`, with no manifest yet.
    pub fn new(organization: VerifyingKey) -> Self {
        Self { organization, manifest: None, verified_credentials: Arc::default() }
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

    /// Returns the manifest.
    pub fn manifest(&self) -> Option<&Manifest> {
        self.manifest.as_deref().map(Signed::get_unverified)
    }

    /// Returns the manifest with its signature, to pass it on.
    pub fn signed_manifest(&self) -> Option<&Signed<Manifest>> {
        self.manifest.as_deref()
    }

    /// Returns the manifest's version, or 0 without a manifest.
    pub fn manifest_version(&self) -> u64 {
        self.manifest().map_or(0, |manifest| manifest.version)
    }

    /// Adopts `manifest` if its version is higher, and returns whether it did.
    pub fn update_manifest(&mut self, manifest: Signed<Manifest>, wall: UnixTime) -> Result<bool, TrustError> {
        if manifest.get_unverified().version <= self.manifest_version() {
            return Ok(false);
        }
        check_expiry(manifest.verify(&self.organization).ok_or(TrustError::InvalidSignature)?.expiry, wall)?;
        self.manifest = Some(Arc::new(manifest));
        Ok(true)
    }

    /// Returns whether the manifest revokes the credential of `key`.
    pub fn is_revoked(&self, key: &VerifyingKey) -> bool {
        self.manifest().is_some_and(|manifest| manifest.revoked.contains(key))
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
