//! The recent bundles of a stream, and the batches that were made of them.

mod rates;
mod shared_batches;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use blindrelay_proto::bundle::{LayerSet, MAX_BUNDLE_LENGTH, MAX_LAYER_COUNT};
use blindrelay_proto::{Bundle, Instant, StreamId, Track};
use blindrelay_transport::{Batch, BatchShape, LinkId};
use bytes::Bytes;

pub use self::rates::LayerRates;
use self::rates::RateTable;
use self::shared_batches::SharedBatches;
use crate::message::Start;

/// Bundles are kept for this long, and a subscription that resumes starts at most this far back.
pub const RETENTION: Duration = Duration::from_secs(3);
/// The bundles from the lowest rendition's newest keyframe on are kept for this long. It leaves 1 s of the 10 s
/// within which a viewer accepts a frame (I7).
const KEYFRAME_RETENTION: Duration = Duration::from_secs(9);
pub const MAX_CACHED_LENGTH: usize = 16 * MAX_BUNDLE_LENGTH;
const MAX_CACHED_COUNT: usize = 4096;
/// A backfill covers the time that a viewer needs to leave a failed relay.
const BACKFILL_DURATION: Duration = Duration::from_millis(1200);
/// Bundles that arrived further apart are not merged, because the next relay cannot split them again.
const MAX_MERGED_DURATION: Duration = Duration::from_millis(400);

/// Returns the share of a cache's capacity that `bundle_count` bundles with a total of `length` bytes take.
pub fn get_cache_share(bundle_count: usize, length: usize) -> f64 {
    (bundle_count as f64 / MAX_CACHED_COUNT as f64).max(length as f64 / MAX_CACHED_LENGTH as f64)
}

/// The bundles of a source that waits for its link. They do not expire, and no feed skips them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hold {
    /// The sequence number of the first held bundle.
    pub sequence: u64,
    /// Whether feeds also keep the video on a link that is too slow for it.
    pub includes_video: bool,
}

pub struct CachedBundle {
    pub sequence: u64,
    pub keyframe_layers: LayerSet,
    /// See [`Bundle::get_switch_layers`].
    pub switch_layers: LayerSet,
    /// Whether it has a frame of the data track.
    pub has_data: bool,
    pub arrival: Instant,
    pub origin: Option<LinkId>,
    /// For each layer, the bytes of all earlier bundles, modulo 2^32. Headers count for layer 0.
    offsets: [u32; MAX_LAYER_COUNT],
    bytes: Bytes,
}

impl CachedBundle {
    fn decode(&self) -> Bundle<'_> {
        Bundle::decode(&self.bytes).expect("cached bundles were decoded before")
    }
}

/// What a batch is made of.
#[derive(Clone, PartialEq, Eq)]
pub struct BatchKey {
    pub indexes: Range<u64>,
    pub layers: LayerSet,
    pub shape: BatchShape,
}

/// Bundles are addressed by an index that counts every bundle ever appended.
pub struct Cache {
    /// What a publisher could send if its link allowed it, in place of the rates of the cached layers.
    pub offered_rates: Option<LayerRates>,
    pub hold: Option<Hold>,
    /// Whether the source sends as fast as the link's backlog allows.
    pub has_adaptive_source: bool,
    /// Whether the stream is one direction of a call, whose frames are useless after a few hundred milliseconds.
    pub is_call: bool,
    stream: StreamId,
    bundles: VecDeque<CachedBundle>,
    first_index: u64,
    cached_length: usize,
    /// The `offsets` of the next bundle.
    end_offsets: [u32; MAX_LAYER_COUNT],
    /// For each layer, the index of its newest keyframe.
    keyframe_indexes: [Option<u64>; MAX_LAYER_COUNT],
    /// For each layer, the bytes that it has in the bundle of that keyframe.
    keyframe_lengths: [u32; MAX_LAYER_COUNT],
    /// When the newest bundle with a frame of the data track arrived.
    pub last_data_arrival: Option<Instant>,
    /// Whether the newest bundle ends the broadcast.
    has_ended: bool,
    rates: RateTable,
    pub batches: SharedBatches,
}

impl Cache {
    pub fn new(stream: StreamId) -> Self {
        Self {
            offered_rates: None,
            hold: None,
            has_adaptive_source: false,
            is_call: false,
            stream,
            bundles: VecDeque::new(),
            first_index: 0,
            cached_length: 0,
            end_offsets: [0; MAX_LAYER_COUNT],
            keyframe_indexes: [None; MAX_LAYER_COUNT],
            keyframe_lengths: [0; MAX_LAYER_COUNT],
            last_data_arrival: None,
            has_ended: false,
            rates: RateTable::default(),
            batches: SharedBatches::default(),
        }
    }

    pub fn append(&mut self, now: Instant, bytes: Bytes, bundle: &Bundle<'_>, origin: Option<LinkId>) {
        let mut lengths = [0; MAX_LAYER_COUNT];
        for (header, ciphertext) in bundle.frames().filter(|(header, _)| header.layer > 0) {
            lengths[usize::from(header.layer)] += ciphertext.len() as u32;
            if header.is_keyframe {
                self.keyframe_indexes[usize::from(header.layer)] = Some(self.get_end_index());
            }
        }
        for (layer, index) in self.keyframe_indexes.into_iter().enumerate() {
            if index == Some(self.get_end_index()) {
                self.keyframe_lengths[layer] = lengths[layer];
            }
        }
        let has_data = bundle.frames().any(|(header, _)| header.track == Track::Data);
        if has_data {
            self.last_data_arrival = Some(now);
        }
        lengths[0] = (bytes.len() as u32).saturating_sub(lengths.iter().sum());
        self.rates.record_bundle(now, bundle, &lengths);
        self.has_ended = bundle.is_final();
        self.cached_length += bytes.len();
        self.bundles.push_back(CachedBundle {
            sequence: bundle.sequence,
            keyframe_layers: bundle.get_keyframe_layers(),
            switch_layers: bundle.get_switch_layers(),
            has_data,
            arrival: now,
            origin,
            offsets: self.end_offsets,
            bytes,
        });
        for (offset, length) in self.end_offsets.iter_mut().zip(lengths) {
            *offset = offset.wrapping_add(length);
        }
        let keyframe_index = self.find_keyframe(now).map_or(u64::MAX, |(index, _)| index);
        let retained_index = keyframe_index.min(self.find_held_index());
        while let Some(oldest) = self.bundles.front()
            && ((oldest.arrival + RETENTION < now && self.first_index < retained_index)
                || self.cached_length > MAX_CACHED_LENGTH
                || self.bundles.len() > MAX_CACHED_COUNT)
        {
            self.discard_before(self.first_index + 1);
        }
        self.batches.record_bundle(now, self.get_end_index());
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

    pub fn get_last_bundle(&self) -> Option<Bundle<'_>> {
        self.bundles.back().map(CachedBundle::decode)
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

    /// Returns the rates of feeds that carry layer 0 and one rendition.
    pub fn rendition_rates(&self) -> &LayerRates {
        &self.rates.rendition_rates
    }

    /// Returns the rates of feeds that carry every layer up to one.
    pub fn cumulative_rates(&self) -> &LayerRates {
        &self.rates.cumulative_rates
    }

    /// Returns whether any rendition is on offer.
    pub fn has_video(&self) -> bool {
        self.rates.cumulative_rates[1..].iter().any(|rate| *rate > 0.0)
    }

    /// Returns the lowest rendition that is on offer, or 1 if none is.
    pub fn get_lowest_rendition(&self) -> u8 {
        (1..MAX_LAYER_COUNT).find(|layer| self.rates.rendition_rates[*layer] > 0.0).unwrap_or(1) as u8
    }

    /// Returns the length of `layers` of the cached bundles at `indexes`, before merging.
    pub fn get_length(&self, indexes: Range<u64>, layers: LayerSet) -> usize {
        let get_offsets = |index: u64| {
            let bundle = self.bundles.get(index.saturating_sub(self.first_index) as usize);
            bundle.map_or(&self.end_offsets, |bundle| &bundle.offsets)
        };
        let offsets = (0..).zip(get_offsets(indexes.start).iter().zip(get_offsets(indexes.end.max(indexes.start))));
        offsets
            .map(|(layer, (start, end))| end.wrapping_sub(*start) as usize * usize::from(layers.contains(layer)))
            .sum()
    }

    /// Returns the index of the first bundle that arrived at most `age` ago. The end of a broadcast never expires.
    pub fn find_since(&self, now: Instant, age: Duration) -> u64 {
        let expired_count = self.bundles.partition_point(|bundle| bundle.arrival + age < now);
        self.first_index + expired_count.min(self.bundles.len().saturating_sub(self.has_ended.into())) as u64
    }

    /// Returns the index from which bundles are held, or `u64::MAX` without a hold.
    pub fn find_held_index(&self) -> u64 {
        self.hold.map_or(u64::MAX, |hold| {
            self.first_index + self.bundles.partition_point(|bundle| bundle.sequence < hold.sequence) as u64
        })
    }

    /// Returns whether feeds must send every cached layer.
    pub fn holds_video(&self) -> bool {
        self.hold.is_some_and(|hold| hold.includes_video)
    }

    /// Returns the index and the rendition of the keyframe at which a viewer joins: the lowest rendition's newest.
    pub fn find_keyframe(&self, now: Instant) -> Option<(u64, u8)> {
        let layer = self.get_lowest_rendition();
        let index = self.keyframe_indexes[usize::from(layer)]?;
        (index >= self.first_index && now <= self.get(index).arrival + KEYFRAME_RETENTION).then_some((index, layer))
    }

    /// Returns the bytes that each of `layers` has in the bundle of its newest keyframe, even if that is no longer cached.
    pub fn get_keyframe_length(&self, layers: LayerSet) -> usize {
        (0..)
            .zip(self.keyframe_lengths)
            .filter(|(layer, _)| layers.contains(*layer))
            .map(|(_, length)| length as usize)
            .sum()
    }

    pub fn find_start(&self, now: Instant, start: Start) -> u64 {
        let oldest_index = self.find_since(now, RETENTION);
        let newest_index = self.get_end_index().saturating_sub(1).max(oldest_index);
        let keyframe_index = self.find_keyframe(now).map_or(newest_index, |(index, _)| index);
        let held_index = self.find_held_index();
        let index = match start {
            Start::Keyframe => keyframe_index,
            Start::Backfill => keyframe_index.min(self.find_since(now, BACKFILL_DURATION)),
            Start::Recent(age_ms) => self.find_since(now, Duration::from_millis(age_ms.into())).max(oldest_index),
            Start::After(sequence) => {
                let offset = self.bundles.partition_point(|bundle| bundle.sequence <= sequence);
                return oldest_index.min(held_index).max(self.first_index + offset as u64);
            }
        };
        // A feed with a hold skips no backlog, so an old keyframe would delay the held bundles.
        if self.hold.is_some() { index.max(oldest_index).min(held_index) } else { index }
    }

    /// Encodes `layers` of the bundles at `indexes`, merged into as few bundles as possible.
    ///
    /// A keyframe starts a new bundle, so that the next relay can start or switch a viewer there.
    pub fn encode_bundles(&self, indexes: Range<u64>, layers: LayerSet) -> Vec<Bytes> {
        if indexes.end == indexes.start + 1
            && self.get_length(indexes.clone(), layers) == self.get_length(indexes.clone(), LayerSet::ALL)
        {
            return vec![self.get(indexes.start).bytes.clone()];
        }
        let mut cached_bundles = indexes.map(|index| self.get(index)).peekable();
        let mut encodings = Vec::new();
        while let Some(first) = cached_bundles.next() {
            let mut merged = first.decode();
            while let Some(next) = cached_bundles.peek()
                && !next.keyframe_layers.union(next.switch_layers).intersects(layers)
                && next.arrival <= first.arrival + MAX_MERGED_DURATION
                && let next = next.decode()
                && merged.can_merge(&next, layers)
            {
                merged.merge(next, layers);
                cached_bundles.next();
            }
            if merged.sequence == first.sequence
                && merged.frames.iter().all(|frame| layers.contains(frame.header.layer))
            {
                encodings.push(first.bytes.clone());
            } else {
                merged.retain_layers(&self.stream, layers);
                encodings.push(merged.encode().into());
            }
        }
        encodings
    }

    /// Returns the position of the batch of `key` for [`get_batch`](Self::get_batch), and creates it on first use.
    pub fn prepare_batch(&mut self, key: &BatchKey) -> usize {
        self.batches.find_batch(key).unwrap_or_else(|| {
            let batch = Batch::new(self.encode_bundles(key.indexes.clone(), key.layers).iter(), key.shape);
            self.batches.insert_batch(key.clone(), batch)
        })
    }

    pub fn get_batch(&self, position: usize) -> &Batch {
        self.batches.get_batch(position)
    }
}
