//! Whether a subscriber has a valid ticket, by the list's tickets and the roster's record of renewals.

use std::collections::{BTreeMap, BTreeSet};

use blindrelay_net::get_now;
use blindrelay_proto::{Serial, SubscriberId, Trust, UnixTime, VerifyingKey};
use futures_util::future::try_join_all;

use self::ListedState::{Expired, IssuerRevoked, Unverified};
use super::comparison::Comparison;
use super::migration::{UPGRADE_GAP_SERIAL, get_migrated_expiry};
use super::record::SubscriberRecord;
use super::standing::Standing;
use crate::admin::MemberField::ExpirySerial;
use crate::admin::{Admin, AdminError, Renewal};
use crate::store::{SubscriberEntry, SubscriberList};

/// Each `subscriber add` gives another expiry, and the roster's client merges concurrent requests.
const MAX_CONCURRENT_GROUP_COUNT: usize = 4096;

/// The state that a listing shows for a subscriber.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum ListedState {
    /// The standing. [`Standing::Active`] means that a ticket is known to be valid.
    Standing(Standing),
    /// Every ticket has expired.
    Expired,
    /// Every ticket is from a revoked administrator.
    IssuerRevoked,
    /// No ticket is known to be valid, but one may be.
    Unverified,
    /// The roster lacks a readmission that the list shows.
    ReadmissionLost,
}

impl ListedState {
    /// Returns the state's name, such as `issuer-revoked`.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Standing(standing) => standing.get_label(),
            Self::Expired => "expired",
            Self::IssuerRevoked => "issuer-revoked",
            Self::Unverified => "unverified",
            Self::ReadmissionLost => "readmission-lost",
        }
    }
}

/// What is known about one entry of the list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryState {
    /// The subscriber's state.
    pub state: ListedState,
    /// The latest known expiry of a ticket.
    pub expiry: Option<UnixTime>,
    /// Whether an issue is known, and every known ticket is expired, void or unconfirmed.
    pub needs_renewal: bool,
}

/// Decides which tickets of a list are valid.
pub(super) struct TicketChecker<'a> {
    list: &'a SubscriberList,
    trust: Option<&'a Trust>,
    gap_serial: Serial,
    is_recovery_pending: bool,
}

impl<'a> TicketChecker<'a> {
    /// `trust` is `None` if no manifest is available, and `comparison` if the roster was not read.
    pub fn new(list: &'a SubscriberList, trust: Option<&'a Trust>, comparison: Option<&Comparison>) -> Self {
        let gap_serial = comparison.map_or(list.gap_serial, |comparison| comparison.gap_serial);
        let is_recovery_pending = comparison.is_some_and(|comparison| comparison.is_recovery_pending);
        Self { list, trust, gap_serial, is_recovery_pending }
    }

    /// `renewal` is what the roster has recorded for the subscriber. `record` is `None` if the roster was not read.
    pub fn get_state(
        &self,
        entry: &SubscriberEntry,
        standing: Standing,
        record: Option<&SubscriberRecord>,
        renewal: Renewal,
    ) -> EntryState {
        if standing != Standing::Active {
            return EntryState { state: ListedState::Standing(standing), expiry: entry.expiry, needs_renewal: false };
        }
        let revoked_serial = record.map_or(Serial(0), |record| record.register.revoked_serial);
        let is_revoked =
            |index| self.trust.zip(self.list.issuers.get(index)).is_some_and(|(trust, key)| trust.is_revoked(key));
        let tickets = || entry.tickets.iter().filter(|ticket| ticket.serial > revoked_serial);
        let expiries = tickets().filter(|ticket| !is_revoked(ticket.issuer_index)).map(|ticket| ticket.expiry);
        let migrated_expiry = get_migrated_expiry(entry);
        let recorded_expiry = expiries.chain(renewal.expiry).max();
        let expiry = recorded_expiry.max(migrated_expiry);
        // A ticket without a recorded serial may be from before a removal that another directory made.
        let may_be_void =
            record.is_some_and(SubscriberRecord::has_revoked_serial) && recorded_expiry.is_none_or(is_expired);
        let may_be_renewed = renewal.unconfirmed_expiry.is_some_and(|time| !is_expired(time));
        // A removal since the loss has voided every ticket whose record is missing.
        let may_be_unrecorded = self.is_recovery_pending && revoked_serial < self.gap_serial;
        let has_unexpired_ticket = expiry.is_some_and(|time| !is_expired(time));
        let state = match expiry {
            _ if has_unexpired_ticket && may_be_void => Unverified,
            _ if has_unexpired_ticket => ListedState::Standing(standing),
            _ if may_be_renewed || may_be_unrecorded => Unverified,
            _ if !are_all_tickets_known(entry, revoked_serial, self.gap_serial) => Unverified,
            Some(_) => Expired,
            None => IssuerRevoked,
        };
        let has_known_issue = expiry.or(renewal.unconfirmed_expiry).is_some() || tickets().next().is_some();
        EntryState { state, expiry, needs_renewal: has_known_issue && !has_unexpired_ticket }
    }
}

/// Returns whether `entry` and the roster together record every ticket with a serial above `revoked_serial`.
///
/// The roster records every ticket since the release 0.3.0, unless it has lost data.
pub(super) fn are_all_tickets_known(entry: &SubscriberEntry, revoked_serial: Serial, gap_serial: Serial) -> bool {
    let serials = entry.tickets.iter().map(|ticket| ticket.serial).filter(|serial| *serial > revoked_serial);
    let min_serial = serials.chain(get_migrated_expiry(entry).map(|_| UPGRADE_GAP_SERIAL)).min();
    !entry.has_unlisted_ticket && min_serial >= Some(gap_serial)
}

pub(super) fn is_expired(expiry: UnixTime) -> bool {
    expiry <= get_now().wall
}

/// Returns those of `names`, the leading names of `comparison`, whose known tickets are all expired or void: first
/// those who have no other ticket, and then those who may have one.
pub(super) async fn find_expired_names<'a>(
    admin: &Admin,
    list: &SubscriberList,
    names: &[&'a str],
    comparison: &Comparison,
) -> Result<(Vec<&'a str>, Vec<&'a str>), AdminError> {
    let trust = admin.get_newest_trust();
    let checker = TicketChecker::new(list, Some(&trust), Some(comparison));
    let records = &comparison.records;
    let empty_entry = SubscriberEntry::default();
    let get_state = |index: usize, renewal| {
        let (entry, record) = (list.find_entry(names[index]).unwrap_or(&empty_entry), &records[index]);
        checker.get_state(entry, record.standing, Some(record), renewal)
    };
    let lacks_valid_ticket =
        |index: &usize| matches!(get_state(*index, Renewal::default()).state, Expired | IssuerRevoked | Unverified);
    let indices: Vec<_> = (0..names.len()).filter(lacks_valid_ticket).collect();
    let subscribers: Vec<_> = indices.iter().map(|index| (records[*index].id, records[*index].register)).collect();
    let (mut expired_names, mut unverified_names) = (Vec::new(), Vec::new());
    for (index, renewal) in indices.into_iter().zip(admin.read_renewals(list.get_channel(), &subscribers).await?) {
        if let EntryState { state, needs_renewal: true, .. } = get_state(index, renewal) {
            let group = if state == Unverified { &mut unverified_names } else { &mut expired_names };
            group.push(names[index]);
        }
    }
    Ok((expired_names, unverified_names))
}

/// Records the listed expiries of `names` that the roster may lack. Those from before a data loss, and those without a
/// serial, go under the serial 0, by which the membership service limits a link if it finds no other expiry. One that has
/// followed a revocation raises the [`ExpirySerial`] instead, so that it outranks those of a list that missed the revocation.
/// `names` are the leading names of `comparison`.
pub(super) async fn record_link_expiries(
    admin: &Admin,
    list: &SubscriberList,
    names: &[&str],
    comparison: &Comparison,
) -> Result<(), AdminError> {
    let (mut groups, mut expiry_serials) = (ExpiryGroups::new(), Vec::new());
    for (entry, record) in list_holders(list, names, comparison) {
        let listed = list.get_register(&record.id);
        // A later expiry without a serial goes under the serial 0, and a shorter ticket must not hide it there.
        let has_migrated_expiry = get_migrated_expiry(entry).is_some();
        let fallback_serial = if listed.revoked_serial > Serial(0) && !has_migrated_expiry {
            listed.get_next_serial()
        } else {
            Serial(0)
        };
        let is_replaced = comparison.replaced_ids.contains(&record.id);
        let revoked_serial = record.register.revoked_serial;
        for ticket in &entry.tickets {
            let is_valid = ticket.serial > revoked_serial;
            let needs_fallback = if is_valid { ticket.serial < comparison.gap_serial } else { is_replaced };
            // A list or publisher restores a readmission without its expiry.
            let current_serial = (is_valid && revoked_serial > Serial(0) && !(needs_fallback && has_migrated_expiry))
                .then(|| record.register.get_next_serial());
            if needs_fallback && fallback_serial > Serial(0) {
                expiry_serials.push((ExpirySerial.get_key(record.id), ExpirySerial.create_entry(fallback_serial.0).1));
            }
            for serial in
                BTreeSet::from_iter(needs_fallback.then_some(fallback_serial).into_iter().chain(current_serial))
            {
                groups
                    .entry((list.issuers.get(ticket.issuer_index), ticket.expiry))
                    .or_default()
                    .push((record.id, serial));
            }
        }
        if let Some(expiry) = get_migrated_expiry(entry) {
            groups.entry((None, expiry)).or_default().push((record.id, Serial(0)));
        }
    }
    let write_records = async {
        restore_groups(admin, list, groups).await?;
        admin.write_registers(ExpirySerial.get_table(list.get_channel()), expiry_serials).await
    };
    write_records.await.or_else(|error| if error.is_roster_full() { Ok(()) } else { Err(error) })
}

/// Records the list's tickets from before a data loss as renewals, for those of `names` who have had an issue since:
/// that issue may have passed for a first one. `names` are the leading names of `comparison`.
pub(super) async fn restore_ticket_expiries(
    admin: &Admin,
    list: &SubscriberList,
    names: &[&str],
    comparison: &Comparison,
) -> Result<(), AdminError> {
    let holders = list_holders(list, names, comparison);
    let ids = holders.iter().map(|(_, record)| record.id).collect();
    let gap_issues = admin.read_gap_issues(list.get_channel(), ids).await?;
    let mut groups = ExpiryGroups::new();
    for ((entry, record), gap_issue) in holders.into_iter().zip(gap_issues) {
        let tickets =
            entry.tickets.iter().map(|ticket| (ticket.serial, ticket.expiry, list.issuers.get(ticket.issuer_index)));
        let migrated_ticket = get_migrated_expiry(entry).map(|expiry| (UPGRADE_GAP_SERIAL, expiry, None));
        let next_serial = record.register.get_next_serial();
        for (serial, expiry, issuer) in tickets.chain(migrated_ticket) {
            if (next_serial..gap_issue).contains(&serial) && !is_expired(expiry) {
                groups.entry((issuer, expiry)).or_default().push((record.id, next_serial));
            }
        }
    }
    restore_groups(admin, list, groups).await
}

/// Returns the entries and records of the active subscribers among `names`, the leading names of `comparison`.
fn list_holders<'a>(
    list: &'a SubscriberList,
    names: &[&str],
    comparison: &'a Comparison,
) -> Vec<(&'a SubscriberEntry, &'a SubscriberRecord)> {
    let active = names.iter().zip(&comparison.records).filter(|(_, record)| record.standing == Standing::Active);
    active.filter_map(|(name, record)| Some((list.find_entry(name)?, record))).collect()
}

/// Subscribers with the serials of their renewals, by issuer and expiry.
type ExpiryGroups<'a> = BTreeMap<(Option<&'a VerifyingKey>, UnixTime), Vec<(SubscriberId, Serial)>>;

async fn restore_groups(admin: &Admin, list: &SubscriberList, groups: ExpiryGroups<'_>) -> Result<(), AdminError> {
    for chunk in Vec::from_iter(groups).chunks(MAX_CONCURRENT_GROUP_COUNT) {
        let restorations = chunk.iter().map(|((issuer, expiry), subscribers)| {
            admin.restore_renewals(list.get_channel(), *issuer, subscribers, *expiry)
        });
        try_join_all(restorations).await?;
    }
    Ok(())
}
