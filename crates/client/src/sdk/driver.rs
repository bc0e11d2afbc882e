//! Runs a client state machine on its own thread, behind an async interface.
//!
//! The thread keeps the protocol's timers independent of the application's executor: a task that blocks cannot delay
//! a repair request or a key update.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use blindrelay_net::{ContinuityMonitor, EventLoop, Interface, JobPool, Socket, Waker, get_now};
use blindrelay_proto::{Bootstrap, Counters, Entropy, Instant, Now, Trust};
use tokio::sync::{mpsc, oneshot};

use super::confinement::Confinement;
use super::event_queue::EventQueue;
pub use super::event_queue::{MAX_EVENT_COUNT, MAX_QUEUED_LENGTH, QueuedEvent};
use super::linked_node::LinkedNode;
use super::port_rotation::PortRotation;
use super::shared_node::{DirectAccess, SharedNode};
use super::tunnels::Tunnels;
use super::{Error, NetworkOptions};
use crate::discovery::fallback::DiscoveryFallback;
pub use crate::node::driver::{Command, Driven, Job};
use crate::node::driver::{Shutdown, accepts_input, accepts_live_input, is_live_frame_expired};

/// The most calls that wait for the thread. Further callers wait asynchronously.
const MAX_COMMAND_COUNT: usize = 64;
/// One in this many sends goes through the thread, so that a task that sends in a loop yields to its executor.
const YIELD_INTERVAL: u64 = 128;

struct Shared<E> {
    events: Arc<EventQueue<E>>,
    is_stop_requested: AtomicBool,
    late_frame_count: AtomicU64,
    /// The latest result of [`Driven::get_trust`].
    trust: Mutex<Option<Trust>>,
}

impl<E: QueuedEvent> Shared<E> {
    fn publish_events(&self, node: &mut impl Driven<Event = E>) {
        while let Some(event) = node.take_event() {
            self.events.push(event);
        }
    }
}

/// A request for the node's thread, which can also read the counters of its sockets.
type Request<N> = Box<dyn FnOnce(&mut N, Now, &dyn Fn() -> Counters) + Send>;

/// Requests that are subject to backpressure, and the function that returns whether the node accepts the next one.
type SendQueue<N> = (mpsc::Receiver<Request<N>>, fn(&N, Now) -> bool);

/// The handle of a node's thread. Dropping it starts a graceful shutdown, without waiting for it.
pub struct Driver<N: Driven> {
    requests: mpsc::Sender<Request<N>>,
    /// Requests that are subject to backpressure. They have their own queue, so that they delay no others.
    send_requests: mpsc::Sender<Request<N>>,
    /// The same for live frames, which wait for less.
    live_requests: mpsc::Sender<Request<N>>,
    direct_access: DirectAccess<N>,
    send_count: AtomicU64,
    shared: Arc<Shared<N::Event>>,
    waker: Waker,
}

impl<N: Driven<Event: QueuedEvent> + Send + 'static> Driver<N> {
    /// Binds a socket and starts a thread for the node that `create_node` returns.
    pub fn spawn(options: &NetworkOptions, create_node: impl FnOnce(Now, Entropy) -> N) -> Result<Self, Error> {
        Self::spawn_client(options, None, Bootstrap::default(), create_node)
    }

    /// Like [`spawn`](Self::spawn), with all traffic confined to `interface` if there is one. Otherwise `bootstrap`
    /// also serves to find a newer manifest when no node answers.
    pub fn spawn_client(
        options: &NetworkOptions,
        interface: Option<&Interface>,
        bootstrap: Bootstrap,
        create_node: impl FnOnce(Now, Entropy) -> N,
    ) -> Result<Self, Error> {
        options.link.validate()?;
        let socket = options.bind_address.map_or_else(Socket::bind_ephemeral, Socket::bind)?;
        if let Some(interface) = interface {
            interface.bind_socket(&socket)?;
        }
        let mut event_loop = EventLoop::new(socket)?;
        let mut entropy = Entropy::from_system();
        let mut node = create_node(get_now(), entropy.fork());
        let events =
            Arc::new(N::SET_OUTPUT_CHECK.map_or_else(EventQueue::default, |_| EventQueue::new_keeping_frames()));
        if let Some(set_output_check) = N::SET_OUTPUT_CHECK {
            let events = events.clone();
            set_output_check(&mut node, Box::new(move || events.is_full()));
        }
        // Without a monitor, the node takes every pause for a restore.
        if let Some(set_restore_check) = N::SET_RESTORE_CHECK
            && let Ok(mut monitor) = ContinuityMonitor::new()
        {
            set_restore_check(
                &mut node,
                Box::new(move |now, has_clock_gap| monitor.detect_restore(now, has_clock_gap)),
            );
        }
        let trust = node.get_trust().cloned();
        let confinement = Confinement::new(interface.cloned(), options.bind_address);
        confinement.check_reply_routes(&bootstrap.relays)?;
        if let Some(manifest) = trust.as_ref().and_then(Trust::manifest) {
            confinement.check_reply_routes(&manifest.relays)?;
        }
        let mut tunnels = Tunnels::new(&bootstrap, confinement.clone(), event_loop.create_waker(), entropy.fork());
        trust.iter().for_each(|trust| tunnels.update_directory(trust));
        let mut port_rotation =
            options.bind_address.is_none().then(|| PortRotation::new(get_now().instant, interface.cloned()));
        if let (Some(port_rotation), Some(trust)) = (&mut port_rotation, &trust) {
            port_rotation.update_directory(trust);
        }
        let discovery = DiscoveryFallback::new(bootstrap, confinement);
        let node = LinkedNode::new(node, options.link, entropy.generate_u64());
        let (node, direct_access) = SharedNode::new(node, event_loop.create_alarm());

        let (sender, requests) = mpsc::channel(MAX_COMMAND_COUNT);
        let (send_request_sender, send_requests) = mpsc::channel(MAX_COMMAND_COUNT);
        let (live_request_sender, live_requests) = mpsc::channel(MAX_COMMAND_COUNT);
        let shared = Arc::new(Shared {
            events,
            is_stop_requested: AtomicBool::new(false),
            late_frame_count: AtomicU64::new(0),
            trust: Mutex::new(trust),
        });
        let waker = event_loop.create_waker();
        // One core is left to the node's thread.
        let jobs = JobPool::new(1, Some(waker.clone()));
        let runner = Runner {
            node,
            event_loop,
            port_rotation,
            requests,
            send_queues: [(live_requests, accepts_live_input), (send_requests, accepts_input)],
            jobs,
            discovery,
            tunnels,
            shared: shared.clone(),
        };
        std::thread::Builder::new().name("blindrelay-client".into()).spawn(move || runner.run())?;
        Ok(Self {
            requests: sender,
            send_requests: send_request_sender,
            live_requests: live_request_sender,
            direct_access,
            send_count: AtomicU64::new(0),
            shared,
            waker,
        })
    }

    /// Runs `function` on the node's thread and returns its result. The clock is read immediately before it runs (I3).
    /// If the future is dropped early, `function` may still run.
    pub async fn call<R: Send + 'static>(
        &self,
        function: impl FnOnce(&mut N, Now) -> R + Send + 'static,
    ) -> Result<R, Error> {
        self.submit_request(&self.requests, |node, now, _| function(node, now)).await
    }

    /// Like [`call`](Self::call), but `function` runs only once the node's backlog is at most 0.5 s. It
    /// usually runs on the calling thread, so it must be brief, and its follow-up work must show in the node's timeout.
    pub async fn call_with_backpressure<R: Send + 'static>(
        &self,
        function: impl FnOnce(&mut N, Now) -> R + Send + 'static,
    ) -> Result<R, Error> {
        self.call_directly(&self.send_requests, accepts_input, function).await
    }

    /// Like [`call_with_backpressure`](Self::call_with_backpressure), whatever the node's backlog is.
    pub(super) async fn call_without_backpressure<R: Send + 'static>(
        &self,
        function: impl FnOnce(&mut N, Now) -> R + Send + 'static,
    ) -> Result<R, Error> {
        self.call_directly(&self.requests, |_, _| true, function).await
    }

    /// Runs `function` on the calling thread if `queue` is empty and the node `is_ready`, and otherwise through `queue`.
    async fn call_directly<R: Send + 'static>(
        &self,
        queue: &mpsc::Sender<Request<N>>,
        is_ready: fn(&N, Now) -> bool,
        function: impl FnOnce(&mut N, Now) -> R + Send + 'static,
    ) -> Result<R, Error> {
        let mut function = Some(function);
        let must_yield = self.send_count.fetch_add(1, Ordering::Relaxed) % YIELD_INTERVAL == YIELD_INTERVAL - 1;
        let result = self.direct_access.try_call(|node| {
            let is_next = queue.capacity() == queue.max_capacity();
            let is_running = !self.shared.is_stop_requested.load(Ordering::Acquire);
            if must_yield || !is_next || !is_running || !is_ready(node, get_now()) {
                return None;
            }
            let result = function.take()?(node, get_now());
            self.shared.publish_events(node);
            Some(result)
        });
        match function {
            Some(function) => self.submit_request(queue, |node, now, _| function(node, now)).await,
            None => result.ok_or(Error::Closed),
        }
    }

    /// Like [`call_with_backpressure`](Self::call_with_backpressure), but waits for no video that the node can omit, and fails
    /// with [`Error::Late`] instead of running `function` more than 0.3 s after `capture_time`.
    pub async fn call_for_live_frame<R: Send + 'static>(
        &self,
        capture_time: std::time::Instant,
        function: impl FnOnce(&mut N, Now) -> R + Send + 'static,
    ) -> Result<R, Error> {
        let is_fresh = move || !is_live_frame_expired(capture_time.elapsed());
        let run_if_fresh = move |node: &mut N, now| is_fresh().then(|| function(node, now));
        // The first check lets a source discard its queue without waiting for the link.
        if is_fresh()
            && let Some(result) = self.call_directly(&self.live_requests, accepts_live_input, run_if_fresh).await?
        {
            return Ok(result);
        }
        self.shared.late_frame_count.fetch_add(1, Ordering::Relaxed);
        Err(Error::Late)
    }

    /// Returns the counters that `get_node_counters` reads, plus those of the socket and the event queue.
    pub async fn get_counters(&self, get_node_counters: fn(&N) -> Counters) -> Result<Counters, Error> {
        let mut counters = self.shared.events.get_counters();
        if let count @ 1.. = self.shared.late_frame_count.load(Ordering::Relaxed) {
            counters.add("late_frame_dropped", count);
        }
        self.submit_request(&self.requests, move |node, _, get_socket_counters| {
            counters.merge(&get_node_counters(node));
            counters.merge(&get_socket_counters());
            counters
        })
        .await
    }

    /// Returns the node's newest manifests, also after it has ended. Panics if [`Driven::get_trust`] returns `None`.
    pub fn get_trust(&self) -> Trust {
        let trust = self.shared.trust.lock().unwrap_or_else(PoisonError::into_inner).clone();
        trust.expect("the node has a trust")
    }

    /// Returns the next event, or `None` once the node has ended and all its events are read. It is cancel safe.
    pub async fn next_event(&self) -> Option<N::Event> {
        self.shared.events.pop().await
    }

    /// Returns a future that passes on every event until the node has ended. It does not keep the node running.
    pub(crate) fn forward_events<F: FnMut(N::Event)>(
        &self,
        mut handle_event: F,
    ) -> impl Future<Output = ()> + use<N, F> {
        let events = self.shared.events.clone();
        async move {
            while let Some(event) = events.pop().await {
                handle_event(event);
            }
        }
    }

    /// Starts a graceful shutdown and waits for its end, which takes at most 3 s. Queued events remain readable.
    pub async fn close(&self) {
        self.request_stop();
        self.requests.closed().await;
    }

    async fn submit_request<R: Send + 'static>(
        &self,
        queue: &mpsc::Sender<Request<N>>,
        function: impl FnOnce(&mut N, Now, &dyn Fn() -> Counters) -> R + Send + 'static,
    ) -> Result<R, Error> {
        let (sender, mut receiver) = oneshot::channel();
        let request: Request<N> =
            Box::new(move |node, now, get_counters| drop(sender.send(function(node, now, get_counters))));
        queue.send(request).await.map_err(|_| Error::Closed)?;
        self.waker.wake();
        // A request that is queued while the thread exits may never be dropped, so the reply alone could block forever.
        tokio::select! {
            biased;
            result = &mut receiver => result.map_err(|_| Error::Closed),
            () = queue.closed() => receiver.try_recv().map_err(|_| Error::Closed),
        }
    }
}

impl<N: Driven> Driver<N> {
    /// Starts a graceful shutdown, without waiting for it.
    pub fn request_stop(&self) {
        self.shared.is_stop_requested.store(true, Ordering::Release);
        self.waker.wake();
    }
}

impl<N: Driven> Drop for Driver<N> {
    fn drop(&mut self) {
        self.request_stop();
    }
}

/// The state of a node's thread.
struct Runner<N: Driven<Event: QueuedEvent>> {
    node: SharedNode<N>,
    event_loop: EventLoop,
    /// `None` if the application has chosen the address.
    port_rotation: Option<PortRotation>,
    /// [`Driver::close`] returns when this is dropped, so it follows the fields that hold sockets.
    requests: mpsc::Receiver<Request<N>>,
    send_queues: [SendQueue<N>; 2],
    jobs: JobPool<Command<N>>,
    discovery: DiscoveryFallback,
    tunnels: Tunnels,
    shared: Arc<Shared<N::Event>>,
}

impl<N: Driven<Event: QueuedEvent> + 'static> Runner<N> {
    fn adopt_discovered_trust(&mut self) {
        let mut state = self.node.lock_state();
        let node = state.node.node_mut();
        let now = get_now();
        if let Some(found) = self.discovery.poll_trust(now.instant, node, || self.event_loop.create_waker()) {
            node.adopt_trust(now, &found);
        }
    }

    fn publish_trust(&mut self) {
        let mut state = self.node.lock_state();
        let trust = state.node.node_mut().get_trust();
        let mut published = self.shared.trust.lock().unwrap_or_else(PoisonError::into_inner);
        if published.as_ref().map(Trust::manifest_id) != trust.map(Trust::manifest_id)
            || published.as_ref().map(Trust::enrolled_relays) != trust.map(Trust::enrolled_relays)
        {
            *published = trust.cloned();
            trust.iter().for_each(|trust| self.tunnels.update_directory(trust));
            if let (Some(port_rotation), Some(trust)) = (&mut self.port_rotation, trust) {
                port_rotation.update_directory(trust);
            }
        }
    }

    fn run(mut self) {
        let mut shutdown: Option<Shutdown> = None;
        let mut wake_time = None;
        loop {
            self.event_loop.wait_and_receive(
                &mut self.tunnels.wrap_node(PortRotation::observe_node(
                    &mut self.port_rotation,
                    DiscoveryFallback::observe(&mut self.discovery, &mut self.node),
                )),
                wake_time,
            );
            self.adopt_discovered_trust();
            if let Some(port_rotation) = &mut self.port_rotation {
                port_rotation.advance(get_now().instant, &mut self.event_loop);
            }
            let get_socket_counters = || {
                let mut counters = self.event_loop.socket().get_counters();
                self.port_rotation.iter().for_each(|port_rotation| counters.merge(port_rotation.counters()));
                counters.merge(&self.tunnels.get_counters());
                counters
            };
            let mut state = self.node.lock_state();
            let node = state.node.node_mut();
            // Calls that precede a stop request must run before it, so the flag is read first.
            let is_stop_requested = self.shared.is_stop_requested.load(Ordering::Acquire);
            // A request beyond this limit was queued during this turn, and so has woken the next one.
            for request in std::iter::from_fn(|| self.requests.try_recv().ok()).take(MAX_COMMAND_COUNT) {
                request(node, get_now(), &get_socket_counters);
            }
            for (queue, is_ready) in &mut self.send_queues {
                for _ in 0..queue.len() {
                    if !is_ready(node, get_now()) {
                        break;
                    }
                    let Ok(request) = queue.try_recv() else { break };
                    request(node, get_now(), &get_socket_counters);
                }
            }
            while let Some(command) = self.jobs.take_result() {
                command(node, get_now());
            }
            if is_stop_requested {
                let now = get_now();
                shutdown.get_or_insert(Shutdown::new(now.instant)).advance(node, now);
            }
            drop(state);
            let now = self.event_loop.flush(&mut self.tunnels.wrap_node(PortRotation::observe_node(
                &mut self.port_rotation,
                DiscoveryFallback::observe(&mut self.discovery, &mut self.node),
            )));
            self.publish_trust();

            let mut state = self.node.lock_state();
            let node = state.node.node_mut();
            self.jobs.submit_jobs(|| node.take_job());
            node.list_link_statuses().iter().for_each(|status| self.tunnels.record_link_status(now.instant, status));
            while let Some(event) = self.tunnels.poll_event() {
                if let Some(convert_event) = N::CARRIER_EVENT {
                    self.shared.events.push(convert_event(event));
                }
            }
            self.shared.publish_events(node);
            let can_send = self.send_queues.iter().any(|(queue, is_ready)| !queue.is_empty() && is_ready(node, now));
            let has_ended = node.has_ended() && !state.node.is_sending();
            if has_ended || shutdown.is_some_and(|shutdown| shutdown.has_timed_out(now.instant)) {
                state.node.node_mut().abort_shutdown();
                self.shared.publish_events(state.node.node_mut());
                return self.tunnels.close();
            }
            wake_time = if can_send { Some(Instant::ZERO) } else { shutdown.as_ref().map(Shutdown::get_deadline) };
        }
    }
}

/// Also runs if the node panics, so that no reader waits forever.
impl<N: Driven<Event: QueuedEvent>> Drop for Runner<N> {
    fn drop(&mut self) {
        self.send_queues.iter_mut().for_each(|(queue, _)| queue.close());
        self.shared.events.close();
    }
}
