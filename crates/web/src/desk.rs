//! The credential and the invites of a reporter, or of an editor's studio.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_client_core::{CallNode, TrustHolder};
use blindrelay_e2ee::AnswerMode;
use blindrelay_proto::record_cipher::{ListKey, Secret};
use blindrelay_proto::text::{FormatError, Kind, Protection, TextRecord};
use blindrelay_proto::{Entropy, InviteEntry, Role, Signer, Trust, UnixTime, codec, create_invite_in_zone};
use serde::{Deserialize, Serialize};
use wasm_bindgen::prelude::*;

use crate::call::{CallParty, get_refusal_name};
use crate::clock::Clock;
use crate::credential::open_credential;
use crate::driver::read_clock;
use crate::site::{parse_record, read_site_trust};

const MAX_NAME_LENGTH: usize = 64;
const MAX_INVITE_COUNT: usize = 4096;

/// The body of an invite list, as the command line stores it.
type InviteList = BTreeMap<String, InviteEntry>;

/// The stored state: three sealed invite lists.
#[derive(Serialize, Deserialize)]
struct StoredLists {
    confirmed: String,
    unconfirmed: String,
    revoked: String,
}

/// A row of the page's table. `player/src/credential/messages.d.ts` declares the same type.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct InviteRow<'a> {
    id: String,
    name: &'a str,
    expiry_ms: f64,
    is_confirmed: bool,
}

/// An unlocked desk. Its methods throw the name of a state. After a change, store `encodeLists` and call `applyInvites`.
#[wasm_bindgen]
pub struct Desk {
    pub(crate) signer: Signer,
    encrypted_credential: String,
    pub(crate) trust: Trust,
    /// The invites that this desk has made or confirmed. No other can call.
    confirmed: InviteList,
    /// The imported invites. The file may be older than a revocation.
    unconfirmed: InviteList,
    /// By identifier, until their expiry. An import leaves them out, and their sources are told the reason.
    revoked: InviteList,
}

#[wasm_bindgen]
impl Desk {
    /// Opens a reporter's credential, without invites. An unencrypted one gets `passphrase`.
    #[wasm_bindgen(constructor)]
    pub fn new(credential_text: &str, passphrase: &str, manifest_text: &str) -> Result<Self, String> {
        Ok(Self::open(|| open_credential(credential_text, passphrase), manifest_text, |role| role == Role::Reporter)?)
    }

    /// Returns the credential's text under its passphrase.
    #[wasm_bindgen(js_name = getEncryptedCredential)]
    pub fn get_encrypted_credential(&self) -> String {
        self.encrypted_credential.clone()
    }

    /// Returns the lists to store, sealed under a key of the credential.
    #[wasm_bindgen(js_name = encodeLists)]
    pub fn encode_lists(&self) -> Result<JsValue, JsValue> {
        let [confirmed, unconfirmed, revoked] =
            [&self.confirmed, &self.unconfirmed, &self.revoked].map(|list| self.seal_list(list));
        Ok(serde_wasm_bindgen::to_value(&StoredLists { confirmed, unconfirmed, revoked })?)
    }

    /// Returns all invites that are not revoked as one sealed list, for `importList`.
    #[wasm_bindgen(js_name = encodeBackup)]
    pub fn encode_backup(&self) -> Result<String, String> {
        let list = InviteList::from_iter(self.confirmed.clone().into_iter().chain(self.unconfirmed.clone()));
        // An empty file could replace a good backup.
        if list.is_empty() { Err("empty-backup".to_owned()) } else { Ok(self.seal_list(&list)) }
    }

    /// Replaces the lists by a result of `encodeLists`.
    #[wasm_bindgen(js_name = loadLists)]
    pub fn load_lists(&mut self, lists: JsValue) -> Result<(), String> {
        let lists: StoredLists = serde_wasm_bindgen::from_value(lists).map_err(|_| "damaged-list")?;
        let decode_list = |text: &str| self.decode_list(text, true);
        (self.confirmed, self.unconfirmed, self.revoked) =
            (decode_list(&lists.confirmed)?, decode_list(&lists.unconfirmed)?, decode_list(&lists.revoked)?);
        let wall = get_wall();
        self.revoked.retain(|_, entry| wall < entry.expiry);
        Ok(())
    }

    /// Adds the unknown invites of a backup, or of the command line's list, as unconfirmed. Returns their number.
    #[wasm_bindgen(js_name = importList)]
    pub fn import_list(&mut self, text: &str) -> Result<usize, String> {
        let (mut list, wall) = (self.decode_list(text, false)?, get_wall());
        let known = [&self.confirmed, &self.unconfirmed, &self.revoked].into_iter().flat_map(BTreeMap::values);
        let known_ids = std::collections::BTreeSet::from_iter(known.map(|entry| entry.id));
        list.retain(|_, entry| wall < entry.expiry && !known_ids.contains(&entry.id));
        let count = list.len();
        self.check_room(count)?;
        for (mut name, entry) in list {
            while self.has_name(&name) {
                name += " (imported)";
            }
            self.unconfirmed.insert(name, entry);
        }
        Ok(count)
    }

    /// Returns the text of a new invite, which is valid for `day_count` days or until the credential expires.
    #[wasm_bindgen(js_name = createInvite)]
    pub fn create_invite(&mut self, name: String, day_count: u32) -> Result<String, String> {
        self.trust.verify_credential(&self.signer.credential, get_wall()).map_err(get_refusal_name)?;
        self.check_name(&name)?;
        self.check_room(1)?;
        let expiry = get_wall() + Duration::from_secs(u64::from(day_count) * 24 * 3600);
        let expiry = expiry.min(self.signer.credential.get_unverified().expiry);
        let (invite, entry) =
            create_invite_in_zone(&self.signer, &self.trust, None, expiry, &mut Entropy::from_system());
        self.confirmed.insert(name, entry);
        let format_record = || TextRecord::new(Kind::Invite, Protection::None, codec::encode(&invite)).encode();
        Ok(invite.format_fragment().unwrap_or_else(format_record).trim_start_matches('#').to_owned())
    }

    /// Returns when the credential expires, and with it every invite, in Unix milliseconds.
    #[wasm_bindgen(js_name = getCredentialExpiryMs)]
    pub fn get_credential_expiry_ms(&self) -> f64 {
        self.signer.credential.get_unverified().expiry.0 as f64 * 1000.0
    }

    /// Changes the name of a confirmed invite.
    #[wasm_bindgen(js_name = renameInvite)]
    pub fn rename_invite(&mut self, name: &str, new_name: String) -> Result<(), String> {
        self.check_name(&new_name)?;
        let entry = self.confirmed.remove(name);
        self.confirmed.extend(entry.map(|entry| (new_name, entry)));
        Ok(())
    }

    /// Lets an imported invite call.
    #[wasm_bindgen(js_name = confirmInvite)]
    pub fn confirm_invite(&mut self, name: &str) {
        self.confirmed.extend(self.unconfirmed.remove_entry(name));
    }

    /// Revokes a confirmed or an imported invite.
    #[wasm_bindgen(js_name = revokeInvite)]
    pub fn revoke_invite(&mut self, name: &str) {
        let entry = self.confirmed.remove(name).or_else(|| self.unconfirmed.remove(name));
        self.revoked.extend(entry.map(|entry| (entry.id.to_string(), entry)));
    }

    /// Returns the rows of all invites that are not revoked.
    #[wasm_bindgen(js_name = listInvites)]
    pub fn list_invites(&self) -> Result<JsValue, JsValue> {
        let rows =
            [(&self.unconfirmed, false), (&self.confirmed, true)].into_iter().flat_map(|(list, is_confirmed)| {
                list.iter().map(move |(name, InviteEntry { id, expiry, .. })| InviteRow {
                    id: id.to_string(),
                    name,
                    expiry_ms: expiry.0 as f64 * 1000.0,
                    is_confirmed,
                })
            });
        Ok(serde_wasm_bindgen::to_value(&Vec::from_iter(rows))?)
    }

    /// Returns whether an invite is revoked and has not expired, so that its holder may still call.
    #[wasm_bindgen(js_name = hasRevokedInvite)]
    pub fn has_revoked_invite(&self) -> bool {
        !self.revoked.is_empty()
    }

    /// Returns the reporter's line, at which calls ring.
    #[wasm_bindgen(js_name = startListener)]
    pub fn start_listener(&mut self, has_web_transport: bool) -> CallParty {
        let mut party = CallParty::new(has_web_transport, |now| {
            let (signer, trust) = (self.signer.clone(), self.trust.clone());
            CallNode::new_listener_with_mode(signer, trust, AnswerMode::Manual, now, Entropy::from_system())
        });
        // A listener reports an invite as revoked once it has been in its list and has left it.
        set_invites(&mut party, &self.revoked);
        self.apply_invites(&mut party);
        party
    }

    /// Makes `party` accept exactly the confirmed invites, and adopts its manifest for later ones.
    #[wasm_bindgen(js_name = applyInvites)]
    pub fn apply_invites(&mut self, party: &mut CallParty) {
        self.trust.merge(party.node.trust());
        set_invites(party, &self.confirmed);
    }
}

impl Desk {
    /// `open_signer` returns the signer, and the credential's text under its passphrase.
    pub(crate) fn open(
        open_signer: impl FnOnce() -> Result<(Signer, String), &'static str>,
        manifest_text: &str,
        is_expected_role: fn(Role) -> bool,
    ) -> Result<Self, &'static str> {
        let trust = read_site_trust(manifest_text)?;
        let (signer, encrypted_credential) = open_signer()?;
        let credential = trust.verify_credential(&signer.credential, get_wall()).map_err(get_refusal_name)?;
        if !is_expected_role(credential.role) {
            return Err("wrong-role");
        }
        let (confirmed, unconfirmed, revoked) = Default::default();
        Ok(Self { signer, encrypted_credential, trust, confirmed, unconfirmed, revoked })
    }

    fn seal_list(&self, list: &InviteList) -> String {
        let key = ListKey::for_identity(&self.signer.identity);
        let record = TextRecord::new(Kind::InviteList, Protection::None, codec::encode(list));
        record.encrypt_body(Secret::Key(&key), &mut Entropy::from_system()).encode().to_string()
    }

    /// Anyone can write a list that is not sealed, so only an import accepts one.
    fn decode_list(&self, text: &str, requires_seal: bool) -> Result<InviteList, &'static str> {
        let decode = || {
            let record = parse_record(text, Kind::InviteList)?;
            if requires_seal && record.protection != Protection::Key {
                return Err(FormatError::KeyIncorrect);
            }
            Ok(codec::decode(&record.decrypt_body(Some(Secret::Key(&ListKey::for_identity(&self.signer.identity))))?)?)
        };
        decode().map_err(|error| if error == FormatError::KeyIncorrect { "foreign-list" } else { "damaged-list" })
    }

    fn has_name(&self, name: &str) -> bool {
        self.confirmed.contains_key(name) || self.unconfirmed.contains_key(name)
    }

    fn check_name(&self, name: &str) -> Result<(), &'static str> {
        if !(1..=MAX_NAME_LENGTH).contains(&name.chars().count()) || name.contains(char::is_control) {
            return Err("invalid-name");
        }
        if self.has_name(name) { Err("duplicate-name") } else { Ok(()) }
    }

    fn check_room(&self, added_count: usize) -> Result<(), &'static str> {
        let has_room = self.confirmed.len() + self.unconfirmed.len() + added_count <= MAX_INVITE_COUNT;
        has_room.then_some(()).ok_or("too-many-invites")
    }
}

fn set_invites(party: &mut CallParty, list: &InviteList) {
    party.node.set_invites(list.values().map(|entry| (entry.id, entry.psk.clone(), entry.expiry)).collect());
}

fn get_wall() -> UnixTime {
    read_clock(&mut Clock::default()).wall
}
