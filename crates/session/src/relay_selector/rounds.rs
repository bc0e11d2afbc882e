//! The rounds of handshakes of a search: when they start, how large they are, and which relays they try.

use std::time::Duration;

use blindrelay_proto::timeouts::{MAX_RESUME_DURATION, MAX_SEND_INTERVAL, TRIAL_DURATION, VIEWER_STALL_TIMEOUT};
use blindrelay_proto::{Contact, Instant};
use blindrelay_transport::{Endpoint, RetryPolicy};

use super::candidates::{Candidate, Response};
use super::goal::Goal;
use super::{ActiveLink, RelaySelector};
use crate::link_monitor::FailoverReason;

/// The least time between two rounds of handshakes. Ranked candidates get twice as long, because each one that is
/// tried learns the client's address.
const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// While the selected relay answers, the rounds are this share of the search's duration apart.
const ROUND_DIVISOR: u32 = 8;
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(8);
/// A handshake and a join take this many round trips.
const JOIN_ROUND_TRIP_COUNT: u32 = 3;
/// The retry budget, in handshakes per second. Twice as many may start at once.
const MAX_ATTEMPT_RATE: f64 = 8.0;
const MAX_ATTEMPT_COUNT: usize = 12;
/// After this long without an answer, a viewer repeats its initiations only at the longest regular interval. A longer
/// one would miss P5's bound at the end of an outage.
const FAST_RETRY_DURATION: Duration = Duration::from_secs(6);
/// A departing relay's viewers compare this many others, so that they find one that has just restarted.
const DEPARTURE_RACE_COUNT: usize = 6;
/// No trial shows whether a relay will withhold the next key or reply. So a receiver of a stream does not move
/// voluntarily to a relay that has served it badly within this time.
const SUSPECT_DURATION: Duration = Duration::from_secs(120);

impl RelaySelector {
    /// Returns whether the selected relay is about to leave. Its whole audience then moves, with time to compare.
    pub(super) fn is_departing(&self) -> bool {
        !self.policy.prefers_earlier && self.selected_links().any(|link| link.departure.is_some())
    }

    /// Returns whether `goal` is a voluntary move, and the relay of `contact` is no target for it. A viewer does not
    /// return to its zone either while a relay there has served badly, because a zone's relays share their network.
    pub(super) fn is_avoided(&self, now: Instant, contact: &Contact, goal: Goal) -> bool {
        let mut suspects = self.candidates.iterate_suspects(now, SUSPECT_DURATION);
        match goal {
            Goal::Replacement | Goal::Comparison(_) | Goal::Spare => false,
            _ if self.policy.stall_timeout.is_none() => false,
            Goal::Redirect(redirect) => redirect.target != contact.key || suspects.any(|suspect| suspect == *contact),
            Goal::Preference { .. } => suspects.any(|suspect| self.candidates.is_colocated(&suspect, contact)),
        }
    }

    /// Returns whether a link to the relay of `contact` exists that a second one could not improve on. A relay that
    /// restarted, or that withheld one message, serves a new link although the old one is useless. A link to an
    /// address that is no longer listed does not count.
    pub(super) fn has_link_to(&self, now: Instant, contact: &Contact) -> bool {
        let has_alternative = self.candidates.get_relay_count() > self.policy.link_count;
        let is_listed = |link: &&ActiveLink| self.candidates.find_rank(&link.contact).is_some();
        self.links.iter().filter(|link| link.contact.key == contact.key).filter(is_listed).any(|link| {
            match link.monitor.suspicion() {
                Some((reason, since)) if reason.is_failure() => {
                    let prefers_others = has_alternative && reason != FailoverReason::Silence;
                    now < since + if prefers_others { TRIAL_DURATION * 2 } else { TRIAL_DURATION / 2 }
                }
                _ => true,
            }
        })
    }

    /// Returns whether a viewer's relay, which still answers, has stopped delivering.
    fn has_stream_stalled(&self) -> bool {
        let is_stalled = |link: &ActiveLink| link.monitor.is_proven() && link.monitor.is_stalled();
        !self.policy.prefers_earlier && self.selected_links().any(is_stalled)
    }

    fn get_round_interval(&self, now: Instant, goal: Goal) -> Duration {
        let is_comparison = matches!(goal, Goal::Comparison(_));
        let base_interval = if self.policy.prefers_earlier {
            ROUND_INTERVAL * 2
        } else if is_comparison || self.has_stream_stalled() {
            ROUND_INTERVAL * 3
        } else {
            ROUND_INTERVAL
        };
        let rtt = self.links.iter().map(|link| link.monitor.rtt()).min().unwrap_or_default();
        let interval = base_interval.max(rtt.min(MAX_SEND_INTERVAL * 2) * 5 / 4);
        let is_stalled = |link: &ActiveLink| link.monitor.has_failed() && !link.monitor.is_silent();
        if !is_comparison && !self.selected_links().any(is_stalled) {
            return interval;
        }
        // The stream's source is the likely cause, and then the whole audience searches. Ranked selectors are few.
        let is_urgent = self.policy.prefers_earlier && !is_comparison;
        let max_interval = if is_urgent { TRIAL_DURATION } else { MAX_ROUND_INTERVAL };
        interval.max((now - self.search.start) / ROUND_DIVISOR).min(max_interval)
    }

    /// Returns how many handshakes the current round starts.
    fn get_round_size(&self, now: Instant, goal: Goal, missing_count: usize) -> usize {
        let race_count = self.policy.race_count;
        match goal {
            Goal::Preference { .. } | Goal::Redirect(_) => 1,
            Goal::Spare => usize::from(self.search.attempts.is_empty()),
            Goal::Comparison(_) if self.policy.prefers_earlier => race_count,
            Goal::Comparison(_) => usize::from(self.search.attempts.len() < race_count),
            Goal::Replacement if self.is_departing() => DEPARTURE_RACE_COUNT,
            // Most stalls are the publisher's and end soon, so the audience starts with one handshake each.
            Goal::Replacement if self.has_stream_stalled() => race_count.min(self.search.round_count),
            // The whole audience waits for the publisher, so each overdue handshake adds one.
            Goal::Replacement if self.is_publisher_cut_off() => missing_count.max(self.count_overdue_attempts(now)),
            Goal::Replacement => race_count.max(missing_count),
        }
    }

    fn is_publisher_cut_off(&self) -> bool {
        self.is_sending_only && self.links.iter().all(|link| link.monitor.is_silent())
    }

    fn count_overdue_attempts(&self, now: Instant) -> usize {
        self.search.attempts.iter().filter(|attempt| self.is_overdue(now, attempt)).count()
    }

    fn get_retry_policy(&self, now: Instant) -> RetryPolicy {
        let silence_start = self.search.start.max(self.search.last_answer);
        let has_responsive_link = self.links.iter().any(|link| !link.monitor.is_silent());
        let is_overdue = !has_responsive_link && now >= silence_start + FAST_RETRY_DURATION;
        if self.refusals.has_recent_refusal(now) {
            RetryPolicy::SingleCopy
        } else if is_overdue && !self.policy.prefers_earlier {
            RetryPolicy::LongInterval
        } else {
            RetryPolicy::Regular
        }
    }

    /// Returns the longest interval between two polls with which a viewer plays within P5's bound of a stream's start.
    /// The polled relay may need a stall timeout to get the stream.
    fn get_poll_interval(&self) -> Duration {
        let rtt = self.links.iter().map(|link| link.monitor.base_rtt()).min().unwrap_or_default();
        (MAX_RESUME_DURATION - VIEWER_STALL_TIMEOUT).saturating_sub(rtt * JOIN_ROUND_TRIP_COUNT).max(TRIAL_DURATION)
    }

    /// Returns whether a viewer's relay has lacked the stream for so long that polls replace the rounds for `goal`.
    pub(super) fn is_polling(&self, now: Instant, goal: Goal) -> bool {
        goal == Goal::Replacement
            && !self.policy.prefers_earlier
            && self.get_round_interval(now, goal) > self.get_poll_interval()
            && self.selected_links().any(|link| link.monitor.is_stalled())
    }

    /// Asks other relays whether they have the stream, which the viewer's relay has lacked for long. That relay may be cut
    /// off, and would then not notice the stream's start. Returns false if no relay can be asked.
    fn start_poll(&mut self, now: Instant, endpoint: &mut Endpoint) -> bool {
        let find_candidate = |has_greeted: bool, is_eligible: &dyn Fn(&Contact) -> bool| {
            self.find_candidate(now, Goal::Replacement, endpoint, |contact, _| {
                self.links.iter().all(|link| link.contact.key != contact.key)
                    && self.candidates.has_responded_with(contact, Response::Greeting) == has_greeted
                    && is_eligible(contact)
            })
        };
        // Either the relay's whole zone or all other zones may be cut off, so each poll asks both.
        let is_colocated =
            |contact: &Contact| self.selected_links().any(|link| self.candidates.is_colocated(&link.contact, contact));
        let distant_candidate = find_candidate(true, &|contact| !is_colocated(contact));
        let polled_candidate = distant_candidate.or_else(|| find_candidate(true, &|_| true));
        let is_retry_due = polled_candidate.is_none() || now >= self.search.next_retry;
        let neighbor = distant_candidate.and_then(|_| find_candidate(true, &|contact| is_colocated(contact)));
        let retried_candidate = find_candidate(false, &|_| true).filter(|_| is_retry_due);
        if retried_candidate.is_some() {
            self.search.next_retry = now + MAX_ROUND_INTERVAL;
        }
        for (candidate, rank) in [polled_candidate, retried_candidate, neighbor].into_iter().flatten() {
            self.start_attempt(now, candidate, rank, RetryPolicy::SingleCopy, endpoint);
        }
        polled_candidate.or(retried_candidate).is_some()
    }

    /// Returns the next candidate for `goal` of those for which `is_eligible` holds, with its rank.
    fn find_candidate(
        &self,
        now: Instant,
        goal: Goal,
        endpoint: &Endpoint,
        is_eligible: impl Fn(&Contact, usize) -> bool,
    ) -> Option<(Candidate, usize)> {
        let is_allowed = |contact: &Contact, rank: usize| {
            goal.accepts_rank(rank)
                && is_eligible(contact, rank)
                && (self.refusals.is_attempt_due(now) || self.candidates.has_pending_hint(contact))
                && (!self.is_remote(rank) || self.may_leave_zone(now, endpoint))
                && self.search.attempts.iter().all(|attempt| attempt.contact != *contact)
                && !self.has_link_to(now, contact)
                && !self.is_avoided(now, contact, goal)
        };
        let (start, bad_path) = (self.search.start, self.find_bad_path());
        let has_working_link = self.links.iter().any(|link| !link.monitor.has_failed());
        self.candidates.find_next(now, start, !has_working_link, bad_path, is_allowed).or_else(|| {
            // The last working relay is about to leave or serves badly, and an absent one may have restarted.
            let is_sound = |link: &ActiveLink| !link.needs_replacement() && !link.monitor.is_degraded();
            let is_absent = |contact: &Contact, rank: usize| {
                is_allowed(contact, rank) && self.candidates.has_responded_with(contact, Response::Absence)
            };
            self.candidates.find_next(now, start, !self.links.iter().any(is_sound), bad_path, is_absent)
        })
    }

    /// Returns the next candidate of a viewer or publisher that has `MAX_ATTEMPT_COUNT` handshakes. If that many are
    /// overdue and no relay is busy, it tries each remaining candidate once, and first a few of other zones.
    fn find_overflow_candidate(&self, now: Instant, goal: Goal, endpoint: &Endpoint) -> Option<(Candidate, usize)> {
        let attempts = || self.search.attempts.iter();
        if goal != Goal::Replacement
            || (self.policy.prefers_earlier && !self.is_publisher_cut_off())
            || self.count_overdue_attempts(now) < MAX_ATTEMPT_COUNT
            || attempts().any(|attempt| endpoint.is_responder_busy(attempt.link))
        {
            return None;
        }
        let is_untried = |contact: &Contact, _| !self.candidates.was_tried_since(contact, self.search.start);
        let prefers_remote = attempts().filter(|attempt| self.is_remote(attempt.rank)).count() < self.policy.race_count;
        let is_preferred =
            |contact: &Contact, rank| prefers_remote && self.is_remote(rank) && is_untried(contact, rank);
        self.find_candidate(now, goal, endpoint, is_preferred)
            .or_else(|| self.find_candidate(now, goal, endpoint, is_untried))
    }

    /// Starts a handshake with `candidate`, unless the retry budget is used up. Returns whether it has.
    fn start_attempt(
        &mut self,
        now: Instant,
        candidate: Candidate,
        rank: usize,
        retry_policy: RetryPolicy,
        endpoint: &mut Endpoint,
    ) -> bool {
        if self.search.budget.get_usage(now) >= 1.0 {
            return false;
        }
        self.candidates.record_attempt(now, &candidate.contact);
        let has_token = self.search.budget.consume_token(now, MAX_ATTEMPT_RATE);
        debug_assert!(has_token);
        let request = self.stream.as_ref().map_or(&[][..], |stream| &stream.0);
        let link = endpoint.connect_with_request(now, candidate.contact, candidate.steering, request);
        let is_waiting = self.refusals.is_waiting(now, self.candidates.get_relay_count());
        let retry_policy = if is_waiting { RetryPolicy::Minimal } else { retry_policy };
        endpoint.configure_handshake(link, retry_policy, self.is_remote(rank));
        if let Some(token) = self.resumption_tokens.get_token(candidate.contact.key) {
            endpoint.set_resumption_token(link, token);
        }
        self.refusals.record_attempt(now, link, self.candidates.get_relay_count());
        self.search.add_attempt(now, link, candidate.contact, rank);
        true
    }

    pub(super) fn start_round(&mut self, now: Instant, goal: Goal, missing_count: usize, endpoint: &mut Endpoint) {
        let (round_interval, poll_interval) = (self.get_round_interval(now, goal), self.get_poll_interval());
        let is_polling = self.is_polling(now, goal);
        self.search.round_count += 1;
        self.search.next_round = now + if is_polling { poll_interval } else { round_interval };
        if is_polling {
            if self.start_poll(now, endpoint) || now < self.search.next_retry {
                return;
            }
            // Only a second link to the same relay remains.
            self.search.next_retry = now + round_interval;
        }
        for _ in 0..self.get_round_size(now, goal, missing_count) {
            let (candidate, retry_policy) = if self.search.attempts.len() < MAX_ATTEMPT_COUNT {
                (self.find_candidate(now, goal, endpoint, |_, _| true), self.get_retry_policy(now))
            } else {
                (self.find_overflow_candidate(now, goal, endpoint), RetryPolicy::SingleCopy)
            };
            let Some((candidate, rank)) = candidate else { return };
            if !self.start_attempt(now, candidate, rank, retry_policy, endpoint) {
                return;
            }
        }
    }
}
