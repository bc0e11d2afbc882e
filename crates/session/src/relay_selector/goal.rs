//! What the selector looks for, and when it compares a degraded link with another.

use std::time::Duration;

use blindrelay_proto::{ExchangeKey, Instant};
use blindrelay_transport::LinkId;

use super::{ActiveLink, RelaySelector};

/// While no link delivers and the round trip is at least this, a viewer subscribes at two relays, because each lost
/// packet costs a fifth of P5's bound.
const HEDGING_RTT: Duration = Duration::from_millis(400);
/// From this round trip on, a viewer keeps an idle link to a second relay, which saves a failover the handshake.
const SPARE_RTT: Duration = Duration::from_millis(200);
/// The least pause after a comparison that has shown the own link to be the cause.
pub(super) const OWN_LINK_PAUSE: Duration = Duration::from_secs(18);

/// A relay's request to move from `link` to the relay with the key `target`, if that states less than `max_load`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Redirect {
    pub link: LinkId,
    pub target: ExchangeKey,
    pub max_load: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Goal {
    /// A selected link is missing, has failed or must be left.
    Replacement,
    /// This selected link is degraded.
    Comparison(LinkId),
    Redirect(Redirect),
    /// A distant viewer lacks its spare link.
    Spare,
    /// A relay with a rank below `rank_limit` may be available.
    Preference {
        rank_limit: usize,
    },
}

impl Goal {
    pub fn accepts_rank(self, rank: usize) -> bool {
        rank < if let Self::Preference { rank_limit } = self { rank_limit } else { usize::MAX }
    }
}

impl RelaySelector {
    /// Returns what to look for, and starts a new search if that has changed.
    pub(super) fn update_goal(&mut self, now: Instant) -> Option<Goal> {
        let is_search_over = self.search.is_exhausted() && self.trial_links().next().is_none();
        if is_search_over && matches!(self.search.goal(), Some(Goal::Redirect(_))) {
            self.redirect = None;
        }
        if self.selected_links().any(|link| link.monitor.is_degraded()) {
            self.comparison_backoff.record_cause(now);
        }
        let is_usable = |link: &&ActiveLink| !link.needs_replacement();
        let goal = if self.selected_links().filter(is_usable).count() < self.get_needed_count() {
            self.redirect = None;
            Some(Goal::Replacement)
        } else {
            let comparison = self.selected_links().find(|link| self.needs_comparison(now, link));
            (comparison.map(|link| Goal::Comparison(link.id)))
                .or(self.redirect.map(Goal::Redirect))
                .or(self.needs_spare().then_some(Goal::Spare))
                .or_else(|| self.find_preference())
        };
        if matches!(goal, Some(Goal::Replacement | Goal::Comparison(_))) {
            self.remote_backoff.record_cause(now);
        }
        self.search.set_goal(now, goal);
        goal
    }

    fn needs_comparison(&self, now: Instant, link: &ActiveLink) -> bool {
        if self.trial_links().next().is_some() && (link.monitor.is_degraded() || link.monitor.has_defect()) {
            return true;
        }
        let is_degraded = if self.policy.prefers_earlier {
            link.monitor.is_degraded()
        } else {
            link.monitor.is_lastingly_degraded(now)
        };
        is_degraded && self.comparison_backoff.is_due(now)
    }

    /// Returns how many more links to activate for `goal`.
    pub(super) fn get_missing_count(&self, goal: Goal) -> usize {
        if goal != Goal::Replacement {
            return usize::from(self.trial_links().next().is_none());
        }
        let usable_links = self.selected_links().chain(self.trial_links()).filter(|link| !link.needs_replacement());
        self.get_needed_count().saturating_sub(usable_links.count())
    }

    /// Returns how many working links the selector needs at the moment.
    fn get_needed_count(&self) -> usize {
        let is_delivering = |link: &ActiveLink| link.monitor.is_proven() && !link.monitor.has_failed();
        let is_hedged = !self.policy.prefers_earlier
            && self.selected_links().any(|link| link.monitor.is_distant(HEDGING_RTT))
            && !self.links.iter().any(is_delivering);
        (self.policy.link_count + usize::from(is_hedged)).min(self.candidates.get_relay_count())
    }

    fn needs_spare(&self) -> bool {
        let is_distant = |link: &ActiveLink| {
            link.monitor.is_proven()
                && !link.monitor.is_degraded()
                && !link.monitor.has_defect()
                && link.monitor.is_distant(SPARE_RTT)
        };
        !self.policy.prefers_earlier
            && !self.search.has_spare()
            && self.candidates.get_relay_count() > 1
            && self.selected_links().any(is_distant)
    }

    fn find_preference(&self) -> Option<Goal> {
        let rank_limit = self.selected_links().map(|link| link.rank).max()?;
        let best_limit = if self.policy.prefers_earlier { self.policy.link_count } else { 1 };
        (rank_limit >= best_limit).then_some(Goal::Preference { rank_limit })
    }
}
