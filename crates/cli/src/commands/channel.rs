//! `channel`: a channel exists for the commands once its subscriber list does, so a mistyped name is an error.

use std::path::{Path, PathBuf};

use anyhow::Result;
use blindrelay_client::store::{ManifestFile, Record, StagedFile, SubscriberList};
use blindrelay_proto::VerifyingKey;
use clap::Subcommand;
use serde_json::json;

use crate::context::{Context, MANIFEST_PATH, load_optional};
use crate::failure::failure;
use crate::input::names::{parse_label, quote_with_suggestion};
use crate::output::format_table;

const LIST_SUFFIX: &str = ".subscribers";

#[derive(Subcommand)]
pub enum ChannelCommand {
    /// Create a channel, with an empty subscriber list in NAME.subscribers
    #[command(after_help = "Examples:
  blindrelay channel create briefing")]
    Create {
        /// The channel's name
        #[arg(value_parser = parse_label)]
        name: String,
        /// The signed manifest, which names the organization
        #[arg(long, value_name = "FILE", default_value = MANIFEST_PATH)]
        manifest: PathBuf,
    },
    /// List the channels in this directory
    #[command(after_help = "Examples:
  blindrelay channel list --json")]
    List,
}

impl ChannelCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Create { name, manifest } => {
                create_channel(ManifestFile::load(manifest)?.organization, &name)?;
                let path = get_list_path(&name);
                let text = format!("Created the channel {name}; its subscriber list is {path:?}.");
                Ok(context.output.print_result(json!({ "channel": name, "path": path.to_string_lossy() }), text)?)
            }
            Self::List => {
                let (mut values, mut rows) = (Vec::new(), Vec::new());
                for name in find_channel_names()? {
                    let count = load_channel(&name, None)?.entries.values().filter(|entry| !entry.is_removed).count();
                    values.push(json!({ "channel": name, "subscriber_count": count }));
                    rows.push([name, count.to_string()]);
                }
                Ok(context.output.print_result(values, format_table(["CHANNEL", "SUBSCRIBERS"], rows))?)
            }
        }
    }
}

/// Writes the empty subscriber list of a new channel.
pub fn create_channel(organization: VerifyingKey, name: &str) -> Result<()> {
    let list = SubscriberList { organization, channel_name: name.to_owned(), entries: Default::default() };
    Ok(StagedFile::with_line(&get_list_path(name), &list.to_text())?.create()?)
}

/// Returns the path of the subscriber list of the channel `name`.
pub fn get_list_path(name: &str) -> PathBuf {
    format!("{name}{LIST_SUFFIX}").into()
}

/// Reads the subscriber list of the channel `name`, and checks that it belongs to `organization` if that is set.
pub fn load_channel(name: &str, organization: Option<&VerifyingKey>) -> Result<SubscriberList> {
    let path = get_list_path(name);
    let Some(list) = load_optional::<SubscriberList>(&path)? else {
        let quoted_name = quote_with_suggestion(name, &find_channel_names()?);
        return Err(failure!(
            UnknownName,
            "unknown channel {quoted_name}: {path:?} does not exist; see `blindrelay channel --help`"
        ));
    };
    if list.channel_name != name {
        return Err(failure!(InvalidInput, "{path:?} is the list of the channel {:?}", list.channel_name));
    }
    if organization.is_some_and(|organization| *organization != list.organization) {
        return Err(failure!(InvalidInput, "{path:?} belongs to another organization"));
    }
    Ok(list)
}

fn find_channel_names() -> Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in Path::new(".").read_dir()? {
        names.extend(entry?.file_name().to_str().and_then(|name| name.strip_suffix(LIST_SUFFIX)).map(str::to_owned));
    }
    names.sort();
    Ok(names)
}
