//! `gateway`.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context as _, Result};
use blindrelay_gateway::{Gateway, GatewayConfig, Limits};
use clap::Args;
use tracing::info;

use super::acme::{AcmeClient, AcmeOptions};
use super::metrics::{Health, MetricsServer, Sample};
use super::register_stop_flag;
use super::tunnels::{CertificateMonitor, add_session_metrics, fit_limits, get_default_address, warn_about_limits};
use crate::context::Context;
use crate::failure::failure;

/// The interval at which the metrics are sampled and the certificate's files are read.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A WebSocket session has a TCP socket and a UDP socket.
const SESSION_DESCRIPTOR_COUNT: usize = 2;

#[derive(Args)]
pub struct GatewayOptions {
    /// The UDP address of the relay or roster node; no datagram goes anywhere else
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7400")]
    node: SocketAddr,
    /// The address to listen on: UDP for WebTransport and TCP for WebSocket [default: port 443 on all interfaces]
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// The TLS certificate chain in PEM format; the gateway follows changes of the file
    #[arg(long, value_name = "FILE", default_value = "fullchain.pem")]
    certificate: PathBuf,
    /// The certificate's private key in PEM format; the gateway follows changes of the file
    #[arg(long, value_name = "FILE", default_value = "privkey.pem")]
    certificate_key: PathBuf,
    #[command(flatten)]
    acme: AcmeOptions,
    /// Serve only WebSocket, without TLS, to a reverse proxy on this host; --listen must be a loopback address
    #[arg(long, requires = "listen", conflicts_with_all = ["certificate", "certificate_key", "acme"])]
    no_tls: bool,
    /// The most sessions in all
    #[arg(long, value_name = "COUNT", default_value_t = Limits::DEFAULT.max_session_count as u32,
        value_parser = clap::value_parser!(u32).range(1..))]
    max_sessions: u32,
    /// The most sessions of one IPv4 address or IPv6 /64 prefix
    #[arg(long, value_name = "COUNT", default_value_t = Limits::DEFAULT.max_address_session_count as u32,
        value_parser = clap::value_parser!(u32).range(1..))]
    max_sessions_per_address: u32,
    /// The number of threads for each of WebTransport and WebSocket; use at most one for each core
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    threads: u8,
    /// The TCP address of /metrics and /health
    #[arg(long, value_name = "ADDRESS", default_value_t = (Ipv4Addr::LOCALHOST, 7443).into())]
    metrics: SocketAddr,
}

impl GatewayOptions {
    fn create_config(&self, acme: Option<&AcmeClient>) -> Result<(GatewayConfig, Option<CertificateMonitor>)> {
        let bind_address = self.listen.unwrap_or_else(get_default_address);
        if self.no_tls && !bind_address.ip().is_loopback() {
            return Err(failure!(InvalidInput, "--no-tls needs a loopback address in --listen, not {bind_address}"));
        }
        let node_address = SocketAddr::new(self.node.ip().to_canonical(), self.node.port());
        if node_address.ip().is_unspecified() || node_address.ip().is_multicast() || node_address.port() == 0 {
            return Err(failure!(InvalidInput, "--node {node_address} is not a unicast address with a port"));
        }
        let load_certificate = || match acme {
            Some(client) => Ok(CertificateMonitor::new(client.certificate.clone())),
            None => CertificateMonitor::load(&self.certificate, &self.certificate_key),
        };
        let monitor = (!self.no_tls).then(load_certificate).transpose()?;
        let certificate = monitor.as_ref().map(|monitor| monitor.certificate.clone());
        let limits = Limits {
            max_session_count: self.max_sessions as usize,
            max_address_session_count: self.max_sessions_per_address as usize,
        };
        let limits = fit_limits(limits, SESSION_DESCRIPTOR_COUNT)?;
        Ok((
            GatewayConfig { bind_address, node_address, certificate, limits, thread_count: self.threads.into() },
            monitor,
        ))
    }
}

pub fn run_gateway(context: &Context, options: GatewayOptions) -> Result<()> {
    let acme = options.acme.open_client()?;
    let (config, certificate) = options.create_config(acme.as_ref())?;
    let GatewayConfig { bind_address, limits, .. } = config;
    let gateway = Gateway::start(config).with_context(|| format!("cannot listen on {bind_address}"))?;
    let metrics = MetricsServer::start(options.metrics)?;
    let is_stop_requested = register_stop_flag()?;
    context.output.start_log_thread()?;
    acme.map(AcmeClient::start_renewals).transpose()?;
    warn_about_limits(limits, options.max_sessions as usize);
    info!(port = gateway.local_address().port(), thread_count = options.threads, "the gateway started");

    let mut health = Health::Starting;
    while !is_stop_requested.load(Ordering::Relaxed) {
        anyhow::ensure!(!gateway.has_failed(), "a thread of the gateway has failed");
        let mut sample = create_sample(&gateway);
        certificate.iter().for_each(|certificate| certificate.update_sample(&mut sample));
        let previous_health = std::mem::replace(&mut health, sample.health);
        metrics.set_sample(sample);
        if health != previous_health {
            info!(state = <&str>::from(health), "the state changed");
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

fn create_sample(gateway: &Gateway) -> Sample {
    let stats = gateway.get_stats();
    let mut sample = Sample {
        health: Health::Serving,
        gauges: Vec::new(),
        measurements: Vec::new(),
        totals: vec![
            ("node_sent_bytes", "UDP payload sent to the node", stats.node_sent_bytes),
            ("node_received_bytes", "UDP payload received from the node", stats.node_received_bytes),
        ],
        events: Default::default(),
    };
    add_session_metrics(gateway.sessions(), &mut sample);
    sample
}
