//! Orders readmissions and removals by a hybrid logical clock, so that no earlier removal voids a readmitted ticket,
//! even one that the roster has lost and gets back later.
//!
//! The ticket takes its serial from the Unix time. Raising the register to that would void the ticket of a concurrent
//! readmission, so the serial is stored in a table. A readmission writes the table and then reads the register, and a
//! removal writes the register and then reads the table. So one of them sees the other, whatever their clocks show.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use blindrelay_proto::{Serial, StreamId, SubscriberId};

use super::auxiliary::{SENTINEL, create_value, get_table_id};
use super::roster::{RosterClient, sleep_on_thread};
use super::{AdminError, Register, SubscriberState};

/// The unit of a serial that is taken from the Unix time.
const CLOCK_RESOLUTION: Duration = Duration::from_secs(1);
/// How often a readmission that waits for its serial reads the nodes' clocks.
const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the table of the highest serial that a readmission of each subscriber has taken from the Unix time.
fn get_serial_table(channel: StreamId) -> StreamId {
    get_table_id("blindrelay readmission serials", &[&channel.0])
}

impl RosterClient {
    /// Takes a serial from the Unix time for `readmitted_ids`. Returns the readmission serials of those of
    /// `subscribers`, each given with the next serial of its issue, whose tickets can have them.
    pub async fn reserve_readmission_serials(
        &self,
        timeout: Duration,
        channel: StreamId,
        subscribers: &[(SubscriberId, Serial)],
        readmitted_ids: &BTreeSet<SubscriberId>,
    ) -> Result<BTreeMap<SubscriberId, Serial>, AdminError> {
        let once_removed = subscribers.iter().filter(|(_, next_serial)| *next_serial > Serial(1));
        let entries: Vec<_> = once_removed.map(|(id, next_serial)| (*id, create_value(next_serial.0 - 1))).collect();
        // A removal that was confirmed in this second has revoked its serial.
        let value = create_value(self.get_earliest_clock_serial().await?.0 + 1);
        let mut values: Vec<_> =
            entries.iter().filter(|(id, _)| readmitted_ids.contains(id)).map(|(id, _)| (*id, value)).collect();
        values.extend((!values.is_empty()).then_some((SENTINEL, create_value(0))));
        self.write_registers(timeout, get_serial_table(channel), values).await?;
        let serials = self.read_unrevoked_serials(timeout, channel, entries).await?;
        if let Some(max_serial) = serials.values().max() {
            self.wait_for_all_clocks(timeout, *max_serial).await?;
        }
        Ok(serials)
    }

    /// Waits until a removal that takes its serial from any clock covers `serial`, even if the table is lost.
    async fn wait_for_all_clocks(&self, timeout: Duration, serial: Serial) -> Result<(), AdminError> {
        let start_time = Instant::now();
        while self.get_earliest_clock_serial().await? < serial && start_time.elapsed() < CLOCK_RESOLUTION {
            sleep_on_thread(CLOCK_POLL_INTERVAL).await?;
            // Every read supplies the nodes' times.
            self.read_gap_serial(timeout).await?;
        }
        Ok(())
    }

    /// Returns each of `entries` whose readmission serial exceeds its register's revoked serial, with that serial.
    pub async fn find_higher_serials(
        &self,
        timeout: Duration,
        channel: StreamId,
        entries: Vec<(SubscriberId, Register)>,
    ) -> Result<Vec<(SubscriberId, Register, Serial)>, AdminError> {
        let ids = entries.iter().map(|(id, _)| *id).collect();
        let values = self.read_registers(timeout, get_serial_table(channel), ids).await?;
        let rows = entries.into_iter().zip(values).map(|((id, register), value)| (id, register, value.revoked_serial));
        Ok(rows.filter(|(_, register, serial)| *serial > register.revoked_serial).collect())
    }

    /// Like [`find_higher_serials`](Self::find_higher_serials), for the registers that are unchanged after that read.
    pub async fn read_unrevoked_serials(
        &self,
        timeout: Duration,
        channel: StreamId,
        entries: Vec<(SubscriberId, Register)>,
    ) -> Result<BTreeMap<SubscriberId, Serial>, AdminError> {
        let rows = self.find_higher_serials(timeout, channel, entries).await?;
        let registers = self.read_registers(timeout, channel, rows.iter().map(|(id, ..)| *id).collect()).await?;
        let unchanged = rows.into_iter().zip(registers).filter(|((_, earlier, _), current)| earlier == current);
        Ok(unchanged.map(|((id, _, serial), _)| (id, serial)).collect())
    }

    /// Returns the subscribers whose register shows a removal that misses their readmission serial: it was interrupted,
    /// or it has returned after a rollback.
    pub async fn list_missed_holders(
        &self,
        timeout: Duration,
        channel: StreamId,
    ) -> Result<Vec<SubscriberId>, AdminError> {
        let ids = self.read_set(timeout, get_serial_table(channel)).await?;
        let registers = self.read_registers(timeout, channel, ids.clone()).await?;
        let removed =
            ids.into_iter().zip(registers).filter(|(_, register)| register.state == SubscriberState::Removed).collect();
        Ok(self.read_unrevoked_serials(timeout, channel, removed).await?.into_keys().collect())
    }
}
