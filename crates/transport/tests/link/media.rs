//! A fan-out feeding one viewer over lossy and thin links. Delays are in virtual time.

use blindrelay_net::impairment::{Direction, LinkProfile};
use blindrelay_proto::bundle::{FrameHeader, SealedFrame};
use blindrelay_proto::{Bundle, StreamId, Track};
use blindrelay_session::message::Start;
use blindrelay_session::{Fanout, LinkRole};
use blindrelay_transport::Event;

use crate::harness::{Pair, create_profile};

const BUNDLE_INTERVAL_MS: u64 = 40;
const BUNDLES_PER_SECOND: usize = 25;

struct Session {
    pair: Pair,
    fanout: Fanout,
    sequence: u64,
    /// The share of time in which the server's thread works.
    utilization: f64,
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
        pair.server.set_link_config(pair.server_link, LinkRole::Viewer.get_config());
        let mut session = Self { pair, fanout: Fanout::new(StreamId([0; 16])), sequence: 0, utilization: 0.0 };
        session.play(1900);
        session.fanout.subscribe(session.pair.now.instant, session.pair.server_link, Start::Keyframe);
        session
    }

    /// Publishes 32 kbit/s of audio and 1.2 Mbit/s of video, with a keyframe every 2 s.
    fn play(&mut self, duration_ms: u64) -> Outcome {
        let (mut outcome, mut media_length) = (Outcome::default(), 0);
        let initial_length = self.pair.server.get_sent_length(LinkRole::Viewer.get_config().traffic_class);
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
            self.pair.server.record_utilization(now, self.utilization);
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
        outcome.wire_ratio = (self.pair.server.get_sent_length(LinkRole::Viewer.get_config().traffic_class)
            - initial_length) as f64
            / media_length as f64;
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
    for (utilization, loss_percent, rtt_ms, max_wire_ratio, max_p99_ms) in [
        (1.0, 0.0, 0.0, 1.05, 400),
        (1.0, 5.0, 30.0, 1.2, 400),
        (1.0, 15.0, 60.0, 1.36, 420),
        (1.0, 20.0, 80.0, 1.45, 420),
        (1.0, 10.0, 600.0, 1.5, 1200),
        (0.0, 0.0, 0.0, 1.05, 5),
        (0.0, 5.0, 30.0, 1.25, 150),
        (0.0, 15.0, 80.0, 1.5, 220),
        (0.0, 20.0, 80.0, 1.5, 320),
    ] {
        let mut session = Session::start(create_profile(loss_percent, rtt_ms), 1);
        session.utilization = utilization;
        session.play(3000);
        let outcome = session.play(300_000);
        let (p99_ms, wire_ratio) = (outcome.get_p99_ms(), outcome.wire_ratio);
        println!("loss {loss_percent}%, rtt {rtt_ms} ms: p99 {p99_ms} ms, wire ratio {wire_ratio:.3}");
        assert!(outcome.has_all_bundles(300) && outcome.video_count == outcome.sorted_delays_ms.len());
        assert_eq!(session.pair.client.node().counters().get("media_block_skipped"), 0);
        assert!(p99_ms <= max_p99_ms && wire_ratio <= max_wire_ratio);
    }
}

/// A new call or incarnation has a new fan-out, while the link still has unacknowledged batches of the previous one.
#[test]
fn new_fanout_continues_after_the_link_abandons_the_batches_of_the_previous_one() {
    for delay_ms in [20, 60, 120, 200] {
        let profile = create_profile(0.0, 80.0);
        let mut session = Session::start(profile, delay_ms);
        session.play(20_000);
        session.pair.set_profile(LinkProfile { mtu: 1000.0, ..profile });
        session.play(delay_ms);
        session.fanout = Fanout::new(StreamId([0; 16]));
        session.fanout.subscribe(session.pair.now.instant, session.pair.server_link, Start::Recent(0));
        session.play(3000);
        assert!(session.play(3000).has_all_bundles(3), "the feed has stopped at delay_ms {delay_ms}");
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
        session.pair.server.set_link_config(session.pair.server_link, LinkRole::Call.get_config());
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
fn total_loss_is_not_limited_to_what_repair_covers() {
    for loss_percent in [0.0, 10.0, 40.0] {
        let mut session = Session::start(create_profile(0.0, 50.0), 1);
        session.pair.set_profile(create_profile(loss_percent, 50.0));
        session.play(30_000);
        let loss = session.pair.server.get_status(session.pair.server_link).unwrap().total_loss;
        assert!((loss * 100.0 - loss_percent).abs() < 6.0, "{loss} at {loss_percent}%");
    }
}
