//! Credentials, which the organization signs, and the records that their holders sign in turn.

use serde::{Deserialize, Serialize};

use crate::distribution::ChannelSecret;
use crate::id::{InviteId, Serial, StreamId, SubscriberId};
use crate::identity::{Identity, PublicIdentity};
use crate::signed::{Signable, Signed};
use crate::time::UnixTime;

/// What the holder of a credential may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    /// Issues tickets and removes subscribers, on every channel.
    Administrator,
    /// Broadcasts on this channel.
    Publisher(StreamId),
    /// Issues invites and receives calls.
    Reporter,
    /// Reads the status of nodes and channels, and changes nothing.
    Monitor,
    /// Admits the viewers of every channel, if the manifest lists it.
    Distributor,
    /// Issues tickets and removes subscribers, on this channel.
    Membership(StreamId),
    /// Adds relays that serve only viewers.
    Enrollment {
        /// How many of them may run at once.
        max_relay_count: u16,
    },
}

/// The organization's statement that `identity` has `role` until `expiry`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Credential {
    /// What the holder may do.
    pub role: Role,
    /// The holder's public keys.
    pub identity: PublicIdentity,
    /// The first second at which the credential is invalid.
    pub expiry: UnixTime,
}

impl Signable for Credential {
    const CONTEXT: &'static str = "blindrelay credential";
}

/// A record type that the holder of a credential signs.
pub trait Delegable: Signable {
    /// Returns whether the holder of `credential` may sign this record.
    fn is_authorized(&self, credential: &Credential) -> bool;

    /// Returns the record's own expiry, if it has one.
    fn get_expiry(&self) -> Option<UnixTime> {
        None
    }
}

/// A record with its author's signature and credential. [`Trust::verify`](crate::Trust::verify) checks it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(bound = "T: Signable")]
pub struct Delegated<T> {
    /// The author's credential.
    pub credential: Signed<Credential>,
    /// The record, signed by the author.
    pub record: Signed<T>,
}

impl<T: Signable> Delegated<T> {
    /// Returns the record without any check.
    pub fn get_unverified(&self) -> &T {
        self.record.get_unverified()
    }
}

/// A credential with its secret identity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signer {
    /// The credential that names `identity`.
    pub credential: Signed<Credential>,
    /// The holder's secret.
    pub identity: Identity,
    /// The secret of a publisher's channel. Without it, the publisher uses no external key distributor.
    pub channel_secret: Option<ChannelSecret>,
}

impl Signer {
    /// Issues a credential for `identity`, signed by `organization`.
    pub fn issue(organization: &Identity, identity: Identity, role: Role, expiry: UnixTime) -> Self {
        let credential = Signed::new(Credential { role, identity: *identity.public(), expiry }, organization);
        Self { credential, identity, channel_secret: None }
    }

    /// Signs `record` and attaches the credential.
    pub fn sign<T: Delegable>(&self, record: T) -> Delegated<T> {
        Delegated { credential: self.credential.clone(), record: Signed::new(record, &self.identity) }
    }
}

/// An administrator's statement that the holder of `identity` may watch `channel`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket {
    /// The channel that the ticket opens.
    pub channel: StreamId,
    /// The pseudonym under which the subscriber is removed.
    pub subscriber: SubscriberId,
    /// The ticket is void once the roster has revoked this serial or a higher one.
    pub serial: Serial,
    /// The first second at which the ticket is invalid.
    pub expiry: UnixTime,
    /// The subscriber's public keys.
    pub identity: PublicIdentity,
}

impl Signable for Ticket {
    const CONTEXT: &'static str = "blindrelay ticket";
}

impl Delegable for Ticket {
    fn is_authorized(&self, credential: &Credential) -> bool {
        credential.role == Role::Administrator || credential.role == Role::Membership(self.channel)
    }

    fn get_expiry(&self) -> Option<UnixTime> {
        Some(self.expiry)
    }
}

/// A reporter's statement that the holder of `identity` may use relays to reach that reporter's line.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pass {
    /// The invite that contains this pass.
    pub invite: InviteId,
    /// The first second at which the pass is invalid.
    pub expiry: UnixTime,
    /// Public keys that were generated for this invite alone.
    pub identity: PublicIdentity,
}

impl Signable for Pass {
    const CONTEXT: &'static str = "blindrelay pass";
}

impl Delegable for Pass {
    fn is_authorized(&self, credential: &Credential) -> bool {
        // A publisher invites the guests of its studio.
        matches!(credential.role, Role::Reporter | Role::Publisher(_))
    }

    fn get_expiry(&self) -> Option<UnixTime> {
        Some(self.expiry)
    }
}

/// Why a signed record is not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum TrustError {
    /// A signature does not verify.
    #[error("the signature is invalid or belongs to another organization")]
    InvalidSignature,
    /// The record, its author's credential or the manifest has expired.
    #[error("it has expired, or its issuer's credential has")]
    Expired,
    /// The manifest revokes the author's credential.
    #[error("the credential was revoked")]
    Revoked,
    /// The author's role does not permit this record.
    #[error("the credential's role does not permit this operation")]
    Unauthorized,
}
