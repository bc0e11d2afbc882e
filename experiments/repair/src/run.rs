//! Runs one configuration for one viewer and measures delay and cost.

use std::collections::BTreeSet;

use blindrelay_net::LinkProfile;

use crate::block::BlockScheme;
use crate::hop::{Hop, HopCost, RequestPolicy, Scheme};
use crate::sliding::SlidingScheme;
use crate::traffic::Traffic;

/// Frames captured in this last part of a run are not measured, because the stream ends before their deadline.
const TAIL_MS: u32 = 3000;

#[derive(Clone, Copy, Debug)]
pub enum Code {
    Retransmission,
    /// With the accepted probability that a first burst does not decode.
    Block(f64),
    /// With the proactive repair, as a multiple of what the mean loss consumes.
    Sliding(f64),
}

/// When a relay passes on what it receives.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Forwarding {
    DecodedInOrder,
    DecodedInAnyOrder,
    SymbolsAtOnce,
}

/// Releases block indexes in order.
#[derive(Default)]
struct ReorderBuffer {
    next_index: usize,
    waiting_indexes: BTreeSet<usize>,
}

impl ReorderBuffer {
    fn release_blocks(&mut self, decoded_indexes: Vec<usize>) -> Vec<usize> {
        self.waiting_indexes.extend(decoded_indexes);
        let start = self.next_index;
        while self.waiting_indexes.remove(&self.next_index) {
            self.next_index += 1;
        }
        (start..self.next_index).collect()
    }
}

pub struct Outcome {
    /// From capture to in-order release. A frame that was never released has `u32::MAX`.
    pub delays_ms: Vec<u32>,
    /// Of the last hop.
    pub cost: HopCost,
}

/// Calls `advance` with each step's time and new blocks; it returns the blocks that the viewer decoded.
fn measure_delays(traffic: &Traffic, mut advance: impl FnMut(u32, Vec<usize>) -> Vec<usize>) -> Vec<u32> {
    let mut release_times_ms = vec![None; traffic.blocks.len()];
    let mut unsent_blocks = traffic.blocks.iter().enumerate().peekable();
    let mut viewer = ReorderBuffer::default();
    for now_ms in 1..=traffic.duration_ms {
        let due_blocks = std::iter::from_fn(|| unsent_blocks.next_if(|(_, block)| block.send_ms == now_ms));
        for index in viewer.release_blocks(advance(now_ms, due_blocks.map(|(index, _)| index).collect())) {
            release_times_ms[index] = Some(now_ms);
        }
    }
    let mut delays_ms = Vec::new();
    for (block, release_ms) in traffic.blocks.iter().zip(release_times_ms) {
        let measured = block.capture_times_ms.iter().filter(|&&capture_ms| capture_ms + TAIL_MS < traffic.duration_ms);
        delays_ms.extend(measured.map(|capture_ms| release_ms.map_or(u32::MAX, |time_ms| time_ms - capture_ms)));
    }
    delays_ms
}

fn send_and_advance<S: Scheme>(hop: &mut Hop<S>, now_ms: u32, block_indexes: Vec<usize>) -> Vec<usize> {
    block_indexes.into_iter().for_each(|index| hop.scheme.send_block(now_ms, index, &mut hop.output));
    hop.advance(now_ms)
}

fn run_scheme<S: Scheme>(traffic: &Traffic, mut hop: Hop<S>) -> Outcome {
    let delays_ms = measure_delays(traffic, |now_ms, indexes| send_and_advance(&mut hop, now_ms, indexes));
    Outcome { delays_ms, cost: hop.cost }
}

pub fn run_one_hop(traffic: &Traffic, code: Code, policy: RequestPolicy, link: LinkProfile, seed: u64) -> Outcome {
    let failure_target = match code {
        Code::Retransmission => None,
        Code::Block(failure_target) => Some(failure_target),
        Code::Sliding(repair_factor) => {
            let scheme = SlidingScheme::new(&traffic.blocks, repair_factor, policy, link);
            return run_scheme(traffic, Hop::new(scheme, &policy, link, seed));
        }
    };
    run_scheme(traffic, Hop::new(BlockScheme::new(&traffic.blocks, failure_target, policy, link), &policy, link, seed))
}

/// Runs one block-coded hop per entry of `failure_targets`.
pub fn run_chain(
    traffic: &Traffic,
    forwarding: Forwarding,
    failure_targets: &[f64],
    policy: RequestPolicy,
    link: LinkProfile,
    seed: u64,
) -> Outcome {
    let create_hop = |(index, &target)| {
        let mut scheme = BlockScheme::new(&traffic.blocks, Some(target), policy, link);
        scheme.new_symbols = (forwarding == Forwarding::SymbolsAtOnce).then(Vec::new);
        (Hop::new(scheme, &policy, link, seed << 8 | index), ReorderBuffer::default())
    };
    let mut hops: Vec<_> = (0..).zip(failure_targets).map(create_hop).collect();
    let delays_ms = measure_delays(traffic, |now_ms, mut indexes| {
        let mut symbols = Vec::new();
        for (hop, reorder_buffer) in &mut hops {
            symbols.into_iter().for_each(|symbol| hop.scheme.forward_symbol(symbol, &mut hop.output));
            indexes = send_and_advance(hop, now_ms, indexes);
            symbols = hop.scheme.new_symbols.as_mut().map(std::mem::take).unwrap_or_default();
            if forwarding == Forwarding::DecodedInOrder {
                indexes = reorder_buffer.release_blocks(indexes);
            }
        }
        indexes
    });
    Outcome { delays_ms, cost: hops.last().map(|(hop, _)| hop.cost).unwrap_or_default() }
}

#[test]
fn every_code_and_forwarding_mode_delivers_every_frame_at_20_percent_loss() {
    use crate::traffic::{Media, generate_traffic};
    let traffic = generate_traffic(Media::Broadcast, 100, 8000, 1);
    let link = LinkProfile { loss_percent: 20.0, rtt_ms: 80.0, jitter_ms: 10.0, ..LinkProfile::default() };
    let policy = RequestPolicy { reply_failure_target: 0.1, copy_count: 2, is_reply_deferred: false };
    let codes = [Code::Retransmission, Code::Block(0.3), Code::Sliding(1.0)];
    let modes = [Forwarding::DecodedInOrder, Forwarding::DecodedInAnyOrder, Forwarding::SymbolsAtOnce];
    let outcomes = codes.map(|code| run_one_hop(&traffic, code, policy, link, 1));
    for outcome in outcomes.into_iter().chain(modes.map(|mode| run_chain(&traffic, mode, &[0.3; 3], policy, link, 1))) {
        assert!(outcome.delays_ms.len() > 350);
        assert!(outcome.delays_ms.iter().all(|delay_ms| (40..TAIL_MS).contains(delay_ms)));
        assert!(outcome.cost.wire_bytes as f64 > traffic.media_bytes as f64 / 0.8);
    }
}
