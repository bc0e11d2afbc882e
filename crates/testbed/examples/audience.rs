//! Emulates the audience of a running cluster, whose publisher may be any program.
//!
//! `audience TICKETS.csv THREAD_COUNT` starts a viewer on loopback for each ticket of `subscriber import`, and runs until it
//! is killed. At a viewer's first picture of each incarnation, it prints the incarnation's number and the Unix time in ms.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context as _;
use blindrelay_client::node::{ViewerConfig, ViewerEvent, ViewerNode};
use blindrelay_client::store::Record;
use blindrelay_net::{ReceiveBuffer, Socket, get_now};
use blindrelay_proto::{Entropy, Instant, Node, Outbox, Track, ViewerAccess};
use blindrelay_testbed::actor::SharedSignatureCache;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

const TICK: Duration = Duration::from_millis(2);
/// The viewers start within this time.
const RAMP_DURATION: Duration = Duration::from_secs(10);

struct Viewer {
    node: ViewerNode,
    socket: Socket,
    timeout: Option<Instant>,
    incarnation_number: u64,
}

impl Viewer {
    fn start(access: ViewerAccess, index: usize, cache: Arc<SharedSignatureCache>) -> io::Result<Self> {
        let config = ViewerConfig { access, trust: None, zone: None, last_position: None };
        let mut node = ViewerNode::new(config, get_now(), Entropy::from_system());
        node.receiver_mut().set_signature_cache(cache);
        // A relay limits the handshakes of each address.
        let socket = Socket::bind(([127, 0, 0, 2 + (index % 250) as u8], 0).into())?;
        Ok(Self { node, socket, timeout: Some(Instant::ZERO), incarnation_number: 0 })
    }

    fn run_turn(&mut self, buffer: &mut ReceiveBuffer, outbox: &mut Outbox) {
        while self.socket.receive(buffer, |source, datagram| self.node.handle_datagram(get_now(), source, datagram)) {}
        self.node.advance(get_now(), outbox);
        self.socket.send(outbox);
        outbox.clear();
        while let Some(event) = self.node.poll_event() {
            if let ViewerEvent::Frame(received) = event
                && received.frame.track == Track::Video
                && received.position.incarnation.number != self.incarnation_number
            {
                self.incarnation_number = received.position.incarnation.number;
                println!("{} {}", self.incarnation_number, UNIX_EPOCH.elapsed().unwrap_or_default().as_millis());
            }
        }
        self.timeout = self.node.poll_timeout();
    }
}

fn run_viewers(tickets: &[ViewerAccess]) -> io::Result<()> {
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(tickets.len()));
    let (mut buffer, mut outbox, cache) = (ReceiveBuffer::default(), Outbox::default(), Arc::default());
    let (start, mut viewers) = (get_now().instant, Vec::<Viewer>::new());
    loop {
        std::thread::sleep(TICK);
        let now = get_now().instant;
        while let Some(access) = tickets.get(viewers.len())
            && now >= start + RAMP_DURATION.mul_f64(viewers.len() as f64 / tickets.len() as f64)
        {
            let viewer = Viewer::start(access.clone(), viewers.len(), Arc::clone(&cache))?;
            let mut source = SourceFd(&viewer.socket.as_raw_fd());
            poll.registry().register(&mut source, Token(viewers.len()), Interest::READABLE)?;
            viewers.push(viewer);
        }
        poll.poll(&mut events, Some(Duration::ZERO))?;
        events.iter().for_each(|event| viewers[event.token().0].timeout = Some(now));
        for viewer in viewers.iter_mut().filter(|viewer| viewer.timeout.is_some_and(|timeout| timeout <= now)) {
            viewer.run_turn(&mut buffer, &mut outbox);
        }
    }
}

fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [path, thread_count] = &arguments[..] else { anyhow::bail!("usage: audience TICKETS.csv THREAD_COUNT") };
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
    let tickets = text.lines().skip(1).map(ViewerAccess::from_text).collect::<Result<Vec<_>, _>>()?;
    let share_length = tickets.len().div_ceil(thread_count.parse::<std::num::NonZeroUsize>()?.get()).max(1);
    std::thread::scope(|scope| {
        for share in tickets.chunks(share_length) {
            scope.spawn(move || {
                if let Err(error) = run_viewers(share) {
                    eprintln!("error: {error}");
                    std::process::exit(1);
                }
            });
        }
    });
    Ok(())
}
