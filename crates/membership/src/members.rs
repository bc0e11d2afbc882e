//! Records events in the roster, and makes a member's tickets match the newest.
//!
//! A lapse is recorded before its removal, and a ticket is returned only if the events are unchanged after its issue.
//! So no link outlives a confirmed lapse, whatever the timing. A removal also takes a short lease, which later requests wait
//! for, so that a delayed one does not void the link of a newer activation.

use std::time::{Duration, SystemTime};

use blindrelay_client::admin::{Admin, AdminError, Subscriber, SubscriberState};
use blindrelay_net::get_now;
use blindrelay_proto::{Serial, StreamId, SubscriberId, TicketFile, UnixTime};
use blindrelay_roster::register::get_clock_serial;
use blindrelay_roster::tables::Table;

use crate::record::{EventTime, Events, Field, Record, Status};

/// A lease ends at a whole second, so it lasts for this long or up to 1 s less.
const LEASE_DURATION_S: u32 = 2;

/// What follows from a member's newest event.
#[derive(Debug)]
pub enum Outcome {
    /// The roster has no record of the member.
    Unknown,
    /// Every link is void.
    Lapsed,
    /// The member's ticket.
    Active(Box<TicketFile>),
}

/// The members of one channel.
pub struct Members {
    admin: Admin,
    channel: StreamId,
    ticket_expiry: UnixTime,
}

impl Members {
    /// Returns the members of `channel`, whose tickets are valid until `ticket_expiry`.
    pub fn new(admin: Admin, channel: StreamId, ticket_expiry: UnixTime) -> Self {
        Self { admin, channel, ticket_expiry }
    }

    /// Returns the client of the roster.
    pub fn admin(&self) -> &Admin {
        &self.admin
    }

    /// Returns the member with the address `name`.
    pub fn get_member<'a>(&'a self, name: &'a str) -> Result<Member<'a>, AdminError> {
        let id = self.admin.list_pseudonyms(name)?[0];
        Ok(Member { admin: &self.admin, channel: self.channel, ticket_expiry: self.ticket_expiry, name, id })
    }
}

/// Each operation returns once a roster majority has its effect. After an error it may have any part of it.
pub struct Member<'a> {
    admin: &'a Admin,
    channel: StreamId,
    ticket_expiry: UnixTime,
    name: &'a str,
    id: SubscriberId,
}

impl Member<'_> {
    /// Records an event of `time`, and makes the tickets match the newest.
    pub async fn set_status(&self, status: Status, time: EventTime) -> Result<Outcome, AdminError> {
        let field = if status == Status::Active { Field::Activation } else { Field::Lapse };
        self.raise_fields(&[(field, time)]).await?;
        self.reconcile_tickets(0).await
    }

    /// Completes what interrupted requests have left, and unless a replacement of `replacement_time` or later is recorded,
    /// voids the tickets of an active member first.
    pub async fn reconcile_tickets(&self, replacement_time: EventTime) -> Result<Outcome, AdminError> {
        let (mut ended_lease, mut was_skipped, mut has_issued) = (0, false, false);
        loop {
            let record = self.read_record().await?;
            let events = record.events;
            match record.get_status() {
                None => return Ok(Outcome::Unknown),
                // An issue of this request may have readmitted the subscriber after the lapse was applied.
                Some(Status::Lapsed) if record.is_void() || !(record.requires_removal() || has_issued) => {
                    if events.applied_lapse_time < events.lapse_time {
                        self.raise_fields(&[(Field::AppliedLapse, events.lapse_time)]).await?;
                    }
                    return Ok(Outcome::Lapsed);
                }
                // The removal will count as the service's own, so the time of an external one is recorded first.
                Some(Status::Lapsed) if record.get_lapse_time() > events.lapse_time => {
                    self.raise_fields(&[(Field::Lapse, record.get_lapse_time())]).await?;
                }
                Some(Status::Lapsed) => self.remove_tickets(events, (Field::AppliedLapse, events.lapse_time)).await?,
                Some(Status::Active) if replacement_time > events.replacement_time => {
                    self.remove_tickets(events, (Field::Replacement, replacement_time)).await?;
                }
                Some(Status::Active) if events.lease_end > ended_lease.max(get_time_s()) => {
                    wait_for_lease(events.lease_end).await;
                    ended_lease = events.lease_end;
                }
                Some(Status::Active) => {
                    // The release 0.1.0 may have stored a removal under another spelling only.
                    let has_removed_alias = was_skipped && record.register.state == SubscriberState::Absent;
                    let ticket = self.issue_ticket(record.requires_readmission() || has_removed_alias).await?;
                    (was_skipped, has_issued) = (ticket.is_none(), has_issued || ticket.is_some());
                    let is_early = events.activation_time > get_time_s().max(events.early_activation_time);
                    if ticket.is_some() && is_early {
                        self.raise_fields(&[(Field::EarlyActivation, events.activation_time)]).await?;
                    } else if let Some(ticket) = ticket
                        && self.read_events().await? == events
                    {
                        return Ok(Outcome::Active(Box::new(ticket)));
                    }
                }
            }
        }
    }

    /// Removes the subscriber and records `completion`, unless an event has followed `events`.
    async fn remove_tickets(&self, events: Events, completion: (Field, EventTime)) -> Result<(), AdminError> {
        // However late the removal is, its serial is within the lease, so no request takes it for an administrator's.
        let serial = self.admin.read_removal_serial().await?;
        self.raise_fields(&[(Field::LeaseEnd, serial.0 + LEASE_DURATION_S)]).await?;
        if (Events { lease_end: events.lease_end, ..self.read_events().await? }) != events {
            return Ok(());
        }
        let ids = self.admin.list_pseudonyms(self.name)?;
        let registers = self.admin.remove_pseudonyms_as_of(self.channel, &ids, serial).await?;
        self.raise_fields(&[(Field::OwnSerial, registers[&self.id].revoked_serial.0), completion]).await
    }

    /// Returns `None` if the subscriber is removed, and `is_readmission` is false.
    async fn issue_ticket(&self, is_readmission: bool) -> Result<Option<TicketFile>, AdminError> {
        let subscribers = [Subscriber { name: self.name.to_owned(), public_key: None }];
        let mut issued =
            self.admin.create_tickets(self.channel, &subscribers, self.ticket_expiry, is_readmission).await?;
        self.admin.confirm_renewals(self.channel, &issued.renewals, self.ticket_expiry).await?;
        Ok(issued.tickets.pop().flatten())
    }

    async fn raise_fields(&self, values: &[(Field, u32)]) -> Result<(), AdminError> {
        let entries = values.iter().map(|(field, value)| (field.get_key(self.id), field.create_register(*value)));
        self.admin.restore_registers(Table::MemberEvents.get_id(self.channel), Serial(0), entries.collect()).await
    }

    async fn read_events(&self) -> Result<Events, AdminError> {
        let keys = Field::ALL.map(|field| field.get_key(self.id)).into();
        Ok(Events::from_registers(&self.admin.read_registers(Table::MemberEvents.get_id(self.channel), keys).await?))
    }

    /// A removal writes the lease, the bound and the register in that order, so they are read in the reverse one.
    async fn read_record(&self) -> Result<Record, AdminError> {
        let read_register =
            async |channel| Ok::<_, AdminError>(self.admin.read_registers(channel, vec![self.id]).await?[0]);
        let (mut events, gap_serial) = tokio::try_join!(self.read_events(), self.admin.read_gap_serial())?;
        loop {
            let register = read_register(self.channel).await?;
            let removal_bound = read_register(Table::RemovalBounds.get_id(self.channel)).await?.revoked_serial;
            if std::mem::replace(&mut events, self.read_events().await?) == events {
                return Ok(Record { events, register, removal_bound, gap_serial });
            }
        }
    }
}

fn get_time_s() -> u32 {
    get_clock_serial(get_now().wall).0
}

/// The wait is bounded, because the lease may be from a host whose clock is ahead.
async fn wait_for_lease(lease_end: u32) {
    let end_time = SystemTime::UNIX_EPOCH + Duration::from_secs(lease_end.into());
    let remaining = end_time.duration_since(SystemTime::now()).unwrap_or_default();
    tokio::time::sleep(remaining.min(Duration::from_secs(LEASE_DURATION_S.into()))).await;
}
