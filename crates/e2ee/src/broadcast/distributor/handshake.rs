//! The expensive part of an admission: the Noise handshake and the ticket's signatures.

use blindrelay_proto::distribution::Applicant;
use blindrelay_proto::noise::{Handshake, Pattern};
use blindrelay_proto::{
    Credential, Delegated, Entropy, ExchangeKey, Identity, Incarnation, Role, Serial, Signed, StreamHeader, StreamId,
    SubscriberId, Trust, UnixTime, VerifyingKey, codec,
};

use crate::broadcast::signal::{EarlierRun, JoinRequest, Refusal, ViewerSignal, derive_leaf_key, encode_prologue};
use crate::channel::SignalChannel;
use crate::wrap::SecretKey;

/// A truncated hash of a hello.
pub type HelloId = [u8; 16];

/// One viewer's handshake, which may run on any thread. It holds no frame key.
pub struct HandshakeJob {
    pub(super) hello_id: HelloId,
    /// An encoded [`ViewerSignal::Hello`].
    pub(super) hello: Vec<u8>,
    pub(super) wall: UnixTime,
    pub(super) header: StreamHeader,
    pub(super) identity: Identity,
    pub(super) trust: Trust,
    pub(super) entropy: Entropy,
}

/// The outcome of a [`HandshakeJob`], for [`handle_job_result`](super::Distributor::handle_job_result).
pub struct HandshakeResult {
    pub(super) hello_id: HelloId,
    pub(super) origin: (StreamId, Incarnation),
    /// `None` if the message was not authentic.
    pub(super) handshake: Option<Box<FinishedHandshake>>,
}

pub struct FinishedHandshake {
    pub reply: Vec<u8>,
    pub channel: SignalChannel,
    pub leaf_key: SecretKey,
    pub ticket: Result<VerifiedTicket, Refusal>,
    /// The grant's `first_timestamp_ms`, once the subscriber's other sessions have been checked.
    pub first_timestamp_ms: Option<u64>,
}

/// A correctly signed ticket, and the device that has proved that it holds it. Revocations are checked later.
#[derive(Clone, Copy)]
pub struct VerifiedTicket {
    pub subscriber: SubscriberId,
    pub serial: Serial,
    /// The earlier of the expiries of the ticket and of its issuer's credential.
    pub expiry: UnixTime,
    pub issuer: VerifyingKey,
    /// Whether the issuer is a membership service.
    pub is_member_link: bool,
    /// Tells a subscriber's tickets apart.
    pub key: ExchangeKey,
    pub device: u64,
    pub is_resuming: bool,
    pub attempt: u64,
    pub earlier_run: EarlierRun,
}

impl VerifiedTicket {
    pub fn create_applicant(&self, hello_id: HelloId) -> Applicant {
        Applicant { subscriber: self.subscriber, serial: self.serial, hello_id }
    }
}

impl HandshakeResult {
    /// Returns the stream whose hello it answers.
    pub fn stream(&self) -> StreamId {
        self.origin.0
    }

    /// Returns what to ask the roster, if the signatures of the ticket verified.
    pub fn get_applicant(&self) -> Option<Applicant> {
        Some(self.handshake.as_ref()?.ticket.ok()?.create_applicant(self.hello_id))
    }
}

impl HandshakeJob {
    /// Performs five X25519 operations and verifies the ticket.
    pub fn run(mut self) -> HandshakeResult {
        let origin = (self.header.channel, self.header.incarnation);
        HandshakeResult { hello_id: self.hello_id, origin, handshake: self.respond().map(Box::new) }
    }

    fn respond(&mut self) -> Option<FinishedHandshake> {
        let ViewerSignal::Hello { issuer, handshake: message, .. } = codec::decode(&self.hello).ok()? else {
            return None;
        };
        let pattern = Pattern::IkResponder { identity: &self.identity };
        let mut handshake = Handshake::new(pattern, &encode_prologue(&self.header, &issuer), &mut self.entropy);
        let request = codec::decode(&handshake.read_message(message).ok()?).ok()?;
        let ticket = self.verify_request(request, *issuer, handshake.get_peer_key()?);
        let reply = handshake.write_message(&[]).ok()?;
        let secrets = handshake.split();
        let (channel, leaf_key) = (SignalChannel::new(&secrets), derive_leaf_key(&secrets.receiving));
        Some(FinishedHandshake { reply, channel, leaf_key, ticket, first_timestamp_ms: None })
    }

    fn verify_request(
        &self,
        request: JoinRequest,
        issuer: Signed<Credential>,
        peer_key: ExchangeKey,
    ) -> Result<VerifiedTicket, Refusal> {
        let record = request.ticket.expand(self.header.get_ticket_channel(), peer_key);
        let delegated = Delegated { credential: issuer, record };
        let ticket = self.trust.verify(&delegated, self.wall)?;
        let credential = delegated.credential.get_unverified();
        Ok(VerifiedTicket {
            subscriber: ticket.subscriber,
            serial: ticket.serial,
            expiry: ticket.expiry.min(credential.expiry),
            issuer: credential.identity.signing,
            is_member_link: matches!(credential.role, Role::Membership(_)),
            key: peer_key,
            device: request.device,
            is_resuming: request.is_resuming,
            attempt: request.attempt,
            earlier_run: request.earlier_run,
        })
    }
}
