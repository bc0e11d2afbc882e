//! A mergeable histogram with a sparse serialized form.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Counts of non-negative integers, with `DIGITS` significant decimal digits and an exact maximum.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "SparseHistogram", into = "SparseHistogram")]
pub struct Histogram<const DIGITS: u8 = 3> {
    /// Allocated by the first value, since most cells of a large record stay empty.
    counts: Option<hdrhistogram::Histogram<u64>>,
    max: u64,
}

impl<const DIGITS: u8> Histogram<DIGITS> {
    /// Records `duration` in milliseconds, rounded up.
    pub fn record(&mut self, duration: Duration) {
        self.record_value(round_up_to_ms(duration));
    }

    /// Records `value` once.
    #[inline]
    pub fn record_value(&mut self, value: u64) {
        self.record_many(value, 1);
    }

    #[inline]
    fn record_many(&mut self, value: u64, count: u64) {
        self.max = self.max.max(value);
        let counts = self.counts.get_or_insert_with(|| hdrhistogram::Histogram::new(DIGITS).expect("DIGITS is 0 to 5"));
        counts.record_n(value.min(u64::from(u32::MAX)), count).expect("the histogram resizes to any 32-bit value");
    }

    /// Adds every value of `other`.
    pub fn merge(&mut self, other: &Self) {
        other.iter().for_each(|(value, count)| self.record_many(value, count));
    }

    /// Returns the number of recorded values.
    pub fn get_count(&self) -> u64 {
        self.counts.as_ref().map_or(0, hdrhistogram::Histogram::len)
    }

    /// Returns an upper bound of the value at `quantile` (0 to 1), or `None` if the histogram is empty.
    pub fn get_quantile(&self, quantile: f64) -> Option<u64> {
        self.counts.as_ref().map(|counts| counts.value_at_quantile(quantile).min(self.max))
    }

    /// Iterates over the highest value and the count of each occupied bucket, in ascending order.
    fn iter(&self) -> impl Iterator<Item = (u64, u64)> + '_ {
        let buckets = self.counts.iter().flat_map(hdrhistogram::Histogram::iter_recorded);
        buckets.map(|bucket| (bucket.value_iterated_to().min(self.max), bucket.count_at_value()))
    }
}

/// Returns `duration` in milliseconds, rounded up so that no bound passes by rounding.
pub fn round_up_to_ms(duration: Duration) -> u64 {
    duration.as_secs() * 1000 + u64::from(duration.subsec_micros().div_ceil(1000))
}

/// Each occupied bucket as the distance from the previous one and its count.
#[derive(Serialize, Deserialize)]
struct SparseHistogram(Vec<(u64, u64)>);

impl<const DIGITS: u8> From<Histogram<DIGITS>> for SparseHistogram {
    fn from(histogram: Histogram<DIGITS>) -> Self {
        let mut previous = 0;
        Self(histogram.iter().map(|(value, count)| (value - std::mem::replace(&mut previous, value), count)).collect())
    }
}

impl<const DIGITS: u8> From<SparseHistogram> for Histogram<DIGITS> {
    fn from(sparse: SparseHistogram) -> Self {
        let mut histogram = Self::default();
        let mut value = 0u64;
        for (distance, count) in sparse.0 {
            value = value.saturating_add(distance);
            histogram.record_many(value, count);
        }
        histogram
    }
}
