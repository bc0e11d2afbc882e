//! Roster nodes, an administrator and publishers on virtual time, with real links.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use blindrelay_net::{Direction, Impaired, Impairment, LinkProfile};
use blindrelay_proto::{Entropy, Instant, Node, Now, Outbox, Role, Serial, Signer, SubscriberId, UnixTime};
use blindrelay_roster::{
    AdminEvent, AdminNode, MAX_ENTRY_COUNT, MemoryStorage, NodeState, RequestId, RosterConfig, RosterNode,
    SubscriberState,
};

use crate::fixture::{CHANNEL, NEVER, Organization, Publisher, create_records, create_subscribers};

const TICK: Duration = Duration::from_millis(1);
pub const ADMIN_PORT: usize = 100;
pub const FIRST_PUBLISHER_PORT: usize = 101;

pub fn get_address(port: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], port as u16))
}

pub fn get_lossy_link() -> Impairment {
    LinkProfile { loss_percent: 20.0, rtt_ms: 80.0, ..LinkProfile::default() }.into()
}

#[derive(Default)]
pub struct Machine {
    pub node: Option<Impaired<RosterNode>>,
    pub disk: MemoryStorage,
    pub fsync_end: Option<Instant>,
    /// Whether the machine fails to store new manifests.
    pub is_manifest_read_only: bool,
}

pub struct Cluster {
    pub now: Now,
    pub organization: Organization,
    pub machines: Vec<Machine>,
    pub admin: Impaired<AdminNode>,
    pub publishers: Vec<Impaired<Publisher>>,
    pub fsync_duration: Duration,
    pub max_entry_count: usize,
    /// The oldest view that any publisher has had since its first.
    pub max_view_age: Duration,
    pub results: BTreeMap<RequestId, (Instant, AdminEvent)>,
    link: Impairment,
    removals: BTreeMap<RequestId, Vec<SubscriberId>>,
    /// The bytes that each port has sent and received.
    pub traffic: HashMap<usize, usize>,
    confirmed: Vec<(Instant, SubscriberId)>,
    /// For each publisher, the number of `confirmed` removals that are older than its view.
    checked_counts: Vec<usize>,
    /// For each publisher, the subscribers of those removals whose revocation it lacked when they were last checked.
    unknown_removals: Vec<Vec<SubscriberId>>,
    /// For each publisher, the number of its admitted subscribers at that check.
    admitted_counts: Vec<usize>,
    in_transit: Vec<(usize, SocketAddr, Vec<u8>)>,
}

fn impair_node<N: Node>(node: N, link: Impairment, entropy: &mut Entropy) -> Impaired<N> {
    let mut impaired = Impaired::new(node, entropy.generate_u64());
    impaired.set_default(Direction::Outbound, link);
    impaired
}

impl Cluster {
    /// Returns machines with empty disks that are not running.
    pub fn new(node_count: usize, link: Impairment, seed: u64) -> Self {
        let addresses: Vec<_> = (0..node_count).map(get_address).collect();
        let mut organization = Organization::new(&addresses, Entropy::from_seed(seed));
        let now = Now { instant: Instant::from_micros(1_000_000), wall: UnixTime(1) };
        let signer = organization.create_signer(Role::Administrator, NEVER);
        let admin = AdminNode::new(organization.create_trust(), signer, now, organization.entropy.fork());
        Self {
            now,
            admin: impair_node(admin, link, &mut organization.entropy),
            organization,
            machines: (0..node_count).map(|_| Machine::default()).collect(),
            publishers: Vec::new(),
            fsync_duration: Duration::from_millis(5),
            max_entry_count: MAX_ENTRY_COUNT,
            max_view_age: Duration::ZERO,
            results: BTreeMap::new(),
            link,
            removals: BTreeMap::new(),
            confirmed: Vec::new(),
            traffic: HashMap::new(),
            checked_counts: Vec::new(),
            unknown_removals: Vec::new(),
            admitted_counts: Vec::new(),
            in_transit: Vec::new(),
        }
    }

    /// Returns a roster that is serving, on clean links.
    pub fn start(node_count: usize) -> Self {
        let mut cluster = Self::new(node_count, Impairment::Clean, 1);
        cluster.start_all_nodes();
        cluster
    }

    /// Returns a serving roster on which the subscribers with the indices below `removal_count` are removed.
    pub fn start_with_history(node_count: usize, link: Impairment, seed: u64, removal_count: usize) -> Self {
        let mut cluster = Self::new(node_count, link, seed);
        let disk = MemoryStorage::from(create_records(0..removal_count));
        cluster.machines.iter_mut().for_each(|machine| machine.disk = disk.clone());
        cluster.start_all_nodes();
        cluster
    }

    pub fn start_all_nodes(&mut self) {
        (0..self.machines.len()).for_each(|slot| self.start_node(slot));
        self.wait_until_serving();
    }

    /// Starts the node in `slot` from its disk. A running node crashes first.
    pub fn start_node(&mut self, slot: usize) {
        let (machine, organization) = (&mut self.machines[slot], &mut self.organization);
        let (identity, trust) = (organization.nodes[slot].clone(), organization.create_trust());
        let config = RosterConfig { max_entry_count: self.max_entry_count, ..RosterConfig::new(identity, trust) };
        let node = RosterNode::new(config, machine.disk.load(), self.now, organization.entropy.fork()).unwrap();
        (machine.node, machine.fsync_end) = (Some(impair_node(node, self.link, &mut organization.entropy)), None);
    }

    pub fn cut_power(&mut self, slot: usize) {
        self.machines[slot].node = None;
        self.machines[slot].disk.drop_unsynced();
    }

    /// Restarts the node in `slot` from an empty disk that it cannot tell from a current one, as with an old backup.
    pub fn wipe_node(&mut self, slot: usize) {
        self.machines[slot] = Machine::default();
        self.start_node(slot);
    }

    /// Blocks or restores what the node in `slot` sends to and receives from the node in `peer`, until it restarts.
    pub fn set_blocked(&mut self, slot: usize, peer: usize, is_blocked: bool) {
        let node = self.machines[slot].node.as_mut().unwrap();
        for direction in Direction::BOTH {
            match is_blocked {
                true => node.set_peer(get_address(peer), direction, Impairment::Blocked),
                false => node.clear_peer(get_address(peer), direction),
            }
        }
    }

    pub fn get_node(&self, slot: usize) -> &RosterNode {
        self.machines[slot].node.as_ref().unwrap().node()
    }

    pub fn is_serving(&self, slot: usize) -> bool {
        self.machines[slot].node.is_some() && self.get_node(slot).get_status().is_serving
    }

    pub fn get_state(&self, slot: usize) -> NodeState {
        self.get_node(slot).get_status().state
    }

    /// Signs the organization's manifest with the next version, and starts to push it.
    pub fn push_manifest(&mut self) -> RequestId {
        self.organization.manifest.version += 1;
        self.admin.node_mut().merge_trust(self.now, &self.organization.create_trust());
        self.admin.node_mut().start_push(self.now)
    }

    pub fn replace_admin(&mut self, signer: Signer) {
        let organization = &mut self.organization;
        let admin = AdminNode::new(organization.create_trust(), signer, self.now, organization.entropy.fork());
        self.admin = impair_node(admin, self.link, &mut organization.entropy);
        self.results.clear();
        self.removals.clear();
    }

    /// Starts a publisher with `signer`, and returns its index.
    pub fn add_publisher_with(&mut self, signer: Signer) -> usize {
        let publisher = self.organization.create_publisher(signer, CHANNEL);
        self.publishers.push(impair_node(publisher, self.link, &mut self.organization.entropy));
        self.checked_counts.push(0);
        self.unknown_removals.push(Vec::new());
        self.admitted_counts.push(0);
        self.publishers.len() - 1
    }

    pub fn add_publisher(&mut self) -> usize {
        let signer = self.organization.create_signer(Role::Publisher(CHANNEL), NEVER);
        self.add_publisher_with(signer)
    }

    /// Starts a publisher, and returns it once it has a view.
    pub fn start_publisher(&mut self) -> &Publisher {
        let index = self.add_publisher();
        self.wait_until(|cluster| cluster.publishers[index].node().view_time.is_some());
        self.publishers[index].node()
    }

    pub fn start_removal(&mut self, indices: Range<usize>) -> RequestId {
        let subscribers = create_subscribers(indices);
        let request = self.admin.node_mut().start_removal(self.now, CHANNEL, subscribers.clone());
        self.removals.insert(request, subscribers);
        request
    }

    pub fn wait_for_result(&mut self, request: RequestId) -> AdminEvent {
        self.wait_until(|cluster| cluster.results.contains_key(&request));
        self.results[&request].1.clone()
    }

    pub fn remove_subscribers(&mut self, indices: Range<usize>) {
        let request = self.start_removal(indices);
        assert!(matches!(self.wait_for_result(request), AdminEvent::Removed { .. }));
    }

    fn wait_for_serials(&mut self, request: RequestId) -> Vec<Option<Serial>> {
        match self.wait_for_result(request) {
            AdminEvent::Issued { issuances, .. } => issuances.iter().map(|issuance| issuance.serial).collect(),
            event => panic!("unexpected event {event:?}"),
        }
    }

    pub fn issue_serials(&mut self, indices: Range<usize>) -> Vec<Option<Serial>> {
        let request = self.admin.node_mut().start_issue(self.now, CHANNEL, create_subscribers(indices));
        self.wait_for_serials(request)
    }

    pub fn readmit_subscribers(&mut self, indices: Range<usize>) -> Vec<Serial> {
        let request = self.admin.node_mut().start_readmission(self.now, CHANNEL, create_subscribers(indices));
        self.wait_for_serials(request).into_iter().map(Option::unwrap).collect()
    }

    pub fn read_states(&mut self, indices: Range<usize>) -> Vec<SubscriberState> {
        let request = self.admin.node_mut().start_read(self.now, CHANNEL, create_subscribers(indices));
        match self.wait_for_result(request) {
            AdminEvent::Read { registers, .. } => registers.iter().map(|register| register.state).collect(),
            event => panic!("unexpected event {event:?}"),
        }
    }

    pub fn wait_until_serving(&mut self) -> Duration {
        self.wait_until(|cluster| (0..cluster.machines.len()).all(|slot| cluster.is_serving(slot)))
    }

    /// Runs until `condition` holds, and returns the virtual time that took.
    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now.instant;
        while !condition(self) {
            assert!(self.now.instant - start < Duration::from_secs(60), "the condition did not hold within 60 s");
            self.run_tick();
        }
        self.now.instant - start
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms).for_each(|_| self.run_tick());
    }

    fn find_node(&mut self, port: usize) -> Option<&mut dyn Node> {
        match port {
            ADMIN_PORT => Some(&mut self.admin),
            FIRST_PUBLISHER_PORT.. => Some(&mut self.publishers[port - FIRST_PUBLISHER_PORT]),
            _ => Some(self.machines[port].node.as_mut()?),
        }
    }

    fn send_datagrams(&mut self, port: usize, outbox: &mut Outbox) {
        for transmit in outbox.iter() {
            self.in_transit.extend(transmit.datagrams().map(|bytes| (port, transmit.destination, bytes.to_vec())));
        }
        outbox.clear();
    }

    /// Advances the administrator within the current tick, as a driver does after each call.
    pub fn advance_admin(&mut self) {
        let mut outbox = Outbox::default();
        self.admin.advance(self.now, &mut outbox);
        self.send_datagrams(ADMIN_PORT, &mut outbox);
    }

    /// Advances only the nodes that have input or a due timeout, so that a missing timeout shows.
    fn run_tick(&mut self) {
        self.now.instant += TICK;
        self.now.wall = UnixTime(self.now.instant.as_micros() / 1_000_000);
        let (now, mut receivers, mut outbox) = (self.now, Vec::new(), Outbox::default());
        for (source, destination, mut datagram) in std::mem::take(&mut self.in_transit) {
            receivers.push(usize::from(destination.port()));
            for port in [source, destination.port().into()] {
                *self.traffic.entry(port).or_default() += datagram.len();
            }
            if let Some(node) = self.find_node(destination.port().into()) {
                node.handle_datagram(now, get_address(source), &mut datagram);
            }
        }
        for port in (0..self.machines.len()).chain(ADMIN_PORT..FIRST_PUBLISHER_PORT + self.publishers.len()) {
            let Some(node) = self.find_node(port) else { continue };
            if receivers.contains(&port) || node.poll_timeout().is_some_and(|timeout| timeout <= now.instant) {
                node.advance(now, &mut outbox);
            }
            self.send_datagrams(port, &mut outbox);
        }
        for Machine { node, disk, fsync_end, is_manifest_read_only } in &mut self.machines {
            let Some(node) = node.as_mut().map(Impaired::node_mut) else { continue };
            if !*is_manifest_read_only {
                node.set_stored_manifest(node.trust().manifest_id());
            }
            if fsync_end.take_if(|end| *end <= now.instant).is_some() {
                disk.finish_write(now, node);
            }
            if disk.start_write(now, node) {
                *fsync_end = Some(now.instant + self.fsync_duration);
            }
        }
        while let Some(event) = self.admin.node_mut().poll_event() {
            if let AdminEvent::Removed { request, .. } = &event {
                self.confirmed.extend(self.removals[request].iter().map(|subscriber| (now.instant, *subscriber)));
            }
            assert_eq!(self.results.insert(event.request(), (now.instant, event)), None);
        }
        self.check_views();
    }

    /// Asserts that each publisher holds every removal of an admitted subscriber that was confirmed before its view time.
    fn check_views(&mut self) {
        for (index, publisher) in self.publishers.iter().map(Impaired::node).enumerate() {
            let Some(view_time) = publisher.view_time.filter(|_| publisher.last_event.is_none()) else { continue };
            self.max_view_age = self.max_view_age.max(self.now.instant - view_time);
            let is_unknown = |subscriber: &SubscriberId| {
                let is_unknown = !publisher.revoked.contains_key(subscriber);
                assert!(!is_unknown || !publisher.admitted.contains(subscriber), "view {view_time:?} lacks a removal");
                is_unknown
            };
            if self.admitted_counts[index] != publisher.admitted.len() {
                self.admitted_counts[index] = publisher.admitted.len();
                self.unknown_removals[index].retain(is_unknown);
            }
            let unchecked = &self.confirmed[self.checked_counts[index]..];
            let older = &unchecked[..unchecked.partition_point(|(time, _)| *time < view_time)];
            self.unknown_removals[index].extend(older.iter().map(|(_, subscriber)| *subscriber).filter(is_unknown));
            self.checked_counts[index] += older.len();
        }
    }
}
