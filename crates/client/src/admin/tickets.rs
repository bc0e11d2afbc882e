//! Generates subscribers' keys and signs their tickets.

use blindrelay_net::job_pool::map_in_parallel;
use blindrelay_proto::id::truncate;
use blindrelay_proto::{
    Bootstrap, ChannelSecret, Entropy, Identity, Manifest, PublicIdentity, Role, Serial, Signer, StoredChannelSecret,
    StreamId, SubscriberId, Ticket, TicketFile, Trust, UnixTime,
};
use tokio::sync::oneshot;

use crate::Error;

/// Someone who is to get a ticket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subscriber {
    /// The name under which the subscriber can be removed, such as an email address.
    pub name: String,
    /// The subscriber's own public key. Without one, the administrator generates a key and the ticket contains it.
    pub public_key: Option<PublicIdentity>,
}

/// A subscriber stands for its name wherever [`Admin`](super::Admin) takes names.
impl AsRef<str> for Subscriber {
    fn as_ref(&self) -> &str {
        &self.name
    }
}

/// What differs between the tickets of a [`Batch`].
#[derive(Clone, Copy)]
pub(super) struct TicketRequest {
    pub id: SubscriberId,
    pub serial: Serial,
    pub public_key: Option<PublicIdentity>,
}

/// Tickets whose serials the roster has confirmed.
pub(super) struct Batch {
    pub signer: Signer,
    pub trust: Trust,
    /// The manifest in service, if it may differ from that of `trust`.
    pub roster_manifest: Option<Manifest>,
    pub channel: StreamId,
    pub channel_secret: Option<ChannelSecret>,
    pub expiry: UnixTime,
    /// `None` for a subscriber who gets no ticket.
    pub requests: Vec<Option<TicketRequest>>,
}

impl Batch {
    /// Signs on other threads, without blocking the caller's executor.
    pub async fn sign_tickets(self) -> Result<Vec<Option<TicketFile>>, Error> {
        let (sender, receiver) = oneshot::channel();
        std::thread::Builder::new().name("blindrelay-sign".into()).spawn(move || {
            let tickets = map_in_parallel(&self.requests, |request| request.map(|request| self.sign_ticket(request)));
            drop(sender.send(tickets));
        })?;
        receiver.await.map_err(|_| Error::Closed)
    }

    /// A ticket that is issued between a signature and its push must work before and after that.
    fn create_bootstrap(&self, entropy: &mut Entropy) -> Bootstrap {
        let Some(manifest) = self.trust.manifest() else { return Bootstrap::default() };
        let mut bootstrap = Bootstrap::for_ticket(manifest, entropy);
        if let Some(in_service) = self.roster_manifest.as_ref().filter(|other| other.relays != manifest.relays) {
            let mut relays = Bootstrap::for_ticket(in_service, entropy).relays;
            relays.retain(|relay| !bootstrap.relays.contains(relay));
            bootstrap.relays.extend(relays);
        }
        bootstrap
    }

    pub fn sign_ticket(&self, TicketRequest { id: subscriber, serial, public_key }: TicketRequest) -> TicketFile {
        // The membership service returns the same link for each request, from any instance.
        let is_repeatable = matches!(self.signer.credential.get_unverified().role, Role::Membership(_));
        let parts: [&[u8]; 3] = [&self.channel.0, &subscriber.0, &serial.0.to_be_bytes()];
        let public_seed = u64::from_le_bytes(truncate(&subscriber.0));
        let mut sampling_entropy = if is_repeatable { Entropy::from_seed(public_seed) } else { Entropy::from_system() };
        let bootstrap = self.create_bootstrap(&mut sampling_entropy);
        let (public_key, identity) = match public_key {
            Some(public_key) => (public_key, None),
            None => {
                let identity = match is_repeatable {
                    true => self.signer.identity.derive_child("blindrelay member link", &parts).shorten_seed(),
                    false => Identity::from_short_seed(&Entropy::from_system().generate_array().into()),
                };
                (*identity.public(), Some(identity))
            }
        };
        let ticket = Ticket { channel: self.channel, subscriber, serial, expiry: self.expiry, identity: public_key };
        let channel_secret = self.channel_secret.as_ref().and_then(|secret| match identity {
            Some(_) => Some(StoredChannelSecret::Plain(secret.clone())),
            None => {
                secret.seal(&self.channel, &self.signer.identity, &public_key.exchange).map(StoredChannelSecret::Sealed)
            }
        });
        TicketFile {
            organization: *self.trust.organization(),
            bootstrap,
            ticket: self.signer.sign(ticket),
            identity,
            channel_secret: channel_secret.unwrap_or_default(),
        }
    }
}
