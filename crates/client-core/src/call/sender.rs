//! A party's outgoing media: its bundles, the link that carries them, and the bitrate estimate.

use std::time::Duration;

use blindrelay_e2ee::CallSession;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Instant, StreamId, Track};
use blindrelay_session::message::Start;
use blindrelay_transport::LinkId;

use super::renditions::RenditionSelector;
use crate::relay_connection::RelayConnection;
use crate::sending::Outgoing;

/// A bundle holds two audio frames. The relay's cost is per bundle, so its send interval adds to that, up to a limit.
const MIN_BUNDLE_INTERVAL: Duration = Duration::from_millis(45);
const MAX_BUNDLE_INTERVAL: Duration = Duration::from_millis(105);
/// An audio frame closes a bundle that is due within this time, which is just below the interval of audio frames.
const AUDIO_MARGIN: Duration = Duration::from_millis(15);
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
        }
    }

    /// Notes that `session` has sealed a frame of `payload_length` bytes.
    pub fn record_frame(&mut self, now: Instant, track: Track, payload_length: usize, session: &mut CallSession) {
        self.outgoing.record_frame(payload_length);
        let is_due = track == Track::Audio && self.outgoing.get_bundle_time() <= Some(now + AUDIO_MARGIN);
        if is_due || session.is_bundle_full() {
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
    pub fn handle_status(&mut self, peer_rate: u32, send_interval: Duration) {
        self.peer_rate = Some(peer_rate.into());
        self.outgoing.bundle_interval = (MIN_BUNDLE_INTERVAL + send_interval).min(MAX_BUNDLE_INTERVAL);
    }

    /// Returns the bits per second to report, if the estimate has changed enough.
    pub fn update_bitrate(&mut self, now: Instant, connection: &RelayConnection) -> Option<u64> {
        let path_rate = self.outgoing.fanout.get_media_rate(self.link?, &connection.endpoint)?.min(self.peer_rate?);
        self.path_rate = Some(path_rate);
        self.outgoing.update_bitrate(now, path_rate)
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
