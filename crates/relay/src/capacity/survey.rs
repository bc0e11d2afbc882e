//! Samples the loads of other relays with link handshakes, which also shows how many of them are reachable.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use blindrelay_proto::{Contact, Entropy, ExchangeKey, Instant, Reachable, RelayEntry};
use blindrelay_session::message::{DRAINING_LOAD, FULL_LOAD};
use blindrelay_transport::{Endpoint, Event, LinkId};

use super::balance::{CRITICAL_LOAD, Sample, WorkerLoad};
use crate::RelayConfig;

const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A sample is used for this long.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(20);
/// A worker with fewer viewers probes other relays only in every `IDLE_PROBE_PERIOD`th update.
const MIN_BALANCED_VIEWER_COUNT: usize = 16;
const IDLE_PROBE_PERIOD: u64 = 4;
/// A worker at a critical load probes this many relays of its zone, and as many others, in each update.
const CRITICAL_PROBE_COUNT: usize = 4;
/// In a zone with more other relays, the TLS handshakes of a failover spread well enough without standby sessions.
const MAX_STANDBY_RELAY_COUNT: usize = 2;

struct Probe {
    key: ExchangeKey,
    is_local: bool,
    /// One for each address of the relay.
    links: Vec<LinkId>,
    deadline: Instant,
}

pub struct Survey {
    entropy: Entropy,
    /// The relays that have not had their turn: those of other zones, and those of the own zone.
    queues: [Vec<Vec<Contact>>; 2],
    /// The relays that have just enrolled. Viewers can move there once they have a sample.
    new_relays: BTreeSet<ExchangeKey>,
    /// The relays of a small own zone that have answered again after an absence or a drain.
    returned_relays: BTreeSet<ExchangeKey>,
    probes: VecDeque<Probe>,
    samples: BTreeMap<ExchangeKey, Sample>,
    update_count: u64,
}

/// Iterates over the other relays, listed or enrolled, each with whether it is in the own zone.
fn iterate_other_relays(config: &RelayConfig) -> impl Iterator<Item = (&RelayEntry, bool)> {
    let own_key = config.identity.public().exchange;
    let own_zone = config.trust.iterate_viewer_relays().find(|it| it.contact.key == own_key).map(|it| &it.zone);
    let others = config.trust.iterate_viewer_relays().filter(move |relay| relay.contact.key != own_key);
    others.map(move |relay| (relay, Some(&relay.zone) == own_zone))
}

impl Survey {
    pub fn new(entropy: Entropy) -> Self {
        Self {
            entropy,
            queues: Default::default(),
            new_relays: BTreeSet::new(),
            returned_relays: BTreeSet::new(),
            probes: VecDeque::new(),
            samples: BTreeMap::new(),
            update_count: 0,
        }
    }

    pub fn samples(&self) -> &BTreeMap<ExchangeKey, Sample> {
        &self.samples
    }

    pub fn take_returned_relays(&mut self) -> BTreeSet<ExchangeKey> {
        std::mem::take(&mut self.returned_relays)
    }

    /// Returns whether the relay with `key` answered its latest probe, and was not full.
    pub fn has_spare_capacity(&self, key: &ExchangeKey) -> bool {
        self.samples.get(key).and_then(|sample| sample.load).is_some_and(|load| load < FULL_LOAD)
    }

    /// Starts a handshake with the next relay of the own zone if `is_local`, or else with one of another zone.
    /// Returns false if the manifest has no such relay.
    fn start_probe(&mut self, now: Instant, is_local: bool, config: &RelayConfig, endpoint: &mut Endpoint) -> bool {
        let queue = &mut self.queues[usize::from(is_local)];
        if queue.is_empty() {
            let relays = iterate_other_relays(config).filter(|(_, is_in_zone)| *is_in_zone == is_local);
            queue.extend(relays.map(|(relay, _)| relay.list_contacts().collect()));
            self.entropy.shuffle(queue);
        }
        let Some(contacts) = queue.pop() else { return false };
        self.connect_probe(now, &contacts, is_local, endpoint);
        true
    }

    fn connect_probe(&mut self, now: Instant, contacts: &[Contact], is_local: bool, endpoint: &mut Endpoint) {
        let [steering] = self.entropy.generate_array();
        let links = contacts.iter().map(|contact| endpoint.connect(now, *contact, steering)).collect();
        self.probes.push_back(Probe { key: contacts[0].key, is_local, links, deadline: now + PROBE_TIMEOUT });
    }

    /// Makes [`probe_new_relays`](Self::probe_new_relays) sample the relay with `key`.
    pub fn add_new_relay(&mut self, key: ExchangeKey) {
        self.new_relays.insert(key);
    }

    pub fn probe_new_relays(&mut self, now: Instant, config: &RelayConfig, endpoint: &mut Endpoint) {
        let keys = std::mem::take(&mut self.new_relays);
        if !keys.is_empty() {
            for (relay, is_local) in iterate_other_relays(config).filter(|(it, _)| keys.contains(&it.contact.key)) {
                self.connect_probe(now, &Vec::from_iter(relay.list_contacts()), is_local, endpoint);
            }
        }
    }

    /// Records the answer that `event` may be. Returns whether it belongs to a probe.
    pub fn handle_event(&mut self, now: Instant, event: &Event, own_load: u32, endpoint: &mut Endpoint) -> bool {
        let Some(index) = self.probes.iter().position(|probe| probe.links.contains(&event.link())) else {
            return false;
        };
        if let Some(status) = endpoint.get_status(event.link()) {
            self.finish_probe(now, index, Some(status.peer_load), own_load, endpoint);
        }
        true
    }

    /// Drops the samples of relays that are neither listed nor enrolled, their probes, and outdated queue entries.
    pub fn drop_unlisted_relays(&mut self, config: &RelayConfig, endpoint: &mut Endpoint) {
        let relays: BTreeMap<_, _> =
            config.trust.iterate_viewer_relays().map(|relay| (relay.contact.key, relay)).collect();
        self.samples.retain(|key, _| relays.contains_key(key));
        self.probes.retain(|probe| {
            let is_listed = relays.contains_key(&probe.key);
            if !is_listed {
                probe.links.iter().for_each(|link| endpoint.close(*link));
            }
            is_listed
        });
        for queue in &mut self.queues {
            queue.retain(|contacts| {
                relays.get(&contacts[0].key).is_some_and(|relay| relay.list_contacts().eq(contacts.iter().copied()))
            });
        }
    }

    /// Returns how many other relays of the manifest were probed recently, and how many of those did not answer.
    pub fn count_probed_relays(&self, config: &RelayConfig) -> (usize, usize) {
        let listed_relays = config.trust.manifest().into_iter().flat_map(|manifest| &manifest.relays);
        let samples = listed_relays.filter_map(|relay| self.samples.get(&relay.contact.key));
        (samples.clone().count(), samples.filter(|sample| sample.load.is_none()).count())
    }

    /// Ends the probes that have timed out, drops old samples, and starts the probes of one update.
    pub fn advance(&mut self, now: Instant, config: &RelayConfig, load: &WorkerLoad, endpoint: &mut Endpoint) {
        while self.probes.front().is_some_and(|probe| now >= probe.deadline) {
            self.finish_probe(now, 0, None, load.configured, endpoint);
        }
        self.samples.retain(|_, sample| now < sample.time + SAMPLE_LIFETIME);
        self.update_count += 1;
        let (update_count, (probed_count, unreachable_count)) = (self.update_count, self.count_probed_relays(config));
        let is_isolated = probed_count > 0 && unreachable_count == probed_count;
        let mut start_probe = |is_local| self.start_probe(now, is_local, config, endpoint);
        if load.stated > CRITICAL_LOAD {
            for _ in 0..CRITICAL_PROBE_COUNT {
                start_probe(true);
                start_probe(false);
            }
        } else if is_isolated || update_count % IDLE_PROBE_PERIOD == 1 {
            let is_local = (update_count / IDLE_PROBE_PERIOD).is_multiple_of(2);
            if !start_probe(is_local) {
                start_probe(!is_local);
            }
        } else if load.viewer_count >= MIN_BALANCED_VIEWER_COUNT {
            start_probe(true);
        }
    }

    fn finish_probe(&mut self, now: Instant, index: usize, load: Option<u32>, own_load: u32, endpoint: &mut Endpoint) {
        if let Some(Probe { key, is_local, links, .. }) = self.probes.remove(index) {
            links.into_iter().for_each(|link| endpoint.close(link));
            let previous = self.samples.insert(key, Sample { is_local, load, own_load, time: now });
            if is_local
                && previous.is_some_and(|sample| sample.load.is_none_or(|load| load == DRAINING_LOAD))
                && self.has_spare_capacity(&key)
                && self.samples.values().filter(|sample| sample.is_local).count() <= MAX_STANDBY_RELAY_COUNT
            {
                self.returned_relays.insert(key);
            }
        }
    }
}
