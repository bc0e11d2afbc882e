//! What a link tells its owner about itself.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::timeouts::PING_INTERVAL;

use super::Link;
use crate::Flow;
use crate::congestion::{AUDIO_PATH_SHARE, get_media_share};
use crate::packet::ArrivalTotals;

/// The packets in one direction of a link since its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PacketCounts {
    /// The packets up to the newest that has arrived.
    pub expected: u64,
    /// Those of them that have arrived.
    pub arrived: u64,
}

impl From<&ArrivalTotals> for PacketCounts {
    fn from(totals: &ArrivalTotals) -> Self {
        Self { expected: totals.expected_count.into(), arrived: totals.received_count.into() }
    }
}

/// The state of [`Flow::Bulk`] in both directions of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BulkProgress {
    /// The bytes that the peer has acknowledged since the link's start.
    pub acknowledged_length: u64,
    /// The bytes that are queued or in flight.
    pub unacknowledged_length: u64,
    /// The blocks that have arrived in order. The count wraps.
    pub received_block_count: u16,
}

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
    /// What is added to the delay of the first ping, because the peer is short of CPU or the path of rate. On a call's
    /// narrow or idle link, and on the link to a late relay, it includes the longer time of the repeats.
    pub ping_allowance: Duration,
    /// What is subtracted from that delay on a viewer's link, because its batches have been close together.
    pub ping_lead: Duration,
    /// Since when the peer has reported none of the pings and symbols that it was sent. Media alone is reported every
    /// 500 ms, and the rest at once.
    pub unanswered_since: Option<Instant>,
    /// The share of sent packets that the path loses by itself, up to 25%.
    pub loss: f64,
    /// The share of sent packets that are lost for any reason.
    pub total_loss: f64,
    /// The pacing rate towards the peer, in bytes per second.
    pub rate: f64,
    /// Whether `rate` is near a bottleneck that the link has met, rather than a lower bound.
    pub is_rate_measured: bool,
    /// The UDP payload bytes per second of a call's path towards the peer, if trains have shown that it has little room beside audio.
    pub narrow_rate: Option<f64>,
    /// Whether the peer states that its own direction is narrow.
    pub is_peer_narrow: bool,
    /// The highest layer that the link may send.
    pub max_layer: usize,
    /// Whether the link's controller or the endpoint's budget has lowered `max_layer` below the highest on offer.
    pub is_congested: bool,
    /// Whether other traffic overloads the path, so that the link and its owner should send fewer datagrams.
    pub is_path_overloaded: bool,
    /// A lower bound of the bottleneck rate from the peer, in bytes per second; 0 if unknown.
    pub receive_rate: f64,
    /// The share of the peer's packets of about the last 2 s that were lost.
    pub receive_loss: f64,
    /// Whether a media block from the peer has arrived in part, and waits for its rest or its repair.
    pub has_incomplete_media: bool,
    /// Whether the peer's media comes from a source that sends as fast as the path allows.
    pub receives_adaptive_media: bool,
    /// The packets from the peer.
    pub received: PacketCounts,
    /// The packets to the peer, as of its latest report.
    pub delivered: PacketCounts,
    /// The bytes of media that the pacer holds back.
    pub queued_media_length: usize,
    /// The bytes of [`Flow::Control`] that are queued or in flight.
    pub unacknowledged_control_length: usize,
    /// The load that the responder stated in the handshake.
    pub peer_load: u32,
    /// The UDP payload bytes sent so far.
    pub sent_length: u64,
    /// The progress of long messages.
    pub bulk: BulkProgress,
}

impl LinkStatus {
    /// Returns the media bytes per second that fit the path after headers and repair.
    pub fn get_media_rate(&self) -> f64 {
        self.narrow_rate.map_or(self.rate, |rate| self.rate.min(rate * AUDIO_PATH_SHARE)) * get_media_share(self.loss)
    }
}

impl Link {
    /// Returns the bytes per second at which the peer's trains arrive, if that is less than a new link assumes.
    pub fn get_narrow_rate(&self) -> Option<f64> {
        self.arrivals.get_narrow_rate()
    }

    pub fn get_status(&self) -> LinkStatus {
        let controller = &self.controller;
        let repeat_duration = match (self.saves_pings(), self.ping_allowance.is_relay_late()) {
            (true, _) => 2 * self.get_narrow_ping_interval(),
            (false, true) => self.get_narrow_ping_interval() - PING_INTERVAL,
            (false, false) => Duration::ZERO,
        };
        LinkStatus {
            address: self.address,
            rtt: controller.rtt(),
            base_rtt: controller.base_rtt(),
            queue_delay: self.controller.get_queue_delay(),
            last_received: self.last_received,
            ping_allowance: self.get_ping_allowance() + repeat_duration,
            ping_lead: self.get_ping_lead(),
            unanswered_since: Some(self.unanswered_since).filter(|time| *time != Instant::MAX),
            loss: controller.policy().repair_loss,
            total_loss: controller.get_total_loss(),
            rate: controller.policy().pacing_rate,
            is_rate_measured: controller.is_rate_measured(),
            narrow_rate: self.get_narrow_call_rate(),
            is_peer_narrow: self.media.audio.is_peer_narrow,
            max_layer: controller.policy().max_layer,
            is_congested: controller.is_congested(),
            is_path_overloaded: self.is_overloaded(),
            receive_rate: self.arrivals.get_rate_bound(),
            receive_loss: self.arrivals.get_loss(),
            has_incomplete_media: self.receiving_flows.contains(Flow::Media),
            receives_adaptive_media: self.media.receives_adaptive_media,
            received: self.arrivals.totals().into(),
            delivered: (&controller.last_report().totals).into(),
            queued_media_length: self.get_queued_length(Flow::Media),
            unacknowledged_control_length: self.senders[Flow::Control as usize].get_unacknowledged_length(),
            peer_load: self.peer_load,
            sent_length: self.sent_length,
            bulk: BulkProgress {
                acknowledged_length: self.acknowledged_bulk_length,
                unacknowledged_length: self.senders[Flow::Bulk as usize].get_unacknowledged_length() as u64,
                received_block_count: self.receivers[Flow::Bulk as usize].next_sequence(),
            },
        }
    }
}
