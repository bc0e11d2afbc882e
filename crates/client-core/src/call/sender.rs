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

/// A bundle holds two audio frames. The cost of a relay, and of many networks, is per bundle, so the relay's send
/// interval and the link's queue delay beyond `JITTER_MARGIN` add to that, up to a limit.
const MIN_BUNDLE_INTERVAL: Duration = Duration::from_millis(45);
const MAX_BUNDLE_INTERVAL: Duration = Duration::from_millis(165);
const MAX_RELAY_INTERVAL: Duration = Duration::from_millis(60);
const JITTER_MARGIN: Duration = Duration::from_millis(30);
/// An audio frame closes a bundle that is due within this time, which is just below the interval of audio frames.
const AUDIO_MARGIN: Duration = Duration::from_millis(15);
/// A new path repeats the frames since the peer's last one, and those of this time before it.
const REPLAY_MARGIN: Duration = Duration::from_millis(150);
/// A longer replay would delay the live frames, so only the newest bundle is repeated then.
const MAX_REPLAY_DURATION: Duration = Duration::from_millis(550);
/// After this long without a frame the peer is idle, and its last frame does not date a failure.
const IDLE_DURATION: Duration = Duration::from_secs(2);
/// A link that was left for silence and shows such a queue within this time was overflowing, and not dead.
const OVERFLOW_WINDOW: Duration = Duration::from_secs(1);
const OVERFLOW_QUEUE_DELAY: Duration = Duration::from_millis(60);
const REPEAT_INTERVAL: Duration = Duration::from_millis(200);
/// The first path of a session gets all frames that can still arrive fresh.
const MAX_FIRST_REPLAY_DURATION: Duration = Duration::from_secs(2);

pub struct MediaSender {
    pub renditions: RenditionSelector,
    outgoing: Outgoing,
    /// The media bytes per second that both links carry, once the relay has reported on the other party's.
    path_rate: Option<f64>,
    link: Option<LinkId>,
    has_had_link: bool,
    /// The link that was left last and when, until that has been judged.
    previous_link: Option<(LinkId, Instant)>,
    next_repeat: Option<Instant>,
    /// What the other party's link carries, in bytes per second.
    peer_rate: Option<f64>,
    relay_interval: Duration,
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
            previous_link: None,
            next_repeat: None,
            peer_rate: None,
            relay_interval: Duration::ZERO,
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

    /// Sends on `link` from now on. The previous link failed at about the peer's `last_frame` in both directions.
    pub fn set_link(&mut self, now: Instant, link: Option<LinkId>, last_frame: Instant, connection: &RelayConnection) {
        if link == self.link {
            return;
        }
        if let Some(previous) = std::mem::replace(&mut self.link, link) {
            self.outgoing.fanout.unsubscribe(previous);
            self.previous_link = Some((previous, now));
        }
        if let Some(link) = link {
            let age = match now - last_frame + REPLAY_MARGIN {
                _ if !self.has_had_link => MAX_FIRST_REPLAY_DURATION,
                age if age <= MAX_REPLAY_DURATION => age,
                age if age >= IDLE_DURATION => MAX_REPLAY_DURATION,
                _ => MIN_BUNDLE_INTERVAL,
            };
            let start = Start::Recent(age.as_millis() as u16);
            // If a party's own link is the bottleneck, video on the new path would overflow it and delay the audio.
            let was_congested = connection.endpoint.get_status(link).is_some_and(|status| status.is_congested);
            if was_congested || self.path_rate.is_some_and(|rate| rate < self.outgoing.fanout.get_offered_rate()) {
                self.outgoing.fanout.subscribe_with_probing(
                    now,
                    link,
                    Start::Recent(MIN_BUNDLE_INTERVAL.as_millis() as u16),
                );
            } else {
                self.outgoing.fanout.subscribe(now, link, start);
            }
            self.has_had_link = true;
        }
    }

    /// Sends the newest bundle again, once in `REPEAT_INTERVAL` of an idle link. A receiver asks for a lost block only
    /// when a later one arrives, so nothing else repairs the last one before a hang-up.
    pub fn repeat_last_bundle(&mut self, now: Instant, connection: &RelayConnection) {
        if self.next_repeat.is_none() || !self.get_backlog(now, self.link, connection).is_zero() {
            self.next_repeat = Some(now + REPEAT_INTERVAL);
        }
        if let (Some(link), Some(sequence)) = (self.link, self.outgoing.fanout.get_last_sequence())
            && self.next_repeat <= Some(now)
        {
            self.next_repeat = Some(now + REPEAT_INTERVAL);
            self.outgoing.fanout.subscribe(now, link, Start::After(sequence - 1));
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
        self.relay_interval = send_interval.min(MAX_RELAY_INTERVAL);
    }

    pub fn update_bundle_interval(&mut self, connection: &RelayConnection) {
        let status = self.link.and_then(|link| connection.endpoint.get_status(link));
        let queue_delay = status.map_or(Duration::ZERO, |status| status.queue_delay.saturating_sub(JITTER_MARGIN));
        self.outgoing.bundle_interval =
            (MIN_BUNDLE_INTERVAL + self.relay_interval + queue_delay).min(MAX_BUNDLE_INTERVAL);
    }

    /// Returns the bits per second to report, if the estimate has changed enough.
    pub fn update_bitrate(&mut self, now: Instant, connection: &RelayConnection) -> Option<u64> {
        let path_rate = self.outgoing.fanout.get_media_rate(self.link?, &connection.endpoint)?.min(self.peer_rate?);
        self.path_rate = Some(path_rate);
        self.outgoing.update_bitrate(now, path_rate)
    }

    /// Withdraws the video from the new link if the previous one answers again, and both have a queue. The party's own link has
    /// then shrunk, and the video would overflow it once more.
    fn check_previous_link(&mut self, now: Instant, connection: &mut RelayConnection) {
        let has_queue = |(link, left_at): &mut (LinkId, Instant)| {
            let status = connection.endpoint.get_status(*link).filter(|_| now < *left_at + OVERFLOW_WINDOW);
            status.is_some_and(|status| status.last_received > *left_at && status.queue_delay > OVERFLOW_QUEUE_DELAY)
        };
        if let Some(link) = self.link
            && connection.endpoint.get_status(link).is_some_and(|status| status.queue_delay > OVERFLOW_QUEUE_DELAY)
            && self.previous_link.take_if(has_queue).is_some()
        {
            connection.endpoint.abandon_media(link);
            self.outgoing.fanout.subscribe_with_probing(now, link, Start::Recent(REPLAY_MARGIN.as_millis() as u16));
        }
    }

    pub fn advance(&mut self, now: Instant, session: &mut CallSession, connection: &mut RelayConnection) {
        if self.outgoing.get_bundle_time().is_some_and(|bundle_time| bundle_time <= now) {
            self.finish_bundle(now, session);
        }
        self.check_previous_link(now, connection);
        self.outgoing.fanout.advance(now, &mut connection.endpoint);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        find_earliest([self.outgoing.get_bundle_time(), self.outgoing.fanout.poll_timeout()])
    }
}
