//! The database file. Revocations are appended in chunks, so the cost of a commit does not depend on earlier ones.

use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use blindrelay_proto::codec::{decode, encode};
use blindrelay_proto::{DecodeError, StreamId};
use redb::{Database, Durability, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};

use super::Records;
use crate::message::Revocation;

const FORMAT_VERSION: u64 = 1;
const VERSION_KEY: &str = "version";
const METADATA: TableDefinition<&str, u64> = TableDefinition::new("metadata");
/// Chunk number to an encoded channel and list of revocations.
const REVOCATIONS: TableDefinition<u64, &[u8]> = TableDefinition::new("revocations");
/// Channel to an encoded incarnation.
const INCARNATIONS: TableDefinition<[u8; 16], &[u8]> = TableDefinition::new("incarnations");
/// The node reads the file only when it starts, so the cache has to hold little.
const CACHE_LENGTH: usize = 16 << 20;
const TEMPORARY_FILE_PREFIX: &str = ".roster-incomplete-";

/// Why the database cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The file is inaccessible, in use, damaged or on a full disk.
    #[error("{0}")]
    Database(Box<redb::Error>),
    /// Another release wrote the file.
    #[error("format version {0} is not supported (expected {FORMAT_VERSION})")]
    UnsupportedVersion(u64),
    /// A record does not decode.
    #[error("a stored record is malformed")]
    Malformed,
}

impl<E: Into<redb::Error>> From<E> for StorageError {
    fn from(error: E) -> Self {
        Self::Database(Box::new(error.into()))
    }
}

/// A roster node's redb file, locked against other processes while it is open.
pub struct DiskStorage {
    path: PathBuf,
    /// `None` after a failed write, because redb refuses transactions until it is reopened.
    database: Option<Database>,
}

impl DiskStorage {
    /// Opens or creates the file at `path`, and returns it with its contents, which are durable.
    pub fn open(path: &Path) -> Result<(Self, Records), StorageError> {
        let database = open_database(path)?;
        let records = read_records(&database)?;
        Ok((Self { path: path.to_owned(), database: Some(database) }, records))
    }

    /// Adds `records` atomically, and returns once they are durable. After an error they may or may not be stored.
    pub fn append(&mut self, records: &Records) -> Result<(), StorageError> {
        let database = self.database.take().map_or_else(|| open_database(&self.path), Ok)?;
        let transaction = begin_durable_write(&database)?;
        write_records(&transaction, records)?;
        transaction.commit()?;
        self.database = Some(database);
        Ok(())
    }
}

fn begin_durable_write(database: &Database) -> Result<WriteTransaction, StorageError> {
    let mut transaction = database.begin_write()?;
    transaction.set_durability(Durability::Immediate)?;
    Ok(transaction)
}

/// Creates an empty database with mode 0600 at the absolute `path`, unless another process does so first.
///
/// redb writes its magic number after its first sync, and refuses a file without one, so the file gets its name last.
fn create_database(path: &Path) -> Result<(), StorageError> {
    let directory = path.parent().unwrap_or(path);
    if let Ok(target) = path.read_link() {
        return create_database(&directory.join(target));
    }
    let file = tempfile::Builder::new().prefix(TEMPORARY_FILE_PREFIX).tempfile_in(directory)?;
    drop(Database::create(file.path())?);
    file.as_file().sync_all()?;
    match file.persist_noclobber(path) {
        Err(failure) if failure.error.kind() != ErrorKind::AlreadyExists => Err(failure.error.into()),
        _ => Ok(()),
    }
}

/// The commit here also syncs whatever a killed process left in the page cache, which the node will treat as durable.
fn open_database(path: &Path) -> Result<Database, StorageError> {
    if !path.try_exists()? {
        create_database(&std::path::absolute(path)?)?;
    }
    let database = Database::builder().set_cache_size(CACHE_LENGTH).set_check_integrity_on_open(true).create(path)?;
    let transaction = begin_durable_write(&database)?;
    let stored_version = transaction.open_table(METADATA)?.insert(VERSION_KEY, FORMAT_VERSION)?.map(|old| old.value());
    if let Some(version) = stored_version.filter(|version| *version != FORMAT_VERSION) {
        return Err(StorageError::UnsupportedVersion(version));
    }
    write_records(&transaction, &Records::default())?;
    transaction.commit()?;
    // redb syncs the file but not its directory entry.
    if let Some(directory) = path.canonicalize()?.parent() {
        File::open(directory)?.sync_all()?;
    }
    Ok(database)
}

fn write_records(transaction: &WriteTransaction, records: &Records) -> Result<(), StorageError> {
    let mut chunks = transaction.open_table(REVOCATIONS)?;
    let first_number = chunks.last()?.map_or(0, |(number, _)| number.value() + 1);
    for (number, entries) in (first_number..).zip(records.revocations.chunk_by(|left, right| left.0 == right.0)) {
        let revocations: Vec<Revocation> = entries.iter().map(|(_, revocation)| *revocation).collect();
        chunks.insert(number, encode(&(entries[0].0, revocations)).as_slice())?;
    }
    let mut incarnations = transaction.open_table(INCARNATIONS)?;
    for (channel, incarnation) in &records.incarnations {
        incarnations.insert(channel.0, encode(incarnation).as_slice())?;
    }
    Ok(())
}

fn read_records(database: &Database) -> Result<Records, StorageError> {
    let (transaction, mut records) = (database.begin_read()?, Records::default());
    let to_error = |DecodeError| StorageError::Malformed;
    for row in transaction.open_table(REVOCATIONS)?.iter()? {
        let (channel, revocations): (StreamId, Vec<Revocation>) = decode(row?.1.value()).map_err(to_error)?;
        records.revocations.extend(revocations.into_iter().map(|revocation| (channel, revocation)));
    }
    for row in transaction.open_table(INCARNATIONS)?.iter()? {
        let (channel, incarnation) = row?;
        records.incarnations.insert(StreamId(channel.value()), decode(incarnation.value()).map_err(to_error)?);
    }
    Ok(records)
}
