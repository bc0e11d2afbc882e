//! The search for another relay: its handshakes, and which of their answers to activate.

use std::time::Duration;

use blindrelay_proto::timeouts::{MAX_ROUND_TRIP, SLOW_PING_DELAY};
use blindrelay_proto::{Contact, Instant};
use blindrelay_transport::{Endpoint, LinkId, RateLimit};

use super::candidates::{CandidateList, Penalty, Response};
use super::goal::{Goal, OWN_LINK_PAUSE};
use super::{ActiveLink, LinkState, RelaySelector, SelectorEvent};
use crate::link_monitor::{FailoverReason, LinkMonitor};
use crate::message::{FULL_LOAD, Greeting, HIGH_LOAD, Message, MessageEndpoint, Supply};
use crate::train::TrainMeter;

/// An attempt that is unanswered, or unused, for this long is closed.
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(2500);
/// After the first answer of a round, the others are awaited this long to compare their loads.
const ANSWER_WINDOW: Duration = Duration::from_millis(25);
/// They are awaited this long if the best answer so far comes from a relay that is full, distrusted or lacks part of the stream,
/// or from another zone while a polled neighbor has not answered.
const POOR_ANSWER_WINDOW: Duration = Duration::from_millis(300);
/// Each compared load is raised by a random share of up to this, so that a crowd spreads over similar relays.
const LOAD_DITHER: f64 = 0.25;
/// The selector returns to a relay that has served badly only if a train shows this many bytes per second.
const MIN_RETURN_RATE: f64 = 125_000.0;
/// A trial's rate includes the repair of at most this share of lost packets.
const MAX_REPAIRED_LOSS: f64 = 0.3;
/// A train's first datagram is awaited for this long plus a round trip.
const TRAIN_TIMEOUT: Duration = Duration::from_millis(400);
/// The least pause of the comparisons after a train has shown that the own link is too narrow.
pub(super) const NARROW_LINK_PAUSE: Duration = Duration::from_secs(6);
/// Keeps a spare link from its idle timeout.
const SPARE_PING_DELAY: Duration = Duration::from_millis(1500);
/// A refusal of a handshake is not authenticated, so a response is still accepted for this long after it.
const REFUSED_ATTEMPT_LIFETIME: Duration = MAX_ROUND_TRIP;
const MAX_TRIAL_COUNT: usize = 3;

/// A handshake, or a finished link that the owner does not use yet.
pub(super) struct Attempt {
    pub link: LinkId,
    pub contact: Contact,
    pub rank: usize,
    pub started_at: Instant,
    pub answered_at: Option<Instant>,
    pub greeting: Greeting,
    train: Option<TrainMeter>,
}

#[derive(Default)]
pub(super) struct Search {
    goal: Option<Goal>,
    /// When `goal` was set, and the rounds of handshakes since then.
    pub start: Instant,
    pub round_count: usize,
    pub next_round: Instant,
    /// When a polling viewer next tries its own relay, or one that was silent or full.
    pub next_retry: Instant,
    /// When a relay last answered a handshake.
    pub last_answer: Instant,
    /// A relay in the degraded link's zone whose path was narrow too.
    pub narrow_neighbor: Option<Contact>,
    pub attempts: Vec<Attempt>,
    /// The handshakes that a full relay has refused, and when they are closed.
    refused_attempts: Vec<(Attempt, Instant)>,
    /// An answered attempt that its relay keeps open for the next replacement.
    spare: Option<Attempt>,
    pub budget: RateLimit,
}

impl Search {
    pub fn links(&self) -> impl Iterator<Item = LinkId> + '_ {
        let refused_attempts = self.refused_attempts.iter().map(|(attempt, _)| attempt);
        self.attempts.iter().chain(refused_attempts).chain(&self.spare).map(|attempt| attempt.link)
    }

    pub fn add_attempt(&mut self, now: Instant, link: LinkId, contact: Contact, rank: usize) {
        let greeting = Greeting::default();
        self.attempts.push(Attempt { link, contact, rank, started_at: now, answered_at: None, greeting, train: None });
    }

    pub fn update_ranks(&mut self, candidates: &CandidateList) {
        let refused_attempts = self.refused_attempts.iter_mut().map(|(attempt, _)| attempt);
        for attempt in self.attempts.iter_mut().chain(refused_attempts).chain(&mut self.spare) {
            attempt.rank = candidates.find_rank(&attempt.contact).unwrap_or(usize::MAX);
        }
    }

    pub fn handle_connection(&mut self, now: Instant, link: LinkId, candidates: &mut CandidateList) {
        let refused_attempts = self.refused_attempts.extract_if(.., |(attempt, _)| attempt.link == link);
        self.attempts.extend(refused_attempts.map(|(attempt, _)| attempt));
        if let Some(attempt) = self.attempts.iter_mut().find(|attempt| attempt.link == link) {
            attempt.answered_at = Some(now);
            self.last_answer = now;
            candidates.record_response(&attempt.contact, Response::Greeting);
        }
    }

    pub fn handle_datagram(&mut self, now: Instant, link: LinkId, payload: &[u8]) {
        match self.attempts.iter_mut().find(|attempt| attempt.link == link) {
            Some(Attempt { train: Some(meter), .. }) => meter.record_datagram(now),
            Some(attempt) => attempt.greeting = Greeting::decode(payload),
            None => {}
        }
    }

    pub fn handle_closure(&mut self, now: Instant, link: LinkId, candidates: &mut CandidateList) {
        let spare = self.spare.take_if(|attempt| attempt.link == link);
        for attempt in self.attempts.extract_if(.., |attempt| attempt.link == link).chain(spare) {
            candidates.record_failure(now, &attempt.contact, Penalty::Light);
        }
    }

    pub fn close_attempts(&mut self, endpoint: &mut Endpoint) {
        self.attempts.drain(..).chain(self.spare.take()).for_each(|attempt| endpoint.close(attempt.link));
        self.close_refused_attempts(Instant::MAX, endpoint);
    }

    fn close_refused_attempts(&mut self, now: Instant, endpoint: &mut Endpoint) {
        for (attempt, _) in self.refused_attempts.extract_if(.., |(_, expiry)| *expiry <= now) {
            endpoint.close(attempt.link);
        }
    }

    pub fn goal(&self) -> Option<Goal> {
        self.goal
    }

    pub fn set_goal(&mut self, now: Instant, goal: Option<Goal>) {
        if self.goal != goal {
            self.goal = goal;
            self.start = now;
            self.round_count = 0;
            self.narrow_neighbor = None;
            self.make_round_due(now);
            if let Some(spare) = self.spare.take_if(|_| goal == Some(Goal::Replacement)) {
                self.attempts.push(Attempt { started_at: now, answered_at: Some(now), ..spare });
            }
        }
    }

    pub fn has_spare(&self) -> bool {
        self.spare.is_some()
    }

    pub fn make_round_due(&mut self, now: Instant) {
        self.next_round = now;
    }

    /// Returns whether a round has run, and none of its handshakes remains.
    pub fn is_exhausted(&self) -> bool {
        self.round_count > 0 && self.attempts.is_empty()
    }
}

impl RelaySelector {
    /// Activates the best answer or starts more handshakes. Returns when it must run again.
    pub(super) fn advance_search(
        &mut self,
        now: Instant,
        goal: Option<Goal>,
        endpoint: &mut Endpoint,
    ) -> Option<Instant> {
        self.update_refused_attempts(now, goal, endpoint);
        self.close_useless_attempts(now, goal, endpoint);
        let goal = goal?;
        let missing_count = self.get_missing_count(goal);
        if missing_count == 0 {
            return None;
        }
        if let Some(index) = self.find_best_answer(now, endpoint) {
            let window_end = self.get_window_end(now, &self.search.attempts[index], goal, endpoint);
            if now < window_end {
                return Some(window_end);
            }
            return Some(self.advance_answer(now, index, goal, endpoint));
        }
        if now >= self.search.next_round {
            self.start_round(now, goal, missing_count, endpoint);
        }
        Some(self.search.next_round.max(now + ANSWER_WINDOW))
    }

    /// Returns until when a better answer than `best_answer` is awaited.
    fn get_window_end(&self, now: Instant, best_answer: &Attempt, goal: Goal, endpoint: &Endpoint) -> Instant {
        let answer_times = || self.search.attempts.iter().map(|attempt| attempt.answered_at);
        if answer_times().all(|time| time.is_some()) {
            return now;
        }
        let is_full = endpoint.get_status(best_answer.link).is_some_and(|status| status.peer_load >= FULL_LOAD);
        let is_pending_neighbor = |attempt: &Attempt| {
            !self.is_remote(attempt.rank)
                && attempt.answered_at.is_none()
                && self.candidates.has_responded_with(&attempt.contact, Response::Greeting)
        };
        let awaits_neighbor = self.is_remote(best_answer.rank)
            && self.is_polling(now, goal)
            && self.search.attempts.iter().any(is_pending_neighbor);
        let is_poor = best_answer.greeting.supply != Supply::Complete
            || awaits_neighbor
            || self.candidates.is_distrusted(now, &best_answer.contact)
            || (is_full && !self.policy.prefers_earlier);
        answer_times().flatten().min().unwrap_or(now) + if is_poor { POOR_ANSWER_WINDOW } else { ANSWER_WINDOW }
    }

    fn update_refused_attempts(&mut self, now: Instant, goal: Option<Goal>, endpoint: &mut Endpoint) {
        self.search.close_refused_attempts(if goal.is_some() { now } else { Instant::MAX }, endpoint);
        let is_refused = |attempt: &Attempt| endpoint.get_handshake_refusal(attempt.link).is_some();
        while let Some(index) = self.search.attempts.iter().position(is_refused) {
            let attempt = self.search.attempts.remove(index);
            let hint = endpoint.get_handshake_refusal(attempt.link).unwrap_or_default();
            self.candidates.record_retry_after(now, &attempt.contact, hint.retry_after_ms);
            self.candidates.record_response(&attempt.contact, Response::Overload);
            match goal {
                Some(Goal::Comparison(_)) => self.comparison_backoff.start_pause(now, Duration::ZERO),
                _ => self.candidates.record_failure(now, &attempt.contact, Penalty::Light),
            }
            if goal == Some(Goal::Replacement)
                && let Some(steering) = hint.steering
            {
                self.candidates.record_steering_hint(&attempt.contact, steering);
            } else if self.links.iter().all(|link| link.contact.key != attempt.contact.key) {
                self.candidates.rotate_relay(&attempt.contact);
            }
            self.record_full_relay(now);
            self.search.refused_attempts.push((attempt, now + REFUSED_ATTEMPT_LIFETIME));
        }
    }

    fn close_useless_attempts(&mut self, now: Instant, goal: Option<Goal>, endpoint: &mut Endpoint) {
        for index in (0..self.search.attempts.len()).rev() {
            let attempt = &self.search.attempts[index];
            let is_duplicate = self.has_link_to(now, &attempt.contact);
            let Some(goal) = goal.filter(|goal| goal.accepts_rank(attempt.rank) && !is_duplicate) else {
                endpoint.close(self.search.attempts.remove(index).link);
                continue;
            };
            let is_slow = self.is_slow_remote_attempt(now, attempt);
            let has_remote_stall = self.has_remote_stall(now, attempt);
            let is_expired = self.is_congested_attempt(now, attempt)
                || now >= attempt.answered_at.unwrap_or(attempt.started_at) + ATTEMPT_TIMEOUT;
            let is_unsuitable = attempt.answered_at.is_some() && !self.is_suitable(attempt, goal, endpoint);
            // A relay that is of no use for an optional move may be so a moment later.
            let is_optional = matches!(goal, Goal::Comparison(_) | Goal::Redirect(_));
            if (is_unsuitable && !is_optional) || (is_expired && attempt.answered_at.is_none()) {
                self.candidates.record_failure(now, &attempt.contact, Penalty::Light);
            }
            if is_expired && attempt.answered_at.is_none() {
                let is_busy = endpoint.is_responder_busy(attempt.link);
                let response = if is_busy { Response::Overload } else { Response::Absence };
                self.candidates.record_response(&attempt.contact, response);
            }
            // A relay whose viewers are congested too shares the bottleneck, and even handshakes add to it.
            let is_loaded = endpoint.get_status(attempt.link).is_some_and(|status| status.peer_load >= HIGH_LOAD);
            if is_unsuitable && is_loaded && matches!(goal, Goal::Comparison(_)) {
                self.comparison_backoff.start_pause(now, Duration::ZERO);
            }
            if now >= attempt.started_at + ATTEMPT_TIMEOUT && endpoint.is_responder_busy(attempt.link) {
                self.record_full_relay(now);
            }
            if is_unsuitable || is_expired {
                let attempt = self.search.attempts.remove(index);
                endpoint.close(attempt.link);
                self.rotate_absent_relay(&attempt.contact);
            }
            if has_remote_stall {
                self.remote_backoff.reset(Duration::ZERO);
            }
            if is_slow && self.remote_backoff.is_due(now) {
                self.remote_backoff.start_pause(now, Duration::ZERO);
            }
        }
    }

    /// Exchanges the relay of `contact` for a reserve, if neither it nor any other relay answers.
    fn rotate_absent_relay(&mut self, contact: &Contact) {
        if self.candidates.has_responded_with(contact, Response::Absence)
            && self.links.iter().all(|link| link.monitor.is_silent() && link.contact.key != contact.key)
            && self.search.attempts.iter().all(|attempt| attempt.contact.key != contact.key)
        {
            self.candidates.rotate_relay(contact);
        }
    }

    /// Returns whether the answered `attempt` may meet `goal`, judged by its handshake alone.
    fn is_suitable(&self, attempt: &Attempt, goal: Goal, endpoint: &Endpoint) -> bool {
        let Some(status) = endpoint.get_status(attempt.link) else { return false };
        match goal {
            Goal::Replacement if self.unfinished_incarnation.is_some_and(|own| attempt.greeting.offers_end(own)) => {
                true
            }
            Goal::Replacement => {
                let is_usable = |link: &ActiveLink| !link.monitor.is_silent() && link.departure.is_none();
                let is_return = !self.is_remote(attempt.rank) && !self.has_local_link();
                attempt.greeting.supply != Supply::Stalled || is_return || !self.links.iter().any(is_usable)
            }
            Goal::Spare => true,
            _ if attempt.greeting.supply != Supply::Complete => false,
            Goal::Comparison(link) => self.find_link(link).is_some_and(|link| match link.monitor.suspicion() {
                Some((FailoverReason::Delay, _)) => link.monitor.is_slower_than(status.rtt),
                _ if link.monitor.is_path_overloaded() && !self.policy.prefers_earlier => status.peer_load < HIGH_LOAD,
                _ => status.peer_load < FULL_LOAD,
            }),
            Goal::Redirect(redirect) => attempt.contact.key == redirect.target && status.peer_load < redirect.max_load,
            Goal::Preference { .. } => self.policy.prefers_earlier || status.peer_load < HIGH_LOAD,
        }
    }

    /// Returns a relay whose path is degraded, which the relays of its zone share.
    pub(super) fn find_bad_path(&self) -> Option<Contact> {
        self.selected_links()
            .find(|link| link.monitor.has_bad_path())
            .map(|link| link.contact)
            .or(self.search.narrow_neighbor)
    }

    /// Returns whether a trial for `goal` would be compared with a degraded link.
    fn is_comparing(&self, goal: Goal) -> bool {
        matches!(goal, Goal::Comparison(_) | Goal::Redirect(_))
            && self.selected_links().any(|link| link.monitor.is_degraded())
    }

    /// Returns the bytes per second that a train must show before `attempt` is activated for `goal`.
    fn get_required_rate(&self, attempt: &Attempt, goal: Goal, endpoint: &Endpoint) -> Option<f64> {
        if self.is_comparing(goal) {
            // The loss may be that of the client's own network, where the trial would have to repair it too.
            let status = self.selected_links().find_map(|link| endpoint.get_status(link.id));
            let loss = status.map_or(0.0, |status| status.receive_loss.min(MAX_REPAIRED_LOSS));
            return self.trial_rate.map(|rate| rate / (1.0 - loss));
        }
        let is_return = matches!(goal, Goal::Preference { .. }) && self.candidates.has_served_badly(&attempt.contact);
        is_return.then_some(MIN_RETURN_RATE)
    }

    /// Activates the answered attempt at `index`, after a train if `goal` requires one. Returns when it must run again.
    fn advance_answer(&mut self, now: Instant, index: usize, goal: Goal, endpoint: &mut Endpoint) -> Instant {
        if goal == Goal::Spare {
            let attempt = self.search.attempts.remove(index);
            endpoint.send(attempt.link, &Message::KeepOpen);
            endpoint.set_ping_delay(attempt.link, SPARE_PING_DELAY);
            self.search.spare = Some(attempt);
            return now;
        }
        let Some(rate) = self.get_required_rate(&self.search.attempts[index], goal, endpoint) else {
            self.activate_attempt(now, index, goal, endpoint);
            return now;
        };
        let attempt = &mut self.search.attempts[index];
        let Some(meter) = &attempt.train else {
            let rtt = endpoint.get_status(attempt.link).map_or(Duration::ZERO, |status| status.rtt);
            attempt.train = Some(TrainMeter::new(now + rtt + TRAIN_TIMEOUT));
            endpoint.send(attempt.link, &Message::TrainRequest);
            for attempt in self.search.attempts.extract_if(.., |attempt| attempt.train.is_none()) {
                endpoint.close(attempt.link);
            }
            return now;
        };
        let end_time = meter.get_end_time(rate);
        if now < end_time {
            return end_time;
        }
        if meter.permits_rate(rate) {
            endpoint.set_uncongested(attempt.link);
            self.activate_attempt(now, index, goal, endpoint);
            return now;
        }
        // A train that is lost entirely shows nothing.
        let min_pause = if meter.has_started() { NARROW_LINK_PAUSE } else { Duration::ZERO };
        let attempt = self.search.attempts.remove(index);
        if self.is_comparing(goal) && !self.record_narrow_neighbor(now, attempt.contact) {
            self.comparison_backoff.start_pause(now, min_pause);
            // Only the next train shows that the own link has recovered, and it costs far less than a trial.
            self.comparison_backoff.limit_pause(OWN_LINK_PAUSE);
        }
        self.candidates.record_failure(now, &attempt.contact, Penalty::Light);
        endpoint.close(attempt.link);
        now
    }

    /// Of the answers with the best rank, half of the clients take the least loaded and the others a random one.
    /// So a relay that understates its load gets at most twice its share of the joiners.
    fn find_best_answer(&self, now: Instant, endpoint: &Endpoint) -> Option<usize> {
        let get_random_byte = |attempt: &Attempt, index: usize| {
            endpoint.get_channel_binding(attempt.link).map_or(0, |channel_binding| channel_binding[index])
        };
        let answers = || self.search.attempts.iter().enumerate().filter(|(_, attempt)| attempt.answered_at.is_some());
        let compares_loads = self.is_departing() || get_random_byte(answers().next()?.1, 1) % 2 == 0;
        let get_order = |attempt: &Attempt| {
            let load = endpoint
                .get_status(attempt.link)
                .filter(|_| !self.policy.prefers_earlier)
                .map_or(0, |status| status.peer_load);
            let random_byte = get_random_byte(attempt, 2);
            let compared_load = if compares_loads { load } else { load.max(HIGH_LOAD) };
            let dithered_load = f64::from(compared_load) * (1.0 + LOAD_DITHER * f64::from(random_byte) / 256.0);
            let is_distrusted = self.candidates.is_distrusted(now, &attempt.contact);
            let shares_fault = self.candidates.shares_fault(&attempt.contact, self.find_bad_path());
            let is_full = load >= FULL_LOAD;
            (
                is_distrusted,
                attempt.greeting.supply,
                shares_fault,
                attempt.rank,
                is_full,
                dithered_load as u64,
                random_byte,
            )
        };
        answers().min_by_key(|(_, attempt)| get_order(attempt)).map(|(index, _)| index)
    }

    fn activate_attempt(&mut self, now: Instant, index: usize, goal: Goal, endpoint: &mut Endpoint) {
        let Attempt { link: id, contact, rank, greeting, .. } = self.search.attempts.remove(index);
        let Some(status) = endpoint.get_status(id) else { return };
        endpoint.set_ping_delay(id, SLOW_PING_DELAY);
        let monitor = LinkMonitor::new(now, self.policy.stall_timeout, status.into());
        self.links.push(ActiveLink {
            id,
            contact,
            rank,
            state: LinkState::Trial,
            monitor,
            is_comparison: self.is_comparing(goal),
            departure: None,
            header: greeting.header,
        });
        if let Some(spare) = self.search.spare.take_if(|spare| spare.contact.key == contact.key) {
            endpoint.close(spare.link);
        }
        tracing::debug!(link = ?id, relay = %contact.address, rank, rtt = ?status.rtt, "a trial started");
        self.events.push_back(SelectorEvent::Activated(id));
        self.fill_vacancies();

        let is_closable = |link: &&ActiveLink| link.needs_replacement() && self.pinned != Some(link.id);
        let oldest_failed = self.trial_links().find(is_closable).and_then(|link| self.find_index(link.id));
        if let Some(index) = oldest_failed.filter(|_| self.trial_links().count() > MAX_TRIAL_COUNT) {
            self.candidates.record_failure(now, &self.links[index].contact, Penalty::Light);
            self.close_link(index, endpoint);
        }
    }
}
