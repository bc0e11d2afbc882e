//! The relay selector against emulated relays, each test over several seeds.

mod backoffs;
mod full_relays;
mod moves;
mod network;
mod spare_links;

use std::ops::Range;
use std::time::Duration;

use blindrelay_net::impairment::LinkProfile;
use blindrelay_session::message::{FULL_LOAD, Message, Refusal, Supply};
use blindrelay_session::{FailoverReason, MessageEndpoint, SelectorRole};

use crate::network::{Network, create_profile};

const SEEDS: Range<u64> = 0..20;

/// Starts a viewer among four relays for each seed, and passes the index of its relay to `check`.
fn check_viewers(check: impl Fn(&mut Network, usize)) {
    for seed in SEEDS {
        println!("seed {seed}");
        let mut network = Network::start(SelectorRole::Viewer, 4, seed);
        let index = network.get_healthy_relays()[0];
        check(&mut network, index);
    }
}

/// Asserts that the viewer has left the relay at `index` for `reason` within `duration_ms`, and holds one link.
#[track_caller]
fn assert_failover(network: &mut Network, index: usize, duration_ms: u64, reason: FailoverReason) {
    network.run_for_ms(duration_ms);
    assert_eq!(network.failovers, [reason]);
    assert!(matches!(network.get_healthy_relays()[..], [other_index] if other_index != index));
    assert_eq!(network.client.node().counters().get(&format!("failover_{}", reason.name())), 1);
}

#[test]
fn dead_relay_is_replaced_within_500_ms() {
    check_viewers(|network, index| {
        network.relays[index].is_running = false;
        assert_failover(network, index, 1500, FailoverReason::Silence);
        assert!(network.max_gap <= Duration::from_millis(500), "{:?}", network.max_gap);
    });
}

#[test]
fn dead_relay_stays_silent_when_another_link_finds_an_overload() {
    check_viewers(|network, index| {
        let link = network.get_healthy_links()[0];
        network.relays[index].is_running = false;
        while network.activation_count == 0 {
            network.run_for_ms(10);
        }
        network.client.node_mut().record_egress_overload(network.now.instant);
        for _ in 0..50 {
            network.run_for_ms(10);
            assert!(network.selector.is_silent(link));
        }
        assert_failover(network, index, 1000, FailoverReason::Silence);
        assert_eq!(network.activation_count, 1);
    });
}

#[test]
fn relay_that_hears_nothing_is_replaced_although_it_sends() {
    check_viewers(|network, index| {
        network.relays[index].is_hearing = false;
        let link = network.get_healthy_links()[0];
        network.client.node_mut().send(link, &Message::Unsubscribe);
        assert_failover(network, index, 2500, FailoverReason::Silence);
    });
}

#[test]
fn stalled_relay_is_replaced_if_it_resumes_behind_the_trial() {
    check_viewers(|network, index| {
        network.relays[index].supply = Supply::Stalled;
        network.run_for_ms(1100);
        (network.relays[index].supply, network.relays[index].lag) = (Supply::Complete, Duration::from_millis(500));
        assert_failover(network, index, 1500, FailoverReason::Stall);
    });
}

#[test]
fn relay_that_withholds_the_stream_is_replaced() {
    check_viewers(|network, index| {
        network.relays[index].supply = Supply::Stalled;
        assert_failover(network, index, 2200, FailoverReason::Stall);
        assert!(network.max_gap <= Duration::from_millis(1000), "{:?}", network.max_gap);
    });
}

#[test]
fn lossy_relay_is_replaced() {
    check_viewers(|network, index| {
        network.set_own_link(create_profile(15.0, 40.0));
        network.set_relay_link(index, create_profile(55.0, 40.0));
        assert_failover(network, index, 10_000, FailoverReason::Loss);
    });
}

#[test]
fn slow_relay_is_replaced() {
    check_viewers(|network, index| {
        network.selector.pin(network.get_healthy_links().first().copied());
        // The delay grows too slowly for a silence.
        for rtt_ms in (100..1400).step_by(50) {
            network.set_relay_link(index, create_profile(0.0, rtt_ms.into()));
            let link = network.get_healthy_links()[0];
            network.client.node_mut().send(link, &Message::Unsubscribe);
            network.run_for_ms(300);
        }
        assert_failover(network, index, 5000, FailoverReason::Delay);
    });
}

#[test]
fn relay_that_omits_a_layer_is_replaced() {
    check_viewers(|network, index| {
        network.selector.trial_rate = Some(200_000.0);
        network.relays[index].supply = Supply::Incomplete;
        assert_failover(network, index, 3000, FailoverReason::MissingLayer);
        assert!(network.max_gap <= Duration::from_millis(50), "{:?}", network.max_gap);
    });
}

#[test]
fn narrow_own_link_gets_no_second_subscription() {
    check_viewers(|network, index| {
        network.selector.trial_rate = Some(200_000.0);
        network.set_own_link(LinkProfile { bandwidth_kbps: 400.0, ..create_profile(0.0, 40.0) });
        network.relays[index].supply = Supply::Incomplete;
        network.run_for_ms(30_000);
        assert_eq!(network.activation_count, 0);
    });
}

#[test]
fn lossy_own_link_causes_few_trials_and_no_move() {
    check_viewers(|network, _| {
        network.set_own_link(create_profile(45.0, 40.0));
        network.run_for_ms(60_000);
        assert!(network.failovers.is_empty() && network.activation_count <= 6, "{}", network.activation_count);
    });
}

#[test]
fn outage_of_the_own_link_moves_nobody() {
    check_viewers(|network, _| {
        for outage_ms in [400, 800, 2000] {
            network.set_own_link(create_profile(100.0, 40.0));
            network.run_for_ms(outage_ms);
            network.set_own_link(create_profile(0.0, 40.0));
            network.run_for_ms(3000);
        }
        assert_eq!((&network.failovers[..], network.selector.links().count()), (&[][..], 1));
    });
}

#[test]
fn absent_publisher_moves_nobody_and_causes_few_handshakes() {
    check_viewers(|network, index| {
        for relay in &mut network.relays {
            relay.supply = Supply::Stalled;
            relay.stated_supply = Supply::Stalled;
        }
        network.run_for_ms(60_000);
        network.relays.iter_mut().for_each(|relay| relay.initiation_count = 0);
        network.run_for_ms(60_000);
        // Each handshake sends its initiation twice.
        assert!(network.relays.iter().map(|relay| relay.initiation_count).sum::<usize>() <= 60);
        assert_eq!(network.activation_count, 0);
        // The other relays have the stream a little earlier.
        for relay in network.relays.iter_mut().filter(|relay| usize::from(relay.contact.address.port()) != index) {
            relay.supply = Supply::Complete;
            relay.stated_supply = Supply::Complete;
        }
        network.run_for_ms(700);
        network.relays[index].supply = Supply::Complete;
        network.run_for_ms(3000);
        assert_eq!((&network.failovers[..], network.get_healthy_relays()), (&[][..], vec![index]));
    });
}

#[test]
fn joiner_finds_the_one_relay_of_twelve_that_has_the_stream() {
    for seed in SEEDS {
        let mut network = Network::new(SelectorRole::Viewer, 12, seed);
        for relay in &mut network.relays[..11] {
            relay.supply = Supply::Stalled;
            relay.stated_supply = Supply::Stalled;
        }
        network.run_for_ms(1500);
        assert_eq!(network.get_healthy_relays(), [11]);
    }
}

#[test]
fn joiner_passes_over_dead_and_full_relays() {
    for seed in SEEDS {
        let mut network = Network::new(SelectorRole::Viewer, 12, seed);
        network.relays[..8].iter_mut().for_each(|relay| relay.is_running = false);
        network.relays[8..11].iter_mut().for_each(|relay| relay.refusal = Some(Refusal::Full));
        network.run_for_ms(1000);
        assert_eq!(network.get_healthy_relays(), [11]);
    }
}

#[test]
fn draining_relay_is_left_without_a_gap() {
    check_viewers(|network, index| {
        let relay = &mut network.relays[index];
        relay.endpoint.send(relay.links[0], &Message::create_refusal(Refusal::Draining));
        assert_failover(network, index, 500, FailoverReason::Draining);
        assert!(network.max_gap <= Duration::from_millis(50), "{:?}", network.max_gap);
    });
}

#[test]
fn redirect_is_followed_only_to_a_relay_with_room() {
    check_viewers(|network, index| {
        let target_index = (index + 1) % 4;
        for (load, expected_index) in [(FULL_LOAD / 2, index), (0, target_index)] {
            network.relays[target_index].endpoint.set_load(load);
            let (link, target) = (network.get_healthy_links()[0], network.relays[target_index].contact.key);
            network.selector.handle_redirect(network.now.instant, link, target, FULL_LOAD / 2);
            network.run_for_ms(2000);
            assert_eq!(network.get_healthy_relays(), [expected_index]);
        }
        assert_eq!(network.failovers, [FailoverReason::Rebalance]);
        assert!(network.max_gap <= Duration::from_millis(50), "{:?}", network.max_gap);
    });
}

#[test]
fn viewer_leaves_a_dead_zone_and_returns_to_it() {
    for seed in SEEDS {
        let mut network = Network::new(SelectorRole::Viewer, 4, seed);
        network.selector.set_local_count(1);
        network.relays[0].is_running = false;
        network.run_for_ms(300);
        assert!(network.relays.iter().all(|relay| relay.initiation_count == 0));
        network.run_for_ms(200);
        assert!(matches!(network.get_healthy_relays()[..], [index] if index > 0));
        network.run_for_ms(5000);
        network.relays[0].is_running = true;
        network.run_for_ms(5000);
        assert_eq!(
            (network.get_healthy_relays(), &network.failovers[..]),
            (vec![0], &[FailoverReason::Preference][..])
        );
    }
}

#[test]
#[should_panic(expected = "no relay serves the viewer")]
fn viewer_leaves_a_dead_zone_within_400_ms() {
    for seed in SEEDS {
        let mut network = Network::new(SelectorRole::Viewer, 4, seed);
        network.selector.set_local_count(1);
        network.relays[0].is_running = false;
        network.run_for_ms(400);
        assert!(matches!(network.get_healthy_relays()[..], [index] if index > 0), "no relay serves the viewer");
    }
}

#[test]
fn viewer_waits_for_a_busy_relay_of_its_zone() {
    for seed in SEEDS {
        let mut network = Network::new(SelectorRole::Viewer, 4, seed);
        network.selector.set_local_count(1);
        network.relays[0].is_accepting = false;
        network.run_for_ms(1500);
        network.relays[0].is_accepting = true;
        network.run_for_ms(500);
        assert_eq!(network.get_healthy_relays(), [0]);
        assert!(network.relays[1..].iter().all(|relay| relay.initiation_count == 0));
    }
}

#[test]
fn viewer_tries_rarely_while_every_relay_is_too_busy_and_connects_soon_after() {
    for seed in SEEDS {
        let mut network = Network::new(SelectorRole::Viewer, 6, seed);
        network.relays.iter_mut().for_each(|relay| relay.is_accepting = false);
        network.run_for_ms(6000);
        let initial_count = network.attempted_links.len();
        network.run_for_ms(40_000);
        let attempt_count = network.attempted_links.len() - initial_count;
        // A waiting viewer tries each of the 6 relays at most once in 3 s.
        assert!((1..=80).contains(&attempt_count), "{attempt_count} attempts in 40 s with seed {seed}");
        network.relays.iter_mut().for_each(|relay| relay.is_accepting = true);
        network.run_for_ms(2500);
        assert_eq!(network.get_healthy_relays().len(), 1, "seed {seed}");
    }
}

#[test]
fn viewer_backs_off_while_remote_relays_answer_slowly() {
    for seed in SEEDS {
        let mut network = Network::new(SelectorRole::Viewer, 12, seed);
        network.selector.set_local_count(1);
        network.run_for_ms(2000);
        (1..12).for_each(|index| network.set_relay_link(index, create_profile(0.0, 1200.0)));
        network.relays[0].supply = Supply::Stalled;
        network.relays[0].stated_supply = Supply::Stalled;
        network.run_for_ms(30_000);
        let attempt_count: usize = network.relays[1..].iter().map(|relay| relay.initiation_count).sum();
        assert!((1..=5).contains(&attempt_count) && network.activation_count == 1, "{attempt_count}");
    }
}

#[test]
fn viewer_leaves_a_stalled_zone_for_a_distant_one() {
    for seed in SEEDS {
        let mut network = Network::new(SelectorRole::Viewer, 4, seed);
        network.selector.set_local_count(1);
        network.run_for_ms(2000);
        (1..4).for_each(|index| network.set_relay_link(index, create_profile(0.0, 600.0)));
        network.relays[0].supply = Supply::Stalled;
        network.relays[0].stated_supply = Supply::Stalled;
        network.max_gap = Duration::ZERO;
        assert_failover(&mut network, 0, 4000, FailoverReason::Stall);
        assert!(network.max_gap <= Duration::from_millis(2200), "{:?}", network.max_gap);
    }
}

#[test]
fn relay_that_states_no_load_gets_at_most_three_quarters_of_the_joiners() {
    let joins_first_relay = |seed: &u64| {
        let mut network = Network::new(SelectorRole::Viewer, 3, *seed);
        network.relays[1..].iter_mut().for_each(|relay| relay.endpoint.set_load(FULL_LOAD / 2));
        network.run_for_ms(300);
        network.get_healthy_relays() == [0]
    };
    let join_count = (0..400).filter(joins_first_relay).count();
    assert!((200..=300).contains(&join_count), "{join_count}");
}

#[test]
fn ranked_selector_contacts_further_relays_only_after_a_failure() {
    for seed in SEEDS {
        let mut network = Network::start(SelectorRole::CallParty, 5, seed);
        network.run_for_ms(5000);
        assert_eq!(network.get_healthy_relays(), [0, 1]);
        assert!(network.relays.iter().all(|relay| relay.initiation_count == 0));
        network.relays[0].is_running = false;
        network.run_for_ms(2000);
        assert_eq!(network.get_healthy_relays(), [1, 2]);
        assert!(network.relays[3..].iter().all(|relay| relay.initiation_count == 0));
        network.relays[0].is_running = true;
        network.run_for_ms(5000);
        assert_eq!(network.get_healthy_relays(), [0, 1]);
        for (link_count, expected_relays) in [(4, &[0, 1, 2, 3][..]), (2, &[0, 1])] {
            network.selector.set_link_count(link_count);
            network.run_for_ms(1000);
            assert_eq!(network.get_healthy_relays(), expected_relays);
        }
    }
}

#[test]
fn ranked_selector_does_not_return_to_a_relay_that_is_still_narrow() {
    for seed in SEEDS {
        let mut network = Network::start(SelectorRole::CallParty, 3, seed);
        network.set_relay_link(0, LinkProfile { bandwidth_kbps: 400.0, ..create_profile(0.0, 40.0) });
        network.relays[0].supply = Supply::Incomplete;
        network.run_for_ms(2000);
        network.relays[0].supply = Supply::Complete;
        network.run_for_ms(30_000);
        assert_eq!(
            (network.get_healthy_relays(), &network.failovers[..]),
            (vec![1, 2], &[FailoverReason::MissingLayer][..])
        );
    }
}

#[test]
fn idle_link_with_tolerated_loss_is_rarely_silent() {
    let count_silent_steps = |seed| {
        let mut network = Network::start(SelectorRole::Publisher, 2, seed);
        network.relays.iter_mut().for_each(|relay| relay.supply = Supply::Stalled);
        network.set_own_link(create_profile(10.0, 40.0));
        network.run_for_ms(10_000);
        network.selector.pin(network.get_healthy_links().first().copied());
        let is_silent = |_: &u32| {
            network.run_for_ms(20);
            network.get_healthy_links().len() < 2
        };
        (0..1000).filter(is_silent).count()
    };
    let silent_run_count = SEEDS.map(count_silent_steps).filter(|count| *count > 0).count();
    assert!(silent_run_count <= 2, "{silent_run_count}");
}

#[test]
fn joiner_waits_briefly_for_a_relay_with_the_whole_stream() {
    for seed in SEEDS {
        let mut network = Network::new(SelectorRole::Viewer, 2, seed);
        network.relays[0].stated_supply = Supply::Incomplete;
        network.set_relay_link(1, create_profile(0.0, 200.0));
        network.run_for_ms(600);
        assert_eq!((network.get_healthy_relays(), network.activation_count), (vec![1], 1));
    }
}

#[test]
fn relay_that_reports_a_fault_of_its_source_keeps_a_viewer_for_3_s_while_a_trial_serves_it() {
    check_viewers(|network, index| {
        network.relays[index].supply = Supply::Incomplete;
        let link = network.get_healthy_links()[0];
        for step in 1..=29 {
            network.selector.handle_source_fault(network.now.instant, link, false);
            network.complete_media_count = 0;
            network.run_for_ms(100);
            assert!(step < 10 || network.complete_media_count > 0, "no complete media in step {step}");
            assert!(network.failovers.is_empty() && (step < 5 || network.activation_count == 1), "step {step}");
        }
        network.selector.handle_source_fault(network.now.instant, link, false);
        assert_failover(network, index, 200, FailoverReason::MissingLayer);
    });
}

#[test]
fn defect_that_every_relay_shows_causes_three_trials_in_two_minutes() {
    check_viewers(|network, _| {
        network.selector.trial_rate = Some(200_000.0);
        network.relays.iter_mut().for_each(|relay| relay.supply = Supply::Incomplete);
        network.run_for_ms(120_000);
        assert!(network.failovers.is_empty() && network.activation_count <= 3, "{}", network.activation_count);
    });
}

#[test]
fn distant_viewer_joins_at_two_relays_and_fails_over_without_a_handshake() {
    for seed in SEEDS {
        let mut network = Network::new(SelectorRole::Viewer, 4, seed);
        network.set_own_link(create_profile(0.0, 600.0));
        network.run_for_ms(20_000);
        assert_eq!((network.activation_count, network.selector.active_links().count()), (2, 1));
        assert_eq!(network.selector.links().count(), 2);
        let index = network.get_healthy_relays()[0];
        network.relays[index].is_running = false;
        network.max_gap = Duration::ZERO;
        assert_failover(&mut network, index, 3000, FailoverReason::Silence);
        assert_eq!(network.selector.active_links().count(), 1);
        assert!(network.max_gap <= Duration::from_millis(1200), "{:?}", network.max_gap);
    }
}

#[test]
fn viewer_leaves_a_degraded_zone_with_one_trial_and_stays_away() {
    for seed in SEEDS {
        let mut network = Network::new(SelectorRole::Viewer, 6, seed);
        network.set_zones(3);
        network.selector.trial_rate = Some(200_000.0);
        network.run_for_ms(2000);
        let index = network.get_healthy_relays()[0];
        network.activation_count = 0;
        network.relays[..3].iter_mut().for_each(|relay| relay.supply = Supply::Incomplete);
        assert_failover(&mut network, index, 3000, FailoverReason::MissingLayer);
        network.run_for_ms(30_000);
        assert!(index < 3 && network.get_healthy_relays()[0] >= 3);
        assert_eq!(network.activation_count, 1);
    }
}

#[test]
fn viewer_tries_another_zone_when_a_neighbor_of_its_relay_is_narrow_too() {
    for seed in SEEDS {
        let mut network = Network::new(SelectorRole::Viewer, 4, seed);
        network.set_zones(2);
        network.selector.trial_rate = Some(200_000.0);
        network.run_for_ms(2000);
        let [index] = network.get_healthy_relays()[..] else { panic!("seed {seed}") };
        network.relays[index].supply = Supply::Incomplete;
        network.set_relay_link(1 - index, LinkProfile { bandwidth_kbps: 400.0, ..create_profile(0.0, 40.0) });
        let link = network.get_healthy_links()[0];
        network.selector.handle_source_fault(network.now.instant, link, false);
        network.run_for_ms(2000);
        let media_count = network.complete_media_count;
        network.run_for_ms(100);
        assert!(network.complete_media_count > media_count, "seed {seed}");
    }
}
