//! Reads the ticket in a link, and the manifest that the site serves beside the player.

use blindrelay_proto::text::{FormatError, Kind, Protection, TextRecord};
use blindrelay_proto::{Manifest, Reachable, Signed, TicketFile, Trust, UnixTime, VerifyingKey, ViewerAccess, codec};

/// Returns the ticket with the relays that have a gateway, and the site's manifest. An error is the name of the state
/// that explains the failure.
///
/// The manifest names the site's organization, so a stranger's link cannot show a broadcast under the site's origin.
/// Its relays are tried besides the ticket's, which may all have been replaced.
pub fn read_access(ticket_text: &str, manifest_text: &str) -> Result<(ViewerAccess, Trust), &'static str> {
    let mut access = read_ticket(ticket_text).map_err(|error| match error {
        FormatError::Missing => "no-ticket",
        FormatError::Version(_) => "incompatible",
        FormatError::KeyRequired | FormatError::PassphraseRequired => "needs-key",
        _ => "damaged-ticket",
    })?;
    let trust = read_manifest(manifest_text).ok_or("no-manifest")?;
    let manifest = trust.manifest().ok_or("no-manifest")?;
    if *trust.organization() != access.organization {
        return Err("foreign-ticket");
    }
    let relays = &mut access.bootstrap.relays;
    relays.splice(..0, manifest.relays.iter().map(Into::into));
    relays.retain(|relay| relay.list_gateways().next().is_some());
    // A relay that both list becomes one candidate with the gateways of both.
    relays.sort_by_key(|relay| relay.contact);
    relays.dedup_by(|later, earlier| {
        let is_same = later.contact == earlier.contact;
        if is_same {
            later.alternatives.retain(|endpoint| !earlier.alternatives.contains(endpoint));
            earlier.alternatives.append(&mut later.alternatives);
        }
        is_same
    });
    if relays.is_empty() { Err("no-gateway") } else { Ok((access, trust)) }
}

fn read_ticket(text: &str) -> Result<ViewerAccess, FormatError> {
    let record: TextRecord = text.parse()?;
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
