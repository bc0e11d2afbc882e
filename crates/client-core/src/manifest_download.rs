//! Downloads a long manifest from one relay at a time, slowly enough not to disturb a join, a call or media.

use std::collections::VecDeque;
use std::time::Duration;

use blindrelay_proto::{Instant, ManifestId};
use blindrelay_session::message::Message;
use blindrelay_transport::LinkId;

/// The time from one chunk to the request for the next.
const REQUEST_INTERVAL: Duration = Duration::from_millis(200);
/// While the link is needed for something else: at most 40 kbit/s, like an audio track.
const SLOW_CHUNK_LENGTH: u16 = 1000;
/// While the client waits, perhaps because it lacks this manifest.
const FAST_CHUNK_LENGTH: u16 = 16 * 1024;
/// The download is slow for this long after an offer, which covers a join, and after each bundle.
const SLOW_PERIOD: Duration = Duration::from_secs(2);
/// After this long without an answer, the next relay that made an offer is asked.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// Several manifests of 10,000 relays.
const MAX_TOTAL_LENGTH: usize = 4 << 20;

#[derive(Default)]
pub struct ManifestDownload {
    /// At most one offer for each open link. The first is being downloaded.
    offers: VecDeque<(LinkId, ManifestId)>,
    /// What `buffer` is the start of: the manifests' identifier and their length.
    content: (ManifestId, u32),
    buffer: Vec<u8>,
    next_request: Instant,
    is_awaiting_chunk: bool,
    slow_until: Instant,
}

impl ManifestDownload {
    pub fn handle_offer(&mut self, now: Instant, link: LinkId, id: ManifestId) {
        self.handle_media(now);
        match self.offers.iter_mut().find(|(offer_link, _)| *offer_link == link) {
            Some((_, offered_id)) => *offered_id = id,
            None => self.offers.push_back((link, id)),
        }
    }

    pub fn handle_media(&mut self, now: Instant) {
        self.slow_until = now + SLOW_PERIOD;
    }

    /// Discards the offer on `link`. What it has delivered is kept for a relay with the same manifests.
    pub fn remove_link(&mut self, link: LinkId) {
        if self.is_current(link) {
            self.is_awaiting_chunk = false;
            self.next_request = Instant::ZERO;
        }
        self.offers.retain(|(offer_link, _)| *offer_link != link);
    }

    fn is_current(&self, link: LinkId) -> bool {
        self.offers.front().is_some_and(|(offer_link, _)| *offer_link == link)
    }

    /// Returns the encoded manifests once `bytes` completes them. `content` is their identifier and length.
    pub fn handle_chunk(
        &mut self,
        now: Instant,
        link: LinkId,
        content: (ManifestId, u32),
        offset: u32,
        bytes: &[u8],
    ) -> Option<Vec<u8>> {
        if !self.is_current(link) || !self.is_awaiting_chunk {
            return None;
        }
        self.is_awaiting_chunk = false;
        self.next_request = now + REQUEST_INTERVAL;
        if content != self.content {
            self.content = content;
            self.buffer.clear();
        }
        if offset as usize == self.buffer.len() {
            self.buffer.extend_from_slice(bytes);
        }
        let total_length = content.1 as usize;
        if self.buffer.len() < total_length && total_length <= MAX_TOTAL_LENGTH {
            return None;
        }
        self.remove_link(link);
        Some(std::mem::take(&mut self.buffer))
    }

    /// Returns the request that is due for a client that has `own_id`.
    pub fn poll_request(&mut self, now: Instant, own_id: ManifestId) -> Option<(LinkId, Message)> {
        while let Some(&(link, _)) = self.offers.front().filter(|(_, id)| !id.has_news_for(own_id)) {
            self.remove_link(link);
        }
        if self.offers.is_empty() || now < self.next_request {
            return None;
        }
        if self.is_awaiting_chunk {
            self.offers.rotate_left(1);
        }
        self.is_awaiting_chunk = true;
        self.next_request = now + REQUEST_TIMEOUT;
        let length = if now < self.slow_until { SLOW_CHUNK_LENGTH } else { FAST_CHUNK_LENGTH };
        Some((self.offers[0].0, Message::ManifestChunkRequest { offset: self.buffer.len() as u32, length }))
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        (!self.offers.is_empty()).then_some(self.next_request)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: ManifestId = ManifestId { version: 2, digest: [1; 16] };
    const LINKS: [LinkId; 2] = [LinkId(1), LinkId(2)];
    const TOTAL_LENGTH: usize = 80_000;

    /// Downloads from two relays, of which the first stops answering halfway. Returns how long that takes, and the
    /// most bytes that arrive in one second.
    fn run_download(has_media: bool) -> (Duration, usize) {
        let expected: Vec<u8> = (0..TOTAL_LENGTH).map(|index| (index % 251) as u8).collect();
        let mut download = ManifestDownload::default();
        let mut now = Instant::ZERO;
        let mut lengths_by_second = [0; 60];
        LINKS.into_iter().for_each(|link| download.handle_offer(now, link, ID));
        loop {
            now = now.max(download.poll_timeout().unwrap());
            if has_media {
                download.handle_media(now);
            }
            let Some((link, Message::ManifestChunkRequest { offset, length })) =
                download.poll_request(now, ManifestId::default())
            else {
                panic!("no request is due");
            };
            let start = offset as usize;
            if link == LINKS[0] && start > TOTAL_LENGTH / 2 {
                continue;
            }
            let bytes = &expected[start..TOTAL_LENGTH.min(start + usize::from(length))];
            lengths_by_second[(now - Instant::ZERO).as_secs() as usize] += bytes.len();
            if let Some(result) = download.handle_chunk(now, link, (ID, TOTAL_LENGTH as u32), offset, bytes) {
                assert!(result == expected && lengths_by_second.iter().sum::<usize>() == TOTAL_LENGTH);
                assert!(download.poll_request(now, ID).is_none() && download.poll_timeout().is_none());
                return (now - Instant::ZERO, lengths_by_second.into_iter().max().unwrap());
            }
        }
    }

    #[test]
    fn download_beside_media_takes_at_most_40_kbit_per_second() {
        assert!(run_download(true).1 <= 40_000 / 8);
    }

    #[test]
    fn download_speeds_up_for_a_client_that_gets_no_media() {
        assert!(run_download(false).0 <= SLOW_PERIOD + REQUEST_TIMEOUT + Duration::from_secs(1));
    }
}
