//! Decides about the tickets that the release 0.1.0 may have issued after a removal, which publishers refuse.
//!
//! A readmission and an import that lacked the removal left the same ticket and the same entry. So a list that shows
//! a subscriber confirms nothing without the administrator, and a list that shows the removal disputes a confirmation.

use blindrelay_proto::{Serial, StreamId, SubscriberId};

use crate::admin::SuspensionState::{self, Confirmed, Disputed, Lifted, Undecided};
use crate::admin::channel::record::{Repair, SubscriberRecord};
use crate::admin::channel::standing::Standing;
use crate::admin::{Admin, AdminError, Register, SubscriberState};
use crate::store::{SubscriberEntry, SubscriberList};

/// The tickets of one pseudonym that have the next serial of `stored_register`.
struct Suspension {
    record_index: usize,
    id: SubscriberId,
    stored_register: Register,
    /// Whether the list shows the subscriber as removed, if it has the name.
    is_removed: Option<bool>,
    /// Whether the list's ticket may be one for another spelling, which a confirmation would void.
    has_spelling: bool,
    stored_state: SuspensionState,
    state: SuspensionState,
}

impl Suspension {
    fn is_confirmable(&self) -> bool {
        self.is_removed == Some(false) && !self.has_spelling && matches!(self.state, Undecided | Disputed)
    }

    fn get_key(&self) -> SubscriberId {
        self.id.get_suspension_key(self.stored_register.get_next_serial())
    }

    fn get_register(&self) -> Register {
        let is_refused = matches!(self.state, Undecided | Disputed);
        let state = if is_refused { SubscriberState::Unknown } else { SubscriberState::Active };
        Register { state, ..self.stored_register }
    }

    fn update_record(&self, record: &mut SubscriberRecord) {
        let register = self.get_register();
        if let Some((_, alias_register)) = record.aliases.iter_mut().find(|(id, _)| *id == self.id) {
            *alias_register = register;
            if record.register.state != SubscriberState::Absent {
                return;
            }
        } else {
            record.register = register;
        }
        let is_active = register.state == SubscriberState::Active;
        record.standing = if is_active { Standing::Active } else { Standing::Unknown };
        let is_removed = !is_active && self.is_removed == Some(true);
        record.repair = if is_removed { Repair::Removal } else { Repair::None };
        // 0.1.0 readmitted only in a list that showed a removal, so another directory needed a second one.
        record.is_disputed = is_removed && register.revoked_serial > Serial(1);
    }
}

/// The suspensions among some [`SubscriberRecord`]s.
#[derive(Default)]
pub struct Suspensions {
    /// Those that are not settled.
    items: Vec<Suspension>,
    /// The keys and registers of all suspensions that the roster or the list has.
    known_registers: Vec<(SubscriberId, Register)>,
}

impl Suspensions {
    /// Adds those of `ids` that may be suspended by their `registers`, for [`read_states`](Self::read_states).
    pub fn add_candidates(
        &mut self,
        record_index: usize,
        entry: Option<&SubscriberEntry>,
        ids: &[SubscriberId],
        registers: &[Register],
    ) {
        let (is_removed, state) = (entry.map(|entry| entry.is_removed), Undecided);
        for (&id, &stored_register) in ids.iter().zip(registers) {
            if stored_register.revoked_serial > Serial(0)
                && matches!(stored_register.state, SubscriberState::Unknown | SubscriberState::Active)
            {
                self.items.push(Suspension {
                    record_index,
                    id,
                    stored_register,
                    is_removed,
                    has_spelling: id == ids[0] && entry.is_some_and(|entry| !entry.spellings.is_empty()),
                    stored_state: state,
                    state,
                });
            }
        }
    }

    /// Reads the candidates' states, decides what needs no administrator, and updates their `records`.
    pub async fn read_states(
        &mut self,
        admin: &Admin,
        list: &SubscriberList,
        records: &mut [SubscriberRecord],
    ) -> Result<(), AdminError> {
        for id in records.iter().flat_map(SubscriberRecord::iterate_ids) {
            let key = id.get_suspension_key(list.get_register(&id).get_next_serial());
            self.known_registers.extend(list.registers.get(&key).map(|register| (key, *register)));
        }
        let tickets: Vec<_> = self.items.iter().map(|item| (item.id, item.stored_register.get_next_serial())).collect();
        let states = admin.read_suspensions(list.get_channel(), &tickets).await?;
        for (candidate, stored_state) in std::mem::take(&mut self.items).into_iter().zip(states) {
            let Some(stored_state) = stored_state else { continue };
            self.known_registers.push((candidate.get_key(), stored_state.to_register()));
            let (stored, listed) = (candidate.stored_register, list.get_register(&candidate.id));
            let record = &mut records[candidate.record_index];
            record.has_suspension |= candidate.id == record.id;
            if matches!(record.standing, Standing::Removed | Standing::RemovalLost)
                || record.register.state == SubscriberState::Removing
                || (candidate.id != record.id && record.has_canonical_removal())
                || listed.revoked_serial > stored.revoked_serial
            {
                continue;
            }
            let state = match stored_state {
                Lifted => Lifted,
                _ if list.get_register(&candidate.get_key()) == Lifted.to_register() => Lifted,
                // A readmission was interrupted, or a node had missed it when it migrated its database.
                Undecided if stored.state == SubscriberState::Active => Lifted,
                _ if candidate.is_removed == Some(true) => Disputed,
                // The roster has lost the decision.
                Undecided if listed == (Register { state: SubscriberState::Active, ..stored }) => Confirmed,
                state => state,
            };
            let suspension = Suspension { stored_state, state, ..candidate };
            let is_settled = state == stored_state && stored.state == SubscriberState::Active && state != Disputed;
            if !is_settled {
                suspension.update_record(record);
                self.items.push(suspension);
            }
        }
        Ok(())
    }

    /// Returns those of `names`, which belong to the leading records, whose tickets are in `state` and can be confirmed.
    pub fn list_confirmable_names<'a>(&self, names: &[&'a str], state: SuspensionState) -> Vec<&'a str> {
        let confirmable = self.items.iter().filter(|item| item.is_confirmable() && item.state == state);
        confirmable.filter_map(|item| names.get(item.record_index).copied()).collect()
    }

    /// Confirms the tickets of those of the leading `records` whom the list shows as subscribers.
    pub fn confirm_tickets(&mut self, records: &mut [SubscriberRecord]) {
        for suspension in self.items.iter_mut().filter(|item| item.is_confirmable()) {
            if let Some(record) = records.get_mut(suspension.record_index) {
                suspension.state = if suspension.state == Disputed { Lifted } else { Confirmed };
                suspension.update_record(record);
            }
        }
    }

    /// Records the states that the roster has after [`write_decisions`](Self::write_decisions).
    pub fn record_in_list(&self, list: &mut SubscriberList) {
        let decided = self.items.iter().map(|item| (item.get_key(), item.state.to_register()));
        decided
            .chain(self.known_registers.iter().copied())
            .for_each(|(key, register)| list.merge_register(key, register));
    }

    /// Writes the states that have changed or that the roster has lost, and then the registers of the subscribers.
    pub async fn write_decisions(&self, admin: &Admin, channel: StreamId) -> Result<(), AdminError> {
        admin.restore_registers(channel, Serial(0), self.known_registers.clone()).await?;
        let changed = self.items.iter().filter(|item| item.state != item.stored_state);
        let tickets: Vec<_> =
            changed.map(|item| (item.id, item.stored_register.get_next_serial(), item.state)).collect();
        admin.write_suspensions(channel, &tickets).await?;
        let registers = self.items.iter().map(|item| (item.id, item.get_register())).collect();
        admin.restore_registers(channel, Serial(0), registers).await
    }
}
