//! The tables that administrators keep beside a channel's registers, and who may use which.
//!
//! Each table is a channel with a derived ID that no publisher uses, so nodes store and replicate it like any other.

use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{Credential, Role, StreamId, SubscriberId, VerifyingKey};

use crate::register::METADATA_CHANNEL;

/// The most issuers of a channel whose renewals a membership credential can read.
const MAX_ISSUER_COUNT: usize = 1024;

/// One table of a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    /// For each subscriber, the highest ticket serial that was taken from the gap serial.
    GapIssues,
    /// For each subscriber, the highest gap serial that a readmission took.
    GapReadmissions,
    /// For each subscriber, the record of the latest removal by an administrator, and the serials that the membership
    /// service has announced.
    RemovalBounds,
    /// The set of alias IDs, and of their links: the first halves of a canonical ID and of an alias.
    Aliases,
    /// The set of the [IDs](get_issuer_id) of the issuers that have renewed a ticket.
    Issuers,
    /// The latest expiry of each renewal by this issuer. The state is `Unknown` until its delivery is confirmed.
    Renewals(SubscriberId),
    /// What the membership service has been told about each member.
    MemberEvents,
    /// For each subscriber, the highest next serial under which a ticket was issued for that subscriber's own key.
    OwnKeys,
}

/// Returns the ID of the holder of `key` in [`Table::Issuers`].
pub fn get_issuer_id(key: &VerifyingKey) -> SubscriberId {
    SubscriberId(truncate(&key.0))
}

/// Returns the key of the field with the number `field` of `member`, which is an ID, or empty for a field of all members.
pub fn get_field_key(member: &[u8], field: u8) -> SubscriberId {
    SubscriberId(truncate(&hash_parts("blindrelay member event", &[member, &[field]])))
}

/// The [keys](get_field_key) of one field of `members`.
pub(crate) struct FieldKeys {
    pub field: u8,
    pub members: Vec<SubscriberId>,
}

impl Table {
    /// Returns the ID under which nodes store this table of `channel`.
    pub fn get_id(self, channel: StreamId) -> StreamId {
        let hash_channel = |context| hash_parts(context, &[&channel.0]);
        StreamId(truncate(&match self {
            Self::GapIssues => hash_channel("blindrelay gap issues"),
            Self::GapReadmissions => hash_channel("blindrelay gap readmissions"),
            Self::RemovalBounds => hash_channel("blindrelay removal bounds"),
            Self::Aliases => hash_channel("blindrelay aliases"),
            Self::Issuers => hash_channel("blindrelay issuers"),
            Self::Renewals(issuer) => hash_parts("blindrelay renewals", &[&channel.0, &issuer.0]),
            Self::MemberEvents => hash_channel("blindrelay member events"),
            Self::OwnKeys => hash_channel("blindrelay own keys"),
        }))
    }
}

/// Returns the channel and the tables that the holder of `credential` may write, if it is a membership credential.
pub(crate) fn list_membership_scope(credential: &Credential) -> Option<impl Iterator<Item = StreamId> + use<>> {
    use Table::{Aliases, GapIssues, GapReadmissions, Issuers, MemberEvents, RemovalBounds, Renewals};
    let Role::Membership(channel) = credential.role else { return None };
    let renewals = Renewals(get_issuer_id(&credential.identity.signing));
    let tables = [MemberEvents, RemovalBounds, renewals, Issuers, Aliases, GapIssues, GapReadmissions];
    Some(std::iter::once(channel).chain(tables.into_iter().map(move |table| table.get_id(channel))))
}

/// Returns whether the holder of `credential` may raise the registers of `id`, which is a channel or a table.
pub(crate) fn can_write(credential: &Credential, id: StreamId) -> bool {
    credential.role == Role::Administrator
        || list_membership_scope(credential).is_some_and(|mut scope| scope.any(|writable| writable == id))
}

/// Returns whether the holder of `credential` may read and list the registers of `id`. `list_keys` returns the keys of a table.
#[cfg_attr(not(feature = "server"), expect(dead_code, reason = "only a node receives requests"))]
pub(crate) fn can_read<I: Iterator<Item = SubscriberId>>(
    credential: &Credential,
    id: StreamId,
    list_keys: impl FnOnce(StreamId) -> I,
) -> bool {
    match credential.role {
        Role::Monitor => true,
        _ if can_write(credential, id) => true,
        Role::Membership(_) if id == METADATA_CHANNEL => true,
        Role::Membership(channel) => (list_keys(Table::Issuers.get_id(channel)).take(MAX_ISSUER_COUNT))
            .any(|issuer| Table::Renewals(issuer).get_id(channel) == id),
        _ => false,
    }
}
