//! Tracks the long messages between an administrator and one node, whose transfer can outlast a request's timeout.

use std::collections::VecDeque;

use blindrelay_transport::BulkProgress;

/// After this many links in a row have ended in a transfer without a reply, repeating that transfer is no progress.
const MAX_INTERRUPTION_COUNT: usize = 3;

#[derive(Clone, Default)]
pub(crate) struct Transfer {
    /// The state of the link at the last call of `poll_progress`.
    last_state: BulkProgress,
    /// The operations whose requests are in the send queue, each with the `acknowledged_length` at which it has arrived.
    queued_operations: VecDeque<(u64, u64)>,
    has_progressed_since_reply: bool,
    interruption_count: usize,
}

pub(crate) struct TransferProgress {
    /// The operations whose requests have advanced in the send queue.
    pub sending_operations: Vec<u64>,
    /// Whether a part of a long reply has arrived.
    pub is_receiving: bool,
}

impl Transfer {
    /// Starts over on a new link.
    pub fn handle_connection(&mut self) {
        let interruption_count = self.interruption_count + usize::from(self.has_progressed_since_reply);
        *self = Self { interruption_count, ..Self::default() };
    }

    /// Records that queuing a request of `operation` has changed the link's state from `before` to `after`.
    pub fn record_request(&mut self, operation: u64, before: BulkProgress, after: BulkProgress) {
        if after != before {
            self.queued_operations.push_back((operation, after.acknowledged_length + after.unacknowledged_length));
        }
    }

    pub fn record_reply(&mut self) {
        (self.has_progressed_since_reply, self.interruption_count) = (false, 0);
    }

    /// Returns the progress between the previous call and `state`, if there is any.
    pub fn poll_progress(&mut self, state: BulkProgress) -> Option<TransferProgress> {
        let last_state = std::mem::replace(&mut self.last_state, state);
        let is_receiving = state.received_block_count != last_state.received_block_count;
        let mut sending_operations = Vec::new();
        if state.acknowledged_length != last_state.acknowledged_length {
            self.queued_operations.retain(|&(operation, end)| {
                sending_operations.push(operation);
                end > state.acknowledged_length
            });
        }
        let has_progressed = is_receiving || !sending_operations.is_empty();
        self.has_progressed_since_reply |= has_progressed;
        (has_progressed && self.interruption_count < MAX_INTERRUPTION_COUNT)
            .then_some(TransferProgress { sending_operations, is_receiving })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transfer_that_keeps_restarting_is_no_progress() {
        let mut transfer = Transfer::default();
        let restart_transfer = |transfer: &mut Transfer| {
            transfer.handle_connection();
            transfer.poll_progress(BulkProgress { received_block_count: 1, ..BulkProgress::default() }).is_some()
        };
        assert_eq!([(); 5].map(|()| restart_transfer(&mut transfer)), [true, true, true, false, false]);
        transfer.record_reply();
        assert!(restart_transfer(&mut transfer));
    }
}
