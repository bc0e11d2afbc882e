//! Whole nodes on a network without loss. Their messages are edited beneath link encryption, in both directions.

use std::net::SocketAddr;

use blindrelay_client::node::{
    CallEvent, CallNode, PublisherConfig, PublisherNode, ViewerConfig, ViewerEvent, ViewerNode,
};
use blindrelay_proto::distribution::Applicant;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Entropy, Instant, Node, Now, Outbox, Serial, Signed, SubscriberId, Trust};
use blindrelay_relay::{RelayConfig, RelayNode};
use blindrelay_roster::{
    AdminEvent, AdminNode, MemoryStorage, Records, RosterConfig, RosterNode, RosterWatcher, Takeover, WatcherEvent,
};
use blindrelay_transport::{Endpoint, EndpointConfig};

use super::advance_until_idle;
use super::mutator::Mutator;
use crate::fixture::{CHANNEL, FIXTURE, create_frame, get_address, get_time};

const STEP_MS: u64 = 20;

/// A node with the application that drives it.
trait Member: Node {
    /// Makes the application's calls for this step.
    fn run_step(&mut self, _now: Now, _step: u64) {}

    /// Drains the events, and returns whether one shows that the node achieved its goal.
    fn drain_events(&mut self, now: Now) -> bool;
}

/// Returns whether every member achieved its goal.
fn run_members(mut members: Vec<(SocketAddr, Box<dyn Member>)>, step_count: u64) -> bool {
    let mut has_succeeded = vec![false; members.len()];
    // The last steps pass the timeouts of requests and links.
    for step in (0..step_count).chain([300, 301, 1000]) {
        let now = get_time(step * STEP_MS);
        for index in 0..members.len() {
            let (source, member) = &mut members[index];
            let source = *source;
            member.run_step(now, step);
            let outbox =
                advance_until_idle(&mut **member, now, |member| has_succeeded[index] |= member.drain_events(now));
            for transmit in outbox.iter() {
                if let Some((_, receiver)) = members.iter_mut().find(|(address, _)| *address == transmit.destination) {
                    transmit
                        .datagrams()
                        .for_each(|datagram| receiver.handle_datagram(now, source, &mut datagram.to_vec()));
                }
            }
        }
    }
    has_succeeded.iter().all(|&has_succeeded| has_succeeded)
}

/// Drains `poll_event`, and returns whether any event satisfies `is_goal`.
fn find_goal<Event>(poll_event: impl FnMut() -> Option<Event>, is_goal: impl FnMut(&Event) -> bool) -> bool {
    std::iter::from_fn(poll_event).filter(is_goal).count() > 0
}

impl Member for RelayNode {
    fn run_step(&mut self, now: Now, step: u64) {
        if step == 300 {
            self.start_drain(now);
        }
    }

    fn drain_events(&mut self, _now: Now) -> bool {
        true
    }
}

impl Member for RosterNode {
    fn drain_events(&mut self, now: Now) -> bool {
        let mut storage = MemoryStorage::default();
        while storage.start_write(now, self) {
            storage.finish_write(now, self);
        }
        self.get_status().is_serving
    }
}

impl Member for PublisherNode {
    fn run_step(&mut self, now: Now, step: u64) {
        if step.is_multiple_of(5) {
            let _ = self.send_frame(now, create_frame(step / 5));
        }
    }

    fn drain_events(&mut self, now: Now) -> bool {
        while let Some(job) = self.poll_job() {
            self.handle_job_result(now, job.run());
        }
        find_goal(|| self.poll_event(), |_| true)
    }
}

impl Member for ViewerNode {
    fn drain_events(&mut self, _now: Now) -> bool {
        find_goal(|| self.poll_event(), |event| matches!(event, ViewerEvent::Frame(_)))
    }
}

impl Member for CallNode {
    fn run_step(&mut self, now: Now, step: u64) {
        if step.is_multiple_of(5) {
            let _ = self.send_frame(now, create_frame(step / 5));
        }
    }

    fn drain_events(&mut self, _now: Now) -> bool {
        find_goal(|| self.poll_event(), |event| matches!(event, CallEvent::Frame(_)))
    }
}

impl Member for AdminNode {
    fn run_step(&mut self, now: Now, step: u64) {
        let subscribers = || (0..3).map(|index| SubscriberId([index; _])).collect();
        match step {
            0 => drop(self.start_issue(now, CHANNEL, subscribers())),
            10 => drop(self.start_removal(now, CHANNEL, subscribers())),
            12 => drop(self.start_listing(now, CHANNEL)),
            15 => drop(self.start_status(now, Some(CHANNEL))),
            20 => {
                let mut manifest = FIXTURE.roster_trust.manifest().unwrap().clone();
                manifest.version += 1;
                let mut trust = FIXTURE.roster_trust.clone();
                trust.update_manifest(Signed::new(manifest, &FIXTURE.organization), now.wall).unwrap();
                self.merge_trust(now, &trust);
                self.start_push(now);
            }
            _ => {}
        }
    }

    fn drain_events(&mut self, _now: Now) -> bool {
        find_goal(|| self.poll_event(), |event| matches!(event, AdminEvent::Removed { .. }))
    }
}

/// A publisher's roster client without the rest of the publisher.
struct Watcher(Endpoint, RosterWatcher);

impl Node for Watcher {
    fn handle_datagram(&mut self, now: Now, source: SocketAddr, datagram: &mut [u8]) {
        self.0.handle_datagram(now, source, datagram);
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        while let Some(event) = self.0.poll_event() {
            self.1.handle_event(now, &mut self.0, &event);
        }
        self.1.start_registration(now, Takeover::Immediate);
        self.1.check_applicant(&Applicant { subscriber: SubscriberId([1; _]), serial: Serial(2), hello_id: [0; _] });
        self.1.advance(now, &mut self.0);
        self.0.advance(now, outbox);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.0.poll_timeout(), self.1.poll_timeout()])
    }
}

impl Member for Watcher {
    fn drain_events(&mut self, _now: Now) -> bool {
        find_goal(|| self.1.poll_event(), |event| matches!(event, WatcherEvent::Registered(_)))
    }
}

fn create_roster_node(index: usize, trust: &Trust, stored: Records, entropy: Entropy) -> RosterNode {
    let config = RosterConfig::new(FIXTURE.roster[index].0.clone(), trust.clone());
    RosterNode::new(config, stored, get_time(0), entropy).unwrap()
}

/// Installs the mutator in `$node`, and adds the node to `$members` at `$address`.
macro_rules! add_member {
    ($members:ident, $mutator:ident, $address:expr, $node:expr) => {{
        let mut node = $node;
        node.set_tap(Box::new($mutator.clone()));
        $members.push(($address, Box::new(node)));
    }};
}

/// Two relays serve a publisher, two viewers and a call.
pub fn run_relay_cluster(mutator: &Mutator) -> bool {
    let (now, mut entropy, trust) = (get_time(0), Entropy::from_seed(6), &FIXTURE.trust);
    let roster_node = create_roster_node(0, trust, Records::default(), entropy.fork());
    let mut members: Vec<(_, Box<dyn Member>)> = vec![(FIXTURE.roster[0].1.address, Box::new(roster_node))];
    for (identity, contact) in FIXTURE.relays.clone() {
        let local_address = contact.address;
        let config = RelayConfig {
            max_egress_rate: None,
            identity,
            trust: trust.clone(),
            worker_index: 0,
            worker_count: 1,
            local_address,
            max_viewer_count: 8,
        };
        add_member!(members, mutator, contact.address, RelayNode::new(config, now, entropy.fork()));
    }
    let config = PublisherConfig { signer: FIXTURE.publisher.clone(), trust: trust.clone(), audit: None };
    add_member!(members, mutator, get_address(1), PublisherNode::new(config, now, entropy.fork()));
    for (port, access) in (2..).zip(FIXTURE.viewers.clone()) {
        let config = ViewerConfig { access, trust: None, zone: None, last_position: None };
        add_member!(members, mutator, get_address(port), ViewerNode::new(config, now, entropy.fork()));
    }
    let mut listener = CallNode::new_listener(FIXTURE.reporter.clone(), trust.clone(), now, entropy.fork());
    let entry = FIXTURE.invite_entry.clone();
    listener.set_invites(vec![(entry.id, entry.psk, entry.expiry)]);
    add_member!(members, mutator, get_address(4), listener);
    add_member!(members, mutator, get_address(5), CallNode::new_caller(FIXTURE.invite.clone(), now, entropy));
    run_members(members, 45)
}

/// Three roster nodes recover from different disks, and serve an administrator and a publisher.
pub fn run_roster_cluster(mutator: &Mutator) -> bool {
    let (now, mut entropy, trust) = (get_time(0), Entropy::from_seed(7), &FIXTURE.roster_trust);
    let mut members: Vec<(_, Box<dyn Member>)> = Vec::new();
    for (index, (_, contact)) in FIXTURE.roster.iter().enumerate() {
        // More than a probe datagram holds, so that the watcher also fetches pages as messages.
        let stored = Records::from_removals((0..30 * index as u8).map(|byte| (CHANNEL, SubscriberId([byte; _]))));
        add_member!(members, mutator, contact.address, create_roster_node(index, trust, stored, entropy.fork()));
    }
    add_member!(
        members,
        mutator,
        get_address(1),
        AdminNode::new(trust.clone(), FIXTURE.administrator.clone(), now, entropy.fork())
    );
    let mut endpoint = Endpoint::new(EndpointConfig::default(), entropy.fork());
    endpoint.set_tap(Box::new(mutator.clone()));
    let signing_key = FIXTURE.publisher.identity.public().signing;
    let watcher = RosterWatcher::new(trust.clone(), FIXTURE.publisher.clone(), CHANNEL, signing_key, entropy);
    members.push((get_address(2), Box::new(Watcher(endpoint, watcher))));
    run_members(members, 40)
}
