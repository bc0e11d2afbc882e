//! A publisher behind an impaired uplink, relays, a roster node and optionally a viewer, on virtual time.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use blindrelay_client::node::{PublisherConfig, PublisherNode, ViewerConfig, ViewerNode};
use blindrelay_net::{Direction, Impaired, LinkProfile};
use blindrelay_proto::{Bundle, Entropy, Instant, Node, Now, Outbox, UnixTime};
use blindrelay_relay::{RelayConfig, RelayNode};
use blindrelay_roster::{MemoryStorage, RosterConfig, RosterNode};
use blindrelay_session::viewer_sample::ViewerSample;
use blindrelay_testbed::plan::{Deployment, Member, Topology};
use blindrelay_transport::{Flow, Tap};

/// The layer and the index within it of every frame that a link has delivered to any relay.
#[derive(Clone, Default)]
struct ArrivalLog(Arc<Mutex<BTreeSet<(usize, u64)>>>);

impl Tap for ArrivalLog {
    fn observe(&mut self, _now: Instant, flow: Flow, payload: &[u8]) {
        if flow == Flow::Media {
            let bundle = Bundle::decode(payload).unwrap();
            for (layer, (start, end)) in
                bundle.get_preceding_counts().into_iter().zip(bundle.get_frame_counts()).enumerate()
            {
                self.0.lock().unwrap().extend((start..end).map(|index| (layer, index)));
            }
        }
    }
}

/// What is wrong during one step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// The process does not run, and its socket keeps the datagrams that arrive.
    PublisherStall,
    RelayStall,
    /// The datagrams between the publisher and all relays are lost.
    UplinkOutage,
    /// Those between the publisher and the relay that was its ingest relay before the fault.
    IngestOutage,
    /// Those between two relays.
    BackboneOutage,
    ViewerStall,
    /// All datagrams from and to the viewer are lost.
    ViewerOutage,
    /// The relay at this address exchanges datagrams only with the viewer.
    RelayPartition(SocketAddr),
}

struct Datagram {
    source: SocketAddr,
    destination: SocketAddr,
    payload: Vec<u8>,
}

pub struct Network {
    pub now: Now,
    pub publisher: Impaired<PublisherNode>,
    pub viewer: Option<Impaired<ViewerNode>>,
    deployment: Deployment,
    relays: Vec<Impaired<RelayNode>>,
    roster: (RosterNode, MemoryStorage),
    ingest_address: Option<SocketAddr>,
    in_flight: Vec<Datagram>,
    arrivals: ArrivalLog,
}

const PUBLISHER_PORT: u16 = 100;
const ROSTER_PORT: u16 = 101;
const VIEWER_PORT: u16 = 102;

fn get_address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

fn create_relay(deployment: &Deployment, arrivals: &ArrivalLog, index: u16, now: Now, entropy: Entropy) -> RelayNode {
    let config = RelayConfig {
        identity: deployment.derive_identity(Member::Relay(index.into())),
        trust: deployment.trust.clone(),
        worker_index: 0,
        worker_count: 1,
        local_address: get_address(index + 1),
        max_viewer_count: 100,
        max_egress_rate: None,
    };
    let mut relay = RelayNode::new(config, now, entropy);
    relay.set_tap(Box::new(arrivals.clone()));
    relay
}

impl Network {
    pub fn new(relay_count: u16, uplink: LinkProfile, seed: u64) -> Self {
        let mut entropy = Entropy::from_seed(seed);
        let now = Now { instant: Instant::ZERO + Duration::from_secs(100), wall: UnixTime(100) };
        let relays = (1..=relay_count).map(get_address).collect();
        let deployment = Deployment::new(
            Topology { relays, rosters: vec![get_address(ROSTER_PORT)], distributors: Vec::new(), zone_count: 1 },
            seed,
        );
        let (trust, arrivals) = (&deployment.trust, ArrivalLog::default());
        let start_relay = |index| Impaired::new(create_relay(&deployment, &arrivals, index, now, entropy.fork()), seed);
        let relays = (0..relay_count).map(start_relay).collect();
        let mut storage = MemoryStorage::default();
        let config = RosterConfig::new(deployment.derive_identity(Member::Roster(0)), trust.clone());
        let roster = (RosterNode::new(config, storage.load(), now, entropy.fork()).unwrap(), storage);
        let config = PublisherConfig { signer: deployment.issue_publisher(0), trust: trust.clone(), audit: None };
        let mut publisher = Impaired::new(PublisherNode::new(config, now, entropy), seed);
        Direction::BOTH.into_iter().for_each(|direction| publisher.set_default(direction, uplink));
        Self {
            now,
            publisher,
            viewer: None,
            deployment,
            relays,
            roster,
            ingest_address: None,
            in_flight: Vec::new(),
            arrivals,
        }
    }

    /// Replaces the publisher with a new process on a perfect uplink.
    pub fn restart_publisher(&mut self, seed: u64) {
        let (signer, trust) = (self.deployment.issue_publisher(0), self.deployment.trust.clone());
        let config = PublisherConfig { signer, trust, audit: None };
        self.publisher = Impaired::new(PublisherNode::new(config, self.now, Entropy::from_seed(seed)), seed);
    }

    pub fn start_viewer(&mut self, seed: u64) {
        let config =
            ViewerConfig { access: self.deployment.issue_ticket(0, 0), trust: None, zone: None, last_position: None };
        self.viewer = Some(Impaired::new(ViewerNode::new(config, self.now, Entropy::from_seed(!seed)), seed));
    }

    /// Applies `link` to all traffic of the relay at `address` in `direction`.
    pub fn impair_relay(&mut self, address: SocketAddr, direction: Direction, link: LinkProfile) {
        self.relays[usize::from(address.port()) - 1].set_default(direction, link);
    }

    pub fn drain_relay(&mut self, address: SocketAddr) {
        self.relays[usize::from(address.port()) - 1].node_mut().start_drain(self.now);
    }

    /// Replaces each relay whose drain has ended with a new process.
    pub fn restart_drained_relays(&mut self) {
        for (index, relay) in (0..).zip(&mut self.relays).filter(|(_, relay)| relay.node().is_drained()) {
            let entropy = Entropy::from_seed(self.now.instant.as_micros() + u64::from(index));
            *relay.node_mut() = create_relay(&self.deployment, &self.arrivals, index, self.now, entropy);
        }
    }

    /// Returns the channel's viewer count as `status` merges it.
    pub fn count_viewers(&self) -> u64 {
        let (now, channel) = (self.now, self.deployment.get_channel(0));
        let samples =
            Vec::from_iter(self.relays.iter().map(|relay| relay.node().sample_viewers(now.wall, channel, now.wall)));
        ViewerSample::count_viewers(&Vec::from_iter(&samples))
    }

    /// Returns how many distinct frames have reached a relay.
    pub fn count_arrived_frames(&self) -> u64 {
        self.arrivals.0.lock().unwrap().len() as u64
    }

    /// Returns how many frames of layer 0 have reached a relay.
    pub fn count_arrived_base_frames(&self) -> usize {
        self.arrivals.0.lock().unwrap().iter().filter(|(layer, _)| *layer == 0).count()
    }

    /// Advances the time by 1 ms.
    pub fn run_step(&mut self, fault: Option<Fault>) {
        self.now.instant += Duration::from_millis(1);
        if fault.is_none() {
            self.ingest_address = self.publisher.node().get_relay();
        }
        let is_blocked = |address: SocketAddr| match fault {
            Some(Fault::UplinkOutage) => address.port() < PUBLISHER_PORT,
            Some(Fault::IngestOutage) => Some(address) == self.ingest_address,
            _ => false,
        };
        let mut arrivals = std::mem::take(&mut self.in_flight);
        arrivals.retain(|datagram| {
            let addresses = [datagram.source, datagram.destination];
            !(addresses.contains(&get_address(PUBLISHER_PORT)) && addresses.into_iter().any(is_blocked))
        });
        if fault == Some(Fault::BackboneOutage) {
            arrivals.retain(|datagram| datagram.source.port().max(datagram.destination.port()) >= PUBLISHER_PORT);
        }
        if fault == Some(Fault::ViewerOutage) {
            arrivals.retain(|datagram| ![datagram.source, datagram.destination].contains(&get_address(VIEWER_PORT)));
        }
        if let Some(Fault::RelayPartition(relay_address)) = fault {
            arrivals.retain(|datagram| {
                let addresses = [datagram.source, datagram.destination];
                !addresses.contains(&relay_address) || addresses.contains(&get_address(VIEWER_PORT))
            });
        }
        let (roster, storage) = &mut self.roster;
        if storage.start_write(self.now, roster) {
            storage.finish_write(self.now, roster);
        }
        let mut run_turn = |port, node: &mut dyn Node| {
            let (source, mut outbox) = (get_address(port), Outbox::default());
            for mut datagram in arrivals.extract_if(.., |datagram| datagram.destination == source) {
                node.handle_datagram(self.now, datagram.source, &mut datagram.payload);
            }
            node.advance(self.now, &mut outbox);
            for transmit in outbox.iter() {
                let destination = transmit.destination;
                self.in_flight.extend(transmit.datagrams().map(|bytes| Datagram {
                    source,
                    destination,
                    payload: bytes.to_vec(),
                }));
            }
        };
        run_turn(ROSTER_PORT, roster);
        if fault != Some(Fault::PublisherStall) {
            while let Some(job) = self.publisher.node_mut().poll_job() {
                self.publisher.node_mut().handle_job_result(self.now, job.run());
            }
            run_turn(PUBLISHER_PORT, &mut self.publisher);
        }
        if let Some(viewer) = self.viewer.as_mut().filter(|_| fault != Some(Fault::ViewerStall)) {
            run_turn(VIEWER_PORT, viewer);
        }
        if fault != Some(Fault::RelayStall) {
            (1..).zip(&mut self.relays).for_each(|(port, relay)| run_turn(port, relay));
        }
        self.in_flight.splice(..0, arrivals);
    }
}
