//! A worker's load against its limits: whom it admits and sheds, how much video it sends, and whom it asks to move.

mod balance;
mod controller;
mod crowd;
mod load_meter;
mod survey;
#[cfg(test)]
mod tests;
mod tls_budget;

use std::time::Duration;

use blindrelay_proto::timeouts::{MAX_INTERVAL_STRETCH, MAX_ROUND_TRIP, MAX_SEND_INTERVAL};
use blindrelay_proto::{Entropy, Instant};
use blindrelay_session::LinkRole;
use blindrelay_session::message::FULL_LOAD;
use blindrelay_transport::{Endpoint, TRAFFIC_CLASS_COUNT};

pub use self::balance::Plan;
use self::balance::{Balancer, WorkerLoad};
use self::controller::{AdmissionController, LoadSample, OperationRates};
pub use self::controller::{AdmissionState, Limits};
use self::crowd::CrowdDetector;
use self::load_meter::LoadMeter;
use self::survey::Survey;
use self::tls_budget::TlsBudget;
use crate::RelayConfig;

const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
const LONGEST_SEND_INTERVAL: Duration = MAX_SEND_INTERVAL.saturating_add(MAX_INTERVAL_STRETCH);

/// What the worker knows beyond its endpoint and its load meter.
pub struct PeerLoad {
    pub viewer_count: usize,
    /// The bundles of calls since the last update.
    pub call_bundle_count: u32,
    /// Whether the network deprives many viewers of a layer.
    pub is_congested: bool,
}

/// Samples a worker's load for its [`AdmissionController`] and its [`Balancer`].
pub struct Capacity {
    pub load_meter: LoadMeter,
    pub crowd_detector: CrowdDetector,
    pub survey: Survey,
    /// The viewers of the relay's other workers, which count towards the same configured limit.
    pub sibling_viewer_count: usize,
    controller: AdmissionController,
    limits: Limits,
    balancer: Balancer,
    tls_budget: TlsBudget,
    last_update: Instant,
    update_count: u64,
    /// The endpoint's totals at that time: the bytes of each traffic class, and those under the configured egress.
    sent_lengths: [u64; TRAFFIC_CLASS_COUNT],
    limited_length: u64,
}

impl Capacity {
    pub fn new(now: Instant, entropy: Entropy) -> Self {
        Self {
            load_meter: LoadMeter::default(),
            crowd_detector: CrowdDetector::default(),
            survey: Survey::new(entropy),
            sibling_viewer_count: 0,
            controller: AdmissionController::default(),
            limits: Limits::NONE,
            balancer: Balancer::default(),
            tls_budget: TlsBudget::default(),
            last_update: now,
            update_count: 0,
            sent_lengths: [0; TRAFFIC_CLASS_COUNT],
            limited_length: 0,
        }
    }

    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    /// Returns the number of viewers at which the worker refuses a joiner, or a viewer that `is_resuming`.
    pub fn get_viewer_limit(&self, config: &RelayConfig, is_resuming: bool) -> usize {
        let limit = if is_resuming { self.limits.resume_limit } else { self.limits.join_limit };
        limit.min(config.max_viewer_count.saturating_sub(self.sibling_viewer_count))
    }

    /// Adapts the send interval of `endpoint` to the thread's utilization. Waiting handshakes and late batches
    /// need the time before that shows.
    pub fn update_send_interval(&mut self, now: Instant, endpoint: &mut Endpoint) {
        endpoint.record_utilization(now, self.load_meter.recent_utilization());
        if endpoint.has_handshake_backlog(now) {
            endpoint.raise_send_interval(MAX_SEND_INTERVAL / 2);
        }
        let lateness = self.load_meter.period.lateness;
        if self.load_meter.is_catching_up(now) || (self.limits.video.is_some() && lateness > MAX_SEND_INTERVAL) {
            endpoint.raise_send_interval(lateness);
        }
    }

    /// Records that a viewer resumes at a worker with `viewer_count` others.
    ///
    /// A crowd gets the time that the longest send interval saves, and the next batches tell all viewers to ping later.
    pub fn record_resumption(&mut self, now: Instant, viewer_count: usize, endpoint: &mut Endpoint) {
        // After a pause, the crowd is the worker's own, whose links recover by themselves.
        if !self.crowd_detector.record_resumption(now, &self.limits) || self.load_meter.is_catching_up(now) {
            return;
        }
        endpoint.raise_send_interval(LONGEST_SEND_INTERVAL);
        if !self.crowd_detector.can_catch_up(viewer_count + endpoint.get_waiting_viewer_count())
            || self.load_meter.period.lateness > LONGEST_SEND_INTERVAL
        {
            endpoint.skip_backlogs_until(now + MAX_ROUND_TRIP);
        }
    }

    /// Records `started_count` TLS handshakes, and returns how many may start in a second.
    pub fn update_tls_rate(&mut self, now: Instant, started_count: usize) -> f64 {
        self.load_meter.period.tls_handshake_count += started_count;
        self.tls_budget.update(now, started_count, self.load_meter.recent_utilization(), self.limits.handshake_interval)
    }

    fn get_slot_share(&self, config: &RelayConfig, viewer_count: usize) -> f64 {
        (viewer_count + self.sibling_viewer_count) as f64 / config.max_viewer_count as f64
    }

    /// Returns the share of the nearest configured limit that is in use, in millionths.
    pub fn get_configured_load(&self, config: &RelayConfig, viewer_count: usize) -> u32 {
        convert_to_load(self.limits.egress_load.max(self.get_slot_share(config, viewer_count)))
    }

    /// Returns the load that handshakes state. It is `FULL_LOAD` only while the worker refuses joiners.
    pub fn get_load(&self, config: &RelayConfig, viewer_count: usize) -> u32 {
        if viewer_count >= self.get_viewer_limit(config, false) {
            return FULL_LOAD;
        }
        convert_to_load(self.limits.load.max(self.get_slot_share(config, viewer_count)))
    }

    pub fn poll_timeout(&self) -> Instant {
        self.last_update + UPDATE_INTERVAL
    }

    /// Returns whether the latest update was one of those, twice a second, in which the worker balances its load.
    pub fn is_balancing(&self) -> bool {
        self.update_count.is_multiple_of(2)
    }

    /// Updates the limits, and returns the viewers to move. Call it at `poll_timeout`.
    pub fn update(
        &mut self,
        now: Instant,
        config: &RelayConfig,
        peers: &PeerLoad,
        endpoint: &mut Endpoint,
    ) -> Option<Plan> {
        let sample = self.take_sample(now, peers, endpoint);
        let limits = self.controller.update(&sample);
        let previous_state = std::mem::replace(&mut self.limits, limits).state;
        if limits.state != previous_state || limits.shed_count > 0 {
            tracing::info!(config.worker_index, peers.viewer_count, ?limits, "the worker's admission changed");
        }
        if limits.video.is_some() {
            tracing::trace!(config.worker_index, ?sample, ?limits, "the worker's limits were updated");
        }
        if sample.viewer_rates.withholds_lowest_video {
            endpoint.counters_mut().increment("video_withheld");
        }
        // Spare time goes to the video of further viewers before it shortens the delay.
        if limits.video.is_some_and(|limit| {
            sample.viewer_rates.withholds_lowest_video && limit.lowest_rate < sample.viewer_rates.sought_video
        }) && !endpoint.is_egress_congested()
        {
            endpoint.raise_send_interval(LONGEST_SEND_INTERVAL);
        }
        endpoint.set_video_limit(now, limits.video);
        self.update_count += 1;
        if !self.is_balancing() {
            return None;
        }
        let load = WorkerLoad {
            viewer_count: peers.viewer_count,
            sibling_viewer_count: self.sibling_viewer_count,
            stated: self.get_load(config, peers.viewer_count),
            configured: self.get_configured_load(config, peers.viewer_count),
            slots: convert_to_load(self.get_slot_share(config, peers.viewer_count)),
            is_overloaded: peers.is_congested || limits.load > 1.0 || limits.state > AdmissionState::Open,
            withholds_lowest_video: sample.viewer_rates.withholds_lowest_video || limits.state > AdmissionState::Open,
        };
        self.survey.advance(now, config, &load, endpoint);
        self.balancer.plan_worker_moves(config, &load, self.survey.samples())
    }

    fn take_sample(&mut self, now: Instant, peers: &PeerLoad, endpoint: &Endpoint) -> LoadSample {
        let duration_s = (now - std::mem::replace(&mut self.last_update, now)).as_secs_f64();
        let get_rate = |last_total: &mut u64, total| (total - std::mem::replace(last_total, total)) as f64 / duration_s;
        let byte_rates: [f64; TRAFFIC_CLASS_COUNT] =
            std::array::from_fn(|class| get_rate(&mut self.sent_lengths[class], endpoint.get_sent_length(class)));
        let limited_rate = get_rate(&mut self.limited_length, endpoint.get_limited_length());
        let period = std::mem::take(&mut self.load_meter.period);
        let utilization = (period.busy_duration.as_secs_f64() / duration_s).min(1.0);
        LoadSample {
            viewer_count: peers.viewer_count,
            utilization: (!self.load_meter.is_catching_up(now)).then_some(utilization),
            operations: OperationRates {
                sends: period.send_count as f64 / duration_s,
                received_datagrams: period.received_count as f64 / duration_s,
                handshakes: period.handshake_count as f64 / duration_s,
                tls_handshakes: period.tls_handshake_count as f64 / duration_s,
                call_bundles: f64::from(peers.call_bundle_count) / duration_s,
                bytes: byte_rates.iter().sum(),
                viewer_bytes: byte_rates[LinkRole::Viewer.get_config().traffic_class],
            },
            send_interval: endpoint.get_send_interval(),
            lateness: period.lateness,
            has_crowd_backlog: self.crowd_detector.has_backlog(now),
            has_handshake_backlog: endpoint.has_handshake_backlog(now) && !endpoint.can_defer_handshakes(now),
            viewer_rates: endpoint.get_viewer_rates(),
            egress_share: endpoint.get_egress_limit().map_or(0.0, |limit| limited_rate / limit),
            base_egress_share: endpoint.get_base_egress_share(),
            is_congested: peers.is_congested,
        }
    }
}

/// Returns `share` in millionths, but less than `FULL_LOAD`.
fn convert_to_load(share: f64) -> u32 {
    ((share * f64::from(FULL_LOAD)) as u32).min(FULL_LOAD - 1)
}
