//! Opens the WebSocket to a gateway: directly or through the proxy in `HTTPS_PROXY`, with TLS unless its URL has none.

use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, OnceLock};

use blindrelay_net::Interface;
use blindrelay_net::tcp::configure_tunnel_socket;
use blindrelay_proto::Gateway;
use blindrelay_proto::gateway_message::MAX_MESSAGE_LENGTH;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel as ProxyTunnel;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::http::Uri;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tower_service::Service;

use super::tls::{create_pinned_connector, create_system_connector};
use crate::node::tunnel::TunnelFault;

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Where a client's traffic must stay.
#[derive(Clone, Default)]
pub struct Confinement {
    pub interface: Option<Interface>,
    pub local_address: Option<IpAddr>,
}

impl Confinement {
    /// Returns whether the client must not use the system's resolver, which no binding confines.
    pub fn is_confined(&self) -> bool {
        self.interface.is_some() || self.local_address.is_some()
    }
}

pub struct Connector {
    confinement: Confinement,
    proxies: Matcher,
    /// Reading the system's certificates is slow, and a pinned certificate needs none.
    system_tls: OnceLock<TlsConnector>,
}

impl Connector {
    pub fn new(confinement: Confinement) -> Arc<Self> {
        Arc::new(Self { confinement, proxies: Matcher::from_env(), system_tls: OnceLock::new() })
    }

    /// Connects to `gateway`, which is beside the node at `node_address`.
    pub async fn connect_gateway(
        &self,
        gateway: &Gateway,
        node_address: SocketAddr,
    ) -> Result<WebSocketStream<Box<dyn Stream>>, TunnelFault> {
        let url: Uri = gateway.url.parse().map_err(|_| TunnelFault::Handshake)?;
        let host = url.host().ok_or(TunnelFault::Handshake)?;
        let has_tls = url.scheme_str() != Some("ws");
        let port = url.port_u16().unwrap_or(if has_tls { 443 } else { 80 });
        let target = create_target(&format!("{host}:{port}"))?;
        let is_loopback = strip_brackets(host).parse().is_ok_and(|address: IpAddr| address.is_loopback());
        let node_side_address = (node_address.ip(), port).into();
        let stream = match self.proxies.intercept(&target).filter(|_| has_tls && !is_loopback) {
            // The proxy's name may not be looked up. The client's UDP goes to the node directly too.
            Some(proxy) if self.confinement.is_confined() && !has_ip_address(proxy.uri()) => {
                self.connect_directly(target, node_side_address).await.map_err(|_| TunnelFault::Proxy)?
            }
            Some(proxy) => self.connect_through_proxy(&proxy, target).await.ok_or(TunnelFault::Proxy)?,
            None => self.connect_directly(target, node_side_address).await?,
        };
        configure_tunnel_socket(&stream);
        let stream: Box<dyn Stream> = if has_tls {
            let name = ServerName::try_from(strip_brackets(host).to_owned()).map_err(|_| TunnelFault::Certificate)?;
            let connector = match gateway.certificate_hash {
                Some(hash) => create_pinned_connector(hash),
                None => self.system_tls.get_or_init(create_system_connector).clone(),
            };
            Box::new(connector.connect(name, stream).await.map_err(classify_tls_error)?)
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

    /// Uses `node_side_address` if the name in `target` may not be looked up, or does not lead to a connection.
    async fn connect_directly(&self, target: Uri, node_side_address: SocketAddr) -> Result<TcpStream, TunnelFault> {
        let connect = async |target| {
            Ok(self.create_tcp_connector()?.call(target).await.map_err(|_| TunnelFault::Connect)?.into_inner())
        };
        if has_ip_address(&target) {
            return connect(target).await;
        }
        if !self.confinement.is_confined()
            && let Ok(stream) = connect(target).await
        {
            return Ok(stream);
        }
        connect(create_target(&node_side_address.to_string())?).await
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

fn create_target(authority: &str) -> Result<Uri, TunnelFault> {
    format!("https://{authority}").parse().map_err(|_| TunnelFault::Connect)
}

fn strip_brackets(host: &str) -> &str {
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
