//! The `blindrelay` command.

use std::process::ExitCode;

use blindrelay_testbed::{bench, demo, sim};
use clap::{CommandFactory, Parser, Subcommand};

/// End-to-end encrypted calls and broadcasts over blind relays.
#[derive(Parser)]
#[command(name = "blindrelay", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a small broadcast and calls with faults, and check every promise
    Demo(demo::DemoArgs),
    /// Run a scenario on real processes and sockets, and check every promise
    Bench(Box<bench::BenchArgs>),
    /// Run a scenario, or random fault schedules, in the deterministic simulator.
    Sim(sim::SimArgs),
    #[command(name = bench::WORKER_COMMAND, hide = true)]
    BenchWorker(bench::WorkerArgs),
    /// Print a completion script for a shell.
    Completions { shell: clap_complete::Shell },
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Demo(arguments) => Ok(demo::run(&arguments)),
        Command::Bench(arguments) => Ok(bench::run(&arguments)),
        Command::Sim(arguments) => Ok(sim::run(&arguments)),
        Command::BenchWorker(arguments) => Ok(bench::run_worker(&arguments)),
        Command::Completions { shell } => {
            clap_complete::generate(shell, &mut Arguments::command(), "blindrelay", &mut std::io::stdout());
            Ok(ExitCode::SUCCESS)
        }
    }
}

fn main() -> ExitCode {
    run_command(Arguments::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
