//! An overloaded relay admits the viewers of other relays, and refuses joiners before their handshake.

use std::time::Duration;

use blindrelay_client::LinkProfile;
use blindrelay_net::Direction;
use blindrelay_relay::RelayStats;

use crate::network::Network;

/// Starts a viewer after 8 s. Returns the statistics of an overloaded relay, 3 s after the only other one has failed at
/// `failure_ms`.
fn run_failover(failure_ms: u64) -> RelayStats {
    let mut network = Network::new(2, LinkProfile::default(), 1);
    let (failing_address, _) = network.relays_mut().last().unwrap();
    for time_ms in 0..failure_ms + 3000 {
        if time_ms == 8000 {
            network.start_viewer(1);
        }
        if time_ms == failure_ms {
            let outage = LinkProfile { loss_percent: 100.0, ..LinkProfile::default() };
            Direction::BOTH.into_iter().for_each(|direction| network.impair_relay(failing_address, direction, outage));
        }
        network.run_step(None);
        let now = network.now.instant;
        network.relays_mut().next().unwrap().1.record_work(now, now + Duration::from_micros(900));
    }
    network.relays_mut().next().unwrap().1.get_stats()
}

#[test]
fn overloaded_relay_admits_the_viewer_of_a_failed_relay() {
    assert_eq!(run_failover(14_000).viewer_count, 1);
}

#[test]
fn overloaded_relay_refuses_a_joiner_without_a_handshake() {
    let RelayStats { viewer_count, counters, .. } = run_failover(8000);
    assert_eq!((viewer_count, counters.get("refused_full")), (0, 0));
    assert!(counters.get("handshake_refused") > 0);
}
