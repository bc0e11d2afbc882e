//! Reads the ticket in a link, and the manifest that the site serves beside the player.

use blindrelay_proto::link::ShortTicket;
use blindrelay_proto::text::{FormatError, Kind, Protection, TextRecord};
use blindrelay_proto::{Entropy, Manifest, Signed, TicketFile, Trust, UnixTime, VerifyingKey, ViewerAccess, codec};
use zeroize::Zeroizing;

/// Returns the ticket with the relays that have a gateway, and the site's manifest. An error is the name of the state
/// that explains the failure.
///
/// The manifest names the site's organization, so a stranger's link cannot show a broadcast under the site's origin.
/// Its relays are tried besides the ticket's, which may all have been replaced.
pub fn read_access(
    ticket_text: &str,
    manifest_text: &str,
    now: UnixTime,
) -> Result<(ViewerAccess, Trust), &'static str> {
    let ticket = match read_ticket(ticket_text) {
        Err(FormatError::ManifestRequired) => Ok(expand_link(ticket_text, manifest_text, now)?),
        ticket => ticket,
    };
    let mut access = ticket.map_err(|error| match error {
        FormatError::Missing => "no-ticket",
        FormatError::Version(version) if !has_altered_version(ticket_text, version) => "incompatible",
        FormatError::Kind { found: Kind::Invite, .. } => "invite",
        FormatError::Kind { .. } => "not-a-ticket",
        FormatError::KeyRequired | FormatError::PassphraseRequired => "needs-key",
        _ => "damaged-ticket",
    })?;
    let trust = read_manifest(manifest_text).ok_or("no-manifest")?;
    let manifest = trust.manifest().ok_or("no-manifest")?;
    if *trust.organization() != access.organization {
        return Err("foreign-ticket");
    }
    access.bootstrap.merge_gateways(manifest);
    if access.bootstrap.relays.is_empty() { Err("no-gateway") } else { Ok((access, trust)) }
}

/// Returns the ticket of the short link in `text`.
fn expand_link(text: &str, manifest_text: &str, now: UnixTime) -> Result<ViewerAccess, &'static str> {
    let ticket = ShortTicket::parse(text).map_err(|_| "damaged-ticket")?;
    let trust = read_manifest(manifest_text).ok_or("no-manifest")?;
    // A manifest omits the issuers whose credentials have expired, and with them all their tickets.
    let state_name = if ticket.expiry() <= now { "expired" } else { "unknown-issuer" };
    let file = ticket.expand(&trust, &mut Entropy::from_system()).ok_or(state_name)?;
    file.into_access(None).map_err(|_| "damaged-ticket")
}

/// Returns whether the checksum of the record in `text`, which states `version`, is that of a supported version.
fn has_altered_version(text: &str, version: u32) -> bool {
    let replace_version =
        |supported: u32| Zeroizing::new(text.replace(&format!("-{version}-"), &format!("-{supported}-")));
    (1..=Kind::Ticket.get_version()).any(|supported| replace_version(supported).parse::<TextRecord>().is_ok())
}

fn read_ticket(text: &str) -> Result<ViewerAccess, FormatError> {
    let record: TextRecord = text.parse()?;
    if !matches!(record.kind, Kind::Ticket | Kind::KeylessTicket) {
        return Err(FormatError::Kind { expected: Kind::Ticket, found: record.kind });
    }
    if record.protection != Protection::None {
        return Err(FormatError::PassphraseRequired);
    }
    TicketFile::decode_body(record.kind, record.version, &record.body)?.into_access(None)
}

/// Accepts an expired manifest, since it serves only to find a relay, which supplies the current one.
pub fn read_manifest(text: &str) -> Option<Trust> {
    let record = text.parse::<TextRecord>().ok().filter(|record| record.kind == Kind::Manifest)?;
    let ((organization, manifest), _forks): ((VerifyingKey, Signed<Manifest>), _) =
        codec::decode_prefix(&record.body).ok()?;
    Trust::with_manifest(organization, manifest, UnixTime(0)).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn state_names_the_likely_cause_of_an_unusable_link() {
        let encode_record = |kind, version| {
            TextRecord { version, ..TextRecord::new(kind, Protection::None, vec![7; 40]) }.encode().to_string()
        };
        for (text, expected) in [
            (encode_record(Kind::Ticket, 9), "incompatible"),
            (encode_record(Kind::Ticket, 2).replace("-2-", "-9-"), "damaged-ticket"),
            (encode_record(Kind::Invite, 2), "invite"),
            (encode_record(Kind::Credential, 2), "not-a-ticket"),
        ] {
            assert_eq!(read_access(&text, "", UnixTime(0)).err(), Some(expected));
        }
    }
}
