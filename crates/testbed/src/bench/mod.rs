//! `blindrelay bench`: runs a scenario on real processes and sockets, on one machine or on several.
//!
//! A supervisor on each machine starts the workers, applies faults to them and collects their records. The machines
//! exchange nothing but the product's traffic and clock probes.

mod clock;
mod evidence;
mod generator_loop;
mod machine;
mod merge;
mod pipe;
mod placement;
mod process;
mod progress;
mod settings;
mod supervisor;
mod trace;
mod worker;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use blindrelay_proto::Instant;
pub use merge::MergeArgs;
use merge::{RunId, ShardRecord};
use settings::{Layout, Workload};
pub use worker::{WorkerArgs, run_worker};

use crate::report::{OutputArgs, Report};
use crate::scenario::Scenario;

/// The name of the hidden subcommand under which the binary must mount [`run_worker`].
pub const WORKER_COMMAND: &str = "bench-worker";
const BAD_INPUT_EXIT_CODE: u8 = 2;
/// From this lag on, a run measures the load generator and not the product.
const MAX_VALID_LAG_MS: u64 = 50;

const EXAMPLES: &str = "\
Examples:
  blindrelay bench scenarios/smoke.toml --report report.json --html report.html
  blindrelay bench scenarios/capacity.toml --viewers 3000 --relay-cpus 0
  blindrelay bench night.toml --shard 0/2 --hosts a,b --start-at 1800000000 --record 0.record
  blindrelay bench merge 0.record 1.record --report report.json

Exit codes: 0 if every promise and [expect] line holds, 1 if not, 2 for bad input.";

/// The arguments of `bench`.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true, after_help = EXAMPLES)]
pub struct BenchArgs {
    #[command(subcommand)]
    command: Option<BenchCommand>,
    /// The scenario file
    #[arg(value_name = "SCENARIO.toml", required = true)]
    scenario: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArgs,
    /// Use this seed instead of the scenario's
    #[arg(long)]
    seed: Option<u64>,
    /// Scale the initial audience to this many viewers
    #[arg(long, value_name = "COUNT")]
    viewers: Option<u32>,
    /// Hold this many calls at once instead of the scenario's count
    #[arg(long, value_name = "COUNT")]
    calls: Option<u32>,
    /// Ignore the link profiles of [network], for a network that has loss and delay of its own
    #[arg(long)]
    no_impairment: bool,
    /// Pin the relays' threads to these CPUs in turn, and keep all other processes off them
    #[arg(long, value_name = "CPU,...", value_delimiter = ',')]
    relay_cpus: Vec<usize>,
    /// The number of processes for this machine's viewers and calls [default: by load and CPU count]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=1000))]
    generators: Option<u32>,
    /// Pin each generator to one CPU, in turn over those that --relay-cpus leaves. For a machine that runs nothing else
    #[arg(long)]
    pin_generators: bool,
    /// Keep the nodes' disks and logs in a new directory below this one [default: a temporary one, removed]
    #[arg(long, value_name = "DIRECTORY")]
    keep_files: Option<PathBuf>,
    /// Run only share I of N, counted from 0
    #[arg(long, value_name = "I/N", value_parser = parse_shard, help_heading = "Several machines")]
    #[arg(requires_all = ["hosts", "start_at", "record"], conflicts_with_all = ["report", "html"])]
    shard: Option<(u32, u32)>,
    /// The name or address of each shard's machine, in order
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', requires = "shard", help_heading = "Several machines")]
    hosts: Vec<String>,
    /// When the run starts on shard 0's clock. Start all shards at least 10 s earlier
    #[arg(long, value_name = "UNIX_TIME", requires = "shard", help_heading = "Several machines")]
    start_at: Option<f64>,
    /// Write this machine's record, for `bench merge`
    #[arg(long, value_name = "FILE", help_heading = "Several machines")]
    record: Option<PathBuf>,
    /// Run servers and publishers on the first COUNT hosts and clients on the others [default: both on all, in zones]
    #[arg(long, value_name = "COUNT", requires = "shard", help_heading = "Several machines")]
    server_hosts: Option<u32>,
    /// Run the publishers on the last host, and nothing else there
    #[arg(long, requires = "shard", help_heading = "Several machines")]
    publisher_host: bool,
    /// Run roster nodes and key distributors on the last COUNT hosts before the publishers', and nothing else there
    #[arg(long, value_name = "COUNT", default_value_t = 0, requires = "shard", help_heading = "Several machines")]
    control_hosts: u32,
    /// The UDP port of clock probes. Relays and roster nodes use the following ports
    #[arg(long, value_name = "PORT", default_value_t = 7400, requires = "shard", help_heading = "Several machines")]
    base_port: u16,
}

#[derive(Clone, Debug, clap::Subcommand)]
enum BenchCommand {
    /// Combine the records of a run on several machines into one report and verdict
    Merge(MergeArgs),
}

fn parse_shard(text: &str) -> Result<(u32, u32), &'static str> {
    let shard = text.split_once('/').and_then(|(index, count)| Some((index.parse().ok()?, count.parse().ok()?)));
    shard.filter(|(index, count)| index < count).ok_or("expected I/N with 0 <= I < N")
}

/// The checked settings of one shard.
struct Options {
    workload: Workload,
    scenario: Scenario,
    layout: Layout,
    /// Run time 0 according to the local wall clock. Without it, the run starts when all processes are ready.
    wall_origin: Option<Instant>,
    relay_cpus: Vec<usize>,
    generator_count: Option<u32>,
    pins_generators: bool,
    parent_directory: Option<PathBuf>,
    /// Whether the supervisor samples the machine's counters, which only a saved record has a use for.
    samples_machine: bool,
    /// Keeps concurrent local runs off this run's address.
    _reservation: Option<std::net::UdpSocket>,
}

impl BenchArgs {
    /// Returns the arguments of a local run with default settings.
    pub(crate) fn with_output(output: OutputArgs) -> Self {
        Self { output, ..Self::default() }
    }

    fn create_options(&self, scenario_text: String) -> anyhow::Result<Options> {
        let workload = Workload {
            scenario_text,
            seed: self.seed,
            viewer_count: self.viewers,
            call_count: self.calls,
            is_impaired: !self.no_impairment,
        };
        let mut scenario = workload.parse_scenario()?;
        self.output.check_paths()?;
        OutputArgs { report: self.record.clone(), html: None, json: false }.check_paths()?;
        placement::list_other_cpus(&self.relay_cpus)?;
        if let Some(directory) = &self.keep_files {
            ensure!(directory.is_dir(), "--keep-files {directory:?} is not a directory");
        }
        let (layout, reservation) = match self.shard {
            None => Layout::reserve_loopback(&scenario).map(|(layout, socket)| (layout, Some(socket)))?,
            Some((shard_index, shard_count)) => {
                let host_count = self.hosts.len();
                ensure!(
                    host_count == shard_count as usize,
                    "--hosts lists {host_count} hosts for {shard_count} shards"
                );
                let hosts = self.hosts.iter().map(|host| settings::resolve_host(host)).collect::<Result<_, _>>()?;
                (
                    Layout {
                        hosts,
                        shard_index,
                        server_host_count: self.server_hosts,
                        has_publisher_host: self.publisher_host,
                        control_host_count: self.control_hosts,
                        base_port: self.base_port,
                    },
                    None,
                )
            }
        };
        layout.validate(&scenario)?;
        // The target `relay:zone` needs the zones that the layout implies.
        scenario.cluster.zone_count = layout.create_topology(&scenario).zone_count;
        Ok(Options {
            workload,
            scenario,
            layout,
            wall_origin: self.start_at.map(clock::convert_start_time).transpose()?,
            relay_cpus: self.relay_cpus.clone(),
            generator_count: self.generators,
            pins_generators: self.pin_generators,
            parent_directory: self.keep_files.clone(),
            samples_machine: self.record.is_some(),
            _reservation: reservation,
        })
    }

    /// Runs the scenario `text`. The outer error is bad input, and the inner one a failure of the run.
    pub(crate) fn run_scenario(&self, text: String) -> anyhow::Result<anyhow::Result<ExitCode>> {
        let options = self.create_options(text)?;
        Ok(supervisor::run_shard(&options).and_then(|record| {
            let (layout, workload) = (&options.layout, options.workload.clone());
            let (shard_count, server_host_count) = (layout.get_shard_count(), layout.server_host_count);
            let control_host_count = layout.control_host_count;
            let run = RunId { workload, shard_count, server_host_count, control_host_count, start_at_s: self.start_at };
            let shard =
                ShardRecord { version: merge::SHARD_RECORD_VERSION, run, shard_index: layout.shard_index, record };
            self.record.iter().try_for_each(|path| shard.save(path))?;
            if let Some(lag_ms @ MAX_VALID_LAG_MS..) = shard.record.generator_lag_ms.get_quantile(0.99) {
                eprintln!(
                    "warning: the load generator lagged by {lag_ms} ms at p99, so this machine limits the timings"
                );
            }
            if self.shard.is_none() {
                return Ok(self.output.write(&Report::new(&options.scenario, &shard.record))?);
            }
            ensure!(shard.record.errors.is_empty(), "{}", shard.record.errors.join("; "));
            Ok(ExitCode::SUCCESS)
        }))
    }

    fn run_command(&self) -> anyhow::Result<anyhow::Result<ExitCode>> {
        if let Some(BenchCommand::Merge(arguments)) = &self.command {
            arguments.output.check_paths()?;
            return Ok(arguments.output.write(&merge::merge_records(arguments)?).map_err(Into::into));
        }
        let path = self.scenario.as_ref().context("no scenario was given")?;
        let text = Scenario::read_text(path).and_then(|text| Scenario::parse(&text).map(|_| text));
        self.run_scenario(text.with_context(|| format!("{path:?}"))?)
    }
}

/// Prints the error of [`BenchArgs::run_scenario`], if any, and returns the exit code.
pub(crate) fn convert_result(result: anyhow::Result<anyhow::Result<ExitCode>>) -> ExitCode {
    let (error, exit_code) = match result {
        Ok(Ok(exit_code)) => return exit_code,
        Ok(Err(error)) => (error, ExitCode::FAILURE),
        Err(error) => (error, BAD_INPUT_EXIT_CODE.into()),
    };
    eprintln!("error: {error:#}");
    exit_code
}

/// Runs `bench` or `bench merge`. Call it on the main thread of a binary that also mounts [`run_worker`].
pub fn run(arguments: &BenchArgs) -> ExitCode {
    convert_result(arguments.run_command())
}

#[test]
fn fault_targets_know_that_each_host_is_a_zone() {
    let hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3"].map(String::from).into();
    let args = BenchArgs { shard: Some((0, 3)), hosts, publisher_host: true, base_port: 7400, ..BenchArgs::default() };
    let text = "name = 'zones'\nseed = 1\nduration_s = 5\ncluster = { relay_count = 6, roster_count = 1 }";
    assert_eq!(args.create_options(text.into()).unwrap().scenario.cluster.zone_count, 2);
}

#[test]
fn pinned_generators_take_the_cpus_in_turn() {
    let cpus = placement::list_other_cpus(&[]).unwrap();
    let generator_count = cpus.len() + 1;
    let args = BenchArgs { generators: Some(generator_count as u32), pin_generators: true, ..BenchArgs::default() };
    let options = args.create_options(include_str!("../../../../scenarios/smoke.toml").into()).unwrap();
    let plan = crate::plan::Plan::new(options.scenario.clone());
    let processes = placement::create_processes(&options, &plan, "unused".as_ref()).unwrap();
    let generators = processes.iter().filter(|process| process.role == crate::record::ProcessRole::Generator);
    let expected = Vec::from_iter(cpus.iter().cycle().take(generator_count).map(|cpu| vec![*cpu]));
    assert_eq!(Vec::from_iter(generators.map(|process| process.config.cpus.clone())), expected);
}

#[test]
fn calls_option_replaces_the_count_and_needs_calls() {
    let args = BenchArgs { calls: Some(7), ..BenchArgs::default() };
    let scenario =
        args.create_options(include_str!("../../../../scenarios/capacity-calls.toml").into()).unwrap().scenario;
    assert_eq!(scenario.calls.unwrap().count, 7);
    let error = args.create_options(include_str!("../../../../scenarios/capacity.toml").into()).err().unwrap();
    assert!(error.to_string().contains("[calls]"), "{error}");
}
