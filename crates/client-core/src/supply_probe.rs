//! Asks a relay that a publisher does not use whether it gets the stream.
//!
//! The publisher's two relays may withhold the stream together, or reach only each other. The other relays then try the
//! next parents in rank order, so the best unused relay states a stall in its greeting.

use std::time::Duration;

use blindrelay_proto::{Instant, StreamId, codec};
use blindrelay_session::Candidate;
use blindrelay_session::message::{Greeting, Supply};
use blindrelay_transport::{Endpoint, Event, LinkId, RetryPolicy};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// While the probed address does not answer, this many take turns.
const MAX_CANDIDATE_COUNT: usize = 8;

#[derive(Default)]
pub struct SupplyProbe {
    link: Option<LinkId>,
    /// The answer on `link`.
    supply: Option<Supply>,
    next_probe: Instant,
    failure_count: usize,
}

impl SupplyProbe {
    /// Delays the next probe by `PROBE_INTERVAL`, because the publisher itself may be the cause of a stall.
    pub fn postpone(&mut self, now: Instant, endpoint: &mut Endpoint) {
        self.next_probe = now + PROBE_INTERVAL;
        self.supply = None;
        self.link.take().into_iter().for_each(|link| endpoint.close(link));
    }

    pub fn handle_event(&mut self, event: &Event) {
        match event {
            _ if Some(event.link()) != self.link => {}
            Event::Connected { .. } => self.supply = Some(Supply::default()),
            Event::Datagram { payload, .. } => {
                self.supply = Some(codec::decode::<Greeting>(payload).unwrap_or_default().supply);
            }
            _ => {}
        }
    }

    /// Probes the first of `candidates` that answers. Returns whether it has just stated that `stream` has stalled.
    pub fn advance(
        &mut self,
        now: Instant,
        stream: &StreamId,
        candidates: impl Iterator<Item = Candidate>,
        endpoint: &mut Endpoint,
    ) -> bool {
        if let Some(supply) = self.supply.take() {
            self.link.take().into_iter().for_each(|link| endpoint.close(link));
            return supply == Supply::Stalled;
        }
        if now >= self.next_probe {
            self.failure_count += usize::from(self.link.is_some());
            self.postpone(now, endpoint);
            let candidates = Vec::from_iter(candidates.take(MAX_CANDIDATE_COUNT));
            self.link = self.failure_count.checked_rem(candidates.len()).map(|index| {
                let Candidate { contact, steering, .. } = candidates[index];
                let link = endpoint.connect_with_request(now, contact, steering, &stream.0);
                // A full relay would reserve its next free slots after refusing a viewer of its own zone.
                endpoint.configure_handshake(link, RetryPolicy::SingleCopy, true);
                link
            });
        }
        false
    }
}
