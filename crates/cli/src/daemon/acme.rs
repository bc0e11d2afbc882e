//! Obtains and renews a certificate by ACME (RFC 8555). The challenge is TLS-ALPN-01 (RFC 8737), which needs no further port.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use blindrelay_carrier::listener::Certificate;
use blindrelay_client::store::{StagedFile, read_text};
use blindrelay_net::get_now;
use blindrelay_proto::id::hash_parts;
use clap::Args;
use data_encoding::HEXLOWER;
use instant_acme::{
    Account, AuthorizationStatus, ChallengeType, Identifier, LetsEncrypt, NewOrder, OrderStatus, RetryPolicy,
};
use rcgen::{CertificateParams, CustomExtension, DistinguishedName, KeyPair, PKCS_ECDSA_P256_SHA256};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::sign::CertifiedKey;
use tracing::{info, warn};
use url::{Host, Url};
use zeroize::Zeroizing;

use crate::context::block_on;
use crate::expiry::format_time;

const STORE_DIRECTORY: &str = "acme";
/// The clock is read this often, because the host may have been suspended, or its clock set.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const ORDER_TIMEOUT: Duration = Duration::from_secs(180);
/// The delay after a failure grows fourfold between these. Let's Encrypt allows five failed validations an hour.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(15);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);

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
    pub certificate: Arc<Certificate>,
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
        Ok(Some(AcmeClient { name, directory_url: self.acme_directory.clone(), store_directory, certificate }))
    }
}

impl AcmeClient {
    /// Renews the certificate on a thread, for as long as the process runs. Its TCP port must be open by now.
    pub fn start_renewals(self) -> Result<()> {
        let run_thread = move || block_on(self.run_renewals());
        Ok(std::thread::Builder::new().name("blindrelay-acme".into()).spawn(run_thread).map(drop)?)
    }

    async fn run_renewals(&self) -> Result<()> {
        let mut retry_delay = MIN_RETRY_DELAY;
        loop {
            if self.certificate.is_renewal_due(get_now().wall) {
                let result = tokio::time::timeout(ORDER_TIMEOUT, self.renew_certificate()).await;
                self.certificate.set_challenge(None);
                if let Err(error) = result.context("the authority has not finished in time").flatten() {
                    let (error, retry_delay_s) = (format!("{error:#}"), retry_delay.as_secs());
                    warn!(name = self.name, error, retry_delay_s, "cannot obtain a certificate");
                    tokio::time::sleep(retry_delay).await;
                    retry_delay = MAX_RETRY_DELAY.min(retry_delay * 4);
                    continue;
                }
                info!(name = self.name, expiry = format_time(self.certificate.get_expiry()), "obtained a certificate");
                retry_delay = MIN_RETRY_DELAY;
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    async fn renew_certificate(&self) -> Result<()> {
        // A full disk must not use up the authority's limit of certificates.
        let mut file = StagedFile::new(&self.store_directory.join(format!("{}.pem", self.name)))?;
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
        let (key, mut parameters) = (generate_key()?, CertificateParams::new([self.name.clone()])?);
        parameters.distinguished_name = DistinguishedName::new();
        order.finalize_csr(parameters.serialize_request(&key)?.der()).await?;
        let key = Zeroizing::new(key.serialize_pem());
        file.append(order.poll_certificate(&policy).await?.as_bytes())?;
        file.append(b"\n")?;
        file.append(key.as_bytes())?;
        file.replace()?;
        self.certificate.reload_files()?;
        // Otherwise a wrong clock would cause one order after another.
        if self.certificate.is_renewal_due(get_now().wall) {
            bail!("the new certificate is already due for renewal; check this host's clock");
        }
        Ok(())
    }

    /// Registers the stored key, which returns its account if the authority knows it already.
    async fn open_account(&self) -> Result<Account> {
        let path = self.store_directory.join("account.pem");
        if !path.try_exists()? {
            StagedFile::with_line(&path, &Zeroizing::new(generate_key()?.serialize_pem()))?.create()?;
        }
        let key = KeyPair::from_pem(&read_text(&path)?).with_context(|| format!("{path:?} has no valid key"))?;
        let der = PrivatePkcs8KeyDer::from(key.serialize_der());
        let key = (instant_acme::Key::from_pkcs8_der(der.clone_key())?, der.into());
        Ok(Account::builder()?.create_from_key(key, self.directory_url.to_string()).await?.0)
    }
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
