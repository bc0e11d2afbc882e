//! A relay whose source changes.

use super::*;

/// Returns the timestamps that a viewer gets. The publisher sends frames 1 to 3, the child 1 and `child_sequence`, and
/// then the publisher `last_sequences`.
fn run_source_change(child_sequence: u64, last_sequences: &[u64]) -> Vec<u64> {
    let mut network = Network::new();
    let (publisher, identity, incarnation) = network.connect_publisher();
    let (viewer, child) = (network.connect_viewer(), network.connect_hostile_relay(CHANNEL));
    let renditions = Default::default();
    let subscription = Message::Subscribe { incarnation, start: Start::Keyframe, next_generation: None, renditions };
    network.send_message(viewer, &subscription);
    let announcement = network.find_messages(child).last().cloned().unwrap();
    network.send_message(child, &announcement);

    let deliveries = [(child, 1), (publisher, 1), (publisher, 2), (publisher, 3), (child, child_sequence)];
    for (link, sequence) in deliveries.into_iter().chain(last_sequences.iter().map(|sequence| (publisher, *sequence))) {
        let mut bundle = Bundle { incarnation: 1, sequence, layers: vec![Layer::default()], ..Bundle::default() };
        let header = FrameHeader::new(Track::Audio, false, sequence);
        bundle.frames.push(SealedFrame { header, ciphertext: b"ciphertext" });
        bundle.layers[0].frame_count = sequence;
        bundle.sign(&CHANNEL, &identity);
        network.send_bundle(link, &bundle);
    }
    network.run_for(400);
    let bundles: Vec<_> = network.bundles.iter().map(|bytes| Bundle::decode(bytes).unwrap()).collect();
    bundles.iter().flat_map(Bundle::frames).map(|(header, _)| header.timestamp_ms).collect()
}

#[test]
fn bundle_after_a_gap_on_its_link_is_forwarded_if_the_cache_has_the_omitted_frames() {
    assert_eq!(run_source_change(4, &[]), [1, 2, 3, 4]);
}

#[test]
fn bundle_after_a_gap_in_the_cache_does_not_exclude_the_frames_of_another_source() {
    assert_eq!(run_source_change(5, &[4, 5]), [1, 2, 3, 4, 5]);
}

#[test]
fn relay_repeats_its_subscription_while_the_stream_is_stalled() {
    let mut network = Network::new();
    network.connect_publisher();
    let child = network.connect_hostile_relay(CHANNEL);
    let announcement = network.find_messages(child).last().cloned().unwrap();
    network.send_message(child, &announcement);
    network.run_for(500);
    for expected_count in 1..=3 {
        let messages = network.find_messages(child);
        assert_eq!(messages.filter(|it| matches!(it, Message::Subscribe { .. })).count(), expected_count);
        network.run_for(1000);
    }
}

#[test]
fn relay_repeats_its_announcement_to_a_child_that_does_not_subscribe() {
    let mut network = Network::new();
    let (publisher, identity, _) = network.connect_publisher();
    let child = network.connect_hostile_relay(CHANNEL);
    for sequence in 1..=15 {
        network.send_heartbeat(publisher, &identity, sequence);
        network.run_for(100);
    }
    assert!(network.find_messages(child).filter(|it| matches!(it, Message::Announce(_))).count() > 1);
}

#[test]
fn relay_withdraws_its_subscription_when_it_becomes_the_standby() {
    let mut network = Network::new();
    let (publisher, _, _) = network.connect_publisher();
    network.send_message(publisher, &Message::SetPrimary(false));
    assert!(network.find_messages(publisher).any(|it| *it == Message::Unsubscribe));
}
