//! The stored formats of subscriber and credential lists, and the migration of their earlier versions.

use blindrelay_proto::{PublicIdentity, UnixTime, codec};

use super::lists::{CredentialEntry, CredentialList, SubscriberEntry, SubscriberList};
use super::{FormatError, Kind, Record};

/// The expiry, whether the subscriber was removed, and the subscriber's own key.
type SubscriberEntryVersion1 = (UnixTime, bool, Option<PublicIdentity>);
/// The fields of [`SubscriberEntry`] up to `spellings`.
type SubscriberEntryVersion2 = (Option<UnixTime>, bool, bool, Option<PublicIdentity>, Vec<String>);

impl Record for CredentialList {
    const KIND: Kind = Kind::CredentialList;

    fn decode_body(_kind: Kind, version: u32, body: &[u8]) -> Result<Self, FormatError> {
        if version > 3 {
            return Ok(codec::decode(body)?);
        }
        let entries = codec::decode::<Vec<_>>(body)?.into_iter().map(|(name, credential, channel_name, is_revoked)| {
            (name, CredentialEntry { credential, channel_name, is_revoked, issuer_record: None })
        });
        Ok(Self { entries: entries.collect() })
    }
}

impl Record for SubscriberList {
    const KIND: Kind = Kind::SubscriberList;

    fn decode_body(_kind: Kind, version: u32, body: &[u8]) -> Result<Self, FormatError> {
        match version {
            ..=1 => decode_version_1(body),
            2 => decode_version_2(body),
            _ => Ok(codec::decode(body)?),
        }
    }
}

fn decode_version_1(body: &[u8]) -> Result<SubscriberList, FormatError> {
    let (organization, channel_name, entries): (_, _, Vec<(String, SubscriberEntryVersion1)>) = codec::decode(body)?;
    let mut list = SubscriberList::new(organization, channel_name);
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

fn decode_version_2(body: &[u8]) -> Result<SubscriberList, FormatError> {
    let (organization, channel_name, entries): (_, _, Vec<(String, SubscriberEntryVersion2)>) = codec::decode(body)?;
    let entries = entries.into_iter().map(|(name, (expiry, is_removed, is_undelivered, public_key, spellings))| {
        let defaults = SubscriberEntry::default();
        (name, SubscriberEntry { expiry, is_removed, is_undelivered, public_key, spellings, ..defaults })
    });
    Ok(SubscriberList { entries: entries.collect(), ..SubscriberList::new(organization, channel_name) })
}
