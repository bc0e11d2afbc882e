//! Which of a call's received frames the application has confirmed.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use blindrelay_e2ee::CallId;

#[derive(Default)]
struct State {
    /// How many frames the application has read, including live ones.
    read_count: u64,
    /// The indexes of the reliable frames of `call` that are read and not confirmed.
    unconfirmed_indexes: BTreeSet<u64>,
    /// The call of the newest reliable frame.
    call: Option<CallId>,
}

#[derive(Clone, Default)]
pub(super) struct ReadProgress(Arc<Mutex<State>>);

impl ReadProgress {
    /// Records that the application has read a frame of `call`, and returns its receipt if it `is_reliable`.
    pub fn record_frame(&self, call: Option<CallId>, is_reliable: bool) -> Option<FrameReceipt> {
        let mut state = self.lock_state();
        let index = state.read_count;
        state.read_count += 1;
        is_reliable.then(|| {
            // The node sends no receipt for an earlier call once it has a reliable frame of a later one.
            if std::mem::replace(&mut state.call, call) != call {
                state.unconfirmed_indexes.clear();
            }
            state.unconfirmed_indexes.insert(index);
            FrameReceipt { progress: self.clone(), index }
        })
    }

    /// Returns how many frames precede the first unconfirmed one.
    pub fn get_confirmed_count(&self) -> u64 {
        let state = self.lock_state();
        state.unconfirmed_indexes.first().copied().unwrap_or(state.read_count)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The receipt of a reliable frame. Until [`confirm`](Self::confirm), and for good if it is dropped instead, the sender
/// counts this frame and all later reliable frames of the call as unconfirmed.
#[must_use]
pub struct FrameReceipt {
    progress: ReadProgress,
    index: u64,
}

impl FrameReceipt {
    /// States that the application has stored or used the frame.
    pub fn confirm(self) {
        self.progress.lock_state().unconfirmed_indexes.remove(&self.index);
    }
}
