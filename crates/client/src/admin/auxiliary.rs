//! What the roster records about a channel's tickets besides the subscribers' registers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{Serial, StreamId, SubscriberId, Trust, UnixTime, VerifyingKey};
use blindrelay_roster::tables::{Table, get_issuer_id};
use blindrelay_roster::{Register, SubscriberState};

use super::AdminError;
use super::roster::RosterClient;

/// A member of every set that is not empty. Reading it saves the listing of an empty set, which scans a node's log.
const SENTINEL: SubscriberId = SubscriberId([0; 16]);
const HALF_ID_LENGTH: usize = 8;

/// What the roster records about the tickets of one subscriber.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Renewal {
    /// The latest expiry of a ticket that is known to be delivered.
    pub expiry: Option<UnixTime>,
    /// The latest expiry of a ticket that may not exist. Its record replaces any earlier one of the same issuer.
    pub unconfirmed_expiry: Option<UnixTime>,
}

/// The key depends on `next_serial`, the lowest serial that is not revoked, so a removal ends the earlier renewals.
fn get_renewal_key(&(id, next_serial): &(SubscriberId, Serial)) -> SubscriberId {
    SubscriberId(truncate(&hash_parts("blindrelay renewal", &[&id.0, &next_serial.0.to_be_bytes()])))
}

pub(super) fn create_value(number: u32) -> Register {
    Register { revoked_serial: Serial(number), state: SubscriberState::Active }
}

impl RosterClient {
    async fn extend_set(
        &self,
        timeout: Duration,
        table: StreamId,
        members: BTreeSet<SubscriberId>,
    ) -> Result<(), AdminError> {
        let sentinel = (!members.is_empty()).then_some(SENTINEL);
        let entries = members.into_iter().chain(sentinel).map(|id| (id, create_value(0)));
        self.merge_registers(timeout, table, entries.collect()).await
    }

    async fn read_set(&self, timeout: Duration, table: StreamId) -> Result<Vec<SubscriberId>, AdminError> {
        if self.read_registers(timeout, table, vec![SENTINEL]).await?[0] == Register::default() {
            return Ok(Vec::new());
        }
        Ok(self.list_candidates(timeout, table).await?.into_iter().filter(|id| *id != SENTINEL).collect())
    }

    /// Records that each subscriber of `tickets` gets a ticket with that gap serial.
    pub async fn record_gap_issues(
        &self,
        timeout: Duration,
        channel: StreamId,
        tickets: Vec<(SubscriberId, Serial)>,
    ) -> Result<(), AdminError> {
        let entries = tickets.into_iter().map(|(id, serial)| (id, create_value(serial.0))).collect();
        self.merge_registers(timeout, Table::GapIssues.get_id(channel), entries).await
    }

    /// Records that `readmitted_ids` are readmitted with `gap_serial`. Returns those of `other_ids` that were before.
    pub async fn update_gap_readmissions(
        &self,
        timeout: Duration,
        channel: StreamId,
        gap_serial: Serial,
        readmitted_ids: Vec<SubscriberId>,
        other_ids: Vec<SubscriberId>,
    ) -> Result<BTreeSet<SubscriberId>, AdminError> {
        let table = Table::GapReadmissions.get_id(channel);
        let entries = readmitted_ids.into_iter().map(|id| (id, create_value(gap_serial.0))).collect();
        self.merge_registers(timeout, table, entries).await?;
        let values = self.read_registers(timeout, table, other_ids.clone()).await?;
        Ok(other_ids
            .into_iter()
            .zip(values)
            .filter(|(_, value)| value.revoked_serial == gap_serial)
            .map(|(id, _)| id)
            .collect())
    }

    /// Returns the highest serial of [`record_gap_issues`](Self::record_gap_issues) for each of `ids`, or 0.
    pub async fn read_gap_issues(
        &self,
        timeout: Duration,
        channel: StreamId,
        ids: Vec<SubscriberId>,
    ) -> Result<Vec<Serial>, AdminError> {
        let values = self.read_registers(timeout, Table::GapIssues.get_id(channel), ids).await?;
        Ok(values.into_iter().map(|value| value.revoked_serial).collect())
    }

    /// Records `links`, each a canonical ID and one of its aliases.
    pub async fn record_aliases(
        &self,
        timeout: Duration,
        channel: StreamId,
        links: Vec<(SubscriberId, SubscriberId)>,
    ) -> Result<(), AdminError> {
        let list_members = |(mut link, alias): (SubscriberId, SubscriberId)| {
            link.0[HALF_ID_LENGTH..].copy_from_slice(&alias.0[..HALF_ID_LENGTH]);
            [link, alias]
        };
        let members = links.into_iter().flat_map(list_members).collect();
        self.extend_set(timeout, Table::Aliases.get_id(channel), members).await
    }

    pub async fn read_aliases(&self, timeout: Duration, channel: StreamId) -> Result<RecordedAliases, AdminError> {
        let members = self.read_set(timeout, Table::Aliases.get_id(channel)).await?;
        let by_prefix: BTreeMap<_, _> = members.iter().map(|id| (&id.0[..HALF_ID_LENGTH], *id)).collect();
        let mut aliases = RecordedAliases(BTreeMap::new());
        for link in &members {
            if let Some(alias) = by_prefix.get(&link.0[HALF_ID_LENGTH..]) {
                aliases.0.entry(truncate(&link.0)).or_default().push(*alias);
            }
        }
        Ok(aliases)
    }

    /// Records that `issuer` gives further tickets until `expiry` to `subscribers`, each with its next serial.
    /// `is_delivered` confirms an earlier call with the same values.
    pub async fn record_renewals(
        &self,
        timeout: Duration,
        channel: StreamId,
        issuer: &VerifyingKey,
        subscribers: &[(SubscriberId, Serial)],
        expiry: UnixTime,
        is_delivered: bool,
    ) -> Result<(), AdminError> {
        if subscribers.is_empty() {
            return Ok(());
        }
        let issuer = get_issuer_id(issuer);
        let mut value = create_value(expiry.0.try_into().unwrap_or(u32::MAX));
        if !is_delivered {
            self.extend_set(timeout, Table::Issuers.get_id(channel), [issuer].into()).await?;
            value.state = SubscriberState::Unknown;
        }
        let entries = subscribers.iter().map(|subscriber| (get_renewal_key(subscriber), value)).collect();
        self.merge_registers(timeout, Table::Renewals(issuer).get_id(channel), entries).await
    }

    /// Returns the renewals of each of `subscribers`, among the issuers that `trust` does not revoke.
    pub async fn read_renewals(
        &self,
        timeout: Duration,
        channel: StreamId,
        trust: &Trust,
        subscribers: &[(SubscriberId, Serial)],
    ) -> Result<Vec<Renewal>, AdminError> {
        let revoked_issuers: BTreeSet<_> = trust.list_revoked_keys().map(get_issuer_id).collect();
        let mut issuers = self.read_set(timeout, Table::Issuers.get_id(channel)).await?;
        issuers.retain(|issuer| !revoked_issuers.contains(issuer));
        let mut renewals = vec![Renewal::default(); subscribers.len()];
        for issuer in issuers {
            let keys = subscribers.iter().map(get_renewal_key).collect();
            let values = self.read_registers(timeout, Table::Renewals(issuer).get_id(channel), keys).await?;
            for (renewal, value) in renewals.iter_mut().zip(values).filter(|(_, value)| *value != Register::default()) {
                let is_delivered = value.state == SubscriberState::Active;
                let expiry = if is_delivered { &mut renewal.expiry } else { &mut renewal.unconfirmed_expiry };
                *expiry = Some(UnixTime(value.revoked_serial.0.into())).max(*expiry);
            }
        }
        Ok(renewals)
    }
}

/// The aliases that administrators have recorded, by the first half of the canonical ID.
pub(super) struct RecordedAliases(BTreeMap<[u8; HALF_ID_LENGTH], Vec<SubscriberId>>);

impl RecordedAliases {
    pub fn get_aliases(&self, canonical: &SubscriberId) -> &[SubscriberId] {
        self.0.get(&canonical.0[..HALF_ID_LENGTH]).map_or(&[], Vec::as_slice)
    }
}
