//! The errors and warnings of a channel's administration, with the commands' remedies and exit codes.

use blindrelay_client::admin::{ChannelError, Observer, Outcome, Phase, ProgressCallback, Warning};
use blindrelay_client::store::SubscriberList;

use super::list_paths::{find_channel_names, get_list_path};
use super::rollback::describe_rollback;
use crate::failure::failure;
use crate::input::names::quote_with_suggestion;
use crate::output::{Output, format_count};

/// The most unknown names that an error message lists.
const MAX_REPORTED_NAME_COUNT: usize = 5;

/// Carries a command's own error, with its exit code, through a ticket sink.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct SinkError(anyhow::Error);

/// Wraps `error` so that [`convert_error`] restores it.
pub fn wrap_sink_error(error: anyhow::Error) -> ChannelError {
    ChannelError::Application(Box::new(SinkError(error)))
}

/// Adds the remedy and the exit code to `error`. `list` supplies suggestions for mistyped names.
pub fn convert_error(error: ChannelError, list: &SubscriberList) -> anyhow::Error {
    match error {
        ChannelError::Admin(error) => error.into(),
        ChannelError::File(error) => error.into(),
        ChannelError::Application(error) => {
            error.downcast::<SinkError>().map_or_else(anyhow::Error::from_boxed, |error| error.0)
        }
        ChannelError::Interrupted { outcome, cause } => {
            let remedy = match outcome {
                Outcome::RemovalUnconfirmed => "; run the command again",
                Outcome::TicketsPending => "; run the command again for the tickets",
                Outcome::StatesUnknown => "; --offline prints the local list",
                _ => "",
            };
            convert_error(*cause, list).context(format!("{outcome}{remedy}"))
        }
        ChannelError::UnknownChannel(name) => create_unknown_channel_error(&name),
        ChannelError::UnknownNames(names) => create_unknown_names_error(list, &names),
        ChannelError::ForeignOrganization(_) | ChannelError::ForeignChannel { .. } => failure!(InvalidInput, "{error}"),
        ChannelError::UnauthenticatedList(name) => failure!(
            InvalidInput,
            "{:?} is not encrypted, so anyone could have written it; restore it from a backup, or, if the release 0.1.0 \
             wrote it, run `subscriber sync --record-local-list`",
            get_list_path(&name)
        ),
        ChannelError::Removed(_) => failure!(InvalidInput, "{error}; use `blindrelay subscriber readmit`"),
        ChannelError::AlreadySubscribed(_) => failure!(InvalidInput, "{error}; use --reissue for another ticket"),
        ChannelError::MissingPublicKey(_) => failure!(InvalidInput, "{error}; pass it with --public-key"),
        ChannelError::NotRemoved(_) => {
            failure!(InvalidInput, "{error}; use `subscriber add --reissue` for another ticket")
        }
        ChannelError::IncompleteHolders => {
            failure!(Unavailable, "{error}. Run this once with --record-local-list in every administrator's directory")
        }
        ChannelError::MissingRevocation => {
            failure!(Unavailable, "{error}; run `blindrelay manifest push`, and then this again")
        }
        _ => error.into(),
    }
}

/// Returns the error for the channel `name`, which has no list.
pub fn create_unknown_channel_error(name: &str) -> anyhow::Error {
    let quoted_name = quote_with_suggestion(name, &find_channel_names().unwrap_or_default());
    let path = get_list_path(name);
    failure!(UnknownName, "unknown channel {quoted_name}: {path:?} does not exist; see `blindrelay channel --help`")
}

/// Returns the error for `names`, which neither `list` nor the roster has a record of.
fn create_unknown_names_error(list: &SubscriberList, names: &[String]) -> anyhow::Error {
    let quote_name = |name: &String| quote_with_suggestion(name, list.iterate_entries().map(|(name, _)| name));
    let quoted_names: Vec<_> = names.iter().take(MAX_REPORTED_NAME_COUNT).map(quote_name).collect();
    failure!(
        UnknownName,
        "nothing was changed: {} not in the roster or the subscriber list of {}, probably a typo: {}{}",
        format_count(names.len(), "name"),
        list.channel_name,
        quoted_names.join(", "),
        if names.len() > quoted_names.len() { " and more; --dry-run lists all" } else { "" },
    )
}

/// Returns the warning for the member `name`, who is skipped because the own key is missing.
pub fn describe_missing_key(name: String) -> String {
    format!("{}; none was issued, so add the column \"public key\"", ChannelError::MissingPublicKey(name))
}

/// Prints warnings and progress on standard error.
pub struct Printer {
    pub output: Output,
    /// An empty list, which names the channel.
    pub list: SubscriberList,
}

impl Observer for Printer {
    fn handle_warning(&self, warning: Warning) {
        let describe_error = |error| format!("{:#}", convert_error(error, &self.list));
        self.output.print_warning(match warning {
            Warning::ListUnreadable(error) => format!("the subscriber list is not used: {}", describe_error(error)),
            Warning::RemovalUnrecorded(error) => {
                format!("the local subscriber list does not show the removal: {}", describe_error(error))
            }
            Warning::RollbackUnchecked(error) => {
                format!("cannot check that the roster has the earlier removals: {}", describe_error(error))
            }
            Warning::Rollback(removal_count) => describe_rollback(&self.list, removal_count),
            Warning::RollbackRepaired => "restored the removals that the local list records".to_owned(),
            Warning::FastClock(lead) => format!(
                "this host's clock is {} s ahead of the roster's; correct the wrong one, since that delays removals, and \
                 beyond 30 s lets them outrank later renewals",
                lead.as_secs()
            ),
            Warning::RenewalsUnconfirmed(cause) => {
                format!("the tickets were written, but other directories may list their holders as unverified: {cause}")
            }
            Warning::PublicKeyDropped(name) => format!(
                "{name} was removed once, so the ticket is not for the listed public key; pass the key to keep it"
            ),
            Warning::PublicKeyMissing(name) => describe_missing_key(name),
            Warning::UnlistedSubscribers(count) => {
                format!("the roster has {}, whose names are not in this list", format_count(count, "more subscriber"))
            }
            Warning::UnnamedRemovalsLost(count) => format!(
                "the roster lacks {} of other names or spellings; run `subscriber sync`",
                format_count(count, "removal")
            ),
            Warning::UnknownIssuers(count) => format!(
                "an earlier release recorded {} without the issuer; those of a revoked administrator are void",
                format_count(count, "ticket")
            ),
            _ => format!("{warning:?}"),
        });
    }

    fn start_phase(&self, phase: Phase, item_count: usize) -> ProgressCallback {
        if item_count <= 1 {
            return Box::new(drop);
        }
        let label = if phase == Phase::Removal { "Removing" } else { "Issuing tickets" };
        let progress_bar = self.output.create_progress_bar(label, item_count);
        Box::new(move |count| progress_bar.inc(count as u64))
    }
}
