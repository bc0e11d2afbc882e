//! One broadcast at one worker: where it gets the stream from, and whom it serves.
//!
//! A neighbor that can supply the stream sends `Announce`, and the relay answers with `Subscribe`. That holds in
//! both directions, so a relay with a publisher below it pushes the stream up the tree.

mod audience;
mod content;
mod joins;

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Contact, Delegated, Incarnation, Instant, StreamHeader, StreamId};
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::{Admission, Message, RelayStatus, Start, get_home_steering};
use blindrelay_session::{Candidate, RelaySelector, SelectorEvent, SelectorPolicy};
use blindrelay_transport::{Event, LinkId};
use bytes::Bytes;

use self::audience::Audience;
use self::content::{Content, Rejection};
use self::joins::JoinQueue;
use crate::admission::PeerRole;
use crate::{Context, RelayConfig, signal, tree};

/// Shorter than the viewers' timeout, so that a relay changes its parent before they give up on it.
const PARENT_POLICY: SelectorPolicy = SelectorPolicy {
    link_count: 1,
    race_count: 2,
    prefers_earlier: true,
    stall_timeout: Some(Duration::from_millis(550)),
};
/// Without a new bundle for this long, the relay takes the stream from a standby publisher link or a child.
const STANDBY_TIMEOUT: Duration = Duration::from_millis(350);
/// It gives that up once a parent has delivered for this long again.
const STANDBY_RELEASE_DELAY: Duration = Duration::from_secs(5);
/// Without a new bundle for this long, the relay tells its viewers, who then wait longer for it.
const SOURCE_LOSS_TIMEOUT: Duration = Duration::from_millis(480);
/// A parent that is more bundles behind than this is not making progress.
const MAX_PARENT_LAG_COUNT: u64 = 25;
/// A stream that nobody needs is kept this long, for the next viewer.
const LINGER_DURATION: Duration = Duration::from_secs(2);

/// A publisher, parent or child.
struct Neighbor {
    role: PeerRole,
    /// Whether this is a publisher's standby link or a child. Any relay may connect as a child, so it supplies a
    /// stream only while no other neighbor does.
    is_standby: bool,
    /// The incarnation that the neighbor announced.
    offer: Option<Incarnation>,
    /// Whether this relay has subscribed to the neighbor.
    is_source: bool,
    /// Whether this relay has announced the current incarnation to the neighbor.
    is_informed: bool,
    /// Whether this relay has forwarded a request to the neighbor. No other neighbor may send replies.
    has_received_request: bool,
    last_sequence: u64,
}

impl Neighbor {
    fn new(role: PeerRole) -> Self {
        Self {
            role,
            is_standby: role == PeerRole::Child,
            has_received_request: false,
            offer: None,
            is_source: false,
            is_informed: false,
            last_sequence: 0,
        }
    }

    /// A bundle that arrives early or without its video excludes the right ones, so a child must have been asked.
    fn may_supply(&self) -> bool {
        self.role != PeerRole::Child || self.is_source
    }
}

pub struct Broadcast {
    stream: StreamId,
    parents: RelaySelector,
    indexed_parents: Vec<LinkId>,
    neighbors: BTreeMap<LinkId, Neighbor>,
    audience: Audience,
    joins: JoinQueue,
    content: Option<Content>,
    /// The link of the newest bundle, which leads to the publisher.
    source: Option<LinkId>,
    /// The arrival of the newest bundle or incarnation.
    last_progress: Instant,
    is_source_lost: bool,
    /// The start and end of the latest period in which a parent delivered without a stall.
    parent_period: (Instant, Instant),
    /// Whether announcements and subscriptions may need to change.
    has_topology_changed: bool,
    unused_since: Option<Instant>,
}

impl Broadcast {
    pub fn new(now: Instant, config: &RelayConfig, stream: StreamId) -> Self {
        Self {
            stream,
            parents: RelaySelector::new(PARENT_POLICY, list_candidates(config, &stream)),
            indexed_parents: Vec::new(),
            neighbors: BTreeMap::new(),
            audience: Audience::default(),
            joins: JoinQueue::default(),
            content: None,
            source: None,
            last_progress: now,
            is_source_lost: false,
            parent_period: (now, now),
            has_topology_changed: false,
            unused_since: None,
        }
    }

    /// A draining relay admits no next viewer, so its streams do not linger.
    pub fn is_unused(&self, now: Instant, is_draining: bool) -> bool {
        self.unused_since.is_some_and(|since| is_draining || now >= since + LINGER_DURATION)
    }

    /// Returns whether the child at `link` depends on this relay: the stream is live, and arrives from elsewhere.
    pub fn is_supplying(&self, link: LinkId) -> bool {
        !self.is_source_lost && self.source != Some(link)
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

    pub fn add_peer(&mut self, context: &mut Context<'_>, link: LinkId, role: PeerRole) {
        if role != PeerRole::Viewer {
            context.endpoint.set_authorized(link);
            if role != PeerRole::Publisher {
                // Relays have fast links, and one that changes its source has a backlog to fetch at once.
                context.endpoint.apply_rate_hint(link, u32::MAX);
            }
            self.neighbors.insert(link, Neighbor::new(role));
            self.has_topology_changed = true;
            return;
        }
        self.audience.add_viewer(context.endpoint, link);
        if let Some(content) = &self.content {
            context.endpoint.send(link, &content.create_announcement());
        }
    }

    pub fn remove_peer(&mut self, link: LinkId) {
        self.audience.remove_viewer(link);
        self.joins.remove_link(link);
        self.has_topology_changed |= self.neighbors.remove(&link).is_some();
        self.source.take_if(|source| *source == link);
        if let Some(content) = &mut self.content {
            content.fanout.unsubscribe(link);
        }
    }

    /// Makes this stream's entries in the worker's `index` equal to its links to parents, finished or not.
    pub fn update_parent_index(&mut self, index: &mut BTreeMap<LinkId, StreamId>) {
        if !self.parents.links().eq(self.indexed_parents.iter().copied()) {
            for link in std::mem::replace(&mut self.indexed_parents, self.parents.links().collect()) {
                index.remove(&link);
            }
            index.extend(self.indexed_parents.iter().map(|link| (*link, self.stream)));
        }
    }

    /// Follows the connection and the end of a link to a parent.
    pub fn handle_parent_event(&mut self, now: Instant, event: &Event) {
        self.parents.handle_event(now, event);
    }

    pub fn handle_message(&mut self, context: &mut Context<'_>, link: LinkId, role: PeerRole, message: Message) {
        use PeerRole::{Child, Parent, Publisher, Viewer};
        match (role, message) {
            (Viewer, Message::ReceiveRate(rate)) => context.endpoint.apply_rate_hint(link, rate),
            (Viewer, Message::FollowKeys(cursor)) => {
                self.audience.set_cursor(context.endpoint, self.content.as_mut(), link, cursor)
            }
            (Viewer, Message::Subscribe { incarnation, start, .. }) => {
                self.handle_subscription(context, link, incarnation, start, None)
            }
            (Parent | Child, Message::Subscribe { incarnation, start, next_generation }) => {
                self.handle_subscription(context, link, incarnation, start, next_generation);
            }
            (Viewer, Message::Join(join)) => {
                self.joins.push_from_viewer(context.now.instant, context.endpoint, link, join)
            }
            (Parent | Child, Message::Join(join)) => {
                self.joins.push_from_relay(context.now.instant, context.endpoint, link, join)
            }
            (Publisher | Parent | Child, Message::JoinCredit { limit }) => self.joins.handle_credit(link, limit),
            (Viewer | Parent | Child, Message::Request { route, payload }) => {
                let next_hop = self.get_next_hop();
                if let Some(neighbor) =
                    next_hop.filter(|next_hop| *next_hop != link).and_then(|next_hop| self.neighbors.get_mut(&next_hop))
                {
                    neighbor.has_received_request = true;
                }
                signal::forward_request(context, link, next_hop, route, payload);
            }
            (Publisher | Parent | Child, Message::Reply { route, payload })
                if self.neighbors.get(&link).is_some_and(|neighbor| neighbor.has_received_request) =>
            {
                signal::forward_reply(context, route, payload, |link| {
                    self.audience.contains(link) || self.neighbors.contains_key(&link)
                });
            }
            (Publisher | Parent | Child, Message::Announce(header)) => self.handle_announcement(context, link, header),
            (Publisher | Parent | Child, Message::KeyUpdate(bytes))
                if self.neighbors.get(&link).is_some_and(Neighbor::may_supply) =>
            {
                self.handle_key_update(context, link, role, bytes)
            }
            (Publisher, Message::SetPrimary(is_primary)) => {
                self.neighbors.entry(link).and_modify(|neighbor| neighbor.is_standby = !is_primary);
                self.has_topology_changed = true;
            }
            (Parent, Message::Refusal(refusal)) => {
                self.parents.handle_refusal(context.now.instant, link, refusal, context.endpoint)
            }
            (Parent, Message::Welcome { manifest }) => {
                context.endpoint.send_missing_manifests(link, &context.config.trust, manifest)
            }
            _ => context.count_drop("unexpected_message"),
        }
    }

    /// Returns the link that leads to the publisher.
    fn get_next_hop(&self) -> Option<LinkId> {
        self.source.or_else(|| self.neighbors.iter().find(|(_, neighbor)| neighbor.is_source).map(|(link, _)| *link))
    }

    /// Forwards the queued hellos, and returns when to try again if some remain.
    fn forward_joins(&mut self, context: &mut Context<'_>) -> Option<Instant> {
        if let Some(next_hop) = self.get_next_hop()
            && self.joins.forward(context.now.instant, context.endpoint, next_hop)
        {
            self.neighbors.entry(next_hop).and_modify(|neighbor| neighbor.has_received_request = true);
        }
        self.joins.poll_timeout(context.now.instant)
    }

    pub fn handle_bundle(&mut self, context: &mut Context<'_>, link: LinkId, bytes: &Bytes) {
        let now = context.now.instant;
        let (Some(content), Some(neighbor)) =
            (&mut self.content, self.neighbors.get_mut(&link).filter(|neighbor| neighbor.may_supply()))
        else {
            return context.count_drop("unexpected_bundle");
        };
        let previous_sequence = content.fanout.get_last_sequence().unwrap_or(0);
        let sequence = match content.insert_bundle(now, link, bytes) {
            Ok(sequence) => sequence,
            Err(Rejection::OtherIncarnation) => return context.count_drop("bundle_of_other_incarnation"),
            Err(Rejection::Invalid) => {
                self.parents.reject(now, link, context.endpoint);
                return context.count_drop("invalid_bundle");
            }
        };
        let is_progress =
            sequence > neighbor.last_sequence && sequence.saturating_add(MAX_PARENT_LAG_COUNT) > previous_sequence;
        neighbor.last_sequence = neighbor.last_sequence.max(sequence);
        if neighbor.role == PeerRole::Parent && is_progress {
            self.parents.report_progress(now, link);
            let has_stalled = now > self.parent_period.1 + STANDBY_TIMEOUT;
            self.parent_period = (if has_stalled { now } else { self.parent_period.0 }, now);
        } else if sequence > previous_sequence {
            // The stream flows upward, so a parent that takes it is doing all that it can.
            for parent in
                self.parents.active_links().filter(|parent| content.fanout.is_subscribed(*parent)).collect::<Vec<_>>()
            {
                self.parents.report_progress(now, parent);
            }
        }
        if sequence > previous_sequence {
            // Other relays go first, so that a backlog of viewers here does not delay theirs.
            self.neighbors.keys().for_each(|neighbor| content.fanout.serve_link(now, *neighbor, context.endpoint));
            (self.source, self.last_progress, self.is_source_lost) = (Some(link), now, false);
        }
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
        self.has_topology_changed = true;
        if self.content.as_ref().is_none_or(|content| content.incarnation() < incarnation) {
            let content = self.content.insert(Content::new(signed));
            self.audience.send_to_all(context.endpoint, &content.create_announcement());
            self.reset_neighbors();
            self.joins.clear(context.endpoint);
            (self.source, self.last_progress) = (Some(link), context.now.instant);
        }
    }

    fn reset_neighbors(&mut self) {
        for neighbor in self.neighbors.values_mut() {
            (neighbor.is_source, neighbor.is_informed, neighbor.last_sequence) = (false, false, 0);
        }
    }

    fn handle_subscription(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        incarnation: Incarnation,
        start: Start,
        next_generation: Option<u64>,
    ) {
        let is_new =
            |content: &&mut Content| content.incarnation() == incarnation && !content.fanout.is_subscribed(link);
        let Some(content) = self.content.as_mut().filter(is_new) else { return };
        content.fanout.subscribe(context.now.instant, link, start);
        if matches!(start, Start::After(_)) && self.audience.contains(link) {
            content.fanout.resume_viewer(context.now.instant, link, context.endpoint);
        }
        for update in next_generation.into_iter().flat_map(|generation| content.iterate_updates(generation)) {
            context.endpoint.send(link, &Message::KeyUpdate(update.bytes().clone()));
        }
    }

    fn handle_key_update(&mut self, context: &mut Context<'_>, origin: LinkId, role: PeerRole, bytes: Bytes) {
        let Some(content) = &mut self.content else { return context.count_drop("unexpected_message") };
        let Some((update, is_new)) = content.insert_update(context.now.instant, bytes) else {
            // Before its first bundle, a neighbor's updates may still be those of the previous incarnation.
            if self.neighbors.get(&origin).is_some_and(|neighbor| neighbor.last_sequence > 0) {
                self.parents.reject(context.now.instant, origin, context.endpoint);
            }
            return context.count_drop("invalid_key_update");
        };
        if role == PeerRole::Publisher {
            context.endpoint.send(origin, &Message::KeyUpdateStored { generation: update.generation() });
        }
        if is_new {
            let message = Message::KeyUpdate(update.bytes().clone());
            for link in self.neighbors.keys().filter(|link| **link != origin && content.fanout.is_subscribed(**link)) {
                context.endpoint.send(*link, &message);
            }
        }
    }

    /// Returns when it must run next.
    pub fn advance(&mut self, context: &mut Context<'_>) -> Option<Instant> {
        let now = context.now.instant;
        self.advance_parents(context);
        let is_needed =
            self.audience.len() > 0 || self.neighbors.values().any(|neighbor| neighbor.role != PeerRole::Parent);
        self.unused_since = if is_needed { None } else { self.unused_since.or(Some(now)) };
        let has_standby = self.neighbors.values().any(|neighbor| neighbor.is_standby && neighbor.offer.is_some());
        if std::mem::take(&mut self.has_topology_changed) || has_standby {
            self.update_subscriptions(context);
        }
        let loss_time = self.last_progress + SOURCE_LOSS_TIMEOUT;
        if now >= loss_time && !std::mem::replace(&mut self.is_source_lost, true) {
            self.audience.send_to_all(context.endpoint, &Message::SourceLost);
        }
        let fanout_time = self.content.as_mut().and_then(|content| {
            for link in content.fanout.advance(now, context.endpoint) {
                self.audience.attach_slices(context.endpoint, content, link);
                self.audience.redirect_if_congested(context, link);
            }
            content.fanout.poll_timeout()
        });
        let standby_time = Some(self.last_progress + STANDBY_TIMEOUT).filter(|time| has_standby && *time > now);
        let unused_time = self.unused_since.map(|since| since + LINGER_DURATION);
        find_earliest([
            fanout_time,
            self.forward_joins(context),
            self.parents.poll_timeout(),
            standby_time,
            unused_time,
            (loss_time > now).then_some(loss_time),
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
                    self.add_peer(context, link, PeerRole::Parent);
                }
                SelectorEvent::Released(link) => self.remove_peer(link),
            }
        }
    }

    /// Announces the incarnation to those who may want it, and subscribes to those who offer it.
    fn update_subscriptions(&mut self, context: &mut Context<'_>) {
        let Some(content) = &self.content else { return };
        let now = context.now.instant;
        let offer = Some(content.incarnation());
        let is_stalled =
            self.source.is_none() || content.last_bundle.is_none() || now >= self.last_progress + STANDBY_TIMEOUT;
        let (period_start, period_end) = self.parent_period;
        let is_parent_reliable =
            period_end - period_start >= STANDBY_RELEASE_DELAY && now < period_end + STANDBY_TIMEOUT;
        for (link, neighbor) in self.neighbors.iter_mut().filter(|(_, neighbor)| neighbor.offer == offer) {
            let is_source = !neighbor.is_standby || is_stalled || (neighbor.is_source && !is_parent_reliable);
            if std::mem::replace(&mut neighbor.is_source, is_source) != is_source {
                context
                    .endpoint
                    .send(*link, &if is_source { content.create_subscription() } else { Message::Unsubscribe });
            }
        }
        let is_fed_from_below =
            self.neighbors.values().any(|neighbor| neighbor.is_source && neighbor.role != PeerRole::Parent);
        for (link, neighbor) in self.neighbors.iter_mut().filter(|(_, neighbor)| !neighbor.is_informed) {
            neighbor.is_informed = match neighbor.role {
                PeerRole::Parent => is_fed_from_below,
                // A publisher learns from this that another copy of it has taken over.
                PeerRole::Publisher => neighbor.offer.is_some() && neighbor.offer != offer,
                _ => true,
            };
            if neighbor.is_informed {
                context.endpoint.send(*link, &content.create_announcement());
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
    let parents =
        config.trust.manifest().map(|manifest| tree::list_parents(manifest, stream, &key)).unwrap_or_default();
    sibling.into_iter().chain(parents).map(|contact| Candidate { contact, steering }).collect()
}
