//! Fetching the newest manifests in chunks: with a [`LinkFetcher`] inside links, or with a [`ManifestFetcher`] in plain
//! datagrams, from a node whose key need not be known.
//!
//! Clients use datagrams when none of their relays answers, and nodes use them to pass manifests among themselves. The
//! organization's signatures authenticate the result. A node keeps no state for a request, and never sends more bytes
//! than it received, so a forged source address amplifies nothing.
//!
//! A datagram is a type byte, a zero byte, a nonce and an AES-256-GCM ciphertext. The key is derived from the
//! organization's public key, which hides the list of nodes from scanners and observers who hold no ticket.

mod chunk;
mod downloads;
mod fetcher;
mod link_fetcher;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;

use blindrelay_crypto::{AesGcmKey, NONCE_LENGTH, Nonce, TAG_LENGTH};
use serde::{Deserialize, Serialize};

use self::chunk::PROBE_LENGTH;
pub use self::chunk::{ManifestChunk, ManifestOffer};
pub use self::fetcher::ManifestFetcher;
pub use self::link_fetcher::{LinkFetcher, MAX_REQUESTED_CHUNK_COUNT};
use crate::id::{hash_parts, truncate};
use crate::identity::derive_secret;
use crate::{Counters, Entropy, Outbox, Trust, VerifyingKey, codec};

/// The first byte of a request. No packet of a link starts with it.
const REQUEST_TYPE: u8 = 0x20;
/// The first byte of a response.
const RESPONSE_TYPE: u8 = 0x21;
/// The type, the steering byte and the nonce.
const HEADER_LENGTH: usize = 2 + NONCE_LENGTH;
/// The most responses that wait for [`ManifestResponder::flush_responses`].
const MAX_QUEUED_RESPONSE_COUNT: usize = 256;

/// Random for each source, so that only the addressee of a request can answer it.
type Token = [u8; 8];

#[derive(Serialize, Deserialize)]
struct Request {
    token: Token,
    /// The part of the encoded manifests to return, or `None` for no part.
    chunk_index: Option<u16>,
    /// The version of the manifest that the sender serves at its source address, or 0.
    offered_version: u64,
    /// The port of the sender's node, which serves that manifest too, and which a firewall of its host admits.
    node_port: u16,
}

#[derive(Serialize, Deserialize)]
struct Response {
    token: Token,
    chunk: ManifestChunk,
}

/// Encrypts and decrypts the datagrams of one organization.
struct Cipher(AesGcmKey);

impl Cipher {
    fn new(organization: &VerifyingKey) -> Self {
        Self(AesGcmKey::new(&*derive_secret::<32>(&organization.0, "blindrelay manifest fetch")))
    }

    /// Returns a datagram of at least `min_length` bytes. The nonce is a hash of the plaintext, so no state is needed.
    fn seal(&self, datagram_type: u8, message: &impl Serialize, min_length: usize) -> Vec<u8> {
        let mut body = codec::encode(message);
        body.resize(body.len().max(min_length.saturating_sub(HEADER_LENGTH + TAG_LENGTH)), 0);
        let nonce: Nonce = truncate(&hash_parts("blindrelay manifest fetch nonce", &[&[datagram_type], &body]));
        let tag = self.0.seal_in_place(nonce, &[datagram_type], &mut body);
        [&[datagram_type, 0], &nonce[..], &body, &tag].concat()
    }

    fn open<'a, T: Deserialize<'a>>(&self, datagram_type: u8, datagram: &'a mut [u8]) -> Option<T> {
        let (header, body) = datagram.split_first_chunk_mut::<HEADER_LENGTH>()?;
        let plaintext = self.0.open_in_place(*header.last_chunk()?, &[datagram_type], body).ok()?;
        codec::decode_prefix(plaintext).ok().map(|(message, _padding)| message)
    }
}

/// Returns the shortest request that a relay of `organization` answers. The answer shows that UDP works.
pub fn create_probe(organization: &VerifyingKey, entropy: &mut Entropy) -> Vec<u8> {
    Probe::new(organization, entropy).create_request()
}

/// A probe whose answers can be told from all other datagrams.
pub struct Probe {
    cipher: Cipher,
    token: Token,
}

impl Probe {
    /// Returns a probe for the nodes of `organization`.
    pub fn new(organization: &VerifyingKey, entropy: &mut Entropy) -> Self {
        Self { cipher: Cipher::new(organization), token: entropy.generate_array() }
    }

    /// Returns the datagram to send.
    pub fn create_request(&self) -> Vec<u8> {
        let request = Request { token: self.token, chunk_index: None, offered_version: 0, node_port: 0 };
        self.cipher.seal(REQUEST_TYPE, &request, PROBE_LENGTH)
    }

    /// Returns whether `datagram` answers this probe.
    pub fn is_answer(&self, datagram: &[u8]) -> bool {
        let open_response = || self.cipher.open::<Response>(RESPONSE_TYPE, &mut datagram.to_vec());
        is_response(datagram) && open_response().is_some_and(|response| response.token == self.token)
    }
}

/// Returns whether `datagram` has the type of a response, and so is not for a link.
pub fn is_response(datagram: &[u8]) -> bool {
    datagram.first() == Some(&RESPONSE_TYPE)
}

/// Answers the requests of [`ManifestFetcher`]s on a node's socket.
pub struct ManifestResponder {
    cipher: Cipher,
    responses: Vec<(SocketAddr, Vec<u8>)>,
    newer_source: Option<[SocketAddr; 2]>,
}

impl ManifestResponder {
    /// Returns a responder for the members of `organization`.
    pub fn new(organization: &VerifyingKey) -> Self {
        Self { cipher: Cipher::new(organization), responses: Vec::new(), newer_source: None }
    }

    /// Returns whether `datagram` is for [`handle_request`](Self::handle_request) and not for a link.
    pub fn is_request(datagram: &[u8]) -> bool {
        datagram.first() == Some(&REQUEST_TYPE)
    }

    /// Queues the response to `datagram`, or counts in `counters` why there is none.
    pub fn handle_request(&mut self, trust: &Trust, source: SocketAddr, datagram: &mut [u8], counters: &mut Counters) {
        if self.responses.len() == MAX_QUEUED_RESPONSE_COUNT {
            return counters.increment("manifest_response_queue_full");
        }
        match self.create_response(trust, source, datagram) {
            Some(response) => self.responses.push((source, response)),
            None => counters.increment("invalid_manifest_request"),
        }
    }

    /// Returns the latest requester that has offered a higher version, and its node. The offer is not authenticated, so the owner
    /// must fetch from one such source at a time, and apart from its other sources.
    pub fn take_newer_source(&mut self) -> Option<[SocketAddr; 2]> {
        self.newer_source.take()
    }

    fn create_response(&mut self, trust: &Trust, source: SocketAddr, datagram: &mut [u8]) -> Option<Vec<u8>> {
        let Request { token, chunk_index, offered_version, node_port } = self.cipher.open(REQUEST_TYPE, datagram)?;
        if offered_version > trust.manifest_version() {
            let mut node_address = source;
            node_address.set_port(node_port);
            self.newer_source = Some([source, node_address]);
        }
        let response = Response { token, chunk: ManifestChunk::new(trust, chunk_index) };
        Some(self.cipher.seal(RESPONSE_TYPE, &response, 0)).filter(|response| response.len() <= datagram.len())
    }

    /// Returns whether [`flush_responses`](Self::flush_responses) has something to send.
    pub fn has_responses(&self) -> bool {
        !self.responses.is_empty()
    }

    /// Moves the queued responses to `outbox`.
    pub fn flush_responses(&mut self, outbox: &mut Outbox) {
        self.responses.drain(..).for_each(|(destination, response)| outbox.push(destination, &response));
    }
}
