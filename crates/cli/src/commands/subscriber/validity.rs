//! Whether a subscriber has a valid ticket, by the list's tickets and the roster's record of renewals.

use anyhow::Result;
use blindrelay_client::admin::Admin;
use blindrelay_client::store::{SubscriberEntry, SubscriberList};
use blindrelay_proto::{Serial, Trust, UnixTime};

use super::records::{Comparison, UPGRADE_GAP_SERIAL};
use super::store::Standing;
use crate::expiry::is_expired;

pub const EXPIRED: &str = "expired";
const ISSUER_REVOKED: &str = "issuer-revoked";
const UNVERIFIED: &str = "unverified";

/// What is known about one entry of the list.
pub struct EntryState {
    pub label: &'static str,
    pub expiry: Option<UnixTime>,
}

/// Decides which tickets of a list are valid.
pub struct TicketChecker<'a> {
    pub list: &'a SubscriberList,
    /// `None` if no manifest is available.
    pub trust: Option<&'a Trust>,
    pub gap_serial: Serial,
}

impl TicketChecker<'_> {
    /// `renewal_expiry` is the latest expiry that the roster has recorded for the subscriber.
    pub fn get_state(
        &self,
        entry: &SubscriberEntry,
        standing: Standing,
        revoked_serial: Serial,
        renewal_expiry: Option<UnixTime>,
    ) -> EntryState {
        if standing != Standing::Active {
            return EntryState { label: standing.get_label(), expiry: entry.expiry };
        }
        let is_revoked =
            |index| self.trust.zip(self.list.issuers.get(index)).is_some_and(|(trust, key)| trust.is_revoked(key));
        let tickets = || entry.tickets.iter().filter(|ticket| ticket.serial > revoked_serial);
        let expiries = tickets().filter(|ticket| !is_revoked(ticket.issuer_index)).map(|ticket| ticket.expiry);
        let migrated_expiry = get_migrated_expiry(entry);
        let recorded_expiry = expiries.chain(renewal_expiry).max();
        let expiry = recorded_expiry.max(migrated_expiry);
        // A ticket without a recorded serial may be from before a removal that another directory made.
        let may_be_void = revoked_serial > Serial(0) && recorded_expiry.is_none_or(is_expired);
        // The roster records every ticket but a subscriber's first, unless it has lost data since that one.
        let min_serial = tickets().map(|ticket| ticket.serial).chain(migrated_expiry.map(|_| UPGRADE_GAP_SERIAL)).min();
        let knows_all_tickets = !entry.has_unlisted_ticket && min_serial >= Some(self.gap_serial);
        match expiry {
            Some(time) if !is_expired(time) && may_be_void => EntryState { label: UNVERIFIED, expiry },
            Some(time) if !is_expired(time) => EntryState { label: standing.get_label(), expiry },
            _ if !knows_all_tickets => EntryState { label: UNVERIFIED, expiry: None },
            Some(_) => EntryState { label: EXPIRED, expiry },
            None => EntryState { label: ISSUER_REVOKED, expiry },
        }
    }
}

/// Returns the expiry of a ticket that format version 1 or 2 recorded, without its serial and issuer.
pub fn get_migrated_expiry(entry: &SubscriberEntry) -> Option<UnixTime> {
    entry.expiry.filter(|expiry| !entry.is_removed && entry.tickets.iter().all(|ticket| ticket.expiry < *expiry))
}

/// Returns those of `names`, the leading names of `comparison`, who are subscribers and known to have no valid ticket.
pub async fn find_expired_names<'a>(
    admin: &Admin,
    list: &SubscriberList,
    names: &[&'a String],
    comparison: &Comparison,
) -> Result<Vec<&'a str>> {
    let trust = admin.get_newest_trust();
    let checker = TicketChecker { list, trust: Some(&trust), gap_serial: comparison.gap_serial };
    let records = &comparison.records;
    let needs_renewal = |index: usize, renewal_expiry| {
        let record = &records[index];
        let get_state =
            |entry| checker.get_state(entry, record.standing, record.register.revoked_serial, renewal_expiry);
        list.find_entry(names[index]).is_some_and(|entry| matches!(get_state(entry).label, EXPIRED | ISSUER_REVOKED))
    };
    let indices: Vec<_> = (0..names.len()).filter(|index| needs_renewal(*index, None)).collect();
    let subscribers: Vec<_> = indices.iter().map(|index| (records[*index].id, records[*index].register)).collect();
    let renewals = indices.into_iter().zip(admin.read_renewals(list.get_channel(), &subscribers).await?);
    Ok(renewals
        .filter(|(index, expiry)| needs_renewal(*index, *expiry))
        .map(|(index, _)| names[index].as_str())
        .collect())
}
