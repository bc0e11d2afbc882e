//! The handshakes that a publisher is working on or has just answered, so that each runs once.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use blindrelay_proto::{Instant, Now, Route, UnixTime};
use bytes::Bytes;

use super::handshake::HelloId;
use crate::output::SignalError;

/// The most handshakes that are queued, running or waiting for room in the key tree.
const MAX_RUNNING_COUNT: usize = 1 << 16;
/// The most remembered handshakes. Beyond it, those nearest to their deadline expire early.
const MAX_HELLO_COUNT: usize = 1 << 18;
/// A job without a result is forgotten after this long. It exceeds the time that one core needs for a full queue.
const JOB_TIMEOUT: Duration = Duration::from_secs(30);
/// A reply is remembered, and its session may stay unconfirmed, for this long.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

/// The routes of a hello's last two copies. The copy from a relay that the viewer has left can arrive last.
#[derive(Default)]
pub struct ReplyRoutes {
    pub newest: Route,
    pub previous: Option<Route>,
}

impl ReplyRoutes {
    pub fn insert_route(&mut self, route: Route) {
        if route != self.newest {
            self.previous = Some(std::mem::replace(&mut self.newest, route));
        }
    }
}

pub enum HelloState {
    Running(ReplyRoutes),
    /// The reply is dropped when the session is confirmed.
    Answered {
        leaf: u32,
        reply: Option<Bytes>,
    },
}

#[derive(Default)]
pub struct HelloTable {
    states: HashMap<HelloId, (Instant, HelloState)>,
    deadlines: BTreeSet<(Instant, HelloId)>,
    queue: VecDeque<(HelloId, Vec<u8>, UnixTime)>,
    /// The deadlines of the running handshakes, which are in the order of their arrival.
    running_deadlines: BTreeSet<(Instant, HelloId)>,
}

impl HelloTable {
    pub fn get_running_count(&self) -> usize {
        self.running_deadlines.len()
    }

    /// Returns when the oldest hello that has no reply yet arrived.
    pub fn get_oldest_arrival(&self) -> Option<Instant> {
        self.running_deadlines.first().map(|(deadline, _)| *deadline - JOB_TIMEOUT)
    }

    pub fn get_state(&mut self, id: &HelloId) -> Option<&mut HelloState> {
        self.states.get_mut(id).map(|(_, state)| state)
    }

    /// Queues a job for `message`.
    pub fn enqueue(&mut self, now: Now, id: HelloId, route: Route, message: &[u8]) -> Result<(), SignalError> {
        if self.get_running_count().max(self.queue.len()) >= MAX_RUNNING_COUNT {
            return Err(SignalError::OverLimit);
        }
        self.insert(now.instant + JOB_TIMEOUT, id, HelloState::Running(ReplyRoutes { newest: route, previous: None }));
        self.queue.push_back((id, message.to_vec(), now.wall));
        Ok(())
    }

    /// Returns the oldest queued message that has not expired, with the time of its arrival.
    pub fn pop_queued(&mut self) -> Option<(HelloId, Vec<u8>, UnixTime)> {
        std::iter::from_fn(|| self.queue.pop_front()).find(|(id, ..)| self.states.contains_key(id))
    }

    /// Ends the running handshake `id` and returns the routes for its reply.
    pub fn finish_running(&mut self, id: &HelloId) -> Option<ReplyRoutes> {
        let HelloState::Running(routes) = self.get_state(id)? else { return None };
        let routes = std::mem::take(routes);
        self.remove(id);
        Some(routes)
    }

    pub fn insert_answered(&mut self, now: Instant, id: HelloId, leaf: u32, reply: Bytes) {
        self.insert(now + CONFIRMATION_TIMEOUT, id, HelloState::Answered { leaf, reply: Some(reply) });
    }

    fn insert(&mut self, deadline: Instant, id: HelloId, state: HelloState) {
        self.remove(&id);
        if matches!(state, HelloState::Running(_)) {
            self.running_deadlines.insert((deadline, id));
        }
        self.states.insert(id, (deadline, state));
        self.deadlines.insert((deadline, id));
    }

    fn remove(&mut self, id: &HelloId) -> Option<HelloState> {
        let (deadline, state) = self.states.remove(id)?;
        self.deadlines.remove(&(deadline, *id));
        self.running_deadlines.remove(&(deadline, *id));
        Some(state)
    }

    /// Removes and returns one expired handshake.
    pub fn pop_expired(&mut self, now: Instant) -> Option<(HelloId, HelloState)> {
        let is_over_limit = self.states.len() > MAX_HELLO_COUNT;
        let &(_, id) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now || is_over_limit)?;
        Some((id, self.remove(&id)?))
    }
}
