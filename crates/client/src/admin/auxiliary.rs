//! What the roster records about a channel's tickets besides the subscribers' registers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindrelay_proto::id::{hash_parts, truncate};
use blindrelay_proto::{PublicIdentity, Serial, StreamId, SubscriberId, Trust, UnixTime, VerifyingKey};
use blindrelay_roster::tables::{Table, get_issuer_id};
use blindrelay_roster::{Register, SubscriberState};
use futures_util::future::try_join_all;

use super::roster::RosterClient;
use super::{AdminError, MemberField};

/// A member of every set that is not empty. Reading it is faster than the listing of an empty set.
const SENTINEL: SubscriberId = SubscriberId([0; 16]);
/// The bits of a key's version that identify the key. The higher ones count the subscriber's keys.
const FINGERPRINT_MASK: u32 = (1 << 20) - 1;
const HALF_ID_LENGTH: usize = 8;

/// An ID in [`Table::Issuers`], and the expiry of its links.
type Issuer = (SubscriberId, UnixTime);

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

fn get_link_key(id: SubscriberId) -> SubscriberId {
    SubscriberId(truncate(&hash_parts("blindrelay link serial", &[&id.0])))
}

fn create_expiry_value(expiry: UnixTime) -> Register {
    create_value(expiry.0.try_into().unwrap_or(u32::MAX))
}

fn create_value(number: u32) -> Register {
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

    /// Records that `subscribers`, each with its next serial, have tickets for their own keys.
    pub async fn record_own_keys(
        &self,
        timeout: Duration,
        channel: StreamId,
        subscribers: Vec<(SubscriberId, Serial)>,
    ) -> Result<(), AdminError> {
        let entries = subscribers.into_iter().map(|(id, serial)| (id, create_value(serial.0))).collect();
        self.merge_registers(timeout, Table::OwnKeys.get_id(channel), entries).await
    }

    /// Records that the readmissions of `subscribers`, each with its next serial, end their earlier own keys.
    pub async fn end_own_keys(
        &self,
        timeout: Duration,
        channel: StreamId,
        subscribers: Vec<(SubscriberId, Serial)>,
    ) -> Result<(), AdminError> {
        let table = Table::OwnKeys.get_id(channel);
        let values = self.read_registers(timeout, table, subscribers.iter().map(|(id, _)| *id).collect()).await?;
        let holders = subscribers.into_iter().zip(values).filter(|(_, value)| *value != Register::default());
        let entries = holders.map(|((id, serial), _)| (get_end_key(id), create_value(serial.0)));
        self.merge_registers(timeout, table, entries.collect()).await
    }

    /// Returns whether [`record_own_keys`](Self::record_own_keys) has reached the next serial of each of `subscribers`,
    /// or only the membership service has revoked a serial since.
    pub async fn check_own_keys(
        &self,
        timeout: Duration,
        channel: StreamId,
        subscribers: Vec<(SubscriberId, Serial)>,
    ) -> Result<Vec<bool>, AdminError> {
        let ids = subscribers.iter().map(|(id, _)| *id).collect();
        let values = self.read_registers(timeout, Table::OwnKeys.get_id(channel), ids).await?;
        let get_key_serial = |index: usize| values[index].revoked_serial;
        let mut results = Vec::from_iter((0..values.len()).map(|index| get_key_serial(index) >= subscribers[index].1));
        let indices =
            Vec::from_iter((0..values.len()).filter(|index| !results[*index] && get_key_serial(*index).0 > 0));
        let ids = Vec::from_iter(indices.iter().map(|index| subscribers[*index].0));
        let (end_serials, readmissions, records) = tokio::try_join!(
            self.read_registers(
                timeout,
                Table::OwnKeys.get_id(channel),
                ids.iter().copied().map(get_end_key).collect()
            ),
            self.read_field(timeout, channel, MemberField::ReadmittedSerial, ids.clone()),
            self.read_field(timeout, channel, MemberField::RemovalRecord, ids)
        )?;
        for (offset, index) in indices.into_iter().enumerate() {
            let end_serial = end_serials[offset].revoked_serial.max(records[offset].get_next_serial());
            results[index] =
                readmissions[offset].get_next_serial() == subscribers[index].1 && end_serial <= get_key_serial(index);
        }
        Ok(results)
    }

    /// Records that each of `keys` is its subscriber's current own key.
    pub async fn record_current_keys(
        &self,
        timeout: Duration,
        channel: StreamId,
        keys: &[(SubscriberId, PublicIdentity)],
    ) -> Result<(), AdminError> {
        let values = self.read_key_versions(timeout, channel, keys).await?;
        let changed = keys.iter().zip(values).filter(|((_, key), value)| *value == 0 || !has_fingerprint(*value, key));
        let entries = changed.map(|((id, key), value)| {
            let version = (value | FINGERPRINT_MASK).saturating_add(1) & !FINGERPRINT_MASK;
            (get_version_key(*id), create_value(version | get_fingerprint(key)))
        });
        self.merge_registers(timeout, Table::OwnKeys.get_id(channel), entries.collect()).await
    }

    /// Records that a list has each of `keys` as its subscriber's own key.
    pub async fn record_listed_keys(
        &self,
        timeout: Duration,
        channel: StreamId,
        keys: &[(SubscriberId, PublicIdentity)],
    ) -> Result<(), AdminError> {
        let entries = keys.iter().flat_map(create_listed_key_entries).collect();
        self.merge_registers(timeout, Table::OwnKeys.get_id(channel), entries).await
    }

    /// Returns whether [`record_current_keys`](Self::record_current_keys) may have replaced each of `keys` with another.
    /// For a key without that record, or whose element of `loss_flags` says that it predates a data loss, any other key of
    /// [`record_listed_keys`](Self::record_listed_keys) may be the newer one.
    pub async fn check_replaced_keys(
        &self,
        timeout: Duration,
        channel: StreamId,
        keys: &[(SubscriberId, PublicIdentity)],
        loss_flags: &[bool],
    ) -> Result<Vec<bool>, AdminError> {
        let (ids, own_values): (_, Vec<_>) = keys.iter().flat_map(create_listed_key_entries).unzip();
        let (versions, values) = tokio::try_join!(
            self.read_key_versions(timeout, channel, keys),
            self.read_registers(timeout, Table::OwnKeys.get_id(channel), ids)
        )?;
        let is_replaced = |(index, version): (usize, u32)| {
            let has_other_key = [2 * index, 2 * index + 1].iter().any(|index| values[*index] > own_values[*index]);
            (version > 0 && !has_fingerprint(version, &keys[index].1))
                || (has_other_key && (version == 0 || loss_flags[index]))
        };
        Ok(versions.into_iter().enumerate().map(is_replaced).collect())
    }

    async fn read_key_versions(
        &self,
        timeout: Duration,
        channel: StreamId,
        keys: &[(SubscriberId, PublicIdentity)],
    ) -> Result<Vec<u32>, AdminError> {
        let ids = keys.iter().map(|(id, _)| get_version_key(*id)).collect();
        let values = self.read_registers(timeout, Table::OwnKeys.get_id(channel), ids).await?;
        Ok(values.into_iter().map(|value| value.revoked_serial.0).collect())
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
        let mut value = create_expiry_value(expiry);
        if !is_delivered {
            self.extend_set(timeout, Table::Issuers.get_id(channel), [issuer].into()).await?;
            value.state = SubscriberState::Unknown;
        }
        let entries = subscribers.iter().map(|subscriber| (get_renewal_key(subscriber), value)).collect();
        self.merge_registers(timeout, Table::Renewals(issuer).get_id(channel), entries).await
    }

    /// Records that `issuer`, whose tickets all have `expiry`, gives one with `serial` to `id`.
    pub async fn record_link(
        &self,
        timeout: Duration,
        channel: StreamId,
        issuer: &VerifyingKey,
        (id, serial): (SubscriberId, Serial),
        expiry: UnixTime,
    ) -> Result<(), AdminError> {
        let issuer = get_issuer_id(issuer);
        let issuer_entries = vec![(SENTINEL, create_value(0)), (issuer, create_expiry_value(expiry))];
        let link_entries = vec![(get_link_key(id), create_value(serial.0))];
        tokio::try_join!(
            self.write_registers(timeout, Table::Issuers.get_id(channel), issuer_entries),
            self.write_registers(timeout, Table::Renewals(issuer).get_id(channel), link_entries)
        )
        .map(drop)
    }

    pub async fn read_link_serial(
        &self,
        timeout: Duration,
        channel: StreamId,
        issuer: &VerifyingKey,
        id: SubscriberId,
    ) -> Result<Serial, AdminError> {
        let table = Table::Renewals(get_issuer_id(issuer)).get_id(channel);
        Ok(self.read_registers(timeout, table, vec![get_link_key(id)]).await?[0].revoked_serial)
    }

    /// Returns the issuers of `channel`, each with the expiry of its links, or with 0 if it has recorded none.
    pub async fn list_issuers(&self, timeout: Duration, channel: StreamId) -> Result<Vec<Issuer>, AdminError> {
        let table = Table::Issuers.get_id(channel);
        let mut ids = self.list_candidates(timeout, table).await?;
        ids.retain(|id| *id != SENTINEL);
        // This read also puts each issuer on a majority, where it lets a membership credential read that issuer's table.
        let values = self.read_registers(timeout, table, ids.clone()).await?;
        Ok(ids.into_iter().zip(values).map(|(id, value)| (id, UnixTime(value.revoked_serial.0.into()))).collect())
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
        let mut issuers = self.list_issuers(timeout, channel).await?;
        issuers.retain(|(issuer, _)| !revoked_issuers.contains(issuer));
        let mut renewals = self.read_issuer_renewals(timeout, channel, &issuers, subscribers).await?;
        for (issuer, link_expiry) in issuers.into_iter().filter(|(_, link_expiry)| link_expiry.0 > 0) {
            let keys = subscribers.iter().map(|(id, _)| get_link_key(*id)).collect();
            let values = self.read_registers(timeout, Table::Renewals(issuer).get_id(channel), keys).await?;
            for ((renewal, (_, next_serial)), value) in renewals.iter_mut().zip(subscribers).zip(values) {
                renewal.expiry = renewal.expiry.max((value.revoked_serial >= *next_serial).then_some(link_expiry));
            }
        }
        Ok(renewals)
    }

    /// Returns what `issuers` have recorded about each of `subscribers` with [`record_renewals`](Self::record_renewals).
    pub async fn read_issuer_renewals(
        &self,
        timeout: Duration,
        channel: StreamId,
        issuers: &[Issuer],
        subscribers: &[(SubscriberId, Serial)],
    ) -> Result<Vec<Renewal>, AdminError> {
        let keys: Vec<_> = subscribers.iter().map(get_renewal_key).collect();
        let read_table =
            |(issuer, _): &Issuer| self.read_registers(timeout, Table::Renewals(*issuer).get_id(channel), keys.clone());
        let mut renewals = vec![Renewal::default(); subscribers.len()];
        for values in try_join_all(issuers.iter().map(read_table)).await? {
            for (renewal, value) in renewals.iter_mut().zip(values).filter(|(_, value)| *value != Register::default()) {
                let is_delivered = value.state == SubscriberState::Active;
                let expiry = if is_delivered { &mut renewal.expiry } else { &mut renewal.unconfirmed_expiry };
                *expiry = Some(UnixTime(value.revoked_serial.0.into())).max(*expiry);
            }
        }
        Ok(renewals)
    }
}

fn get_end_key(id: SubscriberId) -> SubscriberId {
    SubscriberId(truncate(&hash_parts("blindrelay own key end", &[&id.0])))
}

fn get_version_key(id: SubscriberId) -> SubscriberId {
    SubscriberId(truncate(&hash_parts("blindrelay own key version", &[&id.0])))
}

/// Returns the entries for the highest fingerprint and the highest complement of one. Any other key raises one of them.
fn create_listed_key_entries((id, key): &(SubscriberId, PublicIdentity)) -> [(SubscriberId, Register); 2] {
    let fingerprint = get_fingerprint(key);
    [(0, fingerprint), (1, fingerprint ^ FINGERPRINT_MASK)].map(|(number, value)| {
        (SubscriberId(truncate(&hash_parts("blindrelay listed own key", &[&id.0, &[number]]))), create_value(value))
    })
}

fn get_fingerprint(key: &PublicIdentity) -> u32 {
    let hash = hash_parts("blindrelay own key", &[&key.signing.0, &key.exchange.0]);
    u32::from_be_bytes(truncate(&hash)) & FINGERPRINT_MASK
}

fn has_fingerprint(version: u32, key: &PublicIdentity) -> bool {
    version & FINGERPRINT_MASK == get_fingerprint(key)
}

/// The aliases that administrators have recorded, by the first half of the canonical ID.
pub(super) struct RecordedAliases(BTreeMap<[u8; HALF_ID_LENGTH], Vec<SubscriberId>>);

impl RecordedAliases {
    pub fn get_aliases(&self, canonical: &SubscriberId) -> &[SubscriberId] {
        self.0.get(&canonical.0[..HALF_ID_LENGTH]).map_or(&[], Vec::as_slice)
    }
}
