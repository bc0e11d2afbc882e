//! Which publisher holds each channel, and for how long a node has missed it.

use std::collections::BTreeMap;
use std::time::Duration;

use blindrelay_proto::timeouts::{PUBLISHER_SILENCE_TIMEOUT, VIEW_LEASE};
use blindrelay_proto::{Incarnation, Instant, StreamId};

use crate::message::{Heartbeat, IncarnationRank, ProbeRequest, PublisherStatus};

/// A channel is vacant once its publisher has been silent for this long, which is ten probes.
const VACANCY_TIMEOUT: Duration = Duration::from_secs(1);
/// A longer time without a probe of any ready publisher may be the node's own outage, so it does not count as silence.
const MAX_PROBE_GAP: Duration = Duration::from_millis(500);
/// A pending write keeps standbys from completing another for this long after its author's latest request. It is shorter
/// than `WITHDRAWAL_TIMEOUT`, so that the highest of several standbys still has its attempt when the others have given up.
const PENDING_WRITE_TIMEOUT: Duration = Duration::from_millis(500);
/// Further concurrent writes of a channel are not recorded. The recorded ones block every standby anyway.
const MAX_PENDING_WRITE_COUNT: usize = 16;
/// How long a node that begins to serve waits for the publisher to reconnect. One that takes longer has paused anyway.
const RECONNECT_TIMEOUT: Duration = VIEW_LEASE;

#[derive(Default)]
struct ChannelPresence {
    /// The highest incarnation that has reported its registration as complete.
    registered: Option<IncarnationRank>,
    /// The latest heartbeat of a registered publisher that was not superseded.
    heartbeat: Option<(Instant, Heartbeat)>,
    /// Whether its probe stated that the publisher is ready.
    is_ready: bool,
    /// Whether the registered publisher has said that it sends test data.
    is_test_data: bool,
    /// The highest incarnation that has stated its end.
    ended: Option<IncarnationRank>,
    /// The registered publisher counts as running until this time, ready or not.
    running_expiry: Instant,
    /// The arrival of the latest probe of a publisher that has not registered.
    unregistered_time: Option<Instant>,
    /// The time since the registered publisher was last ready, as far as the node heard another ready one during it.
    silence: Duration,
    /// The arrival of the latest probe of any ready publisher.
    ready_time: Option<Instant>,
    /// The highest incarnation that its author has written to this node.
    reservation: Option<Incarnation>,
    /// Standbys wait until this time for the author of the highest incarnation to complete its registration.
    reservation_expiry: Instant,
    /// The acknowledged writes whose authors may still complete them, each with the time of its latest write or probe.
    pending_writes: BTreeMap<IncarnationRank, Instant>,
    /// Whether the registered publisher has been ready since the node began to serve, or there is none.
    has_reconnected: bool,
}

impl ChannelPresence {
    fn count_silence(&mut self, now: Instant) {
        match self.ready_time.replace(now).map(|time| now - time) {
            Some(gap) if gap <= MAX_PROBE_GAP => self.silence += gap,
            // The publisher may have returned during the gap.
            _ => self.silence = self.silence.min(VACANCY_TIMEOUT - MAX_PROBE_GAP),
        }
    }
}

/// What a probe's sender is told about the other publishers. See [`ProbeReply`](crate::message::ProbeReply).
pub(crate) struct Occupancy {
    pub is_vacant: bool,
    pub has_media: bool,
    pub is_superseded: bool,
}

#[derive(Default)]
pub(crate) struct Presence {
    channels: BTreeMap<StreamId, ChannelPresence>,
    reconnect_deadline: Instant,
}

impl Presence {
    /// Discards all silence, because the node could receive from no publisher before it began to serve.
    pub fn start_serving(&mut self, now: Instant) {
        self.reconnect_deadline = now + RECONNECT_TIMEOUT;
        for presence in self.channels.values_mut() {
            (presence.silence, presence.ready_time) = (Duration::ZERO, None);
            presence.has_reconnected = false;
        }
    }

    /// Records the write of `incarnation`, the highest of `channel`, which a standby must not outbid at once.
    pub fn reserve_channel(&mut self, now: Instant, channel: StreamId, incarnation: Incarnation) {
        let presence = self.channels.entry(channel).or_default();
        (presence.reservation, presence.reservation_expiry) = (Some(incarnation), now + VACANCY_TIMEOUT);
        presence.pending_writes.retain(|_, time| now < *time + VACANCY_TIMEOUT);
        if presence.pending_writes.len() < MAX_PENDING_WRITE_COUNT {
            presence.pending_writes.insert(incarnation.into(), now);
        }
    }

    /// Returns the incarnation of the latest [`reserve_channel`](Self::reserve_channel).
    pub fn get_reservation(&self, channel: &StreamId) -> Option<Incarnation> {
        self.channels.get(channel)?.reservation
    }

    /// Records that the registration of `incarnation` is complete.
    pub fn record_completion(&mut self, now: Instant, channel: StreamId, incarnation: Incarnation) {
        let presence = self.channels.entry(channel).or_default();
        if presence.registered < Some(incarnation.into()) {
            presence.registered = Some(incarnation.into());
            // The publisher goes live before its first heartbeat as a registered one.
            (presence.is_test_data, presence.running_expiry) = (false, now + VACANCY_TIMEOUT);
        }
    }

    /// Records that the publisher of `incarnation` has ended, if that is the registered one.
    pub fn record_end(&mut self, channel: &StreamId, incarnation: IncarnationRank) {
        if let Some(presence) =
            self.channels.get_mut(channel).filter(|presence| presence.registered == Some(incarnation))
        {
            presence.ended = Some(incarnation);
        }
    }

    /// Records `request`. `highest` is the highest incarnation of `channel` that was written, completely or not.
    pub fn handle_probe(
        &mut self,
        now: Instant,
        channel: StreamId,
        request: &ProbeRequest,
        highest: Option<Incarnation>,
    ) -> Occupancy {
        let presence = self.channels.entry(channel).or_default();
        let highest = highest.map(IncarnationRank::from);
        let rank = request.heartbeat.map(|heartbeat| heartbeat.incarnation);
        if let Some(heartbeat) = request.heartbeat.filter(|heartbeat| heartbeat.is_registered) {
            if rank < presence.registered {
                return Occupancy { is_vacant: false, has_media: false, is_superseded: true };
            }
            // A successor exceeds only what was written, so a higher claim must supersede nobody.
            if rank <= highest {
                presence.registered = rank;
            }
            (presence.heartbeat, presence.is_ready) = (Some((now, heartbeat)), request.is_ready);
            (presence.is_test_data, presence.running_expiry) = (request.is_test_data, now + VACANCY_TIMEOUT);
            if request.is_ready {
                (presence.silence, presence.ready_time) = (Duration::ZERO, Some(now));
                presence.has_reconnected = true;
            }
            return Occupancy { is_vacant: false, has_media: false, is_superseded: false };
        }
        presence.unregistered_time = Some(now);
        let is_unused = highest.is_none() && presence.heartbeat.is_none();
        if is_unused {
            (presence.silence, presence.ready_time) = (VACANCY_TIMEOUT, Some(now));
            presence.has_reconnected = true;
        } else if request.is_ready {
            presence.count_silence(now);
        }
        let has_reservation = rank.is_some() && rank == highest;
        if has_reservation {
            presence.reservation_expiry = now + VACANCY_TIMEOUT;
        }
        if let Some(time) = rank.and_then(|rank| presence.pending_writes.get_mut(&rank)) {
            *time = now;
        }
        let may_reconnect = !presence.has_reconnected && now < self.reconnect_deadline;
        let is_silent = request.is_ready && !may_reconnect && presence.silence >= VACANCY_TIMEOUT;
        let is_contested = presence.pending_writes.iter().any(|(other, time)| {
            rank.is_none_or(|own| !own.has_same_key(other)) && now < *time + PENDING_WRITE_TIMEOUT
        });
        let is_vacant =
            is_unused || (is_silent && !is_contested && (has_reservation || now >= presence.reservation_expiry));
        let may_be_running = now < presence.running_expiry || !is_silent;
        let has_media = !is_unused && !presence.is_test_data && may_be_running;
        Occupancy { is_vacant, has_media, is_superseded: false }
    }

    /// Returns what a key distributor is told. A node that has never heard the registered publisher reports no vacancy.
    pub fn get_observed_occupancy(&self, now: Instant, channel: &StreamId) -> Occupancy {
        let presence = self.channels.get(channel);
        let heartbeat_time = presence.and_then(|presence| presence.heartbeat).map(|(time, _)| time);
        Occupancy {
            is_vacant: heartbeat_time.is_some_and(|time| now >= time + PUBLISHER_SILENCE_TIMEOUT),
            has_media: presence.is_some_and(|presence| presence.ended < presence.registered),
            is_superseded: false,
        }
    }

    /// Describes the registered publisher, unless it has ended, or is silent and another one tries to register.
    pub fn get_status(&self, now: Instant, channel: &StreamId) -> Option<PublisherStatus> {
        let presence = self.channels.get(channel)?;
        if let Some(time) = presence.unregistered_time
            && presence.heartbeat.is_none_or(|(heartbeat_time, _)| time > heartbeat_time + VACANCY_TIMEOUT)
        {
            return Some(PublisherStatus { silence: now - time, view_age: None, input_idle: None, is_ready: false });
        }
        let (time, Heartbeat { incarnation, view_age, input_idle, .. }) = presence.heartbeat?;
        let status = PublisherStatus { silence: now - time, view_age, input_idle, is_ready: presence.is_ready };
        (presence.ended != Some(incarnation)).then_some(status)
    }
}
