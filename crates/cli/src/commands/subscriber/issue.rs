//! Issuing tickets, and the commands `subscriber add` and `readmit`.
//!
//! The list records a subscriber as undelivered before the ticket exists, and as delivered once it is written. So the
//! holder of every ticket can be removed by name, and repeating an interrupted command delivers what it did not.
//! The list also bounds a ticket's serial before the ticket is written, so a removal voids it whatever the roster loses.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context as _, Result};
use blindrelay_client::admin::{IssuedTickets, Register, Subscriber, SubscriberState, SuspensionState};
use blindrelay_client::store::{Record, SubscriberList, TicketFile};
use blindrelay_net::job_pool::map_in_parallel;
use blindrelay_proto::{PublicIdentity, Serial, SubscriberId, UnixTime, VerifyingKey};
use url::Url;
use zeroize::Zeroizing;

use super::export::TicketTable;
use super::records::{Comparison, Repair, SubscriberRecord};
use super::remove::remove_names;
use super::rollback::restore_lost_registers;
use super::store::{
    Standing, SubscriberStore, add_spellings, create_unknown_channel_error, create_unknown_names_error, read_standings,
};
use super::validity::are_all_tickets_known;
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

/// What the list records about a ticket once it is written.
struct Delivery<'a> {
    name: &'a str,
    id: SubscriberId,
    /// The register that the issue wrote.
    register: Register,
    serial: Serial,
    gap_serial: Serial,
    public_key: Option<PublicIdentity>,
    /// Whether the issue was a readmission that lifted a suspension.
    has_lifted_suspension: bool,
    /// Whether an earlier issue since the last removal is recorded, even an interrupted one.
    has_earlier_issue: bool,
    /// The subscriber's serial in [`IssuedTickets::renewals`], if there is one.
    renewal_serial: Option<Serial>,
}

impl Delivery<'_> {
    /// Makes every later removal with `list` reach `serial`.
    fn record_serial(&self, list: &mut SubscriberList) {
        list.gap_serial = list.gap_serial.max(self.gap_serial);
        list.record_register(self.name, self.id, self.register);
    }
}

/// Issues tickets for one channel and records them in its subscriber list.
pub struct Issuer {
    pub session: AdminSession,
    pub store: SubscriberStore,
    /// The list as it was when the command started, or an empty one.
    pub list: SubscriberList,
    pub has_list_file: bool,
    pub expiry: UnixTime,
    player_url: Option<Url>,
    /// The highest gap serial that [`record_serials`](Self::record_serials) has stored.
    recorded_gap_serial: Cell<Serial>,
}

impl Issuer {
    /// Fails if the channel has no list, or one that anyone could have written.
    pub async fn open(context: &Context, options: &TicketOptions) -> Result<Self> {
        let issuer = Self::open_with_optional_list(context, options)?;
        if !issuer.has_list_file {
            return Err(create_unknown_channel_error(&options.target.channel));
        }
        issuer.store.check_encryption(&issuer.session.admin).await?;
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
            recorded_gap_serial: Cell::default(),
            session,
            store,
        })
    }

    pub async fn read_standings(&self, names: &[impl AsRef<str>]) -> Result<Vec<Standing>> {
        read_standings(&self.session.admin, &self.list, names).await.context(NO_TICKET)
    }

    fn get_signing_key(&self) -> VerifyingKey {
        self.session.credential.credential().identity.signing
    }

    fn record_start(&self, subscribers: &[&Subscriber]) -> Result<()> {
        let change = |list: &mut SubscriberList| {
            list.insert_issuer(self.get_signing_key());
            for subscriber in subscribers {
                let entry = list.insert_entry(&subscriber.name);
                entry.is_undelivered = true;
                entry.public_key = subscriber.public_key.or(entry.public_key);
            }
        };
        self.store.reserve_deliveries(LOCK_TIMEOUT, change).context(NO_TICKET)
    }

    /// Records those serials of `deliveries` that exceed the list's bound.
    fn record_serials<'a>(&self, deliveries: impl Iterator<Item = &'a Delivery<'a>>) -> Result<()> {
        let gap_serial = self.list.gap_serial.max(self.recorded_gap_serial.get());
        let get_bound = |id| self.list.get_register(id).get_next_serial().max(gap_serial);
        let unbounded: Vec<_> = deliveries.filter(|delivery| delivery.serial > get_bound(&delivery.id)).collect();
        let Some(new_gap_serial) = unbounded.iter().map(|delivery| delivery.gap_serial).max() else { return Ok(()) };
        let change = |list: &mut SubscriberList| unbounded.iter().for_each(|delivery| delivery.record_serial(list));
        self.store.reserve_deliveries(LOCK_TIMEOUT, change).context(NO_TICKET)?;
        self.recorded_gap_serial.set(gap_serial.max(new_gap_serial));
        Ok(())
    }

    fn record_delivery(&self, deliveries: &[Delivery<'_>]) -> Result<()> {
        let change = |list: &mut SubscriberList| {
            let issuer_index = list.insert_issuer(self.get_signing_key());
            for delivery in deliveries {
                delivery.record_serial(list);
                if delivery.has_lifted_suspension {
                    let suspension_key = delivery.id.get_suspension_key(delivery.register.get_next_serial());
                    list.merge_register(suspension_key, SuspensionState::Lifted.to_register());
                }
                let revoked_serial = list.get_register(&delivery.id).revoked_serial;
                let entry = list.insert_entry(delivery.name);
                entry.is_undelivered = false;
                // Another command has removed the subscriber since the issue.
                if delivery.serial <= revoked_serial {
                    continue;
                }
                entry.has_unlisted_ticket |=
                    delivery.has_earlier_issue && !are_all_tickets_known(entry, revoked_serial, delivery.gap_serial);
                entry.record_ticket(delivery.serial, self.expiry, issuer_index);
                entry.public_key = delivery.public_key;
            }
        };
        self.store.update_list(LOCK_TIMEOUT, change).context("the tickets were written, but the list does not show it")
    }

    /// Records `deliveries` in the list, and then in the roster. The tickets are valid without the latter.
    async fn confirm_deliveries(&self, context: &Context, deliveries: &[Delivery<'_>]) -> Result<()> {
        self.record_delivery(deliveries)?;
        let renewals: Vec<_> =
            deliveries.iter().filter_map(|delivery| Some((delivery.id, delivery.renewal_serial?))).collect();
        if let Err(cause) = self.session.admin.confirm_renewals(self.list.get_channel(), &renewals, self.expiry).await {
            context.output.print_warning(format_args!(
                "the tickets were written, but other directories may list their holders as unverified: {cause}"
            ));
        }
        self.session.store_manifest(context);
        Ok(())
    }

    /// Returns the subscriber's own key from the list, unless a removal has voided the tickets for it: the key may have
    /// been the reason.
    fn find_stored_key(&self, name: &str, record: &SubscriberRecord) -> Option<PublicIdentity> {
        let entry = self.list.find_entry(name).filter(|entry| !entry.is_removed)?;
        // An entry of an earlier format has no serial, so any removal may have followed its ticket.
        let max_serial = entry.tickets.iter().map(|ticket| ticket.serial).max();
        let may_be_void =
            max_serial.map_or(record.has_revoked_serial(), |serial| serial <= record.register.revoked_serial);
        entry.public_key.filter(|_| !may_be_void)
    }

    /// Gives the roster what it has lost about `subscribers`, and returns their records.
    async fn repair_records(
        &self,
        context: &Context,
        subscribers: &[&Subscriber],
        is_readmission: bool,
    ) -> Result<Comparison> {
        let admin = &self.session.admin;
        let comparison = Comparison::read_records(admin, &self.list, subscribers).await?;
        comparison.restore_registers(admin, &self.list).await?;
        // Otherwise the tickets from before a lost or interrupted removal would stay valid.
        let is_lost = |(_, record): &(_, &SubscriberRecord)| {
            let is_interrupted = record.register.state == SubscriberState::Removing;
            // A list records a readmission only under a revoked serial of the canonical ID.
            let lacks_serial = record.standing.requires_readmission() && record.register.revoked_serial == Serial(0);
            is_readmission
                && (is_interrupted
                    || lacks_serial
                    || record.standing == Standing::RemovalLost
                    || record.repair == Repair::Removal)
        };
        let lost = subscribers.iter().zip(&comparison.records).filter(is_lost);
        let lost_names: Vec<_> = lost.map(|(subscriber, _)| subscriber.name.clone()).collect();
        if lost_names.is_empty() {
            return Ok(comparison);
        }
        remove_names(context, admin, &self.list, &lost_names, &[]).await?;
        Comparison::read_records(admin, &self.list, subscribers).await
    }

    /// Returns the text and record of each ticket, or `None` for a subscriber who was removed unless `is_readmission`.
    async fn create_texts<'a>(
        &self,
        context: &Context,
        subscribers: &[&'a Subscriber],
        is_readmission: bool,
    ) -> Result<Vec<Option<(Zeroizing<String>, Delivery<'a>)>>> {
        let Comparison { records, gap_serial, .. } =
            self.repair_records(context, subscribers, is_readmission).await.context(NO_TICKET)?;
        let apply_stored_key = |(subscriber, record): (&&Subscriber, _)| {
            let stored_key = self.find_stored_key(&subscriber.name, record).filter(|_| !is_readmission);
            let (name, public_key) = (subscriber.name.clone(), subscriber.public_key.or(stored_key));
            if public_key.is_none() && self.list.find_entry(&name).is_some_and(|entry| entry.public_key.is_some()) {
                context.output.print_warning(format_args!(
                    "{name} was removed once, so the ticket is not for the listed public key; pass the key to keep it"
                ));
            }
            Subscriber { name, public_key }
        };
        let requests: Vec<_> = subscribers.iter().zip(&records).map(apply_stored_key).collect();
        let admin = &self.session.admin;
        let channel = self.list.get_channel();
        let IssuedTickets { tickets, registers, gap_serial: issue_gap_serial, renewals, recorded_ids } =
            admin.create_tickets(channel, &requests, self.expiry, is_readmission).await.context(NO_TICKET)?;
        let renewal_serials = BTreeMap::from_iter(renewals);
        let player_url = self.player_url.as_ref();
        let format_optional =
            |ticket: &Option<TicketFile>| ticket.as_ref().map(|ticket| format_ticket(ticket, player_url));
        let add_delivery = |(index, text): (usize, Option<_>)| {
            let (file, record) = (tickets[index].as_ref()?, &records[index]);
            let renewal_serial = renewal_serials.get(&record.id).copied();
            let is_renewal = record.standing == Standing::Active;
            let suspension_key = record.id.get_suspension_key(record.register.get_next_serial());
            let has_suspension = record.has_suspension || self.list.registers.contains_key(&suspension_key);
            let delivery = Delivery {
                name: &subscribers[index].name,
                id: record.id,
                register: registers[&record.id],
                serial: file.ticket.get_unverified().serial,
                gap_serial: gap_serial.max(issue_gap_serial),
                public_key: requests[index].public_key,
                has_lifted_suspension: is_readmission && has_suspension,
                has_earlier_issue: is_renewal
                    || (recorded_ids.contains(&record.id) && !record.standing.requires_readmission()),
                renewal_serial,
            };
            Some((text?, delivery))
        };
        let texts: Vec<_> =
            map_in_parallel(&tickets, format_optional).into_iter().enumerate().map(add_delivery).collect();
        self.record_serials(texts.iter().flatten().map(|(_, delivery)| delivery))?;
        Ok(texts)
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
        restore_lost_registers(context, &self.session.admin, &self.list).await.context(NO_TICKET)?;
        let progress = context.output.create_progress_bar("Issuing tickets", subscribers.len());
        let mut delivered = Vec::new();
        let mut skipped = Vec::new();
        for (members, is_readmission) in [(issued, false), (readmitted, true)] {
            for batch in members.chunks(BATCH_SIZE) {
                let subscribers: Vec<_> = batch.iter().map(|member| &member.subscriber).collect();
                let texts = self.create_texts(context, &subscribers, is_readmission).await?;
                let mut rows = Vec::new();
                for (member, text) in batch.iter().zip(&texts) {
                    match text {
                        Some((text, _)) => rows.push((*member, text.as_str())),
                        None => skipped.push(*member),
                    }
                }
                table.append_tickets(rows.into_iter())?;
                delivered.extend(texts.into_iter().flatten().map(|(_, delivery)| delivery));
                progress.inc(batch.len() as u64);
            }
        }
        table.commit()?;
        self.confirm_deliveries(context, &delivered).await?;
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
        restore_lost_registers(context, &self.session.admin, &self.list).await.context(NO_TICKET)?;
        let ticket = self.create_texts(context, &[subscriber], is_readmission).await?.pop().flatten();
        let (text, delivery) = ticket.ok_or_else(|| create_removed_error(&subscriber.name))?;
        if self.player_url.is_some() && delivery.public_key.is_some() {
            context.output.print_warning("the ticket is for the subscriber's own key, so it is not a link");
        }
        deliver(text)?;
        self.confirm_deliveries(context, &[delivery]).await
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
    let issuer = Issuer::open(context, &options.ticket).await?;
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
    let issuer = Issuer::open(context, &options.ticket).await?;
    let email = &options.email;
    match issuer.read_standings(&[email]).await?[0] {
        Standing::New => Err(create_unknown_names_error(&issuer.list, &[email])),
        Standing::Active => {
            Err(failure!(InvalidInput, "{email} is not removed; use `subscriber add --reissue` for another ticket"))
        }
        _ => issuer.run_single_issue(context, options, true).await,
    }
}
