//! Async handles over the client state machines.

mod call;
mod chat;
pub(crate) mod confinement;
pub mod driver;
mod event_queue;
mod linked_node;
mod port_rotation;
mod publisher;
mod receipts;
mod shared_node;
pub(crate) mod tunnels;
mod viewer;

use std::net::SocketAddr;

use blindrelay_e2ee::SealError;
use blindrelay_net::LinkProfile;
pub use call::{Call, CallHandle, CallOptions};
pub use chat::{CallChat, ChatUpdate, DeliveryError, check_file, has_file_changed};
pub use publisher::Publisher;
pub use receipts::FrameReceipt;
pub use viewer::Viewer;

/// How a handle reaches the network. The default suits applications.
#[derive(Clone, Debug, Default)]
pub struct NetworkOptions {
    /// The local address. By default, an ephemeral port on all interfaces, for IPv4 and IPv6.
    pub bind_address: Option<SocketAddr>,
    /// Emulated loss, delay and bandwidth in both directions, to test an application. By default, none.
    pub link: LinkProfile,
}

/// Why a method of a handle failed.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The operating system refused a socket or a thread.
    #[error("cannot start the client: {0}")]
    Start(std::io::Error),
    /// [`NetworkOptions::link`] is invalid.
    #[error("invalid link profile: {0}")]
    LinkProfile(blindrelay_net::impairment::ProfileError),
    /// The frame was not sent. Later frames may be.
    #[error(transparent)]
    Seal(#[from] SealError),
    /// A title or caption was not sent.
    #[error(transparent)]
    Text(#[from] crate::TextError),
    /// A question was not sent.
    #[error(transparent)]
    Ask(#[from] crate::AskError),
    /// A live frame was dropped, because it could not be encrypted within 0.3 s of its capture. Later frames may be.
    #[error("the frame was dropped more than 0.3 s after its capture time")]
    Late,
    /// The other party of a call has not confirmed reliable frames, and the call has ended or no receipt has come for 20 s.
    #[error("the other party did not confirm {frame_count} reliable frames")]
    Undelivered {
        /// How many frames it may lack.
        frame_count: u64,
    },
    /// The client has ended. Its last event gives the reason.
    #[error("the client has ended")]
    Closed,
}

// `#[from]` would also make the cause the error's source, and a report of the chain would print it twice.
impl From<std::io::Error> for Error {
    fn from(cause: std::io::Error) -> Self {
        Self::Start(cause)
    }
}

impl From<blindrelay_net::impairment::ProfileError> for Error {
    fn from(cause: blindrelay_net::impairment::ProfileError) -> Self {
        Self::LinkProfile(cause)
    }
}
