//! The `blindrelay` command.

use std::process::ExitCode;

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
    /// Print a completion script for a shell.
    Completions { shell: clap_complete::Shell },
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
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
