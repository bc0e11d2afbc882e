//! Samples: the differences between two reports.

use std::time::Duration;

use blindrelay_proto::Instant;

use super::delay::QueueDelay;
use super::pacer::TIMER_TICK_S;
use super::{MAX_SHARED_QUEUE_SHARE, MIN_OWN_RATE, MIN_SHARED_QUEUE_DELAY_S, TARGET_DELAY_S};
use crate::packet::{ArrivalReport, ArrivalTotals, Train, subtract_timestamps, to_timestamp};

/// Shorter samples give noisy train rates.
const MIN_DURATION_S: f64 = 0.1;
/// Trains of fewer bytes in all, such as a message and a report, say nothing about a rate.
const MIN_TRAIN_LENGTH: f64 = 600.0;
const MIN_DECISIVE_TRAIN_MS: u16 = 50;
/// A greater rise of the delay is a stall of either end, unless the next report confirms it.
const MAX_DELAY_STEP_S: f64 = 1.0;
pub const HEAVY_LOSS: f64 = 0.4;
/// A sample with heavy loss that is longer than this, which is two intervals of reports, spans an outage.
const MIN_OUTAGE_DURATION_S: f64 = 1.0;

/// What the peer received between two reports.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    pub now: Instant,
    /// When the last packet of the previous sample was sent, and a time by which all earlier bursts of this one were.
    pub start: Instant,
    pub end: Instant,
    pub duration_s: f64,
    /// Without the packets that an outage took.
    pub expected_count: f64,
    pub lost_count: f64,
    /// Lost in the second halves of bursts, minus lost in the first halves.
    pub tail_loss_count: f64,
    /// Whether a run of losses was long enough to be an outage.
    pub has_outage: bool,
    /// Whether most of the latest long burst was lost, and the path has passed none of its length.
    pub has_cut_burst: bool,
    pub received_length: f64,
    /// What passed the bottleneck: the receive rate before the link's own loss.
    pub delivery_rate: f64,
    /// The rate at which trains arrived. It is 0 if there were none.
    pub train_rate: f64,
    /// The link rate that earlier samples showed.
    pub previous_link_rate: f64,
    /// A limit of the link rate, if the trains are too short to prove a higher one.
    pub max_link_rate: Option<f64>,
    /// The longest train.
    pub max_train_length: f64,
    pub max_train_duration_s: f64,
    /// The least queue delay of the latest report.
    pub min_delay_s: f64,
    pub max_delay_s: f64,
}

impl Sample {
    /// Returns the rate of the bottleneck, provided that a delay shows one. Jitter spreads trains too.
    pub fn get_link_rate(&self) -> f64 {
        self.train_rate.max(self.delivery_rate)
    }

    /// Returns whether this link's packets take only a small share of the bottleneck.
    pub fn has_small_share(&self) -> bool {
        let link_rate = if self.train_rate > 0.0 { self.train_rate } else { self.previous_link_rate };
        let link_rate = link_rate.min(self.max_link_rate.unwrap_or(link_rate));
        self.delivery_rate.max(MIN_OWN_RATE) < link_rate * MAX_SHARED_QUEUE_SHARE
    }

    /// Returns whether the longest train took longer than jitter explains.
    pub fn has_decisive_train(&self) -> bool {
        self.max_train_duration_s * 1000.0 >= MIN_DECISIVE_TRAIN_MS.into()
    }

    /// Returns whether a queue stands at such a bottleneck.
    pub fn has_shared_queue(&self) -> bool {
        self.min_delay_s > MIN_SHARED_QUEUE_DELAY_S && self.has_small_share()
    }

    /// Returns whether the sample lost far more than a link's own loss explains.
    pub fn has_heavy_loss(&self) -> bool {
        self.lost_count > self.expected_count * HEAVY_LOSS
    }

    /// Returns whether the sample's duration and loss indicate an outage.
    pub fn spans_outage(&self) -> bool {
        self.duration_s > MIN_OUTAGE_DURATION_S && self.has_heavy_loss()
    }

    /// Removes all loss, because an outage has caused it. The first packets of an outage otherwise count as lost, which
    /// dominates the estimate of a link with few packets.
    pub fn discard_loss(&mut self) {
        self.expected_count = (self.expected_count - self.lost_count).max(1.0);
        (self.lost_count, self.tail_loss_count) = (0.0, 0.0);
    }

    /// Returns a rate that the path has. Packets that a stall held arrive together, so after one a train proves only
    /// that its bytes passed within their delay.
    pub fn get_proven_rate(&self) -> f64 {
        let spread_s = self.max_delay_s - self.min_delay_s;
        let max_train_rate = if spread_s > TARGET_DELAY_S { self.max_train_length / spread_s } else { f64::INFINITY };
        self.train_rate.min(max_train_rate).max(self.delivery_rate)
    }
}

pub struct Sampler {
    /// The packets that went to the peer's previous addresses. Their loss says nothing about the path (RFC 9000, 9.4).
    pub old_path_count: u32,
    last_report: ArrivalReport,
    /// The totals at the end of the last sample, and the send time of the newest packet in them.
    totals: ArrivalTotals,
    send_time: Instant,
    queue_delay: QueueDelay,
    /// The least queue delay of the latest report, even if a stall caused it.
    last_delay_s: f64,
    min_delay_s: f64,
    /// The maxima that were reported since the last sample.
    max_delay_s: f64,
    longest_train: Train,
}

impl Sampler {
    pub fn new(now: Instant) -> Self {
        Self {
            old_path_count: 0,
            last_report: ArrivalReport::default(),
            totals: ArrivalTotals::default(),
            send_time: now,
            queue_delay: QueueDelay::default(),
            last_delay_s: 0.0,
            min_delay_s: 0.0,
            max_delay_s: 0.0,
            longest_train: Train::default(),
        }
    }

    pub fn last_report(&self) -> &ArrivalReport {
        &self.last_report
    }

    /// Records `report`, and returns the sample that it completes.
    pub fn take_sample(
        &mut self,
        now: Instant,
        report: &ArrivalReport,
        report_timestamp: u16,
        link_loss: f64,
    ) -> Option<Sample> {
        self.last_report = *report;
        self.longest_train.keep_longer(report.longest_train);
        let range = report.delay_range;
        let reverse_delay = to_timestamp(now).wrapping_sub(report_timestamp);
        let delay_s = self.queue_delay.update_delay(now, range.least, reverse_delay);
        if delay_s < self.last_delay_s + MAX_DELAY_STEP_S {
            self.min_delay_s = delay_s;
        }
        self.last_delay_s = delay_s;
        self.max_delay_s = self.max_delay_s.max(self.min_delay_s + f64::from(range.spread_ms) / 1000.0);
        let (old, new) = (&self.totals, &report.totals);
        let age_ms = subtract_timestamps(to_timestamp(now), new.send_timestamp).max(0);
        let send_time = now - Duration::from_millis(age_ms as u64);
        let send_duration_s = (send_time - self.send_time).as_secs_f64();
        let duration_s = match old.expected_count {
            0 => send_duration_s.max(MIN_DURATION_S),
            _ => f64::from(new.arrival_timestamp.wrapping_sub(old.arrival_timestamp)) / 1000.0,
        };
        if duration_s < MIN_DURATION_S || new.expected_count <= old.expected_count {
            return None;
        }
        let outage_count = new.outage_count.saturating_sub(old.outage_count);
        let expected_count = f64::from((new.expected_count - old.expected_count).saturating_sub(outage_count).max(1));
        let received_count = f64::from(new.received_count.saturating_sub(old.received_count));
        let received_length = f64::from(new.received_length.wrapping_sub(old.received_length));
        let train_length = f64::from(new.train_length.wrapping_sub(old.train_length));
        let train_duration_s =
            f64::from((new.train_duration_us.wrapping_sub(old.train_duration_us) as i32).max(0)) / 1e6;
        let mean_train_rate = train_length / (train_duration_s + TIMER_TICK_S);
        let longest_train = std::mem::take(&mut self.longest_train);
        // Jitter and stalls distort a long train least.
        let train_rate = match longest_train.duration_ms >= MIN_DECISIVE_TRAIN_MS {
            _ if train_length < MIN_TRAIN_LENGTH => 0.0,
            true => longest_train.get_rate_bound(),
            false => longest_train.get_rate_bound().max(mean_train_rate),
        };
        let is_long_enough = train_rate > 0.0 && f64::from(longest_train.length) >= 2.0 * MIN_TRAIN_LENGTH;
        let mut sample = Sample {
            now,
            start: self.send_time,
            end: send_time - Duration::from_millis(1),
            duration_s,
            expected_count,
            lost_count: (expected_count - received_count).max(-expected_count),
            tail_loss_count: f64::from(new.tail_loss_count.wrapping_sub(old.tail_loss_count)),
            has_outage: outage_count > 0,
            has_cut_burst: false,
            received_length,
            delivery_rate: received_length / duration_s.max(send_duration_s) / (1.0 - link_loss),
            train_rate,
            previous_link_rate: 0.0,
            max_link_rate: None,
            max_train_length: longest_train.length.into(),
            max_train_duration_s: if is_long_enough { f64::from(longest_train.duration_ms) / 1000.0 } else { 0.0 },
            min_delay_s: self.min_delay_s,
            max_delay_s: std::mem::take(&mut self.max_delay_s),
        };
        if old.expected_count < self.old_path_count {
            sample.discard_loss();
        }
        self.totals = *new;
        self.send_time = send_time;
        Some(sample)
    }
}
