//! A publisher's probes of one channel, and the view time that follows from them.
//!
//! The tracker reports a view time v and a count c of ready lookups only if a majority of nodes have each answered, at
//! or after v, with a feed that covers the first c lookups and that the publisher has received in full. That majority
//! includes a node of every removal that was confirmed before v. `docs/protocol-roster.md` has the whole argument.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::distribution::{Applicant, ClaimKey, Clearance};
use blindrelay_proto::{Instant, Serial, SubscriberId};

use super::claims::{ClaimLog, extend_digest};
use super::lookups::LookupLog;
use super::quorum::{find_majority_value, get_majority};
use crate::message::{
    ChainState, ClaimRequest, Coverage, FeedId, FeedPage, FeedRequest, Lookups, ProbeReply, Revocation,
};

/// The number of most recent probes whose replies can still complete.
const PROBE_HISTORY_LENGTH: usize = 64;
/// The backlog that a feed may have without any lookup. It takes 70 ms for each node at 2 Mbit/s.
const BASE_BACKLOG: usize = 1024;
/// The most lookups in a reliable request.
pub const MAX_LOOKUP_COUNT: usize = 8192;
/// A node that is this far behind a majority makes no lookup ready. Otherwise a dead node that covered all subscribers
/// would keep the ready lookups ahead of a live node that must be sent each one, and the view time would stop.
const MAX_READINESS_LAG: Duration = Duration::from_millis(500);
/// A claim waits this long for the nodes that could still make it exclusive. Otherwise one restarted node in the first
/// majority would cost the joiner its cached keyframe.
const CLAIM_REPORT_TIMEOUT: Duration = Duration::from_millis(150);

/// What a feed held when the node answered a probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Snapshot {
    send_time: Option<Instant>,
    length: u64,
    coverage: Coverage,
}

/// The publisher's state of one node's current feed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Feed {
    id: FeedId,
    received_count: u64,
    /// The highest coverage that the node has reported.
    reported_coverage: Coverage,
    /// The chain state that the node has reported with `reported_coverage`.
    chain_state: Option<ChainState>,
    /// Whether a feed with claims needs no prefixes.
    covers_all: bool,
    /// The snapshots that extend beyond `received_count`.
    incomplete: VecDeque<Snapshot>,
    /// The maxima over the completed snapshots. A feed only grows, so both hold for the one that was answered last.
    completed_time: Option<Instant>,
    completed_coverage: Coverage,
}

impl Feed {
    fn new(id: FeedId) -> Self {
        Self {
            id,
            received_count: 0,
            reported_coverage: Coverage::Lookups(0),
            chain_state: None,
            covers_all: false,
            incomplete: VecDeque::new(),
            completed_time: None,
            completed_coverage: Coverage::Lookups(0),
        }
    }

    fn complete_snapshots(&mut self) {
        for snapshot in self.incomplete.iter().filter(|snapshot| snapshot.length <= self.received_count) {
            self.completed_time = self.completed_time.max(snapshot.send_time);
            self.completed_coverage = self.completed_coverage.max(snapshot.coverage);
        }
        self.incomplete.retain(|snapshot| snapshot.length > self.received_count);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Source {
    feed: Option<Feed>,
    /// A feed with a gap, until the node has replaced it.
    rejected_feed: Option<FeedId>,
    /// Whether a reliable request is in flight.
    is_fetching: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ViewTracker {
    watcher: u64,
    sources: Vec<Source>,
    /// The next probe's nonce is the successor of this value.
    nonce_chain: u64,
    /// The nonce and the send time of each recent probe, newest first.
    probes: VecDeque<(u64, Instant)>,
    lookups: LookupLog,
    /// Present if other key distributors may serve the channel.
    claims: Option<ClaimLog>,
    /// The claims below this number wait for further reports until a probe is sent at this time.
    claim_deadline: (u64, Instant),
    /// The lookups with lower numbers are ready: every view time covers their subscribers.
    ready_count: u64,
    /// Whether a lookup that was not ready at once has become ready since the last event about that.
    has_completed_lookups: bool,
    /// Revocations that the owner has not taken yet.
    revocations: VecDeque<Vec<Revocation>>,
    view_time: Option<Instant>,
}

/// The output of a [`ViewTracker`].
#[derive(Debug, PartialEq, Eq)]
pub enum ViewEvent {
    Revocations(Vec<Revocation>),
    ViewTime(Instant),
    LookupsCompleted,
}

impl ViewTracker {
    /// `watcher` is a random value, which names the publisher's feeds and starts its nonces.
    pub fn new(node_count: usize, watcher: u64) -> Self {
        Self {
            watcher,
            sources: vec![Source::default(); node_count],
            nonce_chain: watcher,
            probes: VecDeque::new(),
            claims: None,
            claim_deadline: (0, Instant::ZERO),
            lookups: LookupLog::default(),
            ready_count: 0,
            has_completed_lookups: false,
            revocations: VecDeque::new(),
            view_time: None,
        }
    }

    pub fn nonce(&self) -> u64 {
        self.probes.front().map_or(self.nonce_chain, |(nonce, _)| *nonce)
    }

    /// Makes the nonces of all later probes depend on `binding`.
    pub fn bind_nonces(&mut self, binding: &[u8]) {
        self.nonce_chain = extend_digest(self.nonce_chain, binding);
    }

    /// Makes [`check_applicant`](Self::check_applicant) claim each hello. Call it before the first lookup.
    pub fn enable_claims(&mut self, key: ClaimKey) {
        if self.claims.is_none() {
            self.claims = Some(ClaimLog::new(key, self.lookups.next_number()));
            self.replace_feeds();
        }
    }

    /// Takes another watcher ID. Nodes keep the current feeds as those of another watcher.
    fn replace_feeds(&mut self) {
        let digest = self.claims.as_ref().map_or(0, |claims| claims.get_state().digest);
        self.watcher = extend_digest(self.watcher, [digest, self.nonce_chain].map(u64::to_be_bytes).as_flattened());
        for source in &mut self.sources {
            source.rejected_feed = source.feed.take().map(|feed| feed.id);
        }
    }

    pub fn view_time(&self) -> Option<Instant> {
        self.view_time
    }

    /// Starts over with the `node_count` nodes of another membership. A node that stays continues its feed.
    pub fn reset_sources(&mut self, node_count: usize) {
        self.claims.iter_mut().for_each(ClaimLog::clear_reports);
        self.sources.resize(node_count, Source::default());
        for source in &mut self.sources {
            source.is_fetching = false;
            source.feed =
                source.feed.take().map(|feed| Feed { received_count: feed.received_count, ..Feed::new(feed.id) });
        }
    }

    /// Draws a new nonce. Requests that carry it must be sent at or after `now`.
    pub fn start_probe(&mut self, now: Instant) {
        self.nonce_chain = self.nonce_chain.wrapping_add(1);
        self.probes.push_front((self.nonce_chain, now));
        self.probes.truncate(PROBE_HISTORY_LENGTH);
    }

    /// Returns the time at or after which the probe with `nonce` was sent, if that probe is recent.
    pub fn get_send_time(&self, nonce: u64) -> Option<Instant> {
        self.probes.iter().find(|(probe_nonce, _)| *probe_nonce == nonce).map(|(_, send_time)| *send_time)
    }

    /// Tracks `subscriber` until `serial` is revoked, and returns whether the view times cover it yet.
    pub fn check_subscriber(&mut self, subscriber: SubscriberId, serial: Serial) -> bool {
        self.update_pending_lookups();
        let number = self.lookups.insert_ticket(subscriber, serial);
        self.update_ready_count();
        number < self.ready_count
    }

    /// Like [`check_subscriber`](Self::check_subscriber), and claims the hello if claims are enabled.
    pub fn check_applicant(&mut self, applicant: &Applicant) -> Clearance {
        let next_number = self.lookups.next_number();
        let is_covered = self.check_subscriber(applicant.subscriber, applicant.serial);
        let Some(claims) = &mut self.claims else {
            return if is_covered { Clearance::Exclusive } else { Clearance::Pending };
        };
        if self.lookups.next_number() > next_number {
            claims.record_lookup(&applicant.subscriber);
        }
        let number = claims.insert_claim(applicant);
        self.lookups.skip_numbers(claims.get_state().length);
        if !is_covered || number >= self.ready_count {
            Clearance::Pending
        } else if claims.count_exclusive_reports(number) >= get_majority(self.sources.len()) {
            Clearance::Exclusive
        } else if self.sources.len() - claims.count_shared_reports(number) < get_majority(self.sources.len()) {
            Clearance::Shared
        } else {
            let probe_time = self.probes.front().map_or(Instant::ZERO, |(_, send_time)| *send_time);
            if number >= self.claim_deadline.0 {
                self.claim_deadline = (self.ready_count, probe_time + CLAIM_REPORT_TIMEOUT);
            }
            if probe_time < self.claim_deadline.1 { Clearance::Pending } else { Clearance::Shared }
        }
    }

    /// Releases the claims of the subscribers that have long had no session.
    pub fn release_claims(&mut self, now: Instant, has_session: impl Fn(&SubscriberId) -> bool) {
        if let Some(claims) = &mut self.claims {
            claims.release_claims(now, self.ready_count, has_session);
            self.lookups.skip_numbers(claims.get_state().length);
        }
    }

    /// Returns the request for the node in `slot`, with up to `max_lookup_count` lookups.
    pub fn create_request(&self, slot: usize, max_lookup_count: usize) -> FeedRequest {
        let feed = self.sources[slot].feed.as_ref();
        let iterate_changes = |start| self.claims.iter().flat_map(move |claims| claims.iterate_changes(start));
        let mut lookups = match feed.map(|feed| feed.reported_coverage) {
            Some(Coverage::Lookups(start)) => {
                let first_excess_change = iterate_changes(start).nth(max_lookup_count);
                let end = first_excess_change.map_or(self.lookups.next_number(), |(number, _)| number);
                self.lookups.read_lookups(start..end, max_lookup_count)
            }
            Some(Coverage::All) | None => Lookups::default(),
        };
        // A prefix would tell the node who joins.
        let omits_prefixes = feed.is_some_and(|feed| feed.covers_all);
        if omits_prefixes {
            lookups.prefixes.clear();
        }
        let changes = iterate_changes(lookups.start).take_while(|(number, _)| *number < lookups.end);
        let claims = self.claims.as_ref().map(|claims| ClaimRequest {
            base: feed.and_then(|feed| feed.chain_state),
            state: claims.get_state(),
            omits_prefixes,
            changes: changes.map(|(_, change)| change).collect(),
        });
        FeedRequest {
            watcher: self.watcher,
            acknowledgement: feed.map(|feed| (feed.id, feed.received_count)),
            rejected_feed: self.sources[slot].rejected_feed,
            // Beyond this, it takes fewer bytes to repeat the lookups on a new feed.
            max_backlog: (BASE_BACKLOG + self.lookups.get_subscriber_count() / 2) as u64,
            lookups,
            claims,
        }
    }

    /// Reports a new connection to the node in `slot`.
    pub fn handle_connection(&mut self, slot: usize) {
        self.sources[slot].is_fetching = false;
    }

    /// Returns the slot of a node that has revocations or lacks lookups, and has no reliable request in flight.
    pub fn find_due_fetch(&self) -> Option<usize> {
        let required_coverage = Coverage::Lookups(self.lookups.next_number());
        let is_due = |feed: &Feed| !feed.incomplete.is_empty() || feed.reported_coverage < required_coverage;
        self.sources.iter().position(|source| !source.is_fetching && source.feed.as_ref().is_some_and(is_due))
    }

    /// Returns the next request to send reliably.
    pub fn poll_fetch(&mut self) -> Option<(usize, FeedRequest)> {
        let slot = self.find_due_fetch()?;
        self.sources[slot].is_fetching = true;
        Some((slot, self.create_request(slot, MAX_LOOKUP_COUNT)))
    }

    /// Passes the page of `reply` to [`handle_page`](Self::handle_page). Unless the node `is_current`, it advances
    /// no view time: a manifest of it that the owner lacks may revoke a ticket's issuer or a distributor.
    pub fn handle_reply(&mut self, slot: usize, is_current: bool, reply: ProbeReply, is_fetched: bool) {
        if let Some(page) = reply.page {
            self.handle_page(slot, self.get_send_time(reply.nonce).filter(|_| is_current), page, is_fetched);
        }
    }

    /// Merges a reply of the node in `slot`. `is_fetched` tells whether it answers [`poll_fetch`](Self::poll_fetch).
    /// Without a `send_time` the reply advances no view time.
    pub fn handle_page(&mut self, slot: usize, send_time: Option<Instant>, mut page: FeedPage, is_fetched: bool) {
        let source = &mut self.sources[slot];
        if is_fetched {
            source.is_fetching = false;
        }
        let current_id = source.feed.as_ref().map(|feed| feed.id);
        let is_replaced = current_id.is_some_and(|id| id.boot == page.feed.boot && id.number > page.feed.number);
        if is_replaced || source.rejected_feed == Some(page.feed) {
            return;
        }
        source.feed.take_if(|feed| feed.id != page.feed);
        let feed = source.feed.get_or_insert_with(|| Feed::new(page.feed));
        if let (Some(claims), Some(report), Coverage::Lookups(count)) = (&mut self.claims, &page.claims, page.coverage)
        {
            if report.state != feed.chain_state && report.state.is_some_and(|state| !claims.had_state(state)) {
                // This process and another one continue the same memory snapshot.
                return self.replace_feeds();
            }
            if page.coverage > feed.reported_coverage {
                feed.chain_state = report.state;
                // A node that answers after the majority reports claims that are ready already.
                let first_number = match feed.reported_coverage {
                    Coverage::Lookups(previous_count) => previous_count.min(self.ready_count),
                    Coverage::All => self.ready_count,
                };
                claims.handle_report(slot, report, first_number..count);
            }
            feed.covers_all |= report.covers_all;
        }
        // After a restore of the publisher's memory, a feed reflects acknowledgements and lookups that it has no record of.
        let has_unknown_lookups =
            matches!(page.coverage, Coverage::Lookups(count) if count > self.lookups.next_number());
        source.rejected_feed = (page.start > feed.received_count || has_unknown_lookups).then_some(page.feed);
        if source.rejected_feed.is_some() {
            source.feed = None;
            return;
        }
        let end = page.start.saturating_add(page.revocations.len() as u64);
        if end > feed.received_count {
            page.revocations.drain(..feed.received_count.saturating_sub(page.start) as usize);
            feed.received_count = end;
            self.revocations.extend(Some(page.revocations).filter(|revocations| !revocations.is_empty()));
        }
        feed.reported_coverage = feed.reported_coverage.max(page.coverage);
        if feed.incomplete.len() == PROBE_HISTORY_LENGTH {
            feed.incomplete.pop_front();
        }
        feed.incomplete.push_back(Snapshot { send_time, length: page.length, coverage: page.coverage });
        feed.complete_snapshots();
    }

    /// Returns the completed time and coverage of each node that has them.
    fn iterate_completed(&self) -> impl Iterator<Item = (Instant, Coverage)> {
        let feeds = self.sources.iter().filter_map(|source| source.feed.as_ref());
        feeds.filter_map(|feed| Some((feed.completed_time?, feed.completed_coverage)))
    }

    /// Returns the newest time that a majority has completed with at least `min_coverage`.
    fn find_majority_time(&self, min_coverage: Coverage) -> Option<Instant> {
        let completed = self.iterate_completed().filter(|(_, coverage)| *coverage >= min_coverage);
        find_majority_value(self.sources.len(), completed.map(|(time, _)| time))
    }

    /// Returns the newest time that a majority has completed, whichever lookups it covers.
    pub fn find_completed_time(&self) -> Option<Instant> {
        self.find_majority_time(Coverage::Lookups(0))
    }

    fn update_ready_count(&mut self) {
        if self.ready_count == self.lookups.next_number() || !self.revocations.is_empty() {
            return;
        }
        let Some(newest_time) = self.find_completed_time() else { return };
        let is_fresh = |time: Instant| Some(time) >= self.view_time && time + MAX_READINESS_LAG >= newest_time;
        let coverages = self.iterate_completed().filter(|(time, _)| is_fresh(*time)).map(|(_, coverage)| coverage);
        let covered_count = match find_majority_value(self.sources.len(), coverages) {
            Some(Coverage::All) => u64::MAX,
            Some(Coverage::Lookups(count)) => count,
            None => 0,
        };
        self.ready_count = covered_count.clamp(self.ready_count, self.lookups.next_number());
    }

    /// Updates `ready_count` for lookups that the owner was told to wait for.
    fn update_pending_lookups(&mut self) {
        let old_count = self.ready_count;
        self.update_ready_count();
        self.has_completed_lookups |= self.ready_count > old_count;
    }

    /// Returns all merged revocations before any view time or ready lookup that relies on them.
    pub fn poll_event(&mut self) -> Option<ViewEvent> {
        if let Some(revocations) = self.revocations.pop_front() {
            self.lookups.remove_revoked(&revocations, self.ready_count);
            return Some(ViewEvent::Revocations(revocations));
        }
        let view_time = self.find_majority_time(Coverage::Lookups(self.ready_count));
        if view_time > self.view_time {
            self.view_time = view_time;
            return view_time.map(ViewEvent::ViewTime);
        }
        self.update_pending_lookups();
        std::mem::take(&mut self.has_completed_lookups).then_some(ViewEvent::LookupsCompleted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::BootId;

    #[test]
    fn feed_with_lookups_that_the_publisher_has_no_record_of_covers_nobody() {
        let (mut view, feed) = (ViewTracker::new(1, 0), FeedId { boot: BootId([0; 16]), number: 1 });
        let page = FeedPage {
            feed,
            start: 0,
            length: 0,
            coverage: Coverage::Lookups(5),
            revocations: Vec::new(),
            claims: None,
        };
        view.handle_page(0, Some(Instant::ZERO), page, false);
        assert!(!view.check_subscriber(SubscriberId([1; 16]), Serial(1)));
        assert_eq!(view.create_request(0, 1).rejected_feed, Some(feed));
    }
}
