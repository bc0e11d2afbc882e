//! Keeps links to healthy relays out of a list of candidates.
//!
//! A suspicion about a selected link opens a second one, the trial. Both deliver until one has shown that it is
//! better, so a fault of the own link, or of the stream's source, moves nobody.

mod candidates;
mod search;

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::timeouts::{FAST_PING_DELAY, MAX_RESUME_DURATION, SLOW_PING_DELAY, TRIAL_DURATION};
use blindrelay_proto::{Contact, Delegated, ExchangeKey, Instant, StreamHeader, StreamId};
use blindrelay_transport::{Endpoint, Event, LinkId};

pub use self::candidates::Candidate;
use self::candidates::{CandidateList, Penalty};
use self::search::Search;
use crate::link_monitor::{FailoverReason, LinkMonitor};
use crate::message::Refusal;

/// The interval between checks while a link is suspect or on trial.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A trial that has not won after this long is closed, unless the selected link has failed. The time suffices to
/// measure the loss from pings alone.
const MAX_TRIAL_DURATION: Duration = Duration::from_secs(5);
/// A relay that has served for this long starts over with the shortest retry delay.
const STABLE_DURATION: Duration = Duration::from_secs(30);

/// What a [`RelaySelector`] maintains.
#[derive(Clone, Copy, Debug)]
pub struct SelectorPolicy {
    /// The number of healthy links to keep.
    pub link_count: usize,
    /// How many candidates are tried at once.
    pub race_count: usize,
    /// Whether each candidate ranks above the next. The selector moves to a better one when that is available.
    pub prefers_earlier: bool,
    /// A link has stalled when the owner has reported no progress on it for this long plus two round trips.
    /// With `None`, one report suffices for the link's lifetime.
    pub stall_timeout: Option<Duration>,
}

/// A change that the owner must act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SelectorEvent {
    /// The owner should send its hello on this link, and report progress on it.
    Activated(LinkId),
    /// This activated link has ended.
    Released(LinkId),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum LinkState {
    Selected,
    Trial,
    /// Replaced, and open only because it is pinned.
    Replaced,
}

/// A link that the owner uses.
struct ActiveLink {
    id: LinkId,
    contact: Contact,
    rank: usize,
    state: LinkState,
    monitor: LinkMonitor,
    /// Why and since when the link must be replaced although it works.
    departure: Option<(FailoverReason, Instant)>,
    /// The header of the relay's greeting, until the owner takes it.
    header: Option<Box<Delegated<StreamHeader>>>,
}

impl ActiveLink {
    fn is_selected(&self) -> bool {
        self.state == LinkState::Selected
    }

    fn needs_replacement(&self) -> bool {
        self.monitor.has_failed() || self.departure.is_some()
    }
}

/// Chooses and replaces the links of a viewer, publisher, call party or child relay.
///
/// Each failover is counted in the endpoint's counters, under the name of its [`FailoverReason`].
pub struct RelaySelector {
    policy: SelectorPolicy,
    /// The broadcast that handshakes ask about.
    stream: Option<StreamId>,
    trial_rate: Option<f64>,
    is_sending_only: bool,
    candidates: CandidateList,
    /// In the order of their activation.
    links: Vec<ActiveLink>,
    search: Search,
    pinned: Option<LinkId>,
    pinned_ping_delay: Duration,
    is_relaxed: bool,
    next_check: Instant,
    last_failover: Option<FailoverReason>,
    /// Failovers that the endpoint's counters do not hold yet.
    uncounted_failovers: Vec<FailoverReason>,
    events: VecDeque<SelectorEvent>,
}

impl RelaySelector {
    /// Returns a selector that starts connecting at its first `advance`.
    pub fn new(policy: SelectorPolicy, candidates: impl IntoIterator<Item = Candidate>) -> Self {
        let mut selector = Self {
            policy,
            stream: None,
            trial_rate: None,
            is_sending_only: false,
            candidates: CandidateList::new(policy.prefers_earlier),
            links: Vec::new(),
            search: Search::default(),
            pinned: None,
            pinned_ping_delay: FAST_PING_DELAY,
            is_relaxed: false,
            next_check: Instant::ZERO,
            last_failover: None,
            uncounted_failovers: Vec::new(),
            events: VecDeque::new(),
        };
        selector.set_candidates(candidates);
        selector
    }

    /// Makes every handshake ask for the relay's [`Greeting`](crate::message::Greeting) for the broadcast `stream`.
    /// A relay that lacks the stream too is then no reason for a trial.
    pub fn set_stream(&mut self, stream: StreamId) {
        self.stream = Some(stream);
    }

    /// Sets the bytes per second that the own link must carry for a comparison of relays. With a `rate`, a train
    /// precedes each such trial, because a second subscription would congest a link that is narrow itself.
    pub fn set_trial_rate(&mut self, rate: f64) {
        self.trial_rate = Some(rate);
    }

    /// Declares that the relays send no media to the owner, as for a publisher. A silence is then judged by more pings.
    pub fn set_sending_only(&mut self) {
        self.is_sending_only = true;
    }

    /// Returns the unverified header that the relay of the activated `link` has sent in its greeting, once.
    pub fn take_header(&mut self, link: LinkId) -> Option<Box<Delegated<StreamHeader>>> {
        self.links.iter_mut().find(|active_link| active_link.id == link)?.header.take()
    }

    /// Replaces the candidates, best first. Links to relays that are no longer listed are replaced.
    pub fn set_candidates(&mut self, candidates: impl IntoIterator<Item = Candidate>) {
        self.candidates.replace(candidates);
        self.update_ranks();
    }

    /// Marks the first `local_count` candidates as local. A search starts with them, and the selector moves to one
    /// when it can. Without a call, all candidates are local.
    pub fn set_local_count(&mut self, local_count: usize) {
        self.candidates.local_count = if local_count == 0 { usize::MAX } else { local_count };
        self.update_ranks();
    }

    fn update_ranks(&mut self) {
        for link in &mut self.links {
            let rank = self.candidates.find_rank(&link.contact);
            link.rank = rank.unwrap_or(usize::MAX);
            if rank.is_none() {
                link.departure.get_or_insert((FailoverReason::Unlisted, Instant::ZERO));
            }
        }
        self.search.update_ranks(&self.candidates);
        self.next_check = Instant::ZERO;
    }

    /// Changes the number of healthy links to keep.
    pub fn set_link_count(&mut self, link_count: usize) {
        self.policy.link_count = link_count.max(1);
        self.next_check = Instant::ZERO;
    }

    /// Returns whether progress has been reported on `link`.
    pub fn is_proven(&self, link: LinkId) -> bool {
        self.find_link(link).is_some_and(|link| link.monitor.is_proven())
    }

    /// Returns the relay of the activated `link`.
    pub fn get_contact(&self, link: LinkId) -> Option<Contact> {
        self.find_link(link).map(|link| link.contact)
    }

    /// Returns the rank of the activated `link`, where 0 is the best.
    pub fn get_rank(&self, link: LinkId) -> Option<usize> {
        self.find_link(link).map(|link| link.rank)
    }

    /// Returns whether `link` is selected, and not only on trial.
    pub fn is_selected(&self, link: LinkId) -> bool {
        self.find_link(link).is_some_and(ActiveLink::is_selected)
    }

    /// Iterates over all links, unfinished ones included.
    pub fn links(&self) -> impl Iterator<Item = LinkId> + '_ {
        self.active_links().chain(self.search.links())
    }

    /// Iterates over the activated links, oldest first.
    pub fn active_links(&self) -> impl DoubleEndedIterator<Item = LinkId> + '_ {
        self.links.iter().map(|link| link.id)
    }

    /// Returns the links that are proven and have not failed: the selected ones by rank, and then those on trial.
    /// For an owner that only sends, a relay that has served badly follows the other selected ones.
    pub fn get_healthy_links(&self, now: Instant, endpoint: &Endpoint) -> Vec<LinkId> {
        let is_healthy = |link: &&ActiveLink| {
            link.monitor.is_proven()
                && link.departure.is_none()
                && link.state != LinkState::Replaced
                && endpoint
                    .get_status(link.id)
                    .is_some_and(|status| link.monitor.find_failure(now, &status.into()).is_none())
        };
        let mut healthy: Vec<_> = self.links.iter().filter(is_healthy).collect();
        // An idle link does not show whether the fault remains, and the first link carries a publisher's whole stream.
        let is_demoted = |link: &ActiveLink| self.is_sending_only && self.candidates.has_served_badly(&link.contact);
        healthy.sort_by_key(|link| (!link.is_selected(), is_demoted(link), link.rank));
        healthy.iter().map(|link| link.id).collect()
    }

    /// Returns whether the selector is comparing a degraded link with others. The own link then has room for more than
    /// the degraded link delivers.
    pub fn is_comparing(&self) -> bool {
        self.search.is_optional()
            && self.selected_links().any(|link| link.monitor.suspicion().is_some() && !link.monitor.has_failed())
    }

    /// Returns the reason of the latest failover, once.
    pub fn take_failover_reason(&mut self) -> Option<FailoverReason> {
        self.last_failover.take()
    }

    /// Follows the connection, the greeting and the end of this selector's links. Other events are ignored.
    pub fn handle_event(&mut self, now: Instant, event: &Event) {
        match event {
            Event::Connected { link, .. } => self.search.handle_connection(now, *link),
            Event::Datagram { link, payload } => self.search.handle_datagram(now, *link, payload),
            Event::Closed { link, .. } => {
                self.search.handle_closure(now, *link, &mut self.candidates);
                if let Some(index) = self.find_index(*link) {
                    self.record_departure(now, index, FailoverReason::Closed);
                    self.remove_link(index);
                }
            }
            _ => return,
        }
        self.next_check = now;
    }

    /// Records that the activated `link` has delivered what the owner needs from it, and that this was new at `time`.
    pub fn report_progress(&mut self, time: Instant, link: LinkId) {
        if let Some(index) = self.find_index(link) {
            let monitor = &mut self.links[index].monitor;
            if !monitor.is_proven() {
                self.next_check = Instant::ZERO;
            }
            monitor.record_progress(time);
        }
    }

    /// Gives the relay at `link`, which reports a fault of its own source, time to repair it: one more stall timeout,
    /// counted from `now` at the latest, and a later comparison.
    pub fn handle_source_fault(&mut self, now: Instant, link: LinkId) {
        if let Some(index) = self.find_index(link) {
            self.search.defer_comparison(now);
            self.links[index].monitor.extend_stall_timeout(now);
        }
    }

    /// Suspects `link` until [`clear_suspicion`](Self::clear_suspicion). It stays unless another link does better.
    pub fn suspect(&mut self, link: LinkId, reason: FailoverReason) {
        if let Some(index) = self.find_index(link) {
            self.links[index].monitor.suspect(reason);
            self.next_check = Instant::ZERO;
        }
    }

    /// Ends the effect of [`suspect`](Self::suspect).
    pub fn clear_suspicion(&mut self, link: LinkId) {
        if let Some(index) = self.find_index(link) {
            self.links[index].monitor.clear_suspicion();
        }
    }

    /// Records that a delivery on `link` was deficient. The link is suspect while such reports continue.
    pub fn report_defect(&mut self, now: Instant, link: LinkId, reason: FailoverReason) {
        if let Some(index) = self.find_index(link) {
            self.links[index].monitor.record_defect(now, reason);
        }
    }

    /// Replaces `link`. A proven link of a draining relay stays until its replacement is proven.
    pub fn handle_refusal(&mut self, now: Instant, link: LinkId, refusal: Refusal, endpoint: &mut Endpoint) {
        let Some(index) = self.find_index(link) else { return };
        if refusal == Refusal::Draining && self.links[index].monitor.is_proven() {
            self.links[index].departure = Some((FailoverReason::Draining, now));
            self.next_check = now;
        } else {
            self.reject(now, link, FailoverReason::Refused, endpoint);
        }
    }

    /// Moves from the selected `link` to the relay with the key `target`, if that is a candidate, states a load below
    /// `max_load` and delivers as well.
    pub fn handle_redirect(&mut self, now: Instant, link: LinkId, target: ExchangeKey, max_load: u32) {
        // A move on a link that loses frames by itself would lose more. A congested relay omits layers, though.
        let lacks_layer =
            |link: &ActiveLink| matches!(link.monitor.suspicion(), Some((FailoverReason::MissingLayer, _)));
        if self
            .find_link(link)
            .is_some_and(|link| link.is_selected() && (link.monitor.is_flawless(now) || lacks_layer(link)))
        {
            self.search.start_redirect(now, link, target, max_load);
            self.next_check = now;
        }
    }

    /// Marks `link` as the one that carries the owner's media, instead of the link that was pinned before. It stays
    /// open even when it is replaced, and its silence is detected sooner.
    pub fn pin(&mut self, link: Option<LinkId>) {
        if self.pinned != link {
            self.pinned = link;
            self.next_check = Instant::ZERO;
        }
    }

    /// Declares that the bundles on the pinned link are `added_interval` further apart than usual.
    pub fn set_added_interval(&mut self, added_interval: Duration) {
        self.pinned_ping_delay = FAST_PING_DELAY + added_interval;
    }

    /// Closes `link` at once and avoids its relay for a while.
    pub fn reject(&mut self, now: Instant, link: LinkId, reason: FailoverReason, endpoint: &mut Endpoint) {
        if let Some(index) = self.find_index(link) {
            self.record_departure(now, index, reason);
            self.close_link(index, endpoint);
            self.fill_vacancies();
            self.search.restart(now);
            self.next_check = now;
        }
    }

    /// Closes every link and makes no more.
    pub fn close(&mut self, endpoint: &mut Endpoint) {
        self.candidates.replace([]);
        self.events.clear();
        self.links.drain(..).for_each(|link| endpoint.close(link.id));
        self.search.close_attempts(endpoint);
    }

    /// Returns the next change.
    pub fn poll_event(&mut self) -> Option<SelectorEvent> {
        self.events.pop_front()
    }

    /// Returns when [`advance`](Self::advance) has work.
    pub fn poll_timeout(&self) -> Option<Instant> {
        (self.candidates.get_relay_count() > 0 || self.links().next().is_some()).then_some(self.next_check)
    }

    /// Opens, activates and closes links as their health requires.
    pub fn advance(&mut self, now: Instant, endpoint: &mut Endpoint) {
        if now < self.next_check {
            return;
        }
        self.update_monitors(now, endpoint);
        self.fill_vacancies();
        while let Some((index, reason)) = self.find_replaced_link(now) {
            self.record_departure(now, index, reason);
            self.links[index].state = LinkState::Replaced;
            self.fill_vacancies();
        }
        let goal = self.find_goal(now);
        self.close_surplus_links(now, goal, endpoint);
        let search_time = self.advance_search(now, goal, endpoint);
        self.uncounted_failovers.drain(..).for_each(|reason| endpoint.counters_mut().increment(reason));

        let get_check_time = |link: &ActiveLink| {
            let is_settled = link.is_selected() && link.monitor.suspicion().is_none() && link.departure.is_none();
            let failure_time = Some(link.monitor.get_failure_time()).filter(|time| *time > now);
            failure_time.filter(|time| is_settled || *time < now + CHECK_INTERVAL).unwrap_or(now + CHECK_INTERVAL)
        };
        self.next_check =
            self.links.iter().map(get_check_time).chain(search_time).min().unwrap_or(now + CHECK_INTERVAL);
    }

    fn find_index(&self, id: LinkId) -> Option<usize> {
        self.links.iter().position(|link| link.id == id)
    }

    fn find_link(&self, id: LinkId) -> Option<&ActiveLink> {
        self.links.iter().find(|link| link.id == id)
    }

    /// Returns whether a link to the relay of `contact` exists that a second one could not improve on. A relay that
    /// restarted, or that withheld one message, serves a new link although the old one is useless.
    fn has_link_to(&self, now: Instant, contact: &Contact) -> bool {
        let has_alternative = self.candidates.get_relay_count() > self.policy.link_count;
        self.links.iter().filter(|link| link.contact.key == contact.key).any(|link| match link.monitor.suspicion() {
            Some((reason, since)) if reason.is_failure() => {
                let prefers_others = has_alternative && reason != FailoverReason::Silence;
                now < since + if prefers_others { TRIAL_DURATION * 2 } else { TRIAL_DURATION / 2 }
            }
            _ => true,
        })
    }

    fn selected_links(&self) -> impl Iterator<Item = &ActiveLink> {
        self.links.iter().filter(|link| link.is_selected())
    }

    /// Sets whether the stream has long bundles, so that its links need no ping sooner than a viewer's.
    pub fn set_relaxed(&mut self, is_relaxed: bool) {
        self.is_relaxed = is_relaxed;
    }

    fn trial_links(&self) -> impl Iterator<Item = &ActiveLink> {
        self.links.iter().filter(|link| link.state == LinkState::Trial)
    }

    fn update_monitors(&mut self, now: Instant, endpoint: &mut Endpoint) {
        // A ranked stream comes from a parent relay, which sends every bundle at once.
        let is_unbatched = self.policy.prefers_earlier && self.policy.stall_timeout.is_some();
        for link in &mut self.links {
            let is_pinned = self.pinned == Some(link.id);
            // An idle trial needs the pings to measure its loss.
            let is_idle_trial = link.state == LinkState::Trial && self.policy.stall_timeout.is_none();
            let unpinned_delay = if is_unbatched || is_idle_trial { FAST_PING_DELAY } else { SLOW_PING_DELAY };
            let ping_delay = match is_pinned {
                _ if self.is_relaxed && !is_idle_trial => SLOW_PING_DELAY,
                true => self.pinned_ping_delay,
                false => unpinned_delay,
            };
            if link.monitor.ping_delay() != ping_delay {
                link.monitor.set_ping_delay(now, ping_delay);
                endpoint.set_ping_delay(link.id, ping_delay);
            }
            link.monitor.is_idle = self.is_sending_only;
            if let Some(status) = endpoint.get_status(link.id) {
                link.monitor.update(now, status.into());
            }
        }
    }

    /// Selects the best trials while fewer than `link_count` links are selected. No relay is selected twice.
    fn fill_vacancies(&mut self) {
        while self.selected_links().count() < self.policy.link_count {
            let is_eligible =
                |link: &&ActiveLink| self.selected_links().all(|other| other.contact.key != link.contact.key);
            let best_trial = (self.trial_links().filter(is_eligible)).min_by_key(|link| {
                (link.monitor.is_silent(), link.needs_replacement(), !link.monitor.is_proven(), link.rank)
            });
            let Some(index) = best_trial.and_then(|link| self.find_index(link.id)) else { return };
            self.links[index].state = LinkState::Selected;
        }
    }

    /// Returns a selected link that another link has outperformed, with the reason.
    fn find_replaced_link(&self, now: Instant) -> Option<(usize, FailoverReason)> {
        let is_oversized = self.selected_links().count() > self.policy.link_count;
        let worst_link = self.selected_links().max_by_key(|link| (link.needs_replacement(), link.rank))?;
        let find_reason = |link: &ActiveLink| {
            let is_worst = link.id == worst_link.id;
            (self.links.iter().filter(|other| other.id != link.id && other.state != LinkState::Replaced))
                .find_map(|other| self.compare_links(now, link, other, is_worst))
                .or((is_worst && is_oversized).then_some(FailoverReason::Preference))
        };
        self.selected_links().find_map(|link| Some((self.find_index(link.id)?, find_reason(link)?)))
    }

    /// Returns why the selected `link` should give way to `other`. `is_worst` says that it is the last in rank.
    fn compare_links(
        &self,
        now: Instant,
        link: &ActiveLink,
        other: &ActiveLink,
        is_worst: bool,
    ) -> Option<FailoverReason> {
        if other.departure.is_some() {
            return None;
        }
        if other.is_selected() {
            // A failed link may recover, so it stays until a trial takes its slot. A draining relay waits for its
            // peers, so its link does not.
            return match link.departure {
                Some((reason, since)) => (now >= since + TRIAL_DURATION
                    && reason == FailoverReason::Draining
                    && other.monitor.has_caught_up_with(&link.monitor))
                .then_some(reason),
                None if link.monitor.has_failed() || !self.search.is_comparing() => None,
                None => link.monitor.find_disadvantage(now, &other.monitor),
            };
        }
        // A second link to a relay can replace only the first one.
        if other.contact.key != link.contact.key
            && self.selected_links().any(|selected| selected.contact.key == other.contact.key)
        {
            return None;
        }
        if let Some(reason) = link.monitor.find_disadvantage(now, &other.monitor) {
            return Some(link.departure.map_or(reason, |(planned_reason, _)| planned_reason));
        }
        let is_level = other.monitor.has_caught_up_with(&link.monitor);
        let is_reliable = || {
            !self.list_suspects(now).contains(&other.contact)
                && (!self.candidates.has_failed(&other.contact) || other.monitor.is_measured_as_good())
        };
        match link.departure {
            Some((reason, _)) => is_level.then_some(reason),
            None if !is_level || other.monitor.suspicion().is_some() || link.monitor.has_failed() => None,
            // A viewer's move is optional, so it waits until the trial has shown that no frame is lost.
            None if !self.policy.prefers_earlier && !other.monitor.is_flawless(now) => None,
            None if self.search.is_redirected(link.id) => Some(FailoverReason::Rebalance),
            None => (is_worst && other.rank < link.rank && is_reliable()).then_some(FailoverReason::Preference),
        }
    }

    /// Closes the replaced links, and the trials that have lost or that `goal` no longer needs.
    fn close_surplus_links(&mut self, now: Instant, goal: Option<search::Goal>, endpoint: &mut Endpoint) {
        for index in (0..self.links.len()).rev() {
            let link = &self.links[index];
            if link.is_selected() || self.pinned == Some(link.id) {
                continue;
            }
            let is_needed = link.state == LinkState::Trial && goal.is_some_and(|goal| link.rank < goal.rank_limit);
            if !is_needed {
                self.close_link(index, endpoint);
            } else if let Some(penalty) = self.find_trial_penalty(now, link, goal) {
                self.candidates.record_failure(now, &link.contact, penalty);
                if self.trial_rate.is_some() && link.monitor.suspicion().is_some() {
                    self.search.blame_own_link();
                }
                self.search.end_optional_search(now);
                self.close_link(index, endpoint);
            }
        }
    }

    /// Returns the penalty of the trial `link` if it has lost.
    fn find_trial_penalty(&self, now: Instant, link: &ActiveLink, goal: Option<search::Goal>) -> Option<Penalty> {
        let is_urgent = goal.is_some_and(|goal| goal.is_urgent());
        match link.monitor.suspicion() {
            _ if link.departure.is_some() => Some(Penalty::Light),
            // The link may deliver once its relay has found a source.
            Some((reason, since)) if reason.is_failure() => {
                let timeout = if is_urgent { MAX_RESUME_DURATION } else { TRIAL_DURATION };
                (now >= since + timeout).then_some(Penalty::Light)
            }
            _ if is_urgent => None,
            // Its copies could exclude the keyframe with which the selected link resumes.
            _ if !self.policy.prefers_earlier && link.monitor.keeps_omitting() => Some(Penalty::Light),
            // A new link needs a moment to catch up.
            Some((_, since)) if now >= since + TRIAL_DURATION => Some(Penalty::Light),
            _ => (now >= link.monitor.activated_at + MAX_TRIAL_DURATION).then_some(Penalty::Light),
        }
    }

    /// Records that the link at `index` is left for `reason`.
    fn record_departure(&mut self, now: Instant, index: usize, reason: FailoverReason) {
        let link = &self.links[index];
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
        if link.is_selected() {
            self.search.end_optional_search(now);
        }
        if link.is_selected() && link.monitor.is_proven() {
            let reason = link.departure.map_or(reason, |(planned_reason, _)| planned_reason);
            self.last_failover = Some(reason);
            self.uncounted_failovers.push(reason);
        }
    }

    fn close_link(&mut self, index: usize, endpoint: &mut Endpoint) {
        endpoint.close(self.links[index].id);
        self.remove_link(index);
    }

    fn remove_link(&mut self, index: usize) {
        let link = self.links.remove(index);
        self.events.push_back(SelectorEvent::Released(link.id));
    }
}
