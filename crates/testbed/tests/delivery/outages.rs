//! Short outages of the uplink, after which the ingest link changes back and forth.

use blindrelay_client::LinkProfile;

use crate::network::Fault;
use crate::{Case, check_seeds, create_clean_case};

#[test]
fn blocking_input_survives_repeated_short_outages() {
    check_seeds(|seed| {
        let create_outage = |index: u64| {
            let start_ms = index * (2000 + seed * 7);
            (start_ms..start_ms + 300 + (seed + index) * 37 % 700, Fault::UplinkOutage)
        };
        Case {
            seed,
            relay_count: 2 + seed as u16 % 2,
            uplink: LinkProfile { rtt_ms: (seed % 3 * 20) as f64, ..LinkProfile::default() },
            input_interval_ms: 20,
            faults: (1..5).map(create_outage).collect(),
            ..create_clean_case(0.0, 700, 1000, 1000)
        }
        .assert_lossless();
    });
}
