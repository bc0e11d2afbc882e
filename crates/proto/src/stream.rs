//! What identifies one instance of a publisher, and how a reply finds its way back through relays.

use serde::{Deserialize, Serialize};

use crate::credential::{Credential, Delegable, Role};
use crate::distribution::{Distribution, DistributorId, MAX_DISTRIBUTOR_COUNT};
use crate::id::StreamId;
use crate::identity::{ExchangeKey, PublicIdentity, VerifyingKey};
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
    /// The channel of the broadcast, or the ID of a key stream.
    pub channel: StreamId,
    /// The announced incarnation.
    pub incarnation: Incarnation,
    /// The incarnation's static key in viewers' handshakes.
    pub exchange_key: ExchangeKey,
    /// What the stream carries.
    pub kind: StreamKind,
}

/// What a stream carries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamKind {
    /// A publisher's frames. The publisher admits all viewers itself.
    Media,
    /// The frames of a publisher that also uses external key distributors.
    DistributedMedia(Distribution),
    /// The key updates and signals of one external distributor, and no frames.
    Keys {
        /// The channel whose viewers it admits.
        channel: StreamId,
    },
}

impl StreamHeader {
    /// Returns the header of incarnation `number` of `stream`, whose keys are `keys`.
    pub fn new(stream: StreamId, number: u64, keys: &PublicIdentity, kind: StreamKind) -> Self {
        let incarnation = Incarnation { number, signing_key: keys.signing };
        Self { channel: stream, incarnation, exchange_key: keys.exchange, kind }
    }

    /// Returns the channel that the tickets of the stream's viewers name.
    pub fn get_ticket_channel(&self) -> StreamId {
        if let StreamKind::Keys { channel } = self.kind { channel } else { self.channel }
    }

    /// Returns the external distributors of a publisher that has any.
    pub fn get_distribution(&self) -> Option<&Distribution> {
        match &self.kind {
            StreamKind::DistributedMedia(distribution) => Some(distribution),
            StreamKind::Media | StreamKind::Keys { .. } => None,
        }
    }
}

impl Signable for StreamHeader {
    const CONTEXT: &'static str = "blindrelay stream header";
}

impl Delegable for StreamHeader {
    fn is_authorized(&self, credential: &Credential) -> bool {
        match &self.kind {
            StreamKind::DistributedMedia(distribution) if distribution.distributors.len() > MAX_DISTRIBUTOR_COUNT => {
                false
            }
            StreamKind::Media | StreamKind::DistributedMedia(_) => credential.role == Role::Publisher(self.channel),
            StreamKind::Keys { channel } => {
                credential.role == Role::Distributor
                    && self.channel == DistributorId::for_key(&credential.identity.signing).get_key_stream(channel)
            }
        }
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
