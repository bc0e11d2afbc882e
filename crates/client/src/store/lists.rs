//! The private lists that an organization, an administrator and a reporter keep. They contain names.

use std::collections::BTreeMap;

use blindrelay_proto::{Credential, InviteId, PublicIdentity, StreamId, UnixTime, VerifyingKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{Kind, Record};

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

/// The subscribers of one channel. The roster decides who may watch; this list maps names and detects typos.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubscriberList {
    /// The organization that owns the channel.
    pub organization: VerifyingKey,
    /// The channel's name.
    pub channel_name: String,
    /// The subscribers by normalized name.
    pub entries: BTreeMap<String, SubscriberEntry>,
}

impl Record for SubscriberList {
    const KIND: Kind = Kind::SubscriberList;
}

impl SubscriberList {
    /// Returns the channel's identifier.
    pub fn get_channel(&self) -> StreamId {
        StreamId::for_channel(&self.organization, &self.channel_name)
    }
}

/// One subscriber of a [`SubscriberList`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubscriberEntry {
    /// The latest expiry among the tickets issued since the last removal.
    pub expiry: UnixTime,
    /// Whether the roster has confirmed a removal since the newest ticket was issued.
    pub is_removed: bool,
    /// The subscriber's own public key, if they brought one.
    pub public_key: Option<PublicIdentity>,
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
