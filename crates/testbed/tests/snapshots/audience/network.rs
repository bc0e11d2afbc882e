//! Three relays, a roster node, key distributors, a publisher and viewers on virtual time, without loss.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindrelay_client::node::audience::{AskError, BroadcastInfo, Question, QuestionState};
use blindrelay_client::node::{
    DistributorConfig, DistributorNode, PublisherConfig, PublisherNode, ViewerConfig, ViewerEvent, ViewerNode,
};
use blindrelay_e2ee::audit::KeyLog;
use blindrelay_e2ee::{Frame, OutgoingFrame};
use blindrelay_proto::{Counters, Entropy, Instant, Node, Now, Outbox, Signer, Track, UnixTime};
use blindrelay_relay::{RelayConfig, RelayNode};
use blindrelay_roster::{AdminNode, MemoryStorage, RosterConfig, RosterNode};
use blindrelay_testbed::plan::{Deployment, Member, Topology};

const RELAY_COUNT: u16 = 3;
const ROSTER_PORT: u16 = 10;
const ADMINISTRATOR_PORT: u16 = 11;
const FIRST_DISTRIBUTOR_PORT: u16 = 20;
const FIRST_PUBLISHER_PORT: u16 = 30;
const FIRST_VIEWER_PORT: u16 = 100;
/// The one-way delay of every datagram.
const STEP: Duration = Duration::from_millis(10);

fn get_address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

pub struct Viewer {
    pub node: ViewerNode,
    pub events: Vec<ViewerEvent>,
}

impl Viewer {
    pub fn list_question_states(&self) -> Vec<QuestionState> {
        self.filter_events(|event| if let ViewerEvent::Question(state) = event { Some(*state) } else { None })
    }

    pub fn filter_events<Value>(&self, convert: impl FnMut(&ViewerEvent) -> Option<Value>) -> Vec<Value> {
        self.events.iter().filter_map(convert).collect()
    }
}

pub struct Network {
    pub now: Now,
    pub deployment: Deployment,
    pub publisher: PublisherNode,
    pub viewers: Vec<Viewer>,
    /// The publisher gets one frame of each of these tracks every 40 ms. Video has two renditions.
    pub tracks: Vec<Track>,
    /// The viewer whose process does not run.
    pub stopped_viewer: Option<usize>,
    /// The questions that the publisher's application has taken, or `None` while it takes none.
    pub questions: Option<Vec<Question>>,
    /// The pairs of ports between which no datagram passes.
    cut_paths: Vec<[u16; 2]>,
    /// Gets the secrets of the distributors that start later.
    pub distributor_log: Option<Arc<dyn KeyLog>>,
    /// How far the wall clocks of the distributors are behind.
    pub distributor_clock_lag_s: u64,
    /// Whether the embedded distributor computes handshakes.
    pub runs_publisher_jobs: bool,
    publisher_port: u16,
    relays: Vec<RelayNode>,
    distributors: Vec<DistributorNode>,
    roster: (RosterNode, MemoryStorage),
    administrator: AdminNode,
    entropy: Entropy,
    /// By the destination's port, the source and the bytes.
    in_flight: BTreeMap<u16, Vec<(u16, Vec<u8>)>>,
}

impl Network {
    /// Returns a network with `distributor_count` external distributors, whose publisher has no input yet.
    pub fn start(distributor_count: u16) -> Self {
        let topology = Topology {
            relays: (1..=RELAY_COUNT).map(get_address).collect(),
            rosters: vec![get_address(ROSTER_PORT)],
            distributors: (FIRST_DISTRIBUTOR_PORT..).take(distributor_count.into()).map(get_address).collect(),
            zone_count: 1,
        };
        let now = Now { instant: Instant::ZERO + Duration::from_secs(100), wall: UnixTime(100) };
        let (deployment, mut entropy) = (Deployment::new(topology, 1), Entropy::from_seed(1));
        let trust = &deployment.trust;
        let create_relay = |index: u16| {
            let config = RelayConfig {
                identity: deployment.derive_identity(Member::Relay(index.into())),
                trust: trust.clone(),
                worker_index: 0,
                worker_count: 1,
                local_address: get_address(index + 1),
                max_viewer_count: 100,
                max_egress_rate: None,
            };
            RelayNode::new(config, now, entropy.fork())
        };
        let relays = (0..RELAY_COUNT).map(create_relay).collect();
        let mut disk = MemoryStorage::default();
        let roster_config = RosterConfig::new(deployment.derive_identity(Member::Roster(0)), trust.clone());
        let config = PublisherConfig { signer: deployment.issue_publisher(0), trust: trust.clone(), audit: None };
        let mut network = Self {
            now,
            publisher: PublisherNode::new(config, now, entropy.fork()),
            viewers: Vec::new(),
            tracks: Vec::new(),
            stopped_viewer: None,
            questions: Some(Vec::new()),
            cut_paths: Vec::new(),
            distributor_log: None,
            runs_publisher_jobs: true,
            distributor_clock_lag_s: 0,
            publisher_port: FIRST_PUBLISHER_PORT,
            relays,
            distributors: Vec::new(),
            roster: (RosterNode::new(roster_config, disk.load(), now, entropy.fork()).unwrap(), disk),
            administrator: AdminNode::new(trust.clone(), deployment.administrator.clone(), now, entropy.fork()),
            deployment,
            entropy,
            in_flight: BTreeMap::new(),
        };
        network.restart_distributors();
        network
    }

    /// Like `start`, once `viewer_count` viewers hear a publisher that accepts questions.
    pub fn start_with_questions(distributor_count: u16, viewer_count: u32) -> Self {
        let mut network = Self::start(distributor_count);
        network.tracks = vec![Track::Audio];
        network.edit_info(|info| info.accepts_questions = true);
        network.run_for(3);
        (0..viewer_count).for_each(|subscriber| network.add_viewer(subscriber));
        network.run_for(3);
        for viewer in &mut network.viewers {
            assert_eq!(viewer.node.receiver_mut().get_distributor().is_some(), distributor_count > 0);
        }
        network
    }

    pub fn restart_distributors(&mut self) {
        let create_distributor = |index| {
            let (signer, trust) = (self.deployment.issue_distributor(index), self.deployment.trust.clone());
            DistributorNode::new(
                DistributorConfig { signer, trust, audit: self.distributor_log.clone() },
                self.entropy.fork(),
            )
        };
        self.distributors = (0..self.deployment.topology.distributors.len() as u32).map(create_distributor).collect();
    }

    /// Replaces the publisher, without a notice, by one that has `signer` and no info.
    pub fn restart_publisher(&mut self, signer: Signer) {
        let config = PublisherConfig { signer, trust: self.deployment.trust.clone(), audit: None };
        self.publisher = PublisherNode::new(config, self.now, self.entropy.fork());
        self.publisher_port += 1;
    }

    pub fn edit_info(&mut self, edit: impl FnOnce(&mut BroadcastInfo)) {
        let mut info = self.publisher.info().clone();
        edit(&mut info);
        self.publisher.set_info(info).unwrap();
    }

    pub fn add_viewer(&mut self, subscriber: u32) {
        let access = self.deployment.issue_ticket(subscriber, 0);
        let config = ViewerConfig { access, trust: None, zone: None, last_position: None };
        self.viewers.push(Viewer { node: ViewerNode::new(config, self.now, self.entropy.fork()), events: Vec::new() });
    }

    pub fn remove_subscriber(&mut self, subscriber: u32) {
        let (channel, subscriber) = (self.deployment.get_channel(0), self.deployment.get_subscriber(subscriber));
        self.administrator.start_removal(self.now, channel, vec![subscriber]);
    }

    /// Leaves the first distributor only its path to the publisher, so that it cannot learn of its revocation.
    pub fn isolate_distributor(&mut self) {
        self.cut_paths.extend((1..=ADMINISTRATOR_PORT).map(|port| [port, FIRST_DISTRIBUTOR_PORT]));
    }

    /// Passes no datagram between the viewer at `viewer_index`, or else the publisher, and any relay for `duration_ms`.
    pub fn run_outage(&mut self, viewer_index: Option<u16>, duration_ms: u64) {
        let port = viewer_index.map_or(self.publisher_port, |index| FIRST_VIEWER_PORT + index);
        let cut_paths = self.cut_paths.clone();
        self.cut_paths.extend((1..=RELAY_COUNT).map(|relay_port| [port, relay_port]));
        self.run_for_ms(duration_ms);
        self.cut_paths = cut_paths;
    }

    /// Passes no further datagram between the first viewer and its current relay.
    pub fn cut_viewer_from_relay(&mut self) {
        self.cut_paths.push([FIRST_VIEWER_PORT, self.viewers[0].node.get_relay().unwrap().port()]);
    }

    pub fn cut_publisher_from_roster(&mut self) {
        self.cut_paths.push([self.publisher_port, ROSTER_PORT]);
    }

    pub fn cut_distributor_from_roster(&mut self) {
        self.cut_paths.push([FIRST_DISTRIBUTOR_PORT, ROSTER_PORT]);
    }

    /// Lets no datagram of the current publisher pass.
    pub fn isolate_publisher(&mut self) {
        self.cut_paths.extend((1..FIRST_PUBLISHER_PORT).map(|port| [self.publisher_port, port]));
    }

    pub fn restore_paths(&mut self) {
        self.cut_paths.clear();
    }

    /// Returns the number of channels that the first distributor serves, and its counters.
    pub fn get_distributor_status(&self) -> (usize, Counters) {
        (self.distributors[0].list_channels(self.now).len(), self.distributors[0].counters())
    }

    /// Sends the revocation of the first distributor to the roster, and to no relay.
    pub fn revoke_distributor(&mut self) {
        self.administrator.merge_trust(self.now, &self.deployment.create_revocation(Member::Distributor(0)));
        self.administrator.start_push(self.now);
    }

    pub fn ask_question(&mut self, viewer_index: usize, text: &str) -> Result<(), AskError> {
        self.viewers[viewer_index].node.ask_question(self.now, text)
    }

    /// Returns the texts of the questions that were taken since the last call.
    pub fn take_questions(&mut self) -> Vec<String> {
        self.questions.replace(Vec::new()).into_iter().flatten().map(|question| question.text).collect()
    }

    pub fn run_for(&mut self, duration_s: u64) {
        self.run_for_ms(duration_s * 1000);
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP.as_millis() as u64 {
            self.now.instant += STEP;
            self.now.wall = UnixTime(self.now.instant.as_micros() / 1_000_000);
            self.drive_nodes();
            self.exchange_datagrams();
        }
    }

    fn send_frames(&mut self) {
        let time_us = self.now.instant.as_micros();
        for &track in self.tracks.iter().filter(|_| time_us.is_multiple_of(40_000)) {
            let create_frame = |rendition| {
                let is_keyframe = track == Track::Video && time_us.is_multiple_of(1_000_000);
                let payload = vec![1; 100 * usize::from(rendition)].into();
                let mut frame = OutgoingFrame::from(Frame { track, is_keyframe, payload });
                (frame.rendition, frame.description.presentation_time_us) = (rendition, Some(time_us));
                frame
            };
            let frames = (1..=if track == Track::Video { 2 } else { 1 }).map(create_frame).collect();
            _ = self.publisher.send_renditions(self.now, frames);
        }
    }

    /// Does the work of the nodes' drivers.
    fn drive_nodes(&mut self) {
        self.send_frames();
        let (roster, disk) = &mut self.roster;
        if disk.start_write(self.now, roster) {
            disk.finish_write(self.now, roster);
        }
        while self.runs_publisher_jobs
            && let Some(job) = self.publisher.poll_job()
        {
            self.publisher.handle_job_result(self.now, job.run());
        }
        if let Some(questions) = &mut self.questions {
            questions.extend(std::iter::from_fn(|| self.publisher.take_question()));
        }
        for distributor in &mut self.distributors {
            while let Some(job) = distributor.poll_job() {
                distributor.handle_job_result(self.now, job.run());
            }
        }
        for Viewer { node, events } in &mut self.viewers {
            events.extend(std::iter::from_fn(|| node.poll_event()));
        }
    }

    fn exchange_datagrams(&mut self) {
        let mut nodes: Vec<(u16, &mut dyn Node)> = vec![
            (ROSTER_PORT, &mut self.roster.0),
            (ADMINISTRATOR_PORT, &mut self.administrator),
            (self.publisher_port, &mut self.publisher),
        ];
        nodes.extend((1..).zip(self.relays.iter_mut().map(|node| node as _)));
        nodes.extend((FIRST_DISTRIBUTOR_PORT..).zip(self.distributors.iter_mut().map(|node| node as _)));
        nodes.extend((FIRST_VIEWER_PORT..).zip(self.viewers.iter_mut().map(|viewer| &mut viewer.node as _)));
        nodes.retain(|(port, _)| self.stopped_viewer.is_none_or(|index| *port != FIRST_VIEWER_PORT + index as u16));
        let mut arrivals = std::mem::take(&mut self.in_flight);
        for (port, node) in nodes {
            let is_distributor = (FIRST_DISTRIBUTOR_PORT..FIRST_PUBLISHER_PORT).contains(&port);
            let lag_s = if is_distributor { self.distributor_clock_lag_s } else { 0 };
            let now = Now { wall: UnixTime(self.now.wall.0 - lag_s), ..self.now };
            for (source, mut datagram) in arrivals.remove(&port).unwrap_or_default() {
                node.handle_datagram(now, get_address(source), &mut datagram);
            }
            let mut outbox = Outbox::default();
            node.advance(now, &mut outbox);
            for transmit in outbox.iter() {
                let ports = [port, transmit.destination.port()];
                if self.cut_paths.iter().any(|path| ports.iter().all(|port| path.contains(port))) {
                    continue;
                }
                let queue = self.in_flight.entry(transmit.destination.port()).or_default();
                queue.extend(transmit.datagrams().map(|datagram| (port, datagram.to_vec())));
            }
        }
    }
}
