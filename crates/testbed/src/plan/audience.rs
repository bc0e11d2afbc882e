//! Draws the joins and departures of all viewers.

use std::f64::consts::{GOLDEN_RATIO, SQRT_2};
use std::time::Duration;

use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

use super::{EvenSequence, StreamPlan, create_generator, get_start_limit};
use crate::scenario::{Action, Scenario, apportion_count};

/// A viewer is drawn for departure only this long after its join, when it is normally playing.
const SETTLING_TIME: Duration = Duration::from_secs(1);
/// The share of viewers that verify every signature themselves.
const UNCACHED_SHARE: f64 = 0.01;

/// How a viewer departs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    /// With a `Leave` message.
    Leave,
    /// Without sending anything.
    Crash,
    /// An administrator removes it.
    Removal,
}

/// One viewer.
#[derive(Clone, Debug, PartialEq)]
pub struct ViewerPlan {
    /// An index in [`Plan::streams`](super::Plan::streams).
    pub stream: u32,
    /// The index of its link profile in the order of names.
    pub link: u16,
    /// Whether it shares the results of signature checks with other viewers of its process.
    pub has_signature_cache: bool,
    /// When it starts.
    pub join_time: Duration,
    /// When and how it departs. A viewer that is not playing by then departs as soon as it is.
    pub departure: Option<(Duration, Departure)>,
}

impl ViewerPlan {
    /// Returns whether the viewer has settled before `time` and has not departed.
    pub fn is_present(&self, time: Duration) -> bool {
        self.join_time + SETTLING_TIME <= time && self.departure.is_none_or(|(departure_time, _)| time < departure_time)
    }

    /// Returns whether an administrator removes the viewer.
    pub fn is_removed(&self) -> bool {
        matches!(self.departure, Some((_, Departure::Removal)))
    }
}

/// Returns `count` times that are evenly spaced over `duration` from `start`.
pub(super) fn spread_evenly(start: Duration, duration: Duration, count: u32) -> impl Iterator<Item = Duration> {
    (0..count).map(move |index| start + duration.mul_f64(f64::from(index) / f64::from(count)))
}

/// Returns the arrival times of a Poisson process between `start` and `end`.
fn draw_arrivals(generator: &mut ChaCha8Rng, rate_per_s: f64, start: Duration, end: Duration) -> Vec<Duration> {
    let mut time_s = start.as_secs_f64();
    let draw_arrival = || {
        time_s += generator.sample::<f64, _>(Exp1) / rate_per_s;
        (time_s < end.as_secs_f64()).then(|| Duration::from_secs_f64(time_s))
    };
    std::iter::from_fn(draw_arrival).collect()
}

pub(super) fn plan_viewers(scenario: &Scenario, streams: &[StreamPlan]) -> Vec<ViewerPlan> {
    let mut viewers: Vec<_> =
        (0..scenario.broadcasts.len()).flat_map(|index| plan_broadcast(scenario, streams, index)).collect();
    viewers.sort_by_key(|viewer| viewer.join_time);
    let mut generator = create_generator(scenario.seed, "viewer attributes", 0);
    let mut links = EvenSequence::new(&mut generator, GOLDEN_RATIO);
    let mut caches = EvenSequence::new(&mut generator, SQRT_2);
    for viewer in &mut viewers {
        viewer.link = links.draw_link(scenario);
        viewer.has_signature_cache = caches.draw_fraction() >= UNCACHED_SHARE;
    }
    viewers
}

fn plan_broadcast(scenario: &Scenario, streams: &[StreamPlan], index: usize) -> Vec<ViewerPlan> {
    let broadcast = &scenario.broadcasts[index];
    let generator = &mut create_generator(scenario.seed, "audience", index as u64);
    let (ramp, limit) = (Duration::from_secs_f64(broadcast.ramp_s), get_start_limit(scenario));
    let first_stream = streams.partition_point(|stream| usize::from(stream.broadcast) < index);
    let shares: Vec<_> =
        streams[first_stream..][..broadcast.stream_count as usize].iter().map(|stream| stream.share).collect();

    let mut join_times = draw_arrivals(generator, broadcast.joins_per_s, ramp, limit);
    let mut leave_times = draw_arrivals(generator, broadcast.leaves_per_s, ramp, limit);
    let mut removal_times = draw_arrivals(generator, broadcast.removals_per_s, ramp, limit);
    for event in &scenario.events {
        let times = match &event.action {
            Action::Join(name) if *name == broadcast.name => &mut join_times,
            Action::Leave(name) if *name == broadcast.name => &mut leave_times,
            Action::Remove(name) if *name == broadcast.name => &mut removal_times,
            _ => continue,
        };
        times.extend(spread_evenly(event.start, event.duration.unwrap_or_default(), event.count));
    }

    let initial_counts = apportion_count(broadcast.viewer_count, &shares).into_iter().enumerate();
    let mut initial_ranks: Vec<_> =
        initial_counts.flat_map(|(rank, count)| std::iter::repeat_n(rank, count as usize)).collect();
    initial_ranks.shuffle(generator);
    let zipf = WeightedIndex::new(&shares).expect("the shares of streams are positive");
    let mut viewers: Vec<_> = spread_evenly(Duration::ZERO, ramp, broadcast.viewer_count)
        .zip(initial_ranks)
        .chain(join_times.into_iter().map(|time| (time, generator.sample(&zipf))))
        .filter(|(join_time, _)| *join_time <= limit)
        .map(|(join_time, rank)| ViewerPlan {
            stream: (first_stream + rank) as u32,
            link: 0,
            has_signature_cache: true,
            join_time,
            departure: None,
        })
        .collect();
    viewers.sort_by_key(|viewer| viewer.join_time);

    let leaves = leave_times.into_iter().zip([Departure::Leave, Departure::Crash].into_iter().cycle());
    let removals = removal_times.into_iter().map(|time| (time, Departure::Removal));
    assign_departures(generator, &mut viewers, leaves.chain(removals).filter(|(time, _)| *time <= limit).collect());
    viewers
}

/// Gives each departure to a uniformly drawn viewer that is present, if any. `viewers` is in the order of joining.
fn assign_departures(
    generator: &mut ChaCha8Rng,
    viewers: &mut [ViewerPlan],
    mut departures: Vec<(Duration, Departure)>,
) {
    departures.sort_by_key(|(time, _)| *time);
    let (mut candidates, mut settled_count) = (Vec::new(), 0);
    for (time, departure) in departures {
        while viewers.get(settled_count).is_some_and(|viewer| viewer.is_present(time)) {
            candidates.push(settled_count);
            settled_count += 1;
        }
        if !candidates.is_empty() {
            let index = candidates.swap_remove(generator.random_range(0..candidates.len()));
            viewers[index].departure = Some((time, departure));
        }
    }
}
