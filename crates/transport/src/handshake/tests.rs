use std::net::SocketAddr;

use blindrelay_proto::{Contact, Entropy, Identity, Instant, Outbox};

use super::*;
use crate::DropReason;
use crate::packet::PREFIX_LENGTH;

const SOURCE: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

fn start_handshake(request: &[u8]) -> (Initiator, Responder, Vec<u8>) {
    start_handshake_with_features(request, Features::SUPPORTED, Features::SUPPORTED)
}

fn start_handshake_with_features(
    request: &[u8],
    initiator_features: Features,
    responder_features: Features,
) -> (Initiator, Responder, Vec<u8>) {
    let mut entropy = Entropy::from_seed(1);
    let identity = Identity::generate(&mut entropy);
    let contact = Contact { address: SOURCE, key: identity.public().exchange };
    let mut initiator =
        Initiator::new(Instant::ZERO, contact, 0, ConnectionId::default(), initiator_features, request, &mut entropy);
    let mut outbox = Outbox::default();
    initiator.advance(Instant::ZERO, 1, false, &mut outbox);
    let initiation = outbox.iter().flat_map(|transmit| transmit.datagrams()).next().unwrap().to_vec();
    (initiator, Responder::new(identity, responder_features, &mut entropy), initiation)
}

fn respond(responder: &mut Responder, initiation: &[u8], answer: &[u8]) -> Result<Vec<u8>, DropReason> {
    let (body, local_id) = (&initiation[PREFIX_LENGTH..], Some(ConnectionId::default()));
    let mut answer_request = |request: &[u8]| [request, answer].concat();
    match responder.handle_initiation(Instant::ZERO, SOURCE, body)? {
        Verdict::Reply(reply) | Verdict::RefuseVersion(reply) | Verdict::RefuseViewer(reply) => Ok(reply),
        Verdict::Queued => {
            Ok(responder.accept_initiation(Instant::ZERO, local_id, &mut answer_request, &mut Entropy::from_seed(2))?.1)
        }
    }
}

#[test]
fn repeat_on_an_overloaded_path_has_two_copies_unless_many_handshakes_share_it() {
    for (connecting_count, expected_count) in [(1, 2), (2, 2), (3, 1), (12, 1)] {
        let (mut initiator, ..) = start_handshake(b"");
        let mut outbox = Outbox::default();
        initiator.advance(initiator.poll_timeout(), connecting_count, true, &mut outbox);
        assert_eq!(outbox.iter().flat_map(|transmit| transmit.datagrams()).count(), expected_count);
    }
}

#[test]
fn response_carries_the_answer_and_at_most_triples_the_initiation() {
    let requests = [(&b"stream"[..], MAX_ANSWER_LENGTH), (&[7; 20], MAX_EXTENDED_ANSWER_LENGTH)];
    for ((request, max_length), answer_length) in requests.into_iter().flat_map(|it| (0..1000).map(move |i| (it, i))) {
        let (mut initiator, mut responder, initiation) = start_handshake(request);
        let response = respond(&mut responder, &initiation, &vec![9; answer_length]).unwrap();
        assert!(response.len() <= (initiation.len() * 3).min(BASE_DATAGRAM_LENGTH), "answer_length = {answer_length}");
        let (_, answer) = initiator.handle_response(Instant::ZERO, &response[PREFIX_LENGTH..]).unwrap();
        let expected = [request, &vec![9; answer_length]].concat();
        assert!(answer == expected || (answer.is_empty() && expected.len() > max_length));
    }
}

#[test]
fn responder_of_release_0_4_0_reads_a_request_without_its_extension() {
    let payload = encode_initiation_payload(Features::SUPPORTED, &[7; 20]);
    assert_eq!(codec::decode_prefix::<InitiationPayload<'_>>(&payload).unwrap().0.request, [7; 16]);
}

#[test]
fn other_version_is_refused_with_the_supported_ones_and_version_1_is_counted() {
    let (_, mut responder, mut initiation) = start_handshake(&[]);
    initiation[PREFIX_LENGTH] = PROTOCOL_VERSION + 1;
    let refusal = respond(&mut responder, &initiation, &[]).unwrap();
    assert_eq!(decode_version_refusal(&refusal[PREFIX_LENGTH..]), Ok(PROTOCOL_VERSION..=PROTOCOL_VERSION));
    initiation[PREFIX_LENGTH] = 3;
    let refusal = respond(&mut responder, &initiation, &[]).unwrap();
    assert_eq!(decode_version_refusal(&refusal[PREFIX_LENGTH..]), Ok(4..=4));
    initiation[PREFIX_LENGTH] = 1;
    assert_eq!(respond(&mut responder, &initiation, &[]), Err(DropReason::Version1Handshake));
}

#[test]
fn repeated_initiation_waits_once_and_can_be_queued_again_after_its_timeout() {
    let (_, mut responder, initiation) = start_handshake(&[]);
    for _ in 0..3 {
        let verdict = responder.handle_initiation(Instant::ZERO, SOURCE, &initiation[PREFIX_LENGTH..]);
        assert!(matches!(verdict, Ok(Verdict::Queued)));
    }
    assert_eq!(responder.expire_initiations(Instant::from_micros(3_000_000)), 1);
    assert!(!responder.has_initiation());
    assert!(respond(&mut responder, &initiation, &[]).is_ok());
}

#[test]
fn response_after_the_timeout_creates_no_link() {
    let (mut initiator, mut responder, initiation) = start_handshake(b"");
    let response = respond(&mut responder, &initiation, b"").unwrap();
    let result = initiator.handle_response(Instant::from_micros(5_000_000), &response[PREFIX_LENGTH..]);
    assert_eq!(result.err(), Some(DropReason::HandshakeExpired));
}

#[test]
fn crowd_of_viewers_neither_excludes_a_server_nor_wastes_the_few_handshakes() {
    let (_, mut responder, _) = start_handshake(&[]);
    let mut entropy = Entropy::from_seed(2);
    let mut serial = 0u32;
    let mut send_initiation = |responder: &mut Responder, now, is_viewer| {
        serial += 1;
        let mut noise_message = [0; 32];
        noise_message[..4].copy_from_slice(&serial.to_be_bytes());
        let (version, initiator_id, cookie) = (PROTOCOL_VERSION, ConnectionId::default(), Cookie::default());
        let initiation = Initiation {
            version,
            initiator_id,
            cookie,
            is_viewer,
            is_remote: false,
            resumption: None,
            noise_message: &noise_message,
        };
        responder.handle_initiation(now, SOURCE, &blindrelay_proto::codec::encode(&initiation))
    };
    // The viewers arrive at 1,000 a second, and the responder has time for 50 handshakes.
    for now in (0..10_000).map(|millisecond| Instant::from_micros(millisecond * 1000)) {
        responder.expire_initiations(now);
        let _ = send_initiation(&mut responder, now, true);
        if !now.as_micros().is_multiple_of(20_000) {
            continue;
        }
        let has_server = now.as_micros().is_multiple_of(1_000_000);
        if has_server {
            assert!(matches!(send_initiation(&mut responder, now, false), Ok(Verdict::Queued)), "at {now:?}");
        }
        // Without room for a link, the result shows that the handshake was reached in time.
        let viewer_count = responder.get_waiting_viewer_count();
        let result = responder.accept_initiation(now, None, &mut |_| Vec::new(), &mut entropy);
        assert_eq!(result.err(), Some(DropReason::LinkLimitReached), "at {now:?}");
        assert_eq!(responder.get_waiting_viewer_count(), viewer_count - usize::from(!has_server), "at {now:?}");
    }
}

#[test]
fn delayed_response_has_a_copy_for_each_unanswered_initiation_of_full_length() {
    for (repeat_count, removed_length, delay_ms, expected_count) in
        [(2, 0, 1000, 3), (9, 0, 1000, TOTAL_COPY_COUNT), (0, 0, 1000, 1), (9, 1, 1000, 1), (9, 0, 10, 1)]
    {
        let (_, mut responder, initiation) = start_handshake(b"stream");
        let body = &initiation[PREFIX_LENGTH..];
        for body in [body].into_iter().chain(std::iter::repeat_n(&body[..body.len() - removed_length], repeat_count)) {
            assert!(matches!(responder.handle_initiation(Instant::ZERO, SOURCE, body), Ok(Verdict::Queued)));
        }
        let (now, local_id) = (Instant::from_micros(delay_ms * 1000), Some(ConnectionId::default()));
        let (.., copy_count) =
            responder.accept_initiation(now, local_id, &mut |_| Vec::new(), &mut Entropy::from_seed(2)).unwrap();
        assert_eq!(copy_count, expected_count, "repeat_count = {repeat_count}, delay_ms = {delay_ms}");
    }
}

#[test]
fn both_ends_agree_on_the_common_features_whichever_is_newer() {
    let (older, current, newer) = (Features::AES_GCM_SIV, Features::SUPPORTED, Features(u32::MAX));
    for (initiator_features, responder_features, expected) in
        [(newer, current, current), (current, newer, current), (older, current, older), (current, older, older)]
    {
        let (mut initiator, mut responder, initiation) =
            start_handshake_with_features(b"", initiator_features, responder_features);
        responder.handle_initiation(Instant::ZERO, SOURCE, &initiation[PREFIX_LENGTH..]).unwrap();
        let (local_id, mut entropy) = (Some(ConnectionId::default()), Entropy::from_seed(2));
        let (_, response, accepted_link, _) =
            responder.accept_initiation(Instant::ZERO, local_id, &mut |_| Vec::new(), &mut entropy).unwrap();
        let (link, _) = initiator.handle_response(Instant::ZERO, &response[PREFIX_LENGTH..]).unwrap();
        assert_eq!([link.features, accepted_link.features], [expected; 2]);
    }
}

#[test]
fn initiation_without_a_common_cipher_creates_no_link() {
    let (_, mut responder, initiation) = start_handshake_with_features(b"", Features(0b10), Features::SUPPORTED);
    assert_eq!(respond(&mut responder, &initiation, b""), Err(DropReason::NoCommonCipher));
}
