//! What another relay of the manifest can do to the clients of an honest one.

use blindrelay_proto::{DistributorEntry, DistributorId};
use blindrelay_session::message::KeyStreamMessage;

use super::*;

#[test]
fn child_that_names_a_line_as_a_broadcast_does_not_exclude_the_reporter() {
    let mut network = Network::new();
    let Signer { credential, identity, .. } = network.issue_signer(Role::Reporter);
    let line = StreamId::for_line(&identity.public().signing);
    network.connect_hostile_relay(line);
    network.connect(line, Admission::Credential(credential), &identity);
    assert_eq!(network.relay.get_stats().counters.get("refused_untrusted"), 0);
}

#[test]
fn only_short_replies_of_the_neighbor_that_got_a_request_reach_a_viewer() {
    let mut network = Network::new();
    let (publisher, ..) = network.connect_publisher();
    let (viewer, child) = (network.connect_viewer(), network.connect_hostile_relay(CHANNEL));
    network.send_message(viewer, &Message::Request { route: Route::default(), payload: Bytes::new() });
    let Some(Message::Request { route, .. }) = network.find_messages(publisher).last().cloned() else {
        panic!("the publisher's last message is not the request");
    };
    for (link, length) in [(child, 1), (publisher, 4097), (publisher, 2)] {
        network.send_message(link, &Message::Reply { route: route.clone(), payload: vec![0; length].into() });
    }
    let get_length =
        |message: &Message| if let Message::Reply { payload, .. } = message { Some(payload.len()) } else { None };
    assert_eq!(network.find_messages(viewer).filter_map(get_length).collect::<Vec<_>>(), [2]);
}

#[test]
fn child_supplies_bundles_only_after_the_source_has_stalled() {
    let mut network = Network::new();
    let (publisher, identity, incarnation) = network.connect_publisher();
    let (viewer, child) = (network.connect_viewer(), network.connect_hostile_relay(CHANNEL));
    network.send_message(
        viewer,
        &Message::Subscribe {
            incarnation,
            start: Start::Keyframe,
            next_generation: None,
            renditions: Default::default(),
        },
    );
    network.send_heartbeat(publisher, &identity, 1);
    let announcement = network.find_messages(child).last().cloned().unwrap();
    network.send_message(child, &announcement);
    network.send_heartbeat(child, &identity, 3);
    network.send_heartbeat(publisher, &identity, 2);
    network.run_for(400);
    assert!(matches!(network.find_messages(child).last(), Some(Message::Subscribe { .. })));
    network.send_heartbeat(child, &identity, 3);
    network.run_for(400);
    assert_eq!(network.sequences, [1, 2, 3].map(|sequence| (viewer, sequence)));
}

#[test]
fn key_update_is_served_until_10_seconds_after_its_successor_arrived() {
    let mut network = Network::new();
    let (publisher, identity, _) = network.connect_publisher();
    network.send_key_update(publisher, &identity, 1);
    for generation in [2, 3] {
        network.run_for(11_000);
        network.send_key_update(publisher, &identity, generation);
    }
    let viewer = network.connect_viewer();
    network.send_message(viewer, &Message::FollowKeys(KeyCursor { incarnation: 1, leaf: 0, next_generation: 1 }));
    let get_generation = |message: &Message| match message {
        Message::KeySlice(bytes) => Some(codec::decode::<KeySlice<'_>>(bytes).unwrap().cursor.next_generation),
        _ => None,
    };
    assert_eq!(network.find_messages(viewer).filter_map(get_generation).collect::<Vec<_>>(), [2, 3]);
}

#[test]
fn flood_of_hellos_stays_within_the_credit_and_delays_a_viewer_by_one_turn() {
    let mut network = Network::new();
    let (publisher, identity, _) = network.connect_publisher();
    network.send_heartbeat(publisher, &identity, 1);
    let (hostile, viewer) = (network.connect_hostile_relay(CHANNEL), network.connect_viewer());
    network.send_message(publisher, &Message::JoinCredit { limit: INITIAL_JOIN_CREDIT });
    let create_join = |suffix| Message::Join(JoinMessage::from_viewer(Bytes::new(), vec![suffix].into()));
    for _ in 0..4 {
        (0..50).for_each(|_| network.peers.send(hostile, &create_join(0)));
        network.run_for(10);
    }
    // The second hello replaces the first, which is still waiting for credit.
    network.send_message(viewer, &create_join(1));
    network.send_message(viewer, &create_join(2));
    network.send_message(publisher, &Message::JoinCredit { limit: INITIAL_JOIN_CREDIT + 4 });
    network.run_for(20);

    let suffixes: Vec<_> = (network.messages.iter())
        .filter_map(|(link, message)| match message {
            Message::Join(join) if *link == publisher => Some(join.clone()),
            _ => None,
        })
        .scan(JoinReceiver::with_limit(u64::MAX), |receiver, join| receiver.decode(publisher, join))
        .map(|join| join.suffix[0])
        .collect();
    assert_eq!(suffixes[INITIAL_JOIN_CREDIT as usize..], [0, 2, 0, 0]);
}

#[test]
fn frames_that_a_source_repeats_under_newer_signatures_are_forwarded_once() {
    let mut network = Network::new();
    let (source, identity, incarnation) = network.connect_publisher();
    let viewer = network.connect_viewer();
    let renditions = Default::default();
    let subscription = Message::Subscribe { incarnation, start: Start::Keyframe, next_generation: None, renditions };
    network.send_message(viewer, &subscription);
    // Each bundle is what merging all earlier ones gives, which needs no key.
    let mut bundle = Bundle { incarnation: 1, layers: vec![Layer::default()], ..Bundle::default() };
    for sequence in 1..=10 {
        let header = FrameHeader::new(Track::Audio, false, sequence);
        bundle.frames.push(SealedFrame { header, ciphertext: b"ciphertext" });
        bundle.sequence = sequence;
        bundle.layers[0].frame_count = sequence;
        bundle.sign(&CHANNEL, &identity);
        network.send_bundle(source, &bundle);
        network.run_for(35);
    }
    network.run_for(400);
    let bundles: Vec<_> = network.bundles.iter().map(|bytes| Bundle::decode(bytes).unwrap()).collect();
    assert!(bundles.iter().all(|bundle| bundle.verify(&CHANNEL, &incarnation.signing_key)));
    let timestamps_ms = bundles.iter().flat_map(Bundle::frames).map(|(header, _)| header.timestamp_ms);
    assert_eq!(timestamps_ms.collect::<Vec<_>>(), Vec::from_iter(1..=10));
}

#[test]
fn forged_bundle_among_those_of_one_turn_is_the_only_one_dropped() {
    for forged_sequence in 1..=6 {
        let mut network = Network::new();
        let (publisher, identity, incarnation) = network.connect_publisher();
        let viewer = network.connect_viewer();
        let renditions = Default::default();
        let subscription =
            Message::Subscribe { incarnation, start: Start::Backfill, next_generation: None, renditions };
        network.send_message(viewer, &subscription);
        for sequence in 1..=5 {
            let mut bundle = Bundle { incarnation: 1, sequence, ..Bundle::default() };
            bundle.sign(&CHANNEL, if sequence == forged_sequence { &network.hostile_identity } else { &identity });
            network.queue_bundle(publisher, &bundle);
        }
        network.run_for(300);
        let is_genuine = |bytes: &Bytes| Bundle::decode(bytes).unwrap().verify(&CHANNEL, &incarnation.signing_key);
        assert!(network.bundles.iter().all(is_genuine), "forged_sequence = {forged_sequence}");
        assert_eq!(network.sequences.last(), Some(&(viewer, if forged_sequence == 5 { 4 } else { 5 })));
        for counter in ["invalid_bundle", "signature_batch_failed"] {
            assert_eq!(network.relay.get_stats().counters.get(counter), u64::from(forged_sequence <= 5), "{counter}");
        }
    }
}

#[test]
fn bundles_of_a_viewer_or_a_child_cost_no_signature_check() {
    let mut network = Network::new();
    network.connect_publisher();
    for link in [network.connect_viewer(), network.connect_hostile_relay(CHANNEL)] {
        for sequence in 1..=16 {
            let mut bundle = Bundle { incarnation: 1, sequence, ..Bundle::default() };
            bundle.sign(&CHANNEL, &network.hostile_identity);
            network.queue_bundle(link, &bundle);
        }
        network.run_for(300);
    }
    let counters = network.relay.get_stats().counters;
    assert_eq!((counters.get("unexpected_bundle"), counters.get("signature_batch_failed")), (32, 0));
}

#[test]
fn worker_that_stays_behind_its_socket_sheds_and_refuses_the_streams_with_the_fewest_viewers() {
    let mut network = Network::new();
    network.connect_publisher();
    let viewer = network.connect_viewer();
    for index in 100..250 {
        network.connect_hostile_relay(StreamId([index; 16]));
    }
    let set_backlog = |network: &mut Network, has_unread_input, duration_ms| {
        network.relay.record_input(network.now.instant, has_unread_input);
        network.run_for(duration_ms);
        network.relay.get_stats().counters.get("stream_shed")
    };
    assert_eq!(set_backlog(&mut network, true, 1900), 0);
    assert_eq!(set_backlog(&mut network, false, 600), 0);
    assert_eq!(set_backlog(&mut network, true, 2499), 15);
    set_backlog(&mut network, false, 0);
    assert_eq!(network.relay.get_stats().stream_count, 136);
    assert!(!network.find_messages(viewer).any(|message| matches!(message, Message::Refusal { .. })));

    let identity = network.hostile_identity.clone();
    let mut is_admitted = |index| {
        let link =
            network.request_admission(StreamId([index; 16]), Admission::Relay(identity.public().signing), &identity);
        network.find_messages(link).any(|message| matches!(message, Message::Welcome { .. }))
    };
    assert!((10..20).filter(|index| is_admitted(*index)).count() <= 2);
    network.run_for(500);
    network.connect_hostile_relay(StreamId([20; 16]));
}

#[test]
fn only_short_leaf_signals_of_the_source_reach_their_viewer_and_the_subscribed_relays() {
    let mut network = Network::new();
    let (publisher, _, incarnation) = network.connect_publisher();
    let (viewer, other_viewer) = (network.connect_viewer(), network.connect_viewer());
    for (link, leaf) in [(viewer, 5), (other_viewer, 5), (other_viewer, 6)] {
        network.send_message(link, &Message::FollowKeys(KeyCursor { incarnation: 1, leaf, next_generation: 1 }));
    }
    let child = network.connect_hostile_relay(CHANNEL);
    let (start, renditions) = (Start::Keyframe, Default::default());
    network.send_message(child, &Message::Subscribe { incarnation, start, next_generation: None, renditions });
    let create_signal = |hop_count, length| Message::LeafSignal { leaf: 5, hop_count, payload: vec![0; length].into() };
    for (link, hop_count, length) in [(child, 0, 1), (publisher, 0, 65), (publisher, 12, 3), (publisher, 0, 2)] {
        network.send_message(link, &create_signal(hop_count, length));
    }
    network.messages.retain(|(_, message)| matches!(message, Message::Reply { .. } | Message::LeafSignal { .. }));
    network.messages.sort_by_key(|(link, _)| *link);
    let reply = Message::Reply { route: Route::default(), payload: vec![0; 2].into() };
    assert_eq!(network.messages, [(viewer, reply), (child, create_signal(1, 2))]);
}

/// A follower's link belongs to the media stream, so it would not learn that its key stream was closed.
#[test]
fn worker_sheds_no_key_stream_that_a_viewer_follows() {
    let mut network = Network::with_viewer_limit(200);
    let keys = *Identity::generate(&mut network.entropy).public();
    let contact = Contact { address: ([127, 0, 0, 1], 4).into(), key: keys.exchange };
    let distributors = vec![DistributorEntry { contact, alternatives: Vec::new(), signing_key: keys.signing }];
    let mut trust = network.relay.trust().clone();
    let manifest = Manifest { version: 2, distributors, ..trust.manifest().unwrap().clone() };
    trust.update_manifest(Signed::new(manifest, &network.organization), network.now.wall).unwrap();
    network.relay.merge_trust(network.now, &trust);
    let follow = Message::KeyStream(DistributorId::for_key(&keys.signing), KeyStreamMessage::Follow(None));
    for channel in (100..200).map(|index| StreamId([index; 16])) {
        let (admission, identity) = network.issue_channel_ticket(channel);
        let viewer = network.connect(channel, admission, &identity);
        network.send_message(viewer, &follow);
    }
    assert_eq!(network.relay.get_stats().stream_count, 200);
    network.relay.record_input(network.now.instant, true);
    network.run_for(2499);
    let refusal_count = network.messages.iter().filter(|(_, it)| matches!(it, Message::Refusal { .. })).count();
    assert!(refusal_count > 0);
    assert_eq!(network.relay.get_stats().counters.get("stream_shed"), refusal_count as u64);
}
