//! `manifest push` and `manifest pull`: the exchange of manifests between the operator's file and the nodes.

use std::path::Path;

use anyhow::Result;
use blindrelay_client::discovery::{ManifestSources, fetch_trust};
use blindrelay_client::store::{DirectoryLock, ManifestFile, Record};
use blindrelay_proto::{ManifestHash, Trust};
use serde_json::json;

use super::status::{NodeReport, format_reports, list_node_reports};
use crate::context::{AdminOptions, Context, ExpiryPolicy, read_trust};
use crate::failure::failure;

const FORK_REMEDY: &str = "run `blindrelay manifest pull`, sign your change again, and push that";

/// Returns the manifests that the relays of `local` apply, or `None` if no relay answers.
fn fetch_cluster_trust(local: &Trust) -> Result<Option<Trust>> {
    Ok(fetch_trust(&Trust::new(*local.organization()), &ManifestSources::from_trust(local))?)
}

/// Returns whether the manifest of `local` is that of `cluster` or was signed with knowledge of it.
fn is_successor(local: &Trust, cluster: &Trust) -> bool {
    let (Some(local_signed), Some(cluster_signed)) = (local.signed_manifest(), cluster.signed_manifest()) else {
        return true;
    };
    let predecessors = &local_signed.get_unverified().predecessors;
    // A manifest names only its most recent predecessors, and none in format version 1.
    let oldest_named_version = local.manifest_version().saturating_sub(predecessors.len() as u64);
    let is_descendant = local_signed == cluster_signed
        || predecessors.contains(&ManifestHash::compute(cluster_signed))
        || cluster.manifest_version() < oldest_named_version;
    is_descendant && cluster.list_revoked_keys().all(|key| local.is_revoked(key))
}

pub async fn push_manifest(context: &Context, options: &AdminOptions) -> Result<()> {
    let admin = context.create_admin(options, ExpiryPolicy::Refuse)?.admin;
    let id = admin.trust().manifest_id();
    let version = id.version;
    if let Some(cluster) = fetch_cluster_trust(admin.trust())?.filter(|cluster| !is_successor(admin.trust(), cluster)) {
        return Err(failure!(
            InvalidInput,
            "nothing was pushed: a node has manifest version {}, and {:?} (version {version}) was not signed from it; \
             {FORK_REMEDY}",
            cluster.manifest_version(),
            options.manifest
        ));
    }

    let reports = list_node_reports(&admin.push_manifest().await?);
    context.output.print_result(json!({ "version": version, "nodes": reports }), format_reports(&reports))?;
    if let Some(other) = reports.iter().filter_map(|report| report.manifest).find(|other| other.has_news_for(id)) {
        return Err(failure!(
            InvalidInput,
            "a node has manifest version {}, which differs from the pushed version {version}; {FORK_REMEDY}",
            other.version
        ));
    }
    let is_confirmed = |report: &NodeReport| report.manifest == Some(id) && report.stored_manifest == Some(id);
    let unconfirmed: Vec<_> = reports.iter().filter(|report| !is_confirmed(report)).collect();
    if unconfirmed.is_empty() {
        return Ok(());
    }
    let cause = match unconfirmed.iter().filter(|report| report.manifest == Some(id)).count() {
        0 => String::new(),
        count => format!("; {count} of them applied it but cannot store it, so copy the file to them"),
    };
    let (count, node_count) = (unconfirmed.len(), reports.len());
    Err(failure!(Unavailable, "{count} of {node_count} nodes did not confirm manifest version {version}{cause}"))
}

pub fn pull_manifest(context: &Context, path: &Path) -> Result<()> {
    let cluster = fetch_cluster_trust(&read_trust(path)?)?;
    let Some((mut file, cluster)) = cluster.and_then(|cluster| Some((ManifestFile::from_trust(&cluster)?, cluster)))
    else {
        return Err(failure!(Unavailable, "no relay of the manifest {path:?} answered; copy the file from any node"));
    };
    let lock = DirectoryLock::acquire(path)?;
    let local = read_trust(path)?;
    let version = cluster.manifest_version();
    let is_changed = !is_successor(&local, &cluster);
    let mut text = format!("The relays have manifest version {version}, and {path:?} already includes it.");
    if is_changed {
        text = format!("Wrote the relays' manifest version {version} to {path:?}.");
        // The next signature takes its nodes from the relays' manifest, and its revocations from both.
        if !is_successor(&cluster, &local) {
            file.forks.extend_from_slice(local.signed_manifests());
            text += " The revocations of the previous file were kept; sign again to combine both.";
        }
        file.save(path)?;
    }
    drop(lock);
    Ok(context.output.print_result(json!({ "version": version, "changed": is_changed }), text)?)
}
