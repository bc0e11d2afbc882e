//! Accepts HTTP/1.1 connections, with or without TLS. Only a request with a valid token keeps its connection from eviction.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr};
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
use tokio::net::{TcpListener, TcpSocket, TcpStream};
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
/// This replaces it for the connections without a token of an address that has more than the fair count of those. It bounds
/// the rate at which the kernel's queue advances during a flood.
const MIN_CROWDED_IDLE_DURATION: Duration = Duration::from_millis(500);
const FAIR_ADDRESS_CONNECTION_COUNT: usize = 64;
/// One search of the table closes up to this many.
const MAX_EVICTION_COUNT: usize = 128;
const LISTEN_BACKLOG: u32 = 4096;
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

struct Entry {
    task: AbortHandle,
    address: IpAddr,
    activity: Arc<Mutex<Activity>>,
}

/// The open connections. They outlive it, so that the requests in progress get their responses after a stop signal.
#[derive(Default)]
struct ConnectionTable {
    tasks: JoinSet<()>,
    entries: HashMap<Id, Entry>,
}

impl ConnectionTable {
    /// Returns the number of connections that still hold a descriptor.
    fn count_connections(&mut self) -> usize {
        while let Some(result) = self.tasks.try_join_next_with_id() {
            self.entries.remove(&result.map_or_else(|error| error.id(), |(id, ())| id));
        }
        self.tasks.len()
    }

    /// Closes up to [`MAX_EVICTION_COUNT`] connections that are not in use, and returns their number.
    async fn evict_connections(&mut self) -> usize {
        let (now, mut unauthorized_counts) = (Instant::now(), HashMap::<IpAddr, usize>::new());
        let get_activity = |entry: &Entry| *entry.activity.lock().unwrap_or_else(PoisonError::into_inner);
        let mut candidates = Vec::from_iter(self.entries.values().map(|entry| (get_activity(entry), entry)));
        for (_, entry) in candidates.iter().filter(|(activity, _)| matches!(activity, Activity::Unauthorized(_))) {
            *unauthorized_counts.entry(entry.address).or_default() += 1;
        }
        candidates.retain(|(activity, entry)| match *activity {
            Activity::Unauthorized(time) if unauthorized_counts[&entry.address] > FAIR_ADDRESS_CONNECTION_COUNT => {
                now >= time + MIN_CROWDED_IDLE_DURATION
            }
            Activity::Unauthorized(time) | Activity::Idle(time) => now >= time + MIN_IDLE_DURATION,
            Activity::Busy => false,
        });
        candidates.sort_unstable_by_key(|(activity, _)| *activity);
        candidates.truncate(MAX_EVICTION_COUNT);
        candidates.iter().for_each(|(_, entry)| entry.task.abort());
        while candidates.iter().any(|(_, entry)| !entry.task.is_finished()) {
            tokio::task::yield_now().await;
        }
        candidates.len()
    }
}

impl Drop for ConnectionTable {
    fn drop(&mut self) {
        self.tasks.detach_all();
    }
}

/// Listens on `address`, with a queue that holds a burst of webhooks.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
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
        let Ok((stream, address)) = listener.accept().await else {
            service.count_event("accept_failed");
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        while table.count_connections() >= max_connection_count {
            let evicted_count = table.evict_connections().await;
            (0..evicted_count).for_each(|_| service.count_event("connection_evicted"));
            if evicted_count == 0 {
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
        let activity = Arc::new(Mutex::new(Activity::Unauthorized(Instant::now())));
        let connection = Connection { service: service.clone(), router: router.clone(), activity: activity.clone() };
        let task = table.tasks.spawn(connection.serve_stream(stream, acceptor.clone()));
        table.entries.insert(task.id(), Entry { task, address: address.ip(), activity });
    }
}
