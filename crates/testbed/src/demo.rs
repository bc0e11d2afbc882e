//! `blindrelay demo`: a small built-in scenario on real processes, with a verdict on each promise.

use std::process::ExitCode;

use crate::bench::{BenchArgs, convert_result};
use crate::report::OutputArgs;

const SCENARIO: &str = include_str!("demo.toml");

const INTRODUCTION: &str = "\
This runs a cluster on this machine for 20 seconds: 3 relays, 3 roster nodes, 2 key distributors, an
encrypted broadcast to 40 viewers and 4 calls, over links that lose 5 to 20% of their packets. An
administrator removes a subscriber, and the busiest relay and a key distributor are killed. A checker
then judges what every client sent and received.

  generator lag  how late this machine runs the emulated clients; from 50 ms on it distorts the timings
  steady         without each client's first 3 s, and without each event and the 3 s after it
  frozen         video frames that were missing or late, or depended on a missing one
  resume         from a node's death to a client's next frame
  lockout        from the confirmed removal to the last frame that the removed subscriber could decrypt
  wire ratio     bytes sent to viewers for each byte of media
";

/// The arguments of `demo`.
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = "Examples:\n  blindrelay demo\n  blindrelay demo --html report.html")]
pub struct DemoArgs {
    /// Where the report goes, besides standard output.
    #[command(flatten)]
    pub output: OutputArgs,
}

/// Runs the demo. Call it on the main thread of a binary that also mounts [`run_worker`](crate::bench::run_worker).
pub fn run(arguments: &DemoArgs) -> ExitCode {
    eprintln!("{INTRODUCTION}");
    convert_result(BenchArgs::with_output(arguments.output.clone()).run_scenario(SCENARIO.to_owned()))
}
