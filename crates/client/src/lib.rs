//! The blindrelay SDK: end-to-end encrypted broadcasts and calls over relays that see only ciphertext.
//!
//! [`Publisher`], [`Viewer`] and [`Call`] are async handles, and each has an example. [`store`] reads credentials,
//! tickets and invites. [`node`] holds the same clients as state machines without I/O.

pub mod admin;
pub mod sdk;
pub mod store;

pub use admin::Admin;
pub use blindrelay_client_core as node;
pub use blindrelay_e2ee::{Frame, Position, ReceivedFrame, SafetyCode, SealError, SenderStats};
pub use blindrelay_net::{LinkProfile, get_now};
pub use blindrelay_proto::{Counters, Invite, Signer, Track, Trust, ViewerAccess};
pub use node::{
    CallEnd, CallEvent, CallState, PublisherConfig, PublisherEnd, PublisherEvent, PublisherState, ViewerConfig,
    ViewerEnd, ViewerEvent, ViewerState,
};
pub use sdk::{Call, Error, NetworkOptions, Publisher, Viewer};
