//! The exchange of manifests without a link.

use blindrelay_crypto::{AesGcmKey, NONCE_LENGTH};
use blindrelay_proto::identity::derive_secret;
use blindrelay_proto::manifest_fetch::{ManifestFetcher, ManifestResponder};
use blindrelay_proto::{Counters, Entropy, Node, Now, Outbox, Trust, UnixTime};

use crate::conversations::mutator::Mutator;
use crate::fixture::{FIXTURE, get_time};

/// Tries `input` as a request to a relay, and as the manifests that a relay has delivered.
pub fn handle_fetch_input(input: &[u8]) -> bool {
    let mut responder = ManifestResponder::new(FIXTURE.trust.organization());
    let mut outbox = Outbox::default();
    responder.handle_request(
        &FIXTURE.trust,
        FIXTURE.relays[0].1.address,
        &mut input.to_vec(),
        &mut Counters::default(),
    );
    responder.flush_responses(&mut outbox);
    assert!(outbox.iter().all(|response| response.contents.len() <= input.len()));

    let mut trust = Trust::new(*FIXTURE.trust.organization());
    let is_adopted = trust.update_from_encoded(input, UnixTime(0)) == Ok(true);
    assert_eq!(trust.manifest_id() == FIXTURE.trust.manifest_id(), is_adopted);
    is_adopted || !outbox.is_empty()
}

pub fn create_fetch_inputs() -> Vec<Vec<u8>> {
    let mut fetcher = ManifestFetcher::new(Trust::new(*FIXTURE.trust.organization()), Entropy::from_seed(1));
    let mut outbox = Outbox::default();
    fetcher.add_source(Now::default().instant, FIXTURE.relays[0].1.address);
    fetcher.advance(Now::default(), &mut outbox);
    let requests = outbox.iter().map(|request| request.contents.to_vec());
    requests.chain([FIXTURE.trust.encoded_manifests().to_vec()]).collect()
}

/// Edits the plaintext of `datagram` and encrypts it again, as anyone who knows the organization's public key can.
fn edit_plaintext(mutator: &Mutator, mut datagram: Vec<u8>) -> Vec<Vec<u8>> {
    let key = AesGcmKey::new(&*derive_secret::<32>(&FIXTURE.trust.organization().0, "blindrelay manifest fetch"));
    let (header, body) = datagram.split_at_mut(2 + NONCE_LENGTH);
    let nonce = *header.last_chunk().unwrap();
    let plaintext = key.open_in_place(nonce, &header[..1], body).unwrap();
    let seal_datagram = |mut edited: Vec<u8>| {
        let tag = key.seal_in_place(nonce, &header[..1], &mut edited);
        [header, &edited[..], &tag].concat()
    };
    mutator.edit_message(plaintext).into_iter().map(seal_datagram).collect()
}

/// A fetcher downloads the manifests from two relays.
pub fn run_download(mutator: &Mutator) -> bool {
    let organization = FIXTURE.trust.organization();
    let mut fetcher = ManifestFetcher::new(Trust::new(*organization), Entropy::from_seed(1));
    let mut responder = ManifestResponder::new(organization);
    FIXTURE.relays.iter().for_each(|(_, contact)| fetcher.add_source(get_time(0).instant, contact.address));
    for now in (0..40).map(|step| get_time(step * 130)) {
        let mut requests = Outbox::default();
        fetcher.advance(now, &mut requests);
        assert!(fetcher.poll_timeout().is_none_or(|timeout| timeout > now.instant), "the fetcher stays due");
        for transmit in requests.iter() {
            for mut request in transmit.datagrams().flat_map(|datagram| edit_plaintext(mutator, datagram.to_vec())) {
                let mut responses = Outbox::default();
                responder.handle_request(&FIXTURE.trust, transmit.destination, &mut request, &mut Counters::default());
                responder.flush_responses(&mut responses);
                let Some(response) = responses.iter().next() else { continue };
                assert!(response.contents.len() <= request.len());
                for mut edited in edit_plaintext(mutator, response.contents.to_vec()) {
                    fetcher.handle_datagram(now, transmit.destination, &mut edited);
                }
            }
        }
    }
    let has_manifest = fetcher.trust().manifest().is_some();
    assert!(!has_manifest || fetcher.trust().manifest_id() == FIXTURE.trust.manifest_id());
    has_manifest
}
