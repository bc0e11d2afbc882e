//! Opens a committed sample of each stored format, so that a change of format cannot go unnoticed.
//!
//! The samples belong to one organization whose keys are public and protect nothing.

use std::path::Path;

use blindrelay_client::store::{
    CredentialFile, CredentialList, Envelope, InviteList, KeylessTicket, Kind, ManifestFile, OrganizationKey,
    PrivateKey, Record, SubscriberList, read_text,
};
use blindrelay_proto::{Invite, PublicIdentity, Role, SubscriberId, Trust, UnixTime, ViewerAccess};
use strum::IntoEnumIterator;

const SAMPLE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples");
/// A time before any sample's expiry.
const WALL: UnixTime = UnixTime(0);

/// Opens the sample of `T`, and checks that it encodes to the same text.
fn load_sample<T: Record>() -> T {
    let path = Path::new(SAMPLE_DIRECTORY).join(T::KIND.to_string());
    let record = T::load(&path).unwrap();
    assert_eq!(*record.to_text(), read_text(&path).unwrap().trim());
    record
}

fn load_trust() -> Trust {
    load_sample::<ManifestFile>().to_trust(WALL).unwrap()
}

#[test]
fn every_kind_has_a_sample() {
    for kind in Kind::iter() {
        assert_eq!(Envelope::load(&Path::new(SAMPLE_DIRECTORY).join(kind.to_string())).unwrap().kind(), kind);
    }
}

#[test]
fn operator_samples_open() {
    let (key, trust) = (load_sample::<OrganizationKey>(), load_trust());
    assert_eq!(*trust.organization(), key.public_key());
    let encrypted = Envelope::load(&Path::new(SAMPLE_DIRECTORY).join("organization-key-encrypted")).unwrap();
    assert_eq!(encrypted.open::<OrganizationKey>(Some("sample")).unwrap().to_text(), key.to_text());

    let relay = &trust.manifest().unwrap().relays[0];
    assert_eq!((relay.contact.address.to_string().as_str(), relay.zone.as_str()), ("[::1]:7400", "west"));
    assert_eq!(load_sample::<PrivateKey>().0.public(), &load_sample::<PublicIdentity>());

    let file = load_sample::<CredentialFile>();
    assert_eq!(trust.verify_credential(&file.signer.credential, WALL).unwrap().role, Role::Administrator);
    assert_eq!(load_sample::<CredentialList>().entries["administrator"].credential, *file.credential());
}

#[test]
fn subscriber_samples_open() {
    let (list, access) = (load_sample::<SubscriberList>(), load_sample::<ViewerAccess>());
    let ticket = load_trust().verify(&access.ticket, WALL).unwrap();
    let name_key = load_sample::<CredentialFile>().name_key.unwrap();
    assert_eq!(ticket.subscriber, SubscriberId::for_name(&name_key, "ada@example.org"));
    assert_eq!((ticket.channel, ticket.expiry), (list.get_channel(), list.entries["ada@example.org"].expiry));
    assert_eq!(ticket.identity, *access.identity.public());
    assert!(load_sample::<KeylessTicket>().into_access(load_sample::<PrivateKey>().0).is_some());
}

#[test]
fn reporter_samples_open() {
    let (invite, list) = (load_sample::<Invite>(), load_sample::<InviteList>());
    assert_eq!(load_trust().verify(&invite.pass, WALL).unwrap().invite, list.entries["source"].id);
    assert_eq!(invite.psk, list.entries["source"].psk);
}
