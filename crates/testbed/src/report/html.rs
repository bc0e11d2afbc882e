//! The report as one self-contained page, without scripts or external resources.

use html_escape::encode_safe;

use super::fields::{Report, Status, TimelineEntry, UsageEntry};
use super::plot::{Line, render_chart};

fn render_verdict(is_good: bool, text: &str) -> String {
    format!(r#"<span class="{}">{text}</span>"#, if is_good { "good" } else { "bad" })
}

/// Renders a two-column table from cells that are already HTML, or nothing if there are no `rows`.
fn render_table(title: &str, rows: impl IntoIterator<Item = (String, String)>) -> String {
    let rows: String = rows.into_iter().map(|(left, right)| format!("<tr><td>{left}<td>{right}\n")).collect();
    if rows.is_empty() { rows } else { format!("<h2>{title}</h2>\n<table>\n{rows}</table>\n") }
}

fn render_charts(report: &Report) -> String {
    let (viewers, audio) = (&report.viewers.timeline, &report.calls.audio.timeline);
    let trace = |name, timeline: &[TimelineEntry], get_value: fn(&TimelineEntry) -> Option<f64>| -> Line {
        let has_clients = timeline.iter().any(|entry| entry.viewer_count > 0);
        (name, timeline.iter().map(|entry| (entry.time_s, get_value(entry).filter(|_| has_clients))).collect())
    };
    let delivery = vec![
        trace("viewers", viewers, |entry| entry.delivery.delivered_percent),
        trace("viewers' video not frozen", viewers, |entry| entry.delivery.frozen_percent.map(|frozen| 100.0 - frozen)),
        trace("call audio", audio, |entry| entry.delivery.delivered_percent),
        trace("call video", &report.calls.video.timeline, |entry| entry.delivery.delivered_percent),
    ];
    let get_p50 = |entry: &TimelineEntry| entry.delivery.delay_ms.p50.map(|delay| delay as f64);
    let get_p99 = |entry: &TimelineEntry| entry.delivery.delay_ms.p99.map(|delay| delay as f64);
    let delay = vec![
        trace("viewers p50", viewers, get_p50),
        trace("viewers p99", viewers, get_p99),
        trace("call audio p50", audio, get_p50),
        trace("call audio p99", audio, get_p99),
    ];
    let audience = vec![
        trace("viewers", viewers, |entry| Some(entry.viewer_count as f64)),
        trace("playing", viewers, |entry| Some(entry.playing_count as f64)),
        trace("call parties playing", audio, |entry| Some(entry.playing_count as f64)),
    ];
    let loads = report.relay.load_timeline.iter().map(|entry| (entry.time_s, entry.max_to_mean));
    let trace_usage = |get_value: fn(&UsageEntry) -> f64| -> Vec<Line> {
        let roles = [
            ("relay", &report.relay.usage),
            ("publisher", &report.publisher.usage),
            ("roster", &report.roster),
            ("distributor", &report.distributor),
            ("generator", &report.generator.usage),
        ];
        let get_point = |entry: &UsageEntry| (entry.time_s, Some(get_value(entry)));
        roles.map(|(name, usage)| (name, usage.usage_timeline.iter().map(get_point).collect())).into()
    };
    [
        render_chart(report, "Delivered frames, %", true, delivery),
        render_chart(report, "Delay, ms", false, delay),
        render_chart(report, "Audience", false, audience),
        render_chart(report, "Relay load", false, vec![("busiest / mean", loads.collect())]),
        render_chart(report, "CPU, cores", false, trace_usage(|entry| entry.cpu_cores)),
        render_chart(report, "Largest process, MiB", false, trace_usage(|entry| entry.rss_mb)),
    ]
    .concat()
}

/// Renders `report`. All text that comes from a scenario file is escaped.
pub(super) fn render_page(report: &Report) -> String {
    let escape = |text: &str| encode_safe(text).into_owned();
    let promises = report.promises.iter().map(|promise| {
        let status = match promise.status {
            Status::NotExamined => promise.status.to_string(),
            status => render_verdict(status == Status::Held, &status.to_string()),
        };
        let details: String = promise.details.iter().map(|line| format!("<small>{}</small>", escape(line))).collect();
        (format!("{} {status}", promise.name), escape(promise.title) + &details)
    });
    let expectations = report.expectations.iter().map(|line| {
        (render_verdict(line.is_met, if line.is_met { "ok" } else { "FAILED" }), escape(&line.to_string()))
    });
    let events = (1..).zip(&report.events).map(|(number, event)| {
        let duration = event.duration_s.map(|duration_s| format!(" for {duration_s} s")).unwrap_or_default();
        (format!("{number}: at {} s", event.at_s), escape(&event.description) + &duration)
    });
    let measurements = report.list_measurements().into_iter().map(|(label, value)| (label.to_owned(), escape(&value)));
    let sections = [
        render_table("Errors", report.errors.iter().map(|error| (render_verdict(false, "ERROR"), escape(error)))),
        render_table("Promises", promises),
        render_table("Expectations", expectations),
        format!("<h2>Over time</h2>\n{}", render_charts(report)),
        render_table("Events", events),
        render_table("Measurements", measurements),
    ];
    format!(
        r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>{name}: blindrelay report</title>
<style>
{style}</style>
<h1>{name} {verdict}</h1>
<p>Seed {seed}, {duration_s} s.</p>
{sections}</html>
"#,
        name = escape(&report.name),
        style = include_str!("page.css"),
        verdict = render_verdict(report.is_passed, if report.is_passed { "PASSED" } else { "FAILED" }),
        seed = report.seed,
        duration_s = report.duration_s,
        sections = sections.concat(),
    )
}
