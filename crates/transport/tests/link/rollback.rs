//! An endpoint that is restored from a memory snapshot. A second pair with the same seed supplies the copy.

use blindrelay_transport::{Event, Flow};
use bytes::Bytes;

use crate::harness::{Pair, create_profile};

/// Returns a pair whose ends have each sent a message every 50 ms for `duration_ms`.
fn exchange_messages(duration_ms: u64) -> Pair {
    let mut pair = Pair::connect(create_profile(0.0, 20.0), 1);
    for _ in 0..duration_ms / 50 {
        pair.server.send_message(pair.server_link, Flow::Control, Bytes::from_static(b"server"));
        pair.client.node_mut().send_message(pair.client_link, Flow::Control, Bytes::from_static(b"client"));
        pair.run_for(50);
    }
    pair
}

#[test]
fn restored_initiator_ends_its_link_within_half_a_second() {
    let mut pair = exchange_messages(3000);
    pair.client = exchange_messages(1000).client;
    assert!(pair.run_for(500).contains(&Event::Closed { link: pair.client_link }));
    assert!(pair.client.node().was_rolled_back(pair.client_link));
}

#[test]
fn restored_responder_ends_its_link_within_a_second() {
    let mut pair = exchange_messages(3000);
    pair.server = exchange_messages(1000).server;
    pair.run_for(1000);
    assert!(pair.server.was_rolled_back(pair.server_link) && !pair.server.has_links());
}

#[test]
fn paused_initiator_keeps_its_link() {
    let mut pair = exchange_messages(1000);
    pair.is_client_stalled = true;
    pair.run_for(2000);
    pair.is_client_stalled = false;
    assert!(!pair.run_for(2000).contains(&Event::Closed { link: pair.client_link }));
}
