//! An organization and a minimal publisher, for the tests and the `measure` example.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::ops::Range;

use blindrelay_proto::distribution::{Applicant, Clearance};
use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{
    Contact, Entropy, Identity, Incarnation, Instant, Manifest, Node, Now, Outbox, Role, RosterEntry, Serial, Signed,
    Signer, StreamId, SubscriberId, Trust, UnixTime,
};
use blindrelay_roster::{Records, RosterWatcher, Takeover, WatcherEvent};
use blindrelay_transport::{Endpoint, EndpointConfig};

pub const CHANNEL: StreamId = StreamId([7; 16]);
pub const NEVER: UnixTime = UnixTime(u64::MAX);

/// Returns identifiers that are spread like real ones.
pub fn create_subscribers(indices: Range<usize>) -> Vec<SubscriberId> {
    indices.map(|index| SubscriberId(truncate(&hash_parts("test", &[&index.to_be_bytes()])))).collect()
}

/// Returns the contents of a disk on which the subscribers with `indices` were removed once.
pub fn create_records(indices: Range<usize>) -> Records {
    Records::from_removals(create_subscribers(indices).into_iter().map(|subscriber| (CHANNEL, subscriber)))
}

pub struct Organization {
    pub key: Identity,
    pub nodes: Vec<Identity>,
    pub manifest: Manifest,
    pub entropy: Entropy,
}

pub fn create_entry(identity: &Identity, address: SocketAddr) -> RosterEntry {
    RosterEntry {
        contact: Contact { address, key: identity.public().exchange },
        alternatives: Vec::new(),
        signing_key: identity.public().signing,
    }
}

impl Organization {
    pub fn new(addresses: &[SocketAddr], mut entropy: Entropy) -> Self {
        let nodes: Vec<_> = addresses.iter().map(|_| Identity::generate(&mut entropy)).collect();
        let roster = nodes.iter().zip(addresses).map(|(node, address)| create_entry(node, *address)).collect();
        let manifest = Manifest { version: 1, expiry: NEVER, roster, ..Manifest::default() };
        Self { key: Identity::generate(&mut entropy), nodes, manifest, entropy }
    }

    pub fn sign_manifest(&self) -> Signed<Manifest> {
        Signed::new(self.manifest.clone(), &self.key)
    }

    pub fn create_trust(&self) -> Trust {
        Trust::with_manifest(self.key.public().signing, self.sign_manifest(), UnixTime(0)).unwrap()
    }

    pub fn create_signer(&mut self, role: Role, expiry: UnixTime) -> Signer {
        Signer::issue(&self.key, Identity::generate(&mut self.entropy), role, expiry)
    }

    pub fn create_publisher(&mut self, signer: Signer, channel: StreamId) -> Publisher {
        let signing_key = Identity::generate(&mut self.entropy).public().signing;
        Publisher {
            endpoint: Endpoint::new(EndpointConfig::default(), self.entropy.fork()),
            watcher: RosterWatcher::new(self.create_trust(), signer, channel, signing_key, self.entropy.fork()),
            trust: self.create_trust(),
            takeover: Takeover::Immediate,
            has_relay: true,
            joining: Vec::new(),
            admitted: HashSet::new(),
            has_new_joiners: false,
            incarnation: None,
            revoked: HashMap::new(),
            received_count: 0,
            view_time: None,
            last_event: None,
        }
    }
}

/// Records what a watcher reports.
pub struct Publisher {
    endpoint: Endpoint,
    pub watcher: RosterWatcher,
    pub trust: Trust,
    pub takeover: Takeover,
    pub has_relay: bool,
    /// The subscribers whose lookups are pending.
    pub joining: Vec<SubscriberId>,
    /// The subscribers that the view covers, whether or not they are revoked.
    pub admitted: HashSet<SubscriberId>,
    has_new_joiners: bool,
    pub incarnation: Option<Incarnation>,
    pub revoked: HashMap<SubscriberId, Serial>,
    /// The revocations received, with repetitions.
    pub received_count: usize,
    pub view_time: Option<Instant>,
    /// `Superseded` or `Refused`.
    pub last_event: Option<WatcherEvent>,
}

impl Publisher {
    pub fn end_broadcast(&mut self) {
        self.watcher.close_after_end(&mut self.endpoint);
    }

    pub fn add_joiners(&mut self, indices: Range<usize>) {
        self.joining.extend(create_subscribers(indices));
        self.has_new_joiners = true;
    }

    fn admit_joiners(&mut self) {
        let is_covered = |subscriber: &mut SubscriberId| {
            let applicant = Applicant { subscriber: *subscriber, serial: Serial(1), hello_id: subscriber.0 };
            self.watcher.check_applicant(&applicant) != Clearance::Pending
        };
        self.admitted.extend(self.joining.extract_if(.., is_covered));
    }
}

impl Node for Publisher {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.endpoint.handle_datagram(now, source, datagram);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        while let Some(event) = self.endpoint.poll_event() {
            assert!(self.watcher.handle_event(now, &mut self.endpoint, &event));
        }
        if std::mem::take(&mut self.has_new_joiners) {
            self.admit_joiners();
        }
        self.watcher.set_can_send(self.has_relay);
        if self.has_relay {
            self.watcher.start_registration(now, self.takeover);
        } else {
            self.watcher.suspend_registration();
        }
        self.watcher.advance(now, &mut self.endpoint);
        self.endpoint.advance(now, outbox);
        while let Some(event) = self.watcher.poll_event() {
            assert_eq!(self.last_event, None);
            match event {
                WatcherEvent::Registered(incarnation) => assert_eq!(self.incarnation.replace(incarnation), None),
                WatcherEvent::Revocations(revocations) => {
                    assert!(self.incarnation.is_some());
                    self.received_count += revocations.len();
                    for (subscriber, serial) in revocations {
                        let revoked = self.revoked.entry(subscriber).or_default();
                        *revoked = serial.max(*revoked);
                    }
                }
                WatcherEvent::ViewTime(time) => {
                    assert!(self.view_time.replace(time) < Some(time) && time <= now.instant)
                }
                WatcherEvent::LookupsCompleted => self.admit_joiners(),
                WatcherEvent::Manifest(manifest) => {
                    self.trust.update_manifest(*manifest, now.wall).unwrap();
                    self.watcher.set_trust(now, &mut self.endpoint, &self.trust);
                }
                event => self.last_event = Some(event),
            }
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([
            self.endpoint.poll_timeout(),
            self.watcher.poll_timeout(),
            self.has_new_joiners.then_some(Instant::ZERO),
        ])
    }
}
