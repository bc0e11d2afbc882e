//! Issuing tickets.
//!
//! The list records a subscriber as undelivered before the ticket exists, and as delivered once it is written. So the
//! holder of every ticket can be removed by name, and repeating an interrupted issue delivers what it did not.
//! The list also bounds a ticket's serial before the ticket is written, so a removal voids it whatever the roster loses.

use std::collections::BTreeMap;

use blindrelay_proto::{PublicIdentity, Serial, SubscriberId, UnixTime};

use super::comparison::Comparison;
use super::error::Outcome::{DeliveryUnrecorded, NoTicket};
use super::error::{Result, WithOutcome};
use super::issue_plan::IssuePlan;
use super::observer::{Phase, Warning};
use super::record::{Repair, SubscriberRecord};
use super::removal::remove_names;
use super::rollback::restore_lost_registers;
use super::session::{ChannelAdmin, LOCK_TIMEOUT};
use super::standing::Standing;
use super::validity::are_all_tickets_known;
use crate::admin::{IssuedTickets, Register, Subscriber, SubscriberState, SuspensionState};
use crate::store::{SubscriberList, TicketFile};

/// The number of tickets that are in memory at once.
const BATCH_SIZE: usize = 8192;

/// The destination of new tickets.
pub trait TicketSink: Send {
    /// Takes a batch of `tickets`, each with the index of its subscriber among the planned members.
    fn append_tickets(&mut self, tickets: &[(usize, &TicketFile)]) -> Result<()>;

    /// Delivers all tickets. The list shows their subscribers as undelivered until this has succeeded.
    fn commit(self) -> Result<()>;
}

/// Issues the tickets of `plan` with `expiry`, and commits them to `sink`. Returns the names of those who got none
/// because they were removed after the planning.
pub async fn apply_issue<'a>(
    channel: &ChannelAdmin<'_>,
    plan: &IssuePlan<'a>,
    expiry: UnixTime,
    mut sink: impl TicketSink,
) -> Result<Vec<&'a str>> {
    let mut issuer = Issuer { channel, expiry, recorded_gap_serial: Serial(0) };
    let subscribers: Vec<_> = plan.issued.iter().chain(&plan.readmitted).map(|(_, subscriber)| *subscriber).collect();
    issuer.record_start(&subscribers)?;
    restore_lost_registers(channel).await.with_outcome(NoTicket)?;
    let report_progress = channel.observer.start_phase(Phase::Issue, subscribers.len());
    let mut deliveries = Vec::new();
    let mut skipped_names = Vec::new();
    for (recipients, is_readmission) in [(&plan.issued, false), (&plan.readmitted, true)] {
        for batch in recipients.chunks(BATCH_SIZE) {
            let subscribers: Vec<_> = batch.iter().map(|(_, subscriber)| *subscriber).collect();
            let (tickets, new_deliveries) = issuer.create_tickets(&subscribers, is_readmission).await?;
            let mut indexed_tickets = Vec::new();
            for (&(index, subscriber), ticket) in batch.iter().zip(&tickets) {
                match ticket {
                    Some(ticket) => indexed_tickets.push((index, ticket)),
                    None => skipped_names.push(subscriber.name.as_str()),
                }
            }
            sink.append_tickets(&indexed_tickets)?;
            deliveries.extend(new_deliveries);
            report_progress(batch.len());
        }
    }
    drop(report_progress);
    sink.commit()?;
    issuer.confirm_deliveries(&deliveries).await?;
    Ok(skipped_names)
}

/// What the list records about a ticket once it is written.
struct Delivery<'a> {
    name: &'a str,
    id: SubscriberId,
    /// The register that the issue wrote.
    register: Register,
    serial: Serial,
    gap_serial: Serial,
    public_key: Option<PublicIdentity>,
    /// Whether the issue was a readmission that lifted a suspension.
    has_lifted_suspension: bool,
    /// Whether an earlier issue since the last removal is recorded, even an interrupted one.
    has_earlier_issue: bool,
    /// The subscriber's serial in [`IssuedTickets::renewals`], if there is one.
    renewal_serial: Option<Serial>,
}

impl Delivery<'_> {
    /// Makes every later removal with `list` reach `serial`.
    fn record_serial(&self, list: &mut SubscriberList) {
        list.gap_serial = list.gap_serial.max(self.gap_serial);
        list.record_register(self.name, self.id, self.register);
    }
}

/// Issues tickets for one channel and records them in its subscriber list.
struct Issuer<'a> {
    channel: &'a ChannelAdmin<'a>,
    expiry: UnixTime,
    /// The highest gap serial that [`record_serials`](Self::record_serials) has stored.
    recorded_gap_serial: Serial,
}

impl Issuer<'_> {
    fn record_start(&self, subscribers: &[&Subscriber]) -> Result<()> {
        let change = |list: &mut SubscriberList| {
            list.insert_issuer(*self.channel.admin.get_signing_key());
            for subscriber in subscribers {
                let entry = list.insert_entry(&subscriber.name);
                entry.is_undelivered = true;
                entry.public_key = subscriber.public_key.or(entry.public_key);
            }
        };
        self.channel.reserve_deliveries(change).with_outcome(NoTicket)
    }

    /// Records those serials of `deliveries` that exceed the list's bound.
    fn record_serials<'a>(&mut self, deliveries: impl Iterator<Item = &'a Delivery<'a>>) -> Result<()> {
        let gap_serial = self.channel.list.gap_serial.max(self.recorded_gap_serial);
        let get_bound = |id| self.channel.list.get_register(id).get_next_serial().max(gap_serial);
        let unbounded: Vec<_> = deliveries.filter(|delivery| delivery.serial > get_bound(&delivery.id)).collect();
        let Some(new_gap_serial) = unbounded.iter().map(|delivery| delivery.gap_serial).max() else { return Ok(()) };
        let change = |list: &mut SubscriberList| unbounded.iter().for_each(|delivery| delivery.record_serial(list));
        self.channel.reserve_deliveries(change).with_outcome(NoTicket)?;
        self.recorded_gap_serial = gap_serial.max(new_gap_serial);
        Ok(())
    }

    fn record_delivery(&self, deliveries: &[Delivery<'_>]) -> Result<()> {
        let change = |list: &mut SubscriberList| {
            let issuer_index = list.insert_issuer(*self.channel.admin.get_signing_key());
            for delivery in deliveries {
                delivery.record_serial(list);
                if delivery.has_lifted_suspension {
                    let suspension_key = delivery.id.get_suspension_key(delivery.register.get_next_serial());
                    list.merge_register(suspension_key, SuspensionState::Lifted.to_register());
                }
                let revoked_serial = list.get_register(&delivery.id).revoked_serial;
                let entry = list.insert_entry(delivery.name);
                entry.is_undelivered = false;
                // Another operation has removed the subscriber since the issue.
                if delivery.serial <= revoked_serial {
                    continue;
                }
                entry.has_unlisted_ticket |=
                    delivery.has_earlier_issue && !are_all_tickets_known(entry, revoked_serial, delivery.gap_serial);
                entry.record_ticket(delivery.serial, self.expiry, issuer_index);
                entry.public_key = delivery.public_key;
            }
        };
        self.channel.update_list(LOCK_TIMEOUT, change).with_outcome(DeliveryUnrecorded)
    }

    /// Records `deliveries` in the list, and then in the roster. The tickets are valid without the latter.
    async fn confirm_deliveries(&self, deliveries: &[Delivery<'_>]) -> Result<()> {
        self.record_delivery(deliveries)?;
        let renewals: Vec<_> =
            deliveries.iter().filter_map(|delivery| Some((delivery.id, delivery.renewal_serial?))).collect();
        if let Err(cause) =
            self.channel.admin.confirm_renewals(self.channel.list.get_channel(), &renewals, self.expiry).await
        {
            self.channel.observer.handle_warning(Warning::RenewalsUnconfirmed(cause));
        }
        Ok(())
    }

    /// Gives the roster what it has lost about `subscribers`, and returns their records.
    async fn repair_records(&self, subscribers: &[&Subscriber], is_readmission: bool) -> Result<Comparison> {
        let admin = self.channel.admin;
        let comparison = Comparison::read_records(admin, &self.channel.list, subscribers).await?;
        comparison.restore_registers(admin, &self.channel.list).await?;
        // Otherwise the tickets from before a lost or interrupted removal would stay valid.
        let is_lost = |(_, record): &(_, &SubscriberRecord)| {
            let is_interrupted = record.register.state == SubscriberState::Removing;
            // A list records a readmission only under a revoked serial of the canonical ID.
            let lacks_serial = record.standing.requires_readmission() && record.register.revoked_serial == Serial(0);
            is_readmission
                && (is_interrupted
                    || lacks_serial
                    || record.standing == Standing::RemovalLost
                    || record.repair == Repair::Removal)
        };
        let lost = subscribers.iter().zip(&comparison.records).filter(is_lost);
        let lost_names: Vec<_> = lost.map(|(subscriber, _)| subscriber.name.clone()).collect();
        if lost_names.is_empty() {
            return Ok(comparison);
        }
        remove_names(self.channel, &lost_names, &[]).await?;
        Ok(Comparison::read_records(admin, &self.channel.list, subscribers).await?)
    }

    /// Returns each ticket, or `None` for a subscriber who was removed unless `is_readmission`, and the tickets' records.
    async fn create_tickets<'a>(
        &mut self,

        subscribers: &[&'a Subscriber],
        is_readmission: bool,
    ) -> Result<(Vec<Option<TicketFile>>, Vec<Delivery<'a>>)> {
        let Comparison { records, gap_serial, .. } =
            self.repair_records(subscribers, is_readmission).await.with_outcome(NoTicket)?;
        let apply_stored_key = |(subscriber, record): (&&Subscriber, &SubscriberRecord)| {
            let stored_key =
                record.find_listed_key(self.channel.list.find_entry(&subscriber.name)).filter(|_| !is_readmission);
            let (name, public_key) = (subscriber.name.clone(), subscriber.public_key.or(stored_key));
            if public_key.is_none()
                && self.channel.list.find_entry(&name).is_some_and(|entry| entry.public_key.is_some())
            {
                self.channel.observer.handle_warning(Warning::PublicKeyDropped(name.clone()));
            }
            Subscriber { name, public_key }
        };
        let requests: Vec<_> = subscribers.iter().zip(&records).map(apply_stored_key).collect();
        let admin = self.channel.admin;
        let channel = self.channel.list.get_channel();
        let IssuedTickets { tickets, registers, gap_serial: issue_gap_serial, renewals, recorded_ids } =
            admin.create_tickets(channel, &requests, self.expiry, is_readmission).await.with_outcome(NoTicket)?;
        let renewal_serials = BTreeMap::from_iter(renewals);
        let create_delivery = |(index, ticket): (usize, &Option<TicketFile>)| {
            let (file, record) = (ticket.as_ref()?, &records[index]);
            let renewal_serial = renewal_serials.get(&record.id).copied();
            let is_renewal = record.standing == Standing::Active;
            let suspension_key = record.id.get_suspension_key(record.register.get_next_serial());
            let has_suspension = record.has_suspension || self.channel.list.registers.contains_key(&suspension_key);
            Some(Delivery {
                name: &subscribers[index].name,
                id: record.id,
                register: registers[&record.id],
                serial: file.ticket.get_unverified().serial,
                gap_serial: gap_serial.max(issue_gap_serial),
                public_key: requests[index].public_key,
                has_lifted_suspension: is_readmission && has_suspension,
                has_earlier_issue: is_renewal
                    || (recorded_ids.contains(&record.id) && !record.standing.requires_readmission()),
                renewal_serial,
            })
        };
        let deliveries: Vec<_> = tickets.iter().enumerate().filter_map(create_delivery).collect();
        self.record_serials(deliveries.iter())?;
        Ok((tickets, deliveries))
    }
}
