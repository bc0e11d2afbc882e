//! The stages of one batch of reads, issues or removals.
//!
//! No register is returned before a majority has it, or a higher one, on disk. A removal is announced to a majority
//! before it is written, so no later issue gets a serial that the removal may yet void.

use blindrelay_proto::{Serial, SubscriberId};

use super::write::QuorumWrite;
use crate::message::{BootId, Entry, Refusal, RegisterValues};
use crate::register::{Register, SubscriberState};

/// What a request writes after it has read the registers from a majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    /// Only the registers that a majority may not have stored.
    Read,
    /// Nothing. The results include every confirmed write, but a majority may not have stored them.
    Peek,
    /// Marks the subscribers who need no readmission as active.
    Issue,
    /// Marks all subscribers as active, and completes their interrupted removals.
    Readmission,
    /// Revokes the next serial.
    Removal,
    /// The supplied registers, without a read.
    Write,
}

impl Kind {
    /// Returns whether the request yields a ticket for a subscriber whose register was `register`.
    pub fn issues_ticket(self, register: Register) -> bool {
        self == Self::Readmission || (self == Self::Issue && !register.state.requires_readmission())
    }

    /// Returns the value to write over `register`. An issue writes the revoked serial back, so that every later removal
    /// reads at least that serial. `gap_serial` exceeds the serials of tickets whose records were lost.
    fn get_new_register(self, register: Register, gap_serial: Serial) -> Option<Register> {
        let removal = Register::removed(register.get_next_serial().max(gap_serial));
        match self {
            Self::Removal => Some(removal),
            Self::Readmission if register.state == SubscriberState::Removing => {
                Some(Register { state: SubscriberState::Active, ..removal })
            }
            _ => self.issues_ticket(register).then_some(Register { state: SubscriberState::Active, ..register }),
        }
    }
}

/// What the first round of a stage asks the nodes for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    Read,
    Prepare(Vec<Entry>),
    Write(Vec<Entry>),
}

/// How a stage ends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Transition {
    /// The owner must pass on no more replies to the requests of earlier stages.
    Start(Stage),
    Finish,
    Fail(Refusal),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct BatchOperation {
    pub kind: Kind,
    pub subscribers: Vec<SubscriberId>,
    /// The rounds of the current stage.
    pub quorum: QuorumWrite,
    node_count: usize,
    is_writing: bool,
    /// Whether the first stage has ended, which fixes the fields below.
    has_read: bool,
    /// The highest values that nodes have reported, or that the request has supplied.
    registers: Vec<Register>,
    /// The values that every node that has replied has on disk.
    stored_registers: Option<Vec<Register>>,
    gap_serial: Serial,
    /// The minimum values of a removal. They void tickets, so they apply only after the announcement.
    deferred_registers: Vec<Register>,
}

fn create_announcement(register: Register) -> Register {
    Register { state: SubscriberState::Removing, ..register }
}

impl BatchOperation {
    /// Returns an operation that takes the registers of `entries` as minimum values, and its first stage.
    pub fn new(kind: Kind, entries: Vec<Entry>, node_count: usize) -> (Self, Stage) {
        let (subscribers, mut registers): (Vec<_>, Vec<_>) = entries.iter().copied().unzip();
        let mut deferred_registers = Vec::new();
        if kind == Kind::Removal {
            deferred_registers = std::mem::replace(&mut registers, vec![Register::default(); subscribers.len()]);
        }
        let operation = Self {
            kind,
            subscribers,
            quorum: QuorumWrite::new(node_count),
            node_count,
            is_writing: kind == Kind::Write,
            has_read: kind == Kind::Write,
            registers,
            stored_registers: None,
            gap_serial: Serial::default(),
            deferred_registers,
        };
        let stage = match kind {
            // Most subscribers have no revoked serial, so the announcement that is sent with the read is usually sufficient.
            Kind::Removal => Stage::Prepare(operation.list_announcements()),
            Kind::Write => Stage::Write(entries),
            Kind::Read | Kind::Peek | Kind::Issue | Kind::Readmission => Stage::Read,
        };
        (operation, stage)
    }

    /// Returns an operation that reads the same subscribers again.
    pub fn create_repetition(self) -> (Self, Stage) {
        Self::new(self.kind, self.subscribers.into_iter().zip(self.registers).collect(), self.node_count)
    }

    /// Returns the entries for which `select` gives a value. Its arguments are the highest and the stored register.
    fn select_entries(&self, select: impl Fn(Register, Register) -> Option<Register>) -> Vec<Entry> {
        let get_stored =
            |index: usize| self.stored_registers.as_ref().map_or(Register::default(), |stored| stored[index]);
        let create_entry = |index| Some((self.subscribers[index], select(self.registers[index], get_stored(index))?));
        (0..self.subscribers.len()).filter_map(create_entry).collect()
    }

    fn list_announcements(&self) -> Vec<Entry> {
        self.select_entries(|highest, stored| Some(create_announcement(highest)).filter(|register| *register > stored))
    }

    pub fn handle_registers(&mut self, slot: usize, nonce: u64, mut values: RegisterValues) -> Option<Transition> {
        if !self.has_read {
            if values.registers.len() != self.registers.len() {
                return None;
            }
            self.gap_serial = self.gap_serial.max(values.gap_serial);
            for (highest, register) in self.registers.iter_mut().zip(&values.registers) {
                *highest = (*highest).max(*register);
            }
            // An announcement needs no fsync: a node that loses it recovers it, or the removal, from its peers.
            if !values.is_stored && self.kind != Kind::Removal {
                values.registers.fill(Register::default());
            }
            for (register, stored) in values.registers.iter_mut().zip(self.stored_registers.iter().flatten()) {
                *register = (*register).min(*stored);
            }
            self.stored_registers = Some(values.registers);
        }
        self.quorum.record_peer_boots(slot, values.boot, values.peer_boots);
        let transition = self.handle_acknowledgement(slot, nonce, Ok(values.boot));
        transition.or_else(|| (self.quorum.has_first_round() && !self.relies_on_replies()).then(|| self.finish_stage()))
    }

    /// Returns whether an announcement or a register is taken as held by a majority on the evidence of the replies. A node
    /// that lost it between its own reply and another's would make that wrong, so `quorum` must exclude that.
    fn relies_on_replies(&self) -> bool {
        let select_unwritten = |highest: Register, stored| {
            let is_unchanged = self.kind.get_new_register(highest, self.gap_serial).is_none();
            (is_unchanged && highest == stored && highest != Register::default()).then_some(highest)
        };
        self.kind == Kind::Removal || (self.kind != Kind::Peek && !self.select_entries(select_unwritten).is_empty())
    }

    pub fn handle_acknowledgement(
        &mut self,
        slot: usize,
        nonce: u64,
        result: Result<BootId, Refusal>,
    ) -> Option<Transition> {
        Some(match self.quorum.handle_acknowledgement(slot, nonce, result)? {
            Ok(()) if self.is_writing => Transition::Finish,
            Ok(()) => self.finish_stage(),
            Err(refusal) => Transition::Fail(refusal),
        })
    }

    /// Ends a stage before the write.
    fn finish_stage(&mut self) -> Transition {
        self.quorum = QuorumWrite::new(self.node_count);
        let is_first_stage = !std::mem::replace(&mut self.has_read, true);
        if is_first_stage && self.kind == Kind::Removal {
            let announcements = self.list_announcements();
            if !announcements.is_empty() {
                return Transition::Start(Stage::Prepare(announcements));
            }
        }
        self.is_writing = true;
        for (register, min_register) in self.registers.iter_mut().zip(&self.deferred_registers) {
            *register = (*register).max(*min_register);
        }
        let entries = self.select_entries(|highest, stored| {
            self.kind.get_new_register(highest, self.gap_serial).or((highest > stored).then_some(highest))
        });
        let is_finished = entries.is_empty() || self.kind == Kind::Peek;
        if is_finished { Transition::Finish } else { Transition::Start(Stage::Write(entries)) }
    }

    /// Returns the registers that a removal wrote, or that another operation read.
    pub fn iterate_results(&self) -> impl Iterator<Item = Register> {
        self.registers.iter().map(|&register| {
            let new_register = self.kind.get_new_register(register, self.gap_serial).unwrap_or(register);
            match (self.kind, register.state) {
                (Kind::Removal, _) => new_register,
                (Kind::Read | Kind::Peek, _) => register,
                (_, SubscriberState::Removing) => Register { state: SubscriberState::Unknown, ..new_register },
                _ => register,
            }
        })
    }
}
