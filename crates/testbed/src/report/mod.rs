//! The report of a run: its measurements, the verdict on each promise, and the `[expect]` lines.

mod audience;
mod availability;
mod expect;
mod fields;
mod html;
mod plot;
mod promises;
mod text;
mod usage;

use std::fmt::Display;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use serde::Serialize;
use strum::IntoEnumIterator;

pub(crate) use self::audience::is_cut_off;
pub use self::fields::*;
pub(crate) use self::text::escape_controls;
use crate::check::{self, Findings};
use crate::record::{Check, FAULT_TOLERANCE, Interruption, ProcessRole, Record, RunTime, Schedule, round_up_to_ms};
use crate::scenario::Scenario;

impl Report {
    /// Runs the checks that span processes on the merged `record` of a run of `scenario`, and summarizes it.
    pub fn new(scenario: &Scenario, record: &Record) -> Self {
        let end = RunTime::ZERO + scenario.get_duration();
        let Findings { outcomes, lockout_ms, errors } = check::check_record(record);
        let confirm_ms =
            record.removals.iter().map(|it| round_up_to_ms(it.confirm_time.unwrap_or(end) - it.request_time));
        let viewers = audience::summarize_viewers(scenario, record);
        let events = summarize_events(scenario, record);
        let mut report = Self {
            format_version: 1,
            name: scenario.name.clone(),
            seed: scenario.seed,
            duration_s: scenario.duration_s,
            is_passed: false,
            promises: Vec::new(),
            exemptions: availability::list_exemptions(record),
            misses: availability::count_misses(record),
            expectations: Vec::new(),
            errors: [record.errors.clone(), errors, list_late_events(scenario, &events)].concat(),
            missing_shards: record.missing_shards.clone(),
            violations: Check::iter().map(|check| (check.into(), outcomes.get(check).violation_count)).collect(),
            checks: Check::iter().map(|check| (check.into(), outcomes.get(check).case_count)).collect(),
            leak_search: record.leak_search.clone(),
            calls: audience::summarize_calls(scenario, record),
            removal: RemovalReport { confirm_ms: confirm_ms.collect(), lockout_ms: Distribution::from(&lockout_ms) },
            publisher: usage::summarize_publishers(scenario, record),
            relay: usage::summarize_relays(scenario, record, &viewers),
            roster: usage::summarize_usage(scenario, record, ProcessRole::Roster),
            distributor: usage::summarize_usage(scenario, record, ProcessRole::Distributor),
            generator: GeneratorReport {
                lag_ms: Distribution::from(&record.generator_lag_ms),
                lag_timeline_ms: record.generator_lag_timeline_ms.clone(),
                usage: usage::summarize_usage(scenario, record, ProcessRole::Generator),
            },
            viewers,
            clock_error_ms: record.clock_error_us as f64 / 1000.0,
            events,
            counters: record.counters.clone(),
        };
        report.promises = promises::evaluate_promises(scenario, record, &outcomes, &report);
        let value = serde_json::to_value(&report).expect("the report has only string keys");
        report.expectations =
            scenario.expect.iter().map(|(field, bound)| expect::evaluate_expectation(&value, field, bound)).collect();
        report.is_passed = report.list_failures().is_empty();
        report
    }

    /// Returns the verdict and the plots as one self-contained page.
    pub fn render_html(&self) -> String {
        html::render_page(self)
    }
}

fn summarize_events(scenario: &Scenario, record: &Record) -> Vec<EventReport> {
    let summarize_event = |(index, event): (u16, &crate::scenario::Event)| {
        let faults = record.faults.iter().filter(|fault| fault.event_index == index);
        let mut relays: Vec<_> = faults.clone().flat_map(|fault| fault.relays.iter().copied()).collect();
        relays.sort_unstable();
        relays.dedup();
        EventReport {
            description: event.to_string(),
            at_s: event.start.as_secs_f64(),
            duration_s: event.duration.map(|duration| duration.as_secs_f64()),
            relays,
            lateness_ms: faults.map(|fault| round_up_to_ms(fault.time - (RunTime::ZERO + event.start))).max(),
        }
    };
    (0..).zip(&scenario.events).map(summarize_event).collect()
}

/// A relay fault that came late would make resumptions look faster than they were.
fn list_late_events(scenario: &Scenario, events: &[EventReport]) -> Vec<String> {
    let describe = |(_, interruption)| {
        let Interruption::RelayFault { event_index } = interruption else { return None };
        let event = &events[usize::from(event_index)];
        let lateness_ms = event.lateness_ms.filter(|lateness_ms| *lateness_ms > round_up_to_ms(FAULT_TOLERANCE))?;
        Some(format!("`{}` was applied {lateness_ms} ms late, so resume_ms is unreliable", event.description))
    };
    Schedule::new(scenario).interruptions.into_iter().filter_map(describe).collect()
}

/// The command-line options that say where a report goes.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct OutputArgs {
    /// Write the report as JSON to this file
    #[arg(long, value_name = "REPORT.json")]
    pub report: Option<PathBuf>,
    /// Write the verdict and plots as one self-contained page to this file
    #[arg(long, value_name = "REPORT.html")]
    pub html: Option<PathBuf>,
    /// Print the report as one line of JSON instead of the verdict
    #[arg(long)]
    pub json: bool,
}

impl OutputArgs {
    /// Fails if an output file cannot be in its directory. Call it before a long run.
    pub fn check_paths(&self) -> io::Result<()> {
        for path in self.report.iter().chain(&self.html) {
            let directory = path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."));
            if !directory.is_dir() || path.is_dir() {
                return Err(io::Error::other(format!(
                    "cannot write {path:?}: it is not a file in an existing directory"
                )));
            }
        }
        Ok(())
    }

    /// Writes the requested files and prints the verdict. Returns exit code 0 if the run passed, and 1 if not.
    pub fn write(&self, report: &Report) -> io::Result<ExitCode> {
        if let Some(path) = &self.html {
            write_file(path, report.render_html())?;
        }
        self.write_verdict(report, report.is_passed)
    }

    /// Writes `verdict` to the JSON file and prints it. Returns exit code 0 if `is_passed`, and 1 if not.
    pub fn write_verdict(&self, verdict: &(impl Serialize + Display), is_passed: bool) -> io::Result<ExitCode> {
        if let Some(path) = &self.report {
            write_file(path, serde_json::to_string_pretty(verdict)? + "\n")?;
        }
        let text = if self.json { serde_json::to_string(verdict)? + "\n" } else { verdict.to_string() };
        io::stdout().lock().write_all(text.as_bytes())?;
        Ok(if is_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

fn write_file(path: &Path, contents: String) -> io::Result<()> {
    std::fs::write(path, contents).map_err(|error| io::Error::other(format!("cannot write {path:?}: {error}")))
}
