//! The report as text for a terminal.

use std::fmt::{self, Display, Formatter};

use super::fields::{DeliveryReport, Distribution, ExpectationReport, Report};

/// Returns `text` with its control characters escaped, since it may quote a scenario file.
pub(crate) fn escape_controls(text: &str) -> String {
    let escape = |character: char| match character.is_control() {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    text.chars().map(escape).collect()
}

/// Formats `value` with at most three decimals.
pub(super) fn format_number(value: Option<f64>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| ((value * 1000.0).round() / 1000.0).to_string())
}

impl Display for Distribution {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match (self.p50, self.p99, self.max) {
            (Some(p50), Some(p99), Some(max)) => {
                write!(formatter, "p50 {p50}, p99 {p99}, max {max} ms (count {})", self.count)
            }
            _ => formatter.write_str("none"),
        }
    }
}

impl Display for DeliveryReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}% delivered, ", format_number(self.delivered_percent))?;
        if self.frozen_percent.is_some() {
            write!(formatter, "{}% frozen, ", format_number(self.frozen_percent))?;
        }
        write!(formatter, "delay {}", self.delay_ms)
    }
}

impl Display for ExpectationReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let value = self.value.map_or_else(|| "missing or empty".to_owned(), |value| format_number(Some(value)));
        let bounds = [self.min.map(|min| format!("min {min}")), self.max.map(|max| format!("max {max}"))];
        let bounds: Vec<_> = bounds.into_iter().flatten().collect();
        write!(formatter, "{} = {value} ({})", escape_controls(&self.field), bounds.join(", "))
    }
}

impl Report {
    /// Returns the labels and values of the main measurements that the run has.
    pub(super) fn list_measurements(&self) -> Vec<(&'static str, String)> {
        let (viewers, calls, relay) = (&self.viewers.total, &self.calls, &self.relay);
        let deliveries = [
            ("viewers, steady", &viewers.deliveries.steady),
            ("viewers, all", &viewers.deliveries.all),
            ("call audio, steady", &calls.audio.deliveries.steady),
            ("call video, steady", &calls.video.deliveries.steady),
        ];
        let distributions = [
            ("join", &viewers.join_ms),
            ("resume", &viewers.resume_ms),
            ("resume after restart", &viewers.restart_resume_ms),
            ("call setup", &calls.setup_ms),
            ("call resume", &calls.resume_ms),
            ("removal confirmation", &self.removal.confirm_ms),
            ("lockout", &self.removal.lockout_ms),
            ("generator lag", &self.generator.lag_ms),
        ];
        let numbers = [
            ("wire ratio", relay.wire_ratio),
            ("relay cores", relay.usage.cpu_cores),
            ("viewers per core", relay.viewers_per_core),
            ("largest relay, MiB", relay.usage.rss_mb),
            ("false failovers", Some(self.viewers.false_failover_count as f64).filter(|count| *count > 0.0)),
            ("publisher paused, ms", Some(self.publisher.paused_ms as f64).filter(|paused_ms| *paused_ms > 0.0)),
        ];
        let deliveries = deliveries.iter().filter(|row| row.1.frame_count > 0).map(|row| (row.0, row.1.to_string()));
        let distributions = distributions.iter().filter(|row| row.1.count > 0).map(|row| (row.0, row.1.to_string()));
        let numbers = numbers.iter().filter(|row| row.1.is_some()).map(|row| (row.0, format_number(row.1)));
        let shards =
            (!self.missing_shards.is_empty()).then(|| ("missing shards", format!("{:?}", self.missing_shards)));
        deliveries.chain(distributions).chain(numbers).chain(shards).collect()
    }

    /// Returns one line for each error and each violated promise.
    pub fn list_violations(&self) -> Vec<String> {
        let promises = self.promises.iter().filter(|promise| promise.status == super::Status::Violated);
        let promises = promises.map(|promise| format!("{}: {}", promise.name, promise.details.join("; ")));
        self.errors.iter().cloned().chain(promises).map(|line| escape_controls(&line)).collect()
    }

    /// Returns one line for each reason that the run failed.
    pub fn list_failures(&self) -> Vec<String> {
        let expectations = self.expectations.iter().filter(|line| !line.is_met).map(ToString::to_string);
        self.list_violations().into_iter().chain(expectations).collect()
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        for (label, value) in self.list_measurements() {
            writeln!(formatter, "{label:<22}{value}")?;
        }
        writeln!(formatter)?;
        for promise in &self.promises {
            writeln!(formatter, "{} {}: {}", promise.name, promise.status, promise.title)?;
            promise.details.iter().try_for_each(|detail| writeln!(formatter, "     {}", escape_controls(detail)))?;
        }
        if !self.expectations.is_empty() {
            writeln!(formatter)?;
        }
        for expectation in &self.expectations {
            writeln!(formatter, "{:<7}{expectation}", if expectation.is_met { "ok" } else { "FAILED" })?;
        }
        self.errors.iter().try_for_each(|error| writeln!(formatter, "ERROR  {}", escape_controls(error)))?;
        let verdict = if self.is_passed { "PASSED" } else { "FAILED" };
        writeln!(formatter, "\n{verdict}: {} with seed {}", escape_controls(&self.name), self.seed)
    }
}
