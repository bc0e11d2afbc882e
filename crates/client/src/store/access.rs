//! Tickets and invites as text.

use blindrelay_proto::access::BOOTSTRAP_RELAY_COUNT;
use blindrelay_proto::{
    Contact, Delegated, Entropy, Identity, Invite, InviteId, Manifest, Pass, Signer, StreamId, Ticket, Trust, UnixTime,
    VerifyingKey, ViewerAccess,
};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{InviteEntry, Kind, Record};

impl Record for ViewerAccess {
    const KIND: Kind = Kind::Ticket;
}

impl Record for Invite {
    const KIND: Kind = Kind::Invite;
}

/// A ticket for a subscriber's own public key. It contains no secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeylessTicket {
    /// The organization's key.
    pub organization: VerifyingKey,
    /// Relays to try until one of them supplies the manifest.
    pub bootstrap: Vec<Contact>,
    /// The signed ticket.
    pub ticket: Delegated<Ticket>,
}

impl Record for KeylessTicket {
    const KIND: Kind = Kind::KeylessTicket;
}

impl KeylessTicket {
    /// Combines the ticket with its secret. Returns `None` if the ticket was issued for another key.
    pub fn into_access(self, identity: Identity) -> Option<ViewerAccess> {
        let Self { organization, bootstrap, ticket } = self;
        let is_match = ticket.get_unverified().identity == *identity.public();
        is_match.then_some(ViewerAccess { organization, bootstrap, ticket, identity })
    }
}

/// Returns a random sample of the relays in `manifest`, so that the first joins of many tickets spread over all.
pub fn select_bootstrap(manifest: &Manifest, entropy: &mut Entropy) -> Vec<Contact> {
    let mut generator = <rand::rngs::SmallRng as rand::SeedableRng>::seed_from_u64(entropy.generate_u64());
    rand::seq::IndexedRandom::sample(&manifest.relays[..], &mut generator, BOOTSTRAP_RELAY_COUNT)
        .map(|relay| relay.contact)
        .collect()
}

/// Returns a new invite to the line of `reporter`, and the entry with which the reporter's listener accepts it.
pub fn create_invite(
    reporter: &Signer,
    trust: &Trust,
    expiry: UnixTime,
    entropy: &mut Entropy,
) -> (Invite, InviteEntry) {
    let line = StreamId::for_line(&reporter.identity.public().signing);
    let relays = trust.manifest().map(|manifest| manifest.rank_relays(&line)).unwrap_or_default();
    let identity = Identity::generate(entropy);
    let entry =
        InviteEntry { id: InviteId(entropy.generate_array()), psk: Zeroizing::new(entropy.generate_array()), expiry };
    let invite = Invite {
        organization: *trust.organization(),
        bootstrap: relays.iter().take(BOOTSTRAP_RELAY_COUNT).map(|relay| relay.contact).collect(),
        pass: reporter.sign(Pass { invite: entry.id, expiry, identity: *identity.public() }),
        identity,
        psk: entry.psk.clone(),
    };
    (invite, entry)
}
