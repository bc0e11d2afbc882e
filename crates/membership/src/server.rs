//! Accepts HTTP/1.1 connections, with or without TLS. Only a request with a valid token keeps its connection from eviction.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use axum::Router;
use axum::http::HeaderValue;
use axum::http::header::CONNECTION;
use hyper::server::conn::http1;
use hyper::service::{Service as _, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, Id, JoinSet};
use tokio::time::Instant;
use tokio_rustls::TlsAcceptor;

use crate::api::{Service, create_router};

/// Further connections evict an idle one, or wait in the kernel's queue.
const MAX_CONNECTION_COUNT: usize = 4096;
/// How long a connection may take for its TLS handshake, and for the head of each request.
const HEAD_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection has this long to present a token, or to take a response, before another may evict it.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(2);
/// The most bytes of a request's head.
const MAX_HEAD_LENGTH: usize = 16 << 10;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// The least one is evicted first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Activity {
    /// The connection was accepted at this time, and has presented no valid token.
    Unauthorized(Instant),
    /// The response to its last request with a valid token was ready at this time.
    Idle(Instant),
    /// A request with a valid token is in progress.
    Busy,
}

impl Activity {
    fn is_evictable(self, now: Instant) -> bool {
        matches!(self, Self::Unauthorized(time) | Self::Idle(time) if now >= time + MIN_IDLE_DURATION)
    }
}

#[derive(Clone)]
struct Connection {
    service: Arc<Service>,
    router: Router,
    activity: Arc<Mutex<Activity>>,
}

impl Connection {
    fn set_activity(&self, activity: Activity) {
        *self.activity.lock().unwrap_or_else(PoisonError::into_inner) = activity;
    }

    async fn serve_stream(self, stream: TcpStream, acceptor: Option<TlsAcceptor>) {
        let _ = stream.set_nodelay(true);
        let Some(acceptor) = acceptor else { return self.serve_requests(stream).await };
        if let Ok(Ok(stream)) = tokio::time::timeout(HEAD_TIMEOUT, acceptor.accept(stream)).await {
            self.serve_requests(stream).await;
        }
    }

    /// A request without a valid token is the connection's last.
    async fn serve_requests(self, stream: impl AsyncRead + AsyncWrite + Unpin + 'static) {
        let handler = service_fn(move |request: hyper::Request<_>| {
            let connection = self.clone();
            async move {
                let is_authorized = connection.service.check_token(request.headers()).is_ok();
                if is_authorized {
                    connection.set_activity(Activity::Busy);
                }
                let mut response = TowerToHyperService::new(connection.router.clone()).call(request).await?;
                if is_authorized {
                    connection.set_activity(Activity::Idle(Instant::now()));
                } else {
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                Ok::<_, Infallible>(response)
            }
        });
        let mut builder = http1::Builder::new();
        builder
            .timer(TokioTimer::new())
            .header_read_timeout(HEAD_TIMEOUT)
            .max_buf_size(MAX_HEAD_LENGTH)
            .half_close(true);
        // A client that fails affects nobody else.
        let _ = builder.serve_connection(TokioIo::new(stream), handler).await;
    }
}

/// The open connections. They outlive it, so that the requests in progress get their responses after a stop signal.
#[derive(Default)]
struct ConnectionTable {
    tasks: JoinSet<()>,
    entries: HashMap<Id, (AbortHandle, Arc<Mutex<Activity>>)>,
}

impl ConnectionTable {
    /// Returns the number of connections that still hold a descriptor.
    fn count_connections(&mut self) -> usize {
        while let Some(result) = self.tasks.try_join_next_with_id() {
            self.entries.remove(&result.map_or_else(|error| error.id(), |(id, ())| id));
        }
        self.tasks.len()
    }

    /// Closes one connection that is not in use, and returns whether there was one.
    async fn evict_connection(&mut self) -> bool {
        let now = Instant::now();
        let activities = (self.entries.values())
            .map(|(handle, activity)| (*activity.lock().unwrap_or_else(PoisonError::into_inner), handle));
        let candidates = activities.filter(|(activity, _)| activity.is_evictable(now));
        let Some((_, handle)) = candidates.min_by_key(|(activity, _)| *activity) else { return false };
        handle.abort();
        while !handle.is_finished() {
            tokio::task::yield_now().await;
        }
        true
    }
}

impl Drop for ConnectionTable {
    fn drop(&mut self) {
        self.tasks.detach_all();
    }
}

/// Answers the requests on `listener`, with at most `descriptor_count` connections. It never returns.
pub async fn serve_connections(
    listener: TcpListener,
    tls_config: Option<Arc<ServerConfig>>,
    service: Arc<Service>,
    descriptor_count: usize,
) {
    let (acceptor, router) = (tls_config.map(TlsAcceptor::from), create_router(service.clone()));
    let (mut table, max_connection_count) =
        (ConnectionTable::default(), descriptor_count.clamp(1, MAX_CONNECTION_COUNT));
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            service.count_event("accept_failed");
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        while table.count_connections() >= max_connection_count {
            if table.evict_connection().await {
                service.count_event("connection_evicted");
            } else {
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
        let activity = Arc::new(Mutex::new(Activity::Unauthorized(Instant::now())));
        let connection = Connection { service: service.clone(), router: router.clone(), activity: activity.clone() };
        let handle = table.tasks.spawn(connection.serve_stream(stream, acceptor.clone()));
        table.entries.insert(handle.id(), (handle, activity));
    }
}
