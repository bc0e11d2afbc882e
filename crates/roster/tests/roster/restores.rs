//! Database files that are not the ones that the node last wrote.

use std::path::{Path, PathBuf};

use blindrelay_proto::{Entropy, UnixTime, VerifyingKey};
use blindrelay_roster::Provenance;
use blindrelay_roster::storage::{DiskStorage, StorageError};
use tempfile::TempDir;

use crate::cluster::get_address;
use crate::fixture::{Organization, create_records};
use crate::server::{copy_sample, create_database};

/// Returns a directory with a database that has two removals, its path, and a backup that has only the first.
fn create_database_and_backup() -> (TempDir, PathBuf, Vec<u8>) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("roster.redb");
    create_database(&path).unwrap().append(&create_records(0..1)).unwrap();
    let backup = std::fs::read(&path).unwrap();
    create_database(&path).unwrap().append(&create_records(0..2)).unwrap();
    assert_eq!(read_provenance(&path), Provenance::Accepted);
    (directory, path, backup)
}

fn read_provenance(path: &Path) -> Provenance {
    DiskStorage::open(path).unwrap().1.header.unwrap().provenance
}

fn copy_directory(source: &Path) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    for entry in source.read_dir().unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    copy
}

#[test]
fn restored_database_counts_as_lost_until_the_loss_is_accepted() {
    let (_directory, path, backup) = create_database_and_backup();
    let replaced = std::fs::read(&path).unwrap();
    std::fs::write(&path, backup).unwrap();
    (0..2).for_each(|_| assert_eq!(read_provenance(&path), Provenance::Lost));
    let (mut storage, records) = DiskStorage::open(&path).unwrap();
    assert_eq!(records.entries, create_records(0..1).entries);
    storage.append(&records.create_loss_acceptance(UnixTime(100))).unwrap();
    drop(storage);
    assert_eq!(read_provenance(&path), Provenance::Accepted);
    std::fs::write(&path, replaced).unwrap();
    assert_eq!(read_provenance(&path), Provenance::Lost);
}

#[test]
fn latest_database_counts_again_after_a_start_without_it() {
    let (_directory, path, _) = create_database_and_backup();
    let latest = std::fs::read(&path).unwrap();
    std::fs::remove_file(&path).unwrap();
    create_database(&path).unwrap();
    assert_eq!(read_provenance(&path), Provenance::Lost);
    std::fs::write(&path, latest).unwrap();
    assert_eq!(read_provenance(&path), Provenance::Accepted);
}

#[test]
fn restored_directory_counts_as_lost() {
    let (directory, ..) = create_database_and_backup();
    assert_eq!(read_provenance(&copy_directory(directory.path()).path().join("roster.redb")), Provenance::Lost);
}

#[test]
fn backup_from_before_a_migration_counts_as_lost() {
    for name in ["roster-release-0.1.redb", "roster-v2.redb"] {
        let (_directory, path) = copy_sample(name);
        let backup = std::fs::read(&path).unwrap();
        assert_ne!(read_provenance(&path), Provenance::Lost);
        std::fs::write(&path, backup).unwrap();
        assert_eq!(read_provenance(&path), Provenance::Lost);
    }
}

#[test]
fn backup_that_lacks_only_a_manifest_counts_as_lost() {
    let (_directory, path, _) = create_database_and_backup();
    let mut organization = Organization::new(&[get_address(0)], Entropy::from_seed(1));
    create_database(&path).unwrap().merge_manifests(&mut organization.create_trust()).unwrap();
    let backup = std::fs::read(&path).unwrap();
    organization.manifest.version += 1;
    organization.manifest.revoked.push(VerifyingKey([1; 32]));
    create_database(&path).unwrap().merge_manifests(&mut organization.create_trust()).unwrap();
    std::fs::write(&path, backup).unwrap();
    assert_eq!(read_provenance(&path), Provenance::Lost);
}

#[test]
fn crash_between_a_commit_and_its_marker_is_no_loss() {
    let (directory, path, backup) = create_database_and_backup();
    let [old_marker, marker] = [2, 3].map(|count| directory.path().join(format!("roster.redb.commit-{count}")));
    std::fs::rename(marker, old_marker).unwrap();
    assert_eq!(read_provenance(&path), Provenance::Accepted);
    std::fs::write(&path, backup).unwrap();
    assert_eq!(read_provenance(&path), Provenance::Lost);
}

#[test]
fn file_that_is_overwritten_in_place_gets_no_further_write() {
    for has_write in [false, true] {
        let (_directory, path, backup) = create_database_and_backup();
        let mut storage = create_database(&path).unwrap();
        std::fs::write(&path, &backup).unwrap();
        assert!(!has_write || matches!(storage.append(&create_records(0..3)), Err(StorageError::Replaced)));
        drop(storage);
        assert!(std::fs::read(&path).unwrap() == backup);
    }
}

#[test]
fn database_of_another_organization_is_refused_and_keeps_its_manifests() {
    let (_directory, path, _) = create_database_and_backup();
    let merge_manifests = |seed| {
        let mut trust = Organization::new(&[get_address(0)], Entropy::from_seed(seed)).create_trust();
        create_database(&path).unwrap().merge_manifests(&mut trust)
    };
    merge_manifests(1).unwrap();
    assert!(matches!(merge_manifests(2), Err(StorageError::Foreign)));
    merge_manifests(1).unwrap();
}
