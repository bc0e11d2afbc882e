//! The requesting side of a manifest fetch.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use super::downloads::{Download, Downloads};
use super::{Cipher, PROBE_LENGTH, REQUEST_TYPE, RESPONSE_TYPE, Request, Response, Token};
use crate::node::MAX_DATAGRAM_LENGTH;
use crate::time::find_earliest;
use crate::{Counters, Entropy, Instant, ManifestId, Node, Now, Outbox, Trust, UnixTime};

/// The time after which an unanswered request is repeated.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A source is dropped after this long without a useful response.
const SOURCE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The most unanswered requests for chunks at one source.
const WINDOW_CHUNK_COUNT: usize = 32;
const MAX_SOURCE_COUNT: usize = 64;

/// Asks relays which manifests they have, and downloads and verifies those that its [`Trust`] lacks.
///
/// It accepts expired manifests too, so the caller decides what an expiry means.
pub struct ManifestFetcher {
    trust: Trust,
    cipher: Cipher,
    entropy: Entropy,
    sources: BTreeMap<Token, Source>,
    downloads: Downloads<Token>,
    source_timeout: Duration,
    /// Present if the owner offers its manifests.
    node_port: Option<u16>,
    answer_count: usize,
    /// What the first `MAX_SOURCE_COUNT` sources that answered have.
    answers: BTreeMap<SocketAddr, ManifestId>,
    counters: Counters,
}

struct Source {
    address: SocketAddr,
    added_at: Instant,
    /// When the request for its offer is repeated, or `None` once it has a download.
    next_probe: Option<Instant>,
}

impl ManifestFetcher {
    /// Returns an idle fetcher that starts from `trust`.
    pub fn new(trust: Trust, entropy: Entropy) -> Self {
        let cipher = Cipher::new(trust.organization());
        Self {
            trust,
            cipher,
            entropy,
            sources: BTreeMap::new(),
            downloads: Downloads::default(),
            source_timeout: SOURCE_TIMEOUT,
            node_port: None,
            answer_count: 0,
            answers: BTreeMap::new(),
            counters: Counters::default(),
        }
    }

    /// Returns whether `datagram` has the type of a response, for an owner that shares its socket with the fetcher.
    pub fn is_response(datagram: &[u8]) -> bool {
        datagram.first() == Some(&RESPONSE_TYPE)
    }

    /// Sets how long a source may give no useful response. The default is 1.5 s.
    pub fn set_source_timeout(&mut self, timeout: Duration) {
        self.source_timeout = timeout;
    }

    /// Makes each request state the version of [`trust`](Self::trust), which the owner must serve on the same socket
    /// and on `node_port`.
    pub fn offer_manifests(&mut self, node_port: u16) {
        self.node_port = Some(node_port);
    }

    /// Starts to ask the relay at `address`, unless that is under way.
    pub fn add_source(&mut self, now: Instant, address: SocketAddr) {
        if self.sources.len() == MAX_SOURCE_COUNT {
            self.counters.increment("manifest_source_limit");
        } else if self.sources.values().all(|source| source.address != address) {
            let source = Source { address, added_at: now, next_probe: Some(now) };
            self.sources.insert(self.entropy.generate_array(), source);
        }
    }

    /// Returns the starting point with everything that was fetched.
    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    /// Adds manifests that were learned in another way, so that they are not fetched.
    pub fn merge_trust(&mut self, trust: &Trust) {
        self.trust.merge(trust);
    }

    /// Like [`merge_trust`](Self::merge_trust), but between forks, the manifest that `trust` applies is chosen.
    pub fn merge_applied_trust(&mut self, trust: &Trust) {
        self.trust.merge(trust);
        self.trust.select_descendant(trust.manifest_id());
    }

    /// Returns whether every source has answered or timed out.
    pub fn is_idle(&self) -> bool {
        self.sources.is_empty()
    }

    /// Returns whether a source has something new and is delivering it.
    pub fn is_downloading(&self) -> bool {
        !self.downloads.by_source.is_empty()
    }

    /// Returns the number of sources that have delivered their manifests or had nothing new.
    pub fn answer_count(&self) -> usize {
        self.answer_count
    }

    /// Returns what each of those sources claims to have, for at most 64 addresses.
    pub fn answers(&self) -> &BTreeMap<SocketAddr, ManifestId> {
        &self.answers
    }

    fn record_answer(&mut self, address: SocketAddr, id: ManifestId) {
        self.answer_count += 1;
        if self.answers.len() < MAX_SOURCE_COUNT {
            self.answers.insert(address, id);
        }
    }

    /// Returns the counts of dropped input by reason.
    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    fn handle_response(&mut self, now: Instant, Response { token, chunk }: Response) {
        if let Some(source) = self.sources.get_mut(&token) {
            source.next_probe = None;
            self.downloads.handle_chunk(now, token, chunk, &mut self.counters);
            self.update_downloads(now);
        }
    }

    /// Advances the downloads, and drops the sources of those that have ended.
    fn update_downloads(&mut self, now: Instant) {
        for (token, id) in self.downloads.advance(now, &mut self.trust, UnixTime(0), &mut self.counters) {
            self.record_answer(self.sources[&token].address, id);
        }
        self.sources
            .retain(|token, source| source.next_probe.is_some() || self.downloads.by_source.contains_key(token));
    }

    /// Returns when the source with `token` is dropped unless it makes progress, or `None` while its download is queued.
    fn get_deadline(&self, token: &Token) -> Option<Instant> {
        let added_at = self.sources[token].added_at;
        let last_progress = self.downloads.by_source.get(token).map_or(Some(added_at), Download::get_last_progress)?;
        Some(last_progress + self.source_timeout)
    }
}

impl Node for ManifestFetcher {
    fn handle_datagram(&mut self, now: Now, _source: SocketAddr, datagram: &mut [u8]) {
        match self.cipher.open(RESPONSE_TYPE, datagram) {
            Some(response) => self.handle_response(now.instant, response),
            None => self.counters.increment("invalid_manifest_response"),
        }
    }

    fn advance(&mut self, now: Now, outbox: &mut Outbox) {
        let has_timed_out = |token: &Token| self.get_deadline(token).is_some_and(|deadline| deadline <= now.instant);
        for token in Vec::from_iter(self.sources.keys().copied().filter(has_timed_out)) {
            self.sources.remove(&token);
            self.downloads.remove_source(token);
        }
        self.update_downloads(now.instant);
        let (offered_version, node_port) = self.node_port.map_or((0, 0), |port| (self.trust.manifest_version(), port));
        let retry_time = now.instant + RETRY_INTERVAL;
        for (token, source) in &mut self.sources {
            let mut send_request = |chunk_index, length| {
                let request = Request { token: *token, chunk_index, offered_version, node_port };
                outbox.push(source.address, &self.cipher.seal(REQUEST_TYPE, &request, length));
            };
            if let Some(download) = self.downloads.by_source.get_mut(token) {
                for index in download.take_due_indexes(now.instant, WINDOW_CHUNK_COUNT, retry_time) {
                    send_request(Some(index), MAX_DATAGRAM_LENGTH);
                }
            } else if source.next_probe.is_some_and(|time| time <= now.instant) {
                source.next_probe = Some(retry_time);
                send_request(None, PROBE_LENGTH);
            }
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let source_times =
            self.sources.iter().flat_map(|(token, source)| [source.next_probe, self.get_deadline(token)]);
        find_earliest(source_times.chain(self.downloads.by_source.values().map(Download::get_retry_time)))
    }
}
