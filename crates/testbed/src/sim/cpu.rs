//! The CPU time of a relay worker: a cost for each operation, and the turns of the real event loop. Also that of a
//! publisher's handshakes.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use blindrelay_e2ee::HandshakeJob;
use blindrelay_proto::{Instant, Node, Now, Outbox};
use blindrelay_relay::RelayNode;
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::tunnels::QuicWork;
use crate::actor::{Generator, ServerActor};
use crate::scenario::CpuSharePeriod;

/// Approximate costs on a server core, system calls included.
const RECEIVE_COST: Duration = Duration::from_micros(2);
const TRANSMIT_COST: Duration = Duration::from_micros(4);
const KILOBYTE_COST: Duration = Duration::from_nanos(400);
/// It includes the signatures of the hello that follows.
const HANDSHAKE_COST: Duration = Duration::from_micros(120);
/// What QUIC adds: a handshake, a received packet, and a kilobyte that is sent.
const TLS_HANDSHAKE_COST: Duration = Duration::from_micros(330);
const QUIC_RECEIVE_COST: Duration = Duration::from_nanos(1500);
const QUIC_KILOBYTE_COST: Duration = Duration::from_nanos(400);
/// The first byte of a handshake response.
const RESPONSE_PACKET_TYPE: u8 = 2;
/// How long one turn may receive, and how long it may send.
const PHASE_DURATION: Duration = Duration::from_millis(2);
/// The socket's receive buffer holds the datagrams that take this long to read.
const MAX_INPUT_DURATION: Duration = Duration::from_millis(80);

/// The threads that run a publisher's handshakes, as one server with their total rate.
pub(super) struct HandshakeThreads {
    job_duration: Duration,
    /// When the running job ends, and its stream.
    running_job: Option<(Instant, u32, HandshakeJob)>,
}

impl HandshakeThreads {
    /// With a `rate` of 0, a job takes no time.
    pub fn new(rate: u32) -> Self {
        Self { job_duration: Duration::from_secs(1).checked_div(rate).unwrap_or_default(), running_job: None }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.running_job.as_ref().map(|(end, ..)| *end)
    }

    /// Gives `generator` the results of the jobs that have ended, and starts the next job.
    pub fn run_jobs(&mut self, now: Now, generator: &mut Generator) {
        loop {
            if self.running_job.is_none() {
                self.running_job =
                    generator.poll_job().map(|(stream, job)| (now.instant + self.job_duration, stream, job));
            }
            let Some((_, stream, job)) = self.running_job.take_if(|(end, ..)| *end <= now.instant) else { return };
            generator.handle_job_result(now, stream, job.run());
        }
    }
}

/// A token bucket of CPU time, which limits a thread to its share.
pub(super) struct CpuShare {
    period: Range<Instant>,
    share: f64,
    slice_s: f64,
    credit_s: f64,
    last_update: Instant,
}

impl CpuShare {
    /// `origin` is time 0 of the run.
    pub fn new(period: &CpuSharePeriod, origin: Instant) -> Self {
        let start = origin + Duration::from_secs_f64(period.at_s);
        Self {
            period: start..start + Duration::from_secs_f64(period.duration_s),
            share: period.percent / 100.0,
            slice_s: period.slice_ms / 1000.0,
            credit_s: 0.0,
            last_update: start,
        }
    }

    /// Charges `work` that starts at `now`, and returns how long the thread also waits for a CPU.
    fn charge_work(&mut self, now: Instant, work: Duration) -> Duration {
        if !self.period.contains(&now) {
            return Duration::ZERO;
        }
        let credit_s = (self.credit_s + (now - self.last_update).as_secs_f64() * self.share).min(self.slice_s);
        self.credit_s = credit_s - work.as_secs_f64() * (1.0 - self.share);
        let wait_s = if self.credit_s < 0.0 { (self.slice_s - self.credit_s) / self.share } else { 0.0 };
        self.credit_s += wait_s * self.share;
        self.last_update = now + work + Duration::from_secs_f64(wait_s);
        Duration::from_secs_f64(wait_s)
    }
}

/// The thread of one worker, with its socket's receive buffer.
pub(super) struct WorkerThread {
    /// The factor on all costs.
    slowdown: u32,
    shares: Vec<CpuShare>,
    input: VecDeque<(SocketAddr, Vec<u8>)>,
    work_end: Instant,
    /// The time for QUIC that the next step pays.
    quic_duration: Duration,
    /// The end of the current turn's sending phase.
    send_phase_end: Instant,
    /// The hashes of the responses so far. A repeated one costs no handshake.
    response_hashes: FxHashSet<u64>,
}

impl WorkerThread {
    pub fn new(slowdown: u32, shares: Vec<CpuShare>) -> Self {
        Self {
            slowdown,
            shares,
            input: VecDeque::new(),
            work_end: Instant::ZERO,
            quic_duration: Duration::ZERO,
            send_phase_end: Instant::ZERO,
            response_hashes: FxHashSet::default(),
        }
    }

    /// Drops `datagram` if the receive buffer is full.
    pub fn queue_datagram(&mut self, source: SocketAddr, datagram: &[u8]) {
        if RECEIVE_COST * self.slowdown * (self.input.len() as u32) < MAX_INPUT_DURATION {
            self.input.push_back((source, datagram.to_vec()));
        }
    }

    pub fn record_quic_work(&mut self, work: QuicWork) {
        let cost = TLS_HANDSHAKE_COST * work.handshake_count as u32
            + QUIC_RECEIVE_COST * work.received_count as u32
            + QUIC_KILOBYTE_COST * work.sent_length as u32 / 1000;
        self.quic_duration += cost * self.slowdown;
    }

    pub fn poll_timeout(&self, worker: &ServerActor<RelayNode>) -> Option<Instant> {
        let is_idle = self.input.is_empty() && self.quic_duration < PHASE_DURATION;
        let timeout = if is_idle { worker.poll_timeout()? } else { Instant::ZERO };
        Some(timeout.max(self.work_end))
    }

    /// Advances `worker` once, after a receiving phase unless its sending phase continues.
    pub fn run_step(&mut self, now: Now, worker: &mut ServerActor<RelayNode>, outbox: &mut Outbox) {
        let local_start = worker.get_local_now(now).instant;
        let mut duration = Duration::ZERO;
        if now.instant >= self.send_phase_end || worker.poll_timeout().is_none_or(|timeout| timeout > now.instant) {
            while let Some((source, mut datagram)) = self.input.pop_front_if(|_| duration < PHASE_DURATION) {
                worker.handle_datagram(now, source, &mut datagram);
                duration += RECEIVE_COST * self.slowdown;
            }
            worker.as_mut().record_input(local_start, !self.input.is_empty());
            self.send_phase_end = now.instant + duration + PHASE_DURATION;
        }
        worker.advance(now, outbox);
        if outbox.is_empty() {
            self.send_phase_end = now.instant;
        }
        duration += self.compute_send_cost(outbox) * self.slowdown + std::mem::take(&mut self.quic_duration);
        let wait: Duration = self.shares.iter_mut().map(|share| share.charge_work(now.instant, duration)).sum();
        duration += wait;
        worker.as_mut().record_work(local_start, local_start + duration);
        self.work_end = now.instant + duration;
    }

    fn compute_send_cost(&mut self, outbox: &Outbox) -> Duration {
        let mut cost = Duration::ZERO;
        for transmit in outbox.iter() {
            let is_new_response = |datagram: &&[u8]| {
                datagram[0] == RESPONSE_PACKET_TYPE && self.response_hashes.insert(FxBuildHasher.hash_one(datagram))
            };
            cost += HANDSHAKE_COST * transmit.datagrams().filter(is_new_response).count() as u32;
            cost += TRANSMIT_COST + KILOBYTE_COST * transmit.contents.len() as u32 / 1000;
        }
        cost
    }
}
