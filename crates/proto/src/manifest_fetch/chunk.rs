//! The parts in which a node serves its encoded manifests.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::node::MAX_DATAGRAM_LENGTH;
use crate::{ManifestId, Trust};

/// The length of a request for the offer alone. It is at least the length of the response.
pub(super) const PROBE_LENGTH: usize = 100;
pub(super) const CHUNK_LENGTH: usize = MAX_DATAGRAM_LENGTH - PROBE_LENGTH;

/// What a node claims to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestOffer {
    pub(super) id: ManifestId,
    pub(super) chunk_count: u16,
}

impl ManifestOffer {
    /// Returns the offer of the manifests of `trust`.
    pub fn new(trust: &Trust) -> Self {
        let chunk_count = trust.encoded_manifests().len().div_ceil(CHUNK_LENGTH);
        Self { id: trust.manifest_id(), chunk_count: chunk_count.try_into().unwrap_or(u16::MAX) }
    }
}

/// An offer with one of its parts, or with none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestChunk {
    pub(super) offer: ManifestOffer,
    pub(super) index: Option<u16>,
    pub(super) bytes: Bytes,
}

impl ManifestChunk {
    /// Returns the part of the manifests of `trust` at `index`. It has no bytes if `index` is `None` or beyond the end.
    pub fn new(trust: &Trust, index: Option<u16>) -> Self {
        let bytes = index.and_then(|index| trust.encoded_manifests().chunks(CHUNK_LENGTH).nth(index.into()));
        Self { offer: ManifestOffer::new(trust), index, bytes: Bytes::copy_from_slice(bytes.unwrap_or_default()) }
    }
}
