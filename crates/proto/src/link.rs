//! The short forms of a ticket and an invite, for the fragment of a link. See `journal/short-links.md`.
//!
//! A fragment is a marker and, in unpadded Base64url, the postcard body, zeros up to a multiple of three bytes in all, and
//! a checksum. A ticket's leaves out its issuer's credential, which the manifest holds encrypted, and the relays.

use std::str::FromStr;

use data_encoding::BASE64URL_NOPAD;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::codec::{decode_prefix, encode};
use crate::id::{hash_parts, truncate};
use crate::identity::{ShortSeed, derive_secret};
use crate::issuer_record::{IssuerKey, IssuerRecord, compute_issuer_key};
use crate::text::{FormatError, Kind, Protection, TextRecord};
use crate::{
    Bootstrap, ChannelSecret, Contact, Credential, Delegated, Entropy, Identity, Invite, InviteId, Pass, Serial,
    Signature, Signed, StoredChannelSecret, StreamId, SubscriberId, Ticket, TicketFile, Trust, UnixTime, VerifyingKey,
};

/// The kind and the format version.
const TICKET_MARKER: &str = "#t1";
const INVITE_MARKER: &str = "#i1";
const CHECKSUM_LENGTH: usize = 2;
/// More characters than any fragment has.
const MAX_FRAGMENT_LENGTH: usize = 1024;
/// Both parties of a call start at this many relays, and any of them supplies the others.
const INVITE_RELAY_COUNT: usize = 2;

/// Reads a record in the text encoding, or a link in the short form if that is complete in itself.
impl FromStr for TextRecord {
    type Err = FormatError;

    fn from_str(text: &str) -> Result<Self, FormatError> {
        if let Some(record) = Self::find_in(text)? {
            return Ok(record);
        }
        match Invite::parse_fragment(text) {
            Err(FormatError::Missing) => ShortTicket::parse(text).and(Err(FormatError::ManifestRequired)),
            invite => Ok(Self::new(Kind::Invite, Protection::None, encode(&invite?))),
        }
    }
}

/// Writes the links of the tickets of one issuer.
pub struct TicketShortener {
    issuer: Signed<Credential>,
    issuer_key: IssuerKey,
}

impl TicketShortener {
    /// Returns `None` unless the manifest of `trust` holds the record of `issuer`.
    pub fn new(trust: &Trust, issuer: &Signed<Credential>) -> Option<Self> {
        let is_listed = trust.signed_manifest()?.list_issuers().contains(&IssuerRecord::seal(issuer));
        is_listed.then(|| Self { issuer: issuer.clone(), issuer_key: compute_issuer_key(issuer) })
    }

    /// Returns the fragment with its `#`, or `None` if `file` has another issuer, or no short seed.
    pub fn format_fragment(&self, file: &TicketFile) -> Option<Zeroizing<String>> {
        let Ticket { channel, subscriber, serial, expiry, .. } = *file.ticket.get_unverified();
        let channel_secret = match &file.channel_secret {
            StoredChannelSecret::Absent => None,
            StoredChannelSecret::Plain(secret) => Some(secret.clone()),
            StoredChannelSecret::Sealed(_) => return None,
        };
        let (seed, signature) = (file.identity.as_ref()?.get_short_seed()?, file.ticket.record.get_plain_signature()?);
        let ticket = ShortTicket {
            issuer_key: self.issuer_key,
            channel,
            subscriber,
            serial,
            expiry,
            signature,
            seed,
            channel_secret,
        };
        (file.ticket.credential == self.issuer).then(|| format_fragment(TICKET_MARKER, &ticket))
    }
}

/// A ticket as a short link holds it.
#[derive(Serialize, Deserialize)]
pub struct ShortTicket {
    issuer_key: IssuerKey,
    channel: StreamId,
    subscriber: SubscriberId,
    serial: Serial,
    expiry: UnixTime,
    signature: Signature,
    seed: ShortSeed,
    channel_secret: Option<ChannelSecret>,
}

impl ShortTicket {
    /// Reads the link, or its fragment alone, in `text`. Line breaks, quoting marks and surrounding prose are ignored.
    pub fn parse(text: &str) -> Result<Self, FormatError> {
        parse_fragment(TICKET_MARKER, text)
    }

    /// Returns the first second at which the ticket is invalid.
    pub fn expiry(&self) -> UnixTime {
        self.expiry
    }

    /// Returns the whole ticket, or `None` unless the manifest of `trust` holds its issuer's record.
    ///
    /// The key in the link fixes the credential, whose signature fixes the organization, so `trust` may be from anywhere.
    pub fn expand(self, trust: &Trust, entropy: &mut Entropy) -> Option<TicketFile> {
        let Self { issuer_key, channel, subscriber, serial, expiry, signature, seed, channel_secret } = self;
        let credential = trust.signed_manifest()?.list_issuers().into_iter().find_map(|it| it.open(&issuer_key))?;
        credential.verify(trust.organization()).filter(|_| compute_issuer_key(&credential) == issuer_key)?;
        let identity = Identity::from_short_seed(&seed);
        let ticket = Ticket { channel, subscriber, serial, expiry, identity: *identity.public() };
        Some(TicketFile {
            organization: *trust.organization(),
            bootstrap: Bootstrap::for_ticket(trust.manifest()?, entropy),
            ticket: Delegated { credential, record: Signed::with_plain_signature(ticket, signature) },
            identity: Some(identity),
            channel_secret: channel_secret.map(StoredChannelSecret::Plain).unwrap_or_default(),
        })
    }
}

/// Returns the identifier and the pre-shared key of the invite whose pass is for `identity`.
pub(crate) fn derive_invite_keys(identity: &Identity) -> (InviteId, Zeroizing<[u8; 32]>) {
    let seed = Zeroizing::new(encode(identity));
    (InviteId(*derive_secret(&seed, "blindrelay invite id")), derive_secret(&seed, "blindrelay invite psk"))
}

/// An invite as a link holds it. It needs nothing else.
#[derive(Serialize, Deserialize)]
struct ShortInvite {
    organization: VerifyingKey,
    relays: Vec<Contact>,
    /// The zone of the first relay.
    zone: String,
    credential: Signed<Credential>,
    expiry: UnixTime,
    signature: Signature,
    identity: Identity,
}

impl Invite {
    /// Returns the fragment of a link with its `#`, or `None` for an invite whose keys do not derive from one seed.
    pub fn format_fragment(&self) -> Option<Zeroizing<String>> {
        let (pass, (id, psk)) = (self.pass.get_unverified(), derive_invite_keys(&self.identity));
        let invite = ShortInvite {
            organization: self.organization,
            relays: self.bootstrap.relays.iter().take(INVITE_RELAY_COUNT).map(|relay| relay.contact).collect(),
            zone: self.bootstrap.get_first_zone().unwrap_or_default().to_owned(),
            credential: self.pass.credential.clone(),
            expiry: pass.expiry,
            signature: self.pass.record.get_plain_signature()?,
            identity: self.identity.clone(),
        };
        let fragment = format_fragment(INVITE_MARKER, &invite);
        (id == pass.invite && psk == self.psk && fragment.len() <= MAX_FRAGMENT_LENGTH).then_some(fragment)
    }

    pub(crate) fn parse_fragment(text: &str) -> Result<Self, FormatError> {
        let ShortInvite { organization, relays, zone, credential, expiry, signature, identity } =
            parse_fragment(INVITE_MARKER, text)?;
        let ((invite, psk), mut bootstrap) = (derive_invite_keys(&identity), Bootstrap::from(relays));
        bootstrap.relays.first_mut().ok_or(FormatError::Malformed)?.zone = zone;
        let record = Signed::with_plain_signature(Pass { invite, expiry, identity: *identity.public() }, signature);
        Ok(Self { organization, bootstrap, pass: Delegated { credential, record }, identity, psk })
    }
}

/// Returns `body` with its padding and checksum. The last character is a letter, which programs that detect links keep.
fn append_checksum(marker: &str, body: &[u8]) -> Zeroizing<Vec<u8>> {
    let [first, second] = truncate(&hash_parts("blindrelay link checksum", &[marker.as_bytes(), body]));
    let padding_length = (body.len() + CHECKSUM_LENGTH).next_multiple_of(3) - body.len() - CHECKSUM_LENGTH;
    Zeroizing::new([body, &[0; 2][..padding_length], &[first, second & !0x20]].concat())
}

fn format_fragment(marker: &str, value: &impl Serialize) -> Zeroizing<String> {
    let body = Zeroizing::new(crate::codec::encode_with_capacity(value, MAX_FRAGMENT_LENGTH));
    let text = Zeroizing::new(BASE64URL_NOPAD.encode(&append_checksum(marker, &body)));
    Zeroizing::new([marker, &text].concat())
}

fn parse_fragment<T: DeserializeOwned>(marker: &str, text: &str) -> Result<T, FormatError> {
    let is_kept = |character: &char| character.is_ascii_alphanumeric() || "-_#".contains(*character);
    let mut compact = Zeroizing::new(String::with_capacity(text.len() + 1));
    // A page gets the fragment without its `#`, and mail software may escape that.
    for part in text.split("%23") {
        compact.push('#');
        compact.extend(part.chars().filter(is_kept));
    }
    let decode_fragment = |rest: &str| {
        let length = rest.bytes().take(MAX_FRAGMENT_LENGTH).take_while(|byte| *byte != b'#').count() / 4 * 4;
        let bytes = Zeroizing::new(BASE64URL_NOPAD.decode(&rest.as_bytes()[..length]).ok()?);
        let (value, remainder) = decode_prefix::<T>(&bytes).ok()?;
        let expected = append_checksum(marker, &bytes[..bytes.len() - remainder.len()]);
        bytes.starts_with(&expected).then_some((value, expected))
    };
    let mut fragments =
        compact.match_indices(marker).map(|(index, _)| decode_fragment(&compact[index + marker.len()..]));
    let (value, bytes) = fragments.next().ok_or(FormatError::Missing)?.ok_or(FormatError::Checksum)?;
    if fragments.all(|other| other.is_some_and(|(_, other)| other == bytes)) {
        Ok(value)
    } else {
        Err(FormatError::Multiple)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ChannelRoot, ExchangeKey, Manifest, RelayEntry, Role, Signer, create_invite_in_zone};

    const EXPIRY: UnixTime = UnixTime(u32::MAX as u64);

    fn create_identity(seed: u64) -> Identity {
        Identity::generate(&mut Entropy::from_seed(seed))
    }

    fn issue_signer(role: Role) -> Signer {
        Signer::issue(&create_identity(1), create_identity(2), role, EXPIRY)
    }

    /// Returns a manifest of 200 relays that `organization` has signed with the records of `issuers`.
    fn create_trust(organization: &Identity, issuers: &[&Signer]) -> Trust {
        let create_relay = |index: u8| {
            let contact = Contact { address: ([192, 0, 2, index], 65_535).into(), key: ExchangeKey([index; 32]) };
            RelayEntry::new(contact, VerifyingKey([index; 32]), format!("zone-{}", index % 3))
        };
        let manifest = Manifest {
            version: 1,
            expiry: EXPIRY,
            relays: (0..200).map(create_relay).collect(),
            ..Manifest::default()
        };
        let records = Vec::from_iter(issuers.iter().map(|signer| IssuerRecord::seal(&signer.credential)));
        let manifest = manifest.sign_with_issuers(1, &records, organization);
        Trust::with_manifest(organization.public().signing, manifest, UnixTime(0)).unwrap()
    }

    /// Returns a ticket whose every field has its longest encoding, and its fragment.
    fn create_ticket(signer: &Signer) -> (TicketFile, String) {
        let (channel, identity) = (StreamId([3; 16]), create_identity(4).shorten_seed());
        let ticket = Ticket {
            channel,
            subscriber: SubscriberId([5; 16]),
            serial: Serial(u32::MAX),
            expiry: EXPIRY,
            identity: *identity.public(),
        };
        let secret = ChannelRoot::derive(&create_identity(1)).derive_channel_secret(&channel);
        let trust = create_trust(&create_identity(1), &[signer]);
        let file = TicketFile {
            organization: *trust.organization(),
            bootstrap: Bootstrap::for_ticket(trust.manifest().unwrap(), &mut Entropy::from_seed(1)),
            ticket: signer.sign(ticket),
            identity: Some(identity),
            channel_secret: StoredChannelSecret::Plain(secret),
        };
        let fragment = TicketShortener::new(&trust, &signer.credential).unwrap().format_fragment(&file).unwrap();
        (file, fragment.to_string())
    }

    #[test]
    fn ticket_link_has_at_most_250_characters_and_expands_to_the_ticket() {
        for role in [Role::Administrator, Role::Membership(StreamId([3; 16]))] {
            let signer = issue_signer(role);
            let (file, fragment) = create_ticket(&signer);
            let link = format!("https://briefing.newsroom.example.org/play/{fragment}");
            assert_eq!(link.len(), 250);
            let wrapped = format!("Dear Ada,\r\n> \"{}=\r\n> {}\".\r\nRegards", &link[..70], &link[70..]);
            let trust = create_trust(&create_identity(1), &[&issue_signer(Role::Monitor), &signer]);
            for text in [&link, &fragment[1..], &link.replace('#', "%23"), &wrapped, &link.repeat(2)] {
                let expanded = ShortTicket::parse(text).unwrap().expand(&trust, &mut Entropy::from_seed(1)).unwrap();
                assert_eq!(encode(&expanded), encode(&file), "{text}");
            }
        }
    }

    #[test]
    fn changed_or_truncated_link_is_refused() {
        let (_, fragment) = create_ticket(&issue_signer(Role::Administrator));
        for index in TICKET_MARKER.len()..fragment.len() {
            let (head, tail) = (&fragment[..index], &fragment[index + 1..]);
            let replacement = if fragment.as_bytes()[index] == b'a' { 'b' } else { 'a' };
            for damaged in [head.to_owned(), format!("{head}{tail}"), format!("{head}{replacement}{tail}")] {
                assert_eq!(ShortTicket::parse(&damaged).err(), Some(FormatError::Checksum), "index {index}");
            }
        }
        let (_, other) = create_ticket(&issue_signer(Role::Membership(StreamId([3; 16]))));
        assert_eq!(ShortTicket::parse(&format!("{fragment} {other}")).err(), Some(FormatError::Multiple));
    }

    #[test]
    fn manifest_hides_the_issuer_and_no_other_manifest_opens_its_links() {
        let signer = issue_signer(Role::Membership(StreamId([3; 16])));
        let trust = create_trust(&create_identity(1), &[&signer]);
        for secret in [&[3; 16], &signer.identity.public().signing.0[..16]] {
            let records = encode(&trust.signed_manifest().unwrap().list_issuers());
            assert!(!records.windows(16).any(|bytes| bytes == secret));
        }
        let (_, fragment) = create_ticket(&signer);
        assert!(TicketShortener::new(&create_trust(&create_identity(1), &[]), &signer.credential).is_none());
        for trust in [create_trust(&create_identity(1), &[]), create_trust(&create_identity(9), &[&signer])] {
            assert!(ShortTicket::parse(&fragment).unwrap().expand(&trust, &mut Entropy::from_seed(1)).is_none());
        }
    }

    #[test]
    fn invite_link_needs_no_manifest_and_keeps_the_ranking() {
        let (reporter, trust) = (issue_signer(Role::Reporter), create_trust(&create_identity(1), &[]));
        let (invite, entry) =
            create_invite_in_zone(&reporter, &trust, Some("zone-1"), EXPIRY, &mut Entropy::from_seed(1));
        let fragment = invite.format_fragment().unwrap();
        assert!(fragment.len() < 500, "{}", fragment.len());
        let record: crate::text::TextRecord = format!("https://call.example.org/{}", *fragment).parse().unwrap();
        let parsed = Invite::decode_body(record.version, &record.body).unwrap();
        assert_eq!(Trust::new(parsed.organization).verify(&parsed.pass, UnixTime(0)).unwrap().invite, entry.id);
        assert_eq!((&parsed.psk, parsed.bootstrap.get_first_zone()), (&entry.psk, Some("zone-1")));
        assert_eq!(parsed.bootstrap.list_contacts(), invite.bootstrap.list_contacts()[..2]);
        assert!(Invite { psk: Zeroizing::default(), ..invite }.format_fragment().is_none());
    }
}
