//! Chooses the few relays of a ranking that a client may try.

use blindrelay_proto::{BootstrapRelay, Reachable};

use crate::tunnel::Carrier;

/// Publishers and call parties keep links to the two best relays that they reach, so failover needs no handshake.
pub const RANKED_LINK_COUNT: usize = 2;

/// Returns the relays of `ranking` for which `is_required` holds, and others up to `max_count` in all, in rank order.
///
/// The two best come first. Before rank decides again, the subset gets two relays for a client that has only IPv4, only
/// IPv6 or only TCP, and two for an outage of the best relay's zone.
pub fn select_relay_subset(
    ranking: &[BootstrapRelay],
    max_count: usize,
    is_required: impl Fn(&BootstrapRelay) -> bool,
) -> Vec<BootstrapRelay> {
    type Predicate<'a> = &'a dyn Fn(&BootstrapRelay) -> bool;
    let mut indexes = Vec::from_iter((0..ranking.len()).filter(|index| is_required(&ranking[*index])));
    let add_index = |indexes: &mut Vec<usize>, index| {
        if indexes.len() < max_count && !indexes.contains(&index) {
            indexes.push(index);
        }
    };
    (0..ranking.len().min(RANKED_LINK_COUNT)).for_each(|index| add_index(&mut indexes, index));
    let capabilities: [Predicate<'_>; 4] = [
        &|relay| relay.list_contacts().any(|contact| contact.address.is_ipv4()),
        &|relay| relay.list_gateways().any(|gateway| Carrier::of_gateway(gateway) == Some(Carrier::WebSocket)),
        &|relay| relay.list_contacts().any(|contact| contact.address.is_ipv6()),
        &|relay| relay.zone != ranking[0].zone,
    ];
    for min_count in 1..=RANKED_LINK_COUNT {
        for has_capability in capabilities {
            let is_capable = |index: &usize| has_capability(&ranking[*index]);
            if indexes.iter().copied().filter(is_capable).count() < min_count
                && let Some(index) = (0..ranking.len()).filter(is_capable).find(|index| !indexes.contains(index))
            {
                add_index(&mut indexes, index);
            }
        }
    }
    (0..ranking.len()).for_each(|index| add_index(&mut indexes, index));
    indexes.sort_unstable();
    indexes.into_iter().map(|index| ranking[index].clone()).collect()
}

#[cfg(test)]
pub mod tests {
    use std::net::Ipv6Addr;

    use blindrelay_proto::{Contact, ExchangeKey, Gateway, NodeEndpoint};

    use super::*;

    pub fn create_relay(index: u8) -> BootstrapRelay {
        let contact = Contact { address: ([192, 0, 2, index], 1).into(), key: ExchangeKey([index; 32]) };
        BootstrapRelay { contact, alternatives: Vec::new(), zone: String::new() }
    }

    pub fn list_indexes(relays: &[BootstrapRelay]) -> Vec<u8> {
        relays.iter().map(|relay| relay.contact.key.0[0]).collect()
    }

    #[test]
    fn subset_covers_gateways_address_families_and_a_second_zone() {
        let mut ranking = Vec::from_iter((0..30).map(create_relay));
        assert_eq!(list_indexes(&select_relay_subset(&ranking, 6, |_| false)), [0, 1, 2, 3, 4, 5]);
        let gateway = Gateway { url: "wss://192.0.2.1/".to_owned(), certificate_hash: None };
        ranking[20..].iter_mut().for_each(|relay| relay.alternatives.push(NodeEndpoint::Gateway(gateway.clone())));
        assert_eq!(list_indexes(&select_relay_subset(&ranking, 6, |_| false)), [0, 1, 2, 3, 20, 21]);
        ranking[18].contact.address.set_ip(Ipv6Addr::LOCALHOST.into());
        ranking[19].zone = "other".to_owned();
        assert_eq!(list_indexes(&select_relay_subset(&ranking, 5, |_| false)), [0, 1, 18, 19, 20]);
    }
}
