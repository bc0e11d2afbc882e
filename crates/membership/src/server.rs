//! Accepts HTTP/1.1 connections, with or without TLS.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio_rustls::TlsAcceptor;

/// Further connections wait in the kernel's queue.
const MAX_CONNECTION_COUNT: usize = 4096;
/// How long a connection may take for its TLS handshake, and for the head of each request.
const HEAD_TIMEOUT: Duration = Duration::from_secs(10);
/// The most bytes of a request's head.
const MAX_HEAD_LENGTH: usize = 16 << 10;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Answers the requests on `listener` with `router`. It never returns.
pub async fn serve_connections(listener: TcpListener, tls_config: Option<Arc<ServerConfig>>, router: Router) {
    let (permits, acceptor) = (Arc::new(Semaphore::new(MAX_CONNECTION_COUNT)), tls_config.map(TlsAcceptor::from));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        // The usual cause of an error is a lack of descriptors.
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        let (acceptor, router) = (acceptor.clone(), router.clone());
        tokio::spawn(async move {
            let _permit = permit;
            let _ = stream.set_nodelay(true);
            let Some(acceptor) = acceptor else { return serve_connection(stream, router).await };
            if let Ok(Ok(stream)) = tokio::time::timeout(HEAD_TIMEOUT, acceptor.accept(stream)).await {
                serve_connection(stream, router).await;
            }
        });
    }
}

async fn serve_connection(stream: impl AsyncRead + AsyncWrite + Unpin + 'static, router: Router) {
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEAD_TIMEOUT).max_buf_size(MAX_HEAD_LENGTH).half_close(true);
    // A client that fails affects nobody else.
    let _ = builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router)).await;
}
