//! The sent packets of one packet number space: loss detection as in RFC 9002, with Chromium's parameters.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use blindrelay_proto::Instant;

use super::received_packets::{MAX_ACK_DELAY, TIMER_GRANULARITY};

/// The type of a frame that only elicits an acknowledgement.
pub const PING: u8 = 0x01;
/// The probe timeout before the first sample: three times the assumed round trip of 100 ms.
const INITIAL_PROBE_TIMEOUT: Duration = Duration::from_millis(300);
/// A packet is lost once one with a number this much higher has been acknowledged.
const REORDERING_THRESHOLD: u64 = 3;
/// After this many packets that elicit no acknowledgement, the next one does, so that old ranges can be dropped.
const MAX_NON_ELICITING_COUNT: u32 = 19;

/// The estimate of the round-trip time. All fields are zero before the first sample.
#[derive(Default)]
pub struct RttEstimator {
    pub min: Duration,
    latest: Duration,
    smoothed: Duration,
    variation: Duration,
}

impl RttEstimator {
    fn add_sample(&mut self, sample: Duration, ack_delay: Duration) {
        if self.min.is_zero() {
            *self = Self { min: sample, latest: sample, smoothed: sample, variation: sample / 2 };
            return;
        }
        self.min = self.min.min(sample);
        self.latest = sample.checked_sub(ack_delay.min(MAX_ACK_DELAY)).filter(|rtt| *rtt >= self.min).unwrap_or(sample);
        self.variation = (3 * self.variation + self.smoothed.abs_diff(self.latest)) / 4;
        self.smoothed = (7 * self.smoothed + self.latest) / 8;
    }

    /// Chromium doubles the variation, where the RFC quadruples it.
    pub fn get_probe_timeout(&self) -> Duration {
        if self.min.is_zero() {
            INITIAL_PROBE_TIMEOUT
        } else {
            self.smoothed + TIMER_GRANULARITY.max(2 * self.variation)
        }
    }

    fn get_loss_delay(&self) -> Duration {
        TIMER_GRANULARITY.max(self.smoothed.max(self.latest) * 5 / 4)
    }
}

/// What a packet carried.
pub struct PacketContent {
    /// The encoded frames that are sent again after a loss.
    pub reliable_frames: Vec<u8>,
    /// The largest packet number in its ACK frame.
    pub largest_acknowledged: Option<u64>,
    pub is_ack_eliciting: bool,
}

struct SentPacket {
    number: u64,
    time: Instant,
    content: PacketContent,
}

/// What an ACK frame has newly acknowledged.
#[derive(Default)]
pub struct AckOutcome {
    pub has_progress: bool,
    /// The server has received an ACK frame with this largest packet number.
    pub largest_acknowledged: Option<u64>,
}

#[derive(Default)]
pub struct SentPackets {
    /// The reliable frames of the next packets.
    pub pending_frames: VecDeque<Vec<u8>>,
    /// When an unacknowledged packet counts as lost.
    pub loss_time: Option<Instant>,
    pub last_eliciting_time: Instant,
    unacknowledged: VecDeque<SentPacket>,
    /// How many of `unacknowledged` elicit an acknowledgement.
    in_flight_count: usize,
    non_eliciting_count: u32,
    next_number: u64,
    largest_acknowledged: u64,
}

impl SentPackets {
    pub fn has_packets_in_flight(&self) -> bool {
        self.in_flight_count > 0
    }

    /// Returns whether the next packet must elicit an acknowledgement.
    pub fn needs_ping(&self) -> bool {
        self.non_eliciting_count >= MAX_NON_ELICITING_COUNT
    }

    /// Returns the number of the new packet.
    pub fn insert_packet(&mut self, now: Instant, content: PacketContent) -> u64 {
        self.non_eliciting_count += 1;
        if content.is_ack_eliciting {
            (self.last_eliciting_time, self.non_eliciting_count) = (now, 0);
            self.in_flight_count += 1;
        }
        self.unacknowledged.push_back(SentPacket { number: self.next_number, time: now, content });
        self.next_number += 1;
        self.next_number - 1
    }

    /// Applies an ACK frame with the descending `ranges`.
    pub fn handle_ack(
        &mut self,
        now: Instant,
        ranges: &[Range<u64>],
        delay: Duration,
        rtt: &mut RttEstimator,
    ) -> AckOutcome {
        let mut outcome = AckOutcome::default();
        self.largest_acknowledged = self.largest_acknowledged.max(ranges[0].end - 1);
        self.unacknowledged.retain(|packet| {
            let is_acknowledged =
                ranges.iter().find(|range| range.start <= packet.number).is_some_and(|range| packet.number < range.end);
            if is_acknowledged {
                self.in_flight_count -= usize::from(packet.content.is_ack_eliciting);
                outcome.largest_acknowledged = outcome.largest_acknowledged.max(packet.content.largest_acknowledged);
                if packet.number == self.largest_acknowledged {
                    outcome.has_progress = true;
                    rtt.add_sample(now - packet.time, delay);
                }
            }
            !is_acknowledged
        });
        self.detect_losses(now, rtt);
        outcome
    }

    /// Queues the frames of the packets that are lost by `now`.
    pub fn detect_losses(&mut self, now: Instant, rtt: &RttEstimator) {
        let largest = self.largest_acknowledged;
        let get_loss_time = |packet: &SentPacket| match largest.saturating_sub(packet.number) {
            0 => None,
            REORDERING_THRESHOLD.. => Some(packet.time),
            _ => Some(packet.time + rtt.get_loss_delay()),
        };
        while let Some(SentPacket { content, .. }) =
            self.unacknowledged.pop_front_if(|packet| get_loss_time(packet).is_some_and(|time| time <= now))
        {
            self.in_flight_count -= usize::from(content.is_ack_eliciting);
            self.pending_frames.extend(Some(content.reliable_frames).filter(|frames| !frames.is_empty()));
        }
        self.loss_time = self.unacknowledged.front().and_then(get_loss_time);
    }

    /// Queues the oldest unacknowledged reliable frames again, and returns whether there were any.
    pub fn retransmit_oldest_frames(&mut self) -> bool {
        let mut contents = self.unacknowledged.iter_mut().map(|packet| &mut packet.content.reliable_frames);
        let frames = contents.find(|frames| !frames.is_empty()).map(std::mem::take);
        frames.map(|frames| self.pending_frames.push_back(frames)).is_some()
    }

    /// Queues the probe of an expired timeout. Chromium sends one packet, where the RFC allows two.
    pub fn queue_probe(&mut self, unreliable_frames: &mut Vec<u8>) {
        if !self.retransmit_oldest_frames() {
            unreliable_frames.push(PING);
        }
    }

    /// Removes all packets and frames. The packet numbers continue.
    pub fn discard_packets(&mut self) {
        *self = Self { next_number: self.next_number, ..Self::default() };
    }
}
