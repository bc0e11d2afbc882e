//! The exchange of manifests without a link.

use blindrelay_proto::manifest_fetch::{ManifestFetcher, ManifestResponder};
use blindrelay_proto::{Counters, Entropy, Node, Now, Outbox, Trust, UnixTime};

use crate::fixture::FIXTURE;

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
