//! The choice of the ingest relay: the one that takes the stream from the publisher.

use std::time::Duration;

use blindrelay_proto::timeouts::RELAY_WITHHOLDING_TIMEOUT;
use blindrelay_proto::{Instant, Now};
use blindrelay_session::message::Message;
use blindrelay_session::{FailoverReason, MessageEndpoint};
use blindrelay_transport::LinkId;

use super::broadcast::{Broadcast, Obligation};
use super::subscription_requests::is_late;
use crate::relay_connection::RelayConnection;

/// If relays cannot reach each other, every standby needs a copy, and replacing the ingest relay again helps nobody.
const MIN_CHOICE_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Ingest {
    link: Option<LinkId>,
    /// What the ingest relay owes, and since when.
    obligation: Option<(Obligation, Instant)>,
    last_served_at: Option<Instant>,
    /// When the ingest relay may next be replaced because the uplink cannot carry two copies.
    next_choice: Instant,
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
    pub fn update(&mut self, now: Now, connection: &mut RelayConnection, mut broadcast: Option<&mut Broadcast>) {
        let Some(link) = connection.get_healthy_links(now.instant).first().copied() else { return };
        if self.link != Some(link) {
            if let Some(previous_link) = self.link {
                connection.endpoint.send(previous_link, &Message::SetPrimary(false));
                if let Some(broadcast) = &mut broadcast {
                    broadcast.unsubscribe(previous_link);
                }
            }
            connection.endpoint.send(link, &Message::SetPrimary(true));
            connection.selector.pin(Some(link));
            self.link = Some(link);
            self.obligation = None;
        }
        let Some(broadcast) = broadcast else {
            self.last_served_at = Some(now.instant);
            self.obligation = None;
            return;
        };
        broadcast.grant_requests(now, &mut connection.endpoint, link, now.instant < self.next_choice);
        let obligation = broadcast.get_obligation(&connection.endpoint, link);
        if obligation != Some(Obligation::Subscription) {
            self.last_served_at = Some(now.instant);
            let fanout = &broadcast.outgoing.fanout;
            let is_complete = fanout.is_complete(link) || broadcast.is_dropping_renditions();
            if !is_complete {
                connection.selector.report_defect(now.instant, link, FailoverReason::MissingLayer);
            }
            // A standby's copy shows that the ingest relay does not supply the others, and the uplink must choose.
            let has_second_copy =
                connection.selector.active_links().any(|other| other != link && fanout.is_subscribed(other));
            if has_second_copy
                && now.instant >= self.next_choice
                && (!is_complete
                    || fanout.lacks_room_for_copy(link, &connection.endpoint)
                    || is_late(now.instant, link, fanout, &connection.endpoint))
            {
                self.next_choice = now.instant + MIN_CHOICE_INTERVAL;
                broadcast.unsubscribe(link);
                return connection.reject(now.instant, link, FailoverReason::WithheldFrames);
            }
        }
        self.check_obligation(now.instant, connection, link, obligation);
    }

    /// Replaces the relay at `link` if it has left the same `obligation` open for too long.
    fn check_obligation(
        &mut self,
        now: Instant,
        connection: &mut RelayConnection,
        link: LinkId,
        obligation: Option<Obligation>,
    ) {
        let Some((obligation, since)) = self.obligation.filter(|(previous, _)| Some(*previous) == obligation) else {
            self.obligation = obligation.map(|obligation| (obligation, now));
            return;
        };
        let rtt = connection.endpoint.get_status(link).map_or(Duration::ZERO, |status| status.rtt);
        if now >= since + RELAY_WITHHOLDING_TIMEOUT + rtt * 4 {
            let reason = match obligation {
                Obligation::Subscription => FailoverReason::Stall,
                Obligation::KeyUpdate(_) => FailoverReason::WithheldKeys,
            };
            connection.reject(now, link, reason);
        }
    }
}
