//! What a worker reports to monitoring.

use blindrelay_proto::Counters;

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
        self.counters.merge(&other.counters);
    }
}
