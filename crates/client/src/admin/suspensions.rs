//! Reads and decides the suspensions of tickets that the release 0.1.0 may have issued after a removal.

use std::time::Duration;

use blindrelay_proto::{Serial, StreamId, SubscriberId};

use super::roster::sleep_on_thread;
use super::{Admin, AdminError, SuspensionState};

/// How long a publisher gets to learn that a suspension has ended. A viewer whom it refuses does not try again.
const PROPAGATION_DELAY: Duration = Duration::from_secs(1);

impl Admin {
    /// Returns the state of each of `tickets`, given by pseudonym and serial, or `None` if it was never suspended.
    pub async fn read_suspensions(
        &self,
        channel: StreamId,
        tickets: &[(SubscriberId, Serial)],
    ) -> Result<Vec<Option<SuspensionState>>, AdminError> {
        let keys = tickets.iter().map(|(id, serial)| id.get_suspension_key(*serial)).collect();
        Ok(self.read_registers(channel, keys).await?.into_iter().map(SuspensionState::from_register).collect())
    }

    /// Raises the state of each of `tickets`, given by pseudonym and serial.
    pub async fn write_suspensions(
        &self,
        channel: StreamId,
        tickets: &[(SubscriberId, Serial, SuspensionState)],
    ) -> Result<(), AdminError> {
        let entries = tickets.iter().map(|(id, serial, state)| (id.get_suspension_key(*serial), state.to_register()));
        self.roster.merge_registers(self.timeout, channel, entries.collect()).await?;
        if tickets.iter().any(|(_, _, state)| !state.to_register().revoked_serial.is_suspending()) {
            sleep_on_thread(PROPAGATION_DELAY).await?;
        }
        Ok(())
    }

    /// Ends the suspensions of the serials that a readmission gives to `tickets`.
    pub(super) async fn lift_suspensions(
        &self,
        channel: StreamId,
        tickets: &[(SubscriberId, Serial)],
    ) -> Result<(), AdminError> {
        let states = tickets.iter().zip(self.read_suspensions(channel, tickets).await?);
        let lifted = states.filter_map(|((id, serial), state)| state.map(|_| (*id, *serial, SuspensionState::Lifted)));
        self.write_suspensions(channel, &lifted.collect::<Vec<_>>()).await
    }
}
