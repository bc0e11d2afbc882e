//! A call continues while all relays restart in turn.

use std::ops::Range;

use blindrelay_client::{CallEvent, Frame, LinkProfile, Track};
use blindrelay_proto::Entropy;

use crate::network::{Network, Shaper};
use crate::paths::send_frames;

const RELAY_COUNT: u8 = 5;
const FRAME_INTERVAL_MS: usize = 20;

struct ObservedCall {
    network: Network,
    /// By party, the time since its latest frame.
    silences_ms: [usize; 2],
    max_silence_ms: usize,
}

impl ObservedCall {
    /// Each party sends `frame_count` frames, and neither may miss one.
    fn send_frames(&mut self, frame_count: usize) {
        for _ in 0..frame_count {
            send_frames(&mut self.network, 1);
            for (events, silence_ms) in self.network.events.iter_mut().zip(&mut self.silences_ms) {
                assert!(!events.iter().any(|event| matches!(event, CallEvent::Gap { .. })), "a frame is missing");
                let has_frame = events.drain(..).any(|event| matches!(event, CallEvent::Frame(_)));
                *silence_ms = if has_frame { 0 } else { *silence_ms + FRAME_INTERVAL_MS };
                self.max_silence_ms = self.max_silence_ms.max(*silence_ms);
            }
        }
    }
}

/// Restarts the relays 40 times in random rounds, with the timing of real processes that carry other calls too.
/// Returns the longest time in which a party got no frame.
fn measure_max_silence_ms(seed: u64) -> usize {
    let mut network = Network::new(RELAY_COUNT, seed);
    network.add_caller(LinkProfile { rtt_ms: 80.0, jitter_ms: (seed % 3 * 4) as f64, ..LinkProfile::default() });
    network.run_for(3000);
    let mut entropy = Entropy::from_seed(seed);
    let mut draw_number = |range: Range<usize>| range.start + entropy.generate_u64() as usize % range.len();
    let mut call = ObservedCall { network, silences_ms: [0; 2], max_silence_ms: 0 };
    let mut indexes = Vec::new();
    call.send_frames(200);
    for _ in 0..40 {
        if indexes.is_empty() {
            indexes.extend(0..usize::from(RELAY_COUNT));
        }
        let index = indexes.swap_remove(draw_number(0..indexes.len()));
        call.network.run_for(draw_number(0..FRAME_INTERVAL_MS) as u64);
        call.network.relays[index].node.node_mut().start_drain(call.network.now);
        call.send_frames(draw_number(50..90));
        while !call.network.relays[index].node.node().is_drained() {
            call.send_frames(1);
        }
        call.network.relays[index].is_partitioned = true;
        call.send_frames(draw_number(2..20));
        call.network.restart_relay(index);
        call.send_frames(draw_number(25..50));
    }
    call.max_silence_ms
}

/// A proposal that a transit's change or a crossing proposal had voided was repeated only after 700 ms. With the
/// seed 1032, the transit changes before the source's bridge exists.
#[test]
fn rolling_restart_interrupts_a_call_for_at_most_400_ms() {
    let silences_ms = Vec::from_iter((0..40).chain([1032]).map(measure_max_silence_ms));
    assert!(silences_ms.iter().all(|silence_ms| *silence_ms <= 400), "longest silences by seed: {silences_ms:?}");
}

/// The source's link is slow while the call is set up, which is when its standby measures the path. Much later, the
/// call's relay drains. Returns the frames that the source lacks from then on.
fn count_losses_after_slow_setup(seed: u64, is_uplink_slow: bool) -> usize {
    let mut network = Network::new(3, seed);
    let caller = network.add_caller(LinkProfile { rtt_ms: 80.0, ..LinkProfile::default() });
    network.parties[caller].inbound_shaper = Some(Shaper::new_link(100, 1000));
    network.parties[caller].shaper = is_uplink_slow.then(|| Shaper::new_link(100, 1000));
    network.run_for(4000);
    (network.parties[caller].inbound_shaper, network.parties[caller].shaper) = (None, None);
    network.run_for(3000);
    for index in 0..1250_usize {
        if index == 1000 {
            network.events[caller].clear();
            let address = network.parties[caller].node.node().get_relay();
            let relay = network.relays.iter_mut().find(|relay| Some(relay.address) == address).unwrap();
            relay.node.node_mut().start_drain(network.now);
        }
        let frame = Frame { track: Track::Video, is_keyframe: index.is_multiple_of(50), payload: vec![0; 1500].into() };
        network.parties[0].node.node_mut().send_frame(network.now, &frame).unwrap();
        send_frames(&mut network, 1);
    }
    network.events[caller].iter().filter(|event| matches!(event, CallEvent::Gap { .. })).count()
}

#[test]
fn move_keeps_the_video_after_the_standby_was_briefly_slow() {
    assert_eq!([0, 1, 2, 3].map(|seed| count_losses_after_slow_setup(seed, false)), [0; 4], "gaps by seed");
}

/// With both directions slow, the call leaves its first relay, whose link then counts as congested while it is idle.
#[test]
fn move_keeps_the_video_at_a_relay_that_the_call_has_left_for_congestion() {
    assert_eq!([0, 1, 2, 3].map(|seed| count_losses_after_slow_setup(seed, true)), [0; 4], "gaps by seed");
}
