//! Measures a publisher's admissions and key distribution with real handshakes, on virtual time and without a network.
//!
//! Usage: `key_scale [VIEWER_COUNT [CHANGES_PER_SECOND]]`. Each change is one join and one removal.

#[path = "../tests/protocol/organization.rs"]
mod organization;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use blindrelay_e2ee::{BroadcastReceiver, BroadcastSender, Frame, HandshakeJob, HandshakeResult, StreamOrigin};
use blindrelay_proto::distribution::Clearance;
use blindrelay_proto::{Entropy, Now, Route, Serial, Track};

use crate::organization::{Organization, get_now, get_subscriber_id};

const STEP_MS: u64 = 20;
const CHURN_DURATION_MS: u64 = 20_000;
/// Modelled: the roster is probed at this interval, and a reply takes `ROUND_TRIP_MS`.
const PROBE_INTERVAL_MS: u64 = 100;
/// Modelled: an update is stored one round trip after its last byte left a 100 Mbit/s uplink.
const ROUND_TRIP_MS: u64 = 20;
const UPLINK_BYTES_PER_MS: u64 = 12_500;
const THREAD_COUNT: usize = 12;

fn map_in_parallel<T: Send, U: Send>(items: Vec<T>, function: impl Fn(T) -> U + Sync) -> Vec<U> {
    let chunk_length = items.len().div_ceil(THREAD_COUNT);
    let mut items = items.into_iter();
    std::thread::scope(|scope| {
        let threads = [(); THREAD_COUNT].map(|()| {
            let chunk: Vec<_> = items.by_ref().take(chunk_length).collect();
            scope.spawn(|| chunk.into_iter().map(&function).collect::<Vec<_>>())
        });
        threads.into_iter().flat_map(|thread| thread.join().expect("no worker panics")).collect()
    })
}

struct Benchmark {
    organization: Organization,
    sender: BroadcastSender,
    time_ms: u64,
    /// The time spent in the sender's methods, which is the sealing thread's load.
    sender_time: Duration,
    longest_advance: Duration,
    /// When each update will be stored, and its generation.
    unstored_updates: VecDeque<(u64, u64)>,
    slice_lengths: Vec<usize>,
    paused_frame_count: u64,
}

impl Benchmark {
    fn call_sender<T>(&mut self, operation: impl FnOnce(&mut BroadcastSender, Now) -> T) -> T {
        let start = Instant::now();
        let result = operation(&mut self.sender, get_now(self.time_ms));
        self.sender_time += start.elapsed();
        result
    }

    /// Runs the whole handshake for each of `subscribers`. `run_jobs` decides on which threads the jobs run.
    fn admit(&mut self, subscribers: Range<u64>, run_jobs: fn(Vec<HandshakeJob>) -> Vec<HandshakeResult>) {
        let (now, header) = (get_now(self.time_ms), self.organization.publisher.sign(self.sender.header()));
        let mut receivers = map_in_parallel(subscribers.collect(), |subscriber| {
            let mut receiver = self.organization.create_receiver(now, subscriber, &mut Entropy::from_system());
            receiver.handle_announcement(now, &header).expect("the header is valid");
            receiver
        });
        self.forward_signals(&mut receivers);
        let trust = self.organization.trust.clone();
        let results = run_jobs(
            self.call_sender(|sender, _| std::iter::from_fn(|| sender.distributor.poll_job(&trust)).collect()),
        );
        self.call_sender(|sender, _| {
            results.into_iter().for_each(|result| sender.distributor.handle_job_result(result))
        });
        let mut replies = Vec::new();
        loop {
            self.call_sender(|sender, now| {
                replies.extend(
                    std::iter::from_fn(|| sender.poll_reply(now, |_| Clearance::Exclusive)).map(|(_, reply)| reply),
                )
            });
            if replies.len() == receivers.len() {
                break;
            }
            self.step();
        }
        let now = get_now(self.time_ms);
        let mut receivers = map_in_parallel(receivers.into_iter().zip(replies).collect(), |(mut receiver, reply)| {
            receiver.handle_signal(now, &reply);
            assert!(receiver.key_cursor().is_some(), "every viewer is admitted");
            receiver
        });
        self.forward_signals(&mut receivers);
        while self.sender.distributor.poll_signal().is_some() {}
    }

    fn forward_signals(&mut self, receivers: &mut [BroadcastReceiver]) {
        let signals: Vec<_> = receivers.iter_mut().filter_map(BroadcastReceiver::poll_signal).collect();
        self.call_sender(|sender, now| {
            signals.iter().for_each(|signal| sender.distributor.handle_signal(now, Route(vec![0; 3]), signal))
        });
    }

    fn step(&mut self) {
        self.time_ms += STEP_MS;
        let (time_ms, previous_time) = (self.time_ms, self.sender_time);
        if time_ms.is_multiple_of(PROBE_INTERVAL_MS) {
            self.call_sender(|sender, now| sender.handle_view_time(now, get_now(time_ms - ROUND_TRIP_MS).instant));
        }
        self.call_sender(BroadcastSender::advance);
        let advance_time = self.sender_time - previous_time;
        self.longest_advance = self.longest_advance.max(advance_time);
        while let Some(update) = self.sender.distributor.poll_key_update() {
            let delay_ms = advance_time.as_millis() as u64 + update.bytes().len() as u64 / UPLINK_BYTES_PER_MS;
            self.unstored_updates.push_back((time_ms + delay_ms + ROUND_TRIP_MS, update.generation()));
            let leaf_count = self.sender.get_stats().session_count as u32;
            self.slice_lengths.extend((0..leaf_count).step_by(997).map(|leaf| update.slice(leaf).len()));
        }
        while let Some((_, generation)) = self.unstored_updates.pop_front_if(|(stored_ms, _)| *stored_ms <= time_ms) {
            self.call_sender(|sender, now| sender.handle_update_stored(now, generation));
        }
        let frame = Frame { track: Track::Data, is_keyframe: false, payload: vec![0; 3000].into() };
        self.paused_frame_count += u64::from(self.call_sender(|sender, now| sender.seal_frame(now, &frame)).is_err());
        self.call_sender(BroadcastSender::finish_bundle);
    }

    /// Replaces `change_rate` random members each second, and prints the publisher's costs.
    fn measure_churn(&mut self, viewer_count: u64, change_rate: u64) {
        let (mut members, mut entropy): (Vec<_>, _) = ((0..viewer_count).collect(), Entropy::from_system());
        let (start_ms, start_bytes) = (self.time_ms, self.sender.get_stats().key_update_bytes);
        (self.sender_time, self.longest_advance, self.slice_lengths, self.paused_frame_count) = Default::default();
        let (mut next_subscriber, mut pending_removals, mut lockouts_ms) = (viewer_count, VecDeque::new(), Vec::new());
        while self.time_ms < start_ms + CHURN_DURATION_MS {
            let due_subscriber = viewer_count + (self.time_ms - start_ms) * change_rate / 1000;
            if self.time_ms.is_multiple_of(PROBE_INTERVAL_MS) {
                let joiners = std::mem::replace(&mut next_subscriber, due_subscriber)..due_subscriber;
                let revocations: Vec<_> = (joiners.clone())
                    .map(|_| members.swap_remove(entropy.generate_u64() as usize % members.len()))
                    .map(|subscriber| (get_subscriber_id(subscriber), Serial(1)))
                    .collect();
                self.call_sender(|sender, now| sender.distributor.handle_revocations(now, &revocations));
                while self.sender.distributor.poll_signal().is_some() {}
                // The earliest removal that this reply reports was confirmed just after the previous probe.
                let removal_ms = self.time_ms - PROBE_INTERVAL_MS - ROUND_TRIP_MS / 2;
                pending_removals.push_back((removal_ms, self.sender.get_stats().generation));
                members.extend(joiners.clone());
                self.admit(joiners, |jobs| map_in_parallel(jobs, HandshakeJob::run));
            }
            self.step();
            let active_generation = self.sender.get_stats().active_generation;
            while let Some((removal_ms, _)) = pending_removals.pop_front_if(|removal| removal.1 < active_generation) {
                lockouts_ms.push(self.time_ms - removal_ms);
            }
        }
        lockouts_ms.sort_unstable();
        let (duration_ms, stats) = (self.time_ms - start_ms, self.sender.get_stats());
        println!("simulated: {} viewers, {change_rate} joins and removals/s, {duration_ms} ms", stats.session_count);
        println!("  sealing thread: {:.3} cores", self.sender_time.as_secs_f64() * 1000.0 / duration_ms as f64);
        println!("  longest generation: {:.1?}", self.longest_advance);
        println!("  key traffic: {} kbit/s", (stats.key_update_bytes - start_bytes) * 8 / duration_ms);
        println!("  mean slice: {} B", self.slice_lengths.iter().sum::<usize>() / self.slice_lengths.len());
        println!(
            "  lockout: median {} ms, max {} ms",
            lockouts_ms[lockouts_ms.len() / 2],
            lockouts_ms[lockouts_ms.len() - 1]
        );
        println!("  paused frames: {}", self.paused_frame_count);
    }
}

fn print_peak_memory() {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("unknown");
    println!("  peak memory of the process: {}", peak.trim());
}

fn main() -> Result<(), std::num::ParseIntError> {
    let parse_argument = |index, default: u64| std::env::args().nth(index).map_or(Ok(default), |text| text.parse());
    let (viewer_count, change_rate) = (parse_argument(1, 1_000_000)?.max(10_000), parse_argument(2, 5000)?);
    let mut entropy = Entropy::from_system();
    let organization = Organization::new(&mut entropy);
    let sender = organization.create_sender(get_now(0), 1, &mut entropy);
    let (sender_time, longest_advance, unstored_updates, slice_lengths, paused_frame_count) = Default::default();
    let mut benchmark = Benchmark {
        organization,
        sender,
        time_ms: PROBE_INTERVAL_MS - STEP_MS,
        sender_time,
        longest_advance,
        unstored_updates,
        slice_lengths,
        paused_frame_count,
    };

    let revocations: Vec<_> = (0..1_000_000).map(|index| (get_subscriber_id(u64::MAX - index), Serial(1))).collect();
    benchmark.call_sender(|sender, now| sender.distributor.handle_revocations(now, &revocations));
    drop(revocations);
    benchmark.step();
    println!("start with 1000000 revocations: {:.0?}", std::mem::take(&mut benchmark.sender_time));

    const BATCH_LENGTH: u64 = 4000;
    benchmark.admit(0..BATCH_LENGTH, |jobs| {
        let start = Instant::now();
        let results = jobs.into_iter().map(HandshakeJob::run).collect();
        println!("handshake job, on one core: {:.1?}", start.elapsed() / BATCH_LENGTH as u32);
        results
    });
    println!("sealing thread, per admission: {:.1?}", benchmark.sender_time / BATCH_LENGTH as u32);

    for first in (BATCH_LENGTH..viewer_count).step_by(BATCH_LENGTH as usize) {
        (0..400 / STEP_MS).for_each(|_| benchmark.step());
        benchmark.admit(first..viewer_count.min(first + BATCH_LENGTH), |jobs| map_in_parallel(jobs, HandshakeJob::run));
    }
    (0..1000 / STEP_MS).for_each(|_| benchmark.step());
    benchmark.measure_churn(viewer_count, change_rate);
    print_peak_memory();
    Ok(())
}
