//! `channel`: a channel exists for the commands once its subscriber list does, so a mistyped name is an error.

use std::path::{Path, PathBuf};

use anyhow::Result;
use blindrelay_client::store::{CredentialFile, Envelope, ManifestFile, Record, StagedFile, SubscriberList};
use blindrelay_proto::VerifyingKey;
use clap::Subcommand;
use serde_json::json;

use super::subscriber::store::{SubscriberStore, find_channel_names, get_list_path};
use crate::context::{ADMINISTRATOR_KEY_PATH, Context, MANIFEST_PATH};
use crate::input::names::parse_label;
use crate::output::format_table;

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
    /// List the channels in this directory, with the number of subscribers in each local list
    #[command(after_help = "Examples:
  blindrelay channel list --json")]
    List {
        /// The administrator's credential, which decrypts the lists; without the file, no numbers are shown
        #[arg(long, value_name = "FILE", default_value = ADMINISTRATOR_KEY_PATH)]
        credential: PathBuf,
    },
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
            Self::List { credential } => list_channels(context, &credential),
        }
    }
}

/// Writes the subscriber list of a new channel. It is empty, so it needs no encryption yet.
pub fn create_channel(organization: VerifyingKey, name: &str) -> Result<()> {
    let list = SubscriberList::new(organization, name.to_owned());
    let file = StagedFile::with_line(&get_list_path(name), &list.to_text())?;
    file.share_with_directory_group()?;
    Ok(file.create()?)
}

fn list_channels(context: &Context, credential_path: &Path) -> Result<()> {
    let mut credential: Option<CredentialFile> = None;
    let mut values = Vec::new();
    let mut rows = Vec::new();
    for name in find_channel_names()? {
        let path = get_list_path(&name);
        let is_sealed = Envelope::load(&path)?.is_sealed();
        if is_sealed && credential.is_none() && credential_path.exists() {
            credential = Some(context.load_secret(credential_path)?);
        }
        let list = match &credential {
            _ if !is_sealed => Some(SubscriberList::load(&path)?),
            Some(credential) => SubscriberStore::for_credential(credential, &name).load_optional()?,
            None => None,
        };
        let count = list.map(|list| list.entries.values().filter(|entry| !entry.is_removed).count());
        values.push(json!({ "channel": name, "subscriber_count": count }));
        rows.push([name.escape_debug().to_string(), count.map_or_else(|| "-".to_owned(), |count| count.to_string())]);
    }
    Ok(context.output.print_result(values, format_table(["CHANNEL", "SUBSCRIBERS"], rows))?)
}
