//! `membership serve`.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use blindrelay_carrier::create_tls_config;
use blindrelay_client::admin::{Admin, AdminError};
use blindrelay_client::store::{Record, ServiceStart, StagedFile, TicketShortener, read_text};
use blindrelay_membership::{Members, Service, Tokens, bind_listener, serve_connections};
use blindrelay_net::get_now;
use blindrelay_proto::{Credential, Entropy, Role, Signed};
use clap::{Args, Subcommand};
use data_encoding::HEXLOWER;
use tracing::{info, warn};
use url::Url;
use zeroize::Zeroizing;

use super::descriptors::count_client_descriptors;
use super::metrics::{Health, MetricsServer, Sample};
use super::tunnels::CertificateMonitor;
use crate::commands::subscriber::parse_player_url;
use crate::context::{Context, MANIFEST_PATH, StopSignals};
use crate::failure::failure;

/// The interval at which the roster's health is checked, and the files of the tokens and the certificate are read.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long a request to the roster may make no progress. A webhook's sender usually waits for 10 s or more.
const ROSTER_TIMEOUT: Duration = Duration::from_secs(5);
/// After a stop signal, the requests in progress have this long.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// The time in which the connections write the responses of the last requests.
const FLUSH_DELAY: Duration = Duration::from_millis(50);

#[derive(Subcommand)]
pub enum MembershipCommand {
    /// Serve the HTTP API through which a members' site admits and removes subscribers
    #[command(after_help = "Examples:
  blindrelay membership serve --link https://watch.example.org/
  blindrelay membership serve --link https://watch.example.org/ --listen [::]:7480 --certificate a.pem --certificate-key a.key")]
    Serve(ServeOptions),
}

#[derive(Args)]
pub struct ServeOptions {
    /// The URL of the web player, which the members' links open
    #[arg(long, value_name = "URL", value_parser = parse_player_url)]
    link: Url,
    /// The membership credential, which names the channel
    #[arg(long, value_name = "FILE", default_value = "membership.key")]
    credential: PathBuf,
    /// The signed manifest
    #[arg(long, value_name = "FILE", default_value = MANIFEST_PATH)]
    manifest: PathBuf,
    /// The accepted bearer tokens, one on each line; the service follows changes, and creates a missing file
    #[arg(long, value_name = "FILE", default_value = "membership.tokens")]
    tokens: PathBuf,
    /// The TCP address to listen on; one that is not loopback needs --certificate
    #[arg(long, value_name = "ADDRESS", default_value_t = (Ipv4Addr::LOCALHOST, 7480).into())]
    listen: SocketAddr,
    /// The TLS certificate chain in PEM format; the service follows changes of the file
    #[arg(long, value_name = "FILE", requires = "certificate_key")]
    certificate: Option<PathBuf>,
    /// The certificate's private key in PEM format
    #[arg(long, value_name = "FILE", requires = "certificate")]
    certificate_key: Option<PathBuf>,
    /// The TCP address of /metrics and /health
    #[arg(long, value_name = "ADDRESS", default_value_t = (Ipv4Addr::LOCALHOST, 7481).into())]
    metrics: SocketAddr,
}

impl MembershipCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let Self::Serve(options) = self;
        let paths = options.certificate.as_ref().zip(options.certificate_key.as_ref());
        let certificate = paths.map(|(chain, key)| CertificateMonitor::load(chain, key)).transpose()?;
        if certificate.is_none() && !options.listen.ip().to_canonical().is_loopback() {
            return Err(failure!(
                InvalidInput,
                "--listen {} is not a loopback address, so it needs --certificate and --certificate-key",
                options.listen
            ));
        }
        let (file, trust) = context.load_credential(&options.credential, &options.manifest, "membership")?;
        let (credential, Credential { role, expiry, .. }) = (file.signer.credential.clone(), file.credential().clone());
        let Role::Membership(channel) = role else { unreachable!("load_credential has checked the role") };
        let members = Members::new(Admin::start(file, trust)?.with_timeout(ROSTER_TIMEOUT), channel, expiry);
        if TicketShortener::new(members.admin().trust(), &credential).is_none() {
            context.output.print_warning(crate::commands::subscriber::LONG_LINK_WARNING);
        }
        let start_file = StartFile::load(options.credential.with_added_extension("start"), &members);
        if !options.tokens.try_exists()? {
            create_token_file(&options.tokens)?;
        }
        let service = Arc::new(Service::new(members, options.link.clone(), load_tokens(&options.tokens)?));
        let mut signals = StopSignals::register()?;
        let listener = bind_listener(options.listen).with_context(|| format!("cannot listen on {}", options.listen))?;
        let metrics = MetricsServer::start(options.metrics)?;
        let descriptor_count = count_client_descriptors()?;
        context.output.start_log_thread()?;
        info!(port = listener.local_addr()?.port(), "the membership service started");

        let tls_config =
            certificate.as_ref().map(|monitor| create_tls_config(monitor.certificate.clone(), b"http/1.1"));
        let serve = async {
            let result = tokio::select! {
                () = serve_connections(listener, tls_config.map(Arc::new), service.clone(), descriptor_count) => Ok(()),
                () = follow_tokens(&service, &options.tokens) => Ok(()),
                result = report_health(&service, &credential, certificate.as_ref(), &metrics, start_file) => result,
                () = signals.wait_for_signal() => Ok(()),
            };
            let _ = tokio::time::timeout(DRAIN_TIMEOUT, service.drain_requests()).await;
            tokio::time::sleep(FLUSH_DELAY).await;
            result
        };
        context.run_storing_manifests(&options.manifest, || service.members.admin().get_newest_trust(), serve).await
    }
}

/// Keeps the service's first start across a restart during which the roster loses it. The service works without the file.
struct StartFile {
    path: PathBuf,
    /// What was last read or written, even if that write failed.
    start: Option<ServiceStart>,
}

impl StartFile {
    fn load(path: PathBuf, members: &Members) -> Self {
        match ServiceStart::load(&path) {
            Ok(start) => members.restore_first_start(start),
            Err(error) if error.is_not_found() => {}
            Err(error) => warn!(%error, "the stored time of the first start is not used"),
        }
        Self { path, start: members.get_first_start() }
    }

    /// Writes on another thread, so that a stalled disk delays no request.
    fn store_change(&mut self, members: &Members) {
        let Some(start) = members.get_first_start().filter(|start| Some(*start) != self.start) else { return };
        self.start = Some(start);
        let path = self.path.clone();
        tokio::task::spawn_blocking(move || {
            if let Err(error) = start.save(path) {
                warn!(%error, "the time of the first start is not stored; only removals by 0.2.0 or earlier need it");
            }
        });
    }
}

fn create_token_file(path: &Path) -> Result<()> {
    let token = Zeroizing::new(HEXLOWER.encode(&*Zeroizing::new(Entropy::from_system().generate_array::<32>())));
    let mut file = StagedFile::new(path)?;
    file.append(token.as_bytes())?;
    file.append(b"\n")?;
    file.create()?;
    info!(?path, "created a bearer token");
    Ok(())
}

fn load_tokens(path: &Path) -> Result<Tokens> {
    Tokens::parse(&read_text(path)?)
        .map_err(|cause| failure!(InvalidInput, "the tokens in {path:?} are invalid: {cause}"))
}

/// While the file is unreadable or invalid, no token is accepted, because the change may have been meant to withdraw one.
/// The answer is then 503, so that the site repeats its request. It never returns.
async fn follow_tokens(service: &Service, path: &Path) {
    let mut last_error = None;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let result = load_tokens(path);
        let error = result.as_ref().err().map(ToString::to_string);
        if let Some(error) = error.as_ref().filter(|_| error != last_error) {
            warn!(error, "no token is accepted until the file is valid");
        }
        last_error = error;
        service.set_tokens(result.ok());
    }
}

/// Returns only when the `credential` is no longer valid.
async fn report_health(
    service: &Service,
    credential: &Signed<Credential>,
    certificate: Option<&CertificateMonitor>,
    metrics: &MetricsServer,
    mut start_file: StartFile,
) -> Result<()> {
    let (admin, mut health) = (service.members.admin(), Health::Starting);
    loop {
        let roster_health = match service.members.check_roster().await {
            Ok(_) if !service.has_tokens() => Health::NoTokens,
            Ok(_) => Health::Serving,
            Err(error @ AdminError::Untrusted(_)) => return Err(error.into()),
            Err(_) => Health::Paused,
        };
        start_file.store_change(&service.members);
        let expiry = (admin.get_newest_trust().verify_credential(credential, get_now().wall))
            .context("the membership credential is no longer valid")?
            .expiry;
        let mut sample = Sample { health: roster_health, events: service.get_counters(), ..Sample::default() };
        sample.gauges.push(("credential_expiry_timestamp_seconds", "When the credential expires", expiry.0));
        certificate.iter().for_each(|certificate| certificate.update_sample(&mut sample));
        if std::mem::replace(&mut health, sample.health) != health {
            info!(state = <&str>::from(health), "the state changed");
        }
        metrics.set_sample(sample);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
