//! A party's outgoing media: its bundles, the link that carries them, and the bitrate estimate.

use std::time::Duration;

use blindrelay_e2ee::CallSession;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Instant, StreamId};
use blindrelay_session::message::Start;
use blindrelay_transport::{LinkId, LinkStatus};

use super::renditions::RenditionSelector;
use crate::bundle_interval::{MIN_BUNDLE_INTERVAL, adjust_bundle_interval};
use crate::congestion_limit::CongestionLimit;
use crate::relay_connection::RelayConnection;
use crate::sending::Outgoing;

/// A new path repeats the frames since the peer was last heard, and those of this time before it.
const REPLAY_MARGIN: Duration = Duration::from_millis(200);
const MAX_REPLAY_DURATION: Duration = Duration::from_millis(600);
/// The first path of a session gets all frames that can still arrive fresh.
const MAX_FIRST_REPLAY_DURATION: Duration = Duration::from_secs(2);

pub struct MediaSender {
    pub renditions: RenditionSelector,
    outgoing: Outgoing,
    /// The media bytes per second that both links carry, once the relay has reported on the other party's.
    path_rate: Option<f64>,
    link: Option<LinkId>,
    has_had_link: bool,
    /// What the other party's link carries, in bytes per second.
    peer_rate: Option<f64>,
    /// The relay has said that the other party's link omits video because of shared congestion.
    is_peer_congested: bool,
    congestion_limit: CongestionLimit,
    relay_utilization_percent: u8,
}

impl MediaSender {
    /// Returns the sender of one session.
    pub fn new(stream: StreamId) -> Self {
        Self {
            outgoing: Outgoing::new(stream, MIN_BUNDLE_INTERVAL),
            renditions: RenditionSelector::default(),
            path_rate: None,
            link: None,
            has_had_link: false,
            peer_rate: None,
            is_peer_congested: false,
            congestion_limit: CongestionLimit::default(),
            relay_utilization_percent: 0,
        }
    }

    /// Notes that `session` has sealed a frame of `payload_length` bytes.
    pub fn record_frame(&mut self, now: Instant, payload_length: usize, session: &mut CallSession) {
        self.outgoing.record_frame(payload_length);
        self.congestion_limit.record_frame(payload_length);
        if session.is_bundle_full() {
            self.finish_bundle(now, session);
        }
    }

    /// Queues the open bundle, if it has frames.
    pub fn finish_bundle(&mut self, now: Instant, session: &mut CallSession) {
        if self.outgoing.get_bundle_time().is_some() {
            match session.finish_bundle() {
                Some(bundle) => self.outgoing.append_bundle(now, bundle),
                None => self.outgoing.discard_open_bundle(),
            }
        }
    }

    /// Sends on `link` from now on. The previous link failed at about `last_heard` in both directions.
    pub fn set_link(&mut self, now: Instant, link: Option<LinkId>, last_heard: Instant) {
        if link == self.link {
            return;
        }
        if let Some(previous) = std::mem::replace(&mut self.link, link) {
            self.outgoing.fanout.unsubscribe(previous);
        }
        if let Some(link) = link {
            let age = match self.has_had_link {
                true => (now - last_heard + REPLAY_MARGIN).min(MAX_REPLAY_DURATION),
                false => MAX_FIRST_REPLAY_DURATION,
            };
            self.outgoing.fanout.subscribe(now, link, Start::Recent(age.as_millis() as u16));
            self.has_had_link = true;
        }
    }

    pub fn get_backlog(&self, now: Instant, link: Option<LinkId>, connection: &RelayConnection) -> Duration {
        self.outgoing.get_backlog(now, link, connection)
    }

    pub fn get_path_rate(&self) -> Option<f64> {
        self.path_rate
    }

    /// Records the relay's report on the other party's link and on itself.
    pub fn handle_status(&mut self, peer_rate: u32, utilization_percent: u8) {
        self.is_peer_congested = peer_rate == 0;
        self.relay_utilization_percent = utilization_percent;
        if !self.is_peer_congested {
            self.peer_rate = Some(peer_rate.into());
        }
    }

    /// Returns the bits per second to report for the link with `status`, if the estimate has changed enough.
    pub fn update_bitrate(&mut self, now: Instant, status: &LinkStatus) -> Option<u64> {
        self.outgoing.bundle_interval =
            adjust_bundle_interval(self.outgoing.bundle_interval, self.relay_utilization_percent);
        let path_rate = status.get_media_rate().min(self.peer_rate.unwrap_or(f64::INFINITY));
        let is_congested = status.is_congested || self.is_peer_congested;
        let rate = self.congestion_limit.limit_rate(now, path_rate, is_congested);
        if self.peer_rate.is_none() && !is_congested {
            return None;
        }
        self.path_rate = Some(rate);
        self.outgoing.update_bitrate(now, rate)
    }

    pub fn advance(&mut self, now: Instant, session: &mut CallSession, connection: &mut RelayConnection) {
        if self.outgoing.get_bundle_time().is_some_and(|bundle_time| bundle_time <= now) {
            self.finish_bundle(now, session);
        }
        self.outgoing.fanout.advance(now, &mut connection.endpoint);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.outgoing.get_bundle_time(), self.outgoing.fanout.poll_timeout()])
    }
}
