//! Opens the WebSocket to a gateway: directly or through the proxy in `HTTPS_PROXY`, with TLS unless its URL has none.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::Duration;

use blindrelay_net::tcp::configure_tunnel_socket;
use blindrelay_proto::gateway_message::MAX_MESSAGE_LENGTH;
use futures_util::future::{Either, select};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel as ProxyTunnel;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::TlsConnector;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::http::Uri;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tower_service::Service;

use super::tls::{create_pinned_connector, create_system_connector};
use crate::node::tunnel::{CONNECT_TIMEOUT, GatewayTarget, TunnelFault};
use crate::sdk::confinement::Confinement;

/// A gateway's name that has given no connection after this long competes with its node's address.
const NAME_TIMEOUT: Duration = Duration::from_millis(500);
/// An attempt ends with its fault before the router abandons it.
const ATTEMPT_TIMEOUT: Duration = CONNECT_TIMEOUT.saturating_sub(Duration::from_millis(500));

const MAX_RETAINED_SOCKET_COUNT: usize = 32;

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

pub struct Connector {
    confinement: Confinement,
    /// Whether a gateway whose name fails is also tried at its node's address.
    has_address_fallback: bool,
    /// `None` if `HTTPS_PROXY` is malformed.
    proxies: Option<Matcher>,
    /// Reading the system's certificates is slow, and a pinned certificate needs none.
    system_tls: OnceLock<TlsConnector>,
    /// The latest connections through an interface, which stay open until their gateways close them. The kernel answers
    /// a segment for a closed socket through any interface.
    retained_sockets: Mutex<VecDeque<OwnedFd>>,
}

impl Connector {
    pub fn new(confinement: Confinement) -> Arc<Self> {
        Self::with_address_fallback(confinement, true)
    }

    pub fn with_address_fallback(confinement: Confinement, has_address_fallback: bool) -> Arc<Self> {
        let proxies =
            Matcher::builder().https(read_variable("HTTPS_PROXY")).no(read_variable("NO_PROXY")).build_strict().ok();
        Arc::new(Self {
            confinement,
            has_address_fallback,
            proxies,
            system_tls: OnceLock::new(),
            retained_sockets: Mutex::default(),
        })
    }

    /// Connects to `gateway`, which is beside the node at `node_address`.
    pub async fn connect_gateway(
        &self,
        gateway: &GatewayTarget,
        node_address: SocketAddr,
    ) -> Result<WebSocketStream<Box<dyn Stream>>, TunnelFault> {
        let url: Uri = gateway.url.parse().map_err(|_| TunnelFault::Handshake)?;
        let host = url.host().ok_or(TunnelFault::Handshake)?;
        let has_tls = url.scheme_str() != Some("ws");
        let port = url.port_u16().unwrap_or(if has_tls { 443 } else { 80 });
        let target = create_target(&format!("{host}:{port}"))?;
        let is_loopback = strip_brackets(host).parse().is_ok_and(|address: IpAddr| address.is_loopback());
        let deadline = Instant::now() + ATTEMPT_TIMEOUT;
        let connect = |target| limit_duration(deadline, TunnelFault::Connect, self.connect_directly(target));
        let upgrade =
            |stream| limit_duration(deadline, TunnelFault::Handshake, self.open_web_socket(gateway, &url, stream));
        let node_side_target = create_target(&SocketAddr::from((node_address.ip(), port)).to_string())?;
        // The system's resolver is not confined.
        let uses_name = !has_ip_address(&target) && !self.confinement.is_confined();
        let by_address = connect(if has_ip_address(&target) { target.clone() } else { node_side_target });
        let stream = match self
            .proxies
            .as_ref()
            .ok_or(TunnelFault::Proxy)?
            .intercept(&target)
            .filter(|_| has_tls && !is_loopback)
        {
            // The proxy's name may not be looked up. The client's UDP goes to the node directly too.
            Some(proxy) if self.confinement.is_confined() && !has_ip_address(proxy.uri()) => {
                by_address.await.map_err(|_| TunnelFault::Proxy)?
            }
            Some(proxy) => {
                let result = timeout_at(deadline, self.connect_through_proxy(&proxy, target)).await;
                result.ok().flatten().ok_or(TunnelFault::Proxy)?
            }
            None if uses_name && !self.has_address_fallback => connect(target).await?,
            None if uses_name => return race_connections(connect(target), by_address, upgrade).await,
            None => by_address.await?,
        };
        upgrade(stream).await
    }

    pub fn create_tls_connector(&self, gateway: &GatewayTarget) -> TlsConnector {
        match gateway.certificate_hashes.as_slice() {
            [] => self.system_tls.get_or_init(create_system_connector).clone(),
            hashes => create_pinned_connector(hashes.to_vec()),
        }
    }

    async fn open_web_socket(
        &self,
        gateway: &GatewayTarget,
        url: &Uri,
        stream: TcpStream,
    ) -> Result<WebSocketStream<Box<dyn Stream>>, TunnelFault> {
        let (host, has_tls) = (url.host().unwrap_or_default(), url.scheme_str() != Some("ws"));
        configure_tunnel_socket(&stream);
        if self.confinement.interface.is_some() {
            let mut sockets = self.retained_sockets.lock().unwrap_or_else(PoisonError::into_inner);
            sockets.extend(stream.as_fd().try_clone_to_owned().ok());
            if sockets.len() > MAX_RETAINED_SOCKET_COUNT {
                sockets.pop_front();
            }
        }
        let stream: Box<dyn Stream> = if has_tls {
            let name = ServerName::try_from(strip_brackets(host).to_owned()).map_err(|_| TunnelFault::Certificate)?;
            Box::new(self.create_tls_connector(gateway).connect(name, stream).await.map_err(classify_tls_error)?)
        } else {
            Box::new(stream)
        };
        let max_length = Some(MAX_MESSAGE_LENGTH);
        let config = WebSocketConfig::default()
            .max_message_size(max_length)
            .max_frame_size(max_length)
            .write_buffer_size(0)
            .max_write_buffer_size(4 * MAX_MESSAGE_LENGTH);
        let result = tokio_tungstenite::client_async_with_config(url, stream, Some(config)).await;
        result.map(|(web_socket, _)| web_socket).map_err(|_| TunnelFault::Handshake)
    }

    async fn connect_directly(&self, target: Uri) -> Result<TcpStream, TunnelFault> {
        Ok(self.create_tcp_connector()?.call(target).await.map_err(|_| TunnelFault::Connect)?.into_inner())
    }

    async fn connect_through_proxy(&self, proxy: &Intercept, target: Uri) -> Option<TcpStream> {
        if proxy.uri().scheme_str() != Some("http") {
            return None;
        }
        let mut tunnel = ProxyTunnel::new(proxy.uri().clone(), self.create_tcp_connector().ok()?);
        if let Some(authorization) = proxy.basic_auth() {
            tunnel = tunnel.with_auth(authorization.clone());
        }
        Some(tunnel.call(target).await.ok()?.into_inner())
    }

    fn create_tcp_connector(&self) -> Result<HttpConnector, TunnelFault> {
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        connector.set_local_address(self.confinement.local_address);
        match &self.confinement.interface {
            #[cfg(target_os = "linux")]
            // A new interface with the same name is another.
            Some(interface) if interface.is_up() => drop(connector.set_interface(interface.name())),
            Some(_) => return Err(TunnelFault::Connect),
            None => {}
        }
        Ok(connector)
    }
}

/// Upgrades the connection `by_name`. If that fails or is slow, as with a silent resolver or a stale record, it also
/// tries `by_address`. Another server may answer there, so the first successful upgrade decides.
/// If both fail, the fault is that of `by_name`, unless it reached no server.
async fn race_connections<S, T, U: Future<Output = Result<T, TunnelFault>>>(
    by_name: impl Future<Output = Result<S, TunnelFault>>,
    by_address: impl Future<Output = Result<S, TunnelFault>>,
    upgrade: impl Fn(S) -> U,
) -> Result<T, TunnelFault> {
    let mut by_name = std::pin::pin!(async { upgrade(by_name.await?).await });
    let by_address = std::pin::pin!(async { upgrade(by_address.await?).await });
    let first_result = match timeout(NAME_TIMEOUT, &mut by_name).await {
        Ok(result) => Either::Left((result, by_address)),
        Err(_) => select(by_name, by_address).await,
    };
    let select_fault =
        |name_fault, address_fault| if name_fault == TunnelFault::Connect { address_fault } else { name_fault };
    match first_result {
        Either::Left((Ok(connection), _)) | Either::Right((Ok(connection), _)) => Ok(connection),
        Either::Left((Err(name_fault), by_address)) => {
            by_address.await.map_err(|fault| select_fault(name_fault, fault))
        }
        Either::Right((Err(address_fault), by_name)) => {
            by_name.await.map_err(|fault| select_fault(fault, address_fault))
        }
    }
}

async fn limit_duration<T>(
    deadline: Instant,
    fault: TunnelFault,
    future: impl Future<Output = Result<T, TunnelFault>>,
) -> Result<T, TunnelFault> {
    timeout_at(deadline, future).await.unwrap_or(Err(fault))
}

/// Returns the environment variable `name`, or its lowercase form if that is unset or empty.
fn read_variable(name: &str) -> String {
    let mut values = [name, &name.to_lowercase()].map(std::env::var).into_iter().flatten();
    values.find(|value| !value.is_empty()).unwrap_or_default()
}

fn create_target(authority: &str) -> Result<Uri, TunnelFault> {
    format!("https://{authority}").parse().map_err(|_| TunnelFault::Connect)
}

pub fn strip_brackets(host: &str) -> &str {
    host.trim_start_matches('[').trim_end_matches(']')
}

fn has_ip_address(url: &Uri) -> bool {
    url.host().is_some_and(|host| strip_brackets(host).parse::<IpAddr>().is_ok())
}

fn classify_tls_error(error: std::io::Error) -> TunnelFault {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) => TunnelFault::Certificate,
        _ => TunnelFault::Handshake,
    }
}

#[tokio::test]
async fn address_replaces_a_silent_name_but_not_a_slow_one_that_alone_works() {
    let upgrade = |result| std::future::ready::<Result<&str, TunnelFault>>(result);
    assert_eq!(race_connections(std::future::pending(), async { Ok(Ok("address")) }, upgrade).await, Ok("address"));
    let slow_name = async {
        tokio::time::sleep(2 * NAME_TIMEOUT).await;
        Ok(Ok("name"))
    };
    assert_eq!(race_connections(slow_name, async { Ok(Err(TunnelFault::Certificate)) }, upgrade).await, Ok("name"));
}

#[tokio::test]
async fn address_replaces_a_name_that_leads_to_another_server() {
    for is_silent in [false, true] {
        let upgrade = |server| async move {
            match server {
                "gateway" => Ok(server),
                _ if is_silent => std::future::pending().await,
                _ => Err(TunnelFault::Certificate),
            }
        };
        let race = race_connections(async { Ok("other") }, async { Ok("gateway") }, upgrade);
        assert_eq!(timeout(ATTEMPT_TIMEOUT, race).await, Ok(Ok("gateway")));
    }
}

#[tokio::test]
async fn name_that_times_out_does_not_hide_the_fault_at_the_address() {
    let silent_name = async {
        tokio::time::sleep(2 * NAME_TIMEOUT).await;
        Err(TunnelFault::Connect)
    };
    let upgrade = |()| std::future::ready(Err::<(), _>(TunnelFault::Certificate));
    assert_eq!(race_connections(silent_name, async { Ok(()) }, upgrade).await, Err(TunnelFault::Certificate));
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn confined_client_keeps_an_abandoned_connection_open() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let connector = Connector::new(Confinement {
        interface: Some(blindrelay_net::Interface::find("lo").unwrap()),
        local_address: None,
    });
    let gateway = GatewayTarget { url: format!("ws://{address}/"), certificate_hashes: Vec::new() };
    let accept_connection = async {
        let (stream, _) = listener.accept().await.unwrap();
        stream.peek(&mut [0]).await.unwrap();
        stream
    };
    let mut stream = tokio::select! {
        _ = connector.connect_gateway(&gateway, address) => panic!("the handshake has no answer"),
        stream = accept_connection => stream,
    };
    let mut request = Vec::new();
    let read_to_end = tokio::io::AsyncReadExt::read_to_end(&mut stream, &mut request);
    assert!(timeout(NAME_TIMEOUT, read_to_end).await.is_err(), "the connection was closed");
}
