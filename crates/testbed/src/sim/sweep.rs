//! The verdict on one scenario over consecutive seeds.

use std::fmt::{self, Display, Formatter};
use std::panic::{AssertUnwindSafe, catch_unwind};

use rayon::prelude::*;
use serde::Serialize;

use super::{FaultConfig, simulate};
use crate::report::{ExpectationReport, Report, Status, escape_controls};
use crate::scenario::Scenario;

/// A bound must hold on this share of the seeds.
const MIN_PASS_PERCENT: usize = 90;

/// The result of one bound over all seeds.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct BoundSummary {
    /// The result that is furthest beyond the bound, or nearest to it.
    pub worst: ExpectationReport,
    /// The number of seeds that met the bound.
    pub pass_count: usize,
    /// The seeds that missed it.
    pub failed_seeds: Vec<u64>,
    /// Whether at least nine seeds of ten met it.
    pub is_met: bool,
}

/// The result of one scenario over consecutive seeds.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Sweep {
    /// The scenario's name.
    pub name: String,
    /// The first of the seeds.
    pub first_seed: u64,
    /// The number of seeds.
    pub seed_count: usize,
    /// Each violated promise and each error, with its seed.
    pub violations: Vec<(u64, String)>,
    /// The seeds on which P5 was not judged.
    pub unjudged_seeds: Vec<u64>,
    /// One entry for each of the report's `expectations`.
    pub bounds: Vec<BoundSummary>,
    /// Whether no seed violated a promise, and each bound held on at least nine of ten.
    pub is_passed: bool,
}

/// Simulates `scenario` on `seed_count` seeds from its own, on the current thread pool.
pub fn sweep_seeds(scenario: &Scenario, seed_count: usize) -> Sweep {
    Sweep::run(scenario, seed_count, |scenario| simulate(scenario, &FaultConfig::default()).report)
}

fn is_unjudged(report: &Report) -> bool {
    let availability = report.promises.iter().find(|promise| promise.name == "P5");
    availability.is_some_and(|promise| promise.status == Status::NotExamined)
}

/// Returns the distance of the value from its nearest bound. It is negative for a miss.
fn compute_margin(result: &ExpectationReport) -> f64 {
    let Some(value) = result.value else { return f64::NEG_INFINITY };
    let lower_margin = result.min.map_or(f64::INFINITY, |min| value - min);
    lower_margin.min(result.max.map_or(f64::INFINITY, |max| max - value))
}

impl Sweep {
    /// Like [`sweep_seeds`], with the reports of `create_report`, which may add its own `expectations` to them.
    pub fn run(scenario: &Scenario, seed_count: usize, create_report: impl Fn(&Scenario) -> Report + Sync) -> Self {
        let run_seed = |seed| {
            let scenario = Scenario { seed, ..scenario.clone() };
            match catch_unwind(AssertUnwindSafe(|| create_report(&scenario))) {
                Ok(report) => (seed, report.list_violations(), is_unjudged(&report), report.expectations),
                Err(_) => (seed, vec!["the simulation panicked".to_owned()], false, Vec::new()),
            }
        };
        let seeds = scenario.seed..scenario.seed + seed_count as u64;
        let (mut violations, mut unjudged_seeds) = (Vec::new(), Vec::new());
        let mut bounds = Vec::<BoundSummary>::new();
        for (seed, seed_violations, is_unjudged, results) in seeds.into_par_iter().map(run_seed).collect::<Vec<_>>() {
            violations.extend(seed_violations.into_iter().map(|violation| (seed, violation)));
            unjudged_seeds.extend(is_unjudged.then_some(seed));
            for (index, result) in results.into_iter().enumerate() {
                if index == bounds.len() {
                    let worst = result.clone();
                    bounds.push(BoundSummary { worst, pass_count: 0, failed_seeds: Vec::new(), is_met: false });
                }
                let bound = &mut bounds[index];
                if result.is_met {
                    bound.pass_count += 1;
                } else {
                    bound.failed_seeds.push(seed);
                }
                bound.is_met = 100 * bound.pass_count >= MIN_PASS_PERCENT * seed_count;
                if compute_margin(&result) < compute_margin(&bound.worst) {
                    bound.worst = result;
                }
            }
        }
        let is_passed = violations.is_empty() && bounds.iter().all(|bound| bound.is_met);
        Self {
            name: scenario.name.clone(),
            first_seed: scenario.seed,
            seed_count,
            violations,
            unjudged_seeds,
            bounds,
            is_passed,
        }
    }
}

impl Display for Sweep {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let seed_count = self.seed_count;
        for (seed, violation) in &self.violations {
            writeln!(formatter, "FAILED seed {seed}: {violation}")?;
        }
        if self.violations.is_empty() {
            writeln!(formatter, "ok     {seed_count}/{seed_count} no promise violated")?;
        }
        if let count @ 1.. = self.unjudged_seeds.len() {
            writeln!(formatter, "note   {count}/{seed_count} P5 not judged, seeds {:?}", self.unjudged_seeds)?;
        }
        for bound in &self.bounds {
            let verdict = if bound.is_met { "ok" } else { "FAILED" };
            write!(formatter, "{verdict:<7}{}/{seed_count} worst {}", bound.pass_count, bound.worst)?;
            if !bound.failed_seeds.is_empty() {
                write!(formatter, ", failed seeds {:?}", bound.failed_seeds)?;
            }
            writeln!(formatter)?;
        }
        let verdict = if self.is_passed { "PASSED" } else { "FAILED" };
        writeln!(
            formatter,
            "{verdict}: {} with {seed_count} seeds from {}",
            escape_controls(&self.name),
            self.first_seed
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Record;
    use crate::scenario::Bound;

    /// Sweeps seeds 0 to 19 with a figure that equals the seed, and an error on `error_seed`.
    fn sweep_figure(max: f64, error_seed: Option<u64>) -> Sweep {
        let text = "name = 'sweep'\nduration_s = 1\ncluster = { relay_count = 1, roster_count = 1 }";
        let mut scenario = Scenario::parse(text).unwrap();
        scenario.expect.insert("seed".to_owned(), Bound { min: None, max: Some(max) });
        Sweep::run(&scenario, 20, |scenario| {
            let errors = Vec::from_iter((error_seed == Some(scenario.seed)).then(|| "a crash".to_owned()));
            Report::new(scenario, &Record { errors, ..Record::default() })
        })
    }

    #[test]
    fn a_bound_may_fail_on_two_of_twenty_seeds_and_an_error_on_none() {
        let sweep = sweep_figure(17.0, None);
        assert!(sweep.is_passed, "{sweep}");
        assert_eq!(sweep.bounds[0].failed_seeds, [18, 19]);
        assert_eq!(sweep.bounds[0].worst.value, Some(19.0));
        assert!(!sweep_figure(16.0, None).is_passed);
        assert!(!sweep_figure(19.0, Some(7)).is_passed);
    }
}
