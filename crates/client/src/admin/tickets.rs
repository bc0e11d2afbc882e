//! Generates subscribers' keys and signs their tickets.

use blindrelay_proto::{
    Entropy, Identity, PublicIdentity, Serial, Signer, StreamId, SubscriberId, Ticket, Trust, UnixTime, ViewerAccess,
};
use rayon::prelude::*;
use tokio::sync::oneshot;
use zeroize::Zeroizing;

use crate::Error;
use crate::store::{KeylessTicket, Record, select_bootstrap};

/// Someone who is to get a ticket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subscriber {
    /// The name under which the subscriber can be removed, such as an email address.
    pub name: String,
    /// The subscriber's own public key. Without one, the administrator generates a key and the ticket contains it.
    pub public_key: Option<PublicIdentity>,
}

/// A new ticket.
#[derive(Clone, Debug)]
pub enum IssuedTicket {
    /// A ticket with its secret.
    Complete(ViewerAccess),
    /// A ticket for the subscriber's own key.
    Keyless(KeylessTicket),
}

impl IssuedTicket {
    /// Returns the line of text to give to the subscriber.
    pub fn to_text(&self) -> Zeroizing<String> {
        match self {
            Self::Complete(access) => access.to_text(),
            Self::Keyless(ticket) => ticket.to_text(),
        }
    }
}

/// Tickets whose serials the roster has confirmed.
pub(super) struct Batch {
    pub signer: Signer,
    pub trust: Trust,
    pub channel: StreamId,
    pub expiry: UnixTime,
    pub entries: Vec<((SubscriberId, Serial), Option<PublicIdentity>)>,
}

impl Batch {
    /// Signs on the global thread pool, without blocking the caller's executor.
    pub async fn sign_tickets(self) -> Result<Vec<IssuedTicket>, Error> {
        let (sender, receiver) = oneshot::channel();
        rayon::spawn(move || {
            let tickets = self.entries.par_iter().map(|&((id, serial), key)| self.sign_ticket(id, serial, key));
            drop(sender.send(tickets.collect()));
        });
        receiver.await.map_err(|_| Error::Closed)
    }

    fn sign_ticket(
        &self,
        subscriber: SubscriberId,
        serial: Serial,
        public_key: Option<PublicIdentity>,
    ) -> IssuedTicket {
        let mut entropy = Entropy::from_system();
        let organization = *self.trust.organization();
        let bootstrap =
            self.trust.manifest().map(|manifest| select_bootstrap(manifest, &mut entropy)).unwrap_or_default();
        let sign_for = |identity| {
            self.signer.sign(Ticket { channel: self.channel, subscriber, serial, expiry: self.expiry, identity })
        };
        match public_key {
            Some(public_key) => {
                IssuedTicket::Keyless(KeylessTicket { organization, bootstrap, ticket: sign_for(public_key) })
            }
            None => {
                let identity = Identity::generate(&mut entropy);
                IssuedTicket::Complete(ViewerAccess {
                    organization,
                    bootstrap,
                    ticket: sign_for(*identity.public()),
                    identity,
                })
            }
        }
    }
}
