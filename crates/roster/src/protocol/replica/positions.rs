//! How far each node is known to have written its database, by which peers detect the rollback of a whole disk.

use crate::message::{Assignment, MembershipHash, Provenance, StoredPosition};

/// Returns whether the node in `slot`, whose positions are `own`, has stored less than another's `witnessed` show.
fn is_behind(slot: usize, own: &[StoredPosition], witnessed: &[StoredPosition]) -> bool {
    own.get(slot).zip(witnessed.get(slot)).is_some_and(|(own, witnessed)| own < witnessed)
}

/// Returns whether a database with `provenance` has recovered in the membership and generation of `current`.
pub fn is_current(provenance: Provenance, current: Assignment) -> bool {
    matches!(provenance, Provenance::Recovered(old) if old.membership == current.membership && old.generation >= current.generation)
}

/// Returns whether a `witness` has seen a later database than `own` of the node in `slot` of the current `membership`.
/// `own` and `witness` are the provenance and the positions of a database.
pub fn is_rollback(
    membership: MembershipHash,
    slot: usize,
    (own, own_positions): (Provenance, &[StoredPosition]),
    (witness, witnessed): (Provenance, &[StoredPosition]),
) -> bool {
    let Provenance::Recovered(witness) = witness else { return false };
    let has_seen_recovery =
        witness.membership == membership && witnessed.get(slot).is_some_and(|position| position.recovery_count > 0);
    match own {
        Provenance::Recovered(own) if own.membership == witness.membership => {
            is_behind(own.slot.into(), own_positions, witnessed)
        }
        Provenance::Recovered(own) => has_seen_recovery && own.generation < witness.generation,
        Provenance::New => has_seen_recovery,
        Provenance::Lost | Provenance::Accepted => false,
    }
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
