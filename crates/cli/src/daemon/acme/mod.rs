//! Obtains and renews a certificate by ACME (RFC 8555). The challenge is TLS-ALPN-01 (RFC 8737), which needs no further port.

mod http_client;
mod schedule;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail};
use blindrelay_carrier::listener::Certificate;
use blindrelay_client::store::{StagedFile, read_text};
use blindrelay_net::get_now;
use blindrelay_proto::id::hash_parts;
use clap::Args;
use data_encoding::HEXLOWER;
use instant_acme::{
    Account, AuthorizationStatus, ChallengeType, Identifier, LetsEncrypt, NewOrder, Order, OrderStatus, RetryPolicy,
};
use rcgen::{CertificateParams, CustomExtension, DistinguishedName, KeyPair, PKCS_ECDSA_P256_SHA256};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::sign::CertifiedKey;
use tracing::{info, warn};
use url::{Host, Url};
use zeroize::Zeroizing;

use self::http_client::{RetryAfter, create_http_client};
use self::schedule::Schedule;
use crate::context::block_on;
use crate::expiry::format_time;

const STORE_DIRECTORY: &str = "acme";
/// The clock is read this often, because the host may have been suspended, or its clock set.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const ORDER_TIMEOUT: Duration = Duration::from_secs(180);
/// The least time between two issuances, unless that exceeds half of the validity. Let's Encrypt allows five a week.
const ISSUANCE_INTERVAL: Duration = Duration::from_secs(36 * 3600);

#[derive(Args)]
pub struct AcmeOptions {
    /// Get and renew a TLS certificate for this DNS name, whose TCP port 443 must reach this process. It is stored in
    /// acme/. This accepts the authority's terms of service
    #[arg(long, value_name = "NAME", value_parser = parse_domain)]
    #[arg(conflicts_with_all = ["certificate", "certificate_key"])]
    acme: Option<String>,
    /// The ACME directory of the certificate authority
    #[arg(long, value_name = "URL", requires = "acme", default_value = LetsEncrypt::Production.url())]
    acme_directory: Url,
}

fn parse_domain(text: &str) -> Result<String, String> {
    match Host::parse(text.trim().trim_end_matches('.')) {
        Ok(Host::Domain(name)) if name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-.".contains(&byte)) => {
            Ok(name)
        }
        _ => Err("expected one DNS name, such as relay-1.example.net, and no address, URL or wildcard".to_owned()),
    }
}

/// Keeps one certificate valid.
pub struct AcmeClient {
    name: String,
    directory_url: Url,
    /// Each authority has its own files, so a test authority's certificate is not kept after a change.
    store_directory: PathBuf,
    retry_after: RetryAfter,
    pub certificate: Arc<Certificate>,
}

/// An order whose name is validated. The authority may have issued its certificate, so it outlasts a failure.
struct ValidatedOrder {
    order: Order,
    key: KeyPair,
    validated_at: Instant,
}

/// A certificate that is in use, and not on the disk yet.
struct UnstoredCertificate {
    pem: Zeroizing<String>,
    has_failed: bool,
}

impl AcmeOptions {
    /// Returns the URLs of WebTransport and WebSocket at the name of `--acme`, whose port 443 reaches this process.
    pub fn list_gateway_urls(&self) -> Vec<String> {
        self.acme.iter().flat_map(|name| [format!("https://{name}/"), format!("wss://{name}/")]).collect()
    }

    /// Returns `None` without `--acme`. The certificate is the stored one, or absent until the first order ends.
    pub fn open_client(&self) -> Result<Option<AcmeClient>> {
        let Some(name) = self.acme.clone() else { return Ok(None) };
        let digest = hash_parts("blindrelay acme directory", &[self.acme_directory.as_str().as_bytes()]);
        let store_directory = Path::new(STORE_DIRECTORY).join(HEXLOWER.encode(&digest[..4]));
        std::fs::create_dir_all(&store_directory).with_context(|| format!("cannot create {store_directory:?}"))?;
        let certificate = Arc::new(Certificate::load_optional(&store_directory.join(format!("{name}.pem"))));
        let (directory_url, retry_after) = (self.acme_directory.clone(), RetryAfter::default());
        Ok(Some(AcmeClient { name, directory_url, store_directory, retry_after, certificate }))
    }
}

impl AcmeClient {
    /// Renews the certificate on a thread, for as long as the process runs. Its TCP port must be open by now.
    pub fn start_renewals(self) -> Result<()> {
        let run_thread = move || block_on(self.run_renewals());
        Ok(std::thread::Builder::new().name("blindrelay-acme".into()).spawn(run_thread).map(drop)?)
    }

    fn get_path(&self, extension: &str) -> PathBuf {
        self.store_directory.join(format!("{}.{extension}", self.name))
    }

    async fn run_renewals(&self) -> Result<()> {
        let mut schedule = Schedule::load(self.get_path("schedule"), self.certificate.get_expiry().0 > 0);
        let (mut order, mut unstored) = (None, None);
        if self.certificate.is_renewal_due(get_now().wall) && !schedule.is_due(get_now().wall) {
            let (time, path) = (format_time(schedule.get_next_time()), self.get_path("schedule"));
            warn!(name = self.name, time, ?path, "the next order waits; to order at once, delete the file and restart");
        }
        loop {
            if self.certificate.is_renewal_due(get_now().wall) && schedule.is_due(get_now().wall) {
                unstored = self.attempt_renewal(&mut schedule, &mut order).await.or(unstored);
            }
            unstored = unstored.and_then(|certificate| self.store_certificate(certificate).err());
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    async fn attempt_renewal(
        &self,
        schedule: &mut Schedule,
        order: &mut Option<ValidatedOrder>,
    ) -> Option<UnstoredCertificate> {
        schedule.record_attempt(get_now().wall);
        let result = tokio::time::timeout(ORDER_TIMEOUT, self.obtain_certificate(order)).await;
        self.certificate.set_challenge(None);
        let requested_delay = self.retry_after.take_delay();
        let (pem, validity) = match result.context("the authority has not finished in time").flatten() {
            Ok(result) => result,
            Err(error) => {
                let retry_delay_s = schedule.record_failure(get_now().wall, requested_delay).as_secs();
                warn!(name = self.name, error = format!("{error:#}"), retry_delay_s, "cannot obtain a certificate");
                return None;
            }
        };
        schedule.record_issuance(get_now().wall, ISSUANCE_INTERVAL.min(validity / 2));
        // The log's reader may restart the process at once.
        let unstored = self.store_certificate(UnstoredCertificate { pem, has_failed: false }).err();
        if self.certificate.reload_files().is_err() || self.certificate.is_renewal_due(get_now().wall) {
            warn!(name = self.name, "the new certificate is not valid yet, or already due; check this host's clock");
        } else {
            info!(name = self.name, expiry = format_time(self.certificate.get_expiry()), "obtained a certificate");
        }
        unstored
    }

    /// Returns `certificate` if it cannot be written.
    fn store_certificate(&self, certificate: UnstoredCertificate) -> Result<(), UnstoredCertificate> {
        let path = self.get_path("pem");
        if let Err(error) = stage_file(&path, &certificate.pem).and_then(|file| Ok(file.replace()?)) {
            if !certificate.has_failed {
                warn!(error = format!("{error:#}"), "the new certificate is only in memory until it can be stored");
            }
            return Err(UnstoredCertificate { has_failed: true, ..certificate });
        }
        self.certificate.clear_unstored();
        Ok(())
    }

    /// Continues `pending` or a new order. Returns the chain and key, which the next reload uses, and their validity.
    async fn obtain_certificate(&self, pending: &mut Option<ValidatedOrder>) -> Result<(Zeroizing<String>, Duration)> {
        let validated = match pending.take().filter(|order| order.validated_at.elapsed() < ISSUANCE_INTERVAL) {
            Some(validated) => pending.insert(validated),
            None => pending.insert(self.validate_name().await?),
        };
        let result = self.download_certificate(validated).await;
        // The authority has lost the order or its account, or refuses it for good.
        let is_refused = matches!(
            result.as_ref().err().and_then(anyhow::Error::downcast_ref),
            Some(instant_acme::Error::Api(problem)) if matches!(problem.status, Some(400..=404))
                && !problem.r#type.as_deref().is_some_and(|kind| kind.ends_with(":badNonce"))
        );
        let has_ended = is_refused || validated.order.state().status == OrderStatus::Invalid;
        let pem = result.inspect_err(|_| drop(pending.take_if(|_| has_ended)))?;
        let validity = self.certificate.set_unstored(pem.as_bytes())?;
        *pending = None;
        Ok((pem, validity))
    }

    async fn download_certificate(&self, validated: &mut ValidatedOrder) -> Result<Zeroizing<String>> {
        let ValidatedOrder { order, key, .. } = validated;
        if order.refresh().await?.status == OrderStatus::Ready {
            let mut parameters = CertificateParams::new([self.name.clone()])?;
            parameters.distinguished_name = DistinguishedName::new();
            order.finalize_csr(parameters.serialize_request(key)?.der()).await?;
        }
        let chain = order.poll_certificate(&RetryPolicy::default().timeout(ORDER_TIMEOUT)).await?;
        Ok(Zeroizing::new([&chain, "\n", &Zeroizing::new(key.serialize_pem())].concat()))
    }

    async fn validate_name(&self) -> Result<ValidatedOrder> {
        let identifiers = [Identifier::Dns(self.name.clone())];
        let mut order = self.open_account().await?.new_order(&NewOrder::new(&identifiers)).await?;
        let mut authorizations = order.authorizations();
        while let Some(mut authorization) = authorizations.next().await.transpose()? {
            if authorization.status != AuthorizationStatus::Valid {
                let mut challenge = authorization
                    .challenge(ChallengeType::TlsAlpn01)
                    .context("the authority does not offer TLS-ALPN-01")?;
                let digest = challenge.key_authorization().digest().as_ref().to_vec();
                self.certificate.set_challenge(Some(create_challenge_certificate(&self.name, &digest)?));
                challenge.set_ready().await?;
            }
        }
        let policy = RetryPolicy::default().timeout(ORDER_TIMEOUT);
        if order.poll_ready(&policy).await.context("the authority cannot validate the name")? != OrderStatus::Ready {
            let mut authorizations = order.authorizations();
            let mut authorization = authorizations.next().await.context("the order has no authorization")??;
            let challenges = &authorization.refresh().await?.challenges;
            let problem = challenges.iter().find_map(|challenge| challenge.error.as_ref());
            bail!("the authority cannot validate the name: {}", problem.map(ToString::to_string).unwrap_or_default());
        }
        Ok(ValidatedOrder { order, key: generate_key()?, validated_at: Instant::now() })
    }

    /// Registers the stored key, which returns its account if the authority knows it already.
    async fn open_account(&self) -> Result<Account> {
        let path = self.store_directory.join("account.pem");
        if !path.try_exists()? {
            stage_file(&path, &Zeroizing::new(generate_key()?.serialize_pem()))?.create()?;
        }
        let key = KeyPair::from_pem(&read_text(&path)?).with_context(|| format!("{path:?} has no valid key"))?;
        let der = PrivatePkcs8KeyDer::from(key.serialize_der());
        let key = (instant_acme::Key::from_pkcs8_der(der.clone_key())?, der.into());
        let builder = Account::builder_with_http(create_http_client(self.retry_after.clone())?);
        Ok(builder.create_from_key(key, self.directory_url.to_string()).await?.0)
    }
}

/// Stages `line` for `path`, whose directory may have been deleted since the start.
fn stage_file(path: &Path, line: &str) -> Result<StagedFile> {
    path.parent().map_or(Ok(()), std::fs::create_dir_all).with_context(|| format!("cannot write {path:?}"))?;
    Ok(StagedFile::with_line(path, line)?)
}

/// The library's default is P-384, whose signatures would make each browser's handshake slower.
fn generate_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

/// Returns the self-signed certificate that proves control of `name`, for a key authorization with `digest`.
fn create_challenge_certificate(name: &str, digest: &[u8]) -> Result<CertifiedKey> {
    let (key, mut parameters) = (generate_key()?, CertificateParams::new([name.to_owned()])?);
    parameters.custom_extensions.push(CustomExtension::new_acme_identifier(digest));
    let certificate = parameters.self_signed(&key)?;
    // `CertifiedKey::from_der` refuses the critical extension.
    let key = default_provider().key_provider.load_private_key(PrivatePkcs8KeyDer::from(key.serialize_der()).into())?;
    Ok(CertifiedKey::new(vec![certificate.der().clone()], key))
}
