//! Exit codes, and the one-line report of an error.

use blindrelay_client::admin::AdminError;
use blindrelay_client::store::FileError;
use blindrelay_proto::TrustError;
use blindrelay_roster::server::ServerError;

/// The exit codes, as `--help` lists them.
pub const EXIT_CODE_HELP: &str = "\
Exit codes:
  0  success
  1  any other failure, such as a write error or a failed benchmark
  2  invalid flag, file, ticket or invite; nothing was changed. Also invalid media, at any time
  3  nodes are unreachable or unhealthy, or a change is not confirmed
  4  access was removed, revoked or refused
  5  a ticket, invite, credential or manifest has expired
  6  unknown channel, subscriber, invite or credential name; nothing was changed
  7  another publisher took over the channel";

/// The class of a failure. Its value is the exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailureKind {
    Other = 1,
    InvalidInput = 2,
    Unavailable = 3,
    Denied = 4,
    Expired = 5,
    UnknownName = 6,
    Superseded = 7,
}

/// An error with its exit code.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct Failure {
    pub kind: FailureKind,
    pub message: String,
}

/// Builds an [`anyhow::Error`] from a [`FailureKind`] variant and a format string.
macro_rules! failure {
    ($kind:ident, $($message:tt)+) => {
        anyhow::Error::new($crate::failure::Failure {
            kind: $crate::failure::FailureKind::$kind,
            message: format!($($message)+),
        })
    };
}
pub(crate) use failure;

/// Returns the class of the outermost cause of `error` that has one.
pub fn classify_error(error: &anyhow::Error) -> FailureKind {
    let classify_cause = |cause: &(dyn std::error::Error + 'static)| {
        if let Some(failure) = cause.downcast_ref::<Failure>() {
            Some(failure.kind)
        } else if let Some(error) = cause.downcast_ref::<FileError>() {
            Some(match error {
                FileError::Write { .. } => FailureKind::Other,
                FileError::Read { cause, .. } => classify_read_error(cause),
                _ => FailureKind::InvalidInput,
            })
        } else if let Some(error) = cause.downcast_ref::<AdminError>() {
            Some(match error {
                AdminError::Untrusted(error) => classify_trust_error(*error),
                AdminError::Unconfirmed(_) => FailureKind::Unavailable,
                AdminError::Removed(_) | AdminError::ExpiryTooLate { .. } => FailureKind::InvalidInput,
                AdminError::RemovedInFuture { .. } | AdminError::ClockMismatch => FailureKind::Unavailable,
                _ => FailureKind::Other,
            })
        } else if let Some(ServerError::Storage { error, .. }) = cause.downcast_ref() {
            error.is_invalid_file().then_some(FailureKind::InvalidInput)
        } else {
            cause.downcast_ref().copied().map(classify_trust_error)
        }
    };
    error.chain().find_map(classify_cause).unwrap_or(FailureKind::Other)
}

/// Returns the class of a failed read. The services' units do not restart after [`FailureKind::InvalidInput`].
pub fn classify_read_error(error: &std::io::Error) -> FailureKind {
    if blindrelay_net::is_transient_error(error) { FailureKind::Other } else { FailureKind::InvalidInput }
}

/// Returns the class of a node's refusal of a client.
pub fn classify_refusal(error: TrustError) -> FailureKind {
    if error == TrustError::Expired { FailureKind::Expired } else { FailureKind::Denied }
}

fn classify_trust_error(error: TrustError) -> FailureKind {
    match error {
        TrustError::Expired => FailureKind::Expired,
        TrustError::Revoked => FailureKind::Denied,
        TrustError::InvalidSignature | TrustError::Unauthorized => FailureKind::InvalidInput,
    }
}

/// Joins the lines of `message` and replaces control characters, so that user input cannot drive the terminal.
pub fn flatten_message(message: &str) -> String {
    message.split_whitespace().collect::<Vec<_>>().join(" ").replace(char::is_control, "\u{fffd}")
}

/// Returns the cause and suggestions of a usage error, without the usage summary.
pub fn describe_usage_error(error: &clap::Error) -> String {
    let rendered = error.to_string();
    let paragraphs = rendered.trim_start_matches("error: ").split("\n\n");
    let is_summary = |paragraph: &&str| paragraph.starts_with("Usage:") || paragraph.starts_with("For more");
    let causes: Vec<_> = paragraphs.take_while(|paragraph| !is_summary(paragraph)).collect();
    format!("{}; see --help", causes.join("; "))
}
