//! The relays that a viewer may use in random order, with its own zone first.

use blindrelay_proto::{Bootstrap, BootstrapRelay, Entropy, Reachable, split_covering_sample};
use blindrelay_session::{Candidate, ZoneId};

use crate::relay_connection::RelayConnection;

/// The first candidates of the own zone, and of the other zones, include this many for each address family and for gateways.
const SAMPLE_COUNT: usize = 24;

/// Takes the candidates of `connection` from its manifest and enrolled relays, or from `bootstrap` without one.
pub fn select_candidates(
    connection: &mut RelayConnection,
    bootstrap: &Bootstrap,
    zone: Option<&str>,
    needs_gateway: bool,
    entropy: &mut Entropy,
) {
    let mut relays: Vec<BootstrapRelay> = match connection.trust.manifest() {
        Some(_) => (connection
            .trust
            .iterate_viewer_relays()
            .filter(|relay| !needs_gateway || relay.list_gateways().next().is_some()))
        .map(Into::into)
        .collect(),
        None => bootstrap.relays.clone(),
    };
    entropy.shuffle(&mut relays);
    let [steering] = entropy.generate_array();
    let list_candidates = |relay: &BootstrapRelay| {
        let zone = Some(ZoneId::new(&relay.zone));
        Vec::from_iter(relay.list_contacts().map(|contact| Candidate { contact, steering, zone }))
    };
    let [local, remote] = [true, false].map(|is_local| {
        let group = relays.iter().filter(|relay| zone.is_none_or(|zone| zone == relay.zone) == is_local);
        split_covering_sample(group, SAMPLE_COUNT, SAMPLE_COUNT)
    });
    let [local, remote] = [local, remote]
        .map(|(sample, others)| Vec::from_iter(sample.into_iter().chain(others).flat_map(list_candidates)));
    let local_count = local.len();
    connection.selector.set_candidates(local.into_iter().chain(remote));
    connection.selector.set_local_count(local_count);
}
