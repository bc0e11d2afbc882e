//! `subscriber list`.

use std::collections::HashSet;

use anyhow::{Context as _, Result};
use blindrelay_client::admin::{Admin, SubscriberState};
use blindrelay_client::store::{CredentialFile, SubscriberEntry, SubscriberList};
use blindrelay_net::Blocking;
use clap::Args;
use serde::Serialize;

use super::ChannelOptions;
use super::store::{Standing, SubscriberStore, add_spellings, read_standings};
use crate::context::{Context, ExpiryPolicy};
use crate::expiry::{format_time, is_expired, is_expiring};
use crate::failure::failure;
use crate::output::{escape_cell, format_count, format_table};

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
        let get_standing = |entry: &SubscriberEntry| {
            Standing::new(
                if entry.is_removed { SubscriberState::Removed } else { SubscriberState::Active },
                Some(entry),
            )
        };
        return print_list(context, &list, &list.entries.values().map(get_standing).collect::<Vec<_>>(), options.csv);
    }
    let session = context.create_admin(admin_options, ExpiryPolicy::Accept)?;
    let list = SubscriberStore::for_credential(&session.credential, channel).load_list()?;
    let standings = query_roster(context, &session.admin, &list).await;
    let standings = standings.context("the roster did not answer; --offline prints the local list")?;
    print_list(context, &list, &standings, options.csv)
}

/// Returns the standing of each entry of `list`, and warns about subscribers whom it lacks.
async fn query_roster(context: &Context, admin: &Admin, list: &SubscriberList) -> Result<Vec<Standing>> {
    add_spellings(admin, list);
    let names: Vec<_> = list.entries.keys().collect();
    let standings = read_standings(admin, list, &names).await?;
    let mut listed_ids = HashSet::new();
    for name in names {
        listed_ids.extend(admin.list_pseudonyms(name)?);
    }
    let holders = admin.list_holders(list.get_channel()).await?.subscribers;
    let is_unlisted = |(id, state): &&(_, _)| *state == SubscriberState::Active && !listed_ids.contains(id);
    if let count @ 1.. = holders.iter().filter(is_unlisted).count() {
        let subscribers = format_count(count, "more subscriber");
        context.output.print_warning(format_args!("the roster has {subscribers}, whose names are not in this list"));
    }
    Ok(standings)
}

fn print_list(context: &Context, list: &SubscriberList, standings: &[Standing], is_csv: bool) -> Result<()> {
    let entries = || list.iterate_entries().zip(standings.iter().copied());
    let is_due = |((_, entry), standing): &((_, &SubscriberEntry), Standing)| {
        *standing == Standing::Active && entry.expiry.is_some_and(is_expiring)
    };
    if let count @ 1.. = entries().filter(is_due).count() {
        let tickets = format_count(count, "ticket");
        context
            .output
            .print_warning(format_args!("{tickets} expired or expiring within 30 days; renew with --reissue"));
    }
    if let count @ 1.. = standings.iter().filter(|standing| **standing == Standing::RemovalLost).count() {
        let removals = format_count(count, "removal");
        context.output.print_warning(format_args!("the roster has lost {removals}; remove these subscribers again"));
    }
    let create_row = |((email, entry), standing): ((_, &SubscriberEntry), Standing)| {
        let has_expired = standing == Standing::Active && entry.expiry.is_some_and(is_expired);
        let state = if has_expired { "expired" } else { standing.get_label() };
        Row { email: String::as_str(email), state, expiry: entry.expiry.map(format_time).unwrap_or_default() }
    };
    let rows: Vec<_> = entries().map(create_row).collect();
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
