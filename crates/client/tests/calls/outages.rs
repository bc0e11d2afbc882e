//! Who keeps the line when a party is cut off.

use blindrelay_client::{CallEnd, CallEvent, CallState, Frame, LinkProfile, SessionEnd, Track};

use crate::network::{LISTENER, Network};

fn find_end(events: &[CallEvent]) -> Option<CallEnd> {
    events.iter().find_map(|event| if let CallEvent::State(CallState::Ended(end)) = event { Some(*end) } else { None })
}

/// Returns a network in which caller 1 is connected, and caller 2 has just found the line busy.
fn create_contested_line(seed: u64) -> Network {
    let mut network = Network::new(2, seed);
    network.add_caller(LinkProfile::default());
    network.run_for(1000 + seed * 50);
    network.add_caller(LinkProfile::default());
    network.run_for(300);
    network
}

#[test]
fn outage_of_the_listener_does_not_free_the_line() {
    for seed in 0..10 {
        let mut network = create_contested_line(seed);
        network.parties[LISTENER].is_partitioned = true;
        network.run_for(2100);
        network.parties[LISTENER].is_partitioned = false;
        network.run_for(4000);
        let ends = [1, 2].map(|index| find_end(&network.events[index]));
        assert_eq!(ends, [None, Some(CallEnd::Session(SessionEnd::Busy))], "seed {seed}");
    }
}

#[test]
fn outage_of_the_caller_frees_the_line_after_2_seconds() {
    for seed in 0..10 {
        let mut network = create_contested_line(seed);
        network.parties[1].is_partitioned = true;
        network.run_for(2010);
        assert_eq!(find_end(&network.events[LISTENER]), Some(CallEnd::Session(SessionEnd::Replaced)), "seed {seed}");
    }
}

#[test]
fn crash_loop_of_another_device_does_not_displace_a_live_listener() {
    let mut network = Network::new(2, 0);
    for _ in 0..9 {
        let index = network.add_listener();
        network.run_for(800);
        network.parties[index].is_suspended = true;
    }
    let caller = network.add_caller(LinkProfile::default());
    network.run_for(3000);
    assert!(network.events[caller].iter().any(|event| matches!(event, CallEvent::State(CallState::Connected { .. }))));
}

#[test]
fn keyframe_request_is_repeated_until_a_keyframe_arrives() {
    let mut network = Network::new(2, 0);
    let caller = network.add_caller(LinkProfile::default());
    network.run_for(2000);
    // Sends 3 s of video, and returns the number of requests that the caller got.
    let send_video = |network: &mut Network, has_keyframe: bool| {
        network.events[caller].clear();
        for index in 0..75 {
            let is_keyframe = has_keyframe && index == 0;
            let frame = Frame { track: Track::Video, is_keyframe, payload: vec![0; 100].into() };
            network.parties[caller].node.node_mut().send_frame(network.now, frame).unwrap();
            network.run_for(40);
        }
        network.events[caller].iter().filter(|event| matches!(event, CallEvent::KeyframeRequested)).count()
    };
    assert_eq!(send_video(&mut network, true), 0);
    network.parties[LISTENER].node.node_mut().request_keyframe(network.now);
    assert_eq!(send_video(&mut network, false), 3);
    network.run_for(100);
    assert_eq!(send_video(&mut network, true), 0);
}
