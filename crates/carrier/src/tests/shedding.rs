//! A server with so many sessions that it sheds acknowledgements.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::Outbox;
use blindrelay_proto::gateway_message::pad_datagram;

use super::network::{Network, ONE_WAY_DELAY, SERVER_ADDRESS, TestClient};
use super::quinn_client::QuinnClient;
use crate::emulator::{Client, ClientState};
use crate::web_transport::shedding::MIN_SESSION_COUNT;

/// Opens enough other sessions for shedding. They last for the idle timeout.
fn add_sessions(network: &mut Network<impl TestClient>) {
    let (mut client_outbox, mut server_outbox) = (Outbox::default(), Outbox::default());
    network.server.set_handshake_rate(1e9);
    for index in 0..MIN_SESSION_COUNT {
        let (now, address) = (network.now, SocketAddr::from(([203, 0, 113, index as u8], 1)));
        let mut client = Client::new(now, SERVER_ADDRESS, &mut network.entropy);
        for _ in 0..5 {
            client.send_datagram(now, b"hello", &mut client_outbox);
            client.advance(now, &mut client_outbox);
            for packet in std::mem::take(&mut client_outbox).iter().flat_map(|transmit| transmit.datagrams()) {
                network.server.handle_packet(now, address, &mut packet.to_vec(), &mut server_outbox, &mut |_, _| {});
            }
            network.server.advance(now, &mut server_outbox, &mut |_, _| {});
            for packet in std::mem::take(&mut server_outbox).iter().flat_map(|transmit| transmit.datagrams()) {
                client.handle_packets(now, &mut packet.to_vec(), &mut client_outbox, &mut |_| {});
            }
        }
    }
    assert!(network.server.update_packet_filter(network.now).is_some());
}

/// Plays for 8 s, and returns how many packets the server has read, and how many sends it has made.
fn play_stream(network: &mut Network) -> (usize, usize) {
    network.run_for(Duration::from_secs(3));
    (network.read_count, network.send_count) = (0, 0);
    for index in 0..40 {
        network.send_to_client(&vec![7; 28 * (1370 + index)], 1370 + index);
        network.run_for(ONE_WAY_DELAY + Duration::from_millis(1));
        network.client.send_datagram(network.now, &pad_datagram(&[7; 30]), &mut network.outbox);
        network.run_for(Duration::from_millis(159));
    }
    (network.read_count, network.send_count)
}

#[test]
fn busy_server_reads_a_quarter_of_a_lossy_viewers_packets_and_sends_only_batches() {
    let [(idle_read_count, idle_send_count), (read_count, send_count)] = [false, true].map(|is_busy| {
        let mut network = Network::<Client>::establish(0);
        if is_busy {
            add_sessions(&mut network);
        }
        network.loss_percent = 15;
        let counts = play_stream(&mut network);
        assert!(network.client_datagrams.len() > 40 * 28 * 8 / 10 && network.server_datagrams.len() > 28);
        counts
    });
    assert!(4 * read_count < idle_read_count, "{read_count} of {idle_read_count} packets");
    assert!(send_count < 46 && idle_send_count > 70, "{send_count} and {idle_send_count} sends");
}

/// A keyframe's batch has so many losses that its acknowledgements are longer than a link's shortest datagram.
#[test]
fn busy_server_reads_few_acknowledgements_of_keyframes_and_every_short_datagram() {
    let mut network = Network::<Client>::establish(0);
    add_sessions(&mut network);
    network.run_for(Duration::from_secs(3));
    (network.read_count, network.loss_percent) = (0, 20);
    for _ in 0..10 {
        (0..2).for_each(|_| network.send_to_client(&[7; 45 * 1415], 1415));
        network.run_for(Duration::from_millis(150));
        network.send_to_client(&[7; 20 * 1380], 1380);
        network.run_for(Duration::from_millis(150));
    }
    assert!(network.read_count < 110, "read_count = {}", network.read_count);

    network.loss_percent = 0;
    network.server_datagrams.clear();
    let expected = Vec::from_iter((1..100).map(|length| vec![7; length]));
    for datagram in &expected {
        network.client.send_datagram(network.now, &pad_datagram(datagram), &mut network.outbox);
    }
    network.run_for(2 * ONE_WAY_DELAY);
    assert_eq!(network.server_datagrams, expected);
}

#[test]
fn busy_server_delivers_every_datagram_across_its_key_update() {
    let mut network = Network::<Client>::establish(0);
    add_sessions(&mut network);
    let first_count = network.client.get_key_update_count();
    play_stream(&mut network);
    assert_eq!((network.client_datagrams.len(), network.server_datagrams.len()), (40 * 28, 40));
    assert_eq!(network.client.get_key_update_count(), first_count + 1);
}

#[test]
fn busy_server_reads_every_packet_of_a_handshake() {
    let mut network = Network::<Client>::new(0, 0);
    add_sessions(&mut network);
    network.connect_client();
    network.run_for(Duration::from_millis(1500));
    assert_eq!(network.client.state(), ClientState::Open);
    assert_eq!(network.read_count, network.uplink_packet_count - network.uplink.len());
    network.client.send_datagram(network.now, &pad_datagram(b"hello"), &mut network.outbox);
    network.run_for(Duration::from_secs(2));
    network.send_batches(1);
    assert!(network.read_count < network.uplink_packet_count - network.uplink.len());
}

#[test]
fn busy_server_reads_every_packet_of_a_slow_handshake_until_its_timeout() {
    let mut network = Network::<Client>::new(0, 0);
    add_sessions(&mut network);
    network.connect_client();
    network.run_for(Duration::from_millis(9500));
    assert_eq!(network.read_count, network.uplink_packet_count - network.uplink.len());
    network.run_for(Duration::from_secs(2));
    assert!(network.read_count < network.uplink_packet_count - network.uplink.len());
}

/// RFC 9000, section 10.2. The session then ends at its idle timeout.
#[test]
#[should_panic(expected = "the server has not read the close")]
fn busy_server_reads_a_short_close() {
    for seed in 0..4 {
        let mut network = Network::<Client>::establish(seed);
        add_sessions(&mut network);
        network.run_for(Duration::from_secs(4));
        network.client.close(network.now, &mut network.outbox);
        network.run_for(2 * ONE_WAY_DELAY);
        assert!(network.session.is_none(), "the server has not read the close");
    }
}

/// RFC 9000, section 13.2.1, with the default `max_ack_delay`. The acknowledgement waits for the next batch instead.
#[test]
#[should_panic(expected = "no acknowledgement within 25 ms")]
fn busy_server_acknowledges_a_short_packet_within_the_announced_delay() {
    let mut network = Network::<Client>::establish(0);
    add_sessions(&mut network);
    network.send_to_client(b"media", 5);
    network.run_for(2 * ONE_WAY_DELAY);
    network.downlink_log.clear();
    network.client.send_datagram(network.now, &[7; 100], &mut network.outbox);
    network.run_for(ONE_WAY_DELAY + Duration::from_millis(26));
    assert_eq!(network.server_datagrams.last().map(Vec::len), Some(100));
    assert!(network.get_sent_length(network.client_address) > 0, "no acknowledgement within 25 ms");
}

#[test]
fn busy_server_acknowledges_the_packet_of_an_idle_session_with_its_answer_or_within_150_ms() {
    let mut network = Network::<Client>::establish(0);
    add_sessions(&mut network);
    network.run_for(Duration::from_secs(1));
    network.send_count = 0;
    network.client.send_datagram(network.now, &[7; 100], &mut network.outbox);
    let send_counts = [100, 51].map(|duration_ms| {
        network.run_for(ONE_WAY_DELAY / 2 + Duration::from_millis(duration_ms));
        network.send_count
    });
    assert_eq!(send_counts, [0, 1]);
}

#[test]
fn busy_server_acknowledges_a_sender_in_time() {
    for length in [100, 1150] {
        let mut network = Network::<QuinnClient>::establish(0);
        add_sessions(&mut network);
        network.send_to_client(b"media", 5);
        let before = network.client.connection.stats();
        for _ in 0..200 {
            network.client.send_datagram(network.now, &vec![7; length], &mut network.outbox);
            network.run_for(Duration::from_millis(20));
        }
        let after = network.client.connection.stats();
        assert_eq!(after.path.congestion_events, before.path.congestion_events);
        assert!(network.server_datagrams.len() >= 198 && after.path.rtt < Duration::from_millis(90), "{after:?}");
    }
}
