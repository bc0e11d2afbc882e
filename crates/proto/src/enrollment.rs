//! Relays that an enrollment credential has added. They are in no manifest, and only viewers use them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::codec::encode;
use crate::credential::{Credential, Delegable, Delegated, Role};
use crate::endpoint::{Contact, Reachable};
use crate::endpoint_policy::EndpointPolicy;
use crate::id::truncate;
use crate::identity::VerifyingKey;
use crate::manifest::{Manifest, RelayEntry};
use crate::signed::Signable;

/// The most enrolled relays of an organization, under all its credentials.
pub const MAX_ENROLLED_RELAY_COUNT: u16 = 1000;
/// The longest encoding of an [`Enrollment`]. Every viewer gets several.
pub const MAX_ENROLLMENT_LENGTH: usize = 768;
const MAX_ALTERNATIVE_COUNT: usize = 7;

/// The statement of an enrollment credential's holder that a relay serves viewers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrollment(pub RelayEntry);

impl Signable for Enrollment {
    const CONTEXT: &'static str = "blindrelay enrollment";
}

impl Delegable for Enrollment {
    fn is_authorized(&self, credential: &Credential) -> bool {
        matches!(credential.role, Role::Enrollment { .. })
            && self.0.alternatives.len() <= MAX_ALTERNATIVE_COUNT
            && encode(self).len() <= MAX_ENROLLMENT_LENGTH
    }
}

impl Delegated<Enrollment> {
    /// Returns the relay without any check.
    pub fn relay(&self) -> &RelayEntry {
        &self.get_unverified().0
    }
}

/// Verified enrollments. No two of them, and none of them and a node of the manifest, share a key or an address.
#[derive(Clone, Debug, Default)]
pub struct EnrolledRelays(Arc<[Delegated<Enrollment>]>);

impl PartialEq for EnrolledRelays {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0 == other.0
    }
}

impl EnrolledRelays {
    /// Returns the signed records, in the order in which they were given.
    pub fn records(&self) -> &[Delegated<Enrollment>] {
        &self.0
    }

    /// Iterates over the relays.
    pub fn iter(&self) -> impl Iterator<Item = &RelayEntry> {
        self.0.iter().map(Delegated::relay)
    }

    /// Returns the record of the relay with `signing_key`.
    pub fn find_record(&self, signing_key: &VerifyingKey) -> Option<&Delegated<Enrollment>> {
        self.0.iter().find(|record| record.relay().signing_key == *signing_key)
    }

    /// Takes those of `candidates` that are valid, have endpoints that `manifest` allows, collide with no earlier one or
    /// node of `manifest`, and are within their credential's count.
    ///
    /// The second argument of `is_valid` says whether `self` holds the record already.
    pub(crate) fn select(
        &self,
        manifest: Option<&Manifest>,
        candidates: impl IntoIterator<Item = Delegated<Enrollment>>,
        is_valid: impl Fn(&Delegated<Enrollment>, bool) -> bool,
    ) -> Self {
        let verified: BTreeMap<_, _> = self.0.iter().map(|record| (record.relay().signing_key, record)).collect();
        let mut taken = TakenNames::default();
        if let Some(manifest) = manifest {
            manifest.relays.iter().for_each(|relay| taken.insert(relay, relay.signing_key));
            manifest.roster.iter().chain(&manifest.distributors).for_each(|node| taken.insert(node, node.signing_key));
        }
        let (policy, mut relay_counts) = (manifest.map(EndpointPolicy::new), BTreeMap::new());
        let is_accepted = |record: &Delegated<Enrollment>| {
            let (relay, credential) = (record.relay(), record.credential.get_unverified());
            let Role::Enrollment { max_relay_count } = credential.role else { return false };
            let relay_count = relay_counts.entry(credential.identity.signing).or_insert(0);
            let is_valid = || is_valid(record, verified.get(&relay.signing_key) == Some(&record));
            let is_accepted = *relay_count < max_relay_count
                && !taken.collides_with(relay)
                && policy.as_ref().is_none_or(|policy| policy.check_relay(relay).is_ok())
                && is_valid();
            if is_accepted {
                *relay_count += 1;
                taken.insert(relay, relay.signing_key);
            }
            is_accepted
        };
        Self(candidates.into_iter().filter(is_accepted).take(MAX_ENROLLED_RELAY_COUNT.into()).collect())
    }
}

/// What identifies a node to its peers. Resumption tokens name a relay by the first four bytes of its link key.
#[derive(Default)]
struct TakenNames {
    signing_keys: BTreeSet<VerifyingKey>,
    key_prefixes: BTreeSet<[u8; 4]>,
    addresses: BTreeSet<(std::net::IpAddr, u16)>,
}

fn get_canonical_address(contact: Contact) -> (std::net::IpAddr, u16) {
    (contact.address.ip().to_canonical(), contact.address.port())
}

impl TakenNames {
    fn insert(&mut self, node: &impl Reachable, signing_key: VerifyingKey) {
        self.signing_keys.insert(signing_key);
        self.key_prefixes.insert(truncate(&node.contact().key.0));
        self.addresses.extend(node.list_contacts().map(get_canonical_address));
    }

    fn collides_with(&self, relay: &RelayEntry) -> bool {
        self.signing_keys.contains(&relay.signing_key)
            || self.key_prefixes.contains(&truncate(&relay.contact.key.0))
            || relay.list_contacts().any(|contact| self.addresses.contains(&get_canonical_address(contact)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Entropy, ExchangeKey, Gateway, Identity, Manifest, NodeEndpoint, Signed, Signer};
    use crate::{Trust, UnixTime};

    const WALL: UnixTime = UnixTime(100);
    const EXPIRY: UnixTime = UnixTime(200);

    fn create_identity(seed: u64) -> Identity {
        Identity::generate(&mut Entropy::from_seed(seed))
    }

    fn create_relay(index: u8) -> RelayEntry {
        let contact = Contact { address: ([192, 0, 2, index], 1).into(), key: ExchangeKey([index; 32]) };
        RelayEntry::new(contact, VerifyingKey([index; 32]), String::new())
    }

    fn sign_manifest(version: u64, revoked: Vec<VerifyingKey>) -> Signed<Manifest> {
        let manifest =
            Manifest { version, expiry: EXPIRY, relays: vec![create_relay(0)], revoked, ..Manifest::default() };
        Signed::new(manifest, &create_identity(1))
    }

    fn create_trust() -> Trust {
        Trust::with_manifest(create_identity(1).public().signing, sign_manifest(1, Vec::new()), WALL).unwrap()
    }

    fn issue_signer(seed: u64, max_relay_count: u16) -> Signer {
        Signer::issue(&create_identity(1), create_identity(seed), Role::Enrollment { max_relay_count }, EXPIRY)
    }

    fn list_indexes(trust: &Trust) -> Vec<u8> {
        trust.enrolled_relays().iter().map(|relay| relay.signing_key.0[0]).collect()
    }

    #[test]
    fn each_credential_adds_its_count_until_it_is_revoked_or_expires() {
        let (mut trust, signers) = (create_trust(), [issue_signer(2, 2), issue_signer(3, 1)]);
        let records =
            Vec::from_iter((1..9).map(|index| signers[index % 2].sign(Enrollment(create_relay(index as u8)))));
        assert!(trust.set_enrolled_relays(records.clone(), WALL));
        assert_eq!(list_indexes(&trust), [1, 2, 4]);
        trust.update_manifest(sign_manifest(2, vec![signers[0].identity.public().signing]), WALL).unwrap();
        assert_eq!(list_indexes(&trust), [1]);
        assert!(trust.set_enrolled_relays(records, EXPIRY));
        assert_eq!(list_indexes(&trust), [0; 0]);
    }

    /// Returns whether a relay with `endpoints` may enroll beside a listed one with `listed_endpoints`.
    fn is_accepted(listed_endpoints: &str, endpoints: &str) -> bool {
        let create_entry = |index, endpoints: &str| {
            let parse_endpoint = |text: &str| match text.parse() {
                Ok(address) => NodeEndpoint::Address(address),
                Err(_) => NodeEndpoint::Gateway(Gateway { url: text.to_owned(), certificate_hash: None }),
            };
            let (mut relay, mut texts) = (create_relay(index), endpoints.split(' '));
            relay.contact.address = texts.next().unwrap().parse().unwrap();
            RelayEntry { alternatives: texts.map(parse_endpoint).collect(), ..relay }
        };
        let relays = vec![create_entry(0, listed_endpoints)];
        let manifest = Manifest { version: 1, expiry: EXPIRY, relays, ..Manifest::default() };
        // A viewer can get the record before the manifest.
        let mut trust = Trust::new(create_identity(1).public().signing);
        trust.set_enrolled_relays([issue_signer(2, 1).sign(Enrollment(create_entry(1, endpoints)))], WALL);
        trust.update_manifest(Signed::new(manifest, &create_identity(1)), WALL).unwrap();
        list_indexes(&trust) == [1]
    }

    #[test]
    fn addresses_are_public_or_in_a_range_of_the_listed_relays() {
        for address in ["198.51.100.7:1", "[2001:db8::7]:1", "10.200.0.1:1"] {
            assert!(is_accepted("192.0.2.1:1 10.0.0.1:1", address), "{address}");
        }
        let refused_hosts = "127.0.0.1 0.0.0.0 169.254.169.254 192.168.0.1 172.31.0.1 100.64.0.1 224.0.0.251 \
            255.255.255.255 [::1] [::] [::ffff:127.0.0.1] [::127.0.0.1] [64:ff9b::a00:1] [fd00::1] [fe80::1] [ff02::1]";
        for host in refused_hosts.split_whitespace() {
            for endpoints in [format!("{host}:1"), format!("198.51.100.7:1 {host}:1")] {
                assert!(!is_accepted("192.0.2.1:1 10.0.0.1:1", &endpoints), "{endpoints}");
            }
        }
        assert!(is_accepted("127.0.0.1:1", "127.0.0.1:2 [::1]:2 wss://localhost:3/ https://127.0.0.1:4/"));
    }

    #[test]
    fn urls_have_the_first_address_or_the_domain_of_a_listed_relay() {
        let listed = "192.0.2.1:1 wss://relay-1.example.net/ wss://192.0.2.1:8443/relay https://example.com/";
        let is_url_accepted = |url| is_accepted(listed, &format!("198.51.100.7:1 198.51.100.8:1 {url}"));
        for url in ["https://relay-7.example.net/", "wss://a.b.example.net:8443/relay", "wss://198.51.100.7/"] {
            assert!(is_url_accepted(url), "{url}");
        }
        let refused_urls = "ws://relay-7.example.net/ http://relay-7.example.net/ wss://relay-7.example.net:22/ \
            wss://relay-7.example.net/admin wss://relay-7.example.net/?a wss://example.org/ wss://other.com/ \
            wss://notexample.net/ wss://example.net.example.org/ wss://example.org?.example.net/ \
            wss://example.org\\.example.net/ wss://example.net:443@example.org/ wss://localhost/ wss://127.0.0.1/ \
            wss://198.51.100.8/ wss://10.0.2.1/ wss://2130706433/ wss://[::1]/ wss://198.51.100.7:22/";
        for url in refused_urls.split_whitespace() {
            assert!(!is_url_accepted(url), "{url}");
        }
    }

    #[test]
    fn enrollment_cannot_be_forged_or_shadow_another_node() {
        let (signer, listed) = (issue_signer(2, 100), create_relay(0));
        let change_relay = |update: &dyn Fn(&mut RelayEntry)| {
            let mut relay = create_relay(2);
            update(&mut relay);
            signer.sign(Enrollment(relay))
        };
        let role = Role::Enrollment { max_relay_count: 1 };
        for record in [
            Signer::issue(&create_identity(9), create_identity(3), role, EXPIRY).sign(Enrollment(create_relay(2))),
            Signer::issue(&create_identity(1), create_identity(3), Role::Administrator, EXPIRY)
                .sign(Enrollment(create_relay(2))),
            Signer { identity: create_identity(3), ..signer.clone() }.sign(Enrollment(create_relay(2))),
            change_relay(&|relay| relay.signing_key = listed.signing_key),
            change_relay(&|relay| relay.contact.key.0[..4].fill(0)),
            change_relay(&|relay| relay.contact.address = "[::ffff:192.0.2.0]:1".parse().unwrap()),
            change_relay(&|relay| relay.alternatives.push(NodeEndpoint::Address(create_relay(1).contact.address))),
            change_relay(&|relay| relay.zone = "z".repeat(MAX_ENROLLMENT_LENGTH)),
        ] {
            let mut trust = create_trust();
            trust.set_enrolled_relays([signer.sign(Enrollment(create_relay(1))), record.clone()], WALL);
            assert_eq!(list_indexes(&trust), [1], "{record:?}");
        }
    }
}
