//! The HTTP endpoints `/metrics` (Prometheus) and `/health`. Labels are static strings, so they hold no user data.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use blindrelay_proto::Counters;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{Response, StatusCode};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use super::http::start_http_server;

/// A node whose newest sample is older than this is reported as unresponsive.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(10);
/// These events are exported from 0 on, because Prometheus computes no increase for the first sample of a series.
const ALERT_REASONS: [&str; 2] = ["socket_receive_buffer_full", "socket_send_buffer_full"];
const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const TEXT_TYPE: &str = "text/plain; charset=utf-8";

/// The state that `/health` reports. Only `Serving` and `Standby` have the status 200.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Health {
    #[default]
    Starting,
    Serving,
    Recovering,
    Draining,
    DataLoss,
    StorageError,
    StorageStalled,
    ManifestExpired,
    /// A gateway's TLS certificate has expired.
    CertificateExpired,
    /// `--acme` has not obtained a certificate yet.
    NoCertificate,
    /// No relay of the manifest answers an enrolled relay, or accepts its credential.
    Unregistered,
    /// The count of an enrolled relay's credential is used up, or another enrolled relay has its address.
    EnrollmentFull,
    /// A membership service's token file is unreadable or invalid.
    NoTokens,
    Unresponsive,
    /// A publisher, key distributor or membership service has no fresh view of the roster.
    Paused,
    /// No relay takes the stream of a publisher or key distributor.
    Unreachable,
    /// A publisher is ready to take over its channel.
    Standby,
}

impl Health {
    fn is_healthy(self) -> bool {
        matches!(self, Self::Serving | Self::Standby)
    }
}

/// The name, help text and value of a metric.
pub type Metric<T = u64> = (&'static str, &'static str, T);

/// One reading of a node.
#[derive(Clone, Default)]
pub struct Sample {
    pub health: Health,
    pub gauges: Vec<Metric>,
    /// Gauges that are not counts.
    pub measurements: Vec<Metric<f64>>,
    pub totals: Vec<Metric>,
    pub events: Counters,
}

/// Serves the newest sample from a thread of its own, so that a slow HTTP client cannot delay the node.
pub struct MetricsServer {
    newest: Arc<Mutex<(Instant, Sample)>>,
    /// Dropping it closes the port.
    _shutdown_sender: tokio::sync::oneshot::Sender<()>,
}

impl MetricsServer {
    pub fn start(address: SocketAddr) -> Result<Self> {
        let newest = Arc::new(Mutex::new((Instant::now(), Sample::default())));
        let shared = newest.clone();
        let handle_request = move |path: &str| {
            let (time, sample) = shared.lock().unwrap_or_else(PoisonError::into_inner).clone();
            let health = if time.elapsed() < MAX_SAMPLE_AGE { sample.health } else { Health::Unresponsive };
            create_response(path, Sample { health, ..sample }).map(Into::into)
        };
        let (shutdown_sender, shutdown) = tokio::sync::oneshot::channel();
        start_http_server(address, shutdown, handle_request)
            .map_err(|cause| anyhow!("cannot serve metrics on TCP {address}: {cause}; choose another --metrics"))?;
        Ok(Self { newest, _shutdown_sender: shutdown_sender })
    }

    pub fn set_sample(&self, sample: Sample) {
        *self.newest.lock().unwrap_or_else(PoisonError::into_inner) = (Instant::now(), sample);
    }
}

fn create_response(path: &str, sample: Sample) -> Response<String> {
    let (status, content_type, body) = match path {
        "/metrics" => (StatusCode::OK, OPENMETRICS_TYPE, encode_metrics(sample)),
        "/health" => {
            let status = if sample.health.is_healthy() { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
            (status, TEXT_TYPE, format!("{}\n", <&str>::from(sample.health)))
        }
        _ => (StatusCode::NOT_FOUND, TEXT_TYPE, "the paths are /metrics and /health\n".to_owned()),
    };
    let mut response = Response::new(body);
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

fn encode_metrics(sample: Sample) -> String {
    let mut registry = Registry::with_prefix("blindrelay");
    let serving = ("serving", "1 while /health is 200, otherwise 0", u64::from(sample.health.is_healthy()));
    for (name, help, value) in sample.gauges.into_iter().chain([serving]) {
        registry.register(name, help, ConstGauge::new(i64::try_from(value).unwrap_or(i64::MAX)));
    }
    for (name, help, value) in sample.measurements {
        registry.register(name, help, ConstGauge::new(value));
    }
    let state = Family::<[(&str, &str); 1], Gauge>::default();
    state.get_or_create(&[("state", sample.health.into())]).set(1);
    registry.register("state", "1 for the state that /health reports", state);
    for (name, help, value) in sample.totals {
        registry.register(name, help, ConstCounter::new(value));
    }
    let events = Family::<[(&str, &str); 1], Counter>::default();
    for (reason, count) in sample.events.iter().chain(ALERT_REASONS.map(|reason| (reason, 0))) {
        events.get_or_create(&[("reason", reason)]).inc_by(count);
    }
    registry.register("events", "Dropped input, refusals and other events, by reason", events);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string succeeds");
    text
}
