//! A drop-tail queue that many links share, such as a relay's uplink or the access link of a site with many clients.

use std::ops::Range;
use std::time::Duration;

use blindrelay_proto::Instant;

use crate::plan::Member;
use crate::scenario::ZoneLink;

/// Whose datagrams pass a [`Bottleneck`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BottleneckScope {
    /// All that viewers and call parties send and receive.
    Clients,
    /// All that the relay with this index sends.
    RelayUplink(u32),
}

/// A limit that holds for a part of the run.
#[derive(Clone, Debug, PartialEq)]
pub struct Bottleneck {
    /// Whose datagrams it limits.
    pub scope: BottleneckScope,
    /// In run time.
    pub period: Range<Duration>,
    /// The limit on datagrams, which may be infinite.
    pub datagrams_per_s: f64,
    /// The limit on UDP payload, which may be infinite.
    pub bytes_per_s: f64,
    /// A datagram that would wait longer is dropped.
    pub max_queue_delay: Duration,
}

/// What was offered to a [`Bottleneck`] in one second of the run, whether or not its limits held then.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OfferedLoad {
    /// Dropped datagrams included.
    pub datagram_count: u64,
    /// The UDP payload of those datagrams.
    pub byte_count: u64,
}

pub(super) struct SharedQueue {
    bottleneck: Bottleneck,
    /// Time 0 of the run.
    origin: Instant,
    /// When the queue becomes empty, in fractional microseconds so that rounding does not change the rate.
    idle_time_us: f64,
    pub offered_loads: Vec<OfferedLoad>,
}

impl SharedQueue {
    pub fn new(bottleneck: Bottleneck, origin: Instant) -> Self {
        Self { bottleneck, origin, idle_time_us: 0.0, offered_loads: Vec::new() }
    }

    pub fn is_on_path(&self, sender: Member, receiver: Option<Member>) -> bool {
        let is_client = |member| matches!(member, Member::Viewer(_) | Member::Caller(_) | Member::Listener(_));
        match self.bottleneck.scope {
            BottleneckScope::Clients => is_client(sender) || receiver.is_some_and(is_client),
            BottleneckScope::RelayUplink(index) => sender == Member::Relay(index),
        }
    }

    /// Returns when a datagram of `length` bytes leaves the queue, or `None` if it is dropped. The results ascend.
    pub fn enqueue(&mut self, now: Instant, length: usize) -> Option<Instant> {
        let (time, bottleneck) = (now - self.origin, &self.bottleneck);
        let second = time.as_secs() as usize;
        let delay_ms = (self.idle_time_us - now.as_micros() as f64) as i64 / 1000;
        if second >= self.offered_loads.len() && delay_ms > 0 {
            tracing::debug!(delay_ms, load = ?self.offered_loads.last(), "a shared queue has a backlog");
        }
        self.offered_loads.resize(second + 1, OfferedLoad::default());
        self.offered_loads[second].datagram_count += 1;
        self.offered_loads[second].byte_count += length as u64;
        self.idle_time_us = self.idle_time_us.max(now.as_micros() as f64);
        if bottleneck.period.contains(&time) {
            if self.idle_time_us > (now + bottleneck.max_queue_delay).as_micros() as f64 {
                return None;
            }
            self.idle_time_us += 1e6 * bottleneck.datagrams_per_s.recip().max(length as f64 / bottleneck.bytes_per_s);
        }
        Some(Instant::from_micros(self.idle_time_us as u64))
    }
}

/// Returns the zone of a relay or client. Every other member is outside all zones.
pub(crate) fn find_zone(member: Member, zone_count: u32) -> Option<u32> {
    match member {
        Member::Relay(index) | Member::Viewer(index) | Member::Caller(index) | Member::Listener(index) => {
            Some(index % zone_count.max(1))
        }
        _ => None,
    }
}

/// The links of all zones.
pub(super) struct ZoneQueues {
    /// For each zone, the queue of what leaves it and that of what enters it.
    queues: Vec<[SharedQueue; 2]>,
}

impl ZoneQueues {
    pub fn new(link: &ZoneLink, zone_count: u32, origin: Instant) -> Self {
        let bottleneck = Bottleneck {
            scope: BottleneckScope::Clients,
            period: Duration::ZERO..Duration::MAX,
            datagrams_per_s: link.datagrams_per_s,
            bytes_per_s: link.bandwidth_kbps * 1000.0 / 8.0,
            max_queue_delay: Duration::from_secs_f64(link.queue_ms / 1000.0),
        };
        let create_pair = |_| std::array::from_fn(|_| SharedQueue::new(bottleneck.clone(), origin));
        Self { queues: (0..zone_count.max(1)).map(create_pair).collect() }
    }

    /// Returns the queues between `sender` and `receiver`.
    pub fn find_queues(&mut self, sender: Member, receiver: Member) -> impl Iterator<Item = &mut SharedQueue> {
        let zones = [sender, receiver].map(|member| find_zone(member, self.queues.len() as u32));
        self.queues.iter_mut().enumerate().filter_map(move |(zone, pair)| {
            let direction =
                zones.iter().position(|other| *other == Some(zone as u32)).filter(|_| zones[0] != zones[1])?;
            Some(&mut pair[direction])
        })
    }
}
