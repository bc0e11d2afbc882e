//! Fetches long manifests inside a client's links, slowly enough not to disturb a join, a call or media.
//!
//! The links reach browsers and clients without UDP, and involve no relay that the client does not use already.

use std::time::Duration;

use super::chunk::{ManifestChunk, ManifestOffer};
use super::downloads::Downloads;
use crate::{Counters, Instant, Now, Trust};

/// The most chunks of one request on a link. A client asks for that many while it gets no media, perhaps for lack of this manifest.
pub const MAX_REQUESTED_CHUNK_COUNT: usize = 16;
/// At one chunk for each request, that is under 40 kbit/s, like an audio track.
const REQUEST_INTERVAL: Duration = Duration::from_millis(340);
/// Requests are for one chunk for this long after an offer, which covers a join, and after each bundle.
const SLOW_PERIOD: Duration = Duration::from_secs(2);

/// Paces the requests on reliable links, which keys of type `L` name. The links take turns.
pub struct LinkFetcher<L> {
    downloads: Downloads<L>,
    last_link: Option<L>,
    next_request: Instant,
    slow_until: Instant,
}

impl<L> Default for LinkFetcher<L> {
    fn default() -> Self {
        Self {
            downloads: Downloads::default(),
            last_link: None,
            next_request: Instant::ZERO,
            slow_until: Instant::ZERO,
        }
    }
}

impl<L: Copy + Ord> LinkFetcher<L> {
    /// Records what the relay at `link` has.
    pub fn handle_offer(&mut self, now: Instant, link: L, offer: ManifestOffer, counters: &mut Counters) {
        self.handle_media(now);
        self.downloads.handle_offer(link, offer, counters);
    }

    /// Records that media has arrived on any link.
    pub fn handle_media(&mut self, now: Instant) {
        self.slow_until = now + SLOW_PERIOD;
    }

    /// Stores `chunk` if it was requested on `link`.
    pub fn handle_chunk(&mut self, now: Instant, link: L, chunk: ManifestChunk, counters: &mut Counters) {
        self.downloads.handle_chunk(now, link, chunk, counters);
    }

    /// Discards the offer on `link`. Its chunks are kept for a relay with the same offer.
    pub fn remove_link(&mut self, link: L) {
        self.downloads.remove_source(link);
    }

    /// Adds the complete downloads to `trust`, and returns the link and the chunk indexes of a request that is due.
    pub fn advance(&mut self, now: Now, trust: &mut Trust, counters: &mut Counters) -> Option<(L, Vec<u16>)> {
        self.poll_timeout().filter(|time| *time <= now.instant)?;
        self.next_request = now.instant + REQUEST_INTERVAL;
        self.downloads.advance(now.instant, trust, now.wall, counters);
        let chunk_count = if now.instant < self.slow_until { 1 } else { MAX_REQUESTED_CHUNK_COUNT };
        let (link, download) = (self.downloads.by_source.iter_mut())
            .filter(|(_, download)| download.get_last_progress().is_some() && download.get_retry_time().is_none())
            .min_by_key(|(link, _)| Some(**link) <= self.last_link)?;
        self.last_link = Some(*link);
        Some((*link, download.take_due_indexes(now.instant, chunk_count, Instant::MAX)))
    }

    /// Returns when [`advance`](Self::advance) has work.
    pub fn poll_timeout(&self) -> Option<Instant> {
        (!self.downloads.by_source.is_empty()).then_some(self.next_request)
    }
}
