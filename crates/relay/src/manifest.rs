//! When a relay sends its manifest to a peer that it has admitted.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_proto::{Instant, ManifestId, Trust};
use blindrelay_session::MessageEndpoint;
use blindrelay_transport::{Endpoint, LinkId};

use crate::admission::PeerRole;

/// A manifest up to this length, about 100 relays, takes at most 0.2 s of a 300 kbit/s link.
const MAX_IMMEDIATE_LENGTH: usize = 8192;
/// A longer one waits this long, so that it shares the link with no join and no call setup.
const DEFERRAL: Duration = Duration::from_secs(2);

/// The peers that have yet to get the manifest. Each admitted link has at most one entry.
#[derive(Default)]
pub struct ManifestSchedule {
    peer_manifests: BTreeMap<(Instant, LinkId), ManifestId>,
}

impl ManifestSchedule {
    /// Schedules the manifests of `trust` for the peer on `link`, unless its `peer_manifest` is up to date.
    pub fn add_peer(&mut self, now: Instant, trust: &Trust, link: LinkId, role: PeerRole, peer_manifest: ManifestId) {
        if trust.manifest_id().has_news_for(peer_manifest) {
            let is_joining = matches!(role, PeerRole::Viewer | PeerRole::Source);
            let is_deferred = is_joining && trust.encoded_manifests().len() > MAX_IMMEDIATE_LENGTH;
            self.peer_manifests.insert((if is_deferred { now + DEFERRAL } else { now }, link), peer_manifest);
        }
    }

    /// Sends the manifests that are due. The endpoint ignores a link that has closed.
    pub fn send_due_manifests(&mut self, now: Instant, trust: &Trust, endpoint: &mut Endpoint) {
        while let Some(entry) = self.peer_manifests.first_entry().filter(|entry| entry.key().0 <= now) {
            let ((_, link), peer_manifest) = entry.remove_entry();
            endpoint.send_missing_manifests(link, trust, peer_manifest);
        }
    }

    /// Returns when the next manifest is due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.peer_manifests.keys().next().map(|(due_time, _)| *due_time)
    }
}
