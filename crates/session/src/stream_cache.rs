//! The recent bundles of a stream, and the batches that were made of them.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use blindrelay_proto::bundle::MAX_BUNDLE_LENGTH;
use blindrelay_proto::{Bundle, Instant, StreamId, Track};
use bytes::Bytes;

use crate::message::Start;
use blindrelay_transport::{Batch, LinkId};

/// A subscription starts at most this far back, and older bundles are dropped.
const RETENTION: Duration = Duration::from_secs(3);
pub const MAX_CACHED_LENGTH: usize = 8 * MAX_BUNDLE_LENGTH;
const MAX_CACHED_COUNT: usize = 4096;
/// A backfill covers the time that a viewer needs to leave a failed relay.
const BACKFILL_DURATION: Duration = Duration::from_millis(1200);
const RATE_WINDOW_S: f64 = 5.0;
const MAX_SHARED_BATCH_COUNT: usize = 16;

pub struct CachedBundle {
    pub sequence: u64,
    bytes: Bytes,
    without_video: OnceCell<Bytes>,
    has_video: bool,
    pub has_keyframe: bool,
    pub arrival: Instant,
    pub origin: Option<LinkId>,
}

/// Bundles are addressed by an index that counts every bundle ever appended.
pub struct Cache {
    stream: StreamId,
    bundles: VecDeque<CachedBundle>,
    first_index: u64,
    cached_length: usize,
    /// Exponentially decayed totals of the appended bytes and of the time.
    rate_length: f64,
    rate_duration_s: f64,
    last_arrival: Option<Instant>,
    /// The batches made since the last bundle arrived, by index range and whether they omit video.
    batches: Vec<((Range<u64>, bool), Batch)>,
}

impl Cache {
    pub fn new(stream: StreamId) -> Self {
        Self {
            stream,
            bundles: VecDeque::new(),
            first_index: 0,
            cached_length: 0,
            rate_length: 0.0,
            rate_duration_s: 0.0,
            last_arrival: None,
            batches: Vec::new(),
        }
    }

    pub fn append(&mut self, now: Instant, bytes: Bytes, bundle: &Bundle<'_>, origin: Option<LinkId>) {
        let elapsed_s = self.last_arrival.replace(now).map_or(0.0, |last_arrival| (now - last_arrival).as_secs_f64());
        let decay = RATE_WINDOW_S / (RATE_WINDOW_S + elapsed_s);
        self.rate_length = self.rate_length * decay + bytes.len() as f64;
        self.rate_duration_s = self.rate_duration_s * decay + elapsed_s;
        self.cached_length += bytes.len();
        self.bundles.push_back(CachedBundle {
            sequence: bundle.sequence,
            bytes,
            without_video: OnceCell::new(),
            has_video: bundle.frames().any(|(header, _)| header.track == Track::Video),
            has_keyframe: bundle.has_keyframe(),
            arrival: now,
            origin,
        });
        while let Some(oldest) = self.bundles.front()
            && (oldest.arrival + RETENTION < now
                || self.cached_length > MAX_CACHED_LENGTH
                || self.bundles.len() > MAX_CACHED_COUNT)
        {
            self.discard_before(self.first_index + 1);
        }
        self.batches.clear();
    }

    /// Drops the bundles before `index`.
    pub fn discard_before(&mut self, index: u64) {
        while let Some(oldest) = self.bundles.pop_front_if(|_| self.first_index < index) {
            self.cached_length -= oldest.bytes.len();
            self.first_index += 1;
        }
    }

    pub fn first_index(&self) -> u64 {
        self.first_index
    }

    pub fn get_end_index(&self) -> u64 {
        self.first_index + self.bundles.len() as u64
    }

    pub fn get_last_sequence(&self) -> Option<u64> {
        self.bundles.back().map(|bundle| bundle.sequence)
    }

    pub fn contains(&self, sequence: u64, bytes: &[u8]) -> bool {
        self.bundles
            .binary_search_by_key(&sequence, |bundle| bundle.sequence)
            .is_ok_and(|offset| self.bundles[offset].bytes == bytes)
    }

    /// Returns the bundle at `index`, which must be cached.
    pub fn get(&self, index: u64) -> &CachedBundle {
        &self.bundles[(index - self.first_index) as usize]
    }

    /// Returns the stream's bytes per second, averaged over several keyframe intervals.
    pub fn get_rate(&self) -> f64 {
        self.rate_length / self.rate_duration_s.max(2.0)
    }

    /// Returns the total length of the cached bundles from `index` on.
    pub fn get_length_from(&self, index: u64, omits_video: bool) -> usize {
        (index.max(self.first_index)..self.get_end_index()).map(|index| self.get_bytes(index, omits_video).len()).sum()
    }

    pub fn find_start(&self, now: Instant, start: Start) -> u64 {
        let find_since = |age: Duration| self.bundles.partition_point(|bundle| bundle.arrival + age < now);
        let find_keyframe = || {
            self.bundles.iter().rposition(|bundle| bundle.has_keyframe).unwrap_or(self.bundles.len().saturating_sub(1))
        };
        let offset = match start {
            Start::Keyframe => find_keyframe(),
            Start::Recent(age_ms) => find_since(Duration::from_millis(age_ms.into())),
            Start::Backfill => find_keyframe().min(find_since(BACKFILL_DURATION)),
            Start::After(sequence) => self.bundles.partition_point(|bundle| bundle.sequence <= sequence),
        };
        self.first_index + offset.max(find_since(RETENTION)) as u64
    }

    /// Returns the encoding of the bundle at `index`.
    pub fn get_bytes(&self, index: u64, omits_video: bool) -> &Bytes {
        let cached = self.get(index);
        if !(omits_video && cached.has_video) {
            return &cached.bytes;
        }
        cached.without_video.get_or_init(|| {
            Bundle::decode(&cached.bytes)
                .expect("cached bundles were decoded before")
                .omit_video(&self.stream)
                .encode()
                .into()
        })
    }

    /// Returns the position of the batch of `indexes` for [`get_batch`](Self::get_batch), and creates it on first use.
    pub fn prepare_batch(&mut self, indexes: Range<u64>, omits_video: bool) -> usize {
        let key = (indexes.clone(), omits_video);
        self.batches.iter().position(|(existing_key, _)| *existing_key == key).unwrap_or_else(|| {
            let batch = Batch::new(indexes.map(|index| self.get_bytes(index, omits_video)));
            self.batches.truncate(MAX_SHARED_BATCH_COUNT - 1);
            self.batches.push((key, batch));
            self.batches.len() - 1
        })
    }

    pub fn get_batch(&self, position: usize) -> &Batch {
        &self.batches[position].1
    }
}
