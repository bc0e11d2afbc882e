//! Observes a client from outside, to date its steps towards a frame.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::{Instant, Now, UnixTime};

use super::Context;
use crate::record::{Milestone, RunTime};

/// A datagram to a relay is a new contact if the node has sent it none for this long.
const CONTACT_TIMEOUT: Duration = Duration::from_millis(1500);
/// A frame is a milestone after this long without one.
const MIN_PAUSE: Duration = Duration::from_millis(400);

struct Peer {
    address: SocketAddr,
    last_send_time: Instant,
    has_answered: bool,
}

/// A time, a server's address and the variant of [`Milestone`] that takes its index.
type PeerMilestone = (Instant, SocketAddr, fn(u16) -> Milestone);

/// The milestones in a client's traffic.
#[derive(Default)]
pub struct TrafficMilestones {
    peers: Vec<Peer>,
    milestones: Vec<PeerMilestone>,
}

impl TrafficMilestones {
    pub fn record_send(&mut self, now: Instant, address: SocketAddr) {
        self.peers.retain(|peer| now - peer.last_send_time < CONTACT_TIMEOUT);
        match self.peers.iter_mut().find(|peer| peer.address == address) {
            Some(peer) => peer.last_send_time = now,
            None => {
                self.peers.push(Peer { address, last_send_time: now, has_answered: false });
                self.milestones.push((now, address, Milestone::Contact));
            }
        }
    }

    pub fn record_receipt(&mut self, now: Instant, address: SocketAddr) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.address == address && !peer.has_answered) {
            peer.has_answered = true;
            self.milestones.push((now, address, Milestone::Answer));
        }
    }

    pub fn record_tunnel(&mut self, now: Instant, gateway_address: SocketAddr) {
        self.milestones.push((now, gateway_address, Milestone::Tunnel));
    }

    /// Iterates over the milestones with relays.
    pub fn list_milestones(&self, context: &Context) -> impl Iterator<Item = (RunTime, Milestone)> {
        let topology = &context.deployment.topology;
        self.milestones.iter().filter_map(move |&(instant, address, create_milestone)| {
            let relay = topology.find_relay(address).or_else(|| topology.find_gateway(address))?;
            Some((context.get_run_time(Now { instant, wall: UnixTime(0) }), create_milestone(relay)))
        })
    }
}

/// The milestones in what a client reports.
#[derive(Default)]
pub struct PlaybackMilestones {
    pub milestones: Vec<(RunTime, Milestone)>,
    last_arrival_time: Option<RunTime>,
    last_frame_time: Option<RunTime>,
}

impl PlaybackMilestones {
    pub fn record_arrival(&mut self, time: RunTime) {
        if self.last_arrival_time.replace(time).is_none_or(|last_time| time - last_time >= MIN_PAUSE) {
            self.milestones.push((time, Milestone::Arrival));
        }
    }

    pub fn record_frame(&mut self, time: RunTime) {
        if self.last_frame_time.replace(time).is_none_or(|last_time| time - last_time >= MIN_PAUSE) {
            self.milestones.push((time, Milestone::Frame));
        }
    }
}
