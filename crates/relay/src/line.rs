//! A reporter's line: routes sources' signals to the reporter, and exchanges the media of its calls.

use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Bundle, Instant, StreamId};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::{Message, Presence, Start};
use blindrelay_session::{Fanout, LinkRole};
use blindrelay_transport::LinkId;
use bytes::Bytes;

use crate::admission::PeerRole;
use crate::{Context, signal};

const MAX_SOURCE_COUNT: usize = 64;
const MAX_REPORTER_LINK_COUNT: usize = 8;
const RATE_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// One direction of a bridged call.
struct Direction {
    sender: LinkId,
    receiver: LinkId,
    fanout: Fanout,
    next_rate_report: Instant,
}

pub struct Line {
    stream: StreamId,
    /// Oldest first. A reporter that reconnects, or listens on two devices, has several. Each gets every signal, and
    /// only the one with the session's keys can read it.
    reporters: Vec<LinkId>,
    sources: Vec<LinkId>,
    /// What the sources were told last.
    presence: Presence,
    /// Two for each bridge. A link belongs to at most one bridge.
    directions: Vec<Direction>,
    /// Whether the line has carried media since its newest bridge was made. A standby has not.
    has_media: bool,
}

impl Line {
    pub fn new(stream: StreamId) -> Self {
        Self {
            stream,
            reporters: Vec::new(),
            sources: Vec::new(),
            presence: Presence::Absent,
            directions: Vec::new(),
            has_media: false,
        }
    }

    pub fn is_full(&self) -> bool {
        self.sources.len() >= MAX_SOURCE_COUNT
    }

    pub fn is_unused(&self) -> bool {
        self.reporters.is_empty() && self.sources.is_empty()
    }

    /// Returns whether a call passes through this relay, other than as a standby.
    pub fn is_bridged(&self) -> bool {
        self.has_media && !self.directions.is_empty()
    }

    pub fn add_peer(&mut self, context: &mut Context<'_>, link: LinkId, role: PeerRole) {
        context.endpoint.set_authorized(link);
        context.endpoint.set_link_config(link, LinkRole::Call.get_config());
        if role == PeerRole::Reporter {
            self.reporters.drain(..(self.reporters.len() + 1).saturating_sub(MAX_REPORTER_LINK_COUNT));
            self.reporters.push(link);
            self.update_presence(context);
        } else {
            self.sources.push(link);
            context.endpoint.send(link, &Message::Presence(self.presence));
        }
    }

    pub fn remove_peer(&mut self, context: &mut Context<'_>, link: LinkId) {
        self.reporters.retain(|reporter| *reporter != link);
        self.sources.retain(|source| *source != link);
        self.remove_bridge(context, link);
        self.update_presence(context);
    }

    fn update_presence(&mut self, context: &mut Context<'_>) {
        let presence = if self.reporters.is_empty() { Presence::Absent } else { Presence::Direct };
        if presence != self.presence {
            self.presence = presence;
            self.sources.iter().for_each(|source| context.endpoint.send(*source, &Message::Presence(presence)));
        }
    }

    pub fn handle_message(&mut self, context: &mut Context<'_>, link: LinkId, role: PeerRole, message: Message) {
        match (role, message) {
            (PeerRole::Source, Message::Request { route, payload }) => {
                for reporter in &self.reporters {
                    signal::forward_request(context, link, Some(*reporter), route.clone(), payload.clone());
                }
            }
            (PeerRole::Reporter, Message::Reply { route, payload }) => {
                signal::forward_reply(context, route, payload, |link| self.sources.contains(&link));
            }
            (PeerRole::Reporter, Message::Bridge(route)) => match route.0.last().map(|token| LinkId(*token)) {
                Some(source) if self.sources.contains(&source) => self.bridge_call(context, link, source),
                _ => context.endpoint.send(link, &Message::Unbridged),
            },
            _ => context.count_drop("unexpected_message"),
        }
    }

    fn bridge_call(&mut self, context: &mut Context<'_>, reporter: LinkId, source: LinkId) {
        if !self.directions.iter().any(|direction| direction.sender == reporter && direction.receiver == source) {
            self.remove_bridge(context, reporter);
            self.remove_bridge(context, source);
            self.has_media &= !self.directions.is_empty();
            let now = context.now.instant;
            for (sender, receiver) in [(reporter, source), (source, reporter)] {
                let mut fanout = Fanout::new(self.stream);
                fanout.subscribe(now, receiver, Start::Recent(0));
                let next_rate_report = now + RATE_REPORT_INTERVAL;
                self.directions.push(Direction { sender, receiver, fanout, next_rate_report });
            }
        }
        [reporter, source].into_iter().for_each(|link| context.endpoint.send(link, &Message::Bridged));
    }

    /// Ends the bridge of `link`, and tells the party at its other end.
    fn remove_bridge(&mut self, context: &mut Context<'_>, link: LinkId) {
        if let Some(direction) = self.directions.iter().find(|direction| direction.sender == link) {
            context.endpoint.send(direction.receiver, &Message::Unbridged);
            self.directions.retain(|direction| direction.sender != link && direction.receiver != link);
        }
    }

    pub fn handle_bundle(&mut self, context: &mut Context<'_>, link: LinkId, bytes: &Bytes) {
        let Some(direction) = self.directions.iter_mut().find(|direction| direction.sender == link) else {
            return context.count_drop("bundle_without_bridge");
        };
        let Ok(bundle) = Bundle::decode(bytes) else { return context.count_drop("malformed_bundle") };
        let now = context.now.instant;
        self.has_media = true;
        direction.fanout.append(now, bytes.clone(), &bundle, None);
        if now >= direction.next_rate_report
            && let Some(status) = context.endpoint.get_status(direction.receiver)
        {
            direction.next_rate_report = now + RATE_REPORT_INTERVAL;
            // No rate estimate shows a shared bottleneck, so 0 tells the sender that the link omits its video.
            let peer_rate = if status.is_congested { 0 } else { (status.get_media_rate() as u32).max(1) };
            let utilization_percent = context.load_meter.get_utilization_percent();
            context
                .endpoint
                .send_deferred_message(link, Message::CallStatus { peer_rate, utilization_percent }.encode());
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
