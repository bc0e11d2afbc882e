//! An HTTP server on a thread of its own, which no client can block.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::Response;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

/// A further connection closes the oldest, so that idle ones can neither lock others out nor use up the descriptors.
const MAX_CONNECTION_COUNT: usize = 64;
/// A connection serves one request, and is closed at this age.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// The most bytes of a request's head.
const MAX_REQUEST_LENGTH: usize = 16 << 10;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Listens on `address` until `shutdown` completes, and answers each request with `handle_request` of its path.
/// Returns the bound address.
pub fn start_http_server(
    address: SocketAddr,
    shutdown: impl Future + Send + 'static,
    handle_request: impl Fn(&str) -> Response<Full<Bytes>> + Clone + Send + Sync + 'static,
) -> io::Result<SocketAddr> {
    let listener = std::net::TcpListener::bind(address)?;
    let local_address = listener.local_addr()?;
    listener.set_nonblocking(true)?;
    // This follows the bind, because dropping a runtime panics if the caller is asynchronous.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = {
        let _guard = runtime.enter();
        TcpListener::from_std(listener)?
    };
    runtime.spawn(accept_connections(listener, handle_request));
    let run_server = move || drop(runtime.block_on(shutdown));
    std::thread::Builder::new().name("blindrelay-http".into()).spawn(run_server)?;
    Ok(local_address)
}

async fn accept_connections(
    listener: TcpListener,
    handle_request: impl Fn(&str) -> Response<Full<Bytes>> + Clone + Send + Sync + 'static,
) {
    let mut connections = VecDeque::<JoinHandle<()>>::new();
    loop {
        let result = listener.accept().await;
        if result.is_err() {
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
        }
        connections.retain(|connection| !connection.is_finished());
        // The usual cause of an error is a lack of descriptors.
        let needs_eviction = result.is_err() || connections.len() >= MAX_CONNECTION_COUNT;
        if let Some(oldest) = connections.pop_front_if(|_| needs_eviction) {
            oldest.abort();
            let _ = oldest.await;
        }
        if let Ok((stream, _)) = result {
            connections.push_back(tokio::spawn(serve_connection(stream, handle_request.clone())));
        }
    }
}

async fn serve_connection(stream: TcpStream, handle_request: impl Fn(&str) -> Response<Full<Bytes>>) {
    let service = service_fn(|request| std::future::ready(Ok::<_, Infallible>(handle_request(request.uri().path()))));
    let mut builder = http1::Builder::new();
    builder.keep_alive(false).half_close(true).max_buf_size(MAX_REQUEST_LENGTH);
    // A client that fails affects nobody else.
    let _ = tokio::time::timeout(CONNECTION_TIMEOUT, builder.serve_connection(TokioIo::new(stream), service)).await;
}
