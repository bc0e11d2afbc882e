//! Who gets service: holders of a ticket, pass or credential, the relays of the manifest, and enrolled relays.

use blindrelay_proto::{Credential, DistributorId, Role, StreamId, Trust, TrustError, UnixTime, VerifyingKey};
use blindrelay_session::message::{Admission, Hello, PROOF_CONTEXT};

/// What a peer does on its link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerRole {
    Viewer,
    Publisher,
    /// A relay that connected to this one.
    Child,
    /// A relay that this one connected to.
    Parent,
    Reporter,
    Source,
    /// A relay that acts as a source of a line.
    Transit,
    Administrator,
    /// An enrolled relay, on the link that keeps it listed.
    Registrant,
}

impl PeerRole {
    /// Returns whether the peer takes part in the stream of its hello.
    pub fn has_stream(self) -> bool {
        !matches!(self, Self::Administrator | Self::Registrant)
    }
}

/// The basis on which a peer was admitted, which can lapse later.
#[derive(Clone, Copy, Debug)]
pub struct Grant {
    pub role: PeerRole,
    /// The key that the peer proved.
    pub key: VerifyingKey,
    /// The credential's key and the earliest expiry in the chain; `None` for a relay of the manifest.
    issuer: Option<(VerifyingKey, UnixTime)>,
}

impl Grant {
    /// Checks the admission of `hello`, that it covers the stream, and its proof over the link's `channel_binding`.
    pub fn verify(
        hello: &Hello,
        channel_binding: &[u8; 32],
        trust: &Trust,
        wall: UnixTime,
    ) -> Result<Self, TrustError> {
        let create = |role, key, issuer: &Credential, expiry: UnixTime, stream: StreamId| {
            let grant = Self { role, key, issuer: Some((issuer.identity.signing, expiry.min(issuer.expiry))) };
            (stream == hello.stream).then_some(grant).ok_or(TrustError::Unauthorized)
        };
        let grant = match &hello.admission {
            Admission::Ticket(signed) => {
                let ticket = trust.verify(signed, wall)?;
                create(
                    PeerRole::Viewer,
                    ticket.identity.signing,
                    signed.credential.get_unverified(),
                    ticket.expiry,
                    ticket.channel,
                )?
            }
            Admission::Pass(signed) => {
                let (pass, reporter) = (trust.verify(signed, wall)?, signed.credential.get_unverified());
                create(
                    PeerRole::Source,
                    pass.identity.signing,
                    reporter,
                    pass.expiry,
                    StreamId::for_line(&reporter.identity.signing),
                )?
            }
            Admission::Credential(signed) => {
                let credential = trust.verify_credential(signed, wall)?;
                let line = StreamId::for_line(&credential.identity.signing);
                let (role, stream) = match credential.role {
                    // A studio takes its guest's call on the line of its own key.
                    Role::Publisher(_) if hello.stream == line => (PeerRole::Reporter, line),
                    Role::Publisher(channel) => (PeerRole::Publisher, channel),
                    Role::Reporter => (PeerRole::Reporter, line),
                    Role::Administrator | Role::Monitor => (PeerRole::Administrator, hello.stream),
                    Role::Distributor | Role::Membership(_) | Role::Enrollment { .. } => {
                        return Err(TrustError::Unauthorized);
                    }
                };
                create(role, credential.identity.signing, credential, credential.expiry, stream)?
            }
            Admission::Distributor { credential, channel } => {
                let credential = trust.verify_credential(credential, wall)?;
                let key = (credential.role == Role::Distributor).then_some(credential.identity.signing);
                let key = key.ok_or(TrustError::Unauthorized)?;
                let stream = DistributorId::for_key(&key).get_key_stream(channel);
                create(PeerRole::Publisher, key, credential, credential.expiry, stream)?
            }
            Admission::Enrollment(signed) => {
                let (key, credential) = (trust.verify(signed, wall)?.0.signing_key, signed.credential.get_unverified());
                create(PeerRole::Registrant, key, credential, credential.expiry, hello.stream)?
            }
            Admission::Relay(key) => {
                let credential = trust.enrolled_relays().find_record(key).map(|it| it.credential.get_unverified());
                Self { role: PeerRole::Child, key: *key, issuer: credential.map(|it| (it.identity.signing, it.expiry)) }
            }
            Admission::Transit(key) => Self { role: PeerRole::Transit, key: *key, issuer: None },
        };
        grant.check_validity(trust, wall)?;
        grant
            .key
            .verify(PROOF_CONTEXT, &[channel_binding], &hello.proof)
            .then_some(grant)
            .ok_or(TrustError::InvalidSignature)
    }

    /// Returns whether the peer is a relay that an enrollment credential has added.
    pub fn is_enrolled(&self) -> bool {
        matches!(self.role, PeerRole::Child | PeerRole::Registrant) && self.issuer.is_some()
    }

    /// Checks that the grant has not expired, been revoked or left the manifest.
    pub fn check_validity(&self, trust: &Trust, wall: UnixTime) -> Result<(), TrustError> {
        match self.issuer {
            Some((_, expiry)) if wall >= expiry => Err(TrustError::Expired),
            Some((issuer, _)) if trust.is_revoked(&issuer) => Err(TrustError::Revoked),
            Some(_) => Ok(()),
            None => trust
                .manifest()
                .is_some_and(|manifest| manifest.relays.iter().any(|relay| relay.signing_key == self.key))
                .then_some(())
                .ok_or(TrustError::Unauthorized),
        }
    }
}
