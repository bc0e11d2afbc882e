//! When the server acknowledges the client's packets.

use std::time::Duration;

use blindrelay_proto::Instant;

/// An acknowledgement waits this long for a datagram to accompany. It is below QUIC's default `max_ack_delay` of 25 ms
/// by the lateness of a busy thread's timers.
const ACK_DELAY: Duration = Duration::from_millis(20);
/// The same for the first packets of an idle session at a busy server. After a failover, a whole crowd sends such packets.
const IDLE_ACK_DELAY: Duration = Duration::from_millis(150);
/// Packets of this total length are acknowledged at once, since a browser's congestion window may be only twice as long.
const MAX_UNACKNOWLEDGED_LENGTH: usize = 1200;
/// The most packets whose acknowledgement a busy server defers. A viewer rarely sends more between two batches.
const MAX_DEFERRED_COUNT: usize = 3;

#[derive(Default)]
pub struct AckSchedule {
    /// Whether the next datagram should carry an acknowledgement.
    is_pending: bool,
    /// When that gets a packet of its own.
    deadline: Option<Instant>,
    /// Of the packets that ask for it.
    packet_count: usize,
    length: usize,
}

impl AckSchedule {
    pub fn deadline(&self) -> Option<Instant> {
        self.deadline
    }

    pub fn is_pending(&self) -> bool {
        self.is_pending
    }

    /// Asks for an acknowledgement with the next datagram, or by `deadline`.
    pub fn request_ack(&mut self, deadline: Option<Instant>) {
        self.is_pending = true;
        self.deadline = self.deadline.into_iter().chain(deadline).min();
    }

    /// Records an ack-eliciting packet of `length` bytes.
    ///
    /// If `may_defer`, a few short ones get no packet of their own, which costs as much as 5 kB of a batch. To the client
    /// that packet is lost, and the next batch repeats it. Unless the session `expects_batch`, they wait only for an answer.
    pub fn record_packet(
        &mut self,
        now: Instant,
        length: usize,
        is_urgent: bool,
        may_defer: bool,
        expects_batch: bool,
    ) {
        self.packet_count += 1;
        self.length += length;
        self.request_ack(match self.length {
            MAX_UNACKNOWLEDGED_LENGTH.. => Some(now),
            _ if may_defer && self.packet_count <= MAX_DEFERRED_COUNT => (!expects_batch).then(|| now + IDLE_ACK_DELAY),
            _ => Some(if is_urgent { now } else { now + ACK_DELAY }),
        });
    }
}
