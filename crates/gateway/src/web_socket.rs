//! Sessions over WebSocket: each binary message holds one or more datagrams.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_net::clock::get_instant;
use blindrelay_net::tcp::configure_tunnel_socket;
use blindrelay_proto::gateway_message::{MAX_MESSAGE_LENGTH, MAX_SENT_LENGTH, append_datagram, split_message};
use futures_util::stream::poll_fn;
use futures_util::{SinkExt, StreamExt};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use tokio_rustls::TlsAcceptor;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

use crate::admission::{Carrier, Permit};
use crate::node_socket::NodeSocket;
use crate::{Certificate, HANDSHAKE_TIMEOUT, Shared};

const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// The most messages that wait for a client whose TCP connection is stalled. The link treats further ones as lost.
const MAX_QUEUED_MESSAGE_COUNT: usize = 256;
/// Viewers send little, and every session holds this much.
const READ_BUFFER_LENGTH: usize = 4096;

pub fn create_acceptor(certificate: &Arc<Certificate>) -> TlsAcceptor {
    let mut config = certificate.create_tls_config(b"http/1.1");
    // A client decrypts only whole records, so a record of several messages would deliver them together.
    config.max_fragment_size = Some(MAX_SENT_LENGTH);
    Arc::new(config).into()
}

pub async fn accept_sessions(listener: TcpListener, acceptor: Option<TlsAcceptor>, shared: Arc<Shared>) {
    loop {
        let Ok((stream, address)) = listener.accept().await else {
            shared.count_event("accept_failed");
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        match shared.sessions.admit_session(get_instant(), address.ip(), Carrier::WebSocket) {
            Ok(permit) => drop(tokio::spawn(serve_connection(stream, acceptor.clone(), permit, shared.clone()))),
            Err(reason) => shared.count_event(reason),
        }
    }
}

async fn serve_connection(stream: TcpStream, acceptor: Option<TlsAcceptor>, permit: Permit, shared: Arc<Shared>) {
    configure_tunnel_socket(&stream);
    let deadline = Instant::now() + HANDSHAKE_TIMEOUT;
    let Some(acceptor) = acceptor else { return serve_session(stream, deadline, permit, shared).await };
    match timeout_at(deadline, acceptor.accept(stream)).await {
        Ok(Ok(stream)) => serve_session(stream, deadline, permit, shared).await,
        _ => shared.count_event("handshake_failed"),
    }
}

fn register_socket(node: NodeSocket) -> io::Result<AsyncFd<NodeSocket>> {
    #[allow(unsafe_code)]
    // SAFETY: a `NodeSocket` owns one descriptor for its whole life, and this module never replaces the `NodeSocket`.
    Ok(unsafe { AsyncFd::register_with_interest(node, Interest::READABLE) }?)
}

async fn serve_session(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    handshake_deadline: Instant,
    permit: Permit,
    shared: Arc<Shared>,
) {
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_LENGTH)
        .write_buffer_size(MAX_MESSAGE_LENGTH)
        .max_write_buffer_size(4 * MAX_MESSAGE_LENGTH)
        .max_message_size(Some(MAX_MESSAGE_LENGTH))
        .max_frame_size(Some(MAX_MESSAGE_LENGTH));
    let handshake = tokio_tungstenite::accept_async_with_config(stream, Some(config));
    let Ok(Ok(web_socket)) = timeout_at(handshake_deadline, handshake).await else {
        return shared.count_event("handshake_failed");
    };
    let Ok(mut node) = NodeSocket::bind(permit, shared.clone()).and_then(register_socket) else {
        return shared.count_event("node_socket_failed");
    };

    let (mut sink, mut stream) = web_socket.split();
    let (queue, mut queued_messages) = mpsc::channel(MAX_QUEUED_MESSAGE_COUNT);
    let mut writer = pin!(async {
        // This flushes whenever the queue is empty, so the messages of one batch share a write.
        let mut queue =
            poll_fn(|context| queued_messages.poll_recv(context)).map(|message| Ok(Message::binary(message)));
        sink.send_all(&mut queue).await
    });
    let mut idle_timer = pin!(tokio::time::sleep_until(node.get_ref().get_idle_deadline().into()));
    let mut messages: Vec<Vec<u8>> = Vec::new();
    loop {
        tokio::select! {
            _ = &mut writer => return,
            result = node.readable_mut() => {
                let Ok(mut guard) = result else { return };
                if !guard.get_inner_mut().receive_datagrams(|datagram| append_datagram(&mut messages, datagram)) {
                    guard.clear_ready();
                }
                for message in messages.drain(..) {
                    if queue.try_send(message).is_err() {
                        shared.count_event("client_queue_full");
                    }
                }
            }
            message = stream.next() => {
                let is_valid = match message {
                    Some(Ok(Message::Binary(message))) => {
                        split_message(&message, |datagram| node.get_mut().queue_datagram(datagram)).is_ok()
                    }
                    Some(Ok(Message::Ping(_) | Message::Pong(_))) => true,
                    Some(Ok(Message::Text(_) | Message::Frame(_))) => false,
                    Some(Ok(Message::Close(_)) | Err(_)) | None => return,
                };
                node.get_mut().flush_datagrams();
                if !is_valid {
                    return shared.count_event("malformed_message");
                }
            }
            () = &mut idle_timer => {
                let deadline = node.get_ref().get_idle_deadline().into();
                if idle_timer.deadline() == deadline {
                    return shared.count_event("session_idle");
                }
                idle_timer.as_mut().reset(deadline);
            }
        }
    }
}
