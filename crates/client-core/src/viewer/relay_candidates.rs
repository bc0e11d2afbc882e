//! The relays that a viewer may use: a random sample, with its own zone first.

use blindrelay_proto::{Bootstrap, Contact, Entropy, Reachable};
use blindrelay_session::{Candidate, ZoneId};

use crate::relay_connection::RelayConnection;

/// The most relays of the own zone, and the most of all other zones. The remainder replace those that are full.
const MAX_CANDIDATE_COUNT: usize = 24;

/// Takes the candidates of `connection` from its manifest, or from `bootstrap` without one. Relays in use stay.
pub fn select_candidates(
    connection: &mut RelayConnection,
    bootstrap: &Bootstrap,
    zone: Option<&str>,
    needs_gateway: bool,
    entropy: &mut Entropy,
) {
    let mut relays: Vec<(&str, Vec<Contact>)> = match connection.trust.manifest() {
        Some(manifest) => {
            (manifest.relays.iter().filter(|relay| !needs_gateway || relay.list_gateways().next().is_some()))
                .map(|relay| (&*relay.zone, relay.list_contacts().collect()))
                .collect()
        }
        None => bootstrap.relays.iter().map(|relay| (&*relay.zone, relay.list_contacts().collect())).collect(),
    };
    entropy.shuffle(&mut relays);
    let selector = &connection.selector;
    let used_contacts: Vec<_> = selector.active_links().filter_map(|link| selector.get_contact(link)).collect();
    relays.sort_by_key(|(_, contacts)| !contacts.iter().any(|contact| used_contacts.contains(contact)));
    let [steering] = entropy.generate_array();
    let mut groups = [true, false].map(|is_local| -> Vec<Vec<Candidate>> {
        (relays.iter().filter(|(relay_zone, _)| zone.is_none_or(|zone| zone == *relay_zone) == is_local))
            .map(|(relay_zone, contacts)| {
                let zone = Some(ZoneId::new(relay_zone));
                contacts.iter().map(|contact| Candidate { contact: *contact, steering, zone }).collect()
            })
            .collect()
    });
    let mut reserves = groups.each_mut().map(|group| group.split_off(group.len().min(MAX_CANDIDATE_COUNT)));
    let local_count = groups[0].iter().map(Vec::len).sum();
    // Without a relay in the own zone, all count as local.
    if local_count == 0 {
        reserves.reverse();
    }
    connection.selector.set_candidates(groups.into_iter().flatten().flatten());
    connection.selector.set_local_count(local_count);
    connection.selector.set_reserves(reserves);
}
