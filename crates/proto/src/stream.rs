//! What identifies one instance of a publisher, and how a reply finds its way back through relays.

use serde::{Deserialize, Serialize};

use crate::credential::{Credential, Delegable, Role};
use crate::id::StreamId;
use crate::identity::{ExchangeKey, VerifyingKey};
use crate::signed::Signable;

/// One instance of a publisher, ordered by number and then by key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    /// Exceeds the number of every earlier incarnation that the roster registered.
    pub number: u64,
    /// Signs this incarnation's bundles and key updates. Its secret never leaves the process.
    pub signing_key: VerifyingKey,
}

/// A publisher's announcement of an incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamHeader {
    /// The channel of the broadcast.
    pub channel: StreamId,
    /// The announced incarnation.
    pub incarnation: Incarnation,
    /// The incarnation's static key in viewers' handshakes.
    pub exchange_key: ExchangeKey,
}

impl Signable for StreamHeader {
    const CONTEXT: &'static str = "blindrelay stream header";
}

impl Delegable for StreamHeader {
    fn is_authorized(&self, credential: &Credential) -> bool {
        credential.role == Role::Publisher(self.channel)
    }
}

/// The return path of an end-to-end signal. Each relay pushes a token for the link on which the signal arrived,
/// and pops it from the reply. Endpoints copy it unchanged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Route(pub Vec<u64>);

impl Route {
    /// The most tokens that a route may hold.
    pub const MAX_LENGTH: usize = 12;
}
