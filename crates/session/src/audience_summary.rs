//! The totals of a broadcast's viewers. Each relay adds its own to those of the relays that it supplies, so a publisher
//! gets one message for an audience of any size.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_proto::bundle::MAX_LAYER_COUNT;
use blindrelay_transport::LinkId;
use serde::{Deserialize, Serialize};

/// A publisher requests the summary at this interval.
pub const SUMMARY_INTERVAL: Duration = Duration::from_secs(1);
/// An answer counts for this long.
const SUMMARY_LIFETIME: Duration = Duration::from_millis(2500);

/// What the relays state about a broadcast's viewers. It is not authenticated, and a viewer counts twice during a failover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct AudienceSummary {
    /// The sum of the other counts.
    pub viewer_count: u64,
    /// The viewers that have been silent for 2 s, or whose link is more than 2 s behind.
    pub stalled_count: u64,
    /// The other viewers by the number of their rendition. Those at index 0 get no video.
    pub rendition_counts: [u64; MAX_LAYER_COUNT],
}

impl AudienceSummary {
    /// Adds a viewer that gets `rendition`, or with `None` a stalled one.
    #[doc(hidden)]
    pub fn add_viewer(&mut self, rendition: Option<u8>) {
        self.viewer_count += 1;
        *rendition.map_or(&mut self.stalled_count, |number| &mut self.rendition_counts[usize::from(number)]) += 1;
    }

    /// Adds the viewers of `other`, whose `viewer_count` is not relied on.
    fn merge(mut self, other: &Self) -> Self {
        let counts = self.rendition_counts.iter_mut().chain([&mut self.stalled_count]);
        for (count, other_count) in counts.zip(other.rendition_counts.into_iter().chain([other.stalled_count])) {
            *count = count.saturating_add(other_count);
            self.viewer_count = self.viewer_count.saturating_add(other_count);
        }
        self
    }
}

/// The newest answer of each link that takes the stream.
#[derive(Default)]
pub struct SummaryTable(BTreeMap<LinkId, (Instant, AudienceSummary)>);

impl SummaryTable {
    /// Records the answer of `link`, and erases those that have expired.
    pub fn insert(&mut self, now: Instant, link: LinkId, summary: AudienceSummary) {
        self.0.retain(|_, (arrival, _)| now < *arrival + SUMMARY_LIFETIME);
        self.0.insert(link, (now, summary));
    }

    /// Returns `own` plus the recent answers of the links for which `is_subscribed` holds, or `None` if there is neither.
    pub fn compute_total(
        &self,
        now: Instant,
        own: Option<AudienceSummary>,
        is_subscribed: impl Fn(LinkId) -> bool,
    ) -> Option<AudienceSummary> {
        let answers = self.0.iter().filter(|(link, (time, _))| now < *time + SUMMARY_LIFETIME && is_subscribed(**link));
        answers.fold(own, |total, (_, (_, summary))| Some(total.unwrap_or_default().merge(summary)))
    }
}

#[test]
fn total_omits_old_and_unsubscribed_answers_and_does_not_overflow() {
    let mut table = SummaryTable::default();
    let mut summary = AudienceSummary::default();
    [Some(2), Some(2), None].into_iter().for_each(|rendition| summary.add_viewer(rendition));
    (1..=3).for_each(|link| table.insert(Instant::ZERO, LinkId(link), summary));
    let total = table.compute_total(Instant::ZERO, None, |link| link != LinkId(3)).unwrap();
    assert_eq!((total.viewer_count, total.stalled_count, total.rendition_counts[2]), (6, 2, 4));
    assert_eq!(table.compute_total(Instant::ZERO + SUMMARY_LIFETIME, None, |_| true), None);
    table.insert(Instant::ZERO, LinkId(1), AudienceSummary { stalled_count: u64::MAX, ..summary });
    assert_eq!(table.compute_total(Instant::ZERO, None, |_| true).unwrap().viewer_count, u64::MAX);
}
