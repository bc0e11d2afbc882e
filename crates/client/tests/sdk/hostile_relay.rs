//! Clients of relays that alter what they send.

use std::net::SocketAddr;

use blindrelay_client::store::create_invite;
use blindrelay_client::{
    Call, CallEnd, CallEvent, CallState, Publisher, PublisherConfig, PublisherEvent, PublisherState, Viewer,
    ViewerEvent,
};
use blindrelay_proto::{Bundle, Entropy, Incarnation, Instant, Role, StreamHeader, TrustError, codec};
use blindrelay_relay::server::Server;
use blindrelay_session::message::Message;
use blindrelay_transport::{Flow, LinkId, Tap};
use bytes::Bytes;

use crate::broadcast::{FRAME_INTERVAL, start_publisher, wait_for_session_count};
use crate::cluster::{CHANNEL, Cluster, get_expiry, get_loopback_options};
use crate::{build_frame, run_while_sending, wait_for_event};

struct Rewriter<F>(F);

impl<F: FnMut(Flow, Bytes) -> Vec<Bytes> + Send> Tap for Rewriter<F> {
    fn is_rewriting(&self, _: Instant) -> bool {
        true
    }

    fn rewrite(&mut self, _: Instant, _: LinkId, flow: Flow, payload: Bytes) -> Vec<Bytes> {
        self.0(flow, payload)
    }
}

fn install_rewriter(relay: &Server, rewrite: impl Fn(Flow, Bytes) -> Vec<Bytes> + Clone + Send + Sync + 'static) {
    relay.call_workers(move |worker, _| worker.set_tap(Box::new(Rewriter(rewrite.clone()))));
}

/// Makes the relay at `address` deliver one bundle in ten.
fn withhold_bundles(cluster: &Cluster, address: SocketAddr) {
    let relay = cluster.relays.iter().find(|relay| relay.local_address() == address).unwrap();
    install_rewriter(relay, |flow, payload| {
        let is_forwarded = flow != Flow::Media || Bundle::decode(&payload).unwrap().sequence.is_multiple_of(10);
        Vec::from_iter(is_forwarded.then_some(payload))
    });
}

#[tokio::test]
async fn call_leaves_a_relay_that_delivers_one_bundle_in_ten() {
    let cluster = Cluster::start();
    let (signer, options) = (cluster.issue_signer(Role::Reporter), get_loopback_options());
    let (invite, entry) = create_invite(&signer, &cluster.trust, get_expiry(), &mut Entropy::from_system());
    let reporter = Call::listen(signer, cluster.trust.clone(), [entry], &options).unwrap();
    let source = Call::dial(invite, &options).unwrap();
    let body = async {
        let first_address = wait_for_event!(reporter, CallEvent::RelayChanged { address } => address);
        withhold_bundles(&cluster, first_address);
        wait_for_event!(reporter, CallEvent::RelayChanged { address } if address != first_address);
    };
    run_while_sending(async |frame| source.send_frame(frame).await, FRAME_INTERVAL, body).await;
}

#[tokio::test]
async fn viewer_leaves_a_relay_that_delivers_one_bundle_in_ten() {
    let cluster = Cluster::start();
    let publisher = start_publisher(&cluster).await;
    let viewer = Viewer::start(cluster.issue_ticket(), &get_loopback_options()).unwrap();
    let body = async {
        let first_address = wait_for_event!(viewer, ViewerEvent::RelayChanged { address } => address);
        withhold_bundles(&cluster, first_address);
        wait_for_event!(viewer, ViewerEvent::RelayChanged { address } if address != first_address);
    };
    run_while_sending(async |frame| publisher.send_frame(frame).await, FRAME_INTERVAL, body).await;
}

#[tokio::test]
async fn viewer_accepts_nothing_from_a_revoked_publisher_while_it_waits_for_the_successor() {
    let cluster = Cluster::start();
    let [signer, successor] = [(); 2].map(|()| cluster.issue_signer(Role::Publisher(CHANNEL)));
    let keys = successor.identity.public();
    let incarnation = Incarnation { number: 2, signing_key: keys.signing };
    let header = successor.sign(StreamHeader {
        channel: CHANNEL,
        incarnation,
        exchange_key: keys.exchange,
        kind: blindrelay_proto::StreamKind::Media,
    });
    let mut manifest = cluster.trust.manifest().unwrap().clone();
    (manifest.version, manifest.revoked) = (2, vec![signer.identity.public().signing]);
    let manifest = cluster.organization.sign_manifest(manifest).manifest;
    let injected = [Message::Announce(Box::new(header)).encode(), Message::Manifest(manifest).encode()];
    let inject_after_confirmation = move |flow, payload: Bytes| {
        // Tag 1 is a sealed message of the publisher, and the first of those confirms the session.
        let is_confirmation = flow == Flow::Control
            && matches!(codec::decode(&payload), Ok(Message::Reply { route, payload }) if route.0.is_empty() && payload[0] == 1);
        [payload].into_iter().chain(injected.iter().filter(|_| is_confirmation).cloned()).collect()
    };
    cluster.relays.iter().for_each(|relay| install_rewriter(relay, inject_after_confirmation.clone()));

    let config = PublisherConfig { signer, trust: cluster.trust.clone(), audit: None };
    let publisher = Publisher::start(config, &get_loopback_options()).unwrap();
    wait_for_event!(publisher, PublisherEvent::State(PublisherState::Live));
    let viewer = Viewer::start(cluster.issue_ticket(), &get_loopback_options()).unwrap();
    wait_for_session_count(&publisher, 1).await;
    tokio::time::sleep(50 * FRAME_INTERVAL).await;
    for index in 0..50 {
        publisher.send_frame(build_frame(index)).await.unwrap();
        tokio::time::sleep(FRAME_INTERVAL).await;
    }
    viewer.close().await;
    while let Some(event) = viewer.next_event().await {
        assert!(!matches!(event, ViewerEvent::Frame(_)), "{event:?}");
    }
}

#[tokio::test]
async fn source_sends_nothing_after_a_manifest_revokes_the_reporter() {
    let cluster = Cluster::start();
    let (signer, options) = (cluster.issue_signer(Role::Reporter), get_loopback_options());
    let (invite, entry) = create_invite(&signer, &cluster.trust, get_expiry(), &mut Entropy::from_system());
    let mut manifest = cluster.trust.manifest().unwrap().clone();
    (manifest.version, manifest.revoked) = (2, vec![signer.identity.public().signing]);
    let injected = Message::Manifest(cluster.organization.sign_manifest(manifest).manifest).encode();
    let reporter = Call::listen(signer, cluster.trust.clone(), [entry], &options).unwrap();
    let source = Call::dial(invite, &options).unwrap();
    wait_for_event!(source, CallEvent::RelayChanged { .. });

    // The relays keep the old manifest, and send the new one to the source with each of the reporter's signals.
    let inject_before_reply = move |flow, payload: Bytes| {
        let is_reply = flow == Flow::Control && matches!(codec::decode(&payload), Ok(Message::Reply { .. }));
        is_reply.then(|| injected.clone()).into_iter().chain([payload]).collect()
    };
    cluster.relays.iter().for_each(|relay| install_rewriter(relay, inject_before_reply.clone()));
    let wait_for_end = async { wait_for_event!(source, CallEvent::State(CallState::Ended(reason)) => reason) };
    let reason = tokio::time::timeout(500 * FRAME_INTERVAL, wait_for_end).await;
    assert_eq!(reason, Ok(CallEnd::Refused(TrustError::Revoked)));
    assert!(source.send_frame(build_frame(0)).await.is_err());
    source.close().await;
    reporter.close().await;
    while let Some(event) = reporter.next_event().await {
        assert!(!matches!(event, CallEvent::Frame(_)), "{event:?}");
    }
}
