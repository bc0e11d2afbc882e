//! How many relays learn a party's address.

use blindrelay_client::{CallEvent, CallState, LinkProfile, RelayBudget};

use crate::network::{LISTENER, Network};

fn is_connected(events: &[CallEvent]) -> bool {
    let last_state = events.iter().rfind(|event| matches!(event, CallEvent::State(_)));
    matches!(last_state, Some(CallEvent::State(CallState::Connected { .. })))
}

#[test]
fn outages_of_the_downlink_show_an_address_to_at_most_six_relays() {
    for party in [LISTENER, 1] {
        let mut network = Network::new(24, 1);
        network.add_caller(LinkProfile::default());
        network.run_for(2000);
        assert_eq!(network.parties[party].destinations.len(), 2);
        for duration_ms in [1000, 2000, 5000] {
            network.parties[party].blocked_sources = network.ranking.clone();
            network.run_for(duration_ms);
            network.parties[party].blocked_sources.clear();
            network.run_for(3000);
            assert!(is_connected(&network.events[party]), "party {party}, {duration_ms} ms");
            for host in &network.parties {
                assert!(host.destinations.len() <= 6, "{:?}", host.destinations);
            }
        }
    }
}

#[test]
fn source_reports_the_limit_once_and_connects_with_a_higher_one() {
    let mut network = Network::new(12, 2);
    let [limited, unlimited] = [(); 2].map(|()| network.add_caller(LinkProfile::default()));
    network.parties[unlimited].node.node_mut().set_relay_budget(RelayBudget::new(7));
    for caller in [limited, unlimited] {
        network.parties[caller].blocked_sources = network.ranking[..6].to_vec();
    }
    network.run_for(10_000);
    let is_limit = |event: &&CallEvent| matches!(event, CallEvent::RelayLimitReached { max_count: 6 });
    assert_eq!(network.events[limited].iter().filter(is_limit).count(), 1);
    assert_eq!(network.parties[limited].destinations.len(), 6);
    assert!(is_connected(&network.events[unlimited]));
}

#[test]
#[should_panic(expected = "the source did not connect")]
fn source_finds_the_only_running_relay_of_its_invite() {
    let mut network = Network::new(12, 2);
    network.parties[LISTENER].node.node_mut().set_relay_budget(RelayBudget::new(12));
    let survivor = network.ranking[6];
    network.relays.iter_mut().for_each(|relay| relay.is_partitioned = relay.address != survivor);
    network.run_for(10_000);
    let [is_limited_connected, is_unlimited_connected] = [RelayBudget::default(), RelayBudget::new(12)].map(|budget| {
        let caller = network.add_caller(LinkProfile::default());
        network.parties[caller].node.node_mut().set_relay_budget(budget);
        network.run_for(10_000);
        is_connected(&network.events[caller])
    });
    assert!(is_limited_connected || is_unlimited_connected);
    assert!(is_limited_connected, "the source did not connect");
}

fn has_reported_absence(events: &[CallEvent]) -> bool {
    events.iter().any(|event| matches!(event, CallEvent::State(CallState::ReporterAbsent)))
}

#[test]
fn source_reaches_a_reporter_at_any_relay_and_never_calls_it_absent() {
    for rank in [4, 5, 6, 16, 17, 29] {
        let mut network = Network::new(30, 3);
        let listener = &mut network.parties[LISTENER];
        listener.node.node_mut().set_relay_budget(RelayBudget::new(30));
        listener.blocked_sources = network.ranking.clone();
        let reporter_relay = listener.blocked_sources.remove(rank);
        network.run_for(15_000);
        let caller = network.add_caller(LinkProfile::default());
        network.parties[caller].blocked_sources = vec![reporter_relay];
        network.run_for(3000);
        assert!(is_connected(&network.events[caller]), "rank {rank}: {:?}", network.events);
        assert!(!has_reported_absence(&network.events[caller]), "rank {rank}");
    }
}

#[test]
fn reporter_that_no_relay_has_is_absent_within_3_seconds() {
    for relay_count in [1, 5, 6, 30] {
        let mut network = Network::new(relay_count, 4);
        network.parties[LISTENER].is_partitioned = true;
        network.run_for(2000);
        let caller = network.add_caller(LinkProfile::default());
        network.run_for(3000);
        assert!(has_reported_absence(&network.events[caller]), "{relay_count} relays");
    }
}

#[test]
fn source_follows_a_reporter_to_the_relay_that_a_scan_has_displaced() {
    let mut network = Network::new(8, 3);
    network.parties[LISTENER].node.node_mut().set_relay_budget(RelayBudget::new(8));
    let caller = network.add_caller(LinkProfile::default());
    network.parties[caller].node.node_mut().set_relay_budget(RelayBudget::new(2));
    network.parties[caller].blocked_sources = vec![network.ranking[1]];
    for rank in [5, 4] {
        network.parties[LISTENER].blocked_sources = network.ranking.clone();
        network.parties[LISTENER].blocked_sources.remove(rank);
        network.run_for(20_000);
        let last_state = network.events[caller].iter().rfind(|event| matches!(event, CallEvent::State(_)));
        assert!(
            matches!(last_state, Some(CallEvent::State(CallState::Connected { .. }))),
            "rank {rank}: {last_state:?}"
        );
    }
}
