//! The reporter's side of an invite.

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{Bootstrap, Entropy, Identity, Invite, InviteId, Pass, Signer, StreamId, Trust, UnixTime};

/// What a listener needs to accept calls under one invite.
#[derive(Clone, Serialize, Deserialize)]
pub struct InviteEntry {
    /// The invite's identifier.
    pub id: InviteId,
    /// The pre-shared key.
    pub psk: Zeroizing<[u8; 32]>,
    /// The first second at which the invite is invalid.
    pub expiry: UnixTime,
}

/// Returns a new invite to the line of `reporter`, and the entry with which the reporter's listener accepts it.
/// If the reporter listens in a `zone`, the source calls through a relay of that zone.
pub fn create_invite_in_zone(
    reporter: &Signer,
    trust: &Trust,
    zone: Option<&str>,
    expiry: UnixTime,
    entropy: &mut Entropy,
) -> (Invite, InviteEntry) {
    let line = StreamId::for_line(&reporter.identity.public().signing);
    let identity = Identity::generate(entropy);
    let (id, psk) = crate::link::derive_invite_keys(&identity);
    let entry = InviteEntry { id, psk, expiry };
    let invite = Invite {
        organization: *trust.organization(),
        bootstrap: trust.manifest().map(|manifest| Bootstrap::for_invite(manifest, &line, zone)).unwrap_or_default(),
        pass: reporter.sign(Pass { invite: entry.id, expiry, identity: *identity.public() }),
        identity,
        psk: entry.psk.clone(),
    };
    (invite, entry)
}
