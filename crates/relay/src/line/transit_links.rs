//! Opens the links on which a relay asks other relays for a line's reporter.

use blindrelay_proto::{RelayEntry, StreamId};
use blindrelay_session::message::{Admission, get_home_steering};
use blindrelay_session::{Candidate, LinkRole, MessageEndpoint, RelaySelector, SelectorRole};
use blindrelay_transport::LinkId;

use crate::{Context, RelayConfig};

/// The reporter is at the best two relays that it reaches, so this many find it unless it misses the best four.
pub const LINK_COUNT: usize = 4;
const CANDIDATE_COUNT: usize = 16;

pub fn rank_other_relays<'a>(config: &'a RelayConfig, stream: &StreamId) -> Vec<&'a RelayEntry> {
    let mut relays = config.trust.manifest().map(|manifest| manifest.rank_relays(stream)).unwrap_or_default();
    relays.retain(|relay| relay.signing_key != config.identity.public().signing);
    relays
}

/// Returns a selector that keeps `link_count` links to the first of `relays` that answer.
pub fn create_selector(stream: &StreamId, link_count: usize, relays: &[&RelayEntry]) -> RelaySelector {
    let steering = get_home_steering(stream);
    let candidates = relays.iter().take(CANDIDATE_COUNT).flat_map(|relay| Candidate::from_relay(relay, steering));
    let mut selector = RelaySelector::new(SelectorRole::CallParty, candidates);
    selector.set_link_count(link_count);
    selector
}

pub fn send_transit_hello(context: &mut Context<'_>, link: LinkId, stream: StreamId) {
    let identity = &context.config.identity;
    let admission = Admission::Transit(identity.public().signing);
    context.endpoint.set_link_config(link, LinkRole::Call.get_config());
    context.endpoint.send_hello(link, stream, &context.config.trust, admission, identity);
}
