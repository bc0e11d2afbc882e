//! Asks a relay that a publisher does not use whether it gets the stream.
//!
//! The publisher's two relays may withhold the stream together, or reach only each other. The other relays then try the
//! next parents in rank order, so the best unused relay states a stall in its greeting. That relay may
//! be cut off itself, so the next one must confirm the stall.

use std::time::Duration;

use blindrelay_proto::{ExchangeKey, Instant, StreamId};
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
    /// Selects the candidate. A probe without an answer or with a stall changes it.
    failure_count: usize,
    probed_key: Option<ExchangeKey>,
    has_unconfirmed_stall: bool,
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
                self.supply = Some(Greeting::decode(payload).supply);
            }
            _ => {}
        }
    }

    /// Probes the first of `candidates` that has `stream`. Returns whether two answers in a row, or the only candidate,
    /// have just stated a stall.
    pub fn advance(
        &mut self,
        now: Instant,
        stream: &StreamId,
        candidates: impl Iterator<Item = Candidate> + Clone,
        endpoint: &mut Endpoint,
    ) -> bool {
        let candidates = candidates.take(MAX_CANDIDATE_COUNT);
        if let Some(supply) = self.supply.take() {
            self.link.take().into_iter().for_each(|link| endpoint.close(link));
            let was_stalled = std::mem::take(&mut self.has_unconfirmed_stall);
            let other_index = candidates.clone().position(|candidate| Some(candidate.contact.key) != self.probed_key);
            let Some(index) = other_index.filter(|_| supply == Supply::Stalled && !was_stalled) else {
                return supply == Supply::Stalled;
            };
            (self.failure_count, self.next_probe, self.has_unconfirmed_stall) = (index, now, true);
        }
        if now >= self.next_probe {
            self.failure_count += usize::from(self.link.is_some());
            self.postpone(now, endpoint);
            let candidates = Vec::from_iter(candidates);
            self.link = self.failure_count.checked_rem(candidates.len()).map(|index| {
                let Candidate { contact, steering, .. } = candidates[index];
                self.probed_key = Some(contact.key);
                let link = endpoint.connect_with_request(now, contact, steering, &stream.0);
                // A full relay would reserve its next free slots after refusing a viewer of its own zone.
                endpoint.configure_handshake(link, RetryPolicy::SingleCopy, true);
                link
            });
        }
        false
    }
}

#[test]
fn stall_of_one_relay_needs_the_confirmation_of_another() {
    use blindrelay_proto::{Contact, Entropy};

    let create_candidate = |index: u8| {
        let contact = Contact { address: ([10, 0, 0, index], 1).into(), key: ExchangeKey([index; 32]) };
        Candidate { contact, steering: 0, zone: None }
    };
    for (relay_count, stalled_count, expected) in [(3, 1, false), (3, 2, true), (1, 1, true), (3, 0, false)] {
        let mut endpoint = Endpoint::new(Default::default(), Entropy::from_seed(1));
        let mut probe = SupplyProbe::default();
        let has_stalled = (0..50).any(|step| {
            if let (Some(link), Some(key)) = (probe.link, probe.probed_key) {
                let supply = if key.0[0] <= stalled_count { Supply::Stalled } else { Supply::Complete };
                let payload = Greeting { supply, ..Greeting::default() }.encode().into();
                probe.handle_event(&Event::Datagram { link, payload });
            }
            let (now, candidates) = (Instant::from_micros(step * 100_000), (1..=relay_count).map(create_candidate));
            probe.advance(now, &StreamId([1; 16]), candidates, &mut endpoint)
        });
        assert_eq!(has_stalled, expected, "relay_count = {relay_count}, stalled_count = {stalled_count}");
    }
}
