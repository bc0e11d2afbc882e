//! Migrates format versions 1 and 2. Version 1 appended removals in chunks and recorded no issues.

use std::collections::BTreeMap;

use blindrelay_proto::codec::{decode, encode};
use blindrelay_proto::{DecodeError, Serial, StreamId};
use redb::{ReadableTable, Table, TableDefinition, WriteTransaction};

use super::{LogEntry, Records, StorageError};
use crate::message::{Revocation, StoredPosition};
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

/// Migrates the header of format version 2, which lacks its last field.
pub fn add_empty_positions(table: &mut Table<'_, (), &'static [u8]>) -> Result<(), StorageError> {
    let mut header = table.get(())?.ok_or(StorageError::Malformed)?.value().to_vec();
    header.extend(encode(&Vec::<StoredPosition>::new()));
    table.insert((), header.as_slice())?;
    Ok(())
}

/// Returns the write that suspends the next serial of every removal in `stored` that format version 1 left undecided.
///
/// It lifts the suspension of every readmission, which the migration of an older database would otherwise start.
pub fn create_suspensions(stored: &Records) -> Records {
    let entries = stored.entries.values().filter_map(|&LogEntry { channel, subscriber, register }| {
        let state = match register.state {
            SubscriberState::Unknown => SuspensionState::Undecided,
            SubscriberState::Active if register.revoked_serial > Serial(0) => SuspensionState::Lifted,
            _ => return None,
        };
        let subscriber = subscriber.get_suspension_key(register.get_next_serial());
        Some(LogEntry { channel, subscriber, register: state.to_register() })
    });
    Records { entries: (stored.get_next_index()..).zip(entries).collect(), ..Records::default() }
}

#[cfg(test)]
mod tests {
    use blindrelay_proto::SubscriberId;

    use super::*;

    #[test]
    fn readmission_in_one_database_overrides_the_suspension_from_an_older_one() {
        let key = (StreamId([1; 16]), SubscriberId([2; 16]));
        let migrate_register = |state| {
            let stored = Records::from_registers([(key, Register { revoked_serial: Serial(1), state })].into());
            create_suspensions(&stored).entries.into_values().map(|entry| (entry.subscriber, entry.register)).max()
        };
        let merged = migrate_register(SubscriberState::Unknown).max(migrate_register(SubscriberState::Active));
        assert_eq!(merged, Some((key.1.get_suspension_key(Serial(2)), SuspensionState::Lifted.to_register())));
    }
}
