//! Mergeable counts of the frames that were due to receivers and of those that they accepted.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::histogram::Histogram;
use crate::scenario::MAX_RENDITION_COUNT;

/// The denominator of [`Delivery::client_loss_ppm`].
pub const PARTS_PER_MILLION: u64 = 1_000_000;

/// Frame counts over some interval of capture time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameCounts {
    /// Frames that were captured while they were due.
    pub due_count: u64,
    /// Due frames that were accepted.
    pub accepted_count: u64,
    /// Genuine frames that arrived whole and were never accepted.
    pub undecoded_count: u64,
    /// The accepted frames that P5 judges.
    pub judged_accepted_count: u64,
    /// The undecoded frames that P5 judges: those outside the exempt periods.
    pub judged_undecoded_count: u64,
    /// Due video frames.
    pub video_count: u64,
    /// Due video frames that were missing or late, or that followed a missing one before the next keyframe.
    pub frozen_count: u64,
}

impl FrameCounts {
    /// Adds the counts of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.due_count += other.due_count;
        self.accepted_count += other.accepted_count;
        self.undecoded_count += other.undecoded_count;
        self.judged_accepted_count += other.judged_accepted_count;
        self.judged_undecoded_count += other.judged_undecoded_count;
        self.video_count += other.video_count;
        self.frozen_count += other.frozen_count;
    }
}

/// The delivery to a set of receivers, with histograms of `DIGITS` significant digits.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Delivery<const DIGITS: u8 = 3> {
    /// The sum over the receivers.
    pub counts: FrameCounts,
    /// From capture to acceptance.
    pub delay_ms: Histogram<DIGITS>,
    /// For each receiver, the share of its due frames that it did not accept.
    pub client_loss_ppm: Histogram<DIGITS>,
}

impl<const DIGITS: u8> Delivery<DIGITS> {
    /// Adds the `counts` of one receiver, whose delays are recorded separately.
    pub(super) fn add_client(&mut self, counts: &FrameCounts) {
        self.counts.merge(counts);
        if counts.due_count > 0 {
            let lost_count = counts.due_count - counts.accepted_count;
            self.client_loss_ppm.record_value((lost_count * PARTS_PER_MILLION).div_ceil(counts.due_count));
        }
    }

    /// Adds the receivers of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.counts.merge(&other.counts);
        self.delay_ms.merge(&other.delay_ms);
        self.client_loss_ppm.merge(&other.client_loss_ppm);
    }
}

/// The frames that one delivery of the report covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Series {
    /// Both tracks of broadcasts.
    Viewers,
    /// The audio of broadcasts. It has no timeline.
    ViewerAudio,
    /// The audio of calls.
    CallAudio,
    /// The video of calls.
    CallVideo,
}

/// Names the smallest set of receivers that the report distinguishes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupId {
    /// The frames that the group counts. What concerns a call party as a whole is under [`Series::CallAudio`].
    pub series: Series,
    /// The index of the receivers' link profile, in the order of the names.
    pub link: u16,
    /// The index of the viewers' stream; 0 for calls.
    pub stream: u32,
}

/// What the receivers of one [`GroupId`] got.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Group {
    /// Over the whole run.
    pub all: Delivery,
    /// Without each receiver's first seconds and the time around events.
    pub steady: Delivery,
    /// Joins of viewers, or setups of calls.
    pub join_ms: Histogram,
    /// Genuine frames that arrived beneath link encryption, duplicates included. Zero means that no tap was installed.
    pub arrival_count: u64,
    /// UDP payload bytes from relays, after the ramps.
    pub wire_bytes: u64,
    /// Media bytes that were due, after the ramps. A missing frame counts with its track's mean length.
    pub media_bytes: u64,
    /// The bytes that the competing flows on the receivers' links delivered.
    pub competing_bytes: u64,
    /// The time in which they did, summed over the links.
    pub competing_us: u64,
    /// The accepted pictures in steady time, by the index of their rendition.
    pub rendition_counts: [u64; MAX_RENDITION_COUNT],
    /// The changes of rendition in steady time.
    pub switch_count: u64,
    /// The gaps that receivers reported although the next frame followed both the previous frame and that of its track.
    pub false_gap_count: u64,
}

impl Group {
    /// Adds the receivers of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.all.merge(&other.all);
        self.steady.merge(&other.steady);
        self.join_ms.merge(&other.join_ms);
        self.arrival_count += other.arrival_count;
        self.wire_bytes += other.wire_bytes;
        self.media_bytes += other.media_bytes;
        self.competing_bytes += other.competing_bytes;
        self.competing_us += other.competing_us;
        for (count, other_count) in self.rendition_counts.iter_mut().zip(other.rendition_counts) {
            *count += other_count;
        }
        self.switch_count += other.switch_count;
        self.false_gap_count += other.false_gap_count;
    }
}

/// One second of capture time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Second {
    /// Receivers that had started and not left in the middle of the second.
    pub client_count: u64,
    /// Those of them that accepted a frame during the second.
    pub playing_count: u64,
    /// The frames that were captured during the second.
    pub delivery: Delivery<2>,
}

/// The seconds of each series.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timeline(pub BTreeMap<(Series, u32), Second>);

impl Timeline {
    pub(super) fn get_mut(&mut self, series: Series, second: u32) -> &mut Second {
        self.0.entry((series, second)).or_default()
    }

    pub(super) fn merge(&mut self, other: &Self) {
        for (&(series, index), other) in &other.0 {
            let second = self.get_mut(series, index);
            second.client_count += other.client_count;
            second.playing_count += other.playing_count;
            second.delivery.merge(&other.delivery);
        }
    }
}
