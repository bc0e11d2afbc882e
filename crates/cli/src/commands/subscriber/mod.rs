//! `subscriber`: the arguments of the commands that issue tickets and remove subscribers.
//!
//! [`blindrelay_client::admin`] plans and applies each change. These modules add the files, prompts and output.

mod export;
mod import;
pub mod issue;
mod list;
mod list_paths;
mod messages;
mod remove;
pub mod rollback;
pub mod store;
mod sync;

use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::Result;
use blindrelay_client::Admin;
use blindrelay_client::admin::IssueKind;
use blindrelay_client::store::{Record, TicketFile, TicketShortener, format_ticket_link};
use blindrelay_proto::PublicIdentity;
use clap::{Args, Subcommand};
use url::Url;
use zeroize::Zeroizing;

use crate::context::{AdminOptions, Context, block_on};
use crate::expiry::parse_duration;
use crate::input::names::{parse_address, parse_label};
use crate::output::Output;

#[derive(Subcommand)]
pub enum SubscriberCommand {
    /// Issue a ticket to every new subscriber in a spreadsheet's CSV export
    #[command(after_help = "\
The file is UTF-8 and has a column headed \"email\", or one address per line. An optional column headed
\"public key\" holds subscribers' own keys. Subscribers who were removed get no ticket.

Examples:
  blindrelay subscriber import members.csv --channel briefing --output tickets.csv
  blindrelay subscriber import members.csv --channel briefing --output links.csv --link https://watch.example.org/
  blindrelay subscriber import members.csv --channel briefing --output renewed.csv --reissue")]
    Import(import::ImportOptions),
    /// Make the channel match an export: issue tickets to new members, and remove everyone who is absent
    #[command(after_help = "\
The file is as for `subscriber import`. The plan is printed first. Members who were removed earlier are named, and get
a ticket only with --readmit.

Examples:
  blindrelay subscriber sync members.csv --channel briefing --where status=active --dry-run
  blindrelay subscriber sync members.csv --channel briefing --where status=active --output new.csv")]
    Sync(sync::SyncOptions),
    /// Issue a ticket to one subscriber
    #[command(after_help = "Examples:
  blindrelay subscriber add ada@example.org --channel briefing --output ada.ticket
  blindrelay subscriber add eve@example.org --channel briefing --link https://watch.example.org/
  blindrelay subscriber add ben@example.org --channel briefing --public-key \"$(cat ben.pub)\"")]
    Add {
        #[command(flatten)]
        options: SingleTicketOptions,
        /// Issue another ticket to an existing subscriber; earlier tickets stay valid
        #[arg(long)]
        reissue: bool,
    },
    /// List a channel's subscribers, with their state in the roster
    #[command(after_help = "Examples:
  blindrelay subscriber list --channel briefing
  blindrelay subscriber list --channel briefing --csv > subscribers.csv")]
    List(list::ListOptions),
    /// Void all tickets of subscribers; succeeds only once a majority of the roster has stored the removal
    #[command(after_help = "Examples:
  blindrelay subscriber remove ada@example.org --channel briefing
  blindrelay subscriber remove --file lapsed.csv --channel briefing --dry-run")]
    Remove(remove::RemoveOptions),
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
    /// Write each ticket as a link to the web player at URL; the link works as a ticket file too
    #[arg(long, value_name = "URL", value_parser = parse_player_url)]
    pub link: Option<Url>,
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
    #[arg(long, value_name = "KEY", value_parser = PublicIdentity::from_text, conflicts_with = "link")]
    pub public_key: Option<PublicIdentity>,
    #[command(flatten)]
    pub ticket: TicketOptions,
}

impl SubscriberCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Import(options) => block_on(import::import_subscribers(context, options)),
            Self::Sync(options) => block_on(sync::synchronize_subscribers(context, options)),
            Self::Add { options, reissue } => block_on(issue::issue_ticket(
                context,
                options,
                if reissue { IssueKind::Reissue } else { IssueKind::First },
            )),
            Self::Readmit(options) => block_on(issue::issue_ticket(context, options, IssueKind::Readmission)),
            Self::Remove(options) => block_on(remove::remove_subscribers(context, options)),
            Self::List(options) => block_on(list::list_subscribers(context, options)),
        }
    }
}

pub const LONG_LINK_WARNING: &str = "the links are long, because the nodes' manifest does not list this credential; run \
    `manifest sign` and `manifest push`, after `credential create` if it is from before release 0.4.0";

/// How a command writes its tickets.
pub struct TicketFormat<'a> {
    player_url: Option<&'a Url>,
    admin: &'a Admin,
    output: Output,
    /// Set at the first link, because the roster has answered by then.
    shortener: OnceLock<Option<TicketShortener>>,
}

impl TicketFormat<'_> {
    /// Returns the ticket's text, or its link if there is a `player_url`. Browsers send no fragment to a server.
    ///
    /// A ticket for the subscriber's own key does not play in a browser, so it gets no link.
    fn format_ticket(&self, ticket: &TicketFile) -> Zeroizing<String> {
        let Some(url) = self.player_url.filter(|_| ticket.identity.is_some()) else { return ticket.to_text() };
        let shortener = self.shortener.get_or_init(|| {
            let shortener = self.admin.create_shortener();
            if shortener.is_none() {
                self.output.print_warning(LONG_LINK_WARNING);
            }
            shortener
        });
        format_ticket_link(url, ticket, shortener.as_ref())
    }
}

/// Parses the URL of the web player. Whoever can alter that page gets the ticket, so it needs TLS except on loopback.
pub fn parse_player_url(text: &str) -> Result<Url, String> {
    let url = Url::parse(text).map_err(|cause| cause.to_string())?;
    let is_loopback = matches!(url.host_str(), Some("localhost" | "127.0.0.1" | "[::1]"));
    if url.scheme() != "https" && !(url.scheme() == "http" && is_loopback) {
        return Err("the URL must start with https://".to_owned());
    }
    if url.fragment().is_some() { Err("the URL must not contain #".to_owned()) } else { Ok(url) }
}
