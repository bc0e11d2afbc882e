//! The tables that administrators keep beside a channel's registers, and who may use which.
//!
//! Each table is a channel with a derived ID that no publisher uses, so nodes store and replicate it like any other.

use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{Credential, Role, StreamId, SubscriberId, VerifyingKey};

use crate::register::METADATA_CHANNEL;

/// One table of a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    /// For each subscriber, the highest ticket serial that was taken from the gap serial.
    GapIssues,
    /// For each subscriber, the highest gap serial that a readmission took.
    GapReadmissions,
    /// For each subscriber, the highest serial that a removal has taken from the Unix time.
    RemovalBounds,
    /// The set of alias IDs, and of their links: the first halves of a canonical ID and of an alias.
    Aliases,
    /// The set of the [IDs](get_issuer_id) of the issuers that have renewed a ticket.
    Issuers,
    /// The latest expiry of each renewal by this issuer. The state is `Unknown` until its delivery is confirmed.
    Renewals(SubscriberId),
    /// What the membership service has been told about each member.
    MemberEvents,
}

/// Returns the ID of the holder of `key` in [`Table::Issuers`].
pub fn get_issuer_id(key: &VerifyingKey) -> SubscriberId {
    SubscriberId(truncate(&key.0))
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
        }))
    }
}

/// Returns whether the holder of `credential` may raise the registers of `id`, which is a channel or a table.
pub(crate) fn can_write(credential: &Credential, id: StreamId) -> bool {
    use Table::{Aliases, GapIssues, GapReadmissions, Issuers, MemberEvents, RemovalBounds, Renewals};
    let Role::Membership(channel) = credential.role else { return credential.role == Role::Administrator };
    let renewals = Renewals(get_issuer_id(&credential.identity.signing));
    let tables = [MemberEvents, RemovalBounds, renewals, Issuers, Aliases, GapIssues, GapReadmissions];
    id == channel || tables.iter().any(|table| table.get_id(channel) == id)
}

/// Returns whether the holder of `credential` may read and list the registers of `id`.
#[cfg_attr(not(feature = "server"), expect(dead_code, reason = "only a node receives requests"))]
pub(crate) fn can_read(credential: &Credential, id: StreamId) -> bool {
    match credential.role {
        Role::Monitor => true,
        Role::Membership(_) if id == METADATA_CHANNEL => true,
        _ => can_write(credential, id),
    }
}
