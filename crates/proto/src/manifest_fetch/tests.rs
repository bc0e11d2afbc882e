use std::time::Duration;

use super::chunk::CHUNK_LENGTH;
use super::downloads::MAX_CHUNK_COUNT;
use super::*;
use crate::{Contact, Entropy, ExchangeKey, Identity, Manifest, Node, Now, RelayEntry, Signed, UnixTime};

const STEP: Duration = Duration::from_millis(20);

fn create_trust(organization_seed: u64, version: u64, relay_count: u16) -> Trust {
    let organization = Identity::generate(&mut Entropy::from_seed(organization_seed));
    let create_relay = |port| {
        let contact = Contact { address: get_address(port), key: ExchangeKey([7; 32]) };
        RelayEntry::new(contact, VerifyingKey([8; 32]), "west".to_owned())
    };
    let relays = (0..relay_count).map(create_relay).collect();
    let manifest = Manifest { version, expiry: UnixTime(1), relays, ..Manifest::default() };
    Trust::with_manifest(organization.public().signing, Signed::new(manifest, &organization), UnixTime(0)).unwrap()
}

fn get_address(port: u16) -> SocketAddr {
    ([192, 0, 2, 1], port).into()
}

/// Runs a fetcher against `relays`, by port, until it is idle. Returns it, and the number of responses that arrived.
///
/// `transform` may change each response, and returns whether it arrives.
fn run_fetch(
    start: Trust,
    relays: &[Trust],
    mut transform: impl FnMut(u16, &mut Vec<u8>) -> bool,
) -> (ManifestFetcher, usize) {
    let mut fetcher = ManifestFetcher::new(start, Entropy::from_seed(1));
    let mut now = Now { wall: UnixTime(2), ..Now::default() };
    (0..relays.len()).for_each(|port| fetcher.add_source(now.instant, get_address(port as u16)));
    let mut response_count = 0;
    while !fetcher.is_idle() {
        let mut requests = Outbox::default();
        fetcher.advance(now, &mut requests);
        now.instant += STEP;
        for transmit in requests.iter() {
            let port = transmit.destination.port();
            let trust = &relays[usize::from(port)];
            for request in transmit.datagrams() {
                assert!(ManifestResponder::is_request(request));
                let mut responder = ManifestResponder::new(trust.organization());
                let Some(mut response) =
                    responder.create_response(trust, ([127, 0, 0, 1], 1).into(), &mut request.to_vec())
                else {
                    continue;
                };
                assert!(response.len() <= request.len() && !response.windows(32).any(|window| window == [7; 32]));
                if transform(port, &mut response) {
                    response_count += 1;
                    fetcher.handle_datagram(now, transmit.destination, &mut response);
                }
            }
        }
        assert!(now.instant.as_micros() < 30_000_000, "the fetcher does not become idle");
    }
    (fetcher, response_count)
}

#[test]
fn newest_manifest_is_downloaded_once_over_a_lossy_path() {
    let [old, new] = [1, 2].map(|version| create_trust(1, version, 1000));
    let relays = [old.clone(), new.clone(), new.clone(), new.clone()];
    let mut entropy = Entropy::from_seed(2);
    let (fetcher, response_count) = run_fetch(old, &relays, |_, _| entropy.generate_u64() % 100 >= 36);
    assert_eq!(fetcher.trust().manifest_id(), new.manifest_id());
    assert_eq!(response_count, relays.len() + new.encoded_manifests().len().div_ceil(CHUNK_LENGTH));
    assert_eq!(fetcher.answer_count(), relays.len());
}

#[test]
fn source_that_stalls_or_delivers_other_bytes_is_replaced() {
    let trust = create_trust(1, 2, 100);
    let cipher = Cipher::new(trust.organization());
    let transform = |port, datagram: &mut Vec<u8>| {
        let mut copy = datagram.clone();
        let response: Response = cipher.open(RESPONSE_TYPE, &mut copy).unwrap();
        let is_chunk = response.chunk.index.is_some();
        if port % 2 == 1 && response.chunk.index == Some(1) {
            *datagram = cipher.seal(
                RESPONSE_TYPE,
                &Response { chunk: ManifestChunk { bytes: vec![7; 77].into(), ..response.chunk }, ..response },
                0,
            );
        }
        port == 6 || port % 2 == 1 || !is_chunk
    };
    let (fetcher, _) = run_fetch(Trust::new(*trust.organization()), &vec![trust.clone(); 7], transform);
    assert_eq!(fetcher.trust().manifest_id(), trust.manifest_id());
}

#[test]
fn relay_of_another_organization_does_not_answer() {
    let (fetcher, response_count) = run_fetch(create_trust(1, 1, 1), &[create_trust(2, 2, 1)], |_, _| true);
    assert_eq!((fetcher.trust().manifest_version(), fetcher.answer_count(), response_count), (1, 0, 0));
}

#[test]
fn short_request_for_a_chunk_gets_no_response() {
    let trust = create_trust(1, u64::MAX, 100);
    let mut responder = ManifestResponder::new(trust.organization());
    let mut counters = Counters::default();
    for (chunk_index, length, is_answered) in
        [(Some(0), PROBE_LENGTH, false), (None, 0, false), (None, PROBE_LENGTH, true)]
    {
        let mut request = responder.cipher.seal(
            REQUEST_TYPE,
            &Request { token: [1; 8], chunk_index, offered_version: 0, node_port: 0 },
            length,
        );
        responder.handle_request(&trust, get_address(1), &mut request, &mut counters);
        assert_eq!(responder.has_responses(), is_answered);
    }
    assert_eq!(counters.get("invalid_manifest_request"), 2);
}

#[test]
fn source_that_delivers_a_chunk_now_and_then_does_not_block_the_others() {
    let trust = create_trust(1, 2, 1000);
    let cipher = Cipher::new(trust.organization());
    let mut slow_request_count = 0;
    let transform = |port, datagram: &mut Vec<u8>| {
        let mut copy = datagram.clone();
        let response: Response = cipher.open(RESPONSE_TYPE, &mut copy).unwrap();
        if port == 1 {
            // The slow source's answer to the probe arrives first.
            return slow_request_count > 0;
        }
        slow_request_count += usize::from(response.chunk.index.is_some());
        // About one chunk a second arrives, so the whole download would take a minute.
        response.chunk.index.is_none() || slow_request_count % 128 == 1
    };
    let (fetcher, _) = run_fetch(Trust::new(*trust.organization()), &[trust.clone(), trust.clone()], transform);
    assert_eq!(fetcher.trust().manifest_id(), trust.manifest_id());
}

#[test]
fn offer_names_the_port_that_a_firewall_admits() {
    let (mut fetcher, old_trust) =
        (ManifestFetcher::new(create_trust(1, 2, 1), Entropy::from_seed(0)), create_trust(1, 1, 1));
    let (mut responder, mut outbox) = (ManifestResponder::new(old_trust.organization()), crate::Outbox::default());
    fetcher.offer_manifests(7400);
    fetcher.add_source(Now::default().instant, get_address(1));
    fetcher.advance(Now::default(), &mut outbox);
    let mut request = outbox.iter().next().unwrap().datagrams().next().unwrap().to_vec();
    responder.create_response(&old_trust, get_address(50_000), &mut request).unwrap();
    assert_eq!(responder.take_newer_source(), Some([50_000, 7400].map(get_address)));
}

/// Fetches about 80 KB on links 0 and 1. `transform` may change each chunk of link 0, and returns whether it arrives.
/// Returns the bytes that arrive in each second, and how many of all those were surplus.
fn run_link_fetch(
    has_media: bool,
    mut transform: impl FnMut(&mut LinkFetcher<u8>, &mut ManifestChunk) -> bool,
) -> (Vec<usize>, usize) {
    let (mut trust, expected) = (create_trust(1, 1, 1), create_trust(1, 2, 1040));
    let (mut fetcher, mut now, counters) = (LinkFetcher::default(), Now::default(), &mut Counters::default());
    (0..2).for_each(|link| fetcher.handle_offer(now.instant, link, ManifestOffer::new(&expected), counters));
    let mut lengths_by_second = Vec::new();
    while let Some(time) = fetcher.poll_timeout() {
        now.instant = now.instant.max(time);
        let second = (now.instant.as_micros() / 1_000_000) as usize;
        assert!(second < if has_media { 25 } else { 20 }, "the download does not end");
        lengths_by_second.resize(second + 1, 0);
        if has_media {
            fetcher.handle_media(now.instant);
        }
        let (link, indexes) = fetcher.advance(now, &mut trust, counters).unwrap_or_default();
        for mut chunk in indexes.into_iter().map(|index| ManifestChunk::new(&expected, Some(index))) {
            if link != 0 || transform(&mut fetcher, &mut chunk) {
                lengths_by_second[second] += chunk.bytes.len();
                fetcher.handle_chunk(now.instant, link, chunk, counters);
            }
        }
    }
    assert_eq!(trust.manifest_id(), expected.manifest_id());
    let surplus_length = lengths_by_second.iter().sum::<usize>() - expected.encoded_manifests().len();
    (lengths_by_second, surplus_length)
}

#[test]
fn hostile_relay_does_not_prevent_the_download_from_another() {
    let strategies: [fn(&mut ManifestChunk, u16); 5] = [
        |chunk, _| chunk.bytes.clear(),
        |chunk, _| chunk.bytes.truncate(1),
        |chunk, _| chunk.bytes = vec![0; CHUNK_LENGTH].into(),
        |chunk, _| chunk.offer.chunk_count = MAX_CHUNK_COUNT,
        |chunk, response_count| chunk.offer.chunk_count += response_count,
    ];
    for alter_chunk in strategies {
        let mut response_count = 0;
        run_link_fetch(false, |_, chunk| {
            response_count += 1;
            alter_chunk(chunk, response_count);
            true
        });
        assert!(response_count > 0);
    }
}

#[test]
fn download_beside_media_takes_at_most_40_kbit_per_second() {
    let (lengths_by_second, surplus_length) = run_link_fetch(true, |_, chunk| chunk.index < Some(30));
    assert!(lengths_by_second.iter().all(|length| *length <= 40_000 / 8), "{lengths_by_second:?}");
    assert_eq!(surplus_length, 0);
}

#[test]
fn download_speeds_up_for_a_client_that_gets_no_media() {
    let (lengths_by_second, surplus_length) = run_link_fetch(false, |_, chunk| chunk.index < Some(30));
    assert!(lengths_by_second.len() <= 6, "{lengths_by_second:?}");
    assert_eq!(surplus_length, 0);
}

#[test]
fn download_continues_on_a_new_link_after_all_others_have_closed() {
    let (_, surplus_length) = run_link_fetch(true, |fetcher, chunk| {
        let is_open = chunk.index < Some(30);
        if !is_open {
            (0..2).for_each(|link| fetcher.remove_link(link));
            fetcher.handle_offer(Now::default().instant, 2, chunk.offer, &mut Counters::default());
        }
        is_open
    });
    assert_eq!(surplus_length, 0);
}
