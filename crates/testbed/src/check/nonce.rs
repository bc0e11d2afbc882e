//! P2: compares the key and nonce of every sealed frame, over all instances of all senders.

use rustc_hash::FxHashSet;

use crate::record::{Check, NonceRun, Outcomes};

pub(super) fn check_nonces(runs: &[NonceRun], outcomes: &mut Outcomes) {
    outcomes.add_cases(Check::NonceReuse, runs.iter().map(|run| u64::from(run.count)).sum());
    let mut runs = runs.to_vec();
    runs.sort_unstable_by_key(|run| run.fingerprint);
    // The nonces within one run are distinct, so only a key with several runs needs its nonces expanded.
    for runs in runs.chunk_by(|left, right| left.fingerprint == right.fingerprint).filter(|runs| runs.len() > 1) {
        let mut nonces = FxHashSet::default();
        for nonce in runs.iter().flat_map(NonceRun::iterate_nonces).filter(|nonce| !nonces.insert(*nonce)) {
            outcomes.add_violation(Check::NonceReuse, || {
                format!("the key with fingerprint {:x?} was used again with nonce {nonce:016x}", runs[0].fingerprint)
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_equal_nonces_under_one_key_are_reuse() {
        let create_run = |key, salt: u64, first_counter, count| NonceRun {
            fingerprint: [key; 8],
            salt: salt.to_be_bytes(),
            first_counter,
            count,
        };
        let count_reuses = |runs: &[NonceRun]| {
            let mut outcomes = Outcomes::default();
            check_nonces(runs, &mut outcomes);
            outcomes.get(Check::NonceReuse).violation_count
        };
        assert_eq!(count_reuses(&[create_run(1, 0, 0, 10), create_run(1, 0, 10, 5), create_run(2, 0, 0, 10)]), 0);
        assert_eq!(count_reuses(&[create_run(1, 0, 0, 10), create_run(2, 0, 0, 10), create_run(1, 0, 7, 10)]), 3);
        assert_eq!(count_reuses(&[create_run(1, 0, 0, 4), create_run(1, 16, 16, 2)]), 2);
    }
}
