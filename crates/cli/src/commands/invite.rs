//! `invite`: a reporter's invites to sources.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use blindrelay_client::store::format_invite_link;
use blindrelay_client::store::{self, CredentialFile, InviteStatus, Record};
use blindrelay_proto::{Entropy, Trust, UnixTime};
use clap::{Args, Subcommand};
use serde_json::json;
use url::Url;

use super::companion::find_companion_list;
use super::delivery::SecretDestination;
use super::invite_store::InviteStore;
use super::subscriber::parse_player_url;
use crate::context::{Context, MANIFEST_PATH, read_trust, renew_expired_trust};
use crate::expiry::{describe_state, format_time, parse_duration};
use crate::failure::failure;
use crate::input::names::{parse_label, quote_with_suggestion};
use crate::output::{format_count, format_table};

/// The option that selects a reporter.
#[derive(Args)]
pub struct ReporterOptions {
    /// The reporter's credential
    #[arg(long, value_name = "FILE", default_value = "reporter.key")]
    pub credential: PathBuf,
    /// The list of invites [default: beside the credential, with the extension .invites]
    #[arg(long, value_name = "FILE")]
    pub invites: Option<PathBuf>,
}

/// A reporter's files.
pub struct Reporter {
    pub credential: CredentialFile,
    pub trust: Trust,
    pub invites: InviteStore,
}

impl Reporter {
    /// Warns if no relay is in `zone`. Calls then work as without a zone.
    pub fn warn_of_unknown_zone(&self, context: &Context, zone: Option<&str>) {
        let zones = self.trust.manifest().into_iter().flat_map(|manifest| &manifest.relays).map(|relay| &relay.zone);
        if let Some(zone) = zone.filter(|zone| zones.clone().all(|listed_zone| listed_zone != zone)) {
            let quoted_zone = quote_with_suggestion(zone, zones.filter(|zone| !zone.is_empty()));
            context.output.print_warning(format_args!("the manifest has no relay in the zone {quoted_zone}"));
        }
    }
}

impl ReporterOptions {
    /// Reads the credential, and verifies it with the manifest at `manifest_path`. It contacts no node, since only
    /// `call listen` has the interface and the relay budget that protect the reporter's address.
    pub fn open_reporter(&self, context: &Context, manifest_path: &Path) -> Result<Reporter> {
        let trust = renew_expired_trust(read_trust(manifest_path)?, manifest_path, |_| {
            Err(failure!(
                Expired,
                "the manifest {manifest_path:?} has expired; run `blindrelay call listen`, which fetches and stores a \
                 newer one, or copy one from the operator"
            ))
        })?;
        let file = context.load_secret(&self.credential)?;
        let credential = context.verify_credential(file, &self.credential, &trust, manifest_path, &["reporter"])?;
        Ok(Reporter { invites: self.create_store(&credential)?, credential, trust })
    }

    /// Opens the list without a manifest, so that an invite can be revoked whatever has expired.
    fn open_store(&self, context: &Context) -> Result<InviteStore> {
        self.create_store(&context.load_secret(&self.credential)?)
    }

    pub fn create_store(&self, credential: &CredentialFile) -> Result<InviteStore> {
        let path = find_companion_list(&self.credential, "invites", self.invites.as_deref())?;
        InviteStore::new(&path, credential, &self.credential)
    }
}

#[derive(Subcommand)]
pub enum InviteCommand {
    /// Create a one-line invite with which a source can call
    #[command(after_help = "Examples:
  blindrelay invite create source-1
  blindrelay invite create source-2 --valid-for 12h --output source-2.invite
  blindrelay invite create source-3 --link https://call.example.org/")]
    Create {
        /// A name for the invite, which stays on this machine
        #[arg(value_parser = parse_label)]
        name: String,
        /// How long the invite is valid
        #[arg(long, value_name = "DURATION", default_value = "90d", value_parser = parse_duration)]
        valid_for: Duration,
        /// Make the source call through a relay of this zone, which must be that of `call listen`
        #[arg(long, value_parser = parse_label)]
        zone: Option<String>,
        /// Write the invite as a link to the call page at URL; the link works as an invite file too
        #[arg(long, value_name = "URL", value_parser = parse_player_url)]
        link: Option<Url>,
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
    List {
        /// The signed manifest, which may revoke the reporter's credential
        #[arg(long, value_name = "FILE", default_value = MANIFEST_PATH)]
        manifest: PathBuf,
        #[command(flatten)]
        reporter: ReporterOptions,
    },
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
    /// Accept invites again after a restore, a copy or an upgrade; first repeat any revocation that `invite list` lacks
    #[command(after_help = "Examples:
  blindrelay invite confirm source-1
  blindrelay invite confirm --all")]
    Confirm {
        /// The names of invites that were never revoked
        #[arg(value_name = "NAME", value_parser = parse_label, required_unless_present = "all")]
        names: Vec<String>,
        /// Confirm every unconfirmed invite
        #[arg(long, conflicts_with = "names")]
        all: bool,
        #[command(flatten)]
        reporter: ReporterOptions,
    },
}

impl InviteCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Create { name, valid_for, zone, link, output, manifest, reporter } => {
                let reporter = reporter.open_reporter(context, &manifest)?;
                reporter.warn_of_unknown_zone(context, zone.as_deref());
                let mut destination = SecretDestination::new(output)?;
                let expiry = context.limit_expiry(valid_for, &reporter.credential);
                create_invite(&reporter, &name, zone.as_deref(), link.as_ref(), expiry, &mut destination)?;
                destination.commit(context, "invite", &name, expiry)
            }
            Self::List { manifest, reporter } => list_invites(context, &reporter, &manifest),
            Self::Revoke { name, reporter } => {
                let store = reporter.open_store(context)?;
                store.update_list(|list| match list.entries.remove(&name) {
                    Some(entry) => store.record_revocation(&entry),
                    None => {
                        let quoted_name = quote_with_suggestion(&name, list.entries.keys());
                        Err(failure!(UnknownName, "unknown invite {quoted_name}; nothing was revoked"))
                    }
                })?;
                Ok(context.output.print_result(json!({ "revoked": name }), format!("Revoked the invite {name}."))?)
            }
            Self::Confirm { names, all, reporter } => {
                let confirmed = confirm_invites(&reporter.open_store(context)?, (!all).then_some(&names))?;
                let text = format!("Confirmed {}.", format_count(confirmed.len(), "invite"));
                Ok(context.output.print_result(json!({ "confirmed": confirmed }), text)?)
            }
        }
    }
}

fn list_invites(context: &Context, reporter: &ReporterOptions, manifest_path: &Path) -> Result<()> {
    let credential: CredentialFile = context.load_secret(&reporter.credential)?;
    let store = reporter.create_store(&credential)?;
    store.load_list()?.1.into_iter().for_each(|warning| context.output.print_warning(warning));
    // The names are needed to revoke an invite, which works without a manifest.
    let trust = manifest_path.exists().then(|| read_trust(manifest_path)).transpose().unwrap_or_else(|cause| {
        context.output.print_warning(format_args!("{cause:#}; the credential may be revoked"));
        None
    });
    let is_revoked = trust.is_some_and(|trust| trust.is_revoked(&credential.credential().identity.signing));
    let (mut values, mut rows) = (Vec::new(), Vec::new());
    for (name, entry, status) in store.load_invites()? {
        let state = match status {
            InviteStatus::Foreign => "other-credential",
            _ if is_revoked => "issuer-revoked",
            InviteStatus::Unconfirmed => "unconfirmed",
            _ => describe_state(entry.expiry, None),
        };
        let expiry = format_time(entry.expiry);
        values.push(json!({ "name": name, "state": state, "expiry": expiry }));
        rows.push([name, state.to_owned(), expiry]);
    }
    Ok(context.output.print_result(values, format_table(["NAME", "STATE", "EXPIRY"], rows))?)
}

/// Confirms the unconfirmed invites among `names`, or all of them, and returns their names.
fn confirm_invites(store: &InviteStore, names: Option<&[String]>) -> Result<Vec<String>> {
    // A concurrent revocation has its own record, which takes precedence.
    let invites = store.load_invites()?;
    for name in names.into_iter().flatten() {
        match invites.iter().find(|(listed_name, ..)| listed_name == name) {
            None => {
                let quoted_name = quote_with_suggestion(name, invites.iter().map(|(name, ..)| name));
                return Err(failure!(UnknownName, "unknown invite {quoted_name}; nothing was confirmed"));
            }
            Some((.., InviteStatus::Foreign)) => {
                return Err(failure!(
                    InvalidInput,
                    "another credential has issued {name:?}; revoke it and create a new one"
                ));
            }
            Some(_) => {}
        }
    }
    let mut confirmed = Vec::new();
    for (name, entry, status) in &invites {
        if *status == InviteStatus::Unconfirmed && names.is_none_or(|names| names.contains(name)) {
            store.record_confirmation(name, entry)?;
            confirmed.push(name.clone());
        }
    }
    Ok(confirmed)
}

/// Adds an invite to the list of `reporter`, and stages its text in `destination`.
pub fn create_invite(
    reporter: &Reporter,
    name: &str,
    zone: Option<&str>,
    page_url: Option<&Url>,
    expiry: UnixTime,
    destination: &mut SecretDestination,
) -> Result<()> {
    let signer = &reporter.credential.signer;
    let (invite, entry) =
        store::create_invite_in_zone(signer, &reporter.trust, zone, expiry, &mut Entropy::from_system());
    destination.stage(page_url.map_or_else(|| invite.to_text(), |url| format_invite_link(url, &invite)))?;
    reporter.invites.update_list(|list| match list.entries.insert(name.to_owned(), entry.clone()) {
        Some(_) => Err(failure!(InvalidInput, "an invite named {name:?} exists; revoke it or choose another name")),
        None => reporter.invites.record_confirmation(name, &entry),
    })
}
