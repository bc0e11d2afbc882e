//! Sockets on loopback.

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use blindrelay_net::{ReceiveBuffer, Socket};
use blindrelay_proto::Outbox;

fn parse_address(text: &str) -> SocketAddr {
    text.parse().unwrap()
}

fn bind_loopback() -> Socket {
    Socket::bind(parse_address("127.0.0.1:0")).unwrap()
}

fn send_datagrams(socket: &mut Socket, destination: SocketAddr, datagrams: &[Vec<u8>]) {
    let mut outbox = Outbox::default();
    datagrams.iter().for_each(|datagram| outbox.push(destination, datagram));
    socket.send(&mut outbox);
    assert!(outbox.is_empty());
}

/// Receives until `expected_count` datagrams have arrived, and returns their sources and contents.
fn receive_datagrams(socket: &mut Socket, expected_count: usize) -> (Vec<SocketAddr>, Vec<Vec<u8>>) {
    let deadline = Instant::now() + Duration::from_secs(10);
    let mut buffer = ReceiveBuffer::default();
    let mut received = Vec::new();
    while received.len() < expected_count {
        assert!(Instant::now() < deadline, "received {} of {expected_count} datagrams", received.len());
        socket.receive(&mut buffer, |source, datagram| received.push((source, datagram.to_vec())));
    }
    received.into_iter().unzip()
}

/// Returns a datagram with steering byte 0 that is otherwise filled with `index`.
fn build_datagram(index: usize, length: usize) -> Vec<u8> {
    (0..length).map(|offset| if offset == 1 { 0 } else { index as u8 }).collect()
}

#[test]
fn datagram_boundaries_survive_every_offload_combination() {
    // Runs longer than one message, a short last segment, and more messages than one system call takes.
    let lengths = [1200; 60].into_iter().chain([700, 1200, 1200, 1]).chain(2..80);
    let datagrams: Vec<_> = lengths.enumerate().map(|(index, length)| build_datagram(index, length)).collect();
    for (has_segmentation, has_receive_offload) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut sender, mut receiver) = (bind_loopback(), bind_loopback());
        receiver.set_receive_offload(has_receive_offload);
        if !has_segmentation {
            sender.disable_segmentation_offload();
        }
        send_datagrams(&mut sender, receiver.local_address(), &datagrams);
        let (sources, received) = receive_datagrams(&mut receiver, datagrams.len());
        assert_eq!(received, datagrams);
        assert!(sources.iter().all(|source| *source == sender.local_address()));
        assert_eq!(sender.get_counters().iter().count(), 0);
    }
}

#[test]
fn refused_destinations_affect_neither_other_datagrams_nor_offload() {
    let (mut sender, mut receiver) = (bind_loopback(), bind_loopback());
    let destination = receiver.local_address();
    // The kernel refuses both before anything is sent: port 0, and the wrong address family.
    let (port_zero, wrong_family) = (parse_address("127.0.0.1:0"), parse_address("[::1]:0"));
    let mut outbox = Outbox::default();
    for address in [port_zero, destination, port_zero, wrong_family, destination, wrong_family] {
        (0..3).for_each(|_| outbox.push(address, &[7; 100]));
    }
    sender.send(&mut outbox);
    assert_eq!(receive_datagrams(&mut receiver, 6).1, vec![vec![7; 100]; 6]);
    assert_eq!(sender.get_counters().iter().collect::<Vec<_>>(), [("socket_send_failed", 12)]);
}

#[test]
fn empty_and_oversized_datagrams_are_dropped_and_counted() {
    for has_receive_offload in [true, false] {
        let mut receiver = bind_loopback();
        receiver.set_receive_offload(has_receive_offload);
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        for length in [0, 1453, 9000, 1452] {
            sender.send_to(&vec![1; length], receiver.local_address()).unwrap();
        }
        assert_eq!(receive_datagrams(&mut receiver, 1).1, [vec![1; 1452]]);
        assert_eq!(receiver.get_counters().get("socket_bad_length"), 3);
    }
}

#[test]
fn ephemeral_socket_reports_each_peer_in_its_own_address_family() {
    let mut client = Socket::bind_ephemeral().unwrap();
    let datagrams = [build_datagram(1, 900), build_datagram(2, 900)];
    // Some containers have no IPv6 loopback address.
    for mut server in [bind_loopback()].into_iter().chain(Socket::bind(parse_address("[::1]:0"))) {
        send_datagrams(&mut client, server.local_address(), &datagrams);
        let client_address = receive_datagrams(&mut server, 2).0[0];
        send_datagrams(&mut server, client_address, &datagrams);
        assert_eq!(receive_datagrams(&mut client, 2), (vec![server.local_address(); 2], datagrams.to_vec()));
    }
}

#[cfg(target_os = "linux")]
mod linux {
    use std::net::Ipv4Addr;

    use blindrelay_net::ShortPacketFilter;

    use super::*;

    #[test]
    fn group_steers_by_byte_1_also_within_one_transmit() {
        let mut group = Socket::bind_group(parse_address("127.0.0.1:0"), 3).unwrap();
        let datagrams: Vec<_> = [0, 0, 1, 2, 2, 3, 4, 255, 254].map(|steering| vec![9, steering, 9]).into();
        send_datagrams(&mut bind_loopback(), group[0].local_address(), &datagrams);
        for (index, socket) in group.iter_mut().enumerate() {
            let expected: Vec<_> =
                datagrams.iter().filter(|bytes| usize::from(bytes[1]) % 3 == index).cloned().collect();
            assert_eq!(receive_datagrams(socket, expected.len()).1, expected);
        }
    }

    #[test]
    fn server_socket_with_timestamps_receives_merged_datagrams() {
        let free_ports = std::iter::repeat_with(|| bind_loopback().local_address().port());
        let mut server =
            free_ports.take(100).find_map(|port| Socket::bind((Ipv4Addr::UNSPECIFIED, port).into()).ok()).unwrap();
        server.enable_timestamps().unwrap();
        let datagrams = vec![build_datagram(1, 1200); 4];
        send_datagrams(&mut bind_loopback(), (Ipv4Addr::LOCALHOST, server.local_address().port()).into(), &datagrams);
        assert_eq!(receive_datagrams(&mut server, datagrams.len()).1, datagrams);
    }

    #[test]
    fn second_group_cannot_share_the_address() {
        for (first_count, second_count) in [(1, 2), (2, 1), (2, 2)] {
            let group = Socket::bind_group(parse_address("127.0.0.1:0"), first_count).unwrap();
            let error = Socket::bind_group(group[0].local_address(), second_count).unwrap_err();
            assert_eq!(error.kind(), std::io::ErrorKind::AddrInUse);
        }
    }

    #[test]
    fn short_packet_filter_samples_only_short_headers_with_other_tags_and_is_no_overflow() {
        let (mut sender, mut receiver) = (bind_loopback(), bind_loopback());
        receiver.set_receive_offload(false);
        let create_packet = |first_byte, tag: u16, length| {
            let mut packet = [&[first_byte, 0][..], &tag.to_be_bytes()].concat();
            packet.resize(length, 0);
            packet
        };
        let mut filter = ShortPacketFilter {
            min_length: 60,
            sample_interval: u32::MAX,
            first_exempt_tag: u16::MAX,
            exempt_tag_count: 3,
            listed_tags: (0x200..).step_by(2).take(ShortPacketFilter::MAX_LISTED_COUNT).collect(),
        };
        receiver.set_short_packet_filter(Some(&filter)).unwrap();
        let dropped = [(0x40, 2, 59), (0x40, u16::MAX - 1, 30), (0x7f, 0x201, 4)];
        let passed = [(0x40, 2, 60), (0xc0, 2, 30), (0x40, u16::MAX, 30), (0x40, 0, 30), (0x40, 1, 59)];
        let passed = [&passed[..], &[(0x40, 0x200, 30), (0x40, *filter.listed_tags.last().unwrap(), 30)]].concat();
        let packets = Vec::from_iter(dropped.iter().chain(&passed).map(|&(a, b, c)| create_packet(a, b, c)));
        send_datagrams(&mut sender, receiver.local_address(), &packets);
        assert_eq!(receive_datagrams(&mut receiver, passed.len()).1, packets[dropped.len()..]);

        filter.sample_interval = 4;
        receiver.set_short_packet_filter(Some(&filter)).unwrap();
        assert_eq!(Vec::from_iter(receiver.get_counters().iter()), [("quic_short_packet_filtered", 3)]);
        send_datagrams(&mut sender, receiver.local_address(), &vec![packets[0].clone(); 200]);
        receiver.set_short_packet_filter(Some(&filter)).unwrap();
        assert!((100..195).contains(&receiver.get_counters().get("quic_short_packet_filtered")));
        assert_eq!(receiver.get_counters().get("socket_receive_buffer_full"), 0);

        socket2::SockRef::from(&receiver).set_recv_buffer_size(65_536).unwrap();
        send_datagrams(&mut sender, receiver.local_address(), &vec![vec![0; 1200]; 500]);
        while receiver.receive(&mut ReceiveBuffer::default(), |_, _| {}) {}
        receiver.set_short_packet_filter(None).unwrap();
        assert!((1..=500).contains(&receiver.get_counters().get("socket_receive_buffer_full")));
        send_datagrams(&mut sender, receiver.local_address(), &packets);
        assert_eq!(receive_datagrams(&mut receiver, packets.len()).1, packets);
    }

    #[test]
    fn receive_buffer_overflow_is_counted() {
        let (mut sender, mut receiver) = (bind_loopback(), bind_loopback());
        receiver.set_receive_offload(false);
        socket2::SockRef::from(&receiver).set_recv_buffer_size(8192).unwrap();
        send_datagrams(&mut sender, receiver.local_address(), &vec![vec![0; 1200]; 100]);
        assert!((1..100).contains(&receiver.get_counters().get("socket_receive_buffer_full")));
    }
}

#[test]
fn socket_on_all_interfaces_replies_from_the_address_that_each_peer_asked() {
    for (wildcard, socket_count) in [("0.0.0.0", 1), ("[::]", 1), ("0.0.0.0", 2), ("[::]", 2)] {
        // The tracking needs a fixed port. Another process can take a free one before it is bound again.
        let bind_free_port = |_| {
            let port = bind_loopback().local_address().port();
            Socket::bind_group(parse_address(&format!("{wildcard}:{port}")), socket_count).ok()
        };
        let mut servers = (0..100).find_map(bind_free_port).unwrap();
        let server = &mut servers[0];
        let port = server.local_address().port();
        let mut peers =
            ["127.0.0.1", "127.0.0.2", "127.0.0.3"].map(|ip| (bind_loopback(), parse_address(&format!("{ip}:{port}"))));
        for (peer, asked_address) in &mut peers {
            send_datagrams(peer, *asked_address, &vec![build_datagram(0, 100); 2]);
        }
        receive_datagrams(server, 2 * peers.len());
        for (peer, asked_address) in &mut peers {
            let datagrams = [100, 100, 50, 200].map(|length| build_datagram(0, length));
            send_datagrams(server, peer.local_address(), &datagrams);
            assert_eq!(receive_datagrams(peer, 4), (vec![*asked_address; 4], datagrams.to_vec()), "{wildcard}");
        }
    }
}
