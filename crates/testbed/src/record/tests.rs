use std::ops::Range;
use std::time::Duration;

use blindrelay_e2ee::{Frame, Position, ReceivedFrame};
use blindrelay_proto::bundle::{FrameHeader, SealedFrame};
use blindrelay_proto::{Bundle, Incarnation, Track, VerifyingKey};
use blindrelay_session::FailoverReason;
use blindrelay_sframe::Header;
use blindrelay_transport::{Flow, Tap};

use super::*;
use crate::report::{Report, Status};
use crate::scenario::Scenario;

const GRID: CaptureGrid =
    CaptureGrid { phase_us: 0, has_audio: true, has_video: true, mean_audio_length: 100, mean_video_length: 100 };
const INFO: ReceiverInfo =
    ReceiverInfo { member: Member::Viewer(0), role: ReceiverRole::Viewer { stream: 0 }, link: 0, grid: GRID };
const DELAY: Duration = Duration::from_millis(50);

fn get_time(time_ms: u64) -> RunTime {
    RunTime::from_micros(time_ms * 1000)
}

/// One viewer of a 23 s run in which relay 0 is dead from 10 s to 11 s.
struct Fixture {
    scenario: Scenario,
    recorder: Recorder,
    viewer: ReceiverRecorder,
    tap: Box<dyn Tap>,
    /// The incarnation number of the bundles that arrive.
    incarnation: u64,
    /// Whether video frames arrive.
    has_video: bool,
}

impl Fixture {
    fn new() -> Self {
        Self::with_action("action = 'kill'")
    }

    fn with_action(action: &str) -> Self {
        Self::with_event(&format!("{action}, target = 'relay:random'"))
    }

    fn with_event(keys: &str) -> Self {
        let text = format!(
            "name = '<t>'\nduration_s = 23\ncluster = {{ relay_count = 2, roster_count = 1 }}\n\
             media.m = {{ audio_kbps = 32 }}\nbroadcast = [{{ name = 'b', media = 'm', viewer_count = 0 }}]\n\
             event = [{{ at_s = 10, {keys}, duration_s = 1 }}]"
        );
        let scenario = Scenario::parse(&text).unwrap();
        let mut recorder = Recorder::new(Arc::new(Schedule::new(&scenario)));
        let (time, end_time) = (get_time(10_000), Some(get_time(11_000)));
        let (relays, ingest_streams, description) = (vec![0], Vec::new(), String::new());
        recorder.record.faults.push(FaultRecord {
            event_index: 0,
            time,
            end_time,
            relays,
            ingest_streams,
            description,
        });
        let mut viewer = ReceiverRecorder::new(INFO, RunTime::ZERO);
        viewer.record_relay(&mut recorder, RunTime::ZERO, 0);
        Self { scenario, recorder, tap: viewer.create_tap(), viewer, incarnation: 1, has_video: true }
    }

    /// Finishes the viewer, and replaces it with one that joins at `start_ms`.
    fn start_next_viewer(&mut self, start_ms: u64) {
        let viewer = std::mem::replace(&mut self.viewer, ReceiverRecorder::new(INFO, get_time(start_ms)));
        viewer.finish(&mut self.recorder, get_time(23_000));
        self.tap = self.viewer.create_tap();
    }

    /// Returns the frames that are captured in `range_ms`, in order. A keyframe comes every 2 s.
    fn list_frames(range_ms: Range<u64>) -> Vec<(ReceivedFrame, Stamp)> {
        let mut frames: Vec<_> = [Track::Audio, Track::Video]
            .into_iter()
            .flat_map(|track| (0..1200).map(move |index| (GRID.get_capture_time(track, index), track, index)))
            .collect();
        frames.sort();
        let create_frame = |(sequence, (send_time, track, index)): (u32, (RunTime, Track, u32))| {
            let frame =
                Frame { track, is_keyframe: track == Track::Video && index % 60 == 0, payload: vec![0; 100].into() };
            let incarnation = Incarnation { number: 1, signing_key: VerifyingKey([0; 32]) };
            let position = Position::new(incarnation, sequence.into());
            let received = ReceivedFrame {
                is_reliable: false,
                rendition: u8::from(frame.track == Track::Video),
                frame,
                description: Default::default(),
                position,
                timestamp_ms: send_time.as_micros() / 1000,
                expiry: blindrelay_proto::Instant::MAX,
            };
            (received, Stamp { index, instance: 0, sequence, send_time, rendition: 0 })
        };
        (0..).zip(frames).map(create_frame).filter(|(frame, _)| range_ms.contains(&frame.timestamp_ms)).collect()
    }

    fn deliver_frames(&mut self, range_ms: Range<u64>, is_accepted: bool) {
        self.deliver_delayed_frames(range_ms, is_accepted, DELAY);
    }

    fn deliver_delayed_frames(&mut self, range_ms: Range<u64>, is_accepted: bool, delay: Duration) {
        for (received, stamp) in Self::list_frames(range_ms) {
            if received.frame.track == Track::Video && !self.has_video {
                continue;
            }
            let mut ciphertext = Vec::new();
            Header { key_id: 0, counter: received.position.counter }.encode(&mut ciphertext);
            let Frame { track, is_keyframe, .. } = received.frame;
            let entry = SealedFrame {
                header: FrameHeader::new(track, is_keyframe, received.timestamp_ms),
                ciphertext: &ciphertext,
            };
            let bundle =
                Bundle { incarnation: self.incarnation, sequence: 1, frames: vec![entry], ..Bundle::default() }
                    .encode();
            let now = stamp.send_time + delay;
            // Every frame arrives twice, and must count once.
            (0..2).for_each(|_| self.tap.observe(now, Flow::Media, &bundle));
            self.viewer.record_arrivals(now);
            self.viewer.record_wire_bytes(&self.recorder, now, 150);
            if is_accepted {
                self.viewer.record_frame(&mut self.recorder, now, &received, Payload::Genuine(stamp));
            }
        }
    }

    /// Reports the run through the serialized form of its record.
    fn finish(mut self) -> Report {
        let mut stream = Vec::new();
        self.recorder.take_record().append_to(&mut stream).unwrap();
        self.viewer.finish(&mut self.recorder, get_time(23_000));
        self.recorder.take_record().append_to(&mut stream).unwrap();
        stream.extend_from_within(..12);
        Report::new(&self.scenario, &Record::read_from(&stream[..]).unwrap())
    }
}

#[test]
fn delivery_follows_the_definitions() {
    let mut fixture = Fixture::new();
    fixture.deliver_frames(1950..10_000, true);
    fixture.viewer.record_relay(&mut fixture.recorder, get_time(10_400), 1);
    fixture.deliver_frames(10_500..15_000, true);
    fixture.deliver_frames(15_000..15_100, false);
    fixture.deliver_frames(15_100..17_500, true);
    fixture.viewer.record_relay(&mut fixture.recorder, get_time(17_550), 0);
    fixture.viewer.close(&mut fixture.recorder, get_time(19_000));
    let report = fixture.finish();
    let viewers = &report.viewers.total;
    let (all, steady) = (&viewers.deliveries.all, &viewers.deliveries.steady);

    // The first frame is captured at 1.96 s and accepted at 2.01 s. Frames are due from then until 18 s.
    assert_eq!(all.frame_count, 16 * 80 - 2);
    assert_eq!(all.delivered_percent, Some(100.0 * (1278.0 - 40.0 - 8.0 - 40.0) / 1278.0));
    assert_eq!(all.decoded_percent, Some(100.0 * 1190.0 / 1198.0));
    // Video is frozen from 10 to 12 s, from 15 to 16 s and from 17.5 to 18 s.
    assert_eq!(all.frozen_percent, Some(100.0 * 105.0 / 479.0));
    assert_eq!((all.delay_ms.count, all.delay_ms.max), (1190, Some(50)));
    // Steady are 3 to 10 s and 14 to 18 s.
    assert_eq!((steady.frame_count, steady.delivered_percent), (880, Some(100.0 * 832.0 / 880.0)));
    assert!((steady.worst_percentile_delivered_percent.unwrap() - 94.545).abs() < 0.01);
    assert_eq!(viewers.join_ms.max, Some(2050));
    assert_eq!((viewers.resume_ms.max, viewers.video_resume_ms.max), (Some(550), Some(2050)));
    assert_eq!(report.viewers.false_failover_count, 1);
    assert_eq!(viewers.wire_ratio, Some(150.0 * 1203.0 / (100.0 * (1195.0 + 88.0))));
    let second = &report.viewers.timeline[10];
    assert_eq!((second.viewer_count, second.playing_count, second.delivery.delivered_percent), (1, 1, Some(50.0)));
    assert_eq!(report.viewers.timeline[19].viewer_count, 0);
}

#[test]
fn frames_that_a_replaying_relay_reorders_count_as_undecoded() {
    let mut fixture = Fixture::with_action("action = 'tamper', mode = 'replay', percent = 50, replace = true");
    fixture.deliver_frames(500..9600, true);
    fixture.deliver_frames(10_000..10_100, true);
    fixture.deliver_delayed_frames(9600..9950, false, Duration::from_millis(600));
    fixture.deliver_frames(10_550..23_000, true);
    let report = fixture.finish();
    assert_eq!(report.promises[4].status, Status::Violated, "{report}");
}

#[test]
fn first_frames_of_an_incarnation_count_as_undecoded_only_within_the_freshness_window() {
    for (delay_ms, is_counted) in [(9900, true), (10_100, false)] {
        let mut fixture = Fixture::new();
        fixture.deliver_frames(500..3000, true);
        fixture.incarnation = 2;
        fixture.deliver_delayed_frames(3000..4000, false, Duration::from_millis(delay_ms));
        fixture.deliver_frames(15_000..23_000, true);
        let decoded_percent = fixture.finish().viewers.total.deliveries.all.decoded_percent.unwrap();
        assert_eq!(decoded_percent < 100.0, is_counted, "delay_ms = {delay_ms}, decoded_percent = {decoded_percent}");
    }
}

#[test]
fn attempts_that_never_finish_last_until_the_end() {
    assert_eq!(Fixture::new().finish().viewers.total.join_ms.max, Some(23_000));
    let mut fixture = Fixture::new();
    fixture.deliver_frames(0..10_050, true);
    let report = fixture.finish();
    assert_eq!(report.viewers.total.resume_ms.max, Some(13_000));
    assert!(report.list_failures().iter().any(|failure| failure.starts_with("P5")));
}

#[test]
fn a_period_without_a_frame_is_judged_without_its_exempt_part() {
    for (exempt_end_ms, expected_status) in
        [(15_010, Status::Violated), (15_900, Status::Violated), (16_100, Status::Held)]
    {
        let mut fixture = Fixture::new();
        fixture
            .viewer
            .set_exemptions(Arc::new(create_exemptions(ExemptionReason::ClientPaused, 15_000..exempt_end_ms)));
        fixture.deliver_frames(0..14_000, true);
        fixture.deliver_frames(18_000..23_000, true);
        let report = fixture.finish();
        assert_eq!(report.promises[4].status, expected_status, "{report}");
    }
}

fn create_exemptions(reason: ExemptionReason, range_ms: Range<u64>) -> ClientExemptions {
    let exemption = Exemption { start: get_time(range_ms.start), end: get_time(range_ms.end), reason };
    ClientExemptions { exemptions: vec![exemption], ..Default::default() }
}

/// The relay fails at 10 s. Pictures that precede the next keyframe, at an even second, cannot be decoded.
#[test]
fn audio_does_not_end_a_wait_for_video() {
    for (audio_only_ms, exempt_ms, expected_status) in [
        (10_000..12_000, 0..0, Status::Held),
        (10_000..12_100, 0..0, Status::Violated),
        (10_000..23_000, 0..0, Status::Violated),
        (4000..8000, 0..0, Status::Violated),
        (4000..8000, 4000..6000, Status::Held),
    ] {
        let mut fixture = Fixture::new();
        fixture.viewer.set_exemptions(Arc::new(create_exemptions(ExemptionReason::NoVideoPath, exempt_ms)));
        fixture.deliver_frames(0..audio_only_ms.start, true);
        fixture.has_video = false;
        fixture.deliver_frames(audio_only_ms.clone(), true);
        fixture.has_video = true;
        fixture.deliver_frames(audio_only_ms.end..23_000, true);
        let report = fixture.finish();
        assert_eq!(report.promises[4].status, expected_status, "{audio_only_ms:?}\n{report}");
    }
}

#[test]
fn a_lack_of_room_for_repair_exempts_no_video_that_stops_at_or_soon_after_a_relay_fault() {
    for (start_ms, expected_status) in [(9000, Status::Violated), (12_100, Status::Violated), (14_000, Status::Held)] {
        let mut fixture = Fixture::new();
        fixture.viewer.set_exemptions(Arc::new(create_exemptions(ExemptionReason::NoRoomForRepair, 0..23_000)));
        fixture.deliver_frames(0..start_ms, true);
        fixture.has_video = false;
        fixture.deliver_frames(start_ms..23_000, true);
        assert_eq!(fixture.finish().promises[4].status, expected_status, "start_ms = {start_ms}");
    }
}

#[test]
fn video_that_stops_for_over_3_s_behind_a_rate_limit_is_a_miss_of_its_own_kind() {
    for (end_ms, limit_end_ms, expected_status, is_rate_limited) in [
        (6000, 23_000, Status::Held, false),
        (8000, 23_000, Status::Violated, true),
        (8000, 4500, Status::Violated, false),
    ] {
        let mut fixture = Fixture::new();
        let rate_limited_periods = Vec::from([get_time(0)..get_time(limit_end_ms)]);
        fixture.viewer.set_exemptions(Arc::new(ClientExemptions { rate_limited_periods, ..Default::default() }));
        for (range_ms, has_video) in [(0..4000, true), (4000..end_ms, false), (end_ms..23_000, true)] {
            fixture.has_video = has_video;
            fixture.deliver_frames(range_ms, true);
        }
        let mut report = fixture.finish();
        assert_eq!(report.promises[4].status, expected_status, "{report}");
        assert_eq!(report.take_rate_limited_miss().is_some(), is_rate_limited, "{report}");
    }
}

/// Returns the verdict on a viewer at relay 0 that has no frame from 14 to 18 s.
fn evaluate_gap(exemptions: ClientExemptions) -> Status {
    let mut fixture = Fixture::new();
    fixture.viewer.set_exemptions(Arc::new(exemptions));
    fixture.deliver_frames(0..14_000, true);
    fixture.deliver_frames(18_000..23_000, true);
    fixture.finish().promises[4].status
}

#[test]
fn a_path_without_room_for_video_exempts_no_audio() {
    assert_eq!(evaluate_gap(create_exemptions(ExemptionReason::NoVideoPath, 0..23_000)), Status::Violated);
}

#[test]
fn full_relays_exempt_only_a_viewer_whose_relay_has_failed() {
    for (failed_relay, expected_status) in [(0, Status::Held), (1, Status::Violated)] {
        let relay_outages = vec![(failed_relay, get_time(14_000)..get_time(18_000))];
        let exemptions = create_exemptions(ExemptionReason::RelaysFull, 14_000..18_000);
        assert_eq!(evaluate_gap(ClientExemptions { relay_outages, ..exemptions }), expected_status);
    }
}

#[test]
fn a_drain_exempts_no_more_than_the_downtime_of_its_relay() {
    for (downtime_ms, expected_status) in [(1100, Status::Held), (900, Status::Violated)] {
        let exemptions = ClientExemptions {
            drain_exemptions: create_exemptions(ExemptionReason::NoPath, 10_000..21_000).exemptions,
            drains: vec![(get_time(10_000)..get_time(21_000), Duration::from_millis(downtime_ms))],
            ..Default::default()
        };
        assert_eq!(evaluate_gap(exemptions), expected_status);
    }
}

/// The publisher restarts at 11 s, and the scenario allows its handshakes 2 s.
#[test]
fn a_readmission_is_exempt_only_for_the_time_that_the_scenario_implies() {
    for (resume_ms, joiner_ms, expected_status) in [
        (14_000, 11_500..14_000, Status::Held),
        (18_000, 11_500..14_000, Status::Violated),
        (14_000, 12_000..16_000, Status::Violated),
    ] {
        let mut fixture = Fixture::with_event("action = 'kill', target = 'publisher:b'");
        let mut exemptions = create_exemptions(ExemptionReason::SenderStopped, 10_000..11_000);
        exemptions.exemptions.extend(create_exemptions(ExemptionReason::Readmission, 11_000..13_000).exemptions);
        let exemptions = Arc::new(exemptions);
        fixture.viewer.set_exemptions(exemptions.clone());
        fixture.deliver_frames(0..10_000, true);
        fixture.deliver_frames(resume_ms..23_000, true);
        fixture.start_next_viewer(joiner_ms.start);
        fixture.viewer.set_exemptions(exemptions);
        fixture.deliver_frames(joiner_ms.end..23_000, true);
        let report = fixture.finish();
        assert_eq!(report.promises[4].status, expected_status, "{report}");
    }
}

#[test]
fn other_viewers_do_not_hide_one_below_99_percent() {
    let mut fixture = Fixture::new();
    for _ in 0..9 {
        fixture.deliver_frames(0..23_000, true);
        fixture.start_next_viewer(0);
    }
    fixture.deliver_frames(0..15_000, true);
    fixture.deliver_frames(15_000..16_000, false);
    fixture.deliver_frames(16_000..23_000, true);
    let report = fixture.finish();
    assert!(report.viewers.total.deliveries.all.decoded_percent > Some(99.0), "{report}");
    assert_eq!(report.promises[4].status, Status::Violated, "{report}");
}

#[test]
fn a_client_that_ends_without_cause_violates_p5() {
    for (is_closed, expected_status) in [(false, Status::Violated), (true, Status::Held)] {
        let mut fixture = Fixture::new();
        fixture.deliver_frames(0..15_000, true);
        if is_closed {
            fixture.viewer.close(&mut fixture.recorder, get_time(15_100));
        }
        assert_eq!(fixture.finish().promises[4].status, expected_status);
    }
}

#[test]
fn an_exemption_leaves_out_the_undecoded_frames_of_its_period_and_no_others() {
    for (start_ms, expected_status) in [(15_000, Status::Held), (16_000, Status::Violated)] {
        let mut fixture = Fixture::new();
        let exemption = Exemption { start: get_time(15_000), end: get_time(16_000), reason: ExemptionReason::NoPath };
        fixture.viewer.set_exemptions(Arc::new(ClientExemptions { exemptions: vec![exemption], ..Default::default() }));
        fixture.deliver_frames(0..start_ms, true);
        fixture.deliver_frames(start_ms..start_ms + 1000, false);
        fixture.deliver_frames(start_ms + 1000..23_000, true);
        assert_eq!(fixture.finish().promises[4].status, expected_status);
    }
}

#[test]
fn a_gap_event_is_false_only_if_no_frame_is_missing() {
    for (next_ms, expected_count) in [(5000, 1), (5100, 0)] {
        let mut fixture = Fixture::new();
        fixture.deliver_frames(0..5000, true);
        fixture.viewer.record_gap_event();
        fixture.deliver_frames(next_ms..23_000, true);
        assert_eq!(fixture.finish().viewers.total.false_gap_count, expected_count);
    }
}

#[test]
fn a_move_is_planned_only_if_the_viewer_says_so_and_no_frame_is_missing() {
    for (reason, next_ms, expected_counts) in [
        (FailoverReason::Preference, 5000, (1, 0)),
        (FailoverReason::Stall, 5000, (0, 1)),
        (FailoverReason::Preference, 5100, (0, 1)),
    ] {
        let mut fixture = Fixture::new();
        fixture.deliver_frames(0..5000, true);
        fixture.viewer.record_failover(reason);
        fixture.viewer.record_relay(&mut fixture.recorder, get_time(5040), 1);
        fixture.deliver_frames(next_ms..23_000, true);
        let viewers = fixture.finish().viewers;
        assert_eq!((viewers.planned_move_count, viewers.false_failover_count), expected_counts);
    }
}

#[test]
fn each_wrong_acceptance_is_counted_under_its_name() {
    let frames = Fixture::list_frames(1000..1100);
    let accept = |index: usize| (index, 1200, Payload::Genuine(frames[index].1));
    let cases = [
        ("duplicate_accepted", accept(0)),
        ("out_of_order", accept(1)),
        ("stale_accepted", (3, 11_200, Payload::Genuine(frames[3].1))),
        ("wrong_payload", (3, 1200, Payload::Corrupt)),
        ("forged_accepted", (3, 1200, Payload::Foreign)),
    ];
    for (expected_name, wrong_acceptance) in cases {
        let mut fixture = Fixture::new();
        for (index, time_ms, payload) in [accept(0), accept(2), wrong_acceptance] {
            fixture.viewer.record_frame(&mut fixture.recorder, get_time(time_ms), &frames[index].0, payload);
        }
        let report = fixture.finish();
        let violations: Vec<_> = report.violations.into_iter().filter(|(_, count)| *count > 0).collect();
        assert_eq!(violations, [(expected_name, 1)]);
        assert_eq!(report.checks[expected_name], 3);
        assert_eq!(report.viewers.total.deliveries.all.decoded_percent, None, "no arrival was observed");
        assert!(!report.is_passed);
    }
}

#[test]
fn a_run_fails_if_the_leak_search_finds_nothing_in_a_client() {
    let get_failures = |control_key_count| {
        let mut fixture = Fixture::new();
        fixture.deliver_frames(0..23_000, true);
        let searched_bytes = [("traffic".to_owned(), 1)].into();
        fixture.recorder.record.leak_search =
            LeakSearch { searched_bytes, key_count: 1, control_marker_count: 1, control_key_count };
        fixture.finish().list_failures()
    };
    assert_eq!(get_failures(1), [""; 0]);
    assert!(get_failures(0)[0].starts_with("P1"));
}

#[test]
fn the_page_escapes_text_from_the_scenario() {
    let mut fixture = Fixture::new();
    fixture.deliver_frames(0..5000, true);
    let mut report = fixture.finish();
    report.events[0].description = "<t>".to_owned();
    report.errors.push("<t>".to_owned());
    let page = report.render_html();
    assert!(page.contains("<h1>&lt;t&gt;") && page.contains("<svg") && !page.contains("<t>"));
}
