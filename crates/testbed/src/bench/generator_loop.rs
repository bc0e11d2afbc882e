//! Drives a [`Generator`] on real sockets.
//!
//! The loop sleeps until a fixed tick and then polls without blocking. No thread waits on a socket, so a relay that
//! sends over loopback pays for no wakeup, and one system call reports all sockets that became readable.

use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::Context as _;
use blindrelay_e2ee::HandshakeResult;
use blindrelay_net::clock::get_instant;
use blindrelay_net::{JobPool, ReceiveBuffer, Socket, get_now};
use blindrelay_proto::{Counters, Instant, Now, Outbox};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

use super::pipe::{Status, WorkerConfig, write_message};
use super::settings::Layout;
use crate::actor::{Context, Generator, Network, Share, SocketId};
use crate::plan::{Fault, Member, Plan};
use crate::record::{Record, round_up_to_ms};

/// Equals the granularity of the emulated links, so the tick adds nothing to the delay of an inbound datagram.
const TICK: Duration = Duration::from_millis(2);
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
const MAX_EVENT_COUNT: usize = 16_384;

struct Sockets<'a> {
    poll: Poll,
    sockets: Vec<Option<Socket>>,
    buffer: ReceiveBuffer,
    layout: Layout,
    /// The port of a key distributor.
    server_port: Option<u16>,
    plan: &'a Plan,
    opened_count: usize,
    record_file: File,
    /// Of the sockets that are closed.
    counters: Counters,
    /// The first failure, which ends the process.
    error: Option<anyhow::Error>,
}

impl Sockets<'_> {
    fn bind_socket(&mut self, id: SocketId, member: Member) -> anyhow::Result<Socket> {
        self.opened_count += 1;
        let address = match self.server_port {
            Some(port) => self.layout.get_bind_address(port),
            None => self.layout.get_client_address(self.opened_count),
        };
        let mut socket =
            Socket::bind(address).with_context(|| format!("cannot bind the socket of {member} to {address}"))?;
        if !self.plan.scenario.network.client_gro && !member.is_process() {
            socket.set_receive_offload(false);
        }
        // On loopback, a relay would receive a batch of acknowledgements for the cost of one.
        if self.plan.is_browser(member) {
            socket.disable_segmentation_offload();
        }
        socket.enable_timestamps()?;
        self.poll.registry().register(&mut SourceFd(&socket.as_raw_fd()), Token(id), Interest::READABLE)?;
        Ok(socket)
    }

    fn keep_error<T>(&mut self, result: anyhow::Result<T>) -> Option<T> {
        result.map_err(|error| self.error.get_or_insert(error)).ok()
    }
}

impl Network for Sockets<'_> {
    fn open(&mut self, id: SocketId, member: Member) {
        // The new socket is bound first, so that it cannot get the address of the old one.
        let socket = self.bind_socket(id, member);
        self.sockets.resize_with(self.sockets.len().max(id + 1), || None);
        self.close(id);
        self.sockets[id] = self.keep_error(socket);
    }

    fn close(&mut self, id: SocketId) {
        if let Some(socket) = self.sockets[id].take() {
            self.counters.merge(&socket.get_counters());
        }
    }

    fn receive(&mut self, id: SocketId, mut handle_datagram: impl FnMut(Now, Duration, SocketAddr, &mut [u8])) {
        let Some(socket) = &mut self.sockets[id] else { return };
        // The clocks are read after the system call, so that a pause of the process cannot make a datagram look fresh.
        let mut read_times = None;
        while socket.receive_with_timestamps(&mut self.buffer, |timestamp, source, datagram| {
            let (now, system_time) = *read_times.get_or_insert_with(|| (get_now(), SystemTime::now()));
            let age = timestamp.and_then(|timestamp| system_time.duration_since(timestamp).ok());
            handle_datagram(now, age.unwrap_or_default(), source, datagram);
        }) {
            read_times = None;
        }
    }

    fn send(&mut self, id: SocketId, outbox: &mut Outbox) {
        if let Some(socket) = &mut self.sockets[id] {
            socket.send(outbox);
        }
        outbox.clear();
    }

    fn save_record(&mut self, record: Record) {
        let result = record.append_to(&mut self.record_file).context("cannot write the record");
        self.keep_error(result);
    }
}

/// Passes publishers' handshakes to `pool`, off the sealing thread, and applies the results.
fn exchange_jobs(pool: &mut JobPool<(u32, HandshakeResult)>, generator: &mut Generator) {
    pool.submit_jobs(|| {
        let (stream, job) = generator.poll_job()?;
        Some(Box::new(move || (stream, job.run())))
    });
    while let Some((stream, result)) = pool.take_result() {
        generator.handle_job_result(get_now(), stream, result);
    }
}

/// Sleeps until the next multiple of [`TICK`] after `turn_start`, and returns that time.
fn wait_for_tick(turn_start: Instant) -> Instant {
    let tick_us = TICK.as_micros() as u64;
    let tick = Instant::from_micros((turn_start.as_micros() / tick_us + 1) * tick_us);
    thread::sleep(tick - get_instant());
    tick
}

/// Runs `generator` until `faults` disconnects, and writes its record.
pub fn run_generator(
    mut generator: Generator,
    context: &Context,
    share: &Share,
    config: &WorkerConfig,
    faults: &Receiver<Fault>,
) -> anyhow::Result<()> {
    let mut network = Sockets {
        poll: Poll::new()?,
        sockets: Vec::new(),
        buffer: ReceiveBuffer::default(),
        layout: config.layout.clone(),
        server_port: share.distributor.map(|index| context.deployment.topology.distributors[index as usize].port()),
        plan: &context.plan,
        opened_count: share.clients.map_or(0, |(residue, _)| residue as usize * 37),
        record_file: File::options().append(true).open(&config.record_path)?,
        counters: Counters::default(),
        error: None,
    };
    let mut pool = JobPool::new(0, None);
    let mut events = Events::with_capacity(MAX_EVENT_COUNT);
    generator.enable_lookahead();
    let measured_times = context.origin..context.origin + context.plan.scenario.get_duration();
    let (mut lags, mut max_recent_lag) = (Record::default(), Duration::ZERO);
    let (mut turn_start, mut next_status) = (get_instant(), Instant::ZERO);
    loop {
        let due_time = wait_for_tick(turn_start);
        turn_start = get_instant();
        match faults.try_recv() {
            Ok(fault) => generator.handle_fault(fault),
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => break,
        }
        match network.poll.poll(&mut events, Some(Duration::ZERO)) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error.into()),
            _ => {}
        }
        events.iter().for_each(|event| generator.handle_readable(turn_start, event.token().0));
        exchange_jobs(&mut pool, &mut generator);
        let timer_start = get_instant();
        let mut now = get_now();
        // Each turn serves every socket and every timer once, so neither starves the other in an overloaded loop.
        while generator.poll_timeout().is_some_and(|timeout| timeout <= timer_start) {
            generator.advance(now, &mut network);
            now = get_now();
        }
        exchange_jobs(&mut pool, &mut generator);
        network.error.take().map_or(Ok(()), Err)?;

        if measured_times.contains(&due_time) {
            let lag = now.instant - due_time;
            lags.generator_lag_ms.record(lag);
            lags.raise_lag((due_time - context.origin).as_secs() as usize, round_up_to_ms(lag));
            max_recent_lag = max_recent_lag.max(lag);
        }
        if share.clients.is_some() && now.instant >= next_status {
            next_status = now.instant + STATUS_INTERVAL;
            let lag_ms = round_up_to_ms(std::mem::take(&mut max_recent_lag));
            write_message(&mut io::stdout(), &Status::Progress { progress: generator.get_progress(), lag_ms })?;
            // A long run would otherwise keep its whole record in memory.
            network.save_record(generator.take_record());
        }
    }
    let mut record = generator.finish(get_now());
    (0..network.sockets.len()).for_each(|id| network.close(id));
    let role = match (share.clients, share.distributor) {
        (Some(_), _) => "generator",
        (None, Some(_)) => "distributor",
        (None, None) => "publisher",
    };
    record.add_counters(role, &network.counters);
    if share.clients.is_some() {
        record.merge(lags);
    }
    network.save_record(record);
    network.error.map_or(Ok(()), Err)
}
