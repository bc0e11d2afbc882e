//! Credentials, signatures, manifests and memberships.

use blindrelay_proto::codec::{decode, encode};
use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{
    Identity, Incarnation, Node, Outbox, Role, Serial, Signer, StreamId, Ticket, TrustError, UnixTime, VerifyingKey,
};
use blindrelay_roster::message::{
    Batch, HELLO_CONTEXT, Hello, MembershipHash, Principal, RECEIPT_CONTEXT, Receipt, Reply, Request, SyncRequest,
    Update, WriteTag,
};
use blindrelay_roster::register::METADATA_CHANNEL;
use blindrelay_roster::tables::{Table, get_issuer_id};
use blindrelay_roster::{AdminEvent, Refusal, Register, RequestError, SubscriberState, WatcherEvent};
use blindrelay_transport::{Endpoint, EndpointConfig, Event, Flow, LinkId};

use crate::cluster::{Cluster, get_address};
use crate::fixture::{CHANNEL, NEVER, create_subscribers};

fn expect_refusal(cluster: &mut Cluster, error: TrustError) {
    let request = cluster.start_removal(100..101);
    let error = RequestError::Refused(Refusal::Untrusted(error));
    assert_eq!(cluster.wait_for_result(request), AdminEvent::Failed { request, error });
}

#[test]
fn invalid_credentials_are_refused_with_the_cause() {
    let mut cluster = Cluster::start(3);
    let stranger = Identity::generate(&mut cluster.organization.entropy);
    let credential = cluster.organization.create_signer(Role::Administrator, NEVER).credential;
    for (signer, error) in [
        (Signer::issue(&stranger, stranger.clone(), Role::Administrator, NEVER), TrustError::InvalidSignature),
        (Signer { credential, identity: stranger, channel_secret: None }, TrustError::InvalidSignature),
        (cluster.organization.create_signer(Role::Administrator, UnixTime(1)), TrustError::Expired),
        (cluster.organization.create_signer(Role::Reporter, NEVER), TrustError::Unauthorized),
        (cluster.organization.create_signer(Role::Enrollment { max_relay_count: 1 }, NEVER), TrustError::Unauthorized),
    ] {
        cluster.replace_admin(signer);
        expect_refusal(&mut cluster, error);
    }
    let signer = cluster.organization.create_signer(Role::Publisher(StreamId([9; 16])), NEVER);
    cluster.add_publisher_with(signer);
    cluster.run_for(200);
    let refusal = Refusal::Untrusted(TrustError::Unauthorized);
    assert_eq!(cluster.publishers[0].node().last_event, Some(WatcherEvent::Refused(refusal)));
}

#[test]
fn revocations_outlive_their_authors_credential() {
    let mut cluster = Cluster::start(3);
    let signer = cluster.organization.create_signer(Role::Administrator, UnixTime(3));
    cluster.replace_admin(signer);
    cluster.remove_subscribers(0..1);
    cluster.run_for(2_000);
    expect_refusal(&mut cluster, TrustError::Expired);
    for slot in 0..3 {
        cluster.wipe_node(slot);
        cluster.wait_until_serving();
    }
    assert_eq!(cluster.start_publisher().revoked.len(), 1);
}

/// A link to the node of a one-node roster, for requests that no correct client sends.
struct RawClient {
    cluster: Cluster,
    endpoint: Endpoint,
    link: LinkId,
    membership: MembershipHash,
}

impl RawClient {
    fn connect() -> Self {
        let mut cluster = Cluster::start(1);
        let organization = &mut cluster.organization;
        let mut endpoint = Endpoint::new(EndpointConfig::default(), organization.entropy.fork());
        let node = &organization.manifest.roster[0];
        let link = endpoint.connect(cluster.now.instant, node.contact, 0);
        let keys = [&organization.key.public().signing.0[..], &node.signing_key.0, &node.contact.key.0];
        let membership = MembershipHash(truncate(&hash_parts("blindrelay roster membership", &keys)));
        let mut client = Self { cluster, endpoint, link, membership };
        client.collect_replies();
        client
    }

    fn collect_replies(&mut self) -> Vec<Reply> {
        let (mut outbox, mut replies) = (Outbox::default(), Vec::new());
        let mut exchange = |now, sender: &mut dyn Node, receiver: &mut dyn Node, source| {
            outbox.clear();
            sender.advance(now, &mut outbox);
            let datagrams = outbox.iter().flat_map(|transmit| transmit.datagrams());
            datagrams.for_each(|datagram| receiver.handle_datagram(now, source, &mut datagram.to_vec()));
        };
        for _ in 0..50 {
            self.cluster.now.instant += std::time::Duration::from_millis(1);
            let (now, node) = (self.cluster.now, self.cluster.machines[0].node.as_mut().unwrap());
            exchange(now, &mut self.endpoint, node, get_address(200));
            exchange(now, node, &mut self.endpoint, get_address(0));
        }
        while let Some(event) = self.endpoint.poll_event() {
            if let Event::Message { payload, .. } = event {
                replies.push(decode(&payload).unwrap());
            }
        }
        replies
    }

    fn send_request(&mut self, request: &Request) -> Vec<Reply> {
        self.endpoint.send_message(self.link, Flow::Control, encode(request).into());
        self.collect_replies()
    }

    fn send_hello(&mut self, signer: &Signer, binding: [u8; 32]) -> Vec<Reply> {
        self.send_request(&Request::Hello(Box::new(Hello {
            principal: Principal::Client(Box::new(signer.credential.clone())),
            membership: self.membership,
            manifest: self.cluster.organization.create_trust().manifest_id(),
            signature: signer.identity.sign(HELLO_CONTEXT, &[&binding, &self.membership.0]),
        })))
    }

    fn authenticate(&mut self, role: Role) -> Signer {
        let signer = self.cluster.organization.create_signer(role, NEVER);
        let replies = self.send_hello(&signer, self.endpoint.get_channel_binding(self.link).unwrap());
        assert!(matches!(replies[0], Reply::Welcome { .. }));
        signer
    }

    fn send_removal(&mut self, signer: &Signer, membership: MembershipHash) -> Vec<Reply> {
        let update = Update::Subscribers(vec![(create_subscribers(0..1)[0], Register::removed(Serial(1)))]);
        let batch = Box::new(signer.sign(Batch { membership, channel: CHANNEL, update }));
        let replies = self.send_request(&Request::Write { tag: WriteTag { operation: 0, nonce: 0 }, batch });
        assert_eq!(self.cluster.get_node(0).get_status().entry_count, 0);
        replies
    }

    fn get_count(&self, reason: &str) -> u64 {
        self.cluster.get_node(0).get_stats().counters.get(reason)
    }
}

#[test]
fn link_gets_no_service_without_a_signature_over_its_own_binding() {
    let mut client = RawClient::connect();
    assert!(client.send_request(&Request::Status { operation: 0, channel: None }).is_empty());
    assert_eq!(client.get_count("roster_unauthenticated_request"), 1);
    client.endpoint.send_message(client.link, Flow::Control, vec![0xff; 9].into());
    assert!(client.collect_replies().is_empty());
    assert_eq!(client.get_count("roster_malformed_message"), 1);
    let signer = client.cluster.organization.create_signer(Role::Administrator, NEVER);
    assert!(matches!(client.send_hello(&signer, [0; 32])[..], [Reply::Refused(TrustError::InvalidSignature)]));
}

#[test]
fn publisher_cannot_remove_read_serials_or_sync() {
    let mut client = RawClient::connect();
    let signer = client.authenticate(Role::Publisher(CHANNEL));
    let replies = client.send_removal(&signer, client.membership);
    let expected = Err(Refusal::Untrusted(TrustError::Unauthorized));
    assert!(matches!(replies[..], [Reply::Acknowledgement { result, .. }] if result == expected));
    let request = SyncRequest {
        nonce: 0,
        cursor: None,
        checkpoints: Vec::new(),
        is_catching_up: false,
        incarnation_digest: [0; 32],
    };
    assert!(client.send_request(&Request::Sync(request)).is_empty());
    let tag = WriteTag { operation: 0, nonce: 0 };
    assert!(client.send_request(&Request::List { tag, channel: CHANNEL, start: 0, bucket_mask: 0 }).is_empty());
    assert!(client.send_request(&Request::Read { tag, channel: CHANNEL, subscribers: Vec::new() }).is_empty());
    assert_eq!(client.get_count("roster_unauthorized_request"), 3);
}

#[test]
fn batch_or_link_of_another_membership_is_dropped() {
    let other = MembershipHash([0; 16]);
    for is_link_foreign in [false, true] {
        let mut client = RawClient::connect();
        let batch_membership = if is_link_foreign { std::mem::replace(&mut client.membership, other) } else { other };
        let signer = client.authenticate(Role::Administrator);
        assert!(client.send_removal(&signer, batch_membership).is_empty());
        assert_eq!(client.get_count("roster_membership_mismatch"), 1);
    }
}

#[test]
fn publisher_cannot_register_a_number_that_no_successor_can_exceed() {
    let mut client = RawClient::connect();
    let signer = client.authenticate(Role::Publisher(CHANNEL));
    let update = Update::Incarnation(Incarnation { number: u64::MAX, signing_key: signer.identity.public().signing });
    let batch = Box::new(signer.sign(Batch { membership: client.membership, channel: CHANNEL, update }));
    client.send_request(&Request::Write { tag: WriteTag { operation: 0, nonce: 0 }, batch });
    assert_eq!(client.cluster.start_publisher().incarnation.unwrap().number, 1);
}

#[test]
fn membership_credential_covers_only_its_channel_and_its_tables() {
    let other = StreamId([9; 16]);
    let mut client = RawClient::connect();
    let signer = client.authenticate(Role::Membership(CHANNEL));
    let own_renewals = Table::Renewals(get_issuer_id(&signer.identity.public().signing));
    let cases = [
        (CHANNEL, true, true),
        (Table::MemberEvents.get_id(CHANNEL), true, true),
        (own_renewals.get_id(CHANNEL), true, true),
        (METADATA_CHANNEL, true, false),
        (other, false, false),
        (Table::RemovalBounds.get_id(other), false, false),
        (Table::Renewals(create_subscribers(0..1)[0]).get_id(CHANNEL), false, false),
    ];
    for (operation, (channel, can_read, can_write)) in (0..).zip(cases) {
        let (tag, subscribers) = (WriteTag { operation, nonce: 0 }, create_subscribers(0..1));
        let update = Update::Subscribers(vec![(subscribers[0], Register::removed(Serial(1)))]);
        for request in
            [Request::Read { tag, channel, subscribers }, Request::List { tag, channel, start: 0, bucket_mask: 0 }]
        {
            assert_eq!(!client.send_request(&request).is_empty(), can_read, "{request:?}");
        }
        let batch = Box::new(signer.sign(Batch { membership: client.membership, channel, update }));
        let replies = client.send_request(&Request::Prepare { tag, batch });
        assert_eq!(matches!(replies[..], [Reply::Registers { .. }]), can_write, "case {operation}: {replies:?}");
    }
}

#[test]
fn membership_credential_signs_tickets_only_for_its_channel() {
    let mut organization = Cluster::start(1).organization;
    let (signer, trust) = (organization.create_signer(Role::Membership(CHANNEL), NEVER), organization.create_trust());
    for (channel, expected_error) in [(CHANNEL, None), (StreamId([9; 16]), Some(TrustError::Unauthorized))] {
        let (subscriber, identity) = (create_subscribers(0..1)[0], *signer.identity.public());
        let ticket = signer.sign(Ticket { channel, subscriber, serial: Serial(1), expiry: NEVER, identity });
        assert_eq!(trust.verify(&ticket, UnixTime(1)).err(), expected_error);
    }
}

#[test]
fn monitor_reads_states_and_cannot_remove() {
    let mut cluster = Cluster::start(3);
    cluster.remove_subscribers(0..1);
    let signer = cluster.organization.create_signer(Role::Monitor, NEVER);
    cluster.replace_admin(signer);
    assert_eq!(cluster.read_states(0..1), [SubscriberState::Removed]);
    expect_refusal(&mut cluster, TrustError::Unauthorized);
}

#[test]
fn node_merges_only_its_own_unchanged_receipt_from_a_publisher_of_that_channel() {
    let publisher = Role::Publisher(CHANNEL);
    for (role, is_signed_by_node, serial, expected_count) in [
        (publisher, true, 1, 1),
        (publisher, false, 1, 0),
        (publisher, true, 2, 0),
        (Role::Publisher(StreamId([9; 16])), true, 1, 0),
        (Role::Monitor, true, 1, 0),
    ] {
        let mut client = RawClient::connect();
        let (signer, subscriber) = (client.authenticate(role), create_subscribers(0..1)[0]);
        let identity = if is_signed_by_node { &client.cluster.organization.nodes[0] } else { &signer.identity };
        let signature = identity.sign(RECEIPT_CONTEXT, &[&CHANNEL.0, &encode(&vec![(subscriber, Serial(1))])]);
        let receipts = vec![Receipt { revocations: vec![(subscriber, Serial(serial))], signature }];
        client.send_request(&Request::Restore { nonce: 0, receipts });
        assert_eq!(client.cluster.get_node(0).get_status().entry_count, expected_count, "{role:?}, serial {serial}");
    }
}

/// Writes a reservation of `incarnation`, lets the node store it, and returns the number of replies.
fn count_reservation_replies(client: &mut RawClient, signer: &Signer, incarnation: Incarnation) -> usize {
    let update = Update::Incarnation(incarnation);
    let batch = Box::new(signer.sign(Batch { membership: client.membership, channel: CHANNEL, update }));
    let replies =
        client.send_request(&Request::Write { tag: WriteTag { operation: incarnation.number, nonce: 0 }, batch });
    let (now, machine) = (client.cluster.now, &mut client.cluster.machines[0]);
    let node = machine.node.as_mut().unwrap().node_mut();
    while machine.disk.start_write(now, node) {
        machine.disk.finish_write(now, node);
    }
    replies.len() + client.collect_replies().len()
}

#[test]
fn lower_write_before_the_first_registration_is_not_acknowledged() {
    let mut client = RawClient::connect();
    let signer = client.authenticate(Role::Publisher(CHANNEL));
    let signing_key = signer.identity.public().signing;
    let reply_counts =
        [2, 1, 2, 3].map(|number| count_reservation_replies(&mut client, &signer, Incarnation { number, signing_key }));
    assert_eq!(reply_counts, [1, 0, 1, 1]);
}

#[test]
fn number_is_acknowledged_for_only_one_key() {
    let mut client = RawClient::connect();
    let signer = client.authenticate(Role::Publisher(CHANNEL));
    let reply_counts = [(2, 5), (2, 4), (2, 6), (2, 6), (3, 5), (3, 6)].map(|(number, key_byte)| {
        count_reservation_replies(
            &mut client,
            &signer,
            Incarnation { number, signing_key: VerifyingKey([key_byte; 32]) },
        )
    });
    assert_eq!(reply_counts, [1, 0, 0, 0, 0, 1]);
}
