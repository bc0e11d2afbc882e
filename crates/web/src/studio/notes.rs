//! Seals what a studio stores besides its invites: the title and the subscribers' questions.

use blindrelay_proto::Entropy;
use blindrelay_proto::record_cipher::{ListKey, Secret};
use blindrelay_proto::text::{Kind, Protection, TextRecord};
use wasm_bindgen::prelude::*;

use crate::desk::Desk;
use crate::site::parse_record;

/// The notes share the envelope and the key of the invite lists. No list starts with these bytes, which would be a count
/// that overflows, so neither opens as the other.
const PREFIX: &[u8] = b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xffstudio notes";

#[wasm_bindgen]
impl Desk {
    /// Returns `text` sealed under a key of the credential.
    #[wasm_bindgen(js_name = sealNotes)]
    pub fn seal_notes(&self, text: &str) -> String {
        let record = TextRecord::new(Kind::InviteList, Protection::None, [PREFIX, text.as_bytes()].concat());
        let key = ListKey::for_identity(&self.signer.identity);
        record.encrypt_body(Secret::Key(&key), &mut Entropy::from_system()).encode().to_string()
    }

    /// Returns the text of a result of `sealNotes`, or `undefined` for anything else.
    #[wasm_bindgen(js_name = openNotes)]
    pub fn open_notes(&self, sealed: &str) -> Option<String> {
        let record = parse_record(sealed, Kind::InviteList).ok().filter(|it| it.protection == Protection::Key)?;
        let body = record.decrypt_body(Some(Secret::Key(&ListKey::for_identity(&self.signer.identity)))).ok()?;
        String::from_utf8(body.strip_prefix(PREFIX)?.into()).ok()
    }
}
