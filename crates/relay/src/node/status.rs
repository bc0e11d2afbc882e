//! What a worker reports to its operator and to administrators.

use blindrelay_proto::{Instant, StreamId, UnixTime};
use blindrelay_session::LinkRole;
use blindrelay_session::message::RelayStatus;
use blindrelay_session::viewer_sample::ViewerSample;

use super::{RelayNode, Service, StreamKey};
use crate::RelayStats;
use crate::admission::PeerRole;
use crate::broadcast::Broadcast;
use crate::stats::LinkQuality;

impl RelayNode {
    /// Returns the addresses of a node that has offered a newer manifest since the last call.
    pub fn take_manifest_source(&mut self) -> Option<[std::net::SocketAddr; 2]> {
        self.manifest_responder.take_newer_source()
    }

    /// Returns the current gauges and totals. Its cost is linear in the number of links.
    pub fn get_stats(&self) -> RelayStats {
        let count_peers = |role| self.peers.values().filter(|peer| peer.grant.role == role).count();
        let viewers = self.peers.iter().filter(|(_, peer)| peer.grant.role == PeerRole::Viewer);
        RelayStats {
            viewer_count: self.viewer_count,
            call_count: self
                .streams
                .values()
                .filter(|stream| matches!(&stream.service, Service::Line(line) if line.is_bridged()))
                .count(),
            stream_count: self.streams.len(),
            child_count: count_peers(PeerRole::Child),
            publisher_count: count_peers(PeerRole::Publisher),
            viewer_bytes: self.endpoint.get_sent_length(LinkRole::Viewer.get_config().traffic_class),
            backbone_bytes: self.endpoint.get_sent_length(LinkRole::Backbone.get_config().traffic_class),
            call_bytes: self.endpoint.get_sent_length(LinkRole::Call.get_config().traffic_class),
            viewer_links: LinkQuality::measure(&self.endpoint, viewers.map(|(link, _)| *link), self.viewer_count),
            send_interval: self.endpoint.get_send_interval(),
            utilization_percent: self.capacity.load_meter.get_utilization_percent(),
            counters: self.endpoint.counters().clone(),
        }
    }

    fn find_broadcast(&self, channel: StreamId) -> Option<&Broadcast> {
        match &self.streams.get(&StreamKey::Broadcast(channel))?.service {
            Service::Broadcast(broadcast) => Some(broadcast),
            Service::Line(_) => None,
        }
    }

    /// Returns the sample of the viewers of `channel` that an administrator gets for `sample_time`.
    pub fn sample_viewers(&self, wall: UnixTime, channel: StreamId, sample_time: UnixTime) -> ViewerSample {
        ViewerSample::new(
            wall,
            sample_time,
            self.find_broadcast(channel).into_iter().flat_map(Broadcast::iterate_viewer_ids),
        )
    }

    pub(super) fn get_status(&self, now: Instant, channel: StreamId) -> RelayStatus {
        let (probed_count, unreachable_count) = self.capacity.survey.count_probed_relays(&self.config);
        let mut status = RelayStatus {
            probed_relay_count: probed_count as u32,
            unreachable_relay_count: unreachable_count as u32,
            manifest: self.config.trust.manifest_id(),
            stored_manifest: self.stored_manifest,
            worker_count: self.config.worker_count,
            is_draining: self.drain_deadline.is_some(),
            viewer_count: self.viewer_count as u64,
            call_count: self.get_stats().call_count as u64,
            ..RelayStatus::default()
        };
        if let Some(broadcast) = self.find_broadcast(channel) {
            broadcast.fill_status(now, &mut status);
        }
        status
    }
}
