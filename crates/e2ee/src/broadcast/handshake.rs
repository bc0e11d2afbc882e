//! The expensive part of an admission: the Noise handshake and the ticket's signatures.

use blindrelay_proto::noise::{Handshake, Pattern};
use blindrelay_proto::{
    Entropy, ExchangeKey, Identity, Serial, StreamHeader, SubscriberId, Trust, UnixTime, VerifyingKey, codec,
};

use super::signal::{Application, Refusal, derive_leaf_key, encode_prologue};
use crate::channel::SignalChannel;
use crate::wrap::SecretKey;

/// A truncated hash of a first handshake message.
pub type HelloId = [u8; 16];

/// One viewer's handshake, which may run on any thread. It holds no frame key.
pub struct HandshakeJob {
    pub(super) hello_id: HelloId,
    pub(super) message: Vec<u8>,
    pub(super) wall: UnixTime,
    pub(super) header: StreamHeader,
    pub(super) identity: Identity,
    pub(super) trust: Trust,
    pub(super) entropy: Entropy,
}

/// The outcome of a [`HandshakeJob`], for [`handle_job_result`](super::BroadcastSender::handle_job_result).
pub struct HandshakeResult {
    pub(super) hello_id: HelloId,
    /// `None` if the message was not authentic.
    pub(super) handshake: Option<Box<FinishedHandshake>>,
}

pub struct FinishedHandshake {
    pub reply: Vec<u8>,
    pub channel: SignalChannel,
    pub leaf_key: SecretKey,
    pub applicant: Result<Applicant, Refusal>,
}

/// A device that has proved that it holds a correctly signed ticket. Revocations are checked later.
#[derive(Clone, Copy)]
pub struct Applicant {
    pub subscriber: SubscriberId,
    pub serial: Serial,
    /// The earlier of the expiries of the ticket and of its issuer's credential.
    pub expiry: UnixTime,
    pub issuer: VerifyingKey,
    /// Tells a subscriber's tickets apart.
    pub ticket_key: ExchangeKey,
    pub device: u64,
    pub is_resuming: bool,
    pub attempt: u64,
}

impl HandshakeJob {
    /// Performs five X25519 operations and verifies the ticket.
    pub fn run(mut self) -> HandshakeResult {
        HandshakeResult { hello_id: self.hello_id, handshake: self.respond().map(Box::new) }
    }

    fn respond(&mut self) -> Option<FinishedHandshake> {
        let pattern = Pattern::IkResponder { identity: &self.identity };
        let mut handshake = Handshake::new(pattern, &encode_prologue(&self.header), &mut self.entropy);
        let application = codec::decode(&handshake.read_message(&self.message).ok()?).ok()?;
        let applicant = self.verify_application(&application, handshake.get_peer_key()?);
        let reply = handshake.write_message(&[]).ok()?;
        let secrets = handshake.split();
        let (channel, leaf_key) = (SignalChannel::new(&secrets), derive_leaf_key(&secrets.receiving));
        Some(FinishedHandshake { reply, channel, leaf_key, applicant })
    }

    fn verify_application(&self, application: &Application, peer_key: ExchangeKey) -> Result<Applicant, Refusal> {
        let ticket = self.trust.verify(&application.ticket, self.wall)?;
        if ticket.channel != self.header.channel || ticket.identity.exchange != peer_key {
            return Err(Refusal::InvalidTicket);
        }
        let credential = application.ticket.credential.get_unverified();
        Ok(Applicant {
            subscriber: ticket.subscriber,
            serial: ticket.serial,
            expiry: ticket.expiry.min(credential.expiry),
            issuer: credential.identity.signing,
            ticket_key: peer_key,
            device: application.device,
            is_resuming: application.is_resuming,
            attempt: application.attempt,
        })
    }
}
