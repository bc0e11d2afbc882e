//! `relay`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use blindrelay_carrier::listener::ListenerGroup;
use blindrelay_carrier::{Limits, SessionTable};
use blindrelay_proto::{Delegated, Enrollment, ManifestId, Reachable, Trust, UnixTime};
use blindrelay_relay::server::{Server, ServerConfig};
use clap::{ArgGroup, Args};
use tracing::info;

use super::acme::{AcmeClient, AcmeOptions};
use super::enrollment::{EnrollmentOptions, add_enrollment_state, check_enrollment};
use super::manifest::refresh_trust;
use super::metrics::{Health, Sample};
use super::tunnels::{CertificateMonitor, add_session_metrics, fit_limits, get_default_address, warn_about_limits};
use super::{Monitor, NodeKeyOption, NodeOptions, NodeSetup, Service, StopReason};
use crate::context::Context;

/// The default limit of viewers for each worker thread.
pub const DEFAULT_VIEWERS_PER_THREAD: usize = 20_000;

#[derive(Args)]
pub struct RelayOptions {
    #[command(flatten)]
    key: NodeKeyOption,
    #[command(flatten)]
    node: NodeOptions,
    /// The number of worker threads; use at most one for each core
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    threads: u8,
    /// Refuse new viewers above this number of viewers [default: 20000 for each thread]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    max_viewers: Option<u32>,
    /// Send at most this many megabits of UDP payload per second; the newest viewers lose their video first
    #[arg(long, value_name = "MBPS", value_parser = clap::value_parser!(u32).range(1..))]
    max_egress_mbps: Option<u32>,
    #[command(flatten)]
    browsers: BrowserOptions,
    #[command(flatten)]
    enrollment: EnrollmentOptions,
}

#[derive(Args)]
#[command(next_help_heading = "Browsers", group(ArgGroup::new("tls").args(["certificate", "acme"])))]
struct BrowserOptions {
    /// Serve WebTransport and WebSocket with this TLS certificate chain in PEM format; the relay follows changes of the file
    #[arg(long, value_name = "FILE")]
    certificate: Option<PathBuf>,
    /// The certificate's private key in PEM format; the relay follows changes of the file
    #[arg(long, value_name = "FILE", default_value = "privkey.pem", requires = "certificate")]
    certificate_key: PathBuf,
    #[command(flatten)]
    acme: AcmeOptions,
    /// The address to listen on: UDP for WebTransport and TCP for WebSocket [default: port 443 on all interfaces]
    #[arg(long, value_name = "ADDRESS", requires = "tls")]
    https_listen: Option<SocketAddr>,
    /// The most sessions in all [default: 20000 for each thread]
    #[arg(long, value_name = "COUNT", requires = "tls", value_parser = clap::value_parser!(u32).range(1..))]
    max_sessions: Option<u32>,
    /// The most sessions of one IPv4 address or IPv6 /64 prefix
    #[arg(long, value_name = "COUNT", default_value_t = Limits::DEFAULT.max_address_session_count as u32,
        requires = "tls", value_parser = clap::value_parser!(u32).range(1..))]
    max_sessions_per_address: u32,
}

impl RelayOptions {
    fn get_max_session_count(&self) -> usize {
        let default_count = Limits::DEFAULT.max_session_count * usize::from(self.threads);
        self.browsers.max_sessions.map_or(default_count, |count| count as usize)
    }

    fn bind_listeners(&self, monitor: &CertificateMonitor, setup: &NodeSetup) -> Result<ListenerGroup> {
        let address = self.browsers.https_listen.unwrap_or_else(get_default_address);
        let limits = Limits {
            max_session_count: self.get_max_session_count(),
            max_address_session_count: self.browsers.max_sessions_per_address as usize,
        };
        let identity = Some(setup.identity.clone());
        ListenerGroup::bind(address, self.threads, Some(monitor.certificate.clone()), identity, fit_limits(limits, 1)?)
            .with_context(|| format!("cannot listen for browsers on {address}"))
    }
}

struct RelayService {
    server: Server,
    health: Health,
    max_viewer_count: usize,
    /// Both are `None` without TLS.
    certificate: Option<Rc<CertificateMonitor>>,
    sessions: Option<Arc<SessionTable>>,
    /// The record of an enrolled relay.
    enrollment: Option<Delegated<Enrollment>>,
}

impl Service for RelayService {
    fn get_sample(&self) -> Result<Sample> {
        let stats = self.server.get_stats();
        ensure!(self.server.is_running(), "a worker thread panicked");
        let round_trip = stats.viewer_links.get_mean_round_trip();
        let mut sample = Sample {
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
        self.sessions.iter().for_each(|table| add_session_metrics(table, &mut sample));
        self.certificate.iter().for_each(|certificate| certificate.update_sample(&mut sample));
        if let Some(record) = &self.enrollment {
            check_enrollment(&self.get_trust(), record)?;
            let states = self.server.call_workers(|relay, _| relay.get_enrollment_state());
            add_enrollment_state(states.into_iter().flatten().next().unwrap_or_default(), &mut sample);
        } else {
            let enrolled_count = self.get_trust().enrolled_relays().records().len() as u64;
            sample.gauges.push(("enrolled_relays", "The enrolled relays that are registered here", enrolled_count));
        }
        Ok(sample)
    }

    fn get_credential_expiry(&self) -> Option<UnixTime> {
        self.enrollment.as_ref().map(|record| record.credential.get_unverified().expiry)
    }

    fn take_manifest_source(&self) -> Option<[SocketAddr; 2]> {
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

fn start_service(
    options: &RelayOptions,
    setup: &NodeSetup,
    certificate: Option<Rc<CertificateMonitor>>,
) -> Result<RelayService> {
    let default_viewer_count = DEFAULT_VIEWERS_PER_THREAD * usize::from(options.threads);
    let max_viewer_count = options.max_viewers.map_or(default_viewer_count, |count| count as usize);
    let listeners = certificate.as_ref().map(|monitor| options.bind_listeners(monitor, setup)).transpose()?;
    let sessions = listeners.as_ref().map(|listeners| listeners.table.clone());
    let config = ServerConfig {
        identity: setup.identity.clone(),
        trust: setup.trust.clone(),
        bind_address: setup.bind_address,
        worker_count: options.threads,
        max_viewer_count,
        max_egress_rate: options.max_egress_mbps.map(|mbps| f64::from(mbps) * 1e6 / 8.0),
    };
    let server = Server::start_with(config, listeners, |relay, _| relay)
        .with_context(|| format!("cannot listen on UDP {}", setup.bind_address))?;
    let enrollment = setup.trust.enrolled_relays().find_record(&setup.identity.public().signing).cloned();
    Ok(RelayService { server, health: Health::Serving, max_viewer_count, certificate, sessions, enrollment })
}

pub fn run_relay(context: &Context, options: RelayOptions) -> Result<()> {
    let mut setup =
        match options.enrollment.load_setup(context, &options.node, options.browsers.acme.list_gateway_urls())? {
            Some(setup) => setup,
            None => options.node.load_setup(&options.key, "relay", |manifest| {
                manifest.relays.iter().flat_map(Reachable::list_contacts).collect()
            })?,
        };
    let load_certificate = |path| CertificateMonitor::load(path, &options.browsers.certificate_key).map(Rc::new);
    let certificate = options.browsers.certificate.as_deref().map(load_certificate).transpose()?;
    let acme = options.browsers.acme.open_client()?;
    let certificate =
        certificate.or_else(|| Some(Rc::new(CertificateMonitor::new(acme.as_ref()?.certificate.clone()))));
    // The file may be a backup, or lack a revocation that was pushed while the relay was down.
    if setup.trust.enrolled_relays().records().is_empty() {
        setup.update_trust(refresh_trust(setup.trust.clone())?);
    }
    let mut service = start_service(&options, &setup, certificate.clone())?;
    let mut monitor = Monitor::start(context, &options.node, &setup)?;
    acme.map(AcmeClient::start_renewals).transpose()?;
    service.sessions.iter().for_each(|table| warn_about_limits(table.limits(), options.get_max_session_count()));
    info!(port = service.server.local_address().port(), thread_count = options.threads, "the relay started");
    while monitor.run_until_stop(&service, &mut setup)? == StopReason::AddressChange {
        service.server.close_listeners();
        // The previous server gives its clients the manifest while it drains, unless its port is needed.
        let previous = Some(service.server).filter(|server| server.local_address().port() != setup.bind_address.port());
        service = start_service(&options, &setup, certificate.clone())?;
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
