//! One client of a generator, and when it runs.
//!
//! A client's state leaves the CPU cache between two turns, so their number decides its cost. Behind links with a
//! one-way delay it needs few: no unread datagram can reach it within that delay, and nothing that it sends is due
//! within that delay. So one turn runs all of the client's steps from a delay before the true time to a delay after it,
//! each at its exact time, as a conservative parallel simulation does. See `journal/generator-lookahead.md`.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Instant, Now, Outbox};

use super::client::{Activity, Client, Exit, Shared};
use crate::plan::Member;

/// A client runs again no sooner than this, so that one whose timeout stays in the past cannot stop a virtual clock.
const MIN_STEP_INTERVAL: Duration = Duration::from_micros(50);
/// A paused client queues this many datagrams, as a socket's receive buffer would.
const MAX_PAUSED_DATAGRAM_COUNT: usize = 200;

pub struct Slot {
    pub client: Box<dyn Client>,
    pub member: Member,
    /// The time of the slot's live entry in the timer heap. Other entries are stale.
    pub deadline: Instant,
    /// When the client's next turn is due.
    turn_time: Instant,
    /// When a client that looks ahead has its next datagram to send, which needs no turn.
    pub release_time: Option<Instant>,
    /// Whether the driver has reported a datagram since the last turn.
    is_readable: bool,
    /// How far the client's time may differ from the true time. It is at most the delay of its links.
    lookahead: Duration,
    /// The time of the client's last step.
    time: Instant,
    /// The time of its next step, unless a datagram comes first.
    next_step_time: Instant,
    activity: Activity,
    /// The datagrams that wait for a paused client.
    paused_input: Option<Vec<(SocketAddr, Vec<u8>)>>,
}

impl Slot {
    /// Returns the slot of a client whose first step is due at `now`.
    pub fn new(now: Instant, member: Member, client: Box<dyn Client>) -> Self {
        Self {
            client,
            member,
            deadline: Instant::MAX,
            turn_time: now,
            release_time: None,
            is_readable: false,
            lookahead: Duration::ZERO,
            time: now,
            next_step_time: now,
            activity: Activity::Running,
            paused_input: None,
        }
    }

    /// Follows a change of the client's links. Only viewers and call parties look ahead, since signals and other clients
    /// act on the rest at the true time.
    pub fn update_lookahead(&mut self, max_lookahead: Duration) {
        if matches!(self.member, Member::Viewer(_) | Member::Caller(_) | Member::Listener(_)) {
            self.lookahead = self.client.links_mut().get_min_delay().min(max_lookahead);
        }
    }

    /// Returns `now`, or the client's time if that is later.
    fn clamp_time(&self, now: Now) -> Now {
        Now { instant: now.instant.max(self.time), ..now }
    }

    /// Records that a datagram has entered the client's socket by `now`, and returns when its turn must read it.
    pub fn handle_readable(&mut self, now: Instant) -> Instant {
        let read_time = self.get_turn_time(now + self.lookahead);
        self.is_readable = true;
        self.turn_time = self.turn_time.min(read_time);
        read_time
    }

    /// Returns whether the turn that begins must read the socket. Looking ahead needs the newest state of that.
    pub fn take_read_request(&mut self) -> bool {
        std::mem::take(&mut self.is_readable) || !self.lookahead.is_zero()
    }

    /// Leaves half of the lookahead for the lag of the generator.
    fn get_turn_time(&self, step_time: Instant) -> Instant {
        step_time + self.lookahead / 2
    }

    pub fn is_paused(&self) -> bool {
        self.paused_input.is_some()
    }

    pub fn pause(&mut self) {
        self.paused_input = Some(Vec::new());
    }

    pub fn resume(&mut self, shared: &Shared, now: Now) {
        self.time = self.time.max(now.instant);
        for (source, mut datagram) in self.paused_input.take().unwrap_or_default() {
            self.handle_datagram(shared, now, Duration::ZERO, source, &mut datagram);
        }
        self.next_step_time = self.time;
    }

    /// Passes a datagram that has waited in the socket for `age` to the client's link.
    pub fn handle_datagram(
        &mut self,
        shared: &Shared,
        now: Now,
        age: Duration,
        source: SocketAddr,
        datagram: &mut [u8],
    ) {
        let arrival =
            if self.lookahead.is_zero() { self.clamp_time(now) } else { Now { instant: now.instant - age, ..now } };
        match &mut self.paused_input {
            None => self.client.handle_datagram(shared, arrival, source, datagram),
            Some(queue) => queue.extend((queue.len() < MAX_PAUSED_DATAGRAM_COUNT).then(|| (source, datagram.to_vec()))),
        }
    }

    /// Runs the client's steps that no later datagram or fault can change. Its socket must have been read at `now`.
    pub fn run_turn(&mut self, shared: &mut Shared, now: Now, outbox: &mut Outbox) {
        if self.lookahead.is_zero() {
            self.run_step(shared, self.clamp_time(now), outbox);
        } else {
            let timeout = self.client.poll_timeout(&shared.context).unwrap_or(Instant::MAX);
            self.next_step_time = self.next_step_time.min(timeout);
            // What an earlier step sent would be overdue, so a generator that lags makes its clients late.
            let start = self.time.max(now.instant - self.lookahead);
            let end = (now.instant + self.lookahead).min(shared.faults.poll_timeout().unwrap_or(Instant::MAX));
            while self.next_step_time < end && self.activity != Activity::Stopped {
                self.run_step(shared, Now { instant: self.next_step_time.max(start), ..now }, outbox);
            }
        }
        self.turn_time = self.get_turn_time(self.next_step_time);
    }

    fn run_step(&mut self, shared: &mut Shared, now: Now, outbox: &mut Outbox) {
        self.time = now.instant;
        self.activity = self.client.advance(shared, now, outbox);
        let timeout = self.client.poll_timeout(&shared.context).unwrap_or(Instant::MAX);
        self.next_step_time = timeout.max(now.instant + MIN_STEP_INTERVAL);
    }

    /// Completes the client's record.
    pub fn finish(self, shared: &mut Shared, now: Now, exit: Exit) {
        let now = self.clamp_time(now);
        self.client.finish(shared, now, exit);
    }

    /// Appends the datagrams that have crossed the client's links to `outbox`. Returns when the next turn is due, or
    /// `None` if the client is done.
    pub fn release_outbound(&mut self, now: Instant, outbox: &mut Outbox) -> Option<Instant> {
        let release_time = self.client.links_mut().release_outbound(now, outbox);
        self.release_time = release_time.filter(|_| !self.lookahead.is_zero());
        match self.activity {
            Activity::Stopped => None,
            Activity::Finished if release_time.is_none() => None,
            _ => {
                let times = [
                    Some(self.turn_time),
                    release_time.filter(|_| self.lookahead.is_zero()),
                    outbox.is_full().then_some(now),
                ];
                find_earliest(times).map(|time| time.max(now + MIN_STEP_INTERVAL))
            }
        }
    }
}
