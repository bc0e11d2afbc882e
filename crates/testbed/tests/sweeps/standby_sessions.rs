//! The WebTransport sessions that spare a browser's failover the TLS handshake.

use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, simulate};
use rayon::prelude::*;

/// A relay restarts, and the other one of its zone dies 22 s later. On these long links a join also opens sessions to other
/// zones, and a TLS handshake would add 300 ms to the failover.
#[test]
fn failover_to_a_restarted_relay_needs_no_tls_handshake() {
    let simulate_case = |(seed, outage_s): (u64, u64)| {
        let text = format!(
            "name = 'second'\nseed = {seed}\nduration_s = {}
            cluster = {{ relay_count = 8, roster_count = 1, zone_count = 4 }}
            media.m = {{ audio_kbps = 32 }}\nlink.l = {{ rtt_ms = 150 }}
            network = {{ clients = {{ l = 1 }}, carriers = {{ webtransport = 1 }} }}
            broadcast = [{{ name = 'b', media = 'm', ramp_s = 2, viewer_count = 80 }}]
            event = [
                {{ at_s = 6, action = 'kill', target = 'relay:zone', duration_s = {outage_s} }},
                {{ at_s = {}, action = 'kill', target = 'relay:zone' }},
            ]",
            outage_s + 33,
            outage_s + 28,
        );
        simulate(&Scenario::parse(&text).unwrap(), &FaultConfig::default()).report
    };
    let cases = Vec::from_iter((1..=3).flat_map(|seed| [(seed, 4), (seed, 15)]));
    let mut reports: Vec<_> = cases.into_par_iter().map(simulate_case).collect();
    reports.retain(|report| report.events[0].relays != report.events[1].relays);
    assert!(reports.len() >= 4, "too few seeds kill both relays in turn");
    for report in reports {
        assert!(report.is_passed && report.viewers.total.resume_ms.max.is_some_and(|it| it <= 1000), "{report}");
    }
}
