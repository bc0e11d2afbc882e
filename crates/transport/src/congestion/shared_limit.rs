//! One configured egress limit for all endpoints of a process: a common token bucket, and a division by their demands.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use blindrelay_proto::Instant;

use super::allocation::{STEP_COUNT, VideoRequest};

/// The bucket holds the bytes of this many nanoseconds.
const BURST_DURATION_NS: u64 = 20_000_000;

/// What one endpoint needs of the limit, in bytes per second.
#[derive(Clone, Copy, Default)]
pub struct Demand {
    /// Layer 0 of all links.
    pub base_rate: f64,
    /// The video of calls and relays, which precedes that of all viewers.
    pub priority_rate: f64,
    /// What each step of the viewers' video would add.
    pub step_rates: [f64; STEP_COUNT],
    /// The viewers' video, as far as the endpoint has granted it.
    pub granted_rate: f64,
}

struct State {
    /// The demand of each endpoint, by its steering byte. Only the budget's updates lock it.
    demands: Mutex<Vec<Demand>>,
    /// When the bucket is full again, in nanoseconds.
    refill_time_ns: AtomicU64,
    sent_length: AtomicU64,
}

/// What the endpoints that share a limit need and have sent. Clones share their state.
#[derive(Clone)]
pub struct EgressDemands(Arc<State>);

impl EgressDemands {
    /// Returns the state of `endpoint_count` endpoints without demand.
    pub fn new(endpoint_count: u8) -> Self {
        Self(Arc::new(State {
            demands: Mutex::new(vec![Demand::default(); endpoint_count.into()]),
            refill_time_ns: AtomicU64::new(0),
            sent_length: AtomicU64::new(0),
        }))
    }
}

/// One endpoint's view of a limit.
pub struct SharedLimit {
    pub total_rate: f64,
    pub demands: EgressDemands,
    pub index: usize,
}

impl SharedLimit {
    fn lock_demands(&self) -> MutexGuard<'_, Vec<Demand>> {
        self.demands.0.demands.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn set_demand(&self, demand: Demand) {
        self.lock_demands()[self.index] = demand;
    }

    /// Returns the share of layer 0 in what all endpoints grant within `usable_share` of the limit.
    pub fn get_base_share(&self, usable_share: f64) -> f64 {
        let demands = self.lock_demands();
        let base_rate: f64 = demands.iter().map(|demand| demand.base_rate).sum();
        let video_rate: f64 = demands.iter().map(|demand| demand.priority_rate + demand.granted_rate).sum();
        (base_rate / (base_rate + video_rate).min(self.total_rate * usable_share).max(1.0)).min(1.0)
    }

    /// Returns the most that an endpoint with `own_demand` may grant its links, if all use `usable_share` of the limit.
    ///
    /// The demands before any viewer's video are scaled down together. Each step of the video then goes to all endpoints.
    /// Of the first that does not fit, an endpoint gets what the others have left, because a fraction of a stream is of no
    /// use. If they hold too much together, the earlier ones keep theirs.
    pub fn get_available_rate(&self, own_demand: &Demand, usable_share: f64) -> f64 {
        let mut demands = self.lock_demands().clone();
        let previous_demand = std::mem::replace(&mut demands[self.index], *own_demand);
        let usable_rate = self.total_rate * usable_share;
        let mut own_rate = own_demand.base_rate + own_demand.priority_rate;
        let mut total_rate: f64 = demands.iter().map(|demand| demand.base_rate + demand.priority_rate).sum();
        if total_rate > usable_rate {
            return usable_rate * own_rate / total_rate;
        }
        for step in 0..STEP_COUNT {
            let step_rate: f64 = demands.iter().map(|demand| demand.step_rates[step]).sum();
            if total_rate + step_rate > usable_rate {
                let get_taken_rate =
                    |demand: &Demand| (demand.granted_rate - demand.step_rates[..step].iter().sum::<f64>()).max(0.0);
                let (earlier_demands, later_demands) = (&demands[..self.index], &demands[self.index + 1..]);
                let left_rate = usable_rate - total_rate - earlier_demands.iter().map(get_taken_rate).sum::<f64>();
                let unused_rate = left_rate - later_demands.iter().map(get_taken_rate).sum::<f64>();
                return own_rate + left_rate.min(get_taken_rate(&previous_demand)).max(unused_rate).max(0.0);
            }
            total_rate += step_rate;
            own_rate += own_demand.step_rates[step];
        }
        own_rate + (usable_rate - total_rate).max(0.0)
    }

    /// Returns what new feeds may take of `usable_share` of the limit: at any layer, and at the lowest video, which displaces
    /// higher renditions.
    pub fn get_spare_rates(&self, usable_share: f64) -> (f64, f64) {
        self.lock_demands().iter().fold(
            (self.total_rate * usable_share, self.total_rate * usable_share),
            |rates, demand| {
                let first_rate = demand.base_rate + demand.priority_rate;
                (
                    rates.0 - first_rate - demand.granted_rate,
                    rates.1 - first_rate - demand.granted_rate.min(demand.step_rates[0]),
                )
            },
        )
    }

    /// Adds a new feed to this endpoint's demand until its next update.
    pub fn add_feed(&self, request: &VideoRequest) {
        let demand = &mut self.lock_demands()[self.index];
        demand.base_rate += request.base_rate;
        demand.granted_rate += request.get_video_rate();
        demand
            .step_rates
            .iter_mut()
            .zip(&request.step_rates[..request.step_count])
            .for_each(|(sum, rate)| *sum += rate);
    }

    /// Returns the bytes that all endpoints have sent.
    pub fn get_sent_length(&self) -> u64 {
        self.demands.0.sent_length.load(Ordering::Relaxed)
    }

    /// Takes `length` bytes from the bucket, and returns when this endpoint may send again. Later sends of others do not
    /// postpone that, so the endpoints take turns.
    ///
    /// A bucket for each endpoint would hold a keyframe back at a fraction of the limit, and with it the endpoint's other links.
    pub fn record_send(&self, now: Instant, length: usize) -> Instant {
        let State { refill_time_ns, sent_length, .. } = &*self.demands.0;
        let duration_ns = (length as f64 / self.total_rate * 1e9) as u64;
        sent_length.fetch_add(length as u64, Ordering::Relaxed);
        refill_time_ns.fetch_max(now.as_micros().saturating_mul(1000), Ordering::Relaxed);
        let end_time_ns = refill_time_ns.fetch_add(duration_ns, Ordering::Relaxed).saturating_add(duration_ns);
        Instant::from_micros(end_time_ns.saturating_sub(BURST_DURATION_NS).div_ceil(1000))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_limits() -> [SharedLimit; 3] {
        let demands = EgressDemands::new(3);
        [0, 1, 2].map(|index| SharedLimit { total_rate: 1000.0, demands: demands.clone(), index })
    }

    fn get_available_rates(demands: [Demand; 3]) -> [f64; 3] {
        let limits = create_limits();
        limits.iter().zip(demands).for_each(|(limit, demand)| limit.set_demand(demand));
        [0, 1, 2].map(|index| limits[index].get_available_rate(&demands[index], 1.0))
    }

    fn create_demand(lowest_rate: f64, granted_rate: f64) -> Demand {
        let step_rates = [lowest_rate, 900.0, 0.0, 0.0, 0.0, 0.0, 0.0];
        Demand { base_rate: 100.0, priority_rate: 0.0, step_rates, granted_rate }
    }

    #[test]
    fn first_demands_that_exceed_the_limit_are_scaled_down_together() {
        let demands = [3000.0, 0.0, 1000.0].map(|rate| Demand {
            base_rate: rate / 4.0,
            priority_rate: rate * 0.75,
            ..Demand::default()
        });
        assert_eq!(get_available_rates(demands), [750.0, 0.0, 250.0]);
    }

    #[test]
    fn endpoint_may_grant_all_that_the_others_have_left() {
        let demands = [0.0, 400.0, 0.0].map(|granted_rate| create_demand(400.0, granted_rate));
        assert_eq!(get_available_rates(demands), [400.0, 800.0, 400.0]);
    }

    #[test]
    fn lowest_video_of_a_later_endpoint_precedes_higher_renditions() {
        let demands = [700.0, 0.0, 0.0].map(|granted_rate| create_demand(200.0, granted_rate));
        assert_eq!(get_available_rates(demands), [400.0, 300.0, 300.0]);
    }

    #[test]
    fn endpoints_take_turns_at_one_bucket() {
        let now = Instant::from_micros(5_000_000);
        let release_times = create_limits().map(|limit| limit.record_send(now, 500));
        assert_eq!(release_times, [5_480_000, 5_980_000, 6_480_000].map(Instant::from_micros));
    }
}
