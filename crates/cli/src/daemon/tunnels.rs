//! What `relay` and `gateway` share to serve WebTransport and WebSocket: the limits, the certificate and the metrics.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use blindrelay_carrier::listener::{Certificate, CertificateError};
use blindrelay_carrier::{Carrier, Limits, SessionTable};
use blindrelay_net::get_now;
use tracing::{info, warn};

use super::descriptors::count_client_descriptors;
use super::metrics::{Health, Sample};
use crate::expiry::format_time;
use crate::failure::{Failure, FailureKind, classify_read_error};

const HTTPS_PORT: u16 = 443;

/// Returns the address to listen on by default: port 443 on all interfaces.
pub fn get_default_address() -> SocketAddr {
    super::get_unspecified_address(HTTPS_PORT)
}

/// Returns `limits`, with only as many sessions as the process can open if each has `session_descriptor_count`.
pub fn fit_limits(limits: Limits, session_descriptor_count: usize) -> Result<Limits> {
    let descriptor_count = count_client_descriptors()?;
    Ok(Limits {
        max_session_count: limits.max_session_count.min(descriptor_count / session_descriptor_count),
        ..limits
    })
}

/// Logs if the descriptor limit has lowered `limits` below `requested_count` sessions.
pub fn warn_about_limits(limits: Limits, requested_count: usize) {
    if limits.max_session_count < requested_count {
        warn!(session_limit = limits.max_session_count, "the limit of open files is too low for --max-sessions");
    }
}

/// Adds the gauges and the counters of `table` to `sample`.
pub fn add_session_metrics(table: &SessionTable, sample: &mut Sample) {
    let [web_transport_count, web_socket_count] =
        [Carrier::WebTransport, Carrier::WebSocket].map(|carrier| table.get_session_count(carrier) as u64);
    let session_limit = table.limits().max_session_count as u64;
    sample.gauges.extend([
        ("webtransport_sessions", "Open WebTransport sessions", web_transport_count),
        ("websocket_sessions", "Open WebSocket sessions", web_socket_count),
        ("session_limit", "The number of sessions at which clients are refused", session_limit),
    ]);
    sample.events.merge(&table.get_counters());
}

/// A certificate that follows its files, and logs their changes.
pub struct CertificateMonitor {
    pub certificate: Arc<Certificate>,
    reload_error: RefCell<Option<String>>,
}

impl CertificateMonitor {
    pub fn load(chain_path: &Path, key_path: &Path) -> Result<Self> {
        let certificate = Certificate::load(chain_path, key_path).map_err(|error| {
            let kind = match &error {
                CertificateError::Read(_, cause) => classify_read_error(cause),
                _ => FailureKind::InvalidInput,
            };
            Failure { kind, message: error.to_string() }
        })?;
        Ok(Self::new(Arc::new(certificate)))
    }

    pub fn new(certificate: Arc<Certificate>) -> Self {
        Self { certificate, reload_error: RefCell::default() }
    }

    /// Reads the files again, and adds the certificate's state to `sample`.
    pub fn update_sample(&self, sample: &mut Sample) {
        let result = self.certificate.reload_files().map_err(|error| error.to_string());
        let expiry = self.certificate.get_expiry();
        let is_absent = expiry.0 == 0;
        match (&result, self.reload_error.replace(result.clone().err())) {
            (Ok(true), _) => info!(expiry = format_time(expiry), "the certificate was reloaded"),
            (Err(error), previous_error) if previous_error.as_ref() != Some(error) && !is_absent => {
                warn!(error, "the previous certificate stays in use")
            }
            _ => {}
        }
        sample.gauges.push(("certificate_expiry_timestamp_seconds", "When the TLS certificate expires", expiry.0));
        if sample.health == Health::Serving && get_now().wall > expiry {
            sample.health = if is_absent { Health::NoCertificate } else { Health::CertificateExpired };
        }
    }
}
