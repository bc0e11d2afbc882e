//! Keeps links to healthy relays out of a list of candidates.
//!
//! A suspicion about a selected link opens a second subscription, the trial. Both deliver until one has shown that it is
//! better, so a fault of the own link, or of the stream's source, moves nobody.
//!
//! Each check judges the links (`LinkMonitor`), decides which of them stay and what to look for (`verdict`), starts
//! handshakes for that (`rounds`), and activates the best answer (`answers`).

mod answers;
mod backoff;
mod candidates;
mod refusals;
mod resumption;
mod role;
mod rounds;
mod spare;
mod verdict;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::timeouts::{FAST_PING_DELAY, PING_INTERVAL, SLOW_PING_DELAY, STANDBY_PING_DELAY, TRIAL_DURATION};
use blindrelay_proto::{Contact, Delegated, DistributorId, ExchangeKey, Incarnation, Instant, StreamHeader, StreamId};
use blindrelay_transport::{Endpoint, Event, LinkId};

use self::answers::Attempt;
use self::backoff::Backoff;
pub use self::candidates::{Candidate, ZoneId};
use self::candidates::{CandidateList, Response};
use self::refusals::Refusals;
use self::resumption::ResumptionTokens;
pub use self::role::SelectorRole;
use self::rounds::{MAX_ROUND_INTERVAL, Search};
use crate::link_monitor::{FailoverReason, LinkMonitor};
use crate::message::{Greeting, Refusal};

/// The interval between checks while a link is suspect or on trial.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The silence before a ping on a link that carries nothing and is not about to.
const IDLE_PING_DELAY: Duration = STANDBY_PING_DELAY;

/// A change that the owner must act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SelectorEvent {
    /// The owner should send its hello on this link, and report progress on it.
    Activated(LinkId),
    /// This activated link has ended.
    Released(LinkId),
}

/// What the selector looks for, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Goal {
    /// A selected link is missing, has failed or must be left.
    Replacement,
    /// A selected link is degraded.
    Comparison,
    /// The selected relay asks for a move to the relay with the key `target`, if that states less than `max_load`.
    Redirect { target: ExchangeKey, max_load: u32 },
    /// A viewer lacks its spare link.
    Spare,
    /// A relay with a rank below `rank_limit` may be available.
    Preference { rank_limit: usize },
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
    candidate: Candidate,
    rank: usize,
    state: LinkState,
    monitor: LinkMonitor,
    /// Whether it was activated for a comparison with a degraded link.
    is_comparison: bool,
    /// How long it must have played before the next spare link.
    spare_delay: Duration,
    /// Why and since when the link must be replaced although it works.
    departure: Option<(FailoverReason, Instant)>,
    /// The relay's greeting, without the headers that the owner has taken.
    greeting: Greeting,
}

impl ActiveLink {
    fn key(&self) -> ExchangeKey {
        self.candidate.contact.key
    }

    fn is_selected(&self) -> bool {
        self.state == LinkState::Selected
    }

    fn needs_replacement(&self) -> bool {
        self.monitor.failure.is_some() || self.departure.is_some()
    }

    fn is_sound(&self) -> bool {
        !self.needs_replacement() && self.monitor.degradation.is_none()
    }
}

/// Chooses and replaces the links of a viewer, publisher, call party or child relay.
///
/// Each failover is counted in the endpoint's counters, under the name of its [`FailoverReason`].
pub struct RelaySelector {
    /// The broadcast whose [`Greeting`] every handshake asks for. A relay that lacks the stream
    /// too is then no reason for a trial.
    pub stream: Option<StreamId>,
    /// The key distributor whose header those greetings should carry too.
    pub distributor: Option<DistributorId>,
    /// The incarnation whose final bundle the owner lacks. A stalled relay that holds it is a reason for a trial.
    pub unfinished_incarnation: Option<Incarnation>,
    /// The bytes per second that the own link must carry for a comparison of relays. With a rate, a train precedes each
    /// such trial, because a second subscription would congest a link that is narrow itself.
    pub trial_rate: Option<f64>,
    /// Whether a handshake needs one of TLS first, which is ten times as long and which a browser penalizes if it fails.
    pub has_costly_handshakes: bool,
    role: SelectorRole,
    link_count: usize,
    candidates: CandidateList,
    /// In the order of their activation.
    links: Vec<ActiveLink>,
    attempts: Vec<Attempt>,
    search: Search,
    refusals: Refusals,
    resumption_tokens: ResumptionTokens,
    /// Spaces the comparisons, because the cause of a degradation may be the own link.
    comparison_backoff: Backoff,
    /// Spaces a viewer's attempts in other zones while the path to them is slow.
    remote_backoff: Backoff,
    redirect: Option<Goal>,
    spare: spare::SpareState,
    pinned: Option<LinkId>,
    /// How much further apart than usual the bundles on the pinned link are.
    added_interval: Duration,
    is_relaxed: bool,
    next_check: Instant,
    last_failover: Option<FailoverReason>,
    /// Failovers that the endpoint's counters do not hold yet.
    uncounted_failovers: Vec<FailoverReason>,
    events: VecDeque<SelectorEvent>,
}

impl RelaySelector {
    /// Returns a selector that starts connecting at its first `advance`.
    pub fn new(role: SelectorRole, candidates: impl IntoIterator<Item = Candidate>) -> Self {
        let mut selector = Self {
            stream: None,
            distributor: None,
            unfinished_incarnation: None,
            trial_rate: None,
            has_costly_handshakes: false,
            role,
            link_count: role.get_link_count(),
            candidates: CandidateList::default(),
            links: Vec::new(),
            attempts: Vec::new(),
            search: Search::default(),
            refusals: Refusals::default(),
            resumption_tokens: ResumptionTokens::default(),
            comparison_backoff: Backoff::default(),
            remote_backoff: Backoff::default(),
            redirect: None,
            spare: Default::default(),
            pinned: None,
            added_interval: Duration::ZERO,
            is_relaxed: false,
            next_check: Instant::ZERO,
            last_failover: None,
            uncounted_failovers: Vec::new(),
            events: VecDeque::new(),
        };
        selector.set_candidates(candidates);
        selector
    }

    /// Replaces the candidates, best first. Links to relays that are no longer listed are replaced.
    pub fn set_candidates(&mut self, candidates: impl IntoIterator<Item = Candidate>) {
        self.candidates.replace(candidates);
        self.resumption_tokens.schedule_refresh();
        self.set_local_count(0);
    }

    /// Marks the first `local_count` of a viewer's candidates as local, or all with 0. A search starts with them, and the
    /// selector moves to one when it can.
    pub fn set_local_count(&mut self, local_count: usize) {
        if self.is_viewer() {
            let entries = self.candidates.entries.iter_mut().enumerate();
            entries.for_each(|(index, entry)| entry.rank = usize::from(local_count > 0 && index >= local_count));
        }
        for link in &mut self.links {
            let entry = self.candidates.find_entry(&link.candidate.contact);
            let moved_entry = || self.candidates.entries.iter().find(|entry| entry.candidate.contact.key == link.key());
            link.rank = entry.or_else(moved_entry).map_or(usize::MAX, |entry| entry.rank);
            link.departure.take_if(|(reason, _)| *reason == FailoverReason::Unlisted);
            match entry {
                Some(entry) => link.candidate = entry.candidate,
                None => link.departure = link.departure.or(Some((FailoverReason::Unlisted, Instant::ZERO))),
            }
        }
        for attempt in &mut self.attempts {
            attempt.rank =
                self.candidates.find_entry(&attempt.candidate.contact).map_or(usize::MAX, |entry| entry.rank);
        }
        self.next_check = Instant::ZERO;
    }

    /// Changes the number of healthy links to keep.
    pub fn set_link_count(&mut self, link_count: usize) {
        if std::mem::replace(&mut self.link_count, link_count.max(1)) != link_count {
            self.next_check = Instant::ZERO;
        }
    }

    /// Marks `link` as the one that carries the owner's media, instead of the link that was pinned before. It stays
    /// open even when it is replaced, and its silence is detected sooner.
    pub fn pin(&mut self, link: Option<LinkId>) {
        if std::mem::replace(&mut self.pinned, link) != link {
            self.next_check = Instant::ZERO;
        }
    }

    /// Declares that the bundles on the pinned link are `added_interval` further apart than usual.
    pub fn set_added_interval(&mut self, added_interval: Duration) {
        self.added_interval = added_interval;
    }

    /// Sets whether the stream has long bundles, so that its links need no ping sooner than a viewer's.
    pub fn set_relaxed(&mut self, is_relaxed: bool) {
        self.is_relaxed = is_relaxed;
    }

    /// Returns the next unverified header that the relay of the activated `link` has sent in its greeting.
    pub fn take_header(&mut self, link: LinkId) -> Option<Box<Delegated<StreamHeader>>> {
        let greeting = &mut self.find_link_mut(link)?.greeting;
        greeting.header.take().or_else(|| greeting.key_stream_header.take())
    }

    /// Returns whether progress has been reported on `link`.
    pub fn is_proven(&self, link: LinkId) -> bool {
        self.find_link(link).is_some_and(|link| link.monitor.is_proven())
    }

    /// Returns whether the relay of the activated `link` has stopped answering.
    pub fn is_silent(&self, link: LinkId) -> bool {
        self.find_link(link).is_some_and(|link| link.monitor.is_silent())
    }

    /// Returns when the relay of the activated `link` has left a ping unanswered, unless a packet arrives. A silence takes more.
    pub fn get_answer_deadline(&self, link: LinkId, endpoint: &Endpoint) -> Option<Instant> {
        Some(self.find_link(link)?.monitor.get_answer_deadline(&endpoint.get_status(link)?))
    }

    /// Returns the number of relays among the candidates.
    pub fn get_relay_count(&self) -> usize {
        self.candidates.relay_count
    }

    /// Returns when `link` was activated.
    pub fn get_activation_time(&self, link: LinkId) -> Option<Instant> {
        self.find_link(link).map(|link| link.monitor.activated_at)
    }

    /// Returns the relay of the activated `link`.
    pub fn get_contact(&self, link: LinkId) -> Option<Contact> {
        self.find_link(link).map(|link| link.candidate.contact)
    }

    /// Returns the rank of the activated `link`, where 0 is the best.
    pub fn get_rank(&self, link: LinkId) -> Option<usize> {
        self.find_link(link).map(|link| link.rank)
    }

    /// Returns whether the relay of the activated `link` is in the zone of the first candidate.
    pub fn is_in_first_zone(&self, link: LinkId) -> bool {
        let first = self.candidates.entries.first();
        self.find_link(link).zip(first).is_some_and(|(link, first)| first.candidate.is_colocated(&link.candidate))
    }

    /// Returns whether the relay at `address` is in a viewer's zone, in which the viewer reaches no relay.
    pub fn is_return_target(&self, address: SocketAddr) -> bool {
        let entries = &self.candidates.entries;
        !self.has_local_link()
            && entries.last().is_some_and(|entry| self.is_remote(entry.rank))
            && entries.iter().any(|entry| entry.rank == 0 && entry.candidate.contact.address == address)
    }

    /// Returns whether `link` is selected, and not only on trial.
    pub fn is_selected(&self, link: LinkId) -> bool {
        self.find_link(link).is_some_and(ActiveLink::is_selected)
    }

    /// Returns whether `link` was activated for a comparison with a degraded link. The own link then has room for more
    /// than the degraded link delivers.
    pub fn is_comparison(&self, link: LinkId) -> bool {
        self.find_link(link).is_some_and(|link| link.is_comparison)
    }

    /// Returns whether a degraded link is, or would be, compared with one to another relay.
    pub fn can_compare(&self, now: Instant) -> bool {
        self.candidates.relay_count > 1 && self.comparison_backoff.is_due(now)
    }

    /// Returns when the relay at `link` announced its drain, if it has.
    pub fn get_drain_time(&self, link: LinkId) -> Option<Instant> {
        self.find_link(link)?.departure.filter(|(reason, _)| *reason == FailoverReason::Draining).map(|(_, time)| time)
    }

    /// Returns when a full relay last refused the owner, unless a relay has served it since.
    pub fn get_refusal_time(&self) -> Option<Instant> {
        self.refusals.unserved.and(self.refusals.last_time)
    }

    /// Iterates over all links, unfinished ones included.
    pub fn links(&self) -> impl Iterator<Item = LinkId> + '_ {
        self.active_links().chain(self.attempts.iter().map(|attempt| attempt.link))
    }

    /// Iterates over the activated links, oldest first.
    pub fn active_links(&self) -> impl DoubleEndedIterator<Item = LinkId> + '_ {
        self.links.iter().map(|link| link.id)
    }

    /// Returns the links that are proven and have not failed: the selected ones by rank, and then those on trial.
    /// A relay that drains or is unlisted counts only if there is no other.
    pub fn get_healthy_links(&self, now: Instant, endpoint: &Endpoint) -> Vec<LinkId> {
        let is_working = |link: &&ActiveLink| {
            let has_failed = |status| link.monitor.find_failure(now, &status).is_some();
            link.monitor.is_proven()
                && link.state != LinkState::Replaced
                && !endpoint.get_status(link.id).is_none_or(has_failed)
        };
        let mut links = Vec::from_iter(self.links.iter().filter(is_working));
        // A relay that is listed at other addresses serves until one of those does.
        let is_staying = |link: &&ActiveLink| {
            link.departure.is_none_or(|(reason, _)| reason == FailoverReason::Unlisted && link.rank != usize::MAX)
        };
        if links.iter().any(is_staying) {
            links.retain(is_staying);
        }
        // An idle link does not show whether a fault remains, and the first link carries a publisher's whole stream.
        let is_demoted = |link: &ActiveLink| {
            self.role == SelectorRole::Publisher
                && self.candidates.get_history(&link.candidate.contact).last_fault.is_some()
        };
        links.sort_by_key(|link| (!link.is_selected(), is_demoted(link), link.rank));
        links.iter().map(|link| link.id).collect()
    }

    /// Returns the reason of the latest failover, once.
    pub fn take_failover_reason(&mut self) -> Option<FailoverReason> {
        self.last_failover.take()
    }

    /// Follows the connection, the greeting and the end of this selector's links. Other events are ignored.
    pub fn handle_event(&mut self, now: Instant, event: &Event) {
        match (event, self.find_index(event.link())) {
            (Event::Closed { .. }, Some(index)) => {
                self.record_departure(now, index, FailoverReason::Closed);
                self.remove_link(index);
            }
            (Event::Connected { .. } | Event::Datagram { .. } | Event::Closed { .. }, None) => {
                self.handle_attempt_event(now, event)
            }
            _ => return,
        }
        self.next_check = now;
    }

    /// Records that the activated `link` has delivered what the owner needs from it, and that this was new at `time`.
    pub fn report_progress(&mut self, time: Instant, link: LinkId) {
        let Some(link) = self.find_link_mut(link) else { return };
        let was_proven = link.monitor.is_proven();
        link.monitor.record_progress(time);
        self.refusals.record_service();
        if !was_proven {
            self.next_check = Instant::ZERO;
        }
    }

    /// Records that a delivery on `link` was deficient. The link is degraded while such reports continue.
    pub fn report_defect(&mut self, now: Instant, link: LinkId, reason: FailoverReason) {
        let Some(link) = self.find_link_mut(link) else { return };
        let had_defect = link.monitor.has_defect();
        link.monitor.record_defect(now, reason);
        if !had_defect {
            self.next_check = now;
        }
    }

    /// Treats `link` as failed while there is a `reason`. It stays unless another link does better.
    pub fn set_suspicion(&mut self, link: LinkId, reason: Option<FailoverReason>) {
        let Some(link) = self.find_link_mut(link) else { return };
        if std::mem::replace(&mut link.monitor.declared_failure, reason) != reason {
            self.next_check = Instant::ZERO;
        }
    }

    /// Records another node's report that the relay at `link` is silent. Fewer unanswered pings then show the same.
    pub fn confirm_silence(&mut self, now: Instant, link: LinkId) {
        self.find_link_mut(link).into_iter().for_each(|link| link.monitor.silence_report_time = now);
        self.next_check = now;
    }

    /// Counts the lag of `link` from `now`, because the owner has come one step closer to progress.
    pub fn restart_stall_timeout(&mut self, now: Instant, link: LinkId) {
        self.find_link_mut(link).into_iter().for_each(|link| link.monitor.stall_start = now);
    }

    /// Counts the lag of all links from `time` at the earliest, because the stream's publisher is known to be down.
    pub fn excuse_stall(&mut self, time: Instant) {
        self.links.iter_mut().for_each(|link| link.monitor.stall_start = link.monitor.stall_start.max(time));
    }

    /// Gives the relay at `link`, which reports a fault of its own source, time to repair it: one more stall timeout,
    /// and a longer comparison. Earlier comparisons say nothing about this fault.
    pub fn handle_source_fault(&mut self, now: Instant, link: LinkId, is_crowded: bool) {
        let crowd_delay = if is_crowded { rounds::CROWD_DELAY } else { Duration::ZERO };
        self.find_link_mut(link).into_iter().for_each(|link| link.monitor.record_source_fault(now, crowd_delay));
        if self.is_selected(link) {
            self.comparison_backoff.reset(now + TRIAL_DURATION);
        }
    }

    /// Records that a relay has accepted the owner's hello.
    pub fn handle_welcome(&mut self) {
        self.refusals.record_service();
    }

    /// Replaces `link`. A draining relay serves on until its replacement does.
    pub fn handle_refusal(
        &mut self,
        now: Instant,
        link: LinkId,
        refusal: Refusal,
        retry_after_ms: u16,
        endpoint: &mut Endpoint,
    ) {
        let Some(index) = self.find_index(link) else { return };
        let contact = self.links[index].candidate.contact;
        tracing::debug!(?link, ?refusal, retry_after_ms, "the relay sent a refusal");
        if refusal == Refusal::Draining {
            // A repeated refusal must not extend the timeouts that start at the drain's time.
            self.links[index].departure = Some((FailoverReason::Draining, self.get_drain_time(link).unwrap_or(now)));
            self.next_check = now;
        } else {
            self.reject(now, link, FailoverReason::Refused, endpoint);
        }
        let response = match refusal {
            Refusal::Draining => Response::Absence,
            Refusal::Full => Response::Overload,
            _ => Response::Greeting,
        };
        self.record_refusal(now, &contact, response, retry_after_ms);
    }

    fn record_refusal(&mut self, now: Instant, contact: &Contact, response: Response, retry_after_ms: u16) {
        // A capacity refusal is not authenticated, so it cannot exclude a relay for long.
        let retry_after = Duration::from_millis(retry_after_ms.into()).min(MAX_ROUND_INTERVAL);
        self.candidates.record_refusal(now, contact, response, retry_after);
        // A child relay never slows down, because its whole audience waits for it.
        if response == Response::Overload && self.role != SelectorRole::ChildRelay {
            self.refusals.record_refusal(now, self.has_working_link());
        }
    }

    /// Returns an address of the candidate with `key`, if that is in the viewer's zone.
    pub fn find_local_address(&self, key: ExchangeKey) -> Option<SocketAddr> {
        let entries = self.candidates.entries.iter().filter(|entry| !self.is_remote(entry.rank));
        entries.map(|entry| entry.candidate.contact).find(|contact| contact.key == key).map(|contact| contact.address)
    }

    /// Moves from the selected `link` to the relay with the key `target`, if that is a candidate, states a load below
    /// `max_load` and delivers as well.
    pub fn handle_redirect(&mut self, now: Instant, link: LinkId, target: ExchangeKey, max_load: u32) {
        // A move on a link that loses frames by itself would lose more. A congested relay omits layers, though.
        let can_move = |link: &ActiveLink| {
            link.monitor.is_stable(now)
                || matches!(link.monitor.get_suspicion(), Some((FailoverReason::MissingLayer, _)))
        };
        if self.is_selected(link) && self.find_link(link).is_some_and(can_move) {
            tracing::debug!(?link, max_load, "the relay asked for a move");
            self.redirect.get_or_insert(Goal::Redirect { target, max_load });
            self.next_check = now;
        }
    }

    /// Commits to leaving the selected `link` for the newest trial, if that is a planned move. Returns whether it is.
    /// The owner may then end the subscription on `link` at once, which a link without room for two copies needs.
    pub fn commit_move(&mut self, now: Instant, link: LinkId) -> bool {
        let reason = match self.search.goal {
            Some(Goal::Redirect { .. }) => Some(FailoverReason::Rebalance),
            Some(Goal::Preference { .. }) => Some(FailoverReason::Preference),
            _ => None,
        };
        let Some(link) = self.find_link_mut(link) else { return false };
        // A deficient link may be as good as any, so only a trial can replace it.
        let reason = reason.filter(|_| link.is_sound() && !link.monitor.has_defect());
        link.departure = link.departure.or(reason.map(|reason| (reason, now)));
        link.departure.is_some()
    }

    /// Closes `link` at once and avoids its relay for a while.
    pub fn reject(&mut self, now: Instant, link: LinkId, reason: FailoverReason, endpoint: &mut Endpoint) {
        if let Some(index) = self.find_index(link) {
            self.record_departure(now, index, reason);
            endpoint.close(self.remove_link(index));
            self.fill_vacancies();
            (self.search.next_round, self.next_check) = (now, now);
        }
    }

    /// Closes every link and makes no more.
    pub fn close(&mut self, endpoint: &mut Endpoint) {
        self.links().for_each(|link| endpoint.close(link));
        self.candidates.replace([]);
        (self.links, self.attempts, self.events) = Default::default();
    }

    /// Returns the next change.
    pub fn poll_event(&mut self) -> Option<SelectorEvent> {
        self.events.pop_front()
    }

    /// Returns when [`advance`](Self::advance) has work.
    pub fn poll_timeout(&self) -> Option<Instant> {
        (self.candidates.relay_count > 0 || self.links().next().is_some()).then_some(self.next_check)
    }

    /// Opens, activates and closes links as their condition requires.
    pub fn advance(&mut self, now: Instant, endpoint: &mut Endpoint) {
        if now < self.next_check {
            return;
        }
        self.update_monitors(now, endpoint);
        self.update_spare_pause(now, endpoint);
        self.replace_links(now);
        self.update_goal(now);
        self.close_surplus_links(now, endpoint);
        // The end of a trial may have started a pause.
        self.update_goal(now);
        let search_time = self.advance_search(now, endpoint);
        self.uncounted_failovers.drain(..).for_each(|reason| endpoint.counters_mut().increment(reason));

        let get_check_time = |link: &ActiveLink| {
            let is_settled = link.is_selected() && link.is_sound() && !link.monitor.has_defect();
            let failure_time = Some(link.monitor.get_failure_time()).filter(|time| *time > now);
            failure_time.filter(|time| is_settled || *time < now + CHECK_INTERVAL).unwrap_or(now + CHECK_INTERVAL)
        };
        let other_times = search_time.into_iter().chain(self.find_spare_check_time(now));
        self.next_check =
            self.links.iter().map(get_check_time).chain(other_times).min().unwrap_or(now + CHECK_INTERVAL);
    }

    fn update_monitors(&mut self, now: Instant, endpoint: &mut Endpoint) {
        // A call's party pings its standbys by itself as soon as a packet is overdue on the pinned link.
        let are_standbys_idle = self.role == SelectorRole::CallParty
            && self.pinned.and_then(|link| self.find_link(link)).is_some_and(ActiveLink::is_sound);
        let proven_links = self.links.iter().filter(|link| link.monitor.is_proven());
        let newest_progress = proven_links.map(|link| link.monitor.last_progress).max().unwrap_or_default();
        let has_queue = |link: &LinkId| endpoint.get_status(*link).is_some_and(|it| it.queue_delay > PING_INTERVAL);
        let queued_links = Vec::from_iter(self.active_links().filter(has_queue));
        for link in &mut self.links {
            let Some(status) = endpoint.get_status(link.id) else { continue };
            if queued_links.iter().any(|other| *other != link.id) {
                link.monitor.last_shared_queue = now;
            }
            let ping_delay = match link.state {
                // A trial without media needs the pings to measure its loss.
                LinkState::Trial if self.role.get_stall_timeout().is_none() => FAST_PING_DELAY,
                _ if self.is_relaxed => SLOW_PING_DELAY,
                _ if self.pinned == Some(link.id) => FAST_PING_DELAY + self.added_interval,
                // A parent relay sends every bundle at once.
                _ if self.role == SelectorRole::ChildRelay => FAST_PING_DELAY,
                _ if are_standbys_idle && link.monitor.estimate_loss().is_some() => IDLE_PING_DELAY,
                _ => SLOW_PING_DELAY,
            };
            let previous_suspicion = link.monitor.get_suspicion();
            // The owner may have moved its pin because of a silence, which the previous delay must therefore judge.
            link.monitor.update(now, status, newest_progress);
            if link.monitor.set_ping_delay(now, ping_delay) {
                endpoint.set_ping_delay(link.id, ping_delay);
            }
            if link.monitor.get_suspicion() != previous_suspicion {
                let reason = link.monitor.get_suspicion().map(|(reason, _)| reason);
                tracing::debug!(link = ?link.id, ?reason, "the suspicion about the link changed");
            }
        }
    }

    fn is_viewer(&self) -> bool {
        self.role == SelectorRole::Viewer
    }

    /// Returns whether `rank` is that of a relay outside a viewer's zone.
    fn is_remote(&self, rank: usize) -> bool {
        self.is_viewer() && rank > 0
    }

    /// Returns whether a relay that is not remote is reachable, whatever it delivers.
    fn has_local_link(&self) -> bool {
        self.links.iter().any(|link| !self.is_remote(link.rank) && !link.monitor.is_silent())
    }

    fn has_working_link(&self) -> bool {
        self.links.iter().any(|link| link.monitor.failure.is_none())
    }

    fn find_index(&self, id: LinkId) -> Option<usize> {
        self.links.iter().position(|link| link.id == id)
    }

    fn find_link(&self, id: LinkId) -> Option<&ActiveLink> {
        self.links.iter().find(|link| link.id == id)
    }

    fn find_link_mut(&mut self, id: LinkId) -> Option<&mut ActiveLink> {
        self.links.iter_mut().find(|link| link.id == id)
    }

    fn selected_links(&self) -> impl Iterator<Item = &ActiveLink> {
        self.links.iter().filter(|link| link.is_selected())
    }

    fn trial_links(&self) -> impl Iterator<Item = &ActiveLink> {
        self.links.iter().filter(|link| link.state == LinkState::Trial)
    }

    fn remove_link(&mut self, index: usize) -> LinkId {
        let link = self.links.remove(index).id;
        self.resumption_tokens.remove_link(link);
        self.events.push_back(SelectorEvent::Released(link));
        link
    }

    /// Delays the next attempt on `contact`. A viewer tries its next worker, which may have room.
    fn record_failure(&mut self, now: Instant, contact: Contact, is_fault: bool) {
        let steering_step = u8::from(self.is_viewer());
        self.candidates.update_entry(&contact, |entry| {
            entry.history.record_failure(now, is_fault);
            entry.candidate.steering = entry.candidate.steering.wrapping_add(steering_step);
        });
    }
}
