//! How a relay gives its manifests to the peers that it has admitted.

use blindrelay_proto::manifest_fetch::ManifestOffer;
use blindrelay_proto::{ManifestId, Trust};
use blindrelay_session::message::Message;
use bytes::Bytes;

use crate::admission::PeerRole;

/// Manifests up to this length, about 100 relays, take at most 0.2 s of a 300 kbit/s link.
const MAX_UNSOLICITED_LENGTH: usize = 8192;

/// The encoded messages that bring a peer up to date.
pub struct ManifestMessages {
    id: ManifestId,
    manifests: Vec<Bytes>,
    /// Replaces long manifests for a peer that receives media on a link which may be thin. It fetches them slowly.
    offer: Option<[Bytes; 1]>,
}

impl ManifestMessages {
    pub fn new(trust: &Trust) -> Self {
        let id = trust.manifest_id();
        let manifests = trust.signed_manifests().iter().map(|manifest| Message::Manifest(manifest.clone()).encode());
        let is_long = trust.encoded_manifests().len() > MAX_UNSOLICITED_LENGTH;
        Self {
            id,
            manifests: manifests.collect(),
            offer: is_long.then(|| [Message::ManifestOffer(ManifestOffer::new(trust)).encode()]),
        }
    }

    /// Returns the messages for a peer of `role` that has `peer_manifest`.
    pub fn select_messages(&self, role: PeerRole, peer_manifest: ManifestId) -> &[Bytes] {
        match (&self.offer, role) {
            _ if !self.id.has_news_for(peer_manifest) => &[],
            (Some(offer), PeerRole::Viewer | PeerRole::Source | PeerRole::Reporter) => offer,
            _ => &self.manifests,
        }
    }
}
