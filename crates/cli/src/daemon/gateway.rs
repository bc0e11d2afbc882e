//! `gateway`.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context as _, Result};
use blindrelay_gateway::{Certificate, Gateway, GatewayConfig, GatewayStats, Limits};
use blindrelay_net::get_now;
use blindrelay_net::process::raise_descriptor_limit;
use clap::Args;
use tracing::{info, warn};

use super::metrics::{Health, MetricsServer, Sample};
use super::{get_unspecified_address, register_stop_flag};
use crate::context::Context;
use crate::expiry::format_time;
use crate::failure::failure;

const HTTPS_PORT: u16 = 443;
/// The interval at which the metrics are sampled and the certificate's files are read.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A WebSocket session has a TCP socket and a UDP socket.
const SESSION_DESCRIPTOR_COUNT: usize = 2;
/// The descriptors that remain for the metrics server and for files.
const RESERVED_DESCRIPTOR_COUNT: usize = 128;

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
    /// Serve only WebSocket, without TLS, to a reverse proxy on this host; --listen must be a loopback address
    #[arg(long, requires = "listen", conflicts_with_all = ["certificate", "certificate_key"])]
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
    fn create_config(&self) -> Result<GatewayConfig> {
        let bind_address = self.listen.unwrap_or_else(|| get_unspecified_address(HTTPS_PORT));
        if self.no_tls && !bind_address.ip().is_loopback() {
            return Err(failure!(InvalidInput, "--no-tls needs a loopback address in --listen, not {bind_address}"));
        }
        let node_address = SocketAddr::new(self.node.ip().to_canonical(), self.node.port());
        if node_address.ip().is_unspecified() || node_address.ip().is_multicast() || node_address.port() == 0 {
            return Err(failure!(InvalidInput, "--node {node_address} is not a unicast address with a port"));
        }
        let load_certificate = || Certificate::load(&self.certificate, &self.certificate_key).map(Arc::new);
        let certificate = (!self.no_tls).then(load_certificate).transpose();
        let certificate = certificate.map_err(|cause| failure!(InvalidInput, "{cause}"))?;
        let descriptor_count = raise_descriptor_limit()?.saturating_sub(RESERVED_DESCRIPTOR_COUNT);
        let limits = Limits {
            max_session_count: (descriptor_count / SESSION_DESCRIPTOR_COUNT).min(self.max_sessions as usize),
            max_address_session_count: self.max_sessions_per_address as usize,
        };
        Ok(GatewayConfig { bind_address, node_address, certificate, limits, thread_count: self.threads.into() })
    }
}

pub fn run_gateway(context: &Context, options: GatewayOptions) -> Result<()> {
    let config = options.create_config()?;
    let GatewayConfig { bind_address, limits, .. } = config;
    let certificate = config.certificate.clone();
    let gateway = Gateway::start(config).with_context(|| format!("cannot listen on {bind_address}"))?;
    let metrics = MetricsServer::start(options.metrics)?;
    let is_stop_requested = register_stop_flag()?;
    context.output.start_log_thread()?;
    if limits.max_session_count < options.max_sessions as usize {
        warn!(session_limit = limits.max_session_count, "the limit of open files is too low for --max-sessions");
    }
    info!(port = gateway.local_address().port(), thread_count = options.threads, "the gateway started");

    let mut health = Health::Starting;
    let mut reload_error = None;
    while !is_stop_requested.load(Ordering::Relaxed) {
        anyhow::ensure!(!gateway.has_failed(), "a thread of the gateway has failed");
        let mut sample = create_sample(gateway.get_stats(), limits);
        if let Some(certificate) = &certificate {
            reload_certificate(certificate, &mut reload_error);
            let expiry = certificate.get_expiry();
            sample.gauges.push(("certificate_expiry_timestamp_seconds", "When the TLS certificate expires", expiry.0));
            if get_now().wall > expiry {
                sample.health = Health::CertificateExpired;
            }
        }
        let previous_health = std::mem::replace(&mut health, sample.health);
        metrics.set_sample(sample);
        if health != previous_health {
            info!(state = <&str>::from(health), "the state changed");
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Logs a new certificate, and an error that differs from `previous_error`.
fn reload_certificate(certificate: &Certificate, previous_error: &mut Option<String>) {
    let result = certificate.reload_files().map_err(|error| error.to_string());
    match &result {
        Ok(true) => info!(expiry = format_time(certificate.get_expiry()), "the certificate was reloaded"),
        Err(error) if previous_error.as_ref() != Some(error) => warn!(error, "the previous certificate stays in use"),
        _ => {}
    }
    *previous_error = result.err();
}

fn create_sample(stats: GatewayStats, limits: Limits) -> Sample {
    Sample {
        health: Health::Serving,
        gauges: vec![
            ("webtransport_sessions", "Open WebTransport sessions", stats.web_transport_session_count as u64),
            ("websocket_sessions", "Open WebSocket sessions", stats.web_socket_session_count as u64),
            ("session_limit", "The number of sessions at which clients are refused", limits.max_session_count as u64),
        ],
        measurements: Vec::new(),
        totals: vec![
            ("node_sent_bytes", "UDP payload sent to the node", stats.node_sent_bytes),
            ("node_received_bytes", "UDP payload received from the node", stats.node_received_bytes),
        ],
        events: stats.counters,
    }
}
