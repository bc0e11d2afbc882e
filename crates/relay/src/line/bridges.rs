//! The pairs of links whose media a line exchanges.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::timeouts::STANDBY_PING_DELAY;
use blindrelay_proto::{Bundle, Instant, StreamId};
use blindrelay_session::message::{Message, Start};
use blindrelay_session::{CALL_REPLAY_RATE, Fanout, MessageEndpoint};
use blindrelay_transport::{Endpoint, LinkId, RateLimit};
use bytes::Bytes;

use crate::Context;

/// A sender's status is checked at the first interval. An unchanged one is repeated only at the second.
const STATUS_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const STATUS_REPEAT_INTERVAL: Duration = Duration::from_secs(5);
/// A rate counts as changed when it differs by this share.
const RATE_TOLERANCE: f64 = 0.1;
/// Media that resumes after this long starts anew.
const PAUSE_DURATION: Duration = Duration::from_secs(1);
const ANSWER_TIMEOUT: Duration = Duration::from_millis(400);
/// A party that changes its path sends before the bridge exists, which saves a round trip. A line holds such bundles
/// within these limits.
const MAX_EARLY_AGE: Duration = Duration::from_millis(400);
const MAX_EARLY_COUNT: usize = 32;
const MAX_EARLY_LENGTH: usize = 128 * 1024;
/// The datagrams per second with which a party may probe a bridge. Nothing paces them.
const MAX_PROBE_RATE: f64 = 32.0;

/// One direction of a bridge.
struct Direction {
    sender: LinkId,
    receiver: LinkId,
    fanout: Fanout,
    last_bundle: Option<Instant>,
    /// When the first bundle after the last pause arrived.
    feed_start: Instant,
    /// What the path beyond the receiver carries, if the receiver is a relay.
    onward_rate: Option<u32>,
    next_status_check: Instant,
    last_status: Option<SentStatus>,
    probe_limit: RateLimit,
}

struct SentStatus {
    time: Instant,
    peer_rate: u32,
    added_interval_ms: u8,
    refuses_video: bool,
}

struct EarlyBundle {
    sender: LinkId,
    arrival: Instant,
    bytes: Bytes,
}

impl Direction {
    /// Returns when it must run next.
    fn advance(&mut self, context: &mut Context<'_>) -> Option<Instant> {
        self.fanout.advance(context.now.instant, context.endpoint);
        self.fanout.keyframe_requests.send_due_request(context.now.instant, Some(self.sender), context.endpoint);
        self.fanout.discard_sent(context.now.instant);
        self.fanout.poll_timeout()
    }

    /// Tells the sender what the rest of the path carries, and how busy this worker is.
    fn report_status(&mut self, context: &mut Context<'_>) {
        let now = context.now.instant;
        let Some(rate) = self.fanout.get_media_rate(self.receiver, context.endpoint) else { return };
        let peer_rate = (rate as u32).min(self.onward_rate.unwrap_or(u32::MAX));
        let added_interval_ms = context.call_load.added_interval_ms();
        let refuses_video = context.call_load.refuses_video(self.sender);
        let is_current = |status: &SentStatus| {
            now < status.time + STATUS_REPEAT_INTERVAL
                && status.added_interval_ms == added_interval_ms
                && status.refuses_video == refuses_video
                && f64::from(status.peer_rate.abs_diff(peer_rate)) < f64::from(peer_rate) * RATE_TOLERANCE
        };
        if !self.last_status.as_ref().is_some_and(is_current) {
            self.last_status = Some(SentStatus { time: now, peer_rate, added_interval_ms, refuses_video });
            let message = Message::CallStatus { peer_rate, added_interval_ms, refuses_video };
            context.endpoint.send_deferred_message(self.sender, message.encode());
        }
    }

    /// Starts the feed anew, with a probe before the video if the link did not carry that last time, or is narrow.
    /// The `carried_rate` that the receiver has stated overrides both. `is_video_move` says that a running call's video moves here.
    fn start_feed(&mut self, now: Instant, carried_rate: u32, is_video_move: bool, endpoint: &mut Endpoint) {
        self.last_status = None;
        endpoint.discard_limits(self.receiver, carried_rate.into());
        match endpoint
            .get_status(self.receiver)
            .is_some_and(|status| status.is_congested || status.narrow_rate.is_some())
        {
            true => self.fanout.subscribe_with_probing(now, self.receiver, Start::Recent(0)),
            false => {
                if is_video_move {
                    endpoint.apply_rate_hint(self.receiver, CALL_REPLAY_RATE);
                }
                self.fanout.subscribe(now, self.receiver, Start::Recent(0));
            }
        }
    }
}

/// A link belongs to at most one bridge.
#[derive(Default)]
pub struct Bridges {
    directions: Vec<Direction>,
    early_bundles: VecDeque<EarlyBundle>,
    /// The source of the latest transit that has ended, and until when none of its bundles is held.
    replaying_source: Option<(LinkId, Instant)>,
    /// The bytes per second at which each party gets all of its peer's media, if that is not 0.
    carried_rates: BTreeMap<LinkId, u32>,
}

impl Bridges {
    /// Returns whether any bridge has carried media, which a standby has not.
    pub fn has_media(&self) -> bool {
        self.directions.iter().any(|direction| direction.last_bundle.is_some())
    }

    pub fn contains(&self, link: LinkId) -> bool {
        self.directions.iter().any(|direction| direction.sender == link)
    }

    /// Returns whether `link` is bridged, and has sent no media for longer than a standby waits between its pings.
    /// A link that has been sent media for `ANSWER_TIMEOUT` must have answered, so it is none.
    pub fn is_standby(&self, now: Instant, link: LinkId) -> bool {
        let is_idle =
            |direction: &Direction| direction.last_bundle.is_none_or(|time| time + STANDBY_PING_DELAY * 2 < now);
        let is_fed = |direction: &Direction| !is_idle(direction) && direction.feed_start + ANSWER_TIMEOUT <= now;
        self.directions.iter().any(|direction| direction.sender == link && is_idle(direction))
            && !self.directions.iter().any(|direction| direction.receiver == link && is_fed(direction))
    }

    /// Bridges `first` and `second`, in place of their other bridges.
    pub fn insert(&mut self, context: &mut Context<'_>, stream: StreamId, first: LinkId, second: LinkId) {
        if self.directions.iter().any(|direction| direction.sender == first && direction.receiver == second) {
            return;
        }
        self.remove(context, first);
        self.remove(context, second);
        let now = context.now.instant;
        for (sender, receiver) in [(first, second), (second, first)] {
            self.directions.push(Direction {
                sender,
                receiver,
                fanout: Fanout::new_for_call(stream),
                last_bundle: None,
                feed_start: now,
                onward_rate: None,
                next_status_check: now + STATUS_CHECK_INTERVAL,
                last_status: None,
                probe_limit: RateLimit::default(),
            });
        }
        for bundle in std::mem::take(&mut self.early_bundles) {
            if self.contains(bundle.sender) && now < bundle.arrival + MAX_EARLY_AGE {
                self.handle_bundle(context, bundle.sender, &bundle.bytes);
            } else {
                context.count_drop("bundle_without_bridge");
            }
        }
    }

    /// Ends the bridge of `link`, and tells the peer at its other end.
    pub fn remove(&mut self, context: &mut Context<'_>, link: LinkId) {
        if let Some(direction) = self.directions.iter().find(|direction| direction.sender == link) {
            context.endpoint.send(direction.receiver, &Message::Unbridged);
            self.directions.retain(|direction| direction.sender != link && direction.receiver != link);
        }
    }

    /// Ends the bridge of the transit `link`. Its source repeats the unconfirmed frames at its next bridge, and a held bundle
    /// would overtake those.
    pub fn remove_transit(&mut self, context: &mut Context<'_>, link: LinkId) {
        if let Some(source) = self.find_direction(link).map(|direction| direction.receiver) {
            self.replaying_source = Some((source, context.now.instant + MAX_EARLY_AGE));
        }
        self.remove(context, link);
    }

    /// Records the `rate` that the relay at `link` has reported for the rest of the path.
    pub fn set_onward_rate(&mut self, link: LinkId, rate: u32) {
        if let Some(direction) = self.directions.iter_mut().find(|direction| direction.receiver == link) {
            direction.onward_rate = Some(rate);
        }
    }

    /// Records the `rate` at which the party at `link` gets all of its peer's media through any relay, or 0.
    pub fn set_carried_rate(&mut self, link: LinkId, rate: u32) {
        match rate {
            0 => self.carried_rates.remove(&link),
            _ => self.carried_rates.insert(link, rate),
        };
    }

    /// Records a keyframe request of the relay at `link`, for the party whose media it gets.
    pub fn record_keyframe_request(&mut self, link: LinkId) {
        if let Some(direction) = self.directions.iter_mut().find(|direction| direction.receiver == link) {
            direction.fanout.keyframe_requests.record_request();
        }
    }

    fn find_direction(&mut self, sender: LinkId) -> Option<&mut Direction> {
        self.directions.iter_mut().find(|direction| direction.sender == sender)
    }

    /// Passes the datagram `payload` from `link` to the other end of its bridge.
    pub fn handle_probe(&mut self, context: &mut Context<'_>, link: LinkId, payload: &[u8]) {
        let Some(direction) = self.find_direction(link) else { return context.count_drop("unexpected_message") };
        match direction.probe_limit.consume_token(context.now.instant, MAX_PROBE_RATE) {
            true => context.endpoint.send_datagram(direction.receiver, payload),
            false => context.count_drop("message_rate_exceeded"),
        }
    }

    fn hold_bundle(&mut self, context: &mut Context<'_>, sender: LinkId, bytes: &[u8]) {
        if self.replaying_source.is_some_and(|(source, end)| source == sender && context.now.instant < end) {
            return context.count_drop("bundle_without_bridge");
        }
        // A copy does not keep the rest of its batch in memory.
        let bytes = Bytes::copy_from_slice(bytes);
        self.early_bundles.push_back(EarlyBundle { sender, arrival: context.now.instant, bytes });
        while self.early_bundles.len() > MAX_EARLY_COUNT
            || self.early_bundles.iter().map(|bundle| bundle.bytes.len()).sum::<usize>() > MAX_EARLY_LENGTH
        {
            self.early_bundles.pop_front();
            context.count_drop("bundle_without_bridge");
        }
    }

    /// Forwards the bundle `bytes` from `link` at once. Returns when [`advance`](Self::advance) must continue with it.
    pub fn handle_bundle(&mut self, context: &mut Context<'_>, link: LinkId, bytes: &Bytes) -> Option<Instant> {
        let Some(direction) = self.directions.iter_mut().find(|direction| direction.sender == link) else {
            self.hold_bundle(context, link, bytes);
            return None;
        };
        let bundle = Bundle::decode(bytes).inspect_err(|_| context.count_drop("malformed_bundle")).ok()?;
        let now = context.now.instant;
        context.call_load.record_bundle();
        if direction.last_bundle.replace(now).is_none_or(|time| now >= time + PAUSE_DURATION) {
            let was_standby = now >= std::mem::replace(&mut direction.feed_start, now) + PAUSE_DURATION;
            let is_video_move = was_standby && bundle.frames().any(|(header, _)| header.layer > 0);
            let carried_rate = self.carried_rates.get(&direction.receiver).copied().unwrap_or(0);
            direction.start_feed(now, carried_rate, is_video_move, context.endpoint);
        }
        direction.fanout.append(now, bytes.clone(), &bundle, None);
        let is_adaptive = context.endpoint.get_status(link).is_some_and(|status| status.receives_adaptive_media);
        direction.fanout.set_adaptive_source(is_adaptive);
        // A busy worker cannot wait for its relief, not even until the rates are measured.
        let reported_interval_ms = direction.last_status.as_ref().map_or(0, |status| status.added_interval_ms);
        if now >= direction.next_status_check || context.call_load.added_interval_ms() > reported_interval_ms {
            direction.next_status_check = now + STATUS_CHECK_INTERVAL;
            direction.report_status(context);
        }
        direction.fanout.serve_link(now, direction.receiver, context.endpoint);
        direction.advance(context)
    }

    /// Returns when it must run next.
    pub fn advance(&mut self, context: &mut Context<'_>) -> Option<Instant> {
        find_earliest(self.directions.iter_mut().map(|direction| direction.advance(context)))
    }
}
