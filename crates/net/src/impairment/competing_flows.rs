//! Bulk downloads with Reno's window, which share a [`Bottleneck`] with the emulated datagrams.
//!
//! They have no timer of their own: their packets are simulated up to the present whenever the link is used.

use std::collections::VecDeque;

use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

use super::bottleneck::{Bottleneck, FULL_PACKET_LENGTH};
use super::profile::LinkProfile;

/// The flows start this long before the link's first datagram, which therefore meets a queue in its steady state.
const WARM_UP_US: f64 = 3e6;
/// The upper bound of a random delay of each acknowledgment, which prevents phase effects in a drop-tail queue.
const MAX_FEEDBACK_JITTER_US: f64 = 1e3;
/// Bounds the packet rate on a link whose `rtt_ms` is 0.
const MIN_RTT_US: f64 = 1e3;
const MIN_WINDOW: f64 = 2.0;

/// What the competing flows of one link have delivered together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CompetingStats {
    /// The delivered bytes.
    pub byte_count: u64,
    /// The time in which they were delivered.
    pub duration_us: u64,
}

#[derive(Clone, Debug)]
struct Flow {
    /// In packets.
    window: f64,
    in_flight_count: u32,
    /// When the window was last halved. Packets that were sent earlier change the window no more.
    reduction_time_us: Option<f64>,
}

/// The acknowledgment of one packet, or the evidence of its loss.
#[derive(Clone, Debug)]
struct Feedback {
    time_us: f64,
    send_time_us: f64,
    flow_index: usize,
    is_delivered: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct CompetingFlows {
    flows: Vec<Flow>,
    /// In the order of time.
    feedback: VecDeque<Feedback>,
    /// The time up to which the flows have been simulated.
    time_us: f64,
    pub stats: CompetingStats,
}

impl CompetingFlows {
    /// Ends the flows. The next call of [`advance`](Self::advance) starts new ones.
    pub fn stop(&mut self) {
        self.flows.clear();
        self.feedback.clear();
    }

    /// Sends every packet that is due up to `time_us` through `bottleneck`.
    pub fn advance(
        &mut self,
        profile: &LinkProfile,
        time_us: f64,
        bottleneck: &mut Bottleneck,
        generator: &mut Xoshiro256PlusPlus,
    ) {
        if self.flows.is_empty() {
            self.time_us = time_us;
            let flow = Flow { window: MIN_WINDOW, in_flight_count: 0, reduction_time_us: None };
            self.flows = vec![flow; profile.competing_flow_count as usize];
            for flow_index in 0..self.flows.len() {
                self.fill_window(profile, (time_us - WARM_UP_US).max(0.0), flow_index, bottleneck, generator);
            }
        }
        while let Some(feedback) = self.feedback.pop_front_if(|feedback| feedback.time_us <= time_us) {
            let flow = &mut self.flows[feedback.flow_index];
            flow.in_flight_count -= 1;
            if flow.reduction_time_us.is_none_or(|reduction_time_us| feedback.send_time_us >= reduction_time_us) {
                if feedback.is_delivered {
                    flow.window += if flow.reduction_time_us.is_none() { 1.0 } else { flow.window.recip() };
                } else {
                    flow.window = (flow.window / 2.0).max(MIN_WINDOW);
                    flow.reduction_time_us = Some(feedback.time_us);
                }
            }
            if feedback.is_delivered && feedback.time_us > self.time_us {
                self.stats.byte_count += FULL_PACKET_LENGTH as u64;
            }
            self.fill_window(profile, feedback.time_us, feedback.flow_index, bottleneck, generator);
        }
        self.stats.duration_us += (time_us - self.time_us) as u64;
        self.time_us = self.time_us.max(time_us);
    }

    fn fill_window(
        &mut self,
        profile: &LinkProfile,
        send_time_us: f64,
        flow_index: usize,
        bottleneck: &mut Bottleneck,
        generator: &mut Xoshiro256PlusPlus,
    ) {
        let flow = &mut self.flows[flow_index];
        while f64::from(flow.in_flight_count + 1) <= flow.window {
            flow.in_flight_count += 1;
            let departure_us = bottleneck.enqueue(profile, send_time_us, FULL_PACKET_LENGTH);
            let is_delivered = departure_us.is_some() && generator.random::<f64>() * 100.0 >= profile.loss_percent;
            let delay_us = (profile.rtt_ms * 1e3).max(MIN_RTT_US) + MAX_FEEDBACK_JITTER_US * generator.random::<f64>();
            let previous_time_us = self.feedback.back().map_or(0.0, |feedback| feedback.time_us);
            let time_us = (departure_us.unwrap_or(send_time_us) + delay_us).max(previous_time_us);
            self.feedback.push_back(Feedback { time_us, send_time_us, flow_index, is_delivered });
        }
    }
}
