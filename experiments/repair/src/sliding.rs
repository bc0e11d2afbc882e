//! A systematic sliding-window random linear code over GF(256), with repair requests.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use blindrelay_net::LinkProfile;
use fec_rs::galois;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::hop::{BURST_TIMEOUT_MS, RequestPolicy, RequestTimer, Scheme, get_symbol_count};
use crate::traffic::{Block, MAX_SYMBOL_LENGTH};

/// Proactive repair symbols cover the source symbols of this period.
const WINDOW_MS: u32 = 300;

/// A linear combination of the source symbols in `window`. A source symbol has no `coefficient_seed`.
pub struct Symbol {
    window: Range<usize>,
    coefficient_seed: Option<u64>,
    request_id: Option<usize>,
    ends_burst: bool,
    payload: Vec<u8>,
}

#[derive(Clone)]
pub struct Request {
    id: usize,
    window: Range<usize>,
    missing_count: usize,
}

/// A row of the receiver's matrix, which is kept in reduced row echelon form.
struct Equation {
    coefficients: BTreeMap<usize, u8>,
    payload: Vec<u8>,
}

impl Equation {
    /// Removes the unknown `pivot` from this equation, using `other`, in which its coefficient is 1.
    fn eliminate_pivot(&mut self, pivot: usize, other: &Equation) {
        let Some(&factor) = self.coefficients.get(&pivot) else { return };
        for (&index, &coefficient) in &other.coefficients {
            *self.coefficients.entry(index).or_default() ^= galois::mul(factor, coefficient);
        }
        self.coefficients.retain(|_, coefficient| *coefficient != 0);
        add_scaled(&mut self.payload, factor, &other.payload);
    }
}

fn add_scaled(sum: &mut [u8], factor: u8, term: &[u8]) {
    galois::mul_slice_xor(factor, term, &mut sum[..term.len()]);
}

fn generate_coefficients(seed: u64, window: Range<usize>) -> impl Iterator<Item = (usize, u8)> {
    let mut generator = Xoshiro256PlusPlus::seed_from_u64(seed);
    window.map(move |index| (index, generator.random_range(1..=255)))
}

pub struct SlidingScheme<'a> {
    blocks: &'a [Block],
    /// Each source symbol, with the index of its block.
    sources: Vec<(usize, &'a [u8])>,
    repair_per_source: f64,
    policy: RequestPolicy,
    link: LinkProfile,

    sent_source_count: usize,
    repair_credit: f64,
    next_seed: u64,
    answered_ids: BTreeSet<usize>,

    /// One entry per source symbol that the receiver knows to exist.
    received: Vec<Option<Vec<u8>>>,
    released_count: usize,
    /// By pivot.
    equations: BTreeMap<usize, Equation>,
    open_requests: Vec<(Request, RequestTimer)>,
    next_request_id: usize,
    burst_end_ms: u32,
}

impl<'a> SlidingScheme<'a> {
    /// Sends `repair_factor` times the proactive repair that the mean loss consumes.
    pub fn new(blocks: &'a [Block], repair_factor: f64, policy: RequestPolicy, link: LinkProfile) -> Self {
        let split_block = |(index, block): (usize, &'a Block)| {
            block.source.chunks(block.symbol_length).map(move |symbol| (index, symbol))
        };
        Self {
            blocks,
            sources: blocks.iter().enumerate().flat_map(split_block).collect(),
            repair_per_source: repair_factor * link.loss_percent / (100.0 - link.loss_percent),
            policy,
            link,
            sent_source_count: 0,
            repair_credit: 0.0,
            next_seed: 0,
            answered_ids: BTreeSet::new(),
            received: Vec::new(),
            released_count: 0,
            equations: BTreeMap::new(),
            open_requests: Vec::new(),
            next_request_id: 0,
            burst_end_ms: 0,
        }
    }

    fn send_repair(&mut self, window: Range<usize>, count: usize, request_id: Option<usize>, output: &mut Vec<Symbol>) {
        let length = self.sources[window.clone()].iter().map(|(_, source)| source.len()).max().unwrap_or(0);
        for _ in 0..count {
            self.next_seed += 1;
            let mut payload = vec![0; length];
            for (index, coefficient) in generate_coefficients(self.next_seed, window.clone()) {
                add_scaled(&mut payload, coefficient, self.sources[index].1);
            }
            let coefficient_seed = Some(self.next_seed);
            output.push(Symbol { window: window.clone(), coefficient_seed, request_id, ends_burst: false, payload });
        }
        if let Some(last) = output.last_mut() {
            last.ends_burst = true;
        }
    }

    fn insert_repair(&mut self, seed: u64, window: Range<usize>, mut payload: Vec<u8>) {
        if self.received[window.clone()].iter().all(Option::is_some) {
            return;
        }
        payload.resize(MAX_SYMBOL_LENGTH, 0);
        let mut equation = Equation { coefficients: BTreeMap::new(), payload };
        for (index, coefficient) in generate_coefficients(seed, window) {
            match &self.received[index] {
                Some(source) => add_scaled(&mut equation.payload, coefficient, source),
                None => drop(equation.coefficients.insert(index, coefficient)),
            }
        }
        self.equations.iter().for_each(|(&pivot, other)| equation.eliminate_pivot(pivot, other));
        let Some((&pivot, &leading)) = equation.coefficients.first_key_value() else { return };
        let inverse = galois::div(1, leading);
        equation.coefficients.values_mut().for_each(|coefficient| *coefficient = galois::mul(*coefficient, inverse));
        galois::mul_slice(inverse, &equation.payload.clone(), &mut equation.payload);
        self.equations.values_mut().for_each(|other| other.eliminate_pivot(pivot, &equation));
        self.equations.insert(pivot, equation);
        for (index, solved) in self.equations.extract_if(.., |_, equation| equation.coefficients.len() == 1) {
            self.received[index] = Some(solved.payload);
        }
    }
}

impl Scheme for SlidingScheme<'_> {
    type Datagram = Symbol;
    type Request = Request;

    fn get_payload_length(symbol: &Symbol) -> usize {
        symbol.payload.len()
    }

    fn send_block(&mut self, now_ms: u32, block_index: usize, output: &mut Vec<Symbol>) {
        let source_count = self.blocks[block_index].get_source_count();
        let end = self.sent_source_count + source_count;
        output.extend((self.sent_source_count..end).map(|index| Symbol {
            window: index..index + 1,
            coefficient_seed: None,
            request_id: None,
            ends_burst: false,
            payload: self.sources[index].1.to_vec(),
        }));
        self.sent_source_count = end;
        self.repair_credit += self.repair_per_source * source_count as f64;
        let repair_count = self.repair_credit as usize;
        self.repair_credit = self.repair_credit.fract();
        let start = self.sources.partition_point(|&(index, _)| self.blocks[index].send_ms + WINDOW_MS <= now_ms);
        self.send_repair(start..end, repair_count, None, output);
    }

    fn handle_request(&mut self, request: Request, output: &mut Vec<Symbol>) {
        if self.answered_ids.insert(request.id) {
            let count = get_symbol_count(request.missing_count, &self.link, self.policy.reply_failure_target);
            self.send_repair(request.window, count, Some(request.id), output);
        }
    }

    fn handle_datagram(&mut self, now_ms: u32, symbol: Symbol, decoded_indexes: &mut Vec<usize>) {
        self.burst_end_ms = now_ms + if symbol.ends_burst { 0 } else { BURST_TIMEOUT_MS };
        self.open_requests.retain(|(request, _)| Some(request.id) != symbol.request_id);
        self.received.resize(self.received.len().max(symbol.window.end), None);
        match symbol.coefficient_seed {
            // The link keeps the order, so no equation refers to this symbol yet.
            None => self.received[symbol.window.start] = Some(symbol.payload),
            Some(seed) => self.insert_repair(seed, symbol.window, symbol.payload),
        }
        while let Some(Some(payload)) = self.received.get(self.released_count) {
            let (block_index, source) = self.sources[self.released_count];
            assert!(payload.starts_with(source), "block {block_index} decoded to other bytes than were sent");
            self.released_count += 1;
            if self.sources.get(self.released_count).is_none_or(|&(index, _)| index != block_index) {
                decoded_indexes.push(block_index);
            }
        }
    }

    fn take_requests(&mut self, now_ms: u32) -> Vec<Request> {
        self.open_requests.retain(|(request, timer)| {
            request.window.end > self.released_count
                && (timer.sent_count < self.policy.copy_count || timer.due_ms > now_ms)
        });
        let window = self.released_count..self.received.len();
        let unknown_count = self.received[window.clone()].iter().filter(|source| source.is_none()).count();
        let requested_count: usize = self.open_requests.iter().map(|(request, _)| request.missing_count).sum();
        let missing_count = (unknown_count - self.equations.len()).saturating_sub(requested_count);
        if missing_count > 0 && now_ms >= self.burst_end_ms {
            let request = Request { id: self.next_request_id, window, missing_count };
            self.open_requests.push((request, RequestTimer::default()));
            self.next_request_id += 1;
        }
        let due_requests = self.open_requests.iter_mut().filter(|(_, timer)| timer.due_ms <= now_ms);
        due_requests
            .map(|(request, timer)| {
                timer.record_copy(now_ms, &self.policy, &self.link);
                request.clone()
            })
            .collect()
    }
}
