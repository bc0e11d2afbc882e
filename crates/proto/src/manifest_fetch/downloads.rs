//! Assembles and verifies the chunks of several untrusted sources, whatever carries them.
//!
//! Sources with the same offer share their chunks, so a change of source loses no progress. The bytes can be verified
//! only once they are complete. If shared ones are of no use, each of their sources starts over alone. So a source that
//! stalls or lies delays another's download, but cannot prevent it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::chunk::{CHUNK_LENGTH, ManifestChunk, ManifestOffer};
use crate::{Counters, Instant, ManifestId, Trust, UnixTime};

/// A source has this long before another one with the same offer is asked too, since it may be slow on purpose.
/// The time doubles with each download of those manifests that is under way.
const EXCLUSIVE_DURATION: Duration = Duration::from_secs(3);
/// The longest download, about 5.5 MB: several manifests of 10,000 relays.
pub(super) const MAX_CHUNK_COUNT: u16 = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    OwnSource,
    SeveralSources,
    /// Chunks of several sources were of no use, so the download shares none again.
    Isolated,
}

pub(super) struct Download {
    offer: ManifestOffer,
    chunks: BTreeMap<u16, Bytes>,
    origin: Origin,
    /// When each unanswered request is repeated.
    retry_times: BTreeMap<u16, Instant>,
    /// Until when it keeps other sources queued, or `None` while it is queued itself.
    exclusive_until: Option<Instant>,
    last_progress: Instant,
}

impl Download {
    /// Returns when the download started or its source last delivered a chunk, or `None` while it is queued.
    pub fn get_last_progress(&self) -> Option<Instant> {
        self.exclusive_until.map(|_| self.last_progress)
    }

    /// Returns the earliest retry time of the unanswered requests.
    pub fn get_retry_time(&self) -> Option<Instant> {
        self.retry_times.values().min().copied()
    }

    /// Returns the chunks to request at `now`, up to `window_count` unanswered ones. Each is due again at `retry_time`.
    pub fn take_due_indexes(&mut self, now: Instant, window_count: usize, retry_time: Instant) -> Vec<u16> {
        if self.exclusive_until.is_some() {
            let is_missing = |index: &u16| !self.chunks.contains_key(index) && !self.retry_times.contains_key(index);
            let free_count = window_count.saturating_sub(self.retry_times.len());
            let indexes = Vec::from_iter((0..self.offer.chunk_count).filter(is_missing).take(free_count));
            self.retry_times.extend(indexes.into_iter().map(|index| (index, now)));
        }
        let mut indexes = Vec::new();
        for (index, time) in self.retry_times.iter_mut().filter(|(_, time)| **time <= now) {
            *time = retry_time;
            indexes.push(*index);
        }
        indexes
    }

    fn shares_chunks(&self, offer: ManifestOffer) -> bool {
        self.offer == offer && self.origin != Origin::Isolated
    }
}

/// At most one download for each source, which a key of type `S` names.
pub(super) struct Downloads<S> {
    pub by_source: BTreeMap<S, Download>,
    /// The last download that lost its source, for a later source with the same offer.
    abandoned: Option<Box<Download>>,
}

impl<S> Default for Downloads<S> {
    fn default() -> Self {
        Self { by_source: BTreeMap::new(), abandoned: None }
    }
}

impl<S: Copy + Ord> Downloads<S> {
    /// Queues the download of `offer`, or restarts that of an earlier offer of `source`, which keeps its timers.
    pub fn handle_offer(&mut self, source: S, offer: ManifestOffer, counters: &mut Counters) {
        if offer.chunk_count > MAX_CHUNK_COUNT {
            self.by_source.remove(&source);
            return counters.increment("manifest_too_long");
        }
        let previous = self.by_source.get(&source);
        if previous.is_some_and(|download| download.offer == offer) {
            return;
        }
        let others =
            self.by_source.values().chain(self.abandoned.as_deref()).filter(|other| other.shares_chunks(offer));
        let chunks = others.map(|other| &other.chunks).max_by_key(|chunks| chunks.len()).cloned().unwrap_or_default();
        let download = Download {
            offer,
            origin: if chunks.is_empty() { Origin::OwnSource } else { Origin::SeveralSources },
            chunks,
            retry_times: BTreeMap::new(),
            exclusive_until: previous.and_then(|download| download.exclusive_until),
            last_progress: previous.map_or(Instant::ZERO, |download| download.last_progress),
        };
        self.by_source.insert(source, download);
    }

    /// Follows the offer of `chunk`, and stores its bytes if they were requested from `source`.
    pub fn handle_chunk(&mut self, now: Instant, source: S, chunk: ManifestChunk, counters: &mut Counters) {
        self.handle_offer(source, chunk.offer, counters);
        let Some((download, index)) = self.by_source.get_mut(&source).zip(chunk.index) else { return };
        if chunk.bytes.len() > CHUNK_LENGTH || download.retry_times.remove(&index).is_none() {
            return;
        }
        download.last_progress = now;
        download.chunks.insert(index, chunk.bytes.clone());
        if download.shares_chunks(chunk.offer) {
            let lacks_chunk =
                |other: &&mut Download| other.shares_chunks(chunk.offer) && !other.chunks.contains_key(&index);
            for other in self.by_source.values_mut().filter(lacks_chunk) {
                other.chunks.insert(index, chunk.bytes.clone());
                other.origin = Origin::SeveralSources;
            }
        }
    }

    pub fn remove_source(&mut self, source: S) {
        if let Some(download) = self.by_source.remove(&source) {
            self.abandoned = Some(Box::new(download));
        }
    }

    /// Adds the complete downloads to `trust`, ends those without news, and starts the queued ones that are due.
    /// Returns the sources that have ended without an error, with what each claims to have.
    pub fn advance(
        &mut self,
        now: Instant,
        trust: &mut Trust,
        wall: UnixTime,
        counters: &mut Counters,
    ) -> Vec<(S, ManifestId)> {
        let mut answers = Vec::new();
        self.by_source.retain(|source, download| {
            if download.chunks.len() < download.offer.chunk_count.into() || !trust.needs_download(download.offer.id) {
                return true;
            }
            let bytes = Vec::from_iter(std::mem::take(&mut download.chunks).into_values()).concat();
            let result =
                trust.update_from_encoded(&bytes, wall).inspect_err(|_| counters.increment("invalid_manifest"));
            let is_shared = std::mem::replace(&mut download.origin, Origin::Isolated) == Origin::SeveralSources;
            answers.extend((result.is_ok() && !is_shared).then_some((*source, download.offer.id)));
            is_shared
        });
        let obsolete = self.by_source.extract_if(.., |_, download| !trust.needs_download(download.offer.id));
        answers.extend(obsolete.map(|(source, download)| (source, download.offer.id)));
        self.abandoned.take_if(|download| !trust.needs_download(download.offer.id));
        self.start_downloads(now);
        answers
    }

    fn start_downloads(&mut self, now: Instant) {
        let get_period = |download: &Download| Some((download.offer.id, download.exclusive_until?));
        let mut periods = Vec::from_iter(self.by_source.values().filter_map(get_period));
        for download in self.by_source.values_mut().filter(|download| download.exclusive_until.is_none()) {
            let end_times = periods.iter().filter(|(id, _)| *id == download.offer.id).map(|(_, end_time)| *end_time);
            if end_times.clone().all(|end_time| end_time <= now) {
                let duration = EXCLUSIVE_DURATION.saturating_mul(2_u32.saturating_pow(end_times.count() as u32));
                (download.exclusive_until, download.last_progress) = (Some(now + duration), now);
                periods.extend(get_period(download));
            }
        }
    }
}
