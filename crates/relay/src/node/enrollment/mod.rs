//! Enrolled relays: how they register at the listed relays, and how viewers learn of them. See `journal/enrollment.md`.
//!
//! The first worker of an enrolled relay keeps a link to the first worker of every listed relay, which lists it for as
//! long as that link is heard. The other workers take the list from their first.

mod registrant;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindrelay_proto::{
    Delegated, EnrolledRelays, Enrollment, Entropy, ExchangeKey, Instant, Now, StreamId, Trust, TrustError,
};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::{Admission, Hello, Message, Refusal, VIEWER_ENROLLMENT_COUNT};
use blindrelay_transport::{Event, Flow, LinkId, RateLimit};

pub use self::registrant::EnrollmentState;
use self::registrant::Registrant;
use super::{RelayNode, iterate_relay_keys};
use crate::RelayConfig;
use crate::admission::{Grant, PeerRole};

/// Either end gives up a registration after this much silence.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// For this long after its start, a listed relay keeps its slots for the relays that its previous process listed. They
/// need [`SILENCE_TIMEOUT`] to notice a crash.
const RESERVATION_DURATION: Duration = Duration::from_secs(6);
/// The stream in the hello of a relay that waits for a slot. Every other registration has zeros.
const WAITING_STREAM: StreamId = StreamId([1; 16]);
const UPDATE_INTERVAL: Duration = Duration::from_millis(200);
/// Registrations per second. Each makes the worker rebuild its list.
const MAX_REGISTRATION_RATE: f64 = 50.0;
/// The links on which enrolled relays take streams from one worker. The rest of its links and streams stay free for calls.
const MAX_CHILD_LINK_COUNT: usize = 4096;
/// The viewers that get a sample in one update, about 7 Mbit/s.
const MAX_SAMPLED_VIEWER_COUNT: usize = 64;
/// All viewers get a new sample after a change, but no more often than this.
const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(3);
/// How many of the others an enrolled relay knows.
const NEIGHBOR_COUNT: usize = 32;

/// A worker's part in enrollment.
pub(super) struct EnrollmentService {
    /// This relay's record, if it is enrolled.
    own_record: Option<Delegated<Enrollment>>,
    /// Present at the first worker of an enrolled relay.
    registrant: Option<Registrant>,
    /// The links of the relays that have registered here.
    registered_links: BTreeSet<LinkId>,
    registration_limit: RateLimit,
    reservation_end: Instant,
    /// The enrolled relays that have answered a probe, and so are at an address that they advertise.
    proven_relays: BTreeSet<ExchangeKey>,
    child_links: BTreeSet<LinkId>,
    /// The viewers that are due for a sample.
    pending_viewers: BTreeSet<LinkId>,
    /// The redirects to enrolled relays so far. A crowd of new relays outnumbers the moves of one plan, so they take turns.
    pub redirect_count: usize,
    has_changed: bool,
    next_sweep: Instant,
    next_update: Instant,
    entropy: Entropy,
}

impl EnrollmentService {
    pub fn is_enrolled(&self) -> bool {
        self.own_record.is_some()
    }

    pub fn new(config: &RelayConfig, now: Instant) -> Self {
        let own_record = config.trust.enrolled_relays().find_record(&config.identity.public().signing).cloned();
        let seed = u64::from_le_bytes(blindrelay_proto::id::truncate(&config.identity.public().exchange.0));
        Self {
            registrant: own_record.clone().filter(|_| config.worker_index == 0).map(Registrant::new),
            own_record,
            registered_links: BTreeSet::new(),
            registration_limit: RateLimit::default(),
            reservation_end: now + RESERVATION_DURATION,
            proven_relays: BTreeSet::new(),
            child_links: BTreeSet::new(),
            pending_viewers: BTreeSet::new(),
            redirect_count: 0,
            has_changed: false,
            next_sweep: Instant::ZERO,
            next_update: Instant::ZERO,
            // It only spreads viewers over relays, and protects nothing.
            entropy: Entropy::from_seed(seed ^ u64::from(config.worker_index)),
        }
    }

    /// Returns whether an enrolled relay takes a stream on `link`. It must never supply one.
    pub fn is_enrolled_child(&self, link: LinkId) -> bool {
        self.child_links.contains(&link)
    }

    /// Draws a viewer's sample of `relays`, evenly from all zones.
    fn draw_sample(&mut self, relays: &[&Delegated<Enrollment>]) -> Vec<Delegated<Enrollment>> {
        let mut relays = relays.to_vec();
        self.entropy.shuffle(&mut relays);
        let mut zone_counts = BTreeMap::new();
        let mut get_index_in_zone = |zone| *zone_counts.entry(zone).and_modify(|count| *count += 1).or_insert(0_usize);
        relays.sort_by_cached_key(|record| get_index_in_zone(&record.relay().zone));
        relays.into_iter().take(VIEWER_ENROLLMENT_COUNT).cloned().collect()
    }
}

impl RelayNode {
    /// Returns the state of an enrolled relay's registrations, at its first worker.
    pub fn get_enrollment_state(&self) -> Option<EnrollmentState> {
        self.enrollment.registrant.as_ref().map(Registrant::get_state)
    }

    /// Gives `shared` the enrolled relays of the first worker, or takes them from it at another.
    pub fn share_enrolled_relays(&mut self, now: Now, shared: &mut Trust) {
        if shared.enrolled_relays() == self.config.trust.enrolled_relays() {
            return;
        }
        if self.config.worker_index == 0 {
            shared.copy_enrolled_relays(&self.config.trust);
        } else {
            self.update_enrolled_relays(now, |trust| trust.copy_enrolled_relays(shared));
        }
    }

    /// Applies the rules of enrollment to the verified `grant` of the new peer at `link`.
    pub(super) fn check_enrollment_rules(
        &mut self,
        now: Now,
        link: LinkId,
        grant: &Grant,
        hello: &Hello,
    ) -> Result<(), Refusal> {
        let is_sibling = grant.role == PeerRole::Child && grant.key == self.config.identity.public().signing;
        match &hello.admission {
            _ if is_sibling || matches!(grant.role, PeerRole::Viewer | PeerRole::Administrator) => Ok(()),
            _ if self.enrollment.own_record.is_some() => Err(TrustError::Unauthorized.into()),
            Admission::Enrollment(_)
                if hello.stream == WAITING_STREAM && now.instant < self.enrollment.reservation_end =>
            {
                Err(Refusal::Full)
            }
            Admission::Enrollment(record) => self.register_relay(now, link, record),
            _ if grant.is_enrolled() && self.enrollment.child_links.len() >= MAX_CHILD_LINK_COUNT => Err(Refusal::Full),
            _ => Ok(()),
        }
    }

    /// Lists `record` unless its credential's count is used up, or another node has its address.
    fn register_relay(&mut self, now: Now, link: LinkId, record: &Delegated<Enrollment>) -> Result<(), Refusal> {
        if self.config.worker_index != 0
            || !self.enrollment.registration_limit.consume_token(now.instant, MAX_REGISTRATION_RATE)
        {
            return Err(Refusal::Full);
        }
        let key = record.relay().signing_key;
        let mut links = self.enrollment.registered_links.iter().copied();
        if let Some(previous_link) = links.find(|link| self.peers[link].grant.key == key) {
            self.endpoint.close(previous_link);
            self.remove_peer(now, previous_link);
        }
        let records = self.config.trust.enrolled_relays().records().iter().chain([record]).cloned();
        self.set_enrolled_relays(now, records.collect());
        self.config.trust.enrolled_relays().find_record(&key).ok_or(Refusal::Full)?;
        tracing::info!(address = %record.relay().contact.address, "a relay enrolled");
        self.enrollment.registered_links.insert(link);
        Ok(())
    }

    /// Records the peer with `grant` that was admitted at `link`.
    pub(super) fn track_enrollment_peer(&mut self, link: LinkId, grant: &Grant) {
        if grant.role == PeerRole::Viewer && !self.config.trust.enrolled_relays().records().is_empty() {
            self.enrollment.pending_viewers.insert(link);
        } else if grant.role == PeerRole::Child && grant.is_enrolled() && self.enrollment.own_record.is_none() {
            self.enrollment.child_links.insert(link);
        }
    }

    /// Forgets the peer with `grant` that was at `link`.
    pub(super) fn forget_enrollment_peer(&mut self, now: Now, link: LinkId, grant: &Grant) {
        self.enrollment.pending_viewers.remove(&link);
        self.enrollment.child_links.remove(&link);
        if self.enrollment.registered_links.remove(&link) {
            let mut records = self.config.trust.enrolled_relays().records().to_vec();
            for record in records.extract_if(.., |record| record.relay().signing_key == grant.key) {
                tracing::info!(address = %record.relay().contact.address, "an enrolled relay left");
            }
            self.set_enrolled_relays(now, records);
        }
    }

    fn set_enrolled_relays(&mut self, now: Now, records: Vec<Delegated<Enrollment>>) {
        self.update_enrolled_relays(now, |trust| _ = trust.set_enrolled_relays(records, now.wall));
    }

    fn update_enrolled_relays(&mut self, now: Now, update: impl FnOnce(&mut Trust)) {
        let previous = self.config.trust.enrolled_relays().clone();
        update(&mut self.config.trust);
        if self.handle_enrollment_change(&previous) {
            self.endpoint.set_resumption_relays(now, iterate_relay_keys(&self.config.trust));
            self.capacity.survey.drop_unlisted_relays(&self.config, &mut self.endpoint);
        }
    }

    /// Schedules the probes and samples that follow if the enrolled relays differ from `previous`. Returns whether they do.
    fn handle_enrollment_change(&mut self, previous: &EnrolledRelays) -> bool {
        let has_changed = previous != self.config.trust.enrolled_relays();
        if has_changed {
            self.enrollment.has_changed = true;
            let previous_keys = BTreeSet::from_iter(previous.iter().map(|relay| relay.contact.key));
            let keys = BTreeSet::from_iter(self.config.trust.enrolled_relays().iter().map(|relay| relay.contact.key));
            keys.difference(&previous_keys).for_each(|key| self.capacity.survey.add_new_relay(*key));
            self.enrollment.proven_relays.retain(|key| keys.contains(key));
        }
        has_changed
    }

    /// Handles `event` if it belongs to one of this relay's own registrations. Returns whether it does.
    pub(super) fn handle_registration_event(&mut self, now: Now, event: &Event) -> bool {
        let Some(registrant) = self.enrollment.registrant.as_mut().filter(|it| it.has_link(event.link())) else {
            return false;
        };
        match registrant.handle_event(now.instant, event, &self.config, &mut self.endpoint) {
            Some(Message::Manifest(manifest)) => drop(self.update_manifest(now, manifest)),
            Some(Message::EnrolledRelays { records, .. }) => {
                let others = records.into_iter().take(NEIGHBOR_COUNT);
                self.set_enrolled_relays(now, self.enrollment.own_record.clone().into_iter().chain(others).collect());
            }
            _ => {}
        }
        true
    }

    /// Sends an administrator all enrolled relays, or a registered relay those whose keys are nearest to its own.
    pub(super) fn answer_enrollment_request(&mut self, link: LinkId) {
        let Some(Grant { role, key, .. }) = self.peers.get(&link).map(|peer| peer.grant) else { return };
        let mut records = Vec::from_iter(self.config.trust.enrolled_relays().records());
        match role {
            PeerRole::Administrator => {}
            PeerRole::Registrant => {
                let get_distance =
                    |other: [u8; 32]| std::array::from_fn::<_, 8, _>(|index| other[index] ^ key.0[index]);
                records.sort_by_key(|record| get_distance(record.relay().signing_key.0));
                records.truncate(NEIGHBOR_COUNT);
            }
            _ => return self.endpoint.counters_mut().increment("unexpected_message"),
        }
        let message = Message::EnrolledRelays { records: records.into_iter().cloned().collect(), replaces: true };
        self.endpoint.send(link, &message);
    }

    /// Tells the viewer at `link` about `target` if that is enrolled, ahead of a `Redirect` on the same flow.
    pub(super) fn introduce_target(&mut self, link: LinkId, target: &ExchangeKey) {
        let mut records = self.config.trust.enrolled_relays().records().iter();
        if let Some(record) = records.find(|record| record.relay().contact.key == *target) {
            self.enrollment.redirect_count += 1;
            self.endpoint.send(link, &Message::EnrolledRelays { records: vec![record.clone()], replaces: false });
        }
    }

    /// The capacity's updates wake the worker often enough, so this needs no timeout of its own.
    pub(super) fn advance_enrollment(&mut self, now: Now) {
        if let Some(mut registrant) = self.enrollment.registrant.take_if(|_| self.is_drained) {
            registrant.close_links(now.instant, &mut self.endpoint);
        }
        if now.instant < self.enrollment.next_update {
            return;
        }
        self.enrollment.next_update = now.instant + UPDATE_INTERVAL;
        if let Some(registrant) = &mut self.enrollment.registrant {
            registrant.advance(now.instant, &self.config, &mut self.endpoint);
        }
        // A paused process has not received what the relays sent.
        let pause_end = self.capacity.load_meter.last_pause_end();
        let is_silent = |link: &LinkId| {
            let status = self.endpoint.get_status(*link);
            status.is_none_or(|status| now.instant >= status.last_received.max(pause_end) + SILENCE_TIMEOUT)
        };
        for link in Vec::from_iter(self.enrollment.registered_links.iter().copied().filter(is_silent)) {
            self.endpoint.close(link);
            self.remove_peer(now, link);
        }
        self.capacity.survey.probe_new_relays(now.instant, &self.config, &mut self.endpoint);
        self.send_samples(now.instant);
    }

    /// Gives the viewers that are due some enrolled relays to fail over to.
    fn send_samples(&mut self, now: Instant) {
        let (service, samples) = (&mut self.enrollment, self.capacity.survey.samples());
        for key in self.config.trust.enrolled_relays().iter().map(|relay| relay.contact.key) {
            if samples.get(&key).is_some_and(|sample| sample.load.is_some()) {
                service.has_changed |= service.proven_relays.insert(key);
            }
        }
        if service.has_changed && service.pending_viewers.is_empty() && now >= service.next_sweep {
            let viewers = self.peers.iter().filter(|(_, peer)| peer.grant.role == PeerRole::Viewer);
            service.pending_viewers.extend(viewers.map(|(link, _)| *link));
            (service.has_changed, service.next_sweep) = (false, now + MIN_SWEEP_INTERVAL);
        }
        if service.pending_viewers.is_empty() {
            return;
        }
        let is_answering = |record: &&Delegated<Enrollment>| {
            let key = &record.relay().contact.key;
            service.proven_relays.contains(key) && samples.get(key).is_none_or(|sample| sample.load.is_some())
        };
        let relays = Vec::from_iter(self.config.trust.enrolled_relays().records().iter().filter(is_answering));
        for _ in 0..MAX_SAMPLED_VIEWER_COUNT {
            let Some(link) = service.pending_viewers.pop_first() else { break };
            let message = Message::EnrolledRelays { records: service.draw_sample(&relays), replaces: true };
            self.endpoint.send_message(link, Flow::Bulk, message.encode());
        }
    }
}
