//! What a viewer counts as progress.

use std::time::Duration;

use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::{Message, Refusal};

use crate::network::{Network, STEP_MS};

#[test]
fn viewer_leaves_a_relay_whose_heartbeats_are_older_than_the_freshness_window() {
    let mut network = Network::start();
    network.has_roster = true;
    network.run_for(2);
    assert_eq!(network.sender.get_stats().session_count, 1);
    // The heartbeats are 10 s old after 18 s.
    network.get_first_relay().forwarding_interval_ms = 450;
    network.run_for(21);
    assert_eq!(network.used_relays.len(), 2);
}

#[test]
fn joiner_leaves_a_relay_that_forwards_only_heartbeats() {
    for reports_source_loss in [false, true] {
        let mut network = Network::start();
        let relay = network.get_first_relay();
        (relay.forwards_signals, relay.reports_source_loss) = (false, reports_source_loss);
        network.has_roster = true;
        network.run_for(5);
        assert_eq!((network.used_relays.len(), network.sender.get_stats().session_count), (2, 1));
        network.run_for(4);
        assert_eq!((network.used_relays.len(), network.sender.get_stats().session_count), (2, 1));
    }
}

#[test]
fn joiner_leaves_a_relay_that_withholds_signals_for_a_more_distant_one() {
    let mut network = Network::start();
    network.relays[1 - network.used_relays[0]].response_interval_ms = 100;
    network.get_first_relay().forwards_signals = false;
    (network.has_roster, network.has_frames) = (true, true);
    network.run_for(6);
    assert_eq!((network.used_relays.len(), network.sender.get_stats().session_count), (2, 1));
}

#[test]
fn viewer_keeps_an_honest_relay_while_the_publisher_is_paused_or_idle() {
    let mut network = Network::start();
    let link_count = network.accepted_link_count;
    for has_roster in [false, true, false, true] {
        network.has_roster = has_roster;
        network.run_for(30);
    }
    assert_eq!(network.sender.get_stats().session_count, 1);
    assert_eq!((network.used_relays.len(), network.accepted_link_count), (1, link_count));
}

#[test]
fn viewer_resumes_within_3_s_from_a_relay_that_stalls_and_reports_source_loss() {
    assert_resumption_after_stall(None);
}

#[test]
fn viewer_resumes_within_3_s_from_a_relay_that_also_states_an_overload() {
    assert_resumption_after_stall(Some(1e6));
}

fn assert_resumption_after_stall(max_egress_rate: Option<f64>) {
    for report_time_ms in (0..2000).step_by(100) {
        let mut network = Network::start_with_egress_limit(max_egress_rate);
        // A demand as high as the limit congests the relay's budget.
        let offered_rates =
            max_egress_rate.map(|rate| std::array::from_fn(|layer| if layer == 0 { rate as f32 } else { 0.0 }));
        network.get_first_relay().fanout.set_offered_rates(offered_rates);
        (network.has_roster, network.has_frames) = (true, true);
        network.run_for(2);

        let relay = network.get_first_relay();
        let link = relay.viewer_link.unwrap();
        assert_eq!(relay.endpoint.get_status(link).unwrap().is_path_overloaded, max_egress_rate.is_some());
        relay.forwarding_interval_ms = 1_000_000;

        let (mut frame_count, mut last_frame_ms, mut max_gap_ms) = (network.frame_counters.len(), 0, 0);
        for time_ms in (0..5000).step_by(STEP_MS as usize) {
            if time_ms == report_time_ms {
                network.get_first_relay().endpoint.send(link, &Message::SourceLost);
            }
            network.run_for_ms(STEP_MS);
            max_gap_ms = max_gap_ms.max(time_ms - last_frame_ms);
            if network.frame_counters.len() > frame_count {
                (frame_count, last_frame_ms) = (network.frame_counters.len(), time_ms);
            }
        }
        assert!(max_gap_ms < 3000, "report_time_ms = {report_time_ms}, max_gap_ms = {max_gap_ms}");
    }
}

#[test]
fn joiner_leaves_a_relay_that_replays_a_pause_within_3_s() {
    let mut network = Network::start_after_pause(None, 20_000);
    network.get_first_relay().forwards_signals = false;
    network.has_roster = true;
    // The join began a second ago.
    network.run_for(2);
    assert_eq!(network.sender.get_stats().session_count, 1);
}

#[test]
fn joiner_whose_wall_clock_is_ahead_tries_one_more_relay_during_a_pause() {
    let mut network = Network::start();
    network.viewer_wall_offset = Duration::from_secs(3600);
    network.run_for(5);
    let link_count = network.accepted_link_count;
    network.run_for(30);
    assert!(network.used_relays.len() <= 2 && network.accepted_link_count == link_count, "{:?}", network.used_relays);
    network.has_roster = true;
    network.run_for(3);
    assert_eq!(network.sender.get_stats().session_count, 1);
}

#[test]
#[should_panic(expected = "the viewer kept its relay")]
fn viewer_leaves_a_relay_that_skips_one_bundle_a_second() {
    let mut network = Network::start();
    (network.has_roster, network.has_frames) = (true, true);
    for _ in 0..20 {
        network.run_for(1);
        let bundle = network.seal_bundle();
        network.relays[1 - network.used_relays[0]].bundles.push_back(bundle);
    }
    assert!(network.used_relays.len() == 2, "the viewer kept its relay, with {} gaps", network.gap_sizes.len());
}

#[test]
fn viewer_resumes_at_another_relay_after_any_time_behind_a_cut_off_one() {
    for (wait_s, has_frames) in (20..100).step_by(3).flat_map(|wait_s| [(wait_s, false), (wait_s, true)]) {
        let mut network = Network::start();
        (network.has_roster, network.has_frames) = (true, has_frames);
        network.run_for(2);
        let other_index = 1 - network.used_relays[0];
        network.relays[other_index].refusal = Some(Refusal::Full);
        let relay = network.get_first_relay();
        (relay.forwards_signals, relay.forwarding_interval_ms) = (false, 1_000_000);
        network.run_for(wait_s);
        network.relays[other_index].refusal = None;
        let frame_count = network.frame_counters.len();
        network.run_for(3);
        assert!(!has_frames || network.frame_counters.len() > frame_count, "wait_s = {wait_s}");
        network.run_for(1);
        assert_eq!(network.used_relays.len(), 2, "wait_s = {wait_s}, has_frames = {has_frames}");
    }
}
