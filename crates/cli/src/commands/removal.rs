//! `subscriber remove`.

use anyhow::{Context as _, Result};
use blindrelay_client::store::{DirectoryLock, Record, SubscriberList};
use serde_json::json;

use super::channel::{get_list_path, load_channel};
use super::subscriber::{RemoveOptions, check_names_are_listed, load_spreadsheet};
use crate::context::Context;
use crate::output::{format_count, format_table};

/// The number of removals between updates of the progress bar.
const BATCH_SIZE: usize = 32_768;

pub async fn remove_subscribers(context: &Context, options: RemoveOptions) -> Result<()> {
    let mut names = match &options.file {
        Some(path) => {
            let subscribers = load_spreadsheet(path, options.column.as_deref())?.subscribers;
            subscribers.into_iter().map(|subscriber| subscriber.name).collect()
        }
        None => options.emails,
    };
    names.sort();
    names.dedup();

    let channel = &options.target.channel;
    let (admin, credential) = context.create_admin(&options.target.admin)?;
    let _lock = DirectoryLock::acquire(&get_list_path(channel))?;
    let mut list = load_channel(channel, Some(&credential.organization))?;
    if options.dry_run {
        print_dry_run(context, &list, &names)?;
    }
    if !options.include_unknown {
        check_names_are_listed(&list, &names)?;
    }
    if options.dry_run {
        return Ok(());
    }

    // Names that the list shows as removed are sent too: another administrator may have readmitted them.
    let progress = context.output.create_progress_bar("Removing", names.len());
    for batch in names.chunks(BATCH_SIZE) {
        let result = admin.remove_subscribers(list.get_channel(), batch).await;
        result.context("the removal is NOT confirmed, so these subscribers may still watch; run the command again")?;
        progress.inc(batch.len() as u64);
    }
    drop(progress);
    for name in &names {
        list.entries.entry(name.clone()).and_modify(|entry| entry.is_removed = true);
    }
    list.save(get_list_path(channel)).context("the removal is confirmed, but the subscriber list does not show it")?;
    let text =
        format!("Removed {} from {channel}; the roster has confirmed it.", format_count(names.len(), "subscriber"));
    Ok(context.output.print_result(json!({ "removed_count": names.len(), "confirmed": true }), text)?)
}

fn print_dry_run(context: &Context, list: &SubscriberList, names: &[String]) -> Result<()> {
    let get_state = |name: &String| match list.entries.get(name) {
        Some(entry) if entry.is_removed => "removed",
        Some(_) => "subscribed",
        None => "unknown",
    };
    let values: Vec<_> = names.iter().map(|name| json!({ "email": name, "state": get_state(name) })).collect();
    let table = format_table(["EMAIL", "STATE"], names.iter().map(|name| [name.clone(), get_state(name).to_owned()]));
    let text = format!("{table}\nDry run of {}: nobody was removed.", format_count(names.len(), "name"));
    Ok(context.output.print_result(json!({ "dry_run": true, "subscribers": values }), text)?)
}
