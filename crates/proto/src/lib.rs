//! Identifiers, credentials and wire formats that all roles share, and the [`Node`] calling convention.
//!
//! Nothing in this crate can decrypt a frame, so relays and roster nodes may depend on it.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod access;
mod bitrate;
pub mod bundle;
mod byte_array;
mod call_probe;
pub mod clock_proof;
pub mod codec;
pub mod counters;
pub mod credential;
pub mod distribution;
pub mod endpoint;
pub mod endpoint_policy;
pub mod enrollment;
pub mod entropy;
mod exchange;
pub mod gateway_message;
mod hash;
pub mod id;
pub mod identity;
mod invite_entry;
mod issuer_record;
pub mod key_update;
pub mod link;
pub mod manifest;
pub mod manifest_fetch;
mod manifest_set;
pub mod node;
pub mod noise;
mod prefetch;
#[cfg(feature = "record-cipher")]
pub mod record_cipher;
pub mod signed;
pub mod stream;
pub mod text;
pub mod time;
pub mod timeouts;
pub mod trust;
pub mod update_cache;

pub use access::{Bootstrap, BootstrapRelay, Invite, StoredChannelSecret, TicketFile, ViewerAccess};
pub use bitrate::BitrateEstimator;
pub use bundle::{Bundle, Track};
pub use call_probe::CallProbe;
pub use codec::DecodeError;
pub use counters::Counters;
pub use credential::{Credential, Delegated, Pass, Role, Signer, Ticket, TrustError};
pub use distribution::{ChannelRoot, ChannelSecret, DistributorId};
pub use endpoint::{Contact, Gateway, HostName, NodeEndpoint, Reachable, split_covering_sample};
pub use enrollment::{EnrolledRelays, Enrollment};
pub use entropy::Entropy;
pub use id::{InviteId, Serial, StreamId, SubscriberId};
pub use identity::{ExchangeKey, Identity, PublicIdentity, Signature, VerifyingKey};
pub use invite_entry::{InviteEntry, create_invite_in_zone};
pub use issuer_record::IssuerRecord;
pub use key_update::{KeyCursor, KeyUpdate};
pub use manifest::{DistributorEntry, Manifest, ManifestHash, ManifestId, RelayEntry, RosterEntry};
pub use node::{Node, Outbox, Transmit};
pub use prefetch::prefetch_value;
pub use signed::{Signable, Signed};
pub use stream::{Incarnation, Route, StreamHeader, StreamKind};
pub use time::{Instant, Now, UnixTime};
pub use trust::Trust;
pub use update_cache::UpdateCache;
