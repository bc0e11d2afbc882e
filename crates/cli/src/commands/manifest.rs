//! `manifest`: the signed list of nodes and revoked credentials.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use blindrelay_client::discovery::resolve_name;
use blindrelay_client::store::{CredentialEntry, CredentialList, Record, read_text};
use blindrelay_net::get_now;
use blindrelay_proto::{Manifest, PublicIdentity, Reachable, Role, VerifyingKey, codec};
use clap::{Args, Subcommand};
use serde_json::{Value, json};

use super::authority::{Authority, AuthorityOptions};
use super::first_version::FirstVersionMarker;
use super::manifest_change::describe_stranded_tickets;
use super::manifest_push::{pull_manifest, push_manifest};
use super::roster_change::RosterChangeOptions;
use crate::context::{AdminOptions, Context, MANIFEST_PATH, block_on, read_trust};
use crate::daemon::follower::{FollowOptions, follow_manifest};
use crate::expiry::{format_time, is_expired, parse_duration};
use crate::failure::failure;
use crate::input::hosts::{Hosts, parse_hosts};
use crate::output::format_count;

/// The most bytes that the nodes may take. A link's message has 4 MiB, and revocations must always fit too.
const MAX_HOSTS_LENGTH: usize = 3 << 20;

#[derive(Subcommand)]
pub enum ManifestCommand {
    /// Sign the next version of the manifest from a list of hosts
    #[command(after_help = "\
Each line of the list is ROLE ENDPOINT... PUBLIC_KEY [ZONE]. An endpoint is an address or name that clients reach,
or a gateway's URL. A bootstrap line gives a name that always resolves to some relays, so tickets outlive them all:
  relay        192.0.2.1:7400 [2001:db8::1]:7400  blindrelay-public-key-1-...-end  west
  roster       192.0.2.11:7401                    blindrelay-public-key-1-...-end
  distributor  192.0.2.21:7402                    blindrelay-public-key-1-...-end
  bootstrap    relays.example.org:7400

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
    /// Give the manifest to every node that it lists; succeeds only once all have stored it
    #[command(after_help = "Examples:
  blindrelay manifest push")]
    Push(AdminOptions),
    /// Update the manifest from the relays, keeping every revocation of both
    #[command(after_help = "Examples:
  blindrelay manifest pull")]
    Pull {
        /// The signed manifest
        #[arg(long, value_name = "FILE", default_value = MANIFEST_PATH)]
        manifest: PathBuf,
        /// Keep this manifest and discard its forks; a pull that cannot decide between forks prints their hashes
        #[arg(long, value_name = "HASH")]
        keep: Option<String>,
    },
    /// Keep the web pages' copies of the manifest and Prometheus's targets up to date; it needs no credential
    #[command(after_help = "Examples:
  blindrelay manifest follow --site /var/www/player --site /var/www/call
  blindrelay manifest follow --prometheus-targets /etc/prometheus/blindrelay/targets.json")]
    Follow(FollowOptions),
}

#[derive(Args)]
pub struct SignOptions {
    /// The list of hosts (- for standard input)
    hosts: PathBuf,
    /// How long the manifest is valid
    #[arg(long, value_name = "DURATION", default_value = "1y", value_parser = parse_duration)]
    valid_for: Duration,
    #[command(flatten)]
    roster: RosterChangeOptions,
    /// Confirm that the organization has never had a manifest, although its key was copied, is a day old or has issued credentials
    #[arg(long, conflicts_with = "change_roster")]
    first_version: bool,
    #[command(flatten)]
    authority: AuthorityOptions,
}

impl ManifestCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Sign(options) => sign_manifest(context, &options),
            Self::Show { manifest } => show_manifest(context, &manifest),
            Self::Push(options) => block_on(push_manifest(context, &options)),
            Self::Follow(options) => follow_manifest(context, &options),
            Self::Pull { manifest, keep } => pull_manifest(context, &manifest, keep.as_deref()),
        }
    }
}

/// Returns a manifest of `hosts`, for [`Authority::sign_manifest`].
pub fn create_manifest(hosts: Hosts, validity: Duration) -> Manifest {
    Manifest {
        expiry: get_now().wall + validity,
        relays: hosts.relays,
        roster: hosts.roster,
        distributors: hosts.distributors,
        bootstrap_names: hosts.bootstrap_names,
        ..Manifest::default()
    }
}

fn sign_manifest(context: &Context, options: &SignOptions) -> Result<()> {
    let hosts = parse_hosts(&read_text(&options.hosts)?, &resolve_name);
    let hosts = hosts.map_err(|cause| failure!(InvalidInput, "{:?}: {cause}", options.hosts))?;
    let manifest = create_manifest(hosts, options.valid_for);
    let length = codec::encode(&manifest).len();
    if length > MAX_HOSTS_LENGTH {
        return Err(failure!(
            InvalidInput,
            "{:?}: the nodes take {length} bytes, and a manifest has {MAX_HOSTS_LENGTH} for them; list fewer relays \
             or shorter URLs",
            options.hosts
        ));
    }
    let mut authority = Authority::open(context, &options.authority)?;
    let marker = FirstVersionMarker::for_key(&options.authority.key.organization, authority.key.public_key());
    // The first manifest can list a distributor only after its credential was issued.
    let is_new = marker.is_valid()
        && authority.credentials.entries.values().all(|entry| entry.credential.role == Role::Distributor);
    if let Some(previous) = authority.manifest() {
        options.roster.check_change(context, &authority, &options.authority.manifest, &manifest)?;
        if let Some(warning) = describe_stranded_tickets(previous, &manifest) {
            context.output.print_warning(warning);
        }
    } else if options.roster.change_roster || !(options.first_version || is_new) {
        // Version 1 has `roster_generation` 0, in which empty roster nodes serve without reporting a data loss.
        return Err(failure!(
            InvalidInput,
            "{:?} is missing, and a manifest that is not signed from it can undo removals and revocations; copy it \
             from any node or credential holder. Pass --first-version only if this organization has never had one, or \
             if every copy is lost: then run each roster node once with --accept-data-loss",
            options.authority.manifest
        ));
    }
    check_distributors(context, &manifest, &authority.credentials);
    authority.amends_roster_change = options.roster.amend;
    let manifest = authority.sign_manifest(manifest)?;
    if marker.is_valid()
        && let Err(cause) = std::fs::remove_file(&marker.path)
    {
        context.output.print_warning(format_args!("delete {:?}, which this command cannot: {cause}", marker.path));
    }
    drop(authority);
    let (version, expiry) = (manifest.version, format_time(manifest.expiry));
    let (relay_count, roster_count) = (manifest.relays.len(), manifest.roster.len());
    let distributor_count = manifest.distributors.len();
    let text = format!(
        "Wrote manifest version {version} to {:?}: {}, valid until {expiry}.",
        options.authority.manifest,
        format_node_counts(&manifest),
    );
    let value = json!({
        "version": version,
        "expiry": expiry,
        "relay_count": relay_count,
        "roster_count": roster_count,
        "distributor_count": distributor_count,
    });
    Ok(context.output.print_result(value, text)?)
}

/// Returns a phrase such as "3 relays and 1 roster node".
pub fn format_node_counts(manifest: &Manifest) -> String {
    let relays = format_count(manifest.relays.len(), "relay");
    let roster = format_count(manifest.roster.len(), "roster node");
    match manifest.distributors.len() {
        0 => format!("{relays} and {roster}"),
        count => format!("{relays}, {roster} and {}", format_count(count, "key distributor")),
    }
}

/// Warns about each distributor of `manifest` that cannot serve, or that shares a host with a relay.
fn check_distributors(context: &Context, manifest: &Manifest, credentials: &CredentialList) {
    let relay_contacts = manifest.relays.iter().flat_map(Reachable::list_contacts);
    let relay_hosts: HashSet<_> = relay_contacts.map(|contact| contact.address.ip()).collect();
    for distributor in &manifest.distributors {
        let has_key = |entry: &&CredentialEntry| entry.credential.identity.signing == distributor.signing_key;
        let mut hosts = distributor.list_contacts().map(|contact| contact.address.ip());
        let problem = match credentials.entries.values().find(has_key) {
            Some(entry) if entry.is_revoked => "is revoked, so it was left out; delete its line",
            Some(entry) if is_expired(entry.credential.expiry) => "has an expired credential; issue another",
            entry if entry.is_none_or(|entry| entry.credential.role != Role::Distributor) => {
                "has no known credential; list the public key that `credential create distributor` prints"
            }
            _ if hosts.any(|host| !host.is_loopback() && relay_hosts.contains(&host)) => {
                "has the address of a relay; whoever controls a distributor and has any ticket can watch, so move it"
            }
            _ => continue,
        };
        context.output.print_warning(format_args!("the distributor at {} {problem}", distributor.contact.address));
    }
}

fn show_manifest(context: &Context, path: &Path) -> Result<()> {
    let trust = read_trust(path)?;
    let manifest = trust.manifest().expect("a manifest file has a manifest");
    context.warn_about_expiry("the manifest", manifest.expiry);
    let organization = trust.organization().to_string();
    let expiry = format_time(manifest.expiry);
    let revoked: Vec<_> = trust.list_revoked_keys().map(VerifyingKey::to_string).collect();
    let mut lines = vec![
        format!("# Organization {organization}"),
        format!(
            "# Version {}, valid until {expiry}, {}",
            manifest.version,
            format_count(revoked.len(), "revoked credential")
        ),
    ];
    let bootstrap_names: Vec<_> = manifest.bootstrap_names.iter().map(ToString::to_string).collect();
    lines.extend(bootstrap_names.iter().map(|name| format!("bootstrap {}", name.escape_debug())));
    let relays = manifest.relays.iter().map(|relay| describe_node("relay", relay, relay.signing_key, &relay.zone));
    let roster = manifest.roster.iter().map(|node| describe_node("roster", node, node.signing_key, ""));
    let distributors =
        manifest.distributors.iter().map(|node| describe_node("distributor", node, node.signing_key, ""));
    let (node_lines, nodes): (Vec<_>, Vec<_>) = relays.chain(roster).chain(distributors).unzip();
    lines.extend(node_lines);
    let value = json!({
        "organization": organization,
        "version": manifest.version,
        "expiry": expiry,
        "revoked": revoked,
        "bootstrap_names": bootstrap_names,
        "nodes": nodes,
    });
    Ok(context.output.print_result(value, lines.join("\n"))?)
}

/// Returns the node as a line of a list of hosts, and as JSON.
fn describe_node(role: &str, node: &impl Reachable, signing_key: VerifyingKey, zone: &str) -> (String, Value) {
    let contact = node.contact();
    let public_key = PublicIdentity { signing: signing_key, exchange: contact.key }.to_text();
    let mut endpoints = vec![contact.address.to_string()];
    endpoints.extend(node.alternatives().iter().map(ToString::to_string));
    let line = format!("{role} {} {} {zone}", endpoints.join(" "), *public_key);
    let value = json!({
        "role": role,
        "address": contact.address,
        "endpoints": endpoints,
        "public_key": *public_key,
        "zone": zone,
    });
    (line.trim_end().escape_debug().to_string(), value)
}
