//! `manifest push` and `manifest pull`: the exchange of manifests between the operator's file and the nodes.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use blindrelay_client::admin::Admin;
use blindrelay_client::discovery::{NodeSurvey, survey_nodes};
use blindrelay_client::store::{DirectoryLock, ManifestFile, Record};
use blindrelay_proto::Trust;
use blindrelay_roster::limit_survey_timeout;
use serde_json::json;

use super::discarded_forks::save_discarded_forks;
use super::status::{NodeReport, format_reports, list_node_reports};
use crate::context::{AdminOptions, AdminSession, Context, ExpiryPolicy, FORK_REMEDY, read_trust};
use crate::failure::failure;
use crate::media::carrier::print_carrier_event;

/// Asks the nodes of `local`, and then those of any other manifest that they supply.
fn survey_cluster(context: &Context, local: &Trust) -> Result<NodeSurvey> {
    let survey = survey_nodes(local, None)?;
    survey.carrier_events().iter().for_each(|event| print_carrier_event(context.output, *event));
    if survey.trust().manifest_id() == local.manifest_id() {
        return Ok(survey);
    }
    Ok(survey_nodes(survey.trust(), None)?.with_earlier_answers(survey))
}

pub async fn push_manifest(context: &Context, options: &AdminOptions) -> Result<()> {
    let AdminSession { mut admin, credential, .. } = context.create_admin(options, ExpiryPolicy::Refuse)?;
    let local = admin.trust().clone();
    let version = local.manifest_version();
    // Each node checks the ancestry itself, but one that has missed a version cannot recognize a fork of it.
    let deadline = Instant::now() + limit_survey_timeout(options.timeout, Duration::ZERO);
    let mut survey = survey_cluster(context, &local)?;
    while survey.list_applied_ids().next().is_none() && Instant::now() < deadline {
        survey = survey_cluster(context, &local)?;
    }
    if survey.list_applied_ids().next().is_none() {
        return Err(failure!(
            Unavailable,
            "nothing was pushed: no node of the manifest {:?} answered",
            options.manifest
        ));
    }
    if let Some(other) = survey.list_applied_ids().find(|id| !local.descends_from(*id)) {
        return Err(failure!(
            InvalidInput,
            "nothing was pushed: a node has manifest version {}, and {:?} (version {version}) was not signed from it; \
             {FORK_REMEDY}",
            other.version,
            options.manifest
        ));
    }
    // The identifier that a node confirms covers the forks that it keeps.
    if survey.trust().manifest_id() != local.manifest_id() && local.descends_from(survey.trust().manifest_id()) {
        admin = Admin::start(credential, survey.trust().clone())?.with_timeout(options.timeout);
    }
    let id = admin.trust().manifest_id();

    let (status, distributors) = tokio::try_join!(admin.push_manifest(), admin.push_manifest_to_distributors())?;
    let reports = list_node_reports(&status, &distributors);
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

/// Describes each applied manifest by its version, its nodes' addresses and the option that selects it.
fn describe_applied_manifests(survey: &NodeSurvey) -> String {
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (address, id) in survey.iterate_answers() {
        groups.entry((id.version, id.hash())).or_default().push(address.to_string());
    }
    let descriptions = groups
        .iter()
        .map(|((version, hash), addresses)| format!("version {version} at {}: --keep {hash}", addresses.join(", ")));
    descriptions.collect::<Vec<_>>().join("; ")
}

/// `kept_hash` selects an applied manifest in place of the nodes' vote.
pub fn pull_manifest(context: &Context, path: &Path, kept_hash: Option<&str>) -> Result<()> {
    let survey = survey_cluster(context, &read_trust(path)?)?;
    let Some(prevailing_id) = survey.find_prevailing_id() else {
        return Err(failure!(Unavailable, "no node of the manifest {path:?} answered; copy the file from any node"));
    };
    let selected_id = match kept_hash {
        Some(hash) => survey.list_applied_ids().find(|id| id.hash().to_string().eq_ignore_ascii_case(hash)),
        None => Some(prevailing_id).filter(|id| !survey.has_undecidable_fork(*id)),
    };
    let Some(cluster_id) = selected_id else {
        let cause = match kept_hash {
            Some(hash) => format!("no node that answered applies the manifest {hash:?}"),
            None => "the nodes apply forks, and no common roster node can decide between them".to_owned(),
        };
        return Err(failure!(
            InvalidInput,
            "nothing was changed: {cause}; {}; pull again with the --keep of the one that `manifest push` last confirmed",
            describe_applied_manifests(&survey)
        ));
    };
    let lock = DirectoryLock::acquire(path)?;
    let mut trust = read_trust(path)?;
    let local_id = trust.manifest_id();
    trust.merge(survey.trust());
    trust.select_descendant(cluster_id);
    let is_changed = trust.manifest_id() != local_id;
    if let Some(file) = ManifestFile::from_trust(&trust).filter(|_| is_changed) {
        file.save(path)?;
    }
    // A few nodes may have been started from a fork, so only the roster's answers show which manifest is in service.
    let forks = &trust.list_heads()[1..];
    let manifest = trust.manifest().expect("a manifest file has a manifest");
    let can_discard = kept_hash.is_some() || survey.has_common_roster_majority(manifest);
    let mut discarded = if can_discard { forks.to_vec() } else { Vec::new() };
    // A fork with a disjoint roster may be the confirmed manifest, even if none of its nodes answered.
    discarded.retain(|fork| kept_hash.is_some() || fork.get_unverified().has_common_roster_node(manifest));
    save_discarded_forks(path, &discarded)?;
    drop(lock);

    let version = cluster_id.version;
    let mut text = if trust.manifest_id().hash() == local_id.hash() {
        format!("The nodes have manifest version {version}, and {path:?} already includes it.")
    } else {
        format!("Wrote the nodes' manifest version {} to {path:?}.", trust.manifest_version())
    };
    if !trust.descends_from(local_id) {
        text += " The revocations of the previous file were kept; sign again to combine both.";
    } else if !forks.is_empty() {
        text += " The revocations of a fork were kept; sign again to combine both.";
    }
    if !forks.is_empty() && !can_discard {
        context.output.print_warning(
            "no majority of the roster answered, or of its nodes that every fork lists, so the next manifest does not \
             replace a fork that a node applies; for that, pull again once the roster is reachable",
        );
    }
    Ok(context.output.print_result(json!({ "version": version, "changed": is_changed }), text)?)
}
