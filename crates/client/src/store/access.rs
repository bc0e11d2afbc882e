//! Tickets and invites as text.

use blindrelay_proto::{Entropy, Invite, Signer, TicketFile, Trust, UnixTime, ViewerAccess, create_invite_in_zone};
use zeroize::Zeroizing;

use super::{FormatError, InviteEntry, Kind, Record, TicketShortener};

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

/// Returns the link that opens `record`, a ticket or an invite, in the page at `page_url`.
pub fn format_link(page_url: impl AsRef<str>, record: &impl Record) -> Zeroizing<String> {
    Zeroizing::new([page_url.as_ref(), "#", &record.to_text()].concat())
}

/// Like [`format_link`], in the short form if there is a `shortener` and `ticket` has one.
pub fn format_ticket_link(
    page_url: impl AsRef<str>,
    ticket: &TicketFile,
    shortener: Option<&TicketShortener>,
) -> Zeroizing<String> {
    join_link(page_url.as_ref(), shortener.and_then(|shortener| shortener.format_fragment(ticket)), ticket)
}

/// Like [`format_link`], in the short form if `invite` has one.
pub fn format_invite_link(page_url: impl AsRef<str>, invite: &Invite) -> Zeroizing<String> {
    join_link(page_url.as_ref(), invite.format_fragment(), invite)
}

fn join_link(page_url: &str, fragment: Option<Zeroizing<String>>, record: &impl Record) -> Zeroizing<String> {
    fragment.map_or_else(|| format_link(page_url, record), |fragment| Zeroizing::new([page_url, &fragment].concat()))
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
