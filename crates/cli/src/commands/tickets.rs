//! `subscriber import`, `add` and `readmit`: the commands that issue tickets.

use anyhow::{Context as _, Result};
use blindrelay_client::admin::{Admin, Subscriber};
use blindrelay_client::store::{DirectoryLock, Record, StagedFile, SubscriberEntry, SubscriberList, TicketFile};
use blindrelay_net::job_pool::map_in_parallel;
use blindrelay_proto::UnixTime;
use serde_json::json;
use zeroize::Zeroizing;

use super::channel::{get_list_path, load_channel};
use super::delivery::SecretDestination;
use super::subscriber::{
    ImportOptions, SingleTicketOptions, TicketOptions, apply_stored_key, check_names_are_listed, load_spreadsheet,
};
use crate::context::{Context, check_absent};
use crate::expiry::format_time;
use crate::failure::failure;
use crate::output::{escape_cell, format_count};

/// The number of tickets that are in memory at once.
const BATCH_SIZE: usize = 8192;

/// Issues tickets for one channel and records them in its subscriber list.
pub struct Issuer {
    admin: Admin,
    list: SubscriberList,
    expiry: UnixTime,
    _lock: DirectoryLock,
}

impl Issuer {
    pub fn open(context: &Context, options: &TicketOptions) -> Result<Self> {
        let (admin, credential) = context.create_admin(&options.target.admin)?;
        let lock = DirectoryLock::acquire(&get_list_path(&options.target.channel))?;
        let list = load_channel(&options.target.channel, Some(&credential.organization))?;
        Ok(Self { admin, list, expiry: context.limit_expiry(options.valid_for, &credential), _lock: lock })
    }

    async fn issue_tickets(&mut self, subscribers: Vec<Subscriber>) -> Result<Vec<TicketFile>> {
        let subscribers: Vec<_> = subscribers.into_iter().map(|entry| apply_stored_key(&self.list, entry)).collect();
        let result = self.admin.issue_tickets(self.list.get_channel(), &subscribers, self.expiry).await;
        let tickets = result.context("no ticket was issued")?;
        for Subscriber { name, public_key } in subscribers {
            let active_entry = self.list.entries.get(&name).filter(|entry| !entry.is_removed);
            let expiry = active_entry.map_or(self.expiry, |entry| entry.expiry.max(self.expiry));
            self.list.entries.insert(name, SubscriberEntry { expiry, is_removed: false, public_key });
        }
        Ok(tickets)
    }

    /// The list is saved before any ticket leaves the process, so that every ticket's holder can be removed by name.
    fn save_list(&self) -> Result<()> {
        Ok(self.list.save(get_list_path(&self.list.channel_name))?)
    }

    /// Issues one ticket and stages it in `destination`.
    pub async fn issue_ticket(&mut self, subscriber: Subscriber, destination: &mut SecretDestination) -> Result<()> {
        destination.stage(self.issue_tickets(vec![subscriber]).await?[0].to_text())?;
        self.save_list()
    }

    async fn deliver_ticket(mut self, context: &Context, options: SingleTicketOptions) -> Result<()> {
        let mut destination = SecretDestination::new(options.output)?;
        let subscriber = Subscriber { name: options.email.clone(), public_key: options.public_key };
        self.issue_ticket(subscriber, &mut destination).await?;
        destination.commit(context, "ticket", &options.email, self.expiry)
    }
}

pub async fn add_subscriber(context: &Context, options: SingleTicketOptions, is_reissue: bool) -> Result<()> {
    let issuer = Issuer::open(context, &options.ticket)?;
    let email = &options.email;
    match issuer.list.entries.get(email) {
        Some(entry) if entry.is_removed => {
            Err(failure!(InvalidInput, "{email} was removed; use `blindrelay subscriber readmit`"))
        }
        Some(_) if !is_reissue => {
            Err(failure!(InvalidInput, "{email} is already a subscriber; use --reissue for another ticket"))
        }
        _ => issuer.deliver_ticket(context, options).await,
    }
}

pub async fn readmit_subscriber(context: &Context, options: SingleTicketOptions) -> Result<()> {
    let issuer = Issuer::open(context, &options.ticket)?;
    let email = &options.email;
    check_names_are_listed(&issuer.list, std::slice::from_ref(email))?;
    if !issuer.list.entries[email].is_removed {
        return Err(failure!(
            InvalidInput,
            "{email} is not removed; use `subscriber add --reissue` for another ticket"
        ));
    }
    issuer.deliver_ticket(context, options).await
}

pub async fn import_subscribers(context: &Context, options: ImportOptions) -> Result<()> {
    let spreadsheet = load_spreadsheet(&options.file, options.column.as_deref())?;
    let mut issuer = Issuer::open(context, &options.ticket)?;
    check_absent(&options.output)?;
    let mut file = StagedFile::with_line(&options.output, "email,ticket")?;

    let (mut existing_count, mut removed_count) = (0, 0);
    let mut subscribers = spreadsheet.subscribers;
    subscribers.retain(|subscriber| {
        let skipped_count = match issuer.list.entries.get(&subscriber.name) {
            Some(entry) if entry.is_removed => &mut removed_count,
            Some(_) if !options.reissue => &mut existing_count,
            _ => return true,
        };
        *skipped_count += 1;
        false
    });

    let progress = context.output.create_progress_bar("Issuing tickets", subscribers.len());
    for batch in subscribers.chunks(BATCH_SIZE) {
        let tickets = issuer.issue_tickets(batch.to_vec()).await?;
        let texts = map_in_parallel(&tickets, TicketFile::to_text);
        file.append(&format_rows(batch, &texts)?)?;
        progress.inc(batch.len() as u64);
    }
    issuer.save_list()?;
    file.create()?;
    drop(progress);

    let (expiry, duplicate_count) = (format_time(issuer.expiry), spreadsheet.duplicate_count);
    let value = json!({
        "issued_count": subscribers.len(),
        "existing_count": existing_count,
        "removed_count": removed_count,
        "duplicate_count": duplicate_count,
        "expiry": expiry,
        "path": options.output,
    });
    let mut text =
        format!("Wrote {} to {:?}, valid until {expiry}.", format_count(subscribers.len(), "ticket"), options.output);
    for (count, noun, hint) in [
        (duplicate_count, "duplicate row", ""),
        (existing_count, "existing subscriber", "; --reissue includes them"),
        (removed_count, "removed subscriber", "; `subscriber readmit` admits one again"),
    ] {
        if count > 0 {
            text += &format!("\nSkipped {}{hint}.", format_count(count, noun));
        }
    }
    Ok(context.output.print_result(value, text)?)
}

fn format_rows(subscribers: &[Subscriber], tickets: &[Zeroizing<String>]) -> Result<Zeroizing<Vec<u8>>> {
    let rows = subscribers.iter().zip(tickets);
    // An address has no quote to double, so a row adds at most a separator, an apostrophe and a terminator.
    let capacity = rows.clone().map(|(subscriber, ticket)| subscriber.name.len() + ticket.len() + 3).sum();
    let mut bytes = Zeroizing::new(Vec::with_capacity(capacity));
    let mut writer = csv::Writer::from_writer(&mut *bytes);
    for (subscriber, ticket) in rows {
        writer.write_record([&*escape_cell(&subscriber.name), ticket])?;
    }
    writer.flush()?;
    drop(writer);
    Ok(bytes)
}
