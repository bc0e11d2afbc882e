//! One broadcast at one worker: where it gets the stream from, and whom it serves.
//!
//! A neighbor that can supply the stream sends `Announce`, and the relay answers with `Subscribe`. That holds in
//! both directions, so a relay with a publisher below it pushes the stream up the tree.

mod audience;
mod bundle_interval;
mod clock_batches;
mod content;
mod feedback;
mod followers;
mod joins;
mod neighbor;
mod rollback;
mod sources;

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::timeouts::MAX_SEND_INTERVAL;
use blindrelay_proto::{Contact, Delegated, DistributorId, Incarnation, Instant, StreamHeader, StreamId};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::{Admission, Message, RelayStatus, Start, Supply, get_home_steering};
use blindrelay_session::viewer_sample::ViewerId;
use blindrelay_session::{Candidate, FailoverReason, RelaySelector, SelectorEvent, SelectorRole};
use blindrelay_transport::{Event, Flow, LinkId};
use bytes::Bytes;

use self::audience::Audience;
pub use self::bundle_interval::get_small_stream_interval;
use self::clock_batches::ClockBatches;
use self::content::Content;
use self::feedback::Feedback;
use self::joins::JoinQueue;
use self::neighbor::Neighbor;
use crate::admission::PeerRole;
use crate::{Context, RelayConfig, signal, tree};

/// A stream that nobody needs is kept this long, for the next viewer.
const LINGER_DURATION: Duration = Duration::from_secs(2);
/// One that arrives incomplete is kept longer, so that the greeting goes on warning joiners.
const INCOMPLETE_LINGER_DURATION: Duration = Duration::from_secs(30);
/// An ended stream is kept this long after its final bundle, for viewers that were offline at the end.
const ENDED_LINGER_DURATION: Duration = Duration::from_secs(600);
/// The batches per second with which a worker starts a new incarnation. Each viewer's subscription and clock proof take
/// about as much time as a second of its batches, and the measured utilization would show that too late.
const MAX_RESTART_BATCH_RATE: f64 = 25_000.0;

pub struct Broadcast {
    stream: StreamId,
    /// Whose key stream this is, once a viewer has asked for it as one.
    distributor: Option<DistributorId>,
    parents: RelaySelector,
    neighbors: BTreeMap<LinkId, Neighbor>,
    audience: Audience,
    /// Those that were added since the last `advance`.
    new_viewers: Vec<LinkId>,
    joins: JoinQueue,
    clock_batches: ClockBatches,
    feedback: Feedback,
    content: Option<Content>,
    /// The last replaced incarnation that signed its end, with that bundle as a `NewestBundle`.
    previous_end: Option<(Incarnation, Message)>,
    /// The arrival of the newest frame of a replaced incarnation.
    previous_frame_time: Option<Instant>,
    /// The link of the newest bundle, which leads to the publisher.
    source: Option<LinkId>,
    /// When a standby relay last told its publishers that the parent at `source` is silent.
    silence_reported_at: Instant,
    /// The arrival of the newest bundle or incarnation.
    last_progress: Instant,
    /// The arrival of the newest bundle that a source delivered whole and with its keys, or of the incarnation.
    last_delivery: Instant,
    /// Whether the viewers have been told of the current fault of the sources.
    is_fault_reported: bool,
    /// Whether the fault is that nothing arrives at all.
    is_stalled: bool,
    /// When the viewers' last batches were probed because of a stall.
    last_probe: Instant,
    /// Whether a source has ever withheld a key update.
    were_keys_withheld: bool,
    /// When a standby relay that the publisher feeds next checks whether it has a parent.
    next_parent_check: Instant,
    /// When the followers of a key stream may next get a statement of the publisher's outage.
    next_outage_notice: Instant,
    unused_since: Option<Instant>,
    /// When the unused stream last arrived incomplete.
    last_incomplete: Instant,
}

impl Broadcast {
    pub fn new(now: Instant, config: &RelayConfig, stream: StreamId) -> Self {
        let mut parents = RelaySelector::new(SelectorRole::ChildRelay, list_candidates(config, &stream));
        parents.stream = Some(stream);
        Self {
            stream,
            distributor: None,
            parents,
            neighbors: BTreeMap::new(),
            audience: Audience::default(),
            new_viewers: Vec::new(),
            joins: JoinQueue::default(),
            clock_batches: ClockBatches::default(),
            feedback: Feedback::default(),
            content: None,
            previous_end: None,
            previous_frame_time: None,
            source: None,
            silence_reported_at: Instant::ZERO,
            last_progress: now,
            last_delivery: now,
            is_fault_reported: false,
            is_stalled: false,
            last_probe: Instant::ZERO,
            were_keys_withheld: false,
            next_parent_check: now,
            next_outage_notice: now,
            unused_since: None,
            last_incomplete: Instant::ZERO,
        }
    }

    /// Returns when the stream is dropped unless somebody needs it.
    fn get_linger_end(&self) -> Option<Instant> {
        let since = self.unused_since?;
        let end = (since.max(self.last_incomplete) + LINGER_DURATION).min(since + INCOMPLETE_LINGER_DURATION);
        let final_arrival = self.content.as_ref().and_then(|content| content.final_arrival);
        Some(end).max(final_arrival.map(|arrival| arrival + ENDED_LINGER_DURATION))
    }

    /// A draining relay admits no next viewer, so its streams do not linger.
    pub fn is_unused(&self, now: Instant, is_draining: bool) -> bool {
        self.get_linger_end().is_some_and(|end| is_draining || now >= end)
    }

    /// Returns whether a viewer or another relay takes the stream from this worker.
    pub fn has_subscribers(&self) -> bool {
        let is_subscribed =
            |link: &LinkId| self.content.as_ref().is_some_and(|content| content.fanout.is_subscribed(*link));
        self.audience.len() > 0 || self.neighbors.keys().any(is_subscribed)
    }

    /// Returns whether the child at `link` depends on this relay: the stream is live, and arrives from elsewhere.
    pub fn is_supplying(&self, link: LinkId) -> bool {
        !self.is_stalled && self.source != Some(link)
    }

    /// Returns for how long the most urgent subscriber has waited for its next batch.
    pub fn get_lateness(&self, now: Instant) -> Duration {
        self.content.as_ref().map_or(Duration::ZERO, |content| content.fanout.get_lateness(now))
    }

    pub fn close_parents(&mut self, context: &mut Context<'_>) {
        self.parents.close(context.endpoint);
    }

    pub fn fill_status(&self, now: Instant, status: &mut RelayStatus) {
        let get_age_ms = |time: Instant| (now - time).as_millis() as u64;
        status.stream_viewer_count = self.audience.len() as u64;
        status.has_publisher = self.neighbors.values().any(|neighbor| neighbor.role == PeerRole::Publisher);
        status.bundle_age_ms = self.content.as_ref().and_then(|content| content.last_bundle).map(get_age_ms);
        status.frame_age_ms = self.content.as_ref().and_then(|content| content.last_frame).map(get_age_ms);
    }

    pub fn handle_manifest_change(&mut self, context: &mut Context<'_>) {
        self.parents.set_candidates(list_candidates(context.config, &self.stream));
        if self
            .content
            .take_if(|content| context.config.trust.verify(&content.header, context.now.wall).is_err())
            .is_some()
        {
            self.reset_neighbors();
        }
    }

    pub fn iterate_viewer_ids(&self) -> impl Iterator<Item = Option<ViewerId>> {
        self.audience.iterate_viewer_ids()
    }

    pub fn add_neighbor(&mut self, context: &mut Context<'_>, link: LinkId, role: PeerRole) {
        context.endpoint.set_authorized(link);
        if role == PeerRole::Publisher {
            self.joins.add_publisher(link);
        } else {
            // Relays have fast links, and one that changes its source has a backlog to fetch at once.
            context.endpoint.apply_rate_hint(link, u32::MAX);
        }
        self.neighbors.insert(link, Neighbor::new(context.now.instant, role));
    }

    pub fn add_viewer(&mut self, context: &mut Context<'_>, link: LinkId, viewer_id: Option<ViewerId>) {
        self.audience.add_viewer(context.endpoint, link, viewer_id);
        if self.content.is_some() {
            self.new_viewers.push(link);
        }
    }

    /// A viewer whose subscription came with its hello has the header, and would answer it with another subscription.
    fn announce_to_new_viewers(&mut self, context: &mut Context<'_>) {
        for link in self.new_viewers.drain(..) {
            if let Some(content) = self.content.as_ref().filter(|content| !content.fanout.is_subscribed(link)) {
                context.endpoint.send(link, &content.create_announcement());
            }
        }
    }

    pub fn remove_peer(&mut self, link: LinkId) {
        self.audience.remove_viewer(link);
        self.joins.remove_link(link);
        self.neighbors.remove(&link);
        self.source.take_if(|source| *source == link);
        if let Some(content) = &mut self.content {
            content.fanout.unsubscribe(link);
            content.monitor.remove_link(link);
            content.rollback_detector.remove_link(link);
        }
    }

    /// Iterates over the links to parents, unfinished ones included.
    pub fn parent_links(&self) -> impl Iterator<Item = LinkId> + '_ {
        self.parents.links()
    }

    /// Follows the connection, the greeting and the end of a link to a parent.
    pub fn handle_parent_event(&mut self, now: Instant, event: &Event) {
        self.parents.handle_event(now, event);
    }

    pub fn handle_message(&mut self, context: &mut Context<'_>, link: LinkId, role: PeerRole, message: Message) {
        use PeerRole::{Child, Parent, Publisher, Viewer};
        tracing::trace!(?link, ?role, distributor = ?self.distributor, name = message.get_name(), "a message arrived");
        match (role, message) {
            (Viewer, Message::ReceiveRate(rate)) => context.endpoint.apply_rate_hint(link, rate),
            (Viewer, Message::UnfollowKeys) => {
                self.audience.remove_cursor(link);
                self.joins.remove_link(link);
            }
            (Viewer, Message::FollowKeys(cursor)) => {
                self.joins.handle_key_cursor(context.endpoint, link);
                self.audience.set_cursor(context.endpoint, self.content.as_mut(), link, cursor)
            }
            (Viewer, Message::Subscribe { incarnation, mut start, renditions, .. }) => {
                if let Some((_, end)) = self.previous_end.as_ref().filter(|(previous, _)| *previous == incarnation) {
                    context.endpoint.send(link, end);
                }
                if let Some(content) = self.find_unsubscribed_content(link, incarnation) {
                    if start == Start::Keyframe && content.is_keyframe_superseded(context.now.instant) {
                        start = Start::Recent(0);
                        context.endpoint.send(link, &Message::SourceLost);
                    }
                    if let Start::After(sequence) = start
                        && Some(sequence) > content.fanout.get_last_sequence()
                    {
                        content.rollback_detector.add_viewer(link, sequence);
                    }
                    content.fanout.subscribe_viewer(context.now.instant, link, start, renditions);
                    content.fanout.serve_link(context.now.instant, link, context.endpoint);
                }
            }
            (Viewer | Parent | Child, Message::KeyframeRequest) => {
                if let Some(content) = self.content.as_mut().filter(|content| content.fanout.is_subscribed(link)) {
                    content.fanout.keyframe_requests.record_request();
                }
            }
            (Viewer, Message::SubscribeNext(renditions)) => {
                self.audience.insert_next_subscription(context.now.instant, link, renditions)
            }
            (Viewer, Message::SetMaxRendition(rendition)) => {
                self.audience.remove_next_subscription(link);
                self.content.iter_mut().for_each(|content| content.fanout.set_max_rendition(link, rendition));
            }
            (Viewer, Message::Skip { start, rendition }) => {
                self.content.iter_mut().for_each(|it| it.fanout.skip_to(context.now.instant, link, start, rendition));
            }
            (Parent | Child, Message::Subscribe { incarnation, start, next_generation, .. }) => {
                self.handle_subscription(context, link, incarnation, start, next_generation);
            }
            (Viewer | Parent | Child, Message::NewestBundle(bytes)) => {
                self.handle_newest_bundle(context, link, role, &bytes)
            }
            (Viewer, Message::Join(join)) => {
                let is_member = self.audience.has_cursor(link);
                self.joins.push_from_viewer(context.now.instant, context.endpoint, link, is_member, join)
            }
            (Parent | Child, Message::Join(join)) => {
                self.joins.push_from_relay(context.now.instant, context.endpoint, link, join)
            }
            (Publisher | Parent | Child, Message::JoinCredit { limit }) => self.joins.handle_credit(link, limit),
            (Parent | Child, Message::JoinBlocked { sent_count }) => {
                self.joins.handle_blocked_report(context.now.instant, context.endpoint, link, sent_count)
            }
            (Viewer | Parent | Child, Message::Request { route, payload }) => {
                let next_hop = self.find_next_hop(context.now.instant, context);
                if !self.admit_request(context, (link, role), next_hop, payload.len()) {
                    return;
                }
                if let Some(neighbor) =
                    next_hop.filter(|next_hop| *next_hop != link).and_then(|next_hop| self.neighbors.get_mut(&next_hop))
                {
                    neighbor.has_received_request = true;
                }
                signal::forward_request(context, Flow::Background, link, next_hop, route, payload);
            }
            (Publisher | Parent | Child, Message::Reply { route, payload })
                if self.neighbors.get(&link).is_some_and(|neighbor| neighbor.has_received_request) =>
            {
                if let [viewer_link] = route.0[..] {
                    self.joins.handle_reply(LinkId(viewer_link));
                }
                let is_rejected = self.joins.are_replies_rejected(link, self.audience.len());
                self.neighbors
                    .entry(link)
                    .and_modify(|neighbor| neighbor.record_reply(context.now.instant, is_rejected));
                signal::forward_reply(context, route, payload, |link| {
                    self.audience.contains(link) || self.neighbors.contains_key(&link)
                });
            }
            (Viewer | Parent | Child, Message::ClockRequest(nonce)) => {
                self.handle_clock_request(context, link, role, nonce)
            }
            (Publisher | Parent | Child, Message::SummaryRequest) => self.handle_summary_request(context, link),
            (Parent | Child, Message::Summary(summary)) => self.handle_summary(context.now.instant, link, *summary),
            (Publisher | Parent | Child, Message::ClockProof(proof)) => self.handle_clock_proof(context, &proof),
            (Publisher | Parent | Child, Message::LeafSignal { leaf, hop_count, payload }) => {
                // A relay with two sources forwards only one copy.
                let Some(content) = self.content.as_ref().filter(|_| self.source == Some(link)) else { return };
                let relay_links = self
                    .neighbors
                    .keys()
                    .copied()
                    .filter(|other| *other != link && content.fanout.is_subscribed(*other));
                signal::forward_leaf_signal(
                    context,
                    leaf,
                    hop_count,
                    payload,
                    self.audience.find_links(leaf),
                    relay_links,
                );
            }
            (Publisher | Parent | Child, Message::Announce(header)) => self.handle_announcement(context, link, header),
            (Publisher | Parent | Child, Message::KeyUpdate(bytes))
                if self.neighbors.get(&link).is_some_and(Neighbor::may_supply) =>
            {
                self.handle_key_update(context, link, role, bytes)
            }
            (Publisher, Message::SetPrimary(is_primary)) => {
                // The publisher has ended any subscription of a former ingest relay, and needs a new one's position.
                let Some(neighbor) = self.neighbors.get_mut(&link) else { return };
                neighbor.is_standby = !is_primary;
                // A `Subscribe` that has crossed this message would count as the standby's request for a second copy.
                if std::mem::take(&mut neighbor.is_source) && !is_primary {
                    context.endpoint.send(link, &Message::Unsubscribe);
                }
            }
            (Publisher, Message::ReceiptRequest(start)) => {
                let offer = self.neighbors.get(&link).and_then(|neighbor| neighbor.offer);
                if let Some(content) = self.content.as_ref().filter(|content| Some(content.incarnation()) == offer) {
                    context.endpoint.send(link, &content.create_receipt(&start));
                }
            }
            (Parent | Child | Viewer, Message::Unsubscribe) => {
                self.audience.remove_next_subscription(link);
                if let Some(content) = &mut self.content {
                    content.fanout.unsubscribe(link);
                }
            }
            (Parent, Message::Refusal { refusal, retry_after_ms }) => {
                self.parents.handle_refusal(context.now.instant, link, refusal, retry_after_ms, context.endpoint)
            }
            (Parent, Message::Welcome { manifest }) => {
                context.endpoint.send_missing_manifests(link, &context.config.trust, manifest)
            }
            _ => context.count_drop("unexpected_message"),
        }
    }

    /// Forwards the queued hellos, and returns when to try again if some remain.
    fn forward_joins(&mut self, context: &mut Context<'_>) -> Option<Instant> {
        let now = context.now.instant;
        if self.joins.has_joins()
            && let Some(next_hop) = self.find_next_hop(now, context)
            && self.joins.forward(now, context.endpoint, next_hop)
        {
            self.neighbors.entry(next_hop).and_modify(|neighbor| neighbor.record_join(now));
        }
        self.joins.poll_timeout(now)
    }

    fn handle_announcement(&mut self, context: &mut Context<'_>, link: LinkId, signed: Box<Delegated<StreamHeader>>) {
        let is_current = self.content.as_ref().is_some_and(|content| content.header == signed);
        let header = if is_current {
            Ok(signed.get_unverified())
        } else {
            context.config.trust.verify(&signed, context.now.wall)
        };
        let Some(incarnation) =
            header.ok().filter(|header| header.channel == self.stream).map(|header| header.incarnation)
        else {
            return context.count_drop("invalid_stream_header");
        };
        self.neighbors.entry(link).and_modify(|neighbor| neighbor.offer = Some(incarnation));
        if self.content.as_ref().is_none_or(|content| content.incarnation() < incarnation) {
            if let Some(previous) = &self.content
                && let Some(bundle) = previous.fanout.get_last_bundle().filter(|bundle| bundle.is_final())
            {
                // A viewer that is offline has yet to get it, and the feeds end here.
                let end = Message::create_newest_bundle(&self.stream, bundle);
                self.audience.send_to_all(context.endpoint, &end);
                self.previous_end = Some((previous.incarnation(), end));
            }
            if signed.get_unverified().get_distribution().is_some() {
                let interval = Duration::from_secs_f64(self.audience.len() as f64 / MAX_RESTART_BATCH_RATE);
                context.endpoint.raise_send_interval(interval.min(MAX_SEND_INTERVAL));
                self.restart_clock_requests(context.now.instant, link);
            }
            self.previous_frame_time = self.previous_frame_time.max(self.content.as_ref().and_then(|it| it.last_frame));
            let content = self.content.insert(Content::new(signed));
            self.audience.send_to_all(context.endpoint, &content.create_announcement());
            for (viewer, renditions) in self.audience.take_next_subscriptions(context.now.instant) {
                content.fanout.subscribe_viewer(context.now.instant, viewer, Start::Keyframe, renditions);
            }
            self.reset_neighbors();
            self.joins.clear(context.now.instant, context.endpoint);
            self.source = Some(link);
            self.last_progress = context.now.instant;
            self.last_delivery = context.now.instant;
            // Any stall was the publisher's.
            self.parents.report_progress(context.now.instant, link);
        }
    }

    fn reset_neighbors(&mut self) {
        self.neighbors.values_mut().for_each(Neighbor::reset);
    }

    /// Returns the content of `incarnation` unless `link` is already subscribed to it.
    fn find_unsubscribed_content(&mut self, link: LinkId, incarnation: Incarnation) -> Option<&mut Content> {
        self.content
            .as_mut()
            .filter(|content| content.incarnation() == incarnation && !content.fanout.is_subscribed(link))
    }

    fn handle_subscription(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        incarnation: Incarnation,
        start: Start,
        next_generation: Option<u64>,
    ) {
        let Some(content) = self.find_unsubscribed_content(link, incarnation) else { return };
        content.fanout.subscribe(context.now.instant, link, start);
        for update in next_generation.into_iter().flat_map(|generation| content.iterate_updates(generation)) {
            context.endpoint.send(link, &Message::KeyUpdate(update.bytes().clone()));
        }
    }

    fn handle_key_update(&mut self, context: &mut Context<'_>, origin: LinkId, role: PeerRole, bytes: Bytes) {
        let Some(content) = &mut self.content else { return context.count_drop("unexpected_message") };
        let Some((update, is_new)) = content.insert_update(context.now.instant, bytes) else {
            // Before its first bundle, a neighbor's updates may still be those of the previous incarnation.
            if self.neighbors.get(&origin).is_some_and(|neighbor| neighbor.has_sent_bundle) {
                self.parents.reject(context.now.instant, origin, FailoverReason::InvalidData, context.endpoint);
            }
            return context.count_drop("invalid_key_update");
        };
        if role == PeerRole::Publisher {
            context.endpoint.send(origin, &Message::KeyUpdateStored { generation: update.generation() });
        }
        let message = Message::KeyUpdate(update.bytes().clone());
        for (link, neighbor) in &mut self.neighbors {
            let is_forwarded = is_new && *link != origin && content.fanout.is_subscribed(*link);
            if is_forwarded {
                context.endpoint.send(*link, &message);
            }
            neighbor.has_sent_update |= *link == origin;
            if is_forwarded || *link == origin {
                neighbor.next_generation = neighbor.next_generation.max(update.generation().saturating_add(1));
            }
        }
        if is_new && self.distributor.is_some() {
            self.audience.attach_all_slices(context.endpoint, content);
        }
    }

    /// Returns when it must run next.
    pub fn advance(&mut self, context: &mut Context<'_>) -> Option<Instant> {
        let now = context.now.instant;
        self.announce_to_new_viewers(context);
        self.advance_parents(context);
        let is_needed =
            self.audience.len() > 0 || self.neighbors.values().any(|neighbor| neighbor.role != PeerRole::Parent);
        self.unused_since = if is_needed { None } else { self.unused_since.or(Some(now)) };
        self.update_subscriptions(context);
        let repeat_time = self.repeat_requests(context);
        let silence_time = self.report_silent_parent(context);
        self.report_isolation(context);
        let loss_time = self.report_source_fault(context);
        let probe_time = self.probe_last_batches(context);
        let fanout_time = self.content.as_mut().and_then(|content| {
            for link in content.fanout.advance(now, context.endpoint) {
                self.audience.attach_slices(context.endpoint, content, link);
            }
            content.fanout.keyframe_requests.send_due_request(now, self.source, context.endpoint);
            content.fanout.poll_timeout()
        });
        let standby_time = self.get_subscription_time().filter(|time| *time > now);
        if !is_needed && self.get_supply(now) == Supply::Incomplete {
            self.last_incomplete = now;
        }
        find_earliest([
            fanout_time,
            self.forward_joins(context),
            self.forward_clock_requests(context),
            self.parents.poll_timeout(),
            standby_time,
            repeat_time,
            silence_time,
            self.get_linger_end(),
            loss_time,
            probe_time,
        ])
    }

    fn advance_parents(&mut self, context: &mut Context<'_>) {
        self.parents.advance(context.now.instant, context.endpoint);
        while let Some(event) = self.parents.poll_event() {
            match event {
                SelectorEvent::Activated(link) => {
                    let identity = &context.config.identity;
                    context.endpoint.send_hello(
                        link,
                        self.stream,
                        &context.config.trust,
                        Admission::Relay(identity.public().signing),
                        identity,
                    );
                    self.add_neighbor(context, link, PeerRole::Parent);
                    if let Some(header) = self.parents.take_header(link) {
                        self.handle_announcement(context, link, header);
                    }
                }
                SelectorEvent::Released(link) => self.remove_peer(link),
            }
        }
    }
}

/// The stream's home worker joins the tree, and its siblings subscribe to it.
fn list_candidates(config: &RelayConfig, stream: &StreamId) -> Vec<Candidate> {
    let steering = get_home_steering(stream);
    let key = config.identity.public().exchange;
    let sibling = (steering % config.worker_count != config.worker_index)
        .then_some(Contact { address: config.local_address, key });
    let parents = tree::select_parents(&config.trust, stream, &key);
    let parents = parents.into_iter().flat_map(|relay| Candidate::from_relay(relay, steering));
    sibling.map(|contact| Candidate { contact, steering, zone: None }).into_iter().chain(parents).collect()
}
