//! A source on a narrow uplink whose reporter restarts.

use blindrelay_client::{CallEvent, CallState, Frame, LinkProfile, Track};

use crate::network::{Network, Shaper};

const MAX_FRAME_COUNT: usize = 3000;

/// Returns the milliseconds from the reporter's restart to the new call, while the source sends 32 kbit/s of audio.
fn measure_redial(rate_kbps: usize, rtt_ms: f64, seed: u64) -> usize {
    let mut network = Network::new(3, seed);
    let caller = network.add_caller(LinkProfile { rtt_ms, jitter_ms: 1.0, ..LinkProfile::default() });
    network.parties[caller].shaper = Some(Shaper::new(rate_kbps, 1600, 300));
    network.parties[caller].node.node_mut().session_mut().set_max_audio_length(80);
    let send_audio = |network: &mut Network| {
        let audio = Frame { track: Track::Audio, is_keyframe: false, payload: vec![0; 80].into() };
        // A frame is refused while no call is connected.
        network.parties[caller].node.node_mut().send_frame(network.now, audio).ok();
        network.run_for(20);
    };
    (0..500 + seed % 50).for_each(|_| send_audio(&mut network));
    network.replace_listener();
    network.events[caller].clear();
    let is_connected = |network: &Network| {
        let mut events = network.events[caller].iter().skip_while(|event| !matches!(event, CallEvent::Redialed { .. }));
        events.any(|event| matches!(event, CallEvent::State(CallState::Connected { .. })))
    };
    let frame_count = (0..MAX_FRAME_COUNT).position(|_| {
        send_audio(&mut network);
        is_connected(&network)
    });
    frame_count.unwrap_or(MAX_FRAME_COUNT) * 20
}

#[test]
fn audio_of_the_lost_call_does_not_delay_a_redial() {
    for (rate_kbps, rtt_ms) in [(40, 2.0), (64, 2.0), (56, 150.0)] {
        let mut durations_ms = Vec::from_iter((0..20).map(|seed| measure_redial(rate_kbps, rtt_ms, seed)));
        durations_ms.sort();
        assert!(durations_ms[17] <= 3000, "rate_kbps = {rate_kbps}, rtt_ms = {rtt_ms}: {durations_ms:?}");
    }
}
