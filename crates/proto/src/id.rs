//! Identifiers, and the domain-separated hash that derives them.

use std::fmt;

use blindrelay_crypto::{HmacKey, Sha256};
use serde::{Deserialize, Serialize};

use crate::identity::VerifyingKey;

/// Returns the SHA-256 hash of `context` and `parts`, each preceded by its length as 4 big-endian bytes.
pub fn hash_parts(context: &str, parts: &[&[u8]]) -> [u8; 32] {
    let mut hasher = Sha256::default();
    for part in [context.as_bytes()].iter().chain(parts) {
        hasher.update(&(part.len() as u32).to_be_bytes());
        hasher.update(part);
    }
    hasher.finish()
}

/// Returns the first `N` bytes of a hash or tag that has at least `N` bytes.
pub fn truncate<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *bytes.first_chunk().expect("the digest is at least as long as the requested prefix")
}

/// Defines a public byte-array newtype that prints as hexadecimal.
macro_rules! define_byte_array {
    ($(#[$attribute:meta])* $name:ident, $length:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub [u8; $length]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&data_encoding::HEXLOWER.encode(&self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}({self})", stringify!($name))
            }
        }
    };
}
pub(crate) use define_byte_array;

define_byte_array!(
    /// Names a broadcast channel, a reporter's line, or one direction of a call.
    StreamId, 16
);
define_byte_array!(
    /// A subscriber's pseudonym: a keyed hash of the name, which only administrators can compute.
    SubscriberId, 16
);
define_byte_array!(
    /// Names one invite of a reporter.
    InviteId, 16
);

impl StreamId {
    /// Returns the identifier of the channel `name` of `organization`.
    pub fn for_channel(organization: &VerifyingKey, name: &str) -> Self {
        Self(truncate(&hash_parts("blindrelay channel", &[&organization.0, name.as_bytes()])))
    }

    /// Returns the identifier of the line on which `reporter` receives calls.
    pub fn for_line(reporter: &VerifyingKey) -> Self {
        Self(truncate(&hash_parts("blindrelay line", &[&reporter.0])))
    }
}

impl SubscriberId {
    /// Returns the pseudonym of `name` under the organization's `name_key`, after [`normalize_name`].
    pub fn for_name(name_key: &[u8; 32], name: &str) -> Self {
        Self(truncate(&HmacKey::new(name_key).compute_tag(normalize_name(name).as_bytes())))
    }
}

/// Returns `name` in lower case, without surrounding white space.
pub fn normalize_name(name: &str) -> String {
    name.trim().to_lowercase()
}

/// A ticket's serial. The ticket is valid while it exceeds the subscriber's revoked serial, which starts at 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Serial(pub u32);
