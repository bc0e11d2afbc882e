//! What a publisher learns from its audience: the summary that relays add up, and questions at a limited rate.

use std::time::Duration;

use blindrelay_proto::{Instant, StreamKind};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::audience_summary::{AudienceSummary, SUMMARY_INTERVAL, SummaryTable};
use blindrelay_session::message::Message;
use blindrelay_transport::{Flow, LinkId, RateLimit};
use rustc_hash::FxHashSet;

use super::Broadcast;
use crate::Context;
use crate::admission::PeerRole;

/// A viewer whose link needs longer than this for its unsent media counts as stalled.
const MAX_VIEWER_BACKLOG: Duration = Duration::from_secs(2);
/// Every request but a question is shorter than this.
const MIN_QUESTION_LENGTH: usize = 128;
/// The questions per second that a worker forwards towards a publisher, whose link may be narrow, and a key distributor.
const PUBLISHER_QUESTION_RATE: f64 = 25.0;
const DISTRIBUTOR_QUESTION_RATE: f64 = 1000.0;
/// Questions share a flow with hellos, which must not wait behind more than this many bytes of them.
const MAX_QUEUED_LENGTH: usize = 16 * 1024;
/// A viewer's link gets one question forwarded in each period of this length.
const ASKER_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Feedback {
    summaries: SummaryTable,
    /// The source that got the last summary, and when.
    last_answer: Option<(LinkId, Instant)>,
    question_limit: RateLimit,
    /// The viewers that have asked in the period that ends at `asker_period_end`.
    askers: FxHashSet<LinkId>,
    asker_period_end: Instant,
}

impl Broadcast {
    /// Answers the request of `link` if that is the stream's source, and repeats it to the relays that this one supplies.
    /// While two sources deliver in turn, only one gets the answers, or both would count these viewers.
    pub(super) fn handle_summary_request(&mut self, context: &mut Context<'_>, link: LinkId) {
        let now = context.now.instant;
        let is_current = |(source, time): &(LinkId, Instant)| {
            now < *time + SUMMARY_INTERVAL * 3 / 2 && self.neighbors.get(source).is_some_and(|it| it.is_source)
        };
        let source = self.feedback.last_answer.filter(is_current).map(|(source, _)| source).or(self.source);
        let Some(content) = self.content.as_ref().filter(|_| source == Some(link)) else { return };
        if self.feedback.last_answer.is_some_and(|(_, time)| now < time + SUMMARY_INTERVAL / 2) {
            return;
        }
        if let Some((previous, _)) = self.feedback.last_answer.replace((link, now))
            && previous != link
            && self.neighbors.contains_key(&previous)
        {
            context.endpoint.send(previous, &Message::Summary(Box::default()));
        }
        let fanout = &content.fanout;
        let mut own = AudienceSummary::default();
        for (viewer, rendition) in fanout.iterate_layers().filter(|(viewer, _)| self.audience.contains(*viewer)) {
            let backlog = fanout.get_backlog(now, viewer, 0, context.endpoint);
            own.add_viewer(backlog.filter(|backlog| *backlog <= MAX_VIEWER_BACKLOG).map(|_| rendition));
        }
        let is_supplied = |other: LinkId| other != link && fanout.is_subscribed(other);
        let total = self.feedback.summaries.compute_total(now, Some(own), is_supplied).unwrap_or(own);
        context.endpoint.send(link, &Message::Summary(Box::new(total)));
        for relay in self.neighbors.keys().copied().filter(|other| is_supplied(*other)) {
            context.endpoint.send(relay, &Message::SummaryRequest);
        }
    }

    pub(super) fn handle_summary(&mut self, now: Instant, link: LinkId, summary: AudienceSummary) {
        self.feedback.summaries.insert(now, link, summary);
    }

    /// Returns whether a request of `length` bytes from `link` may go to `next_hop`. An asker repeats a dropped question,
    /// so a crowd waits at its own devices.
    pub(super) fn admit_request(
        &mut self,
        context: &mut Context<'_>,
        (link, role): (LinkId, PeerRole),
        next_hop: Option<LinkId>,
        length: usize,
    ) -> bool {
        let Some(next_hop) = next_hop.filter(|_| length >= MIN_QUESTION_LENGTH) else { return true };
        let (now, feedback) = (context.now.instant, &mut self.feedback);
        if now >= feedback.asker_period_end {
            feedback.askers.clear();
            feedback.asker_period_end = now + ASKER_PERIOD;
        }
        let rate = match self.content.as_ref().map(|content| &content.header.get_unverified().kind) {
            Some(StreamKind::Keys { .. }) => DISTRIBUTOR_QUESTION_RATE,
            _ => PUBLISHER_QUESTION_RATE,
        };
        let is_admitted = !feedback.askers.contains(&link)
            && context.endpoint.get_flow_queued_length(next_hop, Flow::Background) < MAX_QUEUED_LENGTH
            && feedback.question_limit.consume_token(now, rate);
        if is_admitted {
            feedback.askers.extend((role == PeerRole::Viewer).then_some(link));
        } else {
            context.count_drop("question_rate_exceeded");
        }
        is_admitted
    }
}
