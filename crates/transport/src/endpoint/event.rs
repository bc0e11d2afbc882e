//! What an endpoint reports to its owner.

use std::collections::VecDeque;

use blindrelay_proto::Instant;
use bytes::Bytes;

use super::LinkId;
use crate::Tap;
use crate::flow::Flow;
use crate::link::Delivery;

/// What happened on a link.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Event {
    /// A link from [`Endpoint::connect`](super::Endpoint::connect) is established.
    Connected { link: LinkId },
    /// A peer has finished a handshake and proved its address. It is anonymous so far.
    Accepted { link: LinkId },
    /// The next message of `flow`.
    Message { link: LinkId, flow: Flow, payload: Bytes },
    /// The payload of [`Endpoint::send_datagram`](super::Endpoint::send_datagram).
    Datagram { link: LinkId, payload: Bytes },
    /// The link timed out, overflowed or was closed by the peer.
    Closed { link: LinkId },
}

impl Event {
    /// Returns the link that the event concerns.
    pub fn link(&self) -> LinkId {
        let (Self::Connected { link }
        | Self::Accepted { link }
        | Self::Closed { link }
        | Self::Message { link, .. }
        | Self::Datagram { link, .. }) = self;
        *link
    }
}

/// Where deliveries go.
pub(super) struct Output {
    pub now: Instant,
    pub events: VecDeque<Event>,
    pub tap: Option<Box<dyn Tap>>,
}

impl Output {
    pub fn deliver(&mut self, link: LinkId, delivery: Delivery) {
        match delivery {
            Delivery::Message(flow, payload) => {
                if let Some(tap) = &mut self.tap {
                    tap.observe(self.now, flow, &payload);
                }
                self.events.push_back(Event::Message { link, flow, payload });
            }
            Delivery::Datagram(payload) => self.events.push_back(Event::Datagram { link, payload }),
            Delivery::PeerClosed | Delivery::Vote(_) => {}
        }
    }

    pub fn get_rewriting_tap(&mut self) -> Option<&mut Box<dyn Tap>> {
        self.tap.as_mut().filter(|tap| tap.is_rewriting(self.now))
    }
}
