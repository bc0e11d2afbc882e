//! `invite`: a reporter's invites to sources.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use blindrelay_client::store::{self, CredentialFile, DirectoryLock, FileError, InviteList, Record, StagedFile};
use blindrelay_proto::{Entropy, Trust, UnixTime};
use clap::{Args, Subcommand};
use serde_json::json;

use super::delivery::SecretDestination;
use crate::context::{Context, MANIFEST_PATH, load_optional};
use crate::expiry::{describe_state, format_time, parse_duration};
use crate::failure::failure;
use crate::input::names::{parse_label, quote_with_suggestion};
use crate::output::format_table;

/// The option that selects a reporter.
#[derive(Args)]
pub struct ReporterOptions {
    /// The reporter's credential; the invites are kept beside it, with the extension .invites
    #[arg(long, value_name = "FILE", default_value = "reporter.key")]
    pub credential: PathBuf,
}

#[derive(Subcommand)]
pub enum InviteCommand {
    /// Create a one-line invite with which a source can call
    #[command(after_help = "Examples:
  blindrelay invite create source-1
  blindrelay invite create source-2 --valid-for 12h --output source-2.invite")]
    Create {
        /// A name for the invite, which stays on this machine
        #[arg(value_parser = parse_label)]
        name: String,
        /// How long the invite is valid
        #[arg(long, value_name = "DURATION", default_value = "90d", value_parser = parse_duration)]
        valid_for: Duration,
        /// Write the invite to FILE instead of standard output
        #[arg(long, short, value_name = "FILE")]
        output: Option<PathBuf>,
        /// The signed manifest
        #[arg(long, value_name = "FILE", default_value = MANIFEST_PATH)]
        manifest: PathBuf,
        #[command(flatten)]
        reporter: ReporterOptions,
    },
    /// List the invites that have not been revoked
    #[command(after_help = "Examples:
  blindrelay invite list")]
    List(ReporterOptions),
    /// Revoke an invite; a running listener ends its call and refuses it from then on
    #[command(after_help = "Examples:
  blindrelay invite revoke source-1")]
    Revoke {
        /// The invite's name
        #[arg(value_parser = parse_label)]
        name: String,
        #[command(flatten)]
        reporter: ReporterOptions,
    },
}

impl InviteCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Create { name, valid_for, output, manifest, reporter } => {
                let (credential, trust) = context.load_credential(&reporter.credential, &manifest, "reporter")?;
                let mut destination = SecretDestination::new(output)?;
                let expiry = context.limit_expiry(valid_for, &credential);
                create_invite(&reporter.credential, &credential, &trust, &name, expiry, &mut destination)?;
                destination.commit(context, "invite", &name, expiry)
            }
            Self::List(reporter) => {
                let (mut values, mut rows) = (Vec::new(), Vec::new());
                for (name, entry) in load_invites(&reporter.credential)?.entries {
                    let (state, expiry) = (describe_state(entry.expiry, None), format_time(entry.expiry));
                    values.push(json!({ "name": name, "state": state, "expiry": expiry }));
                    rows.push([name, state.to_owned(), expiry]);
                }
                Ok(context.output.print_result(values, format_table(["NAME", "STATE", "EXPIRY"], rows))?)
            }
            Self::Revoke { name, reporter } => {
                let _lock = DirectoryLock::acquire(&reporter.credential)?;
                let mut list = load_invites(&reporter.credential)?;
                if list.entries.remove(&name).is_none() {
                    let quoted_name = quote_with_suggestion(&name, list.entries.keys());
                    return Err(failure!(UnknownName, "unknown invite {quoted_name}; nothing was revoked"));
                }
                list.save(get_invites_path(&reporter.credential))?;
                Ok(context.output.print_result(json!({ "revoked": name }), format!("Revoked the invite {name}."))?)
            }
        }
    }
}

/// Adds an invite to the list beside `credential_path`, and stages its text in `destination`.
pub fn create_invite(
    credential_path: &Path,
    credential: &CredentialFile,
    trust: &Trust,
    name: &str,
    expiry: UnixTime,
    destination: &mut SecretDestination,
) -> Result<()> {
    let _lock = DirectoryLock::acquire(credential_path)?;
    let mut list = load_invites(credential_path)?;
    let (invite, entry) = store::create_invite(&credential.signer, trust, expiry, &mut Entropy::from_system());
    if list.entries.insert(name.to_owned(), entry).is_some() {
        return Err(failure!(InvalidInput, "an invite named {name:?} exists; revoke it or choose another name"));
    }
    destination.stage(invite.to_text())?;
    Ok(StagedFile::with_line(&get_invites_path(credential_path), &list.to_text())?.replace()?)
}

/// Reads the invites of the reporter whose credential is at `credential_path`.
pub fn load_invites(credential_path: &Path) -> Result<InviteList> {
    credential_path.metadata().map_err(|cause| FileError::Read { path: credential_path.to_owned(), cause })?;
    Ok(load_optional(&get_invites_path(credential_path))?.unwrap_or_default())
}

fn get_invites_path(credential_path: &Path) -> PathBuf {
    credential_path.with_extension("invites")
}
