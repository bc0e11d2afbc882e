//! The CPU time of a gateway for each viewer-second, and the delay that it adds. It needs Linux.
//!
//! `cargo bench -p blindrelay-gateway -- [VIEWER_COUNT] [THREAD_COUNT] [KBPS] [WebTransport | WebSocket]`
//!
//! A UDP socket stands for the relay: it sends each session a batch at a relay's shortest or longest interval. The
//! clients use real TLS and QUIC, and send a report twice a second. Only the gateway's threads are measured.
//! A busy thread handles several batches in one turn, so its cost falls as `VIEWER_COUNT` rises: the capacity is the
//! greatest count that is delivered whole and without a growing delay.

use std::collections::HashSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use blindrelay_gateway::{Carrier, Certificate, Gateway, GatewayConfig, Limits};
use blindrelay_net::{ReceiveBuffer, Socket};
use blindrelay_proto::Outbox;
use blindrelay_proto::gateway_message::{append_datagram, split_message};
use blindrelay_proto::node::MAX_DATAGRAM_LENGTH;
use blindrelay_proto::timeouts::{BUNDLE_INTERVAL, MAX_SEND_INTERVAL, REPORT_INTERVAL};
use futures_util::{SinkExt, StreamExt};
use rustls::{ClientConfig, RootCertStore};
use tokio_tungstenite::tungstenite::Message;
use wtransport::Endpoint;
use wtransport::endpoint::endpoint_side::Client;

const DURATION: Duration = Duration::from_secs(6);
const REPORT: [u8; 64] = [0; 64];
/// The longest datagram that a link sends over WebTransport.
const BASE_DATAGRAM_LENGTH: usize = 952;
/// The clients cost more than the gateway, and must not be the limit.
const CLIENT_THREADS_PER_GATEWAY_THREAD: usize = 6;
/// WebTransport clients share this many sockets, since each endpoint takes megabytes for its receive buffer.
const CLIENT_ENDPOINT_COUNT: usize = 100;
const DELAY_BUCKET_COUNT: usize = 2000;

/// The allocator of the `blindrelay` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Copy)]
struct Workload {
    carrier: Carrier,
    send_interval: Duration,
    viewer_count: usize,
    thread_count: usize,
    kbps: usize,
}

/// What all clients received. A datagram starts with its send time, in microseconds after `origin`.
struct Deliveries {
    origin: Instant,
    /// The bytes by their delay in milliseconds. The last bucket also holds all longer delays.
    lengths: Vec<AtomicU64>,
}

impl Deliveries {
    fn record_datagram(&self, datagram: &[u8]) {
        let send_time = Duration::from_micros(u64::from_le_bytes(*datagram.first_chunk().unwrap()));
        let delay_ms = (self.origin.elapsed() - send_time).as_millis() as usize;
        self.lengths[delay_ms.min(DELAY_BUCKET_COUNT - 1)].fetch_add(datagram.len() as u64, Ordering::Relaxed);
    }

    /// Returns the bytes whose delay is under `delay_ms`.
    fn sum_lengths(&self, delay_ms: usize) -> f64 {
        self.lengths[..delay_ms].iter().map(|length| length.load(Ordering::Relaxed) as f64).sum()
    }

    fn get_delay_ms(&self, quantile: f64) -> usize {
        let length = quantile * self.sum_lengths(DELAY_BUCKET_COUNT);
        (0..DELAY_BUCKET_COUNT).take_while(|delay_ms| self.sum_lengths(*delay_ms) < length).count()
    }
}

fn main() {
    let arguments: Vec<_> = std::env::args().collect();
    let mut numbers = arguments.iter().filter_map(|argument| argument.parse().ok());
    let viewer_count = numbers.next().unwrap_or(1000);
    let thread_count = numbers.next().unwrap_or(1);
    let kbps = numbers.next().unwrap_or(1232);
    blindrelay_net::process::raise_descriptor_limit().unwrap();
    let carriers = [Carrier::WebTransport, Carrier::WebSocket];
    let selected_carrier = carriers.into_iter().find(|carrier| arguments.contains(&format!("{carrier:?}")));
    for carrier in selected_carrier.map_or(carriers.to_vec(), |carrier| vec![carrier]) {
        for send_interval in [BUNDLE_INTERVAL, MAX_SEND_INTERVAL] {
            measure_workload(Workload { carrier, send_interval, viewer_count, thread_count, kbps });
        }
    }
}

/// Starts a gateway to `node_address`, and returns it with the TLS configuration of its clients.
fn start_gateway(
    node_address: SocketAddr,
    Workload { viewer_count, thread_count, .. }: Workload,
) -> (Gateway, ClientConfig) {
    let generated = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, generated.cert.pem() + &generated.signing_key.serialize_pem()).unwrap();
    let create_config = || GatewayConfig {
        bind_address: (Ipv4Addr::LOCALHOST, 0).into(),
        node_address,
        certificate: Some(Arc::new(Certificate::load(file.path(), file.path()).unwrap())),
        limits: Limits { max_session_count: 2 * viewer_count, max_address_session_count: 2 * viewer_count },
        thread_count,
    };
    let mut roots = RootCertStore::empty();
    roots.add(generated.cert.der().clone()).unwrap();
    let builder = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
    let tls =
        builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots).with_no_client_auth();
    // The ephemeral TCP port may be in use for UDP.
    ((0..20).find_map(|_| Gateway::start(create_config()).ok()).unwrap(), tls)
}

fn measure_workload(workload: Workload) {
    let Workload { carrier, send_interval, viewer_count, thread_count, kbps } = workload;
    let mut node = Socket::bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let (gateway, tls) = start_gateway(node.local_address(), workload);
    let client_thread_count = CLIENT_THREADS_PER_GATEWAY_THREAD * thread_count;
    let clients =
        tokio::runtime::Builder::new_multi_thread().worker_threads(client_thread_count).enable_all().build().unwrap();
    let lengths = (0..DELAY_BUCKET_COUNT).map(|_| AtomicU64::new(0)).collect();
    let deliveries = Arc::new(Deliveries { origin: Instant::now(), lengths });
    let endpoints: Vec<_> =
        clients.block_on(async { (0..CLIENT_ENDPOINT_COUNT).map(|_| create_endpoint(tls.clone())).collect() });
    for endpoint in endpoints.iter().cycle().take(viewer_count) {
        let (address, tls, deliveries) = (gateway.local_address(), tls.clone(), deliveries.clone());
        match carrier {
            Carrier::WebTransport => clients.spawn(run_web_transport_client(address, endpoint.clone(), deliveries)),
            Carrier::WebSocket => clients.spawn(run_web_socket_client(address, tls, deliveries)),
        };
        std::thread::sleep(Duration::from_millis(1));
    }
    let mut buffer = ReceiveBuffer::default();
    let mut sessions = HashSet::new();
    let deadline = Instant::now() + DURATION;
    while sessions.len() < viewer_count {
        assert!(Instant::now() < deadline, "only {} of {viewer_count} clients connected", sessions.len());
        node.receive(&mut buffer, |source, _| _ = sessions.insert(source));
    }

    // As in a link's block, the datagrams of a batch have one length.
    let batch_length = (kbps as f64 * 125.0 * send_interval.as_secs_f64()) as usize;
    let max_length = if carrier == Carrier::WebTransport { BASE_DATAGRAM_LENGTH } else { MAX_DATAGRAM_LENGTH };
    let datagram_count = batch_length.div_ceil(max_length);
    let mut datagram = vec![0; batch_length / datagram_count];
    let batch_count = viewer_count * DURATION.div_duration_f64(send_interval) as usize;
    let mut outbox = Outbox::default();
    let start_cpu_time = read_gateway_cpu_time();
    let start = Instant::now();
    for (index, session) in sessions.iter().cycle().take(batch_count).enumerate() {
        let due_time = start + send_interval.mul_f64(index as f64 / viewer_count as f64);
        std::thread::sleep(due_time.saturating_duration_since(Instant::now()));
        *datagram.first_chunk_mut().unwrap() = (deliveries.origin.elapsed().as_micros() as u64).to_le_bytes();
        (0..datagram_count).for_each(|_| outbox.push(*session, &datagram));
        node.send(&mut outbox);
    }
    let elapsed = start.elapsed();
    std::thread::sleep(MAX_SEND_INTERVAL);
    let cpu_time = read_gateway_cpu_time() - start_cpu_time;
    let cost_us = cpu_time.as_secs_f64() * 1e6 / DURATION.as_secs_f64() / viewer_count as f64;
    let sent_length = datagram.len() * datagram_count * batch_count;
    println!(
        "{carrier:?}, {viewer_count} viewers, {kbps} kbit/s, a batch every {send_interval:?}: {cost_us:.0} us per \
         viewer-second, {:.2} cores, {:.2}% delivered in {elapsed:.1?}, delay {} / {} ms",
        cpu_time.div_duration_f64(elapsed),
        100.0 * deliveries.sum_lengths(DELAY_BUCKET_COUNT) / sent_length as f64,
        deliveries.get_delay_ms(0.5),
        deliveries.get_delay_ms(0.99)
    );
}

fn read_gateway_cpu_time() -> Duration {
    let read_thread_time = |thread: std::fs::DirEntry| {
        let read_file = |name| std::fs::read_to_string(thread.path().join(name)).ok();
        // The kernel truncates a thread's name.
        read_file("comm").filter(|name| name.starts_with("blindrelay-gate"))?;
        read_file("schedstat")?.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    };
    std::fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(read_thread_time).sum()
}

fn create_endpoint(mut tls: ClientConfig) -> Arc<Endpoint<Client>> {
    tls.alpn_protocols = vec![wtransport::tls::WEBTRANSPORT_ALPN.to_vec()];
    let builder = wtransport::ClientConfig::builder().with_bind_address((Ipv4Addr::LOCALHOST, 0).into());
    Arc::new(Endpoint::client(builder.with_custom_tls(tls).build()).unwrap())
}

async fn run_web_transport_client(address: SocketAddr, endpoint: Arc<Endpoint<Client>>, deliveries: Arc<Deliveries>) {
    let connection = endpoint.connect(format!("https://{address}/")).await.unwrap();
    let mut reports = tokio::time::interval(REPORT_INTERVAL);
    loop {
        tokio::select! {
            _ = reports.tick() => drop(connection.send_datagram(REPORT)),
            result = connection.receive_datagram() => {
                let Ok(datagram) = result else { return };
                deliveries.record_datagram(&datagram);
            }
        }
    }
}

async fn run_web_socket_client(address: SocketAddr, tls: ClientConfig, deliveries: Arc<Deliveries>) {
    let stream = tokio::net::TcpStream::connect(address).await.unwrap();
    let stream = tokio_rustls::TlsConnector::from(Arc::new(tls)).connect(address.ip().into(), stream).await.unwrap();
    let (mut web_socket, _) = tokio_tungstenite::client_async("wss://127.0.0.1/", stream).await.unwrap();
    let mut report = Vec::new();
    append_datagram(&mut report, &REPORT);
    let mut reports = tokio::time::interval(REPORT_INTERVAL);
    loop {
        tokio::select! {
            _ = reports.tick() => drop(web_socket.send(Message::binary(report.concat())).await),
            message = web_socket.next() => {
                let Some(Ok(message)) = message else { return };
                split_message(&message.into_data(), |datagram| deliveries.record_datagram(datagram)).unwrap();
            }
        }
    }
}
