//! What the thief of an enrollment credential gets from a listed relay, and whom an enrolled relay serves.

use std::collections::BTreeSet;

use blindrelay_proto::{Delegated, Enrollment, InviteId, Pass, TrustError};
use blindrelay_session::message::Refusal;

use super::*;

const UNAUTHORIZED: Message =
    Message::Refusal { refusal: Refusal::Untrusted(TrustError::Unauthorized), retry_after_ms: 0 };

fn sign_enrollment(signer: &Signer, identity: &Identity, port: u16) -> Delegated<Enrollment> {
    let contact = Contact { address: ([192, 0, 2, 1], port).into(), key: identity.public().exchange };
    signer.sign(Enrollment(RelayEntry::new(contact, identity.public().signing, String::new())))
}

impl Network {
    /// Returns the link and the identity of a new relay that has asked to be registered.
    fn request_registration(&mut self, signer: &Signer, port: u16) -> (LinkId, Identity) {
        let identity = Identity::generate(&mut self.entropy);
        let admission = Admission::Enrollment(Box::new(sign_enrollment(signer, &identity, port)));
        (self.request_admission(CHANNEL, admission, &identity), identity)
    }

    /// Returns the credential and the identity of a registered relay.
    fn register_relay(&mut self) -> (Signer, Identity) {
        let signer = self.issue_signer(Role::Enrollment { max_relay_count: 1 });
        let (_, identity) = self.request_registration(&signer, 1);
        assert_eq!(self.relay.trust().enrolled_relays().records().len(), 1);
        (signer, identity)
    }

    #[track_caller]
    fn assert_unauthorized(&mut self, stream: StreamId, admission: Admission, identity: &Identity) {
        let link = self.request_admission(stream, admission, identity);
        assert_eq!(Vec::from_iter(self.find_messages(link)), [&UNAUTHORIZED]);
    }
}

#[test]
fn enrolled_relay_learns_nothing_about_a_line() {
    let mut network = Network::new();
    let (signer, identity) = network.register_relay();
    let reporter = network.issue_signer(Role::Reporter);
    let line = StreamId::for_line(&reporter.identity.public().signing);
    let reporter_link = network.connect(line, Admission::Credential(reporter.credential.clone()), &reporter.identity);

    let key = identity.public().signing;
    network.assert_unauthorized(line, Admission::Transit(key), &identity);
    network.assert_unauthorized(line, Admission::Credential(signer.credential.clone()), &signer.identity);
    let child = network.connect(line, Admission::Relay(key), &identity);
    let registration =
        network.connect(line, Admission::Enrollment(Box::new(sign_enrollment(&signer, &identity, 1))), &identity);
    for link in [child, registration] {
        network
            .send_message(link, &Message::Request { route: Route::default(), payload: Bytes::from_static(b"hello") });
        network.send_message(link, &Message::StatusRequest { sample_time: UnixTime(0) });
    }
    network.run_for(1000);
    for link in [child, registration, reporter_link] {
        let is_welcome = |message: &Message| matches!(message, Message::Welcome { .. });
        assert!(network.find_messages(link).all(is_welcome), "{:?}", network.messages);
    }
}

#[test]
fn enrolled_child_never_supplies_the_stream_as_a_listed_one_does() {
    for is_enrolled in [false, true] {
        let mut network = Network::new();
        let identity = if is_enrolled { network.register_relay().1 } else { network.hostile_identity.clone() };
        let (publisher, publisher_identity, _) = network.connect_publisher();
        let child = network.connect(CHANNEL, Admission::Relay(identity.public().signing), &identity);
        let announcement = network.find_messages(child).last().cloned().unwrap();
        network.peers.close(publisher);
        network.send_message(child, &announcement);
        network.send_heartbeat(child, &publisher_identity, 1);
        let viewer = network.connect_viewer();
        network.send_message(
            viewer,
            &Message::Request { route: Route::default(), payload: Bytes::from_static(b"signal") },
        );
        network.run_for(1000);
        let is_upstream = |message: &Message| matches!(message, Message::Subscribe { .. } | Message::Request { .. });
        assert_eq!(network.find_messages(child).any(is_upstream), !is_enrolled);
    }
}

#[test]
fn relay_beyond_the_count_gets_no_stream_and_a_replayed_record_registers_nothing() {
    let mut network = Network::new();
    let (signer, _) = network.register_relay();
    let (link, identity) = network.request_registration(&signer, 2);
    assert_eq!(Vec::from_iter(network.find_messages(link)), [&Message::create_refusal(Refusal::Full)]);
    network.assert_unauthorized(CHANNEL, Admission::Relay(identity.public().signing), &identity);

    let record = sign_enrollment(&network.issue_signer(Role::Enrollment { max_relay_count: 1 }), &identity, 2);
    network.request_admission(CHANNEL, Admission::Enrollment(Box::new(record)), &network.hostile_identity.clone());
    assert_eq!(network.relay.trust().enrolled_relays().records().len(), 1);
}

#[test]
fn only_viewers_are_told_of_enrolled_relays() {
    let mut network = Network::new();
    network.register_relay();
    let reporter = network.issue_signer(Role::Reporter);
    let line = StreamId::for_line(&reporter.identity.public().signing);
    let links = [
        network.connect(line, Admission::Credential(reporter.credential.clone()), &reporter.identity),
        network.connect_publisher().0,
        network.connect_hostile_relay(CHANNEL),
    ];
    links.into_iter().for_each(|link| network.send_message(link, &Message::EnrolledRelayRequest));
    let viewer = network.connect_viewer();
    network.run_for(1000);
    let samples = network.messages.iter().filter(|(_, message)| matches!(message, Message::EnrolledRelays { .. }));
    assert_eq!(BTreeSet::from_iter(samples.map(|(link, _)| *link)), [viewer].into());
}

#[test]
fn enrolled_relay_admits_viewers_and_no_party_publisher_or_relay() {
    let mut network = Network::new();
    let (signer, identity) =
        (network.issue_signer(Role::Enrollment { max_relay_count: 9 }), Identity::generate(&mut network.entropy));
    let (record, mut trust) = (sign_enrollment(&signer, &identity, 1), network.relay.trust().clone());
    network.contact = record.relay().contact;
    trust.set_enrolled_relays([record], network.now.wall);
    let config = RelayConfig {
        identity,
        trust,
        worker_index: 0,
        worker_count: 1,
        local_address: network.contact.address,
        max_viewer_count: 10,
        max_egress_rate: None,
    };
    network.relay = RelayNode::new(config, network.now, network.entropy.fork());
    network.connect_viewer();

    let [reporter, publisher] = [Role::Reporter, Role::Publisher(CHANNEL)].map(|role| network.issue_signer(role));
    let (line, other) =
        (StreamId::for_line(&reporter.identity.public().signing), Identity::generate(&mut network.entropy));
    let pass = reporter.sign(Pass { invite: InviteId([1; 16]), expiry: EXPIRY, identity: *other.public() });
    let listed = network.hostile_identity.clone();
    for (stream, admission, identity) in [
        (line, Admission::Pass(pass), &other),
        (line, Admission::Credential(reporter.credential), &reporter.identity),
        (CHANNEL, Admission::Credential(publisher.credential), &publisher.identity),
        (CHANNEL, Admission::Relay(listed.public().signing), &listed),
        (line, Admission::Transit(listed.public().signing), &listed),
        (CHANNEL, Admission::Enrollment(Box::new(sign_enrollment(&signer, &other, 2))), &other),
    ] {
        network.assert_unauthorized(stream, admission, identity);
    }
}
