//! Restarts and revocations of the publisher.

use blindrelay_e2ee::BundleError;
use blindrelay_e2ee::Frame;
use blindrelay_e2ee::StreamOrigin;
use blindrelay_proto::Track;
use blindrelay_proto::{Entropy, Identity, Role, Signer, VerifyingKey};
use blindrelay_session::Fanout;
use blindrelay_session::message::{Message, Start};

use crate::network::{CHANNEL, EXPIRY, Network, STEP_MS};

/// Announces the next incarnation, which answers no handshake, and returns the key of its credential.
fn announce_absent_publisher(network: &mut Network) -> VerifyingKey {
    let publisher = Identity::generate(&mut Entropy::from_seed(3));
    let (key, mut header) = (publisher.public().signing, network.sender.header());
    header.incarnation.number += 1;
    let header = Signer::issue(&network.organization, publisher, Role::Publisher(CHANNEL), EXPIRY).sign(header);
    network.send_to_viewer(&Message::Announce(Box::new(header)));
    key
}

#[test]
fn viewer_follows_a_lower_incarnation_once_the_frames_of_a_revoked_one_are_stale() {
    let mut network = Network::start();
    network.has_roster = true;
    let stolen_key = network.restart_publisher(u64::MAX);
    assert_eq!(network.viewer.receiver_mut().key_cursor().unwrap().incarnation, u64::MAX);
    network.send_manifest(1, vec![stolen_key]);
    network.relays.iter_mut().for_each(|relay| relay.fanout = Fanout::new(CHANNEL));
    network.restart_publisher(2);
    network.has_frames = true;
    network.run_for(10);
    assert_eq!(network.frame_counters.len(), 0);
    network.run_for(2);
    assert!(network.frame_counters.len() >= 25, "{:?}", network.frame_counters);
}

#[test]
fn bundles_that_overtake_their_header_lose_no_frame() {
    let mut network = Network::start();
    network.has_roster = true;
    network.run_for(1);
    network.replace_sender(2, 2);
    let (now, relay) = (network.now, network.get_first_relay());
    relay.fanout = Fanout::new(CHANNEL);
    relay.fanout.subscribe(now.instant, relay.viewer_link.unwrap(), Start::Keyframe);
    network.has_frames = true;
    network.run_for_ms(200);
    network.send_to_viewer(&Message::Announce(network.header.clone()));
    assert_eq!((network.frame_counters.first(), network.gap_sizes.len()), (Some(&0), 0));
}

#[test]
fn manifest_that_revokes_the_superseded_publisher_erases_its_keys() {
    let mut network = Network::start();
    network.has_roster = true;
    let revoked_key = network.restart_publisher(2);
    let [first_bundle, second_bundle] = [(); 2].map(|()| network.seal_bundle());
    network.restart_publisher(3);
    assert_eq!(network.viewer.receiver_mut().key_cursor().unwrap().incarnation, 3);
    network.viewer.receiver_mut().handle_bundle(network.now, first_bundle).unwrap();

    network.send_manifest(1, vec![revoked_key]);
    let result = network.viewer.receiver_mut().handle_bundle(network.now, second_bundle);
    network.run_for_ms(STEP_MS);
    assert_eq!((result, network.frame_counters), (Err(BundleError::UnknownIncarnation), vec![0]));
}

#[test]
fn revoked_publisher_is_rejected_after_the_replay_of_an_older_header() {
    let mut network = Network::start();
    network.has_roster = true;
    let older_header = network.header.clone();
    let adopted_key = network.restart_publisher(2);

    // `older_header` follows the revocation of an incarnation that has not admitted the viewer.
    let announced_key = announce_absent_publisher(&mut network);
    network.send_manifest(1, vec![announced_key]);
    network.header = older_header.clone();
    network.send_to_viewer(&Message::Announce(older_header));

    // An invalid slice repeats the handshake with incarnation 2.
    let mut slice = blindrelay_proto::codec::encode(&network.viewer.receiver_mut().key_cursor().unwrap());
    slice.extend([0; 67]);
    network.send_to_viewer(&Message::KeySlice(slice.into()));
    network.run_for(1);
    assert_eq!(network.viewer.counters().get("handshake_repeated"), 1);

    network.send_manifest(2, vec![announced_key, adopted_key]);
    network.has_frames = true;
    network.run_for(1);
    assert_eq!(network.frame_counters.len(), 0);
}

#[test]
fn bundle_of_another_incarnation_with_the_same_number_does_not_advance_the_subscription() {
    let mut network = Network::start();
    network.has_roster = true;
    network.restart_publisher(2);
    (0..2000).for_each(|_| drop(network.sender.finish_bundle(network.now)));
    let (previous_bundle, previous_incarnation) = (network.seal_bundle(), network.sender.header().incarnation);
    (10..).find(|seed| {
        network.replace_sender(2, *seed);
        network.sender.header().incarnation > previous_incarnation
    });
    network.get_first_relay().forwards_signals = false;
    network.send_to_viewer(&Message::Announce(network.header.clone()));
    network.get_first_relay().bundles.push_back(previous_bundle);
    network.run_for_ms(50);
    (network.get_first_relay().forwards_signals, network.has_frames) = (true, true);
    let link_count = network.accepted_link_count;
    network.run_for(12);
    assert!(!network.frame_counters.is_empty());
    assert_eq!(network.accepted_link_count, link_count);
}

#[test]
fn revoked_publisher_is_rejected_after_its_backlog_overflowed_the_event_queue() {
    let mut network = Network::start();
    network.has_roster = true;
    network.relays.iter_mut().for_each(|relay| relay.forwards_signals = false);
    let revoked_key = network.restart_publisher(2);
    let frame = Frame { track: Track::Audio, is_keyframe: false, payload: bytes::Bytes::new() };
    for _ in 0..33 {
        for _ in 0..256 {
            network.sender.seal_frame(network.now, &frame).unwrap();
        }
        let bundle = network.sender.finish_bundle(network.now);
        network.get_first_relay().bundles.push_back(bundle);
        network.run_for_ms(20);
    }
    network.run_for_ms(500);
    network.relays.iter_mut().for_each(|relay| relay.forwards_signals = true);
    network.run_for(1);
    assert_eq!(network.viewer.receiver_mut().key_cursor().unwrap().incarnation, 2);

    announce_absent_publisher(&mut network);
    network.send_manifest(1, vec![revoked_key]);
    network.frame_counters.clear();
    network.has_frames = true;
    network.run_for(1);
    assert!(network.viewer.counters().get("event_queue_full") > 0);
    assert_eq!(network.frame_counters.len(), 0);
}

#[test]
fn viewer_resumes_the_adopted_incarnation_after_the_revocation_of_an_announced_one() {
    let mut network = Network::start();
    (network.has_roster, network.has_frames) = (true, true);
    network.run_for(1);
    let announced_key = announce_absent_publisher(&mut network);
    let relay = network.get_first_relay();
    relay.fanout.unsubscribe(relay.viewer_link.unwrap());
    network.run_for_ms(20);
    network.frame_counters.clear();
    network.send_manifest(1, vec![announced_key]);
    assert!(!network.frame_counters.is_empty());
}

#[test]
fn change_of_publisher_is_a_gap_unless_the_previous_one_signed_its_end() {
    for (has_ended, expected_gap_sizes) in [(false, vec![0]), (true, vec![])] {
        let mut network = Network::start();
        network.has_roster = true;
        network.run_for(1);
        let bundle = network.seal_bundle();
        network.relays.iter_mut().for_each(|relay| relay.bundles.push_back(bundle.clone()));
        if has_ended {
            network.sender.end_broadcast();
        }
        network.run_for_ms(300);
        network.restart_publisher(2);
        // The relays' caches continue the sequence numbers of the previous incarnation.
        (0..100).for_each(|_| drop(network.sender.finish_bundle(network.now)));
        network.has_frames = true;
        network.run_for(1);
        assert_eq!(network.frame_counters[..3], [0, 0, 1]);
        assert_eq!(network.gap_sizes, expected_gap_sizes);
    }
}

#[test]
fn expired_header_is_no_fault_of_the_relay() {
    use blindrelay_proto::{Entropy, Identity, Role, Signer};

    let mut network = Network::start();
    let (publisher, role) = (Identity::generate(&mut Entropy::from_seed(2)), Role::Publisher(crate::network::CHANNEL));
    let signer = Signer::issue(&network.organization, publisher, role, network.now.wall);
    *network.header = signer.sign(network.sender.header());
    network.send_to_viewer(&blindrelay_session::message::Message::Announce(network.header.clone()));
    network.run_for(8);
    assert_eq!((network.viewer.counters().get("invalid_stream_header"), network.used_relays.len()), (1, 1));
}

#[test]
fn broadcast_that_never_admitted_the_viewer_is_missing_as_a_whole() {
    let mut network = Network::start();
    (network.has_roster, network.has_frames) = (true, true);
    network.run_for(3);
    network.relays.iter_mut().for_each(|relay| relay.forwards_signals = false);
    network.has_frames = false;
    network.restart_publisher(2);
    let bundles = [(); 5].map(|()| network.seal_bundle());
    network.viewer.receiver_mut().handle_bundle(network.now, bundles[4].clone()).unwrap();
    network.restart_publisher(3);
    assert_eq!(network.gap_sizes, [5]);
}

#[test]
fn announcement_of_the_current_incarnation_requests_no_key_slice_again() {
    let mut network = Network::start();
    (network.has_roster, network.has_frames) = (true, true);
    network.run_for(3);
    assert_ne!(std::mem::take(&mut network.key_cursor_count), 0);
    network.send_to_viewer(&blindrelay_session::message::Message::Announce(network.header.clone()));
    assert_eq!(network.key_cursor_count, 0);
}
