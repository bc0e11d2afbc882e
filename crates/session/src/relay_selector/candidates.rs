//! The relays that may be selected, with their ranks and their retry times.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use blindrelay_proto::{Contact, ExchangeKey, Instant, Reachable, RelayEntry};
use rustc_hash::FxBuildHasher;

/// A candidate that failed is not tried for this long. Each further failure doubles the delay.
const RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_EXPONENT: u32 = 5;
/// The longest `retry_after_ms` that is obeyed. A capacity refusal is not authenticated, and a client needs a refusal
/// within 10 s to go on reporting that the relays are full.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(8);
/// For this long after a relay has sent invalid data, its greeting is not believed.
const DISTRUST_DURATION: Duration = Duration::from_secs(4);

/// The hash of a zone's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ZoneId(u64);

impl ZoneId {
    /// Returns the ID of the zone called `name`.
    pub fn new(name: &str) -> Self {
        Self(FxBuildHasher.hash_one(name))
    }
}

/// One address of a relay that may be selected. Candidates with the same key are the same relay, and are adjacent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Candidate {
    /// Its address and key.
    pub contact: Contact,
    /// The steering byte of the worker to reach.
    pub steering: u8,
    /// Candidates with the same zone share a network, and therefore some faults.
    pub zone: Option<ZoneId>,
}

impl Candidate {
    /// Iterates over the addresses of `relay`.
    pub fn from_relay(relay: &RelayEntry, steering: u8) -> impl Iterator<Item = Self> {
        let zone = Some(ZoneId::new(&relay.zone));
        relay.list_contacts().map(move |contact| Self { contact, steering, zone })
    }
}

/// How much a failure lengthens the retry delay, as an exponent of two.
#[derive(Clone, Copy)]
pub(super) enum Penalty {
    /// The relay did not answer, or had no room.
    Light = 1,
    /// The relay answered, but served badly or sent invalid data.
    Heavy = 4,
}

/// How a candidate has last responded. One that has not been tried counts as `Greeting`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Response {
    Greeting,
    /// It was full, or too busy for the handshake.
    Overload,
    /// It did not answer, or was shutting down. An early retry adds no load to a running relay.
    Absence,
}

/// Whether an attempt follows a refusal's steering hint ahead of the other candidates.
#[derive(Clone, Copy, PartialEq, Eq)]
enum HintState {
    Absent,
    /// The next attempt does.
    Pending,
    /// The last attempt did. The next one does not, so that false hints cannot starve the other candidates.
    Followed,
}

struct Entry {
    candidate: Candidate,
    /// How many other relays precede this one.
    relay_index: usize,
    last_attempt: Option<Instant>,
    last_failure: Option<Instant>,
    penalty_sum: u32,
    has_served_badly: bool,
    last_response: Response,
    distrust_end: Instant,
    /// No attempt starts earlier, because a refusal of the relay has said so.
    retry_after_end: Instant,
    hint_state: HintState,
}

impl Entry {
    fn new(candidate: Candidate) -> Self {
        Self {
            candidate,
            relay_index: 0,
            last_attempt: None,
            last_failure: None,
            penalty_sum: 0,
            has_served_badly: false,
            last_response: Response::Greeting,
            distrust_end: Instant::ZERO,
            retry_after_end: Instant::ZERO,
            hint_state: HintState::Absent,
        }
    }

    fn get_retry_time(&self) -> Instant {
        let delay = RETRY_DELAY * (1 << self.penalty_sum.saturating_sub(1).min(MAX_RETRY_EXPONENT));
        self.last_failure.map_or(Instant::ZERO, |last_failure| last_failure + delay)
    }
}

pub(super) struct CandidateList {
    entries: Vec<Entry>,
    /// The entries of the local relays, and of the others, that replace full ones in turn.
    reserves: [VecDeque<Vec<Entry>>; 2],
    /// The candidates that no reserve replaces.
    pub permanent_contacts: Vec<Contact>,
    /// Whether each candidate ranks above the next. Otherwise the local ones have rank 0, and the others rank 1.
    is_ranked: bool,
    /// How many of the first candidates are local.
    pub local_count: usize,
}

impl CandidateList {
    pub fn new(is_ranked: bool) -> Self {
        Self {
            entries: Vec::new(),
            reserves: Default::default(),
            permanent_contacts: Vec::new(),
            is_ranked,
            local_count: usize::MAX,
        }
    }

    /// Iterates over the key of each candidate and then of each reserve.
    pub fn iterate_keys(&self) -> impl Iterator<Item = ExchangeKey> {
        self.entries.iter().chain(self.reserves.iter().flatten().flatten()).map(|entry| entry.candidate.contact.key)
    }

    pub fn get_relay_count(&self) -> usize {
        self.entries.last().map_or(0, |entry| entry.relay_index + 1)
    }

    /// Replaces the candidates. Those that stay keep their failures.
    pub fn replace(&mut self, candidates: impl IntoIterator<Item = Candidate>) {
        let create_entry = |candidate: Candidate| match self.find_index(&candidate.contact) {
            Some(index) => Entry { candidate, ..self.entries[index] },
            None => Entry::new(candidate),
        };
        self.entries = candidates.into_iter().map(create_entry).collect();
        let relays =
            self.entries.chunk_by_mut(|first, second| first.candidate.contact.key == second.candidate.contact.key);
        for (relay_index, entries) in relays.enumerate() {
            entries.iter_mut().for_each(|entry| entry.relay_index = relay_index);
        }
    }

    pub fn set_reserves(&mut self, reserves: [Vec<Vec<Candidate>>; 2]) {
        let create_entries = |relay: Vec<Candidate>| relay.into_iter().map(Entry::new).collect();
        self.reserves = reserves.map(|relays| relays.into_iter().map(create_entries).collect());
    }

    /// Exchanges the unranked relay of `contact` with the next reserve of its rank, if there is one.
    pub fn rotate_relay(&mut self, contact: &Contact) {
        if self.permanent_contacts.contains(contact) {
            return;
        }
        let Some(index) = self.find_index(contact).filter(|_| !self.is_ranked) else { return };
        let (rank, relay_index) = (self.get_rank(index), self.entries[index].relay_index);
        let Some(mut added_entries) = self.reserves[rank].pop_front() else { return };
        added_entries.iter_mut().for_each(|entry| entry.relay_index = relay_index);
        let start = self.entries.partition_point(|entry| entry.relay_index < relay_index);
        let end = self.entries.partition_point(|entry| entry.relay_index <= relay_index);
        if rank == 0 && self.local_count != usize::MAX {
            self.local_count = self.local_count + added_entries.len() - (end - start);
        }
        self.reserves[rank].push_back(self.entries.splice(start..end, added_entries).collect());
    }

    fn find_index(&self, contact: &Contact) -> Option<usize> {
        self.entries.iter().position(|entry| entry.candidate.contact == *contact)
    }

    fn get_rank(&self, index: usize) -> usize {
        if self.is_ranked { self.entries[index].relay_index } else { usize::from(index >= self.local_count) }
    }

    /// Returns the rank of `contact`, where 0 is the best, or `None` if it is no candidate.
    pub fn find_rank(&self, contact: &Contact) -> Option<usize> {
        self.find_index(contact).map(|index| self.get_rank(index))
    }

    /// Returns the rank of the relay of `contact`, even if that is a candidate only at other addresses.
    pub fn find_relay_rank(&self, contact: &Contact) -> Option<usize> {
        let find_by_key = || self.entries.iter().position(|entry| entry.candidate.contact.key == contact.key);
        self.find_index(contact).or_else(find_by_key).map(|index| self.get_rank(index))
    }

    /// Returns whether `contact` has failed, or a relay of its zone has served badly.
    pub fn is_doubtful(&self, contact: &Contact) -> bool {
        self.entries.iter().any(|entry| {
            let other = &entry.candidate.contact;
            (entry.penalty_sum > 0 && other == contact) || (entry.has_served_badly && self.is_colocated(other, contact))
        })
    }

    /// Iterates over the candidates that have served badly, and have failed in any way within `duration`.
    pub fn iterate_suspects(&self, now: Instant, duration: Duration) -> impl Iterator<Item = Contact> {
        let is_suspect = move |entry: &&Entry| {
            entry.has_served_badly && entry.last_failure.is_some_and(|time| now < time + duration)
        };
        self.entries.iter().filter(is_suspect).map(|entry| entry.candidate.contact)
    }

    fn find_zone(&self, contact: &Contact) -> Option<ZoneId> {
        self.entries[self.find_index(contact)?].candidate.zone
    }

    /// Returns whether `first` and `second` are the same address, or are in the same zone.
    pub fn is_colocated(&self, first: &Contact, second: &Contact) -> bool {
        first == second || self.find_zone(first).is_some_and(|zone| self.find_zone(second) == Some(zone))
    }

    /// Returns whether a candidate is in another zone than `contact`.
    pub fn has_other_zone(&self, contact: &Contact) -> bool {
        let zone = self.find_zone(contact);
        self.entries.iter().any(|entry| entry.candidate.zone != zone)
    }

    pub fn is_in_first_zone(&self, contact: &Contact) -> bool {
        self.entries.first().is_some_and(|first| self.is_colocated(&first.candidate.contact, contact))
    }

    pub fn has_served_badly(&self, contact: &Contact) -> bool {
        self.find_index(contact).is_some_and(|index| self.entries[index].has_served_badly)
    }

    pub fn record_invalid_data(&mut self, now: Instant, contact: &Contact) {
        if let Some(index) = self.find_index(contact) {
            self.entries[index].distrust_end = now + DISTRUST_DURATION;
        }
    }

    /// Returns whether the unranked `contact` has recently sent invalid data.
    pub fn is_distrusted(&self, now: Instant, contact: &Contact) -> bool {
        !self.is_ranked && self.find_index(contact).is_some_and(|index| now < self.entries[index].distrust_end)
    }

    pub fn forget_failures(&mut self, contact: &Contact) {
        if let Some(index) = self.find_index(contact) {
            self.entries[index].penalty_sum = 0;
            self.entries[index].has_served_badly = false;
        }
    }

    /// Delays the next attempt on `contact`. An unranked relay is tried at its next worker, which may have room.
    pub fn record_failure(&mut self, now: Instant, contact: &Contact, penalty: Penalty) {
        let Some(index) = self.find_index(contact) else { return };
        let entry = &mut self.entries[index];
        entry.last_failure = Some(now);
        entry.has_served_badly |= matches!(penalty, Penalty::Heavy);
        entry.penalty_sum = entry.penalty_sum.saturating_add(penalty as u32);
        if !self.is_ranked {
            entry.candidate.steering = entry.candidate.steering.wrapping_add(1);
        }
    }

    /// Excludes every address of the relay of `contact` for `retry_after_ms`.
    pub fn record_retry_after(&mut self, now: Instant, contact: &Contact, retry_after_ms: u16) {
        for entry in self.entries.iter_mut().filter(|entry| entry.candidate.contact.key == contact.key) {
            entry.retry_after_end = now + Duration::from_millis(retry_after_ms.into()).min(MAX_RETRY_AFTER);
        }
    }

    pub fn record_response(&mut self, contact: &Contact, response: Response) {
        if let Some(index) = self.find_index(contact) {
            self.entries[index].last_response = response;
        }
    }

    pub fn has_responded_with(&self, contact: &Contact, response: Response) -> bool {
        self.find_index(contact).is_some_and(|index| self.entries[index].last_response == response)
    }

    /// Returns whether a handshake with `contact` has started at or after `time`.
    pub fn was_tried_since(&self, contact: &Contact, time: Instant) -> bool {
        self.find_index(contact).is_some_and(|index| self.entries[index].last_attempt >= Some(time))
    }

    /// Directs the next attempt on the unranked `contact` to the worker that `steering` selects.
    pub fn record_steering_hint(&mut self, contact: &Contact, steering: u8) {
        let Some(index) = self.find_index(contact).filter(|_| !self.is_ranked) else { return };
        let entry = &mut self.entries[index];
        entry.candidate.steering = steering;
        if entry.hint_state == HintState::Absent {
            entry.hint_state = HintState::Pending;
        }
    }

    /// Returns whether the next attempt on `contact` follows a hint. It does not wait, because the slot may soon be taken.
    pub fn has_pending_hint(&self, contact: &Contact) -> bool {
        self.find_index(contact).is_some_and(|index| self.entries[index].hint_state == HintState::Pending)
    }

    pub fn record_attempt(&mut self, now: Instant, contact: &Contact) {
        if let Some(index) = self.find_index(contact) {
            let entry = &mut self.entries[index];
            entry.last_attempt = Some(now);
            entry.hint_state =
                if entry.hint_state == HintState::Pending { HintState::Followed } else { HintState::Absent };
        }
    }

    /// Returns whether `contact` is in the zone of `degraded_contact`.
    pub fn shares_fault(&self, contact: &Contact, degraded_contact: Option<Contact>) -> bool {
        degraded_contact.is_some_and(|degraded_contact| self.is_colocated(&degraded_contact, contact))
    }

    /// Returns the next candidate to try, with its rank: of those that `is_allowed`, the best whose retry time has
    /// come. Those in the zone of `degraded_contact`, and those that were tried since `search_start`, come last. If
    /// there is none and `is_urgent`, it is the one that failed longest ago, after `RETRY_DELAY`. One with a pending
    /// steering hint precedes all of these.
    pub fn find_next(
        &self,
        now: Instant,
        search_start: Instant,
        is_urgent: bool,
        degraded_contact: Option<Contact>,
        is_allowed: impl Fn(&Contact, usize) -> bool,
    ) -> Option<(Candidate, usize)> {
        let allowed = || {
            self.entries.iter().enumerate().filter(|(index, entry)| {
                now >= entry.retry_after_end && is_allowed(&entry.candidate.contact, self.get_rank(*index))
            })
        };
        if let Some((index, entry)) = allowed().find(|(_, entry)| entry.hint_state == HintState::Pending) {
            return Some((entry.candidate, self.get_rank(index)));
        }
        let (index, entry) = allowed()
            .filter(|(_, entry)| entry.get_retry_time() <= now)
            .min_by_key(|(index, entry)| {
                let recent_attempt = entry.last_attempt.filter(|time| *time >= search_start);
                let shares_fault = self.shares_fault(&entry.candidate.contact, degraded_contact);
                (recent_attempt, shares_fault, self.get_rank(*index), entry.last_attempt)
            })
            .or_else(|| {
                allowed()
                    .filter(|(_, entry)| is_urgent && entry.last_failure.is_some_and(|time| time + RETRY_DELAY <= now))
                    .min_by_key(|(_, entry)| entry.last_failure)
            })?;
        Some((entry.candidate, self.get_rank(index)))
    }
}

#[test]
fn refusals_lead_to_every_reserve_before_a_relay_is_tried_again() {
    let create_relay = |index: u8| -> Vec<_> {
        let contact = Contact { address: ([10, 0, 0, index], 1).into(), key: ExchangeKey([index; 32]) };
        vec![Candidate { contact, steering: 0, zone: None }]
    };
    let mut list = CandidateList::new(false);
    list.replace((0..8).flat_map(create_relay));
    list.local_count = 4;
    list.set_reserves([8..10, 10..20].map(|indexes| indexes.map(create_relay).collect()));
    let refuse_attempt = |step: u64| {
        let now = Instant::from_micros(step * 200_000);
        let (Candidate { contact, .. }, rank) = list.find_next(now, Instant::ZERO, true, None, |_, _| true).unwrap();
        list.record_attempt(now, &contact);
        list.record_failure(now, &contact, Penalty::Light);
        list.rotate_relay(&contact);
        (contact.key.0[0], rank)
    };
    let mut attempts: Vec<_> = (0..20).map(refuse_attempt).collect();
    attempts.sort_unstable();
    assert_eq!(attempts, Vec::from_iter((0..20).map(|index| (index, usize::from(!matches!(index, 0..4 | 8..10))))));
}
