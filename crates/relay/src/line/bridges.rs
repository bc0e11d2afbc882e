//! The pairs of links whose media a line exchanges.

use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Bundle, Instant, StreamId, Track};
use blindrelay_session::message::{Message, Start};
use blindrelay_session::{Fanout, MessageEndpoint};
use blindrelay_transport::{Endpoint, LinkId};
use bytes::Bytes;

use crate::Context;

const RATE_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Video that starts this much later than the other media is probed first. Its sender may be trying another relay because
/// the receiver's link is too narrow.
const LATE_VIDEO_DELAY: Duration = Duration::from_millis(300);
/// Media that resumes after this long starts anew.
const PAUSE_DURATION: Duration = Duration::from_secs(1);

/// One direction of a bridge.
struct Direction {
    sender: LinkId,
    receiver: LinkId,
    fanout: Fanout,
    /// The arrival of the first bundle, and of the first after each pause.
    media_start: Option<Instant>,
    last_bundle: Instant,
    /// Whether the feed's way to start video is settled since `media_start`.
    is_settled: bool,
    /// What the path beyond the receiver carries, if the receiver is a relay.
    onward_rate: Option<u32>,
    next_rate_report: Instant,
}

impl Direction {
    /// Lets the feed send video at once if that arrives with the first media and the link last carried all,
    /// and otherwise after a probe.
    fn follow_video_start(&mut self, now: Instant, bundle: &Bundle<'_>, endpoint: &Endpoint) {
        if self.media_start.is_none() || now >= self.last_bundle + PAUSE_DURATION {
            self.media_start = Some(now);
            self.is_settled = endpoint.get_status(self.receiver).is_some_and(|status| status.is_congested);
            match self.is_settled {
                true => self.fanout.subscribe_with_probing(now, self.receiver, Start::Recent(0)),
                false => self.fanout.subscribe(now, self.receiver, Start::Recent(0)),
            }
        }
        self.last_bundle = now;
        self.is_settled |= bundle.frames().any(|(header, _)| header.track == Track::Video);
        if !self.is_settled && self.media_start.is_some_and(|start| now >= start + LATE_VIDEO_DELAY) {
            self.is_settled = true;
            self.fanout.subscribe_with_probing(now, self.receiver, Start::Recent(0));
        }
    }
}

/// A link belongs to at most one bridge.
#[derive(Default)]
pub struct Bridges {
    directions: Vec<Direction>,
}

impl Bridges {
    /// Returns whether any bridge has carried media, which a standby has not.
    pub fn has_media(&self) -> bool {
        self.directions.iter().any(|direction| direction.media_start.is_some())
    }

    pub fn contains(&self, link: LinkId) -> bool {
        self.directions.iter().any(|direction| direction.sender == link)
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
            let fanout = Fanout::new(stream);
            let next_rate_report = now + RATE_REPORT_INTERVAL;
            self.directions.push(Direction {
                sender,
                receiver,
                fanout,
                media_start: None,
                last_bundle: now,
                is_settled: false,
                onward_rate: None,
                next_rate_report,
            });
        }
    }

    /// Ends the bridge of `link`, and tells the peer at its other end.
    pub fn remove(&mut self, context: &mut Context<'_>, link: LinkId) {
        if let Some(direction) = self.directions.iter().find(|direction| direction.sender == link) {
            context.endpoint.send(direction.receiver, &Message::Unbridged);
            self.directions.retain(|direction| direction.sender != link && direction.receiver != link);
        }
    }

    /// Records the `rate` that the relay at `link` has reported for the rest of the path.
    pub fn set_onward_rate(&mut self, link: LinkId, rate: u32) {
        if let Some(direction) = self.directions.iter_mut().find(|direction| direction.receiver == link) {
            direction.onward_rate = Some(rate);
        }
    }

    pub fn handle_bundle(&mut self, context: &mut Context<'_>, link: LinkId, bytes: &Bytes) {
        let Some(direction) = self.directions.iter_mut().find(|direction| direction.sender == link) else {
            return context.count_drop("bundle_without_bridge");
        };
        let Ok(bundle) = Bundle::decode(bytes) else { return context.count_drop("malformed_bundle") };
        let now = context.now.instant;
        direction.follow_video_start(now, &bundle, context.endpoint);
        direction.fanout.append(now, bytes.clone(), &bundle, None);
        if now >= direction.next_rate_report
            && let Some(rate) = direction.fanout.get_media_rate(direction.receiver, context.endpoint)
        {
            direction.next_rate_report = now + RATE_REPORT_INTERVAL;
            let peer_rate = (rate as u32).min(direction.onward_rate.unwrap_or(u32::MAX));
            let send_interval_ms = context.endpoint.get_send_interval().as_millis().try_into().unwrap_or(u8::MAX);
            context.endpoint.send_deferred_message(link, Message::CallStatus { peer_rate, send_interval_ms }.encode());
        }
    }

    /// Returns when it must run next.
    pub fn advance(&mut self, context: &mut Context<'_>) -> Option<Instant> {
        find_earliest(self.directions.iter_mut().map(|direction| {
            direction.fanout.advance(context.now.instant, context.endpoint);
            direction.fanout.discard_sent(context.now.instant);
            direction.fanout.poll_timeout()
        }))
    }
}
