//! The links that have sent no hello yet: those that measure their path, and viewers' spare links.

use std::collections::BTreeMap;

use blindrelay_proto::{Now, StreamId, TrustError};
use blindrelay_session::message::{Admission, Hello, Message};
use blindrelay_session::send_train;
use blindrelay_transport::LinkId;

use super::RelayNode;
use crate::admission::{Grant, PeerRole};

/// A zone's other relay may have a spare link for each of its viewers.
const MAX_ANONYMOUS_LINK_COUNT: usize = 16_384;

/// What the peer of such a link has asked for.
pub(super) enum AnonymousLink {
    Train,
    Spare,
    /// It has proved that it holds a ticket for this stream.
    VerifiedSpare(StreamId, Grant),
}

pub(super) type AnonymousLinks = BTreeMap<LinkId, AnonymousLink>;

impl RelayNode {
    pub(super) fn handle_anonymous_message(&mut self, now: Now, link: LinkId, message: Message) {
        let result = match (message, self.anonymous_links.get(&link)) {
            (Message::Hello(hello), _) => {
                let grant = self.take_spare_grant(now, link, &hello);
                self.admit_peer(now, link, &hello, grant)
            }
            (Message::TrainRequest, None) => {
                self.anonymous_links.insert(link, AnonymousLink::Train);
                return send_train(&mut self.endpoint, link);
            }
            (Message::KeepOpen, None | Some(AnonymousLink::Train))
                if self.anonymous_links.len() < MAX_ANONYMOUS_LINK_COUNT =>
            {
                self.anonymous_links.insert(link, AnonymousLink::Spare);
                return self.endpoint.set_authorized_for_small_messages(link);
            }
            (Message::SpareHello(hello), Some(AnonymousLink::Spare)) => {
                let grant = self.verify_hello(now, link, &hello);
                grant.map_err(Into::into).map(|grant| {
                    self.anonymous_links.insert(link, AnonymousLink::VerifiedSpare(hello.stream, grant));
                })
            }
            _ => Err(TrustError::Unauthorized.into()),
        };
        if let Err(refusal) = result {
            self.refuse_link(link, refusal);
        }
    }

    /// Forgets `link`, and returns the grant of its `SpareHello` if that covers `hello` and has not lapsed.
    fn take_spare_grant(&mut self, now: Now, link: LinkId, hello: &Hello) -> Option<Grant> {
        let state = self.anonymous_links.remove(&link).filter(|state| !matches!(state, AnonymousLink::Train))?;
        // The datagrams of a resumption must not count as the cost of the steady state.
        self.capacity.load_meter.period.handshake_count += 1;
        let (AnonymousLink::VerifiedSpare(stream, grant), Admission::Ticket(ticket)) = (state, &hello.admission) else {
            return None;
        };
        let is_covered = grant.role == PeerRole::Viewer
            && stream == hello.stream
            && grant.key == ticket.get_unverified().identity.signing;
        (is_covered && grant.check_validity(&self.config.trust, now.wall).is_ok()).then_some(grant)
    }
}
