//! Issuing tickets, and the commands `subscriber add` and `readmit`.
//!
//! The list records a subscriber as undelivered before the ticket exists, and as delivered once it is written. So the
//! holder of every ticket can be removed by name, and repeating an interrupted command delivers what it did not.

use std::time::Duration;

use anyhow::{Context as _, Result};
use blindrelay_client::admin::Subscriber;
use blindrelay_client::store::{Record, SubscriberList, TicketFile};
use blindrelay_net::job_pool::map_in_parallel;
use blindrelay_proto::UnixTime;
use url::Url;
use zeroize::Zeroizing;

use super::export::TicketTable;
use super::store::{
    Standing, SubscriberStore, add_spellings, create_unknown_channel_error, create_unknown_names_error,
    find_lost_removals, read_standings,
};
use super::{SingleTicketOptions, TicketOptions};
use crate::commands::delivery::SecretDestination;
use crate::context::{AdminSession, Context, ExpiryPolicy};
use crate::failure::failure;
use crate::input::spreadsheet::Member;

/// The number of tickets that are in memory at once.
const BATCH_SIZE: usize = 8192;
/// How long an issue waits for another command's change of the list.
pub const LOCK_TIMEOUT: Duration = Duration::from_secs(30);
const NO_TICKET: &str = "no ticket was issued";

/// Issues tickets for one channel and records them in its subscriber list.
pub struct Issuer {
    pub session: AdminSession,
    pub store: SubscriberStore,
    /// The list as it was when the command started, or an empty one.
    pub list: SubscriberList,
    pub has_list_file: bool,
    pub expiry: UnixTime,
    player_url: Option<Url>,
}

impl Issuer {
    /// Fails if the channel has no list.
    pub fn open(context: &Context, options: &TicketOptions) -> Result<Self> {
        let issuer = Self::open_with_optional_list(context, options)?;
        if !issuer.has_list_file {
            return Err(create_unknown_channel_error(&options.target.channel));
        }
        Ok(issuer)
    }

    pub fn open_with_optional_list(context: &Context, options: &TicketOptions) -> Result<Self> {
        let session = context.create_admin(&options.target.admin, ExpiryPolicy::Refuse)?;
        let store = SubscriberStore::for_credential(&session.credential, &options.target.channel);
        let list = store.load_optional()?;
        list.iter().for_each(|list| add_spellings(&session.admin, list));
        Ok(Self {
            has_list_file: list.is_some(),
            list: list.unwrap_or_else(|| store.create_empty_list()),
            expiry: context.limit_expiry(options.valid_for, &session.credential),
            player_url: options.link.clone(),
            session,
            store,
        })
    }

    pub async fn read_standings(&self, names: &[impl AsRef<str>]) -> Result<Vec<Standing>> {
        read_standings(&self.session.admin, &self.list, names).await.context(NO_TICKET)
    }

    fn record_start(&self, subscribers: &[&Subscriber]) -> Result<()> {
        let change = |list: &mut SubscriberList| {
            for subscriber in subscribers {
                let entry = list.insert_entry(&subscriber.name);
                entry.is_undelivered = true;
                entry.public_key = subscriber.public_key.or(entry.public_key);
            }
        };
        self.store.update_list(LOCK_TIMEOUT, change).context(NO_TICKET)
    }

    fn record_delivery(&self, subscribers: &[&Subscriber]) -> Result<()> {
        let change = |list: &mut SubscriberList| {
            for subscriber in subscribers {
                let entry = list.insert_entry(&subscriber.name);
                entry.expiry = entry.expiry.filter(|_| !entry.is_removed).max(Some(self.expiry));
                entry.is_removed = false;
                entry.is_undelivered = false;
            }
        };
        self.store.update_list(LOCK_TIMEOUT, change).context("the tickets were written, but the list does not show it")
    }

    /// Returns the text of each ticket, or `None` for a subscriber who was removed unless `is_readmission`.
    async fn create_texts(
        &self,
        subscribers: &[&Subscriber],
        is_readmission: bool,
    ) -> Result<Vec<Option<Zeroizing<String>>>> {
        let apply_stored_key = |subscriber: &&Subscriber| Subscriber {
            name: subscriber.name.clone(),
            public_key: subscriber.public_key.or_else(|| self.list.find_entry(&subscriber.name)?.public_key),
        };
        let subscribers: Vec<_> = subscribers.iter().map(apply_stored_key).collect();
        let admin = &self.session.admin;
        let channel = self.list.get_channel();
        let tickets = if is_readmission {
            // Otherwise the tickets from before a lost removal would stay valid.
            let lost_names = find_lost_removals(admin, &self.list, &subscribers).await.context(NO_TICKET)?;
            admin.remove_subscribers(channel, &Vec::from_iter(lost_names)).await.context(NO_TICKET)?;
            let tickets = admin.readmit_subscribers(channel, &subscribers, self.expiry).await;
            tickets.map(|tickets| tickets.into_iter().map(Some).collect())
        } else {
            admin.issue_or_skip(channel, &subscribers, self.expiry).await
        };
        let player_url = self.player_url.as_ref();
        let format_optional =
            |ticket: &Option<TicketFile>| ticket.as_ref().map(|ticket| format_ticket(ticket, player_url));
        Ok(map_in_parallel(&tickets.context(NO_TICKET)?, format_optional))
    }

    /// Writes the tickets of `issued` and `readmitted` to `table`, and commits it. Returns those of `issued` who got
    /// none because another command has just removed them.
    pub async fn write_tickets<'a>(
        &self,
        context: &Context,
        mut table: TicketTable,
        issued: &[&'a Member],
        readmitted: &[&'a Member],
    ) -> Result<Vec<&'a Member>> {
        let subscribers: Vec<_> = issued.iter().chain(readmitted).map(|member| &member.subscriber).collect();
        self.record_start(&subscribers)?;
        let progress = context.output.create_progress_bar("Issuing tickets", subscribers.len());
        let mut delivered = Vec::new();
        let mut skipped = Vec::new();
        for (members, is_readmission) in [(issued, false), (readmitted, true)] {
            for batch in members.chunks(BATCH_SIZE) {
                let subscribers: Vec<_> = batch.iter().map(|member| &member.subscriber).collect();
                let texts = self.create_texts(&subscribers, is_readmission).await?;
                let mut rows = Vec::new();
                for (member, text) in batch.iter().zip(&texts) {
                    match text {
                        Some(text) => rows.push((*member, text.as_str())),
                        None => skipped.push(*member),
                    }
                }
                delivered.extend(rows.iter().map(|(member, _)| &member.subscriber));
                table.append_tickets(rows.into_iter())?;
                progress.inc(batch.len() as u64);
            }
        }
        table.commit()?;
        self.record_delivery(&delivered)?;
        self.session.store_manifest(context);
        Ok(skipped)
    }

    /// Issues one ticket, and passes its text to `deliver`.
    pub async fn deliver_ticket(
        &self,
        context: &Context,
        subscriber: &Subscriber,
        is_readmission: bool,
        deliver: impl FnOnce(Zeroizing<String>) -> Result<()>,
    ) -> Result<()> {
        self.record_start(&[subscriber])?;
        let text = self.create_texts(&[subscriber], is_readmission).await?.pop().flatten();
        deliver(text.ok_or_else(|| create_removed_error(&subscriber.name))?)?;
        self.record_delivery(&[subscriber])?;
        self.session.store_manifest(context);
        Ok(())
    }

    async fn run_single_issue(
        &self,
        context: &Context,
        options: SingleTicketOptions,
        is_readmission: bool,
    ) -> Result<()> {
        let mut destination = SecretDestination::new(options.output)?;
        let subscriber = Subscriber { name: options.email, public_key: options.public_key };
        let deliver = |text| {
            destination.stage(text)?;
            destination.commit(context, "ticket", &subscriber.name, self.expiry)
        };
        self.deliver_ticket(context, &subscriber, is_readmission, deliver).await
    }
}

/// Returns the ticket's text, in the fragment of `player_url` if that is set. Browsers send no fragment to a server.
///
/// A ticket for the subscriber's own key does not play in a browser, so it gets no link.
fn format_ticket(ticket: &TicketFile, player_url: Option<&Url>) -> Zeroizing<String> {
    let text = ticket.to_text();
    match player_url.filter(|_| ticket.identity.is_some()) {
        Some(url) => Zeroizing::new([url.as_str(), "#", &text].concat()),
        None => text,
    }
}

fn create_removed_error(email: &str) -> anyhow::Error {
    failure!(InvalidInput, "{email} was removed; use `blindrelay subscriber readmit`")
}

pub async fn add_subscriber(context: &Context, options: SingleTicketOptions, is_reissue: bool) -> Result<()> {
    let issuer = Issuer::open(context, &options.ticket)?;
    let email = &options.email;
    match issuer.read_standings(&[email]).await?[0] {
        standing if standing.requires_readmission() => Err(create_removed_error(email)),
        Standing::Active if !is_reissue => {
            Err(failure!(InvalidInput, "{email} is already a subscriber; use --reissue for another ticket"))
        }
        _ => issuer.run_single_issue(context, options, false).await,
    }
}

pub async fn readmit_subscriber(context: &Context, options: SingleTicketOptions) -> Result<()> {
    let issuer = Issuer::open(context, &options.ticket)?;
    let email = &options.email;
    match issuer.read_standings(&[email]).await?[0] {
        Standing::New => Err(create_unknown_names_error(&issuer.list, &[email])),
        Standing::Active => {
            Err(failure!(InvalidInput, "{email} is not removed; use `subscriber add --reissue` for another ticket"))
        }
        _ => issuer.run_single_issue(context, options, true).await,
    }
}
