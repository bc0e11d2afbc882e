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
/// After this long, the next relay is asked even if the current one answers.
const TURN_DURATION: Duration = Duration::from_secs(3);
/// Several manifests of 10,000 relays.
const MAX_TOTAL_LENGTH: usize = 4 << 20;

/// The received part of the encoded manifests.
#[derive(Clone, Default)]
struct Prefix {
    /// The manifests' identifier and their length.
    content: (ManifestId, u32),
    bytes: Vec<u8>,
}

/// Where the bytes of an offer's prefix come from. They can be verified only once they are complete.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    OwnRelay,
    SeveralRelays,
    /// A prefix of several relays was of no use, so this offer continues no other again.
    Isolated,
}

struct Offer {
    link: LinkId,
    id: ManifestId,
    prefix: Prefix,
    origin: Origin,
}

impl Offer {
    fn take_bytes(&mut self) -> Vec<u8> {
        if self.origin == Origin::SeveralRelays {
            self.origin = Origin::Isolated;
        }
        std::mem::take(&mut self.prefix.bytes)
    }
}

/// Relays take turns, and each has its own prefix, so one that stalls or lies cannot prevent another's download.
#[derive(Default)]
pub struct ManifestDownload {
    /// At most one offer for each open link. The first is being downloaded.
    offers: VecDeque<Offer>,
    /// The prefix of the previous turn, which a relay with the same manifests continues.
    previous_prefix: Prefix,
    /// `None` until the first request of a turn.
    turn_deadline: Option<Instant>,
    next_request: Instant,
    is_awaiting_chunk: bool,
    slow_until: Instant,
}

impl ManifestDownload {
    pub fn handle_offer(&mut self, now: Instant, link: LinkId, id: ManifestId) {
        self.handle_media(now);
        match self.offers.iter_mut().find(|offer| offer.link == link) {
            Some(offer) => offer.id = id,
            None => self.offers.push_back(Offer { link, id, prefix: Prefix::default(), origin: Origin::OwnRelay }),
        }
    }

    pub fn handle_media(&mut self, now: Instant) {
        self.slow_until = now + SLOW_PERIOD;
    }

    /// Discards the offer on `link`. What it has delivered is kept for a relay with the same manifests.
    pub fn remove_link(&mut self, link: LinkId) {
        if self.offers.front().is_some_and(|offer| offer.link == link) {
            self.end_turn();
            self.next_request = Instant::ZERO;
        }
        self.offers.retain(|offer| offer.link != link);
    }

    fn end_turn(&mut self) {
        if self.turn_deadline.take().is_some() {
            self.previous_prefix = self.offers[0].prefix.clone();
        }
        self.is_awaiting_chunk = false;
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
        let offer = self.offers.front_mut().filter(|offer| offer.link == link && self.is_awaiting_chunk)?;
        self.is_awaiting_chunk = false;
        self.next_request = now + REQUEST_INTERVAL;
        if content != offer.prefix.content {
            offer.prefix.content = content;
            offer.take_bytes();
        }
        if offset as usize == offer.prefix.bytes.len() {
            offer.prefix.bytes.extend_from_slice(bytes);
        }
        let total_length = content.1 as usize;
        if offer.prefix.bytes.len() < total_length && total_length <= MAX_TOTAL_LENGTH {
            return None;
        }
        // Another relay's part may be invalid, so such an offer stays until the client has its manifests.
        let is_final = offer.origin != Origin::SeveralRelays;
        let encoded = offer.take_bytes();
        if is_final {
            self.remove_link(link);
        }
        Some(encoded)
    }

    /// Returns the request that is due for a client that has `own_id`.
    pub fn poll_request(&mut self, now: Instant, own_id: ManifestId) -> Option<(LinkId, Message)> {
        while let Some(offer) = self.offers.front().filter(|offer| !offer.id.has_news_for(own_id)) {
            self.remove_link(offer.link);
        }
        if self.offers.is_empty() || now < self.next_request {
            return None;
        }
        if self.is_awaiting_chunk || self.turn_deadline.is_some_and(|deadline| now >= deadline) {
            self.end_turn();
            self.offers.rotate_left(1);
        }
        let offer = &mut self.offers[0];
        if self.turn_deadline.is_none() {
            self.turn_deadline = Some(now + TURN_DURATION);
            let previous = std::mem::take(&mut self.previous_prefix);
            let is_ahead = previous.content.0 == offer.id && previous.bytes.len() > offer.prefix.bytes.len();
            if is_ahead && offer.origin != Origin::Isolated {
                (offer.prefix, offer.origin) = (previous, Origin::SeveralRelays);
            }
        }
        self.is_awaiting_chunk = true;
        self.next_request = now + REQUEST_TIMEOUT;
        let length = if now < self.slow_until { SLOW_CHUNK_LENGTH } else { FAST_CHUNK_LENGTH };
        Some((offer.link, Message::ManifestChunkRequest { offset: offer.prefix.bytes.len() as u32, length }))
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        (!self.offers.is_empty()).then_some(self.next_request)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: ManifestId = ManifestId { version: 2, digest: [1; 16], forks: None };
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
    fn hostile_relay_does_not_prevent_the_download_from_another() {
        // From the index of a request: the total length that the hostile relay claims, and its chunk's length.
        let strategies: [fn(u32) -> (u32, usize); 5] = [
            |_| (TOTAL_LENGTH as u32, 0),
            |_| (TOTAL_LENGTH as u32, 1),
            |_| (TOTAL_LENGTH as u32, 1000),
            |_| (MAX_TOTAL_LENGTH as u32, 4000),
            |index| (TOTAL_LENGTH as u32 + index, 1000),
        ];
        for (strategy_index, get_lengths) in strategies.into_iter().enumerate() {
            let expected = vec![7; TOTAL_LENGTH];
            let mut download = ManifestDownload::default();
            let mut now = Instant::ZERO;
            LINKS.into_iter().for_each(|link| download.handle_offer(now, link, ID));
            let is_downloaded = (0..100).any(|request_index| {
                now = now.max(download.poll_timeout().expect("the honest relay's offer is kept"));
                let Some((link, Message::ManifestChunkRequest { offset, length })) =
                    download.poll_request(now, ManifestId::default())
                else {
                    panic!("no request is due");
                };
                let (total_length, bytes) = if link == LINKS[0] {
                    let (total_length, chunk_length) = get_lengths(request_index);
                    (total_length, vec![0; chunk_length])
                } else {
                    (TOTAL_LENGTH as u32, expected.iter().skip(offset as usize).take(length.into()).copied().collect())
                };
                download.handle_chunk(now, link, (ID, total_length), offset, &bytes).as_ref() == Some(&expected)
            });
            assert!(is_downloaded, "strategy {strategy_index}");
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
