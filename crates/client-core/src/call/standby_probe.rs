//! Tells a narrow relay from a narrow link of either party, without disturbing the call.
//!
//! A sender whose path does not carry its media sends a train of datagrams through the standby relay. That shares both
//! parties' links with the current path, so a train that arrives fast shows that the current relay is the bottleneck.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_proto::{CallProbe, Instant, codec};
use blindrelay_transport::{Endpoint, LinkId, MAX_DATAGRAM_PAYLOAD_LENGTH};
use bytes::Bytes;

/// The shortfall must last this long before the first train.
const FIRST_DELAY: Duration = Duration::from_millis(300);
/// Loss can fail a train, so there are several attempts. Further ones are rare: they would pass mostly when a party's own link
/// has recovered, and the current path then does so too.
const ATTEMPT_COUNT: u32 = 3;
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(700);
const REPEAT_INTERVAL: Duration = Duration::from_secs(60);
/// A shortfall that returns within this time counts as the same one.
const QUIET_DURATION: Duration = Duration::from_secs(8);
/// A train passes when half of its datagrams arrive within this time, which allows for the loss and jitter of two hops.
const ARRIVAL_WINDOW: Duration = Duration::from_millis(20);
/// A full train holds this much of the media rate, so it passes at about 1.5 times that rate.
const FULL_TRAIN_DURATION_S: f64 = 0.08;
/// The first train holds at most this much of the path's rate, which bounds the delay that it causes. Each one that
/// passes is followed by a longer one, until one is full.
const FIRST_TRAIN_DURATION_S: f64 = 0.06;
const TRAIN_GROWTH_FACTOR: usize = 3;
/// The current relay states the path's rate, and must not be able to prevent a full train by understating it.
const MAX_FIRST_TRAIN_RATIO: usize = TRAIN_GROWTH_FACTOR.pow(3);
const MIN_DATAGRAM_COUNT: usize = 8;
const MAX_DATAGRAM_COUNT: usize = 32;
static PADDING: [u8; MAX_DATAGRAM_PAYLOAD_LENGTH - 8] = [0; _];
const MAX_TRAIN_LENGTH: usize = MAX_DATAGRAM_COUNT * PADDING.len();
const ANSWER_COPY_COUNT: usize = 4;
/// A result describes its path for this long.
const RESULT_LIFETIME: Duration = Duration::from_secs(1);

/// The media bytes per second that a party offers, and the lower rate that its path carries.
#[derive(Clone, Copy)]
pub struct Shortfall {
    pub offered_rate: f64,
    pub path_rate: f64,
}

impl Shortfall {
    fn get_full_length(self) -> usize {
        ((self.offered_rate * FULL_TRAIN_DURATION_S) as usize).min(MAX_TRAIN_LENGTH)
    }
}

struct SentTrain {
    link: LinkId,
    length: usize,
    expiry: Instant,
}

struct ReceivedTrain {
    train_id: u8,
    first_arrival: Instant,
    arrived_count: u8,
}

#[derive(Default)]
pub struct StandbyProbe {
    shortfall: Option<Shortfall>,
    last_shortfall: Instant,
    next_train: Instant,
    attempt_count: u32,
    /// Whether this shortfall has started a search for a standby.
    has_searched: bool,
    train_id: u8,
    sent_train: Option<SentTrain>,
    /// The newest on each link.
    received_trains: BTreeMap<LinkId, ReceivedTrain>,
}

impl StandbyProbe {
    /// Records the sender's `shortfall`, and sends a train on `standby` if one is due.
    pub fn advance(
        &mut self,
        now: Instant,
        shortfall: Option<Shortfall>,
        standby: Option<LinkId>,
        endpoint: &mut Endpoint,
    ) {
        if shortfall.is_some() && self.shortfall.is_none() {
            if now >= self.last_shortfall + QUIET_DURATION {
                (self.attempt_count, self.has_searched) = (0, false);
                self.next_train = now;
            }
            self.next_train = self.next_train.max(now + FIRST_DELAY);
        }
        self.shortfall = shortfall;
        if shortfall.is_some() {
            self.last_shortfall = now;
        }
        if let Some(link) = standby.filter(|_| now >= self.next_train) {
            self.start_probe(now, link, endpoint);
        }
    }

    /// Returns whether the first train of a shortfall is overdue for lack of a standby, once.
    pub fn poll_search(&mut self, now: Instant) -> bool {
        let is_overdue = self.shortfall.is_some() && self.attempt_count == 0 && now >= self.next_train;
        is_overdue && !std::mem::replace(&mut self.has_searched, true)
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.received_trains.remove(&link);
    }

    /// Returns whether either party is short of rate and probes the standby, which explains missing frames. The
    /// relay at `current_link` could forge a train to excuse the frames that it withholds, so its own do not count.
    pub fn is_active(&self, now: Instant, current_link: LinkId) -> bool {
        let is_recent = |train: &ReceivedTrain| now < train.first_arrival + REPEAT_INTERVAL + RESULT_LIFETIME;
        self.shortfall.is_some()
            || self.received_trains.iter().any(|(link, train)| *link != current_link && is_recent(train))
    }

    /// Processes a datagram from `link`. Returns whether it shows that the path at `link` carries all of this party's media.
    #[must_use]
    pub fn handle_datagram(&mut self, now: Instant, link: LinkId, payload: &[u8], endpoint: &mut Endpoint) -> bool {
        match codec::decode(payload) {
            Ok(CallProbe::Train { train_id, datagram_count, .. }) => {
                self.handle_train(now, link, train_id, datagram_count, endpoint);
            }
            Ok(CallProbe::Passed { train_id }) => return self.handle_answer(now, link, train_id, endpoint),
            Err(_) => endpoint.counters_mut().increment("malformed_probe"),
        }
        false
    }

    fn start_probe(&mut self, now: Instant, link: LinkId, endpoint: &mut Endpoint) {
        let Some(shortfall) = self.shortfall else { return };
        self.attempt_count += 1;
        self.next_train = now + if self.attempt_count < ATTEMPT_COUNT { ATTEMPT_INTERVAL } else { REPEAT_INTERVAL };
        let full_length = shortfall.get_full_length();
        let length = (shortfall.path_rate * FIRST_TRAIN_DURATION_S) as usize;
        self.send_train(now, link, length.clamp(full_length.div_ceil(MAX_FIRST_TRAIN_RATIO), full_length), endpoint);
    }

    fn send_train(&mut self, now: Instant, link: LinkId, length: usize, endpoint: &mut Endpoint) {
        self.train_id = self.train_id.wrapping_add(1);
        let count = length.div_ceil(PADDING.len()).max(MIN_DATAGRAM_COUNT);
        let padding = Bytes::from_static(&PADDING[..length / count]);
        let datagram =
            codec::encode(&CallProbe::Train { train_id: self.train_id, datagram_count: count as u8, padding });
        (0..count).for_each(|_| endpoint.send_datagram(link, &datagram));
        self.sent_train = Some(SentTrain { link, length, expiry: now + RESULT_LIFETIME });
        endpoint.counters_mut().increment("call_path_probed");
    }

    fn handle_train(&mut self, now: Instant, link: LinkId, train_id: u8, datagram_count: u8, endpoint: &mut Endpoint) {
        self.received_trains.retain(|other_link, train| *other_link != link || train.train_id == train_id);
        let train = self.received_trains.entry(link).or_insert(ReceivedTrain {
            train_id,
            first_arrival: now,
            arrived_count: 0,
        });
        train.arrived_count = train.arrived_count.saturating_add(1);
        if train.arrived_count != datagram_count / 2 || now > train.first_arrival + ARRIVAL_WINDOW {
            return;
        }
        // The peer is about to move, so this party needs its own result too.
        if self.sent_train.as_ref().is_none_or(|train| now >= train.expiry) {
            self.start_probe(now, link, endpoint);
        }
        let answer = codec::encode(&CallProbe::Passed { train_id });
        (0..ANSWER_COPY_COUNT).for_each(|_| endpoint.send_datagram(link, &answer));
    }

    fn handle_answer(&mut self, now: Instant, link: LinkId, train_id: u8, endpoint: &mut Endpoint) -> bool {
        let is_answered = |train: &&SentTrain| train_id == self.train_id && train.link == link && now < train.expiry;
        let (Some(train), Some(shortfall)) = (self.sent_train.as_ref().filter(is_answered), self.shortfall) else {
            return false;
        };
        let length = train.length * TRAIN_GROWTH_FACTOR;
        if length < 2 * shortfall.get_full_length() {
            self.send_train(now, link, length.min(shortfall.get_full_length()), endpoint);
            return false;
        }
        // The other copies of the answer now match no train.
        self.train_id = self.train_id.wrapping_add(1);
        // If the shortfall remains, a policer has let the train through.
        self.next_train = now + REPEAT_INTERVAL;
        true
    }
}

#[cfg(test)]
mod tests {
    use blindrelay_proto::Entropy;
    use blindrelay_transport::EndpointConfig;

    use super::*;

    const CURRENT: LinkId = LinkId(1);
    const STANDBY: LinkId = LinkId(2);

    fn deliver_datagram(probe: &mut StandbyProbe, now: Instant, link: LinkId, datagram: &CallProbe) -> bool {
        let mut endpoint = Endpoint::new(EndpointConfig::default(), Entropy::from_seed(1));
        probe.handle_datagram(now, link, &codec::encode(datagram), &mut endpoint)
    }

    #[test]
    fn only_a_train_through_another_relay_explains_missing_frames() {
        let mut probe = StandbyProbe::default();
        for (link, is_active) in [(CURRENT, false), (STANDBY, true)] {
            let train = CallProbe::Train { train_id: 1, datagram_count: 8, padding: Bytes::new() };
            assert!(!deliver_datagram(&mut probe, Instant::ZERO, link, &train));
            assert_eq!(probe.is_active(Instant::ZERO, CURRENT), is_active);
        }
    }

    #[test]
    fn probe_passes_within_four_trains_although_the_relay_states_a_rate_of_zero() {
        let mut endpoint = Endpoint::new(EndpointConfig::default(), Entropy::from_seed(1));
        let (mut probe, now) = (StandbyProbe::default(), Instant::ZERO + FIRST_DELAY);
        for time in [Instant::ZERO, now] {
            probe.advance(
                time,
                Some(Shortfall { offered_rate: 80_000.0, path_rate: 0.0 }),
                Some(STANDBY),
                &mut endpoint,
            );
        }
        assert!((1..=4).any(|train_id| deliver_datagram(&mut probe, now, STANDBY, &CallProbe::Passed { train_id })));
    }
}
