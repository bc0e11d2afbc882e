//! Counts of the cases that each check examined and of those that broke a promise.

use serde::{Deserialize, Serialize};
use strum::{EnumCount, EnumIter, IntoStaticStr};

/// A record keeps this many descriptions of violations of each check.
const MAX_EXAMPLE_COUNT: usize = 3;

/// A field of the report's `violations` and `checks`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Check {
    /// P2: a key and nonce pair sealed two frames.
    NonceReuse,
    /// P3: a removed viewer can decrypt a frame that was sent more than 3 s after its removal.
    RemovedDecrypt,
    /// P4: a receiver accepted a frame that its sender did not make.
    ForgedAccepted,
    /// P4: a receiver accepted a frame twice.
    DuplicateAccepted,
    /// P4: a receiver accepted a frame after a later one.
    OutOfOrder,
    /// P4: a receiver accepted a frame that was older than the freshness window.
    StaleAccepted,
    /// P4: a receiver accepted a frame of its sender with different bytes or labels.
    WrongPayload,
    /// P1: a relay held plaintext or a key.
    RelayLeak,
    /// P3: the roster or a publisher forgot a confirmed removal.
    LostRemoval,
}

/// The result of one check.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// The cases that were examined.
    pub case_count: u64,
    /// The cases that broke the promise.
    pub violation_count: u64,
    /// Descriptions of the first violations.
    pub examples: Vec<String>,
}

/// The outcome of every check.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcomes([Outcome; Check::COUNT]);

impl Outcomes {
    /// Returns the outcome of `check`.
    pub fn get(&self, check: Check) -> &Outcome {
        &self.0[check as usize]
    }

    /// Counts `count` examined cases.
    pub fn add_cases(&mut self, check: Check, count: u64) {
        self.0[check as usize].case_count += count;
    }

    /// Counts one violation, and calls `describe` if its description is kept.
    #[cold]
    pub fn add_violation(&mut self, check: Check, describe: impl FnOnce() -> String) {
        let outcome = &mut self.0[check as usize];
        outcome.violation_count += 1;
        if outcome.examples.len() < MAX_EXAMPLE_COUNT {
            outcome.examples.push(describe());
        }
    }

    /// Adds the outcomes of `other`.
    pub fn merge(&mut self, other: Self) {
        for (outcome, other) in self.0.iter_mut().zip(other.0) {
            outcome.case_count += other.case_count;
            outcome.violation_count += other.violation_count;
            outcome.examples.extend(other.examples);
            outcome.examples.truncate(MAX_EXAMPLE_COUNT);
        }
    }
}
