//! What an endpoint does with junk, replays and floods (I9).

use blindrelay_proto::{Entropy, Node, Outbox};
use blindrelay_transport::{Endpoint, EndpointConfig, Event, Flow, LinkConfig};

use crate::harness::{Pair, create_address, create_profile};

#[test]
fn datagram_replayed_from_another_address_does_not_redirect_traffic() {
    let mut pair = Pair::connect(create_profile(0.0, 20.0), 1);
    pair.run_for(1000);
    // The attacker replays everything, and also wins the race with one fresh datagram.
    let mut outbox = Outbox::default();
    pair.client.node_mut().send_datagram(pair.client_link, b"fresh");
    pair.client.node_mut().advance(pair.now, &mut outbox);
    let mut datagrams = pair.client_datagrams.clone();
    datagrams.extend(outbox.iter().map(|transmit| transmit.contents.to_vec()));
    for datagram in &mut datagrams {
        pair.server.handle_datagram(pair.now, create_address(9), datagram);
    }
    pair.server.send_message(pair.server_link, Flow::Control, vec![1; 50_000].into());
    assert!(matches!(&pair.run_for(5000)[..], [Event::Message { payload, .. }] if payload.len() == 50_000));
    assert!(pair.server.counters().get("replayed_datagram") > 0);
    assert!(pair.stray_length <= 3 * datagrams.iter().map(Vec::len).sum::<usize>());
    assert_eq!(pair.server.get_status(pair.server_link).unwrap().address, pair.client_address);
}

#[test]
fn client_that_sends_from_several_addresses_sees_no_loss_and_can_still_move() {
    let mut pair = Pair::connect(create_profile(0.0, 20.0), 1);
    for index in 0..400 {
        let mut outbox = Outbox::default();
        pair.client.node_mut().send_datagram(pair.client_link, b"striped");
        pair.client.node_mut().advance(pair.now, &mut outbox);
        for datagram in outbox.iter().flat_map(|transmit| transmit.datagrams()) {
            pair.server.handle_datagram(pair.now, create_address(10 + index % 7), &mut datagram.to_vec());
        }
        pair.server.send_datagram(pair.server_link, b"reply");
        pair.run_for(5);
    }
    let received = pair.client.node_mut().get_status(pair.client_link).unwrap().received;
    assert!(received.arrived >= 300 && received.expected - received.arrived <= 4, "{received:?}");

    pair.client_address = create_address(3);
    pair.server.send_message(pair.server_link, Flow::Control, vec![1; 5000].into());
    pair.client.node_mut().send_message(pair.client_link, Flow::Control, vec![1; 5000].into());
    pair.run_for(100);
    assert_eq!(pair.server.get_status(pair.server_link).unwrap().address, create_address(3));
}

#[test]
fn truncated_and_altered_datagrams_are_dropped_and_counted() {
    let mut pair = Pair::connect(create_profile(0.0, 20.0), 2);
    let datagram = pair.client_datagrams.last().unwrap().clone();
    for index in 0..datagram.len() {
        let mut altered = datagram.clone();
        altered[index] ^= 0x10;
        pair.server.handle_datagram(pair.now, pair.client_address, &mut altered);
        pair.server.handle_datagram(pair.now, pair.client_address, &mut datagram[..index].to_vec());
    }
    assert_eq!(pair.server.counters().iter().map(|(_, count)| count).sum::<u64>(), 2 * datagram.len() as u64);
    assert_eq!(pair.server.poll_event(), None);
}

#[test]
fn handshake_flood_gets_cookies_and_a_real_client_still_connects() {
    let mut pair = Pair::connect(create_profile(0.0, 20.0), 3);
    let mut outbox = Outbox::default();
    let mut flooder = Endpoint::new(EndpointConfig::default(), Entropy::from_seed(9));
    flooder.connect(pair.now.instant, pair.contact, 0);
    flooder.advance(pair.now, &mut outbox);
    let initiation = outbox.iter().next().unwrap().datagrams().next().unwrap().to_vec();
    let mut link = None;
    for port in 100..10_100 {
        pair.server.handle_datagram(pair.now, create_address(port), &mut initiation.clone());
        if port % 20 == 0 {
            pair.step();
        }
        if port == 5000 {
            link = Some(pair.client.node_mut().connect(pair.now.instant, pair.contact, 0));
        }
    }
    assert_eq!(pair.run_for(0), [Event::Connected { link: link.unwrap() }]);
    // A cookie is shorter than an initiation, and most answers are cookies.
    assert!(pair.stray_length < 10_000 * initiation.len() / 2);
}

#[test]
fn unauthorized_link_gets_no_large_messages_and_is_closed() {
    let mut pair = Pair::connect(create_profile(0.0, 20.0), 4);
    let link = pair.client.node_mut().connect(pair.now.instant, pair.contact, 0);
    assert_eq!(pair.run_for(100), [Event::Connected { link }]);
    pair.client.node_mut().send_message(link, Flow::Bulk, vec![1; 100_000].into());
    assert_eq!(pair.run_for(3100), [Event::Closed { link }]);
    let events: Vec<_> = std::iter::from_fn(|| pair.server.poll_event()).collect();
    assert!(matches!(events[..], [Event::Accepted { .. }, Event::Closed { .. }]), "{events:?}");
}

#[test]
fn small_peer_that_acknowledges_nothing_is_closed() {
    let mut pair = Pair::connect(create_profile(0.0, 20.0), 5);
    pair.server.set_authorized_for_small_messages(pair.server_link);
    for _ in 0..30 {
        pair.server.send_message(pair.server_link, Flow::Control, vec![1; 20_000].into());
        pair.server.advance(pair.now, &mut Outbox::default());
    }
    assert_eq!(pair.server.poll_event(), Some(Event::Closed { link: pair.server_link }));
}

/// A process that is restored from a memory snapshot must not repeat the counters that its original used (I2).
#[test]
fn datagram_does_not_revive_a_link_that_timed_out_while_suspended() {
    let mut pair = Pair::connect(create_profile(0.0, 20.0), 1);
    let mut outbox = Outbox::default();
    pair.client.node_mut().send_datagram(pair.client_link, b"delayed");
    pair.client.node_mut().advance(pair.now, &mut outbox);
    pair.now.instant += LinkConfig::DEFAULT.idle_timeout;
    for datagram in outbox.iter().flat_map(|transmit| transmit.datagrams()) {
        pair.server.handle_datagram(pair.now, pair.client_address, &mut datagram.to_vec());
    }
    outbox.clear();
    pair.server.send_datagram(pair.server_link, b"new");
    pair.server.advance(pair.now, &mut outbox);
    assert!(outbox.is_empty() && pair.server.get_status(pair.server_link).is_none());
}
