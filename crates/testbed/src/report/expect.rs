//! Evaluates a scenario's `[expect]` table against the serialized report.

use serde_json::Value;

use super::fields::ExpectationReport;
use crate::scenario::Bound;

/// Returns the number at the dotted `path`. Names of links and broadcasts may themselves contain dots.
fn find_number(value: &Value, path: &str) -> Option<f64> {
    let get_child = |key: &str| match value {
        Value::Array(items) => items.get(key.parse::<usize>().ok()?),
        _ => value.get(key),
    };
    let is_empty_distribution = value.get("p50").is_some() && value["count"] == 0;
    let nested =
        || path.match_indices('.').find_map(|(index, _)| find_number(get_child(&path[..index])?, &path[index + 1..]));
    get_child(path).filter(|_| !is_empty_distribution).and_then(Value::as_f64).or_else(nested)
}

/// Compares `field` of `report` with `bound`. A missing field or an empty distribution fails.
pub(super) fn evaluate_expectation(report: &Value, field: &str, bound: &Bound) -> ExpectationReport {
    let value = find_number(report, field);
    let is_met =
        value.is_some_and(|value| bound.min.is_none_or(|min| value >= min) && bound.max.is_none_or(|max| value <= max));
    ExpectationReport { field: field.to_owned(), min: bound.min, max: bound.max, value, is_met }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_present_numbers_within_the_bound_pass() {
        let report = serde_json::json!({
            "by_link": { "4.5g": { "join_ms": { "count": 2, "p50": 5, "max": 9 } } },
            "empty_ms": { "count": 0, "p50": null, "max": null },
            "timeline": [{ "time_s": 7 }],
            "counters": { "viewer": {} },
        });
        let is_met = |field, min, max| evaluate_expectation(&report, field, &Bound { min, max }).is_met;
        assert!(is_met("by_link.4.5g.join_ms.max", Some(9.0), Some(9.0)));
        assert!(is_met("timeline.0.time_s", Some(7.0), None));
        assert!(!is_met("by_link.4.5g.join_ms.max", None, Some(8.9)));
        assert!(!is_met("by_link.4.5g.join_ms.p50", Some(5.1), None));
        assert!(!is_met("counters.viewer.misspelled", None, Some(1e9)));
        for field in ["empty_ms.max", "empty_ms.count", "empty_ms", "absent.max", "timeline.1.time_s", ""] {
            assert!(!is_met(field, None, Some(1e9)), "{field} passed");
        }
    }
}
