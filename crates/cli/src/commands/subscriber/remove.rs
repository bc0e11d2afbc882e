//! `subscriber remove`. It needs only the roster: a list that is locked, unreadable or read-only never prevents it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result};
use blindrelay_client::admin::{Admin, Register, SubscriberState};
use blindrelay_client::names::normalize_subscriber_name;
use blindrelay_client::store::SubscriberList;
use blindrelay_proto::SubscriberId;
use clap::Args;
use serde_json::json;

use super::ChannelOptions;
use super::export::RowOptions;
use super::rollback::restore_lost_registers;
use super::store::{
    Standing, SubscriberStore, add_spellings, create_unknown_channel_error, create_unknown_names_error, read_standings,
};
use crate::context::{Context, ExpiryPolicy};
use crate::input::names::parse_address;
use crate::output::{format_count, format_table};

/// The number of removals between updates of the progress bar. A roster client keeps as many in flight.
const BATCH_SIZE: usize = 131_072;
/// How long a confirmed removal waits to note itself in the list.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
pub const NOT_CONFIRMED: &str =
    "the removal is NOT confirmed, so these subscribers may still watch; run the command again";

#[derive(Args)]
pub struct RemoveOptions {
    /// The subscribers' email addresses
    #[arg(value_name = "EMAIL", value_parser = parse_address, required_unless_present = "file", conflicts_with = "file")]
    emails: Vec<String>,
    /// A CSV export, or a file with one address per line (- for standard input)
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
    #[command(flatten)]
    rows: RowOptions,
    /// Check the names and print them, without removing anyone
    #[arg(long)]
    dry_run: bool,
    /// Also remove names that neither the roster nor this subscriber list has a record of
    #[arg(long)]
    include_unknown: bool,
    #[command(flatten)]
    target: ChannelOptions,
}

pub async fn remove_subscribers(context: &Context, options: RemoveOptions) -> Result<()> {
    let names = match &options.file {
        Some(path) => {
            let members = options.rows.load_removals(context, path)?;
            members.into_iter().map(|member| member.subscriber.name).collect()
        }
        None => options.emails,
    };
    let session = context.create_admin(&options.target.admin, ExpiryPolicy::Accept)?;
    let admin = &session.admin;
    let names = deduplicate_names(admin, names);

    let channel_name = &options.target.channel;
    let store = SubscriberStore::for_credential(&session.credential, channel_name);
    let stored_list = store.load_optional();
    if let Err(error) = &stored_list {
        context.output.print_warning(format_args!("the subscriber list is not used: {error:#}"));
    }
    let is_list_missing = matches!(stored_list, Ok(None));
    let is_list_readable = matches!(stored_list, Ok(Some(_)));
    let list = stored_list.ok().flatten().unwrap_or_else(|| store.create_empty_list());
    add_spellings(admin, &list);

    // Even with `--include-unknown`, a channel without a list needs one known name, since its name may be mistyped.
    let unknown_names = if options.include_unknown && !is_list_missing {
        Vec::new()
    } else {
        find_unknown_names(admin, &list, &names).await.context(NOT_CONFIRMED)?
    };
    if is_list_missing && unknown_names.len() == names.len() {
        return Err(create_unknown_channel_error(channel_name));
    }
    if options.dry_run {
        print_dry_run(context, &names, read_standings(admin, &list, &names).await?)?;
    }
    if !unknown_names.is_empty() && !options.include_unknown {
        return Err(create_unknown_names_error(&list, &unknown_names));
    }
    if options.dry_run {
        return Ok(());
    }

    let removals = remove_names(context, admin, &list, &names, &[]).await?;
    let record_removals = async {
        store.check_encryption(admin).await?;
        store.update_list(LOCK_TIMEOUT, |list| removals.record_in_list(list, !options.include_unknown))
    };
    if (is_list_readable || is_list_missing)
        && let Err(error) = record_removals.await
    {
        context.output.print_warning(format_args!("the local subscriber list does not show the removal: {error:#}"));
    }
    if let Err(error) = restore_lost_registers(context, admin, &list).await {
        context.output.print_warning(format_args!("cannot check that the roster has the earlier removals: {error:#}"));
    }
    session.store_manifest(context);
    let subscribers = format_count(names.len(), "subscriber");
    let text = format!("Removed {subscribers} from {channel_name}; the roster has confirmed it.");
    Ok(context.output.print_result(json!({ "removed_count": names.len(), "confirmed": true }), text)?)
}

/// Returns the first spelling of each of `names`, sorted by canonical name, and reports every spelling to `admin`.
fn deduplicate_names(admin: &Admin, names: Vec<String>) -> Vec<String> {
    let mut first_spellings = BTreeMap::new();
    for name in names {
        let canonical_name = normalize_subscriber_name(&name);
        if name != canonical_name {
            admin.add_spelling(&name);
        }
        first_spellings.entry(canonical_name).or_insert(name);
    }
    first_spellings.into_values().collect()
}

/// Removals that the roster has confirmed.
pub struct Removals<'a> {
    /// Each name with its canonical pseudonym.
    names: Vec<(&'a String, SubscriberId)>,
    registers: BTreeMap<SubscriberId, Register>,
}

impl Removals<'_> {
    /// Records the register of every pseudonym. Only with `adds_names` does a name without an entry get one.
    pub fn record_in_list(&self, list: &mut SubscriberList, adds_names: bool) {
        for (name, id) in &self.names {
            if adds_names && list.find_entry(name).is_none() {
                list.insert_entry(name);
            }
            list.record_register(name, *id, self.registers[id]);
        }
        self.registers.iter().for_each(|(id, register)| list.merge_register(*id, *register));
    }
}

/// Removes `names` and `unnamed_ids` whatever their state, since another administrator may have readmitted them a
/// moment ago.
pub async fn remove_names<'a>(
    context: &Context,
    admin: &Admin,
    list: &SubscriberList,
    names: &'a [String],
    unnamed_ids: &[SubscriberId],
) -> Result<Removals<'a>> {
    let mut removals = Removals { names: Vec::new(), registers: BTreeMap::new() };
    let mut ids = unnamed_ids.to_vec();
    for name in names {
        let pseudonyms = admin.list_pseudonyms(name)?;
        removals.names.push((name, pseudonyms[0]));
        ids.extend(pseudonyms);
    }
    // The removal then exceeds every serial that the list has seen, whatever the roster has lost. The state makes an
    // interruption after this step visible.
    let channel = list.get_channel();
    let announce_removal =
        |id: &SubscriberId| Some((*id, Register { state: SubscriberState::Removing, ..*list.registers.get(id)? }));
    let listed_registers = ids.iter().filter_map(announce_removal).collect();
    admin.restore_registers(channel, list.gap_serial, listed_registers).await.context(NOT_CONFIRMED)?;
    let progress = context.output.create_progress_bar("Removing", ids.len());
    for batch in ids.chunks(BATCH_SIZE) {
        removals.registers.extend(admin.remove_pseudonyms(channel, batch).await.context(NOT_CONFIRMED)?);
        progress.inc(batch.len() as u64);
    }
    Ok(removals)
}

/// Returns those of `names` that neither `list` nor the roster has a record of.
async fn find_unknown_names<'a>(admin: &Admin, list: &SubscriberList, names: &'a [String]) -> Result<Vec<&'a String>> {
    let unlisted_names: Vec<_> = names.iter().filter(|name| list.find_entry(name).is_none()).collect();
    let states = admin.read_states(list.get_channel(), &unlisted_names).await?;
    let is_absent = |(_, state): &(_, SubscriberState)| *state == SubscriberState::Absent;
    Ok(unlisted_names.into_iter().zip(states).filter(is_absent).map(|(name, _)| name).collect())
}

fn print_dry_run(context: &Context, names: &[String], standings: Vec<Standing>) -> Result<()> {
    let get_label = |standing| match standing {
        Standing::New => "unknown",
        Standing::Removed => "removed",
        _ => "subscribed",
    };
    let rows: Vec<_> = names.iter().zip(standings.into_iter().map(get_label)).collect();
    let values: Vec<_> = rows.iter().map(|(name, state)| json!({ "email": name, "state": state })).collect();
    let table =
        format_table(["EMAIL", "STATE"], rows.iter().map(|(name, state)| [name.to_string(), state.to_string()]));
    let text = format!("{table}\nDry run of {}: nobody was removed.", format_count(names.len(), "name"));
    Ok(context.output.print_result(json!({ "dry_run": true, "subscribers": values }), text)?)
}
