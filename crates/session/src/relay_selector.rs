//! Failover: keeps links to healthy relays out of an ordered list of candidates, making new links before breaking old.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::{Contact, Instant};

use crate::message::Refusal;
use blindrelay_transport::{Backoff, Endpoint, Event, LinkId};

/// A relay is suspect after this much silence plus one and a half round trips. Pings start well before.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(350);
/// While links are lacking, more candidates are tried at this interval.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(200);
const MAX_ATTEMPT_COUNT: usize = 5;
/// A search is limited to the local candidates for this long, and for longer once one of them has answered.
const LOCAL_SEARCH_DURATION: Duration = Duration::from_millis(600);
const ANSWERED_LOCAL_SEARCH_DURATION: Duration = Duration::from_millis(1600);
/// An unanswered attempt makes room for another candidate after this time.
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(900);
/// After the first answer of a race, the other answers are awaited this long to compare loads.
const COMPARISON_DELAY: Duration = Duration::from_millis(25);
/// A race has this many candidates while the relay in use is draining, so that it finds a relay that has restarted.
const WIDE_RACE_COUNT: usize = 5;
/// In such a race each load is raised by a random share of up to this, so that viewers spread over equal relays.
const WIDE_RACE_DITHER: f64 = 0.25;
/// A candidate that failed or was full is not tried again for this long.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// The same for a candidate that distrusts this side, is draining or sent invalid data. It drops to
/// [`RETRY_DELAY`] once another candidate has failed too and no link is healthy.
const REJECTION_DELAY: Duration = Duration::from_secs(3);
/// When no other candidate is left, a link that answers but has been useless for this long is made anew.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// A draining relay's link is closed after this long if one other link is healthy, even if the policy requires more.
const DRAIN_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// A proven link whose relay reports that it is full stays, unless another link is proven within this time.
const REDIRECT_DURATION: Duration = Duration::from_millis(900);
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
const MAX_STALL_BACKOFF_EXPONENT: u32 = 3;

/// A relay that may be selected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Candidate {
    /// Its address and key.
    pub contact: Contact,
    /// The steering byte of the worker to reach.
    pub steering: u8,
}

/// What a [`RelaySelector`] maintains.
#[derive(Clone, Copy, Debug)]
pub struct SelectorPolicy {
    /// The number of healthy links to keep.
    pub link_count: usize,
    /// How many candidates are tried at once. Of those that answer, the earliest or the least loaded is used.
    pub race_count: usize,
    /// Whether to move back to an earlier candidate when it returns.
    pub prefers_earlier: bool,
    /// A link is unhealthy when the owner has reported no progress on it for this long plus two round trips.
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
enum Phase {
    Connecting,
    Connected,
    /// Activated, without progress so far.
    Activated,
    Proven,
}

struct Attempt {
    link: LinkId,
    candidate: Candidate,
    phase: Phase,
    /// The start of the phase, or the last progress.
    since: Instant,
    /// The relay is draining, so the link is used only until it is replaced.
    is_retiring: bool,
    /// When the relay announced its drain.
    draining_since: Option<Instant>,
    /// The link counts as unhealthy until this time.
    redirect_end: Instant,
}

/// Chooses and replaces the links of a viewer, publisher, call party or child relay.
pub struct RelaySelector {
    policy: SelectorPolicy,
    /// Each candidate with the time before which it is not tried.
    candidates: Vec<(Candidate, Instant)>,
    attempts: Vec<Attempt>,
    /// Where the search for the next candidate starts. It returns to 0 whenever no link is lacking.
    cursor: usize,
    next_attempt: Instant,
    next_check: Instant,
    /// Activations since the last progress. When the source itself is down, this slows the search.
    unproven_activation_count: u32,
    /// How many of the first candidates are local; 0 if there is no such distinction.
    local_count: usize,
    /// The start of the current search, and whether any candidate has answered since.
    search: Option<(Instant, bool)>,
    pinned: Option<LinkId>,
    events: VecDeque<SelectorEvent>,
}

impl RelaySelector {
    /// Returns a selector that starts connecting at its first `advance`.
    pub fn new(policy: SelectorPolicy, candidates: impl IntoIterator<Item = Candidate>) -> Self {
        let mut selector = Self {
            policy,
            candidates: Vec::new(),
            attempts: Vec::new(),
            cursor: 0,
            next_attempt: Instant::ZERO,
            next_check: Instant::ZERO,
            unproven_activation_count: 0,
            local_count: 0,
            search: None,
            pinned: None,
            events: VecDeque::new(),
        };
        selector.set_candidates(candidates);
        selector
    }

    /// Replaces the candidates, best first. Links to relays that are no longer listed are replaced.
    pub fn set_candidates(&mut self, candidates: impl IntoIterator<Item = Candidate>) {
        self.candidates = candidates.into_iter().map(|candidate| (candidate, Instant::ZERO)).collect();
        for attempt in &mut self.attempts {
            attempt.is_retiring |=
                !self.candidates.iter().any(|(candidate, _)| candidate.contact == attempt.candidate.contact);
        }
        self.cursor = 0;
        self.next_check = Instant::ZERO;
    }

    /// Marks the first `local_count` candidates as local. A search waits for them before it tries the others, because a
    /// crowd that moves to remote relays can saturate the network in between.
    pub fn set_local_count(&mut self, local_count: usize) {
        self.local_count = local_count;
    }

    /// Changes the number of healthy links to keep.
    pub fn set_link_count(&mut self, link_count: usize) {
        self.policy.link_count = link_count.max(1);
        self.next_check = Instant::ZERO;
    }

    /// Returns the number of candidates.
    pub fn get_candidate_count(&self) -> usize {
        self.candidates.len()
    }

    /// Returns the relay of `link`.
    pub fn get_contact(&self, link: LinkId) -> Option<Contact> {
        self.attempts.iter().find(|attempt| attempt.link == link).map(|attempt| attempt.candidate.contact)
    }

    /// Returns whether progress has been reported on `link`.
    pub fn is_proven(&self, link: LinkId) -> bool {
        self.attempts.iter().any(|attempt| attempt.link == link && attempt.phase == Phase::Proven)
    }

    /// Iterates over all links, unfinished ones included.
    pub fn links(&self) -> impl Iterator<Item = LinkId> + '_ {
        self.attempts.iter().map(|attempt| attempt.link)
    }

    /// Iterates over the activated links, oldest first.
    pub fn active_links(&self) -> impl DoubleEndedIterator<Item = LinkId> + '_ {
        self.attempts
            .iter()
            .filter(|attempt| matches!(attempt.phase, Phase::Activated | Phase::Proven))
            .map(|attempt| attempt.link)
    }

    /// Returns the links that are proven and healthy, best first.
    pub fn get_healthy_links(&self, now: Instant, endpoint: &Endpoint) -> Vec<LinkId> {
        let mut proven: Vec<_> = self
            .attempts
            .iter()
            .filter(|attempt| attempt.phase == Phase::Proven && self.is_healthy(now, attempt, endpoint))
            .collect();
        proven.sort_by_key(|attempt| self.get_rank(attempt));
        proven.iter().map(|attempt| attempt.link).collect()
    }

    /// Follows the connection and the end of this selector's links. Other events are ignored.
    pub fn handle_event(&mut self, now: Instant, event: &Event) {
        let (Event::Connected { link } | Event::Closed { link }) = event else { return };
        let Some(index) = self.attempts.iter().position(|attempt| attempt.link == *link) else { return };
        if matches!(event, Event::Closed { .. }) {
            self.remove_attempt(index, now + RETRY_DELAY);
        } else {
            (self.attempts[index].phase, self.attempts[index].since) = (Phase::Connected, now);
            if let Some((_, is_answered)) = &mut self.search {
                *is_answered = true;
            }
        }
        self.next_check = now;
    }

    /// Records that the activated `link` has delivered what the owner needs from it.
    pub fn report_progress(&mut self, now: Instant, link: LinkId) {
        if let Some(attempt) = self.attempts.iter_mut().find(|attempt| attempt.link == link) {
            if std::mem::replace(&mut attempt.phase, Phase::Proven) != Phase::Proven {
                self.next_check = now;
            }
            attempt.since = now;
            self.unproven_activation_count = 0;
        }
    }

    /// Starts the stall timeout of `link` again, but at most that timeout later, so a backoff lengthens it only once.
    pub fn extend_stall_timeout(&mut self, now: Instant, link: LinkId) {
        if let Some(attempt) = self.attempts.iter_mut().find(|attempt| attempt.link == link) {
            attempt.since = now.min(attempt.since + self.policy.stall_timeout.unwrap_or_default());
        }
    }

    /// Replaces `link`. A proven link of a draining or full relay stays until its replacement is proven.
    pub fn handle_refusal(&mut self, now: Instant, link: LinkId, refusal: Refusal, endpoint: &mut Endpoint) {
        match self.attempts.iter_mut().find(|attempt| attempt.link == link) {
            Some(attempt) if refusal == Refusal::Draining && attempt.phase == Phase::Proven => {
                attempt.draining_since.get_or_insert(now);
                (attempt.is_retiring, self.next_check) = (true, now)
            }
            Some(attempt) if refusal == Refusal::Full && attempt.phase == Phase::Proven => {
                (attempt.redirect_end, self.next_check) = (now + REDIRECT_DURATION, now)
            }
            _ if refusal == Refusal::Full => self.close_link(now, link, RETRY_DELAY, endpoint),
            _ => self.reject(now, link, endpoint),
        }
    }

    /// Keeps `link` open even when better links exist, instead of the link that was pinned before.
    pub fn pin(&mut self, link: Option<LinkId>) {
        self.pinned = link;
    }

    /// Closes `link` at once and avoids its relay for a while.
    pub fn reject(&mut self, now: Instant, link: LinkId, endpoint: &mut Endpoint) {
        self.close_link(now, link, REJECTION_DELAY, endpoint);
    }

    fn close_link(&mut self, now: Instant, link: LinkId, retry_delay: Duration, endpoint: &mut Endpoint) {
        if let Some(index) = self.attempts.iter().position(|attempt| attempt.link == link) {
            endpoint.close(link);
            self.remove_attempt(index, now + retry_delay);
            (self.next_attempt, self.next_check) = (now, now);
        }
    }

    /// Closes every link and makes no more.
    pub fn close(&mut self, endpoint: &mut Endpoint) {
        self.candidates.clear();
        self.events.clear();
        self.attempts.drain(..).for_each(|attempt| endpoint.close(attempt.link));
    }

    /// Returns the next change.
    pub fn poll_event(&mut self) -> Option<SelectorEvent> {
        self.events.pop_front()
    }

    /// Returns when [`advance`](Self::advance) has work.
    pub fn poll_timeout(&self) -> Option<Instant> {
        (!self.candidates.is_empty() || !self.attempts.is_empty()).then_some(self.next_check)
    }

    /// Opens, activates and closes links as their health requires.
    pub fn advance(&mut self, now: Instant, endpoint: &mut Endpoint) {
        if now < self.next_check {
            return;
        }
        self.next_check = now + CHECK_INTERVAL;
        let mut healthy: Vec<_> =
            self.attempts.iter().filter(|attempt| self.is_healthy(now, attempt, endpoint)).collect();
        // A relay that answers again after a silence has two links, and the second is no standby.
        healthy.sort_by_key(|attempt| {
            (self.get_rank(attempt), attempt.phase != Phase::Proven, self.pinned != Some(attempt.link))
        });
        healthy.dedup_by_key(|attempt| attempt.candidate.contact);
        if healthy.is_empty() && self.unproven_activation_count > 0 {
            self.candidates.iter_mut().for_each(|(_, time)| *time = (*time).min(now + RETRY_DELAY));
        }
        let lacks_links = healthy.len() < self.policy.link_count;
        // Only a candidate below this rank can improve the selection.
        let rank_limit = healthy.get(self.policy.link_count - 1).map_or(usize::MAX, |attempt| self.get_rank(attempt));
        let kept: Vec<_> =
            healthy.iter().filter(|attempt| attempt.phase == Phase::Proven).take(self.policy.link_count).collect();
        if kept.len() == self.policy.link_count {
            let kept_links: Vec<_> = kept.iter().map(|attempt| attempt.link).collect();
            let failure_time = kept.iter().filter_map(|attempt| self.get_failure_time(attempt, endpoint)).min();
            let worst_rank = kept.last().map_or(0, |attempt| self.get_rank(attempt));
            self.close_surplus(now, &kept_links, worst_rank, endpoint);
            (self.cursor, self.search) = (0, None);
            if worst_rank < self.policy.link_count && self.attempts.len() == kept_links.len() {
                self.next_check = failure_time.unwrap_or(self.next_check);
                return;
            }
        } else if !kept.is_empty() {
            self.close_draining_link(now, endpoint);
        }
        if self.activate_best(now, rank_limit, endpoint) {
            return;
        }
        if now >= self.next_attempt {
            self.start_attempts(now, lacks_links, rank_limit, endpoint);
        }
    }

    /// Returns the highest backoff of any link. The queue may be on this side, where every link passes it.
    fn get_backoff(&self, endpoint: &Endpoint) -> Backoff {
        self.links().filter_map(|link| endpoint.get_status(link)).map(|status| status.backoff).max().unwrap_or_default()
    }

    /// Returns whether a relay is draining, which leaves the time to compare more loads.
    fn is_race_wide(&self) -> bool {
        !self.policy.prefers_earlier && self.attempts.iter().any(|attempt| attempt.draining_since.is_some())
    }

    fn get_race_count(&self) -> usize {
        if self.is_race_wide() { WIDE_RACE_COUNT } else { self.policy.race_count }
    }

    /// Without `prefers_earlier` all relays rank the same, so the oldest healthy link stays.
    fn get_rank(&self, attempt: &Attempt) -> usize {
        if !self.policy.prefers_earlier {
            return 0;
        }
        self.candidates.iter().position(|(candidate, _)| *candidate == attempt.candidate).unwrap_or(usize::MAX - 1)
    }

    fn is_healthy(&self, now: Instant, attempt: &Attempt, endpoint: &Endpoint) -> bool {
        now >= attempt.redirect_end
            && self.get_failure_time(attempt, endpoint).is_some_and(|failure_time| failure_time > now)
    }

    /// Returns when an activated link turns unhealthy unless it shows more life or progress.
    fn get_failure_time(&self, attempt: &Attempt, endpoint: &Endpoint) -> Option<Instant> {
        let status = endpoint.get_status(attempt.link).filter(|_| !attempt.is_retiring)?;
        // A backoff delays both the next batch and its repair. Progress needs both, and a sign of life only the first.
        let margin = self.get_backoff(endpoint).get_delay() * 2;
        let silence_time = status.last_received + margin + SILENCE_TIMEOUT + status.rtt * 3 / 2;
        let stall_timeout = match (attempt.phase, self.policy.stall_timeout) {
            (Phase::Connecting | Phase::Connected, _) => return None,
            (Phase::Proven, None) => return Some(silence_time),
            (Phase::Proven, Some(timeout)) => timeout + status.rtt * 2,
            (Phase::Activated, timeout) => {
                let factor = 1 << (self.unproven_activation_count / 2).min(MAX_STALL_BACKOFF_EXPONENT);
                (timeout.unwrap_or(ATTEMPT_TIMEOUT) + status.rtt * 4) * factor
            }
        };
        Some(silence_time.min(attempt.since + stall_timeout + margin * 2))
    }

    /// Closes all but `kept_links` and the attempts on other, better candidates than `worst_rank`.
    fn close_surplus(&mut self, now: Instant, kept_links: &[LinkId], worst_rank: usize, endpoint: &mut Endpoint) {
        let kept_attempts = self.attempts.iter().filter(|attempt| kept_links.contains(&attempt.link));
        let kept_ranks: Vec<_> = kept_attempts.map(|attempt| self.get_rank(attempt)).collect();
        for index in (0..self.attempts.len()).rev() {
            let attempt = &self.attempts[index];
            let is_pending = matches!(attempt.phase, Phase::Connecting | Phase::Connected)
                || self.is_healthy(now, attempt, endpoint);
            let rank = self.get_rank(attempt);
            let is_improvement = is_pending && rank < worst_rank && !kept_ranks.contains(&rank);
            if !(kept_links.contains(&attempt.link) || self.pinned == Some(attempt.link) || is_improvement) {
                endpoint.close(attempt.link);
                self.remove_attempt(index, now + if is_pending { Duration::ZERO } else { RETRY_DELAY });
            }
        }
    }

    /// Closes an unpinned link whose relay has been draining for `DRAIN_GRACE_PERIOD`.
    fn close_draining_link(&mut self, now: Instant, endpoint: &mut Endpoint) {
        let is_overdue = |attempt: &&Attempt| {
            self.pinned != Some(attempt.link)
                && attempt.draining_since.is_some_and(|since| now >= since + DRAIN_GRACE_PERIOD)
        };
        if let Some(attempt) = self.attempts.iter().find(is_overdue) {
            self.reject(now, attempt.link, endpoint);
        }
    }

    /// Activates the best connected link below `rank_limit`. Returns whether one is activated or about to be.
    fn activate_best(&mut self, now: Instant, rank_limit: usize, endpoint: &mut Endpoint) -> bool {
        let connected = || {
            self.attempts
                .iter()
                .enumerate()
                .filter(|(_, attempt)| attempt.phase == Phase::Connected && self.get_rank(attempt) < rank_limit)
        };
        let Some(first_answer) = connected().map(|(_, attempt)| attempt.since).min() else { return false };
        let awaits_comparison = connected().count() < self.get_race_count()
            && self.attempts.iter().any(|attempt| attempt.phase == Phase::Connecting);
        if awaits_comparison && now < first_answer + COMPARISON_DELAY {
            self.next_check = first_answer + COMPARISON_DELAY;
            return true;
        }
        let dither = if self.is_race_wide() { WIDE_RACE_DITHER / 256.0 } else { 0.0 };
        let get_load = |attempt: &Attempt| {
            let factor = 1.0 + dither * f64::from(endpoint.get_channel_binding(attempt.link)?[1]);
            Some((f64::from(endpoint.get_status(attempt.link)?.peer_load) * factor) as u64)
        };
        let Some((index, _)) = connected().min_by_key(|(_, attempt)| (self.get_rank(attempt), get_load(attempt)))
        else {
            return false;
        };
        let mut attempt = self.attempts.remove(index);
        (attempt.phase, attempt.since) = (Phase::Activated, now);
        self.events.push_back(SelectorEvent::Activated(attempt.link));
        self.attempts.push(attempt);
        self.unproven_activation_count += 1;
        self.next_check = now;
        // Of the links that never made progress, only the newest few stay.
        let unproven = || self.attempts.iter().enumerate().filter(|(_, attempt)| attempt.phase == Phase::Activated);
        if let Some((oldest_index, oldest)) =
            unproven().next().filter(|_| unproven().count() > self.policy.link_count + 1)
        {
            endpoint.close(oldest.link);
            self.remove_attempt(oldest_index, now + RETRY_DELAY);
        }
        true
    }

    fn start_attempts(&mut self, now: Instant, lacks_links: bool, rank_limit: usize, endpoint: &mut Endpoint) {
        let (search_start, is_answered) = *self.search.get_or_insert((now, false));
        let local_duration = if is_answered { ANSWERED_LOCAL_SEARCH_DURATION } else { LOCAL_SEARCH_DURATION };
        let is_local = self.local_count > 0 && now < search_start + local_duration;
        let rank_limit = if is_local { rank_limit.min(self.local_count) } else { rank_limit };
        let backoff = self.get_backoff(endpoint);
        let attempt_count = if lacks_links && backoff < Backoff::Congested {
            self.get_race_count().max(self.policy.link_count)
        } else {
            1
        };
        for _ in 0..attempt_count {
            let Some(index) = self.find_candidate(now, rank_limit, endpoint) else {
                if lacks_links && !is_local {
                    self.close_stalled_link(now, endpoint);
                }
                return;
            };
            let connecting =
                || self.attempts.iter().enumerate().filter(|(_, attempt)| attempt.phase == Phase::Connecting);
            if connecting().count() > MAX_ATTEMPT_COUNT {
                let Some((oldest_index, oldest)) =
                    connecting().next().filter(|(_, oldest)| now >= oldest.since + ATTEMPT_TIMEOUT)
                else {
                    break;
                };
                endpoint.close(oldest.link);
                self.remove_attempt(oldest_index, now + RETRY_DELAY);
            }
            let candidate = self.candidates[index].0;
            let link = endpoint.connect(now, candidate.contact, candidate.steering);
            self.attempts.push(Attempt {
                link,
                candidate,
                phase: Phase::Connecting,
                since: now,
                is_retiring: false,
                draining_since: None,
                redirect_end: Instant::ZERO,
            });
            self.cursor = if self.policy.prefers_earlier && index + 1 < MAX_ATTEMPT_COUNT { 0 } else { index + 1 };
            self.next_attempt = now + ATTEMPT_INTERVAL + backoff.get_delay();
        }
    }

    /// A relay that withheld one message may wait forever for the answer to it, and only a new link starts over.
    fn close_stalled_link(&mut self, now: Instant, endpoint: &mut Endpoint) {
        let is_stalled = |attempt: &Attempt| {
            let expects_progress = attempt.phase == Phase::Activated
                || (attempt.phase == Phase::Proven && self.policy.stall_timeout.is_some());
            let status = endpoint.get_status(attempt.link).filter(|_| expects_progress);
            status.is_some_and(|status| now >= attempt.since + RECONNECT_TIMEOUT + status.rtt * 4)
        };
        if let Some(index) = self.attempts.iter().position(is_stalled) {
            endpoint.close(self.attempts[index].link);
            self.remove_attempt(index, now);
        }
    }

    /// Returns the next candidate below `rank_limit` that has no responsive link. A relay that restarted is silent
    /// on its old link, so it may be tried again beside that link.
    fn find_candidate(&self, now: Instant, rank_limit: usize, endpoint: &Endpoint) -> Option<usize> {
        let is_responsive = |attempt: &Attempt| {
            endpoint.get_status(attempt.link).is_none_or(|status| {
                now - status.last_received < (SILENCE_TIMEOUT + status.rtt + status.backoff.get_delay() * 2) * 2
            })
        };
        let count = self.candidates.len().min(rank_limit);
        (0..count).map(|offset| (self.cursor + offset) % count).find(|index| {
            let (candidate, retry_time) = &self.candidates[*index];
            *retry_time <= now
                && !self
                    .attempts
                    .iter()
                    .any(|attempt| attempt.candidate.contact == candidate.contact && is_responsive(attempt))
        })
    }

    fn remove_attempt(&mut self, index: usize, retry_time: Instant) {
        let attempt = self.attempts.remove(index);
        if let Some((_, time)) =
            self.candidates.iter_mut().find(|(candidate, _)| candidate.contact == attempt.candidate.contact)
        {
            *time = retry_time;
        }
        if matches!(attempt.phase, Phase::Activated | Phase::Proven) {
            self.events.push_back(SelectorEvent::Released(attempt.link));
        }
    }
}
