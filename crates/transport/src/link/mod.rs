//! An established link: its keys, flows, congestion controller and timers.

mod audio_repair;
mod burst;
mod combiner;
mod datagram_size;
mod media;
mod ping_allowance;
mod receive;
mod status;
#[cfg(test)]
mod tests;
mod transmit;

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::{DELIVERY_TIMEOUT, MAX_PING_ALLOWANCE, SLOW_PING_DELAY, SPARE_PING_DELAY};
use bytes::Bytes;

pub use media::MediaStatus;
pub(crate) use receive::Delivery;
pub use status::{BulkProgress, LinkStatus, PacketCounts};

use self::media::MediaState;
use self::ping_allowance::PingAllowance;
use crate::cipher::{LinkSecrets, PacketOpener, PacketSealer};
use crate::congestion::{Arrivals, Controller, EgressBudget, LinkClass, OVERLOAD_DURATION, Pacer};
use crate::flow::{Flow, FlowReceiver, FlowSender, FlowSet, ReceiveLimits, Urgency};
use crate::packet::{ConnectionId, Signal};
use crate::{DropReason, Features, LinkConfig, MAX_MESSAGE_LENGTH, RateLimit};

/// An accepted link closes unless its owner authorizes it within this time.
const AUTHORIZATION_TIMEOUT: Duration = Duration::from_secs(3);
/// A closing link waits this long for the acknowledgement of its last messages.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// The most bytes that may wait in one flow.
const MAX_QUEUED_LENGTH: usize = 4 * MAX_MESSAGE_LENGTH;
const MAX_QUEUED_PACKET_COUNT: usize = 64;
const MAX_REQUEST_CREDIT: f32 = 24.0;
/// On an overloaded path, redundancy covers at most this loss, and failure targets are this many times higher.
const MAX_OVERLOAD_LOSS: f64 = 0.1;
const OVERLOAD_FAILURE_FACTOR: f64 = 15.0;
/// An interactive link with a shorter queue does not pass the bottleneck that the endpoint's other links have found.
const MAX_EXEMPT_QUEUE_DELAY: Duration = Duration::from_millis(80);
/// From this round trip on, a repair request costs so much delay that bytes matter less.
const LONG_RTT: Duration = Duration::from_millis(150);
/// How long the pacer or a stall may delay a media block's first burst without shortening its time for repair.
const BURST_ALLOWANCE: Duration = Duration::from_secs(2);
/// Behind a long queue, a receiver waits for a call's missing audio only as long as the next two parities take.
const QUEUED_REPAIR_TIMEOUT: Duration = Duration::from_millis(90);

/// A packet outside the flows, which is sent once and at once.
enum QueuedPacket {
    Datagram(Bytes),
    Signal(Signal, SocketAddr),
}

/// The fields that every media send touches come first, so that they fill few cache lines.
#[repr(C)]
pub(crate) struct Link {
    pub config: &'static LinkConfig,
    pub address: SocketAddr,
    sent_length: u64,
    last_received: Instant,
    last_feedback: Instant,
    last_ping: Instant,
    /// The latest send that asked for feedback, and the first such send that no report covers, or `Instant::MAX`.
    last_request: Instant,
    unanswered_since: Instant,
    /// When feedback must go out in a packet of its own, or `Instant::MAX`.
    feedback_deadline: Instant,
    /// When the link closes unless it is authorized, or `Instant::MAX`.
    authorization_deadline: Instant,
    /// When a closing link ends at the latest, or `Instant::MAX`.
    close_deadline: Instant,
    /// The flows whose sender, or whose receiver, is not idle.
    sending_flows: FlowSet,
    receiving_flows: FlowSet,
    is_initiator: bool,
    /// Whether the peer's initiation stated that it is a viewer of another zone.
    pub is_remote: bool,
    /// What the endpoint's budget and the peer's newest packet state.
    is_egress_overloaded: bool,
    pub ignores_egress_overload: bool,
    is_peer_overloaded: bool,
    /// A random value, which spreads the links of an endpoint in time.
    phase: u8,
    /// The packets that carry the next feedback.
    feedback_copy_count: u8,
    ping_delay_ms: u16,
    /// Whether the ping delay has ever been that of a viewer's spare link.
    was_spare: bool,
    queued_packets: Vec<QueuedPacket>,
    pacer: Pacer,
    media: MediaState,
    sealer: PacketSealer,
    senders: [FlowSender; Flow::ALL.len()],
    pub controller: Controller,

    opener: PacketOpener,
    arrivals: Arrivals,
    ping_allowance: PingAllowance,
    limits: ReceiveLimits,
    /// Bounds the share of the pacing rate that answers to repair requests take.
    retry_limit: RateLimit,
    /// The copies of repair requests that may still be sent. Arriving packets earn them.
    request_credit: f32,
    /// For each flow, the bytes of its guaranteed share that it has not used yet.
    share_credits: [f32; Flow::ALL.len()],
    acknowledged_bulk_length: u64,
    receivers: [FlowReceiver; Flow::ALL.len()],
    pending_address: Option<receive::PendingAddress>,
    pub channel_binding: [u8; 32],
    pub features: Features,
    pub peer_load: u32,
    /// Until when the peer counts as a joiner.
    pub join_end: Instant,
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
            config: &LinkConfig::DEFAULT,
            address,
            sent_length: 0,
            last_received: now,
            last_feedback: now,
            last_ping: now,
            last_request: now,
            unanswered_since: Instant::MAX,
            feedback_deadline: Instant::MAX,
            authorization_deadline: if is_initiator { Instant::MAX } else { now + AUTHORIZATION_TIMEOUT },
            close_deadline: Instant::MAX,
            sending_flows: FlowSet::default(),
            receiving_flows: FlowSet::default(),
            is_initiator,
            is_remote: false,
            is_egress_overloaded: false,
            ignores_egress_overload: false,
            is_peer_overloaded: false,
            phase: secrets.transcript_hash[0],
            feedback_copy_count: 1,
            ping_delay_ms: SLOW_PING_DELAY.as_millis() as u16,
            was_spare: false,
            queued_packets: Vec::new(),
            pacer: Pacer::default(),
            media: MediaState::default(),
            sealer: PacketSealer::new(&secrets.sending, peer_id),
            senders: Default::default(),
            controller: Controller::new(now, rtt, secrets.transcript_hash[0]),
            opener: PacketOpener::new(&secrets.receiving),
            arrivals: Arrivals::default(),
            ping_allowance: PingAllowance::default(),
            limits: if is_initiator { ReceiveLimits::LARGE } else { ReceiveLimits::SMALL },
            retry_limit: RateLimit::default(),
            request_credit: MAX_REQUEST_CREDIT,
            share_credits: Default::default(),
            acknowledged_bulk_length: 0,
            receivers: Default::default(),
            pending_address: None,
            channel_binding: secrets.transcript_hash,
            features: secrets.features,
            peer_load: 0,
            join_end: Instant::ZERO,
        }
    }

    /// Starts to load the link into the CPU cache.
    pub fn prefetch(&self) {
        blindrelay_proto::prefetch_value(self);
    }

    /// Does the same for the blocks that it has sent. Their addresses are in the link, so this follows `prefetch`.
    pub fn prefetch_blocks(&self) {
        self.sending_flows.iter().for_each(|flow| self.senders[flow as usize].prefetch_blocks());
    }

    pub fn sent_length(&self) -> u64 {
        self.sent_length
    }

    /// Returns whether either end has found the path overloaded. Both then save datagrams: batches, reports, requests and
    /// pings are further apart, and there is less redundancy.
    pub fn is_overloaded(&self) -> bool {
        self.has_overload_evidence() || self.is_egress_overloaded
    }

    pub fn get_class(&self) -> LinkClass {
        match (self.config.is_batched, self.is_remote) {
            (true, true) => LinkClass::RemoteViewer,
            (true, false) => LinkClass::Viewer,
            _ if self.config.is_protected => LinkClass::Protected,
            _ => LinkClass::Unbatched,
        }
    }

    pub fn update_egress_overload(&mut self, now: Instant, budget: &EgressBudget) {
        let is_exempt = self.config.is_interactive
            && !budget.is_congested()
            && self.controller.get_queue_delay() < MAX_EXEMPT_QUEUE_DELAY;
        self.is_egress_overloaded =
            !is_exempt && !self.ignores_egress_overload && budget.is_link_overloaded(now, self.phase);
        self.is_egress_overloaded |= self.is_remote && self.config.is_batched && budget.is_remote_overloaded();
    }

    /// Only a packet ends the evidence of an overload, so that of a silent link expires.
    pub fn has_recent_overload_evidence(&self, now: Instant) -> bool {
        self.has_overload_evidence() && now <= self.last_received + OVERLOAD_DURATION
    }

    /// Returns whether this link itself or its peer has found the overload.
    fn has_overload_evidence(&self) -> bool {
        self.controller.is_path_overloaded() || self.arrivals.is_path_overloaded() || self.is_peer_overloaded
    }

    /// Only this is stated to the peer. If it included the peer's own statement, neither would ever end.
    fn has_found_overload(&self) -> bool {
        self.controller.is_path_overloaded() || self.arrivals.is_path_overloaded() || self.is_egress_overloaded
    }

    pub fn get_queued_length(&self, flow: Flow) -> usize {
        self.senders[flow as usize].get_queued_length()
    }

    pub fn authorize(&mut self, limits: ReceiveLimits) {
        self.limits = limits;
        self.authorization_deadline = Instant::MAX;
    }

    pub fn set_ping_delay(&mut self, delay: Duration) {
        self.ping_delay_ms = delay.as_millis().try_into().unwrap_or(u16::MAX);
        self.was_spare |= delay >= SPARE_PING_DELAY;
    }

    /// Returns whether this is a spare link that has no media yet. It repeats nothing within a round trip, because a
    /// whole crowd waits for its relay at once, and each datagram would delay the answers.
    fn is_spare(&self) -> bool {
        self.was_spare && !self.media.has_started
    }

    pub fn start_close(&mut self, now: Instant) {
        self.close_deadline = self.close_deadline.min(now + CLOSE_TIMEOUT);
    }

    /// A link that has timed out seals and accepts nothing more, because a suspended process may have been copied (I2).
    pub fn has_timed_out(&self, now: Instant) -> bool {
        now >= self.last_received + self.config.idle_timeout
    }

    pub fn is_closing(&self) -> bool {
        self.close_deadline != Instant::MAX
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
        // A peer with `ReceiveLimits::SMALL` must not make this side hold much by withholding acknowledgements.
        let is_full = match self.limits {
            ReceiveLimits::SMALL => sender.get_unacknowledged_length() > MAX_QUEUED_LENGTH / 32,
            _ => sender.get_queued_length() > MAX_QUEUED_LENGTH,
        };
        if is_full {
            return Err(DropReason::SendQueueFull);
        }
        sender.push_message(now, message, urgency);
        self.sending_flows.set_flow(flow, true);
        Ok(())
    }

    pub fn push_datagram(&mut self, payload: &[u8]) -> Result<(), DropReason> {
        self.push_packet(QueuedPacket::Datagram(Bytes::copy_from_slice(payload)))
    }

    pub fn push_ping(&mut self) -> Result<(), DropReason> {
        self.push_packet(QueuedPacket::Signal(Signal::Ping { copy_count: 2 }, self.address))
    }

    fn push_packet(&mut self, packet: QueuedPacket) -> Result<(), DropReason> {
        if self.queued_packets.len() >= MAX_QUEUED_PACKET_COUNT {
            return Err(DropReason::SendQueueFull);
        }
        self.queued_packets.push(packet);
        Ok(())
    }

    fn schedule_feedback(&mut self, deadline: Instant) {
        self.feedback_deadline = self.feedback_deadline.min(deadline);
    }

    /// Returns what is added to the delay of the first ping.
    fn get_ping_allowance(&self) -> Duration {
        let allowance = self.ping_allowance.get_duration();
        if self.is_overloaded() || self.is_narrow_call() { allowance.max(MAX_PING_ALLOWANCE) } else { allowance }
    }

    /// Returns what is subtracted from that delay.
    fn get_ping_lead(&self) -> Duration {
        if self.is_overloaded() { Duration::ZERO } else { self.ping_allowance.get_lead(self.last_received) }
    }

    /// Returns the loss that redundancy is computed for. An overload's own loss gets none, or repair would feed it.
    fn get_repair_loss(&self) -> f64 {
        let loss = self.controller.policy().repair_loss;
        if self.is_egress_overloaded { loss.min(MAX_OVERLOAD_LOSS) } else { loss }
    }

    fn relax_failure_target(&self, failure_target: f64) -> f64 {
        if self.is_overloaded() { failure_target * OVERLOAD_FAILURE_FACTOR } else { failure_target }
    }

    /// Returns how long a receiver waits for a missing media block, in a direction with this `has_data` and `is_held`.
    fn get_repair_timeout(&self, has_data: bool, is_held: bool) -> Duration {
        if is_held {
            return DELIVERY_TIMEOUT;
        }
        let rtt = if self.config.waits_for_queue { self.controller.rtt() } else { self.controller.base_rtt() };
        // An answer would be later still than the audio behind this queue, and would delay all of that.
        if !has_data && self.is_behind_long_queue() {
            return QUEUED_REPAIR_TIMEOUT;
        }
        // Frames that waited for longer would be stale.
        let max_timeout =
            if self.controller.is_audio_call(self.config) { self.config.min_repair_timeout * 3 } else { Duration::MAX };
        self.config.min_repair_timeout.max(max_timeout.min(rtt * 4)).max(if has_data {
            self.config.min_data_repair_timeout
        } else {
            Duration::ZERO
        })
    }
}
