//! `manifest follow`: keeps the sites' manifests and Prometheus's targets equal to the cluster's.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use blindrelay_client::admin::Admin;
use blindrelay_client::store::{CredentialFile, ManifestFile, Record, StagedFile, save_trust};
use blindrelay_net::get_now;
use blindrelay_proto::{EnrolledRelays, Manifest, Trust};
use clap::Args;
use serde_json::{Value, json};
use tracing::{info, warn};

use super::manifest::fetch_newest_trust;
use super::{CREDENTIAL_EXPIRY_MESSAGE, ExpiryWarning, register_stop_flag};
use crate::context::{Context, MANIFEST_PATH, block_on, read_trust};
use crate::failure::failure;

/// The time between two requests to the nodes.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct FollowOptions {
    /// The signed manifest to start from, which is updated too
    #[arg(long, value_name = "FILE", default_value = MANIFEST_PATH)]
    manifest: PathBuf,
    /// Keep the file `manifest` in this directory of a web page; repeat it for each page
    #[arg(long = "site", value_name = "DIRECTORY")]
    sites: Vec<PathBuf>,
    /// Keep the nodes' addresses in this JSON file, for Prometheus's file_sd_configs
    #[arg(long, value_name = "FILE")]
    prometheus_targets: Option<PathBuf>,
    /// A monitor's credential, with which the targets include the enrolled relays
    #[arg(long, value_name = "FILE", requires = "prometheus_targets")]
    credential: Option<PathBuf>,
}

pub fn follow_manifest(context: &Context, options: &FollowOptions) -> Result<()> {
    let mut trust = read_trust(&options.manifest)?;
    for site in &options.sites {
        if !site.is_dir() {
            return Err(failure!(InvalidInput, "--site {site:?} is not a directory"));
        }
        if ManifestFile::load(site.join(MANIFEST_PATH)).is_ok_and(|file| file.organization != *trust.organization()) {
            return Err(failure!(InvalidInput, "--site {site:?} has the manifest of another organization"));
        }
    }
    let load_monitor =
        |path| context.verify_credential(context.load_secret(path)?, path, &trust, &options.manifest, &["monitor"]);
    let monitor = options.credential.as_deref().map(load_monitor).transpose()?;
    let is_stop_requested = register_stop_flag()?;
    context.output.start_log_thread()?;
    let _ = options.refresh_trust(&mut trust);
    options.write_outputs(&trust)?;
    let (mut next_time, mut last_error, mut expiry_warning) = (Instant::now(), None, ExpiryWarning::default());
    while !is_stop_requested.load(Ordering::Relaxed) {
        if Instant::now() < next_time {
            std::thread::sleep(STOP_POLL_INTERVAL);
            continue;
        }
        if let Some(monitor) = &monitor {
            expiry_warning.log_if_due(monitor.credential().expiry, CREDENTIAL_EXPIRY_MESSAGE);
        }
        let result = options.refresh_trust(&mut trust).and_then(|()| {
            monitor.as_ref().map_or(Ok(()), |monitor| block_on(update_enrolled_relays(monitor, &mut trust)))
        });
        let result = options.write_outputs(&trust).and(result);
        let error = result.err().map(|error| format!("{error:#}"));
        if let Some(error) = error.as_ref().filter(|_| error != last_error) {
            warn!(error, "the files may be out of date");
        }
        (next_time, last_error) = (Instant::now() + REFRESH_INTERVAL, error);
    }
    Ok(())
}

/// An enrolled relay becomes a target once it has answered at that address, and stays one until it is no longer listed.
async fn update_enrolled_relays(monitor: &CredentialFile, trust: &mut Trust) -> Result<()> {
    let mut listed = trust.clone();
    listed.set_enrolled_relays([], get_now().wall);
    let status = Admin::start(monitor.clone(), listed)?.with_timeout(REFRESH_INTERVAL).get_status(None).await?;
    let previous = trust.enrolled_relays().clone();
    let records = status.relays.into_iter().filter_map(|relay| {
        relay.enrollment.filter(|record| relay.is_address_proven || previous.records().contains(record))
    });
    trust.set_enrolled_relays(records, get_now().wall);
    Ok(())
}

impl FollowOptions {
    /// Merges the nodes' manifests into `trust`. The sites' copies count only if no node answers, as after all have moved,
    /// because such a copy may never be pushed.
    fn refresh_trust(&self, trust: &mut Trust) -> Result<()> {
        read_trust(&self.manifest).iter().for_each(|stored| _ = trust.merge(stored));
        let newest = fetch_newest_trust(trust);
        if !matches!(newest, Ok(Some(_))) {
            let copies = self.sites.iter().filter_map(|site| read_trust(&site.join(MANIFEST_PATH)).ok());
            copies.for_each(|stored| _ = trust.merge(&stored));
        }
        *trust = newest?.context("no node of the manifest answers; if all have moved, copy the new manifest here")?;
        Ok(())
    }

    /// A file that cannot be written keeps no other from being updated.
    fn write_outputs(&self, trust: &Trust) -> Result<()> {
        let (file, manifest) = ManifestFile::from_trust(trust).zip(trust.manifest()).context("there is no manifest")?;
        let mut results = vec![save_trust(trust, &self.manifest).map(drop).map_err(Into::into)];
        results.extend(self.sites.iter().map(|site| write_public_file(&site.join(MANIFEST_PATH), &file.to_text())));
        let targets = list_targets(manifest, trust.enrolled_relays()).to_string();
        results.extend(self.prometheus_targets.iter().map(|path| write_public_file(path, &targets)));
        results.into_iter().collect()
    }
}

/// Replaces the file at `path` atomically, unless it has `line` already.
fn write_public_file(path: &Path, line: &str) -> Result<()> {
    if std::fs::read_to_string(path).is_ok_and(|text| text.trim_end() == line) {
        return Ok(());
    }
    let file = StagedFile::with_line(path, line)?;
    file.share_for_reading()?;
    file.replace()?;
    info!(?path, "updated a file");
    Ok(())
}

/// A node serves its metrics on the TCP port with the number of its UDP port.
fn list_targets(manifest: &Manifest, enrolled_relays: &EnrolledRelays) -> Value {
    let create_group = |role: &str, addresses: Vec<_>| json!({ "labels": { "job": format!("blindrelay-{role}") }, "targets": addresses });
    json!([
        create_group(
            "relay",
            manifest.relays.iter().chain(enrolled_relays.iter()).map(|node| node.contact.address).collect()
        ),
        create_group("roster", manifest.roster.iter().map(|node| node.contact.address).collect()),
        create_group("distributor", manifest.distributors.iter().map(|node| node.contact.address).collect()),
    ])
}
