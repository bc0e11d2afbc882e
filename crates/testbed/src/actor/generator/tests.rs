use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use blindrelay_proto::{Node, UnixTime};

use super::*;
use crate::actor::client::Activity;
use crate::actor::emulated_host::{EmulatedHost, Links};
use crate::plan::{Deployment, Plan, Topology};
use crate::scenario::Scenario;

const SCENARIO: &str = r#"
name = "lookahead"
seed = 1
duration_s = 10
cluster = { relay_count = 1, roster_count = 1 }
media.voice = { audio_kbps = 32 }
link.far = { loss_percent = 10.0, rtt_ms = 60, jitter_ms = 10, reorder_percent = 5.0, bandwidth_kbps = 200 }
link.near = { rtt_ms = 12 }
network.clients = { far = 1.0 }
broadcast = [{ name = "news", media = "voice", viewer_count = 1 }]
"#;
const VIEWER: Member = Member::Viewer(0);
const TICK_MS: u64 = 2;
const PING_INTERVAL: Duration = Duration::from_millis(14);

/// Datagrams with their times.
type Trace = Vec<(Instant, Vec<u8>)>;

fn get_relay_address() -> SocketAddr {
    ([10, 0, 0, 1], 1).into()
}

/// Returns each datagram, and sends its own time at `PING_INTERVAL`.
struct EchoNode {
    received: Rc<RefCell<Trace>>,
    replies: Vec<Vec<u8>>,
    next_ping: Instant,
}

impl Node for EchoNode {
    fn handle_datagram(&mut self, now: Now, _source: SocketAddr, datagram: &mut [u8]) {
        self.received.borrow_mut().push((now.instant, datagram.to_vec()));
        self.replies.push(datagram.to_vec());
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.replies.drain(..).for_each(|reply| outbox.push(get_relay_address(), &reply));
        if now.instant >= self.next_ping {
            self.next_ping = now.instant + PING_INTERVAL;
            outbox.push(get_relay_address(), &now.instant.as_micros().to_be_bytes());
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        Some(self.next_ping)
    }
}

impl Client for EmulatedHost<EchoNode> {
    fn links_mut(&mut self) -> &mut dyn Links {
        self
    }

    fn advance(&mut self, _shared: &mut Shared, now: Now, outbox: &mut Outbox) -> Activity {
        self.advance_node(now, outbox);
        Activity::Running
    }

    fn poll_timeout(&self, _context: &Context) -> Option<Instant> {
        self.poll_node_timeout()
    }

    fn finish(self: Box<Self>, _shared: &mut Shared, _now: Now, _exit: Exit) {}
}

/// One socket on a virtual clock.
struct MockNetwork {
    now: Now,
    unread: VecDeque<(Instant, Vec<u8>)>,
    read_count: usize,
    sent: Trace,
}

impl Network for MockNetwork {
    fn open(&mut self, _socket: SocketId, _member: Member) {}

    fn close(&mut self, _socket: SocketId) {}

    fn receive(&mut self, _socket: SocketId, mut handle_datagram: impl FnMut(Now, Duration, SocketAddr, &mut [u8])) {
        self.read_count += 1;
        for (arrival, mut datagram) in self.unread.drain(..) {
            handle_datagram(self.now, self.now.instant - arrival, get_relay_address(), &mut datagram);
        }
    }

    fn send(&mut self, _socket: SocketId, outbox: &mut Outbox) {
        let datagrams = outbox.iter().flat_map(|transmit| transmit.datagrams());
        self.sent.extend(datagrams.map(|datagram| (self.now.instant, datagram.to_vec())));
        outbox.clear();
    }

    fn save_record(&mut self, _record: Record) {}
}

/// Returns what the client received and what it sent in 9 s with a fault of `effect`, and how often its socket was read.
fn run_echo_client(has_lookahead: bool, effect: Effect) -> (Trace, Trace, usize) {
    let plan = Plan::new(Scenario::parse(SCENARIO).unwrap());
    let topology = Topology {
        relays: vec![get_relay_address()],
        rosters: vec![([10, 0, 0, 2], 1).into()],
        distributors: Vec::new(),
        zone_count: 1,
    };
    let deployment = Deployment::new(topology, 1);
    let share = Share { clients: None, streams: Vec::new(), is_standby: false, distributor: None };
    let credentials = Credentials::prepare(&plan, &deployment, &share, Entropy::from_seed(1));
    let context = Arc::new(Context {
        plan,
        deployment,
        origin: Instant::ZERO,
        clocks: None,
        hostile_periods: Vec::new(),
        bottleneck: None,
    });
    let mut generator = Generator::new(context.clone(), &share, 0, credentials, Entropy::from_seed(2));
    if has_lookahead {
        generator.enable_lookahead();
    }
    generator.handle_fault(Fault {
        event_index: 0,
        effect,
        start: Duration::from_millis(3002),
        end: Some(Duration::from_millis(4002)),
        targets: vec![VIEWER],
        peers: None,
        ingest_streams: Vec::new(),
    });

    let now = Now { instant: Instant::ZERO, wall: UnixTime(0) };
    let mut network = MockNetwork { now, unread: VecDeque::new(), read_count: 0, sent: Vec::new() };
    let received = Rc::<RefCell<Trace>>::default();
    let node = EchoNode { received: received.clone(), replies: Vec::new(), next_ping: Instant::ZERO };
    generator.insert_client(now, VIEWER, Box::new(EmulatedHost::new(&context, VIEWER, 0, now, |_| node)), &mut network);
    for tick in 1..5000 {
        let now = Now { instant: Instant::from_micros(tick * TICK_MS * 1000), ..now };
        network.now = now;
        if tick % 5 == 0 {
            network.unread.push_back((now.instant, tick.to_be_bytes().repeat(10)));
            generator.handle_readable(now.instant, 0);
        }
        while generator.poll_timeout().is_some_and(|timeout| timeout <= now.instant) {
            generator.advance(now, &mut network);
        }
    }
    let truncate_trace = |mut trace: Trace| {
        trace.retain(|(time, _)| *time < Instant::from_micros(9_000_000));
        trace
    };
    (truncate_trace(received.take()), truncate_trace(network.sent), network.read_count)
}

#[test]
fn lookahead_saves_reads_and_changes_no_datagram_or_time() {
    for effect in
        [Effect::Drain, Effect::SetLink("near".into()), Effect::Partition { is_one_way: false }, Effect::Pause]
    {
        let (expected_received, expected_sent, eager_read_count) = run_echo_client(false, effect.clone());
        let (received, sent, read_count) = run_echo_client(true, effect.clone());
        assert!(expected_received.len() > 600 && expected_sent.len() > 1000, "{effect:?}");
        assert!(received == expected_received, "the received datagrams differ with {effect:?}");
        assert!(sent == expected_sent, "the sent datagrams differ with {effect:?}");
        // The short link of one second leaves no time to look ahead, so each of its 100 datagrams needs a read.
        let required_count = if matches!(effect, Effect::SetLink(_)) { 100 } else { 0 };
        let is_reduced = (read_count - required_count) * 4 < eager_read_count - required_count;
        assert!(is_reduced, "{read_count} of {eager_read_count} reads with {effect:?}");
    }
}
