//! Opens a committed sample of each version of each stored format, so that a change of format cannot go unnoticed.
//!
//! The samples belong to organizations whose keys are public and protect nothing. The release 0.1.0 wrote those of
//! version 1.

use std::path::{Path, PathBuf};

use blindrelay_client::store::{
    CredentialFile, CredentialList, Envelope, FormatError, InviteList, Kind, ManifestFile, OrganizationKey, PrivateKey,
    Record, SubscriberList, TicketFile, read_text,
};
use blindrelay_client::{Invite, PublicIdentity, Role, SubscriberId, Trust, UnixTime, ViewerAccess};
use strum::IntoEnumIterator;

/// A time before any sample's expiry.
const WALL: UnixTime = UnixTime(0);

fn get_sample_path(version: u32, name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/samples/version-{version}/{name}"))
}

/// Opens the version 1 sample of `T`, and returns it after a migration to the current version.
fn load_sample<T: Record>() -> T {
    let path = get_sample_path(1, &T::KIND.to_string());
    let text = T::load(&path).unwrap().to_text();
    assert_eq!(*text == read_text(&path).unwrap().trim(), T::KIND.get_version() == 1);
    T::from_text(&text).unwrap()
}

fn load_trust() -> Trust {
    load_sample::<ManifestFile>().to_trust(WALL).unwrap()
}

#[test]
fn every_kind_has_a_sample() {
    for kind in Kind::iter() {
        assert_eq!(Envelope::load(&get_sample_path(1, &kind.to_string())).unwrap().kind(), kind);
    }
}

#[test]
fn operator_samples_open() {
    let (key, trust) = (load_sample::<OrganizationKey>(), load_trust());
    assert_eq!(*trust.organization(), key.public_key());
    let encrypted = Envelope::load(&get_sample_path(1, "organization-key-encrypted")).unwrap();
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
    assert_eq!((ticket.channel, Some(ticket.expiry)), (list.get_channel(), list.entries["ada@example.org"].expiry));
    assert_eq!(ticket.identity, *access.identity.public());
    assert!(!access.bootstrap.relays.is_empty());

    let keyless = TicketFile::load(get_sample_path(1, "keyless-ticket")).unwrap();
    assert_eq!(ViewerAccess::from_text(&keyless.to_text()).unwrap_err(), FormatError::KeyRequired);
    assert_eq!(keyless.clone().into_access(Some(access.identity)).unwrap_err(), FormatError::KeyIncorrect);
    let access = keyless.into_access(Some(load_sample::<PrivateKey>().0)).unwrap();
    assert!(load_trust().verify(&access.ticket, WALL).is_ok());
}

#[test]
fn reporter_samples_open() {
    let (invite, list) = (load_sample::<Invite>(), load_sample::<InviteList>());
    assert_eq!(load_trust().verify(&invite.pass, WALL).unwrap().invite, list.entries["source"].id);
    assert_eq!(invite.psk, list.entries["source"].psk);
}
