//! How far each node is known to have written its database, by which peers detect the rollback of a whole disk.

use crate::message::{Assignment, Provenance, StoredPosition};

/// Returns whether the node in `slot`, whose positions are `own`, has stored less than another's `witnessed` show.
pub fn is_behind(slot: usize, own: &[StoredPosition], witnessed: &[StoredPosition]) -> bool {
    own.get(slot).zip(witnessed.get(slot)).is_some_and(|(own, witnessed)| own < witnessed)
}

/// Returns whether a database with `provenance` has recovered in the membership and generation of `current`.
pub fn is_current(provenance: Provenance, current: Assignment) -> bool {
    matches!(provenance, Provenance::Recovered(old) if old.membership == current.membership && old.generation >= current.generation)
}

/// Returns whether the database in `slot`, which has the provenance `own`, is from before a recovery in the witness's membership.
/// `witnessed` are the positions of a database with the provenance `witness`.
pub fn lacks_recovery(slot: usize, own: Provenance, witness: Provenance, witnessed: &[StoredPosition]) -> bool {
    let is_earlier = match (own, witness) {
        (Provenance::Recovered(own), Provenance::Recovered(witness)) => {
            own.membership != witness.membership && own.generation < witness.generation
        }
        (Provenance::New, Provenance::Recovered(_)) => true,
        _ => false,
    };
    is_earlier && witnessed.get(slot).is_some_and(|position| position.recovery_count > 0)
}

/// The positions by slot of the membership in which the database last recovered. They are empty before its first
/// recovery. The node's own position does not rise while it merges.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Positions {
    /// For the next header.
    pub latest: Vec<StoredPosition>,
    /// In the header of the storage write in flight, or else equal to `stored`.
    pub writing: Vec<StoredPosition>,
    /// On disk. Only these are sent to peers, so that a crash is not taken for a rollback.
    pub stored: Vec<StoredPosition>,
}

impl Positions {
    pub fn new(stored: Vec<StoredPosition>) -> Self {
        Self { latest: stored.clone(), writing: stored.clone(), stored }
    }

    /// Merges a peer's positions, and keeps that of `own_slot` above them. Returns whether any has changed.
    pub fn merge_positions(&mut self, own_slot: usize, witnessed: &[StoredPosition]) -> bool {
        let mut has_changed = false;
        for (slot, (position, witnessed)) in self.latest.iter_mut().zip(witnessed).enumerate() {
            if *witnessed > *position {
                *position = *witnessed;
                position.recovery_count = position.recovery_count.saturating_add((slot == own_slot).into());
                has_changed = true;
            }
        }
        has_changed
    }
}
