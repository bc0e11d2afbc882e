//! The steps of an issue and a removal that the membership service takes one at a time.

use std::collections::BTreeSet;

use blindrelay_proto::{Serial, StreamId, SubscriberId, TicketFile, UnixTime};
use blindrelay_roster::tables::get_issuer_id;

use super::tickets::TicketRequest;
use super::{Admin, AdminError, Register};

impl Admin {
    /// Like [`read_registers`](Self::read_registers), in one round trip. A result may be on a minority only, so use it
    /// only to check that registers still have values that are known to be stored.
    pub async fn peek_registers(&self, channel: StreamId, ids: Vec<SubscriberId>) -> Result<Vec<Register>, AdminError> {
        self.roster.peek_registers(self.timeout, channel, ids).await
    }

    /// Raises the registers of `channel` to `entries`, without reading them first.
    pub async fn write_registers(
        &self,
        channel: StreamId,
        entries: Vec<(SubscriberId, Register)>,
    ) -> Result<(), AdminError> {
        self.roster.write_registers(self.timeout, channel, entries).await
    }

    /// Returns this host's time, unless it differs from that of most roster nodes that have answered a read: then their median.
    pub async fn get_roster_time(&self) -> Result<UnixTime, AdminError> {
        Ok(UnixTime(self.roster.get_corrected_time().await?.as_secs()))
    }

    /// Voids the tickets up to `serial` that the release 0.1.0 issued for other spellings of `name`.
    pub async fn remove_aliases(&self, channel: StreamId, name: &str, serial: Serial) -> Result<(), AdminError> {
        let mut ids = self.list_pseudonyms(name)?;
        let canonical = ids.remove(0);
        ids.extend(self.roster.read_aliases(self.timeout, channel).await?.get_aliases(&canonical));
        self.roster.remove_ids(self.timeout, channel, ids, serial).await.map(drop)
    }

    /// Waits until a removal up to `serial` may be confirmed.
    pub async fn wait_for_removal_serial(&self, serial: Serial) -> Result<(), AdminError> {
        Ok(self.roster.wait_for_removal_serial(serial).await?)
    }

    /// Returns the ticket of `id` with `serial`, once the roster's time has reached that. The roster must record the issue.
    pub async fn sign_ticket(
        &self,
        channel: StreamId,
        id: SubscriberId,
        serial: Serial,
        gap_serial: Serial,
        expiry: UnixTime,
    ) -> Result<TicketFile, AdminError> {
        self.check_expiry(expiry)?;
        self.roster.check_ticket_serial(serial, gap_serial).await?;
        self.roster.wait_for_ticket_serial(serial).await?;
        let batch = self.create_batch(channel, expiry, Vec::new()).await?;
        Ok(batch.sign_ticket(TicketRequest { id, serial, public_key: None }))
    }

    /// Returns the highest serial of [`record_link`](Self::record_link) with this credential, or 0.
    pub async fn read_link_serial(&self, channel: StreamId, id: SubscriberId) -> Result<Serial, AdminError> {
        self.roster.read_link_serial(self.timeout, channel, self.get_signing_key(), id).await
    }

    /// Records a ticket of `id` with `serial` for [`read_renewals`](Self::read_renewals), in one entry for all serials.
    /// Every call with this credential must have the same `expiry`.
    pub async fn record_link(
        &self,
        channel: StreamId,
        id: SubscriberId,
        serial: Serial,
        expiry: UnixTime,
    ) -> Result<(), AdminError> {
        self.roster.record_link(self.timeout, channel, self.get_signing_key(), (id, serial), expiry).await
    }

    /// Returns, to a membership service, the latest recorded expiries for each of `subscribers`, given with a next serial:
    /// that of the administrators' tickets, and that of the links which services of the release 0.4.0 recorded like tickets.
    /// A ticket of a revoked administrator has the expiry 0.
    pub async fn read_ticket_expiries(
        &self,
        channel: StreamId,
        subscribers: &[(SubscriberId, Serial)],
    ) -> Result<Vec<(Option<UnixTime>, Option<UnixTime>)>, AdminError> {
        let issuers = self.roster.list_issuers(self.timeout, channel).await?.into_iter();
        let (services, administrators): (Vec<_>, Vec<_>) = issuers
            .partition(|(issuer, link_expiry)| link_expiry.0 > 0 || *issuer == get_issuer_id(self.get_signing_key()));
        let revoked_issuers = BTreeSet::from_iter(self.get_newest_trust().list_revoked_keys().map(get_issuer_id));
        let (revoked, administrators): (Vec<_>, Vec<_>) =
            administrators.into_iter().partition(|(issuer, _)| revoked_issuers.contains(issuer));
        let read_expiries = async |issuers| {
            let renewals = self.roster.read_issuer_renewals(self.timeout, channel, issuers, subscribers).await?;
            Ok::<_, AdminError>(renewals.into_iter().map(|renewal| renewal.expiry.max(renewal.unconfirmed_expiry)))
        };
        let (tickets, void_tickets, links) =
            tokio::try_join!(read_expiries(&administrators), read_expiries(&revoked), read_expiries(&services))?;
        let tickets =
            tickets.zip(void_tickets).map(|(expiry, void_expiry)| expiry.or(void_expiry.map(|_| UnixTime(0))));
        Ok(tickets.zip(links).collect())
    }
}
