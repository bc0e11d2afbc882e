//! `blindrelay sim`: the scenarios, actors and state machines of `bench`, on virtual time.
//!
//! One seed gives one history, down to the bytes of every datagram outside QUIC. Nodes compute in no time, so the
//! simulator measures protocols and not CPU cost. Only `relay_slowdown` and `publisher_handshakes_per_s` model that cost.

mod bottleneck;
mod clocks;
mod cpu;
mod network;
mod process;
mod random;
mod stalls;
mod sweep;
mod tunnels;
mod world;

use std::io::{self, Write};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context as _;
use indicatif::ProgressBar;
use rayon::prelude::*;

pub(crate) use self::bottleneck::find_zone;
pub use self::bottleneck::{Bottleneck, BottleneckScope, OfferedLoad};
pub use self::random::generate_schedule;
pub use self::sweep::{BoundSummary, Sweep, sweep_seeds};
use crate::bench::convert_result;
use crate::record::RunTime;
use crate::report::{OutputArgs, Report};
use crate::scenario::Scenario;

const EXAMPLES: &str = "\
Examples:
  blindrelay sim scenarios/key-faults.toml --report report.json --html report.html
  blindrelay sim scenarios/far-links.toml --seeds 20    # promises on every seed, bounds on nine of ten
  blindrelay sim --random 2000             # seeds 0 to 1999, on all cores
  blindrelay sim --random 1 --seed 1234    # one schedule again, with its scenario and report
  blindrelay sim --random 500 --seed 1000000000000      # seeds from 10^12 on have key distributors

Exit codes: 0 if every promise and [expect] line holds, 1 if not, 2 for bad input.";

/// The arguments of `sim`.
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct SimArgs {
    /// The scenario file
    #[arg(value_name = "SCENARIO.toml", required_unless_present = "random", conflicts_with = "random")]
    scenario: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArgs,
    /// Use this seed instead of the scenario's. With --seeds or --random, the first of consecutive seeds
    #[arg(long, value_parser = clap::value_parser!(u64).range(..1 << 53))]
    seed: Option<u64>,
    /// Run this many consecutive seeds. Every promise must hold on all of them, and each expected bound on nine of ten
    #[arg(long, value_name = "COUNT", conflicts_with_all = ["random", "html"], value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    seeds: Option<u32>,
    /// Run this many simulations at a time [default: one for each core]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1024))]
    jobs: Option<u16>,
    /// Scale the initial audience to this many viewers
    #[arg(long, value_name = "COUNT", conflicts_with = "random")]
    viewers: Option<u32>,
    /// Run this many small random fault schedules instead of a scenario file
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    random: Option<u32>,
    /// With --random, write each failing schedule to this directory as the scenario file random-SEED.toml
    #[arg(long, value_name = "DIRECTORY", requires = "random")]
    save_failures: Option<PathBuf>,
}

/// Faults that tests can inject and that a scenario file cannot express. The default has none.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct FaultConfig {
    /// When a second copy of the first stream's publisher starts while the first copy still runs.
    pub second_publisher_start: Option<Duration>,
    /// A queue that many links share.
    pub bottleneck: Option<Bottleneck>,
}

/// The result of one simulation.
#[derive(Clone, Debug, PartialEq)]
pub struct Simulation {
    /// As `bench` would write it, without CPU and memory.
    pub report: Report,
    /// A hash of the time, addresses and bytes of every datagram.
    pub history_digest: u64,
    /// The load on [`FaultConfig::bottleneck`] in each second.
    pub offered_loads: Vec<OfferedLoad>,
    /// For each call party, the time and the bits per second of its `Bitrate` events.
    pub call_bitrates: Vec<Vec<(RunTime, u64)>>,
}

/// Runs the validated `scenario` with `fault_config`.
pub fn simulate(scenario: &Scenario, fault_config: &FaultConfig) -> Simulation {
    let wire = world::World::new(scenario, fault_config).run();
    let mut report = Report::new(scenario, &wire.record);
    if scenario.simulator.requires_recovery {
        report.errors.extend(random::list_stalls(&report));
        report.is_passed &= report.errors.is_empty();
    }
    Simulation {
        report,
        history_digest: wire.get_digest(),
        offered_loads: wire.shared_queue.map(|queue| queue.offered_loads).unwrap_or_default(),
        call_bitrates: wire.record.call_bitrates.into_values().collect(),
    }
}

/// Runs the random schedule of `seed`. It fails on a violation, or if a client has not recovered by its end.
pub fn simulate_random(seed: u64) -> Simulation {
    let scenario = Scenario::parse(&generate_schedule(seed)).expect("a random scenario is valid");
    simulate(&scenario, &FaultConfig::default())
}

/// A random schedule that failed.
struct FailedSchedule {
    seed: u64,
    description: String,
    /// Whether its only failures are periods without a picture behind a rate limit.
    is_rate_limited: bool,
}

/// Runs the random schedules of `seeds` on the current thread pool.
fn run_random_batch(seeds: std::ops::Range<u64>, progress: &ProgressBar) -> Vec<FailedSchedule> {
    let describe_failure = |seed| {
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            let mut report = simulate_random(seed).report;
            (report.list_failures(), report.take_rate_limited_miss().is_some() && report.list_failures().is_empty())
        }));
        let (failures, is_rate_limited) = outcome.unwrap_or_else(|_| (vec!["a node panicked".to_owned()], false));
        progress.inc(1);
        (!failures.is_empty()).then(|| FailedSchedule { seed, description: failures.join(" | "), is_rate_limited })
    };
    seeds.into_par_iter().filter_map(describe_failure).collect()
}

fn save_schedule(seed: u64, directory: Option<&Path>) -> anyhow::Result<()> {
    let Some(directory) = directory else { return Ok(()) };
    let path = directory.join(format!("random-{seed}.toml"));
    std::fs::write(&path, generate_schedule(seed)).with_context(|| format!("cannot write {path:?}"))
}

fn run_batch(first_seed: u64, count: u64, failure_directory: Option<&Path>) -> anyhow::Result<ExitCode> {
    let progress = ProgressBar::new(count);
    let failures = run_random_batch(first_seed..first_seed + count, &progress);
    progress.finish_and_clear();
    let mut output = io::stdout().lock();
    for FailedSchedule { seed, description, is_rate_limited } in &failures {
        let note = if *is_rate_limited { " (only pictures behind a rate limit)" } else { "" };
        writeln!(output, "seed {seed}{note}: {description}")?;
        save_schedule(*seed, failure_directory)?;
    }
    if failures.is_empty() {
        writeln!(output, "PASSED: {count} random schedules from seed {first_seed}")?;
        return Ok(ExitCode::SUCCESS);
    }
    writeln!(
        output,
        "FAILED: {} of {count} random schedules, {} of them only by pictures behind a rate limit; \
         repeat one with `sim --random 1 --seed SEED`",
        failures.len(),
        failures.iter().filter(|failure| failure.is_rate_limited).count()
    )?;
    Ok(ExitCode::FAILURE)
}

fn run_command(arguments: &SimArgs) -> anyhow::Result<ExitCode> {
    let (output, first_seed) = (&arguments.output, arguments.seed.unwrap_or(0));
    output.check_paths()?;
    let failure_directory = arguments.save_failures.as_deref();
    if let Some(directory) = failure_directory {
        std::fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
    }
    let pool = rayon::ThreadPoolBuilder::new().num_threads(arguments.jobs.map_or(0, usize::from)).build()?;
    let mut details: Box<dyn Write> = if output.json { Box::new(io::stderr()) } else { Box::new(io::stdout()) };
    let simulation = match (&arguments.scenario, arguments.random) {
        (Some(path), _) => {
            let mut scenario = Scenario::load(path)?;
            scenario.seed = arguments.seed.unwrap_or(scenario.seed);
            arguments.viewers.map(|count| scenario.set_viewer_count(count)).transpose()?;
            if let Some(seed_count) = arguments.seeds {
                let sweep = pool.install(|| sweep_seeds(&scenario, seed_count as usize));
                return Ok(output.write_verdict(&sweep, sweep.is_passed)?);
            }
            simulate(&scenario, &FaultConfig::default())
        }
        (None, Some(count @ 2..)) => {
            anyhow::ensure!(
                output.report.is_none() && output.html.is_none() && !output.json,
                "--report, --html and --json need --random 1"
            );
            return pool.install(|| run_batch(first_seed, count.into(), failure_directory));
        }
        (None, _) => {
            writeln!(details, "{}", generate_schedule(first_seed))?;
            let simulation = simulate_random(first_seed);
            save_schedule(first_seed, failure_directory.filter(|_| !simulation.report.is_passed))?;
            simulation
        }
    };
    writeln!(details, "{:<22}{:016x}", "history digest", simulation.history_digest)?;
    Ok(output.write(&simulation.report)?)
}

/// Runs `sim` and returns its exit code.
pub fn run(arguments: &SimArgs) -> ExitCode {
    convert_result(run_command(arguments).map(Ok))
}
