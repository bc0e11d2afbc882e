//! Opens a committed sample of each version of each stored format, so that a change of format cannot go unnoticed.
//!
//! The samples belong to organizations whose keys are public and protect nothing. The release 0.1.0 wrote those of
//! version 1.

use std::path::{Path, PathBuf};

use blindrelay_client::admin::{Register, SubscriberState};
use blindrelay_client::low_level::proto::codec;
use blindrelay_client::store::{
    CredentialFile, CredentialList, Envelope, FormatError, InviteList, InviteRevocations, Kind, ManifestFile,
    OrganizationKey, PrivateKey, Record, ServiceStart, ShortTicket, StoredChannelSecret, SubscriberList, TicketFile,
    read_text,
};
use blindrelay_client::{
    ChannelRoot, Entropy, Invite, PublicIdentity, Role, Serial, SubscriberId, Trust, UnixTime, ViewerAccess,
};
use strum::IntoEnumIterator;

/// A time before any sample's expiry.
const WALL: UnixTime = UnixTime(0);

fn get_sample_path(version: u32, name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/samples/version-{version}/{name}"))
}

/// Opens the version 1 sample of `T`, and returns it after a migration to the current version.
fn load_sample<T: Record>() -> T {
    load_named_sample(1, &T::KIND.to_string())
}

fn load_trust() -> Trust {
    load_sample::<ManifestFile>().to_trust(WALL).unwrap()
}

/// Opens a sample and returns it after a migration. A sample of the current version must encode to the same text.
fn load_named_sample<T: Record>(version: u32, name: &str) -> T {
    let path = get_sample_path(version, name);
    let text = T::load(&path).unwrap().to_text();
    assert_eq!(*text == read_text(&path).unwrap().trim(), T::KIND.get_version() == version);
    T::from_text(&text).unwrap()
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
    let trust = load_named_sample::<ManifestFile>(2, "manifest").to_trust(WALL).unwrap();
    let manifest = trust.manifest().unwrap();
    let endpoints: Vec<_> = manifest.relays[0].alternatives.iter().map(ToString::to_string).collect();
    let gateway = format!("https://relay.example.org:4433/#sha256={}", "ab".repeat(32));
    assert_eq!(endpoints, ["[::1]:7400", "relay.example.org:7400", &gateway, "wss://relay.example.org/"]);
    assert_eq!((manifest.version, manifest.predecessors.len()), (2, 1));

    let administrator = load_named_sample::<CredentialFile>(2, "credential");
    assert_eq!(trust.verify_credential(&administrator.signer.credential, WALL).unwrap().role, Role::Administrator);
    let monitor = &load_named_sample::<CredentialList>(2, "credential-list").entries["monitor"].credential;
    assert!(monitor.role == Role::Monitor && trust.is_revoked(&monitor.identity.signing));
}

#[test]
fn version_2_subscriber_and_reporter_samples_open() {
    let trust = load_named_sample::<ManifestFile>(2, "manifest").to_trust(WALL).unwrap();
    let load_envelope = |name| Envelope::load(&get_sample_path(2, name)).unwrap();
    let access = load_named_sample::<ViewerAccess>(2, "ticket");
    let ticket = trust.verify(&access.ticket, WALL).unwrap();
    assert_eq!(access.bootstrap.relays, [(&trust.manifest().unwrap().relays[0]).into()]);
    assert_eq!(access.bootstrap.names[0].to_string(), "relays.example.org:7400");
    let keyless = load_named_sample::<TicketFile>(2, "ticket-without-secret");
    assert!(keyless.into_access(Some(load_sample::<PrivateKey>().0)).is_ok());

    let key = load_sample::<OrganizationKey>();
    let list: SubscriberList = load_envelope("subscriber-list").open_sealed(&key.derive_list_key()).unwrap();
    let (name, entry) = list.entries.first_key_value().unwrap();
    assert_eq!((ticket.subscriber, Some(ticket.expiry)), (SubscriberId::for_name(&key.name_key, name), entry.expiry));
    assert_eq!((name.as_str(), entry.spellings[0].as_str()), ("ada@xn--bcher-kva.example", "ada@bücher.example"));

    let reporter: CredentialFile = load_envelope("credential-encrypted").open(Some("sample")).unwrap();
    let list: InviteList = load_envelope("invite-list").open_sealed(&reporter.derive_list_key()).unwrap();
    let invite = load_named_sample::<Invite>(2, "invite");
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
fn version_3_samples_hold_the_channel_secret_where_it_belongs() {
    let trust = load_named_sample::<ManifestFile>(3, "manifest").to_trust(WALL).unwrap();
    let [administrator, publisher, distributor] = ["credential", "credential-publisher", "credential-distributor"]
        .map(|name| load_named_sample::<CredentialFile>(3, name));
    let listed_keys = Vec::from_iter(trust.list_distributors().map(|entry| entry.signing_key));
    assert_eq!(listed_keys, [distributor.credential().identity.signing]);
    assert_eq!(
        load_named_sample::<CredentialList>(3, "credential-list").entries["distributor"].credential.role,
        Role::Distributor
    );
    assert!(distributor.signer.channel_secret.is_none() && distributor.channel_root.is_none());
    assert!(publisher.channel_root.is_none());

    let plain = load_named_sample::<ViewerAccess>(3, "ticket");
    let channel = trust.verify(&plain.ticket, WALL).unwrap().channel;
    let expected = ChannelRoot::derive(&load_sample::<OrganizationKey>().identity).derive_channel_secret(&channel);
    let keyless = load_named_sample::<TicketFile>(3, "ticket-without-secret");
    assert!(matches!(keyless.channel_secret, StoredChannelSecret::Sealed(_)));
    assert!(!codec::encode(&keyless).windows(16).any(|bytes| bytes == expected.as_bytes()));
    for secret in [
        administrator.channel_root.map(|root| root.derive_channel_secret(&channel)),
        publisher.signer.channel_secret,
        plain.channel_secret,
        keyless.into_access(Some(load_sample::<PrivateKey>().0)).unwrap().channel_secret,
    ] {
        assert_eq!(secret.unwrap().as_bytes(), expected.as_bytes());
    }
}

#[test]
fn earlier_versions_have_no_channel_secret() {
    for version in [1, 2] {
        assert!(load_named_sample::<CredentialFile>(version, "credential").channel_root.is_none());
        assert!(load_named_sample::<ViewerAccess>(version, "ticket").channel_secret.is_none());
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
fn service_start_sample_opens() {
    assert_eq!(load_sample::<ServiceStart>().time, 1_799_611_710);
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

#[test]
fn short_link_samples_open() {
    let trust = load_named_sample::<ManifestFile>(3, "manifest-with-issuer").to_trust(WALL).unwrap();
    let entry = &load_named_sample::<CredentialList>(4, "credential-list").entries["administrator"];
    assert_eq!(trust.signed_manifest().unwrap().list_issuers(), [entry.issuer_record.clone().unwrap()]);
    let link = ShortTicket::parse(&read_text(&get_sample_path(1, "ticket-link")).unwrap()).unwrap();
    let access = link.expand(&trust, &mut Entropy::from_seed(1)).unwrap().into_access(None).unwrap();
    let (key, ticket) = (load_sample::<OrganizationKey>(), trust.verify(&access.ticket, WALL).unwrap());
    assert_eq!(ticket.subscriber, SubscriberId::for_name(&key.name_key, "ada@example.org"));
    let expected_secret = ChannelRoot::derive(&key.identity).derive_channel_secret(&ticket.channel);
    assert_eq!(access.channel_secret.unwrap().as_bytes(), expected_secret.as_bytes());

    let invite = Invite::load(get_sample_path(1, "invite-link")).unwrap();
    let entry = &load_named_sample::<InviteList>(2, "invite-list-of-link").entries["source"];
    assert_eq!((trust.verify(&invite.pass, WALL).unwrap().invite, &invite.psk), (entry.id, &entry.psk));
}
