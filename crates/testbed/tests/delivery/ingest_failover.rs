//! The publisher's move to its standby relay, on an uplink of 5 Mbit/s with a round trip of 30 ms.

use blindrelay_client::LinkProfile;
use blindrelay_e2ee::Frame;
use blindrelay_proto::Track;
use rayon::prelude::*;

use crate::network::{Fault, Network};

const FRAME_INTERVAL_MS: u64 = 20;
const KEYFRAME_INTERVAL_MS: u64 = 2000;
/// A keyframe's time, by which the links have measured their loss and rate.
const FAULT_TIME_MS: u64 = 10_000;

struct Broadcast {
    network: Network,
    /// The length of a delta frame. A keyframe is 15 times as long.
    frame_length: usize,
    time_ms: u64,
    sealed_count: u64,
}

impl Broadcast {
    /// Returns a broadcast that has run until `FAULT_TIME_MS`.
    fn start(loss_percent: f64, frame_length: usize, seed: u64) -> Self {
        let uplink = LinkProfile { bandwidth_kbps: 5000.0, loss_percent, rtt_ms: 30.0, ..LinkProfile::default() };
        let mut broadcast = Self { network: Network::new(3, uplink, seed), frame_length, time_ms: 0, sealed_count: 0 };
        (0..FAULT_TIME_MS).for_each(|_| broadcast.run_step(None));
        broadcast
    }

    fn run_step(&mut self, fault: Option<Fault>) {
        if self.time_ms.is_multiple_of(FRAME_INTERVAL_MS) {
            let is_keyframe = self.time_ms.is_multiple_of(KEYFRAME_INTERVAL_MS);
            let payload = vec![0; self.frame_length * if is_keyframe { 15 } else { 1 }].into();
            let frame = Frame { track: Track::Video, is_keyframe, payload };
            let result = self.network.publisher.node_mut().send_frame(self.network.now, frame);
            self.sealed_count += u64::from(result.is_ok());
        }
        self.time_ms += 1;
        self.network.run_step(fault);
    }
}

/// Returns the sorted times from the ingest relay's death until another relay has the frames of the next 100 ms.
fn measure_failovers_ms(frame_length: usize) -> Vec<u64> {
    let measure = |seed| {
        let mut broadcast = Broadcast::start(5.0, frame_length, seed);
        let fault = Fault::RelayPartition(broadcast.network.publisher.node().get_relay().unwrap());
        let expected_count = broadcast.sealed_count + 100 / FRAME_INTERVAL_MS;
        while broadcast.network.count_arrived_frames() < expected_count && broadcast.time_ms < FAULT_TIME_MS + 3000 {
            broadcast.run_step(Some(fault));
        }
        broadcast.time_ms - FAULT_TIME_MS
    };
    let mut durations_ms: Vec<_> = (0..100).into_par_iter().map(measure).collect();
    durations_ms.sort_unstable();
    println!("durations_ms = {durations_ms:?}");
    durations_ms
}

#[test]
fn standby_that_has_lost_its_parent_gets_the_stream_after_fewer_pings_and_without_a_round_trip() {
    assert!(measure_failovers_ms(100)[50] <= 215);
}

#[test]
fn new_ingest_relay_gets_the_backlog_at_the_rate_of_the_uplink() {
    assert!(measure_failovers_ms(2400)[50] <= 335);
}

/// The standby reports a silent parent in each period, as a hostile one could.
#[test]
fn false_reports_of_a_silent_parent_move_the_publisher_at_most_once_in_30_s() {
    let has_repeated_move = |seed: &u64| {
        let mut broadcast = Broadcast::start(10.0, 100, *seed);
        let ingest_address = broadcast.network.publisher.node().get_relay();
        let (mut move_times_ms, mut has_moved) = (Vec::new(), false);
        for time_ms in 0..40_000 {
            broadcast.run_step((time_ms % 250 < 170).then_some(Fault::BackboneOutage));
            let had_moved = has_moved;
            has_moved = broadcast.network.publisher.node().get_relay() != ingest_address;
            move_times_ms.extend((has_moved && !had_moved).then_some(time_ms));
        }
        move_times_ms.windows(2).any(|times_ms| times_ms[1] - times_ms[0] < 30_000)
    };
    // The loss alone causes a move about once in 1,000 s.
    let seeds: Vec<_> = (0..21).into_par_iter().filter(has_repeated_move).collect();
    assert!(seeds.len() <= 2, "seeds = {seeds:?}");
}
