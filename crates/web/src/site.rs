//! Reads what a page that calls or holds a credential gets from its site and from its user.

use blindrelay_proto::text::{FormatError, Kind, TextRecord};
use blindrelay_proto::{Reachable, Trust};

use crate::access::read_manifest;

/// Returns the record in `text` if it is of the kind `expected`.
pub fn parse_record(text: &str, expected: Kind) -> Result<TextRecord, FormatError> {
    let record: TextRecord = text.parse()?;
    if record.kind == expected { Ok(record) } else { Err(FormatError::Kind { expected, found: record.kind }) }
}

/// Returns the site's manifest if a browser can use its relays. An error is the name of a state.
pub fn read_site_trust(manifest_text: &str) -> Result<Trust, &'static str> {
    let trust = read_manifest(manifest_text).ok_or("no-manifest")?;
    let has_gateway = trust
        .manifest()
        .is_some_and(|manifest| manifest.relays.iter().flat_map(Reachable::list_gateways).next().is_some());
    if has_gateway { Ok(trust) } else { Err("no-gateway") }
}
