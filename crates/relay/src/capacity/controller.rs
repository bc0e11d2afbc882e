//! Turns a worker's load into its limits. See `journal/fair-degradation.md`.
//!
//! Calls and the viewers' audio are the **base load** of the thread and of the configured egress. Only that decides who is
//! admitted. Video gets the remainder, which the endpoint's budget divides by rendition, so a failover displaces video first.
//!
//! **Work** is measured in the bytes whose sending takes as long. The weights need only be roughly right, because the
//! thread's measured speed scales them.

use std::time::Duration;

use blindrelay_proto::timeouts::{MAX_INTERVAL_STRETCH, MAX_SEND_INTERVAL};
use blindrelay_transport::{VideoLimit, ViewerRates};

/// The work of one system call that sends, of one received datagram, and of one handshake with its hello.
const SEND_WORK: f64 = 10_000.0;
const RECEIVE_WORK: f64 = 5000.0;
const HANDSHAKE_WORK: f64 = 300_000.0;
const TLS_HANDSHAKE_WORK: f64 = 400_000.0;
/// The work of a handshake together with the datagrams of the join that follows.
const JOIN_WORK: f64 = 500_000.0;
/// The work per second of a viewer's batches and reports at the longest send interval, without their bytes.
const VIEWER_WORK: f64 = 5.0 * SEND_WORK + 5.0 * RECEIVE_WORK;
const CALL_BUNDLE_WORK: f64 = SEND_WORK + 2.0 * RECEIVE_WORK;
/// Fixed costs dominate a less busy thread, so it has no measured speed. No thread counts as slower than `MIN_SPEED`, in
/// work per second, which is a 500th of a server core.
const MIN_UTILIZATION: f64 = 0.5;
const MIN_SPEED: f64 = 5e6;
/// Video fills the thread up to this utilization. Keyframes need the rest.
const VIDEO_UTILIZATION: f64 = 0.88;
/// The first viewer loses its last rendition only above this one. The measured speed varies by several percent from second
/// to second, and a viewer that has lost its video waits for a keyframe.
const WITHHOLDING_UTILIZATION: f64 = 0.96;
/// Up to this one, the half second of video that a crowd has missed is sent within about a second.
const CATCH_UP_UTILIZATION: f64 = 0.7;
/// The least and the most of a thread without spare time that joins get.
const MIN_JOIN_SHARE: f64 = 0.05;
const MAX_JOIN_SHARE: f64 = 0.6;
/// Handshakes that have waited in more updates than this displace the lowest video, down to this share of the thread.
const MAX_BURST_UPDATE_COUNT: u32 = 16;
const MIN_VIDEO_SHARE: f64 = 0.1;
/// Later batches make viewers stall, ping and search. A utilization cannot exceed 1, so it then counts by this factor.
const MAX_LATENESS: Duration = Duration::from_millis(600);
const LATE_FACTOR: f64 = 1.33;
/// A crowd of resumptions adds up to this much. That ends by itself, and sooner than withheld video would return.
const CROWD_LATENESS: Duration = Duration::from_millis(500);
/// The weight of one sample in each mean.
const SMOOTHING_WEIGHT: f64 = 0.25;
/// The most viewers that one update sheds.
const MAX_SHED_SHARE: f64 = 0.05;
/// The endpoint's budget starts to withhold video at this share of the configured egress.
const USABLE_EGRESS_SHARE: f64 = 0.8;
/// The viewer count at which the network was congested grows by this factor, and by half a viewer, in each later update.
const NETWORK_LIMIT_GROWTH: f64 = 1.005;

const THREAD_THRESHOLDS: Thresholds = Thresholds { join: 0.85, resume: 0.94, shed: 0.97 };
const EGRESS_THRESHOLDS: Thresholds = Thresholds { join: 0.6, resume: 0.75, shed: 0.95 };

/// The base loads up to which joiners and resuming viewers are admitted, and above which viewers are shed.
struct Thresholds {
    join: f64,
    resume: f64,
    shed: f64,
}

/// Whom the base load admits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AdmissionState {
    Open,
    /// The remaining room is for failovers and calls.
    Reserved,
    /// The base load does not fit.
    Saturated,
}

/// What a worker has done in each second.
#[derive(Clone, Copy, Debug, Default)]
pub struct OperationRates {
    pub sends: f64,
    pub received_datagrams: f64,
    pub handshakes: f64,
    /// They lower no limit, because anybody can cause them.
    pub tls_handshakes: f64,
    pub call_bundles: f64,
    /// To all peers, and to viewers.
    pub bytes: f64,
    pub viewer_bytes: f64,
}

/// The measurements since the previous update.
#[derive(Clone, Copy, Debug, Default)]
pub struct LoadSample {
    pub viewer_count: usize,
    /// `None` while the thread catches up from a pause, which says nothing about its speed.
    pub utilization: Option<f64>,
    pub operations: OperationRates,
    pub send_interval: Duration,
    /// The longest wait of a batch.
    pub lateness: Duration,
    /// Whether a recent crowd of resumptions explains some of that.
    pub has_crowd_backlog: bool,
    pub has_handshake_backlog: bool,
    pub viewer_rates: ViewerRates,
    /// The used share of the configured egress, and the part of that which is no video.
    pub egress_share: f64,
    pub base_egress_share: f64,
    /// Whether the network deprives many viewers of a layer.
    pub is_congested: bool,
}

impl LoadSample {
    fn is_late(&self) -> bool {
        let max_lateness = if self.has_crowd_backlog { MAX_LATENESS + CROWD_LATENESS } else { MAX_LATENESS };
        self.lateness >= max_lateness && self.send_interval > MAX_SEND_INTERVAL && self.utilization.is_some()
    }
}

/// What a worker may serve until the next update.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limits {
    pub state: AdmissionState,
    /// The viewer counts below which the base load admits a joiner, and a resuming viewer.
    pub join_limit: usize,
    pub resume_limit: usize,
    /// How many of its newest viewers the worker closes.
    pub shed_count: usize,
    /// The viewers' video that a busy thread has time for.
    pub video: Option<VideoLimit>,
    /// The time between two handshakes while other work is due.
    pub handshake_interval: Duration,
    /// The time that a busy thread needs for a join or a resumption.
    pub join_duration: Duration,
    /// The viewer count up to which the thread has the time for the video that a crowd has missed.
    pub catch_up_limit: usize,
    /// The used share of the configured egress, and the highest share that the viewers seek of any resource.
    pub egress_load: f64,
    pub load: f64,
}

impl Limits {
    pub const NONE: Self = Self {
        state: AdmissionState::Open,
        join_limit: usize::MAX,
        resume_limit: usize::MAX,
        shed_count: 0,
        video: None,
        handshake_interval: Duration::ZERO,
        join_duration: Duration::ZERO,
        catch_up_limit: usize::MAX,
        egress_load: 0.0,
        load: 0.0,
    };

    /// Restricts the limits to a resource of which calls take `fixed_share`, and each viewer's audio `viewer_share`.
    fn add_resource(&mut self, viewer_count: usize, fixed_share: f64, viewer_share: f64, thresholds: &Thresholds) {
        let get_limit = |threshold: f64| ((threshold - fixed_share) / viewer_share).ceil() as usize;
        self.join_limit = self.join_limit.min(get_limit(thresholds.join));
        self.resume_limit = self.resume_limit.min(get_limit(thresholds.resume));
        self.state = self.state.max(match fixed_share + viewer_share * viewer_count as f64 {
            share if share > thresholds.shed => AdmissionState::Saturated,
            share if share >= thresholds.join => AdmissionState::Reserved,
            _ => AdmissionState::Open,
        });
    }
}

/// The means that the limits follow. It reads no clock and no other state.
#[derive(Default)]
pub struct AdmissionController {
    utilization: f64,
    /// The utilization without joins and at the longest send interval, and the modelled work that causes it.
    steady_utilization: f64,
    steady_work: f64,
    call_work: f64,
    join_work: f64,
    /// The consecutive updates in which handshakes have waited.
    backlog_update_count: u32,
    /// The wire bytes per second of one viewer without video.
    audio_rate: f64,
    egress_share: f64,
    base_egress_share: f64,
    viewer_count: f64,
    /// The viewer count at which the network was last congested, with its growth since.
    network_limit: Option<f64>,
    was_congested: bool,
}

impl AdmissionController {
    pub fn update(&mut self, sample: &LoadSample) -> Limits {
        let mut limits = Limits::NONE;
        let viewer_count = sample.viewer_count as f64;

        update_mean(&mut self.egress_share, sample.egress_share);
        update_mean(&mut self.base_egress_share, sample.egress_share * sample.base_egress_share);
        update_mean(&mut self.viewer_count, viewer_count);
        let (fixed_share, viewer_share) = match sample.viewer_count {
            0 => (self.base_egress_share, 0.0),
            _ => (0.0, self.base_egress_share / self.viewer_count),
        };
        limits.add_resource(sample.viewer_count, fixed_share, viewer_share, &EGRESS_THRESHOLDS);
        limits.egress_load = self.egress_share / USABLE_EGRESS_SHARE;
        let mut may_shed = limits.state == AdmissionState::Saturated;

        // A single congested update may be the peak of a keyframe or of a failover.
        let was_congested = std::mem::replace(&mut self.was_congested, sample.is_congested);
        self.network_limit = match self.network_limit {
            limit if sample.is_congested && was_congested => Some(limit.unwrap_or(f64::MAX).min(viewer_count.max(1.0))),
            limit => limit.map(|limit| limit * NETWORK_LIMIT_GROWTH + 0.5),
        };
        limits.load = limits.egress_load.max(self.network_limit.map_or(0.0, |limit| viewer_count / limit));

        self.backlog_update_count = if sample.has_handshake_backlog { self.backlog_update_count + 1 } else { 0 };
        if let Some(speed) = self.update_speed(sample) {
            let viewer_work = VIEWER_WORK + self.audio_rate;
            limits.add_resource(sample.viewer_count, self.call_work / speed, viewer_work / speed, &THREAD_THRESHOLDS);
            let base_work = self.call_work + viewer_work * viewer_count;
            let spare_work = speed * VIDEO_UTILIZATION - base_work;
            let max_join_work = (speed - base_work).clamp(speed * MIN_JOIN_SHARE, speed * MAX_JOIN_SHARE);
            limits.handshake_interval = Duration::from_secs_f64(JOIN_WORK / max_join_work);
            limits.join_duration = Duration::from_secs_f64(JOIN_WORK / speed);
            let playing_work = viewer_work + sample.viewer_rates.sought_video / viewer_count.max(1.0);
            limits.catch_up_limit = ((speed * CATCH_UP_UTILIZATION - self.call_work) / playing_work) as usize;
            // Joins displace the higher renditions at once. A short burst is over before the lowest video could restart.
            let join_work = if sample.has_handshake_backlog { max_join_work } else { self.join_work };
            let is_lasting = self.backlog_update_count > MAX_BURST_UPDATE_COUNT;
            let kept_work = if is_lasting { speed * MIN_VIDEO_SHARE } else { f64::INFINITY };
            let is_overloaded =
                (sample.viewer_rates.withholds_lowest_video && !sample.has_crowd_backlog) || sample.is_late();
            let lowest_work = if is_overloaded { spare_work } else { speed * WITHHOLDING_UTILIZATION - base_work };
            limits.video = Some(VideoLimit {
                rate: (spare_work - join_work).max(0.0),
                lowest_rate: lowest_work.min(kept_work.max(spare_work - join_work)).max(0.0),
                is_urgent: sample.is_late(),
            });
            limits.load = limits.load.max((base_work + sample.viewer_rates.sought_video) / (speed * VIDEO_UTILIZATION));
            // The weights may overstate the audio's part, which shows only once the video has stopped.
            may_shed |= sample.viewer_rates.granted_video == 0.0
                && sample.utilization.is_some()
                && self.utilization > THREAD_THRESHOLDS.shed
                && self.join_work < speed * MIN_JOIN_SHARE;
        }
        if may_shed && limits.state == AdmissionState::Saturated {
            let max_count = (viewer_count * MAX_SHED_SHARE).ceil() as usize;
            limits.shed_count = sample.viewer_count.saturating_sub(limits.resume_limit).min(max_count);
        }
        limits
    }

    /// Returns the modelled work that the thread could do in a second, if it is busy enough to show that.
    fn update_speed(&mut self, sample: &LoadSample) -> Option<f64> {
        if let Some(utilization) = sample.utilization {
            let OperationRates {
                sends,
                received_datagrams,
                handshakes,
                tls_handshakes,
                call_bundles,
                bytes,
                viewer_bytes,
            } = sample.operations;
            let viewer_count = sample.viewer_count as f64;
            let modelled_work = call_bundles * CALL_BUNDLE_WORK + viewer_count * VIEWER_WORK + viewer_bytes;
            let work = sends * SEND_WORK + received_datagrams * RECEIVE_WORK + bytes;
            // A longer interval would save the work beyond the model. At the longest one, nothing is left to save.
            let interval_share = sample.send_interval.div_duration_f64(MAX_SEND_INTERVAL + MAX_INTERVAL_STRETCH);
            let excess_work = (work - modelled_work).max(0.0);
            let avoidable_work =
                excess_work.min(self.join_work.max(handshakes * JOIN_WORK) + excess_work * (1.0 - interval_share));
            let handshake_work = handshakes * HANDSHAKE_WORK + tls_handshakes * TLS_HANDSHAKE_WORK;
            let steady_share = (work - avoidable_work) / (work + handshake_work).max(1.0);
            let steady_utilization = utilization * steady_share * if sample.is_late() { LATE_FACTOR } else { 1.0 };
            let ViewerRates { base, granted_video, .. } = sample.viewer_rates;
            let audio_rate = viewer_bytes * base / (base + granted_video).max(1.0) / viewer_count.max(1.0);
            update_mean(&mut self.utilization, utilization);
            update_mean(&mut self.steady_utilization, steady_utilization);
            update_mean(&mut self.steady_work, modelled_work);
            update_mean(&mut self.call_work, call_bundles * CALL_BUNDLE_WORK);
            update_mean(&mut self.join_work, handshakes * JOIN_WORK);
            update_mean(&mut self.audio_rate, audio_rate);
        }
        let is_busy = self.utilization.max(sample.utilization.unwrap_or(0.0)) > MIN_UTILIZATION;
        is_busy.then(|| (self.steady_work / self.steady_utilization).max(MIN_SPEED))
    }
}

fn update_mean(mean: &mut f64, sample: f64) {
    *mean += (sample - *mean) * SMOOTHING_WEIGHT;
}
