//! One configured egress limit for all endpoints of a process: a common token bucket, and a division by their demands.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use blindrelay_proto::Instant;

/// The bucket holds the bytes of this many nanoseconds.
const BURST_DURATION_NS: u64 = 20_000_000;

/// What one endpoint needs of the limit, in bytes per second.
#[derive(Clone, Copy, Default)]
pub struct Demand {
    /// Layer 0 of all links.
    pub base_rate: f64,
    /// The video of calls and relays, which precedes that of all viewers.
    pub priority_rate: f64,
    /// The viewers' video, as far as the endpoint has granted it.
    pub granted_rate: f64,
}

struct State {
    /// The fields of each endpoint's [`Demand`], by its steering byte.
    demands: Vec<[AtomicU64; 3]>,
    /// Whether each endpoint withholds a layer because of the limit.
    congestion_flags: Vec<AtomicBool>,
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
        let demands = (0..endpoint_count).map(|_| Default::default()).collect();
        let congestion_flags = (0..endpoint_count).map(|_| AtomicBool::new(false)).collect();
        Self(Arc::new(State {
            demands,
            congestion_flags,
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
    pub fn set_demand(&self, demand: Demand) {
        let rates = [demand.base_rate, demand.priority_rate, demand.granted_rate];
        for (field, rate) in self.demands.0.demands[self.index].iter().zip(rates) {
            field.store(rate as u64, Ordering::Relaxed);
        }
    }

    pub fn set_congested(&self, is_congested: bool) {
        self.demands.0.congestion_flags[self.index].store(is_congested, Ordering::Relaxed);
    }

    /// Returns whether the limit makes any endpoint withhold a layer.
    pub fn is_congested(&self) -> bool {
        self.demands.0.congestion_flags.iter().any(|flag| flag.load(Ordering::Relaxed))
    }

    fn sum_demands(&self, indexes: impl Iterator<Item = usize>) -> Demand {
        indexes.fold(Demand::default(), |sum, index| {
            let rates = self.demands.0.demands[index].each_ref().map(|field| field.load(Ordering::Relaxed) as f64);
            Demand {
                base_rate: sum.base_rate + rates[0],
                priority_rate: sum.priority_rate + rates[1],
                granted_rate: sum.granted_rate + rates[2],
            }
        })
    }

    /// Returns the sum of the other endpoints' demands.
    pub fn get_sibling_demand(&self) -> Demand {
        self.sum_demands((0..self.demands.0.demands.len()).filter(|index| *index != self.index))
    }

    /// Returns the most that the endpoint may grant its links, which need `first_rate` before any viewer's video.
    ///
    /// First demands are scaled down together. Viewers' video gets what earlier endpoints have left, because a fraction
    /// of a video stream is of no use.
    pub fn get_available_rate(&self, first_rate: f64) -> f64 {
        let siblings = self.get_sibling_demand();
        let total_first_rate = first_rate + siblings.base_rate + siblings.priority_rate;
        if total_first_rate > self.total_rate {
            return self.total_rate * first_rate / total_first_rate;
        }
        first_rate + (self.total_rate - total_first_rate - self.sum_demands(0..self.index).granted_rate).max(0.0)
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

    #[test]
    fn first_demands_that_exceed_the_limit_are_scaled_down_together() {
        let (limits, rates) = (create_limits(), [3000.0, 0.0, 1000.0]);
        for (limit, rate) in limits.iter().zip(rates) {
            limit.set_demand(Demand { base_rate: rate / 4.0, priority_rate: rate * 0.75, granted_rate: 0.0 });
        }
        assert_eq!([0, 1, 2].map(|index| limits[index].get_available_rate(rates[index])), [750.0, 0.0, 250.0]);
    }

    #[test]
    fn later_endpoint_may_grant_all_that_earlier_ones_have_left() {
        let limits = create_limits();
        for (limit, granted_rate) in limits.iter().zip([0.0, 400.0, 0.0]) {
            limit.set_demand(Demand { base_rate: 100.0, priority_rate: 0.0, granted_rate });
        }
        assert_eq!(limits.each_ref().map(|limit| limit.get_available_rate(100.0)), [800.0, 800.0, 400.0]);
    }

    #[test]
    fn endpoints_take_turns_at_one_bucket() {
        let now = Instant::from_micros(5_000_000);
        let release_times = create_limits().map(|limit| limit.record_send(now, 500));
        assert_eq!(release_times, [5_480_000, 5_980_000, 6_480_000].map(Instant::from_micros));
    }
}
