//! Viewers' requests for a clock proof, and their return after a publisher's restart.

use std::collections::BTreeSet;

use blindrelay_proto::StreamKind;
use blindrelay_proto::clock_proof::ClockProof;
use blindrelay_proto::distribution::{ChannelRoot, Distribution};

use super::*;

fn create_distributed_kind() -> StreamKind {
    let secret = ChannelRoot::derive(&Identity::generate(&mut Entropy::from_seed(1))).derive_channel_secret(&CHANNEL);
    let distributors = vec![blindrelay_proto::DistributorId([1; 4])];
    StreamKind::DistributedMedia(Distribution { secret_id: secret.compute_id(), distributors })
}

#[test]
fn lost_clock_request_is_repeated_twice_and_answered_once() {
    let mut network = Network::new();
    let kind = create_distributed_kind();
    let (publisher, identity, _) = network.connect_publisher_of_kind(kind.clone());
    let viewer = network.connect_viewer();
    network.send_message(viewer, &Message::ClockRequest([7; 32]));
    network.run_for(1000);
    let roots = Vec::from_iter(network.find_messages(publisher).filter_map(|message| match message {
        Message::ClockRequest(root) => Some(*root),
        _ => None,
    }));
    assert_eq!(roots.len(), 3);
    let header = StreamHeader::new(CHANNEL, 1, identity.public(), kind);
    for root in &roots[1..] {
        network.send_message(publisher, &Message::ClockProof(Box::new(ClockProof::sign(&header, &identity, *root, 1))));
    }
    network.run_for(100);
    let is_answer =
        |message: &&Message| matches!(message, Message::ClockProof(it) if it.nonce == [7; 32] && it.verify(&header));
    assert_eq!(network.find_messages(viewer).filter(is_answer).count(), 1);
}

#[test]
fn clock_request_from_a_stall_is_repeated_when_the_stream_resumes() {
    let mut network = Network::new();
    let (publisher, identity, _) = network.connect_publisher_of_kind(create_distributed_kind());
    let viewer = network.connect_viewer();
    network.run_for(600);
    network.send_message(viewer, &Message::ClockRequest([7; 32]));
    network.run_for(600);
    network.messages.clear();
    network.send_heartbeat(publisher, &identity, 1);
    assert!(network.messages.contains(&(publisher, Message::ClockRequest([7; 32]))));
}

#[test]
fn viewer_gets_two_proofs_when_a_publisher_answers_all_batches_of_its_pause() {
    let mut network = Network::new();
    let (publisher, identity, _) = network.connect_publisher_of_kind(create_distributed_kind());
    let [viewer, other_viewer] = [(); 2].map(|()| network.connect_viewer());
    network.run_for(600);
    for index in 0..20 {
        network.send_message(if index % 5 == 0 { viewer } else { other_viewer }, &Message::ClockRequest([index; 32]));
        network.run_for(100);
    }
    network.send_heartbeat(publisher, &identity, 1);
    let header = StreamHeader::new(CHANNEL, 1, identity.public(), create_distributed_kind());
    for (_, message) in std::mem::take(&mut network.messages) {
        if let Message::ClockRequest(root) = message {
            let proof = ClockProof::sign(&header, &identity, root, 1);
            network.send_message(publisher, &Message::ClockProof(Box::new(proof)));
        }
    }
    let nonces = network.find_messages(viewer).filter_map(|message| match message {
        Message::ClockProof(proof) => Some(proof.nonce),
        _ => None,
    });
    assert_eq!(Vec::from_iter(nonces), [[0; 32], [15; 32]]);
}

/// Returns the link of a publisher that has announced incarnation 2, with its keys and header.
fn connect_successor(network: &mut Network) -> (LinkId, Identity, StreamHeader) {
    let signer = network.issue_signer(Role::Publisher(CHANNEL));
    let link = network.connect(CHANNEL, Admission::Credential(signer.credential.clone()), &signer.identity);
    let header = StreamHeader::new(CHANNEL, 2, signer.identity.public(), create_distributed_kind());
    network.send_message(link, &Message::Announce(Box::new(signer.sign(header.clone()))));
    (link, signer.identity, header)
}

#[test]
fn one_proof_of_a_successor_answers_the_newest_request_of_each_link_from_the_outage() {
    let mut network = Network::new();
    network.connect_publisher_of_kind(create_distributed_kind());
    let (viewer, child) = (network.connect_viewer(), network.connect_hostile_relay(CHANNEL));
    for (link, nonce) in [(viewer, [5; 32]), (viewer, [6; 32]), (child, [7; 32])] {
        network.run_for(600);
        network.send_message(link, &Message::ClockRequest(nonce));
    }
    network.run_for(200);
    let (successor, identity, header) = connect_successor(&mut network);
    let Some(&Message::ClockRequest(root)) =
        network.find_messages(successor).find(|message| matches!(message, Message::ClockRequest(_)))
    else {
        panic!("the successor got no ClockRequest")
    };
    network.send_message(successor, &Message::ClockProof(Box::new(ClockProof::sign(&header, &identity, root, 1))));
    let answers = network.messages.iter().filter_map(|(link, message)| match message {
        Message::ClockProof(proof) if proof.verify(&header) => Some((*link, proof.nonce)),
        _ => None,
    });
    assert_eq!(BTreeSet::from_iter(answers), [(viewer, [6; 32]), (child, [7; 32])].into());
}

#[test]
fn successor_feeds_only_the_viewers_with_a_recent_subscription_to_it() {
    let mut network = Network::new();
    network.connect_publisher_of_kind(create_distributed_kind());
    let [expired, withdrawn, subscribed, _silent] = [(); 4].map(|()| network.connect_viewer());
    let subscription = Message::SubscribeNext(Default::default());
    network.send_message(expired, &subscription);
    network.run_for(2000);
    for (link, message) in [(withdrawn, &subscription), (withdrawn, &Message::Unsubscribe), (subscribed, &subscription)]
    {
        network.send_message(link, message);
    }
    let (successor, identity, _) = connect_successor(&mut network);
    let mut bundle = Bundle { incarnation: 2, sequence: 1, ..Bundle::default() };
    bundle.sign(&CHANNEL, &identity);
    network.send_bundle(successor, &bundle);
    network.run_for(300);
    assert_eq!(network.sequences, [(subscribed, 1)]);
}

#[test]
fn new_incarnation_raises_the_send_interval_before_its_audience_requests_proofs() {
    let mut network = Network::with_viewer_limit(200);
    (0..200).for_each(|_| _ = network.connect_viewer());
    assert!(network.relay.get_stats().send_interval < Duration::from_millis(3));
    network.connect_publisher_of_kind(create_distributed_kind());
    assert!(network.relay.get_stats().send_interval > Duration::from_millis(7));
}
