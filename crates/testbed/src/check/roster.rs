//! P3, durability: compares confirmed removals with later roster reads and admissions.

use rustc_hash::FxHashMap;

use super::attacker::MAX_LOCKOUT;
use crate::record::{Check, Outcomes, Record};

pub(super) fn check_removals_persist(record: &Record, outcomes: &mut Outcomes) {
    let confirmed: FxHashMap<_, _> = record
        .removals
        .iter()
        .filter_map(|removal| Some(((removal.stream, removal.subscriber), (removal.confirm_time?, removal.serial))))
        .collect();
    for read in &record.roster_reads {
        let removal = confirmed.get(&(read.stream, read.subscriber));
        let Some(&(_, serial)) = removal.filter(|(confirm_time, _)| read.start_time >= *confirm_time) else { continue };
        outcomes.add_cases(Check::LostRemoval, 1);
        if read.revoked_serial < serial {
            outcomes
                .add_violation(Check::LostRemoval, || format!("{read:?} misses the confirmed removal of {serial:?}"));
        }
    }
    for rejoin in &record.rejoins {
        let removal = confirmed.get(&(rejoin.stream, rejoin.subscriber));
        if removal.is_some_and(|(confirm_time, _)| rejoin.start_time > *confirm_time + MAX_LOCKOUT) {
            outcomes.add_cases(Check::LostRemoval, 1);
            if rejoin.is_admitted {
                outcomes.add_violation(Check::LostRemoval, || format!("a removed ticket was admitted: {rejoin:?}"));
            }
        }
    }
}
