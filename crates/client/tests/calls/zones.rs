//! The zones of the relays that calls and publishers use while one relay is down or answers late.

use std::net::SocketAddr;

use blindrelay_client::LinkProfile;

use crate::network::{LISTENER, Network};
use crate::paths::{count_frames, send_frames};

fn get_zone_index(network: &Network, address: SocketAddr, zone_count: usize) -> usize {
    network.relays.iter().position(|relay| relay.address == address).unwrap() % zone_count
}

#[test]
fn call_uses_the_reporters_zone_while_its_best_relay_is_down() {
    for seed in 0..8 {
        let mut network = Network::with_zones(9, 3, seed);
        let best_relay = network.ranking[0];
        network.relays.iter_mut().for_each(|relay| relay.is_partitioned = relay.address == best_relay);
        network.run_for(2000);
        let caller = network.add_caller(LinkProfile::default());
        network.run_for(100);
        send_frames(&mut network, 50);
        network.run_for(200);
        assert_eq!(count_frames(&network), [50; 2], "seed {seed}");
        for party in [LISTENER, caller] {
            let relay = network.parties[party].node.node().get_relay().unwrap();
            assert_eq!(get_zone_index(&network, relay, 3), get_zone_index(&network, best_relay, 3), "seed {seed}");
        }
    }
}

#[test]
fn publisher_uses_two_zones_whichever_relay_is_down() {
    for (seed, dead_index) in (0..18).zip((0..6).cycle()) {
        let mut network = Network::with_zones(6, 2, seed / 6);
        network.relays[dead_index].is_partitioned = true;
        network.add_publisher();
        network.run_for(2500);
        let statuses = network.publishers[0].node.node().list_link_statuses();
        let mut zones = Vec::from_iter(statuses.iter().map(|status| get_zone_index(&network, status.address, 2)));
        zones.sort_unstable();
        assert_eq!(zones, [0, 1], "seed {seed}");
    }
}

#[test]
fn call_moves_to_the_reporters_zone_after_its_best_relay_has_answered_late() {
    for seed in 0..8 {
        let mut network = Network::with_zones(6, 2, seed);
        network.run_for(2000);
        let best_relay = network.ranking[0];
        let caller = network.add_caller(LinkProfile::default());
        // The first initiations are lost.
        for (is_partitioned, duration_ms) in [(true, 150), (false, 850)] {
            network
                .relays
                .iter_mut()
                .for_each(|relay| relay.is_partitioned = is_partitioned && relay.address == best_relay);
            network.run_for(duration_ms);
        }
        send_frames(&mut network, 50);
        network.run_for(200);
        assert_eq!(count_frames(&network), [50; 2], "seed {seed}");
        for party in [LISTENER, caller] {
            let relay = network.parties[party].node.node().get_relay().unwrap();
            assert_eq!(get_zone_index(&network, relay, 2), get_zone_index(&network, best_relay, 2), "seed {seed}");
        }
    }
}
