//! A gateway between real clients and a UDP socket that stands for the node, all on loopback.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_gateway::{Certificate, CertificateError, Gateway, GatewayConfig, GatewayStats, Limits};
use futures_util::{SinkExt, StreamExt};
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, RootCertStore};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream, UdpSocket};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use wtransport::error::ConnectionError;

const TIMEOUT: Duration = Duration::from_secs(60);

struct CertificateFiles(TempDir);

impl CertificateFiles {
    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Writes a new self-signed certificate as a Windows editor would, and returns it.
    fn write_certificate(&self) -> CertificateDer<'static> {
        let generated = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        for (name, text) in [("chain.pem", generated.cert.pem()), ("key.pem", generated.signing_key.serialize_pem())] {
            std::fs::write(self.get_path(name), format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
        }
        generated.cert.der().clone()
    }
}

struct Fixture {
    gateway: Gateway,
    node: UdpSocket,
    files: CertificateFiles,
    certificate: Arc<Certificate>,
    /// The certificate that clients trust.
    root: CertificateDer<'static>,
}

impl Fixture {
    async fn start(limits: Limits) -> Self {
        let files = CertificateFiles(tempfile::tempdir().unwrap());
        let root = files.write_certificate();
        let certificate = Certificate::load(&files.get_path("chain.pem"), &files.get_path("key.pem")).unwrap();
        let certificate = Arc::new(certificate);
        let node = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let config = GatewayConfig {
            bind_address: (Ipv4Addr::LOCALHOST, 0).into(),
            node_address: node.local_addr().unwrap(),
            certificate: Some(certificate.clone()),
            limits,
            thread_count: 2,
        };
        let gateway = Gateway::start(config).unwrap();
        Self { gateway, node, files, certificate, root }
    }

    fn create_tls_config(&self) -> ClientConfig {
        let mut roots = RootCertStore::empty();
        roots.add(self.root.clone()).unwrap();
        let builder = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
        builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots).with_no_client_auth()
    }

    /// Connects from 127.0.0.`host`.
    async fn connect_tls(&self, host: u8) -> Option<TlsStream<TcpStream>> {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        let stream = socket.connect(self.gateway.local_address()).await.ok()?;
        let connector = TlsConnector::from(Arc::new(self.create_tls_config()));
        connector.connect("127.0.0.1".try_into().unwrap(), stream).await.ok()
    }

    async fn connect_web_socket(&self, host: u8) -> Option<WebSocketStream<TlsStream<TcpStream>>> {
        Some(tokio_tungstenite::client_async("wss://127.0.0.1/", self.connect_tls(host).await?).await.ok()?.0)
    }

    async fn connect_web_transport(&self) -> Option<wtransport::Connection> {
        self.connect_web_transport_to(self.gateway.local_address()).await
    }

    async fn connect_web_transport_to(&self, address: SocketAddr) -> Option<wtransport::Connection> {
        let mut tls = self.create_tls_config();
        tls.alpn_protocols = vec![wtransport::tls::WEBTRANSPORT_ALPN.to_vec()];
        let builder = wtransport::ClientConfig::builder().with_bind_address((Ipv4Addr::LOCALHOST, 0).into());
        let endpoint = wtransport::Endpoint::client(builder.with_custom_tls(tls).build()).unwrap();
        endpoint.connect(format!("https://{address}/")).await.ok()
    }

    async fn receive_at_node(&self) -> (Vec<u8>, SocketAddr) {
        let mut buffer = [0; 2000];
        let (length, source) = tokio::time::timeout(TIMEOUT, self.node.recv_from(&mut buffer)).await.unwrap().unwrap();
        (buffer[..length].to_vec(), source)
    }

    async fn wait_until(&self, is_expected: impl Fn(GatewayStats) -> bool) {
        let poll_stats = async {
            while !is_expected(self.gateway.get_stats()) {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        let result = tokio::time::timeout(TIMEOUT, poll_stats).await;
        assert!(result.is_ok(), "{:?}", self.gateway.get_stats());
    }

    async fn wait_for_event(&self, reason: &str) {
        self.wait_until(|stats| stats.counters.get(reason) > 0).await;
    }
}

#[tokio::test]
async fn web_socket_carries_only_the_datagrams_of_the_node() {
    let fixture = Fixture::start(Limits::DEFAULT).await;
    let mut client = fixture.connect_web_socket(1).await.unwrap();
    client.send(Message::binary(&b"\0\x03one\0\x03two"[..])).await.unwrap();
    let (first, session_address) = fixture.receive_at_node().await;
    assert_eq!([first, fixture.receive_at_node().await.0], [b"one", b"two"]);

    let other_sender = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    other_sender.send_to(b"foreign", session_address).await.unwrap();
    fixture.wait_for_event("foreign_datagram").await;
    fixture.node.send_to(b"reply", session_address).await.unwrap();
    assert_eq!(client.next().await.unwrap().unwrap().into_data(), &b"\0\x05reply"[..]);

    client.send(Message::binary(&b"\0\x09short"[..])).await.unwrap();
    fixture.wait_for_event("malformed_message").await;
    assert_clean_close(client).await;
}

/// Asserts that a close frame (RFC 6455, section 5.5.1) and then TLS's `close_notify` are all that follows.
async fn assert_clean_close(mut client: WebSocketStream<TlsStream<TcpStream>>) {
    let message = client.next().await;
    assert!(matches!(message, Some(Ok(Message::Close(_)))), "{message:?}");
    assert_eq!(client.get_mut().read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn web_socket_answers_a_close_frame_and_sends_one_when_the_gateway_stops() {
    let fixture = Fixture::start(Limits::DEFAULT).await;
    let mut client = fixture.connect_web_socket(1).await.unwrap();
    client.close(None).await.unwrap();
    assert_clean_close(client).await;
    let client = fixture.connect_web_socket(1).await.unwrap();
    drop(fixture);
    assert_clean_close(client).await;
}

/// RFC 6455, sections 4.2.1 and 4.4.
#[tokio::test]
async fn request_that_opens_no_web_socket_gets_an_http_error() {
    let fixture = Fixture::start(Limits::DEFAULT).await;
    let mut client = fixture.connect_tls(1).await.unwrap();
    client.write_all(b"GET / HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n").await.unwrap();
    let mut response = String::new();
    client.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 426 ") && response.contains("Sec-WebSocket-Version: 13\r\n"), "{response}");
}

#[tokio::test]
async fn web_socket_delivers_a_burst_one_datagram_at_a_time() {
    let fixture = Fixture::start(Limits::DEFAULT).await;
    let mut client = fixture.connect_web_socket(1).await.unwrap();
    client.send(Message::binary(&b"\0\x03one"[..])).await.unwrap();
    let (_, session_address) = fixture.receive_at_node().await;
    for _ in 0..40 {
        fixture.node.send_to(&[7; 1200], session_address).await.unwrap();
    }
    // The header of a TLS record ends with its big-endian length.
    let (socket, _) = client.get_mut().get_mut();
    let mut received_length = 0;
    while received_length < 40 * 1200 {
        let mut header = [0; 5];
        socket.read_exact(&mut header).await.unwrap();
        let mut record = vec![0; u16::from_be_bytes([header[3], header[4]]).into()];
        assert!(record.len() < 2 * 1200, "a record has {} bytes", record.len());
        received_length += socket.read_exact(&mut record).await.unwrap();
    }
}

#[tokio::test]
async fn stalled_web_socket_drops_messages_and_then_resumes() {
    let fixture = Fixture::start(Limits::DEFAULT).await;
    let mut client = fixture.connect_web_socket(1).await.unwrap();
    client.send(Message::binary(&b"\0\x01x"[..])).await.unwrap();
    let (_, session_address) = fixture.receive_at_node().await;
    let stall_and_resume = async {
        while fixture.gateway.get_stats().counters.get("client_queue_full") == 0 {
            fixture.node.send_to(&[7; 1200], session_address).await.unwrap();
        }
        while !client.next().await.unwrap().unwrap().into_data().ends_with(b"\0\x04last") {
            fixture.node.send_to(b"last", session_address).await.unwrap();
        }
    };
    tokio::time::timeout(TIMEOUT, stall_and_resume).await.unwrap();
}

#[tokio::test]
async fn web_socket_burst_beyond_the_read_budget_is_forwarded_whole() {
    let fixture = Fixture::start(Limits::DEFAULT).await;
    let mut client = fixture.connect_web_socket(1).await.unwrap();
    for _ in 0..1000 {
        client.feed(Message::binary([&1000_u16.to_be_bytes()[..], &[7; 1000]].concat())).await.unwrap();
    }
    client.flush().await.unwrap();
    fixture.wait_until(|stats| stats.node_sent_bytes == 1_000_000).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn web_transport_session_keeps_its_thread_when_the_client_address_changes() {
    let fixture = Fixture::start(Limits::DEFAULT).await;
    let bind_socket = async || UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let (inside, mut outside) = (bind_socket().await, bind_socket().await);
    let rebind_request = tokio::sync::Notify::new();
    let translate_addresses = async {
        let ([mut request, mut reply], mut client_address) = ([[0; 2000]; 2], None);
        loop {
            tokio::select! {
                biased;
                () = rebind_request.notified() => outside = bind_socket().await,
                Ok((length, source)) = inside.recv_from(&mut request) => {
                    client_address = Some(source);
                    outside.send_to(&request[..length], fixture.gateway.local_address()).await.unwrap();
                }
                Ok(length) = outside.recv(&mut reply) => {
                    inside.send_to(&reply[..length], client_address.unwrap()).await.unwrap();
                }
            }
        }
    };
    let exchange_datagrams = async {
        let client = fixture.connect_web_transport_to(inside.local_addr().unwrap()).await.unwrap();
        for index in 1..=20 {
            rebind_request.notify_one();
            // QUIC does not repeat a datagram, so an echo that is lost in the change gets a second attempt.
            for attempt in 1..=2 {
                client.send_datagram([index; 900]).unwrap();
                let (datagram, session_address) = fixture.receive_at_node().await;
                fixture.node.send_to(&datagram, session_address).await.unwrap();
                match tokio::time::timeout(Duration::from_secs(3), client.receive_datagram()).await {
                    Ok(echo) => {
                        assert_eq!(*echo.unwrap(), [index; 900]);
                        break;
                    }
                    Err(_) => assert!(attempt < 2, "no echo after change {index} of the address"),
                }
            }
        }
    };
    tokio::select! {
        () = translate_addresses => {}
        () = exchange_datagrams => {}
    }
}

#[tokio::test]
async fn web_transport_carries_the_base_datagram_length() {
    let fixture = Fixture::start(Limits::DEFAULT).await;
    let client = fixture.connect_web_transport().await.unwrap();
    client.send_datagram([1; 952]).unwrap();
    let (datagram, session_address) = fixture.receive_at_node().await;
    assert_eq!(datagram, [1; 952]);
    fixture.node.send_to(&[2; 1452], session_address).await.unwrap();
    fixture.node.send_to(&[3; 952], session_address).await.unwrap();
    assert_eq!(*client.receive_datagram().await.unwrap(), [3; 952]);
    let stats = fixture.gateway.get_stats();
    assert_eq!((stats.counters.get("datagram_exceeds_mtu"), stats.web_transport_session_count), (1, 1));
}

#[tokio::test]
async fn web_transport_sessions_are_separate_and_end_with_their_client_or_the_gateway() {
    let fixture = Fixture::start(Limits::DEFAULT).await;
    let mut clients = Vec::new();
    // A leading zero would be padding.
    for index in 1..=20 {
        let client = fixture.connect_web_transport().await.unwrap();
        client.send_datagram([index]).unwrap();
        let (datagram, session_address) = fixture.receive_at_node().await;
        for _ in 0..60 {
            fixture.node.send_to(&datagram.repeat(900), session_address).await.unwrap();
        }
        for _ in 0..60 {
            assert_eq!(*client.receive_datagram().await.unwrap(), [index; 900]);
        }
        clients.push(client);
    }
    clients.split_off(1).iter().for_each(|client| client.close(0u32.into(), b""));
    fixture.wait_until(|stats| stats.web_transport_session_count == 1).await;
    assert_eq!(fixture.gateway.get_stats().counters.get("session_idle"), 0);
    drop(fixture);
    assert!(matches!(clients[0].closed().await, ConnectionError::ApplicationClosed(_)));
}

#[tokio::test]
async fn web_transport_session_closes_when_the_node_stays_silent() {
    let fixture = Fixture::start(Limits::DEFAULT).await;
    let client = fixture.connect_web_transport().await.unwrap();
    // The client's own datagrams keep QUIC's idle timeout from expiring.
    let send_datagrams = async {
        while client.send_datagram([1]).is_ok() {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, send_datagrams).await.unwrap();
    let stats = fixture.gateway.get_stats();
    assert_eq!((stats.counters.get("session_idle"), stats.web_transport_session_count), (1, 0));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn node_sees_one_source_address_for_each_client_address() {
    let fixture = Fixture::start(Limits::DEFAULT).await;
    let mut sources = Vec::new();
    for host in [1, 1, 2] {
        let mut client = fixture.connect_web_socket(host).await.unwrap();
        client.send(Message::binary(&b"\0\x01x"[..])).await.unwrap();
        sources.push(fixture.receive_at_node().await.1.ip());
    }
    assert_eq!(sources[0], sources[1]);
    assert_ne!(sources[0], sources[2]);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn both_carriers_count_towards_the_limit_of_an_address() {
    let fixture = Fixture::start(Limits { max_address_session_count: 2, ..Limits::DEFAULT }).await;
    let _sessions = (fixture.connect_web_socket(1).await.unwrap(), fixture.connect_web_transport().await.unwrap());
    assert!(fixture.connect_web_socket(1).await.is_none());
    assert!(fixture.connect_web_transport().await.is_none());
    assert_eq!(fixture.gateway.get_stats().counters.get("address_session_limit_reached"), 2);
    assert!(fixture.connect_web_socket(2).await.is_some());
}

#[tokio::test]
async fn reload_replaces_the_certificate_only_with_a_valid_one() {
    let mut fixture = Fixture::start(Limits::DEFAULT).await;
    let mut earlier_client = fixture.connect_web_socket(1).await.unwrap();
    assert!(!fixture.certificate.reload_files().unwrap());

    let key_path = fixture.files.get_path("key.pem");
    let old_key = std::fs::read(&key_path).unwrap();
    fixture.files.write_certificate();
    std::fs::write(&key_path, old_key).unwrap();
    assert!(matches!(fixture.certificate.reload_files(), Err(CertificateError::Mismatch(..))));
    assert!(fixture.connect_web_socket(1).await.is_some());

    fixture.root = fixture.files.write_certificate();
    assert!(fixture.connect_web_socket(1).await.is_none());
    assert!(fixture.certificate.reload_files().unwrap());
    assert!(fixture.connect_web_socket(1).await.is_some() && fixture.connect_web_transport().await.is_some());
    earlier_client.send(Message::binary(&b"\0\x01x"[..])).await.unwrap();
    assert_eq!(fixture.receive_at_node().await.0, b"x");
}

#[tokio::test]
async fn error_for_an_x509_version_1_certificate_names_its_file_and_the_remedy() {
    // The output of `openssl x509 -req` without extensions.
    const CERTIFICATE: &str = "-----BEGIN CERTIFICATE-----
MIIBIzCByQIUXr/A5M4Gm90YqlpdMeXJU6DvY58wCgYIKoZIzj0EAwIwFDESMBAG
A1UEAwwJbG9jYWxob3N0MB4XDTI3MDEwOTExMDkwMFoXDTI3MDExOTExMDkwMFow
FDESMBAGA1UEAwwJbG9jYWxob3N0MFkwEwYHKoZIzj0CAQYIKoZIzj0DAQcDQgAE
5TaLCFk90DiSov42QXmGnu1BBKN7uY2ulzfAqEiEak4M3dBw+4UxTuF89bcH76me
Bu8xq2ZXPO1H9KsBAVLg/DAKBggqhkjOPQQDAgNJADBGAiEAgEXF06BahHN+Vod7
Brsqk5tuKLET/x2KnbHLy64D6kwCIQCiWT4dMGZX31Gi0zjpXSB+n9CZ6b0TtAEd
CidjZALMNw==
-----END CERTIFICATE-----
";
    let fixture = Fixture::start(Limits::DEFAULT).await;
    let chain_path = fixture.files.get_path("version-1.pem");
    std::fs::write(&chain_path, CERTIFICATE).unwrap();
    let message = Certificate::load(&chain_path, &fixture.files.get_path("key.pem")).unwrap_err().to_string();
    assert!(message.contains("version-1.pem") && message.contains("subjectAltName"), "{message}");
}

#[tokio::test]
async fn certificate_outside_its_validity_does_not_replace_a_current_one() {
    let fixture = Fixture::start(Limits::DEFAULT).await;
    let [chain_path, key_path] = ["chain.pem", "key.pem"].map(|name| fixture.files.get_path(name));
    let write_certificate = |start_year, end_year| {
        let key = rcgen::KeyPair::generate().unwrap();
        let mut parameters = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        parameters.not_before = rcgen::date_time_ymd(start_year, 1, 1);
        parameters.not_after = rcgen::date_time_ymd(end_year, 1, 1);
        std::fs::write(&chain_path, parameters.self_signed(&key).unwrap().pem()).unwrap();
        std::fs::write(&key_path, key.serialize_pem()).unwrap();
    };
    for (start_year, end_year) in [(2000, 2001), (3000, 3001)] {
        write_certificate(start_year, end_year);
        assert!(fixture.certificate.reload_files().is_err(), "valid from {start_year} to {end_year}");
        assert!(fixture.connect_web_socket(1).await.is_some());
    }
    let future_certificate = Certificate::load(&chain_path, &key_path).unwrap();
    write_certificate(2900, 2901);
    assert!(future_certificate.reload_files().unwrap());
}
