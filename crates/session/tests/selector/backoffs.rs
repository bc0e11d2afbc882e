//! A backoff ends when its reason does, and no list of dead candidates hides a running relay.

use std::time::Duration;

use blindrelay_net::impairment::LinkProfile;
use blindrelay_proto::timeouts::MAX_RESUME_DURATION;
use blindrelay_session::message::{Message, Refusal, Supply};
use blindrelay_session::{MessageEndpoint, SelectorRole};

use crate::SEEDS;
use crate::network::{Network, Relay, create_profile};

fn set_supply(relay: &mut Relay, supply: Supply) {
    relay.supply = supply;
    relay.stated_supply = supply;
}

#[test]
fn waiting_viewer_leaves_a_cut_off_relay_within_3_s_of_the_start() {
    for (seed, local_count) in SEEDS.zip([1, 4].into_iter().cycle()) {
        let mut network = Network::new(SelectorRole::Viewer, 4, seed);
        network.selector.set_local_count(local_count);
        network.relays.iter_mut().for_each(|relay| set_supply(relay, Supply::Stalled));
        network.run_for_ms(100_000 + seed * 450);
        let link = network.selector.active_links().next().unwrap();
        let contact = network.selector.get_contact(link).unwrap();
        for relay in network.relays.iter_mut().filter(|relay| relay.contact != contact) {
            set_supply(relay, Supply::Complete);
        }
        network.run_for_ms(2500);
        assert_eq!(network.get_healthy_links().len(), 1, "seed {seed}");
    }
}

#[test]
fn waiting_viewer_leaves_a_cut_off_zone_within_3_s_of_the_start() {
    for seed in SEEDS {
        let mut network = Network::new(SelectorRole::Viewer, 8, seed);
        network.set_zones(4);
        network.selector.set_local_count(seed as usize % 2 * 4);
        network.relays.iter_mut().for_each(|relay| set_supply(relay, Supply::Stalled));
        network.run_for_ms(100_000 + seed * 450);
        let link = network.selector.active_links().next().unwrap();
        let zone_index = usize::from(network.selector.get_contact(link).unwrap().address.port()) / 4;
        network.relays[(1 - zone_index) * 4..][..4].iter_mut().for_each(|relay| set_supply(relay, Supply::Complete));
        network.run_for_ms(2500);
        assert_eq!(network.get_healthy_links().len(), 1, "seed {seed}");
    }
}

/// Returns a viewer that has waited long enough to poll, and the index of its relay. Relays 0 to 2 are in its zone, and
/// relays 3 to 5 in another.
fn create_waiting_viewer(seed: u64) -> (Network, usize) {
    let mut network = Network::new(SelectorRole::Viewer, 6, seed);
    network.set_zones(3);
    network.relays.iter_mut().for_each(|relay| set_supply(relay, Supply::Stalled));
    network.run_for_ms(25_000 + seed * 450);
    let link = network.selector.active_links().next().unwrap();
    let index = usize::from(network.selector.get_contact(link).unwrap().address.port());
    (network, index)
}

#[test]
fn waiting_viewer_stays_in_its_zone_if_a_neighbor_has_the_stream() {
    // A neighbor with the longer round trip answers after the remote relay.
    for (seed, local_rtt_ms) in SEEDS.zip([40.0, 160.0].into_iter().cycle()) {
        let (mut network, own_index) = create_waiting_viewer(seed);
        for index in (0..6).filter(|index| *index != own_index) {
            set_supply(&mut network.relays[index], Supply::Complete);
            network.set_relay_link(index, create_profile(0.0, if index < 3 { local_rtt_ms } else { 40.0 }));
        }
        network.run_for_ms(3000);
        assert!(
            network.relays[3..].iter().all(|relay| relay.links.is_empty()),
            "seed {seed} subscribed in another zone"
        );
        assert_eq!(network.get_healthy_links().len(), 1, "seed {seed}");
    }
}

#[test]
fn waiting_viewer_finds_a_neighbor_within_3_s_if_the_other_zone_is_cut_off() {
    for seed in SEEDS {
        let (mut network, own_index) = create_waiting_viewer(seed);
        for index in (0..3).filter(|index| *index != own_index) {
            set_supply(&mut network.relays[index], Supply::Complete);
        }
        network.run_for_ms(2500);
        assert_eq!(network.get_healthy_links().len(), 1, "seed {seed} found no neighbor");
    }
}

#[test]
#[should_panic(expected = "left its zone")]
fn waiting_viewer_stays_in_its_zone_if_its_neighbors_get_the_stream_500_ms_late() {
    for seed in SEEDS {
        let (mut network, own_index) = create_waiting_viewer(seed);
        network.relays[3..].iter_mut().for_each(|relay| set_supply(relay, Supply::Complete));
        network.run_for_ms(500);
        for index in (0..3).filter(|index| *index != own_index) {
            set_supply(&mut network.relays[index], Supply::Complete);
        }
        network.run_for_ms(2500);
        assert!(network.relays[3..].iter().all(|relay| relay.links.is_empty()), "seed {seed} left its zone");
    }
}

#[test]
fn relay_that_has_restarted_replaces_a_draining_one_at_once() {
    for seed in SEEDS {
        let mut network = Network::start(SelectorRole::CallParty, 2, seed);
        network.relays[1].is_running = false;
        network.run_for_ms(40_000 + seed * 900);
        network.relays[1].is_running = true;
        let relay = &mut network.relays[0];
        relay.endpoint.send(relay.links[0], &Message::create_refusal(Refusal::Draining));
        network.run_for_ms(1000);
        assert_eq!(network.get_healthy_relays(), [1], "seed {seed}");
    }
}

/// Returns a viewer whose own link has just recovered from a long narrow period, and whose relay still omits a layer.
fn create_recovered_viewer(seed: u64) -> (Network, usize) {
    let mut network = Network::start(SelectorRole::Viewer, 4, seed);
    let index = network.get_healthy_relays()[0];
    network.selector.trial_rate = Some(200_000.0);
    network.set_own_link(LinkProfile { bandwidth_kbps: 400.0, ..create_profile(0.0, 40.0) });
    network.relays[index].supply = Supply::Incomplete;
    network.run_for_ms(90_000 + seed * 1000);
    network.set_own_link(create_profile(0.0, 40.0));
    (network, index)
}

#[test]
fn source_fault_shortens_the_pause_after_a_narrow_period() {
    for seed in SEEDS {
        let (mut network, index) = create_recovered_viewer(seed);
        network.selector.handle_source_fault(network.now.instant, network.get_healthy_links()[0], false);
        network.run_for_ms(9000);
        assert_ne!(network.get_healthy_relays(), [index], "seed {seed}");
    }
}

#[test]
fn viewer_measures_a_narrow_link_again_within_18_s() {
    for seed in SEEDS {
        let (mut network, index) = create_recovered_viewer(seed);
        network.run_for_ms(21_000);
        assert_ne!(network.get_healthy_relays(), [index], "seed {seed}");
    }
}

#[test]
fn viewer_leaves_a_dead_zone_of_48_addresses_within_3_s() {
    for seed in SEEDS {
        let mut network = Network::new(SelectorRole::Viewer, 60, seed);
        network.selector.set_local_count(48);
        network.run_for_ms(3000);
        network.max_gap = Duration::ZERO;
        network.relays[..48].iter_mut().for_each(|relay| relay.is_running = false);
        network.run_for_ms(4000);
        assert!(network.max_gap < MAX_RESUME_DURATION, "seed {seed}: {:?}", network.max_gap);
    }
}

#[test]
fn viewer_finds_the_last_of_eight_relays() {
    for seed in SEEDS {
        let mut network = Network::new(SelectorRole::Viewer, 8, seed);
        network.relays[..7].iter_mut().for_each(|relay| relay.is_running = false);
        network.run_for_ms(3000);
        assert_eq!(network.get_healthy_relays(), [7], "seed {seed}");
    }
}

#[test]
fn publisher_regains_its_standby_after_both_relays_were_silent() {
    for (seed, delay_ms) in SEEDS.zip((0..).step_by(100)) {
        let mut network = Network::start(SelectorRole::Publisher, 2, seed);
        network.relays.iter_mut().for_each(|relay| relay.is_running = false);
        network.run_for_ms(1600);
        network.relays[0].is_running = true;
        network.run_for_ms(delay_ms);
        network.relays[1].is_running = true;
        network.run_for_ms(4000);
        assert_eq!((network.get_healthy_relays(), network.selector.links().count()), (vec![0, 1], 2), "seed {seed}");
    }
}

/// With 40,000 viewers on 60 relays, 3 handshakes a second from each are the 2,000 that a relay's worker accepts.
#[test]
fn audience_of_a_stalled_publisher_subscribes_nowhere_and_starts_few_handshakes() {
    for seed in SEEDS {
        let mut network = Network::new(SelectorRole::Viewer, 60, seed);
        network.set_zones(if seed % 2 == 0 { 3 } else { 60 });
        network.run_for_ms(2000);
        network.relays.iter_mut().for_each(|relay| set_supply(relay, Supply::Stalled));
        network.activation_count = 0;
        let counts = [2000, 3000, 25_000].map(|duration_ms| {
            let initial_count = network.attempted_links.len();
            network.run_for_ms(duration_ms);
            (network.attempted_links.len() - initial_count) as f64 * 1000.0 / duration_ms as f64
        });
        assert!(
            counts[0] <= 3.0 && counts[1] <= 3.0 && counts[2] <= 1.2,
            "seed {seed}: {counts:?} handshakes a second"
        );
        assert_eq!(network.activation_count, 0);
    }
}

/// Starts a viewer among ten relays in zones of `zone_size`. The first `stalled_count` then stall, and state `poll_interval_ms`.
fn stall_crowded_relays(seed: u64, zone_size: usize, stalled_count: usize, poll_interval_ms: u16) -> Network {
    let mut network = Network::new(SelectorRole::Viewer, 10, seed);
    network.set_zones(zone_size);
    network.run_for_ms(2000);
    for relay in &mut network.relays[..stalled_count] {
        set_supply(relay, Supply::Stalled);
        relay.poll_interval_ms = poll_interval_ms;
    }
    network.max_gap = Duration::ZERO;
    network
}

#[test]
fn viewer_of_crowded_relays_starts_one_handshake_in_the_first_1500_ms_of_a_stall() {
    for (seed, poll_interval_ms) in SEEDS.flat_map(|seed| [(seed, 400), (seed, u16::MAX)]) {
        let mut network = stall_crowded_relays(seed, 10, 10, poll_interval_ms);
        let initial_count = network.attempted_links.len();
        let counts = [1500, 1700].map(|duration_ms| {
            network.run_for_ms(duration_ms);
            network.attempted_links.len() - initial_count
        });
        assert_eq!(counts, [1, 3], "seed {seed}, poll_interval_ms = {poll_interval_ms}");
    }
}

#[test]
fn no_poll_interval_keeps_a_viewer_in_a_stalled_zone() {
    for seed in SEEDS {
        let mut network = stall_crowded_relays(seed, 5, 5, u16::MAX);
        network.run_for_ms(4000);
        assert!(matches!(network.get_healthy_relays()[..], [5..10]), "seed {seed}");
        assert!(network.max_gap <= Duration::from_millis(1800), "seed {seed}: {:?}", network.max_gap);
    }
}

#[test]
fn report_of_a_crowded_relay_delays_the_first_handshake_and_not_the_escape_from_a_stalled_zone() {
    for seed in SEEDS {
        let [usual, crowded] = [false, true].map(|is_crowded| {
            let mut network = stall_crowded_relays(seed, 5, 5, u16::MAX);
            let (initial_count, link) = (network.attempted_links.len(), network.get_healthy_links()[0]);
            network.run_for_ms(440);
            network.selector.handle_source_fault(network.now.instant, link, is_crowded);
            network.run_for_ms(1000);
            let handshake_count = network.attempted_links.len() - initial_count;
            network.run_for_ms(3000);
            (handshake_count, network.max_gap)
        });
        assert_eq!([usual.0, crowded.0], [1, 0], "seed {seed}");
        assert!(crowded.1 <= usual.1 + Duration::from_millis(100), "seed {seed}: {usual:?}, {crowded:?}");
    }
}

#[test]
fn viewer_soon_repeats_a_deficient_trial_if_its_relay_reports_a_fault_of_its_source() {
    for seed in SEEDS {
        let mut network = Network::start(SelectorRole::Viewer, 2, seed);
        network.selector.trial_rate = Some(50_000.0);
        let (link, index) = (network.get_healthy_links()[0], network.get_healthy_relays()[0]);
        network.relays.iter_mut().for_each(|relay| relay.supply = Supply::Incomplete);
        network.selector.handle_source_fault(network.now.instant, link, false);
        network.run_for_ms(2000);
        assert_eq!(network.activation_count, 1, "seed {seed}");
        network.relays[1 - index].supply = Supply::Complete;
        network.run_for_ms(6000);
        assert_eq!(network.get_healthy_relays(), [1 - index], "seed {seed}");
    }
}
