//! What became of a call's live frames: each one is accepted, or is reported by both parties.

use std::collections::VecDeque;

use blindrelay_proto::Instant;

use super::CallEvent;
use super::signal::{Checksum, Receipt, SessionSummary, combine_checksums};
use super::stall_check::StallCheck;
use crate::output::Output;

/// A receipt that lags by more frames than this is taken at its counts.
const MAX_CHECKSUM_COUNT: usize = 4096;
const MAX_SUMMARY_COUNT: usize = 8;
/// More than a summary lists, so that a listed session that is not remembered is one that this side never used.
const MAX_HISTORY_LENGTH: usize = 64;

/// Returns the checksum of one frame: the end of its authentication tag.
pub fn get_frame_checksum(ciphertext: &[u8]) -> Checksum {
    ciphertext.last_chunk().copied().unwrap_or_default()
}

/// The frame counts of both directions of one session.
#[derive(Clone, Default)]
pub struct Ledger {
    incarnation: u64,
    /// The frames that this side has sealed, and how many of them the peer is known to have accepted.
    pub sent_count: u64,
    confirmed_count: u64,
    /// The checksum of all sealed frames, and its value before each of the newest ones, with that frame's seal time.
    sent_checksum: Checksum,
    earlier_checksums: VecDeque<(Checksum, Instant)>,
    /// The number and the checksum of the frames that the peer had skipped at its last receipt.
    skipped_count: u64,
    skipped_checksum: Checksum,
    has_rollback: bool,
    pub stall_check: StallCheck,
    /// This side's receipt for the peer's frames.
    pub receipt: Receipt,
    /// How many frames the peer sealed in all, once it has sealed its last.
    pub peer_sent_count: Option<u64>,
    /// Whether the unconfirmed frames are reported, and whether the peer's missing last frames are.
    is_settled: bool,
    has_reported_gap: bool,
}

impl Ledger {
    pub fn new(incarnation: u64) -> Self {
        Self { incarnation, ..Self::default() }
    }

    /// Adds the `checksum` of a seal to that of the newest frame. The other frames of an audio packet have none.
    pub fn record_seal(&mut self, checksum: Checksum) {
        self.sent_checksum = combine_checksums(self.sent_checksum, checksum);
    }

    pub fn record_sent_frame(&mut self, now: Instant) {
        if self.earlier_checksums.len() == MAX_CHECKSUM_COUNT {
            self.earlier_checksums.pop_front();
        }
        self.earlier_checksums.push_back((self.sent_checksum, now));
        self.sent_count += 1;
    }

    /// Returns the seal time of the oldest frame after the peer's newest receipt.
    pub fn get_outstanding_time(&self) -> Option<Instant> {
        self.earlier_checksums.front().map(|(_, seal_time)| *seal_time)
    }

    /// Records the live frame `index`, and returns how many frames are missing before it. Without a `checksum` it is skipped.
    pub fn record_received_frame(&mut self, index: u64, checksum: Option<Checksum>) -> u64 {
        let missing_count = index.saturating_sub(self.receipt.received_count);
        self.receipt = Receipt {
            received_count: index.saturating_add(1),
            skipped_count: self.receipt.skipped_count + missing_count + u64::from(checksum.is_none()),
            checksum: combine_checksums(self.receipt.checksum, checksum.unwrap_or_default()),
        };
        missing_count
    }

    /// Applies the peer's `receipt`. Returns whether the peer has accepted frames that this process did not seal, after
    /// which no receipt confirms anything.
    pub fn handle_receipt(&mut self, receipt: Receipt) -> bool {
        self.has_rollback |= receipt.received_count > self.sent_count;
        if self.has_rollback {
            return true;
        }
        let mut limit = self.stall_check.get_confirmation_limit().unwrap_or(u64::MAX);
        let outstanding_count = usize::try_from(self.sent_count - receipt.received_count).unwrap_or(usize::MAX);
        if let Some(index) = self.earlier_checksums.len().checked_sub(outstanding_count) {
            self.earlier_checksums.drain(..index);
            let sent_checksum = self.earlier_checksums.front().map_or(self.sent_checksum, |(checksum, _)| *checksum);
            let skipped_checksum = combine_checksums(sent_checksum, receipt.checksum);
            if receipt.skipped_count == self.skipped_count {
                self.has_rollback = skipped_checksum != self.skipped_checksum;
                limit = if self.has_rollback { 0 } else { u64::MAX };
            } else if receipt.received_count <= limit {
                // A receipt does not say which frames were skipped, so the comparison starts again here.
                (self.skipped_count, self.skipped_checksum) = (receipt.skipped_count, skipped_checksum);
            }
        }
        let accepted_count = receipt.received_count.min(limit).saturating_sub(receipt.skipped_count);
        self.confirmed_count = self.confirmed_count.max(accepted_count);
        self.has_rollback
    }

    fn handle_summary(&mut self, summary: &SessionSummary) {
        self.peer_sent_count = Some(summary.sent_count);
        self.handle_receipt(summary.receipt);
    }
}

/// The ledgers of a call's ended sessions, oldest first.
#[derive(Default)]
pub struct LedgerHistory(VecDeque<Ledger>);

impl LedgerHistory {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds the ledger of an ended session. Without `was_accepted`, that had no frames to lose.
    pub fn push_ledger(&mut self, ledger: Ledger, was_accepted: bool, output: &mut Output<CallEvent>) {
        if self.0.len() >= MAX_HISTORY_LENGTH {
            if !self.0[0].is_settled {
                self.report_losses(|frame_count| CallEvent::SessionGap { frame_count }, output);
            }
            self.0.pop_front();
        }
        self.0.push_back(Ledger { is_settled: !was_accepted, ..ledger });
    }

    pub fn list_summaries(&self) -> Vec<SessionSummary> {
        let create_summary = |&Ledger { incarnation, sent_count, receipt, .. }: &Ledger| SessionSummary {
            incarnation,
            sent_count,
            receipt,
        };
        self.0.iter().rev().take(MAX_SUMMARY_COUNT).map(create_summary).collect()
    }

    /// Applies the peer's `summaries`, which may include the `current` session, and reports the losses of the ended ones.
    pub fn handle_summaries(
        &mut self,
        summaries: &[SessionSummary],
        current: &mut Ledger,
        is_caller: bool,
        output: &mut Output<CallEvent>,
    ) {
        // A listener takes a session before its caller does, so only a caller can lack one of the call's sessions.
        for summary in summaries.iter().take(MAX_SUMMARY_COUNT) {
            let mut ledgers = self.0.iter_mut().chain(Some(&mut *current));
            if let Some(ledger) = ledgers.find(|ledger| ledger.incarnation == summary.incarnation) {
                ledger.handle_summary(summary);
            } else if is_caller {
                let mut ledger = Ledger::new(summary.incarnation);
                ledger.handle_summary(summary);
                self.push_ledger(ledger, true, output);
            }
        }
        if !is_caller && summaries.len() < MAX_SUMMARY_COUNT {
            self.0.iter_mut().for_each(|ledger| _ = ledger.peer_sent_count.get_or_insert(0));
        }
        self.report_losses(|frame_count| CallEvent::SessionGap { frame_count }, output);
    }

    /// Reports the peer's missing last frames and this side's unconfirmed ones, each once. A session whose peer has not
    /// stated its count adds 0 frames to the gap.
    pub fn report_losses(&mut self, create_gap: fn(u64) -> CallEvent, output: &mut Output<CallEvent>) {
        let (mut missing_count, mut unconfirmed_count, mut has_unknown_count) = (0u64, 0, false);
        for ledger in &mut self.0 {
            if let Some(sent_count) = ledger.peer_sent_count
                && !std::mem::replace(&mut ledger.has_reported_gap, true)
            {
                missing_count = missing_count.saturating_add(sent_count.saturating_sub(ledger.receipt.received_count));
            }
            if !std::mem::replace(&mut ledger.is_settled, true) {
                has_unknown_count |= ledger.peer_sent_count.is_none();
                unconfirmed_count += ledger.sent_count - ledger.confirmed_count;
                ledger.earlier_checksums = VecDeque::new();
            }
        }
        if missing_count > 0 || has_unknown_count {
            output.push_event(create_gap(missing_count));
        }
        if unconfirmed_count > 0 {
            output.push_event(CallEvent::Unconfirmed { frame_count: unconfirmed_count });
        }
    }
}
