//! Tickets and invites as text.

use blindrelay_proto::{
    Bootstrap, Entropy, Identity, Invite, InviteId, Pass, Signer, StreamId, TicketFile, Trust, UnixTime, ViewerAccess,
};
use zeroize::Zeroizing;

use super::{FormatError, InviteEntry, Kind, Record};

impl Record for TicketFile {
    const KIND: Kind = Kind::Ticket;

    fn decode_body(kind: Kind, version: u32, body: &[u8]) -> Result<Self, FormatError> {
        Self::decode_body(kind, version, body)
    }
}

impl Record for ViewerAccess {
    const KIND: Kind = Kind::Ticket;

    fn decode_body(kind: Kind, version: u32, body: &[u8]) -> Result<Self, FormatError> {
        TicketFile::decode_body(kind, version, body)?.try_into()
    }
}

impl Record for Invite {
    const KIND: Kind = Kind::Invite;

    fn decode_body(_kind: Kind, version: u32, body: &[u8]) -> Result<Self, FormatError> {
        Self::decode_body(version, body)
    }
}

/// Returns a new invite to the line of `reporter`, and the entry with which the reporter's listener accepts it.
/// The command `call listen` also needs [`insert_confirmation`](super::InviteRevocations::insert_confirmation).
pub fn create_invite(
    reporter: &Signer,
    trust: &Trust,
    expiry: UnixTime,
    entropy: &mut Entropy,
) -> (Invite, InviteEntry) {
    create_invite_in_zone(reporter, trust, None, expiry, entropy)
}

/// Like [`create_invite`], for a reporter who listens in `zone`. The source then calls through a relay of that zone.
pub fn create_invite_in_zone(
    reporter: &Signer,
    trust: &Trust,
    zone: Option<&str>,
    expiry: UnixTime,
    entropy: &mut Entropy,
) -> (Invite, InviteEntry) {
    let line = StreamId::for_line(&reporter.identity.public().signing);
    let identity = Identity::generate(entropy);
    let entry =
        InviteEntry { id: InviteId(entropy.generate_array()), psk: Zeroizing::new(entropy.generate_array()), expiry };
    let invite = Invite {
        organization: *trust.organization(),
        bootstrap: trust.manifest().map(|manifest| Bootstrap::for_invite(manifest, &line, zone)).unwrap_or_default(),
        pass: reporter.sign(Pass { invite: entry.id, expiry, identity: *identity.public() }),
        identity,
        psk: entry.psk.clone(),
    };
    (invite, entry)
}
