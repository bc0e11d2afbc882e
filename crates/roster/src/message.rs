//! What clients and roster nodes say to each other. The side that opens a link sends the requests.

use std::collections::BTreeMap;

use blindrelay_proto::credential::Delegable;
use blindrelay_proto::{
    Credential, Delegated, Incarnation, Manifest, Role, Serial, Signable, Signature, Signed, StreamId, SubscriberId,
    TrustError, VerifyingKey,
};
use serde::{Deserialize, Serialize};

/// The context of the signature in a [`Hello`].
pub const HELLO_CONTEXT: &str = "blindrelay roster hello";
/// The most subscribers in one read or [`Batch`].
pub const MAX_BATCH_ENTRY_COUNT: usize = 8192;
/// The most digests that a node looks at in a [`PageRequest`].
pub const MAX_DIGEST_COUNT: usize = 8;

/// A subscriber and the highest serial that is revoked.
pub type Revocation = (SubscriberId, Serial);
/// A revocation with its channel.
pub type Entry = (StreamId, Revocation);
/// A collision-resistant hash of a set of registers. It does not depend on the order in which they were merged.
pub type Digest = [u8; 32];

/// A random value that names one instance of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BootId(pub [u8; 16]);

/// The hash of the organization's key and the keys of all roster nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MembershipHash(pub [u8; 16]);

/// Who opens a link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Principal {
    /// An administrator or a publisher.
    Client(Box<Signed<Credential>>),
    /// The roster node with this signing key.
    Node(VerifyingKey),
}

/// The first request on a link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    /// The sender.
    pub principal: Principal,
    /// Applies to every message on the link. A side whose membership changes closes the link.
    pub membership: MembershipHash,
    /// The version of the sender's manifest.
    pub manifest_version: u64,
    /// Covers the link's channel binding and `membership`.
    pub signature: Signature,
}

/// New minimum values for registers of one channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Update {
    /// Written by an administrator.
    Revocations(Vec<Revocation>),
    /// Written by the channel's publisher.
    Incarnation(Incarnation),
}

/// A write, which its author signs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// The roster that the write is for.
    pub membership: MembershipHash,
    /// The channel of the registers.
    pub channel: StreamId,
    /// The values.
    pub update: Update,
}

impl Signable for Batch {
    const CONTEXT: &'static str = "blindrelay roster batch";
}

impl Delegable for Batch {
    fn is_authorized(&self, credential: &Credential) -> bool {
        match self.update {
            Update::Revocations(_) => credential.role == Role::Administrator,
            Update::Incarnation(_) => credential.role == Role::Publisher(self.channel),
        }
    }
}

/// States that its holder has the first `index` entries of a log of the instance `boot`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cursor {
    /// A node numbers its entries anew in each instance.
    pub boot: BootId,
    /// The first entry that the holder may lack.
    pub index: u64,
}

/// Asks for the entries of a log that the sender lacks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PageRequest {
    /// Echoed in the page.
    pub nonce: u64,
    /// The sender's progress in this node's log.
    pub cursor: Option<Cursor>,
    /// Digests of states that the sender holds in full. The node skips a prefix of its log that has one of them.
    pub digests: Vec<Digest>,
}

/// Consecutive entries of a log. The requester already holds all entries before them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Page<E> {
    /// The request's nonce.
    pub nonce: u64,
    /// The requester's cursor once it has merged `entries`.
    pub cursor: Cursor,
    /// The length of the whole log.
    pub log_length: u64,
    /// The digest of the whole log.
    pub digest: Digest,
    /// The entries that end at `cursor`.
    pub entries: Vec<E>,
}

/// A serving node's state of one channel.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProbeReply {
    /// The highest registered incarnation.
    pub incarnation: Option<Incarnation>,
    /// The channel's revocations.
    pub page: Page<Revocation>,
}

/// Asks a node for its state of all channels.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SyncRequest {
    /// The sender's progress in the revocations.
    pub page: PageRequest,
    /// The digest of the sender's incarnations.
    pub incarnation_digest: Digest,
}

/// A node's state of all channels.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SyncReply {
    /// Whether the node has finished its recovery.
    pub is_serving: bool,
    /// All incarnations, or none if the digests are equal.
    pub incarnations: BTreeMap<StreamId, Incarnation>,
    /// The revocations.
    pub page: Page<Entry>,
}

/// Names one message of one write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriteTag {
    /// Chosen by the client.
    pub operation: u64,
    /// Differs between the messages of the operation to one node.
    pub nonce: u64,
}

/// What a node reports about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// False while the node recovers.
    pub is_serving: bool,
    /// Whether the latest storage write failed. The node then answers probes and refuses writes.
    pub has_storage_error: bool,
    /// The removals that the node holds, over all channels.
    pub entry_count: u64,
    /// The value of `entry_count` at which the node refuses removals.
    pub max_entry_count: u64,
    /// The channels that have a removal or an incarnation.
    pub channel_count: u64,
    /// The version of the node's manifest.
    pub manifest_version: u64,
}

/// Why a node refuses a link or a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The credential or the batch's signature is not accepted.
    #[error("the credential is not accepted: {0}")]
    Untrusted(TrustError),
    /// The write would exceed the limit on removals or channels.
    #[error("the roster is full")]
    Full,
    /// The node cannot write to its disk.
    #[error("the roster's storage is full or has failed")]
    StorageFailed,
    /// Too many writes wait for the disk.
    #[error("too many requests are pending")]
    Busy,
}

/// A message to a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Request {
    /// Authenticates the link.
    Hello(Box<Hello>),
    /// A manifest that is newer than the node's.
    Manifest(Box<Signed<Manifest>>),
    /// Asks for the state of the publisher's channel. As a datagram it gets a page that fits a datagram.
    Probe(PageRequest),
    /// Asks for the revoked serials of `subscribers`.
    Read { operation: u64, channel: StreamId, subscribers: Vec<SubscriberId> },
    /// The first round of a write.
    Write { tag: WriteTag, batch: Box<Delegated<Batch>> },
    /// The second round of a write.
    Confirm { tag: WriteTag },
    /// Recovery and anti-entropy between nodes.
    Sync(SyncRequest),
    /// Asks for a [`NodeStatus`].
    Status { operation: u64 },
}

/// A message from a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Reply {
    /// The link is authenticated.
    Welcome { manifest_version: u64 },
    /// A manifest that is newer than the client's.
    Manifest(Box<Signed<Manifest>>),
    /// The credential is not accepted, and the node closes the link.
    Refused(TrustError),
    /// The node has begun to accept reads and writes. The client sends those that are pending.
    Serving,
    /// Answers [`Request::Probe`].
    Probe(ProbeReply),
    /// Answers [`Request::Read`], in the order of its subscribers.
    Serials { operation: u64, serials: Vec<Serial> },
    /// Answers [`Request::Write`] once the batch is durable, and [`Request::Confirm`] at once.
    Acknowledgement { tag: WriteTag, result: Result<BootId, Refusal> },
    /// Answers [`Request::Sync`].
    Sync(SyncReply),
    /// Answers [`Request::Status`].
    Status { operation: u64, status: NodeStatus },
}
