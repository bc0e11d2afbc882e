//! The first messages of a link, and the first trains of a probe.

use blindrelay_proto::noise::SessionSecrets;
use blindrelay_proto::{Counters, Entropy, Outbox};

use super::*;
use crate::packet::{BodyType, Preamble};
use crate::{Batch, MediaDemand};

const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);
const START: Instant = Instant::from_micros(60_000_000);
const VIEWER_CONFIG: LinkConfig = LinkConfig { is_batched: true, ..LinkConfig::DEFAULT };

fn create_link(is_initiator: bool) -> Link {
    let [sending, receiving] = [is_initiator, !is_initiator].map(|side| [u8::from(side); 32].into());
    let secrets =
        LinkSecrets::new(SessionSecrets { sending, receiving, transcript_hash: [0; 32] }, Features::SUPPORTED).unwrap();
    Link::new(START, &secrets, ADDRESS, ConnectionId::default(), Duration::from_millis(100), is_initiator)
}

fn push_message(link: &mut Link, flow: Flow, message: &'static str) {
    link.senders[flow as usize].push_message(START, message.into(), Urgency::Immediate);
    link.sending_flows.set_flow(flow, true);
}

fn take_datagrams(link: &mut Link, time_ms: u64) -> Vec<Vec<u8>> {
    let mut outbox = Outbox::default();
    link.advance(START + Duration::from_millis(time_ms), &mut outbox, &mut Counters::default(), &mut |_| {});
    outbox.iter().flat_map(|transmit| transmit.datagrams()).map(<[u8]>::to_vec).collect()
}

/// Returns the messages that `datagrams` complete.
fn receive_datagrams(link: &mut Link, time_ms: u64, datagrams: impl IntoIterator<Item = Vec<u8>>) -> Vec<Bytes> {
    let (now, mut entropy) = (START + Duration::from_millis(time_ms), Entropy::from_seed(0));
    let mut messages = Vec::new();
    let mut deliver = |delivery| {
        if let Delivery::Message(_, message) = delivery {
            messages.push(message);
        }
    };
    for mut datagram in datagrams {
        link.handle_datagram(now, ADDRESS, &mut datagram, &mut entropy, &mut Counters::default(), &mut deliver)
            .unwrap();
    }
    messages
}

/// Returns a client on an overloaded path, which has queued a hello and a subscription.
fn create_overloaded_client() -> Link {
    let mut client = create_link(true);
    client.is_egress_overloaded = true;
    push_message(&mut client, Flow::Control, "hello");
    push_message(&mut client, Flow::Control, "subscription");
    client
}

#[test]
fn subscription_on_an_overloaded_path_survives_the_loss_of_any_datagram() {
    let datagrams = take_datagrams(&mut create_overloaded_client(), 0);
    assert!((2..=4).contains(&datagrams.len()), "{} datagrams", datagrams.len());
    for lost_index in 0..datagrams.len() {
        let mut datagrams = datagrams.clone();
        datagrams.remove(lost_index);
        assert_eq!(receive_datagrams(&mut create_link(false), 50, datagrams), ["hello", "subscription"]);
    }
}

#[test]
fn repair_of_a_hello_on_an_overloaded_path_survives_the_loss_of_a_datagram() {
    let (mut client, mut server) = (create_overloaded_client(), create_link(false));
    assert!(receive_datagrams(&mut server, 50, take_datagrams(&mut client, 0).pop()).is_empty());
    receive_datagrams(&mut client, 200, take_datagrams(&mut server, 150));
    let repair = take_datagrams(&mut client, 200).into_iter().skip(1);
    assert_eq!(receive_datagrams(&mut server, 250, repair), ["hello", "subscription"]);
}

#[test]
fn control_messages_on_an_overloaded_path_have_no_redundancy_once_media_has_started() {
    let mut client = create_overloaded_client();
    client.start_media(START, &MediaDemand::default(), 0);
    assert_eq!(take_datagrams(&mut client, 0).len(), 2);
}

#[test]
fn reply_on_an_overloaded_path_has_redundancy_only_for_a_joiner() {
    for (join_end, expected_count) in [(START + Duration::from_secs(1), 2), (START, 1)] {
        let mut server = Link { is_egress_overloaded: true, join_end, ..create_link(false) };
        push_message(&mut server, Flow::Control, "reply");
        assert_eq!(take_datagrams(&mut server, 0).len(), expected_count);
    }
}

#[test]
fn message_of_another_flow_does_not_overtake_a_lost_hello() {
    for flow in [Flow::Bulk, Flow::Background] {
        let (mut client, mut server) = (create_link(true), create_link(false));
        push_message(&mut client, Flow::Control, "hello");
        take_datagrams(&mut client, 0);
        push_message(&mut client, flow, "join");
        let exchange = |time_ms| receive_datagrams(&mut server, time_ms, take_datagrams(&mut client, time_ms));
        assert_eq!((1..500).flat_map(exchange).collect::<Vec<_>>(), ["hello", "join"]);
    }
}

#[test]
fn first_messages_of_a_viewer_share_a_batch_only_within_the_limit_of_an_unauthorized_link() {
    for (length, expected_block_count) in [(400, 1), (3000, 2)] {
        let mut client = Link { config: &VIEWER_CONFIG, ..create_link(true) };
        let messages = [1, 2].map(|byte| Bytes::from(vec![byte; length]));
        for message in messages.clone() {
            client.push_message(START, Flow::Control, message, Urgency::Immediate).unwrap();
        }
        let datagrams = (0..30).flat_map(|time_ms| take_datagrams(&mut client, time_ms));
        assert_eq!(receive_datagrams(&mut create_link(false), 50, datagrams), messages);
        assert_eq!(client.senders[Flow::Control as usize].get_block_count(), expected_block_count);
    }
}

/// Returns a relay's link to a viewer with a round trip of `rtt_ms`, at a send interval of `interval_s`.
fn create_viewer_link(interval_s: f64, rtt_ms: u64) -> Link {
    let mut link = Link { config: &VIEWER_CONFIG, ..create_link(false) };
    link.controller.set_initial_rtt(Duration::from_millis(rtt_ms));
    link.update_media(START, &MediaDemand::default(), interval_s, None);
    link
}

#[test]
fn only_a_busy_relay_with_a_short_round_trip_sends_a_reply_once() {
    for (interval_s, rtt_ms, expected_send_count) in [(0.05, 100, 3), (0.3, 100, 1), (0.3, 200, 3)] {
        let mut server = create_viewer_link(interval_s, rtt_ms);
        push_message(&mut server, Flow::Control, "reply");
        let send_count = (0..100).filter(|time_ms| !take_datagrams(&mut server, *time_ms).is_empty()).count();
        assert_eq!(send_count, expected_send_count, "interval_s = {interval_s}, rtt_ms = {rtt_ms}");
    }
}

#[test]
fn busy_relay_acknowledges_a_repeat_at_once_only_after_a_round_trip() {
    for (repeat_time_ms, is_acknowledged) in [(140, false), (250, true)] {
        let (mut client, mut server) = (create_link(true), create_viewer_link(0.2, 100));
        push_message(&mut client, Flow::Control, "hello");
        let mut copies = take_datagrams(&mut client, 0).into_iter();
        receive_datagrams(&mut server, 100, copies.next());
        assert_eq!(take_datagrams(&mut server, 110).len(), 1);
        receive_datagrams(&mut server, repeat_time_ms, [copies.next().unwrap()]);
        assert_eq!(take_datagrams(&mut server, repeat_time_ms + 10).len(), usize::from(is_acknowledged));
    }
}

#[test]
fn probe_sends_a_train_although_redundancy_could_fill_its_rate() {
    let mut link = create_link(true);
    let mut demand = MediaDemand::default();
    demand.layer_rates[..2].copy_from_slice(&[4400.0, 150_000.0]);
    link.start_media(START, &demand, 0);
    link.controller.set_measured_rate(START, 10_000.0);
    let has_padding = |time_ms: u64| {
        let now = START + Duration::from_millis(time_ms);
        if time_ms.is_multiple_of(40) {
            link.update_media(now, &demand, 0.0, None);
            link.push_media(now, &Batch::new([Bytes::from(vec![0; 176])].iter(), link.get_batch_shape()), 0);
        }
        take_datagrams(&mut link, time_ms).iter().any(|datagram| datagram.len() >= crate::packet::BASE_DATAGRAM_LENGTH)
    };
    assert!((0..2000).any(has_padding));
}

#[test]
fn overload_evidence_of_a_silent_link_expires() {
    let link = Link { is_peer_overloaded: true, ..create_link(true) };
    let times = [1, 5].map(|silence_s| link.last_received + Duration::from_secs(silence_s));
    assert_eq!(times.map(|time| link.has_recent_overload_evidence(time)), [true, false]);
}

#[test]
fn packet_with_a_body_or_signal_of_a_later_release_counts_as_received() {
    for body_type in [BodyType::Extension, BodyType::Signal] {
        let (mut client, mut server) = (create_link(true), create_link(false));
        let (preamble, mut outbox) = (Preamble::new(0, body_type).encode(), Outbox::default());
        client.sealer.create_writer(&mut outbox).write_packet(ADDRESS, 0, [&preamble, &[99, 1, 2]], None);
        let datagram = outbox.iter().next().unwrap().contents.to_vec();
        assert!(receive_datagrams(&mut server, 50, [datagram]).is_empty());
        assert_eq!(server.last_received, START + Duration::from_millis(50));
    }
}

#[test]
fn batch_is_sealed_by_its_digests_once_six_links_of_a_busy_worker_have_sent_it() {
    let message = Bytes::from_iter((0..10_000u32).map(|index| (index % 251) as u8));
    for (interval_s, expected_shared_count) in [(0.02, 0), (0.3, 3)] {
        let batch = Batch::new([&message].into_iter(), Default::default());
        let mut shared_count = 0;
        for _ in 0..8 {
            let mut server = Link { config: &VIEWER_CONFIG, ..create_link(false) };
            server.update_media(START, &MediaDemand::default(), interval_s, None);
            server.push_media(START, &batch, 0);
            let datagrams = take_datagrams(&mut server, 0);
            shared_count += usize::from(datagrams[0][0] == crate::packet::PacketType::SharedData as u8);
            // The lost source symbol needs a repair symbol.
            assert_eq!(receive_datagrams(&mut create_link(true), 50, datagrams.into_iter().skip(1)), [&message]);
        }
        assert_eq!(shared_count, expected_shared_count, "interval_s = {interval_s}");
    }
}

#[test]
fn longest_interval_adds_redundancy_unless_the_path_is_overloaded() {
    let batch = Batch::new([&Bytes::from(vec![1; 25_000])].into_iter(), Default::default());
    let count_symbols = |interval_s, is_peer_overloaded| {
        let mut server = Link { config: &VIEWER_CONFIG, is_peer_overloaded, ..create_link(false) };
        server.update_media(START, &MediaDemand::default(), interval_s, None);
        server.push_media(START, &batch, 0);
        server.get_queued_length(Flow::Media) / batch.get_datagram_length()
    };
    assert!((1..=2).contains(&(count_symbols(0.2, false) - count_symbols(0.19, false))));
    assert_eq!(count_symbols(0.2, true), count_symbols(0.19, true));
}

#[test]
fn busy_worker_gets_a_missing_report_without_a_ping_at_first() {
    let batch = Batch::new([&Bytes::from(vec![1; 10_000])].into_iter(), Default::default());
    for (interval_s, silence_ms, is_ping_expected) in [(0.02, 800, true), (0.3, 800, false), (0.3, 1300, true)] {
        let (mut server, now) =
            (Link { config: &VIEWER_CONFIG, ..create_link(false) }, START + Duration::from_millis(silence_ms));
        server.update_media(now, &MediaDemand::default(), interval_s, None);
        server.push_media(now, &batch, 0);
        let datagrams = take_datagrams(&mut server, silence_ms);
        assert_eq!(server.last_ping == now, is_ping_expected, "{interval_s} s, {silence_ms} ms");
        let mut first_datagram = datagrams[0].clone();
        let (_, timestamp, plaintext) = create_link(true).opener.open(&mut first_datagram).unwrap();
        assert!(is_ping_expected || Preamble::decode(timestamp, plaintext).unwrap().0.requests_report);
    }
}

#[test]
fn call_with_long_bundles_reports_along_with_its_media() {
    const CALL_CONFIG: LinkConfig = LinkConfig { is_interactive: true, ..LinkConfig::DEFAULT };
    let batch = Batch::new([&Bytes::from(vec![1; 5000])].into_iter(), Default::default());
    let mut links = [true, false].map(|is_initiator| Link { config: &CALL_CONFIG, ..create_link(is_initiator) });
    links[1].authorize(ReceiveLimits::LARGE);
    let mut sends_without_media = Vec::new();
    for (time_ms, index) in (0..2900).flat_map(|time_ms| [(time_ms, 0), (time_ms, 1)]) {
        let has_media = time_ms % 140 == 50 * index as u64;
        if has_media {
            links[index].push_media(START + Duration::from_millis(time_ms), &batch, 0);
        }
        let datagrams = take_datagrams(&mut links[index], time_ms);
        if !has_media && !datagrams.is_empty() && time_ms > 500 {
            sends_without_media.push((time_ms, index));
        }
        receive_datagrams(&mut links[1 - index], time_ms, datagrams);
    }
    assert_eq!(sends_without_media, []);
    assert!(links.iter().all(|link| link.last_feedback > START + Duration::from_millis(2300)));
}
