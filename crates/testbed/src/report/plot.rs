//! Line charts over the time of a run, as inline SVG.

use std::fmt::Write;

use html_escape::encode_safe;

use super::fields::Report;
use super::text::format_number;

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 220.0;
const LEFT: f64 = 64.0;
const RIGHT: f64 = WIDTH - 16.0;
const TOP: f64 = 20.0;
const BOTTOM: f64 = HEIGHT - 24.0;

/// A named line: for each second, its start and its value, if it has one.
pub(super) type Line = (&'static str, Vec<(u32, Option<f64>)>);

/// Returns the multiples of a round step that cover `low..=high` in about `count` intervals.
fn choose_ticks(low: f64, high: f64, count: f64) -> Vec<f64> {
    let raw_step = (high - low) / count;
    let magnitude = 10f64.powf(raw_step.log10().floor());
    let step = magnitude * [1.0, 2.0, 5.0].into_iter().find(|factor| factor * magnitude >= raw_step).unwrap_or(10.0);
    ((low / step).floor() as i64..=(high / step).ceil() as i64).map(|index| index as f64 * step).collect()
}

/// Renders `lines` with the events of `report` marked, or nothing if no line has a value.
///
/// The axis of a chart that `is_percent` ends at 100 and starts below its lowest value. Any other starts at 0.
pub(super) fn render_chart(report: &Report, title: &str, is_percent: bool, mut lines: Vec<Line>) -> String {
    lines.retain(|(_, points)| points.iter().any(|point| point.1.is_some()));
    let values = lines.iter().flat_map(|(_, points)| points).filter_map(|point| point.1);
    let y_ticks = match is_percent {
        _ if lines.is_empty() => return String::new(),
        true => choose_ticks(values.fold(99.0, f64::min), 100.0, 5.0),
        false => choose_ticks(0.0, values.fold(0.1, f64::max), 5.0),
    };
    let (low, high) = (y_ticks[0], y_ticks[y_ticks.len() - 1]);
    let get_x = |time_s: f64| LEFT + (RIGHT - LEFT) * time_s.min(report.duration_s) / report.duration_s;
    let get_y = |value: f64| BOTTOM - (BOTTOM - TOP) * (value - low) / (high - low);

    let mut svg = format!("<figure><figcaption><b>{title}</b>");
    let mut append = |text: std::fmt::Arguments<'_>| svg.write_fmt(text).expect("a string grows as required");
    for (index, (name, _)) in lines.iter().enumerate() {
        append(format_args!(r#" <span class="series{index}">■ {name}</span>"#));
    }
    append(format_args!(r#"</figcaption><svg viewBox="0 0 {WIDTH} {HEIGHT}" role="img" aria-label="{title}">"#));
    for (number, event) in (1..).zip(&report.events) {
        let x = get_x(event.at_s);
        let width = (get_x(event.at_s + event.duration_s.unwrap_or(0.0)) - x).max(2.0);
        let (height, description) = (BOTTOM - TOP, encode_safe(&event.description));
        append(format_args!(
            r#"<g class="event"><title>{description}</title><rect x="{x:.1}" y="{TOP}" width="{width:.1}" height="{height}"/><text x="{x:.1}" y="14">{number}</text></g>"#
        ));
    }
    for &value in &y_ticks {
        let (y, label) = (get_y(value), format_number(Some(value)));
        append(format_args!(
            r#"<path class="grid" d="M{LEFT} {y:.1}H{RIGHT}"/><text x="{LEFT}" dx="-6" y="{y:.1}" dy="4" text-anchor="end">{label}</text>"#
        ));
    }
    for time_s in choose_ticks(0.0, report.duration_s, 12.0).into_iter().filter(|time_s| *time_s <= report.duration_s) {
        let (x, label) = (get_x(time_s), format_number(Some(time_s)));
        append(format_args!(r#"<text x="{x:.1}" y="{HEIGHT}" dy="-6" text-anchor="middle">{label} s</text>"#));
    }
    for (index, (_, points)) in lines.iter().enumerate() {
        append(format_args!(r#"<path class="line series{index}" d=""#));
        let mut is_connected = false;
        for &(time_s, value) in points {
            if let Some(value) = value {
                let command = if is_connected { 'L' } else { 'M' };
                append(format_args!("{command}{:.1} {:.1}h0", get_x(f64::from(time_s) + 0.5), get_y(value)));
            }
            is_connected = value.is_some();
        }
        append(format_args!(r#""/>"#));
    }
    svg + "</svg></figure>\n"
}
