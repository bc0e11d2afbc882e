//! Decides how many viewers a worker asks to move, and to which relays.

use std::collections::BTreeMap;

use blindrelay_proto::{ExchangeKey, Instant};
use blindrelay_session::message::{FULL_LOAD, HIGH_LOAD};

use crate::RelayConfig;

/// A worker above this load sends viewers to any relay below `SPARE_LOAD`.
pub const CRITICAL_LOAD: u32 = FULL_LOAD / 100 * 78;
const SPARE_LOAD: u32 = FULL_LOAD / 100 * 60;
/// A worker above this multiple of its zone's mean sends viewers to the relays below the mean.
const MAX_LOAD_RATIO: f64 = 1.25;
/// A smaller excess of viewers, or one within this many standard deviations, is chance.
const MIN_EXCESS_COUNT: f64 = 10.0;
const MIN_DEVIATION_COUNT: f64 = 2.0;
/// The share of a worker's viewers that is asked to move in one update. An overloaded worker asks twice as many.
const MAX_MOVED_SHARE: f64 = 0.06;
/// The share that leaves the zone in one update while viewers lack the lowest video. The link between the zones may be
/// narrow, and it must be able to show that before it is full.
const MAX_REMOTE_SHARE: f64 = 0.005;
/// The share of `moved_load` that is forgotten in one update, which gives a time constant of half an hour.
const MOVED_LOAD_DECAY: f64 = 1.0 / 3600.0;

// Viewers return to their own zone below `HIGH_LOAD`, so neither end of a move may reverse it.
const _: () = assert!(SPARE_LOAD < HIGH_LOAD && HIGH_LOAD < CRITICAL_LOAD);

/// The result of the latest handshake with one relay.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub is_local: bool,
    /// The load that the relay stated, or `None` if it did not answer.
    pub load: Option<u32>,
    /// This worker's load at that time.
    pub own_load: u32,
    pub time: Instant,
}

/// A worker's load in one update. The loads are in millionths.
#[derive(Clone, Copy, Default)]
pub struct WorkerLoad {
    pub viewer_count: usize,
    pub sibling_viewer_count: usize,
    /// What handshakes state, the part that results from the configured limits, and that of the viewer limit alone.
    pub stated: u32,
    pub configured: u32,
    pub slots: u32,
    /// Whether a resource is short, and whether not even the lowest video of all viewers fits it.
    pub is_overloaded: bool,
    pub withholds_lowest_video: bool,
}

/// A request to move viewers.
#[derive(Debug, PartialEq, Eq)]
pub struct Plan {
    pub viewer_count: usize,
    /// Not empty.
    pub targets: Vec<ExchangeKey>,
    /// A viewer stays if its target states at least this load.
    pub max_load: u32,
}

#[derive(Default)]
pub struct Balancer {
    /// The load that this worker has asked to move to each relay for the balance of its zone. A relay is assumed to
    /// carry at least that, so one that understates its load cannot collect the audience.
    moved_loads: BTreeMap<ExchangeKey, f64>,
    update_count: u64,
}

impl Balancer {
    /// Returns the moves for a worker at `load`. Call it once in each update.
    pub fn plan_worker_moves(
        &mut self,
        config: &RelayConfig,
        load: &WorkerLoad,
        samples: &BTreeMap<ExchangeKey, Sample>,
    ) -> Option<Plan> {
        self.update_count += 1;
        let mut plan = self.plan_moves(load, samples)?;
        // A relay may have so few slots that one viewer makes the target as full as the source was. They would
        // exchange viewers forever, and each move occupies a free slot.
        if config.worker_count > 1 && !load.is_overloaded {
            let viewer_load = load.stated / (load.viewer_count + load.sibling_viewer_count).max(1) as u32;
            plan.max_load = plan.max_load.min(load.stated - viewer_load);
        }
        // Each worker rounds its moves up, so those with few viewers take turns. Together they would overfill the target.
        let period = (1.0 / (load.viewer_count as f64 * MAX_MOVED_SHARE)).clamp(1.0, config.worker_count.into()) as u64;
        (self.update_count + u64::from(config.worker_index)).is_multiple_of(period).then_some(plan)
    }

    fn plan_moves(&mut self, load: &WorkerLoad, samples: &BTreeMap<ExchangeKey, Sample>) -> Option<Plan> {
        self.moved_loads.retain(|_, moved_load| {
            *moved_load *= 1.0 - MOVED_LOAD_DECAY;
            *moved_load >= 1.0
        });
        plan_relief(load, samples).or_else(|| self.plan_balance(load.viewer_count, load.configured, samples))
    }

    fn plan_balance(
        &mut self,
        viewer_count: usize,
        load: u32,
        samples: &BTreeMap<ExchangeKey, Sample>,
    ) -> Option<Plan> {
        let estimate_load = |(key, sample): (&ExchangeKey, &Sample)| {
            let stated_load = sample.load.filter(|load| sample.is_local && *load <= FULL_LOAD)?;
            // An audience that has grown since the sample has grown there too.
            let current_load = f64::from(stated_load) + f64::from(load.saturating_sub(sample.own_load));
            Some((*key, current_load.max(self.moved_loads.get(key).copied().unwrap_or(0.0))))
        };
        let loads: Vec<_> = samples.iter().filter_map(estimate_load).collect();
        let own_load = f64::from(load);
        let mean_load = (own_load + loads.iter().map(|(_, load)| load).sum::<f64>()) / (loads.len() + 1) as f64;
        let viewer_load = own_load / viewer_count as f64;
        let excess_count = (own_load - mean_load) / viewer_load;
        let min_count = MIN_EXCESS_COUNT.max(MIN_DEVIATION_COUNT * (mean_load / viewer_load).sqrt());
        if own_load <= mean_load * MAX_LOAD_RATIO || excess_count < min_count {
            return None;
        }
        let targets: Vec<_> = loads.iter().filter(|(_, load)| *load < mean_load).map(|(key, _)| *key).collect();
        let moved_count = (viewer_count as f64 * MAX_MOVED_SHARE).ceil();
        for target in &targets {
            *self.moved_loads.entry(*target).or_default() += moved_count * viewer_load / targets.len() as f64;
        }
        let max_load = (mean_load * MAX_LOAD_RATIO).min(HIGH_LOAD.into()) as u32;
        Some(Plan { viewer_count: moved_count as usize, targets, max_load })
    }
}

/// Moves the viewers above `CRITICAL_LOAD`, to the own zone if that has room.
fn plan_relief(load: &WorkerLoad, samples: &BTreeMap<ExchangeKey, Sample>) -> Option<Plan> {
    if load.stated <= CRITICAL_LOAD {
        return None;
    }
    let excess_share = f64::from(load.stated - CRITICAL_LOAD) / f64::from(load.stated);
    let spare_relays = || samples.iter().filter(|(_, sample)| sample.load.is_some_and(|load| load < SPARE_LOAD));
    let is_local = spare_relays().map(|(_, sample)| sample.is_local).max()?;
    let targets = spare_relays().filter(|(_, sample)| sample.is_local == is_local).map(|(key, _)| *key).collect();
    let max_share = if is_local || load.slots > CRITICAL_LOAD {
        MAX_MOVED_SHARE * if load.is_overloaded { 2.0 } else { 1.0 }
    } else if load.withholds_lowest_video {
        MAX_REMOTE_SHARE
    } else {
        return None;
    };
    let moved_count = (load.viewer_count as f64 * excess_share.min(max_share)).ceil() as usize;
    Some(Plan { viewer_count: moved_count, targets, max_load: SPARE_LOAD })
}

#[cfg(test)]
mod tests {

    use super::*;

    const VIEWER_LIMIT: usize = 10_000;

    fn get_load(viewer_count: usize) -> u32 {
        (viewer_count * FULL_LOAD as usize / VIEWER_LIMIT) as u32
    }

    /// Returns the viewer counts after `update_count` updates. Relay `i` is in `zones[i]`, and states
    /// `state_load(i, load)`.
    fn run_updates<const N: usize>(
        mut counts: [usize; N],
        zones: [u8; N],
        update_count: usize,
        state_load: impl Fn(usize, u32) -> u32,
    ) -> [usize; N] {
        let mut balancers: [Balancer; N] = std::array::from_fn(|_| Balancer::default());
        for index in (0..N).cycle().take(update_count * N) {
            let load = get_load(counts[index]);
            let create_sample = |other: usize| {
                let stated_load = Some(state_load(other, get_load(counts[other])));
                let is_local = zones[other] == zones[index];
                (
                    ExchangeKey([other as u8; 32]),
                    Sample { is_local, load: stated_load, own_load: load, time: Instant::ZERO },
                )
            };
            let samples = (0..N).filter(|other| *other != index).map(create_sample).collect();
            let load = WorkerLoad {
                viewer_count: counts[index],
                stated: load,
                configured: load,
                slots: load,
                ..WorkerLoad::default()
            };
            let Some(plan) = balancers[index].plan_moves(&load, &samples) else { continue };
            for target in plan.targets.iter().cycle().take(plan.viewer_count).map(|key| usize::from(key.0[0])) {
                if state_load(target, get_load(counts[target])) < plan.max_load {
                    counts[index] -= 1;
                    counts[target] += 1;
                }
            }
        }
        counts
    }

    #[test]
    fn critical_load_moves_to_another_zone_within_10_s() {
        let counts = run_updates([10_000, 7000, 1000], [0, 0, 1], 20, |_, load| load);
        assert!(counts[0] <= 8000 && counts[1] == 7000, "{counts:?}");
    }

    #[test]
    fn zone_is_balanced_within_30_s_and_keeps_its_viewers() {
        let counts = run_updates([6000, 0, 0, 0, 0], [0, 0, 0, 0, 1], 60, |_, load| load);
        assert!(counts.iter().all(|count| *count <= 1500 * 3 / 2) && counts[4] == 0, "{counts:?}");
    }

    #[test]
    fn balanced_or_full_cluster_moves_nobody() {
        for counts in [[1000, 1100, 900], [12, 3, 0], [9500, 9000, 8500], [0, 0, 0]] {
            assert_eq!(run_updates(counts, [0; 3], 60, |_, load| load), counts);
        }
    }

    #[test]
    fn relay_that_states_no_load_does_not_collect_the_audience() {
        let state_load = |index, load| if index == 0 { 0 } else { load };
        // Ten minutes.
        assert!(run_updates([2000; 2], [0; 2], 1200, state_load)[0] < 3100);
        assert!(run_updates([2000; 3], [0; 3], 1200, state_load)[0] < 3600);
        assert_eq!(run_updates([2000; 6], [0; 6], 1200, state_load), [2000; 6]);
    }
}
