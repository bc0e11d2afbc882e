//! Bundles that arrive behind an invalid one.

use blindrelay_proto::{Bundle, Instant};
use blindrelay_session::message::Start;
use blindrelay_transport::{Flow, LinkId, Tap};
use bytes::Bytes;

use crate::network::{Network, STEP_MS};

#[test]
fn bundles_behind_an_altered_one_are_accepted_if_the_next_relay_starts_after_them() {
    let mut network = Network::start();
    network.has_roster = true;
    network.run_for(2);
    let bundles = network.create_bundles_with_altered_first();
    network.get_first_relay().bundles.extend(bundles);
    network.has_frames = true;
    network.run_for(2);
    assert_eq!((network.used_relays.len(), &network.frame_counters[..3]), (2, &[1, 2, 3][..]));
}

/// Sends an altered copy before each bundle.
struct AlteredCopyTap;

impl Tap for AlteredCopyTap {
    fn is_rewriting(&self, _now: Instant) -> bool {
        true
    }

    fn rewrite(&mut self, _now: Instant, _link: LinkId, flow: Flow, payload: Bytes) -> Vec<Bytes> {
        let mut altered = payload.to_vec();
        *altered.last_mut().unwrap() ^= 1;
        if flow == Flow::Media { vec![altered.into(), payload] } else { vec![payload] }
    }
}

#[test]
fn bundles_behind_an_altered_copy_wait_only_for_a_gap_and_are_not_requested_again() {
    let mut network = Network::start();
    network.has_roster = true;
    network.run_for(2);
    network.get_first_relay().endpoint.set_tap(Box::new(AlteredCopyTap));
    let mut last_sequence = 0;
    for counter in 0..5 {
        let bytes = network.seal_bundle();
        last_sequence = Bundle::decode(&bytes).unwrap().sequence;
        network.get_first_relay().bundles.extend((counter != 3).then_some(bytes));
    }
    network.run_for_ms(100);
    assert_eq!(network.frame_counters, [0, 1, 2]);

    // Both relays stall, so the viewer keeps subscribing.
    network.relays.iter_mut().for_each(|relay| relay.forwarding_interval_ms = 1_000_000);
    network.run_for(8);
    assert_eq!(network.frame_counters, [0, 1, 2, 4]);
    assert_eq!(network.last_start, Some(Start::After(last_sequence)));
}

#[test]
fn delay_of_the_bundles_behind_an_altered_one_counts_toward_their_hold_duration() {
    for (delay_ms, expected_hold_ms) in [(0, 1500), (600, 900), (2200, 0)] {
        let mut network = Network::start();
        (network.has_roster, network.has_frames) = (true, true);
        network.run_for(2);
        // The other relay is silent, so it cannot fill the gap.
        network.has_frames = false;
        network.relays[1 - network.used_relays[0]].response_interval_ms = 1_000_000;
        network.run_for_ms(100);
        let frame_count = network.frame_counters.len();

        network.get_first_relay().forwarding_interval_ms = 1_000_000;
        network.get_first_relay().bundles = network.create_bundles_with_altered_first().into();
        network.run_for_ms(delay_ms);
        network.get_first_relay().forwarding_interval_ms = STEP_MS;
        network.run_for_ms(STEP_MS);
        network.get_first_relay().response_interval_ms = 1_000_000;

        let hold_ms = (0..2000u64).step_by(STEP_MS as usize).find(|_| {
            network.run_for_ms(STEP_MS);
            network.frame_counters.len() == frame_count + 3
        });
        assert!(
            hold_ms.is_some_and(|hold_ms| hold_ms.abs_diff(expected_hold_ms) <= 50),
            "delay_ms = {delay_ms}, hold_ms = {hold_ms:?}, expected_hold_ms = {expected_hold_ms}"
        );
    }
}

#[test]
fn bundles_held_from_two_relays_are_released_in_sender_order() {
    let mut network = Network::start();
    network.has_roster = true;
    network.run_for(2);
    let [altered, first, second, third] = network.create_bundles_with_altered_first();
    network.relays.iter_mut().for_each(|relay| relay.forwarding_interval_ms = 1_000_000);
    let first_index = network.used_relays[0];
    let deliveries = [(first_index, vec![altered.clone(), third]), (1 - first_index, vec![altered, first, second])];
    for (index, bundles) in deliveries {
        (network.relays[index].bundles, network.relays[index].forwarding_interval_ms) = (bundles.into(), STEP_MS);
        network.run_for_ms(STEP_MS);
        network.relays[index].forwarding_interval_ms = 1_000_000;
        network.run_for_ms(300);
    }
    network.run_for(2);
    assert_eq!(network.frame_counters, [1, 2, 3]);
}

#[test]
fn leave_releases_the_bundles_behind_an_altered_one() {
    let mut network = Network::start();
    network.has_roster = true;
    network.run_for(2);
    network.get_first_relay().bundles = network.create_bundles_with_altered_first().into();
    network.run_for_ms(STEP_MS);
    network.viewer.leave(network.now);
    network.run_for_ms(STEP_MS);
    assert_eq!(network.frame_counters, [1, 2, 3]);
}
