//! A party's outgoing media: its bundles, the link that carries them, and the bitrate estimate.

use std::time::Duration;

use blindrelay_e2ee::{CallSession, KEEP_ALIVE_INTERVAL};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::timeouts::MAX_RESUME_DURATION;
use blindrelay_proto::{BitrateEstimator, Instant, StreamId, Track};
use blindrelay_session::message::Start;
use blindrelay_session::{CALL_REPLAY_RATE, Fanout, KeyframeRequests, RenditionRequest};
use blindrelay_transport::{LinkId, MAX_NARROW_RATE};

use super::audio_budget::AudioBudget;
use super::renditions::RenditionSelector;
use super::standby_probe::Shortfall;
use crate::bitrate::{EncoderRate, MIN_ASSUMED_RATE};
use crate::relay_connection::RelayConnection;
use crate::sending::Outgoing;

/// A bundle holds two audio frames. The cost of a relay, and of many networks, is per bundle, so a busy relay's
/// request and the link's queue delay beyond `JITTER_MARGIN` add to that, up to a limit.
const MIN_BUNDLE_INTERVAL: Duration = Duration::from_millis(45);
const MAX_BUNDLE_INTERVAL: Duration = Duration::from_millis(165);
const MAX_RELAY_INTERVAL: Duration = Duration::from_millis(120);
const JITTER_MARGIN: Duration = Duration::from_millis(30);
/// The peer bounds a frame's age by its wait in the bundle plus the round trip between the parties, and accepts 2 s less the
/// margins for clock rates and repairs. Beyond this sum a longer bundle would be stale.
const MAX_AGE_BOUND: Duration = Duration::from_millis(1400);
/// Audio frames arrive early by up to this much.
const TIMER_MARGIN: Duration = Duration::from_millis(5);
/// An audio frame closes a bundle that is due within this time, which is just below the interval of audio frames.
const AUDIO_MARGIN: Duration = Duration::from_millis(15);
/// A feed that is restarted on the same link repeats the frames of this time.
const REPLAY_MARGIN: Duration = Duration::from_millis(150);
/// A failover repeats the frames of at most this time plus the round trip to the peer. A longer replay would delay the
/// live frames, so only the newest bundle is repeated then.
const MAX_REPLAY_DURATION: Duration = Duration::from_millis(550);
/// An idle link with a longer queue shares a bottleneck with the current one.
pub const MAX_STANDBY_QUEUE_DELAY: Duration = Duration::from_millis(60);
const REPEAT_INTERVAL: Duration = Duration::from_millis(200);
/// A probe can take many seconds, so the video of this first period of a session starts without one.
const FIRST_PICTURE_DURATION: Duration = Duration::from_secs(2);
/// The first path of a session, and a planned move, get all frames that can still arrive fresh.
const MAX_FRESH_DURATION: Duration = Duration::from_secs(2);
/// Live media and paced transfers take at most this share of a measured path, so that their bursts leave no queue.
const MAX_TRANSFER_SHARE: f64 = 0.7;
/// A segment closes a bundle of this many bytes. A bundle is confirmed as a whole, so a long one would hide the path's rate.
const MIN_SEGMENT_BUNDLE_LENGTH: usize = 1000;

pub struct MediaSender {
    pub renditions: RenditionSelector,
    pub encoder_rate: EncoderRate,
    outgoing: Outgoing,
    /// The payload bytes of the open bundle. Each audio frame counts as the longest so far, so no estimate follows the speech.
    open_payload_length: usize,
    max_audio_length: usize,
    /// Of the padded live frames.
    live_rate: BitrateEstimator,
    pub audio_budget: AudioBudget,
    /// The lower of both links' media rates.
    audio_path_rate: Option<f64>,
    /// The media bytes per second that both links carry, once the relay has reported on the other party's.
    path_rate: Option<f64>,
    link: Option<LinkId>,
    /// When a path that ends by plan last carried the media.
    planned_move_time: Option<Instant>,
    /// Whether the feed of the previous link carried the video to its end.
    was_complete: bool,
    /// When the session first had a link.
    start_time: Option<Instant>,
    next_repeat: Option<Instant>,
    /// When the next keep-alive of the first picture is due, once the session has video.
    next_keep_alive: Option<Instant>,
    /// What the other party's link carries, in bytes per second.
    peer_rate: Option<f64>,
    relay_interval: Duration,
    /// Whether the relay at `link` is too busy for video, and whether the feed leaves the video out for that reason.
    pub is_video_refused: bool,
    omits_video: bool,
}

impl MediaSender {
    /// Returns the sender of one session.
    pub fn new(stream: StreamId) -> Self {
        Self {
            outgoing: Outgoing::new(Fanout::new_for_call(stream), MIN_BUNDLE_INTERVAL),
            renditions: RenditionSelector::default(),
            encoder_rate: EncoderRate::default(),
            open_payload_length: 0,
            max_audio_length: 0,
            live_rate: BitrateEstimator::default(),
            audio_budget: AudioBudget::default(),
            audio_path_rate: None,
            path_rate: None,
            link: None,
            planned_move_time: None,
            was_complete: true,
            start_time: None,
            next_repeat: None,
            next_keep_alive: None,
            peer_rate: None,
            relay_interval: Duration::ZERO,
            is_video_refused: false,
            omits_video: false,
        }
    }

    /// Notes that `session` has sealed a live frame of `payload_length` bytes, which was padded to `padded_length`.
    pub fn record_frame(
        &mut self,
        now: Instant,
        track: Track,
        payload_length: usize,
        padded_length: usize,
        session: &mut CallSession,
    ) {
        self.live_rate.record_frame(now, padded_length);
        if track == Track::Audio {
            self.audio_budget.record_frame(now, padded_length);
            self.max_audio_length = self.max_audio_length.max(payload_length);
        }
        self.open_payload_length += if track == Track::Audio { self.max_audio_length } else { padded_length };
        self.outgoing.record_frame(track, padded_length);
        self.outgoing.fanout.set_adaptive_source(false);
        if track == Track::Video {
            self.next_keep_alive.get_or_insert(now + KEEP_ALIVE_INTERVAL / 2);
        }
        let is_due = track == Track::Audio && self.outgoing.get_bundle_time() <= Some(now + AUDIO_MARGIN);
        if is_due || session.is_bundle_full() {
            self.finish_bundle(now, session);
        }
    }

    /// Notes that `session` has sealed a segment of reliable frames with `length` bytes.
    pub fn record_segment(&mut self, now: Instant, length: usize, session: &mut CallSession) {
        self.renditions.record_other_frame(now, length);
        self.open_payload_length += length;
        self.outgoing.record_frame(Track::Data, length);
        self.outgoing.fanout.set_adaptive_source(!session.has_live_media(now));
        if session.is_bundle_full() || self.outgoing.get_open_length() >= MIN_SEGMENT_BUNDLE_LENGTH {
            self.finish_bundle(now, session);
        }
    }

    /// Queues the open bundle, if it has frames.
    pub fn finish_bundle(&mut self, now: Instant, session: &mut CallSession) {
        if self.outgoing.get_bundle_time().is_some() {
            let payload_length = std::mem::take(&mut self.open_payload_length);
            match session.finish_bundle(now) {
                Some(bundle) => {
                    self.encoder_rate.record_frame(now, bundle.len().saturating_sub(payload_length));
                    self.outgoing.append_bundle(now, bundle);
                }
                None => self.outgoing.discard_open_bundle(),
            }
        }
    }

    /// Returns whether the session has had a link for less than `FIRST_PICTURE_DURATION`.
    pub fn is_starting(&self, now: Instant) -> bool {
        self.start_time.is_none_or(|time| now < time + FIRST_PICTURE_DURATION)
    }

    /// Returns whether a keep-alive is due. A first picture can occupy a narrow hop for longer than the peer waits before
    /// it leaves a silent path, and a signal overtakes it.
    pub fn poll_keep_alive(&mut self, now: Instant) -> bool {
        // A narrow hop may take the second keyframe instead. The period is bounded, because a relay states the shortfall.
        let is_extended = self.get_shortfall().is_some() && self.is_starting(now - MAX_RESUME_DURATION);
        let is_due = self.has_link()
            && (self.is_starting(now) || is_extended)
            && self.next_keep_alive.is_some_and(|time| time <= now);
        if is_due {
            self.next_keep_alive = Some(now + KEEP_ALIVE_INTERVAL / 2);
        }
        is_due
    }

    fn replace_link(&mut self, link: Option<LinkId>) {
        if let Some(previous) = std::mem::replace(&mut self.link, link) {
            self.was_complete = self.outgoing.fanout.is_complete(previous);
            self.outgoing.fanout.unsubscribe(previous);
        }
        self.is_video_refused = false;
        self.omits_video = false;
    }

    /// Leaves out the video after its first picture while the relay refuses it. Returns whether it resumes at the next keyframe.
    pub fn follow_refusal(&mut self, now: Instant) -> bool {
        let is_refused = self.is_video_refused && !self.is_starting(now);
        let Some(link) = self.link.filter(|_| is_refused != self.omits_video) else { return false };
        self.omits_video = is_refused;
        let start = Start::Recent(REPLAY_MARGIN.as_millis() as u16);
        if is_refused {
            self.outgoing.fanout.subscribe_viewer(now, link, start, RenditionRequest { current: 0, max: 0 });
        } else {
            self.outgoing.fanout.subscribe_from_next_keyframe(now, link, start);
        }
        !is_refused
    }

    /// Records whether the relay at `link` drains. The link may be closed before the next replay.
    pub fn record_drain(&mut self, now: Instant, connection: &RelayConnection) {
        if self.link.is_some_and(|link| connection.selector.get_drain_time(link).is_some()) {
            self.plan_move(now);
        }
    }

    /// Makes the next link wait for its bridge, and repeat all frames that the peer has not confirmed.
    pub fn plan_move(&mut self, now: Instant) {
        self.planned_move_time = Some(now);
    }

    /// Returns whether the peer may still lack fresh frames that were sent on a path that ends by plan.
    pub fn is_move_planned(&self, now: Instant) -> bool {
        self.planned_move_time.is_some_and(|time| now < time + MAX_FRESH_DURATION)
    }

    /// Sends on `link` from now on, starting with the frames that the peer has not confirmed. Its `last_frame` shows
    /// whether it confirms them only with keep-alives.
    pub fn set_link(
        &mut self,
        now: Instant,
        link: Option<LinkId>,
        last_frame: Instant,
        session: &CallSession,
        connection: &mut RelayConnection,
    ) {
        if link == self.link {
            return;
        }
        self.replace_link(link);
        let Some(link) = link else { return };
        let is_peer_idle = now >= last_frame + MAX_FRESH_DURATION;
        let receipt_interval = if is_peer_idle { KEEP_ALIVE_INTERVAL } else { Duration::ZERO };
        // If a party's own link is the bottleneck, video on the new path would overflow it and delay the audio.
        let is_narrow = match self.is_move_planned(now) {
            _ if self.is_starting(now) => false,
            true => !self.was_complete,
            false => self.is_too_narrow(link, connection) || self.get_shortfall().is_some(),
        };
        // Older audio would arrive too late, and would delay the live audio of a narrow link for seconds.
        let is_slow = connection.endpoint.get_status(link).is_some_and(|status| status.narrow_rate.is_some());
        let age = match session.get_unconfirmed_time().map_or(Duration::ZERO, |time| now - time) {
            _ if self.start_time.is_none() => MAX_FRESH_DURATION,
            age if self.is_move_planned(now) => age.min(MAX_FRESH_DURATION),
            age if is_slow => age.min(REPLAY_MARGIN),
            age if !is_narrow && age <= MAX_REPLAY_DURATION + receipt_interval + session.get_round_trip() => age,
            _ => Duration::ZERO,
        };
        tracing::debug!(?link, ?age, is_narrow, "the call's media moved");
        if !is_narrow && !is_slow && !self.is_starting(now) && self.outgoing.fanout.get_offered_rate() > MAX_NARROW_RATE
        {
            connection.endpoint.apply_rate_hint(link, CALL_REPLAY_RATE);
        }
        self.start_time.get_or_insert(now);
        let start = Start::Recent(age.max(MIN_BUNDLE_INTERVAL).as_millis() as u16 + 1);
        if is_narrow {
            self.outgoing.fanout.subscribe_with_probing(now, link, start);
        } else {
            self.outgoing.fanout.subscribe(now, link, start);
        }
    }

    /// Sends all media on `link` from now on, because its path has carried their rate.
    pub fn set_proven_link(&mut self, now: Instant, link: LinkId, session: &CallSession) {
        self.replace_link(Some(link));
        self.path_rate = None;
        self.peer_rate = None;
        self.encoder_rate.clear_history();
        // The audio may still wait in the queues of the previous path.
        let start = Start::Recent(MAX_REPLAY_DURATION.as_millis() as u16);
        // A shortfall is an estimate, so the peer may have every picture so far.
        match self.was_complete && session.get_unconfirmed_time() >= Some(now - MAX_REPLAY_DURATION) {
            true => self.outgoing.fanout.subscribe(now, link, start),
            false => self.outgoing.fanout.subscribe_from_next_keyframe(now, link, start),
        }
    }

    /// Returns whether the controller of `link` has met a bottleneck below the offered rate. An idle link learns that from
    /// a queue that it shares with the current one.
    pub fn is_too_narrow(&self, link: LinkId, connection: &RelayConnection) -> bool {
        connection.endpoint.get_status(link).is_some_and(|status| {
            // A feed that has started with a probe counts as congested before it has met any limit.
            (status.is_congested && (status.is_rate_measured || self.link != Some(link)))
                || status.queue_delay > MAX_STANDBY_QUEUE_DELAY
                || (status.is_rate_measured && status.get_media_rate() < self.outgoing.fanout.get_offered_rate())
        })
    }

    /// Returns how much later than usual the relay is pinged. It asks the peer for longer bundles too, and may be late
    /// with them. Pings would then add to its load.
    pub fn get_added_ping_delay(&self) -> Duration {
        self.relay_interval * 2
    }

    pub fn keyframe_requests_mut(&mut self) -> &mut KeyframeRequests {
        &mut self.outgoing.fanout.keyframe_requests
    }

    pub fn has_link(&self) -> bool {
        self.link.is_some()
    }

    pub fn has_had_link(&self) -> bool {
        self.start_time.is_some()
    }

    /// Returns the rates if the path carries less than is offered.
    pub fn get_shortfall(&self) -> Option<Shortfall> {
        let offered_rate = self.outgoing.fanout.get_offered_rate();
        self.path_rate
            .filter(|rate| *rate < offered_rate || self.is_video_refused)
            .map(|path_rate| Shortfall { offered_rate, path_rate })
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

    pub fn get_live_backlog(&self, now: Instant, link: Option<LinkId>, connection: &RelayConnection) -> Duration {
        self.outgoing.get_live_backlog(now, link, connection)
    }

    /// Returns how long the link needs for all frames that it has not sent.
    pub fn get_unsent_duration(&self, now: Instant, connection: &RelayConnection) -> Duration {
        let open_length = self.outgoing.get_open_length();
        let get_backlog = |link| self.outgoing.fanout.get_backlog(now, link, open_length, &connection.endpoint);
        self.link.and_then(get_backlog).unwrap_or_default()
    }

    /// Returns whether the link's relay has not reported the arrival of packets for `timeout`.
    pub fn is_link_silent(&self, now: Instant, timeout: Duration, connection: &RelayConnection) -> bool {
        let status = self.link.and_then(|link| connection.endpoint.get_status(link));
        status.and_then(|status| status.unanswered_since).is_some_and(|time| now >= time + timeout)
    }

    /// Returns the bytes per second that a path with a known bottleneck leaves for transfers beside the live media.
    pub fn get_spare_rate(&self, connection: &RelayConnection) -> Option<f64> {
        let is_measured = connection.endpoint.get_status(self.link?)?.is_rate_measured;
        let path_rate = self.path_rate.filter(|rate| is_measured || *rate < MIN_ASSUMED_RATE)?;
        Some(path_rate * MAX_TRANSFER_SHARE - f64::from(self.live_rate.get_kbps()) * 125.0)
    }

    pub fn get_path_rate(&self) -> Option<f64> {
        self.path_rate
    }

    /// Records the relay's report on the other party's link and on itself.
    pub fn handle_status(&mut self, peer_rate: u32, added_interval: Duration, connection: &mut RelayConnection) {
        self.peer_rate = Some(peer_rate.into());
        self.relay_interval = added_interval.min(MAX_RELAY_INTERVAL);
        connection.selector.set_added_interval(self.get_added_ping_delay());
    }

    pub fn update_bundle_interval(&mut self, connection: &RelayConnection) {
        let status = self.link.and_then(|link| connection.endpoint.get_status(link));
        self.audio_path_rate =
            status.map(|status| status.get_media_rate().min(self.peer_rate.unwrap_or(f64::INFINITY)));
        let queue_delay = status.map_or(Duration::ZERO, |status| status.queue_delay.saturating_sub(JITTER_MARGIN));
        // A longer packet delays its repair too, so on a narrow path it is only as long as the rate requires.
        let interval = match self.audio_path_rate.and_then(|rate| self.audio_budget.get_packet_duration(rate)) {
            Some(duration) => MIN_BUNDLE_INTERVAL.max(duration + AUDIO_MARGIN - TIMER_MARGIN),
            None => MIN_BUNDLE_INTERVAL + queue_delay,
        };
        let spare_age = MAX_AGE_BOUND.saturating_sub(status.map_or(Duration::ZERO, |status| status.base_rtt * 2));
        let max_interval = spare_age.clamp(MIN_BUNDLE_INTERVAL, MAX_BUNDLE_INTERVAL);
        self.outgoing.bundle_interval = (interval + self.relay_interval).min(max_interval);
    }

    /// Returns the audio bitrate to advise, if it has changed.
    pub fn update_audio_bitrate(&mut self, now: Instant) -> Option<u64> {
        self.audio_budget.update_advice(now, self.audio_path_rate.filter(|_| self.max_audio_length > 0)?)
    }

    /// Returns the bits per second to report, if the estimate has changed enough.
    pub fn update_bitrate(&mut self, now: Instant, connection: &RelayConnection) -> Option<u64> {
        let path_rate = self.outgoing.fanout.get_media_rate(self.link?, &connection.endpoint)?.min(self.peer_rate?);
        self.path_rate = Some(path_rate);
        let status = connection.endpoint.get_status(self.link?)?;
        // While the link is congested, `path_rate` follows the offered rate down, far below what the link carries.
        let link_rate = status.get_media_rate().min(self.peer_rate?);
        let rate = self.encoder_rate.update_rate(now, &status, link_rate, path_rate);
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
