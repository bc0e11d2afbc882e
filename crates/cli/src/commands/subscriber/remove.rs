//! `subscriber remove`.

use std::path::PathBuf;

use anyhow::Result;
use blindrelay_client::admin::{Standing, apply_removal, plan_removal};
use clap::Args;
use serde_json::json;

use super::ChannelOptions;
use super::export::RowOptions;
use super::messages::convert_error;
use super::store::SubscriberStore;
use crate::context::{Context, ExpiryPolicy};
use crate::input::names::parse_address;
use crate::input::spreadsheet::Spreadsheet;
use crate::output::{format_count, format_table};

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
    let (names, kept_names) = match &options.file {
        Some(path) => {
            let Spreadsheet { members, partly_selected_names, .. } = options.rows.load_removals(context, path)?;
            (members.into_iter().map(|member| member.subscriber.name).collect(), partly_selected_names)
        }
        None => (options.emails, Vec::new()),
    };
    for name in &kept_names {
        context.output.print_warning(format_args!(
            "{name} is NOT removed, because --where does not select all of that subscriber's rows"
        ));
    }
    let session = context.create_admin(&options.target.admin, ExpiryPolicy::Accept)?;
    let channel_name = &options.target.channel;
    let channel =
        SubscriberStore::for_credential(&session.credential, channel_name).open_for_removal(context, &session.admin);
    let explain_error = |error| convert_error(error, channel.list());
    let plan = plan_removal(&channel, names, options.include_unknown).await.map_err(explain_error)?;
    let names = plan.names();
    if options.dry_run {
        print_dry_run(context, names, channel.read_standings(names).await.map_err(explain_error)?)?;
        return plan.check_names().map_err(explain_error);
    }
    if let Err(error) = apply_removal(&channel, &plan).await {
        session.describe_pending_roster_change().await.inspect(|cause| context.output.print_warning(cause));
        return Err(explain_error(error));
    }
    session.store_manifest(context);
    let subscribers = format_count(names.len(), "subscriber");
    let text = format!("Removed {subscribers} from {channel_name}; the roster has confirmed it.");
    Ok(context
        .output
        .print_result(json!({ "removed_count": names.len(), "kept": kept_names, "confirmed": true }), text)?)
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
