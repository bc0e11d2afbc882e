//! Two endpoints exchange messages on all flows over a lossy link.

use blindrelay_crypto::AesGcmSivKey;
use blindrelay_proto::bundle::{FrameHeader, SealedFrame};
use blindrelay_proto::identity::derive_secret;
use blindrelay_proto::noise::{Handshake, Pattern};
use blindrelay_proto::{Bundle, Entropy, Node, Now, Track};
use blindrelay_session::message::Start;
use blindrelay_session::{Fanout, LinkRole};
use blindrelay_transport::{Endpoint, EndpointConfig, Event, Flow, LinkId};
use bytes::Bytes;

use super::advance_until_idle;
use super::mutator::Mutator;
use crate::fixture::{CHANNEL, FIXTURE, get_address, get_time};

const CLIENT_SEED: u64 = 2;
const PREFIX_LENGTH: usize = 6;
const DATA_HEADER_LENGTH: usize = 12;
/// One symbol, several symbols and several blocks.
const MESSAGES: [(Flow, usize); 4] = [(Flow::Control, 1), (Flow::Control, 3000), (Flow::Bulk, 50_000), (Flow::Bulk, 9)];

struct Peer {
    endpoint: Endpoint,
    fanout: Fanout,
    link: Option<LinkId>,
    received: Vec<(Flow, Bytes)>,
}

impl Peer {
    fn new(config: EndpointConfig, seed: u64) -> Self {
        let endpoint = Endpoint::new(config, Entropy::from_seed(seed));
        Self { endpoint, fanout: Fanout::new(CHANNEL), link: None, received: Vec::new() }
    }

    fn append_bundle(&mut self, now: Now, sequence: u64) {
        let header = FrameHeader::new(Track::Video, sequence % 4 == 1, sequence * 100);
        let frames = vec![SealedFrame { header, ciphertext: &[3; 2500] }];
        let bundle = Bundle { incarnation: 1, sequence, frames, ..Bundle::default() };
        self.fanout.append(now.instant, bundle.encode().into(), &bundle, None);
    }

    fn advance(&mut self, now: Now) -> Vec<Vec<u8>> {
        self.fanout.advance(now.instant, &mut self.endpoint);
        let outbox = advance_until_idle(&mut self.endpoint, now, |endpoint| {
            while let Some(event) = endpoint.poll_event() {
                match event {
                    Event::Connected { link } | Event::Accepted { link } if self.link.is_none() => {
                        self.link = Some(link);
                        endpoint.set_authorized(link);
                        endpoint.set_link_config(link, LinkRole::Viewer.get_config());
                        endpoint.send_datagram(link, b"datagram");
                        for (flow, length) in MESSAGES {
                            endpoint.send_message(link, flow, create_payload(length));
                        }
                        self.fanout.subscribe(now.instant, link, Start::Keyframe);
                    }
                    Event::Message { flow, payload, .. } => self.received.push((flow, payload)),
                    _ => {}
                }
            }
        });
        outbox.iter().flat_map(|transmit| transmit.datagrams()).map(<[u8]>::to_vec).collect()
    }

    fn get_received(&self, flow: Flow) -> Vec<Bytes> {
        self.received.iter().filter(|message| message.0 == flow).map(|message| message.1.clone()).collect()
    }
}

fn create_payload(length: usize) -> Bytes {
    vec![length as u8; length].into()
}

fn list_sent_messages(flow: Flow) -> Vec<Bytes> {
    MESSAGES.iter().filter(|message| message.0 == flow).map(|message| create_payload(message.1)).collect()
}

/// Runs the client (index 0) and the server. `edit_datagram` takes the sender's index and a datagram.
fn run_peers(mut edit_datagram: impl FnMut(usize, Vec<u8>) -> Vec<Vec<u8>>) -> [Peer; 2] {
    let (identity, contact) = FIXTURE.relays[0].clone();
    let server_config = EndpointConfig { identity: Some(identity), ..EndpointConfig::default() };
    let mut peers = [Peer::new(EndpointConfig::default(), CLIENT_SEED), Peer::new(server_config, 3)];
    let link = peers[0].endpoint.connect(get_time(0).instant, contact, 0);
    let mut datagram_count = 0;
    // The last steps pass the media deadline and the link's timeout.
    for elapsed_ms in (0..1200).step_by(20).chain([2500, 2520, 2540, 15_000]) {
        let now = get_time(elapsed_ms);
        if elapsed_ms < 1000 && elapsed_ms % 100 == 0 {
            peers[1].append_bundle(now, elapsed_ms / 100 + 1);
        }
        if elapsed_ms == 2500 {
            peers[0].endpoint.close(link);
        }
        // The client's address changes once, as after a NAT rebinding.
        let addresses = [get_address(if elapsed_ms < 500 { 1 } else { 2 }), contact.address];
        for sender_index in 0..2 {
            for datagram in peers[sender_index].advance(now) {
                datagram_count += 1;
                for mut edited in edit_datagram(sender_index, datagram).into_iter().filter(|_| datagram_count % 9 != 0)
                {
                    peers[1 - sender_index].endpoint.handle_datagram(now, addresses[sender_index], &mut edited);
                }
            }
        }
    }
    peers
}

fn has_received_everything(peers: &[Peer; 2]) -> bool {
    let is_complete = |flow| peers.iter().all(|peer| peer.get_received(flow) == list_sent_messages(flow));
    is_complete(Flow::Control) && is_complete(Flow::Bulk) && !peers[0].get_received(Flow::Media).is_empty()
}

/// Edits datagrams as the network can. No edit may change what a reliable flow delivers.
pub fn run_with_edited_datagrams(mutator: &Mutator) -> bool {
    let peers = run_peers(|_, datagram| mutator.edit_message(&datagram));
    for (peer, flow) in peers.iter().flat_map(|peer| [(peer, Flow::Control), (peer, Flow::Bulk)]) {
        assert!(list_sent_messages(flow).starts_with(&peer.get_received(flow)), "{flow:?} delivered other messages");
    }
    has_received_everything(&peers)
}

/// Returns the key of each direction, by repeating the client's handshake with the client's entropy.
fn recover_keys(initiation: &[u8], response: &[u8]) -> [AesGcmSivKey; 2] {
    let mut entropy = Entropy::from_seed(CLIENT_SEED);
    // An endpoint's first random value is its first link serial.
    entropy.generate_u64();
    let version_and_connection_id = &initiation[PREFIX_LENGTH..][..6];
    let pattern = Pattern::NkInitiator { responder: &FIXTURE.relays[0].1.key, psk: None };
    let mut handshake =
        Handshake::new(pattern, &[b"blindrelay link", version_and_connection_id].concat(), &mut entropy);
    // The feature bits, and an empty request.
    handshake.write_message(&blindrelay_proto::codec::encode(&(EndpointConfig::default().features, 0u8))).unwrap();
    handshake.read_message(&response[PREFIX_LENGTH..]).expect("recover_keys repeats the client's handshake");
    let secrets = handshake.split();
    [secrets.sending, secrets.receiving]
        .map(|secret| AesGcmSivKey::new(&*derive_secret::<16>(&*secret, "blindrelay link key")))
}

/// Edits the timestamp, counter and plaintext of data packets and encrypts them again, as a hostile peer can.
pub fn run_with_edited_plaintext(mutator: &Mutator) -> bool {
    let (mut initiation, mut keys) = (Vec::new(), None);
    let peers = run_peers(|sender_index, mut datagram| {
        match datagram[0] {
            1 => initiation.clone_from(&datagram),
            2 => drop(keys.get_or_insert_with(|| recover_keys(&initiation, &datagram))),
            _ => {}
        }
        let Some(keys) = keys.as_ref().filter(|_| datagram[0] == 4) else { return vec![datagram] };
        let key = &keys[sender_index];
        let (header, ciphertext) = datagram.split_at_mut(DATA_HEADER_LENGTH);
        let (prefix, suffix) = header.split_last_chunk::<6>().unwrap();
        let to_nonce = |suffix: &[u8; 6]| [prefix, suffix].concat().try_into().unwrap();
        let plaintext = key.open_in_place(to_nonce(suffix), &[], ciphertext).unwrap();
        let seal_packet = |edited: Vec<u8>| {
            let (suffix, plaintext) = edited.split_first_chunk()?;
            let (header, mut body) = ([prefix, suffix].concat(), plaintext.to_vec());
            let tag = key.seal_in_place(to_nonce(suffix), &[], &mut body);
            body.extend(tag);
            Some([header, body].concat())
        };
        mutator.edit_message(&[&suffix[..], plaintext].concat()).into_iter().filter_map(seal_packet).collect()
    });
    has_received_everything(&peers)
}
