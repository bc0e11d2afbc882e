//! `status --site`: whether a page's site serves a manifest with the cluster's relays.

use std::time::Duration;

use anyhow::{Context as _, Result, anyhow, ensure};
use blindrelay_client::store::{ManifestFile, Record};
use blindrelay_proto::Trust;
use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper::StatusCode;
use hyper_rustls::HttpsConnectorBuilder;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use rustls::crypto::aws_lc_rs::default_provider;
use serde::Serialize;
use url::Url;

use crate::context::MANIFEST_PATH;
use crate::failure::flatten_message;

/// Far more than the text of any manifest with its forks.
const MAX_RESPONSE_LENGTH: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum SiteState {
    Current,
    /// Its manifest lists other relays or endpoints than the cluster's, or lacks an issuer of short links.
    Outdated,
    /// The response is not a manifest of this organization.
    Invalid,
    Unreachable,
}

#[derive(Serialize)]
pub struct SiteReport {
    /// The URL of the manifest, as the page derives it.
    pub url: String,
    pub state: SiteState,
    pub cause: Option<String>,
}

/// Compares the manifest beside the page at `page_url` with that of `trust`.
pub async fn check_site(page_url: &Url, trust: &Trust, timeout: Duration) -> Result<SiteReport> {
    let url = page_url.join(MANIFEST_PATH)?;
    let (state, cause) = match fetch_file_within(&url, timeout).await.map(|body| is_current(&body, trust)) {
        Ok(Ok(true)) => (SiteState::Current, None),
        Ok(Ok(false)) => (
            SiteState::Outdated,
            Some(anyhow!("it lists other relays, or lacks an issuer of links; see `manifest follow`")),
        ),
        Ok(Err(error)) => (SiteState::Invalid, Some(error)),
        Err(error) => (SiteState::Unreachable, Some(error)),
    };
    Ok(SiteReport { url: url.into(), state, cause: cause.map(|error| flatten_message(&format!("{error:#}"))) })
}

/// Returns the manifest beside the page at `page_url`. It may have expired.
pub async fn fetch_site_trust(page_url: &Url, timeout: Duration) -> Result<Trust> {
    parse_trust(&fetch_file_within(&page_url.join(MANIFEST_PATH)?, timeout).await?)
}

fn parse_trust(body: &[u8]) -> Result<Trust> {
    Ok(ManifestFile::from_text(&String::from_utf8_lossy(body))?.to_trust_ignoring_expiry()?)
}

async fn fetch_file_within(url: &Url, timeout: Duration) -> Result<Bytes> {
    tokio::time::timeout(timeout, fetch_file(url)).await.context("it did not answer in time").flatten()
}

async fn fetch_file(url: &Url) -> Result<Bytes> {
    let connector = HttpsConnectorBuilder::new()
        .with_provider_and_native_roots(default_provider())?
        .https_or_http()
        .enable_http1()
        .build();
    let client = Client::builder(TokioExecutor::new()).build::<_, Empty<Bytes>>(connector);
    let response = client.get(url.as_str().parse()?).await?;
    ensure!(response.status() == StatusCode::OK, "it answers with the status {}", response.status());
    let body = Limited::new(response.into_body(), MAX_RESPONSE_LENGTH).collect().await;
    Ok(body.map_err(|cause| anyhow!(cause))?.to_bytes())
}

/// A page needs the manifest only for its relays and issuers, so an older or expired one with the same is as good.
fn is_current(body: &[u8], trust: &Trust) -> Result<bool> {
    let served = parse_trust(body)?;
    ensure!(served.organization() == trust.organization(), "it is the manifest of another organization");
    let [served_issuers, issuers] = [&served, trust]
        .map(|trust| trust.signed_manifest().map(|manifest| manifest.list_issuers()).unwrap_or_default());
    Ok(served.manifest().map(|manifest| &manifest.relays) == trust.manifest().map(|manifest| &manifest.relays)
        && issuers.iter().all(|issuer| served_issuers.contains(issuer)))
}
