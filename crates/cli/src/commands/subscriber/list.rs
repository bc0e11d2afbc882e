//! `subscriber list`.

use std::collections::HashSet;

use anyhow::{Context as _, Result};
use blindrelay_client::admin::{Admin, Renewal, SubscriberState};
use blindrelay_client::store::{CredentialFile, SubscriberEntry, SubscriberList};
use blindrelay_net::Blocking;
use clap::Args;
use serde::Serialize;

use super::ChannelOptions;
use super::records::{Comparison, SubscriberRecord};
use super::store::{Standing, SubscriberStore, add_spellings};
use super::validity::{EXPIRED, EntryState, TicketChecker, UNVERIFIED, get_migrated_expiry};
use crate::context::{Context, ExpiryPolicy, read_trust};
use crate::expiry::{format_time, is_expired, is_expiring};
use crate::failure::failure;
use crate::output::{escape_cell, format_count, format_table};

const READMISSION_LOST: &str = "readmission-lost";

#[derive(Args)]
pub struct ListOptions {
    /// Print CSV
    #[arg(long)]
    csv: bool,
    /// Print what the local list last recorded, without asking the roster
    #[arg(long)]
    offline: bool,
    #[command(flatten)]
    target: ChannelOptions,
}

#[derive(Serialize)]
struct Row<'a> {
    email: &'a str,
    state: &'static str,
    expiry: String,
}

pub async fn list_subscribers(context: &Context, options: ListOptions) -> Result<()> {
    let ChannelOptions { channel, admin: admin_options } = &options.target;
    if options.offline {
        let credential: CredentialFile = context.load_secret(&admin_options.credential)?;
        if credential.name_key.is_none() {
            return Err(failure!(InvalidInput, "{:?} is not an administrator's credential", admin_options.credential));
        }
        let list = SubscriberStore::for_credential(&credential, channel).load_list()?;
        let trust = read_trust(&admin_options.manifest).ok();
        let checker = TicketChecker { list: &list, trust: trust.as_ref(), gap_serial: list.gap_serial };
        let get_state = |entry: &SubscriberEntry| {
            let state = if entry.is_removed { SubscriberState::Removed } else { SubscriberState::Active };
            checker.get_state(entry, Standing::new(state, Some(entry)), None, Renewal::default())
        };
        return print_list(context, &list, &list.entries.values().map(get_state).collect::<Vec<_>>(), options.csv);
    }
    let session = context.create_admin(admin_options, ExpiryPolicy::Accept)?;
    let store = SubscriberStore::for_credential(&session.credential, channel);
    let list = store.load_list()?;
    store.check_encryption(&session.admin).await?;
    let states = query_roster(context, &session.admin, &list).await;
    let states = states.context("the roster did not answer; --offline prints the local list")?;
    print_list(context, &list, &states, options.csv)
}

/// Returns the state of each entry of `list`, and warns about what the list lacks.
async fn query_roster(context: &Context, admin: &Admin, list: &SubscriberList) -> Result<Vec<EntryState>> {
    add_spellings(admin, list);
    let names: Vec<_> = list.entries.keys().collect();
    let comparison = Comparison::read_records(admin, list, &names).await?;
    let listed_ids: HashSet<_> = comparison.records.iter().flat_map(SubscriberRecord::iterate_ids).collect();
    let holders = admin.list_holders(list.get_channel()).await?.subscribers;
    let is_unlisted = |(id, state): &&(_, _)| *state == SubscriberState::Active && !listed_ids.contains(id);
    if let count @ 1.. = holders.iter().filter(is_unlisted).count() {
        let subscribers = format_count(count, "more subscriber");
        context.output.print_warning(format_args!("the roster has {subscribers}, whose names are not in this list"));
    }
    let lost_ids = comparison.find_lost_ids(admin, list).await?;
    if !lost_ids.is_empty() {
        let removals = format_count(lost_ids.len(), "removal");
        context.output.print_warning(format_args!(
            "the roster lacks {removals} of other names or spellings; run `subscriber sync`"
        ));
    }

    let trust = admin.get_newest_trust();
    let migrated_count =
        list.entries.values().filter_map(get_migrated_expiry).filter(|time| !is_expired(*time)).count();
    if migrated_count > 0 && trust.list_revoked_keys().next().is_some() {
        context.output.print_warning(format_args!(
            "an earlier release recorded {} without the issuer; those of a revoked administrator are void",
            format_count(migrated_count, "ticket")
        ));
    }
    let subscribers: Vec<_> = comparison.records.iter().map(|record| (record.id, record.register)).collect();
    let renewals = admin.read_renewals(list.get_channel(), &subscribers).await?;
    let checker = TicketChecker { list, trust: Some(&trust), gap_serial: comparison.gap_serial };
    let get_state = |((entry, record), renewal): ((_, &SubscriberRecord), _)| {
        let state = checker.get_state(entry, record.standing, Some(record), renewal);
        let is_readmission_lost = record.is_history_lost() && record.standing != Standing::RemovalLost;
        if is_readmission_lost { EntryState { label: READMISSION_LOST, ..state } } else { state }
    };
    Ok(list.entries.values().zip(&comparison.records).zip(renewals).map(get_state).collect())
}

fn print_list(context: &Context, list: &SubscriberList, states: &[EntryState], is_csv: bool) -> Result<()> {
    let holder_labels = [Standing::Active.get_label(), EXPIRED, UNVERIFIED];
    let is_due = |state: &&EntryState| holder_labels.contains(&state.label) && state.expiry.is_some_and(is_expiring);
    if let count @ 1.. = states.iter().filter(is_due).count() {
        let tickets = format_count(count, "ticket");
        context
            .output
            .print_warning(format_args!("{tickets} expired or expiring within 30 days; renew with --reissue"));
    }
    let lost_labels = [Standing::RemovalLost.get_label(), READMISSION_LOST];
    if let count @ 1.. = states.iter().filter(|state| lost_labels.contains(&state.label)).count() {
        let records = format_count(count, "record");
        context.output.print_warning(format_args!(
            "the roster has lost {records}, so removed tickets may play; run `subscriber sync`"
        ));
    }
    let create_row = |((email, _), state): (_, &EntryState)| Row {
        email: String::as_str(email),
        state: state.label,
        expiry: state.expiry.map(format_time).unwrap_or_default(),
    };
    let rows: Vec<_> = list.iterate_entries().zip(states).map(create_row).collect();
    if is_csv {
        let mut writer = csv::Writer::from_writer(Blocking(std::io::stdout().lock()));
        writer.write_record(["email", "state", "expiry"])?;
        for row in rows {
            writer.write_record([&*escape_cell(row.email), row.state, &row.expiry])?;
        }
        return Ok(writer.flush()?);
    }
    let format_rows = std::fmt::from_fn(|formatter| {
        let cells = rows.iter().map(|row| [row.email.to_owned(), row.state.to_owned(), row.expiry.clone()]);
        formatter.write_str(&format_table(["EMAIL", "STATE", "EXPIRY"], cells))
    });
    Ok(context.output.print_result(&rows, format_rows)?)
}
