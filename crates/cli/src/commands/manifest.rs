//! `manifest`: the signed list of nodes and revoked credentials.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use blindrelay_client::store::{ManifestFile, Record, read_text};
use blindrelay_net::get_now;
use blindrelay_proto::{Manifest, PublicIdentity, VerifyingKey};
use clap::{Args, Subcommand};
use serde_json::json;

use super::authority::{Authority, AuthorityOptions};
use super::status::{NodeReport, format_reports, list_node_reports};
use crate::context::{AdminOptions, Context, MANIFEST_PATH, block_on};
use crate::expiry::{format_time, parse_duration};
use crate::failure::failure;
use crate::input::hosts::{Hosts, parse_hosts};
use crate::output::format_count;

#[derive(Subcommand)]
pub enum ManifestCommand {
    /// Sign the next version of the manifest from a list of hosts
    #[command(after_help = "\
Each line of the list is ROLE ADDRESS PUBLIC_KEY [ZONE], with the address that clients reach:
  relay   192.0.2.1:7400      blindrelay-public-key-1-...-end  west
  roster  [2001:db8::1]:7401  blindrelay-public-key-1-...-end

Examples:
  blindrelay manifest sign hosts.txt
  blindrelay manifest sign hosts.txt --valid-for 180d && blindrelay manifest push")]
    Sign(SignOptions),
    /// Print the manifest as a list of hosts
    #[command(after_help = "Examples:
  blindrelay manifest show > hosts.txt")]
    Show {
        /// The signed manifest
        #[arg(long, value_name = "FILE", default_value = MANIFEST_PATH)]
        manifest: PathBuf,
    },
    /// Give the manifest to every node that it lists; succeeds only once all have adopted it
    #[command(after_help = "Examples:
  blindrelay manifest push")]
    Push(AdminOptions),
}

#[derive(Args)]
pub struct SignOptions {
    /// The list of hosts (- for standard input)
    hosts: PathBuf,
    /// How long the manifest is valid
    #[arg(long, value_name = "DURATION", default_value = "1y", value_parser = parse_duration)]
    valid_for: Duration,
    /// Allow a change to the roster nodes' keys, number or order; the nodes that leave must be stopped first
    #[arg(long)]
    change_roster: bool,
    #[command(flatten)]
    authority: AuthorityOptions,
}

impl ManifestCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Sign(options) => sign_manifest(context, &options),
            Self::Show { manifest } => show_manifest(context, &manifest),
            Self::Push(options) => block_on(push_manifest(context, &options)),
        }
    }
}

/// Returns the first version of a manifest of `hosts`.
pub fn create_manifest(hosts: Hosts, validity: Duration) -> Manifest {
    Manifest {
        version: 1,
        expiry: get_now().wall + validity,
        relays: hosts.relays,
        roster: hosts.roster,
        ..Manifest::default()
    }
}

fn sign_manifest(context: &Context, options: &SignOptions) -> Result<()> {
    let hosts = parse_hosts(&read_text(&options.hosts)?);
    let hosts = hosts.map_err(|cause| failure!(InvalidInput, "{:?}: {cause}", options.hosts))?;
    let manifest = create_manifest(hosts, options.valid_for);
    let mut authority = Authority::open(context, &options.authority)?;
    if let Some(previous) = &authority.manifest {
        check_roster_change(context, previous, &manifest, options.change_roster)?;
    }
    let manifest = authority.sign_manifest(manifest)?;
    let (version, expiry) = (manifest.version, format_time(manifest.expiry));
    let (relay_count, roster_count) = (manifest.relays.len(), manifest.roster.len());
    let text = format!(
        "Wrote manifest version {version} to {:?}: {} and {}, valid until {expiry}.",
        options.authority.manifest,
        format_count(relay_count, "relay"),
        format_count(roster_count, "roster node"),
    );
    let value =
        json!({ "version": version, "expiry": expiry, "relay_count": relay_count, "roster_count": roster_count });
    Ok(context.output.print_result(value, text)?)
}

fn check_roster_change(context: &Context, previous: &Manifest, next: &Manifest, is_allowed: bool) -> Result<()> {
    let [previous_keys, next_keys] =
        [previous, next].map(|manifest| manifest.roster.iter().map(|node| node.signing_key).collect::<Vec<_>>());
    if previous_keys != next_keys && !is_allowed {
        return Err(failure!(
            InvalidInput,
            "the roster nodes' keys, number or order differ from the previous manifest; follow \"Roster\" in \
             docs/operations.md, then pass --change-roster"
        ));
    }
    if previous_keys.iter().filter(|key| next_keys.contains(key)).count() <= previous_keys.len() / 2 {
        context.output.print_warning(
            "no majority of the previous roster nodes remains, so removed subscribers may be able to watch again",
        );
    }
    Ok(())
}

fn show_manifest(context: &Context, path: &Path) -> Result<()> {
    let file = ManifestFile::load(path)?;
    let manifest = file.manifest.verify(&file.organization);
    let manifest = manifest.ok_or_else(|| failure!(InvalidInput, "the signature of {path:?} is invalid"))?;
    context.warn_about_expiry("the manifest", manifest.expiry);
    let (organization, version, expiry) =
        (file.organization.to_string(), manifest.version, format_time(manifest.expiry));
    let revoked: Vec<_> = manifest.revoked.iter().map(VerifyingKey::to_string).collect();
    let mut text = format!(
        "# Organization {organization}\n# Version {version}, valid until {expiry}, {}",
        format_count(revoked.len(), "revoked credential")
    );
    let relays = manifest.relays.iter().map(|relay| ("relay", relay.contact, relay.signing_key, relay.zone.as_str()));
    let roster = manifest.roster.iter().map(|node| ("roster", node.contact, node.signing_key, ""));
    let mut nodes = Vec::new();
    for (role, contact, signing, zone) in relays.chain(roster) {
        let public_key = PublicIdentity { signing, exchange: contact.key }.to_text();
        text += format!("\n{role} {} {} {}", contact.address, *public_key, zone.escape_debug()).trim_end();
        nodes.push(json!({ "role": role, "address": contact.address, "public_key": *public_key, "zone": zone }));
    }
    let value = json!({ "organization": organization, "version": version, "expiry": expiry, "revoked": revoked, "nodes": nodes });
    Ok(context.output.print_result(value, text)?)
}

async fn push_manifest(context: &Context, options: &AdminOptions) -> Result<()> {
    let (admin, _) = context.create_admin(options)?;
    let version = admin.trust().manifest_version();
    let reports = list_node_reports(&admin.push_manifest().await?);
    context.output.print_result(json!({ "version": version, "nodes": reports }), format_reports(&reports))?;
    if let Some(newer_version) =
        reports.iter().filter_map(|report| report.manifest_version).find(|found| *found > version)
    {
        return Err(failure!(
            InvalidInput,
            "a node has manifest version {newer_version}, so it ignored version {version}; sign again from the newest manifest"
        ));
    }
    let is_unconfirmed = |report: &&NodeReport| report.manifest_version != Some(version);
    match reports.iter().filter(is_unconfirmed).count() {
        0 => Ok(()),
        count => {
            Err(failure!(Unavailable, "{count} of {} nodes did not confirm manifest version {version}", reports.len()))
        }
    }
}
