//! The rounds of handshakes of a search: when they start, how large they are, and which relays they try.
//!
//! A zone's viewers may share one link to all other zones, which the stream of their own relays needs too. A few of
//! them fill it, the local relays then stall, and the others follow. So a viewer tries remote relays only after the
//! local ones have had their time, and less and less often while that path is slow.

use std::time::Duration;

use blindrelay_proto::timeouts::{MAX_RESUME_DURATION, MAX_SEND_INTERVAL, TRIAL_DURATION, VIEWER_STALL_TIMEOUT};
use blindrelay_proto::{Contact, Instant};
use blindrelay_transport::{Endpoint, RateLimit, RetryPolicy};

use super::answers::{Attempt, AttemptState, ROUND_INTERVAL};
use super::candidates::{Entry, Response};
use super::spare::HANDSHAKE_DELAY;
use super::{ActiveLink, Goal, RelaySelector, SelectorRole};
use crate::message::GreetingRequest;

pub(super) const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(8);
/// The time that the rounds before the first poll of another zone take. No greeting delays a round longer.
const MAX_POLL_DELAY: Duration = ROUND_INTERVAL.saturating_mul(9);
/// The viewers of a crowded relay start a search this much later. Otherwise their handshakes would fill the relays' CPUs
/// just when a standby publisher takes over. The second round is not delayed.
pub(super) const CROWD_DELAY: Duration = ROUND_INTERVAL.saturating_mul(4);
/// The retry budget, in handshakes per second. Twice as many may start at once.
const MAX_ATTEMPT_RATE: f64 = 8.0;
/// A search that has started this many handshakes gives every second one to other zones, and repeats them sparingly.
const BURST_COUNT: usize = 12;

#[derive(Default)]
pub(super) struct Search {
    pub goal: Option<Goal>,
    /// When `goal` was set, and the rounds and handshakes since then.
    start: Instant,
    pub round_count: usize,
    attempt_count: usize,
    pub next_round: Instant,
    /// When a relay last answered a handshake.
    pub last_answer: Instant,
    /// The start of the latest handshake that a remote relay answered in time.
    pub last_remote_success: Instant,
    /// Whether a stalled relay has asked for fewer handshakes than the rounds start.
    is_throttled: bool,
    budget: RateLimit,
}

impl Search {
    pub fn restart(&mut self, now: Instant, goal: Option<Goal>) {
        (self.goal, self.start, self.next_round, self.round_count, self.attempt_count) = (goal, now, now, 0, 0);
        self.is_throttled = false;
    }

    /// Follows the `poll_interval` in the answer to a handshake of `started_at`. The next round asks another zone, which
    /// costs a browser a TLS handshake, so it waits as long as P5 allows.
    pub fn apply_poll_interval(&mut self, started_at: Instant, poll_interval: Duration) {
        if poll_interval > ROUND_INTERVAL * 3 {
            self.next_round = self.next_round.max(started_at + MAX_POLL_DELAY);
            self.is_throttled = true;
        }
    }
}

impl RelaySelector {
    /// Returns whether a viewer's relay is about to leave. Its whole audience then moves, with time to compare.
    pub(super) fn is_departing(&self) -> bool {
        self.is_viewer() && self.selected_links().any(|link| link.departure.is_some() && link.monitor.failure.is_none())
    }

    /// Returns whether a link to the relay of `contact` exists that a second one could not improve on. A relay that
    /// restarted, or that withheld one message, serves a new link although the old one is useless. A link to an
    /// address that is no longer listed does not count.
    pub(super) fn has_link_to(&self, now: Instant, contact: &Contact) -> bool {
        let has_alternative = self.candidates.relay_count > self.link_count;
        let is_listed = |link: &&ActiveLink| self.candidates.find_entry(&link.candidate.contact).is_some();
        self.links.iter().filter(|link| link.key() == contact.key).filter(is_listed).any(|link| {
            let prefers_others = has_alternative && !link.monitor.is_silent();
            let timeout = if prefers_others { TRIAL_DURATION * 2 } else { TRIAL_DURATION / 2 };
            link.monitor.failure.is_none_or(|(_, since)| now < since + timeout)
        })
    }

    /// Returns whether `attempt` has had the time that a relay needs unless it is dead or its path is congested.
    pub(super) fn is_overdue(&self, now: Instant, attempt: &Attempt) -> bool {
        attempt.answered_at.unwrap_or(now) >= attempt.started_at + ROUND_INTERVAL * 3 + self.get_base_rtt()
    }

    pub(super) fn get_base_rtt(&self) -> Duration {
        self.links.iter().map(|link| link.monitor.status.base_rtt).min().unwrap_or_default()
    }

    /// Returns how many handshakes with remote relays may be open. More of them only pass dead relays sooner. They would
    /// fill a path that is known to work, and a whole zone's TLS handshakes would fill any path.
    fn get_remote_attempt_limit(&self, now: Instant) -> usize {
        match self.has_costly_handshakes || self.links.iter().any(|link| link.rank > 0) {
            true if now >= self.search.start + MAX_RESUME_DURATION => 1,
            true => self.role.get_race_count(),
            false => usize::MAX,
        }
    }

    /// Returns whether a round may try a remote relay.
    fn may_leave_zone(&self, now: Instant, endpoint: &Endpoint) -> bool {
        // A local relay that is busy with the handshakes of a crowd gets more time.
        let is_awaited = |attempt: &Attempt| {
            let is_busy = endpoint.is_responder_busy(attempt.link) && now < attempt.started_at + TRIAL_DURATION * 2;
            // One that has already failed in this search has had its time.
            let is_new = self.links.iter().all(|link| link.key() != attempt.candidate.contact.key)
                && self.candidates.get_history(&attempt.candidate.contact).last_failure <= self.search.start;
            attempt.rank == 0
                && (is_busy || (is_new && !self.is_overdue(now, attempt) && self.search.attempt_count < BURST_COUNT))
        };
        let remote_count = self.open_attempts().filter(|attempt| attempt.rank > 0).count();
        // Until the path has seemed congested, the likelier cause of a missing answer is that relay.
        let is_urgent = matches!(self.search.goal, Some(Goal::Replacement | Goal::Comparison));
        let race_count = 1 + usize::from(is_urgent && !self.remote_backoff.has_paused());
        let is_path_free = self.remote_backoff.is_due(now) && remote_count < race_count;
        remote_count < self.get_remote_attempt_limit(now)
            && (self.redirect.is_some() || !self.selected_links().any(|link| link.rank == 0 && link.is_sound()))
            && !self.open_attempts().any(is_awaited)
            && (is_path_free || !self.has_local_link())
    }

    /// Returns the best candidate for `goal` of those that satisfy `is_eligible`.
    fn find_candidate(
        &self,
        now: Instant,
        goal: Goal,
        endpoint: &Endpoint,
        is_eligible: impl Fn(&Entry) -> bool,
    ) -> Option<Entry> {
        let entries = &self.candidates.entries;
        let suspects = Vec::from_iter(entries.iter().filter(|entry| entry.history.is_suspect(now)));
        let (may_leave_zone, has_working_link) = (self.may_leave_zone(now, endpoint), self.has_working_link());
        let has_sound_link = self.links.iter().any(ActiveLink::is_sound);
        let is_allowed = |entry: &&Entry| {
            let Entry { candidate, rank, history } = entry;
            let is_target = match goal {
                Goal::Redirect { target, .. } => target == candidate.contact.key && !history.is_suspect(now),
                // A zone's relays share their network.
                Goal::Preference { .. } if self.is_viewer() => {
                    !suspects.iter().any(|it| it.candidate.is_colocated(candidate))
                }
                Goal::Preference { .. } => !history.is_suspect(now),
                Goal::Spare => self.is_spare_candidate(now, entry),
                _ => true,
            };
            // If the last working relay is about to leave or serves badly, an absent one may have restarted.
            let is_urgent = !has_working_link || (!has_sound_link && history.last_response == Response::Absence);
            goal.accepts_rank(*rank)
                && is_target
                && now >= history.retry_after_end
                && (history.has_hint || (now >= self.refusals.next_attempt && history.is_due(now, is_urgent)))
                && (!self.is_remote(*rank) || may_leave_zone)
                && self.open_attempts().all(|attempt| {
                    attempt.candidate.contact != candidate.contact
                        || (matches!(attempt.state, AttemptState::AwaitedSpare)
                            && now >= attempt.started_at + HANDSHAKE_DELAY)
                })
                && !self.has_link_to(now, &candidate.contact)
        };
        // Neither a large zone nor relays that the client cannot reach may take all attempts of a long search.
        let is_diverted = self.search.attempt_count >= BURST_COUNT && self.search.attempt_count % 2 == 1;
        let has_refusals = self.refusals.unserved.is_some();
        let get_score = |Entry { candidate, rank, history }: &&Entry| {
            let is_diversion =
                if has_refusals { history.last_response == Response::Overload } else { self.is_remote(*rank) };
            let penalized_since = Some(history.last_failure).filter(|_| !history.is_due(now, false));
            let recent_attempt = history.last_attempt.filter(|time| *time >= self.search.start);
            let is_passed_over = is_diverted && !is_diversion;
            (
                !history.has_hint,
                penalized_since,
                is_passed_over,
                recent_attempt,
                self.shares_fault(candidate),
                *rank,
                history.last_attempt,
            )
        };
        entries.iter().filter(|entry| is_eligible(entry)).filter(is_allowed).min_by_key(get_score).copied()
    }

    /// Starts a handshake with the candidate of `entry`, unless the retry budget is used up. Returns whether it has.
    fn start_attempt(&mut self, now: Instant, entry: Option<Entry>, is_poll: bool, endpoint: &mut Endpoint) -> bool {
        let Some(Entry { candidate, rank, .. }) = entry.filter(|_| self.search.budget.get_usage(now) < 1.0) else {
            return false;
        };
        let has_token = self.search.budget.consume_token(now, MAX_ATTEMPT_RATE);
        debug_assert!(has_token);
        let request = self.stream.map(|stream| GreetingRequest { stream, distributor: self.distributor }.encode());
        let link =
            endpoint.connect_with_request(now, candidate.contact, candidate.steering, &request.unwrap_or_default());
        // After an outage of some seconds, only the longest regular interval still meets P5's bound.
        let is_cut_off = self.links.iter().all(|link| link.monitor.is_silent())
            && now >= self.search.start.max(self.search.last_answer) + MAX_RESUME_DURATION * 2;
        let retry_policy = if self.refusals.is_waiting(now, self.candidates.relay_count) {
            self.refusals.schedule_attempt(now, link, self.candidates.relay_count);
            RetryPolicy::Minimal
        } else if is_poll || self.refusals.has_recent_refusal(now) || self.count_open_attempts() >= BURST_COUNT {
            RetryPolicy::SingleCopy
        } else if is_cut_off && self.is_viewer() {
            RetryPolicy::LongInterval
        } else {
            RetryPolicy::Regular
        };
        endpoint.configure_handshake(link, retry_policy, self.is_remote(rank));
        // A spare link is not urgent, so it gets no priority at a busy relay, and leaves the order of later searches alone.
        let is_spare = self.search.goal == Some(Goal::Spare);
        if let Some(token) = self.resumption_tokens.get_token(candidate.contact.key).filter(|_| !is_spare) {
            endpoint.set_resumption_token(link, token);
        }
        self.candidates.update_entry(&candidate.contact, |Entry { history, .. }| {
            history.last_attempt = history.last_attempt.filter(|_| is_spare).or(Some(now));
            history.has_followed_hint = std::mem::take(&mut history.has_hint);
        });
        self.search.attempt_count += 1;
        // A dead zone must not delay the viewer twice.
        let started_at = self.find_spare_wait_start(&candidate.contact).unwrap_or(now);
        self.attempts.push(Attempt::new(started_at, link, candidate, rank));
        true
    }

    /// Asks whether other relays have the stream, which the viewer's relay lacks. Most stalls are the publisher's, and then
    /// the whole audience asks. But the relay's zone or all other zones may be cut off, so a poll asks one of each.
    fn start_poll(&mut self, now: Instant, endpoint: &mut Endpoint) {
        let Some(own) = self.selected_links().next().map(|link| link.candidate) else { return };
        let is_responsive = |entry: &Entry| {
            entry.history.last_response == Response::Greeting && entry.candidate.contact.key != own.contact.key
        };
        let find =
            |is_eligible: &dyn Fn(&Entry) -> bool| self.find_candidate(now, Goal::Replacement, endpoint, is_eligible);
        let [far, near] =
            [false, true].map(|is_near| find(&|it| is_responsive(it) && (it.candidate.zone == own.zone) == is_near));
        for entry in [far, near] {
            self.start_attempt(now, entry, true, endpoint);
        }
        // A relay that was silent or full, and the own one, are asked again after their backoff, or if no other is.
        let mut has_asked = far.or(near).is_some();
        for is_own in [false, true] {
            let is_retried = |it: &Entry| {
                !is_responsive(it)
                    && (it.candidate.contact.key == own.contact.key) == is_own
                    && (!has_asked || it.history.is_due(now, false))
            };
            has_asked |= self.start_attempt(
                now,
                self.find_candidate(now, Goal::Replacement, endpoint, is_retried),
                true,
                endpoint,
            );
        }
    }

    pub(super) fn start_round(&mut self, now: Instant, goal: Goal, missing_count: usize, endpoint: &mut Endpoint) {
        let is_stalled = goal == Goal::Replacement && self.selected_links().any(|link| link.monitor.is_stalled());
        let is_interrupted =
            is_stalled && self.is_viewer() && self.selected_links().any(|link| link.monitor.is_proven());
        let min_interval = match self.is_viewer() {
            true if is_interrupted || goal == Goal::Comparison => ROUND_INTERVAL * 3,
            true => ROUND_INTERVAL,
            false => ROUND_INTERVAL * 2,
        };
        let max_interval = match goal {
            Goal::Comparison => MAX_ROUND_INTERVAL,
            // A viewer must play within P5's bound of the stream's start, after the polled relay has got it and three round trips.
            _ if is_stalled && self.is_viewer() => {
                (MAX_RESUME_DURATION - VIEWER_STALL_TIMEOUT).saturating_sub(self.get_base_rtt() * 3).max(TRIAL_DURATION)
            }
            _ if is_stalled => TRIAL_DURATION,
            _ => Duration::ZERO,
        };
        // The longer the other relays have been no better, the likelier the cause is the stream's source.
        let interval = ((now - self.search.start) / 2).min(max_interval);
        let rtt = self.links.iter().map(|link| link.monitor.status.rtt).min().unwrap_or_default();
        self.search.next_round = now + interval.max(min_interval).max(rtt.min(MAX_SEND_INTERVAL * 2) * 5 / 4);
        self.search.round_count += 1;
        if is_interrupted && self.search.round_count == 1 {
            endpoint.counters_mut().increment("stall_search");
        }

        let (race_count, open_count) = (self.role.get_race_count(), self.count_open_attempts());
        let overdue_count = self.open_attempts().filter(|attempt| self.is_overdue(now, attempt)).count();
        let is_poll_due = self.search.is_throttled || self.search.round_count > if is_interrupted { 3 } else { 4 };
        let round_size = match goal {
            Goal::Preference { .. } | Goal::Redirect { .. } => 1,
            Goal::Spare => usize::from(open_count == 0),
            Goal::Comparison if self.is_viewer() => usize::from(open_count < race_count),
            Goal::Comparison => race_count,
            _ if is_stalled && self.is_viewer() && is_poll_due => return self.start_poll(now, endpoint),
            _ if is_interrupted => self.search.round_count.div_ceil(2),
            // More answers find a relay that has just restarted.
            _ if self.is_departing() => race_count * 2,
            // The whole audience waits for the publisher, so each overdue handshake adds one.
            _ if self.role == SelectorRole::Publisher && self.links.iter().all(|link| link.monitor.is_silent()) => {
                missing_count.max(overdue_count)
            }
            _ => missing_count.max(race_count),
        };
        // Beyond a burst of unanswered handshakes, each remaining candidate is tried once, unless relays are merely busy.
        let is_busy = self.open_attempts().any(|attempt| endpoint.is_responder_busy(attempt.link));
        let may_exceed_burst = goal == Goal::Replacement && overdue_count >= BURST_COUNT && !is_busy;
        for _ in 0..round_size {
            let is_within_burst = self.count_open_attempts() < BURST_COUNT;
            let is_eligible = |entry: &Entry| {
                is_within_burst || (may_exceed_burst && entry.history.last_attempt < Some(self.search.start))
            };
            if !self.start_attempt(now, self.find_candidate(now, goal, endpoint, is_eligible), false, endpoint) {
                return;
            }
        }
    }
}
