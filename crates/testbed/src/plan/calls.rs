//! Draws the calls and their replacements.

use std::f64::consts::{E, GOLDEN_RATIO, SQRT_2};
use std::time::Duration;

use rand::RngExt;
use rand_distr::Exp1;

use super::audience::spread_evenly;
use super::{EvenSequence, create_generator, get_start_limit};
use crate::scenario::{MediaProfile, Scenario};

/// One call, with a reporter and an invite of its own.
#[derive(Clone, Debug, PartialEq)]
pub struct CallPlan {
    /// When the caller starts. The listener is waiting by then.
    pub start: Duration,
    /// When the caller hangs up, unless the call lasts until the run ends.
    pub end: Option<Duration>,
    /// What each party sends.
    pub media: MediaProfile,
    /// The rate of reliable data that each party offers.
    pub data_kbps: f64,
    /// Whether media waits while its party accepts no input.
    pub has_blocking_input: bool,
    /// The index of the caller's link profile in the order of names.
    pub caller_link: u16,
    /// The same for the listener.
    pub listener_link: u16,
}

impl CallPlan {
    /// Returns whether `time` lies within the call.
    pub fn is_active(&self, time: Duration) -> bool {
        self.start <= time && self.end.is_none_or(|end| time < end)
    }
}

pub(super) fn plan_calls(scenario: &Scenario) -> Vec<CallPlan> {
    let Some(calls) = &scenario.calls else { return Vec::new() };
    let mut generator = create_generator(scenario.seed, "calls", 0);
    let [mut videos, mut caller_links, mut listener_links] =
        [GOLDEN_RATIO, SQRT_2, E].map(|step| EvenSequence::new(&mut generator, step));
    let limit = get_start_limit(scenario);
    let mut spans = Vec::new();
    for first_start in spread_evenly(Duration::ZERO, Duration::from_secs_f64(calls.ramp_s), calls.count) {
        let mut next_start = Some(first_start).filter(|start| *start <= limit);
        while let Some(start) = next_start {
            let duration = Duration::from_secs_f64(calls.mean_duration_s * generator.sample::<f64, _>(Exp1));
            next_start = Some(start + duration).filter(|end| calls.mean_duration_s > 0.0 && *end <= limit);
            spans.push((start, next_start));
        }
    }
    spans.sort();
    let create_call = |(start, end)| {
        let mut media = scenario.media[&calls.media].clone();
        if videos.draw_fraction() >= calls.video_share {
            media.video_kbps = 0.0;
            media.renditions.clear();
        }
        let (caller_link, listener_link) = (caller_links.draw_link(scenario), listener_links.draw_link(scenario));
        CallPlan {
            start,
            end,
            media,
            data_kbps: calls.data_kbps,
            has_blocking_input: calls.has_blocking_input,
            caller_link,
            listener_link,
        }
    };
    spans.into_iter().map(create_call).collect()
}
