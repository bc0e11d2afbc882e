//! Divides the pacer's tokens among the flows.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::node::MAX_DATAGRAM_LENGTH;
use blindrelay_proto::timeouts::MAX_SEND_INTERVAL;

use super::{LONG_RTT, Link};
use crate::congestion::TIMER_TICK_S;
use crate::flow::Flow;
use crate::packet::BASE_DATAGRAM_LENGTH;

/// The flows that wait for a full bucket, so that their bursts are trains, from the highest priority to the lowest.
const PACED_FLOWS: [Flow; 3] = [Flow::Media, Flow::Bulk, Flow::Background];
/// The share of each burst that a flow gets while flows of higher priority wait too, by `Flow`.
const GUARANTEED_SHARES: [f32; Flow::ALL.len()] = [0.0, 0.0, 0.5, 0.15];
/// The accepted probability that the first burst of a reliable block does not decode, by `Flow`.
const FAILURE_TARGETS: [f64; Flow::ALL.len()] = [0.0, 0.01, 0.01, 0.2];
/// That of a call's narrow link, without and with media.
const NARROW_FAILURE_TARGETS: [f64; 2] = [0.04, 0.15];
/// That of the control flow while the link saves sends. Another symbol in a send costs a twentieth of another send.
const SINGLE_SEND_FAILURE_TARGET: f64 = 0.001;
/// The control flow does not wait for a full bucket, and may overdraw an empty one by this much.
const CONTROL_OVERDRAFT_LENGTH: f64 = 4.0 * BASE_DATAGRAM_LENGTH as f64;
/// A deferred message goes out by itself if no media batch takes it along within this time after the send interval.
const DEFERRAL_MARGIN: Duration = Duration::from_millis(140);
/// The control flow repeats by a timer on a link with more loss than this, unless a queue may be the cause.
const MIN_REPEAT_LOSS: f64 = 0.02;
const MAX_REPEAT_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// On an overloaded path the peer holds its acknowledgements back, and the round trip is growing.
const OVERLOAD_PROBE_DELAY: Duration = Duration::from_millis(250);
/// Exceeds the bundle interval of a call, so that a continuous stream causes no probe.
const TAIL_PROBE_DELAY: Duration = Duration::from_millis(200);
/// No timer repeats the probe at a stall.
const STALL_PROBE_SYMBOL_COUNT: usize = 3;

/// The packets of one send.
#[derive(Default)]
pub struct Burst {
    /// By `Flow`.
    pub symbol_counts: [usize; Flow::ALL.len()],
    pub padding_count: usize,
    /// Whether the pacer holds more symbols back.
    pub is_limited: bool,
}

impl Burst {
    pub fn get_packet_count(&self) -> usize {
        self.symbol_counts.iter().sum::<usize>() + self.padding_count
    }
}

impl Link {
    /// Encodes the messages and plans the probes that are due, and returns what the pacer's tokens allow.
    pub(super) fn plan_burst(&mut self, now: Instant) -> Burst {
        let policy = *self.controller.policy();
        self.pacer.refill_tokens(now, policy.pacing_rate, policy.burst_length + CONTROL_OVERDRAFT_LENGTH);
        self.media.is_padding_due &= policy.padding_rate > 0.0;
        for flow in PACED_FLOWS {
            self.plan_probe(now, flow);
        }
        let mut burst = Burst::default();
        let mut tokens = self.pacer.get_tokens(policy.burst_length);
        let is_released = self.get_release_time() <= now;
        if self.sending_flows.contains(Flow::Control) && (is_released || self.get_control_time() <= now) {
            self.plan_probe(now, Flow::Control);
            let max_length = (tokens + self.get_control_overdraft()).min(policy.burst_length);
            let length = self.allot_symbols(Flow::Control, max_length as usize, &mut burst);
            tokens -= length as f64;
            burst.is_limited = self.senders[Flow::Control as usize].get_sendable_length() > length;
        }
        let paced_length = self.get_paced_length();
        let allotted_length = if is_released { self.allot_paced_flows(tokens as usize, &mut burst) } else { 0 };
        burst.is_limited |= paced_length > allotted_length;
        if is_released && !burst.is_limited && self.media.is_padding_due {
            let length = self.get_padding_length().min(tokens - allotted_length as f64);
            let datagram_length = self.get_batch_shape().get_max_datagram_length();
            burst.padding_count = length as usize / datagram_length;
            let remaining_length = self.get_padding_length() - (burst.padding_count * datagram_length) as f64;
            self.media.is_padding_due = remaining_length >= datagram_length as f64;
        }
        if burst.is_limited {
            self.controller.record_limit();
        }
        burst
    }

    /// Returns when `plan_burst` has work, or `Instant::MAX`.
    pub(super) fn get_burst_time(&self) -> Instant {
        let mut time = self.get_release_time();
        if self.sending_flows.contains(Flow::Control) {
            time = time.min(self.get_control_time());
        }
        PACED_FLOWS.into_iter().filter_map(|flow| self.get_probe_time(flow)).fold(time, Instant::min)
    }

    /// Returns the bytes that it has allotted.
    fn allot_paced_flows(&mut self, max_length: usize, burst: &mut Burst) -> usize {
        if !self.sending_flows.contains(Flow::Bulk) && !self.sending_flows.contains(Flow::Background) {
            return self.allot_symbols(Flow::Media, max_length, burst);
        }
        let mut lengths = [0; Flow::ALL.len()];
        let mut spare_length = max_length;
        for flow in [Flow::Bulk, Flow::Background] {
            let index = flow as usize;
            // The credit carries a share that is less than a datagram over to the next burst.
            let credit = self.share_credits[index] + GUARANTEED_SHARES[index] * max_length as f32;
            lengths[index] = self.allot_symbols(flow, (credit as usize).min(spare_length), burst);
            self.share_credits[index] = (credit - lengths[index] as f32).min(BASE_DATAGRAM_LENGTH as f32);
            spare_length -= lengths[index];
        }
        for flow in PACED_FLOWS {
            spare_length += lengths[flow as usize];
            spare_length -= self.allot_symbols(flow, spare_length, burst);
        }
        max_length - spare_length
    }

    /// Sets the symbols of `flow` in `burst` to those that fit `max_length`, and returns their bytes.
    fn allot_symbols(&mut self, flow: Flow, max_length: usize, burst: &mut Burst) -> usize {
        if !self.sending_flows.contains(flow) {
            return 0;
        }
        let may_repeat = self.may_repeat(flow);
        let loss = self.get_repair_loss();
        let failure_target = match self.is_setup_flow(flow) {
            _ if self.is_narrow_call() => NARROW_FAILURE_TARGETS[usize::from(self.has_media(self.last_received))],
            _ if flow == Flow::Control && self.saves_sends() => SINGLE_SEND_FAILURE_TARGET,
            true => FAILURE_TARGETS[flow as usize],
            false => self.relax_failure_target(FAILURE_TARGETS[flow as usize]),
        };
        let sender = &mut self.senders[flow as usize];
        if flow != Flow::Media {
            sender.encode_messages(loss, failure_target, may_repeat, max_length, self.config.is_batched);
        }
        let (count, length) = sender.measure_symbols(max_length);
        burst.symbol_counts[flow as usize] = count;
        length
    }

    /// Returns whether `flow` carries the messages that start playback: a subscription, or the answers to a joiner. They
    /// are few, so they keep their redundancy on an overloaded path, where each round of repair takes 300 ms or more.
    pub(super) fn is_setup_flow(&self, flow: Flow) -> bool {
        let is_starting = if self.is_initiator { !self.media.has_started } else { self.last_received < self.join_end };
        flow == Flow::Control && is_starting
    }

    fn plan_probe(&mut self, now: Instant, flow: Flow) {
        if self.get_probe_time(flow).is_some_and(|probe_time| probe_time <= now) {
            let may_repeat = self.may_repeat(flow);
            self.senders[flow as usize].plan_probe(may_repeat);
            if flow == Flow::Control && self.is_narrow_call() {
                self.senders[flow as usize].hold_messages_if_unanswered();
            }
        }
    }

    /// Reveals the loss of a whole last media block to the peer of a lossy link, which no later block does after a stall.
    pub fn probe_media(&mut self) {
        if self.controller.policy().repair_loss > MIN_REPEAT_LOSS && !self.is_overloaded() {
            let sender = &mut self.senders[Flow::Media as usize];
            sender.plan_tail_probe(STALL_PROBE_SYMBOL_COUNT);
        }
    }

    fn get_probe_time(&self, flow: Flow) -> Option<Instant> {
        if !self.sending_flows.contains(flow) {
            return None;
        }
        let pacing_rate = self.controller.policy().pacing_rate;
        if flow == Flow::Media && !self.senders[flow as usize].is_urgent() {
            // A call has no heartbeats, so only a probe reveals the loss of a whole last block.
            let delay = (self.config.is_interactive && self.media.sends_data).then_some(TAIL_PROBE_DELAY)?;
            return self.senders[flow as usize].get_probe_time(delay, false, pacing_rate);
        }
        let rtt = self.controller.rtt() + if self.is_overloaded() { OVERLOAD_PROBE_DELAY } else { Duration::ZERO };
        let rtt = rtt + self.get_added_acknowledgement_delay();
        self.senders[flow as usize].get_probe_time(rtt, self.may_repeat(flow), pacing_rate)
    }

    /// Returns whether the thread is so busy, and a round trip so short, that the link waits for an acknowledgement
    /// instead of repeating messages and acknowledgements.
    pub(super) fn saves_sends(&self) -> bool {
        self.config.is_batched
            && self.media.get_interval() >= MAX_SEND_INTERVAL
            && self.controller.rtt() < LONG_RTT
            && !self.is_overloaded()
    }

    fn may_repeat(&self, flow: Flow) -> bool {
        matches!(flow, Flow::Control | Flow::Media)
            && !self.saves_sends()
            && !self.is_spare()
            && self.controller.policy().repair_loss > MIN_REPEAT_LOSS
            && !self.is_overloaded()
            && !self.may_be_narrow_call()
            && self.controller.get_queue_delay() < MAX_REPEAT_QUEUE_DELAY
    }

    /// There is no overdraft on a path that takes only one datagram at a time.
    fn get_control_overdraft(&self) -> f64 {
        (self.controller.policy().burst_length - MAX_DATAGRAM_LENGTH as f64).min(CONTROL_OVERDRAFT_LENGTH)
    }

    fn get_control_time(&self) -> Instant {
        let sender = &self.senders[Flow::Control as usize];
        let due_time = match sender.get_sendable_length() {
            0 => self.get_probe_time(Flow::Control).unwrap_or(Instant::MAX),
            // A message grows by its headers and redundancy when it is encoded.
            length => {
                let overdraft = self.get_control_overdraft();
                self.get_token_time((length as f64).min(overdraft) + BASE_DATAGRAM_LENGTH as f64 - overdraft)
            }
        };
        // Only a request makes symbols of a deferred message due between two batches.
        if sender.is_urgent() || sender.has_due_symbols() {
            due_time
        } else {
            due_time.max(sender.last_sent() + self.media.get_interval() + DEFERRAL_MARGIN)
        }
    }

    fn get_paced_length(&self) -> usize {
        let flows = PACED_FLOWS.into_iter().filter(|flow| self.sending_flows.contains(*flow));
        flows.map(|flow| self.senders[flow as usize].get_sendable_length()).sum()
    }

    /// Returns the due padding.
    fn get_padding_length(&self) -> f64 {
        if self.media.is_padding_due { self.media.padding_length.into() } else { 0.0 }
    }

    /// Returns when the bucket holds all that is due or is within one timer tick of full, so that it discards no tokens.
    fn get_release_time(&self) -> Instant {
        let due_length = self.get_paced_length() as f64 + self.get_padding_length();
        if due_length == 0.0 {
            return Instant::MAX;
        }
        let policy = self.controller.policy();
        self.get_token_time(due_length.min(policy.burst_length - policy.pacing_rate * TIMER_TICK_S))
    }

    fn get_token_time(&self, length: f64) -> Instant {
        let policy = self.controller.policy();
        self.pacer.get_release_time(length, policy.pacing_rate, policy.burst_length)
    }
}
