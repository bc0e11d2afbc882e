//! Where a worker gets a broadcast from.
//!
//! It always takes the stream from its parent and from a publisher that has made it the ingest relay. It takes it from
//! a child, or from a publisher's standby link, only while none of those delivers it whole and with its keys.

use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::timeouts::{
    BUNDLE_INTERVAL, HEARTBEAT_INTERVAL, RELAY_STALL_TIMEOUT, REPEAT_INTERVAL, SOURCE_TIMEOUT, TRIAL_DURATION,
};
use blindrelay_proto::{Bundle, Instant};
use blindrelay_session::message::{Greeting, Message, Supply};
use blindrelay_session::{FailoverReason, HEAVY_LOSS, MessageEndpoint};
use blindrelay_transport::LinkId;
use bytes::Bytes;

use super::Broadcast;
use super::content::Rejection;
use super::neighbor::Neighbor;
use crate::Context;

/// After a shorter stall, the next batch reveals the loss of the last one while its link still repairs that, for 1 s.
const LAST_BATCH_PROBE_DELAY: Duration = Duration::from_millis(800);
use crate::admission::PeerRole;

/// The handshakes per second that the viewers of a stalled stream may start at each worker. They take about a fifth of its time.
const MAX_POLL_RATE: usize = 1500;

impl Broadcast {
    pub fn handle_bundle(&mut self, context: &mut Context<'_>, link: LinkId, bytes: &Bytes) {
        let now = context.now.instant;
        let may_supply = self.neighbors.get(&link).is_some_and(Neighbor::may_supply);
        let Some(content) = self.content.as_ref().filter(|_| may_supply) else {
            return context.count_drop("unexpected_bundle");
        };
        let mut bundle = match content.verify_bundle(bytes) {
            Ok(bundle) => bundle,
            Err(Rejection::OtherIncarnation) => return context.count_drop("bundle_of_other_incarnation"),
            Err(Rejection::Invalid) => {
                self.parents.reject(now, link, FailoverReason::InvalidData, context.endpoint);
                self.report_fault_to_publishers(context);
                return context.count_drop("invalid_bundle");
            }
        };
        tracing::trace!(?link, distributor = ?self.distributor, sequence = bundle.sequence, "a bundle arrived");
        // A publisher that was restored from a memory snapshot repeats sequence numbers, and so reaches nobody.
        if let Some(neighbor) = self.neighbors.get_mut(&link)
            && neighbor.role == PeerRole::Publisher
            && !neighbor.has_rollback_proof
            && let Some(proof) = content.create_rollback_proof(&bundle)
        {
            neighbor.has_rollback_proof = true;
            context.endpoint.send(link, &proof);
        }
        let status = context.endpoint.get_status(link);
        let rtt = status.map_or(Duration::ZERO, |status| status.rtt);
        let is_lossy = status.is_some_and(|status| status.receive_loss > HEAVY_LOSS);
        self.neighbors.entry(link).and_modify(|neighbor| neighbor.is_lossy = is_lossy);
        let is_complete = self.record_delivery(now, link, &bundle, rtt);
        let has_other_source =
            self.neighbors.iter().any(|(other, neighbor)| *other != link && neighbor.is_delivering(now));
        let Some(content) = &mut self.content else { return };
        // A neighbor leaves out the bundles that it got from this relay, so a gap on its link may be none in the cache.
        if !is_complete && has_other_source && !content.is_contiguous(&bundle) {
            return context.count_drop("incomplete_bundle");
        }
        if !content.insert_bundle(now, link, bytes, &mut bundle) {
            return;
        }
        if let Some(viewer) = content.rollback_detector.record_bundle(now, bundle.sequence) {
            context.endpoint.send(viewer, &Message::NewestBundleRequest);
        }
        // Other relays go first, so that a backlog of viewers here does not delay theirs.
        self.neighbors.keys().for_each(|neighbor| content.fanout.serve_link(now, *neighbor, context.endpoint));
        if self.neighbors.get(&link).is_some_and(|neighbor| neighbor.role != PeerRole::Parent) {
            // The stream flows upward, so a parent that has it, or will get it from here, is doing all that it can.
            let is_fed = |parent: &LinkId| content.fanout.is_subscribed(*parent);
            for parent in self.parents.active_links().filter(is_fed).collect::<Vec<_>>() {
                self.parents.report_progress(now, parent);
            }
        }
        self.source = Some(link);
        self.last_progress = now;
        if bundle.heartbeat.is_some_and(|heartbeat| heartbeat.admission_delay_ms > 0) {
            self.report_admission_delay(context, bytes);
        }
        self.report_publisher_outage(context, &bundle, bytes);
        if self.neighbors.get(&link).is_some_and(Neighbor::is_standby_publisher) && now >= self.next_parent_check {
            self.next_parent_check = now + HEARTBEAT_INTERVAL;
            // The ingest relay may be cut off from the other relays too.
            if self.parents.get_healthy_links(now, context.endpoint).is_empty() {
                self.report_fault_to_publishers(context);
            }
        }
    }

    /// Makes each publisher whose standby this relay is link to more relays.
    fn report_fault_to_publishers(&self, context: &mut Context<'_>) {
        for (link, neighbor) in &self.neighbors {
            if neighbor.is_standby_publisher() {
                context.endpoint.send(*link, &Message::SourceLost);
            }
        }
    }

    /// Tells each publisher whose standby this relay is, once, that the parent which was supplying frames has left a ping
    /// unanswered. That is usually the ingest relay. Returns when that is due.
    pub(super) fn report_silent_parent(&mut self, context: &mut Context<'_>) -> Option<Instant> {
        // Between heartbeats the link has only pings, and the loss of one shows nothing.
        let content = self.content.as_ref().filter(|content| content.last_frame == content.last_bundle)?;
        let mut publishers = self.neighbors.iter().filter(|(_, neighbor)| neighbor.is_standby_publisher()).peekable();
        publishers.peek().filter(|_| self.silence_reported_at <= self.last_progress)?;
        let deadline = self.parents.get_answer_deadline(self.source?, context.endpoint)?;
        if context.now.instant < deadline {
            return Some(deadline);
        }
        self.silence_reported_at = context.now.instant;
        let (start, next_generation) = (content.get_next_start(), content.get_next_generation());
        let message = Message::ParentSilent { incarnation: content.incarnation(), start, next_generation };
        publishers.for_each(|(link, _)| context.endpoint.send(*link, &message));
        None
    }

    /// Tells the publishers whose stream this relay takes whether it could pass that to any other relay. An uplink with
    /// room for one copy must not give it to a relay that cannot.
    pub(super) fn report_isolation(&mut self, context: &mut Context<'_>) {
        let is_supplier = |neighbor: &Neighbor| neighbor.role == PeerRole::Publisher && neighbor.is_source;
        if !self.neighbors.values().any(is_supplier) {
            return;
        }
        let now = context.now.instant;
        let has_contact = self.neighbors.iter().any(|(link, neighbor)| {
            context.endpoint.get_status(*link).is_some_and(|status| match neighbor.role {
                // A worker of the same relay is no contact.
                _ if status.address == context.config.local_address => false,
                PeerRole::Parent => !self.parents.is_silent(*link),
                PeerRole::Child => now < status.last_received + TRIAL_DURATION + status.rtt,
                _ => false,
            })
        });
        for (link, neighbor) in self.neighbors.iter_mut().filter(|(_, neighbor)| is_supplier(neighbor)) {
            if std::mem::replace(&mut neighbor.has_reported_isolation, !has_contact) == has_contact {
                tracing::debug!(?link, has_contact, "the relay's contact with other relays changed");
                context.endpoint.send(*link, &Message::SetIsolated(!has_contact));
            }
        }
    }

    /// Judges the neighbor at `link` by its authentic `bundle`. Returns whether it has left out no frame.
    fn record_delivery(&mut self, now: Instant, link: LinkId, bundle: &Bundle<'_>, rtt: Duration) -> bool {
        let (Some(content), Some(neighbor)) = (&mut self.content, self.neighbors.get_mut(&link)) else { return false };
        neighbor.has_sent_bundle = true;
        let Some(delivery) = content.monitor.record_bundle(now, link, bundle, &mut self.parents) else { return true };
        let withholding = neighbor.find_withholding(now, bundle, rtt);
        if neighbor.withholding != withholding {
            neighbor.withholding = withholding;
            self.parents.set_suspicion(link, withholding);
        }
        if withholding == Some(FailoverReason::WithheldKeys) {
            neighbor.has_sent_update = false;
            self.were_keys_withheld = true;
        }
        if delivery.has_gap {
            neighbor.record_gap(now);
        }
        if withholding == Some(FailoverReason::WithheldKeys) || now < neighbor.gap_penalty_end {
            neighbor.delivery_period = None;
        } else if delivery.is_complete {
            neighbor.record_delivery(delivery.first_arrival);
            self.last_delivery = self.last_delivery.max(delivery.first_arrival);
        }
        delivery.is_complete
    }

    /// Tells the viewers once when no source has delivered for `RELAY_STALL_TIMEOUT`. Returns when that is due.
    pub(super) fn report_source_fault(&mut self, context: &mut Context<'_>) -> Option<Instant> {
        let fault_time = self.last_delivery + RELAY_STALL_TIMEOUT;
        let has_fault = context.now.instant >= fault_time;
        if has_fault != self.is_fault_reported
            && let Some(message) = self.describe_source(has_fault)
        {
            self.audience.send_to_all(context.endpoint, &message);
        }
        self.is_fault_reported = has_fault;
        self.is_stalled = context.now.instant >= self.last_progress + RELAY_STALL_TIMEOUT;
        (!has_fault).then_some(fault_time)
    }

    /// Probes the viewers' last batches once in a stall, and returns when that is due.
    pub(super) fn probe_last_batches(&mut self, context: &mut Context<'_>) -> Option<Instant> {
        let probe_time = self.last_progress + LAST_BATCH_PROBE_DELAY;
        if self.last_probe < probe_time && probe_time <= context.now.instant {
            self.last_probe = context.now.instant;
            self.audience.probe_media(context.endpoint);
        }
        (self.is_stalled && self.last_probe < probe_time).then_some(probe_time)
    }

    pub(super) fn get_supply(&self, now: Instant) -> Supply {
        let is_starting = self.content.as_ref().is_none_or(|content| content.last_bundle.is_none());
        if now >= self.last_progress + SOURCE_TIMEOUT {
            Supply::Stalled
        } else if is_starting
            || self
                .neighbors
                .values()
                .any(|neighbor| neighbor.is_delivering(now) && neighbor.withholding.is_none() && !neighbor.is_lossy)
        {
            Supply::Complete
        } else {
            Supply::Incomplete
        }
    }

    pub fn create_greeting(&self, now: Instant) -> Greeting {
        Greeting {
            supply: self.get_supply(now),
            poll_interval_ms: (self.audience.len() * 1000 / MAX_POLL_RATE).try_into().unwrap_or(u16::MAX),
            header: self.content.as_ref().map(|content| content.header.clone()),
            has_ended: self.content.as_ref().is_some_and(|content| content.final_arrival.is_some()),
            key_stream_header: None,
        }
    }

    /// Returns the link on which requests reach the publisher. A standby link is used too, so that no other relay can
    /// withhold them.
    pub(super) fn find_next_hop(&self, now: Instant, context: &Context<'_>) -> Option<LinkId> {
        let incarnation = self.content.as_ref().map(|content| content.incarnation());
        let is_responsive = |link: LinkId| {
            context
                .endpoint
                .get_status(link)
                .is_some_and(|status| now < status.last_received + SOURCE_TIMEOUT + status.rtt)
        };
        let find_link = |is_suitable: &dyn Fn(LinkId, &Neighbor) -> bool| {
            self.neighbors.iter().find(|(link, neighbor)| is_suitable(**link, neighbor)).map(|(link, _)| *link)
        };
        find_link(&|link, neighbor| {
            neighbor.role == PeerRole::Publisher && neighbor.offer == incarnation && is_responsive(link)
        })
        .or_else(|| {
            let is_from_parent = self.source.is_some_and(|source| self.parents.is_proven(source));
            self.parents.get_healthy_links(now, context.endpoint).first().copied().filter(|_| is_from_parent)
        })
        .or(self.source)
        .or_else(|| find_link(&|_, neighbor| neighbor.is_source))
    }

    /// Returns when [`update_subscriptions`](Self::update_subscriptions) must run although nothing has arrived.
    pub(super) fn get_subscription_time(&self) -> Option<Instant> {
        self.neighbors.values().filter_map(Neighbor::get_delivery_end).max()
    }

    /// Repeats the requests that have had no effect, because a faulty neighbor may have lost them or their answers. Returns
    /// when that is due next. While the stream is stalled, those are the subscriptions. Otherwise they are the
    /// announcements to relays that neither take the stream nor deliver it.
    pub(super) fn repeat_requests(&mut self, context: &mut Context<'_>) -> Option<Instant> {
        let now = context.now.instant;
        let content = self.content.as_ref().filter(|content| content.final_arrival.is_none())?;
        let is_stalled = now >= self.last_progress + SOURCE_TIMEOUT;
        let is_unanswered = |link: LinkId, neighbor: &Neighbor| match is_stalled {
            true => neighbor.is_source,
            false => {
                neighbor.role != PeerRole::Publisher
                    && neighbor.has_sent_announcement
                    && !neighbor.is_delivering(now)
                    && !content.fanout.is_subscribed(link)
            }
        };
        let mut next_time = None;
        for (link, neighbor) in &mut self.neighbors {
            if !is_unanswered(*link, neighbor) {
                neighbor.next_repeat = None;
                continue;
            }
            // A publisher of release 0.4.0 restarts a standby's delay of up to 1.3 s at each request.
            let interval = if neighbor.is_standby_publisher() { REPEAT_INTERVAL * 3 / 2 } else { REPEAT_INTERVAL };
            if neighbor.next_repeat.take_if(|time| *time <= now).is_some() {
                let message = if is_stalled { content.create_subscription() } else { content.create_announcement() };
                context.endpoint.send(*link, &message);
            }
            next_time = find_earliest([next_time, Some(*neighbor.next_repeat.get_or_insert(now + interval))]);
        }
        next_time
    }

    /// Returns whether the relay should take the stream from the `neighbor` at `link`, which offers it.
    fn is_source_needed(&self, now: Instant, link: LinkId, neighbor: &Neighbor) -> bool {
        // A source that withholds keys seems to work between two key updates.
        let is_trusted =
            |source: &Neighbor| source.has_sent_update || !(self.were_keys_withheld && neighbor.has_sent_bundle);
        let mut working_sources = self
            .neighbors
            .iter()
            .filter(|(other, source)| **other != link && source.is_delivering(now) && is_trusted(source));
        if !neighbor.is_standby {
            true
        } else if neighbor.is_delivering(now) {
            let is_reliable =
                |source: &Neighbor| source.delivery_period.is_some_and(|(start, end)| end >= start + TRIAL_DURATION);
            !working_sources
                .any(|(other, source)| (source.get_cost(), *other) < (neighbor.get_cost(), link) && is_reliable(source))
        } else {
            working_sources.next().is_none()
        }
    }

    /// Subscribes to the neighbors that it needs, and announces the incarnation to those who may need it.
    pub(super) fn update_subscriptions(&mut self, context: &mut Context<'_>) {
        let now = context.now.instant;
        let Some(offer) = self.content.as_ref().map(|content| Some(content.incarnation())) else { return };
        let changed_links: Vec<_> = (self.neighbors.iter())
            .filter(|(link, neighbor)| {
                neighbor.offer == offer && neighbor.is_source != self.is_source_needed(now, **link, neighbor)
            })
            .map(|(link, _)| *link)
            .collect();
        let Some(content) = &mut self.content else { return };
        for link in changed_links {
            let Some(neighbor) = self.neighbors.get_mut(&link) else { continue };
            // A publisher starts two round trips before its hello arrives. Earlier frames cannot be part of its input.
            let rtt = context.endpoint.get_status(link).map(|status| status.rtt).unwrap_or_default();
            if neighbor.role == PeerRole::Publisher
                && content.last_frame.is_none()
                && let Some(time) =
                    self.previous_frame_time.filter(|time| *time + rtt * 2 + BUNDLE_INTERVAL >= neighbor.added_at)
            {
                let age_ms = (now - time).as_millis().try_into().unwrap_or(u32::MAX);
                context.endpoint.send(link, &Message::PredecessorFrame { age_ms });
            }
            neighbor.is_source = !neighbor.is_source;
            tracing::debug!(?link, role = ?neighbor.role, is_source = neighbor.is_source, "the stream's sources changed");
            neighbor.next_generation = neighbor.next_generation.max(content.get_next_generation());
            content.monitor.remove_link(link);
            let message = if neighbor.is_source { content.create_subscription() } else { Message::Unsubscribe };
            context.endpoint.send(link, &message);
        }
        let is_fed_from_below =
            self.neighbors.values().any(|neighbor| neighbor.is_source && neighbor.role != PeerRole::Parent);
        for (link, neighbor) in self.neighbors.iter_mut().filter(|(_, neighbor)| !neighbor.has_sent_announcement) {
            neighbor.has_sent_announcement = match neighbor.role {
                PeerRole::Parent => is_fed_from_below,
                // A publisher learns from this that another copy of it has taken over.
                PeerRole::Publisher => neighbor.offer.is_some() && neighbor.offer != offer,
                _ => true,
            };
            if neighbor.has_sent_announcement {
                context.endpoint.send(*link, &content.create_announcement());
            }
        }
    }
}
