//! The recent bundles of a stream, and the batches that were made of them.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use blindrelay_proto::bundle::{LayerSet, MAX_BUNDLE_LENGTH, MAX_LAYER_COUNT};
use blindrelay_proto::{Bundle, Instant, StreamId};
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
/// Bundles that arrived further apart are not merged, because the next relay cannot split them again.
const MAX_MERGED_DURATION: Duration = Duration::from_millis(400);
const MAX_SHARED_BATCH_COUNT: usize = 16;

pub struct CachedBundle {
    pub sequence: u64,
    bytes: Bytes,
    /// The length of the ciphertexts of each layer.
    layer_lengths: [u32; MAX_LAYER_COUNT],
    pub keyframe_layers: LayerSet,
    pub arrival: Instant,
    pub origin: Option<LinkId>,
}

impl CachedBundle {
    /// Returns the length of the bundle with only `layers`, before merging.
    pub fn get_length(&self, layers: LayerSet) -> usize {
        let omitted_lengths = (0..).zip(self.layer_lengths).filter(|(layer, _)| !layers.contains(*layer));
        self.bytes.len() - omitted_lengths.map(|(_, length)| length as usize).sum::<usize>()
    }

    fn decode(&self) -> Bundle<'_> {
        Bundle::decode(&self.bytes).expect("cached bundles were decoded before")
    }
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
    /// The batches made since the last bundle arrived, by index range and layers.
    batches: Vec<((Range<u64>, LayerSet), Batch)>,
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
        let mut layer_lengths = [0; MAX_LAYER_COUNT];
        for (header, ciphertext) in bundle.frames() {
            layer_lengths[usize::from(header.layer)] += ciphertext.len() as u32;
        }
        self.bundles.push_back(CachedBundle {
            sequence: bundle.sequence,
            bytes,
            layer_lengths,
            keyframe_layers: bundle.get_keyframe_layers(),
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
    pub fn get_length_from(&self, index: u64, layers: LayerSet) -> usize {
        (index.max(self.first_index)..self.get_end_index()).map(|index| self.get(index).get_length(layers)).sum()
    }

    pub fn find_start(&self, now: Instant, start: Start) -> u64 {
        let find_since = |age: Duration| self.bundles.partition_point(|bundle| bundle.arrival + age < now);
        let find_keyframe = || {
            self.bundles
                .iter()
                .rposition(|bundle| !bundle.keyframe_layers.is_empty())
                .unwrap_or(self.bundles.len().saturating_sub(1))
        };
        let offset = match start {
            Start::Keyframe => find_keyframe(),
            Start::Recent(age_ms) => find_since(Duration::from_millis(age_ms.into())),
            Start::Backfill => find_keyframe().min(find_since(BACKFILL_DURATION)),
            Start::After(sequence) => self.bundles.partition_point(|bundle| bundle.sequence <= sequence),
        };
        self.first_index + offset.max(find_since(RETENTION)) as u64
    }

    /// Encodes `layers` of the bundles at `indexes`, merged into as few bundles as possible.
    ///
    /// A keyframe starts a new bundle, so that the next relay can start or switch a viewer there.
    pub fn encode_bundles(&self, indexes: Range<u64>, layers: LayerSet) -> Vec<Bytes> {
        let mut cached_bundles = indexes.map(|index| self.get(index)).peekable();
        let mut encodings = Vec::new();
        while let Some(first) = cached_bundles.next() {
            let mut merged = first.decode();
            while let Some(next) = cached_bundles.peek()
                && !next.keyframe_layers.intersects(layers)
                && next.arrival <= first.arrival + MAX_MERGED_DURATION
                && let next = next.decode()
                && merged.can_merge(&next, layers)
            {
                merged.merge(next, layers);
                cached_bundles.next();
            }
            if merged.sequence == first.sequence && first.get_length(layers) == first.bytes.len() {
                encodings.push(first.bytes.clone());
            } else {
                merged.retain_layers(&self.stream, layers);
                encodings.push(merged.encode().into());
            }
        }
        encodings
    }

    /// Returns the position of the batch of `indexes` for [`get_batch`](Self::get_batch), and creates it on first use.
    pub fn prepare_batch(&mut self, indexes: Range<u64>, layers: LayerSet) -> usize {
        let key = (indexes.clone(), layers);
        self.batches.iter().position(|(existing_key, _)| *existing_key == key).unwrap_or_else(|| {
            let batch = Batch::new(self.encode_bundles(indexes, layers).iter());
            self.batches.truncate(MAX_SHARED_BATCH_COUNT - 1);
            self.batches.push((key, batch));
            self.batches.len() - 1
        })
    }

    pub fn get_batch(&self, position: usize) -> &Batch {
        &self.batches[position].1
    }
}
