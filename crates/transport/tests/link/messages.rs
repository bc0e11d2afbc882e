//! Reliable flows and the lifecycle of a link.

use std::time::Duration;

use blindrelay_net::impairment::LinkProfile;
use blindrelay_transport::{Event, Flow, MAX_MESSAGE_LENGTH};
use bytes::Bytes;

use crate::harness::{Pair, create_address, create_profile};

fn create_payload(index: usize, length: usize) -> Bytes {
    (0..length).map(|offset| (index * 31 + offset * 7 + offset / 251) as u8).collect()
}

fn collect_payloads(events: &[Event], expected_flow: Flow) -> Vec<Bytes> {
    let get_payload = |event: &Event| match event {
        Event::Message { flow, payload, .. } => (*flow == expected_flow).then(|| payload.clone()),
        _ => panic!("unexpected {event:?}"),
    };
    events.iter().filter_map(get_payload).collect()
}

#[test]
fn messages_arrive_once_and_in_order_under_loss_reordering_and_duplication() {
    for seed in 0..6 {
        let profile = LinkProfile {
            reorder_percent: 5.0,
            duplicate_percent: 5.0,
            mean_burst_length: seed as f64,
            ..create_profile(20.0, 80.0)
        };
        let mut pair = Pair::connect(profile, seed);
        let control: Vec<_> = (0..600).map(|index| create_payload(index, index * index % 3000)).collect();
        let bulk: Vec<_> = [MAX_MESSAGE_LENGTH, 0, 46_640, 100_000].map(|length| create_payload(1, length)).into();
        bulk.iter().for_each(|payload| pair.server.send_message(pair.server_link, Flow::Bulk, payload.clone()));
        let mut events = Vec::new();
        for payload in &control {
            pair.server.send_message(pair.server_link, Flow::Control, payload.clone());
            events.extend(pair.run_for(2));
        }
        events.extend(pair.run_for(4000));
        assert!(collect_payloads(&events, Flow::Control) == control, "seed {seed}");
        assert!(collect_payloads(&events, Flow::Bulk) == bulk, "seed {seed}");
    }
}

#[test]
fn block_numbers_wrap() {
    let mut pair = Pair::connect(create_profile(10.0, 10.0), 1);
    let payloads: Vec<_> = (0..70_000_u32).map(|index| Bytes::copy_from_slice(&index.to_be_bytes())).collect();
    let mut events = Vec::new();
    for payload in &payloads {
        pair.server.send_message(pair.server_link, Flow::Control, payload.clone());
        events.extend(pair.run_for(1));
    }
    events.extend(pair.run_for(1000));
    assert!(collect_payloads(&events, Flow::Control) == payloads);
}

#[test]
fn deferred_message_arrives_without_media() {
    for seed in 0..20 {
        let mut pair = Pair::connect(create_profile(20.0, 80.0), seed);
        pair.server.send_deferred_message(pair.server_link, create_payload(0, 300));
        assert_eq!(collect_payloads(&pair.run_for(2000), Flow::Control), [create_payload(0, 300)], "seed {seed}");
    }
}

#[test]
fn deferred_messages_share_their_acknowledgements() {
    let mut pair = Pair::connect(create_profile(0.0, 20.0), 0);
    pair.client.node_mut().set_ping_delay(pair.client_link, Duration::from_secs(2));
    pair.run_for(100);
    pair.client_datagrams.clear();
    let mut message_count = 0;
    for index in 0..40 {
        pair.server.send_deferred_message(pair.server_link, create_payload(index, 200));
        message_count += collect_payloads(&pair.run_for(150), Flow::Control).len();
    }
    assert!(message_count >= 39, "message_count = {message_count}");
    assert!(pair.client_datagrams.len() <= 14, "{} datagrams in 6 s", pair.client_datagrams.len());
}

#[test]
fn close_delivers_pending_messages_first() {
    let mut pair = Pair::connect(create_profile(20.0, 80.0), 3);
    pair.server.send_message(pair.server_link, Flow::Control, create_payload(0, 20_000));
    pair.server.close(pair.server_link);
    let link = pair.client_link;
    assert_eq!(
        pair.run_for(1200),
        [Event::Message { link, flow: Flow::Control, payload: create_payload(0, 20_000) }, Event::Closed { link }]
    );
    assert!(!pair.server.has_links() && pair.server.poll_event().is_none());
}

#[test]
fn idle_link_stays_open_and_dead_link_closes() {
    let mut pair = Pair::connect(create_profile(20.0, 80.0), 4);
    assert_eq!(pair.run_for(60_000), []);
    pair.set_profile(create_profile(100.0, 80.0));
    assert_eq!(pair.run_for(10_200), [Event::Closed { link: pair.client_link }]);
    assert_eq!(pair.server.poll_event(), Some(Event::Closed { link: pair.server_link }));
}

#[test]
fn link_survives_a_rebinding() {
    let mut pair = Pair::connect(create_profile(20.0, 80.0), 5);
    pair.client_address = create_address(3);
    pair.server.send_message(pair.server_link, Flow::Control, create_payload(0, 5000));
    assert_eq!(collect_payloads(&pair.run_for(1200), Flow::Control), [create_payload(0, 5000)]);
    assert_eq!(pair.server.get_status(pair.server_link).unwrap().address, create_address(3));
}
