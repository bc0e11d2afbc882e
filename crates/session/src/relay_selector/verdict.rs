//! Which links stay: when a trial replaces a selected link, and when it has lost.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{MAX_RESUME_DURATION, TRIAL_DURATION};
use blindrelay_transport::Endpoint;

use super::candidates::Penalty;
use super::goal::{Goal, OWN_LINK_PAUSE};
use super::{ActiveLink, LinkState, RelaySelector};
use crate::link_monitor::FailoverReason;

/// A trial that has not won after this long is closed, unless the selected link has failed. The time suffices to
/// measure the loss from pings alone.
const MAX_TRIAL_DURATION: Duration = Duration::from_secs(5);
/// A relay that has served for this long starts over with the shortest retry delay.
const STABLE_DURATION: Duration = Duration::from_secs(30);

impl RelaySelector {
    /// Selects the best trials while fewer than `link_count` links are selected. No relay is selected twice.
    pub(super) fn fill_vacancies(&mut self) {
        while self.selected_links().count() < self.policy.link_count {
            let is_eligible =
                |link: &&ActiveLink| self.selected_links().all(|other| other.contact.key != link.contact.key);
            let best_trial = (self.trial_links().filter(is_eligible)).min_by_key(|link| {
                (link.monitor.is_silent(), link.needs_replacement(), !link.monitor.is_proven(), link.rank)
            });
            let Some(index) = best_trial.and_then(|link| self.find_index(link.id)) else { return };
            self.links[index].state = LinkState::Selected;
            tracing::debug!(link = ?self.links[index].id, "the link was selected");
        }
    }

    /// Returns the index of a selected link that another link has outperformed, with the reason.
    pub(super) fn find_replaced_link(&self, now: Instant) -> Option<(usize, FailoverReason)> {
        let is_oversized = self.selected_links().count() > self.policy.link_count;
        let worst_link = self.selected_links().max_by_key(|link| (link.needs_replacement(), link.rank))?;
        let find_reason = |link: &ActiveLink| {
            let is_worst = link.id == worst_link.id;
            let mut others = self.links.iter().filter(|other| other.id != link.id && other.departure.is_none());
            let reason = others.find_map(|other| match other.state {
                LinkState::Selected => self.compare_with_selected(now, link, other),
                LinkState::Trial => self.compare_with_trial(now, link, other, is_worst),
                LinkState::Replaced => None,
            });
            reason.or((is_worst && is_oversized).then_some(FailoverReason::Preference))
        };
        self.selected_links().find_map(|link| Some((self.find_index(link.id)?, find_reason(link)?)))
    }

    /// Returns why the selected `link` should be left while `other`, which is selected too, remains.
    ///
    /// A failed link may recover, so it stays until a trial takes its slot. A draining relay waits for its peers, so
    /// its link does not.
    fn compare_with_selected(&self, now: Instant, link: &ActiveLink, other: &ActiveLink) -> Option<FailoverReason> {
        match link.departure {
            Some((reason, since)) => (reason == FailoverReason::Draining
                && now >= since + TRIAL_DURATION
                && other.monitor.has_caught_up_with(&link.monitor))
            .then_some(reason),
            None if link.monitor.has_failed() || !self.comparison_backoff.is_due(now) => None,
            None => link.monitor.find_disadvantage(now, &other.monitor),
        }
    }

    /// Returns why `trial` should replace the selected `link`. `is_worst` says that `link` is the last in rank.
    fn compare_with_trial(
        &self,
        now: Instant,
        link: &ActiveLink,
        trial: &ActiveLink,
        is_worst: bool,
    ) -> Option<FailoverReason> {
        // A second link to a relay can replace only the first one.
        if trial.contact.key != link.contact.key
            && self.selected_links().any(|selected| selected.contact.key == trial.contact.key)
        {
            return None;
        }
        if let Some(reason) = link.monitor.find_disadvantage(now, &trial.monitor) {
            return Some(link.departure.map_or(reason, |(planned_reason, _)| planned_reason));
        }
        if self.should_return(link, trial) {
            return Some(FailoverReason::Stall);
        }
        if !trial.monitor.has_caught_up_with(&link.monitor) {
            return None;
        }
        let is_reliable = || {
            !self.is_avoided(now, &trial.contact, Goal::Preference { rank_limit: link.rank })
                && (!self.candidates.is_doubtful(&trial.contact) || trial.monitor.is_measured_as_good())
        };
        match link.departure {
            Some((reason, _)) => Some(reason),
            None if !link.monitor.is_proven() => Some(FailoverReason::Stall),
            None if trial.monitor.suspicion().is_some() || link.monitor.has_failed() => None,
            // A viewer's move is optional, so it waits until the trial has shown that no frame is lost.
            None if !self.policy.prefers_earlier && !trial.monitor.is_flawless(now) => None,
            None if self.redirect.is_some_and(|redirect| redirect.link == link.id) => Some(FailoverReason::Rebalance),
            None => (is_worst && trial.rank < link.rank && is_reliable()).then_some(FailoverReason::Preference),
        }
    }

    /// Closes the replaced links, and the trials that have lost or that `goal` no longer needs.
    pub(super) fn close_surplus_links(&mut self, now: Instant, goal: Option<Goal>, endpoint: &mut Endpoint) {
        for index in (0..self.links.len()).rev() {
            let link = &self.links[index];
            if link.is_selected() || self.pinned == Some(link.id) {
                continue;
            }
            let is_trial = link.state == LinkState::Trial;
            let goal = goal.filter(|goal| is_trial && *goal != Goal::Spare && goal.accepts_rank(link.rank));
            if let Some(goal) = goal {
                if !self.has_trial_lost(now, link, goal) {
                    continue;
                }
                self.candidates.record_failure(now, &link.contact, Penalty::Light);
            }
            if is_trial && link.is_comparison {
                // The trial had room by its train and was deficient too, as behind a policer.
                let is_own_fault = self.trial_rate.is_some() && link.monitor.has_bad_path();
                if !is_own_fault {
                    self.comparison_backoff.start_pause(now, Duration::ZERO);
                } else if !self.record_narrow_neighbor(now, link.contact) {
                    self.comparison_backoff.start_pause(now, OWN_LINK_PAUSE);
                }
            }
            let link = &self.links[index];
            if goal.is_some() && self.is_remote(link.rank) {
                if link.monitor.is_stalled() && !link.monitor.is_degraded() {
                    // The path works, and the stream is absent from the other zone too.
                    self.remote_backoff.reset(Duration::ZERO);
                } else if self.remote_backoff.is_due(now) {
                    self.remote_backoff.start_pause(now, Duration::ZERO);
                }
            }
            self.close_link(index, endpoint);
        }
    }

    fn has_trial_lost(&self, now: Instant, trial: &ActiveLink, goal: Goal) -> bool {
        let is_urgent = goal == Goal::Replacement;
        let is_expired = now >= trial.monitor.activated_at + MAX_TRIAL_DURATION;
        let is_measured = self.trial_rate.is_some() && trial.is_comparison;
        let is_ahead = trial.monitor.is_proven()
            && self.selected_links().all(|link| !link.monitor.has_caught_up_with(&trial.monitor));
        match trial.monitor.suspicion() {
            _ if trial.departure.is_some() => true,
            // The own link has a policer, which lets a train pass.
            _ if is_measured && trial.monitor.is_overflowing() && !is_ahead => true,
            // The link may deliver once its relay has found a source.
            Some((reason, since)) if reason.is_failure() => {
                now >= since + if is_urgent { MAX_RESUME_DURATION } else { TRIAL_DURATION }
            }
            _ if is_urgent || is_ahead => false,
            // Its relay may get the stream, or a keyframe, before the selected one does.
            Some((FailoverReason::MissingLayer, _)) if trial.monitor.is_defect_upstream() => is_expired,
            // No train has shown that the own link has room for it.
            Some(_) if self.trial_rate.is_some() && !trial.is_comparison => true,
            // Its copies could exclude the keyframe with which the selected link resumes.
            Some((FailoverReason::MissingLayer, _)) if !self.policy.prefers_earlier => true,
            // A new link needs a moment to catch up.
            Some((_, since)) if now >= since + TRIAL_DURATION => true,
            _ => is_expired,
        }
    }

    /// Records that the link at `index` is left for `reason`.
    pub(super) fn record_departure(&mut self, now: Instant, index: usize, reason: FailoverReason) {
        let link = &self.links[index];
        let planned_reason = link.departure.map(|(reason, _)| reason);
        tracing::debug!(link = ?link.id, relay = %link.contact.address, ?reason, ?planned_reason, "leaving the relay");
        if now >= link.monitor.activated_at + STABLE_DURATION {
            self.candidates.forget_failures(&link.contact);
        }
        if reason == FailoverReason::InvalidData {
            self.candidates.record_invalid_data(now, &link.contact);
        }
        let penalty = match reason {
            _ if link.monitor.is_withholding() => Some(Penalty::Heavy),
            FailoverReason::Preference | FailoverReason::Rebalance | FailoverReason::Unlisted => None,
            FailoverReason::Silence | FailoverReason::Closed | FailoverReason::Stall => Some(Penalty::Light),
            FailoverReason::Refused | FailoverReason::Draining => Some(Penalty::Light),
            _ => Some(Penalty::Heavy),
        };
        if let Some(penalty) = penalty {
            self.candidates.record_failure(now, &link.contact, penalty);
        }
        if !link.is_selected() {
            return;
        }
        self.redirect = None;
        // The pause follows a won comparison too, because the cause may be the own link.
        if link.monitor.is_degraded() && !link.monitor.has_failed() {
            self.comparison_backoff.start_pause(now, Duration::ZERO);
        }
        if link.monitor.is_proven() {
            let reason = planned_reason.unwrap_or(reason);
            self.last_failover = Some(reason);
            self.uncounted_failovers.push(reason);
        }
    }
}
