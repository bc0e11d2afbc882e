//! Bounds the frames that an earlier run of a viewer may have accepted, unless the viewer has that run's position (I6).
//!
//! Any other device of the subscriber may be that run, unless it answers a ping that was sent after the viewer's hello
//! arrived. So a first join and a second device still start at the cached keyframe.

use std::time::Duration;

use blindrelay_proto::{Instant, SubscriberId};
use rustc_hash::FxHashMap;

use super::Distributor;
use super::handshake::{FinishedHandshake, HelloId, VerifiedTicket};
use super::membership::collect_leaves;
use super::sessions::{Session, SessionTable};
use crate::broadcast::limits::{FRESHNESS_WINDOW, VALIDITY};
use crate::broadcast::signal::{EarlierRun, PublisherMessage};

/// The longest wait of a reply for the other devices. It is shorter than the retry interval of a hello.
const MAX_PING_TIMEOUT: Duration = Duration::from_millis(600);
const PING_INTERVAL: Duration = Duration::from_millis(25);
/// A reply waits this much longer than the round trip of the slowest other device, which leaves time for five pings.
const PING_TIMEOUT_MARGIN: Duration = Duration::from_millis(120);
/// A handshake beyond this many waiting ones is answered as if no other device had answered.
const MAX_WAITING_COUNT: usize = 1024;
/// A viewer accepts no frame this long after the publisher last answered it, because its anchor is too loose by then.
const MAX_SILENCE: Duration = Duration::from_secs(70);

struct WaitingHandshake {
    hello_id: HelloId,
    handshake: Box<FinishedHandshake>,
    ticket: VerifiedTicket,
    started_at: Instant,
    deadline: Instant,
}

/// A subscriber's ended sessions. A session has accepted no frame that was sealed after its end.
struct EndedSessions {
    latest_end: Instant,
    /// The device of `latest_end`.
    device: u64,
    /// The latest end among the sessions of all other devices.
    other_end: Option<Instant>,
}

impl EndedSessions {
    fn record_end(&mut self, device: u64, end: Instant) {
        if device != self.device {
            self.other_end = self.other_end.max(Some(end.min(self.latest_end)));
        }
        if end > self.latest_end {
            (self.device, self.latest_end) = (device, end);
        }
    }

    /// Returns the latest end among the devices that `ticket` does not name as exited.
    fn get_unknown_end(&self, ticket: &VerifiedTicket) -> Option<Instant> {
        if names_exited_device(ticket, self.device) { self.other_end } else { Some(self.latest_end) }
    }
}

fn names_exited_device(ticket: &VerifiedTicket, device: u64) -> bool {
    ticket.earlier_run == EarlierRun::Exited { device }
}

/// Returns the latest possible end of `session` if it gets no further answer.
fn get_silent_end(sessions: &SessionTable, session: &Session) -> Instant {
    let end = sessions.get_last_answer_time(session) + MAX_SILENCE;
    session.exit_reported_at.map_or(end, |reported_at| reported_at.min(end))
}

#[derive(Default)]
pub struct EarlierRuns {
    ended_sessions: FxHashMap<SubscriberId, EndedSessions>,
    next_cleanup: Instant,
    waiting: Vec<WaitingHandshake>,
    next_ping: Instant,
}

impl EarlierRuns {
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.waiting.iter().map(|waiting| self.next_ping.min(waiting.deadline)).min()
    }
}

/// Iterates over the sessions of the subscriber's other devices that may have accepted a frame that is still fresh at
/// `since`, and that have answered no ping from `since` or later.
fn iter_silent_sessions<'a>(
    sessions: &'a SessionTable,
    ticket: &'a VerifiedTicket,
    since: Instant,
) -> impl Iterator<Item = &'a Session> {
    sessions.iter_subscriber(&ticket.subscriber).filter(move |session| {
        session.ticket.device != ticket.device
            && !names_exited_device(ticket, session.ticket.device)
            && (session.admitted_at..sessions.get_last_answer_time(session) + MAX_SILENCE + FRESHNESS_WINDOW)
                .contains(&since)
            && sessions.iter_device(&session.ticket).all(|session| session.running_at < Some(since))
    })
}

/// Iterates over the silent sessions that may still answer.
fn iter_awaited_sessions<'a>(
    sessions: &'a SessionTable,
    ticket: &'a VerifiedTicket,
    since: Instant,
) -> impl Iterator<Item = &'a Session> {
    iter_silent_sessions(sessions, ticket, since).filter(|session| session.exit_reported_at.is_none())
}

impl Distributor {
    /// Records the end of `session`, which has been removed from the table.
    pub(super) fn record_ended_session(&mut self, now: Instant, session: &Session) {
        if self.sessions.iter_device(&session.ticket).any(|other| other.challenged_at >= session.challenged_at) {
            return;
        }
        // A viewer that misses the notice of its eviction plays until the frozen generations expire.
        let end = if session.has_left { now } else { (now + VALIDITY).min(get_silent_end(&self.sessions, session)) };
        let VerifiedTicket { subscriber, device, .. } = session.ticket;
        let initial = EndedSessions { latest_end: end, device, other_end: None };
        self.earlier_runs.ended_sessions.entry(subscriber).or_insert(initial).record_end(device, end);
    }

    /// Marks the sessions of the device that `ticket` names as exited, so that they cost later restarts no frames.
    fn record_reported_exit(&mut self, now: Instant, ticket: &VerifiedTicket) {
        let sessions = self.sessions.iter_subscriber(&ticket.subscriber);
        for leaf in collect_leaves(sessions.filter(|session| names_exited_device(ticket, session.ticket.device))) {
            if let Some(session) = self.sessions.get_mut(leaf) {
                session.exit_reported_at.get_or_insert(now);
            }
        }
    }

    /// Sets `first_timestamp_ms` of the oldest finished handshake, whose valid ticket is `ticket`. Returns false if
    /// the handshake has left the queue instead, to wait for the subscriber's other devices. Unless the subscriber's claim
    /// `is_exclusive`, an earlier run may have been at another distributor until `now`.
    pub(super) fn check_earlier_runs(&mut self, now: Instant, ticket: VerifiedTicket, is_exclusive: bool) -> bool {
        let is_unchecked = |(_, handshake): &mut (_, Box<FinishedHandshake>)| {
            ticket.earlier_run.needs_bound() && handshake.first_timestamp_ms.is_none()
        };
        let Some((hello_id, mut handshake)) = self.finished_handshakes.pop_front_if(is_unchecked) else { return true };
        self.record_reported_exit(now, &ticket);
        if !is_exclusive {
            handshake.first_timestamp_ms = Some(self.get_timestamp_ms(now) + 1);
            self.finished_handshakes.push_front((hello_id, handshake));
            return true;
        }
        let timeout = iter_awaited_sessions(&self.sessions, &ticket, now)
            .map(|session| session.round_trip.map_or(MAX_PING_TIMEOUT, |round_trip| round_trip + PING_TIMEOUT_MARGIN))
            .fold(Duration::ZERO, Duration::max);
        let deadline = now + timeout.min(MAX_PING_TIMEOUT);
        let waiting = WaitingHandshake { hello_id, handshake, ticket, started_at: now, deadline };
        let leaves = collect_leaves(iter_awaited_sessions(&self.sessions, &ticket, now));
        if leaves.is_empty() || self.earlier_runs.waiting.len() == MAX_WAITING_COUNT {
            self.release_handshake(waiting);
            return true;
        }
        if self.earlier_runs.waiting.is_empty() {
            self.earlier_runs.next_ping = now + PING_INTERVAL;
        }
        self.earlier_runs.waiting.push(waiting);
        for leaf in leaves {
            self.send_liveness_check(now, leaf, &self.create_ping(now));
        }
        false
    }

    fn create_ping(&self, now: Instant) -> PublisherMessage {
        PublisherMessage::Ping { nonce: (now - self.started_at).as_micros() as u64 }
    }

    /// Returns `waiting` to the front of the queue, with the first timestamp that no earlier run can have accepted.
    fn release_handshake(&mut self, waiting: WaitingHandshake) {
        let WaitingHandshake { hello_id, mut handshake, ticket, started_at, .. } = waiting;
        let latest_end = iter_silent_sessions(&self.sessions, &ticket, started_at)
            .map(|session| get_silent_end(&self.sessions, session))
            .chain(
                self.earlier_runs
                    .ended_sessions
                    .get(&ticket.subscriber)
                    .and_then(|ended| ended.get_unknown_end(&ticket)),
            )
            .max();
        // An earlier run ended before this one sent its hello.
        handshake.first_timestamp_ms = Some(latest_end.map_or(0, |end| self.get_timestamp_ms(end.min(started_at)) + 1));
        self.finished_handshakes.push_front((hello_id, handshake));
    }

    /// Releases the waiting handshakes of `subscriber` whose other devices have all answered or ended.
    pub(super) fn release_answered_handshakes(&mut self, subscriber: SubscriberId) {
        let is_answered = |waiting: &mut WaitingHandshake| {
            waiting.ticket.subscriber == subscriber
                && iter_awaited_sessions(&self.sessions, &waiting.ticket, waiting.started_at).next().is_none()
        };
        let answered: Vec<_> = self.earlier_runs.waiting.extract_if(.., is_answered).collect();
        answered.into_iter().for_each(|waiting| self.release_handshake(waiting));
    }

    /// Processes the answer of the session `leaf` to the ping with `nonce`.
    pub(super) fn handle_pong(&mut self, now: Instant, leaf: u32, nonce: u64) {
        let Some(session) = self.sessions.get_mut(leaf) else { return };
        let sent_at = self.started_at + Duration::from_micros(nonce).min(now - self.started_at);
        session.running_at = session.running_at.max(Some(sent_at));
        let subscriber = session.ticket.subscriber;
        self.release_answered_handshakes(subscriber);
    }

    /// Releases the handshakes whose deadline has passed, repeats pings, and forgets long-ended sessions.
    pub(super) fn advance_earlier_runs(&mut self, now: Instant) {
        let expired: Vec<_> = self.earlier_runs.waiting.extract_if(.., |waiting| waiting.deadline <= now).collect();
        expired.into_iter().for_each(|waiting| self.release_handshake(waiting));
        let runs = &mut self.earlier_runs;
        if runs.next_cleanup <= now {
            runs.next_cleanup = now + FRESHNESS_WINDOW;
            // Twice the window covers any difference of clock rates.
            runs.ended_sessions.retain(|_, ended| now < ended.latest_end + 2 * FRESHNESS_WINDOW);
        }
        if runs.next_ping <= now {
            runs.next_ping = now + PING_INTERVAL;
            let mut leaves = collect_leaves(
                (runs.waiting.iter())
                    .flat_map(|waiting| iter_awaited_sessions(&self.sessions, &waiting.ticket, waiting.started_at)),
            );
            leaves.sort_unstable();
            leaves.dedup();
            for leaf in leaves {
                self.send_message(now, leaf, &self.create_ping(now));
            }
        }
    }
}
