//! The search for another relay: when to look, which handshakes to start, and which answer to activate.

use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::timeouts::{BUNDLE_INTERVAL, MAX_SEND_INTERVAL, TRIAL_DURATION, VIEWER_STALL_TIMEOUT};
use blindrelay_proto::{Contact, ExchangeKey, Instant, codec};
use blindrelay_transport::{Endpoint, LinkId, RateLimit};

use super::candidates::{CandidateList, Penalty};
use super::{ActiveLink, LinkState, RelaySelector, SelectorEvent};
use crate::link_monitor::{FailoverReason, LinkMonitor};
use crate::message::{FULL_LOAD, Greeting, HIGH_LOAD, Message, MessageEndpoint, Supply};
use crate::train::TrainMeter;

/// The least time between two rounds of handshakes. Ranked candidates get twice as long, because each one that is
/// tried learns the client's address.
const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// While a relay answers but does not deliver, the rounds are this share of the fault's duration apart.
const STALLED_ROUND_DIVISOR: u32 = 8;
/// The limit for viewers. Others are few, and wait at most `TRIAL_DURATION`.
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(8);
/// The retry budget, in handshakes per second. Twice as many may start at once.
const MAX_ATTEMPT_RATE: f64 = 8.0;
const MAX_ATTEMPT_COUNT: usize = 12;
/// An attempt that is unanswered, or unused, for this long is closed.
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(2500);
/// After the first answer of a round, the others are awaited this long to compare their loads.
const ANSWER_WINDOW: Duration = Duration::from_millis(25);
/// They are awaited this long if the best answer so far comes from a relay that is full, distrusted or lacks part of the stream.
const POOR_ANSWER_WINDOW: Duration = Duration::from_millis(300);
/// Each compared load is raised by a random share of up to this, so that a crowd spreads over similar relays.
const LOAD_DITHER: f64 = 0.25;
/// A departing relay's viewers compare this many others, so that they find one that has just restarted.
const DEPARTURE_RACE_COUNT: usize = 6;
/// The selector returns to a relay that has served badly only if a train shows this many bytes per second.
const MIN_RETURN_RATE: f64 = 125_000.0;
/// After a failure on a link with at least this round trip, two relays are tried at once, because each lost packet
/// costs a fifth of P5's bound.
const HEDGING_RTT: Duration = Duration::from_millis(400);
/// No trial shows whether a relay will withhold the next key or reply. So a receiver of a stream does not move
/// voluntarily to a relay that has served it badly within this time.
const SUSPECT_DURATION: Duration = Duration::from_secs(120);
/// A trial's rate includes the repair of at most this share of lost packets.
const MAX_REPAIRED_LOSS: f64 = 0.3;
const TRAIN_TIMEOUT: Duration = Duration::from_millis(400);
const MAX_TRIAL_COUNT: usize = 3;
/// A viewer compares a degraded link with another once the suspicion is this old, which a single defect never is.
/// Publishers and relays take half as long, so that a fault is repaired next to its cause.
const COMPARISON_DELAY: Duration = VIEWER_STALL_TIMEOUT.saturating_add(BUNDLE_INTERVAL);
/// A relay that reports a fault of its source gets this time to find another.
const SOURCE_REPAIR_DURATION: Duration = TRIAL_DURATION;
/// The pause after a comparison. It grows by `PAUSE_FACTOR` while the suspicion returns within `QUIET_DURATION`.
const MIN_PAUSE: Duration = Duration::from_secs(2);
const MAX_PAUSE: Duration = Duration::from_secs(120);
const PAUSE_FACTOR: u32 = 3;
const QUIET_DURATION: Duration = Duration::from_secs(10);
/// A comparison or a redirect ends after this long without a trial.
const SEARCH_TIMEOUT: Duration = TRIAL_DURATION;

/// What the selector looks for.
#[derive(Clone, Copy)]
pub(super) struct Goal {
    purpose: Purpose,
    /// How many more links it needs.
    link_count: usize,
    /// Only a candidate with a lower rank is of use.
    pub rank_limit: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    /// A selected link is missing, has failed or must be left.
    Replacement,
    /// The selected link is degraded.
    Comparison(LinkId),
    /// The relay has asked for a move to `target`, if that is below `max_load`.
    Redirect { target: ExchangeKey, max_load: u32 },
    /// A better-ranked relay may be available.
    Preference,
}

impl Goal {
    pub fn is_urgent(self) -> bool {
        self.purpose == Purpose::Replacement
    }
}

/// A handshake, or a finished link that the owner does not use yet.
struct Attempt {
    link: LinkId,
    contact: Contact,
    rank: usize,
    started_at: Instant,
    answered_at: Option<Instant>,
    greeting: Greeting,
    /// The train that was requested, with the time until which it is awaited.
    train: Option<(TrainMeter, Instant)>,
}

/// A search that the selector started for a link that works.
struct OptionalSearch {
    link: LinkId,
    goal: Goal,
    deadline: Instant,
    /// A viewer's search gets only one round of handshakes.
    has_started: bool,
}

#[derive(Default)]
pub(super) struct Search {
    attempts: Vec<Attempt>,
    /// The start of the current search for a replacement.
    replacement_start: Option<Instant>,
    /// The rounds of handshakes since then.
    round_count: usize,
    optional: Option<OptionalSearch>,
    next_round: Instant,
    budget: RateLimit,
    next_comparison: Instant,
    comparison_pause: Duration,
    last_degradation: Instant,
    last_deferral: Instant,
}

impl Search {
    pub fn links(&self) -> impl Iterator<Item = LinkId> + '_ {
        self.attempts.iter().map(|attempt| attempt.link)
    }

    pub fn update_ranks(&mut self, candidates: &CandidateList) {
        for attempt in &mut self.attempts {
            attempt.rank = candidates.find_rank(&attempt.contact).unwrap_or(usize::MAX);
        }
    }

    pub fn handle_connection(&mut self, now: Instant, link: LinkId) {
        if let Some(attempt) = self.attempts.iter_mut().find(|attempt| attempt.link == link) {
            attempt.answered_at = Some(now);
        }
    }

    pub fn handle_datagram(&mut self, now: Instant, link: LinkId, payload: &[u8]) {
        match self.attempts.iter_mut().find(|attempt| attempt.link == link) {
            Some(Attempt { train: Some((meter, _)), .. }) => meter.record_datagram(now, payload),
            Some(attempt) => attempt.greeting = codec::decode(payload).unwrap_or_default(),
            None => {}
        }
    }

    pub fn handle_closure(&mut self, now: Instant, link: LinkId, candidates: &mut CandidateList) {
        for attempt in self.attempts.extract_if(.., |attempt| attempt.link == link) {
            candidates.record_failure(now, &attempt.contact, Penalty::Light);
        }
    }

    pub fn close_attempts(&mut self, endpoint: &mut Endpoint) {
        self.attempts.drain(..).for_each(|attempt| endpoint.close(attempt.link));
    }

    /// Makes the next round due.
    pub fn restart(&mut self, now: Instant) {
        self.next_round = now;
    }

    /// Postpones the first comparison of a degradation. A relay cannot do that again by repeating its report.
    pub fn defer_comparison(&mut self, now: Instant) {
        if now >= self.last_deferral + QUIET_DURATION {
            self.last_deferral = now;
            self.next_comparison = self.next_comparison.max(now + SOURCE_REPAIR_DURATION);
        }
    }

    pub fn start_redirect(&mut self, now: Instant, link: LinkId, target: ExchangeKey, max_load: u32) {
        let goal = Goal { purpose: Purpose::Redirect { target, max_load }, link_count: 1, rank_limit: usize::MAX };
        self.optional.get_or_insert(OptionalSearch { link, goal, deadline: now + SEARCH_TIMEOUT, has_started: false });
    }

    pub fn is_redirected(&self, link: LinkId) -> bool {
        (self.optional.as_ref())
            .is_some_and(|search| search.link == link && matches!(search.goal.purpose, Purpose::Redirect { .. }))
    }

    pub fn is_optional(&self) -> bool {
        self.optional.is_some()
    }

    pub fn is_comparing(&self) -> bool {
        self.optional.as_ref().is_some_and(|search| matches!(search.goal.purpose, Purpose::Comparison(_)))
    }

    /// Lengthens the next pause, because a trial that had room by its train was deficient too, as behind a policer.
    pub fn blame_own_link(&mut self) {
        if self.is_comparing() {
            self.comparison_pause = self.comparison_pause.max(MIN_PAUSE) * PAUSE_FACTOR;
        }
    }

    /// Ends the optional search. The pause follows a won comparison too, because the cause may be the own link.
    pub fn end_optional_search(&mut self, now: Instant) {
        if self.is_comparing() {
            self.comparison_pause = (self.comparison_pause * PAUSE_FACTOR).clamp(MIN_PAUSE, MAX_PAUSE);
            self.next_comparison = now + self.comparison_pause;
        }
        self.optional = None;
    }
}

impl RelaySelector {
    /// Returns what to look for, and starts and ends the optional search.
    pub(super) fn find_goal(&mut self, now: Instant) -> Option<Goal> {
        let usable_count = self.selected_links().filter(|link| !link.needs_replacement()).count();
        let link_count = self.policy.link_count.min(self.candidates.get_relay_count()).saturating_sub(usable_count);
        if link_count > 0 {
            if self.search.replacement_start.is_none() {
                self.search.replacement_start = Some(now);
                self.search.round_count = 0;
                self.search.restart(now);
            }
            return Some(Goal { purpose: Purpose::Replacement, link_count, rank_limit: usize::MAX });
        }
        if self.search.replacement_start.take().is_some() {
            self.search.restart(now);
        }
        self.update_optional_search(now);
        if let Some(search) = &self.search.optional {
            return Some(search.goal);
        }
        let rank_limit = self.selected_links().map(|link| link.rank).max()?;
        let best_limit = if self.policy.prefers_earlier { self.policy.link_count } else { 1 };
        (rank_limit >= best_limit).then_some(Goal { purpose: Purpose::Preference, link_count: 1, rank_limit })
    }

    fn update_optional_search(&mut self, now: Instant) {
        let degradation = self.selected_links().find_map(|link| Some((link.id, link.monitor.suspicion()?.1)));
        if let Some(search) = &self.search.optional {
            // A bad link delivers well for a moment now and then, so a running trial outlasts that.
            let is_relapse_possible =
                self.trial_links().next().is_some() && now < self.search.last_degradation + TRIAL_DURATION * 2;
            if self.search.is_comparing() && degradation.is_none() && !is_relapse_possible {
                self.search.end_optional_search(now);
            } else if now >= search.deadline
                && self.trial_links().next().is_none()
                && self.search.attempts.iter().all(|attempt| attempt.train.is_none())
            {
                // Handshakes alone cost little, and the other relays may recover before this one.
                let duration = degradation.map_or(Duration::ZERO, |(_, since)| now - since);
                let pause = (duration / STALLED_ROUND_DIVISOR).min(MAX_PAUSE);
                self.search.next_comparison = self.search.next_comparison.max(now + pause);
                self.search.optional = None;
            }
        }
        let Some((link, since)) = degradation else { return };
        if now >= self.search.last_degradation + QUIET_DURATION {
            self.search.comparison_pause = Duration::ZERO;
            self.search.next_comparison = self.search.next_comparison.min(now + SOURCE_REPAIR_DURATION);
        }
        self.search.last_degradation = now;
        let delay = if self.policy.prefers_earlier { COMPARISON_DELAY / 2 } else { COMPARISON_DELAY };
        if self.search.optional.is_none() && now >= self.search.next_comparison.max(since + delay) {
            let goal = Goal { purpose: Purpose::Comparison(link), link_count: 1, rank_limit: usize::MAX };
            self.search.optional =
                Some(OptionalSearch { link, goal, deadline: now + SEARCH_TIMEOUT, has_started: false });
        }
    }

    /// Activates the best answer or starts more handshakes. Returns when it must run again.
    pub(super) fn advance_search(
        &mut self,
        now: Instant,
        goal: Option<Goal>,
        endpoint: &mut Endpoint,
    ) -> Option<Instant> {
        self.close_useless_attempts(now, goal, endpoint);
        let goal = goal?;
        let is_promising = |link: &&ActiveLink| !link.needs_replacement() || !goal.is_urgent();
        let is_distant = |link: &ActiveLink| link.monitor.is_silent() && link.monitor.base_rtt() >= HEDGING_RTT;
        let is_hedged = !self.policy.prefers_earlier
            && self.selected_links().any(is_distant)
            && !self.trial_links().any(|link| link.monitor.is_proven());
        let missing_count =
            (goal.link_count + usize::from(is_hedged)).saturating_sub(self.trial_links().filter(is_promising).count());
        if missing_count == 0 {
            return None;
        }
        if let Some(first_answer) = self.search.attempts.iter().filter_map(|attempt| attempt.answered_at).min() {
            let is_complete = self.search.attempts.iter().all(|attempt| attempt.answered_at.is_some());
            let index = self.find_best_answer(now, endpoint)?;
            let best_answer = &self.search.attempts[index];
            let is_full = endpoint.get_status(best_answer.link).is_some_and(|status| status.peer_load >= FULL_LOAD);
            let is_poor = best_answer.greeting.supply == Supply::Incomplete
                || self.candidates.is_distrusted(now, &best_answer.contact)
                || (is_full && !self.policy.prefers_earlier);
            let window_end = first_answer + if is_poor { POOR_ANSWER_WINDOW } else { ANSWER_WINDOW };
            if !is_complete && now < window_end {
                return Some(window_end);
            }
            let min_rate = match goal.purpose {
                Purpose::Comparison(_) | Purpose::Redirect { .. } if self.is_comparing() => {
                    // The loss may be that of the client's own network, where the trial would have to repair it too.
                    let status = self.selected_links().find_map(|link| endpoint.get_status(link.id));
                    let loss = status.map_or(0.0, |status| status.receive_loss.min(MAX_REPAIRED_LOSS));
                    self.trial_rate.map(|rate| rate / (1.0 - loss))
                }
                Purpose::Preference => {
                    self.candidates.has_served_badly(&self.search.attempts[index].contact).then_some(MIN_RETURN_RATE)
                }
                _ => None,
            };
            if let Some(rate) = min_rate {
                return Some(self.advance_train(now, index, rate, endpoint));
            }
            self.activate_attempt(now, index, endpoint);
            return Some(now);
        }
        let is_due = match self.search.optional.as_mut().filter(|_| !goal.is_urgent() && !self.policy.prefers_earlier) {
            Some(search) => !std::mem::replace(&mut search.has_started, true),
            None => now >= self.search.next_round,
        };
        if is_due {
            self.start_round(now, goal, missing_count, endpoint);
        }
        find_earliest([Some(self.search.next_round), self.search.optional.as_ref().map(|search| search.deadline)])
            .map(|time| time.max(now + ANSWER_WINDOW))
    }

    fn close_useless_attempts(&mut self, now: Instant, goal: Option<Goal>, endpoint: &mut Endpoint) {
        for index in (0..self.search.attempts.len()).rev() {
            let attempt = &self.search.attempts[index];
            let is_duplicate = self.has_link_to(now, &attempt.contact);
            let Some(goal) = goal.filter(|goal| attempt.rank < goal.rank_limit && !is_duplicate) else {
                endpoint.close(self.search.attempts.remove(index).link);
                continue;
            };
            let is_expired = now >= attempt.answered_at.unwrap_or(attempt.started_at) + ATTEMPT_TIMEOUT;
            let is_unsuitable = attempt.answered_at.is_some() && !self.is_suitable(attempt, goal, endpoint);
            if is_unsuitable || (is_expired && attempt.answered_at.is_none()) {
                let is_optional = is_unsuitable && self.search.optional.is_some();
                self.candidates.record_failure(
                    now,
                    &attempt.contact,
                    if is_optional { Penalty::None } else { Penalty::Light },
                );
            }
            if is_unsuitable || is_expired {
                endpoint.close(self.search.attempts.remove(index).link);
            }
        }
    }

    /// Returns whether the answered `attempt` may meet `goal`, judged by its handshake alone.
    fn is_suitable(&self, attempt: &Attempt, goal: Goal, endpoint: &Endpoint) -> bool {
        let Some(status) = endpoint.get_status(attempt.link) else { return false };
        match goal.purpose {
            Purpose::Replacement => {
                let is_usable = |link: &ActiveLink| !link.monitor.is_silent() && link.departure.is_none();
                attempt.greeting.supply != Supply::Stalled || !self.links.iter().any(is_usable)
            }
            _ if attempt.greeting.supply != Supply::Complete => false,
            Purpose::Comparison(link) => self.find_link(link).is_some_and(|link| match link.monitor.suspicion() {
                Some((FailoverReason::Delay, _)) => link.monitor.is_slower_than(status.rtt),
                // A relay whose viewers are congested too shares the bottleneck, and a trial would add to it.
                _ if link.monitor.is_path_overloaded() && !self.policy.prefers_earlier => status.peer_load < HIGH_LOAD,
                _ => status.peer_load < FULL_LOAD,
            }),
            Purpose::Redirect { max_load, .. } => status.peer_load < max_load,
            Purpose::Preference => self.policy.prefers_earlier || status.peer_load < HIGH_LOAD,
        }
    }

    /// Measures the attempt at `index`, and activates it if it carries `rate`. Returns when it must run again.
    fn advance_train(&mut self, now: Instant, index: usize, rate: f64, endpoint: &mut Endpoint) -> Instant {
        let attempt = &mut self.search.attempts[index];
        let Some((meter, deadline)) = &attempt.train else {
            let rtt = endpoint.get_status(attempt.link).map_or(Duration::ZERO, |status| status.rtt);
            let deadline = now + rtt + TRAIN_TIMEOUT;
            attempt.train = Some((TrainMeter::default(), deadline));
            endpoint.send(attempt.link, &Message::TrainRequest);
            for attempt in self.search.attempts.extract_if(.., |attempt| attempt.train.is_none()) {
                endpoint.close(attempt.link);
            }
            return deadline;
        };
        if !meter.is_finished() && now < *deadline {
            return *deadline;
        }
        if meter.permits_rate(rate) {
            self.activate_attempt(now, index, endpoint);
        } else {
            let attempt = self.search.attempts.remove(index);
            self.candidates.record_failure(now, &attempt.contact, Penalty::Light);
            endpoint.close(attempt.link);
            self.search.end_optional_search(now);
        }
        now
    }

    /// Returns whether the selected relay is about to leave. Its whole audience then moves, with time to compare.
    fn is_departing(&self) -> bool {
        !self.policy.prefers_earlier && self.selected_links().any(|link| link.departure.is_some())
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
            (is_distrusted, load >= FULL_LOAD, attempt.greeting.supply, attempt.rank, dithered_load as u64, random_byte)
        };
        answers().min_by_key(|(_, attempt)| get_order(attempt)).map(|(index, _)| index)
    }

    fn activate_attempt(&mut self, now: Instant, index: usize, endpoint: &mut Endpoint) {
        let Attempt { link: id, contact, rank, greeting, .. } = self.search.attempts.remove(index);
        let Some(status) = endpoint.get_status(id) else { return };
        let monitor = LinkMonitor::new(now, self.policy.stall_timeout, status.into());
        self.links.push(ActiveLink {
            id,
            contact,
            rank,
            state: LinkState::Trial,
            monitor,
            departure: None,
            header: greeting.header,
        });
        self.events.push_back(SelectorEvent::Activated(id));
        self.fill_vacancies();

        let is_closable = |link: &&ActiveLink| link.needs_replacement() && self.pinned != Some(link.id);
        let oldest_failed = self.trial_links().find(is_closable).and_then(|link| self.find_index(link.id));
        if let Some(index) = oldest_failed.filter(|_| self.trial_links().count() > MAX_TRIAL_COUNT) {
            self.candidates.record_failure(now, &self.links[index].contact, Penalty::Light);
            self.close_link(index, endpoint);
        }
    }

    /// Returns the relays to which the selector does not move voluntarily.
    pub(super) fn list_suspects(&self, now: Instant) -> Vec<Contact> {
        if self.policy.stall_timeout.is_some() {
            self.candidates.list_suspects(now, SUSPECT_DURATION)
        } else {
            Vec::new()
        }
    }

    /// Returns whether a viewer's relay, which still answers, has stopped delivering.
    fn has_stream_stalled(&self) -> bool {
        let is_stalled = |link: &ActiveLink| {
            link.monitor.is_proven() && matches!(link.monitor.suspicion(), Some((FailoverReason::Stall, _)))
        };
        !self.policy.prefers_earlier && self.selected_links().any(is_stalled)
    }

    fn get_round_interval(&self, now: Instant) -> Duration {
        let base_interval = if self.has_stream_stalled() {
            ROUND_INTERVAL * 3
        } else if self.policy.prefers_earlier {
            ROUND_INTERVAL * 2
        } else {
            ROUND_INTERVAL
        };
        let rtt = self.links.iter().map(|link| link.monitor.rtt()).min().unwrap_or_default();
        let interval = base_interval.max(rtt.min(MAX_SEND_INTERVAL * 2) * 5 / 4);
        let is_stalled = |link: &ActiveLink| link.monitor.has_failed() && !link.monitor.is_silent();
        match self.search.replacement_start {
            // The stream's source is the likely cause, and then the whole audience searches.
            Some(start) if self.selected_links().any(is_stalled) => interval
                .max((now - start) / STALLED_ROUND_DIVISOR)
                .min(if self.policy.prefers_earlier { TRIAL_DURATION } else { MAX_ROUND_INTERVAL }),
            _ => interval,
        }
    }

    fn start_round(&mut self, now: Instant, goal: Goal, missing_count: usize, endpoint: &mut Endpoint) {
        self.search.round_count += 1;
        let is_first_round = goal.is_urgent() && self.search.round_count == 1;
        let has_working_link = self.links.iter().any(|link| !link.monitor.has_failed());
        let attempt_count = match goal.purpose {
            Purpose::Preference => 1,
            _ if self.is_departing() => DEPARTURE_RACE_COUNT,
            // Most stalls are the publisher's and end soon, so the audience starts with one handshake each.
            _ if self.has_stream_stalled() => self.policy.race_count.min(self.search.round_count),
            _ => self.policy.race_count.max(missing_count),
        };
        // A race against a remote relay could be won by that relay.
        let is_local = is_first_round && !self.policy.prefers_earlier;
        self.search.next_round = now + self.get_round_interval(now);
        let is_voluntary = matches!(goal.purpose, Purpose::Preference | Purpose::Redirect { .. });
        let suspects = if is_voluntary { self.list_suspects(now) } else { Vec::new() };
        let linked_keys: Vec<_> = self
            .links
            .iter()
            .filter(|link| self.has_link_to(now, &link.contact))
            .map(|link| link.contact.key)
            .collect();
        for attempt_index in 0..attempt_count {
            if self.search.attempts.len() >= MAX_ATTEMPT_COUNT || self.search.budget.get_usage(now) >= 1.0 {
                return;
            }
            let rank_limit = if is_local && attempt_index > 0 { 1 } else { goal.rank_limit };
            let is_allowed = |contact: &Contact, rank: usize| {
                rank < rank_limit
                    && !suspects.contains(contact)
                    && !matches!(goal.purpose, Purpose::Redirect { target, .. } if target != contact.key)
                    && self.search.attempts.iter().all(|attempt| attempt.contact != *contact)
                    && !linked_keys.contains(&contact.key)
            };
            let Some((candidate, rank)) = self.candidates.take_next(now, !has_working_link, is_allowed) else { return };
            let has_token = self.search.budget.consume_token(now, MAX_ATTEMPT_RATE);
            debug_assert!(has_token);
            let request = self.stream.as_ref().map_or(&[][..], |stream| &stream.0);
            let link = endpoint.connect_with_request(now, candidate.contact, candidate.steering, request);
            let attempt = Attempt {
                link,
                contact: candidate.contact,
                rank,
                started_at: now,
                answered_at: None,
                greeting: Greeting::default(),
                train: None,
            };
            self.search.attempts.push(attempt);
        }
    }
}
