//! The schedule of `simulator.stalls`.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::Entropy;

use crate::plan::{Member, Step};
use crate::scenario::Scenario;

/// Returns the pauses and resumptions of all stall periods of `scenario`, with their run times, in ascending order.
pub(super) fn list_stall_steps(scenario: &Scenario) -> VecDeque<(Duration, Step)> {
    let mut entropy = Entropy::from_seed(!scenario.seed);
    let mut draw_duration = |max_ms: f64| Duration::from_micros(1 + entropy.generate_u64() % (max_ms * 1000.0) as u64);
    let mut steps = Vec::new();
    for period in &scenario.simulator.stalls {
        let end = Duration::from_secs_f64(period.at_s + period.duration_s).min(scenario.get_duration());
        let members = (period.relays.iter().copied().map(Member::Relay))
            .chain(period.roster_nodes.iter().copied().map(Member::Roster))
            .chain(period.distributors.iter().copied().map(Member::Distributor));
        for member in members {
            let mut start = Duration::from_secs_f64(period.at_s);
            while start < end {
                let resumption_time = end.min(start + draw_duration(period.max_stall_ms));
                steps.extend([(start, Step::Pause(member)), (resumption_time, Step::Resume(member))]);
                start = resumption_time + draw_duration(period.max_run_ms);
            }
        }
    }
    steps.sort_by_key(|(time, _)| *time);
    steps.into()
}
