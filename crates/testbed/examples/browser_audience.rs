//! Emulated browsers that watch a real cluster on loopback, as the load of `player/tests/measure-failover.js`.
//!
//! Usage: `browser_audience LINKS_FILE THREAD_COUNT [ADVERTISED_PORT=REAL_PORT]...`, with one ticket in each line of the
//! file. Each line of standard input is answered with a JSON array of the viewers' reports, and its end stops them.

use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use blindrelay_client::node::{ViewerConfig, ViewerEvent, ViewerNode};
use blindrelay_net::{Direction, Impaired, LinkProfile, ReceiveBuffer, Socket, get_now};
use blindrelay_proto::text::TextRecord;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Entropy, Instant, Node, Now, Outbox, TicketFile, Track, ViewerAccess};
use blindrelay_testbed::actor::Browser;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

const TICK: Duration = Duration::from_millis(2);
const JOIN_INTERVAL: Duration = Duration::from_millis(7);
/// The loss in percent, the round trip and the jitter of the clients of `scenarios/capacity-browser.toml`.
const LINKS: [[f64; 3]; 5] =
    [[5.0, 30.0, 5.0], [5.0, 30.0, 5.0], [15.0, 60.0, 10.0], [15.0, 60.0, 10.0], [20.0, 80.0, 10.0]];

#[derive(Default, serde::Serialize)]
#[serde(rename_all = "camelCase")]
struct Report {
    relay: String,
    picture_count: u64,
    /// The longest time between two pictures since the last report.
    gap_ms: u64,
    #[serde(skip)]
    picture_time: Option<Instant>,
}

impl Report {
    fn update_gap(&mut self, now: Instant) {
        self.gap_ms = self.gap_ms.max(self.picture_time.map_or(0, |time| (now - time).as_millis() as u64));
    }
}

/// A viewer whose packets bypass the proxies on the advertised ports.
struct Page {
    node: ViewerNode,
    browser: Box<Browser<ViewerNode>>,
    ports: Arc<[[u16; 2]]>,
    packets: Outbox,
}

/// Replaces the port of `address` if a pair of `ports` has it at `index`.
fn map_port(ports: &[[u16; 2]], index: usize, mut address: SocketAddr) -> SocketAddr {
    address.set_port(
        ports.iter().find(|pair| pair[index] == address.port()).map_or(address.port(), |pair| pair[1 - index]),
    );
    address
}

impl Node for Page {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.browser.handle_packets(now.instant, map_port(&self.ports, 1, source), datagram, |source, datagram| {
            self.node.handle_datagram(now, source, datagram)
        });
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.node.advance(now, &mut self.packets);
        self.browser.route_outbox(&self.node, now.instant, &mut self.packets);
        for transmit in self.packets.iter() {
            let destination = map_port(&self.ports, 0, transmit.destination);
            transmit.datagrams().for_each(|packet| outbox.push(destination, packet));
        }
        self.packets.clear();
    }

    fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.node.poll_timeout(), self.browser.poll_timeout()])
    }
}

struct Viewer {
    page: Impaired<Page>,
    socket: Socket,
    wake_time: Instant,
    report: Arc<Mutex<Report>>,
}

impl Viewer {
    fn new(index: u32, access: ViewerAccess, ports: Arc<[[u16; 2]]>) -> Result<Self> {
        let browser = Browser::for_viewer(&access.bootstrap, Entropy::from_system());
        let config = ViewerConfig { access, trust: None, zone: None, last_position: None };
        let (now, wake_time) = (get_now(), get_now().instant + JOIN_INTERVAL * index);
        let mut node = ViewerNode::new(config, now, Entropy::from_system());
        node.require_gateways();
        let mut page = Impaired::new(Page { node, browser, ports, packets: Outbox::default() }, index.into());
        let [loss_percent, rtt_ms, jitter_ms] = LINKS[index as usize % LINKS.len()];
        for direction in Direction::BOTH {
            page.set_default(direction, LinkProfile { loss_percent, rtt_ms, jitter_ms, ..LinkProfile::default() });
        }
        // Each viewer has its own address, since a relay limits the sessions of one.
        let mut socket = Socket::bind((Ipv4Addr::from_bits(0x7f01_0001 + index), 0).into())?;
        socket.disable_segmentation_offload();
        Ok(Self { page, socket, wake_time, report: Arc::default() })
    }

    fn advance(&mut self, outbox: &mut Outbox) {
        let now = get_now();
        self.page.advance(now, outbox);
        self.socket.send(outbox);
        let mut report = self.report.lock().expect("no thread panics");
        while let Some(event) = self.page.node_mut().node.poll_event() {
            match event {
                ViewerEvent::RelayChanged { address } => report.relay = address.to_string(),
                ViewerEvent::Frame(received) if received.frame.track == Track::Video => {
                    report.update_gap(now.instant);
                    (report.picture_count, report.picture_time) = (report.picture_count + 1, Some(now.instant));
                }
                _ => {}
            }
        }
        self.wake_time = self.page.poll_timeout().unwrap_or(Instant::MAX);
    }
}

fn run_viewers(mut viewers: Vec<Viewer>) -> Result<()> {
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(viewers.len().max(1)));
    for (index, viewer) in viewers.iter().enumerate() {
        poll.registry().register(&mut SourceFd(&viewer.socket.as_raw_fd()), Token(index), Interest::READABLE)?;
    }
    let (mut buffer, mut outbox) = (ReceiveBuffer::default(), Outbox::default());
    loop {
        // No thread waits on a socket, so a relay pays for no wakeup.
        std::thread::sleep(TICK);
        poll.poll(&mut events, Some(Duration::ZERO))?;
        for event in &events {
            let (Viewer { page, socket, wake_time, .. }, now) = (&mut viewers[event.token().0], get_now());
            while socket.receive(&mut buffer, |source, packet| page.handle_datagram(now, source, packet)) {}
            *wake_time = page.poll_timeout().unwrap_or(Instant::MAX);
        }
        let now = get_now().instant;
        viewers.iter_mut().filter(|viewer| viewer.wake_time <= now).for_each(|viewer| viewer.advance(&mut outbox));
    }
}

fn parse_ports(text: String) -> Result<[u16; 2]> {
    let (advertised, real) =
        text.split_once('=').with_context(|| format!("{text} is not ADVERTISED_PORT=REAL_PORT"))?;
    Ok([advertised.parse()?, real.parse()?])
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let links = std::fs::read_to_string(arguments.next().context("LINKS_FILE is missing")?)?;
    let thread_count: std::num::NonZeroUsize = arguments.next().context("THREAD_COUNT is missing")?.parse()?;
    let ports: Arc<[_]> = arguments.map(parse_ports).collect::<Result<_>>()?;
    let (mut groups, mut reports) = (Vec::from_iter((0..thread_count.get()).map(|_| Vec::new())), Vec::new());
    for (index, link) in links.lines().enumerate() {
        let record: TextRecord = link.parse()?;
        let access = TicketFile::decode_body(record.kind, record.version, &record.body)?.into_access(None)?;
        let viewer = Viewer::new(index.try_into()?, access, ports.clone())?;
        reports.push(viewer.report.clone());
        groups[index % thread_count].push(viewer);
    }
    for viewers in groups {
        std::thread::spawn(|| run_viewers(viewers).expect("the sockets can be polled"));
    }
    for _ in std::io::stdin().lines() {
        let take_report = |report: &Arc<Mutex<Report>>| {
            let mut report = report.lock().expect("no thread panics");
            report.update_gap(get_now().instant);
            let value = serde_json::json!(*report);
            report.gap_ms = 0;
            value
        };
        println!("{}", serde_json::Value::from_iter(reports.iter().map(take_report)));
    }
    Ok(())
}
