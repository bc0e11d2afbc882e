//! Brings the manifests of the two sides of a link into agreement.

use blindrelay_proto::{ManifestId, Trust};

use crate::message::ManifestUpdate;

/// One side's knowledge of a link. Each side announces every change of its [`ManifestId`], with the manifests unless
/// the other side is ahead. A side that is behind becomes level by adopting those, and then sends any fork that it has.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ManifestExchange {
    /// What the other side announced last.
    pub peer_id: ManifestId,
    /// Whether the other side keeps a higher version to itself. That may be a fork, so it gets the manifests too.
    pub is_peer_withholding: bool,
    announced_id: ManifestId,
    /// The ID whose manifests were sent last.
    sent_id: Option<ManifestId>,
}

impl ManifestExchange {
    /// Starts from the IDs in the link's `Hello` and `Welcome`.
    pub fn new(announced_id: ManifestId, peer_id: ManifestId) -> Self {
        Self { peer_id, is_peer_withholding: false, announced_id, sent_id: None }
    }

    /// Returns the update that is due. It contains no manifests unless `is_sharing`.
    pub fn poll_update(&mut self, trust: &Trust, is_sharing: bool) -> Option<ManifestUpdate> {
        let id = trust.manifest_id();
        let may_send = is_sharing && self.sent_id != Some(id);
        let is_missing = id.has_news_for(self.peer_id) || (self.is_peer_withholding && self.peer_id.has_news_for(id));
        let manifests = if may_send && is_missing { trust.signed_manifests().to_vec() } else { Vec::new() };
        if !manifests.is_empty() {
            self.sent_id = Some(id);
        } else if self.announced_id == id {
            return None;
        }
        self.announced_id = id;
        Some(ManifestUpdate { id, manifests })
    }
}
