//! The messages between clients and relays, and between relays. Bundles travel on the media flow, unwrapped.

use blindrelay_proto::clock_proof::{ClockNonce, ClockProof};
use blindrelay_proto::key_update::KeyCursor;
use blindrelay_proto::manifest_fetch::{ManifestChunk, ManifestOffer};
use blindrelay_proto::{
    Bundle, Credential, Delegated, DistributorId, Enrollment, ExchangeKey, Identity, Incarnation, Manifest, ManifestId,
    Pass, Route, Signature, Signed, StreamHeader, StreamId, Ticket, Trust, TrustError, UnixTime, VerifyingKey, codec,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use strum::{EnumCount, IntoStaticStr};

use blindrelay_transport::{
    Endpoint, Flow, LinkId, MAX_EXTENDED_ANSWER_LENGTH, ResumptionGrant, ResumptionProof, ResumptionTarget,
};

use crate::RenditionRequest;
use crate::audience_summary::AudienceSummary;
use crate::receipt::{FrameCounts, Receipt};
use crate::viewer_sample::{ViewerId, ViewerSample};

/// The signature context of [`Hello::proof`].
pub const PROOF_CONTEXT: &str = "blindrelay relay hello";

/// A worker states its load in millionths of its nearest limit. At this load it refuses new viewers.
pub const FULL_LOAD: u32 = 1_000_000;
/// Viewers avoid a worker above this load if they have a choice.
pub const HIGH_LOAD: u32 = FULL_LOAD / 10 * 7;
/// The load that a draining relay states. It still admits the peers that find no other relay.
pub const DRAINING_LOAD: u32 = u32::MAX;
/// What a full worker states as `retry_after_ms`. It updates its limits at this interval.
pub const FULL_RETRY_AFTER_MS: u16 = 500;

/// How many enrolled relays a viewer knows, besides those that it uses.
pub const VIEWER_ENROLLMENT_COUNT: usize = 8;

/// A message on the control or bulk flow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, EnumCount, IntoStaticStr)]
#[allow(missing_docs)]
pub enum Message {
    /// The initiator's first message.
    Hello(Box<Hello>),
    /// Asks for one train of datagrams. It may precede the hello.
    TrainRequest,
    /// The relay's answer to an acceptable hello, with the identifier of its manifest.
    Welcome { manifest: ManifestId },
    /// The relay does not serve this link, or will soon stop serving it. The peer starts no other handshake with it for
    /// `retry_after_ms`.
    Refusal { refusal: Refusal, retry_after_ms: u16 },
    /// Asks a viewer to move to the relay with the key `target`, if that states a load below `max_load`.
    Redirect { target: ExchangeKey, max_load: u32 },
    /// Sent to a peer that has an older manifest.
    Manifest(Signed<Manifest>),
    /// The sender can supply this incarnation.
    Announce(Box<Delegated<StreamHeader>>),
    /// Asks for the bundles of `incarnation`. Relays also ask for whole key updates, from `next_generation` on.
    /// They get every layer, and a viewer one of `renditions`.
    Subscribe { incarnation: Incarnation, start: Start, next_generation: Option<u64>, renditions: RenditionRequest },
    /// A viewer changes the highest rendition of its subscription; 0 stops the video.
    SetMaxRendition(u8),
    /// Ends a subscription.
    Unsubscribe,
    /// A publisher says whether this relay should take its stream. A standby takes it only when it has no other source.
    SetPrimary(bool),
    /// The relay's own sources have stalled, or deliver only a part of the stream.
    /// A standby relay sends it to the publisher after an invalid bundle, and while it takes a copy and has no parent.
    SourceLost,
    /// A whole key update.
    KeyUpdate(Bytes),
    /// A relay tells the publisher that it holds this generation's update.
    KeyUpdateStored { generation: u64 },
    /// A viewer asks for the slices of key updates that concern its leaf.
    FollowKeys(KeyCursor),
    /// One such slice.
    KeySlice(Bytes),
    /// An end-to-end signal on its way to a publisher or reporter.
    Request { route: Route, payload: Bytes },
    /// An end-to-end signal on its way back.
    Reply { route: Route, payload: Bytes },
    /// A reporter asks the relay to exchange its media with the source at this route.
    Bridge(Route),
    /// Tells both parties that the relay now exchanges their media.
    Bridged,
    /// The relay does not, or no longer, exchange this party's media.
    Unbridged,
    /// Relay to source, after its admission and at each change: whether the relay reaches the reporter.
    Presence(Presence),
    /// Relay to call party, once a second.
    CallStatus {
        /// The media bytes per second that the other party's link carries.
        peer_rate: u32,
        /// What the relay's load requires the party to add to its bundle interval.
        added_interval_ms: u8,
        /// Whether the relay is too busy for the party's video.
        refuses_video: bool,
    },
    /// An administrator asks about the relay and the stream of its hello. It states one `sample_time` to all relays.
    StatusRequest { sample_time: UnixTime },
    /// The answer to a status request.
    Status { status: Box<RelayStatus>, viewers: ViewerSample },
    /// A viewer that changes relays states the bytes per second that its previous link carried at least. A call's party
    /// states those at which all of its peer's media arrives, or 0 once that ends.
    ReceiveRate(u32),
    /// A viewer's hello on its way to the publisher. The answer is a `Reply`.
    Join(JoinMessage),
    /// The receiver may send joins until it has sent `limit` on this link.
    JoinCredit { limit: u64 },
    /// Sent to a viewer or call party in place of manifests that are too long to send at once.
    ManifestOffer(ManifestOffer),
    /// Asks for the chunks of the relay's encoded manifests at these indexes.
    ManifestChunkRequest(Vec<u16>),
    /// The answer for one index.
    ManifestChunk(ManifestChunk),
    /// A relay with many streams asks a publisher for bundles of at least this duration. 0 withdraws the request.
    SetBundleInterval { interval_ms: u16 },
    /// Asks the relay to keep this link open without a hello, so that a failover needs no handshake.
    KeepOpen,
    /// The sender has long lacked credit, after `sent_count` joins. The answer is a `JoinCredit`.
    JoinBlocked { sent_count: u64 },
    /// A relay's or viewer's newest bundle without its frames, for a publisher that sends older ones.
    /// To a viewer, it is the final bundle of the previous incarnation.
    NewestBundle(Bytes),
    /// Asks a viewer for `NewestBundle`, because the relay stays behind the start of its subscription.
    NewestBundleRequest,
    /// An end-to-end signal that follows the stream to every relay. The viewer that follows `leaf` gets it as a `Reply`.
    LeafSignal { leaf: u32, hop_count: u8, payload: Bytes },
    /// Asks for the publisher's signed time. A relay forwards one hash of the nonces that it has received.
    ClockRequest(ClockNonce),
    /// The answer to such a request.
    ClockProof(Box<ClockProof>),
    /// A publisher asks its ingest relay which frames have arrived, from these frame counts on.
    ReceiptRequest(Box<FrameCounts>),
    /// The answer to such a request.
    Receipt(Box<Receipt>),
    /// A viewer or source asks for tokens with which it can resume at these relays.
    ResumptionRequest(Vec<ResumptionTarget>),
    /// The answer to such a request.
    ResumptionGrant(ResumptionGrant),
    /// Asks the publisher for a keyframe. It needs [`Features::KEYFRAME_REQUESTS`](blindrelay_transport::Features::KEYFRAME_REQUESTS).
    KeyframeRequest,
    /// Concerns the key stream that this distributor has for the channel of a viewer's link.
    KeyStream(DistributorId, KeyStreamMessage),
    /// A publisher's first message to a key distributor. The link then carries only sealed offers and reports.
    OfferHello(Bytes),
    /// Undoes `FollowKeys`, for a viewer that now has its keys from a key stream. The leaf's eviction would end its media.
    UnfollowKeys,
    /// Asks a relay that takes the stream for the totals of the viewers that it supplies, directly or through others.
    SummaryRequest,
    /// The answer to such a request.
    Summary(Box<AudienceSummary>),
    /// Enrolled relays, for a viewer, an enrolled relay or an administrator. They add to the earlier ones unless `replaces`.
    EnrolledRelays { records: Vec<Delegated<Enrollment>>, replaces: bool },
    /// An enrolled relay or an administrator asks for `EnrolledRelays`.
    EnrolledRelayRequest,
    /// A viewer needs no bundle before `start`, and is playing `rendition` from another relay, or 0 if it plays none.
    Skip { start: Start, rendition: u8 },
    /// A relay tells a publisher whether it has lost contact with all other relays of the stream.
    SetIsolated(bool),
    /// Like `SourceLost`, to the viewers of a worker that has many. They start their search later.
    CrowdSourceLost,
    /// The relay with this key, of the sender's zone, runs again. A viewer may open its spare link to it.
    StandbyRelay(ExchangeKey),
    /// A standby relay tells a publisher that its parent has left a ping unanswered. The fields are those of the `Subscribe`
    /// that it would send as the ingest relay.
    ParentSilent { incarnation: Incarnation, start: Start, next_generation: u64 },
    /// During an outage of the publisher, a viewer subscribes to the next incarnation before it has that one's header.
    SubscribeNext(RenditionRequest),
    /// Follows `KeepOpen` on a viewer's spare link. The relay checks the signatures now, and not for the link's `Hello`.
    SpareHello(Box<Hello>),
    /// Precedes a relay's `Subscribe` to a publisher: a frame of the previous incarnation has arrived `age_ms` ago.
    PredecessorFrame { age_ms: u32 },
}

/// What a viewer and its relay exchange about a key stream. Its `Announce`, `Reply` and `KeySlice` need no such envelope.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr)]
pub enum KeyStreamMessage {
    /// Asks for the header while the stream arrives, and with a cursor for the slices from there on.
    Follow(Option<KeyCursor>),
    /// Ends that.
    Close,
    /// A hello for the distributor.
    Join(JoinMessage),
    /// Another signal for it.
    Request(Bytes),
    /// The stream does not arrive at the relay. An `Announce` follows when it does again.
    Stalled,
    /// A signed bundle of the stream that reports a queue, for a viewer whose hello is unanswered, or an outage of the publisher.
    Heartbeat(Bytes),
}

impl Message {
    /// Returns `Refusal` with the `retry_after_ms` that relays state for `refusal`.
    pub fn create_refusal(refusal: Refusal) -> Self {
        Self::Refusal { refusal, retry_after_ms: if refusal == Refusal::Full { FULL_RETRY_AFTER_MS } else { 0 } }
    }

    /// Returns `NewestBundle` with the signature and hashes of `bundle`, which belongs to `stream`.
    pub fn create_newest_bundle(stream: &StreamId, mut bundle: Bundle<'_>) -> Self {
        bundle.remove_earlier_frames(stream, &bundle.get_frame_counts());
        Self::NewestBundle(bundle.encode().into())
    }
}

/// The start of a hello, or its index in the table that both ends of a link keep.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Prefix {
    /// Both ends put it at the front of their table.
    Literal(Bytes),
    Index(u8),
}

/// A [`Join`](crate::join::Join) as one link carries it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinMessage {
    pub(crate) route: Route,
    pub(crate) wait_ms: u32,
    pub(crate) prefix: Prefix,
    pub(crate) suffix: Bytes,
}

/// The request of a link handshake for a [`Greeting`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GreetingRequest {
    /// The broadcast.
    pub stream: StreamId,
    /// The key distributor that a joiner expects to use.
    pub distributor: Option<DistributorId>,
}

impl GreetingRequest {
    /// Encodes the request.
    pub fn encode(&self) -> Vec<u8> {
        self.stream.0.into_iter().chain(self.distributor.into_iter().flat_map(|id| id.0)).collect()
    }

    /// Returns the request at the start of `bytes`, unless they are shorter than a stream ID.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (stream, extension) = bytes.split_first_chunk()?;
        Some(Self { stream: StreamId(*stream), distributor: extension.first_chunk().copied().map(DistributorId) })
    }
}

/// A worker's answer to a link handshake that names a broadcast. The initiator is still anonymous.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Greeting {
    /// How the broadcast arrives at the worker.
    pub supply: Supply,
    /// The newest incarnation that it knows, so that a joiner's request can accompany its hello.
    pub header: Option<Box<Delegated<StreamHeader>>>,
    /// Whether it holds the final bundle of that incarnation. It is sent only with [`Supply::Stalled`].
    pub has_ended: bool,
    /// With [`Supply::Stalled`], the interval between a viewer's handshakes that leaves the worker time for its audience.
    pub poll_interval_ms: u16,
    /// The header of the requested distributor's key stream, so that the hello for that needs no round trip either.
    pub key_stream_header: Option<Box<Delegated<StreamHeader>>>,
}

#[derive(Serialize, Deserialize)]
enum EncodedSupply {
    Complete,
    Incomplete,
    Stalled { poll_interval_ms: u16 },
    Ended { poll_interval_ms: u16 },
}

impl Greeting {
    /// Encodes the greeting, without `key_stream_header` if a response has no room for that.
    pub fn encode(&self) -> Vec<u8> {
        let poll_interval_ms = self.poll_interval_ms;
        let supply = match self.supply {
            Supply::Complete => EncodedSupply::Complete,
            Supply::Incomplete => EncodedSupply::Incomplete,
            Supply::Stalled if self.has_ended => EncodedSupply::Ended { poll_interval_ms },
            Supply::Stalled => EncodedSupply::Stalled { poll_interval_ms },
        };
        let mut bytes = codec::encode(&(supply, &self.header));
        let extension = self.key_stream_header.as_ref().map(|header| codec::encode(&Some(header))).unwrap_or_default();
        if bytes.len() + extension.len() <= MAX_EXTENDED_ANSWER_LENGTH {
            bytes.extend(extension);
        }
        bytes
    }

    /// Returns the greeting at the start of `payload`, or the default if that is malformed.
    pub fn decode(payload: &[u8]) -> Self {
        let Ok(((encoded_supply, header), later_fields)) = codec::decode_prefix(payload) else {
            return Self::default();
        };
        let (supply, has_ended, poll_interval_ms) = match encoded_supply {
            EncodedSupply::Complete => (Supply::Complete, false, 0),
            EncodedSupply::Incomplete => (Supply::Incomplete, false, 0),
            EncodedSupply::Stalled { poll_interval_ms } => (Supply::Stalled, false, poll_interval_ms),
            EncodedSupply::Ended { poll_interval_ms } => (Supply::Stalled, true, poll_interval_ms),
        };
        let (key_stream_header, _) = codec::decode_prefix(later_fields).unwrap_or_default();
        Self { supply, header, has_ended, poll_interval_ms, key_stream_header }
    }

    /// Returns whether the worker states that it holds the final bundle of `incarnation`.
    pub(crate) fn offers_end(&self, incarnation: Incarnation) -> bool {
        self.has_ended && self.header.as_ref().is_some_and(|header| header.get_unverified().incarnation == incarnation)
    }
}

/// How a broadcast arrives at a worker, best first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Supply {
    /// Whole and with its keys, as far as the worker knows. One without the stream fetches it for its first viewer.
    #[default]
    Complete,
    /// With missing frames, layers or keys, or over a link with heavy loss.
    Incomplete,
    /// Not at all.
    Stalled,
}

/// Names the link's stream and proves the initiator's right to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The channel or line.
    pub stream: StreamId,
    /// The initiator's manifest.
    pub manifest: ManifestId,
    /// Who the initiator is.
    pub admission: Admission,
    /// A signature over the link's channel binding, by the key that `admission` names.
    pub proof: Signature,
    /// Shows that a relay has served the initiator. An overloaded worker still admits such a viewer or source.
    /// It repeats the initiation's proof for the link's channel binding, because a spare link is older than the token.
    pub resumption: Option<ResumptionProof>,
    /// The same in all hellos of one viewer, so that its links count once.
    pub viewer_id: Option<ViewerId>,
}

impl Hello {
    /// Returns a new peer's hello for `link`, signed with `identity`, or `None` unless `link` is connected.
    pub fn create(
        endpoint: &Endpoint,
        link: LinkId,
        stream: StreamId,
        trust: &Trust,
        admission: Admission,
        identity: &Identity,
    ) -> Option<Self> {
        let proof = identity.sign(PROOF_CONTEXT, &[&endpoint.get_channel_binding(link)?]);
        Some(Self { stream, manifest: trust.manifest_id(), admission, proof, resumption: None, viewer_id: None })
    }
}

/// What entitles a peer to service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admission {
    /// A viewer's ticket.
    Ticket(Delegated<Ticket>),
    /// A source's pass.
    Pass(Delegated<Pass>),
    /// The credential of a publisher, reporter or administrator.
    Credential(Signed<Credential>),
    /// The signing key of a relay in the manifest.
    Relay(VerifyingKey),
    /// The signing key of a relay in the manifest that carries its sources' calls to the reporter of a line.
    Transit(VerifyingKey),
    /// A key distributor, which publishes its key stream for a channel.
    Distributor {
        /// Its credential.
        credential: Signed<Credential>,
        /// The channel.
        channel: StreamId,
    },
    /// A relay that is listed as enrolled for as long as this link lasts. It may then take streams as a `Relay`.
    Enrollment(Box<Delegated<Enrollment>>),
}

/// Why a relay does not serve a link. Relays are not trusted, so a client tries others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The relay is at its limit of viewers, calls or streams. It goes on serving a viewer that it has admitted.
    #[error("the relay is full")]
    Full,
    /// The relay is shutting down. It serves existing links until they leave.
    #[error("the relay is draining")]
    Draining,
    /// The admission is not valid.
    #[error(transparent)]
    Untrusted(#[from] TrustError),
}

/// How a relay reaches the reporter of a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    /// It does not.
    Absent,
    /// The reporter has a link to this relay.
    Direct,
    /// The reporter has a link to another relay, at which this one acts as a source.
    Transit,
    /// Like `Absent`, and the relay has asked all other relays.
    NotFound,
}

/// Where a subscription starts in the sender's cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// At the newest keyframe, or at the newest bundle if there is no recent keyframe.
    Keyframe,
    /// Early enough to serve both joiners and viewers that come from a failed relay.
    Backfill,
    /// After the bundle with this sequence number.
    After(u64),
    /// At the bundles that arrived within this many milliseconds.
    Recent(u16),
}

/// A relay worker's view of itself and of one stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayStatus {
    /// The manifest that the worker applies.
    pub manifest: ManifestId,
    /// The manifest with which the relay would start again.
    pub stored_manifest: ManifestId,
    /// The number of workers. A link with steering byte `i` reaches worker `i` modulo this count.
    pub worker_count: u8,
    /// Whether the relay is draining.
    pub is_draining: bool,
    /// The worker's viewers on all streams.
    pub viewer_count: u64,
    /// The other relays that the worker has probed recently.
    pub probed_relay_count: u32,
    /// Those of them that did not answer.
    pub unreachable_relay_count: u32,
    /// The worker's bridged calls.
    pub call_count: u64,
    /// The worker's viewers of the stream.
    pub stream_viewer_count: u64,
    /// Whether the stream's publisher has a link to this worker.
    pub has_publisher: bool,
    /// The time since the stream's newest bundle arrived.
    pub bundle_age_ms: Option<u64>,
    /// The time since the stream's newest frame arrived. It grows while the publisher is idle or paused.
    pub frame_age_ms: Option<u64>,
    /// Whether the node is a key distributor that cannot pass a publisher's keys on.
    pub is_stalled: bool,
}

/// Returns the steering byte of the relay worker that holds the sources of `stream`.
///
/// It is visible on the wire, so it has only 16 values.
pub fn get_home_steering(stream: &StreamId) -> u8 {
    stream.0[0] % 16
}

impl Message {
    /// Returns the name of the variant, for logs. The fields may be secret.
    pub fn get_name(&self) -> &'static str {
        if let Self::KeyStream(_, message) = self { message.into() } else { self.into() }
    }

    /// Encodes the message.
    pub fn encode(&self) -> Bytes {
        codec::encode(self).into()
    }
}

/// Sends and decodes [`Message`]s on the links of an [`Endpoint`].
pub trait MessageEndpoint {
    /// Sends `message` on the flow that its kind belongs to.
    fn send(&mut self, link: LinkId, message: &Message);

    /// Sends the hello of the connected `link`, signed with `identity`.
    fn send_hello(&mut self, link: LinkId, stream: StreamId, trust: &Trust, admission: Admission, identity: &Identity);

    /// Sends the manifests of `trust` that a peer with `peer_manifest` may lack.
    fn send_missing_manifests(&mut self, link: LinkId, trust: &Trust, peer_manifest: ManifestId);

    /// Decodes a received message, and counts one that is malformed or has the tag of a later release.
    /// Bytes after the known fields are ignored, so a later release can append fields.
    fn decode_message(&mut self, payload: &[u8]) -> Option<Message>;
}

impl MessageEndpoint for Endpoint {
    fn send(&mut self, link: LinkId, message: &Message) {
        let flow = if matches!(message, Message::KeyUpdate(_) | Message::Manifest(_) | Message::ManifestChunk(_)) {
            Flow::Bulk
        } else {
            Flow::Control
        };
        self.send_message(link, flow, message.encode());
    }

    fn send_hello(&mut self, link: LinkId, stream: StreamId, trust: &Trust, admission: Admission, identity: &Identity) {
        if let Some(hello) = Hello::create(self, link, stream, trust, admission, identity) {
            self.send(link, &Message::Hello(Box::new(hello)));
        }
    }

    fn send_missing_manifests(&mut self, link: LinkId, trust: &Trust, peer_manifest: ManifestId) {
        for manifest in trust.list_missing_manifests(peer_manifest) {
            self.send(link, &Message::Manifest(manifest.clone()));
        }
    }

    fn decode_message(&mut self, payload: &[u8]) -> Option<Message> {
        let count_error = |_: &_| {
            let tag = codec::decode_prefix::<usize>(payload).map_or(0, |(tag, _)| tag);
            self.counters_mut().increment(if tag < Message::COUNT { "malformed_message" } else { "unknown_message" });
        };
        codec::decode_prefix(payload).inspect_err(count_error).ok().map(|(message, _later_fields)| message)
    }
}

#[test]
fn tags_and_fields_of_a_later_release_are_ignored() {
    let mut endpoint = Endpoint::new(Default::default(), blindrelay_proto::Entropy::from_seed(1));
    let message = Message::SetMaxRendition(2);
    assert_eq!(endpoint.decode_message(&[&message.encode()[..], &[7, 8]].concat()), Some(message));
    assert_eq!(endpoint.decode_message(&[100, 7, 8]), None);
    assert_eq!(endpoint.counters().get("unknown_message"), 1);
    let greeting = Greeting { supply: Supply::Stalled, poll_interval_ms: 700, ..Greeting::default() };
    assert_eq!(Greeting::decode(&[greeting.encode(), vec![7]].concat()), greeting);
    // A later field follows `key_stream_header`, whose absence is then encoded as 0.
    assert_eq!(Greeting::decode(&[greeting.encode(), vec![0, 7]].concat()), greeting);
}
