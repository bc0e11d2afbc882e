//! What a worker reports to monitoring.

use std::time::Duration;

use blindrelay_proto::Counters;
use blindrelay_transport::{Endpoint, LinkId};

/// A worker reads the status of about this many viewers' links, so that monitoring costs it little.
const SAMPLE_SIZE: usize = 100;

/// Sums over a sample of viewers' links.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkQuality {
    link_count: u32,
    loss_sum: f64,
    round_trip_sum: Duration,
}

impl LinkQuality {
    /// Samples `links`, of which there are `link_count`.
    pub(crate) fn measure(endpoint: &Endpoint, links: impl Iterator<Item = LinkId>, link_count: usize) -> Self {
        let mut quality = Self::default();
        for status in
            links.step_by(link_count.div_ceil(SAMPLE_SIZE).max(1)).filter_map(|link| endpoint.get_status(link))
        {
            quality.merge(Self { link_count: 1, loss_sum: status.total_loss, round_trip_sum: status.rtt });
        }
        quality
    }

    /// Returns the mean share of packets that a link loses, or 0 without links.
    pub fn get_mean_loss(&self) -> f64 {
        self.loss_sum / f64::from(self.link_count.max(1))
    }

    /// Returns the mean round trip, or zero without links.
    pub fn get_mean_round_trip(&self) -> Duration {
        self.round_trip_sum / self.link_count.max(1)
    }

    fn merge(&mut self, other: Self) {
        self.link_count += other.link_count;
        self.loss_sum += other.loss_sum;
        self.round_trip_sum += other.round_trip_sum;
    }
}

/// A worker's gauges and totals. They hold no addresses or names.
#[derive(Clone, Debug, Default)]
pub struct RelayStats {
    /// Links of viewers.
    pub viewer_count: usize,
    /// Calls whose media passes through.
    pub call_count: usize,
    /// Broadcasts and lines.
    pub stream_count: usize,
    /// Links of relays that connected to this one.
    pub child_count: usize,
    /// Links of publishers, standby links included.
    pub publisher_count: usize,
    /// UDP payload bytes sent to viewers.
    pub viewer_bytes: u64,
    /// UDP payload bytes sent to relays and publishers.
    pub backbone_bytes: u64,
    /// UDP payload bytes sent to the parties of calls.
    pub call_bytes: u64,
    /// The loss and round trip of viewers' links.
    pub viewer_links: LinkQuality,
    /// The send interval that the load requires. A merge keeps the longest.
    pub send_interval: Duration,
    /// The share of the time in which the thread works. A merge keeps the highest.
    pub utilization_percent: u8,
    /// Drops and refusals by reason.
    pub counters: Counters,
}

impl RelayStats {
    /// Adds every gauge and total of `other`. A stream that several workers serve counts once for each.
    pub fn merge(&mut self, other: &Self) {
        self.viewer_count += other.viewer_count;
        self.call_count += other.call_count;
        self.stream_count += other.stream_count;
        self.child_count += other.child_count;
        self.publisher_count += other.publisher_count;
        self.viewer_bytes += other.viewer_bytes;
        self.backbone_bytes += other.backbone_bytes;
        self.call_bytes += other.call_bytes;
        self.viewer_links.merge(other.viewer_links);
        self.send_interval = self.send_interval.max(other.send_interval);
        self.utilization_percent = self.utilization_percent.max(other.utilization_percent);
        self.counters.merge(&other.counters);
    }
}
