//! Keys and credentials, as they are stored.

use blindrelay_proto::{
    ChannelRoot, Credential, Entropy, Identity, Manifest, PublicIdentity, Role, Signer, StreamId, UnixTime,
    VerifyingKey, codec,
};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{FormatError, Kind, ListKey, ManifestFile, Record};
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
        let channel_root = ChannelRoot::derive(&self.identity);
        let mut signer = Signer::issue(&self.identity, Identity::generate(entropy), role, expiry);
        if let Role::Publisher(channel) | Role::Membership(channel) = role {
            signer.channel_secret = Some(channel_root.derive_channel_secret(&channel));
        }
        CredentialFile {
            organization: self.public_key(),
            signer,
            name_key: matches!(role, Role::Administrator | Role::Membership(_)).then(|| self.name_key.clone()),
            channel_root: (role == Role::Administrator).then_some(channel_root),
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

/// The credential and secrets of an administrator, publisher, reporter, monitor or key distributor.
#[derive(Clone, Serialize, Deserialize)]
pub struct CredentialFile {
    /// The organization that signed the credential.
    pub organization: VerifyingKey,
    /// The credential and its secret identity.
    pub signer: Signer,
    /// [`OrganizationKey::name_key`], for administrators and the membership service only.
    pub name_key: Option<Zeroizing<[u8; 32]>>,
    /// Gives each ticket its channel's secret. Only administrators have it, from format version 3 on.
    pub channel_root: Option<ChannelRoot>,
}

impl Record for CredentialFile {
    const KIND: Kind = Kind::Credential;

    fn decode_body(_kind: Kind, version: u32, body: &[u8]) -> Result<Self, FormatError> {
        if version > 2 {
            return Ok(codec::decode(body)?);
        }
        let (organization, credential, identity, name_key) = codec::decode(body)?;
        let signer = Signer { credential, identity, channel_secret: None };
        Ok(Self { organization, signer, name_key, channel_root: None })
    }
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
