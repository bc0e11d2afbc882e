//! Carries out the steps of a [`Planner`] at the roster.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use blindrelay_client::admin::MemberField::{
    self, Activation, AppliedLapse, ExpirySerial, GapSerial, InvertedStartTime, Lapse, LegacyOwnSerial,
    ReadmittedSerial, Replacement,
};
use blindrelay_client::admin::{Admin, AdminError, Register, SubscriberState, get_removal_time};
use blindrelay_client::store::ServiceStart;
use blindrelay_proto::{Serial, StreamId, SubscriberId, TicketFile, UnixTime};
use blindrelay_roster::register::get_clock_serial;
use blindrelay_roster::tables::get_field_key;
use futures_util::future::try_join_all;

use crate::planner::{Decision, Operation, Planner, Step};
use crate::record::{Entry, Record, Status};

/// What follows from a member's newest event.
#[derive(Debug)]
pub enum Outcome {
    /// The roster has no record of the member.
    Unknown,
    /// The member has no valid ticket, but a subscriber list may yet restore one that a replacement must void.
    Unrecorded,
    /// The member has no activation, and the roster has lost the expiry that would limit a link.
    ExpiryLost,
    /// The member has lapsed or was removed, or has no event and only expired or void tickets.
    Lapsed,
    /// The member's ticket.
    Active(Box<TicketFile>),
}

/// The members of one channel.
pub struct Members {
    admin: Admin,
    channel: StreamId,
    ticket_expiry: UnixTime,
    /// The highest [`InvertedStartTime`] that the roster has had. No list restores it after a data loss.
    inverted_start_time: AtomicU32,
    /// Whether a write has begun since the roster last stored a probe.
    needs_write_probe: AtomicBool,
}

impl Members {
    /// Returns the members of `channel`, whose tickets are valid until `ticket_expiry`.
    pub fn new(admin: Admin, channel: StreamId, ticket_expiry: UnixTime) -> Self {
        Self { admin, channel, ticket_expiry, inverted_start_time: 0.into(), needs_write_probe: false.into() }
    }

    /// Returns the client of the roster.
    pub fn admin(&self) -> &Admin {
        &self.admin
    }

    /// Returns the earliest first start of the service that the roster has had, once a check has read it.
    pub fn get_first_start(&self) -> Option<ServiceStart> {
        let inverted_time = self.inverted_start_time.load(Relaxed);
        (inverted_time > 0).then_some(ServiceStart { channel: self.channel, time: u32::MAX - inverted_time })
    }

    /// Restores a result of [`get_first_start`](Self::get_first_start), unless it is another channel's.
    pub fn restore_first_start(&self, start: ServiceStart) {
        if start.channel == self.channel {
            self.inverted_start_time.fetch_max(u32::MAX - start.time, Relaxed);
        }
    }

    /// Returns the member with the address `name`.
    pub fn get_member<'a>(&'a self, name: &'a str) -> Result<Member<'a>, AdminError> {
        let id = self.admin.list_pseudonyms(name)?[0];
        let start_time = InvertedStartTime.create_entry(self.inverted_start_time.load(Relaxed));
        Ok(Member {
            admin: &self.admin,
            channel: self.channel,
            ticket_expiry: self.ticket_expiry,
            needs_write_probe: &self.needs_write_probe,
            start_time,
            name,
            id,
        })
    }

    /// Reads from a roster majority. After a request has written, it also writes, because full disks still answer reads.
    pub async fn check_roster(&self) -> Result<(), AdminError> {
        self.record_start_time().await?;
        if !self.needs_write_probe.swap(false, Relaxed) {
            return Ok(());
        }
        self.write_probe().await.inspect_err(|_| self.needs_write_probe.store(true, Relaxed))
    }

    /// Raises the [`Lapse`] of the empty subscriber, which no member has.
    async fn write_probe(&self) -> Result<(), AdminError> {
        let (table, key) = (Lapse.get_table(self.channel), get_field_key(&[], Lapse as u8));
        let count = self.admin.peek_registers(table, vec![key]).await?[0].revoked_serial.0;
        let (_, register) = Lapse.create_entry(count.saturating_add(1));
        ignore_full_roster(self.admin.write_registers(table, vec![(key, register)]).await)
    }

    /// Records the time of the service's first start, unless the roster has it.
    async fn record_start_time(&self) -> Result<(), AdminError> {
        let (table, key) =
            (InvertedStartTime.get_table(self.channel), InvertedStartTime.get_key(SubscriberId([0; 16])));
        let stored = self.admin.read_registers(table, vec![key]).await?[0].revoked_serial.0;
        let value = match self.inverted_start_time.fetch_max(stored, Relaxed).max(stored) {
            0 => u32::MAX - get_clock_time(&self.admin).await?,
            value if value == stored => return Ok(()),
            value => value,
        };
        self.inverted_start_time.fetch_max(value, Relaxed);
        let (_, register) = InvertedStartTime.create_entry(value);
        ignore_full_roster(self.admin.write_registers(table, vec![(key, register)]).await)
    }
}

/// One member of a channel.
pub struct Member<'a> {
    admin: &'a Admin,
    channel: StreamId,
    ticket_expiry: UnixTime,
    /// The service's first start, as far as this instance knows it.
    start_time: Entry,
    needs_write_probe: &'a AtomicBool,
    name: &'a str,
    id: SubscriberId,
}

impl Member<'_> {
    /// Returns once a roster majority has the effect of `operation`. After an error it may have any part of it.
    pub async fn run_operation(&self, operation: Operation) -> Result<Outcome, AdminError> {
        let (mut record, link_serial) =
            tokio::try_join!(self.read_record(false), self.admin.read_link_serial(self.channel, self.id))?;
        if self.start_time.1.revoked_serial.0 > record.get_value(InvertedStartTime) {
            ignore_full_roster(self.write_entries(&[self.start_time]).await)?;
        }
        let clock_time = get_clock_time(self.admin).await?;
        let mut planner = Planner::new(operation, clock_time);
        let (mut ticket_expiry, mut has_removed_aliases) = (None, false);
        loop {
            record = self.take_snapshot(record).await?;
            let view = self.apply_alias_removal(record).await?;
            let has_only_tickets = view.get_value(Activation) == 0 && !matches!(operation, Operation::SetStatus(..));
            if has_only_tickets && ticket_expiry.is_none() && view.get_status(clock_time) == Some(Status::Active) {
                ticket_expiry = Some(self.read_ticket_expiry(&view, operation, clock_time).await?);
                if ticket_expiry == Some(None) && !may_precede_expiry_records(&view) {
                    return Ok(Outcome::ExpiryLost);
                }
            }
            let max_expiry = ticket_expiry.flatten().filter(|_| has_only_tickets);
            if max_expiry.is_some_and(|expiry| expiry.0 <= clock_time.into()) {
                return self.check_refusal(operation, &view, Outcome::Lapsed).await;
            }
            let Step { writes, decision } = planner.plan_step(&view);
            let write_step = async {
                if !has_removed_aliases && voids_aliases(&view, &writes) {
                    self.admin.remove_aliases(self.channel, self.name, Serial(clock_time)).await?;
                    has_removed_aliases = true;
                }
                self.write_entries(&writes).await
            };
            let record_link = async {
                let Some(Decision::Active(serial)) = decision else { return Ok(()) };
                if serial <= link_serial || max_expiry.is_some() {
                    return Ok(());
                }
                ignore_full_roster(self.admin.record_link(self.channel, self.id, serial, self.ticket_expiry).await)
            };
            match (tokio::try_join!(write_step, record_link), operation) {
                (Err(error), Operation::SetStatus(Status::Lapsed, time))
                    if error.is_roster_full() && time >= view.get_value(Activation) =>
                {
                    return self.remove_without_room(&view, clock_time).await;
                }
                (result, _) => result?,
            };
            record.merge_entries(writes.iter().copied());
            match decision {
                None => {}
                Some(Decision::Unknown) => return self.check_refusal(operation, &record, Outcome::Unknown).await,
                Some(Decision::Lapsed) => {
                    if !writes.is_empty() {
                        self.admin.wait_for_removal_serial(record.get_subscriber().revoked_serial).await?;
                    }
                    return self.check_refusal(operation, &record, Outcome::Lapsed).await;
                }
                Some(Decision::Active(serial)) => {
                    let gap_serial = Serial(record.get_value(GapSerial));
                    let expiry = max_expiry.map_or(self.ticket_expiry, |expiry| expiry.min(self.ticket_expiry));
                    let ticket = self.admin.sign_ticket(self.channel, self.id, serial, gap_serial, expiry).await?;
                    return Ok(Outcome::Active(Box::new(ticket)));
                }
            }
        }
    }

    /// Returns `refusal`, unless a replacement must be repeated because a list may yet restore a ticket that `record` leaves valid.
    async fn check_refusal(
        &self,
        operation: Operation,
        record: &Record,
        refusal: Outcome,
    ) -> Result<Outcome, AdminError> {
        let is_unrecorded = matches!(operation, Operation::ReplaceLink(_))
            && record.precedes_gap()
            && self.admin.is_recovery_pending(self.channel).await?;
        Ok(if is_unrecorded { Outcome::Unrecorded } else { refusal })
    }

    /// Removes the member as a command does, which needs no new entry, and counts as a lapse at the present time.
    async fn remove_without_room(&self, record: &Record, clock_time: u32) -> Result<Outcome, AdminError> {
        if !record.is_void() || record.find_removal(clock_time).is_none() {
            self.admin.remove_subscribers(self.channel, &[self.name]).await?;
        }
        Ok(Outcome::Lapsed)
    }

    /// Returns the latest recorded expiry of the administrators' tickets. A replacement keeps that limit for the new serial.
    async fn read_ticket_expiry(
        &self,
        record: &Record,
        operation: Operation,
        clock_time: u32,
    ) -> Result<Option<UnixTime>, AdminError> {
        let next_serial = record.get_subscriber().get_next_serial();
        let keys = [next_serial, Serial(record.get_value(ExpirySerial))].map(|serial| (self.id, serial));
        let expiries = self.admin.read_ticket_expiries(self.channel, &keys).await?;
        let ((current_expiry, link_expiry), (replaced_expiry, _)) = (expiries[0], expiries[1]);
        let is_valid = |expiry| expiry > Some(UnixTime(clock_time.into()));
        // The earlier limit holds beside a later ticket's, unless a removal lies between them.
        let revoked_serial = record.get_subscriber().revoked_serial;
        let keeps_earlier_limit = revoked_serial == Serial(0)
            || [ReadmittedSerial, LegacyOwnSerial].iter().any(|field| record.get_value(*field) == revoked_serial.0);
        let expiry =
            if keeps_earlier_limit { current_expiry.max(replaced_expiry) } else { current_expiry.or(replaced_expiry) };
        // A longer limit under the serial 0 is that of a ticket whose own record is lost.
        let keeps_restored_limit = expiry != current_expiry && record.get_value(ExpirySerial) == 0;
        if matches!(operation, Operation::ReplaceLink(_)) && is_valid(current_expiry) && !keeps_restored_limit {
            self.write_entries(&[ExpirySerial.create_entry(next_serial.0)]).await?;
        }
        // While the ticket is valid, a member keeps getting the link that the release 0.4.0 has handed out.
        let keeps_link = operation == Operation::GetLink && (expiry.is_none() || is_valid(expiry));
        Ok(expiry.max(link_expiry.filter(|_| keeps_link)))
    }

    /// The release 0.1.0 may have stored a removal under another spelling only.
    async fn apply_alias_removal(&self, mut record: Record) -> Result<Record, AdminError> {
        if record.get_subscriber().state == SubscriberState::Absent
            && record.get_value(GapSerial) > 0
            && self.admin.list_pseudonyms(self.name)?.len() > 1
            && self.admin.read_states(self.channel, &[self.name]).await?[0].requires_readmission()
        {
            let register = Register { revoked_serial: Serial(0), state: SubscriberState::Unknown };
            record.merge_entries([(MemberField::Subscriber, register)]);
        }
        Ok(record)
    }

    /// Returns the values that the registers had at one instant of this call. They must already have reached `known`.
    ///
    /// Registers only rise. So if a read that starts later finds the same values, they all had them at its start.
    async fn take_snapshot(&self, mut known: Record) -> Result<Record, AdminError> {
        while self.read_record(true).await? != known {
            known = self.read_record(false).await?;
        }
        Ok(known)
    }

    async fn read_record(&self, is_peek: bool) -> Result<Record, AdminError> {
        let read_table = async |(table, fields): (StreamId, Vec<MemberField>)| {
            let keys = fields.iter().map(|field| field.get_key(self.id)).collect();
            let registers = match is_peek {
                true => self.admin.peek_registers(table, keys).await?,
                false => self.admin.read_registers(table, keys).await?,
            };
            Ok::<_, AdminError>(fields.into_iter().zip(registers))
        };
        let tables = self.group_by_table(MemberField::ALL.map(|field| (field, field)));
        let mut record = Record::default();
        record.merge_entries(try_join_all(tables.into_iter().map(read_table)).await?.into_iter().flatten());
        Ok(record)
    }

    /// The fields of one table share a batch, for which a full roster has room in whole or not at all.
    async fn write_entries(&self, entries: &[Entry]) -> Result<(), AdminError> {
        self.needs_write_probe.fetch_or(!entries.is_empty(), Relaxed);
        let keyed = entries.iter().map(|&(field, register)| (field, (field.get_key(self.id), register)));
        let writes = self.group_by_table(keyed).into_iter();
        try_join_all(writes.map(|(table, entries)| self.admin.write_registers(table, entries))).await.map(drop)
    }

    fn group_by_table<T>(&self, items: impl IntoIterator<Item = (MemberField, T)>) -> BTreeMap<StreamId, Vec<T>> {
        let mut tables = BTreeMap::<_, Vec<_>>::new();
        items.into_iter().for_each(|(field, item)| tables.entry(field.get_table(self.channel)).or_default().push(item));
        tables
    }
}

/// Returns whether the member's ticket may be of 0.2.0 or earlier, which recorded no expiry. The gap serial 1 marks an upgrade.
fn may_precede_expiry_records(record: &Record) -> bool {
    let is_readmitted =
        get_removal_time(record.get_subscriber().revoked_serial).is_some() && record.get_value(Replacement) == 0;
    record.get_value(GapSerial) <= 1 && !is_readmitted
}

/// Returns whether the tickets of 0.1.0 under other spellings must be void before `writes`. A roster that has such tickets has a gap serial.
fn voids_aliases(record: &Record, writes: &[Entry]) -> bool {
    let voids_tickets = |(field, register): &Entry| match field {
        MemberField::Subscriber => register.revoked_serial > record.get_subscriber().revoked_serial,
        field => matches!(field, AppliedLapse | Replacement),
    };
    record.get_value(GapSerial) > 0 && writes.iter().any(voids_tickets)
}

/// An earlier read must have supplied the times of the roster's nodes.
async fn get_clock_time(admin: &Admin) -> Result<u32, AdminError> {
    Ok(get_clock_serial(admin.get_roster_time().await?).0)
}

/// For a write that no request needs.
fn ignore_full_roster(result: Result<(), AdminError>) -> Result<(), AdminError> {
    result.or_else(|error| if error.is_roster_full() { Ok(()) } else { Err(error) })
}
