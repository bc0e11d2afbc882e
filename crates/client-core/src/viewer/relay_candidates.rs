//! The relays that a viewer may use: a random sample, with its own zone first.

use blindrelay_proto::{Bootstrap, BootstrapRelay, Entropy, Reachable, split_covering_sample};
use blindrelay_session::{Candidate, ZoneId};

use crate::relay_connection::RelayConnection;

/// The most relays of the own zone, and the most of all other zones, for each address family and for gateways. The
/// remainder replace those that are full.
const MAX_CANDIDATE_COUNT: usize = 24;

/// Takes the candidates of `connection` from its manifest, or from `bootstrap` without one. Relays in use stay.
pub fn select_candidates(
    connection: &mut RelayConnection,
    bootstrap: &Bootstrap,
    zone: Option<&str>,
    needs_gateway: bool,
    entropy: &mut Entropy,
) {
    let mut relays: Vec<BootstrapRelay> = match connection.trust.manifest() {
        Some(manifest) => {
            (manifest.relays.iter().filter(|relay| !needs_gateway || relay.list_gateways().next().is_some()))
                .map(Into::into)
                .collect()
        }
        None => bootstrap.relays.clone(),
    };
    entropy.shuffle(&mut relays);
    let selector = &connection.selector;
    let used_contacts: Vec<_> = selector.active_links().filter_map(|link| selector.get_contact(link)).collect();
    relays.sort_by_key(|relay| !relay.list_contacts().any(|contact| used_contacts.contains(&contact)));
    let [steering] = entropy.generate_array();
    let list_candidates = |relay: &BootstrapRelay| {
        let zone = Some(ZoneId::new(&relay.zone));
        Vec::from_iter(relay.list_contacts().map(|contact| Candidate { contact, steering, zone }))
    };
    let [local, remote] = [true, false].map(|is_local| {
        let group = relays.iter().filter(|relay| zone.is_none_or(|zone| zone == relay.zone) == is_local);
        split_covering_sample(group, MAX_CANDIDATE_COUNT, MAX_CANDIDATE_COUNT)
    });
    let irreplaceable_relays = [&local, &remote].into_iter().flat_map(|(sample, reserves)| {
        let is_missing: [bool; 4] =
            std::array::from_fn(|index| reserves.iter().any(|relay| !relay.get_capabilities()[index]));
        sample
            .iter()
            .filter(move |relay| std::iter::zip(relay.get_capabilities(), is_missing).any(|pair| pair == (true, true)))
    });
    connection.selector.set_permanent_contacts(irreplaceable_relays.flat_map(|relay| relay.list_contacts()).collect());
    let [groups, mut reserves] = [[local.0, remote.0], [local.1, remote.1]]
        .map(|groups| groups.map(|group| Vec::from_iter(group.into_iter().map(list_candidates))));
    let local_count = groups[0].iter().map(Vec::len).sum();
    // Without a relay in the own zone, all count as local.
    if local_count == 0 {
        reserves.reverse();
    }
    connection.selector.set_candidates(groups.into_iter().flatten().flatten());
    connection.selector.set_local_count(local_count);
    connection.selector.set_reserves(reserves);
}
