//! Which links stay, and what the selector looks for.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{MAX_RESUME_DURATION, MAX_SEND_INTERVAL, TRIAL_DURATION};
use blindrelay_transport::Endpoint;

use super::backoff::QUIET_DURATION;
use super::candidates::History;
use super::{ActiveLink, Goal, LinkState, RelaySelector, SelectorRole};
use crate::link_monitor::{FailoverReason, HEAVY_LOSS};

/// A trial that has not won after this long is closed, unless the selected link has failed. The time suffices to
/// measure the loss from pings alone.
const MAX_TRIAL_DURATION: Duration = Duration::from_secs(5);
const MAX_TRIAL_COUNT: usize = 3;

impl RelaySelector {
    /// Sets what to look for, and starts a new search if that has changed.
    pub(super) fn update_goal(&mut self, now: Instant) {
        let has_trial = self.trial_links().next().is_some();
        if self.search.goal == self.redirect
            && self.search.round_count > 0
            && !has_trial
            && self.count_open_attempts() == 0
        {
            self.redirect = None;
        }
        if self.selected_links().any(|link| link.monitor.degradation.is_some()) {
            self.comparison_backoff.record_cause(now);
        }
        // A publisher needs seconds to measure the loss of a link that answers again, and every viewer waits for a new trial.
        let retains_trial = self.role == SelectorRole::Publisher
            && matches!(self.search.goal, Some(Goal::Replacement | Goal::Comparison));
        let needs_comparison = |ActiveLink { monitor, .. }: &ActiveLink| {
            let is_degraded =
                if self.is_viewer() { monitor.is_lastingly_degraded(now) } else { monitor.degradation.is_some() };
            (is_degraded && self.comparison_backoff.is_due(now))
                || (has_trial && (monitor.degradation.is_some() || monitor.has_defect()))
                || (has_trial && retains_trial && monitor.is_slower_than(monitor.status.base_rtt))
        };
        let rank_limit = self.selected_links().map(|link| link.rank).max().unwrap_or(0);
        let goal = if self.selected_links().filter(|link| !link.needs_replacement()).count() < self.get_needed_count() {
            self.redirect = None;
            Some(Goal::Replacement)
        } else if self.selected_links().any(needs_comparison) {
            Some(Goal::Comparison)
        } else if self.redirect.is_some() {
            self.redirect
        } else if self.needs_spare(now) {
            Some(Goal::Spare)
        } else {
            (rank_limit >= self.link_count).then_some(Goal::Preference { rank_limit })
        };
        if matches!(goal, Some(Goal::Replacement | Goal::Comparison)) {
            self.remote_backoff.record_cause(now);
        }
        if goal != self.search.goal {
            tracing::debug!(?goal, "the selector's goal changed");
            self.search.restart(now, goal);
        }
    }

    /// Returns whether a viewer's `link` has a round trip of at least `min_rtt`. On an overloaded path, that may be a queue.
    pub(super) fn is_distant(&self, link: &ActiveLink, min_rtt: Duration) -> bool {
        self.is_viewer() && link.monitor.status.base_rtt >= min_rtt && !link.monitor.status.is_path_overloaded
    }

    /// Returns how many working links the selector needs. While none delivers, a very distant viewer subscribes at two
    /// relays, because each lost packet costs it a fifth of P5's bound.
    fn get_needed_count(&self) -> usize {
        let is_hedged = self.selected_links().any(|link| self.is_distant(link, MAX_SEND_INTERVAL * 2))
            && !self.links.iter().any(|link| link.monitor.is_proven() && link.monitor.failure.is_none());
        (self.link_count + usize::from(is_hedged)).min(self.candidates.relay_count)
    }

    /// Returns how many more links to activate for `goal`.
    pub(super) fn get_missing_count(&self, goal: Goal) -> usize {
        if goal != Goal::Replacement {
            return usize::from(self.trial_links().next().is_none());
        }
        let usable_links = self.selected_links().chain(self.trial_links()).filter(|link| !link.needs_replacement());
        self.get_needed_count().saturating_sub(usable_links.count())
    }

    /// Selects the best trials while fewer than `link_count` links are selected. No relay is selected twice.
    pub(super) fn fill_vacancies(&mut self) {
        while self.selected_links().count() < self.link_count {
            let trials = self.trial_links().filter(|link| self.selected_links().all(|other| other.key() != link.key()));
            let best_trial = trials.min_by_key(|link| {
                (link.monitor.is_silent(), link.needs_replacement(), !link.monitor.is_proven(), link.rank)
            });
            let Some(link) = best_trial.map(|link| link.id).and_then(|link| self.find_link_mut(link)) else { return };
            link.state = LinkState::Selected;
            tracing::debug!(link = ?link.id, "the link was selected");
        }
    }

    /// Replaces each selected link that another link has outperformed.
    pub(super) fn replace_links(&mut self, now: Instant) {
        self.fill_vacancies();
        let find_loser = |selector: &Self| {
            let worst_link = selector.selected_links().max_by_key(|link| (link.needs_replacement(), link.rank))?.id;
            let is_oversized = selector.selected_links().count() > selector.link_count;
            selector.links.iter().enumerate().filter(|(_, link)| link.is_selected()).find_map(|(index, link)| {
                let is_worst = link.id == worst_link;
                let mut others = selector.links.iter().filter(|other| other.id != link.id);
                let reason = others.find_map(|other| selector.compare_links(now, link, other, is_worst));
                Some((index, reason.or((is_worst && is_oversized).then_some(FailoverReason::Preference))?))
            })
        };
        while let Some((index, reason)) = find_loser(self) {
            self.record_departure(now, index, reason);
            self.links[index].state = LinkState::Replaced;
            self.fill_vacancies();
        }
    }

    /// Returns why the selected `link` should be left for `other`. `is_worst` says that `link` is the last in rank.
    fn compare_links(
        &self,
        now: Instant,
        link: &ActiveLink,
        other: &ActiveLink,
        is_worst: bool,
    ) -> Option<FailoverReason> {
        let (monitor, other_monitor) = (&link.monitor, &other.monitor);
        // A second link to a relay can replace only the first one.
        let is_duplicate = other.state == LinkState::Trial
            && other.key() != link.key()
            && self.selected_links().any(|selected| selected.key() == other.key());
        if other.state == LinkState::Replaced
            || is_duplicate
            || (other.departure.is_some() && monitor.failure.is_none())
        {
            return None;
        }
        let has_caught_up = other_monitor.has_caught_up_with(monitor);
        if other.is_selected() {
            // A failed link may recover, so it stays until a trial takes its slot. A draining relay waits for its peers.
            return match link.departure {
                _ if other.departure.is_some() => None,
                Some((reason @ FailoverReason::Draining, since)) => {
                    (now >= since + TRIAL_DURATION && has_caught_up).then_some(reason)
                }
                None if monitor.failure.is_none() && self.comparison_backoff.is_due(now) => {
                    monitor.find_disadvantage(now, other_monitor)
                }
                _ => None,
            };
        }
        if let Some(reason) = monitor.find_disadvantage(now, other_monitor) {
            return Some(reason);
        }
        // A viewer without the stream waits for it in its own zone.
        if self.is_remote(link.rank) && other.rank == 0 && monitor.failure.is_some() && other_monitor.is_stalled() {
            return Some(FailoverReason::Stall);
        }
        // A viewer that gets no video from another zone has nothing to lose, and its own zone's feed starts without video too.
        if self.is_remote(link.rank)
            && other.rank == 0
            && has_caught_up
            && monitor.lacks_layer()
            && !self.candidates.get_history(&other.candidate.contact).is_suspect(now)
        {
            return Some(FailoverReason::Preference);
        }
        // A relay that has failed before may have done so by heavy loss.
        let is_reliable = || {
            let history = self.candidates.get_history(&other.candidate.contact);
            !history.is_suspect(now)
                && (history.penalty == 0 || other_monitor.estimate_loss().is_some_and(|loss| loss < HEAVY_LOSS))
        };
        match link.departure {
            _ if !has_caught_up => None,
            Some((reason, _)) => Some(reason),
            None if !monitor.is_proven() => Some(FailoverReason::Stall),
            None if other_monitor.degradation.is_some() || monitor.failure.is_some() => None,
            // A viewer's move is optional, so it waits until the trial has shown that no frame is lost.
            None if self.is_viewer() && !other_monitor.is_stable(now) => None,
            None if self.redirect.is_some() => Some(FailoverReason::Rebalance),
            None => (is_worst && other.rank < link.rank && is_reliable()).then_some(FailoverReason::Preference),
        }
    }

    /// Closes the replaced links, and the trials that have lost or that the goal no longer needs.
    pub(super) fn close_surplus_links(&mut self, now: Instant, endpoint: &mut Endpoint) {
        for index in (0..self.links.len()).rev() {
            let link = &self.links[index];
            let is_trial = link.state == LinkState::Trial;
            // A second link to a relay is of no use once the first one has recovered.
            let is_duplicate =
                self.selected_links().any(|other| other.key() == link.key() && !other.needs_replacement());
            let goal = (self.search.goal)
                .filter(|goal| is_trial && !is_duplicate && *goal != Goal::Spare && goal.accepts_rank(link.rank));
            if link.is_selected()
                || self.pinned == Some(link.id)
                || goal.is_some_and(|goal| !self.has_lost(now, index, goal))
            {
                continue;
            }
            let (contact, has_bad_path) = (link.candidate.contact, link.monitor.has_bad_path());
            let (is_remote, is_stalled) = (self.is_remote(link.rank), link.monitor.is_stalled());
            if is_trial && link.is_comparison {
                // The trial had room by its train and was deficient too, as behind a policer. The first one in the
                // degraded relay's own zone may show a fault of that zone instead.
                let is_neighbor = !self.comparison_backoff.has_paused()
                    && self.selected_links().any(|other| other.candidate.is_colocated(&link.candidate))
                    && self.candidates.entries.iter().any(|entry| entry.candidate.zone != link.candidate.zone);
                let is_own_fault = self.trial_rate.is_some() && has_bad_path && !is_neighbor;
                self.pause_comparisons(now, if is_own_fault { 4 } else { 1 }, true);
            }
            if goal.is_some() {
                self.record_failure(now, contact, false);
                if is_remote {
                    self.record_remote_result(now, has_bad_path || !is_stalled);
                }
            }
            endpoint.close(self.remove_link(index));
        }
    }

    fn has_lost(&self, now: Instant, index: usize, goal: Goal) -> bool {
        let (trial, monitor) = (&self.links[index], &self.links[index].monitor);
        let is_ahead =
            monitor.is_proven() && self.selected_links().all(|link| !link.monitor.has_caught_up_with(monitor));
        let is_superseded = || self.links[index..].iter().filter(|link| !link.is_selected()).count() > MAX_TRIAL_COUNT;
        match monitor.get_suspicion() {
            _ if trial.departure.is_some() && self.selected_links().all(|link| link.monitor.failure.is_none()) => true,
            // The link may deliver once its relay has found a source.
            Some((_, since)) if monitor.failure.is_some() && goal == Goal::Replacement => {
                now >= since + MAX_RESUME_DURATION || is_superseded()
            }
            Some((_, since)) if monitor.failure.is_some() => now >= since + TRIAL_DURATION,
            _ if goal == Goal::Replacement || is_ahead => false,
            // A new link needs a moment to catch up. Any other degradation may overflow a viewer's own link.
            Some((reason, since)) if monitor.has_bad_path() => {
                now >= since + TRIAL_DURATION
                    || (self.is_viewer() && (reason != FailoverReason::Lag || !trial.is_comparison))
            }
            _ => now >= monitor.activated_at + MAX_TRIAL_DURATION,
        }
    }

    /// Delays the next comparison by `step_count` more steps. A train costs far less than a trial, so it is repeated
    /// sooner than one that `was_trial`. A relay's pause is short, because its whole audience waits for it.
    pub(super) fn pause_comparisons(&mut self, now: Instant, step_count: u32, was_trial: bool) {
        let max_count = match self.role {
            SelectorRole::ChildRelay => 2,
            // The relay states that it lacks the media itself, so the own link is not the cause.
            _ if self.selected_links().any(|link| link.monitor.is_defect_upstream()) => 2,
            _ if was_trial => 6,
            _ => 4,
        };
        self.comparison_backoff.start_pause(now, step_count, max_count);
    }

    /// Records whether the path to another zone seemed congested.
    pub(super) fn record_remote_result(&mut self, now: Instant, is_congested: bool) {
        if !is_congested {
            self.remote_backoff.reset(now);
        } else if self.remote_backoff.is_due(now) {
            self.remote_backoff.start_pause(now, 1, 6);
        }
    }

    /// Records that the link at `index` is left for `reason`.
    pub(super) fn record_departure(&mut self, now: Instant, index: usize, reason: FailoverReason) {
        use FailoverReason::{Closed, Draining, Preference, Rebalance, Refused, Silence, Stall, Unlisted};
        let link = &self.links[index];
        let (contact, planned_reason) = (link.candidate.contact, link.departure.map(|(reason, _)| reason));
        tracing::debug!(link = ?link.id, relay = %contact.address, ?reason, ?planned_reason, "leaving the relay");
        if now >= link.monitor.activated_at + QUIET_DURATION * 3 {
            self.candidates.update_entry(&contact, |entry| {
                entry.history = History { penalty: 0, last_fault: None, ..entry.history }
            });
        }
        let is_compared = link.is_selected() && link.monitor.degradation.is_some() && link.monitor.failure.is_none();
        if link.is_selected() {
            self.redirect = None;
            if link.monitor.is_proven() {
                self.last_failover = planned_reason.or(Some(reason));
                self.uncounted_failovers.extend(self.last_failover);
            }
        }
        match reason {
            _ if link.monitor.declared_failure.is_some() => self.record_failure(now, contact, true),
            Preference | Rebalance | Unlisted => {}
            Silence | Closed | Stall | Refused | Draining => self.record_failure(now, contact, false),
            _ => self.record_failure(now, contact, true),
        }
        // The pause follows a won comparison too, because the cause may be the own link.
        if is_compared {
            self.pause_comparisons(now, 1, true);
        }
    }
}

impl Goal {
    pub(super) fn accepts_rank(self, rank: usize) -> bool {
        rank < if let Self::Preference { rank_limit } = self { rank_limit } else { usize::MAX }
    }
}
