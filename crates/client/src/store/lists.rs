//! The private lists that an organization, an administrator and a reporter keep. They contain names.

use std::collections::BTreeMap;
use std::path::Path;

use blindrelay_proto::id::normalize_name;
use blindrelay_proto::{
    Credential, InviteEntry, PublicIdentity, Serial, StreamId, SubscriberId, UnixTime, VerifyingKey,
};
use blindrelay_roster::{Register, SubscriberState};
use serde::{Deserialize, Serialize};

use super::invite_revocations::has_revocation;
use super::{FileError, IssuerRecord, Kind, Record, load_record, resolve_link};
use crate::names::{normalize_channel_name, normalize_subscriber_name};

/// The credentials that an organization has issued, so that one can be revoked after its file is lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CredentialList {
    /// The credentials by the operator's name for them.
    pub entries: BTreeMap<String, CredentialEntry>,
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
    /// What manifests hold for the short links of an administrator or membership service, from format version 4 on.
    pub issuer_record: Option<IssuerRecord>,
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
    /// The highest register that the roster has confirmed for each pseudonym that was ever removed, with or without an
    /// entry. It is never lowered or deleted, so it can be restored after a loss of the roster's data.
    pub registers: BTreeMap<SubscriberId, Register>,
    /// The highest gap serial that the roster has reported.
    pub gap_serial: Serial,
    /// The signing keys of the administrators who issued the listed tickets.
    pub issuers: Vec<VerifyingKey>,
}

impl SubscriberList {
    /// Returns an empty list.
    pub fn new(organization: VerifyingKey, channel_name: String) -> Self {
        let (entries, registers, gap_serial, issuers) = Default::default();
        Self { organization, channel_name, entries, registers, gap_serial, issuers }
    }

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

    /// Returns the recorded register of `id`, or the lowest one.
    pub fn get_register(&self, id: &SubscriberId) -> Register {
        self.registers.get(id).copied().unwrap_or_default()
    }

    /// Raises the recorded register of `id` to `register`, if that has a revoked serial.
    pub fn merge_register(&mut self, id: SubscriberId, mut register: Register) {
        // An interrupted removal is not confirmed, so only the earlier ones count.
        if register.state == SubscriberState::Removing {
            register.state = SubscriberState::Unknown;
        }
        if register.revoked_serial > Serial(0) && register > self.get_register(&id) {
            self.registers.insert(id, register);
        }
    }

    /// Like [`merge_register`](Self::merge_register), and updates the entry of `name`, whose pseudonym is `id`.
    /// A `register` below the recorded one changes nothing, so concurrent commands may record theirs in any order.
    pub fn record_register(&mut self, name: &str, id: SubscriberId, register: Register) {
        let previous = self.get_register(&id);
        if register <= previous {
            return;
        }
        self.merge_register(id, register);
        let is_removed = self.get_register(&id).state == SubscriberState::Removed;
        let Some(entry) = self.entries.get_mut(&normalize_subscriber_name(name)) else { return };
        // An entry of an earlier format has no tickets. Its serial is at most the next one of the previous register.
        let implied_serial = (previous != Register::default()).then(|| previous.get_next_serial());
        let max_serial = entry.find_max_serial().or(implied_serial);
        entry.tickets.retain(|ticket| ticket.serial > register.revoked_serial);
        if is_removed || entry.is_removed || max_serial.is_some_and(|serial| serial <= register.revoked_serial) {
            entry.expiry = entry.expiry.filter(|_| is_removed);
            entry.public_key = None;
            entry.has_unlisted_ticket = false;
        }
        // A removal of an earlier format has no register, and only a readmission ends it.
        let has_migrated_removal = entry.is_removed && previous.state != SubscriberState::Removed;
        entry.is_removed = is_removed || (has_migrated_removal && register.state != SubscriberState::Active);
        entry.is_undelivered &= !is_removed;
    }

    /// Like [`record_register`](Self::record_register), for the `register` of a link that has replaced the tickets of `name`.
    /// The entry keeps their expiry, which the link has too.
    pub(crate) fn record_replacement(&mut self, name: &str, id: SubscriberId, register: Register) {
        let expiry = self.find_entry(name).and_then(|entry| entry.expiry);
        self.record_register(name, id, register);
        if let Some(entry) = self.entries.get_mut(&normalize_subscriber_name(name)) {
            entry.expiry = expiry;
        }
    }

    /// Returns the index of `key` in [`issuers`](Self::issuers), after adding it if necessary.
    pub fn insert_issuer(&mut self, key: VerifyingKey) -> usize {
        self.issuers.iter().position(|issuer| *issuer == key).unwrap_or_else(|| {
            self.issuers.push(key);
            self.issuers.len() - 1
        })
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
    /// The subscriber's own public key, if they brought one since the last removal.
    pub public_key: Option<PublicIdentity>,
    /// The spellings of the name, other than the canonical one, under which tickets were issued.
    pub spellings: Vec<String>,
    /// For each issuer, the ticket with the latest expiry that was issued with this list since the last removal.
    /// Format versions 1 and 2 recorded only `expiry`.
    pub tickets: Vec<ListedTicket>,
    /// Whether a ticket that neither this list nor the roster records may have preceded one of `tickets`.
    pub has_unlisted_ticket: bool,
}

impl SubscriberEntry {
    pub(crate) fn find_max_serial(&self) -> Option<Serial> {
        self.tickets.iter().map(|ticket| ticket.serial).max()
    }

    /// Adds a [`ListedTicket`] to `tickets`, unless its issuer has one there with a later expiry.
    pub fn record_ticket(&mut self, serial: Serial, expiry: UnixTime, issuer_index: usize) {
        let replaced = self.tickets.extract_if(.., |ticket| ticket.issuer_index == issuer_index);
        let latest = replaced.chain([ListedTicket { serial, expiry, issuer_index }]).max_by_key(|ticket| ticket.expiry);
        self.tickets.extend(latest);
        self.expiry = self.expiry.max(Some(expiry));
    }
}

/// One ticket of a [`SubscriberEntry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedTicket {
    /// The ticket is void once the subscriber's revoked serial reaches this one.
    pub serial: Serial,
    /// The first second at which the ticket is invalid.
    pub expiry: UnixTime,
    /// An index into [`SubscriberList::issuers`].
    pub issuer_index: usize,
}

/// The invites of one reporter that have not been revoked.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct InviteList {
    /// The invites by the reporter's name for them.
    pub entries: BTreeMap<String, InviteEntry>,
}

impl Record for InviteList {
    const KIND: Kind = Kind::InviteList;

    /// Leaves out the invites whose revocation is recorded beside the list, which may be an older copy.
    fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        let (path, target_path) = (path.as_ref(), resolve_link(path.as_ref()));
        let mut entries = BTreeMap::new();
        for (name, entry) in load_record::<Self>(path)?.entries {
            if !has_revocation(path, &entry)? && !has_revocation(&target_path, &entry)? {
                entries.insert(name, entry);
            }
        }
        Ok(Self { entries })
    }
}
