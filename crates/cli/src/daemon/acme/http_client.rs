//! The HTTP client for the authority. The library drops the `Retry-After` of an error (RFC 8555, 6.6), so this keeps it.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use bytes::Bytes;
use hyper::Request;
use hyper::header::RETRY_AFTER;
use hyper_rustls::HttpsConnectorBuilder;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use instant_acme::{BodyWrapper, BytesResponse, Error, HttpClient};
use rustls::crypto::aws_lc_rs::default_provider;

/// The longest delay in seconds that an error response has requested.
#[derive(Clone, Default)]
pub struct RetryAfter(Arc<AtomicU64>);

impl RetryAfter {
    pub fn take_delay(&self) -> Duration {
        Duration::from_secs(self.0.swap(0, Ordering::Relaxed))
    }
}

struct RecordingClient<C> {
    inner: C,
    retry_after: RetryAfter,
}

/// Returns a client that trusts the system's certificate authorities.
pub fn create_http_client(retry_after: RetryAfter) -> Result<Box<dyn HttpClient>> {
    let builder = HttpsConnectorBuilder::new().with_provider_and_native_roots(default_provider())?;
    let inner = Client::builder(TokioExecutor::new()).build(builder.https_only().enable_http1().build());
    Ok(Box::new(RecordingClient::<Client<_, BodyWrapper<Bytes>>> { inner, retry_after }))
}

fn parse_delay_s(text: &str) -> Option<u64> {
    let parse_date = || Some(httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok()?.as_secs());
    text.parse().ok().or_else(parse_date)
}

impl<C: HttpClient> HttpClient for RecordingClient<C> {
    fn request(
        &self,
        request: Request<BodyWrapper<Bytes>>,
    ) -> Pin<Box<dyn Future<Output = Result<BytesResponse, Error>> + Send>> {
        let (response, retry_after) = (self.inner.request(request), self.retry_after.clone());
        Box::pin(async move {
            let response = response.await?;
            let header = response.parts.headers.get(RETRY_AFTER).filter(|_| !response.parts.status.is_success());
            if let Some(delay_s) = header.and_then(|value| parse_delay_s(value.to_str().ok()?.trim())) {
                retry_after.0.fetch_max(delay_s, Ordering::Relaxed);
            }
            Ok(response)
        })
    }
}
