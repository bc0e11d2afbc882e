//! A relay, a roster node, a broadcast and a call on virtual time. It is deterministic, so a second cluster that stops
//! earlier holds an exact memory snapshot of each process, including its randomness.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_client::node::{
    CallEvent, CallNode, PublisherConfig, PublisherNode, ViewerConfig, ViewerEvent, ViewerNode,
};
use blindrelay_e2ee::{Frame, OutgoingFrame, Position, ReceivedFrame};
use blindrelay_proto::{Entropy, Instant, Node, Now, Outbox, Track, UnixTime};
use blindrelay_relay::{RelayConfig, RelayNode};
use blindrelay_roster::{MemoryStorage, RosterConfig, RosterNode};
use blindrelay_testbed::plan::{Deployment, Member, Topology};

pub const RELAY: u16 = 1;
pub const ROSTER: u16 = 2;
pub const PUBLISHER: u16 = 3;
pub const VIEWER: u16 = 4;
pub const LISTENER: u16 = 5;
pub const CALLER: u16 = 6;
/// The one-way delay of every datagram.
const STEP_MS: u64 = 5;

fn get_address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

fn get_now(time_ms: u64) -> Now {
    Now { instant: Instant::ZERO + Duration::from_millis(time_ms), wall: UnixTime(time_ms / 1000) }
}

enum Role {
    Relay(Box<RelayNode>),
    Roster(Box<(RosterNode, MemoryStorage)>),
    Publisher(Box<PublisherNode>),
    Viewer(Box<ViewerNode>),
    Party(Box<CallNode>),
}

impl Role {
    fn get_node(&mut self) -> &mut dyn Node {
        match self {
            Self::Relay(node) => &mut **node,
            Self::Roster(roster) => &mut roster.0,
            Self::Publisher(node) => &mut **node,
            Self::Viewer(node) => &mut **node,
            Self::Party(node) => &mut **node,
        }
    }

    /// Does the work of the node's driver, and returns the received frames.
    fn drive_node(
        &mut self,
        now: Now,
        input: Option<&Frame>,
        unconfirmed_count: &mut u64,
        gap_frame_count: &mut u64,
    ) -> Vec<ReceivedFrame> {
        let mut frames = Vec::new();
        match self {
            Self::Relay(_) => {}
            Self::Roster(roster) => {
                let (node, disk) = &mut **roster;
                if disk.start_write(now, node) {
                    disk.finish_write(now, node);
                }
            }
            Self::Publisher(node) => {
                while let Some(job) = node.poll_job() {
                    node.handle_job_result(now, job.run());
                }
                _ = input.map(|frame| node.send_frame(now, frame));
            }
            Self::Viewer(node) => {
                while let Some(event) = node.poll_event() {
                    match event {
                        ViewerEvent::Frame(frame) => frames.push(frame),
                        ViewerEvent::Gap { frame_count } | ViewerEvent::VideoGap { frame_count } => {
                            *gap_frame_count += frame_count
                        }
                        _ => {}
                    }
                }
            }
            Self::Party(node) => {
                while let Some(event) = node.poll_event() {
                    match event {
                        CallEvent::Frame(frame) => frames.push(frame),
                        CallEvent::Unconfirmed { frame_count } => *unconfirmed_count += frame_count,
                        _ => {}
                    }
                }
                _ = input.map(|frame| node.send_frame(now, frame));
            }
        }
        frames
    }
}

fn create_roster(deployment: &Deployment, now: Now, entropy: Entropy) -> Role {
    let mut disk = MemoryStorage::default();
    let config = RosterConfig::new(deployment.derive_identity(Member::Roster(0)), deployment.trust.clone());
    Role::Roster((RosterNode::new(config, disk.load(), now, entropy).unwrap(), disk).into())
}

struct Process {
    role: Role,
    clock_lag_ms: u64,
}

/// How processes are restored.
#[derive(Clone, Copy, Debug)]
pub struct Restore {
    /// How long the originals run after the snapshot. With 0, the restore is a plain pause.
    pub age_ms: u64,
    /// How long neither the originals nor the copies run.
    pub downtime_ms: u64,
    /// Whether the copies' clocks continue from the time of the snapshot.
    pub resumes_clock: bool,
}

pub struct Cluster {
    pub time_ms: u64,
    deployment: Deployment,
    /// By port.
    processes: BTreeMap<u16, Process>,
    /// The source, the destination and the bytes.
    in_flight: Vec<(u16, u16, Vec<u8>)>,
    /// Pairs of a source and a destination port whose datagrams are lost.
    pub blocked_paths: Vec<(u16, u16)>,
    /// The destination whose datagrams are kept for `replay_datagrams`.
    pub recorded_port: Option<u16>,
    recorded_datagrams: Vec<(u16, u16, Vec<u8>)>,
    /// By the receiver's port, when each of its frames was sent.
    pub send_times_ms: BTreeMap<u16, Vec<u64>>,
    /// By the party's port, the frames that it has reported as unconfirmed.
    pub unconfirmed_counts: BTreeMap<u16, u64>,
    /// The frames that viewers have reported as missing.
    pub gap_frame_count: u64,
    /// Whether every sender gets an audio frame each 20 ms.
    pub has_audio: bool,
    /// The received video frames.
    pub pictures: Vec<ReceivedFrame>,
}

impl Cluster {
    /// Returns a cluster whose frames have flowed for some seconds.
    pub fn start() -> Self {
        let (time_ms, mut entropy) = (100_000, Entropy::from_seed(1));
        let topology = Topology {
            relays: vec![get_address(RELAY)],
            rosters: vec![get_address(ROSTER)],
            distributors: Vec::new(),
            zone_count: 1,
        };
        let (now, deployment) = (get_now(time_ms), Deployment::new(topology, 1));
        let trust = &deployment.trust;
        let relay = RelayConfig {
            identity: deployment.derive_identity(Member::Relay(0)),
            trust: trust.clone(),
            worker_index: 0,
            worker_count: 1,
            local_address: get_address(RELAY),
            max_viewer_count: 100,
            max_egress_rate: None,
        };
        let roster = create_roster(&deployment, now, entropy.fork());
        let viewer =
            ViewerConfig { access: deployment.issue_ticket(0, 0), trust: None, zone: None, last_position: None };
        let (reporter, invite, entry) = deployment.issue_invite(0, &mut entropy);
        let mut listener = CallNode::new_listener(reporter, trust.clone(), now, entropy.fork());
        listener.set_invites(vec![(entry.id, entry.psk.clone(), entry.expiry)]);
        let roles = [
            (RELAY, Role::Relay(RelayNode::new(relay, now, entropy.fork()).into())),
            (ROSTER, roster),
            (VIEWER, Role::Viewer(ViewerNode::new(viewer, now, entropy.fork()).into())),
            (LISTENER, Role::Party(listener.into())),
            (CALLER, Role::Party(CallNode::new_caller(invite, now, entropy).into())),
        ];
        let processes = roles.map(|(port, role)| (port, Process { role, clock_lag_ms: 0 })).into();
        let mut cluster = Self {
            time_ms,
            deployment,
            processes,
            in_flight: Vec::new(),
            blocked_paths: Vec::new(),
            recorded_port: None,
            recorded_datagrams: Vec::new(),
            send_times_ms: BTreeMap::new(),
            unconfirmed_counts: BTreeMap::new(),
            gap_frame_count: 0,
            has_audio: true,
            pictures: Vec::new(),
        };
        cluster.start_publisher(PUBLISHER);
        cluster.run_for(5000);
        cluster
    }

    pub fn start_publisher(&mut self, port: u16) {
        self.start_publisher_with(port, PublisherNode::new, 0);
    }

    pub fn start_publisher_with(
        &mut self,
        port: u16,
        create_node: fn(PublisherConfig, Now, Entropy) -> PublisherNode,
        clock_lag_ms: u64,
    ) {
        let config = PublisherConfig {
            signer: self.deployment.issue_publisher(0),
            trust: self.deployment.trust.clone(),
            audit: None,
        };
        let node = create_node(config, get_now(self.time_ms - clock_lag_ms), Entropy::from_seed(port.into()));
        self.processes.insert(port, Process { role: Role::Publisher(node.into()), clock_lag_ms });
    }

    pub fn stop_publisher(&mut self, port: u16) {
        let Some(Process { role: Role::Publisher(node), clock_lag_ms }) = self.processes.get_mut(&port) else {
            panic!("port {port} has no publisher")
        };
        node.stop(get_now(self.time_ms - *clock_lag_ms));
    }

    pub fn send_picture(&mut self, renditions: Vec<OutgoingFrame>) {
        let Some(Process { role: Role::Publisher(node), .. }) = self.processes.get_mut(&PUBLISHER) else {
            panic!("the cluster has no publisher")
        };
        node.send_renditions(get_now(self.time_ms), renditions).unwrap();
    }

    pub fn set_max_rendition(&mut self, rendition: u8) {
        let Some(Process { role: Role::Viewer(node), .. }) = self.processes.get_mut(&VIEWER) else {
            panic!("the cluster has no viewer")
        };
        node.set_max_rendition(Some(rendition));
    }

    pub fn restart_viewer(&mut self, last_position: Position) {
        let access = self.deployment.issue_ticket(0, 0);
        let config = ViewerConfig { access, trust: None, zone: None, last_position: Some(last_position) };
        let role = Role::Viewer(ViewerNode::new(config, self.get_now(), Entropy::from_seed(self.time_ms)).into());
        self.processes.insert(VIEWER, Process { role, clock_lag_ms: 0 });
    }

    /// Makes the party at `port` send `frame_count` data frames at once, and then hang up if `is_last`.
    pub fn send_burst(&mut self, port: u16, frame_count: usize, is_last: bool) {
        let Some(Process { role: Role::Party(node), clock_lag_ms }) = self.processes.get_mut(&port) else {
            panic!("port {port} has no call party")
        };
        let now = get_now(self.time_ms - *clock_lag_ms);
        let frame =
            Frame { track: Track::Data, is_keyframe: false, payload: self.time_ms.to_be_bytes().to_vec().into() };
        for _ in 0..frame_count {
            node.send_frame(now, &frame).unwrap();
        }
        if is_last {
            node.hang_up(now);
        }
    }

    /// Gives the receiver at `port` a driver that reports a restore once if `is_restored`, and otherwise never.
    pub fn set_restore_check(&mut self, port: u16, mut is_restored: bool) {
        let check = Box::new(move |_, _| std::mem::take(&mut is_restored));
        match &mut self.processes.get_mut(&port).unwrap().role {
            Role::Viewer(node) => node.set_restore_check(check),
            Role::Party(node) => node.set_restore_check(check),
            _ => panic!("port {port} has no receiver"),
        }
    }

    /// Ends the recording, and delivers its datagrams again.
    pub fn replay_datagrams(&mut self) {
        self.recorded_port = None;
        self.in_flight.splice(..0, self.recorded_datagrams.drain(..));
    }

    /// Restarts the roster node with an empty disk.
    pub fn wipe_roster(&mut self) {
        let role = create_roster(&self.deployment, self.get_now(), Entropy::from_seed(self.time_ms));
        self.processes.insert(ROSTER, Process { role, clock_lag_ms: 0 });
    }

    pub fn get_now(&self) -> Now {
        get_now(self.time_ms)
    }

    pub fn get_publisher(&self, port: u16) -> &PublisherNode {
        let Role::Publisher(node) = &self.processes[&port].role else { panic!("port {port} has no publisher") };
        node
    }

    /// Replaces the processes at `ports` with their snapshots from the end of [`start`](Self::start).
    pub fn restore_processes(&mut self, ports: &[u16], restore: Restore) {
        self.run_for(restore.age_ms);
        self.processes.retain(|port, _| !ports.contains(port));
        self.run_for(restore.downtime_ms);
        let snapshot = Self::start();
        let clock_lag_ms = if restore.resumes_clock { self.time_ms - snapshot.time_ms } else { 0 };
        let copies = snapshot.processes.into_iter().filter(|(port, _)| ports.contains(port));
        self.processes.extend(copies.map(|(port, process)| (port, Process { clock_lag_ms, ..process })));
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms / STEP_MS).for_each(|_| self.run_step());
    }

    fn run_step(&mut self) {
        self.time_ms += STEP_MS;
        let payload = self.time_ms.to_be_bytes().to_vec().into();
        let input = (self.has_audio && self.time_ms.is_multiple_of(20)).then_some(Frame {
            track: Track::Audio,
            is_keyframe: false,
            payload,
        });
        let mut arrivals = std::mem::take(&mut self.in_flight);
        arrivals.retain(|(source, destination, _)| !self.blocked_paths.contains(&(*source, *destination)));
        self.recorded_datagrams
            .extend(arrivals.iter().filter(|(_, port, _)| Some(*port) == self.recorded_port).cloned());
        for (&port, Process { role, clock_lag_ms }) in &mut self.processes {
            let (now, mut outbox) = (get_now(self.time_ms - *clock_lag_ms), Outbox::default());
            for (source, _, datagram) in arrivals.iter_mut().filter(|(_, destination, _)| *destination == port) {
                role.get_node().handle_datagram(now, get_address(*source), datagram);
            }
            let mut frames = role.drive_node(
                now,
                input.as_ref(),
                self.unconfirmed_counts.entry(port).or_default(),
                &mut self.gap_frame_count,
            );
            self.pictures.extend(frames.extract_if(.., |received| received.rendition > 0));
            let send_times =
                frames.iter().map(|received| u64::from_be_bytes(received.frame.payload[..].try_into().unwrap()));
            self.send_times_ms.entry(port).or_default().extend(send_times);
            role.get_node().advance(now, &mut outbox);
            for transmit in outbox.iter() {
                self.in_flight.extend(
                    transmit.datagrams().map(|datagram| (port, transmit.destination.port(), datagram.to_vec())),
                );
            }
        }
    }
}
