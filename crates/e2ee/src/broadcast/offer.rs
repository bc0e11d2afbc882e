//! Shares, and the messages in which a sender offers them to an external distributor.
//!
//! The messages travel on a link, and have a Noise session of their own. That authenticates the sender's credential, and
//! keeps the shares out of the link's buffers, which are not erased.

use std::time::Duration;

use blindrelay_proto::distribution::{ClaimKey, ShareLabel};
use blindrelay_proto::identity::derive_secret;
use blindrelay_proto::noise::{Handshake, Pattern};
use blindrelay_proto::{
    Credential, Entropy, ExchangeKey, Identity, Instant, Now, Role, Signed, Signer, StreamId, Trust, codec,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::question::{QuestionBatch, QuestionRequest};
use crate::audit::{Auditor, Scope};
use crate::channel::SignalChannel;
use crate::wrap::SecretKey;

/// A share is erased this long after it was drawn. That bounds what a joiner can read, whatever an offer says.
pub const SHARE_LIFETIME: Duration = Duration::from_secs(12);

/// A sender's request to give a share to the subscribers that are not removed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Offer {
    /// The generation of the share.
    pub label: ShareLabel,
    pub(super) share: SecretKey,
    /// The time since the share was drawn.
    pub(super) age_ms: u32,
    /// Joiners need the incarnation's shares from this generation on.
    pub(super) first_generation: u64,
}

impl Offer {
    /// Returns a value that nobody can compute before the share exists, and that reveals nothing about it.
    pub fn compute_binding(&self) -> [u8; 16] {
        *derive_secret(&*self.share, "blindrelay offer binding")
    }
}

/// What a distributor tells a sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DistributorReport {
    /// A relay has the key update with this share.
    Stored(ShareLabel),
    /// A viewer has joined, which may need a keyframe.
    Admitted {
        /// Whether an earlier run of the viewer may have accepted every keyframe so far.
        may_refuse_keyframe: bool,
    },
}

/// A sender's message in an [`OfferSession`].
#[derive(Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum SenderMessage {
    Offer(Offer),
    Questions(QuestionRequest),
}

/// A distributor's message in an [`OfferSession`].
#[derive(Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum DistributorMessage {
    Report(DistributorReport),
    Questions(QuestionBatch),
}

#[derive(Serialize, Deserialize)]
struct SenderHello {
    credential: Signed<Credential>,
    /// The first message of `IK`, whose payload is the channel's [`ClaimKey`].
    handshake: Vec<u8>,
}

fn encode_prologue(channel_binding: &[u8; 32]) -> Vec<u8> {
    [b"blindrelay offers 1", &channel_binding[..]].concat()
}

/// A sender's unfinished handshake with a distributor.
pub struct OfferHandshake {
    handshake: Handshake,
    started_at: Instant,
}

impl OfferHandshake {
    /// Returns the handshake of the publisher `signer` with `distributor`, and the first message for the link with
    /// `channel_binding`. Returns `None` if `signer` has no channel secret.
    pub fn start(
        now: Instant,
        signer: &Signer,
        distributor: &ExchangeKey,
        channel_binding: &[u8; 32],
        entropy: &mut Entropy,
    ) -> Option<(Self, Bytes)> {
        let payload = Zeroizing::new(codec::encode(&signer.channel_secret.as_ref()?.derive_claim_key()));
        let pattern = Pattern::IkInitiator { identity: &signer.identity, responder: distributor };
        let mut handshake = Handshake::new(pattern, &encode_prologue(channel_binding), entropy);
        let hello =
            SenderHello { credential: signer.credential.clone(), handshake: handshake.write_message(&payload).ok()? };
        Some((Self { handshake, started_at: now }, codec::encode(&hello).into()))
    }

    /// Returns the session, if `reply` is the distributor's.
    pub fn finish(mut self, reply: &[u8]) -> Option<OfferSession> {
        self.handshake.read_message(reply).ok()?;
        Some(OfferSession::new(self.started_at, self.handshake))
    }
}

/// A publisher that a distributor has authenticated.
pub struct AcceptedSender {
    /// It was valid at the time of the hello.
    pub credential: Signed<Credential>,
    /// The channel of that credential.
    pub channel: StreamId,
    /// The key of that channel's claims.
    pub claim_key: ClaimKey,
    /// Opens the publisher's offers.
    pub session: OfferSession,
}

impl AcceptedSender {
    /// Returns the publisher that sent `hello` to `identity` on the link with `channel_binding`, and the reply.
    pub fn accept(
        now: Now,
        hello: &[u8],
        identity: &Identity,
        trust: &Trust,
        channel_binding: &[u8; 32],
        entropy: &mut Entropy,
    ) -> Option<(Self, Bytes)> {
        let SenderHello { credential, handshake: message } = codec::decode(hello).ok()?;
        let Credential { role: Role::Publisher(channel), identity: keys, .. } =
            *trust.verify_credential(&credential, now.wall).ok()?
        else {
            return None;
        };
        let mut handshake =
            Handshake::new(Pattern::IkResponder { identity }, &encode_prologue(channel_binding), entropy);
        let claim_key = codec::decode(&handshake.read_message(&message).ok()?).ok()?;
        handshake.get_peer_key().filter(|key| *key == keys.exchange)?;
        let reply = handshake.write_message(&[]).ok()?;
        Some((
            Self { credential, channel, claim_key, session: OfferSession::new(now.instant, handshake) },
            reply.into(),
        ))
    }
}

/// Either end of the session between a sender and a distributor.
pub struct OfferSession {
    channel: SignalChannel,
    started_at: Instant,
}

impl OfferSession {
    fn new(started_at: Instant, mut handshake: Handshake) -> Self {
        Self { channel: SignalChannel::new(&handshake.split()), started_at }
    }

    fn seal_message(&mut self, now: Instant, message: &impl Serialize) -> Bytes {
        let auditor = Auditor { scope: Scope { stream: StreamId([0; 16]), incarnation: 0 }, key_log: None };
        self.channel.seal((now - self.started_at).as_millis() as u64, message, &auditor).into()
    }

    /// Encrypts `message` for the distributor.
    pub fn seal_sender_message(&mut self, now: Instant, message: &SenderMessage) -> Bytes {
        self.seal_message(now, message)
    }

    /// Encrypts `message` for the sender.
    pub fn seal_distributor_message(&mut self, now: Instant, message: &DistributorMessage) -> Bytes {
        self.seal_message(now, message)
    }

    /// Returns the sender's message in `sealed`, if it is authentic and new.
    pub fn open_sender_message(&mut self, sealed: &[u8]) -> Option<SenderMessage> {
        self.channel.open(sealed).ok()
    }

    /// Returns the distributor's message in `sealed`, if it is authentic and new.
    pub fn open_distributor_message(&mut self, sealed: &[u8]) -> Option<DistributorMessage> {
        self.channel.open(sealed).ok()
    }
}
