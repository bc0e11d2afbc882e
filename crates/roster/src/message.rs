//! What clients and roster nodes say to each other. The side that opens a link sends the requests.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_proto::credential::Delegable;
use blindrelay_proto::distribution::ClaimTag;
use blindrelay_proto::id::truncate;
use blindrelay_proto::signed::DetachedSignature;
use blindrelay_proto::{
    Credential, Delegated, Incarnation, Manifest, ManifestId, Role, Serial, Signable, Signature, Signed, StreamId,
    SubscriberId, TrustError, UnixTime, VerifyingKey,
};
use serde::{Deserialize, Serialize};

use crate::register::Register;

/// The context of the signature in a [`Hello`].
pub const HELLO_CONTEXT: &str = "blindrelay roster hello";
/// The context of the signature in a [`Receipt`].
pub const RECEIPT_CONTEXT: &str = "blindrelay roster receipt";
/// The most receipts in one [`Request::Restore`].
pub const MAX_RECEIPT_COUNT: usize = 16;
/// The most subscribers in one read or [`Batch`].
pub const MAX_BATCH_ENTRY_COUNT: usize = 8192;

/// A subscriber and the highest serial that is revoked.
pub type Revocation = (SubscriberId, Serial);
/// A subscriber and the value of its register.
pub type Entry = (SubscriberId, Register);

/// A random value that names one instance of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BootId(pub [u8; 16]);

/// A node's crash vector: by slot, the latest instance of each peer whose sync the node has answered.
pub type PeerBoots = Vec<Option<BootId>>;

/// The hash of the organization's key and the keys of all roster nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MembershipHash(pub [u8; 16]);

/// Who opens a link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Principal {
    /// An administrator, a publisher or a monitor.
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
    /// The sender's manifests.
    pub manifest: ManifestId,
    /// Covers the link's channel binding and `membership`.
    pub signature: Signature,
}

/// What one side of a link knows from the organization.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManifestUpdate {
    /// The sender's manifests.
    pub id: ManifestId,
    /// Those manifests, or none if the receiver is not behind or is not meant to get them.
    pub manifests: Vec<Signed<Manifest>>,
}

/// New minimum values for registers of one channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Update {
    /// Written by an administrator.
    Subscribers(Vec<Entry>),
    /// Written by the channel's publisher to reserve an incarnation, which supersedes nobody.
    Incarnation(Incarnation),
    /// Written by the channel's publisher to supersede every lower incarnation.
    Completion(Incarnation),
    /// A `Completion` by a publisher of test data, which other test data may replace before its end.
    TestDataCompletion(Incarnation),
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
            Update::Subscribers(_) => crate::tables::can_write(credential, self.channel),
            Update::Incarnation(_) | Update::Completion(_) | Update::TestDataCompletion(_) => {
                credential.role == Role::Publisher(self.channel)
            }
        }
    }
}

/// A number of consecutive registers, and their common value.
pub type RegisterRun = (u16, Register);

/// The hash of the keys of a [`KeyList::Full`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyListDigest(pub [u8; 16]);

/// The keys of a [`PackedRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum KeyList {
    /// The node caches these for the link.
    Full(Vec<SubscriberId>),
    /// The keys of a recent `Full` list on the link.
    Cached(KeyListDigest),
}

/// A signed [`Batch`] of subscribers without its channel and keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedBatch {
    /// The roster that the write is for.
    pub membership: MembershipHash,
    /// In the order of the keys.
    pub registers: Vec<RegisterRun>,
    /// The author's credential.
    pub credential: Signed<Credential>,
    /// Covers the unpacked batch.
    pub signature: DetachedSignature,
}

/// The request that a [`PackedRequest`] stands for.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum PackedOperation {
    /// With a `field`, the keys are members, and the node reads [that field](crate::tables::get_field_key) of each.
    Read {
        field: Option<u8>,
    },
    Prepare(PackedBatch),
    Write(PackedBatch),
}

/// A short form of a long [`Request::Read`], [`Request::Prepare`] or [`Request::Write`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedRequest {
    /// The tag of that request.
    pub tag: WriteTag,
    /// The channel of the registers.
    pub channel: StreamId,
    /// The subscribers.
    pub keys: KeyList,
    /// The rest of that request.
    pub operation: PackedOperation,
}

/// Names the queue of revocations that one instance of a node keeps for one publisher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FeedId {
    /// The node's instance.
    pub boot: BootId,
    /// Differs between the feeds of that instance.
    pub number: u64,
}

/// The first bytes of a [`SubscriberId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Prefix(pub [u8; 3]);

impl From<&SubscriberId> for Prefix {
    fn from(subscriber: &SubscriberId) -> Self {
        Self([subscriber.0[0], subscriber.0[1], subscriber.0[2]])
    }
}

/// Adds subscribers to a feed. A publisher numbers its lookups consecutively.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lookups {
    /// The number of the first lookup. A feed that lacks an earlier lookup ignores all of these.
    pub start: u64,
    /// The number after the last lookup.
    pub end: u64,
    /// The subscribers of those lookups, except for the ones that the publisher no longer tracks.
    pub prefixes: Vec<Prefix>,
}

/// Asks for the revocations that wait in a feed, which is created if the node has none for `watcher`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FeedRequest {
    /// A random value that is the same in all requests of one publisher.
    pub watcher: u64,
    /// A feed, and the number of its revocations that the publisher has received.
    pub acknowledgement: Option<(FeedId, u64)>,
    /// A feed that has dropped revocations that the publisher lacks. The node replaces it.
    pub rejected_feed: Option<FeedId>,
    /// The node discards the feed rather than queue more than this many revocations that no lookup asked for.
    pub max_backlog: u64,
    /// The lookups that the feed is not known to have.
    pub lookups: Lookups,
    /// Present on a channel with several key distributors.
    pub claims: Option<ClaimRequest>,
}

/// A claim counts for this long after its session, or the last probe of its feed. Its viewer then has accepted no frame that
/// is still fresh: a generation lasts 2.73 s, a frame is fresh for 10 s, and a clock may be 8.3% fast.
pub const CLAIM_LIFETIME: Duration = Duration::from_secs(15);

/// The state of a watcher's hash chain of lookups and claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChainState {
    /// The number of the next lookup or claim.
    pub length: u64,
    /// Depends on all earlier ones.
    pub digest: u64,
}

/// A change of the subscribers that a watcher serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ClaimChange {
    /// The subscriber has sent a hello.
    Insert(ClaimTag),
    /// The subscriber has had no session for [`CLAIM_LIFETIME`].
    Release(ClaimTag),
}

/// The claims whose numbers are in the range of a request's [`Lookups`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClaimRequest {
    /// The state that the feed has last reported. A feed with another one ignores the lookups and claims.
    pub base: Option<ChainState>,
    /// The feed's state afterwards.
    pub state: ChainState,
    /// Whether the lookups have no prefixes. Only a feed that covers all subscribers accepts that.
    pub omits_prefixes: bool,
    /// In the order of their numbers.
    pub changes: Vec<ClaimChange>,
}

/// A feed's answer to the claims that it has accepted last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClaimReport {
    /// The state of their request.
    pub state: Option<ChainState>,
    /// The claims from this number on are exclusive, except those in `shared`.
    pub start: u64,
    /// The subscribers that another feed has claimed too.
    pub shared: Vec<ClaimTag>,
    /// Whether the feed covers all subscribers. Its [`Coverage`] counts the lookups and claims regardless.
    pub covers_all: bool,
}

/// The subscribers whose every revocation a feed contains. The order is that of inclusion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Coverage {
    /// The subscribers of the lookups whose numbers are below this value.
    Lookups(u64),
    /// All subscribers of the channel.
    All,
}

/// The oldest revocations of a feed that the publisher has not acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FeedPage {
    /// The feed.
    pub feed: FeedId,
    /// The index of the first of `revocations` in the feed.
    pub start: u64,
    /// The number of revocations that have ever entered the feed.
    pub length: u64,
    /// What the first `length` revocations cover.
    pub coverage: Coverage,
    /// Consecutive revocations of the feed.
    pub revocations: Vec<Revocation>,
    /// Answers [`FeedRequest::claims`].
    pub claims: Option<Box<ClaimReport>>,
}

/// A node's statement that it has held revocations of one channel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// The revocations of one [`FeedPage`].
    pub revocations: Vec<Revocation>,
    /// Covers the channel and `revocations`.
    pub signature: Signature,
}

/// A short form of an [`Incarnation`], with the same order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IncarnationRank {
    number: u64,
    key_prefix: [u8; 4],
}

impl IncarnationRank {
    /// Returns whether `other` has the same signing key, and so is an attempt of the same publisher.
    pub fn has_same_key(&self, other: &Self) -> bool {
        self.key_prefix == other.key_prefix
    }
}

impl From<Incarnation> for IncarnationRank {
    fn from(incarnation: Incarnation) -> Self {
        Self { number: incarnation.number, key_prefix: truncate(&incarnation.signing_key.0) }
    }
}

/// What a publisher that has registered, or is registering, reports about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The publisher's incarnation.
    pub incarnation: IncarnationRank,
    /// Whether its registration is complete, which supersedes every lower incarnation.
    pub is_registered: bool,
    /// The age of its view of the roster, if it has one.
    pub view_age: Option<Duration>,
    /// The time since its latest input frame, if it had one.
    pub input_idle: Option<Duration>,
}

/// Asks for the state of the publisher's channel.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProbeRequest {
    /// Echoed in the reply.
    pub nonce: u64,
    /// Whether the publisher has a relay and the roster's replies, so that it can serve viewers.
    pub is_ready: bool,
    /// Whether the publisher sends test data, which other test data may replace. Before its registration: whether it
    /// waits for the current publisher's end, as test data does.
    pub is_test_data: bool,
    /// `None` until the publisher begins to register.
    pub heartbeat: Option<Heartbeat>,
    /// `None` until the publisher begins to register.
    pub feed: Option<FeedRequest>,
}

/// A serving node's state of one channel.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProbeReply {
    /// The request's nonce.
    pub nonce: u64,
    /// The node's manifests.
    pub manifest: ManifestId,
    /// The highest incarnation that was written. Its author may never complete the registration.
    pub incarnation: Option<Incarnation>,
    /// Whether the channel is unused, or the node has heard a ready standby and no ready publisher for 1 s.
    /// To a key distributor: whether the registered publisher has been silent for 400 ms.
    pub is_vacant: bool,
    /// Whether a registered publisher of other than test data may be running. To one that is registered or waits for an
    /// end: even if the node does not hear it.
    /// To a key distributor: whether the registered publisher has not stated its end.
    pub has_media: bool,
    /// Whether the sender is registered, and a higher incarnation has reported the same.
    pub is_superseded: bool,
    /// Answers [`ProbeRequest::feed`].
    pub page: Option<FeedPage>,
}

/// A position in the log of one instance of a node.
///
/// A cursor is a checkpoint if its holder has merged the whole state that the instance had when its log was that long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cursor {
    /// The instance.
    pub boot: BootId,
    /// The first index that the holder may lack.
    pub index: u64,
}

/// One node's slot in one membership.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Assignment {
    /// The membership.
    pub membership: MembershipHash,
    /// The number of memberships that came before it.
    pub generation: u32,
    /// The number of its nodes.
    pub node_count: u8,
    /// The node's index among them.
    pub slot: u8,
}

/// What is known about the writes that a node's database may lack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Provenance {
    /// The node's key has never acknowledged a write.
    #[default]
    New,
    /// The node's key has served with another database.
    Lost,
    /// The database was migrated, or an operator has accepted its loss. It becomes `Recovered` when the node starts.
    Accepted,
    /// The database has completed a recovery with this assignment.
    Recovered(Assignment),
}

/// How far a node has written its database. Within one membership it falls only if the disk is rolled back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StoredPosition {
    /// Rises with every recovery, to above the value that the node's peers know.
    pub recovery_count: u64,
    /// The length of the log.
    pub log_length: u64,
}

/// Asks a node for its state of all channels.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SyncRequest {
    /// Echoed in the reply.
    pub nonce: u64,
    /// The cursor of this node's previous reply.
    pub cursor: Option<Cursor>,
    /// The sender's checkpoints, of any nodes.
    pub checkpoints: Vec<Cursor>,
    /// Whether the sender asks for a long page.
    pub is_catching_up: bool,
    /// The digest of the sender's incarnations.
    pub incarnation_digest: [u8; 32],
}

/// A node's state of all channels.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SyncReply {
    /// The request's nonce.
    pub nonce: u64,
    /// Whether the node has finished its recovery.
    pub is_serving: bool,
    /// The provenance of the node's database.
    pub provenance: Provenance,
    /// The highest positions that the node has stored, by slot of the membership in `provenance`. Ignored without one.
    pub positions: Vec<StoredPosition>,
    /// All incarnations, or none if the digests are equal.
    pub incarnations: BTreeMap<StreamId, Incarnation>,
    /// The first entries of the log that the requester may lack, in runs of one channel.
    pub entries: Vec<(StreamId, Vec<Entry>)>,
    /// The position after `entries`.
    pub cursor: Cursor,
    /// If `cursor` is the end of the log, the node's checkpoints by slot, which the requester then holds as well.
    pub checkpoints: Option<Vec<Option<Cursor>>>,
}

/// Names one message of one read, listing or write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriteTag {
    /// Chosen by the client.
    pub operation: u64,
    /// Differs between the messages of the operation to one node.
    pub nonce: u64,
}

/// A node's values of the registers in a request.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RegisterValues {
    /// The node's instance.
    pub boot: BootId,
    /// In the order of the request's subscribers.
    pub registers: Vec<Register>,
    /// Whether all of `registers` are on the node's disk.
    pub is_stored: bool,
    /// No removal may write a lower serial.
    pub gap_serial: Serial,
    /// Nodes up to the release 0.4.0 leave it empty for a read.
    pub peer_boots: PeerBoots,
}

/// A listing divides subscribers into this many buckets, by the remainder of the first byte of their IDs.
pub const LISTING_BUCKET_COUNT: usize = u64::BITS as usize;

/// The subscribers of one channel in a range of a node's log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HolderPage {
    /// The node's instance.
    pub boot: BootId,
    /// The subscribers that the request selects.
    pub subscribers: Vec<SubscriberId>,
    /// By bucket, the wrapping sum of the checksums of the stored removals that `subscribers` omits.
    pub removal_checksums: Vec<u64>,
    /// The index of the next page, or `None` at the end of the log.
    pub next_start: Option<u64>,
}

/// What a node is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
#[non_exhaustive]
pub enum NodeState {
    /// It merges the state of its peers, and answers no client.
    #[default]
    Recovering,
    /// It answers probes and stores writes.
    Serving,
    /// Confirmed removals may be lost. It answers no client until the databases return or an operator accepts the loss.
    DataLoss,
    /// Its latest storage write failed, so it refuses writes.
    #[strum(serialize = "storage-error")]
    StorageFailed,
    /// A storage write has not returned for 5 s, so it acknowledges no writes.
    StorageStalled,
}

/// What a node knows about the publisher with the highest incarnation of a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublisherStatus {
    /// The time since the publisher's latest probe.
    pub silence: Duration,
    /// The age of the publisher's view of the roster at that probe, if it had one.
    pub view_age: Option<Duration>,
    /// The time that the publisher had been without an input frame at that probe, if it ever had one.
    pub input_idle: Option<Duration>,
    /// Whether the publisher was registered, and had a relay and the roster's replies at that probe.
    pub is_ready: bool,
}

/// What a node reports about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// What the node is doing.
    pub state: NodeState,
    /// Whether the node answers probes, which it also does while its storage fails.
    pub is_serving: bool,
    /// The subscribers that the node has a record of, over all channels.
    pub entry_count: u64,
    /// The value of `entry_count` at which the node refuses to record another subscriber's removal.
    pub max_entry_count: u64,
    /// The channels that have a subscriber or an incarnation.
    pub channel_count: u64,
    /// The node's manifests.
    pub manifest: ManifestId,
    /// The manifests that the node's next start would load.
    pub stored_manifest: ManifestId,
    /// The publisher of the channel that the request named, if this instance of the node has heard from one.
    pub publisher: Option<PublisherStatus>,
}

/// Why a node refuses a link or a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The credential or the batch's signature is not accepted.
    #[error("the credential is not accepted: {0}")]
    Untrusted(TrustError),
    /// The write would exceed the limit on subscribers or channels.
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
    /// The sender's manifests have changed, or the node lacks them.
    Manifests(ManifestUpdate),
    /// Asks for the state of the publisher's channel. As a datagram it gets a page that fits a datagram.
    Probe(ProbeRequest),
    /// Asks for the registers of `subscribers`.
    Read { tag: WriteTag, channel: StreamId, subscribers: Vec<SubscriberId> },
    /// The first round of a write.
    Write { tag: WriteTag, batch: Box<Delegated<Batch>> },
    /// The second round of a write or read, unless the crash vectors of the first agree.
    Confirm { tag: WriteTag },
    /// Recovery and anti-entropy between nodes.
    Sync(SyncRequest),
    /// Asks for a [`NodeStatus`].
    Status { operation: u64, channel: Option<StreamId> },
    /// Asks for subscribers from the index `start` of the node's log: all in the buckets whose bits `bucket_mask` has,
    /// or, if that is 0, those without a stored removal.
    List { tag: WriteTag, channel: StreamId, start: u64, bucket_mask: u64 },
    /// Merges `batch`, which announces a removal, and asks for the registers of its subscribers without an fsync.
    Prepare { tag: WriteTag, batch: Box<Delegated<Batch>> },
    /// Merges `receipts`, which this node has signed for the publisher's channel, and asks for its instances.
    Restore { nonce: u64, receipts: Vec<Receipt> },
    /// A key distributor's probe. Only `nonce`, `manifest` and `page` of the reply are set.
    Observe { channel: StreamId, nonce: u64, feed: FeedRequest },
    /// The publisher of `incarnation` has ended, so it is not running, and test data may replace it. It has no reply.
    End { incarnation: IncarnationRank },
    /// A key distributor's [`Restore`](Self::Restore) for `channel`.
    RestoreObserved { channel: StreamId, nonce: u64, receipts: Vec<Receipt> },
    /// Only on the bulk flow of a link with the feature `PACKED_ROSTER_REQUESTS`.
    Packed(Box<PackedRequest>),
}

/// A message from a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Reply {
    /// The link is authenticated.
    Welcome { manifest: ManifestId },
    /// The node's manifests have changed, or the client lacks them.
    Manifests(ManifestUpdate),
    /// The credential is not accepted, and the node closes the link.
    Refused(TrustError),
    /// The node has begun to accept reads and writes. The client sends those that are pending.
    Serving,
    /// Answers [`Request::Probe`].
    Probe(ProbeReply),
    /// Answers [`Request::Read`] and [`Request::Prepare`]. `wall` is the node's time.
    Registers { tag: WriteTag, values: RegisterValues, wall: UnixTime },
    /// Answers [`Request::Write`] once the batch is durable, and [`Request::Confirm`] at once.
    Acknowledgement { tag: WriteTag, result: Result<BootId, Refusal> },
    /// Answers [`Request::Sync`].
    Sync { manifest: ManifestId, reply: Box<SyncReply> },
    /// Answers [`Request::Status`].
    Status { operation: u64, status: NodeStatus },
    /// Answers [`Request::List`].
    Holders { tag: WriteTag, page: HolderPage },
    /// Replaces [`Reply::Probe`] if the page has revocations, which make a [`Receipt`] with `signature`.
    SignedProbe { reply: Box<ProbeReply>, log_length: u64, signature: Signature },
    /// Answers [`Request::Restore`] with the end of the log of each recent instance, the current one last.
    Instances { nonce: u64, instances: Vec<Cursor> },
    /// Replaces [`Reply::Registers`] in answer to [`Request::Packed`]. `runs` has the registers that `values` omits.
    PackedRegisters { tag: WriteTag, values: RegisterValues, wall: UnixTime, runs: Vec<RegisterRun> },
    /// Replaces the [`Reply::Acknowledgement`] of a durable write on a link with the feature `ROSTER_CRASH_VECTORS`.
    Stored { tag: WriteTag, boot: BootId, peer_boots: PeerBoots },
}
