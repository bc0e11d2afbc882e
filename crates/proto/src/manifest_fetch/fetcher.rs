//! The requesting side of a manifest fetch.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use super::{Cipher, PROBE_LENGTH, REQUEST_TYPE, RESPONSE_TYPE, Request, Response, Token};
use crate::node::MAX_DATAGRAM_LENGTH;
use crate::time::find_earliest;
use crate::{Counters, Entropy, Instant, ManifestId, Node, Now, Outbox, Trust, UnixTime};

/// The time after which an unanswered request is repeated.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A source is dropped after this long without a useful response.
const SOURCE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A source has this long before another one with the same manifests is asked too, since it may be slow on purpose.
/// The time doubles with each download of those manifests that is under way.
const EXCLUSIVE_DURATION: Duration = Duration::from_secs(3);
/// The most unanswered requests for chunks at one source.
const WINDOW_CHUNK_COUNT: usize = 32;
/// The longest download, about 4.6 MB: several manifests of 10,000 relays.
const MAX_CHUNK_COUNT: u16 = 4096;
const MAX_SOURCE_COUNT: usize = 64;

/// Asks relays which manifests they have, and downloads and verifies those that its [`Trust`] lacks.
///
/// It accepts expired manifests too, so the caller decides what an expiry means.
pub struct ManifestFetcher {
    trust: Trust,
    cipher: Cipher,
    entropy: Entropy,
    sources: BTreeMap<Token, Source>,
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
    /// When the source is dropped unless it makes progress.
    deadline: Instant,
    /// Until when its download keeps others queued. Only its first download sets this.
    exclusive_until: Option<Instant>,
    state: SourceState,
}

enum SourceState {
    Probing {
        next_request: Instant,
    },
    /// Another source is delivering the same manifests.
    Queued(Download),
    Downloading(Download),
}

struct Download {
    id: ManifestId,
    chunk_count: u16,
    chunks: BTreeMap<u16, Vec<u8>>,
    /// When each unanswered request is repeated.
    retry_times: BTreeMap<u16, Instant>,
    next_index: u16,
}

impl Download {
    fn can_open_window(&self) -> bool {
        self.next_index < self.chunk_count && self.retry_times.len() < WINDOW_CHUNK_COUNT
    }

    /// Returns the chunks to request at `now`.
    fn take_due_indexes(&mut self, now: Instant) -> Vec<u16> {
        while self.can_open_window() {
            self.retry_times.insert(self.next_index, now);
            self.next_index += 1;
        }
        let mut indexes = Vec::new();
        for (index, retry_time) in self.retry_times.iter_mut().filter(|(_, retry_time)| **retry_time <= now) {
            *retry_time = now + RETRY_INTERVAL;
            indexes.push(*index);
        }
        indexes
    }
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
            let state = SourceState::Probing { next_request: now };
            let source = Source { address, deadline: now + self.source_timeout, exclusive_until: None, state };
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
        self.sources.values().any(|source| matches!(source.state, SourceState::Downloading(_)))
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

    fn handle_response(&mut self, now: Instant, response: Response<'_>) {
        let Some(source) = self.sources.get_mut(&response.token) else { return };
        match (&mut source.state, response.chunk_index) {
            (SourceState::Probing { .. }, None) if response.chunk_count > MAX_CHUNK_COUNT => {
                self.counters.increment("manifest_too_long");
                self.sources.remove(&response.token);
            }
            (SourceState::Probing { .. }, None) => {
                source.state = SourceState::Queued(Download {
                    id: response.id,
                    chunk_count: response.chunk_count,
                    chunks: BTreeMap::new(),
                    retry_times: BTreeMap::new(),
                    next_index: 0,
                });
            }
            (SourceState::Downloading(download), Some(_)) if download.id != response.id => {
                source.state = SourceState::Probing { next_request: now };
            }
            (SourceState::Downloading(download), Some(index)) if download.retry_times.contains_key(&index) => {
                download.retry_times.remove(&index);
                download.chunks.insert(index, response.chunk.to_vec());
                source.deadline = now + self.source_timeout;
                if download.chunks.len() == usize::from(download.chunk_count) {
                    let bytes: Vec<u8> = download.chunks.values().flatten().copied().collect();
                    let address = source.address;
                    self.sources.remove(&response.token);
                    match self.trust.update_from_encoded(&bytes, UnixTime(0)) {
                        Ok(_) => self.record_answer(address, response.id),
                        Err(_) => self.counters.increment("invalid_manifest"),
                    }
                }
            }
            // The response to a request that was repeated.
            _ => {}
        }
    }

    /// Drops the sources that have timed out or have nothing new, and starts one download for each distinct identifier.
    fn update_sources(&mut self, now: Instant) {
        let mut active_ids = Vec::new();
        let mut exclusive_ids = Vec::new();
        for (token, source) in std::mem::take(&mut self.sources) {
            match &source.state {
                SourceState::Queued(download) | SourceState::Downloading(download)
                    if !self.trust.needs_download(download.id) =>
                {
                    self.record_answer(source.address, download.id);
                    continue;
                }
                SourceState::Probing { .. } | SourceState::Downloading(_) if now >= source.deadline => continue,
                SourceState::Downloading(download) => {
                    active_ids.push(download.id);
                    exclusive_ids.extend((Some(now) < source.exclusive_until).then_some(download.id));
                }
                _ => {}
            }
            self.sources.insert(token, source);
        }
        for source in self.sources.values_mut() {
            source.state = match std::mem::replace(&mut source.state, SourceState::Probing { next_request: now }) {
                SourceState::Queued(download) if !exclusive_ids.contains(&download.id) => {
                    let active_count = active_ids.iter().filter(|id| **id == download.id).count();
                    let duration = EXCLUSIVE_DURATION.saturating_mul(2_u32.saturating_pow(active_count as u32));
                    let exclusive_until = *source.exclusive_until.get_or_insert(now + duration);
                    exclusive_ids.extend((now < exclusive_until).then_some(download.id));
                    active_ids.push(download.id);
                    source.deadline = now + self.source_timeout;
                    SourceState::Downloading(download)
                }
                state => state,
            };
        }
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
        self.update_sources(now.instant);
        let (offered_version, node_port) = self.node_port.map_or((0, 0), |port| (self.trust.manifest_version(), port));
        for (token, source) in &mut self.sources {
            let mut send_request = |chunk_index, length| {
                let request = Request { token: *token, chunk_index, offered_version, node_port };
                outbox.push(source.address, &self.cipher.seal(REQUEST_TYPE, &request, length));
            };
            match &mut source.state {
                SourceState::Probing { next_request } if *next_request <= now.instant => {
                    *next_request = now.instant + RETRY_INTERVAL;
                    send_request(None, PROBE_LENGTH);
                }
                SourceState::Downloading(download) => {
                    for index in download.take_due_indexes(now.instant) {
                        send_request(Some(index), MAX_DATAGRAM_LENGTH);
                    }
                }
                _ => {}
            }
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        find_earliest(self.sources.values().map(|source| {
            let next_request = match &source.state {
                SourceState::Probing { next_request } => Some(*next_request),
                SourceState::Queued(_) => return None,
                SourceState::Downloading(download) => download.retry_times.values().min().copied(),
            };
            find_earliest([next_request, Some(source.deadline)])
        }))
    }
}
