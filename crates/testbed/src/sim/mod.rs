//! `blindrelay sim`: the scenarios, actors and state machines of `bench`, on virtual time.
//!
//! One seed gives one history, down to the bytes of every datagram. Nodes compute in no time, so the simulator
//! measures protocols and not CPU cost.

mod bottleneck;
mod fault_config;
mod network;
mod process;
mod random;
mod sweep;
mod world;

use std::io::{self, Write};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::process::ExitCode;

use indicatif::ProgressBar;
use rayon::prelude::*;

pub use self::bottleneck::{Bottleneck, BottleneckScope, OfferedLoad};
pub use self::fault_config::{ControlFaultPeriod, FaultConfig};
pub use self::random::RandomSchedule;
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
    Simulation {
        report: Report::new(scenario, &wire.record),
        history_digest: wire.get_digest(),
        offered_loads: wire.shared_queue.map(|queue| queue.offered_loads).unwrap_or_default(),
        call_bitrates: wire.record.call_bitrates.into_values().collect(),
    }
}

/// Runs the random schedule of `seed`. It fails on a violation, or if a client has not recovered by its end.
pub fn simulate_random(seed: u64) -> Simulation {
    let schedule = RandomSchedule::generate(seed);
    let scenario = Scenario::parse(&schedule.scenario_text).expect("a random scenario is valid");
    let mut simulation = simulate(&scenario, &schedule.fault_config);
    let report = &mut simulation.report;
    report.errors.extend(random::list_stalls(report));
    report.is_passed &= report.errors.is_empty();
    simulation
}

/// Runs the random schedules of `seeds` on all cores. Returns one line for each failure, which starts with its seed.
pub fn run_random_batch(seeds: std::ops::Range<u64>, progress: &ProgressBar) -> Vec<String> {
    let describe_failure = |seed| {
        let failures = catch_unwind(AssertUnwindSafe(|| simulate_random(seed).report.list_failures()));
        let failures = failures.unwrap_or_else(|_| vec!["a node panicked".to_owned()]);
        progress.inc(1);
        (!failures.is_empty()).then(|| format!("seed {seed}: {}", failures.join(" | ")))
    };
    seeds.into_par_iter().filter_map(describe_failure).collect()
}

fn run_batch(first_seed: u64, count: u64) -> io::Result<ExitCode> {
    let progress = ProgressBar::new(count);
    let failures = run_random_batch(first_seed..first_seed + count, &progress);
    progress.finish_and_clear();
    let mut output = io::stdout().lock();
    failures.iter().try_for_each(|failure| writeln!(output, "{failure}"))?;
    if failures.is_empty() {
        writeln!(output, "PASSED: {count} random schedules from seed {first_seed}")?;
        return Ok(ExitCode::SUCCESS);
    }
    writeln!(
        output,
        "FAILED: {} of {count} random schedules; repeat one with `sim --random 1 --seed SEED`",
        failures.len()
    )?;
    Ok(ExitCode::FAILURE)
}

fn run_command(arguments: &SimArgs) -> anyhow::Result<ExitCode> {
    let (output, first_seed) = (&arguments.output, arguments.seed.unwrap_or(0));
    output.check_paths()?;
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
            return Ok(pool.install(|| run_batch(first_seed, count.into()))?);
        }
        (None, _) => {
            let schedule = RandomSchedule::generate(first_seed);
            writeln!(details, "{}\n# {:?}\n", schedule.scenario_text, schedule.fault_config)?;
            simulate_random(first_seed)
        }
    };
    writeln!(details, "{:<22}{:016x}", "history digest", simulation.history_digest)?;
    Ok(output.write(&simulation.report)?)
}

/// Runs `sim` and returns its exit code.
pub fn run(arguments: &SimArgs) -> ExitCode {
    convert_result(run_command(arguments).map(Ok))
}
