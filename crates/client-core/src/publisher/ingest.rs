//! The choice of the ingest relay: the one that takes the stream from the publisher.

use std::time::Duration;

use blindrelay_proto::Instant;
use blindrelay_session::message::Message;
use blindrelay_session::{FailoverReason, MessageEndpoint};
use blindrelay_transport::LinkId;

use super::broadcast::{Broadcast, Obligation};
use crate::relay_connection::RelayConnection;

/// An ingest relay that leaves an [`Obligation`] open for this long is replaced.
const OBLIGATION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Ingest {
    link: Option<LinkId>,
    /// What the ingest relay owes, and since when.
    obligation: Option<(Obligation, Instant)>,
    last_served_at: Option<Instant>,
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

    /// Makes the best healthy relay the ingest relay.
    pub fn update(&mut self, now: Instant, connection: &mut RelayConnection, broadcast: Option<&Broadcast>) {
        let Some(best_link) = connection.get_healthy_links(now).first().copied() else { return };
        if self.link != Some(best_link) {
            if let Some(link) = self.link.replace(best_link) {
                connection.endpoint.send(link, &Message::SetPrimary(false));
            }
            connection.endpoint.send(best_link, &Message::SetPrimary(true));
            self.obligation = None;
        }
        let obligation = broadcast.and_then(|broadcast| broadcast.get_obligation(&connection.endpoint, best_link));
        if obligation != Some(Obligation::Subscription) {
            self.last_served_at = Some(now);
        }
        match self.obligation {
            Some((previous, since)) if Some(previous) == obligation => {
                if now >= since + OBLIGATION_TIMEOUT {
                    connection.reject(now, best_link, FailoverReason::Stall);
                }
            }
            _ => self.obligation = obligation.map(|obligation| (obligation, now)),
        }
    }
}
