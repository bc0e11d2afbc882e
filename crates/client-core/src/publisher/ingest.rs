//! The choice of the ingest relay: the one that takes the stream from a publisher or key distributor.

use std::time::Duration;

use blindrelay_e2ee::StreamOrigin;
use blindrelay_proto::distribution::{Applicant, Clearance};
use blindrelay_proto::timeouts::{MAX_RESUME_DURATION, RELAY_WITHHOLDING_TIMEOUT, SOURCE_TIMEOUT};
use blindrelay_proto::{Instant, Now, StreamKind};
use blindrelay_session::message::Message;
use blindrelay_session::{FailoverReason, Fanout, MessageEndpoint};
use blindrelay_transport::{Endpoint, LinkId};

use super::broadcast::{Broadcast, Obligation};
use super::join_credit::JoinCredit;
use super::queue_comparison::{LONG_QUEUE_DELAY, QueueComparison};
use super::subscription_requests::is_late;
use crate::relay_connection::{ConnectionEvent, RelayConnection};
use crate::relay_subset::RANKED_LINK_COUNT;

/// The number of links while relays falsify the stream or are cut off. The standby may supply the other relays no better than the ingest
/// relay does, and only a relay with a link can say so, by asking for the stream too.
const EXTENDED_LINK_COUNT: usize = 4;
/// Long enough for the standby's copy to start, and for another relay to get a link and a copy.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
/// If relays cannot reach each other, every standby needs a copy, and replacing the ingest relay again helps nobody.
const MIN_CHOICE_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Ingest {
    link: Option<LinkId>,
    /// If the ingest relay has replaced one that failed: for how much longer its media may be late, in total.
    lateness_budget: Duration,
    /// The time of the previous update, if that found the media late beside a better link.
    last_late_update: Option<Instant>,
    /// What the ingest relay owes, since when, and the longest round trip since then.
    obligation: Option<(Obligation, Instant, Duration)>,
    /// When unacknowledged key updates were last repeated.
    last_repeat: Instant,
    last_served_at: Option<Instant>,
    /// Until when the last `SourceLost` report counts.
    report_expiry: Instant,
    /// Until when the last stall at an unused relay counts.
    stall_expiry: Instant,
    has_extra_links: bool,
    /// When the ingest relay may next be replaced because the uplink cannot carry two copies.
    next_choice: Instant,
    /// The links whose relays state that they reach no other relay.
    isolated_links: Vec<LinkId>,
    /// Until when those get no copy, because the uplink had no room for one.
    isolation_end: Instant,
    /// When a standby's `ParentSilent` last counted, and when one next does.
    last_silence_report: Option<Instant>,
    next_silence_report: Instant,
    queue_comparison: QueueComparison,
    joins: JoinCredit,
}

impl Ingest {
    /// Returns the link to the ingest relay, or to the last one while no relay is healthy.
    pub fn link(&self) -> Option<LinkId> {
        self.link
    }

    /// Returns when a healthy relay last took the stream, or was ready to.
    pub fn last_served_at(&self) -> Option<Instant> {
        self.last_served_at
    }

    /// Makes the best healthy relay the ingest relay, and tells the selector how well that takes the stream.
    pub fn update(
        &mut self,
        now: Now,
        connection: &mut RelayConnection,
        mut broadcast: Option<&mut Broadcast<impl StreamOrigin>>,
    ) {
        let healthy_links = connection.get_healthy_links(now.instant);
        let Some(link) = self.select_link(connection, &healthy_links) else {
            // The last choice may subscribe after it has begun to drain, and it still serves its viewers.
            if let Some((broadcast, link)) = broadcast.zip(self.link) {
                self.grant_requests(now, connection, broadcast, link);
            }
            return;
        };
        connection.separate_zones(&healthy_links);
        if self.link != Some(link) {
            let has_failed = self.link.is_some_and(|previous_link| !healthy_links.contains(&previous_link));
            self.lateness_budget = if has_failed { MAX_RESUME_DURATION } else { Duration::ZERO };
            self.last_late_update = None;
            if let Some(previous_link) = self.link {
                connection.endpoint.send(previous_link, &Message::SetPrimary(false));
                if let Some(broadcast) = &mut broadcast {
                    broadcast.replace_ingest_link(&mut connection.endpoint, previous_link, link);
                }
                // A standby that reports falsely must not cause a move at each loss of a few pings.
                if self.last_silence_report.take().is_some_and(|time| now.instant < time + SOURCE_TIMEOUT) {
                    self.next_silence_report = now.instant + MIN_CHOICE_INTERVAL;
                }
            }
            connection.endpoint.send(link, &Message::SetPrimary(true));
            connection.selector.pin(Some(link));
            self.link = Some(link);
            self.obligation = None;
            connection.probe_supply(now.instant, false);
        }
        let Some(broadcast) = broadcast else {
            connection.probe_supply(now.instant, false);
            self.update_link_count(now.instant, connection, 0, false);
            self.last_served_at = Some(now.instant);
            self.obligation = None;
            return;
        };
        self.grant_requests(now, connection, broadcast, link);
        let obligation = broadcast.get_obligation(&connection.endpoint, link);
        if obligation != Some(Obligation::Subscription) {
            self.last_served_at = Some(now.instant);
            let fanout = &broadcast.outgoing.fanout;
            let is_complete = fanout.is_complete(link) || broadcast.is_dropping_renditions();
            // A link that probes without having met a limit, or waits for a keyframe, is no worse than any other.
            let is_link_limited =
                connection.endpoint.get_status(link).is_none_or(|it| it.is_congested && it.is_rate_measured);
            if !is_complete && is_link_limited {
                connection.selector.report_defect(now.instant, link, FailoverReason::MissingLayer);
            }
            // A standby's copy shows that the ingest relay does not supply the others, and the uplink must choose.
            let is_fed_standby = |other: &LinkId| *other != link && fanout.is_subscribed(*other);
            let extra_copy_count = connection.selector.active_links().filter(is_fed_standby).count();
            let is_media_late = is_late(now.instant, link, fanout, &connection.endpoint);
            self.record_lateness(now.instant, is_media_late, healthy_links[0], &connection.endpoint);
            let lacks_room = !is_complete || fanout.lacks_room_for_copy(link, &connection.endpoint) || is_media_late;
            if connection.probe_supply(now.instant, !lacks_room && !self.has_extra_links) {
                self.stall_expiry = now.instant + REPORT_LIFETIME;
            }
            let is_extra_link_fed = healthy_links.iter().skip(RANKED_LINK_COUNT).any(is_fed_standby);
            self.update_link_count(now.instant, connection, extra_copy_count, is_extra_link_fed);
            if extra_copy_count > 0
                && lacks_room
                && let Some(loser) = self.choose_loser(now.instant, link, fanout)
            {
                broadcast.unsubscribe(loser);
                return connection.reject(now.instant, loser, FailoverReason::WithheldFrames);
            }
            // These limits leave the feed complete, so the selector sees no defect. A blocking input stays, because a
            // failover stalls its video for longer than the limit does (journal/bug-narrow-ingest-relay.md).
            let is_limited = (is_media_late || broadcast.is_dropping_renditions()) && !fanout.has_hold();
            let standby = healthy_links.iter().find(|other| **other != link && is_limited);
            let links = standby.map(|standby| [link, *standby]);
            if self.queue_comparison.detect_bottleneck(now.instant, links, &connection.endpoint) {
                broadcast.unsubscribe(link);
                return connection.reject(now.instant, link, FailoverReason::Delay);
            }
        }
        self.check_obligation(now.instant, connection, link, obligation);
        if let Some((Obligation::KeyUpdate(_), since, _)) = self.obligation
            && let Some(status) = connection.endpoint.get_status(link)
            && now.instant >= since.max(self.last_repeat) + SOURCE_TIMEOUT + status.rtt
        {
            tracing::debug!(?link, "the ingest relay has not acknowledged a key update");
            self.last_repeat = now.instant;
            broadcast.repeat_updates(connection);
        }
    }

    fn grant_requests(
        &self,
        now: Now,
        connection: &mut RelayConnection,
        broadcast: &mut Broadcast<impl StreamOrigin>,
        link: LinkId,
    ) {
        let deferred_links = if now.instant < self.isolation_end { &self.isolated_links[..] } else { &[] };
        broadcast.grant_requests(now, &mut connection.endpoint, link, now.instant < self.next_choice, deferred_links);
    }

    /// Returns the link to leave, because the uplink has no room for a copy beside that of the ingest relay at `link`.
    fn choose_loser(&mut self, now: Instant, link: LinkId, fanout: &Fanout) -> Option<LinkId> {
        let isolated_links = self.isolated_links.iter().copied().filter(|other| fanout.is_subscribed(*other));
        if let Some(loser) = isolated_links.min_by_key(|other| *other == link) {
            self.isolation_end = now + MIN_CHOICE_INTERVAL;
            return Some(loser);
        }
        (now >= self.next_choice).then(|| {
            self.next_choice = now + MIN_CHOICE_INTERVAL;
            link
        })
    }

    /// Returns the first of `healthy_links`, or the current link if that has replaced a failed one and keeps up.
    ///
    /// A relay that has stalled tends to stall again, and a restarted one is busy with its returning viewers. Its idle link
    /// shows neither, and each change costs the uplink a backlog.
    fn select_link(&self, connection: &RelayConnection, healthy_links: &[LinkId]) -> Option<LinkId> {
        let is_retained = |link: &LinkId| {
            !self.lateness_budget.is_zero() && healthy_links.contains(link) && connection.selector.is_selected(*link)
        };
        self.link.filter(is_retained).or(healthy_links.first().copied())
    }

    /// Charges the time since the previous update if the media `is_late` and `best_link` could do better. It cannot if it
    /// has a queue too, as on a full uplink.
    fn record_lateness(&mut self, now: Instant, is_late: bool, best_link: LinkId, endpoint: &Endpoint) {
        let has_better_link = self.link != Some(best_link)
            && endpoint.get_status(best_link).is_some_and(|status| status.queue_delay < LONG_QUEUE_DELAY);
        if let Some(time) = std::mem::replace(&mut self.last_late_update, (is_late && has_better_link).then_some(now)) {
            self.lateness_budget = self.lateness_budget.saturating_sub(now - time);
        }
    }

    /// Processes `event` if it means the same for every kind of stream, and otherwise returns it.
    pub fn handle_event(
        &mut self,
        now: Now,
        connection: &mut RelayConnection,
        broadcast: Option<&mut Broadcast<impl StreamOrigin>>,
        event: ConnectionEvent,
    ) -> Option<ConnectionEvent> {
        let endpoint = &mut connection.endpoint;
        match event {
            ConnectionEvent::Activated(link) => {
                self.joins.add_link(link);
                endpoint.send(link, &Message::SetPrimary(false));
                if let Some(broadcast) = broadcast {
                    broadcast.send_announcement(endpoint, link);
                }
            }
            ConnectionEvent::Released(link) => {
                self.joins.remove_link(link);
                self.isolated_links.retain(|other| *other != link);
                if let Some(broadcast) = broadcast {
                    broadcast.unsubscribe(link);
                }
            }
            ConnectionEvent::Message(link, message) => match message {
                Message::Welcome { .. } => connection.report_progress(now.instant, link),
                Message::Join(join) => self.joins.handle_join(now, endpoint, link, join, broadcast),
                Message::JoinBlocked { sent_count } => self.joins.handle_blocked_report(endpoint, link, sent_count),
                // A standby reports that another relay has sent it invalid data, or that it has no parent.
                Message::SourceLost => {
                    self.report_expiry = now.instant + REPORT_LIFETIME;
                    broadcast.into_iter().for_each(|broadcast| broadcast.record_source_fault(link));
                }
                // Only a relay that has accepted the hello subscribes.
                Message::Subscribe { .. } => {
                    connection.report_progress(now.instant, link);
                    return Some(ConnectionEvent::Message(link, message));
                }
                Message::ParentSilent { incarnation, start, next_generation } => {
                    if let Some(ingest_link) = self.link.filter(|_| now.instant >= self.next_silence_report) {
                        connection.selector.confirm_silence(now.instant, ingest_link);
                        self.last_silence_report = Some(now.instant);
                    }
                    if let Some(broadcast) = broadcast.filter(|broadcast| broadcast.incarnation() == incarnation) {
                        broadcast.prepare_subscription(now, link, start, next_generation);
                    }
                }
                Message::SetIsolated(is_isolated) => {
                    // Of two relays, either can isolate the other.
                    let is_isolated = is_isolated && connection.selector.get_relay_count() > RANKED_LINK_COUNT;
                    self.isolated_links.retain(|other| *other != link);
                    self.isolated_links.extend(is_isolated.then_some(link));
                }
                message => return Some(ConnectionEvent::Message(link, message)),
            },
            ConnectionEvent::Bundle(..) => endpoint.counters_mut().increment("unexpected_bundle"),
            event => return Some(event),
        }
        None
    }

    /// Sends the replies, key updates and signals of `broadcast`, and renews the relays' credit for hellos.
    /// `check` is that of [`StreamOrigin::poll_reply`].
    pub fn send_output(
        &mut self,
        now: Now,
        connection: &mut RelayConnection,
        broadcast: &mut Broadcast<impl StreamOrigin>,
        check: impl FnMut(&Applicant) -> Clearance,
    ) {
        if let Some(link) = self.link {
            broadcast.send_replies(now, &mut connection.endpoint, link, check);
        }
        broadcast.send_output(now.instant, connection);
        let distributor = broadcast.sender.distributor();
        let is_external = distributor.header().kind != StreamKind::Media;
        // Only a viewer with several distributors abandons its hello.
        let wait = if is_external { distributor.get_own_wait(now) } else { Duration::ZERO };
        let queue = (distributor.get_stats(), wait);
        let queue_scale = broadcast.admission_pacer.get_queue_scale();
        self.joins.grant_credit(now.instant, &mut connection.endpoint, queue_scale, is_external, queue);
    }

    /// Opens extra links while a standby takes the stream after such a report, and after a stall at an unused relay.
    /// They stay while one of them takes the stream.
    fn update_link_count(
        &mut self,
        now: Instant,
        connection: &mut RelayConnection,
        extra_copy_count: usize,
        is_extra_link_fed: bool,
    ) {
        let is_enabled = (extra_copy_count > 0 && now < self.report_expiry)
            || now < self.stall_expiry
            || (self.has_extra_links && (extra_copy_count > 1 || is_extra_link_fed));
        if std::mem::replace(&mut self.has_extra_links, is_enabled) != is_enabled {
            connection.selector.set_link_count(if is_enabled { EXTENDED_LINK_COUNT } else { RANKED_LINK_COUNT });
        }
    }

    /// Replaces the relay at `link` if it has left the same `obligation` open for too long.
    fn check_obligation(
        &mut self,
        now: Instant,
        connection: &mut RelayConnection,
        link: LinkId,
        obligation: Option<Obligation>,
    ) {
        let rtt = connection.endpoint.get_status(link).map_or(Duration::ZERO, |status| status.rtt);
        let Some((obligation, since, max_rtt)) = self.obligation.as_mut().filter(|it| Some(it.0) == obligation) else {
            self.obligation = obligation.map(|obligation| (obligation, now, rtt));
            return;
        };
        // The end of a slow period must not expire the timeout of an answer that the period has delayed.
        *max_rtt = rtt.max(*max_rtt);
        if now >= *since + RELAY_WITHHOLDING_TIMEOUT + *max_rtt * 4 {
            let reason = match obligation {
                Obligation::Subscription => FailoverReason::Stall,
                Obligation::KeyUpdate(_) => FailoverReason::WithheldKeys,
            };
            connection.reject(now, link, reason);
        }
    }
}
