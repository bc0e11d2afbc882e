//! Opens a committed sample of each version of each stored format, so that a change of format cannot go unnoticed.
//!
//! The samples belong to organizations whose keys are public and protect nothing. The release 0.1.0 wrote those of
//! version 1.

use std::path::{Path, PathBuf};

use blindrelay_client::admin::{Register, SubscriberState};
use blindrelay_client::store::{
    CredentialFile, CredentialList, Envelope, FormatError, InviteList, InviteRevocations, Kind, ManifestFile,
    OrganizationKey, PrivateKey, Record, SubscriberList, TicketFile, read_text,
};
use blindrelay_client::{Invite, PublicIdentity, Role, Serial, SubscriberId, Trust, UnixTime, ViewerAccess};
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

/// Opens a version 2 sample, and checks that it encodes to the same text.
fn load_current_sample<T: Record>(name: &str) -> T {
    let path = get_sample_path(2, name);
    let record = T::load(&path).unwrap();
    assert_eq!(*record.to_text(), read_text(&path).unwrap().trim());
    record
}

#[test]
fn every_version_of_every_kind_has_a_sample() {
    for kind in Kind::iter() {
        for version in 1..=kind.get_version() {
            let text = read_text(&get_sample_path(version, &kind.to_string())).unwrap();
            assert!(text.starts_with(&format!("blindrelay-{kind}-{version}-")), "{kind} {version}");
        }
    }
}

#[test]
fn version_2_operator_samples_open() {
    let trust = load_current_sample::<ManifestFile>("manifest").to_trust(WALL).unwrap();
    let manifest = trust.manifest().unwrap();
    let endpoints: Vec<_> = manifest.relays[0].alternatives.iter().map(ToString::to_string).collect();
    let gateway = format!("https://relay.example.org:4433/#sha256={}", "ab".repeat(32));
    assert_eq!(endpoints, ["[::1]:7400", "relay.example.org:7400", &gateway, "wss://relay.example.org/"]);
    assert_eq!((manifest.version, manifest.predecessors.len()), (2, 1));

    let administrator = load_current_sample::<CredentialFile>("credential");
    assert_eq!(trust.verify_credential(&administrator.signer.credential, WALL).unwrap().role, Role::Administrator);
    let monitor = &load_current_sample::<CredentialList>("credential-list").entries["monitor"].credential;
    assert!(monitor.role == Role::Monitor && trust.is_revoked(&monitor.identity.signing));
}

#[test]
fn version_2_subscriber_and_reporter_samples_open() {
    let trust = load_current_sample::<ManifestFile>("manifest").to_trust(WALL).unwrap();
    let load_envelope = |name| Envelope::load(&get_sample_path(2, name)).unwrap();
    let access = load_current_sample::<ViewerAccess>("ticket");
    let ticket = trust.verify(&access.ticket, WALL).unwrap();
    assert_eq!(access.bootstrap.relays, [(&trust.manifest().unwrap().relays[0]).into()]);
    assert_eq!(access.bootstrap.names[0].to_string(), "relays.example.org:7400");
    let keyless = load_current_sample::<TicketFile>("ticket-without-secret");
    assert!(keyless.into_access(Some(load_sample::<PrivateKey>().0)).is_ok());

    let key = load_sample::<OrganizationKey>();
    let list: SubscriberList = load_envelope("subscriber-list").open_sealed(&key.derive_list_key()).unwrap();
    let (name, entry) = list.entries.first_key_value().unwrap();
    assert_eq!((ticket.subscriber, Some(ticket.expiry)), (SubscriberId::for_name(&key.name_key, name), entry.expiry));
    assert_eq!((name.as_str(), entry.spellings[0].as_str()), ("ada@xn--bcher-kva.example", "ada@bücher.example"));

    let reporter: CredentialFile = load_envelope("credential-encrypted").open(Some("sample")).unwrap();
    let list: InviteList = load_envelope("invite-list").open_sealed(&reporter.derive_list_key()).unwrap();
    let invite = load_current_sample::<Invite>("invite");
    assert_eq!(trust.verify(&invite.pass, WALL).unwrap().invite, list.entries["source"].id);
}

/// The commands added, removed and readmitted one subscriber, and removed another.
#[test]
fn version_3_subscriber_list_opens() {
    let key = load_sample::<OrganizationKey>();
    let envelope = Envelope::load(&get_sample_path(3, "subscriber-list")).unwrap();
    let list: SubscriberList = envelope.open_sealed(&key.derive_list_key()).unwrap();
    let get_register = |name| list.get_register(&SubscriberId::for_name(&key.name_key, name));
    assert_eq!(get_register("ada@example.org"), Register { revoked_serial: Serial(1), state: SubscriberState::Active });
    assert_eq!(get_register("ben@example.org"), Register::removed(Serial(1)));
    let (entry, ticket) = (&list.entries["ada@example.org"], list.entries["ada@example.org"].tickets[0]);
    assert_eq!((ticket.serial, Some(ticket.expiry)), (Serial(2), entry.expiry));
    assert_eq!((ticket.issuer_index, list.issuers.len()), (0, 1));
    assert!(list.entries["ben@example.org"].is_removed && !entry.is_removed);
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

#[test]
fn restored_invite_list_loads_without_its_revoked_invites() {
    let directory = tempfile::tempdir().unwrap();
    let (path, link_path) = (directory.path().join("reporter.invites"), directory.path().join("link"));
    let list = load_sample::<InviteList>();
    list.save(&path).unwrap();
    std::os::unix::fs::symlink(&path, &link_path).unwrap();
    let (name, entry) = list.entries.first_key_value().unwrap();
    assert!(InviteList::load(&path).unwrap().entries.contains_key(name));
    InviteRevocations::new(&path, &[0; 32]).insert(entry, &path).unwrap();
    for path in [path, link_path] {
        assert!(!InviteList::load(path).unwrap().entries.contains_key(name));
    }
}
