//! An established link: its keys, flows, path estimates and timers.

mod congestion;
mod receive;
mod transmit;

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::Instant;
use bytes::Bytes;

pub(crate) use receive::Delivery;

use crate::arrivals::Arrivals;
use crate::cipher::{LinkSecrets, PacketOpener, PacketSealer};
use crate::congestion::CongestionDetector;
use crate::flow::{Batch, Flow, FlowReceiver, FlowSender, MediaProfile, ReceiveLimits, Urgency};
use crate::packet::{BodyType, ConnectionId};
use crate::path::Path;
use crate::{Backoff, DropReason, MAX_MESSAGE_LENGTH};

/// A link closes after this much silence.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A viewer that vanished frees its share of the relay sooner.
const VIEWER_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// An accepted link closes unless its owner authorizes it within this time.
const AUTHORIZATION_TIMEOUT: Duration = Duration::from_secs(3);
/// A closing link waits this long for the acknowledgement of its last messages.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// The most bytes that may wait in one flow.
const MAX_QUEUED_LENGTH: usize = 4 * MAX_MESSAGE_LENGTH;
/// On a link with little headroom, redundancy would cause more delay in the queue than it saves in repairs.
const CONSTRAINED_FAILURE_TARGET: f64 = 0.35;
const MAX_QUEUED_PACKET_COUNT: usize = 64;

/// A snapshot of an established link.
#[derive(Clone, Copy, Debug)]
pub struct LinkStatus {
    /// The peer's validated address.
    pub address: SocketAddr,
    /// The smoothed round trip.
    pub rtt: Duration,
    /// The round trip without queues.
    pub base_rtt: Duration,
    /// The part of the round trip that is spent in queues.
    pub queue_delay: Duration,
    /// When the last authentic packet arrived.
    pub last_received: Instant,
    /// The share of sent packets that the path loses.
    pub loss: f64,
    /// The estimated bottleneck rate towards the peer, in bytes per second.
    pub rate: f64,
    /// Whether `rate` is a measured bottleneck rather than a lower bound.
    pub is_rate_measured: bool,
    /// Whether the link omits video because of a full queue that it shares with others. A backbone link never does.
    pub is_congested: bool,
    /// The higher backoff of the two ends.
    pub backoff: Backoff,
    /// A lower bound of the bottleneck rate from the peer, in bytes per second; 0 if unknown.
    pub receive_rate: f64,
    /// The bytes of media that the pacer holds back.
    pub queued_media_length: usize,
    /// The load that the responder stated in the handshake.
    pub peer_load: u32,
    /// The UDP payload bytes sent so far.
    pub sent_length: u64,
}

impl LinkStatus {
    /// Returns the media bytes per second that fit the path after headers and repair.
    pub fn get_media_rate(&self) -> f64 {
        // Headers take 4%, and the repair beyond the loss itself grows with its standard deviation.
        self.rate * (1.0 - self.loss) * (0.96 - 0.2 * self.loss.sqrt())
    }
}

/// A packet outside the flows, which is sent once.
struct QueuedPacket {
    body_type: BodyType,
    body: Bytes,
    /// `None` for the validated address.
    destination: Option<SocketAddr>,
}

pub(crate) struct Link {
    sealer: PacketSealer,
    opener: PacketOpener,
    address: SocketAddr,
    /// The address that is being validated, and the challenge that was sent to it.
    pending_address: Option<(SocketAddr, [u8; 8])>,
    is_initiator: bool,
    pub channel_binding: [u8; 32],
    pub peer_load: u32,
    pub ping_delay: Duration,
    pub profile: MediaProfile,
    limits: ReceiveLimits,
    path: Path,
    congestion: CongestionDetector,
    /// What the peer's newest packet stated.
    peer_backoff: Backoff,

    arrivals: Arrivals,
    senders: [FlowSender; 3],
    receivers: [FlowReceiver; 3],
    /// Whether media gets only one round of repair.
    is_repair_limited: bool,
    queued_packets: Vec<QueuedPacket>,
    sent_length: u64,
    last_received: Instant,
    last_feedback: Instant,
    last_ping: Instant,
    /// When feedback must go out in a packet of its own.
    feedback_deadline: Option<Instant>,
    authorization_deadline: Option<Instant>,
    close_deadline: Option<Instant>,
}

impl Link {
    pub fn new(
        now: Instant,
        secrets: &LinkSecrets,
        address: SocketAddr,
        peer_id: ConnectionId,
        rtt: Duration,
        is_initiator: bool,
    ) -> Self {
        Self {
            sealer: PacketSealer::new(&secrets.sending, peer_id),
            opener: PacketOpener::new(&secrets.receiving),
            address,
            pending_address: None,
            is_initiator,
            channel_binding: secrets.transcript_hash,
            peer_load: 0,
            ping_delay: blindrelay_proto::timeouts::SLOW_PING_DELAY,
            profile: MediaProfile::Backbone,
            limits: if is_initiator { ReceiveLimits::LARGE } else { ReceiveLimits::SMALL },
            path: Path::new(rtt),
            congestion: CongestionDetector::new(secrets.transcript_hash[0]),
            peer_backoff: Backoff::None,
            arrivals: Arrivals::default(),
            senders: Default::default(),
            receivers: Default::default(),
            is_repair_limited: false,
            queued_packets: Vec::new(),
            sent_length: 0,
            last_received: now,
            last_feedback: now,
            last_ping: now,
            feedback_deadline: None,
            authorization_deadline: (!is_initiator).then(|| now + AUTHORIZATION_TIMEOUT),
            close_deadline: None,
        }
    }

    pub fn get_status(&self) -> LinkStatus {
        LinkStatus {
            address: self.address,
            rtt: self.path.rtt(),
            base_rtt: self.path.base_rtt(),
            queue_delay: self.path.get_queue_delay(),
            last_received: self.last_received,
            loss: self.path.loss(),
            rate: self.path.rate(),
            receive_rate: self.arrivals.receive_rate,
            is_rate_measured: self.path.is_rate_measured(),
            is_congested: self.get_send_backoff() == Backoff::Congested,
            backoff: self.get_backoff(),
            queued_media_length: self.senders[Flow::Media as usize].get_queued_length(),
            peer_load: self.peer_load,
            sent_length: self.sent_length,
        }
    }

    pub fn get_queued_length(&self) -> usize {
        self.senders.iter().map(FlowSender::get_queued_length).sum()
    }

    pub fn authorize(&mut self, limits: ReceiveLimits) {
        self.limits = limits;
        self.authorization_deadline = None;
    }

    pub fn apply_rate_hint(&mut self, rate: f64) {
        self.path.apply_rate_hint(rate);
    }

    pub fn start_close(&mut self, now: Instant) {
        self.close_deadline.get_or_insert(now + CLOSE_TIMEOUT);
    }

    pub fn is_closing(&self) -> bool {
        self.close_deadline.is_some()
    }

    pub fn push_message(
        &mut self,
        now: Instant,
        flow: Flow,
        message: Bytes,
        urgency: Urgency,
    ) -> Result<(), DropReason> {
        let sender = &mut self.senders[flow as usize];
        if message.len() > MAX_MESSAGE_LENGTH {
            return Err(DropReason::MessageTooLong);
        }
        // A peer that may only send small messages is also owed few, so it cannot make this side hold many.
        let is_full = match self.limits {
            ReceiveLimits::SMALL => sender.get_unacknowledged_length() > MAX_QUEUED_LENGTH / 32,
            _ => sender.get_queued_length() > MAX_QUEUED_LENGTH,
        };
        if is_full {
            return Err(DropReason::SendQueueFull);
        }
        sender.push_message(now, message, urgency);
        Ok(())
    }

    pub fn push_media(&mut self, now: Instant, batch: &Batch, is_constrained: bool) {
        // A call keeps its failure target and its rounds of repair, because its deadline is short.
        let saves_datagrams = self.get_backoff().is_active() && self.profile == MediaProfile::Viewer;
        self.is_repair_limited = saves_datagrams && is_constrained && self.get_send_backoff() == Backoff::Congested;
        let failure_target = if is_constrained || saves_datagrams {
            CONSTRAINED_FAILURE_TARGET
        } else {
            self.profile.get_failure_target(self.path.base_rtt(), self.path.loss())
        };
        let loss = self.path.get_protected_loss(self.get_backoff());
        self.senders[Flow::Media as usize].push_batch(now, batch, loss, failure_target);
    }

    pub fn push_packet(
        &mut self,
        body_type: BodyType,
        body: Bytes,
        destination: Option<SocketAddr>,
    ) -> Result<(), DropReason> {
        if self.queued_packets.len() >= MAX_QUEUED_PACKET_COUNT {
            return Err(DropReason::SendQueueFull);
        }
        self.queued_packets.push(QueuedPacket { body_type, body, destination });
        Ok(())
    }

    fn schedule_feedback(&mut self, deadline: Instant) {
        self.feedback_deadline = Some(self.feedback_deadline.map_or(deadline, |current| current.min(deadline)));
    }

    fn get_idle_time(&self) -> Instant {
        self.last_received + if self.profile == MediaProfile::Viewer { VIEWER_IDLE_TIMEOUT } else { IDLE_TIMEOUT }
    }

    fn get_media_deadline(&self) -> Duration {
        self.profile.get_deadline(self.path.rtt()) + self.get_backoff().get_delay()
    }
}
