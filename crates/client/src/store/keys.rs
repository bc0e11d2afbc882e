//! Keys and credentials, as they are stored.

use blindrelay_proto::{
    Credential, Entropy, Identity, Manifest, PublicIdentity, Role, Signer, StreamId, UnixTime, VerifyingKey,
};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{Kind, ListKey, ManifestFile, Record};
use crate::names::normalize_channel_name;

/// The secrets of an organization.
#[derive(Clone, Serialize, Deserialize)]
pub struct OrganizationKey {
    /// Signs manifests and credentials.
    pub identity: Identity,
    /// Maps subscribers' names to pseudonyms. Every administrator's credential file has a copy.
    pub name_key: Zeroizing<[u8; 32]>,
}

impl Record for OrganizationKey {
    const KIND: Kind = Kind::OrganizationKey;
}

impl OrganizationKey {
    /// Returns the secrets of a new organization.
    pub fn generate(entropy: &mut Entropy) -> Self {
        Self { identity: Identity::generate(entropy), name_key: Zeroizing::new(entropy.generate_array()) }
    }

    /// Returns the key that identifies the organization.
    pub fn public_key(&self) -> VerifyingKey {
        self.identity.public().signing
    }

    /// Returns the role of a publisher of the channel `channel_name`.
    pub fn get_publisher_role(&self, channel_name: &str) -> Role {
        Role::Publisher(StreamId::for_channel(&self.public_key(), &normalize_channel_name(channel_name)))
    }

    /// Issues a credential for a new identity.
    pub fn issue_credential(&self, role: Role, expiry: UnixTime, entropy: &mut Entropy) -> CredentialFile {
        CredentialFile {
            organization: self.public_key(),
            signer: Signer::issue(&self.identity, Identity::generate(entropy), role, expiry),
            name_key: (role == Role::Administrator).then(|| self.name_key.clone()),
        }
    }

    /// Signs `manifest` so that it replaces every manifest of a lower version.
    pub fn sign_manifest(&self, manifest: Manifest) -> ManifestFile {
        let history_start = manifest.version;
        self.sign_manifest_with_history(manifest, history_start)
    }

    /// Signs `manifest` so that it replaces only its `predecessors` and the versions below `history_start`.
    pub fn sign_manifest_with_history(&self, manifest: Manifest, history_start: u64) -> ManifestFile {
        let manifest = manifest.sign_with_history(history_start, &self.identity);
        ManifestFile { organization: self.public_key(), manifest, forks: Vec::new() }
    }

    /// Returns the key of the organization's subscriber lists.
    pub fn derive_list_key(&self) -> ListKey {
        ListKey::derive(&*self.name_key)
    }
}

/// The key of a relay, of a roster node, or of a subscriber who brings their own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrivateKey(pub Identity);

impl Record for PrivateKey {
    const KIND: Kind = Kind::Key;
}

impl Record for PublicIdentity {
    const KIND: Kind = Kind::PublicKey;
}

/// The credential and secrets of an administrator, a publisher or a reporter.
#[derive(Clone, Serialize, Deserialize)]
pub struct CredentialFile {
    /// The organization that signed the credential.
    pub organization: VerifyingKey,
    /// The credential and its secret identity.
    pub signer: Signer,
    /// [`OrganizationKey::name_key`], for administrators only.
    pub name_key: Option<Zeroizing<[u8; 32]>>,
}

impl Record for CredentialFile {
    const KIND: Kind = Kind::Credential;
}

impl CredentialFile {
    /// Returns the credential without checking its signature.
    pub fn credential(&self) -> &Credential {
        self.signer.credential.get_unverified()
    }

    /// Returns the key of the holder's lists. All administrators share one; every other holder has their own.
    pub fn derive_list_key(&self) -> ListKey {
        match &self.name_key {
            Some(name_key) => ListKey::derive(&**name_key),
            None => ListKey::for_identity(&self.signer.identity),
        }
    }
}
