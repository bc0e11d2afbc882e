//! Each frame of a call is accepted, or is counted by both parties: as unconfirmed and in a gap.

use blindrelay_client::{CallEnd, CallEvent, CallState, Frame, LinkProfile, OutgoingFrame, SessionEnd, Track};
use blindrelay_proto::Entropy;

use crate::network::{LISTENER, Network};

const CALLER: usize = 1;

/// One direction of a call.
#[derive(Debug, Default)]
struct Totals {
    lost_count: u64,
    unconfirmed_count: u64,
    missing_count: u64,
    has_gap_of_unknown_size: bool,
}

struct Call {
    network: Network,
    sent_counts: [u64; 2],
    is_listener_idle: bool,
}

impl Call {
    fn connect(seed: u64, link: LinkProfile) -> Self {
        let mut network = Network::new(2, seed);
        network.add_caller(link);
        while !network.events[CALLER].iter().any(|event| matches!(event, CallEvent::RelayChanged { .. })) {
            network.run_for(1);
        }
        Self { network, sent_counts: [0; 2], is_listener_idle: false }
    }

    /// Each running party sends a frame every 20 ms, of each of `tracks` in turn.
    fn send_for(&mut self, duration_ms: u64, tracks: &[Track]) {
        for &track in tracks.iter().cycle().take(duration_ms as usize / 20) {
            let frame = Frame { track, is_keyframe: track == Track::Video, payload: vec![0; 150].into() };
            for (host, count) in
                self.network.parties.iter_mut().zip(&mut self.sent_counts).skip(self.is_listener_idle.into())
            {
                if !host.is_suspended && host.node.node_mut().send_frame(self.network.now, &frame).is_ok() {
                    *count += 1;
                }
            }
            self.network.run_for(20);
        }
    }

    /// Stops the party `index`, and later the other one.
    fn stop_parties(&mut self, index: usize) {
        for index in [index, 1 - index] {
            self.network.parties[index].is_suspended = false;
            self.network.parties[index].node.node_mut().stop(self.network.now);
            self.network.run_for(2500);
            assert!(matches!(self.network.events[index].last(), Some(CallEvent::State(CallState::Ended(_)))));
        }
    }

    fn set_fault(&mut self, fault: u64, is_active: bool) {
        let index = fault as usize % 2;
        match fault / 2 {
            0 => self.network.parties[index].is_suspended = is_active,
            1 => self.network.parties[index].is_partitioned = is_active,
            _ => self.network.relays[index].is_suspended = is_active,
        }
    }

    fn get_totals(&self, sender: usize) -> Totals {
        let mut totals = Totals { lost_count: self.sent_counts[sender], ..Totals::default() };
        for event in &self.network.events[1 - sender] {
            match event {
                CallEvent::Frame(_) => totals.lost_count -= 1,
                CallEvent::Gap { frame_count: 0 } => totals.has_gap_of_unknown_size = true,
                CallEvent::Gap { frame_count } => totals.missing_count += frame_count,
                _ => {}
            }
        }
        for event in &self.network.events[sender] {
            if let CallEvent::Unconfirmed { frame_count } = event {
                totals.unconfirmed_count += frame_count;
            }
        }
        totals
    }

    /// With `has_listener_ended_alone` the listener has no last receipt, so its unconfirmed count is an upper bound.
    #[track_caller]
    fn assert_exact_totals(&self, seed: u64, has_listener_ended_alone: bool) {
        for sender in [LISTENER, CALLER] {
            let totals = self.get_totals(sender);
            let limit = if sender == LISTENER && has_listener_ended_alone { totals.lost_count } else { u64::MAX };
            let counts = [totals.unconfirmed_count.min(limit), totals.missing_count];
            assert_eq!(counts, [totals.lost_count; 2], "seed {seed}, sender {sender}: {totals:?}");
        }
    }
}

/// Returns a call after up to three random faults on a random link, and its last fault, which is still active.
fn run_random_faults(seed: u64, max_loss_percent: u64) -> (Call, u64) {
    let mut entropy = Entropy::from_seed(seed);
    let mut draw_below = |limit: u64| entropy.generate_u64() % limit;
    let link = LinkProfile {
        loss_percent: draw_below(max_loss_percent + 1) as f64,
        rtt_ms: draw_below(200) as f64,
        bandwidth_kbps: 300.0 + draw_below(2000) as f64,
        ..LinkProfile::default()
    };
    let tracks = &[Track::Data, Track::Video, Track::Audio][draw_below(3) as usize..];
    let (mut call, mut fault) = (Call::connect(seed, link), 0);
    for _ in 0..=draw_below(3) {
        call.set_fault(fault, false);
        call.send_for(draw_below(2000), tracks);
        fault = draw_below(6);
        call.set_fault(fault, true);
        let max_duration_ms = [500, 3000, 6000, 20_000][draw_below(4) as usize];
        call.send_for(draw_below(max_duration_ms), tracks);
    }
    (call, fault)
}

#[test]
fn parties_that_hang_up_after_random_faults_count_exactly_the_lost_frames() {
    for seed in 0..200 {
        let (mut call, fault) = run_random_faults(seed, 5);
        call.set_fault(fault, false);
        call.send_for(10_000, &[Track::Audio]);
        call.stop_parties(seed as usize % 2);
        let timeout = CallState::Ended(CallEnd::Session(SessionEnd::TimedOut));
        let is_timeout = |event: &CallEvent| matches!(event, CallEvent::State(state) if *state == timeout);
        call.assert_exact_totals(seed, call.network.events[LISTENER].iter().any(is_timeout));
    }
}

#[test]
fn parties_that_stop_during_random_faults_hide_no_lost_frame() {
    for seed in 200..400 {
        let (mut call, fault) = run_random_faults(seed, 20);
        call.set_fault(fault, seed % 4 < 2);
        call.stop_parties(seed as usize % 2);
        for totals in [LISTENER, CALLER].map(|sender| call.get_totals(sender)) {
            assert!(totals.unconfirmed_count >= totals.lost_count, "seed {seed}: {totals:?}");
            assert!(totals.missing_count <= totals.lost_count, "seed {seed}: {totals:?}");
            let is_reported = totals.missing_count == totals.lost_count || totals.has_gap_of_unknown_size;
            assert!(is_reported, "seed {seed}: {totals:?}");
        }
    }
}

#[test]
fn hang_up_with_lapsed_keys_confirms_the_delivered_frames() {
    for index in [LISTENER, CALLER] {
        let mut call = Call::connect(0, LinkProfile::default());
        call.send_for(1000, &[Track::Data]);
        call.network.run_for(60);
        call.network.parties[index].is_suspended = true;
        call.network.run_for(3500);
        call.stop_parties(index);
        call.assert_exact_totals(0, false);
    }
}

#[test]
fn caller_that_missed_the_hang_up_learns_both_counts() {
    let mut call = Call::connect(0, LinkProfile::default());
    call.send_for(1000, &[Track::Data]);
    call.network.parties[CALLER].is_suspended = true;
    call.send_for(1000, &[Track::Data]);
    call.network.parties[LISTENER].node.node_mut().hang_up(call.network.now);
    call.network.run_for(4000);
    call.network.parties[CALLER].is_suspended = false;
    call.network.run_for(3000);
    call.assert_exact_totals(0, true);
}

#[test]
fn data_frames_of_a_short_outage_arrive_before_the_hang_up() {
    for (seed, outage_ms) in (0..).zip((300..=1200).step_by(20)) {
        let mut call = Call::connect(seed, LinkProfile::default());
        call.is_listener_idle = seed % 2 == 0;
        call.send_for(2000, &[Track::Data]);
        call.network.parties[CALLER].is_partitioned = true;
        call.send_for(outage_ms, &[Track::Data]);
        call.network.parties[CALLER].is_partitioned = false;
        call.stop_parties(CALLER);
        assert_eq!(call.get_totals(CALLER).lost_count, 0, "outage of {outage_ms} ms");
    }
}

#[test]
fn picture_is_sent_or_counted_when_its_rendition_ends() {
    // Picture 90 is a keyframe. After picture 100 the other rendition needs one.
    for (end_index, expected_count) in [(90, 0), (100, 1)] {
        let mut call = Call::connect(0, LinkProfile::default());
        for index in 0..150 {
            let is_requested =
                call.network.events[CALLER].drain(..).any(|event| matches!(event, CallEvent::KeyframeRequested));
            let create_frame = |rendition: u8| {
                let payload = vec![rendition; 500 * usize::from(rendition)].into();
                let is_keyframe = is_requested || index % 30 == 0;
                let mut frame = OutgoingFrame::from(Frame { track: Track::Video, is_keyframe, payload });
                frame.rendition = rendition;
                frame
            };
            let frames = (1..=if index < end_index { 2 } else { 1 }).map(create_frame).collect();
            call.network.parties[CALLER].node.node_mut().send_renditions(call.network.now, frames).unwrap();
            call.sent_counts[CALLER] += 1;
            call.network.run_for(33);
        }
        call.stop_parties(CALLER);
        let is_high = |event: &CallEvent| matches!(event, CallEvent::Frame(received) if received.frame.payload[0] == 2);
        assert!(call.network.events[LISTENER].iter().any(is_high));
        let dropped_count = call.network.parties[CALLER].node.node().counters().get("rendition_frame_dropped");
        assert_eq!([call.get_totals(CALLER).lost_count, dropped_count], [expected_count; 2]);
    }
}

fn assert_no_loss_in_pause(mut call: Call, pause_ms: u64) {
    for (is_suspended, duration_ms) in [(false, 1000), (true, pause_ms), (false, 1000)] {
        call.network.parties[LISTENER].is_suspended = is_suspended;
        call.send_for(duration_ms, &[Track::Data]);
    }
    call.stop_parties(CALLER);
    call.assert_exact_totals(0, false);
    assert_eq!(call.get_totals(CALLER).lost_count, 0, "fresh data frames were skipped");
}

/// The listener takes the pause for a restore and skips the segments of that time, so they are sealed again.
#[test]
fn paused_listener_gets_every_data_frame() {
    assert_no_loss_in_pause(Call::connect(0, LinkProfile::default()), 1100);
}

#[test]
fn listener_accepts_the_data_frames_of_a_pause_that_is_no_restore() {
    // A call's freshness window is 2 s, less the uncertainty about the sender's clock.
    for pause_ms in [1100, 1300, 1500] {
        let mut call = Call::connect(0, LinkProfile::default());
        call.network.parties[LISTENER].node.node_mut().set_restore_check(Box::new(|_, _| false));
        assert_no_loss_in_pause(call, pause_ms);
    }
}

#[test]
fn caller_sends_nothing_of_a_timed_out_call_in_the_next() {
    // A frame from the start of the outage is sealed. A later one stays queued, because the listener is not heard.
    for delay_ms in [0, 5000] {
        let mut call = Call::connect(1, LinkProfile::default());
        let create_frame = |text: &'static str| Frame { track: Track::Data, is_keyframe: false, payload: text.into() };
        call.network.parties[CALLER].is_partitioned = true;
        call.network.run_for(delay_ms);
        call.network.parties[CALLER].node.node_mut().send_frame(call.network.now, create_frame("old")).unwrap();
        call.network.run_for(17_000);
        call.network.parties[CALLER].is_partitioned = false;
        call.network.run_for(5000);
        call.network.parties[CALLER].node.node_mut().send_frame(call.network.now, create_frame("new")).unwrap();
        call.network.run_for(2000);
        let frames = call.network.events[LISTENER].iter().filter_map(CallEvent::get_frame);
        assert_eq!(Vec::from_iter(frames.map(|received| &received.frame.payload[..])), [b"new"]);
        call.sent_counts[CALLER] = 2;
        assert_eq!(call.get_totals(CALLER).unconfirmed_count, 1);
        assert!(call.network.events[CALLER].iter().any(|event| matches!(event, CallEvent::Redialed { .. })));
    }
}
