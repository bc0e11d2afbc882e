//! Keeps links to healthy relays out of a list of candidates.
//!
//! A suspicion about a selected link opens a second one, the trial. Both deliver until one has shown that it is
//! better, so a fault of the own link, or of the stream's source, moves nobody.
//!
//! Each check decides what to look for (`goal`), runs the handshakes for that (`rounds`, `search`), and decides which links stay
//! (`verdict`).

mod backoff;
mod candidates;
mod goal;
mod refusals;
mod resumption;
mod rounds;
mod search;
mod verdict;
mod zone;

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::timeouts::{FAST_PING_DELAY, SLOW_PING_DELAY};
use blindrelay_proto::{Contact, Delegated, ExchangeKey, Incarnation, Instant, StreamHeader, StreamId};
use blindrelay_transport::{Endpoint, Event, LinkId, ResumptionGrant, ResumptionProof};

use self::backoff::Backoff;
pub use self::candidates::{Candidate, ZoneId};
use self::candidates::{CandidateList, Response};
use self::goal::Redirect;
use self::refusals::Refusals;
use self::resumption::ResumptionTokens;
use self::search::{NARROW_LINK_PAUSE, Search};
use crate::link_monitor::{FailoverReason, LinkMonitor};
use crate::message::{MessageEndpoint, Refusal};

/// The interval between checks while a link is suspect or on trial.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The longest pause of a backoff. A relay's is short, because its whole audience waits for it.
const MAX_PAUSE: Duration = Duration::from_secs(120);
const MAX_RELAY_PAUSE: Duration = Duration::from_secs(2);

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

impl SelectorPolicy {
    fn is_child_relay(&self) -> bool {
        self.prefers_earlier && self.stall_timeout.is_some()
    }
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
    /// Whether it was activated for a comparison with a degraded link.
    is_comparison: bool,
    /// Why and since when the link must be replaced although it works.
    departure: Option<(FailoverReason, Instant)>,
    /// The header of the relay's greeting, until the owner takes it.
    header: Option<Box<Delegated<StreamHeader>>>,
}

impl ActiveLink {
    fn is_selected(&self) -> bool {
        self.state == LinkState::Selected
    }

    /// Returns whether the relay is listed only at other addresses. The link serves until one of those does.
    fn has_relay_moved(&self) -> bool {
        matches!(self.departure, Some((FailoverReason::Unlisted, _))) && self.rank != usize::MAX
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
    /// The incarnation whose final bundle the owner lacks.
    unfinished_incarnation: Option<Incarnation>,
    trial_rate: Option<f64>,
    is_sending_only: bool,
    candidates: CandidateList,
    /// In the order of their activation.
    links: Vec<ActiveLink>,
    search: Search,
    refusals: Refusals,
    resumption_tokens: ResumptionTokens,
    /// Spaces the comparisons, because the cause of a degradation may be the own link.
    comparison_backoff: Backoff,
    remote_backoff: Backoff,
    redirect: Option<Redirect>,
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
            unfinished_incarnation: None,
            trial_rate: None,
            is_sending_only: false,
            candidates: CandidateList::new(policy.prefers_earlier),
            links: Vec::new(),
            search: Search::default(),
            refusals: Refusals::default(),
            resumption_tokens: ResumptionTokens::default(),
            comparison_backoff: Backoff::new(if policy.is_child_relay() { MAX_RELAY_PAUSE } else { MAX_PAUSE }),
            remote_backoff: Backoff::new(MAX_PAUSE),
            redirect: None,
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

    /// Sets the `incarnation` whose final bundle the owner lacks. A stalled relay that holds it is a reason for a trial.
    pub fn set_unfinished_incarnation(&mut self, incarnation: Option<Incarnation>) {
        self.unfinished_incarnation = incarnation;
    }

    /// Sets the bytes per second that the own link must carry for a comparison of relays. With a `rate`, a train
    /// precedes each such trial, because a second subscription would congest a link that is narrow itself.
    pub fn set_trial_rate(&mut self, rate: f64) {
        self.trial_rate = Some(rate);
    }

    /// Returns whether the relay of `link` has announced its shutdown.
    pub fn is_draining(&self, link: LinkId) -> bool {
        self.find_index(link)
            .is_some_and(|index| matches!(self.links[index].departure, Some((FailoverReason::Draining, _))))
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
        self.resumption_tokens.schedule_refresh();
        self.update_ranks();
    }

    /// Marks the first `local_count` candidates as local. A search starts with them, and the selector moves to one
    /// when it can. Without a call, all candidates are local.
    pub fn set_local_count(&mut self, local_count: usize) {
        self.candidates.local_count = if local_count == 0 { usize::MAX } else { local_count };
        self.update_ranks();
    }

    /// Sets further relays, each with its addresses, that replace full ones: first for the local candidates, and then for
    /// the others.
    pub fn set_reserves(&mut self, reserves: [Vec<Vec<Candidate>>; 2]) {
        self.candidates.set_reserves(reserves);
    }

    /// Keeps the candidates `contacts` even when they are full, because the client may be unable to reach the reserves.
    pub fn set_permanent_contacts(&mut self, contacts: Vec<Contact>) {
        self.candidates.permanent_contacts = contacts;
    }

    fn update_ranks(&mut self) {
        for link in &mut self.links {
            link.rank = self.candidates.find_relay_rank(&link.contact).unwrap_or(usize::MAX);
            if self.candidates.find_rank(&link.contact).is_none() {
                link.departure.get_or_insert((FailoverReason::Unlisted, Instant::ZERO));
            } else {
                link.departure.take_if(|(reason, _)| *reason == FailoverReason::Unlisted);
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

    /// Returns when `link` was activated.
    pub fn get_activation_time(&self, link: LinkId) -> Option<Instant> {
        self.find_link(link).map(|link| link.monitor.activated_at)
    }

    /// Returns the relay of the activated `link`.
    pub fn get_contact(&self, link: LinkId) -> Option<Contact> {
        self.find_link(link).map(|link| link.contact)
    }

    /// Returns the rank of the activated `link`, where 0 is the best.
    pub fn get_rank(&self, link: LinkId) -> Option<usize> {
        self.find_link(link).map(|link| link.rank)
    }

    /// Returns whether the relay of the activated `link` is in the zone of the first candidate.
    pub fn is_in_first_zone(&self, link: LinkId) -> bool {
        self.find_link(link).is_some_and(|link| self.candidates.is_in_first_zone(&link.contact))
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
                && (link.departure.is_none() || link.has_relay_moved())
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

    /// Returns whether `link` was activated for a comparison with a degraded link. The own link then has room for more
    /// than the degraded link delivers.
    pub fn is_comparison(&self, link: LinkId) -> bool {
        self.find_link(link).is_some_and(|link| link.is_comparison)
    }

    /// Returns whether a degraded link is, or would be, compared with one to another relay.
    pub fn can_compare(&self, now: Instant) -> bool {
        self.candidates.get_relay_count() > 1 && self.comparison_backoff.is_due(now)
    }

    /// Returns the reason of the latest failover, once.
    pub fn take_failover_reason(&mut self) -> Option<FailoverReason> {
        self.last_failover.take()
    }

    /// Follows the connection, the greeting and the end of this selector's links. Other events are ignored.
    pub fn handle_event(&mut self, now: Instant, event: &Event) {
        match event {
            Event::Connected { link, .. } => self.search.handle_connection(now, *link, &mut self.candidates),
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
            self.refusals.record_service();
        }
    }

    /// Records that a relay has accepted the owner's hello.
    pub fn handle_welcome(&mut self) {
        self.refusals.record_service();
    }

    /// Asks the relay at `link`, which has accepted the owner's hello, for resumption tokens if that is due.
    pub fn refresh_resumption_tokens(&mut self, now: Instant, link: LinkId, endpoint: &mut Endpoint) {
        if let Some(request) = self.resumption_tokens.poll_request(now, link, self.candidates.iterate_keys()) {
            endpoint.send(link, &request);
        }
    }

    /// Stores the tokens of `grant`, if it answers the request on `link`. Later initiations carry their proofs.
    pub fn handle_resumption_grant(&mut self, link: LinkId, grant: ResumptionGrant) {
        self.resumption_tokens.handle_grant(link, grant);
    }

    /// Makes the owner a joiner again.
    pub fn discard_resumption_tokens(&mut self) {
        self.resumption_tokens = ResumptionTokens::default();
    }

    /// Returns the proof for the hello on the activated `link`, if there is a token for its relay.
    pub fn create_resumption_proof(&self, link: LinkId, endpoint: &Endpoint) -> Option<ResumptionProof> {
        let token = self.resumption_tokens.get_token(self.get_contact(link)?.key)?;
        Some(token.create_proof(&endpoint.get_channel_binding(link)?))
    }

    /// Returns when a full relay last refused the owner, unless a relay has served it since.
    pub fn get_refusal_time(&self) -> Option<Instant> {
        self.refusals.get_unserved_time()
    }

    /// A child relay never slows down, because its whole audience waits for it.
    fn record_full_relay(&mut self, now: Instant) {
        if !self.policy.is_child_relay() {
            self.refusals.record_refusal(now, self.links.iter().any(|link| !link.monitor.has_failed()));
        }
    }

    /// Counts the stall timeout of `link` from `now`, because the owner has come one step closer to progress.
    pub fn restart_stall_timeout(&mut self, now: Instant, link: LinkId) {
        if let Some(index) = self.find_index(link) {
            self.links[index].monitor.restart_stall_timeout(now);
        }
    }

    /// Gives the relay at `link`, which reports a fault of its own source, time to repair it: one more stall timeout,
    /// counted from `now` at the latest, and a longer comparison. Earlier comparisons say nothing about this fault.
    pub fn handle_source_fault(&mut self, now: Instant, link: LinkId) {
        if let Some(index) = self.find_index(link) {
            self.links[index].monitor.record_source_fault(now);
            if self.links[index].is_selected() && !self.policy.prefers_earlier {
                self.comparison_backoff.reset(NARROW_LINK_PAUSE);
            }
        }
    }

    /// Treats `link` as failed until [`clear_suspicion`](Self::clear_suspicion). It stays unless another link does better.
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
            let monitor = &mut self.links[index].monitor;
            if !monitor.has_defect() {
                self.next_check = now;
            }
            monitor.record_defect(now, reason);
        }
    }

    /// Returns when the relay at `link` announced its drain, if it has.
    pub fn get_drain_time(&self, link: LinkId) -> Option<Instant> {
        let (reason, time) = self.find_link(link)?.departure?;
        (reason == FailoverReason::Draining).then_some(time)
    }

    /// Replaces `link`. A proven link of a draining relay stays until its replacement is proven.
    pub fn handle_refusal(
        &mut self,
        now: Instant,
        link: LinkId,
        refusal: Refusal,
        retry_after_ms: u16,
        endpoint: &mut Endpoint,
    ) {
        let Some(index) = self.find_index(link) else { return };
        self.candidates.record_retry_after(now, &self.links[index].contact, retry_after_ms);
        tracing::debug!(?link, ?refusal, retry_after_ms, "the relay sent a refusal");
        match refusal {
            Refusal::Draining => self.candidates.record_response(&self.links[index].contact, Response::Absence),
            Refusal::Full => self.candidates.record_response(&self.links[index].contact, Response::Overload),
            _ => {}
        }
        if refusal == Refusal::Draining && self.links[index].monitor.is_proven() {
            // A repeated refusal must not extend the timeouts that start at `drain_time`.
            let drain_time = self.get_drain_time(link).unwrap_or(now);
            self.links[index].departure = Some((FailoverReason::Draining, drain_time));
            self.next_check = now;
        } else {
            self.reject(now, link, FailoverReason::Refused, endpoint);
        }
        if refusal == Refusal::Full {
            self.record_full_relay(now);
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
            tracing::debug!(?link, max_load, "the relay asked for a move");
            self.redirect.get_or_insert(Redirect { link, target, max_load });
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
            self.search.make_round_due(now);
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
        let goal = self.update_goal(now);
        self.close_surplus_links(now, goal, endpoint);
        // The end of a trial may have started a pause.
        let goal = self.update_goal(now);
        let search_time = self.advance_search(now, goal, endpoint);
        self.uncounted_failovers.drain(..).for_each(|reason| endpoint.counters_mut().increment(reason));

        let get_check_time = |link: &ActiveLink| {
            let is_settled = link.is_selected()
                && link.monitor.suspicion().is_none()
                && !link.monitor.has_defect()
                && link.departure.is_none();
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
        // A parent relay sends every bundle at once.
        let is_unbatched = self.policy.is_child_relay();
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
                let previous_suspicion = link.monitor.suspicion();
                link.monitor.update(now, status.into());
                match link.monitor.suspicion() {
                    suspicion if suspicion == previous_suspicion => {}
                    Some((reason, _)) => tracing::debug!(link = ?link.id, ?reason, "the link is suspect"),
                    None => tracing::debug!(link = ?link.id, "the link recovered"),
                }
            }
        }
    }

    fn close_link(&mut self, index: usize, endpoint: &mut Endpoint) {
        endpoint.close(self.links[index].id);
        self.remove_link(index);
    }

    fn remove_link(&mut self, index: usize) {
        let link = self.links.remove(index);
        self.resumption_tokens.remove_link(link.id);
        self.events.push_back(SelectorEvent::Released(link.id));
    }
}
