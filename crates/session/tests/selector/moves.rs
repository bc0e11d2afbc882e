//! Changes of the candidates while links to them are in use.

use std::time::Duration;

use blindrelay_proto::Contact;
use blindrelay_session::{Candidate, SelectorRole};

use crate::SEEDS;
use crate::network::Network;

/// Makes the first `relay_count` relays the candidates.
fn list_relays(network: &mut Network, relay_count: usize) {
    let relays = network.relays.iter().take(relay_count);
    network.selector.set_candidates(relays.map(|relay| Candidate { contact: relay.contact, steering: 0, zone: None }));
}

#[test]
fn relay_that_is_listed_again_is_used() {
    for seed in SEEDS {
        let mut network = Network::start(SelectorRole::CallParty, 2, seed);
        list_relays(&mut network, 1);
        network.run_for_ms(3000);
        assert_eq!(network.get_healthy_relays(), [0]);
        list_relays(&mut network, 2);
        network.run_for_ms(1000);
        assert_eq!(network.get_healthy_relays(), [0, 1]);
    }
}

#[test]
fn links_follow_their_relays_to_new_addresses_without_an_interruption() {
    for (role, relay_count) in [
        (SelectorRole::CallParty, 2),
        (SelectorRole::CallParty, 4),
        (SelectorRole::Viewer, 1),
        (SelectorRole::Viewer, 4),
    ] {
        for seed in SEEDS {
            println!("{role:?}, {relay_count} relays, seed {seed}");
            let mut network = Network::start(role, relay_count, seed);
            network.relays.iter_mut().for_each(|relay| relay.contact.address.set_ip([127, 0, 0, 3].into()));
            list_relays(&mut network, relay_count.into());
            for _ in 0..300 {
                assert!(!network.get_healthy_links().is_empty());
                network.run_for_ms(10);
            }
            let is_listed = |contact: Contact| network.relays.iter().any(|relay| relay.contact == contact);
            assert!(
                network.selector.active_links().all(|link| network.selector.get_contact(link).is_some_and(is_listed))
            );
            assert_eq!(network.get_healthy_links().len(), role.get_link_count());
            assert!(network.max_gap <= Duration::from_millis(20), "{:?}", network.max_gap);
        }
    }
}
