//! Limits how many relays learn a call party's address.
//!
//! A party cannot tell a failed relay from an outage of its own downlink, so a relay counts from the first datagram that
//! is sent to it, whether or not it answers. It stops counting when the manifest no longer lists it.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use blindrelay_proto::{
    Bootstrap, BootstrapRelay, ExchangeKey, Gateway, HostName, ManifestId, Reachable, StreamId, Trust,
};

use crate::relay_subset::{RANKED_LINK_COUNT, select_relay_subset};

/// An address family is unusable if the party has no route to this many of its addresses.
const FAMILY_SAMPLE_COUNT: usize = 16;

/// The relays that a call party has contacted, and those that it may contact, by links and manifest fetches together.
#[derive(Clone, Debug)]
pub struct RelayBudget {
    max_count: usize,
    /// The relays that the party may contact, in rank order.
    permitted: Vec<BootstrapRelay>,
    /// The known relays that are not permitted.
    excluded_count: usize,
    has_refused_address: bool,
    names: Vec<HostName>,
    resolves_names: bool,
    requires_gateways: bool,
    /// Whether the party can send over IPv4 and over IPv6.
    usable_families: [bool; 2],
    /// The best-ranked IPv4 and IPv6 addresses.
    family_samples: [Vec<SocketAddr>; 2],
    manifest_id: ManifestId,
    contacted_keys: Vec<ExchangeKey>,
    contacted_addresses: BTreeSet<SocketAddr>,
    /// The contacted addresses outside `permitted` that count, each as one relay.
    extra_addresses: Vec<SocketAddr>,
}

impl Default for RelayBudget {
    fn default() -> Self {
        Self::new(Self::DEFAULT_MAX_COUNT)
    }
}

impl RelayBudget {
    /// The default number of relays that may learn a party's address.
    pub const DEFAULT_MAX_COUNT: usize = 6;

    /// Returns an unused budget of `max_count` relays. A `max_count` below 2 counts as 2.
    pub fn new(max_count: usize) -> Self {
        Self {
            max_count: max_count.max(RANKED_LINK_COUNT),
            permitted: Vec::new(),
            excluded_count: 0,
            has_refused_address: false,
            names: Vec::new(),
            resolves_names: true,
            requires_gateways: false,
            usable_families: [true; 2],
            family_samples: Default::default(),
            manifest_id: ManifestId::default(),
            contacted_keys: Vec::new(),
            contacted_addresses: BTreeSet::new(),
            extra_addresses: Vec::new(),
        }
    }

    /// Returns the limit, if it keeps the party from a known relay or address.
    pub fn get_binding_limit(&self) -> Option<usize> {
        (self.excluded_count > 0 || self.has_refused_address).then_some(self.max_count)
    }

    /// Returns the relays that the party may contact, best first.
    pub fn list_relays(&self) -> &[BootstrapRelay] {
        &self.permitted
    }

    /// Returns the bootstrap names. Their addresses need [`admit_resolved_address`](Self::admit_resolved_address).
    pub fn list_names(&self) -> &[HostName] {
        &self.names
    }

    /// Reserves no relay for bootstrap names, for a party that looks none up. It applies from the next selection.
    pub fn ignore_names(&mut self) {
        self.resolves_names = false;
    }

    /// Permits only relays with a gateway, for a party without UDP sockets. It applies from the next selection.
    pub fn require_gateways(&mut self) {
        self.requires_gateways = true;
    }

    /// Determines the usable address families with `has_route`, and returns whether the relays must be selected again.
    pub fn update_address_families(&mut self, has_route: impl Fn(SocketAddr) -> bool) -> bool {
        if self.family_samples.iter().any(Vec::is_empty) {
            return false;
        }
        let families = self.family_samples.each_ref().map(|addresses| addresses.iter().copied().any(&has_route));
        families.contains(&true) && std::mem::replace(&mut self.usable_families, families) != families
    }

    /// Chooses the permitted relays of `line` from the manifest of `trust`, or from `invite` without a manifest.
    pub fn select_relays(&mut self, trust: &Trust, invite: &Bootstrap, line: &StreamId, zone: Option<&str>) {
        let mut ranking: Vec<BootstrapRelay> = trust.manifest().map_or_else(
            || invite.relays.clone(),
            |manifest| manifest.rank_relays_from_zone(line, zone).into_iter().map(Into::into).collect(),
        );
        ranking.retain(|relay| !self.requires_gateways || relay.list_gateways().next().is_some());
        let manifest_names = trust.manifest().into_iter().flat_map(|manifest| &manifest.bootstrap_names);
        self.names = Vec::from_iter(BTreeSet::from_iter(manifest_names.chain(&invite.names).cloned()));
        if std::mem::replace(&mut self.manifest_id, trust.manifest_id()) != self.manifest_id {
            self.extra_addresses.clear();
            self.has_refused_address = false;
        }
        self.extra_addresses.retain(|address| !ranking.iter().any(|relay| has_address(relay, *address)));
        let has_gateway = |relay: &&BootstrapRelay| relay.list_gateways().any(Gateway::is_web_socket);
        // An invite of 0.2.0 may list only one gateway, and a party without UDP needs a second one from the manifest.
        let awaits_gateway = trust.manifest().is_none()
            && ranking.iter().filter(has_gateway).count() == 1
            && self.get_unreserved_count() > RANKED_LINK_COUNT + 1;
        let max_count =
            self.get_unreserved_count().saturating_sub(self.extra_addresses.len().max(usize::from(awaits_gateway)));
        self.family_samples = [false, true].map(|is_ipv6| {
            let addresses = ranking.iter().flat_map(Reachable::list_contacts).map(|contact| contact.address);
            addresses.filter(|address| address.is_ipv6() == is_ipv6).take(FAMILY_SAMPLE_COUNT).collect()
        });
        // A relay of the other family gets only a share that no usable relay needs.
        let is_usable = |relay: &&BootstrapRelay| {
            self.has_contacted(relay)
                || relay.list_contacts().any(|contact| self.usable_families[usize::from(contact.address.is_ipv6())])
        };
        // A proxy or a gateway's name can lead to a relay of either family.
        let gateway_count = ranking.iter().filter(is_usable).filter(has_gateway).count();
        let other_gateways = ranking.iter().filter(|relay| !is_usable(relay)).filter(has_gateway);
        let missing_count = RANKED_LINK_COUNT.saturating_sub(gateway_count);
        let usable =
            Vec::from_iter(ranking.iter().filter(is_usable).chain(other_gateways.take(missing_count)).cloned());
        let preferred = select_relay_subset(&usable, max_count, |relay| self.has_contacted(relay));
        self.permitted = select_relay_subset(&ranking, max_count, |relay| preferred.contains(relay));
        self.excluded_count = ranking.len() - self.permitted.len();
    }

    /// Records that the party sends to `address`, which is that of a permitted relay.
    pub fn record_contact(&mut self, address: SocketAddr) {
        if !self.contacted_addresses.contains(&address)
            && let Some(relay) = self.permitted.iter().find(|relay| has_address(relay, address))
        {
            self.contacted_keys.push(relay.contact.key);
            self.contacted_addresses.insert(address);
        }
    }

    /// Returns the best `count` permitted relays, and counts them as contacted.
    pub fn take_relays(&mut self, count: usize) -> Vec<BootstrapRelay> {
        let relays = Vec::from_iter(self.permitted.iter().take(count).cloned());
        relays.iter().flat_map(Reachable::list_contacts).for_each(|contact| self.record_contact(contact.address));
        relays
    }

    /// Returns whether the party may send to `address`, which a bootstrap name resolves to, and counts it if so.
    pub fn admit_resolved_address(&mut self, address: SocketAddr) -> bool {
        self.admit_address(address, self.max_count)
    }

    /// Returns whether the party may send to `address`, which its invite lists, and counts it if so.
    pub fn admit_invite_address(&mut self, address: SocketAddr) -> bool {
        self.admit_address(address, self.get_unreserved_count())
    }

    fn admit_address(&mut self, address: SocketAddr, max_count: usize) -> bool {
        self.record_contact(address);
        if self.permitted.len() + self.extra_addresses.len() < max_count && self.contacted_addresses.insert(address) {
            self.extra_addresses.push(address);
        }
        let is_admitted = self.contacted_addresses.contains(&address);
        self.has_refused_address |= !is_admitted;
        is_admitted
    }

    /// With a bootstrap name, one relay in six is reserved for its addresses, because all known relays may be retired.
    fn get_unreserved_count(&self) -> usize {
        let reserved_count = if self.names.is_empty() || !self.resolves_names {
            0
        } else {
            self.max_count.div_ceil(Self::DEFAULT_MAX_COUNT)
        };
        (self.max_count - reserved_count).max(RANKED_LINK_COUNT)
    }

    fn has_contacted(&self, relay: &BootstrapRelay) -> bool {
        self.contacted_keys.contains(&relay.contact.key)
            || relay.list_contacts().any(|contact| self.contacted_addresses.contains(&contact.address))
    }
}

fn has_address(relay: &BootstrapRelay, address: SocketAddr) -> bool {
    relay.list_contacts().any(|contact| contact.address == address)
}

#[cfg(test)]
mod tests {
    use blindrelay_proto::{Entropy, Identity, Manifest, NodeEndpoint, RelayEntry, Signed, UnixTime, VerifyingKey};

    use super::*;
    use crate::relay_subset::tests::{create_relay, list_indexes};

    fn select_indexes(budget: &mut RelayBudget, ranking: impl Iterator<Item = u8>, names: &[HostName]) -> Vec<u8> {
        let invite = Bootstrap { relays: ranking.map(create_relay).collect(), names: names.to_vec() };
        budget.select_relays(&Trust::new(VerifyingKey([0; 32])), &invite, &StreamId([0; 16]), None);
        list_indexes(budget.list_relays())
    }

    #[test]
    fn contacted_relay_counts_at_any_rank_until_it_is_unlisted() {
        let mut budget = RelayBudget::default();
        select_indexes(&mut budget, 0..12, &[]);
        budget.take_relays(2);
        assert_eq!(select_indexes(&mut budget, (0..12).rev(), &[]), [11, 10, 9, 8, 1, 0]);
        budget.take_relays(6);
        assert_eq!(select_indexes(&mut budget, 0..12, &[]), [0, 1, 8, 9, 10, 11]);
        assert_eq!(select_indexes(&mut budget, 0..11, &[]), [0, 1, 2, 8, 9, 10]);
    }

    #[test]
    fn invite_with_one_gateway_leaves_room_for_a_second_one() {
        let (organization, line) = (Identity::generate(&mut Entropy::from_seed(1)), StreamId([0; 16]));
        let create_entry = |index| {
            let BootstrapRelay { contact, alternatives, zone } = create_relay(index);
            RelayEntry { contact, alternatives, zone, signing_key: VerifyingKey([0; 32]) }
        };
        let relays = (0..30).map(create_entry).collect();
        let mut manifest = Manifest { version: 1, expiry: UnixTime(u64::MAX), relays, ..Manifest::default() };
        let ranked_indexes = Vec::from_iter(manifest.rank_relays(&line).iter().map(|relay| relay.contact.key.0[0]));
        let gateway = Gateway { url: "wss://192.0.2.1/".to_owned(), certificate_hash: None };
        for rank in [11, 20] {
            manifest.relays[usize::from(ranked_indexes[rank])]
                .alternatives
                .push(NodeEndpoint::Gateway(gateway.clone()));
        }
        let relays = manifest.rank_relays(&line).into_iter().take(12).map(Into::into).collect();
        let invite = Bootstrap { relays, names: Vec::new() };
        let (mut trust, mut budget) = (Trust::new(organization.public().signing), RelayBudget::default());
        budget.select_relays(&trust, &invite, &line, None);
        // The party has sent UDP to every permitted relay by the time that it uses TCP.
        budget.take_relays(6);
        let sixth_address = invite.relays[4].contact.address;
        assert!(budget.clone().admit_invite_address(sixth_address), "a manifest search must get the sixth relay");

        trust.update_manifest(Signed::new(manifest, &organization), UnixTime(0)).unwrap();
        budget.select_relays(&trust, &invite, &line, None);
        assert_eq!(list_indexes(budget.list_relays()), [0, 1, 2, 3, 11, 20].map(|rank| ranked_indexes[rank]));
    }

    #[test]
    fn bootstrap_name_gets_the_sixth_relay_and_no_seventh() {
        let names = [HostName { host: "relays.example.org".to_owned(), port: 1 }];
        let get_address = |index| create_relay(index).contact.address;
        let mut budget = RelayBudget::default();
        assert_eq!(select_indexes(&mut budget, 0..12, &names), [0, 1, 2, 3, 4]);
        budget.take_relays(6);
        assert!(!budget.admit_invite_address(get_address(5)));
        let admissions = [3, 9, 10, 9].map(|index| budget.admit_resolved_address(get_address(index)));
        assert_eq!(admissions, [true, true, false, true]);
        assert_eq!(select_indexes(&mut budget, 0..12, &names), [0, 1, 2, 3, 4, 9]);
    }
}
