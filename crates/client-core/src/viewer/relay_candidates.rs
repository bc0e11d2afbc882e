//! The relays that a viewer may use: a random sample, with its own zone first.

use blindrelay_proto::{Bootstrap, Contact, Entropy, Reachable};
use blindrelay_session::Candidate;

use crate::relay_connection::RelayConnection;

/// The most relays of the own zone, and the most of all other zones.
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
    let list_contacts = |is_local: bool| -> Vec<Contact> {
        (relays.iter().filter(|(relay_zone, _)| zone.is_none_or(|zone| zone == *relay_zone) == is_local))
            .take(MAX_CANDIDATE_COUNT)
            .flat_map(|(_, contacts)| contacts.iter().copied())
            .collect()
    };
    let local_contacts = list_contacts(true);
    let remote_contacts = list_contacts(false);
    let local_count = local_contacts.len();
    let [steering] = entropy.generate_array();
    let candidates = local_contacts.into_iter().chain(remote_contacts).map(|contact| Candidate { contact, steering });
    connection.selector.set_candidates(candidates);
    connection.selector.set_local_count(local_count);
}
