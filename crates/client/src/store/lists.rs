//! The private lists that an organization, an administrator and a reporter keep. They contain names.

use std::collections::BTreeMap;

use blindrelay_proto::id::normalize_name;
use blindrelay_proto::{Credential, InviteId, PublicIdentity, StreamId, UnixTime, VerifyingKey, codec};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{FormatError, Kind, Record};
use crate::names::{normalize_channel_name, normalize_subscriber_name};

/// The credentials that an organization has issued, so that one can be revoked after its file is lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CredentialList {
    /// The credentials by the operator's name for them.
    pub entries: BTreeMap<String, CredentialEntry>,
}

impl Record for CredentialList {
    const KIND: Kind = Kind::CredentialList;
}

/// One credential of a [`CredentialList`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CredentialEntry {
    /// The role, public keys and expiry.
    pub credential: Credential,
    /// The name of a publisher's channel.
    pub channel_name: Option<String>,
    /// Whether every later manifest must revoke the credential.
    pub is_revoked: bool,
}

/// The names of one channel's subscribers. The roster decides who may watch, but it holds only pseudonyms.
///
/// The commands seal it with [`CredentialFile::derive_list_key`](super::CredentialFile::derive_list_key).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubscriberList {
    /// The organization that owns the channel.
    pub organization: VerifyingKey,
    /// The channel's name.
    pub channel_name: String,
    /// The subscribers by [canonical name](normalize_subscriber_name).
    pub entries: BTreeMap<String, SubscriberEntry>,
}

/// The expiry, whether the subscriber was removed, and the subscriber's own key.
type SubscriberEntryVersion1 = (UnixTime, bool, Option<PublicIdentity>);

impl Record for SubscriberList {
    const KIND: Kind = Kind::SubscriberList;

    fn decode_body(_kind: Kind, version: u32, body: &[u8]) -> Result<Self, FormatError> {
        if version > 1 {
            return Ok(codec::decode(body)?);
        }
        let (organization, channel_name, entries): (_, _, Vec<(String, SubscriberEntryVersion1)>) =
            codec::decode(body)?;
        let mut list = Self { organization, channel_name, entries: BTreeMap::new() };
        // Version 1 has an entry for each spelling of a name. The subscriber is removed only if all of them are.
        for (name, (expiry, is_removed, public_key)) in entries {
            let is_first_spelling = list.find_entry(&name).is_none();
            let entry = list.insert_entry(&name);
            entry.is_removed = is_removed && (is_first_spelling || entry.is_removed);
            entry.expiry = entry.expiry.max(Some(expiry));
            entry.public_key = entry.public_key.or(public_key);
        }
        Ok(list)
    }
}

impl SubscriberList {
    /// Returns the channel's identifier.
    pub fn get_channel(&self) -> StreamId {
        StreamId::for_channel(&self.organization, &normalize_channel_name(&self.channel_name))
    }

    /// Returns the entry of `name`, in any of its spellings.
    pub fn find_entry(&self, name: &str) -> Option<&SubscriberEntry> {
        self.entries.get(&normalize_subscriber_name(name))
    }

    /// Returns the entry of `name` after adding it, or this spelling of it, if necessary.
    pub fn insert_entry(&mut self, name: &str) -> &mut SubscriberEntry {
        let canonical_name = normalize_subscriber_name(name);
        let spelling = Some(normalize_name(name)).filter(|spelling| *spelling != canonical_name);
        let entry = self.entries.entry(canonical_name).or_default();
        if let Some(spelling) = spelling.filter(|spelling| !entry.spellings.contains(spelling)) {
            entry.spellings.push(spelling);
        }
        entry
    }

    /// Iterates over the entries, each with its name as it was first spelled.
    pub fn iterate_entries(&self) -> impl Iterator<Item = (&String, &SubscriberEntry)> {
        self.entries.iter().map(|(name, entry)| (entry.spellings.first().unwrap_or(name), entry))
    }
}

/// One subscriber of a [`SubscriberList`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubscriberEntry {
    /// The latest expiry among the tickets issued with this list since the last removal, if there is one.
    pub expiry: Option<UnixTime>,
    /// Whether a removal was confirmed after the newest ticket was issued, as far as this list knows.
    pub is_removed: bool,
    /// Whether an issue has started and its ticket may not have been written.
    pub is_undelivered: bool,
    /// The subscriber's own public key, if they brought one.
    pub public_key: Option<PublicIdentity>,
    /// The spellings of the name, other than the canonical one, under which tickets were issued.
    pub spellings: Vec<String>,
}

/// The invites of one reporter that have not been revoked.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct InviteList {
    /// The invites by the reporter's name for them.
    pub entries: BTreeMap<String, InviteEntry>,
}

impl Record for InviteList {
    const KIND: Kind = Kind::InviteList;
}

/// What a listener needs to accept calls under one invite.
#[derive(Clone, Serialize, Deserialize)]
pub struct InviteEntry {
    /// The invite's identifier.
    pub id: InviteId,
    /// The pre-shared key.
    pub psk: Zeroizing<[u8; 32]>,
    /// The first second at which the invite is invalid.
    pub expiry: UnixTime,
}
