//! The database file, and the server on a loopback socket.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use blindrelay_net::{EventLoop, Socket, get_now};
use blindrelay_proto::{Entropy, Incarnation, Role, Serial, VerifyingKey};
use blindrelay_roster::server::{ServerConfig, ServerError, ServerHandle, run};
use blindrelay_roster::storage::{DiskStorage, StorageError};
use blindrelay_roster::{AdminEvent, AdminNode, MembershipError, Records, RosterConfig};

use crate::cluster::get_address;
use crate::fixture::{CHANNEL, NEVER, Organization, create_records, create_subscribers};

/// Returns the contents of `tests/data/roster-v1.redb`.
fn create_sample_records() -> Records {
    let mut records = create_records(0..3);
    records.revocations.push((CHANNEL, (create_subscribers(1..2)[0], Serial(2))));
    records.incarnations.insert(CHANNEL, Incarnation { number: 5, signing_key: VerifyingKey([3; 32]) });
    records
}

#[test]
fn sample_of_format_version_1_opens_and_accepts_writes() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("roster.redb");
    std::fs::copy(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/roster-v1.redb"), &path).unwrap();
    let (mut storage, mut records) = DiskStorage::open(&path).unwrap();
    assert_eq!(records, create_sample_records());
    assert!(matches!(DiskStorage::open(&path), Err(StorageError::Database(_))), "the file is locked");
    storage.append(&create_records(3..5)).unwrap();
    drop(storage);
    records.append(create_records(3..5));
    assert_eq!(DiskStorage::open(&path).unwrap().1, records);
}

#[test]
fn new_database_is_readable_only_by_its_owner() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("roster.redb");
    DiskStorage::open(&path).unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

/// What another thread reads is what SIGKILL would leave, and redb refuses a non-empty file without its magic number.
#[test]
fn new_database_is_never_visible_without_its_magic_number() {
    for _ in 0..20 {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("roster.redb");
        std::thread::scope(|scope| {
            let creator = scope.spawn(|| DiskStorage::open(&path).unwrap());
            while !creator.is_finished() {
                let mut magic = [0; 4];
                if File::open(&path).and_then(|mut file| file.read_exact(&mut magic)).is_ok() {
                    assert_eq!(&magic, b"redb");
                }
            }
        });
        assert_eq!(directory.path().read_dir().unwrap().count(), 1);
    }
}

#[test]
fn concurrent_creators_do_not_replace_each_others_database() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("roster.redb");
    let results = std::thread::scope(|scope| {
        [(); 8].map(|()| scope.spawn(|| DiskStorage::open(&path))).map(|creator| creator.join().unwrap())
    });
    assert_eq!(results.iter().flatten().count(), 1, "exactly one creator holds the lock");
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
}

#[test]
fn new_database_is_created_at_the_target_of_a_symbolic_link() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("roster.redb");
    std::os::unix::fs::symlink("target.redb", &path).unwrap();
    DiskStorage::open(&path).unwrap();
    assert_eq!(directory.path().join("target.redb").metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn foreign_file_and_unknown_format_version_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("notes.txt");
    std::fs::write(&path, "not a database").unwrap();
    assert!(matches!(DiskStorage::open(&path), Err(StorageError::Database(_))));
    assert_eq!(std::fs::read(&path).unwrap(), b"not a database");

    let path = directory.path().join("roster.redb");
    let database = redb::Database::create(&path).unwrap();
    let transaction = database.begin_write().unwrap();
    transaction.open_table(redb::TableDefinition::<&str, u64>::new("metadata")).unwrap().insert("version", 2).unwrap();
    transaction.commit().unwrap();
    drop(database);
    for _ in 0..2 {
        assert!(matches!(DiskStorage::open(&path), Err(StorageError::UnsupportedVersion(2))));
    }
}

#[test]
fn unlisted_node_creates_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let socket = Socket::bind(get_address(0)).unwrap();
    let organization = Organization::new(&[socket.local_address()], Entropy::from_seed(1));
    let node = RosterConfig::new(organization.key.clone(), organization.create_trust());
    let config = ServerConfig { node, database_path: directory.path().join("roster.redb") };
    let result = run(config, socket, &ServerHandle::default(), |_| {});
    assert!(matches!(result, Err(ServerError::Membership(MembershipError::NotListed))));
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn server_stores_removals_and_persists_a_pushed_manifest() {
    let directory = tempfile::tempdir().unwrap();
    let socket = Socket::bind(get_address(0)).unwrap();
    let mut organization = Organization::new(&[socket.local_address()], Entropy::from_system());
    let database_path = directory.path().join("roster.redb");
    let node = RosterConfig::new(organization.nodes[0].clone(), organization.create_trust());
    let (config, handle) = (ServerConfig { node, database_path: database_path.clone() }, ServerHandle::default());
    let server_handle = handle.clone();
    let server = std::thread::spawn(move || {
        let mut manifests = Vec::new();
        run(config, socket, &server_handle, |manifest| manifests.push(manifest.clone())).map(|()| manifests)
    });

    let signer = organization.create_signer(Role::Administrator, NEVER);
    let mut admin = AdminNode::new(organization.create_trust(), signer, get_now(), Entropy::from_system());
    let mut event_loop = EventLoop::new(Socket::bind(get_address(0)).unwrap()).unwrap();
    organization.manifest.version = 2;
    admin.push_manifest(get_now(), organization.sign_manifest()).unwrap();
    let request = admin.start_removal(get_now(), CHANNEL, create_subscribers(0..4_000));
    let event = loop {
        event_loop.run_once(&mut admin, None);
        if let Some(event) = std::iter::from_fn(|| admin.poll_event()).find(|event| event.request() == request) {
            break event;
        }
    };
    assert_eq!(event, AdminEvent::Removed { request });
    handle.stop();
    assert_eq!(server.join().unwrap().unwrap(), [organization.sign_manifest()]);
    assert!(handle.get_stats().status.is_serving);
    assert!(DiskStorage::open(&database_path).unwrap().1 == create_records(0..4_000));
}
