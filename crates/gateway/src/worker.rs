//! The event loop of one thread: a carrier's listener, and a socket to the node for each of its sessions.
//!
//! A turn reads from the clients first, and then serves a few sessions, each from its node's socket to the wire. So
//! under load the backlog waits in those sockets, where it merges into longer and cheaper sends, and acknowledgements
//! and repair requests are not delayed by it.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::thread::JoinHandle;

use blindrelay_carrier::listener::{FIRST_TOKEN, Listener};
use blindrelay_carrier::{Event, SessionId};
use blindrelay_net::clock::get_instant;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use rustc_hash::FxHashMap;

use crate::node_socket::{NodeSocket, Shared};

const THREAD_NAME: &str = "blindrelay-gateway";
/// The most sessions that a turn serves.
const MAX_EVENT_COUNT: usize = 32;
/// The lower tokens are the IDs of sessions, and stand for their sockets to the node.
const STOP_TOKEN: Token = Token(FIRST_TOKEN.0 - 1);

/// A thread that serves one listener. Dropping it closes its sessions.
pub struct WorkerThread {
    stop_waker: Waker,
    /// `None` only during the drop.
    thread: Option<JoinHandle<()>>,
}

impl WorkerThread {
    pub fn start(mut listener: impl Listener + Send + 'static, shared: Arc<Shared>) -> io::Result<Self> {
        let poll = Poll::new()?;
        listener.register(poll.registry())?;
        let stop_waker = Waker::new(poll.registry(), STOP_TOKEN)?;
        let nodes = NodeSockets {
            poll,
            sockets: FxHashMap::default(),
            unflushed_ids: Vec::new(),
            failed_ids: Vec::new(),
            shared,
        };
        let thread = std::thread::Builder::new().name(THREAD_NAME.to_owned()).spawn(|| run_worker(listener, nodes))?;
        Ok(Self { stop_waker, thread: Some(thread) })
    }

    /// Returns whether the thread has panicked.
    pub fn has_failed(&self) -> bool {
        self.thread.as_ref().is_some_and(JoinHandle::is_finished)
    }
}

impl Drop for WorkerThread {
    fn drop(&mut self) {
        if self.stop_waker.wake().is_ok() {
            let _ = self.thread.take().map(JoinHandle::join);
        }
    }
}

/// The node's side of a worker's sessions.
struct NodeSockets {
    poll: Poll,
    sockets: FxHashMap<SessionId, Box<NodeSocket>>,
    /// The sessions with queued datagrams.
    unflushed_ids: Vec<SessionId>,
    /// The sessions for which the system has refused a socket.
    failed_ids: Vec<SessionId>,
    shared: Arc<Shared>,
}

impl NodeSockets {
    fn handle_event(&mut self, id: SessionId, event: Event<'_>) {
        match event {
            Event::Opened(address) => {
                if self.open_socket(id, address).is_err() {
                    self.shared.sessions.count_event("node_socket_failed");
                    self.failed_ids.push(id);
                }
            }
            Event::Datagram(datagram) => {
                if let Some(socket) = self.sockets.get_mut(&id) {
                    socket.queue_datagram(datagram);
                    self.unflushed_ids.push(id);
                }
            }
            Event::Closed => {
                if let Some(mut socket) = self.sockets.remove(&id) {
                    socket.flush_datagrams();
                }
            }
        }
    }

    fn open_socket(&mut self, id: SessionId, address: SocketAddr) -> io::Result<()> {
        let socket = NodeSocket::bind(address.ip().into(), self.shared.clone())?;
        self.poll.registry().register(&mut SourceFd(&socket.as_raw_fd()), Token(id.0), Interest::READABLE)?;
        self.sockets.insert(id, Box::new(socket));
        Ok(())
    }

    fn flush_datagrams(&mut self) {
        for id in self.unflushed_ids.drain(..) {
            self.sockets.entry(id).and_modify(|socket| socket.flush_datagrams());
        }
    }
}

fn run_worker(mut listener: impl Listener, mut nodes: NodeSockets) {
    let mut events = Events::with_capacity(MAX_EVENT_COUNT);
    loop {
        if nodes.poll.poll(&mut events, listener.poll_timeout().map(|time| time - get_instant())).is_err() {
            // A signal has interrupted the wait.
            continue;
        }
        events.iter().for_each(|event| listener.handle_ready(event.token()));
        if events.iter().count() == MAX_EVENT_COUNT {
            listener.handle_event_backlog();
        }
        listener.receive(&mut |id, event| nodes.handle_event(id, event));
        nodes.flush_datagrams();
        nodes.failed_ids.drain(..).for_each(|id| listener.close_session(get_instant(), id));
        for event in &events {
            if event.token() == STOP_TOKEN {
                return;
            }
            let id = SessionId(event.token().0);
            if let Some(socket) = nodes.sockets.get_mut(&id) {
                let now = get_instant();
                while socket.receive_datagrams(now, |datagram| listener.queue_datagrams(now, id, datagram)) {}
                listener.flush(now, &mut |id, event| nodes.handle_event(id, event));
            }
        }
        listener.flush(get_instant(), &mut |id, event| nodes.handle_event(id, event));
    }
}
