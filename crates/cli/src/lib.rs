//! The implementation of the `blindrelay` command. It is a library only so that fuzz targets can reach its parsers.

mod address_family;
mod commands;
mod context;
mod daemon;
#[doc(hidden)]
pub mod expiry;
mod failure;
#[doc(hidden)]
pub mod input;
mod logger;
#[doc(hidden)]
pub mod media;
mod output;
mod receipt;
mod standard_error;

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use blindrelay_net::Blocking;
#[cfg(feature = "testbed")]
use blindrelay_testbed::{bench, demo, sim};
use clap::error::ErrorKind;
use clap::{CommandFactory, Parser, Subcommand};
use serde_json::json;
use tracing::level_filters::LevelFilter;

use crate::context::{Context, block_on};
use crate::failure::{EXIT_CODE_HELP, classify_error, describe_usage_error, failure};
use crate::media::MEDIA_HELP;
use crate::output::Output;

const DEMO_EXAMPLE: &str = if cfg!(feature = "testbed") {
    "  blindrelay demo    # a self-checking broadcast and calls, with faults\n"
} else {
    ""
};

/// End-to-end encrypted calls and broadcasts over blind relays
#[derive(Parser)]
#[command(name = "blindrelay", version, max_term_width = 120, after_help = format!("\
Examples:
{DEMO_EXAMPLE}  blindrelay dev     # a local cluster, with commands to paste

{EXIT_CODE_HELP}"))]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Run in DIRECTORY; all relative paths start there
    #[arg(short = 'C', long, global = true, help_heading = "Global options")]
    directory: Option<PathBuf>,
    /// Print results, events, logs and errors as lines of JSON
    #[arg(long, global = true, help_heading = "Global options")]
    json: bool,
    /// Read the passphrase of an encrypted key from the first line of FILE (- for standard input)
    #[arg(long, value_name = "FILE", global = true, help_heading = "Global options")]
    passphrase_file: Option<PathBuf>,
}

#[derive(Subcommand)]
enum Command {
    /// Run a small broadcast and calls with faults, and check every promise
    #[command(after_help = "Examples:
  blindrelay demo
  blindrelay demo --html demo.html")]
    #[cfg(feature = "testbed")]
    Demo(demo::DemoArgs),
    /// Run a local cluster and print commands for publishing, watching and calling
    #[command(after_help = "Examples:
  blindrelay dev
  blindrelay dev --relays 8")]
    Dev(commands::dev::DevOptions),
    /// Broadcast on a channel
    #[command(after_help = format!("{MEDIA_HELP}

Examples:
  blindrelay publish
  blindrelay publish --input udp://127.0.0.1:5000
  encoder | blindrelay publish --input - --input-mode live"))]
    Publish(media::publish::PublishOptions),
    /// Watch a channel with a ticket
    #[command(after_help = format!("{MEDIA_HELP}

Examples:
  blindrelay watch ada.ticket
  blindrelay watch ada.ticket --output udp://127.0.0.1:5002"))]
    Watch(media::watch::WatchOptions),
    /// Answer or make a one-to-one call
    #[command(subcommand)]
    Call(media::call::CallCommand),
    /// Create, list and revoke a reporter's invites
    #[command(subcommand)]
    Invite(commands::invite::InviteCommand),
    /// Import, add, list, remove and readmit a channel's subscribers
    #[command(subcommand)]
    Subscriber(commands::subscriber::SubscriberCommand),
    /// Let a members' site admit and remove a channel's subscribers
    #[command(subcommand)]
    Membership(daemon::membership::MembershipCommand),
    /// Create and list channels
    #[command(subcommand)]
    Channel(commands::channel::ChannelCommand),
    /// Create an organization
    #[command(subcommand)]
    Organization(commands::organization::OrganizationCommand),
    /// Create and show the key of a node or a subscriber
    #[command(subcommand)]
    Key(commands::key::KeyCommand),
    /// Sign, show and push the list of nodes
    #[command(subcommand)]
    Manifest(commands::manifest::ManifestCommand),
    /// Issue, list and revoke the credentials of administrators, publishers, reporters, monitors and distributors
    #[command(subcommand)]
    Credential(commands::credential::CredentialCommand),
    /// Run a relay; SIGTERM moves its viewers and calls to other relays, then exits
    #[command(after_help = "Examples:
  blindrelay relay
  blindrelay relay --threads 4 --listen 10.0.0.5:7400 --metrics 127.0.0.1:9400 --json
  blindrelay relay --enroll enrollment.key --advertise relay-7.example.net:7400 --acme relay-7.example.net")]
    Relay(daemon::relay::RelayOptions),
    /// Run a roster node, which stores removals
    #[command(after_help = "Examples:
  blindrelay roster
  blindrelay -C /var/lib/blindrelay-roster roster --json")]
    Roster(daemon::roster::RosterOptions),
    /// Run a key distributor, which admits viewers in place of the publishers; its host must be trusted like theirs
    #[command(after_help = "Examples:
  blindrelay distributor
  blindrelay distributor --credential keys-2.key --metrics 127.0.0.1:9402 --json")]
    Distributor(daemon::distributor::DistributorOptions),
    /// Run a gateway beside a relay or roster node, for browsers and for networks that block UDP
    #[command(after_help = "Examples:
  blindrelay gateway
  blindrelay gateway --node 127.0.0.1:7401 --certificate /etc/ssl/relay.pem --certificate-key /etc/ssl/relay.key")]
    Gateway(daemon::gateway::GatewayOptions),
    /// Show the health of the relays, the roster, the key distributors and a channel
    #[command(after_help = "Examples:
  blindrelay status
  blindrelay status --channel briefing --json")]
    Status(commands::status::StatusOptions),
    /// Run a scenario on real processes and sockets, and check every promise
    #[command(after_help = "Examples:
  blindrelay bench scenarios/smoke.toml
  blindrelay bench scenarios/evening.toml --seed 7 --report report.json --html report.html")]
    #[cfg(feature = "testbed")]
    Bench(Box<bench::BenchArgs>),
    /// Run a scenario, or random fault schedules, in the deterministic simulator
    #[command(after_help = "Examples:
  blindrelay sim scenarios/key-faults.toml --seed 7
  blindrelay sim --random 100")]
    #[cfg(feature = "testbed")]
    Sim(sim::SimArgs),
    #[command(name = bench::WORKER_COMMAND, hide = true)]
    #[cfg(feature = "testbed")]
    BenchWorker(bench::WorkerArgs),
    /// Print a completion script for a shell
    #[command(after_help = "Examples:
  blindrelay completions bash > ~/.local/share/bash-completion/completions/blindrelay
  blindrelay completions fish | source")]
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

fn run_command(arguments: Arguments) -> Result<ExitCode> {
    if let Some(directory) = &arguments.directory {
        std::env::set_current_dir(directory)
            .map_err(|cause| failure!(InvalidInput, "cannot enter {directory:?}: {cause}"))?;
    }
    let output = Output { is_json: arguments.json };
    let is_server = matches!(
        arguments.command,
        Command::Relay(_)
            | Command::Roster(_)
            | Command::Distributor(_)
            | Command::Gateway(_)
            | Command::Membership(_)
            | Command::Manifest(commands::manifest::ManifestCommand::Follow(_))
    );
    logger::install_logger(output, if is_server { LevelFilter::INFO } else { LevelFilter::WARN })?;
    // The promise checker reads a worker's memory, which the kernel refuses for a process that cannot dump core.
    #[cfg(feature = "testbed")]
    if let Command::BenchWorker(options) = &arguments.command {
        return Ok(bench::run_worker(options));
    }
    blindrelay_net::process::disable_core_dumps()?;
    // Handling the signal turns a write beyond a limit on file size into an error, instead of the end of the process.
    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, std::sync::Arc::default())?;
    let context = &Context { output, passphrase_file: arguments.passphrase_file };
    match arguments.command {
        #[cfg(feature = "testbed")]
        Command::Demo(options) => return Ok(demo::run(&options)),
        #[cfg(feature = "testbed")]
        Command::Bench(options) => return Ok(bench::run(&options)),
        #[cfg(feature = "testbed")]
        Command::Sim(options) => return Ok(sim::run(&options)),
        #[cfg(feature = "testbed")]
        Command::BenchWorker(_) => unreachable!("a worker has returned above"),
        Command::Dev(options) => block_on(commands::dev::run_dev_cluster(context, options)),
        Command::Publish(options) => block_on(media::publish::publish_channel(context, options)),
        Command::Watch(options) => block_on(media::watch::watch_channel(context, options)),
        Command::Call(command) => block_on(command.run(context)),
        Command::Invite(command) => command.run(context),
        Command::Subscriber(command) => command.run(context),
        Command::Membership(command) => block_on(command.run(context)),
        Command::Channel(command) => command.run(context),
        Command::Organization(command) => command.run(context),
        Command::Key(command) => command.run(context),
        Command::Manifest(command) => command.run(context),
        Command::Credential(command) => command.run(context),
        Command::Relay(options) => daemon::relay::run_relay(context, options),
        Command::Roster(options) => daemon::roster::run_roster(context, options),
        Command::Distributor(options) => daemon::distributor::run_distributor(context, options),
        Command::Gateway(options) => daemon::gateway::run_gateway(context, options),
        Command::Status(options) => block_on(commands::status::show_status(context, options)),
        Command::Completions { shell } => print_completions(shell),
    }?;
    Ok(ExitCode::SUCCESS)
}

fn print_completions(shell: clap_complete::Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "blindrelay", &mut script);
    let mut stdout = Blocking(io::stdout());
    stdout.write_all(&script)?;
    Ok(stdout.flush()?)
}

fn parse_arguments() -> Result<Arguments> {
    Arguments::try_parse().map_err(|error| {
        if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
            error.exit();
        }
        failure!(InvalidInput, "{}", describe_usage_error(&error))
    })
}

/// Runs the command in the arguments of this process, and reports its error.
pub fn run_process() -> ExitCode {
    let exit_code = parse_arguments().and_then(run_command).unwrap_or_else(|error| {
        let exit_code = classify_error(&error) as u8;
        // A reader such as `head` that closes the pipe needs no message.
        if error.downcast_ref::<io::Error>().is_none_or(|error| error.kind() != io::ErrorKind::BrokenPipe) {
            // The flag is read directly, because it also applies when parsing has failed.
            let output = Output { is_json: std::env::args_os().any(|argument| argument == "--json") };
            let message = blindrelay_client::store::redact_secrets(&format!("{error:#}"));
            output.print_notice(json!({ "error": message, "exit_code": exit_code }), format_args!("error: {message}"));
        }
        exit_code.into()
    });
    standard_error::flush();
    exit_code
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_leaves(command: &clap::Command) -> Vec<&clap::Command> {
        let children = command.get_subcommands().filter(|child| !child.is_hide_set());
        if command.is_subcommand_required_set() { children.flat_map(list_leaves).collect() } else { vec![command] }
    }

    #[test]
    fn every_command_has_examples_that_parse() {
        Arguments::command().debug_assert();
        for command in list_leaves(&Arguments::command()) {
            let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
            let (_, examples) = help.split_once("Examples:").unwrap_or_else(|| panic!("{command} has no examples"));
            for example in examples.split("blindrelay ").skip(1) {
                let line = example.split(['\n', '|', '>', '&', '#', ')']).next().unwrap();
                // The value of a command substitution is unknown here.
                if !line.contains("$(") && !line.trim().is_empty() {
                    let words = ["blindrelay"].into_iter().chain(line.split_whitespace());
                    assert_eq!(Arguments::try_parse_from(words).err().map(|error| error.to_string()), None, "{line}");
                }
            }
        }
    }
}
