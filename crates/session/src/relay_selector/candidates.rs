//! The relays that may be selected, and what the selector has learned about each.

use std::hash::BuildHasher;
use std::time::Duration;

use blindrelay_proto::{Contact, Instant, Reachable, RelayEntry};
use rustc_hash::FxBuildHasher;

/// A candidate that failed is not tried for this long. Each further point of its penalty doubles the delay.
const RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_PENALTY: u32 = 6;
/// The penalty for serving badly or sending invalid data. Any other failure adds 1.
const FAULT_PENALTY: u32 = 4;
/// No trial shows whether a relay will withhold the next key, or narrow under load. So the selector does not move
/// voluntarily to a relay that has served it badly within this time.
const SUSPECT_DURATION: Duration = Duration::from_secs(120);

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

    pub(super) fn is_colocated(&self, other: &Self) -> bool {
        self.contact == other.contact || (self.zone.is_some() && self.zone == other.zone)
    }
}

/// How a candidate has last responded.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Response {
    /// It has answered, or has not been tried.
    #[default]
    Greeting,
    /// It was full, or too busy for the handshake.
    Overload,
    /// It did not answer, or was shutting down. An early retry adds no load to a running relay.
    Absence,
}

#[derive(Clone, Copy, Default)]
pub(super) struct History {
    pub last_attempt: Option<Instant>,
    pub last_failure: Instant,
    pub last_response: Response,
    pub penalty: u32,
    /// When the relay last served badly.
    pub last_fault: Option<Instant>,
    /// No attempt starts earlier, because a refusal of the relay has said so.
    pub retry_after_end: Instant,
    /// Whether a refusal has named a worker with room, and whether the last attempt followed such a hint.
    pub has_hint: bool,
    pub has_followed_hint: bool,
}

impl History {
    /// Returns whether the retry delay has passed. If `is_urgent`, it is the shortest one.
    pub fn is_due(&self, now: Instant, is_urgent: bool) -> bool {
        self.penalty == 0
            || now >= self.last_failure + RETRY_DELAY * if is_urgent { 1 } else { 1 << (self.penalty - 1) }
    }

    pub fn is_suspect(&self, now: Instant) -> bool {
        self.last_fault.is_some_and(|time| now < time + SUSPECT_DURATION)
    }

    /// Returns whether the relay served badly so recently that its greeting is not believed.
    pub fn is_distrusted(&self, now: Instant) -> bool {
        self.last_fault.is_some_and(|time| now < time + RETRY_DELAY * (1 << (FAULT_PENALTY - 1)))
    }

    /// Delays the next attempt. `is_fault` says that the relay answered, but served badly.
    pub fn record_failure(&mut self, now: Instant, is_fault: bool) {
        self.last_failure = now;
        self.last_fault = self.last_fault.max(is_fault.then_some(now));
        self.penalty = MAX_PENALTY.min(self.penalty + if is_fault { FAULT_PENALTY } else { 1 });
    }
}

#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub candidate: Candidate,
    /// The lowest is preferred. A viewer's local relays have 0 and all others 1. An unlisted relay has `usize::MAX`.
    pub rank: usize,
    pub history: History,
}

#[derive(Default)]
pub(super) struct CandidateList {
    pub entries: Vec<Entry>,
    pub relay_count: usize,
}

impl CandidateList {
    /// Replaces the candidates, and ranks their relays in order. Those that stay keep their history.
    pub fn replace(&mut self, candidates: impl IntoIterator<Item = Candidate>) {
        let mut tried_entries = std::mem::take(&mut self.entries);
        tried_entries.retain(|entry| entry.history.last_attempt.is_some());
        self.relay_count = 0;
        for candidate in candidates {
            let is_next_relay =
                self.entries.last().is_none_or(|last| last.candidate.contact.key != candidate.contact.key);
            self.relay_count += usize::from(is_next_relay);
            let previous = tried_entries.iter().find(|entry| entry.candidate.contact == candidate.contact);
            let history = previous.map(|entry| entry.history).unwrap_or_default();
            self.entries.push(Entry { candidate, rank: self.relay_count - 1, history });
        }
    }

    pub fn find_entry(&self, contact: &Contact) -> Option<&Entry> {
        self.entries.iter().find(|entry| entry.candidate.contact == *contact)
    }

    pub fn get_history(&self, contact: &Contact) -> History {
        self.find_entry(contact).map(|entry| entry.history).unwrap_or_default()
    }

    /// Applies `update` to the entry of `contact`, if that is listed.
    pub fn update_entry(&mut self, contact: &Contact, update: impl FnOnce(&mut Entry)) {
        self.entries.iter_mut().find(|entry| entry.candidate.contact == *contact).map(update);
    }

    /// Records the `response` of `contact`, and excludes every address of its relay for `retry_after`.
    pub fn record_refusal(&mut self, now: Instant, contact: &Contact, response: Response, retry_after: Duration) {
        self.update_entry(contact, |entry| entry.history.last_response = response);
        for entry in self.entries.iter_mut().filter(|entry| entry.candidate.contact.key == contact.key) {
            entry.history.retry_after_end = now + retry_after;
        }
    }
}
