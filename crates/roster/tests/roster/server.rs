//! The database file, and the server on a loopback socket.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use blindrelay_net::{EventLoop, Socket, get_now};
use blindrelay_proto::{Entropy, Incarnation, Role, Serial, StreamId, SubscriberId, VerifyingKey};
use blindrelay_roster::register::{GAP_SUBSCRIBER, METADATA_CHANNEL};
use blindrelay_roster::server::{ServerConfig, ServerError, ServerHandle, run};
use blindrelay_roster::storage::{DiskStorage, StorageError};
use blindrelay_roster::{
    AdminEvent, AdminNode, MembershipError, Provenance, Records, Register, RosterConfig, SubscriberState,
};

use crate::cluster::{Cluster, get_address};
use crate::fixture::{CHANNEL, NEVER, Organization, create_records, create_subscribers};

pub fn create_database(path: &Path) -> Result<DiskStorage, StorageError> {
    DiskStorage::create_if_absent(path, Provenance::New)?;
    Ok(DiskStorage::open(path)?.0)
}

/// Returns a temporary directory with a copy of the sample `name`, and the path of that copy.
pub fn copy_sample(name: &str) -> (tempfile::TempDir, PathBuf) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("roster.redb");
    std::fs::copy(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data").join(name), &path).unwrap();
    (directory, path)
}

fn get_registers(records: &Records) -> BTreeMap<(StreamId, SubscriberId), Register> {
    records.entries.values().map(|entry| ((entry.channel, entry.subscriber), entry.register)).collect()
}

#[test]
fn sample_of_format_version_1_migrates_whole_and_accepts_writes() {
    let (_directory, path) = copy_sample("roster-v1.redb");
    let (mut storage, mut records) = DiskStorage::open(&path).unwrap();
    let mut expected = BTreeMap::from([((METADATA_CHANNEL, GAP_SUBSCRIBER), Register::removed(Serial(1)))]);
    for (subscriber, serial) in create_subscribers(0..3).into_iter().zip([1, 2, 1]) {
        let register = Register { revoked_serial: Serial(serial), state: SubscriberState::Unknown };
        expected.insert((CHANNEL, subscriber), register);
        expected.insert((CHANNEL, subscriber.get_suspension_key(Serial(serial + 1))), Register::removed(Serial(1)));
    }
    assert_eq!(get_registers(&records), expected);
    assert_eq!(records.incarnations, [(CHANNEL, Incarnation { number: 5, signing_key: VerifyingKey([3; 32]) })].into());
    assert!(matches!(DiskStorage::open(&path), Err(StorageError::Database(_))), "the file is locked");

    let entries = (7..).zip(create_records(3..5).entries.into_values()).collect();
    let write = Records { entries, replaced_indices: vec![1], ..Records::default() };
    storage.append(&write).unwrap();
    drop(storage);
    records.append(write);
    assert_eq!(records.entries.len(), 8);
    assert_eq!(DiskStorage::open(&path).unwrap().1, records);
}

#[test]
fn migrated_removal_suspends_its_next_serial_and_needs_a_readmission() {
    let mut cluster = Cluster::new(1, blindrelay_net::Impairment::Clean, 1);
    cluster.machines[0].disk = DiskStorage::open(&copy_sample("roster-v1.redb").1).unwrap().1.into();
    cluster.start_all_nodes();
    assert_eq!(cluster.read_states(0..3), [SubscriberState::Unknown; 3]);
    assert_eq!(cluster.issue_serials(0..4), [None, None, None, Some(Serial(1))]);
    assert_eq!(cluster.readmit_subscribers(1..2), [Serial(3)]);
    cluster.remove_subscribers(2..3);
    let mut expected: HashMap<_, _> = create_subscribers(0..3).into_iter().zip([1, 2, 2].map(Serial)).collect();
    let suspended = create_subscribers(0..3).into_iter().zip([2, 3, 2].map(Serial));
    expected.extend(suspended.map(|(id, serial)| (id.get_suspension_key(serial), Serial(1))));
    assert_eq!(cluster.start_publisher().revoked, expected);
}

/// The release's binary wrote the first sample: it removed two subscribers, readmitted one, removed that one again,
/// and ran a publisher. The others are that file after each migration.
#[test]
fn samples_of_the_binaries_open_whole() {
    for name in ["roster-release-0.1.redb", "roster-v2.redb", "roster-v3.redb"] {
        let records = DiskStorage::open(&copy_sample(name).1).unwrap().1;
        let entries = records.entries.values().filter(|entry| entry.channel != METADATA_CHANNEL);
        let (suspensions, entries): (Vec<_>, Vec<_>) =
            entries.copied().partition(|entry| entry.subscriber.is_suspension_key());
        assert_eq!(suspensions.len(), 2, "{name}");
        let mut registers: Vec<_> = entries.iter().map(|entry| entry.register).collect();
        registers.sort();
        let expected =
            [1, 2].map(|serial| Register { revoked_serial: Serial(serial), state: SubscriberState::Unknown });
        assert_eq!(registers, expected, "{name}");
        assert_eq!(records.incarnations.values().map(|incarnation| incarnation.number).collect::<Vec<_>>(), [1]);
    }
}

#[test]
fn empty_file_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    assert!(create_database(file.path()).is_err());
    assert_eq!(file.as_file().metadata().unwrap().len(), 0);
}

#[test]
fn damaged_page_never_rolls_back_a_commit() {
    const PAGE_LENGTH: usize = 4096;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("roster.redb");
    let mut storage = create_database(&path).unwrap();
    let before = std::fs::read(&path).unwrap();
    storage.append(&create_records(0..1)).unwrap();
    // The contents of the open file are what SIGKILL leaves.
    let after = std::fs::read(&path).unwrap();
    let mut refusal_count = 0;
    for (index, page) in after.chunks(PAGE_LENGTH).enumerate() {
        if before.chunks(PAGE_LENGTH).nth(index) != Some(page) && page.iter().any(|byte| *byte != 0) {
            let mut damaged = after.clone();
            damaged[index * PAGE_LENGTH..][..PAGE_LENGTH].fill(0);
            let damaged_path = directory.path().join("damaged.redb");
            std::fs::write(&damaged_path, damaged).unwrap();
            match DiskStorage::open(&damaged_path) {
                Ok((_, records)) => assert_eq!(records.entries.len(), 1, "page {index}"),
                Err(_) => refusal_count += 1,
            }
        }
    }
    assert!(refusal_count > 0);
}

#[test]
fn write_to_a_replaced_or_moved_file_fails() {
    let directory = tempfile::tempdir().unwrap();
    let [path, other_path] = ["roster.redb", "other.redb"].map(|name| directory.path().join(name));
    let mut storage = create_database(&path).unwrap();
    std::fs::rename(&path, &other_path).unwrap();
    assert!(matches!(storage.append(&create_records(0..1)), Err(StorageError::Replaced)));
    std::fs::copy(&other_path, &path).unwrap();
    assert!(matches!(storage.append(&create_records(0..1)), Err(StorageError::Replaced)));
}

#[test]
fn new_database_is_readable_only_by_its_owner() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("roster.redb");
    create_database(&path).unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

/// What another thread reads is what SIGKILL would leave, and redb refuses a non-empty file without its magic number.
#[test]
fn new_database_is_never_visible_without_its_magic_number() {
    for _ in 0..20 {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("roster.redb");
        std::thread::scope(|scope| {
            let creator = scope.spawn(|| create_database(&path).unwrap());
            while !creator.is_finished() {
                let mut magic = [0; 4];
                if File::open(&path).and_then(|mut file| file.read_exact(&mut magic)).is_ok() {
                    assert_eq!(&magic, b"redb");
                }
            }
        });
        assert_eq!(directory.path().read_dir().unwrap().count(), 2, "the database and its commit marker");
    }
}

#[test]
fn concurrent_creators_do_not_replace_each_others_database() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("roster.redb");
    let results = std::thread::scope(|scope| {
        [(); 8].map(|()| scope.spawn(|| create_database(&path))).map(|creator| creator.join().unwrap())
    });
    assert_eq!(results.iter().flatten().count(), 1, "exactly one creator holds the lock");
    assert_eq!(directory.path().read_dir().unwrap().count(), 2, "the database and its commit marker");
}

#[test]
fn new_database_is_created_at_the_target_of_a_symbolic_link() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("roster.redb");
    std::os::unix::fs::symlink("target.redb", &path).unwrap();
    create_database(&path).unwrap();
    assert_eq!(directory.path().join("target.redb").metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn foreign_file_and_unknown_format_version_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("notes.txt");
    std::fs::write(&path, "not a database").unwrap();
    assert!(matches!(DiskStorage::open(&path), Err(StorageError::Damaged(_))));
    assert_eq!(std::fs::read(&path).unwrap(), b"not a database");

    let path = directory.path().join("roster.redb");
    let database = redb::Database::create(&path).unwrap();
    let transaction = database.begin_write().unwrap();
    transaction.open_table(redb::TableDefinition::<&str, u64>::new("metadata")).unwrap().insert("version", 4).unwrap();
    transaction.commit().unwrap();
    drop(database);
    for _ in 0..2 {
        assert!(matches!(DiskStorage::open(&path), Err(StorageError::UnsupportedVersion(4))));
    }
}

#[test]
fn unlisted_node_creates_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let socket = Socket::bind(get_address(0)).unwrap();
    let organization = Organization::new(&[socket.local_address()], Entropy::from_seed(1));
    let node = RosterConfig::new(organization.key.clone(), organization.create_trust());
    let config = ServerConfig { node, database_path: directory.path().join("roster.redb") };
    let result = run(config, socket, &ServerHandle::default());
    assert!(matches!(result, Err(ServerError::Membership(MembershipError::NotListed))));
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn server_stores_removals_and_reports_a_pushed_manifest() {
    let directory = tempfile::tempdir().unwrap();
    let socket = Socket::bind(get_address(0)).unwrap();
    let mut organization = Organization::new(&[socket.local_address()], Entropy::from_system());
    let database_path = directory.path().join("roster.redb");
    let node = RosterConfig::new(organization.nodes[0].clone(), organization.create_trust());
    let (config, handle) = (ServerConfig { node, database_path: database_path.clone() }, ServerHandle::default());
    let server_handle = handle.clone();
    let server = std::thread::spawn(move || run(config, socket, &server_handle));

    let signer = organization.create_signer(Role::Administrator, NEVER);
    let mut admin = AdminNode::new(organization.create_trust(), signer, get_now(), Entropy::from_system());
    let mut event_loop = EventLoop::new(Socket::bind(get_address(0)).unwrap()).unwrap();
    organization.manifest.version = 2;
    admin.merge_trust(get_now(), &organization.create_trust());
    admin.start_push(get_now());
    let request = admin.start_removal(get_now(), CHANNEL, create_subscribers(0..4_000));
    let event = loop {
        event_loop.run_once(&mut admin, None);
        if let Some(event) = std::iter::from_fn(|| admin.poll_event()).find(|event| event.request() == request) {
            break event;
        }
    };
    assert!(matches!(event, AdminEvent::Removed { .. }));
    while handle.get_trust().map(|trust| trust.manifest_version()) != Some(2) {
        std::thread::yield_now();
    }
    handle.stop();
    server.join().unwrap().unwrap();
    assert!(get_registers(&DiskStorage::open(&database_path).unwrap().1) == get_registers(&create_records(0..4_000)));
}
