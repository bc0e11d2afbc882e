//! Identifiers, and their derivation from names and keys.

use blindrelay_crypto::HmacKey;
use serde::{Deserialize, Serialize};

use crate::byte_array::define_byte_array;
pub use crate::hash::{hash_parts, truncate};
use crate::identity::VerifyingKey;

const SUSPENSION_KEY_SUFFIX: &[u8; 6] = b"suspnd";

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

    /// Returns the key whose revoked serial tells whether the tickets with `serial` are suspended; see
    /// [`Serial::is_suspending`]. It starts like this ID, so a publisher's lookup of the subscriber covers it.
    pub fn get_suspension_key(mut self, serial: Serial) -> Self {
        self.0[6..10].copy_from_slice(&serial.0.to_be_bytes());
        self.0[10..].copy_from_slice(SUSPENSION_KEY_SUFFIX);
        self
    }

    /// No subscriber has this ID. A feed revokes under it the serials of all membership services' tickets from before an
    /// accepted data loss, since the roster may have lost their lapses.
    pub const LOST_LINKS: Self = Self(*b"blindrelay links");

    /// Returns whether this is a result of [`get_suspension_key`](Self::get_suspension_key), and so no subscriber.
    pub fn is_suspension_key(&self) -> bool {
        self.0.ends_with(SUSPENSION_KEY_SUFFIX)
    }
}

impl Serial {
    /// Returns whether this revoked serial of a suspension key makes publishers refuse the tickets.
    pub fn is_suspending(self) -> bool {
        self.0 % 2 == 1
    }
}

/// Returns `name` in lower case, without surrounding white space.
pub fn normalize_name(name: &str) -> String {
    name.trim().to_lowercase()
}

/// A ticket's serial. The ticket is valid while it exceeds the subscriber's revoked serial, which starts at 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Serial(pub u32);
