//! The spare link of a viewer near its relay.

use super::*;

/// Returns a viewer that has played for 6 s in a zone of `relay_count` relays, beside another zone, and its relay's index.
fn start_viewer(relay_count: usize, seed: u64) -> (Network, usize) {
    let mut network = Network::new(SelectorRole::Viewer, 2 * relay_count as u16, seed);
    network.set_zones(relay_count);
    network.run_for_ms(6000);
    network.relays.iter_mut().for_each(|relay| relay.initiation_count = 0);
    (network.activation_count, network.max_gap) = (0, Duration::ZERO);
    let index = network.get_healthy_relays()[0];
    (network, index)
}

#[test]
fn failover_to_the_spare_link_needs_no_handshake() {
    for seed in SEEDS {
        let (mut network, index) = start_viewer(2, seed);
        let attempt_count = network.attempted_links.len();
        network.relays[index].is_running = false;
        assert_failover(&mut network, index, 1500, FailoverReason::Silence);
        network.run_for_ms(20_000);
        assert_eq!((network.attempted_links.len(), network.activation_count), (attempt_count, 1));
    }
}

#[test]
fn stall_of_all_relays_does_not_activate_the_spare_link() {
    for seed in SEEDS {
        let (mut network, _) = start_viewer(2, seed);
        for relay in &mut network.relays {
            (relay.supply, relay.stated_supply) = (Supply::Stalled, Supply::Stalled);
        }
        network.run_for_ms(5000);
        assert_eq!(network.activation_count, 0);
    }
}

#[test]
fn dead_spare_link_delays_a_failover_to_another_zone_no_more_than_a_handshake() {
    for seed in SEEDS {
        let (mut network, _) = start_viewer(2, seed);
        network.relays[..2].iter_mut().for_each(|relay| relay.is_running = false);
        network.run_for_ms(3000);
        assert!(matches!(network.get_healthy_relays()[..], [2 | 3]));
        assert!(network.max_gap <= Duration::from_millis(900), "max_gap = {:?}", network.max_gap);
    }
}

#[test]
fn dead_relay_gets_no_spare_link_until_it_is_said_to_run_again() {
    for seed in SEEDS {
        let (mut network, index) = start_viewer(2, seed);
        let attempt_count = network.attempted_links.len();
        network.relays[1 - index].is_running = false;
        network.run_for_ms(20_000);
        assert_eq!((network.selector.links().count(), network.attempted_links.len()), (1, attempt_count));
        network.relays[1 - index].is_running = true;
        network.selector.handle_relay_return(network.now.instant, network.relays[1 - index].contact.key);
        network.run_for_ms(1000);
        assert_eq!((network.selector.links().count(), network.relays[1 - index].initiation_count > 0), (2, true));
    }
}

#[test]
fn outage_of_the_own_link_does_not_activate_the_spare_link() {
    for seed in SEEDS {
        let (mut network, _) = start_viewer(2, seed);
        network.set_own_link(create_profile(100.0, 40.0));
        network.run_for_ms(500);
        assert_eq!(network.activation_count, 0);
    }
}

#[test]
fn viewer_in_a_zone_of_four_relays_has_no_spare_link() {
    for (relay_count, expected_link_count) in [(3, 2), (4, 1)] {
        assert_eq!(start_viewer(relay_count, 1).0.selector.links().count(), expected_link_count);
    }
}

#[test]
fn spare_link_to_a_restarted_relay_delays_the_failover_by_one_round_and_keeps_the_viewer_in_its_zone() {
    for seed in SEEDS {
        let (mut network, index) = start_viewer(2, seed);
        // The relay forgets its links, and nothing tells the viewer.
        network.relays[1 - index].endpoint.close_all();
        let mut outbox = blindrelay_proto::Outbox::default();
        blindrelay_proto::Node::advance(&mut network.relays[1 - index].endpoint, network.now, &mut outbox);
        network.relays[index].is_running = false;
        network.run_for_ms(1500);
        assert_eq!(network.get_healthy_relays(), [1 - index]);
        assert!(network.max_gap <= Duration::from_millis(600), "max_gap = {:?}", network.max_gap);
    }
}

#[test]
fn spare_link_returns_after_an_outage_of_the_own_link() {
    for (seed, (outage_ms, recovery_ms)) in SEEDS.zip([(800, 25_000), (3500, 125_000)].into_iter().cycle()) {
        let (mut network, _) = start_viewer(2, seed);
        network.set_own_link(create_profile(100.0, 40.0));
        network.run_for_ms(outage_ms);
        network.set_own_link(create_profile(0.0, 40.0));
        network.run_for_ms(recovery_ms);
        assert_eq!(network.selector.links().count(), 2, "outage_ms = {outage_ms}");
    }
}
