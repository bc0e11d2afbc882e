//! A spare link's signatures are checked ahead of a failover, and admit nothing that a hello would not.

use blindrelay_proto::TrustError;
use blindrelay_session::message::{Hello, Refusal};

use super::*;

/// Returns a spare link whose `SpareHello` has the signature of `identity`, and that hello.
fn open_spare_link(network: &mut Network, admission: Admission, identity: &Identity) -> (LinkId, Hello) {
    let link = network.peers.connect(network.now.instant, network.contact, 0);
    network.run_for(5);
    let hello = Hello::create(&network.peers, link, CHANNEL, network.relay.trust(), admission, identity).unwrap();
    network.send_message(link, &Message::KeepOpen);
    network.send_message(link, &Message::SpareHello(Box::new(hello.clone())));
    (link, hello)
}

/// Sends `hello` with a proof that a check would refuse, and returns the answer.
fn send_hello_without_proof(network: &mut Network, link: LinkId, hello: Hello) -> Option<Message> {
    let proof = network.hostile_identity.sign("another context", &[]);
    network.send_message(link, &Message::Hello(Box::new(Hello { proof, ..hello })));
    network.find_messages(link).last().cloned()
}

fn create_refusal(error: TrustError) -> Option<Message> {
    Some(Message::create_refusal(Refusal::Untrusted(error)))
}

#[test]
fn spare_link_takes_no_viewer_slot_and_its_hello_needs_no_signature_check() {
    let mut network = Network::with_viewer_limit(2);
    let mut spare_links = Vec::from_iter((0..3).map(|_| {
        let (admission, identity) = network.issue_ticket();
        open_spare_link(&mut network, admission, &identity)
    }));
    network.run_for(5000);
    assert_eq!(network.messages, []);
    network.connect_viewer();
    let welcome = Message::Welcome { manifest: network.relay.trust().manifest_id() };
    for expected in [welcome, Message::create_refusal(Refusal::Full)] {
        let (link, hello) = spare_links.pop().unwrap();
        assert_eq!(send_hello_without_proof(&mut network, link, hello), Some(expected));
    }
}

#[test]
fn spare_hello_without_the_key_of_its_ticket_is_refused() {
    let mut network = Network::new();
    let ((admission, _), (_, other_identity)) = (network.issue_ticket(), network.issue_ticket());
    let (link, _) = open_spare_link(&mut network, admission, &other_identity);
    assert_eq!(network.find_messages(link).last().cloned(), create_refusal(TrustError::InvalidSignature));
}

#[test]
fn spare_hello_covers_no_other_stream_or_key() {
    let mut network = Network::new();
    let (admission, identity) = network.issue_ticket();
    let (link, hello) = open_spare_link(&mut network, admission.clone(), &identity);
    let answer = send_hello_without_proof(&mut network, link, Hello { stream: StreamId([8; 16]), ..hello });
    assert_eq!(answer, create_refusal(TrustError::Unauthorized));

    let (link, hello) = open_spare_link(&mut network, admission, &identity);
    let (admission, _) = network.issue_ticket();
    let answer = send_hello_without_proof(&mut network, link, Hello { admission, ..hello });
    assert_eq!(answer, create_refusal(TrustError::InvalidSignature));
}

#[test]
fn spare_hello_lapses_with_its_ticket_and_with_its_issuer() {
    for expected_error in [TrustError::Expired, TrustError::Revoked] {
        let mut network = Network::new();
        let (signer, identity) = (network.issue_signer(Role::Administrator), Identity::generate(&mut network.entropy));
        let (subscriber, serial, expiry) = (SubscriberId([1; 16]), Serial(1), UnixTime(network.now.wall.0 + 60));
        let ticket = signer.sign(Ticket { channel: CHANNEL, subscriber, serial, expiry, identity: *identity.public() });
        let (link, hello) = open_spare_link(&mut network, Admission::Ticket(ticket), &identity);
        if expected_error == TrustError::Expired {
            network.now.wall = expiry;
        } else {
            let manifest = network.relay.trust().manifest().unwrap().clone();
            let manifest = Manifest { version: 2, revoked: vec![signer.identity.public().signing], ..manifest };
            network.relay.update_manifest(network.now, Signed::new(manifest, &network.organization)).unwrap();
        }
        network.send_message(link, &Message::Hello(Box::new(hello)));
        assert_eq!(network.find_messages(link).last().cloned(), create_refusal(expected_error));
    }
}
