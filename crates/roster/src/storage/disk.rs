//! The database file. It has one row for each register, so its size follows the number of subscribers.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use blindrelay_proto::codec::{decode, encode};
use blindrelay_proto::{DecodeError, StreamId, Trust, UnixTime};
use redb::{Database, Durability, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use serde::de::DeserializeOwned;

use super::commit_marker::{CommitMarker, MarkerFiles};
use super::migration::{add_empty_positions, create_suspensions, take_version_1_records};
use super::{LogEntry, Records};
use crate::message::Provenance;

const FORMAT_VERSION: u64 = 3;
const VERSION_KEY: &str = "version";
const METADATA: TableDefinition<&str, u64> = TableDefinition::new("metadata");
/// One row with the encoded header.
const HEADER: TableDefinition<(), &[u8]> = TableDefinition::new("header");
/// Log index to an encoded entry.
const LOG: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
/// Channel to an encoded incarnation.
const INCARNATIONS: TableDefinition<[u8; 16], &[u8]> = TableDefinition::new("incarnations");
/// One row with the node's encoded manifests, so that a restored manifest file undoes no revocation.
const MANIFESTS: TableDefinition<(), &[u8]> = TableDefinition::new("manifests");
/// One row with the encoded [`CommitMarker`].
const MARKER: TableDefinition<(), &[u8]> = TableDefinition::new("marker");
/// The length of redb's super-header, which has the ID and the root checksum of the latest transaction.
const SUPER_HEADER_LENGTH: usize = 320;
/// The node reads the whole file only when it starts, so the cache has to hold little.
const CACHE_LENGTH: usize = 16 << 20;
const TEMPORARY_FILE_PREFIX: &str = ".roster-incomplete-";

/// Why the database cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The file is inaccessible, in use or on a full disk.
    #[error("{0}")]
    Database(Box<redb::Error>),
    /// The file is empty, truncated, corrupted or no database.
    #[error("it is damaged ({0}); move it away, and the node recovers from the others or reports a data loss")]
    Damaged(Box<redb::Error>),
    /// Another release wrote the file.
    #[error("format version {0} is not supported (expected 1 to {FORMAT_VERSION})")]
    UnsupportedVersion(u64),
    /// A record does not decode.
    #[error("a stored record is malformed")]
    Malformed,
    /// The path no longer leads to the open file, or that was overwritten, so the next start would lack what is written.
    #[error("the file was moved, replaced or deleted while the node ran")]
    Replaced,
    /// The stored manifests are not signed by the node's organization.
    #[error("it belongs to another organization; start the node with its own database, or move this file away")]
    Foreign,
}

impl<E: Into<redb::Error>> From<E> for StorageError {
    fn from(error: E) -> Self {
        Self::Database(Box::new(error.into()))
    }
}

impl StorageError {
    /// Returns whether the file's contents are the cause, so that another attempt fails too.
    pub fn is_invalid_file(&self) -> bool {
        matches!(self, Self::Damaged(_) | Self::UnsupportedVersion(_) | Self::Malformed | Self::Foreign)
    }

    fn from_open_error(error: redb::DatabaseError) -> Self {
        let error = Box::new(redb::Error::from(error));
        match &*error {
            redb::Error::Io(cause) if matches!(cause.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof) => {
                Self::Damaged(error)
            }
            redb::Error::Corrupted(_) => Self::Damaged(error),
            _ => Self::Database(error),
        }
    }
}

/// A roster node's redb file, locked against other processes while it is open.
pub struct DiskStorage {
    path: PathBuf,
    /// Identifies the file that `path` led to at the start. Its inode number is not reused while it is open.
    file: File,
    /// `None` after a failed write, because redb refuses transactions until it is reopened.
    database: Option<Database>,
    /// The start of the file after the latest commit.
    super_header: [u8; SUPER_HEADER_LENGTH],
    marker_files: MarkerFiles,
    /// The marker that the database records, if it `is_current`.
    marker: Option<CommitMarker>,
    /// Whether the database has every commit that was made at `path`, or has recovered since. Until then it leaves the
    /// marker files unchanged, so that the right database can still be returned.
    is_current: bool,
}

impl DiskStorage {
    /// Creates an empty database with `provenance` and mode 0600, unless a file exists at `path`.
    pub fn create_if_absent(path: &Path, provenance: Provenance) -> Result<(), StorageError> {
        if path.try_exists()? { Ok(()) } else { create_database(&std::path::absolute(path)?, provenance) }
    }

    /// Opens the file at `path`, migrates it if it has an earlier format, and returns its contents, which are durable.
    ///
    /// Their provenance is [`Provenance::Lost`] unless the file has all that was ever committed at `path`.
    pub fn open(path: &Path) -> Result<(Self, Records), StorageError> {
        // A relative path would follow the working directory when that is moved.
        let path = std::path::absolute(path)?;
        let file = File::open(&path)?;
        let marker_files = MarkerFiles::new(&path)?;
        marker_files.mark_restored_copy(&file.metadata()?)?;
        let (database, marker) = open_database(&path)?;
        let mut records = read_records(&database)?;
        let is_current = marker_files.is_current(marker)?;
        let (marker, super_header) = (marker.filter(|_| is_current), read_super_header(&file)?);
        let mut storage = Self { path, file, database: Some(database), super_header, marker_files, marker, is_current };
        storage.run_transaction(|_| Ok(false))?;
        if !is_current {
            tracing::warn!("the roster database is not the one that was last written here, so it counts as lost");
            records.header.iter_mut().for_each(|header| header.provenance = Provenance::Lost);
        }
        Ok((storage, records))
    }

    /// Fails with [`StorageError::Replaced`] if the path leads to another file than at the start, or to none.
    pub fn check_path(&self) -> Result<(), StorageError> {
        let expected = self.file.metadata()?;
        match self.path.metadata() {
            Ok(actual) if actual.dev() == expected.dev() && actual.ino() == expected.ino() => Ok(()),
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Err(StorageError::Replaced),
        }
    }

    /// Applies `records` atomically, and returns once they are durable. After an error they may or may not be stored.
    pub fn append(&mut self, records: &Records) -> Result<(), StorageError> {
        self.is_current |= records.header.as_ref().is_some_and(|header| header.provenance != Provenance::Lost);
        self.run_transaction(|transaction| write_records(transaction, records).map(|()| !records.entries.is_empty()))
    }

    /// Returns the stored manifests of `organization`.
    pub fn load_manifests(&mut self, organization: blindrelay_proto::VerifyingKey) -> Result<Trust, StorageError> {
        let mut trust = Trust::new(organization);
        self.merge_manifests(&mut trust).map(|()| trust)
    }

    /// Adds the stored manifests to `trust`, and durably stores the result.
    pub fn merge_manifests(&mut self, trust: &mut Trust) -> Result<(), StorageError> {
        self.run_transaction(|transaction| {
            let mut table = transaction.open_table(MANIFESTS)?;
            if let Some(stored) = table.get(())? {
                trust.update_from_encoded(stored.value(), UnixTime(0)).map_err(|_| StorageError::Foreign)?;
            }
            if trust.manifest().is_none() {
                return Ok(false);
            }
            let old_manifests = table.insert((), trust.encoded_manifests())?;
            Ok(old_manifests.is_none_or(|old| old.value() != trust.encoded_manifests()))
        })
    }

    /// Fails with [`StorageError::Replaced`] if another program has overwritten the file since the latest commit.
    fn check_contents(&mut self) -> Result<(), StorageError> {
        if self.database.is_none() || read_super_header(&self.file)? == self.super_header {
            return Ok(());
        }
        // Closing the database would write to the file, and damage its new contents.
        std::mem::forget(self.database.take());
        Err(StorageError::Replaced)
    }

    /// Returns the database, which is reopened if a write has failed.
    fn take_database(&mut self) -> Result<Database, StorageError> {
        self.check_contents()?;
        if let Some(database) = self.database.take() {
            return Ok(database);
        }
        self.check_path()?;
        let (database, marker) = open_database(&self.path)?;
        let [actual_count, min_count] = [marker, self.marker].map(|marker| marker.map(|marker| marker.commit_count));
        if actual_count < min_count { Err(StorageError::Replaced) } else { Ok(database) }
    }

    /// `write` returns whether it has changed subscribers or manifests.
    fn run_transaction(
        &mut self,
        write: impl FnOnce(&WriteTransaction) -> Result<bool, StorageError>,
    ) -> Result<(), StorageError> {
        let database = self.take_database()?;
        let transaction = begin_durable_write(&database)?;
        let has_changes = write(&transaction)?;
        let marker = self.is_current.then(|| self.marker_files.prepare_commit(self.marker, has_changes)).transpose()?;
        if let Some(marker) = &marker {
            transaction.open_table(MARKER)?.insert((), encode(marker).as_slice())?;
        }
        transaction.commit()?;
        self.marker = marker;
        self.super_header = read_super_header(&self.file)?;
        self.database = Some(database);
        self.check_path()?;
        Ok(marker.map_or(Ok(()), |marker| self.marker_files.finish_commit(marker))?)
    }
}

impl Drop for DiskStorage {
    fn drop(&mut self) {
        // The check keeps the database from being closed into an overwritten file.
        _ = self.check_contents();
    }
}

/// The result is padded with zeros if the file was truncated.
fn read_super_header(file: &File) -> Result<[u8; SUPER_HEADER_LENGTH], StorageError> {
    let mut bytes = [0; SUPER_HEADER_LENGTH];
    file.read_at(&mut bytes, 0)?;
    Ok(bytes)
}

/// After a one-phase commit, redb takes a damaged page for an interrupted commit, and silently rolls that back.
fn begin_durable_write(database: &Database) -> Result<WriteTransaction, StorageError> {
    let mut transaction = database.begin_write()?;
    transaction.set_durability(Durability::Immediate)?;
    transaction.set_two_phase_commit(true);
    Ok(transaction)
}

/// Creates a database at the absolute `path`, unless another process does so first.
///
/// The file gets its name last, so a file at `path` that lacks any part of a database is damaged.
fn create_database(path: &Path, provenance: Provenance) -> Result<(), StorageError> {
    let directory = path.parent().unwrap_or(path);
    if let Ok(target) = path.read_link() {
        return create_database(&directory.join(target), provenance);
    }
    let file = tempfile::Builder::new().prefix(TEMPORARY_FILE_PREFIX).tempfile_in(directory)?;
    let database = Database::create(file.path())?;
    let transaction = begin_durable_write(&database)?;
    transaction.open_table(METADATA)?.insert(VERSION_KEY, FORMAT_VERSION)?;
    write_records(&transaction, &Records::from_provenance(provenance))?;
    transaction.commit()?;
    drop(database);
    file.as_file().sync_all()?;
    match file.persist_noclobber(path) {
        Err(failure) if failure.error.kind() != ErrorKind::AlreadyExists => Err(failure.error.into()),
        _ => sync_directory_entry(path),
    }
}

fn sync_directory_entry(path: &Path) -> Result<(), StorageError> {
    if let Some(directory) = path.canonicalize()?.parent() {
        File::open(directory)?.sync_all()?;
    }
    Ok(())
}

/// The commit here also syncs whatever a killed process left in the page cache, which the node will treat as durable.
fn open_database(path: &Path) -> Result<(Database, Option<CommitMarker>), StorageError> {
    let database = Database::builder()
        .set_cache_size(CACHE_LENGTH)
        .set_check_integrity_on_open(true)
        .open(path)
        .map_err(StorageError::from_open_error)?;
    let transaction = begin_durable_write(&database)?;
    let stored_version = transaction.open_table(METADATA)?.insert(VERSION_KEY, FORMAT_VERSION)?.map(|old| old.value());
    match stored_version {
        Some(FORMAT_VERSION) => {}
        Some(2) => add_empty_positions(&mut transaction.open_table(HEADER)?)?,
        Some(1) => write_records(&transaction, &take_version_1_records(&transaction)?)?,
        Some(version) => return Err(StorageError::UnsupportedVersion(version)),
        None => return Err(StorageError::Malformed),
    }
    if stored_version != Some(FORMAT_VERSION) {
        let entries = read_entries(&transaction.open_table(LOG)?)?;
        write_records(&transaction, &create_suspensions(&Records { entries, ..Records::default() }))?;
    }
    let marker = transaction.open_table(MARKER)?.get(())?.map(|row| decode_row(row.value())).transpose()?;
    transaction.commit()?;
    sync_directory_entry(path)?;
    Ok((database, marker))
}

fn write_records(transaction: &WriteTransaction, records: &Records) -> Result<(), StorageError> {
    let mut log = transaction.open_table(LOG)?;
    for index in &records.replaced_indices {
        log.remove(index)?;
    }
    for (index, entry) in &records.entries {
        log.insert(index, encode(entry).as_slice())?;
    }
    let mut incarnations = transaction.open_table(INCARNATIONS)?;
    for (channel, incarnation) in &records.incarnations {
        incarnations.insert(channel.0, encode(incarnation).as_slice())?;
    }
    if let Some(header) = &records.header {
        transaction.open_table(HEADER)?.insert((), encode(header).as_slice())?;
    }
    Ok(())
}

fn decode_row<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, StorageError> {
    decode(bytes).map_err(|DecodeError| StorageError::Malformed)
}

fn read_entries(log: &impl ReadableTable<u64, &'static [u8]>) -> Result<BTreeMap<u64, LogEntry>, StorageError> {
    let mut entries = BTreeMap::new();
    for row in log.iter()? {
        let (index, entry) = row?;
        entries.insert(index.value(), decode_row(entry.value())?);
    }
    Ok(entries)
}

fn read_records(database: &Database) -> Result<Records, StorageError> {
    let transaction = database.begin_read()?;
    let header_table = transaction.open_table(HEADER)?;
    let header = header_table.get(())?.ok_or(StorageError::Malformed)?;
    let mut records = Records { header: Some(decode_row(header.value())?), ..Records::default() };
    records.entries = read_entries(&transaction.open_table(LOG)?)?;
    for row in transaction.open_table(INCARNATIONS)?.iter()? {
        let (channel, incarnation) = row?;
        records.incarnations.insert(StreamId(channel.value()), decode_row(incarnation.value())?);
    }
    Ok(records)
}
