//! A worker's load against its limits: whom it refuses, whom it sheds, and whom it asks to move.
//!
//! | Pressure | Cause | Effect |
//! | --- | --- | --- |
//! | `None` | | Above 78% of a limit, or far above its zone's mean, it asks viewers to move |
//! | `Overloaded` | The thread is nearly always busy, or the audio nearly fills the configured egress | It also refuses new viewers and streams |
//! | `Saturated` | The thread is never idle, or the audio does not fit | It refuses every viewer, and sheds its newest |
//!
//! At any pressure, a thread whose batches are so late that viewers stall leaves out the video of its newest.

mod balance;
mod headroom;
mod join_burst;
mod load_meter;
mod survey;
#[cfg(test)]
mod tests;

use std::time::Duration;

use blindrelay_proto::timeouts::{MAX_SEND_INTERVAL, VIEWER_STALL_TIMEOUT};
use blindrelay_proto::{Entropy, Instant};
use blindrelay_session::message::FULL_LOAD;
use blindrelay_transport::{Endpoint, Event};

pub use self::balance::Plan;
use self::balance::{Balancer, CRITICAL_LOAD, MAX_MOVED_SHARE};
use self::headroom::{Headroom, ThreadSample};
use self::join_burst::{BURST_SEND_INTERVAL, JoinBurst};
pub use self::load_meter::{LoadMeter, Pressure};
use self::survey::Survey;
use crate::RelayConfig;

const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// The endpoint's budget starts to withhold video at this share of the configured egress.
const USABLE_EGRESS_SHARE: f64 = 0.8;
/// A worker is overloaded, or saturated, when its links need this share of it without any video.
const OVERLOADED_EGRESS_SHARE: f64 = 0.6;
const SATURATED_EGRESS_SHARE: f64 = 0.95;
/// The share of its viewers that a saturated worker sheds in one update. It stays saturated for a few more, until it has
/// caught up.
const SHED_SHARE: f64 = 0.05;
/// A thread that is saturated for more updates is far beyond its capacity, and sheds twice that share.
const MAX_CATCH_UP_UPDATE_COUNT: u64 = 4;
/// A thread that stays above this utilization for this many updates sheds the smaller share in each further one. Without
/// idle time it cannot catch up from a disturbance, and late viewers cost more, so it would saturate sooner or later.
const CRITICAL_UTILIZATION: f64 = 0.95;
const CRITICAL_UPDATE_COUNT: u64 = 4;
const CRITICAL_SHED_SHARE: f64 = 0.01;
/// A large keyframe keeps a full thread busy for seconds, which is harmless while its batches are less late than this. Later
/// ones make viewers stall, ping and search, which costs more and so makes them later still.
const MAX_LATENESS: Duration = Duration::from_millis(600);
/// A late thread suspends the video of this share of its viewers in each update, which frees time at once. Shedding as many
/// would cost their handshakes and joins, and keep them out for seconds.
const SUSPENDED_SHARE: f64 = 0.25;
/// A full thread sheds the smaller share in this many late updates, and then the larger one, as when there is no video.
const MAX_LATE_UPDATE_COUNT: u64 = 2;
/// A limit that overload has shown grows by this factor, and by one viewer, in each update without overload.
const LIMIT_GROWTH: f64 = 1.01;
/// A worker with fewer viewers probes other relays only in every `IDLE_PROBE_PERIOD`th update.
const MIN_BALANCED_VIEWER_COUNT: usize = 16;
const IDLE_PROBE_PERIOD: u64 = 4;
/// A worker at a critical load probes this many relays of its zone, and as many others, in each update.
const CRITICAL_PROBE_COUNT: usize = 4;

/// What a worker must do after an update.
#[derive(Default)]
pub struct Actions {
    pub moves: Option<Plan>,
    /// How many of its newest clients it must close.
    pub shed_count: usize,
    /// How many more of its newest viewers lose their video until the next keyframe.
    pub suspended_count: usize,
}

pub struct Capacity {
    pub load_meter: LoadMeter,
    /// The viewers of the relay's other workers, which count towards the same configured limit.
    pub sibling_viewer_count: usize,
    survey: Survey,
    balancer: Balancer,
    last_update: Instant,
    update_count: u64,
    last_sent_length: u64,
    /// Of all workers, in bytes per second, smoothed over about three updates.
    egress_rate: f64,
    /// The configured egress of all workers.
    max_egress_rate: Option<f64>,
    egress_pressure: Pressure,
    /// The viewers whose audio fits the configured egress.
    egress_viewer_limit: f64,
    was_overloaded: bool,
    /// The viewer count at which the thread or the network was last overloaded, with its growth since.
    learned_limit: f64,
    is_cpu_bound: bool,
    /// The consecutive updates above `CRITICAL_UTILIZATION`, those above `MAX_LATENESS`, and those with a saturated thread.
    critical_update_count: u64,
    late_update_count: u64,
    saturated_update_count: u64,
    headroom: Headroom,
    join_burst: JoinBurst,
}

impl Capacity {
    pub fn new(now: Instant, entropy: Entropy) -> Self {
        Self {
            load_meter: LoadMeter::default(),
            sibling_viewer_count: 0,
            survey: Survey::new(entropy),
            balancer: Balancer::default(),
            last_update: now,
            update_count: 0,
            last_sent_length: 0,
            egress_rate: 0.0,
            max_egress_rate: None,
            egress_pressure: Pressure::None,
            egress_viewer_limit: f64::INFINITY,
            was_overloaded: false,
            learned_limit: f64::INFINITY,
            is_cpu_bound: false,
            critical_update_count: 0,
            late_update_count: 0,
            saturated_update_count: 0,
            headroom: Headroom::default(),
            join_burst: JoinBurst::default(),
        }
    }

    pub fn get_pressure(&self) -> Pressure {
        // A thread that can still lengthen its send interval has room.
        let thread_pressure = if self.is_cpu_bound { self.load_meter.get_pressure() } else { Pressure::None };
        thread_pressure.max(self.egress_pressure)
    }

    /// Returns the number of viewers at which the worker refuses more.
    pub fn get_viewer_limit(&self, config: &RelayConfig) -> usize {
        // A waiting crowd would otherwise overload the thread again before its utilization shows that.
        let thread_limit = if self.is_cpu_bound { self.learned_limit } else { f64::INFINITY };
        let thread_limit = self.headroom.viewer_limit().unwrap_or(thread_limit);
        let configured_limit = config.max_viewer_count.saturating_sub(self.sibling_viewer_count);
        configured_limit.min(self.egress_viewer_limit.min(thread_limit).ceil() as usize)
    }

    /// Returns whether the thread's CPU time limits its viewers.
    pub fn is_thread_limited(&self) -> bool {
        self.is_cpu_bound || self.headroom.viewer_limit().is_some()
    }

    /// Adapts the send interval of `endpoint` to the thread's recent utilization, or to a burst of joins.
    pub fn update_send_interval(&mut self, now: Instant, endpoint: &mut Endpoint) {
        let has_backlog = endpoint.has_handshake_backlog(now);
        if has_backlog && !self.is_thread_limited() {
            self.join_burst.record_backlog(now, endpoint.get_send_interval());
        }
        let utilization = self.load_meter.recent_utilization();
        if self.join_burst.explains_utilization(now, self.load_meter.lateness()) {
            endpoint.record_transient_utilization(now, utilization);
            if has_backlog {
                endpoint.raise_send_interval(BURST_SEND_INTERVAL);
            }
        } else {
            endpoint.record_utilization(now, utilization);
        }
        endpoint.raise_send_interval(self.load_meter.take_catch_up_lateness());
    }

    /// Returns the share of the nearest configured limit that is in use, in millionths.
    fn get_configured_load(&self, config: &RelayConfig, viewer_count: usize) -> u32 {
        let egress_share = self.max_egress_rate.map_or(0.0, |rate| self.egress_rate / (rate * USABLE_EGRESS_SHARE));
        let relay_viewer_count = viewer_count + self.sibling_viewer_count;
        convert_to_load(egress_share.max(relay_viewer_count as f64 / config.max_viewer_count as f64))
    }

    /// Returns the load that handshakes state. It is `FULL_LOAD` only while the worker refuses new viewers.
    pub fn get_load(&self, config: &RelayConfig, viewer_count: usize) -> u32 {
        if viewer_count >= self.get_viewer_limit(config) || self.get_pressure() > Pressure::None {
            return FULL_LOAD;
        }
        self.get_configured_load(config, viewer_count).max(convert_to_load(viewer_count as f64 / self.learned_limit))
    }

    /// Returns how many other relays were probed recently, and how many of those did not answer.
    pub fn count_probed_relays(&self) -> (usize, usize) {
        let samples = self.survey.samples();
        (samples.len(), samples.values().filter(|sample| sample.load.is_none()).count())
    }

    /// Forgets the relays that the manifest of `config` no longer lists.
    pub fn handle_manifest_change(&mut self, config: &RelayConfig, endpoint: &mut Endpoint) {
        self.survey.drop_unlisted_relays(config, endpoint);
    }

    /// Returns whether `event` belongs to a probe of another relay.
    pub fn handle_event(
        &mut self,
        now: Instant,
        event: &Event,
        config: &RelayConfig,
        viewer_count: usize,
        endpoint: &mut Endpoint,
    ) -> bool {
        let own_load = self.get_configured_load(config, viewer_count);
        self.survey.handle_event(now, event, own_load, endpoint)
    }

    pub fn poll_timeout(&self) -> Instant {
        self.last_update + UPDATE_INTERVAL
    }

    /// Updates the measurements if that is due. `is_congested` says that the network deprives many viewers of video.
    pub fn advance(
        &mut self,
        now: Instant,
        config: &RelayConfig,
        viewer_count: usize,
        is_congested: bool,
        endpoint: &mut Endpoint,
    ) -> Actions {
        if now < self.poll_timeout() {
            return Actions::default();
        }
        self.update_egress(now, viewer_count, endpoint);
        self.last_update = now;
        self.update_count += 1;
        self.is_cpu_bound = is_cpu_bound(endpoint);

        // A single update with overload may be the peak of a keyframe or of a failover.
        let is_overloaded = self.get_pressure() > Pressure::None || is_congested;
        let busy_duration = self.load_meter.take_max_busy_duration();
        // Joins do not count towards the pressure, so without this each of them would justify the next.
        let is_behind = busy_duration >= VIEWER_STALL_TIMEOUT && self.is_cpu_bound;
        let is_lasting = (is_overloaded && self.was_overloaded) || is_behind;
        self.learned_limit = if let Some(limit) = self.headroom.viewer_limit() {
            limit.max(viewer_count as f64).max(1.0)
        } else if is_lasting && viewer_count > 0 {
            self.learned_limit.min(viewer_count as f64)
        } else {
            self.learned_limit * LIMIT_GROWTH + 1.0
        };
        let is_late = self.load_meter.take_max_lateness() >= MAX_LATENESS && self.is_cpu_bound;
        let shed_share = self.update_shed_share(is_late);
        let sample = ThreadSample {
            viewer_count,
            utilization: self.load_meter.utilization(),
            send_interval: endpoint.get_send_interval(),
            is_overloaded: is_lasting && self.is_cpu_bound,
            is_shedding: shed_share > 0.0,
            is_suspending: is_late,
            refusal_count: endpoint.get_refused_handshake_count(),
        };
        self.headroom.record_sample(now, &sample);
        let was_overloaded = std::mem::replace(&mut self.was_overloaded, is_overloaded);

        let load = self.get_load(config, viewer_count);
        let configured_load = self.get_configured_load(config, viewer_count);
        self.survey.expire(now, configured_load, endpoint);
        self.start_probes(now, config, viewer_count, load, endpoint);
        let egress_excess_count = if self.egress_pressure == Pressure::Saturated {
            viewer_count.saturating_sub(self.get_viewer_limit(config))
        } else {
            0
        };
        let mut moves =
            self.balancer.plan_moves(viewer_count, load, configured_load, is_overloaded, self.survey.samples());
        // A relay may have so few slots that one viewer makes the target as full as the source was. They would
        // exchange viewers forever, and each move occupies a free slot.
        if let Some(plan) = moves.as_mut().filter(|_| config.worker_count > 1 && !is_overloaded) {
            plan.max_load = plan.max_load.min(load - load / (viewer_count + self.sibling_viewer_count).max(1) as u32);
        }
        // Each worker rounds its moves up, so those with few viewers take turns. Together they would overfill the target.
        let move_period = (1.0 / (viewer_count as f64 * MAX_MOVED_SHARE)).clamp(1.0, config.worker_count.into()) as u64;
        moves.take_if(|_| !(self.update_count + u64::from(config.worker_index)).is_multiple_of(move_period));
        let actions = Actions {
            moves,
            shed_count: ((viewer_count as f64 * shed_share) as usize).max(egress_excess_count),
            suspended_count: if is_late { (viewer_count as f64 * SUSPENDED_SHARE) as usize } else { 0 },
        };
        if is_overloaded != was_overloaded || actions.shed_count + actions.suspended_count > 0 {
            tracing::info!(
                worker_index = config.worker_index,
                is_overloaded,
                viewer_count,
                shed_count = actions.shed_count,
                suspended_video_count = actions.suspended_count,
                utilization = sample.utilization,
                is_late,
                egress_pressure = ?self.egress_pressure,
                is_congested,
                "the worker's load changed"
            );
        }
        if let Some(plan) = &actions.moves {
            tracing::debug!(
                worker_index = config.worker_index,
                load,
                viewer_count = plan.viewer_count,
                "asking viewers to move"
            );
        }
        actions
    }

    /// Returns the share of its viewers that the worker sheds in this update. `is_late` says that its batches exceeded `MAX_LATENESS`.
    fn update_shed_share(&mut self, is_late: bool) -> f64 {
        self.late_update_count = if is_late { self.late_update_count + 1 } else { 0 };
        let is_critical = self.is_cpu_bound
            && !self.load_meter.is_catching_up()
            && self.load_meter.get_steady_utilization() > CRITICAL_UTILIZATION;
        self.critical_update_count = if is_critical { self.critical_update_count + 1 } else { 0 };
        let is_saturated = self.is_cpu_bound && self.load_meter.get_pressure() == Pressure::Saturated;
        self.saturated_update_count = if is_saturated { self.saturated_update_count + 1 } else { 0 };
        // A thread that a crowd has filled has no spare time to catch up from a peak, so it does not wait for saturation.
        let is_full = self.is_cpu_bound && self.headroom.viewer_limit().is_some();
        match self.get_pressure() {
            Pressure::Saturated if self.saturated_update_count > MAX_CATCH_UP_UPDATE_COUNT => 2.0 * SHED_SHARE,
            Pressure::Saturated => SHED_SHARE,
            _ if is_full && self.late_update_count > MAX_LATE_UPDATE_COUNT => SHED_SHARE,
            _ if is_full && is_late => CRITICAL_SHED_SHARE,
            _ if self.critical_update_count > CRITICAL_UPDATE_COUNT => CRITICAL_SHED_SHARE,
            _ => 0.0,
        }
    }

    fn update_egress(&mut self, now: Instant, viewer_count: usize, endpoint: &Endpoint) {
        self.max_egress_rate = endpoint.get_egress_limit();
        let Some(max_rate) = self.max_egress_rate else { return };
        let sent_length = endpoint.get_limited_length();
        let rate = sent_length.saturating_sub(self.last_sent_length) as f64 / (now - self.last_update).as_secs_f64();
        self.last_sent_length = sent_length;
        self.egress_rate += (rate - self.egress_rate) / 3.0;
        let base_share = endpoint.get_base_egress_share() * rate.max(self.egress_rate) / max_rate;
        self.egress_viewer_limit = if base_share > 0.0 && viewer_count > 0 {
            viewer_count as f64 * OVERLOADED_EGRESS_SHARE / base_share
        } else {
            f64::INFINITY
        };
        self.egress_pressure = match base_share {
            SATURATED_EGRESS_SHARE.. => Pressure::Saturated,
            OVERLOADED_EGRESS_SHARE.. => Pressure::Overloaded,
            _ => Pressure::None,
        };
    }

    fn start_probes(
        &mut self,
        now: Instant,
        config: &RelayConfig,
        viewer_count: usize,
        load: u32,
        endpoint: &mut Endpoint,
    ) {
        let (probed_count, unreachable_count) = self.count_probed_relays();
        let is_isolated = probed_count > 0 && unreachable_count == probed_count;
        let mut start_probe = |is_local| self.survey.start_probe(now, is_local, config, endpoint);
        if load > CRITICAL_LOAD {
            for _ in 0..CRITICAL_PROBE_COUNT {
                start_probe(true);
                start_probe(false);
            }
        } else if is_isolated || self.update_count % IDLE_PROBE_PERIOD == 1 {
            let is_local = (self.update_count / IDLE_PROBE_PERIOD).is_multiple_of(2);
            if !start_probe(is_local) {
                start_probe(!is_local);
            }
        } else if viewer_count >= MIN_BALANCED_VIEWER_COUNT {
            start_probe(true);
        }
    }
}

/// Returns whether the thread of `endpoint` needs more than the longest regular send interval.
pub fn is_cpu_bound(endpoint: &Endpoint) -> bool {
    endpoint.get_send_interval() > MAX_SEND_INTERVAL
}

/// Returns `share` in millionths, but less than `FULL_LOAD`.
fn convert_to_load(share: f64) -> u32 {
    ((share * f64::from(FULL_LOAD)) as u32).min(FULL_LOAD - 1)
}

#[test]
fn thread_that_was_overloaded_admits_viewers_back_slowly() {
    use blindrelay_transport::EndpointConfig;

    let mut entropy = Entropy::from_seed(1);
    let config = tests::create_config(&mut entropy);
    let mut capacity = Capacity::new(Instant::ZERO, entropy.fork());
    let mut endpoint = Endpoint::new(EndpointConfig::default(), entropy);
    let mut now = Instant::ZERO;
    // Each turn lasts 1 ms, of which the thread works for `work_us`.
    let mut get_limit_after = |turn_count: u64, work_us: u64| {
        for _ in 0..turn_count {
            now += Duration::from_millis(1);
            capacity.load_meter.record_turn(now, true, false);
            capacity.load_meter.record_work(now, now + Duration::from_micros(work_us));
            endpoint.record_utilization(now, capacity.load_meter.recent_utilization());
            capacity.advance(now, &config, 5000, false, &mut endpoint);
        }
        capacity.get_viewer_limit(&config)
    };
    assert_eq!(get_limit_after(10_000, 850), 50_000);
    assert_eq!(get_limit_after(5000, 980), 5000);
    assert!((5001..5500).contains(&get_limit_after(4000, 850)));
    assert_eq!(get_limit_after(3000, 300), 50_000);
}
