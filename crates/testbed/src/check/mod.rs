//! The checks that span processes. They judge what clients sent and got, never the product's counters.
//!
//! P4 and P5 concern one receiver at a time, and are decided in [`record`](crate::record).

mod attacker;
pub mod keyring;
pub mod leak;
mod nonce;
mod roster;

use crate::record::{Histogram, Outcomes, Record};

/// What the checks found in a record.
#[derive(Debug, Default)]
pub struct Findings {
    /// The outcome of every check, including those that the record already held.
    pub outcomes: Outcomes,
    /// For each confirmed removal, from T to the send time of the last frame that the attacker could decrypt.
    pub lockout_ms: Histogram,
    /// Why a check could not do its job.
    pub errors: Vec<String>,
}

/// Checks P2, P3, and P1 for key distributors, on the merged `record` of a whole run.
pub fn check_record(record: &Record) -> Findings {
    let mut findings = Findings { outcomes: record.outcomes.clone(), ..Findings::default() };
    leak::check_distributor_secrets(&record.keys, &mut findings.outcomes);
    nonce::check_nonces(&record.keys.nonce_runs, &mut findings.outcomes);
    attacker::check_lockouts(record, &mut findings);
    roster::check_removals_persist(record, &mut findings.outcomes);
    findings
}
