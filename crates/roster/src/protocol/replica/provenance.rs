//! Decides whether the databases of all nodes together still hold every confirmed write.

use crate::message::{Assignment, Provenance};
use crate::protocol::quorum::{get_blocking_count, get_majority};

/// Returns whether nodes with `provenances`, one for each slot of the `current` membership, can lack no confirmed write.
pub fn is_intact(current: &Assignment, provenances: &[Provenance]) -> bool {
    let lost_count = provenances.iter().filter(|provenance| **provenance == Provenance::Lost).count();
    lost_count < get_majority(provenances.len()) && has_earlier_writes(current, provenances)
}

/// Returns whether the nodes hold every write that earlier memberships confirmed.
fn has_earlier_writes(current: &Assignment, provenances: &[Provenance]) -> bool {
    let get_assignment = |provenance: &Provenance| match provenance {
        Provenance::Recovered(assignment) => Some(*assignment),
        _ => None,
    };
    let assignments: Vec<_> = provenances.iter().filter_map(get_assignment).collect();
    if assignments.is_empty() {
        return current.generation == 0;
    }
    // A copied database repeats a slot, and counts once.
    let count_survivors = |old: &Assignment| {
        let has_survived = |slot: &u8| assignments.contains(&Assignment { slot: *slot, ..*old });
        (0..old.node_count).filter(has_survived).count()
    };
    // A membership between `old` and `current` could have confirmed writes on nodes that are all gone.
    assignments.iter().filter(|old| old.generation.saturating_add(1) >= current.generation).any(|old| {
        let is_current = old.membership == current.membership && old.generation >= current.generation;
        is_current || count_survivors(old) >= get_blocking_count(old.node_count.into())
    })
}

#[cfg(test)]
mod tests {
    use super::Provenance::{Lost, New};
    use super::*;
    use crate::message::MembershipHash;

    fn create_assignment(generation: u32, slot: u8) -> Assignment {
        Assignment { membership: MembershipHash([generation as u8; 16]), generation, node_count: 3, slot }
    }

    fn create_recovered(generation: u32, slot: u8) -> Provenance {
        Provenance::Recovered(create_assignment(generation, slot))
    }

    #[test]
    fn roster_is_intact_only_if_the_surviving_databases_intersect_every_majority() {
        for (generation, provenances, expected) in [
            (0, [New, New, New], true),
            (0, [New, New, Lost], true),
            (0, [create_recovered(0, 0), create_recovered(0, 1), Lost], true),
            (0, [create_recovered(0, 0), Lost, Lost], false),
            (1, [create_recovered(0, 0), create_recovered(0, 1), New], true),
            (1, [create_recovered(0, 0), Lost, New], false),
            (1, [create_recovered(0, 0), New, New], false),
            (1, [create_recovered(0, 0), create_recovered(0, 0), New], false),
            (1, [create_recovered(1, 0), New, New], true),
            (2, [create_recovered(0, 0), create_recovered(0, 1), New], false),
            (3, [New, New, New], false),
        ] {
            let actual = is_intact(&create_assignment(generation, 0), &provenances);
            assert_eq!(actual, expected, "generation {generation}: {provenances:?}");
        }
    }
}
