//! One hop: a repair scheme's two ends, joined by an impaired link. Time advances in steps of 1 ms.

use std::collections::VecDeque;

use blindrelay_net::impairment::{LinkModel, LinkProfile, Outcome};
use blindrelay_proto::Instant;

/// The link header, the symbol header and the tag.
const DATAGRAM_OVERHEAD: usize = 35;
const FEEDBACK_LENGTH: usize = 60;
/// A receiver without requests still reports loss and round trip this often.
const REPORT_INTERVAL_MS: u32 = 250;
/// A burst whose last datagram was lost counts as ended after this much silence.
pub const BURST_TIMEOUT_MS: u32 = 14;
const COPY_INTERVAL_MS: u32 = 12;
const ROUND_MARGIN_MS: u32 = 25;

/// How a scheme answers losses. Both ends know the link's mean loss and round trip.
#[derive(Clone, Copy, Debug)]
pub struct RequestPolicy {
    /// The accepted probability that the reply to a request is not enough.
    pub reply_failure_target: f64,
    /// How often a receiver sends each request.
    pub copy_count: u32,
    /// Whether a reply waits for the next batch, which saves a send.
    pub is_reply_deferred: bool,
}

/// Returns the least count of which `required_count` arrive with probability `1 - failure_target`.
pub fn get_symbol_count(required_count: usize, link: &LinkProfile, failure_target: f64) -> usize {
    let loss = link.loss_percent / 100.0;
    // `distribution[n]` is the probability that exactly `n` of the symbols so far have arrived.
    let mut distribution = vec![0.0; required_count];
    distribution[0] = 1.0;
    for symbol_count in 1.. {
        for index in (0..required_count).rev() {
            let previous = if index == 0 { 0.0 } else { distribution[index - 1] };
            distribution[index] = distribution[index] * loss + previous * (1.0 - loss);
        }
        if symbol_count >= required_count && distribution.iter().sum::<f64>() <= failure_target {
            return symbol_count;
        }
    }
    unreachable!("the loop has no upper bound")
}

/// Schedules the copies of one round of a request.
#[derive(Clone, Copy, Default)]
pub struct RequestTimer {
    pub due_ms: u32,
    pub sent_count: u32,
}

impl RequestTimer {
    /// Records a copy sent at `now_ms`. After the last copy, the timer waits for the reply.
    pub fn record_copy(&mut self, now_ms: u32, policy: &RequestPolicy, link: &LinkProfile) {
        self.sent_count += 1;
        let is_last = self.sent_count >= policy.copy_count;
        self.due_ms = now_ms + if is_last { link.rtt_ms as u32 + ROUND_MARGIN_MS } else { COPY_INTERVAL_MS };
    }
}

/// The sender and the receiver of a repair scheme. They communicate only through datagrams and requests.
pub trait Scheme {
    type Datagram;
    type Request;
    fn get_payload_length(datagram: &Self::Datagram) -> usize;
    fn send_block(&mut self, now_ms: u32, block_index: usize, output: &mut Vec<Self::Datagram>);
    fn handle_request(&mut self, request: Self::Request, output: &mut Vec<Self::Datagram>);
    /// Appends the index of each block that `datagram` completes, after comparing it with what was sent.
    fn handle_datagram(&mut self, now_ms: u32, datagram: Self::Datagram, decoded_indexes: &mut Vec<usize>);
    fn take_requests(&mut self, now_ms: u32) -> Vec<Self::Request>;
}

/// One direction of a link, without reordering or duplication.
struct Path<T> {
    model: LinkModel,
    in_flight: VecDeque<(Instant, T)>,
}

fn to_instant(time_ms: u32) -> Instant {
    Instant::from_micros(u64::from(time_ms) * 1000)
}

impl<T> Path<T> {
    fn new(link: LinkProfile, seed: u64) -> Self {
        Self { model: LinkModel::new(link, seed), in_flight: VecDeque::new() }
    }

    fn send_item(&mut self, now_ms: u32, length: usize, item: T) {
        if let Outcome::Delivered { arrival, .. } = self.model.decide_outcome(to_instant(now_ms), length) {
            self.in_flight.push_back((arrival, item));
        }
    }

    fn receive_item(&mut self, now_ms: u32) -> Option<T> {
        self.in_flight.pop_front_if(|(arrival, _)| *arrival <= to_instant(now_ms)).map(|(_, item)| item)
    }
}

#[derive(Clone, Copy, Default)]
pub struct HopCost {
    pub wire_bytes: usize,
    /// Steps in which the sender had output: each is one segmented send.
    pub send_count: usize,
    pub feedback_count: usize,
}

pub struct Hop<S: Scheme> {
    pub scheme: S,
    /// Datagrams that leave in this step.
    pub output: Vec<S::Datagram>,
    pub cost: HopCost,
    replies: Vec<S::Datagram>,
    is_reply_deferred: bool,
    downlink: Path<S::Datagram>,
    uplink: Path<Vec<S::Request>>,
    last_feedback_ms: u32,
}

impl<S: Scheme> Hop<S> {
    pub fn new(scheme: S, policy: &RequestPolicy, link: LinkProfile, seed: u64) -> Self {
        Self {
            scheme,
            output: Vec::new(),
            cost: HopCost::default(),
            replies: Vec::new(),
            is_reply_deferred: policy.is_reply_deferred,
            downlink: Path::new(link, seed),
            uplink: Path::new(link, !seed),
            last_feedback_ms: 0,
        }
    }

    /// Runs both ends for one step and returns the indexes of the blocks that the receiver decoded.
    pub fn advance(&mut self, now_ms: u32) -> Vec<usize> {
        while let Some(requests) = self.uplink.receive_item(now_ms) {
            requests.into_iter().for_each(|request| self.scheme.handle_request(request, &mut self.replies));
        }
        if !self.output.is_empty() || (!self.replies.is_empty() && !self.is_reply_deferred) {
            self.cost.send_count += 1;
            for datagram in self.replies.drain(..).chain(self.output.drain(..)) {
                let length = S::get_payload_length(&datagram) + DATAGRAM_OVERHEAD;
                self.cost.wire_bytes += length;
                self.downlink.send_item(now_ms, length, datagram);
            }
        }
        let mut decoded_indexes = Vec::new();
        while let Some(datagram) = self.downlink.receive_item(now_ms) {
            self.scheme.handle_datagram(now_ms, datagram, &mut decoded_indexes);
        }
        let requests = self.scheme.take_requests(now_ms);
        if !requests.is_empty() || now_ms >= self.last_feedback_ms + REPORT_INTERVAL_MS {
            self.last_feedback_ms = now_ms;
            self.cost.feedback_count += 1;
            self.uplink.send_item(now_ms, FEEDBACK_LENGTH, requests);
        }
        decoded_indexes
    }
}
