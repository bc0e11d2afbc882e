//! The report's fields. Other people's readers rely on these names: add fields freely, and rename none.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::record::{Delivery, ExemptionReason, Histogram, LeakSearch, PARTS_PER_MILLION, WaitKind};

/// A summary of durations in milliseconds. The quantiles of an empty distribution are null.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct Distribution {
    pub count: u64,
    pub p50: Option<u64>,
    pub p99: Option<u64>,
    pub p999: Option<u64>,
    pub max: Option<u64>,
}

impl<const DIGITS: u8> From<&Histogram<DIGITS>> for Distribution {
    fn from(histogram: &Histogram<DIGITS>) -> Self {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| histogram.get_quantile(quantile));
        Self { count: histogram.get_count(), p50, p99, p999, max }
    }
}

impl FromIterator<u64> for Distribution {
    fn from_iter<I: IntoIterator<Item = u64>>(values: I) -> Self {
        let mut histogram = Histogram::<3>::default();
        values.into_iter().for_each(|value| histogram.record_value(value));
        Self::from(&histogram)
    }
}

/// Returns `numerator / denominator`, or `None` if the denominator is 0.
pub(super) fn divide(numerator: f64, denominator: f64) -> Option<f64> {
    (denominator > 0.0).then(|| numerator / denominator)
}

pub(super) fn compute_percent(part: u64, whole: u64) -> Option<f64> {
    divide(100.0 * part as f64, whole as f64)
}

/// How well frames reached a set of receivers. A share of nothing is null.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct DeliveryReport {
    /// The frames that were due.
    pub frame_count: u64,
    /// The accepted share of the due frames.
    pub delivered_percent: Option<f64>,
    /// The accepted share of the genuine frames that arrived whole.
    pub decoded_percent: Option<f64>,
    /// `delivered_percent` of the client at the 1st percentile.
    pub worst_percentile_delivered_percent: Option<f64>,
    /// The share of video frames that were missing or late, or that followed a missing one before the next keyframe.
    pub frozen_percent: Option<f64>,
    /// From capture to acceptance.
    pub delay_ms: Distribution,
}

impl DeliveryReport {
    /// Summarizes `delivery`. Unless `has_arrivals`, nothing observed what arrived, so the decoded share is unknown.
    pub(super) fn new<const DIGITS: u8>(delivery: &Delivery<DIGITS>, has_arrivals: bool) -> Self {
        let counts = &delivery.counts;
        let decoded_percent = compute_percent(counts.accepted_count, counts.accepted_count + counts.undecoded_count);
        let worst_loss_ppm = delivery.client_loss_ppm.get_quantile(0.99);
        Self {
            frame_count: counts.due_count,
            delivered_percent: compute_percent(counts.accepted_count, counts.due_count),
            decoded_percent: decoded_percent.filter(|_| has_arrivals),
            worst_percentile_delivered_percent: worst_loss_ppm
                .and_then(|loss_ppm| compute_percent(PARTS_PER_MILLION.saturating_sub(loss_ppm), PARTS_PER_MILLION)),
            frozen_percent: compute_percent(counts.frozen_count, counts.video_count),
            delay_ms: Distribution::from(&delivery.delay_ms),
        }
    }
}

/// Delivery over the whole run and over its steady part.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct Deliveries {
    pub all: DeliveryReport,
    pub steady: DeliveryReport,
}

/// One second of a timeline.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TimelineEntry {
    /// The start of the second.
    pub time_s: u32,
    /// The viewers, or call parties, that had started and not left.
    pub viewer_count: u64,
    /// Those that accepted a frame during the second.
    pub playing_count: u64,
    /// The frames that were captured during the second.
    #[serde(flatten)]
    pub delivery: DeliveryReport,
}

/// The results of a set of viewers.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct AudienceReport {
    /// `all` and `steady`.
    #[serde(flatten)]
    pub deliveries: Deliveries,
    /// The audio track alone.
    pub audio: Deliveries,
    /// From a viewer's first datagram to its first accepted keyframe.
    pub join_ms: Distribution,
    /// From a relay fault or rebinding that cut a viewer off to its next accepted frame that was sent after it.
    pub resume_ms: Distribution,
    /// The same, to its next video frame that was not frozen.
    pub video_resume_ms: Distribution,
    /// As `resume_ms`, from the start of a restarted publisher, with the joins that begin before the last one ends.
    pub restart_resume_ms: Distribution,
    /// UDP payload bytes sent to the viewers / media bytes due to them, after the ramps.
    pub wire_ratio: Option<f64>,
    /// What the competing flows of one link delivered together, as a mean over the links.
    pub competing_kbps: Option<f64>,
    /// The share of the pictures due in steady time that each rendition supplied, by its number from 1.
    pub rendition_percent: BTreeMap<usize, f64>,
    /// The changes of rendition in a minute of one viewer's steady time.
    pub rendition_switches_per_minute: Option<f64>,
    /// The gaps that viewers reported although no frame was missing.
    pub false_gap_count: u64,
}

/// The `viewers` object.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ViewersReport {
    /// The whole audience.
    #[serde(flatten)]
    pub total: AudienceReport,
    /// By the name of the link profile.
    pub by_link: BTreeMap<String, AudienceReport>,
    /// By the name of the broadcast. The streams of a broadcast with several also appear as `NAME-1` and so on.
    pub by_stream: BTreeMap<String, AudienceReport>,
    /// One entry for each second.
    pub timeline: Vec<TimelineEntry>,
    /// Moves away from a relay that no event had hit, apart from the planned ones.
    pub false_failover_count: u64,
    /// Moves to the viewer's own zone, or for rebalancing, that lost no frame.
    pub planned_move_count: u64,
    /// The reasons that viewers gave for leaving relays, with their counts.
    pub failover_reasons: BTreeMap<String, u64>,
}

/// One track of a set of calls.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CallTrackReport {
    /// `all` and `steady`.
    #[serde(flatten)]
    pub deliveries: Deliveries,
    /// One entry for each second. Absent under `by_link`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub timeline: Vec<TimelineEntry>,
}

/// The `calls` object, or the part of it for the receiving parties on one link profile.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CallsReport {
    /// The audio in both directions.
    pub audio: CallTrackReport,
    /// The video in both directions.
    pub video: CallTrackReport,
    /// From the caller's first datagram to each party's first accepted keyframe.
    pub setup_ms: Distribution,
    /// As for viewers.
    pub resume_ms: Distribution,
    /// As for viewers.
    pub wire_ratio: Option<f64>,
    /// As for viewers.
    pub rendition_percent: BTreeMap<usize, f64>,
    /// By the name of the receiving party's link profile.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub by_link: BTreeMap<String, CallsReport>,
}

/// The `removal` object.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RemovalReport {
    /// From request to confirmation (T).
    pub confirm_ms: Distribution,
    /// From T to the send time of the last frame that the attacker could decrypt.
    pub lockout_ms: Distribution,
}

/// The resource usage of the processes of one role. The simulator leaves it null.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct UsageReport {
    /// User and kernel time of all processes per second, after the ramps.
    pub cpu_cores: Option<f64>,
    /// The peak resident set of the largest process, in MiB.
    pub rss_mb: Option<f64>,
    /// Both values over time.
    pub usage_timeline: Vec<UsageEntry>,
}

/// One second of resource usage.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct UsageEntry {
    pub time_s: u32,
    pub cpu_cores: f64,
    pub rss_mb: f64,
    pub total_rss_mb: f64,
}

/// The `publisher` object, over all publishers.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PublisherReport {
    /// The time for which frames were refused.
    pub paused_ms: u64,
    /// Key updates before repair, after the ramps.
    pub key_update_kbps: Option<f64>,
    /// All UDP payload.
    pub uplink_kbps: Option<f64>,
    /// CPU and memory.
    #[serde(flatten)]
    pub usage: UsageReport,
}

/// The viewers of each relay during one second.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LoadEntry {
    /// The start of the second.
    pub time_s: u32,
    /// By relay index; null for a relay that did not report.
    pub viewer_counts: Vec<Option<u64>>,
    /// The highest count divided by the mean count of the relays that reported.
    pub max_to_mean: Option<f64>,
}

/// The `relay` object.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RelayReport {
    /// Mean viewers / `cpu_cores`, after the ramps.
    pub viewers_per_core: Option<f64>,
    /// UDP payload bytes between relays.
    pub backbone_bytes: u64,
    /// The `wire_ratio` of all viewers.
    pub wire_ratio: Option<f64>,
    /// The highest `max_to_mean` after the ramps.
    pub max_to_mean_load: Option<f64>,
    /// That ratio in the last second.
    pub final_max_to_mean_load: Option<f64>,
    /// One entry for each second.
    pub load_timeline: Vec<LoadEntry>,
    /// CPU and memory.
    #[serde(flatten)]
    pub usage: UsageReport,
}

/// The `generator` object.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct GeneratorReport {
    /// How late the event loops ran.
    pub lag_ms: Distribution,
    /// The highest lag in each second.
    pub lag_timeline_ms: Vec<u64>,
    /// CPU and memory.
    #[serde(flatten)]
    pub usage: UsageReport,
}

/// An event of the scenario.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct EventReport {
    /// The action and its targets.
    pub description: String,
    /// The scheduled start.
    pub at_s: f64,
    /// The scheduled duration.
    pub duration_s: Option<f64>,
    /// The indexes of the relays that it hit.
    pub relays: Vec<u16>,
    /// How late the driver applied it.
    pub lateness_ms: Option<u64>,
}

/// Whether a promise held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// Every examined case kept it.
    #[strum(to_string = "held")]
    Held,
    /// Some case broke it, or its check did not work.
    #[strum(to_string = "VIOLATED")]
    Violated,
    /// The run had no case to examine, or only exempt ones.
    #[strum(to_string = "not judged")]
    NotExamined,
}

/// The verdict on one promise.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PromiseReport {
    /// `P1` to `P5`.
    pub name: &'static str,
    /// The promise in a few words.
    pub title: &'static str,
    /// The verdict.
    pub status: Status,
    /// What was examined, and the first violations.
    pub details: Vec<String>,
}

/// The violations of P5.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct MissReport {
    /// The number of waits of over 3 s, for each kind that has any.
    pub wait_counts: BTreeMap<WaitKind, u64>,
    /// How many of them are periods without a picture behind a rate limit, and follow no relay fault.
    pub rate_limited_count: u64,
    /// The longest wait, without its exempt part.
    pub max_wait_ms: u32,
    /// The number of viewers that decoded less than 99% of the arriving frames.
    pub undecoded_viewer_count: u64,
    /// The number of link profiles whose viewers together did.
    pub undecoded_link_count: u64,
}

/// A period in which P5's clock was stopped for some clients.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct ExemptionReport {
    pub start_s: f64,
    pub end_s: f64,
    pub reason: ExemptionReason,
    pub client_count: u64,
}

/// The result of one `[expect]` line.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct ExpectationReport {
    pub field: String,
    pub min: Option<f64>,
    pub max: Option<f64>,
    /// Null if the field is missing or belongs to an empty distribution.
    pub value: Option<f64>,
    pub is_met: bool,
}

/// The result of one run.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct Report {
    pub format_version: u32,
    pub name: String,
    pub seed: u64,
    pub duration_s: f64,
    /// Whether no promise was violated, every expectation was met, and the run had no error.
    pub is_passed: bool,
    pub promises: Vec<PromiseReport>,
    /// What the verdict on P5 left out.
    pub exemptions: Vec<ExemptionReport>,
    /// What violated P5.
    pub misses: MissReport,
    pub expectations: Vec<ExpectationReport>,
    /// Why the run is invalid.
    pub errors: Vec<String>,
    /// The machines whose records are absent. No figure or check covers their clients.
    pub missing_shards: Vec<u32>,
    pub violations: BTreeMap<&'static str, u64>,
    /// The cases that each check examined.
    pub checks: BTreeMap<&'static str, u64>,
    pub leak_search: LeakSearch,
    pub viewers: ViewersReport,
    pub calls: CallsReport,
    pub removal: RemovalReport,
    pub publisher: PublisherReport,
    pub relay: RelayReport,
    pub roster: UsageReport,
    pub distributor: UsageReport,
    pub generator: GeneratorReport,
    /// The largest measured offset between the machines' clocks.
    pub clock_error_ms: f64,
    pub events: Vec<EventReport>,
    /// The product's own drop counters, by role and reason.
    pub counters: BTreeMap<String, BTreeMap<String, u64>>,
}
