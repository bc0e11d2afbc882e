//! What relays can achieve by refusing a viewer.

use blindrelay_client_core::{RelayFault, ViewerEnd, ViewerState};
use blindrelay_proto::{TrustError, UnixTime};
use blindrelay_session::message::{Message, Refusal};

use crate::network::Network;

/// Returns a network whose viewer was playing until every relay began to answer with `refusal`.
fn start_refusing(refusal: Refusal) -> Network {
    let mut network = Network::start();
    network.has_roster = true;
    network.has_frames = true;
    network.run_for(2);
    assert_eq!(network.state, ViewerState::Playing);
    network.relays.iter_mut().for_each(|relay| relay.refusal = Some(refusal));
    network.send_to_viewer(&Message::create_refusal(refusal));
    network
}

#[test]
fn viewer_names_the_refusal_and_resumes_after_it() {
    let untrusted = |error| (Refusal::Untrusted(error), RelayFault::Refused(error));
    for (refusal, fault) in
        [untrusted(TrustError::Expired), untrusted(TrustError::Revoked), (Refusal::Full, RelayFault::Full)]
    {
        let mut network = start_refusing(refusal);
        network.run_for(30);
        assert_eq!(network.state, ViewerState::NoRelay(fault));
        network.relays.iter_mut().for_each(|relay| relay.refusal = None);
        network.run_for(2);
        assert_eq!(network.state, ViewerState::Playing);
    }
}

#[test]
fn refusal_ends_a_viewer_whose_own_clock_agrees() {
    let mut network = start_refusing(Refusal::Untrusted(TrustError::Expired));
    network.now.wall = UnixTime(u64::MAX);
    network.has_frames = false;
    network.run_for(2);
    assert_eq!(network.state, ViewerState::Ended(ViewerEnd::Expired));
}

#[test]
fn viewer_whose_handshakes_are_refused_reports_full_relays() {
    let mut network = start_refusing(Refusal::Full);
    let set_queue_limits = |network: &mut Network, limit| {
        network.relays.iter_mut().for_each(|relay| relay.endpoint.set_viewer_queue_limit(network.now.instant, limit));
    };
    set_queue_limits(&mut network, 0);
    network.relays.iter_mut().for_each(|relay| relay.refusal = None);
    for _ in 0..10 {
        network.run_for(3);
        assert_eq!(network.state, ViewerState::NoRelay(RelayFault::Full));
    }
    set_queue_limits(&mut network, usize::MAX);
    network.run_for(2);
    assert_eq!(network.state, ViewerState::Playing);
}
