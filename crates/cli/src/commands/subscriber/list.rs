//! `subscriber list`.

use anyhow::Result;
use blindrelay_client::admin::{self, EntryState, ListedState, Standing};
use blindrelay_client::store::{CredentialFile, SubscriberList};
use blindrelay_net::Blocking;
use clap::Args;
use serde::Serialize;

use super::ChannelOptions;
use super::messages::convert_error;
use super::store::SubscriberStore;
use crate::context::{Context, ExpiryPolicy, read_trust};
use crate::expiry::{format_time, is_expiring};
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
        let trust = read_trust(&admin_options.manifest).ok();
        return print_list(context, &list, &admin::list_subscribers_offline(&list, trust.as_ref()), options.csv);
    }
    let session = context.create_admin(admin_options, ExpiryPolicy::Accept)?;
    let channel =
        SubscriberStore::for_credential(&session.credential, channel).open_channel(context, &session.admin)?;
    let states = admin::list_subscribers(&channel).await.map_err(|error| convert_error(error, channel.list()))?;
    print_list(context, channel.list(), &states, options.csv)
}

fn print_list(context: &Context, list: &SubscriberList, states: &[EntryState], is_csv: bool) -> Result<()> {
    let holder_states = [ListedState::Standing(Standing::Active), ListedState::Expired, ListedState::Unverified];
    let is_due = |entry: &&EntryState| holder_states.contains(&entry.state) && entry.expiry.is_some_and(is_expiring);
    if let count @ 1.. = states.iter().filter(is_due).count() {
        let tickets = format_count(count, "ticket");
        context
            .output
            .print_warning(format_args!("{tickets} expired or expiring within 30 days; renew with --reissue"));
    }
    let lost_states = [ListedState::Standing(Standing::RemovalLost), ListedState::ReadmissionLost];
    if let count @ 1.. = states.iter().filter(|entry| lost_states.contains(&entry.state)).count() {
        let records = format_count(count, "record");
        context.output.print_warning(format_args!(
            "the roster has lost {records}, so removed tickets may play; run `subscriber sync`"
        ));
    }
    let create_row = |((email, _), entry): (_, &EntryState)| Row {
        email: String::as_str(email),
        state: entry.state.get_label(),
        expiry: entry.expiry.map(format_time).unwrap_or_default(),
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
