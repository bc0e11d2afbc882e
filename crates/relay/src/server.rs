//! Runs a relay process: one [`RelayNode`], socket and thread for each worker.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::mpsc::{self, TryRecvError};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use blindrelay_carrier::listener::{ListenerGroup, WorkerTunnels};
use blindrelay_net::{Socket, Waker, get_now};
use blindrelay_proto::{Entropy, Identity, ManifestId, Node, Now, Trust};

use crate::{RelayConfig, RelayNode, RelayStats, WorkerAvailability};

/// Under load a worker wakes once in this interval, not once for each datagram. See `journal/udp-io.md`.
const COALESCING_QUANTUM: Duration = Duration::from_millis(2);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(20);

type EventLoop = blindrelay_net::EventLoop<WorkerTunnels>;

/// The settings of a relay process.
pub struct ServerConfig {
    /// The relay's keys.
    pub identity: Identity,
    /// The organization's key and the manifest to start from.
    pub trust: Trust,
    /// The address to listen on. Port 0 selects a free port.
    pub bind_address: SocketAddr,
    /// The number of worker threads. More than one needs Linux.
    pub worker_count: u8,
    /// The most viewers of the process.
    pub max_viewer_count: usize,
    /// The most that the process sends, in UDP payload bytes per second.
    pub max_egress_rate: Option<f64>,
}

impl AsMut<RelayNode> for RelayNode {
    fn as_mut(&mut self) -> &mut Self {
        self
    }
}

type Command<W> = Box<dyn FnOnce(&mut W, Now, &mut EventLoop) + Send>;

/// The manifests that any worker has learned.
struct ManifestExchange {
    trust: Trust,
    /// One for each worker.
    wakers: Vec<Waker>,
}

impl ManifestExchange {
    fn publish_trust(&mut self, trust: &Trust) -> bool {
        let has_changed = self.trust.merge(trust);
        if has_changed {
            self.wakers.iter().for_each(Waker::wake);
        }
        has_changed
    }

    /// Gives each of `self` and `relay` the manifests of the other. Returns whether `relay` changed.
    fn synchronize_relay(&mut self, now: Now, relay: &mut RelayNode) -> bool {
        self.publish_trust(relay.trust());
        let has_changed = relay.merge_trust(now, &self.trust);
        relay.share_enrolled_relays(now, &mut self.trust);
        has_changed
    }
}

fn lock_exchange(exchange: &Mutex<ManifestExchange>) -> MutexGuard<'_, ManifestExchange> {
    exchange.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A running relay. `W` is the node of a worker: a [`RelayNode`], or a wrapper of one. Dropping it stops the relay.
pub struct Server<W = RelayNode> {
    local_address: SocketAddr,
    workers: Vec<(mpsc::Sender<Command<W>>, Waker)>,
    threads: Vec<JoinHandle<()>>,
    exchange: Arc<Mutex<ManifestExchange>>,
}

impl Server {
    /// Binds the sockets and starts the workers.
    pub fn start(config: ServerConfig) -> io::Result<Self> {
        Self::start_with(config, None, |relay, _| relay)
    }
}

impl<W: Node + AsMut<RelayNode> + Send + 'static> Server<W> {
    /// Like [`Server::start`], but also serves the sessions of `listeners`, of which there is one for each worker.
    ///
    /// It runs the node that `wrap_relay` returns for each relay and worker index, whose `advance` runs in every turn.
    pub fn start_with(
        config: ServerConfig,
        listeners: Option<ListenerGroup>,
        mut wrap_relay: impl FnMut(RelayNode, u8) -> W,
    ) -> io::Result<Self> {
        let sockets = Socket::bind_group(config.bind_address, config.worker_count)?;
        let local_address = sockets[0].local_address();
        let mut event_loops = sockets.into_iter().map(EventLoop::for_tunnels).collect::<io::Result<Vec<_>>>()?;
        let wakers: Vec<_> = event_loops.iter().map(EventLoop::create_waker).collect();
        if let Some(listeners) = listeners {
            for (event_loop, tunnels) in event_loops.iter_mut().zip(WorkerTunnels::create_group(listeners, &wakers)?) {
                *event_loop.tunnels_mut() = Some(tunnels);
            }
        }
        let exchange = Arc::new(Mutex::new(ManifestExchange { trust: config.trust.clone(), wakers }));
        let mut server = Self { local_address, workers: Vec::new(), threads: Vec::new(), exchange };

        let availability = WorkerAvailability::new(config.worker_count);
        for (event_loop, worker_index) in event_loops.into_iter().zip(0..config.worker_count) {
            let relay_config = RelayConfig {
                identity: config.identity.clone(),
                trust: config.trust.clone(),
                worker_index,
                worker_count: config.worker_count,
                local_address: get_reachable_address(local_address),
                max_viewer_count: config.max_viewer_count,
                max_egress_rate: config.max_egress_rate,
            };
            let mut relay = RelayNode::new(relay_config, get_now(), Entropy::from_system());
            relay.set_worker_availability(availability.clone());
            let node = wrap_relay(relay, worker_index);
            let (sender, commands) = mpsc::channel();
            server.workers.push((sender, event_loop.create_waker()));
            let exchange = server.exchange.clone();
            let builder = thread::Builder::new().name(format!("relay-{worker_index}"));
            server.threads.push(builder.spawn(move || run_worker(node, event_loop, &commands, &exchange))?);
        }
        Ok(server)
    }

    /// Returns the bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns false once a thread has panicked. The relay then serves only some of its links and should be stopped.
    pub fn is_running(&self) -> bool {
        !self.threads.iter().any(JoinHandle::is_finished)
    }

    /// Runs `function` on each running worker's thread, and returns the results in the order of the workers.
    pub fn call_workers<R: Send + 'static>(
        &self,
        function: impl Fn(&mut W, Now) -> R + Send + Sync + 'static,
    ) -> Vec<R> {
        self.run_command(move |node, now, _| function(node, now))
    }

    /// Returns the sum of all workers' statistics, with the sockets' drop counters.
    pub fn get_stats(&self) -> RelayStats {
        let mut total = RelayStats::default();
        for (stats, counters) in
            self.run_command(|node, _, event_loop| (node.as_mut().get_stats(), event_loop.socket().get_counters()))
        {
            total.merge(&stats);
            total.counters.merge(&counters);
        }
        total
    }

    /// Returns the addresses of a node that has offered a newer manifest since the last call.
    pub fn take_manifest_source(&self) -> Option<[SocketAddr; 2]> {
        self.run_command(|node, _, _| node.as_mut().take_manifest_source()).into_iter().flatten().next()
    }

    /// Returns the manifests that any worker has learned.
    pub fn get_trust(&self) -> Trust {
        lock_exchange(&self.exchange).trust.clone()
    }

    /// Makes all workers adopt what is new in `trust`, and returns whether there was anything.
    pub fn merge_trust(&self, trust: &Trust) -> bool {
        lock_exchange(&self.exchange).publish_trust(trust)
    }

    /// Sets the manifest that status replies report as being on disk.
    pub fn set_stored_manifest(&self, manifest: ManifestId) {
        self.call_workers(move |node, _| node.as_mut().set_stored_manifest(manifest));
    }

    /// Closes the listeners and their sessions, so that another server can bind their address.
    pub fn close_listeners(&self) {
        self.run_command(|_, _, event_loop| *event_loop.tunnels_mut() = None);
    }

    /// Starts to redirect all clients to other relays.
    pub fn start_drain(&self) {
        self.call_workers(|node, now| node.as_mut().start_drain(now));
    }

    /// Returns whether a drain has completed. All workers run until [`stop`](Self::stop), since they feed each other.
    pub fn is_drained(&self) -> bool {
        !self.call_workers(|node, _| node.as_mut().is_drained()).contains(&false)
    }

    /// Starts a drain and blocks until it completes or `timeout` passes. Returns whether it completed.
    pub fn drain(&self, timeout: Duration) -> bool {
        let deadline = get_now().instant + timeout;
        self.start_drain();
        while !self.is_drained() {
            if get_now().instant >= deadline {
                return false;
            }
            thread::sleep(DRAIN_POLL_INTERVAL);
        }
        true
    }

    /// Stops at once, without notifying peers, and joins the threads. Fails if one of them has panicked.
    pub fn stop(mut self) -> io::Result<()> {
        self.join_threads()
    }

    fn run_command<R: Send + 'static>(
        &self,
        function: impl Fn(&mut W, Now, &mut EventLoop) -> R + Send + Sync + 'static,
    ) -> Vec<R> {
        let function = Arc::new(function);
        let mut replies = Vec::new();
        for (commands, waker) in &self.workers {
            let (function, (sender, receiver)) = (function.clone(), mpsc::channel());
            // A worker that has panicked drops the command, which disconnects `receiver`.
            let _ = commands
                .send(Box::new(move |node, now, event_loop| drop(sender.send(function(node, now, event_loop)))));
            waker.wake();
            replies.push(receiver);
        }
        replies.iter().filter_map(|receiver| receiver.recv().ok()).collect()
    }
}

impl<W> Server<W> {
    fn join_threads(&mut self) -> io::Result<()> {
        // Each thread exits when its channel disconnects.
        for (commands, waker) in self.workers.drain(..) {
            drop(commands);
            waker.wake();
        }
        match self.threads.drain(..).filter_map(|thread| thread.join().err()).count() {
            0 => Ok(()),
            panic_count => Err(io::Error::other(format!("{panic_count} relay threads panicked"))),
        }
    }
}

impl<W> Drop for Server<W> {
    fn drop(&mut self) {
        let _ = self.join_threads();
    }
}

fn run_worker<W: Node + AsMut<RelayNode>>(
    mut node: W,
    mut event_loop: EventLoop,
    commands: &mpsc::Receiver<Command<W>>,
    exchange: &Mutex<ManifestExchange>,
) {
    event_loop.set_coalescing_quantum(COALESCING_QUANTUM);
    loop {
        let turn_start = event_loop.wait_and_receive(&mut node, None);
        node.as_mut().record_input(turn_start, event_loop.has_backlog());
        loop {
            match commands.try_recv() {
                Ok(command) => command(&mut node, get_now(), &mut event_loop),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => return,
            }
        }
        let now = event_loop.flush(&mut node);
        if lock_exchange(exchange).synchronize_relay(now, node.as_mut()) {
            event_loop.flush(&mut node);
        }
        node.as_mut().record_work(turn_start, get_now().instant);
        if let Some(tunnels) = event_loop.tunnels_mut() {
            let relay = node.as_mut();
            let handshake_rate = relay.update_tls_rate(now.instant, tunnels.take_handshake_count());
            tunnels.set_capacity(relay.accepts_viewers(), handshake_rate);
        }
    }
}

/// Returns where workers reach each other. A socket on all interfaces answers its siblings from loopback.
fn get_reachable_address(bound_address: SocketAddr) -> SocketAddr {
    if bound_address.ip().is_unspecified() { (Ipv4Addr::LOCALHOST, bound_address.port()).into() } else { bound_address }
}
