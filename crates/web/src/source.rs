//! How a source starts: from the invite in a link.

use blindrelay_client_core::{CallNode, TrustHolder};
use blindrelay_proto::text::{FormatError, Kind};
use blindrelay_proto::{Entropy, Invite, Role, Trust, UnixTime};
use wasm_bindgen::prelude::*;

use crate::call::{CallParty, get_refusal_name};
use crate::clock::Clock;
use crate::driver::read_clock;
use crate::site::{parse_record, read_site_trust};

/// Returns whether the invite in `invite_text` leads to a studio. Throws the name of a state unless it can be dialed from
/// the site of `manifest_text`.
#[wasm_bindgen(js_name = checkInvite)]
pub fn check_invite(invite_text: &str, manifest_text: &str) -> Result<bool, String> {
    let (invite, _) = read_invite(invite_text, manifest_text, read_clock(&mut Clock::default()).wall)?;
    Ok(matches!(invite.pass.credential.get_unverified().role, Role::Publisher(_)))
}

/// Returns a source that dials. Throws as `checkInvite` does.
#[wasm_bindgen(js_name = dialInvite)]
pub fn dial_invite(invite_text: &str, manifest_text: &str, has_web_transport: bool) -> Result<CallParty, String> {
    let (invite, trust) = read_invite(invite_text, manifest_text, read_clock(&mut Clock::default()).wall)?;
    Ok(CallParty::new(has_web_transport, |now| {
        let mut node = CallNode::new_caller(invite, now, Entropy::from_system());
        node.merge_trust(&trust);
        node
    }))
}

/// The manifest names the site's organization, so a stranger's link cannot start a call under the site's origin.
fn read_invite(text: &str, manifest_text: &str, wall: UnixTime) -> Result<(Invite, Trust), &'static str> {
    let decode_invite = || {
        let record = parse_record(text, Kind::Invite)?;
        Invite::decode_body(record.version, &record.body)
    };
    let invite = decode_invite().map_err(|error| match error {
        FormatError::Missing if text.trim().is_empty() => "no-invite",
        FormatError::Kind { .. } => "not-an-invite",
        _ => "damaged-invite",
    })?;
    let trust = read_site_trust(manifest_text)?;
    trust.verify(&invite.pass, wall).map_err(get_refusal_name)?;
    Ok((invite, trust))
}
