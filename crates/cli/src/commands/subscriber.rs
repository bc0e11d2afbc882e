//! `subscriber`: the arguments of the commands that issue tickets and remove subscribers, and `subscriber list`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use blindrelay_client::admin::Subscriber;
use blindrelay_client::store::{Record, SubscriberEntry, SubscriberList, read_text};
use blindrelay_proto::PublicIdentity;
use clap::{Args, Subcommand};
use serde::Serialize;

use super::channel::load_channel;
use super::{removal, tickets};
use crate::context::{AdminOptions, Context, block_on};
use crate::expiry::{describe_state, format_time, is_expiring, parse_duration};
use crate::failure::failure;
use crate::input::names::{parse_address, parse_label, quote_with_suggestion};
use crate::input::spreadsheet::{Spreadsheet, parse_spreadsheet};
use crate::output::{escape_cell, format_count, format_table};

/// The most unknown names that an error message lists.
const MAX_REPORTED_NAME_COUNT: usize = 5;

#[derive(Subcommand)]
pub enum SubscriberCommand {
    /// Issue a ticket to every new subscriber in a spreadsheet's CSV export
    #[command(after_help = "\
The file is UTF-8 and has a column headed \"email\", or one address per line. An optional column headed
\"public key\" holds subscribers' own keys. Subscribers who were removed get no ticket.

Examples:
  blindrelay subscriber import members.csv --channel briefing --output tickets.csv
  blindrelay subscriber import members.csv --channel briefing --output renewed.csv --reissue")]
    Import(ImportOptions),
    /// Issue a ticket to one subscriber
    #[command(after_help = "Examples:
  blindrelay subscriber add ada@example.org --channel briefing --output ada.ticket
  blindrelay subscriber add ben@example.org --channel briefing --public-key \"$(cat ben.pub)\"")]
    Add {
        #[command(flatten)]
        options: SingleTicketOptions,
        /// Issue another ticket to an existing subscriber; earlier tickets stay valid
        #[arg(long)]
        reissue: bool,
    },
    /// List a channel's subscribers
    #[command(after_help = "Examples:
  blindrelay subscriber list --channel briefing
  blindrelay subscriber list --channel briefing --csv > subscribers.csv")]
    List {
        /// The channel
        #[arg(long, value_parser = parse_label)]
        channel: String,
        /// Print CSV
        #[arg(long)]
        csv: bool,
    },
    /// Void all tickets of subscribers; succeeds only once a majority of the roster has stored the removal
    #[command(after_help = "Examples:
  blindrelay subscriber remove ada@example.org --channel briefing
  blindrelay subscriber remove --file lapsed.csv --channel briefing --dry-run")]
    Remove(RemoveOptions),
    /// Issue a new ticket to a removed subscriber; the earlier tickets stay void
    #[command(after_help = "Examples:
  blindrelay subscriber readmit ada@example.org --channel briefing --output ada-2.ticket")]
    Readmit(SingleTicketOptions),
}

#[derive(Args)]
pub struct ChannelOptions {
    /// The channel
    #[arg(long, value_parser = parse_label)]
    pub channel: String,
    #[command(flatten)]
    pub admin: AdminOptions,
}

#[derive(Args)]
pub struct TicketOptions {
    #[command(flatten)]
    pub target: ChannelOptions,
    /// How long the tickets are valid
    #[arg(long, value_name = "DURATION", default_value = "1y", value_parser = parse_duration)]
    pub valid_for: Duration,
}

#[derive(Args)]
pub struct ImportOptions {
    /// The CSV file (- for standard input)
    pub file: PathBuf,
    /// The new CSV file of addresses and tickets
    #[arg(long, short, value_name = "FILE")]
    pub output: PathBuf,
    /// The heading of the column of email addresses, if it is not "email"
    #[arg(long, value_name = "HEADING")]
    pub column: Option<String>,
    /// Also issue tickets to existing subscribers, for example to renew them
    #[arg(long)]
    pub reissue: bool,
    #[command(flatten)]
    pub ticket: TicketOptions,
}

#[derive(Args)]
pub struct SingleTicketOptions {
    /// The subscriber's email address
    #[arg(value_parser = parse_address)]
    pub email: String,
    /// Write the ticket to FILE instead of standard output
    #[arg(long, short, value_name = "FILE")]
    pub output: Option<PathBuf>,
    /// The subscriber's own public key, from `blindrelay key create`; the ticket then holds no secret
    #[arg(long, value_name = "KEY", value_parser = PublicIdentity::from_text)]
    pub public_key: Option<PublicIdentity>,
    #[command(flatten)]
    pub ticket: TicketOptions,
}

#[derive(Args)]
pub struct RemoveOptions {
    /// The subscribers' email addresses
    #[arg(value_name = "EMAIL", value_parser = parse_address, required_unless_present = "file", conflicts_with = "file")]
    pub emails: Vec<String>,
    /// A CSV export, or a file with one address per line (- for standard input)
    #[arg(long, value_name = "FILE")]
    pub file: Option<PathBuf>,
    /// The heading of the column of email addresses, if it is not "email"
    #[arg(long, value_name = "HEADING", requires = "file")]
    pub column: Option<String>,
    /// Check the names and print them, without removing anyone
    #[arg(long)]
    pub dry_run: bool,
    /// Also remove names that are not in this subscriber list, such as those that another administrator added
    #[arg(long)]
    pub include_unknown: bool,
    #[command(flatten)]
    pub target: ChannelOptions,
}

impl SubscriberCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Import(options) => block_on(tickets::import_subscribers(context, options)),
            Self::Add { options, reissue } => block_on(tickets::add_subscriber(context, options, reissue)),
            Self::Readmit(options) => block_on(tickets::readmit_subscriber(context, options)),
            Self::Remove(options) => block_on(removal::remove_subscribers(context, options)),
            Self::List { channel, csv } => list_subscribers(context, &load_channel(&channel, None)?, csv),
        }
    }
}

/// Reads the subscribers in the file at `path`.
pub fn load_spreadsheet(path: &Path, column: Option<&str>) -> Result<Spreadsheet> {
    parse_spreadsheet(&read_text(path)?, column).map_err(|cause| failure!(InvalidInput, "{path:?}: {cause}"))
}

/// Fails if any of `names` is not in `list`.
pub fn check_names_are_listed(list: &SubscriberList, names: &[String]) -> Result<()> {
    let unknown_names: Vec<_> = names.iter().filter(|name| !list.entries.contains_key(*name)).collect();
    if unknown_names.is_empty() {
        return Ok(());
    }
    let reported_names = unknown_names.iter().take(MAX_REPORTED_NAME_COUNT);
    let quoted_names: Vec<_> = reported_names.map(|name| quote_with_suggestion(name, list.entries.keys())).collect();
    Err(failure!(
        UnknownName,
        "nothing was changed: {} not in the subscriber list of {}, probably a typo: {}{}",
        format_count(unknown_names.len(), "name"),
        list.channel_name,
        quoted_names.join(", "),
        if unknown_names.len() > quoted_names.len() { " and more; --dry-run lists all" } else { "" },
    ))
}

/// Returns `subscriber` with the public key that `list` records for it, unless it brings one.
pub fn apply_stored_key(list: &SubscriberList, subscriber: Subscriber) -> Subscriber {
    let public_key = subscriber.public_key.or_else(|| list.entries.get(&subscriber.name)?.public_key);
    Subscriber { public_key, ..subscriber }
}

fn list_subscribers(context: &Context, list: &SubscriberList, is_csv: bool) -> Result<()> {
    #[derive(Serialize)]
    struct Row<'a> {
        email: &'a str,
        state: &'static str,
        expiry: String,
    }
    let is_due = |entry: &&SubscriberEntry| !entry.is_removed && is_expiring(entry.expiry);
    if let expiring_count @ 1.. = list.entries.values().filter(is_due).count() {
        let tickets = format_count(expiring_count, "ticket");
        context
            .output
            .print_warning(format_args!("{tickets} expired or expiring within 30 days; renew with --reissue"));
    }
    let rows = list.entries.iter().map(|(email, entry)| Row {
        email,
        state: describe_state(entry.expiry, entry.is_removed.then_some("removed")),
        expiry: format_time(entry.expiry),
    });
    if is_csv {
        let mut writer = csv::Writer::from_writer(std::io::stdout().lock());
        writer.write_record(["email", "state", "expiry"])?;
        for row in rows {
            writer.write_record([&*escape_cell(row.email), row.state, &row.expiry])?;
        }
        return Ok(writer.flush()?);
    }
    let format_rows = std::fmt::from_fn(|formatter| {
        let cells = rows.clone().map(|row| [row.email.to_owned(), row.state.to_owned(), row.expiry]);
        formatter.write_str(&format_table(["EMAIL", "STATE", "EXPIRY"], cells))
    });
    Ok(context.output.print_result(rows.clone().collect::<Vec<_>>(), format_rows)?)
}
