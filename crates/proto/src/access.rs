//! Everything that a viewer or a source needs to connect. These records contain secrets.

use std::collections::BTreeMap;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::codec::decode;
use crate::credential::{Delegated, Pass, Ticket};
use crate::distribution::{ChannelSecret, SealedChannelSecret};
use crate::endpoint::{Contact, HostName, NodeEndpoint, Reachable, implement_reachable, split_covering_sample};
use crate::entropy::Entropy;
use crate::id::StreamId;
use crate::identity::{Identity, VerifyingKey};
use crate::manifest::{Manifest, RelayEntry};
use crate::text::{FormatError, Kind};

/// The number of relays that a ticket or invite lists, if the manifest has that many.
pub const BOOTSTRAP_RELAY_COUNT: usize = 12;
/// It lists further relays until each kind of client can reach this many.
const RELAY_COUNT_PER_KIND: usize = 4;

/// A relay in a ticket or invite.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BootstrapRelay {
    /// The link key and the first address.
    pub contact: Contact,
    /// Further addresses, DNS names and gateways.
    pub alternatives: Vec<NodeEndpoint>,
    /// The relay's zone; empty if zones are not used or not known.
    pub zone: String,
}

implement_reachable!(BootstrapRelay);

impl From<&RelayEntry> for BootstrapRelay {
    fn from(relay: &RelayEntry) -> Self {
        Self { contact: relay.contact, alternatives: relay.alternatives.clone(), zone: relay.zone.clone() }
    }
}

/// Where a client without a manifest starts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bootstrap {
    /// Relays to try until one of them supplies the manifest.
    pub relays: Vec<BootstrapRelay>,
    /// [`Manifest::bootstrap_names`], for when none of the relays answers.
    pub names: Vec<HostName>,
}

impl Bootstrap {
    /// Draws the relays of a ticket at random, so that first joins spread over all, and evenly from all zones.
    pub fn for_ticket(manifest: &Manifest, entropy: &mut Entropy) -> Self {
        let mut relays: Vec<_> = manifest.relays.iter().collect();
        relays.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(entropy.generate_u64()));
        let mut zone_counts = BTreeMap::new();
        let mut get_index_in_zone = |zone| *zone_counts.entry(zone).and_modify(|count| *count += 1).or_insert(0_usize);
        relays.sort_by_cached_key(|relay| get_index_in_zone(&relay.zone));
        Self::select(manifest, &relays)
    }

    /// Takes the relays of an invite: those that rank best for `line` from the reporter's `zone`, best first.
    pub fn for_invite(manifest: &Manifest, line: &StreamId, zone: Option<&str>) -> Self {
        Self::select(manifest, &manifest.rank_relays_from_zone(line, zone))
    }

    /// Returns the zone of the first relay, if that is known.
    pub fn get_first_zone(&self) -> Option<&str> {
        self.relays.first().map(|relay| relay.zone.as_str()).filter(|zone| !zone.is_empty())
    }

    /// Takes the first of `candidates`, and the next that have an address family or gateway that few of them have.
    fn select(manifest: &Manifest, candidates: &[&RelayEntry]) -> Self {
        let (selected, _) =
            split_covering_sample(candidates.iter().copied(), BOOTSTRAP_RELAY_COUNT, RELAY_COUNT_PER_KIND);
        Self { relays: selected.into_iter().map(Into::into).collect(), names: manifest.bootstrap_names.clone() }
    }

    /// Adds the relays of `manifest`, which a page has from its site, and drops all relays without a gateway.
    pub fn merge_gateways(&mut self, manifest: &Manifest) {
        let relays = &mut self.relays;
        relays.splice(..0, manifest.relays.iter().map(Into::into));
        relays.retain(|relay| relay.list_gateways().next().is_some());
        // A relay that both list becomes one candidate with the gateways of both.
        relays.sort_by_key(|relay| relay.contact);
        relays.dedup_by(|later, earlier| {
            let is_same = later.contact == earlier.contact;
            if is_same {
                later.alternatives.retain(|endpoint| !earlier.alternatives.contains(endpoint));
                earlier.alternatives.append(&mut later.alternatives);
            }
            is_same
        });
    }

    /// Returns a contact for each UDP address of each relay, in order.
    pub fn list_contacts(&self) -> Vec<Contact> {
        self.relays.iter().flat_map(Reachable::list_contacts).collect()
    }
}

/// Lists relays that have one address and no zone, as format version 1 does.
impl From<Vec<Contact>> for Bootstrap {
    fn from(contacts: Vec<Contact>) -> Self {
        let create_relay = |contact| BootstrapRelay { contact, alternatives: Vec::new(), zone: String::new() };
        Self { relays: contacts.into_iter().map(create_relay).collect(), names: Vec::new() }
    }
}

/// The channel's secret in a [`TicketFile`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum StoredChannelSecret {
    /// The issuer had none, so the viewer uses only the publisher's embedded key distributor.
    #[default]
    Absent,
    /// In a ticket that holds the secret of its identity too.
    Plain(ChannelSecret),
    /// In a ticket for the subscriber's own key, which may travel in the open.
    Sealed(SealedChannelSecret),
}

/// A ticket as it is stored and mailed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TicketFile {
    /// The organization's key.
    pub organization: VerifyingKey,
    /// The relays to start from.
    pub bootstrap: Bootstrap,
    /// The signed ticket.
    pub ticket: Delegated<Ticket>,
    /// The secret of the ticket's identity, unless the subscriber brought their own key.
    pub identity: Option<Identity>,
    /// Turns the shares of external key distributors into keys.
    pub channel_secret: StoredChannelSecret,
}

impl TicketFile {
    /// Decodes the `body` of a text record of `kind` and format `version`.
    pub fn decode_body(kind: Kind, version: u32, body: &[u8]) -> Result<Self, FormatError> {
        let (organization, bootstrap, ticket, identity) = match (kind, version) {
            (Kind::Ticket, 1) => {
                let (organization, contacts, ticket, identity): (_, Vec<Contact>, _, _) = decode(body)?;
                (organization, contacts.into(), ticket, Some(identity))
            }
            (Kind::KeylessTicket, _) => {
                let (organization, contacts, ticket): (_, Vec<Contact>, _) = decode(body)?;
                (organization, contacts.into(), ticket, None)
            }
            (Kind::Ticket, 2) => decode(body)?,
            (Kind::Ticket, _) => return Ok(decode(body)?),
            (found, _) => return Err(FormatError::Kind { expected: Kind::Ticket, found }),
        };
        Ok(Self { organization, bootstrap, ticket, identity, channel_secret: StoredChannelSecret::Absent })
    }

    /// Combines the ticket with its own secret, or else with `own_key`.
    pub fn into_access(self, own_key: Option<Identity>) -> Result<ViewerAccess, FormatError> {
        let Self { organization, bootstrap, ticket, identity, channel_secret } = self;
        let identity = identity.or(own_key).ok_or(FormatError::KeyRequired)?;
        if ticket.get_unverified().identity != *identity.public() {
            return Err(FormatError::KeyIncorrect);
        }
        let channel_secret = match channel_secret {
            StoredChannelSecret::Absent => None,
            StoredChannelSecret::Plain(secret) => Some(secret),
            StoredChannelSecret::Sealed(sealed) => {
                let (channel, issuer) = (ticket.get_unverified().channel, ticket.credential.get_unverified().identity);
                Some(sealed.open(&channel, &identity, &issuer.exchange).ok_or(FormatError::Malformed)?)
            }
        };
        Ok(ViewerAccess { organization, bootstrap, ticket, identity, channel_secret })
    }
}

/// A ticket with its secret and the relays to start from. It is stored as a [`TicketFile`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "TicketFile", try_from = "TicketFile")]
pub struct ViewerAccess {
    /// The organization's key.
    pub organization: VerifyingKey,
    /// The relays to start from.
    pub bootstrap: Bootstrap,
    /// The signed ticket.
    pub ticket: Delegated<Ticket>,
    /// The secret of the ticket's identity.
    pub identity: Identity,
    /// The channel's secret. Without it, the viewer uses only the publisher's embedded key distributor.
    pub channel_secret: Option<ChannelSecret>,
}

impl From<ViewerAccess> for TicketFile {
    fn from(ViewerAccess { organization, bootstrap, ticket, identity, channel_secret }: ViewerAccess) -> Self {
        let channel_secret = channel_secret.map(StoredChannelSecret::Plain).unwrap_or_default();
        Self { organization, bootstrap, ticket, identity: Some(identity), channel_secret }
    }
}

impl TryFrom<TicketFile> for ViewerAccess {
    type Error = FormatError;

    fn try_from(file: TicketFile) -> Result<Self, FormatError> {
        file.into_access(None)
    }
}

/// A reporter's invite to one source. The reporter's keys are in the credential of `pass`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Invite {
    /// The organization's key.
    pub organization: VerifyingKey,
    /// The best-ranked relays for the reporter's line, best first.
    pub bootstrap: Bootstrap,
    /// Admits the source to relays.
    pub pass: Delegated<Pass>,
    /// The secret of the pass's identity.
    pub identity: Identity,
    /// Authenticates the source to the reporter. Relays never see it.
    pub psk: Zeroizing<[u8; 32]>,
}

impl Invite {
    /// Decodes the `body` of a text record of format `version`.
    pub fn decode_body(version: u32, body: &[u8]) -> Result<Self, FormatError> {
        if version > 1 {
            return Ok(decode(body)?);
        }
        let (organization, contacts, pass, identity, psk): (_, Vec<Contact>, _, _, _) = decode(body)?;
        Ok(Self { organization, bootstrap: contacts.into(), pass, identity, psk })
    }
}

impl std::fmt::Debug for Invite {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Invite").field("pass", &self.pass).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv6Addr, SocketAddr};

    use super::*;
    use crate::{ExchangeKey, Gateway};

    /// Returns 100 IPv4 relays, of which the first two are in a zone of their own and the last also has IPv6.
    fn create_manifest() -> Manifest {
        let create_relay = |index: u8| {
            let contact = Contact { address: SocketAddr::from(([192, 0, 2, index], 1)), key: ExchangeKey([index; 32]) };
            RelayEntry::new(contact, VerifyingKey([index; 32]), if index < 2 { "small" } else { "large" }.to_owned())
        };
        let mut relays: Vec<_> = (0..100).map(create_relay).collect();
        relays[99].alternatives.push(NodeEndpoint::Address((Ipv6Addr::LOCALHOST, 1).into()));
        Manifest { relays, ..Manifest::default() }
    }

    #[test]
    fn every_ticket_covers_all_zones_and_address_families() {
        let manifest = create_manifest();
        for seed in 0..50 {
            let bootstrap = Bootstrap::for_ticket(&manifest, &mut Entropy::from_seed(seed));
            assert!((BOOTSTRAP_RELAY_COUNT..=BOOTSTRAP_RELAY_COUNT + 1).contains(&bootstrap.relays.len()));
            assert_eq!(bootstrap.relays.iter().filter(|relay| relay.zone == "small").count(), 2);
            assert!(bootstrap.list_contacts().iter().any(|contact| contact.address.is_ipv6()));
        }
    }

    #[test]
    fn tickets_and_invites_list_several_relays_of_each_rare_kind() {
        let mut manifest = create_manifest();
        let create_gateway = |url: &str| NodeEndpoint::Gateway(Gateway { url: url.to_owned(), certificate_hash: None });
        let endpoints = [
            create_gateway("wss://192.0.2.1/"),
            create_gateway("https://192.0.2.1/"),
            manifest.relays[99].alternatives.remove(0),
        ];
        for (relay, endpoint) in manifest.relays[10..22].iter_mut().zip(endpoints.iter().cycle()) {
            relay.alternatives.push(endpoint.clone());
        }
        for seed in 0..20 {
            let ticket = Bootstrap::for_ticket(&manifest, &mut Entropy::from_seed(seed.into()));
            for bootstrap in [ticket, Bootstrap::for_invite(&manifest, &StreamId([seed; 16]), None)] {
                for endpoint in &endpoints {
                    let relays = bootstrap.relays.iter().filter(|relay| relay.alternatives.contains(endpoint));
                    assert_eq!(relays.count(), 4, "{endpoint}");
                }
            }
        }
    }

    #[test]
    fn invite_keeps_the_rank_order_and_covers_both_address_families() {
        let manifest = create_manifest();
        for byte in 0..50 {
            let line = StreamId([byte; 16]);
            let contacts = Bootstrap::for_invite(&manifest, &line, None).list_contacts();
            assert_eq!(contacts[0], manifest.rank_relays(&line)[0].contact);
            assert!(contacts.iter().any(|contact| contact.address.is_ipv6()));
        }
    }

    #[test]
    fn invite_implies_the_ranking_of_its_reporter() {
        let manifest = create_manifest();
        for (byte, zone) in (0..60).zip([Some("small"), Some("unlisted"), None].into_iter().cycle()) {
            let line = StreamId([byte; 16]);
            let bootstrap = Bootstrap::for_invite(&manifest, &line, zone);
            let ranking = manifest.rank_relays_from_zone(&line, zone);
            assert_eq!(manifest.rank_relays_from_zone(&line, bootstrap.get_first_zone()), ranking);
            assert!(zone != Some("small") || ranking[0].zone == "small");
            assert!(ranking[..2].contains(&manifest.rank_relays(&line)[0]));
        }
    }
}
