//! The event loop on loopback. Durations are checked only as lower bounds.

use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread;
use std::time::Duration;

use blindrelay_net::clock::get_instant;
use blindrelay_net::{EventLoop, Socket};
use blindrelay_proto::{Instant, Node, Now, Outbox};

/// Echoes datagrams and has one timer.
#[derive(Default)]
struct EchoNode {
    pending: Vec<(SocketAddr, Vec<u8>)>,
    received_count: usize,
    processing_time: Duration,
    timeout: Option<Instant>,
}

impl Node for EchoNode {
    fn handle_datagram(&mut self, _now: Now, source: SocketAddr, datagram: &mut [u8]) {
        thread::sleep(self.processing_time);
        self.received_count += 1;
        self.pending.push((source, datagram.to_vec()));
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.pending.drain(..).for_each(|(destination, datagram)| outbox.push(destination, &datagram));
        self.timeout.take_if(|timeout| *timeout <= now.instant);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.timeout
    }
}

/// Returns a loop that has run its first turn, its node, and a peer that is connected to it.
fn start_loop() -> (EventLoop, EchoNode, UdpSocket) {
    let mut event_loop = EventLoop::new(Socket::bind(([127, 0, 0, 1], 0).into()).unwrap()).unwrap();
    let mut node = EchoNode::default();
    event_loop.run_once(&mut node, None);
    let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
    peer.connect(event_loop.socket().local_address()).unwrap();
    peer.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    (event_loop, node, peer)
}

#[test]
fn reply_is_sent_in_the_turn_that_receives_the_request() {
    let (mut event_loop, mut node, peer) = start_loop();
    peer.send(b"ping").unwrap();
    event_loop.run_once(&mut node, None);
    assert_eq!(peer.recv(&mut [0; 10]).unwrap(), 4);
}

#[test]
fn idle_loop_runs_one_turn_for_each_timeout_or_deadline() {
    for quantum_ms in [0, 2] {
        let (mut event_loop, mut node, _peer) = start_loop();
        event_loop.set_coalescing_quantum(Duration::from_millis(quantum_ms));
        for delay_us in [300, 1500, 30_000] {
            node.timeout = Some(get_instant() + Duration::from_micros(delay_us));
            event_loop.run_once(&mut node, None);
            assert_eq!(node.timeout, None);
            let deadline = get_instant() + Duration::from_micros(delay_us);
            assert!(event_loop.run_once(&mut node, Some(deadline)).instant >= deadline);
        }
    }
}

#[test]
fn no_wakeup_is_lost() {
    const ROUND_COUNT: u32 = 2000;
    let (mut event_loop, mut node, _peer) = start_loop();
    let waker = event_loop.create_waker();
    let (sender, receiver) = std::sync::mpsc::channel();
    let request = AtomicU32::new(0);
    let deadline = get_instant() + Duration::from_secs(60);
    thread::scope(|scope| {
        scope.spawn(|| {
            let receiver = receiver;
            for round in 1..=ROUND_COUNT {
                request.store(round, Ordering::Relaxed);
                waker.wake();
                while receiver.recv().unwrap() != round {}
            }
        });
        let sender = sender;
        let mut observed = 0;
        while observed < ROUND_COUNT {
            assert!(event_loop.run_once(&mut node, Some(deadline)).instant < deadline);
            observed = request.load(Ordering::Relaxed);
            sender.send(observed).unwrap();
        }
    });
}

#[test]
fn receive_backlog_does_not_starve_timers() {
    let (mut event_loop, mut node, peer) = start_loop();
    node.processing_time = Duration::from_micros(200);
    node.timeout = Some(Instant::ZERO);
    (0..100).for_each(|_| assert_eq!(peer.send(b"x").unwrap(), 1));
    event_loop.run_once(&mut node, None);
    assert!(node.timeout.is_none() && node.received_count < 100);
    while node.received_count < 100 {
        event_loop.run_once(&mut node, None);
    }
}

#[test]
fn coalescing_spaces_turns_under_load() {
    let quantum = Duration::from_millis(200);
    let (mut event_loop, mut node, peer) = start_loop();
    event_loop.set_coalescing_quantum(quantum);
    let start = get_instant();
    for _ in 0..3 {
        peer.send(b"x").unwrap();
        event_loop.run_once(&mut node, None);
    }
    assert_eq!(node.received_count, 3);
    assert!(get_instant() - start >= 2 * quantum);
}
