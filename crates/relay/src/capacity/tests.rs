//! A thread that a crowd of viewers waits for.

use blindrelay_proto::{Identity, Trust};
use blindrelay_transport::EndpointConfig;

use super::*;

pub fn create_config(entropy: &mut Entropy) -> RelayConfig {
    let identity = Identity::generate(entropy);
    RelayConfig {
        trust: Trust::new(identity.public().signing),
        identity,
        worker_index: 0,
        worker_count: 1,
        local_address: ([127, 0, 0, 1], 1).into(),
        max_viewer_count: 50_000,
        max_egress_rate: None,
    }
}

struct Worker {
    config: RelayConfig,
    capacity: Capacity,
    endpoint: Endpoint,
    now: Instant,
    viewer_count: usize,
    has_joins: bool,
    /// How late its batches are, provided that it has been busy for that long.
    lateness: Duration,
    suspended_count: usize,
}

impl Worker {
    /// Returns a worker with 5,000 viewers at its longest send interval.
    fn start() -> Self {
        let mut entropy = Entropy::from_seed(1);
        let mut worker = Self {
            config: create_config(&mut entropy),
            capacity: Capacity::new(Instant::ZERO, entropy.fork()),
            endpoint: Endpoint::new(EndpointConfig::default(), entropy),
            now: Instant::ZERO,
            viewer_count: 5000,
            has_joins: false,
            lateness: Duration::MAX,
            suspended_count: 0,
        };
        assert_eq!(worker.run_turns(10_000, 860), 0);
        worker
    }

    /// Runs turns of 1 ms with `work_us` of work and one refusal each. Returns how many viewers it would have shed.
    fn run_turns(&mut self, turn_count: u64, work_us: u64) -> usize {
        let mut shed_count = 0;
        for _ in 0..turn_count {
            self.now += Duration::from_millis(1);
            let meter = &mut self.capacity.load_meter;
            meter.record_turn(self.now, work_us < 1000, false);
            meter.record_work(self.now, self.now + Duration::from_micros(work_us));
            meter.record_lateness(self.lateness);
            if self.has_joins {
                meter.record_join();
            }
            self.endpoint.record_utilization(self.now, meter.recent_utilization());
            self.endpoint.counters_mut().increment("handshake_refused");
            let actions = self.capacity.advance(self.now, &self.config, self.viewer_count, false, &mut self.endpoint);
            shed_count += actions.shed_count;
            self.suspended_count += actions.suspended_count;
        }
        shed_count
    }

    fn get_viewer_limit(&self) -> usize {
        self.capacity.get_viewer_limit(&self.config)
    }
}

#[test]
fn crowd_gets_only_the_measured_headroom_after_an_overload() {
    let mut worker = Worker::start();
    worker.run_turns(3000, 900);
    assert!(worker.get_viewer_limit() < 5000);
    worker.run_turns(3000, 700);
    assert!(!is_cpu_bound(&worker.endpoint));
    assert!((5500..7000).contains(&worker.get_viewer_limit()), "{}", worker.get_viewer_limit());
    worker.viewer_count = 500;
    worker.run_turns(3000, 700);
    assert!((3900..=4000).contains(&worker.get_viewer_limit()), "{}", worker.get_viewer_limit());
}

#[test]
fn joins_do_not_justify_more_joins_on_a_thread_that_is_behind() {
    let mut worker = Worker::start();
    worker.has_joins = true;
    worker.run_turns(1500, 1000);
    assert_eq!(worker.capacity.get_pressure(), Pressure::None);
    assert!(worker.get_viewer_limit() <= 5000);
}

#[test]
fn full_thread_sheds_before_it_saturates() {
    for (turn_count, work_us) in [(4000, 970), (1000, 1000)] {
        let mut worker = Worker::start();
        assert_eq!(worker.run_turns(10_000, 900), 0);
        assert!(worker.run_turns(turn_count, work_us) > 0, "work_us = {work_us}");
        assert_eq!(worker.capacity.get_pressure(), Pressure::Overloaded);
    }
}

#[test]
fn pause_of_the_process_is_no_overload() {
    let mut worker = Worker::start();
    // The pause is within a turn, so it is no idle time.
    let pause_start = worker.now;
    worker.now += Duration::from_secs(4);
    worker.capacity.load_meter.record_work(pause_start, worker.now);
    assert_eq!(worker.run_turns(600, 1000), 0);
    assert_eq!(worker.get_viewer_limit(), 50_000);
}

#[test]
fn full_thread_suspends_video_and_sheds_only_while_its_batches_are_late() {
    for (lateness_ms, expected_counts) in [(500, (0, 0)), (700, (50 + 50 + 250, 3 * 1250))] {
        let mut worker = Worker::start();
        worker.run_turns(10_000, 900);
        worker.lateness = Duration::from_millis(lateness_ms);
        let shed_count = worker.run_turns(2000, 1000);
        assert_eq!((shed_count, worker.suspended_count), expected_counts, "lateness_ms = {lateness_ms}");
    }
}

#[test]
fn limit_does_not_grow_while_video_is_suspended() {
    let mut worker = Worker::start();
    worker.run_turns(10_000, 900);
    worker.run_turns(1000, 1000);
    worker.run_turns(1500, 600);
    assert_eq!(worker.get_viewer_limit(), 5000);
    worker.run_turns(1000, 600);
    assert!(worker.get_viewer_limit() > 5000);
}

#[test]
fn repeated_pauses_do_not_hide_saturation() {
    let mut worker = Worker::start();
    for _ in 0..8 {
        let pause_start = worker.now;
        worker.now += Duration::from_millis(300);
        worker.capacity.load_meter.record_work(pause_start, worker.now);
        worker.run_turns(1000, 1000);
    }
    assert_eq!(worker.capacity.get_pressure(), Pressure::Saturated);
}

#[test]
fn sudden_idleness_is_no_series_of_pauses() {
    let mut worker = Worker::start();
    for _ in 0..10 {
        worker.now += UPDATE_INTERVAL;
        worker.run_turns(1, 100);
    }
    assert_eq!(worker.capacity.load_meter.get_utilization_percent(), 0);
}
