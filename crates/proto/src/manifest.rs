//! The signed list of an organization's nodes and revoked credentials.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::byte_array::define_byte_array;
use crate::endpoint::{Contact, HostName, NodeEndpoint, implement_reachable};
use crate::id::{StreamId, hash_parts, truncate};
use crate::identity::VerifyingKey;
use crate::signed::{Signable, Signed};
use crate::time::UnixTime;

/// A relay in the manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayEntry {
    /// The link key and the first address.
    pub contact: Contact,
    /// Further addresses, DNS names and gateways.
    pub alternatives: Vec<NodeEndpoint>,
    /// Authenticates the relay to the relays that it connects to.
    pub signing_key: VerifyingKey,
    /// The operator's name for a group of nearby relays; empty if zones are not used.
    pub zone: String,
}

implement_reachable!(RelayEntry);

impl RelayEntry {
    /// Returns a relay with one address.
    pub fn new(contact: Contact, signing_key: VerifyingKey, zone: String) -> Self {
        Self { contact, alternatives: Vec::new(), signing_key, zone }
    }
}

/// A roster node in the manifest. Its index in [`Manifest::roster`] is its slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterEntry {
    /// The link key and the first address.
    pub contact: Contact,
    /// Further addresses, DNS names and gateways.
    pub alternatives: Vec<NodeEndpoint>,
    /// Authenticates the node to the roster nodes that it connects to.
    pub signing_key: VerifyingKey,
}

implement_reachable!(RosterEntry);

impl RosterEntry {
    /// Returns a roster node with one address.
    pub fn new(contact: Contact, signing_key: VerifyingKey) -> Self {
        Self { contact, alternatives: Vec::new(), signing_key }
    }
}

define_byte_array!(
    /// Identifies one signed manifest. Only the organization chooses the input, so 16 bytes suffice.
    ManifestHash, 16
);

impl ManifestHash {
    /// Returns the hash of `manifest`.
    pub fn compute(manifest: &Signed<Manifest>) -> Self {
        Self(truncate(&manifest.compute_hash()))
    }
}

/// Identifies the state of a [`Trust`](crate::Trust). The default stands for no manifest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ManifestId {
    /// The version of the newest manifest.
    pub version: u64,
    /// Covers the hash of the newest manifest and the revocations of all manifests.
    pub digest: [u8; 16],
}

impl ManifestId {
    /// Returns whether the holder of `self` may have a manifest or revocation that the holder of `other` lacks.
    ///
    /// The holder of a lower version may too, but it first adopts the higher one, and then differs in its digest.
    pub fn has_news_for(self, other: Self) -> bool {
        self != other && self.version >= other.version
    }
}

/// An organization's nodes and revoked credentials.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Increases with every change. No node goes back to a lower version.
    pub version: u64,
    /// The first second at which the manifest is invalid.
    pub expiry: UnixTime,
    /// The relays, in no particular order.
    pub relays: Vec<RelayEntry>,
    /// The roster nodes, by slot.
    pub roster: Vec<RosterEntry>,
    /// The number of times that the roster nodes' keys have changed. Only generation 0 starts without data.
    pub roster_generation: u32,
    /// The signing keys of revoked credentials.
    pub revoked: Vec<VerifyingKey>,
    /// Names that resolve to some of the current relays, whatever their keys. Tickets and invites include them.
    pub bootstrap_names: Vec<HostName>,
    /// The most recent manifests that this one descends from, newest first. They tell a successor from a fork.
    pub predecessors: Vec<ManifestHash>,
}

impl Manifest {
    /// Returns the relays in the rendezvous order of `stream`, best first.
    pub fn rank_relays(&self, stream: &StreamId) -> Vec<&RelayEntry> {
        let mut relays: Vec<_> = self.relays.iter().collect();
        relays.sort_by_cached_key(|relay| hash_parts("blindrelay rank", &[&stream.0, &relay.contact.key.0]));
        relays
    }

    /// Like [`rank_relays`](Self::rank_relays), but the best relay of `zone` comes first. The others keep their order, so
    /// a peer that does not know `zone` still finds a common relay, and the second relay rarely fails with the first.
    pub fn rank_relays_from_zone(&self, stream: &StreamId, zone: Option<&str>) -> Vec<&RelayEntry> {
        let mut relays = self.rank_relays(stream);
        if let Some(index) = relays.iter().position(|relay| Some(relay.zone.as_str()) == zone) {
            relays[..=index].rotate_right(1);
        }
        relays
    }
}

/// The fields of a manifest in format version 1, where a node has one address.
#[derive(Serialize, Deserialize)]
struct ManifestVersion1 {
    version: u64,
    expiry: UnixTime,
    relays: Vec<(Contact, VerifyingKey, String)>,
    roster: Vec<(Contact, VerifyingKey)>,
    revoked: Vec<VerifyingKey>,
}

impl Signable for Manifest {
    const CONTEXT: &'static str = "blindrelay manifest";

    fn serialize_version_1<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let fields = ManifestVersion1 {
            version: self.version,
            expiry: self.expiry,
            relays: self.relays.iter().map(|relay| (relay.contact, relay.signing_key, relay.zone.clone())).collect(),
            roster: self.roster.iter().map(|node| (node.contact, node.signing_key)).collect(),
            revoked: self.revoked.clone(),
        };
        fields.serialize(serializer)
    }

    fn deserialize_version_1<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let ManifestVersion1 { version, expiry, relays, roster, revoked } = Deserialize::deserialize(deserializer)?;
        let relays = relays.into_iter().map(|(contact, key, zone)| RelayEntry::new(contact, key, zone)).collect();
        let roster = roster.into_iter().map(|(contact, key)| RosterEntry::new(contact, key)).collect();
        Ok(Self { version, expiry, relays, roster, revoked, ..Self::default() })
    }
}
