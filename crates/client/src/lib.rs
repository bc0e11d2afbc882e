//! The blindrelay SDK: end-to-end encrypted broadcasts and calls over relays that see only ciphertext.
//!
//! [`Publisher`], [`Viewer`] and [`Call`] are async handles, and each has an example. [`store`] reads credentials,
//! tickets and invites. [`node`] holds the same clients as state machines without I/O.

#![warn(clippy::exhaustive_enums)]

pub mod admin;
pub mod discovery;
pub mod names;
pub mod position;
pub mod sdk;
pub mod store;

pub use admin::Admin;
pub use blindrelay_client_core as node;
pub use blindrelay_e2ee::audit::KeyLog;
pub use blindrelay_e2ee::{
    AnswerMode, CallEnd as SessionEnd, CallId, Frame, FrameDescription, OutgoingFrame, Position, ReceivedFrame,
    SafetyCode, SealError, SenderStats, TransferId, TransferProgress,
};
pub use blindrelay_net::impairment::{ProfileError, QueueKind};
pub use blindrelay_net::{Interface, LinkProfile, get_now};
pub use blindrelay_proto::credential::Delegable;
pub use blindrelay_proto::signed::{DetachedSignature, Extension, Signable};
pub use blindrelay_proto::{
    Bootstrap, BootstrapRelay, ChannelRoot, ChannelSecret, Contact, Counters, Credential, Delegated, DistributorEntry,
    Entropy, ExchangeKey, Gateway, HostName, Identity, Incarnation, Instant, Invite, InviteId, Manifest, ManifestHash,
    ManifestId, Node, NodeEndpoint, Now, Outbox, Pass, PublicIdentity, Reachable, RelayEntry, Role, RosterEntry,
    Serial, Signature, Signed, Signer, StreamId, SubscriberId, Ticket, Track, Transmit, Trust, TrustError, UnixTime,
    VerifyingKey, ViewerAccess,
};
pub use bytes::Bytes;
pub use node::audience::{AskError, AudienceSummary, BroadcastInfo, Caption, Question, QuestionState, TextError};
pub use node::chat::{ChatError, ChatFailure, is_chat_frame};
pub use node::tunnel::{Carrier, CarrierEvent, TunnelFault};
pub use node::{
    CallEnd, CallEvent, CallState, FailoverReason, InputStats, PublisherConfig, PublisherEnd, PublisherEvent,
    PublisherState, PublisherStatus, RelayBudget, RelayFault, Rendition, UplinkHealth, UplinkStatus, ViewerConfig,
    ViewerEnd, ViewerEvent, ViewerState,
};
pub use sdk::{
    Call, CallChat, CallHandle, CallOptions, ChatUpdate, DeliveryError, Error, FrameReceipt, NetworkOptions, Publisher,
    Viewer,
};
pub use zeroize::Zeroizing;

/// The crates whose other types appear in the signatures of [`node`], [`KeyLog`] and [`store::Record`].
///
/// Only a custom driver, checker or stored format needs them. They may change in any release.
pub mod low_level {
    pub use blindrelay_e2ee as e2ee;
    pub use blindrelay_net as net;
    pub use blindrelay_proto as proto;
    pub use blindrelay_transport as transport;
    pub use serde;
}
