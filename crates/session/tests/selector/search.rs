//! Delays of a search that end when their reason has.

use super::*;

#[test]
fn search_restarts_when_the_stalled_relay_falls_silent() {
    for stall_ms in (10_000..12_400).step_by(200) {
        let mut network = Network::start(SelectorRole::Viewer, 4, 1);
        let index = network.get_healthy_relays()[0];
        let set_supply = |network: &mut Network, supply| {
            network.relays.iter_mut().for_each(|relay| (relay.supply, relay.stated_supply) = (supply, supply));
        };
        set_supply(&mut network, Supply::Stalled);
        network.run_for_ms(stall_ms);
        set_supply(&mut network, Supply::Complete);
        network.relays[index].is_running = false;
        network.run_for_ms(1000);
        assert_eq!(network.get_healthy_relays().len(), 1, "stall_ms = {stall_ms}");
    }
}

#[test]
fn client_reconnects_at_once_when_its_only_relay_closes_an_old_link() {
    for role in [SelectorRole::Viewer, SelectorRole::Publisher] {
        let mut network = Network::new(role, 1, 1);
        network.run_for_ms(2000);
        let link = network.relays[0].links.remove(0);
        network.relays[0].endpoint.close(link);
        network.run_for_ms(400);
        assert!(network.activation_count == 2 && network.get_healthy_relays() == [0], "role = {role:?}");
    }
}

#[test]
fn viewer_retries_a_relay_that_had_failed_once_its_own_drains() {
    let mut network = Network::start(SelectorRole::Viewer, 2, 1);
    let (first_index, first_link) = (network.get_healthy_relays()[0], network.get_healthy_links()[0]);
    network.selector.reject(network.now.instant, first_link, FailoverReason::InvalidData, network.client.node_mut());
    network.run_for_ms(600);
    let link = network.get_healthy_links()[0];
    network.selector.handle_refusal(network.now.instant, link, Refusal::Draining, 0, network.client.node_mut());
    network.run_for_ms(1000);
    assert_eq!(network.get_healthy_relays(), [first_index]);
}
