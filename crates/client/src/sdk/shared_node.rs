//! A node that its thread drives, and that a sender can use directly while that thread waits.
//!
//! Passing each frame to the thread and back took two wakeups, which cost far more than encrypting it. See
//! `journal/client-cpu.md`.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use blindrelay_net::Alarm;
use blindrelay_proto::{Instant, Node, Now, Outbox};

use super::linked_node::LinkedNode;

pub(super) struct NodeState<N> {
    pub node: LinkedNode<N>,
    /// The thread runs a turn at this time at the latest.
    wake_time: Instant,
}

/// The thread's side. Dropping it drops the node and its keys.
pub(super) struct SharedNode<N>(Arc<Mutex<NodeState<N>>>);

/// The side of other threads.
pub(super) struct DirectAccess<N> {
    state: Weak<Mutex<NodeState<N>>>,
    alarm: Alarm,
}

impl<N: Node> SharedNode<N> {
    /// `alarm` belongs to the event loop that drives `node`.
    pub fn new(node: LinkedNode<N>, alarm: Alarm) -> (Self, DirectAccess<N>) {
        let state = Arc::new(Mutex::new(NodeState { node, wake_time: Instant::ZERO }));
        let access = DirectAccess { state: Arc::downgrade(&state), alarm };
        (Self(state), access)
    }

    /// Returns the node, which must be released before the event loop runs.
    pub fn lock_state(&self) -> MutexGuard<'_, NodeState<N>> {
        self.0.lock().expect("the node has not panicked")
    }
}

impl<N: Node> DirectAccess<N> {
    /// Runs `function` on the calling thread, and schedules the work that it has caused. Returns `None` without running
    /// it if the node is in use or has been dropped.
    pub fn try_call<R>(&self, function: impl FnOnce(&mut N) -> Option<R>) -> Option<R> {
        let state = self.state.upgrade()?;
        let mut state = state.try_lock().ok()?;
        let result = function(state.node.node_mut())?;
        let timeout = state.node.poll_timeout().filter(|timeout| *timeout < state.wake_time);
        if let Some(timeout) = timeout {
            state.wake_time = timeout;
            self.alarm.set(timeout);
        }
        Some(result)
    }
}

impl<N: Node> Node for SharedNode<N> {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.lock_state().node.handle_datagram(now, source, datagram);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        self.lock_state().node.advance(now, outbox);
    }

    /// The event loop calls this last before it waits.
    fn poll_timeout(&self) -> Option<Instant> {
        let mut state = self.lock_state();
        let timeout = state.node.poll_timeout();
        state.wake_time = timeout.unwrap_or(Instant::MAX);
        timeout
    }
}
