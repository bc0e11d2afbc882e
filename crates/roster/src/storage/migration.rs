//! Reads format version 1, which appended removals in chunks and recorded no issues.

use std::collections::BTreeMap;

use blindrelay_proto::codec::decode;
use blindrelay_proto::{DecodeError, Serial, StreamId};
use redb::{ReadableTable, TableDefinition, WriteTransaction};

use super::{LogEntry, Records, StorageError};
use crate::message::Revocation;
use crate::register::{GAP_SUBSCRIBER, METADATA_CHANNEL, Register, SubscriberState, SuspensionState};

/// Chunk number to an encoded channel and list of revocations.
const REVOCATIONS: TableDefinition<u64, &[u8]> = TableDefinition::new("revocations");

/// Deletes the table of revocations, and returns its contents as a write of the current format.
pub fn take_version_1_records(transaction: &WriteTransaction) -> Result<Records, StorageError> {
    // Tickets exist that the database has no record of.
    let mut registers = BTreeMap::from([((METADATA_CHANNEL, GAP_SUBSCRIBER), Register::removed(Serial(1)))]);
    for row in transaction.open_table(REVOCATIONS)?.iter()? {
        let (channel, revocations): (StreamId, Vec<Revocation>) =
            decode(row?.1.value()).map_err(|DecodeError| StorageError::Malformed)?;
        for (subscriber, revoked_serial) in revocations {
            let register = registers.entry((channel, subscriber)).or_default();
            *register = Register { revoked_serial, state: SubscriberState::Unknown }.max(*register);
        }
    }
    transaction.delete_table(REVOCATIONS)?;
    Ok(Records::from_registers(registers))
}

/// Returns the write that suspends the next serial of every removal in `stored` that format version 1 left undecided.
pub fn create_suspensions(stored: &Records) -> Records {
    let undecided = stored.entries.values().filter(|entry| entry.register.state == SubscriberState::Unknown);
    let entries = undecided.map(|entry| LogEntry {
        channel: entry.channel,
        subscriber: entry.subscriber.get_suspension_key(entry.register.get_next_serial()),
        register: SuspensionState::Undecided.to_register(),
    });
    Records { entries: (stored.get_next_index()..).zip(entries).collect(), ..Records::default() }
}
