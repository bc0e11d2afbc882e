//! The choice of a relay's parents in a stream's tree.
//!
//! Every parent ranks above its child in the stream's rendezvous order, so there are no loops even when manifests
//! differ. A stream enters a zone once, at the zone's best-ranked relay.

use std::collections::BTreeSet;

use blindrelay_proto::id::hash_parts;
use blindrelay_proto::{ExchangeKey, Manifest, RelayEntry, StreamId, Trust};

const FAN_OUT: usize = 32;
/// The number of fallback parents from the relay's own zone, and again from all zones.
const FALLBACK_COUNT: usize = 4;
/// The publisher attaches to the best relays that it reaches, which may be this far down after many failures.
const MAX_PARENT_COUNT: usize = 16;

/// Returns how many other zones one relay feeds. If the root cannot feed all, two levels share them evenly, because
/// each copy carries every key update of a large audience across the relay's uplink.
fn get_zone_fan_out(manifest: &Manifest) -> usize {
    let zones: BTreeSet<_> = manifest.relays.iter().map(|relay| &relay.zone).collect();
    if zones.len() <= FAN_OUT + 1 { FAN_OUT } else { FAN_OUT.min(zones.len().isqrt() + 1) }
}

/// Returns the parents of the listed or enrolled relay with `own_key`, best first. All of them are in the manifest.
///
/// Enrolled relays are leaves, and spread evenly over the relays of their zone.
pub fn select_parents<'a>(trust: &'a Trust, stream: &StreamId, own_key: &ExchangeKey) -> Vec<&'a RelayEntry> {
    let Some(manifest) = trust.manifest() else { return Vec::new() };
    let Some(own) = trust.enrolled_relays().iter().find(|relay| relay.contact.key == *own_key) else {
        return list_parents(manifest, stream, own_key);
    };
    let mut relays = Vec::from_iter(&manifest.relays);
    relays.sort_by_cached_key(|relay| hash_parts("blindrelay leaf", &[&stream.0, &own_key.0, &relay.contact.key.0]));
    let local_relays = Vec::from_iter(relays.extract_if(.., |relay| relay.zone == own.zone).take(FALLBACK_COUNT));
    local_relays.into_iter().chain(relays).take(MAX_PARENT_COUNT).collect()
}

/// Returns the parents of the relay with `own_key`, best first. The root has none.
pub fn list_parents<'a>(manifest: &'a Manifest, stream: &StreamId, own_key: &ExchangeKey) -> Vec<&'a RelayEntry> {
    let ranking = manifest.rank_relays(stream);
    let own_rank = ranking.iter().position(|relay| relay.contact.key == *own_key).unwrap_or(ranking.len());
    let above = &ranking[..own_rank];
    let own_zone = ranking.get(own_rank).map(|relay| &relay.zone);
    let zone_above: Vec<_> = above.iter().filter(|relay| Some(&relay.zone) == own_zone).collect();
    let first_choice = match zone_above.len() {
        // The best relays of all zones form the top of the tree.
        0 => {
            let is_zone_leader =
                |(rank, relay): &(usize, &&RelayEntry)| above[..*rank].iter().all(|other| other.zone != relay.zone);
            let leaders: Vec<_> = above.iter().enumerate().filter(is_zone_leader).map(|(_, relay)| relay).collect();
            leaders.get(leaders.len().saturating_sub(1) / get_zone_fan_out(manifest)).copied()
        }
        zone_rank => Some(zone_above[(zone_rank - 1) / FAN_OUT]),
    };
    let mut parents = Vec::new();
    for relay in first_choice
        .into_iter()
        .chain(zone_above.iter().copied().take(FALLBACK_COUNT))
        .chain(above.iter().take(MAX_PARENT_COUNT))
    {
        if !parents.contains(relay) {
            parents.push(*relay);
        }
    }
    parents
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use blindrelay_proto::{Contact, UnixTime, VerifyingKey};

    use super::*;

    /// Returns the manifest, and each relay's first choice of parent.
    fn build_tree(relay_count: u16, zone_count: u16) -> (Manifest, BTreeMap<Contact, Contact>) {
        let create_relay = |index: u16| RelayEntry {
            contact: Contact {
                address: ([127, 0, 0, 1], index).into(),
                key: ExchangeKey(hash_parts("key", &[&index.to_be_bytes()])),
            },
            alternatives: Vec::new(),
            signing_key: VerifyingKey([0; 32]),
            zone: (index % zone_count).to_string(),
        };
        let relays = (0..relay_count).map(create_relay).collect();
        let manifest = Manifest { version: 1, expiry: UnixTime(0), relays, ..Manifest::default() };
        let find_edge = |relay: &RelayEntry| {
            Some((relay.contact, list_parents(&manifest, &StreamId([1; 16]), &relay.contact.key).first()?.contact))
        };
        let edges = manifest.relays.iter().filter_map(find_edge).collect();
        (manifest, edges)
    }

    #[test]
    fn thousand_relays_form_one_tree_of_depth_two() {
        let (_, edges) = build_tree(1000, 1);
        assert_eq!(edges.len(), 999);
        for relay in edges.keys() {
            assert!(std::iter::successors(edges.get(relay), |parent| edges.get(parent)).take(3).count() <= 2);
            assert!(edges.values().filter(|parent| *parent == relay).count() <= FAN_OUT);
        }
    }

    #[test]
    fn many_zones_share_two_levels_evenly() {
        let (_, edges) = build_tree(80, 80);
        for (relay, parent) in &edges {
            assert!(std::iter::successors(edges.get(relay), |parent| edges.get(parent)).take(3).count() <= 2);
            assert!(edges.values().filter(|other| *other == parent).count() <= 9);
        }
    }

    #[test]
    fn stream_enters_each_zone_once() {
        let (manifest, edges) = build_tree(200, 8);
        let get_zone = |contact: &Contact| &manifest.relays[usize::from(contact.address.port())].zone;
        assert_eq!(edges.iter().filter(|(child, parent)| get_zone(child) != get_zone(parent)).count(), 7);
    }
}
