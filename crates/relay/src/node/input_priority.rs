//! Makes a worker with calls read its socket before it feeds viewers.
//!
//! A turn gives receiving and sending equal time, and calls can need more than half of it for receiving. Their datagrams
//! would then queue, and the parties would ping and move to other relays, which overloads those too. A late viewer only
//! gets a longer batch.

/// While datagrams remain unread, broadcasts are advanced in one of this many turns.
const BROADCAST_TURN_PERIOD: u32 = 4;

#[derive(Default)]
pub(super) struct InputPriority {
    /// The consecutive turns that have left datagrams unread.
    backlog_turn_count: u32,
}

impl InputPriority {
    pub fn record_turn(&mut self, has_urgent_input: bool) {
        self.backlog_turn_count = if has_urgent_input { self.backlog_turn_count.wrapping_add(1) } else { 0 };
    }

    pub fn defers_broadcasts(&self) -> bool {
        !self.backlog_turn_count.is_multiple_of(BROADCAST_TURN_PERIOD)
    }
}
