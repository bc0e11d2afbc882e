//! The rounds of handshakes of a search: when they start, how large they are, and which relays they try.

use std::time::Duration;

use blindrelay_proto::timeouts::{MAX_SEND_INTERVAL, TRIAL_DURATION};
use blindrelay_proto::{Contact, Instant};
use blindrelay_transport::{Endpoint, RetryPolicy};

use super::goal::Goal;
use super::{ActiveLink, RelaySelector};
use crate::link_monitor::FailoverReason;

/// The least time between two rounds of handshakes. Ranked candidates get twice as long, because each one that is
/// tried learns the client's address.
const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// While the selected relay answers, the rounds are this share of the search's duration apart.
const ROUND_DIVISOR: u32 = 8;
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(8);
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
        let is_stalled = |link: &ActiveLink| {
            link.monitor.is_proven() && matches!(link.monitor.suspicion(), Some((FailoverReason::Stall, _)))
        };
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
    fn get_round_size(&self, goal: Goal, missing_count: usize) -> usize {
        let race_count = self.policy.race_count;
        match goal {
            Goal::Preference { .. } | Goal::Redirect(_) => 1,
            Goal::Spare => usize::from(self.search.attempts.is_empty()),
            Goal::Comparison(_) if self.policy.prefers_earlier => race_count,
            Goal::Comparison(_) => usize::from(self.search.attempts.len() < race_count),
            Goal::Replacement if self.is_departing() => DEPARTURE_RACE_COUNT,
            // Most stalls are the publisher's and end soon, so the audience starts with one handshake each.
            Goal::Replacement if self.has_stream_stalled() => race_count.min(self.search.round_count),
            Goal::Replacement => race_count.max(missing_count),
        }
    }

    fn get_retry_policy(&self, now: Instant) -> RetryPolicy {
        let silence_start = self.search.start.max(self.search.last_answer);
        let has_responsive_link = self.links.iter().any(|link| !link.monitor.is_silent());
        let is_overdue = !has_responsive_link && now >= silence_start + FAST_RETRY_DURATION;
        if self.refusals.is_waiting(now, self.candidates.get_relay_count()) {
            RetryPolicy::Minimal
        } else if self.refusals.has_recent_refusal(now) {
            RetryPolicy::SingleCopy
        } else if is_overdue && !self.policy.prefers_earlier {
            RetryPolicy::LongInterval
        } else {
            RetryPolicy::Regular
        }
    }

    pub(super) fn start_round(&mut self, now: Instant, goal: Goal, missing_count: usize, endpoint: &mut Endpoint) {
        self.search.round_count += 1;
        self.search.next_round = now + self.get_round_interval(now, goal);
        let round_size = self.get_round_size(goal, missing_count);
        let has_working_link = self.links.iter().any(|link| !link.monitor.has_failed());
        let degraded_contact = self.find_bad_path();
        for _ in 0..round_size {
            if self.search.attempts.len() >= MAX_ATTEMPT_COUNT || self.search.budget.get_usage(now) >= 1.0 {
                return;
            }
            let is_allowed = |contact: &Contact, rank: usize| {
                goal.accepts_rank(rank)
                    && (self.refusals.is_attempt_due(now) || self.candidates.has_pending_hint(contact))
                    && (!self.is_remote(rank) || self.may_leave_zone(now, endpoint))
                    && self.search.attempts.iter().all(|attempt| attempt.contact != *contact)
                    && !self.has_link_to(now, contact)
                    && !self.is_avoided(now, contact, goal)
            };
            let Some((candidate, rank)) =
                self.candidates.find_next(now, self.search.start, !has_working_link, degraded_contact, is_allowed)
            else {
                return;
            };
            self.candidates.record_attempt(now, &candidate.contact);
            let has_token = self.search.budget.consume_token(now, MAX_ATTEMPT_RATE);
            debug_assert!(has_token);
            let request = self.stream.as_ref().map_or(&[][..], |stream| &stream.0);
            let link = endpoint.connect_with_request(now, candidate.contact, candidate.steering, request);
            endpoint.configure_handshake(link, self.get_retry_policy(now), self.is_remote(rank));
            self.refusals.record_attempt(now, link, self.candidates.get_relay_count());
            self.search.add_attempt(now, link, candidate.contact, rank);
        }
    }
}
