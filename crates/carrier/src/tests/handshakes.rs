//! The handshakes of the emulated browser, and its acknowledgements.

use std::time::Duration;

use super::network::ONE_WAY_DELAY;

type Network = super::network::Network;

#[test]
fn session_opens_in_two_round_trips_and_carries_datagrams_across_a_key_update() {
    let mut network = Network::new(0, 0);
    assert_eq!(network.connect_client(), 4 * ONE_WAY_DELAY);
    network.client.send_datagram(network.now, b"report", &mut network.outbox);
    network.run_for(2 * ONE_WAY_DELAY);
    network.send_batches(50);
    assert!(
        network.client_datagrams.iter().eq(&(0..2000).map(|index| vec![(index % 40) as u8; 952]).collect::<Vec<_>>())
    );
    assert_eq!(network.server_datagrams, [b"report"; 51]);
    network.client.close(network.now, &mut network.outbox);
    network.run_for(2 * ONE_WAY_DELAY);
    assert_eq!(network.session, None);
    assert_eq!(network.table.get_counters(), Default::default());
}

#[test]
fn client_acknowledges_every_tenth_packet_and_each_of_four_after_a_gap() {
    // At 15% loss, 0.85 × (1 − 0.85⁴) = 41% of the sent packets arrive within four of a gap.
    for (loss_percent, expected_percent) in [(0, 12..14), (15, 43..50)] {
        let mut network = Network::establish(0);
        network.send_batches(5);
        (network.loss_percent, network.uplink_packet_count) = (loss_percent, 0);
        network.send_batches(250);
        let percent = network.uplink_packet_count / 100;
        assert!(expected_percent.contains(&percent), "{percent}% at {loss_percent}% loss");
    }
}

#[test]
fn handshakes_at_20_percent_loss_rarely_take_over_a_second() {
    // QUIC draws numbers that no seed fixes, so the sample must be large for the bound of 0.5%.
    let durations: Vec<_> = (0..4000).map(|seed| Network::new(seed, 20).connect_client()).collect();
    let [slow_count, late_count] =
        [1, 3].map(|limit_s| durations.iter().filter(|duration| **duration > Duration::from_secs(limit_s)).count());
    assert!(slow_count < 320 && late_count < 20, "{slow_count} handshakes took over 1 s, and {late_count} over 3 s");
}

#[test]
fn server_pings_until_the_first_datagram() {
    let mut network = Network::new(0, 0);
    network.connect_client();
    for is_ping_expected in [true, false] {
        network.run_for(Duration::from_secs(1));
        network.downlink_log.clear();
        network.run_for(Duration::from_millis(150));
        assert_eq!(!network.downlink_log.is_empty(), is_ping_expected);
        network.client.send_datagram(network.now, b"hello", &mut network.outbox);
    }
}

#[test]
fn unproven_address_gets_at_most_three_times_its_bytes() {
    let mut network = Network::new(0, 0);
    network.run_step();
    network.client.close(network.now, &mut network.outbox);
    network.run_for(Duration::from_secs(20));
    assert_eq!(network.uplink_packet_count, 2);
    let sent_length = network.get_sent_length(network.client_address);
    assert!((4800..=3 * 2500).contains(&sent_length), "{sent_length} bytes");
}
