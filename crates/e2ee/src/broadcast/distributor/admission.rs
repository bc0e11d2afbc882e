//! A viewer's way from its hello to a grant: queued, run as a job, and answered when the uplink has room.

use std::time::Duration;

use blindrelay_proto::distribution::{Applicant, Clearance};
use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::key_update::NodeName;
use blindrelay_proto::{Instant, KeyCursor, Now, Route, Trust, codec};
use bytes::Bytes;

use super::Distributor;
use super::handshake::{FinishedHandshake, HandshakeJob, HandshakeResult, HelloId, VerifiedTicket};
use super::hello_table::HelloState;
use super::sessions::Session;
use crate::audit::SecretName;
use crate::broadcast::signal::{EarlierRun, Grant, GrantedKeys, PublisherSignal, Refusal, Verdict};
use crate::output::SignalError;
use crate::wrap::SecretKey;

/// For this long after its start, an incarnation treats every viewer as a member since that start. Viewers of the
/// previous incarnation buffer frames until their new handshake finishes, and no session identifies them.
const REJOIN_PERIOD: Duration = Duration::from_secs(30);
/// Exceeds the length of a hello with any ticket.
const MAX_HELLO_LENGTH: usize = 1024;
/// Hellos that wait less than this are not considered queued.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(150);

/// Describes a viewer that is about to get its grant.
pub struct Admission {
    /// Since when the viewer's device has been a member, if it handshakes again.
    pub member_since: Option<Instant>,
    /// Whether the viewer has been running for a while, by its own statement.
    pub is_continuing: bool,
    /// Whether an earlier run of the viewer may have accepted every keyframe so far.
    pub may_refuse_keyframe: bool,
}

impl Distributor {
    /// Queues `hello`, a whole encoded signal, or answers it as before if it is a duplicate.
    pub(super) fn handle_hello(&mut self, now: Now, route: Route, hello: &[u8]) -> Result<(), SignalError> {
        if hello.len() > MAX_HELLO_LENGTH {
            return Err(SignalError::Malformed);
        }
        let id = truncate(&hash_parts("blindrelay hello", &[hello]));
        match self.hellos.get_state(&id) {
            Some(HelloState::Running(routes)) => {
                routes.insert_route(route);
                Err(SignalError::Duplicate)
            }
            Some(HelloState::Answered { leaf, reply })
                if self.sessions.get(*leaf).is_some_and(|session| session.hello_id == id) =>
            {
                self.output.push_encoded_signal(route, reply.clone().ok_or(SignalError::Duplicate)?);
                Ok(())
            }
            _ => self.hellos.enqueue(now, id, route, hello),
        }
    }

    /// Records that a hello spent `duration` in the queues of relays before it arrived at `now`.
    pub fn record_relay_wait(&mut self, now: Now, duration: Duration) {
        self.relay_wait.record_report(now.instant, duration);
    }

    /// States whether the uplink is so narrow that even a crowd confirms only a few sessions a second.
    pub fn set_uplink_narrow(&mut self, is_narrow: bool) {
        self.relay_wait.is_uplink_narrow = is_narrow;
    }

    /// Returns how long the oldest unanswered hello has waited here.
    pub fn get_own_wait(&self, now: Now) -> Duration {
        self.hellos.get_oldest_arrival().map_or(Duration::ZERO, |arrival| now.instant - arrival)
    }

    /// Returns how long the oldest unanswered hellos have waited, here and at relays, or zero without a queue.
    pub fn get_admission_delay(&self, now: Now) -> Duration {
        let own_wait = self.get_own_wait(now);
        let relay_wait = self.relay_wait.get_duration(now.instant, own_wait >= MIN_QUEUE_DELAY);
        Some(relay_wait + own_wait).filter(|delay| *delay >= MIN_QUEUE_DELAY).unwrap_or_default()
    }

    /// Returns the next handshake to run, which checks its ticket against `trust`.
    /// Jobs that are not polled wait in a bounded queue.
    pub fn poll_job(&mut self, trust: &Trust) -> Option<HandshakeJob> {
        let (hello_id, hello, wall) = self.hellos.pop_queued()?;
        Some(HandshakeJob {
            hello_id,
            hello,
            wall,
            header: self.header.clone(),
            identity: self.identity.clone(),
            trust: trust.clone(),
            entropy: self.entropy.fork(),
        })
    }

    /// Queues a finished job for `poll_reply`.
    pub fn handle_job_result(&mut self, result: HandshakeResult) {
        match result.handshake {
            _ if result.origin != (self.header.channel, self.header.incarnation) => {
                self.output.counters.increment(SignalError::UnknownIncarnation)
            }
            Some(handshake) => self.finished_handshakes.push_back((result.hello_id, handshake)),
            None => {
                self.hellos.finish_running(&result.hello_id);
                self.output.counters.increment(SignalError::Unauthentic);
            }
        }
    }

    /// Admits or refuses the viewer of the oldest finished job, and returns the reply with its route.
    /// The job waits while `check` is pending for it. `grant_keys` supplies the published secrets of a grant.
    pub(in crate::broadcast) fn poll_reply(
        &mut self,
        now: Now,
        mut check: impl FnMut(&Applicant) -> Clearance,
        mut grant_keys: impl FnMut(Admission) -> GrantedKeys,
    ) -> Option<(Route, Bytes)> {
        // A ticket may have been removed since a stale view, so its handshake waits like the frames do.
        while self.generation > 0 && self.is_view_fresh(now.instant) && self.tree.can_insert() {
            let (hello_id, handshake) = self.finished_handshakes.front()?;
            let ticket = handshake.ticket.and_then(|ticket| self.check_ticket(now, ticket));
            let clearance = ticket.map(|ticket| check(&ticket.create_applicant(*hello_id)));
            if clearance == Ok(Clearance::Pending) {
                return None;
            }
            if let Ok(ticket) = ticket
                && self.sessions.is_replaced(&ticket)
            {
                self.hold_resuming_handshake(now.instant, ticket);
                continue;
            }
            if ticket.is_ok_and(|ticket| {
                !self.check_earlier_runs(now.instant, ticket, clearance == Ok(Clearance::Exclusive))
            }) {
                continue;
            }
            let (hello_id, handshake) = self.finished_handshakes.pop_front()?;
            let Some(routes) = self.hellos.finish_running(&hello_id) else { continue };
            let handshake = FinishedHandshake { ticket, ..*handshake };
            if let Some(reply) =
                self.answer_handshake(now.instant, hello_id, &routes.newest, handshake, &mut grant_keys)
            {
                if let Some(route) = routes.previous {
                    self.output.push_encoded_signal(route, reply.clone());
                }
                return Some((routes.newest, reply));
            }
        }
        None
    }

    /// Repeats the checks whose outcome may have changed since the job started, and adds those that need the tables.
    pub(super) fn check_ticket(&self, now: Now, ticket: VerifiedTicket) -> Result<VerifiedTicket, Refusal> {
        if ticket.serial <= self.get_revoked_serial(&ticket.subscriber) || self.is_lost_link(&ticket) {
            Err(Refusal::Removed)
        } else if self.revoked_issuers.contains(&ticket.issuer) {
            Err(Refusal::IssuerRevoked)
        } else if ticket.expiry <= now.wall {
            Err(Refusal::Expired)
        } else if self.get_revoked_serial(&ticket.subscriber.get_suspension_key(ticket.serial)).is_suspending() {
            Err(Refusal::Suspended)
        } else {
            Ok(ticket)
        }
    }

    /// The only step that releases keys. Returns `None` if the ticket has no room for another unconfirmed session.
    fn answer_handshake(
        &mut self,
        now: Instant,
        hello_id: HelloId,
        route: &Route,
        handshake: FinishedHandshake,
        grant_keys: impl FnOnce(Admission) -> GrantedKeys,
    ) -> Option<Bytes> {
        let FinishedHandshake { reply, mut channel, leaf_key, ticket, first_timestamp_ms } = handshake;
        if let Ok(ticket) = ticket
            && !self.sessions.has_room(&ticket)
        {
            self.output.counters.increment("unconfirmed_sessions_full");
            self.evict(now, self.sessions.find_earlier_attempt(&ticket)?, None);
        }
        let verdict: Verdict = ticket
            .map(|ticket| self.create_grant(now, &ticket, &leaf_key, first_timestamp_ms.unwrap_or(0), grant_keys));
        channel.log_keys(&self.auditor);
        let sealed = channel.seal(self.get_timestamp_ms(now), &verdict, &self.auditor);
        let reply = Bytes::from(codec::encode(&PublisherSignal::Reply { handshake: &reply, sealed: &sealed }));
        match ticket.and_then(|ticket| Ok((ticket, verdict?.cursor.leaf))) {
            Ok((ticket, leaf)) => {
                self.sessions.insert(Session {
                    leaf,
                    ticket,
                    channel,
                    route: route.clone(),
                    hello_id,
                    admitted_at: now,
                    is_confirmed: false,
                    is_probed: false,
                    challenged_at: now,
                    running_at: None,
                    round_trip: None,
                    has_left: false,
                    exit_reported_at: None,
                });
                self.hellos.insert_answered(now, hello_id, leaf, reply.clone());
            }
            Err(refusal) => self.output.counters.increment(refusal),
        }
        Some(reply)
    }

    fn create_grant(
        &mut self,
        now: Instant,
        ticket: &VerifiedTicket,
        leaf_key: &SecretKey,
        first_timestamp_ms: u64,
        grant_keys: impl FnOnce(Admission) -> GrantedKeys,
    ) -> Grant {
        let leaf = self.tree.insert(leaf_key);
        let next_generation = self.generation + 1;
        let name = SecretName::Tree { node: NodeName::on_path(leaf, 0), generation: next_generation };
        self.auditor.log_secret(name, &**leaf_key);
        self.admission_count += 1;
        let may_refuse_keyframe =
            first_timestamp_ms > 0 || matches!(ticket.earlier_run, EarlierRun::Known | EarlierRun::Exited { .. });
        let member_since = (now < self.started_at + REJOIN_PERIOD)
            .then_some(self.started_at)
            .or_else(|| self.sessions.find_device(ticket).map(|session| session.admitted_at));
        Grant {
            cursor: KeyCursor { incarnation: self.header.incarnation.number, leaf, next_generation },
            timestamp_ms: self.get_timestamp_ms(now),
            first_timestamp_ms,
            keys: grant_keys(Admission {
                member_since,
                is_continuing: ticket.earlier_run == EarlierRun::Absent,
                may_refuse_keyframe,
            }),
        }
    }

    /// Forgets the hellos whose job or confirmation has timed out.
    pub(super) fn expire_hellos(&mut self, now: Instant) {
        while let Some((id, state)) = self.hellos.pop_expired(now) {
            match state {
                HelloState::Running(_) => self.output.counters.increment("handshake_expired"),
                HelloState::Answered { leaf, .. } => {
                    if self.sessions.get(leaf).is_some_and(|session| session.hello_id == id && !session.is_confirmed) {
                        self.output.counters.increment("unconfirmed_session_expired");
                        self.evict(now, leaf, None);
                    }
                }
            }
        }
        while self.finished_handshakes.pop_front_if(|(id, _)| self.hellos.get_state(id).is_none()).is_some() {}
    }
}
