//! Viewers' requests for a clock proof.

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
fn new_incarnation_gets_the_newest_unanswered_request_of_a_viewer() {
    let mut network = Network::new();
    let kind = create_distributed_kind();
    network.connect_publisher_of_kind(kind.clone());
    let viewer = network.connect_viewer();
    for nonce in [[6; 32], [7; 32]] {
        network.send_message(viewer, &Message::ClockRequest(nonce));
        network.run_for(600);
    }
    let signer = network.issue_signer(Role::Publisher(CHANNEL));
    let successor = network.connect(CHANNEL, Admission::Credential(signer.credential.clone()), &signer.identity);
    let header = StreamHeader::new(CHANNEL, 2, signer.identity.public(), kind);
    network.send_message(successor, &Message::Announce(Box::new(signer.sign(header))));
    let requests = network.find_messages(successor).filter(|message| matches!(message, Message::ClockRequest(_)));
    assert_eq!(Vec::from_iter(requests), [&Message::ClockRequest([7; 32])]);
}

#[test]
fn new_incarnation_raises_the_send_interval_before_its_audience_requests_proofs() {
    let mut network = Network::with_viewer_limit(200);
    (0..200).for_each(|_| _ = network.connect_viewer());
    assert!(network.relay.get_stats().send_interval < Duration::from_millis(3));
    network.connect_publisher_of_kind(create_distributed_kind());
    assert!(network.relay.get_stats().send_interval > Duration::from_millis(7));
}
