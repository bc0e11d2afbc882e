//! The signed list of an organization's nodes and revoked credentials.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::byte_array::define_byte_array;
use crate::codec::{decode, encode};
use crate::endpoint::{Contact, HostName, NodeEndpoint, implement_reachable};
use crate::id::{StreamId, hash_parts, truncate};
use crate::identity::{Identity, VerifyingKey};
use crate::issuer_record::IssuerRecord;
use crate::signed::{Extension, Signable, Signed};
use crate::time::UnixTime;

/// The extension that holds a manifest's [history start](Signed::get_history_start), unless that is the default.
const HISTORY_START_TAG: u32 = 2;
/// The extension that holds a manifest's [issuers](Signed::list_issuers), if it has any.
const ISSUERS_TAG: u32 = 4;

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

/// A key distributor in the manifest. Its keys are those of its credential.
pub type DistributorEntry = RosterEntry;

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
    /// The version of the applied manifest.
    pub version: u64,
    /// The hash of the applied manifest.
    pub digest: [u8; 16],
    /// If other manifests are kept too: the highest version, and a digest that is the same whichever one is applied.
    pub forks: Option<(u64, [u8; 16])>,
}

impl ManifestId {
    /// Returns the identifier of a party that has only `manifest`.
    pub fn compute(manifest: &Signed<Manifest>) -> Self {
        Self { version: manifest.get_unverified().version, digest: ManifestHash::compute(manifest).0, forks: None }
    }

    /// Returns the hash of the applied manifest.
    pub fn hash(self) -> ManifestHash {
        ManifestHash(self.digest)
    }

    /// Returns whether the holder of `self` may have a manifest or revocation that the holder of `other` lacks.
    ///
    /// The holder of a lower version may too, but it first obtains the higher one, and then differs in its digest.
    pub fn has_news_for(self, other: Self) -> bool {
        let [own, other] = [self, other].map(|id| id.forks.unwrap_or((id.version, id.digest)));
        own != other && own.0 >= other.0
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
    /// The manifests that this one descends from, and the forks that it discards. They tell a successor from a fork.
    pub predecessors: Vec<ManifestHash>,
    /// The key distributors. Publishers use the first [`MAX_DISTRIBUTOR_COUNT`](crate::distribution::MAX_DISTRIBUTOR_COUNT).
    /// Format version 3 encodes them after the other fields.
    #[serde(skip)]
    pub distributors: Vec<DistributorEntry>,
}

impl Signed<Manifest> {
    /// Returns the version from which `predecessors` is complete. Ancestry before it was not recorded.
    pub fn get_history_start(&self) -> u64 {
        let recorded = self.get_extension(HISTORY_START_TAG).and_then(|value| decode(value).ok());
        recorded.unwrap_or_else(|| self.get_unverified().get_default_history_start())
    }

    /// Returns the records that short links need.
    pub fn list_issuers(&self) -> Vec<IssuerRecord> {
        self.get_extension(ISSUERS_TAG).and_then(|value| decode(value).ok()).unwrap_or_default()
    }

    /// Returns whether this manifest replaces the one that the holder of `id` applies.
    pub fn supersedes(&self, id: ManifestId) -> bool {
        let manifest = self.get_unverified();
        id.version < manifest.version
            && (id.version < self.get_history_start() || manifest.predecessors.contains(&id.hash()))
    }
}

impl Manifest {
    fn get_default_history_start(&self) -> u64 {
        self.version.saturating_sub(self.predecessors.len() as u64)
    }

    /// Signs the manifest so that it supersedes its `predecessors`, and every version below `history_start`.
    pub fn sign_with_history(self, history_start: u64, organization: &Identity) -> Signed<Self> {
        self.sign_with_issuers(history_start, &[], organization)
    }

    /// Like [`sign_with_history`](Self::sign_with_history), with the records of those who issue short links.
    pub fn sign_with_issuers(
        self,
        history_start: u64,
        issuers: &[IssuerRecord],
        organization: &Identity,
    ) -> Signed<Self> {
        let issuers = (!issuers.is_empty()).then(|| Extension { tag: ISSUERS_TAG, value: encode(issuers) });
        let extension = (history_start != self.get_default_history_start())
            .then(|| Extension { tag: HISTORY_START_TAG, value: encode(&history_start) });
        Signed::with_extensions(self, extension.into_iter().chain(issuers).collect(), organization)
    }

    /// Returns whether `other` lists the key of any of these roster nodes as a roster node.
    pub fn has_common_roster_node(&self, other: &Self) -> bool {
        self.roster.iter().any(|node| other.roster.iter().any(|other| other.signing_key == node.signing_key))
    }

    /// Returns the relays in the rendezvous order of `stream`, best first.
    pub fn rank_relays(&self, stream: &StreamId) -> Vec<&RelayEntry> {
        let mut relays: Vec<_> = self.relays.iter().collect();
        relays.sort_by_cached_key(|relay| hash_parts("blindrelay rank", &[&stream.0, &relay.contact.key.0]));
        relays
    }

    /// Like [`rank_relays`](Self::rank_relays), but the best relay of `zone` comes first, and its next two are among the
    /// first four. The best of all others stays second, so a peer that does not know `zone` still finds a common relay, and
    /// the second relay rarely fails with the first. Without a relay in `zone`, the best relay's zone applies.
    pub fn rank_relays_from_zone(&self, stream: &StreamId, zone: Option<&str>) -> Vec<&RelayEntry> {
        let mut relays = self.rank_relays(stream);
        if let Some(index) = relays.iter().position(|relay| Some(relay.zone.as_str()) == zone) {
            relays[..=index].rotate_right(1);
        }
        for (zone_rank, max_index) in [(1, 2), (2, 3)] {
            let index = (0..relays.len()).filter(|index| relays[*index].zone == relays[0].zone).nth(zone_rank);
            if let Some(index) = index.filter(|index| *index > max_index) {
                relays[max_index..=index].rotate_right(1);
            }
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
    const VERSION: u8 = 3;

    fn select_version(&self) -> u8 {
        if self.distributors.is_empty() { 2 } else { 3 }
    }

    fn serialize_version<S: Serializer>(&self, version: u8, serializer: S) -> Result<S::Ok, S::Error> {
        match version {
            1 => self.serialize_version_1(serializer),
            2 => self.serialize(serializer),
            _ => (self, &self.distributors).serialize(serializer),
        }
    }

    fn deserialize_version<'de, D: Deserializer<'de>>(version: u8, deserializer: D) -> Result<Self, D::Error> {
        match version {
            1 => Self::deserialize_version_1(deserializer),
            2 => Self::deserialize(deserializer),
            _ => Deserialize::deserialize(deserializer).map(|(fields, distributors)| Self { distributors, ..fields }),
        }
    }
}

impl Manifest {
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
