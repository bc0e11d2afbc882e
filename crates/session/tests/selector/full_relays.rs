//! What a viewer costs the relays that do not serve it.

use blindrelay_session::message::{Message, Refusal};
use blindrelay_session::{MessageEndpoint, SelectorRole};
use blindrelay_transport::RefusalHint;

use crate::network::Network;

fn set_full(network: &mut Network, index: usize, is_full: bool) {
    let limit = if is_full { 0 } else { usize::MAX };
    network.relays[index].endpoint.set_viewer_queue_limit(network.now.instant, limit);
}

/// Returns the datagrams that the client sends in the next 20 s.
fn count_datagrams(network: &mut Network) -> usize {
    network.datagram_count = 0;
    network.run_for_ms(20_000);
    network.datagram_count
}

#[test]
fn refused_viewer_causes_no_handshake_and_few_datagrams_and_finds_the_one_relay_with_room() {
    for (relay_count, max_datagram_count) in [(1, 25), (4, 35), (24, 110)] {
        for seed in 0..10 {
            let mut network = Network::new(SelectorRole::Viewer, relay_count, seed);
            (0..relay_count.into()).for_each(|index| set_full(&mut network, index, true));
            network.run_for_ms(3000);
            let datagram_count = count_datagrams(&mut network);
            assert!(datagram_count <= max_datagram_count, "{datagram_count} datagrams to {relay_count} relays");
            assert!(network.relays.iter().all(|relay| relay.initiation_count == 0));
            assert!(network.selector.get_refusal_time().is_some());

            let index = seed as usize % usize::from(relay_count);
            set_full(&mut network, index, false);
            network.run_for_ms(7000);
            assert_eq!(network.get_healthy_relays(), [index], "relay_count = {relay_count}, seed = {seed}");
            assert_eq!(network.selector.get_refusal_time(), None);
        }
    }
}

#[test]
fn one_full_relay_does_not_slow_the_search_for_others() {
    for seed in 0..10 {
        let mut network = Network::new(SelectorRole::Viewer, 12, seed);
        set_full(&mut network, 0, true);
        network.relays[1..11].iter_mut().for_each(|relay| relay.is_running = false);
        network.run_for_ms(600);
        assert_eq!(network.get_healthy_relays(), [11], "seed = {seed}");
    }
}

#[test]
fn unanswered_viewer_slows_down() {
    for (relay_count, max_datagram_count) in [(1, 240), (4, 280)] {
        let mut network = Network::new(SelectorRole::Viewer, relay_count, 1);
        network.relays.iter_mut().for_each(|relay| relay.is_hearing = false);
        network.run_for_ms(9000);
        let datagram_count = count_datagrams(&mut network);
        assert!(datagram_count <= max_datagram_count, "{datagram_count} datagrams to {relay_count} relays");
    }
}

#[test]
fn relay_keeps_free_slots_for_the_waiting_viewers_of_its_zone() {
    let mut network = Network::new(SelectorRole::Viewer, 2, 1);
    network.relays[0].is_running = false;
    set_full(&mut network, 1, true);
    network.run_for_ms(200);
    // Relay 1 has refused a local viewer. The same client now stands for a viewer of another zone.
    network.set_zones(1);
    set_full(&mut network, 1, false);
    network.run_for_ms(1200);
    assert_eq!(network.relays[1].initiation_count, 0);
    network.run_for_ms(1500);
    assert_eq!(network.get_healthy_relays(), [1]);
}

#[test]
fn false_steering_hints_at_most_double_the_attempts_and_hide_no_relay() {
    for seed in 0..10 {
        let mut network = Network::new(SelectorRole::Viewer, 4, seed);
        for index in 0..4 {
            set_full(&mut network, index, true);
            network.relays[index]
                .endpoint
                .set_refusal_hint(RefusalHint { steering: Some(1), ..RefusalHint::default() });
        }
        network.run_for_ms(3000);
        let datagram_count = count_datagrams(&mut network);
        assert!(datagram_count <= 2 * 35, "datagram_count = {datagram_count}, seed = {seed}");
        set_full(&mut network, 3, false);
        network.run_for_ms(5000);
        assert_eq!(network.get_healthy_relays(), [3], "seed = {seed}");
    }
}

#[test]
fn viewer_obeys_retry_after_of_a_capacity_refusal_for_at_most_8_s() {
    for (retry_after_ms, expected_wait_ms) in [(4000, 4000), (u16::MAX, 8000)] {
        let mut network = Network::new(SelectorRole::Viewer, 1, 1);
        set_full(&mut network, 0, true);
        network.relays[0].endpoint.set_refusal_hint(RefusalHint { retry_after_ms, ..RefusalHint::default() });
        network.run_for_ms(200);
        set_full(&mut network, 0, false);
        network.run_for_ms(expected_wait_ms - 200);
        assert_eq!(network.relays[0].initiation_count, 0, "retry_after_ms = {retry_after_ms}");
        network.run_for_ms(1000);
        assert_eq!(network.get_healthy_relays(), [0], "retry_after_ms = {retry_after_ms}");
    }
}

#[test]
fn viewer_obeys_retry_after_of_a_refusal_on_its_link() {
    let mut network = Network::new(SelectorRole::Viewer, 1, 1);
    network.run_for_ms(1000);
    let relay = &mut network.relays[0];
    relay.initiation_count = 0;
    relay.endpoint.send(relay.links[0], &Message::Refusal { refusal: Refusal::Full, retry_after_ms: 4000 });
    network.run_for_ms(4000);
    assert_eq!(network.relays[0].initiation_count, 0);
    network.run_for_ms(1000);
    assert_eq!(network.get_healthy_relays(), [0]);
}
