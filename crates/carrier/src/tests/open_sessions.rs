//! What RFC 9000, RFC 9001 and RFC 9221 require of the server once it has taken a connection from quinn-proto.

use std::net::SocketAddr;
use std::time::Duration;

use blindrelay_proto::Outbox;
use quinn_proto::{ConnectionError, Dir, Side, StreamId};

use super::network::{BATCH_SIZE, Network, ONE_WAY_DELAY, TestClient, create_config};
use super::quinn_client::{MAX_PACKET_LENGTH, QuinnClient};
use crate::Carrier;
use crate::emulator::{Client, ClientState};
use crate::frame::{HANDSHAKE_DONE, MIN_MTU, PATH_CHALLENGE, PATH_RESPONSE};
use crate::session::IDLE_TIMEOUT;
use crate::web_transport::Server;

const ROUND_TRIP: Duration = ONE_WAY_DELAY.saturating_mul(2);

fn create_address(host: u8) -> SocketAddr {
    ([198, 51, 100, host], 2).into()
}

/// Asserts that `batch_count` further batches and their reports arrive whole.
#[track_caller]
fn assert_delivery(network: &mut Network<impl TestClient>, batch_count: usize) {
    network.run_for(2 * ROUND_TRIP);
    (network.client_datagrams, network.server_datagrams) = Default::default();
    network.send_batches(batch_count);
    network.client_datagrams.sort();
    let expected = (0..BATCH_SIZE * batch_count).map(|index| vec![(index / batch_count) as u8; 952]);
    assert!(network.client_datagrams.iter().cloned().eq(expected), "{} arrived", network.client_datagrams.len());
    assert_eq!(network.server_datagrams, vec![b"report"; batch_count]);
}

#[test]
fn reordered_datagrams_arrive_across_key_updates_of_both_peers() {
    for seed in 0..10 {
        let mut network = Network::<QuinnClient>::establish(seed);
        network.reorders_packets = true;
        // The server's first update follows 1,000 packets.
        assert_delivery(&mut network, 30);
        for _ in 0..3 {
            network.client.connection.force_key_update();
            assert_delivery(&mut network, 5);
        }
        assert_eq!(network.table.get_counters(), Default::default());
    }
}

#[test]
fn server_updates_its_key_after_1000_packets() {
    let mut network = Network::<Client>::establish(0);
    let first_count = network.client.get_key_update_count();
    for (batch_count, expected_count) in [(24, 0), (2, 1), (100, 1)] {
        assert_delivery(&mut network, batch_count);
        assert_eq!(network.client.get_key_update_count() - first_count, expected_count);
    }
}

#[test]
fn key_that_the_client_never_confirms_stops_before_its_limit() {
    const AES_GCM_PACKET_LIMIT: usize = 1 << 23;
    let mut network = Network::<Client>::establish(0);
    let mut packet_count = 0;
    while network.table.get_counters().get("quic_protocol_error") == 0 {
        network.send_to_client(&[7; 64], 1);
        packet_count += std::mem::take(&mut network.server_outbox).iter().map(|it| it.datagrams().len()).sum::<usize>();
        // The first update follows 1,000 packets.
        assert!(packet_count < 1000 + AES_GCM_PACKET_LIMIT);
    }
    assert!(packet_count > AES_GCM_PACKET_LIMIT / 2);
}

#[test]
fn handoff_continues_any_key_generation_and_packet_number() {
    for seed in 0..60 {
        let mut network = Network::<QuinnClient>::new(seed, 20);
        if network.connect_client() == Duration::MAX {
            continue;
        }
        for _ in 0..seed % 6 {
            network.run_for(Duration::from_millis(1200));
            network.client.connection.force_key_update();
        }
        while network.server_datagrams.is_empty() {
            network.client.send_datagram(network.now, b"hello", &mut network.outbox);
            network.run_for(Duration::from_millis(10));
        }
        network.loss_percent = 0;
        network.run_for(Duration::from_secs(2));
        assert_delivery(&mut network, 3);
    }
}

/// RFC 9001, section 6.1. A client that misses a whole generation cannot decrypt any later one.
#[test]
fn key_from_before_the_handoff_is_not_updated_until_the_client_has_acknowledged_it() {
    let mut network = Network::<QuinnClient>::new(0, 0);
    network.connect_client();
    network.run_for(2 * ROUND_TRIP);
    network.client.connection.force_key_update();
    network.client.send_datagram(network.now, b"hello", &mut network.outbox);
    network.run_step();
    network.loss_percent = 100;
    network.run_for(ROUND_TRIP);
    network.send_batches(30);
    network.loss_percent = 0;
    network.send_batches(20);
    assert_delivery(&mut network, 3);
}

#[test]
fn handoff_repeats_the_response_that_an_early_client_has_lost() {
    let mut network = Network::<QuinnClient>::new(0, 0);
    while network.session.is_none() {
        network.now = network.run_step().unwrap().max(network.now);
    }
    network.client.send_datagram(network.now, b"hello", &mut network.outbox);
    for _ in 0..500 {
        network.downlink.clear();
        network.run_for(Duration::from_millis(1));
    }
    assert_eq!((network.server_datagrams.len(), network.client.get_state()), (1, ClientState::Connecting));
    network.run_for(Duration::from_secs(1));
    assert_eq!(network.client.get_state(), ClientState::Open);
    network.downlink_log.clear();
    network.run_for(Duration::from_secs(3));
    assert_eq!(network.downlink_log, [], "acknowledged frames are not repeated");
}

#[test]
fn every_packet_is_acknowledged_within_the_announced_delay() {
    let mut network = Network::<QuinnClient>::establish(0);
    let before = network.client.connection.stats();
    for (length, expected_delay_ms) in [(50, 20), (1150, 0)].repeat(5) {
        network.client.send_datagram(network.now, &vec![7; length], &mut network.outbox);
        network.client.send_datagram(network.now, &[7; 50], &mut network.outbox);
        network.run_for(ONE_WAY_DELAY + Duration::from_millis(expected_delay_ms));
        assert_eq!(network.downlink_log.len(), 0);
        network.run_for(Duration::from_millis(1));
        assert_eq!(std::mem::take(&mut network.downlink_log).len(), 1);
        network.run_for(Duration::from_millis(200));
    }
    let after = network.client.connection.stats();
    assert_eq!((after.path.lost_packets, after.frame_tx.ping), (before.path.lost_packets, before.frame_tx.ping));
    assert!(after.path.rtt.abs_diff(ROUND_TRIP) < Duration::from_millis(2), "{:?}", after.path.rtt);
}

#[test]
fn acknowledgement_keeps_a_batch_in_one_segmented_send() {
    // The first packet takes it if the path has room, or else the last one, or else a packet of its own.
    for (length, last_length, expected_count) in
        [(952, 952, BATCH_SIZE), (1420, 500, BATCH_SIZE), (1420, 1420, BATCH_SIZE + 1)]
    {
        let mut network = Network::<Client>::establish(0);
        network.client.send_datagram(network.now, b"report", &mut network.outbox);
        network.run_for(ONE_WAY_DELAY + Duration::from_millis(1));
        network.send_to_client(&vec![7; (BATCH_SIZE - 1) * length + last_length], length);
        assert_eq!(network.server_outbox.iter().len(), 1);
        network.run_for(ROUND_TRIP);
        assert_eq!((network.downlink_log.len(), network.client_datagrams.len()), (expected_count, BATCH_SIZE));
    }
}

#[test]
fn padded_packets_stay_within_the_length_that_the_link_has_probed() {
    const OVERHEAD: usize = 21;
    let mut network = Network::<Client>::establish(0);
    for length in (1..=1420).rev() {
        if length % 2 == 0 {
            network.client.send_datagram(network.now, b"report", &mut network.outbox);
        }
        network.run_for(ONE_WAY_DELAY + Duration::from_millis(1));
        (network.downlink_log, network.client_datagrams) = Default::default();
        network.send_to_client(&vec![7; 3 * length], length);
        network.run_for(ONE_WAY_DELAY + Duration::from_millis(1));
        assert_eq!(network.client_datagrams, vec![vec![7; length]; 3]);
        let max_length = if length + OVERHEAD <= MIN_MTU { MIN_MTU } else { 1420 + OVERHEAD };
        assert!(network.downlink_log.iter().all(|(_, length)| *length <= max_length), "{:?}", network.downlink_log);
    }
}

#[test]
fn packets_stay_within_the_length_that_the_client_has_announced() {
    let mut network = Network::<QuinnClient>::establish(0);
    // The header has an ID of 8 bytes.
    let max_length = MAX_PACKET_LENGTH - 29;
    [max_length, max_length + 1].into_iter().for_each(|length| network.send_to_client(&vec![7; length], length));
    network.run_for(ROUND_TRIP);
    assert_eq!(network.client_datagrams, [vec![7; max_length]]);
    assert_eq!(network.downlink_log, [(network.client_address, MAX_PACKET_LENGTH)]);
    assert_eq!(network.table.get_counters().get("datagram_exceeds_mtu"), 1);
}

#[test]
fn packet_numbers_stay_decodable_after_a_long_loss() {
    let mut network = Network::<QuinnClient>::establish(0);
    assert_delivery(&mut network, 30);
    network.loss_percent = 100;
    network.send_to_client(&[7; 100_000], 1);
    network.run_for(ROUND_TRIP);
    network.loss_percent = 0;
    network.send_to_client(b"after", 5);
    network.run_for(ROUND_TRIP);
    assert_eq!(network.client_datagrams.last().unwrap(), b"after");
}

#[test]
fn replayed_and_altered_packets_deliver_nothing_and_move_nothing() {
    let mut network = Network::<Client>::establish(0);
    network.client.send_datagram(network.now, b"once", &mut network.outbox);
    let packet = network.take_client_packet();
    for index in 0..packet.len() {
        let mut altered = packet.clone();
        altered[index] ^= 1 << (index % 7);
        network.inject_packet(create_address(1), &altered);
        network.inject_packet(create_address(1), &packet[..index.max(1)]);
    }
    network.run_step();
    for source in [network.client_address, network.client_address, create_address(1)] {
        network.inject_packet(source, &packet);
        network.run_step();
    }
    assert_eq!(network.server_datagrams, [b"once"]);
    assert_eq!(network.table.get_counters().get("quic_duplicate_packet"), 2);
    assert_delivery(&mut network, 1);
    assert!(network.get_sent_length(create_address(1)) < packet.len(), "at most one stateless reset");
}

fn change_addresses<C: TestClient>(migrate_client: impl Fn(&mut C)) {
    let mut network = Network::<C>::establish(0);
    for host in 1..=3 {
        network.client_address = create_address(host);
        migrate_client(&mut network.client);
        network.client.send_datagram(network.now, b"moved", &mut network.outbox);
        network.run_for(ONE_WAY_DELAY + Duration::from_millis(1));
        network.send_to_client(b"held", 4);
        network.run_for(ROUND_TRIP + ONE_WAY_DELAY);
        assert_eq!(network.client_datagrams.last().unwrap(), b"held");
        assert!(network.downlink_log.contains(&(network.client_address, MIN_MTU)), "the MTU is validated");
        assert_delivery(&mut network, 3);
    }
}

#[test]
fn session_follows_a_new_address_within_a_round_trip() {
    change_addresses::<Client>(|_| {});
    change_addresses::<QuinnClient>(|_| {});
    change_addresses::<QuinnClient>(|client| client.connection.local_address_changed());
}

#[test]
fn forged_source_gets_three_times_its_bytes_and_does_not_keep_the_session() {
    for is_client_silent in [false, true] {
        let mut network = Network::<Client>::establish(0);
        network.client.send_datagram(network.now, b"report", &mut network.outbox);
        let packet = network.take_client_packet();
        network.inject_packet(create_address(1), &packet);
        network.loss_percent = if is_client_silent { 100 } else { 0 };
        network.run_step();
        network.send_to_client(&[7; 40_000], 1000);
        network.run_for(if is_client_silent { Duration::from_millis(3100) } else { 3 * ROUND_TRIP });
        assert!((1..=3 * packet.len()).contains(&network.get_sent_length(create_address(1))));
        assert!(network.get_sent_length(network.client_address) > 40_000);
    }
}

#[test]
fn wrong_path_response_proves_nothing() {
    let mut network = Network::<Client>::establish(0);
    let mut received_length = 0;
    for _ in 0..3 {
        network.client.send_frames(network.now, &[&[1, PATH_RESPONSE][..], &[0; 8]].concat(), &mut network.outbox);
        let packet = network.take_client_packet();
        received_length += packet.len();
        network.inject_packet(create_address(1), &packet);
        network.run_step();
        network.send_to_client(&[7; 40_000], 1000);
    }
    network.run_for(ROUND_TRIP);
    assert!(network.get_sent_length(create_address(1)) <= 3 * received_length);
}

#[test]
fn path_challenge_is_answered_at_its_source_without_a_move() {
    for (is_proven, padding_length, is_padded) in [(true, 0, true), (false, 1100, true), (false, 0, false)] {
        let mut network = Network::<Client>::establish(0);
        let source = if is_proven { network.client_address } else { create_address(1) };
        let frames = [&[PATH_CHALLENGE][..], &[9; 8], &vec![0; padding_length]].concat();
        network.client.send_frames(network.now, &frames, &mut network.outbox);
        let packet = network.take_client_packet();
        network.inject_packet(source, &packet);
        network.run_step();
        assert_eq!(network.downlink_log, [(source, if is_padded { MIN_MTU } else { 28 })]);
        network.send_to_client(b"next", 4);
        network.run_for(ROUND_TRIP);
        assert_eq!(network.client_datagrams, [b"next"]);
    }
}

#[test]
fn server_retires_connection_ids_on_request_also_under_loss() {
    let mut network = Network::<QuinnClient>::establish(0);
    network.loss_percent = 20;
    network.send_batches(150);
    network.loss_percent = 0;
    network.run_for(Duration::from_secs(1));
    assert_delivery(&mut network, 5);
    let stats = network.client.connection.stats();
    assert!(stats.frame_rx.retire_connection_id >= 20, "{stats:?}");
}

#[test]
fn invalid_frames_close_the_session() {
    let new_id = [&[0x18, 1, 0, 1, 7][..], &[0; 16]].concat();
    let unsent_ack = [0x02, 0x7f, 0xff, 0, 0, 0];
    for frames in
        [&[0x21][..], &[0x31, 9, 0], &[0x02, 1, 0, 0, 2], &[HANDSHAKE_DONE], &[0x07, 1, 7], &new_id, &unsent_ack]
    {
        let mut network = Network::<Client>::establish(0);
        network.client.send_frames(network.now, frames, &mut network.outbox);
        network.run_for(2 * ROUND_TRIP);
        assert_eq!((network.session, network.client.state()), (None, ClientState::Closed), "{frames:?}");
        assert_eq!(network.table.get_counters().get("quic_protocol_error"), 1);
    }
}

#[test]
fn session_ends_with_its_stream_its_connection_or_the_server() {
    let stream = StreamId::new(Side::Client, Dir::Bi, 0);
    for cause in ["finish", "reset", "client", "server"] {
        let mut network = Network::<QuinnClient>::establish(0);
        let connection = &mut network.client.connection;
        match cause {
            "finish" => connection.send_stream(stream).finish().unwrap(),
            "reset" => connection.send_stream(stream).reset(0_u8.into()).unwrap(),
            "client" => {
                connection.close(crate::web_transport::clock::to_quic_time(network.now), 0_u8.into(), "".into())
            }
            _ => network.server.close_session(network.now, network.session.unwrap(), &mut network.server_outbox),
        }
        network.run_for(2 * ROUND_TRIP);
        assert_eq!((network.session, network.table.get_session_count(Carrier::WebTransport)), (None, 0), "{cause}");
        assert_eq!(
            matches!(network.client.error, Some(ConnectionError::ApplicationClosed(_))),
            cause != "client",
            "{cause}: {:?}",
            network.client.error
        );
        network.run_for(Duration::from_secs(1));
        assert_eq!(network.server.poll_timeout(), None);
    }
}

#[test]
fn client_that_misses_the_close_gets_it_again_and_later_a_stateless_reset() {
    for (delay_ms, is_reset_expected) in [(0, false), (1100, true)] {
        let mut network = Network::<QuinnClient>::establish(0);
        network.server.close_session(network.now, network.session.unwrap(), &mut Default::default());
        network.loss_percent = 100;
        network.run_for(Duration::from_millis(delay_ms));
        network.loss_percent = 0;
        network.client.send_datagram(network.now, &[7; 100], &mut network.outbox);
        network.run_for(2 * ROUND_TRIP);
        assert_eq!(network.client.error.unwrap() == ConnectionError::Reset, is_reset_expected);
    }
}

fn check_reset_after_restart<C: TestClient>() {
    for (identity_seed, worker_index, expected_state) in
        [(0, 0, ClientState::Closed), (1, 0, ClientState::Open), (0, 1, ClientState::Open)]
    {
        let mut network = Network::<C>::establish(0);
        let config = create_config(identity_seed);
        network.server = Server::new(&config, worker_index, network.table.clone(), &mut network.entropy);
        network.client.send_datagram(network.now, &[7; 100], &mut network.outbox);
        network.run_for(2 * ROUND_TRIP);
        assert_eq!(network.client.get_state(), expected_state, "identity {identity_seed}, worker {worker_index}");
    }
}

#[test]
fn only_the_restarted_worker_resets_its_previous_sessions() {
    check_reset_after_restart::<Client>();
    check_reset_after_restart::<QuinnClient>();
}

#[test]
fn stateless_resets_answer_a_burst_and_not_a_flood() {
    let mut network = Network::<Client>::establish(0);
    network.client.send_datagram(network.now, &[7; 100], &mut network.outbox);
    let packet = network.take_client_packet();
    let mut server = Server::new(&create_config(0), 0, network.table.clone(), &mut network.entropy);
    let mut outbox = Outbox::default();
    for _ in 0..20_000 {
        server.handle_packet(network.now, create_address(1), &mut packet.clone(), &mut outbox, &mut |_, _| {});
    }
    let lengths = Vec::from_iter(outbox.iter().flat_map(|transmit| transmit.datagrams().map(<[u8]>::len)));
    assert!((2000..=5000).contains(&lengths.len()), "{} resets", lengths.len());
    assert!(lengths.iter().all(|length| *length < packet.len()));
}

#[test]
fn session_ends_when_either_the_client_or_the_node_is_idle() {
    for is_client_idle in [false, true] {
        let mut network = Network::<Client>::establish(0);
        network.loss_percent = if is_client_idle { 100 } else { 0 };
        let start = network.now;
        while network.session.is_some() {
            if is_client_idle {
                network.send_to_client(b"media", 5);
            }
            network.client.send_datagram(network.now, b"report", &mut network.outbox);
            network.run_for(Duration::from_millis(100));
            assert!(network.now <= start + IDLE_TIMEOUT);
        }
        assert!(network.now >= start + IDLE_TIMEOUT - Duration::from_secs(1));
    }
}

/// RFC 9221, section 5.4. The link inside the session limits the rate instead.
#[test]
#[should_panic(expected = "exceed the congestion window")]
fn datagrams_obey_the_initial_congestion_window() {
    let mut network = Network::<Client>::establish(0);
    network.client_datagrams.clear();
    network.send_to_client(&[7; 40 * 1200], 1200);
    network.run_for(ONE_WAY_DELAY + Duration::from_millis(1));
    // The window starts at ten packets, and the handshake's acknowledgements add a few.
    assert!(
        network.client_datagrams.len() <= 20,
        "{} datagrams exceed the congestion window",
        network.client_datagrams.len()
    );
}
