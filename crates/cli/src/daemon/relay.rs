//! `relay`.

use anyhow::{Context as _, Result, ensure};
use blindrelay_proto::{ManifestId, Reachable, Trust};
use blindrelay_relay::server::{Server, ServerConfig};
use clap::Args;
use tracing::info;

use super::manifest::refresh_trust;
use super::metrics::{Health, Sample};
use super::{Monitor, NodeKeyOption, NodeOptions, NodeSetup, Service, StopReason};
use crate::context::Context;

/// The default limit of viewers for each worker thread.
pub const DEFAULT_VIEWERS_PER_THREAD: usize = 5000;

#[derive(Args)]
pub struct RelayOptions {
    #[command(flatten)]
    key: NodeKeyOption,
    #[command(flatten)]
    node: NodeOptions,
    /// The number of worker threads; use at most one for each core
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    threads: u8,
    /// Refuse new viewers above this number of viewers [default: 5000 for each thread]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    max_viewers: Option<u32>,
    /// Send at most this many megabits of UDP payload per second; the newest viewers lose their video first
    #[arg(long, value_name = "MBPS", value_parser = clap::value_parser!(u32).range(1..))]
    max_egress_mbps: Option<u32>,
}

struct RelayService {
    server: Server,
    health: Health,
    max_viewer_count: usize,
}

impl Service for RelayService {
    fn get_sample(&self) -> Result<Sample> {
        let stats = self.server.get_stats();
        ensure!(self.server.is_running(), "a worker thread panicked");
        let round_trip = stats.viewer_links.get_mean_round_trip();
        let sample = Sample {
            health: self.health,
            gauges: vec![
                ("viewers", "Links of viewers", stats.viewer_count as u64),
                ("viewer_limit", "The number of viewers at which joiners are redirected", self.max_viewer_count as u64),
                ("calls", "Calls whose media passes through", stats.call_count as u64),
                ("streams", "Broadcasts and reporters' lines, counted once for each worker", stats.stream_count as u64),
                ("children", "Links of downstream relays and workers", stats.child_count as u64),
                ("publishers", "Links of publishers, standby links included", stats.publisher_count as u64),
            ],
            measurements: vec![
                (
                    "viewer_loss_ratio",
                    "The mean packet loss of a sample of viewers",
                    stats.viewer_links.get_mean_loss(),
                ),
                ("viewer_round_trip_seconds", "The mean round trip of a sample of viewers", round_trip.as_secs_f64()),
                (
                    "send_interval_seconds",
                    "The time between batches that the load requires",
                    stats.send_interval.as_secs_f64(),
                ),
                (
                    "worker_busy_ratio",
                    "The utilization of the busiest worker",
                    f64::from(stats.utilization_percent) / 100.0,
                ),
            ],
            totals: vec![
                ("viewer_sent_bytes", "UDP payload sent to viewers", stats.viewer_bytes),
                ("backbone_sent_bytes", "UDP payload sent to relays and publishers", stats.backbone_bytes),
                ("call_sent_bytes", "UDP payload sent to the parties of calls", stats.call_bytes),
            ],
            events: stats.counters,
        };
        Ok(sample)
    }

    fn take_manifest_source(&self) -> Option<[std::net::SocketAddr; 2]> {
        self.server.take_manifest_source()
    }

    fn get_trust(&self) -> Trust {
        self.server.get_trust()
    }

    fn merge_trust(&self, trust: &Trust) {
        self.server.merge_trust(trust);
    }

    fn set_stored_manifest(&self, manifest: ManifestId) {
        self.server.set_stored_manifest(manifest);
    }
}

fn start_service(options: &RelayOptions, setup: &NodeSetup) -> Result<RelayService> {
    let default_viewer_count = DEFAULT_VIEWERS_PER_THREAD * usize::from(options.threads);
    let max_viewer_count = options.max_viewers.map_or(default_viewer_count, |count| count as usize);
    let server = Server::start(ServerConfig {
        identity: setup.identity.clone(),
        trust: setup.trust.clone(),
        bind_address: setup.bind_address,
        worker_count: options.threads,
        max_viewer_count,
        max_egress_rate: options.max_egress_mbps.map(|mbps| f64::from(mbps) * 1e6 / 8.0),
    })
    .with_context(|| format!("cannot listen on UDP {}", setup.bind_address))?;
    Ok(RelayService { server, health: Health::Serving, max_viewer_count })
}

pub fn run_relay(context: &Context, options: RelayOptions) -> Result<()> {
    let mut setup = options.node.load_setup(&options.key, "relay", |manifest| {
        manifest.relays.iter().flat_map(Reachable::list_contacts).collect()
    })?;
    // The file may be a backup, or lack a revocation that was pushed while the relay was down.
    setup.update_trust(refresh_trust(setup.trust.clone())?);
    let mut service = start_service(&options, &setup)?;
    let mut monitor = Monitor::start(context, &options.node, &setup)?;
    info!(port = service.server.local_address().port(), thread_count = options.threads, "the relay started");
    while monitor.run_until_stop(&service, &mut setup)? == StopReason::AddressChange {
        // The previous server gives its clients the manifest while it drains, unless its port is needed.
        let previous = Some(service.server).filter(|server| server.local_address().port() != setup.bind_address.port());
        service = start_service(&options, &setup)?;
        monitor.attach_service(&service, &options.node, &setup);
        if let Some(previous) = previous {
            previous.start_drain();
            monitor.run_until(&service, || previous.is_drained())?;
            previous.stop()?;
        }
    }

    service.server.start_drain();
    service.health = Health::Draining;
    monitor.run_until(&service, || service.server.is_drained())?;
    let stats = service.server.get_stats();
    info!(remaining_viewer_count = stats.viewer_count, remaining_call_count = stats.call_count, "the relay drained");
    Ok(service.server.stop()?)
}
