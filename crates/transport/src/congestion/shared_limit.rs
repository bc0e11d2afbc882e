//! Divides one configured egress limit among the endpoints of a process, by their demands.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// The share of the limit that is always divided equally, so that an endpoint without media can still send.
const MIN_EQUAL_SHARE: f64 = 0.02;

/// The bytes per second that each endpoint needs, by its steering byte. Clones share their state.
#[derive(Clone)]
pub struct EgressDemands(Arc<[[AtomicU64; 2]]>);

impl EgressDemands {
    /// Returns the state of `endpoint_count` endpoints without demand.
    pub fn new(endpoint_count: u8) -> Self {
        Self((0..endpoint_count).map(|_| Default::default()).collect())
    }
}

/// One endpoint's part of a limit.
pub struct SharedLimit {
    pub total_rate: f64,
    pub demands: EgressDemands,
    pub index: usize,
}

impl SharedLimit {
    /// Sets the rate that the endpoint needs first, and what it needs beyond that.
    pub fn set_demand(&self, rates: [f64; 2]) {
        for (demand, rate) in self.demands.0[self.index].iter().zip(rates) {
            demand.store(rate as u64, Ordering::Relaxed);
        }
    }

    /// Returns the part of the endpoint's demands that fits, plus an equal part of the remainder.
    ///
    /// First demands are scaled down together. Further ones are met in the order of the endpoints, because a fraction of a
    /// video stream is of no use.
    pub fn get_rate(&self) -> f64 {
        let (mut own, mut earlier, mut total) = ([0.0; 2], [0.0; 2], [0.0; 2]);
        for (index, demands) in self.demands.0.iter().enumerate() {
            let rates = demands.each_ref().map(|demand| demand.load(Ordering::Relaxed) as f64);
            if index == self.index {
                (own, earlier) = (rates, total);
            }
            total = [total[0] + rates[0], total[1] + rates[1]];
        }
        let assignable_rate = self.total_rate * (1.0 - MIN_EQUAL_SHARE);
        let first_rate = assignable_rate.min(total[0]);
        let further_rate = (assignable_rate - first_rate).min(total[1]);
        let equal_rate = (self.total_rate - first_rate - further_rate) / self.demands.0.len() as f64;
        first_rate * own[0] / f64::max(total[0], 1.0) + (further_rate - earlier[1]).clamp(0.0, own[1]) + equal_rate
    }
}

#[test]
fn rates_sum_to_the_limit_and_cover_demands_that_fit() {
    for rates in [[0.0; 3], [900.0, 0.0, 50.0], [5000.0, 0.0, 1000.0]] {
        let demands = EgressDemands::new(3);
        let limits = [0, 1, 2].map(|index| SharedLimit { total_rate: 1000.0, demands: demands.clone(), index });
        limits.iter().zip(rates).for_each(|(limit, rate)| limit.set_demand([rate / 4.0, rate * 0.75]));
        assert!((limits.iter().map(SharedLimit::get_rate).sum::<f64>() - 1000.0).abs() < 1e-6, "{rates:?}");
        let is_fitting = rates.iter().sum::<f64>() < 1000.0;
        for (limit, rate) in limits.iter().zip(rates) {
            assert!(limit.get_rate() > if is_fitting { rate } else { 0.0 }, "{rates:?}");
        }
    }
}
