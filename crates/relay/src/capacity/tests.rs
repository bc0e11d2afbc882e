//! The controller against a model of a thread, and the load meter against pauses.

use blindrelay_transport::ViewerRates;

use super::*;

const AUDIO_RATE: f64 = 8000.0;
const VIDEO_RATE: f64 = 200_000.0;

/// A thread at its longest send interval. Its costs differ from the controller's weights.
struct Thread {
    controller: AdmissionController,
    limits: Limits,
    viewer_count: usize,
    /// The share of a core that the host grants.
    cpu_share: f64,
    video_count: usize,
    utilization: f64,
    shed_count: usize,
}

impl Thread {
    fn new(viewer_count: usize) -> Self {
        let (controller, limits) = (AdmissionController::default(), Limits::NONE);
        Self { controller, limits, viewer_count, cpu_share: 1.0, video_count: 0, utilization: 0.0, shed_count: 0 }
    }

    /// A core carries the audio of 20,000 viewers, or audio and video for 4,000.
    fn run_updates(&mut self, update_count: usize) {
        for _ in 0..update_count {
            let viewer_count = self.viewer_count as f64;
            self.video_count = self
                .viewer_count
                .min((self.limits.video.map_or(f64::MAX, |limit| limit.lowest_rate) / VIDEO_RATE) as usize);
            let (base, granted_video) = (viewer_count * AUDIO_RATE, self.video_count as f64 * VIDEO_RATE);
            self.utilization = (viewer_count / 20_000.0 + self.video_count as f64 / 5000.0) / self.cpu_share;
            let (bytes, video) = (base + granted_video, viewer_count * VIDEO_RATE);
            self.limits = self.controller.update(&LoadSample {
                viewer_count: self.viewer_count,
                utilization: Some(self.utilization.min(1.0)),
                operations: OperationRates {
                    sends: viewer_count * 4.0,
                    bytes,
                    viewer_bytes: bytes,
                    ..Default::default()
                },
                send_interval: Duration::from_millis(300),
                lateness: Duration::from_secs((self.utilization > 1.1).into()),
                viewer_rates: ViewerRates {
                    base,
                    granted_video,
                    sought_video: video,
                    withholds_lowest_video: granted_video < video,
                },
                ..Default::default()
            });
            self.viewer_count -= self.limits.shed_count;
            self.shed_count += self.limits.shed_count;
        }
    }
}

#[test]
fn idle_thread_has_no_limits() {
    let mut thread = Thread::new(1000);
    thread.run_updates(20);
    assert_eq!(thread.limits, Limits::NONE);
}

#[test]
fn failover_displaces_video_and_no_viewer() {
    let mut thread = Thread::new(3400);
    thread.run_updates(40);
    assert_eq!(thread.video_count, 3400);
    thread.viewer_count *= 3;
    thread.run_updates(2);
    assert!(thread.utilization < 1.0, "{}", thread.utilization);
    thread.run_updates(20);
    assert!((0.85..0.9).contains(&thread.utilization), "{}", thread.utilization);
    assert_eq!((thread.limits.state, thread.shed_count), (AdmissionState::Open, 0));
    thread.viewer_count = 3400;
    thread.run_updates(20);
    assert_eq!(thread.video_count, 3400);
}

#[test]
fn nearly_full_thread_withholds_no_video_while_it_is_a_tenth_slower() {
    let mut thread = Thread::new(3400);
    thread.run_updates(40);
    thread.cpu_share = 0.9;
    thread.run_updates(8);
    assert_eq!(thread.video_count, 3400);
    thread.cpu_share = 0.8;
    thread.run_updates(20);
    assert!((0.85..0.9).contains(&thread.utilization), "{}", thread.utilization);
}

#[test]
fn joiners_leave_a_tenth_of_the_audio_capacity_for_failovers() {
    let mut thread = Thread::new(17_700);
    thread.run_updates(60);
    assert_eq!((thread.limits.state, thread.video_count, thread.shed_count), (AdmissionState::Reserved, 0, 0));
    assert!((16_900..17_100).contains(&thread.limits.join_limit), "{:?}", thread.limits);
    assert!((18_700..18_900).contains(&thread.limits.resume_limit), "{:?}", thread.limits);
}

#[test]
fn thread_that_loses_cpu_time_sheds_only_the_viewers_whose_audio_does_not_fit() {
    for (viewer_count, expected_counts) in [(10_000, 10_000..10_001), (17_000, 11_000..13_300)] {
        let mut thread = Thread::new(viewer_count);
        thread.run_updates(60);
        thread.cpu_share = 2.0 / 3.0;
        thread.run_updates(60);
        assert!(expected_counts.contains(&thread.viewer_count), "{} of {viewer_count} remain", thread.viewer_count);
        assert!(thread.utilization < 0.98, "{}", thread.utilization);
    }
}

#[test]
fn egress_admits_by_the_audio_alone() {
    for (base_egress_share, expected) in
        [(0.25, (AdmissionState::Open, 300, 375)), (0.8, (AdmissionState::Reserved, 94, 118))]
    {
        let sample = LoadSample { viewer_count: 100, egress_share: 0.8, base_egress_share, ..Default::default() };
        let limits = AdmissionController::default().update(&sample);
        assert_eq!((limits.state, limits.join_limit, limits.resume_limit), expected);
    }
}

/// Returns the utilization of a worker that works for half of each millisecond, and whose process is stopped for
/// `pause_ms` after every `period_ms` of running. Also returns whether it ends in a catch-up.
fn measure_utilization(period_ms: u64, pause_ms: u64, period_count: u64) -> (f64, bool) {
    let (mut meter, start) = (LoadMeter::default(), Instant::from_micros(60_000_000));
    let mut now = start;
    for turn in 0..period_ms * period_count + 1 {
        now += Duration::from_millis(1 + if turn % period_ms == period_ms - 1 { pause_ms } else { 0 });
        meter.record_turn(now, now + Duration::from_millis(1));
        meter.record_work(now, now + Duration::from_micros(500));
    }
    (meter.period.busy_duration.div_duration_f64(now - start), meter.is_catching_up(now))
}

#[test]
fn time_without_a_cpu_counts_as_busy_unless_it_is_a_single_pause() {
    for (period_ms, pause_ms, period_count, expected) in [
        (1000, 0, 4, (50, false)),
        (150, 100, 20, (70, false)),
        (1000, 1000, 1, (25, true)),
        (500, 500, 10, (70, false)),
    ] {
        let (utilization, is_catching_up) = measure_utilization(period_ms, pause_ms, period_count);
        assert_eq!(((utilization * 100.0).round() as u32, is_catching_up), expected, "pause_ms = {pause_ms}");
    }
}

#[test]
fn resumptions_are_a_crowd_only_if_they_take_a_fifth_of_a_busy_thread() {
    let mut thread = Thread::new(2200);
    thread.run_updates(40);
    let find_crowd_start = |limits: &Limits, interval_us: u64| {
        let mut detector = CrowdDetector::default();
        let start =
            (1..2000).find(|index| detector.record_resumption(Instant::from_micros(index * interval_us), limits));
        start.map(|start| (start, [2700, 2900].map(|viewer_count| detector.can_catch_up(viewer_count))))
    };
    assert!(matches!(find_crowd_start(&thread.limits, 100), Some((100..130, [true, false]))));
    assert_eq!(find_crowd_start(&thread.limits, 10_000), None);
    assert_eq!(find_crowd_start(&Limits::NONE, 100), None);
}
