//! What the roster and the list together know about one name.

use blindrelay_proto::{PublicIdentity, Serial, SubscriberId};

use super::standing::Standing;
use crate::admin::{Register, SubscriberState, combine_states};
use crate::store::{SubscriberEntry, SubscriberList};

/// What the roster needs in order to hold all that the list knows about a subscriber.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repair {
    None,
    /// A write of [`SubscriberRecord::register`], which voids only tickets that were removed.
    Merge,
    /// A new removal, because the list cannot tell which serials its removal must cover.
    Removal,
}

/// What the roster and the list together know about one name.
pub struct SubscriberRecord {
    /// The pseudonym of new tickets.
    pub id: SubscriberId,
    /// The other pseudonyms, with their registers in the roster, or in the list if that shows a lost readmission.
    pub aliases: Vec<(SubscriberId, Register)>,
    /// Whether a register of `aliases` is from the list.
    pub has_lost_alias: bool,
    /// Whether another directory may have undone the list's removal under the release 0.1.0.
    pub is_disputed: bool,
    /// Whether the list shows a removal and records its serial.
    pub has_removal_serial: bool,
    /// Whether the roster has a suspension, in any state, of the next serial of `id`.
    pub has_suspension: bool,
    /// The register of `id` in the roster, or the one that [`Repair::Merge`] writes.
    pub register: Register,
    pub standing: Standing,
    pub repair: Repair,
}

impl SubscriberRecord {
    /// `registers` are the roster's for each of `ids`, of which the first is canonical.
    pub fn new(
        list: &SubscriberList,
        entry: Option<&SubscriberEntry>,
        ids: &[SubscriberId],
        registers: &[Register],
        gap_serial: Serial,
    ) -> Self {
        use SubscriberState::{Absent, Active, Removed, Unknown};
        let (stored, listed) = (registers[0], list.get_register(&ids[0]));
        let merge_alias = |(id, stored): (&SubscriberId, &Register)| match list.get_register(id) {
            Register { state: Removed, .. } => (*id, *stored),
            listed => (*id, listed.max(*stored)),
        };
        let aliases: Vec<_> = ids.iter().zip(registers).skip(1).map(merge_alias).collect();
        let alias_registers = aliases.iter().map(|(_, register)| register);
        let has_lost_alias = alias_registers.clone().ne(&registers[1..]);
        let mut states: Vec<_> = [&stored].into_iter().chain(alias_registers).map(|register| register.state).collect();
        let is_removal_lost = listed.state == Removed && listed.revoked_serial > stored.revoked_serial;
        let register = match listed.state {
            // Only another directory's list can tell whether a readmission followed.
            Removed => stored.max(Register { state: Unknown, ..listed }),
            Absent if gap_serial > Serial(0) && entry.is_some_and(|entry| !entry.is_removed) => {
                let is_holder = matches!(combine_states(&states), Absent | Active);
                if is_holder { Register { state: Active, ..stored } } else { stored }
            }
            _ => stored.max(listed),
        };
        states[0] = get_current_state(register, gap_serial);
        Self {
            id: ids[0],
            aliases,
            has_lost_alias,
            is_disputed: false,
            has_removal_serial: listed.state == Removed,
            has_suspension: false,
            register,
            standing: if is_removal_lost {
                Standing::RemovalLost
            } else {
                Standing::new(combine_states(&states), entry)
            },
            repair: if register == stored { Repair::None } else { Repair::Merge },
        }
    }

    /// Iterates over the pseudonyms with their states.
    pub fn iterate_states(&self, gap_serial: Serial) -> impl Iterator<Item = (SubscriberId, SubscriberState)> {
        let aliases = self.aliases.iter().map(|(id, register)| (*id, register.state));
        std::iter::once((self.id, get_current_state(self.register, gap_serial))).chain(aliases)
    }

    /// Returns the subscriber's own key from `entry`, unless a removal has voided the tickets for it: the key may have
    /// been the reason.
    pub fn find_listed_key(&self, entry: Option<&SubscriberEntry>) -> Option<PublicIdentity> {
        let entry = entry.filter(|entry| !entry.is_removed)?;
        // An entry of an earlier format has no serial, so any removal may have followed its ticket.
        let max_serial = entry.find_max_serial();
        let may_be_void = max_serial.map_or(self.has_revoked_serial(), |serial| serial <= self.register.revoked_serial);
        entry.public_key.filter(|_| !may_be_void)
    }

    /// Returns whether any pseudonym was ever removed.
    pub fn has_revoked_serial(&self) -> bool {
        let registers = self.aliases.iter().map(|(_, register)| register);
        registers.chain([&self.register]).any(|register| register.revoked_serial > Serial(0))
    }

    /// Returns whether `id` has a confirmed removal, which must cover every alias, whether or not a readmission followed.
    pub fn has_canonical_removal(&self) -> bool {
        self.register.revoked_serial > Serial(0)
            && matches!(self.register.state, SubscriberState::Active | SubscriberState::Removed)
    }

    pub fn iterate_ids(&self) -> impl Iterator<Item = SubscriberId> {
        std::iter::once(self.id).chain(self.aliases.iter().map(|(id, _)| *id))
    }

    pub fn has_holding_alias(&self) -> bool {
        self.aliases.iter().any(|(_, register)| register.state.may_hold_ticket())
    }

    /// Returns whether [`Repair::Merge`] restores a removal or a readmission, and not only the record of a holder.
    pub fn is_history_lost(&self) -> bool {
        self.has_lost_alias || (self.repair == Repair::Merge && self.register.revoked_serial > Serial(0))
    }
}

/// The readmission that followed a removal in a restored database may be lost.
fn get_current_state(register: Register, gap_serial: Serial) -> SubscriberState {
    let is_outdated = register.state == SubscriberState::Removed && register.revoked_serial < gap_serial;
    if is_outdated { SubscriberState::Unknown } else { register.state }
}
