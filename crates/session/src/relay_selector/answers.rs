//! The handshakes in progress, and which of their answers to activate.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{MAX_ROUND_TRIP, MAX_SEND_INTERVAL, SOURCE_TIMEOUT};
use blindrelay_transport::{Endpoint, Event, LinkId};

use super::candidates::{Candidate, Response};
use super::spare::get_spare_delay;
use super::{ActiveLink, Goal, LinkState, RelaySelector, SelectorEvent, SelectorRole};
use crate::link_monitor::{FailoverReason, LinkMonitor, MAX_RTT, MAX_TOLERATED_LOSS};
use crate::message::{DRAINING_LOAD, FULL_LOAD, Greeting, HIGH_LOAD, Message, MessageEndpoint, Supply};
use crate::train::TrainMeter;

/// The least time between two rounds of a viewer. Other roles take twice as long, because each relay that is tried
/// learns their address.
pub(super) const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// An attempt that is unanswered, or unused, for this long is closed.
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(2500);
/// After the first answer of a round, the others are awaited this long to compare their loads.
const ANSWER_WINDOW: Duration = Duration::from_millis(25);
/// The answer to a ping may wait this long for a narrow link's queue, and for the validation of a new port.
const OLDER_LINK_MARGIN: Duration = Duration::from_millis(500);

pub(super) enum AttemptState {
    Open,
    /// A full relay has refused it at this time. That is not authenticated, so a response is still accepted for a while.
    Refused(Instant),
    /// It has answered, and a train measures its path.
    Measuring(TrainMeter),
    /// It has answered, and its relay keeps it open for the next replacement.
    Spare,
    /// The replacement waits for the spare link's answer to a probe, as it would for a handshake.
    AwaitedSpare,
}

/// A handshake, or a finished link that the owner does not use yet.
pub(super) struct Attempt {
    pub link: LinkId,
    pub candidate: Candidate,
    pub rank: usize,
    pub started_at: Instant,
    pub answered_at: Option<Instant>,
    greeting: Greeting,
    pub state: AttemptState,
}

impl Attempt {
    pub fn new(now: Instant, link: LinkId, candidate: Candidate, rank: usize) -> Self {
        let (greeting, state) = (Greeting::default(), AttemptState::Open);
        Self { link, candidate, rank, started_at: now, answered_at: None, greeting, state }
    }

    fn is_open(&self) -> bool {
        matches!(self.state, AttemptState::Open | AttemptState::Measuring(_) | AttemptState::AwaitedSpare)
    }

    fn is_spare(&self) -> bool {
        matches!(self.state, AttemptState::Spare | AttemptState::AwaitedSpare)
    }

    fn get_load(&self, endpoint: &Endpoint) -> u32 {
        endpoint.get_status(self.link).map_or(0, |status| status.peer_load)
    }
}

/// Orders the answers, best first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Score {
    is_draining: bool,
    is_distrusted: bool,
    supply: Supply,
    shares_fault: bool,
    rank: usize,
    is_full: bool,
    load: u64,
}

impl RelaySelector {
    pub(super) fn open_attempts(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|attempt| attempt.is_open())
    }

    pub(super) fn count_open_attempts(&self) -> usize {
        self.open_attempts().count()
    }

    pub(super) fn has_spare(&self) -> bool {
        self.attempts.iter().any(Attempt::is_spare)
    }

    /// Returns whether `candidate` is in the zone of a relay whose path is degraded.
    pub(super) fn shares_fault(&self, candidate: &Candidate) -> bool {
        // If a neighbor has been no better, their zone may be the cause although the relay blames its source.
        let was_compared =
            |link: &ActiveLink| link.monitor.degradation.is_some() && self.comparison_backoff.has_paused();
        self.selected_links()
            .any(|link| (link.monitor.has_bad_path() || was_compared(link)) && link.candidate.is_colocated(candidate))
    }

    pub(super) fn handle_attempt_event(&mut self, now: Instant, event: &Event) {
        let Some(index) = self.attempts.iter().position(|attempt| attempt.link == event.link()) else { return };
        let attempt = &mut self.attempts[index];
        let contact = attempt.candidate.contact;
        match (event, &mut attempt.state) {
            (Event::Connected { .. }, state) => {
                (*state, attempt.answered_at, self.search.last_answer) = (AttemptState::Open, Some(now), now);
                self.candidates.update_entry(&contact, |entry| entry.history.last_response = Response::Greeting);
            }
            (Event::Datagram { .. }, AttemptState::Measuring(meter)) => meter.record_datagram(now),
            (Event::Datagram { payload, .. }, _) => attempt.greeting = Greeting::decode(payload),
            _ => {
                self.attempts.remove(index);
                self.record_failure(now, contact, false);
            }
        }
    }

    /// Activates the best answer or starts more handshakes. Returns when it must run again.
    pub(super) fn advance_search(&mut self, now: Instant, endpoint: &mut Endpoint) -> Option<Instant> {
        for index in (0..self.attempts.len()).rev() {
            if !self.update_attempt(now, index, endpoint) {
                endpoint.close(self.attempts.remove(index).link);
            }
        }
        let goal = self.search.goal?;
        let missing_count = Some(self.get_missing_count(goal)).filter(|count| *count > 0)?;
        let answers = self.attempts.iter().enumerate().filter(|(_, it)| it.is_open() && it.answered_at.is_some());
        if let Some((score, index)) = answers.map(|(index, it)| (self.get_score(now, it, endpoint), index)).min() {
            let is_pending = |attempt: &&Attempt| attempt.answered_at.is_none();
            let awaits_neighbor = self.is_remote(score.rank)
                && self.open_attempts().filter(is_pending).any(|it| it.rank == 0 && !self.is_overdue(now, it));
            let is_poor = score.is_draining || score.is_distrusted || score.supply != Supply::Complete || score.is_full;
            let first_answer = self.open_attempts().filter_map(|attempt| attempt.answered_at).min()?;
            let window_end = first_answer + if is_poor || awaits_neighbor { ROUND_INTERVAL * 3 } else { ANSWER_WINDOW };
            let is_waiting = now < window_end && self.open_attempts().any(|attempt| is_pending(&attempt));
            return Some(if is_waiting { window_end } else { self.advance_answer(now, index, goal, endpoint) });
        }
        if now >= self.search.next_round {
            self.start_round(now, goal, missing_count, endpoint);
        }
        Some(self.search.next_round.max(now + ANSWER_WINDOW))
    }

    /// Records the outcome of the attempt at `index`, and returns whether it stays.
    fn update_attempt(&mut self, now: Instant, index: usize, endpoint: &mut Endpoint) -> bool {
        let Attempt { link, candidate: Candidate { contact, .. }, rank, .. } = self.attempts[index];
        let is_duplicate = self.has_link_to(now, &contact);
        if self.attempts[index].is_spare() {
            return !is_duplicate && rank != usize::MAX && self.update_spare(now, index, endpoint);
        }
        let attempt = &mut self.attempts[index];
        if let AttemptState::Refused(time) = attempt.state {
            return self.search.goal.is_some() && now < time + MAX_ROUND_TRIP;
        }
        let Some(goal) = self.search.goal.filter(|goal| goal.accepts_rank(rank) && !is_duplicate) else { return false };
        if let Some(hint) = endpoint.get_handshake_refusal(link) {
            attempt.state = AttemptState::Refused(now);
            self.record_refusal(now, &contact, Response::Overload, hint.retry_after_ms);
            self.record_failure(now, contact, false);
            if goal == Goal::Comparison {
                self.pause_comparisons(now, 1, true);
            } else if let Some(steering) = hint.steering.filter(|_| goal == Goal::Replacement && self.is_viewer()) {
                // Only every second attempt follows a hint, so that false hints cannot starve the other candidates.
                self.candidates.update_entry(&contact, |entry| {
                    (entry.candidate.steering, entry.history.has_hint) = (steering, !entry.history.has_followed_hint);
                });
            }
            return true;
        }
        let attempt = &self.attempts[index];
        let (answered_at, load) = (attempt.answered_at, attempt.get_load(endpoint));
        let is_unsuitable = answered_at.is_some() && !self.is_suitable(attempt, goal, endpoint);
        let mut is_expired = now >= answered_at.unwrap_or(attempt.started_at) + ATTEMPT_TIMEOUT;
        if is_unsuitable && self.is_viewer() {
            let poll_interval = Duration::from_millis(attempt.greeting.poll_interval_ms.into());
            let delayed_link = self.selected_links().next().filter(|_| self.search.round_count == 1);
            let crowd_delay = delayed_link.map_or(Duration::ZERO, |link| link.monitor.crowd_delay);
            self.search.apply_poll_interval(attempt.started_at - crowd_delay, poll_interval);
        }
        if self.is_remote(rank) && self.has_local_link() {
            let is_congested =
                answered_at.unwrap_or(now) >= attempt.started_at + MAX_RTT.max(self.get_base_rtt() + MAX_SEND_INTERVAL);
            is_expired |= is_congested;
            if answered_at.is_some() && !is_congested {
                self.search.last_remote_success = self.search.last_remote_success.max(attempt.started_at);
            }
            // The path has no queue if a handshake that started no earlier has had its answer, or if the whole stream
            // passes it and only keys or replies are missing.
            let is_streaming = |ActiveLink { monitor, .. }: &ActiveLink| {
                monitor.declared_failure.is_some()
                    && !monitor.has_defect()
                    && now < monitor.last_progress + SOURCE_TIMEOUT
            };
            let is_refuted = self.search.last_remote_success >= attempt.started_at
                || (answered_at.is_none() && self.selected_links().any(is_streaming));
            if if is_congested { !is_refuted } else { attempt.greeting.supply == Supply::Stalled } {
                self.record_remote_result(now, is_congested);
            }
        }
        if is_expired && answered_at.is_none() {
            let response = if endpoint.is_responder_busy(link) { Response::Overload } else { Response::Absence };
            self.record_refusal(now, &contact, response, 0);
            self.record_failure(now, contact, false);
        } else if is_unsuitable && goal == Goal::Comparison && load >= HIGH_LOAD {
            // A relay whose viewers are congested too shares the bottleneck, and even handshakes add to it.
            self.pause_comparisons(now, 1, true);
        } else if is_unsuitable && matches!(goal, Goal::Replacement | Goal::Preference { .. } | Goal::Spare) {
            self.record_failure(now, contact, false);
        }
        !is_unsuitable && !is_expired
    }

    /// Returns whether the answered `attempt` may meet `goal`, judged by its handshake alone.
    fn is_suitable(&self, attempt: &Attempt, goal: Goal, endpoint: &Endpoint) -> bool {
        let Some(status) = endpoint.get_status(attempt.link) else { return false };
        let (supply, load) = (attempt.greeting.supply, status.peer_load);
        match goal {
            _ if load == DRAINING_LOAD && (self.has_working_link() || goal != Goal::Replacement) => false,
            Goal::Replacement => {
                let is_reachable = |link: &ActiveLink| !link.monitor.is_silent() && link.departure.is_none();
                supply != Supply::Stalled
                    || self.unfinished_incarnation.is_some_and(|own| attempt.greeting.offers_end(own))
                    || (attempt.rank == 0 && !self.has_local_link())
                    || !self.links.iter().any(is_reachable)
            }
            Goal::Spare => true,
            _ if supply != Supply::Complete => false,
            Goal::Comparison => self.selected_links().any(|ActiveLink { monitor, .. }| match monitor.degradation {
                Some((FailoverReason::Delay, _)) => monitor.status.rtt > status.rtt * 2,
                Some(_) if monitor.status.is_path_overloaded && self.is_viewer() => load < HIGH_LOAD,
                degradation => degradation.is_some() && load < FULL_LOAD,
            }),
            Goal::Redirect { target, max_load } => attempt.candidate.contact.key == target && load < max_load,
            Goal::Preference { .. } => !self.is_viewer() || load < HIGH_LOAD,
        }
    }

    /// Of the answers with the best rank, half of the viewers take the least loaded and the others a random one.
    /// So a relay that understates its load gets at most twice its share of the joiners.
    fn get_score(&self, now: Instant, attempt: &Attempt, endpoint: &Endpoint) -> Score {
        let get_random_byte = |link, index: usize| endpoint.get_channel_binding(link).map_or(0, |bytes| bytes[index]);
        let first_answer = self.open_attempts().find(|attempt| attempt.answered_at.is_some()).unwrap_or(attempt);
        let compares_loads = self.is_departing() || get_random_byte(first_answer.link, 1) % 2 == 0;
        let load = if self.is_viewer() { attempt.get_load(endpoint) } else { 0 };
        Score {
            is_draining: attempt.get_load(endpoint) == DRAINING_LOAD,
            is_distrusted: self.is_viewer()
                && self.candidates.get_history(&attempt.candidate.contact).is_distrusted(now),
            supply: attempt.greeting.supply,
            shares_fault: self.shares_fault(&attempt.candidate),
            rank: attempt.rank,
            is_full: load >= FULL_LOAD,
            // A random share of up to a quarter is added, so that a crowd spreads over similar relays. The audience of a
            // departing relay adds up to half, because all of it sees the same loads.
            load: u64::from(load.max(if compares_loads { 1 } else { HIGH_LOAD }))
                * (if self.is_departing() { 512 } else { 1024 } + u64::from(get_random_byte(attempt.link, 2))),
        }
    }

    /// Pings a call's narrow link to the relay of the answered attempt at `index`, and returns until when it may answer.
    /// After an outage of the own link it does. The hello of a second link would then only delay the audio.
    fn await_older_link(&self, now: Instant, index: usize, endpoint: &mut Endpoint) -> Option<Instant> {
        let attempt = &self.attempts[index];
        let older_link = self.links.iter().find(|link| link.key() == attempt.candidate.contact.key)?.id;
        let status = self
            .links
            .iter()
            .filter_map(|link| endpoint.get_status(link.id))
            .find(|status| status.narrow_rate.is_some())?;
        let deadline = Some(attempt.answered_at? + status.base_rtt + OLDER_LINK_MARGIN).filter(|time| now < *time)?;
        endpoint.send_ping(older_link);
        Some(deadline)
    }

    /// Activates the answered attempt at `index`, after a train if that must show room for it. Returns when it must run again.
    fn advance_answer(&mut self, now: Instant, index: usize, goal: Goal, endpoint: &mut Endpoint) -> Instant {
        let degraded_link = self.selected_links().find(|link| link.monitor.degradation.is_some());
        let degraded_link = degraded_link.filter(|_| matches!(goal, Goal::Comparison | Goal::Redirect { .. }));
        // The loss may be that of the client's own network, where the trial would have to repair it too.
        let loss = degraded_link.map(|link| link.monitor.status.receive_loss.min(MAX_TOLERATED_LOSS));
        let required_rate = self.trial_rate.zip(loss).map(|(rate, loss)| rate / (1.0 - loss));
        if let Some(time) = self.await_older_link(now, index, endpoint) {
            return time;
        }
        let Attempt { link, candidate, rank, ref mut state, .. } = self.attempts[index];
        let Some(status) = endpoint.get_status(link) else { return now + ANSWER_WINDOW };
        match (&*state, required_rate) {
            _ if goal == Goal::Spare => {
                *state = AttemptState::Spare;
                self.keep_spare_open(link, candidate.contact.key, endpoint);
                return now;
            }
            (AttemptState::Measuring(meter), Some(rate)) if now < meter.get_end_time(rate) => {
                return meter.get_end_time(rate);
            }
            (AttemptState::Measuring(meter), Some(rate)) if !meter.permits_rate(rate) => {
                endpoint.close(self.attempts.remove(index).link);
                self.record_failure(now, candidate.contact, false);
                self.pause_comparisons(now, 1, false);
                return now;
            }
            (AttemptState::Measuring(_), _) => endpoint.set_uncongested(link),
            (_, Some(_)) => {
                *state = AttemptState::Measuring(TrainMeter::new(now + status.rtt + MAX_SEND_INTERVAL * 2));
                endpoint.send(link, &Message::TrainRequest);
                let others = self.attempts.extract_if(.., |attempt| matches!(attempt.state, AttemptState::Open));
                others.for_each(|attempt| endpoint.close(attempt.link));
                return now;
            }
            (_, None) => {}
        }
        tracing::debug!(?link, relay = %candidate.contact.address, rank, rtt = ?status.rtt, "a trial started");
        let mut monitor =
            LinkMonitor::new(now, self.role.get_stall_timeout(), self.role == SelectorRole::Publisher, status);
        monitor.is_resumption = self.links.iter().any(|link| link.monitor.is_proven() && link.monitor.is_silent());
        let (greeting, is_comparison) = (self.attempts.remove(index).greeting, loss.is_some());
        let state = LinkState::Trial;
        self.links.push(ActiveLink {
            id: link,
            candidate,
            rank,
            state,
            monitor,
            is_comparison,
            spare_delay: get_spare_delay(endpoint.get_channel_binding(link)),
            departure: None,
            greeting,
        });
        self.events.push_back(SelectorEvent::Activated(link));
        self.fill_vacancies();
        self.update_monitors(now, endpoint);
        now
    }
}
