//! `status`: the health of relays, roster nodes and a channel.

use std::net::SocketAddr;

use anyhow::Result;
use blindrelay_client::admin::{ClusterStatus, RelayReport, RosterReport, RosterState};
use clap::Args;
use serde::Serialize;
use serde_json::json;

use super::channel::load_channel;
use crate::context::{AdminOptions, Context};
use crate::failure::failure;
use crate::input::names::parse_label;
use crate::output::{format_count, format_table};

/// A stream counts as flowing if a relay received a frame or heartbeat this recently.
const MAX_ACTIVITY_AGE_MS: u64 = 3000;

#[derive(Args)]
pub struct StatusOptions {
    /// Also show this channel
    #[arg(long, value_parser = parse_label)]
    channel: Option<String>,
    #[command(flatten)]
    admin: AdminOptions,
}

/// One node, as `status` and `manifest push` print it.
#[derive(Serialize)]
pub struct NodeReport {
    role: &'static str,
    address: SocketAddr,
    zone: String,
    state: &'static str,
    pub manifest_version: Option<u64>,
    viewer_count: Option<u64>,
    call_count: Option<u64>,
}

#[derive(Serialize)]
struct ChannelReport {
    name: String,
    state: &'static str,
    viewer_count: u64,
    subscriber_count: usize,
}

pub async fn show_status(context: &Context, options: StatusOptions) -> Result<()> {
    let (admin, credential) = context.create_admin(&options.admin)?;
    let list = options.channel.map(|name| load_channel(&name, Some(&credential.organization))).transpose()?;
    let status = admin.get_status(list.as_ref().map(|list| list.get_channel())).await?;
    let nodes = list_node_reports(&status);
    let channel = list.map(|list| ChannelReport {
        state: describe_channel(&status),
        viewer_count: status
            .relays
            .iter()
            .filter_map(|relay| relay.status)
            .fold(0, |total, relay| total.saturating_add(relay.stream_viewer_count)),
        subscriber_count: list.entries.values().filter(|entry| !entry.is_removed).count(),
        name: list.channel_name,
    });

    let mut text = format_reports(&nodes);
    if let Some(ChannelReport { name, state, viewer_count, subscriber_count }) = &channel {
        let (viewers, subscribers) =
            (format_count(*viewer_count as usize, "viewer"), format_count(*subscriber_count, "subscriber"));
        text += &format!("\n\nChannel {name} is {state}: {viewers}, {subscribers}.");
    }
    let version = admin.trust().manifest_version();
    let unhealthy_count = nodes.iter().filter(|node| node.state != "serving").count();
    let value =
        json!({ "healthy": unhealthy_count == 0, "manifest_version": version, "nodes": nodes, "channel": channel });
    context.output.print_result(value, text)?;
    if nodes.iter().filter_map(|node| node.manifest_version).any(|found| found != version) {
        context.output.print_warning(format_args!(
            "some nodes have another manifest than the local version {version}; push or copy the newest"
        ));
    }
    if unhealthy_count == 0 {
        return Ok(());
    }
    let serving_count = status.roster.iter().filter_map(|node| node.status).filter(|node| node.is_serving).count();
    let consequence = if serving_count > status.roster.len() / 2 {
        ""
    } else {
        "; the roster has no majority, so broadcasts are paused and removals fail"
    };
    Err(failure!(Unavailable, "{unhealthy_count} of {} nodes are not serving{consequence}", nodes.len()))
}

/// Returns `live` if frames flow, `idle` if only heartbeats do, and otherwise `offline`.
fn describe_channel(status: &ClusterStatus) -> &'static str {
    let is_recent = |age_ms: Option<u64>| age_ms.is_some_and(|age_ms| age_ms < MAX_ACTIVITY_AGE_MS);
    let mut ingest_relays = status.relays.iter().filter_map(|relay| relay.status).filter(|relay| relay.has_publisher);
    if ingest_relays.clone().any(|relay| is_recent(relay.frame_age_ms)) {
        "live"
    } else if ingest_relays.any(|relay| is_recent(relay.bundle_age_ms)) {
        "idle"
    } else {
        "offline"
    }
}

pub fn list_node_reports(status: &ClusterStatus) -> Vec<NodeReport> {
    let describe_relay = |relay: &RelayReport| NodeReport {
        role: "relay",
        address: relay.entry.contact.address,
        zone: relay.entry.zone.escape_debug().to_string(),
        state: match relay.status {
            Some(status) if status.is_draining => "draining",
            Some(_) => "serving",
            None if relay.refusal.is_some() => "refused",
            None => "unreachable",
        },
        manifest_version: relay.status.map(|status| status.manifest.version),
        viewer_count: relay.status.map(|status| status.viewer_count),
        call_count: relay.status.map(|status| status.call_count),
    };
    let describe_roster_node = |node: &RosterReport| NodeReport {
        role: "roster",
        address: node.address,
        zone: String::new(),
        state: match node.status {
            Some(status) if status.state != RosterState::Serving => status.state.into(),
            Some(status) if status.entry_count >= status.max_entry_count => "full",
            Some(_) => "serving",
            None if node.refusal.is_some() => "refused",
            None => "unreachable",
        },
        manifest_version: node.status.map(|status| status.stored_manifest.version),
        viewer_count: None,
        call_count: None,
    };
    status.relays.iter().map(describe_relay).chain(status.roster.iter().map(describe_roster_node)).collect()
}

pub fn format_reports(reports: &[NodeReport]) -> String {
    let format_number = |number: Option<u64>| number.map_or_else(|| "-".to_owned(), |number| number.to_string());
    let rows = reports.iter().map(|report| {
        [
            report.role.to_owned(),
            report.address.to_string(),
            if report.zone.is_empty() { "-".to_owned() } else { report.zone.clone() },
            report.state.to_owned(),
            format_number(report.manifest_version),
            format_number(report.viewer_count),
            format_number(report.call_count),
        ]
    });
    format_table(["ROLE", "ADDRESS", "ZONE", "STATE", "MANIFEST", "VIEWERS", "CALLS"], rows)
}
