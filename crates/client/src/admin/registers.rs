//! The operations with which an application keeps a copy of the roster's registers, and restores them after a loss.

use blindrelay_proto::{Serial, StreamId, SubscriberId};
use blindrelay_roster::register::{GAP_SUBSCRIBER, METADATA_CHANNEL, get_recovery_marker};

use super::{Admin, AdminError, Register, Renewal};

impl Admin {
    /// Returns the register of each of the pseudonyms `ids`, in order.
    pub async fn read_registers(&self, channel: StreamId, ids: Vec<SubscriberId>) -> Result<Vec<Register>, AdminError> {
        self.roster.read_registers(self.timeout, channel, ids).await
    }

    /// Returns every pseudonym that has a register in `channel`, including those of removed subscribers.
    pub async fn list_recorded_ids(&self, channel: StreamId) -> Result<Vec<SubscriberId>, AdminError> {
        self.roster.list_recorded_ids(self.timeout, channel).await
    }

    /// Returns the gap serial, which no ticket whose record is missing exceeds. It is 0 if no record can be missing,
    /// 1 after an upgrade from the release 0.1.0, and higher after an accepted data loss.
    pub async fn read_gap_serial(&self) -> Result<Serial, AdminError> {
        self.roster.read_gap_serial(self.timeout).await
    }

    /// Returns the highest gap serial of [`complete_recovery`](Self::complete_recovery), or 0.
    pub(super) async fn read_recovered_serial(&self, channel: StreamId) -> Result<Serial, AdminError> {
        Ok(self.read_registers(METADATA_CHANNEL, vec![get_recovery_marker(channel)]).await?[0].revoked_serial)
    }

    /// Returns whether the roster has lost data, and some subscriber list of `channel` may not be recorded yet.
    pub async fn is_recovery_pending(&self, channel: StreamId) -> Result<bool, AdminError> {
        let (gap_serial, recovered_serial) =
            tokio::try_join!(self.read_gap_serial(), self.read_recovered_serial(channel))?;
        Ok(gap_serial > Serial(1) && recovered_serial < gap_serial)
    }

    /// Records that every list of `channel` has been recorded since the data loss with `gap_serial`.
    pub(super) async fn complete_recovery(&self, channel: StreamId, gap_serial: Serial) -> Result<(), AdminError> {
        let entries = vec![(get_recovery_marker(channel), Register::removed(gap_serial))];
        self.roster.merge_registers(self.timeout, METADATA_CHANNEL, entries).await
    }

    /// Raises the gap serial to `gap_serial`, and the registers of `channel` to `registers`. Pass values that the
    /// roster once had: those void only tickets that were removed, and may be restored repeatedly and in any order.
    pub async fn restore_registers(
        &self,
        channel: StreamId,
        gap_serial: Serial,
        registers: Vec<(SubscriberId, Register)>,
    ) -> Result<(), AdminError> {
        if gap_serial > Serial(0) {
            let entries = vec![(GAP_SUBSCRIBER, Register::removed(gap_serial))];
            self.roster.merge_registers(self.timeout, METADATA_CHANNEL, entries).await?;
        }
        self.roster.merge_registers(self.timeout, channel, registers).await
    }

    /// Returns the highest serial that a ticket of each of `ids` has taken from the gap serial, or 0. Restoring a
    /// register from before the loss does not void such a ticket; a new removal does.
    pub async fn read_gap_issues(&self, channel: StreamId, ids: Vec<SubscriberId>) -> Result<Vec<Serial>, AdminError> {
        self.roster.read_gap_issues(self.timeout, channel, ids).await
    }

    /// Raises the values of [`read_gap_issues`](Self::read_gap_issues) to the serials of `tickets`.
    pub async fn restore_gap_issues(
        &self,
        channel: StreamId,
        tickets: Vec<(SubscriberId, Serial)>,
    ) -> Result<(), AdminError> {
        self.roster.record_gap_issues(self.timeout, channel, tickets).await
    }

    /// Returns the latest expiries among the recorded tickets of each of `subscribers`, given with its current
    /// register, since its last removal. Tickets of revoked administrators do not count.
    pub async fn read_renewals(
        &self,
        channel: StreamId,
        subscribers: &[(SubscriberId, Register)],
    ) -> Result<Vec<Renewal>, AdminError> {
        let subscribers: Vec<_> = subscribers.iter().map(|(id, register)| (*id, register.get_next_serial())).collect();
        self.roster.read_renewals(self.timeout, channel, &self.get_newest_trust(), &subscribers).await
    }

    /// Like [`add_spelling`](Self::add_spelling) for each of `spellings`, but for the removals of all administrators.
    pub async fn record_spellings(&self, channel: StreamId, spellings: &[impl AsRef<str>]) -> Result<(), AdminError> {
        let mut links = Vec::new();
        for spelling in spellings.iter().map(AsRef::as_ref) {
            links.push((self.list_pseudonyms(spelling)?[0], SubscriberId::for_name(self.get_name_key()?, spelling)));
        }
        links.retain(|(canonical, alias)| canonical != alias);
        self.roster.record_aliases(self.timeout, channel, links).await
    }
}
