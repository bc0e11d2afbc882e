//! A fan-out feeding one viewer over lossy and thin links. Delays are in virtual time.

use blindrelay_net::impairment::{Direction, LinkProfile};
use blindrelay_proto::bundle::{FrameHeader, SealedFrame};
use blindrelay_proto::{Bundle, StreamId, Track};
use blindrelay_session::Fanout;
use blindrelay_session::message::Start;
use blindrelay_transport::{Event, MediaProfile};

use crate::harness::{Pair, create_profile};

const BUNDLE_INTERVAL_MS: u64 = 40;
const BUNDLES_PER_SECOND: usize = 25;

struct Session {
    pair: Pair,
    fanout: Fanout,
    sequence: u64,
}

/// What the viewer got during one call of `Session::play`.
#[derive(Default)]
struct Outcome {
    sorted_delays_ms: Vec<u64>,
    video_count: usize,
    wire_ratio: f64,
}

impl Session {
    /// Returns a session whose viewer has just joined a stream that has run for 1.9 s.
    fn start(profile: LinkProfile, seed: u64) -> Self {
        let mut pair = Pair::connect(profile, seed);
        pair.server.set_media_profile(pair.server_link, MediaProfile::Viewer);
        let mut session = Self { pair, fanout: Fanout::new(StreamId([0; 16])), sequence: 0 };
        session.play(1900);
        session.fanout.subscribe(session.pair.now.instant, session.pair.server_link, Start::Keyframe);
        session
    }

    /// Publishes 32 kbit/s of audio and 1.2 Mbit/s of video, with a keyframe every 2 s.
    fn play(&mut self, duration_ms: u64) -> Outcome {
        let (mut outcome, mut media_length) = (Outcome::default(), 0);
        let initial_length = self.pair.server.get_sent_length(MediaProfile::Viewer);
        let payload = vec![0x55; 40_000];
        for _ in 0..duration_ms {
            let now = self.pair.now.instant;
            let timestamp_ms = now.as_micros() / 1000;
            if timestamp_ms.is_multiple_of(BUNDLE_INTERVAL_MS) {
                let is_keyframe = self.sequence.is_multiple_of(50);
                self.sequence += 1;
                let video_length = if is_keyframe { 36_000 } else { 4400 + self.sequence as usize * 613 % 2000 };
                let create_frame = |(track, length)| SealedFrame {
                    header: FrameHeader::new(track, is_keyframe, timestamp_ms),
                    ciphertext: &payload[..length],
                };
                let frames = [(Track::Audio, 160), (Track::Video, video_length)].map(create_frame).into();
                let bundle = Bundle { incarnation: 1, sequence: self.sequence, frames, ..Bundle::default() };
                media_length += 160 + video_length;
                self.fanout.append(now, bundle.encode().into(), &bundle, None);
            }
            self.fanout.advance(now, &mut self.pair.server);
            for event in self.pair.run_for(1) {
                let Event::Message { payload, .. } = event else { panic!("unexpected {event:?}") };
                let bundle = Bundle::decode(&payload).unwrap();
                assert!(bundle.frames().all(|(_, ciphertext)| ciphertext.iter().all(|byte| *byte == 0x55)));
                outcome.sorted_delays_ms.push(timestamp_ms - bundle.frames().next().unwrap().0.timestamp_ms);
                outcome.video_count += bundle.frames().count() - 1;
            }
        }
        outcome.sorted_delays_ms.sort_unstable();
        outcome.wire_ratio =
            (self.pair.server.get_sent_length(MediaProfile::Viewer) - initial_length) as f64 / media_length as f64;
        outcome
    }
}

impl Outcome {
    fn get_p99_ms(&self) -> u64 {
        self.sorted_delays_ms[self.sorted_delays_ms.len() * 99 / 100]
    }

    /// Up to a second of bundles may still be on their way.
    fn has_all_bundles(&self, duration_s: usize) -> bool {
        self.sorted_delays_ms.len() >= (duration_s - 1) * BUNDLES_PER_SECOND
    }
}

#[test]
fn lossy_links_deliver_everything_within_their_bounds() {
    for (loss_percent, rtt_ms, max_wire_ratio, max_p99_ms) in [
        (0.0, 0.0, 1.05, 400),
        (5.0, 30.0, 1.2, 400),
        (15.0, 60.0, 1.36, 420),
        (20.0, 80.0, 1.45, 420),
        (10.0, 600.0, 1.5, 1200),
    ] {
        let mut session = Session::start(create_profile(loss_percent, rtt_ms), 1);
        session.play(3000);
        let outcome = session.play(300_000);
        let (p99_ms, wire_ratio) = (outcome.get_p99_ms(), outcome.wire_ratio);
        println!("loss {loss_percent}%, rtt {rtt_ms} ms: p99 {p99_ms} ms, wire ratio {wire_ratio:.3}");
        assert!(outcome.has_all_bundles(300) && outcome.video_count == outcome.sorted_delays_ms.len());
        assert_eq!(session.pair.client.node().counters().get("media_block_skipped"), 0);
        assert!(p99_ms <= max_p99_ms && wire_ratio <= max_wire_ratio);
    }
}

#[test]
fn slow_link_keeps_audio_and_video_returns_within_five_seconds() {
    for (seed, bandwidth_kbps) in [100.0, 200.0, 400.0, 800.0, 1100.0].into_iter().enumerate() {
        let profile = create_profile(5.0, 60.0);
        let mut session = Session::start(profile, seed as u64);
        session.play(5000);
        session.pair.set_profile(LinkProfile { bandwidth_kbps, ..profile });
        session.play(5000);
        let outcome = session.play(30_000);
        println!(
            "{bandwidth_kbps} kbit/s: {} bundles, {} with video, p99 {} ms",
            outcome.sorted_delays_ms.len(),
            outcome.video_count,
            outcome.get_p99_ms()
        );
        assert!(outcome.has_all_bundles(30) && outcome.get_p99_ms() < 800);
        session.pair.set_profile(profile);
        session.play(5000);
        let outcome = session.play(5000);
        assert!(outcome.has_all_bundles(5) && outcome.video_count == outcome.sorted_delays_ms.len());
    }
}

#[test]
fn video_of_a_call_returns_within_five_seconds_despite_jitter() {
    for seed in 0..5 {
        let profile = LinkProfile { jitter_ms: 60.0, ..create_profile(5.0, 60.0) };
        let mut session = Session::start(LinkProfile { bandwidth_kbps: 200.0, ..profile }, seed);
        session.pair.server.set_media_profile(session.pair.server_link, MediaProfile::Call);
        session.play(10_000);
        session.pair.set_profile(profile);
        session.play(5000);
        let outcome = session.play(2000);
        assert!(outcome.has_all_bundles(2) && outcome.video_count == outcome.sorted_delays_ms.len(), "seed {seed}");
    }
}

#[test]
fn catch_up_does_not_overflow_a_link_with_little_headroom() {
    for (seed, bandwidth_kbps) in [1800.0, 2500.0, 4000.0, 10_000.0].into_iter().enumerate() {
        let mut session = Session::start(LinkProfile { bandwidth_kbps, ..create_profile(5.0, 60.0) }, seed as u64);
        session.play(10_000);
        let outcome = session.play(20_000);
        println!("{bandwidth_kbps} kbit/s: {} with video, p99 {} ms", outcome.video_count, outcome.get_p99_ms());
        assert!(outcome.has_all_bundles(20) && outcome.video_count == outcome.sorted_delays_ms.len());
        assert_eq!(session.pair.client.get_stats(Direction::Inbound).overflow_count, 0);
    }
}

#[test]
fn stream_resumes_after_an_outage() {
    let mut session = Session::start(create_profile(5.0, 60.0), 1);
    session.play(5000);
    session.pair.set_profile(create_profile(100.0, 60.0));
    session.play(4000);
    session.pair.set_profile(create_profile(5.0, 60.0));
    session.play(2000);
    let outcome = session.play(5000);
    assert!(outcome.has_all_bundles(5) && outcome.get_p99_ms() < 500);
}

#[test]
fn rate_hint_from_the_previous_link_shortens_the_catch_up() {
    let mut previous = Session::start(create_profile(0.0, 80.0), 1);
    previous.play(3000);
    let rate = previous.pair.client.node().get_status(previous.pair.client_link).unwrap().receive_rate;
    let [unhinted_count, hinted_count] = [0, rate as u32].map(|hint| {
        let mut session = Session::start(create_profile(0.0, 80.0), 2);
        session.pair.server.apply_rate_hint(session.pair.server_link, hint);
        session.play(150).video_count
    });
    assert!(hinted_count >= 2 * unhinted_count + 10, "{hinted_count} bundles with the hint, {unhinted_count} without");
}

#[test]
fn a_viewer_that_resumes_at_a_busy_fanout_gets_audio_at_once_and_video_at_the_next_keyframe() {
    for (scan_duration_ms, expects_video) in [(10, true), (80, false)] {
        let mut session = Session::start(create_profile(0.0, 20.0), 1);
        session.play(1000);
        let Session { pair, fanout, sequence } = &mut session;
        // A scan pauses while several links wait for the endpoint.
        for _ in 0..8 {
            pair.client.node_mut().connect(pair.now.instant, pair.contact, 0);
        }
        pair.run_for(500);
        let other_links: Vec<_> = std::iter::from_fn(|| pair.server.poll_event()).map(|event| event.link()).collect();
        for link in &other_links {
            pair.server.set_authorized(*link);
            fanout.subscribe(pair.now.instant, *link, Start::Recent(1000));
        }
        fanout.advance(pair.now.instant, &mut pair.server);
        other_links.iter().for_each(|link| fanout.unsubscribe(*link));
        pair.run_for(scan_duration_ms);

        fanout.subscribe(pair.now.instant, pair.server_link, Start::After(*sequence - 1));
        let sent_length = pair.server.get_status(pair.server_link).unwrap().sent_length;
        fanout.resume_viewer(pair.now.instant, pair.server_link, &mut pair.server);
        pair.step();
        let batch_length = pair.server.get_status(pair.server_link).unwrap().sent_length - sent_length;
        assert!(batch_length > 160 && (batch_length > 4400) == expects_video, "{batch_length} bytes");
        pair.run_for(100);
        session.play(2200);
        assert!(session.play(1000).video_count >= 20);
    }
}
