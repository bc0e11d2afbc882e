//! A whole audience asks at once.

use blindrelay_testbed::scenario::Scenario;
use blindrelay_testbed::sim::{FaultConfig, simulate};

use crate::assert_seeds_pass;

/// Without the relays' limit on questions, they would fill the publisher's link for seconds.
#[test]
fn flood_of_questions_on_a_narrow_link_delays_no_frame_or_join() {
    let text = "name = 'questions'\nseed = 1\nduration_s = 22\n\
        cluster = { relay_count = 2, roster_count = 3 }\n\
        media.m = { audio_kbps = 32, video_kbps = 0 }\n\
        link.server = { loss_percent = 5, rtt_ms = 20, jitter_ms = 2 }\n\
        link.uplink = { loss_percent = 5, rtt_ms = 30, bandwidth_kbps = 500 }\n\
        network = { backbone = 'server', publisher = 'uplink', clients = { server = 1 } }\n\
        broadcast = [{ name = 'b', media = 'm', viewer_count = 300, ramp_s = 10, joins_per_s = 3, questions_at_s = 12 }]\n\
        [expect]\n'viewers.all.delivered_percent' = { min = 99.9 }\n'viewers.join_ms.max' = { max = 1500 }\n\
        'publisher.paused_ms' = { max = 0 }\n'counters.publisher.question' = { min = 50, max = 100 }\n\
        'counters.publisher.summary_viewer' = { min = 300, max = 350 }";
    assert_seeds_pass(&Scenario::parse(text).unwrap(), 2, |scenario| {
        simulate(scenario, &FaultConfig::default()).report
    });
}
