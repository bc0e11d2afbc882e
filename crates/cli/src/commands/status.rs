//! `status`: the health of relays, roster nodes, key distributors, gateways and a channel.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use blindrelay_client::admin::{
    AdminError, ClusterStatus, GatewayReport, GatewayState, PublisherStatus, RelayReport, RelayStatus, RosterReport,
    RosterState, SubscriberState, probe_gateways,
};
use blindrelay_client::store::SubscriberList;
use blindrelay_net::get_now;
use blindrelay_proto::timeouts::VIEW_LEASE;
use blindrelay_proto::{ManifestId, Serial, StreamId};
use clap::Args;
use serde::Serialize;
use serde_json::json;
use url::Url;

use super::site_check::{SiteState, check_site};
use super::subscriber::parse_player_url;
use super::subscriber::rollback::{count_lost_removals, describe_rollback};
use super::subscriber::store::{SubscriberStore, create_unknown_channel_error, find_channel_names, get_list_path};
use crate::context::{AdminOptions, AdminSession, Context};
use crate::expiry::is_expired;
use crate::failure::failure;
use crate::input::names::parse_label;
use crate::output::{format_count, format_table};

/// A frame, heartbeat or roster probe counts as current for this long.
const MAX_ACTIVITY_AGE: Duration = Duration::from_secs(3);
/// A publisher that has gone live describes its view and its input to the roster within this time.
const FIRST_REPORT_DELAY: Duration = Duration::from_millis(500);
/// The gap serial of a roster that was upgraded from the release 0.1.0, and has lost nothing.
const UPGRADE_GAP_SERIAL: Serial = Serial(1);

#[derive(Args)]
pub struct StatusOptions {
    /// Also show this channel
    #[arg(long, value_parser = parse_label)]
    channel: Option<String>,
    /// Exit with 3 unless the channel is live
    #[arg(long, requires = "channel")]
    require_live: bool,
    /// Also check the manifest beside the web page at this URL; repeat it for each page
    #[arg(long = "site", value_name = "URL", value_parser = parse_player_url)]
    sites: Vec<Url>,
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
    manifest_version: Option<u64>,
    viewer_count: Option<u64>,
    call_count: Option<u64>,
    #[serde(skip)]
    pub manifest: Option<ManifestId>,
    #[serde(skip)]
    pub stored_manifest: Option<ManifestId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
enum ChannelState {
    Live,
    Idle,
    Paused,
    NoRelay,
    Offline,
    Unknown,
}

impl ChannelState {
    fn describe(self) -> &'static str {
        match self {
            Self::Live => "live",
            Self::Idle => "idle (the publisher gets no frames from its encoder)",
            Self::Paused => "paused (no majority of the roster answers the publisher, or its link is too slow)",
            Self::NoRelay => "without a relay (the publisher runs, but no relay gets its stream)",
            Self::Offline => "offline",
            Self::Unknown => "in an unknown state (the nodes that can tell do not answer)",
        }
    }
}

#[derive(Serialize)]
struct ChannelReport {
    name: String,
    state: ChannelState,
    /// `None` if no relay answers.
    viewer_count: Option<u64>,
    /// `None` without a roster majority, because the local list lacks the changes of other directories.
    subscriber_count: Option<usize>,
}

pub async fn show_status(context: &Context, options: StatusOptions) -> Result<()> {
    let session = context.create_monitor(&options.admin)?;
    let admin = &session.admin;
    let channel_id = options.channel.as_ref().map(|name| admin.get_channel(name));
    let (status, mut distributors, mut gateways) = tokio::join!(
        get_settled_status(&session, channel_id),
        admin.get_distributor_status(channel_id),
        probe_gateways(admin.trust(), options.admin.timeout)
    );
    let (status, mut newest_trust) = (status?, admin.get_newest_trust());
    let proven_relays = status.relays.iter().filter(|relay| relay.is_address_proven);
    let enrollments = proven_relays.filter_map(|relay| relay.enrollment.clone());
    if newest_trust.set_enrolled_relays(enrollments, get_now().wall)
        || newest_trust.manifest_id() != admin.trust().manifest_id()
    {
        (distributors, gateways) = tokio::join!(
            admin.get_distributor_status(channel_id),
            probe_gateways(&newest_trust, options.admin.timeout)
        );
    }
    let nodes = list_node_reports(&status, &distributors?);
    let channel = match options.channel {
        Some(name) => Some(create_channel_report(&session, name, &status).await?),
        None => None,
    };

    let mut text = format_reports(&nodes);
    if !gateways.is_empty() {
        text += &format!("\n\n{}", format_gateways(&gateways));
    }
    let mut sites = Vec::new();
    for url in &options.sites {
        sites.push(check_site(url, &newest_trust, options.admin.timeout).await?);
    }
    if !sites.is_empty() {
        let rows = sites.iter().map(|site| [site.url.clone(), site.state.to_string()]);
        text += &format!("\n\n{}", format_table(["SITE", "STATE"], rows));
    }
    let failed_site = sites.iter().find(|site| site.state != SiteState::Current);
    if let Some(ChannelReport { name, state, viewer_count, subscriber_count }) = &channel {
        let viewers =
            viewer_count.map_or("no count of viewers".to_owned(), |count| format_count(count as usize, "viewer"));
        text += &format!("\n\nChannel {name} is {}: {viewers}", state.describe());
        text.extend(subscriber_count.map(|count| format!(", {}", format_count(count, "subscriber"))));
        text.push('.');
    }
    let id = admin.trust().manifest_id();
    let unhealthy_count = nodes.iter().filter(|node| node.state != "serving").count();
    let rollback = if has_roster_majority(&status) { find_rollback(context, &session).await } else { Ok(None) };
    let has_expired = admin.get_newest_trust().manifest().is_some_and(|manifest| is_expired(manifest.expiry));
    let failed_gateway_count = gateways.iter().filter(|gateway| gateway.state != GatewayState::Serving).count();
    let is_healthy = unhealthy_count + failed_gateway_count == 0
        && matches!(rollback, Ok(None))
        && !has_expired
        && failed_site.is_none();
    let describe_gateway = |GatewayReport { url, node_address, state, .. }: &GatewayReport| json!({ "url": url, "node": node_address, "state": <&str>::from(state) });
    let value = json!({
        "healthy": is_healthy,
        "manifest_version": id.version,
        "nodes": nodes,
        "gateways": Vec::from_iter(gateways.iter().map(describe_gateway)),
        "sites": sites,
        "channel": channel,
    });
    context.output.print_result(value, text)?;
    if nodes.iter().filter_map(|node| node.manifest).any(|found| found != id) {
        context.output.print_warning(format_args!(
            "some nodes have another manifest than the local version {}; see `manifest push` and `manifest pull`",
            id.version
        ));
    }

    if let Some(refusal) = status.roster.iter().find_map(|node| node.refusal).filter(|_| !has_roster_majority(&status))
    {
        return Err(AdminError::Untrusted(refusal).into());
    }
    if let Ok(Some(description)) = &rollback {
        return Err(failure!(Unavailable, "{description}"));
    }
    if unhealthy_count > 0 {
        let consequence = if has_roster_majority(&status) {
            ""
        } else if let Some(cause) = session.describe_pending_roster_change().await {
            &format!("; removals with this manifest fail, since {cause}")
        } else if nodes.iter().all(|node| node.manifest.is_none()) {
            "; unless this host is cut off, the roster has no majority, so broadcasts are paused and removals fail"
        } else {
            "; the roster has no majority, so broadcasts are paused and removals fail"
        };
        return Err(failure!(Unavailable, "{unhealthy_count} of {} nodes are not serving{consequence}", nodes.len()));
    }
    rollback?;
    if failed_gateway_count > 0 {
        return Err(failure!(
            Unavailable,
            "{failed_gateway_count} of {} gateway URLs are not serving; browsers and clients without UDP need them",
            gateways.len()
        ));
    }
    if let Some(site) = failed_site {
        return Err(failure!(
            Unavailable,
            "{} is {}: {}",
            site.url,
            site.state,
            site.cause.as_deref().unwrap_or_default()
        ));
    }
    if let Some(channel) = channel.filter(|channel| options.require_live && channel.state != ChannelState::Live) {
        return Err(failure!(Unavailable, "the channel {} is {}", channel.name, channel.state.describe()));
    }
    if has_expired {
        return Err(failure!(
            Expired,
            "the manifest has expired, so nodes and publishers cannot start; sign and push one"
        ));
    }
    Ok(())
}

/// Returns the status of the cluster and of `channel`. It asks again if a relay has frames of a publisher that the roster
/// cannot describe yet, since those may carry only its title.
async fn get_settled_status(session: &AdminSession, channel: Option<StreamId>) -> Result<ClusterStatus, AdminError> {
    let status = session.admin.get_status(channel).await?;
    let has_frames = status
        .relays
        .iter()
        .filter_map(|relay| relay.status)
        .any(|relay| relay.has_publisher && relay.frame_age_ms.is_some());
    let has_view = status.roster.iter().any(|node| node.status.and_then(|node| node.publisher?.view_age).is_some());
    if !has_frames || has_view || !has_roster_majority(&status) {
        return Ok(status);
    }
    tokio::time::sleep(FIRST_REPORT_DELAY).await;
    session.admin.get_status(channel).await
}

/// Describes the first subscriber list in the working directory that has a removal which the roster lacks, or whose
/// channel has not recovered from an accepted data loss. Another directory's list may then have such a removal.
async fn find_rollback(context: &Context, session: &AdminSession) -> Result<Option<String>> {
    let admin = &session.admin;
    for name in find_channel_names().unwrap_or_default() {
        let store = SubscriberStore::for_credential(&session.credential, &name);
        let (list, cause) = match store.load_optional() {
            Ok(None) => continue,
            Ok(Some(list)) => match count_lost_removals(admin, &list).await? {
                0 => (Some(list), String::new()),
                count => return Ok(Some(describe_rollback(&list, count))),
            },
            Err(_) if session.credential.name_key.is_none() => (None, "only an administrator can read it".to_owned()),
            Err(cause) => (None, format!("{cause:#}")),
        };
        let gap_serial = admin.read_gap_serial().await?;
        let may_predate_loss = store.read_first_gap_serial() < Some(gap_serial)
            && list.as_ref().is_none_or(|list| has_ticket_before(list, gap_serial));
        if gap_serial > UPGRADE_GAP_SERIAL
            && may_predate_loss
            && !admin.list_holders(admin.get_channel(&name)).await?.is_complete
        {
            let message = format!(
                "{name} has not recovered from the roster's data loss, so removed tickets may play; run `subscriber \
                 sync --record-local-list` in every administrator's directory"
            );
            // Scripts wait for the exit code 0 between accepting a loss and that step, where no listed removal is lost.
            if list.is_none() {
                return Ok(Some(message));
            }
            context.output.print_warning(format_args!("{message}"));
        }
        if list.is_none() {
            let path = get_list_path(&name);
            context.output.print_warning(format_args!("{path:?} was not checked for lost removals: {cause}"));
        }
    }
    Ok(None)
}

/// Returns whether `list` has a ticket whose serial is below `gap_serial`, or is not recorded.
fn has_ticket_before(list: &SubscriberList, gap_serial: Serial) -> bool {
    list.entries.values().any(|entry| {
        entry.tickets.iter().any(|ticket| ticket.serial < gap_serial)
            || (entry.tickets.is_empty() && (entry.expiry.is_some() || !entry.is_undelivered))
    })
}

fn iterate_listed_relays(status: &ClusterStatus) -> impl Iterator<Item = &RelayReport> {
    status.relays.iter().filter(|relay| relay.enrollment.is_none())
}

fn has_roster_majority(status: &ClusterStatus) -> bool {
    status.roster.iter().filter_map(|node| node.status).filter(|node| node.is_serving).count() > status.roster.len() / 2
}

async fn create_channel_report(session: &AdminSession, name: String, status: &ClusterStatus) -> Result<ChannelReport> {
    let relays = Vec::from_iter(iterate_listed_relays(status).filter_map(|relay| relay.status));
    let publishers = Vec::from_iter(status.roster.iter().filter_map(|node| node.status?.publisher));
    let has_all_relays = relays.len() == iterate_listed_relays(status).count();
    let state = get_channel_state(&relays, has_all_relays, &publishers, has_roster_majority(status));
    let holders = match has_roster_majority(status) {
        true => session.admin.list_holders(session.admin.get_channel(&name)).await.ok(),
        false => None,
    };
    let has_no_holders = holders.as_ref().is_some_and(|holders| holders.subscribers.is_empty());
    if state == ChannelState::Offline && has_no_holders && !get_list_path(&name).exists() {
        return Err(create_unknown_channel_error(&name));
    }
    let subscriber_count = match holders {
        None => None,
        Some(holders) if holders.is_complete => {
            Some(holders.subscribers.iter().filter(|(_, state)| *state == SubscriberState::Active).count())
        }
        Some(_) => {
            let list = SubscriberStore::for_credential(&session.credential, &name).load_optional().ok().flatten();
            list.map(|list| list.entries.values().filter(|entry| !entry.is_removed).count())
        }
    };
    let viewer_count = (!relays.is_empty()).then(|| RelayReport::count_viewers(&status.relays));
    Ok(ChannelReport { name, state, viewer_count, subscriber_count })
}

fn get_channel_state(
    relays: &[RelayStatus],
    has_all_relays: bool,
    publishers: &[PublisherStatus],
    has_majority: bool,
) -> ChannelState {
    let is_recent = |age_ms: Option<u64>| age_ms.is_some_and(|age_ms| Duration::from_millis(age_ms) < MAX_ACTIVITY_AGE);
    let mut ingest_relays = relays.iter().filter(|relay| relay.has_publisher);
    let has_relay = ingest_relays.clone().next().is_some();
    let has_frames = ingest_relays.clone().any(|relay| is_recent(relay.frame_age_ms));
    let has_heartbeats = ingest_relays.any(|relay| is_recent(relay.bundle_age_ms));

    let publishers = publishers.iter().filter(|publisher| publisher.silence < MAX_ACTIVITY_AGE);
    // A node that misses the live publisher describes a standby, which has no view.
    let publisher = publishers.min_by_key(|publisher| (publisher.view_age.is_none(), publisher.silence));
    // A publisher seals no frame with a view as old as `VIEW_LEASE`. If this command finds no majority, only a view that
    // is still being renewed shows that the publisher reaches one.
    let has_current_view = publisher.and_then(|publisher| {
        let view_age = publisher.view_age?;
        Some(if has_majority { view_age < VIEW_LEASE } else { view_age + publisher.silence < VIEW_LEASE / 2 })
    });
    // A title is repeated in frames of its own, which relays cannot tell from the input's.
    let has_input = publisher
        .filter(|publisher| publisher.view_age.is_some())
        .is_none_or(|publisher| publisher.input_idle.is_some_and(|duration| duration < MAX_ACTIVITY_AGE));
    if has_frames && has_input {
        match has_current_view {
            Some(false) => ChannelState::Paused,
            None if !has_majority => ChannelState::Unknown,
            _ => ChannelState::Live,
        }
    } else if !has_heartbeats && !has_all_relays && publisher.is_some_and(|publisher| publisher.is_ready) {
        // The publisher's relay may be one that only this command does not reach.
        ChannelState::Unknown
    } else if has_current_view == Some(true) {
        match publisher.is_some_and(|publisher| publisher.is_ready) {
            _ if !has_heartbeats => ChannelState::NoRelay,
            true => ChannelState::Idle,
            false => ChannelState::Paused,
        }
    } else if publisher.is_some() && !has_relay && has_majority {
        ChannelState::NoRelay
    } else if has_heartbeats || publisher.is_some() {
        ChannelState::Paused
    } else if has_majority || has_all_relays {
        ChannelState::Offline
    } else {
        ChannelState::Unknown
    }
}

/// Returns whether `relay` reaches none of the relays that it has probed, although some of those must be running.
fn is_isolated(relay: &RelayStatus, cluster: &ClusterStatus) -> bool {
    // A relay that has not probed yet has only just started.
    let is_running = |report: &&RelayReport| report.status.is_some_and(|status| status.probed_relay_count > 0);
    let stopped_count = iterate_listed_relays(cluster).filter(|report| !is_running(report)).count();
    relay.unreachable_relay_count == relay.probed_relay_count && relay.probed_relay_count as usize > stopped_count
}

pub fn list_node_reports(status: &ClusterStatus, distributors: &[RelayReport]) -> Vec<NodeReport> {
    let describe_relay = |relay: &RelayReport| NodeReport {
        role: if relay.enrollment.is_some() { "enrolled" } else { "relay" },
        address: relay.entry.contact.address,
        zone: relay.entry.zone.escape_debug().to_string(),
        state: match relay.status {
            Some(status) if status.is_draining => "draining",
            Some(status) if status.is_stalled => "stalled",
            Some(relay_status) if is_isolated(&relay_status, status) => "isolated",
            Some(_) => "serving",
            None if relay.refusal.is_some() => "refused",
            None => "unreachable",
        },
        manifest_version: relay.status.map(|status| status.manifest.version),
        manifest: relay.status.map(|status| status.manifest),
        stored_manifest: relay.status.map(|status| status.stored_manifest),
        viewer_count: relay.status.map(|status| status.viewer_count),
        call_count: relay.status.map(|status| status.call_count),
    };
    let describe_roster_node = |node: &RosterReport| NodeReport {
        role: "roster",
        address: node.address,
        zone: String::new(),
        state: match node.status {
            Some(status) if status.state != RosterState::Serving => status.state.into(),
            // From here on the node records no new subscriber, which leaves the rest for removals.
            Some(status) if status.entry_count >= status.max_entry_count / 10 * 9 => "full",
            Some(_) => "serving",
            None if node.refusal.is_some() => "refused",
            None => "unreachable",
        },
        manifest_version: node.status.map(|status| status.manifest.version),
        manifest: node.status.map(|status| status.manifest),
        stored_manifest: node.status.map(|status| status.stored_manifest),
        viewer_count: None,
        call_count: None,
    };
    let describe_distributor = |report| NodeReport { role: "distributor", call_count: None, ..describe_relay(report) };
    (status.relays.iter().map(describe_relay))
        .chain(status.roster.iter().map(describe_roster_node))
        .chain(distributors.iter().map(describe_distributor))
        .collect()
}

fn format_gateways(gateways: &[GatewayReport]) -> String {
    let rows = gateways.iter().map(|gateway| {
        [
            gateway.url.escape_debug().to_string(),
            gateway.node_address.to_string(),
            <&str>::from(gateway.state).to_owned(),
        ]
    });
    format_table(["GATEWAY", "NODE", "STATE"], rows)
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

#[test]
fn recent_frames_make_a_channel_live_only_while_its_publisher_can_seal_more() {
    let (bundle_age_ms, frame_age_ms) = (Some(0), Some(1500));
    let relays = [RelayStatus { has_publisher: true, bundle_age_ms, frame_age_ms, ..RelayStatus::default() }];
    for (view_age_ms, has_majority, expected) in [
        (Some(2000), true, ChannelState::Live),
        (Some(4000), true, ChannelState::Paused),
        (Some(100), false, ChannelState::Live),
        (Some(2000), false, ChannelState::Paused),
        (Some(4000), false, ChannelState::Paused),
        (None, false, ChannelState::Unknown),
    ] {
        let view_age = view_age_ms.map(Duration::from_millis);
        let publisher = view_age.map(|_| PublisherStatus {
            silence: Duration::ZERO,
            view_age,
            input_idle: Some(Duration::ZERO),
            is_ready: true,
        });
        let state = get_channel_state(&relays, true, publisher.as_slice(), has_majority);
        assert_eq!(state, expected, "view_age = {view_age:?}, has_majority = {has_majority}");
    }
}

#[test]
fn relay_that_does_not_answer_is_not_blamed_on_a_ready_publisher() {
    let age = Some(Duration::ZERO);
    for (is_ready, expected) in [(true, ChannelState::Unknown), (false, ChannelState::NoRelay)] {
        let publisher = PublisherStatus { silence: Duration::ZERO, view_age: age, input_idle: age, is_ready };
        for relays in [&[][..], &[RelayStatus::default()]] {
            assert_eq!(get_channel_state(relays, false, &[publisher], true), expected);
        }
    }
}

#[test]
fn publisher_without_keys_is_paused_and_not_idle() {
    let age = Some(Duration::ZERO);
    let relays = [RelayStatus { has_publisher: true, bundle_age_ms: Some(0), ..RelayStatus::default() }];
    for (is_ready, expected) in [(true, ChannelState::Idle), (false, ChannelState::Paused)] {
        let publisher = PublisherStatus { silence: Duration::ZERO, view_age: age, input_idle: None, is_ready };
        assert_eq!(get_channel_state(&relays, true, &[publisher], true), expected);
    }
}
