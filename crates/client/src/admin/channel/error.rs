//! The errors of a channel's administration.

use std::path::PathBuf;

use crate::admin::AdminError;
use crate::store::FileError;

pub(super) type Result<T, E = ChannelError> = std::result::Result<T, E>;

/// Why an operation on a channel's subscribers failed.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ChannelError {
    /// A request to the roster failed.
    #[error(transparent)]
    Admin(#[from] AdminError),
    /// A file cannot be read or written.
    #[error(transparent)]
    File(#[from] FileError),
    /// The application's own store or ticket sink failed.
    #[error(transparent)]
    Application(Box<dyn std::error::Error + Send + Sync>),
    /// The file at this path is another organization's list.
    #[error("{0:?} belongs to another organization")]
    ForeignOrganization(PathBuf),
    /// The file is another channel's list.
    #[error("{path:?} is the list of the channel {channel_name:?}")]
    ForeignChannel {
        /// The file.
        path: PathBuf,
        /// The channel that the file names.
        channel_name: String,
    },
    /// The channel with this name has no list, so the name may be mistyped.
    #[error("the channel {0:?} has no subscriber list")]
    UnknownChannel(String),
    /// Anyone could have written the list of the channel with this name.
    #[error("the subscriber list of {0:?} is not authenticated")]
    UnauthenticatedList(String),
    /// Neither the list nor the roster has a record of these names.
    #[error("{} of the names are not in the roster or the subscriber list", .0.len())]
    UnknownNames(Vec<String>),
    /// The subscriber with this name needs a readmission.
    #[error("{0} was removed")]
    Removed(String),
    /// The subscriber with this name has a ticket.
    #[error("{0} is already a subscriber")]
    AlreadySubscribed(String),
    /// The tickets of the subscriber with this name are for that subscriber's own key, which is neither given nor listed.
    #[error("the tickets of {0} are for the subscriber's own key, which this subscriber list lacks")]
    MissingPublicKey(String),
    /// The subscriber with this name needs no readmission.
    #[error("{0} is not removed")]
    NotRemoved(String),
    /// No list has been recorded since the roster's upgrade or data loss.
    #[error("the roster has no record of tickets from before its upgrade or a loss of its data")]
    IncompleteHolders,
    /// The local manifest must be pushed first.
    #[error("the roster lacks a revocation of the local manifest")]
    MissingRevocation,
    /// `cause` interrupted an operation.
    #[error("{outcome}")]
    Interrupted {
        /// What the operation has and has not done.
        outcome: Outcome,
        /// The failure.
        #[source]
        cause: Box<ChannelError>,
    },
}

/// The state in which a failure has left an operation. Repeating the operation is always safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Outcome {
    /// A synchronization could not be planned.
    #[error("nothing was changed, because it is not known who holds tickets")]
    HoldersUnknown,
    /// The subscribers could not be listed.
    #[error("the roster did not answer")]
    StatesUnknown,
    /// Any part of the removals may have taken effect.
    #[error("the removal is NOT confirmed, so these subscribers may still watch")]
    RemovalUnconfirmed,
    /// A synchronization has made its removals, but has not finished its issues.
    #[error("the removals are confirmed")]
    TicketsPending,
    /// The ticket sink was not committed.
    #[error("no ticket was issued")]
    NoTicket,
    /// The ticket sink was committed, but the list shows its subscribers as undelivered.
    #[error("the tickets were written, but the list does not show it")]
    DeliveryUnrecorded,
}

pub(super) trait WithOutcome<T> {
    /// Wraps an error in [`ChannelError::Interrupted`].
    fn with_outcome(self, outcome: Outcome) -> Result<T>;
}

impl<T, E: Into<ChannelError>> WithOutcome<T> for Result<T, E> {
    fn with_outcome(self, outcome: Outcome) -> Result<T> {
        self.map_err(|cause| ChannelError::Interrupted { outcome, cause: Box::new(cause.into()) })
    }
}
