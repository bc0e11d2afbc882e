//! Which frames a feed gives one viewer: at a join, across changes of layer, and on paths with a small MTU.

use std::time::Duration;

use blindrelay_net::impairment::{Direction, LinkProfile, QueueKind};
use blindrelay_proto::bundle::{FrameHeader, SealedFrame};
use blindrelay_proto::{Bundle, StreamId, Track};
use blindrelay_session::message::Start;
use blindrelay_session::{Fanout, LinkRole, RenditionRequest};
use blindrelay_transport::{Event, VideoLimit};

use crate::harness::{Pair, create_profile};

const BUNDLE_INTERVAL_MS: u64 = 40;
/// The length of a delta frame of renditions of 100, 450 and 1,200 kbit/s. A keyframe is eight times as long.
const LADDER: [usize; 3] = [450, 2000, 5300];
static PAYLOAD: [u8; 50_000] = [0; 50_000];

/// A bundle that the viewer has accepted.
#[derive(Clone, Copy, Debug)]
struct Accepted {
    sequence: u64,
    video: Option<FrameHeader>,
    delay_ms: u64,
}

struct Broadcast {
    pair: Pair,
    fanout: Fanout,
    frame_lengths: &'static [usize],
    /// The bundles between two keyframes of the lowest rendition, and of the others.
    keyframe_bundle_counts: [u64; 2],
    sequence: u64,
    last_accepted: u64,
}

impl Broadcast {
    /// Returns a broadcast that has run for `age_ms`, and whose viewer has just subscribed.
    fn join(profile: LinkProfile, seed: u64, frame_lengths: &'static [usize], keyframe_ms: u64, age_ms: u64) -> Self {
        let mut pair = Pair::connect(profile, seed);
        pair.server.set_link_config(pair.server_link, LinkRole::Viewer.get_config());
        let mut broadcast = Self {
            pair,
            fanout: Fanout::new(StreamId([0; 16])),
            frame_lengths,
            keyframe_bundle_counts: [keyframe_ms / BUNDLE_INTERVAL_MS; 2],
            sequence: 0,
            last_accepted: 0,
        };
        broadcast.play(age_ms);
        let Self { pair, fanout, .. } = &mut broadcast;
        fanout.subscribe_viewer(pair.now.instant, pair.server_link, Start::Keyframe, RenditionRequest::default());
        broadcast
    }

    fn append_bundle(&mut self, timestamp_ms: u64) {
        let keyframe_flags = self.keyframe_bundle_counts.map(|count| self.sequence.is_multiple_of(count));
        self.sequence += 1;
        let audio =
            SealedFrame { header: FrameHeader::new(Track::Audio, false, timestamp_ms), ciphertext: &PAYLOAD[..160] };
        let create_video = |(layer, length): (u8, &usize)| {
            let is_keyframe = keyframe_flags[usize::from(layer > 1)];
            SealedFrame {
                header: FrameHeader { layer, ..FrameHeader::new(Track::Video, is_keyframe, timestamp_ms) },
                ciphertext: &PAYLOAD[..if is_keyframe { length * 8 } else { *length }],
            }
        };
        let frames = [audio].into_iter().chain((1..).zip(self.frame_lengths).map(create_video)).collect();
        let bundle = Bundle { incarnation: 1, sequence: self.sequence, frames, ..Bundle::default() };
        self.fanout.append(self.pair.now.instant, bundle.encode().into(), &bundle, None);
    }

    /// Like a real viewer, it accepts only bundles that are newer than all before.
    fn play(&mut self, duration_ms: u64) -> Vec<Accepted> {
        let mut accepted = Vec::new();
        for _ in 0..duration_ms {
            let time_ms = self.pair.now.instant.as_micros() / 1000;
            if time_ms.is_multiple_of(BUNDLE_INTERVAL_MS) {
                self.append_bundle(time_ms);
            }
            self.fanout.advance(self.pair.now.instant, &mut self.pair.server);
            for event in self.pair.run_for(1) {
                let Event::Message { payload, .. } = event else { panic!("unexpected {event:?}") };
                let Bundle { sequence, frames, .. } = Bundle::decode(&payload).unwrap();
                assert!(frames.len() <= 2, "bundle {sequence} has several renditions");
                if sequence > self.last_accepted {
                    self.last_accepted = sequence;
                    let video = frames.get(1).map(|frame| frame.header);
                    accepted.push(Accepted { sequence, video, delay_ms: time_ms - frames[0].header.timestamp_ms });
                }
            }
        }
        accepted
    }
}

fn get_layer(bundle: &Accepted) -> u8 {
    bundle.video.map_or(0, |header| header.layer)
}

/// Asserts that no bundle is missing, and that video starts and switches only at keyframes.
#[track_caller]
fn assert_continuous(accepted: &[Accepted], seed: u64) {
    for pair in accepted.windows(2) {
        assert_eq!(pair[1].sequence, pair[0].sequence + 1, "seed {seed}");
        let is_decodable = pair[1].video.is_none_or(|header| header.is_keyframe || header.layer == get_layer(&pair[0]));
        assert!(is_decodable, "seed {seed}: {pair:?}");
    }
}

#[test]
fn joiner_gets_the_whole_backlog_of_a_keyframe_that_is_8_s_old() {
    let accepted = Broadcast::join(create_profile(5.0, 40.0), 1, &LADDER[2..], 9000, 8000).play(2000);
    assert_eq!(accepted[0].sequence, 1);
    assert_continuous(&accepted, 1);
    assert!(accepted.iter().all(|bundle| bundle.video.is_some()) && accepted.last().unwrap().delay_ms < 200);
}

#[test]
fn joiner_gets_the_keyframe_alone_if_its_backlog_cannot_arrive_in_2_s() {
    let profile = LinkProfile { bandwidth_kbps: 2000.0, ..create_profile(0.0, 40.0) };
    let accepted = Broadcast::join(profile, 1, &LADDER[2..], 9000, 6000).play(5000);
    assert!(accepted[0].video.is_some_and(|header| header.is_keyframe));
    let live_index = accepted.iter().position(|bundle| bundle.delay_ms < 1000).unwrap();
    assert!(live_index < 30 && accepted[live_index].video.is_none(), "{:?}", &accepted[..=live_index]);
    assert!(accepted[live_index].sequence < (6000 + 1000) / BUNDLE_INTERVAL_MS);
    assert_continuous(&accepted[live_index..], 1);
    assert_eq!(get_layer(accepted.last().unwrap()), 1);
}

#[test]
fn joiner_on_a_narrow_or_distant_link_gets_its_first_bundle_in_time() {
    let throttled = LinkProfile { bandwidth_kbps: 160.0, mean_burst_length: 2.0, ..create_profile(15.0, 120.0) };
    let policer = LinkProfile { queue: QueueKind::Policer, bucket_bytes: 20_000.0, ..create_profile(0.0, 40.0) };
    let policed = LinkProfile { bandwidth_kbps: 700.0, ..policer };
    let satellite = LinkProfile { mean_burst_length: 3.0, ..create_profile(10.0, 600.0) };
    for (profile, timeout_ms, expects_keyframe) in
        [(throttled, 1800, false), (policed, 1000, false), (satellite, 1900, true)]
    {
        for seed in 0..200 {
            let accepted = Broadcast::join(profile, seed, &LADDER[2..], 2000, 100 + seed * 9).play(timeout_ms);
            let first_bundle = accepted.first().unwrap_or_else(|| panic!("no bundle on seed {seed} of {profile:?}"));
            assert!(!expects_keyframe || first_bundle.video.is_some_and(|header| header.is_keyframe), "seed {seed}");
        }
    }
}

/// Plays `broadcast` for `duration_ms`, while its server limits the video to `rate`.
fn play_limited(broadcast: &mut Broadcast, rate: f64, duration_ms: u64) -> Vec<Accepted> {
    let limit = VideoLimit { rate, lowest_rate: rate, is_urgent: false };
    let play_update = |start_ms: u64| {
        broadcast.pair.server.set_video_limit(broadcast.pair.now.instant, Some(limit));
        broadcast.play((duration_ms - start_ms).min(250))
    };
    (0..duration_ms).step_by(250).flat_map(play_update).collect()
}

#[test]
fn rendition_beyond_the_budget_ends_at_the_next_keyframe_of_any_lower_one() {
    let mut broadcast = Broadcast::join(create_profile(0.0, 20.0), 1, &LADDER, 2000, 500);
    broadcast.keyframe_bundle_counts[0] /= 2;
    let mut accepted = play_limited(&mut broadcast, 1e6, 7700);
    assert_eq!(get_layer(accepted.last().unwrap()), 3);
    for expected_layer in [1, 2] {
        accepted.extend(play_limited(&mut broadcast, 100_000.0, 1000));
        assert_eq!(get_layer(accepted.last().unwrap()), expected_layer);
    }
    assert_continuous(&accepted, 1);
    assert!(accepted.iter().all(|bundle| bundle.video.is_some()));
}

#[test]
fn viewer_that_resumes_at_a_saturated_worker_gets_audio_at_once_and_video_at_a_later_keyframe() {
    for (rate, expects_video) in [(1e6, true), (0.0, false)] {
        let mut broadcast = Broadcast::join(create_profile(0.0, 20.0), 1, &LADDER[2..], 2000, 500);
        play_limited(&mut broadcast, rate, 6000);
        let Broadcast { pair, fanout, last_accepted, .. } = &mut broadcast;
        let request = RenditionRequest { current: 1, ..RenditionRequest::default() };
        fanout.subscribe_viewer(pair.now.instant, pair.server_link, Start::After(*last_accepted), request);
        let mut accepted = play_limited(&mut broadcast, rate, 400);
        assert_eq!(accepted.last().unwrap().video.is_some(), expects_video);
        accepted.extend(play_limited(&mut broadcast, 1e6, 6000));
        assert!(accepted.last().unwrap().video.is_some());
        assert_continuous(&accepted, 1);
    }
}

#[test]
fn viewer_that_resumes_at_a_saturated_worker_needs_no_probe_before_the_next_keyframe() {
    let mut broadcast = Broadcast::join(create_profile(0.0, 20.0), 1, &LADDER[2..], 2000, 500);
    play_limited(&mut broadcast, 0.0, 7000);
    let Broadcast { pair, fanout, last_accepted, .. } = &mut broadcast;
    let request = RenditionRequest { current: 1, ..RenditionRequest::default() };
    fanout.subscribe_viewer(pair.now.instant, pair.server_link, Start::After(*last_accepted), request);
    let mut accepted = play_limited(&mut broadcast, 0.0, 250);
    accepted.extend(play_limited(&mut broadcast, 1e6, 1000));
    assert!(accepted[0].video.is_none() && accepted.last().unwrap().video.is_some(), "{accepted:?}");
}

/// The previous relay may have lacked the video, or the time for it. The next keyframe is due before a probe could end.
#[test]
fn viewer_that_resumes_without_video_needs_a_probe_only_if_its_previous_link_was_narrow() {
    for (hinted_rate, expects_video) in [(1_000_000, true), (100_000, false), (0, false)] {
        let mut broadcast = Broadcast::join(create_profile(0.0, 150.0), 1, &LADDER[2..], 2000, 1900);
        let Broadcast { pair, fanout, sequence, .. } = &mut broadcast;
        pair.server.apply_rate_hint(pair.server_link, hinted_rate);
        fanout.subscribe_viewer(
            pair.now.instant,
            pair.server_link,
            Start::After(*sequence - 5),
            RenditionRequest::default(),
        );
        let accepted = broadcast.play(1500);
        assert_continuous(&accepted, 1);
        assert_eq!(accepted.last().unwrap().video.is_some(), expects_video, "hinted_rate = {hinted_rate}");
    }
}

/// A relay starts a joiner so if its cached keyframe is outdated, as during the backfill of a worker's first viewer.
#[test]
fn joiner_that_starts_at_the_newest_bundle_gets_one_picture_while_video_is_withheld() {
    let mut broadcast = Broadcast::join(create_profile(0.0, 20.0), 1, &LADDER[2..], 2000, 500);
    play_limited(&mut broadcast, 0.0, 3000);
    let Broadcast { pair, fanout, .. } = &mut broadcast;
    fanout.subscribe_viewer(pair.now.instant, pair.server_link, Start::Recent(0), RenditionRequest::default());
    let accepted = play_limited(&mut broadcast, 0.0, 5000);
    assert_eq!(accepted.iter().filter(|bundle| bundle.video.is_some()).count(), 1);
}

#[test]
fn joiner_gets_no_delta_frames_while_no_keyframe_is_cached() {
    let accepted = Broadcast::join(create_profile(0.0, 40.0), 1, &LADDER[2..], 12_000, 10_000).play(3000);
    assert!(accepted[0].video.is_none() && accepted[0].delay_ms < 200 && get_layer(accepted.last().unwrap()) == 1);
    assert_continuous(&accepted, 1);
}

#[test]
fn viewer_starts_on_the_lowest_rendition_and_follows_its_maximum() {
    let mut broadcast = Broadcast::join(create_profile(1.0, 40.0), 1, &LADDER, 1000, 2500);
    let mut accepted = broadcast.play(4000);
    assert_eq!((get_layer(&accepted[0]), get_layer(accepted.last().unwrap())), (1, 3));
    for (max_rendition, expected_layer) in [(2, 2), (0, 0), (u8::MAX, 3)] {
        broadcast.fanout.set_max_rendition(broadcast.pair.server_link, max_rendition);
        accepted.extend(broadcast.play(1500));
        assert_eq!(get_layer(accepted.last().unwrap()), expected_layer);
    }
    assert_continuous(&accepted, 1);
}

#[test]
fn step_down_loses_no_audio_and_the_top_rendition_returns_within_8_s() {
    for seed in 0..20 {
        let profile = create_profile(5.0, 60.0);
        let mut broadcast = Broadcast::join(profile, seed, &LADDER, 2000, 2500);
        let mut accepted = broadcast.play(6000 + seed * 97);
        broadcast.pair.set_profile(LinkProfile { bandwidth_kbps: [300.0, 900.0][seed as usize % 2], ..profile });
        accepted.extend(broadcast.play(12_000));
        assert_eq!(get_layer(accepted.last().unwrap()), [1, 2][seed as usize % 2], "seed {seed}");
        broadcast.pair.set_profile(profile);
        accepted.extend(broadcast.play(8000));
        assert_eq!(get_layer(accepted.last().unwrap()), 3, "seed {seed}");
        assert_continuous(&accepted, seed);
    }
}

#[test]
fn datagrams_follow_the_mtu_without_losing_a_bundle() {
    for (seed, mtu) in [(0, 1000.0), (1, 1300.0), (2, 1400.0)] {
        let profile = create_profile(0.0, 40.0);
        let mut broadcast = Broadcast::join(profile, seed, &LADDER[2..], 2000, 500);
        let mut accepted = broadcast.play(2000);
        let mut measure_packet_count = |broadcast: &mut Broadcast| {
            let get_count = |pair: &Pair| pair.client.node().get_status(pair.client_link).unwrap().received.arrived;
            let initial_count = get_count(&broadcast.pair);
            accepted.extend(broadcast.play(4000));
            get_count(&broadcast.pair) - initial_count
        };
        let long_count = measure_packet_count(&mut broadcast);
        broadcast.pair.set_profile(LinkProfile { mtu, ..profile });
        measure_packet_count(&mut broadcast);
        let short_count = measure_packet_count(&mut broadcast);
        assert!(short_count * 10 > long_count * 13, "mtu {mtu}: {short_count} packets, and {long_count} before");
        assert_continuous(&accepted, seed);
        assert!(accepted.iter().all(|bundle| bundle.video.is_some()), "mtu {mtu}");
    }
}

#[test]
fn joiner_whose_link_is_too_narrow_for_the_video_loses_no_audio() {
    for seed in 0..40 {
        let profile = LinkProfile { bandwidth_kbps: 600.0, ..create_profile(0.0, [2.0, 40.0][seed as usize % 2]) };
        let accepted = Broadcast::join(profile, seed, &LADDER[2..], 2000, 2020 + seed * 50).play(4000);
        assert_continuous(&accepted, seed);
        assert!(accepted.last().unwrap().delay_ms < 500, "seed {seed}: {:?}", accepted.last());
    }
}

/// The video has 1,200 kbit/s, and a keyframe takes about 0.35 s on the first link and 1.2 s on the second.
#[test]
fn link_without_room_for_the_video_gets_stills_unless_they_would_delay_the_audio() {
    for (bandwidth_kbps, expected_counts) in [(1100.0, 4..=5), (300.0, 0..=0)] {
        let profile = LinkProfile { bandwidth_kbps, ..create_profile(0.0, 40.0) };
        let mut broadcast = Broadcast::join(profile, 1, &LADDER[2..], 2000, 500);
        broadcast.play(8500);
        let accepted = broadcast.play(10_000);
        assert_continuous(&accepted, 1);
        let pictures: Vec<_> = accepted.iter().filter_map(|bundle| bundle.video).collect();
        assert!(pictures.iter().all(|header| header.is_keyframe), "{pictures:?}");
        assert!(expected_counts.contains(&pictures.len()), "{} stills at {bandwidth_kbps} kbit/s", pictures.len());
        assert!(accepted.iter().all(|bundle| bundle.delay_ms < 700), "{accepted:?}");
    }
}

/// The link's spare rate would need about 10 s for the backlog.
#[test]
fn video_backlog_of_a_resumption_expires_and_the_layer_returns_without_a_probe() {
    let profile = LinkProfile { bandwidth_kbps: 1800.0, ..create_profile(0.0, 40.0) };
    let mut broadcast = Broadcast::join(profile, 1, &LADDER[2..], 2000, 100);
    broadcast.play(6000);
    broadcast.fanout.unsubscribe(broadcast.pair.server_link);
    let mut accepted = broadcast.play(2900);
    let Broadcast { pair, fanout, last_accepted, .. } = &mut broadcast;
    let request = RenditionRequest { current: 1, ..RenditionRequest::default() };
    fanout.subscribe_viewer(pair.now.instant, pair.server_link, Start::After(*last_accepted), request);
    accepted.extend(broadcast.play(1000));
    assert!(accepted.last().unwrap().delay_ms < 500, "{accepted:?}");
    accepted.extend(broadcast.play(1700));
    assert_continuous(&accepted, 1);
    assert_eq!(get_layer(accepted.last().unwrap()), 1);
    assert_eq!(broadcast.pair.server.counters().get("layer_lowered"), 0);
}

/// A keyframe makes a busy worker late, and pings and their answers would make it later still.
#[test]
fn viewer_of_a_busy_relay_delays_its_pings_only_after_a_keyframe() {
    for is_keyframe in [true, false] {
        let mut broadcast = Broadcast::join(create_profile(0.0, 20.0), 1, &LADDER[2..], 2000, 100);
        let pair = &mut broadcast.pair;
        pair.client.node_mut().set_link_config(pair.client_link, LinkRole::Viewer.get_config());
        pair.server.raise_send_interval(Duration::from_millis(200));
        broadcast.play(10_000);
        loop {
            let accepted = broadcast.play(1);
            let has_keyframe = accepted.iter().any(|bundle| bundle.video.is_some_and(|header| header.is_keyframe));
            if !accepted.is_empty() && has_keyframe == is_keyframe && broadcast.sequence % 50 < 25 {
                break;
            }
        }
        let pair = &mut broadcast.pair;
        pair.set_profile(create_profile(100.0, 20.0));
        let first_count = pair.client.get_stats(Direction::Outbound).datagram_count;
        pair.run_for(450);
        // One of the datagrams may be a report.
        let sent_count = pair.client.get_stats(Direction::Outbound).datagram_count - first_count;
        assert_eq!(sent_count <= 1, is_keyframe, "sent_count = {sent_count}");
    }
}

/// Returns a viewer with a round trip of 60 ms, whose last batch has just arrived.
fn create_playing_viewer() -> Broadcast {
    let mut broadcast = Broadcast::join(LinkProfile { rtt_ms: 60.0, ..LinkProfile::default() }, 1, &[], 2000, 100);
    let pair = &mut broadcast.pair;
    pair.client.node_mut().set_link_config(pair.client_link, LinkRole::Viewer.get_config());
    broadcast.play(6000);
    while broadcast.play(1).is_empty() {}
    broadcast
}

/// Returns when the viewer sends a datagram in the next `duration_ms`, in which no bundle is added.
fn list_send_times_ms(pair: &mut Pair, duration_ms: u64) -> Vec<u64> {
    let has_sent = |_: &u64| {
        let count = pair.client.get_stats(Direction::Outbound).datagram_count;
        pair.step();
        pair.client.get_stats(Direction::Outbound).datagram_count > count
    };
    (0..duration_ms).filter(has_sent).collect()
}

#[test]
fn viewer_pings_soon_after_frequent_batches_and_slowly_once_the_relay_has_answered() {
    let mut broadcast = create_playing_viewer();
    // A report may be due, but not in both periods.
    let times_ms = list_send_times_ms(&mut broadcast.pair, 380);
    assert!(times_ms.iter().filter(|time_ms| (65..120).contains(*time_ms)).count() >= 2, "times_ms = {times_ms:?}");
    assert!(times_ms.iter().filter(|time_ms| **time_ms > 120).count() <= 1, "times_ms = {times_ms:?}");
}

#[test]
fn viewer_of_a_late_relay_repeats_a_ping_only_after_a_round_trip() {
    let mut broadcast = create_playing_viewer();
    broadcast.pair.run_for(250);
    while broadcast.play(1).is_empty() {}
    broadcast.pair.set_profile(create_profile(100.0, 60.0));
    let times_ms = list_send_times_ms(&mut broadcast.pair, 700);
    // One of the datagrams may be a report.
    assert!((2..=4).contains(&times_ms.len()), "times_ms = {times_ms:?}");
}

#[test]
fn child_relay_overtakes_the_viewers_of_a_late_worker() {
    let mut broadcast = Broadcast::join(create_profile(0.0, 20.0), 1, &[], 2000, 0);
    let mut links = Vec::new();
    while links.len() < 40 {
        let pair = &mut broadcast.pair;
        pair.client.node_mut().connect(pair.now.instant, pair.contact, 0);
        pair.run_for(300);
        let event = pair.server.poll_event();
        let Some(Event::Accepted { link }) = event else { panic!("unexpected {event:?}") };
        pair.server.set_authorized(link);
        if !links.is_empty() {
            pair.server.set_link_config(link, LinkRole::Viewer.get_config());
        }
        broadcast.fanout.subscribe(pair.now.instant, link, Start::Recent(0));
        links.push(link);
    }
    broadcast.pair.server.raise_send_interval(Duration::from_millis(100));
    // A call serves at most four links, so a round of all takes 200 ms or more.
    let mut child_times_ms = Vec::new();
    for time_ms in (0..3000).step_by(20) {
        broadcast.append_bundle(time_ms);
        if broadcast.fanout.advance(broadcast.pair.now.instant, &mut broadcast.pair.server).contains(&links[0]) {
            child_times_ms.push(time_ms);
        }
        broadcast.pair.run_for(20);
    }
    child_times_ms.retain(|time_ms| *time_ms >= 1000);
    assert!(child_times_ms.len() >= 20, "{child_times_ms:?}");
    assert!(child_times_ms.windows(2).all(|times| times[1] - times[0] <= 100), "{child_times_ms:?}");
}
