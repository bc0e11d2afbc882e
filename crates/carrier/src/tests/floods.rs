//! Many handshakes and malformed packets beside one real client.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::Outbox;

use super::network::{BATCH_SIZE, Network, ONE_WAY_DELAY, SERVER_ADDRESS};
use crate::emulator::{Client, ClientState};

/// Delivers the first packet of a new client at `source`.
fn inject_hello(network: &mut Network, source: SocketAddr) {
    let mut outbox = Outbox::default();
    Client::new(network.now, SERVER_ADDRESS, &mut network.entropy).advance(network.now, &mut outbox);
    network.inject_packet(source, outbox.iter().next().unwrap().datagrams().next().unwrap());
}

/// Uses up the handshakes of unproven addresses.
fn fill_unproven_handshakes(network: &mut Network) {
    (0..256).for_each(|port| inject_hello(network, ([203, 0, 113, 1], port).into()));
    network.server.set_handshake_rate(1e6);
}

#[test]
fn client_connects_through_a_retry_while_unproven_handshakes_are_at_their_limit() {
    let mut network = Network::new(0, 0);
    fill_unproven_handshakes(&mut network);
    assert_eq!(network.connect_client(), 6 * ONE_WAY_DELAY);
    assert!(network.table.get_counters().get("quic_retry_sent") > 0);
}

/// RFC 9000, section 17.2.5.1. The server sends a copy, which shortens handshakes under loss.
#[test]
#[should_panic(expected = "the number of retries")]
fn one_datagram_gets_one_retry() {
    let (mut network, source) = (Network::new(0, 0), ([203, 0, 113, 2], 1).into());
    fill_unproven_handshakes(&mut network);
    inject_hello(&mut network, source);
    network.run_step();
    assert_eq!(network.table.get_counters().get("quic_retry_sent"), 1);
    let retry_count = network.downlink_log.iter().filter(|(destination, _)| *destination == source).count();
    assert_eq!(retry_count, 1, "the number of retries");
}

#[test]
fn handshakes_keep_to_their_rate_and_an_address_with_few_sessions_goes_first() {
    let mut network = Network::new(0, 0);
    fill_unproven_handshakes(&mut network);
    network.run_step();
    network.server.set_handshake_rate(50.0);
    let create_client =
        |port| (([203, 0, 113, 2], port).into(), Client::new(network.now, SERVER_ADDRESS, &mut network.entropy));
    let mut crowd: Vec<(SocketAddr, _)> = (0..200).map(create_client).collect();
    // The crowd has no delay, so it answers its retries before the real client does.
    let (start, mut outbox, mut open_time) = (network.now, Outbox::default(), None);
    while network.now < start + Duration::from_secs(1) {
        for (address, client) in &mut crowd {
            for (_, _, packet) in network.downlink.iter_mut().filter(|(_, destination, _)| destination == address) {
                client.handle_packets(network.now, packet, &mut outbox, &mut |_| {});
            }
            client.advance(network.now, &mut outbox);
            outbox
                .iter()
                .flat_map(|transmit| transmit.datagrams())
                .for_each(|packet| network.inject_packet(*address, packet));
            outbox.clear();
        }
        network.downlink.retain(|(_, destination, _)| *destination == network.client_address);
        network.run_for(Duration::from_millis(5));
        open_time = open_time.or(network.session.map(|_| network.now - start));
    }
    let open_count = crowd.iter().filter(|(_, client)| client.state() == ClientState::Open).count();
    assert!((40..=50).contains(&open_count), "{open_count} sessions");
    assert!(open_time.is_some_and(|duration| duration < Duration::from_millis(300)), "{open_time:?}");
}

#[test]
fn flood_from_one_address_is_dropped_before_decryption_while_others_connect_and_play() {
    let mut network = Network::<Client>::new(0, 0);
    let mut packet = [&[0xc0, 0, 0, 0, 1, 8][..], &[0; 8], &[0, 0, 0x44, 0x9e], &[0; 1182]].concat();
    let mut send_flood = |network: &mut Network, packet_count| {
        for _ in 0..packet_count {
            packet[6..14].copy_from_slice(&network.entropy.generate_array::<8>());
            // The flood arrives just before each packet of the client.
            network.uplink.push_front((network.now, ([203, 0, 113, 1], 1).into(), packet.clone()));
            let garbage = network.entropy.generate_array::<64>();
            network.inject_packet(([203, 0, 113, 1], 1).into(), &garbage[..1 + usize::from(garbage[1] % 64)]);
        }
    };
    send_flood(&mut network, 20_000);
    // The client waits for up to 256 ms behind the handshakes that the first burst has queued.
    for _ in 0..60 {
        send_flood(&mut network, 500);
        network.run_for(Duration::from_millis(10));
    }
    assert_eq!(network.client.state(), ClientState::Open);
    assert!(network.table.get_counters().get("quic_handshake_rate_exceeded") > 25_000);
    network.client.send_datagram(network.now, b"hello", &mut network.outbox);
    network.run_for(2 * ONE_WAY_DELAY);
    for _ in 0..5 {
        send_flood(&mut network, 5000);
        network.send_batches(1);
    }
    assert_eq!((network.client_datagrams.len(), network.server_datagrams.len()), (5 * BATCH_SIZE, 6));
}

#[test]
fn forged_handshakes_at_a_busy_server_delay_a_lossy_client_by_about_a_round_trip() {
    let connect_during_flood = |seed| {
        let mut network = Network::<Client>::new(seed, 20);
        network.server.set_handshake_rate(50.0);
        let send_flood = |network: &mut Network, packet_count| {
            for _ in 0..packet_count {
                let [id, host] = [(); 2].map(|()| network.entropy.generate_array::<8>());
                let packet = [&[0xc0, 0, 0, 0, 1, 8][..], &id, &[0, 0, 0x44, 0x9e], &[0; 1182]].concat();
                network.inject_packet(([203, 0, 113, host[0]], 1).into(), &packet);
            }
        };
        // Only the packets with valid reserved bits get as far as the queue.
        send_flood(&mut network, 1200);
        let start = network.now;
        while network.client.state() == ClientState::Connecting {
            send_flood(&mut network, 5);
            network.run_for(Duration::from_millis(10));
        }
        if network.client.state() == ClientState::Open { network.now - start } else { Duration::MAX }
    };
    let mut durations: Vec<_> = (0..200).map(connect_during_flood).collect();
    durations.sort();
    let (median, slow) = (durations[100], durations[189]);
    assert!(median < Duration::from_millis(800) && slow < Duration::from_secs(2), "p50 {median:?}, p95 {slow:?}");
}

#[test]
fn frames_of_an_open_session_count_towards_the_rate_of_its_address() {
    const PING: u8 = 0x01;
    // The address's burst is 20,000. Acknowledgements add a few replies.
    for (frames, packet_count, max_reply_count) in
        [([&[crate::frame::PATH_CHALLENGE][..], &[9; 8]].concat(), 30_000, 21_000), (vec![PING; 1200], 100, 17)]
    {
        let mut network = Network::<Client>::establish(0);
        for _ in 0..packet_count {
            network.client.send_frames(network.now, &frames, &mut network.outbox);
            let packet = network.take_client_packet();
            network.inject_packet(network.client_address, &packet);
        }
        network.run_step();
        let reply_count = network.downlink_log.len();
        assert!((max_reply_count / 2..=max_reply_count).contains(&reply_count), "reply_count = {reply_count}");
    }
}

#[test]
fn packets_before_the_first_datagram_count_towards_the_rate_of_their_address() {
    let mut network = Network::<Client>::new(0, 0);
    network.connect_client();
    network.run_for(Duration::from_millis(50));
    for _ in 0..25_000 {
        network.client.send_frames(network.now, &[0x01], &mut network.outbox);
        let packet = network.take_client_packet();
        network.inject_packet(network.client_address, &packet);
    }
    assert!(network.table.get_counters().get("address_datagram_rate_exceeded") >= 4999);
}
