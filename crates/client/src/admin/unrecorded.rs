//! Removals of subscribers whose tickets the roster has no record of.
//!
//! Other databases may have issued such a ticket after an accepted loss, with a gap serial that these databases lack.
//! The only bound of its serial is the Unix time.

use std::collections::BTreeMap;

use blindrelay_net::get_now;
use blindrelay_proto::{StreamId, SubscriberId};
use blindrelay_roster::register::{CLOCK_REMOVAL_KEY, METADATA_CHANNEL, get_clock_serial};

use super::{Admin, AdminError, Register, SubscriberState};

impl Admin {
    /// Raises the `registers` of a confirmed removal to the Unix time, in the roster and in place. The removal then also
    /// voids the tickets that were issued while the roster ran with other databases.
    pub async fn extend_removals(
        &self,
        channel: StreamId,
        registers: &mut BTreeMap<SubscriberId, Register>,
    ) -> Result<(), AdminError> {
        if registers.is_empty() {
            return Ok(());
        }
        let removal = Register::removed(get_clock_serial(get_now().wall));
        // The second write may reach only a minority, so a readmission must be able to find its value.
        self.roster.merge_registers(self.timeout, METADATA_CHANNEL, vec![(CLOCK_REMOVAL_KEY, removal)]).await?;
        self.roster.merge_registers(self.timeout, channel, registers.keys().map(|id| (*id, removal)).collect()).await?;
        registers.values_mut().for_each(|register| *register = removal.max(*register));
        Ok(())
    }

    /// Completes any interrupted [`extend_removals`](Self::extend_removals) of `ids`, which could void their next tickets.
    pub(super) async fn complete_extensions(
        &self,
        channel: StreamId,
        ids: Vec<SubscriberId>,
    ) -> Result<(), AdminError> {
        let removal = self.read_registers(METADATA_CHANNEL, vec![CLOCK_REMOVAL_KEY]).await?[0];
        if removal == Register::default() {
            return Ok(());
        }
        let registers = self.read_registers(channel, ids.clone()).await?;
        let is_removed =
            |register: &Register| matches!(register.state, SubscriberState::Removed | SubscriberState::Removing);
        let entries = ids.into_iter().zip(registers).filter(|(_, register)| is_removed(register));
        self.roster.merge_registers(self.timeout, channel, entries.map(|(id, _)| (id, removal)).collect()).await
    }
}
