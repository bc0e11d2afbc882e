//! The TCP fallback: performs the actions of a [`TunnelRouter`] on a thread that starts with the first tunnel.

mod connector;
pub mod probe;
mod tls;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_net::{Waker, get_now};
use blindrelay_proto::manifest_fetch::ManifestFetcher;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Bootstrap, Counters, Entropy, Instant, Node, Now, Outbox, Trust};
use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio_tungstenite::tungstenite::Message;

use self::connector::Connector;
use super::confinement::Confinement;
use crate::node::tunnel::{Carrier, CarrierEvent, GatewayTarget, TunnelAction, TunnelFault, TunnelId, TunnelRouter};

/// The most messages that wait for a stalled TCP connection. The link treats further ones as lost.
const MAX_QUEUED_MESSAGE_COUNT: usize = 512;
/// The most reports that wait for the node's thread. Beyond it, TCP's flow control holds the gateways back.
const MAX_REPORT_COUNT: usize = 2048;
/// How long an ending client waits for its last messages to reach the kernel.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(200);

enum Report {
    Opened,
    Message(Bytes),
    Closed(Option<TunnelFault>),
}

/// Passes the reports of tunnels to the node's thread.
#[derive(Clone)]
struct Reporter {
    sender: mpsc::Sender<(TunnelId, Report)>,
    waker: Waker,
}

impl Reporter {
    async fn send_report(&self, tunnel: TunnelId, report: Report) {
        // This fails only when the client has ended.
        let _ = self.sender.send((tunnel, report)).await;
        self.waker.wake();
    }
}

struct Tunnel {
    messages: mpsc::Sender<Vec<u8>>,
    task: JoinHandle<()>,
}

/// A client's tunnels.
pub(crate) struct Tunnels {
    router: TunnelRouter,
    confinement: Confinement,
    runtime: Option<(Runtime, Arc<Connector>)>,
    tunnels: BTreeMap<TunnelId, Tunnel>,
    reporter: Reporter,
    reports: mpsc::Receiver<(TunnelId, Report)>,
    reported_carrier: Carrier,
    /// Each fault is reported once for each change of carrier.
    reported_faults: Vec<TunnelFault>,
    events: VecDeque<CarrierEvent>,
    counters: Counters,
}

impl Tunnels {
    pub fn new(bootstrap: &Bootstrap, confinement: Confinement, waker: Waker, entropy: Entropy) -> Self {
        let (sender, reports) = mpsc::channel(MAX_REPORT_COUNT);
        Self {
            router: TunnelRouter::new(Carrier::Udp, bootstrap, entropy),
            confinement,
            runtime: None,
            tunnels: BTreeMap::new(),
            reporter: Reporter { sender, waker },
            reports,
            reported_carrier: Carrier::Udp,
            reported_faults: Vec::new(),
            events: VecDeque::new(),
            counters: Counters::default(),
        }
    }

    /// Returns `node`, with its datagrams going through tunnels while UDP fails.
    pub fn wrap_node<N: Node>(&mut self, node: N) -> impl Node {
        TunneledNode { node, tunnels: self, is_fetcher: false }
    }

    /// Like [`wrap_node`](Self::wrap_node), but passes on manifest responses, which otherwise only show that UDP works.
    pub fn wrap_fetcher(&mut self, fetcher: &mut ManifestFetcher) -> impl Node {
        TunneledNode { node: fetcher, tunnels: self, is_fetcher: true }
    }

    pub fn update_directory(&mut self, trust: &Trust) {
        self.router.update_directory(trust);
    }

    pub fn record_link_status(&mut self, now: Instant, status: &blindrelay_transport::LinkStatus) {
        self.router.record_link_status(now, status);
    }

    pub fn get_counters(&self) -> Counters {
        let mut counters = self.counters.clone();
        counters.merge(self.router.counters());
        counters
    }

    pub fn poll_event(&mut self) -> Option<CarrierEvent> {
        let carrier = self.router.carrier();
        if std::mem::replace(&mut self.reported_carrier, carrier) != carrier {
            self.reported_faults.clear();
            self.events.push_back(CarrierEvent::Changed(carrier));
        }
        self.events.pop_front()
    }

    /// Sends the queued messages, which include the client's leave signal, and stops the thread.
    pub fn close(&mut self) {
        let Some((runtime, _)) = self.runtime.take() else { return };
        self.reports.close();
        let tasks: Vec<_> = std::mem::take(&mut self.tunnels).into_values().map(|tunnel| tunnel.task).collect();
        let _ = runtime
            .block_on(async { tokio::time::timeout(FLUSH_TIMEOUT, futures_util::future::join_all(tasks)).await });
        // A name lookup may still block.
        runtime.shutdown_background();
    }

    /// Returns the time after the last report, if there was one.
    fn process_reports(&mut self, node: &mut impl Node) -> Option<Now> {
        let mut last_now = None;
        for _ in 0..self.reports.len() {
            let Ok((tunnel, report)) = self.reports.try_recv() else { break };
            // The clock is read after the report, so that a pause of the process cannot make a late datagram look fresh.
            let now = *last_now.insert(get_now());
            match report {
                Report::Opened => self.router.handle_opened(now.instant, tunnel),
                Report::Message(message) => {
                    let deliver = |source, datagram: &mut [u8]| node.handle_datagram(now, source, datagram);
                    self.router.handle_message(now.instant, tunnel, &message, deliver);
                }
                Report::Closed(fault) => {
                    self.tunnels.remove(&tunnel);
                    self.router.handle_closed(now.instant, tunnel);
                    if let Some(fault) = fault.filter(|fault| !self.reported_faults.contains(fault)) {
                        self.reported_faults.push(fault);
                        self.events.push_back(CarrierEvent::Failed(fault));
                    }
                }
            }
        }
        last_now
    }

    fn perform_actions(&mut self, now: Instant) {
        while let Some(action) = self.router.poll_action() {
            match action {
                TunnelAction::Open { tunnel, gateway, node_address } => {
                    if self.open_tunnel(tunnel, gateway, node_address).is_err() {
                        self.router.handle_closed(now, tunnel);
                    }
                }
                TunnelAction::Send { tunnel, message } => {
                    if self.tunnels.get(&tunnel).is_none_or(|tunnel| tunnel.messages.try_send(message).is_err()) {
                        self.counters.increment("tunnel_queue_full");
                    }
                }
                TunnelAction::Close { tunnel } => {
                    if let Some(tunnel) = self.tunnels.remove(&tunnel) {
                        tunnel.task.abort();
                    }
                }
            }
        }
    }

    fn open_tunnel(
        &mut self,
        tunnel: TunnelId,
        gateway: GatewayTarget,
        node_address: SocketAddr,
    ) -> std::io::Result<()> {
        let (runtime, connector) = match &mut self.runtime {
            Some(runtime) => runtime,
            empty => {
                let mut builder = tokio::runtime::Builder::new_multi_thread();
                let runtime = builder.worker_threads(1).thread_name("blindrelay-tunnel").enable_all().build()?;
                empty.insert((runtime, Connector::new(self.confinement.clone())))
            }
        };
        let (messages, queue) = mpsc::channel(MAX_QUEUED_MESSAGE_COUNT);
        let connector = connector.clone();
        let reporter = self.reporter.clone();
        let task = runtime.spawn(async move {
            let fault = run_tunnel(tunnel, &connector, &gateway, node_address, queue, &reporter).await.err();
            reporter.send_report(tunnel, Report::Closed(fault)).await;
        });
        self.tunnels.insert(tunnel, Tunnel { messages, task });
        Ok(())
    }
}

async fn run_tunnel(
    tunnel: TunnelId,
    connector: &Connector,
    gateway: &GatewayTarget,
    node_address: SocketAddr,
    mut queue: mpsc::Receiver<Vec<u8>>,
    reporter: &Reporter,
) -> Result<(), TunnelFault> {
    let (mut sink, mut stream) = connector.connect_gateway(gateway, node_address).await?.split();
    reporter.send_report(tunnel, Report::Opened).await;
    let write_messages = async {
        while let Some(message) = queue.recv().await {
            if sink.send(Message::binary(message)).await.is_err() {
                break;
            }
        }
    };
    let read_messages = async {
        while let Some(Ok(message)) = stream.next().await {
            if let Message::Binary(message) = message {
                reporter.send_report(tunnel, Report::Message(message)).await;
            }
        }
    };
    tokio::select! {
        () = write_messages => Ok(()),
        () = read_messages => Ok(()),
    }
}

struct TunneledNode<'a, N> {
    node: N,
    tunnels: &'a mut Tunnels,
    is_fetcher: bool,
}

impl<N: Node> Node for TunneledNode<'_, N> {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        if self.tunnels.router.handle_udp_datagram(now.instant, source, datagram) || self.is_fetcher {
            self.node.handle_datagram(now, source, datagram);
        }
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        let now = self.tunnels.process_reports(&mut self.node).unwrap_or(now);
        self.node.advance(now, outbox);
        self.tunnels.router.route_outbox(now.instant, outbox);
        self.tunnels.perform_actions(now.instant);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.node.poll_timeout(), self.tunnels.router.poll_timeout()])
    }
}
